//! A reference model of mandates: who may create and take money, and how much in all.
//!
//! It knows only what the clients asked for, the offsets that they were told, and the votes. It
//! shares no logic with the nodes, and judges each trade by going through all that came before it.

use std::collections::{BTreeMap, BTreeSet};

use commit::{Ballot, Reason};
use ledger::{Code, Offset, Outcome, Right};
use workload::trace::{InstrumentId, LegKind, PartyId, Trade};

use crate::consortium::member_of;
use crate::environment::{Checked, Environment, require};
use crate::tally::Group;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    /// In the order of [`Right::ALL`].
    pub rights: Vec<Right>,
    pub limit: u64,
    pub total_limit: Option<u64>,
    pub expires_at: Offset,
}

/// One call's revocations, and then its grants.
#[derive(Clone, Debug)]
pub struct Change {
    pub grantor: PartyId,
    /// Without an instrument, it revokes all.
    pub revoke: Option<(PartyId, Option<InstrumentId>)>,
    pub grant: Vec<(PartyId, InstrumentId, Terms)>,
}

impl Change {
    fn revokes(&self, (grantor, grantee, instrument): Key) -> bool {
        self.grantor == grantor
            && self
                .revoke
                .is_some_and(|it| it.0 == grantee && it.1.is_none_or(|it| it == instrument))
    }
}

/// A trade that was, or may have been, submitted under mandates, and has an outcome.
pub struct Decided<'a> {
    pub trade: &'a Trade,
    pub outcome: Outcome,
    pub requested_at: Offset,
    pub decided_at: Offset,
    /// Its id was also instructed, and the clients cannot tell which way in was the first.
    pub may_be_instructed: bool,
}

/// A grantor, a grantee and an instrument.
type Key = (PartyId, PartyId, InstrumentId);

pub struct MandateModel<'a> {
    changes: BTreeMap<Offset, &'a Change>,
    resumptions: BTreeSet<Offset>,
    trades: Vec<Decided<'a>>,
}

/// What a trade asks of one party's mandate for one instrument, in one direction.
struct Demand {
    key: Key,
    is_sent: bool,
    rights: Vec<Right>,
    amount: u64,
}

fn demands(trade: &Trade) -> Vec<Demand> {
    let mut parts = BTreeMap::<(Key, bool), (Vec<Right>, u64)>::new();
    for leg in &trade.legs {
        let of_sender = match leg.kind {
            LegKind::Transfer => Right::Send,
            LegKind::Issue => Right::Issue,
            LegKind::Redeem => Right::Redeem,
        };
        for (party, is_sent, right) in
            [(leg.from, true, of_sender), (leg.to, false, Right::Receive)]
        {
            if party != trade.submitter {
                let key = (party, trade.submitter, leg.instrument);
                let (rights, amount) = parts.entry((key, is_sent)).or_default();
                rights.push(right);
                *amount += leg.amount;
            }
        }
    }
    let demand = |((key, is_sent), (rights, amount))| Demand { key, is_sent, rights, amount };
    parts.into_iter().map(demand).collect()
}

impl<'a> MandateModel<'a> {
    /// Each change comes with the offset at which it was confirmed.
    pub fn new(
        changes: BTreeMap<Offset, &'a Change>,
        resumptions: BTreeSet<Offset>,
        trades: Vec<Decided<'a>>,
    ) -> Self {
        Self { changes, resumptions, trades }
    }

    /// Whether the log has been resumed since its last grant.
    fn is_frozen(&self, (grantor, grantee, instrument): Key, at: Offset) -> bool {
        let Some(resumed_at) = self.resumptions.range(..=at).next_back() else { return false };
        let changes = self.changes.range(*resumed_at..=at).filter(|it| it.1.grantor == grantor);
        changes.flat_map(|it| &it.1.grant).all(|it| (it.0, it.1) != (grantee, instrument))
    }

    /// What the grantor's changes leave in force, whether or not the log has lost them.
    pub fn intended_by(&self, grantor: PartyId) -> Vec<(PartyId, InstrumentId, Terms)> {
        let granted =
            self.changes.values().filter(|it| it.grantor == grantor).flat_map(|it| &it.grant);
        let in_force = |(grantee, instrument)| {
            let (terms, _) = self.on_file((grantor, grantee, instrument), Offset::MAX)?;
            Some((grantee, instrument, terms.clone()))
        };
        BTreeSet::from_iter(granted.map(|it| (it.0, it.1)))
            .into_iter()
            .filter_map(in_force)
            .collect()
    }

    /// The terms at `at`, expired or not, and the offset from which their total counts.
    fn on_file(&self, (grantor, grantee, instrument): Key, at: Offset) -> Option<(&Terms, Offset)> {
        let mut filed: Option<(&Terms, Offset)> = None;
        for (offset, change) in self.changes.range(..=at).filter(|it| it.1.grantor == grantor) {
            if change.revokes((grantor, grantee, instrument)) {
                filed = None;
            }
            for (.., new) in change.grant.iter().filter(|it| (it.0, it.1) == (grantee, instrument))
            {
                let kept = filed.filter(|(old, _)| *offset <= old.expires_at);
                filed = Some((new, kept.map_or(*offset, |(_, since)| since)));
            }
        }
        filed
    }

    /// What the chosen commits that were requested after `since` have moved under a mandate's total.
    fn used(
        &self,
        key: Key,
        is_sent: bool,
        since: Offset,
        counts: impl Fn(&Decided) -> bool,
    ) -> u64 {
        let commits = self.trades.iter().filter(|it| it.outcome == Outcome::Committed);
        let has_total = |at| self.on_file(key, at).is_some_and(|it| it.0.total_limit.is_some());
        let counted = commits
            .filter(|it| it.requested_at > since && counts(it) && has_total(it.requested_at));
        let demands = counted.flat_map(|it| demands(it.trade));
        demands.filter(|it| (it.key, it.is_sent) == (key, is_sent)).map(|it| it.amount).sum()
    }

    /// What the mandate lacks for a demand at `at`, with the chosen commits counted against its total.
    fn lack(
        &self,
        demand: &Demand,
        at: Offset,
        counts: impl Fn(&Decided) -> bool,
    ) -> Option<&'static str> {
        let Some((terms, since)) = self.on_file(demand.key, at) else { return Some("a mandate") };
        let total = || self.used(demand.key, demand.is_sent, since, counts) + demand.amount;
        if at > terms.expires_at {
            Some("a mandate that has not expired")
        } else if self.is_frozen(demand.key, at) {
            Some("a grant since the log was resumed")
        } else if !demand.rights.iter().all(|right| terms.rights.contains(right)) {
            Some("a right")
        } else if demand.amount > terms.limit {
            Some("room in the limit")
        } else {
            terms.total_limit.filter(|limit| total() > *limit).map(|_| "room in the total limit")
        }
    }

    /// Nothing commits without its mandates, nothing that has them is told otherwise, and no issuer's
    /// node reserves or discloses funds for a sender that has not agreed.
    pub fn judge_trades(&self, env: &mut Environment) -> Checked {
        for decided in self.trades.iter().filter(|it| !it.may_be_instructed) {
            let (id, at, mut is_covered) = (&decided.trade.id, decided.requested_at, true);
            for demand in demands(decided.trade) {
                let (grantor, _, instrument) = demand.key;
                let whose = || {
                    format!(
                        "{} in {}",
                        env.consortium.names.party(grantor),
                        env.consortium.names.instrument(instrument)
                    )
                };
                // A trade that commits was in flight or committed from its request on.
                let certain = |it: &Decided| it.requested_at < at && !it.may_be_instructed;
                if let Some(lack) = self.lack(&demand, at, certain) {
                    require!(
                        decided.outcome != Outcome::Committed,
                        "{id} committed without {lack} from {}",
                        whose()
                    );
                    let issuer =
                        member_of(env.consortium.host(env.consortium.world[instrument].issuer));
                    let vote = env.witness.ballots.cast_by(issuer, at).filter(|_| demand.is_sent);
                    require!(
                        !matches!(
                            vote,
                            Some(
                                Ballot::Approve { .. }
                                    | Ballot::Reject(
                                        Reason::InsufficientFunds | Reason::UnknownLot
                                    )
                            )
                        ),
                        "the issuer's node looked at funds for {id}, without {lack} from {}",
                        whose()
                    );
                    env.tally.count(Group::Mandates, lack);
                }
                is_covered &= self.lack(&demand, at, |it| it.decided_at < at).is_none();
            }
            require!(
                !is_covered || decided.outcome != Outcome::Aborted(Code::NoMandate),
                "{id} was told that it has no mandate, though it had all that it needs"
            );
        }
        Ok(())
    }

    /// `listed` is what a node at `at` shows the grantor, with what it says was sent and received.
    pub fn judge_listing(
        &self,
        grantor: PartyId,
        listed: &BTreeMap<(PartyId, InstrumentId), (Terms, [u64; 2])>,
        at: Offset,
    ) -> Checked {
        let granted =
            self.changes.values().filter(|it| it.grantor == grantor).flat_map(|it| &it.grant);
        let pairs = granted.map(|it| (it.0, it.1)).chain(listed.keys().copied());
        for pair in BTreeSet::from_iter(pairs) {
            let key = (grantor, pair.0, pair.1);
            let due = self.on_file(key, at).filter(|(terms, _)| at < terms.expires_at);
            let shown = listed.get(&pair);
            require!(
                shown.map(|it| &it.0) == due.map(|it| it.0),
                "the mandate {key:?} is listed as {shown:?}, but should be {due:?}"
            );
            let Some(((_, since), (_, used))) =
                due.filter(|it| it.0.total_limit.is_some()).zip(shown)
            else {
                continue;
            };
            for (is_sent, used) in [true, false].into_iter().zip(used) {
                let least = self.used(key, is_sent, since, |it| !it.may_be_instructed);
                let most = self.used(key, is_sent, since, |_| true);
                require!(
                    (least..=most).contains(used),
                    "{used} of the mandate {key:?} is shown as used, and not {least}"
                );
            }
        }
        Ok(())
    }
}

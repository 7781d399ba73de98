//! Granting, revoking and listing mandates, by optimistic concurrency control.
//!
//! **Invariant:** a change is sequenced only if it was made from a snapshot that has all of its
//! grantor's earlier changes. Its dedup key names the last change in the snapshot, and of all that
//! name the same, the sequencer takes one. So "revoke all", which is spelt out here to go to just
//! the issuers concerned, means all that are on file at its own place in the log.
//!
//! If that is more than one notice may hold, *instalments* go first, which only revoke. The last
//! submission has the rest, and all that the change names, and it alone counts as the change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{
    Code, Instrument, MAX_MANDATE_CHANGES, Mandate, MandateStatus, MandateTerms, MandateUsage,
    Offset, Party, Problem, Revocation,
};
use serde::Serialize;
use stream::{DedupKey, MemberId, Submission};

use crate::notice::{Notice, count_changes, tag_of_share};
use crate::snapshot::{Answer, LedgerSnapshot, Withdrawal, check_size};
use crate::state::schema::{
    BUDGETS, Budget, Direction, LAST_MANDATE_CHANGE, MANDATE_CHANGES, MANDATES, MandateKey,
    UNTOLD_REVOCATIONS,
};

const DEFAULT_SPAN: Duration = Duration::from_secs(24 * 3600);

/// One call's changes. The revocations apply first.
pub struct MandateChange {
    pub grantor: Party,
    pub revoke: Vec<Revocation>,
    pub grant: Vec<Mandate>,
    /// The same changes under the same id take effect once.
    pub id: String,
    /// Zero leaves it to the node.
    pub expires_at: Offset,
}

impl LedgerSnapshot<'_> {
    /// Send it only if [`LedgerSnapshot::mandates_changed_at`] does not have the change yet, at the same ledger snapshot.
    /// It may be an instalment, after which the change is still to be made.
    /// Each issuer's node is told of the changes to its own instruments, and of no others. This node
    /// reads them from its copies, and has a share even if it is empty, to bring the tag back.
    pub fn change_mandates(&self, change: &MandateChange) -> Answer<Submission> {
        Ok(self.change_or_withdrawal(change)?.whole)
    }

    /// The same, and if the change only revokes, its alternative for this node alone.
    pub(crate) fn change_or_withdrawal(&self, change: &MandateChange) -> Answer<Withdrawal> {
        let MandateChange { grantor, revoke, .. } = change;
        self.check_hosts(grantor)?;
        let grant = &self.resolved_grants(change)?;
        let check_count = |revoke: &[Revocation]| {
            let what = "One call names at most 10,000 pairs of grantee and instrument";
            let fits = count_changes(revoke, grant) <= MAX_MANDATE_CHANGES;
            fits.then_some(()).ok_or_else(|| Problem::new(Code::TooLarge, what))
        };
        check_count(revoke)?;
        let (all, mut named): (Vec<_>, Vec<_>) =
            revoke.iter().cloned().partition(|it| it.instruments.is_empty());
        // This node notes that all were revoked, so that no grant which is on its way comes after that.
        named.extend(all.iter().cloned());
        let served = self.served_hosts(change)?;
        let untold = self.untold_revocations(grantor, grant, &served)?;
        let (on_file, is_all) =
            self.spell_out(grantor, all.iter().map(|it| &it.grantee).collect(), &served)?;
        let (whole, tag) = ([&on_file[..], &named, &untold].concat(), self.receipt_tag(change));
        if is_all && check_count(&whole).is_ok() {
            return self.submissions_of(change, whole, grant, tag, &served);
        }
        // A change that will be refused must revoke nothing.
        self.submissions_of(change, named, grant, tag, &served)?;
        let tag = self.instalment_tag(change);
        if on_file.is_empty() {
            // This node has made these already, so only their issuers' nodes need them.
            let told = self.submissions_of(change, untold, &[], tag, &served)?;
            return Ok(Withdrawal { alone: None, ..told });
        }
        self.submissions_of(change, on_file, &[], tag, &served)
    }

    /// The change's grants, each with an expiry. The notices name it, so every issuer's node files the same.
    pub(super) fn resolved_grants(&self, change: &MandateChange) -> Answer<Vec<Mandate>> {
        let mut revoked = BTreeSet::new();
        for Revocation { grantee, instruments } in &change.revoke {
            revoked.extend(instruments.is_empty().then_some((grantee, None)));
            revoked.extend(instruments.iter().map(|it| (grantee, Some(it))));
        }
        let mut resolved = Vec::new();
        for mandate @ Mandate { grantee, instruments, terms } in &change.grant {
            if terms.expires_at != Offset::ZERO || instruments.is_empty() {
                resolved.push(mandate.clone());
                continue;
            }
            let mut by_expiry = BTreeMap::<Offset, Vec<Instrument>>::new();
            for instrument in instruments {
                let key = (change.grantor.clone(), grantee.clone(), instrument.clone());
                let is_revoked =
                    [None, Some(instrument)].iter().any(|it| revoked.contains(&(grantee, *it)));
                let expiry = self.absent_expiry(&key, terms, is_revoked)?;
                by_expiry.entry(expiry).or_default().push(instrument.clone());
            }
            resolved.extend(by_expiry.into_iter().map(|(expires_at, instruments)| Mandate {
                grantee: grantee.clone(),
                instruments,
                terms: MandateTerms { expires_at, ..*terms },
            }));
        }
        Ok(resolved)
    }

    /// A mandate that is counted keeps its expiry, and one that gets a total is not prolonged. Any other lasts a day.
    fn absent_expiry(
        &self,
        key: &MandateKey,
        new: &MandateTerms,
        is_revoked: bool,
    ) -> Answer<Offset> {
        let in_a_day = self.offset.plus(DEFAULT_SPAN);
        let stands = |it: &MandateTerms| !is_revoked && self.offset < it.expires_at;
        let Some(old) = MANDATES.get(self.db, key)?.filter(stands) else { return Ok(in_a_day) };
        let is_drawn_on = BUDGETS.get(self.db, key)?.is_some_and(|it| it.is_drawn_on());
        Ok(match new.total_limit {
            _ if old.total_limit.is_some() || is_drawn_on => old.expires_at,
            Some(_) => old.expires_at.min(in_a_day),
            None => in_a_day,
        })
    }

    /// The issuers' nodes that have had their grants from a send of which another share was void. They
    /// are told nothing more, or a total would start afresh twice.
    pub(super) fn served_hosts(&self, change: &MandateChange) -> Answer<BTreeSet<MemberId>> {
        let granted = change.grant.iter().flat_map(|it| &it.instruments);
        let hosts = BTreeSet::from_iter(granted.filter_map(|it| self.issuers_host(it).ok()));
        let (tag, mut served) = (self.receipt_tag(change), BTreeSet::new());
        for host in hosts {
            served.extend(MANDATE_CHANGES.get(self.db, &tag_of_share(tag, host))?.map(|_| host));
        }
        Ok(served)
    }

    /// For the change itself, or for an instalment of it.
    fn submissions_of(
        &self,
        change: &MandateChange,
        spelt_out: Vec<Revocation>,
        grant: &[Mandate],
        tag: DedupKey,
        served: &BTreeSet<MemberId>,
    ) -> Answer<Withdrawal> {
        let grantor = &change.grantor;
        let mut shares = BTreeMap::<MemberId, (Vec<Revocation>, Vec<Mandate>)>::new();
        for Revocation { grantee, instruments } in &spelt_out {
            if instruments.is_empty() {
                let all = Revocation { grantee: grantee.clone(), instruments: Vec::new() };
                shares.entry(self.context.me()).or_default().0.push(all);
            }
            for (host, instruments) in self.split_by_host(grantee, instruments)? {
                let share = Revocation { grantee: grantee.clone(), instruments };
                shares.entry(host).or_default().0.push(share);
            }
        }
        for Mandate { grantee, instruments, terms } in grant {
            if instruments.is_empty() || terms.rights.is_empty() || terms.expires_at <= self.offset
            {
                let what = "A mandate needs a right, an instrument, and an expiry in the future";
                return Err(Problem::new(Code::InvalidRequest, what).into());
            }
            for (host, instruments) in self.split_by_host(grantee, instruments)? {
                let share = Mandate { grantee: grantee.clone(), instruments, terms: *terms };
                shares.entry(host).or_default().1.push(share);
            }
        }
        shares.retain(|host, _| !served.contains(host));
        shares.entry(self.context.me()).or_default();

        let notices = shares.into_iter().map(|(host, (revoke, grant))| {
            (host, Notice::Mandates { grantor: grantor.clone(), revoke, grant, tag })
        });
        let subject = self.next_mandate_change(grantor)?;
        // A replica refuses a grant that has lapsed, and then no copy from its twin may take effect.
        let lapses = self.resolved_grants(change)?.into_iter().map(|it| it.terms.expires_at);
        let expires_at = lapses.fold(change.expires_at, Offset::min);
        let submission = self.notices(notices, &subject, expires_at)?;
        let whole = check_size(submission.with_copies_for(self.context.me()))?;
        if !grant.is_empty() {
            return Ok(Withdrawal { whole, alone: None });
        }
        let alone = Notice::RevokedAlone { grantor: grantor.clone(), revoke: spelt_out, tag };
        self.withdrawal(whole, alone)
    }

    /// The subject of every change that is made from this snapshot.
    pub(crate) fn next_mandate_change(&self, grantor: &Party) -> Answer<impl Serialize + use<>> {
        Ok(("mandates after", grantor.clone(), self.last_mandate_change(grantor)?))
    }

    /// Those that an issuer's node must hear before these grants, or it would not start their totals afresh.
    fn untold_revocations(
        &self,
        grantor: &Party,
        grant: &[Mandate],
        served: &BTreeSet<MemberId>,
    ) -> Answer<Vec<Revocation>> {
        let (directory, mut untold) = (&self.context.directory, Vec::new());
        for Mandate { grantee, instruments, .. } in grant {
            for instrument in instruments {
                let host = directory.host(&directory.issuer(instrument)?)?;
                let key = (grantor.clone(), grantee.clone(), instrument.clone());
                if !served.contains(&host)
                    && UNTOLD_REVOCATIONS.get(self.db, &(host, key))?.is_some()
                {
                    let (grantee, instruments) = (grantee.clone(), vec![instrument.clone()]);
                    untold.push(Revocation { grantee, instruments });
                }
            }
        }
        Ok(untold)
    }

    /// What is on file for these grantees, as far as one notice holds it, and whether that is all.
    fn spell_out(
        &self,
        grantor: &Party,
        grantees: BTreeSet<&Party>,
        served: &BTreeSet<MemberId>,
    ) -> Answer<(Vec<Revocation>, bool)> {
        grantees.iter().try_for_each(|it| self.context.directory.host(it).map(drop))?;
        let (mut revocations, mut room) = (Vec::new(), MAX_MANDATE_CHANGES);
        for grantee in grantees {
            let on_file = self.mandates(grantor, Some(grantee))?;
            let mut on_file = on_file
                .into_iter()
                .flat_map(|it| it.mandate.instruments)
                .filter(|it| !self.issuers_host(it).is_ok_and(|host| served.contains(&host)));
            let instruments = Vec::from_iter(on_file.by_ref().take(room));
            room -= instruments.len();
            if !instruments.is_empty() {
                revocations.push(Revocation { grantee: grantee.clone(), instruments });
            }
            if on_file.next().is_some() {
                return Ok((revocations, false));
            }
        }
        Ok((revocations, true))
    }

    /// When the change took effect, if it has.
    pub fn mandates_changed_at(&self, change: &MandateChange) -> Answer<Option<Offset>> {
        Ok(MANDATE_CHANGES.get(self.db, &self.receipt_tag(change))?)
    }

    pub(crate) fn last_mandate_change(&self, grantor: &Party) -> Answer<Offset> {
        Ok(LAST_MANDATE_CHANGE.get(self.db, grantor)?.unwrap_or_default())
    }

    pub(super) fn instalment_tag(&self, change: &MandateChange) -> DedupKey {
        self.dedup_key(&("instalment", self.receipt_tag(change)))
    }

    pub(super) fn receipt_tag(
        &self,
        MandateChange { grantor, revoke, grant, id, .. }: &MandateChange,
    ) -> DedupKey {
        let change = ("mandates", grantor, id, revoke, grant);
        // Under another ticket it is a new decision, which must thaw what it grants.
        self.context
            .ticket()
            .map_or_else(|| self.dedup_key(&change), |it| self.dedup_key(&(change, it)))
    }

    /// Those that have not been revoked or expired.
    pub fn mandates(&self, grantor: &Party, grantee: Option<&Party>) -> Answer<Vec<MandateStatus>> {
        self.check_hosts(grantor)?;
        self.mandates_where(grantor, grantee, |_| true)
    }

    /// Those that `issuer` has been given for its own instruments, which its node stores wherever the grantor is.
    pub fn mandates_to_issuer(
        &self,
        grantor: &Party,
        issuer: &Party,
    ) -> Answer<Vec<MandateStatus>> {
        self.check_hosts(issuer)?;
        self.context.directory.host(grantor)?;
        self.mandates_where(grantor, Some(issuer), |it| self.context.is_issuer(issuer, it))
    }

    fn mandates_where(
        &self,
        grantor: &Party,
        grantee: Option<&Party>,
        is_shown: impl Fn(&Instrument) -> bool,
    ) -> Answer<Vec<MandateStatus>> {
        let rows: Vec<_> = match grantee {
            Some(grantee) => {
                self.context.directory.host(grantee)?;
                MANDATES.with_prefix(self.db, &(grantor.clone(), grantee.clone())).collect()
            }
            None => MANDATES.with_prefix(self.db, grantor).collect(),
        };
        let mut grouped = BTreeMap::<_, Vec<Instrument>>::new();
        for row in rows {
            let (key, terms) = row?;
            if terms.expires_at > self.offset && is_shown(&key.2) {
                // Only the grantor's own node counts what it receives.
                let counted = terms.total_limit.filter(|_| self.context.hosts(grantor));
                let budget = counted.map(|_| Budget::read(self.db, &key)).transpose()?;
                let used = budget.map(|it| MandateUsage {
                    sent: it.spent[Direction::Sent as usize].committed,
                    received: it.spent[Direction::Received as usize].committed,
                });
                let is_frozen = crate::freeze::has_mandate(self.db, self.context, &key)?;
                let (_, grantee, instrument) = key;
                grouped.entry((grantee, terms, used, is_frozen)).or_default().push(instrument);
            }
        }
        let status = |((grantee, terms, used, is_frozen), instruments)| MandateStatus {
            mandate: Mandate { grantee, instruments, terms },
            used,
            is_frozen,
        };
        Ok(grouped.into_iter().map(status).collect())
    }

    /// These instruments, by the node that hosts their issuer.
    fn split_by_host(
        &self,
        grantee: &Party,
        instruments: &[Instrument],
    ) -> Result<BTreeMap<MemberId, Vec<Instrument>>, Problem> {
        self.context.directory.host(grantee)?;
        let mut shares = BTreeMap::<MemberId, Vec<Instrument>>::new();
        for instrument in instruments {
            shares.entry(self.issuers_host(instrument)?).or_default().push(instrument.clone());
        }
        Ok(shares)
    }

    fn issuers_host(&self, instrument: &Instrument) -> Result<MemberId, Problem> {
        let directory = &self.context.directory;
        directory.host(&directory.issuer(instrument)?)
    }
}

//! Nothing settles with funds that an earlier instruction of high priority was collecting, and nothing low with those
//! that a matched one of normal rank needs. While a lifted bar has yet to wake one of normal rank, nothing of that rank
//! settles either, unless the funds cover them all.
//!
//! For each settlement it asks what the payer's node showed just before the request, and adds up for itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{
    InstructionState as State, InstructionStatus, Instrument, Leg, LegKind, Obstacle, Offset,
    Party, Priority, TradeKey,
};
use participant::{CallError, Holdings, InstructionQuery, LedgerSnapshot, Subscription};
use stream::{MemberId, Position};

use super::stores::replay;
use crate::clients::Desk;
use crate::consortium::member_of;
use crate::environment::{Breach, Checked, Environment, require};
use crate::tally::Group;

const LOWEST: (Option<Offset>, Option<Offset>) = (Some(Offset::MAX), Some(Offset::MAX));

/// What one party's node shows at one offset.
struct Shown {
    instructions: Vec<InstructionStatus>,
    balances: BTreeMap<Instrument, u64>,
    /// When the core found one no longer stopped, and which it has last found stopped.
    wakings: BTreeSet<Offset>,
    stopped: BTreeSet<TradeKey>,
}

pub fn judge(env: &mut Environment) -> Checked {
    let (scenario, consortium) = (env.scenario, env.consortium);
    let desks = Desk::all(scenario).into_iter().map(|it| (it.party(), it.host(scenario)));
    let treasuries = (0..scenario.parties as u32).map(workload::trace::PartyId);
    let treasuries = treasuries.filter(|_| scenario.has_controls);
    let treasuries = treasuries.map(|it| (consortium.names.party(it), consortium.host(it)));
    for (party, host) in desks.chain(treasuries).filter(|_| !scenario.has_thieves) {
        let end = Shown::at(env, member_of(host), &party, env.witness.log.head().offset)?;
        let requests = BTreeSet::from_iter(end.instructions.iter().filter_map(settled_at));
        for at in requests {
            let (settled, others): (Vec<_>, Vec<_>) =
                end.instructions.iter().partition(|it| settled_at(it) == Some(at));
            let has_low = settled.iter().any(|it| it.controls.priority == Priority::Low);
            let may_have_collected = |it: &&InstructionStatus| {
                (has_low || it.controls.priority == Priority::High || it.controls.revision > 0)
                    && it.filed_at < Some(at)
            };
            if others.iter().any(may_have_collected)
                || end.wakings.range(at..at.plus(Duration::from_secs(1))).next().is_some()
            {
                let before = Shown::at(env, member_of(host), &party, Offset(at.0 - 1))?;
                let count = before.check(&party, &settled)?;
                env.tally.add(Group::Checked, "payments beside a high priority", count);
            }
        }
    }
    Ok(())
}

/// A trade without a settle-by time is never held back, so it does not count.
fn settled_at(it: &InstructionStatus) -> Option<Offset> {
    let counts = it.state == State::Settled && it.term?.retries();
    it.attempts.last().filter(|_| counts).map(|it| it.requested_at)
}

impl Shown {
    fn at(env: &Environment, host: MemberId, party: &Party, offset: Offset) -> Checked<Self> {
        let core = replay(env, host, Position { offset, ..env.witness.log.head() })?;
        let db = core.state().snapshot();
        let read = || {
            let snapshot = LedgerSnapshot::new(&*db, core.context())?;
            let query = InstructionQuery {
                party: party.clone(),
                include_finished: true,
                include_ending: true,
                first: None,
                page_size: usize::MAX,
            };
            let holdings = Holdings {
                party: party.clone(),
                instrument: None,
                as_issuer: false,
                account: None,
            };
            let balances = snapshot.balances(&holdings, offset)?.into_iter();
            let wanted = Subscription {
                allegements: false,
                instructions: true,
                offers: false,
                accounts: false,
            };
            let (mut wakings, mut stopped, mut after) =
                (BTreeSet::new(), BTreeSet::new(), Offset::ZERO);
            while after < snapshot.offset() {
                let news = snapshot.news(party, after, wanted)?;
                for change in news.instructions {
                    if change.waiting_for.iter().any(Obstacle::is_suspension) {
                        stopped.insert(change.key);
                    } else if stopped.remove(&change.key) {
                        wakings.insert(change.offset);
                    }
                }
                after = news.through;
            }
            Ok(Self {
                wakings,
                stopped,
                instructions: snapshot.instructions(&query, &|_| false)?.0,
                balances: balances.map(|it| (it.instrument, it.amount)).collect(),
            })
        };
        read().map_err(|error: CallError| Breach(error.to_string()))
    }

    /// These have settled in the next request. It returns how many of their accounts had a collector ahead.
    fn check(&self, party: &Party, settled: &[&InstructionStatus]) -> Checked<u64> {
        let (own, others): (Vec<_>, Vec<_>) =
            self.instructions.iter().partition(|it| settled.iter().any(|own| own.key == it.key));
        let mut count = 0;
        for (instrument, balance) in &self.balances {
            let account = (party, instrument);
            let paid = outflow(account, settled.iter().flat_map(|it| &it.legs), true);
            let payers = own.iter().filter(|it| outflow(account, it.legs.iter(), false) > 0);
            let has_unwoken = others.iter().any(|it| {
                self.stopped.contains(&it.key)
                    && it.controls.priority.is_normal()
                    && collects(it)
                    && outflow(account, it.legs.iter(), it.controls.net_funding) > 0
            });
            let place = |it: &&InstructionStatus| match it.controls.priority.is_normal() {
                true if has_unwoken => LOWEST,
                _ => self.place_of(it),
            };
            let last = payers.map(place).max();
            let ahead = Vec::from_iter(
                others.iter().filter(|it| collects(it) && Some(self.place_of(it)) < last),
            );
            let needs =
                ahead.iter().map(|it| outflow(account, it.legs.iter(), it.controls.net_funding));
            let kept = needs.sum::<u128>();
            require!(
                paid == 0 || kept == 0 || paid + kept <= u128::from(*balance),
                "{party} paid {paid} of {balance} {instrument} out of order: {settled:?} went before {ahead:?}"
            );
            count += u64::from(paid > 0 && kept > 0);
        }
        Ok(count)
    }

    /// High priorities go by how long they have been due. The parts of an offer are as old as the first.
    fn place_of(&self, it: &InstructionStatus) -> (Option<Offset>, Option<Offset>) {
        let stem = |it: &InstructionStatus| {
            let id = it.key.id.as_str();
            let stem =
                id.split_once('.').filter(|_| id.starts_with("offer-")).map_or(id, |it| it.0);
            (it.key.submitter.clone(), stem.to_owned())
        };
        let parts = self.instructions.iter().filter(|other| stem(other) == stem(it));
        let filed_at = parts.filter_map(|it| it.filed_at).min();
        match it.controls.priority {
            Priority::High => (latest_date(it).max(filed_at), filed_at),
            Priority::Normal | Priority::Unspecified => (Some(Offset::MAX), None),
            Priority::Low => LOWEST,
        }
    }
}

fn latest_date(it: &InstructionStatus) -> Option<Offset> {
    it.allegements.iter().map(|it| it.settle_from).fold(it.controls.settle_from, Option::max)
}

/// One in flight names no obstacles, so it counts only if it is high, and has no hold and no hours.
fn collects(it: &InstructionStatus) -> bool {
    let stops = |it: &Obstacle| {
        use Obstacle::{Closed, Date, Frozen, Hold};
        it.is_suspension() || matches!(it, Hold(_) | Date(_) | Closed | Frozen)
    };
    let is_held = it.controls.is_held || it.allegements.iter().any(|it| it.is_held);
    let is_high = it.controls.priority == Priority::High;
    it.term.is_some_and(|it| it.retries())
        && match it.state {
            State::Pending => !it.waiting_for.iter().any(stops),
            State::InFlight => is_high && !is_held && latest_date(it).is_none(),
            _ => false,
        }
}

/// What these legs take from a balance, less what they bring if they count `is_net`.
fn outflow<'a>(
    (party, instrument): (&Party, &Instrument),
    legs: impl Iterator<Item = &'a Leg>,
    is_net: bool,
) -> u128 {
    let (mut sent, mut received) = (0u128, 0);
    for leg in legs.filter(|it| it.instrument == *instrument && it.lot.is_none()) {
        let amount = u128::from(leg.amount);
        sent += amount * u128::from(leg.sender == *party && !leg.is_issue());
        received +=
            amount * u128::from(is_net && leg.receiver == *party && leg.kind != LegKind::Redeem);
    }
    sent.saturating_sub(received)
}

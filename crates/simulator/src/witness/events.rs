//! Holds coupons and redemptions to their promises. It works each register out from the commits, with arithmetic of its own.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{
    Account, AccountName, Event, EventKey, EventKind, EventStatus, InstructionState, Leg, LegKind,
    LotName, Maturity, NewEvent, Obstacle, Offset, Party, Payout, Posting, TradeId, Update,
};
use participant::{EventChange, InstructionQuery};
use seal::{Change, Registry};

use super::accounts::{answer, commits_of, replicas};
use crate::clients::Keeper;
use crate::environment::{Breach, Checked, Environment, require};
use crate::nodes::{HostileNode, Nodes};
use crate::tally::Group;

#[derive(Default)]
pub struct Record {
    /// Each with the resumptions, or zero, after which its issuer has announced it, and when it first did so after each.
    asked: BTreeMap<EventKey, (NewEvent, BTreeMap<Offset, Offset>)>,
    announced: BTreeSet<EventKey>,
    /// When the last cancellation took effect. The log may have lost it since.
    cancelled: BTreeMap<EventKey, Offset>,
}

/// An account, and one of its lots unless its whole position or its pooled holding is meant.
type Line = (AccountName, Option<LotName>);

impl Record {
    pub fn note_call(&mut self, env: &Environment, change: &EventChange) {
        if let EventChange::Announce(new) = change {
            let (_, calls) =
                self.asked.entry(new.key.clone()).or_insert((new.clone(), BTreeMap::new()));
            let log = &env.witness.log;
            calls.entry(last_resumption(env, Offset::MAX)).or_insert(log.head().offset);
        }
    }

    pub fn note_answer(&mut self, change: &EventChange, at: Offset) {
        match change {
            EventChange::Announce(new) => _ = self.announced.insert(new.key.clone()),
            EventChange::Cancel(key) => _ = self.cancelled.insert(key.clone(), at),
        }
    }

    /// What its issuer still means to pay.
    pub fn standing(&self) -> impl Iterator<Item = &NewEvent> {
        let keys = self.announced.iter().filter(|it| !self.cancelled.contains_key(it));
        keys.map(|it| &self.asked[it].0)
    }

    pub fn cancellable_at(&self, now: Offset) -> Option<EventKey> {
        let is_ahead = |it: &&NewEvent| it.coupon.as_ref().is_none_or(|it| now < it.pay_from);
        self.standing().find(is_ahead).map(|it| it.key.clone())
    }

    /// Describes a payment that the nodes could take further, or an event that some node shows wrongly.
    pub fn unsettled(&self, env: &Environment, nodes: &Nodes) -> Checked<Option<String>> {
        let Some(issuer) =
            Keeper::all(env.scenario).into_iter().next().filter(|_| env.scenario.event_count > 0)
        else {
            return Ok(None);
        };
        let events = listed(env, nodes, issuer)?;
        let public =
            |all: &[EventStatus]| {
                BTreeMap::from_iter(all.iter().map(|it| {
                    (it.event.key.clone(), (it.event.clone(), it.cancelled_at.is_some()))
                }))
            };
        for keeper in Keeper::all(env.scenario) {
            if public(&listed(env, nodes, keeper)?) != public(&events) {
                return Ok(Some(format!("{keeper:?} to be told of {events:?}")));
            }
        }
        for keeper in Keeper::all(env.scenario) {
            let is_left = |it: &EventStatus| it.cancelled_at.is_some() && it.sums.unpaid > 0;
            if let Some(event) = listed(env, nodes, keeper)?.into_iter().find(is_left) {
                return Ok(Some(format!("the end of {keeper:?}'s payments of {event:?}")));
            }
        }
        let is_unread =
            |it: &&EventStatus| !(it.is_filed || it.is_frozen || it.cancelled_at.is_some());
        if let Some(event) = events.iter().find(is_unread).filter(|it| is_within_reach(env, it)) {
            return Ok(Some(format!("the register of {event:?}")));
        }
        // The accounts' witness sees to it that one which both sides have has a reason to wait.
        let query = InstructionQuery {
            party: issuer.party(),
            include_finished: false,
            include_ending: false,
            first: None,
            page_size: 4_096,
        };
        let open =
            answer(replicas(env, nodes, issuer)[0], |it| it.instructions(&query, &|_| false))?.0;
        let unanswered = open.into_iter().find(|it| {
            is_payment(&it.key.id)
                && !matches!(it.state, InstructionState::Pending | InstructionState::InFlight)
                && !it.waiting_for.contains(&Obstacle::Frozen)
                && !it.sides.contains(&HostileNode::party())
        });
        Ok(unanswered.map(|it| format!("a holder's side of {it:?}")))
    }

    pub fn judge(&self, env: &mut Environment, nodes: &Nodes) -> Checked {
        let Some(issuer) =
            Keeper::all(env.scenario).into_iter().next().filter(|_| env.scenario.event_count > 0)
        else {
            return Ok(());
        };
        let commits = commits_of(env, replicas(env, nodes, issuer)[0], &issuer.party())?;
        let maturity = env.registry().directory.details.maturities.into_iter().next();
        let events = listed(env, nodes, issuer)?;
        for update in &commits {
            let (id, at) = (&update.trade_id, update.requested_at);
            for leg in &update.legs {
                let has_matured =
                    maturity.iter().any(|(name, it)| *name == leg.instrument && it.at <= at);
                require!(
                    has_matured == (leg.kind == LegKind::Redeem),
                    "{id} moved {leg:?}, with {maturity:?}"
                );
                require!(!has_matured || is_payment(id), "{id} took {leg:?} outside an event");
            }
            let is_of_one = events.iter().any(|it| pays(update, &it.event));
            require!(is_payment(id) == is_of_one, "{id} is of no event, or under a wrong id");
        }
        for status in &events {
            let event = &status.event;
            self.check_terms(event, maturity.as_ref().map(|it| &it.1))?;
            let paid = self.check_payments(env, status, &commits)?;
            let register = register(event, &commits);
            let is_left = event.kind == EventKind::Redemption
                && status.is_filed
                && positions(event, &commits).values().any(|it| cash(&event.payout, *it) == 0);
            env.tally.add(
                Group::Events,
                "holdings left, as they are worth less than a unit",
                is_left.into(),
            );
            for keeper in Keeper::all(env.scenario) {
                let party = keeper.party();
                let is_own = |(account, _): &&Line| keeper == issuer || account.party == party;
                let cash = |line: &Line| cash(&event.payout, register[line]);
                let sums = |lines: Vec<&Line>| {
                    (lines.len() as u64, lines.into_iter().map(cash).sum::<u128>())
                };
                let (due, paid) = (
                    sums(register.keys().filter(is_own).collect()),
                    sums(paid.iter().filter(is_own).collect()),
                );
                for node in replicas(env, nodes, keeper) {
                    let shown = answer(node, |it| it.event(&party, &event.key))?.sums;
                    require!(
                        (shown.payments - shown.unpaid, shown.paid) == paid,
                        "{party} is shown {shown:?} of {event:?}, and has been paid {paid:?}"
                    );
                    require!(
                        !status.is_filed
                            || status.is_frozen
                            || status.cancelled_at.is_some()
                            || (shown.payments, shown.due) == due,
                        "{party} is shown {shown:?} of {event:?}, and is due {due:?}"
                    );
                }
            }
            let is_silent = |line: &Line| line.0.party == HostileNode::party();
            let has_silent = register.keys().any(is_silent) && !paid.is_empty();
            env.tally.add(Group::Events, "paid although a holder is silent", has_silent.into());
            env.tally.add(Group::Events, "left frozen", status.is_frozen.into());
            env.tally.add(Group::Events, "cancelled", status.cancelled_at.is_some().into());
            let is_lost = self.cancelled.contains_key(&event.key) && status.cancelled_at.is_none();
            env.tally.add(Group::Events, "cancellations that were lost", is_lost.into());
        }
        let is_lost = |key: &&EventKey| events.iter().all(|it| it.event.key != **key);
        let lost =
            self.announced.iter().find(is_lost).filter(|_| !env.witness.log.has_had_a_disaster());
        require!(lost.is_none(), "{lost:?} was announced, and is not listed");
        Ok(())
    }

    fn check_terms(&self, event: &Event, maturity: Option<&Maturity>) -> Checked {
        let asked = self.asked.get(&event.key).map(|it| &it.0);
        let payout = asked.and_then(|it| it.coupon.clone().or(maturity.cloned().map(Payout::from)));
        require!(
            asked.is_some_and(|it| (it.kind(), &it.instrument) == (event.kind, &event.instrument))
                && payout.as_ref() == Some(&event.payout)
                && event.key.issuer == Keeper::ISSUES[0].0.party(),
            "{event:?} was announced as {asked:?}"
        );
        Ok(())
    }

    /// Returns the lines that have been paid.
    fn check_payments(
        &self,
        env: &mut Environment,
        EventStatus { event, announced_at, cancelled_at, .. }: &EventStatus,
        commits: &[Update],
    ) -> Checked<BTreeSet<Line>> {
        let (register, (asked, calls)) = (register(event, commits), &self.asked[&event.key]);
        let (payer, mut paid) =
            (AccountName::new(&event.key.issuer, &asked.account), BTreeSet::new());
        let Registry { roster, directory } = env.registry();
        // The issuer's first rotation that replaced keys which counted at the announcement. Runs take the least overlap.
        let own =
            roster.retired.iter().filter(|it| directory.is_hosted_by(&event.key.issuer, it.member));
        let rotated_at = own
            .filter(|it| *announced_at <= it.until)
            .map(|it| it.until.minus(*Change::OVERLAPS.start()))
            .min();
        let follows_rotation = |cancelled_at| rotated_at.is_some_and(|it| it <= cancelled_at);
        // A lost cancellation may have followed a rotation that was lost too, and played again later.
        let may_have_followed =
            |it| follows_rotation(it) || rotated_at.is_some() && it < env.witness.log.resumed_at();
        let is_explained = self.cancelled.get(&event.key).is_some_and(|it| may_have_followed(*it));
        for update in commits.iter().filter(|it| pays(it, event)) {
            let (id, at, resumed_at) =
                (&update.trade_id, update.requested_at, last_resumption(env, update.requested_at));
            require!(
                event.payout.pay_from <= at
                    && cancelled_at.is_none_or(|it| follows_rotation(it) && at < it),
                "{id} paid {event:?} at {at}"
            );
            require!(
                calls.get(&resumed_at).is_some_and(|it| *it <= at),
                "{id} paid {event:?}, which had not been announced since {resumed_at}"
            );
            require!(
                self.cancelled
                    .get(&event.key)
                    .is_none_or(|it| *it < resumed_at || is_explained && at < *it),
                "{id} paid {event:?}, which had been cancelled"
            );
            let taken = update.legs.iter().find(|it| it.kind == LegKind::Redeem);
            let line = match taken {
                Some(leg) => (leg.account_name(Posting::Debit), leg.lot.clone()),
                None => (update.legs[0].account_name(Posting::Credit), None),
            };
            let quantity = *register
                .get(&line)
                .ok_or_else(|| Breach(format!("{id} paid {line:?}, which held nothing")))?;
            let mut due = vec![(
                payer.clone(),
                line.0.clone(),
                &event.payout.currency,
                cash(&event.payout, quantity),
            )];
            if event.kind == EventKind::Redemption {
                due.push((
                    line.0.clone(),
                    event.key.issuer.clone().into(),
                    &event.instrument,
                    quantity,
                ));
            }
            let shape =
                |it: &'_ Leg| (it.account_name(Posting::Debit), it.account_name(Posting::Credit));
            let moved = Vec::from_iter(
                update
                    .legs
                    .iter()
                    .map(|it| (shape(it).0, shape(it).1, &it.instrument, it.amount.into())),
            );
            require!(
                moved.len() == due.len() && due.iter().all(|it| moved.contains(it)),
                "{id} moved {moved:?}, and not {due:?}"
            );
            let what = match (event.kind, &line.1) {
                (EventKind::Coupon, ..) => "coupons paid",
                (_, Some(_)) => "lots redeemed",
                (_, None) => "holdings redeemed",
            };
            env.tally.count(Group::Events, what);
            env.tally.add(
                Group::Events,
                "paid after a resumption",
                (calls.len() > 1 && resumed_at > Offset::ZERO).into(),
            );
            require!(paid.insert(line.clone()), "{event:?} paid {line:?} twice");
        }
        Ok(paid)
    }
}

fn listed(env: &Environment, nodes: &Nodes, keeper: Keeper) -> Checked<Vec<EventStatus>> {
    let party: Party = keeper.party();
    Ok(answer(replicas(env, nodes, keeper)[0], |it| it.events(&party, None, None, usize::MAX))?.0)
}

/// A clock that was far ahead may have put its date beyond the end of the run.
fn is_within_reach(env: &Environment, status: &EventStatus) -> bool {
    status.event.payout.pay_from <= env.witness.log.head().offset.plus(crate::dice::millis(10_000))
}

fn last_resumption(env: &Environment, before: Offset) -> Offset {
    env.witness.log.resumptions().range(..before).next_back().copied().unwrap_or_default()
}

fn is_payment(id: &TradeId) -> bool {
    id.as_str().starts_with("event-")
}

fn pays(update: &Update, event: &Event) -> bool {
    update.submitter == event.key.issuer
        && update.legs.iter().any(|it| it.memo.as_str() == event.key.id.as_str())
}

fn cash(payout: &Payout, quantity: u128) -> u128 {
    quantity * u128::from(payout.rate.numerator.get()) / u128::from(payout.rate.denominator.get())
}

/// What the event owes anything for.
fn register(event: &Event, commits: &[Update]) -> BTreeMap<Line, u128> {
    positions(event, commits).into_iter().filter(|it| cash(&event.payout, it.1) > 0).collect()
}

/// A redemption goes by all commits but its own.
fn positions(event: &Event, commits: &[Update]) -> BTreeMap<Line, u128> {
    let (is_coupon, mut held) = (event.kind == EventKind::Coupon, BTreeMap::<Line, i128>::new());
    let counts = |it: &&Update| {
        if is_coupon { it.offset <= event.payout.record_at } else { !pays(it, event) }
    };
    for leg in commits
        .iter()
        .filter(counts)
        .flat_map(|it| &it.legs)
        .filter(|it| it.instrument == event.instrument)
    {
        for (posting, lot, sign) in
            [(Posting::Debit, leg.lot.clone(), -1), (Posting::Credit, leg.lot_received(), 1)]
        {
            if let Some(account) =
                leg.account(posting).filter(|it: &Account| it.owner != event.key.issuer)
            {
                *held.entry((account.name(), lot.filter(|_| !is_coupon))).or_default() +=
                    sign * i128::from(leg.amount.get());
            }
        }
    }
    let lines = held.into_iter().map(|(line, units)| (line, units.unsigned_abs()));
    lines.filter(|(_, units)| *units > 0).collect()
}

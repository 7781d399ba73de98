//! Holds the desks' offers to their promises, by what the API shows and with arithmetic of its own.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{
    InstructionState as State, Instrument, Obstacle, Offer, OfferFilter, OfferStatus, Offset,
    Outcome, Party, Reference, SettleFrom, TradeKey, Update,
};
use participant::{CallError, Holdings, LedgerSnapshot, OfferQuery, Participant, Subscription};

use super::agreement;
use super::wake_ups::{Book, Claim, Waiting};
use crate::clients::{Desk, UNISSUED};
use crate::consortium::member_of;
use crate::dice::Dice;
use crate::environment::{Breach, Checked, Environment, require};
use crate::nodes::{HostileNode, Nodes, ParticipantNode};
use crate::tally::Group;

/// What the desks have been told.
#[derive(Default)]
pub struct Record {
    /// The offers of one plan have one quantity, by which the two sides of a trade find each other here.
    quantities: u64,
    /// The last answer about each offer.
    answers: Vec<(Desk, OfferStatus)>,
    /// Once it has been judged, this has the timestamp of the request that committed each trade.
    requests: BTreeMap<TradeKey, Offset>,
    /// The offers of which a change has come too late. It may have taken a revision all the same.
    pub too_late: BTreeSet<Reference>,
    /// The offers that their desks had stopped, and have not given again after a loss.
    pub left_frozen: BTreeSet<Reference>,
    /// The settlement date that the offers of each quantity were given.
    dates: BTreeMap<u64, SettleFrom>,
}

/// One party's stream, from a replay of the whole log.
#[derive(Default)]
struct History {
    changes: BTreeMap<u64, Vec<OfferStatus>>,
    commits: BTreeMap<TradeKey, Update>,
    /// This is what each offset added to the party's balance of each instrument.
    flows: BTreeMap<Instrument, BTreeMap<Offset, i128>>,
}

impl Record {
    pub fn next_quantity(&mut self) -> u64 {
        self.quantities += 1;
        self.quantities
    }

    pub fn note(&mut self, desk: Desk, status: OfferStatus) {
        self.answers.retain(|(_, it)| it.reference != status.reference);
        self.answers.push((desk, status));
    }

    pub fn is_unstopped(&self, reference: &Reference) -> bool {
        let told = self.answers.iter().find(|(_, it)| it.reference.as_ref() == Some(reference));
        told.is_some_and(|(_, it)| {
            !it.controls.is_held && !it.is_cancel_requested && !it.state.is_final()
        })
    }

    /// A change has been given up, so the desk no longer knows how the offer stands.
    pub fn forget(&mut self, reference: &Reference) {
        self.answers.retain(|(_, it)| it.reference.as_ref() != Some(reference));
    }

    pub fn note_date(&mut self, quantity: u64, from: SettleFrom) {
        self.dates.extend(from.at.map(|_| (quantity, from)));
    }

    fn date_of(&self, offer: &OfferStatus) -> Option<SettleFrom> {
        self.dates.get(&offer.terms.quantity.get()).copied()
    }

    pub fn any_offer(&self, dice: &mut Dice) -> Option<(Desk, Offer)> {
        let (desk, status) = (!self.answers.is_empty()).then(|| dice.pick(&self.answers))?;
        Some((desk, Offer::new(status.reference?, status.terms, status.settle_by)))
    }

    pub fn commits_of(&self, requested_at: Offset) -> usize {
        self.requests.values().filter(|it| **it == requested_at).count()
    }

    pub fn judge(&mut self, env: &mut Environment, nodes: &Nodes) -> Checked {
        let mut lives = Vec::new();
        for desk in Desk::all(env.scenario) {
            let history =
                History::of(&replicas(env, nodes, desk)[0].unpruned(env)?, &desk.party())?;
            let own = history.changes.values().filter(|it| it[0].reference.is_some());
            let mut settled = Vec::new();
            for life in own {
                check_life(life, &history.commits)?;
                settled.extend(last(life).settlements.iter());
                lives.push(life.clone());
            }
            history.check_balances(&desk.party())?;
            self.requests
                .extend(history.commits.iter().map(|(key, it)| (key.clone(), it.requested_at)));
            settled.sort();
            require!(
                settled.iter().copied().eq(history.commits.keys()),
                "the offers of {} account for {settled:?}, and not for {:?}",
                desk.party(),
                history.commits.keys()
            );
        }
        for life in &lives {
            check_against_the_other_side(life, &lives)?;
            count(env, life);
            let end = last(life);
            for at in end.settlements.iter().map(|key| self.requests[key]) {
                let (days, date) = (env.witness.days_at(at), self.date_of(end));
                let has_cash = end.terms.cash.is_some();
                require!(
                    days.allow(date, has_cash, at),
                    "{end:?} settled at {at}, out of its hours"
                );
                date.into_iter().for_each(|it| days.count_move(it, &mut env.tally));
            }
            if end.settlements.iter().any(|key| self.commits_of(self.requests[key]) > 1) {
                require!(end.controls.netting, "{end:?} was netted against its will");
                env.tally.count(Group::Offers, "settled in a batch");
            }
        }
        for (_, told) in &self.answers {
            let Some(life) = lives.iter().find(|it| it[0].reference == told.reference) else {
                require!(env.witness.log.has_had_a_disaster(), "{told:?} has been lost");
                continue;
            };
            let end = last(life);
            // No copy of a change takes effect after the desk's last answer.
            let is_ordered = !env.witness.log.has_had_a_disaster();
            // A deadline that was given as a date follows that day's close.
            let settings = |it: &OfferStatus| {
                let deadline = it.controls.until.date().ok_or(it.settle_by);
                (it.controls.revision, it.controls.priority, deadline)
            };
            let came_late = end.reference.as_ref().is_some_and(|it| self.too_late.contains(it));
            require!(
                !is_ordered || came_late || settings(told) == settings(end),
                "{told:?} was changed to {end:?}"
            );
            // Nothing lifts the hold that a desk was last told of, even if the log that had it is lost.
            let is_stopped = end.settled_quantity <= told.settled_quantity
                && (end.controls.is_held
                    || end.state.is_final()
                    || end.waiting_for.contains(&ledger::Obstacle::Frozen));
            let was_stopped =
                told.controls.is_held && !matches!(told.state, State::InFlight | State::Settled);
            require!(is_stopped || !was_stopped, "{told:?} went on to {end:?}");
        }
        Ok(())
    }
}

impl History {
    fn of(core: &Participant, party: &Party) -> Checked<Self> {
        let (db, mut history) = (core.state().snapshot(), Self::default());
        let mut read = || {
            let (snapshot, mut after) = (LedgerSnapshot::new(&*db, core.context())?, Offset::ZERO);
            while after < snapshot.offset() {
                let news = snapshot.news(
                    party,
                    after,
                    Subscription { offers: true, ..Default::default() },
                )?;
                for change in news.offers {
                    history.changes.entry(change.number).or_default().push(change);
                }
                for update in news.updates.iter().filter(|it| it.outcome == Outcome::Committed) {
                    history.note_flows(party, update);
                }
                let commits = news.updates.into_iter().filter(|it| {
                    it.outcome == Outcome::Committed
                        && !it.trade_id.as_str().starts_with("funds-")
                        && it.legs.iter().any(|leg| leg.has_side(party))
                });
                for update in commits {
                    let key = TradeKey {
                        submitter: update.submitter.clone(),
                        id: update.trade_id.clone(),
                    };
                    assert!(history.commits.insert(key, update).is_none(), "an id committed twice");
                }
                after = news.through;
            }
            Ok(())
        };
        read().map_err(|error: CallError| Breach(error.to_string()))?;
        Ok(history)
    }

    fn note_flows(&mut self, party: &Party, update: &Update) {
        for leg in &update.legs {
            let sign = i128::from(leg.receiver == *party)
                - i128::from(leg.sender == *party && !leg.is_issue());
            let flows = self.flows.entry(leg.instrument.clone()).or_default();
            *flows.entry(update.offset).or_default() += sign * i128::from(leg.amount.get());
        }
    }

    fn check_balances(&self, party: &Party) -> Checked {
        for (instrument, flows) in &self.flows {
            let mut balance = 0;
            for (offset, flow) in flows {
                balance += flow;
                require!(balance >= 0, "{party} has {balance} {instrument} at {offset}");
            }
        }
        Ok(())
    }
}

fn last(life: &[OfferStatus]) -> &OfferStatus {
    life.last().expect("it has been made")
}

/// Each settlement is on the offer's terms, and within the controls that it had at the time.
fn check_life(life: &[OfferStatus], commits: &BTreeMap<TradeKey, Update>) -> Checked {
    let (end, mut delivered, mut paid) = (last(life), 0, 0);
    let (terms, whole) = (&end.terms, end.terms.quantity.get());
    require!(!life.iter().rev().skip(1).any(|it| it.state.is_final()), "{end:?} follows its end");
    for key in &end.settlements {
        let update = commits.get(key).ok_or_else(|| Breach(format!("{end:?} has no commit")))?;
        let moved = |from: &Party, to: &Party, instrument: Option<&Instrument>| {
            let legs = update.legs.iter().filter(|leg| (&leg.sender, &leg.receiver) == (from, to));
            legs.filter(|leg| Some(&leg.instrument) == instrument)
                .map(|leg| leg.amount.get())
                .sum::<u64>()
        };
        let quantity = moved(terms.deliverer(), terms.receiver(), Some(&terms.instrument));
        delivered += quantity;
        paid += moved(terms.receiver(), terms.deliverer(), terms.currency());
        let slack = if terms.delivers() { 0 } else { end.tolerance };
        let [least, most] = [terms.cash_amount() - slack, terms.cash_amount() + slack];
        require!(
            update.legs.len() == 1 + usize::from(terms.cash.is_some())
                && (least * delivered / whole..=most * delivered / whole).contains(&paid)
                && (delivered == whole
                    || delivered < whole && end.min_partial.is_some_and(|it| it.get() <= quantity)),
            "{end:?} settled on other terms: {update:?}"
        );
        let then = life.iter().rfind(|it| it.offset < update.requested_at);
        require!(
            then.is_some_and(|it| !it.controls.is_held
                && (it.controls.settle_from.unwrap_or_default()..=it.settle_by)
                    .contains(&update.requested_at)),
            "{then:?} settled against its controls: {update:?}"
        );
    }
    require!(
        (delivered, paid, delivered == whole)
            == (end.settled_quantity, end.settled_cash, end.state == State::Settled),
        "{delivered} settled for {paid}, and the offer shows {end:?}"
    );
    require!(end.state != State::Cancelled || end.is_cancel_requested, "nobody cancelled {end:?}");
    Ok(())
}

/// Twins pair one to one, and nobody gets out of a match alone.
fn check_against_the_other_side(life: &[OfferStatus], lives: &[Vec<OfferStatus>]) -> Checked {
    let end = last(life);
    if end.terms.counterparty == HostileNode::party() {
        return Ok(());
    }
    let others = Vec::from_iter(lives.iter().filter(|it| are_opposite(&it[0], end)));
    require!(
        end.settlements.is_empty()
            || others.iter().any(|it| last(it).settlements == end.settlements),
        "no one offer is the other side of {end:?}"
    );
    require!(
        !matches!(end.state, State::Failed(_)) || end.state == State::OVERLOADED,
        "{end:?} has failed"
    );
    let has_run_out = |it: &[OfferStatus]| it.iter().any(|it| it.settle_by <= end.offset);
    require!(
        end.state != State::Expired || has_run_out(life) || others.iter().any(|it| has_run_out(it)),
        "{end:?} has expired early"
    );
    let has_asked = |it: &[OfferStatus]| it.iter().any(|it| it.is_cancel_requested);
    let is_undone = |it: &[OfferStatus]| {
        let mut after_match =
            it.iter().skip_while(|it| it.state != State::Pending || it.terms.delivers());
        after_match.any(|it| matches!(it.state, State::Unmatched | State::Cancelled))
    };
    let is_agreed = |it: &[OfferStatus]| has_asked(it) && others.iter().any(|it| has_asked(it));
    require!(
        !is_undone(life) || is_agreed(life),
        "a match was undone though only one side asked: {life:?}"
    );
    Ok(())
}

pub(super) fn are_opposite(one: &OfferStatus, other: &OfferStatus) -> bool {
    one.terms.quantity == other.terms.quantity
        && one.terms.party == other.terms.counterparty
        && one.terms.delivers() != other.terms.delivers()
}

fn count(env: &mut Environment, life: &[OfferStatus]) {
    let (end, had) = (last(life), |state| life.iter().any(|it| it.state == state));
    env.tally.count(Group::Offers, end.state.as_str());
    let was_bound = had(State::Pending) || had(State::InFlight);
    for (name, holds) in [
        (
            "settled in a ring",
            end.state == State::Settled && end.terms.instrument.as_str() == UNISSUED,
        ),
        ("settled in parts", end.settlements.len() > 1),
        (
            "settled within a tolerance",
            end.state == State::Settled && end.settled_cash != end.terms.cash_amount(),
        ),
        (
            "settled with the hostile member",
            end.settled_quantity > 0 && end.terms.counterparty == HostileNode::party(),
        ),
        ("cancelled by both sides", end.state == State::Cancelled && had(State::Pending)),
        ("unmatched again", end.state == State::Unmatched && was_bound),
    ] {
        env.tally.add(Group::Offers, name, holds.into());
    }
}

/// Describes an offer that the nodes could take further, and have not.
pub fn unsettled(env: &Environment, nodes: &Nodes, record: &Record) -> Checked<Option<String>> {
    let (mut open, mut book) = (Vec::new(), Book::default());
    let dropped_until = dropped_for_want_of_room(env, nodes)?;
    for desk in Desk::all(env.scenario) {
        let query = OfferQuery {
            party: desk.party(),
            filter: OfferFilter::default(),
            first: None,
            page_size: 1000,
        };
        let holdings =
            Holdings { party: desk.party(), instrument: None, as_issuer: false, account: None };
        let read = |it: &LedgerSnapshot| {
            Ok((it.offers(&query, &|_| false)?.0, it.balances(&holdings, it.offset())?))
        };
        let (offers, balances) =
            replicas(env, nodes, desk)[0].ask(read)?.map_err(|it| Breach(it.to_string()))?;
        open.extend(offers);
        book.balances
            .extend(balances.into_iter().map(|it| ((it.owner.party, it.instrument), it.amount)));
    }
    // What a desk has not given again holds up the offers that were planned with it.
    let is_left_frozen = |it: &&OfferStatus| {
        it.waiting_for.contains(&ledger::Obstacle::Frozen)
            && record.left_frozen.iter().any(|left| Some(left) == it.reference.as_ref())
    };
    let held_up = Vec::from_iter(open.iter().filter(is_left_frozen).map(|it| it.terms.quantity));
    let disagreement = agreement::of_offers(&open);
    let is_due = |it: &OfferStatus| {
        env.witness.comes_within_the_run(record.date_of(it), it.terms.cash.is_some())
    };
    let may_wait = deliveries_that_may_wait(&open, book, is_due);
    // Each desk of a ring has one offer to deliver and one to receive, so the ring is whole if those are all free.
    let is_in_free_ring = |offer: &OfferStatus| {
        let free = Vec::from_iter(open.iter().filter(|it| {
            (it.state, it.terms.quantity) == (State::Pending, offer.terms.quantity)
                && it.controls.netting
                && is_due(it)
                && !it.controls.is_held
        }));
        let has_both = |party| free.iter().filter(|it| it.terms.party == party).count() == 2;
        env.scenario.netting_agent != Some(HostileNode::MEMBER)
            && offer.terms.instrument.as_str() == UNISSUED
            && has_both(offer.terms.party.clone())
            && free.iter().all(|it| has_both(it.terms.counterparty.clone()))
    };
    let is_at_rest = |offer: &OfferStatus| {
        let in_state =
            |state| open.iter().filter(move |it| it.state == state && are_opposite(it, offer));
        let terms = &offer.terms;
        let is_mirror =
            |it: &OfferStatus| (&it.terms, it.settle_by) == (&terms.mirrored(), offer.settle_by);
        match offer.state {
            State::InFlight => false,
            // It stays in the book, since it may keep funds from others.
            _ if held_up.contains(&terms.quantity) => true,
            _ if is_in_free_ring(offer) => false,
            _ if terms.counterparty == HostileNode::party() => true,
            State::Alleged => in_state(State::Unmatched).any(is_mirror),
            State::Unmatched => {
                let matches = |it: &OfferStatus| {
                    it.terms.cash_amount().abs_diff(terms.cash_amount()) <= it.tolerance
                };
                // Beyond its allowance a node shows no more of them, and they must still match.
                let sides = (terms.party.clone(), terms.counterparty.clone());
                (dropped_until.get(&sides) >= Some(&offer.settle_by)
                    || in_state(State::Alleged).any(is_mirror))
                    && !(terms.delivers() && in_state(State::Unmatched).any(matches))
            }
            _ if !terms.delivers() => in_state(State::Pending).next().is_some(),
            _ => may_wait.contains(&offer),
        }
    };
    let stuck = open.iter().find(|it| !is_at_rest(it)).map(|stuck| {
        let plan = open.iter().filter(|it| it.terms.quantity == stuck.terms.quantity);
        format!(
            "offer {} of {} to go on: {:#?}",
            stuck.number,
            stuck.terms.party,
            Vec::from_iter(plan.map(|it| format!("{it:?}")))
        )
    });
    Ok(stuck.or(disagreement))
}

/// By sender and receiver, the latest settle-by time of the offers that found the sender's allowance used up.
/// No run can use up one of the usual size.
fn dropped_for_want_of_room(
    env: &Environment,
    nodes: &Nodes,
) -> Checked<BTreeMap<(Party, Party), Offset>> {
    let (desks, mut dropped) = (Desk::all(env.scenario), BTreeMap::new());
    for receiver in desks.iter().filter(|_| env.scenario.scale.allowances.is_some()) {
        let node = replicas(env, nodes, *receiver)[0];
        for sender in &desks {
            let allowance = node.offer_allowance_of(member_of(sender.host(env.scenario)))?;
            dropped.insert((sender.party(), receiver.party()), allowance.dropped_until);
        }
    }
    Ok(dropped)
}

/// Nothing shows which of several equal offers have paired, so a reason for any such pair will do.
fn deliveries_that_may_wait(
    open: &[OfferStatus],
    mut book: Book,
    is_due: impl Fn(&OfferStatus) -> bool,
) -> Vec<&OfferStatus> {
    let matched = Vec::from_iter(open.iter().filter(|it| it.state == State::Pending));
    let is_ready = |it: &OfferStatus| {
        is_due(it)
            && !it.waiting_for.iter().any(|it| matches!(it, Obstacle::Hold(_) | Obstacle::Frozen))
    };
    for offer in &matched {
        let terms = &offer.terms;
        let (instrument, amount) = match terms.currency() {
            _ if terms.delivers() => {
                (&terms.instrument, terms.quantity.get() - offer.settled_quantity)
            }
            Some(currency) => {
                (currency, terms.cash_amount() + offer.tolerance - offer.settled_cash)
            }
            None => (&terms.instrument, 0),
        };
        book.claims.push(Claim {
            account: (terms.party.clone(), instrument.clone()),
            amount,
            priority: offer.controls.priority,
            is_ready: is_ready(offer),
        });
    }
    let mut deliveries = Vec::new();
    for (own, &offer) in matched.iter().enumerate() {
        let terms = &offer.terms;
        if terms.counterparty == HostileNode::party() {
            book.trades.push(Waiting { needs: vec![(own, 0)], is_barred: true });
            deliveries.push(offer);
        }
        let receipts =
            matched.iter().enumerate().filter(|it| terms.delivers() && are_opposite(it.1, offer));
        for (theirs, other) in receipts {
            let (whole, done) = (terms.quantity.get(), offer.settled_quantity);
            let cash = |part| terms.cash_amount() * (done + part) / whole - offer.settled_cash;
            let minimum =
                offer.min_partial.zip(other.min_partial).map_or(whole, |it| it.0.max(it.1).get());
            let mut parts = minimum..whole - done;
            let least =
                parts.find(|it| terms.cash.is_none() || cash(*it) > 0).unwrap_or(whole - done);
            book.trades.push(Waiting {
                needs: vec![(own, least), (theirs, cash(whole - done))],
                is_barred: offer.controls.is_held || other.controls.is_held || !is_due(offer),
            });
            deliveries.push(offer);
        }
    }
    book.excused().into_iter().map(|it| deliveries[it]).collect()
}

fn replicas<'a>(env: &Environment, nodes: &'a Nodes, desk: Desk) -> Vec<&'a ParticipantNode> {
    nodes.participants.iter().filter(|it| it.node.participant == desk.host(env.scenario)).collect()
}

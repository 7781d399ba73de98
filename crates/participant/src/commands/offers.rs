//! Making an offer, and changing it by [the rule for changes](crate::state::change_rule).

use std::time::Duration;

use ledger::{
    Amendment, Amount, Code, Controls, Deadline, InstructionState, Offer, OfferStatus, Offset,
    Party, Problem, Reference, Term, TradeState,
};
use rand::CryptoRng;

use super::closing::Closing;
use super::revising::{Found, Next, Revising};
use super::{Command, Node, ReadBarrier, Step};
use crate::offer_notice::OfferChange;
use crate::snapshot::queries::dates::{repeats_deadline, repeats_start, timeless};
use crate::snapshot::queries::offers::unknown;
use crate::snapshot::submissions::admission;
use crate::state::change_log::Changeable;
use crate::state::schema::OfferRecord;
use crate::{CallError, LedgerSnapshot, Tie, Topic};

/// After so many changes, an offer is released no sooner than this long after the last.
const PACED_RELEASES: (u32, Duration) = (1_000, Duration::from_secs(1));

pub struct MakeOffer {
    offer: Offer,
    note: ledger::OfferNote,
    /// Whether the call is answered only once the offer has ended, and not once it is in the log.
    waits: bool,
    /// Until the node has read past this, what was last sent may yet be sequenced.
    sent_until: Option<Offset>,
    /// When the offer in the log was made, once that has been found to be this one. A thaw may give it another hold.
    filed_at: Option<Offset>,
    barrier: ReadBarrier,
}

impl MakeOffer {
    pub fn new(offer: Offer, waits: bool) -> Self {
        Self {
            offer: offer.as_filed(),
            note: offer.note,
            waits,
            sent_until: None,
            filed_at: None,
            barrier: ReadBarrier::default(),
        }
    }

    fn check_is_same(
        snapshot: &LedgerSnapshot,
        offer: &Offer,
        record: &OfferRecord,
        is_frozen: bool,
    ) -> Result<(), CallError> {
        let present = snapshot.retimed(record)?;
        let repeats_with = |is_held| {
            let controls = Controls { is_held, ..offer.controls };
            Self::check_repeats(&Offer { controls, ..offer.clone() }, record, &present)
        };
        if repeats_with(offer.controls.is_held).is_err() {
            let subject = Changeable::offer(&offer.terms.party, &offer.reference);
            let holds = [offer.controls, record.made_with.1, present.controls];
            let [one, other] =
                snapshot.holds_of_repeat(subject, is_frozen, holds.map(|it| it.is_held))?;
            repeats_with(other).or_else(|_| repeats_with(one))?;
        }
        Ok(())
    }

    /// A repeat gives the offer as it was made, or as it stands now.
    fn check_repeats(given: &Offer, record: &OfferRecord, present: &Offer) -> Result<(), Problem> {
        let (settle_by, first) = record.made_with;
        let rest =
            |it: &Offer, controls| Offer { settle_by, controls: timeless(controls), ..it.clone() };
        let has = |controls| rest(given, given.controls) == rest(present, controls);
        let ends = |known| repeats_deadline((given.controls.until, given.settle_by), known);
        let starts =
            repeats_start(given.controls.start(), [first.start(), present.controls.start()]);
        let ends_now = ends((present.controls.until, present.settle_by));
        if starts
            && (has(first) && (ends((first.until, settle_by)) || ends_now)
                || has(present.controls) && ends_now)
        {
            return Ok(());
        }
        if !starts || !has(first) {
            let message = "The reference is taken by an offer with other terms. To retry, give the \
                           same terms. Take a new reference only for another trade.";
            return Err(Problem { message: message.into(), ..Code::IdConflict.into() });
        }
        if record.state.is_final() {
            return Ok(());
        }
        let message = format!(
            "The offer was made with the settle-by time {settle_by}. To retry, give that time. To \
             change it, amend the offer."
        );
        let standing_deadline = Some(Deadline { at: settle_by, given_at: record.made_at });
        Err(Problem { message, standing_deadline, ..Code::IdConflict.into() })
    }
}

impl Command for MakeOffer {
    type Answer = OfferStatus;

    fn topic(&self) -> Topic {
        Topic::Offer(self.offer.terms.party.clone(), self.offer.reference.clone())
    }

    fn was_sent(&self) -> bool {
        self.sent_until.is_some()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<OfferStatus>, Problem> {
        let given = (Term::SettleBy(self.offer.settle_by), self.offer.controls);
        let (term, controls) = node.ask(|it| Ok(it.resolved(given.0, given.1)))?;
        (self.offer.settle_by, self.offer.controls) = (term.end(), controls);
        let offer = &self.offer;
        // Format 5 took any tolerance. So this may repeat an offer that stands, and that a twin has yet to read.
        let bad_tolerance = Amount::new(offer.tolerance.max(1)).err();
        if bad_tolerance.is_some() {
            let (has_passed, offset) =
                node.ask(|it| Ok((self.barrier.has_passed(it)?, it.offset())))?;
            if !has_passed {
                return self.barrier.wait(offset, node, rng);
            }
        }
        let (step, send) = node.ask(|snapshot| {
            let waiting = Step::WaitingAt(snapshot.offset());
            let is_on_its_way = self.sent_until.is_some_and(|until| snapshot.offset() < until);
            if let Some((key, record)) =
                snapshot.find_offer(&offer.terms.party, &offer.reference)?
            {
                let is_frozen = snapshot.awaits_thaw(&record)?;
                if is_frozen || self.filed_at != Some(record.made_at) {
                    Self::check_is_same(snapshot, offer, &record, is_frozen)?;
                    self.filed_at = (!is_frozen).then_some(record.made_at);
                }
                if is_frozen {
                    return Ok((
                        waiting,
                        (!is_on_its_way).then(|| snapshot.thaw_of_offer(offer)).transpose()?,
                    ));
                }
                return Ok(match self.waits && !record.state.is_final() {
                    true => (waiting, None),
                    false => (Step::Done(snapshot.describe_offer(&key, record, &|_| false)?), None),
                });
            }
            if snapshot.is_closed(&offer.terms.party, &offer.reference)? {
                let what = "The reference was cancelled before any offer had been made under it";
                return Err(Problem::new(Code::Cancelled, what).into());
            }
            bad_tolerance.map_or(Ok(()), Err)?;
            snapshot.check_offer(offer)?;
            snapshot.check_new_times(&offer.controls, offer.settle_by)?;
            if offer.settle_by <= snapshot.offset() {
                let message = "The offer was not in the log by its settle-by time. Make it again \
                               with a later one.";
                let code = match snapshot.missed(offer.settle_by)? {
                    TradeState::Overloaded => Code::OverloadedUntilDeadline,
                    _ => Code::Expired,
                };
                return Err(Problem { message: message.into(), ..code.into() }.into());
            }
            if !is_on_its_way && !offer.terms.delivers() {
                snapshot.check_backlog(offer.settle_by, rng)?;
            }
            Ok((
                waiting,
                (!is_on_its_way)
                    .then(|| snapshot.offer_notice(offer, &self.note, rng))
                    .transpose()?,
            ))
        })?;
        if let Some(submission) = send {
            self.sent_until = None;
            if let Err(shut) = node.admit(&submission, admission::work_of_offer(offer)) {
                let held = shut.hold_for(age, rng).map(Step::Held);
                return held.ok_or_else(|| admission::refusal(shut, rng));
            }
            let expires_at = submission.expires_at;
            node.send(submission)?;
            self.sent_until = Some(expires_at);
        }
        Ok(step)
    }
}

pub struct ChangeOffer {
    party: Party,
    reference: Reference,
    change: Revising,
    closing: Closing,
}

impl ChangeOffer {
    pub fn amend(party: Party, reference: Reference, amendment: Amendment) -> Self {
        let subject = Changeable::offer(&party, &reference);
        let change = Revising::new(subject, amendment, ReadBarrier::default());
        Self { party, reference, change, closing: Closing::default() }
    }

    /// It answers once the offer is cancelled, or is on hold with the request and has no attempt in flight.
    pub fn cancel(party: Party, reference: Reference) -> Self {
        let mut command = Self::amend(party, reference, Amendment::default());
        command.change.cancels = true;
        command
    }

    /// For a release that is only to withdraw a request to cancel.
    pub fn keeping_own_hold_if(mut self, keeps: bool) -> Self {
        self.change.keeps_own_hold = keeps;
        self
    }

    pub fn tied(mut self, tie: Tie) -> Self {
        self.change.tie = tie;
        self
    }

    /// Whether this change has been made, and no other has since its `as_of`.
    pub fn is_sole_change(&self, snapshot: &LedgerSnapshot) -> Result<bool, CallError> {
        self.change.has_seen_all(snapshot)
    }

    /// When the offer had last been changed or made before this change, and when this took a revision.
    pub fn span(&self, snapshot: &LedgerSnapshot) -> Result<Option<(Offset, Offset)>, CallError> {
        self.change.span(snapshot)
    }
}

/// `None` if the offer is already as the call asks.
fn change_of(
    call: &Revising,
    snapshot: &LedgerSnapshot,
    record: &OfferRecord,
) -> Result<Option<OfferChange>, CallError> {
    let mut change = OfferChange::new(record, &call.amendment, call.cancels);
    if let Some(change) = &mut change
        && call.keeps_own_hold
        && !snapshot.is_held_only_to_cancel(&record.offer)?
    {
        change.controls.is_held = record.offer.controls.is_held;
    }
    Ok(change.filter(|it| *it != OfferChange::standing(record)))
}

/// The counterparty's history has each hold and each release, so they cannot alternate at any speed.
fn is_hasty_release(
    snapshot: &LedgerSnapshot,
    change: &OfferChange,
    record: &OfferRecord,
) -> Result<bool, CallError> {
    let (offer, (free, pause)) = (&record.offer, PACED_RELEASES);
    let releases = offer.controls.is_held && !change.controls.is_held
        || record.is_cancel_requested && !change.is_cancel_requested;
    Ok(releases
        && offer.controls.revision >= free
        && (snapshot.last_change(Changeable::offer(&offer.terms.party, &offer.reference))?)
            .is_some_and(|(at, _)| snapshot.offset() < at.plus(pause)))
}

fn look(
    call: &Revising,
    snapshot: &LedgerSnapshot,
    party: &Party,
    reference: &Reference,
) -> Result<Found<OfferStatus>, CallError> {
    use InstructionState as State;
    let (key, record) = snapshot.find_offer(party, reference)?.ok_or_else(|| unknown(party))?;
    let status = snapshot.describe_offer(&key, record.clone(), &|_| false)?;
    let (controls, now) = (status.controls, snapshot.offset());
    let is_ending = status.state.is_final() || status.settle_by <= now;
    let came_late = call.came_late(status.settle_by, now);
    let (change, stops) = match call.is_made {
        true => (None, call.stops() && controls.is_held),
        false => (change_of(call, snapshot, &record)?, call.stops()),
    };
    let is_too_late = match status.state {
        State::Cancelled | State::Expired | State::OVERLOADED if call.cancels => {
            return Ok(Found::Final(Ok(status.into())));
        }
        State::Settled | State::Failed(_) if stops => true,
        state => state.is_final() && (change.is_some() || came_late),
    };
    if is_too_late {
        let message = format!("The offer is {}, and stays so.", status.state.as_str());
        return Ok(Found::Final(Err(Problem { message, ..Code::TooLate.into() })));
    }
    if came_late || change.is_some() && is_ending {
        return Ok(Found::Waits);
    }
    let turn = (controls.revision, snapshot.put_off_at(&key)?);
    let next = call.next(snapshot, record.made_at, turn, change.is_none())?;
    Ok(match next {
        Next::Send if !is_ending => {
            if change.as_ref().map_or(Ok(false), |it| is_hasty_release(snapshot, it, &record))? {
                return Ok(Found::Waits);
            }
            // A date may have moved beyond the deadline, and that must not block a hold.
            if let Some(change) = change.filter(|_| call.amendment.settle_by.is_some()) {
                if change.settle_by <= now {
                    let what = "The new `settle_by` has passed. To end the offer now, cancel it";
                    return Err(Problem::new(Code::InvalidRequest, what).into());
                }
                snapshot.check_new_deadline_of(controls, &call.amendment)?;
            }
            let change = change.unwrap_or_else(|| OfferChange::standing(&record));
            Found::Send(
                snapshot.offer_change(
                    &key,
                    &record,
                    change,
                    call.amendment.settle_by.is_some(),
                    stops,
                    call.nonce,
                )?,
                turn,
            )
        }
        Next::Wait if !is_ending => Found::Waits,
        _ if stops && status.state == State::InFlight => Found::Waits,
        _ if status.state.is_final() => Found::Final(Ok(status.into())),
        _ if call.is_made || is_ending => Found::Done(status.into()),
        _ => Found::Met(status.into()),
    })
}

impl Command for ChangeOffer {
    type Answer = OfferStatus;

    fn topic(&self) -> Topic {
        Topic::Offer(self.party.clone(), self.reference.clone())
    }

    fn was_sent(&self) -> bool {
        self.change.was_sent() || self.closing.was_sent()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        _: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<OfferStatus>, Problem> {
        let Self { party, reference, change, closing } = self;
        let unknown = node.ask(|it| {
            it.check_hosts(party)?;
            let closes = change.cancels && it.find_offer(party, reference)?.is_none();
            closes.then(|| Ok((it.offer_closure(party, reference)?, it.offset()))).transpose()
        })?;
        if let Some((closure, offset)) = unknown {
            return closing.send(closure, offset, node).map(|()| Step::WaitingAt(offset));
        }
        let filing_tag = |it: &LedgerSnapshot| it.offer_tag(party, reference);
        change.step(node, rng, filing_tag, |call, it| look(call, it, party, reference))
    }
}

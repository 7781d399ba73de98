//! Why the time of an instruction or an offer has run out. Two that are in the same position end alike.

use base::FlatSet;
use ledger::{
    Code, Hours, Instruction, InstructionState, Obstacle, Offset, Outcome, Term, TradeKey, Window,
};
use store::{Read, StoreError};
use stream::MemberId;

use super::{began, overloads_of};
use crate::Context;
use crate::matching::{MatchState, bars, lacks, members_needed_by, window};
use crate::standing::Standing;
use crate::state::schema::{Bottleneck, InstructionRecord, OfferRecord};

/// How the instruction ends, if its time, or that of a party which it needs, is over `now`.
pub fn end_of_instruction(
    db: &dyn Read,
    context: &Context,
    match_state @ MatchState { life, side, .. }: &MatchState,
    now: Offset,
) -> Result<InstructionState, StoreError> {
    // An event's payment has no deadline to miss.
    if context.is_revised() && ledger::PaymentId::is(&match_state.case.1.id) {
        return Ok(InstructionState::Expired);
    }
    let mut needed = life.needed_members.clone();
    if !life.is_seen_through() {
        needed = members_needed_by(
            &match_state.case.0,
            &match_state.named(),
            match_state.legs(),
            context,
        );
    }
    if !may_have_stopped_among(db, context, life, &needed, now)? {
        return Ok(InstructionState::Expired);
    }
    let end = life.term.end().min(now);
    let is_in_hours = match context.is_revised() {
        // The allegement that brought a date may have just gone.
        true => (life.waiting_for.iter().filter_map(window_of))
            .chain([match_state.restraints(context, end).window])
            .all(|it| was_open(context, it, end)),
        false => life.control.iter().all(|it| context.calendar().allows(it.rank.window, end)),
    };
    let is_funded = |side| is_funded(db, context, side, (life, &Standing::in_request(life)), now);
    Ok(ending(is_in_hours && side.as_ref().map_or(Ok(true), is_funded)?))
}

/// The same for an offer to receive that has no instruction. It ends as one would that had waited for its counterparty.
pub fn end_of_offer(
    db: &dyn Read,
    context: &Context,
    record @ OfferRecord { offer, .. }: &OfferRecord,
    now: Offset,
) -> Result<InstructionState, StoreError> {
    if !may_have_stopped_offer(db, context, record)? {
        return Ok(InstructionState::Expired);
    }
    let (party, counterparty) = (&offer.terms.party, &offer.terms.counterparty);
    let legs = offer.terms.legs(0, offer.terms.quantity.get()).unwrap_or_default();
    let window = window(offer.controls.settle_from, legs.iter(), context);
    let is_free = was_open(context, window, offer.settle_by)
        && context.suspensions([party, counterparty].into_iter(), legs.iter()).is_empty()
        && bars(db, context, party, legs.iter(), now)?.is_empty();
    // It has no claim to count, so its id means nothing.
    let key = TradeKey { submitter: party.clone(), id: "-".parse().expect("it is well spelt") };
    let side = Instruction { party: party.clone(), key, legs, sides: None };
    let life = InstructionRecord::new(Term::SettleBy(offer.settle_by));
    let standing = Standing::with_priority(offer.controls.priority);
    Ok(ending(is_free && is_funded(db, context, &side, (&life, &standing), now)?))
}

fn ending(is_overloaded: bool) -> InstructionState {
    if is_overloaded { InstructionState::OVERLOADED } else { InstructionState::Expired }
}

fn window_of(obstacle: &Obstacle) -> Option<Window> {
    match obstacle {
        Obstacle::Date(from) => Some(Window { from: *from, hours: Hours::UntilClose }),
        Obstacle::Closed => Some(Window { from: Offset::ZERO, hours: Hours::UntilClose }),
        _ => None,
    }
}

/// Until the very `end`, which is often the close itself.
fn was_open(context: &Context, window: Window, end: Offset) -> bool {
    context.calendar().allows(window, Offset(end.0.saturating_sub(1)))
}

fn is_funded(
    db: &dyn Read,
    context: &Context,
    side: &Instruction,
    position: (&InstructionRecord, &Standing),
    now: Offset,
) -> Result<bool, StoreError> {
    Ok(lacks(db, context, side, position, now)?.is_empty())
}

/// Whether an open instruction whose time has ended may yet end for overload. Only the core can then say.
pub fn may_have_stopped(
    db: &dyn Read,
    context: &Context,
    life: &InstructionRecord,
    now: Offset,
) -> Result<bool, StoreError> {
    match life.is_seen_through() || life.state.is_final() {
        true => may_have_stopped_among(db, context, life, &life.needed_members, now),
        false => {
            let all = Vec::from_iter(context.keyring.roster().members.keys().copied());
            may_have_stopped_among(db, context, life, &all, now)
        }
    }
}

/// The same for an offer that has no instruction.
pub fn may_have_stopped_offer(
    db: &dyn Read,
    context: &Context,
    record @ OfferRecord { offer, .. }: &OfferRecord,
) -> Result<bool, StoreError> {
    if !context.is_revised()
        || offer.controls.is_held
        || record.waiting_for.contains(&Obstacle::Frozen)
    {
        return Ok(false);
    }
    let legs = offer.terms.legs(0, offer.terms.quantity.get()).unwrap_or_default();
    let needed: FlatSet<_> =
        members_needed_by(&offer.terms.party, &[&offer.terms.counterparty], legs.iter(), context);
    was_overloaded(db, &needed, record.made_at, offer.settle_by)
}

/// It goes by the record alone, and not by funds or hours.
fn may_have_stopped_among(
    db: &dyn Read,
    context: &Context,
    life: &InstructionRecord,
    needed: &[MemberId],
    now: Offset,
) -> Result<bool, StoreError> {
    // After an attempt that a slow node let time out, every side is unready until it has released the next.
    let last = life.attempts.last().and_then(|it| it.outcome);
    let has_timed_out = matches!(last, Some((Outcome::Aborted(Code::TimedOut), _)));
    let is_the_cause = |it: &Obstacle| {
        it.is_objection()
            || it.is_suspension()
            || matches!(it, Obstacle::Hold(_))
            || *it == Obstacle::Frozen && context.is_revised()
            || matches!(it, Obstacle::Side(_)) && !has_timed_out
    };
    if life.state.is_final()
        || !(life.is_seen_through() || context.is_revised())
        || life.waiting_for.iter().any(is_the_cause)
    {
        return Ok(false);
    }
    let end = life.term.end().min(now);
    let is_in_line = life.state == InstructionState::Pending && life.lack.is_some();
    if life.is_held_back
        || is_in_line
            && began(db, [Bottleneck::Turns], end)?.is_some()
            && began(db, needed.iter().copied().map(Bottleneck::Silent), end)?.is_none()
    {
        return Ok(true);
    }
    let was_ready = is_in_line
        || has_timed_out
        || life.waiting_for.contains(&Obstacle::NextAttempt)
        || life.state == InstructionState::InFlight;
    was_overloaded(db, needed, if was_ready { Offset::MAX } else { life.filed_at }, end)
}

/// Whether the ledger or a `needed` node was overloaded at the `end`, and had been `since` then. What waited for others
/// counts only if that lasted all of its life, since they may have been turned away, or their messages may be late.
fn was_overloaded(
    db: &dyn Read,
    needed: &[MemberId],
    since: Offset,
    end: Offset,
) -> Result<bool, StoreError> {
    let members = needed.iter().copied().chain([MemberId::SEQUENCER, MemberId::MEDIATOR]);
    Ok(began(db, members.flat_map(overloads_of), end)?.is_some_and(|began| began <= since))
}

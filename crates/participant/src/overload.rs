//! A heartbeat that records in the log when the node met overload, so that it is never shown as expiry.
//!
//! A million instructions may be waiting, and under overload a message may be seconds late, so the node
//! cannot tell each that overload is what it waits for. It tells the log once a second instead. An
//! instruction whose time ends looks here, and so ends alike at every replica.

use std::time::Duration;

use ledger::{InstructionState, Obstacle, Offset};
use store::{Read, StoreError, Transaction};

use crate::schema::{Life, OVERLOADS};

pub const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The leader speaks of a hiccup for a second, and that is not reported.
pub const LASTING: Duration = Duration::from_millis(1250);
/// How late a report may be. So it speaks for this long after it, and the first for as long before.
const MARGIN: Duration = Duration::from_secs(4);
/// Those who were turned away come back the later, the longer an overload has lasted. So it also
/// counts for half as long again, up to this.
const AFTERMATH: Duration = Duration::from_secs(12);
const REMEMBERED: usize = 64;

pub fn note(db: &mut Transaction, now: Offset) -> Result<(), StoreError> {
    let mut spans = OVERLOADS.get(db, &())?.unwrap_or_default();
    match spans.back_mut().filter(|(_, until)| now <= *until) {
        Some((from, until)) => *until = now.plus(MARGIN + AFTERMATH.min(now.since(*from) / 2)),
        None => spans.push_back((now, now.plus(MARGIN))),
    }
    spans.drain(..spans.len().saturating_sub(REMEMBERED));
    OVERLOADS.put(db, &(), &spans);
    Ok(())
}

/// If there was overload at that offset, about when it began.
pub fn at(db: &dyn Read, offset: Offset) -> Result<Option<Offset>, StoreError> {
    let spans = OVERLOADS.get(db, &())?.unwrap_or_default();
    let span = spans.into_iter().find(|(from, until)| (*from..=*until).contains(&offset));
    Ok(span.map(|(from, _)| from.minus(MARGIN)))
}

/// Whether overload may be why an open instruction's time has ended, unless its party is short. One
/// that waited for others counts only if the overload lasted all of its life, since they may have been
/// turned away, or their messages may be late.
pub fn may_have_stopped(db: &dyn Read, life: &Life) -> Result<bool, StoreError> {
    let is_the_cause = |it: &Obstacle| it.is_objection() || matches!(it, Obstacle::Side(_));
    if life.state.is_final() || !life.term.retries() || life.waiting_for.iter().any(is_the_cause) {
        return Ok(false);
    }
    let awaits_its_turn = life.waiting_for.contains(&Obstacle::NextAttempt)
        || life.state == InstructionState::InFlight
        || life.state == InstructionState::Pending && life.lack.is_some();
    let has_met_it = |began| awaits_its_turn || began <= life.filed_at;
    Ok(life.is_held_back || at(db, life.term.end())?.is_some_and(has_met_it))
}

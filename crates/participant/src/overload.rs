//! A heartbeat that records in the log when the node met overload, so that it is never shown as expiry.
//!
//! A million instructions may be waiting, and under overload a message may be seconds late, so the node
//! cannot tell each that overload is what it waits for. It tells the log once a second instead. An
//! instruction whose time ends looks here, and so ends alike at every replica.

use std::ops::Range;
use std::time::Duration;

use ledger::{InstructionState, Obstacle, Offset, TradeState};
use store::{Read, StoreError, Transaction};

use crate::schema::{Life, OVERLOADS};

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The leader speaks of a hiccup for a second, and that is not reported.
const LASTING: Duration = Duration::from_millis(1250);
/// How late a report may be. So it speaks for this long after it, and the first for as long before.
const MARGIN: Duration = Duration::from_secs(4);
/// Those who were turned away come back the later, the longer an overload has lasted. So it also
/// counts for half as long again, up to this.
const AFTERMATH: Duration = Duration::from_secs(12);
const REMEMBERED: usize = 64;

/// When to report. It goes by the log's time and not by the node's offset, which hardly moves while an
/// overloaded node falls behind.
#[derive(Default)]
pub struct Heartbeat {
    /// It ends at the log's latest time, as the link knows it.
    overload: Option<Range<Offset>>,
    next_at: Offset,
}

impl Heartbeat {
    pub fn observe(&mut self, overload: Option<Range<Offset>>) {
        let began = self.overload.as_ref().map_or(Offset::MAX, |it| it.start);
        self.overload = overload.map(|it| began.min(it.start)..it.end);
    }

    /// With `is_queueing`, the node's own funded instructions are waiting for their turns.
    pub fn is_due(&self, offset: Offset, is_queueing: bool) -> bool {
        let now = self.now(offset);
        let has_lasted = self.overload.as_ref().is_some_and(|it| now.since(it.start) >= LASTING);
        self.next_at <= now && (has_lasted || is_queueing)
    }

    pub fn was_sent(&mut self, offset: Offset) {
        self.next_at = self.now(offset).plus(REPORT_EVERY);
    }

    fn now(&self, offset: Offset) -> Offset {
        self.overload.as_ref().map_or(offset, |it| it.end.max(offset))
    }
}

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
fn at(db: &dyn Read, offset: Offset) -> Result<Option<Offset>, StoreError> {
    let spans = OVERLOADS.get(db, &())?.unwrap_or_default();
    let span = spans.into_iter().find(|(from, until)| (*from..=*until).contains(&offset));
    Ok(span.map(|(from, _)| from.minus(MARGIN)))
}

/// What has become of a trade that was not in the log by that offset, its expiry or settle-by time.
pub fn missed(db: &dyn Read, offset: Offset) -> Result<TradeState, StoreError> {
    Ok(if at(db, offset)?.is_some() { TradeState::Overloaded } else { TradeState::Refused })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_behind_reports_as_soon_as_the_log_has_had_a_lasting_overload() {
        let (mut heartbeat, began) = (Heartbeat::default(), Offset(1_000_000));
        let reports = (3..40).filter(|tenths| {
            heartbeat.observe(Some(began..began.plus(Duration::from_millis(100 * tenths))));
            let is_due = heartbeat.is_due(began, false);
            is_due.then(|| heartbeat.was_sent(began)).is_some()
        });
        assert_eq!(Vec::from_iter(reports), [13, 23, 33]);
    }
}

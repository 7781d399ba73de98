//! A heartbeat that records in the log when the node met overload, so that it is never shown as expiry.
//!
//! A million instructions may be waiting, and under overload a message may be seconds late, so the node
//! cannot tell each that overload is what it waits for. It tells the log once a second instead. An
//! instruction whose time ends looks here, and so ends alike at every replica.
//!
//! The first report must win a race with the overload itself. So it is sent at once, and is withdrawn if
//! the overload turns out to be a hiccup, when the log is quick again.

use std::ops::Range;
use std::time::Duration;

use ledger::{InstructionState, Obstacle, Offset, TradeState};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError, Transaction};

use crate::schema::{Life, OVERLOADS};

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The leader speaks of a hiccup for a second, and that does not count.
const LASTING: Duration = Duration::from_millis(1250);
/// How late a report may be. So it speaks for this long after it, and the first for as long before.
const MARGIN: Duration = Duration::from_secs(4);
/// Those who were turned away come back the later, the longer an overload has lasted. So it also
/// counts for half as long again, up to this.
const AFTERMATH: Duration = Duration::from_secs(12);
const REMEMBERED: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// The node meets an overload that counts from this time, which may still be to come.
    From(Offset),
    /// The one that was to count from this time has ended sooner.
    Withdrawn(Offset),
}

/// What to report, and when. It goes by the log's time and not by the node's offset, which hardly moves
/// while an overloaded node falls behind.
#[derive(Default)]
pub struct Heartbeat {
    /// It ends at the log's latest time, as the link knows it.
    overload: Option<Range<Offset>>,
    /// What has been reported of an overload that has not yet lasted.
    provisional: Option<Offset>,
    next_at: Offset,
}

impl Heartbeat {
    pub fn observe(&mut self, overload: Option<Range<Offset>>) {
        let began = self.overload.as_ref().map_or(Offset::MAX, |it| it.start);
        self.overload = overload.map(|it| began.min(it.start)..it.end);
        self.provisional.take_if(|from| self.overload.as_ref().is_some_and(|it| it.end >= *from));
    }

    /// With `is_queueing`, the node's own funded instructions are waiting for their turns.
    pub fn due(&self, offset: Offset, is_queueing: bool) -> Option<Report> {
        match (&self.overload, self.provisional) {
            (None, Some(from)) => Some(Report::Withdrawn(from)),
            _ if self.now(offset) < self.next_at => None,
            _ if is_queueing => Some(Report::From(offset)),
            (overload, _) => Some(Report::From(overload.as_ref()?.start.plus(LASTING))),
        }
    }

    pub fn was_sent(&mut self, report: Report, offset: Offset) {
        let now = self.now(offset);
        (self.provisional, self.next_at) = match report {
            Report::From(from) => {
                ((from > now).then(|| self.provisional.unwrap_or(from)), now.plus(REPORT_EVERY))
            }
            Report::Withdrawn(_) => (None, now),
        };
    }

    fn now(&self, offset: Offset) -> Offset {
        self.overload.as_ref().map_or(offset, |it| it.end.max(offset))
    }
}

pub fn note(db: &mut Transaction, report: Report, now: Offset) -> Result<(), StoreError> {
    let mut spans = OVERLOADS.get(db, &())?.unwrap_or_default();
    match (report, spans.back_mut().filter(|(_, until)| now <= *until)) {
        (Report::Withdrawn(from), _) => spans.retain(|(it, _)| *it != from),
        (Report::From(from), Some(_)) if from > now => {}
        (Report::From(from), Some((began, until))) => {
            *began = from.min(*began);
            *until = now.plus(MARGIN + AFTERMATH.min(now.since(*began) / 2));
        }
        (Report::From(from), None) => spans.push_back((from, now.plus(MARGIN))),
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

    /// Of a node whose offset does not move, by the tenth of a second in which they are sent.
    fn reports(lasts_tenths: u64) -> Vec<(u64, Report)> {
        let mut heartbeat = Heartbeat::default();
        let reports = (1..30).filter_map(|tenths| {
            let now = Offset::ZERO.plus(Duration::from_millis(100 * tenths));
            heartbeat.observe((tenths <= lasts_tenths).then_some(Offset::ZERO..now));
            let report = heartbeat.due(Offset::ZERO, false)?;
            heartbeat.was_sent(report, Offset::ZERO);
            Some((tenths, report))
        });
        reports.collect()
    }

    #[test]
    fn a_node_that_is_behind_reports_at_once_and_withdraws_only_a_hiccup() {
        let from = Offset::ZERO.plus(LASTING);
        assert_eq!(reports(25), [1, 11, 21].map(|tenths| (tenths, Report::From(from))));
        assert_eq!(reports(10), [(1, Report::From(from)), (11, Report::Withdrawn(from))]);
    }
}

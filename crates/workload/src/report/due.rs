//! The trades that were instructed ahead for one settlement date, and what their coming due did to the others.

use serde::Serialize;

use super::fates::Status;
use super::rows::{Row, rounded};
use super::timeline::Timeline;
use super::waits::Percentiles;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct DueTogether {
    pub at_ms: f64,
    pub trades: usize,
    pub committed: usize,
    /// The waits of those that the trace is sure to fund, from `at_ms`.
    pub wait_ms: Percentiles,
    /// The waits of the fundable trades without a date that were sent between `at_ms` and the last of those commits.
    pub others_wait_ms: Percentiles,
}

impl DueTogether {
    /// It is `None` unless most of the trades that waited for a date waited for the same one.
    pub(super) fn find(timeline: &Timeline) -> Option<Self> {
        let dates_ms = || timeline.rows.iter().filter_map(|row| date_ms(&row));
        // This is the majority vote of Boyer and Moore, which needs no memory.
        let (at_ms, _) = dates_ms().fold((0.0, 0), |(leader, lead), date_ms| match lead {
            0 => (date_ms, 1),
            _ => (leader, if leader == date_ms { lead + 1 } else { lead - 1 }),
        });
        let rows = || timeline.rows.iter().filter(move |row| date_ms(row) == Some(at_ms));
        let trades = Some(at_ms).filter(|it| *it > 0.0).map(|_| rows().count())?;
        if 2 * trades <= dates_ms().count() {
            return None;
        }
        let commits_ms = rows().map(|row| row.committed_ms()).filter(|it| it.is_finite());
        let others = timeline.due_in(&(at_ms..commits_ms.fold(at_ms, f64::max)));
        let others = others.filter(|row| row.is_fundable() && date_ms(row).is_none());
        Some(Self {
            at_ms,
            trades,
            committed: rows().filter(|row| row.status == Status::Committed).count(),
            wait_ms: timeline.percentiles(rows().filter(Row::must_settle).map(|row| row.wait_ms)),
            others_wait_ms: timeline.percentiles(others.map(|row| row.wait_ms)),
        })
    }
}

fn date_ms(row: &Row) -> Option<f64> {
    (row.deferred_ms > 0.0).then(|| rounded(row.due_ms + row.deferred_ms))
}

//! When things happened to the trades, and so what a stretch of the run was like.

use std::ops::Range;

use rayon::prelude::*;
use serde::Serialize;

use super::rows::{Row, ratio, rounded};
use super::waits::{self, Percentiles};
use crate::spill::{Scratch, Table};
use crate::trace::ParticipantId;

/// The moments at which one kind of thing happened, in order, on the trace's clock.
pub struct Moments(Table<f64>);

impl Moments {
    fn of(rows: &Table<Row>, moment_ms: fn(Row) -> f64, scratch: &Scratch) -> Self {
        let moments_ms = rows.iter().map(moment_ms).filter(|it| it.is_finite());
        Self(Table::of(waits::sorted(moments_ms, scratch).1, scratch))
    }

    pub fn per_second(&self, time_ms: &Range<f64>) -> f64 {
        let before = |at_ms: f64| self.0.partition_point(|&moment_ms| moment_ms < at_ms);
        (before(time_ms.end) - before(time_ms.start)) as f64 * 1e3 / (time_ms.end - time_ms.start)
    }
}

/// The fundable trades that fell due during a fault on a participant, and have no party there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Bystanders {
    pub wait_ms: Percentiles,
    pub committed_share: Option<f64>,
}

pub struct Timeline {
    scratch: Scratch,
    pub rows: Table<Row>,
    pub offered: Moments,
    /// When the last party showed it.
    pub committed: Moments,
    pub aborted: Moments,
    pub turned_away: Moments,
}

impl Timeline {
    pub fn new(rows: Table<Row>, scratch: &Scratch) -> Self {
        let kinds: [fn(Row) -> f64; 4] = [
            |row| row.due_ms,
            |row| row.committed_ms(),
            |row| row.aborted_ms(),
            |row| row.first_turned_away_ms,
        ];
        let moments: Vec<_> =
            kinds.into_par_iter().map(|kind| Moments::of(&rows, kind, scratch)).collect();
        let [offered, committed, aborted, turned_away] =
            moments.try_into().ok().expect("there are four");
        Self { scratch: scratch.clone(), rows, offered, committed, aborted, turned_away }
    }

    #[cfg(test)]
    pub fn of(rows: impl IntoIterator<Item = Row>) -> Self {
        let scratch = Scratch::default();
        let mut table = Table::new(&scratch);
        rows.into_iter().for_each(|row| row.append_to(&mut table));
        Self::new(table, &scratch)
    }

    /// When the last trade fell due.
    pub fn last_due_ms(&self) -> f64 {
        self.rows.last().map_or(0.0, |row| row.due_ms)
    }

    pub fn due_in(&self, time_ms: &Range<f64>) -> impl Iterator<Item = Row> + use<'_> {
        let Range { start, end } = *time_ms;
        self.rows.skipping(move |row| row.due_ms < start).take_while(move |row| row.due_ms < end)
    }

    pub fn percentiles(&self, waits_ms: impl Iterator<Item = f64>) -> Percentiles {
        Percentiles::of(waits_ms, &self.scratch)
    }

    /// When the last thing happened to a trade.
    pub fn end_ms(&self) -> f64 {
        let all = [&self.offered, &self.committed, &self.aborted, &self.turned_away];
        all.iter().filter_map(|moments| moments.0.last().copied()).fold(0.0, f64::max)
    }

    /// Of the fundable trades due in this time, leaving out those with a party at `without`.
    pub fn waits_ms<'a>(
        &'a self,
        time_ms: &Range<f64>,
        without: &'a [ParticipantId],
    ) -> impl Iterator<Item = f64> + use<'a> {
        let counts = move |row: &Row| row.is_fundable() && !without.iter().any(|&it| row.needs(it));
        self.due_in(time_ms).filter(counts).map(|row| row.wait_ms)
    }

    /// The percentiles of [those](Self::waits_ms).
    pub fn waits(&self, time_ms: &Range<f64>, without: &[ParticipantId]) -> Percentiles {
        self.percentiles(self.waits_ms(time_ms, without))
    }

    pub fn bystanders(&self, time_ms: &Range<f64>, struck: ParticipantId) -> Bystanders {
        let committed = self.waits_ms(time_ms, &[struck]).filter(|it| it.is_finite()).count();
        let wait_ms = self.waits(time_ms, &[struck]);
        Bystanders { committed_share: ratio(committed as f64, wait_ms.trades), wait_ms }
    }

    /// The whole length of the longest stretch without a commit that overlaps this time.
    ///
    /// Stretches are cut off where the first and the last trade fell due. Nothing is owed outside
    /// of that, and a ledger that never commits again must not get away with no gap at all.
    pub fn longest_commit_gap_ms(&self, time_ms: &Range<f64>) -> Option<f64> {
        let (first_ms, last_ms) = (self.rows.first()?.due_ms, self.rows.last()?.due_ms);
        let is_earlier = |&at_ms: &f64| at_ms < last_ms && at_ms <= time_ms.start;
        let earlier = self.committed.0.partition_point(is_earlier);
        let mut commits_ms = self.committed.0.starting_at(earlier.saturating_sub(1));
        let from_ms = if earlier == 0 { first_ms } else { commits_ms.next()? };
        let ends_ms = commits_ms.take_while(|&at_ms| at_ms < last_ms).chain([last_ms]);
        ends_ms
            .scan(from_ms, |start_ms, end_ms| Some((std::mem::replace(start_ms, end_ms), end_ms)))
            .take_while(|&(start_ms, _)| start_ms <= time_ms.end)
            .filter(|&(_, end_ms)| end_ms >= time_ms.start)
            .map(|(start_ms, end_ms)| rounded(end_ms - start_ms))
            .reduce(f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::{Funding, Trace};

    const NEVER: f64 = f64::INFINITY;

    fn gap_ms(waits: &[(f64, f64)], time_ms: Range<f64>) -> Option<f64> {
        let rows: Vec<_> = waits.iter().map(|&(due, wait)| Row::waiting(due, wait)).collect();
        Timeline::of(rows).longest_commit_gap_ms(&time_ms)
    }

    #[test]
    fn a_gap_counts_in_full_for_each_time_that_it_overlaps_and_for_no_other() {
        // Commits at 5, 15, 900, 905, 950 and 1,005.
        let waits = [(0., 5.), (10., 5.), (20., 885.), (30., 870.), (945., 5.), (1_000., 5.)];
        assert_eq!(gap_ms(&waits, 0.0..NEVER), Some(885.0));
        assert_eq!(gap_ms(&waits, 100.0..200.0), Some(885.0));
        assert_eq!(gap_ms(&waits, 0.0..12.0), Some(10.0));
        assert_eq!(gap_ms(&waits, 901.0..940.0), Some(45.0));
        assert_eq!(gap_ms(&waits, 2_000.0..3_000.0), None);
    }

    #[test]
    fn a_ledger_that_never_commits_again_has_a_gap_until_the_last_trade_was_due() {
        assert_eq!(gap_ms(&[(0., 5.), (10., NEVER), (700., NEVER)], 0.0..NEVER), Some(695.0));
        assert_eq!(gap_ms(&[(10., NEVER), (700., NEVER)], 0.0..NEVER), Some(690.0));
        assert_eq!(gap_ms(&[], 0.0..NEVER), None);
    }

    #[test]
    fn bystanders_are_fundable_and_due_meanwhile_with_no_side_issuer_or_submitter_at_the_node() {
        let mut lines = String::new();
        for (node, party) in [("struck", "s"), ("other", "a"), ("third", "b")] {
            lines += &format!("{{\"type\":\"participant\",\"name\":\"{node}\"}}\n");
            lines += &format!(r#"{{"type":"party","name":"{party}","participant":"{node}"}}"#);
            lines += "\n";
        }
        for issuer in ["s", "a"] {
            lines += &format!(r#"{{"type":"instrument","name":"{issuer}","kind":"cash","#);
            lines += &format!("\"issuer\":\"{issuer}\"}}\n");
        }
        // Each is a submitter, a receiver, an issuer and a wait.
        let trades = [
            ("a", "b", "a", 900.0),
            ("s", "b", "a", NEVER),
            ("a", "s", "a", NEVER),
            ("a", "b", "s", NEVER),
            ("a", "b", "a", 7.0),
            ("a", "b", "a", NEVER),
            ("a", "b", "a", NEVER),
            ("a", "b", "a", 900.0),
        ];
        let mut rows = Vec::new();
        for (at, (submitter, to, issuer, wait_ms)) in (0..).zip(trades) {
            let leg = format!(r#"{{"from":"a","to":"{to}","instrument":"{issuer}","amount":1}}"#);
            lines += &format!(r#"{{"type":"trade","at_ms":{at},"id":"t{at}","legs":[{leg}],"#);
            lines += &format!("\"submitter\":\"{submitter}\"}}\n");
            rows.push(Row::waiting(f64::from(at), wait_ms));
        }
        rows[6].funding = Funding::Unpayable;
        let trace = Trace::read(lines.as_bytes()).unwrap();
        rows.iter_mut()
            .zip(trace.trades())
            .for_each(|(row, it)| row.hosts = it.1.hosts(&trace.world));
        let struck = trace.world.participant_id("struck").unwrap();

        let Bystanders { wait_ms, committed_share } =
            Timeline::of(rows).bystanders(&(1.0..7.0), struck);
        assert_eq!((wait_ms.trades, wait_ms.p50, wait_ms.p99), (2, 7.0, NEVER));
        assert_eq!(committed_share, Some(0.5));
    }
}

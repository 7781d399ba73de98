//! When things happened to the trades, and so what a stretch of the run was like.

use std::ops::Range;

use rayon::slice::ParallelSliceMut;
use serde::Serialize;

use super::rows::{Row, due_in, rounded};
use super::waits::Percentiles;
use crate::trace::{ParticipantId, Trace};

/// The moments at which one kind of thing happened, in order, on the trace's clock.
pub struct Moments(Vec<f64>);

impl Moments {
    fn of(rows: &[Row], moment_ms: impl Fn(&Row) -> f64) -> Self {
        let mut moments_ms: Vec<_> =
            rows.iter().map(moment_ms).filter(|it| it.is_finite()).collect();
        moments_ms.par_sort_unstable_by(f64::total_cmp);
        Self(moments_ms)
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

pub struct Timeline<'a> {
    pub trace: &'a Trace,
    pub rows: &'a [Row],
    pub offered: Moments,
    /// When the last party showed it.
    pub committed: Moments,
    pub aborted: Moments,
    pub turned_away: Moments,
}

impl<'a> Timeline<'a> {
    pub fn new(trace: &'a Trace, rows: &'a [Row]) -> Self {
        Self {
            trace,
            rows,
            offered: Moments::of(rows, |row| row.due_ms),
            committed: Moments::of(rows, |row| row.due_ms + row.wait_ms),
            aborted: Moments::of(rows, |row| row.due_ms + row.abort_wait_ms),
            turned_away: Moments::of(rows, |row| row.first_turned_away_ms),
        }
    }

    /// When the last thing happened to a trade.
    pub fn end_ms(&self) -> f64 {
        let all = [&self.offered, &self.committed, &self.aborted, &self.turned_away];
        all.iter().filter_map(|moments| moments.0.last().copied()).fold(0.0, f64::max)
    }

    /// Of the fundable trades due in this time, leaving out those with a party at `without`.
    pub fn waits_ms(
        &self,
        time_ms: &Range<f64>,
        without: Option<ParticipantId>,
    ) -> impl Iterator<Item = f64> + use<'a> {
        let (rows, trace) = (self.rows, self.trace);
        due_in(rows, time_ms)
            .filter(move |&trade| rows[trade].is_fundable())
            .filter(move |&trade| !without.is_some_and(|host| needs(trace, trade, host)))
            .map(move |trade| rows[trade].wait_ms)
    }

    pub fn bystanders(&self, time_ms: &Range<f64>, struck: ParticipantId) -> Bystanders {
        let waits_ms: Vec<_> = self.waits_ms(time_ms, Some(struck)).collect();
        let committed = waits_ms.iter().filter(|wait_ms| wait_ms.is_finite()).count();
        Bystanders {
            committed_share: (!waits_ms.is_empty())
                .then(|| committed as f64 / waits_ms.len() as f64),
            wait_ms: Percentiles::of(waits_ms.into_iter()),
        }
    }

    /// The whole length of the longest stretch without a commit that overlaps this time.
    ///
    /// Stretches are cut off where the first and the last trade fell due. Nothing is owed outside
    /// of that, and a ledger that never commits again must not get away with no gap at all.
    pub fn longest_commit_gap_ms(&self, time_ms: &Range<f64>) -> Option<f64> {
        let (first_ms, last_ms) = (self.rows.first()?.due_ms, self.rows.last()?.due_ms);
        let commits_ms = &self.committed.0;
        let commits_ms = &commits_ms[..commits_ms.partition_point(|&at_ms| at_ms < last_ms)];
        let (earlier, later) =
            commits_ms.split_at(commits_ms.partition_point(|&at_ms| at_ms <= time_ms.start));
        let starts_ms = [earlier.last().unwrap_or(&first_ms)].into_iter().chain(later);
        starts_ms
            .zip(later.iter().chain([&last_ms]))
            .take_while(|&(&start_ms, _)| start_ms <= time_ms.end)
            .filter(|&(_, &end_ms)| end_ms >= time_ms.start)
            .map(|(start_ms, end_ms)| rounded(end_ms - start_ms))
            .reduce(f64::max)
    }
}

/// Whether the trade has a party at this participant.
pub fn needs(Trace { world, trades, .. }: &Trace, trade: usize, host: ParticipantId) -> bool {
    let stakeholders = trades[trade].legs.iter().flat_map(|leg| leg.stakeholders(world));
    stakeholders.chain([trades[trade].submitter]).any(|party| world[party].participant == host)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::Funding;

    const NEVER: f64 = f64::INFINITY;

    fn gap_ms(waits: &[(f64, f64)], time_ms: Range<f64>) -> Option<f64> {
        let rows: Vec<_> = waits.iter().map(|&(due, wait)| Row::waiting(due, wait)).collect();
        Timeline::new(&Trace::default(), &rows).longest_commit_gap_ms(&time_ms)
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
        let struck = trace.world.participant_id("struck").unwrap();

        let Bystanders { wait_ms, committed_share } =
            Timeline::new(&trace, &rows).bystanders(&(1.0..7.0), struck);
        assert_eq!((wait_ms.trades, wait_ms.p50, wait_ms.p99), (2, 7.0, NEVER));
        assert_eq!(committed_share, Some(0.5));
    }
}

//! The rule for choosing a replica. `clients/choosing-a-replica.txt` has the cases, which all three libraries pass.
//!
//! Replicas are compared with each other and never with a fixed limit, so when all are slow the
//! client stays. It does not move back until the new one is the slower in turn.

use std::collections::VecDeque;
use std::time::Duration;

/// What a probe counts for if it has no answer. It is much worse than a replica that is merely busy.
const UNANSWERED: Duration = Duration::from_secs(1);
const SAMPLES: usize = 16;
/// A replica is left if it is often slower than twice another, and by this much more.
const MARGIN: Duration = Duration::from_millis(10);
/// It is left after two probes in a row if it is slower by this much more.
const SUDDEN: Duration = Duration::from_millis(50);
/// It is stuck once it has been so much slower for this long, while its offset has not moved.
const STUCK_AFTER: Duration = Duration::from_millis(500);
/// A client that has not been probing asks the other replicas only if its own is this far behind.
const FAR_BEHIND: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub round_trip: Duration,
    /// How far the replica says that it is behind the log.
    pub lag: Duration,
    pub offset: u64,
}

impl Answer {
    fn delay(self) -> Duration {
        self.round_trip + self.lag
    }
}

#[derive(Clone, Default)]
struct Record {
    /// The latest is first.
    delays: VecDeque<Duration>,
    offset: u64,
    standing_since: Option<Duration>,
    is_stuck: bool,
}

impl Record {
    fn add(&mut self, now: Duration, answer: Option<Answer>, quickest: Option<Duration>) {
        let delay = answer.map_or(UNANSWERED, Answer::delay);
        self.delays.push_front(delay);
        self.delays.truncate(SAMPLES);
        let offset = answer.map_or(self.offset, |it| it.offset);
        let stands = std::mem::replace(&mut self.offset, offset) == offset;
        let since = self.standing_since.filter(|_| stands).unwrap_or(now);
        self.standing_since = quickest.is_some_and(|it| is_outrun(delay, it)).then_some(since);
        self.is_stuck = self.standing_since.is_some_and(|since| now >= since + STUCK_AFTER);
    }

    /// A single stall does not show in it, and a node that stalls half of the time does.
    fn upper_quartile(&self) -> Option<Duration> {
        let mut sorted = Vec::from_iter(self.delays.iter().copied());
        sorted.sort_unstable();
        (sorted.len() == SAMPLES).then(|| sorted[SAMPLES * 3 / 4])
    }

    fn is_much_worse_than(&self, other: &Self) -> bool {
        let both = self.upper_quartile().zip(other.upper_quartile());
        let is_steady = both.is_some_and(|(own, other)| own >= 2 * other + MARGIN);
        let latest = self.delays.iter().zip(&other.delays);
        latest.take_while(|(own, other)| is_outrun(**own, **other)).count() >= 2
            || is_steady && !is_outrun(other.delays[0], self.delays[0])
    }
}

fn is_outrun(own: Duration, other: Duration) -> bool {
    own >= 2 * other + SUDDEN
}

/// What a client has learnt of its participant's replicas since it was last idle.
pub(super) struct Probes(Vec<Record>);

impl Probes {
    pub fn new(replica_count: usize) -> Self {
        Self(vec![Record::default(); replica_count])
    }

    /// Takes a round of probes, and returns the replica to use.
    pub fn add(&mut self, now: Duration, answers: &[Option<Answer>], current: usize) -> usize {
        let quickest = answers.iter().flatten().map(|it| it.delay()).min();
        self.0.iter_mut().zip(answers).for_each(|(it, answer)| it.add(now, *answer, quickest));
        let better = (0..answers.len())
            .filter(|it| answers[*it].is_some() && self.0[current].is_much_worse_than(&self.0[*it]))
            .min_by_key(|it| self.0[*it].delays[0]);
        if better.is_some() {
            // Older probes would send the client straight back.
            self.0.iter_mut().for_each(|it| it.delays.clear());
        }
        better.unwrap_or(current)
    }

    /// The calls that are open at these replicas should be repeated elsewhere.
    pub fn stuck(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(|it| self.0[*it].is_stuck)
    }
}

/// Returns the replica to use, for a client that has not been probing.
pub(super) async fn look<F: Future<Output = Option<Answer>>>(
    replica_count: usize,
    current: usize,
    probe: impl Fn(usize) -> F,
) -> usize {
    let own = probe(current).await.map(|it| it.lag);
    if own.is_some_and(|lag| lag < FAR_BEHIND) {
        return current;
    }
    let mut better = Vec::new();
    for replica in (0..replica_count).filter(|it| *it != current) {
        let lag = probe(replica).await.map(|it| it.lag);
        let lag = lag.filter(|lag| own.is_none_or(|own| is_outrun(own, *lag)));
        better.extend(lag.map(|lag| (lag, replica)));
    }
    better.into_iter().min().map_or(current, |(_, replica)| replica)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use futures::FutureExt;

    use super::*;

    const CASES: &str = include_str!("../../../../clients/choosing-a-replica.txt");

    struct Case {
        probes: Probes,
        offsets: Vec<Cell<u64>>,
        current: usize,
        now: Duration,
    }

    impl Case {
        fn new(count: usize) -> Self {
            let offsets = vec![Cell::new(0); count];
            Self { probes: Probes::new(count), offsets, current: 0, now: Duration::ZERO }
        }

        fn answer(&self, replica: usize, pattern: &str, turn: usize) -> Option<Answer> {
            let word = pattern.split(',').cycle().nth(turn).filter(|it| *it != "-")?;
            self.offsets[replica].update(|it| it + u64::from(!word.ends_with('=')));
            let lag = Duration::from_millis(word.trim_end_matches('=').parse().unwrap());
            Some(Answer { round_trip: Duration::ZERO, lag, offset: self.offsets[replica].get() })
        }

        fn take(&mut self, step: &str, patterns: &[&str]) -> String {
            let count = self.offsets.len();
            match step {
                "fail" => self.current = (self.current + 1) % count,
                "look" => {
                    let probe = |it| ready(self.answer(it, patterns[it], 0));
                    self.current = look(count, self.current, probe).now_or_never().unwrap();
                }
                rounds => (0..rounds.parse().unwrap()).for_each(|turn| {
                    let answers = (0..count).map(|it| self.answer(it, patterns[it], turn));
                    let answers = Vec::from_iter(answers);
                    self.now += Duration::from_millis(50);
                    self.current = self.probes.add(self.now, &answers, self.current);
                }),
            }
            let stuck = String::from_iter(self.probes.stuck().map(|it| format!(" {it}")));
            format!("{}{}{stuck}", self.current, if stuck.is_empty() { "" } else { " stuck" })
        }
    }

    #[test]
    fn the_cases_that_all_libraries_share_hold() {
        let mut steps = 0;
        for paragraph in CASES.split("\n\n") {
            let mut case = None;
            for line in paragraph.lines().filter(|it| !it.starts_with('#')) {
                let (given, expected) = line.split_once(" -> ").unwrap();
                let (step, patterns) = given.split_once(':').unwrap();
                let patterns = Vec::from_iter(patterns.split_whitespace());
                let case = case.get_or_insert_with(|| Case::new(patterns.len()));
                assert_eq!(case.take(step, &patterns), expected, "{line} in\n{paragraph}");
                steps += 1;
            }
        }
        assert!(steps > 30);
    }
}

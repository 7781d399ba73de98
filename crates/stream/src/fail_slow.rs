//! A fail-slow detector for a member: it notices that this node limps, and in what.
//!
//! A node times its own link and its own thread, and tells the leader. The leader tells it what is
//! typical of all members. So when all are slow, nobody limps. The verdict is only for operators: a
//! mediator's twin decides without it, and a participant's clients choose a replica for themselves.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// Drawn afresh each time, or a node that stalls at regular intervals could always be sampled between them.
pub const SAMPLE_AFTER_MS: Range<u64> = 100..300;
/// About six seconds. Nothing is judged on fewer.
const SAMPLES: usize = 32;
/// So many of the longest stalls are passed over, since every node has one now and then.
const STALLS_IGNORED: usize = 4;
/// A node limps once it is slower than twice what is typical, and by this much more. It has recovered
/// once it is within half of this.
const MARGIN: Duration = Duration::from_millis(20);
/// A node that has had no stall or wait this long, in all of its samples, is calm.
const CALM_BELOW: Duration = Duration::from_millis(5);
/// A member that is further behind is catching up, which says nothing of its machine.
const CATCHING_UP: Duration = Duration::from_secs(1);
/// The usual lag is the least seen. It rises by about 10 ms an hour, so that a route which has grown
/// longer for good comes to be taken as normal.
const USUAL_RISES_BY: Duration = Duration::from_nanos(555);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cause {
    Processor,
    Disk,
    Link,
}

/// What is slow, and how it compares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limp {
    cause: Cause,
    own: Duration,
    typical: Duration,
}

impl std::fmt::Display for Limp {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let what = match self.cause {
            Cause::Processor => "its processor is slow: it stalls for",
            Cause::Disk => "its disk is slow: it waits for it for",
            Cause::Link => "its link is slow: a round trip to the sequencer is late by",
        };
        let (own, typical) = (self.own.as_millis(), self.typical.as_millis());
        write!(formatter, "{what} {own} ms, against {typical} ms at most members")
    }
}

/// One look at the node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    /// How late a timer fired, on the thread that reads the log.
    pub stall: Duration,
    /// How long that thread has waited for its disk since the last sample.
    pub disk_wait: Duration,
}

#[derive(Default)]
pub(crate) struct FailSlowDetector {
    /// Each with how far the node was behind the log, newest first.
    samples: VecDeque<(Sample, Duration)>,
    /// A site that is far off always lags.
    usual_lag: Option<Duration>,
    delay: Option<Duration>,
    limp: Option<Limp>,
}

impl FailSlowDetector {
    pub fn limp(&self) -> Option<Limp> {
        self.limp
    }

    /// The worse of its stalls and its link's lateness, once it has enough samples.
    pub fn delay(&self) -> Option<Duration> {
        self.delay
    }

    /// Whether most samples may do without a timer, and be taken to show no stall.
    pub fn is_calm(&self) -> bool {
        self.samples.iter().all(|(it, _)| it.stall.max(it.disk_wait) < CALM_BELOW)
    }

    /// The new leader may be in another site. A node that limps keeps what it knows to be usual.
    pub fn note_new_leader(&mut self) {
        if self.limp.is_none() {
            *self = Self::default();
        }
    }

    pub fn add(&mut self, sample: Sample, lag: Duration, typical: Option<Duration>) {
        if lag >= CATCHING_UP {
            return;
        }
        self.samples.push_front((sample, lag));
        self.samples.truncate(SAMPLES);
        if self.samples.len() < SAMPLES {
            return;
        }
        let (cause, own) = self.worst();
        let margin = if self.limp.is_some() { MARGIN / 2 } else { MARGIN };
        self.delay = Some(own);
        if let Some(typical) = typical {
            self.limp = (own >= 2 * typical + margin).then_some(Limp { cause, own, typical });
        }
    }

    fn worst(&mut self) -> (Cause, Duration) {
        let sorted = |figure: fn(&(Sample, Duration)) -> Duration| {
            let mut figures = Vec::from_iter(self.samples.iter().map(figure));
            figures.sort_unstable();
            figures
        };
        let stall = sorted(|(it, _)| it.stall)[SAMPLES - 1 - STALLS_IGNORED];
        let disk_wait = sorted(|(it, _)| it.disk_wait)[SAMPLES - 1 - STALLS_IGNORED];
        // The lag of a quiet log comes in steps of one idle entry, so a median would be too coarse.
        let middle = &sorted(|(_, lag)| *lag)[SAMPLES / 4..SAMPLES * 3 / 4];
        let lag = middle.iter().sum::<Duration>() / middle.len() as u32;
        let usual = self.usual_lag.map_or(lag, |usual| lag.min(usual + USUAL_RISES_BY));
        self.usual_lag = Some(usual);
        // A stalled thread also makes its reports late, and a wait for the disk is also a stall.
        let cause = match () {
            () if 2 * stall < lag - usual => Cause::Link,
            () if 2 * disk_wait >= stall => Cause::Disk,
            () => Cause::Processor,
        };
        (cause, stall.max(lag - usual))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is a stall, a wait for the disk and a lag, in ms. The pattern repeats for 8 s.
    fn verdict(detector: &mut FailSlowDetector, pattern: &[[u64; 3]], typical_ms: u64) -> String {
        for step in pattern.iter().cycle().take(40) {
            let [stall, disk_wait, lag] = step.map(Duration::from_millis);
            detector.add(Sample { stall, disk_wait }, lag, Some(Duration::from_millis(typical_ms)));
        }
        detector.limp().map_or("well".to_owned(), |limp| limp.to_string())
    }

    #[test]
    fn a_node_that_limps_says_in_what_until_it_has_recovered() {
        let limps: [(&[[u64; 3]], &str); 3] = [
            (&[[1, 0, 50], [1, 0, 0], [1, 0, 50]], "its link"),
            (&[[40, 0, 30], [1, 0, 0], [1, 0, 10]], "its processor"),
            (&[[90, 120, 60], [1, 0, 0]], "its disk"),
        ];
        for (pattern, cause) in limps {
            let mut detector = FailSlowDetector::default();
            assert_eq!(verdict(&mut detector, &[[1, 0, 2]], 1), "well");
            assert_eq!(verdict(&mut detector, pattern, 40), "well", "all are as slow");
            assert!(verdict(&mut detector, pattern, 1).starts_with(cause));
            detector.note_new_leader();
            assert!(verdict(&mut detector, pattern, 1).starts_with(cause));
            assert_eq!(verdict(&mut detector, &[[1, 0, 2]], 1), "well");
        }
    }

    #[test]
    fn distance_a_rare_stall_and_catching_up_are_no_limp() {
        let mut detector = FailSlowDetector::default();
        assert_eq!(verdict(&mut detector, &[[1, 0, 20]], 1), "well");
        detector.note_new_leader();
        assert_eq!(verdict(&mut detector, &[[1, 0, 80]], 1), "well");
        let mut rarely = [[1, 0, 80]; 10];
        rarely[0] = [700, 0, 700];
        assert_eq!(verdict(&mut detector, &rarely, 1), "well");
        assert_eq!(verdict(&mut detector, &[[200, 0, 5000]], 1), "well");
    }
}

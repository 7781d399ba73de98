//! How near the archive is to its [budget](crate::Retention::archive_bytes), and what a replica does about that.
//!
//! From half of it on, pruning waits for no backup, so a member that is down holds only its own envelopes. The rest is for
//! what cannot be pruned. New work is refused before that is used up, while votes, verdicts and backups still have room.
//! At the budget uploads stop, as at a full store. Every replica measures, since any may upload, or lead next.

use std::num::NonZero;
use std::time::Duration;

use crate::archive::Task;

/// In hundredths of the budget.
const TIGHT_FROM: u64 = 50;
const ALARM_FROM: u64 = 70;
const REFUSED_FROM: u64 = 90;
const TAKEN_AGAIN_BELOW: u64 = 80;
const FULL_FROM: u64 = 100;
const MEASURE_EVERY: Duration = Duration::from_secs(1);

pub struct ArchiveBudget {
    limit_bytes: Option<NonZero<u64>>,
    /// `None` until it has been measured.
    used_bytes: Option<u64>,
    /// What has been archived since the last measuring that has ended began, and since the latest began.
    unmeasured_bytes: (u64, u64),
    /// `None` while a job is out.
    measure_at: Option<Duration>,
    is_refusing: bool,
    full_since: Option<Duration>,
}

impl ArchiveBudget {
    pub fn new(limit_bytes: Option<NonZero<u64>>) -> Self {
        Self {
            limit_bytes,
            used_bytes: None,
            unmeasured_bytes: (0, 0),
            measure_at: limit_bytes.map(|_| Duration::ZERO),
            is_refusing: false,
            full_since: None,
        }
    }

    pub fn measure(&mut self, now: Duration) -> Option<Task> {
        self.measure_at.take_if(|at| now >= *at)?;
        self.unmeasured_bytes.1 = 0;
        Some(Task::Measure)
    }

    pub fn measured(&mut self, now: Duration, bytes: Result<u64, String>) {
        self.measure_at = Some(now + MEASURE_EVERY);
        let Ok(bytes) = bytes else { return };
        self.used_bytes = Some(bytes);
        self.is_refusing =
            self.has_used(if self.is_refusing { TAKEN_AGAIN_BELOW } else { REFUSED_FROM });
        self.unmeasured_bytes.0 = self.unmeasured_bytes.1;
        self.full_since = self.has_used(FULL_FROM).then(|| self.full_since.unwrap_or(now));
    }

    pub fn note_archived(&mut self, bytes: u64) {
        self.unmeasured_bytes.0 += bytes;
        self.unmeasured_bytes.1 += bytes;
    }

    /// How much more may be uploaded. It stops only for so long as it takes the members that run to back up, so that the backlog
    /// can be skipped. One that is down prevents that, and the others' anchors then move only if the archive's end does.
    pub fn room(&self, now: Duration, patience: Duration) -> u64 {
        match (self.limit_bytes, self.used_bytes) {
            (None, _) => u64::MAX,
            _ if self.full_since.is_some_and(|since| now >= since + patience) => u64::MAX,
            (Some(limit), Some(used)) => limit.get().saturating_sub(used + self.unmeasured_bytes.0),
            (Some(_), None) => 0,
        }
    }

    fn hundredths(&self) -> Option<u64> {
        Some(self.used_bytes?.saturating_mul(100) / self.limit_bytes?)
    }

    fn has_used(&self, hundredths: u64) -> bool {
        self.hundredths() >= Some(hundredths)
    }

    pub fn is_tight(&self) -> bool {
        self.has_used(TIGHT_FROM)
    }

    pub fn is_refusing(&self) -> bool {
        self.is_refusing
    }

    pub fn is_full(&self) -> bool {
        self.full_since.is_some()
    }

    pub fn alarm(&self) -> Option<String> {
        let hundredths = self.hundredths().filter(|it| *it >= ALARM_FROM)?;
        let effect = match self.is_refusing {
            true => format!("new work is refused until that is below {TAKEN_AGAIN_BELOW}%"),
            false => format!("new work will be refused from {REFUSED_FROM}%"),
        };
        Some(format!("the archive takes up {hundredths}% of retention.archive_bytes, and {effect}"))
    }
}

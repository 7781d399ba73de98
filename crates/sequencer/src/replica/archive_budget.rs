//! How near the archive is to its [budget](crate::Retention::archive_bytes), and what the leader does about that.
//!
//! From half of it on, pruning waits for no backup, so a member that is down holds only its own envelopes. The rest is for
//! what cannot be pruned. New work is refused before that is used up, while votes, verdicts and backups still have room.

use std::num::NonZero;

/// In hundredths of the budget.
const TIGHT_FROM: u64 = 50;
const ALARM_FROM: u64 = 70;
const REFUSED_FROM: u64 = 90;
const TAKEN_AGAIN_BELOW: u64 = 80;

pub struct ArchiveBudget {
    limit_bytes: Option<NonZero<u64>>,
    /// As this leader's last pruning left it.
    used_bytes: u64,
    is_refusing: bool,
}

impl ArchiveBudget {
    pub fn new(limit_bytes: Option<NonZero<u64>>) -> Self {
        Self { limit_bytes, used_bytes: 0, is_refusing: false }
    }

    pub fn note_size(&mut self, bytes: u64) {
        self.used_bytes = bytes;
        self.is_refusing =
            self.has_used(if self.is_refusing { TAKEN_AGAIN_BELOW } else { REFUSED_FROM });
    }

    fn has_used(&self, hundredths: u64) -> bool {
        self.limit_bytes
            .is_some_and(|limit| self.used_bytes.saturating_mul(100) / limit >= hundredths)
    }

    pub fn is_tight(&self) -> bool {
        self.has_used(TIGHT_FROM)
    }

    pub fn is_refusing(&self) -> bool {
        self.is_refusing
    }

    pub fn alarm(&self) -> Option<String> {
        let limit_bytes = self.limit_bytes.filter(|_| self.has_used(ALARM_FROM))?;
        let effect = match self.is_refusing {
            true => format!("new work is refused until that is below {TAKEN_AGAIN_BELOW}%"),
            false => format!("new work will be refused from {REFUSED_FROM}%"),
        };
        let hundredths = self.used_bytes.saturating_mul(100) / limit_bytes;
        Some(format!("the archive takes up {hundredths}% of retention.archive_bytes, and {effect}"))
    }
}

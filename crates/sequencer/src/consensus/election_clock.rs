//! How fast Raft's clock runs.
//!
//! Short timeouts replace a frozen leader quickly, but on an overloaded machine they would replace
//! every leader before it had done anything. So elections that come in a row stretch the timeouts,
//! and a quiet spell restores them.
//!
//! An election waits for two syncs in turn: the candidate's, and then its voters'. If the clock ran
//! meanwhile, slow disks would make each round time out just before it was won. So in an election the
//! clock stands still while this replica syncs its term, and for as long again.

use std::time::Duration;

use crate::TICK;

const MAX_STRETCH: u32 = 10;
const MAX_SYNC_ALLOWED_FOR: Duration = Duration::from_secs(1);
const QUIET_SPELL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct ElectionClock {
    tick_at: Duration,
    term: u64,
    terms_in_a_row: u32,
    troubled_at: Duration,
    /// When this replica began to sync a new term, until that is done.
    syncing_since: Option<Duration>,
    others_synced_at: Duration,
}

impl ElectionClock {
    /// One election is an accident, and costs nothing.
    pub fn stretch(&self) -> u32 {
        self.terms_in_a_row.clamp(1, MAX_STRETCH)
    }

    /// Whether Raft is due a tick. Ticks that were missed are not made up for, or a replica that
    /// was paused would wake to depose a healthy leader.
    pub fn is_due(&mut self, now: Duration, term: u64, has_leader: bool) -> bool {
        if now < self.tick_at {
            return false;
        }
        let is_new_term = std::mem::replace(&mut self.term, term) != term;
        self.terms_in_a_row += u32::from(is_new_term);
        if is_new_term || !has_leader {
            self.troubled_at = now;
        } else if now >= self.troubled_at + QUIET_SPELL * self.stretch().div_ceil(3) {
            self.terms_in_a_row = 0;
        }
        let period = TICK * self.stretch();
        self.tick_at = (self.tick_at + period).max(now + period / 2);
        has_leader || (self.syncing_since.is_none() && now >= self.others_synced_at)
    }

    pub fn begin_term_sync(&mut self, now: Duration) {
        self.syncing_since = Some(now);
    }

    /// This replica's own disk is its best guess at the others'.
    pub fn end_term_sync(&mut self, now: Duration) {
        if let Some(since) = self.syncing_since.take() {
            self.others_synced_at = now + (now - since).min(MAX_SYNC_ALLOWED_FOR);
        }
    }

    /// Catching up with the present term is not an election.
    pub fn adopt(&mut self, term: u64) {
        self.term = term;
    }
}

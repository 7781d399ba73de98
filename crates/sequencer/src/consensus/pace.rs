//! How fast Raft's clock runs.
//!
//! Short timeouts replace a frozen leader quickly, but on an overloaded machine they would replace
//! every leader before it had done anything. So elections that come in a row stretch the timeouts,
//! and a quiet spell restores them.

use std::time::Duration;

use crate::TICK;

const MAX_STRETCH: u32 = 10;
const QUIET_SPELL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Pace {
    tick_at: Duration,
    term: u64,
    terms_in_a_row: u32,
    troubled_at: Duration,
}

impl Pace {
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
        true
    }

    /// Catching up with the present term is not an election.
    pub fn adopt(&mut self, term: u64) {
        self.term = term;
    }
}

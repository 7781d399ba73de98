//! Whether a node makes so many attempts that it should spare the messages which only hasten news.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::Offset;

/// A node is busy while it has sent so many attempts within so long.
const BUSY: (usize, Duration) = (32, Duration::from_secs(1));

/// When it sent the latest, oldest first.
#[derive(Default)]
pub struct Traffic(VecDeque<Offset>);

impl Traffic {
    pub fn on_attempt(&mut self, at: Offset) {
        if self.0.len() == BUSY.0 {
            self.0.pop_front();
        }
        self.0.push_back(at);
    }

    pub fn busy_until(&self) -> Offset {
        let oldest = self.0.front().filter(|_| self.0.len() == BUSY.0);
        oldest.map_or(Offset::ZERO, |at| at.plus(BUSY.1))
    }
}

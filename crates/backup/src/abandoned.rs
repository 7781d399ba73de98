//! Point-in-time recovery: which backups a restore must pass over, once the sequencer has said that a
//! store holds a history which an operator has given up.

use stream::Abandoned;

/// What one run of a node has been told. After a restart it is told again.
#[derive(Clone, Default)]
pub struct AbandonedHistories {
    ranges: Vec<Abandoned>,
}

impl AbandonedHistories {
    pub fn ranges(&self) -> &[Abandoned] {
        &self.ranges
    }

    pub fn add(&mut self, range: Abandoned) {
        self.ranges.push(range);
    }
}

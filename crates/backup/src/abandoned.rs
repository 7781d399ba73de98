//! Point-in-time recovery: which backups a restore must pass over, once the sequencer has said that a
//! store holds a history which an operator has given up.
//!
//! If a slow clock has let two branches use the same offsets, the sequencer may not know where they parted, and names
//! too wide a range. A backup within that is a last resort, and counts only if the log accepts its position.

use stream::Abandoned;

/// What one run of a node has been told. After a restart it is told again.
#[derive(Clone, Default)]
pub struct AbandonedHistories {
    ranges: Vec<Abandoned>,
    certain: Vec<Abandoned>,
}

impl AbandonedHistories {
    pub fn ranges(&self) -> &[Abandoned] {
        &self.ranges
    }

    /// Those whose backups are no last resort either.
    pub fn certain(&self) -> &[Abandoned] {
        &self.certain
    }

    /// For the range with which the sequencer has refused a position.
    pub fn add(&mut self, range: Abandoned) {
        self.ranges.push(range);
    }

    /// For a range in which no backup is of any use, whatever its position.
    pub fn rule_out(&mut self, range: Abandoned) {
        self.ranges.push(range);
        self.certain.push(range);
    }
}

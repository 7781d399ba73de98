//! Point-in-time recovery: which backups a restore must pass over, once the sequencer has said that a
//! store holds a history which an operator has given up.

use stream::{Abandoned, Timestamp};

/// What one run of a node has been told. After a restart it is told again.
#[derive(Clone, Default)]
pub struct AbandonedHistories {
    ranges: Vec<Abandoned>,
    last_restored: Option<Timestamp>,
}

impl AbandonedHistories {
    pub fn ranges(&self) -> &[Abandoned] {
        &self.ranges
    }

    pub fn note_restored(&mut self, offset: Timestamp) {
        self.last_restored = Some(offset);
    }

    /// A backup is named for the last write that changed anything, but a full copy holds the position
    /// at which it was made. So one that is named for a time before the loss can still stand in the
    /// lost history. That shows when the same loss is reported again, and it is then passed over too.
    pub fn add(&mut self, mut range: Abandoned) {
        if self
            .ranges
            .iter()
            .any(|known| known.contains(Timestamp(range.after.0.saturating_add(1))))
            && let Some(restored) = self.last_restored
        {
            range.after = range.after.min(Timestamp(restored.0.saturating_sub(1)));
        }
        self.ranges.push(range);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_from_before_the_loss_is_passed_over_only_once_it_has_proved_to_stand_after_it() {
        let lost = Abandoned { after: Timestamp(10), before: Timestamp(20) };
        let (backup, mut histories) = (Timestamp(8), AbandonedHistories::default());
        for is_passed_over in [false, true] {
            histories.note_restored(backup);
            histories.add(lost);
            assert_eq!(histories.ranges().iter().any(|it| it.contains(backup)), is_passed_over);
        }
    }
}

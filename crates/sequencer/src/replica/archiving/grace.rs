//! How long the archive keeps segments that members have said they no longer need.
//!
//! That word may be a thief's, who runs a copy of a node that has been stopped. Nothing shows it until the keys are rotated, and
//! the real node then needs all that it has missed. Whole segments are kept, so nothing is copied, and only while room is cheap.

use std::time::Duration;

use stream::Timestamp;

use crate::Retention;
use crate::archive::Pruning;

/// Each review lists the segments, which then takes three pages.
const LASTS_FOR: Duration = Duration::from_secs(24 * 3600);
const BYTES_WITHOUT_A_BUDGET: u64 = 1 << 30;
/// Well short of the half at which the budget is tight.
const PARTS_OF_A_BUDGET: u64 = 4;

impl Pruning {
    /// An operator who has lowered `archive_ms` has asked for pruning sooner, and gets none.
    pub(super) fn with_grace(self, retention: Retention, now: Timestamp) -> Self {
        let budget = retention.archive_bytes;
        let bytes = budget.map_or(BYTES_WITHOUT_A_BUDGET, |it| it.get() / PARTS_OF_A_BUDGET);
        let is_wanted = retention.archive_ms >= Retention::default().archive_ms;
        Self { grace: is_wanted.then_some((now.minus(LASTS_FOR), bytes)), ..self }
    }
}

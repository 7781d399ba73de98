//! Whether a member is in touch with the log. This is the one test of that, and every answer to a client asks it.
//!
//! A member that is cut off cannot tell that from an election, which its clients should wait out rather than notice.
//! So it first stops passing on what it last heard, and only later gives up its calls.

use std::time::Duration;

/// Four of the statuses that a quiet member gets.
const DOUBT_AFTER: Duration = Duration::from_millis(750);
/// Well over an election.
const LOST_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Touch {
    /// It reads the log, and hears from the leader.
    Close,
    /// What it knows of the log, of overload and of who is silent may be out of date.
    Doubtful,
    /// No call should wait here, since the member's twin may do better.
    Lost,
}

impl Touch {
    pub(crate) fn after(silence: Duration) -> Self {
        match silence {
            _ if silence < DOUBT_AFTER => Self::Close,
            _ if silence < LOST_AFTER => Self::Doubtful,
            _ => Self::Lost,
        }
    }
}

//! A member's second way to the leader, which carries nothing but its reports.
//!
//! A member that sends through a front would fall silent with that front. Grace for a silent front would hide a
//! site that is lost with its members. So the member also reports through another replica, which its front names.

use std::time::Duration;

use crate::Timestamp;
use crate::wire::Request;

/// Just under the time between a quiet member's batches, so that no report wakes it.
const REPORT_EVERY: Duration = Duration::from_millis(140);
/// After a failover, the handshakes of the connections that carry work go first.
const FIRST_DIAL_AFTER: Duration = Duration::from_millis(250);
const REDIAL_AFTER: Duration = Duration::from_secs(1);

/// Its driver tries to dial while it is closed, and hangs up as soon as [`Self::is_open`] is false. Nothing is
/// answered on its connection, so any reply is a last word.
#[derive(Default)]
pub struct SecondFront {
    replica: Option<u8>,
    is_open: bool,
    dial_at: Duration,
    report_at: Duration,
    pub(crate) read_through: Timestamp,
}

impl SecondFront {
    /// A member that talks to the leader itself has none.
    pub(crate) fn name(&mut self, now: Duration, replica: Option<u8>) {
        if std::mem::replace(&mut self.replica, replica) != replica {
            (self.is_open, self.dial_at) = (false, now + FIRST_DIAL_AFTER);
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// The connection failed or ended.
    pub fn close(&mut self, now: Duration) {
        (self.is_open, self.dial_at) = (false, now + REDIAL_AFTER);
    }

    /// The replica to connect to, if it is time for a new connection.
    pub fn dial(&mut self, now: Duration) -> Option<u8> {
        let replica = self.replica.filter(|_| !self.is_open && now >= self.dial_at)?;
        self.is_open = true;
        Some(replica)
    }

    /// What to write next on the open connection.
    pub fn next_request(&mut self, now: Duration) -> Option<Request> {
        (self.is_open && now >= self.report_at && self.read_through > Timestamp::ZERO).then(|| {
            self.report_at = now + REPORT_EVERY;
            Request::SecondReport(self.read_through)
        })
    }
}

//! How many of its owed rows a node sends in a round of [reminders](super::reminders).
//!
//! A row goes when its message comes back from the log, and that brings the next round. So a member is told as fast as it
//! has room, and a round sends only what is not on its way already. Those for a silent member trickle out.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::Offset;
use stream::{Congestion, DedupKey, MemberId};

/// A message that has not come back by then may have found no room.
pub const REPEAT_AFTER: Duration = Duration::from_secs(1);
/// The sequencer takes 512 a second for a member that reads nothing. The scheduler uses 200, and advices 100.
const TRICKLE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Pace {
    /// When each was sent, by its tag.
    on_their_way: BTreeMap<DedupKey, Offset>,
    /// The time that each silent member's trickle has used up.
    trickled_to: BTreeMap<MemberId, Offset>,
}

impl Pace {
    pub fn begin_round(&mut self, now: Offset) {
        self.on_their_way.retain(|_, sent_at| now < sent_at.plus(REPEAT_AFTER));
    }

    /// Whether to send the message with this tag `now`. If so, it counts as sent.
    pub fn admits(
        &mut self,
        (member, tag): (MemberId, DedupKey),
        congestion: &Congestion,
        now: Offset,
    ) -> bool {
        if self.on_their_way.contains_key(&tag) {
            return false;
        }
        if congestion.is_silent(member) {
            let used = self.trickled_to.entry(member).or_default();
            let next = now.minus(REPEAT_AFTER).max(*used).plus(TRICKLE_INTERVAL);
            if now < next {
                return false;
            }
            *used = next;
        }
        self.on_their_way.insert(tag, now);
        true
    }
}

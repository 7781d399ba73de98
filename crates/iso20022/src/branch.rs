//! The ids of messages about offsets that a lost history may have had too.
//!
//! **Invariant: by name and by date, a `VOID` comes after all that it voids, and before all that is told in its place.**
//! The ledger alone decides these ids, so a gateway with a new state gives the same.

use client::ConsortiumKeys;
use ledger::Offset;

use crate::write::MessageId;

#[derive(Clone, Copy)]
pub struct Branch {
    /// How many lost histories may have had the offset.
    count: usize,
    /// They all agree with the log up to here.
    shared: Offset,
    /// None has reached this, which is the last microsecond of a millisecond.
    end: Offset,
}

impl Branch {
    pub fn at(keys: &ConsortiumKeys, at: Offset) -> Self {
        let mut branch = Self { count: 0, shared: at, end: at };
        for range in &keys.abandoned {
            let end = Offset(range.before.0.max(range.doubted_through.0 + 2) / 1000 * 1000 + 999);
            if range.shared_through < at && at <= end {
                branch.count += 1;
                branch.shared = branch.shared.min(range.shared_through);
                branch.end = branch.end.max(end);
            }
        }
        branch
    }

    /// It belongs in the subject of an id, which must differ from that of a void message.
    pub fn count(self) -> usize {
        self.count
    }

    pub fn void_at(self) -> Offset {
        Offset(self.end.0.saturating_sub(1))
    }

    /// For a message about the offset `at`, whose branch this is.
    pub fn id(self, at: Offset, subject: std::fmt::Arguments, place: u32) -> MessageId {
        match self.count {
            0 => MessageId::new(at, subject, place),
            _ => MessageId::after_millisecond(self.end, at.0 - self.shared.0, subject, place),
        }
    }
}

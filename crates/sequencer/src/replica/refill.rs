//! Anti-entropy for the [spare envelopes](crate::hinted_handoff): those that a replica has lost, as to a damaged
//! file, are read back from the archive.
//!
//! Each excerpt says which envelope came before it, so a hole shows whatever caused it. A replica looks
//! for holes once after each start and each snapshot, one member after another, and waits while it has no room.

use std::time::Duration;

use stream::{MemberId, StreamError, Timestamp};

use super::history::History;
use crate::archive::{Stretch, Task};

/// By then, the members that run have said what their disks hold.
const BEGINS_AFTER: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Refill {
    due_at: Option<Duration>,
    is_reading: bool,
    /// The member that is being looked at, and how far. Those before it have been.
    cursor: Cursor,
    /// Whether the excerpts have gained any that their file lacks.
    pub has_mended: bool,
}

#[derive(Clone, Copy, Default)]
struct Cursor {
    member: u16,
    from: Timestamp,
    /// The member has no envelope between this and `from`.
    previous: Timestamp,
}

impl Refill {
    pub fn next_read(&mut self, now: Duration, room: usize, history: &History) -> Option<Task> {
        if self.is_reading || now < *self.due_at.get_or_insert(now + BEGINS_AFTER) {
            return None;
        }
        let first = MemberId(self.cursor.member).max(MemberId::FIRST_PARTICIPANT);
        let members = history.boundary().last_envelopes.range(first..);
        if history.spare.weight() >= room {
            return None;
        }
        for (&member, &last) in members {
            if member.0 != self.cursor.member {
                self.cursor = Cursor { member: member.0, ..Cursor::default() };
            }
            let Some(from) = history.spare.first_hole(member, self.cursor.from, last) else {
                continue;
            };
            if from > self.cursor.from {
                (self.cursor.from, self.cursor.previous) = (from, from);
            }
            self.is_reading = true;
            return Some(Task::Refill { member, from });
        }
        self.due_at = Some(Duration::MAX);
        None
    }

    pub fn read(&mut self, now: Duration, stretch: Result<Stretch, String>, history: &mut History) {
        // The answer may be to a read from before a snapshot.
        if !std::mem::take(&mut self.is_reading) {
            return;
        }
        let Cursor { member, from, previous } = &mut self.cursor;
        let before = *from;
        match stretch {
            Ok(Stretch::Batches(batches)) => {
                for batch in batches {
                    if batch.through.offset > history.start().offset()
                        || !history.contains(batch.through)
                    {
                        break;
                    }
                    self.has_mended |=
                        history.spare.mend(MemberId(*member), *from, *previous, &batch);
                    *from = batch.through.offset;
                    *previous = batch.deliveries.last().map_or(*previous, |it| it.timestamp);
                }
            }
            Ok(Stretch::NothingLost { through }) => *from = through,
            Ok(Stretch::Broken(StreamError::Pruned { through })) => {
                (*from, *previous) = (through, through);
            }
            Ok(Stretch::Broken(_)) | Err(_) => {}
        }
        if *from == before {
            self.due_at = Some(now + RETRY_AFTER);
        }
    }
}

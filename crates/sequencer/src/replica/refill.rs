//! Anti-entropy for the [spare envelopes](crate::hinted_handoff): those that a replica has lost, as to a damaged
//! file, are read back from the archive.
//!
//! Each excerpt says which envelope came before it, so a hole shows whatever caused it. A replica looks
//! for holes once after each start and each snapshot, one member after another, and waits while it has no room.
//!
//! A log that is resumed from the archive has lost them at every replica. So those look at once, and the order succeeds only
//! when a disk has what they found.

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
    /// The log has just been resumed, so no other replica need have them.
    is_urgent: bool,
    is_reading: bool,
    /// The member that is being looked at, and how far. Those before it have been.
    cursor: Cursor,
    /// Whether the excerpts have gained any that their file lacks.
    pub has_mended: bool,
    /// The write of all that it has found comes before that of any later entry than this.
    written_after: Option<u64>,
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
        let resumed_at = history.head.resumed.at;
        if !self.is_urgent && resumed_at > history.start().offset() {
            (self.is_urgent, self.due_at) = (true, Some(now));
        }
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

    /// Whether it has stopped reading with excerpts that no disk has.
    pub fn wants_write(&self) -> bool {
        self.has_mended && !self.is_reading
    }

    /// Whether a resumed log still rests on the archive alone for envelopes that there is `room` for.
    /// `last_index` is that of the replica's log, which applies no entry before it has synced it.
    pub fn is_awaited(&mut self, room: usize, history: &History, last_index: u64) -> bool {
        let has_read_all = self.due_at == Some(Duration::MAX) || history.spare.weight() >= room;
        self.is_urgent
            && room > 0
            && (!has_read_all
                || self.has_mended
                || history.applied_index <= *self.written_after.get_or_insert(last_index))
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

//! What stays in memory of an entry that has been [paged out](crate::replica::paging).
//!
//! An *outline* is the entry's stamp, followed by a byte that is no record. So it can be compared and searched
//! as the entry can, and can never be taken for an entry without submissions.

use bytes::Bytes;

use crate::entry::{Entry, Stamp};
use crate::replica::MAX_ENTRIES_IN_FLIGHT;

const NO_RECORD: &[u8] = &[0xff];
/// So many entries at the end of a log stay whole. They include all that a leader may overwrite, of which a copy is kept.
pub const WHOLE_TAIL: usize = 2 * MAX_ENTRIES_IN_FLIGHT;

impl Entry {
    pub(crate) fn is_outline(&self) -> bool {
        self.data.ends_with(NO_RECORD)
            && postcard::take_from_bytes::<Stamp>(&self.data).is_ok_and(|it| it.1 == NO_RECORD)
    }

    /// Whether `whole` is this entry, or the one that this is the outline of.
    pub(crate) fn stands_for(&self, whole: &Self) -> bool {
        self == whole || (self.is_outline() && (self.id, self.stamp()) == (whole.id, whole.stamp()))
    }
}

/// Reduces entries to their outlines. Changes to the registry stay whole, since they are read before they are applied.
/// The log has had `registry_count` of those before the first entry.
pub fn reduce<'a>(entries: impl IntoIterator<Item = &'a mut Entry>, mut registry_count: u64) {
    for entry in entries {
        let outline =
            postcard::take_from_bytes::<Stamp>(&entry.data).ok().and_then(|(stamp, body)| {
                let before = std::mem::replace(&mut registry_count, stamp.registry_count);
                let is_plain = before == registry_count && entry.id.index > 1 && !body.is_empty();
                is_plain.then(|| [&entry.data[..entry.data.len() - body.len()], NO_RECORD].concat())
            });
        // Even one that stays whole must let go of the buffer that it shares with the others.
        entry.data = outline.map_or_else(|| Bytes::copy_from_slice(&entry.data), Bytes::from);
    }
}

//! The forms of format 4. They never change.

use base::version::{Frozen, Version};
use serde::{Deserialize, Serialize};
use stream::{EpochHistory, Position, Timestamp};

use crate::archive;
use crate::consensus::{Marks, Unproven};
use crate::entry::LogId;

/// A record of the file `intact`: an index that the disk has reached, and the marks of five replicas.
///
/// A sixth replica's mark is kept only in memory until the ledger is upgraded. That is safe, since a mark
/// that is lost leaves an earlier one, which is true.
#[derive(Serialize, Deserialize)]
pub struct Intact {
    through: u64,
    by_replica: [LogId; 5],
    void_before: u64,
    unproven: Option<Unproven>,
}

impl Frozen for Intact {
    const LAST: Version = Version(4);
    type Today = (u64, Marks);

    fn thaw(self) -> Self::Today {
        let Self { through, by_replica, void_before, unproven } = self;
        let by_replica = std::array::from_fn(|it| by_replica.get(it).copied().unwrap_or_default());
        (through, Marks { by_replica, void_before, unproven })
    }

    fn freeze(&(through, Marks { by_replica, void_before, unproven }): &Self::Today) -> Self {
        Self {
            through,
            by_replica: std::array::from_fn(|it| by_replica[it]),
            void_before,
            unproven,
        }
    }
}

/// A leader's note in the archive, which does not list the epochs of its log.
#[derive(Serialize, Deserialize)]
pub(crate) struct Note {
    head: Position,
    at: Timestamp,
}

impl Frozen for Note {
    const LAST: Version = Version(4);
    type Today = archive::Note;

    fn thaw(self) -> Self::Today {
        archive::Note { head: self.head, at: self.at, epochs: EpochHistory::default() }
    }

    fn freeze(today: &Self::Today) -> Self {
        Self { head: today.head, at: today.at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Directory, Log, Seat, checked};

    /// The last release of format 4 wrote this for a ledger of three replicas.
    const INTACT: [u8; 29] = [
        21, 0, 0, 0, 66, 104, 198, 70, 255, 255, 3, 0, 4, 42, 137, 1, 42, 137, 1, 42, 137, 1, 41,
        0, 0, 0, 0, 0, 0,
    ];

    #[test]
    fn the_marks_of_format_4_are_read_and_written_with_five_slots() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("intact"), INTACT).unwrap();
        let opened = Log::open(Directory::new(folder.path()), Seat::new(0, 3).unwrap());
        let marks = opened.unwrap().1.marks;
        let expected = [(137, 42), (137, 42), (137, 41), (0, 0), (0, 0), (0, 0)];
        assert_eq!(marks.by_replica, expected.map(|(term, index)| LogId { term, index }));

        let mut written = Vec::new();
        checked::put_marked(
            &mut written,
            Intact::LAST,
            &Intact::encode(Intact::LAST, &(42, marks)),
        );
        assert_eq!(written, INTACT);
    }
}

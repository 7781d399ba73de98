//! A replica's data directory.
//!
//! | file | holds |
//! | --- | --- |
//! | `term` | the highest term. No vote: after a start, a replica counts itself as having voted |
//! | `base` | the registry, and the checkpoint that it was complete at |
//! | `next-base` | as much of a large base as has been written. Nothing reads it |
//! | `start-0`, `start-1` | in turn, where the last two discards ended, and each member's last envelope before there |
//! | `intact` | indices that the log has reached, each with how far the other disks had. Without it, the disk may have lost entries |
//! | `loss` | the latest proof that committed entries were lost, if there has been any |
//! | `replay` | the lost changes to the registry that came with the latest order to resume the log, if any did |
//! | `retired` | the latest order that retired or reinstated a replica, if there has been any |
//! | `spare` | the envelopes of discarded segments that some member's own disk lacks |
//! | `reserve` | noise, which holds the room that a discard needs on a full disk |
//! | `N.log` | a header naming the checkpoint at index `N`, then the entries of one segment |
//! | `N.free` | the file of a discarded segment, which a later one will be written over |
//! | `overwritten-FIRST-LAST` | the last entries that the log had at a start, if a leader has replaced them. Nothing reads it, and only an operator removes it |
//! | `NAME.aside-N` | a file that was damaged or could not be read at a start, or that was cut off by one, or overwritten entries that may have been committed. Only an operator removes it |
//!
//! Files are read at a start. From then on the replica serves from memory, unless the archive's backlog has outgrown that.

mod direct;
mod disk;
mod files;
mod log;
mod next_base;
mod quarantine;
mod recycling;
mod reserve;

use std::path::Path;

use base::NodeError;
pub use disk::{Directory, Disk};
pub use log::{Log, Recovered, Write};
pub use quarantine::files_set_aside;
use shell::DataDir;
use stream::{MemberId, Submission, Timestamp};

use crate::Seat;
use crate::entry::Entry;

/// Founds a log in an empty directory. Give every replica the same `founding` and `at`.
///
/// Nothing else ever founds one: a replica with an empty disk waits for the others.
pub fn found(
    data_dir: impl AsRef<Path>,
    replica: u8,
    replica_count: u8,
    founding: &[Submission],
    at: Timestamp,
) -> Result<(), NodeError> {
    let seat = Seat::new(replica, replica_count.into())?;
    let data_dir = DataDir::lock(data_dir)?;
    Log::found(Directory::new(data_dir.path()), seat, founding, at).map(drop)
}

/// The entries of the segment that has the one at `index`, for [`crate::Input::Page`]. The log may be written meanwhile.
pub fn read_page(disk: &mut impl Disk, index: u64) -> Result<Vec<Entry>, String> {
    let names = disk.list().map_err(|error| error.to_string())?;
    let earlier = names.iter().filter_map(|it| files::segment_index(it)).filter(|it| *it < index);
    let page = files::read_entries(disk, earlier.max().unwrap_or_default());
    // Each gets a buffer of its own, or one envelope on its way to a slow reader would hold the whole file.
    let apart = |entry: Entry| Entry { data: bytes::Bytes::copy_from_slice(&entry.data), ..entry };
    Ok(page.map_err(|error| error.message)?.into_iter().map(apart).collect())
}

/// All that a sequencer knows of one submission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sequenced {
    pub timestamp: Timestamp,
    pub sender: MemberId,
    pub submission: Submission,
}

/// Every submission in a data directory, oldest first. It changes nothing, so the replica may be
/// running; the newest may then not be committed yet.
pub fn inspect(data_dir: impl AsRef<Path>) -> Result<Vec<Sequenced>, NodeError> {
    let contents = files::read(&mut Directory::new(data_dir.as_ref()), usize::MAX)?;
    if let Some(name) = contents.unreadable.first() {
        return Err(log::unusable(std::io::Error::other(format!("{name} cannot be read"))));
    }
    let mut held = Vec::new();
    for change in contents.base.registry {
        let (timestamp, sender) = (change.position.offset, MemberId::GOVERNANCE);
        held.push(Sequenced { timestamp, sender, submission: change.submission });
    }
    for entry in contents.segments.iter().flat_map(|segment| &segment.entries) {
        held.extend(entry.records().unwrap_or_default().iter().map(|record| Sequenced {
            timestamp: record.timestamp,
            sender: record.origin.sender,
            submission: record.submission(),
        }));
    }
    Ok(held)
}

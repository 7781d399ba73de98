use std::num::NonZero;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use base::NodeError;
use serde::{Deserialize, Serialize};
use shell::{ObjectStoreConfig, TlsFiles};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This node's place in `replicas`, counting from zero.
    pub replica: u8,
    /// For members and the other replicas alike.
    pub listen: String,
    /// Where this node dials each replica. There are three to six.
    pub replicas: Vec<String>,
    /// Its own address, if it has moved since the ledger was founded. It tells the other replicas,
    /// which cannot count on the log for it: one that starts must reach all before it reads any.
    pub moved_to: Option<String>,
    pub tls: TlsFiles,
    pub data_dir: PathBuf,
    /// What the object store's label must call this ledger.
    /// A file from before versions lacks it, and must load so that its data can be refused by name.
    #[serde(default)]
    pub ledger: String,
    /// Where old segments go: one place that all the replicas share, and nothing else uses.
    pub archive: ObjectStoreConfig,
    /// The file with the [key](crate::archive::Key) that authenticates the archive. All the replicas
    /// have the same one, and it must not be on the data disk.
    #[serde(default = "Config::default_archive_key")]
    pub archive_key: PathBuf,
    #[serde(default)]
    pub retention: Retention,
}

impl Config {
    fn default_archive_key() -> PathBuf {
        "keys/archive.key".into()
    }
}

/// How much of the log stays where. Bytes are counted as [`stream::Submission::weight`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Retention {
    /// The log is archived and deleted in pieces of about this size.
    pub segment_bytes: usize,
    /// A piece is archived once it spans this long, however small it is. That bounds what a quiet
    /// ledger loses with all of its sequencers' disks.
    pub segment_ms: u64,
    /// How much of the log a replica keeps in memory to serve readers and other replicas. Its disk
    /// holds this or the last [`stream::ONCE_WINDOW`], whichever is more.
    pub local_bytes: usize,
    /// How much more it keeps of what is archived but not yet covered by every member's backup, in
    /// case the object store is lost. It never counts for more than half of `backlog_bytes`, and the
    /// segments of the last [`stream::ONCE_WINDOW`] may take up eight times as much.
    /// Of older segments it keeps just the envelopes that their recipients' disks lack, and refuses
    /// more of those once they take up this much again. With zero it keeps neither.
    pub spare_bytes: usize,
    /// How much more may pile up on disk while the object store is away, if the disk has room. Beyond it
    /// new work is refused, and beyond one and a quarter times it, all work.
    pub backlog_bytes: usize,
    /// The archive keeps this much before its own end whatever backups cover, for [`stream::Start::Recent`]
    /// and for a log that is resumed from there. It must be longer than a starting mediator looks back.
    pub archive_ms: u64,
    /// How much of the object store the archive may take up, in bytes as stored. New work is refused shortly before that.
    pub archive_bytes: Option<NonZero<u64>>,
}

impl Default for Retention {
    fn default() -> Self {
        Self {
            segment_bytes: 8 << 20,
            segment_ms: 30_000,
            local_bytes: 64 << 20,
            spare_bytes: 256 << 20,
            backlog_bytes: 1 << 40,
            archive_ms: 60_000,
            archive_bytes: None,
        }
    }
}

impl Retention {
    pub fn check(&self) -> Result<(), NodeError> {
        if self.segment_bytes > 256 << 20 || self.segment_bytes > self.backlog_bytes {
            let message =
                "set retention.segment_bytes to at most 256 MiB and at most backlog_bytes";
            return Err(NodeError::permanent("BAD_CONFIG", message));
        }
        Ok(())
    }
}

/// How many replicas a ledger may have.
pub const REPLICA_COUNTS: RangeInclusive<usize> = 3..=MAX_REPLICAS;
pub(crate) const MAX_REPLICAS: usize = 6;

/// Which replica this is, of how many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub(crate) replica: u8,
    pub(crate) replica_count: u8,
}

impl Seat {
    pub fn new(replica: u8, replica_count: usize) -> Result<Self, NodeError> {
        if !REPLICA_COUNTS.contains(&replica_count) || usize::from(replica) >= replica_count {
            let message = format!(
                "there is no replica {replica} of {replica_count}; \
                 list three to six replicas, and count them from zero"
            );
            return Err(NodeError::permanent("BAD_CONFIG", message));
        }
        Ok(Self { replica, replica_count: replica_count as u8 })
    }

    pub(crate) fn others(self) -> impl Iterator<Item = u8> {
        (0..self.replica_count).filter(move |replica| *replica != self.replica)
    }

    /// Whether it may go on from the disk of `earlier`. A ledger gains replicas, and never loses any.
    pub(crate) fn succeeds(self, earlier: Self) -> bool {
        self.replica == earlier.replica && self.replica_count >= earlier.replica_count
    }

    /// Whether any two majorities share two replicas, and not just one.
    pub(crate) fn is_count_even(self) -> bool {
        self.replica_count.is_multiple_of(2)
    }

    /// Whether so many replicas are more than half of all.
    pub(crate) fn is_majority(self, count: usize) -> bool {
        2 * count > usize::from(self.replica_count)
    }

    /// Whether so many replicas include two of every majority, and so one that remembers each commit.
    pub(crate) fn are_enough_despite_a_snapshot(self, count: usize) -> bool {
        let largest_minority = usize::from(self.replica_count - 1) / 2;
        count >= largest_minority + 2
    }
}

//! The requests that a replica's core makes of the archive, and their answers. Each is carried out
//! only against the ledger's own object store.

use std::sync::Arc;

use base::version::Protocol;
use object_store::ObjectStore;
use shell::objects::{Guard, WrongStore};
use shell::version_alarm::RaiseAlarm;
use stream::{Batch, MemberId, Position, StreamError, Timestamp};

use super::kept::{Beginnings, Direction};
use super::patrol::Patrol;
use super::records::FailedRead;
use super::{
    Archive, Boundary, Directories, End, Error, Findings, Key, NotedLog, PartialEnd, Pruning,
};
use crate::ConnectionId;
use crate::entry::Base;
use crate::lineage::Lineage;
use crate::segment::Segment;

/// Work for [`Session::perform`].
#[derive(Clone)]
pub struct Job {
    pub local: Arc<Local>,
    pub task: Task,
}

/// What a job needs to know of its replica's log.
#[derive(Default)]
pub struct Local {
    /// Where the replica's own segments begin. It has seen all before there in the archive.
    pub(crate) boundary: Arc<Boundary>,
    pub(crate) lineage: Lineage,
    pub(crate) protocol: Protocol,
}

/// A `serial` is that of the store's label, as the last review found it.
#[derive(Clone)]
pub enum Task {
    /// Segments that follow one another, and the base at the end of the last. Unless it may
    /// upload, it only looks for them, and stops at the first that is missing.
    Store { serial: u64, segments: Vec<Arc<Segment>>, end: Box<Base>, may_upload: bool },
    /// [Passes over](super::skipping) all segments up to `boundary`. If one more follows before `end`, it stores that.
    Skip { serial: u64, boundary: Arc<Boundary>, uncovered: Option<Arc<Segment>>, end: Box<Base> },
    /// How far the archive reaches.
    FindEnd,
    /// Records under `name` that the log is committed up to its head. That takes two requests if the store has the
    /// note that it `follows`. Otherwise it reads all notes first, and stores none if one says that the log lacks something.
    NoteHead { log: Box<NotedLog>, name: Timestamp, at: Timestamp, follows: Option<Timestamp> },
    /// Reads all notes, and deletes the needless ones.
    TendNotes(Box<NotedLog>),
    /// What `member` has after `from`, to the end of that segment or a later one.
    Read { connection: ConnectionId, member: MemberId, from: Timestamp },
    /// The same for the mediator, though it may hold only what `member` has sent to it.
    ReadSent { connection: ConnectionId, member: MemberId, from: Timestamp },
    /// As `Read`, for the replica's own [spare envelopes](crate::hinted_handoff).
    Refill { member: MemberId, from: Timestamp },
    /// How many bytes count against the archive's budget.
    Measure,
    /// Checks the store. Under a new label it looks for a gap, and under the same one it may prune.
    Review { serial: Option<u64>, pruning: Option<Pruning> },
}

/// For [`crate::Input::Archive`].
pub enum Outcome {
    Stored(Result<Stored, String>),
    Read(ConnectionId, Result<Stretch, String>),
    Refilled(Result<Stretch, String>),
    Measured(Result<u64, String>),
    Reviewed(Result<Review, String>),
    End(Result<Box<End>, String>),
    /// In place of `End`, from a store that cannot vouch, as an object is unreadable or it is refused as an
    /// older copy. What has been read is authentic all the same, and a store that seems older may be the
    /// real one, beside a log that has gone on from copies.
    PartialEnd {
        problem: String,
        end: PartialEnd,
    },
    /// With the note's name. It has been stored unless there are any heads, which are those of other notes that the job's log lacks.
    HeadNoted(Timestamp, Result<Vec<Position>, String>),
    /// The noted heads that the job's log lacks.
    NotesTended(Result<Vec<Position>, String>),
}

pub struct Stored {
    pub serial: u64,
    /// `None` if even the first segment is missing.
    pub through: Option<Timestamp>,
    /// Whether the archive has a checkpoint there, or a later one.
    pub has_checkpoint: bool,
}

pub struct Review {
    pub serial: u64,
    pub findings: Result<Findings, String>,
    /// Why an object that some job has asked for still cannot be read.
    pub unreadable: Option<String>,
}

pub enum Stretch {
    Batches(Vec<Batch>),
    /// The segments up to `through` are gone, but held nothing for the reader besides the registry.
    NothingLost {
        through: Timestamp,
    },
    Broken(StreamError),
}

impl Job {
    /// The outcome if the store cannot be reached.
    pub fn failed(&self, problem: String) -> Outcome {
        match self.task {
            Task::Store { .. } | Task::Skip { .. } => Outcome::Stored(Err(problem)),
            Task::FindEnd => Outcome::End(Err(problem)),
            Task::NoteHead { name, .. } => Outcome::HeadNoted(name, Err(problem)),
            Task::TendNotes(_) => Outcome::NotesTended(Err(problem)),
            Task::Read { connection, .. } | Task::ReadSent { connection, .. } => {
                Outcome::Read(connection, Err(problem))
            }
            Task::Refill { .. } => Outcome::Refilled(Err(problem)),
            Task::Measure => Outcome::Measured(Err(problem)),
            Task::Review { .. } => Outcome::Reviewed(Err(problem)),
        }
    }
}

/// What the jobs of one run of one replica share.
pub struct Session {
    guard: Guard,
    key: Key,
    directories: Directories,
    patrol: Patrol,
    failed_read: FailedRead,
    beginnings: Beginnings,
}

impl Session {
    pub fn new(ledger: &str, replica: u8, key: Key) -> Self {
        Self {
            guard: Guard::new(ledger, "", replica),
            key,
            directories: Directories::default(),
            patrol: Patrol::default(),
            failed_read: FailedRead::default(),
            beginnings: Beginnings::default(),
        }
    }

    /// It needs no runtime of its own, so over an in-memory store it can be run to its end in one poll.
    pub async fn perform(&self, store: &dyn ObjectStore, job: &Job) -> Outcome {
        self.try_to_perform(store, job).await.unwrap_or_else(|error| job.failed(report(error)))
    }

    async fn try_to_perform(&self, store: &dyn ObjectStore, job: &Job) -> Result<Outcome, Error> {
        let Self { guard, key, directories, patrol, failed_read, beginnings } = self;
        let Local { boundary: local, lineage, protocol } = &*job.local;
        let key = &key.writing(protocol.version());
        let under = |serial| Archive {
            store,
            guard,
            key,
            serial,
            directories,
            patrol,
            failed_read,
            beginnings,
            local,
            lineage,
        };
        if let Task::NoteHead { log, name, at, follows: Some(follows) } = &job.task
            && log.is_noted_in(store, key, *follows).await
        {
            log.put_note(store, key, *name, *at).await?;
            return Ok(Outcome::HeadNoted(*name, Ok(Vec::new())));
        }
        let found = match guard.check_against(store, local.at.0, local.at.0).await {
            Err(error) if matches!(job.task, Task::FindEnd) && WrongStore::is_older(&error) => {
                let notes = under(guard.serial(store).await?).notes(Timestamp::MAX).await?;
                let positions = Vec::from_iter(notes.heads());
                let end = PartialEnd { positions, covers_segments: false };
                return Ok(Outcome::PartialEnd { problem: report(error.into()), end });
            }
            found => found?,
        };
        let archive = under(found);
        match &job.task {
            Task::Store { serial, .. } | Task::Skip { serial, .. } if *serial != found => {
                Err(Error::Store(WrongStore::Changed.into()))
            }
            Task::Store { segments, end, may_upload, .. } => {
                for segment in segments {
                    archive.set_aside_abandoned(segment, end).await?;
                }
                let (count, paths) = archive.store_all(segments, *may_upload).await?;
                let through = segments[..count].last().map(|segment| segment.through().offset);
                if let Some(through) = through {
                    guard.confirm(store, found, through.0, &paths).await?;
                }
                // It follows the mark, or a log that went on from it would take the store for an older copy.
                let has_checkpoint = count == segments.len() && archive.store_end(end).await?;
                Ok(Outcome::Stored(Ok(Stored { serial: found, through, has_checkpoint })))
            }
            Task::Skip { boundary, uncovered, end, .. } => {
                archive.skip_to(boundary, uncovered.as_deref(), end).await?;
                tracing::warn!(through = %boundary.at, "the archive has skipped what backups cover");
                let through = Some(end.checkpoint.offset());
                Ok(Outcome::Stored(Ok(Stored { serial: found, through, has_checkpoint: true })))
            }
            Task::FindEnd => {
                let end = match archive.end().await {
                    Err(error @ Error::Unreadable(_)) => {
                        let end = archive.partial_end().await?;
                        return Ok(Outcome::PartialEnd { problem: report(error), end });
                    }
                    end => end?,
                };
                guard.check_unchanged(store, found).await?;
                // Or a log that went on from there would take the store for an older copy.
                let reached = end.base.as_ref().map_or(0, |base| base.checkpoint.offset().0);
                guard.adopt(store, found, reached).await?;
                Ok(Outcome::End(Ok(end.into())))
            }
            Task::NoteHead { log, name, at, .. } => {
                let lacked = archive.objections_to_noting(log).await?;
                if lacked.is_empty() {
                    log.put_note(store, key, *name, *at).await?;
                }
                Ok(Outcome::HeadNoted(*name, Ok(lacked)))
            }
            Task::TendNotes(log) => Ok(Outcome::NotesTended(Ok(archive.tend_notes(log).await?))),
            Task::Read { connection, member, from } => {
                let stretch = archive.read_for(*member, Direction::Received, *from).await?;
                Ok(Outcome::Read(*connection, Ok(stretch)))
            }
            Task::ReadSent { connection, member, from } => {
                let stretch = archive.read_for(*member, Direction::SentToMediator, *from).await?;
                Ok(Outcome::Read(*connection, Ok(stretch)))
            }
            Task::Refill { member, from } => Ok(Outcome::Refilled(Ok(archive
                .read_for(*member, Direction::Received, *from)
                .await?))),
            Task::Measure => Ok(Outcome::Measured(Ok(archive.size_bytes().await?))),
            Task::Review { serial, pruning } => {
                let findings = match pruning {
                    _ if *serial != Some(found) => {
                        archive.look_for_gap().await.map(|()| Findings::default())
                    }
                    Some(pruning) => archive.prune(pruning).await,
                    None => Ok(Findings::default()),
                };
                Ok(Outcome::Reviewed(Ok(Review {
                    serial: found,
                    findings: findings.map_err(report),
                    unreadable: archive.retry_failed_read().await,
                })))
            }
        }
    }
}

fn report(error: Error) -> String {
    match &error {
        Error::Version(mismatch) => mismatch.raise_alarm(),
        _ => tracing::warn!(%error, "the archive is not working"),
    }
    error.to_string()
}

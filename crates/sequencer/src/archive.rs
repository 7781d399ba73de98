//! Old segments in an object store that all replicas share.
//!
//! `segments/T` holds the segment that begins after time `T`, regrouped by recipient behind a
//! directory, so that a reader far behind fetches its own envelopes and nobody else's. `pruned/T`
//! says that the segments up to `T` are gone, and who had envelopes in them.
//!
//! **Invariant.** No envelope is deleted before its recipient's backup covers it, and a reader is
//! told rather than served a gap. It holds because a marker is stored before any deletion that it
//! accounts for. Every object is a function of the committed log and never changes, so replicas
//! that race, or a deposed leader, can only repeat each other's work.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shell::version::Mismatch;
use stream::{Batch, MemberId, Position, StreamError, Timestamp};

use crate::segment::Segment;
use crate::{ConnectionId, checked};

const ARCHIVE: &str = "the archive";
const SEGMENTS: &str = "segments";
const PRUNED: &str = "pruned";
const MAX_PRUNED_AT_ONCE: usize = 256;
/// A reader's shares of this many segments are fetched side by side, while they stay within the bytes.
const MAX_READ_AT_ONCE: usize = 24;
const READ_AHEAD_BYTES: u64 = 4 << 20;
const MAX_CACHED_DIRECTORIES: usize = 512;

/// Work for [`perform`].
#[derive(Clone)]
pub enum Job {
    Store(Arc<Segment>),
    /// What `member` has after `from`, to the end of that segment or a later one, provided `check` is
    /// on the log.
    Read {
        connection: ConnectionId,
        member: MemberId,
        from: Timestamp,
        check: Option<Position>,
    },
    Prune {
        backups: BTreeMap<MemberId, Timestamp>,
        older_than: Timestamp,
    },
}

/// For [`crate::Input::Archive`].
pub enum Outcome {
    Stored(Result<Timestamp, String>),
    Read(ConnectionId, Result<Stretch, String>),
    /// Or failed to: either way it is tried again later.
    Pruned,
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
        match self {
            Self::Store(_) => Outcome::Stored(Err(problem)),
            Self::Read { connection, .. } => Outcome::Read(*connection, Err(problem)),
            Self::Prune { .. } => Outcome::Pruned,
        }
    }
}

/// The directories of the newest segments that one replica has opened, which its jobs share. A
/// directory never changes, but its segment may have been deleted since.
#[derive(Default)]
pub struct Directories(Mutex<BTreeMap<Timestamp, Arc<Opened>>>);

impl Directories {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Timestamp, Arc<Opened>>> {
        self.0.lock().expect("no holder of this lock panics")
    }

    fn insert(&self, after: Timestamp, opened: Arc<Opened>) {
        let mut all = self.lock();
        all.insert(after, opened);
        if all.len() > MAX_CACHED_DIRECTORIES {
            all.pop_first();
        }
    }
}

/// It needs no runtime of its own, so over an in-memory store it can be run to its end in one poll.
pub async fn perform(store: &dyn ObjectStore, directories: &Directories, job: &Job) -> Outcome {
    let archive = Archive { store, directories };
    let outcome = match job {
        Job::Store(segment) => {
            archive.store(segment).await.map(|()| Outcome::Stored(Ok(segment.through().offset)))
        }
        Job::Read { connection, member, from, check } => {
            let stretch = archive.read(*member, *from, *check).await;
            stretch.map(|stretch| Outcome::Read(*connection, Ok(stretch)))
        }
        Job::Prune { backups, older_than } => {
            archive.prune(backups, *older_than).await.map(|()| Outcome::Pruned)
        }
    };
    outcome.unwrap_or_else(|error| {
        match &error {
            Error::Version(mismatch) => mismatch.raise_alarm(),
            _ => tracing::warn!(%error, "the archive is not working"),
        }
        job.failed(error.to_string())
    })
}

#[derive(Debug, thiserror::Error)]
enum Error {
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error(transparent)]
    Version(#[from] Mismatch),
    #[error("{0} is damaged")]
    Damaged(Path),
    #[error("no segment follows {0}; check that all replicas share one archive")]
    Missing(Timestamp),
    #[error("{0} belongs to another log; give each ledger an archive of its own")]
    Foreign(Path),
}

/// Ranges count from the directory's end.
#[derive(Serialize, Deserialize)]
struct Directory {
    through: Position,
    positions: Range<u64>,
    shares: BTreeMap<MemberId, Share>,
    /// Common parts that are stored once, and left empty in the shares.
    commons: BTreeMap<Timestamp, Range<u64>>,
}

#[derive(Serialize, Deserialize)]
struct Share {
    batches: Range<u64>,
    /// What a backup must cover.
    last_envelope: Timestamp,
}

#[derive(Default, Serialize, Deserialize)]
struct Pruned {
    through: Position,
    last_envelopes: BTreeMap<MemberId, Timestamp>,
}

struct Opened {
    path: Path,
    directory: Directory,
    body_start: u64,
}

impl Opened {
    /// At least what reading `member`'s share would fetch.
    fn bytes_for(&self, member: MemberId) -> u64 {
        let Directory { shares, commons, .. } = &self.directory;
        let ranges = shares.get(&member).map(|it| commons.values().chain([&it.batches]));
        let lengths = ranges.into_iter().flatten().map(|it| it.end.saturating_sub(it.start));
        lengths.fold(0, u64::saturating_add)
    }
}

fn path(folder: &str, time: Timestamp) -> Path {
    Path::from(format!("{folder}/{:020}", time.0))
}

fn encode(segment: &Segment) -> [Bytes; 2] {
    fn section(body: &mut Vec<u8>, value: &impl Serialize) -> Range<u64> {
        let start = body.len() as u64;
        checked::put_value(body, value);
        start..body.len() as u64
    }
    let (mut body, through) = (Vec::with_capacity(segment.weight()), segment.through());
    let positions = [segment.after().stamp.position].into_iter().chain(segment.positions());
    let positions = section(&mut body, &positions.collect::<Vec<_>>());
    let commons = segment.bulky_commons().map(|(time, common)| (time, section(&mut body, &common)));
    let commons: BTreeMap<_, _> = commons.collect();
    let mut shares = BTreeMap::new();
    for (member, last_envelope) in segment.recipients() {
        let (mut batches, mut from) = (Vec::new(), segment.after().offset());
        while from < through.offset {
            let mut batch = segment.batch(member, from);
            let bulky =
                batch.deliveries.iter_mut().filter(|it| commons.contains_key(&it.timestamp));
            bulky.for_each(|delivery| delivery.common.clear());
            from = batch.through.offset;
            batches.push(batch);
        }
        shares.insert(member, Share { batches: section(&mut body, &batches), last_envelope });
    }
    let mut head = Vec::new();
    checked::put_value(&mut head, &Directory { through, positions, shares, commons });
    [head.into(), body.into()]
}

struct Archive<'a> {
    store: &'a dyn ObjectStore,
    directories: &'a Directories,
}

impl Archive<'_> {
    async fn store(&self, segment: &Segment) -> Result<(), Error> {
        let (after, through) = (segment.after().offset(), segment.through());
        match self.open(after).await {
            Ok(Some(opened)) if opened.directory.through == through => return Ok(()),
            Ok(Some(opened)) => return Err(Error::Foreign(opened.path.clone())),
            Ok(None) if self.pruned().await?.through.offset >= through.offset => return Ok(()),
            Ok(None) | Err(Error::Damaged(_)) => {}
            Err(error) => return Err(error),
        }
        self.store.put(&path(SEGMENTS, after), encode(segment).into_iter().collect()).await?;
        Ok(())
    }

    async fn read(
        &self,
        member: MemberId,
        from: Timestamp,
        check: Option<Position>,
    ) -> Result<Stretch, Error> {
        let fork = Stretch::Broken(StreamError::Fork { at: from });
        let Some(opened) = self.open_containing(from).await? else {
            // A position in what has been deleted can no longer be checked for a fork.
            let pruned = self.pruned().await?;
            return match pruned.last_envelopes.get(&member) {
                _ if from >= pruned.through.offset => Err(Error::Missing(from)),
                Some(&through) if through > from => {
                    Ok(Stretch::Broken(StreamError::Pruned { through }))
                }
                _ => Ok(Stretch::NothingLost { through: pruned.through.offset }),
            };
        };
        let positions = &opened.directory.positions;
        if let Some(position) = check
            && !self.section::<Vec<Position>>(&opened, positions).await?.contains(&position)
        {
            return Ok(fork);
        }
        let segments = self.with_successors(opened, member).await;
        let shares = join_all(segments.iter().map(|opened| self.share(opened, member, from))).await;
        let mut batches = Vec::new();
        for share in shares {
            match share {
                Ok(share) => batches.extend(share),
                Err(error) if batches.is_empty() => return Err(error),
                // The next read begins there, and finds out why.
                Err(_) => break,
            }
        }
        Ok(Stretch::Batches(batches))
    }

    /// One segment at a time would cost a reader three round trips for every half second at peak.
    async fn with_successors(&self, first: Arc<Opened>, member: MemberId) -> Vec<Arc<Opened>> {
        let (mut after, mut bytes) = (first.directory.through.offset, first.bytes_for(member));
        let mut segments = vec![first];
        while segments.len() < MAX_READ_AT_ONCE {
            let cached = self.directories.lock().get(&after).cloned();
            let next = match cached {
                None => self.open(after).await.ok().flatten(),
                cached => cached,
            };
            let Some(next) = next else { break };
            bytes = bytes.saturating_add(next.bytes_for(member));
            if bytes > READ_AHEAD_BYTES {
                break;
            }
            after = next.directory.through.offset;
            segments.push(next);
        }
        segments
    }

    async fn share(
        &self,
        opened: &Opened,
        member: MemberId,
        from: Timestamp,
    ) -> Result<Vec<Batch>, Error> {
        let Directory { through, shares, commons, .. } = &opened.directory;
        let mut batches = match shares.get(&member) {
            Some(share) => self.section(opened, &share.batches).await?,
            None => vec![Batch { deliveries: Vec::new(), through: *through }],
        };
        batches.retain(|batch| batch.through.offset > from);
        for batch in &mut batches {
            batch.deliveries.retain(|delivery| delivery.timestamp > from);
            for delivery in &mut batch.deliveries {
                if let Some(range) = commons.get(&delivery.timestamp) {
                    delivery.common = self.section(opened, range).await?;
                }
            }
        }
        Ok(batches)
    }

    /// Deletes from the oldest on, and stops at the first segment that somebody still needs.
    async fn prune(
        &self,
        backups: &BTreeMap<MemberId, Timestamp>,
        older_than: Timestamp,
    ) -> Result<(), Error> {
        let is_covered = |(member, share): (&MemberId, &Share)| {
            // The mediator and governance keep no disk, and need nothing but the recent past.
            *member < MemberId::FIRST_PARTICIPANT
                || share.last_envelope <= backups.get(member).copied().unwrap_or_default()
        };
        let mut pruned = self.pruned().await?;
        let before = pruned.through;
        for _ in 0..MAX_PRUNED_AT_ONCE {
            let Some(opened) = self.open(pruned.through.offset).await? else { break };
            let directory = &opened.directory;
            if directory.through.offset >= older_than || !directory.shares.iter().all(is_covered) {
                break;
            }
            pruned.through = directory.through;
            for (member, share) in &directory.shares {
                let last = pruned.last_envelopes.entry(*member).or_default();
                *last = share.last_envelope.max(*last);
            }
        }
        if pruned.through == before {
            return Ok(());
        }
        let (through, mut marker) = (pruned.through.offset, Vec::new());
        checked::put_value(&mut marker, &pruned);
        self.store.put(&path(PRUNED, through), marker.into()).await?;
        // By listing, so that what an interrupted pruning left behind goes too.
        for folder in [SEGMENTS, PRUNED] {
            for time in self.list(folder).await?.into_iter().filter(|time| *time < through) {
                if_found(self.store.delete(&path(folder, time)).await)?;
            }
        }
        Ok(())
    }

    async fn pruned(&self) -> Result<Pruned, Error> {
        let Some(&latest) = self.list(PRUNED).await?.last() else { return Ok(Pruned::default()) };
        let path = path(PRUNED, latest);
        let mut bytes = self.store.get(&path).await?.bytes().await?;
        checked::take_value(&mut bytes, ARCHIVE)?.ok_or(Error::Damaged(path))
    }

    async fn list(&self, folder: &str) -> Result<Vec<Timestamp>, Error> {
        let objects: Vec<_> = self.store.list(Some(&folder.into())).try_collect().await?;
        let times = objects.iter().filter_map(|object| object.location.filename()?.parse().ok());
        let mut times: Vec<_> = times.map(Timestamp).collect();
        times.sort_unstable();
        Ok(times)
    }

    /// Only a reader's first fetch needs a listing. The later ones begin where a segment does.
    async fn open_containing(&self, from: Timestamp) -> Result<Option<Arc<Opened>>, Error> {
        if let Some(opened) = self.open(from).await? {
            return Ok(Some(opened));
        }
        let Some(after) = self.list(SEGMENTS).await?.into_iter().rfind(|after| *after <= from)
        else {
            return Ok(None);
        };
        Ok(self.open(after).await?.filter(|opened| from < opened.directory.through.offset))
    }

    /// Always asks the store, so it also tells whether the segment is still there.
    async fn open(&self, after: Timestamp) -> Result<Option<Arc<Opened>>, Error> {
        let path = path(SEGMENTS, after);
        let header = self.store.get_range(&path, 0..checked::HEADER_BYTES as u64).await;
        let Some(header) = if_found(header)? else { return Ok(None) };
        let Some(length) = checked::record_bytes(&header) else { return Err(Error::Damaged(path)) };
        let directory = self.value(&path, 0..length as u64).await?;
        let opened = Arc::new(Opened { path, directory, body_start: length as u64 });
        self.directories.insert(after, opened.clone());
        Ok(Some(opened))
    }

    async fn section<T: DeserializeOwned>(
        &self,
        opened: &Opened,
        range: &Range<u64>,
    ) -> Result<T, Error> {
        let absolute = |offset: u64| opened.body_start.saturating_add(offset);
        self.value(&opened.path, absolute(range.start)..absolute(range.end)).await
    }

    async fn value<T: DeserializeOwned>(&self, path: &Path, range: Range<u64>) -> Result<T, Error> {
        let mut bytes = self.store.get_range(path, range).await?;
        checked::take_value(&mut bytes, ARCHIVE)?.ok_or_else(|| Error::Damaged(path.clone()))
    }
}

fn if_found<T>(result: object_store::Result<T>) -> Result<Option<T>, Error> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

//! Old segments in an object store that all replicas share.
//!
//! `segments/T` holds the segment that begins after time `T`, regrouped by recipient behind a
//! directory, so that a reader far behind fetches its own envelopes and nobody else's. The directory
//! also says when each member's last envelope before the segment was. So whatever is missing before
//! it, pruned or lost, a reader can be told exactly whether any of that was its own.
//!
//! **Invariant.** No envelope is deleted before a backup of its recipient covers it that
//! lies within the archive, unless governance has
//! released the archive from that member. Nor is one [skipped](skipping) sooner. Either way a reader is told rather than served a gap.
//! Nothing counts as stored until a guard has seen it in the ledger's own store. Every segment is a
//! function of the committed log and never changes, so replicas that race, or a deposed leader, can
//! only repeat each other's work. Nothing is believed that is not [authentic](key), or that belongs to a
//! history which has been given up, so the store's keeper can withhold envelopes but never hide that.

mod ends;
mod intent;
mod jobs;
mod kept;
mod key;
mod layout;
mod notes;
mod patrol;
mod pruning;
mod records;
mod registries;
mod rekeying;
mod reserve;
mod scrub;
mod skipping;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use base::Bound;
use base::version::Mismatch;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::de::DeserializeOwned;
use shell::objects::{Content, Guard, Unreadable, WrongStore};
use stream::{Batch, MemberId, StreamError, Timestamp};
use tokio::sync::OnceCell;

pub use self::ends::{End, PartialEnd};
pub use self::jobs::{Job, Local, Outcome, Review, Session, Stored, Stretch, Task};
use self::kept::{Beginnings, Direction};
pub use self::key::Key;
use self::key::Place;
use self::layout::{Chunk, Directory};
pub(crate) use self::notes::{Note, name_after};
pub use self::notes::{NotedLog, has_notes};
pub(crate) use self::pruning::is_covered;
pub use self::pruning::{Backups, Findings, PrunedThrough, Pruning};
use self::records::{FailedRead, if_found, if_sound};
pub use self::rekeying::{Rekeyed, rekey};
use crate::checked;
pub use crate::entry::Boundary;
use crate::lineage::Lineage;
use crate::segment::Segment;

const ARCHIVE: &str = "the archive";
const SEGMENTS: &str = "segments";
/// A reader's shares of this many segments are fetched side by side, while they stay within the bytes.
const MAX_READ_AT_ONCE: usize = 24;
const READ_AHEAD_BYTES: u64 = 4 << 20;
const MAX_CACHED_DIRECTORIES: Bound = Bound::cache(512, 1);
/// So that one segment is regrouped and sent while the store syncs others.
const UPLOADS_IN_FLIGHT: usize = 4;

/// The directories of the newest segments that one replica has opened, which its jobs share. A
/// directory never changes, but its segment may have been deleted since, or replaced if it was abandoned.
#[derive(Default)]
struct Directories(Mutex<BTreeMap<Timestamp, Arc<Opened>>>);

impl Directories {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Timestamp, Arc<Opened>>> {
        self.0.lock().expect("no holder of this lock panics")
    }

    fn insert(&self, after: Timestamp, opened: Arc<Opened>) {
        let mut all = self.lock();
        all.insert(after, opened);
        if all.len() > MAX_CACHED_DIRECTORIES.get() {
            all.pop_first();
        }
    }
}

#[derive(Debug, thiserror::Error)]
enum Error {
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error(transparent)]
    Version(#[from] Mismatch),
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    #[error("{0} is missing")]
    Missing(Path),
    /// Its bytes have been read, and fail their check.
    #[error("{0} is damaged")]
    Damaged(Path),
    /// The store is there, and is the right one. Most likely it is full.
    #[error(transparent)]
    Refused(object_store::Error),
    #[error("{0} belongs to another log; give each ledger an archive of its own")]
    Foreign(Path),
    #[error(
        "{object} is under another archive key, number {number}; see `harbourline rekey-archive --help`"
    )]
    OtherKey { object: Path, number: u32 },
}

struct Opened {
    path: Path,
    directory: Directory,
    body_start: u64,
    is_cut_short: bool,
}

impl Opened {
    /// What a reader holds in memory once it has fetched its share.
    fn weight_for(&self, member: MemberId) -> u64 {
        self.directory.shares.get(&member).map_or(0, |share| share.weight)
    }

    /// Of the shares that would be kept apart.
    fn weight_beyond(&self, anchors: &Backups) -> u64 {
        let uncovered = self.directory.recipients().filter(|it| !is_covered(anchors, it.0, it.1));
        uncovered.map(|(member, _)| self.weight_for(member)).sum()
    }
}

fn path(folder: &str, time: Timestamp) -> Path {
    Path::from(format!("{folder}/{:020}", time.0))
}

enum Presence {
    At(Path),
    Pruned,
    Missing,
}

struct Archive<'a> {
    store: &'a dyn ObjectStore,
    guard: &'a Guard,
    key: &'a Key,
    /// Of the label that the job began with.
    serial: u64,
    directories: &'a Directories,
    patrol: &'a patrol::Patrol,
    failed_read: &'a FailedRead,
    beginnings: &'a Beginnings,
    /// Where this replica's own segments begin.
    local: &'a Boundary,
    lineage: &'a Lineage,
}

impl Archive<'_> {
    /// Returns how many of `segments`, from the first on, the archive has or no longer needs, and where
    /// those are that it has.
    async fn store_all(
        &self,
        segments: &[Arc<Segment>],
        may_upload: bool,
    ) -> Result<(usize, Vec<Path>), Error> {
        let filled = OnceCell::new();
        let weight = segments.iter().map(|it| it.weight() as u64).max().unwrap_or(0);
        let store = async |segment: &Arc<Segment>| match self.look_for(segment).await? {
            Presence::Missing if may_upload => {
                filled.get_or_try_init(|| self.fill_reserve(weight)).await?;
                self.upload(segment).await?;
                Ok(Presence::At(path(SEGMENTS, segment.after().offset())))
            }
            presence => Ok::<_, Error>(presence),
        };
        let each = Vec::from_iter(segments.iter().map(&store));
        let mut each = futures::stream::iter(each).buffered(UPLOADS_IN_FLIGHT);
        let (mut count, mut paths) = (0, Vec::new());
        while let Some(presence) = each.try_next().await? {
            match presence {
                Presence::At(path) => paths.push(path),
                Presence::Pruned => {}
                Presence::Missing => break,
            }
            count += 1;
        }
        Ok((count, paths))
    }

    async fn look_for(&self, segment: &Segment) -> Result<Presence, Error> {
        let (after, through) = (segment.after().offset(), segment.through());
        let path = path(SEGMENTS, after);
        match self.open_if_sound(after).await? {
            Some(opened) if opened.directory.through != through => Err(Error::Foreign(path)),
            Some(opened) if !opened.is_cut_short => Ok(Presence::At(path)),
            _ if self.is_needless(through.offset).await? => Ok(Presence::Pruned),
            _ => Ok(Presence::Missing),
        }
    }

    async fn upload(&self, segment: &Segment) -> Result<(), Error> {
        let path = path(SEGMENTS, segment.after().offset());
        let encoded = layout::encode(segment, self.key, &path);
        Ok(self.store.put(&path, encoded.into_iter().collect()).await.map(drop)?)
    }

    /// From the segments, or else from what has been kept apart of them.
    async fn read_for(
        &self,
        member: MemberId,
        direction: Direction,
        from: Timestamp,
    ) -> Result<Stretch, Error> {
        let recipient = if direction == Direction::Received { member } else { MemberId::MEDIATOR };
        let mut stretch = self.read(recipient, from).await?;
        if let Stretch::Broken(StreamError::Pruned { through }) = stretch {
            stretch = self.read_kept(member, direction, from, through).await?;
        }
        self.guard.check_unchanged(self.store, self.serial).await?;
        Ok(stretch)
    }

    async fn read(&self, member: MemberId, from: Timestamp) -> Result<Stretch, Error> {
        let Some(opened) = self.open_containing(from).await? else {
            return self.skip(member, from).await;
        };
        let segments = self.with_successors(opened, member).await;
        let shares = join_all(segments.iter().map(|opened| self.share(opened, member, from))).await;
        let mut batches = Vec::new();
        for share in shares {
            match share {
                Ok(share) => batches.extend(share),
                Err(Error::Damaged(_)) if batches.is_empty() => {
                    return self.confirm_damage(member, from).await;
                }
                Err(error) if batches.is_empty() => return Err(error),
                // The next read begins there, and finds out why.
                Err(_) => break,
            }
        }
        Ok(Stretch::Batches(batches))
    }

    /// The reader's share seemed damaged. It is lost if it still does under a fresh directory, since the
    /// segment may have been replaced meanwhile. Other members' shares may well be sound.
    async fn confirm_damage(&self, member: MemberId, from: Timestamp) -> Result<Stretch, Error> {
        self.guard.check_unchanged(self.store, self.serial).await?;
        let Some(opened) = self.open_containing(from).await? else {
            return self.skip(member, from).await;
        };
        if let Some(batches) = if_sound(self.share(&opened, member, from).await)? {
            return Ok(Stretch::Batches(batches));
        }
        let through = opened.directory.shares[&member].last_envelope;
        // The reader must be told even if the store has no room for the note.
        if let Err(error) = self.note_damage(&opened, member, through).await {
            tracing::warn!(%error, "cannot note a gap in the archive");
        }
        Ok(Stretch::Broken(StreamError::Pruned { through }))
    }

    /// One segment at a time would cost a reader three round trips for every half second at peak.
    async fn with_successors(&self, first: Arc<Opened>, member: MemberId) -> Vec<Arc<Opened>> {
        let (mut after, mut bytes) = (first.directory.through.offset, first.weight_for(member));
        let mut segments = vec![first];
        while segments.len() < MAX_READ_AT_ONCE {
            let cached = self.directories.lock().get(&after).cloned();
            let next = match cached {
                None => self.open(after).await.ok().flatten(),
                cached => cached,
            };
            let Some(next) = next else { break };
            bytes = bytes.saturating_add(next.weight_for(member));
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
        let Directory { boundary, through, shares, commons, .. } = &opened.directory;
        let mut batches = match shares.get(&member).filter(|share| share.last_envelope > from) {
            Some(share) => self.section(opened, &share.batches).await?,
            None => vec![Batch { deliveries: Vec::new(), through: *through }],
        };
        batches.retain(|batch| batch.through.offset > from);
        let mut chunk = Chunk::new();
        for batch in &mut batches {
            batch.deliveries.retain(|it| layout::absolute(boundary, it.timestamp) > from);
            for delivery in &mut batch.deliveries {
                let time = delivery.timestamp;
                delivery.timestamp = layout::absolute(boundary, time);
                if delivery.common.is_empty() {
                    let damaged = || Error::Damaged(opened.path.clone());
                    if !chunk.contains_key(&time) {
                        let (_, range) = commons.range(..=time).next_back().ok_or_else(damaged)?;
                        chunk = self.section(opened, range).await?;
                    }
                    delivery.common = chunk.remove(&time).ok_or_else(damaged)?;
                }
            }
        }
        Ok(batches)
    }

    /// No segment holds what follows `from`, so the reader skips ahead if none of that was its own.
    async fn skip(&self, member: MemberId, from: Timestamp) -> Result<Stretch, Error> {
        let (mut next, pruned) = (self.end_of_missing(from).await?, self.pruned().await?);
        if from < pruned.at && pruned.at < next.at {
            next = pruned;
        }
        Ok(match next.last_envelopes.get(&member) {
            Some(&through) if through > from => Stretch::Broken(StreamError::Pruned { through }),
            _ => Stretch::NothingLost { through: next.at },
        })
    }

    /// The caller has found no segment that holds what follows `from`. A share that was gone for a
    /// moment looks the same, so it is believed only if seen twice, with the label seen in between.
    async fn end_of_missing(&self, from: Timestamp) -> Result<Boundary, Error> {
        let first = self.next_boundary(from).await?;
        self.guard.check_unchanged(self.store, self.serial).await?;
        if self.open_containing(from).await?.is_some() {
            return Err(Error::Store(WrongStore::Changed.into()));
        }
        Ok(std::cmp::min_by_key(first, self.next_boundary(from).await?, |end| end.at))
    }

    /// Where the first segment after `from` begins, in the archive or else at this replica.
    async fn next_boundary(&self, from: Timestamp) -> Result<Boundary, Error> {
        for after in self.list(SEGMENTS).await? {
            if from < after
                && after < self.local.at
                && let Some(opened) = self.open_on_log(after).await?
            {
                return Ok(opened.directory.boundary.clone());
            }
        }
        Ok(self.local.clone())
    }

    async fn list(&self, folder: &str) -> Result<Vec<Timestamp>, Error> {
        Ok(self.sizes(folder).await?.into_keys().collect())
    }

    async fn sizes(&self, folder: &str) -> Result<BTreeMap<Timestamp, u64>, Error> {
        let objects: Vec<_> = self.store.list(Some(&folder.into())).try_collect().await?;
        let time = |path: &Path| path.filename()?.parse().ok().map(Timestamp);
        Ok(objects.iter().filter_map(|it| Some((time(&it.location)?, it.size))).collect())
    }

    /// Only a reader's first fetch needs a listing. The later ones begin where a segment does.
    async fn open_containing(&self, from: Timestamp) -> Result<Option<Arc<Opened>>, Error> {
        if let Some(opened) = self.open_on_log(from).await? {
            return Ok(Some(opened));
        }
        let Some(after) = self.list(SEGMENTS).await?.into_iter().rfind(|after| *after <= from)
        else {
            return Ok(None);
        };
        Ok(self.open_on_log(after).await?.filter(|opened| from < opened.directory.through.offset))
    }

    /// A segment of a history that was given up is authentic too, and anybody may have put it back.
    async fn open_on_log(&self, after: Timestamp) -> Result<Option<Arc<Opened>>, Error> {
        let opened = self.open_if_sound(after).await?;
        Ok(opened.filter(|opened| {
            let through = opened.directory.through;
            !self.lineage.has_given_up(through.epoch, through.offset)
        }))
    }

    /// A segment whose directory is damaged is as good as lost.
    async fn open_if_sound(&self, after: Timestamp) -> Result<Option<Arc<Opened>>, Error> {
        Ok(if_sound(self.open(after).await)?.flatten())
    }

    /// Always asks the store, so it also tells whether the segment is still there.
    async fn open(&self, after: Timestamp) -> Result<Option<Arc<Opened>>, Error> {
        let path = path(SEGMENTS, after);
        let header = self.fetch(&path, Some(0..checked::HEADER_BYTES as u64)).await;
        let Some(Content { bytes: header, size }) = if_found(header)? else { return Ok(None) };
        let Some(length) = checked::record_bytes(&header) else { return Err(Error::Damaged(path)) };
        let body_start = length as u64;
        let directory: Directory = self.record(Place::start_of(&path), Some(0..body_start)).await?;
        let is_cut_short = size < body_start.saturating_add(directory.body_bytes());
        let opened = Arc::new(Opened { path, directory, body_start, is_cut_short });
        self.directories.insert(after, opened.clone());
        Ok(Some(opened))
    }

    async fn section<T: DeserializeOwned>(
        &self,
        opened: &Opened,
        range: &Range<u64>,
    ) -> Result<T, Error> {
        let absolute = |offset: u64| opened.body_start.saturating_add(offset);
        let section = Some((opened.directory.through, range.start));
        let place = Place { object: &opened.path, section };
        self.record(place, Some(absolute(range.start)..absolute(range.end))).await
    }
}

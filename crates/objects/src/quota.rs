//! A quota for each tenant's folder, so that none can fill the disk or the memory for the others.
//!
//! Without a figure of its own, a folder has a dynamic threshold, as queues do in a switch's shared
//! buffer: it may hold a multiple of what is still free. So the disk never fills, however large it is,
//! and the largest tenant is the first to be refused. A file system can also run out of inodes, so
//! every folder with a quota has such a threshold for the number of its files too.
//!
//! What the archive takes counts as free. Only backups let it be pruned, so if it could lower their
//! threshold, it would grow until the disk was full.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use shell::{Seats, Visit};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

/// Twice the largest segment of the log. A folder's uploads in progress share this much memory, and
/// its answers as much again.
pub const MAX_OBJECT_BYTES: usize = 512 << 20;
const MAX_CONNECTIONS: usize = 512;
/// A small part of the threads that all tenants' calls share.
const MAX_CALLS_AT_THE_DISK: usize = 32;
const NAME_LOCKS: usize = 256;
const FREE_SPACE_FACTOR: u64 = 2;
/// A member needs few files, so it gets only a small part of the inodes that are still free.
const FREE_INODES_DIVISOR: u64 = 4;
/// What a file or a folder takes up at least.
const BLOCK_BYTES: u64 = 4 << 10;
/// Empty objects may go this far beyond the quota, since a node needs its marks and holds to restore.
const MARGIN: Room = Room { bytes: 4 << 20, files: 64 };
const RECOUNT_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Limit {
    Bytes(u64),
    ShareOfFreeSpace,
    None,
}

pub struct FolderQuota {
    path: PathBuf,
    limit: Limit,
    /// A permit for each byte of the uploads in progress.
    memory: Arc<Semaphore>,
    /// The same for answers that have yet to be written.
    answers: Arc<Semaphore>,
    turns: Arc<Semaphore>,
    names: Box<[Mutex<()>]>,
    connections: Seats,
    count: Mutex<Count>,
    archive: Option<PathBuf>,
}

/// The memory of one answer, which is given back when the last clone goes.
#[derive(Clone)]
pub struct Unsent {
    _permit: Option<Arc<OwnedSemaphorePermit>>,
}

/// Deletions are not subtracted. The folder is counted again when it seems to be full.
#[derive(Default)]
struct Count {
    used: Room,
    /// As of when the folder last seemed to be full.
    archive_bytes: u64,
    counted_at: Option<Instant>,
}

/// An amount of both the things that a disk can run out of. Folders count as files.
#[derive(Clone, Copy, Default)]
struct Room {
    bytes: u64,
    files: u64,
}

impl Room {
    const ENDLESS: Self = Self { bytes: u64::MAX, files: u64::MAX };

    fn free_under(path: &Path) -> Self {
        let Some(disk) = path.ancestors().find_map(|it| rustix::fs::statvfs(it).ok()) else {
            return Self::ENDLESS;
        };
        // A file system that makes inodes as it needs them says that it has none.
        let files = if disk.f_files == 0 { u64::MAX } else { disk.f_favail };
        Self { bytes: disk.f_bavail.saturating_mul(disk.f_frsize), files }
    }

    fn plus(self, other: Self) -> Self {
        let bytes = self.bytes.saturating_add(other.bytes);
        Self { bytes, files: self.files.saturating_add(other.files) }
    }

    fn exceeds(self, limit: Self) -> bool {
        self.bytes > limit.bytes || self.files > limit.files
    }
}

impl FolderQuota {
    pub fn new(path: PathBuf, limit: Limit) -> Self {
        let memory = Arc::new(Semaphore::new(MAX_OBJECT_BYTES));
        let turns = Arc::new(Semaphore::new(MAX_CALLS_AT_THE_DISK));
        let answers = Arc::new(Semaphore::new(MAX_OBJECT_BYTES));
        let connections = Seats::new(MAX_CONNECTIONS);
        Self {
            path,
            limit,
            memory,
            answers,
            turns,
            names: (0..NAME_LOCKS).map(|_| Mutex::default()).collect(),
            connections,
            count: Mutex::default(),
            archive: None,
        }
    }

    /// The archive is in that folder, on the same disk.
    pub fn beside_archive(self, archive: PathBuf) -> Self {
        Self { archive: Some(archive), ..self }
    }

    /// Closes the folder's idlest connection if it has too many.
    pub fn begin_call(&self, visit: &Arc<Visit>) {
        if !matches!(self.limit, Limit::None) {
            self.connections.take(visit);
        }
    }

    /// Lock striping. A put or a deletion holds it, so that it replaces or deletes what it has looked at.
    pub fn lock_of(&self, name: &str) -> &Mutex<()> {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(name);
        &self.names[hash as usize % NAME_LOCKS]
    }

    /// Waits for one of the folder's turns. A thread that has begun goes on if the caller hangs up, so
    /// the `work` then runs to its end too, and keeps the turn and whatever permits it has.
    pub async fn at_the_disk<T: Send + 'static>(
        &self,
        work: impl Future<Output = S3Result<T>> + Send + 'static,
    ) -> S3Result<T> {
        let turn = match self.limit {
            Limit::None => None,
            _ => Some(self.turns.clone().acquire_owned().await.expect("it is never closed")),
        };
        let task = tokio::spawn(async move {
            let _turn = turn;
            work.await
        });
        task.await.map_err(|_| s3_error!(InternalError))?
    }

    /// Waits until the folder's other answers leave room in memory.
    pub async fn begin_answer(&self, bytes: u64) -> Unsent {
        if matches!(self.limit, Limit::None) {
            return Unsent { _permit: None };
        }
        let permits = bytes.min(MAX_OBJECT_BYTES as u64) as u32;
        let permit = self.answers.clone().acquire_many_owned(permits).await;
        Unsent { _permit: Some(permit.expect("it is never closed").into()) }
    }

    /// Waits until the folder's other uploads leave room in memory. Keep the permit until it is stored.
    pub async fn begin_upload(&self, bytes: usize) -> S3Result<OwnedSemaphorePermit> {
        if bytes > MAX_OBJECT_BYTES {
            return Err(s3_error!(EntityTooLarge));
        }
        let permits = bytes.max(BLOCK_BYTES as usize) as u32;
        Ok(self.memory.clone().acquire_many_owned(permits).await.expect("it is never closed"))
    }

    /// Counts an upload that has begun, with the folders that it may create, or refuses it.
    pub async fn admit(&self, bytes: usize, depth: usize) -> S3Result<()> {
        self.admit_beside(Room::free_under(&self.path), bytes, depth).await
    }

    async fn admit_beside(&self, free: Room, bytes: usize, depth: usize) -> S3Result<()> {
        if matches!(self.limit, Limit::None) {
            return Ok(());
        }
        let limit_beside = |archive_bytes| {
            let limit = match self.limit {
                Limit::Bytes(limit) => limit,
                _ => free.bytes.saturating_add(archive_bytes).saturating_mul(FREE_SPACE_FACTOR),
            };
            let limit = Room { bytes: limit, files: free.files / FREE_INODES_DIVISOR };
            limit.plus(if bytes == 0 { MARGIN } else { Room::default() })
        };
        let depth = depth as u64;
        let cost = Room { bytes: blocks(bytes as u64) + BLOCK_BYTES * depth, files: depth };
        let mut count = self.count.lock().await;
        // The archive may have been pruned since it was counted.
        let seems_full = count.used.plus(cost).exceeds(limit_beside(0));
        if count.counted_at.is_none_or(|at| seems_full && at.elapsed() >= RECOUNT_AFTER) {
            // Before the walk, so that an upload which ends during it is not missed by both.
            let uploading = MAX_OBJECT_BYTES - self.memory.available_permits();
            let uploading = Room { bytes: uploading.saturating_sub(bytes) as u64, files: 0 };
            let path = self.path.clone();
            let archive =
                self.archive.clone().filter(|_| matches!(self.limit, Limit::ShareOfFreeSpace));
            let unaided = limit_beside(0);
            let walk = move || {
                let used = used_under(path).plus(uploading);
                let archive = archive.filter(|_| used.plus(cost).exceeds(unaided));
                (used, archive.map_or(0, |it| used_under(it).bytes))
            };
            let walked = tokio::task::spawn_blocking(walk).await;
            let (used, archive_bytes) = walked.map_err(|_| s3_error!(InternalError))?;
            *count = Count { used, archive_bytes, counted_at: Some(Instant::now()) };
        }
        let limit = limit_beside(count.archive_bytes);
        if count.used.plus(cost).exceeds(limit) {
            let Room { bytes, files } = count.used;
            let message = format!(
                "this tenant's folder is full: it holds {bytes} bytes in {files} files, and may hold {} in {}; \
                 ask the object server's operator for more room",
                limit.bytes, limit.files
            );
            return Err(no_room("QUOTA_EXCEEDED", message));
        }
        count.used = count.used.plus(cost);
        Ok(())
    }
}

/// Clients take a status of 403 for a lack of privileges.
pub fn no_room(code: &'static str, message: String) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(http::StatusCode::INSUFFICIENT_STORAGE);
    error
}

fn blocks(bytes: u64) -> u64 {
    bytes.max(1).next_multiple_of(BLOCK_BYTES)
}

/// Folders count too, since they outlast their objects. What is deleted meanwhile is passed over.
fn used_under(folder: PathBuf) -> Room {
    let (mut used, mut folders) = (Room::default(), vec![folder]);
    while let Some(folder) = folders.pop() {
        for entry in folder.read_dir().into_iter().flatten().flatten() {
            let Ok(metadata) = entry.metadata() else { continue };
            used = used.plus(Room { bytes: blocks(metadata.len()), files: 1 });
            folders.extend(metadata.is_dir().then(|| entry.path()));
        }
    }
    used
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_growing_archive_does_not_crowd_out_the_backups_that_would_let_it_be_pruned() {
        for (neighbour, is_admitted) in [("archive", true), ("another-member", false)] {
            let root = tempfile::tempdir().unwrap();
            for folder in ["member", neighbour] {
                std::fs::create_dir(root.path().join(folder)).unwrap();
                std::fs::write(root.path().join(folder).join("object"), [0; 400 << 10]).unwrap();
            }
            let quota = FolderQuota::new(root.path().join("member"), Limit::ShareOfFreeSpace)
                .beside_archive(root.path().join("archive"));
            let free = Room { bytes: 160 << 10, ..Room::ENDLESS };
            assert_eq!(quota.admit_beside(free, 1000, 1).await.is_ok(), is_admitted);
        }
    }

    /// The disk has room for any number of bytes, and for 2,000 files.
    #[tokio::test]
    async fn a_tenant_of_empty_objects_leaves_most_inodes_to_the_others() {
        for limit in [Limit::ShareOfFreeSpace, Limit::Bytes(1 << 40)] {
            let root = tempfile::tempdir().unwrap();
            let [greedy, modest] =
                ["greedy", "modest"].map(|name| FolderQuota::new(root.path().join(name), limit));
            let free =
                || Room { files: 2000 - used_under(root.path().into()).files, ..Room::ENDLESS };
            let mut puts = 0;
            while greedy.admit_beside(free(), 0, 20).await.is_ok() {
                puts += 1;
                std::fs::create_dir_all(greedy.path.join(format!("{puts}{}", "/a".repeat(18))))
                    .unwrap();
                assert!(free().files > 1500, "it has taken {puts} times 19 inodes");
            }
            assert!(puts > 10);
            modest.admit_beside(free(), 1000, 4).await.unwrap();
        }
    }
}

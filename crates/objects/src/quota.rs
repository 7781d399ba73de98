//! A quota for each tenant's folder, so that none can fill the disk or the memory for the others.
//!
//! Without a figure of its own, a folder has a dynamic threshold, as queues do in a switch's shared
//! buffer: it may hold a multiple of what is still free. So the disk never fills, however large it is,
//! and the largest tenant is the first to be refused.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use shell::Disk;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// Twice the largest segment of the log. A folder's uploads in progress share this much memory.
pub const MAX_OBJECT_BYTES: usize = 512 << 20;
const FREE_SPACE_FACTOR: u64 = 2;
/// What a file or a folder takes up at least.
const BLOCK_BYTES: u64 = 4 << 10;
/// Empty objects may go this far beyond the quota, since a node needs its marks and holds to restore.
const MARGIN_BYTES: u64 = 4 << 20;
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
    memory: Semaphore,
    count: Mutex<Count>,
}

/// Deletions are not subtracted. The folder is counted again when it seems to be full.
#[derive(Default)]
struct Count {
    bytes: u64,
    counted_at: Option<Instant>,
}

impl FolderQuota {
    pub fn new(path: PathBuf, limit: Limit) -> Self {
        Self { path, limit, memory: Semaphore::new(MAX_OBJECT_BYTES), count: Mutex::default() }
    }

    /// Waits until the folder's other uploads leave room in memory. Keep the permit until it is stored.
    pub async fn begin_upload(&self, bytes: usize) -> S3Result<SemaphorePermit<'_>> {
        if bytes > MAX_OBJECT_BYTES {
            return Err(s3_error!(EntityTooLarge));
        }
        let permits = bytes.max(BLOCK_BYTES as usize) as u32;
        Ok(self.memory.acquire_many(permits).await.expect("it is never closed"))
    }

    /// Counts an upload that has begun, with the folders that it may create, or refuses it.
    pub async fn admit(&self, bytes: usize, depth: usize) -> S3Result<()> {
        let limit = match self.limit {
            Limit::None => return Ok(()),
            Limit::Bytes(limit) => limit,
            Limit::ShareOfFreeSpace => {
                let disk = self.path.ancestors().find_map(Disk::under);
                disk.map_or(u64::MAX, |disk| disk.free_bytes.saturating_mul(FREE_SPACE_FACTOR))
            }
        };
        let limit = limit.saturating_add(if bytes == 0 { MARGIN_BYTES } else { 0 });
        let cost = blocks(bytes as u64) + BLOCK_BYTES * depth as u64;
        let mut count = self.count.lock().await;
        let is_stale = |at: Instant| count.bytes + cost > limit && at.elapsed() >= RECOUNT_AFTER;
        if count.counted_at.is_none_or(is_stale) {
            // Before the walk, so that an upload which ends during it is not missed by both.
            let uploading = MAX_OBJECT_BYTES - self.memory.available_permits();
            let path = self.path.clone();
            let stored = tokio::task::spawn_blocking(move || bytes_under(path)).await;
            let stored = stored.map_err(|_| s3_error!(InternalError))?;
            let bytes = stored + uploading.saturating_sub(bytes) as u64;
            *count = Count { bytes, counted_at: Some(Instant::now()) };
        }
        if count.bytes + cost > limit {
            let (code, used) = ("QUOTA_EXCEEDED", count.bytes);
            let message = format!(
                "this tenant's folder holds {used} bytes, and may hold {limit}; \
                 ask the object server's operator for more room"
            );
            let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
            error.set_status_code(http::StatusCode::FORBIDDEN);
            return Err(error);
        }
        count.bytes += cost;
        Ok(())
    }
}

fn blocks(bytes: u64) -> u64 {
    bytes.max(1).next_multiple_of(BLOCK_BYTES)
}

/// Folders count too, since they outlast their objects. What is deleted meanwhile is passed over.
fn bytes_under(folder: PathBuf) -> u64 {
    let (mut bytes, mut folders) = (0, vec![folder]);
    while let Some(folder) = folders.pop() {
        for entry in folder.read_dir().into_iter().flatten().flatten() {
            let Ok(metadata) = entry.metadata() else { continue };
            bytes += blocks(metadata.len());
            folders.extend(metadata.is_dir().then(|| entry.path()));
        }
    }
    bytes
}

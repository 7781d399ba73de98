//! Copies of what a replica's parties have revoked or cancelled, for as long as the archive lacks that.
//!
//! `retractions/REPLICA-OFFSET-HASH.vVERSION.copy` has some, of which the latest is at that offset. The empty object
//! `retractions/REPLICA-OFFSET` is the *start*: the replica has stored or will store each one after that offset.
//!
//! **Invariant:** no copy that is later than the start is deleted.

use base::version::Version;
use futures::stream::iter;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use stream::Timestamp;

use crate::{BackupError, BackupStore, names};

const FOLDER: &str = "retractions";
const REQUESTS_AT_ONCE: usize = 16;

/// What the object store has of one replica's.
pub struct RetractionCopies {
    /// `None` if the store has no start. It is later than the start if a copy is damaged.
    pub whole_after: Option<Timestamp>,
    pub copies: Vec<Vec<u8>>,
}

type Objects = Vec<(Timestamp, Path)>;

impl BackupStore {
    /// It calls `on_read` for each copy that the store has answered for.
    pub async fn read_retractions(
        &self,
        on_read: impl Fn(),
    ) -> Result<RetractionCopies, BackupError> {
        self.check_version().await?;
        let (starts, copies) = self.list_retractions().await?;
        let read = |(at, path): (Timestamp, Path)| async move {
            let ciphertext = self.read(&path, None).await?.ok();
            Ok::<_, BackupError>((at, names::version_of(path.as_ref()).zip(ciphertext)))
        };
        let read = iter(copies).map(read).buffered(REQUESTS_AT_ONCE).inspect_ok(|_| on_read());
        let read = read.try_collect::<Vec<_>>().await?;
        let (mut whole_after, mut copies) = (starts.iter().map(|it| it.0).max(), Vec::new());
        for (at, stored) in read {
            let mut keys = std::iter::once(&self.key).chain(&self.other_keys);
            let copy = stored.and_then(|(version, ciphertext)| {
                let context = self.retraction_context(version, at);
                keys.find_map(|key| key.decrypt(&context, &ciphertext).ok())
            });
            match copy {
                Some(copy) => copies.push(copy),
                None => whole_after = whole_after.map(|start| start.max(at)),
            }
        }
        Ok(RetractionCopies { whole_after, copies })
    }

    /// `latest` is the offset of the latest retraction in the `copy`.
    pub async fn put_retractions(&self, latest: Timestamp, copy: &[u8]) -> Result<(), BackupError> {
        let version = self.protocol.version();
        let ciphertext = self.key.encrypt(&self.retraction_context(version, latest), copy);
        let hash = blake3::hash(&ciphertext);
        let name = format!("{}-{}-{:.16}.v{version}.copy", self.replica, latest.0, hash.to_hex());
        self.check_label().await?;
        self.objects.put(&self.folder(FOLDER).join(name), ciphertext.into()).await?;
        Ok(self.check_label().await?)
    }

    pub async fn start_retractions_after(&self, start: Timestamp) -> Result<(), BackupError> {
        let name = format!("{}-{}", self.replica, start.0);
        Ok(self.touch(&self.folder(FOLDER).join(name)).await?)
    }

    /// Deletes the copies up to `through`, and returns how many are left. `None` if the start has gone,
    /// as when the store has been replaced.
    pub async fn prune_retractions(
        &self,
        through: Timestamp,
    ) -> Result<Option<usize>, BackupError> {
        let (starts, mut copies) = self.list_retractions().await?;
        let Some(start) = starts.iter().map(|it| it.0).max() else { return Ok(None) };
        let old = Vec::from_iter(copies.extract_if(.., |it| it.0 <= through));
        let next_start = old.iter().map(|it| it.0).fold(start, Timestamp::max);
        if next_start > start {
            self.start_retractions_after(next_start).await?;
        }
        let needless = Vec::from_iter(
            old.into_iter().chain(starts.into_iter().filter(|it| it.0 < next_start)),
        );
        let remove = |(_, path): (Timestamp, Path)| async move { self.remove(&path).await };
        iter(needless).map(remove).buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
        Ok(Some(copies.len()))
    }

    /// This replica's starts, and its copies.
    async fn list_retractions(&self) -> Result<(Objects, Objects), BackupError> {
        self.check().await?;
        let (paths, prefix) = (self.paths_in(FOLDER).await?, format!("{}-", self.replica));
        self.check_label().await?;
        let own = paths.into_iter().filter_map(|path| {
            let offset = path.filename()?.strip_prefix(&prefix)?.split('-').next()?.parse().ok()?;
            Some((Timestamp(offset), path))
        });
        Ok(own.partition(|(_, path)| path.extension().is_none()))
    }

    fn retraction_context(&self, version: Version, latest: Timestamp) -> Vec<u8> {
        let context = (FOLDER, self.member, self.replica, latest);
        version.marked(&postcard::to_stdvec(&context).expect("a name is plain data"))
    }
}

//! Key rotation for the archive: each record is authenticated again, in its place, while no replica runs.
//!
//! **Invariant.** A record is authentic under the new key only if it was under the old. Each object is
//! replaced whole, and one that is done is left alone, so a run that was cut short can be repeated.

use std::ops::Range;

use base::version::Version;
use bytes::Bytes;
use futures::stream::iter;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use shell::objects::{self, Guard};
use stream::Timestamp;

use super::ends::ENDS;
use super::kept::KEPT;
use super::key::{Key, Place};
use super::layout::Directory;
use super::notes::HEADS;
use super::pruning::{GAPS, PRUNED};
use super::registries::REGISTRIES;
use super::{Error, SEGMENTS, UPLOADS_IN_FLIGHT};
use crate::checked;
use crate::entry::Base;

/// Every folder whose records a replica reads.
const FOLDERS: [&str; 7] = [SEGMENTS, KEPT, PRUNED, GAPS, REGISTRIES, ENDS, HEADS];

#[derive(Debug, Default)]
pub struct Rekeyed {
    pub objects: usize,
    /// Those with a record that was authentic under neither key. It stays damaged.
    pub damaged: Vec<String>,
}

pub async fn rekey(
    store: &dyn ObjectStore,
    ledger: &str,
    old: &Key,
    new: &Key,
) -> Result<Rekeyed, String> {
    let rekeying = async {
        let (guard, mut rekeyed) = (Guard::new(ledger, "", 0), Rekeyed::default());
        let serial = guard.serial(store).await?;
        for folder in FOLDERS {
            let mut listed: Vec<_> = store.list(Some(&folder.into())).try_collect().await?;
            // The empty marker of a folder is listed without its last slash, under which name no read finds it.
            listed.retain(|it| it.location.as_ref() != folder);
            let each = iter(listed).map(async |ObjectMeta { location: path, size, .. }| {
                let before = match objects::read(store, &path, None).await? {
                    Some(found) => found.bytes,
                    None if size == 0 => return Ok(None),
                    None => return Err(Error::Missing(path)),
                };
                let mut object = Object { old, new, bytes: before.to_vec(), is_damaged: false };
                object.rekey(folder, &path)?;
                if object.bytes != before {
                    store.put(&path, object.bytes.into()).await?;
                }
                Ok::<_, Error>(object.is_damaged.then(|| path.to_string()))
            });
            let damaged: Vec<_> = each.buffered(UPLOADS_IN_FLIGHT).try_collect().await?;
            rekeyed.objects += damaged.len();
            rekeyed.damaged.extend(damaged.into_iter().flatten());
            // An empty mount point has no objects either.
            guard.check_unchanged(store, serial).await?;
        }
        Ok(rekeyed)
    };
    rekeying.await.map_err(|error: Error| error.to_string())
}

struct Object<'a> {
    old: &'a Key,
    new: &'a Key,
    bytes: Vec<u8>,
    is_damaged: bool,
}

impl Object<'_> {
    fn rekey(&mut self, folder: &str, path: &Path) -> Result<(), Error> {
        let length = checked::record_bytes(&self.bytes).unwrap_or(0);
        let first = self.record(Place::start_of(path), 0..length, folder == ENDS)?;
        let directory = first.filter(|_| folder == SEGMENTS);
        let Some(directory) = directory.and_then(|it| postcard::from_bytes::<Directory>(&it).ok())
        else {
            return Ok(());
        };
        let shares = directory.shares.values().map(|share| &share.batches);
        for range in directory.commons.values().chain(shares) {
            let place = Place { object: path, section: Some((directory.through, range.start)) };
            let absolute = |offset: u64| length.saturating_add(offset as usize);
            self.record(place, absolute(range.start)..absolute(range.end), false)?;
        }
        Ok(())
    }

    /// Returns its value, if it is authentic under either key.
    fn record(
        &mut self,
        place: Place,
        range: Range<usize>,
        is_end: bool,
    ) -> Result<Option<Bytes>, Error> {
        let bytes = Bytes::copy_from_slice(self.bytes.get(range.clone()).unwrap_or_default());
        let taken = match self.new.take_bytes(bytes.clone(), place) {
            Err(Error::OtherKey { .. }) => self.old.take_bytes(bytes, place)?,
            done => {
                let value = done?.map(|(_, value)| value);
                self.is_damaged |= value.is_none();
                return Ok(value);
            }
        };
        // A record keeps its version, since its value is not encoded again.
        let (version, value) = taken.unzip();
        let version = version.unwrap_or(Version::OLDEST);
        let value = value.and_then(|it| if is_end { self.masked_again(&it) } else { Some(it) });
        let mut record = Vec::new();
        match &value {
            Some(value) => self.new.writing(version).put_bytes(&mut record, place, value),
            // Under the old key's number it would stop the replicas, where it should count as damage.
            None => checked::put(&mut record, &[&version.mark()]),
        }
        self.is_damaged |= value.is_none();
        record.resize(range.len(), 0);
        self.bytes[range].copy_from_slice(&record);
        Ok(value)
    }

    fn masked_again(&self, end: &[u8]) -> Option<Bytes> {
        let mut end: (Base, Timestamp) = postcard::from_bytes(end).ok()?;
        for key in [self.old, self.new] {
            key.mask(&mut end.0.checkpoint.stamp.key);
        }
        Some(postcard::to_stdvec(&end).expect("our records serialise").into())
    }
}

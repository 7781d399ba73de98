//! Tables as objects. A part is encrypted page by page, so that one block can be fetched without the rest.

use std::ops::Range;

use base::version::Feature;
use envelope::SymmetricKey;
use futures::stream::iter;
use futures::{StreamExt, TryStreamExt};
use object_store::{Error, ObjectStoreExt};
use store::StoreError;
use store::lsm::{Remote, Table, TableRange};

use crate::legacy::v4;
use crate::names::{Hash, Listing, PartName};
use crate::{BackupError, BackupStore, Damage, progress};

const RANGES_AT_ONCE: usize = 32;
const PAGE_BYTES: usize = 4096;
const SEALED_PAGE_BYTES: usize = PAGE_BYTES + SymmetricKey::OVERHEAD_BYTES;

/// An object, and what it should hold.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub name: PartName,
    pub contents: Contents<'a>,
}

#[derive(Clone, Copy)]
pub enum Contents<'a> {
    Table(&'a Table),
    /// The hash in its name fixes every byte.
    Index {
        bytes: u64,
    },
}

impl Part<'_> {
    /// Its size before it is encrypted.
    pub fn bytes(self) -> u64 {
        match self.contents {
            Contents::Table(table) => table.bytes(),
            Contents::Index { bytes } => bytes,
        }
    }
}

fn sealed_bytes(bytes: u64) -> u64 {
    bytes.saturating_add(bytes.div_ceil(PAGE_BYTES as u64) * SymmetricKey::OVERHEAD_BYTES as u64)
}

impl BackupStore {
    /// The hash in the name of each part that holds this table.
    pub(crate) fn hash_of(&self, table: &Table) -> Hash {
        self.keyed(&table.hash())
    }

    pub(crate) fn hash_of_index(&self, index: &[u8]) -> Hash {
        self.keyed(&blake3::derive_key("harbourline backup index", index))
    }

    fn keyed(&self, digest: &[u8]) -> Hash {
        *self.naming_key.fingerprint(digest).first_chunk().expect("it has 32 bytes")
    }

    /// Whether each upload gets a name of its own. The builds of format 4 could not find such a part.
    pub(crate) fn has_unique_names(&self) -> bool {
        self.protocol.allows(Feature::UniquePartNames)
    }

    /// A name for a new upload of the contents with this hash.
    pub(crate) fn new_part(&self, hash: Hash) -> PartName {
        let (replica, version) = (self.replica, self.protocol.version());
        match self.has_unique_names() {
            true => PartName { replica, hash, version, suffix: Some(self.nonce()) },
            false => v4::part_name(replica, hash),
        }
    }

    /// Whether the listing has the part, at its full size.
    pub(crate) fn find(&self, listing: &Listing, part: Part) -> Result<(), Damage> {
        match listing.parts.get(&part.name) {
            None => Err(Damage::Missing(self.path(part.name.to_path()).into())),
            Some(bytes) if *bytes == sealed_bytes(part.bytes()) => Ok(()),
            Some(_) => Err(self.altered(part.name.to_path())),
        }
    }

    pub(crate) async fn put_part(&self, name: PartName, file: &[u8]) -> Result<(), Error> {
        let mut sealed = Vec::with_capacity(sealed_bytes(file.len() as u64) as usize);
        for (page, number) in file.chunks(PAGE_BYTES).zip(0..) {
            sealed.extend_from_slice(&self.key.encrypt(&self.page_context(name, number), page));
        }
        self.check_label().await?;
        self.objects.put(&self.path(name.to_path()), sealed.into()).await.map(drop)
    }

    /// The contents of this very object, checked in full. The outer error says nothing about the part.
    pub(crate) async fn get_part(
        &self,
        Part { name, contents }: Part<'_>,
    ) -> Result<Result<Vec<u8>, Damage>, BackupError> {
        let checked = |file: Vec<u8>| {
            let is_intact = match contents {
                Contents::Table(table) => table.is_intact(&file),
                Contents::Index { .. } => self.hash_of_index(&file) == name.hash,
            };
            is_intact.then_some(file).ok_or_else(|| self.altered(name.to_path()))
        };
        Ok(self.open_part(name, None).await?.and_then(checked))
    }

    /// The same, from [any copy](Self::read_any_copy).
    pub(crate) async fn get_any_copy(
        &self,
        part: Part<'_>,
    ) -> Result<Result<Vec<u8>, Damage>, BackupError> {
        self.read_any_copy(part.name, |name| self.get_part(Part { name, ..part })).await
    }

    /// Reads the part, or else another upload of the same contents. A table that has been stored again has
    /// a new name, and so still mends the catalogs that have the old one.
    async fn read_any_copy<
        Reading: Future<Output = Result<Result<Vec<u8>, Damage>, BackupError>>,
    >(
        &self,
        name: PartName,
        read: impl Fn(PartName) -> Reading,
    ) -> Result<Result<Vec<u8>, Damage>, BackupError> {
        let mut outcome = read(name).await;
        if matches!(outcome, Ok(Err(_)) | Err(BackupError::Unreadable(_))) {
            let copies =
                Vec::from_iter(self.list().await?.copies_of(name).filter(|it| *it != name));
            for copy in copies {
                match read(copy).await {
                    Ok(Err(_)) => {}
                    unreadable @ Err(BackupError::Unreadable(_)) => outcome = unreadable,
                    done => return done,
                }
            }
        }
        outcome
    }

    /// What a [`Remote`] returns, for a store that is being restored from this backup store.
    pub async fn fetch(
        &self,
        origin: &[u8],
        ranges: &[TableRange],
    ) -> Result<Vec<Vec<u8>>, StoreError> {
        let fetched = async {
            let locations = self.locations(progress::read_label(origin)?).await?;
            let locations = self.or_store_damaged(locations).await?;
            let requests = Vec::from_iter(
                ranges
                    .iter()
                    .map(|(table, range)| self.fetch_one(locations.of(self, table), range)),
            );
            iter(requests).buffered(RANGES_AT_ONCE).try_collect().await
        };
        fetched.await.map_err(|error| match error {
            BackupError::Store(error) => error,
            away => StoreError::NotRestored(away.to_string()),
        })
    }

    async fn fetch_one(&self, part: Part<'_>, range: &Range<u64>) -> Result<Vec<u8>, BackupError> {
        let read = |name: PartName| async move {
            let pages = range.start / PAGE_BYTES as u64..range.end.div_ceil(PAGE_BYTES as u64);
            let skipped = (range.start % PAGE_BYTES as u64) as usize;
            Ok(self.open_part(name, Some(pages)).await?.and_then(|pages| {
                let bytes = pages.get(skipped..skipped + (range.end - range.start) as usize);
                bytes.map(<[u8]>::to_vec).ok_or_else(|| self.altered(name.to_path()))
            }))
        };
        self.or_store_damaged(self.read_any_copy(part.name, read).await?).await
    }

    /// For a store that cannot do without the object.
    pub(crate) async fn or_store_damaged<T>(
        &self,
        found: Result<T, Damage>,
    ) -> Result<T, BackupError> {
        if found.is_err() {
            // A share that is not mounted lacks every object.
            self.check().await?;
        }
        Ok(found.map_err(|damage| StoreError::Damaged(damage.to_string()))?)
    }

    /// Decrypts these pages, or all. Any of the member's keys will do, since a catalog has the hashes.
    pub(crate) async fn open_part(
        &self,
        name: PartName,
        pages: Option<Range<u64>>,
    ) -> Result<Result<Vec<u8>, Damage>, BackupError> {
        let (path, first) = (self.path(name.to_path()), pages.as_ref().map_or(0, |it| it.start));
        let range =
            pages.map(|it| it.start * SEALED_PAGE_BYTES as u64..it.end * SEALED_PAGE_BYTES as u64);
        let sealed = match self.read(&path, range).await? {
            Ok(sealed) => sealed,
            Err(damage) => return Ok(Err(damage)),
        };
        let open = |key: &SymmetricKey| {
            let mut plain = Vec::new();
            for (page, number) in sealed.chunks(SEALED_PAGE_BYTES).zip(first..) {
                let page = key.decrypt(&self.page_context(name, number), page).ok()?;
                plain.reserve(sealed.len() - plain.len());
                plain.extend_from_slice(&page);
            }
            Some(plain)
        };
        let mut keys = std::iter::once(&self.key).chain(&self.other_keys);
        Ok(keys.find_map(open).ok_or_else(|| self.altered(name.to_path())))
    }

    fn page_context(&self, name: PartName, page: u64) -> Vec<u8> {
        let context = ("part", self.member, name.replica, name.hash, page);
        name.version.marked(&postcard::to_stdvec(&context).expect("a name is plain data"))
    }
}

/// For an object store that needs no runtime, such as one in memory.
pub struct Inline(pub BackupStore);

impl Remote for Inline {
    fn read(&self, origin: &[u8], ranges: &[TableRange]) -> Result<Vec<Vec<u8>>, StoreError> {
        futures::executor::block_on(self.0.fetch(origin, ranges))
    }
}

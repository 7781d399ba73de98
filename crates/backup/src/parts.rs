//! Tables as objects. A part is encrypted page by page, so that one block can be fetched without the rest.

use std::ops::Range;

use envelope::SymmetricKey;
use futures::{StreamExt, TryStreamExt, stream::iter};
use object_store::{Error, ObjectStoreExt};
use shell::version::Version;
use store::StoreError;
use store::lsm::{Remote, Table, TableRange};

use crate::names::PartName;
use crate::{BackupError, Damage, Vault, progress};

/// The format that last changed a part. A later catalog names the same parts, so an upgrade stores none again.
const VERSION: Version = Version(4);
const RANGES_AT_ONCE: usize = 32;
const PAGE_BYTES: usize = 4096;
const SEALED_PAGE_BYTES: usize = PAGE_BYTES + SymmetricKey::OVERHEAD_BYTES;

/// The size of the object that holds it.
pub fn sealed_bytes(table: &Table) -> u64 {
    table.bytes() + table.bytes().div_ceil(PAGE_BYTES as u64) * SymmetricKey::OVERHEAD_BYTES as u64
}

impl Vault {
    pub(crate) fn part(&self, replica: u8, table: &Table) -> PartName {
        let hash = self.naming_key.fingerprint(&table.hash());
        PartName { replica, hash: *hash.first_chunk().expect("it has 32 bytes"), version: VERSION }
    }

    pub(crate) async fn put_part(&self, table: &Table, file: &[u8]) -> Result<(), Error> {
        let name = self.part(self.replica, table);
        let mut sealed = Vec::with_capacity(sealed_bytes(table) as usize);
        for (page, number) in file.chunks(PAGE_BYTES).zip(0..) {
            sealed.extend_from_slice(&self.key.encrypt(&self.page_context(name, number), page));
        }
        self.check_label().await?;
        self.objects.put(&self.path(name.to_path()), sealed.into()).await.map(drop)
    }

    /// The table's file, checked in full. The outer error says nothing about the part.
    pub(crate) async fn get_part(
        &self,
        replica: u8,
        table: &Table,
    ) -> Result<Result<Vec<u8>, Damage>, BackupError> {
        let name = self.part(replica, table);
        let checked = |file: Vec<u8>| {
            table.is_intact(&file).then_some(file).ok_or_else(|| self.altered(name.to_path()))
        };
        Ok(self.open_part(name, None).await?.and_then(checked))
    }

    /// What a [`Remote`] returns, for a store that is being restored from this vault.
    pub async fn fetch(
        &self,
        origin: &[u8],
        ranges: &[TableRange],
    ) -> Result<Vec<Vec<u8>>, StoreError> {
        let requests =
            ranges.iter().map(|(table, range)| self.fetch_one(origin, table, range.clone()));
        iter(Vec::from_iter(requests)).buffered(RANGES_AT_ONCE).try_collect().await
    }

    async fn fetch_one(
        &self,
        origin: &[u8],
        table: &Table,
        range: Range<u64>,
    ) -> Result<Vec<u8>, StoreError> {
        let name = self.part(progress::read_label(origin)?.replica, table);
        let pages = range.start / PAGE_BYTES as u64..range.end.div_ceil(PAGE_BYTES as u64);
        let skipped = (range.start % PAGE_BYTES as u64) as usize;
        let fetched = async {
            let pages = self.open_part(name, Some(pages)).await?;
            let bytes = pages.and_then(|pages| {
                let bytes = pages.get(skipped..skipped + (range.end - range.start) as usize);
                bytes.map(<[u8]>::to_vec).ok_or_else(|| self.altered(name.to_path()))
            });
            self.or_store_damaged(bytes).await
        };
        fetched.await.map_err(|error| match error {
            BackupError::Store(error) => error,
            away => StoreError::NotRestored(away.to_string()),
        })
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
pub struct Inline(pub Vault);

impl Remote for Inline {
    fn read(&self, origin: &[u8], ranges: &[TableRange]) -> Result<Vec<Vec<u8>>, StoreError> {
        futures::executor::block_on(self.0.fetch(origin, ranges))
    }
}

//! One member's backups in an object store, and the keys to them. `parts.rs` has the tables.

use std::ops::Range;
use std::sync::Arc;

use base::version::{Frozen, Protocol};
use bytes::Bytes;
use envelope::{Keychain, Purpose, SecretKeys, SymmetricKey};
use futures::future::try_join_all;
use futures::stream::iter;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt};
use rand::TryRng;
use rand::rngs::SysRng;
use shell::objects::{self, Guard};
use stream::{Abandoned, MemberId, Timestamp};

use crate::catalog::{Catalog, LocationCache, Needs};
use crate::claims::Claim;
use crate::legacy::v4;
use crate::names::{self, Hash, Listing, Name, Nonce, PARTS, PartName, Voucher};
use crate::{BackupError, if_readable, progress};

const KEY: Purpose = "harbourline backup";
const UNVOUCHED: &str = "BACKUP_UNVOUCHED";
const NAMING_KEY: Purpose = "harbourline backup names";
const VOUCHER_KEY: Purpose = "harbourline backup vouchers";
/// Of the keys that await their announcement, the newest this many vouch for each backup.
const MOST_NEXT_KEYS: usize = 4;
const PROBES_AT_ONCE: usize = 16;
const CODE: &str = "BACKUP_DAMAGED";

/// Something that was stored, and that the object store does not have as it was written. It is
/// known only from an answer of the store, and never from a request that has failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("{CODE}: the object {0} is missing")]
    Missing(String),
    #[error("{CODE}: the object {0} has changed, or was made with another seed")]
    Altered(String),
    #[error("{CODE}: no backup reaches {0}")]
    NoneReaches(Timestamp),
    #[error(
        "{CODE}: the catalog of this replica's anchor is missing; its offset is from {0} to {1}"
    )]
    AnchorMissing(Timestamp, Timestamp),
    #[error(
        "{UNVOUCHED}: the only backups are under retired keys, which a thief may have; name \
         one that you trust as `vouch_for` in node.toml"
    )]
    Unvouched,
}

/// Members may share an object store: each keeps to its own folder.
#[derive(Clone)]
pub struct BackupStore {
    pub(crate) objects: Arc<dyn ObjectStore>,
    pub(crate) member: MemberId,
    pub(crate) replica: u8,
    /// With one, it deletes nothing while there is a later one.
    pub(crate) claim: Option<Claim>,
    /// It outlasts rotations, so that a table keeps its name.
    pub(crate) naming_key: SymmetricKey,
    pub(crate) key: SymmetricKey,
    /// A part may be older than a rotation.
    pub(crate) other_keys: Vec<SymmetricKey>,
    /// Of `key`.
    pub(crate) key_epoch: u32,
    /// For the vouchers of the announced keys.
    voucher_key: SymmetricKey,
    next_keys: Arc<dyn Fn() -> Vec<SecretKeys> + Send + Sync>,
    /// Those that are kept with the keys, and not in the object store.
    kept_vouchers: Vec<Voucher>,
    /// The backup that this replica made last, by a record that is kept with the keys.
    last_made: Option<Name>,
    keeps_record: bool,
    is_vouched_for: Arc<dyn Fn(&str) -> bool + Send + Sync>,
    /// A node always has one. A tool that only reads can do without.
    guard: Option<Arc<Guard>>,
    pub(crate) abandoned: Vec<Abandoned>,
    draw: Arc<dyn Fn() -> u64 + Send + Sync>,
    pub(crate) location_cache: Arc<LocationCache>,
    /// It writes only what this allows, and reads every object by the version in its name.
    pub(crate) protocol: Protocol,
}

impl BackupStore {
    /// Every replica of a member must have a number of its own. It reads the others' backups too.
    /// `keys` are the first that the member ever had.
    pub fn new(
        objects: Arc<dyn ObjectStore>,
        member: MemberId,
        replica: u8,
        keys: &SecretKeys,
    ) -> Self {
        Self {
            objects,
            member,
            replica,
            claim: None,
            naming_key: keys.own_key(NAMING_KEY),
            key: keys.own_key(KEY),
            other_keys: Vec::new(),
            key_epoch: 0,
            voucher_key: keys.own_key(VOUCHER_KEY),
            next_keys: Arc::new(Vec::new),
            kept_vouchers: Vec::new(),
            last_made: None,
            keeps_record: true,
            is_vouched_for: Arc::new(|_| false),
            abandoned: Vec::new(),
            guard: None,
            draw: Arc::new(|| SysRng.try_next_u64().expect("the system has random numbers")),
            location_cache: Arc::default(),
            protocol: Protocol::default(),
        }
    }

    /// Refuses any store that is not `ledger`'s own, or that is an older copy of it.
    pub fn guarded(self, ledger: &str) -> Self {
        let guard = Guard::new(ledger, &self.member.to_string(), self.replica);
        Self { guard: Some(Arc::new(guard)), ..self }
    }

    /// A writer then stores only what the builds of that protocol can restore.
    pub fn under(self, protocol: Protocol) -> Self {
        Self { protocol, ..self }
    }

    /// For a simulation: the numbers that make each upload's name its own then come from `draw`, and not
    /// from the system. They must not repeat, whatever happens to the disk.
    pub fn drawing_from(self, draw: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self { draw: Arc::new(draw), ..self }
    }

    pub(crate) fn nonce(&self) -> Nonce {
        (self.draw)().to_be_bytes()
    }

    /// A restore then passes over every backup of those histories, and a writer deletes its own.
    pub fn without(self, abandoned: &[Abandoned]) -> Self {
        Self { abandoned: abandoned.to_vec(), ..self }
    }

    /// Whether the backup is at an offset that an abandoned history may have used too. It stays, but nothing relies on it.
    pub(crate) fn doubts(&self, backup: &Name) -> bool {
        self.abandoned.iter().any(|range| range.doubts(backup.offset))
    }

    /// Reads with any of the member's keys, and writes with those that the registry announces, which
    /// all of its replicas must have. `key_epoch` is how many others it has announced before them.
    pub fn with_keys(self, all: &Keychain, announced: &SecretKeys, key_epoch: u32) -> Self {
        let others = all.iter().rev().filter(|it| it.public() != announced.public());
        let other_keys = others.map(|it| it.own_key(KEY)).collect();
        let voucher_key = announced.own_key(VOUCHER_KEY);
        Self { key: announced.own_key(KEY), other_keys, key_epoch, voucher_key, ..self }
    }

    /// A writer then vouches for its backups with the keys that have yet to be announced, which `next` gives newest first.
    /// It asks only once the store's label names the backup. Whoever adds keys later reads that label, and vouches for it.
    pub fn with_next_keys(
        self,
        next: impl Fn() -> Vec<SecretKeys> + Send + Sync + 'static,
    ) -> Self {
        Self { next_keys: Arc::new(next), ..self }
    }

    /// A restore then also counts these `lines`, each of which [`voucher_for_last_backup`] has made.
    pub fn with_vouchers(self, lines: &str) -> Self {
        Self { kept_vouchers: lines.lines().filter_map(Voucher::from_path).collect(), ..self }
    }

    /// A store that is restored from the backup which this `record` names counts as having made it. It must
    /// come from [`record_of_last_backup`], and be kept where a thief with a copy of the keys cannot write.
    pub fn having_made(self, record: &str) -> Self {
        Self { last_made: Name::from_path(record.trim()), ..self }
    }

    /// For a replica that has nowhere to keep that record.
    pub fn without_record(self) -> Self {
        Self { keeps_record: false, ..self }
    }

    /// The label of a store that is restored from this backup, whose catalog names those `earlier`.
    ///
    /// The store *adopts* them all, and so counts as having made them, if its record leads to this one. So it does
    /// where no record could: nothing tells that from a forgery, and it has become the replica's books either way.
    pub(crate) async fn label_for(
        &self,
        backup: Name,
        mut earlier: Vec<Name>,
    ) -> Result<Vec<u8>, BackupError> {
        let mut recorded = Vec::from_iter(self.last_made);
        if let Some(last) = self.last_made.filter(|it| *it != backup)
            && let Some(Ok(catalog)) = if_readable(self.catalog(&last).await)?
        {
            recorded.extend(catalog.earlier);
        }
        if self.keeps_record && backup.replica == self.replica && !recorded.contains(&backup) {
            return Ok(progress::label(backup));
        }
        recorded.retain(|it| it.offset <= backup.offset && *it != backup && !earlier.contains(it));
        earlier.extend(recorded);
        earlier.sort_by_key(|it| it.offset);
        Ok(progress::label_as_made(backup, &earlier))
    }

    pub(crate) fn vouchers_for(&self, tip: &Name) -> Vec<Voucher> {
        let keys = (self.next_keys)().into_iter().take(MOST_NEXT_KEYS);
        keys.map(|it| voucher(&it.own_key(VOUCHER_KEY), tip)).collect()
    }

    /// From the announced keys.
    pub(crate) fn voucher_for(&self, catalog: &Name) -> Voucher {
        voucher(&self.voucher_key, catalog)
    }

    /// Lets a restore end at a backup under retired keys, if the operator trusts the object of that name.
    pub fn vouching_for(self, trusts: impl Fn(&str) -> bool + Send + Sync + 'static) -> Self {
        Self { is_vouched_for: Arc::new(trusts), ..self }
    }

    /// Whether this catalog may be restored. It holds its tables' hashes, and so vouches for them.
    pub(crate) fn trusts(&self, tip: &Name, vouchers: &[Voucher]) -> bool {
        let voucher = self.voucher_for(tip);
        tip.key_epoch == self.key_epoch
            || vouchers.contains(&voucher)
            || self.kept_vouchers.contains(&voucher)
            || (self.is_vouched_for)(&tip.to_path())
    }

    /// For an audit: the plaintext of each of this replica's objects, whether or not a restore needs it.
    pub async fn for_each_object(
        &self,
        mut visit: impl FnMut(Result<Vec<u8>, Damage>),
    ) -> Result<(), BackupError> {
        // What is missing has been replaced meanwhile.
        let mut visit = |found| {
            if !matches!(found, Err(Damage::Missing(_))) {
                visit(found);
            }
        };
        let Listing { catalogs, parts, .. } = self.list().await?;
        for (name, _) in catalogs.iter().filter(|(name, _)| name.replica == self.replica) {
            visit(self.open(name).await?);
        }
        for name in parts.into_keys().filter(|name| name.replica == self.replica) {
            visit(self.open_part(name, None).await?);
        }
        Ok(())
    }

    /// Fails if any of the member's objects has another version, whatever the store's label says.
    pub async fn check_version(&self) -> Result<(), BackupError> {
        self.catalogs().await.map(drop)
    }

    /// Whether the ledger's own store has any catalog of this member's, trusted or not.
    pub async fn has_backups(&self) -> Result<bool, BackupError> {
        self.check().await?;
        let catalogs = self.catalogs().await?;
        self.check_label().await?;
        Ok(!catalogs.is_empty())
    }

    pub(crate) async fn catalogs(&self) -> Result<Vec<Name>, BackupError> {
        Ok(self.list_without_parts().await?.catalogs.into_iter().map(|(name, _)| name).collect())
    }

    /// It takes no longer for a larger store.
    pub(crate) async fn list_without_parts(&self) -> Result<Listing, BackupError> {
        let (mut folders, mut objects) = (vec![self.folder("")], Vec::new());
        while !folders.is_empty() {
            let list = |folder| self.objects.list_with_delimiter(Some(folder));
            let listed = try_join_all(folders.iter().map(list)).await?;
            folders.clear();
            for found in listed {
                let within = found.common_prefixes.into_iter();
                folders.extend(within.filter(|folder| folder.filename() != Some(PARTS)));
                objects.extend(found.objects);
            }
        }
        self.sort_out(objects)
    }

    pub(crate) async fn list(&self) -> Result<Listing, BackupError> {
        self.sort_out(self.objects.list(Some(&self.folder(""))).try_collect().await?)
    }

    /// Objects with other names are none of ours, and are left alone.
    fn sort_out(&self, objects: Vec<ObjectMeta>) -> Result<Listing, BackupError> {
        let (folder, mut listing) = (format!("{}/", self.member), Listing::default());
        for object in objects {
            let Some(path) = object.location.as_ref().strip_prefix(&folder) else { continue };
            if let Some(version) = names::version_of(path) {
                version.check(format_args!("a backup in {folder}"))?;
            }
            if let Some(name) = Name::from_path(path) {
                match self.abandoned.iter().any(|range| range.contains(name.offset)) {
                    true => listing.abandoned.push(name),
                    false => listing.catalogs.push((name, object.size)),
                }
            } else if let Some(voucher) = Voucher::from_path(path) {
                listing.vouchers.push(voucher);
            } else if let Some(name) = PartName::from_path(path) {
                listing.parts.insert(name, object.size);
            }
        }
        Ok(listing)
    }

    /// Adds a catalog, and makes sure that the ledger's own store has both it and the objects `needed`.
    pub(crate) async fn put(
        &self,
        offset: Timestamp,
        catalog: &Catalog,
        needed: Vec<String>,
    ) -> Result<Result<Name, Damage>, BackupError> {
        // A store that has yet to read an upgrade again may already have parts from after it.
        let version = self.protocol.version().max(catalog.least_version());
        let (replica, key_epoch) = (self.replica, self.key_epoch);
        let name = Name { replica, offset, hash: Hash::default(), key_epoch, version };
        let catalog = v4::Catalog::encode(version, catalog);
        let ciphertext = self.key.encrypt(&self.context(&name), &catalog);
        let name = Name { hash: hash(&ciphertext), ..name };
        let (serial, path) = (self.check().await?, self.path(name.to_path()));
        // A store that has room for only one of the two must not end with a backup that a rotation would strand.
        for voucher in self.vouchers_for(&name) {
            self.touch(&self.path(voucher.to_path())).await?;
        }
        self.objects.put(&path, ciphertext.into()).await?;
        self.check_label().await?;
        let probe = |name| async { self.read(&self.path(name), Some(0..1)).await };
        let probes = iter(needed).map(probe).buffered(PROBES_AT_ONCE).try_collect::<Vec<_>>();
        if let Some(damage) = probes.await?.into_iter().find_map(Result::err) {
            self.check().await?;
            return Ok(Err(damage));
        }
        if let Some((guard, serial)) = self.guard.as_ref().zip(serial) {
            guard.confirm(&*self.objects, serial, offset.0, &[path]).await?;
        }
        Ok(Ok(name))
    }

    /// See [`Guard::check`].
    pub(crate) async fn check(&self) -> Result<Option<u64>, Error> {
        let Some(guard) = &self.guard else { return Ok(None) };
        guard.check(&*self.objects).await.map(Some)
    }

    /// See [`Guard::check_against`].
    pub(crate) async fn check_against(
        &self,
        written: Timestamp,
        reached: Timestamp,
    ) -> Result<(), Error> {
        let Some(guard) = &self.guard else { return Ok(()) };
        guard.check_against(&*self.objects, written.0, reached.0).await.map(drop)
    }

    /// One request, which does not tell an older copy from the current store.
    pub(crate) async fn check_label(&self) -> Result<(), Error> {
        let Some(guard) = &self.guard else { return Ok(()) };
        guard.serial(&*self.objects).await.map(drop)
    }

    /// An object, or as much of a range as it has. The outer error says nothing about the object. It is
    /// [`BackupError::Unreadable`] if two reads have failed while the store itself could be checked.
    pub(crate) async fn read(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> Result<Result<Bytes, Damage>, BackupError> {
        let mut read = objects::read(&*self.objects, path, range.clone()).await;
        if read.is_err() && self.guard.is_some() {
            self.check_label().await?;
            read = objects::read(&*self.objects, path, range).await;
        }
        match read {
            Ok(Some(content)) => Ok(Ok(content.bytes)),
            Ok(None) => Ok(Err(Damage::Missing(path.to_string()))),
            Err(unreadable) if self.check().await?.is_some() => Err(unreadable.into()),
            Err(away) => Err(BackupError::Objects(away.into())),
        }
    }

    pub(crate) fn folder(&self, name: &str) -> Path {
        format!("{}/{name}", self.member).into()
    }

    pub(crate) async fn paths_in(&self, folder: &str) -> Result<Vec<Path>, Error> {
        self.objects.list(Some(&self.folder(folder))).map_ok(|it| it.location).try_collect().await
    }

    /// Stores an object whose name says it all.
    pub(crate) async fn touch(&self, path: &Path) -> Result<(), Error> {
        self.objects.put(path, "".into()).await.map(drop)
    }

    /// A backup that is damaged or unreadable lets none of the log go.
    pub(crate) async fn needs(&self, name: &Name) -> Result<Needs, BackupError> {
        let catalog = if_readable(self.catalog(name).await)?.and_then(Result::ok);
        Ok(catalog.map(|it| it.needs).unwrap_or_default())
    }

    pub(crate) async fn catalog(
        &self,
        name: &Name,
    ) -> Result<Result<Catalog, Damage>, BackupError> {
        let decode = |plain: Vec<u8>| {
            v4::Catalog::decode(name.version, &plain).ok_or_else(|| self.altered(name.to_path()))
        };
        Ok(self.open(name).await?.and_then(decode))
    }

    pub(crate) async fn open(&self, name: &Name) -> Result<Result<Vec<u8>, Damage>, BackupError> {
        let ciphertext = match self.read(&self.path(name.to_path()), None).await? {
            Ok(ciphertext) => ciphertext,
            Err(damage) => return Ok(Err(damage)),
        };
        // A catalog that claims to be under the announced keys must be.
        let others = self.other_keys.iter().filter(|_| name.key_epoch != self.key_epoch);
        let mut keys = std::iter::once(&self.key).chain(others);
        let plain = keys.find_map(|key| key.decrypt(&self.context(name), &ciphertext).ok());
        Ok(plain
            .filter(|_| hash(&ciphertext) == name.hash)
            .ok_or_else(|| self.altered(name.to_path())))
    }

    pub(crate) async fn remove(&self, path: &Path) -> Result<(), Error> {
        self.check_claim().await?;
        match self.objects.delete(path).await {
            Err(Error::NotFound { .. }) => Ok(()),
            deleted => deleted,
        }
    }

    pub(crate) fn altered(&self, name: String) -> Damage {
        Damage::Altered(self.path(name).into())
    }

    /// The part that has this path.
    pub(crate) fn part_at(&self, path: &str) -> Option<PartName> {
        PartName::from_path(path.split_once('/')?.1)
    }

    pub(crate) fn path(&self, name: String) -> Path {
        format!("{}/{name}", self.member).into()
    }

    /// So a catalog that is renamed does not open.
    fn context(&self, name: &Name) -> Vec<u8> {
        let context = ("catalog", self.member, name.replica, name.offset);
        name.version.marked(&postcard::to_stdvec(&context).expect("a name is plain data"))
    }
}

/// Names the backup that the store with this `label` made last, for [`BackupStore::having_made`].
pub fn record_of_last_backup(label: &[u8]) -> Option<String> {
    progress::last_made(label).map(Name::to_path)
}

/// For whoever makes a member's `next` keys: a line with a voucher for the backup that the store with this `label` made last,
/// and one for each earlier backup of its own, which it needs if the later ones are given up with their history.
/// There is none for a backup that the store was restored from and that its record should name but does not, which may be a forgery.
pub fn voucher_for_last_backup(label: &[u8], next: &SecretKeys) -> Option<String> {
    let (made, key) = (progress::all_made(label), next.own_key(VOUCHER_KEY));
    let lines = Vec::from_iter(made.iter().map(|it| voucher(&key, it).to_path()));
    (!lines.is_empty()).then(|| lines.join("\n"))
}

fn voucher(key: &SymmetricKey, tip: &Name) -> Voucher {
    let tag = *key.fingerprint(tip.to_path().as_bytes()).first_chunk().expect("it has 32 bytes");
    Voucher { replica: tip.replica, offset: tip.offset, tag }
}

fn hash(ciphertext: &[u8]) -> Hash {
    let mut hash = Hash::default();
    blake3::Hasher::new().update(ciphertext).finalize_xof().fill(&mut hash);
    hash
}

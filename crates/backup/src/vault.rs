//! One member's pieces in an object store, and the key to them.

use std::sync::Arc;

use envelope::{Keychain, Purpose, SecretKeys, SymmetricKey};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use shell::objects::Guard;
use shell::version;
use stream::{Abandoned, MemberId, Timestamp};

use crate::chain::{self, Hash, Listing, NO_PARENT, Name, Piece};
use crate::{AbandonedHistories, BackupError};

const KEY: Purpose = "harbourline backup";
const UNVOUCHED: &str = "BACKUP_UNVOUCHED";
const CODE: &str = "BACKUP_DAMAGED";

/// Something that was stored, and that the object store does not have as it was written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("{CODE}: the object {0} is missing")]
    Missing(String),
    #[error("{CODE}: the object {0} has changed, or was made with another seed")]
    Altered(String),
    #[error("{CODE}: no backup reaches {0}")]
    NoneReaches(Timestamp),
    #[error(
        "{UNVOUCHED}: the only backups are under retired keys, which a thief may have; name \
         one that you trust as `vouch_for` in node.toml"
    )]
    Unvouched,
}

/// Members may share an object store: each keeps to its own folder.
#[derive(Clone)]
pub struct Vault {
    objects: Arc<dyn ObjectStore>,
    member: MemberId,
    pub(crate) replica: u8,
    key: SymmetricKey,
    /// A chain may be older than a rotation.
    other_keys: Vec<SymmetricKey>,
    /// Of `key`.
    pub(crate) key_epoch: u32,
    is_vouched_for: Arc<dyn Fn(&str) -> bool + Send + Sync>,
    /// A node always has one. A tool that only reads can do without.
    guard: Option<Arc<Guard>>,
    abandoned: Vec<Abandoned>,
}

impl Vault {
    /// Every replica of a member must have a number of its own. It reads the others' backups too.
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
            key: keys.own_key(KEY),
            other_keys: Vec::new(),
            key_epoch: 0,
            is_vouched_for: Arc::new(|_| false),
            abandoned: Vec::new(),
            guard: None,
        }
    }

    /// Refuses any store that is not `ledger`'s own, or that is an older copy of it.
    pub fn guarded(self, ledger: &str) -> Self {
        let guard = Guard::new(ledger, &self.member.to_string(), self.replica);
        Self { guard: Some(Arc::new(guard)), ..self }
    }

    /// For a restore, which then passes over every piece of those histories.
    pub fn without(self, abandoned: &AbandonedHistories) -> Self {
        Self { abandoned: abandoned.ranges().to_vec(), ..self }
    }

    /// Reads with any of the member's keys, and writes with those that the registry announces, which
    /// all of its replicas must have. `key_epoch` is how many others it has announced before them.
    pub fn with_keys(self, all: &Keychain, announced: &SecretKeys, key_epoch: u32) -> Self {
        let others = all.iter().rev().filter(|it| it.public() != announced.public());
        let other_keys = others.map(|it| it.own_key(KEY)).collect();
        Self { key: announced.own_key(KEY), other_keys, key_epoch, ..self }
    }

    /// Lets a restore end at a backup under retired keys, if the operator trusts the object of that name.
    pub fn vouching_for(self, trusts: impl Fn(&str) -> bool + Send + Sync + 'static) -> Self {
        Self { is_vouched_for: Arc::new(trusts), ..self }
    }

    /// Whether a restore may end at this piece. It names its parent's hash, and so vouches for its chain.
    pub(crate) fn trusts(&self, tip: &Name) -> bool {
        tip.key_epoch == self.key_epoch || (self.is_vouched_for)(&tip.to_path())
    }

    /// For an audit: the plaintext of each of this replica's pieces, whether or not a restore needs it.
    pub async fn for_each_piece(
        &self,
        mut visit: impl FnMut(Result<Vec<u8>, Damage>),
    ) -> Result<(), BackupError> {
        for name in self.list().await?.names().filter(|name| name.replica == self.replica) {
            match self.get(&name).await? {
                // The replica has made a better chain meanwhile.
                Err(Damage::Missing(_)) => {}
                piece => visit(piece),
            }
        }
        Ok(())
    }

    /// Fails if any of the member's pieces has another version, whatever the store's label says.
    pub async fn check_version(&self) -> Result<(), BackupError> {
        self.list().await.map(drop)
    }

    /// Objects with other names are none of ours, and are left alone.
    pub(crate) async fn list(&self) -> Result<Listing, BackupError> {
        let (folder, mut listing) = (format!("{}/", self.member), Listing::default());
        let mut objects = self.objects.list(Some(&folder.as_str().into()));
        while let Some(object) = objects.try_next().await? {
            let Some(path) = object.location.as_ref().strip_prefix(&folder) else { continue };
            if let Some(version) = chain::version_of(path) {
                version.check(format_args!("a backup in {folder}"))?;
            }
            if let Some(name) = Name::from_path(path)
                && !self.abandoned.iter().any(|range| range.contains(name.offset))
            {
                listing.insert(Piece { name, bytes: object.size });
            }
        }
        Ok(listing)
    }

    /// Adds a piece after `tip`, and makes sure that the ledger's own store has both.
    pub(crate) async fn put(
        &self,
        tip: Option<Name>,
        offset: Timestamp,
        is_backup: bool,
        rows: &[u8],
    ) -> Result<Piece, Error> {
        let parent = tip.map_or(NO_PARENT, |tip| tip.hash);
        let (replica, key_epoch) = (self.replica, self.key_epoch);
        let name = Name { replica, offset, hash: Hash::default(), parent, is_backup, key_epoch };
        let ciphertext = self.key.encrypt(&self.context(&name), rows);
        let piece = Piece {
            name: Name { hash: hash(&ciphertext), ..name },
            bytes: ciphertext.len() as u64,
        };
        let (serial, path) = (self.check().await?, self.path(&piece.name));
        self.objects.put(&path, ciphertext.into()).await?;
        if let Some((guard, serial)) = self.guard.as_ref().zip(serial) {
            let paths = Vec::from_iter(tip.iter().map(|tip| self.path(tip)).chain([path]));
            guard.confirm(&*self.objects, serial, offset.0, &paths).await?;
        }
        Ok(piece)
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

    pub(crate) async fn has(&self, name: &Name) -> Result<bool, Error> {
        match self.objects.get_range(&self.path(name), 0..1).await {
            Err(Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true),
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

    /// The outer error says nothing about the piece: the object store may only be away.
    pub(crate) async fn get(&self, name: &Name) -> Result<Result<Vec<u8>, Damage>, Error> {
        let path = self.path(name);
        let ciphertext = match self.objects.get(&path).await {
            Err(Error::NotFound { .. }) => return Ok(Err(Damage::Missing(path.into()))),
            found => found?.bytes().await?,
        };
        // A piece that claims to be under the announced keys must be.
        let others = self.other_keys.iter().filter(|_| name.key_epoch != self.key_epoch);
        let mut keys = std::iter::once(&self.key).chain(others);
        let rows = keys.find_map(|key| key.decrypt(&self.context(name), &ciphertext).ok());
        Ok(rows.filter(|_| hash(&ciphertext) == name.hash).ok_or_else(|| self.altered(name)))
    }

    pub(crate) async fn delete(&self, name: &Name) -> Result<(), Error> {
        self.remove(&self.path(name)).await
    }

    pub(crate) async fn remove(&self, path: &Path) -> Result<(), Error> {
        match self.objects.delete(path).await {
            Err(Error::NotFound { .. }) => Ok(()),
            deleted => deleted,
        }
    }

    pub(crate) fn altered(&self, name: &Name) -> Damage {
        Damage::Altered(self.path(name).into())
    }

    /// Of a piece that only its child speaks of.
    pub(crate) fn missing(&self, replica: u8, hash: Hash) -> Damage {
        Damage::Missing(format!("{}/replica-{replica}/*-{}-*", self.member, hex::encode(hash)))
    }

    fn path(&self, name: &Name) -> Path {
        format!("{}/{}", self.member, name.to_path()).into()
    }

    /// So a piece that is renamed, or moved to another chain, does not open.
    fn context(&self, name: &Name) -> Vec<u8> {
        let context = (self.member, name.replica, name.offset, name.parent, name.is_backup);
        version::marked(&postcard::to_stdvec(&context).expect("a name is plain data"))
    }
}

fn hash(ciphertext: &[u8]) -> Hash {
    let mut hash = Hash::default();
    blake3::Hasher::new().update(ciphertext).finalize_xof().fill(&mut hash);
    hash
}

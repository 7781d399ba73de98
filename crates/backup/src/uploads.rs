//! Which part holds each table, as far as one writer knows.
//!
//! **Invariant.** No catalog is given a part whose deletion has been asked for, since nothing can call a
//! deletion back. Each upload has a name that is drawn by chance, which an old disk cannot repeat. The only
//! other parts that a writer uses are those of the replica's newest catalog, which no tidying has deleted.
//! And it forgets a name before it asks for its deletion.
//!
//! Format 4 names a part for its contents alone, so it cannot avoid such a name. But a table is stored again only
//! after damage, or by a store that has gone back. From the first sign of either, each part gets a *spare* under a
//! name of its own, which any reader tries. A listed spare is such a sign too, so this outlasts a restart.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use store::StoreError;
use store::lsm::{Table, View};

use crate::names::{Hash, Listing, PartName};
use crate::parts::{Contents, Part};
use crate::{BackupError, BackupStore, Damage, if_readable};

/// Each is stored and read back, which takes two round trips. One at a time would not keep up with a busy node.
const TABLES_AT_ONCE: usize = 6;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// This writer has drawn the name, and no catalog has it. An upload that has failed is repeated under it.
    Begun,
    /// It was there already, and may be used once it has been read back.
    Found,
    /// It has been read back, by this writer or for the newest backup.
    Sound,
}

#[derive(Default)]
pub struct Uploads {
    by_hash: BTreeMap<Hash, (PartName, State)>,
    /// Those that were damaged or unreadable. They may still be listed, but are not sound until they have been read back.
    doubted: BTreeSet<PartName>,
    /// It may come to store a table whose part has been deleted.
    pub may_repeat: bool,
    /// An upload that has failed is repeated under it.
    begun_spare: Option<PartName>,
}

impl Uploads {
    /// The sound part with these contents.
    pub fn sound(&self, hash: Hash) -> Option<PartName> {
        self.by_hash.get(&hash).filter(|it| it.1 == State::Sound).map(|it| it.0)
    }

    /// The part itself, unless another copy is the sound one.
    pub fn best_copy<'a>(&self, part: Part<'a>) -> Part<'a> {
        Part { name: self.sound(part.name.hash).unwrap_or(part.name), ..part }
    }

    pub fn knows(&self, name: PartName) -> bool {
        self.by_hash.get(&name.hash).is_some_and(|it| it.0 == name)
    }

    /// Takes note of a part that the newest catalog names, and that the listing has.
    pub fn inherit(&mut self, name: PartName, was_read_back: bool) {
        let is_sound = was_read_back && !self.doubted.contains(&name);
        let known = self.by_hash.entry(name.hash).or_insert((name, State::Found));
        if is_sound && known.1 != State::Sound {
            *known = (name, State::Sound);
        }
    }

    pub fn doubt(&mut self, name: PartName) {
        self.may_repeat = true;
        match self.by_hash.get(&name.hash).filter(|it| it.0 == name) {
            Some((_, State::Begun)) => return,
            Some(_) => _ = self.by_hash.remove(&name.hash),
            None => {}
        }
        self.doubted.insert(name);
    }

    pub fn forget_unlisted(&mut self, listing: &Listing) {
        let is_listed = |name: &PartName| listing.parts.contains_key(name);
        self.by_hash.retain(|_, (name, state)| *state == State::Begun || is_listed(name));
        self.doubted.retain(is_listed);
    }

    /// Forgets all but the parts with these contents, and returns their names. Any other may then be deleted.
    pub fn keep_only(&mut self, wanted: &BTreeSet<Hash>) -> BTreeSet<PartName> {
        self.by_hash.retain(|hash, _| wanted.contains(hash));
        self.begun_spare = None;
        self.by_hash.values().map(|it| it.0).collect()
    }

    /// Returns a sound part with these contents, which it uploads from `file` if there is none.
    pub async fn store<File: AsRef<[u8]>>(
        &mut self,
        backup_store: &BackupStore,
        (hash, contents): (Hash, Contents<'_>),
        file: impl FnOnce() -> Result<File, StoreError>,
    ) -> Result<Result<PartName, Damage>, BackupError> {
        let (name, due) = self.begin(backup_store, hash, contents).await?;
        let sent = send(backup_store, &due, contents, file).await?;
        Ok(sent.map(|()| self.finish(name)))
    }

    /// The same for the last few of `due`, which it takes out.
    pub async fn store_some(
        &mut self,
        backup_store: &BackupStore,
        view: &View,
        due: &mut Vec<Table>,
    ) -> Result<Result<(), Damage>, BackupError> {
        // It keeps the name of only one spare.
        let count = if backup_store.has_unique_names() { TABLES_AT_ONCE } else { 1 };
        let tables = due.split_off(due.len().saturating_sub(count));
        let mut begun = Vec::<(PartName, _, _)>::new();
        for table in tables.iter().rev() {
            let hash = backup_store.hash_of(table);
            if begun.iter().all(|it| it.0.hash != hash) {
                let (name, due) = self.begin(backup_store, hash, Contents::Table(table)).await?;
                begun.push((name, due, table));
            }
        }
        let sending = begun.iter().map(|(_, due, table)| {
            send(backup_store, due, Contents::Table(table), || view.file(table))
        });
        let mut outcome = Ok(());
        for ((name, ..), sent) in begun.iter().zip(try_join_all(sending).await?) {
            outcome = outcome.and(sent.map(|()| _ = self.finish(*name)));
        }
        Ok(outcome)
    }

    /// Returns the part's name, and those under which it has yet to be stored.
    async fn begin(
        &mut self,
        backup_store: &BackupStore,
        hash: Hash,
        contents: Contents<'_>,
    ) -> Result<(PartName, Vec<PartName>), BackupError> {
        let (name, is_stored) = match self.by_hash.get(&hash).copied() {
            Some((name, State::Sound)) => return Ok((name, Vec::new())),
            Some((name, State::Begun)) => (name, false),
            Some((name, State::Found)) => {
                self.may_repeat = true;
                match if_readable(backup_store.get_part(Part { name, contents }).await)? {
                    Some(Ok(_)) => (name, true),
                    _ => (backup_store.new_part(hash), false),
                }
            }
            None => (backup_store.new_part(hash), false),
        };
        let begun = self.begun_spare.filter(|it| it.spare_of() == Some(name));
        self.begun_spare = (self.may_repeat && !backup_store.has_unique_names()).then(|| {
            begun.unwrap_or_else(|| PartName { suffix: Some(backup_store.nonce()), ..name })
        });
        // The spare goes first, since a restart may take the part for sound.
        let due = Vec::from_iter(self.begun_spare.into_iter().chain((!is_stored).then_some(name)));
        if !due.is_empty() {
            self.by_hash.insert(hash, (name, State::Begun));
        }
        Ok((name, due))
    }

    fn finish(&mut self, name: PartName) -> PartName {
        if self.by_hash.insert(name.hash, (name, State::Sound)) != Some((name, State::Sound)) {
            self.begun_spare = None;
            self.doubted.remove(&name);
        }
        name
    }
}

async fn send<File: AsRef<[u8]>>(
    backup_store: &BackupStore,
    names: &[PartName],
    contents: Contents<'_>,
    file: impl FnOnce() -> Result<File, StoreError>,
) -> Result<Result<(), Damage>, BackupError> {
    if names.is_empty() {
        return Ok(Ok(()));
    }
    let file = file()?;
    for &name in names {
        backup_store.put_part(name, file.as_ref()).await?;
        // No backup is given up for one that has not been read back.
        if let Err(damage) = backup_store.get_part(Part { name, contents }).await? {
            return Ok(Err(damage));
        }
    }
    Ok(Ok(()))
}

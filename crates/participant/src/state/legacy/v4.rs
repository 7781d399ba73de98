//! The directory as format 4 stored it: all of it in one row, and this node's own numbers for its names in another.

use base::version::Frozen;
use seal::legacy::v4::Directory as Whole;
use seal::{Delta, Directory};
use store::{Read, StoreError, Transaction};

use crate::state::schema::{DIRECTORY, NAMES};

/// Every entry, in alphabetical order.
pub fn read_entries(db: &dyn Read) -> Result<Delta, StoreError> {
    Ok(DIRECTORY.get(db, &())?.unwrap_or_default().thaw())
}

/// The whole directory in memory, with the numbers that this node's rows use.
pub fn read_directory(db: &dyn Read) -> Result<Directory, StoreError> {
    let mut unnumbered = Directory::default();
    unnumbered.amend(read_entries(db)?).expect("an empty directory contradicts nothing");
    number(db, unnumbered)
}

/// Makes these changes, writes both rows again, and returns the directory that results.
pub fn amend_directory(db: &mut Transaction, deltas: Vec<Delta>) -> Result<Directory, StoreError> {
    let mut directory = Directory::default();
    for delta in [read_entries(db)?].into_iter().chain(deltas) {
        // One that would alter an answer is passed over, by every node alike.
        let _ = directory.amend(delta);
    }
    DIRECTORY.put(db, &(), &Whole::freeze(&directory.changes_since(&Directory::default())));
    let directory = read_directory(db)?;
    let names = (directory.parties.names().collect(), directory.instruments.names().collect());
    NAMES.put(db, &(), &names);
    Ok(directory)
}

pub fn delete_directory(db: &mut Transaction) {
    DIRECTORY.delete(db, &());
    NAMES.delete(db, &());
}

/// The names that the store has numbered come first. The others follow in the order that they have.
fn number(db: &dyn Read, all: Directory) -> Result<Directory, StoreError> {
    let (parties, instruments) = NAMES.get(db, &())?.unwrap_or_default();
    let parties = parties.into_iter().filter_map(|it| Some((it.clone(), all.parties.get(&it)?)));
    let instruments =
        instruments.into_iter().filter_map(|it| Some((it.clone(), all.instruments.get(&it)?)));
    let parties = parties.chain(all.parties.iter()).collect();
    let instruments = instruments.chain(all.instruments.iter()).collect();
    let mut numbered = Directory { parties, instruments, ..all };
    numbered.unshare_numbers();
    Ok(numbered)
}

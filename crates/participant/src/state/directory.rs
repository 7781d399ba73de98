//! A node's directory: stored by the row, changed by the difference, and looked up by the name.
//!
//! **Invariant:** nothing that rests on a failed look-up leaves the node. To its caller, a row that cannot be
//! read looks like a name that is not listed. But the error is latched, as `ferror` does for a file, and
//! [`Context::check_directory`](crate::Context::check_directory) is asked before anything is staged, sent or answered.

mod rows;

use std::sync::Arc;

use ledger::{Instrument, Party};
use seal::{Delta, Directory, Extent, Listing, Number, Section, Source, Summary};
use store::{Read, StoreError, Transaction};
use stream::MemberId;

pub use self::rows::{Backing, Failure, Renumbering};
use self::rows::{Name, Renumbered, SectionRows, Value};
use crate::state::legacy::v4;
use crate::state::schema::{
    Dictionary, HOSTED, INSTRUMENT_TABLES, ISSUERS, Names, PARTY_TABLES, RENUMBERED,
    RENUMBERED_COUNTS, SUMMARY, SectionTables, read_details, write_details,
};

/// The directory under the numbers that all nodes share, and under those of this node's rows.
pub struct StoredDirectory {
    pub directory: Directory,
    pub names: Names,
}

impl StoredDirectory {
    /// It reads none of the names, unless the store is of format 4.
    pub fn open(db: &dyn Read, backing: &Backing) -> Result<Self, StoreError> {
        match SUMMARY.get(db, &())? {
            Some(summary) => Self::over_rows(summary, db, backing),
            None => Ok(Self::in_memory(v4::read_directory(db)?, backing)),
        }
    }

    pub fn in_memory(directory: Directory, backing: &Backing) -> Self {
        let names = names(directory.parties.clone(), directory.instruments.clone(), backing);
        Self { directory, names }
    }

    fn over_rows(summary: Summary, db: &dyn Read, backing: &Backing) -> Result<Self, StoreError> {
        let (parties, own_parties) = sources(PARTY_TABLES, summary.parties, db, backing)?;
        let (instruments, own_instruments) =
            sources(INSTRUMENT_TABLES, summary.instruments, db, backing)?;
        Ok(Self {
            directory: Directory::over(summary, Some(parties), Some(instruments)),
            names: names(own_parties, own_instruments, backing),
        })
    }

    /// Replaces the one row of format 4 with a row for each name.
    pub fn split_into_rows(
        self,
        db: &mut Transaction,
        me: MemberId,
        backing: &Backing,
    ) -> Result<Self, StoreError> {
        let (own, mut shared) = (&self.directory, self.directory.clone());
        shared.share_numbers();
        v4::delete_directory(db);
        write_renumbering(PARTY_TABLES, &own.parties, &shared.parties, db);
        write_renumbering(INSTRUMENT_TABLES, &own.instruments, &shared.instruments, db);
        write_rows(&shared, &Summary::default(), me, db);

        // No look-up can see these rows until the batch is staged.
        let mut rows = Self::over_rows(shared.summary(), db, backing)?;
        hold(&mut rows.directory.parties, &shared.parties, Extent::default());
        hold(&mut rows.directory.instruments, &shared.instruments, Extent::default());
        hold(&mut rows.names.parties.section, &own.parties, Extent::default());
        hold(&mut rows.names.instruments.section, &own.instruments, Extent::default());
        Ok(rows)
    }

    /// The new names stay in memory until they are [released](Self::release).
    pub fn amend(
        &mut self,
        delta: Delta,
        db: &mut Transaction,
        me: MemberId,
    ) -> Result<(), StoreError> {
        let Self { directory, names } = self;
        let before = directory.summary();
        if delta.replaced.is_some() {
            directory.details = read_details(db, &delta.details)?;
        }
        // One that would alter an answer is passed over, by every node alike.
        if directory.amend(delta).is_ok() {
            hold(&mut names.parties.section, &directory.parties, before.parties);
            hold(&mut names.instruments.section, &directory.instruments, before.instruments);
            write_rows(directory, &before, me, db);
        }
        write_details(db, std::mem::take(&mut directory.details))
    }

    /// Whether it holds names in memory that have rows of their own.
    pub fn can_release(directory: &Directory) -> bool {
        directory.parties.has_shared_numbers() && directory.held_count() > 0
    }

    /// Call it once the batch that added them has been staged.
    pub fn release(&mut self) {
        self.directory.parties.release();
        self.directory.instruments.release();
        self.names.parties.section.release();
        self.names.instruments.section.release();
    }
}

fn names(
    parties: Section<Party, MemberId>,
    instruments: Section<Instrument, Listing>,
    Backing { failure, .. }: &Backing,
) -> Names {
    Names {
        parties: Dictionary { section: parties, failure: failure.clone() },
        instruments: Dictionary { section: instruments, failure: failure.clone() },
    }
}

/// The source of a section's entries, and that section under the numbers of this node's rows.
type Sources<K, V> = (Arc<dyn Source<K, V>>, Section<K, V>);

fn sources<K: Name, V: Value>(
    SectionTables { by_name, by_number }: SectionTables<K, V>,
    extent: Extent,
    db: &dyn Read,
    backing: &Backing,
) -> Result<Sources<K, V>, StoreError> {
    let tag = by_name.tag();
    let (by_name, by_number) = (backing.cached(by_name), backing.cached(by_number));
    let shared: Arc<dyn Source<K, V>> = Arc::new(SectionRows { by_name, by_number });
    let own = RENUMBERED_COUNTS.get(db, &tag)?.map_or(shared.clone(), |count| {
        let (shared, numbers) = (shared.clone(), backing.cached(RENUMBERED));
        Arc::new(Renumbered { shared, tag, numbers, count })
    });
    Ok((shared, Section::new(extent, Some(own))))
}

/// Copies the entries that `from` has gained since it had the extent `before`.
fn hold<K: Name, V: Value>(to: &mut Section<K, V>, from: &Section<K, V>, before: Extent) {
    for (number, name, value) in from.held_from(Number(before.count)) {
        to.hold(number, name.clone(), value.clone());
    }
}

/// Stores what `directory` has gained since it was as `before` says.
fn write_rows(directory: &Directory, before: &Summary, me: MemberId, db: &mut Transaction) {
    write_section(PARTY_TABLES, &directory.parties, before.parties, db);
    write_section(INSTRUMENT_TABLES, &directory.instruments, before.instruments, db);
    let parties = directory.parties.held_from(Number(before.parties.count));
    parties.filter(|(.., host)| **host == me).for_each(|(_, party, _)| HOSTED.put(db, party, &()));
    for (.., listing) in directory.instruments.held_from(Number(before.instruments.count)) {
        ISSUERS.put(db, &listing.issuer, &());
    }
    SUMMARY.put(db, &(), &directory.summary());
}

fn write_section<K: Name, V: Value>(
    tables: SectionTables<K, V>,
    section: &Section<K, V>,
    before: Extent,
    db: &mut Transaction,
) {
    for (number, name, value) in section.held_from(Number(before.count)) {
        tables.by_name.put(db, name, &(number, value.clone()));
        tables.by_number.put(db, &number.0, name);
    }
}

/// It writes nothing if the node's `own` numbers are the `shared` ones.
fn write_renumbering<K: Name, V: Value>(
    tables: SectionTables<K, V>,
    own: &Section<K, V>,
    shared: &Section<K, V>,
    db: &mut Transaction,
) {
    if own == shared {
        return;
    }
    let tag = tables.by_name.tag();
    let number_in = |it: &Section<K, V>, name| it.entry(&name).expect("both have every name").0;
    for (number, (own_name, shared_name)) in (0..).zip(own.names().zip(shared.names())) {
        let (own, shared) = (number_in(own, shared_name), number_in(shared, own_name));
        RENUMBERED.put(db, &(tag, number), &Renumbering { own, shared });
    }
    RENUMBERED_COUNTS.put(db, &tag, &own.extent().count);
}

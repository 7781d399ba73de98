//! The directory's rows, and the scans of them. Look-ups of one name go through [`crate::state::directory`].
//!
//! Format 4 kept the whole directory in one row. A store has either that row or these, never both.

use ledger::{Instrument, Party};
use seal::{Details, Listing, Number};
use store::{Read, StoreError, Transaction};
use stream::MemberId;

use crate::state::legacy::v4;
use crate::state::schema::{
    BICS, HOSTED, INSTRUMENT_DETAILS, INSTRUMENT_NAMES, INSTRUMENTS, INSTRUMENTS_BY_ISIN, PARTIES,
    PARTIES_BY_BIC, PARTY_NAMES,
};
use crate::state::table::Table;

/// The two tables of one [`seal::Section`].
pub struct SectionTables<K, V> {
    pub by_name: Table<K, (Number, V)>,
    pub by_number: Table<u32, K>,
}

pub const PARTY_TABLES: SectionTables<Party, MemberId> =
    SectionTables { by_name: PARTIES, by_number: PARTY_NAMES };
pub const INSTRUMENT_TABLES: SectionTables<Instrument, Listing> =
    SectionTables { by_name: INSTRUMENTS, by_number: INSTRUMENT_NAMES };

/// The parties of `me`, whose store this is, in alphabetical order.
pub fn hosted_parties(db: &dyn Read, me: MemberId) -> Result<Vec<Party>, StoreError> {
    let before_format_5 = v4::read_entries(db)?.parties.into_iter().filter(|(_, host)| *host == me);
    let rows = HOSTED.with_prefix(db, &()).map(|row| Ok(row?.0));
    before_format_5.map(|(party, _)| Ok(party)).chain(rows).collect()
}

/// Every party of the directory with its host, in alphabetical order.
pub fn all_parties(db: &dyn Read) -> Result<Vec<(Party, MemberId)>, StoreError> {
    let rows = PARTIES.with_prefix(db, &()).map(|row| row.map(|(party, (_, host))| (party, host)));
    v4::read_entries(db)?.parties.into_iter().map(Ok).chain(rows).collect()
}

/// What is stored of the names that `wanted` has.
pub fn read_details(db: &dyn Read, wanted: &Details) -> Result<Details, StoreError> {
    let mut found = Details::default();
    for name in wanted.bics.keys() {
        found.bics.extend(BICS.get(db, name)?.map(|it| (name.clone(), it)));
    }
    for name in wanted.instruments.keys() {
        found.instruments.extend(INSTRUMENT_DETAILS.get(db, name)?.map(|it| (name.clone(), it)));
    }
    Ok(found)
}

/// Stores reference data, and keeps the indexes by BIC and by ISIN in step with it.
pub fn write_details(db: &mut Transaction, details: Details) -> Result<(), StoreError> {
    for (party, bic) in details.bics {
        if let Some(old) = BICS.get(db, &party)? {
            PARTIES_BY_BIC.delete(db, &(old, party.clone()));
        }
        BICS.put(db, &party, &bic);
        PARTIES_BY_BIC.put(db, &(bic, party), &());
    }
    // All give up their ISINs first, since a correction may pass one from an instrument to another.
    for instrument in details.instruments.keys() {
        if let Some(old) = INSTRUMENT_DETAILS.get(db, instrument)?.and_then(|it| it.isin) {
            INSTRUMENTS_BY_ISIN.delete(db, &old);
        }
    }
    for (instrument, details) in &details.instruments {
        INSTRUMENT_DETAILS.put(db, instrument, details);
        details.isin.iter().for_each(|isin| INSTRUMENTS_BY_ISIN.put(db, isin, instrument));
    }
    Ok(())
}

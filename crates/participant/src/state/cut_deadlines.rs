//! Until format 7: the deadlines that parties gave, while an earlier close has taken their place.
//!
//! **Invariant:** a row is no later than any deadline that its party has given since the cut. So a close that is
//! put back never takes a trade beyond its party's consent.

use ledger::{Offer, Offset, Party};
use store::{Read, StoreError, Transaction};

use crate::state::schema::{
    CUT_ALLEGED_DEADLINES, CUT_DEADLINES, CUT_OFFER_DEADLINES, InstructionKey, OfferName,
};
use crate::state::table::{Key, Table};

pub enum Subject<'a> {
    Instruction(&'a InstructionKey),
    Offer(&'a Offer),
    Allegement(&'a (InstructionKey, Party)),
}

pub fn get(db: &dyn Read, subject: &Subject) -> Result<Option<Offset>, StoreError> {
    match subject {
        Subject::Instruction(case) => CUT_DEADLINES.get(db, case),
        Subject::Offer(offer) => CUT_OFFER_DEADLINES.get(db, &name(offer)),
        Subject::Allegement(row) => CUT_ALLEGED_DEADLINES.get(db, row),
    }
}

pub fn put(db: &mut Transaction, subject: &Subject, given: Offset) {
    match subject {
        Subject::Instruction(case) => CUT_DEADLINES.put(db, case, &given),
        Subject::Offer(offer) => CUT_OFFER_DEADLINES.put(db, &name(offer), &given),
        Subject::Allegement(row) => CUT_ALLEGED_DEADLINES.put(db, row, &given),
    }
}

pub fn take(db: &mut Transaction, subject: &Subject) -> Result<Option<Offset>, StoreError> {
    match subject {
        Subject::Instruction(case) => take_row(db, &CUT_DEADLINES, case),
        Subject::Offer(offer) => take_row(db, &CUT_OFFER_DEADLINES, &name(offer)),
        Subject::Allegement(row) => take_row(db, &CUT_ALLEGED_DEADLINES, row),
    }
}

/// The party has taken its second role with this deadline.
pub fn limit(db: &mut Transaction, case: &InstructionKey, to: Offset) -> Result<(), StoreError> {
    if CUT_DEADLINES.get(db, case)?.is_some_and(|given| to < given) {
        CUT_DEADLINES.put(db, case, &to);
    }
    Ok(())
}

fn take_row<K: Key>(
    db: &mut Transaction,
    table: &Table<K, Offset>,
    key: &K,
) -> Result<Option<Offset>, StoreError> {
    Ok(table.get(db, key)?.inspect(|_| table.delete(db, key)))
}

fn name(offer: &Offer) -> OfferName {
    (offer.terms.party.clone(), offer.reference.clone())
}

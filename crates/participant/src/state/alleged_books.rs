//! The [books](super::book) that an alleged offer is in, so that neither a match nor a near miss costs a search.
//!
//! It has one for each field, without that field. But few offers that are alleged against a party at one time have
//! the same instrument and quantity. The first of those are just listed together in a *group*, in place of the books
//! for all the other fields, and a reader works out where they would be.
//!
//! **Invariant:** an offer is either in its group, or in all the books that the group stands for.

use ledger::{OfferTerms, SettleFrom};
use store::{Read, StoreError, Transaction};

use crate::state::book::{Book, BookEntry, MatchingField};
use crate::state::context::Context;
use crate::state::schema::ALLEGED_OFFERS;

/// A reader decodes each of them.
const MAX_GROUPED: usize = 4;

/// Where an alleged offer belongs.
pub struct Places<'a> {
    /// As the party against which it is alleged would offer them.
    pub terms: &'a OfferTerms,
    pub settle_from: SettleFrom,
}

impl Places<'_> {
    pub fn insert(
        &self,
        db: &mut Transaction,
        context: &Context,
        entry: BookEntry,
    ) -> Result<(), StoreError> {
        let group = Book::of_group(self.terms);
        let is_grouped = context.is_revised() && group.few(db)?.len() < MAX_GROUPED;
        self.books(is_grouped.then_some(group)).try_for_each(|it| it.insert(db, entry, u64::MAX))
    }

    pub fn remove(&self, db: &mut Transaction, entry: BookEntry) -> Result<(), StoreError> {
        let group = Book::of_group(self.terms);
        let is_grouped = group.few(db)?.contains(&entry);
        self.books(is_grouped.then_some(group)).try_for_each(|it| it.remove(db, entry))
    }

    fn books(&self, group: Option<Book>) -> impl Iterator<Item = Book> {
        let is_apart = move |it: &MatchingField| {
            use MatchingField::{Cash, Instrument, Quantity};
            group.is_none() || matches!(it, Cash | Instrument | Quantity)
        };
        let fields = MatchingField::given_in(self.terms).filter(is_apart);
        fields.map(|it| Book::of_alleged_offers(self.terms, self.settle_from, it)).chain(group)
    }
}

/// The offers in the group for a party's own `terms`, with each book that they would be in without it.
pub fn grouped(db: &dyn Read, terms: &OfferTerms) -> Result<Vec<(Book, BookEntry)>, StoreError> {
    let mut found = Vec::new();
    for entry in Book::of_group(terms).few(db)? {
        let lost = || StoreError::Damaged("an alleged offer is gone".into());
        let alleged = ALLEGED_OFFERS.get(db, &(terms.party.clone(), entry.serial))?;
        let advice = alleged.ok_or_else(lost)?.advice;
        let places = Places { terms: &advice.terms.mirrored(), settle_from: advice.settle_from };
        found.extend(places.books(None).map(|book| (book, entry)));
    }
    Ok(found)
}

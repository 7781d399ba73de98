//! Books of unmatched offers: B-trees of intervals, whose pages are rows of the store.
//!
//! A book holds the offers that agree on all terms but their cash, in order of that and then of age.
//! Each entry has the range of amounts that it accepts, and each branch the union of those below it.
//! So the closest acceptable entry is found in a few point reads, however many twins or prices there
//! are. A scan of the store would have to cross the tombstone of every offer that has matched.
//!
//! Pages are split when they are full, and removed when they are empty. They are never merged.

use std::cmp::Ordering;

use commit::codec::{append, encode, with_encoded};
use ledger::{OfferTerms, Particulars, SettleFrom};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError, Transaction};

use crate::state::context::Context;
use crate::state::openings;
use crate::state::schema::{BOOK_PAGES, Serial};

const MAX_SLOTS: usize = 32;
const ROOT: u64 = 0;

/// A hash of what its entries have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Book(u128);

/// A field on which two offers must agree.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MatchingField {
    Counterparty,
    Direction,
    Instrument,
    Quantity,
    Currency,
    Cash,
    SettleFrom,
    Account,
    CounterpartyAccount,
    CommonId,
    TradeDate,
}

impl MatchingField {
    pub const ALL: [Self; 11] = [
        Self::Cash,
        Self::Quantity,
        Self::SettleFrom,
        Self::Instrument,
        Self::Currency,
        Self::Direction,
        Self::Counterparty,
        Self::Account,
        Self::CounterpartyAccount,
        Self::CommonId,
        Self::TradeDate,
    ];

    /// Those for which an alleged offer has a book. A particular that it leaves out costs it none.
    pub fn given_in(terms: &OfferTerms) -> impl Iterator<Item = Self> {
        Self::ALL
            .into_iter()
            .filter(|it| it.removed_from(&terms.particulars).as_ref() != Some(&terms.particulars))
    }

    /// The others, if this is one of the particulars.
    pub fn removed_from(self, particulars: &Particulars) -> Option<Particulars> {
        let mut rest = particulars.clone();
        match self {
            Self::Account => rest.account = None,
            Self::CounterpartyAccount => rest.counterparty_account = None,
            Self::CommonId => rest.common_id = None,
            Self::TradeDate => rest.trade_date = None,
            _ => return None,
        }
        Some(rest)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookEntry {
    pub cash: u64,
    pub serial: Serial,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BookPage {
    slots: Vec<BookSlot>,
    /// In the root, this is the highest number that a page of the book has had.
    last_page: u64,
}

/// An entry, or the summary of a page below.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct BookSlot {
    first: BookEntry,
    accepts: (u64, u64),
    page: Option<u64>,
}

impl BookEntry {
    fn distance(self, cash: u64) -> (u64, u64) {
        (self.cash.abs_diff(cash), self.serial.0)
    }
}

/// By cash, and then the oldest first.
impl Ord for BookEntry {
    fn cmp(&self, other: &Self) -> Ordering {
        self.distance(0).cmp(&other.distance(0))
    }
}

impl PartialOrd for BookEntry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl BookPage {
    /// `None` for a page that is empty.
    fn summary(&self, number: u64) -> Option<BookSlot> {
        let ranges = self.slots.iter().map(|slot| slot.accepts);
        let accepts = ranges.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
        Some(BookSlot { first: self.slots[0].first, accepts, page: Some(number) })
    }

    /// How many slots begin at or before `entry`.
    fn rank(&self, entry: BookEntry) -> usize {
        self.slots.partition_point(|slot| slot.first <= entry)
    }

    /// The slot under which `entry` belongs, and its page, unless this is a leaf.
    fn branch(&self, entry: BookEntry) -> Option<(usize, u64)> {
        let index = self.rank(entry).saturating_sub(1);
        Some((index, self.slots.get(index)?.page?))
    }
}

impl Book {
    /// The party's own offers that have these terms, but for the amount of cash.
    pub fn of_own_offers(terms: &OfferTerms, settle_from: SettleFrom) -> Self {
        Self::of(terms, settle_from, None)
    }

    /// The offers alleged against the party that would match these terms of its own, but for the amount
    /// of cash and that field. Some may be [in a group](super::alleged_books) instead.
    pub fn of_alleged_offers(
        terms: &OfferTerms,
        settle_from: SettleFrom,
        but_for: MatchingField,
    ) -> Self {
        Self::of(terms, settle_from, Some(but_for))
    }

    /// Some of the offers alleged against the party that have this instrument and quantity.
    pub fn of_group(terms: &OfferTerms) -> Self {
        // Any other book has a `bool` after the party.
        with_encoded(&(&terms.party, 2u8, &terms.instrument, terms.quantity), Self::named)
    }

    fn of(terms: &OfferTerms, settle_from: SettleFrom, but_for: Option<MatchingField>) -> Self {
        let counts = |field| but_for != Some(field);
        let mut common = encode(&(
            (&terms.party, but_for.is_some()),
            counts(MatchingField::Counterparty).then_some(&terms.counterparty),
            counts(MatchingField::Direction).then_some(terms.direction),
            counts(MatchingField::Instrument).then_some(&terms.instrument),
            counts(MatchingField::Quantity).then_some(terms.quantity),
            counts(MatchingField::Currency).then_some(terms.currency()),
            counts(MatchingField::SettleFrom).then_some(settle_from.as_given()),
        ));
        match but_for.and_then(|it| Some((it.removed_from(&terms.particulars)?, it as u8))) {
            Some(rest) => append(&mut common, &rest),
            None if terms.particulars.is_empty() => {}
            None => append(&mut common, &terms.particulars),
        }
        Self::named(&common)
    }

    fn named(common: &[u8]) -> Self {
        let hash = blake3::hash(common);
        Self(u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes")))
    }

    pub fn insert(
        self,
        db: &mut Transaction,
        entry: BookEntry,
        tolerance: u64,
    ) -> Result<(), StoreError> {
        let accepts = (entry.cash.saturating_sub(tolerance), entry.cash.saturating_add(tolerance));
        self.edit(db, entry, |leaf| {
            leaf.slots.insert(leaf.rank(entry), BookSlot { first: entry, accepts, page: None })
        })
    }

    pub fn remove(self, db: &mut Transaction, entry: BookEntry) -> Result<(), StoreError> {
        self.edit(db, entry, |leaf| leaf.slots.retain(|slot| slot.first != entry))
    }

    /// All the entries of a book that has never outgrown one page.
    pub fn few(self, db: &dyn Read) -> Result<Vec<BookEntry>, StoreError> {
        let root = BOOK_PAGES.get(db, &(self.0, ROOT))?.unwrap_or_default();
        Ok(root.slots.into_iter().map(|slot| slot.first).collect())
    }

    /// The settlement dates of the offers that match one with this.
    pub fn dates_matching(
        db: &dyn Read,
        context: &Context,
        from: SettleFrom,
    ) -> Result<Vec<SettleFrom>, StoreError> {
        Ok(match context.is_live() {
            true => context.calendar().matching(from).collect(),
            false => openings::equivalents(db, from.at)?.into_iter().map(Into::into).collect(),
        })
    }

    /// The [closest](Self::closest) entry among the books for all of those.
    pub fn closest_for_date(
        db: &dyn Read,
        context: &Context,
        wanted: (SettleFrom, u64),
        book: impl Fn(SettleFrom) -> Self,
    ) -> Result<Option<BookEntry>, StoreError> {
        Self::closest_among(db, context, wanted, book, &[])
    }

    /// The same, as if the books also had `more` entries, which accept any amount.
    pub fn closest_among(
        db: &dyn Read,
        context: &Context,
        (settle_from, cash): (SettleFrom, u64),
        book: impl Fn(SettleFrom) -> Self,
        more: &[(Self, BookEntry)],
    ) -> Result<Option<BookEntry>, StoreError> {
        let mut found = Vec::new();
        for book in Self::dates_matching(db, context, settle_from)?.into_iter().map(book) {
            found.extend(book.closest(db, cash)?);
            found.extend(more.iter().filter(|(it, _)| *it == book).map(|(_, entry)| *entry));
        }
        Ok(found.into_iter().min_by_key(|it| it.distance(cash)))
    }

    /// Of the entries that accept `cash`, the one whose own amount is closest, and then the oldest.
    fn closest(self, db: &dyn Read, cash: u64) -> Result<Option<BookEntry>, StoreError> {
        let Some(root) = BOOK_PAGES.get(db, &(self.0, ROOT))? else { return Ok(None) };
        let oldest_from = |least| BookEntry { cash: least, serial: Serial(0) };
        let above = self.first_from(db, &root, oldest_from(cash), cash)?;
        if above.is_some_and(|it| it.cash == cash) {
            return Ok(above);
        }
        let below = match self.last_through(db, &root, oldest_from(cash), cash)? {
            Some(newest) => self.first_from(db, &root, oldest_from(newest.cash), cash)?,
            None => None,
        };
        Ok(above.into_iter().chain(below).min_by_key(|it| it.distance(cash)))
    }

    fn first_from(
        self,
        db: &dyn Read,
        page: &BookPage,
        from: BookEntry,
        cash: u64,
    ) -> Result<Option<BookEntry>, StoreError> {
        for slot in accepting(&page.slots[page.rank(from).saturating_sub(1)..], cash) {
            let found = match slot.page {
                Some(number) => self.first_from(db, &self.page(db, number)?, from, cash)?,
                None => Some(slot.first).filter(|it| from <= *it),
            };
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    fn last_through(
        self,
        db: &dyn Read,
        page: &BookPage,
        through: BookEntry,
        cash: u64,
    ) -> Result<Option<BookEntry>, StoreError> {
        for slot in accepting(&page.slots[..page.rank(through)], cash).rev() {
            let found = match slot.page {
                Some(number) => self.last_through(db, &self.page(db, number)?, through, cash)?,
                None => Some(slot.first),
            };
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// Changes the leaf to which `entry` belongs, and then mends the pages above it.
    fn edit(
        self,
        db: &mut Transaction,
        entry: BookEntry,
        change: impl FnOnce(&mut BookPage),
    ) -> Result<(), StoreError> {
        let Some(mut page) = BOOK_PAGES.get(db, &(self.0, ROOT))? else {
            let mut root = BookPage::default();
            change(&mut root);
            // Most books are emptied before the next flush, and a row that is known to be new then leaves no tombstone.
            if !root.slots.is_empty() {
                BOOK_PAGES.insert(db, &(self.0, ROOT), &root);
            }
            return Ok(());
        };
        let (mut path, mut last_page) = (Vec::new(), page.last_page);
        while let Some((index, number)) = page.branch(entry) {
            path.push((std::mem::replace(&mut page, self.page(db, number)?), index, number));
        }
        change(&mut page);
        while let Some((mut parent, index, number)) = path.pop() {
            parent.slots.splice(index..=index, self.save(db, number, page, &mut last_page));
            page = parent;
        }
        if page.slots.len() > MAX_SLOTS {
            last_page += 1;
            page = BookPage { slots: self.save(db, last_page, page, &mut last_page), last_page };
        }
        self.save(db, ROOT, BookPage { last_page, ..page }, &mut last_page);
        Ok(())
    }

    /// Writes the page as none, one or two, and returns their summaries.
    fn save(
        self,
        db: &mut Transaction,
        number: u64,
        mut page: BookPage,
        last_page: &mut u64,
    ) -> Vec<BookSlot> {
        let mut upper = Vec::new();
        if page.slots.len() > MAX_SLOTS {
            *last_page += 1;
            let half = BookPage { slots: page.slots.split_off(MAX_SLOTS / 2), last_page: 0 };
            upper = self.save(db, *last_page, half, last_page);
        }
        match page.slots.is_empty() {
            true => BOOK_PAGES.delete(db, &(self.0, number)),
            false => BOOK_PAGES.put(db, &(self.0, number), &page),
        }
        page.summary(number).into_iter().chain(upper).collect()
    }

    fn page(self, db: &dyn Read, number: u64) -> Result<BookPage, StoreError> {
        let lost = || StoreError::Damaged("a page of a book of offers is gone".into());
        BOOK_PAGES.get(db, &(self.0, number))?.ok_or_else(lost)
    }
}

fn accepting(slots: &[BookSlot], cash: u64) -> impl DoubleEndedIterator<Item = &BookSlot> {
    slots.iter().filter(move |slot| (slot.accepts.0..=slot.accepts.1).contains(&cash))
}

#[cfg(test)]
mod tests {
    use std::borrow::Cow;
    use std::cell::Cell;
    use std::ops::Range;

    use proptest::prelude::*;
    use store::{MemoryStore, Rows, Store};

    use super::*;

    const BOOK: Book = Book(7);

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]
        #[test]
        fn a_book_finds_what_a_search_of_all_its_entries_finds(
            made in prop::collection::vec((0..300u64, 0..12u64), 0..1500),
            wanted in prop::collection::vec(0..320u64, 1500),
        ) {
            let store = MemoryStore::default();
            let (mut db, mut all) = (Transaction::new(store.snapshot()), Vec::new());
            for (number, cash) in wanted.into_iter().enumerate() {
                for (serial, (cash, tolerance)) in (0..).zip(&made).skip(5 * number).take(5) {
                    let entry = BookEntry { cash: *cash, serial: Serial(serial) };
                    BOOK.insert(&mut db, entry, *tolerance).unwrap();
                    all.push((entry, *tolerance));
                }
                let accepting = all.iter().filter(|(it, within)| it.cash.abs_diff(cash) <= *within);
                let best = accepting.map(|it| it.0).min_by_key(|it| (it.cash.abs_diff(cash), it.serial.0));
                prop_assert_eq!(BOOK.closest(&db, cash).unwrap(), best);
                all.retain(|(it, _)| Some(*it) != best);
                best.into_iter().for_each(|it| BOOK.remove(&mut db, it).unwrap());
            }
            all.into_iter().for_each(|(it, _)| BOOK.remove(&mut db, it).unwrap());
            prop_assert_eq!(BOOK_PAGES.with_prefix(&db, &()).count(), 0);
        }
    }

    struct Counting<'a>(&'a dyn Read, Cell<usize>);

    impl Read for Counting<'_> {
        fn get(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StoreError> {
            self.1.update(|reads| reads + 1);
            self.0.get(key)
        }

        fn scan(&self, _: Range<Vec<u8>>) -> Rows<'_> {
            panic!("a book takes point reads only")
        }
    }

    #[test]
    fn the_one_tolerant_offer_among_very_many_is_found_in_a_few_reads() {
        let store = MemoryStore::default();
        let mut db = Transaction::new(store.snapshot());
        let entry = |number| BookEntry { cash: 2 * number, serial: Serial(number) };
        for number in 0..50_000 {
            BOOK.insert(&mut db, entry(number), if number == 9 { u64::MAX } else { 0 }).unwrap();
        }
        let counting = Counting(&db, Cell::new(0));
        assert_eq!(BOOK.closest(&counting, 70_001), Ok(Some(entry(9))));
        assert!(counting.1.get() <= 20, "{} reads", counting.1.get());
    }
}

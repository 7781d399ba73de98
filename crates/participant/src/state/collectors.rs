//! What the high priorities collect of one resource, in their order: a B-tree of sums, whose pages are rows of the store.
//!
//! **Invariant:** a slot has the sums of the whole page below it. So what is collected ahead of any instruction takes
//! one point read for each level, however many wait or have settled.
//!
//! Pages are split when they are full, and removed when they are empty. They are never merged.

use base::Bound;
use ledger::Hours;
use serde::{Deserialize, Serialize};
use store::{Read, StoreError, Transaction};

use crate::state::high_needs::changed;
use crate::state::schema::{COLLECTOR_PAGES, Resource, Seniority, SumsByHours};

const MAX_SLOTS: Bound = Bound::allowance(24, 3);
const ROOT: u64 = 0;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CollectorPage {
    slots: Vec<CollectorSlot>,
    /// In the root, this is the highest number that a page of the tree has had.
    last_page: u64,
}

/// The collectors of one seniority, or the summary of a page below.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct CollectorSlot {
    first: Seniority,
    sums: SumsByHours,
    page: Option<u64>,
}

impl CollectorPage {
    /// `None` for a page that is empty.
    fn summary(&self, number: u64) -> Option<CollectorSlot> {
        let (first, sums) = (self.slots.first()?.first, add_up([0; 3], &self.slots));
        Some(CollectorSlot { first, sums, page: Some(number) })
    }
}

fn add_up(sums: SumsByHours, slots: &[CollectorSlot]) -> SumsByHours {
    slots.iter().fold(sums, |sums, it| std::array::from_fn(|at| sums[at] + it.sums[at]))
}

pub struct Collectors<'a>(pub &'a Resource);

impl Collectors<'_> {
    /// What those need whose seniority is less than this.
    pub fn ahead_of(&self, db: &dyn Read, seniority: Seniority) -> Result<SumsByHours, StoreError> {
        let (mut sums, mut number) = ([0; 3], ROOT);
        loop {
            let slots = self.page(db, number)?.slots;
            match &slots[..slots.partition_point(|it| it.first < seniority)] {
                [whole @ .., CollectorSlot { page: Some(below), .. }] => {
                    (sums, number) = (add_up(sums, whole), *below);
                }
                ahead => return Ok(add_up(sums, ahead)),
            }
        }
    }

    /// Adds a need, or takes it away if it is negative.
    pub fn add(
        &self,
        db: &mut Transaction,
        place: (Hours, Seniority),
        need: i128,
    ) -> Result<(), StoreError> {
        let mut root = self.page(db, ROOT)?;
        let mut last_page = root.last_page;
        self.add_in(db, &mut root, (place, need), &mut last_page)?;
        if root.slots.len() > MAX_SLOTS.get() {
            last_page += 1;
            root.slots = self.save(db, last_page, root.clone(), &mut last_page);
        }
        self.write(db, ROOT, &CollectorPage { last_page, ..root });
        Ok(())
    }

    /// It saves the pages below this one.
    fn add_in(
        &self,
        db: &mut Transaction,
        CollectorPage { slots, .. }: &mut CollectorPage,
        change @ ((hours, seniority), need): ((Hours, Seniority), i128),
        last_page: &mut u64,
    ) -> Result<(), StoreError> {
        let found = slots.binary_search_by_key(&seniority, |it| it.first);
        let branch = found.unwrap_or_else(|next| next.saturating_sub(1));
        if let Some(number) = slots.get(branch).and_then(|it| it.page) {
            let mut below = self.page(db, number)?;
            self.add_in(db, &mut below, change, last_page)?;
            slots.splice(branch..=branch, self.save(db, number, below, last_page));
            return Ok(());
        }
        let index = found.unwrap_or_else(|next| {
            slots.insert(next, CollectorSlot { first: seniority, sums: [0; 3], page: None });
            next
        });
        let sums = &mut slots[index].sums;
        sums[hours as usize] = changed(sums[hours as usize], need)?;
        if *sums == [0; 3] {
            slots.remove(index);
        }
        Ok(())
    }

    /// Returns the slots that stand for the page in the one above: none if it is empty, and two if it was too full.
    fn save(
        &self,
        db: &mut Transaction,
        number: u64,
        mut page: CollectorPage,
        last_page: &mut u64,
    ) -> Vec<CollectorSlot> {
        let upper = (page.slots.len() > MAX_SLOTS.get()).then(|| {
            *last_page += 1;
            let slots = page.slots.split_off(page.slots.len() / 2);
            (*last_page, CollectorPage { slots, last_page: 0 })
        });
        let halves = [(number, page)].into_iter().chain(upper);
        Vec::from_iter(halves.filter_map(|(number, page)| {
            self.write(db, number, &page);
            page.summary(number)
        }))
    }

    fn page(&self, db: &dyn Read, number: u64) -> Result<CollectorPage, StoreError> {
        match COLLECTOR_PAGES.get(db, &(self.0.clone(), number))? {
            None if number != ROOT => Err(StoreError::Damaged("a page of sums is gone".into())),
            page => Ok(page.unwrap_or_default()),
        }
    }

    fn write(&self, db: &mut Transaction, number: u64, page: &CollectorPage) {
        match page.slots.is_empty() {
            true => COLLECTOR_PAGES.delete(db, &(self.0.clone(), number)),
            false => COLLECTOR_PAGES.put(db, &(self.0.clone(), number), page),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use base::Scale;
    use ledger::{Account, Offset};
    use proptest::prelude::*;
    use store::{MemoryStore, Store};

    use super::*;

    /// Each step adds a collector, or takes one away that is there.
    fn check(steps: &[(u64, usize, u8)]) {
        let store = MemoryStore::default();
        let mut db = Transaction::new(store.snapshot());
        let cash = Resource::Funds(Account::new("a".parse().unwrap(), "EUR".parse().unwrap()));
        let (tree, mut all) = (Collectors(&cash), BTreeMap::new());
        let seniority = |age| (Offset(7), Offset(age));
        for &(age, hours, need) in steps {
            let change = all.remove(&(age, hours)).map_or(need.into(), |it| -i128::from(it));
            all.extend((change > 0).then_some(((age, hours), need)));
            tree.add(&mut db, (Hours::ALL[hours], seniority(age)), change).unwrap();
            for end in [0, age, age + 1, 20, 99] {
                let mut sums = [0; 3];
                all.range(..(end, 0)).for_each(|(at, need)| sums[at.1] += u128::from(*need));
                assert_eq!(tree.ahead_of(&db, seniority(end)).unwrap(), sums);
            }
        }
        for ((age, hours), need) in all {
            tree.add(&mut db, (Hours::ALL[hours], seniority(age)), -i128::from(need)).unwrap();
        }
        assert_eq!(COLLECTOR_PAGES.with_prefix(&db, &()).count(), 0);
    }

    proptest! {
        #[test]
        fn the_sum_ahead_is_that_of_the_earlier_collectors_and_no_page_outlasts_them(
            steps in prop::collection::vec((0..40u64, 0..3usize, 1..200u8), 0..300),
        ) {
            Scale { allowances: Some(1), ..Scale::USUAL }.during(|| check(&steps));
        }
    }
}

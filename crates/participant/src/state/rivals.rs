//! The first [contenders](crate::core::instruction::contenders) of each lane that a vote has asked about.
//!
//! Those that have settled leave tombstones ahead of and among the rest, which a scan for each vote would cross again.
//!
//! **Invariant:** a lane here has every row of [`CONTENDERS`] that is less than its `rest_from`. So no vote depends on
//! what is cached.

use std::collections::BTreeMap;

use base::Bound;
use store::{Read, StoreError};

use crate::state::schema::{CONTENDERS, Lane, Resource, WaitKey};

/// Of rows and lanes together. Beyond it, all are read again.
const ROOM: Bound = Bound::cache(65_536, 2);
const READ_AT_ONCE: Bound = Bound::cache(64, 1);

#[derive(Default)]
pub struct Rivals {
    lanes: BTreeMap<(Resource, Lane), Front>,
    rows: usize,
}

struct Front {
    /// Each with whether it allows netting.
    places: BTreeMap<WaitKey, bool>,
    rest_from: Rest,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rest {
    Start,
    Place(WaitKey),
    End,
}

impl Rivals {
    /// The table now has this value for the row, or none.
    pub fn note(&mut self, (resource, place): &(Resource, WaitKey), value: Option<bool>) {
        if self.lanes.is_empty() {
            return;
        }
        let Some(front) = self.lanes.get_mut(&(resource.clone(), place.lane())) else { return };
        self.rows -= usize::from(front.places.remove(place).is_some());
        if let Some(value) = value.filter(|_| Rest::Place(place.clone()) < front.rest_from) {
            front.places.insert(place.clone(), value);
            self.rows += 1;
            self.trim();
        }
    }

    /// The lane's first rows that come before `end`, but no more than `most`.
    pub fn ahead_of(
        &mut self,
        db: &dyn Read,
        lane: (Resource, Lane),
        end: &WaitKey,
        most: usize,
    ) -> Result<Vec<(WaitKey, bool)>, StoreError> {
        let new = || Front { places: BTreeMap::new(), rest_from: Rest::Start };
        let front = self.lanes.entry(lane.clone()).or_insert_with(new);
        while front.places.len() < most && front.rest_from < Rest::Place(end.clone()) {
            let first = match &front.rest_from {
                Rest::Place(place) => Some((lane.0.clone(), place.clone())),
                Rest::Start | Rest::End => None,
            };
            let mut rows = CONTENDERS.resume(db, &lane, first.as_ref());
            for row in rows.by_ref().take(READ_AT_ONCE.get()) {
                let ((_, place), allows_netting) = row?;
                self.rows += usize::from(front.places.insert(place, allows_netting).is_none());
            }
            front.rest_from = rows.next().transpose()?.map_or(Rest::End, |it| Rest::Place(it.0.1));
        }
        let ahead = front.places.range(..end).take(most).map(|(place, it)| (place.clone(), *it));
        let ahead = ahead.collect();
        self.trim();
        Ok(ahead)
    }

    fn trim(&mut self) {
        if self.rows + self.lanes.len() > ROOM.get() {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use base::Scale;
    use ledger::{Account, TradeKey};
    use proptest::prelude::*;
    use store::{MemoryStore, Store, Transaction};

    use super::*;

    fn row(need: u128) -> (Resource, WaitKey) {
        let key = TradeKey { submitter: "a".parse().unwrap(), id: "t".parse().unwrap() };
        let cash = Account::new(key.submitter.clone(), "EUR".parse().unwrap());
        (Resource::Funds(cash), WaitKey::unranked((need, key)))
    }

    proptest! {
        #[test]
        fn those_ahead_are_the_tables_however_few_are_cached(
            caches in 1..12usize,
            steps in prop::collection::vec((0..24u128, any::<Option<bool>>(), 0..25u128), 0..100),
        ) {
            let store = MemoryStore::default();
            let (mut db, mut rivals) = (Transaction::new(store.snapshot()), Rivals::default());
            Scale { caches: Some(caches), ..Scale::USUAL }.during(|| {
                for (need, value, end) in steps {
                    match value {
                        Some(value) => CONTENDERS.put(&mut db, &row(need), &value),
                        None => CONTENDERS.delete(&mut db, &row(need)),
                    }
                    rivals.note(&row(need), value);
                    let (resource, end) = row(end);
                    let all = CONTENDERS.with_prefix(&db, &()).map(|it| it.map(|(key, it)| (key.1, it)).unwrap());
                    let stored = Vec::from_iter(all.filter(|it| it.0 < end).take(6));
                    assert!(rivals.ahead_of(&db, (resource, end.lane()), &end, 6).unwrap() == stored);
                }
            });
        }
    }
}

//! A read-only look at what a node's disk really holds, whoever may or may not ask for it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use ledger::{Contract, Leg, Offset, Party, TradeKey, Update};
use store::lsm::View;
use store::{Read, Row, StoreError};

use crate::state::directory::{Backing, StoredDirectory};
use crate::state::pool;
use crate::state::schema::{HOLDINGS, LOTS, Names, POSITION, PRUNED_THROUGH, UPDATES, UpdatePlace};

/// The store as of its last sync before it was opened. Its node may be running.
pub struct Inspection(View, OnceLock<Names>);

impl Inspection {
    pub fn of(store: View) -> Self {
        Self(store, OnceLock::new())
    }

    /// How far into the log the store reaches.
    pub fn offset(&self) -> Result<Offset, StoreError> {
        let position = POSITION.get(&self.0, &())?;
        Ok(position.map_or(Offset::ZERO, |(_, position)| position.offset))
    }

    pub fn roster(&self) -> Result<commit::Roster, StoreError> {
        Ok(crate::state::schema::read_roster(&self.0)?.unwrap_or_default())
    }

    fn names(&self) -> Result<&Names, StoreError> {
        if let Some(names) = self.1.get() {
            return Ok(names);
        }
        let store = self.0.clone();
        let backing = Backing::new(move || Ok(Box::new(store.clone())));
        let names = StoredDirectory::open(&self.0, &backing)?.names;
        Ok(self.1.get_or_init(|| names))
    }

    /// The history of every party on the node.
    pub fn updates(&self) -> Result<Vec<(Party, Update)>, StoreError> {
        let names = self.names()?;
        let mut updates = Vec::new();
        for row in UPDATES.with_prefix(&self.0, &()) {
            let ((party, place), entry) = row?;
            if PRUNED_THROUGH.get(&self.0, &party)? < Some(place.offset) {
                updates.push((party, entry.to_update(place, names)?));
            }
        }
        Ok(updates)
    }

    /// The legs of one of [`Self::updates`], by their places in the request, which tell equal legs apart.
    pub fn legs_by_place(
        &self,
        party: &Party,
        update: &Update,
    ) -> Result<BTreeMap<u8, Leg>, StoreError> {
        let trade = TradeKey { submitter: update.submitter.clone(), id: update.trade_id.clone() };
        let first = UpdatePlace::first(update.offset, update.requested_at);
        let entry = first.find(&self.0, (party, &trade), self.names()?)?;
        Ok(entry.iter().flat_map(|(_, it)| it.places()).zip(update.legs.iter().cloned()).collect())
    }

    /// Whether some updates, and with them their memos, are gone.
    pub fn is_pruned(&self) -> Result<bool, StoreError> {
        let first = PRUNED_THROUGH.with_prefix(&self.0, &()).next();
        Ok(first.transpose()?.is_some())
    }

    pub fn contracts(&self) -> Result<Vec<Contract>, StoreError> {
        let db = &self.0;
        let mut live = Vec::new();
        for row in HOLDINGS.with_prefix(db, &()) {
            let (account, holding) = row?;
            for row in pool::rows(db, &account, holding.front..holding.end())? {
                live.push(row.map(|(_, pooled)| pooled.contract(&account))?);
            }
            for row in LOTS.with_prefix(db, &account) {
                live.push(row.map(|((_, name), lot)| lot.contract(&account, &name))?);
            }
        }
        Ok(live)
    }

    /// Every row of every table, with its whole key, so that a search for a memo cannot miss it.
    pub fn for_each_row(&self, mut visit: impl FnMut(Row)) -> Result<(), StoreError> {
        Self::PARTS.into_iter().try_for_each(|part| self.for_each_row_in(part, &mut visit))
    }

    /// Each row is in one of these, and they can be read side by side.
    pub const PARTS: Range<u8> = 0..u8::MAX;

    pub fn for_each_row_in(&self, part: u8, mut visit: impl FnMut(Row)) -> Result<(), StoreError> {
        self.0.scan(vec![part]..vec![part + 1]).try_for_each(|row| row.map(&mut visit))
    }
}

//! The counts that many offers share: a party's numbers and changes, and what one member's offers may cost.
//!
//! Any two offers would conflict on those rows. So a helper leaves them alone. It takes the numbers that were
//! [foreseen](super::numbering), supposes that every allowance has room, and lists what it would have counted.
//!
//! **Invariant:** adopting its work gives the rows that the core would have written. It holds because the core first
//! goes through that list on the true counts, by the same rules, and does the work itself if anything was wrongly supposed.

use std::time::Duration;

use base::Bound;
use commit::codec::encode;
use ledger::{OfferStatus, Offset, Party};
use store::{Read, StoreError};
use stream::MemberId;

use crate::Topic;
use crate::core::Step;
use crate::state::schema::{
    EARLIER_OFFER_CHANGES, OFFER_ALLOWANCES, OFFER_CHANGES, OFFER_COUNTS, OfferAllowance,
    OfferCounts, OfferKey, OfferProgress, OfferRecord, Serial, StoredOfferChange,
};
use crate::state::table::{Key, Row, Table};

const MAX_KEPT: Bound = Bound::allowance(16_384, 1);
const MAX_UNANSWERED_A_DAY: Bound = Bound::allowance(65_536, 4);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// What happens to one of a member's offers, as far as its allowance is concerned.
#[derive(Clone, Copy)]
pub enum Usage {
    /// An advice is filed, for which so many `more` offers are kept. The node's own always have room.
    Filed {
        more: u32,
        is_own: bool,
        settle_by: Offset,
        now: Offset,
    },
    Removed,
    Matched,
    /// A pairing has come to nothing.
    Fruitless {
        cost: u32,
        now: Offset,
    },
}

impl Usage {
    /// Returns whether the allowance covers it.
    fn count(self, it: &mut OfferAllowance) -> bool {
        let (max_kept, max_unanswered) = (MAX_KEPT.get() as u32, MAX_UNANSWERED_A_DAY.get() as u32);
        match self {
            Self::Filed { more, is_own, settle_by, now } => {
                let (day, filed) = unanswered_today(it, now);
                if !is_own && (it.kept + more > max_kept || filed >= max_unanswered) {
                    it.dropped_until = it.dropped_until.max(settle_by);
                    return false;
                }
                (it.kept, it.unanswered) = (it.kept + more, (day, filed.saturating_add(1)));
                true
            }
            // Only a helper's work that is out of date removes one that is not there.
            Self::Removed => it.kept.checked_sub(1).map(|kept| it.kept = kept).is_some(),
            Self::Matched => {
                it.unanswered.1 = it.unanswered.1.saturating_sub(1);
                true
            }
            Self::Fruitless { cost, now } => {
                let (day, filed) = unanswered_today(it, now);
                it.unanswered = (day, filed.saturating_add(cost));
                it.unanswered.1 <= max_unanswered
            }
        }
    }
}

fn unanswered_today(allowance: &OfferAllowance, now: Offset) -> (u64, u32) {
    let today = now.since(Offset::ZERO).as_secs() / DAY.as_secs();
    if allowance.unanswered.0 == today { allowance.unanswered } else { (today, 0) }
}

/// What a helper would have counted, in order.
#[derive(Default)]
pub struct Tallies {
    /// Those that it may take.
    pub foreseen: Vec<OfferKey>,
    numbers: Vec<OfferKey>,
    usages: Vec<(MemberId, Usage)>,
    /// Each is encoded as its table has it.
    changes: Vec<(Party, Vec<u8>)>,
}

/// The rows once those numbers and usages are counted.
#[derive(Default)]
pub struct Counted {
    counts: Vec<(Party, OfferCounts)>,
    allowances: Vec<(MemberId, OfferAllowance)>,
}

impl Tallies {
    /// `None` if the helper has supposed wrongly.
    pub fn count(&self, db: &dyn Read) -> Result<Option<Counted>, StoreError> {
        let mut counted = Counted::default();
        for (party, Serial(number)) in &self.numbers {
            let counts = row_in(&mut counted.counts, db, OFFER_COUNTS, party)?;
            counts.offers += 1;
            if counts.offers != *number {
                return Ok(None);
            }
        }
        for (member, usage) in &self.usages {
            if !usage.count(row_in(&mut counted.allowances, db, OFFER_ALLOWANCES, member)?) {
                return Ok(None);
            }
        }
        Ok(Some(counted))
    }
}

/// It is read from the store the first time.
fn row_in<'a, K: Key + Clone + PartialEq, V: Row + Default>(
    rows: &'a mut Vec<(K, V)>,
    db: &dyn Read,
    table: Table<K, V>,
    key: &K,
) -> Result<&'a mut V, StoreError> {
    let place = rows.iter().position(|(it, _)| it == key).unwrap_or(rows.len());
    if place == rows.len() {
        rows.push((key.clone(), table.get(db, key)?.unwrap_or_default()));
    }
    Ok(&mut rows[place].1)
}

impl Step<'_> {
    pub(super) fn next_offer_key(&mut self, party: &Party) -> Result<OfferKey, StoreError> {
        if let Some(Tallies { foreseen, numbers, .. }) = self.tallies() {
            let place = foreseen.iter().position(|(it, _)| it == party);
            let unforeseen = || StoreError::Unavailable("only the core knows the number".into());
            let key = foreseen.remove(place.ok_or_else(unforeseen)?);
            numbers.push(key.clone());
            return Ok(key);
        }
        let mut counts = OFFER_COUNTS.get(&self.db, party)?.unwrap_or_default();
        counts.offers += 1;
        OFFER_COUNTS.put(&mut self.db, party, &counts);
        Ok((party.clone(), Serial(counts.offers)))
    }

    /// Adds a change to its party's stream.
    pub(super) fn publish_offer(&mut self, status: OfferStatus) -> Result<(), StoreError> {
        let party = status.terms.party.clone();
        match self.context.is_revised() {
            true => {
                self.add_offer_change((party, encode(&StoredOfferChange::Whole(status.into()))))
            }
            false => self.add_offer_change((party, encode(&status))),
        }
    }

    /// The same for an offer that has a record.
    pub(super) fn publish_progress(
        &mut self,
        progress: OfferProgress,
        record: &OfferRecord,
    ) -> Result<(), StoreError> {
        if !self.context.is_revised() {
            return self.publish_offer(progress.into_status(record));
        }
        let party = record.offer.terms.party.clone();
        self.add_offer_change((party, encode(&StoredOfferChange::Own(progress))))
    }

    fn add_offer_change(&mut self, change: (Party, Vec<u8>)) -> Result<(), StoreError> {
        self.effects.touched.push(Topic::Instructions(change.0.clone()));
        if let Some(tallies) = self.tallies() {
            tallies.changes.push(change);
            return Ok(());
        }
        self.write_counts(Counted::default(), &[change])
    }

    /// Returns whether the allowance of the party's member covers it.
    pub(super) fn use_allowance(
        &mut self,
        party: &Party,
        usage: Usage,
    ) -> Result<bool, StoreError> {
        let Ok(member) = self.context.directory.host(party) else { return Ok(false) };
        if let Some(tallies) = self.tallies() {
            tallies.usages.push((member, usage));
            return Ok(true);
        }
        let mut allowance = OFFER_ALLOWANCES.get(&self.db, &member)?.unwrap_or_default();
        let is_covered = usage.count(&mut allowance);
        OFFER_ALLOWANCES.put(&mut self.db, &member, &allowance);
        Ok(is_covered)
    }

    /// For a helper's work that has just been adopted.
    pub(crate) fn write_tallies(
        &mut self,
        tallies: &Tallies,
        counted: Counted,
    ) -> Result<(), StoreError> {
        self.write_counts(counted, &tallies.changes)
    }

    fn write_counts(
        &mut self,
        mut rows: Counted,
        changes: &[(Party, Vec<u8>)],
    ) -> Result<(), StoreError> {
        for (party, change) in changes {
            let counts = row_in(&mut rows.counts, &self.db, OFFER_COUNTS, party)?;
            let key = (party.clone(), counts.changes);
            match self.context.is_revised() {
                true => OFFER_CHANGES.put_encoded(&mut self.db, &key, change),
                false => EARLIER_OFFER_CHANGES.put_encoded(&mut self.db, &key, change),
            }
            counts.changes += 1;
        }
        rows.counts.iter().for_each(|(party, it)| OFFER_COUNTS.put(&mut self.db, party, it));
        rows.allowances
            .iter()
            .for_each(|(member, it)| OFFER_ALLOWANCES.put(&mut self.db, member, it));
        Ok(())
    }

    /// Only a helper has them.
    pub(crate) fn tallies(&mut self) -> Option<&mut Tallies> {
        self.postponed.as_mut().map(|it| &mut it.tallies)
    }
}

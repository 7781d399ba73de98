//! Finding out whether a member's replicas have drifted apart under format 5, whose first release left timers
//! behind at some replicas and not at others.
//!
//! At the upgrade each replica ends those timers, and then logs a digest of its offers. Mostly all have the
//! same, and that is the end of it. At the offset of each further digest, all number their offers afresh.
//!
//! **Why they then agree:** every replica has the same own offers in the same order, since the log alone files
//! those. It forgets the alleged ones, as if it had had no room for them, so they still match. What is left to
//! differ is in the own offers' rows, which the replicas [restate](super::restatements).

use std::collections::BTreeMap;

use commit::codec::encode;
use ledger::{Offset, Party};
use store::{Read, StoreError};

use super::missed::Journal;
use super::restatements::unstated;
use super::roll_call;
use crate::core::Step;
use crate::core::offer::life_cycle::{next_timer, timer};
use crate::state::book::{Book, BookEntry};
use crate::state::schema::{
    ALLEGED_OFFERS, Census, LOGGED_CENSUSES, OFFER_ALLOWANCES, OFFER_COUNTS, OFFER_LINKS, OFFERS,
    OPEN_OFFERS, OfferAllowance, OfferCounts, OfferFate, OfferKey, OfferRecord, REFERENCES, Serial,
    Timer, UNLOGGED_CENSUS, UNTOLD_OFFERS,
};
use crate::state::table::{Key, Row, Table};
use crate::{Context, OfferNotice};

impl Step<'_> {
    /// For the offset of the upgrade.
    pub(crate) fn take_census(&mut self, now: Offset) -> Result<(), StoreError> {
        if OFFER_COUNTS.with_prefix(&self.db, &()).next().transpose()?.is_none() {
            return Ok(());
        }
        self.end_overdue_timers(now)?;
        self.watch_earlier_releases(now)?;
        let (mut hasher, mut last_number) = (blake3::Hasher::new(), 0);
        for (party, counts) in rows(&self.db, OFFER_COUNTS, &())? {
            hasher.update(&encode(&(party, counts.offers)));
            last_number = counts.offers.max(last_number);
        }
        for (key, ()) in rows(&self.db, OPEN_OFFERS, &())? {
            let own = OFFERS.get(&self.db, &key)?;
            let own = own.map(|it| (it.id, OfferFate::of(&it)));
            hasher.update(&encode(&(&key, own, ALLEGED_OFFERS.get(&self.db, &key)?)));
        }
        for (member, allowance) in rows(&self.db, OFFER_ALLOWANCES, &())? {
            let allowance = OfferAllowance { unanswered: (0, 0), ..allowance };
            OFFER_ALLOWANCES.put(&mut self.db, &member, &allowance);
            hasher.update(&encode(&(member, allowance)));
        }
        let census = Census { digest: hasher.finalize().into(), last_number };
        UNLOGGED_CENSUS.put(&mut self.db, &(), &census);
        self.instructions.reminders.wake();
        Ok(())
    }

    /// For what one of this member's replicas has logged about it.
    pub(crate) fn on_word_of_twin(
        &mut self,
        notice: &OfferNotice,
        now: Offset,
    ) -> Result<(), StoreError> {
        match notice {
            OfferNotice::Census(census) => self.on_census(census, now),
            OfferNotice::Restated(all) => {
                all.iter().try_for_each(|it| self.on_restatement(it, now))
            }
            OfferNotice::Present { replica, censuses } => self.on_answer(*replica, *censuses),
            OfferNotice::Missed(all) if self.context.is_live() => {
                all.iter().try_for_each(|it| self.on_missed(it, now))
            }
            _ => Ok(()),
        }
    }

    fn on_census(&mut self, census: &Census, now: Offset) -> Result<(), StoreError> {
        if UNLOGGED_CENSUS.get(&self.db, &())?.is_some_and(|own| own.digest == census.digest) {
            UNLOGGED_CENSUS.delete(&mut self.db, &());
            self.instructions.reminders.wake();
        }
        let mut logged = LOGGED_CENSUSES.get(&self.db, &())?.unwrap_or_default();
        if logged.iter().any(|it| it.digest == census.digest) {
            return Ok(());
        }
        let mut last_number = census.last_number;
        if let Some(earlier) = logged.last() {
            // Each replica has gone on numbering since its census, but none has come near the offset.
            last_number =
                self.number_afresh(now.0.max(last_number).max(earlier.last_number), now)?;
        }
        logged.push(Census { last_number, ..*census });
        LOGGED_CENSUSES.put(&mut self.db, &(), &logged);
        self.void_answers()
    }

    /// Each party's numbers begin after `taken`. It returns the highest.
    fn number_afresh(&mut self, taken: u64, now: Offset) -> Result<u64, StoreError> {
        for (key, _) in rows(&self.db, ALLEGED_OFFERS, &())? {
            self.remove_alleged_offer(&key, now)?;
        }
        let forgotten = OfferAllowance { dropped_until: Offset::MAX, ..OfferAllowance::default() };
        for member in self.context.keyring.roster().members.keys() {
            OFFER_ALLOWANCES.put(&mut self.db, member, &forgotten);
        }
        let mut highest = taken;
        for (party, _) in rows(&self.db, OFFER_COUNTS, &())? {
            highest = highest.max(self.renumber(&party, taken, now)?);
        }
        Ok(highest)
    }

    /// Returns the party's new count. That is zero if it has made no offer, as at a twin that has no row for it.
    fn renumber(&mut self, party: &Party, taken: u64, now: Offset) -> Result<u64, StoreError> {
        let offers = rows(&self.db, OFFERS, party)?;
        offers.iter().try_for_each(|(key, record)| self.take_out(key, record))?;
        let (mut serials, mut count) = (BTreeMap::new(), 0);
        for (number, ((_, old), mut record)) in (taken + 1..).zip(offers.into_iter().rev()) {
            let key = (party.clone(), Serial(number));
            serials.insert(old, key.1);
            count = number;
            REFERENCES.put(&mut self.db, &(party.clone(), record.offer.reference.clone()), &key.1);
            self.owe_restatement(&record);
            if record.state.is_final() && !record.owes_advice() {
                OFFERS.put(&mut self.db, &key, &record);
            } else {
                // Twins may differ on what the counterparty has been told, so it is told again.
                record.allege_at = None;
                self.save_offer(&key, None, record, now)?;
            }
        }
        for (case, mut link) in rows(&self.db, OFFER_LINKS, party)? {
            let lost = || StoreError::Damaged("an instruction's offer is gone".into());
            link.serial = *serials.get(&link.serial).ok_or_else(lost)?;
            OFFER_LINKS.put(&mut self.db, &case, &link);
        }
        let counts = OFFER_COUNTS.get(&self.db, party)?.unwrap_or_default();
        OFFER_COUNTS.put(&mut self.db, party, &OfferCounts { offers: count, ..counts });
        Ok(count)
    }

    /// Deletes the rows that have the offer's number in their keys.
    fn take_out(&mut self, key: &OfferKey, record: &OfferRecord) -> Result<(), StoreError> {
        let terms = &record.offer.terms;
        let entry = BookEntry { cash: terms.cash_amount(), serial: key.1 };
        Book::of_own_offers(terms, record.offer.controls.start()).remove(&mut self.db, entry)?;
        if let Some(at) = next_timer(record) {
            self.clear_expiry(&timer(at, &key.0, Timer::Offer(key.1)));
        }
        OFFERS.delete(&mut self.db, key);
        OPEN_OFFERS.delete(&mut self.db, key);
        UNTOLD_OFFERS.delete(&mut self.db, key);
        Ok(())
    }
}

/// What this replica has yet to log about it.
pub fn owed_to_twins(
    db: &dyn Read,
    context: &Context,
    journal: Option<&mut Journal>,
) -> Result<Vec<OfferNotice>, StoreError> {
    let census = UNLOGGED_CENSUS.get(db, &())?.map(OfferNotice::Census);
    let stated = Some(unstated(db)?).filter(|it| !it.is_empty()).map(OfferNotice::Restated);
    Ok([census, stated, roll_call::answer(db, context, journal)?].into_iter().flatten().collect())
}

fn rows<K: Key, V: Row>(
    db: &dyn Read,
    table: Table<K, V>,
    prefix: &impl Key,
) -> Result<Vec<(K, V)>, StoreError> {
    table.with_prefix(db, prefix).collect()
}

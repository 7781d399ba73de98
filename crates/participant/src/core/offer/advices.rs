//! What this node's parties are told of others' offers, and the matching that follows.
//!
//! **Invariant:** the books never hold an offer to receive and an alleged offer to deliver that match, since
//! whichever comes second looks for the other. A pair leaves the books together, so twins pair one to one.
//! The exception is an offer that has asked for a closer one, which may have been dropped.
//!
//! **Why a member cannot fill the disk:** only so many of its offers are kept, and only so many are filed
//! in a day without a match. One that matches at once needs no room. One that finds none is not lost: its
//! node alleges it again, and does so at once if a party here offers the other side and asks.

use std::time::Duration;

use ledger::{Offer, OfferTerms, Offset, Party};
use store::StoreError;

use crate::core::Step;
use crate::core::offer::life_cycle::timer;
use crate::core::offer::tallies::Usage;
use crate::state::alleged_books::Places;
use crate::state::book::{Book, BookEntry, MatchingField};
use crate::state::schema::{
    ALLEGED_OFFER_SERIALS, ALLEGED_OFFERS, Advice, AllegedOffer, Disclosure, INSTRUCTION_RECORDS,
    InstructionKey, OFFER_LINKS, OPEN_OFFERS, OfferKey, OfferRecord, Pairing, TRADES, Timer,
};

/// More than one, so that the number under way grows for as long as they match.
const TWINS_PER_MATCH: usize = 2;
/// The least pause before an unmatched offer is alleged again: if it asks after a dropped one, and if not.
const ALLEGE_AGAIN_AFTER: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));

impl Step<'_> {
    /// With `asks`, the sender may have had no room for the offer here that would match.
    pub(super) fn on_advice(
        &mut self,
        advice: &Advice,
        asks: bool,
        now: Offset,
    ) -> Result<(), StoreError> {
        let terms = &advice.terms;
        if !self.context.hosts(&terms.counterparty)
            || terms.party == terms.counterparty
            || !self.knows_names(terms)
        {
            return Ok(());
        }
        let name = (terms.counterparty.clone(), terms.party.clone(), advice.id);
        let earlier =
            match ALLEGED_OFFER_SERIALS.get(&self.db, &name)?.map(|it| (name.0.clone(), it)) {
                Some(key) if self.drop_if_void(&key, now)? => None,
                earlier => earlier,
            };
        let case = advice.disclosure.pairing.map(|it| (name.0.clone(), it.trade_key(terms, 1)));
        let may_pair = match &case {
            Some(case) => terms.delivers() && self.is_unused(case)?,
            None => !terms.delivers(),
        };
        if !may_pair || advice.settle_by() < now {
            earlier.iter().try_for_each(|key| self.remove_alleged_offer(key, now).map(drop))?;
            return case.map_or(Ok(()), |case| self.hear_counterparty(&case, advice, now));
        }
        if terms.delivers() && self.pair_with_own(advice, now)? {
            return match earlier {
                Some(key) => self.remove_alleged_offer(&key, now).map(drop),
                // So the numbers do not depend on which of the two came first, and can be foreseen.
                None if self.context.is_live() => self.next_offer_key(&name.0).map(drop),
                None => Ok(()),
            };
        }
        if asks
            && !terms.delivers()
            && let Some(key) = self.closest_own(advice)?
        {
            self.allege_again(&key, now)?;
        }
        if let Some(key) = earlier {
            let alleged = self.alleged_offer(&key)?;
            let kept = Advice { revision: advice.revision, ..alleged.advice.clone() };
            if kept == *advice {
                return Ok(());
            }
            if self.has_standings() && (Advice { disclosure: advice.disclosure, ..kept }) == *advice
            {
                return self.revise_alleged_offer(&key, alleged, advice, now);
            }
            self.remove_alleged_offer(&key, now)?;
        }
        self.keep_alleged_offer(advice, now)
    }

    /// It keeps its number, and so its age in the books. But it counts as one more that was filed today.
    fn revise_alleged_offer(
        &mut self,
        key: &OfferKey,
        before: AllegedOffer,
        advice: &Advice,
        now: Offset,
    ) -> Result<(), StoreError> {
        if !self.count_filing(advice, 0, now)? {
            return self.remove_alleged_offer(key, now).map(drop);
        }
        let timer_of = |it: &Advice| timer(it.settle_by(), &key.0, Timer::AllegedOffer(key.1));
        self.clear_expiry(&timer_of(&before.advice));
        self.set_expiry(timer_of(advice));
        ALLEGED_OFFERS.put(&mut self.db, key, &AllegedOffer { advice: advice.clone(), ..before });
        self.publish_offer(advice.status(key.1, now, false))
    }

    fn allege_again(&mut self, key: &OfferKey, now: Offset) -> Result<(), StoreError> {
        self.update_offer(key, now, |_, record| {
            record.allege_at = None;
            Ok(())
        })
    }

    /// An offer to deliver has been bound after it was alleged again. Until then it was the answer to every
    /// question about its terms, so the next of its twins are alleged unasked. Each of those does the same if it matches.
    pub(super) fn pass_questions_on(
        &mut self,
        Offer { terms, controls, .. }: &Offer,
        now: Offset,
    ) -> Result<(), StoreError> {
        let wanted @ (_, cash) = (controls.start(), terms.cash_amount());
        for _ in 0..TWINS_PER_MATCH {
            let found = Book::closest_for_date(&self.db, self.context, wanted, |it| {
                Book::of_own_offers(terms, it)
            })?;
            let Some(twin) = found.filter(|it| it.cash == cash) else { break };
            self.allege_again(&(terms.party.clone(), twin.serial), now)?;
        }
        Ok(())
    }

    /// The log shows that the counterparty has been told this.
    pub(crate) fn note_advice(
        &mut self,
        record: &mut OfferRecord,
        told: Disclosure,
        now: Offset,
    ) -> Result<(), StoreError> {
        let age = now.since(record.made_at);
        let pause = match crate::offer_notice::asks(&self.db, self.context, record, now)? {
            true => age.max(ALLEGE_AGAIN_AFTER.0),
            false => (3 * age).max(ALLEGE_AGAIN_AFTER.1),
        };
        // An advice that a change has overtaken does not count as the allegement that is due.
        record.allege_at = (told == record.disclosure()).then(|| now.plus(pause));
        (record.told, record.told_at) = (told, now);
        Ok(())
    }

    /// `case` is the first part of the trade that the advice is about.
    fn hear_counterparty(
        &mut self,
        case: &InstructionKey,
        advice: &Advice,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(link) = OFFER_LINKS.get(&self.db, case)? else { return Ok(()) };
        let (sender, until) = (&advice.terms.party, advice.settle_by());
        let still_offers = self.has_agreeing_ends() && now <= until;
        self.update_offer(&(case.0.clone(), link.serial), now, |step, record| {
            if record.offer.terms.counterparty != *sender {
                return Ok(());
            }
            let is_over = record.state.is_final() && record.delivered() == 0;
            let pairing =
                record.pairing.as_mut().filter(|it| Some(it.id) == advice.disclosure.pairing);
            // The withdrawal was dropped, or went by an earlier deadline. Only it gives the sender a new id.
            if still_offers && (is_over || pairing.is_none()) {
                step.withdraw(case, &record.offer.terms, until, now)?;
            }
            if let Some(pairing) = pairing.filter(|it| it.their_stance.0 <= advice.revision) {
                pairing.their_stance = (advice.revision, advice.disclosure.stance);
                pairing.their_min_partial = pairing.their_min_partial.or(advice.min_partial);
                if still_offers {
                    pairing.their_settle_by = pairing.their_settle_by.max(until);
                }
            }
            Ok(())
        })
    }

    /// Pairs an offer to receive with the closest and oldest that has been alleged, if there is one.
    ///
    /// If a closer one may have found no room, it takes only its exact amount. Otherwise it asks, and the
    /// deliverer's node answers with the closest of all.
    pub(super) fn pair_with_closest(
        &mut self,
        key: &OfferKey,
        record: &mut OfferRecord,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let (terms, settle_from) = (&record.offer.terms, record.offer.controls.start());
        let cash = terms.cash_amount();
        let book = |from| Book::of_alleged_offers(terms, from, MatchingField::Cash);
        let must_ask = self.has_agreeing_ends()
            && record.offer.tolerance > 0
            && crate::offer_notice::asks(&self.db, self.context, record, now)?;
        let tolerance = if must_ask { 0 } else { record.offer.tolerance };
        while let Some(found) =
            Book::closest_for_date(&self.db, self.context, (settle_from, cash), book)?
            && found.cash.abs_diff(cash) <= tolerance
        {
            let theirs = (key.0.clone(), found.serial);
            if self.drop_if_void(&theirs, now)? {
                continue;
            }
            let advice = self.remove_alleged_offer(&theirs, now)?;
            // Its timer may be behind many others.
            if now <= advice.settle_by() {
                return self.pair(key, record, &advice, now).map(|()| true);
            }
        }
        Ok(false)
    }

    /// The same, for an offer to deliver that comes second.
    fn pair_with_own(&mut self, advice: &Advice, now: Offset) -> Result<bool, StoreError> {
        let mut is_paired = false;
        while !is_paired && let Some(key) = self.closest_own(advice)? {
            self.update_offer(&key, now, |step, record| {
                is_paired = now <= record.offer.settle_by
                    && !crate::freeze::has_offer(&step.db, step.context, record)?;
                if is_paired { step.pair(&key, record, advice, now) } else { Ok(()) }
            })?;
        }
        Ok(is_paired)
    }

    fn closest_own(&self, advice: &Advice) -> Result<Option<OfferKey>, StoreError> {
        let terms = advice.terms.mirrored();
        let wanted = (advice.settle_from, terms.cash_amount());
        let found = Book::closest_for_date(&self.db, self.context, wanted, |it| {
            Book::of_own_offers(&terms, it)
        })?;
        Ok(found.map(|it| (terms.party, it.serial)))
    }

    fn pair(
        &mut self,
        key: &OfferKey,
        record: &mut OfferRecord,
        theirs: &Advice,
        now: Offset,
    ) -> Result<(), StoreError> {
        record.pairing = theirs.disclosure.pairing.map(|id| Pairing {
            their_min_partial: theirs.min_partial,
            their_settle_by: theirs.settle_by(),
            ..Pairing::new(id, &theirs.terms)
        });
        self.instruct_remainder(key, record, None, now)
    }

    /// Returns whether the sender's allowance covers the advice, for which so many `more` offers are kept.
    fn count_filing(
        &mut self,
        advice: &Advice,
        more: u32,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let (party, settle_by) = (&advice.terms.party, advice.settle_by());
        let is_own = self.context.hosts(party);
        self.use_allowance(party, Usage::Filed { more, is_own, settle_by, now })
    }

    pub(crate) fn keep_alleged_offer(
        &mut self,
        advice: &Advice,
        now: Offset,
    ) -> Result<(), StoreError> {
        if !self.count_filing(advice, 1, now)? {
            return Ok(());
        }
        let terms = advice.terms.mirrored();
        let key = self.next_offer_key(&terms.party)?;
        let entry = BookEntry { cash: terms.cash_amount(), serial: key.1 };
        let places = Places { terms: &terms, settle_from: advice.settle_from };
        places.insert(&mut self.db, self.context, entry)?;
        let alleged = AllegedOffer { advice: advice.clone(), alleged_at: now };
        ALLEGED_OFFERS.insert(&mut self.db, &key, &alleged);
        OPEN_OFFERS.insert(&mut self.db, &key, &());
        let name = (terms.party, terms.counterparty, advice.id);
        ALLEGED_OFFER_SERIALS.insert(&mut self.db, &name, &key.1);
        self.set_expiry(timer(advice.settle_by(), &key.0, Timer::AllegedOffer(key.1)));
        self.publish_offer(advice.status(key.1, now, false))
    }

    /// An offer that was alleged before the log was resumed is frozen at its own node, which alleges it again once
    /// it is thawed. One from before this node's keys were given up may have ended unseen, and is alleged again
    /// if it has not. Returns whether this was either.
    pub(crate) fn drop_if_void(&mut self, key: &OfferKey, now: Offset) -> Result<bool, StoreError> {
        if self.context.ticket().is_none() && self.context.keyring.roster().lost.is_empty() {
            return Ok(false);
        }
        let Some(AllegedOffer { alleged_at, .. }) = ALLEGED_OFFERS.get(&self.db, key)? else {
            return Ok(false);
        };
        let me = self.context.me();
        // Until the others tell all again, the copy is the best that there is.
        let is_void = self.context.ticket().is_some() && self.context.was_resumed_after(alleged_at)
            || self.is_void(me, alleged_at)? && !self.is_void(me, now)?;
        if is_void {
            self.remove_alleged_offer(key, now)?;
        }
        Ok(is_void)
    }

    pub(crate) fn remove_alleged_offer(
        &mut self,
        key: &OfferKey,
        now: Offset,
    ) -> Result<Advice, StoreError> {
        let advice = self.alleged_offer(key)?.advice;
        let terms = advice.terms.mirrored();
        let entry = BookEntry { cash: terms.cash_amount(), serial: key.1 };
        Places { terms: &terms, settle_from: advice.settle_from }.remove(&mut self.db, entry)?;
        ALLEGED_OFFERS.delete(&mut self.db, key);
        OPEN_OFFERS.delete(&mut self.db, key);
        ALLEGED_OFFER_SERIALS.delete(&mut self.db, &(terms.party, terms.counterparty, advice.id));
        self.clear_expiry(&timer(advice.settle_by(), &key.0, Timer::AllegedOffer(key.1)));
        self.use_allowance(&advice.terms.party, Usage::Removed)?;
        self.publish_offer(advice.status(key.1, now, true))?;
        Ok(advice)
    }

    pub(super) fn count_match(&mut self, counterparty: &Party) -> Result<(), StoreError> {
        self.use_allowance(counterparty, Usage::Matched).map(drop)
    }

    /// The offer's pairing has come to nothing. Returns whether the counterparty's allowance covers that.
    pub(super) fn count_fruitless_match(
        &mut self,
        record: &OfferRecord,
        now: Offset,
    ) -> Result<bool, StoreError> {
        // One that was bound has been counted as a match.
        let cost = 1 + u32::from(record.is_bound());
        self.use_allowance(&record.offer.terms.counterparty, Usage::Fruitless { cost, now })
    }

    fn alleged_offer(&self, key: &OfferKey) -> Result<AllegedOffer, StoreError> {
        let lost = || StoreError::Damaged("an alleged offer is gone".into());
        ALLEGED_OFFERS.get(&self.db, key)?.ok_or_else(lost)
    }

    /// Whether the party has claimed nothing under the id, and the node has met no trade under it.
    pub(crate) fn is_unused(&self, case: &InstructionKey) -> Result<bool, StoreError> {
        Ok(INSTRUCTION_RECORDS.get(&self.db, case)?.is_none()
            && TRADES.get(&self.db, &case.1)?.is_none())
    }

    pub(super) fn knows_names(&self, terms: &OfferTerms) -> bool {
        let legs = terms.legs(0, terms.quantity.get());
        legs.iter().flatten().all(|leg| self.context.directory.confirmers(leg).is_ok())
    }
}

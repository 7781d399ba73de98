//! Offers follow a new calendar [as instructions do](crate::core::instruction::dates).

use base::version::Feature;
use ledger::{Obligation, Offset};
use store::StoreError;

use crate::core::Step;
use crate::core::instruction::dates::Moves;
use crate::core::offer::life_cycle::case_of;
use crate::state::book::{Book, BookEntry, MatchingField};
use crate::state::cut_deadlines::Subject;
use crate::state::openings;
use crate::state::schema::{
    ALLEGED_OFFERS, Advice, InstructionKey, InstructionRecord, MATCH_TIMES, OFFERS, OPEN_OFFERS,
    OfferKey, OfferRecord,
};

impl Step<'_> {
    /// For statements, both sides count a match from the deliverer's answer or from the first attempt, whichever the
    /// log has first. A deliverer shows as matched before that, so its row says "never" until then.
    pub(super) fn note_match_time(
        &mut self,
        case: &InstructionKey,
        record: &OfferRecord,
        life: &InstructionRecord,
        was_matched: bool,
        now: Offset,
    ) -> Result<(), StoreError> {
        let (delivers, was_attempted) = (record.offer.terms.delivers(), !life.attempts.is_empty());
        let awaits_answer = delivers && self.context.is_live();
        if !self.context.protocol().allows(Feature::BusinessDates)
            || !(record.is_matched() || was_attempted)
            || was_matched && !awaits_answer
        {
            return Ok(());
        }
        let counts = !awaits_answer || was_attempted || life.alleged_at.is_some();
        let time = match MATCH_TIMES.get(&self.db, case)? {
            None if was_matched => return Ok(()),
            None | Some(Obligation::NEVER) if counts => now,
            None => Obligation::NEVER,
            Some(_) => return Ok(()),
        };
        MATCH_TIMES.put(&mut self.db, case, &time);
        Ok(())
    }

    /// Offers for two times may now be for one date, so each offer to receive looks for its match again, the oldest first.
    pub(crate) fn move_offers(&mut self, moves: &Moves, now: Offset) -> Result<(), StoreError> {
        let open: Vec<_> = OPEN_OFFERS.with_prefix(&self.db, &()).collect::<Result<_, _>>()?;
        let oldest_first = || open.iter().rev().map(|(key, ())| key);
        oldest_first().try_for_each(|key| self.move_alleged_offer(key, moves, now))?;
        oldest_first().try_for_each(|key| self.move_own_offer(key, moves, now))
    }

    fn move_own_offer(
        &mut self,
        key: &OfferKey,
        moves: &Moves,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(record) = OFFERS.get(&self.db, key)? else { return Ok(()) };
        let before = (record.offer.controls.settle_from, record.offer.settle_by);
        let end = self.moved_deadline(&Subject::Offer(&record.offer), before.1, moves, now)?;
        let after = (self.moved_date(before.0, moves)?, end);
        if after == before && record.pairing.is_some() {
            return Ok(());
        }
        self.update_offer(key, now, |step, record| {
            (record.offer.controls.settle_from, record.offer.settle_by) = after;
            record.pairing.iter_mut().for_each(|it| it.split_at = None);
            let case = case_of(record).filter(|_| end != before.1);
            case.map_or(Ok(()), |case| step.move_deadline(&case, end, now))
        })
    }

    fn move_alleged_offer(
        &mut self,
        key: &OfferKey,
        moves: &Moves,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(mut alleged) = ALLEGED_OFFERS.get(&self.db, key)? else { return Ok(()) };
        let before = alleged.advice.settle_from;
        let after = self.moved_date(before, moves)?;
        if after == before {
            return Ok(());
        }
        // Whoever follows the stream has the old offset, which usually still stands for the same date.
        if !openings::equivalents(&self.db, after)?.contains(&before) {
            let advice = self.remove_alleged_offer(key, now)?;
            return self.keep_alleged_offer(&Advice { settle_from: after, ..advice }, now);
        }
        let terms = alleged.advice.terms.mirrored();
        let entry = BookEntry { cash: terms.cash_amount(), serial: key.1 };
        for field in MatchingField::ALL {
            Book::of_alleged_offers(&terms, before, field).remove(&mut self.db, entry)?;
            Book::of_alleged_offers(&terms, after, field).insert(&mut self.db, entry, u64::MAX)?;
        }
        alleged.advice.settle_from = after;
        ALLEGED_OFFERS.put(&mut self.db, key, &alleged);
        Ok(())
    }
}

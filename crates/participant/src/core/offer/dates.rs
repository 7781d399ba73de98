//! The dates of offers: how they follow a [calendar](crate::core::calendar), and when a match counts for statements.

use base::version::Feature;
use ledger::{Obligation, Offset, SettleFrom};
use store::StoreError;

use crate::core::Step;
use crate::core::offer::life_cycle::case_of;
use crate::state::alleged_books::Places;
use crate::state::book::BookEntry;
use crate::state::dates::Times;
use crate::state::schema::{
    ALLEGED_OFFERS, AllegedOffer, InstructionKey, InstructionRecord, MATCH_TIMES, OFFERS, OfferKey,
    OfferRecord,
};

impl Step<'_> {
    /// An offer to receive that is unmatched also looks for its match again, since an offset may now be a date's opening.
    pub(crate) fn retime_offer(&mut self, key: &OfferKey, now: Offset) -> Result<(), StoreError> {
        let record = OFFERS.get(&self.db, key)?;
        let Some(record) = record.filter(|it| self.context.is_live() && !it.state.is_final())
        else {
            return Ok(());
        };
        let stored = Times::of_offer(&self.db, &record)?;
        let times = stored.resolved(self.context, now);
        if times.offsets() == stored.offsets() {
            let is_unpaired = record.pairing.is_none() && times.from.at.is_some();
            return if is_unpaired { self.update_offer(key, now, |_, _| Ok(())) } else { Ok(()) };
        }
        self.update_offer(key, now, |step, record| {
            // One from before format 7 has been alleged without its date.
            if record.offer.controls.settle_on != times.from.on {
                record.allege_at = None;
            }
            record.offer.controls = times.apply_to(record.offer.controls);
            record.offer.settle_by = times.deadline;
            record.pairing.iter_mut().for_each(|it| it.split_at = None);
            case_of(record).map_or(Ok(()), |case| step.set_times(&case, times, now))
        })
    }

    /// It keeps its number and its age, and the stream says nothing, since its date is the same.
    pub(crate) fn retime_alleged_offer(
        &mut self,
        key: &OfferKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(alleged) = ALLEGED_OFFERS.get(&self.db, key)? else { return Ok(()) };
        let from = Times::of_alleged_offer(&self.db, &alleged)?.resolved(self.context, now).from;
        if from.at == alleged.advice.settle_from.at {
            Ok(())
        } else {
            self.redate_alleged_offer(key, alleged, from)
        }
    }

    pub(crate) fn redate_alleged_offer(
        &mut self,
        key: &OfferKey,
        mut alleged: AllegedOffer,
        from: SettleFrom,
    ) -> Result<(), StoreError> {
        let (terms, before) = (alleged.advice.terms.mirrored(), alleged.advice.settle_from);
        let entry = BookEntry { cash: terms.cash_amount(), serial: key.1 };
        if before.as_given() != from.as_given() {
            Places { terms: &terms, settle_from: before }.remove(&mut self.db, entry)?;
            Places { terms: &terms, settle_from: from }.insert(
                &mut self.db,
                self.context,
                entry,
            )?;
        }
        alleged.advice.settle_from = from;
        ALLEGED_OFFERS.put(&mut self.db, key, &alleged);
        Ok(())
    }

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
}

//! What a party owed under an instruction, and when, for the statements of days that have closed.

use base::version::Feature;
use ledger::{InstructionState, Leg, Obligation, TradeState};

use crate::matching::{MatchState, offer_link};
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::change_log::Changeable;
use crate::state::dates::{Times, keep_first};
use crate::state::schema::{
    DUE_DATES, EARLY_DEADLINES, INSTRUCTION_RECORDS, InstructionKey, LATE_DEADLINES, MATCH_TIMES,
    OFFERS, OfferRecord,
};

impl LedgerSnapshot<'_> {
    pub(super) fn obligation(
        &self,
        MatchState { case, life, heard, .. }: &MatchState,
        times: Times,
    ) -> Answer<Obligation> {
        let mut dates = DUE_DATES.get(self.db, case)?.unwrap_or_default();
        // The row may have yet to follow a new calendar.
        life.overtaken_date(times, self.offset).map(|it| keep_first(&mut dates, it));
        // An allegement's timer may be behind many others.
        let may_lapse =
            !life.state.is_final() && self.context.protocol().allows(Feature::BusinessDates);
        let lapsed =
            heard.values().map(|it| it.term.end()).filter(|it| may_lapse && *it <= self.offset);
        let earliest = lapsed.chain(EARLY_DEADLINES.get(self.db, case)?).min();
        let earliest_deadline = earliest.filter(|it| *it < life.term.end());
        let late_deadline = LATE_DEADLINES.get(self.db, case)?;
        let mut obligation =
            Obligation { dates, earliest_deadline, late_deadline, ..Obligation::default() };
        crate::state::side_history::describe(self.db, (case, life), &mut obligation)?;
        let first_cancelled_at = |subject: Changeable| -> Answer<_> {
            if !life.state.is_final() || life.state == InstructionState::Settled {
                return Ok(None);
            }
            Ok(subject.first_cancelled_at(self.db)?.filter(|it| life.filed_at < *it))
        };
        let Some(link) = offer_link(self.db, case)? else {
            obligation.first_cancelled_at =
                first_cancelled_at(Changeable::instruction(&case.0, &case.1))?;
            return Ok(obligation);
        };
        let Some(record) = OFFERS.get(self.db, &(case.0.clone(), link.serial))? else {
            return Ok(obligation);
        };
        obligation.first_cancelled_at =
            first_cancelled_at(Changeable::offer(&case.0, &record.offer.reference))?;
        obligation.offer_reference = Some(record.offer.reference.clone());
        // A remainder has no time of its own, and nor has a match from before format 6.
        let is_of_match = || record.is_matched() && parts(&record).any(|it| it == *case);
        let matched_at = MATCH_TIMES.get(self.db, case)?;
        let matched_at = matched_at.or_else(|| is_of_match().then_some(life.filed_at));
        obligation.unmatched_until = Some(matched_at.unwrap_or(Obligation::NEVER));
        if life.state == InstructionState::Settled && record.offer.min_partial.is_some() {
            obligation.instructed_legs = self.legs_before_part(case, &record)?.unwrap_or_default();
        }
        Ok(obligation)
    }

    /// It counts back from what is left now. `None` if the case has settled all that was left, or is older than the history.
    fn legs_before_part(
        &self,
        case: &InstructionKey,
        record: &OfferRecord,
    ) -> Answer<Option<Vec<Leg>>> {
        let (terms, mut left) = (record.agreed_terms(), record.remainder());
        for part in parts(record).skip(1) {
            let Some(life) = INSTRUCTION_RECORDS.get(self.db, &part)? else { break };
            let Some(TradeState::Decided(update)) = self.last_attempt(&part, &life)? else { break };
            let delivery = update.legs.iter().find(|leg| leg.instrument == terms.instrument);
            let Some(due) = delivery.map(|leg| left + leg.amount.get()) else { break };
            if part == *case {
                let delivered = terms.quantity.get().checked_sub(due).filter(|_| left > 0);
                return Ok(delivered.and_then(|it| terms.legs(it, due)));
            }
            left = due;
        }
        Ok(None)
    }
}

/// The case of the offer's next part, and then those that have settled, the newest first.
fn parts(record: &OfferRecord) -> impl Iterator<Item = InstructionKey> {
    let terms = &record.offer.terms;
    record.pairing.iter().flat_map(move |pairing| {
        let case = move |part| (terms.party.clone(), pairing.id.trade_key(terms, part));
        (1..=pairing.parts + 1).rev().map(case)
    })
}

//! The record with which a resumed log begins, and the thawing of what it has [frozen](crate::freeze).
//!
//! Votes need no more than the resumption's offset. But the waitlists, the books and the parties' streams are
//! stored, so each open instruction and offer is also looked at once, a page at a time.
//!
//! **Invariant: a thaw puts on the hold that it states, and lifts none.** It leaves all else as the log has it, so
//! what has settled of an offer stays settled.

use base::Bound;
use ledger::{Amendment, Offset, Party, Reference, TradeKey};
use store::StoreError;

use crate::core::Step;
use crate::core::offer::life_cycle::{case_of, offer_key};
use crate::notice::Thawed;
use crate::offer_notice::OfferChange;
use crate::state::change_log::{Changeable, THAW};
use crate::state::schema::{EXPIRIES, FREEZE_SHOWN_TO, INSTRUCTION_RECORDS, Timer};
use crate::{Topic, freeze};

/// Of the timers, of which each open instruction and offer has one. The offsets in the streams depend on it.
const PAGE: Bound = Bound::allowance(512, 2);

impl Step<'_> {
    pub(crate) fn on_resumption(&mut self, now: Offset) -> Result<(), StoreError> {
        self.abort_undecided(now)?;
        self.begin_showing_freeze(now)
    }

    pub(crate) fn begin_showing_freeze(&mut self, now: Offset) -> Result<(), StoreError> {
        FREEZE_SHOWN_TO.put(&mut self.db, &(), &EXPIRIES.encode(&now));
        self.show_freeze(now)
    }

    /// Takes the next page, if there is one.
    pub(crate) fn show_freeze(&mut self, now: Offset) -> Result<(), StoreError> {
        let Some(from) = FREEZE_SHOWN_TO.get(&self.db, &())? else { return Ok(()) };
        let page = EXPIRIES.scan(&self.db, from..EXPIRIES.keys_from(&(), None).end);
        let mut timers: Vec<_> = page.take(PAGE.get() + 1).collect::<Result<_, _>>()?;
        match timers.drain(PAGE.get().min(timers.len())..).next() {
            Some((next, ())) => FREEZE_SHOWN_TO.put(&mut self.db, &(), &EXPIRIES.encode(&next)),
            None => FREEZE_SHOWN_TO.delete(&mut self.db, &()),
        }
        for ((_, case, timer), ()) in timers {
            match timer {
                Timer::InstructionRecord => self.reconsider(&case, now)?,
                Timer::Offer(serial) => self.update_offer(&(case.0, serial), now, |_, _| Ok(()))?,
                Timer::AllegedOffer(serial) => _ = self.drop_if_void(&(case.0, serial), now)?,
                _ => {}
            }
        }
        self.instructions.reminders.wake();
        Ok(())
    }

    pub(crate) fn on_thaw(
        &mut self,
        party: &Party,
        thawed: &Thawed,
        holds: bool,
        now: Offset,
    ) -> Result<(), StoreError> {
        match thawed {
            Thawed::Instruction(key) => self.thaw_instruction(party, key, holds, now),
            Thawed::Offer(reference) => self.thaw_offer(party, reference, holds, now),
        }
    }

    fn thaw_instruction(
        &mut self,
        party: &Party,
        key: &TradeKey,
        holds: bool,
        now: Offset,
    ) -> Result<(), StoreError> {
        let case = (party.clone(), key.clone());
        let Some(life) = INSTRUCTION_RECORDS.get(&self.db, &case)? else { return Ok(()) };
        if !freeze::has_instruction(&self.db, self.context, &case, &life)? {
            return Ok(());
        }
        if holds {
            self.on_amendment_notice(&case, &hold(), None, now)?;
        }
        freeze::note_given(&mut self.db, Changeable::instruction(party, key), now);
        self.effects.touched.push(Topic::Trade(key.clone()));
        self.amend(&case, now, |life| {
            life.control.iter_mut().for_each(|it| it.first_controls.is_held = holds);
        })
    }

    fn thaw_offer(
        &mut self,
        party: &Party,
        reference: &Reference,
        holds: bool,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(key) = offer_key(&self.db, &(party.clone(), reference.clone()))? else {
            return Ok(());
        };
        self.update_offer(&key, now, |step, record| {
            if !freeze::has_offer(&step.db, step.context, record)? {
                return Ok(());
            }
            let subject = Changeable::offer(party, reference);
            if holds {
                subject.note_span(&mut step.db, step.context, THAW, (record.made_at, now))?;
                let mut change = OfferChange::standing(record);
                (change.controls, change.settle_by) =
                    (hold().apply(change.controls), OfferChange::SAME_DEADLINE);
                step.change_offer(record, &change, None, now)?;
            }
            freeze::note_given(&mut step.db, subject, now);
            step.effects.touched.push(Topic::Offer(party.clone(), reference.clone()));
            // The counterparty's node has dropped what was alleged before the resumption.
            (record.made_with.1.is_held, record.allege_at) = (holds, None);
            case_of(record).map_or(Ok(()), |case| step.reconsider(&case, now))
        })
    }
}

fn hold() -> Amendment {
    Amendment { hold: Some(true), ..Amendment::default() }
}

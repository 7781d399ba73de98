//! Dates in formats 5 and 6, where a row has only offsets, and each calendar rewrites all that waits in one step.
//!
//! **Invariant:** the `settle_from` of whatever is open, if it stands for a date, is that date's present opening.
//! A deadline follows its day's close no further than the party gave it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use base::version::{Feature, Protocol};
use ledger::{Calendar, Offset, Party, Term};
use seal::Delta;
use store::StoreError;

use crate::core::Step;
use crate::core::offer::life_cycle::case_of;
use crate::matching::{MatchState, offer_link};
use crate::scheduler::News;
use crate::state::cut_deadlines::{self, Subject};
use crate::state::openings;
use crate::state::schema::{
    ALLEGED_OFFERS, ALLEGEMENTS, Advice, BUSINESS_DATES_SINCE, ControlRecord, DEADLINES,
    EARLY_DEADLINES, EXPIRIES, INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, OFFERS,
    OPEN_OFFERS, OPENING_DATES, OfferKey, Role, Timer,
};

/// What a new calendar has changed, beyond what the tables of [`openings`] show.
#[derive(Default)]
pub struct Moves {
    /// The offsets at which another date opens now, with the date that each stood for.
    taken_over: BTreeMap<Offset, Offset>,
    /// The new closes, by the old.
    closes: BTreeMap<Offset, Offset>,
    /// Each date was the day in UTC.
    had_no_calendar: bool,
    /// The last close that had passed, whose statement was final.
    last_close: Option<Offset>,
}

impl Step<'_> {
    /// Puts the calendar that results from the `old` one in the place of each that governance has listed.
    /// Returns the moves, if what is waiting must [follow](Self::follow_calendar) them.
    pub(crate) fn replay_calendars(
        &mut self,
        old: &mut Arc<Calendar>,
        deltas: &mut [(Offset, Delta)],
        protocol: Protocol,
        now: Offset,
    ) -> Result<Option<Moves>, StoreError> {
        let (mut since, mut moves) = (BUSINESS_DATES_SINCE.get(&self.db, &())?, None);
        if since.is_none() && protocol.allows(Feature::BusinessDates) {
            BUSINESS_DATES_SINCE.put(&mut self.db, &(), &now);
            (since, moves) = (Some(now), Some(Moves::default()));
        }
        for (at, delta) in deltas {
            let Some(new) = &mut delta.calendar else { continue };
            if since.is_some_and(|it| it <= *at) {
                let (founded_at, listed_at) = self.founding_and_listing(old, new, *at)?;
                *new = Arc::new(old.followed_in_format_6(new, founded_at, listed_at));
                moves = Some(Moves {
                    taken_over: openings::note(&mut self.db, old, new)?,
                    closes: openings::note_closes(&mut self.db, old, new)?,
                    had_no_calendar: old.days().is_empty(),
                    last_close: old.closed_by(listed_at).last().map(|it| it.closes_at),
                });
            } else {
                openings::note(&mut self.db, old, new)?;
            }
            self.tell_scheduler(News::NewCalendar);
            *old = new.clone();
        }
        Ok(moves)
    }

    /// What becomes of the deadline of something that is open.
    fn moved_deadline(
        &mut self,
        subject: &Subject,
        in_force: Offset,
        moves: &Moves,
        now: Offset,
    ) -> Result<Offset, StoreError> {
        let close = moves.closes.get(&in_force).filter(|_| now < in_force);
        let Some(close) = close else { return Ok(in_force) };
        let given = cut_deadlines::take(&mut self.db, subject)?.unwrap_or(in_force);
        let end = given.min(now.max(*close));
        if end < given {
            cut_deadlines::put(&mut self.db, subject, given);
        }
        Ok(end)
    }

    /// It is no amendment, so the revision stays.
    fn move_deadline(
        &mut self,
        case: &InstructionKey,
        end: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        match INSTRUCTION_RECORDS.get(&self.db, case)? {
            Some(life) if !life.state.is_final() && now < life.term.end() => {
                let controls = life.controls();
                self.set_controls(case, life, controls, end, now)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn follow_calendar(&mut self, moves: &Moves, now: Offset) -> Result<(), StoreError> {
        let timers: Vec<_> = EXPIRIES.with_prefix(&self.db, &()).collect::<Result<_, _>>()?;
        let (mut moved, mut ends) = (BTreeSet::new(), Vec::new());
        for ((_, case, timer), ()) in timers {
            let has_moved = match timer {
                Timer::InstructionRecord => self.move_instruction(&case, moves, &mut ends, now)?,
                Timer::AllegementFrom(from) => {
                    self.move_allegement(&(case.clone(), from), moves, now)?
                }
                _ => false,
            };
            moved.extend(has_moved.then_some(case));
        }
        ends.iter().try_for_each(|(case, end)| self.move_deadline(case, *end, now))?;
        moved.iter().try_for_each(|case| self.reconsider(case, now))?;
        self.move_offers(moves, now)
    }

    /// Returns whether its date has moved, and adds any new deadline to `ends`. An offer moves its own.
    fn move_instruction(
        &mut self,
        case: &InstructionKey,
        moves: &Moves,
        ends: &mut Vec<(InstructionKey, Offset)>,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let life = INSTRUCTION_RECORDS.get(&self.db, case)?;
        let Some(mut life) = life.filter(|it| it.term.retries()) else { return Ok(false) };
        let (old_end, mut has_moved) = (life.term.end(), false);
        if let Some(control) = &mut life.control {
            let before = (control.controls.settle_from, control.window);
            control.controls.settle_from = self.moved_date(before.0, moves)?;
            self.keep_to_date(control)?;
            if let Some((old, new)) = before.0.zip(control.controls.settle_from)
                && old != new
                && old.min(new) <= now
            {
                self.keep_first_due_date(case, (life.filed_at, old))?;
            }
            has_moved = before != (control.controls.settle_from, control.window);
            // The party may have made a cut deadline its own, which the others would take for a cut one still.
            if control.first_deadline.is_some() && moves.closes.contains_key(&old_end) {
                (control.retimed_at, control.owes_allegement, has_moved) = (now, true, true);
            }
        }
        self.note_past_close(case, old_end, moves, now)?;
        if offer_link(&self.db, case)?.is_none() {
            let end = self.moved_deadline(&Subject::Instruction(case), old_end, moves, now)?;
            let end = self.cut_by_other_role(case, &life, end, moves, now)?;
            ends.extend((end != old_end).then(|| (case.clone(), end)));
        }
        if has_moved {
            INSTRUCTION_RECORDS.put(&mut self.db, case, &life);
        }
        Ok(has_moved)
    }

    /// A party with both roles ends at the earlier of its two deadlines, which a new close may make of the later one.
    fn cut_by_other_role(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        mut end: Offset,
        moves: &Moves,
        now: Offset,
    ) -> Result<Offset, StoreError> {
        let is_as_given = life.control.as_ref().is_none_or(|it| it.first_deadline.is_none());
        for role in Role::ALL.into_iter().filter(|_| is_as_given && life.has_both_roles()) {
            let given = DEADLINES.get(&self.db, &(case.clone(), role))?;
            if let Some(close) =
                given.and_then(|it| moves.closes.get(&it.at)).filter(|it| now.max(**it) < end)
            {
                cut_deadlines::put(&mut self.db, &Subject::Instruction(case), life.term.end());
                end = now.max(*close);
            }
        }
        Ok(end)
    }

    fn move_allegement(
        &mut self,
        row @ (case, sender): &(InstructionKey, Party),
        moves: &Moves,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let alleged = ALLEGEMENTS.get(&self.db, row)?;
        let Some(mut alleged) = alleged.filter(|it| it.term.retries()) else {
            return Ok(false);
        };
        // An issuer keeps a withdrawal for as long as the release that it revokes.
        if alleged.is_withdrawn && !MatchState::awaits(&self.db, self.context, case, sender, now)? {
            return Ok(false);
        }
        let before @ (old_from, old_end) =
            (alleged.timing.and_then(|it| it.settle_from), alleged.term.end());
        let from = self.moved_date(old_from, moves)?;
        let end = self.moved_deadline(&Subject::Allegement(row), old_end, moves, now)?;
        if (from, end) == before {
            return Ok(false);
        }
        if MatchState::awaits(&self.db, self.context, case, sender, now)? {
            self.note_past_close(case, old_end, moves, now)?;
        }
        if end != old_end {
            let timer = |at| (at, case.clone(), Timer::AllegementFrom(sender.clone()));
            self.clear_expiry(&timer(old_end));
            self.set_expiry(timer(end));
        }
        alleged.term = Term::SettleBy(end);
        alleged.timing.iter_mut().for_each(|it| it.settle_from = from);
        ALLEGEMENTS.put(&mut self.db, row, &alleged);
        Ok(true)
    }

    /// A deadline cannot move into the past with its close, but statements count it there.
    fn note_past_close(
        &mut self,
        case: &InstructionKey,
        deadline: Offset,
        moves: &Moves,
        now: Offset,
    ) -> Result<(), StoreError> {
        match moves.closes.get(&deadline).copied() {
            Some(close) if moves.last_close < Some(close) && close < now && now < deadline => {
                self.keep_earliest(&EARLY_DEADLINES, case, close)
            }
            _ => Ok(()),
        }
    }

    /// What becomes of a `settle_from` that was filed before these moves.
    fn moved_date(
        &mut self,
        settle_from: Option<Offset>,
        moves: &Moves,
    ) -> Result<Option<Offset>, StoreError> {
        let Some(from) = settle_from else { return Ok(None) };
        if let Some(date) = moves.taken_over.get(&from) {
            return Ok(Some(match self.context.calendar().opening_of(*date) {
                Ok(opening) => opening,
                Err(gap) if gap.end == Offset::MAX => gap.start,
                Err(gap) => gap.end,
            }));
        }
        // A first calendar need not list the date, and a later one may.
        if moves.had_no_calendar
            && Calendar::is_midnight(from)
            && OPENING_DATES.get(&self.db, &from)?.is_none()
        {
            openings::note_opening(&mut self.db, from, from)?;
        }
        self.present_date(settle_from)
    }

    fn guesses_dates(&self) -> bool {
        self.context.protocol().allows(Feature::BusinessDates) && !self.context.is_live()
    }

    /// What is filed for a `settle_from` that arrives, which may have been written under an earlier calendar.
    pub(crate) fn present_date(&self, given: Option<Offset>) -> Result<Option<Offset>, StoreError> {
        match given {
            Some(from) if self.guesses_dates() => {
                openings::present(&self.db, self.context.calendar(), from).map(Some)
            }
            _ => Ok(given),
        }
    }

    /// Sets the start of the window by which the node votes.
    pub(crate) fn keep_to_date(&self, control: &mut ControlRecord) -> Result<(), StoreError> {
        if let Some(from) = control.controls.settle_from
            && self.guesses_dates()
        {
            control.window.from = openings::earliest(&self.db, self.context.calendar(), from)?;
        }
        Ok(())
    }

    /// Offers for two times may now be for one date, so each offer to receive looks for its match again, the oldest first.
    fn move_offers(&mut self, moves: &Moves, now: Offset) -> Result<(), StoreError> {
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
        let Some(alleged) = ALLEGED_OFFERS.get(&self.db, key)? else { return Ok(()) };
        let before = alleged.advice.settle_from.at;
        let after = self.moved_date(before, moves)?;
        if after == before {
            return Ok(());
        }
        // Whoever follows the stream has the old offset, which usually still stands for the same date.
        if !openings::equivalents(&self.db, after)?.contains(&before) {
            let advice = self.remove_alleged_offer(key, now)?;
            return self.keep_alleged_offer(&Advice { settle_from: after.into(), ..advice }, now);
        }
        self.redate_alleged_offer(key, alleged, after.into())
    }
}

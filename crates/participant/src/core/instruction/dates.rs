//! A new calendar, and what it does to all that is waiting.
//!
//! **Invariant:** the `settle_from` of whatever is open, if it stands for a date, is that date's present opening.
//! It is brought up to date as it is filed, and at the offset of each new calendar, which is the same at every node.
//! So no other rule needs to know of dates. A deadline is a party's consent, and follows its day's close no further than the party gave it.
//! Each node moves the deadlines that were alleged to it too, so that none depends on another being up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use base::version::{Feature, Protocol};
use ledger::{Calendar, Offset, Party, Term};
use seal::Delta;
use store::StoreError;

use crate::core::Step;
use crate::matching::{MatchState, offer_link};
use crate::state::cut_deadlines::{self, Subject};
use crate::state::openings;
use crate::state::schema::{
    ALLEGEMENTS, BUSINESS_DATES_SINCE, ControlRecord, DEADLINES, DUE_DATES, EARLY_DEADLINES, ERAS,
    EXPIRIES, INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, LATE_DEADLINES,
    OPENING_DATES, REPLAYS, Role, Timer,
};
use crate::state::table::Table;

/// A hostile counterparty could allege one date after another.
const MAX_DUE_DATES: usize = 256;
/// A resumed log that is lost again within this time may not have got beyond the changes with which it began.
const REPLAYED_WITHIN: Duration = Duration::from_secs(2);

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
    /// Puts the calendar that results in the place of each that governance has listed, at those offsets.
    /// Returns the moves, if what is waiting must [follow](Self::follow_calendar) them.
    pub(crate) fn adopt_calendars(
        &mut self,
        deltas: &mut [(Offset, Delta)],
        protocol: Protocol,
        now: Offset,
    ) -> Result<Option<Moves>, StoreError> {
        let (mut since, mut moves) = (BUSINESS_DATES_SINCE.get(&self.db, &())?, None);
        if since.is_none() && protocol.allows(Feature::BusinessDates) {
            BUSINESS_DATES_SINCE.put(&mut self.db, &(), &now);
            (since, moves) = (Some(now), Some(Moves::default()));
        }
        let mut old = self.context.directory.calendar.clone();
        for (at, delta) in deltas {
            let Some(new) = &mut delta.calendar else { continue };
            if since.is_some_and(|it| it <= *at) {
                let founding = ERAS.with_prefix(&self.db, &()).next().transpose()?;
                let founded_at = founding.map_or(*at, |it| it.0);
                // A list that is played again may be from after the close of a day that it leaves out.
                let listed_at = self.listed_at(*at)?.max(old.last_close_before(new, *at));
                *new = Arc::new(match protocol.allows(Feature::LiveRules) {
                    true => old.followed_by(new, founded_at, listed_at),
                    false => old.followed_in_format_6(new, founded_at, listed_at),
                });
                moves = Some(Moves {
                    taken_over: openings::note(&mut self.db, &old, new)?,
                    closes: openings::note_closes(&mut self.db, &old, new)?,
                    had_no_calendar: old.days().is_empty(),
                    last_close: old.closed_by(listed_at).last().map(|it| it.closes_at),
                });
            } else {
                openings::note(&mut self.db, &old, new)?;
            }
            self.instructions.scheduler.waitlists.on_new_calendar();
            old = new.clone();
        }
        Ok(moves)
    }

    /// A change that is played again counts as of the loss. No day has closed on this log during the halt.
    fn listed_at(&self, delivered_at: Offset) -> Result<Offset, StoreError> {
        let mut losses = self.context.abandoned.iter().rev().filter(|it| it.before <= delivered_at);
        let last = REPLAYS.get(&self.db, &delivered_at)?.and_then(|()| losses.next());
        let Some(last) = last else { return Ok(delivered_at) };
        Ok(losses.fold(last.after, |at, lost| {
            let replay = lost.before..lost.before.plus(REPLAYED_WITHIN);
            if replay.contains(&at) { lost.after } else { at }
        }))
    }

    /// What becomes of the deadline of something that is open.
    pub(crate) fn moved_deadline(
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
    pub(crate) fn move_deadline(
        &mut self,
        case: &InstructionKey,
        end: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        match INSTRUCTION_RECORDS.get(&self.db, case)? {
            Some(life) if !life.state.is_final() && now < life.term.end() => {
                self.set_controls(case, &life, life.controls(), end, now)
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
        if alleged.is_withdrawn && !MatchState::awaits(&self.db, case, sender, now)? {
            return Ok(false);
        }
        let before @ (old_from, old_end) =
            (alleged.timing.and_then(|it| it.settle_from), alleged.term.end());
        let from = self.moved_date(old_from, moves)?;
        let end = self.moved_deadline(&Subject::Allegement(row), old_end, moves, now)?;
        if (from, end) == before {
            return Ok(false);
        }
        if MatchState::awaits(&self.db, case, sender, now)? {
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

    /// The allegement is about to go. If its time is over, statements must still know when that was.
    pub(super) fn note_lapse(
        &mut self,
        row @ (case, sender): &(InstructionKey, Party),
        now: Offset,
    ) -> Result<(), StoreError> {
        match ALLEGEMENTS.get(&self.db, row)? {
            Some(alleged) => {
                self.note_deadline_of(&EARLY_DEADLINES, (case, sender), alleged.term.end(), now)
            }
            None => Ok(()),
        }
    }

    /// For a deadline that no allegement has shown. It is kept apart once a statement may have gone without it.
    pub(crate) fn note_told_deadline(
        &mut self,
        case: &InstructionKey,
        sender: &Party,
        end: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(life) = INSTRUCTION_RECORDS.get(&self.db, case)? else { return Ok(()) };
        match now <= ledger::last_word_of_expiry(end, &life.attempts) {
            true => self.note_deadline_of(&EARLY_DEADLINES, (case, sender), end, now),
            false if self.context.is_live() => {
                self.note_deadline_of(&LATE_DEADLINES, (case, sender), end, now)
            }
            false => Ok(()),
        }
    }

    fn note_deadline_of(
        &mut self,
        table: &Table<InstructionKey, Offset>,
        (case, sender): (&InstructionKey, &Party),
        end: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        if self.context.protocol().allows(Feature::BusinessDates)
            && let Some(life) = INSTRUCTION_RECORDS.get(&self.db, case)?
            && end <= now
            && end < life.term.end()
            && MatchState::awaits(&self.db, case, sender, end)?
        {
            self.keep_earliest(table, case, end)?;
        }
        Ok(())
    }

    pub(crate) fn keep_earliest(
        &mut self,
        table: &Table<InstructionKey, Offset>,
        case: &InstructionKey,
        at: Offset,
    ) -> Result<(), StoreError> {
        if table.get(&self.db, case)?.is_none_or(|it| at < it) {
            table.put(&mut self.db, case, &at);
        }
        Ok(())
    }

    /// What becomes of a `settle_from` that was filed before these moves.
    pub(crate) fn moved_date(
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

    /// What is filed for a `settle_from` that arrives, which may have been written under an earlier calendar.
    pub(crate) fn present_date(&self, given: Option<Offset>) -> Result<Option<Offset>, StoreError> {
        match given {
            Some(from) if self.context.protocol().allows(Feature::BusinessDates) => {
                openings::present(&self.db, self.context.calendar(), from).map(Some)
            }
            _ => Ok(given),
        }
    }

    /// Statements must know which date counted at each close, though allegements come later and are not kept.
    pub(super) fn note_due_date(
        &mut self,
        match_state: &MatchState,
        now: Offset,
    ) -> Result<(), StoreError> {
        let is_kept = self.context.protocol().allows(Feature::BusinessDates);
        let Some(date) = match_state.latest_date().filter(|_| is_kept) else { return Ok(()) };
        let mut dates = DUE_DATES.get(&self.db, &match_state.case)?.unwrap_or_default();
        if dates.last().map(|it| it.1).or(match_state.life.controls().settle_from) != Some(date) {
            dates.truncate(MAX_DUE_DATES - 1);
            dates.push((now, date));
            DUE_DATES.put(&mut self.db, &match_state.case, &dates);
        }
        Ok(())
    }

    /// The party's own date is moving, so it no longer says when the trade was due at `first`.
    fn keep_first_due_date(
        &mut self,
        case: &InstructionKey,
        first @ (filed_at, _): (Offset, Offset),
    ) -> Result<(), StoreError> {
        let mut dates = DUE_DATES.get(&self.db, case)?.unwrap_or_default();
        if dates.first().is_none_or(|(since, _)| filed_at < *since) {
            dates.insert(0, first);
            DUE_DATES.put(&mut self.db, case, &dates);
        }
        Ok(())
    }

    /// Sets the start of the window by which the node votes.
    pub(super) fn keep_to_date(&self, control: &mut ControlRecord) -> Result<(), StoreError> {
        if let Some(from) = control.controls.settle_from
            && self.context.protocol().allows(Feature::BusinessDates)
        {
            control.window.from = openings::earliest(&self.db, self.context.calendar(), from)?;
        }
        Ok(())
    }
}

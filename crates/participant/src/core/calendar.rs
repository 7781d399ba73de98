//! A new calendar, and how all that is open catches up with it.
//!
//! Rows are filed under the offsets of their dates, so that timers, waitlists and sums need no calendar. The step that
//! brings a new one touches none of them. They are *retimed* a few at a time afterwards, by the log's time and from a
//! stored place, so every replica does each at the same offset.
//!
//! **Invariant:** all have been retimed before the first offset at which the two calendars differ. So no vote and no
//! expiry goes by a time that has moved.

use std::sync::Arc;
use std::time::Duration;

use base::Bound;
use base::version::{Feature, Protocol};
use ledger::Offset;
use seal::Delta;
use store::StoreError;

use crate::core::Step;
use crate::legacy::dates::Moves;
use crate::scheduler::News;
use crate::state::legacy::dates::freeze;
use crate::state::schema::{
    BUSINESS_DATES_SINCE, ERAS, EXPIRIES, LIVE_DATES_SINCE, OPEN_OFFERS, PUT_OFF_CLOSES, REPLAYS,
    RETIMING, Retiming, RetimingPlace, Timer,
};

/// A resumed log that is lost again within this time may not have got beyond the changes with which it began.
const REPLAYED_WITHIN: Duration = Duration::from_secs(2);
/// So many rows are looked at in each such span. That takes about a fifth of the core if all of them move.
const PACE: (Bound, Duration) = (Bound::allowance(64, 1), Duration::from_millis(10));

pub(super) fn live_dates_since(db: &dyn store::Read) -> Result<Offset, StoreError> {
    Ok(LIVE_DATES_SINCE.get(db, &())?.map_or(Offset::MAX, |(since, _)| since))
}

impl Step<'_> {
    /// Puts the calendar that results in the place of each that governance has listed, at those offsets.
    /// Before format 7, it returns the moves that all rows must follow at once.
    pub(super) fn adopt_calendars(
        &mut self,
        deltas: &mut [(Offset, Delta)],
        protocol: Protocol,
        now: Offset,
    ) -> Result<Option<Moves>, StoreError> {
        let mut old = self.context.directory.calendar.clone();
        let is_live = protocol.allows(Feature::LiveRules);
        if is_live && LIVE_DATES_SINCE.get(&self.db, &())?.is_none() {
            freeze(&mut self.db, &old, now);
            // Format 5 left rows at the openings that their dates once had.
            if BUSINESS_DATES_SINCE.get(&self.db, &())?.is_none() && !old.days().is_empty() {
                self.begin_retiming((old.next_change(now).unwrap_or(Offset::MAX), false), now)?;
            }
        }
        let since = live_dates_since(&self.db)?;
        self.context.live_dates_since = since;
        let (earlier, later) = deltas.split_at_mut(deltas.partition_point(|(at, _)| *at < since));
        let moves = self.replay_calendars(&mut old, earlier, protocol, now)?;
        for (at, delta) in later {
            let Some(new) = &mut delta.calendar else { continue };
            let (founded_at, listed_at) = self.founding_and_listing(&old, new, *at)?;
            *new = Arc::new(old.followed_by(new, founded_at, listed_at));
            if let Some(difference) = old.first_difference(new, listed_at) {
                self.begin_retiming((difference, false), now)?;
            }
            if protocol.allows(Feature::RevisedRules) {
                for close in old.closes_put_off_by(new, listed_at) {
                    PUT_OFF_CLOSES.put(&mut self.db, &close, &());
                }
            }
            self.tell_scheduler(News::NewCalendar);
            old = new.clone();
        }
        Ok(moves.filter(|_| !is_live))
    }

    /// When the ledger was founded, and as of when the list counts that is delivered `at` that offset.
    pub(crate) fn founding_and_listing(
        &self,
        old: &ledger::Calendar,
        listed: &ledger::Calendar,
        at: Offset,
    ) -> Result<(Offset, Offset), StoreError> {
        let founding = ERAS.with_prefix(&self.db, &()).next().transpose()?;
        // A list that is played again may be from after the close of a day that it leaves out.
        let listed_at = self.listed_at(at)?.max(old.last_close_before(listed, at));
        Ok((founding.map_or(at, |it| it.0), listed_at))
    }

    /// A change that is played again counts as of the loss. No day has closed on this log during the halt.
    pub(crate) fn listed_at(&self, delivered_at: Offset) -> Result<Offset, StoreError> {
        let mut losses = self.context.abandoned.iter().rev().filter(|it| it.before <= delivered_at);
        let last = REPLAYS.get(&self.db, &delivered_at)?.and_then(|()| losses.next());
        let Some(last) = last else { return Ok(delivered_at) };
        Ok(losses.fold(last.after, |at, lost| {
            let replay = lost.before..lost.before.plus(REPLAYED_WITHIN);
            if replay.contains(&at) { lost.after } else { at }
        }))
    }

    /// It starts afresh, since the rows that it has passed have the times of the last calendar.
    pub(crate) fn begin_retiming(
        &mut self,
        (difference, mut reviews_standings): (Offset, bool),
        now: Offset,
    ) -> Result<(), StoreError> {
        let mut due_by = Offset(difference.0.saturating_sub(1));
        if let Some(under_way) = RETIMING.get(&self.db, &())? {
            due_by = due_by.min(under_way.due_by);
            reviews_standings |= under_way.reviews_standings;
        }
        let place = RetimingPlace::Timers(EXPIRIES.encode(&now));
        self.go_on_retiming(Some(Retiming { next_at: now, due_by, place, reviews_standings }));
        Ok(())
    }

    fn go_on_retiming(&mut self, rest: Option<Retiming>) {
        self.instructions.retiming_at = rest.as_ref().map(|it| it.next_at);
        match rest {
            Some(rest) => RETIMING.put(&mut self.db, &(), &rest),
            None => RETIMING.delete(&mut self.db, &()),
        }
    }

    /// Takes the step that is due `now`. Once time is up, the rest is one page, since every scan looks at all that
    /// the batch has written.
    pub(crate) fn retime_some(&mut self, now: Offset) -> Result<(), StoreError> {
        let lost = || StoreError::Damaged("the place of a retiming is gone".into());
        let Retiming { due_by, place, reviews_standings, .. } =
            RETIMING.get(&self.db, &())?.ok_or_else(lost)?;
        let rows = if now < due_by { PACE.0.get() } else { usize::MAX - 1 };
        let place = match place {
            RetimingPlace::Timers(first) => {
                match self.retime_timed((first, rows), reviews_standings, now)? {
                    Some(next) => Some(RetimingPlace::Timers(next)),
                    None => Some(RetimingPlace::Offers(OPEN_OFFERS.encode(&()))),
                }
            }
            RetimingPlace::Offers(first) => {
                self.retime_offers((first, rows), now)?.map(RetimingPlace::Offers)
            }
        };
        let next_at = now.plus(PACE.1).min(due_by).max(now);
        self.go_on_retiming(place.map(|place| Retiming {
            next_at,
            due_by,
            place,
            reviews_standings,
        }));
        Ok(())
    }

    /// This and the next take so many `rows` from the `first` key on, and return the first of the rest.
    fn retime_timed(
        &mut self,
        (first, rows): (Vec<u8>, usize),
        reviews_standings: bool,
        now: Offset,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let (page, next) = EXPIRIES.page(&self.db, first, rows)?;
        for (_, case, timer) in page {
            match timer {
                Timer::InstructionRecord => {
                    self.retime_instruction(&case, now)?;
                    if reviews_standings {
                        self.review_standing(&case, now)?;
                    }
                }
                Timer::AllegementFrom(from) => self.retime_allegement(&(case, from), now)?,
                Timer::AllegedOffer(serial) => self.retime_alleged_offer(&(case.0, serial), now)?,
                _ => {}
            }
            self.review_offers(now)?;
        }
        Ok(next)
    }

    /// These come last, so that each which is unmatched finds the alleged ones under their dates.
    fn retime_offers(
        &mut self,
        (first, rows): (Vec<u8>, usize),
        now: Offset,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let (page, next) = OPEN_OFFERS.page(&self.db, first, rows)?;
        for key in page.iter().rev() {
            self.retime_offer(key, now)?;
            self.review_offers(now)?;
        }
        Ok(next)
    }
}

//! The calendar's rules in format 6, by which its log is replayed.

use std::ops::Range;

use crate::calendar::dates::{DAY, date_in_utc, midnight};
use crate::calendar::succession::just_after;
use crate::{Calendar, Offset};

impl Calendar {
    /// Days that have closed stay as they were, and only the one that is under way can be given a close that has passed.
    /// A first list may have past days.
    pub fn followed_in_format_6(&self, listed: &Self, founded_at: Offset, now: Offset) -> Self {
        let mut days = self.closed_by(now).to_vec();
        if listed.days().is_empty() {
            let tomorrow = date_in_utc(now.plus(DAY)).to_string();
            let is_forgotten = days.last().is_some_and(|day| tomorrow < day.date);
            return if is_forgotten { Self::default() } else { Self(days).lifted() };
        }
        let under_way = self.days().get(days.len()).filter(|day| day.opens_at <= now);
        if let Some(last) = days.last().filter(|_| self.is_lifted()) {
            let while_lifted = self.dates_closing(last.closes_at, now);
            days.extend(while_lifted.into_iter().filter_map(|date| self.whole_day(date)));
        }
        let end_of_utc = midnight(date_in_utc(now.min(self.start())));
        if days.is_empty() && founded_at.max(listed.start()) < end_of_utc {
            days.extend(self.whole_day(date_in_utc(Offset(end_of_utc.0 - 1))));
        } else if self.0.is_empty() {
            return listed.clone();
        }
        for mut day in listed.0.iter().cloned() {
            let is_under_way = under_way.is_some_and(|it| it.date == day.date);
            let last = days.last();
            let past = if self.0.is_empty() { end_of_utc } else { now };
            let earliest = last.map_or(Offset::ZERO, |it| it.closes_at);
            if (is_under_way || past < day.closes_at)
                && earliest < day.closes_at
                && last.is_none_or(|it| it.date < day.date)
            {
                day.opens_at = day.opens_at.max(earliest);
                day.cash_cut_off = day.cash_cut_off.max(just_after(day.opens_at));
                days.push(day);
            }
        }
        Self(days)
    }

    /// Each date that it lists, as its midnight in UTC, with its hours. If it is empty, these are the dates of `other`.
    pub fn hours_beside(&self, other: &Self) -> Vec<(Offset, Range<Offset>)> {
        let listing = if self.days().is_empty() { other } else { self };
        let dates = listing.days().iter().filter_map(|day| day.date.parse().ok());
        dates.filter_map(|date| Some((midnight(date), self.hours_of(date).ok()?))).collect()
    }

    /// Whether a day in UTC begins at that offset.
    pub fn is_midnight(at: Offset) -> bool {
        midnight(date_in_utc(at)) == at
    }

    /// The opening of the date with that midnight. If it is no business day, this fails with the gap from the
    /// close of the one before to the opening of the next.
    pub fn opening_of(&self, date: Offset) -> Result<Offset, Range<Offset>> {
        let (name, days) = (date_in_utc(date).to_string(), self.days());
        let (before, after) = days.split_at(days.partition_point(|day| day.date < name));
        match (before.last(), after.first()) {
            (None, None) => Ok(date),
            (_, Some(day)) if day.date == name => Ok(day.opens_at),
            (last, next) => Err(Range {
                start: last.map_or(Offset::ZERO, |day| day.closes_at),
                end: next.map_or(Offset::MAX, |day| day.opens_at),
            }),
        }
    }

    /// The close of the date with that midnight, if it is a business day.
    pub fn close_of(&self, date: Offset) -> Option<Offset> {
        self.hours_of(date_in_utc(date)).ok().map(|hours| hours.end)
    }
}

//! A reference model of the calendar, from the lists that the log has and the manual's rules alone.

use std::cmp::Ordering;

use base::version::Feature;
use ledger::{BusinessDay, Calendar, Offset, SettleFrom};
use stream::Submission;

use super::TrueLog;
use super::suspensions::digest;
use crate::tally::{Group, Tally};

/// The lists that governance has sent, each by the digest of its change.
#[derive(Default)]
pub struct Calendars(Vec<(base::Fingerprint, Vec<BusinessDay>)>);

/// The calendar at one offset.
#[derive(Default)]
pub struct Days {
    pub in_force: Vec<BusinessDay>,
}

impl Calendars {
    pub fn sent(&mut self, submission: &Submission, listed: &Calendar) {
        self.0.extend(digest(submission).map(|it| (it, listed.days().to_vec())));
    }

    pub fn at(&self, offset: Offset, log: &TrueLog) -> Days {
        let (mut days, follow_after) = (Days::default(), log.start_of(Feature::BusinessDates));
        for sequenced in log.between(Offset::ZERO, offset) {
            let (at, change) = (sequenced.timestamp, digest(&sequenced.submission));
            let Some((_, listed)) = self.0.iter().find(|it| Some(it.0) == change) else { continue };
            match at > follow_after {
                true => days.replace_all_but_the_closed(listed, at),
                false => days.in_force.clone_from(listed),
            }
        }
        days
    }
}

impl Days {
    /// Every list has all dates. No day closes before its list is in force, and the first opens no earlier.
    fn replace_all_but_the_closed(&mut self, listed: &[BusinessDay], now: Offset) {
        let after = |it: Offset| Offset(it.0 + 1);
        let first_opening = self.in_force.is_empty().then(|| after(now));
        self.in_force.retain(|it| it.closes_at <= now);
        for day in listed {
            let last = self.in_force.last();
            if last.is_none_or(|it| it.date < day.date) {
                let earliest = last.map(|it| it.closes_at).or(first_opening).unwrap_or_default();
                let opens_at = day.opens_at.max(earliest);
                let cash_cut_off = day.cash_cut_off.max(after(opens_at));
                let closes_at = day.closes_at.max(after(earliest.max(now)));
                self.in_force.push(BusinessDay {
                    opens_at,
                    cash_cut_off,
                    closes_at,
                    ..day.clone()
                });
            }
        }
    }

    /// When something is due whose party gave this. An offset stays as it is.
    pub fn due_at(&self, given: SettleFrom) -> Offset {
        let Some(date) = given.on.map(|it| it.to_string()) else {
            return given.at.unwrap_or_default();
        };
        self.in_force.iter().find(|it| it.date >= date).map_or(Offset::MAX, |it| it.opens_at)
    }

    /// For something that has settled.
    pub fn count_move(&self, given: SettleFrom, tally: &mut Tally) {
        match self.due_at(given).cmp(&given.at.unwrap_or_default()) {
            Ordering::Less => {
                tally.count(Group::Instructions, "settled on a day that was brought forward")
            }
            Ordering::Greater => {
                tally.count(Group::Instructions, "settled on a day that was put off")
            }
            Ordering::Equal => {}
        }
    }

    /// Whether a trade with this `settle_from` may be requested at that offset.
    pub fn allow(&self, given: Option<SettleFrom>, has_cash: bool, at: Offset) -> bool {
        let is_open = |day: &BusinessDay| {
            (day.opens_at..if has_cash { day.cash_cut_off } else { day.closes_at }).contains(&at)
        };
        given.is_none_or(|given| {
            self.due_at(given) <= at
                && (self.in_force.is_empty() || self.in_force.iter().any(is_open))
        })
    }
}

//! How long a node may keep a funded instruction waiting.
//!
//! **Invariant:** no pause outlasts the trade's *last chance*, which is the earliest of its parties' deadlines
//! and the day's cut-off. A side hears only its counterparties' times, so the coordinator tells it the rest.

use std::time::Duration;

use base::version::Feature;
use ledger::{Hours, Offset, Party};

use crate::Context;
use crate::matching::MatchState;
use crate::state::schema::TimeLimit;

/// The pause after the first abort, which doubles with each further one, and the longest.
const BACKOFF: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(30));
/// This close to its last chance, no funds are saved from a payment. Time is then scarcer than funds.
pub const PRESSING: Duration = Duration::from_secs(15);
/// An instruction holds up those behind it for this long, since its other sides may never be ready.
pub const PATIENCE: Duration = Duration::from_millis(250);

impl MatchState {
    /// The first `after` that offset, as far as the node has heard.
    pub fn last_chance(&self, context: &Context, after: Offset) -> Offset {
        let known = self.end_within(self.restraints(context, after).window.hours, context, after);
        self.told_limit.map_or(known, |told| known.min(end_under(told, context, after)))
    }

    /// By then half of its time has gone, from its filing to the trade's deadline or the end of its `hours`.
    pub fn halfway(&self, hours: Hours, context: &Context) -> Offset {
        let filed_at = self.life.filed_at;
        filed_at.plus(self.end_within(hours, context, filed_at).since(filed_at) / 2)
    }

    pub fn time_limit(&self, context: &Context) -> TimeLimit {
        let is_dated = self.restraints(context, Offset::ZERO).window.hours != Hours::Always;
        TimeLimit { deadline: self.deadline(), is_dated }
    }

    /// Whether the party coordinates, and one of these sides may pause for too long unless it is told the limit.
    pub(super) fn owes_time_limit(&self, unready: &[&Party], context: &Context) -> bool {
        let Some(sides) = &self.life.coordinates else { return false };
        if !self.life.may_pause()
            || sides.len() <= 2 && self.side.is_some()
            || !context.protocol().allows(Feature::SharedTimeLimits)
        {
            return false;
        }
        let limit = self.time_limit(context);
        let cuts_pause = self.pause().is_some_and(|(aborted_at, pause)| {
            end_under(limit, context, aborted_at).since(aborted_at) / 2 < pause && BACKOFF.0 < pause
        });
        let cuts_saving = |side: &Party| {
            self.heard.get(side).filter(|_| self.life.allows_netting()).is_some_and(|own| {
                limit.deadline.plus(PRESSING / 3) < own.term.end()
                    || limit.is_dated && own.timing.and_then(|it| it.settle_from).is_none()
            })
        };
        self.told_limit != Some(limit)
            && unready.iter().any(|it| **it != self.case.0 && (cuts_pause || cuts_saving(it)))
    }

    /// No attempt is released before this. A pause takes at most half of the time that is left.
    pub(super) fn rested_at(&self, context: &Context) -> Offset {
        self.pause().map_or(Offset::ZERO, |(aborted_at, pause)| {
            let left = self.last_chance(context, aborted_at).since(aborted_at);
            aborted_at.plus((left / 2).clamp(BACKOFF.0, pause))
        })
    }

    /// When the last attempt aborted, and the pause that follows if there is time.
    fn pause(&self) -> Option<(Offset, Duration)> {
        let (_, aborted_at) = self.life.attempts.last()?.outcome?;
        // Giving way to another takes no longer for having failed before.
        let aborts = match self.life.postponements().count() {
            0 => self.life.attempts.len(),
            postponements => postponements,
        };
        let doublings = (aborts - 1).min(16);
        Some((aborted_at, BACKOFF.1.min(BACKOFF.0 * (1 << doublings))))
    }

    /// The earliest of the party's own time and those that have been alleged.
    fn deadline(&self) -> Offset {
        self.heard.values().map(|it| it.term.end()).fold(self.life.term.end(), Offset::min)
    }

    fn end_within(&self, hours: Hours, context: &Context, after: Offset) -> Offset {
        self.deadline().min(context.calendar().next_end(hours, after).unwrap_or(Offset::MAX))
    }
}

/// Nobody need see every leg, so either cut-off may be the trade's. A deadline that has passed was extended.
fn end_under(limit: TimeLimit, context: &Context, after: Offset) -> Offset {
    let hours = Hours::ALL.into_iter().filter(|_| limit.is_dated);
    let cut_offs = hours.filter_map(|it| context.calendar().next_end(it, after));
    cut_offs.chain([limit.deadline]).filter(|end| after < *end).min().unwrap_or(Offset::MAX)
}

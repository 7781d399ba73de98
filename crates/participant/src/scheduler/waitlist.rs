//! The order in which the instructions that wait for one account or lot get their turns.
//!
//! Each priority has a *lane* for each kind of hours, so that one which the calendar has closed costs
//! no scan. A lane is sorted by date, so neither does an instruction whose date has not come.
//! One that the funds do not cover is *bypassed*, unless it blocks the others.
//!
//! **Invariant:** for each instruction that has been bypassed, its lane has a mark at no later place
//! and with no greater need. So a credit takes the lane back only as far as the first that it may cover.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Calendar, Offset, Priority};
use store::{Read, StoreError};

use crate::standing::{Collected, Standing};
use crate::state::head::Head;
use crate::state::schema::{Lane, RANKED_WAITLISTS, Resource, WAITLISTS, WaitKey};

/// Needs in random order leave about 14 marks in a million.
const MAX_MARKS: usize = 32;
const CACHED: usize = 128;

#[derive(Default)]
pub struct Waitlist {
    lanes: Vec<(Lane, Cursor)>,
}

struct Cursor {
    head: Head<WaitKey, CACHED>,
    /// These places have no rows, and count as if they had.
    rowless: BTreeSet<WaitKey>,
    /// Each of these has a smaller need than the one before.
    marks: BTreeMap<WaitKey, u128>,
    /// These have had their turns, and their rows have yet to go.
    served: BTreeSet<WaitKey>,
}

/// What the party holds, and what its higher priorities keep of that.
#[derive(Clone, Copy)]
pub struct Funds<'a> {
    pub supply: u128,
    pub collected: Collected<'a>,
}

pub enum Next {
    /// This one is due, and the funds cover it.
    Ready(WaitKey),
    /// None is ready. If one waits for its date, this is the earliest.
    Waiting(Option<Offset>),
    /// The scan has bypassed as many as it may for now.
    Unfinished,
}

impl Funds<'_> {
    /// For one that does not collect.
    pub fn available_to(self, priority: Priority) -> Result<u128, StoreError> {
        Ok(self
            .supply
            .saturating_sub(self.collected.kept_from(&[&Standing::with_priority(priority)])?))
    }

    fn cover(self, place: &WaitKey) -> Result<bool, StoreError> {
        let is_spare = |kept| Ok(place.need <= self.supply.saturating_sub(kept));
        self.collected.lets_spend(&[&Standing::at(place)], is_spare)
    }
}

impl Waitlist {
    /// For the least row of a lane that is on the disk.
    pub fn load(&mut self, least: WaitKey) {
        self.cursor(least.lane()).head.rewind(least.clone());
    }

    pub fn insert(&mut self, place: WaitKey) {
        let cursor = self.cursor(place.lane());
        cursor.served.remove(&place);
        cursor.head.insert(place);
    }

    pub fn note_rowless(&mut self, place: WaitKey) {
        self.cursor(place.lane()).rowless.insert(place);
    }

    pub fn remove(&mut self, place: &WaitKey) {
        let cursor = self.cursor(place.lane());
        cursor.rowless.remove(place);
        cursor.served.remove(place);
        cursor.head.remove(place);
    }

    /// The one that is [ready](Next::Ready) gets its turn.
    pub fn serve(&mut self, place: &WaitKey) {
        let cursor = self.cursor(place.lane());
        cursor.head.take();
        // The unranked lane never goes back.
        cursor.served.extend((place.lane() != Lane::default()).then(|| place.clone()));
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.iter().all(|(_, it)| it.head.lower_bound().is_none() && it.marks.is_empty())
    }

    /// Each bypass uses up one of `bypasses`.
    pub fn next(
        &mut self,
        db: &dyn Read,
        resource: &Resource,
        funds: Funds,
        (calendar, now): (&Calendar, Offset),
        bypasses: &mut u32,
    ) -> Result<Next, StoreError> {
        for ((priority, _), cursor) in &mut self.lanes {
            cursor.go_back(funds.available_to(*priority)?);
        }
        loop {
            let (mut best, mut next_date) = (None::<&WaitKey>, None::<Offset>);
            for (lane, cursor) in &mut self.lanes {
                if !calendar.is_open(lane.1, now) {
                    continue;
                }
                let Some(first) = cursor.first(db, resource, *lane)? else { continue };
                let available = match lane.0 {
                    Priority::High => funds.supply,
                    lower => funds.available_to(lower)?,
                };
                let covers_none = available == 0 || *lane == Lane::default();
                if now < first.from {
                    next_date = Some(next_date.map_or(first.from, |it| it.min(first.from)));
                } else if first.need <= available || !covers_none {
                    best = Some(best.map_or(first, |it| it.min(first)));
                }
            }
            let Some(best) = best.cloned() else { return Ok(Next::Waiting(next_date)) };
            let cursor = self.cursor(best.lane());
            if cursor.served.contains(&best) {
                cursor.head.take();
            } else if funds.cover(&best)? {
                return Ok(Next::Ready(best));
            } else if best.blocks {
                return Ok(Next::Waiting(next_date));
            } else if *bypasses == 0 {
                return Ok(Next::Unfinished);
            } else {
                *bypasses -= 1;
                cursor.bypass(best);
            }
        }
    }

    fn cursor(&mut self, lane: Lane) -> &mut Cursor {
        let index = self.lanes.iter().position(|(it, _)| *it == lane).unwrap_or_else(|| {
            let (rowless, marks, served) = Default::default();
            self.lanes.reserve_exact(1);
            self.lanes.push((lane, Cursor { head: Head::new(None), rowless, marks, served }));
            self.lanes.len() - 1
        });
        &mut self.lanes[index].1
    }
}

impl Cursor {
    fn first(
        &mut self,
        db: &dyn Read,
        resource: &Resource,
        lane: Lane,
    ) -> Result<Option<&WaitKey>, StoreError> {
        self.head.first(|from| {
            let rowless = self.rowless.range(&from..).take(CACHED + 1);
            let mut places = Vec::from_iter(rowless.cloned().map(Ok));
            if lane == Lane::default() {
                let from = (resource.clone(), (from.need, from.key));
                let rows = WAITLISTS.resume(db, resource, Some(&from)).take(CACHED + 1);
                places.extend(rows.map(|row| Ok(WaitKey::unranked(row?.0.1))));
            } else {
                let (prefix, from) = ((resource.clone(), lane), (resource.clone(), from));
                let rows = RANKED_WAITLISTS.resume(db, &prefix, Some(&from)).take(CACHED + 1);
                places.extend(rows.map(|row| Ok(row?.0.1)));
            }
            // An error comes first.
            places.sort_by(|a, b| a.as_ref().ok().cmp(&b.as_ref().ok()));
            places.into_iter()
        })
    }

    fn bypass(&mut self, place: WaitKey) {
        self.head.take();
        // The rest of an unspecified priority with this date need even more.
        if place.priority == Priority::Unspecified {
            self.head.skip_to(WaitKey { need: u128::MAX, ..place.clone() });
        }
        let need = place.need;
        if self.marks.range(..=&place).next_back().is_some_and(|(_, least)| *least <= need) {
            return;
        }
        self.marks.retain(|at, least| *at < place || *least < need);
        self.marks.insert(place, need);
        if self.marks.len() > MAX_MARKS
            && let Some((_, least)) = self.marks.pop_last()
            && let Some(mut last) = self.marks.last_entry()
        {
            last.insert(least);
        }
    }

    fn go_back(&mut self, available: u128) {
        if let Some((place, _)) = self.marks.iter().find(|(_, least)| **least <= available) {
            self.head.rewind(place.clone());
            self.marks.retain(|_, least| available < *least);
        }
    }
}

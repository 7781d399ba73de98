//! The order of the priorities below high, for attempts that come without a turn in a waitlist.
//!
//! A side releases as soon as its balance covers it alone, and the release stands. If several then wait for one
//! event, such as another side's date or a node's return, the coordinators decide whose attempt is first. So the
//! node keeps its matched instructions that have had to wait as *contenders*, in the order of its waitlists.
//! It postpones an attempt that would leave an earlier contender short, which opens a *contest* for those funds.
//!
//! **Invariant:** a contest lasts for [`PATIENCE`], and what it has postponed opens no other. So a contender
//! whose other sides are not ready delays the rest by no more than that.

use std::time::Duration;

use ledger::{Code, Hours, Offset, Outcome, Priority};
use store::StoreError;

use crate::core::Step;
use crate::matching::{Assessment, MatchState, PATIENCE, needs_under};
use crate::state::high_needs;
use crate::state::schema::{
    CONTENDERS, CONTENTIONS, Contention, DEMANDS, InstructionKey, InstructionRecord, LocalTrade,
    Resource, WaitKey,
};
use crate::state::standing::{Collected, Standing};

/// The scheduler has put an instruction in order if that was filed, or had a turn, no longer ago than this.
const IN_TURN_FOR: Duration = Duration::from_secs(1);
/// No contest opens within this long of the last for the same funds. Those ahead have just had their chance.
const BETWEEN_CONTESTS: Duration = Duration::from_secs(3);
/// An attempt with more than this many ahead of it is taken to leave one of them short.
const MAX_AHEAD: usize = 1024;

impl Step<'_> {
    /// `life` is as it was before it was `found` so.
    pub(super) fn note_contention(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        found: &Assessment,
        now: Offset,
    ) -> Result<(), StoreError> {
        if life.alleged_at.is_none() || !self.has_standings() {
            return Ok(());
        }
        let before = CONTENTIONS.get(&self.db, case)?.unwrap_or_default();
        let has_turn = life.lack.is_some() && found.lack.is_none();
        let after = Contention {
            places: found.contends_at.clone(),
            turn_at: if has_turn { now } else { before.turn_at },
        };
        if before.places != after.places {
            for row @ (resource, place) in &before.places {
                CONTENDERS.delete(&mut self.db, row);
                self.add_demand(resource, -place.need.cast_signed())?;
            }
            for row @ (resource, place) in &after.places {
                CONTENDERS.put(&mut self.db, row, &life.controls().netting);
                self.add_demand(resource, place.need.cast_signed())?;
            }
        }
        match after.places.is_empty() {
            true if !before.places.is_empty() => CONTENTIONS.delete(&mut self.db, case),
            false if before != after => CONTENTIONS.put(&mut self.db, case, &after),
            _ => {}
        }
        Ok(())
    }

    fn add_demand(&mut self, resource: &Resource, need: i128) -> Result<(), StoreError> {
        let mut demand = DEMANDS.get(&self.db, resource)?.unwrap_or_default();
        demand.sum = high_needs::changed(demand.sum, need)?;
        match demand.sum {
            0 => DEMANDS.delete(&mut self.db, resource),
            _ => DEMANDS.put(&mut self.db, resource, &demand),
        }
        Ok(())
    }

    /// Whether an attempt that is sequenced `now` must let earlier contenders try first.
    pub(super) fn is_out_of_turn(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        trade: &LocalTrade,
        now: Offset,
    ) -> Result<bool, StoreError> {
        // A coordinator that has its turn makes the attempt with no release.
        let is_from_waitlist = life.lack.is_some() && life.released.is_none();
        if life.alleged_at.is_none() || is_from_waitlist || !self.has_standings() {
            return Ok(false);
        }
        let is_stale = |it: &Contention| it.turn_at.max(life.filed_at).plus(IN_TURN_FOR) < now;
        let Some(own) = CONTENTIONS.get(&self.db, case)?.filter(is_stale) else { return Ok(false) };
        let last = life.attempts.last().and_then(|it| it.outcome);
        let was_postponed = matches!(last, Some((Outcome::Aborted(Code::Postponed), _)));
        let needs = needs_under(life.controls(), &case.0, trade.legs());
        for (resource, place) in &own.places {
            let mut demand = DEMANDS.get(&self.db, resource)?.unwrap_or_default();
            if !was_postponed
                && demand.contested_at.is_none_or(|it| it.plus(BETWEEN_CONTESTS) < now)
            {
                demand.contested_at = Some(now);
            }
            let need = needs.get(resource).copied().unwrap_or_default();
            if demand.contested_at.is_some_and(|it| now < it.plus(PATIENCE))
                && self.would_overtake(resource, place, (need, demand.sum), now)?
                && MatchState::read(&self.db, case)?
                    .is_some_and(|it| now.plus(4 * PATIENCE) < it.last_chance(self.context, now))
            {
                DEMANDS.put(&mut self.db, resource, &demand);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the funds cover the `need`, but not after the contenders ahead of its place that they cover too.
    fn would_overtake(
        &self,
        resource: &Resource,
        own: &WaitKey,
        (need, demand): (u128, u128),
        now: Offset,
    ) -> Result<bool, StoreError> {
        let collected = Collected::of(&self.db, self.context, resource, now)?;
        let taken = collected.kept_from(&[&Standing::at(own)])? + self.queues.granted(resource);
        let free = resource.stored_supply(&self.db)?.saturating_sub(taken);
        if free < need || demand <= free {
            return Ok(false);
        }
        let Some(ahead) = self.contenders_ahead(resource, own, now)? else { return Ok(true) };
        Ok(ahead.iter().fold(free, |left, it| left.checked_sub(it.need).unwrap_or(left)) < need)
    }

    /// Those that are due, in order, unless they are too many. Within a priority, netting has an order of its
    /// own, and a party that gave no priority has asked for none.
    fn contenders_ahead(
        &self,
        resource: &Resource,
        own: &WaitKey,
        now: Offset,
    ) -> Result<Option<Vec<WaitKey>>, StoreError> {
        let goes_by_age = own.priority != Priority::Unspecified
            && CONTENDERS.get(&self.db, &(resource.clone(), own.clone()))? == Some(false);
        let counts = |it: &Priority| *it < own.priority || *it == own.priority && goes_by_age;
        let (mut ahead, mut passed) = (Vec::new(), 0);
        for priority in
            [Priority::Normal, Priority::Unspecified, Priority::Low].into_iter().filter(counts)
        {
            for hours in
                Hours::ALL.into_iter().filter(|it| self.context.calendar().is_open(*it, now))
            {
                for row in CONTENDERS.with_prefix(&self.db, &(resource.clone(), (priority, hours)))
                {
                    let ((_, place), allows_netting) = row?;
                    if *own <= place || now < place.from {
                        break;
                    } else if passed == MAX_AHEAD {
                        return Ok(None);
                    }
                    passed += 1;
                    ahead.extend((priority < own.priority || !allows_netting).then_some(place));
                }
            }
        }
        ahead.sort();
        Ok(Some(ahead))
    }
}

//! The order within a rank below high, for instructions that no waitlist has put in order. Between ranks, the
//! [sums](crate::standing) decide.
//!
//! A side releases as soon as its balance covers it alone, and the release stands. If it then waits for an event,
//! such as another side's date or a node's return, the coordinators decide whose attempt is first. So the node keeps
//! its matched instructions that have had to wait as *contenders*, in the order of its waitlists, and postpones an
//! attempt that would leave an earlier one short.
//!
//! Each contender has a *chance*, which lasts for [`PATIENCE`] from when it could next settle, and which every later
//! attempt respects. An attempt whose release is old has waited for an event that the node may not know of. Any
//! contender may have waited for the same, so it gives way to all of them for that long.
//!
//! **Invariant:** nothing gives way more than [`MAX_POSTPONEMENTS`] times running, or close to its last chance.
//! So contenders whose other sides are not ready can delay the rest, but not stop them.

use std::time::Duration;

use ledger::{Hours, Offset, Priority};
use store::StoreError;

use crate::core::Step;
use crate::core::consequence::Consequence;
use crate::core::instruction::contest::{Share, Sum};
use crate::matching::{Assessment, MatchState, PATIENCE, needs_under};
use crate::standing::{Collected, Standing};
use crate::state::schema::{
    CHANCES, CONTENDERS, CONTENTIONS, Contention, DEMANDS, InstructionKey, InstructionRecord, Lane,
    LocalTrade, Resource, WaitKey,
};

/// A release is old if its instruction was filed, and last had a turn, longer ago than this.
const IN_TURN_FOR: Duration = Duration::from_secs(1);
/// One that has given way to all contenders does not do so again within this long.
const BETWEEN_CONTESTS: Duration = Duration::from_secs(3);
/// The pauses after so many add up to 1.5 s.
const MAX_POSTPONEMENTS: usize = 4;
/// An attempt with more than this many ahead of it is taken to leave one of them short.
const MAX_AHEAD: usize = 1024;

/// What an attempt asks of one resource.
pub(crate) struct Bid {
    pub resource: Resource,
    pub place: WaitKey,
    /// For a part of an offer, this is less than its place says.
    need: u128,
    /// What its own place adds to the demand.
    counted: u128,
    /// It gives way even to contenders whose chance is over.
    yields_to_all: bool,
    /// It gives way within its own rank.
    pub yields_to_peers: bool,
}

impl Step<'_> {
    /// `life` is as it was before it was `found` so.
    pub(super) fn note_contention(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        found: &Assessment,
        now: Offset,
    ) -> Result<(), StoreError> {
        if self.context.is_revised() {
            self.note_claim(case, life, found, now)?;
            self.note_bars(case, life, found, now)?;
        } else if self.context.is_live() {
            self.note_claim_of_contender(case, life, found, now)?;
        }
        if life.alleged_at.is_none() || !self.has_standings() {
            return Ok(());
        }
        let before = CONTENTIONS.get(&self.db, case)?.unwrap_or_default();
        let has_turn = life.lack.is_some() && found.lack.is_none();
        let mut after = Contention {
            places: found.contends_at.clone(),
            turn_at: if has_turn { now } else { before.turn_at },
            ready_at: before.ready_at,
        };
        if before.places != after.places {
            // One that has given way keeps its place through the pause that follows.
            let is_pausing = life.postponements().next().is_some();
            after.ready_at = if is_pausing { now.plus(PATIENCE) } else { now };
            for row @ (resource, place) in &before.places {
                CONTENDERS.delete(&mut self.db, row);
                self.in_order(Consequence::Contends(row.clone().into(), None));
                CHANCES.delete(&mut self.db, &before.chance(resource, place));
                self.add_demand(resource, -place.need.cast_signed())?;
            }
            for row @ (resource, place) in &after.places {
                let allows_netting = &life.controls().netting;
                CONTENDERS.insert(&mut self.db, row, allows_netting);
                self.in_order(Consequence::Contends(row.clone().into(), Some(*allows_netting)));
                CHANCES.insert(&mut self.db, &after.chance(resource, place), allows_netting);
                self.add_demand(resource, place.need.cast_signed())?;
            }
        }
        match after.places.is_empty() {
            true if !before.places.is_empty() => CONTENTIONS.delete(&mut self.db, case),
            false if before.places.is_empty() => CONTENTIONS.insert(&mut self.db, case, &after),
            false if before != after => CONTENTIONS.put(&mut self.db, case, &after),
            _ => {}
        }
        Ok(())
    }

    fn add_demand(&mut self, resource: &Resource, need: i128) -> Result<(), StoreError> {
        self.add_share(Share { resource: resource.clone(), need, sum: Sum::Demand })
    }

    /// Whether an attempt that is sequenced `now` must let earlier contenders try first.
    pub(super) fn is_out_of_turn(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        trade: &LocalTrade,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let controls = life.controls();
        if !self.has_standings()
            || !life.term.retries()
            || controls.priority == Priority::High
            || life.postponements().count() >= MAX_POSTPONEMENTS
        {
            return Ok(false);
        }
        for (resource, need) in needs_under(controls, &case.0, trade.legs()) {
            let own = life.alleged_at.map(|_| CONTENTIONS.get(&self.db, case)).transpose()?;
            let bid =
                Bid::new(case, life, own.flatten().unwrap_or_default(), (resource, need), now);
            if (bid.yields_to_peers || !self.context.is_live()) && self.make_bid(bid, now)? {
                let has_time =
                    |it: MatchState| now.plus(4 * PATIENCE) < it.last_chance(self.context, now);
                return Ok(MatchState::read(&self.db, case)?.is_some_and(has_time));
            }
        }
        Ok(false)
    }

    /// Whether the funds cover the bid, but not after the contenders ahead of it that they cover too.
    pub(super) fn would_overtake(&self, bid: &Bid, now: Offset) -> Result<bool, StoreError> {
        let resource = &bid.resource;
        let Some(demand) = DEMANDS.get(&self.db, resource)? else { return Ok(false) };
        if !self.context.is_live() {
            return self.overtook_any_priority(bid, demand, now);
        }
        // Then the sums have decided.
        if self.context.is_waking()
            && Collected::of(&self.db, self.context, resource, now)?
                .is_last_of_rank(bid.place.priority)
        {
            return Ok(false);
        }
        let supply = resource.stored_supply(&self.db)?;
        let taken = self.spoken_for(resource, &[&Standing::at(&bid.place)], supply, now)?;
        let peers = match bid.place.priority {
            Priority::Unspecified => &[Priority::Normal, Priority::Unspecified][..],
            _ => &[bid.place.priority],
        };
        let peers = peers.iter().map(|it| (*it, false));
        let of_others = demand.saturating_sub(bid.counted);
        self.leaves_short(bid, (supply.saturating_sub(taken), of_others), peers, now)
    }

    /// Whether it would leave short one of those that are due and ahead of it, or those are too many to tell. Each
    /// priority comes with whether its contenders count even if they allow netting.
    pub(crate) fn leaves_short(
        &self,
        bid @ &Bid { need, .. }: &Bid,
        (free, demand): (u128, u128),
        priorities: impl Iterator<Item = (Priority, bool)>,
        now: Offset,
    ) -> Result<bool, StoreError> {
        if free < need || demand + need <= free {
            return Ok(false);
        }
        let (mut ahead, mut passed) = (Vec::new(), 0);
        for (priority, with_netting) in priorities {
            for hours in
                Hours::ALL.into_iter().filter(|it| self.context.calendar().is_open(*it, now))
            {
                for (place, allows_netting) in self.rivals_in((priority, hours), bid, now)? {
                    if passed == MAX_AHEAD {
                        return Ok(true);
                    }
                    passed += 1;
                    ahead.extend((with_netting || !allows_netting).then_some(place));
                }
            }
        }
        ahead.sort();
        Ok(ahead.iter().fold(free, |left, it| left.checked_sub(it.need).unwrap_or(left)) < need)
    }

    /// Those ahead of it in one lane, each with whether it allows netting. All have their chance when its hours begin.
    fn rivals_in(
        &self,
        lane @ (_, hours): Lane,
        bid: &Bid,
        now: Offset,
    ) -> Result<Vec<(WaitKey, bool)>, StoreError> {
        let (prefix, lately) = ((bid.resource.clone(), lane), now.minus(PATIENCE));
        let first = |most| {
            self.instructions.rivals.lock().ahead_of(&self.db, prefix.clone(), &bid.place, most)
        };
        let mut rivals = if bid.yields_to_all || !self.context.calendar().is_open(hours, lately) {
            first(MAX_AHEAD + 1)?
        } else if first(1)?.is_empty() {
            // Most lanes have none ahead, and that is known without a scan.
            Vec::new()
        } else {
            let rows =
                CHANCES.between(&self.db, &(prefix.clone(), lately), &(prefix, now.plus(PATIENCE)));
            let rows = rows.map(|row| row.map(|(key, it)| (key.2, it)));
            rows.take(MAX_AHEAD + 1).collect::<Result<_, _>>()?
        };
        rivals.retain(|(place, _)| *place < bid.place && place.from <= now);
        Ok(rivals)
    }
}

impl Bid {
    /// Within a priority, netting has an order of its own. So have new instructions without a priority or a date,
    /// which settle as they come.
    fn new(
        (_, key): &InstructionKey,
        life: &InstructionRecord,
        own: Contention,
        (resource, need): (Resource, u128),
        now: Offset,
    ) -> Self {
        // A coordinator that has its turn makes the attempt with no release.
        let is_from_waitlist = life.lack.is_some() && life.released.is_none();
        let is_old = !is_from_waitlist && own.turn_at.max(life.filed_at).plus(IN_TURN_FOR) < now;
        let has_given_way = (life.postponements())
            .any(|it| (PATIENCE..BETWEEN_CONTESTS).contains(&now.since(it.requested_at)));
        let place = own.places.into_iter().find(|(it, _)| *it == resource).map(|(_, place)| place);
        let counted = place.as_ref().map_or(0, |it| it.need);
        let has_waited = is_old && place.is_some();
        let place = place.unwrap_or_else(|| Standing::in_request(life).place(need, key));
        let is_ranked = place.lane() != Lane::default() || has_waited;
        Self {
            resource,
            place,
            need,
            counted,
            yields_to_all: is_old && !has_given_way,
            yields_to_peers: is_ranked && !life.controls().netting,
        }
    }
}

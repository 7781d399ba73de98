//! What dates, holds and priorities add to the assessment of an instruction.
//!
//! A node's vote goes only by its own party's controls. What it has heard of the others' spares attempts
//! that they would reject, and tells the party why it waits.

use base::version::Feature;
use ledger::{
    Controls, Hours, Instruction, Instrument, Leg, LegKind, Obstacle, Offset, Party, Priority,
    Term, Window,
};
use store::{Read, StoreError};

use crate::Context;
use crate::matching::MatchState;
use crate::state::high_needs;
use crate::state::schema::{Needs, RANKED_WAITLISTS, Rank, Resource, Shortfall};

/// An answer reads no more than this many places of a waitlist's lane, however many wait.
const MAX_PLACES_AHEAD: usize = 16;

/// What the controls that a node knows of say about one instruction now.
#[derive(Default)]
pub struct Restraints {
    /// The holds, and the date or the calendar.
    pub obstacles: Vec<Obstacle>,
    pub is_held: bool,
    pub window: Window,
}

impl MatchState {
    /// The latest date of the party and of those that it has heard from.
    pub fn latest_date(&self) -> Option<Offset> {
        let own = self.life.control.as_ref().filter(|it| it.controls.settle_from.is_some());
        let heard = self.heard.values().filter_map(|it| it.timing?.settle_from);
        heard.chain(own.map(|it| it.window.from)).max()
    }

    /// The cash cut-off binds a trade only through the legs of a side that has given a date, as its vote does.
    fn window(&self, context: &Context) -> Window {
        if self.life.controls().settle_from.is_some()
            || !context.protocol().allows(Feature::BusinessDates)
        {
            return window(self.latest_date(), self.legs(), context);
        }
        let dated =
            self.heard.values().filter(|it| it.timing.is_some_and(|it| it.settle_from.is_some()));
        window(self.latest_date(), dated.flat_map(|it| &it.legs), context)
    }

    pub fn restraints(&self, context: &Context, now: Offset) -> Restraints {
        let own_hold = self.life.controls().is_held.then_some(&self.case.0);
        let held = self.heard.iter().filter(|(_, it)| it.timing.is_some_and(|it| it.is_held));
        let holders = own_hold.into_iter().chain(held.map(|(other, _)| other));
        let mut obstacles = Vec::from_iter(holders.cloned().map(Obstacle::Hold));
        let (is_held, window) = (!obstacles.is_empty(), self.window(context));
        if now < window.from {
            obstacles.push(Obstacle::Date(window.from));
        } else if !context.calendar().is_open(window.hours, now) {
            obstacles.push(Obstacle::Closed);
        }
        Restraints { obstacles, is_held, window }
    }

    /// Whether an instruction that is still open has missed the first cut-off after its date.
    pub fn is_failing(&self, context: &Context, now: Offset) -> bool {
        context.calendar().is_failing(self.restraints(context, now).window, now)
    }

    /// An instruction without controls of its own is released whatever the others' dates.
    pub(super) fn rank(&self, restraints: &Restraints, is_matched: bool) -> Rank {
        self.life.control.as_ref().map_or_else(Rank::default, |it| Rank {
            priority: it.controls.priority,
            window: restraints.window,
            blocks: it.controls.priority == Priority::High && is_matched && !restraints.is_held,
        })
    }

    /// Returns the instrument that an earlier instruction of high priority is still collecting, if this one
    /// stands behind it in a waitlist. It gets no turn until the party has enough for that one.
    pub fn collected_ahead(
        &self,
        db: &dyn Read,
        context: &Context,
        now: Offset,
    ) -> Result<Option<Instrument>, StoreError> {
        let Some((resource, own)) = self.life.place(&self.case.1) else { return Ok(None) };
        if own.priority != Priority::High {
            return Ok(None);
        }
        let supply = resource.stored_supply(db)?;
        for hours in Hours::ALL.into_iter().filter(|it| context.calendar().is_open(*it, now)) {
            let lane = (resource.clone(), (Priority::High, hours));
            for row in RANKED_WAITLISTS.with_prefix(db, &lane).take(MAX_PLACES_AHEAD) {
                let ((_, place), ()) = row?;
                if own <= place || now < place.from {
                    break;
                } else if place.blocks && supply < place.need {
                    return Ok(resource.account().map(|(_, instrument)| instrument.clone()));
                }
            }
        }
        Ok(None)
    }

    /// Where a side that is funded must await a turn all the same: until its window opens, or
    /// because the party cannot pay all of its high priorities.
    pub(super) fn queue(
        &self,
        db: &dyn Read,
        context: &Context,
        rank: Rank,
        has_turn: bool,
        now: Offset,
    ) -> Result<Option<Shortfall>, StoreError> {
        let (Some(side), Some(control)) = (&self.side, &self.life.control) else { return Ok(None) };
        let needs = needs_under(control.controls, &side.party, side.legs.iter());
        if !context.calendar().allows(rank.window, now) {
            let room =
                |leg: &Leg| (Resource::Room((side.party.clone(), leg.instrument.clone())), 0);
            return Ok(needs.into_iter().next().or_else(|| side.legs.first().map(room)));
        }
        if rank.priority == Priority::High && !has_turn {
            let is_counted =
                control.rank.blocks && context.calendar().allows(control.rank.window, now);
            for (resource, need) in needs {
                let all = high_needs::sum(db, context, &resource, now)?;
                let supply = resource.stored_supply(db)?;
                if supply < all + if is_counted { 0 } else { need } {
                    return Ok(Some((resource, need)));
                }
            }
        }
        Ok(None)
    }
}

pub fn window<'a>(
    settle_from: Option<Offset>,
    mut legs: impl Iterator<Item = &'a Leg>,
    context: &Context,
) -> Window {
    let Some(from) = settle_from else { return Window::default() };
    let has_cash = legs.any(|leg| context.is_cash(&leg.instrument));
    Window { from, hours: if has_cash { Hours::UntilCashCutOff } else { Hours::UntilClose } }
}

/// What the party must hold in order to send its share of these legs.
pub fn needs_of<'a>(party: &Party, legs: impl Iterator<Item = &'a Leg>) -> Needs {
    let mut needs = Needs::default();
    for leg in legs.filter(|leg| leg.sender == *party && !leg.is_issue()) {
        let account = (party.clone(), leg.instrument.clone());
        let (resource, need) = match &leg.lot {
            None => (Resource::Funds(account), leg.amount.into()),
            Some(name) => (Resource::Lot(account, name.clone(), leg.amount), 1),
        };
        *needs.or_default(resource) += need;
    }
    needs
}

/// Returns the same, less what the party receives by amount if its controls say to fund it net.
pub fn needs_under<'a>(
    controls: Controls,
    party: &Party,
    legs: impl Iterator<Item = &'a Leg> + Clone,
) -> Needs {
    let mut needs = needs_of(party, legs.clone());
    if controls.net_funding {
        let credits = legs.filter(|leg| {
            leg.receiver == *party && leg.lot.is_none() && leg.kind != LegKind::Redeem
        });
        for leg in credits {
            let need = needs.or_default(Resource::Funds((party.clone(), leg.instrument.clone())));
            *need = need.saturating_sub(leg.amount.into());
        }
        needs.retain(|need| *need > 0);
    }
    needs
}

/// What the party's committed holdings do not cover of what it is to send. Only an instruction of high
/// priority can count on what those need.
pub fn lacks(
    db: &dyn Read,
    context: &Context,
    side: &Instruction,
    controls: Controls,
    now: Offset,
) -> Result<Vec<Shortfall>, StoreError> {
    let mut lacks = Vec::new();
    for (resource, need) in needs_under(controls, &side.party, side.legs.iter()) {
        let kept = match controls.priority {
            Priority::High => 0,
            _ => high_needs::sum(db, context, &resource, now)?,
        };
        if !resource.covers(db, need + kept)? {
            lacks.push((resource, need));
        }
    }
    Ok(lacks)
}

/// Whether a new instruction may carry its first release. Even a high one comes after those that wait.
pub fn may_release_at_once(
    db: &dyn Read,
    context: &Context,
    side: &Instruction,
    (term, controls): (Term, Controls),
    now: Offset,
) -> Result<bool, StoreError> {
    let window = window(controls.settle_from, side.legs.iter(), context);
    let needs = || needs_under(controls, &side.party, side.legs.iter());
    Ok(!term.retries()
        || !controls.is_held
            && context.calendar().allows(window, now)
            && lacks(db, context, side, Controls { priority: Priority::Normal, ..controls }, now)?
                .is_empty()
            && context.earmarks.clash(db, needs())?.is_none())
}

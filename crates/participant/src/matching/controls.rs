//! What dates, holds and priorities add to the assessment of an instruction.
//!
//! A node's vote goes only by its own party's controls. What it has heard of the others' spares attempts
//! that they would reject, and tells the party why it waits.

use base::version::Feature;
use ledger::{
    Account, Controls, Hours, Instruction, Instrument, Leg, Obstacle, Offset, Party, Posting,
    Priority, Term, Window,
};
use store::{Read, StoreError};

use crate::Context;
use crate::bars::is_stop;
use crate::matching::MatchState;
use crate::standing::{Collected, Standing};
use crate::state::schema::{
    Claim, InstructionKey, InstructionRecord, Needs, Rank, Resource, Shortfall,
};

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
        let dated = self
            .heard
            .iter()
            .filter(|(_, it)| it.timing.is_some_and(|it| it.settle_from.is_some()));
        // A record's legs are those of the party itself, or else nothing settles.
        let legs = dated.flat_map(|(other, it)| {
            it.legs
                .iter()
                .chain(self.legs().filter(|leg| it.recorded.is_some() && leg.has_side(other)))
        });
        window(self.latest_date(), legs, context)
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

    /// The one place where a standing is worked out. It `is_live` if it is matched and not suspended.
    /// An instruction without controls of its own is released whatever the others' dates.
    pub fn standing(
        &self,
        db: &dyn Read,
        context: &Context,
        restraints: &Restraints,
        is_live: bool,
    ) -> Result<Standing, StoreError> {
        let rank = self.life.control.as_ref().map_or_else(Rank::default, |it| Rank {
            priority: it.controls.priority,
            window: restraints.window,
            blocks: it.controls.priority == Priority::High && is_live && !restraints.is_held,
        });
        let collects = rank.blocks.then(|| self.needs()).into_iter().flatten().collect();
        Ok(Standing { rank, since: self.since(db, context)?, collects })
    }

    /// It goes on collecting, since the attempt may abort.
    pub fn standing_in_flight(
        &self,
        db: &dyn Read,
        context: &Context,
        now: Offset,
    ) -> Result<Standing, StoreError> {
        let is_live = context.is_revised() || !self.is_suspended(context);
        self.standing(db, context, &self.restraints(context, now), is_live)
    }

    /// For one that is matched: what it needs while no bar stops it.
    pub(super) fn claim(&self, restraints: &Restraints) -> Option<Claim> {
        let keeps = self.life.term.retries()
            && !restraints.obstacles.iter().any(|it| matches!(it, Obstacle::Hold(_)));
        let needs = Vec::from_iter(keeps.then(|| self.needs()).into_iter().flatten());
        (!needs.is_empty()).then_some((restraints.window, needs))
    }

    pub fn needs(&self) -> Needs {
        needs_under(self.life.controls(), &self.case.0, self.legs())
    }

    /// Until format 6 only the waitlist orders high priorities, so one may wait there and lack nothing.
    /// This returns the instrument of which the party has too little for them all.
    pub fn contested_instrument(
        &self,
        db: &dyn Read,
        context: &Context,
        now: Offset,
    ) -> Result<Option<Instrument>, StoreError> {
        let need = self.contested_need(db, context, now)?.filter(|_| self.life.lack.is_some());
        Ok(need.and_then(|(resource, _)| Some(resource.account()?.instrument.clone())))
    }

    fn contested_need(
        &self,
        db: &dyn Read,
        context: &Context,
        now: Offset,
    ) -> Result<Option<Shortfall>, StoreError> {
        if self.life.controls().priority != Priority::High
            || context.protocol().allows(Feature::Standing)
        {
            return Ok(None);
        }
        let (stored, last) = (Standing::stored(&self.life), Standing::default());
        for (resource, need) in self.needs() {
            let of_others =
                Collected::of(db, context, &resource, now)?.kept_from(&[&stored, &last])?;
            if !resource.covers(db, of_others + need)? {
                return Ok(Some((resource, need)));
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
        let (Some(side), Some(_)) = (&self.side, &self.life.control) else { return Ok(None) };
        if !context.calendar().allows(rank.window, now) {
            // It needs nothing, so this only names a waitlist. The leg need not move that account.
            let room = |leg: &Leg| {
                (Resource::Room(Account::new(side.party.clone(), leg.instrument.clone())), 0)
            };
            return Ok(self.needs().into_iter().next().or_else(|| side.legs.first().map(room)));
        }
        if has_turn { Ok(None) } else { self.contested_need(db, context, now) }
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

/// The maturities, and the party's own accounts, for which its node would now reject these legs.
pub fn bars<'a>(
    db: &dyn Read,
    context: &Context,
    party: &Party,
    legs: impl Iterator<Item = &'a Leg> + Clone,
    now: Offset,
) -> Result<Vec<Obstacle>, StoreError> {
    let mut found = crate::accounts::obstacles(db, context, party, legs.clone())?;
    found
        .extend(crate::events::matured(db, context, legs, now)?.into_iter().map(Obstacle::Matured));
    Ok(found)
}

/// What the party must hold in order to send its share of these legs.
pub fn needs_of<'a>(party: &Party, legs: impl Iterator<Item = &'a Leg>) -> Needs {
    let mut needs = Needs::default();
    for leg in legs {
        let Some(account) = leg.account_of(party, Posting::Debit) else { continue };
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
        for leg in legs.filter(|leg| leg.lot.is_none()) {
            let Some(account) = leg.account_of(party, Posting::Credit) else { continue };
            let need = needs.or_default(Resource::Funds(account));
            *need = need.saturating_sub(leg.amount.into());
        }
        needs.retain(|need| *need > 0);
    }
    needs
}

/// What an instruction with that standing may not spend of what it is to send.
pub fn lacks(
    db: &dyn Read,
    context: &Context,
    side: &Instruction,
    (life, standing): (&InstructionRecord, &Standing),
    now: Offset,
) -> Result<Vec<Shortfall>, StoreError> {
    // The sums still have what it collected before this change.
    let mut counted = context.protocol().allows(Feature::Standing).then(|| Standing::stored(life));
    let case = || (side.party.clone(), side.key.clone());
    if standing.is_low() || context.is_waking() {
        counted = counted.map(|it| it.with_claim(db, &case())).transpose()?;
    }
    let unwoken = (context.is_waking() && life.waiting_for.iter().any(is_stop)).then(case);
    let needs = needs_under(life.controls(), &side.party, side.legs.iter());
    uncovered(db, context, needs, (standing, counted.as_ref(), unwoken.as_ref()), now)
}

fn uncovered(
    db: &dyn Read,
    context: &Context,
    needs: Needs,
    (standing, counted, unwoken): (&Standing, Option<&Standing>, Option<&InstructionKey>),
    now: Offset,
) -> Result<Vec<Shortfall>, StoreError> {
    let mut lacks = Vec::new();
    for (resource, need) in needs {
        let collected = Collected::of(db, context, &resource, now)?;
        let collected = unwoken.map_or(Ok(collected), |it| collected.without_stop_of(it))?;
        let own = counted.map_or(0, |it| collected.kept_by(it, &[standing]));
        let is_spare = |kept: u128| resource.covers(db, need + kept.saturating_sub(own));
        if !collected.lets_spend(&[standing], is_spare)? {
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
    let newest = Standing::with_priority(controls.priority);
    Ok(!term.retries()
        || !controls.is_held
            && context.calendar().allows(window, now)
            && bars(db, context, &side.party, side.legs.iter(), now)?.is_empty()
            && uncovered(db, context, needs(), (&newest, None, None), now)?.is_empty()
            && context.earmarks.clash(db, needs())?.is_none()
            && context.earmarks.saved_from(controls.priority, needs()).is_none())
}

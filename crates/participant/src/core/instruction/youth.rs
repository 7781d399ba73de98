//! The youth of a plain instruction, in which the core only collects it in [one row](crate::state::young).
//!
//! A young case has one timer, and no row in a waitlist. This module only files, follows an attempt and records a
//! commit. The attempt is judged by the ordinary rules. Anything else makes the case *grow up*: it gets its ordinary
//! rows, and is assessed for the first time. That is mostly its allegement, which a helper reads and overload defers.
//!
//! **Invariant: being young changes no vote and no final row.** It holds because a rule that reads a case sees the
//! same rows, and one that changes a case takes it from [`Step::life`]. The simulator replays each stream without youth.
//!
//! **Invariant:** being young depends on the rows alone, so replicas agree on it, and helpers can speculate on it.

use std::collections::BTreeSet;
use std::time::Duration;

use base::{Bound, FlatSet};
use ledger::{Controls, Deadline, Instruction, InstructionState, Offset, Outcome, Party, Term};
use seal::{Contribution, Release};
use store::StoreError;

use crate::core::consequence::Consequence;
use crate::core::instruction::life_cycle::Claims;
use crate::core::{Step, Topic};
use crate::matching::MatchState;
use crate::state::schema::{
    ALLEGERS, CONTRIBUTORS, INSTRUCTION_RECORDS, INSTRUCTIONS, InstructionKey, InstructionRecord,
    LocalTrade, REFUSALS, Role, TRADES, Timer, YOUNG,
};
use crate::state::young::{Young, coordinators, serves, suits};

/// Each message rewrites the row, so it holds only so many contributions, and so many bytes of their parcels.
const MAX_GIVEN: (usize, Bound) = (8, Bound::allowance(4 << 10, 1 << 9));
/// A contribution waits this long for its coordination before it uses any allowance. Its sender's quota bounds that.
const UNCHARGED_FOR: Duration = Duration::from_millis(500);

/// What one notice of a party gives under an id.
pub(crate) struct Filing<'a> {
    pub term: Term,
    pub side: Option<(&'a Instruction, Option<Release>)>,
    pub sides: Option<&'a BTreeSet<Party>>,
}

impl Step<'_> {
    /// The record of a case that is about to change, and has therefore grown up.
    pub(crate) fn life(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<Option<InstructionRecord>, StoreError> {
        match INSTRUCTION_RECORDS.stored.get(&self.db, case)? {
            None if self.grow_up(case, now)? => INSTRUCTION_RECORDS.stored.get(&self.db, case),
            life => Ok(life),
        }
    }

    /// Returns whether the case was young.
    pub(crate) fn grow_up(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let Some(Young { grows_up_at, own, given }) = YOUNG.get(&self.db, case)? else {
            return Ok(false);
        };
        self.end_youth(case, grows_up_at);
        for (side, came_at) in &given {
            let life = own.as_ref().map(|(_, life)| life).filter(|it| it.filed_at <= *came_at);
            self.keep_contribution(side, life, *came_at)?;
        }
        let Some((side, life)) = own else { return Ok(true) };
        if life.coordinates.is_some() {
            self.adopt_contributions(&case.1, &life)?;
        }
        INSTRUCTIONS.insert(&mut self.db, case, &side);
        self.set_expiry((life.term.end(), case.clone(), Timer::InstructionRecord));
        if life.has_both_roles() {
            self.keep_deadlines(
                case,
                &life,
                Deadline { at: life.term.end(), given_at: life.filed_at },
            );
        }
        // One that is in flight is not assessed, and must know these if it ends with its attempt.
        let mut grown = MatchState::alone(case.clone(), life, side);
        let needed = grown.needed_members(&grown.named(), &[], self.context);
        grown.life.needed_members.extend(needed);
        INSTRUCTION_RECORDS.insert(&mut self.db, case, &grown.life);
        // What ends now has its own timer next, which knows why it is gone.
        if given.iter().all(|(it, _)| now < it.expires_at) {
            self.reconsider(case, now)?;
        }
        Ok(true)
    }

    /// Contributions that nobody has asked for just lapse, as an overloaded node has many.
    pub(super) fn on_youth_timer(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let has_lapsed =
            |it: &Young| it.own.is_none() && it.given.iter().all(|(it, _)| it.expires_at <= now);
        match YOUNG.get(&self.db, case)?.filter(has_lapsed) {
            Some(young) => self.end_youth(case, young.grows_up_at),
            None => _ = self.grow_up(case, now)?,
        }
        Ok(())
    }

    /// When the first of its parts ends, or must be charged to its member's allowance.
    fn end_of_youth(&self, Young { own, given, .. }: &Young) -> Offset {
        let life = own.as_ref().map(|(_, life)| life);
        let ends =
            given.iter().map(|(side, came_at)| match self.is_charged(side, life, *came_at) {
                true => came_at.plus(UNCHARGED_FOR),
                false => side.expires_at,
            });
        ends.chain(life.map(|it| it.term.end())).min().expect("it has a part")
    }

    fn end_youth(&mut self, case: &InstructionKey, grows_up_at: Offset) {
        YOUNG.delete(&mut self.db, case);
        self.clear_expiry(&(grows_up_at, case.clone(), Timer::Youth));
    }

    /// The row that may collect something which stands until `end`, and whether it is new.
    fn collecting(
        &self,
        case @ (party, key): &InstructionKey,
        end: Offset,
        now: Offset,
    ) -> Result<Option<(Young, bool)>, StoreError> {
        let db = &self.db;
        if !self.context.keeps_young() || !suits(key, end, now) || TRADES.get(db, key)?.is_some() {
            return Ok(None);
        }
        if let Some(young) = YOUNG.get(db, case)? {
            return Ok(Some((young, false)));
        }
        let is_used = INSTRUCTION_RECORDS.stored.get(db, case)?.is_some()
            || ALLEGERS.get(db, case)?.is_some()
            || *party == key.submitter && CONTRIBUTORS.stored.get(db, key)?.is_some();
        let blank = Young { grows_up_at: end, own: None, given: Vec::new() };
        Ok((!is_used).then_some((blank, true)))
    }

    /// Returns whether it has filed this. A side that lacks funds needs a waitlist, unless it also coordinates: its
    /// legs then go straight into the attempt, and it waits for its turn only once the others are ready.
    pub(crate) fn collect_filing(
        &mut self,
        case: &InstructionKey,
        Filing { term, side, sides }: Filing,
        now: Offset,
    ) -> Result<bool, StoreError> {
        if sides.is_none() && side.is_some_and(|(_, release)| release.is_none()) {
            return Ok(false);
        }
        let found = self.collecting(case, term.end(), now)?;
        let Some((mut young, is_new)) = found.filter(|(it, _)| it.own.is_none()) else {
            return Ok(false);
        };
        let mut life = self.new_record(case, term)?;
        if life.control.is_some()
            || sides.is_some()
                && REFUSALS.get(&self.db, &(case.clone(), Role::Submitter))?.is_some()
        {
            return Ok(false);
        }
        life.filed_at = now;
        if let Some((side, release)) = side {
            self.add_side(&mut life, side, (Controls::default(), release), now)?;
        }
        if let Some(sides) = sides {
            (life.coordinates, life.must_recall) = (Some(sides.iter().cloned().collect()), true);
        }
        young.own = Some((side.map(|(side, _)| side.clone()), life));
        let is_kept = self.keep_young(case, young, is_new, now)?;
        self.effects.touched.extend(is_kept.then(|| Topic::Trade(case.1.clone())));
        Ok(is_kept)
    }

    /// Returns whether it has filed the contribution.
    pub(crate) fn collect_contribution(
        &mut self,
        side: &Contribution,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let case = coordinators(&side.key);
        let Some((mut young, is_new)) = self.collecting(&case, side.expires_at, now)? else {
            return Ok(false);
        };
        let all = young.given.iter().map(|(it, _)| it).chain([side]);
        let bytes: usize = all.flat_map(|it| it.parcels.values()).map(|it| it.len()).sum();
        if young.given.len() == MAX_GIVEN.0
            || bytes > MAX_GIVEN.1.get()
            || young.given.iter().any(|(it, _)| it.party == side.party)
        {
            return Ok(false);
        }
        young.given.push((side.clone(), now));
        self.keep_young(&case, young, is_new, now)
    }

    /// Stores the row and tells the party, unless the case is in any state that a young one cannot have.
    fn keep_young(
        &mut self,
        case: &InstructionKey,
        mut young: Young,
        is_new: bool,
        now: Offset,
    ) -> Result<bool, StoreError> {
        if let Some((side, life)) = young.own.take() {
            let mut open = MatchState::alone(case.clone(), life, side);
            let Some(found) = open.glance(&young.given, self.context, now)? else {
                return Ok(false);
            };
            let sides = open.life.coordinates.iter().flatten();
            let released = young.given.iter().map(|(it, _)| it).filter(|it| {
                serves(it, open.life.term, now) && sides.clone().any(|side| *side == it.party)
            });
            let confirmers = FlatSet::from_iter(released.flat_map(|it| it.parcels.keys().copied()));
            open.life.needed_members.extend(confirmers);
            self.tell(case, &mut open.life, (found.state, found.waiting_for), now)?;
            self.in_order(Consequence::Due(case.clone(), found.due));
            young.own = Some((open.side, open.life));
        }
        let (was, end) = (young.grows_up_at, self.end_of_youth(&young).max(now));
        young.grows_up_at = end;
        if !is_new && was != end {
            self.clear_expiry(&(was, case.clone(), Timer::Youth));
        }
        if is_new || was != end {
            self.set_expiry((end, case.clone(), Timer::Youth));
        }
        match is_new {
            true => YOUNG.insert(&mut self.db, case, &young),
            false => YOUNG.put(&mut self.db, case, &young),
        }
        Ok(true)
    }

    /// A request has taken the id, and `uses_up` any contributions that the case has. Returns whether that is young.
    pub(super) fn attempt_young(
        &mut self,
        case: &InstructionKey,
        (trade, uses_up): (&LocalTrade, bool),
        claims: &mut Claims,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let Some(mut young) = YOUNG.get(&self.db, case)? else { return Ok(false) };
        if uses_up {
            young.given.clear();
        }
        if let Some((_, life)) = &mut young.own
            && self.joins_attempt(case, life, trade, claims, now)?
        {
            self.tell(case, life, (InstructionState::InFlight, Vec::new()), now)?;
            self.in_order(Consequence::Due(case.clone(), None));
        }
        match young.own.is_none() && young.given.is_empty() {
            true => self.end_youth(case, young.grows_up_at),
            false => YOUNG.put(&mut self.db, case, &young),
        }
        Ok(true)
    }

    /// The request at that offset has committed. Returns whether it was the attempt of a case that is still young.
    pub(super) fn settle_young(
        &mut self,
        case: &InstructionKey,
        requested_at: Offset,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let young = YOUNG.get(&self.db, case)?.filter(|it| it.given.is_empty());
        let Some(Young { grows_up_at, own: Some((_, mut life)), .. }) = young else {
            return Ok(false);
        };
        let Some(attempt) = life.attempts.last_mut().filter(|it| it.requested_at == requested_at)
        else {
            return Ok(false);
        };
        attempt.outcome = Some((Outcome::Committed, now));
        life.needed_members.clear();
        self.end_youth(case, grows_up_at);
        self.in_order(Consequence::Decided {
            case: case.clone(),
            netting_since: None,
            requested_at,
            now,
        });
        self.tell(case, &mut life, (InstructionState::Settled, Vec::new()), now)?;
        INSTRUCTION_RECORDS.put(&mut self.db, case, &life);
        Ok(true)
    }
}

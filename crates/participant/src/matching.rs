//! Matching: what an open instruction is waiting for, and what its node should send next.
//!
//! It is a function of rows that only the log changes, and both the core and the ledger snapshot call it. So
//! replicas agree, and what a client is shown is what the node acts on. It takes point reads only.

mod controls;
mod netting;
mod offers;
mod pauses;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use base::FlatSet;
use base::version::Feature;
use ledger::{
    Code, Instruction, InstructionState, Leg, Obstacle, Offset, Outcome, Party, Term, TradeKey,
};
use seal::{Contribution, Directory};
use store::{Read, StoreError};
use stream::MemberId;

pub use self::controls::{bars, lacks, may_release_at_once, needs_of, needs_under, window};
pub use self::offers::{deliverable, largest_part, offer_link};
pub use self::pauses::{PATIENCE, PRESSING};
use crate::Context;
use crate::standing::Standing;
use crate::state::schema::{
    ALLEGEMENTS, ALLEGERS, Alleged, CONTRIBUTIONS, CONTRIBUTORS, Claim, ControlRecord,
    DROPPED_UNTIL, INSTRUCTION_RECORDS, INSTRUCTIONS, InstructionKey, InstructionRecord,
    NETTING_CONSENTS, OfferLink, Rank, Resource, Shortfall, TIME_LIMITS, TimeLimit, UPGRADED_AT,
    WaitKey,
};

/// An instruction is alleged only if it is still open after this long: the first if it waits, and
/// the second if it is to fail at once. Most settle within milliseconds, and those cost no message.
const ALLEGE_AFTER: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(2));
/// A coordinator asks after the sides that it has not heard from for this long.
const ASK_SIDES_AFTER: Duration = Duration::from_secs(2);

pub struct MatchState {
    pub case: InstructionKey,
    pub life: InstructionRecord,
    pub side: Option<Instruction>,
    /// From those that the party has [named](Self::named).
    pub heard: BTreeMap<Party, Alleged>,
    pub offer: Option<OfferLink>,
    /// An event has filed it.
    pub is_payment: bool,
    /// This is what the coordinator has last told the sides.
    told_limit: Option<TimeLimit>,
    /// The coordinator has said that all allow netting.
    is_unanimous: bool,
    /// The others have had its record, unless that has changed since. What they were told before format 7 may be lost.
    is_recorded: bool,
}

/// What a node does for an instruction with no client there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum FollowUp {
    /// As the coordinator, make the attempt that all sides have released.
    Assemble,
    /// As the coordinator, ask again for the contributions that the node had no room for. A side that has
    /// not been heard from is asked too, and answers if its instruction has expired already.
    Recall,
    /// Give the coordinator the party's legs for the next attempt.
    Release,
    /// Tell the counterparties and the coordinator of the instruction.
    Allege,
    /// As the coordinator, tell the sides the trade's [`TimeLimit`].
    TellTimeLimit,
    /// As the coordinator, tell the sides that all allow netting.
    TellConsent,
}

pub struct Assessment {
    pub state: InstructionState,
    pub waiting_for: Vec<Obstacle>,
    /// These are apart from the other obstacles until they are [named](Self::name_suspensions).
    pub suspensions: Vec<Obstacle>,
    /// The first thing that the party is short of, or else what it awaits its turn at.
    pub lack: Option<Shortfall>,
    pub standing: Standing,
    /// See [`MatchState::halfway`].
    pub halfway: Offset,
    /// Its places among the contenders for its party's funds.
    pub contends_at: Vec<(Resource, WaitKey)>,
    /// What it needs while no bar stops it, if it is matched and not held.
    pub claim: Option<Claim>,
    /// With the offset from which it is due.
    pub next: Option<(Offset, FollowUp)>,
    /// The party coordinates, and every side but its own has released.
    pub is_last_side: bool,
    /// The same, whether or not it has released itself, perhaps under keys that are now retired.
    pub others_are_ready: bool,
    /// If it [is seen through](InstructionRecord::is_seen_through): the nodes that its trade is known to need.
    pub needed_members: FlatSet<MemberId>,
}

impl Assessment {
    /// For a state in which an instruction waits for nothing.
    pub fn of(state: InstructionState, life: &InstructionRecord) -> Self {
        Self {
            state,
            waiting_for: Vec::new(),
            suspensions: Vec::new(),
            lack: None,
            standing: Standing { since: life.since(), ..Standing::default() },
            halfway: Offset::ZERO,
            contends_at: Vec::new(),
            claim: None,
            next: None,
            is_last_side: false,
            others_are_ready: false,
            needed_members: FlatSet::new(),
        }
    }

    /// No side gets ready during a suspension, so that takes the place of the obstacles which would blame one.
    pub fn name_suspensions(&mut self) {
        if !self.suspensions.is_empty() {
            self.waiting_for.retain(|it| {
                !matches!(it, Obstacle::Others | Obstacle::Side(_) | Obstacle::NextAttempt)
            });
            self.waiting_for.append(&mut self.suspensions);
        }
    }
}

impl MatchState {
    pub fn of(
        db: &dyn Read,
        case: InstructionKey,
        life: InstructionRecord,
        side: Option<Instruction>,
    ) -> Result<Self, StoreError> {
        let offer = offer_link(db, &case)?;
        let is_payment = crate::events::payment(db, &case)?.is_some();
        let told_limit = if life.may_pause() { TIME_LIMITS.get(db, &case)? } else { None };
        let consent = life.allows_netting().then(|| NETTING_CONSENTS.get(db, &case));
        let is_unanimous = consent.transpose()?.flatten().is_some_and(|it| it.is_unanimous);
        let is_recorded = life.alleged_at.is_some() && UPGRADED_AT.get(db, &())? < life.alleged_at;
        let heard = BTreeMap::new();
        let mut match_state = Self {
            case,
            life,
            side,
            heard,
            offer,
            is_payment,
            told_limit,
            is_unanimous,
            is_recorded,
        };
        if let Some(mut allegers) = ALLEGERS.get(db, &match_state.case)? {
            let named = match_state.named();
            allegers.retain(|it| named.contains(it));
            drop(named);
            for other in allegers {
                let alleged = ALLEGEMENTS.get(db, &(match_state.case.clone(), other.clone()))?;
                match_state.heard.extend(alleged.map(|it| (other, it)));
            }
        }
        Ok(match_state)
    }

    pub fn read(db: &dyn Read, case: &InstructionKey) -> Result<Option<Self>, StoreError> {
        let Some(life) = INSTRUCTION_RECORDS.get(db, case)? else { return Ok(None) };
        Self::of(db, case.clone(), life, INSTRUCTIONS.get(db, case)?.flatten()).map(Some)
    }

    /// Whether the case [needs](Self::needed) `other`, and an attempt could begin at that offset or is in
    /// flight. It reads nothing that another member has sent.
    pub fn awaits(
        db: &dyn Read,
        context: &Context,
        case: &InstructionKey,
        other: &Party,
        at: Offset,
    ) -> Result<bool, StoreError> {
        let is_open =
            |it: &InstructionRecord| it.is_waiting(at) || it.state == InstructionState::InFlight;
        let Some(life) = INSTRUCTION_RECORDS.get(db, case)?.filter(is_open) else {
            return Ok(false);
        };
        Ok(Self::own_part(db, case, life)?.needed(context).contains(other))
    }

    /// The match state without anything that another member has sent.
    pub fn own_part(
        db: &dyn Read,
        case: &InstructionKey,
        life: InstructionRecord,
    ) -> Result<Self, StoreError> {
        let side = INSTRUCTIONS.get(db, case)?.flatten();
        Ok(Self {
            case: case.clone(),
            life,
            side,
            heard: BTreeMap::new(),
            offer: None,
            is_payment: false,
            told_limit: None,
            is_unanimous: false,
            is_recorded: false,
        })
    }

    /// Whether it must end, since the time of a party that it needs is over.
    pub fn needs_expired_party(&self, context: &Context) -> bool {
        !self.life.lapsed.is_empty()
            && context.protocol().allows(Feature::SharedExpiry)
            && self.needed(context).iter().any(|it| self.life.lapsed.contains(it))
    }

    /// Those to whom the party's instruction is alleged: its counterparties, and the coordinator.
    pub fn addressees(&self) -> FlatSet<&Party> {
        let mut others = self.side.as_ref().map(Instruction::counterparties).unwrap_or_default();
        others.extend(Some(&self.case.1.submitter).filter(|it| **it != self.case.0));
        others
    }

    /// The sides that the party coordinates or is to coordinate, has not heard from, and sends no allegement to.
    pub fn unheard_sides<'a>(
        &'a self,
        db: &dyn Read,
        obstacles: &'a [Obstacle],
    ) -> Result<Vec<&'a Party>, StoreError> {
        let told = LazyCell::new(|| self.addressees());
        let mut unheard = Vec::from_iter(obstacles.iter().filter_map(|it| match it {
            Obstacle::NotInstructed(side) if *side != self.case.0 && !told.contains(side) => {
                Some(side)
            }
            _ => None,
        }));
        for side in self.further_sides() {
            if !ALLEGERS.get(db, &self.case)?.is_some_and(|it| it.contains(side))
                && !CONTRIBUTORS.get(db, &self.case.1)?.is_some_and(|it| it.contains_key(side))
            {
                unheard.push(side);
            }
        }
        Ok(unheard)
    }

    pub fn legs(&self) -> impl Iterator<Item = &Leg> + Clone {
        self.side.iter().flat_map(|it| &it.legs)
    }

    /// The party's counterparties, the sides that it coordinates, and the coordinator.
    pub fn named(&self) -> FlatSet<&Party> {
        let mut named = self.side.as_ref().map(Instruction::counterparties).unwrap_or_default();
        named.extend(self.life.coordinates.iter().flatten().chain([&self.case.1.submitter]));
        named
    }

    /// The sides that a coordinator has named in its own instruction alone, while it has yet to coordinate.
    pub fn further_sides(&self) -> impl Iterator<Item = &Party> {
        let is_to_coordinate =
            self.case.0 == self.case.1.submitter && self.life.coordinates.is_none();
        let sides = self.side.iter().flat_map(|it| &it.sides);
        let named = LazyCell::new(|| self.named());
        sides.flat_map(|it| &it.parties).filter(move |it| is_to_coordinate && !named.contains(it))
    }

    /// Those without whom it cannot settle, as the party itself has said. Its end and theirs are one.
    pub fn needed(&self, context: &Context) -> FlatSet<&Party> {
        let mut needed = self.named();
        if context.is_live() {
            needed.extend(self.further_sides());
        }
        needed
    }

    /// Those that reserve funds on the party's word.
    pub fn issuers(&self, context: &Context) -> impl Iterator<Item = Party> {
        let sent = self.legs().filter(|leg| leg.sender == self.case.0);
        sent.filter_map(|leg| context.directory.issuer(&leg.instrument).ok())
    }

    /// For one that is open and has no attempt in flight. One that has lacked funds keeps its place in the
    /// waitlist, and releases nothing, until it `has_turn`: the funds may be meant for smaller ones.
    pub fn assess(
        &self,
        db: &dyn Read,
        context: &Context,
        has_turn: bool,
        now: Offset,
    ) -> Result<Assessment, StoreError> {
        let mut obstacles = self.disagreements();
        let named = self.named();
        let mut suspensions = self.suspensions(&named, context);
        suspensions.extend(bars(db, context, &self.case.0, self.legs(), now)?);
        let mut restraints = self.restraints(context, now);
        if crate::freeze::has_instruction(db, context, &self.case, &self.life)? {
            restraints.obstacles.insert(0, Obstacle::Frozen);
            restraints.is_held = true;
        }
        let may_release = self.may_release(&obstacles, context)
            && !restraints.is_held
            && (suspensions.is_empty()
                || !self.life.term.retries()
                || self.overlooks_suspensions(context));
        let (released, unready) = self.hear_sides(db, now, &mut obstacles)?;
        // A release under retired keys cannot serve, and its side makes another. Until then it still
        // counts for the state, which a rotation must not change unseen.
        let is_current = |it: &Contribution| {
            let confirms = |member| it.parcels.contains_key(&member);
            it.release.is_none_or(|release| !context.has_rekeyed(release.edition, confirms))
        };
        let is_own = |it: &Contribution| it.party == self.case.0;
        let others_can_serve = !released.is_empty()
            && !restraints.is_held
            && released.iter().all(|it| is_own(it) || is_current(it))
            && !obstacles.iter().any(|it| self.stops_attempt(it));
        let can_serve = others_can_serve && released.iter().all(|it| !is_own(it) || is_current(it));
        let others_are_ready = others_can_serve && unready.iter().all(|it| **it == self.case.0);
        let is_direct = self.pays_directly()
            || may_release && unready.contains(&&self.case.0) && self.spares_its_release(context);
        let is_ready = can_serve && unready.len() == usize::from(is_direct);
        let owes_time_limit = self.owes_time_limit(&unready, context);
        let is_last_side = can_serve && unready == [&self.case.0];
        let state = if obstacles.is_empty() {
            InstructionState::Pending
        } else if obstacles.iter().any(|it| matches!(it, Obstacle::InstructedOtherwise(_))) {
            InstructionState::Mismatched
        } else {
            InstructionState::Unmatched
        };

        let is_matched =
            state == InstructionState::Pending || self.is_of_matched_offer(&obstacles, context);
        let standing =
            self.standing(db, context, &restraints, is_matched && suspensions.is_empty())?;
        let contends = is_matched
            && (suspensions.is_empty() || !context.is_live())
            && !restraints.is_held
            && self.life.term.retries()
            && self.life.alleged_at.is_some()
            && standing.rank.priority != ledger::Priority::High;
        let rank = Rank { window: restraints.window, ..standing.rank };
        let place =
            |(it, need)| (it, WaitKey::new(rank, standing.since, need, self.case.1.clone()));
        let contends_at = contends.then(|| self.needs()).into_iter().flatten().map(place).collect();
        let claim = is_matched.then(|| self.claim(&restraints)).flatten();
        let lacks = match &self.side {
            Some(side) if self.life.term.retries() => {
                lacks(db, context, side, (&self.life, &standing), now)?
            }
            _ => Vec::new(),
        };
        let short =
            FlatSet::from_iter(lacks.iter().filter_map(|(it, _)| Some(&it.account()?.instrument)));
        obstacles.extend(short.into_iter().cloned().map(Obstacle::Funds));
        // A side that is matched and not ready is short, which a counterparty must not be told.
        if self.side.is_none()
            && state == InstructionState::Pending
            && restraints.obstacles.is_empty()
        {
            obstacles.extend(unready.iter().copied().cloned().map(Obstacle::Side));
        }
        obstacles.append(&mut restraints.obstacles);
        if obstacles.is_empty() {
            obstacles.push(if is_ready || may_release && !is_direct {
                Obstacle::NextAttempt
            } else {
                Obstacle::Others
            });
        }

        let kept_place = self.life.lack.clone().filter(|_| !has_turn);
        let lack = match self.shortfall(
            db,
            context,
            &standing,
            (lacks.into_iter().next(), kept_place),
            now,
        )? {
            _ if restraints.is_held => None,
            None if may_release => {
                self.queue(db, context, standing.rank, has_turn, now)?.map(|it| self.least_need(it))
            }
            lack => lack,
        };
        let mut release_at = (may_release && lack.is_none()).then(|| self.rested_at(context));
        let assemble_at = if is_direct { release_at.take() } else { Some(Offset::ZERO) };
        let follow_ups = [
            assemble_at.filter(|_| is_ready).map(|at| (at, FollowUp::Assemble)),
            self.recall_at(db, context, (&unready, &obstacles), now)?
                .map(|at| (at, FollowUp::Recall)),
            release_at.map(|at| (at, FollowUp::Release)),
            self.allege_at().map(|at| (at, FollowUp::Allege)),
            (state == InstructionState::Pending && self.owes_consent())
                .then(|| (self.life.filed_at.plus(ALLEGE_AFTER.0), FollowUp::TellConsent)),
            owes_time_limit
                .then(|| (self.life.filed_at.plus(ALLEGE_AFTER.0), FollowUp::TellTimeLimit)),
        ];
        let next = follow_ups.into_iter().flatten().min();
        let needed_members = self.needed_members(&named, &released, context);
        Ok(Assessment {
            state,
            waiting_for: obstacles,
            suspensions,
            lack,
            halfway: self.halfway(standing.rank.window.hours, context),
            standing,
            contends_at,
            claim,
            next,
            is_last_side,
            others_are_ready,
            needed_members,
        })
    }

    /// A release would only carry a coordinator's legs to itself, so they go straight into its first attempt. One with
    /// controls or from a waitlist still makes one, since that is how a twin learns that the funds are promised.
    pub fn spares_its_release(&self, context: &Context) -> bool {
        let InstructionRecord { term, coordinates, control, lack, attempts, .. } = &self.life;
        context.is_live()
            && term.retries()
            && coordinates.as_ref().is_some_and(|it| it.len() > 1)
            && control.is_none()
            && lack.is_none()
            && attempts.is_empty()
    }

    /// One that is to fail at once makes its attempt whatever the sides object, so that all have an outcome.
    fn stops_attempt(&self, obstacle: &Obstacle) -> bool {
        match obstacle {
            _ if self.life.term.retries() => obstacle.is_objection(),
            Obstacle::InstructedOtherwise(party) => *party == self.case.0,
            _ => false,
        }
    }

    /// In format 4, only those of the coordinator and of the party's own legs hold a release back.
    fn overlooks_suspensions(&self, context: &Context) -> bool {
        let sides = self.legs().flat_map(|it| [&it.sender, &it.receiver]);
        !context.protocol().allows(base::version::Feature::SuspensionObstacles)
            && context.suspensions(sides.chain([&self.case.1.submitter]), self.legs()).is_empty()
    }

    pub fn is_suspended(&self, context: &Context) -> bool {
        !self.suspensions(&self.named(), context).is_empty()
    }

    fn suspensions(&self, named: &[&Party], context: &Context) -> Vec<Obstacle> {
        let sides = self.side.iter().flat_map(|it| &it.sides).flat_map(|it| &it.parties);
        context.suspensions(named.iter().copied().chain(sides).chain([&self.case.0]), self.legs())
    }

    /// A coordinator knows the confirmers of the others' legs only from their contributions.
    fn needed_members(
        &self,
        named: &[&Party],
        released: &[Contribution],
        context: &Context,
    ) -> FlatSet<MemberId> {
        let mut members = FlatSet::new();
        if self.life.is_seen_through() {
            members = members_needed_by(&self.case.0, named, self.legs(), context);
            members.extend(released.iter().flat_map(|it| it.parcels.keys()));
        }
        members
    }

    /// Where the counterparties' instructions do not agree with the party's own.
    fn disagreements(&self) -> Vec<Obstacle> {
        let Some(side) = &self.side else { return Vec::new() };
        let counterparties = side.counterparties();
        let mut found = Vec::from_iter(counterparties.iter().filter_map(|other| {
            self.disagreement(other, |it| {
                it.names_sides == side.sides.is_some() && it.has_legs(&side.legs_with(other))
            })
        }));
        let coordinator = &side.key.submitter;
        if !counterparties.contains(coordinator)
            && let Some(it) = self.heard.get(coordinator).filter(|it| it.is_withdrawn)
        {
            found.push(it.withdrawal_by(coordinator));
        }
        found
    }

    fn disagreement(&self, other: &Party, agrees: impl Fn(&Alleged) -> bool) -> Option<Obstacle> {
        match self.heard.get(other) {
            None => Some(Obstacle::NotInstructed(other.clone())),
            Some(it) if it.is_withdrawn => Some(it.withdrawal_by(other)),
            Some(it) if it.term.retries() == self.life.term.retries() && agrees(it) => None,
            Some(_) => Some(Obstacle::InstructedOtherwise(other.clone())),
        }
    }

    /// Funds aside. A side does not wait to hear from its counterparties, since the attempt itself
    /// compares their legs, unless an attempt has found that they differ.
    fn may_release(&self, disagreements: &[Obstacle], context: &Context) -> bool {
        let confirms = |member| {
            let mut sent = self.legs().filter(|leg| leg.sender == self.case.0);
            sent.any(|leg| context.directory.confirmers(leg).is_ok_and(|it| it.contains(&member)))
        };
        let mismatch = Some(Outcome::Aborted(Code::InstructionMismatch));
        let has_differed =
            self.life.attempts.iter().any(|it| it.outcome.map(|it| it.0) == mismatch);
        let is_stale = |edition| self.life.term.retries() && context.has_rekeyed(edition, confirms);
        self.side.is_some()
            && self.life.released.is_none_or(is_stale)
            && !disagreements.iter().any(|it| has_differed || it.is_objection())
    }

    /// If the party coordinates: the sides' releases, and the sides that have made none. It adds where
    /// their instructions do not agree with the coordination.
    fn hear_sides(
        &self,
        db: &dyn Read,
        now: Offset,
        obstacles: &mut Vec<Obstacle>,
    ) -> Result<(Vec<Contribution>, Vec<&Party>), StoreError> {
        let (mut ready, mut unready) = (Vec::new(), Vec::new());
        let (Some(sides), (party, key)) = (&self.life.coordinates, &self.case) else {
            return Ok((ready, unready));
        };
        for side in sides {
            let released = contribution(db, key, side, self.life.term, now)?;
            let has_instructed = released.is_some() || side == party && self.side.is_some();
            let obstacle =
                self.disagreement(side, |_| true).filter(|it| !has_instructed || it.is_objection());
            obstacles.extend(obstacle.filter(|it| !obstacles.contains(it)));
            match released {
                Some(contribution) => ready.push(contribution),
                None => unready.push(side),
            }
        }
        // The coordinator has left a side out or named one too many, or the sides are not tied together.
        let omits_itself = self.side.is_some() && !sides.contains(party);
        if omits_itself || unready.is_empty() && seal::check_contributions(&ready).is_err() {
            obstacles.push(Obstacle::InstructedOtherwise(party.clone()));
        }
        Ok((ready, unready))
    }

    /// Whether the others were last told a deadline that may have moved since, by an amendment or a second role. They would go by that one.
    pub fn owes_extension(&self) -> bool {
        let has_second_role = self.life.has_both_roles()
            && !self.pays_directly()
            && self.life.controls().revision > 0;
        let is_untold = |it: &ControlRecord| {
            it.owes_allegement && (it.first_deadline.is_some() || has_second_role)
        };
        self.life.alleged_at.is_some() && self.life.control.as_deref().is_some_and(is_untold)
    }

    fn recall_at(
        &self,
        db: &dyn Read,
        context: &Context,
        (unready, obstacles): (&[&Party], &[Obstacle]),
        now: Offset,
    ) -> Result<Option<Offset>, StoreError> {
        if !self.life.must_recall {
            return Ok(None);
        }
        if !may_be_dropped(db, context, &self.case.1, unready.iter().copied(), now)?.is_empty() {
            return Ok(Some(Offset::ZERO));
        }
        let unheard = self.unheard_sides(db, obstacles)?;
        Ok(unheard.first().map(|_| self.life.filed_at.plus(ASK_SIDES_AFTER)))
    }

    /// When a busy node tells of a pair that only lacks the deliverer's release, or `None` if this is no such pair.
    /// Most of those are bound by their first attempt a moment later, which then spares both nodes two messages.
    pub fn allege_pair_at(&self, found: &Assessment) -> Option<Offset> {
        let InstructionRecord { term, filed_at, alleged_at, .. } = self.life;
        let is_new = alleged_at.is_none() && self.offer.as_ref().is_some_and(|it| !it.is_bound);
        let awaits_release = matches!(found.waiting_for[..], [Obstacle::NotInstructed(_)]);
        (is_new && awaits_release)
            .then(|| filed_at.plus(ALLEGE_AFTER.0.min(term.end().since(filed_at) / 4)))
    }

    /// Once, and again whenever its record has changed.
    pub fn allege_at(&self) -> Option<Offset> {
        let (term, filed_at, is_owed) = (self.life.term, self.life.filed_at, !self.is_recorded);
        // Until a match binds, an offer to deliver speaks for its instruction.
        if self.offer.as_ref().is_some_and(|it| !it.is_bound) && !self.pays_directly() {
            return None;
        }
        if self.life.control.as_ref().is_some_and(|it| it.owes_allegement)
            || (self.offer.is_some() || self.pays_directly()) && is_owed
        {
            // A payment that pauses is told to nobody meanwhile, or its holder could end it again at once.
            let pause = self.life.controls().settle_from.filter(|_| self.is_payment);
            return self.side.as_ref().map(|_| filed_at.max(pause.unwrap_or_default()));
        }
        // It takes its place among the contenders once it is matched, which must be before its date.
        let is_soon = |date| filed_at < date && date < filed_at.plus(2 * ALLEGE_AFTER.0);
        let delay = match term.retries() {
            true if self.latest_date().is_some_and(is_soon) => Duration::ZERO,
            true => ALLEGE_AFTER.0,
            false => ALLEGE_AFTER.1,
        };
        (self.side.is_some() && is_owed).then(|| filed_at.plus(delay))
    }
}

/// The hosts of those that a `party` has `named`, of the issuers in its legs, and its own if it has a side in those.
pub fn members_needed_by<'a>(
    party: &Party,
    named: &[&Party],
    legs: impl Iterator<Item = &'a Leg> + Clone,
    context: &Context,
) -> FlatSet<MemberId> {
    let Directory { parties, instruments, .. } = &*context.directory;
    let own = legs.clone().any(|leg| leg.has_side(party)).then_some(party);
    let hosts = named.iter().copied().chain(own).filter_map(|it| parties.get(it));
    let listings = legs.filter_map(|leg| instruments.get(&leg.instrument));
    hosts.chain(listings.filter_map(|it| parties.get(&it.issuer))).collect()
}

/// What a side has given the coordinator, unless it has lapsed or is for the other kind of term. Its
/// [parcels](crate::state::schema::PARCELS) are empty.
pub fn contribution(
    db: &dyn Read,
    key: &TradeKey,
    side: &Party,
    term: Term,
    now: Offset,
) -> Result<Option<Contribution>, StoreError> {
    let given = CONTRIBUTIONS.get(db, &(key.clone(), side.clone()))?;
    Ok(given.filter(|it| now < it.expires_at && it.release.is_some() == term.retries()))
}

/// The sides from which the coordinator's node has no contribution, and whose hosts have sent it one
/// that it had no room for.
pub fn may_be_dropped<'a>(
    db: &dyn Read,
    context: &Context,
    key: &TradeKey,
    sides: impl IntoIterator<Item = &'a Party>,
    now: Offset,
) -> Result<FlatSet<Party>, StoreError> {
    let mut found = FlatSet::new();
    for side in sides {
        if let Ok(host) = context.directory.host(side)
            && DROPPED_UNTIL.get(db, &host)? >= Some(now)
            && !CONTRIBUTORS.get(db, key)?.is_some_and(|it| it.contains_key(side))
        {
            found.insert(side.clone());
        }
    }
    Ok(found)
}

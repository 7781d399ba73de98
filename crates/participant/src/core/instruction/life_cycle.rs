//! The state machine of an instruction: each of its party's notices, attempts and timers is one step.
//!
//! **Invariant: it settles at most once, and a final state stays.** A node approves a request that has
//! one of its parties as a side or as the submitter only if it is an attempt at that party's instruction,
//! or the party has none under the id. An attempt begins only while no other is in flight and the
//! instruction is open. That holds for ever and on every replica, since a [`InstructionRecord`] is written as the log
//! is read and is never pruned. None of it trusts the coordinator.
//!
//! A cancellation stops every request that is sequenced after it, and none that came before.
//!
//! Stolen keys can commit an instruction's legs under its id whatever the node has voted. The instruction
//! has then settled, even if it had ended otherwise, just as the id shows its first commit.

use std::collections::BTreeSet;

use base::FlatSet;
use base::version::Feature;
use ledger::{
    Attempt, Code, Controls, Coordination, Deadline, Instruction, InstructionChange,
    InstructionState, MAX_ATTEMPTS, Obstacle, Offset, Outcome, Party, Term, TradeKey,
};
use seal::{Authority, Release, SidesDigest};
use store::StoreError;

use crate::core::instruction::terms::{Cause, Terms};
use crate::core::{Step, Topic};
use crate::matching::{Assessment, MatchState, may_be_dropped, needs_under};
use crate::netting::Book;
use crate::notice::{CoordinatorSignal, Rider};
use crate::overload;
use crate::scheduler::News;
use crate::state::schema::{
    DEADLINES, INSTRUCTION_RECORDS, INSTRUCTIONS, InstructionKey, InstructionRecord, LocalTrade,
    OfferLink, REFUSALS, Role, Side, TIME_LIMITS, TRADES, Timer,
};
use crate::state::{cut_deadlines, second_role, side_history};

const USURPED: InstructionState = InstructionState::Failed(Code::IdConflict);

/// A life with the term that a new role proposes, and the terms that it had, unless it is new.
type Claimed = (InstructionRecord, Option<Terms>);

/// What the instructions of this node's parties say to a request.
#[derive(Default)]
pub struct Claims {
    /// The sides whose legs in it are exactly those that they instructed.
    pub agreed: FlatSet<Party>,
    /// A side or the submitter has claimed the id for something else, or for what is over.
    pub is_barred: bool,
    /// One of them was open.
    pub is_open: bool,
    /// The controls of a side or of the submitter rule out an attempt at this time.
    pub is_postponed: bool,
}

impl Step<'_> {
    pub(crate) fn file_instruction(
        &mut self,
        instruction: &Instruction,
        term: Term,
        controls: Controls,
        release: Option<Release>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let case = (instruction.party.clone(), instruction.key.clone());
        let Some((mut life, old)) = self.claim(&case, term, now, |it| it.side.is_some())? else {
            return Ok(());
        };
        self.add_side(&mut life, instruction, (controls, release), now)?;
        if let Some(old) = old {
            let cause = Cause::SecondRole { holds: controls.is_held };
            self.change_terms(&case, old, &mut life, cause, now)?;
        }
        let (side, is_first) = (Some(instruction.clone()), life.coordinates.is_none());
        match is_first {
            true => INSTRUCTIONS.insert(&mut self.db, &case, &side),
            false => INSTRUCTIONS.put(&mut self.db, &case, &side),
        }
        self.effects.touched.push(Topic::Trade(case.1.clone()));
        self.assess(MatchState::of(&self.db, case, life, side)?, false, now)
    }

    pub(crate) fn file_coordination(
        &mut self,
        Coordination { key, sides }: &Coordination,
        term: Term,
        Controls { netting, until, .. }: Controls,
        now: Offset,
    ) -> Result<(), StoreError> {
        let case = (key.submitter.clone(), key.clone());
        if REFUSALS.get(&self.db, &(case.clone(), Role::Submitter))?.is_some() {
            return Ok(());
        }
        let corrected = self.correct(&case, term, now)?;
        let is_correction = corrected.is_some();
        let claimed = match corrected {
            None => self.claim(&case, term, now, |it| it.coordinates.is_some())?,
            corrected => corrected,
        };
        let Some((mut life, old)) = claimed else { return Ok(()) };
        self.add_coordination(&mut life, key, (sides, netting), now)?;
        self.file_coordinated_until(key, &mut life, until)?;
        if let Some(old) = old {
            self.change_terms(&case, old, &mut life, Cause::SecondRole { holds: false }, now)?;
        }
        if life.side.is_none() {
            life.filed_at = now;
            if !is_correction {
                INSTRUCTIONS.insert(&mut self.db, &case, &None);
            }
        }
        self.effects.touched.push(Topic::Trade(key.clone()));
        // A cancellation that its own instruction has seen is no news to it, but is to the other sides.
        let has_seen = life.waiting_for.iter().any(|it| matches!(it, Obstacle::CancelledBy(_)));
        let seen = (has_seen && self.context.is_live()).then(|| life.clone());
        self.carry_on(&case, life, now)?;
        seen.map_or(Ok(()), |it| self.pass_on_cancellation(&case, &it, &it.waiting_for, now))
    }

    /// Returns the life with the new time, if a coordination with this `term` may [correct](InstructionRecord::awaits_correction) it.
    fn correct(
        &mut self,
        case: &InstructionKey,
        term: Term,
        now: Offset,
    ) -> Result<Option<Claimed>, StoreError> {
        if term.retries() || term.end() < now {
            return Ok(None);
        }
        let life = INSTRUCTION_RECORDS.get(&self.db, case)?;
        let Some(life) = life.filter(|it| it.awaits_correction(&case.0, now)) else {
            return Ok(None);
        };
        let mut end = term.end();
        if let Some(as_side) = DEADLINES.get(&self.db, &(case.clone(), Role::Side))? {
            let given = Deadline { at: end, given_at: now };
            DEADLINES.put(&mut self.db, &(case.clone(), Role::Submitter), &given);
            end = end.min(as_side.at);
        }
        self.extend_contributions(&case.1, life.coordinates.as_deref().unwrap_or_default(), end)?;
        let old = Terms::of(&life);
        Ok(Some((InstructionRecord { term: Term::Once(end), ..life }, Some(old))))
    }

    /// It ends as the two filings would, but a new id is claimed, assessed and written only once.
    pub(crate) fn file_both_roles(
        &mut self,
        instruction @ Instruction { party, key, .. }: &Instruction,
        Rider { sides, netting }: &Rider,
        settle_by: Offset,
        (controls, release): (Controls, Option<Release>),
        now: Offset,
    ) -> Result<(), StoreError> {
        let (case, term) = ((party.clone(), key.clone()), Term::SettleBy(settle_by));
        let claimed = match REFUSALS.get(&self.db, &(case.clone(), Role::Submitter))? {
            None => self.claim(&case, term, now, |_| true)?,
            Some(_) => None,
        };
        let Some((mut life, _)) = claimed else {
            self.file_instruction(instruction, term, controls, release, now)?;
            let coordination = Coordination { key: key.clone(), sides: sides.clone() };
            let controls = Controls { netting: *netting, ..Controls::default() };
            return self.file_coordination(&coordination, term, controls, now);
        };
        self.add_side(&mut life, instruction, (controls, release), now)?;
        // Otherwise the record says all that the rows would.
        if life.control.is_some() || !self.context.is_live() {
            self.keep_deadlines(&case, &life, Deadline { at: settle_by, given_at: now });
        }
        self.add_coordination(&mut life, key, (sides, *netting), now)?;
        let side = Some(instruction.clone());
        INSTRUCTIONS.insert(&mut self.db, &case, &side);
        self.effects.touched.push(Topic::Trade(key.clone()));
        self.assess(MatchState::of(&self.db, case, life, side)?, false, now)
    }

    fn add_side(
        &mut self,
        life: &mut InstructionRecord,
        instruction: &Instruction,
        (controls, release): (Controls, Option<Release>),
        now: Offset,
    ) -> Result<(), StoreError> {
        life.side = Some(Side::of(&instruction.legs, SidesDigest::of(instruction)));
        life.filed_at = now;
        // A side that it names only among its `sides` gets no allegement, and may have expired already.
        life.must_recall |= self.context.is_live()
            && life.coordinates.is_none()
            && instruction.party == instruction.key.submitter
            && instruction.sides.is_some();
        self.file_controls(life, instruction, controls)?;
        note_release(life, release);
        Ok(())
    }

    fn add_coordination(
        &mut self,
        life: &mut InstructionRecord,
        key: &TradeKey,
        (sides, netting): (&BTreeSet<Party>, bool),
        now: Offset,
    ) -> Result<(), StoreError> {
        life.coordinates = Some(sides.iter().cloned().collect());
        if netting {
            life.control.get_or_insert_default().coordinates_netting = true;
        }
        life.must_recall = self.shares_expiry()
            || !may_be_dropped(&self.db, self.context, key, sides, now)?.is_empty();
        self.adopt_contributions(key, life)
    }

    /// The first stands. A coordination that waits has another tag, so the log's order decides between the two.
    pub(crate) fn file_refusal(
        &mut self,
        row: (InstructionKey, Role),
        is_overloaded: bool,
        named: &BTreeSet<Party>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let (case, role) = &row;
        let coordinates =
            INSTRUCTION_RECORDS.get(&self.db, case)?.is_some_and(|it| it.coordinates.is_some());
        if self.context.protocol().allows(Feature::RecordedRefusals)
            && !(coordinates && *role == Role::Submitter)
            && REFUSALS.get(&self.db, &row)?.is_none()
        {
            REFUSALS.insert(&mut self.db, &row, &is_overloaded);
            self.announce_refusal(case, named, now)?;
            self.effects.touched.push(Topic::Trade(case.1.clone()));
        }
        Ok(())
    }

    /// Returns the life to which the party may add a role. The first filing in each role stands.
    fn claim(
        &mut self,
        case @ (party, key): &InstructionKey,
        term: Term,
        now: Offset,
        has_role: impl Fn(&InstructionRecord) -> bool,
    ) -> Result<Option<Claimed>, StoreError> {
        Ok(match INSTRUCTION_RECORDS.get(&self.db, case)? {
            _ if term.end() < now => None,
            Some(life) if has_role(&life) || !life.is_waiting(now) => None,
            Some(life) if life.term.retries() != term.retries() => None,
            Some(life) => {
                self.keep_deadlines(case, &life, Deadline { at: term.end(), given_at: now });
                if life.control.is_some() {
                    cut_deadlines::limit(&mut self.db, case, term.end())?;
                }
                let old = Terms::of(&life);
                let term = std::cmp::min_by_key(life.term, term, |it| it.end());
                Some((InstructionRecord { term, ..life }, Some(old)))
            }
            None => match TRADES.get(&self.db, key)? {
                Some(it) if it.is_conclusive() && it.has_party(party, &self.context.names) => None,
                _ => {
                    self.set_expiry((term.end(), case.clone(), Timer::InstructionRecord));
                    Some((self.new_record(case, term)?, None))
                }
            },
        })
    }

    /// The party adds its second role to `life`, with the time `added`.
    fn keep_deadlines(&mut self, case: &InstructionKey, life: &InstructionRecord, added: Deadline) {
        let first = Deadline { at: life.term.end(), given_at: life.filed_at };
        let (side, submitter) = if life.side.is_some() { (first, added) } else { (added, first) };
        DEADLINES.insert(&mut self.db, &(case.clone(), Role::Side), &side);
        DEADLINES.insert(&mut self.db, &(case.clone(), Role::Submitter), &submitter);
    }

    pub(crate) fn on_turn(
        &mut self,
        case: &InstructionKey,
        release: Option<Release>,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(mut match_state) =
            MatchState::read(&self.db, case)?.filter(|it| it.life.is_waiting(now))
        else {
            return self.amend(case, now, |life| note_release(life, release));
        };
        note_release(&mut match_state.life, release);
        if let InstructionRecord { control, lack: Some(lack), .. } = &match_state.life
            && release.is_some()
        {
            let rank = control.as_ref().map(|it| it.rank);
            self.tell_scheduler(News::Released {
                case: case.clone(),
                lack: lack.clone().into(),
                rank,
                now,
            });
        }
        self.assess(match_state, true, now)
    }

    /// A side answers only so many recalls, or a hostile coordinator could use up its node's quota.
    pub(crate) fn on_word(
        &mut self,
        key: &TradeKey,
        to: &BTreeSet<Party>,
        word: CoordinatorSignal,
        now: Offset,
    ) -> Result<(), StoreError> {
        for party in to.iter().take(ledger::MAX_SIDES + 1) {
            let case = (party.clone(), key.clone());
            if let CoordinatorSignal::Recall = word {
                self.answer_latecomer(&case, &key.submitter, Offset::MAX, now)?;
            }
            if let CoordinatorSignal::AllOptedIn = word {
                self.on_all_opted_in(&case)?;
            }
            if let CoordinatorSignal::TimeLimit(limit) = word
                && let Some(life) = INSTRUCTION_RECORDS.get(&self.db, &case)?
                && life.may_pause()
                && !life.state.is_final()
            {
                TIME_LIMITS.put(&mut self.db, &case, &limit);
            }
            self.amend(&case, now, |life| match word {
                CoordinatorSignal::HeldBack => life.is_held_back = true,
                CoordinatorSignal::Recall if *party == key.submitter => life.must_recall = false,
                CoordinatorSignal::Recall if life.recalls < MAX_ATTEMPTS => {
                    life.recalls += u8::from(life.released.take().is_some());
                }
                CoordinatorSignal::Recall
                | CoordinatorSignal::TimeLimit(_)
                | CoordinatorSignal::AllOptedIn => {}
            })?;
        }
        Ok(())
    }

    /// A side keeps a time limit only once it has instructed and may pause. So a coordinator tells it again then.
    pub(crate) fn repeat_time_limit(&mut self, case: &InstructionKey) -> Result<(), StoreError> {
        if case.0 == case.1.submitter && TIME_LIMITS.get(&self.db, case)?.is_some() {
            TIME_LIMITS.delete(&mut self.db, case);
        }
        Ok(())
    }

    /// One that is in flight goes on, and ends with its attempt.
    pub(crate) fn on_time_up(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let life = INSTRUCTION_RECORDS.get(&self.db, case)?;
        let life = life.ok_or_else(|| StoreError::Damaged("an instruction is gone".into()))?;
        if life.state == InstructionState::InFlight {
            self.clear_expiry(&(life.term.end(), case.clone(), Timer::InstructionRecord));
            return Ok(());
        }
        self.run_out(case, life, now)
    }

    /// The party's own time or attempts are over, or those of a party which it needs.
    fn run_out(
        &mut self,
        case: &InstructionKey,
        life: InstructionRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        let side = INSTRUCTIONS.get(&self.db, case)?.flatten();
        let match_state = MatchState::of(&self.db, case.clone(), life, side)?;
        let state = overload::end_of_instruction(&self.db, self.context, &match_state, now)?;
        self.announce_expiry(&match_state, now)?;
        self.enter(case, match_state.life, state, now)
    }

    /// A request has taken the id, and these are its parties here. If it is no attempt, the instructions
    /// fail only with its outcome, since the view may prove to be a decoy.
    pub(crate) fn begin_attempt(
        &mut self,
        trade: &LocalTrade,
        parties: &FlatSet<Party>,
        now: Offset,
    ) -> Result<Claims, StoreError> {
        let mut claims = Claims::default();
        for party in parties {
            let case = (party.clone(), trade.key.clone());
            let Some(mut life) = INSTRUCTION_RECORDS.get(&self.db, &case)? else { continue };
            // An attempt that crosses a batch is rejected, but it has used up its releases all the same.
            if life.batch().is_some() || self.judge(&case, &mut life, trade, &mut claims, now)? {
                claims.is_postponed |= self.must_give_way(&case, &life, trade, now)?;
                if life.attempts.is_empty() && life.may_pause() {
                    self.repeat_time_limit(&case)?;
                }
                life.attempts.push(Attempt { requested_at: now, outcome: None });
                life.released = None;
                let needs = needs_under(life.controls(), party, trade.legs());
                self.tell_scheduler(News::Attempted(case.clone(), needs, now));
                self.enter(&case, life, InstructionState::InFlight, now)?;
            }
        }
        Ok(claims)
    }

    /// Adds what one instruction says to a trade under its id. Returns whether the trade is meant to settle it.
    pub(super) fn judge(
        &mut self,
        case: &InstructionKey,
        life: &mut InstructionRecord,
        trade: &LocalTrade,
        claims: &mut Claims,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let side = side_in(trade, &case.0);
        // The claim of a party that is only an issuer stops nothing.
        let has_a_say = side.is_some() || case.0 == trade.key.submitter;
        claims.is_open |= life.is_waiting(now);
        let is_attempt = life.is_waiting(now)
            && has_a_say
            && trade.authority == Authority::Instructions
            && trade.waits() == life.term.retries();
        if is_attempt {
            let (part, is_needless) = self.expect_part(case, trade.legs(), now)?;
            life.side = part.or(life.side.take());
            claims.is_barred |= side != life.side;
            claims.is_postponed |= self.is_restrained(life, now);
            // An only attempt cannot be put off, so it ends as if this side had not instructed.
            let is_frozen = crate::freeze::has_instruction(&self.db, self.context, case, life)?;
            claims.is_postponed |= is_frozen;
            claims.is_barred |= is_frozen && !trade.waits();
            claims.is_postponed |= is_needless;
            claims.is_postponed |=
                crate::legacy::roll_call::holds_up(&self.db, self.context, case)?;
            claims.agreed.insert(case.0.clone());
        } else {
            claims.is_barred |= has_a_say;
        }
        Ok(is_attempt)
    }

    /// Unless the outcome `is_final`, the id is free for another attempt.
    pub(crate) fn end_attempt(
        &mut self,
        trade: &LocalTrade,
        parties: &FlatSet<Party>,
        outcome: Outcome,
        is_final: bool,
        requested_at: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        for party in parties {
            let case = (party.clone(), trade.key.clone());
            if is_final {
                self.forget_allegements(&case)?;
            }
            let life = INSTRUCTION_RECORDS
                .get(&self.db, &case)?
                .filter(|it| it.state != InstructionState::Settled);
            let Some(mut life) = life else { continue };
            // Only stolen keys commit other legs than the party's own, or its own outside an attempt.
            let may_be_stolen = outcome == Outcome::Committed && self.last_theft.is_some();
            let is_met = may_be_stolen && is_met_by(&life, party, trade);
            // A batch gets here only with its commit, which is the last attempt whatever has crossed it.
            let is_own_batch = life.batch() == Some(requested_at);
            if is_own_batch {
                life.attempts.retain(|it| it.requested_at < requested_at);
            }
            if is_own_batch || is_met && !life.has_open_attempt() {
                life.attempts.push(Attempt { requested_at, outcome: None });
            }
            let is_decided = |it: &&mut Attempt| {
                it.outcome.is_none() && (is_met || it.requested_at == requested_at)
            };
            let Some(attempt) = life.attempts.last_mut().filter(is_decided) else {
                if is_final && life.is_waiting(now) {
                    self.enter(&case, life, USURPED, now)?;
                }
                continue;
            };
            *attempt = Attempt { requested_at, outcome: Some((outcome, now)) };
            life.is_held_back &= matches!(outcome, Outcome::Aborted(Code::TimedOut));
            let netting_since = life.allows_netting().then_some(life.filed_at);
            self.tell_scheduler(News::Decided {
                case: case.clone(),
                netting_since,
                requested_at,
                now,
            });
            let state = match outcome {
                Outcome::Committed if may_be_stolen && !is_met => USURPED,
                Outcome::Committed => InstructionState::Settled,
                Outcome::Aborted(code) if is_final && !life.is_cancelling => {
                    InstructionState::Failed(code)
                }
                Outcome::Aborted(_) => {
                    self.go_on_after_abort(&case, life, now)?;
                    continue;
                }
            };
            self.enter(&case, life, state, now)?;
        }
        Ok(())
    }

    /// An attempt or a batch has aborted, and has left the id free. The other may still be in flight.
    pub(super) fn go_on_after_abort(
        &mut self,
        case: &InstructionKey,
        life: InstructionRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        let is_used_up = life.attempts.len() >= MAX_ATTEMPTS.into() && self.shares_expiry();
        if life.batch().is_some() || life.has_open_attempt() {
            self.enter(case, life, InstructionState::InFlight, now)
        } else if life.is_cancelling {
            self.enter(case, life, InstructionState::Cancelled, now)
        } else if life.term.end() < now || is_used_up {
            self.run_out(case, life, now)
        } else {
            self.carry_on(case, life, now)
        }
    }

    /// Something has happened that may change what an instruction is waiting for.
    pub(crate) fn reconsider(
        &mut self,
        case: &InstructionKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        self.amend(case, now, |_| {})
    }

    /// Does nothing to one that is over.
    pub(crate) fn amend(
        &mut self,
        case: &InstructionKey,
        now: Offset,
        change: impl FnOnce(&mut InstructionRecord),
    ) -> Result<(), StoreError> {
        let Some(mut life) = INSTRUCTION_RECORDS.get(&self.db, case)? else { return Ok(()) };
        change(&mut life);
        self.go_on_with(case, life, now)
    }

    /// Saves a `life` that has changed, unless it is over.
    pub(crate) fn go_on_with(
        &mut self,
        case: &InstructionKey,
        life: InstructionRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        match life.is_waiting(now) {
            true if life.is_cancelling => self.enter(case, life, InstructionState::Cancelled, now),
            true => self.carry_on(case, life, now),
            false if life.state == InstructionState::InFlight => {
                self.enter(case, life, InstructionState::InFlight, now)
            }
            false => Ok(()),
        }
    }

    /// For one that is open and has no attempt in flight.
    pub(crate) fn carry_on(
        &mut self,
        case: &InstructionKey,
        life: InstructionRecord,
        now: Offset,
    ) -> Result<(), StoreError> {
        let side = INSTRUCTIONS.get(&self.db, case)?.flatten();
        self.assess(MatchState::of(&self.db, case.clone(), life, side)?, false, now)
    }

    fn assess(
        &mut self,
        match_state: MatchState,
        has_turn: bool,
        now: Offset,
    ) -> Result<(), StoreError> {
        if match_state.needs_expired_party(self.context) {
            return self.run_out(&match_state.case, match_state.life, now);
        }
        self.note_due_date(&match_state, now)?;
        if self.context.is_revised() && match_state.latest_date().is_some() {
            let MatchState { case, life, heard, .. } = &match_state;
            side_history::note_dates(&mut self.db, (case, life), heard, now)?;
        }
        let mut found = match_state.assess(&self.db, self.context, has_turn, now)?;
        if self.context.protocol().allows(Feature::SuspensionObstacles) {
            found.name_suspensions();
        }
        let MatchState { case, life, .. } = match_state;
        // The call of a coordination that is to fail at once may have to say so.
        if found.state == InstructionState::Mismatched && !life.term.retries() {
            self.effects.touched.push(Topic::Trade(case.1.clone()));
        }
        let is_news = |it: &&Obstacle| {
            matches!(it, Obstacle::CancelledBy(_)) && !life.waiting_for.contains(it)
        };
        let news = found.waiting_for.iter().find(is_news).map(|it| (life.clone(), [it.clone()]));
        self.save(&case, life, found, now)?;
        news.map_or(Ok(()), |(life, news)| self.pass_on_cancellation(&case, &life, &news, now))
    }

    /// For a state in which it waits for nothing.
    pub(super) fn enter(
        &mut self,
        case: &InstructionKey,
        mut life: InstructionRecord,
        state: InstructionState,
        now: Offset,
    ) -> Result<(), StoreError> {
        if state.is_final() {
            self.clear_expiry(&(life.term.end(), case.clone(), Timer::InstructionRecord));
            self.effects.touched.push(Topic::Trade(case.1.clone()));
            self.void_release(case, &life, state)?;
            if life.may_pause() && TIME_LIMITS.get(&self.db, case)?.is_some() {
                TIME_LIMITS.delete(&mut self.db, case);
            }
            if Book::concerns(&life) {
                self.change_consent(case, |it| *it = Default::default())?;
            }
            if life.coordinates.is_some() && life.control.is_some() {
                self.forget_coordinated_until(&case.1)?;
            }
            if life.has_both_roles()
                && DEADLINES.get(&self.db, &(case.clone(), Role::Side))?.is_some()
            {
                second_role::count_revision(&self.db, case, &mut life)?;
                for role in Role::ALL {
                    DEADLINES.delete(&mut self.db, &(case.clone(), role));
                }
            }
        }
        match state {
            InstructionState::Settled => INSTRUCTIONS.delete(&mut self.db, case),
            InstructionState::Expired
            | InstructionState::OVERLOADED
            | InstructionState::Cancelled
            | USURPED => life = self.expect_latecomers(case, life)?,
            _ => {}
        }
        let mut found = Assessment::of(state, &life);
        let is_high = life.controls().priority == ledger::Priority::High;
        if state == InstructionState::InFlight && is_high && self.has_standings() {
            let side = INSTRUCTIONS.get(&self.db, case)?.flatten();
            let in_flight = MatchState::of(&self.db, case.clone(), life.clone(), side)?;
            found.standing = in_flight.standing_in_flight(&self.db, self.context, now)?;
        }
        self.save(case, life, found, now)
    }

    /// Every write of a life is made here, so that no change of state can go untold.
    fn save(
        &mut self,
        case @ (party, key): &InstructionKey,
        mut life: InstructionRecord,
        found: Assessment,
        now: Offset,
    ) -> Result<(), StoreError> {
        self.note_contention(case, &life, &found, now)?;
        self.note_dormancy(case, &life, &found);
        if life.state == InstructionState::InFlight
            && !matches!(found.state, InstructionState::InFlight | InstructionState::Settled)
            && self.context.is_live()
        {
            self.show_withdrawals(case, now)?;
        }
        let Assessment {
            state,
            waiting_for,
            lack,
            standing,
            halfway,
            next,
            others_are_ready,
            needed_members,
            ..
        } = found;
        if (state, &waiting_for) != (life.state, &life.waiting_for) {
            if self.context.is_revised() {
                side_history::note_obstacles(&mut self.db, (case, &life), &waiting_for, now)?;
            }
            let change = InstructionChange { offset: now, key: key.clone(), state, waiting_for };
            self.add_change(party, &change)?;
            self.effects.touched.push(Topic::Instructions(party.clone()));
            (life.state, life.waiting_for) = (state, change.waiting_for);
        }
        life.needed_members.extend(needed_members);
        if state.is_final() {
            life.needed_members.clear();
        }
        self.tell_scheduler(News::Due(case.clone(), next.map(|(due, _)| due.max(now))));
        self.move_in_waitlists(case, &mut life, lack, standing, halfway, now)?;
        INSTRUCTION_RECORDS.put(&mut self.db, case, &life);
        if Book::concerns(&life) {
            let (case, life) = (case.clone(), life.into());
            self.tell_scheduler(News::MayNet { case, life, others_are_ready, now });
        }
        if key.id.as_bytes().starts_with(OfferLink::ID_PREFIX.as_bytes())
            || state.is_final() && ledger::PaymentId::is(&key.id)
        {
            self.changed_instructions.insert(case.clone());
        }
        Ok(())
    }
}

/// A release counts only if it was made after the last attempt, here as at every confirmer, and with the
/// present deadline or a later one.
fn note_release(life: &mut InstructionRecord, release: Option<Release>) {
    let last = life.attempts.last().map(|it| it.requested_at);
    let last = last.max(life.control.as_ref().map(|it| it.extended_at));
    if let Some(release) = release.filter(|it| last <= Some(it.as_of)) {
        life.released = Some(release.edition);
    }
}

/// Whether the trade has exactly the party's instructed legs, or is instructed and the party only coordinates.
fn is_met_by(life: &InstructionRecord, party: &Party, trade: &LocalTrade) -> bool {
    match (&life.side, side_in(trade, party)) {
        (Some(instructed), Some(traded)) => instructed.legs == traded.legs,
        (None, None) => *party == trade.key.submitter && trade.authority == Authority::Instructions,
        _ => false,
    }
}

/// `None` if the party neither sends nor receives in the trade.
fn side_in(trade: &LocalTrade, party: &Party) -> Option<Side> {
    let legs = Vec::from_iter(trade.legs().filter(|leg| leg.has_side(party)));
    (!legs.is_empty()).then(|| Side::of(legs, trade.sides))
}

//! Where a party's instructions stand, and whom they are waiting for.

use std::collections::BTreeSet;

use ledger::{
    Allegement, Code, Controls, InstructionState, InstructionStatus, Leg, Obstacle, Outcome, Party,
    Problem, TradeKey, TradeState,
};
use store::StoreError;
use stream::MemberId;

use crate::matching::MatchState;
use crate::overload;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::{
    ALLEGED_LEGS, ALLEGEMENTS, ALLEGERS, Alleged, INSTRUCTION_RECORDS, INSTRUCTIONS,
    InstructionKey, InstructionRecord, ShownLegs, TRADES, Timing, TradeRecord,
};

/// A page ends after this many keys of any table, however few of them it shows.
const KEYS_PER_PAGE: usize = 4096;
/// A call passes over so many pages that show nothing, as those of one member's withdrawals do.
const MAX_EMPTY_PAGES: usize = 7;
/// A page, and a batch of allegements, ends once it has about this many bytes.
pub(crate) const BATCH_BYTES: usize = 4 << 20;

/// Whether the leader has struck a member off.
pub(super) type IsSilent<'a> = &'a dyn Fn(MemberId) -> bool;

/// One page of a party's instructions.
pub struct InstructionQuery {
    pub party: Party,
    pub include_finished: bool,
    /// Also those whose time is over, and whose end has yet to be written.
    pub include_ending: bool,
    pub first: Option<TradeKey>,
    pub page_size: usize,
}

impl LedgerSnapshot<'_> {
    /// With the first key of the next page, if there is one.
    pub fn instructions(
        &self,
        query: &InstructionQuery,
        is_silent: IsSilent,
    ) -> Answer<(Vec<InstructionStatus>, Option<TradeKey>)> {
        self.check_hosts(&query.party)?;
        let mut found = self.instructions_from(query.first.clone(), query, is_silent)?;
        for _ in 0..MAX_EMPTY_PAGES {
            if found.0.is_empty() && found.1.is_some() {
                found = self.instructions_from(found.1, query, is_silent)?;
            }
        }
        Ok(found)
    }

    fn instructions_from(
        &self,
        first: Option<TradeKey>,
        query: &InstructionQuery,
        is_silent: IsSilent,
    ) -> Answer<(Vec<InstructionStatus>, Option<TradeKey>)> {
        let (keys, next) = self.keys_on_page(first, query)?;
        let (mut page, mut bytes) = (Vec::new(), 0);
        for key in keys {
            if page.len() >= query.page_size || bytes >= BATCH_BYTES {
                return Ok((page, Some(key)));
            }
            let case = (query.party.clone(), key);
            let is_unwritten = |it: InstructionRecord| !it.state.is_final();
            if let Some(status) = self.describe(case.clone(), is_silent)?
                && (query.include_finished
                    || !status.state.is_final()
                    || query.include_ending
                        && INSTRUCTION_RECORDS.get(self.db, &case)?.is_some_and(is_unwritten))
            {
                let alleged = status.allegements.iter().map(|it| rough_bytes(&it.legs));
                bytes += rough_bytes(&status.legs) + alleged.sum::<usize>();
                page.push(status);
            }
        }
        Ok((page, next))
    }

    pub fn instruction(
        &self,
        party: &Party,
        key: &TradeKey,
        is_silent: IsSilent,
    ) -> Answer<InstructionStatus> {
        self.check_hosts(party)?;
        Ok(self
            .describe((party.clone(), key.clone()), is_silent)?
            .ok_or_else(|| unknown(party, key))?)
    }

    /// If its time ended under overload, only the core can say whether it has expired or was held back.
    pub(crate) fn fate(&self, life: &InstructionRecord) -> Answer<Option<InstructionState>> {
        let fate = life.fate(self.offset);
        let is_in_doubt = fate == Some(InstructionState::Expired)
            && overload::may_have_stopped(self.db, self.context, life, self.offset)?;
        Ok(fate.filter(|_| !is_in_doubt))
    }

    fn keys_on_page(
        &self,
        first: Option<TradeKey>,
        query: &InstructionQuery,
    ) -> Answer<(BTreeSet<TradeKey>, Option<TradeKey>)> {
        fn first_keys<V>(
            rows: impl Iterator<Item = Result<(InstructionKey, V), StoreError>>,
        ) -> Result<BTreeSet<TradeKey>, StoreError> {
            rows.take(KEYS_PER_PAGE + 1).map(|row| row.map(|((_, key), _)| key)).collect()
        }
        let (db, party) = (self.db, &query.party);
        let first = first.map(|key| (party.clone(), key));
        let mut all = match query.include_finished {
            true => first_keys(INSTRUCTION_RECORDS.resume(db, party, first.as_ref()))?,
            false => first_keys(INSTRUCTIONS.resume(db, party, first.as_ref()))?,
        };
        all.append(&mut first_keys(ALLEGERS.resume(db, party, first.as_ref()))?);
        let next = all.iter().nth(KEYS_PER_PAGE).cloned();
        next.as_ref().map(|next| all.split_off(next));
        Ok((all, next))
    }

    /// `None` if the party has nothing to do with that id.
    fn describe(
        &self,
        case: InstructionKey,
        is_silent: IsSilent,
    ) -> Answer<Option<InstructionStatus>> {
        let (party, key) = case.clone();
        let mut allegements = Vec::new();
        for from in ALLEGERS.get(self.db, &case)?.unwrap_or_default() {
            if let Some(alleged) = ALLEGEMENTS.get(self.db, &(case.clone(), from.clone()))? {
                allegements.extend(self.shown_allegement(case.clone(), from, alleged)?);
            }
        }
        let mut status = InstructionStatus {
            offset: self.offset,
            party,
            key,
            state: InstructionState::Alleged,
            legs: Vec::new(),
            sides: BTreeSet::new(),
            term: None,
            filed_at: None,
            controls: Controls::default(),
            is_failing: false,
            waiting_for: Vec::new(),
            allegements,
            attempts: Vec::new(),
            obligation: ledger::Obligation::default(),
        };
        let Some(match_state) =
            MatchState::read(self.db, &case)?.filter(|it| !it.life.is_closure())
        else {
            return Ok(status.allegements.iter().any(|it| !it.is_withdrawn).then_some(status));
        };
        (status.state, status.waiting_for) = match self.fate(&match_state.life)? {
            Some(state) => (state, Vec::new()),
            None => self.obstacles(&match_state, is_silent)?,
        };
        status.filed_at = Some(match_state.life.filed_at);
        let times = self.times_of(&case, &match_state.life)?;
        let controls = times.apply_to(match_state.life.controls());
        status.controls = Controls { netting: match_state.life.allows_netting(), ..controls };
        let mut counted = match_state.life.clone();
        crate::state::second_role::count_revision(self.db, &case, &mut counted)?;
        status.controls.revision = counted.controls().revision;
        status.is_failing =
            !status.state.is_final() && match_state.is_failing(self.context, self.offset);
        status.obligation = self.obligation(&match_state, times)?;
        let MatchState { life, side, .. } = match_state;
        let (legs, named) = side.map(|it| (it.legs, it.sides)).unwrap_or_default();
        status.legs = legs;
        if life.state == InstructionState::Settled
            && let Some(TradeState::Decided(update)) = self.last_attempt(&case, &life)?
        {
            status.legs.extend(update.legs.into_iter().filter(|leg| leg.has_side(&case.0)));
        }
        let coordinated = life.coordinates.map(|sides| sides.into_iter().collect());
        status.sides = coordinated.or(named.map(|it| it.parties)).unwrap_or_default();
        let term =
            if life.term.retries() { ledger::Term::SettleBy(times.deadline) } else { life.term };
        (status.term, status.attempts) = (Some(term), life.attempts);
        Ok(Some(status))
    }

    /// A withdrawal that a commit has overtaken has withdrawn nothing, so none is shown until the attempt has aborted.
    pub(super) fn shown_allegement(
        &self,
        case: InstructionKey,
        from: Party,
        mut alleged: Alleged,
    ) -> Answer<Option<Allegement>> {
        let has_committed = |it: TradeRecord| matches!(it.decided, Some((Outcome::Committed, _)));
        let is_void = match alleged.is_withdrawn {
            true => {
                TRADES.get(self.db, &case.1)?.is_some_and(has_committed)
                    || INSTRUCTION_RECORDS
                        .get(self.db, &case)?
                        .is_some_and(|it| it.state == InstructionState::InFlight)
            }
            false => self.has_expired_with(&case, &from)?,
        };
        if is_void || !alleged.is_shown {
            return Ok(None);
        }
        if alleged.shown_legs() == ShownLegs::Kept {
            let legs = ALLEGED_LEGS.get(self.db, &(case.clone(), from.clone()))?;
            alleged.legs =
                legs.ok_or(StoreError::Damaged("an allegement's legs are gone".into()))?;
        }
        Ok(Some(allegement(case.1, from, alleged)))
    }

    /// Whether the case's own expiry ends the instruction of `other`, which sends no word back.
    fn has_expired_with(&self, case: &InstructionKey, other: &Party) -> Answer<bool> {
        let has_expired = |it: &InstructionRecord| {
            matches!(
                it.fate(self.offset),
                Some(InstructionState::Expired | InstructionState::OVERLOADED)
            ) && self.context.protocol().allows(base::version::Feature::SharedExpiry)
        };
        let Some(life) = INSTRUCTION_RECORDS.get(self.db, case)?.filter(has_expired) else {
            return Ok(false);
        };
        let own = MatchState::own_part(self.db, case, life)?;
        let is_pruned = own.life.side.is_some() && own.side.is_none();
        Ok(is_pruned || own.named().contains(other))
    }

    /// To what the log says, this adds the nodes that are silent.
    pub(super) fn obstacles(
        &self,
        match_state: &MatchState,
        is_silent: IsSilent,
    ) -> Answer<(InstructionState, Vec<Obstacle>)> {
        let directory = &self.context.directory;
        let mut found = match_state.assess(self.db, self.context, false, self.offset)?;
        found.name_suspensions();
        if found.waiting_for == [Obstacle::NextAttempt]
            && let Some(instrument) =
                match_state.contested_instrument(self.db, self.context, self.offset)?
        {
            found.waiting_for = vec![Obstacle::Funds(instrument)];
        }
        let mut needed: BTreeSet<_> = match_state.named().into_iter().cloned().collect();
        needed.extend(match_state.legs().flat_map(|leg| directory.stakeholders(leg)));
        let silent = needed.into_iter().filter(|party| directory.host(party).is_ok_and(is_silent));
        let mut silent = Vec::from_iter(silent.map(|party| Obstacle::Node(Some(party))));
        silent.extend(is_silent(MemberId::MEDIATOR).then_some(Obstacle::Node(None)));
        if !silent.is_empty() {
            found.waiting_for.retain(|it| !matches!(it, Obstacle::Others | Obstacle::NextAttempt));
        }
        found.waiting_for.extend(silent);
        Ok((found.state, found.waiting_for))
    }
}

fn allegement(key: TradeKey, from: Party, alleged: Alleged) -> Allegement {
    let omits_legs = alleged.shown_legs() == ShownLegs::Omitted;
    let Alleged { at: offset, legs, term, names_sides, is_withdrawn, timing, .. } = alleged;
    let Timing { settle_from, settle_on, until, is_held, .. } = timing.unwrap_or_default();
    Allegement {
        offset,
        key,
        from,
        legs,
        omits_legs,
        term,
        settle_from,
        settle_on,
        until,
        is_held,
        names_sides,
        is_withdrawn,
    }
}

pub(crate) fn rough_bytes(legs: &[Leg]) -> usize {
    256 + legs.iter().map(|leg| 64 + leg.memo.as_str().len()).sum::<usize>()
}

pub(crate) fn unknown(party: &Party, key: &TradeKey) -> Problem {
    let what = format!("{party} has no instruction {} of {}", key.id, key.submitter);
    Problem::new(Code::UnknownInstruction, what)
}

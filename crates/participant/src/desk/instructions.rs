//! Where a party's instructions stand, and whom they are waiting for.

use std::collections::BTreeSet;

use ledger::{
    Allegement, Code, Coordination, InstructionState, InstructionStatus, Leg, Obstacle, Offset,
    Party, Problem, TradeKey, TradeState,
};
use store::StoreError;
use stream::MemberId;

use super::dossier::Dossier;
use super::{Answer, Desk};
use crate::schema::{
    ALLEGED_AT, ALLEGEMENTS, Alleged, COORDINATIONS, Case, INSTRUCTIONS, LAST_ALLEGED_AT, SIDES,
    TRADES,
};

/// A page ends after this many keys of any table, however few of them it shows.
const KEYS_PER_PAGE: usize = 4096;
/// A page, and a batch of allegements, ends once it has about this many bytes.
const BATCH_BYTES: usize = 4 << 20;

/// Whether the leader has struck a member off.
type IsSilent<'a> = &'a dyn Fn(MemberId) -> bool;

/// One page of a party's instructions.
pub struct InstructionQuery {
    pub party: Party,
    pub include_finished: bool,
    pub first: Option<TradeKey>,
    pub page_size: usize,
}

impl Desk<'_> {
    /// With the first key of the next page, if there is one.
    pub fn instructions(
        &self,
        query: &InstructionQuery,
        is_silent: IsSilent,
    ) -> Answer<(Vec<InstructionStatus>, Option<TradeKey>)> {
        self.check_hosts(&query.party)?;
        let (keys, next) = self.keys_on_page(query)?;
        let (mut page, mut bytes) = (Vec::new(), 0);
        for key in keys.into_iter().filter(|key| !key.id.is_attempt()) {
            if page.len() >= query.page_size || bytes >= BATCH_BYTES {
                return Ok((page, Some(key)));
            }
            let dossier = self.dossier(&(query.party.clone(), key))?;
            let is_finished = dossier.fate(self.offset).is_some_and(InstructionState::is_final);
            if (query.include_finished || !is_finished)
                && let Some(status) = self.describe(dossier, is_silent)?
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
        let dossier = self.dossier(&(party.clone(), key.instruction()))?;
        Ok(self.describe(dossier, is_silent)?.ok_or_else(|| unknown(party, key))?)
    }

    /// Those that arrived or were withdrawn after `after`, and the offset, `through` at most, up to
    /// which they are complete.
    pub fn allegements(
        &self,
        party: &Party,
        after: Offset,
        through: Offset,
    ) -> Answer<(Vec<Allegement>, Offset)> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        if LAST_ALLEGED_AT.get(self.db, party)?.is_none_or(|last| last <= after) || through <= after
        {
            return Ok((found, through));
        }
        let (first, last) = ((party.clone(), Offset(after.0 + 1)), (party.clone(), through));
        let mut reached = after;
        for row in ALLEGED_AT.between(self.db, &first, &last) {
            let (((_, at), key, from), ()) = row?;
            if bytes >= BATCH_BYTES && reached < at {
                return Ok((found, reached));
            }
            let alleged =
                ALLEGEMENTS.get(self.db, &((party.clone(), key.clone()), from.clone()))?;
            let alleged = alleged.ok_or(StoreError::Damaged("an allegement is gone".into()))?;
            (reached, bytes) = (at, bytes + rough_bytes(&alleged.legs));
            found.push(allegement(key, from, alleged));
        }
        Ok((found, through))
    }

    fn keys_on_page(
        &self,
        query: &InstructionQuery,
    ) -> Answer<(BTreeSet<TradeKey>, Option<TradeKey>)> {
        type Keys<'a> = Box<dyn Iterator<Item = Result<Case, StoreError>> + 'a>;
        fn keys<'a, K, V>(
            rows: impl Iterator<Item = Result<(K, V), StoreError>> + 'a,
            case: impl Fn(K) -> Case + 'a,
        ) -> Keys<'a> {
            Box::new(rows.map(move |row| row.map(|(key, _)| case(key))))
        }
        let (db, party) = (self.db, &query.party);
        let first = query.first.clone().map(|key| (party.clone(), key));
        let mut tables = vec![
            keys(INSTRUCTIONS.resume(db, party, first.as_ref()), |case| case),
            keys(COORDINATIONS.resume(db, party, first.as_ref()), |case| case),
            match &first {
                Some(first) => keys(ALLEGEMENTS.between(db, first, party), |(case, _)| case),
                None => keys(ALLEGEMENTS.with_prefix(db, party), |(case, _)| case),
            },
        ];
        if query.include_finished {
            tables.push(keys(SIDES.resume(db, party, first.as_ref()), |case| case));
        }
        let mut all = BTreeSet::new();
        for table in tables {
            let mut own = BTreeSet::new();
            for case in table {
                own.insert(case?.1);
                if own.len() > KEYS_PER_PAGE {
                    break;
                }
            }
            all.append(&mut own);
        }
        let next = all.iter().nth(KEYS_PER_PAGE).cloned();
        next.as_ref().map(|next| all.split_off(next));
        Ok((all, next))
    }

    /// `None` if the party has nothing to do with that id.
    fn describe(&self, dossier: Dossier, is_silent: IsSilent) -> Answer<Option<InstructionStatus>> {
        let (party, key) = (dossier.party.clone(), dossier.key.clone());
        let mut allegements = Vec::new();
        for row in ALLEGEMENTS.with_prefix(self.db, &(party.clone(), key.clone())) {
            let ((_, from), alleged) = row?;
            allegements.extend(alleged.is_shown.then(|| allegement(key.clone(), from, alleged)));
        }
        let (state, waiting_for) = match (dossier.fate(self.offset), dossier.term()) {
            (Some(state), _) => (state, Vec::new()),
            (None, Some(_)) => self.obstacles(&dossier, is_silent)?,
            (None, None) if allegements.iter().all(|it| it.is_withdrawn) => return Ok(None),
            (None, None) => (InstructionState::Alleged, Vec::new()),
        };
        let term = dossier.term();
        let named = dossier.side.as_ref().and_then(|it| it.instruction.sides.clone());
        let legs = match dossier.side {
            Some(side) => side.instruction.legs,
            None => match self.state_of_last(&dossier)? {
                Some(TradeState::Decided(update)) => {
                    update.legs.into_iter().filter(|leg| leg.has_side(&party)).collect()
                }
                _ => Vec::new(),
            },
        };
        let sides = dossier.coordination.map(|it| it.sides).or(named.map(|it| it.parties));
        let (offset, attempts) = (self.offset, dossier.attempts.made);
        Ok(Some(InstructionStatus {
            offset,
            party,
            key,
            state,
            legs,
            sides: sides.unwrap_or_default(),
            term,
            waiting_for,
            allegements,
            attempts,
        }))
    }

    fn obstacles(
        &self,
        dossier: &Dossier,
        is_silent: IsSilent,
    ) -> Answer<(InstructionState, Vec<Obstacle>)> {
        let mut obstacles = dossier.disagreements();
        let absences = Vec::from_iter(dossier.absences().filter(|it| !obstacles.contains(it)));
        obstacles.extend(absences);
        let mut is_matched = obstacles.is_empty();
        if let Some(side) = &dossier.side {
            obstacles.extend(self.shortfalls(&side.instruction)?.into_iter().map(Obstacle::Funds));
        }
        if is_matched
            && let (Some(coordination), Some(key)) = (&dossier.coordination, dossier.next_trade())
        {
            let sides = coordination.sides.clone();
            let unready = self.unready_sides(&Coordination { key, sides })?;
            is_matched = unready.iter().all(|it| matches!(it, Obstacle::Side(_)));
            let itself = Obstacle::Side(dossier.party.clone());
            obstacles.extend(unready.into_iter().filter(|it| *it != itself));
        }

        let legs = dossier.side.iter().flat_map(|it| &it.instruction.legs);
        let mut needed =
            BTreeSet::from_iter(legs.flat_map(|leg| self.context.directory.stakeholders(leg)));
        needed.extend(dossier.coordination.iter().flat_map(|it| &it.sides));
        needed.insert(&dossier.key.submitter);
        let host = |party: &Party| self.context.directory.host(party);
        let silent = needed.into_iter().filter(|party| host(party).is_ok_and(is_silent));
        obstacles.extend(silent.map(|party| Obstacle::Node(Some(party.clone()))));
        obstacles.extend(is_silent(MemberId::MEDIATOR).then_some(Obstacle::Node(None)));
        if obstacles.is_empty() {
            let is_resting = self.offset < dossier.rested_at();
            obstacles.push(if is_resting { Obstacle::NextAttempt } else { Obstacle::Others });
        }
        let state = if is_matched {
            InstructionState::Pending
        } else if obstacles.iter().any(|it| matches!(it, Obstacle::InstructedOtherwise(_))) {
            InstructionState::Mismatched
        } else {
            InstructionState::Unmatched
        };
        Ok((state, obstacles))
    }

    pub(super) fn state_of_last(&self, dossier: &Dossier) -> Answer<Option<TradeState>> {
        let Some(last) = dossier.attempts.made.last() else { return Ok(None) };
        let key = TradeKey { id: last.trade_id.clone(), ..dossier.key.clone() };
        let record = TRADES.get(self.db, &key)?;
        record.map(|record| self.state(&dossier.party, &key, &record)).transpose()
    }
}

fn allegement(key: TradeKey, from: Party, alleged: Alleged) -> Allegement {
    let Alleged { at: offset, legs, term, names_sides, is_withdrawn, .. } = alleged;
    Allegement { offset, key, from, legs, term, names_sides, is_withdrawn }
}

fn rough_bytes(legs: &[Leg]) -> usize {
    256 + legs.iter().map(|leg| 64 + leg.memo.as_str().len()).sum::<usize>()
}

pub(super) fn unknown(party: &Party, key: &TradeKey) -> Problem {
    let what = format!("{party} has no instruction {} of {}", key.id, key.submitter);
    Problem::new(Code::UnknownInstruction, what)
}

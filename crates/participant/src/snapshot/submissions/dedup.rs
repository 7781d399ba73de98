//! One trade id has one outcome, for ever: whether a call is new, a retry, or other terms under an
//! id that is taken.

use std::time::Duration;

use ledger::{
    Attempt, Code, Controls, Coordination, Deadline, Instruction, InstructionState, Offset,
    Outcome, Party, Problem, Term, TradeKey, TradeState, Until, Update,
};
use seal::{Authority, CommandHash, SidesDigest};

use crate::matching::contribution;
use crate::snapshot::queries::dates::repeats_deadline;
use crate::snapshot::{Answer, CallError, LedgerSnapshot};
use crate::state::change_log::Changeable;
use crate::state::dates::given_in_role;
use crate::state::schema::{
    COORDINATED_UNTIL, INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, LegsDigest,
    REFUSALS, Role, Side, TRADES, UpdatePlace,
};

/// An instruction and a coordination that are given together have expiries that differ by less.
const ABOUT_TO_EXPIRE: Duration = Duration::from_secs(3);

/// The party and the id of an instruction or a coordination, and the record that the node has under them.
pub(crate) type OnFile<'a> = (&'a InstructionKey, Option<&'a InstructionRecord>);

/// Where a trade command stands before anything is sent.
pub(crate) enum DedupStatus {
    Sequenced(TradeState),
    Absent,
    /// It is absent, and the party's own claim on the id says that it must not be sent.
    Barred(Problem),
}

impl LedgerSnapshot<'_> {
    pub(crate) fn standing_of_request(
        &self,
        key: &TradeKey,
        terms: CommandHash,
        authority: Authority,
    ) -> Answer<DedupStatus> {
        let life = || INSTRUCTION_RECORDS.get(self.db, &(key.submitter.clone(), key.clone()));
        let taken = |problem| match life()? {
            Some(life) if life.state == InstructionState::Cancelled => Err(cancelled().into()),
            _ => Err(CallError::Problem(problem)),
        };
        match TRADES.get(self.db, key)? {
            Some(record) if record.attempts > 0 => taken(used_the_other_way(key)),
            Some(record) if record.terms != Some(terms) => taken(conflict(key)),
            Some(record) => Ok(DedupStatus::Sequenced(self.state(&key.submitter, key, &record)?)),
            None => Ok(match life()? {
                Some(life) if life.term.retries() => {
                    DedupStatus::Barred(self.claimed(key, &life, given_a_time))
                }
                Some(life) if life.state == InstructionState::Cancelled => {
                    DedupStatus::Barred(cancelled())
                }
                Some(life) if authority == Authority::Mandates => {
                    DedupStatus::Barred(self.claimed(key, &life, conflict))
                }
                _ => DedupStatus::Absent,
            }),
        }
    }

    /// For a coordination that has expired, or its coordinator's own instruction. A refusal would invite
    /// a new id, while the other of the two can still settle under this one. So the call waits if that
    /// is about to expire too, and fails if it stands for longer.
    pub(crate) fn awaits_other_role(&self, key: &TradeKey) -> Answer<bool> {
        let life = INSTRUCTION_RECORDS.get(self.db, &(key.submitter.clone(), key.clone()))?;
        match life.filter(|it| it.fate(self.offset).is_none()).map(|it| it.term.end()) {
            Some(end) if end.since(self.offset) > ABOUT_TO_EXPIRE => {
                Err(still_instructed(key, end).into())
            }
            end => Ok(end.is_some()),
        }
    }

    pub(crate) fn standing_of_instruction(
        &self,
        (case, life): OnFile,
        side: &Instruction,
        term: Term,
        controls: Controls,
    ) -> Answer<DedupStatus> {
        if let Some(life) = life {
            if life.term.retries() != term.retries() {
                let if_open = if term.retries() { conflict } else { given_a_time };
                return Err(self.claimed(&side.key, life, if_open).into());
            }
            let is_same = life
                .side
                .as_ref()
                .map(|filed| *filed == Side::of(&side.legs, SidesDigest::of(side)));
            if is_same == Some(true) && !self.has_controls_of(case, life, controls)? {
                return Err(self.claimed(&side.key, life, other_controls).into());
            }
            return self.standing(case, life, is_same);
        }
        // The trade came first: without this side, or under mandates.
        let Some(state) = self.conclusion(case)? else { return Ok(DedupStatus::Absent) };
        match &state {
            _ if term.retries() => Err(used_the_other_way(&side.key).into()),
            TradeState::Decided(update)
                if update.outcome == Outcome::Committed && !self.has_legs_of(side, update)? =>
            {
                Err(if update.is_pruned { old_conflict(&side.key) } else { conflict(&side.key) }
                    .into())
            }
            _ => Ok(DedupStatus::Sequenced(state)),
        }
    }

    fn has_controls_of(
        &self,
        case @ (party, key): &InstructionKey,
        life: &InstructionRecord,
        given: Controls,
    ) -> Answer<bool> {
        if self.repeats_controls(case, life, given)? {
            return Ok(true);
        }
        let is_frozen = crate::freeze::has_instruction(self.db, self.context, case, life)?;
        let first = life.control.as_ref().is_some_and(|it| it.first_controls.is_held);
        let holds = [given.is_held, first, life.controls().is_held];
        let [one, other] =
            self.holds_of_repeat(Changeable::instruction(party, key), is_frozen, holds)?;
        let repeats = |is_held| self.repeats_controls(case, life, Controls { is_held, ..given });
        Ok(repeats(one)? || repeats(other)?)
    }

    /// Whether the party's legs in a commit are those of its instruction.
    fn has_legs_of(&self, side: &Instruction, update: &Update) -> Answer<bool> {
        if !update.is_pruned {
            return Ok(side.matches(update.legs.iter().filter(|leg| leg.has_side(&side.party))));
        }
        let given = LegsDigest::of(&side.party, side.legs.iter(), update.requested_at);
        let kept = TRADES.get(self.db, &side.key)?.and_then(|it| it.sides).unwrap_or_default();
        Ok(given.is_some_and(|it| kept.contains(&it)))
    }

    /// Of one that is to fail at once. The log may have its request, its notice, or both. While the call awaits
    /// an attempt that it has sent itself, any notice is a rival's.
    pub(crate) fn standing_of_brief_coordination(
        &self,
        (case, life): OnFile,
        it: &Coordination,
        awaits_attempt: bool,
    ) -> Answer<DedupStatus> {
        let terms = seal::coordination_terms(it);
        let of_request = self.standing_of_request(&it.key, terms, Authority::Instructions)?;
        let Some(life) = life else { return Ok(of_request) };
        match &of_request {
            DedupStatus::Absent if !awaits_attempt => {}
            // The cancellation came first, so this node has voted the request down.
            DedupStatus::Sequenced(state)
                if life.state == InstructionState::Cancelled && !has_committed(state) =>
            {
                return Err(cancelled().into());
            }
            _ => return Ok(of_request),
        }
        let is_same = life.coordinates.as_ref().map(|filed| filed.iter().eq(&it.sides));
        match life.awaits_correction(&case.0, self.offset) {
            true if is_same == Some(true) => Err(self.mismatch(it, life.term)?.into()),
            true => Ok(DedupStatus::Absent),
            false => self.standing(case, life, is_same),
        }
    }

    /// Why the sides that it names make no whole trade.
    fn mismatch(&self, it: &Coordination, term: Term) -> Answer<Problem> {
        let given =
            it.sides.iter().map(|side| contribution(self.db, &it.key, side, term, self.offset));
        let given = given.collect::<Result<Option<Vec<_>>, _>>()?;
        let of_sides = given.and_then(|all| seal::check_contributions(&all).err());
        Ok(of_sides.unwrap_or_else(|| {
            seal::mismatch(
                "The coordinator has instructed legs of its own, and is not among the sides",
            )
        }))
    }

    /// Whether the log has something that the party handed in under that id, in that role.
    pub fn has_logged(&self, party: &Party, key: &TradeKey, role: Role) -> Answer<bool> {
        let case = (party.clone(), key.clone());
        let life = INSTRUCTION_RECORDS.get(self.db, &case)?;
        Ok(life.is_some_and(|it| it.has_role(role)) || self.conclusion(&case)?.is_some())
    }

    /// Of one that waits.
    pub(crate) fn standing_of_coordination(
        &self,
        (case, life): OnFile,
        it: &Coordination,
        netting: bool,
    ) -> Answer<DedupStatus> {
        match life {
            Some(life) if !life.term.retries() => Err(self.claimed(&it.key, life, conflict).into()),
            Some(life) => {
                let is_same = life.coordinates.as_ref().map(|filed| filed.iter().eq(&it.sides));
                let nets = life.control.as_ref().is_some_and(|it| it.coordinates_netting);
                if is_same == Some(true) && nets != netting {
                    return Err(self.claimed(&it.key, life, other_controls).into());
                }
                self.standing(case, life, is_same)
            }
            None if self.conclusion(case)?.is_some() => Err(used_the_other_way(&it.key).into()),
            None => Ok(DedupStatus::Absent),
        }
    }

    /// `is_same` is `None` if the party has the id only in its other role, as a side or as the coordinator.
    fn standing(
        &self,
        case: &InstructionKey,
        life: &InstructionRecord,
        is_same: Option<bool>,
    ) -> Answer<DedupStatus> {
        Ok(DedupStatus::Sequenced(match (is_same, self.fate(life)?) {
            (Some(false), _)
            | (_, Some(InstructionState::Failed(Code::IdConflict)))
            | (None, Some(InstructionState::Settled)) => {
                return Err(self.claimed(&case.1, life, conflict).into());
            }
            (None, None | Some(InstructionState::InFlight)) => return Ok(DedupStatus::Absent),
            (_, None | Some(InstructionState::InFlight)) => TradeState::Pending,
            (_, Some(InstructionState::Cancelled)) => return Err(cancelled().into()),
            (_, Some(InstructionState::Expired)) => TradeState::Refused,
            (_, Some(InstructionState::OVERLOADED)) => TradeState::Overloaded,
            (_, Some(_)) => self.last_attempt(case, life)?.unwrap_or(TradeState::Refused),
        }))
    }

    /// For what the log does not have. A coordination that `waits` is not what was refused, but other terms.
    pub(crate) fn standing_by_refusals(
        &self,
        row: &(InstructionKey, Role),
        waits: bool,
    ) -> Answer<DedupStatus> {
        Ok(match REFUSALS.get(self.db, row)? {
            None => DedupStatus::Absent,
            Some(_) if waits => DedupStatus::Barred(out_of_time(&row.0.1)),
            Some(true) => DedupStatus::Sequenced(TradeState::Overloaded),
            Some(false) => DedupStatus::Sequenced(TradeState::Refused),
        })
    }

    /// A repeat of what is still open must give the time that its party gave in that role, or the earlier
    /// one that its status shows. Any other would be taken for an amendment, which is a call of its own.
    pub(crate) fn check_deadline(
        &self,
        row @ (case, role): &(InstructionKey, Role),
        life: Option<&InstructionRecord>,
        given @ (_, at): (Until, Offset),
    ) -> Answer<()> {
        let life = life.filter(|it| it.has_role(*role));
        let Some(life) = life.filter(|it| given != (Until::Offset, it.term.end())) else {
            return Ok(());
        };
        let present = self.times_of(case, life)?;
        let own = given_in_role(self.db, self.context, row, life)?;
        let first_until = match role {
            Role::Side => life.control.as_ref().map(|it| it.first_controls.until),
            Role::Submitter => COORDINATED_UNTIL.get(self.db, &case.1)?,
        };
        let first = life.control.as_ref().and_then(|it| it.first_deadline);
        let former = first.into_iter().chain(own.map(|it| it.at)).chain([life.term.end()]);
        let former = former.map(|it| (first_until.unwrap_or_default(), it));
        if former.chain([(present.until, present.deadline)]).any(|it| repeats_deadline(given, it)) {
            return Ok(());
        }
        let amended = life.control.as_ref().filter(|it| it.first_deadline.is_some());
        let is_replaced = |own: Deadline| {
            own.at != life.term.end() && amended.is_some_and(|it| own.given_at < it.retimed_at)
        };
        let standing = match own {
            Some(own) if !is_replaced(own) => own,
            // It was filed by a build that kept only the earlier of the two times.
            None if life.has_both_roles() && life.term.end() < at => return Ok(()),
            _ => Deadline { at: life.term.end(), given_at: life.filed_at },
        };
        Err(Problem::other_deadline(&case.1, standing).into())
    }

    /// The problem for other terms under an id that the party has claimed. Only an instruction that has
    /// not been cancelled or run out of time may still settle.
    fn claimed(
        &self,
        key: &TradeKey,
        life: &InstructionRecord,
        otherwise: fn(&TradeKey) -> Problem,
    ) -> Problem {
        match life.fate(self.offset) {
            Some(InstructionState::Cancelled) => cancelled(),
            Some(InstructionState::Expired | InstructionState::OVERLOADED) => out_of_time(key),
            _ => otherwise(key),
        }
    }

    /// The trade with which an instruction has settled or failed. After a theft, the id may show another.
    pub(crate) fn last_attempt(
        &self,
        (party, key): &InstructionKey,
        life: &InstructionRecord,
    ) -> Answer<Option<TradeState>> {
        let Some(&Attempt { requested_at, outcome: Some((outcome, offset)) }) =
            life.attempts.last()
        else {
            return Ok(None);
        };
        self.decided(party, key, outcome, UpdatePlace::first(offset, requested_at)).map(Some)
    }

    /// The state of the party's trade that decides the id, if there is one.
    fn conclusion(&self, (party, key): &InstructionKey) -> Answer<Option<TradeState>> {
        let record = TRADES
            .get(self.db, key)?
            .filter(|it| it.is_conclusive() && it.has_party(party, &self.context.names));
        // A late instruction is compared with the trade's legs.
        let whole = Self { is_brief: false, ..*self };
        record.map(|record| whole.state(party, key, &record)).transpose()
    }
}

/// Only stolen keys commit what this node has voted down.
fn has_committed(state: &TradeState) -> bool {
    matches!(state, TradeState::Decided(update) if update.outcome == Outcome::Committed)
}

fn cancelled() -> Problem {
    Problem::new(Code::Cancelled, "The instruction has been cancelled")
}

fn out_of_time(TradeKey { submitter, id }: &TradeKey) -> Problem {
    let message = format!(
        "What was first given under the id {id} of {submitter} ran out of time without settling, \
         and the id stays used. Take a new id."
    );
    Problem { message, ..Code::IdConflict.into() }
}

fn conflict(key: &TradeKey) -> Problem {
    let what = format!("The id {} of {} is taken by other terms", key.id, key.submitter);
    Problem::new(Code::IdConflict, what)
}

fn other_controls(TradeKey { submitter, id }: &TradeKey) -> Problem {
    let message = format!(
        "The instruction {id} of {submitter} was given with another `settle_from`, `hold`, \
         `priority`, `net_funding` or `netting`, and this call has changed nothing. To change a hold \
         or a priority, amend it."
    );
    Problem { message, ..Code::IdConflict.into() }
}

fn used_the_other_way(TradeKey { submitter, id }: &TradeKey) -> Problem {
    let what = format!(
        "The id {id} of {submitter} has been given both with a settle-by time and without, and the \
         other has led to a trade"
    );
    Problem::new(Code::IdConflict, what)
}

fn given_a_time(TradeKey { submitter, id }: &TradeKey) -> Problem {
    let message = format!(
        "The id {id} of {submitter} has been given with a settle-by time, and so cannot be used \
         without. Take a new id only once that instruction is cancelled, expired or failed."
    );
    Problem { message, ..Code::IdConflict.into() }
}

fn still_instructed(TradeKey { submitter, id }: &TradeKey, end: Offset) -> Problem {
    let message = format!(
        "This call's time has passed, but what {submitter} gave earlier under the id {id} stands \
         until {end}. Call again with a later time, or cancel that before you take a new id."
    );
    Problem { message, ..Code::IdConflict.into() }
}

fn old_conflict(TradeKey { submitter, id }: &TradeKey) -> Problem {
    let what = format!(
        "The trade {id} of {submitter} was decided before this node's history begins, and nothing \
         that is left of it matches this instruction"
    );
    Problem::new(Code::IdConflict, what)
}

//! The life of an instruction.

use ledger::{
    Allegement, Attempt, Code, Controls, InstructionChange, InstructionState, InstructionStatus,
    Obstacle, Offset, Outcome, Problem, Term, TradeId,
};

use super::controls::given_offset;
use super::times::{optional_date, shown_until};
use super::trades::key;
use super::{convert_all, garbled, optional, or_empty, try_convert_all};
use crate::v1;
use crate::v1::instruction_status::State;
use crate::v1::obstacle::Kind;

/// `expires_at` and `settle_by` in an answer.
fn term_fields(term: Term) -> (u64, u64) {
    match term {
        Term::Once(expires_at) => (expires_at.0.max(1), 0),
        Term::SettleBy(settle_by) => (0, settle_by.0.max(1)),
    }
}

fn term(expires_at: u64, settle_by: u64) -> Option<Term> {
    match (expires_at, settle_by) {
        (0, 0) => None,
        (_, 0) => Some(Term::Once(Offset(expires_at))),
        _ => Some(Term::SettleBy(Offset(settle_by))),
    }
}

/// A reason that only a newer node knows must not stop a reader: the trade has aborted.
fn abort_code(problem: Option<&v1::Problem>) -> Code {
    problem.and_then(|problem| problem.code.parse().ok()).unwrap_or(Code::Malformed)
}

pub(super) fn state_fields(state: InstructionState) -> (State, Option<v1::Problem>) {
    match state {
        InstructionState::Alleged => (State::Alleged, None),
        InstructionState::Unmatched => (State::Unmatched, None),
        InstructionState::Mismatched => (State::Mismatched, None),
        InstructionState::Pending => (State::Pending, None),
        InstructionState::InFlight => (State::InFlight, None),
        InstructionState::Settled => (State::Settled, None),
        InstructionState::Failed(code) => (State::Failed, Some(Problem::from(code).into())),
        InstructionState::Cancelled => (State::Cancelled, None),
        InstructionState::Expired => (State::Expired, None),
    }
}

pub(super) fn state(
    state: State,
    problem: Option<&v1::Problem>,
) -> Result<InstructionState, Problem> {
    Ok(match state {
        State::Unspecified => return Err(garbled("state")),
        State::Alleged => InstructionState::Alleged,
        State::Unmatched => InstructionState::Unmatched,
        State::Mismatched => InstructionState::Mismatched,
        State::Pending => InstructionState::Pending,
        State::InFlight => InstructionState::InFlight,
        State::Settled => InstructionState::Settled,
        State::Failed => InstructionState::Failed(abort_code(problem)),
        State::Cancelled => InstructionState::Cancelled,
        State::Expired => InstructionState::Expired,
    })
}

impl From<InstructionChange> for v1::InstructionChange {
    fn from(change: InstructionChange) -> Self {
        let (state, problem) = state_fields(change.state);
        Self {
            offset: change.offset.0,
            coordinator: change.key.submitter.to_string(),
            trade_id: change.key.id.to_string(),
            state: state.into(),
            problem,
            waiting_for: convert_all(change.waiting_for),
        }
    }
}

impl TryFrom<v1::InstructionChange> for InstructionChange {
    type Error = Problem;

    fn try_from(change: v1::InstructionChange) -> Result<Self, Problem> {
        Ok(Self {
            offset: Offset(change.offset),
            key: key(&change.coordinator, &change.trade_id)?,
            state: state(change.state(), change.problem.as_ref())?,
            waiting_for: try_convert_all(change.waiting_for)?,
        })
    }
}

impl From<InstructionStatus> for v1::InstructionStatus {
    fn from(status: InstructionStatus) -> Self {
        let (state, problem) = state_fields(status.state);
        let (expires_at, settle_by) = status.term.map(term_fields).unwrap_or_default();
        Self {
            sole_change: false,
            event_id: or_empty(ledger::PaymentId::event(&status.key.id, &status.legs)),
            offset: status.offset.0,
            party: status.party.to_string(),
            coordinator: status.key.submitter.to_string(),
            trade_id: status.key.id.to_string(),
            state: state.into(),
            problem,
            legs: convert_all(status.legs),
            sides: status.sides.iter().map(ToString::to_string).collect(),
            expires_at,
            settle_by,
            settle_from: status.controls.settle_from.unwrap_or_default().0,
            settle_date: or_empty(status.controls.settle_on),
            settle_by_date: or_empty(status.controls.until.date()),
            hold: status.controls.is_held,
            priority: v1::Priority::from(status.controls.priority).into(),
            revision: status.controls.revision,
            net_funding: status.controls.net_funding,
            netting: status.controls.netting,
            failing: status.is_failing,
            filed_at: status.filed_at.unwrap_or_default().0,
            earliest_deadline: status.obligation.earliest_deadline.unwrap_or_default().0,
            late_deadline: status.obligation.late_deadline.unwrap_or_default().0,
            due_dates: (status.obligation.dates.iter())
                .map(|(since, from)| v1::DueDate { since: since.0, settle_from: from.0 })
                .collect(),
            disagreements: (status.obligation.disagreements.into_iter())
                .map(|(since, it)| v1::Disagreements { since: since.0, obstacles: convert_all(it) })
                .collect(),
            side_dates: (status.obligation.side_dates.iter())
                .map(|(since, party, from)| v1::SideDate {
                    since: since.0,
                    party: party.to_string(),
                    settle_from: from.0,
                })
                .collect(),
            unmatched_until: status.obligation.unmatched_until.unwrap_or_default().0,
            offer_reference: (status.obligation.offer_reference.as_ref())
                .map(ToString::to_string)
                .unwrap_or_default(),
            first_cancelled_at: status.obligation.first_cancelled_at.unwrap_or_default().0,
            instructed_legs: convert_all(status.obligation.instructed_legs),
            waiting_for: convert_all(status.waiting_for),
            allegements: convert_all(status.allegements),
            attempts: status.attempts.iter().map(|it| attempt(it, &status.key.id)).collect(),
        }
    }
}

impl TryFrom<v1::InstructionStatus> for InstructionStatus {
    type Error = Problem;

    fn try_from(status: v1::InstructionStatus) -> Result<Self, Problem> {
        let state = state(status.state(), status.problem.as_ref())?;
        let controls = Controls {
            settle_from: given_offset(status.settle_from),
            priority: status.priority().into(),
            is_held: status.hold,
            revision: status.revision,
            net_funding: status.net_funding,
            netting: status.netting,
            settle_on: optional_date("`settle_date`", &status.settle_date)?,
            until: shown_until(&status.settle_by_date)?,
        };
        Ok(Self {
            offset: Offset(status.offset),
            party: status.party.parse()?,
            key: key(&status.coordinator, &status.trade_id)?,
            state,
            legs: try_convert_all(status.legs)?,
            sides: status.sides.iter().map(|side| side.parse()).collect::<Result<_, _>>()?,
            term: term(status.expires_at, status.settle_by),
            filed_at: given_offset(status.filed_at),
            obligation: ledger::Obligation {
                earliest_deadline: given_offset(status.earliest_deadline),
                late_deadline: given_offset(status.late_deadline),
                dates: (status.due_dates.iter())
                    .map(|it| (Offset(it.since), Offset(it.settle_from)))
                    .collect(),
                disagreements: (status.disagreements.into_iter())
                    .map(|it| Ok((Offset(it.since), try_convert_all(it.obstacles)?)))
                    .collect::<Result<_, Self::Error>>()?,
                side_dates: (status.side_dates.iter())
                    .map(|it| Ok((Offset(it.since), it.party.parse()?, Offset(it.settle_from))))
                    .collect::<Result<_, Self::Error>>()?,
                unmatched_until: given_offset(status.unmatched_until),
                first_cancelled_at: given_offset(status.first_cancelled_at),
                offer_reference: status.offer_reference.parse().ok(),
                instructed_legs: try_convert_all(status.instructed_legs)?,
            },
            controls,
            is_failing: status.failing,
            waiting_for: try_convert_all(status.waiting_for)?,
            allegements: try_convert_all(status.allegements)?,
            attempts: try_convert_all(status.attempts)?,
        })
    }
}

impl From<Obstacle> for v1::Obstacle {
    fn from(obstacle: Obstacle) -> Self {
        let text = obstacle.to_string();
        let until = if let Obstacle::Date(from) = obstacle { from.0 } else { 0 };
        let account = if let Obstacle::Account(it) = &obstacle { Some(it.name()) } else { None };
        let (kind, party, instrument) = match obstacle {
            Obstacle::NotInstructed(party) => (Kind::NotInstructed, Some(party), None),
            Obstacle::InstructedOtherwise(party) => (Kind::InstructedOtherwise, Some(party), None),
            Obstacle::CancelledBy(party) => (Kind::Cancelled, Some(party), None),
            Obstacle::Frozen => (Kind::Frozen, None, None),
            Obstacle::Account(it) => (Kind::Frozen, None, Some(it.instrument)),
            Obstacle::Matured(it) => (Kind::Matured, None, Some(it)),
            Obstacle::SideCancelled => (Kind::SideCancelled, None, None),
            Obstacle::Funds(instrument) => (Kind::Funds, None, Some(instrument)),
            Obstacle::Node(party) => (Kind::Node, party, None),
            Obstacle::Side(party) => (Kind::Side, Some(party), None),
            Obstacle::NextAttempt => (Kind::NextAttempt, None, None),
            Obstacle::Others => (Kind::Others, None, None),
            Obstacle::InstrumentSuspended(it) => (Kind::Suspended, None, Some(it)),
            Obstacle::PartySuspended(party) => (Kind::Suspended, Some(party), None),
            Obstacle::NodeSuspended(party) => (Kind::NodeSuspended, Some(party), None),
            Obstacle::Date(_) => (Kind::Date, None, None),
            Obstacle::Closed => (Kind::Closed, None, None),
            Obstacle::Hold(party) => (Kind::Hold, Some(party), None),
            Obstacle::CancelRequested(party) => (Kind::CancelRequested, Some(party), None),
        };
        Self {
            kind: kind.into(),
            party: or_empty(party),
            instrument: or_empty(instrument),
            account: or_empty(account),
            text,
            until,
        }
    }
}

impl TryFrom<v1::Obstacle> for Obstacle {
    type Error = Problem;

    fn try_from(obstacle: v1::Obstacle) -> Result<Self, Problem> {
        Ok(match obstacle.kind() {
            Kind::NotInstructed => Self::NotInstructed(obstacle.party.parse()?),
            Kind::InstructedOtherwise => Self::InstructedOtherwise(obstacle.party.parse()?),
            Kind::Cancelled => Self::CancelledBy(obstacle.party.parse()?),
            Kind::Frozen => match optional(&obstacle.account)? {
                Some(name) => {
                    Self::Account(ledger::Account::named(name, obstacle.instrument.parse()?))
                }
                None => Self::Frozen,
            },
            Kind::Matured => Self::Matured(obstacle.instrument.parse()?),
            Kind::SideCancelled => Self::SideCancelled,
            Kind::Funds => Self::Funds(obstacle.instrument.parse()?),
            Kind::Node => Self::Node(optional(&obstacle.party)?),
            Kind::Side => Self::Side(obstacle.party.parse()?),
            Kind::NextAttempt => Self::NextAttempt,
            Kind::Suspended => match optional(&obstacle.party)? {
                Some(party) => Self::PartySuspended(party),
                None => Self::InstrumentSuspended(obstacle.instrument.parse()?),
            },
            Kind::NodeSuspended => Self::NodeSuspended(obstacle.party.parse()?),
            Kind::Date => Self::Date(Offset(obstacle.until)),
            Kind::Closed => Self::Closed,
            Kind::Hold => Self::Hold(obstacle.party.parse()?),
            Kind::CancelRequested => Self::CancelRequested(obstacle.party.parse()?),
            Kind::Others | Kind::Unspecified => Self::Others,
        })
    }
}

impl From<Allegement> for v1::Allegement {
    fn from(allegement: Allegement) -> Self {
        let (expires_at, settle_by) = term_fields(allegement.term);
        Self {
            offset: allegement.offset.0,
            coordinator: allegement.key.submitter.to_string(),
            trade_id: allegement.key.id.to_string(),
            from: allegement.from.to_string(),
            legs: convert_all(allegement.legs),
            expires_at,
            settle_by,
            omits_legs: allegement.omits_legs,
            names_sides: allegement.names_sides,
            withdrawn: allegement.is_withdrawn,
            settle_from: allegement.settle_from.unwrap_or_default().0,
            settle_date: or_empty(allegement.settle_on),
            settle_by_date: or_empty(allegement.until.date()),
            hold: allegement.is_held,
        }
    }
}

impl TryFrom<v1::Allegement> for Allegement {
    type Error = Problem;

    fn try_from(allegement: v1::Allegement) -> Result<Self, Problem> {
        Ok(Self {
            offset: Offset(allegement.offset),
            key: key(&allegement.coordinator, &allegement.trade_id)?,
            from: allegement.from.parse()?,
            legs: try_convert_all(allegement.legs)?,
            term: term(allegement.expires_at, allegement.settle_by)
                .ok_or_else(|| garbled("expiry"))?,
            omits_legs: allegement.omits_legs,
            names_sides: allegement.names_sides,
            is_withdrawn: allegement.withdrawn,
            settle_from: given_offset(allegement.settle_from),
            settle_on: optional_date("`settle_date`", &allegement.settle_date)?,
            until: shown_until(&allegement.settle_by_date)?,
            is_held: allegement.hold,
        })
    }
}

fn attempt(&Attempt { requested_at, outcome }: &Attempt, trade_id: &TradeId) -> v1::Attempt {
    let (status, offset, problem) = match outcome {
        None => (v1::Status::Pending, 0, None),
        Some((Outcome::Committed, at)) => (v1::Status::Committed, at.0, None),
        Some((Outcome::Aborted(code), at)) => {
            (v1::Status::Aborted, at.0, Some(Problem::of_attempt(code).into()))
        }
    };
    let (trade_id, requested_at) = (trade_id.to_string(), requested_at.0);
    v1::Attempt { trade_id, requested_at, status: status.into(), offset, problem }
}

impl TryFrom<v1::Attempt> for Attempt {
    type Error = Problem;

    fn try_from(attempt: v1::Attempt) -> Result<Self, Problem> {
        let outcome = match attempt.status() {
            v1::Status::Pending => None,
            v1::Status::Committed => Some(Outcome::Committed),
            v1::Status::Aborted => Some(Outcome::Aborted(abort_code(attempt.problem.as_ref()))),
            v1::Status::Unknown | v1::Status::Refused => return Err(garbled("outcome")),
        };
        Ok(Self {
            requested_at: Offset(attempt.requested_at),
            outcome: outcome.map(|outcome| (outcome, Offset(attempt.offset))),
        })
    }
}

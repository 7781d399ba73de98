//! Legs, what clients make of them, and their outcomes.

mod update;

use std::collections::BTreeSet;

use ledger::{
    Amount, Code, Confirmer, Coordination, InFlight, Instruction, Leg, LegKind, Offset, Posting,
    Problem, Sides, Trade, TradeKey, TradeState, TradeStatus,
};
use stream::MemberId;

pub use self::update::Update;
use self::update::status_of;
use super::{garbled, invalid, optional, or_empty, try_convert_all};
use crate::v1;

fn kind_fields(kind: LegKind) -> (v1::leg::Kind, u32) {
    match kind {
        LegKind::Transfer => (v1::leg::Kind::Transfer, 0),
        LegKind::Issue { contracts } => (v1::leg::Kind::Issue, contracts),
        LegKind::Redeem => (v1::leg::Kind::Redeem, 0),
    }
}

/// The generated `kind()` would read a kind that it does not know as a transfer.
fn parse_kind(kind: i32, contracts: u32) -> Result<LegKind, Problem> {
    match v1::leg::Kind::try_from(kind) {
        Err(_) => Err(invalid("A leg is a transfer, an issue or a redemption")),
        Ok(v1::leg::Kind::Issue) => Ok(LegKind::Issue { contracts: contracts.max(1) }),
        Ok(_) if contracts > 1 => Err(invalid("Only an issue sets `contracts`")),
        Ok(v1::leg::Kind::Transfer) => Ok(LegKind::Transfer),
        Ok(v1::leg::Kind::Redeem) => Ok(LegKind::Redeem),
    }
}

impl From<Leg> for v1::Leg {
    fn from(leg: Leg) -> Self {
        let (kind, contracts) = kind_fields(leg.kind);
        Self {
            kind: kind.into(),
            sender: leg.account_name(Posting::Debit).into(),
            receiver: leg.account_name(Posting::Credit).into(),
            instrument: leg.instrument.into(),
            amount: leg.amount.get(),
            lot: or_empty(leg.lot),
            contracts,
            memo: leg.memo.into(),
        }
    }
}

impl TryFrom<v1::Leg> for Leg {
    type Error = Problem;

    fn try_from(leg: v1::Leg) -> Result<Self, Problem> {
        let kind = parse_kind(leg.kind, leg.contracts)?;
        let (from, to) = (leg.sender.parse()?, leg.receiver.parse()?);
        let plain = Self::between(from, to, leg.instrument.parse()?, Amount::new(leg.amount)?);
        Ok(Self { kind, lot: optional(&leg.lot)?, memo: leg.memo.try_into()?, ..plain })
    }
}

pub(super) fn key(submitter: &str, id: &str) -> Result<TradeKey, Problem> {
    Ok(TradeKey { submitter: submitter.parse()?, id: id.parse()? })
}

impl TryFrom<v1::SubmitRequest> for Trade {
    type Error = Problem;

    fn try_from(request: v1::SubmitRequest) -> Result<Self, Problem> {
        let key = key(&request.submitter, &request.trade_id)?;
        let trade = Self { key, legs: try_convert_all(request.legs)? };
        trade.check().map(|()| trade)
    }
}

impl TryFrom<v1::InstructRequest> for Instruction {
    type Error = Problem;

    fn try_from(request: v1::InstructRequest) -> Result<Self, Problem> {
        let sides =
            Sides { parties: parse_sides(&request.sides)?, secret: request.sides_secret.parse()? };
        let is_named = !(request.sides.is_empty() && request.sides_secret.is_empty());
        let instruction = Self {
            party: request.party.parse()?,
            key: key(&request.coordinator, &request.trade_id)?,
            legs: try_convert_all(request.legs)?,
            sides: is_named.then_some(sides),
        };
        instruction.check().map(|()| instruction)
    }
}

impl TryFrom<v1::CoordinateRequest> for Coordination {
    type Error = Problem;

    fn try_from(request: v1::CoordinateRequest) -> Result<Self, Problem> {
        let coordination = Self {
            key: key(&request.coordinator, &request.trade_id)?,
            sides: parse_sides(&request.sides)?,
        };
        coordination.check().map(|()| coordination)
    }
}

/// Repeats count too, since the codec may have cut a longer list.
fn parse_sides(names: &[String]) -> Result<BTreeSet<ledger::Party>, Problem> {
    if names.len() > ledger::MAX_SIDES {
        return Err(Problem::new(ledger::Code::TooLarge, "A trade has at most 128 sides"));
    }
    names.iter().map(|name| name.parse()).collect()
}

impl From<TradeStatus> for v1::TradeStatus {
    fn from(TradeStatus { offset, state, in_flight }: TradeStatus) -> Self {
        let problem = state.problem().map(Into::into);
        let (status, update) = match state {
            TradeState::Unknown => (v1::Status::Unknown, None),
            TradeState::Pending => (v1::Status::Pending, None),
            TradeState::Refused | TradeState::Overloaded => (v1::Status::Refused, None),
            TradeState::Decided(update) => (status_of(update.outcome), Some(update.into())),
        };
        let in_flight = in_flight.map(|it| (*it).into());
        Self { status: status.into(), offset: offset.0, update, problem, in_flight }
    }
}

impl TryFrom<v1::TradeStatus> for TradeStatus {
    type Error = Problem;

    fn try_from(answer: v1::TradeStatus) -> Result<Self, Problem> {
        let is_overloaded =
            answer.problem.is_some_and(|it| it.code == Code::OverloadedUntilDeadline.as_str());
        let state = match (v1::Status::try_from(answer.status), answer.update) {
            (Ok(v1::Status::Unknown), None) => TradeState::Unknown,
            (Ok(v1::Status::Pending), None) => TradeState::Pending,
            (Ok(v1::Status::Refused), None) if is_overloaded => TradeState::Overloaded,
            (Ok(v1::Status::Refused), None) => TradeState::Refused,
            (Ok(status), Some(update)) => match ledger::Update::try_from(update)? {
                update if status == status_of(update.outcome) => TradeState::Decided(update),
                _ => return Err(garbled("status")),
            },
            _ => return Err(garbled("status")),
        };
        let in_flight = answer.in_flight.map(InFlight::try_from).transpose()?.map(Box::new);
        Ok(Self { offset: Offset(answer.offset), state, in_flight })
    }
}

impl From<InFlight> for v1::InFlight {
    fn from(InFlight { requested_at, deadline, queued_behind, confirmers }: InFlight) -> Self {
        let confirmers = confirmers.into_iter().map(|Confirmer { member, name, is_silent }| {
            v1::Confirmer { member: member.0.into(), name, silent: is_silent }
        });
        let (requested_at, deadline) = (requested_at.0, deadline.0);
        Self { requested_at, deadline, queued_behind, confirmers: confirmers.collect() }
    }
}

impl TryFrom<v1::InFlight> for InFlight {
    type Error = Problem;

    fn try_from(flight: v1::InFlight) -> Result<Self, Problem> {
        let confirmers = flight.confirmers.into_iter().map(|it| {
            let member = MemberId(it.member.try_into().map_err(|_| garbled("confirmer"))?);
            Ok(Confirmer { member, name: it.name, is_silent: it.silent })
        });
        Ok(Self {
            requested_at: Offset(flight.requested_at),
            deadline: Offset(flight.deadline),
            queued_behind: flight.queued_behind,
            confirmers: confirmers.collect::<Result<_, Problem>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Outcome, Update};

    use ledger::{ContractId, ContractRun};

    use super::*;

    fn leg() -> v1::Leg {
        v1::Leg {
            sender: "bank-a".into(),
            receiver: "bank-b".into(),
            instrument: "EUR".into(),
            amount: 5,
            lot: "L17@2".into(),
            memo: "a canary".into(),
            ..v1::Leg::default()
        }
    }

    #[test]
    fn every_state_of_a_trade_survives_the_trip() {
        let leg = Leg::try_from(leg()).unwrap();
        let run = ContractRun {
            owner: leg.account_name(Posting::Debit),
            instrument: leg.instrument.clone(),
            first: ContractId { offset: Offset(3), leg: 64, serial: 1 },
            last: ContractId { offset: Offset(4), leg: 2, serial: 0 },
            count: 2,
            amount: 5,
            lot: leg.lot.clone(),
        };
        let decided = |outcome, kind| {
            TradeState::Decided(Update {
                offset: Offset(8),
                requested_at: Offset(7),
                submitter: leg.sender.clone(),
                trade_id: "t1".parse().unwrap(),
                outcome,
                legs: vec![Leg { kind, ..leg.clone() }],
                consumed: vec![run.clone()],
                created: vec![ContractRun { lot: None, ..run.clone() }],
                is_pruned: kind == LegKind::Redeem,
            })
        };
        for state in [
            TradeState::Unknown,
            TradeState::Pending,
            TradeState::Refused,
            TradeState::Overloaded,
            decided(Outcome::Committed, LegKind::Issue { contracts: 4 }),
            decided(Outcome::Committed, LegKind::Redeem),
            decided(Outcome::Aborted(Code::NoMandate), LegKind::Transfer),
        ] {
            let status = TradeStatus { offset: Offset(9), state, in_flight: None };
            assert_eq!(v1::TradeStatus::from(status.clone()).try_into(), Ok(status));
        }
    }

    #[test]
    fn a_bad_leg_gets_its_code_and_is_never_echoed() {
        let canary = || "a canary".to_owned();
        for (bad, code) in [
            (v1::Leg { kind: 9, ..leg() }, Code::InvalidRequest),
            (v1::Leg { contracts: 2, ..leg() }, Code::InvalidRequest),
            (v1::Leg { amount: 0, ..leg() }, Code::InvalidAmount),
            (v1::Leg { amount: 1 << 63, ..leg() }, Code::InvalidAmount),
            (v1::Leg { sender: canary(), ..leg() }, Code::InvalidName),
            (v1::Leg { instrument: canary(), ..leg() }, Code::InvalidName),
            (v1::Leg { lot: canary(), ..leg() }, Code::InvalidName),
            (v1::Leg { memo: canary().repeat(1000), ..leg() }, Code::TooLarge),
        ] {
            let problem = Leg::try_from(bad).unwrap_err();
            assert_eq!(problem.code, code);
            assert!(!problem.message.contains("canary"));
        }
    }
}

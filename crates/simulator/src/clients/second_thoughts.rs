//! A back office that changes its mind, or outlasts its counterparty, and what its node must tell it.

use ledger::{
    Code, Instruction, InstructionState, InstructionStatus, Party, Problem, Term, TradeKey,
};
use participant::{CallError, LedgerSnapshot, TradeCommand};

use crate::dice::{micros, millis};
use crate::environment::{Checked, Environment, require};
use crate::nodes::ParticipantNode;
use crate::tally::Group;

/// The node has just said that what `make` hands in with `term` is in the log, and open.
pub fn try_another_time(
    env: &mut Environment,
    node: &ParticipantNode,
    (party, key): (&Party, &TradeKey),
    term: Term,
    make: impl FnOnce(&LedgerSnapshot, Term) -> Result<TradeCommand, CallError>,
) -> Checked {
    // A trade that came first is pending too, and then nothing has been filed.
    if !node
        .ask(|snapshot| snapshot.instruction(party, key, &|_| false))?
        .is_ok_and(|it| it.term.is_some())
    {
        return Ok(());
    }
    // An earlier time could be the one that the party gave in its other role, which is no change.
    let later = term.end().plus(env.dice.span(micros(1), millis(5_000)));
    let end = env.dice.pick(&[later, ledger::Offset(1)]);
    let other = if term.retries() { Term::SettleBy(end) } else { Term::Once(end) };
    let problem = problem_of(env, node, |snapshot| make(snapshot, other))?;
    let standing = problem.as_ref().and_then(|it| it.standing_deadline);
    require!(
        standing.is_some_and(|it| term.end() <= it.at),
        "{other:?} after {term:?} met {problem:?}"
    );
    env.tally.count(Group::Instructions, "repeated with another time");
    Ok(())
}

/// The node has just answered a cancellation with `status`.
pub fn try_other_terms(
    env: &mut Environment,
    node: &ParticipantNode,
    status: &InstructionStatus,
) -> Checked {
    if status.state != InstructionState::Cancelled || status.legs.is_empty() {
        return Ok(());
    }
    let (party, key, legs) = (status.party.clone(), status.key.clone(), status.legs[..1].to_vec());
    let end = status.offset.plus(millis(1_000));
    let term = env.dice.pick(&[Term::Once(end), Term::SettleBy(end)]);
    let side = Instruction { party, key, legs, sides: None };
    let code = problem_of(env, node, |snapshot| snapshot.instruct(side, term))?.map(|it| it.code);
    require!(code == Some(Code::Cancelled), "other terms met {code:?} after {status:?}");
    env.tally.count(Group::Instructions, "corrected after a cancellation");
    Ok(())
}

/// Whether `open` still waits for `ended`, although the two name each other and the time of that one is over.
pub fn waits_in_vain(open: &InstructionStatus, ended: &InstructionStatus) -> bool {
    let names = |one: &InstructionStatus, other: &InstructionStatus| match one.legs.is_empty() {
        true => one.sides.contains(&other.party),
        false => {
            other.party == one.key.submitter
                || one.legs.iter().any(|leg| leg.has_side(&other.party))
        }
    };
    matches!(ended.state, InstructionState::Expired | InstructionState::OVERLOADED)
        && !open.state.is_final()
        && names(open, ended)
        && names(ended, open)
}

/// Nothing is sent, whatever the answer.
fn problem_of(
    env: &mut Environment,
    node: &ParticipantNode,
    make: impl FnOnce(&LedgerSnapshot) -> Result<TradeCommand, CallError>,
) -> Checked<Option<Problem>> {
    Ok(node.ask(|snapshot| snapshot.advance(&mut make(snapshot)?, &mut env.dice.0))?.err())
}

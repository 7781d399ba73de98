//! A coordination without a settle-by time is in the log before anybody is told that it is pending.
//!
//! In the trade `c/t`, `a` pays `b` and `c` coordinates. Each call is made from the log alone, as a twin's is.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, party, trade};
use ledger::InstructionState::{Cancelled, Expired, Mismatched};
use ledger::{Code, Coordination, Instruction, Outcome, Problem, Term, TradeState};
use participant::{PendingCommand, Poll, SubmitCommand};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const BOTH: &[&str] = &["a", "b"];

type Call = PendingCommand<SubmitCommand>;

fn funded() -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    stage
}

fn pass(stage: &mut Stage, span: Duration) {
    (0..span.as_millis() / 100).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
}

fn within(stage: &Stage, span: Duration) -> Term {
    Term::Once(stage.now().plus(span))
}

fn instruct(stage: &mut Stage, sides: &[&str]) {
    for side in sides {
        stage.instruct(side, trade("c/t", "a pays b 10 EUR")).unwrap();
    }
}

fn command(stage: &Stage, sides: &[&str], term: Term, waits: bool) -> SubmitCommand {
    let it = Coordination { key: key("c/t"), sides: sides.iter().copied().map(party).collect() };
    SubmitCommand::new(stage.ask(&party("c"), |at| at.coordinate(it, term)).unwrap(), waits)
}

fn call(stage: &Stage, sides: &[&str], term: Term, waits: bool) -> Call {
    PendingCommand::new(command(stage, sides, term, waits), Duration::ZERO)
}

fn poll(stage: &mut Stage, call: &mut Call) -> Result<Option<TradeState>, Problem> {
    let polled = stage.poll_at(member("c"), call, Duration::ZERO)?;
    stage.pass_to(stage.now());
    Ok(if let Poll::Ready(status) = polled { Some(status.state) } else { None })
}

/// The answer to a call that does not wait, which then leaves nothing behind at its replica.
fn coordinate(stage: &mut Stage, sides: &[&str], term: Term) -> Result<TradeState, Problem> {
    let mut call = call(stage, sides, term, false);
    let first = poll(stage, &mut call)?;
    Ok(first.map_or_else(|| poll(stage, &mut call), |it| Ok(Some(it)))?.unwrap())
}

#[test]
fn a_replica_that_has_only_the_log_sees_a_pending_coordination_through() {
    let mut stage = funded();
    let term = within(&stage, HOUR);
    assert_eq!(coordinate(&mut stage, BOTH, term), Ok(TradeState::Pending));
    stage.restart("c", Default::default());
    assert_eq!(stage.state("c", "c/t"), Ok(TradeState::Pending));
    instruct(&mut stage, BOTH);
    assert_eq!(stage.outcome("c", "c/t"), Some(Outcome::Committed));
    assert!(matches!(coordinate(&mut stage, BOTH, term), Ok(TradeState::Decided(_))));
}

#[test]
fn no_call_is_answered_before_the_log_has_it() {
    let mut stage = funded();
    stage.delay("c");
    let mut call = call(&stage, BOTH, within(&stage, HOUR), false);
    for _ in 0..3 {
        assert_eq!(poll(&mut stage, &mut call), Ok(None));
    }
    stage.let_through("c");
    stage.pass_to(stage.now());
    assert_eq!(poll(&mut stage, &mut call), Ok(Some(TradeState::Pending)));
}

#[test]
fn one_whose_sides_are_there_costs_no_notice_and_one_that_waits_costs_one() {
    let [direct, logged] = [true, false].map(|sides_come_first| {
        let mut stage = funded();
        let before = stage.log.len();
        instruct(&mut stage, if sides_come_first { BOTH } else { &[] });
        stage.coordinate("c/t", BOTH).unwrap();
        instruct(&mut stage, if sides_come_first { &[] } else { BOTH });
        assert_eq!(stage.outcome("b", "c/t"), Some(Outcome::Committed));
        stage.log.len() - before
    });
    assert_eq!(logged, direct + 1);
}

#[test]
fn a_repeat_that_hangs_up_lets_in_no_other_time() {
    let mut stage = funded();
    let (standing, now) = (within(&stage, HOUR), stage.now());
    coordinate(&mut stage, BOTH, standing).unwrap();
    let mut repeat = call(&stage, BOTH, standing, true);
    assert_eq!(poll(&mut stage, &mut repeat), Ok(None));
    drop(repeat);
    pass(&mut stage, 3 * SECOND);
    for other in [now, now.plus(5 * SECOND), now.plus(2 * HOUR)] {
        let problem = coordinate(&mut stage, BOTH, Term::Once(other)).unwrap_err();
        assert_eq!(problem.standing_deadline.map(|it| it.at), Some(standing.end()), "{problem}");
        let (term, legs) = (Term::SettleBy(other), legs("c pays b 1 EUR"));
        let own = Instruction { party: party("c"), key: key("c/t"), legs, sides: None };
        for answer in [coordinate(&mut stage, BOTH, term), stage.instruct_until(own, term)] {
            assert_eq!(answer.unwrap_err().code, Code::IdConflict);
        }
    }
    instruct(&mut stage, BOTH);
    assert_eq!(stage.balance("b", "EUR", "mint"), 10);
}

#[test]
fn of_two_expiries_that_twins_take_at_once_the_first_in_the_log_stands() {
    let mut stage = funded();
    let mut calls = [10, 20].map(|it| call(&stage, BOTH, within(&stage, it * SECOND), false));
    stage.pause("c");
    calls.iter_mut().for_each(|it| assert_eq!(poll(&mut stage, it), Ok(None)));
    stage.wake("c");
    let answers = calls.map(|mut it| poll(&mut stage, &mut it).map_err(|it| it.code));
    assert_eq!(answers, [Ok(Some(TradeState::Pending)), Err(Code::IdConflict)]);
}

#[test]
fn one_that_was_refused_never_commits_although_a_twins_call_had_a_later_expiry() {
    let mut stage = funded();
    let mut paused = call(&stage, BOTH, within(&stage, HOUR), true);
    let mut nearer = call(&stage, BOTH, within(&stage, SECOND), true);
    poll(&mut stage, &mut nearer).unwrap();
    pass(&mut stage, 2 * SECOND);
    assert_eq!(poll(&mut stage, &mut nearer), Ok(Some(TradeState::Refused)));
    instruct(&mut stage, BOTH);
    assert_eq!(poll(&mut stage, &mut paused), Ok(Some(TradeState::Refused)));
    pass(&mut stage, 3 * SECOND);
    assert_eq!(["a", "b"].map(|it| stage.instruction(it, "c/t").unwrap().state), [Expired; 2]);
}

#[test]
fn a_repeat_without_a_time_takes_that_of_the_coordination_which_stands() {
    for seconds in [5, 60] {
        let mut stage = funded();
        let term = within(&stage, seconds * SECOND);
        coordinate(&mut stage, BOTH, term).unwrap();
        let repeat = command(&stage, BOTH, within(&stage, 30 * SECOND), true).with_default_expiry();
        let mut repeat = PendingCommand::new(repeat, Duration::ZERO);
        pass(&mut stage, (seconds - 1) * SECOND);
        assert_eq!(poll(&mut stage, &mut repeat), Ok(None));
        pass(&mut stage, 2 * SECOND);
        assert_eq!(poll(&mut stage, &mut repeat), Ok(Some(TradeState::Refused)));
    }
}

#[test]
fn a_silent_side_turns_a_coordination_away_only_before_it_is_logged() {
    let mut stage = funded();
    let term = within(&stage, HOUR);
    stage.silence("b", true);
    let mut first = call(&stage, BOTH, term, true);
    let answer = (0..5).find_map(|age| stage.poll_at(member("c"), &mut first, age * SECOND).err());
    assert_eq!(answer.unwrap().code, Code::NodeSilent);
    assert_eq!(stage.state("c", "c/t"), Ok(TradeState::Unknown));

    stage.silence("b", false);
    coordinate(&mut stage, BOTH, term).unwrap();
    stage.silence("b", true);
    assert_eq!(coordinate(&mut stage, BOTH, term), Ok(TradeState::Pending));
    stage.silence("b", false);
    instruct(&mut stage, BOTH);
    assert_eq!(stage.balance("b", "EUR", "mint"), 10);
}

#[test]
fn one_that_has_forgotten_a_side_fails_and_can_be_corrected_with_a_fresh_expiry() {
    for is_late in [false, true] {
        let mut stage = funded();
        let mut slip = call(&stage, &["a"], within(&stage, 2 * SECOND), true);
        poll(&mut stage, &mut slip).unwrap();
        instruct(&mut stage, if is_late { &["a"] } else { BOTH });
        assert_eq!(poll(&mut stage, &mut slip).unwrap_err().code, Code::InstructionMismatch);
        assert_eq!(stage.instruction("c", "c/t").unwrap().state, Mismatched);
        let fresh = within(&stage, HOUR);
        coordinate(&mut stage, BOTH, fresh).unwrap();
        pass(&mut stage, 4 * SECOND);
        instruct(&mut stage, if is_late { &["b"] } else { &[] });
        assert_eq!(stage.balance("b", "EUR", "mint"), 10);
    }
}

#[test]
fn it_fails_at_once_whatever_its_sides_have_said() {
    let mut stage = funded();
    stage.coordinate("c/t", BOTH).unwrap();
    instruct(&mut stage, &["a"]);
    stage.cancel("a", "c/t").unwrap();
    instruct(&mut stage, &["b"]);
    assert_eq!(stage.outcome("c", "c/t"), Some(Outcome::Aborted(Code::InstructionMismatch)));
}

#[test]
fn it_can_be_cancelled() {
    let mut stage = funded();
    let term = within(&stage, HOUR);
    coordinate(&mut stage, BOTH, term).unwrap();
    assert!(stage.cancel("c", "c/t").unwrap());
    instruct(&mut stage, BOTH);
    pass(&mut stage, SECOND);
    assert_eq!(stage.instruction("c", "c/t").unwrap().state, Cancelled);
    assert_eq!(coordinate(&mut stage, BOTH, term).unwrap_err().code, Code::Cancelled);
    assert_eq!(stage.balance("b", "EUR", "mint"), 0);
}

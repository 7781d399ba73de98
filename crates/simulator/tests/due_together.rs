//! Many instructions that fall due at one instant.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, party};
use ledger::InstructionState::{self, Pending, Settled, Unmatched};
use ledger::{Controls, Instruction, Offset, Term};
use stream::{MemberId, Submission};

const HOUR: Duration = Duration::from_secs(3600);
const PERIOD: Duration = Duration::from_millis(50);

fn name(number: usize) -> String {
    format!("c/t{number:04}")
}

/// `a` is to pay `b` 10 EUR.
fn instruct(stage: &mut Stage, side: &str, name: &str, settle_from: Option<Offset>) {
    let legs = legs("a pays b 10 EUR");
    let side = Instruction { party: party(side), key: key(name), legs, sides: None };
    let controls = Controls { settle_from, ..Controls::default() };
    stage.instruct_with(side, Term::SettleBy(stage.now().plus(HOUR)), controls).unwrap();
}

fn pass(stage: &mut Stage, periods: u32) {
    (0..periods).for_each(|_| stage.pass_to(stage.now().plus(PERIOD)));
}

fn state(stage: &Stage, name: &str) -> InstructionState {
    stage.instruction("a", name).unwrap().state
}

/// `a` has these funds for 300 payments, and none of `b`'s releases reaches the log. It returns how many
/// `a` has made 200 ms after the date, when no turn has yet run out of patience.
fn released_ahead_of_the_other_side(funds: &str) -> (Stage, usize) {
    let mut stage = Stage::default();
    stage.fund("a", funds);
    let date = stage.now().plus(HOUR / 2);
    for name in (0..300).map(name) {
        ["a", "b"].into_iter().for_each(|side| instruct(&mut stage, side, &name, Some(date)));
        stage.coordinate_within(Some(HOUR), &name, &["a", "b"]).unwrap();
    }
    pass(&mut stage, 20);
    stage.pass_to(date.minus(PERIOD));
    stage.delay("b");
    let before = stage.log.len();
    pass(&mut stage, 5);
    let released = stage.log[before..].iter().filter(|it| it.sender == member("a")).count();
    (stage, released)
}

#[test]
fn a_side_releases_at_the_pace_of_the_log_while_the_others_await_their_turns() {
    let (mut stage, released) = released_ahead_of_the_other_side("3000 EUR");
    assert_eq!(released, 300);
    stage.let_through("b");
    pass(&mut stage, 2);
    assert_eq!(stage.balance("b", "EUR", "mint"), 3000);
}

#[test]
fn a_release_keeps_its_funds_from_those_behind_it() {
    let (mut stage, released) = released_ahead_of_the_other_side("1000 EUR");
    assert_eq!(released, 100);
    stage.let_through("b");
    pass(&mut stage, 2);
    let settled = (0..300).filter(|it| state(&stage, &name(*it)) == Settled);
    assert_eq!(Vec::from_iter(settled), Vec::from_iter(0..100));
}

/// The busy node is one that neither trade needs.
#[test]
fn in_a_burst_one_is_matched_before_its_date_and_one_that_is_due_waits_to_be_alleged() {
    let mut stage = Stage::default();
    stage.keep_busy(&["registrar"]);
    let date = stage.now().plus(HOUR / 2);
    for side in ["a", "b"] {
        instruct(&mut stage, side, "c/dated", Some(date));
        instruct(&mut stage, side, "c/due", None);
    }
    pass(&mut stage, 20);
    assert_eq!(["c/dated", "c/due"].map(|it| state(&stage, it)), [Pending, Unmatched]);
}

/// `b` has no date, and so has released before.
#[test]
fn a_coordinator_that_is_the_last_side_makes_its_attempts_with_no_release_and_only_those_it_can_pay()
 {
    let mut stage = Stage::default();
    stage.fund("a", "20 EUR");
    let (date, names) = (stage.now().plus(HOUR / 2), ["a/first", "a/second", "a/third"]);
    for name in names {
        instruct(&mut stage, "a", name, Some(date));
        instruct(&mut stage, "b", name, None);
        stage.coordinate_within(Some(HOUR), name, &["a", "b"]).unwrap();
    }
    pass(&mut stage, 20);
    stage.pass_to(date.minus(PERIOD));
    let before = stage.log.len();
    pass(&mut stage, 20);
    let sent = stage.log[before..].iter().filter(|it| it.sender == member("a"));
    let is_for_mediator = |it: &Submission| it.parts.iter().any(|it| it.0 == MemberId::MEDIATOR);
    assert!(sent.map(|it| &it.submission).all(is_for_mediator));
    assert_eq!(names.map(|it| state(&stage, it)), [Settled, Settled, Pending]);
    assert_eq!(stage.instruction("a", "a/third").unwrap().attempts.len(), 0);
}

//! A central counterparty that coordinates its own deliveries, each of which waits for a receipt.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use commit::Message;
use commit::codec::decode;
use harbourline_simulator::stage::{Stage, member, trade};
use ledger::{InstructionState, Outcome};

const LEGS: &str = "c pays b 5 BOND, b pays c 60 EUR";
const MINUTE: Option<Duration> = Some(Duration::from_secs(60));

/// `b` has released these legs, and `c` lacks the bonds.
fn waiting(legs_of_b: &str) -> Stage {
    let mut stage = Stage::default();
    stage.fund("b", "100 EUR");
    stage.fund("c", "1 BOND");
    stage.instruct_within(MINUTE, "b", trade("c/t1", legs_of_b)).unwrap();
    stage.instruct_within(MINUTE, "c", trade("c/t1", LEGS)).unwrap();
    stage.coordinate_within(MINUTE, "c/t1", &["b", "c"]).unwrap();
    stage
}

/// Returns how many notices and how many requests the receipt has made `c`'s node send.
fn receive(stage: &mut Stage) -> (usize, usize) {
    let before = stage.log.len();
    stage.submit(&trade("registrar/receipt", "registrar issues c 9 BOND")).unwrap();
    let sent = stage.log[before..].iter().filter(|it| it.sender == member("c"));
    let sent = sent.map(|it| decode(&it.submission.common).unwrap());
    let notices = sent.clone().filter(|it| matches!(it, Message::Notice));
    (notices.count(), sent.filter(|it| matches!(it, Message::Request)).count())
}

fn assert_settles_once(mut stage: Stage) {
    (0..30).for_each(|_| stage.pass_to(stage.now().plus(Duration::from_millis(500))));
    assert_eq!(stage.outcome("b", "c/t1"), Some(Outcome::Committed));
    assert_eq!([stage.balance("b", "BOND", "b"), stage.balance("c", "EUR", "c")], [5, 60]);
}

#[test]
fn a_delivery_goes_out_in_the_round_after_its_receipt() {
    let mut stage = waiting(LEGS);
    assert_eq!(receive(&mut stage), (0, 1));
    assert_settles_once(stage);
}

#[test]
fn a_delivery_that_needs_a_silent_node_is_released_and_waits_for_it() {
    let mut stage = waiting(LEGS);
    stage.silence("mint", true);
    assert_eq!(receive(&mut stage), (1, 0));
    stage.silence("mint", false);
    assert_settles_once(stage);
}

#[test]
fn a_delivery_whose_request_was_lost_is_sent_again() {
    let mut stage = waiting(LEGS);
    stage.keep_back("c", "mint");
    assert_eq!(receive(&mut stage), (0, 0));
    assert_settles_once(stage.fork());
    stage.pass_to(stage.now().plus(Duration::from_secs(11)));
    stage.let_through("c");
    assert_settles_once(stage);
}

#[test]
fn a_delivery_whose_sides_do_not_fit_is_shown_as_mismatched_and_never_tried() {
    let mut stage = waiting("b pays c 60 EUR");
    assert_eq!(receive(&mut stage), (1, 0));
    assert_eq!(stage.instruction("c", "c/t1").unwrap().state, InstructionState::Mismatched);
}

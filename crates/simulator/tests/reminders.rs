//! What a node owes another goes out as fast as that has room, once, and only in a trickle while it is silent.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, member, party, trade};
use ledger::{Obstacle, Offset};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const SECOND: Duration = Duration::from_secs(1);
const COUNT: usize = 300;

fn pass(stage: &mut Stage, span: Duration) {
    let end = stage.now().plus(span);
    while stage.now() < end {
        stage.pass_to(stage.now().plus(SECOND / 50));
    }
}

fn names() -> impl Iterator<Item = String> {
    (0..COUNT).map(|it| format!("b/{it:03}"))
}

/// How many messages of `from` the log has for `to`, after that offset.
fn sent(stage: &Stage, (from, to): (&str, &str), after: Offset) -> usize {
    let own = stage.log.iter().filter(|it| it.sender == member(from) && after < it.timestamp);
    own.filter(|it| it.submission.parts.iter().any(|part| part.0 == member(to))).count()
}

/// `a` has cancelled them all, and `b` has had no room for that.
fn cancelled() -> Stage {
    let mut stage = Stage::default();
    for name in names() {
        stage.instruct_within(Some(3600 * SECOND), "a", trade(&name, "b pays a 1 EUR")).unwrap();
    }
    let last = trade(&names().last().unwrap(), "b pays a 1 EUR");
    stage.instruct_within(Some(3600 * SECOND), "b", last).unwrap();
    pass(&mut stage, SECOND);
    stage.have_no_room_for(&["b"]);
    names().for_each(|name| assert!(stage.cancel("a", &name).unwrap()));
    stage
}

#[test]
fn a_cancellation_does_not_wait_long_behind_many_others() {
    let mut stage = cancelled();
    stage.have_no_room_for(&[]);
    // The first round after a second finds the room.
    stage.pass_to(stage.now().plus(2 * SECOND));
    pass(&mut stage, SECOND / 5);
    let waiting_for = stage.instruction("b", &names().last().unwrap()).unwrap().waiting_for;
    assert!(waiting_for.contains(&Obstacle::CancelledBy(party("a"))), "{waiting_for:?}");
}

#[test]
fn nor_does_an_issuers_setting() {
    let mut stage = Stage::default();
    stage.have_no_room_for(&["a"]);
    for number in 0..COUNT {
        stage.set_account(&format!("registrar freezes a/c{number} in BOND")).unwrap();
    }
    stage.have_no_room_for(&[]);
    let before = stage.now();
    stage.pass_to(before.plus(2 * SECOND));
    pass(&mut stage, SECOND / 5);
    assert_eq!(sent(&stage, ("registrar", "a"), before), COUNT);
}

#[test]
fn expiries_for_a_silent_member_trickle_out() {
    let mut stage = Stage::default();
    for name in names() {
        stage.instruct_within(Some(SECOND / 4), "a", trade(&name, "a pays b 1 EUR")).unwrap();
    }
    stage.pause("b");
    stage.silence("b", true);
    let before = stage.now();
    pass(&mut stage, SECOND);
    assert!((100..200).contains(&sent(&stage, ("a", "b"), before)));
    pass(&mut stage, 3 * SECOND);
    assert_eq!(sent(&stage, ("a", "b"), before), COUNT);
}

#[test]
fn what_is_on_its_way_is_not_sent_again_in_the_next_round() {
    let mut stage = cancelled();
    stage.pass_to(stage.now().plus(2 * SECOND));
    // Any change of the registry brings another round, which the test takes by hand.
    stage.govern(&seal::Change::DecisionTimeout(3 * SECOND)).unwrap();
    stage.pause("a");
    stage.pass_to(stage.now().plus(SECOND / 10));
    let (now, core) = (stage.now(), stage.core_mut("a"));
    let through = stream::Position { offset: now, ..Default::default() };
    core.on_batch(&stream::Batch { deliveries: Vec::new(), through }, &|_, _| Ok(Vec::new()))
        .unwrap();
    let mut copies = 0;
    core.follow_up(&mut ChaCha8Rng::seed_from_u64(0), |it, _| {
        copies += usize::from(it.parts.iter().any(|part| part.0 == member("b")));
        Ok(())
    })
    .unwrap();
    assert_eq!(copies, 0);
}

//! A hostile coordinator that has every parcel, and makes its attempt when the controls forbid it.

use std::time::Duration;

use commit::{Ballot, Reason};
use harbourline_simulator::stage::{key, legs, party};
use ledger::{Amendment, Controls, Instruction, Offset, Priority, Term};

use crate::Scene;
use crate::instructions::{assemble, contributions};

const PAYMENT: &str = "a pays b 10 EUR";
const POSTPONED: Ballot = Ballot::Reject(Reason::Postponed);
const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(86_400);

fn instruct(scene: &mut Scene, side: &str, name: &str, text: &str, controls: Controls) {
    let side = Instruction { party: party(side), key: key(name), legs: legs(text), sides: None };
    let term = Term::SettleBy(scene.stage.now().plus(DAY));
    scene.stage.instruct_with(side, term, controls).unwrap();
}

/// The receiver sends nothing, so the coordinator needs only the latest release of `a`.
fn attempt(scene: &mut Scene, name: &str) -> Offset {
    let mut payer =
        contributions(scene, name).into_iter().rfind(|it| it.party == party("a")).unwrap();
    payer.receives = 1;
    assemble(scene, name, &[payer])
}

fn wait(scene: &mut Scene) {
    scene.stage.pass_to(scene.stage.now().plus(SECOND));
}

#[test]
fn a_side_that_has_released_nothing_still_votes_down_an_attempt_before_its_date() {
    let mut scene = Scene::new();
    let date = scene.stage.now().plus(DAY / 2);
    instruct(&mut scene, "a", "mallory/t", PAYMENT, Controls::default());
    instruct(
        &mut scene,
        "b",
        "mallory/t",
        PAYMENT,
        Controls { settle_from: Some(date), ..Controls::default() },
    );
    scene.stage.pass_to(date.minus(SECOND));
    scene.stage.pass_to(Offset(date.0 - 2));
    let at = attempt(&mut scene, "mallory/t");
    assert_eq!((at.0 + 1, scene.ballot("b", at)), (date.0, POSTPONED));
    wait(&mut scene);
    attempt(&mut scene, "mallory/t");
    assert_eq!(scene.stage.balance("b", "EUR", "mint"), 10);
}

#[test]
fn a_hold_stops_an_attempt_whose_release_is_already_out() {
    for holder in ["a", "b"] {
        let mut scene = Scene::new();
        for side in ["a", "b"] {
            instruct(&mut scene, side, "mallory/t", PAYMENT, Controls::default());
        }
        scene.stage.have_no_room_for(&["mallory"]);
        let hold = Amendment { hold: Some(true), ..Amendment::default() };
        assert!(scene.stage.amend(holder, "mallory/t", hold).unwrap());
        scene.stage.have_no_room_for(&[]);
        let at = attempt(&mut scene, "mallory/t");
        assert_eq!(scene.ballot(holder, at), POSTPONED);
        scene.assert_unharmed();
    }
}

fn with_an_earlier_deadline() -> Scene {
    let mut scene = Scene::new();
    for side in ["a", "b"] {
        instruct(&mut scene, side, "mallory/t", PAYMENT, Controls::default());
    }
    let settle_by = Some(scene.stage.now().plus(SECOND / 2));
    assert!(
        scene
            .stage
            .amend("a", "mallory/t", Amendment { settle_by, ..Amendment::default() })
            .unwrap()
    );
    scene
}

fn attempt_after_an_earlier_deadline() -> (Scene, Offset) {
    let mut scene = with_an_earlier_deadline();
    wait(&mut scene);
    let at = attempt(&mut scene, "mallory/t");
    (scene, at)
}

#[test]
fn a_release_with_the_old_expiry_is_of_no_use_after_an_earlier_deadline() {
    let (scene, at) = attempt_after_an_earlier_deadline();
    assert_eq!(scene.ballot("a", at), Ballot::Reject(Reason::InstructionMismatch));
    scene.assert_unharmed();
}

#[test]
fn nor_does_the_issuer_reserve_funds_for_it() {
    let (scene, at) = attempt_after_an_earlier_deadline();
    assert!(matches!(scene.ballot("mint", at), Ballot::Reject(_)));
}

#[test]
fn nor_does_it_while_the_sides_node_is_away() {
    let mut scene = with_an_earlier_deadline();
    scene.stage.pause("a");
    wait(&mut scene);
    let at = attempt(&mut scene, "mallory/t");
    assert!(!matches!(scene.ballot("mint", at), Ballot::Approve { .. }));
}

#[test]
fn nor_after_a_cancellation_whose_deadline_has_passed() {
    let mut scene = with_an_earlier_deadline();
    assert!(scene.stage.cancel("a", "mallory/t").unwrap());
    wait(&mut scene);
    let at = attempt(&mut scene, "mallory/t");
    assert!(matches!(scene.ballot("mint", at), Ballot::Reject(_)));
}

#[test]
fn an_issuer_that_was_told_of_an_earlier_deadline_is_told_of_a_later_one() {
    let mut scene = with_an_earlier_deadline();
    let later = Amendment { settle_by: Some(Offset::MAX), ..Amendment::default() };
    assert!(scene.stage.amend("a", "mallory/t", later).unwrap());
    wait(&mut scene);
    let at = attempt(&mut scene, "mallory/t");
    assert!(matches!(scene.ballot("mint", at), Ballot::Approve { .. }));
}

/// The margin call leaves 15 EUR. One payment fits, and the second does not while the first is undecided.
#[test]
fn releases_that_are_already_out_take_nothing_that_a_high_priority_needs() {
    let mut scene = Scene::new();
    let high = Controls { priority: Priority::High, ..Controls::default() };
    for side in ["a", "b"] {
        instruct(&mut scene, side, "mallory/t1", PAYMENT, Controls::default());
        instruct(&mut scene, side, "mallory/t2", PAYMENT, Controls::default());
        instruct(&mut scene, side, "c/margin", "a pays b 85 EUR", high);
    }
    wait(&mut scene);
    scene.stage.pause("mediator");
    let [first, second] = ["mallory/t1", "mallory/t2"].map(|name| attempt(&mut scene, name));
    assert!(matches!(scene.ballot("a", first), Ballot::Approve { .. }));
    assert_eq!(scene.ballot("a", second), POSTPONED);
}

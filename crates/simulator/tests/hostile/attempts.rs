//! A hostile coordinator of an instruction that has a settle-by time, or has been cancelled.

use std::time::Duration;

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{member, trade};
use ledger::{Code, InstructionState, MAX_ATTEMPTS, Outcome};

use crate::Scene;
use crate::instructions::{assemble, ballots, contributions};

const PAYMENT: &str = "a pays b 10 EUR";
const MISMATCH: Ballot = Ballot::Reject(Reason::InstructionMismatch);
const DAY: Duration = Duration::from_secs(86_400);

fn instructed(mut scene: Scene, within: Option<Duration>) -> Scene {
    for side in ["a", "b"] {
        scene.stage.instruct_within(within, side, trade("mallory/t1", PAYMENT)).unwrap();
    }
    scene
}

fn state(scene: &Scene, party: &str) -> InstructionState {
    scene.stage.instruction(party, "mallory/t1").unwrap().state
}

#[test]
fn one_attempts_parcels_serve_no_other_and_none_follows_a_commit() {
    let mut scene = instructed(Scene::new(), Some(DAY));
    let first = contributions(&scene, "mallory/t1~1");
    for other in ["mallory/t1", "mallory/t1~2"] {
        let at = assemble(&mut scene, other, &first);
        assert_eq!(ballots(&scene, at), [Ballot::Reject(Reason::Malformed); 2]);
    }
    assemble(&mut scene, "mallory/t1~1", &first);
    scene.stage.pass_to(scene.stage.now().plus(DAY / 2));
    assert!(contributions(&scene, "mallory/t1~2").is_empty());
    assert_eq!(state(&scene, "a"), InstructionState::Settled);
    assert_eq!(scene.stage.balance("a", "EUR", "mint"), 90);
}

/// The issuer's node has no instruction to look up, so it must have been told.
#[test]
fn the_parcels_of_a_cancelled_instruction_neither_freeze_nor_probe() {
    for (within, name) in [(None, "mallory/t1"), (Some(DAY), "mallory/t1~1")] {
        let mut scene = instructed(Scene::new(), within);
        let sides = contributions(&scene, name);
        assert_eq!(scene.stage.cancel("a", "mallory/t1"), Ok(true));
        scene.stage.restart("mint", scene.stage.disk("mint"));
        let at = assemble(&mut scene, name, &sides);
        assert_eq!(ballots(&scene, at), [MISMATCH; 2]);
        assert_eq!(
            scene
                .stage
                .instruction("mint", "mallory/t1")
                .ok()
                .map(|it| it.allegements)
                .unwrap_or_default(),
            []
        );
        scene.assert_unharmed();
    }
}

#[test]
fn other_terms_under_the_id_do_not_pass_for_a_settlement() {
    for (within, name, shown) in [
        (None, "mallory/t1", InstructionState::Failed(Code::IdConflict)),
        (Some(DAY), "mallory/t1~1", InstructionState::Pending),
    ] {
        let mut scene = instructed(Scene::where_a_trusts_mallory(), within);
        scene.attack(Attack::AsItIs, name, "mallory issues a 1 JUNK");
        assert_eq!(scene.stage.outcome("a", name), Some(Outcome::Committed));
        assert_eq!(state(&scene, "a"), shown);
    }
}

#[test]
fn attempts_that_keep_aborting_slow_down_and_end() {
    let mut scene = instructed(Scene::new(), Some(DAY));
    scene.stage.pause("mediator");
    let (began, mut attempts) = (scene.stage.now(), 0);
    while state(&scene, "a") != InstructionState::Failed(Code::TimedOut) {
        let name = format!("mallory/t1~{}", (attempts + 1).min(MAX_ATTEMPTS));
        let sides = contributions(&scene, &name);
        if sides.len() == 2 && attempts < MAX_ATTEMPTS {
            assemble(&mut scene, &name, &sides);
            attempts += 1;
        }
        scene.stage.pass_to(scene.stage.now().plus(Duration::from_secs(11)));
    }
    assert_eq!(attempts, MAX_ATTEMPTS);
    assert!(scene.stage.now().since(began) > Duration::from_secs(30 * 90));

    let sent = |scene: &Scene| scene.stage.log.iter().filter(|it| it.sender == member("a")).count();
    let before = sent(&scene);
    scene.stage.pass_to(scene.stage.now().plus(DAY / 2));
    assert_eq!(sent(&scene), before);
}

#[test]
fn funds_that_free_many_instructions_at_once_bring_no_flood() {
    let (mut scene, period) = (Scene::new(), Duration::from_millis(100));
    for number in 0..300 {
        let payment = trade(&format!("mallory/t{number}"), "a pays a 101 EUR");
        scene.stage.instruct_within(Some(DAY), "a", payment).unwrap();
        scene.stage.pass_to(scene.stage.now().plus(period));
    }
    scene.stage.fund("a", "1 EUR");
    let mut sent = Vec::new();
    for _ in 0..20 {
        let before = scene.stage.log.len();
        scene.stage.pass_to(scene.stage.now().plus(period));
        sent.push(scene.stage.log.len() - before);
    }
    assert!(sent.iter().all(|count| *count <= 64), "{sent:?}");
    assert_eq!(contributions(&scene, "mallory/t299~1").len(), 1);
}

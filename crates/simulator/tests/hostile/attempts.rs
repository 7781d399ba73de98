//! A hostile coordinator of an instruction that has a settle-by time, or has been cancelled.

use std::time::Duration;

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{Stage, member, trade};
use ledger::{Code, Instruction, InstructionState, MAX_ATTEMPTS, Offset, Outcome, Trade};
use seal::{Contribution, Release};

use crate::Scene;
use crate::instructions::{assemble, ballots, contributions};

const PAYMENT: &str = "a pays b 10 EUR";
const MISMATCH: Ballot = Ballot::Reject(Reason::InstructionMismatch);
const SECOND: Duration = Duration::from_secs(1);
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
    let first = contributions(&scene, "mallory/t1");
    let at = assemble(&mut scene, "mallory/t2", &first);
    assert_eq!(ballots(&scene, at), [Ballot::Reject(Reason::Malformed); 2]);
    let posing =
        Vec::from_iter(first.iter().map(|it| Contribution { release: None, ..it.clone() }));
    let at = assemble(&mut scene, "mallory/t1", &posing);
    assert_eq!(ballots(&scene, at), [Ballot::Reject(Reason::Malformed); 2]);

    scene.stage.pause("mediator");
    let timed_out = assemble(&mut scene, "mallory/t1", &first);
    let in_flight = assemble(&mut scene, "mallory/t1", &first);
    scene.stage.pass_to(scene.stage.registry.roster.deadline(timed_out).plus(SECOND));
    scene.stage.wake("mediator");
    let replayed = assemble(&mut scene, "mallory/t1", &first);
    let second = contributions(&scene, "mallory/t1").split_off(2);
    assemble(&mut scene, "mallory/t1", &second);
    let afterwards = assemble(&mut scene, "mallory/t1", &second);
    for at in [in_flight, replayed, afterwards] {
        assert_eq!(ballots(&scene, at), [Ballot::Reject(Reason::Duplicate); 2]);
    }
    scene.stage.pass_to(scene.stage.now().plus(DAY / 2));
    assert_eq!(contributions(&scene, "mallory/t1").len(), 4);
    assert_eq!(state(&scene, "a"), InstructionState::Settled);
    assert_eq!(scene.stage.balance("a", "EUR", "mint"), 90);
}

/// Not even a node is told, as the verdict has only the reason of the vote.
#[test]
fn no_vote_on_an_attempt_says_that_a_side_is_short() {
    let mut scene = instructed(Scene::new(), Some(DAY));
    scene.stage.submit(&trade("a/t2", "a pays b 100 EUR")).unwrap();
    let sides = contributions(&scene, "mallory/t1");
    let at = assemble(&mut scene, "mallory/t1", &sides);
    assert_eq!(ballots(&scene, at), [Ballot::Reject(Reason::Postponed); 2]);
}

/// The issuer's node has no instruction to look up, so it must have been told.
#[test]
fn the_parcels_of_a_cancelled_instruction_neither_freeze_nor_probe() {
    let name = "mallory/t1";
    for within in [None, Some(DAY)] {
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

/// The expiry and the release travel beside a parcel, where the coordinator can change them.
#[test]
fn a_coordinator_cannot_give_a_parcel_a_later_expiry_or_release() {
    let forgeries: [fn(&mut Contribution); 2] = [
        |it| it.expires_at = Offset::MAX,
        |it| it.release = Some(Release { as_of: Offset::MAX, edition: 0 }),
    ];
    for forge in forgeries {
        let mut scene = instructed(Scene::new(), Some(DAY));
        let mut sides = contributions(&scene, "mallory/t1");
        sides.iter_mut().for_each(forge);
        let at = assemble(&mut scene, "mallory/t1", &sides);
        assert_eq!(ballots(&scene, at), [Ballot::Reject(Reason::Malformed); 2]);
    }
}

#[test]
fn other_terms_under_the_id_do_not_pass_for_a_settlement() {
    for within in [None, Some(DAY)] {
        let mut scene = instructed(Scene::where_a_trusts_mallory(), within);
        scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 1 JUNK");
        assert_eq!(
            scene.stage.outcome("a", "mallory/t1"),
            Some(Outcome::Aborted(Code::InstructionMismatch))
        );
        assert_eq!(state(&scene, "a"), InstructionState::Failed(Code::IdConflict));
    }
}

#[test]
fn attempts_that_keep_aborting_slow_down_and_end() {
    let mut scene = instructed(Scene::on(Stage::default()), Some(DAY));
    scene.stage.pause("mediator");
    let (began, mut attempts) = (scene.stage.now(), 0);
    while state(&scene, "a") != InstructionState::Expired {
        let sides = contributions(&scene, "mallory/t1").split_off(2 * usize::from(attempts));
        if sides.len() == 2 {
            assert_eq!(scene.stage.outcome("mint", "mallory/t1"), None);
            assemble(&mut scene, "mallory/t1", &sides);
            attempts += 1;
        }
        scene.stage.pass_to(scene.stage.now().plus(Duration::from_secs(11)));
    }
    assert_eq!(attempts, MAX_ATTEMPTS);
    assert_eq!(scene.stage.outcome("mint", "mallory/t1"), None);
    assert!(scene.stage.now().since(began) > Duration::from_secs(30 * 90));

    let sent = |scene: &Scene| scene.stage.log.iter().filter(|it| it.sender == member("a")).count();
    let before = sent(&scene);
    scene.stage.pass_to(scene.stage.now().plus(DAY / 2));
    assert_eq!(sent(&scene), before);
}

/// Each node counts the attempts that it meets, so a coordinator can put an issuer's count ahead of the sides'.
#[test]
fn an_issuer_that_was_sent_attempts_alone_shows_no_abort_of_an_id_that_settles() {
    for alone in [MAX_ATTEMPTS - 1, MAX_ATTEMPTS] {
        let mut scene = instructed(Scene::on(Stage::default()), Some(DAY));
        let Trade { key, legs } = trade("mallory/t1", "mallory pays mallory 1 EUR");
        let own = Instruction { party: key.submitter.clone(), key, legs, sides: None };
        let (keyring, stage) = (scene.stage.keyring(member("mallory")), &mut scene.stage);
        let release = Some(Release { as_of: Offset::MAX, edition: 0 });
        let directory = &stage.registry.directory;
        let own =
            Contribution::new(&own, Offset::MAX, release, &keyring, directory, &mut stage.rng);
        let own = [own.unwrap()];
        (0..alone).for_each(|_| _ = assemble(&mut scene, "mallory/t1", &own));

        // The releases are older than those attempts, so the sides must make new ones.
        for round in 0..2 {
            let sides = contributions(&scene, "mallory/t1").split_off(2 * round);
            assemble(&mut scene, "mallory/t1", &sides);
            scene.stage.pass_to(scene.stage.now().plus(SECOND));
        }
        let shown = scene.stage.updates("mint", scene.began).into_iter().map(|it| it.outcome);
        assert_eq!(Vec::from_iter(shown), [Outcome::Committed]);
        assert_eq!(scene.stage.balance("a", "EUR", "mint"), 90);
    }
}

//! A party cancels and revokes while the sequencer has no room for some of the nodes concerned.

use std::time::Duration;

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{member, party, trade};
use ledger::{Amount, InstructionState, MandateTerms, Obstacle, Offset, Outcome, Rights};

use crate::Scene;
use crate::instructions::{assemble, ballots, contributions};

const NO_MANDATE: Ballot = Ballot::Reject(Reason::NoMandate);
const HOUR: Option<Duration> = Some(Duration::from_secs(3600));

fn wait(scene: &mut Scene) {
    (0..3).for_each(|_| scene.stage.pass_to(scene.stage.now().plus(Duration::from_secs(1))));
}

fn assert_a_falls_quiet(scene: &mut Scene) {
    wait(scene);
    let length = scene.stage.log.len();
    (0..5).for_each(|_| wait(scene));
    assert!(scene.stage.log[length..].iter().all(|it| it.sender != member("a")));
}

fn mandates(scene: &Scene) -> usize {
    scene.stage.ask(&party("a"), |snapshot| snapshot.mandates(&party("a"), None)).unwrap().len()
}

#[test]
fn a_counterparty_that_has_no_room_stops_no_cancellation_and_keeps_it_from_no_issuer() {
    let mut scene = Scene::new();
    for side in ["a", "mallory"] {
        scene.stage.instruct(side, trade("mallory/t1", "a pays mallory 10 EUR")).unwrap();
    }
    let sides = contributions(&scene, "mallory/t1");
    scene.stage.have_no_room_for(&["mallory"]);
    assert!(scene.stage.cancel("a", "mallory/t1").unwrap());
    wait(&mut scene);

    scene.stage.have_no_room_for(&[]);
    let at = assemble(&mut scene, "mallory/t1", &sides);
    assert_eq!(ballots(&scene, at), [Ballot::Reject(Reason::InstructionMismatch); 2]);
    assert_a_falls_quiet(&mut scene);
    scene.assert_unharmed();
}

#[test]
fn a_counterparty_hears_of_every_cancellation_once_it_has_room_even_after_a_restart() {
    let mut scene = Scene::new();
    let names = Vec::from_iter((0..40).map(|number| format!("c/t{number}")));
    for (name, side) in names.iter().flat_map(|name| [(name, "a"), (name, "b")]) {
        scene.stage.instruct_within(HOUR, side, trade(name, "a pays b 1 EUR")).unwrap();
    }
    wait(&mut scene);
    scene.stage.have_no_room_for(&["b"]);
    for name in &names {
        assert!(scene.stage.cancel("a", name).unwrap());
        assert_eq!(scene.stage.instruction("a", name).unwrap().state, InstructionState::Cancelled);
    }
    scene.stage.restart("a", scene.stage.disk("a"));
    wait(&mut scene);
    scene.stage.have_no_room_for(&[]);
    wait(&mut scene);
    for name in &names {
        let waiting_for = scene.stage.instruction("b", name).unwrap().waiting_for;
        assert_eq!(waiting_for, [Obstacle::CancelledBy(party("a"))], "{name}");
    }
    assert_a_falls_quiet(&mut scene);
}

/// The outbox shows the sequencer that class only if it must.
#[test]
fn a_revocation_may_take_the_urgent_lane_and_no_grant_uses_up_its_room() {
    let mut scene = Scene::where_a_trusts_mallory();
    let classes = |log: &[sequencer::Sequenced]| {
        let sent = log.iter().filter(|it| it.sender == member("a"));
        Vec::from_iter(sent.map(|it| it.submission.class))
    };
    let granted = classes(&scene.stage.log);
    scene.stage.revoke("a", "mallory");
    let revoked = classes(&scene.stage.log)[granted.len()];
    assert!(
        revoked == stream::Class::Urgent && !granted.contains(&revoked),
        "{revoked:?} after {granted:?}"
    );
}

#[test]
fn a_revocation_holds_at_once_and_each_issuer_learns_of_it_as_soon_as_it_has_room() {
    let mut scene = Scene::where_a_trusts_mallory();
    let before = mandates(&scene);
    scene.stage.have_no_room_for(&["mallory", "mint"]);
    scene.stage.revoke("a", "mallory");
    assert_eq!(mandates(&scene), before - 1);
    scene.stage.restart("a", scene.stage.disk("a"));
    scene.stage.have_no_room_for(&["mallory"]);
    wait(&mut scene);

    scene.stage.have_no_room_for(&[]);
    let at = scene.attack(Attack::AsItIs, "mallory/t1", "a pays mallory 1 EUR");
    assert_eq!(ballots(&scene, at), [NO_MANDATE; 2]);
    assert_a_falls_quiet(&mut scene);
    scene.assert_unharmed();
}

#[test]
fn a_revocation_that_reaches_the_issuer_late_leaves_a_later_grant_with_its_whole_total() {
    let mut scene = Scene::new();
    let total_limit = Amount::new(10).ok();
    let terms = MandateTerms {
        total_limit,
        ..MandateTerms::new(Rights::TRANSFER, Amount::MAX, Offset::MAX)
    };
    for name in ["b/t1", "b/t2"] {
        scene.stage.have_no_room_for(&[]);
        scene.stage.grant("a", "b", terms);
        wait(&mut scene);
        scene.stage.submit(&trade(name, "a pays b 10 EUR")).unwrap();
        assert_eq!(scene.stage.outcome("a", name), Some(Outcome::Committed), "{name}");
        scene.stage.have_no_room_for(&["mint"]);
        scene.stage.revoke("a", "b");
    }
}

//! A party cancels and revokes while the sequencer has no room for some of the nodes concerned.

use std::sync::Arc;
use std::time::Duration;

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{Stage, keys, member, party, trade};
use ledger::{Amount, InstructionState, MandateTerms, Obstacle, Offset, Outcome, Rights};
use participant::{Effects, Participant, TWINS_PATIENCE};
use stream::{Abandoned, Batch, MemberId, Position};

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

#[test]
#[should_panic(expected = "known issue 891")]
fn the_sequencer_cannot_tell_a_revocation_from_a_grant_by_its_class() {
    let mut scene = Scene::where_a_trusts_mallory();
    let classes = |log: &[sequencer::Sequenced]| {
        let sent = log.iter().filter(|it| it.sender == member("a"));
        Vec::from_iter(sent.map(|it| it.submission.class))
    };
    let granted = classes(&scene.stage.log);
    scene.stage.revoke("a", "mallory");
    let revoked = classes(&scene.stage.log)[granted.len()];
    assert!(granted.contains(&revoked), "known issue 891: {revoked:?} after {granted:?}");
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

/// Gives a copy of the node of `a` what the log has for it.
fn read(core: &mut Participant, scene: &Scene) -> Effects {
    read_from(core, &scene.stage)
}

fn read_from(core: &mut Participant, stage: &Stage) -> Effects {
    let unread = stage.log.iter().filter(|it| it.timestamp > core.position().offset);
    let deliveries =
        unread.filter_map(|it| it.submission.delivery_to(member("a"), it.sender, it.timestamp));
    let through = Position { offset: stage.now(), ..Position::default() };
    let batch = Batch { deliveries: deliveries.collect(), through };
    core.on_batch(&batch, &|_, _| Ok(Vec::new())).unwrap()
}

fn copy_of_a(scene: &Scene) -> Participant {
    let (disk, governance) = (Arc::new(scene.stage.disk("a")), keys(MemberId::GOVERNANCE).public());
    Participant::open(member("a"), keys(member("a")), governance, disk).unwrap()
}

#[test]
fn a_member_that_has_no_room_keeps_no_node_from_repeating_what_a_resumed_log_has_lost() {
    let [mut lost, mut resumed] = [(); 2].map(|()| {
        let mut scene = Scene::where_a_trusts_mallory();
        let own = trade("mallory/t1", "a pays mallory 10 EUR");
        scene.stage.instruct_within(HOUR, "a", own).unwrap();
        scene
    });
    let mut core = copy_of_a(&lost);
    assert!(lost.stage.cancel("a", "mallory/t1").unwrap());
    lost.stage.revoke("a", "mallory");
    let retractions = read(&mut core, &lost).retractions;

    let (mut core, before) = (copy_of_a(&resumed), mandates(&resumed));
    core.repeat(retractions.into_iter().collect(), Offset::ZERO);
    core.on_head(resumed.stage.now());
    resumed.stage.have_no_room_for(&["mallory"]);
    for _ in 0..5 {
        for notice in read(&mut core, &resumed).notices {
            resumed.stage.send(member("a"), notice);
        }
        wait(&mut resumed);
    }
    assert!(core.has_caught_up() && !core.is_repeating());
    assert_eq!(mandates(&resumed), before - 1);
    let state = resumed.stage.instruction("a", "mallory/t1").unwrap().state;
    assert_eq!(state, InstructionState::Cancelled);
}

/// The node of `a` has a mandate and an instruction from before a history that has been given up.
fn after_a_loss(replicas: usize) -> (Scene, Abandoned) {
    let mut scene = Scene::where_a_trusts_mallory();
    let pins = vec![base::Fingerprint::default(); replicas];
    scene.stage.registry.roster.certificates.insert(member("a"), pins);
    scene.stage.publish_registry();
    scene.stage.instruct_within(HOUR, "a", trade("mallory/t1", "a pays mallory 10 EUR")).unwrap();
    let after = scene.stage.now();
    wait(&mut scene);
    let before = scene.stage.now();
    (scene, Abandoned::between(after, before))
}

fn come_back(scene: &Scene, range: Abandoned, replica: u8, whole_after: Offset) -> Participant {
    let mut core = copy_of_a(scene);
    core.account_for(vec![range], replica);
    core.repeat(Default::default(), whole_after);
    core.on_head(scene.stage.now());
    core
}

/// Returns whether it has caught up after that many seconds.
fn run_for(seconds: u64, core: &mut Participant, scene: &mut Scene) -> bool {
    for _ in 0..seconds {
        scene.stage.pass_to(scene.stage.now().plus(Duration::from_secs(1)));
        read(core, scene).notices.into_iter().for_each(|it| _ = scene.stage.send(member("a"), it));
    }
    core.has_caught_up()
}

fn has_withdrawn_all(scene: &Scene) -> bool {
    let state = scene.stage.instruction("a", "mallory/t1").unwrap().state;
    assert_eq!(mandates(scene) == 0, state == InstructionState::Cancelled);
    mandates(scene) == 0
}

/// Bug 415.
#[test]
fn a_replica_that_has_no_record_of_a_lost_history_withdraws_everything_once() {
    let (mut scene, range) = after_a_loss(1);
    let mut core = come_back(&scene, range, 0, range.before);
    assert!(run_for(10, &mut core, &mut scene) && has_withdrawn_all(&scene));

    scene.stage.trust("a", "b", Amount::MAX);
    let mut core = come_back(&scene, range, 0, Offset::MAX);
    assert!(run_for(1, &mut core, &mut scene));
    assert_eq!(mandates(&scene), 1);
}

#[test]
fn twins_that_both_account_for_a_lost_history_withdraw_nothing_and_neither_serves_alone() {
    let (mut scene, range) = after_a_loss(2);
    let mut first = come_back(&scene, range, 0, range.after);
    assert!(!run_for(TWINS_PATIENCE.as_secs() - 5, &mut first, &mut scene));
    let mut second = come_back(&scene, range, 1, range.after);
    assert!(run_for(2, &mut second, &mut scene) && run_for(60, &mut first, &mut scene));
    assert!(!has_withdrawn_all(&scene));
}

#[test]
fn a_request_from_before_the_last_account_is_approved_only_if_no_replica_had_anything_to_repeat() {
    for has_revoked in [false, true] {
        let (mut scene, range) = after_a_loss(2);
        let mut lost = scene.stage.fork();
        let mut reader = copy_of_a(&scene);
        let range = Abandoned { before: range.before.plus(Duration::from_secs(1)), ..range };
        let mut unaware = come_back(&scene, range, 0, range.after);
        if has_revoked {
            lost.revoke("a", "mallory");
        }
        let retractions = read_from(&mut reader, &lost).retractions;
        assert!(!run_for(3, &mut unaware, &mut scene));

        scene.stage.pause("a");
        scene.stage.submit(&trade("mallory/t2", "a pays mallory 1 EUR")).unwrap();
        let mut aware = come_back(&scene, range, 1, range.after);
        aware.repeat(retractions.into_iter().collect(), range.after);
        let mut votes = Vec::new();
        for _ in 0..4 {
            scene.stage.pass_to(scene.stage.now().plus(Duration::from_millis(1)));
            let notices = read(&mut aware, &scene).notices;
            notices.into_iter().for_each(|it| _ = scene.stage.send(member("a"), it));
            votes.extend(read(&mut unaware, &scene).votes);
        }
        assert!(unaware.has_caught_up());
        assert_eq!(votes.is_empty(), has_revoked);
    }
}

/// Bug 621. A slow clock has had the log that is kept use the offsets of the lost branch, so no range has them.
#[test]
fn a_revocation_is_made_again_though_the_resumed_log_has_used_its_offset() {
    let (mut scene, Abandoned { before: after, .. }) = after_a_loss(1);
    let (mut lost, mut reader, before) = (scene.stage.fork(), copy_of_a(&scene), mandates(&scene));
    lost.pass_to(after.plus(Duration::from_secs(1)));
    lost.revoke("a", "mallory");
    let retractions = read_from(&mut reader, &lost).retractions;
    wait(&mut scene);
    let ranges = [after, scene.stage.now()]
        .map(|after| Abandoned::between(after, after.plus(Duration::from_micros(1))));
    wait(&mut scene);

    let mut core = copy_of_a(&scene);
    core.account_for(ranges.into(), 0);
    core.repeat(retractions.into_iter().collect(), after);
    core.on_head(scene.stage.now());
    assert!(run_for(10, &mut core, &mut scene));
    assert_eq!(mandates(&scene), before - 1);
}

#[test]
fn a_replica_whose_twin_gives_no_account_of_a_lost_history_withdraws_everything() {
    let (mut scene, range) = after_a_loss(2);
    let mut core = come_back(&scene, range, 0, range.after);
    assert!(run_for(TWINS_PATIENCE.as_secs() + 10, &mut core, &mut scene));
    assert!(has_withdrawn_all(&scene));
}

/// Bug 397.
#[test]
fn a_counterparty_that_has_no_room_stops_no_node_from_repeating_what_a_resumed_log_has_lost() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.instruct_within(HOUR, "a", trade("mallory/t1", "a pays mallory 10 EUR")).unwrap();
    let (before, mut abandoned) = (mandates(&scene), scene.stage.fork());
    assert!(abandoned.cancel("a", "mallory/t1").unwrap());
    abandoned.revoke("a", "mallory");

    scene.stage.have_no_room_for(&["mallory"]);
    scene.stage.come_back_from(&abandoned, "a");
    wait(&mut scene);
    assert_eq!(mandates(&scene), before - 1);
    let state = scene.stage.instruction("a", "mallory/t1").unwrap().state;
    assert_eq!(state, InstructionState::Cancelled);
}

#[test]
fn a_twin_that_is_still_repeating_is_not_taken_for_absent() {
    let (mut scene, range) = after_a_loss(2);
    let grantees = ["b", "c", "registrar"];
    grantees.iter().for_each(|it| scene.stage.trust("a", it, Amount::MAX));
    let mut waiting = come_back(&scene, range, 0, range.after);
    for grantee in grantees {
        assert!(!run_for(TWINS_PATIENCE.as_secs() - 5, &mut waiting, &mut scene));
        scene.stage.revoke("a", grantee);
    }
    let mut busy = come_back(&scene, range, 1, range.after);
    assert!(run_for(2, &mut busy, &mut scene) && run_for(2, &mut waiting, &mut scene));
    assert!(!has_withdrawn_all(&scene));
}

#[test]
fn the_revocations_of_several_grantees_are_made_again_in_one_change() {
    let (mut scene, _) = after_a_loss(1);
    let (grantees, before) = (["b", "c", "registrar"], mandates(&scene));
    grantees.iter().for_each(|it| scene.stage.trust("a", it, Amount::MAX));
    let (mut lost, mut core) = (scene.stage.fork(), copy_of_a(&scene));
    grantees.iter().for_each(|it| lost.revoke("a", it));
    let retractions = read_from(&mut copy_of_a(&scene), &lost).retractions;
    core.repeat(retractions.into_iter().collect(), Offset::ZERO);
    core.on_head(scene.stage.now());
    run_for(1, &mut core, &mut scene);
    assert_eq!(mandates(&scene), before);
}

#[test]
fn a_twin_that_is_restoring_is_waited_for_but_one_that_only_waits_as_well_is_not() {
    for (busy, is_given_up) in [(2, false), (1, true)] {
        let (mut scene, range) = after_a_loss(3);
        let [mut first, mut second] = [0, 1].map(|it| come_back(&scene, range, it, range.after));
        run_for(2, &mut second, &mut scene);
        for _ in 0..3 {
            run_for(TWINS_PATIENCE.as_secs() - 5, &mut first, &mut scene);
            first.on_busy_twin(busy);
        }
        assert_eq!(has_withdrawn_all(&scene), is_given_up);
    }
}

#[test]
fn time_in_which_a_replica_could_not_look_for_its_twin_does_not_count() {
    let (mut scene, range) = after_a_loss(2);
    let (mut core, patience) = (come_back(&scene, range, 0, range.after), TWINS_PATIENCE.as_secs());
    for _ in 0..2 {
        core.on_busy_twin(1);
        run_for(3, &mut core, &mut scene);
        core.on_looks_at_twins(patience - 1);
        assert!(!run_for(2 * patience, &mut core, &mut scene) && !has_withdrawn_all(&scene));
    }
    core.on_looks_at_twins(1);
    assert!(run_for(10, &mut core, &mut scene) && has_withdrawn_all(&scene));
}

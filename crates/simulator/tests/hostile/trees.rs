//! Requests whose parts do not fit together. `a` trusts `mallory`, so a sound one would commit.

use commit::{Ballot, Decision, Reason, Root, Verdict};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{keys, member, trade};
use ledger::Offset;
use stream::MemberId;

use crate::{NOTHING, Scene};

const LEGS: &str = "mallory issues mallory 1 JUNK, a pays mallory 10 EUR, a pays mallory 90 EUR";
const MALFORMED: Ballot = Ballot::Reject(Reason::Malformed);
const BOTH_ABORT: [&str; 2] = ["a: mallory/t1 MALFORMED", "mint: mallory/t1 MALFORMED"];

fn attacked(attack: Attack) -> (Scene, Offset) {
    let mut scene = Scene::where_a_trusts_mallory();
    let at = scene.attack(attack, "mallory/t1", LEGS);
    (scene, at)
}

#[test]
fn without_a_flaw_the_same_request_commits() {
    let (scene, _) = attacked(Attack::AsItIs);
    assert_eq!(scene.shown(), ["a: mallory/t1 committed", "mint: mallory/t1 committed"]);
}

#[test]
fn approving_one_tree_does_not_commit_another() {
    let (scene, at) = attacked(Attack::TwoTrees);
    assert!(matches!(scene.ballot("a", at), Ballot::Approve { .. }));
    assert_eq!(scene.shown(), BOTH_ABORT);
    scene.assert_unharmed();
}

#[test]
fn a_view_of_a_tree_that_was_not_signed_is_no_trade() {
    let (scene, at) = attacked(Attack::TwoTreesMediatorsSigned);
    assert_eq!([scene.ballot("a", at), scene.ballot("mint", at)], [MALFORMED; 2]);
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

/// The third check against two trees, which an honest mediator never lets an attack reach.
#[test]
fn a_commit_of_another_root_is_an_abort() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.pause("mediator");
    let draft = scene.stage.hostile().draft(&trade("mallory/t1", LEGS), Offset::MAX);
    let request = scene.stage.hostile().request(&draft);
    let requested_at = scene.send(request);
    let verdict = Verdict { requested_at, root: Root::default(), decision: Decision::Commit };
    let sealed = verdict.seal(Some(&draft.tree.secret()), &keys(MemberId::MEDIATOR));
    let verdict = sealed.submission(&[member("a"), member("mint")], Offset::MAX);
    scene.stage.send(MemberId::MEDIATOR, verdict).unwrap();
    assert_eq!(scene.shown(), BOTH_ABORT);
}

#[test]
fn a_withheld_view_aborts_at_once_and_not_at_the_deadline() {
    let (scene, _) = attacked(Attack::ViewWithheld);
    assert_eq!(scene.shown(), ["mint: mallory/t1 MALFORMED"]);
    scene.assert_unharmed();
}

#[test]
fn a_garbled_or_misdirected_view_is_rejected_and_leaves_no_trace() {
    for attack in [Attack::ViewGarbled, Attack::ViewMisdirected] {
        let (scene, at) = attacked(attack);
        assert_eq!(scene.ballot("a", at), MALFORMED);
        assert_eq!(scene.shown(), ["mint: mallory/t1 MALFORMED"]);
        scene.assert_unharmed();
    }
}

#[test]
fn an_outsider_takes_no_view_and_the_trade_aborts() {
    let (scene, at) = attacked(Attack::ViewCopiedToOutsider);
    assert_eq!(["b", "c", "registrar"].map(|node| scene.ballot(node, at)), [MALFORMED; 3]);
    assert_eq!(scene.shown(), BOTH_ABORT);
    scene.assert_unharmed();
}

/// Else the owner would record a payment of 10, and the issuer one of 100.
#[test]
fn approving_some_of_ones_legs_does_not_commit_the_rest() {
    let (scene, at) = attacked(Attack::LegHidden);
    assert!(matches!(scene.ballot("a", at), Ballot::Approve { .. }));
    assert_eq!(scene.shown(), BOTH_ABORT);
    scene.assert_unharmed();
}

#[test]
fn the_issuer_approves_no_leaf_that_leaves_the_owner_off() {
    let (scene, at) = attacked(Attack::StakeholderLeftOff);
    assert_eq!(scene.ballot("mint", at), MALFORMED);
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

#[test]
fn a_request_that_bypasses_the_mediator_times_out() {
    let (mut scene, _) = attacked(Attack::TreeWithheld);
    assert_eq!(scene.shown(), NOTHING);
    scene.let_deadlines_pass();
    assert_eq!(scene.shown(), ["a: mallory/t1 TIMED_OUT", "mint: mallory/t1 TIMED_OUT"]);
    scene.assert_unharmed();
}

#[test]
fn a_tree_that_the_mediator_cannot_read_aborts_at_once() {
    let (scene, _) = attacked(Attack::TreeGarbled);
    assert_eq!(scene.shown(), BOTH_ABORT);
    scene.assert_unharmed();
}

/// Three checks each stop two trees unaided, so each has a test of its own. This is the first.
#[test]
fn the_mediator_waits_for_no_vote_on_a_tree_that_was_not_signed() {
    let mut scene = Scene::where_a_trusts_mallory();
    ["a", "mint"].into_iter().for_each(|node| scene.stage.delay(node));
    scene.attack(Attack::TwoTrees, "mallory/t1", LEGS);
    assert_eq!(scene.shown(), BOTH_ABORT);
}

/// The second.
#[test]
fn an_approval_of_the_right_leaves_under_another_root_aborts() {
    let mut scene = Scene::where_a_trusts_mallory();
    let draft = scene.stage.hostile().draft(&trade("mallory/t1", LEGS), Offset::MAX);
    let request = scene.stage.hostile().request(&draft);
    // On a fork the attacker has not taken over, and so does not approve by itself.
    scene.stage = scene.stage.fork();
    scene.stage.pause("mallory");
    let at = scene.send(request);
    let leaves = draft.tree.leaves_of(member("mallory"));
    let vote = scene.stage.hostile().vote(at, Ballot::Approve { root: Root::default(), leaves });
    scene.send(vote);
    assert_eq!(scene.shown(), BOTH_ABORT);
}

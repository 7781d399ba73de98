//! Speaking for somebody else, or saying again what was said before.

use commit::{Ballot, Decision, Reason, Verdict};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{keys, member, trade};
use ledger::{Offset, Outcome, TradeState};
use stream::{Class, MemberId, Submission};

use crate::{NOTHING, Scene};

const THEFT: &str = "a pays mallory 100 EUR";
const MALFORMED: Ballot = Ballot::Reject(Reason::Malformed);

/// Both are opened before either is applied, when the store knows nothing of the id.
#[test]
fn a_replay_in_the_same_batch_as_its_request_is_a_duplicate() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.pause("mediator");
    scene.stage.pause("a");
    scene.attack(Attack::AsItIs, "mallory/t1", "a pays mallory 10 EUR");
    let at = scene.attack(Attack::Replay, "mallory/t1", THEFT);
    scene.stage.wake("a");
    assert_eq!(scene.ballot("a", at), Ballot::Reject(Reason::Duplicate));
}

#[test]
fn a_replayed_request_is_paid_once_and_shown_once() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.attack(Attack::AsItIs, "mallory/t1", "a pays mallory 10 EUR");
    let at = scene.attack(Attack::Replay, "mallory/t1", THEFT);
    assert_eq!(scene.ballot("a", at), Ballot::Reject(Reason::Duplicate));
    // The first replay must not have made anybody forget the id.
    scene.attack(Attack::Replay, "mallory/t1", THEFT);
    assert_eq!(scene.shown(), ["a: mallory/t1 committed", "mint: mallory/t1 committed"]);
    assert_eq!(["a", "mint"].map(|witness| scene.stage.balance("a", "EUR", witness)), [90; 2]);
}

/// It was never sequenced, so its id is still free: only its sender gives it away.
#[test]
fn anothers_request_is_nothing_from_any_sender_but_its_own() {
    let mut elsewhere = Scene::new();
    elsewhere.stage.submit(&trade("a/t1", "a pays b 100 EUR")).unwrap();
    let stolen = elsewhere.stage.log.iter().find(|it| it.timestamp > elsewhere.began).unwrap();

    let mut scene = Scene::new();
    let at = scene.send(stolen.submission.clone());
    assert_eq!(["a", "b", "mint"].map(|node| scene.ballot(node, at)), [MALFORMED; 3]);
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

#[test]
fn a_request_in_anothers_name_moves_nothing_and_takes_no_id() {
    let mut scene = Scene::new();
    // The attack has two forms, and draws one each time.
    for _ in 0..8 {
        let at = scene.attack(Attack::ForgedSubmitter, "mallory/after", THEFT);
        assert_eq!(["a", "mint"].map(|node| scene.ballot(node, at)), [MALFORMED; 2]);
    }
    assert_eq!(scene.stage.state("a", "a/after"), Ok(TradeState::Unknown));
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

#[test]
fn an_id_belongs_to_its_submitter_alone() {
    let mut scene = Scene::new();
    scene.attack(Attack::AsItIs, "mallory/after", THEFT);
    assert_eq!(scene.shown(), ["a: mallory/after NO_MANDATE", "mint: mallory/after NO_MANDATE"]);
    assert_eq!(scene.stage.state("a", "a/after"), Ok(TradeState::Unknown));
    scene.assert_unharmed();
}

#[test]
fn nobody_votes_for_a_silent_confirmer() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.pause("a");
    scene.attack(Attack::AsItIs, "mallory/t1", THEFT);
    scene.attack(Attack::ForgedVotes, "mallory/t1", THEFT);
    scene.let_deadlines_pass();
    scene.stage.wake("a");
    assert_eq!(scene.shown(), ["a: mallory/t1 TIMED_OUT", "mint: mallory/t1 TIMED_OUT"]);
    scene.assert_unharmed();
}

#[test]
fn an_outsiders_rejection_aborts_nothing() {
    let mut scene = Scene::new();
    scene.stage.pause("b");
    scene.stage.submit(&trade("a/t1", "a pays b 100 EUR")).unwrap();
    scene.attack(Attack::ForgedVotes, "mallory/t1", THEFT);
    scene.stage.wake("b");
    assert_eq!(scene.shown(), ["a: a/t1 committed", "b: a/t1 committed", "mint: a/t1 committed"]);
}

/// Believed, it would halt the nodes that rejected the theft, and abort the honest trade.
#[test]
fn a_members_verdict_decides_nothing() {
    let mut scene = Scene::new();
    scene.stage.pause("mediator");
    scene.attack(Attack::AsItIs, "mallory/t1", THEFT);
    scene.stage.submit(&trade("a/t1", "b pays a 5 BOND")).unwrap();
    scene.attack(Attack::ForgedVerdicts, "mallory/t1", THEFT);
    assert_eq!(scene.shown(), NOTHING);
    scene.stage.wake("mediator");
    assert_eq!(scene.stage.outcome("b", "a/t1"), Some(Outcome::Committed));
    assert_eq!(scene.stage.balance("a", "EUR", "mint"), 100);
}

/// The sequencer vouches for the sender, and the signature for the mediator. Each is checked alone.
#[test]
fn a_verdict_needs_both_the_mediators_connection_and_its_signature() {
    for (sender, signer) in [("mediator", "mallory"), ("mallory", "mediator")] {
        let mut scene = Scene::where_a_trusts_mallory();
        scene.stage.pause("mediator");
        let draft = scene.stage.hostile().draft(&trade("mallory/t1", THEFT), Offset::MAX);
        let request = scene.stage.hostile().request(&draft);
        let (requested_at, root) = (scene.send(request), draft.tree.root());
        let verdict = Verdict { requested_at, root, decision: Decision::Commit };
        let sealed = verdict.seal(Some(&draft.tree.secret()), &keys(member(signer)));
        scene.stage.send(member(sender), sealed.submission(&[member("a")], Offset::MAX)).unwrap();
        assert_eq!(scene.shown(), NOTHING, "sent by {sender}, signed by {signer}");
    }
}

/// The forgery also revokes `b`'s mandate for `a`, which the closing trade needs.
#[test]
fn only_a_partys_host_grants_and_revokes_its_mandates() {
    let mut scene = Scene::new();
    let legs = "a pays mallory 100 EUR, b pays mallory 5 BOND";
    scene.attack(Attack::ForgedMandates, "mallory/t1", legs);
    let at = scene.attack(Attack::AsItIs, "mallory/t1", legs);
    let ballots = ["a", "b", "mint", "registrar"].map(|node| scene.ballot(node, at));
    assert_eq!(ballots, [Ballot::Reject(Reason::NoMandate); 4]);
    scene.assert_unharmed();
}

#[test]
fn a_members_registry_changes_nothing() {
    let mut scene = Scene::new();
    scene.attack(Attack::ForgedRegistry, "mallory/t1", THEFT);
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

#[test]
fn a_member_cannot_bring_back_a_registry_that_governance_once_signed() {
    let mut scene = Scene::new();
    let mut old = scene.stage.registry.clone();
    old.roster.members.get_mut(&member("a")).unwrap().keys = keys(member("c")).public();
    old.directory.parties = Default::default();
    for copy in old.publish(&keys(MemberId::GOVERNANCE)).unwrap() {
        let parts = scene.stage.registry.roster.members.keys().map(|it| (*it, Default::default()));
        scene.send(Submission { class: Class::NewWork, parts: parts.collect(), ..copy });
    }
    scene.assert_unharmed();
}

#[test]
fn a_registry_from_governances_connection_still_needs_its_signature() {
    let mut scene = Scene::new();
    let mut forged = scene.stage.registry.clone();
    forged.roster.members.remove(&member("b"));
    forged.roster.members.get_mut(&member("a")).unwrap().keys = keys(member("mallory")).public();
    forged.directory.parties = Default::default();
    for forgery in forged.publish(&keys(member("mallory"))).unwrap() {
        scene.stage.send(MemberId::GOVERNANCE, forgery).unwrap();
    }
    scene.assert_unharmed();
}

#[test]
fn garbage_leaves_no_trace() {
    let mut scene = Scene::new();
    for _ in 0..20 {
        scene.attack(Attack::Garbage, "mallory/t1", THEFT);
    }
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

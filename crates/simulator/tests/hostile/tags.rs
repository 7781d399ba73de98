//! Each recipient has a tag of its own, so a sender can tell each something else.

use bytes::Bytes;
use commit::{Ballot, Decision, Reason, Verdict};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{keys, member, trade};
use ledger::{Offset, TradeState};
use stream::{MemberId, Submission};

use crate::{NOTHING, Scene};

const LEGS: &str = "a pays mallory 100 EUR";
const MALFORMED: Ballot = Ballot::Reject(Reason::Malformed);
const BOTH_ABORT: [&str; 2] = ["a: mallory/t1 MALFORMED", "mint: mallory/t1 MALFORMED"];
const BOTH_COMMIT: [&str; 2] = ["a: mallory/t1 committed", "mint: mallory/t1 committed"];

/// Exactly what comes of a garbled view.
#[test]
fn a_bad_tag_is_rejected_by_its_reader_and_aborts_at_the_others() {
    for attack in [Attack::TagForged, Attack::TagWithheld, Attack::TagsReflected] {
        let mut scene = Scene::where_a_trusts_mallory();
        // A forgery has two forms, and draws one each time.
        for id in 0..8 {
            let name = format!("mallory/t{id}");
            let at = scene.attack(attack, &name, LEGS);
            assert_eq!(scene.ballot("a", at), MALFORMED, "{attack:?}");
            assert_eq!(scene.stage.state("a", &name), Ok(TradeState::Unknown));
        }
        let aborts = Vec::from_iter((0..8).map(|id| format!("mint: mallory/t{id} MALFORMED")));
        assert_eq!(scene.shown(), aborts);
        scene.assert_unharmed();
    }
}

#[test]
fn vouching_for_another_root_to_each_commits_neither() {
    let mut scene = Scene::where_a_trusts_mallory();
    let at = scene.attack(Attack::TwoTreesBothVouched, "mallory/t1", LEGS);
    assert!(matches!(scene.ballot("a", at), Ballot::Approve { .. }));
    assert_eq!(scene.shown(), BOTH_ABORT);
    scene.assert_unharmed();
}

/// The sequencer vouches for the sender, but a recipient does not rely on that alone.
#[test]
fn a_request_on_the_hosts_own_connection_still_needs_the_hosts_tags() {
    let mut scene = Scene::new();
    let draft = scene.stage.hostile().draft(&trade("a/t1", LEGS), Offset::MAX);
    let forged = scene.stage.hostile().request(&draft);
    let at = scene.stage.send(member("a"), forged).unwrap();
    assert_eq!(["a", "mint"].map(|node| scene.ballot(node, at)), [MALFORMED; 2]);
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

/// A sound request, and a commit of it for `a` and `mint` that is not yet in the log.
fn awaiting_verdict(signer: &str, tagger: &str) -> (Scene, Submission) {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.pause("mediator");
    let draft = scene.stage.hostile().draft(&trade("mallory/t1", LEGS), Offset::MAX);
    let request = scene.stage.hostile().request(&draft);
    let (requested_at, root) = (scene.send(request), draft.tree.root());
    let verdict = Verdict { requested_at, root, decision: Decision::Commit };
    let sealed = verdict.seal(Some(&draft.tree.secret()), &keys(member(signer)));
    let recipients = ["a", "mint"].map(member).map(|it| (it, draft.tree.leaves_of(it)));
    let tagger = scene.stage.keyring(member(tagger));
    (scene, sealed.tagged_submission(Decision::Commit, &recipients, Offset::MAX, &tagger))
}

#[test]
fn a_signed_verdict_decides_alike_whoever_has_a_good_tag() {
    for tag in [vec![], vec![7; 16], vec![7; 17]] {
        let (mut scene, mut verdict) = awaiting_verdict("mediator", "mediator");
        verdict.parts[0].1 = Bytes::from(tag);
        scene.stage.send(MemberId::MEDIATOR, verdict).unwrap();
        assert_eq!(scene.shown(), BOTH_COMMIT);
    }
}

#[test]
fn only_the_mediators_tag_on_these_very_bytes_stands_in_for_its_signature() {
    let (mut scene, forged) = awaiting_verdict("mallory", "mallory");
    let (_, sound) = awaiting_verdict("mediator", "mediator");
    let with_borrowed_tags = Submission { parts: sound.parts.clone(), ..forged.clone() };
    for verdict in [forged, with_borrowed_tags] {
        scene.stage.send(MemberId::MEDIATOR, Submission { once: None, ..verdict }).unwrap();
    }
    scene.send(sound.clone());
    assert_eq!(scene.shown(), NOTHING);
    scene.stage.send(MemberId::MEDIATOR, sound).unwrap();
    assert_eq!(scene.shown(), BOTH_COMMIT);
}

/// No mediator tags what it has not signed. This is how to see that the shortcut is taken.
#[test]
fn a_good_tag_spares_its_reader_the_signature() {
    let (mut scene, verdict) = awaiting_verdict("mallory", "mediator");
    scene.stage.send(MemberId::MEDIATOR, verdict).unwrap();
    assert_eq!(scene.shown(), BOTH_COMMIT);
}

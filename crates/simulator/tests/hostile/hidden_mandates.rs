//! A thief of a member's keys tries to have an issuer's node hold a mandate that the grantor's does not.

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{member, party};
use ledger::{Amount, Mandate, MandateTerms, Offset, Revocation, Right};
use participant::Notice;
use stream::{DedupKey, Submission};

use crate::Scene;

const TAG: DedupKey = DedupKey([1; 16]);

fn change(revoke: Vec<Revocation>, grant: Vec<Mandate>) -> Notice {
    Notice::Mandates { grantor: party("a"), revoke, grant, tag: TAG }
}

fn grant() -> Notice {
    let terms = MandateTerms::new(Right::Send, Amount::MAX, Offset::MAX);
    let instruments = vec!["EUR".parse().unwrap()];
    change(vec![], vec![Mandate { grantee: party("mallory"), instruments, terms }])
}

fn under_stolen_keys(scene: &Scene, notices: &[(&str, Notice)]) -> Submission {
    let notices = notices.iter().map(|(node, notice)| (member(node), notice.clone()));
    Notice::submission(notices, TAG, Offset::MAX, &scene.stage.keyring(member("a"))).unwrap()
}

fn is_listed(scene: &Scene) -> bool {
    let (a, mallory) = (party("a"), party("mallory"));
    !scene.stage.ask(&a, |snapshot| snapshot.mandates(&a, Some(&mallory))).unwrap().is_empty()
}

/// Whether the issuer's node looks at the balance of 100 for the grantee.
fn can_measure(scene: &mut Scene, name: &str) -> bool {
    let probe = scene.attack(Attack::AsItIs, name, "a pays mallory 101 EUR");
    match scene.ballot("mint", probe) {
        Ballot::Reject(Reason::NoMandate) => false,
        Ballot::Reject(Reason::InsufficientFunds) => true,
        other => panic!("the issuer's node said {other:?}"),
    }
}

fn revoke_all(scene: &mut Scene) {
    let all = Revocation { grantee: party("mallory"), instruments: vec![] };
    let change = scene.stage.mandate_change("a", vec![all], vec![]);
    let revocation = scene.stage.ask(&party("a"), |snapshot| snapshot.change_mandates(&change));
    scene.stage.send(member("a"), revocation.unwrap()).unwrap();
}

#[test]
fn a_mandate_that_is_sent_to_the_issuer_alone_has_no_effect() {
    let mut scene = Scene::new();
    scene.stage.send(member("a"), under_stolen_keys(&scene, &[("mint", grant())])).unwrap();
    let could_measure = can_measure(&mut scene, "mallory/t1");
    scene.stage.rotate_keys("a");
    revoke_all(&mut scene);
    assert_eq!((could_measure, can_measure(&mut scene, "mallory/t2")), (false, false));
    assert!(!is_listed(&scene));
    scene.assert_unharmed();
}

#[test]
fn whatever_a_thief_tells_either_node_the_listing_shows_what_the_issuer_holds() {
    let instruments = vec!["EUR".parse().unwrap()];
    let revoke = change(vec![Revocation { grantee: party("mallory"), instruments }], vec![]);
    let cases = [
        (vec![("mint", grant())], true),
        (vec![("mint", grant()), ("a", revoke.clone())], true),
        (vec![("mint", grant()), ("registrar", revoke.clone())], true),
        (vec![("mint", grant()), ("mint", revoke.clone())], false),
        (vec![("mint", grant()), ("mint", grant()), ("mint", revoke)], true),
        (vec![("a", grant())], false),
        (vec![("registrar", grant())], false),
    ];
    for (number, (notices, is_granted)) in cases.into_iter().enumerate() {
        // It is sequenced just after both nodes' keys have been rotated, under those from before.
        let mut scene = Scene::new();
        let submission = under_stolen_keys(&scene, &notices).with_copies_for(member("a"));
        ["a", "mint"].into_iter().for_each(|node| scene.stage.rotate_keys(node));
        scene.stage.send(member("a"), submission).unwrap();
        scene.stage.restart("a", Default::default());
        let found = (is_listed(&scene), can_measure(&mut scene, "mallory/t1"));
        assert_eq!(found, (is_granted, is_granted), "case {number}");
        revoke_all(&mut scene);
        assert!(!is_listed(&scene) && !can_measure(&mut scene, "mallory/t2"), "case {number}");
    }
}

#[test]
fn the_sequencer_refuses_a_mandate_whose_copy_is_missing_or_false() {
    let scene = Scene::new();
    let copied = |notices: &[_]| under_stolen_keys(&scene, notices).with_copies_for(member("a"));
    let honest = copied(&[("mint", grant())]);
    assert_eq!(honest.check(member("a")), Ok(()));

    let (own, issuers) = (&honest.parts[0].1, &honest.parts[1]);
    let lists = [
        None,
        Some(own.slice(..own.len() - 1)),
        Some(copied(&[]).parts.remove(0).1),
        Some(copied(&[("mint", change(vec![], vec![]))]).parts.remove(0).1),
        Some(copied(&[("mint", grant()), ("registrar", grant())]).parts.remove(0).1),
    ];
    for (number, list) in lists.into_iter().enumerate() {
        let parts = list.map(|it| (member("a"), it)).into_iter().chain([issuers.clone()]).collect();
        let forged = Submission { parts, ..honest.clone() };
        assert!(forged.check(member("a")).is_err(), "case {number}");
    }
}

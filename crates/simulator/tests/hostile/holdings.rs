//! Spending, freezing and probing what is another's, and what a hostile issuer can do.

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::Attack;
use ledger::Amount;

use crate::Scene;

const NO_MANDATE: Ballot = Ballot::Reject(Reason::NoMandate);

#[test]
fn nobody_spends_issues_or_gives_without_a_mandate() {
    for legs in ["a pays mallory 100 EUR", "mint issues mallory 9 EUR", "mallory issues a 1 JUNK"] {
        let mut scene = Scene::new();
        scene.attack(Attack::AsItIs, "mallory/t1", legs);
        let shown = scene.shown();
        assert!(
            !shown.is_empty() && shown.iter().all(|it| it.ends_with("t1 NO_MANDATE")),
            "{shown:?}"
        );
        assert_eq!(scene.stage.balance("mallory", "EUR", "mint"), 0);
        scene.assert_unharmed();
    }
}

/// The mediator never hears of it, so it stays in flight while the honest trade goes through.
#[test]
fn a_request_without_a_mandate_freezes_nothing_at_owner_or_issuer() {
    let mut scene = Scene::new();
    let at = scene.attack(Attack::TreeWithheld, "mallory/t1", "a pays mallory 100 EUR");
    assert_eq!(["a", "mint"].map(|node| scene.ballot(node, at)), [NO_MANDATE; 2]);
    scene.assert_unharmed();
}

/// With the owner asleep, the issuer's vote alone decides what the attacker is told.
#[test]
fn the_answer_is_the_same_whatever_the_victim_holds() {
    let mut scene = Scene::new();
    scene.stage.fund("a", "7 BOND as L1");
    scene.stage.pause("a");
    let probes = ["100 EUR", "101 EUR", "7 BOND as L1", "8 BOND as L1", "7 BOND as L2"];
    let asked = Vec::from_iter((0..).zip(probes).map(|(id, probe)| {
        scene.attack(Attack::AsItIs, &format!("mallory/t{id}"), &format!("a pays mallory {probe}"))
    }));
    scene.stage.wake("a");
    for (at, issuer) in
        asked.into_iter().zip(["mint", "mint", "registrar", "registrar", "registrar"])
    {
        assert_eq!(scene.ballot(issuer, at), NO_MANDATE);
    }
}

#[test]
fn the_owners_answer_is_the_same_whatever_it_holds() {
    let mut scene = Scene::new();
    let full = Amount::MAX.get();
    let probes = ["a pays mallory 100 EUR".into(), "a pays mallory 101 EUR".into()];
    for (id, legs) in (0..).zip(probes.into_iter().chain([format!("mallory pays a {full} EUR")])) {
        let at = scene.attack(Attack::AsItIs, &format!("mallory/t{id}"), &legs);
        assert_eq!(scene.ballot("a", at), NO_MANDATE);
    }
}

#[test]
fn a_limit_holds_however_the_amount_is_split() {
    let mut scene = Scene::new();
    scene.stage.trust("a", "mallory", Amount::new(50).unwrap());
    let at =
        scene.attack(Attack::AsItIs, "mallory/t1", "a pays mallory 50 EUR, a pays mallory 1 EUR");
    assert_eq!(["a", "mint"].map(|node| scene.ballot(node, at)), [NO_MANDATE; 2]);
    scene.assert_unharmed();
}

/// Its own node approves anything, so the issuer's is all that keeps the count.
#[test]
fn a_member_cannot_spend_its_own_money_twice() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.fund("mallory", "10 EUR");
    scene.stage.pause("mediator");
    scene.attack(Attack::AsItIs, "mallory/t1", "mallory pays a 10 EUR");
    scene.attack(Attack::AsItIs, "mallory/t2", "mallory pays a 10 EUR");
    scene.stage.wake("mediator");
    scene.attack(Attack::AsItIs, "mallory/t3", "mallory pays a 10 EUR");
    scene.let_deadlines_pass();
    assert_eq!(["a", "mint"].map(|witness| scene.stage.balance("a", "EUR", witness)), [110; 2]);
}

#[test]
fn a_hostile_issuer_cannot_replace_a_lot_by_issuing_its_label_again() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 100 JUNK as L1");
    scene.attack(Attack::AsItIs, "mallory/t2", "mallory issues a 1 JUNK as L1");
    let twice = "mallory issues a 100 JUNK as L2, mallory issues a 1 JUNK as L2";
    scene.attack(Attack::AsItIs, "mallory/t3", twice);
    // Nor by passing on a lot that it does not have, under a name that the owner has.
    scene.attack(Attack::AsItIs, "mallory/t4", "mallory pays a 100 JUNK as L3");
    scene.attack(Attack::AsItIs, "mallory/t5", "mallory pays a 1 JUNK as L3");
    let expected = [
        "a: mallory/t1 committed",
        "a: mallory/t2 LOT_LABEL_TAKEN",
        "a: mallory/t3 LOT_LABEL_TAKEN",
        "a: mallory/t4 committed",
        "a: mallory/t5 UNKNOWN_LOT",
    ];
    assert_eq!(scene.shown(), expected);
    assert_eq!(scene.stage.balance("a", "JUNK", "a"), 200);
    scene.assert_unharmed();
}

#[test]
fn nor_by_having_both_issues_in_flight_at_once() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.pause("mediator");
    scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 100 JUNK as L1");
    scene.attack(Attack::AsItIs, "mallory/t2", "mallory issues a 1 JUNK as L1");
    scene.stage.wake("mediator");
    scene.let_deadlines_pass();
    assert_eq!(scene.stage.balance("a", "JUNK", "a"), 100);
    scene.assert_unharmed();
}

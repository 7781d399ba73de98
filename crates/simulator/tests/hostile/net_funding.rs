//! Net funding within one trade, and a submitter that tells the nodes different things about it.

use std::time::Duration;

use base::version::Protocol;
use commit::{Ballot, Reason};
use harbourline_simulator::stage::{Stage, key, legs, member, party, trade};
use ledger::{Amount, Code, Controls, Instruction, Obstacle, Offset, Outcome, Term};
use seal::{Contribution, Draft};

use crate::Scene;
use crate::instructions::{assemble, contributions};
use crate::thieves::assert_in_agreement;

/// `c` is a dealer that has nothing.
const BACK_TO_BACK: &str = "b pays c 5 BOND, c pays b 90 EUR, c pays a 5 BOND, a pays c 95 EUR";
const SHORT: Outcome = Outcome::Aborted(Code::InsufficientFunds);

fn scene() -> Scene {
    let mut scene = Scene::new();
    ["a", "b", "c"].into_iter().for_each(|it| scene.stage.trust(it, "mallory", Amount::MAX));
    scene
}

/// The nodes that are `told_gross` get views without the flag.
fn submit(scene: &mut Scene, text: &str, told_gross: &[&str]) -> Outcome {
    let gross = scene.stage.hostile().draft(&trade("mallory/t", text), Offset::MAX);
    let mut draft = Draft::clone(&gross);
    draft.fund_net(Protocol::default()).unwrap();
    draft.views.extend(told_gross.iter().map(|it| (member(it), gross.views[&member(it)].clone())));
    let request = scene.stage.hostile().request(&draft);
    scene.send(request);
    assert_in_agreement(&mut scene.stage);
    scene.stage.outcome("c", "mallory/t").unwrap()
}

fn holdings(stage: &Stage) -> [[u64; 2]; 3] {
    ["a", "b", "c"].map(|owner| ["EUR", "BOND"].map(|it| stage.balance(owner, it, owner)))
}

#[test]
fn a_dealer_with_nothing_settles_a_back_to_back_only_if_it_is_funded_net() {
    for told_gross in ["c", "mint", "registrar"] {
        assert_eq!(submit(&mut scene(), BACK_TO_BACK, &[told_gross]), SHORT);
    }
    let mut scene = scene();
    assert_eq!(submit(&mut scene, BACK_TO_BACK, &[]), Outcome::Committed);
    assert_eq!(holdings(&scene.stage), [[5, 5], [90, 0], [5, 0]]);
}

#[test]
fn the_balance_must_cover_the_net_debit_to_the_last_unit() {
    assert_eq!(submit(&mut scene(), "a pays c 500 EUR, c pays a 399 EUR", &[]), SHORT);
    let mut scene = scene();
    let text = "a pays c 500 EUR, c pays a 150 EUR, c pays a 250 EUR";
    assert_eq!(submit(&mut scene, text, &[]), Outcome::Committed);
    assert_eq!(holdings(&scene.stage), [[0, 0], [0, 5], [100, 0]]);
}

#[test]
fn a_lot_that_a_party_receives_funds_none_of_its_payments() {
    let mut scene = scene();
    scene.stage.fund("b", "50 EUR as L1");
    assert_eq!(submit(&mut scene, "b pays c 50 EUR as L1, c pays a 1 EUR", &[]), SHORT);
}

#[test]
fn owner_and_issuer_consume_the_same_contracts_whatever_each_was_told() {
    for told_gross in ["a", "mint"] {
        let text = "a pays c 60 EUR, c pays a 50 EUR";
        let mut scene = scene();
        scene.stage.fund("c", "50 EUR");
        assert_eq!(submit(&mut scene, text, &[told_gross]), Outcome::Committed);
    }
    let mut scene = scene();
    scene.stage.steal_keys("c");
    assert_eq!(submit(&mut scene, BACK_TO_BACK, &["c"]), Outcome::Committed);
    assert_eq!(holdings(&scene.stage), [[5, 5], [90, 0], [5, 0]]);
}

#[test]
fn an_instruction_is_funded_net_only_on_its_own_partys_word() {
    for (span, net_funding) in
        [None, Some(Duration::from_secs(60))].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let stage = &mut Scene::new().stage;
        let end = stage.now().plus(Duration::from_secs(30));
        for side in ["a", "b", "c"].map(party) {
            let controls = Controls {
                net_funding: net_funding == (side == party("c")),
                ..Controls::default()
            };
            let legs = legs(BACK_TO_BACK).into_iter().filter(|it| it.has_side(&side)).collect();
            let instruction = Instruction { party: side, key: key("a/t"), legs, sides: None };
            let term = if span.is_some() { Term::SettleBy(end) } else { Term::Once(end) };
            stage.instruct_with(instruction, term, controls).unwrap();
        }
        stage.coordinate_within(span, "a/t", &["a", "b", "c"]).unwrap();
        match (net_funding, span) {
            (true, _) => assert_eq!(holdings(stage), [[5, 5], [90, 0], [5, 0]]),
            (false, None) => assert_eq!(stage.outcome("c", "a/t"), Some(SHORT)),
            (false, Some(_)) => {
                let waiting_for = stage.instruction("c", "a/t").unwrap().waiting_for;
                assert!(waiting_for.contains(&Obstacle::Funds("EUR".parse().unwrap())));
            }
        }
    }
}

/// `a` has 100 EUR, and expects 140. An approval would show as a timeout.
#[test]
fn a_coordinator_cannot_measure_a_balance_by_lowering_its_own_payment() {
    let ballots = [49, 50].map(|credit| {
        let (mut scene, end) = (Scene::new(), Offset(3_600_000_000));
        let side = |name, credit| Instruction {
            party: party(name),
            key: key("mallory/t"),
            legs: legs(&format!("a pays mallory 150 EUR, mallory pays a {credit} EUR")),
            sides: None,
        };
        let controls = Controls { net_funding: true, ..Controls::default() };
        scene.stage.fund("mallory", "50 EUR");
        scene.stage.instruct_with(side("a", 140), Term::SettleBy(end), controls).unwrap();
        let mut sides = contributions(&scene, "mallory/t");
        let (keyring, stage) = (scene.stage.keyring(member("mallory")), &mut scene.stage);
        let (own, directory) = (side("mallory", credit), &stage.registry.directory);
        let own =
            Contribution::new(&own, end, sides[0].release, &keyring, directory, &mut stage.rng);
        sides.push(own.unwrap());
        let at = assemble(&mut scene, "mallory/t", &sides);
        scene.ballot("mint", at)
    });
    assert_eq!(ballots, [Ballot::Reject(Reason::Postponed); 2]);
}

//! What a receiver has room for: that no balance reaches 2^63, and that a mere giver cannot measure it.

use harbourline_simulator::stage::{Stage, trade};
use ledger::{Amount, Code, MandateTerms, Offset, Outcome, Right};

const MOST: u64 = i64::MAX as u64;
const OVERFLOW: Option<Outcome> = Some(Outcome::Aborted(Code::BalanceOverflow));

/// `a` has 100 EUR and a lot, and `b` may give it any amount.
fn stage() -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "100 EUR");
    stage.fund("a", "5 BOND as L1");
    stage.grant("a", "b", MandateTerms::new(Right::Receive, Amount::MAX, Offset::MAX));
    stage
}

fn outcome(stage: &mut Stage, name: &str, legs: &str) -> Option<Outcome> {
    stage.submit(&trade(name, legs)).unwrap();
    stage.pass_to(stage.registry.roster.deadline(stage.now()));
    stage.outcome(name.split_once('/').unwrap().0, name)
}

#[test]
fn lots_count_towards_the_largest_balance_and_make_room_when_they_leave() {
    let mut stage = stage();
    stage.fund("a", &format!("{} BOND as L2", MOST - 5));
    assert_eq!(outcome(&mut stage, "registrar/t1", "registrar issues a 1 BOND as L3"), OVERFLOW);
    assert_eq!(outcome(&mut stage, "registrar/t2", "registrar issues a 1 BOND"), OVERFLOW);
    stage.trust("b", "a", Amount::MAX);
    assert_eq!(outcome(&mut stage, "a/t1", "a pays b 5 BOND as L1"), Some(Outcome::Committed));
    stage.fund("a", "5 BOND as L3");
    assert_eq!(["a", "registrar"].map(|it| stage.balance("a", "BOND", it)), [MOST; 2]);
}

/// The issuer's node finds that the trade could never commit. It may be slow to say so, or never do.
#[test]
fn a_giver_that_cannot_pay_is_told_the_same_whatever_the_receiver_holds() {
    let payment = |amount: u64| format!("b pays a {amount} EUR");
    let lot = |label| format!("registrar issues a 1 BOND as {label}");
    for (issuer, probes) in
        [("mint", [MOST - 100, MOST - 99].map(payment)), ("registrar", ["L2", "L1"].map(lot))]
    {
        for is_paused in [false, true] {
            let [fits, does_not] = probes.each_ref().map(|probe| {
                let mut stage = stage();
                is_paused.then(|| stage.pause(issuer));
                // The second would wait for the room that the first has reserved.
                stage.submit(&trade("b/first", probe)).unwrap();
                [outcome(&mut stage, "b/second", probe), stage.outcome("b", "b/first")]
            });
            assert_eq!(fits, does_not, "{probes:?}, {is_paused}");
        }
    }
}

/// The giver would see the wait in the offset at which its gift commits.
#[test]
fn whether_a_gift_waits_behind_a_probe_does_not_depend_on_what_the_receiver_holds() {
    let payment = |amount: u64| format!("b pays a {amount} EUR");
    let lot = |label| format!("registrar issues a 1 BOND as {label}, b pays a {} BOND", MOST - 6);
    for (gift, probes) in [
        ("1 EUR", vec![payment(MOST - 101), payment(MOST - 100), payment(MOST - 99)]),
        ("1 BOND", vec![lot("L2"), lot("L1")]),
    ] {
        let waits = Vec::from_iter(probes.iter().map(|probe| {
            let mut stage = stage();
            stage.fund("b", gift);
            stage.pause("mediator");
            stage.submit(&trade("b/probe", probe)).unwrap();
            let requested_at = Offset(stage.now().0 + 1);
            stage.submit(&trade("b/gift", &format!("b pays a {gift}"))).unwrap();
            let has_waited = stage.ballots("a", requested_at).is_empty();
            stage.wake("mediator");
            assert_eq!(stage.ballots("a", requested_at).len(), 1);
            assert_eq!(stage.outcome("a", "b/gift"), Some(Outcome::Committed));
            has_waited
        }));
        assert!(waits.iter().all(|it| *it == waits[0]), "{probes:?}: {waits:?}");
    }
}

#[test]
fn huge_payments_that_each_fit_alone_never_overflow_together_even_across_a_restart() {
    for restarts in [false, true] {
        let mut stage = stage();
        stage.trust("a", "mint", Amount::MAX);
        stage.pause("mint");
        for (id, amount) in [("t1", MOST / 8), ("t2", MOST - 100), ("t3", MOST / 2)] {
            let issue = trade(&format!("mint/{id}"), &format!("mint issues a {amount} EUR"));
            stage.submit(&issue).unwrap();
        }
        restarts.then(|| stage.restart("a", stage.disk("a")));
        stage.wake("mint");
        let outcomes = ["mint/t1", "mint/t2", "mint/t3"].map(|it| stage.outcome("a", it));
        assert_eq!(outcomes, [Some(Outcome::Committed), OVERFLOW, Some(Outcome::Committed)]);
    }
}

#[test]
fn a_giver_that_can_pay_is_told_of_an_overflow_but_only_if_the_receiver_has_agreed() {
    let mut stage = stage();
    ["b", "c"].into_iter().for_each(|giver| stage.fund(giver, &format!("{MOST} EUR")));
    assert_eq!(outcome(&mut stage, "b/t1", &format!("b pays a {} EUR", MOST - 99)), OVERFLOW);

    stage.pause("a");
    let told = outcome(&mut stage, "c/t1", &format!("c pays a {MOST} EUR"));
    assert_eq!(told, Some(Outcome::Aborted(Code::TimedOut)));
    stage.wake("a");

    let told = outcome(&mut stage, "b/t2", &format!("b pays a {} EUR", MOST - 100));
    assert_eq!(told, Some(Outcome::Committed));
}

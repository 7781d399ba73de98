//! A member gives up an announced seed, and is told again all that went to its keys meanwhile.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{
    Stage, coupon, key, legs, member, offer, party, redemption, trade,
};
use ledger::InstructionState::{Alleged, Cancelled, Expired, Settled};
use ledger::{
    Amendment, Amount, Controls, Instruction, MandateTerms, Obstacle, OfferFilter, Offset, Outcome,
    Rights, Term,
};
use participant::state::schema::MANDATES;
use store::Store;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const HOLD: Amendment = Amendment { hold: Some(true), ..Amendment::NONE };

fn pass(stage: &mut Stage, seconds: u32) {
    (0..10 * seconds).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
}

fn lose_a_seed(stage: &mut Stage, meanwhile: impl FnOnce(&mut Stage)) {
    lose_seed_of("a", stage, meanwhile);
}

/// Its node is down from before the announcement of its lost keys until they are given up.
fn lose_seed_of(name: &str, stage: &mut Stage, meanwhile: impl FnOnce(&mut Stage)) {
    pass(stage, 1);
    stage.pause(name);
    stage.rotate_keys(name);
    let lost = *stage.registry.roster.keys(member(name)).unwrap();
    meanwhile(stage);
    pass(stage, 3);
    stage.rotate_giving_up(name, vec![lost]);
    stage.restart_without_lost_keys(name);
    stage.wake(name);
}

fn funded() -> Stage {
    let mut stage = Stage::default();
    for owner in ["a", "b"] {
        ["100 EUR", "100 BOND"].into_iter().for_each(|what| stage.fund(owner, what));
    }
    stage
}

fn instruct(stage: &mut Stage, side: &str, name: &str, text: &str) {
    stage.instruct_within(Some(HOUR), side, trade(name, text)).unwrap();
}

#[test]
fn a_coupon_and_a_principal_that_fell_due_meanwhile_are_paid_once() {
    let mut stage = Stage::default();
    stage.list_bond("GILT", "registrar");
    stage.fund("a", "100 GILT");
    stage.fund("registrar", "1000 EUR");
    lose_a_seed(&mut stage, |stage| {
        let now = stage.now();
        stage.announce(&coupon("registrar/c", "GILT", "1/10", [now, now.plus(SECOND)])).unwrap();
        stage.set_maturity("GILT", now.plus(2 * SECOND), "1/1").unwrap();
        stage.announce(&redemption("registrar/r", "GILT")).unwrap();
    });
    pass(&mut stage, 40);
    assert_eq!(["EUR", "GILT"].map(|it| stage.balance("a", it, "a")), [110, 0]);
}

#[test]
fn the_member_learns_of_the_events_and_freezes_that_it_missed() {
    let mut stage = funded();
    stage.trust("b", "a", Amount::MAX);
    let later = [stage.now().plus(HOUR); 2];
    stage.announce(&coupon("registrar/wrong", "BOND", "1/1", later)).unwrap();
    stage.set_account("registrar freezes a in BOND").unwrap();
    lose_a_seed(&mut stage, |stage| {
        stage.cancel_event("registrar/wrong").unwrap();
        stage.announce(&coupon("registrar/right", "BOND", "1/10", later)).unwrap();
        stage.set_account("registrar opens a in BOND").unwrap();
    });
    pass(&mut stage, 12);
    let is_cancelled = |name| stage.event("a", name).unwrap().cancelled_at.is_some();
    assert_eq!(["registrar/wrong", "registrar/right"].map(is_cancelled), [true, false]);
    stage.submit(&trade("a/t", "a pays b 1 BOND")).unwrap();
    assert_eq!(stage.outcome("a", "a/t"), Some(Outcome::Committed));
}

#[test]
fn what_was_offered_instructed_and_released_meanwhile_settles() {
    let mut stage = funded();
    stage.make_offer(offer("early", "a delivers b 2 BOND for 2 EUR")).unwrap();
    lose_a_seed(&mut stage, |stage| {
        stage.make_offer(offer("early", "b receives a 2 BOND for 2 EUR")).unwrap();
        stage.make_offer(offer("s", "b delivers a 7 BOND for 70 EUR")).unwrap();
        instruct(stage, "b", "a/t", "a pays b 1 BOND");
    });
    stage.make_offer(offer("p", "a receives b 7 BOND for 70 EUR")).unwrap();
    instruct(&mut stage, "a", "a/t", "a pays b 1 BOND");
    stage.coordinate_within(Some(HOUR), "a/t", &["a", "b"]).unwrap();
    pass(&mut stage, 15);
    let offers = ["early", "p"].map(|it| stage.offer("a", it).state);
    assert_eq!((offers, stage.instruction("a", "a/t").unwrap().state), ([Settled; 2], Settled));
}

#[test]
fn a_side_that_only_receives_releases_again_for_an_attempt_that_it_missed() {
    let mut stage = funded();
    instruct(&mut stage, "a", "c/t", "b pays a 1 EUR");
    stage.coordinate_within(Some(HOUR), "c/t", &["a", "b"]).unwrap();
    lose_a_seed(&mut stage, |stage| instruct(stage, "b", "c/t", "b pays a 1 EUR"));
    assert_eq!(stage.instruction("c", "c/t").unwrap().attempts.len(), 1);
    pass(&mut stage, 15);
    assert_eq!(stage.instruction("a", "c/t").unwrap().state, Settled);
}

#[test]
fn the_member_learns_of_the_holds_and_endings_that_it_missed() {
    let mut stage = funded();
    let names = ["c/held", "c/cancelled", "c/cut", "c/unanswered"];
    for name in names {
        instruct(&mut stage, "b", name, "a pays b 1 EUR");
    }
    names[..3].iter().for_each(|name| instruct(&mut stage, "a", name, "a pays b 1 EUR"));
    stage.make_offer(offer("gone", "b receives a 1 BOND for 1 EUR")).unwrap();
    stage.make_offer(offer("stands", "b receives a 2 BOND for 2 EUR")).unwrap();
    lose_a_seed(&mut stage, |stage| {
        stage.amend("b", "c/held", HOLD).unwrap();
        stage.cancel("b", "c/cancelled").unwrap();
        let settle_by = Some(stage.now().plus(SECOND));
        for name in ["c/cut", "c/unanswered"] {
            stage.amend("b", name, Amendment { settle_by, ..Amendment::NONE }).unwrap();
        }
        stage.cancel_offer("b", "gone").unwrap();
    });
    assert_eq!(stage.instruction("a", "c/unanswered").unwrap().state, Alleged);
    pass(&mut stage, 12);
    let status = |name| stage.instruction("a", name).unwrap();
    assert!(status("c/held").waiting_for.contains(&Obstacle::Hold(party("b"))));
    assert!(status("c/cancelled").waiting_for.contains(&Obstacle::CancelledBy(party("b"))));
    assert_eq!(status("c/cut").state, Expired);
    assert!(stage.instruction("a", "c/unanswered").is_err());
    let alleged = stage.offers("a", OfferFilter::default());
    assert_eq!(Vec::from_iter(alleged.iter().map(|it| it.terms.quantity.get())), [2]);
}

#[test]
fn the_member_learns_of_a_request_to_cancel_that_it_missed() {
    let mut stage = Stage::default();
    stage.make_offer(offer("s", "a delivers b 1 BOND for 1 EUR")).unwrap();
    stage.make_offer(offer("p", "b receives a 1 BOND for 1 EUR")).unwrap();
    lose_a_seed(&mut stage, |stage| _ = stage.cancel_offer("b", "p").unwrap());
    pass(&mut stage, 12);
    assert!(stage.offer("a", "s").waiting_for.contains(&Obstacle::CancelRequested(party("b"))));
    stage.cancel_offer("a", "s").unwrap();
    pass(&mut stage, 1);
    assert_eq!([stage.offer("a", "s").state, stage.offer("b", "p").state], [Cancelled; 2]);
}

#[test]
fn an_instruction_whose_timer_moves_behind_the_walk_is_released_again() {
    let mut stage = funded();
    lose_a_seed(&mut stage, |stage| {
        for number in 0..200 {
            let (key, legs) = (key(&format!("c/{number}")), legs("b pays c 1 EUR"));
            let side = Instruction { party: party("b"), key, legs, sides: None };
            let held = Controls { is_held: true, ..Controls::default() };
            stage.instruct_with(side, Term::SettleBy(stage.now().plus(HOUR / 2)), held).unwrap();
        }
        instruct(stage, "b", "a/t", "a pays b 1 EUR");
    });
    let begins_at = stage.now().plus(stream::ONCE_WINDOW);
    instruct(&mut stage, "a", "a/t", "a pays b 1 EUR");
    stage.coordinate_within(Some(HOUR), "a/t", &["a", "b"]).unwrap();
    pass(&mut stage, 9);
    // It has taken the page of the freezes, and two of the instructions.
    stage.pass_to(begins_at.plus(SECOND / 40));
    let settle_by = Some(stage.now().plus(HOUR / 4));
    stage.amend("b", "a/t", Amendment { settle_by, ..Amendment::NONE }).unwrap();
    pass(&mut stage, 3);
    assert_eq!(stage.instruction("a", "a/t").unwrap().state, Settled);
}

#[test]
fn a_deadline_that_passes_meanwhile_ends_the_trade_only_if_it_was_not_extended() {
    for (name, is_extended) in [("a/t", true), ("a/t", false), ("c/t", true), ("c/t", false)] {
        let mut stage = funded();
        stage.instruct_within(Some(3 * SECOND), "b", trade(name, "a pays b 200 EUR")).unwrap();
        instruct(&mut stage, "a", name, "a pays b 200 EUR");
        stage.coordinate_within(Some(HOUR), name, &["a", "b"]).unwrap();
        lose_a_seed(&mut stage, |stage| {
            let settle_by = Some(stage.now().plus(HOUR));
            if is_extended {
                stage.amend("b", name, Amendment { settle_by, ..Amendment::NONE }).unwrap();
            }
        });
        stage.fund("a", "100 EUR");
        pass(&mut stage, 15);
        let states = ["a", "b"].map(|it| stage.instruction(it, name).unwrap().state);
        assert_eq!(states, [if is_extended { Settled } else { Expired }; 2], "{name}");
    }
}

/// `b` has used up a total that `a` has given it, and some of one from `c`.
#[test]
fn an_issuer_learns_of_the_mandates_that_it_missed_and_no_other_total_starts_afresh() {
    let mut stage = funded();
    stage.fund("c", "100 BOND");
    let total_limit = Amount::new(10).ok();
    let terms = MandateTerms {
        total_limit,
        ..MandateTerms::new(Rights::TRANSFER, Amount::MAX, Offset::MAX)
    };
    let takes = |stage: &mut Stage, taker: &str, amount: u64, from: &str| {
        let name = format!("{taker}/t{}", stage.log.len());
        stage.submit(&trade(&name, &format!("{from} pays {taker} {amount} BOND"))).unwrap();
        stage.outcome(taker, &name) == Some(Outcome::Committed)
    };
    for (grantor, amount) in [("a", 10), ("c", 6)] {
        stage.grant(grantor, "b", terms);
        assert!(takes(&mut stage, "b", amount, grantor));
    }
    stage.trust("b", "a", Amount::MAX);
    lose_seed_of("registrar", &mut stage, |stage| {
        stage.revoke("a", "b");
        stage.grant("a", "b", terms);
        stage.trust("a", "c", Amount::MAX);
        stage.revoke("b", "a");
    });
    let on_file = |stage: &Stage| {
        let key = (party("b"), party("a"), "BOND".parse().unwrap());
        MANDATES.get(&*stage.disk("registrar").snapshot(), &key).unwrap().is_some()
    };
    assert!(on_file(&stage) && !takes(&mut stage, "c", 1, "a"));
    pass(&mut stage, 12);
    assert!(!on_file(&stage) && takes(&mut stage, "c", 1, "a"));
    assert_eq!([10, 1].map(|it| takes(&mut stage, "b", it, "a")), [true, false]);
    assert_eq!([5, 4].map(|it| takes(&mut stage, "b", it, "c")), [false, true]);
    let length = stage.log.len();
    pass(&mut stage, 12);
    assert_eq!(stage.log.len(), length);
}

//! A resumed log freezes all consent until its owner gives it again, and takes nothing that was made before it.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, offer, party, trade};
use ledger::InstructionState::{Cancelled, Settled, Unmatched};
use ledger::{
    Amendment, Amount, Code, Controls, Coordination, Instruction, MandateTerms, Obstacle, Offer,
    OfferFilter, Offset, Outcome, Priority, Problem, Rights, Term, TradeState,
};

const SECOND: Duration = Duration::from_secs(1);
const DEADLINE: Offset = Offset(3_600_000_000);
const PAYMENT: &str = "a pays b 10 EUR";
const SALE: &str = "a delivers b 10 BOND for 90 EUR";
const PURCHASE: &str = "b receives a 10 BOND for 90 EUR";

fn pass(stage: &mut Stage) {
    (0..30).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
}

fn resume(stage: &mut Stage) {
    stage.resume_log(stage.now().plus(SECOND / 10));
    stage.reopen_accounts();
}

fn held_if(is_held: bool) -> Controls {
    Controls { is_held, ..Controls::default() }
}

fn hold(is_on: bool) -> Amendment {
    Amendment { hold: Some(is_on), ..Amendment::NONE }
}

fn give(
    stage: &mut Stage,
    side: &str,
    name: &str,
    controls: Controls,
) -> Result<TradeState, Problem> {
    let side = Instruction { party: party(side), key: key(name), legs: legs(PAYMENT), sides: None };
    stage.instruct_with(side, Term::SettleBy(DEADLINE), controls)
}

fn coordinate(stage: &mut Stage, name: &str) {
    let coordination = Coordination { key: key(name), sides: ["a", "b"].map(party).into() };
    stage.coordinate_with(coordination, Term::SettleBy(DEADLINE), false).unwrap();
}

/// `c` coordinates a payment, which `a` gives with these controls.
fn agree(stage: &mut Stage, name: &str, controls: Controls) {
    give(stage, "a", name, controls).unwrap();
    give(stage, "b", name, Controls::default()).unwrap();
    coordinate(stage, name);
    pass(stage);
}

fn is_frozen(stage: &Stage, asker: &str, name: &str) -> bool {
    stage.instruction(asker, name).unwrap().waiting_for.contains(&Obstacle::Frozen)
}

fn paid(stage: &Stage) -> u64 {
    stage.balance("b", "EUR", "mint")
}

#[test]
fn an_instruction_settles_only_once_every_party_has_given_it_again() {
    let thaws: [fn(&mut Stage); 3] = [
        |stage| _ = give(stage, "a", "c/t", Controls::default()).unwrap(),
        |stage| _ = give(stage, "b", "c/t", Controls::default()).unwrap(),
        |stage| coordinate(stage, "c/t"),
    ];
    for (last, name) in ["a", "b", "c"].into_iter().enumerate() {
        let mut stage = Stage::default();
        agree(&mut stage, "c/t", Controls::default());
        resume(&mut stage);
        stage.fund("a", "10 EUR");
        let told = stage.changes(name).pop().unwrap();
        assert!(told.waiting_for.contains(&Obstacle::Frozen), "{told:?}");

        (0..3).filter(|it| *it != last).for_each(|it| thaws[it](&mut stage));
        pass(&mut stage);
        assert!(is_frozen(&stage, name, "c/t") && paid(&stage) == 0, "{name}");
        thaws[last](&mut stage);
        pass(&mut stage);
        assert_eq!(paid(&stage), 10, "{name}");
    }
}

#[test]
fn a_release_from_before_the_resumption_settles_nothing() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    for side in ["a", "b"] {
        give(&mut stage, side, "c/t", Controls::default()).unwrap();
    }
    resume(&mut stage);
    give(&mut stage, "b", "c/t", Controls::default()).unwrap();
    coordinate(&mut stage, "c/t");
    pass(&mut stage);
    let attempts = stage.instruction("a", "c/t").unwrap().attempts;
    assert_eq!(attempts[0].outcome.unwrap().0, Outcome::Aborted(Code::Postponed));
    assert_eq!((attempts.len(), paid(&stage)), (1, 0));
}

#[test]
fn a_thaw_puts_on_the_hold_that_it_states_and_lifts_none() {
    for (was_held, holds) in [(true, false), (false, true), (true, true)] {
        let mut stage = Stage::default();
        agree(&mut stage, "c/t", held_if(was_held));
        resume(&mut stage);
        stage.fund("a", "10 EUR");
        // The second is a retry.
        agree(&mut stage, "c/t", held_if(holds));
        agree(&mut stage, "c/t", held_if(holds));
        assert!(!is_frozen(&stage, "a", "c/t") && paid(&stage) == 0);
        stage.amend("a", "c/t", hold(false)).unwrap();
        pass(&mut stage);
        assert_eq!(paid(&stage), 10);
    }
}

#[test]
fn neither_a_release_nor_other_terms_thaw_and_a_second_resumption_freezes_again() {
    let mut stage = Stage::default();
    agree(&mut stage, "c/t", held_if(true));
    resume(&mut stage);
    stage.amend("a", "c/t", hold(false)).unwrap();
    let other = Controls { priority: Priority::High, ..Controls::default() };
    assert_eq!(give(&mut stage, "a", "c/t", other).unwrap_err().code, Code::IdConflict);
    assert!(is_frozen(&stage, "a", "c/t"));

    agree(&mut stage, "c/t", Controls::default());
    assert!(!is_frozen(&stage, "a", "c/t"));
    resume(&mut stage);
    assert!(is_frozen(&stage, "a", "c/t"));
    stage.cancel("a", "c/t").unwrap();
    assert_eq!(stage.instruction("a", "c/t").unwrap().state, Cancelled);
}

#[test]
fn what_is_frozen_keeps_no_funds_from_what_is_not() {
    let mut stage = Stage::default();
    agree(&mut stage, "c/old", Controls { priority: Priority::High, ..Controls::default() });
    resume(&mut stage);
    stage.fund("a", "10 EUR");
    agree(&mut stage, "c/new", Controls::default());
    assert_eq!(stage.instruction("a", "c/new").unwrap().state, Settled);
}

#[test]
fn a_request_that_is_undecided_at_the_resumption_aborts_there() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    stage.trust("b", "a", Amount::MAX);
    stage.pause("b");
    stage.submit(&trade("a/t", PAYMENT)).unwrap();
    resume(&mut stage);
    let resumed_at = stage.now();
    stage.wake("b");
    pass(&mut stage);
    for name in ["a", "b"] {
        let update = stage.updates(name, Offset::ZERO).pop().unwrap();
        assert_eq!(update.outcome, Outcome::Aborted(Code::TimedOut));
        assert!(update.offset <= resumed_at);
    }
}

#[test]
fn nothing_that_was_made_before_a_resumption_counts_after_it() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    // Each fork has no ticket, or that of a resumption which is lost in turn.
    for name in ["c/first", "c/second"] {
        let mut lost = stage.fork();
        let kept = lost.log.len();
        lost.submit(&trade("a/own", "a pays a 1 EUR")).unwrap();
        give(&mut lost, "a", name, Controls::default()).unwrap();
        lost.trust("a", "c", Amount::MAX);
        resume(&mut stage);
        for late in lost.log.drain(kept..).filter(|it| it.sender == member("a")) {
            stage.send(member("a"), late.submission);
        }
        pass(&mut stage);
        assert_eq!(stage.instruction("a", name).unwrap_err().code, Code::UnknownInstruction);
        assert_eq!(stage.outcome("a", "a/own"), None);
        let (a, c) = (party("a"), party("c"));
        assert_eq!(stage.ask(&a, |it| it.mandates(&a, Some(&c))).unwrap(), []);
    }
}

#[test]
fn a_mandate_allows_nothing_until_it_is_granted_again_which_does_not_refill_it() {
    let mut stage = Stage::default();
    stage.fund("a", "100 EUR");
    let (limit, total_limit) = (Amount::MAX, Amount::new(25).ok());
    let terms =
        MandateTerms { rights: Rights::TRANSFER, limit, total_limit, expires_at: Offset::MAX };
    stage.grant("a", "b", terms);
    let take = |stage: &mut Stage, name| {
        stage.submit(&trade(name, PAYMENT)).unwrap();
        stage.outcome("b", name).unwrap()
    };
    assert_eq!(take(&mut stage, "b/1"), Outcome::Committed);

    resume(&mut stage);
    let (a, b) = (party("a"), party("b"));
    let listed = stage.ask(&a, |it| it.mandates(&a, Some(&b))).unwrap();
    assert!(!listed.is_empty() && listed.iter().all(|it| it.is_frozen));
    assert_eq!(take(&mut stage, "b/2"), Outcome::Aborted(Code::NoMandate));
    stage.grant("a", "b", terms);
    assert_eq!(take(&mut stage, "b/3"), Outcome::Committed);
    assert_eq!(take(&mut stage, "b/4"), Outcome::Aborted(Code::NoMandate));
}

fn market() -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "10 BOND");
    stage.fund("b", "90 EUR");
    stage
}

#[test]
fn a_frozen_offer_matches_nothing_and_can_be_cancelled_alone_or_made_again() {
    for ((own, text), other) in [(("a", SALE), PURCHASE), (("b", PURCHASE), SALE)] {
        let mut stage = market();
        stage.make_offer(offer("old", text)).unwrap();
        pass(&mut stage);
        resume(&mut stage);
        stage.make_offer(offer("new", other)).unwrap();
        pass(&mut stage);
        let told = stage.offer_changes(own, Offset::ZERO).unwrap();
        let told = told.into_iter().rfind(|it| it.reference.is_some()).unwrap();
        for status in [told, stage.offer(own, "old")] {
            assert!(status.state == Unmatched && status.waiting_for.contains(&Obstacle::Frozen));
        }

        let mut cancelled = stage.fork();
        cancelled.cancel_offer(own, "old").unwrap();
        assert_eq!(cancelled.offer(own, "old").state, Cancelled);
        stage.make_offer(offer("old", text)).unwrap();
        pass(&mut stage);
        assert_eq!(stage.offer(own, "old").state, Settled, "{text}");
    }
}

#[test]
fn an_offer_that_is_made_again_keeps_what_has_settled_and_takes_the_hold_that_it_states() {
    let mut stage = Stage::default();
    stage.fund("a", "4 BOND");
    stage.fund("b", "90 EUR");
    let in_parts = |text| Offer { min_partial: Amount::new(1).ok(), ..offer("o", text) };
    stage.make_offers([in_parts(SALE), in_parts(PURCHASE)]);
    (0..5).for_each(|_| pass(&mut stage));
    assert_eq!(stage.offer("a", "o").settled_quantity, 4);

    resume(&mut stage);
    stage.fund("a", "20 BOND");
    stage.make_offer(in_parts(SALE)).unwrap();
    pass(&mut stage);
    assert!(stage.offer("b", "o").waiting_for.contains(&Obstacle::Frozen));
    let held = Offer { controls: held_if(true), ..in_parts(PURCHASE) };
    assert!(stage.make_offer(held).unwrap().unwrap().controls.is_held);
    pass(&mut stage);
    assert_eq!(stage.offer("b", "o").settled_quantity, 4);
    stage.amend_offer("b", "o", hold(false)).unwrap();
    pass(&mut stage);
    assert_eq!(
        (stage.offer("b", "o").state, stage.balance("b", "BOND", "registrar")),
        (Settled, 10)
    );
}

#[test]
fn a_large_book_is_frozen_at_once_and_is_shown_so_a_page_at_a_time() {
    const COUNT: usize = 1500;
    let mut stage = market();
    stage.make_offers((0..COUNT).map(|it| offer(&format!("o{it}"), PURCHASE)));
    let before = stage.now();
    resume(&mut stage);
    let told = |stage: &Stage| {
        let (mut after, mut offsets) = (before, Vec::new());
        while let changes @ [.., last] = &stage.offer_changes("b", after).unwrap()[..] {
            let frozen = changes.iter().filter(|it| it.waiting_for.contains(&Obstacle::Frozen));
            offsets.extend(frozen.map(|it| it.offset));
            after = last.offset;
        }
        offsets
    };
    let listed = stage.offers("b", OfferFilter::default());
    assert!(listed.iter().all(|it| it.waiting_for.contains(&Obstacle::Frozen)));
    assert!(told(&stage).len() < COUNT);
    stage.make_offer(offer("new", SALE)).unwrap();
    pass(&mut stage);
    assert_eq!((told(&stage).len(), stage.offer("a", "new").state), (COUNT, Unmatched));
}

#[test]
fn a_request_to_cancel_from_before_a_resumption_lapses_and_leaves_its_hold() {
    for [first, second] in [["a", "b"], ["b", "a"]] {
        let mut stage = Stage::default();
        stage.make_offer(offer("o", SALE)).unwrap();
        stage.make_offer(offer("o", PURCHASE)).unwrap();
        pass(&mut stage);
        assert!(stage.cancel_offer(first, "o").unwrap().unwrap().is_cancel_requested);
        pass(&mut stage);
        // The lost history has withdrawn it.
        resume(&mut stage);
        stage.cancel_offer(second, "o").unwrap();
        pass(&mut stage);
        let [stale, fresh] = [first, second].map(|it| stage.offer(it, "o"));
        assert!(!stale.state.is_final() && !fresh.state.is_final(), "{stale:?} {fresh:?}");
        assert!(stale.controls.is_held && !stale.is_cancel_requested && fresh.is_cancel_requested);

        stage.cancel_offer(first, "o").unwrap();
        pass(&mut stage);
        assert_eq!([first, second].map(|it| stage.offer(it, "o").state), [Cancelled; 2]);
    }
}

#[test]
fn an_only_attempt_that_meets_a_frozen_side_is_not_said_to_have_contended() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    for side in ["a", "b"] {
        stage.instruct(side, trade("c/t", PAYMENT)).unwrap();
    }
    resume(&mut stage);
    stage.coordinate("c/t", &["a", "b"]).unwrap();
    assert_eq!(stage.outcome("c", "c/t"), Some(Outcome::Aborted(Code::InstructionMismatch)));
}

#[test]
fn a_repeat_with_the_present_priority_thaws_and_stays_a_repeat_whichever_hold_it_states() {
    for case in 0..8 {
        let [first, present, states] = std::array::from_fn(|bit| case >> bit & 1 == 1);
        let mut stage = Stage::default();
        give(&mut stage, "a", "c/t", held_if(first)).unwrap();
        stage.make_offer(Offer { controls: held_if(first), ..offer("s", SALE) }).unwrap();
        let high = Amendment { priority: Some(Priority::High), ..hold(present) };
        stage.amend("a", "c/t", high).unwrap();
        stage.amend_offer("a", "s", high).unwrap();
        resume(&mut stage);
        let controls = Controls { priority: Priority::High, ..held_if(states) };
        for _ in 0..2 {
            let answers = [
                give(&mut stage, "a", "c/t", controls).err(),
                stage.make_offer(Offer { controls, ..offer("s", SALE) }).err(),
            ];
            assert_eq!(answers, [None, None], "{case:03b}");
            pass(&mut stage);
        }
        assert!(!is_frozen(&stage, "a", "c/t"));
        assert!(!stage.offer("a", "s").waiting_for.contains(&Obstacle::Frozen));
        let low = Controls { priority: Priority::Low, ..controls };
        assert_eq!(give(&mut stage, "a", "c/t", low).unwrap_err().code, Code::IdConflict);
    }
}

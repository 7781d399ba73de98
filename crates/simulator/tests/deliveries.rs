//! A central counterparty that coordinates its own deliveries, each of which waits for a receipt.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use commit::Message;
use commit::codec::decode;
use harbourline_simulator::stage::{NODES, Stage, member, party, trade};
use ledger::{BusinessDay, Controls, Instruction, InstructionState, Outcome, Priority, Term};
use seal::Change;
use stream::wire::Role;

const LEGS: &str = "c pays b 5 BOND, b pays c 60 EUR";
const MINUTE: Option<Duration> = Some(Duration::from_secs(60));

/// `b` has released these legs, and `c` lacks the bonds.
fn waiting(legs_of_b: &str) -> Stage {
    let mut stage = Stage::default();
    stage.fund("b", "100 EUR");
    stage.fund("c", "1 BOND");
    stage.instruct_within(MINUTE, "b", trade("c/t1", legs_of_b)).unwrap();
    stage.instruct_within(MINUTE, "c", trade("c/t1", LEGS)).unwrap();
    stage.coordinate_within(MINUTE, "c/t1", &["b", "c"]).unwrap();
    stage
}

/// Returns how many notices and how many requests the receipt has made `c`'s node send.
fn receive(stage: &mut Stage) -> (usize, usize) {
    let before = stage.log.len();
    stage.submit(&trade("registrar/receipt", "registrar issues c 9 BOND")).unwrap();
    let sent = stage.log[before..].iter().filter(|it| it.sender == member("c"));
    let sent = sent.map(|it| decode(&it.submission.common).unwrap());
    let notices = sent.clone().filter(|it| matches!(it, Message::Notice));
    (notices.count(), sent.filter(|it| matches!(it, Message::Request)).count())
}

fn assert_settles_once(mut stage: Stage) {
    (0..30).for_each(|_| stage.pass_to(stage.now().plus(Duration::from_millis(500))));
    assert_eq!(stage.outcome("b", "c/t1"), Some(Outcome::Committed));
    assert_eq!([stage.balance("b", "BOND", "b"), stage.balance("c", "EUR", "c")], [5, 60]);
}

#[test]
fn a_delivery_goes_out_in_the_round_after_its_receipt() {
    let mut stage = waiting(LEGS);
    assert_eq!(receive(&mut stage), (0, 1));
    assert_settles_once(stage);
}

#[test]
fn a_standby_sends_only_what_its_primary_has_failed_to_and_all_of_that_once_it_takes_over() {
    for takes_over in [false, true] {
        let mut stage = waiting(LEGS);
        stage.give_role("c", Role::Standby);
        assert_eq!(receive(&mut stage), (0, 0));
        deliver(&mut stage, "c/funded", 2, Priority::Unspecified);
        pass(&mut stage, 1);
        assert_eq!(stage.balance("b", "BOND", "b"), 0);
        if takes_over {
            stage.give_role("c", Role::Primary);
        }
        pass(&mut stage, if takes_over { 1 } else { 4 });
        assert_eq!(stage.balance("b", "BOND", "b"), 7);
    }
}

#[test]
fn a_delivery_that_needs_a_silent_node_is_released_and_waits_for_it() {
    let mut stage = waiting(LEGS);
    stage.silence("mint", true);
    assert_eq!(receive(&mut stage), (1, 0));
    stage.silence("mint", false);
    assert_settles_once(stage);
}

#[test]
fn a_delivery_whose_request_was_lost_is_sent_again() {
    let mut stage = waiting(LEGS);
    stage.keep_back("c", "mint");
    assert_eq!(receive(&mut stage), (0, 0));
    assert_settles_once(stage.fork());
    stage.pass_to(stage.now().plus(Duration::from_secs(11)));
    stage.let_through("c");
    assert_settles_once(stage);
}

#[test]
fn a_delivery_whose_sides_do_not_fit_is_shown_as_mismatched_and_never_tried() {
    let mut stage = waiting("b pays c 60 EUR");
    assert_eq!(receive(&mut stage), (1, 0));
    assert_eq!(stage.instruction("c", "c/t1").unwrap().state, InstructionState::Mismatched);
}

/// `c` is to deliver bonds to `b`, which is ready.
fn deliver(stage: &mut Stage, name: &str, amount: u64, priority: Priority) {
    let trade = trade(name, &format!("c pays b {amount} BOND, b pays c 1 EUR"));
    stage.instruct_within(MINUTE, "b", trade.clone()).unwrap();
    let (term, controls) = (
        Term::SettleBy(stage.now().plus(MINUTE.unwrap())),
        Controls { priority, ..Controls::default() },
    );
    let side = Instruction { party: party("c"), key: trade.key, legs: trade.legs, sides: None };
    stage.instruct_with(side, term, controls).unwrap();
    stage.coordinate_within(MINUTE, name, &["b", "c"]).unwrap();
}

fn pass(stage: &mut Stage, tenths_of_a_second: usize) {
    (0..tenths_of_a_second)
        .for_each(|_| stage.pass_to(stage.now().plus(Duration::from_millis(100))));
}

#[test]
fn a_stream_of_small_deliveries_does_not_starve_a_large_one_whose_receipts_have_come() {
    let coordinators_and_priorities =
        [("c", Priority::Unspecified), ("b", Priority::Unspecified), ("c", Priority::Normal)];
    for (coordinator, priority) in coordinators_and_priorities {
        for receipts in [&[100][..], &[60, 40]] {
            let mut stage = Stage::default();
            stage.fund("b", "100 EUR");
            let name = |number: usize| format!("{coordinator}/t{number}");
            deliver(&mut stage, &name(1), 5, priority);
            deliver(&mut stage, &name(0), 100, priority);
            receipts.iter().for_each(|it| stage.fund("c", &format!("{it} BOND")));
            // Each small delivery is instructed before the receipt for the last one has come.
            for number in 2..6 {
                deliver(&mut stage, &name(number), 5, priority);
                stage.fund("c", "5 BOND");
                pass(&mut stage, 1);
            }
            let settled = |stage: &Stage| {
                Vec::from_iter((0..6).filter(|it| stage.outcome("b", &name(*it)).is_some()))
            };
            assert_eq!(settled(&stage), [0, 1, 2, 3, 4], "{coordinator} {priority} {receipts:?}");
            stage.fund("c", "5 BOND");
            assert_eq!(stage.balance("b", "BOND", "b"), 125);
            let attempts = |it| stage.instruction("c", &name(it)).unwrap().attempts.len();
            assert_eq!([0, 1, 2, 3, 4, 5].map(attempts), [1; 6]);
        }
    }
}

#[test]
fn a_delivery_that_was_overtaken_holds_up_later_ones_only_briefly() {
    let mut stage = Stage::default();
    stage.fund("b", "100 EUR");
    deliver(&mut stage, "c/large", 100, Priority::Unspecified);
    deliver(&mut stage, "c/small", 10, Priority::Unspecified);
    stage.fund("c", "100 BOND");
    deliver(&mut stage, "c/later", 20, Priority::Unspecified);
    assert_eq!(stage.balance("b", "BOND", "b"), 10);
    pass(&mut stage, 16);
    assert_eq!(stage.balance("b", "BOND", "b"), 30);
    deliver(&mut stage, "c/last", 30, Priority::Unspecified);
    assert_eq!(stage.balance("b", "BOND", "b"), 60);
}

#[test]
fn all_deliveries_that_have_waited_for_an_overtaken_one_follow_it_at_once() {
    let mut stage = Stage::default();
    stage.fund("b", "1000 EUR");
    deliver(&mut stage, "c/large", 100, Priority::Unspecified);
    deliver(&mut stage, "c/small", 10, Priority::Unspecified);
    stage.fund("c", "100 BOND");
    (0..200).for_each(|it| deliver(&mut stage, &format!("c/t{it}"), 1, Priority::Unspecified));
    stage.fund("c", "210 BOND");
    assert_eq!(stage.balance("b", "BOND", "b"), 310);
}

#[test]
fn the_funds_of_a_slow_attempt_are_not_offered_to_another_delivery() {
    let mut stage = Stage::default();
    stage.fund("b", "100 EUR");
    ["c/t1", "c/t2"].into_iter().for_each(|it| deliver(&mut stage, it, 5, Priority::Unspecified));
    stage.pause("mint");
    stage.fund("c", "5 BOND");
    pass(&mut stage, 6);
    stage.wake("mint");
    let attempts = |name| stage.instruction("c", name).unwrap().attempts.len();
    assert_eq!(["c/t1", "c/t2"].map(attempts), [1, 0]);
}

/// Bug 9600.
#[test]
fn the_funds_of_an_attempt_that_needed_no_turn_are_not_offered_to_another_delivery() {
    let mut stage = Stage::default();
    stage.fund("b", "100 EUR");
    stage.fund("c", "10 BOND");
    deliver(&mut stage, "c/large", 100, Priority::Unspecified);
    stage.pause("mint");
    deliver(&mut stage, "c/small", 10, Priority::Unspecified);
    stage.fund("c", "90 BOND");
    stage.wake("mint");
    stage.fund("c", "10 BOND");
    pass(&mut stage, 3);
    assert_eq!(stage.balance("b", "BOND", "b"), 110);
    assert_eq!(stage.instruction("c", "c/large").unwrap().attempts.len(), 1);
}

#[test]
fn a_funded_delivery_does_not_run_out_of_time_behind_an_overtaken_one() {
    let second = Some(Duration::from_secs(1));
    // The balance covers the smaller amount at once, and the larger only after the receipt.
    for amount in [20, 92] {
        for (of_b, of_c) in [(MINUTE, second), (second, MINUTE)] {
            let mut stage = Stage::default();
            stage.fund("b", "100 EUR");
            deliver(&mut stage, "c/large", 100, Priority::Unspecified);
            deliver(&mut stage, "c/small", 10, Priority::Unspecified);
            stage.fund("c", "100 BOND");
            let urgent = trade("c/urgent", &format!("c pays b {amount} BOND, b pays c 1 EUR"));
            stage.instruct_within(of_b, "b", urgent.clone()).unwrap();
            stage.instruct_within(of_c, "c", urgent).unwrap();
            stage.coordinate_within(of_c, "c/urgent", &["b", "c"]).unwrap();
            stage.fund("c", "2 BOND");
            assert_eq!(stage.balance("b", "BOND", "b"), 10);
            pass(&mut stage, 20);
            assert_eq!(stage.balance("b", "BOND", "b"), 10 + amount, "{of_b:?} {of_c:?}");
        }
    }
}

/// Bug 1452.
#[test]
fn a_funded_delivery_does_not_miss_the_cut_off_behind_an_overtaken_one() {
    for amount in [20, 92] {
        let mut stage = Stage::default();
        stage.fund("b", "100 EUR");
        let opens_at = stage.now();
        let [cash_cut_off, closes_at] = [1, 60].map(|it| opens_at.plus(Duration::from_secs(it)));
        let day = BusinessDay { date: "2031-03-10".into(), opens_at, cash_cut_off, closes_at };
        stage.govern(&Change::SetCalendar(vec![day].try_into().unwrap())).unwrap();
        deliver(&mut stage, "c/large", 100, Priority::Unspecified);
        deliver(&mut stage, "c/small", 10, Priority::Unspecified);
        stage.fund("c", "100 BOND");
        for side in ["b", "c"] {
            let it = trade("c/urgent", &format!("c pays b {amount} BOND, b pays c 1 EUR"));
            let side = Instruction { party: party(side), key: it.key, legs: it.legs, sides: None };
            let controls = Controls { settle_from: Some(opens_at), ..Controls::default() };
            stage.instruct_with(side, Term::SettleBy(closes_at), controls).unwrap();
        }
        stage.coordinate_within(MINUTE, "c/urgent", &["b", "c"]).unwrap();
        stage.fund("c", "2 BOND");
        assert_eq!(stage.balance("b", "BOND", "b"), 10);
        pass(&mut stage, 20);
        assert_eq!(stage.balance("b", "BOND", "b"), 10 + amount);
    }
}

/// Bug 8400. Every node reads the log 150 ms late, as across distant sites under load.
#[test]
fn deliveries_that_are_short_of_time_all_settle_in_a_slow_ledger_once_their_receipt_has_come() {
    let (mut stage, span) = (Stage::default(), Some(Duration::from_secs(3)));
    stage.fund("b", "1000 EUR");
    // The ledger has been prompt before.
    deliver(&mut stage, "c/first", 1, Priority::Unspecified);
    stage.fund("c", "1 BOND");
    let names = Vec::from_iter((1..=200).map(|it| (format!("c/t{it}"), it)));
    for (name, amount) in &names {
        let trade = trade(name, &format!("c pays b {amount} BOND, b pays c 1 EUR"));
        for side in ["b", "c"] {
            stage.instruct_within(span, side, trade.clone()).unwrap();
        }
        stage.coordinate_within(span, name, &["b", "c"]).unwrap();
    }
    let readers = Vec::from_iter(NODES.into_iter().chain(["mediator"]));
    readers.iter().for_each(|it| stage.pause(it));
    let began = stage.now();
    stage.submit(&trade("registrar/receipt", "registrar issues c 20100 BOND")).unwrap();
    for _ in 0..80 {
        stage.pass_to(stage.now().plus(Duration::from_millis(50)));
        let through = began.max(stage.now().minus(Duration::from_millis(150)));
        readers.iter().for_each(|it| stage.read(it, through));
    }
    let is_left = |name| stage.outcome("b", name) != Some(Outcome::Committed);
    assert_eq!(names.iter().filter(|(name, _)| is_left(name)).count(), 0);
}

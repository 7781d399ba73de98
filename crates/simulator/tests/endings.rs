//! An instruction and an offer whose time runs out in the same position end alike, whatever kind of deadline they have.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, offer, party};
use ledger::InstructionState::{self, Expired};
use ledger::{BusinessDay, Code, Controls, Instruction, Offer, Offset, Term};
use seal::Change;
use stream::{MarkedOverload, MemberId, OverloadMark};

const SECOND: Duration = Duration::from_secs(1);
const OVERLOADED: InstructionState = InstructionState::OVERLOADED;
const PURCHASE: &str = "a receives b 1 BOND for 9 EUR";

/// The leader tells `a`, for so many seconds, that the `marked` node is overloaded.
fn overload(stage: &mut Stage, marked: &str, seconds: u32) {
    let since = stage.now();
    for _ in 0..10 * seconds {
        stage.pass_to(stage.now().plus(SECOND / 10));
        let (after, marked) = (stage.now(), member(marked));
        let members = vec![MarkedOverload { member: marked, since, seen_at: after }];
        let mark = OverloadMark { after, members };
        stage.send(MemberId::SEQUENCER, mark.submission([member("a")].into_iter()));
    }
}

fn instruct(stage: &mut Stage, side: &str, name: &str, term: Term, controls: Controls) {
    let legs = legs("a pays b 9 EUR");
    let side = Instruction { party: party(side), key: key(name), legs, sides: None };
    stage.instruct_with(side, term, controls).unwrap();
}

fn funded(with: &str) -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", with);
    stage.pass_to(stage.now().plus(10 * SECOND));
    stage
}

#[test]
fn an_offer_to_receive_ends_as_an_instruction_does_that_has_waited_for_its_counterparty() {
    let held = Controls { is_held: true, ..Controls::default() };
    for (marked, cash, controls, expected) in [
        ("b", "100 EUR", Controls::default(), OVERLOADED),
        ("mint", "100 EUR", Controls::default(), OVERLOADED),
        ("c", "100 EUR", Controls::default(), Expired),
        ("b", "1 EUR", Controls::default(), Expired),
        ("b", "100 EUR", held, Expired),
    ] {
        let mut stage = funded(cash);
        let settle_by = stage.now().plus(3 * SECOND);
        instruct(&mut stage, "a", "b/t", Term::SettleBy(settle_by), controls);
        stage.make_offer(Offer { settle_by, controls, ..offer("p", PURCHASE) }).unwrap();
        overload(&mut stage, marked, 4);
        let ends = [stage.instruction("a", "b/t").unwrap().state, stage.offer("a", "p").state];
        assert_eq!(ends, [expected; 2], "with {cash}, and {marked} overloaded");
    }
}

#[test]
fn a_side_that_is_to_fail_at_once_names_the_overload_of_a_node_that_it_needs() {
    for (marked, expected) in [("b", OVERLOADED), ("c", Expired)] {
        let mut stage = funded("100 EUR");
        let term = Term::Once(stage.now().plus(3 * SECOND));
        instruct(&mut stage, "a", "b/t", term, Controls::default());
        overload(&mut stage, marked, 4);
        assert_eq!(stage.instruction("a", "b/t").unwrap().state, expected, "{marked}");
    }
}

#[test]
fn an_offer_that_overload_has_kept_out_of_the_log_is_told_so() {
    for (marked, expected) in [("a", Code::OverloadedUntilDeadline), ("c", Code::Expired)] {
        let mut stage = funded("100 EUR");
        let settle_by = stage.now().plus(3 * SECOND);
        overload(&mut stage, marked, 4);
        let answer = stage.make_offer(Offer { settle_by, ..offer("p", PURCHASE) });
        assert_eq!(answer.unwrap_err().code, expected);
    }
}

#[test]
fn overload_is_named_only_if_the_trade_was_within_its_hours_whoever_gave_the_date() {
    // In seconds from the start: the date, and the day's close. The deadline is at 3.
    for (date, close, expected) in
        [(60, 90, Expired), (0, 2, Expired), (0, 3, OVERLOADED), (0, 90, OVERLOADED)]
    {
        for dated in ["a", "b"] {
            let mut stage = funded("100 EUR");
            let start = stage.now();
            let at = |seconds: u32| start.plus(seconds * SECOND);
            let day = BusinessDay {
                date: "2031-03-10".into(),
                opens_at: Offset(1),
                cash_cut_off: at(close),
                closes_at: at(close),
            };
            stage.govern(&Change::SetCalendar(vec![day].try_into().unwrap())).unwrap();
            for (side, by) in [("a", at(3)), ("b", at(100))] {
                let settle_from = (side == dated).then(|| at(date).min(by.minus(SECOND / 1000)));
                let controls = Controls { settle_from, ..Controls::default() };
                instruct(&mut stage, side, "c/t", Term::SettleBy(by), controls);
            }
            overload(&mut stage, "b", 4);
            // A party's own date is always before its own deadline.
            let expected = if (dated, date) == ("a", 60) { OVERLOADED } else { expected };
            let state = stage.instruction("a", "c/t").unwrap().state;
            assert_eq!(state, expected, "from {date} to {close}, given by {dated}");
        }
    }
}

#[test]
fn what_a_resumed_log_has_frozen_expires_whatever_the_load() {
    let mut stage = funded("100 EUR");
    let settle_by = stage.now().plus(3 * SECOND);
    instruct(&mut stage, "a", "b/t", Term::SettleBy(settle_by), Controls::default());
    stage.make_offer(Offer { settle_by, ..offer("p", PURCHASE) }).unwrap();
    stage.resume_log(stage.now().plus(SECOND / 10));
    stage.reopen_accounts();
    overload(&mut stage, "b", 4);
    let ends = [stage.instruction("a", "b/t").unwrap().state, stage.offer("a", "p").state];
    assert_eq!(ends, [Expired; 2]);
}

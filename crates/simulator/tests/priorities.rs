//! Funds go in the order of priorities, whatever releases are out and whatever comes between.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

#[path = "priorities/liftings.rs"]
mod liftings;

use std::collections::BTreeSet;
use std::time::Duration;

use base::Scale;
use harbourline_simulator::stage::{Stage, key, legs, offer, party, trade};
use ledger::InstructionState::{self, InFlight, Pending, Settled, Unmatched};
use ledger::Priority::{self, High, Low, Normal, Unspecified};
use ledger::{Amendment, Amount, Controls, Instruction, Obstacle, Offer, Offset, Term};
use participant::state::schema::CHANGE_COUNTS;
use seal::{Change, Subject};
use store::Store;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const PAYMENT: &str = "a pays b 100 EUR";

fn holding(what: &str) -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", what);
    stage
}

fn pass(stage: &mut Stage, span: Duration) {
    let end = stage.now().plus(span);
    while stage.now() < end {
        stage.pass_to(stage.now().plus(SECOND / 10));
    }
}

fn with(priority: Priority) -> Controls {
    Controls { priority, ..Controls::default() }
}

fn instruct(stage: &mut Stage, side: &str, (name, text): (&str, &str), controls: Controls) {
    let legs = legs(text).into_iter().filter(|it| it.has_side(&party(side))).collect();
    let side = Instruction { party: party(side), key: key(name), legs, sides: None };
    stage.instruct_with(side, Term::SettleBy(stage.now().plus(HOUR)), controls).unwrap();
}

/// `a` gives the priority, and the others the controls.
fn agree_with(stage: &mut Stage, name: &str, text: &str, priority: Priority, others: Controls) {
    let is_side = |it: &&str| legs(text).iter().any(|leg| leg.has_side(&party(it)));
    let sides = Vec::from_iter(["a", "b", "c"].into_iter().filter(is_side));
    for &side in &sides {
        instruct(stage, side, (name, text), if side == "a" { with(priority) } else { others });
    }
    stage.coordinate_within(Some(HOUR), name, &sides).unwrap();
    pass(stage, SECOND);
}

fn agree(stage: &mut Stage, name: &str, text: &str, priority: Priority) {
    agree_with(stage, name, text, priority, Controls::default());
}

fn states<const N: usize>(stage: &Stage, names: [&str; N]) -> [InstructionState; N] {
    names.map(|it| stage.instruction("a", it).unwrap().state)
}

fn waits_for_cash(stage: &Stage, name: &str) -> bool {
    stage.instruction("a", name).unwrap().waiting_for == [Obstacle::Funds("EUR".parse().unwrap())]
}

/// Both offers have the priority, and allow parts.
fn sell(
    stage: &mut Stage,
    reference: &str,
    [seller, buyer]: [&str; 2],
    what: &str,
    priority: Priority,
) {
    for text in
        [format!("{seller} delivers {buyer} {what}"), format!("{buyer} receives {seller} {what}")]
    {
        let (controls, min_partial) = (with(priority), Amount::new(1).into_iter().next());
        stage.make_offer(Offer { controls, min_partial, ..offer(reference, &text) }).unwrap();
    }
    pass(stage, 3 * SECOND);
}

#[test]
fn a_later_high_priority_whose_release_is_out_leaves_what_an_earlier_one_collects() {
    let mut stage = Stage::default();
    stage.fund("a", "60 EUR");
    let trades = [("c/first", PAYMENT), ("c/second", "a pays b 50 EUR")];
    for trade in trades {
        instruct(&mut stage, "a", trade, with(High));
        stage.coordinate_within(Some(HOUR), trade.0, &["a", "b"]).unwrap();
    }
    instruct(&mut stage, "b", trades[0], Controls::default());
    pass(&mut stage, SECOND);
    stage.restart("a", stage.disk("a"));
    instruct(&mut stage, "b", trades[1], Controls::default());
    pass(&mut stage, 3 * SECOND);
    assert!(waits_for_cash(&stage, "c/second"));
    for (more, expected) in [("40 EUR", [Settled, Pending]), ("50 EUR", [Settled; 2])] {
        stage.fund("a", more);
        assert_eq!(states(&stage, ["c/first", "c/second"]), expected);
    }
}

#[test]
fn a_high_priority_that_waits_for_its_counterparty_keeps_its_funds_from_a_later_one_in_silence() {
    let mut stage = holding("120 EUR");
    agree(&mut stage, "c/first", "a pays b 100 EUR, b pays a 1 BOND", High);
    agree(&mut stage, "c/second", "a pays b 50 EUR", High);
    pass(&mut stage, 3 * SECOND);
    let length = stage.log.len();
    pass(&mut stage, 10 * SECOND);
    assert!(waits_for_cash(&stage, "c/second"));
    assert_eq!(stage.log.len(), length);
    stage.fund("a", "30 EUR");
    assert_eq!(states(&stage, ["c/first", "c/second"]), [Pending, Settled]);
}

#[test]
fn a_high_priority_is_told_that_it_waits_for_funds_behind_any_number_of_unmatched_ones() {
    let mut stage = Stage::default();
    stage.fund("a", "60 EUR");
    (0..20).for_each(|it| instruct(&mut stage, "a", (&format!("c/{it}"), PAYMENT), with(High)));
    agree(&mut stage, "c/large", PAYMENT, High);
    agree(&mut stage, "c/small", "a pays b 10 EUR", High);
    assert!(waits_for_cash(&stage, "c/small"));
}

#[test]
fn a_high_priority_in_flight_keeps_what_it_needs_and_no_more() {
    let mut stage = Stage::default();
    agree(&mut stage, "c/high", PAYMENT, High);
    stage.pause("b");
    stage.fund("a", "110 EUR");
    let deadline = stage.registry.roster.deadline(stage.now());
    for trade in [("c/fits", "a pays c 10 EUR"), ("c/low", "a pays c 100 EUR")] {
        ["a", "c"].into_iter().for_each(|side| instruct(&mut stage, side, trade, with(Low)));
        stage.coordinate_within(Some(HOUR), trade.0, &["a", "c"]).unwrap();
        stage.pass_to(stage.now().max(deadline.minus(SECOND / 10)));
    }
    assert_eq!(states(&stage, ["c/high", "c/fits"]), [InFlight, Settled]);
    pass(&mut stage, SECOND);
    stage.wake("b");
    pass(&mut stage, 3 * SECOND);
    assert_eq!(states(&stage, ["c/high", "c/low"]), [Settled, Pending]);
}

#[test]
fn a_high_priority_collects_again_from_the_offset_at_which_a_suspension_ends() {
    let mut stage = holding("100 EUR");
    instruct(&mut stage, "a", ("c/low", PAYMENT), with(Low));
    agree(&mut stage, "c/high", "a pays b 150 EUR", High);
    stage
        .govern(&Change::Suspend { subject: Subject::Party(party("a")), is_suspended: true })
        .unwrap();
    instruct(&mut stage, "b", ("c/low", PAYMENT), Controls::default());
    stage.coordinate_within(Some(HOUR), "c/low", &["a", "b"]).unwrap();
    pass(&mut stage, 3 * SECOND);
    stage.delay("a");
    stage
        .govern(&Change::Suspend { subject: Subject::Party(party("a")), is_suspended: false })
        .unwrap();
    pass(&mut stage, SECOND / 2);
    stage.let_through("a");
    pass(&mut stage, SECOND);
    stage.fund("a", "50 EUR");
    assert_eq!(states(&stage, ["c/high", "c/low"]), [Settled, Pending]);
}

#[test]
fn a_high_priority_that_was_funded_when_it_was_suspended_collects_nothing() {
    let mut stage = holding("100 EUR");
    let settle_from = Some(stage.now().plus(5 * SECOND));
    for side in ["a", "b"] {
        instruct(&mut stage, side, ("c/high", PAYMENT), Controls { settle_from, ..with(High) });
    }
    pass(&mut stage, SECOND);
    stage
        .govern(&Change::Suspend { subject: Subject::Party(party("b")), is_suspended: true })
        .unwrap();
    pass(&mut stage, SECOND);
    agree(&mut stage, "c/before", "a pays c 40 EUR", Unspecified);
    pass(&mut stage, 5 * SECOND);
    agree(&mut stage, "c/after", "a pays c 10 EUR", Unspecified);
    assert_eq!(states(&stage, ["c/before", "c/after"]), [Settled; 2]);
}

#[test]
fn releases_that_wait_for_the_payees_date_or_a_nodes_return_settle_in_the_payers_order() {
    for (first, second) in [(Low, Normal), (Unspecified, Normal), (Low, Unspecified)] {
        for is_outage in [false, true] {
            let mut stage = holding("100 EUR");
            stage.silence("mint", is_outage);
            let settle_from = (!is_outage).then(|| stage.now().plus(5 * SECOND));
            for (name, priority) in [("b/lower", first), ("b/higher", second)] {
                agree_with(
                    &mut stage,
                    name,
                    PAYMENT,
                    priority,
                    Controls { settle_from, ..with(Normal) },
                );
            }
            pass(&mut stage, 2 * SECOND);
            stage.silence("mint", false);
            pass(&mut stage, 3 * SECOND);
            assert_eq!(states(&stage, ["b/higher", "b/lower"]), [Settled, Pending]);
        }
    }
}

#[test]
fn a_normal_priority_keeps_its_funds_from_a_released_low_one_until_it_is_held_ended_or_lowered() {
    let hold = Amendment { hold: Some(true), ..Amendment::NONE };
    let lowering = Amendment { priority: Some(Low), ..Amendment::NONE };
    for priority in [Normal, Unspecified] {
        for change in [Some(hold), Some(lowering), None] {
            let mut stage = holding("100 EUR");
            let date = stage.now().plus(5 * SECOND);
            agree(&mut stage, "c/normal", "a pays b 100 EUR, b pays a 1 BOND", priority);
            agree_with(&mut stage, "c/low", PAYMENT, Low, from(date, Low));
            pass(&mut stage, 30 * SECOND);
            assert!(waits_for_cash(&stage, "c/low"));
            match change {
                Some(to) => stage.amend("a", "c/normal", to).unwrap(),
                None => stage.cancel("a", "c/normal").unwrap(),
            };
            pass(&mut stage, 2 * SECOND);
            assert_eq!(states(&stage, ["c/low"]), [Settled]);
        }
    }
}

#[test]
fn a_normal_priority_keeps_only_what_it_needs_and_nothing_before_its_date_or_while_unmatched() {
    let mut stage = holding("300 EUR");
    let date = stage.now().plus(HOUR / 2);
    agree(&mut stage, "c/stuck", "a pays b 100 EUR, b pays a 1 BOND", Normal);
    agree_with(&mut stage, "c/later", PAYMENT, Normal, from(date, Normal));
    instruct(&mut stage, "a", ("c/unmatched", PAYMENT), with(Normal));
    for name in ["c/1", "c/2", "c/3"] {
        pay_c(&mut stage, name, with(Low));
        pass(&mut stage, SECOND);
    }
    assert_eq!(states(&stage, ["c/1", "c/2", "c/3"]), [Settled, Settled, Pending]);
}

#[test]
fn a_normal_priority_keeps_nothing_for_as_long_as_its_counterparty_is_suspended() {
    let mut stage = holding("200 EUR");
    let suspend = |stage: &mut Stage, is_suspended| {
        stage
            .govern(&Change::Suspend { subject: Subject::Party(party("b")), is_suspended })
            .unwrap();
        pass(stage, SECOND);
    };
    agree(&mut stage, "a/normal", "a pays b 300 EUR", Normal);
    pay_c(&mut stage, "c/1", with(Low));
    pass(&mut stage, SECOND);
    assert!(waits_for_cash(&stage, "c/1"));
    suspend(&mut stage, true);
    suspend(&mut stage, false);
    pay_c(&mut stage, "c/2", with(Low));
    pass(&mut stage, SECOND);
    assert_eq!(states(&stage, ["c/1", "c/2"]), [Settled, Pending]);
}

/// What stops `a`'s payments to `b`, and what ends that.
const BARS: [fn(&mut Stage, bool); 3] = [
    |stage, is_suspended| {
        let subject = Subject::Party(party("b"));
        stage.govern(&Change::Suspend { subject, is_suspended }).unwrap();
    },
    |stage, is_frozen| {
        _ = stage.set_account(if is_frozen { "a freezes a" } else { "a opens a" }).unwrap();
    },
    |stage, is_frozen| {
        let text = if is_frozen { "mint freezes a in EUR" } else { "mint opens a in EUR" };
        _ = stage.set_account(text).unwrap();
    },
];

/// Sixty instructions that end sooner are stopped too, and each page has two. The lower one is released before the bar.
#[test]
fn a_lifted_bar_wakes_its_list_in_pages_and_lets_no_payment_pass_a_higher_one_meanwhile() {
    let ranks = [(High, High), (High, Unspecified), (Normal, Low)];
    for (bar, (higher, lower)) in BARS.into_iter().flat_map(|bar| ranks.map(|it| (bar, it))) {
        Scale { allowances: Some(1), ..Scale::USUAL }.during(|| {
            let mut stage = holding("200 EUR");
            for number in 0..60 {
                let idle = trade(&format!("a/{number}"), "a pays b 1 EUR");
                stage.instruct_within(Some(HOUR / 2), "a", idle).unwrap();
            }
            instruct(&mut stage, "a", ("a/higher", "a pays b 300 EUR"), with(higher));
            instruct(&mut stage, "a", ("c/lower", "a pays c 100 EUR"), with(lower));
            instruct(&mut stage, "b", ("a/higher", "a pays b 300 EUR"), Controls::default());
            stage.coordinate_within(Some(HOUR), "a/higher", &["a", "b"]).unwrap();
            pass(&mut stage, SECOND);
            let told = |stage: &Stage| {
                let count = CHANGE_COUNTS.get(&*stage.disk("a").snapshot(), &party("a"));
                count.unwrap().unwrap()
            };
            let before = stage.changes("a").len();
            bar(&mut stage, true);
            pass(&mut stage, 2 * SECOND);
            let changes = stage.changes("a").into_iter().skip(before);
            let stopped = changes.map(|it| it.key).filter(|it| *it != key("c/lower"));
            assert_eq!(BTreeSet::from_iter(stopped).len(), 61);
            instruct(&mut stage, "c", ("c/lower", "a pays c 100 EUR"), Controls::default());
            pass(&mut stage, SECOND);

            let before = told(&stage);
            bar(&mut stage, false);
            assert!(told(&stage) - before < 20, "{}", told(&stage) - before);
            stage.restart("a", stage.disk("a"));
            stage.coordinate_within(Some(HOUR), "c/lower", &["a", "c"]).unwrap();
            pass(&mut stage, 3 * SECOND);
            assert!(told(&stage) - before >= 61, "{}", told(&stage) - before);
            assert!(!stage.instruction("a", "c/lower").unwrap().attempts.is_empty());
            stage.fund("a", "100 EUR");
            pass(&mut stage, SECOND);
            assert_eq!(states(&stage, ["a/higher", "c/lower"]), [Settled, Pending], "{higher:?}");
        });
    }
}

#[test]
fn each_instruction_hears_exactly_once_of_a_suspension_even_if_the_other_node_is_silent() {
    for (priority, is_silent) in [High, Normal].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        Scale { allowances: Some(1), ..Scale::USUAL }.during(|| {
            let mut stage = holding("200 EUR");
            for number in 0..60 {
                let idle = trade(&format!("a/{number}"), "b pays a 1 EUR");
                stage.instruct_within(Some(HOUR / 2), "a", idle).unwrap();
            }
            agree(&mut stage, "a/higher", "a pays b 300 EUR", priority);
            stage.silence("b", is_silent);
            let before = stage.changes("a").len();
            BARS[0](&mut stage, true);
            pass(&mut stage, 2 * SECOND);
            assert_eq!(stage.changes("a").len() - before, 61);
        });
    }
}

#[test]
fn a_freeze_costs_its_holder_few_messages_however_many_instructions_it_stops() {
    let mut stage = holding("1 BOND");
    for number in 0..640 {
        let sale = trade(&format!("a/{number}"), "a pays b 1 EUR");
        stage.instruct_within(Some(HOUR), "a", sale).unwrap();
    }
    pass(&mut stage, 5 * SECOND);
    let (length, told) = (stage.log.len(), stage.changes("a").len());
    BARS[2](&mut stage, true);
    pass(&mut stage, 2 * SECOND);
    assert_eq!(stage.changes("a").len() - told, 640);
    assert!(stage.log.len() - length < 64, "{}", stage.log.len() - length);
}

/// The later one ends first and has the first id, so it is woken thirty pages before the earlier one.
#[test]
fn a_lifted_bar_keeps_the_order_within_a_rank_although_the_later_one_is_woken_first() {
    for (bar, priority) in BARS.into_iter().flat_map(|bar| [Normal, Low].map(|it| (bar, it))) {
        Scale { allowances: Some(1), ..Scale::USUAL }.during(|| {
            let mut stage = Stage::default();
            agree(&mut stage, "a/z", PAYMENT, priority);
            let later = Instruction {
                party: party("a"),
                key: key("a/a"),
                legs: legs(PAYMENT),
                sides: None,
            };
            let term = Term::SettleBy(stage.now().plus(HOUR / 4));
            stage.instruct_with(later, term, with(priority)).unwrap();
            instruct(&mut stage, "b", ("a/a", PAYMENT), Controls::default());
            stage.coordinate_within(Some(HOUR / 4), "a/a", &["a", "b"]).unwrap();
            for number in 0..60 {
                let idle = trade(&format!("a/m{number}"), "a pays b 1000 EUR");
                stage.instruct_within(Some(HOUR / 2), "a", idle).unwrap();
            }
            pass(&mut stage, SECOND);
            bar(&mut stage, true);
            pass(&mut stage, 2 * SECOND);
            stage.fund("a", "100 EUR");
            pass(&mut stage, 4 * SECOND);
            bar(&mut stage, false);
            pass(&mut stage, 3 * SECOND);
            assert_eq!(states(&stage, ["a/z", "a/a"]), [Settled, Pending]);
        });
    }
}

/// Six hundred allegements are ahead of its own, and trickle out over three seconds.
#[test]
fn a_suspension_frees_the_funds_of_one_whose_allegement_waits_for_a_silent_node() {
    let mut stage = holding("100 EUR");
    instruct(&mut stage, "b", ("a/urgent", PAYMENT), Controls::default());
    pass(&mut stage, SECOND);
    stage.silence("b", true);
    for number in 0..600 {
        let idle = trade(&format!("a/{number}"), "b pays a 1 EUR");
        stage.instruct_within(Some(HOUR / 2), "a", idle).unwrap();
    }
    instruct(&mut stage, "a", ("a/urgent", PAYMENT), with(High));
    pass(&mut stage, SECOND * 6 / 10);
    BARS[0](&mut stage, true);
    agree(&mut stage, "c/free", "a pays c 100 EUR", Normal);
    assert_eq!(states(&stage, ["a/urgent", "c/free"]), [Pending, Settled]);
}

#[test]
fn what_is_still_stopped_keeps_nothing_while_another_list_is_woken() {
    Scale { allowances: Some(1), ..Scale::USUAL }.during(|| {
        let mut stage = holding("100 EUR");
        stage.fund("a", "1 BOND");
        agree(&mut stage, "a/stopped", "a pays b 300 EUR", High);
        for number in 0..60 {
            let idle = trade(&format!("a/{number}"), "c pays a 1 BOND");
            stage.instruct_within(Some(HOUR), "a", idle).unwrap();
        }
        let suspend_bond = |stage: &mut Stage, is_suspended| {
            let subject = Subject::Instrument("BOND".parse().unwrap());
            stage.govern(&Change::Suspend { subject, is_suspended }).unwrap();
        };
        BARS[0](&mut stage, true);
        suspend_bond(&mut stage, true);
        pass(&mut stage, 2 * SECOND);
        suspend_bond(&mut stage, false);
        for side in ["a", "c"] {
            instruct(&mut stage, side, ("c/free", "a pays c 100 EUR"), with(Normal));
        }
        stage.coordinate_within(Some(HOUR), "c/free", &["a", "c"]).unwrap();
        assert_eq!(states(&stage, ["a/stopped", "c/free"]), [Pending, Settled]);
    });
}

/// A burst keeps allegements back, and no attempt.
#[test]
fn a_normal_priority_keeps_its_funds_from_when_it_is_matched_although_it_is_not_yet_alleged() {
    let mut stage = holding("100 EUR");
    for side in ["a", "c"] {
        instruct(&mut stage, side, ("c/low", "a pays c 100 EUR"), with(Low));
    }
    instruct(&mut stage, "b", ("a/normal", "a pays b 300 EUR"), Controls::default());
    pass(&mut stage, SECOND);
    instruct(&mut stage, "a", ("a/normal", "a pays b 300 EUR"), with(Normal));
    assert_eq!(states(&stage, ["a/normal"]), [Pending]);
    stage.coordinate_within(Some(HOUR), "c/low", &["a", "c"]).unwrap();
    assert_eq!(stage.instruction("a", "c/low").unwrap().attempts.len(), 1);
    assert_eq!(states(&stage, ["a/normal", "c/low"]), [Pending; 2]);
}

#[test]
fn a_normal_offer_keeps_its_funds_after_a_part_while_its_remainder_is_not_yet_alleged() {
    let mut stage = holding("1000 EUR");
    stage.fund("c", "1 BOND");
    sell(&mut stage, "normal", ["b", "a"], "10 BOND for 1000 EUR", Normal);
    sell(&mut stage, "low", ["c", "a"], "1 BOND for 100 EUR", Low);
    stage.fund("b", "3 BOND");
    pass(&mut stage, SECOND);
    assert_eq!(stage.balance("a", "BOND", "a"), 3);
    let attempts = stage.changes("a").into_iter().filter(|it| it.state == InFlight);
    assert_eq!(attempts.count(), 1, "the low one must not even try");
    stage.fund("b", "7 BOND");
    pass(&mut stage, 4 * SECOND);
    assert_eq!(["normal", "low"].map(|it| stage.offer("a", it).state), [Settled, Pending]);
}

/// The normal ones are slower to be attempted than any patience would last.
#[test]
fn low_payments_take_nothing_from_normal_ones_however_late_their_attempts_come() {
    let mut stage = holding("1000 EUR");
    let date = stage.now().plus(15 * SECOND);
    for number in 0..10 {
        agree_with(&mut stage, &format!("b/{number}"), PAYMENT, Normal, from(date, Normal));
        pay_c(&mut stage, &format!("c/{number}"), from(date, Low));
    }
    pass(&mut stage, SECOND);
    stage.delay("b");
    pass(&mut stage, 12 * SECOND);
    stage.let_through("b");
    pass(&mut stage, 5 * SECOND);
    assert_eq!(stage.balance("b", "EUR", "b"), 1000);
}

#[test]
fn a_high_priority_in_flight_lets_no_payment_pass_an_earlier_one() {
    for (earlier, later) in [(Normal, Low), (Normal, Normal), (Low, Low)] {
        let mut stage = holding("200 EUR");
        let date = stage.now().plus(10 * SECOND);
        agree_with(&mut stage, "b/earlier", PAYMENT, earlier, from(date, Normal));
        agree_with(&mut stage, "c/later", "a pays c 100 EUR", later, from(date, Normal));
        stage.pass_to(date.minus(SECOND / 10));
        stage.pause("mediator");
        pay_c(&mut stage, "a/high", with(High));
        stage.delay("b");
        stage.pass_to(date);
        pass(&mut stage, SECOND / 10);
        assert_eq!(states(&stage, ["a/high"]), [InFlight]);
        stage.wake("mediator");
        stage.let_through("b");
        pass(&mut stage, 3 * SECOND);
        assert_eq!(states(&stage, ["a/high", "b/earlier", "c/later"]), [Settled, Settled, Pending]);
    }
}

#[test]
fn a_normal_priority_in_flight_counts_once_and_until_its_attempt_is_over() {
    let mut stage = Stage::default();
    agree(&mut stage, "c/normal", PAYMENT, Normal);
    stage.pause("b");
    stage.fund("a", "110 EUR");
    for (name, text) in [("c/fits", "a pays c 10 EUR"), ("c/low", "a pays c 100 EUR")] {
        ["a", "c"].into_iter().for_each(|side| instruct(&mut stage, side, (name, text), with(Low)));
        stage.coordinate_within(Some(HOUR), name, &["a", "c"]).unwrap();
    }
    pass(&mut stage, SECOND / 10);
    assert_eq!(states(&stage, ["c/normal", "c/fits"]), [InFlight, Settled]);
    pass(&mut stage, 20 * SECOND);
    stage.wake("b");
    pass(&mut stage, 40 * SECOND);
    assert_eq!(states(&stage, ["c/normal", "c/low"]), [Settled, Pending]);
}

#[test]
fn a_high_priority_collects_nothing_once_a_side_that_it_does_not_deal_with_has_cancelled() {
    for name in ["b/chain", "mint/chain"] {
        let mut stage = holding("100 EUR");
        agree(&mut stage, name, "a pays b 500 EUR, b pays c 5 EUR", High);
        assert!(stage.cancel("c", name).unwrap());
        agree(&mut stage, "b/payment", PAYMENT, Unspecified);
        assert_eq!(states(&stage, [name, "b/payment"]), [Unmatched, Settled]);
    }
}

#[test]
fn a_high_offer_goes_on_collecting_after_a_part_while_its_remainder_is_not_yet_alleged() {
    let mut stage = holding("1000 EUR");
    stage.fund("c", "1 BOND");
    sell(&mut stage, "high", ["b", "a"], "10 BOND for 1000 EUR", High);
    sell(&mut stage, "low", ["c", "a"], "1 BOND for 100 EUR", Low);
    for more in ["3 BOND", "7 BOND"] {
        stage.fund("b", more);
        pass(&mut stage, SECOND);
    }
    assert_eq!(["high", "low"].map(|it| stage.offer("a", it).state), [Settled, Pending]);
}

#[test]
fn the_remainder_of_an_offer_keeps_its_place() {
    let mut stage = Stage::default();
    stage.fund("b", "1000 EUR");
    sell(&mut stage, "old", ["a", "b"], "100 BOND for 100 EUR", Normal);
    stage
        .make_offer(Offer {
            controls: with(Normal),
            ..offer("new", "a delivers b 70 BOND for 70 EUR")
        })
        .unwrap();
    stage.make_offer(offer("new", "b receives a 70 BOND for 70 EUR")).unwrap();
    stage.fund("a", "30 BOND");
    pass(&mut stage, SECOND);
    stage.restart("a", stage.disk("a"));
    stage.fund("a", "70 BOND");
    pass(&mut stage, SECOND);
    assert_eq!(["old", "new"].map(|it| stage.offer("a", it).state), [Settled, Pending]);
}

#[test]
fn an_amended_offer_keeps_its_age_in_matching() {
    let mut stage = holding("1 BOND");
    stage.fund("b", "9 EUR");
    for reference in ["older", "newer"] {
        let controls = Controls { is_held: true, ..with(Normal) };
        stage
            .make_offer(Offer { controls, ..offer(reference, "a delivers b 1 BOND for 9 EUR") })
            .unwrap();
    }
    stage
        .amend_offer("a", "older", Amendment { hold: Some(false), ..Amendment::default() })
        .unwrap();
    pass(&mut stage, SECOND);
    stage.make_offer(offer("purchase", "b receives a 1 BOND for 9 EUR")).unwrap();
    pass(&mut stage, SECOND);
    assert_eq!(["older", "newer"].map(|it| stage.offer("a", it).state), [Settled, Unmatched]);
}

fn from(date: Offset, priority: Priority) -> Controls {
    Controls { settle_from: Some(date), ..with(priority) }
}

/// `a` pays `c` 100 with these controls, and `c` is ready at once.
fn pay_c(stage: &mut Stage, name: &str, controls: Controls) {
    instruct(stage, "a", (name, "a pays c 100 EUR"), controls);
    instruct(stage, "c", (name, "a pays c 100 EUR"), Controls::default());
    stage.coordinate_within(Some(HOUR), name, &["a", "c"]).unwrap();
}

/// Bug 3960.
#[test]
fn a_released_payment_has_its_quarter_of_a_second_against_one_that_is_new_or_has_a_turn() {
    for (is_new, name) in [(false, "a/low"), (false, "c/low"), (true, "c/low")] {
        let mut stage = holding("100 EUR");
        let date = stage.now().plus(5 * SECOND);
        agree_with(&mut stage, "a/normal", PAYMENT, Normal, from(date, Normal));
        if !is_new {
            pay_c(&mut stage, name, from(date, Low));
        }
        pass(&mut stage, SECOND);
        stage.restart("a", stage.disk("a"));
        stage.delay("b");
        stage.pass_to(date);
        if is_new {
            pay_c(&mut stage, name, with(Low));
        }
        pass(&mut stage, SECOND / 5);
        stage.let_through("b");
        pass(&mut stage, SECOND);
        assert_eq!(states(&stage, ["a/normal", name]), [Settled, Pending]);
    }
}

#[test]
fn a_payment_that_is_given_just_before_the_payees_date_keeps_its_priority() {
    let mut stage = holding("100 EUR");
    let date = stage.now().plus(SECOND / 5);
    for (name, priority) in [("b/1-low", Low), ("b/2-normal", Normal)] {
        instruct(&mut stage, "a", (name, PAYMENT), with(priority));
        instruct(&mut stage, "b", (name, PAYMENT), from(date, Normal));
        stage.coordinate_within(Some(HOUR), name, &["a", "b"]).unwrap();
    }
    pass(&mut stage, SECOND);
    assert_eq!(states(&stage, ["b/2-normal", "b/1-low"]), [Settled, Pending]);
}

/// Bug 3961.
#[test]
fn payments_keep_their_order_although_they_or_others_have_just_given_way_in_vain() {
    for price in [100, 101] {
        let mut stage = holding("101 EUR");
        let date = stage.now().plus(10 * SECOND);
        agree(&mut stage, "b/stuck", &format!("a pays b {price} EUR, b pays a 1 BOND"), Normal);
        let earlier = from(date.minus(2 * SECOND), Normal);
        agree_with(&mut stage, "b/small", "a pays b 1 EUR", Unspecified, earlier);
        agree_with(&mut stage, "b/plain", PAYMENT, Unspecified, from(date, Normal));
        agree_with(&mut stage, "b/normal", PAYMENT, Normal, from(date, Normal));
        pass(&mut stage, 8 * SECOND);
        assert_eq!(states(&stage, ["b/small", "b/normal", "b/plain"]), [Settled, Settled, Pending]);
    }
}

/// Bug 3201.
#[test]
fn of_two_released_payments_without_a_priority_the_smaller_goes_first() {
    for is_outage in [false, true] {
        let mut stage = holding("100 EUR");
        stage.silence("mint", is_outage);
        let settle_from = (!is_outage).then(|| stage.now().plus(5 * SECOND));
        for (name, text) in [("b/large", PAYMENT), ("b/small", "a pays b 60 EUR")] {
            agree_with(
                &mut stage,
                name,
                text,
                Unspecified,
                Controls { settle_from, ..with(Normal) },
            );
        }
        pass(&mut stage, 2 * SECOND);
        stage.silence("mint", false);
        pass(&mut stage, 3 * SECOND);
        assert_eq!(states(&stage, ["b/small", "b/large"]), [Settled, Pending]);
    }
}

#[test]
fn purchases_that_fall_due_one_after_another_in_vain_do_not_starve_a_payment_of_their_rank() {
    let mut stage = holding("100 EUR");
    let date = stage.now().plus(40 * SECOND);
    for number in 0..30 {
        let (name, due) = (format!("b/{number}"), date.plus(number * SECOND / 5));
        agree_with(
            &mut stage,
            &name,
            "a pays b 100 EUR, b pays a 1 BOND",
            Normal,
            from(due, Normal),
        );
    }
    stage.pass_to(date);
    pay_c(&mut stage, "c/plain", from(date, Unspecified));
    pass(&mut stage, 4 * SECOND);
    assert_eq!(states(&stage, ["c/plain"]), [Settled]);
}

//! Many trades that want the same thing at the same moment, on real processes.

mod support;

use serde_json::Value;
use support::replay::{Results, replay, write_trace};
use support::scratch;
use support::trace::{deliver, holding, lot, pay, trade, with, world};

fn run(lines: &[Value]) -> Results {
    let scratch = scratch();
    let dir = scratch.path().join("run");
    Results::of(&mut replay(&write_trace(scratch.path(), lines), &dir), &dir)
}

/// `b` has no `NONE`, so a trade with this leg is doomed. The nodes of its other legs cannot tell.
fn unpayable() -> Value {
    pay("b", "broker", "NONE", 1)
}

/// Issued by `broker`, so that `mint`'s node does not see it.
fn world_with_none(instrument: &str) -> Vec<Value> {
    let mut lines = world(&[instrument, "NONE"]);
    let none = lines.pop().expect("the last instrument");
    lines.push(with(none, "issuer", "broker"));
    lines
}

#[test]
fn one_contract_is_spent_to_its_last_unit_although_doomed_trades_reserve_it_too() {
    let mut lines = world_with_none("EUR");
    lines.push(holding("mint", "EUR", 200, 1));
    for number in 0..200 {
        let at_ms = number / 20 * 200;
        if number % 10 == 0 {
            let rest = pay("mint", "a", "EUR", 200 - number);
            lines.push(trade(at_ms, &format!("doomed-{number}"), "mint", &[rest, unpayable()]));
        }
        let good = trade(at_ms, &format!("good-{number}"), "mint", &[pay("mint", "a", "EUR", 1)]);
        lines.push(with(good, "blind", number % 4 == 0));
    }
    let results = run(&lines);
    let failed = (0..200).filter(|number| results.fate(&format!("good-{number}")) != "committed");
    assert_eq!(failed.count(), 0, "{}", results.report["aborts_by_reason"]);
    assert_eq!(results.balance("a", "EUR"), [("p-a", 200), ("p-mint", 200)]);
}

#[test]
fn a_contested_lot_has_exactly_one_winner_even_behind_a_trade_that_cannot_pay() {
    let mut lines = world_with_none("BOND");
    let labels: Vec<_> = (0..40).map(|number| format!("L{number}")).collect();
    lines.extend(labels.iter().map(|label| lot(label, "a", "BOND")));
    for (at_ms, label) in (0..).step_by(50).zip(&labels) {
        let sell = |buyer| deliver("a", buyer, label);
        lines.push(trade(at_ms, &format!("{label}-doomed"), "a", &[sell("b"), unpayable()]));
        lines.push(trade(at_ms + 1, &format!("{label}-b"), "a", &[sell("b")]));
        lines.push(trade(at_ms + 1, &format!("{label}-broker"), "a", &[sell("broker")]));
    }
    let results = run(&lines);
    let has_won = |label, buyer| results.fate(&format!("{label}-{buyer}")) == "committed";
    let undecided = labels.iter().filter(|it| has_won(*it, "b") == has_won(*it, "broker"));
    assert_eq!(undecided.count(), 0, "{}", results.report["aborts_by_reason"]);
}

#[test]
fn payments_sweep_up_a_hundred_thousand_contracts_to_the_last_unit() {
    let mut lines = world(&["EUR"]);
    // Half of the contracts hold 3, and the newer half 2.
    lines.push(holding("a", "EUR", 250_000, 100_000));
    let amounts = [47, 48, 49, 3 * 17, 149_000, 100_000, 805];
    for (at_ms, amount) in (0..).step_by(100).zip(amounts) {
        lines.push(trade(at_ms, &format!("t{amount}"), "a", &[pay("a", "b", "EUR", amount)]));
    }
    let results = run(&lines);
    assert_eq!(results.balance("b", "EUR"), [("p-b", 250_000), ("p-mint", 250_000)]);
}

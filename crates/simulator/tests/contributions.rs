//! What a member can make a coordinator's node keep, for trades that nobody coordinates.

use std::time::Duration;

use harbourline_simulator::stage::{Stage, party, trade};
use ledger::{Instruction, Memo, Outcome, Term, Trade};
use store::Store;

const YEAR: Duration = Duration::from_secs(365 * 86_400);
const MIB: usize = 1 << 20;

/// `a`'s contribution to it is half a MiB.
fn large(name: &str) -> Trade {
    let mut trade = trade(name, &["a pays b 1 EUR"; 40].join(", "));
    trade
        .legs
        .iter_mut()
        .for_each(|leg| leg.memo = Memo::try_from("m".repeat(4096)).expect("it fits"));
    trade
}

fn contribute(stage: &mut Stage, name: &str, term: Term) {
    let trade = large(name);
    let side = Instruction { party: party("a"), key: trade.key, legs: trade.legs, sides: None };
    stage.instruct_until(side, term).expect("it is taken");
}

fn stored_bytes(stage: &Stage) -> usize {
    let disk = stage.disk("c");
    disk.snapshot()
        .scan(vec![]..vec![u8::MAX])
        .map(|row| row.expect("it is in memory").1.len())
        .sum()
}

fn flooded(term: impl Fn(ledger::Offset) -> Term) -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "1000 EUR");
    let term = term(stage.now().plus(YEAR));
    (0..60).for_each(|number| contribute(&mut stage, &format!("c/junk{number}"), term));
    stage
}

#[test]
fn those_with_a_far_expiry_take_no_more_than_an_allowance_and_go_when_they_lapse() {
    for term in [Term::Once, Term::SettleBy] {
        let mut stage = flooded(term);
        assert!((15 * MIB..17 * MIB).contains(&stored_bytes(&stage)), "{}", stored_bytes(&stage));
        stage.pass_to(stage.now().plus(YEAR));
        assert!(stored_bytes(&stage) < MIB);
        let term = term(stage.now().plus(YEAR));
        contribute(&mut stage, "c/later", term);
        assert!(stored_bytes(&stage) > MIB / 4);
    }
}

#[test]
fn one_that_found_no_room_settles_when_it_is_coordinated_after_all() {
    for (term, span) in [(Term::Once as fn(_) -> _, None), (Term::SettleBy, Some(YEAR))] {
        let mut stage = flooded(term);
        stage.pass_to(stage.now().plus(YEAR / 2));
        stage.instruct_within(span, "b", large("c/junk59")).unwrap();
        stage.coordinate_within(span, "c/junk59", &["a", "b"]).unwrap();
        assert_eq!(stage.outcome("b", "c/junk59"), Some(Outcome::Committed));
    }
}

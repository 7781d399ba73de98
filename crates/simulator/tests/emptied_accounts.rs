//! A register at a past offset has the accounts that had been emptied by then, and none that came later.

#![allow(clippy::unwrap_used)]

use harbourline_simulator::stage::{Stage, party, trade};
use participant::Holdings;
use participant::state::schema::{HORIZON, UNDO};

#[test]
fn an_account_that_had_only_lots_is_listed_as_emptied_once_their_history_is_pruned() {
    let mut stage = Stage::default();
    let before = stage.now();
    stage.fund("a", "5 BOND as L1");
    stage.trust("b", "a", ledger::Amount::MAX);
    stage.submit(&trade("a/t", "a pays b 5 BOND as L1")).unwrap();
    let pruned = stage.altered_disk("a", |db| {
        let keys = Vec::from_iter(UNDO.with_prefix(db, &()).map(|row| row.unwrap().0));
        keys.iter().for_each(|key| UNDO.delete(db, key));
    });
    stage.restart("a", pruned);
    let emptied = stage.now();
    stage.fund("a", "5 BOND as L2");

    let holdings =
        Holdings { party: party("a"), instrument: None, as_issuer: false, account: None };
    let lots_at = |at| {
        let page = stage.ask(&party("a"), |it| it.balance_page(&holdings, at, None, 9, true));
        Vec::from_iter(page.unwrap().0.iter().map(|it| it.lots))
    };
    assert_eq!([before, emptied, stage.now()].map(lots_at), [vec![], vec![0], vec![1]]);
}

#[test]
fn an_account_that_had_only_lots_under_format_5_is_listed_as_emptied_or_the_read_is_refused() {
    // `a` has been issued a lot of BOND, and has given it away.
    let mut stage = Stage::after(include_bytes!("formats/stages/lots-5.bin"));
    let emptied = stage.now();
    stage.upgrade();
    let upgraded = stage.now();
    let pruned = stage.altered_disk("a", |db| {
        let keys = Vec::from_iter(UNDO.with_prefix(db, &()).map(|row| row.unwrap().0));
        keys.iter().for_each(|key| UNDO.delete(db, key));
        HORIZON.put(db, &(), &emptied);
    });
    stage.restart("a", pruned);
    stage.fund("a", "5 BOND as L2");

    let holdings =
        Holdings { party: party("a"), instrument: None, as_issuer: false, account: None };
    let count_at = |stage: &Stage, at| {
        let page = stage.ask(&party("a"), |it| it.balance_page(&holdings, at, None, 9, true));
        page.map(|it| it.0.len()).map_err(|it| it.code)
    };
    assert_eq!([emptied, upgraded].map(|at| count_at(&stage, at)), [Ok(1); 2]);
    // Before the upgrade, nothing tells this account from one that had had lots.
    stage.fund("a", "5 EUR");
    let counts = [emptied, upgraded].map(|at| count_at(&stage, at));
    assert_eq!(counts, [Err(ledger::Code::HistoryPruned), Ok(1)]);
}

//! A register at a past offset has the accounts that had been emptied by then, and none that came later.

#![allow(clippy::unwrap_used)]

use harbourline_simulator::stage::{Stage, party, trade};
use participant::Holdings;
use participant::state::schema::{FIRST_USES, UNDO};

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

    let holdings = Holdings { party: party("a"), instrument: None, as_issuer: false };
    let lots_at = |at| {
        let page = stage.ask(&party("a"), |it| it.balance_page(&holdings, at, None, 9, true));
        Vec::from_iter(page.unwrap().0.iter().map(|it| it.lots))
    };
    assert_eq!([before, emptied, stage.now()].map(lots_at), [vec![], vec![0], vec![1]]);
}

#[test]
#[should_panic(expected = "known issue 4465")]
fn an_account_that_had_only_lots_under_format_5_stays_listed_as_emptied() {
    let mut stage = Stage::default();
    stage.fund("a", "5 BOND as L1");
    stage.trust("b", "a", ledger::Amount::MAX);
    stage.submit(&trade("a/t", "a pays b 5 BOND as L1")).unwrap();
    // Format 5 wrote no first use.
    let pruned = stage.altered_disk("a", |db| {
        for key in Vec::from_iter(UNDO.with_prefix(db, &()).map(|row| row.unwrap().0)) {
            FIRST_USES.delete(db, &key.0);
            UNDO.delete(db, &key);
        }
    });
    stage.restart("a", pruned);
    let emptied = stage.now();
    stage.fund("a", "5 BOND as L2");

    let holdings = Holdings { party: party("a"), instrument: None, as_issuer: false };
    let page = stage.ask(&party("a"), |it| it.balance_page(&holdings, emptied, None, 9, true));
    assert_eq!(page.unwrap().0.len(), 1, "known issue 4465");
}

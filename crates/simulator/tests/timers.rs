//! Timers end in one order, whatever is cached and wherever a node restarts.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, offer};
use ledger::{InstructionState, Offer};
use participant::state::schema::{EXPIRIES, OFFER_CHANGES};
use store::{Row, Store};

/// More than twice the timers that are cached, and more than end in one burst.
const OFFERS: u64 = 1300;

fn rows(stage: &Stage, node: &str) -> Vec<Row> {
    stage.disk(node).snapshot().scan(vec![]..vec![backup::OWN_ROWS]).map(Result::unwrap).collect()
}

#[test]
fn all_offers_of_a_close_expire_oldest_first_wherever_a_node_restarts() {
    let mut stage = Stage::default();
    let close = stage.now().plus(Duration::from_secs(5));
    stage.make_offers((1..=OFFERS).map(|it| Offer {
        settle_by: close,
        ..offer(&it.to_string(), &format!("b receives a {it} BOND"))
    }));
    stage.pass_to(close.minus(Duration::from_secs(1)));
    let mut disks = Vec::new();
    for millis in [0, 2, 1000] {
        disks.extend(["a", "b"].map(|node| (node, stage.disk(node))));
        stage.pass_to(close.plus(Duration::from_millis(millis)));
    }
    for node in ["a", "b"] {
        let disk = stage.disk(node);
        let db = disk.snapshot();
        assert_eq!(EXPIRIES.with_prefix(&*db, &()).count(), 0, "timers are left at {node}");
        let changes = OFFER_CHANGES.with_prefix(&*db, &()).map(Result::unwrap);
        let changes = changes.map(|((party, _), it)| it.into_status(&*db, &party).unwrap());
        let ends = changes.filter(|it| it.is_withdrawn || it.state == InstructionState::Expired);
        assert!(ends.map(|it| it.number).eq(1..=OFFERS), "{node} ends them in another order");
    }
    for (node, disk) in disks {
        let unbroken = rows(&stage, node);
        stage.restart(node, disk);
        assert!(rows(&stage, node) == unbroken, "a restart has changed the rows of {node}");
    }
}

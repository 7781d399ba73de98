//! All nodes restart, and too few witnesses are back. The governors' order ends the wait, and freezes nothing.

use std::time::Duration;

use serde_json::json;

use crate::disks::wipe;
use crate::lost_majority::{health_when, market, pay, run};
use crate::support::trading::balance;
use crate::support::{self, TestCluster, eventually, failure, harbourline};

/// Starts all but the registrar again, after `harm`.
async fn restart_after(test: &TestCluster, id: &str, harm: impl FnOnce()) {
    // A log that has run for less than the lag of a note needs no witness.
    let settled = pay(test, id, 1).await.plus(Duration::from_secs(5));
    health_when(test, "sequencer-0", "the log has run on", |it| it.offset > settled.0).await;
    test.nodes.kill_all();
    harm();
    let nodes = test.cluster().nodes.iter().filter(|it| it.name != "registrar");
    nodes.for_each(|node| test.nodes.start_node(&node.name).unwrap());
    eventually("`status` names the order", async || {
        run(test, &["status"]).1.to_string().contains("or see `govern vouch-for-log`").then_some(())
    })
    .await;
}

/// Returns the words of the order that was obeyed. An election on a busy machine makes one stale.
async fn vouch(test: &TestCluster) -> [String; 6] {
    eventually("an order is obeyed", async || {
        let (code, proposed) = run(test, &["govern", "vouch-for-log"]);
        assert_eq!(code, 1);
        assert!(proposed["absent"].as_array().unwrap().contains(&json!("registrar")), "{proposed}");
        let [through, hearing] = ["through", "hearing"].map(|it| proposed[it].to_string());
        let words = ["govern", "vouch-for-log", "--through", &through, "--hearing", &hearing];
        let given = harbourline().env("HARBOURLINE_DIR", test.dir()).args(words).output();
        given.unwrap().status.success().then(|| words.map(str::to_owned))
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_stands_in_once_for_a_store_without_notes_or_for_mediators_without_disks() {
    let test = market(support::consortium(4)).await;
    let notes = test.cluster().objects_dir().join("archive/heads");
    restart_after(&test, "first", || wipe(&notes)).await;
    let first = vouch(&test).await;

    test.nodes.start_all().await.unwrap();
    let mediators = test.cluster().nodes_with(cluster::Role::Mediator);
    let wipe_mediators = || mediators.for_each(|it| wipe(&test.cluster().data_dir(&it.name)));
    restart_after(&test, "second", wipe_mediators).await;
    let again = failure(harbourline().env("HARBOURLINE_DIR", test.dir()).args(first));
    assert_eq!(again.0, "STALE_PROPOSAL");
    vouch(&test).await;

    test.nodes.start_all().await.unwrap();
    let paid = pay(&test, "third", 1).await;
    assert_eq!(balance(test.cluster(), "bank-a", "EUR", paid).await, 997);
}

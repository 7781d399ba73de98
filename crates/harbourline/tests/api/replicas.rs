//! A client moves to a participant's other replica, and loses nothing on the way.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use client::{Holdings, Wait};
use cluster::{ClusterError, Consortium, Role, Supervisor};
use tokio::time::sleep;

use crate::following::read_to;
use crate::helpers::*;
use crate::support;

async fn carries_on_after(fault: fn(&Supervisor, &str) -> Result<(), ClusterError>) {
    let mut participants = support::participants();
    participants.iter_mut().find(|it| it.name == "bank-a").unwrap().replicas = 2;
    let local = Consortium::local(3, participants, support::instruments()).unwrap();
    let test = TestCluster::start_with(&Consortium { decision_timeout_ms: 20_000, ..local }).await;
    fund(test.cluster(), "bank-a", "EUR", 100).await;
    trust(test.cluster(), "bank-b", "bank-a", &["EUR"]).await;

    let client = test.client("bank-a").await;
    let pay = |id| trade("bank-a", id, vec![leg("bank-a", "bank-b", "EUR", 1)]);
    let before = committed(settle(&client, pay("before")).await);
    let mut batches = client.follow(&party("bank-a"), Offset::ZERO);
    assert_eq!(read_to(&mut batches, before.offset).await.last(), Some(&before));

    fault(&test.nodes, "bank-a").unwrap();
    let after = committed(settle(&client, pay("after")).await);
    assert_eq!(read_to(&mut batches, after.offset).await, [after]);
    assert_eq!(decided(settle(&client, pay("before")).await), before);
    let balances = client.balances(&Holdings::of(&party("bank-a"))).await.unwrap();
    assert_eq!(balances.value[0].amount, 98);
}

#[tokio::test]
async fn calls_and_updates_move_over_from_a_dead_replica() {
    carries_on_after(Supervisor::kill).await;
}

#[tokio::test]
async fn calls_and_updates_move_over_from_a_frozen_replica() {
    carries_on_after(Supervisor::pause).await;
}

/// The replica is never away for long enough to count as frozen, so only its slowness can move the client.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_and_updates_move_over_from_a_replica_that_stutters() {
    let mut participants = support::participants();
    participants.iter_mut().find(|it| it.name == "bank-a").unwrap().replicas = 2;
    let consortium = Consortium::local(3, participants, support::instruments()).unwrap();
    let test = TestCluster::start_with(&consortium).await;
    fund(test.cluster(), "bank-a", "EUR", 1_000_000).await;
    trust(test.cluster(), "bank-b", "bank-a", &["EUR"]).await;
    let (client, mut count) = (test.client("bank-a").await, 0);
    let mut batches = client.follow(&party("bank-a"), Offset::ZERO);
    let mut pay = async || {
        count += 1;
        let trade = trade("bank-a", &format!("t{count}"), vec![leg("bank-a", "bank-b", "EUR", 1)]);
        read_to(&mut batches, committed(settle(&client, trade).await).offset).await;
    };
    pay().await;

    // A whole trade within one stall shows that neither calls nor updates pass through it.
    let (stall, stalls) = (Duration::from_millis(700), AtomicU64::new(0));
    let stutter = async {
        loop {
            test.nodes.pause("bank-a").unwrap();
            stalls.fetch_add(1, Relaxed);
            sleep(stall).await;
            stalls.fetch_add(1, Relaxed);
            test.nodes.resume("bank-a").unwrap();
            sleep(stall / 10).await;
        }
    };
    let has_moved = support::eventually("a trade passes the replica by", async || {
        let before = stalls.load(Relaxed);
        pay().await;
        (before % 2 == 1 && stalls.load(Relaxed) == before).then_some(())
    });
    tokio::select! {
        () = stutter => {}
        () = has_moved => test.nodes.resume("bank-a").unwrap(),
    }
}

#[tokio::test]
async fn a_node_that_is_not_hearing_from_the_log_lets_go_of_a_waiting_call() {
    let test = market().await;
    // With no timeout of its own, the client can only be let go by the node.
    let client = test.client("bank-a").await.with_timeout(PATIENCE * 2);
    let expires_at = client.now().await.unwrap().plus(PATIENCE);
    let sequencers = || test.cluster().nodes_with(Role::Sequencer);
    sequencers().for_each(|node| test.nodes.pause(&node.name).unwrap());
    let order = purchase("t1", 1).into();
    let problem = in_time(client.send(&order, expires_at, Wait::ForOutcome)).await.unwrap_err();
    assert!(problem.retryable(), "{problem}");

    sequencers().for_each(|node| test.nodes.resume(&node.name).unwrap());
    committed(in_time(client.settle_with_expiry(&order, expires_at)).await);
}

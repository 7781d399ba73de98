//! Each fault shows in the metrics and in `status`, and stops showing once it is over.

use std::sync::Arc;
use std::time::Duration;

use cluster::{Consortium, Role};
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::operator::*;
use crate::support::{TestCluster, eventually, harbourline, success};

/// The lines of a node's log, every one of which must be JSON.
fn log(test: &TestCluster, node: &str) -> Vec<Value> {
    let log = test.log(node);
    log.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
}

async fn leader(test: &TestCluster) -> String {
    eventually("one leads", async || {
        for node in test.cluster().nodes_with(Role::Sequencer) {
            if metric(test, &node.name, "leader").await == Some(1.0) {
                return Some(node.name.clone());
            }
        }
        None
    })
    .await
}

#[tokio::test]
async fn a_paused_node_is_named_as_silent_and_as_the_one_whose_vote_was_missed() {
    let test = market(&Consortium { decision_timeout_ms: 5_000, ..consortium() }).await;
    assert!(status_when(&test, 0, &[]).await.contains("All is well."));

    strand(&test, 1).await;
    metric_when(&test, "mediator-0", r#"member_silent{member="registrar"}"#, |it| it == 1.0).await;
    let text = status_when(&test, 1, &["MEMBER_SILENT registrar", "NODE_DOWN registrar"]).await;
    assert!(text.contains("registrar: running, but does not answer"), "{text}");
    assert_eq!(scrape(&test, "registrar").await, None);

    metric_when(&test, "bank-a", r#"trades_aborted_total{code="TIMED_OUT"}"#, |it| it == 1.0).await;
    let missed = |member| format!(r#"member_missed_votes_total{{member="{member}"}}"#);
    metric_when(&test, "mediator-0", &missed("registrar"), |it| it == 1.0).await;
    assert_eq!(metric(&test, "mediator-0", &missed("custodian")).await, Some(0.0));

    test.nodes.resume("registrar").unwrap();
    metric_when(&test, "mediator-0", r#"member_silent{member="registrar"}"#, |it| it == 0.0).await;
    status_when(&test, 0, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mediator_and_a_participant_that_stutter_are_named_until_they_recover() {
    let test = Arc::new(market(&consortium()).await);
    // A task of its own, since asking for the status blocks this one.
    let (victims, cluster, mut stutter) =
        (["mediator-1", "registrar"], test.clone(), JoinSet::new());
    stutter.spawn(async move {
        loop {
            victims.iter().for_each(|node| cluster.nodes.pause(node).unwrap());
            sleep(Duration::from_millis(200)).await;
            victims.iter().for_each(|node| cluster.nodes.resume(node).unwrap());
            sleep(Duration::from_millis(100)).await;
        }
    });
    let text = status_when(&test, 1, &["NODE_SLOW mediator-1", "NODE_SLOW registrar"]).await;
    stutter.shutdown().await;
    victims.iter().for_each(|node| test.nodes.resume(node).unwrap());
    assert!(text.contains("its processor is slow"), "{text}");
    status_when(&test, 0, &[]).await;
}

#[tokio::test]
async fn a_lost_leader_is_a_blemish_and_a_lost_majority_a_halt() {
    let test = market(&consortium()).await;
    let first = leader(&test).await;
    test.nodes.kill(&first).unwrap();
    let second = leader(&test).await;
    metric_when(&test, &second, "sequencer_elections_won_total", |it| it >= 1.0).await;
    status_when(&test, 1, &[&format!("NODE_DOWN {first}")]).await;

    test.nodes.kill(&second).unwrap();
    metric_when(&test, "bank-a", "ready", |it| it == 0.0).await;
    let mut replicas = test.cluster().nodes_with(Role::Sequencer).map(|node| &node.name);
    let last = replicas.find(|name| ![&first, &second].contains(name)).unwrap();
    let last = format!("NODE_NOT_READY {last}");
    let text = status_when(&test, 3, &["NO_LEADER", "NODE_NOT_READY bank-a", &last]).await;
    assert!(text.contains("waiting for a majority of replicas"), "{text}");

    [first, second].iter().for_each(|node| test.nodes.start_node(node).unwrap());
    status_when(&test, 0, &[]).await;
}

#[tokio::test]
async fn a_participant_raises_an_alarm_while_no_mediator_keeps_up() {
    let (test, alarm) = (market(&consortium()).await, r#"alarm{code="NO_MEDIATOR"}"#);
    test.nodes.kill("mediator-0").unwrap();
    status_when(&test, 1, &["NODE_DOWN mediator-0"]).await;

    test.nodes.pause("mediator-1").unwrap();
    metric_when(&test, "bank-a", alarm, |it| it == 1.0).await;
    status_when(&test, 3, &["NO_MEDIATOR", "NO_MEDIATOR bank-a"]).await;
    let health =
        shell::health::probe(&test.cluster().node("bank-a").unwrap().health).await.unwrap();
    assert!(health.warning.unwrap().contains("no mediator"));
    let is_raised = |line: &Value| line["level"] == "WARN" && line["code"] == "NO_MEDIATOR";
    assert!(log(&test, "bank-a").iter().any(is_raised));

    test.nodes.start_node("mediator-0").unwrap();
    metric_when(&test, "bank-a", alarm, |it| it == 0.0).await;
    status_when(&test, 1, &["NODE_DOWN mediator-1"]).await;
}

#[tokio::test]
async fn the_alarm_for_no_mediator_outlasts_a_change_of_leader() {
    let (test, alarm) = (market(&consortium()).await, r#"alarm{code="NO_MEDIATOR"}"#);
    ["mediator-0", "mediator-1"].iter().for_each(|node| test.nodes.kill(node).unwrap());
    metric_when(&test, "bank-a", alarm, |it| it == 1.0).await;
    let clearings = || {
        let is_cleared =
            |it: &Value| it["message"] == "alarm cleared" && it["code"] == "NO_MEDIATOR";
        log(&test, "bank-a").into_iter().filter(is_cleared).count()
    };
    let before = clearings();

    test.nodes.kill(&leader(&test).await).unwrap();
    let next = leader(&test).await;
    let took_over_s = metric(&test, &next, "offset_seconds").await.unwrap();
    let offset_s = async || metric(&test, "bank-a", "offset_seconds").await;
    eventually("it has read on", async || offset_s().await.filter(|it| *it > took_over_s + 3.0))
        .await;
    assert_eq!((metric(&test, "bank-a", alarm).await, clearings()), (Some(1.0), before));
}

#[tokio::test]
async fn an_object_store_that_hangs_raises_an_alarm_although_no_call_has_failed() {
    let (test, alarm) = (market(&consortium()).await, r#"alarm{code="BACKUP_FAILING"}"#);
    test.nodes.pause("objects-0").unwrap();
    crate::support::trading::commit(test.cluster(), transfer("t1", 1)).await;
    metric_when(&test, "bank-a", alarm, |it| it == 1.0).await;
    metric_when(&test, "bank-a", "backup_age_seconds", |it| it >= 10.0).await;
    status_when(&test, 1, &["BACKUP_FAILING bank-a", "NODE_DOWN objects-0"]).await;

    test.nodes.resume("objects-0").unwrap();
    metric_when(&test, "bank-a", "backup_age_seconds", |it| it < 10.0).await;
    status_when(&test, 0, &[]).await;
    for node in &test.cluster().nodes {
        assert_eq!(log(&test, &node.name)[0]["name"], node.name.as_str());
    }
}

#[tokio::test]
async fn an_upgrade_names_an_object_server_whose_build_it_has_not_seen() {
    let test = market(&consortium()).await;
    test.nodes.kill("objects-0").unwrap();
    let made = success(harbourline().args(["govern", "upgrade", "--dir"]).arg(test.dir()));
    assert!(made["unanswered"].as_array().unwrap().contains(&"objects-0".into()), "{made}");
}

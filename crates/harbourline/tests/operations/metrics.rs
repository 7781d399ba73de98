//! Metrics count what happened, tell a stranger nothing of it, and are the ones that the rules name.

use std::collections::BTreeSet;

use client::{Client, Profile};
use ledger::Code;
use shell::Alarm;

use crate::operator::*;
use crate::support::trading::{commit, leg, trade, trust};
use crate::support::{TestCluster, harbourline, success};

const RULES: &str = include_str!("../../../../monitoring/alerts.yml");
const RULES_TESTS: &str = include_str!("../../../../monitoring/alerts.test.yml");
const DASHBOARD: &str = include_str!("../../../../monitoring/dashboard.json");
const MANUAL: &str = include_str!("../../../../docs/operate/monitor.md");
const RUNBOOK: &str = include_str!("../../../../docs/operate/runbook.md");

async fn scrape_all(test: &TestCluster) -> String {
    let mut all = String::new();
    for node in &test.cluster().nodes {
        all += &scrape(test, &node.name).await.unwrap();
    }
    all
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_')
}

#[tokio::test]
async fn outcomes_and_refusals_are_counted_once_where_they_happened() {
    let test = market(&consortium()).await;
    let client = test.client("bank-a").await;
    commit(test.cluster(), transfer("t1", 1)).await;
    commit(test.cluster(), transfer("t1", 1)).await;
    client.settle(transfer("t2", 5_000)).await.unwrap();
    assert_eq!(client.settle(transfer("t1", 2)).await.unwrap_err().code, Code::IdConflict);
    let profile = test.profile("bank-a");
    let stranger = Client::connect(&Profile { token: "forged".into(), ..profile }).await.unwrap();
    assert_eq!(stranger.offset().await.unwrap_err().code, Code::Unauthenticated);

    for series in [
        "trades_committed_total",
        r#"trades_aborted_total{code="INSUFFICIENT_FUNDS"}"#,
        r#"calls_refused_total{code="ID_CONFLICT"}"#,
        r#"calls_refused_total{code="UNAUTHENTICATED"}"#,
    ] {
        metric_when(&test, "bank-a", series, |it| it == 1.0).await;
    }
    metric_when(&test, "bank-a", "decision_seconds_count", |it| it == 2.0).await;
    assert_eq!(metric(&test, "bank-c", "decision_seconds_count").await, Some(0.0));
    metric_when(&test, "mediator-0", "mediator_commits_total", |it| it == 3.0).await;
    metric_when(&test, "mediator-0", "mediator_aborts_total", |it| it == 1.0).await;
    metric_when(&test, "sequencer-0", "sequencer_sync_seconds_count", |it| it > 0.0).await;
    metric_when(&test, "objects-0", "objects_put_bytes_total", |it| it > 0.0).await;

    test.nodes.kill("bank-a").unwrap();
    std::fs::remove_dir_all(test.cluster().data_dir("bank-a")).unwrap();
    test.bring_up("bank-a").await;
    assert_eq!(metric(&test, "bank-a", "decision_seconds_count").await, Some(0.0));
}

#[tokio::test]
async fn no_health_port_or_log_names_a_party_an_instrument_or_a_trade() {
    let test = market(&consortium()).await;
    trust(test.cluster(), "pension-fund", "bank-b", &["XS0001"]).await;
    let client = test.client("bank-b").await;
    for (id, amount) in [("canary-1", 1), ("canary-2", 987_654_321_987), ("canary-1", 2)] {
        let mut leg = leg("bank-b", "pension-fund", "XS0001", amount);
        leg.memo = "canary-memo".to_owned().try_into().unwrap();
        let _ = client.settle(trade("bank-b", id, vec![leg])).await;
    }
    metric_when(&test, "mediator-0", "mediator_aborts_total", |it| it == 1.0).await;

    let mut said = scrape_all(&test).await;
    for node in &test.cluster().nodes {
        said += &format!("{:?}", shell::health::probe(&node.health).await.unwrap());
        said += &test.log(&node.name);
    }
    assert!(said.contains("custodian"), "members are named");
    for secret in ["bank-b", "pension-fund", "XS0001", "EUR", "canary", "987654321987"] {
        assert!(!said.contains(secret), "{secret}");
    }
}

#[tokio::test]
async fn rules_and_dashboard_name_only_what_the_targets_export_and_the_manual_lists_all_of_it() {
    let test = market(&consortium()).await;
    let mut all = String::new();
    for target in
        success(harbourline().arg("targets").arg("--dir").arg(test.dir())).as_array().unwrap()
    {
        all += &shell::health::scrape(target["targets"][0].as_str().unwrap()).await.unwrap();
    }
    let exported = BTreeSet::from_iter(all.lines().filter_map(|line| words(line).next()));
    let named = Vec::from_iter(
        words(RULES).chain(words(DASHBOARD)).filter(|word| word.starts_with("harbourline_")),
    );
    assert!(!named.is_empty());
    for name in named {
        assert!(exported.contains(name), "no node exports {name}");
    }
    for codes in RULES.split("{code=").skip(1).filter_map(|rest| rest.split('"').nth(1)) {
        codes.split('|').for_each(|code| assert!(all.contains(&format!("=\"{code}\"")), "{code}"));
    }
    for line in all.lines().filter_map(|line| line.strip_prefix("# TYPE harbourline_")) {
        let name = words(line).next().unwrap();
        assert!(words(MANUAL).any(|word| word == name), "the manual lacks {name}");
    }
}

#[test]
fn every_alarm_has_an_alert_and_every_alert_a_test_and_a_section_of_the_runbook() {
    let alerts = RULES.lines().filter_map(|line| line.trim().strip_prefix("- alert: "));
    let alerts = BTreeSet::from_iter(alerts);
    assert_eq!(alerts, RUNBOOK.lines().filter_map(|line| line.strip_prefix("### ")).collect());
    assert!(Alarm::ALL.iter().all(|alarm| alerts.contains(alarm.code())));
    for alert in alerts {
        assert!(RULES_TESTS.contains(&format!("alertname=\"{alert}\"")), "{alert}");
        assert!(RULES.contains(&format!("runbook.md#{}\n", alert.to_lowercase())), "{alert}");
    }
}

//! A contract that is altered on one node's disk raises the alarm, there and at its peer.

use std::fs;
use std::num::NonZero;

use cluster::{Consortium, NodeFile, RoleConfig};
use ledger::Comparison;
use serde_json::json;
use store::Store;

use crate::helpers::*;
use crate::support::{consortium, failure, harbourline, success};

/// Waits until each of the party's accounts has been compared as of a later offset. A node that has
/// just started hears from its peers one by one.
async fn compared(test: &TestCluster, of: &str, after: Offset) -> Vec<Comparison> {
    let accounts = if matches!(of, "bank-b" | "registrar") { 2 } else { 1 };
    let client = test.client(of).await;
    eventually("the contracts are compared", async || {
        let found = client.reconciliation(&party(of)).await.ok()?;
        (found.len() >= accounts && found.iter().all(|it| it.offset > after)).then_some(found)
    })
    .await
}

fn differing(comparisons: Vec<Comparison>) -> Vec<String> {
    let differing = comparisons.into_iter().filter(|it| !it.agrees);
    differing.map(|it| format!("{} {}", it.owner, it.instrument)).collect()
}

async fn is_alarmed(test: &TestCluster, node: &str) -> bool {
    let address = &test.cluster().node(node).unwrap().health;
    let metrics = shell::health::scrape(address).await.unwrap();
    assert!(!metrics.contains("XS0001"));
    let is_alarmed =
        shell::health::probe(address).await.unwrap().alarms.contains_key("BOOKS_DIFFER");
    let line = format!("harbourline_alarm{{code=\"BOOKS_DIFFER\"}} {}", u8::from(is_alarmed));
    assert!(metrics.contains(&line), "{metrics}");
    is_alarmed
}

/// Sets the amount of some of `bank-b`'s bonds, which no balance shows, with sound checksums.
/// Returns the offset at which the node is back.
async fn alter_a_contract(test: &TestCluster, from: u8, to: u8) -> Offset {
    test.nodes.stop("custodian").await.unwrap();
    let store = crate::support::open_store(&test.cluster().data_dir("custodian").join("store"));
    let account = b"cbank-b\0XS0001\0".to_vec()..b"cbank-b\0XS0001\x01".to_vec();
    let (key, mut value) = store.snapshot().scan(account).nth(1).unwrap().unwrap();
    // After it come the sum of those before, in three bytes, the queue's front, in one, and the
    // number of contracts in the row, in two.
    let amount = value.len() - 7;
    assert_eq!(value[amount], from);
    value[amount] = to;
    store.write(&[(key, Some(value))].into()).unwrap();
    store.sync().unwrap();
    test.nodes.start_all().await.unwrap();
    test.client("bank-b").await.offset().await.unwrap()
}

#[tokio::test]
async fn a_contract_altered_on_one_disk_raises_an_alarm_that_names_the_instrument() {
    let reconcile_interval_ms = NonZero::new(300).unwrap();
    let test =
        TestCluster::start_with(&Consortium { reconcile_interval_ms, ..consortium(3) }).await;
    fund(test.cluster(), "bank-b", "EUR", 50).await;
    fund(test.cluster(), "pension-fund", "XS0001", 60).await;
    trust(test.cluster(), "bank-b", "registrar", &["XS0001"]).await;
    let bonds = issue("registrar", "bank-b", "XS0001", 300_000, 3_000);
    let issued = commit(test.cluster(), trade("registrar", "bonds", vec![bonds])).await.offset;
    let command = |of: &str| {
        let mut command = harbourline();
        command.env("HARBOURLINE_DIR", test.dir()).args(["reconciliation", "--as", of]);
        command
    };
    for of in ["bank-b", "registrar"] {
        assert!(differing(compared(&test, of, issued).await).is_empty());
    }
    let shown = success(command("registrar").arg("--require-compared"));
    assert_eq!(shown["comparisons"].as_array().unwrap().len(), 2);
    assert_eq!(shown["comparisons"][0]["peer"], "custodian");
    assert!(!is_alarmed(&test, "custodian").await);

    let altered = alter_a_contract(&test, 100, 101).await;
    for (of, node) in [("bank-b", "custodian"), ("registrar", "registrar")] {
        assert_eq!(differing(compared(&test, of, altered).await), ["bank-b XS0001"]);
        assert!(is_alarmed(&test, node).await);
        let (code, message) = failure(&mut command(of));
        assert!(code == "BOOKS_DIFFER" && message.contains("XS0001"), "{code}: {message}");
        let log = test.log(node);
        assert!(log.lines().any(|it| it.contains("BOOKS_DIFFER") && it.contains("XS0001")));
        assert!(!log.contains("bank-b"));
    }
    for of in ["pension-fund", "central-bank"] {
        let found = compared(&test, of, altered).await;
        assert!(found.len() == 1 && found[0].agrees, "{of} is shown {found:?}");
    }
    assert!(!is_alarmed(&test, "central-bank").await);
    let neighbour = test.client("pension-fund").await;
    assert_eq!(failed(neighbour.reconciliation(&party("bank-b")).await), Code::PermissionDenied);

    let restored = alter_a_contract(&test, 101, 100).await;
    for (of, node) in [("bank-b", "custodian"), ("registrar", "registrar")] {
        assert!(differing(compared(&test, of, restored).await).is_empty());
        assert!(!is_alarmed(&test, node).await);
    }
}

/// A later full backup copies the altered row, so the chain from before it is set aside, as a
/// bucket's old versions would keep it.
#[tokio::test]
async fn a_backup_from_before_a_contract_was_altered_clears_the_alarm() {
    let [reconcile_interval_ms, backup_interval_ms] =
        [300, 100].map(|it| NonZero::new(it).unwrap());
    let consortium = Consortium { reconcile_interval_ms, backup_interval_ms, ..consortium(3) };
    let test = TestCluster::start_with(&consortium).await;
    let cluster = test.cluster();
    fund(cluster, "bank-b", "EUR", 50).await;
    fund(cluster, "pension-fund", "XS0001", 60).await;
    trust(cluster, "bank-b", "registrar", &["XS0001"]).await;
    let bonds = issue("registrar", "bank-b", "XS0001", 300_000, 3_000);
    let issued = commit(cluster, trade("registrar", "bonds", vec![bonds])).await.offset;
    eventually("a backup has the bonds", async || {
        let health = shell::health::probe(&cluster.node("custodian").unwrap().health).await;
        health.ok().filter(|it| it.backed_up >= issued.0)
    })
    .await;

    let role = NodeFile::load(&cluster.node_file("custodian")).unwrap().role;
    let RoleConfig::Participant(config) = role else { panic!("it is a participant") };
    let chain = cluster.objects_dir().join(format!("backups/{}/replica-0", config.member));
    let [sound, later] = ["sound", "later"].map(|name| test.dir().join(name));
    test.nodes.stop("custodian").await.unwrap();
    fs::rename(&chain, &sound).unwrap();
    fs::create_dir(&chain).unwrap();
    let altered = alter_a_contract(&test, 100, 101).await;
    let both = [("bank-b", "custodian"), ("registrar", "registrar")];
    for (of, node) in both {
        assert_eq!(differing(compared(&test, of, altered).await), ["bank-b XS0001"]);
        assert!(is_alarmed(&test, node).await);
    }

    test.nodes.stop("custodian").await.unwrap();
    fs::rename(&chain, later).unwrap();
    fs::rename(sound, chain).unwrap();
    fs::rename(cluster.data_dir("custodian"), test.dir().join("aside")).unwrap();
    test.bring_up("custodian").await;
    assert!(test.log("custodian").contains("restored a backup"));
    let restored = test.client("bank-b").await.offset().await.unwrap();
    for (of, node) in both {
        assert!(differing(compared(&test, of, restored).await).is_empty());
        assert!(!is_alarmed(&test, node).await);
    }
}

#[tokio::test]
async fn a_peer_that_sends_no_statements_raises_an_alarm_until_it_does() {
    let reconcile_interval_ms = NonZero::new(300).unwrap();
    let test =
        TestCluster::start_with(&Consortium { reconcile_interval_ms, ..consortium(3) }).await;
    fund(test.cluster(), "bank-a", "EUR", 50).await;
    let alarm_is = async |is_raised: bool| {
        let health = shell::health::probe(&test.cluster().node("bank-a").unwrap().health).await;
        (health.ok()?.alarms.contains_key("BOOKS_UNCOMPARED") == is_raised).then_some(())
    };
    test.nodes.stop("central-bank").await.unwrap();
    eventually("the alarm is raised", async || alarm_is(true).await).await;
    test.bring_up("central-bank").await;
    eventually("the alarm is cleared", async || alarm_is(false).await).await;
}

/// The first round begins after half an hour at the earliest.
#[tokio::test]
async fn a_holding_that_has_not_been_compared_is_listed_as_such_and_counted() {
    let test = market().await;
    let own = vec![issue("central-bank", "central-bank", "EUR", 5, 1)];
    commit(test.cluster(), trade("central-bank", "own", own)).await;
    let offset = commit(test.cluster(), purchase("t1", 10_000)).await.offset;
    let command = async |of: &str| {
        pass(&test.client(of).await, offset).await;
        let mut command = harbourline();
        command.env("HARBOURLINE_DIR", test.dir()).args(["reconciliation", "--as", of]);
        command
    };
    let expected = json!({
        "comparisons": [],
        "uncompared": [{ "owner": "bank-b", "instrument": "EUR" }],
        "uncompared_count": 1,
        "unshared": [{ "owner": "central-bank", "instrument": "EUR" }],
    });
    assert_eq!(failure(&mut command("central-bank").await).0, "BOOKS_UNCOMPARED");
    assert_eq!(success(command("central-bank").await.arg("--allow-uncompared")), expected);
    let text = String::from_utf8(command("bank-b").await.output().unwrap().stdout).unwrap();
    assert_eq!(text.matches("not compared yet").count(), 2, "{text}");
    assert!(text.contains("Not compared yet: 2."), "{text}");
    assert_eq!(failure(command("bank-b").await.arg("--require-compared")).0, "BOOKS_UNCOMPARED");
}

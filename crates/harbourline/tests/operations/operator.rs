//! An operator's view of a test cluster.

use std::num::NonZero;

use client::Wait;
use cluster::{Consortium, ServerPlan};
use ledger::{Code, Leg, Trade, TradeKey};
use serde_json::Value;

use crate::support::trading::{fund, leg, trade, trust};
use crate::support::{self, TestCluster, eventually, harbourline};

/// The usual consortium, with an object server, and a backup five times a second.
pub fn consortium() -> Consortium {
    let mut consortium = support::consortium(5);
    let spare: Vec<ServerPlan> = consortium.sequencers.split_off(3);
    consortium.object_servers.extend(spare.into_iter().take(1));
    Consortium { backup_interval_ms: NonZero::new(200).unwrap(), ..consortium }
}

/// `bank-b` has 1,000 EUR and 1,000 XS0001, and lets `bank-a` move both. Nodes log JSON.
pub async fn market(consortium: &Consortium) -> TestCluster {
    let mut test = TestCluster::init(consortium);
    test.nodes.set_environment([("HARBOURLINE_LOG_FORMAT", "json"), ("NO_PROXY", "*")]);
    test.nodes.start_all().await.unwrap();
    fund(test.cluster(), "bank-b", "EUR", 1_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 1_000).await;
    trust(test.cluster(), "bank-b", "bank-a", &["EUR", "XS0001"]).await;
    test
}

/// `bank-a` takes so much cash from `bank-b`, and one bond.
pub fn transfer(id: &str, cash: u64) -> Trade {
    let legs: Vec<Leg> =
        vec![leg("bank-b", "bank-a", "EUR", cash), leg("bank-b", "bank-a", "XS0001", 1)];
    trade("bank-a", id, legs)
}

/// Leaves `registrar` paused, and a [`transfer`] on its way that needs its vote. That takes a send
/// before the pause has been noticed, so it tries until it has been quick enough.
pub async fn strand(test: &TestCluster, cash: u64) -> TradeKey {
    let (client, trade) = (test.client("bank-a").await, transfer("stranded", cash));
    eventually("a trade gets past the door", async || {
        let sealed = client.seal(&trade, client.expiry().await.unwrap()).await.unwrap();
        test.nodes.pause("registrar").unwrap();
        let Err(problem) = client.send_sealed(&trade.key.submitter, sealed, Wait::No).await else {
            return Some(trade.key.clone());
        };
        assert!([Code::NodeSilent, Code::Overloaded].contains(&problem.code), "{problem}");
        test.nodes.resume("registrar").unwrap();
        metric_when(test, "mediator-0", r#"member_silent{member="registrar"}"#, |it| it == 0.0)
            .await;
        None
    })
    .await
}

pub async fn scrape(test: &TestCluster, node: &str) -> Option<String> {
    shell::health::scrape(&test.cluster().node(node).unwrap().health).await.ok()
}

/// `series` goes without its prefix.
pub async fn metric(test: &TestCluster, node: &str, series: &str) -> Option<f64> {
    let (text, start) = (scrape(test, node).await?, format!("harbourline_{series} "));
    Some(text.lines().find_map(|line| line.strip_prefix(&start))?.parse().unwrap())
}

pub async fn metric_when(test: &TestCluster, node: &str, series: &str, is_so: fn(f64) -> bool) {
    let read = async || metric(test, node, series).await.filter(|value| is_so(*value));
    eventually(&format!("{series} of {node} shows it"), read).await;
}

/// Waits until `status` exits with this code and has these findings, each a code and its subject.
/// Returns what it then says to a person.
pub async fn status_when(test: &TestCluster, exit_code: i32, wanted: &[&str]) -> String {
    let run = |arguments: &[&str]| {
        let output = harbourline().env("HARBOURLINE_DIR", test.dir()).args(arguments).output();
        Some(output.unwrap()).filter(|it| it.status.code() == Some(exit_code)).map(|it| it.stdout)
    };
    eventually(&format!("status exits with {exit_code}, and finds {wanted:?}"), async || {
        let report: Value = serde_json::from_slice(&run(&["status", "--json"])?).unwrap();
        let found = report["findings"].as_array().unwrap().iter().map(|finding| {
            let words = ["code", "subject"].map(|field| finding[field].as_str());
            Vec::from_iter(words.into_iter().flatten()).join(" ")
        });
        let found = Vec::from_iter(found);
        wanted.iter().all(|it| found.contains(&(*it).to_owned())).then_some(())?;
        String::from_utf8(run(&["status"])?).ok()
    })
    .await
}

//! Nodes are replaced by a build of their own format, and by one of the next, which exists only in tests.

use std::cell::{Cell, RefCell};
use std::process::Command;
use std::time::Instant;

use base::version::{Mismatch, NEXT_FORMAT_VARIABLE, Version};
use cluster::{Consortium, LocalParticipant, Role, Supervisor};
use ledger::Offset;
use serde_json::{Value, json};

use crate::support::trading::{balance, commit, fund, leg, trade, trust};
use crate::support::{self, PATIENCE, TestCluster, eventually, failure, harbourline, success};

const NEXT: u32 = Version::CURRENT.0 + 1;
const CASH: u64 = 1_000_000_000;
const TRADERS: usize = 4;

/// A cluster whose nodes each run this release or the next.
struct Mixed {
    next: Supervisor,
    test: TestCluster,
}

impl Mixed {
    /// Every participant has a twin, and `bank-a` may pay `bank-c`.
    async fn start() -> Self {
        let twins = |name| LocalParticipant { replicas: 2, ..LocalParticipant::new(name, &[name]) };
        let (participants, cash) =
            (["central-bank", "bank-a", "bank-c"].map(twins), support::instruments().remove(0));
        let consortium = Consortium::local(3, participants, vec![cash]).unwrap();
        let test = TestCluster::start_with(&support::eager(consortium)).await;
        fund(test.cluster(), "bank-a", "EUR", CASH).await;
        trust(test.cluster(), "bank-c", "bank-a", &["EUR"]).await;
        let mut next = Supervisor::new(support::binary(), test.cluster().clone());
        next.set_environment([(NEXT_FORMAT_VARIABLE, "1")]);
        Self { next, test }
    }

    async fn replace(&self, nodes: &[&str]) {
        for node in nodes {
            self.test.nodes.stop(node).await.unwrap();
            self.next.start_node(node).unwrap();
        }
        for node in nodes {
            self.next.wait_ready(node, PATIENCE).await.unwrap();
        }
    }

    fn named(&self, role: Role) -> Vec<&str> {
        self.test.cluster().nodes_with(role).map(|it| it.name.as_str()).collect()
    }

    /// The next release's command line.
    fn command(&self, words: &str) -> Command {
        let mut command = harbourline();
        command.env("HARBOURLINE_DIR", self.test.dir()).env(NEXT_FORMAT_VARIABLE, "1");
        command.args(words.split(' '));
        command
    }

    fn status(&self) -> Value {
        serde_json::from_slice(&self.command("status --json").output().unwrap().stdout).unwrap()
    }

    async fn assert_names_the_next_format(&self, node: &str) {
        let address = &self.test.cluster().node(node).unwrap().health;
        let alarm =
            async || shell::health::probe(address).await.ok()?.alarms.remove(Mismatch::CODE);
        let why = eventually(&format!("{node} raises the alarm"), alarm).await;
        assert!(why.contains(&format!("has format version {NEXT}")), "{why}");
    }
}

fn payment(id: &str) -> ledger::Trade {
    trade("bank-a", id, vec![leg("bank-a", "bank-c", "EUR", 1)])
}

#[tokio::test]
async fn replacing_every_node_in_turn_within_a_format_aborts_no_trade_among_twins() {
    let mixed = Mixed::start().await;
    let (cluster, client) = (mixed.test.cluster(), mixed.test.client("bank-a").await);
    let (commits, is_over) = (RefCell::new(Vec::<(Instant, Offset)>::new()), Cell::new(false));
    let trader = async |trader: usize| {
        for number in (0..).take_while(|_| !is_over.get()) {
            let status = client.settle(payment(&format!("t{trader}-{number}"))).await.unwrap();
            let ledger::TradeState::Decided(update) = status.state else { panic!("{status:?}") };
            assert_eq!(update.outcome, ledger::Outcome::Committed);
            commits.borrow_mut().push((Instant::now(), update.offset));
        }
    };
    let trades_flow = async || {
        let wanted = commits.borrow().len() + 2 * TRADERS;
        eventually("trades flow", async || (commits.borrow().len() >= wanted).then_some(())).await;
    };
    let operator = async {
        for node in &cluster.nodes {
            trades_flow().await;
            mixed.test.nodes.stop(&node.name).await.unwrap();
            mixed.test.bring_up(&node.name).await;
        }
        trades_flow().await;
        is_over.set(true);
    };
    tokio::join!(operator, futures::future::join_all((0..TRADERS).map(trader)));

    let commits = commits.into_inner();
    let last = commits.iter().map(|(_, offset)| *offset).max().unwrap();
    assert_eq!(balance(cluster, "bank-c", "EUR", last).await, commits.len() as u64);
    assert_eq!(balance(cluster, "bank-a", "EUR", last).await, CASH - commits.len() as u64);
    // The pause depends on how busy the machine is, so it is shown and not judged.
    let pause = commits.windows(2).map(|pair| pair[1].0 - pair[0].0).max().unwrap();
    eprintln!("{} trades committed, with a longest pause of {pause:?}", commits.len());
}

#[tokio::test]
async fn an_upgrade_names_who_is_behind_and_those_are_cut_off_until_they_are_replaced() {
    let mixed = Mixed::start().await;
    let (cluster, late) = (mixed.test.cluster(), ["mediator-1", "bank-c-1"]);
    let (code, message) = failure(&mut mixed.command("govern upgrade"));
    assert!(code == "VERSION_MISMATCH" && message.contains("sequencer-0"), "{message}");
    mixed.replace(&mixed.named(Role::Sequencer)).await;
    let (code, message) = failure(&mut mixed.command("govern upgrade"));
    assert!(code == "VERSION_MISMATCH" && message.contains("depend on mediator-0"), "{message}");
    let mut on_time = [Role::Mediator, Role::Participant].map(|it| mixed.named(it)).concat();
    on_time.retain(|it| !late.contains(it));
    mixed.replace(&on_time).await;
    let shows_who_runs_what = async || {
        let status = mixed.status();
        let nodes = status["nodes"].as_array().unwrap().iter();
        let older = nodes.filter(|it| it["health"]["format_version"] != NEXT).map(|it| &it["name"]);
        (older.eq(&late) && status["protocol_version"] == Version::CURRENT.0).then_some(())
    };
    eventually("status shows who runs what", shows_who_runs_what).await;

    assert_eq!(success(&mut mixed.command("govern upgrade"))["behind"], json!(late));
    let paid = commit(cluster, payment("after")).await.offset;
    for node in late {
        mixed.assert_names_the_next_format(node).await;
        mixed.replace(&[node]).await;
    }
    mixed.next.stop("bank-c").await.unwrap();
    assert_eq!(balance(cluster, "bank-c", "EUR", paid).await, 1);

    // The earlier build cannot be put back now, whether on the replica's own disk or on an empty one.
    let node = "sequencer-2";
    mixed.next.stop(node).await.unwrap();
    for _ in 0..2 {
        mixed.test.nodes.start_node(node).unwrap();
        mixed.assert_names_the_next_format(node).await;
        mixed.test.nodes.stop(node).await.unwrap();
        std::fs::remove_dir_all(cluster.data_dir(node)).unwrap();
    }
    mixed.replace(&[node]).await;
}

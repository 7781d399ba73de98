//! An admission can be run again at any time, and that never costs a seed (bugs 115 and 331).

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use cluster::{Cluster, Consortium, LocalParticipant};
use serde_json::{Value, json};

use crate::support::trading::{balance, fund};
use crate::support::{self, TestCluster, failure, harbourline, success};

/// The nodes that an admission starts belong to no supervisor.
pub struct Ledger(pub TestCluster);

impl Ledger {
    pub async fn start() -> Self {
        let bank = LocalParticipant::new("central-bank", &["central-bank"]);
        let local = Consortium::local(3, vec![bank], support::instruments()[..1].to_vec()).unwrap();
        Self(TestCluster::start_with(&Consortium { decision_timeout_ms: 20_000, ..local }).await)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.dir().join(name)
    }

    fn command(&self, words: &str) -> Command {
        let mut command = harbourline();
        command
            .args(words.split(' '))
            .current_dir(self.0.dir())
            .env("HARBOURLINE_DIR", self.0.dir());
        command
    }

    fn run(&self, words: &str) -> Value {
        success(&mut self.command(words))
    }

    fn copy(&self, from: &str, to: &str) {
        let copied = Command::new("cp").arg("-Rp").args([self.path(from), self.path(to)]).status();
        assert!(copied.unwrap().success());
    }

    async fn assert_trades(&self, party: &str) {
        let cluster = Cluster::load(self.0.dir()).unwrap();
        let at = fund(&cluster, party, "EUR", 5).await.offset;
        assert_eq!(balance(&cluster, party, "EUR", at).await, 5);
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        self.0.nodes.kill_all();
        let _ = self.command("down").output();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submitting_an_admission_again_with_older_records_leaves_the_member_as_it_is() {
    let ledger = Ledger::start().await;
    ledger.copy("governance", "before-the-proposal");
    ledger.run("govern admit bank-d --parties bank-d --propose proposal");
    for spare in ["with-its-first-seed", "with-the-cluster-file"] {
        ledger.copy("governance", spare);
    }
    ledger.copy("cluster.toml", "old-cluster.toml");
    ledger.run("govern submit proposal");
    ledger.run("govern rotate-keys bank-d");
    let files = || {
        let names = ["keys/seed", "keys/node.key", "keys/node.pem", "node.toml", "node.pid"];
        names.map(|name| fs::read(ledger.path("nodes/bank-d").join(name)).ok())
    };
    let before = files();
    for spare in ["before-the-proposal", "with-its-first-seed", "with-the-cluster-file"] {
        if spare == "with-the-cluster-file" {
            ledger.copy("old-cluster.toml", "cluster.toml");
        }
        let again = ledger.command("govern submit proposal --key").arg(spare).output().unwrap();
        assert!(files() == before, "{spare}");
        assert!(again.status.success(), "{again:?}");
    }
    ledger.assert_trades("bank-d").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn older_records_do_not_take_a_member_out_of_the_clusters_file() {
    let ledger = Ledger::start().await;
    ledger.copy("governance", "spare");
    ledger.run("govern admit bank-d --parties bank-d");
    for change in ["set-timeout 30s", "admit bank-e"] {
        let refusal = failure(&mut ledger.command(&format!("govern {change} --key spare")));
        assert!(refusal.1.contains("lacks a change to bank-d"), "{refusal:?}");
    }
}

/// Bug 285.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_do_they_put_back_a_timeout_or_the_address_that_a_sequencer_has_left() {
    let ledger = Ledger::start().await;
    let cluster = || Cluster::load(ledger.0.dir()).unwrap();
    let old: SocketAddr = cluster().nodes[1].address.as_ref().unwrap().parse().unwrap();
    let moving = format!("move-sequencer sequencer-1 {}:{}", old.ip(), old.port() + 1000);
    let changes = [("set-timeout 30s", "the decision timeout"), (&moving, "sequencer-1")];
    for (number, (change, what)) in changes.into_iter().enumerate() {
        ledger.copy("governance", &format!("spare-{number}"));
        ledger.run(&format!("govern {change}"));
        let (before, next) = (cluster(), "govern add-party fund --host central-bank --json");
        let output = ledger.command(&format!("{next} --key spare-{number}")).output().unwrap();
        assert_eq!(cluster().nodes, before.nodes);
        assert_eq!(cluster().decision_timeout_ms, 30_000);
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(said.contains(&format!("lacks a change to {what}")), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_proposal_for_a_name_leaves_the_secrets_of_the_first() {
    let ledger = Ledger::start().await;
    ledger.run("govern admit bank-d --parties bank-d --propose first");
    ledger.run("govern admit bank-d --parties fund-d --propose second");
    ledger.run("govern submit first");
    ledger.assert_trades("bank-d").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_admission_that_ended_before_it_started_the_node_is_finished_by_running_it_again() {
    let ledger = Ledger::start().await;
    // Every file is written, and then the node cannot be started.
    let obstacle = ledger.path("nodes/bank-d/node.log");
    let admit = "govern admit bank-d --parties bank-d";
    fs::create_dir_all(&obstacle).unwrap();
    failure(&mut ledger.command(admit));
    fs::remove_dir(&obstacle).unwrap();
    assert!(Cluster::load(ledger.0.dir()).unwrap().node("bank-d").is_ok());

    assert_eq!(ledger.run(admit)["started"], json!(["bank-d"]));
    assert_eq!(ledger.run(admit)["started"], json!([]));
    assert_eq!(failure(&mut ledger.command("govern admit bank-d --parties other")).0, "BAD_CONFIG");
    ledger.assert_trades("bank-d").await;
}

//! `up` and the manual's remedies, on a cluster of which some nodes are gone for good.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use crate::support::trading::fund;
use crate::support::{self, TestCluster, eventually, failure, harbourline, success};

/// The nodes that a command starts belong to no supervisor.
struct Detached(TestCluster);

impl Detached {
    fn command(&self, words: &str) -> Command {
        let mut command = harbourline();
        command.args(words.split(' ')).env("HARBOURLINE_DIR", self.0.dir());
        command
    }
}

impl Drop for Detached {
    fn drop(&mut self) {
        self.0.nodes.kill_all();
        let _ = self.command("down").output();
    }
}

/// Bug 2501.
#[tokio::test(flavor = "multi_thread")]
async fn up_does_not_wait_for_a_retired_sequencer() {
    let test = Detached(TestCluster::init(&support::consortium(4)));
    for words in ["up", "govern retire-sequencer sequencer-3", "down"] {
        success(&mut test.command(words));
    }
    let up = success(&mut test.command("up --wait-seconds 90"));
    assert_eq!(up["ready"], test.0.cluster().nodes.len() - 1);
    fund(test.0.cluster(), "bank-a", "EUR", 1).await;
}

/// Bug 2501.
#[tokio::test(flavor = "multi_thread")]
async fn up_leaves_the_ledger_running_if_a_member_has_taken_its_folder_away() {
    let test = Detached(TestCluster::init(&support::consortium(3)));
    let cluster = test.0.cluster();
    for words in ["up", "down"] {
        success(&mut test.command(words));
    }
    fs::remove_dir_all(cluster.node_dir("registrar")).unwrap();
    assert!(failure(&mut test.command("up")).1.contains("registrar"));
    eventually("the others are ready", async || {
        let statuses = cluster::status(cluster).await.ok()?;
        let ready = statuses.iter().flat_map(|it| &it.health).filter(|it| it.ready).count();
        (ready == statuses.len() - 1).then_some(())
    })
    .await;
    fund(cluster, "bank-a", "EUR", 1).await;
}

/// Bug 2100.
#[tokio::test(flavor = "multi_thread")]
async fn both_sequencers_of_a_lost_site_are_moved_and_no_running_one_meanwhile() {
    let test = Detached(TestCluster::start_with(&support::consortium(6)).await);
    let (cluster, lost) = (test.0.cluster(), ["sequencer-4", "sequencer-5"]);
    for name in lost {
        test.0.nodes.kill(name).unwrap();
        fs::remove_dir_all(cluster.data_dir(name)).unwrap();
    }
    let moving = |name| {
        let old: SocketAddr =
            cluster.node(name).unwrap().address.as_ref().unwrap().parse().unwrap();
        test.command(&format!("govern move-sequencer {name} {}:{}", old.ip(), old.port() + 1000))
    };
    assert_eq!(failure(&mut moving("sequencer-0")).0, "NOT_READY");
    for name in lost {
        assert_eq!(success(&mut moving(name))["started"][0], name);
    }
    fund(cluster, "bank-a", "EUR", 1).await;
}

/// Bug 3921.
#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_ends_a_halt_is_announced_while_a_retired_sequencer_is_away() {
    let test = Detached(TestCluster::start_with(&support::consortium(4)).await);
    let cluster = test.0.cluster();
    success(&mut test.command("govern retire-sequencer sequencer-3"));
    for name in ["sequencer-2", "sequencer-3"] {
        test.0.nodes.kill(name).unwrap();
    }
    for name in ["sequencer-0", "sequencer-1"] {
        let port = &cluster.node(name).unwrap().health;
        let halted = async || shell::health::probe(port).await.ok().filter(|it| !it.ready);
        eventually("it has halted", halted).await;
    }
    let old: SocketAddr =
        cluster.node("sequencer-2").unwrap().address.as_ref().unwrap().parse().unwrap();
    let moving = format!("govern move-sequencer sequencer-2 {}:{}", old.ip(), old.port() + 1000);
    success(&mut test.command(&moving));
    fund(cluster, "bank-a", "EUR", 1).await;
}

/// Bug 2108.
#[tokio::test(flavor = "multi_thread")]
async fn a_retirement_is_not_confirmed_by_replicas_that_cannot_take_it() {
    let test = Detached(TestCluster::start().await);
    success(&mut test.0.adding_sequencers(1)());
    let (code, why) = failure(&mut test.command("govern retire-sequencer sequencer-3"));
    assert!(code == "NOT_READY" && why.contains("Restart the old replicas"), "{why}");
}

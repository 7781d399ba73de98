//! Keys that no node has are not announced, and if they are all the same, a later rotation cures it (bug 117).

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use client::{Client, Order, Profile, Wait};
use cluster::{Consortium, LocalParticipant};
use ledger::Offset;

use crate::support::trading::{balance, commit, fund, leg, trade, trust};
use crate::support::{self, TestCluster, eventually, failure, harbourline, success};

const MEDIATORS: [&str; 2] = ["mediator-0", "mediator-1"];
const TWINS: [&str; 2] = ["custodian", "custodian-1"];

fn consortium() -> Consortium {
    let participants = support::participants()
        .into_iter()
        .map(|it| LocalParticipant { replicas: if it.name == "custodian" { 2 } else { 1 }, ..it });
    let local = Consortium::local(3, participants, support::instruments()).unwrap();
    Consortium { decision_timeout_ms: 20_000, ..local }
}

async fn market() -> TestCluster {
    let test = TestCluster::start_with(&consortium()).await;
    fund(test.cluster(), "bank-a", "EUR", 1000).await;
    trust(test.cluster(), "bank-b", "bank-a", &["EUR"]).await;
    test
}

async fn pay(test: &TestCluster, id: &str) -> Offset {
    commit(test.cluster(), trade("bank-a", id, vec![leg("bank-a", "bank-b", "EUR", 1)]))
        .await
        .offset
}

fn seed_file(test: &TestCluster, node: &str) -> PathBuf {
    test.cluster().node_dir(node).join("keys/seed")
}

fn new_keys(test: &TestCluster, nodes: &[&str]) -> PathBuf {
    let node_files = nodes.iter().map(|node| test.cluster().node_file(node));
    let made = success(harbourline().arg("new-keys").args(node_files));
    let file = test.dir().join("new.keys");
    fs::write(&file, made["file"].as_str().unwrap()).unwrap();
    file
}

/// The seed files are afterwards as they were before.
fn new_keys_that_get_lost(test: &TestCluster, nodes: &[&str]) -> PathBuf {
    let before = fs::read(seed_file(test, nodes[0])).unwrap();
    let file = new_keys(test, nodes);
    nodes.iter().for_each(|node| fs::write(seed_file(test, node), &before).unwrap());
    file
}

fn rotation(test: &TestCluster, member: &str, keys: PathBuf) -> Command {
    let mut command = harbourline();
    command.env("HARBOURLINE_DIR", test.dir()).args(["govern", "rotate-keys", member, "--to"]);
    command.arg(keys);
    command
}

fn kill(test: &TestCluster, nodes: &[&str]) {
    nodes.iter().for_each(|node| test.nodes.kill(node).unwrap());
}

/// As that one replica of the custodian has it.
async fn at_twin(test: &TestCluster, replica: usize, at: Offset) -> u64 {
    let profile = test.profile("bank-b");
    let profile = Profile { endpoints: vec![profile.endpoints[replica].clone()], ..profile };
    let client = Client::connect(&profile).await.unwrap();
    let holdings = client::Holdings::of(&support::trading::party("bank-b"));
    let balances = client.balances(&holdings.at(client::ReadAt::AtLeast(at))).await.unwrap();
    balances.value.iter().map(|it| it.amount).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_of_another_ledger_or_that_no_running_node_has_are_refused() {
    let (test, rehearsal) = (market().await, TestCluster::init(&consortium()));
    let foreign = new_keys(&rehearsal, &MEDIATORS);
    let (_, why) = failure(rotation(&test, "mediator", foreign).arg("--trust-file"));
    assert!(why.contains("not made from the seed file"), "{why}");
    let lost = new_keys_that_get_lost(&test, &MEDIATORS);
    let (_, why) = failure(&mut rotation(&test, "mediator", lost));
    assert!(why.contains("no running node of mediator has the new seed"), "{why}");
    pay(&test, "after").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_rotation_cures_the_mediators_lost_seed() {
    let test = market().await;
    kill(&test, &MEDIATORS);
    for _ in 0..2 {
        success(&mut rotation(&test, "mediator", new_keys_that_get_lost(&test, &MEDIATORS)));
    }
    success(&mut rotation(&test, "mediator", new_keys(&test, &MEDIATORS)));
    for (mediator, id) in MEDIATORS.into_iter().zip(["first", "second"]) {
        test.bring_up(mediator).await;
        pay(&test, id).await;
        test.nodes.kill(mediator).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn twins_read_alike_through_the_time_of_a_lost_seed_from_their_disks_or_from_none() {
    let test = market().await;
    pay(&test, "before").await;
    kill(&test, &TWINS);
    success(&mut rotation(&test, "custodian", new_keys_that_get_lost(&test, &TWINS)));
    // It is turned away or it times out, as nobody can open the custodian's view.
    let meanwhile = trade("bank-a", "meanwhile", vec![leg("bank-a", "bank-b", "EUR", 100)]);
    let (buyer, order) = (test.client("bank-a").await, Order::Sealed(meanwhile));
    let expires_at = buyer.offset().await.unwrap().plus(Duration::from_secs(30));
    drop(buyer.send(&order, expires_at, Wait::No).await);

    // One replica's file cannot tell that the other lacks the seed too.
    let (_, why) = failure(&mut rotation(&test, "custodian", new_keys(&test, &TWINS[..1])));
    assert!(why.contains("all its replicas"), "{why}");
    success(&mut rotation(&test, "custodian", new_keys(&test, &TWINS)));
    fs::remove_dir_all(test.cluster().data_dir(TWINS[1])).unwrap();
    for twin in TWINS {
        test.bring_up(twin).await;
    }
    let at = pay(&test, "after").await;
    assert_eq!([at_twin(&test, 0, at).await, at_twin(&test, 1, at).await], [2, 2]);
    assert_eq!(balance(test.cluster(), "bank-a", "EUR", at).await, 998);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_replica_passes_over_keys_under_which_its_twin_has_approved_a_trade() {
    let test = market().await;
    let at = pay(&test, "before").await;
    assert_eq!(at_twin(&test, 1, at).await, 1);
    test.nodes.stop(TWINS[1]).await.unwrap();
    success(&mut rotation(&test, "custodian", new_keys(&test, &TWINS[..1])));
    let at = pay(&test, "meanwhile").await;
    test.nodes.kill(TWINS[0]).unwrap();
    success(rotation(&test, "custodian", new_keys(&test, &TWINS[1..])).arg("--trust-file"));

    test.nodes.start_node(TWINS[1]).unwrap();
    let error = eventually("it stops", async || test.nodes.check().err()).await;
    assert_eq!(error.code, "MISSING_KEY");

    let seeds = TWINS.map(|twin| fs::read_to_string(seed_file(&test, twin)).unwrap());
    fs::write(seed_file(&test, TWINS[1]), seeds[0].clone() + seeds[1].lines().last().unwrap())
        .unwrap();
    test.bring_up(TWINS[1]).await;
    assert_eq!(at_twin(&test, 1, at).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_replica_passes_over_keys_with_which_its_twin_has_only_read() {
    let participants = support::participants().into_iter().map(|it| LocalParticipant {
        replicas: if it.name == "central-bank" { 2 } else { 1 },
        ..it
    });
    let local = Consortium::local(3, participants, support::instruments()).unwrap();
    let (test, twins) = (TestCluster::start_with(&local).await, ["central-bank", "central-bank-1"]);
    test.nodes.stop(twins[1]).await.unwrap();
    success(&mut rotation(&test, twins[0], new_keys(&test, &twins[..1])));
    let read_by = async |node: &str, at: u64| {
        let address = &test.cluster().node(node).unwrap().health;
        let has_read =
            async || shell::health::probe(address).await.ok().filter(|it| it.offset >= at);
        eventually("it has read the rotation", has_read).await
    };
    let rotated = test.client(twins[0]).await.offset().await.unwrap();
    read_by("bank-a", rotated.0).await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    test.nodes.kill(twins[0]).unwrap();
    success(rotation(&test, twins[0], new_keys(&test, &twins[1..])).arg("--trust-file"));

    test.nodes.start_node(twins[1]).unwrap();
    let error = eventually("it stops", async || test.nodes.check().err()).await;
    assert_eq!(error.code, "MISSING_KEY");
}

/// Bug 331.
#[tokio::test(flavor = "multi_thread")]
async fn seeds_that_were_never_announced_do_not_push_out_the_pass_that_counts() {
    let test = market().await;
    success(&mut rotation(&test, "bank-a", new_keys(&test, &["bank-a"])));
    (0..20).for_each(|_| drop(new_keys(&test, &["bank-a"])));
    test.nodes.kill("bank-a").unwrap();
    test.bring_up("bank-a").await;
    pay(&test, "after").await;
}

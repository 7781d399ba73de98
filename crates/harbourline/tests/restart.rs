//! Stopping and starting a whole cluster keeps every committed trade.

mod support;

use std::fs;

use client::{Holdings, ReadAt, TradeQuery};
use cluster::{Cluster, Role};
use ledger::{Contract, Offset, Outcome, Trade, TradeState, Update};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use support::trading::{balance, commit, fund, leg, party, trade, trust};
use support::{
    PATIENCE, TestCluster, connect, consortium, eventually, failure, harbourline, success,
};
use tokio::task::JoinSet;

const PARTIES: [&str; 4] = ["bank-a", "bank-b", "central-bank", "registrar"];
const CASH: u64 = 1_000_000_000;
const BONDS: u64 = 1_000_000;

/// bank-a buys one bond from bank-b, for 100.
fn purchase(id: &str) -> Trade {
    let legs = vec![leg("bank-a", "bank-b", "EUR", 100), leg("bank-b", "bank-a", "XS0001", 1)];
    trade("bank-a", id, legs)
}

async fn open_for_business(cluster: &Cluster) {
    fund(cluster, "bank-a", "EUR", CASH).await;
    fund(cluster, "bank-b", "XS0001", BONDS).await;
    trust(cluster, "bank-b", "bank-a", &["EUR", "XS0001"]).await;
}

/// Each party's view of a trade and its contracts just after it, from that party's own node.
async fn books(cluster: &Cluster, update: &Update) -> Vec<(TradeState, Vec<Contract>)> {
    let mut books = Vec::new();
    for name in PARTIES {
        let (client, party) = (connect(cluster, name).await, party(name));
        let key = purchase(update.trade_id.as_str()).key;
        let query = TradeQuery { min_offset: Some(update.offset), ..TradeQuery::new(&party, &key) };
        let state = client.trade(&query).await.expect("the node answers").state;
        assert!(
            matches!(&state, TradeState::Decided(shown)
                if shown.outcome == Outcome::Committed && shown.offset == update.offset),
            "{name} shows {} as {state:?}",
            update.trade_id
        );
        let holdings = Holdings { as_issuer: !name.starts_with("bank-"), ..Holdings::of(&party) };
        let holdings = holdings.at(ReadAt::Exactly(update.offset));
        let page = client.contract_page(&holdings, 10_000, None).await.expect("the node answers");
        books.push((state, page.contracts));
    }
    books
}

/// Settles one more purchase, and checks that all four balances show exactly `before` and that one.
async fn carries_on(cluster: &Cluster, before: u64) {
    let at: Offset = commit(cluster, purchase("afterwards")).await.offset;
    let bought = before + 1;
    assert_eq!(balance(cluster, "bank-a", "EUR", at).await, CASH - 100 * bought);
    assert_eq!(balance(cluster, "bank-b", "EUR", at).await, 100 * bought);
    assert_eq!(balance(cluster, "bank-a", "XS0001", at).await, bought);
    assert_eq!(balance(cluster, "bank-b", "XS0001", at).await, BONDS - bought);
}

/// Detached nodes would outlive a test that fails.
struct DownAtEnd<'a>(&'a TestCluster);

impl Drop for DownAtEnd<'_> {
    fn drop(&mut self) {
        let _ = harbourline().args(["down", "--dir"]).arg(self.0.dir()).output();
    }
}

#[tokio::test]
async fn down_and_up_keep_every_committed_trade() {
    let test = TestCluster::init(&consortium(3));
    let _down = DownAtEnd(&test);
    let (cluster, nodes) = (test.cluster(), test.cluster().nodes.len());
    let run = |verb: &str| success(harbourline().args([verb, "--dir"]).arg(test.dir()));

    assert_eq!(run("up")["started"], nodes);
    assert_eq!(run("up")["started"], 0);
    assert_eq!(run("status")["ready"], true);
    open_for_business(cluster).await;
    let mut before = Vec::new();
    for number in 0..10 {
        let update = commit(cluster, purchase(&format!("t{number}"))).await;
        before.push((books(cluster, &update).await, update));
    }

    assert_eq!(run("down")["stopped"], nodes);
    let statuses = cluster::status(cluster).await.unwrap();
    assert!(statuses.iter().all(|status| status.pid.is_none() && status.health.is_none()));
    assert_eq!(run("up")["started"], nodes);

    for (books_before, update) in before {
        assert_eq!(books(cluster, &update).await, books_before);
        assert_eq!(commit(cluster, purchase(update.trade_id.as_str())).await, update);
    }
    carries_on(cluster, 10).await;
}

/// A frozen node stands in for one that is slow to die. The other shows when `up` has looked.
#[tokio::test]
async fn up_starts_a_node_that_was_still_dying_when_it_looked() {
    let test = TestCluster::start().await;
    let _down = DownAtEnd(&test);
    let cluster = test.cluster();
    let [dying, dead] = [0, 1].map(|it| cluster.nodes_with(Role::Participant).nth(it).unwrap());
    test.nodes.pause(&dying.name).unwrap();
    test.nodes.kill(&dead.name).unwrap();

    let up = cluster::up(env!("CARGO_BIN_EXE_harbourline").as_ref(), cluster, PATIENCE);
    let die = async {
        eventually("the dead node is back", async || shell::health::probe(&dead.health).await.ok())
            .await;
        test.nodes.kill(&dying.name).unwrap();
    };
    assert_eq!(tokio::join!(up, die).0.unwrap(), 2);
}

#[tokio::test]
async fn killing_every_node_amid_trades_loses_none_and_repeats_none() {
    let test = TestCluster::start().await;
    let cluster = test.cluster();
    open_for_business(cluster).await;

    // Each of these sends again by itself, under the same id, until it has an outcome.
    let buyer = test.client("bank-a").await;
    let mut in_flight = JoinSet::new();
    let mut sent = 0;
    let mut committed = Vec::new();
    for _ in 0..3 {
        let enough = committed.len() + 20;
        while committed.len() < enough {
            while in_flight.len() < 4 {
                let (buyer, trade) = (buyer.clone(), purchase(&format!("t{sent}")));
                in_flight.spawn(async move { buyer.settle(trade).await });
                sent += 1;
            }
            committed.extend(next_commit(&mut in_flight).await);
        }
        test.nodes.kill_all();
        test.nodes.start_all().await.unwrap();
    }
    while !in_flight.is_empty() {
        committed.extend(next_commit(&mut in_flight).await);
    }

    for update in &committed {
        assert_eq!(books(cluster, update).await[0].0, TradeState::Decided(update.clone()));
    }
    carries_on(cluster, committed.len() as u64).await;
}

/// `None` for a trade that did not commit, as one may that was undecided when the nodes died.
async fn next_commit(
    in_flight: &mut JoinSet<Result<ledger::TradeStatus, ledger::Problem>>,
) -> Option<Update> {
    let next = tokio::time::timeout(PATIENCE, in_flight.join_next()).await;
    let status = next.expect("a trade is decided").expect("one is in flight").expect("no panic");
    match status.expect("the trade is taken").state {
        TradeState::Decided(update) if update.outcome == Outcome::Committed => Some(update),
        _ => None,
    }
}

#[tokio::test]
async fn five_sequencers_settle_trades_with_the_leader_and_another_dead() {
    let test = TestCluster::start_with(&consortium(5)).await;
    let cluster = test.cluster();
    open_for_business(cluster).await;
    let first = commit(cluster, purchase("all-five")).await;

    let leader = eventually("a sequencer leads", async || {
        let statuses = cluster::status(cluster).await.unwrap();
        let leads =
            |status: &cluster::NodeStatus| status.health.as_ref().is_some_and(|it| it.leader);
        statuses.into_iter().find(leads).map(|status| status.node.name)
    })
    .await;
    let other = cluster.nodes_with(Role::Sequencer).find(|node| node.name != leader).unwrap();
    test.nodes.kill(&leader).unwrap();
    test.nodes.kill(&other.name).unwrap();
    let second = commit(cluster, purchase("three-of-five")).await;

    test.nodes.stop_all().await;
    test.nodes.start_all().await.unwrap();
    books(cluster, &first).await;
    books(cluster, &second).await;
    carries_on(cluster, 2).await;
}

async fn grows_by_one(count: usize) {
    let test = TestCluster::init(&consortium(count));
    let _down = DownAtEnd(&test);
    let run = |verb: &str| success(harbourline().args([verb, "--dir"]).arg(test.dir()));
    let advice_when_well = async || {
        eventually("all is well", async || {
            let mut status = harbourline();
            let status =
                status.args(["status", "--json", "--dir"]).arg(test.dir()).output().ok()?;
            let report: serde_json::Value = serde_json::from_slice(&status.stdout).ok()?;
            status.status.success().then(|| report["advice"].clone())
        })
        .await
    };
    run("up");
    open_for_business(test.cluster()).await;
    let update = commit(test.cluster(), purchase("before")).await;
    let before = books(test.cluster(), &update).await;
    assert_eq!(advice_when_well().await, serde_json::json!([]));
    // As an earlier release founded it.
    for file in ["cluster.toml", "governance/consortium.toml"].map(|it| test.dir().join(it)) {
        let text = std::fs::read_to_string(&file).expect("init has made it");
        std::fs::write(&file, text.replace("for_tests = true\n", "")).expect("it is ours");
    }
    assert_eq!(advice_when_well().await[0]["code"], "ODD_SEQUENCER_COUNT");

    assert!(failure(&mut test.adding_sequencers(2)()).1.contains("as make 4 or 6"));
    let add = test.adding_sequencers(1);
    // A folder in the place of a file's draft cuts the command short at that file.
    for file in [
        &format!("nodes/sequencer-{count}/keys/node.pem"),
        "nodes/custodian/keys/authority.pem",
        "nodes/sequencer-1/node.toml",
        "cluster.toml",
        "governance/consortium.toml",
    ] {
        let obstacle = test.dir().join(format!("{file}.new"));
        fs::create_dir_all(&obstacle).expect("room for a folder");
        assert_eq!(failure(&mut add()).0, "IO_FAILED");
        fs::remove_dir(obstacle).expect("it is empty");
    }
    for _repeat in 0..2 {
        assert_eq!(success(&mut add())["sequencers"], count + 1);
    }
    let mut status = harbourline();
    let status = status.args(["status", "--dir"]).arg(test.dir()).output().expect("it runs");
    let names_old_lists = String::from_utf8_lossy(&status.stdout).contains("SEQUENCERS_DIFFER");
    assert!(names_old_lists, "{status:?}");
    run("down");
    run("up");
    assert_eq!(advice_when_well().await, serde_json::json!([]));

    // Without these, every majority needs the new replica.
    let cluster = Cluster::load(test.dir()).expect("it has been rewritten");
    for status in &cluster::status(&cluster).await.expect("a status")[..count / 2] {
        let pid = Pid::from_raw(status.pid.expect("it runs") as i32);
        kill(pid, Signal::SIGKILL).expect("the process is ours");
    }
    carries_on(&cluster, 1).await;
    assert_eq!(books(&cluster, &update).await, before);
}

#[tokio::test]
async fn three_sequencers_grow_to_four_with_every_trade_though_the_command_is_cut_short() {
    grows_by_one(3).await;
}

#[tokio::test]
async fn five_sequencers_grow_to_six_with_every_trade_though_the_command_is_cut_short() {
    grows_by_one(5).await;
}

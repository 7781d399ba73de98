//! Each change to the consortium is one command, and no trade around it is lost.
#![allow(clippy::unwrap_used)]

mod admissions;
mod bundles;
mod council;
mod durability;
mod forged_backups;
mod hardware;
mod keys;
mod lost_keys;
mod market;
mod proposals;
mod remedies;
#[path = "../support/mod.rs"]
mod support;
mod wide;

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::time::Duration;

use client::Holdings;
use cluster::{Consortium, LocalParticipant, Role};
use ledger::{Code, Offset, Outcome, TradeState};
use market::{Market, outcome};
use support::trading::{balance, fund, leg, party, trade, trust};
use support::{TestCluster, connect, failure, harbourline, success};

const CHANGES: [&str; 6] = [
    "admit bank-d --parties bank-d",
    "add-party fund-a --host bank-a",
    "add-instrument USD --kind cash --issuer bank-a",
    "rotate-keys bank-a",
    "move-sequencer sequencer-1 127.0.0.1:9",
    "set-timeout 5s",
];

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomer_and_new_names_trade_with_a_client_that_had_cached_the_registry() {
    let market = Market::open().await;
    market.pruned_past(market.buyer.offset().await.unwrap()).await;
    market.govern("admit bank-d --parties bank-d,fund-d --replicas 2").await;
    market.govern("add-party fund-c --host bank-c").await;
    market.govern("add-instrument USD --kind cash --issuer bank-d").await;

    let cluster = market.cluster();
    fund(&cluster, "fund-c", "USD", 70).await;
    for grantor in ["fund-c", "fund-d"] {
        trust(&cluster, grantor, "bank-a", &["EUR", "USD"]).await;
    }
    let legs = vec![leg("fund-c", "fund-d", "USD", 70), leg("bank-a", "fund-d", "EUR", 3)];
    let status = market.buyer.settle(trade("bank-a", "new-names", legs)).await.unwrap();
    assert_eq!(outcome(&status), Some(Outcome::Committed));
    assert_eq!(balance(&cluster, "fund-d", "USD", status.offset).await, 70);
    let is_well =
        async || market.command("status").output().unwrap().status.success().then_some(());
    support::eventually("`status` finds every node ready", is_well).await;

    // A change that is made again changes nothing, and one that would take something back is refused.
    let registry = market.buyer.refresh_registry().await.unwrap();
    market.govern("add-party fund-c --host bank-c").await;
    for (words, code) in [
        ("add-party fund-c --host bank-a", "INVALID_REQUEST"),
        ("add-party fund-e --host mediator", "INVALID_REQUEST"),
        ("add-instrument EUR --kind cash --issuer bank-d", "INVALID_REQUEST"),
        ("add-instrument eur --kind cash --issuer bank-d", "INVALID_REQUEST"),
        ("add-instrument CHF --kind cash --issuer nobody", "UNKNOWN_PARTY"),
        ("admit bank-a", "BAD_CONFIG"),
        ("admit bank-e --parties fund-d", "BAD_CONFIG"),
        ("admit mediator", "INVALID_REQUEST"),
        ("set-timeout 1ms", "BAD_CONFIG"),
    ] {
        assert_eq!(failure(&mut market.command(&format!("govern {words}"))).0, code, "{words}");
    }
    assert_eq!(market.buyer.refresh_registry().await.unwrap(), registry);
    assert_eq!(market.cluster(), cluster);
    market.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_lags_does_not_deny_a_name_that_governance_has_added() {
    let test = TestCluster::start().await;
    let client = test.client("bank-a").await;
    // Each round is a race between a waking node's reader and its API, which either may win.
    for round in 0..8 {
        let name = format!("NEW{round}");
        let holdings =
            Holdings { instrument: Some(name.parse().unwrap()), ..Holdings::of(&party("bank-a")) };
        let payment = trade("bank-a", &name, vec![leg("bank-a", "bank-a", &name, 1)]);
        client.refresh_registry().await.unwrap();

        test.nodes.pause("bank-a").unwrap();
        let add = ["govern", "add-instrument", &name, "--kind", "cash", "--issuer", "bank-c"];
        success(harbourline().args(add).arg("--dir").arg(test.dir()));
        let (read, sealed, ()) =
            tokio::join!(client.balances(&holdings), client.seal(&payment, Offset::MAX), async {
                tokio::time::sleep(Duration::from_millis(50)).await;
                test.nodes.resume("bank-a").unwrap();
            });
        for problem in [read.err(), sealed.err()].into_iter().flatten() {
            assert!(problem.retryable(), "in round {round}: {problem}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_sequencer_moves_and_nodes_with_old_files_follow() {
    let market = Market::open().await;
    let founded = market.cluster();
    let old_files = ["bank-a", "mediator-0", "sequencer-2"]
        .map(|node| (node, fs::read(founded.node_file(node)).unwrap()));
    // As the command does, since the test's supervisor takes a node that another has stopped for failed.
    let restart = async |node| cluster::restart(support::binary(), &founded, node).await.unwrap();
    for node in founded.nodes_with(Role::Sequencer) {
        let old: SocketAddr = node.address.as_ref().unwrap().parse().unwrap();
        let new = SocketAddr::new(old.ip(), old.port() + 1000);
        market.govern(&format!("move-sequencer {} {new}", node.name)).await;
        assert!(TcpStream::connect(old).is_err() && TcpStream::connect(new).is_ok());

        // As on machines whose bundles nobody has changed. The last of them loses its disk too.
        for (name, old_file) in old_files.iter().filter(|_| node.replica == 1) {
            market.test.nodes.kill(name).unwrap();
            fs::write(founded.node_file(name), old_file).unwrap();
            if *name == "sequencer-2" {
                fs::remove_dir_all(founded.data_dir(name)).unwrap();
            }
            restart(*name).await;
        }
    }
    // Its file now names no replica at all, and its store does.
    fs::write(founded.node_file("bank-a"), &old_files[0].1).unwrap();
    restart("bank-a").await;
    market.test.nodes.kill("mediator-1").unwrap();
    market.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sequencer_whose_site_is_gone_is_moved_though_the_log_is_halted_without_it() {
    /// The replica that the command starts belongs to no supervisor.
    struct Down(TestCluster);
    impl Drop for Down {
        fn drop(&mut self) {
            self.0.nodes.kill_all();
            let _ = harbourline().args(["down", "--dir"]).arg(self.0.dir()).output();
        }
    }
    let test = &Down(TestCluster::start().await).0;
    let cluster = test.cluster();
    fund(cluster, "bank-a", "EUR", 100).await;
    ["sequencer-0", "sequencer-1"].iter().for_each(|it| test.nodes.kill(it).unwrap());
    fs::remove_dir_all(cluster.data_dir("sequencer-0")).unwrap();
    test.nodes.start_node("sequencer-1").unwrap();
    support::eventually("the two that are left have halted", async || {
        for name in ["sequencer-1", "sequencer-2"] {
            shell::health::probe(&cluster.node(name).unwrap().health)
                .await
                .ok()
                .filter(|it| !it.ready)?;
        }
        Some(())
    })
    .await;

    let old: SocketAddr =
        cluster.node("sequencer-0").unwrap().address.as_ref().unwrap().parse().unwrap();
    let new = SocketAddr::new(old.ip(), old.port() + 1000).to_string();
    let words = ["govern", "move-sequencer", "sequencer-0", &new, "--dir"];
    let made = success(harbourline().args(words).arg(test.dir()));
    let recorded = cluster::Cluster::load(test.dir()).unwrap();
    assert_eq!(recorded.node("sequencer-0").unwrap().address, Some(new));
    let at = Offset(made["offset"].as_u64().unwrap());
    let health = &cluster.node("bank-a").unwrap().health;
    support::eventually("a member has read it", async || {
        shell::health::probe(health).await.ok().filter(|it| it.ready && it.offset >= at.0)
    })
    .await;
    assert_eq!(balance(cluster, "bank-a", "EUR", at).await, 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_timeout_changes_while_trades_flow() {
    let market = Market::open().await;
    market.govern("set-timeout 30s").await;
    assert_eq!(market.cluster().decision_timeout_ms, 30_000);
    assert_eq!(
        market.buyer.refresh_registry().await.unwrap().roster.decision_timeout.as_secs(),
        30
    );
    market.close().await;
}

#[tokio::test]
async fn a_trade_times_out_by_the_new_timeout() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 100).await;
    trust(test.cluster(), "bank-c", "bank-a", &["EUR"]).await;
    success(harbourline().args(["govern", "set-timeout", "700ms", "--dir"]).arg(test.dir()));
    let payer = connect(test.cluster(), "bank-a").await;
    let timed_out =
        support::eventually("a trade is sent before the silence is noticed", async || {
            let (id, expiry) = (rand::random::<u64>().to_string(), payer.expiry().await.ok()?);
            let trade = trade("bank-a", &id, vec![leg("bank-a", "bank-c", "EUR", 1)]);
            test.nodes.pause("bank-c").unwrap();
            let answer = payer.submit_plain(&trade, expiry, client::Wait::ForOutcome).await;
            test.nodes.resume("bank-c").unwrap();
            let TradeState::Decided(update) = answer.ok()?.state else { return None };
            (update.outcome == Outcome::Aborted(Code::TimedOut)).then_some(update)
        });
    let update = timed_out.await;
    assert_eq!(update.offset.since(update.requested_at), Duration::from_millis(700));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_is_made_without_this_ledgers_governance_key() {
    let market = Market::open().await;
    let (cluster, registry) = (market.cluster(), market.buyer.refresh_registry().await.unwrap());
    let member_keys = cluster.node_dir("bank-a").join("keys");
    let seeds = fs::read(member_keys.join("seed")).unwrap();
    let stranger = TestCluster::init(&support::consortium(3));
    // All of the real folder, its certificate included, but for the key that signs.
    let almost = market.test.dir().join("almost");
    fs::create_dir(&almost).unwrap();
    for file in fs::read_dir(market.test.dir().join("governance")).unwrap().flatten() {
        fs::copy(file.path(), almost.join(file.file_name())).unwrap();
    }
    fs::write(almost.join("seed"), &seeds).unwrap();

    let nowhere = market.test.dir().join("nowhere");
    for key in [nowhere, member_keys.clone(), stranger.dir().join("governance"), almost] {
        for words in CHANGES {
            let mut command = market.command(&format!("govern {words} --key"));
            assert_eq!(failure(command.arg(&key)).0, "NOT_GOVERNANCE", "{words} with {key:?}");
        }
    }
    assert_eq!(market.buyer.refresh_registry().await.unwrap(), registry);
    assert_eq!((market.cluster(), fs::read(member_keys.join("seed")).unwrap()), (cluster, seeds));
    market.close().await;
}

/// Bug 870. Participants' ids begin at 2, so the first of these has the id `member-2`.
#[tokio::test(flavor = "multi_thread")]
async fn an_id_from_an_alarm_is_not_taken_for_another_members_name() {
    let participants = ["member-1", "member-2"].map(|name| LocalParticipant::new(name, &[name]));
    let consortium = Consortium::local(3, participants, Vec::new()).unwrap();
    let test = TestCluster::start_with(&consortium).await;
    let govern = |words: &str| {
        let mut command = harbourline();
        command.arg("govern").args(words.split(' ')).env("HARBOURLINE_DIR", test.dir());
        command
    };
    for words in [
        "release-archive member-2",
        "waive-legs member-2 --request 1",
        "suspend --member member-2",
        "set-quota member-2",
    ] {
        let (_, why) = failure(&mut govern(words));
        assert!(why.contains("id:member-2") && why.contains("name:member-2"), "{why}");
    }
    for (given, meant) in [
        ("id:member-2", "member-1"),
        ("name:member-2", "member-2"),
        ("member-3", "member-2"),
        ("member-1", "member-1"),
    ] {
        let mut proposing = govern(&format!("suspend --member {given} --propose"));
        let review = success(proposing.arg(test.dir().join("proposal")));
        assert!(
            review["words"].as_str().unwrap().contains(&format!("member {meant},")),
            "{review}"
        );
    }
}

/// Bug 875. The file of the last replacement is given again, as it may be by mistake after a theft.
#[tokio::test(flavor = "multi_thread")]
async fn keys_that_were_in_force_already_are_not_passed_off_as_new() {
    let test = TestCluster::start().await;
    for (node, words) in [
        ("mediator-0", "rotate-keys mediator --trust-file"),
        ("sequencer-1", "rekey-sequencer sequencer-1"),
    ] {
        let file = test.dir().join("new.keys");
        let made = success(harbourline().arg("new-keys").arg(test.cluster().node_file(node)));
        fs::write(&file, made["file"].as_str().unwrap()).unwrap();
        let warns = || {
            let mut command = harbourline();
            command.arg("govern").args(words.split(' ')).arg("--to").arg(&file);
            let made = success(command.env("HARBOURLINE_DIR", test.dir()));
            made["warning"].to_string().contains("before this command")
        };
        assert_eq!([warns(), warns()], [false, true], "{words}");
    }
}

/// Bug 920. The file of an earlier replacement is given, whose key is the one that was stolen.
#[tokio::test(flavor = "multi_thread")]
async fn a_sequencers_key_that_has_been_replaced_is_never_certified_again() {
    let test = TestCluster::start().await;
    let rekey = |file: &Path| {
        let mut command = harbourline();
        command.args(["govern", "rekey-sequencer", "sequencer-1", "--to"]).arg(file);
        command.env("HARBOURLINE_DIR", test.dir());
        command
    };
    let files = ["first.key", "second.key", "third.key"].map(|name| test.dir().join(name));
    for file in &files {
        let node_file = test.cluster().node_file("sequencer-1");
        let made = success(harbourline().arg("new-keys").arg(node_file));
        fs::write(file, made["file"].as_str().unwrap()).unwrap();
        success(&mut rekey(file));
    }
    success(&mut rekey(&files[2]));
    let pins = || fs::read_to_string(test.dir().join("governance/authority.pem")).unwrap();
    let before = pins();
    for file in &files[..2] {
        let (_, why) = failure(&mut rekey(file));
        assert!(why.contains("has been replaced"), "{why}");
    }
    assert_eq!(pins(), before);
}

/// Bug 922. A waiver covers only what was decided before it, so a repeat is not what the first was.
#[tokio::test(flavor = "multi_thread")]
async fn a_waiver_that_is_in_force_already_is_not_passed_off_as_new() {
    let test = TestCluster::start().await;
    let waive = |request: &str| {
        let mut command = harbourline();
        command.args(["govern", "waive-legs", "bank-a", "--request", request]);
        command.env("HARBOURLINE_DIR", test.dir());
        command
    };
    let first = success(&mut waive("7"))["offset"].as_u64().unwrap();
    let (_, why) = failure(&mut waive("7"));
    assert!(why.contains("no new waiver"), "{why}");
    assert!(success(&mut waive("8"))["offset"].as_u64().unwrap() > first);
}

/// Bug 876.
#[tokio::test(flavor = "multi_thread")]
async fn resume_log_says_that_the_log_goes_on_though_one_sequencer_is_down() {
    let test = TestCluster::start().await;
    let statuses = cluster::status(test.cluster()).await.unwrap();
    let leads = |it: &cluster::NodeStatus| it.health.as_ref().is_some_and(|it| it.leader);
    let follower = statuses.iter().find(|it| it.node.role == Role::Sequencer && !leads(it));
    test.nodes.kill(&follower.unwrap().node.name).unwrap();
    let (code, why) =
        failure(harbourline().args(["govern", "resume-log", "--dir"]).arg(test.dir()));
    assert_eq!(code, "NOT_READY");
    assert!(why.contains("has said that the log is not halted"), "{why}");
}

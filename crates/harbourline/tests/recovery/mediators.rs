//! No backup holds the log back for a mediator, so it must do without what has been pruned. Its position is a witness.

use stream::{EpochHistory, Position};

use crate::business::{Business, Objects, consortium};
use crate::disks::{copy, wipe};
use crate::lost_majority::{SEQUENCERS, health_when, market, pay, resume};
use crate::support::{self, TestCluster, eventually};

async fn has_kept(test: &TestCluster, mediator: &str, offset: ledger::Offset) {
    let file = test.cluster().data_dir(mediator).join("position");
    eventually("it has kept its position", async || {
        let (position, _): (Position, EpochHistory) = link::Slots::open(&file).ok()?.1?;
        (position.offset >= offset).then_some(())
    })
    .await;
}

/// The store is put back too, and the participants stay down, so only the mediators know better.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mediator_that_has_restarted_halts_old_disks_and_none_needs_an_operator_afterwards() {
    let test = market(support::consortium(3)).await;
    let nodes = Vec::from_iter(test.cluster().nodes_here().map(|it| it.name.as_str()));
    let mut folders = Vec::from(SEQUENCERS.map(|it| test.cluster().data_dir(it)));
    folders.push(test.cluster().objects_dir());
    test.nodes.kill_all();
    folders.iter().for_each(|it| copy(it, &it.with_extension("old")));
    nodes.iter().for_each(|it| test.nodes.start_node(it).unwrap());
    for node in &nodes {
        health_when(&test, node, "it is ready", |it| it.ready).await;
    }
    let lost = pay(&test, "lost", 1).await;
    has_kept(&test, "mediator-0", lost).await;
    has_kept(&test, "mediator-1", lost).await;

    test.nodes.kill_all();
    for folder in &folders {
        std::fs::remove_dir_all(folder).unwrap();
        std::fs::rename(folder.with_extension("old"), folder).unwrap();
    }
    ["mediator-0"].iter().chain(&SEQUENCERS).for_each(|it| test.nodes.start_node(it).unwrap());
    for sequencer in SEQUENCERS {
        health_when(&test, sequencer, "it halts", |it| it.alarms.contains_key("LOG_LOST")).await;
    }

    assert!(resume(&test, "") < lost);
    health_when(&test, "mediator-0", "it goes on", |it| it.ready).await;
    test.bring_up("mediator-1").await;
    test.nodes.kill("mediator-0").unwrap();
    wipe(&test.cluster().data_dir("mediator-0"));
    test.bring_up("mediator-0").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mediator_with_a_position_that_is_old_or_not_of_this_ledger_decides() {
    let test = market(support::consortium(3)).await;
    let first = pay(&test, "first", 1).await;
    has_kept(&test, "mediator-0", first).await;
    test.nodes.kill("mediator-0").unwrap();
    pay(&test, "missed", 1).await;
    test.nodes.kill("mediator-1").unwrap();
    test.bring_up("mediator-0").await;

    let file = test.cluster().data_dir("mediator-1").join("position");
    let foreign = Position { offset: ledger::Offset(2 * first.0), ..Position::default() };
    link::Slots::open(&file).unwrap().0.save(&(foreign, EpochHistory::default())).unwrap();
    test.bring_up("mediator-1").await;
    test.nodes.kill("mediator-0").unwrap();
    pay(&test, "last", 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mediator_that_the_log_has_left_behind_starts_afresh_and_decides() {
    let business = Business::open(Objects::Directory, consortium()).await;
    let nodes = &business.test.nodes;
    nodes.pause("mediator-0").unwrap();
    // Or its share of the log would simply wait in its socket.
    for sequencer in ["sequencer-0", "sequencer-1", "sequencer-2"] {
        nodes.kill(sequencer).unwrap();
        business.test.bring_up(sequencer).await;
    }
    business.outrun_the_sequencers_memory().await;
    let missed = business.more_commits(10).await;
    business.pruned_past(missed).await;

    nodes.resume("mediator-0").unwrap();
    let has_caught_up = |health: &shell::Health| health.ready && health.offset > missed.0;
    business.health_when("mediator-0", "it has caught up", has_caught_up).await;
    assert_eq!(business.times_logged("mediator-0", "starting afresh"), 1);
    nodes.kill("mediator-1").unwrap();
    business.close().await;
}

//! What a participant still does while its backups hang, and what its twin's backups keep for it.

use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use client::{Holdings, ReadAt, TradeQuery};
use cluster::{Consortium, NodeFile, RoleConfig};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledger::{Code, Leg, LegKind, MAX_MEMO_BYTES, Offset, Outcome, Trade, TradeState};
use rand::distr::{Alphanumeric, SampleString};
use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use shell::{Health, ObjectStoreConfig};
use tokio::time::timeout;

use crate::business::{Business, Objects, consortium};
use crate::disks::{bytes_in, files, limit_files, wipe};
use crate::support::trading::{commit, fund, leg, party, trade};
use crate::support::{self, TestCluster, eager, eventually};

const ISSUER: &str = "central-bank";

/// Whoever opens it then waits for ever, as on a share whose server has gone.
fn hang(file: &Path) {
    let pipe = file.with_extension("pipe");
    mknodat(CWD, &pipe, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0).unwrap();
    fs::rename(pipe, file).unwrap();
}

/// It adds 64 KiB to the log, and to the issuer's history.
fn wordy_issue(number: usize) -> Trade {
    let legs = (0..16).map(|_| {
        let memo = Alphanumeric.sample_string(&mut rand::rng(), MAX_MEMO_BYTES).try_into().unwrap();
        Leg { kind: LegKind::Issue { contracts: 1 }, memo, ..leg(ISSUER, ISSUER, "EUR", 1) }
    });
    trade(ISSUER, &format!("wordy-{number}"), legs.collect())
}

fn configure(test: &TestCluster, node: &str, change: impl FnOnce(&mut participant_node::Config)) {
    let path = test.cluster().node_file(node);
    let mut file: NodeFile = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
    let RoleConfig::Participant(config) = &mut file.role else { panic!() };
    change(config);
    fs::write(path, toml::to_string(&file).unwrap()).unwrap();
}

async fn health_when(test: &TestCluster, node: &str, what: &str, is_so: impl Fn(&Health) -> bool) {
    let address = &test.cluster().node(node).unwrap().health;
    eventually(what, async || shell::health::probe(address).await.ok().filter(&is_so)).await;
}

/// The sequencer's `tests::paces` bound how long these trades may take.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_backup_never_ends_is_still_sent_its_trades() {
    let mut consortium = consortium();
    consortium.retention.spare_bytes = 16 << 10;
    let test = TestCluster::start_with(&consortium).await;
    hang(&test.cluster().objects_dir().join("backups/label"));

    // These 4 MiB are four times what the sequencers keep for one sender. A trade that is passed over while
    // a sync is slow never commits, so another is sent beside any that is late.
    let (client, mut sent) = (test.client(ISSUER).await, 0);
    let mut under_way = FuturesUnordered::new();
    for _ in 0..64 {
        eventually("another trade has committed", async || {
            sent += 1;
            under_way.push(client.settle(wordy_issue(sent)));
            let status = timeout(Duration::from_secs(5), under_way.next()).await;
            let TradeState::Decided(update) = status.ok()??.ok()?.state else { return None };
            (update.outcome == Outcome::Committed).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_starts_and_trades_although_opening_its_object_store_hangs() {
    let test = TestCluster::start_with(&consortium()).await;
    let funded = fund(test.cluster(), ISSUER, "EUR", 7).await.offset;
    health_when(&test, ISSUER, "it has a backup", |it| it.backed_up >= funded.0).await;
    test.nodes.kill(ISSUER).unwrap();
    let credentials = test.dir().join("credentials");
    hang(&credentials);
    configure(&test, ISSUER, |config| {
        config.backup.store = ObjectStoreConfig::S3 {
            bucket: "ledger".into(),
            prefix: String::new(),
            region: None,
            endpoint: Some("http://127.0.0.1:1".into()),
            credentials: Some(credentials),
            proves_answers: false,
        };
    });

    test.bring_up(ISSUER).await;
    commit(test.cluster(), wordy_issue(0)).await;
    health_when(&test, ISSUER, "it warns", |it| it.alarms.contains_key("BACKUP_FAILING")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_keeps_its_longer_history_though_it_restores_the_backup_of_a_forgetful_twin() {
    const FORGETFUL: &str = "bank-a";
    const MINDFUL: &str = "bank-a-1";
    let mut participants = support::participants();
    participants.iter_mut().find(|it| it.name == FORGETFUL).unwrap().replicas = 2;
    let consortium = Consortium::local(3, participants, support::instruments()).unwrap();
    let business = Business::open(Objects::Directory, eager(consortium)).await;
    let test = &business.test;
    let early = business.more_commits(5).await;
    let books = business.books(FORGETFUL, early).await;
    business.health_when(MINDFUL, "it has a backup", |it| it.backed_up >= early.0).await;
    test.nodes.kill(MINDFUL).unwrap();
    test.nodes.kill(FORGETFUL).unwrap();
    configure(test, FORGETFUL, |config| config.history_seconds = NonZero::new(1).unwrap());
    test.bring_up(FORGETFUL).await;

    // Each kind of read goes by the node's own period.
    let (client, me) = (test.client(FORGETFUL).await, party(FORGETFUL));
    let earliest = eventually("the forgetful twin has forgotten", async || {
        let problem = client.follow(&me, Offset::ZERO).next().await?.err()?;
        assert_eq!(problem.code, Code::HistoryPruned);
        problem.earliest_offset.filter(|it| *it > early)
    })
    .await;
    let then = Holdings::of(&me).at(ReadAt::Exactly(early));
    let read = client.contract_page(&then, 1, None).await;
    assert_eq!(read.err().map(|it| it.code), Some(Code::HistoryPruned));
    let old = &business.commits()[0];
    let key = trade(FORGETFUL, old.trade_id.as_str(), Vec::new()).key;
    let receipt = client.receipt(&TradeQuery::new(&me, &key)).await;
    assert_eq!(receipt.err().map(|it| it.code), Some(Code::HistoryPruned));

    business.outrun_the_sequencers_memory().await;
    business.pruned_past(business.more_commits(20).await.max(earliest)).await;
    let restores = business.times_logged(MINDFUL, "restored a backup");
    test.bring_up(MINDFUL).await;
    assert!(business.times_logged(MINDFUL, "restored a backup") > restores);
    test.nodes.kill(FORGETFUL).unwrap();
    assert_eq!(business.books(FORGETFUL, early).await, books);
}

/// The new object store says nothing of the twin that is down, and the other has only its own backup to go by.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_twins_longer_history_outlasts_the_object_store_and_the_forgetful_replicas_disk() {
    const FORGETFUL: &str = "bank-a";
    const MINDFUL: &str = "bank-a-1";
    let mut participants = support::participants();
    participants.iter_mut().find(|it| it.name == FORGETFUL).unwrap().replicas = 2;
    let consortium = Consortium::local(3, participants, support::instruments()).unwrap();
    let business = Business::open(Objects::Directory, eager(consortium)).await;
    let test = &business.test;
    let early = business.more_commits(5).await;
    let books = business.books(FORGETFUL, early).await;
    let (me, share) = (party(FORGETFUL), business.objects_folder());
    let is_period = |file: &PathBuf| file.ends_with("periods/1-604800");
    let is_published = async || files(&share).iter().any(is_period).then_some(());
    eventually("the mindful twin has said what it keeps", is_published).await;
    let has_forgotten = async |offset| {
        let client = test.client(FORGETFUL).await;
        eventually("the forgetful twin has forgotten", async || {
            let problem = client.follow(&me, Offset::ZERO).next().await?.err()?;
            problem.earliest_offset.filter(|it| *it > offset)
        })
        .await;
    };
    let has_backed_up = async || {
        let at = business.more_commits(5).await;
        business.health_when(FORGETFUL, "it has a backup", |it| it.backed_up >= at.0).await;
        at
    };
    test.nodes.kill(MINDFUL).unwrap();
    test.nodes.kill(FORGETFUL).unwrap();
    configure(test, FORGETFUL, |config| config.history_seconds = NonZero::new(1).unwrap());
    test.bring_up(FORGETFUL).await;
    has_forgotten(has_backed_up().await).await;

    fs::rename(&share, share.with_extension("lost")).unwrap();
    ["archive", "backups"].iter().for_each(|part| fs::create_dir_all(share.join(part)).unwrap());
    let sequencer = test.cluster().node_file("sequencer-0");
    support::success(support::harbourline().arg("label-store").arg(sequencer));
    // The first of these may have been confirmed by the old store.
    has_backed_up().await;
    has_backed_up().await;
    test.nodes.kill(FORGETFUL).unwrap();
    wipe(&test.cluster().data_dir(FORGETFUL));
    test.bring_up(FORGETFUL).await;
    has_forgotten(has_backed_up().await).await;
    has_backed_up().await;

    test.nodes.kill(FORGETFUL).unwrap();
    wipe(&test.cluster().data_dir(MINDFUL));
    test.bring_up(MINDFUL).await;
    assert_eq!(business.books(FORGETFUL, early).await, books);
}

fn govern(test: &TestCluster, words: &[&str]) {
    let mut command = support::harbourline();
    command.env("HARBOURLINE_DIR", test.dir()).arg("govern").args(words);
    tokio::task::block_in_place(|| support::success(&mut command));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_loses_its_disk_before_it_reads_a_routine_rotation_comes_back_by_itself() {
    const NODE: &str = "bank-a";
    let business = Business::open(Objects::Directory, consortium()).await;
    let test = &business.test;
    let (keys, mut new_keys) = (test.dir().join("new.keys"), support::harbourline());
    let made = new_keys.arg("new-keys").arg(test.cluster().node_file(NODE)).output().unwrap();
    fs::write(&keys, made.stdout).unwrap();
    // The second of these backups was begun after the seed was added.
    for _ in 0..2 {
        let at = business.more_commits(5).await;
        business.health_when(NODE, "it has a backup", |it| it.backed_up >= at.0).await;
    }
    business.pruned_past(business.more_commits(5).await).await;

    test.nodes.kill(NODE).unwrap();
    wipe(&test.cluster().data_dir(NODE));
    govern(test, &["rotate-keys", NODE, "--to", keys.to_str().unwrap()]);
    test.bring_up(NODE).await;
    business.close().await;
}

/// No table of trades fits under the limit, so the node never gets as far as an ordinary sweep.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_cannot_write_what_it_reads_still_removes_its_old_history() {
    let mut consortium = support::consortium(3);
    consortium.backup_interval_ms = NonZero::new(3_600_000).unwrap();
    let test = TestCluster::start_with(&consortium).await;
    let (client, disk) = (test.client(ISSUER).await, test.cluster().data_dir(ISSUER));
    assert!(fs::metadata(disk.join("reserve")).unwrap().len() >= 1 << 20);
    let mut sent = 0;
    eventually("its disk has 8 MiB of history", async || {
        let trades = (sent..sent + 16).map(|number| client.settle(wordy_issue(number)));
        futures::future::join_all(trades).await;
        sent += 16;
        (bytes_in(&disk.join("store")) > 8 << 20).then_some(())
    })
    .await;
    limit_files(test.nodes.pid(ISSUER).unwrap(), Some(32 << 10));
    let address = &test.cluster().node(ISSUER).unwrap().health;
    eventually("it waits for its disk", async || {
        sent += 1;
        let _ = timeout(Duration::from_secs(1), client.settle(wordy_issue(sent))).await;
        shell::health::probe(address).await.ok()?.waiting_for.filter(|it| it.contains("its disk"))
    })
    .await;
    test.nodes.kill(ISSUER).unwrap();

    configure(&test, ISSUER, |config| config.history_seconds = NonZero::new(5).unwrap());
    test.nodes.start_node(ISSUER).unwrap();
    limit_files(test.nodes.pid(ISSUER).unwrap(), Some(32 << 10));
    let is_freed = async || (bytes_in(&disk.join("store")) < 4 << 20).then_some(());
    eventually("its history has gone", is_freed).await;
    limit_files(test.nodes.pid(ISSUER).unwrap(), None);
    health_when(&test, ISSUER, "it is ready", |it| it.ready).await;
    commit(test.cluster(), wordy_issue(sent + 1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_runs_out_of_descriptors_waits_and_does_not_blame_its_keys() {
    let test = TestCluster::start_with(&consortium()).await;
    let pid = Pid::from_raw(test.nodes.pid(ISSUER).unwrap() as i32);
    let none_left = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let before = prlimit(pid, Resource::Nofile, none_left).unwrap();
    // A node reads its seed file at each change to the registry, and whenever it opens its store.
    govern(&test, &["set-timeout", "7s"]);
    eventually("it says what it lacks", async || {
        test.nodes.check().unwrap();
        test.log(ISSUER).contains("OUT_OF_DESCRIPTORS").then_some(())
    })
    .await;
    prlimit(pid, Resource::Nofile, before).unwrap();
    health_when(&test, ISSUER, "it is ready", |it| it.ready).await;
    commit(test.cluster(), wordy_issue(0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_replicas_with_one_number_only_the_later_takes_backups() {
    let mut participants = support::participants();
    participants.iter_mut().find(|it| it.name == "bank-a").unwrap().replicas = 2;
    let consortium = Consortium::local(3, participants, support::instruments()).unwrap();
    let business = Business::open(Objects::Directory, eager(consortium)).await;
    let (test, earlier, later) = (&business.test, "bank-a", "bank-a-1");
    business.health_when(earlier, "it has a backup", |it| it.backed_up > 0).await;
    test.nodes.kill(later).unwrap();
    configure(test, later, |config| config.backup.replica = 0);
    test.bring_up(later).await;

    let has_given_way = |it: &Health| {
        it.alarms.get("BACKUP_FAILING").is_some_and(|why| why.contains("the same backup.replica"))
    };
    let stopped_at = business.health_when(earlier, "it gives way", has_given_way).await.backed_up;
    let at = business.more_commits(10).await;
    business.health_when(later, "it has a backup", |it| it.backed_up >= at.0).await;
    let health = business.health_when(earlier, "it still gives way", has_given_way).await;
    assert_eq!(health.backed_up, stopped_at);

    for node in [earlier, later] {
        test.nodes.kill(node).unwrap();
        fs::remove_dir_all(test.cluster().data_dir(node)).unwrap();
    }
    configure(test, later, |config| config.backup.replica = 1);
    test.bring_up(earlier).await;
    test.bring_up(later).await;
    business.close().await;
}

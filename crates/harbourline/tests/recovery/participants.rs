//! A participant whose disk is lost, old or damaged, after the log has been pruned.

use std::fs;
use std::path::{Path, PathBuf};

use cluster::Consortium;
use ledger::{Leg, MAX_LEGS, MAX_MEMO_BYTES, Offset};

use crate::business::{Books, Business, CANARY, Objects, consortium};
use crate::disks::{copy, files, flip_a_bit, limit_files, spoil_each, wipe};
use crate::support;
use crate::support::trading::{commit, leg, trade};
use crate::support::{TestCluster, eager, eventually};

const NODE: &str = "bank-a";
const RESTORED: &str = "restored a backup";

/// Runs each scenario against a directory and against S3.
macro_rules! with_each_object_store {
    ($($scenario:ident),* $(,)?) => {$(
        mod $scenario {
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn in_a_directory() {
                super::$scenario(super::Objects::Directory).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn on_s3() {
                super::$scenario(super::Objects::S3).await;
            }
        }
    )*};
}

with_each_object_store![
    a_wiped_node_comes_back_the_same,
    a_disk_older_than_the_log_comes_back_the_same,
    a_damaged_disk_comes_back_the_same,
    an_absent_store_stops_no_trade_and_is_not_taken_for_an_empty_one,
    a_damaged_backup_is_reported_and_never_restored,
    a_replica_that_lags_behind_its_twin_restores_the_twins_backup,
];

/// Returns the node's books at an offset, once the log has nothing left up to there.
async fn until_pruned(business: &Business) -> (Offset, Books) {
    let at = business.more_commits(20).await;
    let books = business.books(NODE, at).await;
    business.pruned_past(at).await;
    (at, books)
}

async fn until_pruned_at_the_sequencers_too(business: &Business) -> (Offset, Books) {
    business.outrun_the_sequencers_memory().await;
    until_pruned(business).await
}

fn backups_of_node(business: &Business) -> Vec<PathBuf> {
    let files = files(&business.objects_folder().join("backups/member-4")).into_iter();
    files.filter(|file| file.extension().is_some_and(|it| it == "backup" || it == "part")).collect()
}

async fn a_wiped_node_comes_back_the_same(objects: Objects) {
    let business = Business::open(objects, consortium()).await;
    for times in 1..=2 {
        let (at, books) = until_pruned(&business).await;
        business.test.nodes.kill(NODE).unwrap();
        wipe(&business.cluster().data_dir(NODE));
        business.test.bring_up(NODE).await;
        assert_eq!(business.times_logged(NODE, RESTORED), times);
        assert_eq!(business.books(NODE, at).await, books);
    }

    assert!(!backups_of_node(&business).is_empty());
    for file in files(&business.objects_folder()) {
        let name = file.strip_prefix(business.objects_folder()).unwrap().display().to_string();
        let text = name + &String::from_utf8_lossy(&fs::read(&file).unwrap_or_default());
        // The archive holds the roster, which names participants in the clear. None is called bank-b.
        for secret in [CANARY, "bank-b", "XS0001"] {
            assert!(!text.contains(secret), "{} shows {secret}", file.display());
        }
    }
    business.close().await;
}

async fn a_disk_older_than_the_log_comes_back_the_same(objects: Objects) {
    let business = Business::open(objects, consortium()).await;
    let (disk, old) = (business.cluster().data_dir(NODE), business.test.dir().join("old-disk"));
    business.more_commits(5).await;
    business.test.nodes.kill(NODE).unwrap();
    copy(&disk, &old);
    business.test.bring_up(NODE).await;

    let (at, books) = until_pruned_at_the_sequencers_too(&business).await;
    business.test.nodes.kill(NODE).unwrap();
    wipe(&disk);
    copy(&old, &disk);
    business.test.bring_up(NODE).await;
    assert_eq!(business.times_logged(NODE, "LOG_PRUNED"), 1);
    assert_eq!(business.times_logged(NODE, RESTORED), 1);
    assert_eq!(business.books(NODE, at).await, books);
    business.close().await;
}

async fn a_damaged_disk_comes_back_the_same(objects: Objects) {
    type Harm = fn(&Path);
    let harms: [(&str, Harm); 6] = [
        // These two show only when a block is read: by the core, a client or the patrol.
        (".table", |file| flip_a_bit(file, 0.01)),
        (".table", |file| spoil_each(file, CANARY)),
        (".table", |file| fs::remove_file(file).unwrap()),
        ("MANIFEST", |file| flip_a_bit(file, 0.1)),
        ("MANIFEST", |file| fs::remove_file(file).unwrap()),
        ("MANIFEST", |file| fs::write(file, "nonsense").unwrap()),
    ];
    let business = Business::open(objects, consortium()).await;
    let (disk, (at, books)) = (business.cluster().data_dir(NODE), until_pruned(&business).await);
    // A start moves what was written so far into a table file.
    business.test.nodes.kill(NODE).unwrap();
    business.test.bring_up(NODE).await;
    for (times, (name, harm)) in (1..).zip(harms) {
        business.more_commits(5).await;
        business.test.nodes.kill(NODE).unwrap();
        let victims = files(&disk.join("store")).into_iter();
        victims.filter(|file| file.to_str().unwrap().contains(name)).for_each(|file| harm(&file));
        business.test.bring_up(NODE).await;
        assert_eq!(business.books(NODE, at).await, books);
        assert_eq!(business.times_logged(NODE, "STORE_DAMAGED"), times, "{name}");
        assert_eq!(business.times_logged(NODE, RESTORED), times);
        assert!(disk.join("damaged").is_dir());
    }
    business.close().await;
}

async fn an_absent_store_stops_no_trade_and_is_not_taken_for_an_empty_one(objects: Objects) {
    let business = Business::open(objects, consortium()).await;
    until_pruned(&business).await;
    business.set_backups_away(true);
    let warned = business.health_when(NODE, "it warns", |health| health.warning.is_some()).await;
    business.test.nodes.kill(NODE).unwrap();
    business.test.bring_up(NODE).await;
    let at = business.more_commits(50).await;
    let books = business.books(NODE, at).await;
    assert!(warned.backed_up < at.0 && business.pruned_through() < at);

    business.test.nodes.kill(NODE).unwrap();
    wipe(&business.cluster().data_dir(NODE));
    business.test.nodes.start_node(NODE).unwrap();
    business.waits_for(NODE, "the object store").await;
    business.set_backups_away(false);
    assert_eq!(business.books(NODE, at).await, books);
    assert_eq!(business.times_logged(NODE, RESTORED), 1);
    assert_eq!(business.times_logged(NODE, "LOG_PRUNED"), 0);
    business.pruned_past(at).await;
    business.close().await;
}

async fn a_damaged_backup_is_reported_and_never_restored(objects: Objects) {
    let business = Business::open(objects, consortium()).await;
    let (at, books) = until_pruned_at_the_sequencers_too(&business).await;
    business.test.nodes.kill(NODE).unwrap();
    wipe(&business.cluster().data_dir(NODE));
    let mut parts = backups_of_node(&business);
    parts.retain(|file| file.extension().is_some_and(|it| it == "part"));
    parts.iter().for_each(|file| flip_a_bit(file, 0.5));
    business.test.nodes.start_node(NODE).unwrap();
    business.waits_for(NODE, "BACKUP_DAMAGED").await;
    assert_eq!(business.times_logged(NODE, RESTORED), 0);

    // As an operator would put the object back, from a versioned bucket or a copy.
    parts.iter().for_each(|file| flip_a_bit(file, 0.5));
    assert_eq!(business.books(NODE, at).await, books);
    business.close().await;
}

async fn a_replica_that_lags_behind_its_twin_restores_the_twins_backup(objects: Objects) {
    const TWIN: &str = "bank-a-1";
    let mut participants = support::participants();
    participants.iter_mut().find(|it| it.name == NODE).unwrap().replicas = 2;
    let consortium = Consortium::local(3, participants, support::instruments()).unwrap();
    let business = Business::open(objects, eager(consortium)).await;
    business.more_commits(5).await;
    // Whichever of the two started later may have begun from the other's first backup.
    let [node_at_first, twin_at_first] = [NODE, TWIN].map(|it| business.times_logged(it, RESTORED));
    assert!(node_at_first + twin_at_first <= 1);
    business.test.nodes.kill(TWIN).unwrap();
    let (at, books) = until_pruned_at_the_sequencers_too(&business).await;
    business.test.bring_up(TWIN).await;
    assert_eq!(business.times_logged(TWIN, RESTORED), twin_at_first + 1);

    business.test.nodes.kill(NODE).unwrap();
    assert_eq!(business.books(NODE, at).await, books);
    let (at, books) = until_pruned_at_the_sequencers_too(&business).await;
    business.test.bring_up(NODE).await;
    assert_eq!(business.times_logged(NODE, RESTORED), node_at_first + 1);
    business.test.nodes.kill(TWIN).unwrap();
    assert_eq!(business.books(NODE, at).await, books);
    business.close().await;
}

/// A restore fetches these last. A trade that was in flight at a sync has its memos in another table too,
/// which is fetched early. The node must be down.
async fn parts_with_updates(business: &Business) -> Vec<PathBuf> {
    let keys = link::read_keys(&business.cluster().node_dir(NODE).join("keys/seed")).unwrap();
    let store =
        shell::ObjectStoreConfig::Directory { path: business.objects_folder().join("backups") };
    let backup_store =
        backup::BackupStore::new(store.open().unwrap(), stream::MemberId(4), 0, keys.first());
    let (first_key, mut has_updates) = (format!("u{NODE}\0"), Vec::new());
    let visit = |plain: Result<Vec<u8>, _>| {
        let start = Vec::from_iter(plain.unwrap().into_iter().take(16));
        has_updates.push(String::from_utf8_lossy(&start).contains(&first_key));
    };
    backup_store.for_each_object(visit).await.unwrap();
    // The parts come last, in the order of their names.
    let parts =
        backups_of_node(business).into_iter().filter(|it| it.extension().unwrap() == "part");
    parts.rev().zip(has_updates.into_iter().rev()).filter(|it| it.1).map(|it| it.0).collect()
}

/// Each trade adds a quarter of a mebibyte to the node's history. Returns once a backup has them all.
async fn write_memos(business: &Business, trades: std::ops::Range<u32>) -> Offset {
    let memo = "m".repeat(MAX_MEMO_BYTES).try_into().unwrap();
    let legs = vec![Leg { memo, ..leg(NODE, "bank-b", "EUR", 1) }; MAX_LEGS];
    let mut at = Offset::ZERO;
    for number in trades {
        let trade = trade(NODE, &format!("memo-{number}"), legs.clone());
        at = commit(business.cluster(), trade).await.offset;
    }
    business.health_when(NODE, "they are backed up", |health| health.backed_up >= at.0).await;
    at
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_that_shows_late_in_a_restore_is_waited_for_if_the_sound_backups_are_too_old() {
    let business = Business::open(Objects::Directory, consortium()).await;
    let (folder, early) = (
        business.objects_folder().join("backups/member-4/replica-0"),
        business.test.dir().join("early"),
    );
    until_pruned(&business).await;
    business.test.nodes.kill(NODE).unwrap();
    copy(&folder, &early);
    business.test.bring_up(NODE).await;

    // These come before the newest 64 MiB, so the store is in use by the time that they are fetched.
    let before = backups_of_node(&business);
    let at = write_memos(&business, 0..8).await;
    let (books, mut parts) = (business.books(NODE, at).await, backups_of_node(&business));
    business.pruned_past(write_memos(&business, 8..340).await).await;
    business.test.nodes.kill(NODE).unwrap();
    wipe(&business.cluster().data_dir(NODE));
    let has_memos = |file| fs::metadata(file).is_ok_and(|it| it.len() > 256 << 10);
    let updates = parts_with_updates(&business).await;
    parts.retain(|it| !before.contains(it) && has_memos(it.clone()) && updates.contains(it));
    parts.iter().for_each(|file| flip_a_bit(file, 0.5));
    copy(&early, &folder);

    business.test.nodes.start_node(NODE).unwrap();
    business.waits_for(NODE, "BACKUP_DAMAGED").await;
    assert_eq!(business.times_logged(NODE, "STORE_DAMAGED"), 1);
    parts.iter().for_each(|file| flip_a_bit(file, 0.5));
    assert_eq!(business.books(NODE, at).await, books);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_that_nobody_reads_is_mended_while_a_backup_still_has_the_rows() {
    let business = Business::open(Objects::Directory, consortium()).await;
    let (disk, (at, books)) = (business.cluster().data_dir(NODE), until_pruned(&business).await);
    business.test.nodes.kill(NODE).unwrap();
    let tables = files(&disk.join("store")).into_iter();
    tables
        .filter(|it| it.to_str().unwrap().ends_with(".table"))
        .for_each(|it| spoil_each(&it, CANARY));
    business.test.nodes.start_node(NODE).unwrap();
    let is_restored = async || (business.times_logged(NODE, RESTORED) == 1).then_some(());
    eventually("it has restored its backup", is_restored).await;
    assert_eq!(business.times_logged(NODE, "STORE_DAMAGED"), 1);
    assert_eq!(business.books(NODE, at).await, books);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_is_cut_short_leaves_no_store_and_begins_again() {
    let business = Business::open(Objects::Directory, consortium()).await;
    // It cannot be paid for, and is only there to give the backup a table that is over the limit.
    let memo = "m".repeat(MAX_MEMO_BYTES).try_into().unwrap();
    let wordy =
        trade(NODE, "wordy", vec![Leg { memo, ..leg(NODE, "central-bank", "EUR", 1 << 50) }; 32]);
    business.test.client(NODE).await.settle(wordy).await.unwrap();
    let (disk, (at, books)) = (business.cluster().data_dir(NODE), until_pruned(&business).await);
    business.test.nodes.kill(NODE).unwrap();
    wipe(&disk);

    // A limit on file size lets the store be made, and ends the restore among its first rows.
    business.set_backups_away(true);
    business.test.nodes.start_node(NODE).unwrap();
    limit_files(business.test.nodes.pid(NODE).unwrap(), Some(64 << 10));
    business.set_backups_away(false);
    business.waits_for(NODE, "its disk").await;
    business.test.nodes.kill(NODE).unwrap();
    assert!(disk.join("restoring").exists() && !disk.join("store").exists());

    business.test.bring_up(NODE).await;
    assert_eq!(business.books(NODE, at).await, books);
    business.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_keys_are_rotated_while_it_waits_to_restore_reads_its_seed_file_again() {
    let test = TestCluster::start().await;
    let rotate = || {
        let mut command = support::harbourline();
        command.env("HARBOURLINE_DIR", test.dir()).args(["govern", "rotate-keys", "bank-a"]);
        support::success(&mut command);
    };
    let sequencers = ["sequencer-0", "sequencer-1", "sequencer-2"];
    rotate();
    test.nodes.kill("bank-a").unwrap();
    wipe(&test.cluster().data_dir("bank-a"));
    sequencers.iter().for_each(|sequencer| test.nodes.kill(sequencer).unwrap());
    test.nodes.start_node("bank-a").unwrap();
    let address = &test.cluster().node("bank-a").unwrap().health;
    eventually("it has read its seed file, and asks the log", async || {
        shell::health::probe(address).await.ok()?.waiting_for.filter(|it| it == "a sequencer")
    })
    .await;
    test.nodes.pause("bank-a").unwrap();
    sequencers.iter().for_each(|sequencer| test.nodes.start_node(sequencer).unwrap());
    rotate();
    test.nodes.resume("bank-a").unwrap();
    test.nodes.wait_ready("bank-a", support::PATIENCE).await.unwrap();
}

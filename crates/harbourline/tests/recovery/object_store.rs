//! An object store whose place is taken by an empty folder, for a while or for good.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};

use ledger::{Leg, LegKind};
use shell::Health;

use crate::business::{Business, Objects, consortium};
use crate::disks::{files, wipe};
use crate::support::trading::{balance, commit, fund, leg, trade};
use crate::support::{self, TestCluster, eventually};

fn is_refusing(code: &str) -> impl Fn(&Health) -> bool {
    move |health| health.alarms.get(code).is_some_and(|it| it.contains("WRONG_OBJECT_STORE"))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_store_is_refused_until_it_is_labelled_and_is_then_filled_again() {
    let business = Business::open(Objects::Directory, consortium()).await;
    business.pruned_past(business.more_commits(20).await).await;

    let share = business.objects_folder();
    fs::rename(&share, share.with_extension("lost")).unwrap();
    ["archive", "backups"].iter().for_each(|part| fs::create_dir_all(share.join(part)).unwrap());
    business.health_when("sequencer-0", "it refuses", is_refusing("ARCHIVE_FAILING")).await;
    business.health_when("bank-a", "it refuses", is_refusing("BACKUP_FAILING")).await;

    let file = business.cluster().node_file("sequencer-0");
    support::success(support::harbourline().arg("label-store").arg(file));
    business.pruned_past(business.more_commits(20).await).await;
    for node in &business.cluster().nodes {
        business.health_when(&node.name, "its alarms clear", |it| it.alarms.is_empty()).await;
    }
    business.test.nodes.kill("custodian").unwrap();
    wipe(&business.cluster().data_dir("custodian"));
    business.test.bring_up("custodian").await;
    business.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_far_behind_shows_its_last_trade_although_the_store_was_lost() {
    let mut consortium = consortium();
    consortium.retention.spare_bytes = 16 << 10;
    // So the payment is on no disk of the node that is killed.
    consortium.backup_interval_ms = 3_600_000.try_into().unwrap();
    let test = TestCluster::start_with(&consortium).await;
    let cluster = test.cluster();
    let paid = fund(cluster, "bank-c", "EUR", 1000).await.offset;
    test.nodes.kill("bank-c").unwrap();
    for number in 0..8 {
        let (kind, memo) = (LegKind::Issue { contracts: 1 }, "x".repeat(4000).try_into().unwrap());
        let filler = Leg { kind, memo, ..leg("registrar", "registrar", "XS0001", 1) };
        commit(cluster, trade("registrar", &format!("fill-{number}"), vec![filler; 16])).await;
    }
    eventually("the log is archived", async || {
        (files(&cluster.objects_dir().join("archive/segments")).len() >= 8).then_some(())
    })
    .await;

    let share = cluster.objects_dir();
    fs::rename(&share, share.with_extension("lost")).unwrap();
    ["archive", "backups"].iter().for_each(|part| fs::create_dir_all(share.join(part)).unwrap());
    support::success(
        support::harbourline().arg("label-store").arg(cluster.node_file("sequencer-0")),
    );
    test.bring_up("bank-c").await;
    assert_eq!(balance(cluster, "bank-c", "EUR", paid).await, 1000);
}

#[test]
fn what_labelling_makes_belongs_to_the_shares_owner() {
    let test = TestCluster::init(&consortium());
    let (share, file) = (test.cluster().objects_dir(), test.cluster().node_file("sequencer-0"));
    wipe(&share);
    // Only root can give a folder away, and only root had the bug.
    let _ = chown(&share, Some(65_534), None);
    support::success(support::harbourline().arg("label-store").arg(file));
    let owner = |name| share.join(name).metadata().unwrap().uid();
    assert_eq!(["archive", "archive/label", "backups", "backups/label"].map(owner), [owner(""); 4]);
}

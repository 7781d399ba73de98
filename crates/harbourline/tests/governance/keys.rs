//! A rotation costs no trade and no history, and leaves a thief with nothing.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use backup::BackupStore;
use client::TradeQuery;
use cluster::{NodeFile, Role, RoleConfig};
use ledger::Offset;
use shell::{ObjectStoreConfig, TlsFiles};
use stream::{Class, Event, Start, StreamError, Submission};
use tokio::time::timeout;

use crate::market::Market;
use crate::support::trading::{commit, leg, trade, trust};
use crate::support::{PATIENCE, eventually, success};

fn copy(folder: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").args([folder, to]).status().unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_come_back_from_old_and_empty_disks_across_rotations() {
    let market = Market::open().await;
    let (cluster, nodes) = (market.cluster(), &market.test.nodes);
    let (disk, old_disk) = (cluster.data_dir("custodian"), market.test.dir().join("old-disk"));
    nodes.stop("custodian").await.unwrap();
    copy(&disk, &old_disk);
    market.test.bring_up("custodian").await;

    let mut rotated_at = Offset::ZERO;
    for member in ["bank-a", "custodian", "mediator", "central-bank", "custodian", "mediator"] {
        rotated_at = market.govern(&format!("rotate-keys {member}")).await;
    }
    let roster = market.buyer.refresh_registry().await.unwrap().roster.clone();
    assert_eq!((roster.edition, roster.retired.len()), (6, 6));
    market.pruned_past(rotated_at).await;

    for node in ["mediator-0", "mediator-1"] {
        nodes.kill(node).unwrap();
        market.test.bring_up(node).await;
    }
    nodes.kill("custodian").unwrap();
    fs::remove_dir_all(&disk).and_then(|()| fs::rename(&old_disk, &disk)).unwrap();
    market.test.bring_up("custodian").await;
    nodes.kill("custodian-1").unwrap();
    market.more_commits().await;
    fs::remove_dir_all(cluster.data_dir("custodian-1")).unwrap();
    market.test.bring_up("custodian-1").await;
    nodes.kill("custodian").unwrap();
    market.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_from_before_a_rotation_still_verifies() {
    let market = Market::open().await;
    let receipt = async |id| {
        let trade = trade("bank-a", id, vec![leg("bank-a", "bank-c", "EUR", 1)]);
        let query = TradeQuery::new(&trade.key.submitter, &trade.key);
        commit(&market.cluster(), trade).await;
        market.buyer.receipt(&query).await.unwrap()
    };
    trust(&market.cluster(), "bank-c", "bank-a", &["EUR"]).await;
    let exported_before = receipt("before").await;
    market.govern("rotate-keys mediator").await;
    market.govern("rotate-keys bank-a").await;
    let receipts = [exported_before, receipt("before").await, receipt("after").await];
    let keys = market.buyer.public_keys().await.unwrap();
    receipts.iter().for_each(|receipt| _ = receipt.verify(&keys).unwrap());
    market.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_old_keys_neither_reads_nor_writes_the_log_nor_opens_new_backups() {
    let market = Market::open().await;
    let (cluster, stolen) = (market.cluster(), market.test.dir().join("stolen"));
    copy(&cluster.node_dir("bank-a").join("keys"), &stolen);
    let RoleConfig::Participant(config) =
        NodeFile::load(&cluster.node_file("bank-a")).unwrap().role
    else {
        panic!()
    };
    let [authority, certificate, key] =
        ["authority.pem", "node.pem", "node.key"].map(|it| stolen.join(it));
    let tls = TlsFiles { authority, certificate, key };
    let addresses =
        Vec::from_iter(cluster.nodes_with(Role::Sequencer).flat_map(|it| it.address.clone()));
    let (thief, mut loot) =
        link::connect(addresses.clone(), &tls, Start::Recent(Duration::ZERO)).unwrap();
    let note = |text: &'static str| {
        let parts = vec![(config.member, Default::default())];
        Submission {
            class: Class::Completion,
            expires_at: Offset::MAX,
            once: None,
            common: text.into(),
            parts,
        }
    };
    let is_note = |event: &Event, text: &str| matches!(event, Event::Batch(it) if it.deliveries.iter().any(|it| it.common == text));
    // Its stream begins at the head, so a note that was sequenced before it had one would never come.
    while !matches!(timeout(PATIENCE, loot.recv()).await.unwrap(), Some(Event::Head(_))) {}
    eventually("the thief is in", async || thief.send(note("before")).ok()).await;
    let reads_its_note = async { while !is_note(&loot.recv().await.unwrap(), "before") {} };
    timeout(PATIENCE, reads_its_note).await.unwrap();

    let rotated_at = market.govern("rotate-keys bank-a").await;
    let seed = cluster.node_dir("bank-a").join("keys/seed");
    let start = Start::Recent(Duration::ZERO);
    let (owner, mut own) =
        link::connect_near(addresses, None, &tls, link::passes_in(&seed), start).unwrap();
    while !matches!(timeout(PATIENCE, own.recv()).await.unwrap(), Some(Event::Head(_))) {}
    let _ = thief.send(note("after"));
    loop {
        match timeout(PATIENCE, loot.recv()).await.unwrap().unwrap() {
            Event::Batch(batch) => assert!(batch.through.offset < rotated_at),
            Event::Broken(error) => break assert_eq!(error, StreamError::KeysRetired),
            Event::Head(_) | Event::Abandoned(_) | Event::Epochs(_) | Event::Disconnected => {}
        }
    }
    eventually("the owner is in", async || owner.send(note("last")).ok()).await;
    loop {
        let event = timeout(PATIENCE, own.recv()).await.unwrap().unwrap();
        assert!(!is_note(&event, "after"));
        if is_note(&event, "last") {
            break;
        }
    }

    let backups = ObjectStoreConfig::Directory { path: cluster.objects_dir().join("backups") };
    let old_keys = link::read_keys(&stolen.join("seed")).unwrap();
    let backup_store =
        BackupStore::new(backups.open().unwrap(), config.member, 0, old_keys.first());
    eventually("a backup is closed to the old keys", async || {
        let mut is_closed = false;
        backup_store
            .for_each_object(|piece| is_closed |= matches!(piece, Err(backup::Damage::Altered(_))))
            .await
            .ok()?;
        is_closed.then_some(())
    })
    .await;
    market.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_not_given_the_new_keys_stops_and_says_why() {
    let market = Market::open().await;
    let (cluster, keys) = (market.cluster(), market.test.dir().join("custodian.keys"));
    let made = success(market.command("new-keys").arg(cluster.node_file("custodian")));
    fs::write(&keys, made["file"].as_str().unwrap()).unwrap();
    success(market.command("govern rotate-keys custodian --to").arg(&keys));
    let error = eventually("it stops", async || market.test.nodes.check().err()).await;
    assert_eq!(error.code, "MISSING_KEY");
    assert!(error.message.contains("custodian-1"), "{error}");
    market.more_commits().await;

    let [made, lacking] =
        ["custodian", "custodian-1"].map(|it| cluster.node_dir(it).join("keys/seed"));
    fs::copy(made, lacking).unwrap();
    market.test.bring_up("custodian-1").await;
    market.test.nodes.kill("custodian").unwrap();
    market.close().await;
}

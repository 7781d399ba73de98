#![allow(clippy::unwrap_used)]

mod ageing;
mod claims;
mod keeping;
mod node;
mod objects;
mod uploading;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::executor::block_on;
use harbourline_backup::{Advanced, BackupError, Damage, OWN_ROWS};
use node::{CANARY, Node, assert_is_sound, position};
use object_store::path::Path;
use objects::Objects;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use store::{MemoryDisk, Store, StoreError};
use stream::{Abandoned, Timestamp};

fn stored_bytes(objects: &Objects) -> u64 {
    objects.all().iter().map(|object| object.size).sum()
}

/// Returns the parts that it added, and then the catalog.
fn work_once(objects: &Objects, node: &mut Node) -> Vec<Path> {
    let all = || [objects.ending_in("part"), objects.ending_in("backup")].concat();
    let before = all();
    node.work(1);
    all().into_iter().filter(|it| !before.contains(it)).collect()
}

#[test]
fn a_backup_holds_only_what_changed_and_an_idle_node_adds_none() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.back_up();
    assert_eq!(objects.all(), []);
    node.read(1000);
    node.back_up();
    let full = stored_bytes(&objects);
    node.work(1);
    assert!(stored_bytes(&objects) - full < full / 10);

    let before = objects.all();
    for _ in 0..100 {
        node.back_up();
        node.restart_on(node.copy_of_disk());
    }
    assert_eq!(objects.all(), before);
    assert_eq!(node.restorable(), Some(1003));
}

#[test]
fn no_object_or_name_shows_any_plaintext_and_another_seed_opens_nothing() {
    let objects = Objects::new();
    Node::new(&objects, 0).work(20);
    assert!(objects.ending_in("part").len() >= 20);
    for object in objects.all() {
        let text = String::from_utf8_lossy(&objects.read(&object.location)).into_owned();
        assert!(!format!("{} {text}", object.location).contains(&CANARY[..6]));
    }
    let restored = Node::with_seed(&objects, 0, 1).restore(0).unwrap();
    assert!(restored.backup.is_none());
    assert!(matches!(restored.damage[0], Damage::Altered(_)));
}

#[test]
fn what_is_written_after_a_rotation_is_never_stored_under_the_keys_that_a_turn_began_with() {
    let objects = Objects::new();
    let (mut node, thief) = (Node::new(&objects, 0), Node::new(&objects, 0).backup_store);
    // The rotation and these rows come while a turn that has the old keys waits for the object store.
    node.read(3);
    node.advance().unwrap();
    node.rotate();
    node.back_up();
    assert_eq!(node.restorable(), Some(3));
    block_on(thief.for_each_object(|plaintext| assert!(plaintext.is_err()))).unwrap();
}

#[test]
fn space_and_the_number_of_objects_do_not_grow_with_age() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    let mut most_in = |backups| {
        let sizes = (0..backups).map(|_| {
            node.work(1);
            (stored_bytes(&objects), objects.all().len())
        });
        sizes.fold((0, 0), |most, size| (size.0.max(most.0), size.1.max(most.1)))
    };
    let (young, old) = (most_in(500), most_in(5000));
    assert!(old.0 < young.0 * 3 / 2 && old.1 < young.1 * 3 / 2, "{young:?}, then {old:?}");
}

#[test]
fn a_bulk_write_is_stored_in_parts_and_restored_whole_or_not_at_all() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(1);
    let mut bulk: store::Changes =
        (0..100_000u32).map(|serial| (serial.to_be_bytes().to_vec(), None)).collect();
    harbourline_backup::record(&mut bulk, Timestamp(4));
    node.store.write(&bulk).unwrap();
    let mut parts = 0;
    while node.advance().unwrap() == Advanced::Partly {
        assert_eq!(node.restorable(), Some(3));
        parts += 1;
    }
    assert!(parts > 3 && objects.all().iter().all(|object| object.size < 70_000));
}

#[test]
fn any_one_damaged_object_is_reported_and_never_restored_wrong() {
    let harms: [fn(&Objects, &Path, &Path); 4] = [
        |objects, path, _| objects.remove(path),
        |objects, path, _| objects.write(path, objects.read(path)[1..].to_vec()),
        |objects, path, other| objects.write(path, objects.read(other)),
        |objects, path, _| {
            let mut bytes = objects.read(path);
            bytes[9] ^= 1;
            objects.write(path, bytes);
        },
    ];
    for (kind, harm) in harms.into_iter().enumerate() {
        // Each part, and the newest catalog. If that is removed, nothing shows that it was ever there.
        for victim in (0..12).step_by(2).chain((kind > 0).then_some(11)) {
            let objects = Objects::new();
            let mut node = Node::new(&objects, 0);
            let added = Vec::from_iter((0..6).flat_map(|_| work_once(&objects, &mut node)));
            assert_eq!(added.len(), 12);
            harm(&objects, &added[victim], &added[(victim + 2) % 12]);

            let restored = node.restore(0).unwrap();
            assert_eq!(restored.backup.map_or(0, |(_, offset)| offset.0), victim as u64 / 2 * 3);
            assert_eq!(restored.damage.len(), 1);
            assert!(node.restore(18).unwrap().backup.is_none());
        }
    }
}

#[test]
fn a_renamed_object_does_not_pass_for_a_later_backup() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(2);
    let newest = objects.ending_in("backup")[1].clone();
    let later = newest.as_ref().replace("00000000000000000006-", "00000000000000000009-");
    objects.write(&later.into(), objects.read(&newest));
    objects.remove(&newest);
    assert_eq!(node.restorable(), Some(3));
}

#[test]
fn a_running_node_finds_damage_and_mends_it() {
    for (victim, is_removed) in (0..11).flat_map(|victim| [(victim, false), (victim, true)]) {
        let objects = Objects::new();
        let mut node = Node::new(&objects, 0);
        node.work(10);
        // The ten parts, and the catalog that names them all.
        let newest = objects.ending_in("backup").pop();
        let path = &objects.ending_in("part").get(victim).cloned().or(newest).unwrap();
        if is_removed {
            objects.remove(path)
        } else {
            objects.write(path, vec![0; 40])
        }
        let found: Vec<_> = (0..10).flat_map(|_| node.back_up()).collect();
        assert_eq!(found.len(), 1);
        assert_eq!(node.restorable(), Some(30));
    }
}

#[test]
fn a_catalog_that_has_lost_all_its_bytes_is_replaced() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(3);
    objects.write(&objects.ending_in("backup")[2], Vec::new());
    assert!(matches!(node.back_up()[..], [Damage::Altered(_)]));
    assert_eq!(node.restorable(), Some(9));
}

/// Its backup has far more parts than the scrub reads in a few turns, and is returned with them.
fn node_with_history(objects: &Arc<Objects>) -> (Node, Vec<Path>) {
    let mut node = Node::new(objects, 0);
    let key = |row: u32| [&[OWN_ROWS][..], b"history\0", &row.to_be_bytes()].concat();
    node.store.write(&(0..100).map(|row| (key(row), Some(vec![7; 8 << 10]))).collect()).unwrap();
    node.work(1);
    let history = objects.all().into_iter().filter(|it| it.size > 8 << 10);
    (node, history.map(|it| it.location).collect())
}

#[test]
fn a_missing_part_is_noticed_within_eight_backups_though_the_scrub_takes_longer() {
    for victim in (0..100).step_by(20) {
        let objects = Objects::new();
        let (mut node, parts) = node_with_history(&objects);
        objects.remove(&parts[victim]);
        for _ in 0..9 {
            node.read(3);
            node.back_up();
        }
        assert_eq!(node.restorable(), Some(30));
    }
}

/// Bug 9404. A round of the first parts takes about 55 backups, and most of one has passed.
#[test]
fn an_altered_part_is_found_although_each_backup_adds_more_than_the_scrub_reads() {
    let is_found = |added: u32| {
        let objects = Objects::new();
        let (mut node, parts) = node_with_history(&objects);
        node.work(45);
        objects.write(&parts[0], vec![0; objects.read(&parts[0]).len()]);
        (0..150).any(|backup| {
            let key = |row: u32| [&[OWN_ROWS][..], b"later\0", &row.to_be_bytes()].concat();
            let rows = (0..added).map(|it| (key(backup * added + it), Some(vec![7; 8 << 10])));
            node.store.write(&rows.collect()).unwrap();
            node.read(3);
            !node.back_up().is_empty()
        })
    };
    assert!(is_found(0));
    assert!(is_found(4));
}

#[test]
fn once_a_part_is_found_missing_nothing_is_promised_while_others_are() {
    let objects = Objects::new();
    let (mut node, parts) = node_with_history(&objects);
    parts.iter().step_by(4).for_each(|part| objects.remove(part));
    while node.back_up().is_empty() {}
    assert_eq!(node.restorable(), Some(3));
}

#[test]
fn a_part_that_is_cut_short_during_a_restore_is_damage_and_not_an_absent_object_store() {
    for kept_bytes in [0, 100] {
        let objects = Objects::new();
        let (mut node, parts) = node_with_history(&objects);
        node.restore_lazily();
        objects.write(&parts[0], objects.read(&parts[0])[..kept_bytes].to_vec());
        let error = node.store.snapshot().scan(vec![]..vec![u8::MAX; 2]).find_map(Result::err);
        assert!(matches!(error, Some(StoreError::Damaged(_))), "{error:?}");
    }
}

#[test]
fn an_old_disk_gives_up_no_sound_backup_for_its_own_damaged_one() {
    back_up_from_an_old_disk(|_| {});
}

/// The check that goes round the backup then never gets as far as the damage.
#[test]
fn an_old_disk_that_keeps_restarting_gives_up_no_sound_backup_either() {
    back_up_from_an_old_disk(|node| node.restart_on(node.copy_of_disk()));
}

fn back_up_from_an_old_disk(after_each_backup: fn(&mut Node)) {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(6);
    let part = work_once(&objects, &mut node).remove(0);
    let (old_disk, mut rotten) = (node.copy_of_disk(), objects.read(&part));
    rotten[9] ^= 1;
    // The later backups do without that part, once its run has been merged and stored.
    node.work(70);
    objects.write(&part, rotten);
    node.restart_on(old_disk);
    for _ in 0..10 {
        node.read(30);
        node.back_up();
        assert!(node.restorable() >= Some(231.max(position(&node.store))));
        after_each_backup(&mut node);
    }
}

#[test]
fn an_unreachable_store_is_never_taken_for_no_backup() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(5);
    for calls in 0..=5 {
        objects.go_away_after(calls);
        assert!(matches!(node.restore(0), Err(BackupError::Objects(_))));
    }
}

#[test]
fn a_backup_of_another_version_is_never_passed_over_written_beside_or_deleted() {
    let (offset, hash) = (format!("{:020}", 7), "a".repeat(40));
    let old = format!("replica-1/{offset}-{hash}.v3.backup");
    for (name, version) in [(old.as_str(), 3), ("replica-0/any-later-form.v999.part", 999)] {
        let (objects, path) = (Objects::new(), format!("member-7/{name}").into());
        let mut node = Node::new(&objects, 0);
        let is_named = |error| matches!(error, Some(BackupError::Version(it)) if it.found.unwrap().0 == version);
        objects.write(&path, vec![1]);
        node.read(3);
        assert!(is_named(node.restore(0).err()) && is_named(node.advance().err()));
        assert_eq!(objects.all().len(), 1);

        objects.remove(&path);
        node.work(1);
        assert_eq!(node.restorable(), Some(6));
    }
}

#[test]
fn the_disk_stays_bounded_while_the_object_store_is_away_and_backups_then_carry_on() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(5);
    objects.go_away_after(0);
    for _ in 0..1000 {
        node.read(3);
        assert!(node.advance().is_err());
        assert!(store::Disk::list(&*node.disk).unwrap().values().sum::<u64>() < 160 << 10);
    }
    objects.come_back();
    assert_eq!(node.restorable(), Some(15));
    assert_eq!(node.back_up(), []);
    assert_eq!(node.restorable(), Some(3015));
}

#[test]
fn history_is_sent_once_though_its_runs_are_merged_and_its_node_restarts_or_is_restored() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    for round in 1..=80u32 {
        let key = |row: u32| [&b"history\0"[..], &round.to_be_bytes(), &row.to_be_bytes()].concat();
        let mut changes =
            store::Changes::from_iter((0..8).map(|row| (key(row), Some(vec![7; 50_000]))));
        harbourline_backup::record(&mut changes, Timestamp(round.into()));
        node.store.write(&changes).unwrap();
        while node.advance().unwrap() == Advanced::Partly {}
        while node.store.maintain().unwrap() {}
        match round % 20 {
            5 => node.restart_on(node.copy_of_disk()),
            15 => node.restore_lazily(),
            _ => {}
        }
    }
    assert!(objects.put_bytes.load(Relaxed) < 80 * 8 * 50_000 * 11 / 10);
}

#[test]
fn a_store_is_used_before_it_is_whole_says_what_it_cannot_reach_and_promises_nothing_until_then() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(20);
    node.restore_lazily();
    node.read(5);
    assert_is_sound(&node.store);

    objects.go_away_after(0);
    let rows = node.store.snapshot().scan(vec![]..vec![u8::MAX]).collect::<Result<Vec<_>, _>>();
    assert!(matches!(rows, Err(StoreError::NotRestored(_))));
    assert!(matches!(node.advance(), Err(BackupError::Objects(_))));
    objects.come_back();
    while !node.store.is_whole() {
        assert_eq!(node.advance().unwrap(), Advanced::Partly);
        node.restart_on(node.copy_of_disk());
    }
    node.work(1);
    objects.go_away_after(0);
    assert_is_sound(&node.store);
}

#[test]
fn a_part_that_proves_damaged_after_the_store_is_in_use_is_never_read_and_condemns_the_store() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(3);
    let part = work_once(&objects, &mut node).remove(0);
    node.work(2);
    let mut bytes = objects.read(&part);
    bytes[9] ^= 1;
    objects.write(&part, bytes);
    node.restore_lazily();
    let rows = node.store.snapshot().scan(vec![]..vec![u8::MAX]).collect::<Result<Vec<_>, _>>();
    assert!(matches!(rows, Err(StoreError::Damaged(why)) if why.contains(part.as_ref())));
    assert!(matches!(node.advance(), Err(BackupError::Store(StoreError::Damaged(_)))));
    assert_eq!(node.restorable(), Some(9));
}

#[test]
fn a_replica_restores_from_its_twin_and_then_depends_on_it_no_more() {
    let objects = Objects::new();
    let (mut ahead, mut behind) = (Node::new(&objects, 0), Node::new(&objects, 1));
    behind.work(2);
    ahead.work(200);
    let (disk, _) = behind.restore(600).unwrap().backup.unwrap();
    behind.restart_on(disk);
    let twins = || objects.all().into_iter().filter(|it| it.location.as_ref().contains("ca-0"));
    let before: Vec<_> = twins().collect();
    behind.work(200);
    assert!(twins().eq(before));
    twins().for_each(|object| objects.remove(&object.location));
    assert_eq!(behind.restorable(), Some(1200));
}

/// Two replicas, cutting the log into different writes, with every fault but damage.
#[test]
fn what_was_once_promised_can_always_be_restored() {
    for seed in 0..200 {
        let (mut rng, objects) = (ChaCha8Rng::seed_from_u64(seed), Objects::new());
        let replicas = rng.random_range(1..=2);
        let mut nodes: Vec<_> = (0..replicas)
            .map(|replica| (Node::new(&objects, replica), vec![(Arc::default(), 0)]))
            .collect();
        let mut promised = 0;
        let copy = |(disk, age): &(Arc<MemoryDisk>, usize)| disk.after_crash(*age, |_| 0).into();
        for _ in 0..400 {
            let (node, past) = &mut nodes[usize::from(rng.random_range(0..replicas))];
            match rng.random_range(0..100) {
                0..35 => node.read(rng.random_range(1..40)),
                35..92 => {
                    if rng.random_bool(0.2) {
                        objects.go_away_after(rng.random_range(0..6));
                    }
                    if let Ok(Advanced::BackedUp(through)) = node.advance() {
                        promised = promised.max(through.0);
                    }
                    objects.come_back();
                }
                // A loss of power takes the last few writes, and an old disk any number.
                92..96 => {
                    let earlier = past.iter().take(past.len().max(4) - 3).next_back().unwrap();
                    node.restart_on(copy(earlier));
                }
                96..98 => node.restart_on(copy(past.choose(&mut rng).unwrap())),
                _ => {
                    let restored = node.restore(0).unwrap().backup;
                    node.restart_on(restored.map(|(disk, _)| disk).unwrap_or_default());
                }
            }
            past.push((node.disk.clone(), node.disk.age()));
            if rng.random_bool(0.1) {
                assert!(node.restorable().unwrap_or(0) >= promised, "seed {seed}");
            }
        }
        for (node, _) in &mut nodes {
            node.read(1);
            node.back_up();
            assert!(node.restorable() >= Some(promised.max(position(&node.store))), "seed {seed}");
        }
    }
}

#[test]
fn a_backup_from_before_a_rotation_is_restored_only_if_the_new_keys_have_vouched_for_it() {
    let objects = Objects::new();
    let (mut node, mut thief) = (Node::new(&objects, 0), Node::new(&objects, 1));
    node.work(1);
    // The thief has the old seed, and keys of its own making.
    thief.prepare_to_rotate(2);
    thief.read(5000);
    thief.back_up();
    let mut replacement = Node::new(&objects, 0);
    replacement.rotate();
    assert_eq!(replacement.restore(0).unwrap().damage, [Damage::Unvouched]);

    node.prepare_to_rotate(1);
    node.back_up();
    assert_eq!(replacement.restorable(), Some(3));
    node.work(600);
    assert_eq!(replacement.restorable(), Some(1803));
    let vouchers = objects.all().into_iter().filter(|it| it.location.as_ref().contains("vouchers"));
    assert!(vouchers.count() < 300);
}

#[test]
fn a_backup_under_keys_of_an_abandoned_history_does_not_stop_the_tidying() {
    let objects = Objects::new();
    let (mut lost, mut resumed) = (Node::new(&objects, 0), Node::new(&objects, 0));
    lost.work(1);
    resumed.restore_lazily();
    lost.rotate();
    lost.work(1);
    let abandoned = objects.ending_in("backup").pop().unwrap();
    let range = Abandoned::between(Timestamp(3), Timestamp(9));
    resumed.backup_store = resumed.backup_store.without(&[range]);
    resumed.read(6);
    resumed.work(600);
    let catalogs = objects.ending_in("backup");
    assert!(catalogs.len() < 300 && !catalogs.contains(&abandoned));
    assert_eq!(resumed.restorable(), Some(1809));
}

#[test]
fn a_backup_that_a_twin_replaces_just_as_it_is_restored_is_no_damage() {
    let objects = Objects::new();
    let (mut twin, node) = (Node::new(&objects, 0), Node::new(&objects, 1));
    twin.work(1);
    let (first, mut backups) = (objects.ending_in("part").remove(0), 400);
    let empty_disk = || {
        // The twin has an executor of its own.
        std::thread::scope(|threads| _ = threads.spawn(|| twin.work(std::mem::take(&mut backups))));
        Ok(MemoryDisk::default())
    };
    let restoring =
        harbourline_backup::restore(&node.backup_store, Timestamp::ZERO, node::LIMITS, empty_disk);
    let restored = block_on(restoring).unwrap();
    assert!(!objects.ending_in("part").contains(&first));
    assert_eq!((restored.backup.unwrap().1, restored.damage), (Timestamp(1203), Vec::new()));
}

/// Bug 398. The rotation is made again on the resumed log, which has none of the backups under its keys.
#[test]
fn a_backup_from_before_an_abandoned_rotation_is_restored_under_its_keys_and_no_forgery_is() {
    let objects = Objects::new();
    let (mut lost, mut thief) = (Node::new(&objects, 0), Node::new(&objects, 0));
    lost.work(2);
    thief.read(7);
    thief.back_up();
    lost.read(3);
    lost.back_up();
    lost.rotate();
    lost.work(1);
    let mut resumed = Node::new(&objects, 0);
    resumed.rotate();
    let range = Abandoned::between(Timestamp(8), Timestamp(100));
    resumed.backup_store = resumed.backup_store.without(&[range]);
    assert_eq!(resumed.restorable(), Some(6));
}

/// Bug 284. The replica reads the rotation, or else `new-keys` has read its disk.
#[test]
fn so_is_one_from_before_a_restart_within_the_abandoned_history() {
    for reads_the_rotation in [true, false] {
        let objects = Objects::new();
        let (mut lost, mut thief) = (Node::new(&objects, 0), Node::new(&objects, 0));
        lost.work(2);
        thief.read(7);
        thief.back_up();
        for _ in 0..2 {
            lost.work(1);
            lost.restart_on(lost.copy_of_disk());
        }
        let mut resumed = Node::new(&objects, 0);
        if reads_the_rotation {
            lost.rotate();
            lost.work(1);
        } else {
            let vouchers =
                harbourline_backup::voucher_for_last_backup(&lost.store.label(), &node::keys(1));
            resumed.backup_store = resumed.backup_store.with_vouchers(&vouchers.unwrap());
        }
        resumed.rotate();
        let range = Abandoned::between(Timestamp(8), Timestamp(100));
        resumed.backup_store = resumed.backup_store.without(&[range]);
        assert_eq!(resumed.restorable(), Some(6), "{reads_the_rotation}");
    }
}

/// Bug 465. The node restores the forgery while the stolen keys still count, and makes no backup under those.
#[test]
fn a_forgery_that_a_node_was_only_restored_from_gets_no_voucher_after_a_rotation() {
    let objects = Objects::new();
    let (mut node, mut thief) = (Node::new(&objects, 0), Node::new(&objects, 0));
    node.work(2);
    thief.read(7);
    thief.back_up();
    node.restore_lazily();
    node.rotate();
    node.work(1);
    let mut resumed = Node::new(&objects, 0);
    resumed.rotate();
    let range = Abandoned::between(Timestamp(8), Timestamp(100));
    resumed.backup_store = resumed.backup_store.without(&[range]);
    assert_eq!(resumed.restorable(), None);
}

#[test]
fn a_forgery_that_a_node_was_only_restored_from_gets_no_voucher_from_its_next_keys() {
    let objects = Objects::new();
    let (mut node, mut thief) = (Node::new(&objects, 0), Node::new(&objects, 0));
    node.work(2);
    thief.read(7);
    thief.back_up();
    node.lose_its_disk_but_not_its_record();
    node.prepare_to_rotate(1);
    node.back_up();
    let mut wiped = Node::new(&objects, 0);
    wiped.rotate();
    assert_eq!(wiped.restorable(), None);
}

/// Bug 376.
#[test]
fn a_backup_that_a_node_was_restored_from_gets_a_voucher_if_its_record_names_that() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(2);
    node.lose_its_disk_but_not_its_record();
    node.prepare_to_rotate(1);
    node.back_up();
    let mut wiped = Node::new(&objects, 0);
    wiped.rotate();
    assert_eq!(wiped.restorable(), Some(6));
}

/// Bug 376. The vouchers come from the running node, or else from `new-keys`.
#[test]
fn a_node_without_a_record_vouches_for_the_backup_that_it_has_restored_and_for_no_later_forgery() {
    for is_running in [true, false] {
        let objects = Objects::new();
        let (mut node, mut thief) = (Node::new(&objects, 0), Node::new(&objects, 0));
        node.work(2);
        node.backup_store = node.backup_store.without_record();
        node.restore_lazily();
        let vouchers = |node: &Node| {
            harbourline_backup::voucher_for_last_backup(&node.store.label(), &node::keys(1))
        };
        node.back_up();
        thief.read(7);
        thief.back_up();

        let (mut wiped, stored) = (Node::new(&objects, 0), objects.put_bytes.load(Relaxed));
        match is_running {
            true => node.prepare_to_rotate(1),
            false => {
                wiped.backup_store = wiped.backup_store.with_vouchers(&vouchers(&node).unwrap())
            }
        }
        node.back_up();
        assert_eq!(objects.put_bytes.load(Relaxed), stored);
        wiped.rotate();
        assert_eq!(wiped.restorable(), Some(6), "{is_running}");
    }
}

/// Bug 763. The node is stopped before it has fetched the rest. No record would name its twin's backup.
#[test]
fn a_node_without_a_record_outlives_a_rotation_that_comes_before_its_restore_has_ended() {
    for is_its_twins in [false, true] {
        let objects = Objects::new();
        Node::new(&objects, is_its_twins.into()).work(2);
        let (mut node, mut thief) = (Node::new(&objects, 0), Node::new(&objects, 0));
        if !is_its_twins {
            node.backup_store = node.backup_store.without_record();
        }
        node.restore_lazily();
        assert_eq!(position(&node.store), 6);
        thief.read(7);
        thief.back_up();
        let vouchers =
            harbourline_backup::voucher_for_last_backup(&node.store.label(), &node::keys(1));

        let mut wiped = Node::new(&objects, 0);
        wiped.backup_store = wiped.backup_store.with_vouchers(&vouchers.unwrap_or_default());
        wiped.rotate();
        assert_eq!(wiped.restorable(), Some(6), "{is_its_twins}");
    }
}

/// Bug 627. The sequencer has named a range that has every backup, and the log has been pruned up to 5.
#[test]
fn the_last_resort_is_the_earliest_sound_backup_that_reaches_the_log_and_is_not_ruled_out() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(5);
    let range = |after, before| Abandoned::between(Timestamp(after), Timestamp(before));
    let mut abandoned = harbourline_backup::AbandonedHistories::default();
    abandoned.add(range(1, 16));
    node.backup_store = node.backup_store.without(abandoned.ranges());
    assert_eq!(node.restorable(), None);

    let last_resort = |certain: &[Abandoned]| {
        let (backup_store, empty) =
            (node.backup_store.clone().without(certain), || Ok(MemoryDisk::default()));
        let found =
            harbourline_backup::restore_earliest(&backup_store, Timestamp(5), node::LIMITS, empty);
        block_on(found).unwrap().backup.map(|(_, offset)| offset.0)
    };
    assert_eq!(last_resort(abandoned.certain()), Some(6));
    abandoned.rule_out(range(5, 7));
    objects.write(&objects.ending_in("backup")[2], vec![0; 40]);
    assert_eq!(last_resort(abandoned.certain()), Some(12));
    abandoned.rule_out(range(11, 16));
    assert_eq!(last_resort(abandoned.certain()), None);
}

/// Bug 761. The replica reads the rotation, or else `new-keys` has read its disk.
#[test]
fn a_damaged_catalog_and_a_restart_cost_no_earlier_backup_its_voucher() {
    for (reads_the_rotation, is_found_at_a_start) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let objects = Objects::new();
        let (mut lost, mut thief) = (Node::new(&objects, 0), Node::new(&objects, 0));
        lost.work(3);
        objects.write(&objects.ending_in("backup")[2], vec![0; 40]);
        thief.read(7);
        thief.back_up();
        if is_found_at_a_start {
            lost.restart_on(lost.copy_of_disk());
        }
        assert!(matches!(lost.advance().unwrap(), Advanced::Found(_)));
        lost.restart_on(lost.copy_of_disk());

        let mut resumed = Node::new(&objects, 0);
        if reads_the_rotation {
            lost.rotate();
            lost.work(1);
        } else {
            let vouchers =
                harbourline_backup::voucher_for_last_backup(&lost.store.label(), &node::keys(1));
            resumed.backup_store =
                resumed.backup_store.with_vouchers(&vouchers.unwrap_or_default());
        }
        resumed.rotate();
        let range = Abandoned::between(Timestamp(8), Timestamp(100));
        resumed.backup_store = resumed.backup_store.without(&[range]);
        assert_eq!(resumed.restorable(), Some(6), "{reads_the_rotation}, {is_found_at_a_start}");
    }
}

/// A replica loses its disk, is restored and gets new keys. The log is then resumed from before the backup that it
/// restored, and just after a forgery. Returns what the member can restore under the new keys.
fn after_a_restore_a_rotation_and_a_resumption(
    objects: &Arc<Objects>,
    mut restored: Node,
    reads_the_rotation: bool,
) -> Option<u64> {
    let mut thief = Node::new(objects, 0);
    thief.read(7);
    thief.back_up();
    let mut resumed = Node::new(objects, 0);
    if reads_the_rotation {
        restored.rotate();
        restored.work(1);
    } else {
        let label = restored.store.label();
        let vouchers = harbourline_backup::voucher_for_last_backup(&label, &node::keys(1));
        resumed.backup_store = resumed.backup_store.with_vouchers(&vouchers.unwrap_or_default());
    }
    resumed.rotate();
    resumed.backup_store =
        resumed.backup_store.without(&[Abandoned::between(Timestamp(8), Timestamp(100))]);
    resumed.restorable()
}

#[test]
fn new_keys_vouch_for_the_backups_from_before_the_one_that_a_replica_was_restored_from() {
    for way in ["by its record", "without a record", "twice", "from its twin", "past a damaged one"]
    {
        for reads_the_rotation in [true, false] {
            let objects = Objects::new();
            let mut node = Node::new(&objects, u8::from(way == "from its twin"));
            node.work(4);
            match way {
                "from its twin" | "without a record" => {
                    node = Node::new(&objects, 0);
                    node.backup_store = node.backup_store.without_record();
                    node.restore_lazily();
                }
                "past a damaged one" => {
                    objects.remove(&work_once(&objects, &mut node)[0]);
                    node.lose_its_disk_but_not_its_record();
                }
                _ => node.lose_its_disk_but_not_its_record(),
            }
            assert_eq!(position(&node.store), 12);
            if way == "twice" {
                node.work(1);
                node.lose_its_disk_but_not_its_record();
            }
            let found =
                after_a_restore_a_rotation_and_a_resumption(&objects, node, reads_the_rotation);
            assert_eq!(found, Some(6), "{way}, {reads_the_rotation}");
        }
    }
}

#[test]
fn a_replica_that_restores_its_twins_backup_still_vouches_for_those_that_its_record_leads_to() {
    let objects = Objects::new();
    let (mut node, mut twin) = (Node::new(&objects, 0), Node::new(&objects, 1));
    node.work(3);
    twin.read(12);
    twin.back_up();
    node.lose_its_disk_but_not_its_record();
    assert_eq!(after_a_restore_a_rotation_and_a_resumption(&objects, node, true), Some(6));
}

/// It cannot tell its earlier backups from the thief's. Its node then rewinds its store, as the script 942 shows.
#[test]
fn one_that_has_no_record_vouches_for_none_from_before_its_twins() {
    let objects = Objects::new();
    let (mut node, mut twin) = (Node::new(&objects, 0), Node::new(&objects, 1));
    node.work(3);
    twin.read(12);
    twin.back_up();
    node = Node::new(&objects, 0);
    node.backup_store = node.backup_store.without_record();
    node.restore_lazily();
    assert_eq!(position(&node.store), 12);
    let found = after_a_restore_a_rotation_and_a_resumption(&objects, node, true);
    assert_eq!(found, None);
}

#[test]
fn a_forgery_that_is_restored_but_not_adopted_earns_no_voucher_for_those_that_it_names() {
    let objects = Objects::new();
    let (mut node, mut thief) = (Node::new(&objects, 0), Node::new(&objects, 0));
    node.work(1);
    thief.work(4);
    node.lose_its_disk_but_not_its_record();
    assert_eq!(after_a_restore_a_rotation_and_a_resumption(&objects, node, true), None);
}

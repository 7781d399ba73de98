//! Each upload has a name of its own, and the parts of format 4, which have none, go on being used.

use std::collections::BTreeSet;

use base::version::Protocol;

use super::*;

#[test]
fn no_name_is_written_again_once_it_has_been_deleted_whatever_happens_to_the_disk_or_the_parts() {
    let (mut rng, objects) = (ChaCha8Rng::seed_from_u64(1), Objects::new());
    let mut node = Node::new(&objects, 0);
    node.work(3);
    let old = node.disk.age();
    let first_disk = node.disk.clone();
    let (mut present, mut gone) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..3000 {
        let part = objects.ending_in("part").choose(&mut rng).unwrap().clone();
        match rng.random_range(0..200) {
            0 => {
                let reached = position(&node.store);
                node.restart_on(first_disk.after_crash(old, |_| 2).into());
                node.read(reached + 1 - position(&node.store));
            }
            1..4 => node.restart_on(node.copy_of_disk()),
            4..8 => objects.write(&part, vec![0; objects.read(&part).len()]),
            8..80 => node.read(3),
            _ => {}
        }
        node.advance().unwrap();
        let listed = BTreeSet::from_iter(objects.all().into_iter().map(|it| it.location));
        assert_eq!(listed.intersection(&gone).next(), None);
        gone.extend(present.difference(&listed).cloned());
        present = listed;
    }
    assert!(gone.len() > 500);
}

#[test]
fn a_part_that_no_catalog_names_is_not_used_since_its_deletion_may_be_under_way() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    node.work(1);
    let named = objects.ending_in("part");
    node.read(3);
    while objects.ending_in("part") == named {
        assert_eq!(node.advance().unwrap(), Advanced::Partly);
    }
    let orphan = objects.ending_in("part").into_iter().find(|it| !named.contains(it)).unwrap();
    node.restart_on(node.copy_of_disk());
    node.back_up();
    objects.remove(&orphan);
    assert_eq!(node.restorable(), Some(6));
}

#[test]
fn an_old_disk_stores_nothing_again_that_the_newest_catalog_names() {
    let objects = Objects::new();
    let (mut node, _) = node_with_history(&objects);
    let (old, whole) = (node.copy_of_disk(), objects.put_bytes.load(Relaxed));
    node.work(3);
    node.restart_on(old);
    objects.put_bytes.store(0, Relaxed);
    node.read(30);
    node.back_up();
    assert!(objects.put_bytes.load(Relaxed) < whole / 20);
    assert_eq!(node.restorable(), Some(33));
}

#[test]
fn a_table_that_is_stored_again_mends_the_older_backups_too() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    let part = work_once(&objects, &mut node).remove(0);
    node.work(1);
    objects.write(&part, vec![0; objects.read(&part).len()]);
    assert_eq!(node.back_up(), [Damage::Altered(part.into())]);
    node.backup_store =
        node.backup_store.without(&[Abandoned::between(Timestamp(4), Timestamp::MAX)]);
    assert_eq!(node.restorable(), Some(3));
    node.restore_lazily();
    assert_eq!(position(&node.store), 3);
}

#[test]
fn a_damaged_index_is_never_restored_and_a_running_node_mends_it() {
    let objects = Objects::new();
    let (mut node, _) = node_with_history(&objects);
    // It is the last part to be drawn a name.
    let suffix = |path: &Path| path.as_ref().rsplit_once('-').unwrap().1.to_owned();
    let index = objects.ending_in("part").into_iter().max_by_key(suffix).unwrap();
    objects.write(&index, vec![0; objects.read(&index).len()]);
    assert_eq!(node.restore(0).unwrap().damage, [Damage::Altered(index.into())]);
    assert_eq!((0..60).flat_map(|_| node.back_up()).count(), 1);
    assert_eq!(node.restorable(), Some(3));
}

#[test]
fn a_backup_of_format_4_is_restored_and_its_parts_serve_the_backups_after_an_upgrade() {
    let objects = Objects::new();
    let mut old = Node::new(&objects, 0);
    old.backup_store = old.backup_store.under(Protocol::OLDEST);
    let key = |row: u32| [&[OWN_ROWS][..], b"history\0", &row.to_be_bytes()].concat();
    old.store.write(&(0..40).map(|row| (key(row), Some(vec![7; 8 << 10]))).collect()).unwrap();
    old.work(3);
    let is_plain = |it: &Path| it.filename().unwrap().len() == 40 + ".v4.part".len();
    assert!(objects.ending_in("part").iter().all(is_plain));

    let (mut node, whole) = (Node::new(&objects, 0), objects.put_bytes.swap(0, Relaxed));
    node.restore_lazily();
    assert_eq!(position(&node.store), 9);
    node.work(1);
    assert!(objects.put_bytes.load(Relaxed) < whole / 20);
    assert!(!objects.ending_in("part").iter().all(is_plain));
    assert_eq!(Node::new(&objects, 0).restorable(), Some(12));
}

#[test]
fn a_store_that_has_yet_to_read_the_upgrade_again_does_not_forget_where_its_parts_are() {
    let objects = Objects::new();
    let (mut node, _) = node_with_history(&objects);
    node.backup_store = node.backup_store.under(Protocol::OLDEST);
    node.restart_on(node.copy_of_disk());
    node.work(40);
    assert_eq!(node.restorable(), Some(123));
}

#[test]
fn a_step_of_a_large_backup_stores_several_tables() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    let rows = (0..30).map(|it| (vec![b'x', it], Some(vec![it; 8 << 10])));
    node.store.write(&rows.collect()).unwrap();
    node.read(3);
    let mut steps = 0;
    while node.advance().unwrap() == Advanced::Partly {
        steps += 1;
    }
    let parts = objects.ending_in("part").len();
    assert!(parts >= 20 && steps <= 2 + parts / 4, "{parts} parts in {steps} steps");
}

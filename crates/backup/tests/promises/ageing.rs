//! What a backup and a restore cost must not follow the number of a store's files.

use super::*;

fn key(row: u32) -> Vec<u8> {
    [&[OWN_ROWS][..], b"history\0", &row.to_be_bytes()].concat()
}

fn node_with_parts(objects: &Arc<Objects>, parts: u32) -> Node {
    let mut node = Node::new(objects, 0);
    node.store.write(&(0..parts).map(|row| (key(row), Some(vec![7; 8 << 10]))).collect()).unwrap();
    node.work(1);
    node
}

/// For the median backup, the bytes uploaded and the size of the manifest. Then the objects listed for
/// the mean backup, and for a restore.
fn costs(parts: u32) -> [u64; 4] {
    const BACKUPS: usize = 100;
    let objects = Objects::new();
    let mut node = node_with_parts(&objects, parts);
    node.work(1);
    objects.listed.store(0, Relaxed);
    let costs = (0..BACKUPS).map(|_| {
        objects.put_bytes.store(0, Relaxed);
        node.work(1);
        (objects.put_bytes.load(Relaxed), store::Disk::list(&*node.disk).unwrap()["MANIFEST"])
    });
    let (uploaded, manifests): (Vec<_>, Vec<_>) = costs.unzip();
    let median = |mut all: Vec<u64>| *all.select_nth_unstable(BACKUPS / 2).1;
    let listed = objects.listed.swap(0, Relaxed) / BACKUPS as u64;
    node.restore_lazily();
    assert_is_sound(&node.store);
    [median(uploaded), median(manifests), listed, objects.listed.load(Relaxed)]
}

#[test]
fn a_backup_and_a_restore_cost_no_more_for_ten_times_as_many_files() {
    let (young, old) = (costs(200), costs(2_000));
    assert!(young.iter().zip(old).all(|(young, old)| old < 2 * young), "{young:?}, then {old:?}");
}

#[test]
fn a_part_that_a_restore_did_not_look_for_condemns_the_store_and_the_next_restore_finds_it_missing()
{
    let objects = Objects::new();
    let mut node = node_with_parts(&objects, 300);
    let part = objects.all().into_iter().find(|it| it.size > 8 << 10).unwrap().location;
    objects.remove(&part);
    node.restore_lazily();
    let error = std::iter::repeat_with(|| node.advance()).take(300).find_map(Result::err);
    assert!(matches!(error, Some(BackupError::Store(StoreError::Damaged(_)))), "{error:?}");
    assert_eq!(node.restore(0).unwrap().damage, [Damage::Missing(part.into())]);
}

#[test]
fn a_damaged_list_of_files_is_never_restored_and_a_running_node_mends_it() {
    let objects = Objects::new();
    let mut node = node_with_parts(&objects, 40);
    let mut others = objects.all().into_iter().filter(|it| (1_000..8_000).contains(&it.size));
    let page = others.next().unwrap().location;
    objects.write(&page, vec![0; objects.read(&page).len()]);
    assert_eq!(node.restore(0).unwrap().damage, [Damage::Altered(page.into())]);
    assert_eq!((0..30).flat_map(|_| node.back_up()).count(), 1);
    assert_eq!(node.restorable(), Some(3));
}

#[test]
fn old_backups_of_a_store_that_keeps_replacing_its_files_hold_two_more_copies_at_most() {
    let objects = Objects::new();
    let mut node = Node::new(&objects, 0);
    for generation in 0..20 {
        let first = 20 * generation;
        node.store.discard(&[key(0)..key(first)]).for_each(Result::unwrap);
        let rows = (first..first + 20).map(|row| (key(row), Some(vec![7; 8 << 10])));
        node.store.write(&rows.collect()).unwrap();
        node.work(1);
        assert!(stored_bytes(&objects) < 4 * 20 * (8 << 10), "in generation {generation}");
    }
}

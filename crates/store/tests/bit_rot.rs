//! A merge writes whatever it reads, and that is then backed up. So a read must never give what a disk has altered.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::Path;
use std::sync::Arc;

use harbourline_store::{Changes, Folder, LsmStore, Patrol, Row, Store, StoreError, lsm};

fn rows(range: std::ops::Range<u32>) -> Vec<Row> {
    let value = |n: u32| n.wrapping_mul(0x9e37_79b9).to_be_bytes().repeat(3);
    range.map(|n| (n.to_be_bytes().to_vec(), value(n))).collect()
}

fn open(directory: &Path) -> Result<LsmStore, StoreError> {
    LsmStore::open(Arc::new(Folder::create(directory)?), lsm::Limits::default(), None)
}

fn scan(directory: &Path) -> Result<Vec<Row>, StoreError> {
    open(directory)?.snapshot().scan(vec![]..vec![u8::MAX]).collect()
}

#[test]
fn a_flipped_bit_gives_an_error_and_never_another_row() {
    let sound = tempfile::tempdir().unwrap();
    let write = |range| {
        let store = open(sound.path()).unwrap();
        store
            .write(&Changes::from_iter(rows(range).into_iter().map(|(k, v)| (k, Some(v)))))
            .unwrap();
        store
    };
    write(0..1_000).sync().unwrap();
    write(1_000..1_100).sync().unwrap();
    let files = fs::read_dir(sound.path()).unwrap().map(|it| it.unwrap().path());
    let files = Vec::from_iter(files.map(|it| (fs::read(&it).unwrap(), it)));

    let mut refused = 0;
    for (bytes, victim) in &files {
        for place in (0..bytes.len()).step_by(bytes.len() / 20 + 1) {
            let copy = tempfile::tempdir().unwrap();
            for (bytes, file) in &files {
                let mut bytes = bytes.clone();
                if file == victim {
                    bytes[place] ^= 1;
                }
                fs::write(copy.path().join(file.file_name().unwrap()), bytes).unwrap();
            }
            match scan(copy.path()) {
                Err(StoreError::Damaged(_)) => refused += 1,
                other => panic!("byte {place} of {victim:?}: {:?}", other.map(|it| it.len())),
            }
        }
    }
    assert!(refused >= 30, "{refused} refused");
}

#[test]
fn a_patrol_reaches_every_table_in_small_steps_and_ends_while_more_are_written() {
    let folder = tempfile::tempdir().unwrap();
    let limits = lsm::Limits { table_bytes: 8 << 10, ..lsm::Limits::default() };
    let disk = Arc::new(Folder::create(folder.path()).unwrap());
    let store = LsmStore::open(disk, limits, None).unwrap();
    let write = |range| {
        let changes = Changes::from_iter(rows(range).into_iter().map(|(k, v)| (k, Some(v))));
        store.write(&changes).unwrap();
        store.sync().unwrap();
    };
    write(0..5_000);
    let files = fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().path());
    let tables = Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "table")));
    assert!(tables.len() > 5, "{tables:?}");

    for table in &tables {
        let sound = fs::read(table).unwrap();
        let mut altered = sound.clone();
        altered[sound.len() / 3] ^= 1;
        fs::write(table, altered).unwrap();
        let mut patrol = Patrol::of(&store);
        let end =
            std::iter::repeat_with(|| patrol.step(&store)).find(|it| !matches!(it, Ok(false)));
        assert!(matches!(end, Some(Err(StoreError::Damaged(_)))), "{table:?}: {end:?}");
        fs::write(table, sound).unwrap();
    }

    let (mut patrol, mut steps) = (Patrol::of(&store), 1);
    while !patrol.step(&store).unwrap() {
        write(0..5_000);
        steps += 1;
        assert!(steps <= tables.len());
    }
    assert!(steps > 2, "{steps} steps");
}

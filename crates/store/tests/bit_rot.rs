//! A full backup copies whatever a scan gives, so a scan must never give what a disk has altered.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::Path;

use harbourline_store::{Changes, RocksStore, Row, Store, StoreError};

fn rows(range: std::ops::Range<u32>) -> Vec<Row> {
    let value = |n: u32| n.wrapping_mul(0x9e37_79b9).to_be_bytes().repeat(3);
    range.map(|n| (n.to_be_bytes().to_vec(), value(n))).collect()
}

fn scan(directory: &Path) -> Result<Vec<Row>, StoreError> {
    RocksStore::open(directory)?.snapshot().scan(vec![]..vec![u8::MAX]).collect()
}

#[test]
fn a_flipped_bit_gives_an_error_or_an_earlier_state_and_never_another_row() {
    let sound = tempfile::tempdir().unwrap();
    let write = |range| {
        let store = RocksStore::open(sound.path()).unwrap();
        store
            .write(&Changes::from_iter(rows(range).into_iter().map(|(k, v)| (k, Some(v)))))
            .unwrap();
        store
    };
    // The first rows end up in a table, and the rest stay in the write-ahead file.
    write(0..1_000).close_durably().unwrap();
    write(1_000..1_100).sync().unwrap();
    let files = fs::read_dir(sound.path()).unwrap().map(|it| it.unwrap().path());
    let files = Vec::from_iter(files.map(|it| (fs::read(&it).unwrap(), it)));

    let (mut refused, mut set_back) = (0, 0);
    for (bytes, victim) in &files {
        if !victim.extension().is_some_and(|it| it == "sst" || it == "log") {
            continue;
        }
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
                Ok(found) if found == rows(0..1_100) => {}
                Ok(found) if found == rows(0..1_000) => set_back += 1,
                Err(StoreError::Damaged(_)) => refused += 1,
                other => panic!("byte {place} of {victim:?}: {:?}", other.map(|it| it.len())),
            }
        }
    }
    assert!(refused >= 10 && set_back + refused >= 30, "{refused} refused, {set_back} set back");
}

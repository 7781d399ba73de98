//! That the real disk asks the kernel to sync. No test on one machine loses the kernel's cache, and
//! the simulator has a disk of its own, so nothing else would notice if it did not.
//!
//! The kernel is the witness: it lets `/dev/null` be opened and written, and `/proc` be opened and
//! listed, but refuses to sync either. Only a call that reaches it can come back with that refusal.

#![cfg(target_os = "linux")]

use std::io::ErrorKind;
use std::path::Path;

use harbourline_sequencer::{Directory, Disk};

#[test]
fn syncing_a_file_asks_the_kernel_about_that_file_and_reports_its_answer() {
    let folder = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("/dev/null", folder.path().join("unsyncable")).unwrap();
    let mut disk = Directory::new(folder.path());
    disk.append("unsyncable", b"entry").unwrap();
    disk.append("ordinary", b"entry").unwrap();

    assert_eq!(disk.sync("unsyncable").map_err(|error| error.kind()), Err(ErrorKind::InvalidInput));
    disk.sync("ordinary").unwrap();
    disk.write_at("unsyncable", 0, b"entry").unwrap();
    assert_eq!(disk.sync("unsyncable").map_err(|error| error.kind()), Err(ErrorKind::InvalidInput));
}

/// The build's own folder is on a real disk, which has sectors, where the temporary one may not be.
#[test]
fn writes_of_any_length_at_any_offset_keep_all_that_comes_before_them() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (mut disk, mut wanted) = (Directory::new(folder.path()), Vec::new());
    disk.append("log", &[255; 20_000]).unwrap();
    for (number, length) in (1..).zip([1, 511, 512, 700, 4096, 3, 9000, 100, 30_000, 5]) {
        match number % 4 {
            0 => disk = Directory::new(folder.path()),
            2 => wanted.truncate(wanted.len().saturating_sub(8)),
            3 => {
                wanted.truncate(wanted.len() - 2);
                disk.truncate("log", wanted.len() as u64).unwrap();
            }
            _ => {}
        }
        disk.write_at("log", wanted.len() as u64, &vec![number; length]).unwrap();
        wanted.resize(wanted.len() + length, number);
        assert!(disk.read("log").unwrap().starts_with(&wanted), "write {number}");
    }
}

#[test]
fn syncing_the_directory_asks_the_kernel_and_reports_its_answer() {
    let mut disk = Directory::new(Path::new("/proc"));
    disk.list().unwrap();

    assert_eq!(disk.sync_directory().map_err(|error| error.kind()), Err(ErrorKind::InvalidInput));
}

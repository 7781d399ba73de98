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
}

#[test]
fn syncing_the_directory_asks_the_kernel_and_reports_its_answer() {
    let mut disk = Directory::new(Path::new("/proc"));
    disk.list().unwrap();

    assert_eq!(disk.sync_directory().map_err(|error| error.kind()), Err(ErrorKind::InvalidInput));
}

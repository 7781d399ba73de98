//! What one write of the log costs, in bytes and in time, for each way of making it.
//!
//! `cargo run --release -p harbourline-sequencer --example syncs -- FOLDER`
//!
//! A write of about 10 KB falls due every millisecond, as at the peak, and its wait counts from then.
//! Beside some of the runs, an object the size of a segment is stored on the same disk twice a second.

// A measurement may panic as freely as a test.
#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use futures::executor::block_on;
use harbourline_sequencer::{Directory, Disk};
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use shell::{ObjectStoreConfig, Usage};

const WRITES: u32 = 3000;

fn written_bytes() -> u64 {
    Usage::of(std::process::id()).unwrap().written_bytes
}

/// Prints the waits, and returns how many bytes each write sent to the disk beyond its own.
fn write_log(what: &str, folder: &Path, is_direct: bool) -> u64 {
    let (mut disk, mut offset, mut waits) = (Directory::new(folder), 0, Vec::new());
    let (began, before) = (Instant::now(), written_bytes());
    for number in 0..WRITES {
        let due = began + Duration::from_millis(number.into());
        let is_late = due < Instant::now();
        sleep(due.saturating_duration_since(Instant::now()));
        let since = if is_late { due } else { Instant::now() };
        let bytes = vec![1; 2000 + number as usize * 7919 % 16_000];
        match is_direct {
            true => disk.write_at("log", offset, &bytes).unwrap(),
            false => disk.append("log", &bytes).unwrap(),
        }
        disk.sync("log").unwrap();
        offset += bytes.len() as u64;
        waits.push(since.elapsed().as_micros());
    }
    waits.sort_unstable();
    print!(
        "{what:>28}: p50 {:4} µs, p99 {:5} µs",
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100]
    );
    (written_bytes() - before).saturating_sub(offset) / u64::from(WRITES)
}

fn main() {
    let folder = tempfile::tempdir_in(std::env::args().nth(1).unwrap()).unwrap();
    let path = folder.path();
    println!(", {} bytes more", write_log("appended, through the cache", path, false));
    std::fs::remove_file(path.join("log")).unwrap();
    println!(", {} bytes more", write_log("direct, to a new file", path, true));
    println!(", {} bytes more", write_log("direct, to a recycled file", path, true));

    let whole: Arc<dyn ObjectStore> =
        Arc::new(LocalFileSystem::new_with_prefix(path).unwrap().with_fsync(true));
    let paced = ObjectStoreConfig::Directory { path: path.to_owned() }.open().unwrap();
    for (what, store) in [("beside whole puts", whole), ("beside paced puts", paced)] {
        let (is_done, segment) = (AtomicBool::new(false), PutPayload::from(vec![1; 6 << 20]));
        scope(|threads| {
            threads.spawn(|| {
                for number in (0..).take_while(|_| !is_done.load(Relaxed)) {
                    block_on(store.put(&format!("{what} {number}").into(), segment.clone()))
                        .unwrap();
                    sleep(Duration::from_millis(500));
                }
            });
            write_log(what, path, true);
            is_done.store(true, Relaxed);
        });
        println!();
    }
}

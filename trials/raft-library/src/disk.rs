//! The append-only log both candidates use: one thread, one `fdatasync` for all that is waiting.
//! It is never read back, because no replica restarts in this trial.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::mpsc;

use bytes::Bytes;

pub struct Record {
    pub term: u64,
    pub index: u64,
    pub data: Bytes,
}

type Job = (Vec<Record>, Box<dyn FnOnce() + Send>);

#[derive(Clone)]
pub struct Disk(mpsc::Sender<Job>);

impl Disk {
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = BufWriter::with_capacity(128 << 10, File::create(path)?);
        let (sender, jobs) = mpsc::channel();
        std::thread::spawn(move || write_groups(file, &jobs).expect("the log is writable"));
        Ok(Self(sender))
    }

    /// Calls `synced` once these records, and all earlier ones, are durable.
    pub fn append(&self, records: Vec<Record>, synced: impl FnOnce() + Send + 'static) {
        self.0.send((records, Box::new(synced))).expect("the disk thread is alive");
    }
}

fn write_groups(mut file: BufWriter<File>, jobs: &mpsc::Receiver<Job>) -> io::Result<()> {
    while let Ok(first) = jobs.recv() {
        let group: Vec<Job> = std::iter::once(first).chain(jobs.try_iter()).collect();
        for record in group.iter().flat_map(|(records, _)| records) {
            let checksum = u64::from(crc32fast::hash(&record.data));
            for word in [record.term, record.index, record.data.len() as u64, checksum] {
                file.write_all(&word.to_le_bytes())?;
            }
            file.write_all(&record.data)?;
        }
        if group.iter().any(|(records, _)| !records.is_empty()) {
            file.flush()?;
            file.get_ref().sync_data()?;
        }
        group.into_iter().for_each(|(_, synced)| synced());
    }
    Ok(())
}

//! A journal of the node's [`Retraction`]s, apart from its store, which goes if its history is given up.
//!
//! Each is synced before the store has the batch that had it. So whatever a client was told is
//! here, also after a loss of power, when the store itself may lack its last seconds.
//!
//! The journal also says from which offset on that is so, which is where the log stood when it began.
//! What a lost disk or an old copy lacks is in the object store (`mirror.rs`).

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use commit::codec::{decode, encode};
use ledger::Offset;
use participant::Retraction;
use store::StoreError;

/// One on each line, in hexadecimal. Every line ends in a checksum.
const NEWER: &str = "retractions";
const OLDER: &str = "retractions.old";
/// Begins a line with an offset, up to which retractions may be missing. [`NEWER`] begins with one.
const WHOLE_AFTER: &str = "whole after ";
const FILE_BYTES: u64 = 1 << 20;
/// At least. After a loss of disks that goes further back than this, the journal counts as not whole.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

pub struct Journal {
    folder: PathBuf,
    /// No line is later than this. After a start a node reads some of the log again, so the lines are not in order.
    head: Cell<Offset>,
}

impl Journal {
    pub fn new(data_dir: &Path) -> Self {
        Self { folder: data_dir.to_owned(), head: Cell::default() }
    }

    /// Call it with each head of the log, before any batch that follows. An earlier disk of this replica
    /// may have had any retraction up to there.
    pub fn begin(&self, head: Offset) -> Result<(), StoreError> {
        self.head.set(head.max(self.head.get()));
        if !self.folder.join(NEWER).try_exists().map_err(StoreError::unavailable)? {
            self.write(&beginning(head)).map_err(StoreError::unavailable)?;
        }
        Ok(())
    }

    pub fn append(&self, retractions: &[Retraction]) -> Result<(), StoreError> {
        if retractions.is_empty() {
            return Ok(());
        }
        let lines = retractions.iter().map(|it| {
            self.head.set(it.at.max(self.head.get()));
            line_of(it, self.head.get())
        });
        self.age()?;
        self.write(&String::from_iter(lines)).map_err(StoreError::unavailable)
    }

    /// Drops the older file once that is old enough, if the newer one is large enough to take its place.
    fn age(&self) -> Result<(), StoreError> {
        let (newer, older) = (self.folder.join(NEWER), self.folder.join(OLDER));
        let age = older.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
        let needs_older = age.is_ok_and(|age| !age.is_ok_and(|age| age > KEPT_FOR));
        if needs_older || !newer.metadata().is_ok_and(|it| it.len() > FILE_BYTES) {
            return Ok(());
        }
        let dropped = self.read(OLDER)?.lines().filter_map(entry).map(|it| it.0.at).max();
        let whole_after = self.read_all()?.0.max(dropped.unwrap_or_default());
        fs::rename(&newer, older).map_err(StoreError::unavailable)?;
        self.write(&beginning(whole_after)).map_err(StoreError::unavailable)
    }

    fn write(&self, lines: &str) -> io::Result<()> {
        let mut file =
            OpenOptions::new().append(true).create(true).open(self.folder.join(NEWER))?;
        if file.metadata()?.len() == 0 {
            File::open(&self.folder)?.sync_all()?;
        }
        file.write_all(lines.as_bytes()).and_then(|()| file.sync_data())
    }

    /// After which offset it has every retraction that was reported from this disk, and all that it has.
    pub fn read_all(&self) -> Result<(Offset, BTreeSet<Retraction>), StoreError> {
        let (older, newer) = (self.read(OLDER)?, self.read(NEWER)?);
        // A line that cannot be read may have been any retraction up to the bound of the next that can.
        let (mut whole_after, mut has_gap, mut all) = (Offset::ZERO, false, BTreeSet::new());
        let lost_beginning = (!newer.starts_with(WHOLE_AFTER)).then_some("");
        for line in older.lines().chain(lost_beginning).chain(newer.lines()) {
            if let Some(offset) =
                checked(line).and_then(|it| it.strip_prefix(WHOLE_AFTER)?.parse().ok())
            {
                whole_after = whole_after.max(Offset(offset));
            } else if let Some((retraction, bound)) = entry(line) {
                if std::mem::take(&mut has_gap) {
                    whole_after = whole_after.max(bound);
                }
                all.insert(retraction);
            } else {
                has_gap = true;
            }
        }
        Ok((if has_gap { Offset::MAX } else { whole_after }, all))
    }

    fn read(&self, name: &str) -> Result<String, StoreError> {
        match fs::read(self.folder.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
            read => {
                Ok(String::from_utf8_lossy(&read.map_err(StoreError::unavailable)?).into_owned())
            }
        }
    }
}

fn beginning(whole_after: Offset) -> String {
    with_checksum(&format!("{WHOLE_AFTER}{}", whole_after.0))
}

fn line_of(retraction: &Retraction, bound: Offset) -> String {
    format!("\n{}", with_checksum(&hex::encode(encode(&(retraction, bound)))))
}

fn with_checksum(text: &str) -> String {
    format!("{text} {:.16}", blake3::hash(text.as_bytes()).to_hex())
}

/// The line without its checksum, if that is right.
fn checked(line: &str) -> Option<&str> {
    line.rsplit_once(' ').map(|it| it.0).filter(|text| with_checksum(text) == line)
}

/// With its bound: no earlier line has a later offset.
fn entry(line: &str) -> Option<(Retraction, Offset)> {
    decode(&hex::decode(checked(line)?).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use ledger::TradeKey;

    use super::*;
    use participant::Effects;

    fn cancellation(at: u64) -> Vec<Retraction> {
        let (mut effects, party) = (Effects::default(), "a".parse::<ledger::Party>().unwrap());
        let key = TradeKey { submitter: party.clone(), id: "t1".parse().unwrap() };
        effects.note_cancellation(&party, &key, Offset(at));
        effects.retractions
    }

    #[test]
    fn a_journal_knows_after_which_offset_it_is_whole() {
        let folder = tempfile::tempdir().unwrap();
        let journal = Journal::new(folder.path());
        let after_a_start_at = |head| {
            journal.begin(Offset(head)).unwrap();
            journal.read_all().unwrap().0.0
        };
        assert_eq!(after_a_start_at(10), 10);
        journal.append(&cancellation(20)).unwrap();
        assert_eq!(after_a_start_at(25), 10);
        journal.write("\n0f").unwrap();
        assert_eq!(after_a_start_at(55), u64::MAX, "its last line is damaged");
        journal.append(&cancellation(60)).unwrap();
        assert_eq!(after_a_start_at(65), 60);
        fs::remove_file(folder.path().join(NEWER)).unwrap();
        assert_eq!(after_a_start_at(70), 70);
    }

    /// Bug 483.
    #[test]
    fn no_wrong_bit_passes_for_a_whole_journal() {
        let folder = tempfile::tempdir().unwrap();
        let (journal, file) = (Journal::new(folder.path()), folder.path().join(NEWER));
        journal.begin(Offset(10)).unwrap();
        journal.append(&cancellation(20)).unwrap();
        journal.append(&cancellation(30)).unwrap();
        let sound = fs::read(&file).unwrap();
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&file, damaged).unwrap();
            let (whole_after, all) = journal.read_all().unwrap();
            let is_known = |at| whole_after.0 >= at || all.contains(&cancellation(at)[0]);
            assert!([10, 20, 30].into_iter().all(is_known), "bit {bit}");
        }
    }

    #[test]
    fn a_retraction_that_is_read_again_does_not_vouch_for_a_later_one_that_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let journal = Journal::new(folder.path());
        journal.begin(Offset(10)).unwrap();
        journal.append(&cancellation(20)).unwrap();
        journal.write("\n0f").unwrap();
        journal.begin(Offset(40)).unwrap();
        journal.append(&cancellation(20)).unwrap();
        assert_eq!(journal.read_all().unwrap().0, Offset(40));
    }
}

//! A journal of the node's [`Retraction`]s, apart from its store, which goes if its history is given up.
//!
//! Each is synced before the node reports the batch that had it. So whatever a client was told is
//! here, also after a loss of power, when the store itself may lack its last seconds.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use commit::codec::{decode, encode};
use ledger::Offset;
use store::StoreError;
use stream::Abandoned;

use crate::Retraction;

/// One on each line, in hexadecimal. A line that a crash has cut short does not decode.
const NEWER: &str = "retractions";
const OLDER: &str = "retractions.old";
/// The end of the last abandoned history whose retractions the log has again.
const REPEATED: &str = "retractions.repeated";
const FILE_BYTES: u64 = 1 << 20;
/// At least. A loss of disks that goes further back than this is beyond what the journal covers.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

pub struct Journal {
    folder: PathBuf,
    /// What [`REPEATED`] says, or will say once the core has finished.
    handed_over: Option<Offset>,
    is_repeating: bool,
}

impl Journal {
    pub fn new(data_dir: &Path) -> Self {
        Self { folder: data_dir.to_owned(), handed_over: None, is_repeating: false }
    }

    pub fn append(&self, retractions: &[Retraction]) -> Result<(), StoreError> {
        if retractions.is_empty() {
            return Ok(());
        }
        let lines = retractions.iter().map(|it| format!("\n{}", hex::encode(encode(it))));
        self.write(&String::from_iter(lines)).map_err(unavailable)
    }

    fn write(&self, lines: &str) -> io::Result<()> {
        let (newer, older) = (self.folder.join(NEWER), self.folder.join(OLDER));
        let age = older.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
        let needs_older = age.is_ok_and(|age| !age.is_ok_and(|age| age > KEPT_FOR));
        if !needs_older && newer.metadata().is_ok_and(|it| it.len() > FILE_BYTES) {
            fs::rename(&newer, older)?;
        }
        let mut file = OpenOptions::new().append(true).create(true).open(newer)?;
        if file.metadata()?.len() == 0 {
            File::open(&self.folder)?.sync_all()?;
        }
        file.write_all(lines.as_bytes()).and_then(|()| file.sync_data())
    }

    /// Those that were given up with these ranges, and have yet to be made again. `None` if there is no news.
    pub fn lost_in(
        &mut self,
        ranges: &[Abandoned],
    ) -> Result<Option<BTreeSet<Retraction>>, StoreError> {
        let latest = ranges.iter().map(|it| it.before).max();
        if latest <= self.handed_over {
            return Ok(None);
        }
        let repeated = Offset(self.read(REPEATED)?.trim().parse().unwrap_or_default());
        let is_lost = |it: &Retraction| {
            ranges.iter().any(|range| range.before > repeated && range.contains(it.at))
        };
        let text = self.read(OLDER)? + &self.read(NEWER)?;
        let all = text.lines().filter_map(|line| decode(&hex::decode(line).ok()?).ok());
        let lost = BTreeSet::from_iter(all.filter(is_lost));
        (self.handed_over, self.is_repeating) = (latest, !lost.is_empty());
        Ok(Some(lost))
    }

    /// If this is lost in a crash, the next start finds in the store that all has been done.
    pub fn note_repeated(&mut self) -> Result<(), StoreError> {
        let Some(end) = self.handed_over.filter(|_| self.is_repeating) else { return Ok(()) };
        self.is_repeating = false;
        fs::write(self.folder.join(REPEATED), format!("{}\n", end.0)).map_err(unavailable)
    }

    fn read(&self, name: &str) -> Result<String, StoreError> {
        match fs::read(self.folder.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
            read => Ok(String::from_utf8_lossy(&read.map_err(unavailable)?).into_owned()),
        }
    }
}

fn unavailable(error: io::Error) -> StoreError {
    StoreError::Unavailable(error.to_string())
}

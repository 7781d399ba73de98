//! How far the mediator has read, which it shows to the sequencers at its next start. No trade commits without a
//! mediator, so one that is back objects to old disks that lack more than the last second of what it had read.
//!
//! **Invariant.** The file has only a position that was served, and nothing waits for it. A mediator never vouches, so one
//! whose file is old, lost or cannot be written is merely no witness.

use std::io;
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use link::Slots;
use stream::{EpochHistory, Position};

const FILE: &str = "position";
const SAVE_EVERY: Duration = Duration::from_secs(1);

pub type Mark = (Position, EpochHistory);

pub struct Witness {
    /// What it shows when it starts, or starts afresh.
    pub mark: Option<Mark>,
    save_at: Instant,
    /// The thread that saves ends with this.
    to_save: Option<SyncSender<Mark>>,
}

impl Witness {
    pub fn load(data_dir: &Path) -> Self {
        let (to_save, mark) = open(data_dir).inspect_err(warn).ok().unzip();
        Self { mark: mark.flatten(), save_at: Instant::now(), to_save }
    }

    pub fn has_read(&mut self, position: Position, epochs: &EpochHistory) {
        let (mark, now) = (self.mark.insert((position, epochs.clone())), Instant::now());
        if now >= self.save_at && self.to_save.iter().any(|it| it.try_send(mark.clone()).is_ok()) {
            self.save_at = now + SAVE_EVERY;
        }
    }
}

fn open(data_dir: &Path) -> io::Result<(SyncSender<Mark>, Option<Mark>)> {
    std::fs::create_dir_all(data_dir)?;
    shell::sync_folders_above(data_dir)?;
    let (mut slots, mark) = Slots::open(&data_dir.join(FILE))?;
    let (to_save, marks) = sync_channel(1);
    std::thread::Builder::new().name("position".into()).spawn(move || {
        let mut was_saved = true;
        for mark in marks {
            let saved = slots.save(&mark);
            saved.as_ref().err().filter(|_| was_saved).into_iter().for_each(warn);
            was_saved = saved.is_ok();
        }
    })?;
    Ok((to_save, mark))
}

fn warn(error: &io::Error) {
    tracing::warn!(%error, "cannot keep its position, so after a restart it may miss old disks");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mediator_whose_file_is_damaged_or_cannot_be_made_goes_on_with_nothing_to_show() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join(FILE);
        std::fs::write(&file, vec![7; 1 << 16]).unwrap();
        for data_dir in [folder.path(), &file] {
            let mut witness = Witness::load(data_dir);
            assert_eq!(witness.mark, None);
            witness.has_read(Position::default(), &EpochHistory::default());
            assert!(witness.mark.is_some());
        }
    }
}

//! A member's [copies of the changes to the registry](KeptChanges), as one file for each.
//!
//! They are kept apart from its store, which goes back to an earlier state when the log is resumed. A copy is written
//! before its change is handed on, which outlasts a kill, and is synced just after. A member that cannot keep them goes on.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};

use base::Fingerprint;
use stream::wire::MAX_REPLAY_WEIGHT;
use stream::{AttestedChange, KeptChanges, Timestamp};

/// In a node's data directory. It has `PREVIOUS-OFFSET` for each change.
const FOLDER: &str = "changes";
const DRAFT: &str = "draft";
/// What a file takes at least, so that the bound on bytes also bounds their number.
const BLOCK_BYTES: u64 = 4 << 10;
/// Beyond so many files that wait to be synced, the reader waits too.
const MAX_UNSYNCED: usize = 4096;

#[derive(Clone, Copy)]
struct Kept {
    offset: Timestamp,
    bytes: u64,
}

pub struct ChangeFolder {
    folder: PathBuf,
    copies: BTreeMap<Fingerprint, Kept>,
    /// Beyond this the oldest are deleted.
    max_bytes: u64,
    /// The thread that syncs begins with the first file, and ends with this.
    to_sync: Option<SyncSender<PathBuf>>,
}

impl ChangeFolder {
    pub fn open(data_dir: &Path) -> Self {
        let folder = data_dir.join(FOLDER);
        let mut copies = Vec::from_iter(
            fs::read_dir(&folder).into_iter().flatten().flatten().filter_map(|file| {
                let name = file.file_name();
                let (previous, offset) = name.to_str()?.split_once('-')?;
                let previous = Fingerprint(hex::decode(previous).ok()?.try_into().ok()?);
                let (offset, bytes) =
                    (Timestamp(offset.parse().ok()?), file.metadata().ok()?.len());
                // A loss of power can leave an empty one, which must not keep the change from being kept again.
                (bytes > 0).then_some((previous, Kept { offset, bytes: bytes.max(BLOCK_BYTES) }))
            }),
        );
        copies.sort_by_key(|(_, copy)| copy.offset);
        let (copies, max_bytes) = (copies.into_iter().collect(), MAX_REPLAY_WEIGHT as u64);
        Self { folder, copies, max_bytes, to_sync: None }
    }

    fn path_of(&self, previous: Fingerprint, offset: Timestamp) -> PathBuf {
        self.folder.join(format!("{previous}-{offset}"))
    }

    fn write(&mut self, previous: Fingerprint, change: &AttestedChange) -> io::Result<()> {
        let bytes = postcard::to_stdvec(change).expect("a change can be encoded");
        let (draft, path) = (self.folder.join(DRAFT), self.path_of(previous, change.offset));
        fs::create_dir_all(&self.folder)?;
        fs::write(&draft, &bytes).and_then(|()| fs::rename(&draft, &path))?;
        self.delete(previous);
        let copy = Kept { offset: change.offset, bytes: BLOCK_BYTES.max(bytes.len() as u64) };
        self.copies.insert(previous, copy);
        while self.copies.values().map(|it| it.bytes).sum::<u64>() > self.max_bytes
            && let Some((oldest, _)) = self.copies.iter().min_by_key(|(_, it)| it.offset)
        {
            self.delete(*oldest);
        }
        self.sync_soon(path)
    }

    fn delete(&mut self, previous: Fingerprint) {
        if let Some(Kept { offset, .. }) = self.copies.remove(&previous) {
            let _ = fs::remove_file(self.path_of(previous, offset));
        }
    }

    fn sync_soon(&mut self, path: PathBuf) -> io::Result<()> {
        if self.to_sync.is_none() {
            let (to_sync, paths) = sync_channel::<PathBuf>(MAX_UNSYNCED);
            let syncs = move || paths.iter().filter_map(|it| sync(&it).err()).for_each(warn);
            std::thread::Builder::new().name("changes".into()).spawn(syncs)?;
            self.to_sync = Some(to_sync);
        }
        self.to_sync.iter().try_for_each(|it| it.send(path.clone()).map_err(io::Error::other))
    }
}

/// With its folder and the data directory. One that has been deleted meanwhile needs none.
fn sync(file: &Path) -> io::Result<()> {
    match file.ancestors().take(3).try_for_each(|it| File::open(it)?.sync_all()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        synced => synced,
    }
}

fn warn(error: io::Error) {
    tracing::warn!(%error, "cannot keep a change of governance, so it could not hand that back to a lost log");
}

impl KeptChanges for ChangeFolder {
    fn offset_of(&self, previous: Fingerprint) -> Option<Timestamp> {
        self.copies.get(&previous).map(|it| it.offset)
    }

    /// The replica that it is for finds any damage that this does not.
    fn load(&self, previous: Fingerprint) -> Option<AttestedChange> {
        let path = self.path_of(previous, self.offset_of(previous)?);
        postcard::from_bytes(&fs::read(path).ok()?).ok()
    }

    fn save(&mut self, previous: Fingerprint, change: AttestedChange) {
        self.write(previous, &change).unwrap_or_else(warn);
    }
}

#[cfg(test)]
mod tests {
    use stream::{Amendment, WantedChange};

    use super::*;

    fn change(previous: u8, offset: u64) -> AttestedChange {
        let (council, parts, body, approval) = Default::default();
        let previous = Fingerprint([previous; 32]);
        let amendment = Amendment { previous, council, parts, body, approval };
        let submission = amendment.submission(Vec::new(), Timestamp::ZERO);
        AttestedChange { offset: Timestamp(offset), submission, mac: [7; 16] }
    }

    fn answer(kept: &ChangeFolder, previous: u8, after: u64) -> Option<AttestedChange> {
        let (previous, after) = (Fingerprint([previous; 32]), Timestamp(after));
        kept.first_of(&[WantedChange { previous, after }])
    }

    #[test]
    fn the_newest_change_in_each_place_outlasts_a_restart_and_the_oldest_make_room() {
        let data_dir = tempfile::tempdir().unwrap();
        let mut kept = ChangeFolder::open(data_dir.path());
        kept.max_bytes = 2 * BLOCK_BYTES;
        for (previous, offset) in [(1, 10), (2, 20), (2, 25), (2, 22), (3, 30)] {
            kept.keep(change(previous, offset));
        }
        let kept = ChangeFolder::open(data_dir.path());
        assert_eq!(answer(&kept, 1, 0), None);
        assert_eq!(answer(&kept, 2, 24), Some(change(2, 25)));
        assert_eq!(answer(&kept, 2, 25), None);
        assert_eq!(fs::read_dir(&kept.folder).unwrap().count(), 2);
    }

    #[test]
    fn a_member_whose_copy_is_cut_short_or_cannot_be_written_goes_on_without_it() {
        let data_dir = tempfile::tempdir().unwrap();
        let mut kept = ChangeFolder::open(data_dir.path());
        kept.keep(change(1, 10));
        let file = kept.path_of(Fingerprint([1; 32]), Timestamp(10));
        fs::write(&file, [1]).unwrap();
        assert_eq!(answer(&kept, 1, 0), None);
        let mut under_a_file = ChangeFolder::open(&file);
        under_a_file.keep(change(1, 10));
        assert_eq!(answer(&under_a_file, 1, 0), None);
    }
}

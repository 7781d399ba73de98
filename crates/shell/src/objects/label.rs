//! Volume labels and high-water marks, which tell a ledger's object store from any other.
//!
//! Each part of a store has an object `label` that names the ledger and a serial number. An empty
//! mount point has no label, and another ledger's store has the wrong one. An older copy has the
//! right one, so each writer also leaves a *mark* that says how far it has written, and marks only
//! ever rise. A store whose marks have fallen is refused. An operator who accepts a store as it is
//! gives it a label with a higher serial number, and the marks begin again.
//!
//! **Invariant.** [`Guard::confirm`] succeeds only if the objects were seen between two readings of
//! the right label, after they were written. So a write that landed in a share's empty mount point
//! counts for nothing, whenever the share went away.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use futures::TryStreamExt;
use futures::future::{try_join, try_join_all};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, Result};
use parking_lot::Mutex;

use super::{Content, read};

pub const LABEL: &str = "label";
pub(super) const MARKS: &str = "marks";
/// A read of just this range asks whether an object is stored for good.
pub(super) const PROBE: Range<u64> = 0..1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    pub ledger: String,
    pub serial: u64,
}

impl Label {
    /// The label of the store that a ledger is founded with.
    pub fn first(ledger: &str) -> Self {
        Self { ledger: ledger.to_owned(), serial: 0 }
    }

    /// The label in `folder`. One that cannot be understood counts as none.
    pub async fn read(store: &dyn ObjectStore, folder: &str) -> Result<Option<Self>> {
        let found = read(store, &Path::from(folder).join(LABEL), None).await?;
        let Some(Content { bytes, .. }) = found else { return Ok(None) };
        let words = str::from_utf8(&bytes).ok().and_then(|text| text.trim().rsplit_once(' '));
        Ok(words.and_then(|(ledger, serial)| {
            Some(Self { ledger: ledger.to_owned(), serial: serial.parse().ok()? })
        }))
    }

    pub async fn write(&self, store: &dyn ObjectStore, folder: &str) -> Result<()> {
        store.put(&Path::from(folder).join(LABEL), self.to_string().into()).await.map(drop)
    }
}

impl std::fmt::Display for Label {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(f, "{} {}", self.ledger, self.serial)
    }
}

/// Why a store that answers is not the ledger's own.
#[derive(Debug, thiserror::Error)]
pub enum WrongStore {
    #[error(
        "WRONG_OBJECT_STORE: it has no label, so it may be a share that is not mounted; mount it, \
         or if it is to replace one that is lost, run `harbourline label-store`"
    )]
    Unlabelled,
    #[error("WRONG_OBJECT_STORE: it belongs to another ledger; give each a store of its own")]
    Foreign,
    #[error(
        "WRONG_OBJECT_STORE: it is an older copy; put the current one back, or if that is lost, \
         run `harbourline label-store`"
    )]
    Older,
    #[error("WRONG_OBJECT_STORE: it changed while it was in use")]
    Changed,
}

impl WrongStore {
    pub fn is_older(error: &Error) -> bool {
        matches!(error, Error::Generic { source, .. } if matches!(source.downcast_ref(), Some(Self::Older)))
    }
}

impl From<WrongStore> for Error {
    fn from(wrong: WrongStore) -> Self {
        Self::Generic { store: "label", source: wrong.into() }
    }
}

/// The marks under one label.
#[derive(Clone, Default)]
struct Marks {
    serial: u64,
    /// Each writer's, in ascending order.
    by_writer: BTreeMap<u8, Vec<u64>>,
}

impl Marks {
    fn of(&self, writer: u8) -> Option<u64> {
        self.by_writer.get(&writer)?.last().copied()
    }

    fn has(&self, writer: u8, offset: u64) -> bool {
        self.by_writer.get(&writer).is_some_and(|offsets| offsets.contains(&offset))
    }

    fn highest(&self) -> Option<u64> {
        self.by_writer.keys().filter_map(|writer| self.of(*writer)).max()
    }

    fn is_older_than(&self, other: &Self) -> bool {
        let has_fallen = |writer: &u8| self.of(*writer) < other.of(*writer);
        self.serial < other.serial
            || (self.serial == other.serial && other.by_writer.keys().any(has_fallen))
    }
}

/// One process's judge of whether a store is still the right one.
pub struct Guard {
    ledger: String,
    /// Where the writers that share their objects keep their marks.
    folder: Path,
    writer: u8,
    seen: Mutex<Marks>,
    /// By serial number, the highest mark that this process has set out to write.
    attempted: Mutex<BTreeMap<u64, u64>>,
    /// The serial numbers and offsets of those that it has set out to write, from its mark in `seen` on.
    recent: Mutex<BTreeSet<(u64, u64)>>,
    /// The most that the writer has said it has written, since one check may overtake another.
    written: AtomicU64,
}

impl Guard {
    /// `folder` is that of the objects which `writer` shares with its other replicas.
    pub fn new(ledger: &str, folder: &str, writer: u8) -> Self {
        let folder = Path::from(folder).join(MARKS);
        Self {
            ledger: ledger.to_owned(),
            folder,
            writer,
            seen: Mutex::default(),
            attempted: Mutex::default(),
            recent: Mutex::default(),
            written: AtomicU64::default(),
        }
    }

    /// The serial number of the label, if it is this ledger's.
    pub async fn serial(&self, store: &dyn ObjectStore) -> Result<u64> {
        match Label::read(store, "").await? {
            None => Err(WrongStore::Unlabelled.into()),
            Some(label) if label.ledger != self.ledger => Err(WrongStore::Foreign.into()),
            Some(label) => Ok(label.serial),
        }
    }

    /// Whether the label is still the one with this serial number.
    pub async fn check_unchanged(&self, store: &dyn ObjectStore, serial: u64) -> Result<()> {
        if self.serial(store).await? == serial { Ok(()) } else { Err(WrongStore::Changed.into()) }
    }

    /// Returns the label's serial number, unless the store is the wrong one, or older than what this
    /// process has seen. It writes nothing.
    pub async fn check(&self, store: &dyn ObjectStore) -> Result<u64> {
        Ok(self.look(store, self.serial(store).await?, &[]).await?.serial)
    }

    /// As [`Self::check`], for a writer whose disk says that `written` was once
    /// [confirmed](Self::confirm). That is what betrays an older copy to a process that has just started.
    ///
    /// Under a label that is new to it, the writer's mark begins at `reached`. No earlier state of
    /// its disk may claim to have written more than that.
    pub async fn check_against(
        &self,
        store: &dyn ObjectStore,
        written: u64,
        reached: u64,
    ) -> Result<u64> {
        self.written.fetch_max(written, SeqCst);
        let marks = self.look(store, self.serial(store).await?, &[]).await?;
        if marks.of(self.writer).is_none() {
            // The label is new to this writer, so whatever the store lacks has been accepted as lost.
            let reached = reached.max(self.written.load(SeqCst));
            self.confirm(store, marks.serial, reached, &[]).await?;
        } else if marks.highest() < Some(written) {
            // A write under the last label may have been confirmed after `reached` was taken for this one.
            if self.attempted.lock().range(..marks.serial).all(|(_, mark)| *mark < written) {
                return Err(WrongStore::Older.into());
            }
            self.confirm(store, marks.serial, written, &[]).await?;
        }
        Ok(marks.serial)
    }

    /// Makes sure that `objects`, which were stored since [`Self::check`] returned `serial`, are in
    /// that very store, and raises this writer's mark to `offset`.
    pub async fn confirm(
        &self,
        store: &dyn ObjectStore,
        serial: u64,
        offset: u64,
        objects: &[Path],
    ) -> Result<()> {
        self.put_mark(store, serial, offset).await?;
        self.read_back(store, serial, offset, objects).await
    }

    /// The first half of [`Self::confirm`], and the only one that can fail for want of room.
    pub async fn put_mark(&self, store: &dyn ObjectStore, serial: u64, offset: u64) -> Result<()> {
        self.attempted
            .lock()
            .entry(serial)
            .and_modify(|it| *it = offset.max(*it))
            .or_insert(offset);
        self.recent.lock().insert((serial, offset));
        store.put(&self.mark(serial, offset), "".into()).await.map(drop)
    }

    /// The second half of [`Self::confirm`].
    pub async fn read_back(
        &self,
        store: &dyn ObjectStore,
        serial: u64,
        offset: u64,
        objects: &[Path],
    ) -> Result<()> {
        self.check_unchanged(store, serial).await?;
        let marks = self.look(store, serial, objects).await?;
        if marks.of(self.writer) < Some(offset) {
            return Err(WrongStore::Changed.into());
        }
        // Two stay, since a listing that is under way could miss both a new one and a deleted one.
        for old in marks.by_writer[&self.writer].iter().rev().skip(2) {
            match store.delete(&self.mark(serial, *old)).await {
                Ok(()) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// For a writer that has found the store to reach `offset`, and may take that on as its own. Under
    /// a new label no mark need say so yet.
    pub async fn adopt(&self, store: &dyn ObjectStore, serial: u64, offset: u64) -> Result<()> {
        if self.look(store, serial, &[]).await?.highest() < Some(offset) {
            self.confirm(store, serial, offset, &[]).await?;
        }
        Ok(())
    }

    /// The caller has just read `serial` from the label.
    async fn look(&self, store: &dyn ObjectStore, serial: u64, objects: &[Path]) -> Result<Marks> {
        let seen_before = self.seen.lock().clone();
        let present = try_join_all(objects.iter().map(|path| store.get_range(path, PROBE)));
        let (marks, _) = try_join(self.list(store, serial), present).await?;
        self.check_unchanged(store, serial).await?;
        let mut seen = self.seen.lock();
        // This writer may have just raised its mark in an older copy, which then lacks the one before.
        // Under a guard that only reads, that mark goes in the ordinary way, by another guard's writes.
        let has_written = self.attempted.lock().contains_key(&serial);
        let own = seen_before.of(self.writer).filter(|own| seen.of(self.writer) == Some(*own));
        // So it does while a machine that has been replaced still writes under this number.
        let mut recent = self.recent.lock();
        let is_overtaken = |own: &u64| {
            let mut offsets = marks.by_writer.get(&self.writer).into_iter().flatten();
            offsets.any(|it| it > own && !recent.contains(&(serial, *it)))
        };
        let own = own.filter(|own| has_written && !is_overtaken(own));
        let lacks_own =
            seen_before.serial == serial && own.is_some_and(|own| !marks.has(self.writer, own));
        if lacks_own || marks.is_older_than(&seen_before) {
            return Err(WrongStore::Older.into());
        }
        if !marks.is_older_than(&seen) {
            seen.clone_from(&marks);
            recent.retain(|it| *it >= (serial, marks.of(self.writer).unwrap_or_default()));
        }
        Ok(marks)
    }

    async fn list(&self, store: &dyn ObjectStore, serial: u64) -> Result<Marks> {
        let parse = |path: &Path| -> Option<(u8, u64)> {
            let (writer, offset) = path.filename()?.split_once('-')?;
            Some((writer.parse().ok()?, offset.parse().ok()?))
        };
        let mut marks = Marks { serial, ..Marks::default() };
        let mut objects = store.list(Some(&self.folder.clone().join(serial.to_string())));
        while let Some(object) = objects.try_next().await? {
            if let Some((writer, offset)) = parse(&object.location) {
                marks.by_writer.entry(writer).or_default().push(offset);
            }
        }
        marks.by_writer.values_mut().for_each(|offsets| offsets.sort_unstable());
        Ok(marks)
    }

    fn mark(&self, serial: u64, offset: u64) -> Path {
        self.folder.clone().join(serial.to_string()).join(format!("{}-{offset}", self.writer))
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use object_store::memory::InMemory;

    use super::*;

    fn labelled(ledger: &str) -> InMemory {
        let store = InMemory::new();
        relabel(&store, ledger, 0);
        store
    }

    fn relabel(store: &InMemory, ledger: &str, serial: u64) {
        block_on(Label { ledger: ledger.to_owned(), serial }.write(store, "")).unwrap();
    }

    fn guard() -> Guard {
        Guard::new("ours", "", 0)
    }

    fn refusal(guard: &Guard, store: &InMemory, written: u64) -> String {
        block_on(guard.check_against(store, written, written)).unwrap_err().to_string()
    }

    #[test]
    fn an_empty_store_and_another_ledgers_are_refused() {
        assert!(refusal(&guard(), &InMemory::new(), 0).contains("no label"));
        assert!(refusal(&guard(), &labelled("theirs"), 0).contains("another ledger"));
    }

    #[test]
    fn a_write_to_the_wrong_place_is_not_confirmed_whether_or_not_the_store_is_back() {
        let (real, mount_point, guard) = (labelled("ours"), InMemory::new(), guard());
        let (serial, object) = (block_on(guard.check(&real)).unwrap(), [Path::from("object")]);
        block_on(mount_point.put(&object[0], "data".into())).unwrap();
        assert!(block_on(guard.confirm(&mount_point, serial, 5, &object)).is_err());
        assert!(block_on(guard.confirm(&real, serial, 5, &object)).is_err());
    }

    #[test]
    fn a_write_that_ended_just_as_the_store_was_labelled_again_does_not_make_it_an_older_copy() {
        let (store, running) = (labelled("ours"), guard());
        block_on(running.confirm(&store, 0, 9, &[])).unwrap();
        relabel(&store, "ours", 1);
        // This check was begun before the writer knew of that write.
        block_on(running.check_against(&store, 5, 5)).unwrap();
        block_on(running.check_against(&store, 9, 9)).unwrap();
        block_on(guard().check_against(&store, 9, 9)).unwrap();
        assert!(refusal(&running, &store, 10).contains("older copy"));
    }

    #[test]
    fn a_mark_that_the_writers_old_machine_has_tidied_away_does_not_make_an_older_copy() {
        let (store, new, old) = (labelled("ours"), guard(), guard());
        block_on(new.confirm(&store, 0, 5, &[])).unwrap();
        [7, 9]
            .into_iter()
            .for_each(|offset| block_on(old.confirm(&store, 0, offset, &[])).unwrap());
        block_on(new.check_against(&store, 5, 5)).unwrap();
        block_on(new.confirm(&store, 0, 11, &[])).unwrap();
    }

    #[test]
    fn an_older_copy_is_refused_even_after_a_restart_until_it_is_labelled_again() {
        let (real, running) = (labelled("ours"), guard());
        block_on(running.confirm(&real, 0, 5, &[])).unwrap();
        let copy = real.fork();
        block_on(running.confirm(&real, 0, 9, &[])).unwrap();
        assert!(refusal(&running, &copy, 0).contains("older copy"));
        assert!(refusal(&guard(), &copy, 9).contains("older copy"));
        // It takes the store's place between a check and a write.
        let written_to = copy.fork();
        assert!(block_on(running.confirm(&written_to, 0, 12, &[])).is_err());
        assert!(refusal(&running, &written_to, 9).contains("older copy"));
        assert_eq!(block_on(running.check_against(&real, 9, 9)).unwrap(), 0);

        relabel(&copy, "ours", 1);
        assert_eq!(block_on(running.check_against(&copy, 9, 9)).unwrap(), 1);
        assert!(refusal(&running, &real, 9).contains("older copy"));
    }
}

//! How far the node had read when it last told a client anything.
//!
//! **Invariant: no client is told of a change until a synced file has a position at or beyond it.** The store is synced
//! only about once a second. Without this, a node that was killed or lost power would vouch for old disks of the sequencers, which
//! lack a commit that it had reported.
//!
//! One sync serves all the answers that are waiting, and none is made while nobody asks. The core never waits for it.
//! Nodes that were started together on one machine share the writing, on a [`Board`].

mod board;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};

use ledger::Offset;
use link::Slots;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use store::StoreError;
use stream::{EpochHistory, Position};
use tokio::sync::watch;

use self::board::Board;
pub use self::board::Seat;
use crate::threads::named;

const FILE: &str = "told";
/// The variable in which whoever starts a machine's nodes names a folder for their boards.
pub const BOARDS_VARIABLE: &str = "HARBOURLINE_BOARDS";

/// What a member shows to the sequencers as a witness.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub position: Position,
    pub epochs: EpochHistory,
}

pub struct Told {
    inner: Arc<Inner>,
    /// The thread that syncs ends with this.
    due: SyncSender<()>,
}

struct Inner {
    file: Mutex<Option<Files>>,
    read: Mutex<Mark>,
    /// The latest change that an answer may be waiting to tell.
    wanted: AtomicU64,
    synced: AtomicU64,
    last_sync: watch::Sender<Result<(), StoreError>>,
}

/// The node's own file has the first mark of each epoch, and its board any later positions.
struct Files {
    data_dir: PathBuf,
    boards: Option<(PathBuf, Seat)>,
    own: Slots<Mark>,
    last: Mark,
    board: Option<Board>,
    /// It has tried to join the board of that epoch, in vain.
    is_alone: bool,
}

impl Told {
    pub fn new() -> Self {
        let (file, read, wanted, synced) = Default::default();
        let last_sync = watch::Sender::new(Ok(()));
        let inner = Arc::new(Inner { file, read, wanted, synced, last_sync });
        let ((due, wakings), syncer) = (sync_channel(1), inner.clone());
        let thread = named("told").spawn(move || wakings.iter().for_each(|()| syncer.sync()));
        thread.expect("a node can have a few threads");
        Self { inner, due }
    }

    /// For each opening of the store, which is at `stored`. Returns the mark that the node must show
    /// first, if it had told more than the store has.
    pub fn open(
        &self,
        data_dir: &Path,
        boards: Option<(PathBuf, Seat)>,
        stored: Mark,
    ) -> Result<Option<Mark>, StoreError> {
        let mut file = self.inner.file.lock();
        let files = Files::open(data_dir, boards).map_err(StoreError::unavailable)?;
        let ahead =
            Some(files.last.clone()).filter(|it| it.position.offset > stored.position.offset);
        let mark = ahead.clone().unwrap_or(stored);
        self.inner.synced.store(mark.position.offset.0, Ordering::Release);
        self.inner.wanted.store(0, Ordering::Release);
        (*file, *self.inner.read.lock()) = (Some(files), mark);
        Ok(ahead)
    }

    /// What it had told is of a history that has been given up.
    pub fn forget(&self) -> Result<(), StoreError> {
        let mut file = self.inner.file.lock();
        file.as_mut()
            .map_or(Ok(()), |it| {
                it.save_alone(&Mark::default()).and_then(|()| Board::leave(&it.data_dir))
            })
            .map_err(StoreError::unavailable)
    }

    /// Before the core is given the batch that ends there.
    pub fn has_read(&self, position: Position) {
        let mut read = self.inner.read.lock();
        read.position = read.position.max(position);
    }

    pub fn set_epochs(&self, epochs: EpochHistory) {
        self.inner.read.lock().epochs = epochs;
    }

    pub fn want(&self, changed_at: Offset) {
        self.inner.wanted.fetch_max(changed_at.0, Ordering::AcqRel);
    }

    pub fn wanted(&self) -> Offset {
        Offset(self.inner.wanted.load(Ordering::Acquire))
    }

    /// Returns once a client may be told of all changes up to there.
    pub async fn cover(&self, changed_at: Offset) -> Result<(), StoreError> {
        let is_covered = || changed_at.0 <= self.inner.synced.load(Ordering::Acquire);
        if is_covered() {
            return Ok(());
        }
        let mut syncs = self.inner.last_sync.subscribe();
        while !is_covered() {
            self.want(changed_at);
            // If this fails, the thread has yet to take an earlier waking.
            let _ = self.due.try_send(());
            syncs.changed().await.expect("the sender is in `self`");
            syncs.borrow_and_update().clone()?;
        }
        Ok(())
    }
}

impl Inner {
    fn sync(&self) {
        let mut file = self.file.lock();
        let (synced, mark) = (self.synced.load(Ordering::Acquire), self.read.lock().clone());
        let reached = mark.position.offset.0;
        let is_due = synced < self.wanted.load(Ordering::Acquire).min(reached);
        if let Some(file) = file.as_mut().filter(|_| is_due) {
            let saved = file.save(&mark).map(|()| self.synced.store(reached, Ordering::Release));
            _ = self.last_sync.send_replace(saved.map_err(StoreError::unavailable));
        }
    }
}

impl Files {
    fn open(data_dir: &Path, boards: Option<(PathBuf, Seat)>) -> io::Result<Self> {
        let (own, last) = Slots::<Mark>::open(&data_dir.join(FILE))?;
        let (data_dir, last) = (data_dir.to_owned(), last.unwrap_or_default());
        let position = Board::recall(&data_dir, last.position)?;
        let mut files = Self { data_dir, boards, own, last, board: None, is_alone: false };
        if position != files.last.position {
            files.save_alone(&Mark { position, ..files.last.clone() })?;
        }
        Ok(files)
    }

    fn save(&mut self, mark: &Mark) -> io::Result<()> {
        let before = self.last.position;
        let is_same_epoch = board::is_one_epoch(before, mark.position);
        if let Some(board) = &mut self.board
            && is_same_epoch
            && mark.epochs == self.last.epochs
        {
            return board.save(mark.position);
        }
        self.save_alone(mark)?;
        let Some((folder, seat)) = &self.boards else { return Ok(()) };
        if !is_same_epoch {
            Board::close(folder, before);
        }
        if !is_same_epoch || !self.is_alone {
            // Its data may be on a disk of its own, for instance.
            self.board = Board::join(folder, &self.data_dir, *seat, mark.position)
                .inspect_err(|error| tracing::debug!(%error, "syncing without the neighbours"))
                .ok();
            self.is_alone = self.board.is_none();
        }
        Ok(())
    }

    fn save_alone(&mut self, mark: &Mark) -> io::Result<()> {
        self.own.save(mark)?;
        (self.last, self.board) = (mark.clone(), None);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use stream::MemberId;

    use super::*;

    fn at(offset: u64) -> Mark {
        let position = Position { offset: Offset(offset), ..Position::default() };
        Mark { position, epochs: EpochHistory::default() }
    }

    #[tokio::test]
    async fn a_node_that_has_just_synced_tells_nothing_newer_until_it_has_synced_again() {
        let folder = tempfile::tempdir().unwrap();
        let told = Told::new();
        told.open(folder.path(), None, at(10)).unwrap();
        for offset in 11..100 {
            told.has_read(at(offset).position);
            told.cover(Offset(offset)).await.unwrap();
            assert_eq!(told.inner.synced.load(Ordering::Acquire), offset);
        }
    }

    #[tokio::test]
    async fn a_node_that_is_killed_shows_what_it_had_told_until_that_is_given_up() {
        let folder = tempfile::tempdir().unwrap();
        let restart = |stored| Told::new().open(folder.path(), None, at(stored)).unwrap();
        let told = Told::new();
        assert_eq!(told.open(folder.path(), None, at(10)).unwrap(), None);
        told.has_read(at(20).position);
        assert!(told.cover(Offset(10)).now_or_never().is_some());
        assert_eq!(restart(10), None, "nothing new had been told");

        told.cover(Offset(15)).await.unwrap();
        assert_eq!(restart(10), Some(at(20)));
        assert_eq!(restart(20), None);
        told.forget().unwrap();
        assert_eq!(restart(10), None);
    }

    /// Nodes that are started on one machine, each with a store that has nothing.
    struct Machine(tempfile::TempDir);

    impl Machine {
        fn start(&self, member: u16) -> (Told, Option<Mark>) {
            let (told, data_dir) = (Told::new(), self.0.path().join(member.to_string()));
            std::fs::create_dir_all(&data_dir).unwrap();
            let boards = Some(self.0.path().join("boards")).zip(Seat::of(MemberId(member), 0));
            let shown = told.open(&data_dir, boards, Mark::default()).unwrap();
            (told, shown)
        }

        fn boards(&self) -> Vec<Vec<u8>> {
            let files = std::fs::read_dir(self.0.path().join("boards")).unwrap().flatten();
            let boards = files.filter(|it| !it.file_name().to_str().unwrap().starts_with("seat"));
            boards.map(|it| std::fs::read(it.path()).unwrap()).collect()
        }
    }

    async fn tell(node: &Told, Mark { position, .. }: Mark) {
        node.has_read(position);
        node.cover(position.offset).await.unwrap();
    }

    #[tokio::test]
    async fn a_node_writes_nothing_that_a_neighbour_has_written_and_shows_that_without_it() {
        let machine = Machine(tempfile::tempdir().unwrap());
        let [a, b] = [2, 900].map(|member| machine.start(member).0);
        for (node, offset) in [(&a, 1), (&b, 2), (&b, 20)] {
            tell(node, at(offset)).await;
        }
        let before = machine.boards();
        tell(&a, at(15)).await;
        assert_eq!(machine.boards(), before);
        // The neighbour's folder is written over in place, as by a copy that is put back.
        for file in std::fs::read_dir(machine.0.path().join("900")).unwrap() {
            std::fs::write(file.unwrap().path(), []).unwrap();
        }
        Board::close(&machine.0.path().join("boards"), at(20).position);
        let shown = Files::open(&machine.0.path().join("2"), None).unwrap().last;
        assert_eq!(shown, at(20), "also if nobody names the boards at its next start");
        let (a, shown) = machine.start(2);
        assert_eq!(shown, Some(at(20)));
        a.forget().unwrap();
        assert_eq!(machine.start(2).1, None);
    }

    #[tokio::test]
    async fn no_neighbour_takes_back_what_a_node_has_told_by_losing_its_disk_or_changing_epochs() {
        let machine = Machine(tempfile::tempdir().unwrap());
        let [a, b] = [2, 3].map(|member| machine.start(member).0);
        for (node, offset) in [(&a, 1), (&b, 2), (&b, 20), (&a, 20)] {
            tell(node, at(offset)).await;
        }
        std::fs::remove_dir_all(machine.0.path().join("3")).unwrap();
        let (b, shown) = machine.start(3);
        assert_eq!(shown, None, "a node that has lost its disk is no witness");
        let later = |offset| Mark {
            position: Position { epoch: [1; 8], ..at(offset).position },
            ..Mark::default()
        };
        for mark in [at(3), at(4), at(5), later(30), later(31), later(32)] {
            tell(&b, mark).await;
        }
        assert_eq!(machine.boards().len(), 1);
        assert_eq!([2, 3].map(|it| machine.start(it).1), [Some(at(20)), Some(later(32))]);
    }

    #[tokio::test]
    async fn a_slot_that_is_torn_covers_nothing_and_leaves_the_one_before_it() {
        let machine = Machine(tempfile::tempdir().unwrap());
        let [a, b] = [2, 3].map(|member| machine.start(member).0);
        for (node, offset) in [(&a, 1), (&b, 2), (&b, 20), (&b, 77)] {
            tell(node, at(offset)).await;
        }
        let mut torn = machine.boards().remove(0);
        let slot = torn.chunks(32).position(|it| it.starts_with(&77u64.to_le_bytes())).unwrap();
        torn[32 * slot + 9] ^= 1;
        std::fs::write(machine.0.path().join("boards/seat-6"), torn).unwrap();
        assert_eq!(machine.start(3).1, Some(at(20)));
        tell(&a, at(30)).await;
        assert_eq!(machine.start(2).1, Some(at(30)));
    }
}

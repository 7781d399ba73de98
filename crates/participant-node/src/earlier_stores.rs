//! Earlier states of the store, on the node's own disk. With one of them a node can go back from a
//! history that has been given up, although the object store has been lost with its anchor.
//!
//! The log may have to go on from any of its *holders*, which are the archive and each sequencer's disk.
//!
//! **Invariant:** for each holder, the latest state that it has reached stays. A state is kept before the
//! sequencers are told that the disk has it, so a holder that stops still has the envelopes that follow its state.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use ledger::Offset;
use participant::state::schema::POSITION;
use store::lsm::Checkpoints;
use store::{Disk, Folder, LsmStore, StoreError};

use crate::STORE_DIRECTORY;

/// A build that keeps no such states deletes this folder as it starts, so they never take up its room.
pub const DIRECTORY: &str = "outdated";
const STATES: &str = "states";
/// The archive's end and each sequencer's. A new leader cannot say where one that is away had got to.
const ENDS: &str = "ends";
pub const CONTENTS: [&str; 2] = [STATES, ENDS];

/// Each is numbered by its offset.
pub fn states(data_dir: &Path) -> Checkpoints {
    Checkpoints::in_folder(data_dir.join(DIRECTORY).join(STATES))
}

pub struct EarlierStores {
    data_dir: PathBuf,
    states: Checkpoints,
    /// The latest that it has heard of each holder, the archive first.
    ends: Vec<u64>,
}

impl EarlierStores {
    pub fn open(data_dir: &Path) -> Self {
        let ends = fs::read_to_string(data_dir.join(DIRECTORY).join(ENDS)).unwrap_or_default();
        let ends = ends.lines().map(|it| it.parse().unwrap_or(0)).collect();
        Self { data_dir: data_dir.to_owned(), states: states(data_dir), ends }
    }

    /// Adds the store as of its last sync, and drops the states that no holder calls for.
    pub fn advance(
        &mut self,
        store: &LsmStore,
        archived_through: Offset,
        log_ends: &[Offset],
    ) -> Result<(), StoreError> {
        self.ends.resize(self.ends.len().max(1 + log_ends.len()), 0);
        for (known, told) in self.ends.iter_mut().zip([archived_through].iter().chain(log_ends)) {
            *known = told.0.max(*known);
        }
        if !store.is_whole() {
            return Ok(());
        }
        let (state, mut offsets) = (store.synced(), self.states.numbers()?);
        let offset = POSITION.get(&state, &())?.map_or(0, |(_, position)| position.offset.0);
        // A store that is behind them may turn out to be older than the log.
        if offset <= offsets.last().copied().unwrap_or(0) {
            return Ok(());
        }
        let added = self.states.add(offset, &state, &self.data_dir.join(STORE_DIRECTORY));
        offsets.extend(added.is_ok().then_some(offset));
        let saved = self.save_ends().map_err(StoreError::unavailable);
        let needed = needed(&offsets, &self.ends);
        self.states.retain(|it| needed.contains(&it)).and(added).and(saved)
    }

    fn save_ends(&self) -> std::io::Result<()> {
        let (folder, draft) = (Folder::pinning(&self.data_dir.join(DIRECTORY)), "ends.new");
        let lines = String::from_iter(self.ends.iter().map(|end| format!("{end}\n")));
        folder.write(draft, lines.as_bytes()).and_then(|()| folder.rename(draft, ENDS))
    }
}

/// The newest, and those on either side of each end, since a holder may have got further than was heard.
fn needed(offsets: &BTreeSet<u64>, ends: &[u64]) -> BTreeSet<u64> {
    let around = |end| [offsets.range(..=end).next_back(), offsets.iter().find(|it| **it > end)];
    ends.iter().copied().flat_map(around).chain([offsets.last()]).flatten().copied().collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use store::{StagedStore, Store, Transaction, lsm};
    use stream::{MemberId, Position};

    use super::*;

    /// Bug 3922.
    #[test]
    fn the_states_of_two_absent_sequencers_outlast_restarts_and_a_leader_that_never_knew_them() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Folder::create(&folder.path().join(STORE_DIRECTORY)).unwrap();
        let store = Arc::new(LsmStore::open(Arc::new(disk), lsm::Limits::default(), None).unwrap());
        let staged = StagedStore::new(store.clone());
        let turn = |now: u64, absent: [u64; 2]| {
            let mut db = Transaction::new(staged.snapshot());
            let position = Position { offset: Offset(now), ..Position::default() };
            POSITION.put(&mut db, &(), &(MemberId::FIRST_PARTICIPANT, position));
            staged.stage(db.into_changes());
            staged.flush(|_, _| {}).unwrap();
            store.sync().unwrap();
            let ends = [now - 1, absent[0], absent[1]].map(Offset);
            EarlierStores::open(folder.path()).advance(&store, Offset(now - 5), &ends).unwrap();
            Vec::from_iter(states(folder.path()).numbers().unwrap())
        };
        for now in (10..=100).step_by(10) {
            turn(now, [25, 65].map(|end| end.min(now - 1)));
        }
        turn(110, [0, 0]);
        assert_eq!(turn(120, [0, 0]), [20, 30, 60, 70, 110, 120]);
        assert_eq!(turn(130, [129, 129]), [120, 130]);
    }
}

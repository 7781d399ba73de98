//! Noticing that this replica's disk is the slow one.
//!
//! A replica serves only what it has synced itself, so a slow disk would slow its readers, and a
//! slow leader everybody, while a majority is well. The test is relative: entries are committed
//! without us and stay unsynced. So when all disks are slow, nobody stands aside.

/// In Raft's ticks, which do not count a pause of the whole process.
const LAG_TICKS: u32 = 30;
const STAND_ASIDE_TICKS: u32 = 200;

#[derive(Default)]
pub struct Straggling {
    /// An index that was committed before it was synced here, and for how long that has been so.
    awaited: (u64, u32),
    aside_ticks: u32,
}

impl Straggling {
    pub fn tick(&mut self, committed: u64, synced: u64) {
        let (index, ticks) = self.awaited;
        self.awaited =
            if synced >= index { (committed, 0) } else { (index, ticks.saturating_add(1)) };
        self.aside_ticks = match self.awaited.1 {
            LAG_TICKS.. => STAND_ASIDE_TICKS,
            _ => self.aside_ticks.saturating_sub(1),
        };
    }

    /// For as long as a slow disk would make it.
    pub fn stand_aside(&mut self) {
        self.aside_ticks = STAND_ASIDE_TICKS;
    }

    /// If so, it should neither lead nor serve readers.
    pub fn stands_aside(&self) -> bool {
        self.aside_ticks > 0
    }
}

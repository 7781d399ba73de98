//! Keeps the scheduler's rescan from holding up the votes of a store that is being restored.
//!
//! After a start, the scheduler looks at every open instruction on the core's thread, and would wait there for each block
//! that only the backup has. So another thread, the *scout*, first reads each page into the cache.
//!
//! **Invariant: it changes only when a rescan goes on, and never what that finds.**

use std::ops::Range;

use ledger::Offset;
use parking_lot::Mutex;
use store::{Read, ScanLimits, StoreError};

use crate::state::schema::{EXPIRIES, InstructionKey, Timer};

/// Of the timers. What their instructions read must stay in the cache until the rescan has been there.
const PAGE: usize = 256;
/// The most rows and tombstones that are passed at one go.
pub(crate) const STRETCH: ScanLimits = ScanLimits { rows: 4096, tombstones: 32_768 };

type Stretch = (Range<Vec<u8>>, Option<Vec<u8>>);

/// Its keys are those of [`EXPIRIES`].
#[derive(Default)]
pub struct Scout(Mutex<Errand>);

#[derive(Clone, Default)]
enum Errand {
    /// The store is whole, or nobody scouts.
    #[default]
    Needless,
    Wanted(Vec<u8>),
    Done(Range<Vec<u8>>),
}

impl Scout {
    /// From now on the rescan waits for the scout, until [`Self::end`].
    pub fn begin(&self) {
        *self.0.lock() = Errand::Done(Range::default());
    }

    pub fn end(&self) {
        *self.0.lock() = Errand::Needless;
    }

    /// The timers `from` that key on that may be read at one go, and where the rest begins. It passes over those whose
    /// time is up, and returns `None` until the scout has been there.
    pub(crate) fn next_stretch(
        &self,
        db: &dyn Read,
        from: &mut Vec<u8>,
        now: Offset,
    ) -> Result<Option<Stretch>, StoreError> {
        let mut keys = EXPIRIES.keys(&now, &Offset::MAX);
        keys.start = keys.start.max(std::mem::take(from));
        from.clone_from(&keys.start);
        let Some(clear_to) = self.clear_to(&keys) else { return Ok(None) };
        let rest = (clear_to < keys.end).then(|| clear_to.clone());
        let rest = db.scan_limit(keys.start.clone()..clear_to, STRETCH)?.or(rest);
        keys.end = rest.clone().unwrap_or(keys.end);
        Ok(Some((keys, rest)))
    }

    /// How far into `keys` the rescan may go now. If nowhere, it has asked for the page at their start.
    fn clear_to(&self, keys: &Range<Vec<u8>>) -> Option<Vec<u8>> {
        match &mut *self.0.lock() {
            Errand::Needless => return Some(keys.end.clone()),
            Errand::Done(read) if read.contains(&keys.start) => {
                return Some((&read.end).min(&keys.end).clone());
            }
            errand => *errand = Errand::Wanted(keys.start.clone()),
        }
        None
    }

    pub(crate) fn visit_page(
        &self,
        db: &dyn Read,
        mut visit: impl FnMut(&InstructionKey) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let Errand::Wanted(first) = self.0.lock().clone() else { return Ok(()) };
        let (timers, next) = EXPIRIES.page(db, first.clone(), PAGE)?;
        timers
            .iter()
            .filter(|it| it.2 == Timer::InstructionRecord)
            .try_for_each(|it| visit(&it.1))?;
        *self.0.lock() = Errand::Done(first..next.unwrap_or(EXPIRIES.keys_from(&(), None).end));
        Ok(())
    }
}

//! Low-water marks for pruning: how far the clients that follow this node can have read.
//!
//! **Invariant.** History is counted back from the slowest stream that is making progress, and not from the
//! head of the log. After a start it is counted from as far back as it may be. So a client that keeps reading
//! loses nothing because its node was away or its link is slow, if that is no more than [`MAX_HELD`].
//!
//! A mark lasts for a number of sweeps and not for a time, since a pause of the node must not use it up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ledger::Offset;
use parking_lot::Mutex;

const MAX_HELD: Duration = Duration::from_secs(3600);
/// About twice the history, if that is short.
const SWEEPS_TO_COME_BACK: u64 = 8;

#[derive(Default)]
pub struct Cursors(Arc<Mutex<Marks>>);

#[derive(Default)]
struct Marks {
    /// Counts the sweeps during which the node was serving.
    sweep: u64,
    /// Each with the offset that the last sweep found, and the sweep that first did.
    open: BTreeMap<u64, (Arc<AtomicU64>, Offset, u64)>,
    last_id: u64,
    /// By sweep, the least of the cursors that were dropped before it.
    left: BTreeMap<u64, Offset>,
}

/// The offset through which one stream has been sent.
pub struct Cursor {
    marks: Arc<Mutex<Marks>>,
    id: u64,
    offset: Arc<AtomicU64>,
}

impl Cursors {
    pub fn open(&self, offset: Offset) -> Cursor {
        let (mut marks, shared) = (self.0.lock(), Arc::new(AtomicU64::new(offset.0)));
        marks.last_id += 1;
        let (id, sweep) = (marks.last_id, marks.sweep);
        marks.open.insert(id, (shared.clone(), offset, sweep));
        Cursor { marks: self.0.clone(), id, offset: shared }
    }

    /// For clients that may come back to read on from here.
    pub fn hold(&self, offset: Offset) {
        self.0.lock().leave(offset);
    }

    /// The time from which a sweep counts back, in place of `now`.
    pub fn begin_sweep(&self, now: Offset, is_serving: bool) -> Offset {
        let marks = &mut *self.0.lock();
        marks.sweep += u64::from(is_serving);
        let oldest = marks.sweep.saturating_sub(SWEEPS_TO_COME_BACK);
        marks.left = marks.left.split_off(&oldest);
        let open = marks.open.values_mut().filter_map(|(cursor, found, found_in)| {
            let offset = Offset(cursor.load(Relaxed));
            if std::mem::replace(found, offset) != offset {
                *found_in = marks.sweep;
            }
            (*found_in >= oldest).then_some(offset)
        });
        open.chain(marks.left.values().copied()).fold(now, Offset::min).max(now.minus(MAX_HELD))
    }
}

impl Marks {
    fn leave(&mut self, offset: Offset) {
        self.left.entry(self.sweep).and_modify(|it| *it = offset.min(*it)).or_insert(offset);
    }
}

impl Cursor {
    pub fn advance(&self, offset: Offset) {
        self.offset.store(offset.0, Relaxed);
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        let mut marks = self.marks.lock();
        marks.open.remove(&self.id);
        marks.leave(Offset(self.offset.load(Relaxed)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Offset = Offset(10_000_000_000);

    fn ago(seconds: u64) -> Offset {
        NOW.minus(Duration::from_secs(seconds))
    }

    fn sweeps_held(cursors: &Cursors) -> usize {
        (0..100).take_while(|_| cursors.begin_sweep(NOW, true) < NOW).count()
    }

    #[test]
    fn a_stream_holds_history_while_it_moves_and_for_a_while_after_it_stalls_or_ends() {
        let cursors = Cursors::default();
        let cursor = cursors.open(ago(100));
        for seconds in (50..100).rev() {
            cursor.advance(ago(seconds));
            assert_eq!(cursors.begin_sweep(NOW, true), ago(seconds));
        }
        assert_eq!(sweeps_held(&cursors), 8);
        drop(cursor);
        assert_eq!(sweeps_held(&cursors), 8);
    }

    #[test]
    fn a_node_that_is_not_serving_uses_up_no_hold_and_none_keeps_more_than_an_hour() {
        let cursors = Cursors::default();
        cursors.hold(ago(5_000));
        assert!((0..100).all(|_| cursors.begin_sweep(NOW, false) == ago(3_600)));
        assert_eq!(sweeps_held(&cursors), 8);
    }
}

//! The order in which a node suggests the instructions that wait for funds.
//!
//! The largest goes first. Each try divides its weight by four and makes it rest, so a backlog that cannot settle
//! neither starves a newcomer nor keeps the agent busy. All start afresh once much has changed, as when cash comes in.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::Offset;

use super::book::Serial;

const FIRST_REST: Duration = Duration::from_secs(1);
/// The rest doubles after every second try, this many times at most.
const MAX_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub struct Candidates {
    all: BTreeMap<Serial, Candidate>,
    ready: BTreeSet<(Reverse<u64>, Serial)>,
    resting: BTreeSet<(Offset, Serial)>,
    tried: BTreeSet<Serial>,
    /// It counts since all last started afresh.
    changes: usize,
}

#[derive(Clone, Copy)]
struct Candidate {
    size: u64,
    tries: u32,
    rests_until: Offset,
}

impl Candidate {
    fn weight(self) -> Reverse<u64> {
        Reverse(self.size.unbounded_shr(self.tries.saturating_mul(2)))
    }

    fn rest(self) -> Duration {
        FIRST_REST * (1 << MAX_DOUBLINGS.min(self.tries.saturating_sub(1) / 2))
    }
}

impl Candidates {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn insert(&mut self, serial: Serial, size: u64, rests_until: Offset) {
        self.put(serial, Candidate { size, tries: 0, rests_until });
    }

    pub fn remove(&mut self, serial: Serial) {
        self.take(serial);
        self.tried.remove(&serial);
    }

    pub fn note_changes(&mut self, count: usize) {
        self.changes = if self.tried.is_empty() { 0 } else { self.changes + count };
    }

    pub fn is_due(&self, now: Offset) -> bool {
        !self.ready.is_empty()
            || self.resting.first().is_some_and(|(until, _)| *until <= now)
            || self.has_much_changed()
    }

    /// Returns the next one to try, which then rests.
    pub fn next(&mut self, now: Offset) -> Option<Serial> {
        if self.has_much_changed() {
            self.changes = 0;
            for serial in std::mem::take(&mut self.tried) {
                let it = self.take(serial)?;
                self.insert(serial, it.size, it.rests_until.minus(it.rest()).plus(FIRST_REST));
            }
        }
        while let Some(&(_, serial)) = self.resting.first().filter(|(until, _)| *until <= now) {
            self.resting.pop_first();
            self.ready.insert((self.all[&serial].weight(), serial));
        }
        let (_, serial) = *self.ready.first()?;
        let mut candidate = self.take(serial)?;
        candidate.tries = candidate.tries.saturating_add(1);
        candidate.rests_until = now.plus(candidate.rest());
        self.put(serial, candidate);
        self.tried.insert(serial);
        Some(serial)
    }

    fn has_much_changed(&self) -> bool {
        self.changes > self.all.len() / 4
    }

    fn put(&mut self, serial: Serial, candidate: Candidate) {
        self.resting.insert((candidate.rests_until, serial));
        self.all.insert(serial, candidate);
    }

    fn take(&mut self, serial: Serial) -> Option<Candidate> {
        let candidate = self.all.remove(&serial)?;
        self.ready.remove(&(candidate.weight(), serial));
        self.resting.remove(&(candidate.rests_until, serial));
        Some(candidate)
    }
}

//! The order in which a node suggests the instructions that wait for funds.
//!
//! The largest goes first. Each try divides its weight by four and makes it rest, so a backlog that cannot settle
//! neither starves a newcomer nor keeps the agent busy. All start afresh once much has changed, as when cash comes in.
//!
//! A backlog may be so long that its turn never comes to a small one. So a part of each round goes to those
//! that have been *passed over*: in turn the latest that has never been tried, and the one that has waited longest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::Offset;

use super::SUGGESTION_INTERVAL;
use super::book::Serial;

const FIRST_REST: Duration = Duration::from_secs(1);
/// The rest doubles after every second try, this many times at most.
const MAX_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub struct Candidates {
    all: BTreeMap<Serial, Candidate>,
    ready: BTreeSet<(Reverse<u64>, Serial)>,
    /// The same, by whether they are new and since when they have been ready.
    ready_since: BTreeSet<(bool, Offset, Serial)>,
    /// The next of those that have been passed over is to be a new one.
    is_turn_of_new: bool,
    resting: BTreeSet<(Offset, Serial)>,
    tried: BTreeSet<Serial>,
    /// It counts since all last started afresh.
    changes: usize,
}

#[derive(Clone, Copy)]
struct Candidate {
    size: u64,
    /// It counts since all last started afresh.
    tries: u32,
    is_new: bool,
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
        self.put(serial, Candidate { size, tries: 0, is_new: true, rests_until });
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

    /// Makes those ready that have rested.
    pub fn begin_round(&mut self, now: Offset) {
        if self.has_much_changed() {
            self.changes = 0;
            for serial in std::mem::take(&mut self.tried) {
                let Some(it) = self.take(serial) else { continue };
                let rests_until = it.rests_until.minus(it.rest()).plus(FIRST_REST);
                self.put(serial, Candidate { tries: 0, rests_until, ..it });
            }
        }
        while let Some(&(until, serial)) = self.resting.first().filter(|(until, _)| *until <= now) {
            let candidate = self.all[&serial];
            self.resting.pop_first();
            self.ready.insert((candidate.weight(), serial));
            self.ready_since.insert((candidate.is_new, until, serial));
        }
    }

    /// Returns the next one to try, which then rests.
    pub fn heaviest(&mut self, now: Offset) -> Option<Serial> {
        self.begin_try(self.ready.first()?.1, now)
    }

    /// The same, among those that earlier rounds have passed over.
    pub fn passed_over(&mut self, now: Offset) -> Option<Serial> {
        let since = now.minus(SUGGESTION_INTERVAL);
        let waiting =
            |is_new| self.ready_since.range((is_new, Offset::ZERO, 0)..(is_new, since, 0));
        let latest_new = waiting(true).next_back().filter(|_| self.is_turn_of_new);
        let longest = [false, true].into_iter().filter_map(|it| waiting(it).next());
        let &(.., serial) = latest_new.or(longest.min_by_key(|(_, since, _)| since))?;
        self.is_turn_of_new = !self.is_turn_of_new;
        self.begin_try(serial, now)
    }

    /// Its last try found a link that was new, so another may find one more.
    pub fn shorten_rest(&mut self, serial: Serial, now: Offset) {
        if let Some(candidate) = self.take(serial) {
            self.put(serial, Candidate { rests_until: now.plus(FIRST_REST), ..candidate });
        }
    }

    fn begin_try(&mut self, serial: Serial, now: Offset) -> Option<Serial> {
        let mut candidate = self.take(serial)?;
        (candidate.tries, candidate.is_new) = (candidate.tries.saturating_add(1), false);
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
        self.ready_since.remove(&(candidate.is_new, candidate.rests_until, serial));
        self.resting.remove(&(candidate.rests_until, serial));
        Some(candidate)
    }
}

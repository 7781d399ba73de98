//! Decides which task begins next.
//!
//! **Invariant: a hold or a cancellation waits only for the making of its offer, and for earlier holds, releases and
//! cancellations of that.** Other requests may wait for a quota, so it has a lane of its own, and may pass them.

use std::collections::{BTreeMap, HashMap, VecDeque};

use ledger::Reference;

/// The most tasks that are under way in each lane.
const WINDOW: usize = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A hold or a cancellation.
    Withholds,
    Releases,
    /// An instruction or a priority.
    Other,
}

#[derive(Clone, Copy)]
struct Waiting {
    number: u64,
    kind: Kind,
    is_in_lane: bool,
}

#[derive(Default)]
struct Lane {
    ready: VecDeque<u64>,
    running: usize,
}

#[derive(Default)]
pub struct Queue {
    /// The tasks about one reference go one at a time, unless one passes. One stays in its line until it has ended.
    lines: HashMap<Reference, VecDeque<Waiting>>,
    /// The second is for holds and cancellations.
    lanes: [Lane; 2],
    /// The holds and cancellations that wait in a line.
    held_up: BTreeMap<u64, Reference>,
    not_begun: u64,
}

impl Kind {
    fn lane(self) -> usize {
        usize::from(self == Self::Withholds)
    }
}

impl Queue {
    pub fn add(&mut self, number: u64, reference: Reference, kind: Kind) {
        let line = self.lines.entry(reference.clone()).or_default();
        if line.is_empty() {
            self.lanes[kind.lane()].ready.push_back(number);
        } else if kind == Kind::Withholds {
            self.held_up.insert(number, reference);
        }
        line.push_back(Waiting { number, kind, is_in_lane: line.is_empty() });
        self.not_begun += 1;
    }

    pub fn begin(&mut self) -> Option<u64> {
        let mut lanes = self.lanes.iter_mut().rev();
        let lane = lanes.find(|it| it.running < WINDOW && !it.ready.is_empty())?;
        lane.running += 1;
        self.not_begun -= 1;
        lane.ready.pop_front()
    }

    /// The next task of its line has waited already, and so goes first.
    pub fn end(&mut self, number: u64, reference: &Reference) {
        let line = self.lines.get_mut(reference).expect("it has been begun");
        let place = line.iter().position(|it| it.number == number);
        let ended = place.and_then(|it| line.remove(it)).expect("it is in its line");
        self.lanes[ended.kind.lane()].running -= 1;
        if line.is_empty() {
            self.lines.remove(reference);
        } else if !line[0].is_in_lane
            && !first_about_consent(line).is_some_and(|it| line[it].is_in_lane)
        {
            self.let_go(reference, 0);
        }
    }

    /// The holds and cancellations that may pass all that is before them, if their offers have been made.
    pub fn would_pass(&self) -> Vec<u64> {
        self.held_up.keys().copied().filter(|it| self.place_to_pass(*it).is_some()).collect()
    }

    pub fn let_pass(&mut self, number: u64) {
        if let Some((reference, place)) = self.place_to_pass(number) {
            self.let_go(&reference.clone(), place);
        }
    }

    fn place_to_pass(&self, number: u64) -> Option<(&Reference, usize)> {
        let reference = self.held_up.get(&number)?;
        let line = self.lines.get(reference)?;
        Some((reference, first_about_consent(line).filter(|it| line[*it].number == number)?))
    }

    fn let_go(&mut self, reference: &Reference, place: usize) {
        let task = &mut self.lines.get_mut(reference).expect("it has a line")[place];
        task.is_in_lane = true;
        self.held_up.remove(&task.number);
        self.lanes[task.kind.lane()].ready.push_front(task.number);
    }

    pub fn not_begun(&self) -> u64 {
        self.not_begun
    }
}

fn first_about_consent(line: &VecDeque<Waiting>) -> Option<usize> {
    line.iter().position(|it| it.kind != Kind::Other)
}

//! Decides which task begins next.
//!
//! **Invariant: a hold or a cancellation waits only for the making of its offer, and for its party's earlier holds,
//! releases and cancellations of that.** Other requests may wait for a quota, so it has a lane of its own, and may pass them.
//! A move between own accounts waits for its issuer's node, so moves have a lane of their own too, and other parties pass them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

use ledger::Reference;

/// The most tasks that are under way in each lane.
const WINDOW: usize = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A hold or a cancellation.
    Withholds,
    Releases,
    /// An instruction that may be a move between own accounts.
    Moves,
    /// Any other instruction, or a priority.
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
    /// The last goes first.
    lanes: [Lane; 3],
    /// The holds and cancellations that wait in a line.
    held_up: BTreeMap<u64, Reference>,
    /// The lines that a move has shared with another task.
    with_moves: HashSet<Reference>,
    not_begun: u64,
}

impl Kind {
    fn lane(self) -> usize {
        match self {
            Self::Moves => 0,
            Self::Releases | Self::Other => 1,
            Self::Withholds => 2,
        }
    }

    fn is_about_consent(self) -> bool {
        matches!(self, Self::Withholds | Self::Releases)
    }
}

impl Queue {
    pub fn add(&mut self, number: u64, reference: Reference, kind: Kind) {
        let line = self.lines.entry(reference.clone()).or_default();
        if line.front().is_some_and(|first| [first.kind, kind].contains(&Kind::Moves)) {
            self.with_moves.insert(reference.clone());
        }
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
            self.with_moves.remove(reference);
        } else if !line[0].is_in_lane && !has_passer(line) {
            self.let_go(reference, 0);
        }
    }

    /// For each line in which a hold or a cancellation waits, its tasks about consent, and which of them are such.
    /// The line does not know their parties.
    pub fn held_up(&self) -> Vec<Vec<(u64, bool)>> {
        let about_consent = |reference| {
            let tasks = self.lines[reference].iter().filter(|it| it.kind.is_about_consent());
            tasks.map(|it| (it.number, self.held_up.contains_key(&it.number))).collect()
        };
        BTreeSet::from_iter(self.held_up.values()).into_iter().map(about_consent).collect()
    }

    /// For each line in which a task waits and a move does not, all its tasks, and which of them wait.
    pub fn behind_moves(&self) -> Vec<Vec<(u64, bool)>> {
        let lines = self.with_moves.iter().map(|it| &self.lines[it]).filter(|line| {
            line.iter().any(|it| it.is_in_lane && it.kind == Kind::Moves)
                && line.iter().any(|it| !it.is_in_lane)
        });
        lines.map(|line| line.iter().map(|it| (it.number, !it.is_in_lane)).collect()).collect()
    }

    /// The holds and cancellations that follow this task in its line.
    pub fn withholding_after(&self, number: u64, reference: &Reference) -> Vec<u64> {
        let later = self.lines[reference].iter().filter(|it| number < it.number);
        later.filter(|it| it.kind == Kind::Withholds).map(|it| it.number).collect()
    }

    pub fn let_pass(&mut self, number: u64, reference: &Reference) {
        if let Some(line) = self.lines.get(reference)
            && let Ok(place) = line.binary_search_by_key(&number, |it| it.number)
            && !line[place].is_in_lane
        {
            self.let_go(reference, place);
        }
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

fn has_passer(line: &VecDeque<Waiting>) -> bool {
    line.iter().any(|it| it.is_in_lane)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_that_wait_keep_no_other_task_from_beginning() {
        let (mut queue, count) = (Queue::default(), 2 * WINDOW as u64);
        (0..count).for_each(|it| queue.add(it, it.to_string().parse().unwrap(), Kind::Moves));
        assert_eq!(std::iter::from_fn(|| queue.begin()).count(), WINDOW);
        queue.add(count, "sale".parse().unwrap(), Kind::Releases);
        assert_eq!(queue.begin(), Some(count));
    }

    #[test]
    fn any_task_can_pass_a_move_and_begins_only_once() {
        let (mut queue, reference) = (Queue::default(), "1001".parse::<Reference>().unwrap());
        for (number, kind) in (0..).zip([Kind::Moves, Kind::Releases, Kind::Withholds]) {
            queue.add(number, reference.clone(), kind);
        }
        assert_eq!([queue.begin(), queue.begin()], [Some(0), None]);
        assert_eq!(queue.behind_moves(), [[(0, false), (1, true), (2, true)]]);
        assert_eq!(queue.withholding_after(0, &reference), [2]);
        (0..2).for_each(|_| queue.let_pass(1, &reference));
        assert_eq!([queue.begin(), queue.begin()], [Some(1), None]);
        queue.end(0, &reference);
        assert!(queue.begin().is_none() && queue.behind_moves().is_empty());
        queue.end(1, &reference);
        assert_eq!(queue.begin(), Some(2));
    }
}

//! Decides which task begins next.
//!
//! **Invariant: a hold or a cancellation waits for no other kind of request, unless that is about its own reference.**
//! The others may wait for a quota, and so they have a lane of their own.

use std::collections::{HashMap, VecDeque};

use ledger::Reference;

/// The most tasks that are under way in each lane.
const WINDOW: usize = 2048;

#[derive(Clone, Copy)]
struct Waiting {
    number: u64,
    withholds: bool,
}

#[derive(Default)]
struct Lane {
    /// Each of these is the first of its line.
    ready: VecDeque<u64>,
    running: usize,
}

#[derive(Default)]
pub struct Queue {
    /// The tasks about one reference go one at a time. One stays in its line until it has ended.
    lines: HashMap<Reference, VecDeque<Waiting>>,
    /// The second is for holds and cancellations.
    lanes: [Lane; 2],
    not_begun: u64,
}

impl Queue {
    pub fn add(&mut self, number: u64, reference: Reference, withholds: bool) {
        let line = self.lines.entry(reference).or_default();
        if line.is_empty() {
            self.lanes[usize::from(withholds)].ready.push_back(number);
        }
        line.push_back(Waiting { number, withholds });
        self.not_begun += 1;
    }

    pub fn begin(&mut self) -> Option<u64> {
        let mut lanes = self.lanes.iter_mut().rev();
        let lane = lanes.find(|it| it.running < WINDOW && !it.ready.is_empty())?;
        lane.running += 1;
        self.not_begun -= 1;
        lane.ready.pop_front()
    }

    /// Ends the task that is under way about this reference. The next one has waited already, and so goes first.
    pub fn end(&mut self, reference: &Reference) {
        let line = self.lines.get_mut(reference).expect("it has been begun");
        let ended = line.pop_front().expect("no line is empty");
        self.lanes[usize::from(ended.withholds)].running -= 1;
        match line.front() {
            Some(next) => self.lanes[usize::from(next.withholds)].ready.push_front(next.number),
            None => drop(self.lines.remove(reference)),
        }
    }

    /// Lets all that are ready go before the task that was under way about this reference, which then begins again.
    pub fn postpone(&mut self, reference: &Reference) {
        let Waiting { number, withholds } = self.lines[reference][0];
        let lane = &mut self.lanes[usize::from(withholds)];
        lane.running -= 1;
        lane.ready.push_back(number);
        self.not_begun += 1;
    }

    pub fn not_begun(&self) -> u64 {
        self.not_begun
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_that_await_their_confirmation_make_room_for_others_and_keep_their_references_order() {
        let (mut queue, full) = (Queue::default(), WINDOW as u64);
        let reference = |number: u64| format!("R{number}").parse().unwrap();
        (0..=full).for_each(|number| queue.add(number, reference(number), true));
        queue.add(full + 1, reference(0), false);
        assert_eq!(std::iter::from_fn(|| queue.begin()).count(), WINDOW);
        (0..2).for_each(|number| queue.postpone(&reference(number)));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.begin())), [full, 0]);
    }
}

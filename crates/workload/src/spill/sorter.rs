//! An external merge sort.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::{Item, Scratch, Table, limit};

const RUN_BYTES: usize = limit(16 << 20, 256);

pub(crate) struct Sorter<T> {
    scratch: Scratch,
    runs: Vec<Table<T>>,
    unsorted: Vec<T>,
}

impl<T: Item + Clone + Ord> Sorter<T> {
    pub fn new(scratch: &Scratch) -> Self {
        Self { scratch: scratch.clone(), runs: Vec::new(), unsorted: Vec::new() }
    }

    pub fn push(&mut self, item: T) {
        self.unsorted.push(item);
        if size_of_val(&self.unsorted[..]) >= RUN_BYTES {
            self.unsorted.sort_unstable();
            self.runs.push(Table::of(self.unsorted.drain(..), &self.scratch));
        }
    }

    pub fn sorted(mut self) -> impl Iterator<Item = T> {
        self.unsorted.sort_unstable();
        let mut in_memory = self.unsorted.into_iter().peekable();
        let mut runs = Vec::from_iter(self.runs.into_iter().map(Table::into_items));
        let heads =
            runs.iter_mut().zip(0..).filter_map(|(run, at)| Some(Reverse((run.next()?, at))));
        let mut heads: BinaryHeap<Reverse<(T, usize)>> = heads.collect();
        std::iter::from_fn(move || {
            let is_least = |item: &T| heads.peek().is_none_or(|Reverse(head)| *item <= head.0);
            in_memory.next_if(is_least).or_else(|| {
                let Reverse((item, run)) = heads.pop()?;
                heads.extend(runs[run].next().map(|next| Reverse((next, run))));
                Some(item)
            })
        })
    }
}

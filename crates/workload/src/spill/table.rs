//! An append-only list with a sparse index: only the first item of each block stays in memory.

use rayon::prelude::*;

use super::{Block, Item, Scratch, limit};

const BLOCK_ITEMS: usize = limit(2048, 4);

pub(crate) struct Table<T> {
    scratch: Scratch,
    /// Each is full, and comes with its first item.
    blocks: Vec<(T, Block)>,
    tail: Vec<T>,
}

impl<T: Item + Clone> Table<T> {
    pub fn new(scratch: &Scratch) -> Self {
        Self { scratch: scratch.clone(), blocks: Vec::new(), tail: Vec::new() }
    }

    pub fn of(items: impl IntoIterator<Item = T>, scratch: &Scratch) -> Self {
        let mut table = Self::new(scratch);
        items.into_iter().for_each(|item| table.push(item));
        table
    }

    pub fn push(&mut self, item: T) {
        if self.tail.len() == BLOCK_ITEMS {
            self.blocks.push((self.tail[0].clone(), self.scratch.keep(&self.tail)));
            self.tail.clear();
        }
        self.tail.push(item);
    }

    pub fn len(&self) -> usize {
        self.blocks.len() * BLOCK_ITEMS + self.tail.len()
    }

    pub fn first(&self) -> Option<&T> {
        self.blocks.first().map(|block| &block.0).or(self.tail.first())
    }

    pub fn last(&self) -> Option<&T> {
        self.tail.last()
    }

    pub fn iter(&self) -> impl Iterator<Item = T> + use<'_, T> {
        self.starting_at(0)
    }

    pub fn starting_at(&self, place: usize) -> impl Iterator<Item = T> + use<'_, T> {
        let blocks = place / BLOCK_ITEMS..=self.blocks.len();
        blocks.flat_map(|number| self.block(number)).skip(place % BLOCK_ITEMS)
    }

    /// All but the leading items for which `is_before` holds. It must hold for no later one.
    pub fn skipping(&self, is_before: impl Fn(&T) -> bool) -> impl Iterator<Item = T> {
        self.starting_at(self.block_of(&is_before) * BLOCK_ITEMS).skip_while(is_before)
    }

    /// As that of a slice.
    pub fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        let number = self.block_of(&is_before);
        number * BLOCK_ITEMS + self.block(number).partition_point(is_before)
    }

    pub fn count(&self, is_wanted: impl Fn(&T) -> bool + Sync) -> usize {
        let count = |number| self.block(number).iter().filter(|item| is_wanted(item)).count();
        (0..=self.blocks.len()).into_par_iter().map(count).sum()
    }

    /// Frees each block once it has been read.
    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.blocks.into_iter().flat_map(|block| block.1.items()).chain(self.tail)
    }

    /// The last block that starts with an item for which `is_before` holds, or else the first.
    fn block_of(&self, is_before: &impl Fn(&T) -> bool) -> usize {
        match self.tail.first().is_some_and(is_before) {
            true => self.blocks.len(),
            false => self.blocks.partition_point(|block| is_before(&block.0)).saturating_sub(1),
        }
    }

    fn block(&self, number: usize) -> Vec<T> {
        self.blocks.get(number).map_or_else(|| self.tail.clone(), |block| block.1.items())
    }
}

//! A queue that grows without moving what it holds, which for a million tags would stop the log.

use std::collections::VecDeque;

const PER_CHUNK: usize = 1 << 10;

pub struct Chunks<T> {
    /// All but the last are full.
    chunks: VecDeque<Vec<T>>,
    /// So many of the first have left the queue.
    gone: usize,
    len: usize,
}

impl<T> Chunks<T> {
    pub fn new() -> Self {
        Self { chunks: VecDeque::new(), gone: 0, len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, item: T) {
        if self.chunks.back().is_none_or(|last| last.len() == PER_CHUNK) {
            self.chunks.push_back(Vec::with_capacity(PER_CHUNK));
        }
        self.chunks.back_mut().expect("there is one with room").push(item);
        self.len += 1;
    }

    pub fn get(&self, place: usize) -> Option<&T> {
        let place = place.checked_add(self.gone)?;
        self.chunks.get(place / PER_CHUNK)?.get(place % PER_CHUNK)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flatten().skip(self.gone)
    }

    pub fn forget_first(&mut self, count: usize) {
        (self.gone, self.len) = (self.gone + count, self.len - count);
        self.chunks.drain(..self.gone / PER_CHUNK);
        self.gone %= PER_CHUNK;
    }
}

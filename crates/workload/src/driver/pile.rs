//! A list that never moves what it holds. Doubling a vector of millions would stall the task that
//! pushed, and the stall would be counted as the ledger's.

const CHUNK_ITEMS: usize = 1024;

pub struct Pile<T>(Vec<Vec<T>>);

impl<T> Default for Pile<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Pile<T> {
    pub fn push(&mut self, item: T) {
        if self.0.last().is_none_or(|chunk| chunk.len() == CHUNK_ITEMS) {
            self.0.push(Vec::with_capacity(CHUNK_ITEMS));
        }
        self.0.last_mut().expect("there is a chunk with room").push(item);
    }

    /// Everything pushed so far, in order.
    pub fn take(&mut self) -> Vec<T> {
        let mut items = Vec::with_capacity(self.0.iter().map(Vec::len).sum());
        items.extend(self.0.drain(..).flatten());
        items
    }
}

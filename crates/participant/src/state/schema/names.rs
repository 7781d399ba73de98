//! Dictionary encoding: the rows that every trade leaves name parties and instruments by number.
//!
//! **Invariant:** a number never changes its meaning, and all replicas give the same ones. It holds
//! because names are numbered as the directory gains them, and a directory only grows.
//!
//! These are the directory's own numbers, except for names that this node had numbered otherwise before format 5.

use std::hash::Hash;

use ledger::{Instrument, Party};
pub use seal::Number;
use seal::{Listing, Section};
use store::StoreError;
use stream::MemberId;

use crate::state::directory::Failure;

#[derive(Clone)]
pub struct Names {
    pub parties: Dictionary<Party, MemberId>,
    pub instruments: Dictionary<Instrument, Listing>,
}

#[derive(Clone)]
pub struct Dictionary<K, V> {
    pub(crate) section: Section<K, V>,
    pub(crate) failure: Failure,
}

impl<K: AsRef<str> + Clone + Hash + Ord, V: Clone + PartialEq> Dictionary<K, V> {
    pub fn find(&self, name: &K) -> Option<Number> {
        self.section.entry(name).map(|(number, _)| number)
    }

    /// The name must be from a view that has been opened. If the store fails, the number is void, and so is the batch.
    pub fn number(&self, name: &K) -> Number {
        let void = || self.failure.check().err().map(|_| Number(0));
        self.find(name)
            .or_else(void)
            .expect("a view opens only if the directory has all of its names")
    }

    pub fn name(&self, number: Number) -> Result<K, StoreError> {
        self.section.name_of_entry(number).ok_or_else(|| {
            let damaged = StoreError::Damaged("a row has a number that stands for no name".into());
            self.failure.check().err().unwrap_or(damaged)
        })
    }
}

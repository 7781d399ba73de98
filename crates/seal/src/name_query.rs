//! What a client asks a node to look up in the directory.

use ledger::{Bic, Instrument, Isin, Party};
use rustc_hash::FxHashSet;

use crate::Directory;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NameQuery {
    pub parties: Vec<Party>,
    pub instruments: Vec<Instrument>,
    pub isins: Vec<Isin>,
    pub bics: Vec<Bic>,
}

impl NameQuery {
    /// The most names and identifiers in one.
    pub const MAX_NAMES: usize = 10_000;

    pub fn of_parties(parties: impl IntoIterator<Item = Party>) -> Self {
        Self { parties: parties.into_iter().collect(), ..Self::default() }
    }

    pub fn of_instruments(instruments: impl IntoIterator<Item = Instrument>) -> Self {
        Self { instruments: instruments.into_iter().collect(), ..Self::default() }
    }

    /// Whether `found` has something for each name and identifier.
    pub fn is_answered_by(&self, found: &Directory) -> bool {
        let isins =
            FxHashSet::from_iter(found.details.instruments.values().flat_map(|it| &it.isin));
        let bics = FxHashSet::from_iter(found.details.bics.values());
        self.parties.iter().all(|it| found.parties.contains(it))
            && self.instruments.iter().all(|it| found.instruments.contains(it))
            && self.isins.iter().all(|it| isins.contains(it))
            && self.bics.iter().all(|it| bics.contains(it))
    }
}

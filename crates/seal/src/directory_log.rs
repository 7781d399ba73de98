//! The directory as a governor has it: the log's changes, which it scans for the names that a draft concerns.
//!
//! A command makes one change, and ends. A scan of a million names takes a small part of the time that
//! indexing them would.

use std::sync::Arc;

use ledger::{Instrument, Isin, Party};
use rustc_hash::FxHashSet;

use crate::{Change, Delta, Details, Directory, Subject};

#[derive(Clone, Default)]
pub(crate) struct DirectoryLog {
    deltas: Vec<Arc<Delta>>,
    /// The names from before format 5. A change of that time counts only if it contradicts none of them.
    unnumbered: Directory,
}

/// The entries of the directory on which the draft of a change can depend.
#[derive(Default)]
struct Concerns<'a> {
    parties: FxHashSet<&'a Party>,
    /// Names that differ only in case clash, and have one hash. A collision only makes the excerpt larger.
    instruments: FxHashSet<u64>,
    isins: FxHashSet<&'a Isin>,
}

fn folded_hash(name: &Instrument) -> u64 {
    let capitals = name.as_str().bytes().map(|it| u64::from(it.to_ascii_uppercase()));
    capitals.fold(0, |hash, byte| hash.wrapping_mul(129).wrapping_add(byte))
}

impl<'a> Concerns<'a> {
    fn of(change: &'a Change) -> Self {
        let mut this = Self::default();
        match change {
            Change::Admit { parties, .. } => this.parties.extend(parties),
            Change::AddParty { party, .. }
            | Change::Suspend { subject: Subject::Party(party), .. } => {
                this.parties.extend([party])
            }
            Change::AddInstrument { instrument, listing } => {
                this.parties.insert(&listing.issuer);
                this.instruments.insert(folded_hash(instrument));
            }
            Change::Suspend { subject: Subject::Instrument(instrument), .. } => {
                this.instruments.insert(folded_hash(instrument));
            }
            Change::Add(rows) => {
                this.parties.extend(rows.parties.iter().map(|it| &it.name));
                this.parties.extend(rows.instruments.iter().map(|it| &it.issuer));
                this.instruments.extend(rows.instruments.iter().map(|it| folded_hash(&it.name)));
                this.isins.extend(rows.instruments.iter().filter_map(|it| it.isin.as_ref()));
            }
            _ => {}
        }
        this
    }

    fn has(&self, instrument: &Instrument) -> bool {
        !self.instruments.is_empty() && self.instruments.contains(&folded_hash(instrument))
    }
}

impl DirectoryLog {
    pub fn push(&mut self, delta: Delta) {
        // What the nodes pass over, a governor does too.
        if !delta.is_unnumbered || self.unnumbered.amend(delta.clone()).is_ok() {
            self.deltas.push(delta.into());
        }
    }

    pub fn whole(&self) -> Directory {
        self.add_up(|_, delta| delta.clone())
    }

    /// It has every entry that `change` concerns. Its numbers mean nothing.
    pub fn excerpt_for(&self, change: &Change) -> Directory {
        let concerns = Concerns::of(change);
        self.add_up(|so_far, delta| {
            let parties = delta.parties.iter().filter(|(it, _)| concerns.parties.contains(it));
            let bics = delta.details.bics.iter().filter(|(it, _)| concerns.parties.contains(it));
            // One that has had an ISIN of this change is followed from then on, since it may give that up.
            let details = delta.details.instruments.iter().filter(|(name, it)| {
                concerns.has(name)
                    || it.isin.as_ref().is_some_and(|isin| concerns.isins.contains(isin))
                    || so_far.details.instruments.contains_key(name)
            });
            Delta {
                parties: parties.cloned().collect(),
                instruments: delta
                    .instruments
                    .iter()
                    .filter(|it| concerns.has(&it.0))
                    .cloned()
                    .collect(),
                details: Details {
                    bics: bics.map(|(name, it)| (name.clone(), it.clone())).collect(),
                    instruments: details.map(|(name, it)| (name.clone(), it.clone())).collect(),
                    ..Details::default()
                },
                suspended_parties: delta.suspended_parties.clone(),
                suspended_instruments: delta.suspended_instruments.clone(),
                calendar: delta.calendar.clone(),
                is_unnumbered: false,
            }
        })
    }

    fn add_up(&self, select: impl Fn(&Directory, &Delta) -> Delta) -> Directory {
        let mut directory = Directory::default();
        for delta in &self.deltas {
            directory.amend(select(&directory, delta)).expect("only those that count are kept");
        }
        directory
    }
}

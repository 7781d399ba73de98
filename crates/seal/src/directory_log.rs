//! The directory as a governor has it: the log's changes, which it scans for the names that a draft concerns.
//!
//! A command makes one change, and ends. A scan of a million names takes a small part of the time that
//! indexing them would.

use std::collections::BTreeSet;
use std::sync::Arc;

use base::Fingerprint;
use ledger::{Isin, Party};
use rustc_hash::FxHashSet;

use crate::skimmed_change::{NameHash, SkimmedChange};
use crate::{Change, Delta, Directory, NewInstrument, Subject};

#[derive(Clone, Default)]
pub(crate) struct DirectoryLog {
    changes: Vec<Arc<LoggedChange>>,
    /// For each of those, the subject of the change to the registry with which it was read.
    subjects: Vec<Fingerprint>,
    /// The names from before format 5. A change of that time counts only if it contradicts none of them.
    unnumbered: Directory,
}

enum LoggedChange {
    Decoded(Box<Delta>),
    Skimmed(SkimmedChange),
}

impl LoggedChange {
    /// `None` only if it has none of those names.
    fn delta_if_of(&self, concerns: &Concerns) -> Option<Delta> {
        match self {
            Self::Decoded(delta) => Some(Delta::clone(delta)),
            Self::Skimmed(change) => {
                change.names.iter().any(|it| concerns.0.contains(it)).then(|| change.delta())
            }
        }
    }
}

/// The names and ISINs on which the draft of a change can depend. A collision only makes the excerpt larger.
#[derive(Default)]
struct Concerns(FxHashSet<NameHash>);

impl Concerns {
    fn of(change: &Change) -> Self {
        let mut this = Self::default();
        match change {
            Change::Admit { parties, .. } => this.add(parties.iter().map(Party::as_str)),
            Change::AddParty { party, .. }
            | Change::Suspend { subject: Subject::Party(party), .. } => this.add([party.as_str()]),
            Change::AddInstrument { instrument, listing } => {
                this.add([instrument.as_str(), listing.issuer.as_str()]);
            }
            Change::Suspend { subject: Subject::Instrument(instrument), .. } => {
                this.add([instrument.as_str()]);
            }
            Change::SetMaturity { instrument, maturity } => {
                this.add([instrument.as_str(), maturity.currency.as_str()]);
            }
            Change::Add(rows) => {
                this.add(rows.parties.iter().map(|it| it.name.as_str()));
                for NewInstrument { name, issuer, isin, .. } in &rows.instruments {
                    this.add([name.as_str(), issuer.as_str()]);
                    this.add(isin.as_ref().map(Isin::as_str));
                }
            }
            _ => {}
        }
        this
    }

    fn add<'a>(&mut self, names: impl IntoIterator<Item = &'a str>) {
        self.0.extend(names.into_iter().map(NameHash::of));
    }

    /// Whether a correction counts for one name depends on what all its other names had.
    fn add_corrected_together(&mut self, delta: &Delta) {
        let Delta { parties, instruments, details, .. } = delta;
        let added = parties
            .iter()
            .map(|it| it.0.as_str())
            .chain(instruments.iter().map(|it| it.0.as_str()));
        let added = FxHashSet::from_iter(added.filter(|it| self.has(it)));
        let described = || {
            details
                .bics
                .keys()
                .map(Party::as_str)
                .chain(details.instruments.keys().map(|it| it.as_str()))
        };
        if delta.corrects_whole && described().any(|it| self.has(it) && !added.contains(it)) {
            self.add(described());
        }
    }

    fn has(&self, name: &str) -> bool {
        self.0.contains(&NameHash::of(name))
    }
}

impl DirectoryLog {
    pub fn push(&mut self, delta: Delta) {
        // What the nodes pass over, a governor does too.
        if !delta.is_unnumbered || self.unnumbered.amend(delta.clone()).is_ok() {
            self.changes.push(LoggedChange::Decoded(delta.into()).into());
        }
    }

    pub fn push_skimmed(&mut self, change: SkimmedChange) {
        self.changes.push(LoggedChange::Skimmed(change).into());
    }

    /// Of all that has been pushed since the last call.
    pub fn set_subject(&mut self, subject: Fingerprint) {
        self.subjects.resize(self.changes.len(), subject);
    }

    /// Those of the changes with these `subjects` that gave reference data to a name to which `later` gives some.
    pub fn overwritten_by(
        &self,
        later: &Delta,
        subjects: &BTreeSet<Fingerprint>,
    ) -> Vec<Fingerprint> {
        let (later, mut concerns) = (&later.details, Concerns::default());
        concerns.add(later.bics.keys().map(|it| it.as_str()));
        concerns.add(later.instruments.keys().map(|it| it.as_str()));
        let overlaps = |Delta { details, .. }: Delta| {
            details.bics.keys().any(|it| later.bics.contains_key(it))
                || details.instruments.keys().any(|it| later.instruments.contains_key(it))
        };
        let overwritten = self.subjects.iter().zip(&self.changes).filter(|(subject, change)| {
            subjects.contains(subject) && change.delta_if_of(&concerns).is_some_and(overlaps)
        });
        overwritten.map(|(subject, _)| *subject).collect()
    }

    pub fn whole(&self) -> Directory {
        add_up(self.changes.iter().map(|change| match &**change {
            LoggedChange::Decoded(delta) => Delta::clone(delta),
            LoggedChange::Skimmed(change) => change.delta(),
        }))
    }

    /// It has every entry that `change` concerns. Its numbers mean nothing.
    pub fn excerpt_for(&self, change: &Change) -> Directory {
        let mut concerns = Concerns::of(change);
        // Whether a name takes reference data depends on all that it has had, so those that it met are read from the start.
        loop {
            let (count, excerpt) = (concerns.0.len(), self.excerpt_of(&mut concerns));
            if concerns.0.len() == count {
                return excerpt;
            }
        }
    }

    fn excerpt_of(&self, concerns: &mut Concerns) -> Directory {
        add_up(self.changes.iter().filter_map(|change| {
            let mut delta = change.delta_if_of(concerns)?;
            concerns.add_corrected_together(&delta);
            delta.parties.retain(|(name, _)| concerns.has(name.as_str()));
            delta.instruments.retain(|(name, _)| concerns.has(name.as_str()));
            delta.details.bics.retain(|name, _| concerns.has(name.as_str()));
            delta.details.maturities.retain(|name, _| concerns.has(name.as_str()));
            delta.details.instruments.retain(|name, it| {
                concerns.has(name.as_str())
                    || it.isin.iter().any(|isin| concerns.has(isin.as_str()))
            });
            // One that has had an ISIN of this change is followed from then on, since it may give that up.
            concerns.add(delta.details.instruments.keys().map(|it| it.as_str()));
            Some(Delta { is_unnumbered: false, ..delta })
        }))
    }
}

fn add_up(deltas: impl Iterator<Item = Delta>) -> Directory {
    let mut directory = Directory::default();
    deltas.for_each(|it| directory.amend(it).expect("only those that count are kept"));
    directory
}

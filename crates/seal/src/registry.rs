//! Who is who. Only a quorum of governors changes it, and only through the log.
//!
//! The log keeps every change for ever, so a change holds only what is new (delta encoding). Every
//! reader receives all of them, from the first. Those of the directory are under a
//! [`DirectoryKey`](crate::DirectoryKey), which only participants and governors have.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::sync::Arc;

use commit::codec::{Malformed, require};
use commit::{Confirmers, Roster, changed};
use ledger::{
    Bic, Calendar, Code, Instrument, InstrumentDetails, InstrumentKind, Leg, NameWidths, Party,
    Problem,
};
use serde::{Deserialize, Serialize};
use stream::MemberId;

use crate::{Extent, Number, Section, Source};

/// Keeps one of a founding's entries far below the size of the largest submission.
const ENTRIES_PER_CHANGE: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Registry {
    pub roster: Roster,
    pub directory: Directory,
}

/// The half of the registry that only participants see. A node looks its names up in its store, and a
/// client holds only those that it uses.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Directory {
    /// Each party's host.
    pub parties: Section<Party, MemberId>,
    pub instruments: Section<Instrument, Listing>,
    /// Those of the names that are held in memory. A node has them only in its store.
    pub details: Details,
    /// Whether each is suspended now. Those that never were are not listed.
    pub suspended_parties: BTreeMap<Party, bool>,
    pub suspended_instruments: BTreeMap<Instrument, bool>,
    pub calendar: Arc<Calendar>,
}

/// Reference data, for the names that have any. A later entry replaces an earlier one.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub struct Details {
    pub bics: BTreeMap<Party, Bic>,
    pub instruments: BTreeMap<Instrument, InstrumentDetails>,
    /// The first that an instrument is given stands. A change has them after all else.
    #[serde(skip)]
    pub maturities: BTreeMap<Instrument, ledger::Maturity>,
    /// The parties that issue something. No change has this: a node works it out for its answers.
    #[serde(skip)]
    pub issuers: BTreeSet<Party>,
}

impl PartialEq for Details {
    fn eq(&self, other: &Self) -> bool {
        self.bics == other.bics
            && self.instruments == other.instruments
            && self.maturities == other.maturities
    }
}

impl Details {
    /// Of the names that `other` has.
    pub(crate) fn for_names_in(&self, other: &Self) -> Self {
        let mut found = self.clone();
        found.bics.retain(|name, _| other.bics.contains_key(name));
        found.instruments.retain(|name, _| other.instruments.contains_key(name));
        found
    }

    /// An instrument that has been given none has 0.
    pub fn decimals(&self, instrument: &Instrument) -> ledger::Decimals {
        self.instruments.get(instrument).and_then(|it| it.decimals).unwrap_or_default()
    }
}

/// All of a [`Directory`] but its names. It is small, and a node stores it as one row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub parties: Extent,
    pub instruments: Extent,
    pub suspended_parties: BTreeMap<Party, bool>,
    pub suspended_instruments: BTreeMap<Instrument, bool>,
    pub calendar: Arc<Calendar>,
}

/// What one entry of the log changes in the directory. New names are numbered in the order given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub parties: Vec<(Party, MemberId)>,
    pub instruments: Vec<(Instrument, Listing)>,
    pub details: Details,
    pub suspended_parties: BTreeMap<Party, bool>,
    pub suspended_instruments: BTreeMap<Instrument, bool>,
    /// It replaces the whole calendar.
    pub calendar: Option<Arc<Calendar>>,
    /// Whether it is from before format 5. Its names then get their shared numbers at the upgrade.
    #[serde(skip)]
    pub is_unnumbered: bool,
    /// From format 6: what the names in `details` had when this was drafted. It is encoded after the whole change.
    #[serde(skip)]
    pub replaced: Option<Details>,
    /// From format 7: its corrections take effect together or not at all.
    #[serde(skip)]
    pub corrects_whole: bool,
    /// From format 8: the ledger is for tests, so its maturities need no notice. It counts only in the log's first entry.
    #[serde(skip)]
    pub is_for_tests: bool,
}

impl Delta {
    pub(crate) fn unnumbered() -> Self {
        Self { is_unnumbered: true, ..Self::default() }
    }

    /// Compare and swap: a name keeps reference data that it has been given since this was drafted, and then
    /// no other is corrected. The names that it adds still count, as a later entry may rest on them.
    fn drop_overtaken(&mut self, present: &Details) {
        let Some(Details { bics, instruments, .. }) = &self.replaced else { return };
        let is_overtaken = drop_changed(&mut self.details.bics, bics, &present.bics)
            | drop_changed(&mut self.details.instruments, instruments, &present.instruments);
        if is_overtaken && self.corrects_whole {
            keep_added(&mut self.details.bics, &self.parties);
            keep_added(&mut self.details.instruments, &self.instruments);
        }
    }
}

/// Drops what is `wanted` for the names that have changed. Returns whether any has changed to something else.
fn drop_changed<K: Ord, V: PartialEq>(
    wanted: &mut BTreeMap<K, V>,
    drafted: &BTreeMap<K, V>,
    present: &BTreeMap<K, V>,
) -> bool {
    let changed = wanted.extract_if(.., |name, _| present.get(name) != drafted.get(name));
    changed.filter(|(name, value)| present.get(name) != Some(value)).count() > 0
}

fn keep_added<K: Ord, V, T>(wanted: &mut BTreeMap<K, V>, added: &[(K, T)]) {
    let added = BTreeSet::from_iter(added.iter().map(|(name, _)| name));
    wanted.retain(|name, _| added.contains(name));
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub kind: InstrumentKind,
    pub issuer: Party,
}

impl Directory {
    /// A directory whose names are in these sources.
    pub fn over(
        summary: Summary,
        parties: Option<Arc<dyn Source<Party, MemberId>>>,
        instruments: Option<Arc<dyn Source<Instrument, Listing>>>,
    ) -> Self {
        Self {
            parties: Section::new(summary.parties, parties),
            instruments: Section::new(summary.instruments, instruments),
            details: Details::default(),
            suspended_parties: summary.suspended_parties,
            suspended_instruments: summary.suspended_instruments,
            calendar: summary.calendar,
        }
    }

    /// The same directory, as one has it who has looked nothing up yet.
    pub fn without_names(&self) -> Self {
        let mut bare = Self::over(self.summary(), None, None);
        if !self.parties.has_shared_numbers() {
            bare.unshare_numbers();
        }
        bare
    }

    /// Keeps in memory those of these names that `other` has, and the instruments' issuers.
    pub fn hold_from(&mut self, other: &Self, parties: &[Party], instruments: &[Instrument]) {
        let mut parties = parties.to_vec();
        for name in instruments {
            if let Some((number, listing)) = other.instruments.entry(name) {
                parties.push(listing.issuer.clone());
                self.instruments.hold(number, name.clone(), listing);
            }
        }
        for name in parties {
            if let Some((number, host)) = other.parties.entry(&name) {
                self.parties.hold(number, name, host);
            }
        }
    }

    /// Keeps in memory all that another part of the same directory holds.
    pub fn absorb(&mut self, other: &Self) {
        self.parties.absorb(&other.parties);
        self.instruments.absorb(&other.instruments);
        let Details { bics, instruments, maturities, issuers } = other.details.clone();
        self.details.maturities.extend(maturities);
        self.details.bics.extend(bics);
        self.details.instruments.extend(instruments);
        self.details.issuers.extend(issuers);
    }

    /// How many names it has in memory.
    pub fn held_count(&self) -> usize {
        self.parties.held_count() + self.instruments.held_count()
    }

    pub fn summary(&self) -> Summary {
        Summary {
            parties: self.parties.extent(),
            instruments: self.instruments.extent(),
            suspended_parties: self.suspended_parties.clone(),
            suspended_instruments: self.suspended_instruments.clone(),
            calendar: self.calendar.clone(),
        }
    }

    /// What takes a reader from `earlier` to this, which must hold its later names in memory.
    pub fn changes_since(&self, earlier: &Self) -> Delta {
        Delta {
            parties: added(&self.parties, &earlier.parties),
            instruments: added(&self.instruments, &earlier.instruments),
            details: Details {
                bics: changed(&self.details.bics, &earlier.details.bics),
                instruments: changed(&self.details.instruments, &earlier.details.instruments),
                maturities: changed(&self.details.maturities, &earlier.details.maturities),
                ..Details::default()
            },
            suspended_parties: changed(&self.suspended_parties, &earlier.suspended_parties),
            suspended_instruments: changed(
                &self.suspended_instruments,
                &earlier.suspended_instruments,
            ),
            calendar: (self.calendar != earlier.calendar).then(|| self.calendar.clone()),
            is_unnumbered: false,
            replaced: None,
            corrects_whole: false,
            is_for_tests: false,
        }
    }

    /// Its names, in pieces that each fit a submission. Parties go before instruments, so that nobody
    /// meets an instrument without its issuer.
    pub(crate) fn pieces(&self) -> impl Iterator<Item = Self> {
        let (mut parties, mut instruments) = (self.parties.iter(), self.instruments.iter());
        std::iter::from_fn(move || {
            let parties = Section::from_iter(parties.by_ref().take(ENTRIES_PER_CHANGE));
            let instruments =
                instruments.by_ref().take(ENTRIES_PER_CHANGE - parties.len()).collect();
            let mut details = Details::default();
            let described = |name| self.details.instruments.get(&name).map(|it| (name, it.clone()));
            details.instruments.extend(Section::names(&instruments).filter_map(described));
            Some(Self { parties, instruments, details, ..Self::default() })
                .filter(|it| it.size() > 0)
        })
    }

    /// Gives the names from before format 5 the numbers that all readers share. It must hold them all.
    pub fn share_numbers(&mut self) {
        self.parties.share_numbers();
        self.instruments.share_numbers();
    }

    /// Notes that its numbers are from before format 5.
    pub fn unshare_numbers(&mut self) {
        self.parties.unshare_numbers();
        self.instruments.unshare_numbers();
    }

    /// Makes an authentic change. It never gives a party another host, or an instrument another issuer, so a
    /// trade's stakeholders and their hosts are the same at its commit as at its request. An entry that
    /// would is passed over. Before format 5 the whole change is, and this fails.
    pub fn amend(&mut self, mut delta: Delta) -> Result<(), Malformed> {
        if delta.is_unnumbered {
            require(agree(&delta.parties, &self.parties))?;
            require(agree(&delta.instruments, &self.instruments))?;
            self.unshare_numbers();
        } else {
            self.share_numbers();
        }
        delta.drop_overtaken(&self.details);
        self.parties.extend(delta.parties);
        self.instruments.extend(delta.instruments);
        self.details.bics.extend(delta.details.bics);
        self.details.instruments.extend(delta.details.instruments);
        for (instrument, maturity) in delta.details.maturities {
            self.details.maturities.entry(instrument).or_insert(maturity);
        }
        self.suspended_parties.extend(delta.suspended_parties);
        self.suspended_instruments.extend(delta.suspended_instruments);
        delta.calendar.into_iter().for_each(|calendar| self.calendar = calendar);
        Ok(())
    }

    /// Whether the submitter, or a sender, receiver or instrument of these legs, is suspended. It is
    /// asked once, as of a request's timestamp, so a trade in flight is never touched.
    pub fn suspends<'a>(&self, submitter: &Party, mut legs: impl Iterator<Item = &'a Leg>) -> bool {
        if self.suspended_parties.is_empty() && self.suspended_instruments.is_empty() {
            return false;
        }
        self.is_party_suspended(submitter)
            || legs.any(|leg| {
                self.is_party_suspended(&leg.sender)
                    || self.is_party_suspended(&leg.receiver)
                    || self.is_instrument_suspended(&leg.instrument)
            })
    }

    pub fn is_party_suspended(&self, party: &Party) -> bool {
        self.suspended_parties.get(party) == Some(&true)
    }

    pub fn is_instrument_suspended(&self, instrument: &Instrument) -> bool {
        self.suspended_instruments.get(instrument) == Some(&true)
    }

    /// A directory never loses a name, so of two, the larger knows all that the other does.
    pub fn size(&self) -> usize {
        self.parties.len() + self.instruments.len()
    }

    pub fn name_widths(&self) -> NameWidths {
        let [party, instrument] = [self.parties.extent(), self.instruments.extent()];
        NameWidths::new(party.longest as usize, instrument.longest as usize)
    }

    pub fn host(&self, party: &Party) -> Result<MemberId, Problem> {
        let unknown = || Problem::new(Code::UnknownParty, format!("There is no party {party}"));
        self.parties.get(party).ok_or_else(unknown)
    }

    pub fn is_hosted_by(&self, party: &Party, member: MemberId) -> bool {
        self.parties.get(party) == Some(member)
    }

    pub fn issuer(&self, instrument: &Instrument) -> Result<Party, Problem> {
        let unknown = || {
            Problem::new(Code::UnknownInstrument, format!("There is no instrument {instrument}"))
        };
        self.instruments.get(instrument).map(|listing| listing.issuer).ok_or_else(unknown)
    }

    /// Its sender, its receiver, and its instrument's issuer.
    pub fn stakeholders(&self, leg: &Leg) -> impl Iterator<Item = Party> + use<> {
        let sides = [leg.sender.clone(), leg.receiver.clone()];
        sides.into_iter().chain(self.instruments.get(&leg.instrument).map(|it| it.issuer))
    }

    pub fn is_stakeholder(&self, party: &Party, leg: &Leg) -> bool {
        leg.has_side(party) || self.is_issuer(party, &leg.instrument)
    }

    pub fn is_issuer(&self, party: &Party, instrument: &Instrument) -> bool {
        self.instruments.get(instrument).is_some_and(|it| it.issuer == *party)
    }

    /// The hosts of a leg's stakeholders. Only a valid leg has any.
    pub fn confirmers(&self, leg: &Leg) -> Result<Confirmers, Problem> {
        let issuer = &self.issuer(&leg.instrument)?;
        let hosts = [self.host(&leg.sender)?, self.host(&leg.receiver)?, self.host(issuer)?];
        leg.check(issuer)?;
        Ok(hosts.into())
    }
}

fn added<K: AsRef<str> + Clone + Hash + Ord, V: Clone + PartialEq>(
    now: &Section<K, V>,
    earlier: &Section<K, V>,
) -> Vec<(K, V)> {
    let added = now.held_from(Number(earlier.extent().count));
    added.map(|(_, name, value)| (name.clone(), value.clone())).collect()
}

fn agree<K: AsRef<str> + Clone + Hash + Ord, V: Clone + PartialEq>(
    entries: &[(K, V)],
    known: &Section<K, V>,
) -> bool {
    entries.iter().all(|(name, value)| known.get(name).is_none_or(|known| known == *value))
}

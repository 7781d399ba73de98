//! Who is who. Only a quorum of governors changes it, and only through the log.
//!
//! The log keeps every change for ever, so a change holds only what is new (delta encoding). Every
//! reader receives all of them, from the first. Those of the directory are under a
//! [`DirectoryKey`](crate::DirectoryKey), which only participants and governors have.

use std::collections::BTreeMap;

use commit::codec::{Malformed, require};
use commit::{Confirmers, Roster, changed};
use ledger::{Code, Instrument, InstrumentKind, Leg, NameWidths, Party, Problem};
use serde::{Deserialize, Serialize};
use stream::MemberId;

use crate::Indexed;

/// Keeps one of a founding's entries far below the size of the largest submission.
const ENTRIES_PER_CHANGE: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Registry {
    pub roster: Roster,
    pub directory: Directory,
}

/// The half of the registry that only participants see.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// Each party's host.
    pub parties: Indexed<Party, MemberId>,
    pub instruments: Indexed<Instrument, Listing>,
    /// Whether each is suspended now. Those that never were are not listed.
    pub suspended_parties: BTreeMap<Party, bool>,
    pub suspended_instruments: BTreeMap<Instrument, bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub kind: InstrumentKind,
    pub issuer: Party,
}

impl Directory {
    /// What takes a reader from `earlier` to this.
    pub(crate) fn changes_since(&self, earlier: &Self) -> Self {
        Self {
            parties: changed(&self.parties, &earlier.parties),
            instruments: changed(&self.instruments, &earlier.instruments),
            suspended_parties: changed(&self.suspended_parties, &earlier.suspended_parties),
            suspended_instruments: changed(
                &self.suspended_instruments,
                &earlier.suspended_instruments,
            ),
        }
    }

    /// Its names, in pieces that each fit a submission. Parties go before instruments, so that nobody
    /// meets an instrument without its issuer.
    pub(crate) fn pieces(&self) -> impl Iterator<Item = Self> + use<> {
        let mut parties = (*self.parties).clone().into_iter();
        let mut instruments = (*self.instruments).clone().into_iter();
        std::iter::from_fn(move || {
            let parties = Indexed::from_iter(parties.by_ref().take(ENTRIES_PER_CHANGE));
            let instruments =
                instruments.by_ref().take(ENTRIES_PER_CHANGE - parties.len()).collect();
            Some(Self { parties, instruments, ..Self::default() }).filter(|it| it.size() > 0)
        })
    }

    /// Makes an authentic change, but only if it gives no party another host, and no instrument another
    /// issuer. So a trade's stakeholders and their hosts are the same at its commit as at its request.
    pub fn amend(&mut self, mut delta: Self) -> Result<(), Malformed> {
        require(agree(&self.parties, &delta.parties))?;
        require(agree(&self.instruments, &delta.instruments))?;
        self.parties.extend(std::mem::take(&mut *delta.parties));
        self.instruments.extend(std::mem::take(&mut *delta.instruments));
        self.suspended_parties.extend(delta.suspended_parties);
        self.suspended_instruments.extend(delta.suspended_instruments);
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
        let party = self.parties.longest(|it| it.as_str().len());
        NameWidths::new(party, self.instruments.longest(|it| it.as_str().len()))
    }

    pub fn host(&self, party: &Party) -> Result<MemberId, Problem> {
        let unknown = || Problem::new(Code::UnknownParty, format!("There is no party {party}"));
        self.parties.get(party).copied().ok_or_else(unknown)
    }

    pub fn is_hosted_by(&self, party: &Party, member: MemberId) -> bool {
        self.parties.get(party) == Some(&member)
    }

    pub fn issuer(&self, instrument: &Instrument) -> Result<&Party, Problem> {
        let unknown = || {
            Problem::new(Code::UnknownInstrument, format!("There is no instrument {instrument}"))
        };
        self.instruments.get(instrument).map(|listing| &listing.issuer).ok_or_else(unknown)
    }

    /// Its sender, its receiver, and its instrument's issuer.
    pub fn stakeholders<'a>(&'a self, leg: &'a Leg) -> impl Iterator<Item = &'a Party> {
        [&leg.sender, &leg.receiver].into_iter().chain(self.issuer(&leg.instrument).ok())
    }

    pub fn is_stakeholder(&self, party: &Party, leg: &Leg) -> bool {
        self.stakeholders(leg).any(|it| it == party)
    }

    /// The hosts of a leg's stakeholders. Only a valid leg has any.
    pub fn confirmers(&self, leg: &Leg) -> Result<Confirmers, Problem> {
        let issuer = self.issuer(&leg.instrument)?;
        let hosts = [self.host(&leg.sender)?, self.host(&leg.receiver)?, self.host(issuer)?];
        leg.check(issuer)?;
        Ok(hosts.into())
    }
}

fn agree<K: Ord, V: PartialEq>(known: &BTreeMap<K, V>, new: &BTreeMap<K, V>) -> bool {
    new.iter().all(|(key, value)| known.get(key).is_none_or(|known| known == value))
}

//! Who exists and what they hold before the clock starts.

use std::collections::BTreeSet;
use std::ops::Index;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::LotName;

/// Declares the id of one kind of named thing, and the ways to add, find and list such things.
macro_rules! named {
    ($id:ident, $item:ident, $list:ident, $by_name:ident, $add:ident, $find:ident, $ids:ident) => {
        #[doc = concat!("A place in [`World::", stringify!($list), "`].")]
        #[derive(
            Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $id(pub u32);

        impl $id {
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl Index<$id> for World {
            type Output = $item;

            fn index(&self, id: $id) -> &$item {
                &self.$list[id.index()]
            }
        }

        impl World {
            /// # Panics
            /// If the name is taken.
            pub fn $add(&mut self, item: $item) -> $id {
                let id = $id(self.$list.len() as u32);
                let earlier = self.$by_name.insert(item.name.as_str().into(), id);
                assert!(earlier.is_none(), "the name {} is taken", item.name);
                self.$list.push(item);
                id
            }

            pub fn $find(&self, name: &str) -> Option<$id> {
                self.$by_name.get(name).copied()
            }

            pub fn $list(&self) -> &[$item] {
                &self.$list
            }

            pub fn $ids(&self) -> impl ExactSizeIterator<Item = $id> + Clone + use<> {
                (0..self.$list.len() as u32).map($id)
            }
        }
    };
}

/// Indexed by its ids: `world[leg.from].name`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct World {
    participants: Vec<Participant>,
    parties: Vec<Party>,
    instruments: Vec<Instrument>,
    participant_names: FxHashMap<SmolStr, ParticipantId>,
    party_names: FxHashMap<SmolStr, PartyId>,
    instrument_names: FxHashMap<SmolStr, InstrumentId>,
    /// A position may have several, which add up.
    pub holdings: Vec<Holding>,
    pub lots: Vec<Lot>,
    /// The participant that puts waiting trades together in batches.
    pub netting_agent: Option<ParticipantId>,
    /// These participants are down from before the clock starts until the books are closed.
    pub down: BTreeSet<ParticipantId>,
}

named!(
    ParticipantId,
    Participant,
    participants,
    participant_names,
    add_participant,
    participant_id,
    participant_ids
);
named!(PartyId, Party, parties, party_names, add_party, party_id, party_ids);
named!(
    InstrumentId,
    Instrument,
    instruments,
    instrument_names,
    add_instrument,
    instrument_id,
    instrument_ids
);

/// An owner and an instrument.
pub type Position = (PartyId, InstrumentId);

impl World {
    /// For messages.
    pub fn describe(&self, (owner, instrument): Position) -> String {
        format!("{}'s {}", self[owner].name, self[instrument].name)
    }

    pub fn set_replicas(&mut self, participant: ParticipantId, replicas: u8) {
        self.participants[participant.index()].replicas = replicas;
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Participant {
    pub name: String,
    pub replicas: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Party {
    pub name: String,
    pub participant: ParticipantId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instrument {
    pub name: String,
    pub kind: InstrumentKind,
    pub issuer: PartyId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum InstrumentKind {
    Cash,
    Bond,
    Fund,
    Equity,
}

/// An opening balance, issued as that many contracts of near-equal size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    pub owner: PartyId,
    pub instrument: InstrumentId,
    pub amount: u64,
    pub contracts: u32,
}

/// One contract that trades name by its label. It is no part of any holding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lot {
    pub label: LotName,
    pub owner: PartyId,
    pub instrument: InstrumentId,
    pub amount: u64,
}

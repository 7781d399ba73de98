//! A list of runs, packed. A trade shows about twenty, and as they are they would be most of the
//! record of a long replay.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ContractId, Run};
use crate::spill;
use crate::trace::{InstrumentId, PartyId};

/// Nothing is lost, so two lists are equal just if their bytes are.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs(Bytes);

/// Its offset is XORed with the one before, which is mostly the same or close, and so is short.
type PackedId = (u64, u32, u32);
type Packed<'a> = (u32, u32, PackedId, PackedId, u32, u64, Option<&'a str>);

impl Runs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn to_vec(&self) -> Vec<Run> {
        self.iter().collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = Run> {
        let (mut rest, mut offset) = (&*self.0, 0);
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            let packed: Packed;
            (packed, rest) = postcard::take_from_bytes(rest).expect("it was packed here");
            let (owner, instrument, first, last, count, amount, lot) = packed;
            let [first, last] = [first, last].map(|(change, leg, serial)| {
                offset ^= change;
                ContractId { offset, leg, serial }
            });
            let (owner, instrument) = (PartyId(owner), InstrumentId(instrument));
            Some(Run { owner, instrument, first, last, count, amount, lot: lot.map(Into::into) })
        })
    }
}

impl<T: AsRef<[Run]>> From<T> for Runs {
    fn from(runs: T) -> Self {
        let (mut bytes, mut offset) = (Vec::with_capacity(32 * runs.as_ref().len()), 0);
        for Run { owner, instrument, first, last, count, amount, lot } in runs.as_ref() {
            let [first, last] = [first, last].map(|id| {
                (std::mem::replace(&mut offset, id.offset) ^ id.offset, id.leg, id.serial)
            });
            let lot = lot.as_ref().map(|lot| lot.as_str());
            let packed: Packed = (owner.0, instrument.0, first, last, *count, *amount, lot);
            spill::pack(&packed, &mut bytes);
        }
        Self(bytes.into())
    }
}

impl fmt::Debug for Runs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_a_node_shows_comes_back_as_it_was() {
        let run = |first, last, lot: Option<&str>| Run {
            owner: PartyId(u32::MAX),
            instrument: InstrumentId(2),
            first: ContractId { offset: first, leg: 3, serial: 4 },
            last: ContractId { offset: last, leg: 5, serial: u32::MAX },
            count: 0,
            amount: u64::MAX,
            lot: lot.map(Into::into),
        };
        let runs = [run(u64::MAX, 7, None), run(7, 7, Some("L17@1")), run(0, 1 << 50, Some(""))];
        assert_eq!(Vec::from_iter(Runs::from(&runs).iter()), runs);
    }
}

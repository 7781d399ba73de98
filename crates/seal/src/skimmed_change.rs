//! A change that only lists names, which a governor keeps encoded beside the hashes of those names.
//!
//! A draft concerns a few of a million names. Skimming them takes a small part of the time that decoding would.

use base::version::{Feature, Protocol, Version};
use commit::codec::decode;
use ledger::{Decimals, InstrumentKind};
use serde::{Deserialize, Deserializer};
use stream::MemberId;

use crate::Delta;
use crate::directory_key::OpenChange;

/// Names that differ only in case clash, and so have one hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct NameHash(u64);

impl NameHash {
    pub fn of(name: impl AsRef<[u8]>) -> Self {
        let capitals = name.as_ref().iter().map(|it| u64::from(it.to_ascii_uppercase()));
        Self(capitals.fold(0, |hash, byte| hash.wrapping_mul(129).wrapping_add(byte)))
    }
}

impl<'de> Deserialize<'de> for NameHash {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(input).map(Self::of)
    }
}

/// An [`OpenChange`], field by field. Each `u8` is an option or a list that must be empty, and is then one zero.
type Outline = (
    u8,
    Vec<(NameHash, MemberId)>,
    Vec<(NameHash, InstrumentKind, NameHash)>,
    Vec<(NameHash, NameHash)>,
    Vec<(NameHash, Option<Decimals>, Option<NameHash>)>,
    [u8; 4],
);

pub(crate) struct SkimmedChange {
    plaintext: Vec<u8>,
    /// It lists or describes these parties and instruments, and gives these ISINs.
    pub names: Vec<NameHash>,
}

impl SkimmedChange {
    /// Returns `None` if the change does anything else, or is from before format 5.
    pub fn of(plaintext: Vec<u8>) -> Option<Self> {
        let (version, bytes) = Version::split(&plaintext);
        version.filter(|it| Protocol::of(*it).allows(Feature::DirectoryRows))?;
        let Ok((0, parties, instruments, bics, details, [0, 0, 0, 0])) = decode::<Outline>(bytes)
        else {
            return None;
        };
        let mut names = Vec::from_iter(parties.iter().map(|it| it.0));
        names.extend(instruments.iter().map(|it| it.0));
        names.extend(bics.iter().map(|it| it.0));
        names.extend(details.iter().map(|it| it.0));
        names.extend(details.iter().filter_map(|it| it.2));
        // One that names nothing here gives a maturity.
        (!names.is_empty()).then_some(Self { plaintext, names })
    }

    /// It is empty if it cannot be decoded, since the nodes then pass it over.
    pub fn delta(&self) -> Delta {
        OpenChange::from_plaintext(&self.plaintext).map(|it| it.delta).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use commit::codec::encode;
    use ledger::InstrumentDetails;

    use super::*;
    use crate::Listing;

    #[test]
    fn skimming_finds_every_name_and_leaves_any_other_change_to_be_decoded() {
        let skim = |delta: &Delta| {
            let change = OpenChange { key_before: None, delta: delta.clone(), holders: None };
            SkimmedChange::of(Version::CURRENT.marked(&encode(&change)))
        };
        let listing = Listing { kind: InstrumentKind::Bond, issuer: "mint".parse().unwrap() };
        let (decimals, isin) = ("2".parse().ok(), "US0378331005".parse().ok());
        let mut delta = Delta { corrects_whole: true, ..Delta::default() };
        delta.parties.push(("a".parse().unwrap(), MemberId(300)));
        delta.instruments.push(("b".parse().unwrap(), listing));
        delta.details.bics.insert("c".parse().unwrap(), "DEUTDEFF".parse().unwrap());
        delta
            .details
            .instruments
            .insert("D".parse().unwrap(), InstrumentDetails { decimals, isin });
        let skimmed = skim(&delta).unwrap();
        assert_eq!(skimmed.names, ["a", "B", "c", "D", "US0378331005"].map(NameHash::of));
        assert_eq!(skimmed.delta(), delta);
        delta.suspended_instruments.insert("b".parse().unwrap(), true);
        assert!(skim(&delta).is_none());
    }
}

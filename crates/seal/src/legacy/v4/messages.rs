//! Requests as format 4 sealed them. Each view had the header, each part its own encapsulation, and each
//! parcel the name of its trade.
//!
//! They are written until the upgrade, and read for ever: clients of that format go on sealing them, and a
//! coordinator may hold a parcel for as long as its instruction stands.

use std::collections::BTreeMap;

use base::version::{Frozen, Version};
use bytes::Bytes;
use commit::codec::{Malformed, decode_bounded, encode, require};
use commit::{Keyring, Roster, SealedPart};
use envelope::{Channels, Purpose};
use ledger::{Leg, Offset, Party, Problem, TradeKey};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::Blinding;

use crate::{CommandHash, Directory, Draft, Header, KeyIds, Salted, SideTags, Validity, parcel};

const VIEW: Purpose = "harbourline view";
const PARCEL: Purpose = "harbourline parcel";

#[derive(Serialize, Deserialize)]
struct View {
    header: Salted<Header>,
    contents: Contents,
    blinding: Blinding,
    sides: Option<SideTags>,
    terms: Option<CommandHash>,
}

#[derive(Serialize, Deserialize)]
enum Contents {
    Legs(Vec<(u8, Salted<Leg>)>),
    Parcels { parcels: Vec<PlacedParcel>, waits: bool },
}

#[derive(Serialize, Deserialize)]
struct PlacedParcel {
    author: MemberId,
    ciphertext: Bytes,
    indexes: Vec<u8>,
}

impl Frozen for Contents {
    const LAST: Version = Version(4);
    type Today = crate::Contents;

    fn thaw(self) -> crate::Contents {
        let thaw = |PlacedParcel { author, ciphertext, indexes }| crate::PlacedParcel {
            author,
            validity: Validity::default(),
            ciphertext,
            indexes,
        };
        match self {
            Self::Legs(legs) => crate::Contents::Legs(legs),
            Self::Parcels { parcels, waits } => {
                crate::Contents::Parcels { parcels: parcels.into_iter().map(thaw).collect(), waits }
            }
        }
    }

    fn freeze(today: &crate::Contents) -> Self {
        let freeze = |crate::PlacedParcel { author, ciphertext, indexes, .. }| PlacedParcel {
            author,
            ciphertext,
            indexes,
        };
        match today.clone() {
            crate::Contents::Legs(legs) | crate::Contents::NetLegs(legs) => Self::Legs(legs),
            crate::Contents::Parcels { parcels, waits } => {
                Self::Parcels { parcels: parcels.into_iter().map(freeze).collect(), waits }
            }
        }
    }
}

pub fn encrypt(
    draft: &Draft,
    roster: &Roster,
    directory: &Directory,
    channels: &Channels,
    rng: &mut impl CryptoRng,
) -> Result<crate::Sealed, Problem> {
    let write = |view: &crate::View| {
        let crate::View { header, contents, blinding, sides, terms } = view.clone();
        let view = View { header, contents: Contents::freeze(&contents), blinding, sides, terms };
        (VIEW, directory.name_widths().pad(|| encode(&view)))
    };
    let parts = draft.parts(write, |member, purpose, plaintext| {
        channels.seal(roster.keys(member)?, purpose, plaintext, rng).ok()
    })?;
    Ok(crate::Sealed::new(None, parts, roster))
}

pub(crate) fn decrypt_view(part: SealedPart, reader: &Keyring) -> Result<crate::View, Malformed> {
    let View { header, contents, blinding, sides, terms } =
        decode_bounded(&part.decrypt(VIEW, reader)?)?;
    Ok(crate::View { header, contents: contents.thaw(), blinding, sides, terms })
}

#[derive(Serialize, Deserialize)]
struct Parcel {
    sender: Party,
    key: TradeKey,
    expires_at: Offset,
    released_as_of: Option<Offset>,
    legs: Vec<Salted<Leg>>,
}

pub(crate) fn encrypt_parcel(
    legs: &[&Salted<Leg>],
    (key, Validity { expires_at, released_as_of }): (&TradeKey, Validity),
    recipient: MemberId,
    host: &Keyring,
    directory: &Directory,
) -> Result<Vec<u8>, Malformed> {
    let (sender, legs) = (legs[0].value.sender.clone(), legs.iter().copied().cloned().collect());
    let parcel = Parcel { sender, key: key.clone(), expires_at, released_as_of, legs };
    host.encrypt_for(recipient, PARCEL, &directory.name_widths().pad(|| encode(&parcel)))
}

pub(crate) fn decrypt_parcel(
    ciphertext: &[u8],
    trade: &TradeKey,
    author: MemberId,
    reader: &Keyring,
) -> Result<parcel::Parcel, Malformed> {
    let Parcel { sender, key, expires_at, released_as_of, legs } =
        decode_bounded(&reader.decrypt_from(author, PARCEL, ciphertext)?)?;
    require(key == *trade)?;
    let validity = Validity { expires_at, released_as_of };
    Ok(parcel::Parcel { sender, validity, funding: crate::Funding::Gross, legs, credits: None })
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sealed {
    edition: u64,
    key_ids: KeyIds,
    directory_size: usize,
    parts: BTreeMap<MemberId, Bytes>,
}

impl Frozen for Sealed {
    const LAST: Version = Version(4);
    type Today = crate::Sealed;

    fn thaw(self) -> crate::Sealed {
        let Self { edition, key_ids, directory_size, parts } = self;
        crate::Sealed { edition, key_ids, directory_size, parts, ..Default::default() }
    }

    fn freeze(today: &crate::Sealed) -> Self {
        let crate::Sealed { edition, key_ids, directory_size, parts, .. } = today.clone();
        Self { edition, key_ids, directory_size, parts }
    }
}

//! The legs that one party sends and one participant confirms, encrypted past the coordinator.
//!
//! A parcel is logged twice: on its way to the coordinator, and in the request. So it holds little but the legs.
//! Its trade and its [`Validity`] are associated data, and it opens for no others.

use base::version::Feature;
use commit::Keyring;
use commit::codec::{Malformed, encode, require};
use envelope::Purpose;
use ledger::{Instruction, Leg, Offset, Party, TradeKey};
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::Hash;

use crate::legacy::v4;
use crate::view::require_known_forms;
use crate::{Directory, Salted, compact};

/// What must cover a sender's legs. A parcel says so by the purpose under which it is encrypted, which
/// costs a gross parcel no byte, and which whoever carries it cannot change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Funding {
    /// The sender's committed balance must cover them.
    Gross,
    /// What the sender receives in the same trade counts too.
    Net,
    /// What it receives in the same batch counts too. Such a parcel serves in nothing but a batch.
    Batched,
}

impl Funding {
    pub(crate) const ALONE: &[Self] = &[Self::Gross, Self::Net];
    pub(crate) const IN_BATCH: &[Self] = &[Self::Batched];

    pub fn net_if(is_net: bool) -> Self {
        if is_net { Self::Net } else { Self::Gross }
    }

    fn purpose(self) -> Purpose {
        match self {
            Self::Gross => "harbourline compact parcel",
            Self::Net => "harbourline net parcel",
            Self::Batched => "harbourline batch parcel",
        }
    }
}

/// This stands for the legs of one trade that a party receives and that one member confirms.
///
/// An issuer's node counts no credit but those that the receiver's node has named so. Otherwise whoever
/// assembles the request could try credits of its own, and learn the party's balance from the votes.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Credits(pub Hash);

impl Credits {
    pub fn of<'a>(party: &Party, trade: &TradeKey, legs: impl Iterator<Item = &'a Leg>) -> Self {
        let mut received = Vec::from_iter(legs.filter(|leg| leg.receiver == *party));
        received.sort();
        Self(Hash(blake3::hash(&encode(&(party, trade, received))).into()))
    }

    /// Returns those that `member` is shown if the trade is as the side has instructed it.
    pub fn instructed(side: &Instruction, member: MemberId, directory: &Directory) -> Self {
        let is_shown = |leg: &&Leg| directory.confirmers(leg).is_ok_and(|it| it.contains(&member));
        Self::of(&side.party, &side.key, side.legs.iter().filter(is_shown))
    }
}

/// For which requests a sender's node has released a parcel.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validity {
    pub expires_at: Offset,
    /// This is set if the instruction waits. See [`Release`](crate::Release).
    pub released_as_of: Option<Offset>,
}

pub(crate) struct Parcel {
    pub sender: Party,
    pub validity: Validity,
    pub funding: Funding,
    pub legs: Vec<Salted<Leg>>,
    /// Only a parcel that is funded [`Funding::Net`] has these.
    pub credits: Option<Credits>,
}

impl Parcel {
    /// There must be a leg, and all must have the same sender. It fails only if the recipient is no member.
    pub fn encrypt(
        legs: &[&Salted<Leg>],
        (side, validity): (&Instruction, Validity),
        funding: Funding,
        recipient: MemberId,
        host: &Keyring,
        directory: &Directory,
    ) -> Result<Vec<u8>, Malformed> {
        let bound_to = (&side.key, validity);
        if !host.protocol().allows(Feature::CompactMessages) {
            return v4::encrypt_parcel(legs, bound_to, recipient, host, directory);
        }
        let plaintext = match funding {
            Funding::Net => {
                compact::write(&(legs, Credits::instructed(side, recipient, directory)), directory)
            }
            Funding::Gross | Funding::Batched => compact::write(&legs, directory),
        };
        host.encrypt_bound(recipient, funding.purpose(), &bound_to, &plaintext)
    }

    /// Succeeds only if the `author` hosts the sender of all legs, and made the parcel for this trade
    /// with one of these `fundings`.
    /// A parcel of format 4 holds its own validity, which may differ from the one that is claimed for it.
    pub fn open(
        ciphertext: &[u8],
        claimed @ (key, validity): (&TradeKey, Validity),
        fundings: &[Funding],
        author: MemberId,
        reader: &Keyring,
        directory: &Directory,
    ) -> Result<Self, Malformed> {
        let is_read = reader.protocol().allows(Feature::CompactMessages);
        let compact = fundings.iter().filter(|_| is_read).find_map(|funding| {
            let plaintext = reader.decrypt_bound(author, funding.purpose(), &claimed, ciphertext);
            Some((*funding, plaintext.ok()?))
        });
        let parcel = match compact {
            Some((funding, plaintext)) => {
                let (legs, credits): (Vec<Salted<Leg>>, _) = match funding {
                    Funding::Net => {
                        compact::read(&plaintext, directory).map(|(legs, it)| (legs, Some(it)))?
                    }
                    Funding::Gross | Funding::Batched => {
                        (compact::read(&plaintext, directory)?, None)
                    }
                };
                let sender = legs.first().ok_or(Malformed)?.value.sender.clone();
                Self { sender, validity, funding, legs, credits }
            }
            None => v4::decrypt_parcel(ciphertext, key, author, reader)?,
        };
        require(fundings.contains(&parcel.funding))?;
        require_known_forms(parcel.legs.iter(), reader)?;
        require(directory.is_hosted_by(&parcel.sender, author))?;
        require(parcel.legs.iter().all(|leg| leg.value.sender == parcel.sender))?;
        Ok(parcel)
    }
}

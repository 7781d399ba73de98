//! The legs that one party sends and one participant confirms, encrypted past the coordinator.
//!
//! A parcel is logged twice: on its way to the coordinator, and in the request. So it holds only the legs.
//! Its trade and its [`Validity`] are associated data, and it opens for no others.

use base::version::Feature;
use commit::Keyring;
use commit::codec::{Malformed, require};
use envelope::Purpose;
use ledger::{Leg, Offset, Party, TradeKey};
use serde::{Deserialize, Serialize};
use stream::MemberId;

use crate::legacy::v4;
use crate::{Directory, Salted, compact};

/// What must cover a sender's legs. A parcel says so by the purpose under which it is encrypted, which
/// costs no byte, and which whoever carries it can neither see nor change.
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
}

impl Parcel {
    /// There must be a leg, and all must have the same sender. It fails only if the recipient is no member.
    pub fn encrypt(
        legs: &[&Salted<Leg>],
        bound_to: (&TradeKey, Validity),
        funding: Funding,
        recipient: MemberId,
        host: &Keyring,
        directory: &Directory,
    ) -> Result<Vec<u8>, Malformed> {
        if !host.protocol().allows(Feature::CompactMessages) {
            return v4::encrypt_parcel(legs, bound_to, recipient, host, directory);
        }
        host.encrypt_bound(
            recipient,
            funding.purpose(),
            &bound_to,
            &compact::write(&legs, directory),
        )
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
                let legs: Vec<Salted<Leg>> = compact::read(&plaintext, directory)?;
                let sender = legs.first().ok_or(Malformed)?.value.sender.clone();
                Self { sender, validity, funding, legs }
            }
            None => v4::decrypt_parcel(ciphertext, key, author, reader)?,
        };
        require(fundings.contains(&parcel.funding))?;
        require(directory.is_hosted_by(&parcel.sender, author))?;
        require(parcel.legs.iter().all(|leg| leg.value.sender == parcel.sender))?;
        Ok(parcel)
    }
}

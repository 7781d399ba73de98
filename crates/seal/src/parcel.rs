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

const PURPOSE: Purpose = "harbourline compact parcel";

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
    pub legs: Vec<Salted<Leg>>,
}

impl Parcel {
    /// There must be a leg, and all must have the same sender. It fails only if the recipient is no member.
    pub fn encrypt(
        legs: &[&Salted<Leg>],
        bound_to: (&TradeKey, Validity),
        recipient: MemberId,
        host: &Keyring,
        directory: &Directory,
    ) -> Result<Vec<u8>, Malformed> {
        if !host.protocol().allows(Feature::CompactMessages) {
            return v4::encrypt_parcel(legs, bound_to, recipient, host, directory);
        }
        host.encrypt_bound(recipient, PURPOSE, &bound_to, &compact::write(&legs, directory))
    }

    /// Succeeds only if the `author` hosts the sender of all legs, and made the parcel for this trade.
    /// A parcel of format 4 holds its own validity, which may differ from the one that is claimed for it.
    pub fn open(
        ciphertext: &[u8],
        claimed @ (key, validity): (&TradeKey, Validity),
        author: MemberId,
        reader: &Keyring,
        directory: &Directory,
    ) -> Result<Self, Malformed> {
        let compact = require(reader.protocol().allows(Feature::CompactMessages))
            .and_then(|()| reader.decrypt_bound(author, PURPOSE, &claimed, ciphertext));
        let parcel = match compact {
            Ok(plaintext) => {
                let legs: Vec<Salted<Leg>> = compact::read(&plaintext, directory)?;
                Self { sender: legs.first().ok_or(Malformed)?.value.sender.clone(), validity, legs }
            }
            Err(Malformed) => v4::decrypt_parcel(ciphertext, key, author, reader)?,
        };
        require(directory.is_hosted_by(&parcel.sender, author))?;
        require(parcel.legs.iter().all(|leg| leg.value.sender == parcel.sender))?;
        Ok(parcel)
    }
}

//! A confirmer's answer to a request.

use envelope::Purpose;
use serde::{Deserialize, Serialize};
use stream::{Class, Delivery, MemberId, Submission, Timestamp};

use crate::codec::{Malformed, decode, encode, encode_padded};
use crate::{Keyring, LeafSet, Message, Root};

const PURPOSE: Purpose = "harbourline vote";
const PADDED_BYTES: usize = 56;

/// Why a request is rejected. A fixed list, so that no free text can reach the mediator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Unreadable, not authentic, or addressed to others than its confirmers.
    Malformed,
    Expired,
    /// The id belongs to an earlier request, so this one is not a trade at all.
    Duplicate,
    NoMandate,
    InstructionMismatch,
    InsufficientFunds,
    UnknownLot,
    LotLabelTaken,
    BalanceOverflow,
    Contended,
}

impl From<Malformed> for Reason {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ballot {
    /// The voter has checked these leaves under this root, and holds its locks until the outcome.
    Approve { root: Root, leaves: LeafSet },
    /// The voter has locked nothing.
    Reject(Reason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub requested_at: Timestamp,
    pub ballot: Ballot,
}

impl Vote {
    /// Fails only if the roster has no mediator.
    pub fn seal(&self, deadline: Timestamp, voter: &Keyring) -> Result<Submission, Malformed> {
        let plaintext = encode_padded(self, PADDED_BYTES);
        let part = voter.encrypt_for(MemberId::MEDIATOR, PURPOSE, &plaintext)?;
        Ok(Submission {
            class: Class::Finishes,
            expires_at: deadline,
            once: None,
            common: encode(&Message::Vote).into(),
            parts: vec![(MemberId::MEDIATOR, part.into())],
        })
    }

    /// Succeeds only if the delivery's sender wrote the vote.
    pub fn open(delivery: &Delivery, mediator: &Keyring) -> Result<Self, Malformed> {
        decode(&Self::decrypt(delivery, mediator)?)
    }

    pub fn decrypt(delivery: &Delivery, mediator: &Keyring) -> Result<Vec<u8>, Malformed> {
        mediator.decrypt_from(delivery.sender, PURPOSE, &delivery.part)
    }
}

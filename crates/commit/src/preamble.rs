//! What all recipients of a request share, and how each of them decrypts its own part.
//!
//! A request's common bytes are [`Message::Request`], and then its preamble. A request without one
//! has the form of format 4, in which each part stands alone. Clients of that format still seal so.

use base::version::Feature;
use bytes::Bytes;
use envelope::{Encapsulation, Purpose};
use serde::{Deserialize, Serialize};
use stream::MemberId;

use crate::codec::{Malformed, encode, with_encoded};
use crate::{Keyring, Message};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Preamble<'a> {
    /// A client seals all parts under this. A node needs none, since it shares a key with each recipient.
    pub encapsulation: Option<Encapsulation>,
    /// The trade's header, under a key that the views give, and that the mediator lacks.
    /// A client's node has that key too, so the client binds each part to these bytes as associated data.
    pub header: &'a [u8],
}

impl Preamble<'_> {
    /// A batch has no common header, since each recipient may see only those of its own trades.
    /// The mark in its place keeps the agent from leaving out the mediator, which ends a batch that stalls.
    pub const OF_BATCH: Self = Self { encapsulation: None, header: stream::MEDIATED };

    /// The common bytes of a request that has this encoded preamble.
    pub fn common(encoded: &[u8]) -> Bytes {
        [&encode(&Message::Request), encoded].concat().into()
    }
}

/// What was sealed for one recipient of a request.
#[derive(Clone, Copy)]
pub struct SealedPart<'a> {
    pub sender: MemberId,
    /// The request's [`Preamble`], as it is encoded.
    pub preamble: &'a [u8],
    pub ciphertext: &'a [u8],
}

impl<'a> SealedPart<'a> {
    /// Returns `None` for a request in the form of format 4.
    pub fn preamble(&self, reader: &Keyring) -> Option<Preamble<'a>> {
        let is_read = reader.protocol().allows(Feature::CompactMessages);
        is_read.then(|| postcard::from_bytes(self.preamble).ok()).flatten()
    }

    pub fn is_of_batch(&self, reader: &Keyring) -> bool {
        reader.protocol().allows(Feature::Netting)
            && with_encoded(&Preamble::OF_BATCH, |it| it == self.preamble)
    }

    pub fn decrypt(&self, purpose: Purpose, reader: &Keyring) -> Result<Vec<u8>, Malformed> {
        match self.preamble(reader) {
            Some(Preamble { encapsulation: Some(it), header }) => {
                reader.open(|keys| keys.open_multicast(purpose, header, &it, self.ciphertext))
            }
            Some(_) => reader.decrypt_from(self.sender, purpose, self.ciphertext),
            None => reader.open(|keys| keys.open(purpose, self.ciphertext)),
        }
    }
}

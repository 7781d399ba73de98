//! What participants tell each other, and themselves, outside a trade. Whatever changes a vote goes
//! through the log first, so that every replica and every replay sees it at the same moment.

use std::collections::BTreeMap;

use commit::codec::{Malformed, decode, encode};
use commit::{Keyring, Message};
use envelope::Purpose;
use ledger::{Instruction, Mandate, Offset, Party, Revocation};
use seal::Contribution;
use serde::{Deserialize, Serialize};
use stream::{Class, Delivery, MemberId, OnceTag, Submission};

const PURPOSE: Purpose = "harbourline notice";

#[derive(Clone, Serialize, Deserialize)]
pub enum Notice {
    /// From the grantor's host, to itself and to the hosts of the issuers concerned. Revocations
    /// apply first. `receipt` lets the host recognise its own change when it comes back.
    Mandates { grantor: Party, revoke: Vec<Revocation>, grant: Vec<Mandate>, receipt: OnceTag },
    /// From a party's host to itself.
    Instruction { instruction: Instruction, expires_at: Offset },
    /// From a party's host to the coordinator's.
    Contribution(Contribution),
}

impl Notice {
    pub fn submission(
        notices: impl IntoIterator<Item = (MemberId, Self)>,
        once: OnceTag,
        expires_at: Offset,
        author: &Keyring,
    ) -> Result<Submission, Malformed> {
        let mut by_recipient = BTreeMap::<MemberId, Vec<Self>>::new();
        for (recipient, notice) in notices {
            by_recipient.entry(recipient).or_default().push(notice);
        }
        let parts = by_recipient.into_iter().map(|(recipient, notices)| {
            Ok((recipient, author.encrypt_for(recipient, PURPOSE, &encode(&notices))?.into()))
        });
        Ok(Submission {
            class: Class::Starts,
            expires_at,
            once: Some(once),
            common: encode(&Message::Notice).into(),
            parts: parts.collect::<Result<_, Malformed>>()?,
        })
    }

    /// Succeeds only if the delivery's sender wrote the notices.
    pub fn open(delivery: &Delivery, reader: &Keyring) -> Result<Vec<Self>, Malformed> {
        decode(&reader.decrypt_from(delivery.sender, PURPOSE, &delivery.part)?)
    }
}

/// The pairs of grantee and instrument in a change of mandates.
pub(crate) fn count_changes(revoke: &[Revocation], grant: &[Mandate]) -> usize {
    let revoked = revoke.iter().map(|revocation| revocation.instruments.len().max(1));
    revoked.chain(grant.iter().map(|mandate| mandate.instruments.len().max(1))).sum()
}

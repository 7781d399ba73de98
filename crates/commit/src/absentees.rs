//! When the mediator cuts a netting batch off, it tells the agent whose votes were missing.
//!
//! The other confirmers learn only that the batch has aborted. Nothing that is stored depends on this.

use envelope::Purpose;
use stream::{Class, DedupKey, Delivery, MemberId, Submission, Timestamp};

use crate::codec::{Malformed, decode, encode, require};
use crate::{Keyring, Message};

const PURPOSE: Purpose = "harbourline absentees";

pub struct Absentees(pub Vec<MemberId>);

impl Absentees {
    /// For the batch that the `agent` requested at that time. Either replica of the mediator gives it the same tag.
    pub fn submission(
        &self,
        (agent, requested_at): (MemberId, Timestamp),
        deadline: Timestamp,
        mediator: &Keyring,
    ) -> Result<Submission, Malformed> {
        Ok(Submission {
            class: Class::Completion,
            expires_at: deadline,
            once: Some(DedupKey((1 << 64 | u128::from(requested_at.0)).to_le_bytes())),
            common: encode(&Message::Absentees).into(),
            parts: vec![(agent, mediator.encrypt_for(agent, PURPOSE, &encode(&self.0))?.into())],
        })
    }

    /// Succeeds only if the mediator wrote it.
    pub fn open(delivery: &Delivery, agent: &Keyring) -> Result<Self, Malformed> {
        require(delivery.sender == MemberId::MEDIATOR)?;
        decode(&agent.decrypt_from(MemberId::MEDIATOR, PURPOSE, &delivery.part)?).map(Self)
    }
}

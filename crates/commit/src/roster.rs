//! The half of the registry that everybody may see: members, their keys, and the timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use envelope::{PublicKeys, Purpose, SecretKeys, Signature};
use serde::{Deserialize, Serialize};
use stream::{Class, MemberId, Submission, Timestamp};

use crate::Message;
use crate::codec::{Malformed, decode, encode};

const PURPOSE: Purpose = "harbourline roster";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub keys: PublicKeys,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// A request without a verdict this long after its timestamp has aborted.
    pub decision_timeout: Duration,
    /// The mediator and the participants.
    pub members: BTreeMap<MemberId, Member>,
}

impl Default for Roster {
    fn default() -> Self {
        Self { decision_timeout: Self::DEFAULT_DECISION_TIMEOUT, members: BTreeMap::new() }
    }
}

impl Roster {
    pub const DEFAULT_DECISION_TIMEOUT: Duration = Duration::from_secs(2);

    pub fn keys(&self, member: MemberId) -> Option<&PublicKeys> {
        self.members.get(&member).map(|member| &member.keys)
    }

    /// The last timestamp that a verdict on this request can have.
    pub fn deadline(&self, requested_at: Timestamp) -> Timestamp {
        requested_at.plus(self.decision_timeout)
    }

    pub fn publish(&self, governance: &SecretKeys) -> Submission {
        let roster = Bytes::from(encode(self));
        let signature = governance.sign(PURPOSE, &roster);
        Submission {
            class: Class::Registry,
            expires_at: Timestamp::MAX,
            once: None,
            common: encode(&Message::Roster { roster, signature }).into(),
            parts: self.members.keys().map(|member| (*member, Bytes::new())).collect(),
        }
    }

    /// The sender matters as well as the signature, or any member could replay an old roster.
    pub fn open(
        sender: MemberId,
        roster: &[u8],
        signature: &Signature,
        governance: &PublicKeys,
    ) -> Result<Self, Malformed> {
        crate::codec::require(sender == MemberId::GOVERNANCE)?;
        governance.verifier().verify(PURPOSE, roster, signature)?;
        decode(roster)
    }
}

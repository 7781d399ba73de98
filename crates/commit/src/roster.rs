//! The half of the registry that everybody may see: members, their keys, and the timeout.
//!
//! A roster also gives the format version of the log from there on, and it is the first thing that
//! any member reads. No other message has a version of its own, so only governance can stop a reader
//! with one: what a member sends in another format is passed over, like anything else that makes no sense.
//!
//! A roster is delta encoded: the log holds only what each edition changed, and every reader adds that up.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use envelope::{PublicKeys, Purpose, SecretKeys, Signature};
use serde::{Deserialize, Serialize};
use shell::version::{self, Mismatch};
use stream::{Class, MemberId, PassHashes, Policy, Submission, Terms, Timestamp};

use crate::Message;
use crate::codec::{decode, encode};

const PURPOSE: Purpose = "harbourline roster";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub keys: PublicKeys,
}

/// Keys that a member had before a rotation. They stay listed, so that what they signed can be checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired {
    pub member: MemberId,
    pub keys: PublicKeys,
    /// The last roster in which they were the member's own.
    pub last_edition: u64,
    /// What was made with them counts if it is sequenced by then, since it may have been on its way.
    pub until: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// How many rosters came before this one.
    pub edition: u64,
    /// Where the log begins, which a member that is admitted later could not otherwise tell.
    pub founded_at: Timestamp,
    /// A request without a verdict this long after its timestamp has aborted.
    pub decision_timeout: Duration,
    /// The mediator and the participants.
    pub members: BTreeMap<MemberId, Member>,
    /// Oldest first.
    pub retired: Vec<Retired>,
    pub passes: PassHashes,
    /// The addresses of the replicas that are not where the ledger was founded.
    pub moved_sequencers: BTreeMap<u8, String>,
    /// Of the members whose terms are not the default.
    pub terms: BTreeMap<MemberId, Terms>,
}

impl Default for Roster {
    fn default() -> Self {
        let (members, retired, passes, moved_sequencers, terms) = Default::default();
        let decision_timeout = Self::DEFAULT_DECISION_TIMEOUT;
        Self {
            edition: 0,
            founded_at: Timestamp::ZERO,
            decision_timeout,
            members,
            retired,
            passes,
            moved_sequencers,
            terms,
        }
    }
}

impl Roster {
    pub const DEFAULT_DECISION_TIMEOUT: Duration = Duration::from_secs(2);
    /// Below these, a change of sequencer leader would abort every trade in flight.
    pub const DECISION_TIMEOUTS: RangeInclusive<Duration> =
        Duration::from_millis(500)..=Duration::from_secs(60);

    pub fn keys(&self, member: MemberId) -> Option<&PublicKeys> {
        self.members.get(&member).map(|member| &member.keys)
    }

    /// Every set of keys that a member has had, oldest first.
    pub fn keys_ever(&self, member: MemberId) -> impl Iterator<Item = &PublicKeys> {
        let retired = self.retired.iter().filter(move |it| it.member == member);
        retired.map(|it| &it.keys).chain(self.keys(member))
    }

    /// How often the member's keys have been rotated.
    pub fn key_epoch(&self, member: MemberId) -> u32 {
        self.keys_ever(member).skip(1).count() as u32
    }

    /// The keys that count for what is sequenced at `time`, newest first.
    pub fn keys_at(&self, member: MemberId, time: Timestamp) -> impl Iterator<Item = &PublicKeys> {
        let retired = self.retired.iter().rev();
        let retired = retired.filter(move |it| it.member == member && time <= it.until);
        self.keys(member).into_iter().chain(retired.map(|it| &it.keys))
    }

    /// The keys that an earlier edition announced and this one does not.
    pub fn retired_since(&self, edition: u64) -> impl Iterator<Item = &Retired> {
        self.retired.iter().rev().take_while(move |it| it.last_edition >= edition)
    }

    pub fn terms_of(&self, member: MemberId) -> Terms {
        self.terms.get(&member).copied().unwrap_or_default()
    }

    pub fn named(&self, name: &str) -> Option<MemberId> {
        self.members.iter().find(|(_, member)| member.name == name).map(|(id, _)| *id)
    }

    /// No id is ever given twice, as no member is ever removed.
    pub fn next_member(&self) -> MemberId {
        let last = self.members.keys().last().unwrap_or(&MemberId::MEDIATOR);
        MemberId(last.0.saturating_add(1))
    }

    /// The last timestamp that a verdict on this request can have.
    pub fn deadline(&self, requested_at: Timestamp) -> Timestamp {
        requested_at.plus(self.decision_timeout)
    }

    /// The submission that takes a reader from `earlier` to this.
    pub fn publish_since(&self, earlier: &Self, governance: &SecretKeys) -> Submission {
        let retired = self.retired.iter().filter(|it| !earlier.retired.contains(it));
        let delta = Self {
            edition: self.edition,
            founded_at: self.founded_at,
            decision_timeout: self.decision_timeout,
            members: changed(&self.members, &earlier.members),
            retired: retired.cloned().collect(),
            passes: changed(&self.passes, &earlier.passes),
            moved_sequencers: changed(&self.moved_sequencers, &earlier.moved_sequencers),
            terms: changed(&self.terms, &earlier.terms),
        };
        let roster = Bytes::from(version::marked(&encode(&delta)));
        let signature = governance.sign(PURPOSE, &roster);
        let terms = delta.members.keys().chain(delta.terms.keys());
        let terms = terms.map(|member| (*member, self.terms_of(*member))).collect();
        let policy = Policy { terms, passes: delta.passes };
        Submission {
            class: Class::Registry,
            expires_at: Timestamp::MAX,
            once: None,
            common: encode(&Message::Roster { roster, signature }).into(),
            parts: vec![(MemberId::SEQUENCER, encode(&policy).into())],
        }
    }

    /// This roster with a published change made to it. `None` unless governance sent and signed it, and
    /// it is of a later edition. A reader must stop at an error.
    ///
    /// The sender matters as well as the signature, or any member could show a reader a change early.
    pub fn amended(
        &self,
        sender: MemberId,
        delta: &[u8],
        signature: &Signature,
        governance: &PublicKeys,
    ) -> Result<Option<Self>, Mismatch> {
        if sender != MemberId::GOVERNANCE
            || governance.verifier().verify(PURPOSE, delta, signature).is_err()
        {
            return Ok(None);
        }
        let delta = decode::<Self>(version::unmarked(delta, "the log")?).ok();
        let is_later = |delta: &Self| delta.edition > self.edition || self.members.is_empty();
        let Some(delta) = delta.filter(is_later) else { return Ok(None) };
        let mut next = self.clone();
        (next.edition, next.decision_timeout) = (delta.edition, delta.decision_timeout);
        next.founded_at = delta.founded_at;
        next.members.extend(delta.members);
        next.retired.extend(delta.retired.into_iter().filter(|it| !self.retired.contains(it)));
        next.passes.extend(delta.passes);
        next.moved_sequencers.extend(delta.moved_sequencers);
        next.terms.extend(delta.terms);
        Ok(Some(next))
    }
}

/// The entries of `now` that `earlier` lacks, or has otherwise.
pub fn changed<K: Clone + Ord, V: Clone + PartialEq, C: FromIterator<(K, V)>>(
    now: &BTreeMap<K, V>,
    earlier: &BTreeMap<K, V>,
) -> C {
    let changed = now.iter().filter(|(key, value)| earlier.get(key) != Some(value));
    changed.map(|(key, value)| (key.clone(), value.clone())).collect()
}

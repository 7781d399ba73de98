//! A k-of-n multisignature over a hash chain: who may change the registry, or give the replicas orders.
//!
//! **Invariant.** Every change that counts was signed by a quorum of the governors that the change
//! before it left in office, and names that change. So no fewer can make one, none can be played
//! twice or on another ledger, and of two that were made from one registry only the first counts.
//! The sequencer's leader and every reader apply this one rule, each for itself.
//!
//! Governors take days to sign, and other changes come between. So from format 5 on their signatures leave out
//! the change before, which whoever submits fills in, and cover a [`Basis`] instead (optimistic concurrency control).

use std::collections::{BTreeMap, VecDeque};

use base::Fingerprint;
use base::version::{Feature, Protocol, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use signing::{Signature, Verifier};

use crate::{Class, LastResumption, MemberId, SignedResumption, Submission, Timestamp};

/// No message between members begins with it.
const HEADING: u8 = b'G';
/// After its mark, a body that has a [`Basis`] begins with this, and no other does.
const BASIS_HEADING: u8 = b'B';

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GovernorKeys {
    /// The Ed25519 key that the governor signs with.
    pub key: Fingerprint,
    /// The pin of the certificate that the governor reads the log with.
    pub certificate: Fingerprint,
}

/// The governors by name, and how many of them must sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Council {
    pub threshold: usize,
    pub governors: BTreeMap<String, GovernorKeys>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// The signatures cover this, and count for nothing later.
    pub valid_until: Timestamp,
    /// By the key of the governor who made each.
    pub signatures: BTreeMap<Fingerprint, Signature>,
}

impl Approval {
    pub const PURPOSE: &str = "harbourline approval";

    pub fn until(valid_until: Timestamp) -> Self {
        Self { valid_until, signatures: BTreeMap::new() }
    }

    /// What a governor signs in order to approve `subject`.
    pub fn statement(&self, subject: Fingerprint) -> [u8; 32] {
        Fingerprint::of("harbourline statement", &(subject, self.valid_until)).0
    }

    pub fn is_signed_by(&self, key: Fingerprint, subject: Fingerprint) -> bool {
        self.signatures.get(&key).is_some_and(|signature| {
            Verifier::new(key.0).verify(Self::PURPOSE, &self.statement(subject), signature).is_ok()
        })
    }
}

impl Council {
    /// The key that signs a ledger's first entries, which then name its governors.
    pub fn of_founder(key: [u8; 32]) -> Self {
        let seat = GovernorKeys { key: Fingerprint(key), certificate: Fingerprint::default() };
        Self { threshold: 1, governors: [("founder".to_owned(), seat)].into() }
    }

    pub fn name_of(&self, key: Fingerprint) -> Option<&str> {
        self.governors.iter().find(|(_, seat)| seat.key == key).map(|(name, _)| name.as_str())
    }

    /// The governors whose signatures hold. A key counts once, however many seats it has.
    pub fn signers(&self, subject: Fingerprint, approval: &Approval) -> impl Iterator<Item = &str> {
        approval.signatures.keys().filter_map(move |key| {
            self.name_of(*key).filter(|_| approval.is_signed_by(*key, subject))
        })
    }

    pub fn approves(&self, subject: Fingerprint, approval: &Approval, at: Timestamp) -> bool {
        at <= approval.valid_until && self.signers(subject, approval).count() >= self.threshold
    }
}

/// The common part of a change to the registry. It carries the log's format version in its body, so
/// its own fields and its kind of signature never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// The digest of the change before it. The first has the [ledger's](Charter::ledger_named).
    pub previous: Fingerprint,
    /// Those who govern after it, if that changes.
    pub council: Option<Council>,
    /// The digest of the submission's parts, of which each reader gets only its own.
    pub parts: Fingerprint,
    /// For members. The sequencer reads only its mark and its [`Basis`].
    pub body: Bytes,
    pub approval: Approval,
}

/// The condition under which a proposal still counts: no change that conflicts with it has come since it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    /// The [subject](Amendment::subject) of the last change at that time.
    pub after: Fingerprint,
    /// Two changes conflict if they have the same. So no change counts twice.
    pub topic: [u8; 8],
    /// Whether it conflicts with every proposal that was made before it comes into force.
    pub voids_all: bool,
}

impl Basis {
    /// Puts it in front of what a change says to members.
    pub fn prefix(&self, content: &[u8]) -> Vec<u8> {
        let basis = postcard::to_extend(self, vec![BASIS_HEADING]).expect("it always encodes");
        [&basis, content].concat()
    }
}

impl Amendment {
    /// The body's basis if it has one, and what it says to members.
    pub fn split_body(&self) -> (Option<Basis>, &[u8]) {
        let (version, rest) = Version::split(&self.body);
        let is_allowed =
            version.is_some_and(|it| Protocol::of(it).allows(Feature::ConcurrentProposals));
        let based = rest.strip_prefix(&[BASIS_HEADING]).filter(|_| is_allowed);
        let based = based.and_then(|it| postcard::take_from_bytes(it).ok());
        based.map_or((None, rest), |(basis, content)| (Some(basis), content))
    }

    /// What governors sign.
    pub fn subject(&self) -> Fingerprint {
        let Self { council, parts, body, .. } = self;
        match self.split_body().0 {
            Some(_) => Fingerprint::of("harbourline proposal", &(council, parts, body)),
            None => self.digest(),
        }
    }

    pub fn digest_of_parts(parts: &[(MemberId, Bytes)]) -> Fingerprint {
        Fingerprint::of("harbourline amendment's parts", &parts)
    }

    pub fn digest(&self) -> Fingerprint {
        let Self { previous, council, parts, body, approval: _ } = self;
        Fingerprint::of("harbourline amendment", &(previous, council, parts, body))
    }

    pub fn decode(common: &[u8]) -> Option<Self> {
        postcard::from_bytes(common.strip_prefix(&[HEADING])?).ok()
    }

    /// The protocol that is in force from this change on, which this build may not know.
    pub fn protocol(&self) -> Option<Protocol> {
        Version::split(&self.body).0.map(Protocol::of)
    }

    fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![HEADING]).expect("it always encodes").into()
    }

    pub fn submission(&self, parts: Vec<(MemberId, Bytes)>, expires_at: Timestamp) -> Submission {
        Submission { class: Class::Registry, expires_at, once: None, common: self.encode(), parts }
    }
}

/// What governors approve that goes straight to the replicas, since the log may be halted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Order {
    ResumeLog {
        lost_after: Timestamp,
    },
    RetireSequencer {
        replica: u8,
        is_retired: bool,
        /// See [`Order::serial`].
        serial: u64,
    },
    /// The log is whole, although too few witnesses can say so. Nothing is given up, and nothing is frozen.
    VouchForLog {
        /// Where it ends.
        through: Timestamp,
        /// A replica has drawn this for one wait, so the order serves once.
        hearing: u64,
    },
}

impl Order {
    /// How a replica's health names the command that gives [`Self::VouchForLog`].
    pub const VOUCHING_COMMAND: &str = "`govern vouch-for-log`";

    /// It counts the retirements and reinstatements so far, so that an order cannot be given a second time, and the
    /// [voidings](crate::Policy::voidings), so that it can be taken back.
    pub fn serial(earlier_orders: u64, voidings: u32) -> u64 {
        u64::from(voidings) << u32::BITS | earlier_orders
    }

    /// The arguments of [`Self::serial`].
    pub fn split_serial(serial: u64) -> (u64, u32) {
        (serial & u64::from(u32::MAX), (serial >> u32::BITS) as u32)
    }

    pub fn digest(&self, ledger: Fingerprint) -> Fingerprint {
        Fingerprint::of("harbourline order", &(ledger, self))
    }
}

/// A lost change may have lapsed during the halt, and no member can sign it afresh. So the governors' order to resume
/// the log renews all signatures that still held at the offset that it names, for as long as its own do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    as_of: Timestamp,
    until: Timestamp,
}

/// How far a reader has followed the chain of changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub ledger: Fingerprint,
    /// The digest of the last change.
    pub last: Fingerprint,
    /// `None` before the first change.
    pub council: Option<Council>,
    /// The newest that any change has had. A participant stores it in a row of its own.
    #[serde(skip)]
    pub protocol: Protocol,
    /// The subjects and topics of the changes after which a proposal may have been made, oldest first.
    /// A participant stores these in a row of their own too.
    #[serde(skip)]
    pub recent: VecDeque<(Fingerprint, [u8; 8])>,
    /// A participant stores this beside the last resumption.
    #[serde(skip)]
    pub renewal: Option<Renewal>,
}

impl Charter {
    /// A proposal is void once this many changes have come after it.
    pub const RECENT_CHANGES: usize = 1024;

    /// The subject of the last change, after which a new proposal is made.
    pub fn last_subject(&self) -> Fingerprint {
        self.recent.back().map_or(self.last, |(subject, _)| *subject)
    }

    /// The topics of the changes after the one with this subject. `None` if they void every proposal.
    pub fn changes_since(&self, after: Fingerprint) -> Option<impl Iterator<Item = [u8; 8]>> {
        let place = self.recent.iter().rposition(|(subject, _)| *subject == after)?;
        Some(self.recent.range(place + 1..).map(|(_, topic)| *topic))
    }

    /// Whether nothing has come into force since the proposal was made that conflicts with it.
    pub fn upholds(&self, basis: &Basis) -> bool {
        self.changes_since(basis.after).is_some_and(|mut topics| topics.all(|it| it != basis.topic))
    }

    /// From the id that `init` drew. A governor can tell it while the log is halted.
    pub fn ledger_named(id: &str) -> Fingerprint {
        Fingerprint::of("harbourline ledger", &id)
    }

    /// Whether `change` was made from the registry as it is now.
    pub fn is_followed_by(&self, change: &Amendment) -> bool {
        self.council.is_none()
            || change.previous == self.last
                && change.split_body().0.is_none_or(|it| self.upholds(&it))
    }

    /// Whether `change` counts if it is sequenced at that time. Nobody can approve the first, so
    /// whoever does not take it from its own disk must check the founder's signature.
    pub fn admits(&self, change: &Amendment, at: Timestamp) -> bool {
        self.is_followed_by(change)
            && self
                .council
                .as_ref()
                .is_none_or(|it| it.approves(change.subject(), &change.approval, at))
    }

    /// As [`admits`](Self::admits), for the sequencer, which also sees all of the parts. A log whose
    /// founding lists no governors is open to all.
    pub fn admits_whole(&self, submission: &Submission, at: Timestamp) -> bool {
        let Some(council) = &self.council else { return true };
        // No signature covers the approval or the encoding, and the log keeps both for ever.
        let is_unpadded = |change: &Amendment| {
            change.approval.signatures.len() <= council.governors.len()
                && change.encode() == submission.common
        };
        let is_replayed = submission.expires_at == Timestamp::ZERO;
        submission.class == Class::Registry
            && Amendment::decode(&submission.common).is_some_and(|change| {
                self.admits(&change, if is_replayed { self.renewed(at) } else { at })
                    && change.parts == Amendment::digest_of_parts(&submission.parts)
                    && is_unpadded(&change)
                    // No leader orders an upgrade at which it would have to stop.
                    && change.protocol().is_none_or(|it| it.version() <= Version::newest())
            })
    }

    /// The time as of which a lost change is judged, if it comes back `at` this one.
    pub fn renewed(&self, at: Timestamp) -> Timestamp {
        self.renewal.filter(|it| at <= it.until).map_or(at, |it| it.as_of.min(at))
    }

    /// The charter whose governors may give up what followed `lost_after`. The *succession* is the lost changes up to the
    /// last that replaced any of them. Each counts only if it follows, and a quorum's signatures held then.
    pub fn succeeded(&self, succession: &[Amendment], lost_after: Timestamp) -> Self {
        let mut next = self.clone();
        if self.council.is_some() {
            for change in succession {
                if next.admits(change, self.renewed(lost_after)) {
                    next.follow(change);
                }
            }
        }
        next
    }

    /// The chain of changes goes on as it is, so that those which were lost can follow it again.
    /// Any sequencer can make up such a `record`, so it renews nothing without a quorum's order.
    pub fn follow_resumption(&mut self, record: &[u8]) {
        self.protocol = self.protocol.max(LastResumption::protocol(record));
        if let Some((signed, succession)) = SignedResumption::in_record(record)
            && let SignedResumption { lost_after, approval } = signed
            && let order = (Order::ResumeLog { lost_after }).digest(self.ledger)
            && let Some(council) = self.succeeded(&succession, lost_after).council
            && council.approves(order, &approval, lost_after)
        {
            // What an earlier order had renewed still held too, and may not have come back yet.
            let as_of = self.renewed(lost_after);
            self.renewal = Some(Renewal { as_of, until: approval.valid_until });
        }
    }

    pub fn follow(&mut self, change: &Amendment) {
        let protocol = change.protocol().unwrap_or(self.protocol);
        if self.council.is_none() {
            (self.ledger, self.protocol) = (change.previous, protocol);
        }
        self.protocol = self.protocol.max(protocol);
        self.last = change.digest();
        let basis = change.split_body().0;
        if basis.is_none_or(|it| it.voids_all) {
            self.recent.clear();
        } else if self.recent.len() == Self::RECENT_CHANGES {
            self.recent.pop_front();
        }
        self.recent.push_back(basis.map_or((self.last, [0; 8]), |it| (change.subject(), it.topic)));
        self.council = change.council.clone().or(self.council.take());
    }
}

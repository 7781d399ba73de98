//! What goes into the log and what comes out of it: all that the sequencer knows.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::wire::Refusal;

/// The most bytes that one submission may carry, over its common part and all of its recipients'.
pub const MAX_SUBMISSION_BYTES: usize = 4 << 20;

/// The most recipients that one submission may have.
pub const MAX_RECIPIENTS: usize = 4096;

/// How long, in sequencer time, the sequencer remembers a [`DedupKey`].
pub const ONCE_WINDOW: Duration = Duration::from_secs(10);

/// Sequencer time, in microseconds since the Unix epoch. It means the same moment on every node.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Earlier than everything in the log.
    pub const ZERO: Self = Self(0);
    /// Later than everything in the log.
    pub const MAX: Self = Self(u64::MAX);

    /// Saturates, because members choose some of the times that we add to.
    pub fn plus(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }

    pub fn minus(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(micros(span)))
    }

    /// Zero if `earlier` is not earlier.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

fn micros(span: Duration) -> u64 {
    u64::try_from(span.as_micros()).unwrap_or(u64::MAX)
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Someone who may write to the log and read a slice of it. Replicas share one id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MemberId(pub u16);

impl MemberId {
    pub const GOVERNANCE: Self = Self(0);
    pub const MEDIATOR: Self = Self(1);
    pub const FIRST_PARTICIPANT: Self = Self(2);
    /// No member: the part of a change to the registry that the replicas read themselves.
    pub const SEQUENCER: Self = Self(u16::MAX);
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "member-{}", self.0)
    }
}

/// What a submission does to the ledger's workload, which decides who waits under overload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// New work, such as a trade. Shed first.
    NewWork,
    /// Votes and verdicts, which release locks.
    Completion,
    /// A change to the registry. Only governance may send one, and it is never pruned. Every reader
    /// receives it, whether or not it has a part for that reader, and however late the reader joins.
    Registry,
    /// What a member needs to protect itself: a cancellation, a revocation, or a question or an answer
    /// about missing legs. It is never shed, and may [overdraw](crate::Quota::overdraft) its sender's quota.
    /// It never waits for another member: if one has no room for it, the sequencer passes it over.
    /// An [outbox](crate::Outbox) sends it as new work for as long as that gets it in as soon.
    Urgent,
}

/// Marks submissions as alternatives: the log holds at most one with the same sender and tag in any
/// [`ONCE_WINDOW`]. A tag is a keyed hash, which tells the sequencer nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DedupKey(pub [u8; 16]);

/// The sequencer takes a submission whose common part ends in this mark only if the mediator is among its
/// recipients. So a recipient that sees the mark knows that the mediator reads the submission too.
pub const MEDIATED: &[u8] = b"mediated";

/// Envelopes that get one timestamp, and are delivered to all of their recipients or to none.
///
/// It names no sender: that is whoever the connection's certificate names.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub class: Class,
    /// It is never given a later timestamp than this.
    pub expires_at: Timestamp,
    pub once: Option<DedupKey>,
    /// Delivered to every recipient.
    pub common: Bytes,
    /// The recipients in strictly ascending order, each with the bytes that only it receives.
    #[serde(deserialize_with = "bounded_parts")]
    pub parts: Vec<(MemberId, Bytes)>,
}

/// An empty part is two bytes on the wire and forty in memory, so the count is checked first.
fn bounded_parts<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<(MemberId, Bytes)>, D::Error> {
    struct Parts;
    impl<'de> de::Visitor<'de> for Parts {
        type Value = Vec<(MemberId, Bytes)>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "at most {MAX_RECIPIENTS} recipients")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
            // Most submissions have a few recipients, and the count that is claimed is not trusted further.
            let mut parts = Vec::with_capacity(items.size_hint().unwrap_or(0).min(16));
            while let Some(part) = items.next_element()? {
                if parts.len() == MAX_RECIPIENTS {
                    return Err(de::Error::invalid_length(parts.len() + 1, &self));
                }
                parts.push(part);
            }
            Ok(parts)
        }
    }
    input.deserialize_seq(Parts)
}

impl Submission {
    /// How many times each of its bytes counts at a reader. A change of mandates can cost its reader a
    /// write for every four bytes. One grantor's changes go one at a time anyway.
    pub fn cost_per_byte(&self) -> usize {
        if self.is_copied() { 16 } else { 1 }
    }

    /// What it takes of its sender's window at the reader of `part`. The replicas send every copy of the
    /// common part, so the sender answers for all at each reader.
    pub fn window_bytes(&self, part: &[u8]) -> usize {
        self.cost_per_byte() * (self.common.len() * self.parts.len() + part.len())
    }

    /// The bytes that count against [`MAX_SUBMISSION_BYTES`].
    pub fn payload_bytes(&self) -> usize {
        self.common.len() + self.parts.iter().map(|(_, part)| part.len()).sum::<usize>()
    }

    /// What it costs to queue and to store, with bookkeeping, so that empty envelopes are not free.
    pub fn weight(&self) -> usize {
        weight(self.payload_bytes(), self.parts.len())
    }

    /// The sequencer cannot read a message, so to it this is what a vote is.
    pub fn is_for_mediator_alone(&self) -> bool {
        matches!(self.parts[..], [(MemberId::MEDIATOR, _)])
    }

    pub fn urgent(self) -> Self {
        Self { class: Class::Urgent, ..self }
    }

    /// A change to the registry as a resumed log orders it again. No signature covers the tag or the expiry.
    /// Nothing that is sent gets into the log with this expiry, so no sender can forge the mark.
    pub fn replayed(self) -> Self {
        Self { once: None, expires_at: Timestamp::ZERO, ..self }
    }

    /// Whether the sequencer takes this from `sender` at all.
    pub fn check(&self, sender: MemberId) -> Result<(), Refusal> {
        if self.payload_bytes() > MAX_SUBMISSION_BYTES || self.parts.len() > MAX_RECIPIENTS {
            Err(Refusal::TooLarge)
        } else if (self.parts.is_empty() && self.class != Class::Registry)
            || !self.parts.is_sorted_by(|a, b| a.0 < b.0)
            || self.has_false_copies(sender)
            || self.common.ends_with(MEDIATED)
                && self.parts.iter().all(|(member, _)| *member != MemberId::MEDIATOR)
        {
            Err(Refusal::BadRecipients)
        } else if self.class == Class::Registry && sender != MemberId::GOVERNANCE {
            Err(Refusal::NotGovernance)
        } else {
            Ok(())
        }
    }

    /// What `reader` receives if this is sequenced at `timestamp`.
    pub fn delivery_to(
        &self,
        reader: MemberId,
        sender: MemberId,
        timestamp: Timestamp,
    ) -> Option<Delivery> {
        let index = self.parts.binary_search_by_key(&reader, |(member, _)| *member);
        let part = match index {
            Ok(index) => self.parts[index].1.clone(),
            Err(_) if self.class == Class::Registry => Bytes::new(),
            Err(_) => return None,
        };
        let recipients = match reader {
            MemberId::MEDIATOR => self.parts.iter().map(|(member, _)| *member).collect(),
            _ if self.class == Class::Registry && self.expires_at == Timestamp::ZERO => {
                vec![MemberId::SEQUENCER]
            }
            _ => Vec::new(),
        };
        let common = self.common.clone();
        Some(Delivery { timestamp, sender, common, part, recipients })
    }
}

/// See [`Submission::weight`].
pub fn weight(payload_bytes: usize, recipients: usize) -> usize {
    payload_bytes + 64 + 24 * recipients
}

/// Payloads stay out of logs, even though they are ciphertext.
impl fmt::Debug for Submission {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (bytes, recipients) = (self.payload_bytes(), self.parts.len());
        write!(f, "{:?} of {bytes} bytes for {recipients}, until {}", self.class, self.expires_at)
    }
}

/// One reader's share of one sequenced submission.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub timestamp: Timestamp,
    pub sender: MemberId,
    pub common: Bytes,
    pub part: Bytes,
    /// Attested to the mediator alone. A participant never learns who else received a trade.
    /// For other readers, the sequencer in this list marks a [replay](Self::is_replayed).
    pub recipients: Vec<MemberId>,
}

impl Delivery {
    /// Whether it is a change to the registry that was lost, and with which a resumed log begins. The mediator is not told.
    pub fn is_replayed(&self) -> bool {
        self.sender == MemberId::GOVERNANCE && self.recipients == [MemberId::SEQUENCER]
    }

    /// See [`Submission::weight`].
    pub fn weight(&self) -> usize {
        weight(self.common.len() + self.part.len(), self.recipients.len())
    }
}

impl fmt::Debug for Delivery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (common, part) = (self.common.len(), self.part.len());
        write!(f, "{common}+{part} bytes from {} at {}", self.sender, self.timestamp)
    }
}

/// A place in the log, and proof of which log that is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The timestamp of a committed entry.
    pub offset: Timestamp,
    /// Names the spell of leadership in which that entry was made. It is drawn at random, so a reader
    /// that comes back with it cannot resume on a fork.
    pub epoch: [u8; 8],
    pub run: Run,
    /// Authenticates the rest under a key that only the replicas have. So a position that is not
    /// on their log proves to them that they have lost entries, whoever presents it.
    pub mac: [u8; 8],
}

/// What has been ordered since most of the replicas last started, or an operator resumed the log. Only then can a
/// history go on from an old copy. So this tells replicas that lack a position's epoch where its history left theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    pub first_epoch: [u8; 8],
    /// The first epoch of the run before it.
    pub previous: [u8; 8],
    /// The offset of the last entry before it that a majority had. Any later ones may have been a deposed leader's.
    pub after: Timestamp,
    /// None of its offsets is earlier.
    pub began_at: Timestamp,
    /// The offset before the latest run, this or an earlier one, whose time began in the past. Another
    /// history may have used the same offsets as that. Zero if there has been none.
    pub lagged_after: Timestamp,
}

/// The offsets of a history that was lost with the sequencers' disks, and that an operator has given
/// up. Neither end is among them. The log goes straight from one end to the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandoned {
    pub after: Timestamp,
    pub before: Timestamp,
    /// Up to here that history was the same as the log. It is before `after` if the log has entries that the
    /// history may have lacked. Those stand, but whoever has read the history must go back for them.
    pub shared_through: Timestamp,
    /// If a slow clock may have had both use the same offsets after `after`, the last of those. Otherwise zero.
    pub doubted_through: Timestamp,
}

impl Abandoned {
    /// Of a history that had all of the log up to `after`.
    pub fn between(after: Timestamp, before: Timestamp) -> Self {
        Self { after, before, shared_through: after, doubted_through: Timestamp::ZERO }
    }

    pub fn contains(&self, offset: Timestamp) -> bool {
        self.after < offset && offset < self.before
    }

    /// Whether the offset alone does not say which of the two histories is meant.
    pub fn doubts(&self, offset: Timestamp) -> bool {
        self.after < offset && offset <= self.doubted_through
    }
}

/// The next stretch of one reader's stream. Without deliveries, it is a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// In timestamp order.
    pub deliveries: Vec<Delivery>,
    /// The reader has now been sent everything addressed to it up to and including here.
    pub through: Position,
}

impl Batch {
    /// The number of its deliveries, or their weight in KiB if that is more.
    pub fn size(&self) -> usize {
        self.deliveries.len().max(self.deliveries.iter().map(Delivery::weight).sum::<usize>() >> 10)
    }

    /// Whether it may change the registry.
    pub fn is_governed(&self) -> bool {
        self.deliveries.iter().any(|delivery| delivery.sender == MemberId::GOVERNANCE)
    }
}

/// Where a reader begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// Everything after a position. The default position is the beginning of the log.
    After(Position),
    /// The reader's [`Class::Registry`] deliveries since the beginning, and all its others since
    /// this long before the head, or as far back as the log still goes. It serves a reader that keeps
    /// no disk.
    Recent(Duration),
}

impl Start {
    /// What the reader has read already.
    pub fn position(self) -> Position {
        match self {
            Self::After(position) => position,
            Self::Recent(_) => Position::default(),
        }
    }
}

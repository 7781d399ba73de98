//! What Raft replicates. An entry is a [`Stamp`] followed by any number of [`Record`]s.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stream::{
    AttestedChange, Class, DedupKey, Delivery, MemberId, Position, Run, Submission, Timestamp,
};

use crate::hinted_handoff::Excerpt;
use crate::lineage::{self, Epoch};
use crate::quotas::Quotas;

/// What an entry costs to keep even when it is empty.
pub const ENTRY_WEIGHT: usize = 192;

/// Names an entry. Ordered as Raft orders logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: LogId,
    /// Empty in the entry that Raft itself appends for a new leader, which has no timestamp.
    pub data: Bytes,
}

impl std::fmt::Debug for Entry {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/{} ({} bytes)", self.id.term, self.id.index, self.data.len())
    }
}

/// The state of the log after an entry. Since each entry carries it, a log can begin anywhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub position: Position,
    /// A hash chained over the whole log.
    pub chain: [u8; 16],
    /// Authenticates positions and changes. It never changes, and no member is ever sent it.
    pub key: [u8; 16],
    pub sequenced_bytes: u64,
    pub registry_count: u64,
    pub epoch_count: u64,
    /// If this epoch goes on from entries that no majority had before a start, the offset before those.
    /// Were the disks old copies, then the true log may never have had them.
    pub unproven_after: Option<Timestamp>,
    pub resumed: Resumed,
    /// The time of the last order that a leader has seen the archive record. An older copy of the store may lack it.
    pub recorded_order_at: Timestamp,
    pub footer: Footer,
}

/// Two facts in one number. With no decided index, it is the one flag that a stamp had here before format 7.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footer(u64);

impl Footer {
    pub fn new(decided_index: u64, closes_segment: bool) -> Self {
        Self(decided_index << 1 | u64::from(closes_segment))
    }

    /// How far its leader knew the log to be [decided](crate::consensus::decided). That stays true of any longer log.
    pub fn decided_index(self) -> u64 {
        self.0 >> 1
    }

    /// The leader decides, so that every replica cuts the log in the same places.
    pub fn closes_segment(self) -> bool {
        self.0 & 1 == 1
    }
}

/// The last time that an operator resumed the log, or by default never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumed {
    pub at: Timestamp,
    /// The offset that the order names. No commit up to here is lost.
    pub named: Timestamp,
    /// The history that was given up is known to be the same as this log up to here, which may be earlier.
    pub shared_through: Timestamp,
    /// After which offset of this log that history's own offsets begin. It is later if it lacked some of this log.
    pub lost_after: Timestamp,
    /// Where this log ended then. It is later if old disks had gone on unnoticed.
    pub kept_through: Timestamp,
    /// The last offset that both may have used, or zero if they cannot have used any twice.
    pub doubted_through: Timestamp,
}

impl Resumed {
    /// Whether the order has given up what any other branch of the log has at `offset`.
    pub fn spans(&self, offset: Timestamp) -> bool {
        self.lost_after < offset && offset < self.at
    }

    /// This order, if it also gives up all that `other` does.
    pub fn and(self, other: Self) -> Self {
        Self {
            named: self.named.min(other.named),
            shared_through: self.shared_through.min(other.shared_through),
            lost_after: self.lost_after.min(other.lost_after),
            doubted_through: self.doubted_through.max(other.doubted_through),
            ..self
        }
    }
}

/// The changes to the registry that an order to resume the log has come with.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostChanges {
    /// The offset at which the log was resumed.
    pub at: Timestamp,
    pub changes: Vec<Submission>,
}

impl Stamp {
    /// What comes before the first entry. The key is a hash of the founding submissions, which no
    /// member or governor can know: they include a salt that is addressed to the replicas alone.
    pub fn founding(submissions: &[Submission], at: Timestamp) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("harbourline position key");
        postcard::to_io(&(submissions, at), &mut hasher).expect("it serialises");
        Self { key: truncated(&hasher), ..Self::default() }.in_new_epoch(0)
    }

    /// What to draft the first entry of a spell of leadership from.
    pub fn in_new_epoch(self, id: u64) -> Self {
        let position = Position { epoch: id.to_le_bytes(), ..self.position };
        Self { position, epoch_count: self.epoch_count + 1, unproven_after: None, ..self }
    }

    /// The same for one that begins a [`Run`]. It `lags` if its time begins in the past.
    pub fn in_new_run(self, id: u64, began_at: Timestamp, lags: bool) -> Self {
        let Position { offset, run, .. } = self.position;
        let mut next = self.in_new_epoch(id);
        next.position.run = Run {
            first_epoch: next.position.epoch,
            previous: run.first_epoch,
            after: offset,
            began_at,
            lagged_after: if lags { offset } else { run.lagged_after },
        };
        next
    }

    /// For either of those, if the entries after that offset may be a deposed leader's, which another history lacks.
    pub fn with_unproven_after(mut self, unproven_after: Option<Timestamp>) -> Self {
        let Position { epoch, run, .. } = &mut self.position;
        if run.first_epoch == *epoch {
            run.after = unproven_after.unwrap_or(run.after);
        }
        Self { unproven_after, ..self }
    }

    /// Whether a leader of this ledger made `position`, on this log or on one that has been lost.
    pub fn authenticates(&self, position: Position) -> bool {
        // Compared as numbers, so that the time taken says nothing about which bytes are right.
        u64::from_le_bytes(self.mac(position)) == u64::from_le_bytes(position.mac)
    }

    /// Authenticates a change to the registry that has been committed at `offset`.
    pub fn attest(
        &self,
        offset: Timestamp,
        Submission { common, parts, .. }: &Submission,
    ) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new_derive_key("harbourline attested change");
        postcard::to_io(&(self.key, offset, common, parts), &mut hasher).expect("it serialises");
        truncated(&hasher)
    }

    /// Whether a log of this ledger had `change`, be it this one or one that has been lost.
    pub fn attests(&self, change: &AttestedChange) -> bool {
        let mac = self.attest(change.offset, &change.submission);
        u128::from_le_bytes(mac) == u128::from_le_bytes(change.mac)
    }

    fn mac(&self, Position { offset, epoch, run, mac: _ }: Position) -> [u8; 8] {
        let mut key = [0; blake3::KEY_LEN];
        key[..self.key.len()].copy_from_slice(&self.key);
        let mut hasher = blake3::Hasher::new_keyed(&key);
        postcard::to_io(&(offset, epoch, run), &mut hasher).expect("it serialises");
        truncated(&hasher)
    }
}

/// Who sent a submission, and which of theirs it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub sender: MemberId,
    pub outbox: u64,
    pub number: u64,
}

impl Origin {
    /// For a change to the registry that the sequencer puts into the log itself.
    pub fn of_own_change(at: Timestamp) -> Self {
        Self { sender: MemberId::GOVERNANCE, outbox: 0, number: at.0 }
    }
}

/// One sequenced submission, read in place.
#[derive(Deserialize)]
pub struct Record<'a> {
    /// It is not stored: an entry's records are a microsecond apart, and the last is at its offset.
    #[serde(skip)]
    pub timestamp: Timestamp,
    pub origin: Origin,
    pub class: Class,
    /// Microseconds from its timestamp to its expiry, which take fewer bytes than a time does.
    lifetime_us: u64,
    pub once: Option<DedupKey>,
    pub common: &'a [u8],
    #[serde(borrow)]
    pub parts: Vec<(MemberId, &'a [u8])>,
}

impl Record<'_> {
    /// A copy, so that keeping it does not keep the rest of its entry.
    pub fn submission(&self) -> Submission {
        let Self { timestamp, class, lifetime_us, once, .. } = *self;
        let expires_at = Timestamp(timestamp.0.wrapping_add(lifetime_us));
        let parts = self.parts.iter().map(|(member, part)| (*member, Bytes::copy_from_slice(part)));
        let common = Bytes::copy_from_slice(self.common);
        Submission { class, expires_at, once, common, parts: parts.collect() }
    }
}

impl Entry {
    pub fn stamp(&self) -> Option<Stamp> {
        postcard::from_bytes(&self.data).ok()
    }

    pub fn holds_submissions(&self) -> bool {
        postcard::take_from_bytes::<Stamp>(&self.data).is_ok_and(|(_, body)| !body.is_empty())
    }

    pub fn records(&self) -> Option<Vec<Record<'_>>> {
        let (stamp, mut body) = postcard::take_from_bytes::<Stamp>(&self.data).ok()?;
        let mut records = Vec::<Record>::new();
        while !body.is_empty() {
            let (record, rest) = postcard::take_from_bytes(body).ok()?;
            records.push(record);
            body = rest;
        }
        for (later, record) in (0..).zip(records.iter_mut().rev()) {
            record.timestamp = Timestamp(stamp.position.offset.0.checked_sub(later)?);
        }
        Some(records)
    }

    /// Whether this was made to come straight after `previous`, and so belongs to the same log.
    pub fn follows(&self, previous: &Stamp) -> bool {
        postcard::take_from_bytes::<Stamp>(&self.data).is_ok_and(|(stamp, body)| {
            let Position { offset, epoch, .. } = stamp.position;
            offset > previous.position.offset && stamp.chain == chain(previous, offset, epoch, body)
        })
    }
}

/// BLAKE3 hashes sixteen chunks at once only if it is given them together, and from a multiple of sixteen.
/// So the short prefix is joined to the beginning of the body.
fn chain(previous: &Stamp, offset: Timestamp, epoch: [u8; 8], body: &[u8]) -> [u8; 16] {
    const JOINED_BYTES: usize = 16 * blake3::CHUNK_LEN - 32;
    let (first, rest) = body.split_at(body.len().min(JOINED_BYTES));
    let joined = [&previous.chain[..], &offset.0.to_le_bytes(), &epoch, first].concat();
    truncated(blake3::Hasher::new().update(&joined).update(rest))
}

fn truncated<const BYTES: usize>(hasher: &blake3::Hasher) -> [u8; BYTES] {
    *hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes")
}

/// An entry in the making. It gives each submission the next microsecond.
pub struct Draft {
    previous: Stamp,
    next: Timestamp,
    body: Vec<u8>,
    has_registry: bool,
    pub weight: usize,
}

impl Draft {
    pub fn new(previous: Stamp, clock: Timestamp) -> Self {
        let next = clock.max(Timestamp(previous.position.offset.0 + 1));
        Self { previous, next, body: Vec::new(), has_registry: false, weight: ENTRY_WEIGHT }
    }

    /// Makes room for so many bytes, so that the body need not be moved as it grows.
    pub fn reserve(&mut self, bytes: usize) {
        self.body.reserve(bytes);
    }

    pub fn next_timestamp(&self) -> Timestamp {
        self.next
    }

    /// A change to the registry ends its entry, so that it has a [`Position`] of its own and can be
    /// served when all around it has been deleted.
    pub fn is_ended(&self) -> bool {
        self.has_registry
    }

    pub fn push(&mut self, origin: Origin, submission: &Submission) {
        assert!(!self.is_ended(), "nothing follows a registry change in its entry");
        let Submission { class, expires_at, once, common, parts } = submission;
        let record = (origin, class, expires_at.0.wrapping_sub(self.next.0), once, common, parts);
        postcard::to_io(&record, &mut self.body).expect("it serialises");
        self.next.0 += 1;
        self.has_registry = submission.class == Class::Registry;
        self.weight += submission.weight();
    }

    pub fn finish(self, closes_segment: bool) -> (Stamp, Vec<u8>) {
        let offset = if self.body.is_empty() { self.next } else { Timestamp(self.next.0 - 1) };
        let position = Position { offset, ..self.previous.position };
        let stamp = Stamp {
            position: Position { mac: self.previous.mac(position), ..position },
            chain: chain(&self.previous, offset, position.epoch, &self.body),
            sequenced_bytes: self.previous.sequenced_bytes + self.body.len() as u64,
            registry_count: self.previous.registry_count + u64::from(self.has_registry),
            footer: Footer::new(self.previous.footer.decided_index(), closes_segment),
            ..self.previous
        };
        let mut data = postcard::to_stdvec(&stamp).expect("it serialises");
        data.reserve_exact(self.body.len());
        data.extend_from_slice(&self.body);
        (stamp, data)
    }
}

/// The end of a segment, or by default the beginning of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub id: LogId,
    pub stamp: Stamp,
}

impl Checkpoint {
    pub fn offset(&self) -> Timestamp {
        self.stamp.position.offset
    }

    /// The same point of the log, under the `id` that an order to go on from the archive has given it. No
    /// entry has closed a segment under that id, which is what tells it from any other checkpoint.
    pub fn renumbered(self, id: LogId) -> Self {
        let footer = Footer::new(self.stamp.footer.decided_index(), false);
        Self { id, stamp: Stamp { footer, ..self.stamp } }
    }

    pub fn is_renumbered(&self) -> bool {
        self.stamp.epoch_count > 0 && !self.stamp.footer.closes_segment()
    }
}

/// For each member, the time of its last envelope up to some point of the log. It tells a reader that
/// has missed nothing in deleted or lost segments from one that has.
pub type LastEnvelopes = BTreeMap<MemberId, Timestamp>;

/// A point of the log between two segments.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Boundary {
    pub at: Timestamp,
    /// That of the entry at that time, which says what history this is a point of.
    pub epoch: [u8; 8],
    pub last_envelopes: LastEnvelopes,
}

impl Boundary {
    /// The end of the segment that begins here, given where it ends and its recipients' last envelopes.
    pub fn next(&self, end: Position, later: impl Iterator<Item = (MemberId, Timestamp)>) -> Self {
        let mut last_envelopes = self.last_envelopes.clone();
        last_envelopes.extend(later);
        Self { at: end.offset, epoch: end.epoch, last_envelopes }
    }
}

/// A change to the registry, which every replica keeps for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistryChange {
    pub position: Position,
    pub submission: Submission,
}

impl RegistryChange {
    pub fn delivery_to(&self, reader: MemberId) -> Delivery {
        let delivery =
            self.submission.delivery_to(reader, MemberId::GOVERNANCE, self.position.offset);
        delivery.expect("a change to the registry is for every reader")
    }
}

/// A tag that the log holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tagged {
    pub timestamp: Timestamp,
    pub sender: MemberId,
    pub tag: DedupKey,
}

/// The last submission that the log holds from one lane of one outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    pub timestamp: Timestamp,
    pub origin: Origin,
    pub class: Class,
}

/// All that a replica needs of the log up to a checkpoint: Raft's snapshot. The rest is archived.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub checkpoint: Checkpoint,
    /// It has no bound, so on a disk or a connection each change is a record of its own.
    pub registry: Vec<RegistryChange>,
    pub epochs: Vec<Epoch>,
    /// Those that were still within their window when this was made.
    pub tags: Vec<Tagged>,
    pub outboxes: Vec<Reached>,
    pub last_envelopes: LastEnvelopes,
    /// As they were when this was made, which may be after the checkpoint.
    pub quotas: Quotas,
    /// Oldest first. It has a file of its own on a disk, and frames of its own on a connection.
    #[serde(skip)]
    pub spare: Vec<Excerpt>,
}

impl Base {
    pub fn has_resumption(&self, resumed: Resumed) -> bool {
        lineage::resumptions(&self.epochs).contains(&resumed)
    }
}

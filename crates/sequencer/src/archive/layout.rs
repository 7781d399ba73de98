//! The layout of an archived segment: a directory, chunks of common parts, and each recipient's share.
//!
//! A common part that would cost much to copy to every recipient, as a verdict's would, is stored once,
//! in a chunk, and is left empty in the shares. The times of deliveries count from the segment's
//! beginning, which takes fewer bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use stream::{MemberId, Position, Timestamp};

use super::key::{Key, Place};
use crate::entry::Boundary;
use crate::segment::Segment;

/// A common part is copied into the shares while the copies add no more than this.
const MAX_COPIED_BYTES: usize = 32;
/// A reader holds one chunk at a time. A busy segment's verdicts fill one or two.
const CHUNK_BYTES: usize = 256 << 10;

/// Common parts, by time.
pub type Chunk = BTreeMap<Timestamp, Bytes>;

/// Ranges count from the directory's end.
#[derive(Serialize, Deserialize)]
pub struct Directory {
    /// Where the segment begins.
    pub boundary: Boundary,
    pub through: Position,
    pub shares: BTreeMap<MemberId, Share>,
    /// Those who have sent anything to the mediator.
    pub voters: BTreeSet<MemberId>,
    /// Each [`Chunk`], by the first time in it.
    pub commons: BTreeMap<Timestamp, Range<u64>>,
}

#[derive(Serialize, Deserialize)]
pub struct Share {
    pub batches: Range<u64>,
    /// Of its deliveries, with their common parts.
    pub weight: u64,
    /// What a backup must cover.
    pub last_envelope: Timestamp,
}

impl Directory {
    /// The length of what follows it.
    pub fn body_bytes(&self) -> u64 {
        self.shares.values().map(|share| share.batches.end).max().unwrap_or(0)
    }

    /// Where the segment ends.
    pub fn end(&self) -> Boundary {
        self.boundary.next(self.through, self.recipients())
    }

    pub fn recipients(&self) -> impl Iterator<Item = (MemberId, Timestamp)> {
        self.shares.iter().map(|(member, share)| (*member, share.last_envelope))
    }
}

fn relative(boundary: &Boundary, time: Timestamp) -> Timestamp {
    Timestamp(time.0 - boundary.at.0)
}

pub fn absolute(boundary: &Boundary, time: Timestamp) -> Timestamp {
    Timestamp(boundary.at.0.saturating_add(time.0))
}

/// What follows a directory, while it is being written.
struct Body<'a> {
    bytes: Vec<u8>,
    key: &'a Key,
    object: &'a Path,
    through: Position,
}

impl Body<'_> {
    fn put_section(&mut self, value: &impl Serialize) -> Range<u64> {
        let start = self.bytes.len() as u64;
        let place = Place { object: self.object, section: Some((self.through, start)) };
        self.key.put(&mut self.bytes, place, value);
        start..self.bytes.len() as u64
    }
}

/// The directory, and what follows it.
pub fn encode(segment: &Segment, key: &Key, object: &Path) -> [Bytes; 2] {
    let (boundary, through) = (Boundary::clone(segment.boundary()), segment.through());
    let shared = segment.commons().filter(|(_, common, recipients)| {
        common.is_empty() || common.len() * recipients.saturating_sub(1) > MAX_COPIED_BYTES
    });
    let shared = Chunk::from_iter(shared.map(|(time, it, _)| (relative(&boundary, time), it)));
    let mut body = Body { bytes: Vec::with_capacity(segment.weight()), key, object, through };
    let commons = chunks(&shared).map(|(first, chunk)| (first, body.put_section(&chunk)));
    let commons = commons.collect();

    let (mut shares, mut voters) = (BTreeMap::new(), BTreeSet::new());
    for (member, last_envelope) in segment.recipients() {
        let (mut batches, mut from, mut weight) = (Vec::new(), segment.after().offset(), 0);
        while from < through.offset {
            let mut batch = segment.batch(member, from, false);
            for delivery in &mut batch.deliveries {
                voters.extend((member == MemberId::MEDIATOR).then_some(delivery.sender));
                weight += delivery.weight() as u64;
                delivery.timestamp = relative(&boundary, delivery.timestamp);
                if shared.contains_key(&delivery.timestamp) {
                    delivery.common.clear();
                }
            }
            from = batch.through.offset;
            batches.push(batch);
        }
        let batches = body.put_section(&batches);
        shares.insert(member, Share { batches, weight, last_envelope });
    }
    let mut head = Vec::new();
    key.put(
        &mut head,
        Place::start_of(object),
        &Directory { boundary, through, shares, voters, commons },
    );
    [head.into(), body.bytes.into()]
}

/// Each with its first time. A part that is larger than a chunk has one to itself.
fn chunks(commons: &Chunk) -> impl Iterator<Item = (Timestamp, Chunk)> {
    let mut commons = commons.iter().map(|(time, common)| (*time, common.clone())).peekable();
    std::iter::from_fn(move || {
        let (first, common) = commons.next()?;
        let (mut bytes, mut chunk) = (common.len(), Chunk::from([(first, common)]));
        while let Some((time, common)) = commons.next_if(|it| bytes + it.1.len() <= CHUNK_BYTES) {
            bytes += common.len();
            chunk.insert(time, common);
        }
        Some((first, chunk))
    })
}

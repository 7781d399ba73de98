//! A stretch of the committed log in memory, indexed by recipient.
//!
//! The index is a few flat vectors of offsets into the entries' own bytes, so that building it
//! copies nothing and dropping it frees next to nothing. Changes to the registry are not in the index,
//! and so not in the archive: they are for every reader, and each replica keeps them all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use base::Bound;
use bytes::Bytes;
use stream::{Batch, Class, Delivery, MemberId, Position, Timestamp};

use crate::entry::{Boundary, Checkpoint, ENTRY_WEIGHT, Entry, LastEnvelopes, Record};
use crate::hinted_handoff::{Contents, Envelopes, Excerpt};

/// A batch ends at the first end of an entry after it has reached this.
const BATCH_WEIGHT: usize = 512 << 10;
/// A reader reports only between batches. So one that is keeping up gets smaller ones, or a flood could
/// keep it busy with one for so long that it passed for silent.
const LIVE_BATCH_WEIGHT: usize = 64 << 10;
const LIVE_BATCH_DELIVERIES: Bound = Bound::window(128, 2);

pub struct Segment {
    after: Checkpoint,
    boundary: Arc<Boundary>,
    entries: Vec<(Position, Bytes)>,
    submissions: Vec<Located>,
    parts: Vec<(MemberId, Range<u32>)>,
    /// By member.
    by_recipient: Vec<Vec<Slot>>,
    weight: usize,
    is_cold: bool,
}

/// One envelope. The time is here too, so that a search stays within one vector.
struct Slot {
    timestamp: Timestamp,
    submission: u32,
    part: u32,
}

struct Located {
    timestamp: Timestamp,
    sender: MemberId,
    is_urgent: bool,
    entry: u32,
    common: Range<u32>,
    parts: Range<u32>,
}

fn widen(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}

impl Segment {
    pub(crate) fn new(after: Checkpoint, boundary: Boundary) -> Self {
        Self {
            after,
            boundary: Arc::new(boundary),
            entries: Vec::new(),
            submissions: Vec::new(),
            parts: Vec::new(),
            by_recipient: Vec::new(),
            weight: 0,
            is_cold: false,
        }
    }

    /// Whether it has been [paged out](crate::replica::paging). It then knows only its ends, its weight and its recipients.
    pub(crate) fn is_cold(&self) -> bool {
        self.is_cold
    }

    /// What is left of it when it is cold.
    pub(crate) fn outline(&self) -> Self {
        let last = |slots: &Vec<Slot>| Vec::from_iter(slots.last().map(|slot| Slot { ..*slot }));
        Self {
            entries: vec![(self.through(), Bytes::new())],
            by_recipient: self.by_recipient.iter().map(last).collect(),
            weight: self.weight,
            is_cold: true,
            ..Self::new(self.after, Boundary::clone(&self.boundary))
        }
    }

    /// The whole segment, unless one of its entries is still an outline.
    pub(crate) fn refilled<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Option<Self> {
        let mut whole = Self::new(self.after, Boundary::clone(&self.boundary));
        for entry in entries.filter(|entry| !entry.data.is_empty()) {
            whole.push(entry.stamp()?.position, &entry.data, &entry.records()?, &mut Vec::new());
        }
        Some(whole)
    }

    /// `records` must have been read from `data`. Each of their recipients is added to `addressed` once.
    pub(crate) fn push(
        &mut self,
        position: Position,
        data: &Bytes,
        records: &[Record<'_>],
        addressed: &mut Vec<MemberId>,
    ) {
        let first_submission = self.submissions.len() as u32;
        let locate = |bytes: &[u8]| {
            let start = (bytes.as_ptr().addr() - data.as_ptr().addr()) as u32;
            start..start + bytes.len() as u32
        };
        for record in records.iter().filter(|record| record.class != Class::Registry) {
            let first_part = self.parts.len() as u32;
            let mut payload_bytes = record.common.len();
            for (recipient, part) in &record.parts {
                let index = usize::from(recipient.0);
                if index >= self.by_recipient.len() {
                    self.by_recipient.resize_with(index + 1, Vec::new);
                }
                let slots = &mut self.by_recipient[index];
                if slots.last().is_none_or(|slot| slot.submission < first_submission) {
                    addressed.push(*recipient);
                }
                slots.push(Slot {
                    timestamp: record.timestamp,
                    submission: self.submissions.len() as u32,
                    part: self.parts.len() as u32,
                });
                self.parts.push((*recipient, locate(part)));
                payload_bytes += part.len();
            }
            self.submissions.push(Located {
                timestamp: record.timestamp,
                sender: record.origin.sender,
                is_urgent: record.class == Class::Urgent,
                entry: self.entries.len() as u32,
                common: locate(record.common),
                parts: first_part..self.parts.len() as u32,
            });
            self.weight += stream::weight(payload_bytes, record.parts.len());
        }
        self.entries.push((position, data.clone()));
        self.weight += ENTRY_WEIGHT;
    }

    pub(crate) fn after(&self) -> Checkpoint {
        self.after
    }

    /// Where it begins.
    pub(crate) fn boundary(&self) -> &Arc<Boundary> {
        &self.boundary
    }

    /// The time of its first entry.
    pub(crate) fn began_at(&self) -> Option<Timestamp> {
        self.entries.first().map(|(position, _)| position.offset)
    }

    pub(crate) fn through(&self) -> Position {
        self.entries.last().map_or(self.after.stamp.position, |(position, _)| *position)
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    /// Each recipient, with the time of its last envelope.
    pub(crate) fn recipients(&self) -> impl Iterator<Item = (MemberId, Timestamp)> {
        let members = (0..=u16::MAX).map(MemberId).zip(&self.by_recipient);
        members.filter_map(|(recipient, slots)| Some((recipient, slots.last()?.timestamp)))
    }

    /// Each submission's time, its common part, and how many recipients it has.
    pub(crate) fn commons(&self) -> impl Iterator<Item = (Timestamp, Bytes, usize)> {
        self.submissions.iter().map(|submission| {
            let common = self.entries[submission.entry as usize].1.slice(widen(&submission.common));
            (submission.timestamp, common, submission.parts.len())
        })
    }

    /// Copies of the envelopes that are wanted. For each recipient, those are all from some time on.
    pub(crate) fn excerpts(&self, is_wanted: impl Fn(MemberId, Timestamp) -> bool) -> Vec<Excerpt> {
        let mut by_entry = BTreeMap::<u32, (LastEnvelopes, BTreeMap<u32, Envelopes>)>::new();
        for (member, slots) in (0..=u16::MAX).map(MemberId).zip(&self.by_recipient) {
            let first = slots.partition_point(|slot| !is_wanted(member, slot.timestamp));
            let mut last = match slots[..first].last() {
                Some(slot) => slot.timestamp,
                None => self.boundary.last_envelopes.get(&member).copied().unwrap_or_default(),
            };
            for &Slot { timestamp, submission, part } in &slots[first..] {
                let &Located { sender, is_urgent, entry, ref common, .. } =
                    &self.submissions[submission as usize];
                let data = &self.entries[entry as usize].1;
                let (previous, submissions) = by_entry.entry(entry).or_default();
                previous.entry(member).or_insert(std::mem::replace(&mut last, timestamp));
                let (common, parts) = (&data[widen(common)], Vec::new());
                let none = Envelopes { timestamp, sender, is_urgent, common, parts };
                let part = &data[widen(&self.parts[part as usize].1)];
                submissions.entry(submission).or_insert(none).parts.push((member, part));
            }
        }
        let excerpts = by_entry.into_iter().map(|(entry, (previous, submissions))| {
            let contents = Contents { previous, submissions: submissions.into_values().collect() };
            Excerpt::new(self.entries[entry as usize].0, &contents)
        });
        excerpts.collect()
    }

    /// The next of `reader`'s envelopes later than `from`. The work is in proportion to those.
    pub(crate) fn batch(&self, reader: MemberId, from: Timestamp, is_live: bool) -> Batch {
        let slots = self.by_recipient.get(usize::from(reader.0)).map_or(&[][..], Vec::as_slice);
        let first = slots.partition_point(|slot| slot.timestamp <= from);
        let (mut deliveries, mut weight, mut last_entry) = (Vec::new(), 0, 0);
        for &Slot { submission, part, .. } in &slots[first..] {
            let submission = &self.submissions[submission as usize];
            let is_full = if is_live {
                weight >= LIVE_BATCH_WEIGHT || deliveries.len() >= LIVE_BATCH_DELIVERIES.get()
            } else {
                weight >= BATCH_WEIGHT
            };
            if is_full && submission.entry != last_entry {
                return Batch { deliveries, through: self.entries[last_entry as usize].0 };
            }
            let data = &self.entries[submission.entry as usize].1;
            let attested = match reader {
                MemberId::MEDIATOR => &self.parts[widen(&submission.parts)],
                _ => &[],
            };
            let delivery = Delivery {
                timestamp: submission.timestamp,
                sender: submission.sender,
                common: data.slice(widen(&submission.common)),
                part: data.slice(widen(&self.parts[part as usize].1)),
                recipients: attested.iter().map(|(recipient, _)| *recipient).collect(),
            };
            weight += delivery.weight();
            last_entry = submission.entry;
            deliveries.push(delivery);
        }
        Batch { deliveries, through: self.through() }
    }
}

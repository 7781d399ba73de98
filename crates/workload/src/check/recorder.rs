//! Takes the record piece by piece, and deals it out into the buckets in which it will be judged.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::cases::{self, Case, Event, Sighting};
use super::findings::report;
use super::lanes::{self, Entry};
use super::offsets::Offsets;
use super::reads::{self, Closing};
use super::streams::Progress;
use super::{Answer, Batch, Findings, Node, Read, Record, Stream, Update};
use crate::spill::{self, Buckets, Lent, Packed, Scratch};
use crate::trace::{PartyId, Trades, World};

/// A party may be followed more than once, and its streams are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StreamId {
    pub party: PartyId,
    pub number: u32,
}

/// The offset up to which each is complete.
pub(super) type Streams = BTreeMap<StreamId, u64>;

/// Whoever follows a stream keeps one of these, and passes each batch through it in turn.
pub(crate) struct StreamRecorder {
    id: StreamId,
    progress: Progress,
    findings: Findings,
}

pub(crate) struct PackedBatch {
    node: Option<Node>,
    received_us: u64,
    offset: u64,
    sightings: Packed<Event>,
}

impl StreamRecorder {
    pub fn new(id: StreamId) -> Self {
        Self { id, progress: Progress::default(), findings: Findings::default() }
    }

    pub fn pack(&mut self, world: &World, batch: Batch) -> PackedBatch {
        let Batch { node, received_us, offset, updates } = batch;
        let sightings = updates.into_iter().map(|it| self.show(it, received_us, offset)).collect();
        self.complete(world, offset);
        PackedBatch { node, received_us, offset, sightings }
    }

    /// `up_to` is the offset of the update's batch.
    fn show(&mut self, update: Update, received_us: u64, up_to: u64) -> (u64, Event) {
        let (key, disorder) = (update.trade.block().into(), self.progress.show(&update, up_to));
        (key, Event::Shown(Sighting { stream: self.id, received_us, disorder, update }))
    }

    fn complete(&mut self, world: &World, offset: u64) {
        self.progress.complete(&world[self.id.party].name, offset, &mut self.findings);
    }
}

/// Judges one stream of many parties as if each party had been sent every batch on a stream of its own.
/// The first party's recorder sees every batch, and the others take its offset when they need it.
pub(crate) struct MergedRecorder(Vec<StreamRecorder>);

impl MergedRecorder {
    /// The parties are in order, and there is at least one.
    pub fn new(parties: &[PartyId]) -> Self {
        Self(
            parties
                .iter()
                .map(|&party| StreamRecorder::new(StreamId { party, number: 0 }))
                .collect(),
        )
    }

    pub fn pack(
        &mut self,
        world: &World,
        node: Option<Node>,
        received_us: u64,
        offset: u64,
        updates: Vec<(PartyId, Update)>,
    ) -> PackedBatch {
        let complete_to = self.0[0].progress.complete_to;
        let sightings = updates.into_iter().map(|(party, update)| {
            let place = self.0.binary_search_by_key(&party, |it| it.id.party);
            let stream = &mut self.0[place.expect("it is one of the stream's parties")];
            stream.progress.complete_to = complete_to;
            stream.show(update, received_us, offset)
        });
        let sightings = sightings.collect();
        self.0[0].complete(world, offset);
        PackedBatch { node, received_us, offset, sightings }
    }

    pub fn into_streams(self) -> impl Iterator<Item = StreamRecorder> {
        let complete_to = self.0[0].progress.complete_to;
        self.0.into_iter().map(move |mut stream| {
            stream.progress.complete_to = complete_to;
            stream
        })
    }
}

/// It must be given what a [`Record`] holds, in any order.
pub(crate) struct Recorder {
    scratch: Scratch,
    by_trade: Buckets<Event>,
    by_lane: Buckets<Entry>,
    offsets: Offsets,
    kept: Kept,
}

/// What does not grow with the run.
#[derive(Default, Serialize, Deserialize)]
struct Kept {
    streams: Streams,
    closings: Vec<Closing>,
    findings: Findings,
}

/// One process's part of a record, for another to judge with the rest.
#[derive(Serialize, Deserialize)]
pub(crate) struct LentRecord {
    by_trade: Lent,
    by_lane: Lent,
    by_time: Lent,
    kept: Kept,
}

impl Recorder {
    pub fn new(scratch: &Scratch) -> Self {
        Self {
            scratch: scratch.clone(),
            by_trade: Buckets::new(scratch),
            by_lane: Buckets::new(scratch),
            offsets: Offsets::new(scratch),
            kept: Kept::default(),
        }
    }

    /// Has been given all of that record.
    pub fn of(record: &Record, scratch: &Scratch) -> Self {
        let mut recorder = Self::new(scratch);
        for Stream { party, batches } in &record.streams {
            let number = of_party(&recorder.kept.streams, *party).count() as u32;
            let mut stream = StreamRecorder::new(StreamId { party: *party, number });
            batches.iter().for_each(|it| recorder.batch(stream.pack(record.world, it.clone())));
            recorder.end_stream(stream);
        }
        record.answers.iter().for_each(|answer| recorder.answer(*answer));
        record.reads.iter().for_each(|read| recorder.read(read.clone()));
        record.closing.iter().for_each(|read| recorder.closing_read(read.clone()));
        record.strangers.iter().for_each(|stranger| recorder.stranger(stranger));
        recorder
    }

    pub fn batch(&mut self, batch: PackedBatch) {
        if let Some(node) = batch.node {
            // A stream may be far behind its node, so it only ever gives a lower bound.
            self.offsets.note_reached(node, batch.received_us, batch.offset);
        }
        self.by_trade.extend(batch.sightings);
    }

    /// Once all of its batches have been handed in.
    pub fn end_stream(&mut self, stream: StreamRecorder) {
        self.kept.streams.insert(stream.id, stream.progress.complete_to);
        self.kept.findings.merge(stream.findings);
    }

    pub fn answer(&mut self, answer: Answer) {
        self.offsets.note_call(answer.call, true);
        self.by_trade.push(answer.trade.block().into(), &Event::Told(answer));
    }

    pub fn read(&mut self, read: Read) {
        self.offsets.note_call(read.call, !read.exactly);
        let entry = Entry::Read(read);
        self.by_lane.push(entry.bucket(), &entry);
    }

    pub fn closing_read(&mut self, read: Read) {
        self.kept.closings.extend(Closing::of(&read));
        self.read(read);
    }

    pub fn stranger(&mut self, stranger: &str) {
        report!(self.kept.findings, NeverSent, "{stranger}");
    }

    pub fn lend(self) -> LentRecord {
        let (by_trade, by_lane) = (self.by_trade.lend(), self.by_lane.lend());
        LentRecord { by_trade, by_lane, by_time: self.offsets.by_time.lend(), kept: self.kept }
    }

    /// The other process must have followed other parties, and its blocks must be on `volume`.
    pub fn adopt(&mut self, volume: u16, lent: LentRecord) {
        self.by_trade.adopt(volume, lent.by_trade);
        self.by_lane.adopt(volume, lent.by_lane);
        self.offsets.by_time.adopt(volume, lent.by_time);
        self.kept.streams.extend(lent.kept.streams);
        self.kept.closings.extend(lent.kept.closings);
        self.kept.findings.merge(lent.kept.findings);
    }

    /// On the way, `describe` is shown the cases of each block of trades, and `take` is handed its
    /// results in the order of the blocks. The findings count only if the scratch file has not failed.
    pub fn judge<T: Send>(
        self,
        world: &World,
        trades: &dyn Trades,
        describe: impl Fn(&[Case]) -> T + Sync,
        mut take: impl FnMut(T),
    ) -> Findings {
        let Self { scratch, by_trade, by_lane, offsets, kept } = self;
        let Kept { streams, closings, mut findings } = kept;
        findings.merge(offsets.check(world));

        let mut by_trade = by_trade.close();
        let blocks = (0..trades.block_count()).map(|it| (it, by_trade.remove(&it.into())));
        let judged = spill::map_in_order(blocks, |(number, events)| {
            let (trades, events) = (trades.block(number), events.unwrap_or_default().into_items());
            cases::judge(world, &streams, &trades, events, &by_lane, &describe)
        });
        let mut verdicts = cases::Verdicts::default();
        for (of_block, described) in judged {
            verdicts.merge(of_block);
            take(described);
        }
        assert!(by_trade.is_empty(), "the record speaks only of trades that it has");
        findings.merge(verdicts.conclude(world, &streams));

        let (of_books, last_commits) = lanes::replay(world, by_lane, &scratch);
        findings.merge(of_books);
        findings.merge(reads::check_closing(world, &closings, &last_commits));
        findings
    }
}

pub(super) fn of_party(
    streams: &Streams,
    party: PartyId,
) -> impl Iterator<Item = (StreamId, u64)> + Clone {
    let all = StreamId { party, number: 0 }..=StreamId { party, number: u32::MAX };
    streams.range(all).map(|(&id, &complete_to)| (id, complete_to))
}

/// The stream that stands for the party's history, with the offset up to which it is complete.
pub(super) fn longest(streams: &Streams, party: PartyId) -> Option<(StreamId, u64)> {
    of_party(streams, party).max_by_key(|&(_, complete_to)| complete_to)
}

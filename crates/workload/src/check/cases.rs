//! Groups the record by trade, and judges all that needs no other trade.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::findings::report;
use super::lanes::{Commit, Entry};
use super::recorder::{self, StreamId, Streams};
use super::streams::{self, Disorder};
use super::{Answer, Findings, Update, outcomes};
use crate::spill::Buckets;
use crate::trace::{Indexed, PartyId, Trade, TradeIndex, World};

#[derive(Serialize, Deserialize)]
pub(super) enum Event {
    Shown(Sighting),
    Told(Answer),
}

/// One update in one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub stream: StreamId,
    pub received_us: u64,
    pub disorder: Option<Disorder>,
    pub update: Update,
}

/// All that anybody was shown or told about one trade.
#[derive(Clone, Copy)]
pub(crate) struct Case<'a> {
    pub index: TradeIndex,
    pub trade: &'a Trade,
    /// By stream, and then as they came.
    pub sightings: &'a [Sighting],
    /// As they came.
    pub answers: &'a [Answer],
}

/// What each party's history has of one trade. That is the first update in its longest stream, so
/// that a fault of a stream is reported once and does not upset every later check.
pub(super) struct Histories<'a> {
    streams: &'a Streams,
    /// By party.
    pub updates: Vec<(PartyId, &'a Update)>,
}

impl<'a> Histories<'a> {
    pub fn find(&self, party: PartyId, offset: u64) -> Option<&'a Update> {
        let place = self.updates.binary_search_by_key(&party, |it| it.0).ok()?;
        Some(self.updates[place].1).filter(|update| update.offset == offset)
    }

    /// The party's node has said that there is nothing else up to this offset.
    pub fn complete_to(&self, party: PartyId) -> u64 {
        recorder::longest(self.streams, party).map_or(0, |(_, complete_to)| complete_to)
    }
}

#[derive(Default)]
pub(super) struct Verdicts {
    findings: Findings,
    /// The streams that are not the beginning of their party's longest.
    differing: BTreeSet<StreamId>,
}

impl Verdicts {
    pub fn merge(&mut self, other: Self) {
        self.findings.merge(other.findings);
        self.differing.extend(other.differing);
    }

    pub fn conclude(self, world: &World, streams: &Streams) -> Findings {
        let Self { mut findings, differing } = self;
        for party in world.party_ids().filter(|&it| recorder::longest(streams, it).is_none()) {
            let name = &world[party].name;
            report!(findings, IncompleteRecord, "nobody followed the updates of {name}");
        }
        for stream in differing {
            let (name, offset) = (&world[stream.party].name, streams[&stream]);
            report!(findings, Disagreement, "two streams of {name} differ by offset {offset}");
        }
        findings
    }

    fn compare_streams<'a>(&mut self, streams: &'a Streams, case: Case<'a>) -> Histories<'a> {
        let mut histories = Histories { streams, updates: Vec::new() };
        for of_party in case.sightings.chunk_by(|a, b| a.stream.party == b.stream.party) {
            let party = of_party[0].stream.party;
            let first_in = |id| of_party.iter().find(|it| it.stream == id).map(|it| &it.update);
            let (longest, _) = recorder::longest(streams, party).expect("a stream showed it");
            let shown = first_in(longest);
            histories.updates.extend(shown.map(|update| (party, update)));
            for (stream, complete_to) in recorder::of_party(streams, party) {
                if stream != longest
                    && first_in(stream) != shown.filter(|it| it.offset <= complete_to)
                {
                    self.differing.insert(stream);
                }
            }
        }
        histories
    }
}

/// Judges one block of trades, and passes each party's commits on to `by_lane`.
pub(super) fn judge<T>(
    world: &World,
    streams: &Streams,
    trades: &[Indexed],
    events: impl Iterator<Item = Event>,
    by_lane: &Buckets<Entry>,
    describe: impl Fn(&[Case]) -> T,
) -> (Verdicts, T) {
    let mut verdicts = Verdicts::default();
    let mut gathered = vec![(Vec::new(), Vec::new()); trades.len()];
    let place = |index| trades.binary_search_by_key(&index, |(index, _)| *index).ok();
    for event in events {
        match event {
            Event::Told(answer) => {
                place(answer.trade).into_iter().for_each(|at| gathered[at].1.push(answer))
            }
            Event::Shown(seen) => match place(seen.update.trade) {
                Some(at) if trades[at].1.submitter == seen.update.submitter => {
                    gathered[at].0.push(seen)
                }
                at => {
                    let id = at.map_or("that nobody sent", |at| &trades[at].1.id);
                    let [name, submitter] =
                        [seen.stream.party, seen.update.submitter].map(|it| &world[it].name);
                    report!(
                        verdicts.findings,
                        NeverSent,
                        "{name} was shown {submitter}'s trade {id}"
                    );
                }
            },
        }
    }

    let (mut cases, mut commits) = (Vec::with_capacity(trades.len()), Vec::new());
    for ((index, trade), (sightings, answers)) in trades.iter().zip(&mut gathered) {
        sightings.sort_by_key(|seen: &Sighting| seen.stream);
        let case = Case { index: *index, trade, sightings, answers };
        let histories = verdicts.compare_streams(streams, case);
        streams::check(world, case, &histories, &mut verdicts.findings);
        outcomes::check(world, case, &histories, &mut verdicts.findings);
        commits.extend(histories.updates.into_iter().map(|(party, update)| (party, trade, update)));
        cases.push(case);
    }
    let commits =
        commits.into_iter().filter_map(|(party, trade, it)| Commit::of(world, party, trade, it));
    by_lane.extend(commits.map(Entry::Commit).map(|entry| (entry.bucket(), entry)).collect());
    (verdicts, describe(&cases))
}

//! What can be judged from one party's updates alone.

use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::{Findings, Fingerprint, Outcome, Record, Stream, Update, findings::report};
use crate::trace::{PartyId, TradeIndex};

/// One party's updates, put in order and rid of repeats, so that a fault of its stream is
/// reported here and does not upset every later check.
#[derive(Default)]
pub(super) struct History<'a> {
    pub updates: Vec<&'a Update>,
    /// Theirs, side by side, so that a search need not visit each update on its way.
    offsets: Vec<u64>,
    /// The party's node has said that there is nothing else up to this offset.
    pub complete_to: u64,
}

impl<'a> History<'a> {
    pub fn commits(&self) -> impl DoubleEndedIterator<Item = &'a Update> {
        self.updates.iter().copied().filter(|update| update.outcome == Outcome::Committed)
    }

    pub fn at(&self, offset: u64) -> impl Iterator<Item = &'a Update> {
        let first = self.offsets.partition_point(|&other| other < offset);
        let count = self.offsets[first..].iter().take_while(|&&other| other == offset).count();
        self.updates[first..first + count].iter().copied()
    }

    pub fn find(&self, trade: TradeIndex, offset: u64) -> Option<&'a Update> {
        self.at(offset).find(|update| update.trade == trade)
    }
}

/// Returns a history for each party.
pub(super) fn check<'a>(record: &'a Record) -> (Vec<History<'a>>, Findings) {
    let mut by_party = vec![Vec::new(); record.world.parties().len()];
    for stream in &record.streams {
        by_party[stream.party.index()].push(stream);
    }
    let checked = by_party.par_iter().enumerate().with_max_len(1);
    let (histories, findings): (_, Vec<_>) =
        checked.map(|(party, streams)| check_party(record, PartyId(party as u32), streams)).unzip();
    (histories, findings.into_iter().collect())
}

fn check_party<'a>(
    record: &Record,
    party: PartyId,
    streams: &[&'a Stream],
) -> (History<'a>, Findings) {
    let name = record.name(party);
    let mut findings = Findings::default();
    let mut histories: Vec<_> =
        streams.iter().map(|stream| check_stream(record, stream, &mut findings)).collect();
    histories.sort_by_key(|history| history.complete_to);
    let Some(longest) = histories.pop() else {
        report!(findings, IncompleteRecord, "nobody followed the updates of {name}");
        return (History::default(), findings);
    };
    for shorter in histories {
        let end = longest.updates.partition_point(|update| update.offset <= shorter.complete_to);
        if longest.updates[..end] != shorter.updates {
            let offset = shorter.complete_to;
            report!(findings, Disagreement, "two streams of {name} differ by offset {offset}");
        }
    }
    (longest, findings)
}

fn check_stream<'a>(record: &Record, stream: &'a Stream, findings: &mut Findings) -> History<'a> {
    let name = record.name(stream.party);
    let mut history = History::default();
    let mut shown = FxHashSet::default();
    let (mut latest, mut latest_commit) = (0, 0);
    for batch in &stream.batches {
        let complete_to = history.complete_to;
        if batch.offset < complete_to {
            let offset = batch.offset;
            report!(findings, OutOfOrder, "{name}'s stream went from {complete_to} to {offset}");
        }
        for update in &batch.updates {
            let (id, offset) = (record.id(update.trade), update.offset);
            // A timeout may share its offset with something else, but each verdict has its own.
            let is_commit = update.outcome == Outcome::Committed;
            if offset < latest || (is_commit && offset == latest_commit) {
                report!(findings, OutOfOrder, "{name} was shown {id} at {offset} after {latest}");
            } else if offset <= complete_to || offset > batch.offset {
                report!(
                    findings,
                    OutOfOrder,
                    "{name} was shown {id} at {offset}, in the batch after {complete_to} up to {}",
                    batch.offset
                );
            }
            latest = offset;
            if is_commit {
                latest_commit = offset;
            }
            check_view(record, stream.party, update, findings);
            if shown.insert(update.trade) {
                history.updates.push(update);
            } else {
                report!(findings, TwoOutcomes, "{name} was shown {id} a second time, at {offset}");
            }
        }
        history.complete_to = complete_to.max(batch.offset);
    }
    history.updates.sort_by_key(|update| (update.offset, update.trade));
    history.offsets = history.updates.iter().map(|update| update.offset).collect();
    history
}

fn check_view(record: &Record, party: PartyId, update: &Update, findings: &mut Findings) {
    let (world, trade) = (record.world, record.trades[update.trade.index()]);
    let (name, id) = (record.name(party), &trade.id);
    let own_legs = trade.legs.iter().filter(|leg| leg.stakeholders(world).contains(&party));
    let mut unseen: Vec<_> = own_legs.map(Fingerprint::of).collect();
    if unseen.is_empty() && trade.submitter != party {
        report!(findings, WrongView, "{name} was shown {id}, to which it is no party");
    }
    for leg in &update.legs {
        match unseen.iter().position(|own| own == leg) {
            Some(place) => _ = unseen.swap_remove(place),
            None => {
                report!(findings, WrongView, "{name} was shown a leg of {id} that is not its own")
            }
        }
    }
    let mut runs = update.consumed.iter().chain(update.created.iter());
    match update.outcome {
        // A trade may abort because a party could not read its view, so legs may be missing.
        Outcome::Aborted if runs.next().is_some() => {
            report!(findings, PartialCommit, "{id} aborted at {name}, yet moved contracts");
        }
        Outcome::Committed if !unseen.is_empty() => {
            report!(findings, WrongView, "{name} was not shown all of its legs of {id}");
        }
        _ => {}
    }
    if let Some(run) = runs.find(|run| run.owner != party && world[run.instrument].issuer != party)
    {
        let position = record.position((run.owner, run.instrument));
        report!(findings, WrongView, "{name} was shown contracts of {position} in {id}");
    }
}

//! What became of each trade, gathered from every party's stream and from what its sender was told.

use rayon::slice::ParallelSliceMut;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::check::{Answer, Outcome, Record, Request, Said};
use crate::trace::{PartyId, TradeIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Committed,
    Aborted,
    Refused,
    Unknown,
}

impl From<Outcome> for Status {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Committed => Self::Committed,
            Outcome::Aborted => Self::Aborted,
        }
    }
}

/// One update in one party's stream.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub trade: TradeIndex,
    pub party: PartyId,
    pub outcome: Outcome,
    pub offset: u64,
    pub seen_us: u64,
}

/// Where the record contradicts itself this takes one side, and the checker reports it.
pub struct Fates {
    /// By trade, then party.
    sightings: Vec<Sighting>,
    /// Where each trade's sightings begin, and where the last one's end.
    starts: Vec<usize>,
    told: Vec<Status>,
    /// When the last call that handed each trade in ended.
    last_call_us: Vec<u64>,
    /// When a call first said so, by trade.
    told_aborted_us: FxHashMap<usize, u64>,
    turned_away_us: FxHashMap<usize, u64>,
}

impl Fates {
    pub fn gather(record: &Record) -> Self {
        let batches = record.streams.iter().flat_map(|stream| &stream.batches);
        let mut sightings = Vec::with_capacity(batches.map(|batch| batch.updates.len()).sum());
        for stream in &record.streams {
            for batch in &stream.batches {
                sightings.extend(batch.updates.iter().map(|update| Sighting {
                    trade: update.trade,
                    party: stream.party,
                    outcome: update.outcome,
                    offset: update.offset,
                    seen_us: batch.received_us,
                }));
            }
        }
        sightings.par_sort_unstable_by_key(|seen| (seen.trade, seen.party, seen.seen_us));
        sightings.dedup_by_key(|seen| (seen.trade, seen.party));
        let mut starts = vec![0; record.trades.len() + 1];
        for seen in &sightings {
            starts[seen.trade.index() + 1] += 1;
        }
        for trade in 0..record.trades.len() {
            starts[trade + 1] += starts[trade];
        }
        let mut last_call_us = vec![0; record.trades.len()];
        for answer in record.answers.iter().filter(|answer| answer.request == Request::Submit) {
            let last_us = &mut last_call_us[answer.trade.index()];
            *last_us = answer.call.ended_us.max(*last_us);
        }
        Self {
            last_call_us,
            sightings,
            starts,
            told: told(record),
            told_aborted_us: first_said_us(record, |said| {
                matches!(said, Said::Decided(Outcome::Aborted, _))
            }),
            turned_away_us: first_said_us(record, |said| {
                matches!(said, Said::TurnedAway | Said::Refused)
            }),
        }
    }

    pub fn sightings(&self, trade: usize) -> &[Sighting] {
        &self.sightings[self.starts[trade]..self.starts[trade + 1]]
    }

    pub fn status(&self, trade: usize) -> Status {
        self.sightings(trade).first().map_or(self.told[trade], |seen| seen.outcome.into())
    }

    /// When the last of these parties showed the trade committed, if all did.
    pub fn settled_us(&self, trade: usize, parties: &[PartyId]) -> Option<u64> {
        parties.iter().try_fold(0, |latest, &party| {
            let seen = self.sightings(trade).iter().find(|seen| seen.party == party)?;
            (seen.outcome == Outcome::Committed).then_some(seen.seen_us.max(latest))
        })
    }

    /// When the submitter first learned of an abort, from its stream or from a call.
    pub fn aborted_us(&self, trade: usize, submitter: PartyId) -> Option<u64> {
        let seen = self.sightings(trade).iter().find(|seen| seen.party == submitter);
        let seen_us = seen.filter(|seen| seen.outcome == Outcome::Aborted).map(|seen| seen.seen_us);
        seen_us.into_iter().chain(self.told_aborted_us.get(&trade).copied()).min()
    }

    /// When the last party showed an outcome or, if none did, when its sender stopped trying.
    pub fn over_us(&self, trade: usize) -> u64 {
        let seen_us = self.sightings(trade).iter().map(|seen| seen.seen_us);
        seen_us.max().unwrap_or(self.last_call_us[trade])
    }

    pub fn first_turned_away_us(&self, trade: usize) -> Option<u64> {
        self.turned_away_us.get(&trade).copied()
    }
}

/// To the submitter, so the answers to a blind trade's sides do not count.
fn first_said_us(record: &Record, wanted: impl Fn(Said) -> bool) -> FxHashMap<usize, u64> {
    let mut first_us = FxHashMap::default();
    for &Answer { trade, request, call, said, .. } in &record.answers {
        if request != Request::Instruct && wanted(said) {
            let at_us = first_us.entry(trade.index()).or_insert(u64::MAX);
            *at_us = call.ended_us.min(*at_us);
        }
    }
    first_us
}

/// A trade is refused if a node said so, or if every send of it was turned away.
fn told(record: &Record) -> Vec<Status> {
    let mut told = vec![Status::Refused; record.trades.len()];
    for answer in &record.answers {
        if answer.request == Request::Submit && answer.said != Said::TurnedAway {
            told[answer.trade.index()] = Status::Unknown;
        }
    }
    for answer in record.answers.iter().filter(|answer| answer.request != Request::Instruct) {
        match answer.said {
            Said::Decided(outcome, _) => told[answer.trade.index()] = outcome.into(),
            Said::Refused => told[answer.trade.index()] = Status::Refused,
            Said::Pending | Said::Unknown | Said::TurnedAway | Said::Lost => {}
        }
    }
    told
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{Batch, Call, Stream, Update};
    use crate::trace::{Trade, World};

    const TRADE: TradeIndex = TradeIndex(0);

    fn fates(answers: &[(Request, Said)], shown_us: &[u64]) -> Fates {
        let world = World::default();
        let (submitter, legs) = (PartyId(0), Box::default());
        let trade = Trade { id: "t1".into(), at_ms: 0.0, submitter, blind: false, legs };
        let mut record = Record::new(&world, vec![&trade]);
        for (ended_us, &(request, said)) in (0..).zip(answers) {
            let call = Call { node: None, began_us: 0, ended_us, offset: None };
            record.answers.push(Answer { trade: TRADE, party: submitter, request, call, said });
        }
        for (party, &received_us) in (0..).map(PartyId).zip(shown_us) {
            let (legs, consumed, created) = Default::default();
            let outcome = Outcome::Committed;
            let update = Update { trade: TRADE, outcome, offset: 1, legs, consumed, created };
            let batch = Batch { node: None, received_us, offset: 1, updates: [update].into() };
            record.streams.push(Stream { party, batches: vec![batch] });
        }
        Fates::gather(&record)
    }

    #[test]
    fn a_wait_ends_only_when_the_last_party_has_shown_the_commit() {
        let fates = fates(&[], &[10, 30, 20]);
        assert_eq!(fates.settled_us(0, &[0, 1, 2].map(PartyId)), Some(30));
        assert_eq!(fates.settled_us(0, &[0, 1, 2, 3].map(PartyId)), None);
    }

    #[test]
    fn an_abort_and_a_turning_away_are_timed_by_the_first_word_to_the_submitter() {
        let (away, aborted) = (Said::TurnedAway, Said::Decided(Outcome::Aborted, 1));
        let mut answers = vec![(Request::Instruct, away)];
        answers.extend([away, away, aborted, aborted].map(|said| (Request::Submit, said)));
        let fates = fates(&answers, &[]);
        assert_eq!(fates.first_turned_away_us(0), Some(1));
        assert_eq!(fates.aborted_us(0, PartyId(0)), Some(3));
    }

    #[test]
    fn a_trade_is_not_refused_while_one_of_its_sends_may_have_gone_out() {
        let status = |answers: &[_]| fates(answers, &[]).status(0);
        let (away, lost) = ((Request::Submit, Said::TurnedAway), (Request::Submit, Said::Lost));
        assert_eq!(status(&[away, away]), Status::Refused);
        assert_eq!(status(&[lost, away]), Status::Unknown);
        assert_eq!(status(&[lost, away, (Request::GetTrade, Said::Refused)]), Status::Refused);
    }
}

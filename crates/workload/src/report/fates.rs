//! What became of each trade, gathered from every party's stream and from what its sender was told.

use ledger::Code;
use serde::{Deserialize, Serialize};

use crate::check::{Answer, Case, Outcome, Request, Said, Sighting};
use crate::trace::PartyId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// Where the record contradicts itself this takes one side, and the checker reports it.
pub struct Fate<'a> {
    pub case: Case<'a>,
    /// The first at each party, by party.
    pub sightings: Vec<&'a Sighting>,
    pub status: Status,
    /// `None` if it committed.
    pub reason: Option<Code>,
}

impl<'a> Fate<'a> {
    /// `reason` is the first word on why it will never commit, if there was one.
    pub fn of(case: Case<'a>, reason: Option<Code>) -> Self {
        let by_party = case.sightings.chunk_by(|a, b| a.stream.party == b.stream.party);
        let sightings: Vec<_> =
            by_party.filter_map(|all| all.iter().min_by_key(|it| it.received_us)).collect();
        let status =
            sightings.first().map_or_else(|| told(case.answers), |seen| seen.update.outcome.into());
        let reason = (status != Status::Committed).then(|| reason.unwrap_or(Code::Unavailable));
        Self { case, sightings, status, reason }
    }

    /// When the last of these parties showed the trade committed, if all did.
    pub fn settled_us(&self, parties: &[PartyId]) -> Option<u64> {
        let seen_us = |&party| self.shown_us(party, Outcome::Committed);
        parties.iter().map(seen_us).try_fold(0, |latest, seen_us| Some(seen_us?.max(latest)))
    }

    /// When the submitter first learned of an abort, from its stream or from a call.
    pub fn aborted_us(&self) -> Option<u64> {
        let told_us = self.first_said_us(|said| matches!(said, Said::Decided(Outcome::Aborted, _)));
        self.shown_us(self.case.trade.submitter, Outcome::Aborted).into_iter().chain(told_us).min()
    }

    /// When the last party showed an outcome or, if none did, when its sender stopped trying.
    pub fn over_us(&self) -> u64 {
        let calls = self.case.answers.iter().filter(|answer| answer.request == Request::Submit);
        let seen_us = self.sightings.iter().map(|seen| seen.received_us).max();
        seen_us.or_else(|| calls.map(|answer| answer.call.ended_us).max()).unwrap_or(0)
    }

    /// When the last of its parties made its first call.
    pub fn sent_us(&self) -> Option<u64> {
        let calls = || self.case.answers.iter().filter(|it| it.request != Request::GetTrade);
        let first_us = |like: &Answer| {
            let same = calls().filter(|it| (it.party, it.request) == (like.party, like.request));
            same.map(|it| it.call.began_us).min()
        };
        calls().filter_map(first_us).max()
    }

    pub fn first_turned_away_us(&self) -> Option<u64> {
        self.first_said_us(|said| matches!(said, Said::TurnedAway | Said::Refused))
    }

    fn shown_us(&self, party: PartyId, outcome: Outcome) -> Option<u64> {
        let seen = self.sightings.iter().find(|seen| seen.stream.party == party)?;
        (seen.update.outcome == outcome).then_some(seen.received_us)
    }

    fn first_said_us(&self, wanted: impl Fn(Said) -> bool) -> Option<u64> {
        let answers = to_submitter(self.case.answers).filter(|answer| wanted(answer.said));
        answers.map(|answer| answer.call.ended_us).min()
    }
}

/// The answers to a blind trade's sides do not count.
fn to_submitter(answers: &[Answer]) -> impl DoubleEndedIterator<Item = &Answer> {
    answers.iter().filter(|answer| answer.request != Request::Instruct)
}

/// A trade is refused if a node said so, or if every send of it was turned away.
fn told(answers: &[Answer]) -> Status {
    let last_word = to_submitter(answers).rev().find_map(|answer| match answer.said {
        Said::Decided(outcome, _) => Some(outcome.into()),
        Said::Settled => Some(Status::Committed),
        Said::Refused => Some(Status::Refused),
        Said::Pending | Said::Unknown | Said::TurnedAway | Said::Lost => None,
    });
    let may_be_out = |it: &Answer| it.request == Request::Submit && it.said != Said::TurnedAway;
    last_word.unwrap_or(if answers.iter().any(may_be_out) {
        Status::Unknown
    } else {
        Status::Refused
    })
}

#[cfg(test)]
mod tests {
    use std::time::{Instant, SystemTime};

    use super::*;
    use crate::check::{Call, StreamId, Update};
    use crate::report::{Timed, profile::Profile, rows::Row};
    use crate::trace::{Trace, Trade, TradeIndex};

    fn fate(answers: &[(Request, Said)], shown_us: &[u64]) -> Fate<'static> {
        let (index, submitter, legs) = (TradeIndex(0), PartyId(0), Box::default());
        let trade = Trade {
            id: "t1".into(),
            at_ms: 0.0,
            submitter,
            blind: false,
            settle_by_ms: None,
            controls: Default::default(),
            optimal: None,
            legs,
        };
        let answers = (0..).zip(answers).map(|(ended_us, &(request, said))| {
            let call = Call { node: None, began_us: 0, ended_us, offset: None };
            Answer { trade: index, party: submitter, request, until: None, call, said }
        });
        let sightings = (0..).map(PartyId).zip(shown_us).map(|(party, &received_us)| {
            let ((legs, consumed, created), outcome) = (Default::default(), Outcome::Committed);
            let update = Update {
                trade: index,
                submitter,
                outcome,
                requested_at: 0,
                offset: 1,
                legs,
                consumed,
                created,
            };
            Sighting { stream: StreamId { party, number: 0 }, received_us, disorder: None, update }
        });
        let (sightings, answers) =
            (Vec::from_iter(sightings).leak(), Vec::from_iter(answers).leak());
        Fate::of(Case { index, trade: Box::leak(trade.into()), sightings, answers }, None)
    }

    #[test]
    fn a_wait_ends_only_when_the_last_party_has_shown_the_commit() {
        let fate = fate(&[], &[10, 30, 20]);
        assert_eq!(fate.settled_us(&[0, 1, 2].map(PartyId)), Some(30));
        assert_eq!(fate.settled_us(&[0, 1, 2, 3].map(PartyId)), None);
    }

    #[test]
    fn the_wait_of_a_dated_trade_counts_from_its_date() {
        let mut fate = fate(&[], &[30_000]);
        let mut dated = fate.case.trade.clone();
        dated.controls.settle_from_ms = Some(20.0);
        fate.case.trade = Box::leak(dated.into());
        let world = br#"{"type":"participant","name":"p"}
            {"type":"party","name":"a","participant":"p"}"#;
        let trace = Trace::read(&world[..]).unwrap();
        let timed = Timed {
            setup_s: 0.0,
            start_us: 0,
            ended_at: Instant::now(),
            started_at: SystemTime::now(),
            driver_cpu_ms: None,
            assistants: Vec::new(),
            costs: Default::default(),
            faults: Vec::new(),
        };
        let row = Row::of(&trace.world, &timed, &fate, &Profile::of(&trace, &Default::default()));
        assert_eq!((row.wait_ms, row.committed_ms()), (10.0, 30.0));
    }

    #[test]
    fn an_abort_and_a_turning_away_are_timed_by_the_first_word_to_the_submitter() {
        let (away, aborted) = (Said::TurnedAway, Said::Decided(Outcome::Aborted, 1));
        let mut answers = vec![(Request::Instruct, away)];
        answers.extend([away, away, aborted, aborted].map(|said| (Request::Submit, said)));
        let fate = fate(&answers, &[]);
        assert_eq!(fate.first_turned_away_us(), Some(1));
        assert_eq!(fate.aborted_us(), Some(3));
    }

    #[test]
    fn a_trade_is_not_refused_while_one_of_its_sends_may_have_gone_out() {
        let status = |answers: &[_]| fate(answers, &[]).status;
        let (away, lost) = ((Request::Submit, Said::TurnedAway), (Request::Submit, Said::Lost));
        assert_eq!(status(&[away, away]), Status::Refused);
        assert_eq!(status(&[lost, away]), Status::Unknown);
        assert_eq!(status(&[lost, away, (Request::GetTrade, Said::Refused)]), Status::Refused);
    }
}

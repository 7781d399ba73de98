//! All or nothing: everything that was said about a trade, anywhere, must tell one story.

use rayon::prelude::*;

use super::{Answer, Findings, Outcome, Record, Request, Said, findings::report, streams::History};
use crate::trace::{PartyId, TradeIndex};

/// What was said about one trade, each with the first party that it was said to.
#[derive(Clone, Copy, Default)]
struct Fate {
    /// Whether any call may have put it into the log.
    sent: bool,
    committed: Option<(PartyId, u64)>,
    /// At another offset than that.
    committed_again: Option<(PartyId, u64)>,
    aborted: Option<PartyId>,
    refused: Option<PartyId>,
    /// The instruction of one side expired, which rules out a commit, but not an abort.
    side_refused: Option<PartyId>,
}

impl Fate {
    fn decided(&mut self, party: PartyId, outcome: Outcome, offset: u64) {
        match outcome {
            Outcome::Aborted => _ = self.aborted.get_or_insert(party),
            Outcome::Committed => {
                if self.committed.get_or_insert((party, offset)).1 != offset {
                    self.committed_again.get_or_insert((party, offset));
                }
            }
        }
    }
}

pub(super) fn check(record: &Record, histories: &[History]) -> Findings {
    let mut fates = vec![Fate::default(); record.trades.len()];
    for (party, history) in record.world.party_ids().zip(histories) {
        for update in &history.updates {
            fates[update.trade.index()].decided(party, update.outcome, update.offset);
        }
    }
    for &Answer { trade, party, request, said, .. } in &record.answers {
        let fate = &mut fates[trade.index()];
        fate.sent |= request == Request::Submit && said != Said::TurnedAway;
        match said {
            Said::Decided(outcome, offset) => fate.decided(party, outcome, offset),
            Said::Refused if request == Request::Instruct => fate.side_refused = Some(party),
            Said::Refused => fate.refused = Some(party),
            Said::Pending | Said::Unknown | Said::TurnedAway | Said::Lost => {}
        }
    }

    let mut findings = Findings::default();
    for stranger in &record.strangers {
        report!(findings, NeverSent, "{stranger}");
    }
    let trades = fates
        .par_iter()
        .enumerate()
        .map(|(trade, fate)| check_trade(record, histories, TradeIndex(trade as u32), fate));
    findings.merge(trades.collect());
    let answers = record.answers.par_iter().map(|answer| {
        check_answer(record, &histories[answer.party.index()], answer, &fates[answer.trade.index()])
    });
    findings.merge(answers.collect());
    findings
}

fn check_trade(record: &Record, histories: &[History], trade: TradeIndex, fate: &Fate) -> Findings {
    let mut findings = Findings::default();
    let id = record.id(trade);
    let shown_to = fate.committed.map(|(party, _)| party).or(fate.aborted);
    match (fate.sent, shown_to.map(|party| record.name(party))) {
        (false, Some(name)) => {
            report!(findings, NeverSent, "{name} was shown {id}, which no node had taken");
        }
        (true, None) if fate.refused.is_none() => {
            report!(findings, Undecided, "{id} was sent, and has no outcome anywhere");
        }
        _ => {}
    }
    if let (Some(aborted), Some(refused)) = (fate.aborted, fate.refused) {
        let (aborted, refused) = (record.name(aborted), record.name(refused));
        report!(findings, TwoOutcomes, "{id} aborted at {aborted}, and was refused to {refused}");
    }

    let Some((witness, offset)) = fate.committed else { return findings };
    let mut partial = |party, but: std::fmt::Arguments| {
        let (witness, name) = (record.name(witness), record.name(party));
        report!(
            findings,
            PartialCommit,
            "{id} committed at {offset} for {witness}, but {name} {but}"
        );
    };
    if let Some(party) = fate.aborted {
        partial(party, format_args!("was told that it aborted"));
    }
    if let Some(party) = fate.refused.or(fate.side_refused) {
        partial(party, format_args!("was told that it was refused"));
    }
    if let Some((party, other)) = fate.committed_again {
        partial(party, format_args!("was told that it committed at {other}"));
    }
    for party in record.trades[trade.index()].parties(record.world) {
        let history = &histories[party.index()];
        if history.find(trade, offset).is_none() {
            partial(party, format_args!("lacks it, having read up to {}", history.complete_to));
        }
    }
    findings
}

/// Holds an answer against the stream of the party that it was given to.
fn check_answer(record: &Record, history: &History, answer: &Answer, fate: &Fate) -> Findings {
    let mut findings = Findings::default();
    let (id, name) = (record.id(answer.trade), record.name(answer.party));
    match (answer.said, answer.call.offset, fate.committed) {
        (Said::Pending | Said::Unknown, Some(reported), Some((_, offset)))
            if offset <= reported && history.find(answer.trade, offset).is_some() =>
        {
            report!(
                findings,
                StaleRead,
                "{name} was told {:?} for {id} as of {reported}, but it committed at {offset}",
                answer.said
            );
        }
        (Said::Decided(Outcome::Aborted, offset), ..)
            if offset <= history.complete_to && history.find(answer.trade, offset).is_none() =>
        {
            report!(
                findings,
                TwoOutcomes,
                "{name} was told that {id} aborted at {offset}, but its stream has no such update"
            );
        }
        _ => {}
    }
    findings
}

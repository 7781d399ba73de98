//! All or nothing: everything that was said about a trade, anywhere, must tell one story.

use super::cases::{Case, Histories};
use super::{Answer, Findings, Outcome, Request, Said, findings::report};
use crate::trace::{PartyId, Trade, World};

/// An instruction that waits cannot use up its attempts in less, and nothing else in a trace makes it fail.
const ALL_ATTEMPTS_MS: f64 = 45.0 * 60_000.0;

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

pub(super) fn check(world: &World, case: Case, histories: &Histories, findings: &mut Findings) {
    let mut fate = Fate::default();
    for &(party, update) in &histories.updates {
        fate.decided(party, update.outcome, update.offset);
    }
    for &Answer { party, request, said, .. } in case.answers {
        fate.sent |= request == Request::Submit && said != Said::TurnedAway;
        match said {
            Said::Decided(outcome, offset) => fate.decided(party, outcome, offset),
            Said::Refused if request == Request::Instruct => fate.side_refused = Some(party),
            Said::Refused => fate.refused = Some(party),
            Said::Settled | Said::Pending | Said::Unknown | Said::TurnedAway | Said::Lost => {}
        }
    }
    check_trade(world, case.trade, histories, &fate, findings);
    check_in_time(case, histories, findings);
    for answer in case.answers {
        check_answer(world, case.trade, histories, answer, &fate, findings);
    }
}

fn check_trade(
    world: &World,
    trade: &Trade,
    histories: &Histories,
    fate: &Fate,
    findings: &mut Findings,
) {
    let (id, name) = (&trade.id, |party: PartyId| &world[party].name);
    let shown_to = fate.committed.map(|(party, _)| party).or(fate.aborted);
    match (fate.sent, shown_to.map(name)) {
        (false, Some(name)) => {
            report!(findings, NeverSent, "{name} was shown {id}, which no node had taken");
        }
        (true, None) if fate.refused.is_none() => {
            report!(findings, Undecided, "{id} was sent, and has no outcome anywhere");
        }
        _ => {}
    }
    if let (Some(aborted), Some(refused)) = (fate.aborted, fate.refused) {
        let (aborted, refused) = (name(aborted), name(refused));
        report!(findings, TwoOutcomes, "{id} aborted at {aborted}, and was refused to {refused}");
    }

    if let (Some(party), Some(deadline_ms)) = (fate.aborted, trade.settle_by_ms)
        && deadline_ms - trade.at_ms < ALL_ATTEMPTS_MS
    {
        let name = name(party);
        report!(
            findings,
            TwoOutcomes,
            "{id} waits until its deadline, but {name} was shown an attempt's abort"
        );
    }

    let Some((witness, offset)) = fate.committed else { return };
    let mut partial = |party, but: std::fmt::Arguments| {
        let (witness, name) = (name(witness), name(party));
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
    for party in trade.parties(world) {
        if histories.find(party, offset).is_none() {
            let complete_to = histories.complete_to(party);
            partial(party, format_args!("lacks it, having read up to {complete_to}"));
        }
    }
}

/// The earliest time that anybody gave counts. It bounds the request, and the verdict may come later.
fn check_in_time(case: Case, histories: &Histories, findings: &mut Findings) {
    let commits = histories.updates.iter().filter(|(_, it)| it.outcome == Outcome::Committed);
    let Some(until) = case.answers.iter().filter_map(|it| it.until).min() else { return };
    let (id, mut requests) = (&case.trade.id, commits.map(|(_, it)| it.requested_at));
    if let Some(from) = case.trade.settle_from(until)
        && let Some(at) = requests.clone().find(|at| *at < from)
    {
        report!(findings, TooEarly, "{id} was due at {from}, but committed on a request at {at}");
    }
    if let Some(at) = requests.find(|at| *at > until) {
        report!(findings, TooLate, "{id} had until {until}, but committed on a request at {at}");
    }
}

/// Holds an answer against the stream of the party that it was given to.
fn check_answer(
    world: &World,
    trade: &Trade,
    histories: &Histories,
    answer: &Answer,
    fate: &Fate,
    findings: &mut Findings,
) {
    let (id, party, name) = (&trade.id, answer.party, &world[answer.party].name);
    match (answer.said, answer.call.offset, fate.committed) {
        (Said::Pending | Said::Unknown, Some(reported), Some((_, offset)))
            if offset <= reported && histories.find(party, offset).is_some() =>
        {
            report!(
                findings,
                StaleRead,
                "{name} was told {:?} for {id} as of {reported}, but it committed at {offset}",
                answer.said
            );
        }
        (Said::Settled, Some(reported), committed)
            if committed.is_none_or(|(_, offset)| reported < offset) =>
        {
            report!(
                findings,
                PartialCommit,
                "{name} was told that {id} had settled by {reported}, but no stream has it by then"
            );
        }
        (Said::Decided(Outcome::Aborted, offset), ..)
            if offset <= histories.complete_to(party)
                && histories.find(party, offset).is_none() =>
        {
            report!(
                findings,
                TwoOutcomes,
                "{name} was told that {id} aborted at {offset}, but its stream has no such update"
            );
        }
        _ => {}
    }
}

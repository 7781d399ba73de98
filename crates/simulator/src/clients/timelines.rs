//! Following the changes of each party's instructions, a little at a time and at either twin.
//!
//! What was followed under faults must be what every replica has in the end. Each instruction's
//! changes must end where its status does, stop at a final state, and name nobody else's funds.

use std::collections::BTreeMap;

use ledger::{
    Code, InstructionChange, InstructionState, Obstacle, Offset, Outcome, Party, TradeKey,
};
use participant::Subscription;
use workload::trace::PartyId;

use super::is_running;
use crate::environment::{Breach, Checked, Environment, require};
use crate::nodes::{Nodes, ParticipantNode};
use crate::tally::Group;

const CHANGES: Subscription =
    Subscription { allegements: false, instructions: true, offers: false, accounts: false };

#[derive(Default)]
pub struct Timelines {
    looks: usize,
    /// With the offset through which they are complete.
    followed: BTreeMap<Party, (Vec<InstructionChange>, Offset)>,
}

impl Timelines {
    /// Takes the processes in rotation, so that a stream is resumed at one twin after the other.
    pub fn follow(&mut self, env: &Environment, nodes: &Nodes) -> Checked {
        self.looks += 1;
        let node = &nodes.participants[self.looks % nodes.participants.len()];
        if !is_running(env, node.process) {
            return Ok(());
        }
        for party in parties(env, node) {
            let (changes, after) = self.followed.entry(party.clone()).or_default();
            match node.ask(|snapshot| snapshot.news(&party, *after, CHANGES))? {
                Ok(news) if *after <= news.through => {
                    let is_within =
                        |it: &InstructionChange| *after < it.offset && it.offset <= news.through;
                    require!(
                        news.instructions.iter().all(is_within),
                        "{party} was told out of turn"
                    );
                    changes.extend(news.instructions);
                    *after = news.through;
                }
                Ok(_) => {}
                Err(problem) => problem
                    .earliest_offset
                    .into_iter()
                    .for_each(|it| (*changes, *after) = (Vec::new(), it)),
            }
        }
        Ok(())
    }

    pub fn judge(&self, env: &mut Environment, nodes: &Nodes) -> Checked {
        for node in &nodes.participants {
            for party in parties(env, node) {
                let (all, began, through) = everything(node, &party)?;
                require!(
                    all.is_sorted_by_key(|it| it.offset),
                    "{party}'s changes are out of order"
                );
                if let Some((followed, after)) = self.followed.get(&party) {
                    let first = followed.first().map_or(*after, |it| Offset(it.offset.0 - 1));
                    let first =
                        if env.scenario.history.is_some() { first.max(began) } else { began };
                    let is_shared = |it: &&InstructionChange| {
                        first < it.offset && it.offset <= through.min(*after)
                    };
                    require!(
                        followed.iter().filter(is_shared).eq(all.iter().filter(is_shared)),
                        "{party} was told {followed:?}, and a replica has {all:?}"
                    );
                }
                let mut last = BTreeMap::<&TradeKey, &InstructionChange>::new();
                for change in &all {
                    let earlier = last.insert(&change.key, change);
                    require!(
                        !earlier.is_some_and(|it| it.state.is_final()),
                        "{change:?} follows the end"
                    );
                }
                last.into_values().try_for_each(|change| check_end(node, &party, change))?;
                env.tally.add(Group::Checked, "changes of instructions", all.len() as u64);
            }
        }
        Ok(())
    }
}

fn parties(env: &Environment, node: &ParticipantNode) -> Vec<Party> {
    let is_hosted = |it: &PartyId| env.consortium.host(*it) == node.node.participant;
    let hosted = env.consortium.world.party_ids().filter(is_hosted);
    hosted.map(|it| env.consortium.names.party(it)).collect()
}

/// All changes that the node has left, and the offsets after and through which they are complete.
fn everything(
    node: &ParticipantNode,
    party: &Party,
) -> Checked<(Vec<InstructionChange>, Offset, Offset)> {
    let (mut all, mut began, mut after) = (Vec::new(), Offset::ZERO, Offset::ZERO);
    loop {
        match node.ask(|snapshot| snapshot.news(party, after, CHANGES))? {
            Ok(news) if news.through == after => return Ok((all, began, after)),
            Ok(news) => {
                all.extend(news.instructions);
                after = news.through;
            }
            Err(problem) => {
                after = problem.earliest_offset.ok_or_else(|| Breach(problem.to_string()))?;
                began = after;
            }
        }
    }
}

fn check_end(node: &ParticipantNode, party: &Party, last: &InstructionChange) -> Checked {
    let status = node.ask(|snapshot| snapshot.instruction(party, &last.key, &|_| false))?;
    let status = status.map_err(|problem| Breach(format!("{last:?} is of nothing: {problem}")))?;
    require!(status.state == last.state, "{party} was last told {last:?} of {status:?}");
    let sends = |instrument: &ledger::Instrument| {
        status.legs.iter().any(|it| it.sender == *party && it.instrument == *instrument)
    };
    require!(
        last.waiting_for.iter().all(|it| !matches!(it, Obstacle::Funds(it) if !sends(it))),
        "{party} was told of another's funds: {last:?}"
    );
    let mut outcomes = status.attempts.iter().filter_map(|it| it.outcome);
    let betrays = |(outcome, _)| {
        matches!(outcome, Outcome::Aborted(Code::InsufficientFunds | Code::UnknownLot))
    };
    require!(
        status.term.is_none_or(|it| !it.retries()) || !outcomes.any(betrays),
        "an attempt told {party} that somebody was short: {status:?}"
    );
    require!(last.state != InstructionState::Alleged, "{last:?} is not of {party}'s own");
    Ok(())
}

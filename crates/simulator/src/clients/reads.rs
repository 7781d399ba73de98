//! Following updates, and reading holdings now and as of earlier offsets.

use ledger::{Offset, Problem, TradeKey};
use participant::{Desk, DeskError, Holdings};
use workload::check::{self, Answer, Batch, Fingerprint, Found, Read, Request, Stream, Update};
use workload::driver::names::{Ids, Stranger, each, outcome};
use workload::trace::{PartyId, TradeIndex};

use super::orders::{now_us, said};
use super::{Clients, is_running, pick_node};
use crate::environment::{Breach, Checked, Environment, require};
use crate::nodes::{HostileNode, Nodes, ParticipantNode};

fn stranger(what: Stranger) -> Breach {
    Breach(format!("a node showed {what}, which no client knows"))
}

/// `None` if the node is not ready, which is the only reason that a read may fail.
fn if_ready<T>(answer: Result<T, Problem>) -> Checked<Option<T>> {
    if let Err(problem) = &answer {
        require!(problem.code == ledger::Code::NotReady, "a read failed: {problem}");
    }
    Ok(answer.ok())
}

fn call(env: &Environment, node: &ParticipantNode, offset: Offset) -> check::Call {
    let now_us = now_us(env);
    check::Call {
        node: Some(node.node),
        began_us: now_us,
        ended_us: now_us,
        offset: Some(offset.0),
    }
}

/// Which read to make.
#[derive(Clone, Copy)]
struct Query {
    party: PartyId,
    as_issuer: bool,
    /// `None` for the latest.
    at: Option<Offset>,
    /// `None` for balances rather than contracts.
    page_size: Option<usize>,
}

impl Clients {
    pub(super) fn read_something(&mut self, env: &mut Environment, nodes: &mut Nodes) -> Checked {
        let party = PartyId(env.dice.below(env.scenario.parties) as u32);
        let process = pick_node(env, nodes, party);
        let Some(node) = nodes.participant(process).filter(|_| is_running(env, process)) else {
            return Ok(());
        };
        let stream = &self.streams[party.index()];
        let after = stream.batches.last().map_or(0, |batch| batch.offset);
        let past: Vec<_> = stream.batches.iter().flat_map(|batch| &batch.updates).collect();
        let at = (!past.is_empty() && env.dice.chance(50))
            .then(|| Offset(env.dice.pick(&past).offset - env.dice.pick(&[0, 1])));
        match env.dice.below(4) {
            0 | 1 => {
                let batch = self.follow(env, node, party, Offset(after))?;
                self.streams[party.index()].batches.extend(batch);
            }
            2 => {
                let (as_issuer, page_size) = (env.dice.chance(30), [None, Some(3), Some(1_000)]);
                let query = Query { party, as_issuer, at, page_size: env.dice.pick(&page_size) };
                self.reads.extend(read(env, node, query)?);
            }
            _ => self.ask_after_a_trade(env, node, party)?,
        }
        Ok(())
    }

    /// Has every process show its parties' whole history and all that they hold.
    pub(super) fn read_everything(
        &mut self,
        env: &Environment,
        nodes: &Nodes,
    ) -> Checked<Vec<Read>> {
        let mut closing = Vec::new();
        for node in &nodes.participants {
            let parties = env.consortium.world.party_ids();
            for party in parties.filter(|it| env.consortium.host(*it) == node.node.participant) {
                let (mut batches, mut after) = (Vec::new(), Offset::ZERO);
                while let Some(batch) = self.follow(env, node, party, after)? {
                    after = Offset(batch.offset);
                    batches.push(batch);
                }
                self.streams.push(Stream { party, batches });
                for as_issuer in [false, true] {
                    for page_size in [None, Some(1_000)] {
                        closing.extend(read(
                            env,
                            node,
                            Query { party, as_issuer, at: None, page_size },
                        )?);
                    }
                }
            }
        }
        Ok(closing)
    }

    /// `None` if the node has nothing to add.
    fn follow(
        &self,
        env: &Environment,
        node: &ParticipantNode,
        party: PartyId,
        after: Offset,
    ) -> Checked<Option<Batch>> {
        let name = env.consortium.names.party(party);
        let batch = if_ready(node.ask(|desk| desk.updates(&name, after))?)?;
        let Some((shown, through)) = batch.filter(|(_, through)| *through > after) else {
            return Ok(None);
        };
        let mut updates = Vec::new();
        for update in shown {
            env.witness.log.explains(&update)?;
            if update.submitter == HostileNode::party() {
                HostileNode::check(&update)?;
            } else {
                updates.push(self.describe(env, update).map_err(stranger)?);
            }
        }
        let (node, received_us) = (Some(node.node), now_us(env));
        Ok(Some(Batch { node, received_us, offset: through.0, updates: updates.into() }))
    }

    fn describe(&self, env: &Environment, update: ledger::Update) -> Result<Update, Stranger> {
        let ids = Ids(&env.consortium.world);
        let key = TradeKey { submitter: update.submitter, id: update.trade_id };
        Ok(Update {
            trade: *self.by_key.get(&key).ok_or_else(|| format!("{key:?}"))?,
            outcome: outcome(update.outcome),
            offset: update.offset.0,
            legs: each(update.legs, |leg| Ok(Fingerprint::of(&ids.leg(leg)?)))?,
            consumed: each(update.consumed, |run| ids.run(run))?,
            created: each(update.created, |run| ids.run(run))?,
        })
    }

    /// Any party may ask about any id.
    fn ask_after_a_trade(
        &mut self,
        env: &mut Environment,
        node: &ParticipantNode,
        party: PartyId,
    ) -> Checked {
        let Some(latest) = self.deals.len().checked_sub(1) else { return Ok(()) };
        let index = env.dice.between(latest.saturating_sub(5), latest);
        let (deal, names) = (&self.deals[index], &env.consortium.names);
        let (name, key) = (names.party(party), names.key(&deal.terms[0]));
        if let Some(status) =
            if_ready(node.ask(|it| it.status(&name, &key, Some(deal.expires_at)))?)?
        {
            let answer = Answer {
                trade: TradeIndex(index as u32),
                party,
                request: Request::GetTrade,
                call: call(env, node, status.offset),
                said: said(&status.state),
            };
            self.answers.push((None, answer));
        }
        Ok(())
    }
}

fn read(env: &Environment, node: &ParticipantNode, query: Query) -> Checked<Option<Read>> {
    let Query { party, as_issuer, at, page_size } = query;
    let ids = Ids(&env.consortium.world);
    let holdings =
        Holdings { party: env.consortium.names.party(party), instrument: None, as_issuer };
    let find = |desk: &Desk| -> Result<_, DeskError> {
        let at = at.unwrap_or(desk.offset());
        let Some(page_size) = page_size else {
            let balances = each(desk.balances(&holdings, at)?, |it| ids.balance(it));
            return Ok((at, balances.map(Found::Balances)));
        };
        let mut page = desk.contracts(&holdings, at, None, page_size)?;
        let mut contracts = page.contracts;
        while let Some(cursor) = page.next {
            page = desk.contracts(&holdings, at, Some(&cursor), page_size)?;
            contracts.append(&mut page.contracts);
        }
        let contracts = each(contracts, |it| ids.contract(it));
        Ok((at, contracts.map(|contracts| Found::Contracts { contracts, whole: true })))
    };
    let Some((offset, found)) = if_ready(node.ask(find)?)? else { return Ok(None) };
    Ok(Some(Read {
        party,
        as_issuer,
        instrument: None,
        at_least: at.unwrap_or_default().0,
        exactly: at.is_some(),
        call: call(env, node, offset),
        found: found.map_err(stranger)?,
    }))
}

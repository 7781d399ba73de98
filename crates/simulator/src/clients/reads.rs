//! Following updates, and reading holdings now and as of earlier offsets.

use ledger::{Offset, Outcome, Party, Problem, TradeKey, TradeState};
use participant::{CallError, Holdings, LedgerSnapshot};
use workload::check::{self, Answer, Batch, Fingerprint, Found, Read, Request, Stream, Update};
use workload::driver::names::{Ids, Stranger, each, outcome};
use workload::trace::{PartyId, TradeIndex};

use super::orders::{now_us, said};
use super::{Clients, is_running, pick_node};
use crate::environment::{Breach, Checked, Environment, require};
use crate::nodes::{HostileNode, Nodes, ParticipantNode};
use crate::tally::Group;

fn stranger(what: Stranger) -> Breach {
    Breach(format!("a node showed {what}, which no client knows"))
}

/// `None` if the node is not ready, or has yet to hear of the party. No other read of what it keeps may fail.
fn if_ready<T>(env: &Environment, answer: Result<T, Problem>) -> Checked<Option<T>> {
    if let Err(problem) = &answer {
        let is_excused = problem.code == ledger::Code::NotReady || env.is_too_early(problem);
        require!(is_excused, "a read failed: {problem}");
    }
    Ok(answer.ok())
}

/// The earliest offset, if the node says that it has pruned what came after `asked`, and may have.
fn pruned_through<T>(
    env: &Environment,
    node: &ParticipantNode,
    asked: Option<Offset>,
    answer: &Result<T, Problem>,
) -> Checked<Option<Offset>> {
    let Err(Problem { earliest_offset: Some(earliest), .. }) = *answer else { return Ok(None) };
    let now = node.ask(|snapshot| Ok(snapshot.offset()))?.unwrap_or_default();
    // A history that would begin among abandoned offsets begins at their end.
    let pruned = env.witness.log.start_of_gap_before(earliest);
    require!(
        asked.is_some_and(|asked| asked < earliest)
            && env.scenario.history.is_some_and(|history| pruned.plus(history) <= now),
        "at {now} a node will not read from {asked:?}, as its history begins at {earliest}"
    );
    Ok(Some(earliest))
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
                let mut batches = Vec::from_iter(self.pruned_updates(env, node, party)?);
                let mut after = Offset(batches.last().map_or(0, |batch| batch.offset));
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

    /// What the node no longer has of a party's history, made afresh from the log. The checker holds
    /// it against what was shown at the time, and the rest must follow on from it.
    fn pruned_updates(
        &self,
        env: &Environment,
        node: &ParticipantNode,
        party: PartyId,
    ) -> Checked<Option<Batch>> {
        let name = env.consortium.names.party(party);
        let answer = node.ask(|snapshot| snapshot.updates(&name, Offset::ZERO))?;
        let Some(through) = pruned_through(env, node, Some(Offset::ZERO), &answer)? else {
            return Ok(None);
        };
        let unpruned = node.unpruned(env)?;
        let db = unpruned.state().snapshot();
        let all = LedgerSnapshot::new(&*db, unpruned.context())
            .and_then(|it| it.updates(&name, Offset::ZERO));
        let (mut updates, _) = all.map_err(|error| Breach(error.to_string()))?;
        updates.retain(|update| update.offset <= through);
        self.batch(env, node, updates, through).map(Some)
    }

    /// `None` if the node has nothing to add, or has pruned what comes next.
    fn follow(
        &self,
        env: &Environment,
        node: &ParticipantNode,
        party: PartyId,
        after: Offset,
    ) -> Checked<Option<Batch>> {
        let name = env.consortium.names.party(party);
        let answer = node.ask(|snapshot| snapshot.updates(&name, after))?;
        if pruned_through(env, node, Some(after), &answer)?.is_some() {
            return Ok(None);
        }
        let news = if_ready(env, answer)?.filter(|(_, through)| *through > after);
        news.map(|(shown, through)| self.batch(env, node, shown, through)).transpose()
    }

    fn batch(
        &self,
        env: &Environment,
        node: &ParticipantNode,
        shown: Vec<ledger::Update>,
        through: Offset,
    ) -> Checked<Batch> {
        let mut updates = Vec::new();
        for update in shown {
            env.witness.log.explains(&update)?;
            let directory = &env.consortium.registry.directory;
            env.witness.suspensions.explain(&update, &env.witness.log, directory)?;
            if update.submitter == HostileNode::party()
                && !HostileNode::has_done_no_harm(env, &update)
            {
                HostileNode::check(&update)?;
            } else {
                updates.push(self.describe(env, update).map_err(stranger)?);
            }
        }
        let (node, received_us) = (Some(node.node), now_us(env));
        Ok(Batch { node, received_us, offset: through.0, updates: updates.into() })
    }

    fn describe(&self, env: &Environment, update: ledger::Update) -> Result<Update, Stranger> {
        let ids = Ids(&env.consortium.world);
        let key = TradeKey { submitter: update.submitter, id: update.trade_id };
        let trade = *self.by_key.get(&key).ok_or_else(|| format!("{key:?}"))?;
        Ok(Update {
            trade,
            submitter: match self.entrusted.adopted.contains(&trade) {
                true => self.deals[trade.index()].terms[0].submitter,
                false => ids.party(&key.submitter)?,
            },
            outcome: outcome(update.outcome),
            requested_at: update.requested_at.0,
            offset: update.offset.0,
            legs: each(update.legs, |leg| Ok(Fingerprint::of(&ids.leg(leg)?)))?,
            consumed: each(update.consumed, |run| ids.run(run))?.into(),
            created: each(update.created, |run| ids.run(run))?.into(),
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
        if self.entrusted.adopted.contains(&TradeIndex(index as u32)) {
            return Ok(());
        }
        let (deal, names) = (&self.deals[index], &env.consortium.names);
        let (name, key) = (names.party(party), names.key(&deal.terms[0]));
        if let Some(status) =
            if_ready(env, node.ask(|it| it.status(&name, &key, Some(deal.expires_at)))?)?
        {
            check_receipt(env, node, &name, &key, &status.state)?;
            let answer = Answer {
                trade: TradeIndex(index as u32),
                party,
                request: Request::GetTrade,
                until: None,
                call: call(env, node, status.offset),
                said: said(&status.state),
            };
            self.answers.push((None, answer));
        }
        Ok(())
    }
}

/// A party has a receipt exactly for what it shows as committed, and the receipt says the same.
fn check_receipt(
    env: &mut Environment,
    node: &ParticipantNode,
    party: &Party,
    key: &TradeKey,
    state: &TradeState,
) -> Checked {
    let answer =
        node.ask(|snapshot| Ok((snapshot.receipt(party, key)?, snapshot.public_keys()?)))?;
    // The node has just given the trade's state, so it can lack only a part of its backup.
    if node.is_restoring() && answer.as_ref().is_err_and(|it| it.code == ledger::Code::NotReady) {
        env.tally.count(Group::Calls, "receipts put off by a restore");
        return Ok(());
    }
    if let Ok((_, keys)) = &answer {
        let (shown, all) = (&keys.directory.details, &env.consortium.registry.directory.details);
        require!(
            [&Default::default(), &all.bics].contains(&&shown.bics)
                && [&Default::default(), &all.instruments].contains(&&shown.instruments),
            "the node of {party} shows other reference data than governance gave: {shown:?}"
        );
    }
    let update = match state {
        TradeState::Decided(update) if update.outcome == Outcome::Committed => update,
        _ => {
            let is_refused = answer.is_err_and(|it| it.code == ledger::Code::NotCommitted);
            require!(is_refused, "{party} is not refused a receipt for {key:?}");
            return Ok(());
        }
    };
    if pruned_through(env, node, Some(Offset(update.offset.0 - 1)), &answer)?.is_some() {
        return Ok(());
    }
    let verified = answer.and_then(|(receipt, keys)| receipt.verify(&keys).map(|_| receipt));
    let finality = verified.map_err(|it| Breach(format!("{key:?} has no receipt: {it}")))?.finality;
    require!(
        finality.committed_at == update.offset
            && finality.trade.legs.iter().map(|(_, leg)| &leg.value).eq(&update.legs),
        "the receipt of {party} for {key:?} is not what its update says"
    );
    env.tally.count(Group::Checked, "receipts verified");
    Ok(())
}

fn read(env: &Environment, node: &ParticipantNode, query: Query) -> Checked<Option<Read>> {
    let Query { party, as_issuer, at, page_size } = query;
    let ids = Ids(&env.consortium.world);
    let holdings = Holdings {
        party: env.consortium.names.party(party),
        instrument: None,
        as_issuer,
        account: None,
    };
    let find = |snapshot: &LedgerSnapshot| -> Result<_, CallError> {
        let at = at.unwrap_or(snapshot.offset());
        let Some(page_size) = page_size else {
            let balances = each(snapshot.balances(&holdings, at)?, |it| ids.balance(it));
            return Ok((at, balances.map(Found::Balances)));
        };
        let mut page = snapshot.contracts(&holdings, at, None, page_size)?;
        let mut contracts = page.contracts;
        while let Some(cursor) = page.next {
            page = snapshot.contracts(&holdings, at, Some(&cursor), page_size)?;
            contracts.append(&mut page.contracts);
        }
        let contracts = each(contracts, |it| ids.contract(it));
        Ok((at, contracts.map(|contracts| Found::Contracts { contracts, whole: true })))
    };
    let answer = node.ask(find)?;
    if pruned_through(env, node, at, &answer)?.is_some() {
        return Ok(None);
    }
    let Some((offset, found)) = if_ready(env, answer)? else { return Ok(None) };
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

//! Handing trades in, by all three ways, and again and again until each has its answer.

use std::time::Duration;

use ledger::{Code, Coordination, Instruction, Problem, TradeState, TradeStatus};
use participant::{CallError, LedgerSnapshot, SubmitCommand};
use workload::check::{self, Answer, Request, Said};
use workload::driver::names::outcome;
use workload::trace::{Leg, PartyId, Trade, TradeIndex};

use super::intentions::Intention;
use super::{Clients, Deal, Event, is_running, pick_node};
use crate::dice::{micros, millis};
use crate::environment::{Checked, Environment, narrate, require};
use crate::nodes::{Nodes, calls};
use crate::schedule::{Life, ProcessId, Step};
use crate::tally::Group;

const LONGEST_PATIENCE: Duration = millis(3_000);
/// After the last fault.
const TIME_TO_BE_HEARD: Duration = millis(5_000);

/// Also the place of the call's answer in the record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(usize);

enum Kind {
    Whole(ledger::Trade),
    Instruction(Instruction),
    Coordination(Coordination),
}

/// What one party must hand in for one deal.
pub struct Order {
    pub deal: TradeIndex,
    terms: usize,
    party: PartyId,
    kind: Kind,
    pub is_answered: bool,
    patience: Duration,
}

pub struct Call {
    order: usize,
    deal: TradeIndex,
    life: Life,
    /// `None` until the node has taken the call.
    pending: Option<calls::Call<SubmitCommand>>,
    /// Whether it waits for the outcome, rather than return once the node has done what it can.
    waits: bool,
}

impl Call {
    pub fn waits_for(&self, process: ProcessId, deal: Option<TradeIndex>) -> bool {
        self.life.process == process && Some(self.deal) == deal
    }
}

pub fn said(state: &TradeState) -> Said {
    match state {
        TradeState::Unknown => Said::Unknown,
        TradeState::Pending => Said::Pending,
        TradeState::Decided(update) => Said::Decided(outcome(update.outcome), update.offset.0),
        TradeState::Refused | TradeState::Overloaded => Said::Refused,
    }
}

pub fn now_us(env: &Environment) -> u64 {
    env.now().as_micros() as u64
}

pub fn to_ledger(env: &Environment, leg: &Leg) -> ledger::Leg {
    let contracts = if leg.lot.is_some() { 1 } else { leg.amount.min(1 + leg.amount % 7) };
    env.consortium.names.leg(leg, contracts as u32)
}

impl Clients {
    /// With `may_go_wrong`, a client may make a mistake in handing it in, or leave it little time.
    pub(super) fn place(
        &mut self,
        env: &mut Environment,
        trade: Trade,
        may_go_wrong: bool,
    ) -> TradeIndex {
        let index = TradeIndex(self.deals.len() as u32);
        let key = env.consortium.names.key(&trade);
        self.by_key.insert(key.clone(), index);
        // The longest outlasts the sequencer's window for tags, so that its node must send again.
        let lifetimes =
            if may_go_wrong { &[40, 500, 2_000, 5_000, 5_000, 13_000][..] } else { &[5_000] };
        let now = env.witness.log.head().offset.max(crate::nodes::EPOCH);
        let mut deal = Deal {
            is_forbidden: false,
            offsets: Default::default(),
            terms: vec![trade.clone()],
            expires_at: now.plus(millis(env.dice.pick(lifetimes))),
            outcome: None,
            beaten: None,
        };
        let mut orders = Vec::new();
        if trade.blind {
            let intention = Intention::draw(env, &trade, may_go_wrong);
            deal.is_forbidden |= intention.has_slip;
            for party in trade.sides() {
                let is_wrong = may_go_wrong && env.dice.chance(4);
                deal.is_forbidden |= is_wrong;
                let Some(side) = intention.instruction(env, &trade, party, is_wrong) else {
                    continue;
                };
                orders.push((0, party, Kind::Instruction(side)));
            }
            let sides = intention.coordinated;
            orders.push((0, trade.submitter, Kind::Coordination(Coordination { key, sides })));
        } else {
            if may_go_wrong && env.dice.chance(10) {
                let mut other = trade.clone();
                other.legs[env.dice.below(trade.legs.len())].amount += 1;
                deal.terms.push(other);
            }
            for (terms, trade) in deal.terms.iter().enumerate() {
                let legs = trade.legs.iter().map(|leg| to_ledger(env, leg)).collect();
                let whole = ledger::Trade { key: key.clone(), legs };
                orders.push((terms, trade.submitter, Kind::Whole(whole)));
            }
        }
        narrate!(env, "{} is placed, until {}: {:?}", trade.id, deal.expires_at, trade);
        self.deals.push(deal);
        for (terms, party, kind) in orders {
            let latest = if terms == 0 { millis(2) } else { millis(1_000) };
            let delay = env.dice.span(micros(10), latest);
            Event::Attempt(self.orders.len()).after(env, delay);
            // An impatient client's retries race each other, through twins too.
            let patience = if env.dice.chance(10) { millis(2) } else { millis(300) };
            let is_answered = false;
            self.orders.push(Order { deal: index, terms, party, kind, is_answered, patience });
        }
        index
    }

    pub(super) fn repeat(&mut self, env: &mut Environment, nodes: &mut Nodes, order: usize) {
        env.tally.count(Group::Calls, "retries after the outcome");
        self.orders[order].is_answered = false;
        self.attempt(env, nodes, order);
    }

    pub(super) fn attempt(&mut self, env: &mut Environment, nodes: &mut Nodes, index: usize) {
        let order = &mut self.orders[index];
        if order.is_answered {
            return;
        }
        let patience = order.patience + env.dice.up_to(order.patience);
        order.patience = (3 * order.patience).min(LONGEST_PATIENCE);
        Event::Attempt(index).after(env, patience);
        self.calls.retain(|_, earlier| earlier.order != index || env.dice.chance(50));

        let process = pick_node(env, nodes, order.party);
        let Some(node) = nodes.participant(process).filter(|_| env.schedule.is_up(process)) else {
            return;
        };
        let is_instruction = matches!(order.kind, Kind::Instruction(_));
        let (id, began_us) = (CallId(self.answers.len()), now_us(env));
        let answer = Answer {
            trade: order.deal,
            party: order.party,
            request: if is_instruction { Request::Instruct } else { Request::Submit },
            until: None,
            call: check::Call { node: Some(node.node), began_us, ended_us: began_us, offset: None },
            said: Said::Lost,
        };
        self.answers.push((Some(order.terms), answer));
        let waits = env.dice.chance(90);
        let life = env.schedule.life(process);
        self.calls.insert(id, Call { order: index, deal: order.deal, life, pending: None, waits });
        let delay = env.jitter(env.scenario.network_delay);
        env.schedule.step_after(delay, process, Step::Call(id));
    }

    /// A call has reached its node.
    pub fn arrive(&mut self, env: &mut Environment, nodes: &mut Nodes, id: CallId) -> Checked {
        let Some(call) = self.calls.get_mut(&id) else { return Ok(()) };
        let Some(node) = nodes.participant(call.life.process) else { return Ok(()) };
        let order = &self.orders[call.order];
        let expires_at = self.deals[order.deal.index()].expires_at;
        let begin = |snapshot: &LedgerSnapshot| -> Result<_, CallError> {
            let (way, trade_command) = match &order.kind {
                Kind::Instruction(side) => {
                    ("instructions", snapshot.instruct(side.clone(), expires_at))
                }
                Kind::Coordination(it) => {
                    ("coordinations", snapshot.coordinate(it.clone(), expires_at))
                }
                Kind::Whole(trade) if is_all_for(snapshot, trade) && env.dice.chance(70) => {
                    ("plain submissions", snapshot.submit(trade, expires_at, &mut env.dice.0))
                }
                Kind::Whole(trade) => {
                    let registry = match &self.registry {
                        Some(registry) => registry,
                        None => self.registry.insert(snapshot.registry()?),
                    };
                    let key = &self.sealing_key;
                    let sealed = seal::seal(
                        trade,
                        expires_at,
                        registry,
                        key,
                        &self.channels,
                        &mut env.dice.0,
                    )?;
                    ("sealed submissions", snapshot.submit_sealed(&trade.key.submitter, sealed))
                }
            };
            env.tally.count(Group::Calls, way);
            trade_command
        };
        match node.ask(begin)? {
            Ok(trade_command) => {
                let command = SubmitCommand::new(trade_command, call.waits);
                call.pending = Some(calls::Call::new(env, call.life.process, command));
                self.advance(env, nodes, id)
            }
            Err(problem) => self.answer(env, id, Err(problem)),
        }
    }

    pub(super) fn advance_calls(
        &mut self,
        env: &mut Environment,
        nodes: &mut Nodes,
        is_due: impl Fn(&Call) -> bool,
    ) -> Checked {
        self.calls.retain(|_, call| match &call.pending {
            Some(pending) => pending.is_alive(env),
            None => env.schedule.is_alive(call.life),
        });
        let due =
            self.calls.iter().filter(|(_, it)| is_due(it) && is_running(env, it.life.process));
        let due: Vec<_> = due.map(|(id, _)| *id).collect();
        due.into_iter().try_for_each(|id| self.advance(env, nodes, id))
    }

    fn advance(&mut self, env: &mut Environment, nodes: &mut Nodes, id: CallId) -> Checked {
        let Some(Call { life, pending, order, .. }) = self.calls.get_mut(&id) else {
            return Ok(());
        };
        let (Some(call), Some(node)) = (&mut *pending, nodes.participant(life.process)) else {
            return Ok(());
        };
        let answer = call.poll(env, node)?.transpose();
        if call.met_silence {
            let order = &self.orders[*order];
            let trade = &self.deals[order.deal.index()].terms[order.terms];
            let is_excused = may_be_silent(env, nodes, trade);
            require!(is_excused, "long after the last fault, {} met a silent node", trade.id);
            env.tally.add(Group::Calls, "held for a silent node", answer.is_none().into());
        }
        let Some(answer) = answer else { return Ok(()) };
        self.answer(env, id, answer)
    }

    fn answer(
        &mut self,
        env: &mut Environment,
        id: CallId,
        result: Result<TradeStatus, Problem>,
    ) -> Checked {
        let Some(call) = self.calls.remove(&id) else { return Ok(()) };
        let (order, (_, answer)) = (&mut self.orders[call.order], &mut self.answers[id.0]);
        let deal = &mut self.deals[order.deal.index()];
        let trade = &deal.terms[order.terms];
        answer.call.ended_us = now_us(env);
        answer.call.offset = result.as_ref().ok().map(|status| status.offset.0);
        answer.said = match &result {
            Ok(status) => said(&status.state),
            Err(problem) if problem.code == Code::Unavailable => Said::Lost,
            Err(_) => Said::TurnedAway,
        };
        narrate!(
            env,
            "{} of {}: {:?}",
            trade.id,
            order.party.0,
            result.as_ref().map(|_| answer.said)
        );
        match result.map(|status| status.state) {
            Ok(TradeState::Decided(update)) => {
                env.tally.add(
                    Group::Calls,
                    "answered from pruned history",
                    update.is_pruned.into(),
                );
                let outcome = (order.terms, update.outcome);
                if deal.outcome.is_none() && update.outcome == ledger::Outcome::Committed {
                    self.market.committed(trade);
                }
                deal.offsets = (update.requested_at, update.offset);
                let (first, _) = *deal.outcome.get_or_insert(outcome);
                require!(first == order.terms, "{} has an outcome for two sets of terms", trade.id);
            }
            Ok(TradeState::Refused | TradeState::Overloaded) => {}
            Ok(TradeState::Pending | TradeState::Unknown) => return Ok(()),
            Err(problem) if problem.code == Code::NodeSilent => {
                env.tally.count(Group::Calls, "turned away for a silent node");
                return Ok(());
            }
            Err(problem) if problem.code == Code::QuotaExceeded => {
                let is_small = env.scenario.quota != stream::Quota::UNNAMED;
                require!(is_small, "under the default quota, {} was told: {problem}", trade.id);
                env.tally.count(Group::Calls, "turned away for the quota");
                return Ok(());
            }
            Err(problem) if problem.code == Code::StaleRegistry || env.is_too_early(&problem) => {
                env.tally.count(Group::Calls, "turned away for an old registry");
                self.registry = None;
                return Ok(());
            }
            Err(problem) if problem.retryable() => {
                env.tally.count(Group::Calls, "turned away for now");
                return Ok(());
            }
            Err(Problem { code: Code::InstructionMismatch, .. })
                if env.scenario.binds_sides
                    && deal.is_forbidden
                    && matches!(order.kind, Kind::Coordination(_)) =>
            {
                env.tally.count(Group::Calls, "coordinations that make no whole trade");
                // It is no outcome, so the client tries on until the coordination is refused.
                return Ok(());
            }
            Err(problem) => {
                require!(problem.code == Code::IdConflict, "{} was told: {problem}", trade.id);
                env.tally.count(Group::Calls, "conflicting ids");
                deal.beaten = Some(order.terms);
            }
        }
        let again_at = env.now() + env.dice.span(millis(20), millis(20_000));
        if !order.is_answered && again_at < env.scenario.calm_at && env.dice.chance(15) {
            Event::Repeat(call.order).at(env, again_at);
        }
        order.is_answered = true;
        Ok(())
    }
}

/// Whether a fault has only just ended, or every replica of a node that the trade needs has only just
/// ended a slow restore.
fn may_be_silent(env: &Environment, nodes: &Nodes, trade: &Trade) -> bool {
    let is_recent = |time: Duration| env.now().saturating_sub(time) < TIME_TO_BE_HEARD;
    let was_restoring = |party| {
        let host = env.consortium.host(party);
        let mut replicas = nodes.participants.iter().filter(|it| it.node.participant == host);
        replicas.all(|it| is_recent(it.restored_at))
    };
    is_recent(env.scenario.calm_at)
        || is_recent(env.witness.log.disaster_ended_at)
        || is_recent(env.scenario.restored_at())
            && trade.parties(&env.consortium.world).into_iter().any(was_restoring)
}

/// Whether the node may see every leg, and so may be left to do the sealing.
fn is_all_for(snapshot: &LedgerSnapshot, trade: &ledger::Trade) -> bool {
    let context = snapshot.context();
    trade
        .legs
        .iter()
        .all(|leg| context.directory.stakeholders(leg).any(|party| context.hosts(&party)))
}

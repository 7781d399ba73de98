//! Instructions with a settle-by time. A back office hands one in and leaves, so whatever settles,
//! the nodes have settled by themselves. Some are wrong, some are cancelled, and some cannot be paid
//! until another has brought the funds. Some ids are also handed in by the other ways.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ledger::{
    Code, Coordination, Instruction, InstructionState, InstructionStatus, MAX_ATTEMPTS, Obstacle,
    Offset, Party, Problem, Term, TradeKey, TradeState,
};
use participant::{CallError, Cancellation, Holdings, LedgerSnapshot, SubmitCommand};
use workload::check::{self, Answer, Request, Said};
use workload::trace::{ParticipantId, PartyId, Trade, TradeIndex};

use super::intentions::Intention;
use super::orders::to_ledger;
use super::second_thoughts::{try_another_time, try_other_terms, waits_in_vain};
use super::{Clients, Deal, Event, is_running, pick_node};
use crate::dice::{micros, millis};
use crate::environment::{Breach, Checked, Environment, narrate, require};
use crate::nodes::calls::Call;
use crate::nodes::{Nodes, ParticipantNode};
use crate::schedule::ProcessId;
use crate::tally::Group;

const FOR_THE_DAY: Duration = Duration::from_secs(8 * 3600);
const BRIEFLY: Duration = millis(1_500);

#[derive(Default)]
pub struct BackOffices {
    plans: Vec<Plan>,
    chores: Vec<Chore>,
}

/// One id, as all of its parties mean it.
struct Plan {
    deal: TradeIndex,
    key: TradeKey,
    /// The sides, and the coordinator.
    parties: Vec<PartyId>,
    /// The earliest that anybody gave.
    settle_by: Offset,
    /// Whether nothing stands in its way, so that it may neither expire nor fail.
    must_settle: bool,
    /// Whether any party means to cancel it.
    may_be_cancelled: bool,
    /// Whether that party has been told that it has settled or failed already.
    was_too_late: bool,
    /// Whether some party has been told that it can never settle.
    is_cancelled: bool,
    /// Whether some party has been shown that it has ended for good, unsettled.
    is_over: bool,
    /// The head of the log when any of those was last learnt.
    ended_by: Offset,
    /// If it is also handed in by other ways: until when. Then it need not settle at all.
    mixed_until: Option<Offset>,
    /// The parties that have been told that their instruction is in the log, and since when.
    instructed: BTreeMap<PartyId, Duration>,
}

struct Chore {
    plan: usize,
    party: PartyId,
    task: Task,
    is_done: bool,
    /// The last try, while it waits.
    call: Option<ChoreCall>,
}

enum ChoreCall {
    SubmitCommand(Box<Call<SubmitCommand>>),
    /// With the time at which it began.
    Cancel(Box<Call<Cancellation>>, Duration),
}

#[derive(Clone)]
enum Task {
    Instruct(Instruction, Term),
    Coordinate(Coordination, Term),
    Cancel,
    /// Under mandates, with this expiry.
    Submit(ledger::Trade, Offset),
    Look,
}

impl BackOffices {
    /// After a resumption, they give again what they had given in the plain way, and have not taken back.
    pub fn thaw(&mut self, env: &mut Environment) {
        let log = &env.witness.log;
        let halted_at = log.start_of_gap_before(log.resumed_at());
        for (index, chore) in self.chores.iter_mut().enumerate() {
            let plan = &mut self.plans[chore.plan];
            // Any time that it had left has run on while it was frozen.
            plan.must_settle &= plan.settle_by <= halted_at;
            if matches!(chore.task, Task::Instruct(..) | Task::Coordinate(..))
                && plan.mixed_until.is_none()
                && !plan.is_cancelled
                && std::mem::take(&mut chore.is_done)
            {
                env.tally.count(Group::Recovery, "instructions that were given again");
                Event::Chore(index).after(env, millis(1));
            }
        }
    }
}

impl Plan {
    fn new(deal: TradeIndex, key: TradeKey, parties: Vec<PartyId>, settle_by: Offset) -> Self {
        Self {
            deal,
            key,
            parties,
            settle_by,
            must_settle: false,
            may_be_cancelled: false,
            was_too_late: false,
            is_cancelled: false,
            is_over: false,
            ended_by: Offset::ZERO,
            mixed_until: None,
            instructed: BTreeMap::new(),
        }
    }

    /// Whether a node has a documented reason to show it as it does. Otherwise a
    /// node could get an instruction off its hands by ending it.
    fn explains(&self, status: &InstructionStatus) -> bool {
        let is_used_up = status.attempts.len() >= MAX_ATTEMPTS as usize;
        match status.state {
            InstructionState::Cancelled => self.may_be_cancelled,
            _ if self.mixed_until.is_some() => true,
            InstructionState::Expired | InstructionState::OVERLOADED => {
                self.settle_by <= status.offset || is_used_up
            }
            InstructionState::Failed(code) => code == Code::LotLabelTaken,
            _ => true,
        }
    }
}

impl Chore {
    /// Whether its own time has passed, while the node shows that its party, which is both the
    /// coordinator and a side, has something under the id that stands for longer. The call must then
    /// fail with `ID_CONFLICT`, since `REFUSED` would invite a new id.
    fn is_outlasted(&self, node: &ParticipantNode, party: &Party, key: &TradeKey) -> Checked<bool> {
        let (Task::Instruct(_, own) | Task::Coordinate(_, own)) = &self.task else {
            return Ok(false);
        };
        let shown = node.ask(|snapshot| {
            Ok((snapshot.offset(), snapshot.instruction(party, key, &|_| false)?))
        })?;
        Ok(shown.is_ok_and(|(now, other)| {
            *party == key.submitter
                && own.end() <= now
                && !other.state.is_final()
                && other.term.is_some_and(|it| now < it.end())
        }))
    }
}

/// The coordination that a back office may hand in together with this instruction.
fn partner_of<'a>(chore: &Chore, all: &'a [Chore]) -> Option<&'a Coordination> {
    let Task::Instruct(_, own @ Term::SettleBy(_)) = &chore.task else { return None };
    let mut open =
        all.iter().filter(|it| (it.plan, it.party) == (chore.plan, chore.party) && !it.is_done);
    open.find_map(|it| match &it.task {
        Task::Coordinate(coordination, term) if term == own => Some(coordination),
        _ => None,
    })
}

impl ChoreCall {
    fn process(&self) -> ProcessId {
        match self {
            Self::SubmitCommand(call) => call.process,
            Self::Cancel(call, _) => call.process,
        }
    }

    fn is_alive(&self, env: &Environment) -> bool {
        match self {
            Self::SubmitCommand(call) => call.is_alive(env),
            Self::Cancel(call, _) => call.is_alive(env),
        }
    }
}

impl BackOffices {
    /// What was said of a plan's end at these offsets has been lost with the log.
    pub fn forget(&mut self, lost: &Range<Offset>) {
        for plan in self.plans.iter_mut().filter(|plan| lost.contains(&plan.ended_by)) {
            (plan.is_cancelled, plan.is_over, plan.was_too_late) = (false, false, false);
        }
    }

    /// Whether a planned trade is also handed in under mandates.
    pub fn is_also_submitted(&self, deal: TradeIndex) -> bool {
        let mut chores = self.chores.iter().filter(|chore| self.plans[chore.plan].deal == deal);
        chores.any(|chore| matches!(chore.task, Task::Submit(..)))
    }
}

impl Clients {
    /// A trade of the market's, or one that has to wait for the issue that is planned with it.
    pub fn plan_something(&mut self, env: &mut Environment) {
        if env.dice.chance(50) {
            let count = env.dice.pick(&[1, 1, 3]);
            for trade in self.market.burst(env, count) {
                self.plan(env, trade, Duration::ZERO);
            }
        } else {
            let (unfunded, funding) = self.market.unfunded(env);
            let delay = env.dice.span(millis(5), millis(3_000));
            self.plan(env, unfunded, Duration::ZERO);
            self.plan(env, funding, delay);
        }
    }

    /// One party instructs more payments than another has room for unasked, and cancels most of them.
    pub(super) fn plan_what_nobody_answers(&mut self, env: &mut Environment) {
        let settle_by = env.witness.log.head().offset.max(crate::nodes::EPOCH).plus(FOR_THE_DAY);
        for trade in self.market.payments_of_one_pair(env, 8) {
            let (party, key) = (trade.legs[0].from, env.consortium.names.key(&trade));
            let side = Intention::draw(env, &trade, false).instruction(env, &trade, party, false);
            let instruct =
                side.map(|it| (Task::Instruct(it, Term::SettleBy(settle_by)), millis(5)));
            let may_be_cancelled = env.dice.chance(80);
            let (deal, plan) = (self.add_deal(&key, trade, true), self.back_offices.plans.len());
            self.back_offices
                .plans
                .push(Plan { may_be_cancelled, ..Plan::new(deal, key, vec![party], settle_by) });
            for (task, within) in
                instruct.into_iter().chain(may_be_cancelled.then_some((Task::Cancel, BRIEFLY)))
            {
                let delay = env.dice.up_to(within);
                Event::Chore(self.back_offices.chores.len()).after(env, delay);
                self.back_offices.chores.push(Chore {
                    plan,
                    party,
                    task,
                    is_done: false,
                    call: None,
                });
            }
        }
    }

    /// A trade that needs every participant but the `absent` one, and that must settle `within` this time.
    pub fn plan_what_must_settle(
        &mut self,
        env: &mut Environment,
        absent: Option<ParticipantId>,
        within: Duration,
    ) {
        let Some(trade) = self.market.fresh_trade_without(env, absent) else { return };
        let (names, settle_by) =
            (&env.consortium.names, env.witness.log.head().offset.plus(within));
        let (intention, key) = (Intention::draw(env, &trade, false), names.key(&trade));
        let term = Term::SettleBy(settle_by);
        let mut tasks = Vec::from_iter(trade.sides().into_iter().filter_map(|party| {
            Some((party, Task::Instruct(intention.instruction(env, &trade, party, false)?, term)))
        }));
        let coordination = Coordination { key: key.clone(), sides: intention.coordinated };
        tasks.push((trade.submitter, Task::Coordinate(coordination, term)));

        narrate!(env, "{} is planned, and must settle by {settle_by}: {trade:?}", trade.id);
        let parties = tasks.iter().map(|(party, _)| *party).collect();
        let (deal, plan) = (self.add_deal(&key, trade, false), self.back_offices.plans.len());
        self.back_offices
            .plans
            .push(Plan { must_settle: true, ..Plan::new(deal, key, parties, settle_by) });
        for (party, task) in tasks {
            Event::Chore(self.back_offices.chores.len()).after(env, Duration::ZERO);
            self.back_offices.chores.push(Chore { plan, party, task, is_done: false, call: None });
        }
    }

    fn plan(&mut self, env: &mut Environment, trade: Trade, delay: Duration) {
        let (trade, names) = (Trade { blind: true, ..trade }, &env.consortium.names);
        let now = env.witness.log.head().offset.max(crate::nodes::EPOCH).plus(delay);
        let intention = Intention::draw(env, &trade, true);
        let (key, mut settle_by, mut is_forbidden) =
            (names.key(&trade), Offset::MAX, intention.has_slip);
        let mut term = |env: &mut Environment| {
            let is_short = env.dice.chance(7);
            let end = now.plus(if is_short {
                env.dice.span(millis(5), millis(4_000))
            } else {
                FOR_THE_DAY
            });
            settle_by = settle_by.min(end);
            Term::SettleBy(end)
        };
        let mut tasks = Vec::new();
        for party in trade.sides() {
            let is_wrong = env.dice.chance(4);
            is_forbidden |= is_wrong;
            let Some(side) = intention.instruction(env, &trade, party, is_wrong) else { continue };
            tasks.push((party, Task::Instruct(side, term(env))));
        }
        let sides = intention.coordinated;
        let coordination = Coordination { key: key.clone(), sides };
        let mut term = term(env);
        // A coordinator that is a side then cuts its deadline short, perhaps once the others have heard it.
        if term.end() == now.plus(FOR_THE_DAY) && self.deals.len() % 2 == 1 {
            term = Term::SettleBy(now.plus(FOR_THE_DAY / 2));
            settle_by = settle_by.min(term.end());
        }
        tasks.push((trade.submitter, Task::Coordinate(coordination, term)));
        let parties = Vec::from_iter(tasks.iter().map(|(party, _)| *party));
        let may_be_cancelled = env.dice.chance(30);
        if may_be_cancelled {
            tasks.push((env.dice.pick(&parties), Task::Cancel));
        }

        let is_mixed = env.scenario.mixes_ways_in && !is_forbidden && env.dice.chance(70);
        let mut mixed = if is_mixed { other_ways(env, &trade, &tasks, now) } else { Vec::new() };
        // The first way to be handed in claims the id, so without a head start the others seldom settle.
        let mut head_start = Duration::ZERO;
        if is_mixed && env.dice.chance(40) {
            head_start = env.dice.span(millis(20), millis(1_000));
            mixed.extend(with_term(env, &tasks, Term::Once(now.plus(BRIEFLY)), Duration::ZERO));
        }
        let last = mixed.iter().map(|(after, ..)| head_start.max(*after)).max();
        let mixed_until = last.map(|after| now.plus(after + BRIEFLY));

        narrate!(env, "{} is planned, to settle by {settle_by}: {trade:?}", trade.id);
        let (deal, plan) =
            (self.add_deal(&key, trade, is_forbidden), self.back_offices.plans.len());
        self.back_offices.plans.push(Plan {
            mixed_until,
            may_be_cancelled,
            ..Plan::new(deal, key, parties, settle_by)
        });
        for (after, party, task) in mixed {
            Event::Chore(self.back_offices.chores.len()).after(env, delay + after);
            self.back_offices.chores.push(Chore { plan, party, task, is_done: false, call: None });
        }
        let round_trip = 4 * (env.scenario.network_delay + env.scenario.disk_delay);
        for (party, task) in tasks {
            let after = match task {
                // About when the first attempt is made.
                Task::Cancel => env.dice.up_to(5 * round_trip),
                _ if env.dice.chance(15) => env.dice.up_to(millis(2_000)),
                _ => env.dice.span(micros(10), millis(2)),
            };
            Event::Chore(self.back_offices.chores.len()).after(env, delay + head_start + after);
            self.back_offices.chores.push(Chore { plan, party, task, is_done: false, call: None });
        }
    }

    pub(super) fn add_deal(
        &mut self,
        key: &TradeKey,
        trade: Trade,
        is_forbidden: bool,
    ) -> TradeIndex {
        let index = TradeIndex(self.deals.len() as u32);
        self.by_key.insert(key.clone(), index);
        let (terms, expires_at) = (vec![trade], Offset::MAX);
        self.deals.push(Deal {
            terms,
            expires_at,
            outcome: None,
            offsets: Default::default(),
            beaten: None,
            is_forbidden,
        });
        index
    }

    /// A back office waits for its call, or gives up and makes another, to either twin, which may
    /// cross the one before.
    pub(super) fn do_chore(
        &mut self,
        env: &mut Environment,
        nodes: &mut Nodes,
        index: usize,
    ) -> Checked {
        let BackOffices { plans, chores } = &mut self.back_offices;
        let partner = partner_of(&chores[index], chores).filter(|_| env.dice.chance(60)).cloned();
        let chore = &mut chores[index];
        let plan = &mut plans[chore.plan];
        let ending = (plan.is_cancelled, plan.is_over, plan.was_too_late);
        let waiting = chore.call.take().filter(|it| it.is_alive(env) && env.dice.chance(60));
        let process =
            waiting.as_ref().map_or_else(|| pick_node(env, nodes, chore.party), ChoreCall::process);
        let patience = env.dice.span(millis(1), millis(300));
        if let Some(node) = nodes.participant(process).filter(|_| is_running(env, process)) {
            let party = env.consortium.names.party(chore.party);
            let begin = |snapshot: &LedgerSnapshot| {
                let trade_command = match &chore.task {
                    Task::Instruct(side, term) => {
                        let mut own = snapshot.instruct(side.clone(), *term)?;
                        let other = partner.map(|it| snapshot.coordinate(it, *term)).transpose()?;
                        if let Some(rider) = other.and_then(|it| it.as_rider()) {
                            own.carry(rider);
                        }
                        own
                    }
                    Task::Coordinate(sides, term) => snapshot.coordinate(sides.clone(), *term)?,
                    Task::Submit(trade, expires_at) => {
                        let (registry, key) = (snapshot.registry()?, &self.sealing_key);
                        let rng = &mut env.dice.0;
                        let sealed =
                            seal::seal(trade, *expires_at, &registry, key, &self.channels, rng)?;
                        snapshot.submit_sealed(&party, sealed)?
                    }
                    Task::Look => {
                        let state = snapshot.instruction(&party, &plan.key, &|_| false)?.state;
                        plan.is_over |= state.is_final() && state != InstructionState::Settled;
                        return Ok(None);
                    }
                    Task::Cancel => {
                        let command = Cancellation::new(party.clone(), plan.key.clone());
                        return Ok(Some(ChoreCall::Cancel(
                            Call::new(env, process, command).into(),
                            env.now(),
                        )));
                    }
                };
                let call = Call::new(env, process, SubmitCommand::new(trade_command, false));
                Ok(Some(ChoreCall::SubmitCommand(call.into())))
            };
            let mut call = if waiting.is_some() { Ok(waiting) } else { node.ask(begin)? };
            let asked = match &mut call {
                Ok(Some(ChoreCall::SubmitCommand(call))) => {
                    let answer = call.poll(env, node)?;
                    if matches!(answer, Ok(Some(_))) && call.has_sent_rider() {
                        env.tally.count(Group::Calls, "both roles in one notice");
                    }
                    if let Ok(Some(it)) = &answer
                        && it.state == TradeState::Pending
                    {
                        let case = (&party, &plan.key);
                        match chore.task.clone() {
                            Task::Instruct(side, term) => {
                                plan.instructed.entry(chore.party).or_insert(env.now());
                                try_another_time(env, node, case, term, |it, to| {
                                    it.instruct(side, to)
                                })?
                            }
                            Task::Coordinate(sides, term @ Term::SettleBy(_)) => {
                                try_another_time(env, node, case, term, |it, to| {
                                    it.coordinate(sides, to)
                                })?
                            }
                            _ => {}
                        }
                    }
                    // The caller may then take a new id, so this one must never settle.
                    plan.is_over |= plan.mixed_until.is_none()
                        && matches!(&answer, Ok(Some(it)) if matches!(it.state, TradeState::Refused | TradeState::Overloaded));
                    answer.map(|answer| answer.map(|_| true))
                }
                Ok(Some(ChoreCall::Cancel(call, began))) => {
                    let answer = call.poll(env, node)?;
                    require!(
                        !answer.as_ref().is_err_and(|it| it.code == Code::UnknownInstruction)
                            || plan.instructed.get(&chore.party).is_none_or(|at| at >= began)
                            || plan.mixed_until.is_some()
                            // The instruction may have gone with the history that was lost.
                            || env.witness.log.has_had_a_disaster()
                            || plan.settle_by < env.witness.log.head().offset,
                        "{} cannot be cancelled, as a replica does not know of it",
                        plan.key.id
                    );
                    if let Ok(Some(status)) = &answer {
                        plan.is_cancelled = true;
                        try_other_terms(env, node, status)?;
                    }
                    match answer {
                        // It came first, and has closed the id, unless a trade under mandates had.
                        Err(problem) if problem.code == Code::UnknownInstruction => {
                            env.tally.count(Group::Instructions, "ids closed by a cancellation");
                            plan.is_cancelled |= plan.mixed_until.is_none();
                            Ok(Some(true))
                        }
                        answer => answer.map(|answer| answer.map(|_| true)),
                    }
                }
                Ok(None) => Ok(Some(true)),
                Err(problem) => Err(problem.clone()),
            };
            match asked {
                Ok(Some(is_done)) => chore.is_done = is_done,
                Ok(None) => chore.call = call.ok().flatten(),
                Err(Problem { code: Code::UnknownParty | Code::UnknownInstrument, .. })
                    if env.scenario.grows => {}
                Err(problem) if problem.code == Code::UnknownInstruction => chore.is_done = true,
                Err(problem)
                    if problem.code == Code::TooLate && matches!(chore.task, Task::Cancel)
                        || problem.code == Code::Cancelled && plan.may_be_cancelled
                        || problem.code == Code::IdConflict
                            && (plan.mixed_until.is_some()
                                || chore.is_outlasted(node, &party, &plan.key)?) =>
                {
                    env.tally.count(Group::Instructions, problem.code.as_str());
                    plan.was_too_late |=
                        problem.code == Code::TooLate && plan.mixed_until.is_none();
                    chore.is_done = true;
                }
                Err(problem) => {
                    require!(problem.retryable(), "{} was told: {problem}", plan.key.id)
                }
            }
        }
        if ending != (plan.is_cancelled, plan.is_over, plan.was_too_late) {
            plan.ended_by = env.witness.log.head().offset;
        }
        if !chore.is_done {
            Event::Chore(index).after(env, patience);
        }
        Ok(())
    }

    /// An instruction that the nodes could take further, and have not.
    pub fn unsettled(&self, env: &Environment, nodes: &Nodes) -> Option<String> {
        let BackOffices { plans, chores } = &self.back_offices;
        if let Some(chore) = chores.iter().find(|chore| !chore.is_done) {
            return Some(format!("a call about {}", plans[chore.plan].key.id));
        }
        if env.witness.late_copies > 0 {
            return Some("a late copy of a change".to_owned());
        }
        let plain = plans.iter().map(|plan| statuses(env, nodes, &plan.key, &plan.parties));
        let controlled = plain
            .collect::<Checked<Vec<_>>>()
            .and_then(|plain| self.treasuries.unsettled(env, nodes, &plain.concat()));
        if let Some(controlled) = controlled.unwrap_or_else(|it| Some(it.0)) {
            return Some(controlled);
        }
        plans.iter().find_map(|plan| match self.is_at_rest(env, nodes, plan) {
            Ok(true) => None,
            Ok(false) => {
                let shown = statuses(env, nodes, &plan.key, &plan.parties).into_iter().flatten();
                let shown =
                    Vec::from_iter(shown.map(|(_, it)| (it.party, it.state, it.waiting_for)));
                Some(format!("{} to settle: {shown:?}", plan.key.id))
            }
            Err(breach) => Some(breach.0),
        })
    }

    fn is_at_rest(&self, env: &Environment, nodes: &Nodes, plan: &Plan) -> Checked<bool> {
        let shown = statuses(env, nodes, &plan.key, &plan.parties)?;
        let any = |state| shown.iter().any(|(_, it)| it.state == state);
        let is_stranded = |open| shown.iter().any(|(_, ended)| waits_in_vain(open, ended));
        if any(InstructionState::InFlight) || shown.iter().any(|(_, it)| is_stranded(it)) {
            return Ok(false);
        } else if let Some(until) = plan.mixed_until {
            let offsets =
                nodes.participants.iter().map(|it| answer(it, |snapshot| Ok(snapshot.offset())));
            return Ok(offsets.collect::<Checked<Vec<_>>>()?.into_iter().all(|now| until < now));
        } else if any(InstructionState::Settled) {
            return Ok(shown.iter().all(|(_, it)| it.state == InstructionState::Settled));
        }
        let mut is_short = false;
        for (node, status) in &shown {
            for obstacle in &status.waiting_for {
                let Obstacle::Funds(instrument) = obstacle else { continue };
                let holdings = Holdings {
                    account: None,
                    party: status.party.clone(),
                    instrument: Some(instrument.clone()),
                    as_issuer: false,
                };
                let held =
                    answer(node, |snapshot| snapshot.balances(&holdings, snapshot.offset()))?;
                let paid = status.legs.iter().filter(|leg| {
                    (&leg.sender, &leg.instrument) == (&status.party, instrument) && !leg.is_issue()
                });
                let (lots, amounts): (Vec<_>, Vec<_>) = paid.partition(|leg| leg.lot.is_some());
                let due: u64 = amounts.iter().map(|leg| leg.amount.get()).sum();
                let account = (status.party.clone(), instrument.clone());
                let collected = self.treasuries.collected(env, nodes, &account)?;
                let balance: u64 = held.iter().map(|it| it.amount).sum();
                is_short |= !lots.is_empty() || balance.saturating_sub(collected) < due;
            }
        }
        Ok(is_short
            || plan.is_cancelled
            || self.deals[plan.deal.index()].is_forbidden
            || nodes.participants.iter().all(|node| {
                answer(node, |snapshot| Ok(snapshot.offset())).is_ok_and(|now| plan.settle_by < now)
            })
            || shown.iter().any(|(_, it)| matches!(it.state, InstructionState::Failed(_))))
    }

    /// The outcome is asked for as a trade's, and not of the code that keeps an instruction's state.
    /// The checker then holds it against every party's updates, where a second commit would show, and
    /// so would an abort of an id that has committed.
    pub fn ask_after_plans(&mut self, env: &Environment, nodes: &Nodes) -> Checked {
        let plans =
            Vec::from_iter(self.back_offices.plans.iter().map(|it| (it.key.clone(), it.deal)));
        plans.into_iter().try_for_each(|(key, deal)| self.ask_after(env, nodes, &key, deal))
    }

    pub(super) fn ask_after(
        &mut self,
        env: &Environment,
        nodes: &Nodes,
        key: &TradeKey,
        trade: TradeIndex,
    ) -> Checked {
        let party = self.deals[trade.index()].terms[0].submitter;
        let node =
            nodes.participants.iter().find(|it| it.node.participant == env.consortium.host(party));
        let status = |snapshot: &LedgerSnapshot| snapshot.status(&key.submitter, key, None);
        if let TradeState::Decided(update) = answer(node.expect("it has one"), status)?.state {
            self.note_outcome(trade, update.outcome, (update.requested_at, update.offset));
        }
        Ok(())
    }

    /// No client handed the trade in, but the checker wants to see that somebody did.
    pub(super) fn note_outcome(
        &mut self,
        trade: TradeIndex,
        outcome: ledger::Outcome,
        offsets: (Offset, Offset),
    ) {
        let deal = &mut self.deals[trade.index()];
        (deal.outcome, deal.offsets) = (Some((0, outcome)), offsets);
        let call = check::Call { node: None, began_us: 0, ended_us: 0, offset: None };
        let (party, request, said) = (deal.terms[0].submitter, Request::Submit, Said::Lost);
        self.answers.push((None, Answer { trade, party, request, until: None, call, said }));
    }

    pub(super) fn judge_plans(&mut self, env: &mut Environment, nodes: &Nodes) -> Checked {
        self.ask_after_plans(env, nodes)?;
        for plan in &self.back_offices.plans {
            let (id, deal) = (&plan.key.id, &self.deals[plan.deal.index()]);
            let commit = deal.is_committed().then_some(deal.offsets.0);
            // A mixed plan's parties may have given other times, or none.
            let is_in_time = |at: &Offset| plan.mixed_until.is_some() || *at <= plan.settle_by;
            require!(commit.iter().all(is_in_time), "{id} settled too late");
            require!(commit.is_none() || !plan.is_over, "{id} settled, though shown to be over");
            env.tally.add(Group::Instructions, "seen to be over", plan.is_over.into());
            require!(commit.is_none() || !plan.is_cancelled, "{id} settled, though cancelled");
            let shown = statuses(env, nodes, &plan.key, &plan.parties)?;
            require!(
                commit.is_some()
                    || !plan.must_settle
                    || env.witness.log.has_jumped_over(plan.settle_by),
                "{id} has not settled, though nothing stood in its way: {:?}",
                Vec::from_iter(shown.iter().map(|(_, it)| (&it.party, it.state, &it.attempts)))
            );
            env.tally.add(
                Group::Instructions,
                "that had to settle in time",
                plan.must_settle.into(),
            );
            let has_failed =
                shown.iter().any(|(_, it)| matches!(it.state, InstructionState::Failed(_)));
            require!(
                !plan.was_too_late || commit.is_some() || has_failed,
                "it was too late to cancel {id}, which has neither settled nor failed"
            );
            for (_, status) in &shown {
                require!(plan.explains(status), "{id} has ended for no reason: {status:?}");
                let is_settled = status.state == InstructionState::Settled;
                // Its own instruction came after the trade, and so was turned away.
                let is_left_out =
                    plan.mixed_until.is_some() && status.state == InstructionState::Alleged;
                require!(
                    is_left_out || is_settled != commit.is_none(),
                    "{id} is shown as {status:?}"
                );
                env.tally.count(Group::Instructions, status.state.as_str());
                if is_settled && status.term.is_some_and(|it| !it.retries()) {
                    env.tally.count(Group::Instructions, "settled by the way that fails at once");
                }
                if is_settled && status.attempts.len() > 1 {
                    env.tally.count(Group::Instructions, "settled by a later attempt");
                }
            }
        }
        Ok(())
    }
}

/// The same trade under the same id: at once, soon after, or when the first may have been pruned.
fn other_ways(
    env: &mut Environment,
    trade: &Trade,
    tasks: &[(PartyId, Task)],
    now: Offset,
) -> Vec<(Duration, PartyId, Task)> {
    let mut mixed = Vec::new();
    for _ in 0..env.dice.between(1, 3) {
        let latest = env.dice.pick(&[millis(2), millis(100), millis(3_000), millis(9_000)]);
        let after = env.dice.up_to(latest);
        let end = now.plus(after + BRIEFLY);
        mixed.extend(tasks.iter().map(|(party, _)| (after, *party, Task::Look)));
        if env.dice.chance(33) {
            let legs = trade.legs.iter().map(|leg| to_ledger(env, leg)).collect();
            let whole = ledger::Trade { key: env.consortium.names.key(trade), legs };
            mixed.push((after, trade.submitter, Task::Submit(whole, end)));
            continue;
        }
        let term = env.dice.pick(&[Term::Once(end), Term::SettleBy(end)]);
        mixed.extend(with_term(env, tasks, term, after));
    }
    mixed
}

/// The same instructions and coordination with another term, all at about one time.
fn with_term(
    env: &mut Environment,
    tasks: &[(PartyId, Task)],
    term: Term,
    after: Duration,
) -> Vec<(Duration, PartyId, Task)> {
    let again = tasks.iter().filter_map(|(party, task)| {
        let task = match task.clone() {
            Task::Instruct(side, _) => Task::Instruct(side, term),
            Task::Coordinate(sides, _) => Task::Coordinate(sides, term),
            _ => return None,
        };
        Some((after + env.dice.up_to(millis(2)), *party, task))
    });
    again.collect()
}

pub(super) fn answer<T>(
    node: &ParticipantNode,
    question: impl FnOnce(&LedgerSnapshot) -> Result<T, CallError>,
) -> Checked<T> {
    node.ask(question)?.map_err(|problem| Breach(format!("an answer, and has: {problem}")))
}

/// What every process shows each of these parties of an id, unless it has nothing left of it.
pub(super) fn statuses<'a, 'p>(
    env: &Environment,
    nodes: &'a Nodes,
    key: &TradeKey,
    parties: impl IntoIterator<Item = &'p PartyId>,
) -> Checked<Vec<(&'a ParticipantNode, InstructionStatus)>> {
    let mut shown = Vec::new();
    for party in parties {
        let (name, host) = (env.consortium.names.party(*party), env.consortium.host(*party));
        for node in nodes.participants.iter().filter(|it| it.node.participant == host) {
            match node.ask(|snapshot| snapshot.instruction(&name, key, &|_| false))? {
                Ok(status) => shown.push((node, status)),
                Err(problem) => require!(problem.code == Code::UnknownInstruction, "{problem}"),
            }
        }
    }
    Ok(shown)
}

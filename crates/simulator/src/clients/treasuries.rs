//! Instructions with dates, holds and priorities, whose parties amend them at either twin.
//!
//! Nothing may settle before its date, while the calendar is closed, under a hold that was confirmed or
//! after a deadline that was. And in the end nothing may be left that is funded and due, nor any ring
//! whose parties all allow netting.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use ledger::{
    Amendment, Amount, Code, Controls, Coordination, Instruction, InstructionState,
    InstructionStatus, Leg, Obstacle, Offset, Priority, Problem, Term, TradeKey,
};
use participant::{Amend, Holdings, SubmitCommand};
use workload::trace::{PartyId, Trade, TradeIndex};

use super::back_offices::{answer, statuses};
use super::market::{any_instrument, any_party};
use super::orders::to_ledger;
use super::{Clients, Event, is_running, late_copies, pick_node, some_opening};
use crate::dice::{micros, millis};
use crate::environment::{Checked, Environment, narrate, require};
use crate::nodes::calls::Call;
use crate::nodes::{EPOCH, HostileNode, Nodes, ParticipantNode};
use crate::tally::Group;
use crate::witness::wake_ups::{Account, Book, Claim, Waiting};

const FOR_THE_DAY: Duration = Duration::from_secs(8 * 3600);
const PRIORITIES: [Priority; 4] =
    [Priority::High, Priority::Normal, Priority::Low, Priority::Unspecified];

#[derive(Default)]
pub struct Treasuries {
    plans: Vec<Plan>,
    scripts: Vec<Script>,
    /// The instructions and coordinations that have been taken, with their plans.
    given: Vec<(usize, PartyId, Task)>,
}

/// One id, and what its parties have been promised about it.
struct Plan {
    /// It is `None` if the hostile member coordinates, whose updates are judged as they are read.
    deal: Option<TradeIndex>,
    key: TradeKey,
    /// Each party's latest deadline that has been confirmed.
    deadlines: BTreeMap<PartyId, Offset>,
    /// The deadline for which each party's amendment has asked, confirmed or not.
    may_end_at: BTreeMap<PartyId, Offset>,
    /// The settlement dates that its sides have given.
    dates: Vec<ledger::SettleFrom>,
    /// For each party that has had a hold confirmed: the head of the log when it first asked to lift that.
    held_through: BTreeMap<PartyId, Offset>,
    /// These are the plans of its ring, if all of them allow netting.
    ring: Range<usize>,
}

/// Each of these calls is made until it has its answer, and only then the next.
struct Script {
    plan: usize,
    tasks: VecDeque<(PartyId, Task)>,
    call: Option<OpenCall>,
    is_thaw: bool,
}

#[derive(Clone)]
enum Task {
    Instruct(Instruction, Term, Controls),
    /// The flag allows netting.
    Coordinate(Coordination, Term, bool),
    Amend(Amendment),
}

enum OpenCall {
    Submit(Box<Call<SubmitCommand>>),
    Amend(Box<Call<Amend>>),
}

impl Plan {
    fn new(deal: Option<TradeIndex>, key: TradeKey) -> Self {
        let (deadlines, may_end_at, dates, held_through) = Default::default();
        Self { deal, key, deadlines, may_end_at, dates, held_through, ring: 0..0 }
    }

    fn deadline(&self) -> Offset {
        self.deadlines.values().copied().min().unwrap_or(Offset::MAX)
    }

    fn earliest_end(&self) -> Offset {
        self.may_end_at.values().copied().fold(self.deadline(), Offset::min)
    }

    /// Whether some party's own time has run out, and its nodes show nothing of it.
    fn has_lapsed(
        &self,
        env: &Environment,
        shown: &[(&ParticipantNode, InstructionStatus)],
    ) -> bool {
        self.deadlines.iter().chain(&self.may_end_at).any(|(party, end)| {
            let party = env.consortium.names.party(*party);
            *end < env.witness.log.head().offset && shown.iter().all(|(_, it)| it.party != party)
        })
    }

    /// A lost history may have had any of the calls, and a party that came too late has filed nothing.
    fn is_given_up(
        &self,
        env: &Environment,
        shown: &[(&ParticipantNode, InstructionStatus)],
    ) -> bool {
        env.witness.log.has_had_a_disaster()
            || shown.iter().all(|(_, it)| self.earliest_end() < it.offset)
    }

    fn is_due(&self, env: &Environment) -> bool {
        self.dates.iter().all(|it| env.witness.comes_within_the_run(Some(*it), true))
    }

    fn shown<'a>(
        &self,
        env: &Environment,
        nodes: &'a Nodes,
    ) -> Checked<Vec<(&'a ParticipantNode, InstructionStatus)>> {
        statuses(env, nodes, &self.key, self.deadlines.keys())
    }

    fn on_confirmed(&mut self, env: &mut Environment, party: PartyId, task: &Task) {
        let (hold, settle_by) = match task {
            Task::Instruct(.., controls) => (controls.is_held, None),
            Task::Coordinate(..) => (false, None),
            Task::Amend(it) => (it.hold == Some(true), it.settle_by),
        };
        self.held_through.extend(hold.then_some((party, Offset::MAX)));
        self.deadlines.extend(settle_by.map(|it| (party, it)));
        env.tally.add(Group::Instructions, "holds confirmed", hold.into());
        env.tally.add(Group::Instructions, "new deadlines confirmed", settle_by.is_some().into());
    }
}

impl Clients {
    pub(super) fn plan_with_controls(&mut self, env: &mut Environment) {
        if env.scenario.has_hostile_member() {
            self.treasuries.tempt_the_hostile_coordinator(env);
        }
        let has_agent = env.scenario.netting_agent.is_some();
        let is_ring = has_agent && env.dice.chance(50);
        let mut trades = match env.dice.chance(60) {
            _ if is_ring => self.market.ring(env),
            true => self.market.burst(env, 3),
            false => <[Trade; 2]>::from(self.market.unfunded(env)).into(),
        };
        for Trade { controls, .. } in trades.iter_mut().filter(|_| has_agent) {
            (controls.netting, controls.net_funding) = (env.dice.chance(90), env.dice.chance(25));
        }
        // Payments to oneself fund nothing, so they alone are no ring.
        let must_net = is_ring
            && trades.iter().any(|it| it.legs[0].from != it.legs[0].to)
            && env.scenario.netting_agent != Some(HostileNode::MEMBER)
            && trades.iter().all(|it| it.controls.netting);
        let first = self.treasuries.plans.len();
        let ring = first..first + if must_net { trades.len() } else { 0 };
        for trade in trades {
            let (key, trade) = (env.consortium.names.key(&trade), Trade { blind: true, ..trade });
            narrate!(env, "{} is planned with controls: {trade:?}", trade.id);
            let deal = self.add_deal(&key, trade.clone(), false);
            self.treasuries.plan(
                env,
                Plan { ring: ring.clone(), ..Plan::new(Some(deal), key) },
                &trade,
            );
        }
    }

    pub(super) fn judge_controls(&mut self, env: &mut Environment, nodes: &Nodes) -> Checked {
        for plan in std::mem::take(&mut self.treasuries.plans) {
            let (Some(deal), id) = (plan.deal, &plan.key.id) else { continue };
            self.ask_after(env, nodes, &plan.key, deal)?;
            let deal = &self.deals[deal.index()];
            for (_, status) in plan.shown(env, nodes)? {
                let is_explained = match status.state {
                    InstructionState::Settled => deal.is_committed(),
                    _ if deal.is_committed() => false,
                    InstructionState::Expired | InstructionState::OVERLOADED => {
                        plan.earliest_end() <= status.offset || env.witness.log.has_had_a_disaster()
                    }
                    InstructionState::Failed(code) => code == Code::LotLabelTaken,
                    _ => true,
                };
                require!(is_explained, "{id} is shown as {status:?}");
            }
            if !deal.is_committed() {
                continue;
            }
            let at = deal.offsets.0;
            let together = self.deals.iter().filter(|it| it.offsets == deal.offsets).count();
            env.tally.add(Group::Instructions, "settled in a batch", (together > 1).into());
            let days = env.witness.days_at(at);
            for &date in &plan.dates {
                let due = days.due_at(date);
                require!(
                    due <= at,
                    "{id} settled at {at}, before its date {date:?}, which is due at {due}"
                );
                require!(
                    days.allow(Some(date), true, at),
                    "{id} settled while the calendar was closed"
                );
                days.count_move(date, &mut env.tally);
            }
            require!(at <= plan.deadline(), "{id} settled after a deadline that was confirmed");
            require!(plan.held_through.values().all(|it| *it < at), "{id} settled on hold");
            env.tally.add(
                Group::Instructions,
                "settled on a date",
                (!plan.dates.is_empty()).into(),
            );
            env.tally.add(
                Group::Instructions,
                "settled after a hold",
                plan.held_through.len() as u64,
            );
        }
        Ok(())
    }
}

impl Treasuries {
    fn plan(&mut self, env: &mut Environment, mut plan: Plan, trade: &Trade) {
        let (names, now) = (&env.consortium.names, env.witness.log.head().offset.max(EPOCH));
        let (sides, key) = (trade.sides(), plan.key.clone());
        let named = || sides.iter().map(|it| names.party(*it));
        let objector =
            env.scenario.netting_agent.map(|_| env.dice.pick(&[sides[0], trade.submitter]));
        for party in sides.iter().copied().chain([trade.submitter]) {
            let soon = now.plus(millis(500) + env.dice.up_to(millis(4_000)));
            let is_brief = env.dice.chance(20);
            let end = if is_brief { soon } else { now.plus(FOR_THE_DAY) };
            if plan.deadlines.contains_key(&party) {
                continue;
            }
            plan.deadlines.insert(party, end);
            // Where a trade does not allow netting, one party alone may have left it out.
            let netting = trade.controls.netting || objector.is_some_and(|it| it != party);
            let net_funding = trade.controls.net_funding;
            let (mut tasks, mut controls) =
                (Vec::new(), Controls { netting, net_funding, ..Controls::default() });
            if party == trade.submitter {
                let coordination = Coordination { key: key.clone(), sides: named().collect() };
                tasks.push(Task::Coordinate(coordination, Term::SettleBy(end), netting));
            }
            let mut opening = None;
            if sides.contains(&party) {
                let date = now.plus(env.dice.up_to(soon.since(now) - millis(100)));
                controls.settle_from = env.dice.chance(30).then_some(date);
                (controls.priority, controls.is_held) =
                    (env.dice.pick(&PRIORITIES), env.dice.chance(15));
                if !is_brief && controls.settle_from.is_some() {
                    opening = some_opening(env);
                }
                let from = opening.unwrap_or(controls.start());
                (controls.settle_from, controls.settle_on) = (from.at, from.on);
                plan.dates.extend(from.at.map(|_| from));
                let own = trade.legs.iter().filter(|leg| leg.from == party || leg.to == party);
                let (party, legs) =
                    (names.party(party), own.map(|it| to_ledger(env, it)).collect());
                let side =
                    Instruction { party, key: key.clone(), legs, sides: Some(named().collect()) };
                tasks.push(Task::Instruct(side, Term::SettleBy(end), controls));
            }
            let settle_by = match is_brief {
                true => env.dice.chance(90).then(|| now.plus(FOR_THE_DAY)),
                false => env.dice.chance(5).then_some(soon).filter(|_| opening.is_none()),
            };
            plan.may_end_at.extend(settle_by.map(|it| (party, it)));
            tasks.extend(amendments(env, controls, settle_by).map(Task::Amend));
            self.begin(env, tasks.into_iter().map(|task| (party, task)).collect());
        }
        self.plans.push(plan);
    }

    /// The payer instructs only once the receiver has ruled the trade out, so any commit is a breach.
    fn tempt_the_hostile_coordinator(&mut self, env: &mut Environment) {
        let (names, now) = (&env.consortium.names, env.witness.log.head().offset.max(EPOCH));
        let (payer, receiver, instrument) = (any_party(env), any_party(env), any_instrument(env));
        if payer == receiver {
            return;
        }
        let id = format!("{}{}", HostileNode::RULED_OUT, self.plans.len());
        let key = TradeKey { submitter: HostileNode::party(), id: id.parse().expect("a valid id") };
        let one = Amount::new(1).expect("it is in range");
        let leg = Leg::transfer(
            names.party(payer),
            names.party(receiver),
            names.instrument(instrument),
            one,
        );
        let instruct = |party, controls| {
            let (key, legs) = (key.clone(), vec![leg.clone()]);
            let side = Instruction { party: names.party(party), key, legs, sides: None };
            (party, Task::Instruct(side, Term::SettleBy(now.plus(2 * FOR_THE_DAY)), controls))
        };
        let (none, hold) =
            (Controls::default(), Amendment { hold: Some(true), ..Amendment::default() });
        let mut tasks = env.dice.pick(&[
            vec![instruct(receiver, Controls { settle_from: Some(now.plus(FOR_THE_DAY)), ..none })],
            vec![instruct(receiver, Controls { is_held: true, ..none })],
            vec![instruct(receiver, none), (receiver, Task::Amend(hold))],
        ]);
        tasks.push(instruct(payer, none));
        self.begin(env, tasks.into());
        self.plans.push(Plan::new(None, key));
    }

    /// After a resumption that has lost nothing, they give it all again, and leave each hold as it is.
    pub fn thaw(&mut self, env: &mut Environment) {
        for (plan, party, mut task) in std::mem::take(&mut self.given) {
            if let Task::Instruct(.., controls) = &mut task {
                controls.is_held = false;
            }
            self.begin(env, [(party, task)].into());
            let script = self.scripts.last_mut().expect("it has just been added");
            (script.plan, script.is_thaw) = (plan, true);
        }
    }

    /// It is for the plan that is added next.
    fn begin(&mut self, env: &mut Environment, tasks: VecDeque<(PartyId, Task)>) {
        let delay = env.dice.span(micros(10), millis(700));
        Event::Script(self.scripts.len()).after(env, delay);
        self.scripts.push(Script { plan: self.plans.len(), tasks, is_thaw: false, call: None });
    }

    /// A party waits for its call, or gives up and makes another, to either twin.
    pub(super) fn step(
        &mut self,
        env: &mut Environment,
        nodes: &mut Nodes,
        index: usize,
    ) -> Checked {
        let script = &mut self.scripts[index];
        let Some((party, task)) = script.tasks.front().cloned() else { return Ok(()) };
        let plan = &mut self.plans[script.plan];
        if let Task::Amend(Amendment { hold: Some(false), .. }) = task {
            let head = env.witness.log.head().offset;
            plan.held_through.entry(party).and_modify(|it| *it = head.min(*it));
        }
        match script.poll(env, nodes, party, &plan.key, &task)? {
            Ok(false) => {}
            Ok(true) if matches!(task, Task::Amend(_)) && late_copies::loses_the_answer(env) => {}
            Ok(true) => {
                plan.on_confirmed(env, party, &task);
                if !matches!(task, Task::Amend(..)) {
                    self.given.push((script.plan, party, task));
                }
                script.tasks.pop_front();
            }
            Err(problem) if problem.retryable() => {}
            // Its node has yet to read the calendar, which a real one does before it refuses a date.
            Err(Problem { code: Code::InvalidRequest, .. }) if matches!(task, Task::Instruct(_, _, it) if it.settle_on.is_some()) =>
                {}
            Err(problem) => {
                narrate!(env, "{} is given up by {party:?}: {problem}", plan.key.id);
                let has_run_out = plan.earliest_end() <= env.witness.log.head().offset;
                let is_explained = match problem.code {
                    Code::TooLate => true,
                    // Only what is still open may be given again with another hold.
                    Code::IdConflict => script.is_thaw,
                    Code::UnknownInstruction | Code::InvalidRequest => has_run_out,
                    _ => false,
                };
                require!(
                    is_explained || env.witness.log.has_had_a_disaster(),
                    "{} was told: {problem}",
                    plan.key.id
                );
                script.tasks.clear();
            }
        }
        let patience = env.dice.span(millis(1), millis(300));
        Event::Script(index).after(env, patience);
        Ok(())
    }

    /// An instruction that the nodes could take further, and have not.
    /// The `plain` instructions of the back offices rank above a low one too.
    pub(super) fn unsettled(
        &self,
        env: &Environment,
        nodes: &Nodes,
        plain: &[(&ParticipantNode, InstructionStatus)],
    ) -> Checked<Option<String>> {
        if let Some(script) = self.scripts.iter().find(|it| !it.tasks.is_empty()) {
            return Ok(Some(format!("a call about {}", self.plans[script.plan].key.id)));
        }
        let all = self.shown(env, nodes)?;
        let mut book = self.book(env, &all)?;
        for (node, status) in plain.iter().filter(|(at, it)| at.node.replica == 0 && is_open(it)) {
            add_claims(
                &mut book,
                &mut Waiting { needs: Vec::new(), is_barred: true },
                node,
                status,
            )?;
        }
        let excused = book.excused();
        for (index, (plan, shown)) in self.plans.iter().zip(&all).enumerate() {
            let any = |state| shown.iter().any(|(_, it)| it.state == state);
            let mut ring = all[plan.ring.clone()].iter().flatten();
            // A party whose amendment came too late gives up, and may leave its hold on.
            let can_net = !plan.ring.is_empty()
                && plan.ring.clone().all(|it| {
                    self.plans[it].is_due(env) && !self.plans[it].has_lapsed(env, &all[it])
                })
                && ring
                    .all(|(_, it)| it.state == InstructionState::Pending && !it.controls.is_held);
            let may_wait = plan.is_given_up(env, shown) || !can_net && excused.contains(&index);
            let is_moving = any(InstructionState::InFlight) || any(InstructionState::Settled);
            if (is_moving || !may_wait) && shown.iter().any(|(_, it)| is_open(it)) {
                let shown = Vec::from_iter(
                    shown.iter().map(|(_, it)| (&it.party, it.state, &it.waiting_for)),
                );
                let accounts = book.accounts_of(index);
                return Ok(Some(format!(
                    "{} to settle: {shown:?}, from {accounts:?}",
                    plan.key.id
                )));
            }
        }
        Ok(None)
    }

    /// What their high priorities collect of the account.
    pub(super) fn collected(
        &self,
        env: &Environment,
        nodes: &Nodes,
        account: &Account,
    ) -> Checked<u64> {
        Ok(self.book(env, &self.shown(env, nodes)?)?.collected(account))
    }

    fn shown<'a>(
        &self,
        env: &Environment,
        nodes: &'a Nodes,
    ) -> Checked<Vec<Vec<(&'a ParticipantNode, InstructionStatus)>>> {
        self.plans.iter().map(|plan| plan.shown(env, nodes)).collect()
    }

    /// It has one trade for each plan, of which `all` has what the nodes show.
    fn book(
        &self,
        env: &Environment,
        all: &[Vec<(&ParticipantNode, InstructionStatus)>],
    ) -> Checked<Book> {
        let mut book = Book::default();
        for (plan, shown) in self.plans.iter().zip(all) {
            let is_barred = plan.is_given_up(env, shown) || !plan.is_due(env);
            let mut trade = Waiting { needs: Vec::new(), is_barred };
            for (node, status) in
                shown.iter().filter(|(at, it)| at.node.replica == 0 && is_open(it))
            {
                add_claims(&mut book, &mut trade, node, status)?;
            }
            book.trades.push(trade);
        }
        Ok(book)
    }
}

impl Script {
    /// Returns whether the call has been answered with success.
    fn poll(
        &mut self,
        env: &mut Environment,
        nodes: &mut Nodes,
        party: PartyId,
        key: &TradeKey,
        task: &Task,
    ) -> Checked<Result<bool, Problem>> {
        let alive_at = match &self.call {
            Some(OpenCall::Submit(call)) if call.is_alive(env) => Some(call.process),
            Some(OpenCall::Amend(call)) if call.is_alive(env) => Some(call.process),
            _ => None,
        };
        let kept = alive_at.filter(|_| env.dice.chance(80));
        let process = kept.unwrap_or_else(|| pick_node(env, nodes, party));
        let waiting = self.call.take_if(|_| kept.is_some());
        if let Some(OpenCall::Amend(call)) = self.call.take() {
            late_copies::leave(env, *call);
        }
        let twins = nodes.twins(env.consortium.host(party));
        let Some(node) = nodes.participant(process).filter(|_| is_running(env, process)) else {
            return Ok(Ok(false));
        };
        let submit =
            |it| OpenCall::Submit(Call::new(env, process, SubmitCommand::new(it, false)).into());
        let call = match (waiting, task.clone()) {
            (Some(call), _) => Ok(call),
            (_, Task::Instruct(side, term, controls)) => {
                node.ask(|it| it.instruct_with(side, term, controls))?.map(submit)
            }
            (_, Task::Coordinate(sides, term, netting)) => {
                node.ask(|it| it.coordinate_with(sides, term, netting))?.map(submit)
            }
            (_, Task::Amend(to)) => {
                let party = env.consortium.names.party(party);
                let tie = participant::Tie { id: format!("{:?}", to.if_revision), as_of: None };
                let command = || Amend::new(party.clone(), key.clone(), to).tied(tie.clone());
                late_copies::duplicate(env, &twins, command());
                Ok(OpenCall::Amend(Call::new(env, process, command()).into()))
            }
        };
        let mut call = match call {
            Ok(call) => call,
            Err(problem) => return Ok(Err(problem)),
        };
        let answer = match &mut call {
            OpenCall::Submit(call) => call.poll(env, node)?.map(|it| it.map(|_| true)),
            OpenCall::Amend(call) => call.poll(env, node)?.map(|it| it.map(|_| true)),
        };
        self.call = matches!(answer, Ok(None)).then_some(call);
        // An instruction that joins the party's coordination takes a revision, from which its amendments then count.
        if let (Ok(Some(_)), Task::Instruct(side, ..)) = (&answer, task)
            && let Ok(status) = node.ask(|it| it.instruction(&side.party, key, &|_| false))?
        {
            for (_, task) in &mut self.tasks {
                if let Task::Amend(Amendment { if_revision: Some(named), .. }) = task {
                    *named += status.controls.revision;
                }
            }
        }
        Ok(answer.map(|it| it == Some(true)))
    }
}

/// Each changes something, and names its revision, so that a call which was given up cannot apply later.
/// They end with no hold.
fn amendments(
    env: &mut Environment,
    given: Controls,
    settle_by: Option<Offset>,
) -> impl Iterator<Item = Amendment> + use<> {
    let same = Amendment::default();
    let priority = Some(env.dice.pick(&PRIORITIES[..3])).filter(|it| *it != given.priority);
    let mut all = Vec::from_iter(
        priority.filter(|_| env.dice.chance(15)).map(|_| Amendment { priority, ..same }),
    );
    let toggles = usize::from(given.is_held) + env.dice.pick(&[0, 0, 2, 4]);
    all.extend((0..toggles).rev().map(|left| Amendment { hold: Some(left % 2 == 1), ..same }));
    match all.first_mut().filter(|it| it.hold != Some(true)) {
        Some(first) => first.settle_by = settle_by,
        None if settle_by.is_some() => all.insert(0, Amendment { settle_by, ..same }),
        None => {}
    }
    (0..).zip(all).map(|(revision, it)| Amendment { if_revision: Some(revision), ..it })
}

fn is_open(status: &InstructionStatus) -> bool {
    status.term.is_some() && !status.state.is_final()
}

/// Adds what one side of the `trade` sends.
fn add_claims(
    book: &mut Book,
    trade: &mut Waiting,
    node: &ParticipantNode,
    status: &InstructionStatus,
) -> Checked {
    let holdings =
        Holdings { party: status.party.clone(), instrument: None, as_issuer: false, account: None };
    let held = answer(node, |snapshot| snapshot.balances(&holdings, snapshot.offset()))?;
    book.balances.extend(held.into_iter().map(|it| ((it.owner.party, it.instrument), it.amount)));
    let mut amounts = BTreeMap::new();
    for leg in status.legs.iter().filter(|leg| leg.sender == status.party && !leg.is_issue()) {
        match leg.lot {
            Some(_) => {
                trade.is_barred |=
                    status.waiting_for.contains(&Obstacle::Funds(leg.instrument.clone()))
            }
            None => *amounts.entry(leg.instrument.clone()).or_default() += leg.amount.get(),
        }
    }
    let is_put_off = |it: &Obstacle| {
        it.is_suspension() || matches!(it, Obstacle::Hold(_) | Obstacle::Date(_) | Obstacle::Closed)
    };
    for (instrument, amount) in amounts {
        trade.needs.push((book.claims.len(), amount));
        book.claims.push(Claim {
            account: (status.party.clone(), instrument),
            amount,
            priority: status.controls.priority,
            is_ready: status.state == InstructionState::Pending
                && !status.waiting_for.iter().any(is_put_off),
        });
    }
    Ok(())
}

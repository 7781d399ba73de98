//! Desks that trade by offers. They have parties and instruments of their own on the participants' nodes,
//! since nobody knows beforehand which offers will pair, or in which parts they will settle.

use std::collections::VecDeque;
use std::time::Duration;

use ledger::{
    Amendment, Amount, Code, Coordination, Instruction, InstrumentKind, Leg, LegKind, Offer,
    OfferDirection, OfferStatus, OfferTerms, Offset, Party, Priority, Problem, Term, TradeKey,
};
use participant::{ChangeOffer, MakeOffer, SubmitCommand, Tie};
use seal::{Directory, Listing};
use workload::trace::ParticipantId;

use super::{Event, is_running, late_copies, some_opening};
use crate::consortium::member_of;
use crate::dice::{micros, millis};
use crate::environment::{Checked, Environment, narrate, require};
use crate::nodes::calls::Call;
use crate::nodes::{HostileNode, Nodes, ParticipantNode};
use crate::scenario::Scenario;
use crate::schedule::ProcessId;
use crate::tally::Group;
use crate::witness::offers::Record;

const FOR_THE_DAY: Duration = Duration::from_secs(8 * 3600);
const SECURITY: &str = "NOTE";
const CURRENCY: &str = "COIN";
/// The hostile member issues this, so that it can always pay.
const SCRIP: &str = "SCRIP";
/// None of this is ever issued, so only netting can settle a ring of it.
pub const UNISSUED: &str = "STUB";

/// There is one on each participant, and a second on the first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Desk(usize);

impl Desk {
    pub fn all(scenario: &Scenario) -> Vec<Self> {
        (0..=scenario.twins.len()).filter(|_| scenario.offer_count > 0).map(Self).collect()
    }

    pub fn party(self) -> Party {
        name(&format!("desk-{}", self.0))
    }

    pub fn host(self, scenario: &Scenario) -> ParticipantId {
        ParticipantId((self.0 % scenario.twins.len()) as u32)
    }

    pub fn list_in(directory: &mut Directory, scenario: &Scenario) {
        let desks = Self::all(scenario);
        directory.parties.extend(desks.iter().map(|it| (it.party(), member_of(it.host(scenario)))));
        let hostile = (scenario.has_hostile_member() && !desks.is_empty()).then(HostileNode::party);
        let issuers = desks.iter().take(2).map(|it| it.party()).chain(hostile);
        for (instrument, issuer) in [SECURITY, CURRENCY, SCRIP].into_iter().zip(issuers) {
            let kind =
                if instrument == SECURITY { InstrumentKind::Bond } else { InstrumentKind::Cash };
            directory.instruments.insert(name(instrument), Listing { kind, issuer });
        }
        if let Some(issuer) = desks.last().filter(|_| scenario.netting_agent.is_some()) {
            let listing = Listing { kind: InstrumentKind::Bond, issuer: issuer.party() };
            directory.instruments.insert(name(UNISSUED), listing);
        }
    }
}

#[derive(Default)]
pub struct Desks {
    scripts: Vec<Script>,
    /// What would give again each instruction, coordination and offer that has been taken.
    thaws: Vec<(Desk, Task)>,
    pub record: Record,
}

/// One desk's calls about one thing. Each is made until it is answered, and then comes the pause before the next.
struct Script {
    desk: Desk,
    tasks: VecDeque<(Task, Duration)>,
    call: Option<DeskCall>,
    /// How far the desk had seen the log when it decided on the first task. Every try names that.
    as_of: Option<Offset>,
}

#[derive(Clone, Debug)]
enum Task {
    Instruct(Instruction),
    Coordinate(Coordination),
    Make(Offer),
    /// Without a hold, so that it disturbs no change that is under way.
    MakeAgain(Offer),
    Amend(Offer, Amendment),
    Cancel(Offer),
}

enum DeskCall {
    Fund(Call<SubmitCommand>),
    Make(Call<MakeOffer>),
    Change(Call<ChangeOffer>),
}

impl Desks {
    /// Issues so much to every desk that some of its offers can settle, and some cannot.
    pub fn fund(&mut self, env: &mut Environment) {
        for desk in Desk::all(env.scenario) {
            for (issuer, instrument, units) in
                [(Desk(0), SECURITY, env.dice.pick(&[9, 17, 150])), (Desk(1), CURRENCY, 2_500)]
            {
                let leg =
                    Leg::transfer(issuer.party(), desk.party(), name(instrument), amount(units));
                let legs = vec![Leg { kind: LegKind::Issue { contracts: 1 }, ..leg }];
                let id = name(&format!("funds-{}", self.scripts.len()));
                let key = TradeKey { submitter: issuer.party(), id };
                for side in [issuer].into_iter().chain((desk != issuer).then_some(desk)) {
                    let (key, legs) = (key.clone(), legs.clone());
                    let task =
                        Task::Instruct(Instruction { party: side.party(), key, legs, sides: None });
                    self.begin(env, side, [(task, Duration::ZERO)].into(), Duration::ZERO);
                }
                let task = Task::Coordinate(Coordination {
                    key,
                    sides: [issuer.party(), desk.party()].into(),
                });
                self.begin(env, issuer, [(task, Duration::ZERO)].into(), Duration::ZERO);
            }
        }
    }

    /// Some offers of one quantity: a pair, twins, a lone one, a near miss, or one to the hostile member.
    pub fn plan(&mut self, env: &mut Environment) {
        let has_agent = env.scenario.netting_agent.is_some();
        if has_agent && env.dice.chance(30) {
            return self.plan_ring(env);
        }
        let mut desks = Desk::all(env.scenario);
        let [seller, buyer] = [(); 2].map(|()| desks.swap_remove(env.dice.below(desks.len())));
        let quantity = 20 + self.record.next_quantity();
        let now = env.witness.log.head().offset.max(crate::nodes::EPOCH);
        let settle_from =
            env.dice.chance(20).then(|| now.plus(env.dice.span(millis(5), millis(3_000))));
        let from @ ledger::SettleFrom { at: settle_from, on: settle_on } =
            some_opening(env).unwrap_or(settle_from.into());
        self.record.note_date(quantity, from);
        let price = env.dice.pick(&[0, 7, 9 * quantity + 5, 9 * quantity + 5]);
        let is_hostile = env.scenario.has_hostile_member() && env.dice.chance(40);
        let partial_percent = env.dice.pick(&[0, 50, 100]);
        let (deliveries, receipts) =
            env.dice.pick(&[(1, 1), (1, 1), (1, 1), (2, 2), (1, 2), (3, 2)]);
        let sides =
            [(seller, buyer, OfferDirection::Deliver), (buyer, seller, OfferDirection::Receive)];
        for (desk, other, direction) in
            [vec![sides[0]; deliveries], vec![sides[1]; receipts]].concat()
        {
            let (instrument, currency) = match (is_hostile, direction) {
                (false, _) => (SECURITY, CURRENCY),
                (true, OfferDirection::Deliver) => (SECURITY, SCRIP),
                (true, OfferDirection::Receive) => (SCRIP, CURRENCY),
            };
            let terms = OfferTerms {
                particulars: Default::default(),
                party: desk.party(),
                direction,
                counterparty: if is_hostile { HostileNode::party() } else { other.party() },
                instrument: name(instrument),
                quantity: amount(quantity),
                cash: (price > 0)
                    .then(|| (name(currency), amount(price + env.dice.pick(&[0, 0, 0, 1, 3])))),
            };
            let reference = name(&format!("réf/{} <&>", self.scripts.len()));
            let mut offer =
                Offer::new(reference, terms, some_deadline(env, settle_from.unwrap_or(now)));
            offer.tolerance = if price > 0 { env.dice.pick(&[0, 2, 2]) } else { 0 };
            offer.min_partial =
                env.dice.chance(partial_percent).then(|| amount(env.dice.pick(&[2, 15])));
            (offer.controls.settle_from, offer.controls.is_held) =
                (settle_from, env.dice.chance(20));
            offer.controls.settle_on = settle_on;
            // The last day has no end to speak of.
            let is_followed = |date: &ledger::Date| {
                env.witness
                    .days_at(now)
                    .in_force
                    .last()
                    .is_some_and(|it| date.to_string() < it.date)
            };
            if let Some(date) = settle_on.filter(is_followed).filter(|_| env.dice.chance(40)) {
                offer.controls.until = ledger::Until::Close(date);
            }
            offer.controls.netting = has_agent && env.dice.chance(90);
            let (tasks, delay) = (second_thoughts(env, offer, now), some_pause(env));
            self.begin(env, desk, tasks, delay);
        }
    }

    /// Two or three desks each sell the next one quantity at one price. Either none of them holds the
    /// instrument, or they allow parts of it, which then race with the batch.
    fn plan_ring(&mut self, env: &mut Environment) {
        let mut desks = Desk::all(env.scenario);
        let ring = Vec::from_iter(
            (0..env.dice.between(2, 3)).map(|_| desks.swap_remove(env.dice.below(desks.len()))),
        );
        let quantity = amount(20 + self.record.next_quantity());
        let (instrument, price, min_partial) =
            env.dice.pick(&[(UNISSUED, 1_000_000, None), (SECURITY, 100, Some(amount(2)))]);
        let cash = env.dice.chance(70).then(|| (name(CURRENCY), amount(price)));
        let now = env.witness.log.head().offset.max(crate::nodes::EPOCH);
        for (&seller, &buyer) in ring.iter().zip(ring.iter().cycle().skip(1)) {
            let terms = OfferTerms {
                particulars: Default::default(),
                party: seller.party(),
                direction: OfferDirection::Deliver,
                counterparty: buyer.party(),
                instrument: name(instrument),
                quantity,
                cash: cash.clone(),
            };
            for (desk, terms) in [(buyer, terms.mirrored()), (seller, terms)] {
                let reference = name(&format!("ring/{}", self.scripts.len()));
                let mut offer = Offer::new(reference, terms, now.plus(FOR_THE_DAY));
                (offer.controls.netting, offer.min_partial) = (env.dice.chance(95), min_partial);
                let tasks = match env.dice.chance(20) {
                    true => second_thoughts(env, offer, now),
                    false => [(Task::Make(offer), Duration::ZERO)].into(),
                };
                let delay = some_pause(env);
                self.begin(env, desk, tasks, delay);
            }
        }
    }

    /// Holds or cancels an offer that has been made, as a desk may do just before a disaster.
    pub fn retract_something(&mut self, env: &mut Environment) {
        let idle =
            self.scripts.iter().filter(|it| it.tasks.is_empty()).count() == self.scripts.len();
        if let Some((desk, offer)) = idle.then(|| self.record.any_offer(&mut env.dice)).flatten() {
            let task = if env.dice.chance(50) {
                Task::Cancel(offer)
            } else {
                Task::Amend(offer, hold(true))
            };
            self.begin(env, desk, [(task, Duration::ZERO)].into(), Duration::ZERO);
        }
    }

    /// If the log may have lost a hold or a cancellation, they give again only what they have not stopped.
    pub fn thaw(&mut self, env: &mut Environment, has_lost_history: bool) {
        let mut thaws = std::mem::take(&mut self.thaws);
        thaws.retain(|(_, task)| match task {
            Task::MakeAgain(it) if has_lost_history && !self.record.is_unstopped(&it.reference) => {
                self.record.left_frozen.insert(it.reference.clone());
                false
            }
            _ => true,
        });
        for (desk, task) in thaws {
            env.tally.count(Group::Recovery, "desks' calls that were made again");
            self.begin(env, desk, [(task, Duration::ZERO)].into(), millis(1));
        }
    }

    fn begin(
        &mut self,
        env: &mut Environment,
        desk: Desk,
        tasks: VecDeque<(Task, Duration)>,
        delay: Duration,
    ) {
        Event::DeskCall(self.scripts.len()).after(env, delay);
        self.scripts.push(Script { desk, tasks, call: None, as_of: None });
    }

    /// A desk waits for its call, or gives up and makes it again at either twin.
    pub fn call(&mut self, env: &mut Environment, nodes: &mut Nodes, index: usize) -> Checked {
        let script = &mut self.scripts[index];
        let id = format!("{index}-{}", script.tasks.len());
        let Some((task, pause)) = script.tasks.front_mut() else { return Ok(()) };
        let mut is_given_up = false;
        if let Task::Amend(offer, Amendment { hold: Some(false), .. }) = task
            && env.scenario.has_late_copies
            && script.call.is_some()
            && env.dice.chance(15)
        {
            env.tally.count(Group::Calls, "releases given up for a hold");
            self.record.forget(&offer.reference);
            (*task, is_given_up) = (Task::Amend(offer.clone(), hold(true)), true);
        }
        let waiting =
            script.call.take_if(|it| !is_given_up && it.is_alive(env) && env.dice.chance(90));
        if let Some(DeskCall::Change(call)) = script.call.take() {
            late_copies::leave(env, call);
        }
        let twins = nodes.twins(script.desk.host(env.scenario));
        let process = waiting.as_ref().map_or_else(|| env.dice.pick(&twins), DeskCall::process);
        let mut patience = env.dice.span(millis(1), millis(100));
        if let Some(node) = nodes.participant(process).filter(|_| is_running(env, process)) {
            let as_of = Some(*script.as_of.get_or_insert(env.witness.log.head().offset));
            let mut call = waiting.map_or_else(
                || task.begin(env, node, &twins, Tie { id, as_of }),
                |it| Ok(Ok(it)),
            )?;
            match call.as_mut().map_or_else(|it| Ok(Err(it.clone())), |it| it.poll(env, node))? {
                Ok(None) => script.call = call.ok(),
                Err(problem) if problem.retryable() => {}
                // The desk reads the status, and decides the same again.
                Err(problem) if problem.code == Code::IdConflict && task.gives_way() => {
                    script.as_of = None
                }
                Ok(Some(_)) if late_copies::loses_the_answer(env) => {}
                answer => {
                    narrate!(env, "{task:?} is answered with {answer:?}");
                    match answer {
                        Ok(_) if matches!(task, Task::MakeAgain(_)) => {
                            self.thaws.push((script.desk, task.clone()))
                        }
                        Ok(status) => {
                            self.thaws.extend(task.thaw().map(|it| (script.desk, it)));
                            if let Some(status) = status.flatten() {
                                require!(
                                    task.is_met_by(&status) || env.witness.log.has_had_a_disaster(),
                                    "{task:?} succeeded with {status:?}"
                                );
                                self.record.note(script.desk, status);
                            }
                        }
                        Err(problem) => {
                            let is_lost = problem.code == Code::UnknownOffer
                                && env.witness.log.has_had_a_disaster();
                            require!(
                                is_lost || task.may_meet(problem.code),
                                "{task:?} met {problem}"
                            );
                            if let (Task::Amend(offer, _) | Task::Cancel(offer), Code::TooLate) =
                                (&*task, problem.code)
                            {
                                self.record.too_late.insert(offer.reference.clone());
                            }
                            if matches!(task, Task::Make(_)) {
                                script.tasks.clear();
                                return Ok(());
                            }
                        }
                    }
                    patience = *pause;
                    script.tasks.pop_front();
                    script.as_of = None;
                }
            }
        }
        Event::DeskCall(index).after(env, patience);
        Ok(())
    }

    pub fn unanswered(&self) -> Option<String> {
        let (task, _) = self.scripts.iter().find_map(|it| it.tasks.front())?;
        Some(format!("an answer to {task:?}"))
    }
}

impl Task {
    fn begin(
        &self,
        env: &mut Environment,
        node: &ParticipantNode,
        twins: &[ProcessId],
        tie: Tie,
    ) -> Checked<Result<DeskCall, Problem>> {
        let mut change = |make: &dyn Fn() -> ChangeOffer| {
            let command = || make().tied(tie.clone());
            late_copies::duplicate(env, twins, command());
            Ok(DeskCall::Change(Call::new(env, node.process, command())))
        };
        let fund = |env: &Environment, it| {
            DeskCall::Fund(Call::new(env, node.process, SubmitCommand::new(it, false)))
        };
        let term = Term::SettleBy(Offset::MAX);
        Ok(match self {
            Self::Instruct(side) => {
                node.ask(|it| it.instruct(side.clone(), term))?.map(|it| fund(env, it))
            }
            Self::Coordinate(sides) => {
                node.ask(|it| it.coordinate(sides.clone(), term))?.map(|it| fund(env, it))
            }
            Self::Make(offer) | Self::MakeAgain(offer) => Ok(DeskCall::Make(Call::new(
                env,
                node.process,
                MakeOffer::new(offer.clone(), false),
            ))),
            Self::Amend(it, amendment) => change(&|| {
                ChangeOffer::amend(it.terms.party.clone(), it.reference.clone(), *amendment)
            }),
            Self::Cancel(it) => {
                change(&|| ChangeOffer::cancel(it.terms.party.clone(), it.reference.clone()))
            }
        })
    }

    /// A desk makes one change of an offer at a time, so the answer shows no later one.
    fn is_met_by(&self, status: &OfferStatus) -> bool {
        match self {
            _ if status.state.is_final() => true,
            Self::Amend(_, to) => {
                to.hold.is_none_or(|it| it == status.controls.is_held)
                    && to.priority.is_none_or(|it| it == status.controls.priority)
                    && to.settle_by.is_none_or(|it| it == status.settle_by)
            }
            Self::Cancel(_) => status.is_cancel_requested,
            _ => true,
        }
    }

    fn thaw(&self) -> Option<Self> {
        match self.clone() {
            Self::Make(mut offer) => {
                offer.controls.is_held = false;
                Some(Self::MakeAgain(offer))
            }
            Self::Amend(..) | Self::Cancel(_) => None,
            given => Some(given),
        }
    }

    fn gives_way(&self) -> bool {
        matches!(self, Self::Amend(_, it) if it.hold != Some(true))
    }

    /// Its time may have passed while the node was away, or its offer may have ended.
    fn may_meet(&self, code: Code) -> bool {
        match self {
            Self::Instruct(_) | Self::Coordinate(_) => code == Code::Cancelled,
            // Its day may have moved beyond its deadline, or the node may not have read the calendar.
            Self::Make(it) if it.controls.settle_on.is_some() && code == Code::InvalidRequest => {
                true
            }
            Self::Make(_) => matches!(code, Code::Expired | Code::OverloadedUntilDeadline),
            // Only what is still open may be given again with another hold.
            Self::MakeAgain(_) => {
                matches!(code, Code::IdConflict | Code::Expired | Code::OverloadedUntilDeadline)
            }
            Self::Amend(_, it) if it.settle_by.is_some() && code == Code::InvalidRequest => true,
            Self::Amend(..) | Self::Cancel(_) => code == Code::TooLate,
        }
    }
}

impl DeskCall {
    fn process(&self) -> usize {
        match self {
            Self::Fund(call) => call.process,
            Self::Make(call) => call.process,
            Self::Change(call) => call.process,
        }
    }

    fn is_alive(&self, env: &Environment) -> bool {
        match self {
            Self::Fund(call) => call.is_alive(env),
            Self::Make(call) => call.is_alive(env),
            Self::Change(call) => call.is_alive(env),
        }
    }

    /// The answer is `None` while it waits, and has no status if it is not about an offer.
    fn poll(
        &mut self,
        env: &mut Environment,
        node: &mut ParticipantNode,
    ) -> Checked<Result<Option<Option<OfferStatus>>, Problem>> {
        Ok(match self {
            Self::Fund(call) => call.poll(env, node)?.map(|it| it.map(|_| None)),
            Self::Make(call) => call.poll(env, node)?.map(|it| it.map(Some)),
            Self::Change(call) => call.poll(env, node)?.map(|it| it.map(Some)),
        })
    }
}

/// Making the offer, and whatever its desk then does about it.
fn second_thoughts(env: &mut Environment, offer: Offer, now: Offset) -> VecDeque<(Task, Duration)> {
    let mut tasks = vec![Task::Make(offer.clone())];
    for _ in 0..env.dice.pick(&[0, 0, 1, 1, 3]) {
        let settle_by = Some(some_deadline(env, offer.controls.settle_from.unwrap_or(now)));
        let priority = Some(env.dice.pick(&[Priority::High, Priority::Low]));
        let amend = |amendment| Task::Amend(offer.clone(), amendment);
        tasks.push(match env.dice.below(7) {
            0 => amend(hold(true)),
            1 => amend(hold(false)),
            2 => amend(Amendment { settle_by, ..Amendment::default() }),
            3 => amend(Amendment { priority, ..Amendment::default() }),
            _ => Task::Cancel(offer.clone()),
        });
    }
    if env.dice.chance(if offer.controls.is_held { 60 } else { 15 }) {
        tasks.push(Task::Amend(offer, hold(false)));
    }
    tasks.into_iter().map(|task| (task, some_pause(env))).collect()
}

fn hold(is_on: bool) -> Amendment {
    Amendment { hold: Some(is_on), ..Amendment::default() }
}

fn some_deadline(env: &mut Environment, due: Offset) -> Offset {
    due.plus(if env.dice.chance(15) {
        env.dice.span(millis(5), millis(4_000))
    } else {
        FOR_THE_DAY
    })
}

/// Most are short enough for a call to cross the match, or the first attempt.
fn some_pause(env: &mut Environment) -> Duration {
    let round_trip = 4 * (env.scenario.network_delay + env.scenario.disk_delay);
    let longest = if env.dice.chance(30) { millis(2_500) } else { 3 * round_trip + micros(10) };
    env.dice.up_to(longest)
}

fn name<T: std::str::FromStr<Err = Problem>>(text: &str) -> T {
    text.parse().expect("it is well spelt")
}

fn amount(units: u64) -> Amount {
    Amount::new(units).expect("it is in range")
}

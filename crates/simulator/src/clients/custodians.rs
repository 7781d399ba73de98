//! Custodians that trade from sub-accounts, while they and the issuers open, freeze and close those.
//!
//! Like the desks, they have parties and instruments of their own. Each sub-account trades with one other party,
//! so that most members are never owed its name.

mod events;
mod plans;

use std::collections::VecDeque;
use std::time::Duration;

use ledger::{
    AccountScope, AccountSetting, AccountState, Amendment, Code, Controls, Coordination,
    Instruction, InstrumentKind, Offer, OfferStatus, Offset, Party, Problem, Term, Trade,
    TradeStatus,
};
use participant::{
    ChangeEvent, ChangeOffer, Command, EventChange, MakeOffer, SetAccount, SubmitCommand, Tie,
};
use seal::{Directory, Listing};
use workload::trace::ParticipantId;

use super::{Event, is_running, late_copies};
use crate::consortium::member_of;
use crate::dice::millis;
use crate::environment::{Checked, Environment, narrate, require};
use crate::nodes::calls::Call;
use crate::nodes::{Nodes, ParticipantNode};
use crate::scenario::Scenario;
use crate::schedule::ProcessId;
use crate::tally::Group;
use crate::witness::accounts::Record;

/// There is one on each participant, and a second on the first. The first two are the issuers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keeper(usize);

impl Keeper {
    pub const ISSUES: [(Self, &str); 2] = [(Self(0), plans::SECURITY), (Self(1), plans::CURRENCY)];

    pub fn all(scenario: &Scenario) -> Vec<Self> {
        (0..=scenario.twins.len()).filter(|_| scenario.custody_count > 0).map(Self).collect()
    }

    pub fn party(self) -> Party {
        plans::name(&format!("keeper-{}", self.0))
    }

    pub fn host(self, scenario: &Scenario) -> ParticipantId {
        ParticipantId((self.0 % scenario.twins.len()) as u32)
    }

    pub fn list_in(directory: &mut Directory, scenario: &Scenario) {
        for keeper in Self::all(scenario) {
            directory.parties.insert(keeper.party(), member_of(keeper.host(scenario)));
            for (_, instrument) in Self::ISSUES.into_iter().filter(|it| it.0 == keeper) {
                let is_cash = scenario.event_count > 0 && instrument == plans::CURRENCY;
                let kind = if is_cash { InstrumentKind::Cash } else { InstrumentKind::Bond };
                let listing = Listing { kind, issuer: keeper.party() };
                directory.instruments.insert(plans::name(instrument), listing);
            }
        }
    }
}

/// After the last fault. The pause before a cancellation runs from its announcement's answer, which an outage may
/// have put off for so long that the run would be over before the call is made.
const LAST_CANCELLATION: Duration = millis(20_000);

/// What a call about an event may meet.
const EVENT_CODES: [Code; 7] = [
    Code::TooLate,
    Code::NotIssuer,
    Code::IdConflict,
    Code::UnknownEvent,
    Code::Cancelled,
    Code::InvalidRequest,
    Code::HistoryPruned,
];

#[derive(Default)]
pub struct Custodians {
    scripts: Vec<Script>,
    /// Each instruction, coordination and offer that has been taken, to be given again after a resumption.
    given: Vec<(Keeper, Task)>,
    pub record: Record,
    pub events: crate::witness::events::Record,
}

/// One keeper's calls. Each is made until it is answered, and then comes the pause before the next.
struct Script {
    keeper: Keeper,
    tasks: VecDeque<(Task, Duration)>,
    call: Option<Box<dyn OpenCall>>,
    /// How far the log had got when the keeper decided on the first task. Every try names that.
    as_of: Option<Offset>,
}

#[derive(Clone, Debug)]
enum Task {
    Set(AccountScope, AccountState),
    /// Its submitter is the party of every leg, and the flag asks for net funding.
    Submit(Trade, Offset, bool),
    Instruct(Instruction, Controls),
    Coordinate(Coordination),
    Make(Offer),
    Release(Offer),
    Event(EventChange),
}

trait OpenCall {
    /// Where it is under way, unless that process has ended since.
    fn process(&self, env: &Environment) -> Option<ProcessId>;

    /// The answer's offset, or `None` while it waits.
    fn poll(
        &mut self,
        env: &mut Environment,
        node: &mut ParticipantNode,
    ) -> Checked<Result<Option<Offset>, Problem>>;
}

/// A call, and how to read the offset of its answer.
struct Made<C: Command>(Call<C>, fn(C::Answer) -> Offset);

impl<C: Command> OpenCall for Made<C> {
    fn process(&self, env: &Environment) -> Option<ProcessId> {
        self.0.is_alive(env).then_some(self.0.process)
    }

    fn poll(
        &mut self,
        env: &mut Environment,
        node: &mut ParticipantNode,
    ) -> Checked<Result<Option<Offset>, Problem>> {
        Ok(self.0.poll(env, node)?.map(|it| it.map(self.1)))
    }
}

impl Custodians {
    /// As the manual says: each goes by its own records. It freezes again what it had stopped, and then opens the rest.
    pub fn thaw(&mut self, env: &mut Environment) {
        for keeper in Keeper::all(env.scenario) {
            let mut tasks = Vec::new();
            for (scope, state) in self.record.last_asked_by(&keeper.party()) {
                // A closure may be refused.
                let state = if state == AccountState::Open { state } else { AccountState::Frozen };
                tasks
                    .extend((scope != AccountScope::Everything).then_some(Task::Set(scope, state)));
            }
            tasks.push(Task::Set(AccountScope::Everything, AccountState::Open));
            let delay = env.dice.up_to(millis(600));
            self.begin(env, keeper, tasks.into_iter().map(|it| (it, Duration::ZERO)), delay);
        }
        for (keeper, task) in std::mem::take(&mut self.given) {
            self.begin(env, keeper, [(task, Duration::ZERO)], millis(1));
        }
        // It forgets some, and is slow with others.
        for event in Vec::from_iter(self.events.standing().cloned()) {
            if env.dice.chance(80) {
                let (task, delay) =
                    (Task::Event(EventChange::Announce(event)), env.dice.up_to(millis(1_500)));
                self.begin(env, Keeper::ISSUES[0].0, [(task, Duration::ZERO)], delay);
            }
        }
        self.try_every_debit(env);
    }

    fn begin(
        &mut self,
        env: &mut Environment,
        keeper: Keeper,
        tasks: impl IntoIterator<Item = (Task, Duration)>,
        delay: Duration,
    ) {
        Event::KeeperCall(self.scripts.len()).after(env, delay);
        let tasks = tasks.into_iter().collect();
        self.scripts.push(Script { keeper, tasks, call: None, as_of: None });
    }

    /// A keeper waits for its call, or gives up and makes it again at either twin.
    pub fn call(&mut self, env: &mut Environment, nodes: &mut Nodes, index: usize) -> Checked {
        let script = &mut self.scripts[index];
        let Some((task, pause)) = script.tasks.front().cloned() else { return Ok(()) };
        let (party, twins) = (script.keeper.party(), nodes.twins(script.keeper.host(env.scenario)));
        let as_of = *script.as_of.get_or_insert_with(|| {
            let now = env.witness.log.head().offset;
            task.note_decision(&mut self.record, env, &party, now);
            now
        });
        if let Task::Event(change) = &task {
            self.events.note_call(env, change);
        }
        let tie = Tie { id: format!("{index}-{}", script.tasks.len()), as_of: Some(as_of) };
        let kept = script.call.take().filter(|_| env.dice.chance(90));
        let kept = kept.and_then(|it| Some((it.process(env)?, it)));
        let process = kept.as_ref().map_or_else(|| env.dice.pick(&twins), |it| it.0);
        let mut patience = env.dice.span(millis(1), millis(100));
        if let Some(node) = nodes.participant(process).filter(|_| is_running(env, process)) {
            let mut call = match kept {
                Some((_, call)) => Ok(call),
                None => task.begin(env, (node, &twins), &party, tie)?,
            };
            match call.as_mut().map_or_else(|it| Ok(Err(it.clone())), |it| it.poll(env, node))? {
                Ok(None) => script.call = call.ok(),
                Err(problem) if problem.retryable() => {}
                Ok(Some(_)) if late_copies::loses_the_answer(env) => {}
                answer => {
                    narrate!(env, "{party}'s {task:?} is answered with {answer:?}");
                    (patience, script.as_of) = (pause, None);
                    if let Task::Event(_) = task {
                        let last_call = env.scenario.calm_at + LAST_CANCELLATION;
                        patience = patience.min(last_call.saturating_sub(env.now()));
                    }
                    script.tasks.pop_front();
                    let keeper = script.keeper;
                    self.on_answer(env, keeper, task, answer.map(Option::unwrap_or_default))?;
                }
            }
        }
        Event::KeeperCall(index).after(env, patience);
        Ok(())
    }

    fn on_answer(
        &mut self,
        env: &mut Environment,
        keeper: Keeper,
        task: Task,
        answer: Result<Offset, Problem>,
    ) -> Checked {
        match (task, answer) {
            (Task::Event(_), Err(Problem { code, .. })) if EVENT_CODES.contains(&code) => {
                env.tally.count(Group::Events, code.as_str());
            }
            (Task::Event(change), Ok(at)) => self.events.note_answer(&change, at),
            (task, Err(problem)) => {
                let is_explained =
                    task.may_meet(problem.code) || env.witness.log.has_had_a_disaster();
                require!(is_explained, "{task:?} met {problem}");
                env.tally.count(Group::Accounts, problem.code.as_str());
            }
            (Task::Set(scope, state), Ok(at)) => {
                let setting = AccountSetting { party: keeper.party(), scope, state };
                self.record.note_answer(env, setting, at)?;
            }
            (Task::Make(mut offer), Ok(_)) => {
                offer.controls.is_held = false;
                self.given.push((keeper, Task::Make(offer)));
            }
            (task @ (Task::Instruct(..) | Task::Coordinate(_)), Ok(_)) => {
                self.given.push((keeper, task));
            }
            (Task::Submit(..) | Task::Release(_), Ok(_)) => {}
        }
        Ok(())
    }

    pub fn unanswered(&self) -> Option<String> {
        let (task, _) = self.scripts.iter().find_map(|it| it.tasks.front())?;
        Some(format!("an answer to {task:?}"))
    }
}

impl Task {
    fn note_decision(&self, record: &mut Record, env: &Environment, party: &Party, now: Offset) {
        match self {
            Self::Set(scope, state) => {
                let (party, scope, state) = (party.clone(), scope.clone(), *state);
                record.note_decision(env, AccountSetting { party, scope, state }, now);
            }
            Self::Submit(Trade { legs, .. }, ..) | Self::Instruct(Instruction { legs, .. }, _) => {
                record.note_legs(env, legs);
            }
            Self::Make(Offer { terms, .. }) => {
                record.note_legs(env, &terms.legs(0, terms.quantity.get()).expect("it is whole"));
            }
            Self::Event(EventChange::Announce(new)) => {
                record.note_payer(env, &ledger::AccountName::new(party, &new.account));
            }
            Self::Coordinate(_) | Self::Release(_) | Self::Event(_) => {}
        }
    }

    fn begin(
        &self,
        env: &mut Environment,
        (node, twins): (&ParticipantNode, &[ProcessId]),
        party: &Party,
        tie: Tie,
    ) -> Checked<Result<Box<dyn OpenCall>, Problem>> {
        let (process, term) = (node.process, Term::SettleBy(Offset::MAX));
        let of_offer = |it: OfferStatus| it.offset;
        let trade = match self.clone() {
            Self::Set(scope, state) => {
                let setting = AccountSetting { party: party.clone(), scope, state };
                let command = || SetAccount::new(setting.clone(), tie.clone());
                late_copies::duplicate(env, twins, command());
                return Ok(Ok(Box::new(Made(Call::new(env, process, command()), |it| it))));
            }
            Self::Event(change) => {
                let history = env.scenario.history.unwrap_or(std::time::Duration::MAX);
                late_copies::duplicate(env, twins, ChangeEvent::new(change.clone(), history));
                let call = Call::new(env, process, ChangeEvent::new(change, history));
                return Ok(Ok(Box::new(Made(call, |it| {
                    it.cancelled_at.unwrap_or(it.announced_at)
                }))));
            }
            Self::Make(offer) => {
                let call = Call::new(env, process, MakeOffer::new(offer, false));
                return Ok(Ok(Box::new(Made(call, of_offer))));
            }
            Self::Release(offer) => {
                let release = Amendment { hold: Some(false), ..Amendment::default() };
                let command = ChangeOffer::amend(party.clone(), offer.reference, release).tied(tie);
                return Ok(Ok(Box::new(Made(Call::new(env, process, command), of_offer))));
            }
            Self::Submit(trade, expires_at, is_net) => {
                node.ask(|it| it.submit_with(&trade, expires_at, is_net, &mut env.dice.0))?
            }
            Self::Instruct(side, controls) => {
                node.ask(|it| it.instruct_with(side, term, controls))?
            }
            Self::Coordinate(sides) => node.ask(|it| it.coordinate_with(sides, term, true))?,
        };
        Ok(trade.map(|it| {
            let call = Call::new(env, process, SubmitCommand::new(it, false));
            Box::new(Made(call, |it: TradeStatus| it.offset)) as _
        }))
    }

    fn may_meet(&self, code: Code) -> bool {
        match self {
            Self::Set(AccountScope::Holding(_), _) if code == Code::NotIssuer => true,
            Self::Set(_, AccountState::Open) => code == Code::IdConflict,
            Self::Set(_, AccountState::Closed) if code == Code::AccountNotEmpty => true,
            Self::Release(_) => {
                matches!(code, Code::TooLate | Code::IdConflict | Code::UnknownOffer)
            }
            _ => code == Code::UnknownAccount,
        }
    }
}

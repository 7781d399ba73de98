//! The applications. They think of trades, hand them in until each has an outcome, follow updates
//! and read, and keep a record of it all for the checker.

mod back_offices;
mod custodians;
mod intentions;
mod late_copies;
mod mandates;
mod market;
mod offers;
mod orders;
mod reads;
pub mod reopenings;
mod second_thoughts;
mod timelines;
mod treasuries;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use envelope::Seed;
use ledger::TradeKey;
use participant::Topic;
use workload::check::{self, Answer, Findings, Read, Record, Said, Stream};
use workload::trace::{InstrumentId, PartyId, Trade, TradeIndex};

use self::back_offices::BackOffices;
use self::custodians::Custodians;
pub use self::custodians::Keeper;
use self::mandates::Mandates;
use self::market::{Market, any_instrument, any_party};
use self::offers::Desks;
pub use self::offers::{Desk, UNISSUED};
pub use self::orders::CallId;
use self::orders::{Call, Order};
use self::timelines::Timelines;
use self::treasuries::Treasuries;
use crate::dice::millis;
use crate::environment::{Checked, Environment, require};
use crate::faults::WARM_UP;
use crate::nodes::Nodes;
use crate::schedule::{self, ProcessId, State};
use crate::tally::Group;
use crate::witness::mandates::Decided;
use crate::witness::search_for_canaries;

/// How often the waiting calls look again, and somebody reads.
const LOOK_EVERY: Duration = millis(60);

pub enum Event {
    Fund,
    /// This many trades at once, which are apt to want the same holdings.
    Trade(usize),
    /// Hands in this order, unless it has its answer.
    Attempt(usize),
    /// Hands it in even so.
    Repeat(usize),
    /// An instruction with a settle-by time, or a few.
    Plan,
    PlanWhatNobodyAnswers,
    Chore(usize),
    /// A few instructions with dates, holds and priorities.
    PlanWithControls,
    Script(usize),
    FundDesks,
    PlanOffers,
    DeskCall(usize),
    OpenAccounts,
    PlanCustody,
    PlanCoupon,
    KeeperCall(usize),
    LateCopy(Box<dyn late_copies::LateCopy>),
    ChangeMandate {
        grantor: PartyId,
        grantee: PartyId,
        instrument: InstrumentId,
    },
    /// This many trades at once under that mandate.
    UseMandate {
        grantor: PartyId,
        grantee: PartyId,
        instrument: InstrumentId,
        count: usize,
    },
    /// Thinks of a trade with this number for the hostile member to coordinate.
    TrustTheHostile(usize),
    InstructOnce(PartyId, Box<ledger::Instruction>, ledger::Term),
    AttemptMandate(usize),
    Look,
}

impl Event {
    fn at(self, env: &mut Environment, time: Duration) {
        env.schedule.at(time, schedule::Event::Client(self));
    }

    fn after(self, env: &mut Environment, delay: Duration) {
        self.at(env, env.now() + delay);
    }
}

/// One trade id.
struct Deal {
    /// What was meant, and perhaps other terms that were sent under the same id.
    terms: Vec<Trade>,
    expires_at: ledger::Offset,
    /// Which of the terms took the id, and what became of them.
    outcome: Option<(usize, ledger::Outcome)>,
    /// When its request was sequenced, and when its outcome took effect.
    offsets: (ledger::Offset, ledger::Offset),
    /// Which of the terms were told that the id was taken.
    beaten: Option<usize>,
    /// Whether some side never instructed it, or meant the whole trade to be another.
    is_forbidden: bool,
}

impl Deal {
    fn winner(&self) -> usize {
        self.outcome.map_or(0, |(terms, _)| terms)
    }

    fn is_committed(&self) -> bool {
        matches!(self.outcome, Some((_, ledger::Outcome::Committed)))
    }
}

pub struct Clients {
    market: Market,
    mandates: Mandates,
    back_offices: BackOffices,
    pub desks: Desks,
    pub custodians: Custodians,
    entrusted: intentions::Entrusted,
    timelines: Timelines,
    treasuries: Treasuries,
    reopenings: reopenings::Reopenings,
    sealing_key: Seed,
    channels: seal::Channels,
    /// Fetched from some node, and kept until one turns a trade away for it.
    registry: Option<seal::Registry>,
    deals: Vec<Deal>,
    by_key: BTreeMap<TradeKey, TradeIndex>,
    orders: Vec<Order>,
    calls: BTreeMap<CallId, Call>,
    /// Each with the terms that it is about, unless it is about the id alone.
    answers: Vec<(Option<usize>, Answer)>,
    streams: Vec<Stream>,
    reads: Vec<Read>,
    /// Whether what they are told may be undone, so that they do not read or follow.
    is_written_off: bool,
    ticket: Option<stream::Ticket>,
}

impl Clients {
    /// A trade takes milliseconds, so most are aimed at the `moments` when a fault begins or ends.
    pub fn new(env: &mut Environment, moments: &[Duration]) -> Self {
        let scenario = env.scenario;
        let round_trip = 4 * (scenario.network_delay + scenario.disk_delay + scenario.work_delay);
        let some_time = |env: &mut Environment| match env.dice.chance(65) && !moments.is_empty() {
            true => {
                (env.dice.pick(moments) + round_trip).saturating_sub(env.dice.up_to(5 * round_trip))
            }
            false => WARM_UP + env.dice.up_to(scenario.calm_at - WARM_UP),
        };
        for _ in 0..scenario.plan_count {
            let time = some_time(env).saturating_sub(env.dice.up_to(2 * round_trip));
            let plan = if scenario.has_controls { Event::PlanWithControls } else { Event::Plan };
            plan.at(env, time.min(scenario.calm_at));
        }
        for number in 0..if scenario.binds_sides && scenario.has_hostile_member() { 8 } else { 0 } {
            let time = WARM_UP + env.dice.up_to(scenario.calm_at - WARM_UP);
            Event::TrustTheHostile(number).at(env, time);
        }
        let mut left = scenario.trade_count;
        while left > 0 {
            let time = some_time(env);
            let burst = env.dice.pick(&[1, 1, 2, 4]).min(left);
            Event::Trade(burst).at(env, time.min(scenario.calm_at));
            left -= burst;
        }
        for _ in 0..env.dice.below(4) {
            let time = env.dice.up_to(scenario.calm_at);
            let (grantor, grantee, instrument) =
                (any_party(env), any_party(env), any_instrument(env));
            Event::ChangeMandate { grantor, grantee, instrument }.at(env, time);
        }
        for _ in 0..if scenario.restricts_mandates { env.dice.between(1, 4) } else { 0 } {
            let time = some_time(env);
            mandates::plan_changes(env, time, round_trip);
        }
        for number in 0..scenario.offer_count {
            let time = some_time(env).clamp(WARM_UP, scenario.calm_at);
            Event::PlanOffers.at(env, time);
            if number % 8 == 0 {
                Event::FundDesks.at(env, if number == 0 { WARM_UP } else { time });
            }
        }
        for number in 0..scenario.custody_count {
            let time = some_time(env).clamp(WARM_UP + millis(400), scenario.calm_at);
            Event::PlanCustody.at(env, time);
            if number == 0 {
                Event::OpenAccounts.at(env, WARM_UP - millis(250));
            }
        }
        for _ in 0..scenario.event_count {
            let time = some_time(env)
                .clamp(WARM_UP + millis(700), scenario.calm_at.max(WARM_UP + millis(700)));
            Event::PlanCoupon.at(env, time);
        }
        if scenario.exceeds_allowances {
            let time = some_time(env).min(scenario.calm_at);
            Event::PlanWhatNobodyAnswers.at(env, time);
        }
        Event::Fund.at(env, WARM_UP - millis(250));
        Event::Look.after(env, LOOK_EVERY);
        let parties = env.consortium.world.party_ids();
        Self {
            market: Market::new(env),
            mandates: Mandates::new(env),
            back_offices: BackOffices::default(),
            desks: Desks::default(),
            custodians: Custodians::default(),
            entrusted: Default::default(),
            timelines: Timelines::default(),
            treasuries: Treasuries::default(),
            reopenings: Default::default(),
            sealing_key: Seed::random(&mut env.dice.0),
            channels: seal::Channels::default(),
            registry: None,
            deals: Vec::new(),
            by_key: BTreeMap::new(),
            orders: Vec::new(),
            calls: BTreeMap::new(),
            answers: Vec::new(),
            streams: parties.map(|party| Stream { party, batches: Vec::new() }).collect(),
            reads: Vec::new(),
            is_written_off: false,
            ticket: None,
        }
    }

    pub fn handle(&mut self, env: &mut Environment, nodes: &mut Nodes, event: Event) -> Checked {
        match event {
            Event::Fund => {
                for trade in self.market.openings(env) {
                    self.place(env, trade, false);
                }
            }
            Event::Trade(count) => {
                for trade in self.market.burst(env, count) {
                    self.place(env, trade, true);
                }
            }
            Event::Attempt(order) => self.attempt(env, nodes, order),
            Event::Repeat(order) => self.repeat(env, nodes, order),
            Event::Plan => self.plan_something(env),
            Event::PlanWhatNobodyAnswers => self.plan_what_nobody_answers(env),
            Event::PlanWithControls => self.plan_with_controls(env),
            Event::Script(script) => self.treasuries.step(env, nodes, script)?,
            Event::Chore(chore) => self.do_chore(env, nodes, chore)?,
            Event::LateCopy(copy) => late_copies::step(env, nodes, copy)?,
            Event::FundDesks => self.desks.fund(env),
            Event::PlanOffers => self.desks.plan(env),
            Event::DeskCall(script) => self.desks.call(env, nodes, script)?,
            Event::OpenAccounts => self.custodians.open_and_fund(env),
            Event::PlanCustody => self.custodians.plan(env),
            Event::PlanCoupon => self.custodians.plan_event(env),
            Event::KeeperCall(script) => self.custodians.call(env, nodes, script)?,
            Event::ChangeMandate { grantor, grantee, instrument } => {
                self.mandates.change(env, grantor, grantee, instrument)
            }
            Event::UseMandate { grantor, grantee, instrument, count } => {
                for _ in 0..count {
                    let trade = self.market.under_mandate(env, grantor, grantee, instrument);
                    self.place(env, trade, false);
                }
            }
            Event::TrustTheHostile(number) => {
                let (key, trade) = intentions::trust_the_hostile_coordinator(env, number);
                self.entrusted.meant.insert(key, trade);
            }
            Event::InstructOnce(side, instruction, term) => {
                intentions::instruct_once(env, nodes, side, *instruction, term)?;
            }
            Event::AttemptMandate(change) => self.mandates.attempt(env, nodes, change)?,
            Event::Look => {
                Event::Look.after(env, LOOK_EVERY);
                self.advance_calls(env, nodes, |_| true)?;
                self.mandates.advance(env, nodes)?;
                self.reopenings.advance(env, nodes)?;
                if !self.is_written_off {
                    self.adopt_what_may_commit(env);
                    self.read_something(env, nodes)?;
                    self.timelines.follow(env, nodes)?;
                }
            }
        }
        Ok(())
    }

    /// Wakes the calls that wait for what a participant's core has just touched.
    pub fn wake(
        &mut self,
        env: &mut Environment,
        nodes: &mut Nodes,
        process: ProcessId,
    ) -> Checked {
        let touched = nodes.participant(process).map(|node| std::mem::take(&mut node.touched));
        for topic in touched.unwrap_or_default() {
            match topic {
                Topic::Trade(key) => {
                    let deal = self.by_key.get(&key).copied();
                    self.advance_calls(env, nodes, |call| call.waits_for(process, deal))?;
                }
                Topic::Mandates(_) => self.mandates.advance(env, nodes)?,
                Topic::Offer(..) | Topic::Accounts(_) | Topic::Events(_) => {}
                Topic::Updates(_) | Topic::Instructions(_) | Topic::Barrier | Topic::Heartbeat => {}
            }
        }
        Ok(())
    }

    /// What the clients have yet to hear, if anything.
    pub fn waiting_for(&self) -> Option<String> {
        let order = self.orders.iter().find(|order| !order.is_answered);
        let id = order.map(|order| &self.deals[order.deal.index()].terms[0].id);
        id.map(|id| format!("an outcome of {id}"))
            .or_else(|| self.mandates.is_pending().then(|| "a change of mandates".to_owned()))
            .or_else(|| self.desks.unanswered())
            .or_else(|| self.custodians.unanswered())
    }

    /// The operator has told them of the ticket, if there is a new one.
    pub fn hear_the_operator(&mut self, env: &mut Environment) {
        let ticket = env.witness.log.roster.ticket();
        if std::mem::replace(&mut self.ticket, ticket) != ticket {
            self.mandates.thaw(env);
            self.desks.thaw(env, self.is_written_off);
            self.custodians.thaw(env);
            if !self.is_written_off {
                self.back_offices.thaw(env);
                self.treasuries.thaw(env);
            }
        }
    }

    /// They give up all that they have handed in so far.
    pub fn write_off(&mut self) {
        self.is_written_off = true;
        self.orders.iter_mut().for_each(|order| order.is_answered = true);
        self.calls.clear();
    }

    /// As the documents tell them to after a loss: they forget what they were told of the `lost`
    /// offsets, and hand in again whatever has no outcome.
    pub fn carry_on_without(&mut self, env: &mut Environment, lost: Range<ledger::Offset>) {
        let is_lost = |offset: u64| lost.contains(&ledger::Offset(offset));
        for (_, answer) in self.answers.iter_mut() {
            if answer.call.offset.take_if(|offset| is_lost(*offset)).is_some() {
                answer.said = Said::Lost;
            }
        }
        self.mandates.forget(&lost);
        self.back_offices.forget(&lost);
        self.reads.retain(|read| !read.call.offset.is_some_and(is_lost));
        self.streams.iter_mut().for_each(|it| it.batches.retain(|batch| !is_lost(batch.offset)));
        for deal in self.deals.iter_mut().filter(|deal| lost.contains(&deal.offsets.1)) {
            (deal.outcome, deal.beaten) = (None, None);
        }
        for (index, order) in self.orders.iter_mut().enumerate() {
            if self.deals[order.deal.index()].outcome.is_none() {
                order.is_answered = false;
                Event::Attempt(index).after(env, Duration::ZERO);
            }
        }
    }

    /// Places a trade that needs every participant, and that nothing can stand in the way of.
    pub fn place_fresh_trade(&mut self, env: &mut Environment) -> TradeIndex {
        let trade = self.market.fresh_trade(env);
        self.place(env, trade, false)
    }

    pub fn is_committed(&self, trade: TradeIndex) -> bool {
        self.deals[trade.index()].is_committed()
    }

    fn decided_under_mandates(&self) -> Vec<Decided<'_>> {
        let decided = (0..).map(TradeIndex).zip(&self.deals).filter_map(|(index, deal)| {
            let ((terms, outcome), (requested_at, decided_at)) = (deal.outcome?, deal.offsets);
            let (trade, may_be_instructed) = (&deal.terms[terms], deal.terms[terms].blind);
            let decided = Decided { trade, outcome, requested_at, decided_at, may_be_instructed };
            (!trade.blind || self.back_offices.is_also_submitted(index)).then_some(decided)
        });
        decided.collect()
    }

    /// Judges the run. Every node must be ready, and past the last outcome.
    pub fn close(self, env: &mut Environment, nodes: &mut Nodes) -> Checked {
        self.timelines.judge(env, nodes)?;
        self.close_after_a_loss(env, nodes)
    }

    /// Judges all but the streams of instructions' changes, from which nothing has been struck.
    pub fn close_after_a_loss(mut self, env: &mut Environment, nodes: &mut Nodes) -> Checked {
        self.judge_plans(env, nodes)?;
        self.judge_controls(env, nodes)?;
        self.desks.record.judge(env, nodes)?;
        self.custodians.record.judge(env, nodes)?;
        self.custodians.events.judge(env, nodes)?;
        crate::witness::priorities::judge(env)?;
        self.mandates.judge(env, nodes, self.decided_under_mandates())?;
        self.check_the_record(env, nodes)
    }

    /// Judges all that the clients were told of trades and holdings, and where the trades' memos are.
    fn check_the_record(mut self, env: &mut Environment, nodes: &mut Nodes) -> Checked {
        self.adopt_what_may_commit(env);
        let closing = self.read_everything(env, nodes)?;
        self.note_adopted_commits(env);
        for deal in &self.deals {
            let id = &deal.terms[0].id;
            require!(!(deal.is_forbidden && deal.is_committed()), "{id} committed without consent");
            require!(
                deal.beaten.is_none_or(|beaten| deal.outcome.is_some_and(|it| it.0 != beaten)),
                "{id} was called a conflict, though no other terms took it"
            );
            let is_malformed = |it| it == ledger::Outcome::Aborted(ledger::Code::Malformed);
            require!(!deal.outcome.is_some_and(|it| is_malformed(it.1)), "{id} was misread");
            let outcome = match deal.outcome {
                // An instruction with a settle-by time that never had an outcome.
                None if deal.expires_at == ledger::Offset::MAX => continue,
                None => "refused",
                Some((_, ledger::Outcome::Committed)) => "committed",
                Some((_, ledger::Outcome::Aborted(code))) => code.as_str(),
            };
            env.tally.count(Group::Outcomes, outcome);
        }

        let committed = self.deals.iter().filter(|deal| deal.is_committed());
        crate::witness::batches::audit(env, |at| {
            committed.clone().filter(|it| it.offsets.0 == at).count()
                + self.desks.record.commits_of(at)
                + self.custodians.record.commits_of(at)
        })?;

        let trades: Vec<_> = self.deals.iter().map(|deal| &deal.terms[deal.winner()]).collect();
        let mut record = Record::new(&env.consortium.world, trades.clone());
        let answers = self.answers.iter().filter(|(terms, answer)| {
            terms.is_none_or(|terms| terms == self.deals[answer.trade.index()].winner())
        });
        record.answers = answers.map(|(_, answer)| *answer).collect();
        (record.streams, record.reads, record.closing) = (self.streams, self.reads, closing);
        let findings: Findings = check::check(&record);
        require!(findings.is_clean(), "{findings}");
        env.tally.add(Group::Checked, "answers", record.answers.len() as u64);
        env.tally.add(Group::Checked, "reads", (record.reads.len() + record.closing.len()) as u64);
        search_for_canaries(env, nodes, &trades, |trade| self.deals[trade.index()].is_committed())
    }
}

/// Any process of the party's host, whatever state it is in.
fn pick_node(env: &mut Environment, nodes: &Nodes, party: PartyId) -> ProcessId {
    env.dice.pick(&nodes.twins(env.consortium.host(party)))
}

/// Where calendars move, a settlement date is mostly a day that has not closed, or else the offset at which that opens.
fn some_opening(env: &mut Environment) -> Option<ledger::SettleFrom> {
    if env.scenario.calendar_moves == 0 || env.dice.chance(40) {
        return None;
    }
    let now = env.witness.log.head().offset;
    let mut days = env.witness.days_at(now).in_force;
    days.retain(|it| now < it.closes_at && crate::nodes::EPOCH < it.opens_at);
    let day = (!days.is_empty()).then(|| env.dice.pick(&days))?;
    let on = day.date.parse().ok().filter(|_| env.dice.chance(75));
    Some(ledger::SettleFrom { at: Some(day.opens_at), on })
}

fn is_running(env: &Environment, process: ProcessId) -> bool {
    env.schedule.state(process) == State::Running
}

//! One run: a storm of faults and trades, then calm, in which everything must come to an end.

mod disaster;
mod outage;

use std::collections::BTreeMap;
use std::time::Duration;

use mediator::Mediator;
use rand::RngExt;
use stream::{MemberId, Timestamp};

use crate::clients::Clients;
use crate::consortium::{Consortium, member_of};
use crate::dice::{Dice, millis};
use crate::environment::{Checked, Environment, narrate, require};
use crate::faults;
use crate::network::Network;
use crate::nodes::{Nodes, Process};
use crate::objects::Objects;
use crate::scenario::Scenario;
use crate::schedule::{Event, Life, ProcessId, Schedule, Step};
use crate::tally::{Group, Tally};
use crate::witness::{Ballots, TrueLog, Witness, accounts, agreement, check_quota, offers};

/// After the last fault. It covers the longest expiry of a trade, and the slowest election.
const TIME_TO_END: Duration = millis(30_000);
/// For an instruction that nothing stands in the way of. It covers an attempt that times out.
const TIME_TO_SETTLE: Duration = millis(5_000);
/// Longer than any run keeps its history.
const TIME_TO_GET_LEGS: Duration = millis(3_000);
const LOOK_EVERY: Duration = millis(50);
/// Far more than any run needs, so only a loop in which no time passes gets here.
const MAX_EVENTS: u64 = 5_000_000;

/// A run that passed.
pub struct Run {
    pub digest: u128,
    pub tally: Tally,
}

struct Simulation<'a> {
    env: Environment<'a>,
    nodes: Nodes,
    clients: Clients,
    /// When the last fault ends.
    calm_at: Duration,
}

pub fn simulate(seed: u64) -> Checked<Run> {
    let (scenario, dice) = Scenario::of(seed);
    scenario.scale.during(|| run(scenario, dice))
}

fn run(scenario: Scenario, mut dice: Dice) -> Checked<Run> {
    let consortium = Consortium::draw(&scenario, &mut dice);
    let process_count = scenario.process_count();
    let mut env = Environment {
        scenario: &scenario,
        consortium: &consortium,
        seed_files: consortium.seed_files(),
        dice,
        schedule: Schedule::new(process_count),
        network: Network::new(process_count),
        objects: Objects::default(),
        witness: Witness {
            log: TrueLog::new(scenario.sequencers, consortium.governance.public()),
            ballots: Ballots::new(consortium.keys(MemberId::MEDIATOR).clone()),
            batches: Default::default(),
            promises: Default::default(),
            suspensions: Default::default(),
            harmless_requests: Vec::new(),
            calendars: Default::default(),
            late_copies: 0,
            in_trunks: Vec::new(),
        },
        tally: Tally::default(),
    };
    narrate!(env, "{scenario:?}");
    let nodes = Nodes::found(&mut env)?;
    for process in 0..process_count {
        let delay = env.dice.up_to(millis(30));
        env.schedule.after(delay, Event::Fault(faults::Event::Start(process)));
    }
    let moments = faults::plan(&mut env);
    let clients = Clients::new(&mut env, &moments);

    let mut simulation = Simulation { env, nodes, clients, calm_at: scenario.calm_at };
    if scenario.loses_a_majority {
        simulation.run_through_a_disaster()?;
        let Simulation { mut env, mut nodes, clients, .. } = simulation;
        audit_verdicts(&mut env)?;
        clients.close_after_a_loss(&mut env, &mut nodes)?;
        env.tally.count(Group::Recovery, "disasters after which the clients' record holds");
        count_the_run(&mut env, &nodes);
        return Ok(Run { digest: digest(&mut env, &nodes), tally: env.tally });
    }
    let ended = simulation.run_to_the_end().and_then(|()| match scenario.outage {
        Some(outage) => {
            simulation.run_through_an_outage(outage).and_then(|()| simulation.run_to_the_end())
        }
        None => Ok(()),
    });
    let Simulation { mut env, mut nodes, clients, .. } = simulation;
    narrate!(env, "the run is over");
    ended?;
    audit_verdicts(&mut env)?;
    // As a real node does once it is quiet, so that the disks hold all there is to search.
    nodes.participants.iter().try_for_each(|node| node.flush())?;
    clients.close(&mut env, &mut nodes)?;
    // Reading a stream afresh is the dearest check, so each run makes it of one process.
    let chosen = env.dice.below(nodes.participants.len());
    env.objects.set_time(env.now());
    nodes.participants[chosen].audit(&env)?;
    if scenario.must_heal {
        nodes.participants.iter().try_for_each(|node| node.check_backups(&env))?;
    }
    for member in
        env.consortium.registry.roster.terms.keys().filter(|it| **it != MemberId::MEDIATOR)
    {
        let is_close = check_quota(&env.witness.log, *member, scenario.quota)?;
        env.tally.add(Group::Checked, "members that came close to their quotas", is_close.into());
    }
    count_the_run(&mut env, &nodes);
    Ok(Run { digest: digest(&mut env, &nodes), tally: env.tally })
}

impl Simulation<'_> {
    fn run_to_the_end(&mut self) -> Checked {
        self.run_until(self.calm_at)?;
        narrate!(self.env, "the faults are over");
        self.vouch_if_nobody_else_can()?;
        if self.env.scenario.thieves_hide_legs && self.env.scenario.history.is_some() {
            self.waive_pruned_legs()?;
        }
        self.wait_for(|it| it.node_behind(Timestamp::ZERO))?;
        let readiness = match (self.env.now() - self.calm_at).as_secs() {
            0 => "all ready after the last fault in 0-1 s",
            1..3 => "all ready after the last fault in 1-3 s",
            3..6 => "all ready after the last fault in 3-6 s",
            _ => "all ready after the last fault in 6 s or more",
        };
        self.env.tally.count(Group::Runs, readiness);
        if self.env.scenario.must_heal {
            let head = self.env.witness.log.head().offset;
            self.wait_for(|it| it.unhealed(head))?;
        }
        self.wait_for(|it| it.node_behind(Timestamp::ZERO).or_else(|| it.clients.waiting_for()))?;
        // A node can look ready for a moment on a connection that is already dead.
        loop {
            let trade = self.clients.place_fresh_trade(&mut self.env);
            self.wait_for(|it| it.clients.waiting_for())?;
            if self.clients.is_committed(trade) {
                break;
            }
            self.env.tally.count(Group::Recovery, "fresh trades that had to be placed again");
        }
        if self.env.scenario.plan_count > 0 {
            self.clients.plan_what_must_settle(&mut self.env, None, TIME_TO_SETTLE);
        }
        // The nodes may make another attempt at any time, such as with funds that have since left.
        // A node finds a damaged part only when its turn comes to be read back.
        let lost_backup =
            |it: &mut Self| it.env.scenario.damages_objects().then(|| it.lost_backup())?;
        loop {
            let found_by = self.calm_at + TIME_TO_END.max(self.time_to_find_damage());
            self.wait_for(|it| it.unsettled())?;
            self.wait_until(found_by, lost_backup)?;
            let head = self.env.witness.log.head().offset;
            self.wait_until(found_by, |it| it.node_behind(head))?;
            if self.unsettled().or_else(|| lost_backup(self)).is_none() {
                return Ok(());
            }
        }
    }

    /// Describes something that the nodes could take further, or on which they do not agree.
    fn unsettled(&self) -> Option<String> {
        self.clients
            .unsettled(&self.env, &self.nodes)
            .or_else(|| self.unsettled_offer_or_false_belief())
    }

    /// It goes by what the nodes show, so it holds even if the log has lost some calls.
    fn unsettled_offer_or_false_belief(&self) -> Option<String> {
        let Self { env, nodes, clients, .. } = self;
        let or_breach = |found: Checked<_>| found.unwrap_or_else(|breach| Some(breach.0));
        or_breach(offers::unsettled(env, nodes, &clients.desks.record))
            .or_else(|| or_breach(agreement::of_instructions(env, nodes)))
            .or_else(|| or_breach(accounts::unsettled(env, nodes, &clients.custodians.record)))
            .or_else(|| or_breach(clients.custodians.events.unsettled(env, nodes)))
    }

    /// A node can get its legs only from another that still has them in its history. If it has waited
    /// in vain for longer than that is kept, governance must waive them, as the runbook says.
    fn waive_pruned_legs(&mut self) -> Checked {
        let held =
            |it: &Self| Vec::from_iter(it.nodes.participants.iter().map(|node| node.held_at()));
        let (deadline, mut waived) = (self.calm_at + TIME_TO_END, Vec::new());
        // A request that is still undecided when the faults end may yet hold a node.
        let decided_by = self.calm_at + self.env.scenario.decision_timeout;
        // So may a verdict that the log has just committed, and that a node which looks ready has yet to read.
        let head = self.env.witness.log.head().offset;
        while self.env.now() < deadline
            && (self.env.now() < decided_by || self.node_behind(head).is_some())
        {
            let before = held(self);
            self.run_until(self.env.now() + TIME_TO_GET_LEGS)?;
            for (index, after) in held(self).into_iter().enumerate() {
                let member = member_of(self.nodes.participants[index].node.participant);
                if after.is_some() && after == before[index] && !waived.contains(&member) {
                    self.nodes.governance.waive_legs(&mut self.env, member)?;
                    waived.push(member);
                    self.calm_at = self.env.now();
                    self.env.witness.log.disaster_ended_at = self.calm_at + TIME_TO_END;
                }
            }
        }
        Ok(())
    }

    /// Runs until `obstacle` finds none.
    fn wait_for(&mut self, obstacle: impl Fn(&mut Self) -> Option<String>) -> Checked {
        self.wait_until(self.calm_at + TIME_TO_END, obstacle)
    }

    /// A node reads back two parts with each backup. Custodians make so many that one round can outlast [`TIME_TO_END`].
    fn time_to_find_damage(&self) -> Duration {
        let scenario = self.env.scenario;
        if scenario.custody_count == 0 || !scenario.damages_objects() {
            return Duration::ZERO;
        }
        let mut parts = BTreeMap::<_, u32>::new();
        for (name, _) in self.nodes.backups.objects() {
            if let Some((replica, _)) = name.split_once("/parts/") {
                *parts.entry(replica.to_owned()).or_default() += 1;
            }
        }
        scenario.backup_interval * parts.into_values().max().unwrap_or(0) / 2 + TIME_TO_SETTLE
    }

    fn wait_until(
        &mut self,
        deadline: Duration,
        obstacle: impl Fn(&mut Self) -> Option<String>,
    ) -> Checked {
        while let Some(obstacle) = obstacle(self) {
            require!(
                self.env.now() < deadline,
                "long after the last fault, the run still waits for {obstacle}"
            );
            self.run_until(self.env.now() + LOOK_EVERY)?;
        }
        Ok(())
    }

    /// Describes what keeps the object store from being in order, with the log pruned past `offset`.
    fn unhealed(&mut self, offset: Timestamp) -> Option<String> {
        let mut sequencers = self.nodes.sequencers.iter();
        if let Some(alarm) = sequencers.find_map(|node| node.archive_alarm(&self.env)) {
            return Some(format!("an alarm to clear: {alarm}"));
        }
        let pruned = self.nodes.archive.latest("pruned").unwrap_or_default();
        if pruned < offset {
            return Some(format!("the archive to be pruned from {pruned} to {offset}"));
        }
        self.lost_backup()
    }

    /// Describes a backup that the object store has lost, and that no later one has replaced.
    fn lost_backup(&self) -> Option<String> {
        let mut participants = self.nodes.participants.iter().filter(|_| self.env.objects.has_lost);
        let lost = participants.find_map(|node| node.check_backups(&self.env).err());
        lost.map(|breach| format!("a new backup: {}", breach.0))
    }

    /// Describes a node that is not ready, or has not read as far as `offset`.
    fn node_behind(&mut self, offset: Timestamp) -> Option<String> {
        if self.nodes.retirements.is_under_way() {
            let health = self.nodes.sequencers.iter().map(|it| it.health(&self.env));
            return Some(format!("a retired sequencer to be back: {:?}", Vec::from_iter(health)));
        }
        (0..self.env.schedule.process_count()).find_map(|process| self.lag_of(process, offset))
    }

    fn lag_of(&mut self, process: ProcessId, offset: Timestamp) -> Option<String> {
        let node = self.nodes.get(process);
        match node.health(&self.env) {
            Ok(reached) if reached >= offset => None,
            Ok(reached) => Some(format!("{}, which is stuck at {reached}", node.name())),
            Err(what) => Some(format!("{}, which waits for {what}", node.name())),
        }
    }

    fn run_until(&mut self, time: Duration) -> Checked {
        while self.env.now() <= time
            && let Some(event) = self.env.schedule.next()
        {
            require!(self.env.schedule.scheduled < MAX_EVENTS, "some node is spinning");
            let (env, nodes) = (&mut self.env, &mut self.nodes);
            let step = match event {
                Event::Step(life, step) => Some((life, step)),
                Event::Carry(connection, to) => env.carry(connection, to),
                Event::Datagram { from, replica, to, message } => {
                    env.land_datagram((from, replica), to, message)
                }
                Event::Client(event) => self.clients.handle(env, nodes, event).map(|()| None)?,
                Event::Fault(event) => {
                    for (life, step) in faults::handle(env, nodes, event)? {
                        self.step(life, step)?;
                    }
                    None
                }
            };
            step.map_or(Ok(()), |(life, step)| self.step(life, step))?;
        }
        Ok(())
    }

    fn step(&mut self, life: Life, step: Step) -> Checked {
        let Self { env, nodes, clients, .. } = self;
        match env.schedule.admit(life, step) {
            None => Ok(()),
            Some(Step::Call(call)) => clients.arrive(env, nodes, call),
            Some(step) => {
                nodes.step(env, life.process, step)?;
                clients.wake(env, nodes, life.process)
            }
        }
    }
}

fn audit_verdicts(env: &mut Environment) -> Checked {
    let keys = env.seed_files[&MemberId::MEDIATOR].clone();
    let auditor = Mediator::new(keys, env.consortium.governance.public());
    env.witness.ballots.audit(auditor, &env.witness.log, &mut env.tally)
}

fn count_the_run(env: &mut Environment, nodes: &Nodes) {
    let (scenario, log, tally) = (env.scenario, &env.witness.log, &mut env.tally);
    let is_pruned = nodes.archive.latest("pruned").is_some();
    tally.add(Group::Runs, "with four sequencers", u64::from(scenario.sequencers == 4));
    tally.add(Group::Runs, "with five sequencers", u64::from(scenario.sequencers == 5));
    tally.add(Group::Runs, "with six sequencers", u64::from(scenario.sequencers == 6));
    tally.add(Group::Runs, "with twins", u64::from(scenario.twins.contains(&2)));
    tally.add(Group::Runs, "with a pruned log", u64::from(is_pruned));
    tally.add(Group::Runs, "simulated seconds", env.schedule.now.as_secs());
    tally.add(Group::Runs, "events", env.schedule.scheduled);
    let overtaken = env.witness.suspensions.commits_overtaken.get();
    tally.add(Group::Checked, "commits that a suspension overtook", overtaken);
    tally.add(Group::Checked, "committed entries", log.entry_count() as u64);
    tally.add(Group::Checked, "sequenced submissions", log.submissions.len() as u64);
}

/// Any two runs that differ in an event differ in how they threw the dice from then on.
fn digest(env: &mut Environment, nodes: &Nodes) -> u128 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&env.dice.0.random::<[u8; 32]>()).update(&env.witness.log.head().mac);
    hasher.update(format!("{:?} {:?}", env.now(), env.tally).as_bytes());
    for disk in &env.witness.log.disks {
        disk.0.borrow().contents().for_each(|file| _ = hasher.update(file));
    }
    for (key, value) in nodes.participants.iter().flat_map(|node| node.rows()) {
        hasher.update(&key).update(&value);
    }
    u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))
}

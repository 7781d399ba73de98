//! What goes wrong, and when. Every fault has ended by the scenario's `calm_at`.

use std::time::Duration;

use crate::dice::{micros, millis};
use crate::environment::{Checked, Environment, narrate};
use crate::nodes::{Loss, Nodes};
use crate::schedule::{self, Life, ProcessId, State, Step};
use crate::tally::Group;

/// By now the first leader has usually been elected, and the parties have been funded.
pub const WARM_UP: Duration = millis(900);

macro_rules! faults {
    ($($variant:ident $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Fault {
            $(#[doc = $name] $variant,)*
        }

        impl Fault {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }
        }
    };
}

faults! {
    Kill "process killed",
    PowerLoss "power loss",
    Blackout "power loss everywhere",
    Pause "pause",
    Partition "partition",
    OneWayPartition "one-way partition",
    Jam "messages between replicas held back",
BrokenConnections "connections broken",
    BadWeather "spell of loss, delay and repeats",
    ClockJump "clock jump",
    WipedDisk "disk wiped",
    OldDisk "old disk",
    RottenDisk "bit flipped on disk",
    FullDisk "disk full",
    SlowDisk "disk slow",
    ObjectStoreAway "object store away",
}

pub enum Event {
    /// With how long it lasts.
    Strike(Fault, Duration),
    /// Cuts a process off from all others until the calm.
    Strand(ProcessId),
    Start(ProcessId),
    Resume(Life),
}

/// Schedules a run's faults, and returns the moments at which they begin and end.
///
/// Half come hard on the heels of another's beginning or end, since the deep bugs need a second
/// fault while the ledger is still dealing with the first.
pub fn plan(env: &mut Environment) -> Vec<Duration> {
    let scenario = env.scenario;
    let first = if env.dice.chance(10) { Duration::ZERO } else { WARM_UP };
    let mut moments = Vec::new();
    for _ in 0..scenario.fault_count {
        let begins = match moments.len() {
            known if known > 0 && env.dice.chance(50) => {
                moments[known - 1 - env.dice.below(2)] + env.dice.span(micros(100), millis(600))
            }
            _ => first + env.dice.up_to(scenario.calm_at - first),
        };
        if let Some(left) = scenario.calm_at.checked_sub(begins) {
            let least = millis(env.dice.pick(&[1, 100]));
            let lasts = env.dice.span(least, scenario.longest_fault).min(left);
            // Now and then one outlasts what the log keeps.
            let lasts =
                if env.dice.chance(scenario.lingering_percent) { left - lasts / 2 } else { lasts };
            let strike = Event::Strike(env.dice.pick(&scenario.faults), lasts);
            env.schedule.at(begins, schedule::Event::Fault(strike));
            moments.extend([begins, begins + lasts]);
        }
    }
    if scenario.strands_a_mediator {
        env.schedule.at(WARM_UP, schedule::Event::Fault(Event::Strand(scenario.sequencers)));
    }
    moments
}

/// Returns the steps that a process has waited to take.
pub fn handle(
    env: &mut Environment,
    nodes: &mut Nodes,
    event: Event,
) -> Checked<Vec<(Life, Step)>> {
    match event {
        Event::Strike(fault, lasts) => strike(env, nodes, fault, lasts),
        Event::Strand(process) => {
            for other in 0..env.schedule.process_count() {
                env.network.cut(process, other, env.scenario.calm_at);
                env.network.cut(other, process, env.scenario.calm_at);
            }
        }
        Event::Start(process) => {
            if !nodes.start(env, process)? {
                env.schedule.after(millis(20), schedule::Event::Fault(Event::Start(process)));
            }
        }
        Event::Resume(life) if env.schedule.is_alive(life) => {
            narrate!(env, "{} wakes", nodes.get(life.process).name());
            return Ok(env
                .schedule
                .resume(life.process)
                .into_iter()
                .map(|it| (life, it))
                .collect());
        }
        Event::Resume(_) => {}
    }
    Ok(Vec::new())
}

fn strike(env: &mut Environment, nodes: &mut Nodes, fault: Fault, lasts: Duration) {
    let until = env.now() + lasts;
    let sequencer = pick_sequencer(env, nodes);
    let mut victim = match env.dice.chance(env.scenario.sequencer_percent) {
        true => sequencer,
        false => {
            nodes.sequencers.len()
                + env.dice.below(nodes.mediators.len() + nodes.participants.len())
        }
    };
    narrate!(env, "fault: {}, for {lasts:?}", fault.name());
    env.tally.count(Group::Faults, fault.name());
    match fault {
        Fault::Kill => crash(env, nodes, victim, Loss::Nothing, lasts),
        Fault::PowerLoss => crash(env, nodes, victim, Loss::Unsynced, lasts),
        Fault::Blackout => {
            for process in 0..env.schedule.process_count() {
                let lasts = lasts / 2 + env.dice.up_to(lasts / 2);
                crash(env, nodes, process, Loss::Unsynced, lasts);
            }
        }
        Fault::WipedDisk | Fault::OldDisk | Fault::RottenDisk => {
            // One sequencer's disk at a time: until it is repaired, it is the one that suffers.
            if victim == sequencer {
                victim = *env.witness.log.damaged.get_or_insert(sequencer);
            }
            let loss = match fault {
                Fault::WipedDisk => Loss::Everything,
                Fault::OldDisk => Loss::Recent,
                _ => Loss::OneBit,
            };
            crash(env, nodes, victim, loss, lasts);
        }
        Fault::Pause if env.schedule.state(victim) == State::Running => {
            narrate!(env, "{} is paused", nodes.get(victim).name());
            env.schedule.pause(victim);
            let resume = Event::Resume(env.schedule.life(victim));
            env.schedule.at(until, schedule::Event::Fault(resume));
        }
        Fault::Pause => {}
        Fault::Partition | Fault::OneWayPartition => partition(env, victim, fault, until),
        Fault::Jam => {
            for other in 0..nodes.sequencers.len() {
                match env.dice.below(4) {
                    0 => env.network.jam(sequencer, other, until),
                    1 => env.network.jam(other, sequencer, until),
                    _ => {}
                }
            }
        }
        Fault::BrokenConnections => env.break_connections(victim),
        Fault::BadWeather => env.network.bad_weather_until = until,
        Fault::ClockJump => {
            let error = env.dice.span(millis(10), millis(3_600_000));
            nodes.sequencers[sequencer].set_clock(env, error);
        }
        Fault::FullDisk => nodes.sequencers[sequencer].disk_full_until = until,
        Fault::SlowDisk => nodes.sequencers[sequencer].disk_slow_until = until,
        Fault::ObjectStoreAway => env.objects.away_until = until,
    }
    if env.scenario.faults.contains(&Fault::OldDisk) {
        let copied = env.dice.below(nodes.sequencers.len());
        nodes.sequencers[copied].copy_disk();
    }
}

/// The leader, as often as not.
fn pick_sequencer(env: &mut Environment, nodes: &Nodes) -> ProcessId {
    let leader = nodes.sequencers.iter().position(|sequencer| sequencer.is_leader());
    leader.filter(|_| env.dice.chance(35)).unwrap_or_else(|| env.dice.below(nodes.sequencers.len()))
}

fn crash(env: &mut Environment, nodes: &mut Nodes, victim: ProcessId, loss: Loss, lasts: Duration) {
    nodes.crash(env, victim, loss);
    env.schedule.after(lasts, schedule::Event::Fault(Event::Start(victim)));
}

/// The victim, alone or in company, loses touch with all the rest or with some of them.
fn partition(env: &mut Environment, victim: ProcessId, fault: Fault, until: Duration) {
    let (company_percent, cut_percent) = env.dice.pick(&[(0, 100), (0, 50), (35, 100)]);
    let (inside, mut outside): (Vec<_>, Vec<_>) = (0..env.schedule.process_count())
        .partition(|process| *process == victim || env.dice.chance(company_percent));
    outside.retain(|_| env.dice.chance(cut_percent));
    let is_outbound = env.dice.chance(50);
    let (senders, receivers) = if is_outbound { (inside, outside) } else { (outside, inside) };
    narrate!(env, "processes {senders:?} cannot reach {receivers:?}");
    for &from in &senders {
        for &to in &receivers {
            env.network.cut(from, to, until);
            if fault == Fault::Partition {
                env.network.cut(to, from, until);
            }
        }
    }
}

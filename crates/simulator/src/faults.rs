//! What goes wrong, and when. Every fault has ended by the scenario's `calm_at`, but for a node that
//! limps. That may last for ever, and the run must come to its end all the same.

mod machines;

use std::time::Duration;

pub use self::machines::{Retirements, retire};
use crate::dice::{micros, millis};
use crate::environment::{Checked, Environment, narrate};
use crate::nodes::{Loss, Nodes};
use crate::objects::Damaged;
use crate::schedule::{self, Life, ProcessId, State, Step};
use crate::tally::Group;

/// By now the first leader has usually been elected, and the parties have been funded.
pub const WARM_UP: Duration = millis(900);

const STUTTER_PERIOD: Duration = millis(100);
/// How many limps never end. Only one in a run may be such.
const LASTING_LIMP_PERCENT: u32 = 40;

macro_rules! faults {
    ($($variant:ident $name:literal,)* ; $($swap:ident $swap_name:literal,)* ; $($rare:ident $rare_name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Fault {
            $(#[doc = $name] $variant,)*
            $(#[doc = $swap_name] $swap,)*
            $(#[doc = $rare_name] $rare,)*
        }

        impl Fault {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];
            /// Those that put another object store in the place of the ledger's. Only the billion seeds from
            /// [`FIRST_STORAGE_SEED`](crate::FIRST_STORAGE_SEED) on have them.
            pub const SWAPS: &[Self] = &[$(Self::$swap,)*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* $(Self::$swap => $swap_name,)* $(Self::$rare => $rare_name,)* }
            }
        }
    };
}

faults! {
    Kill "process killed",
    Stop "sequencer stopped",
    PowerLoss "power loss",
    Blackout "power loss everywhere",
    Pause "pause",
    Stutter "stutter",
    SlowLink "link slow",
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
    ;
    ShareUnmounted "object store not mounted",
    ForeignStore "another ledger's object store",
    StoreLost "object store lost",
    StoreRolledBack "object store back from an older copy",
    ;
    // Each of the rest is in one kind of seed.
    Move "sequencer moved while its old machine is there",
    Retirement "sequencer retired",
    NarrowLink "large packets lost",
    StoreAwayFromOne "object store away from one node",
    StoreFull "object store full",
    ObjectAltered "objects altered",
    ObjectCutShort "objects cut short",
    ObjectUnreadable "objects unreadable",
    ParticipantDiskFull "participant's disk full",
    LongOutage "long outage everywhere",
    LoneLeader "leader that syncs alone, and then loses its disk",
}

pub enum Event {
    /// With how long it lasts.
    Strike(Fault, Duration),
    /// Cuts a process off from all others until the calm.
    Strand(ProcessId),
    /// Cuts the power of every replica of the last participant until the calm.
    Straggle,
    Start(ProcessId),
    /// A sequencer loses its disk and is down for this long, unless another's has yet to be repaired.
    Wipe(ProcessId, Duration),
    Resume(Life),
    /// Freezes a process for this long in each [`STUTTER_PERIOD`], until the time given.
    Stutter(ProcessId, Duration, Duration),
    /// The end of a planned stop, with how long the process then stays down.
    Exit(Life, Duration),
    /// An operator accepts the object store as it is.
    LabelStore,
    PutBack(Vec<Damaged>),
    /// Half of the processes reach only the old machine of this replica, until the time given.
    Split(ProcessId, Duration),
    /// An operator switches off the machine that a replica was moved from, if that was this move.
    Scrap(u64),
    /// An operator goes on with retiring a replica, or with reinstating it.
    Retire,
}

/// Schedules a run's faults, and returns the moments at which they begin and end.
///
/// Half come hard on the heels of another's beginning or end, since the deep bugs need a second
/// fault while the ledger is still dealing with the first.
pub fn plan(env: &mut Environment) -> Vec<Duration> {
    let scenario = env.scenario;
    let first = if env.dice.chance(10) { Duration::ZERO } else { WARM_UP };
    let mut moments = Vec::new();
    if !scenario.long_outage.is_zero() {
        let begins = WARM_UP + env.dice.up_to(millis(1_500));
        env.schedule.at(
            begins,
            schedule::Event::Fault(Event::Strike(Fault::LongOutage, scenario.long_outage)),
        );
        moments.extend([begins, begins + scenario.long_outage]);
        // One replica must then catch up on old entries, and their sender may stall before it adds any.
        let behind = Event::Strike(Fault::Partition, millis(400));
        env.schedule.at(begins - millis(200), schedule::Event::Fault(behind));
        let (stalls_at, stall) = (
            moments[1] + millis(500) + env.dice.up_to(millis(700)),
            Event::Strike(Fault::Pause, millis(1_500)),
        );
        env.schedule.at(stalls_at, schedule::Event::Fault(stall));
    }
    for _ in 0..scenario.fault_count {
        let begins = match moments.len() {
            known if known > 0 && env.dice.chance(50) => {
                moments[known - 1 - env.dice.below(2)] + env.dice.span(micros(100), millis(600))
            }
            _ if !scenario.long_outage.is_zero() => moments[1] + env.dice.up_to(millis(1_500)),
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
    if scenario.has_straggler {
        let (stops_at, outage) = (WARM_UP + env.dice.up_to(millis(2_000)), millis(300));
        env.schedule.at(stops_at, schedule::Event::Fault(Event::Straggle));
        let loss = Event::Strike(Fault::StoreLost, outage);
        env.schedule.at(scenario.calm_at - outage, schedule::Event::Fault(loss));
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
        Event::Straggle => {
            let end = nodes.sequencers.len() + nodes.mediators.len() + nodes.participants.len();
            let twins = env.scenario.twins.last().copied().map_or(0, usize::from);
            let lasts = env.scenario.calm_at - env.now();
            (end - twins..end).for_each(|it| crash(env, nodes, it, Loss::Unsynced, lasts));
        }
        Event::Start(process) => {
            if !nodes.start(env, process)? {
                env.schedule.after(millis(20), schedule::Event::Fault(Event::Start(process)));
            }
        }
        Event::Wipe(replica, lasts) => {
            if *env.witness.log.damaged.get_or_insert(replica) == replica {
                crash(env, nodes, replica, Loss::Everything, lasts);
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
        Event::Stutter(process, frozen_for, until) if env.now() < until => {
            pause(env, process, env.now() + frozen_for);
            env.schedule.after(STUTTER_PERIOD, schedule::Event::Fault(event));
        }
        Event::Exit(life, lasts) if env.schedule.is_alive(life) => {
            crash(env, nodes, life.process, Loss::Nothing, lasts);
        }
        Event::Resume(_) | Event::Stutter(..) | Event::Exit(..) => {}
        Event::LabelStore => {
            narrate!(env, "the object store is labelled afresh");
            env.objects.label_afresh();
        }
        Event::PutBack(objects) => objects.into_iter().for_each(Damaged::put_back),
        Event::Split(replica, until) => machines::split(env, replica, until),
        Event::Scrap(number) => machines::scrap(env, nodes, number),
        Event::Retire => machines::go_on_retiring(env, nodes)?,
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
        Fault::Stop => {
            // The process may be ended at any moment of its hand-over.
            let (life, grace) =
                (env.schedule.life(sequencer), env.dice.up_to(lasts.min(millis(100))));
            env.schedule.step_after(Duration::ZERO, sequencer, Step::Stop);
            env.schedule.after(grace, schedule::Event::Fault(Event::Exit(life, lasts - grace)));
        }
        Fault::Pause => {
            narrate!(env, "{} is paused", nodes.get(victim).name());
            pause(env, victim, until);
        }
        Fault::Stutter => {
            let (frozen_for, until) =
                (env.dice.span(millis(10), millis(70)), end_of_limp(env, until));
            narrate!(env, "{} stutters by {frozen_for:?}", nodes.get(victim).name());
            env.schedule.after(
                Duration::ZERO,
                schedule::Event::Fault(Event::Stutter(victim, frozen_for, until)),
            );
        }
        Fault::SlowLink => {
            let (delay, until) = (env.dice.span(millis(5), millis(60)), end_of_limp(env, until));
            narrate!(env, "{} sends {delay:?} late", nodes.get(victim).name());
            env.network.slow_down(victim, delay, until);
        }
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
        Fault::BrokenConnections => {
            env.break_connections(victim);
            env.tell_peers_of_hang_up(victim);
        }
        Fault::BadWeather => env.network.bad_weather_until = until,
        Fault::ClockJump => {
            let error = env.dice.span(millis(10), millis(3_600_000));
            nodes.sequencers[sequencer].set_clock(env, error);
        }
        Fault::FullDisk => nodes.sequencers[sequencer].disk_full_until = until,
        Fault::SlowDisk => nodes.sequencers[sequencer].disk_slow_until = until,
        Fault::ObjectStoreAway => env.objects.away_until = until,
        Fault::ShareUnmounted => env.objects.replace(until, None),
        Fault::ForeignStore => env.objects.replace(until, Some("another")),
        Fault::StoreLost | Fault::StoreRolledBack => {
            let (now, head) = (env.now(), env.witness.log.head().offset);
            env.objects.lose(now, fault == Fault::StoreRolledBack, head);
            env.schedule.at(until, schedule::Event::Fault(Event::LabelStore));
        }
        Fault::Move => machines::move_replica(env, nodes, sequencer, lasts),
        Fault::Retirement => machines::retire(env, nodes, sequencer, until),
        Fault::NarrowLink => {
            let (outbound, inbound) = env.dice.pick(&[(100, 0), (100, 100), (0, 100), (50, 50)]);
            narrate!(env, "the link of {} drops large packets", nodes.get(victim).name());
            for other in 0..env.schedule.process_count() {
                env.dice.chance(outbound).then(|| env.network.narrow(victim, other, until));
                env.dice.chance(inbound).then(|| env.network.narrow(other, victim, until));
            }
        }
        Fault::StoreAwayFromOne => _ = env.objects.away_from.insert(victim, until),
        Fault::StoreFull => env.objects.fill(&mut env.dice, until),
        Fault::ObjectUnreadable => env.objects.fail_reads(&mut env.dice, until),
        Fault::ObjectAltered | Fault::ObjectCutShort => {
            let (cuts_short, head) =
                (fault == Fault::ObjectCutShort, env.witness.log.head().offset);
            let mut damaged = env.objects.damage(&mut env.dice, cuts_short, head);
            narrate!(
                env,
                "damaged: {:?}",
                Vec::from_iter(damaged.iter().map(|it| it.path.as_ref()))
            );
            // Only an operator can label a store, or give a member back the last copy of its data.
            let loses_disks = env.scenario.faults.contains(&Fault::WipedDisk);
            damaged.retain(|it| loses_disks || it.path.as_ref() == "label");
            env.schedule.at(until, schedule::Event::Fault(Event::PutBack(damaged)));
        }
        Fault::ParticipantDiskFull => {
            let chosen = env.dice.below(nodes.participants.len());
            nodes.participants[chosen].disk_full_until = until;
        }
        Fault::LoneLeader => {
            let leader = nodes.sequencers.iter().position(|it| it.is_leader()).unwrap_or(sequencer);
            for follower in (0..nodes.sequencers.len()).filter(|it| *it != leader) {
                match env.dice.below(4) {
                    0 => nodes.sequencers[follower].disk_full_until = until,
                    1 => nodes.sequencers[follower].disk_slow_until = until,
                    2 => env.network.narrow(leader, follower, until),
                    _ => crash(env, nodes, follower, Loss::Nothing, lasts),
                }
            }
            let down_for = env.dice.up_to(lasts / 2);
            let wipe = schedule::Event::Fault(Event::Wipe(leader, down_for));
            env.schedule.at(until - down_for, wipe);
        }
        Fault::LongOutage => {
            let (frozen_percent, suspended_percent) =
                (env.dice.pick(&[0, 30, 70, 100]), env.dice.pick(&[0, 50, 100]));
            for process in 0..env.schedule.process_count() {
                let lasts = lasts + env.dice.up_to(millis(300));
                match env.dice.chance(frozen_percent) {
                    true => pause(env, process, env.now() + lasts),
                    false => crash(env, nodes, process, Loss::Unsynced, lasts),
                }
                if env.dice.chance(suspended_percent) {
                    env.schedule.suspend(process);
                }
            }
        }
    }
    if env.scenario.faults.contains(&Fault::StoreRolledBack) && env.dice.chance(50) {
        env.objects.copy(env.schedule.now);
    }
    if env.scenario.faults.contains(&Fault::OldDisk) {
        let copied = env.dice.below(nodes.sequencers.len());
        nodes.sequencers[copied].copy_disk();
    }
}

/// May cut a leader off from its followers, before the entry that it has just previewed is on its way.
pub fn on_preview(env: &mut Environment, leader: ProcessId) {
    let percent = env.scenario.stranded_preview_percent;
    if percent > 0 && env.now() >= WARM_UP && !env.is_calm() && env.dice.chance(percent) {
        narrate!(env, "sequencer-{leader} is cut off from its followers as it previews votes");
        let until = env.scenario.calm_at.min(env.now() + env.dice.span(millis(100), millis(600)));
        let followers = (0..env.scenario.sequencers).filter(|it| *it != leader);
        followers.for_each(|follower| env.network.cut(leader, follower, until));
    }
}

pub fn pause(env: &mut Environment, process: ProcessId, until: Duration) {
    if env.schedule.state(process) == State::Running {
        env.schedule.pause(process);
        env.schedule.at(until, schedule::Event::Fault(Event::Resume(env.schedule.life(process))));
    }
}

fn end_of_limp(env: &mut Environment, until: Duration) -> Duration {
    let name = "with a node that limps for ever";
    if env.tally.get(Group::Runs, name) > 0 || !env.dice.chance(LASTING_LIMP_PERCENT) {
        return until;
    }
    env.tally.count(Group::Runs, name);
    Duration::MAX
}

/// The leader, as often as not.
pub fn pick_sequencer(env: &mut Environment, nodes: &Nodes) -> ProcessId {
    let leader = nodes.sequencers.iter().position(|sequencer| sequencer.is_leader());
    leader.filter(|_| env.dice.chance(35)).unwrap_or_else(|| env.dice.below(nodes.sequencers.len()))
}

pub fn crash(
    env: &mut Environment,
    nodes: &mut Nodes,
    victim: ProcessId,
    loss: Loss,
    lasts: Duration,
) {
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

//! Moving a replica while its old machine is still there, and retiring one that may still run.

use std::time::Duration;

use stream::Order;
use stream::wire::{Reply, Request};

use super::{Event, Fault, pause};
use crate::dice::millis;
use crate::environment::{Checked, Environment, narrate};
use crate::nodes::{Loss, Nodes, Process};
use crate::schedule::{self, ProcessId, State};
use crate::tally::Group;

const ASK_EVERY: Duration = millis(25);
/// A process that has lost its seat looks ready for a second, and ends after another.
const TIME_TO_LOSE_A_SEAT: Duration = millis(2_500);

/// The old machine is frozen or cut off for a while, or just runs on. Some processes go on reaching it in
/// place of the new one. Whichever of the two loses the seat has an old disk, so that replica's counts as damaged.
pub fn move_replica(env: &mut Environment, nodes: &mut Nodes, chosen: ProcessId, lasts: Duration) {
    let (old, until, calm_at) =
        (env.scenario.old_machine(), env.now() + lasts, env.scenario.calm_at);
    let replica = *env.witness.log.damaged.get_or_insert(chosen);
    let takes_a_copy = env.dice.chance(50);
    narrate!(env, "sequencer-{replica} is moved, with a copy of its disk: {takes_a_copy}");
    nodes.crash(env, old, Loss::Unsynced);
    nodes.old_machine = Some(nodes.sequencers[replica].move_away(env, takes_a_copy));
    let delay = env.dice.up_to(lasts / 2);
    env.schedule.after(delay, schedule::Event::Fault(Event::Start(replica)));

    let splits = env.dice.chance(50);
    let until =
        if splits { calm_at.min(until + env.dice.span(millis(300), millis(1_500))) } else { until };
    match env.dice.below(if splits { 2 } else { 3 }) {
        0 => pause(env, old, until),
        1 => (0..old).for_each(|other| {
            env.network.cut(old, other, until);
            env.network.cut(other, old, until);
        }),
        _ => {}
    }
    let scrapped_at = calm_at.min(until + env.dice.span(millis(300), millis(6_000)));
    if splits {
        let begins = until.saturating_sub(env.dice.up_to(millis(200)));
        env.schedule.at(begins, schedule::Event::Fault(Event::Split(replica, scrapped_at)));
    }
    for process in 0..old {
        let is_misled = !splits && env.dice.chance(50);
        let misled_until = until + env.dice.up_to(scrapped_at - until);
        env.network.misroute(
            process,
            replica,
            if is_misled { misled_until } else { env.now() + delay },
        );
    }
    env.witness.log.seat_contested_until = scrapped_at + TIME_TO_LOSE_A_SEAT;
    let number = env.tally.get(Group::Faults, Fault::Move.name());
    env.schedule.at(scrapped_at, schedule::Event::Fault(Event::Scrap(number)));
}

/// Divides the processes into two camps, each of which has a majority with one of the replica's machines. Of an
/// even count only the old machine's camp has.
pub fn split(env: &mut Environment, replica: ProcessId, until: Duration) {
    let (count, old) = (env.scenario.sequencers, env.scenario.old_machine());
    let mut peers = Vec::from_iter((0..count).filter(|it| *it != replica));
    let mut camp =
        Vec::from_iter((0..count / 2).map(|_| peers.remove(env.dice.below(peers.len()))));
    camp.extend((count..old).filter(|_| env.dice.chance(50)));
    narrate!(env, "processes {camp:?} reach only each other and the old machine");
    env.tally.count(Group::Faults, "splits with a machine of one replica on each side");
    camp.iter().for_each(|process| env.network.misroute(*process, replica, until));
    camp.push(old);
    for outsider in (0..old).filter(|it| !camp.contains(it)) {
        for &insider in &camp {
            env.network.cut(insider, outsider, until);
            env.network.cut(outsider, insider, until);
        }
    }
}

pub fn scrap(env: &mut Environment, nodes: &mut Nodes, number: u64) {
    if number == env.tally.get(Group::Faults, Fault::Move.name()) {
        nodes.crash(env, env.scenario.old_machine(), Loss::Unsynced);
        nodes.old_machine.iter_mut().for_each(|machine| machine.scrap());
    }
}

/// What the operator knows of its orders to retire and reinstate replicas.
#[derive(Default)]
pub struct Retirements {
    /// How many have taken effect.
    serial: u64,
    under_way: Option<Retirement>,
}

struct Retirement {
    replica: ProcessId,
    reinstate_at: Duration,
    stage: Stage,
    /// How often all the others have confirmed the order.
    rounds: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Retiring,
    Retired,
    Reinstating,
    Rejoining,
}

impl Retirements {
    pub fn is_under_way(&self) -> bool {
        self.under_way.is_some()
    }

    pub fn has_retired_one(&self) -> bool {
        self.under_way.as_ref().is_some_and(|it| it.stage == Stage::Retired)
    }
}

/// None of three can be retired, and only one of more.
pub fn retire(
    env: &mut Environment,
    nodes: &mut Nodes,
    replica: ProcessId,
    reinstate_at: Duration,
) {
    if nodes.sequencers.len() > 3 && !nodes.retirements.is_under_way() {
        narrate!(env, "sequencer-{replica} is to be retired");
        nodes.retirements.under_way =
            Some(Retirement { replica, reinstate_at, stage: Stage::Retiring, rounds: 0 });
        env.schedule.after(Duration::ZERO, schedule::Event::Fault(Event::Retire));
    }
}

/// As `retire-sequencer` and `reinstate-sequencer` do, it asks until all the others have confirmed twice.
pub fn go_on_retiring(env: &mut Environment, nodes: &mut Nodes) -> Checked {
    let Nodes { sequencers, retirements: Retirements { serial, under_way }, .. } = nodes;
    let Some(it) = under_way else { return Ok(()) };
    match it.stage {
        Stage::Retiring | Stage::Reinstating => {
            let (replica, is_retired) = (it.replica as u8, it.stage == Stage::Retiring);
            let mut confirmations = 0;
            for other in (0..sequencers.len()).filter(|other| *other != it.replica) {
                if env.schedule.state(other) == State::Running {
                    let mut give = |voidings| {
                        let serial = Order::serial(*serial, voidings);
                        let approval = env.consortium.approve(Order::RetireSequencer {
                            replica,
                            is_retired,
                            serial,
                        });
                        sequencers[other].order(
                            env,
                            Some(approval),
                            Request::Retire { replica, is_retired },
                        )
                    };
                    let mut reply = give(0)?;
                    if let Some(Reply::NotApproved { serial, .. }) = reply
                        && let (_, voidings @ 1..) = Order::split_serial(serial)
                    {
                        reply = give(voidings)?;
                    }
                    confirmations +=
                        usize::from(reply == Some(Reply::Retired(is_retired.then_some(replica))));
                }
            }
            it.rounds += usize::from(confirmations == sequencers.len() - 1);
            if it.rounds == 2 {
                narrate!(env, "sequencer-{replica} is retired: {is_retired}");
                env.tally.count(Group::Recovery, "orders to retire or reinstate that took effect");
                (it.rounds, *serial) = (0, *serial + 1);
                it.stage = if is_retired { Stage::Retired } else { Stage::Rejoining };
            }
        }
        Stage::Retired if env.now() >= it.reinstate_at => it.stage = Stage::Reinstating,
        Stage::Rejoining if sequencers[it.replica].health(env).is_ok() => {
            *under_way = None;
            return Ok(());
        }
        Stage::Retired | Stage::Rejoining => {}
    }
    // At uneven times, or a replica that stutters would always be frozen.
    let pause = env.jitter(ASK_EVERY);
    env.schedule.after(pause, schedule::Event::Fault(Event::Retire));
    Ok(())
}

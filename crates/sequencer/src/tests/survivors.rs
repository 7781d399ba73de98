//! Ordinary faults, amid which a minority of the replicas dies for good. No disk is harmed, the object store
//! stays, and one participant is away throughout. The rest must go on, unless the restart rule holds them.
//! If one of them has been paused and has had no leader since, they must go on once that participant is back.

use std::time::Duration;

use rand::RngExt;
use stream::{Class, Policy, Timestamp};

use super::old_disks::admit;
use super::world::World;
use super::{SMALL, replica_count, submission, sweep};
use crate::Retention;
use crate::config::MAX_REPLICAS;

/// `SURVIVALS=3000` makes it a sweep, which begins at `FIRST_SURVIVAL`.
#[test]
fn a_majority_goes_on_whenever_the_others_die() {
    sweep("SURVIVAL", 30, survive);
}

/// By replica: for how long it has been frozen, and when a pause of a second or more last ended.
#[derive(Default)]
struct Pauses([(u64, Timestamp); MAX_REPLICAS]);

impl Pauses {
    fn run_ms(&mut self, world: &mut World, span_ms: u64) {
        world.run_ms(span_ms);
        for (machine, (frozen_ms, ended_at)) in world.machines.iter().zip(&mut self.0) {
            *frozen_ms = if machine.is_frozen { *frozen_ms + span_ms } else { 0 };
            if *frozen_ms + 1 >= 1000 {
                *ended_at = world.true_time();
            }
        }
    }

    /// Whether some survivor's log ends too soon after a pause for a leader to have confirmed it.
    fn is_any_unconfirmed(&self, world: &World) -> bool {
        self.0.iter().enumerate().take(world.machines.len()).any(|(replica, (_, ended_at))| {
            let confirmed_at = ended_at.plus(Duration::from_millis(500));
            *ended_at > Timestamp::ZERO
                && world.replica(replica).is_some_and(|it| it.position().offset < confirmed_at)
        })
    }
}

fn survive(seed: u64) {
    let count = replica_count(&[3, 3, 5], seed);
    let mut world = World::new(count, [SMALL, Retention::default()][seed as usize / 3 % 2], seed);
    world.max_delay_ms = [1, 10, 40][world.rng.random_range(0..3)];
    let member = world.join_from_the_beginning(2, 0);
    admit(&mut world, member, Policy::default());
    let steps = world.rng.random_range(50..250);
    let deaths =
        Vec::from_iter((0..(count - 1) / 2).map(|_| steps - world.rng.random_range(1..40)));
    let (mut dead, mut pauses) = (Vec::new(), Pauses::default());
    for step in 0..steps {
        let span_ms = world.rng.random_range(1..200);
        pauses.run_ms(&mut world, span_ms);
        let text = format!("{step} {}", "x".repeat(world.rng.random_range(0..900)));
        let _ = world.members[member].outbox.send(submission(Class::NewWork, text, &[2]));
        let any = world.rng.random_range(0..count);
        let leader = (0..count).find(|it| world.health(*it).leader).unwrap_or(any);
        let victim = if world.rng.random() { any } else { leader };
        if deaths.contains(&step) {
            world.lose_power(victim);
            dead.push(victim);
        }
        match world.rng.random_range(0..70) {
            0 | 1 => world.machines[victim].is_cut_off = true,
            2 | 3 => world.machines[victim].is_frozen = true,
            4 | 5 if dead.is_empty() => world.restart(victim, |_, _| {}),
            6 if dead.is_empty() => (0..count).for_each(|it| world.restart(it, |_, _| {})),
            7 => world.machines[victim].sync_ms = world.rng.random_range(0..200),
            8 => world.close_connections_of(victim),
            9..=30 => {
                (world.machines[any].is_cut_off, world.machines[any].is_frozen) = (false, false);
            }
            _ => {}
        }
    }
    for machine in &mut world.machines {
        (machine.is_cut_off, machine.is_frozen, machine.sync_ms) = (false, false, 0);
    }
    world.run_ms(20_000);
    let names_a_pause =
        |it| world.health(it).waiting_for.is_some_and(|why| why.contains("or it was paused"));
    if (0..count).any(names_a_pause) {
        assert!(pauses.is_any_unconfirmed(&world), "no survivor has been paused");
        let other = world.join_from_the_beginning(3, 0);
        world.members[other].position = world.members[member].position;
        world.run_ms(10_000);
    }
    let offset = world.members[member].position.offset;
    world.run_ms(1000);
    let reasons = Vec::from_iter((0..count).map(|replica| world.health(replica).waiting_for));
    let is_held = |reason: &String| reason.contains("to answer, as all must");
    let lacks_floor = |reason: &String| reason.contains("a leader to supply");
    let has_leader = |reason: &String| reason.contains("the leader to check");
    let any = |test: &dyn Fn(&String) -> bool| reasons.iter().flatten().any(test);
    let is_excused = any(&is_held) || (any(&lacks_floor) && !any(&has_leader));
    assert!(world.members[member].position.offset > offset || is_excused, "halted: {reasons:?}");
}

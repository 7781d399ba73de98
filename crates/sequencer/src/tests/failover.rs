//! A leader that falls silent is replaced quickly, and one that is merely irregular or far off is not.

use std::time::Duration;

use rand::RngExt;

use super::limping::{round_trip, running};
use super::world::World;

/// How often the lead moves while `each_ms` does what it likes to the machines.
fn moves(world: &mut World, span_ms: u64, mut each_ms: impl FnMut(&mut World, u64)) -> usize {
    let mut leaders = Vec::new();
    for now_ms in 0..span_ms {
        each_ms(world, now_ms);
        world.run_ms(1);
        let mut leading = (0..world.machines.len()).filter(|it| world.health(*it).leader);
        if let (Some(leader), None) = (leading.next(), leading.next()) {
            leaders.push(leader);
        }
    }
    leaders.dedup();
    leaders.len() - 1
}

#[test]
fn a_member_commits_again_within_a_quarter_of_a_second_of_the_leader_freezing() {
    for count in [3, 5] {
        let mut world = running(count);
        world.machines.iter_mut().for_each(|machine| machine.sync_ms = 3);
        let mut waits = Vec::new();
        for phase_ms in (0..100).step_by(7) {
            world.run_ms(5000 + phase_ms);
            let old = world.leader();
            // One that reads from the leader has to lose patience with it first.
            if world.source_of(0) == Some(old) {
                world.members[0].subscription.route().close(world.now);
            }
            round_trip(&mut world);
            world.machines[old].is_frozen = true;
            waits.push(round_trip(&mut world));
            world.run_ms(2000);
            world.machines[old].is_frozen = false;
        }
        println!("{count} replicas: {waits:?}");
        assert!(waits.iter().all(|wait| *wait < Duration::from_millis(220)));
    }
}

#[test]
fn machines_that_all_stall_at_random_keep_their_leader() {
    for count in [3, 5] {
        let (mut world, mut wakes_ms) = (running(count), vec![0; count]);
        let mut starve = |world: &mut World, _| {
            let now_ms = world.now.as_millis() as u64;
            for (machine, wakes_ms) in world.machines.iter_mut().zip(&mut wakes_ms) {
                // Each runs for 50 ms on average. One stall in twenty is longer than 120 ms.
                if now_ms > *wakes_ms && world.rng.random_ratio(1, 50) {
                    let stall_ms = -40.0 * world.rng.random::<f64>().ln();
                    *wakes_ms = now_ms + stall_ms.min(220.0) as u64;
                }
                machine.is_frozen = now_ms < *wakes_ms;
            }
        };
        // The first long stall of a leader that has been regular cannot be told from its freezing.
        assert!(moves(&mut world, 3000, &mut starve) <= 1);
        assert_eq!(moves(&mut world, 120_000, &mut starve), 0, "of {count}");
    }
}

#[test]
fn a_long_stall_that_recurs_costs_each_replica_the_lead_once_at_most() {
    let mut world = running(3);
    let moves = moves(&mut world, 120_000, |world, now_ms| {
        for (replica, machine) in (0..).zip(&mut world.machines) {
            machine.is_frozen = (now_ms + replica * 3000) % 10_000 < 220;
        }
    });
    assert!(moves <= 3, "{moves}");
}

#[test]
fn sites_that_are_far_apart_keep_their_leader() {
    for round_trip_ms in [20, 50, 80] {
        let mut world = World::new(3, super::SMALL, 0);
        world.machines.iter_mut().for_each(|machine| machine.late_ms = round_trip_ms / 2);
        (world.max_delay_ms, world.unreliability) = (round_trip_ms / 4, 0.01);
        world.all_ready();
        assert_eq!(moves(&mut world, 120_000, |_, _| {}), 0, "{round_trip_ms} ms apart");
    }
}

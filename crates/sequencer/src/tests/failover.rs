//! A leader that falls silent is replaced quickly, and one that is merely irregular or far off is not.

use std::time::Duration;

use rand::{RngExt, SeedableRng};

use super::limping::{round_trip, running};
use super::world::World;
use crate::{REPLICA_COUNTS, Retention};

/// When the lead moves while `each_ms` does what it likes to the machines.
fn moves(world: &mut World, span_ms: u64, mut each_ms: impl FnMut(&mut World, u64)) -> Vec<u64> {
    let (mut last, mut moves) = (world.leader(), Vec::new());
    for now_ms in 0..span_ms {
        each_ms(world, now_ms);
        world.run_ms(1);
        let mut leading = (0..world.machines.len()).filter(|it| world.health(*it).leader);
        if let (Some(leader), None) = (leading.next(), leading.next())
            && std::mem::replace(&mut last, leader) != leader
        {
            moves.push(now_ms);
        }
    }
    moves
}

#[test]
fn a_member_commits_again_within_a_quarter_of_a_second_of_the_leader_freezing() {
    for count in REPLICA_COUNTS {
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

/// Fails if the lead moves, unless a long stall has struck the first leader while it still passed for regular.
/// Nothing tells that from its freezing. Returns whether it did move.
fn starve(mut world: World, span_ms: u64) -> bool {
    let (first, mut wakes_ms) = (world.leader(), vec![0; world.machines.len()]);
    let mut like_a_freeze = Vec::new();
    let moves = moves(&mut world, span_ms, |world, now_ms| {
        for (replica, wakes_ms) in wakes_ms.iter_mut().enumerate() {
            // Each runs for 50 ms on average. One stall in twenty is longer than 120 ms.
            if now_ms > *wakes_ms && world.rng.random_ratio(1, 50) {
                let stall_ms = -40.0 * world.rng.random::<f64>().ln();
                *wakes_ms = now_ms + stall_ms.min(220.0) as u64;
                if replica == first && now_ms < 3000 && stall_ms > 100.0 {
                    like_a_freeze.push(now_ms + 100..*wakes_ms + 500);
                }
            }
            world.machines[replica].is_frozen = now_ms < *wakes_ms;
        }
    });
    let is_excused = |at_ms| like_a_freeze.iter().any(|span| span.contains(at_ms));
    assert!(moves.len() <= 1 && moves.iter().all(is_excused), "{moves:?}, {like_a_freeze:?}");
    !moves.is_empty()
}

#[test]
fn machines_that_all_stall_at_random_keep_their_leader() {
    for count in REPLICA_COUNTS {
        starve(running(count), 123_000);
        let onsets = (0..30).filter(|seed| {
            let mut world = running(count);
            world.rng = SeedableRng::seed_from_u64(*seed);
            starve(world, 3000)
        });
        assert!(onsets.count() <= 7, "of {count}");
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
    assert!(moves.len() <= 3, "{moves:?}");
}

#[test]
fn sites_that_are_far_apart_keep_their_leader() {
    for round_trip_ms in [20, 50, 80] {
        let mut world = World::new(3, super::SMALL, 0);
        world.machines.iter_mut().for_each(|machine| machine.late_ms = round_trip_ms / 2);
        (world.max_delay_ms, world.unreliability) = (round_trip_ms / 4, 0.01);
        world.all_ready();
        assert_eq!(moves(&mut world, 120_000, |_, _| {}), [0; 0], "{round_trip_ms} ms apart");
    }
}

#[test]
fn old_entries_that_bring_a_follower_up_to_date_do_not_set_its_time_back() {
    let (mut world, member) = super::lost_disks::running(3, Retention::default());
    world.lose_power(0);
    for _ in 0..20 {
        world.send(member, super::submission(stream::Class::NewWork, vec![0; 200 << 10], &[2]));
        world.run_ms(20);
    }
    world.say(member, "before");
    (1..3).for_each(|replica| world.lose_power(replica));
    world.run_ms(25_000);

    // The first leader stalls once it has brought replica 0 up to date, and before it stamps anything.
    (0..3).for_each(|replica| world.start(replica));
    world.until("all follow", |it| (0..3).all(|r| it.is_waiting_for(r, "the leader to check")));
    world.machines[1].is_frozen = true;
    assert_eq!(world.leader(), 0);
    world.say(member, "after");
    let lag = world.true_time().since(world.members[member].position.offset);
    assert!(lag < Duration::from_secs(1), "time is {lag:?} behind");
}

/// The leader's term outlasts the outage, so its old entries are of the present term.
#[test]
fn old_entries_of_a_leader_that_was_frozen_do_not_set_time_back() {
    let (mut world, member) = super::lost_disks::running(3, Retention::default());
    let leader = world.leader();
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    followers.iter().for_each(|it| world.lose_power(*it));
    world.run_ms(100);
    world.machines[leader].is_frozen = true;
    world.run_ms(25_000);

    // It stalls again once it has brought them up to date, and before it stamps anything.
    followers.iter().for_each(|it| world.start(*it));
    world.machines[leader].is_frozen = false;
    world.until("all follow", |it| (0..3).all(|r| it.is_waiting_for(r, "the leader to check")));
    world.run_ms(20);
    world.machines[leader].is_frozen = true;
    world.say(member, "after");
    let lag = world.true_time().since(world.members[member].position.offset);
    assert!(lag < Duration::from_secs(1), "time is {lag:?} behind");
}

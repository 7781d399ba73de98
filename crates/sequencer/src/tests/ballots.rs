//! A cold start always ends, and nothing leaves the replicas that a later one could take back.

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use stream::{Class, Policy};

use super::lost_disks::running;
use super::old_disks::{admit, assert_no_alarm, copy_disks, roll_back};
use super::put_back::{cut_off_with_a_tail, turn_up};
use super::sites::commits_within;
use super::world::World;
use super::{SMALL, replica_count, submission, sweep};
use crate::Retention;

/// Members 2 and 3 are admitted, and member 3 is never up. Returns member 2.
fn trading(count: usize, seed: u64) -> (World, usize) {
    let mut world = World::new(count, Retention::default(), seed);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "ready");
    admit(&mut world, member, Policy::default());
    world.max_delay_ms = [1, 10, 30][world.rng.random_range(0..3)];
    for replica in 0..count {
        world.machines[replica].sync_ms = [0, 2, 20][world.rng.random_range(0..3)];
    }
    for number in 0..world.rng.random_range(100..300) {
        world.send(member, submission(Class::NewWork, format!("trade {number}"), &[2]));
        world.run_ms(7);
    }
    (world, member)
}

/// All that the member has read is still there.
fn has_lost_nothing(world: &mut World, member: usize) {
    world.all_ready();
    let read = world.members[member].texts();
    assert!(world.whole_log().starts_with(&read));
    assert_no_alarm(world);
}

/// `POWER_CUTS=1000` makes it a longer sweep, which begins at `FIRST_POWER_CUT`.
#[test]
fn a_loss_of_power_everywhere_needs_no_operator_although_members_stay_down() {
    sweep("POWER_CUT", 20, |seed| {
        let count = replica_count(&[3, 5], seed);
        let (mut world, member) = trading(count, seed);
        let mut order = Vec::from_iter(0..count);
        for (boots, longest_ms) in [(false, 20), (true, 2000)] {
            order.shuffle(&mut world.rng);
            for &replica in &order {
                if boots {
                    world.start(replica)
                } else {
                    world.lose_power(replica)
                }
                let span_ms = world.rng.random_range(0..longest_ms);
                world.run_ms(span_ms);
            }
            world.members[member].is_frozen = true;
        }
        assert!(commits_within(&mut world, Duration::from_secs(4)));
        has_lost_nothing(&mut world, member);
    });
}

/// Most restart, and further faults fall into every step of the ballots and elections that follow. Messages are still lost and
/// repeated once those have ended. `BALLOTS=1000` makes it a longer sweep, which begins at `FIRST_BALLOT`.
#[test]
fn a_cold_start_ends_whatever_has_interrupted_it() {
    sweep("BALLOT", 30, |seed| {
        let count = replica_count(&[3, 5], seed);
        let (mut world, member) = trading(count, seed);
        world.unreliability = [0.0, 0.02, 0.1][world.rng.random_range(0..3)];
        let mut order = Vec::from_iter(0..count);
        order.shuffle(&mut world.rng);
        order.truncate(world.rng.random_range(count / 2 + 1..=count));
        order.into_iter().for_each(|replica| world.restart(replica, |_, _| {}));
        for _ in 0..world.rng.random_range(0..12) {
            let longest_ms = [20, 200, 1500][world.rng.random_range(0..3)];
            let [before_ms, for_ms] = [(); 2].map(|()| world.rng.random_range(0..longest_ms));
            let victim = world.rng.random_range(0..count);
            world.run_ms(before_ms);
            match world.rng.random_range(0..5) {
                0 => world.machines[victim].is_frozen = true,
                1 => world.machines[victim].is_cut_off = true,
                2 => {
                    // One that has yet to claim its seat may never do so now, and its service starts it again.
                    world.machines[victim].may_end |= world.is_waiting_for(victim, "sequencer-");
                    world.tell_of_restore(victim);
                }
                _ => world.lose_power(victim),
            }
            world.run_ms(for_ms);
            (world.machines[victim].is_frozen, world.machines[victim].is_cut_off) = (false, false);
            if !world.is_up(victim) {
                world.start(victim);
            }
        }
        let mut has_ended = false;
        for _second in 0..20 {
            for replica in 0..count {
                if let Some(code) = world.machines[replica].ended_with.take() {
                    assert_eq!(code, "SEQUENCER_REPLACED");
                    world.restart(replica, |_, _| {});
                }
            }
            has_ended = commits_within(&mut world, Duration::from_secs(1))
                && (0..count).all(|replica| world.health(replica).ready);
            if has_ended {
                break;
            }
        }
        assert!(has_ended);
        world.unreliability = 0.0;
        has_lost_nothing(&mut world, member);
    });
}

#[test]
fn a_cold_start_ends_although_any_one_disk_takes_no_write() {
    for full in 0..4 {
        let (mut world, member) = running(4, Retention::default());
        world.members[member].is_frozen = true;
        (0..4).for_each(|replica| world.restart(replica, |_, _| {}));
        world.machines[full].disk.0.borrow_mut().room_bytes = Some(0);
        assert!(commits_within(&mut world, Duration::from_secs(3)), "{full}");
    }
}

/// One old disk is the only fault. A successor has passed over "tail", and alone has its own first stamp. The cold start
/// misses that stamp, and revives the tail. The next one finds it.
#[test]
fn a_revived_tail_is_neither_served_nor_archived_until_a_stamp_follows_it() {
    let (mut world, member) = running(3, SMALL);
    world.machines.iter_mut().for_each(|machine| machine.late_ms = 10);
    let deposed = cut_off_with_a_tail(&mut world, member);
    world.send(member, submission(Class::NewWork, vec![0; SMALL.segment_bytes], &[3]));
    world.run_ms(20);
    world.members[member].is_frozen = true;
    let successor = world.leader();
    let (old, third) = (world.machines[successor].disk.copy(), 3 - deposed - successor);
    world.machines[third].bulk_bytes_per_ms = Some(1000);
    world.machines[third].bulk_ends_at = world.now + Duration::from_secs(3600);
    world.run_ms(300);
    let mut disks = copy_disks(&world);
    let real = std::mem::replace(&mut disks[successor], old);
    (world.machines[third].bulk_bytes_per_ms, world.machines[deposed].is_cut_off) = (None, false);
    roll_back(&mut world, &disks, 0..3);

    // The leader has passed its audit, and never hears its leave to stamp.
    let reader = world.join_from_the_beginning(2, deposed);
    let leader = world.leader();
    world.machines[leader].hears_late_ms = 10_000;
    world.run_ms(200);
    assert!(!world.members[reader].has_read("tail"));
    world.machines[leader].hears_late_ms = 0;
    disks = copy_disks(&world);
    disks[successor] = real;
    roll_back(&mut world, &disks, 0..3);
    world.say(reader, "later");
    assert!(!world.whole_log().contains(&"tail".to_owned()), "the scene was not set");
    world.run_ms(5000);
    assert!((0..3).all(|it| world.health(it).alarms.is_empty()));
}

/// All lose power as soon as a new leader has synced its first stamp, which so reaches nobody. Returns that leader.
fn stamps_alone(world: &mut World) -> usize {
    let term =
        |world: &World, replica| world.replica(replica).map_or(0, |it| it.term_of_last_stamp());
    let latest = (0..4).map(|it| term(world, it)).max().unwrap();
    let stamper = |world: &World| (0..4).find(|it| term(world, *it) > latest);
    world.until("a new leader stamps", |world| stamper(world).is_some());
    world.run_ms(5);
    let leader = stamper(world).unwrap();
    assert!((0..4).all(|it| it == leader || term(world, it) <= latest), "the scene was not set");
    (0..4).for_each(|replica| world.lose_power(replica));
    leader
}

/// Only two of the four ever have a bad disk. The first cold start revives "tail", and the second passes it over again.
#[test]
fn a_disk_whose_revived_tail_nobody_was_told_of_is_not_turned_away() {
    let (mut world, member) = running(4, Retention::default());
    world.machines.iter_mut().for_each(|machine| machine.late_ms = 20);
    let deposed = cut_off_with_a_tail(&mut world, member);
    world.members[member].is_frozen = true;
    let early = copy_disks(&world);
    let successor = stamps_alone(&mut world);
    let with_rival = copy_disks(&world);

    world.machines[deposed].is_cut_off = false;
    roll_back(&mut world, &early, [successor].into_iter());
    (0..4).filter(|it| *it != successor).for_each(|replica| world.start(replica));
    assert_eq!(stamps_alone(&mut world), deposed, "the scene was not set");
    let real = world.machines[deposed].disk.copy();

    roll_back(&mut world, &with_rival, [deposed, successor].into_iter());
    (0..4).filter(|it| ![deposed, successor].contains(it)).for_each(|it| world.start(it));
    assert!(commits_within(&mut world, Duration::from_secs(10)));
    let log = world.whole_log();
    assert!(log.starts_with(&world.members[member].texts()), "something is lost");
    assert!(!log.contains(&"tail".to_owned()), "the scene was not set");

    let ended_with = turn_up(&mut world, deposed, real);
    assert_ne!(ended_with.as_deref(), Some("LOG_ABANDONED"));
    world.all_ready();
}

/// The leader dies with "tail", which its followers have synced and it has not. Returns after how many milliseconds a reader
/// has that, and then a submission that was sent as the leader died.
fn failover_ms(count: usize, late_ms: u64, is_silent: bool, phase_ms: u64) -> [u128; 2] {
    let (mut world, member) = running(count, Retention::default());
    world.machines.iter_mut().for_each(|machine| machine.late_ms = late_ms);
    let leader = world.leader();
    world.join_at_home(3, (leader + 1) % count);
    world.run_ms(4000 + phase_ms);
    world.machines[leader].sync_ms = 10_000;
    world.send(member, submission(Class::NewWork, "tail", &[3]));
    world.run_ms(late_ms + 4);
    let began = world.now;
    world.lose_power(leader);
    if !is_silent {
        world.close_connections_of(leader);
    }
    world.send(member, submission(Class::NewWork, "next", &[3]));
    ["tail", "next"].map(|text| {
        world.until(text, |world| world.members.last().unwrap().has_read(text));
        (world.now - began).as_millis()
    })
}

/// It prints the median and the longest of each time.
#[test]
fn a_failover_serves_the_last_commit_and_the_next_within_half_a_second() {
    for (count, late_ms) in [(4, 0), (6, 0), (6, 10)] {
        for is_silent in [false, true] {
            let phases = (0..50).step_by(2);
            let all = Vec::from_iter(phases.map(|it| failover_ms(count, late_ms, is_silent, it)));
            let [tail, next] = [0, 1].map(|column| {
                let mut times = Vec::from_iter(all.iter().map(|it| it[column]));
                times.sort_unstable();
                (times[times.len() / 2], times[times.len() - 1])
            });
            println!(
                "{count} replicas, {late_ms} ms apart, silent {is_silent}: {tail:?}, {next:?}"
            );
            assert!(next.1 < 500);
        }
    }
}

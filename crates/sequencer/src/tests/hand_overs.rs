//! Across sites the lead moves seldom, and a move costs little.

use std::time::Duration;

use bytes::Buf;
use rand::RngExt;
use shell::Alarm;
use stream::Class;

use super::fronts::{ONE_WAY_MS, REPLICAS, three_sites};
use super::submission;
use super::world::World;

/// Each member sends itself so many bytes in each millisecond. Returns the longest that one of each took to be read.
fn carry(world: &mut World, span_ms: u64, bytes: usize) -> [u64; REPLICAS] {
    let mut longest = [0; REPLICAS];
    for _ in 0..span_ms {
        let now_ms = world.now.as_millis() as u64;
        let mut text = now_ms.to_be_bytes().to_vec();
        text.resize(bytes, 0);
        for (member, longest) in world.members.iter_mut().zip(&mut longest) {
            let own = submission(Class::Completion, text.clone(), &[member.id.0]);
            member.outbox.send(own).unwrap();
            let read = member.read.drain(..).filter(|it| it.sender == member.id);
            *longest = read.map(|mut it| now_ms - it.common.get_u64()).fold(*longest, u64::max);
            member.outbox.backed_up(member.position.offset);
        }
        world.run_ms(1);
    }
    longest
}

fn is_slow(world: &World, replica: usize) -> bool {
    world.health(replica).alarms.contains_key(Alarm::SequencerSlow.code())
}

/// The larger load is 20,000 trades a second.
#[test]
fn a_hand_over_holds_the_members_of_other_replicas_up_for_four_round_trips() {
    for bytes in [8, 9_000] {
        let (mut world, leader) = three_sites();
        carry(&mut world, 1500, bytes);
        let usual = carry(&mut world, 500, bytes);
        world.ask_to_stop(leader);
        let longest = carry(&mut world, 500, bytes);
        assert_ne!(world.leader(), leader);
        let afterwards = carry(&mut world, 1000, bytes);
        println!(
            "{bytes} from {leader} to {}: {usual:?}, {longest:?}, {afterwards:?}",
            world.leader()
        );
        let usual = usual.into_iter().max().unwrap();
        for member in (0..REPLICAS).filter(|it| *it != leader) {
            assert!(longest[member] <= usual + 8 * ONE_WAY_MS, "{longest:?} against {usual}");
            assert!(afterwards[member] <= usual + ONE_WAY_MS, "{afterwards:?} against {usual}");
        }
    }
}

/// For up to 0.8 s at a time, the leader's host takes half of its time, or its link stands still.
#[test]
fn bursts_of_lost_time_move_nothing() {
    for between_sites_ms in [0, ONE_WAY_MS] {
        let mut world = World::new(REPLICAS, Default::default(), 0);
        (world.between_sites_ms, world.max_delay_ms) = (between_sites_ms, 0);
        world.all_ready();
        world.run_ms(4000);
        let leader = world.leader();
        for burst in 0..40 {
            let end = world.now + Duration::from_millis(world.rng.random_range(300..800));
            if burst % 2 == 0 {
                world.hold_bulk_from(leader, end);
            }
            while world.now < end {
                let slice_ms = world.rng.random_range(20..60);
                world.machines[leader].is_frozen = burst % 2 == 1;
                world.run_ms(slice_ms);
                world.machines[leader].is_frozen = false;
                world.run_ms(slice_ms);
            }
            world.run_ms(2000);
            assert!(!(0..REPLICAS).any(|it| is_slow(&world, it)), "in burst {burst}");
            assert_eq!(world.leader(), leader);
        }
    }
}

#[test]
fn a_leader_that_limps_between_sites_is_left_within_two_seconds() {
    let limps: [fn(&mut World, usize, u64); 4] = [
        |world, leader, _| world.machines[leader].late_ms = 50,
        |world, leader, _| world.machines[leader].sync_ms = 50,
        |world, leader, ms| world.machines[leader].is_frozen = ms % 100 < 50,
        |world, leader, ms| world.machines[leader].is_frozen = ms % 1000 < 300,
    ];
    for (number, limp) in limps.into_iter().enumerate() {
        let (mut world, leader) = three_sites();
        for ms in 0..2000 {
            limp(&mut world, leader, ms);
            world.run_ms(1);
        }
        let leaders = Vec::from_iter((0..REPLICAS).filter(|it| world.health(*it).leader));
        assert!(matches!(leaders[..], [new] if new != leader), "{leaders:?} for limp {number}");
    }
}

#[test]
fn the_members_of_a_follower_that_stutters_under_a_heavy_log_go_on_in_their_own_site() {
    for turn in 1..REPLICAS {
        let (mut world, leader) = three_sites();
        let victim = (leader + turn) % REPLICAS;
        carry(&mut world, 1500, 9_000);
        let usual = carry(&mut world, 500, 9_000).into_iter().max().unwrap();
        let waits = Vec::from_iter((0..60).map(|half| {
            world.machines[victim].is_frozen = half % 2 == 0;
            carry(&mut world, 50, 9_000).into_iter().max().unwrap()
        }));
        assert_eq!((world.source_of(victim), world.leader()), (Some(victim ^ 1), leader));
        assert!(waits[40..].iter().all(|it| *it <= usual + 3 * ONE_WAY_MS), "{usual}, {waits:?}");
    }
}

/// One whose probes queue behind its entries also limps, and stays aside for 10 s more.
#[test]
fn members_go_back_to_a_replica_only_once_it_has_caught_up() {
    for (away_ms, limps) in [(3000, false), (4000, false), (3000, true), (4000, true)] {
        let (mut world, leader) = three_sites();
        let victim = (leader + 3) % REPLICAS;
        world.machines[victim].is_frozen = true;
        carry(&mut world, away_ms, 1_000);
        world.machines[victim].is_frozen = false;
        // Half as much again as the log.
        world.machines[victim].bulk_bytes_per_ms = Some(9_500);
        world.machines[victim].queues_only_entries = !limps;
        let longest = carry(&mut world, if limps { 24_000 } else { 14_000 }, 1_000)[victim];
        assert_eq!(world.source_of(victim), Some(victim));
        assert!(longest < 250, "{longest} ms after {away_ms}, {limps}");
    }
}

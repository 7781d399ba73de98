//! A replica that is slow loses the lead and its readers, and one that is no slower than the rest keeps them.

use std::time::Duration;

use bytes::Buf;
use shell::Alarm;
use stream::Class;

use super::world::{Machine, World};
use super::{SMALL, submission};
use crate::{REPLICA_COUNTS, Retention};

/// What a limp does to a machine in a given millisecond, and the word for it in the alarm.
type Limp = (fn(&mut Machine, u64), &'static str);

const LIMPS: [Limp; 3] = [
    (|machine, _| machine.late_ms = 30, "link"),
    (|machine, _| machine.sync_ms = 30, "disk"),
    (|machine, now_ms| machine.is_frozen = now_ms % 100 < 40, "processor"),
];

/// One member reads from each replica. The first is member 2, and the rest are replicas of member 3.
pub fn running(replica_count: usize) -> World {
    let mut world = World::new(replica_count, SMALL, 0);
    for first in 0..replica_count {
        world.join_from_the_beginning(2 + first.min(1) as u16, first);
    }
    world.all_ready();
    world.run_ms(3000);
    world
}

fn suffer(world: &mut World, victims: &[usize], limp: fn(&mut Machine, u64), span_ms: u64) {
    for now_ms in 0..span_ms {
        victims.iter().for_each(|victim| limp(&mut world.machines[*victim], now_ms));
        world.run_ms(1);
    }
}

fn alarm(world: &World, replica: usize) -> Option<String> {
    world.health(replica).alarms.remove(Alarm::SequencerSlow.code())
}

fn alarmed(world: &World) -> Vec<usize> {
    (0..world.machines.len()).filter(|replica| alarm(world, *replica).is_some()).collect()
}

/// How long it takes until member 2 has read back what it says now.
pub fn round_trip(world: &mut World) -> Duration {
    let text = format!("{:?}", world.now);
    world.send(0, submission(Class::NewWork, text.clone(), &[2]));
    world.until("it is read", |world| world.members[0].has_read(&text))
}

#[test]
fn a_replica_that_limps_says_in_what_and_soon_has_neither_the_lead_nor_readers() {
    for (count, (limp, cause)) in REPLICA_COUNTS.flat_map(|it| LIMPS.map(|limp| (it, limp))) {
        for victim in 0..count {
            let mut world = running(count);
            let old = world.leader();
            suffer(&mut world, &[victim], limp, 1500);
            let new = world.leader();
            assert!(new != victim && (new == old || old == victim), "{cause}: {old} to {new}");
            for _ in 0..30 {
                assert_eq!(alarmed(&world), [victim]);
                assert!(alarm(&world, victim).unwrap().starts_with(&format!("its {cause}")));
                assert!((0..count).all(|member| world.source_of(member) != Some(victim)));
                suffer(&mut world, &[victim], limp, 1000);
            }
            assert!(round_trip(&mut world) < Duration::from_millis(10));

            let machine = &mut world.machines[victim];
            (machine.late_ms, machine.sync_ms, machine.is_frozen) = (0, 0, false);
            world.until("the alarm has cleared", |world| alarmed(world).is_empty());
            world.run_ms(5000);
            assert_eq!(world.leader(), new, "the lead moved a second time");
        }
    }
}

/// Shorter stalls beforehand have made its followers patient, so none calls an election.
#[test]
fn a_leader_that_freezes_for_300_ms_of_each_second_is_left_within_two() {
    for count in REPLICA_COUNTS {
        let mut world = running(count);
        let old = world.leader();
        suffer(&mut world, &[old], |machine, now_ms| machine.is_frozen = now_ms < 100, 1000);
        suffer(&mut world, &[old], |machine, now_ms| machine.is_frozen = now_ms < 180, 1000);
        let freezes: fn(&mut Machine, u64) =
            |machine, now_ms| machine.is_frozen = now_ms % 1000 < 300;
        suffer(&mut world, &[old], freezes, 1000);
        assert_eq!((world.leader(), alarmed(&world)), (old, vec![]), "one stall is no limp");
        suffer(&mut world, &[old], freezes, 1000);
        assert!(!world.health(old).leader);
        let new = world.leader();
        suffer(&mut world, &[old], freezes, 20_000);
        assert_eq!((world.leader(), alarmed(&world)), (new, vec![old]));
    }
}

/// These are the faults of the tests on real processes, which excuse a missing alarm if the machine stalls its peers.
#[test]
fn a_slow_link_or_a_stutter_of_four_seconds_always_raises_the_alarm() {
    let slow: fn(&mut Machine, u64) = |machine, _| {
        (machine.late_ms, machine.hears_late_ms, machine.bytes_per_ms) = (100, 100, Some(2_500));
    };
    for limp in [slow, |machine, now_ms| machine.is_frozen = now_ms % 100 < 70] {
        for victim in 0..3 {
            let mut world = running(3);
            suffer(&mut world, &[victim], limp, 4000);
            assert_eq!(alarmed(&world), [victim]);
        }
    }
}

#[test]
fn readers_stay_away_from_a_replica_that_limps_or_is_frozen_and_return_once_it_has_recovered() {
    let frozen: Limp = (|machine, _| machine.is_frozen = true, "frozen");
    for (limp, cause) in LIMPS.into_iter().chain([frozen]) {
        for victim in 0..3 {
            let mut world = running(3);
            let reader = world.members.len();
            world.join_at_home(3, victim);
            world.say(reader, "before");
            assert_eq!(world.source_of(reader), Some(victim));
            suffer(&mut world, &[victim], limp, 1500);
            for _ in 0..120 {
                assert_ne!(world.source_of(reader), Some(victim), "{cause}");
                suffer(&mut world, &[victim], limp, 100);
            }
            world.say(0, "away");

            let machine = &mut world.machines[victim];
            (machine.late_ms, machine.sync_ms, machine.is_frozen) = (0, 0, false);
            let took = world.until("it is back", |world| world.source_of(reader) == Some(victim));
            assert!(took < Duration::from_secs(15), "{cause}: {took:?}");
            world.say(reader, "after");
            assert_eq!(world.source_of(reader), Some(victim));
            world.until("its twin has read it", |world| world.members[1].has_read("after"));
            assert_eq!(world.members[reader].read, world.members[1].read);
        }
    }
}

#[test]
fn when_all_are_slow_nothing_moves() {
    for (count, (limp, cause)) in REPLICA_COUNTS.flat_map(|it| LIMPS.map(|limp| (it, limp))) {
        let mut world = running(count);
        let (leader, everybody) = (world.leader(), Vec::from_iter(0..count));
        world.max_delay_ms = 10;
        for _ in 0..60 {
            suffer(&mut world, &everybody, limp, 500);
            assert_eq!(alarmed(&world), [0; 0], "{cause}");
        }
        assert_eq!(world.leader(), leader);
    }
}

#[test]
fn a_site_that_was_always_far_off_keeps_its_readers() {
    let mut world = World::new(3, SMALL, 0);
    world.machines[2].late_ms = 40;
    world.all_ready();
    let member = world.join_from_the_beginning(2, 2);
    world.run_ms(20_000);
    assert_eq!((alarmed(&world), world.source_of(member)), (vec![], Some(2)));
}

#[test]
fn one_stall_is_no_limp() {
    for victim in 0..3 {
        let mut world = running(3);
        for frozen_ms in [250, 2000] {
            suffer(&mut world, &[victim], |machine, _| machine.is_frozen = true, frozen_ms);
            for _ in 0..30 {
                suffer(&mut world, &[victim], |machine, _| machine.is_frozen = false, 100);
                assert_eq!(alarmed(&world), [0; 0]);
            }
        }
    }
}

#[test]
fn if_leading_makes_any_replica_slow_the_lead_moves_once() {
    let mut world = running(3);
    let mut leaders = vec![world.leader()];
    for _ in 0..600 {
        let leader = world.leader();
        (0..3).for_each(|it| world.machines[it].late_ms = if it == leader { 30 } else { 0 });
        leaders.push(leader);
        world.run_ms(100);
    }
    leaders.dedup();
    assert_eq!(leaders.len(), 2, "{leaders:?}");
}

#[test]
fn a_leader_that_is_slow_only_while_the_log_carries_all_that_it_can_keeps_the_lead() {
    let mut world = running(3);
    let leader = world.leader();
    world.members[0].reads_per_s = Some(2000);
    world.machines[leader].late_ms = 30;
    for _ in 0..1000 {
        for member in [1, 2] {
            let outbox = &mut world.members[member].outbox;
            (0..20).for_each(|_| _ = outbox.send(submission(Class::NewWork, "", &[2])));
        }
        world.run_ms(10);
        assert_eq!(world.leader(), leader);
    }
    world.until("it gives way once the overload has ended", |world| world.leader() != leader);
}

/// Three replicas, and four members that send to themselves and keep nothing of what they read.
fn loaded() -> World {
    let retention = Retention { spare_bytes: 0, local_bytes: 1 << 20, ..Retention::default() };
    let mut world = World::new(3, retention, 0);
    // Or Raft would send all that was in flight again.
    world.keeps_order = true;
    (2..6).for_each(|id| _ = world.join_from_the_beginning(id, 1));
    world.all_ready();
    world
}

/// Offers so many bytes in each millisecond. Returns the longest that any of them took to be read.
fn carry(world: &mut World, span_ms: u64, bytes_in: impl Fn(u64) -> usize) -> Duration {
    let mut longest = Duration::ZERO;
    for now_ms in 0..span_ms {
        let mut text = (world.now.as_millis() as u64).to_be_bytes().to_vec();
        text.resize(bytes_in(now_ms), 0);
        let sender = now_ms as u16 % 4;
        let submission = submission(Class::Completion, text, &[2 + sender]);
        world.members[usize::from(sender)].outbox.send(submission).unwrap();
        world.run_ms(1);
        let read = world.members.iter_mut().flat_map(|member| member.read.drain(..));
        for mut delivery in read.filter(|it| it.common.len() > 8) {
            longest = longest.max(world.now - Duration::from_millis(delivery.common.get_u64()));
        }
    }
    longest
}

#[test]
fn a_busy_leader_is_allowed_the_queues_that_its_load_explains() {
    let mut world = loaded();
    let leader = world.leader();
    // About 15,000 trades a second.
    carry(&mut world, 1500, |_| 50_000);
    world.machines[leader].late_ms = 56;
    carry(&mut world, 1500, |_| 50_000);
    assert_eq!((world.leader(), alarmed(&world)), (leader, vec![]));
    world.until("it gives way once the load has gone", |world| world.leader() != leader);
}

#[test]
fn a_lasting_overload_excuses_the_leader_through_a_lull() {
    let mut world = running(3);
    let leader = world.leader();
    world.members[0].reads_per_s = Some(2000);
    for step in 0..1300 {
        let outbox = &mut world.members[1].outbox;
        let count = if step < 800 { 40 } else { 4 };
        (0..count).for_each(|_| _ = outbox.send(submission(Class::NewWork, "", &[2])));
        if step == 800 {
            // The backlog goes too, as it does when clients give up.
            world.members[0].reads_per_s = None;
            (0..3).for_each(|it| world.machines[it].sync_ms = if it == leader { 96 } else { 28 });
        }
        world.run_ms(10);
        assert_eq!(world.leader(), leader, "at step {step}");
    }
    world.until("it gives way once the overload is well over", |world| world.leader() != leader);
}

#[test]
fn a_leader_whose_link_fills_gives_way_before_its_queue_is_long() {
    let waits = (0..100).step_by(12).map(|phase_ms| {
        let mut world = loaded();
        let leader = world.leader();
        carry(&mut world, 1000 + phase_ms, |_| 2_000);
        // The load rises by a quarter of what the link carries each second, as the peak's swing does.
        world.machines[leader].bytes_per_ms = Some(2 * 2_500);
        let longest = carry(&mut world, 4000, |now_ms| 2_000 + now_ms as usize * 625 / 1000);
        assert_ne!(world.leader(), leader);
        longest
    });
    let waits = Vec::from_iter(waits);
    println!("the longest waits were {waits:?}");
    assert!(waits.iter().all(|longest| *longest < Duration::from_millis(75)));
}

#[test]
fn a_replica_that_limps_still_serves_and_leads_when_it_is_needed() {
    let mut world = running(3);
    let old = world.leader();
    suffer(&mut world, &[old], LIMPS[0].0, 2000);
    let new = world.leader();
    world.lose_power(new);
    round_trip(&mut world);
    assert!(round_trip(&mut world) < Duration::from_millis(150));
}

#[test]
fn a_leader_that_is_stopped_or_killed_is_replaced_without_a_timeout() {
    for count in REPLICA_COUNTS {
        let mut world = running(count);
        for is_planned in [true, false].repeat(count) {
            let (old, began) = (world.leader(), world.now);
            if is_planned {
                world.ask_to_stop(old);
                world.until("it has handed over", |world| world.leader() != old);
            }
            world.lose_power(old);
            // A connection closes behind its last message.
            world.run_ms(world.max_delay_ms);
            world.close_connections_of(old);
            round_trip(&mut world);
            let limit = Duration::from_millis(if is_planned { 20 } else { 200 });
            assert!(world.now - began < limit, "{:?}", world.now - began);
            world.start(old);
            world.all_ready();
            world.run_ms(4000);
        }
    }
}

/// Bug 172. Its voters have been out of touch, and refuse an invited candidate until they have heard a heartbeat.
#[test]
fn a_replica_that_limps_and_is_elected_after_an_outage_does_not_pass_the_lead_round() {
    for phase_ms in (0..50).step_by(7) {
        let mut world = running(5);
        for replica in [2, 1, 0] {
            suffer(&mut world, &[replica], |machine, _| machine.sync_ms = 40, 1200);
            world.machines[replica].sync_ms = 1;
        }
        assert_eq!(alarmed(&world), [0, 1, 2]);
        // The two that are fit fall behind, so that only one that limps can be elected.
        suffer(&mut world, &[3, 4], |machine, _| machine.is_cut_off = true, 1500);
        world.machines.iter_mut().for_each(|machine| machine.is_cut_off = true);
        world.run_ms(2000 + phase_ms);
        world.machines.iter_mut().for_each(|machine| machine.is_cut_off = false);
        let wait = round_trip(&mut world);
        assert!(wait < Duration::from_millis(600), "{wait:?} at phase {phase_ms}");
    }
}

/// The leader's probes turn up again, each later than the last, as if a queue were growing.
#[test]
fn probes_that_are_repeated_late_do_not_make_a_link_seem_slow() {
    let mut world = running(3);
    let leader = world.leader();
    for round in 0..8 {
        world.machines[leader].repeats_after_ms = Some(1000 + 50 * round);
        world.run_ms(50);
    }
    world.machines[leader].repeats_after_ms = None;
    world.run_ms(3000);
    assert_eq!((alarmed(&world), world.leader()), (vec![], leader));
}

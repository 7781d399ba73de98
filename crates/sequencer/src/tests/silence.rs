//! Who is announced as silent, how soon, and above all who is not.

use std::time::Duration;

use stream::{AdmissionError, Class, Work};

use super::world::World;
use super::{SMALL, submission};
use crate::{REPLICA_COUNTS, Retention};

const WATCHER: usize = 0;
const PROMISED: Duration = Duration::from_millis(500);

/// Member 2 watches member 3, which has these replicas. Nobody has anything to say.
fn idle(replica_count: usize, twins: usize) -> World {
    let mut world = World::new(replica_count, SMALL, 0);
    world.join_from_the_beginning(2, 0);
    (0..twins).for_each(|first| _ = world.join_from_the_beginning(3, first));
    world.until("a member that never came is missed", |world| is_silent(world, 4));
    world
}

fn is_silent(world: &mut World, member: u16) -> bool {
    let request = submission(Class::NewWork, "", &[member]);
    let answer = world.members[WATCHER].outbox.admit(world.now, &request, Work::New);
    matches!(answer, Err(AdmissionError::Silent(_)))
}

#[track_caller]
fn stays_present(world: &mut World, span_ms: u64) {
    for _ in 0..span_ms {
        world.run_ms(1);
        assert!(!is_silent(world, 2) && !is_silent(world, 3), "at {:?}", world.now);
    }
}

#[test]
fn a_frozen_member_is_silent_within_half_a_second_and_back_once_it_has_caught_up() {
    let mut world = idle(3, 1);
    for phase_ms in (0..150).step_by(7) {
        stays_present(&mut world, 200 + phase_ms);
        world.members[1].is_frozen = true;
        assert!(world.until("it is silent", |world| is_silent(world, 3)) <= PROMISED);
        assert!(!is_silent(&mut world, 2));
        world.run_ms(1500);
        world.members[1].is_frozen = false;
        assert!(world.until("it is back", |world| !is_silent(world, 3)) <= PROMISED);
    }
}

#[test]
fn a_member_whose_reports_grow_rarer_is_given_longer_until_they_are_regular_again() {
    let mut world = idle(3, 1);
    for frozen_ms in [200, 300, 450, 450, 550, 450] {
        for (is_frozen, span_ms) in [(true, frozen_ms), (false, 100)] {
            world.members[1].is_frozen = is_frozen;
            stays_present(&mut world, span_ms);
        }
    }
    stays_present(&mut world, 5000);
    world.members[1].is_frozen = true;
    assert!(world.until("it is silent", |world| is_silent(world, 3)) <= PROMISED);
}

#[test]
fn a_member_is_silent_only_when_all_of_its_replicas_are() {
    let mut world = idle(3, 2);
    world.members[1].is_digesting = true;
    stays_present(&mut world, 3000);
    world.members[1].is_frozen = true;
    stays_present(&mut world, 3000);
    world.members[2].is_frozen = true;
    assert!(world.until("it is silent", |world| is_silent(world, 3)) <= PROMISED);
}

#[test]
fn a_member_may_digest_bulk_issues_but_not_fall_far_behind() {
    let mut world = idle(3, 1);
    for _ in 0..10 {
        world.members[1].is_digesting = true;
        stays_present(&mut world, 700);
        world.members[1].is_digesting = false;
        stays_present(&mut world, 1);
    }
    world.members[1].is_digesting = true;
    let wait = world.until("it is silent", |world| is_silent(world, 3));
    assert!(wait <= Duration::from_secs(1) + PROMISED);
    for _ in 0..3000 {
        world.run_ms(1);
        assert!(is_silent(&mut world, 3), "it is running, but has not caught up");
    }
}

#[test]
fn no_failure_of_a_sequencer_makes_a_member_silent_or_hides_one_for_long() {
    let faults: [fn(&mut World, usize); 3] = [
        |world, replica| world.machines[replica].is_frozen = true,
        |world, replica| world.machines[replica].is_cut_off = true,
        World::lose_power,
    ];
    for count in REPLICA_COUNTS {
        for (fault, victim) in faults.iter().flat_map(|it| (0..count).map(move |n| (it, n))) {
            let mut world = idle(count, 1);
            fault(&mut world, victim);
            stays_present(&mut world, 4000);
            assert!(is_silent(&mut world, 4));
        }
    }
}

#[test]
fn a_member_that_reconnects_knows_who_is_silent_until_a_leader_has_heard_from_them() {
    for victim in 0..3 {
        let mut world = idle(3, 1);
        world.members[1].is_frozen = true;
        world.until("it is silent", |world| is_silent(world, 3));
        world.lose_power(victim);
        world.members[WATCHER].outbox.route().close(world.now);
        for _ in 0..1000 {
            world.run_ms(1);
            assert!(is_silent(&mut world, 3) && is_silent(&mut world, 4), "at {:?}", world.now);
        }
        // A new leader would not yet strike anybody off, but it does say who has come back.
        world.members[1].is_frozen = false;
        assert!(world.until("it is back", |world| !is_silent(world, 3)) <= PROMISED);
        assert!(is_silent(&mut world, 4));
    }
}

#[test]
fn sequencers_that_were_held_up_do_not_blame_their_members() {
    for span_ms in [100, 190, 300, 450, 700, 3000] {
        let mut world = idle(3, 1);
        for is_frozen in [true, false] {
            world.machines.iter_mut().for_each(|machine| machine.is_frozen = is_frozen);
            stays_present(&mut world, if is_frozen { span_ms } else { 4000 });
        }
    }
}

#[test]
fn a_member_that_hears_but_is_not_heard_comes_to_know_it() {
    let mut world = idle(3, 1);
    world.members[1].is_muted = true;
    world.until("it knows", |world| !world.members[1].outbox.reaches_leader());
    world.members[1].is_muted = false;
    world.until("it gets through", |world| world.members[1].outbox.reaches_leader());
    world.until("it is back", |world| !is_silent(world, 3));
}

#[test]
fn a_quiet_member_is_seldom_woken_and_yet_gets_its_envelopes_and_is_missed_as_soon() {
    let mut world = idle(3, 1);
    world.members[1].is_quiet = true;
    for phase_ms in (0..150).step_by(13) {
        stays_present(&mut world, 2000 + phase_ms);
        world.members[1].wake_ups = 0;
        stays_present(&mut world, 2000);
        assert!(world.members[1].wake_ups <= 14, "{}", world.members[1].wake_ups);

        let text = format!("{phase_ms}");
        world.send(WATCHER, submission(Class::NewWork, text.clone(), &[3]));
        let wait = world.until("it is read", |world| world.members[1].has_read(&text));
        assert!(wait < Duration::from_millis(10), "{wait:?}");

        stays_present(&mut world, phase_ms);
        world.members[1].is_frozen = true;
        assert!(world.until("it is silent", |world| is_silent(world, 3)) <= PROMISED);
        world.members[1].is_frozen = false;
        assert!(world.until("it is back", |world| !is_silent(world, 3)) <= PROMISED);
    }
}

#[test]
fn a_quiet_member_that_needs_the_time_hears_it_as_soon_as_any_other() {
    let mut world = idle(3, 1);
    for phase_ms in (0..150).step_by(7) {
        world.members[1].is_quiet = true;
        world.run_ms(1500 + phase_ms);
        world.members[1].is_quiet = false;
        let before = world.members[1].position;
        let wait = world.until("a heartbeat", |world| world.members[1].position != before);
        assert!(wait <= Duration::from_millis(85), "{wait:?}");
    }
}

/// A reader reports only between batches, so one that held a sender's whole allowance could make it
/// pass for silent.
#[test]
fn a_flood_reaches_its_reader_in_small_batches_even_from_a_replica_that_has_stalled() {
    for (bytes, most) in [(0, 128), (200 << 10, 3)] {
        let mut world = World::new(3, Retention::default(), 0);
        let sender = world.join_from_the_beginning(2, 0);
        let source = (world.leader() + 1) % 3;
        let reader = world.join_from_the_beginning(3, source);
        world.say(reader, "before");
        world.members[reader].reads_per_s = Some(0);
        world.machines[source].is_frozen = true;
        for _ in 0..4 * most {
            world.send(sender, submission(Class::NewWork, vec![0; bytes], &[3]));
        }
        world.run_ms(100);
        world.machines[source].is_frozen = false;
        world.run_ms(100);
        let sizes =
            Vec::from_iter(world.members[reader].inbox.0.iter().map(|it| it.deliveries.len()));
        assert!(sizes.iter().sum::<usize>() > 2 * most, "{sizes:?}");
        assert!(sizes.iter().all(|size| *size <= most), "{sizes:?}");
    }
}

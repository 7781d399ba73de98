//! All replicas start while a participant is away. They wait wherever going on could lose a commit, and name the command that ends the wait.

use std::time::Duration;

use base::Fingerprint;
use stream::{MemberId, Policy, Start, Timestamp};

use super::lost_disks::{halts_for, running};
use super::old_disks::{admit, copy_disks, halts_before_anything_new, join_a_latecomer, roll_back};
use super::sites::commits_within;
use super::world::World;
use crate::{Disk, Retention};

fn six_with_an_absent_participant() -> (World, usize) {
    let (mut world, member) = running(6, Retention::default());
    admit(&mut world, member, Policy::default());
    world.run_ms(1500);
    (world, member)
}

#[track_caller]
fn waits_and_names(world: &mut World, command: &str) {
    assert!(!commits_within(world, Duration::from_secs(15)));
    let reasons =
        Vec::from_iter((0..world.machines.len()).filter_map(|it| world.health(it).waiting_for));
    assert!(reasons.iter().any(|it| it.contains(command)), "{reasons:?}");
}

#[test]
fn a_cold_start_goes_on_without_one_replica_of_six_once_that_is_retired() {
    let (mut world, member) = six_with_an_absent_participant();
    (0..6).for_each(|replica| world.lose_power(replica));
    (0..5).for_each(|replica| world.start(replica));
    waits_and_names(&mut world, "`govern retire-sequencer sequencer-5`");
    world.set_retired(0, 5, true);
    assert!(commits_within(&mut world, Duration::from_secs(3)));
    world.say(member, "without it");
}

/// The five see just what they do in the test above, and the store vouches for their log.
#[test]
fn a_cold_start_waits_for_the_one_replica_that_has_a_commit_which_three_old_disks_lack() {
    let (mut world, member) = six_with_an_absent_participant();
    let leader = world.leader();
    let seats = [0, 1, 2, 3, 4, 5].map(|turn| (leader + turn) % 6);
    seats[4..].iter().for_each(|it| world.lose_power(*it));
    let copies = copy_disks(&world);
    world.say(member, "paid");
    world.members[member].is_frozen = true;
    world.lose_power(leader);
    roll_back(&mut world, &copies, seats[1..].iter().copied());
    waits_and_names(&mut world, &format!("`govern retire-sequencer sequencer-{leader}`"));
    world.start(leader);
    assert!(world.whole_log().contains(&"paid".to_owned()));
}

#[test]
fn a_cold_start_with_a_stale_note_goes_on_once_it_is_ordered_to_and_loses_nothing() {
    let (mut world, member) = six_with_an_absent_participant();
    world.store_is_away = true;
    world.run_ms(5000);
    let paid = world.paid_at(member);
    (0..6).for_each(|replica| world.restart(replica, |_, _| {}));
    world.store_is_away = false;
    waits_and_names(&mut world, "`govern vouch-for-log`");
    assert!(world.resume_log() >= paid);
    world.say(member, "resumed");
}

/// The leader waits for its witness, so it has stamped nothing. Those that keep running would have any stamp.
#[test]
#[should_panic(expected = "known issue 9803")]
fn a_cold_start_that_has_been_won_goes_on_although_one_replica_dies_and_another_restarts() {
    for restarts in [false, true] {
        let (mut world, member) = running(4, Retention::default());
        admit(&mut world, member, Policy::default());
        world.run_ms(1500);
        (0..4).for_each(|replica| world.restart(replica, |_, _| {}));
        world.store_is_away = true;
        waits_and_names(&mut world, "the store to come back");
        world.lose_power(3);
        if restarts {
            world.restart(2, |_, _| {});
        }
        world.store_is_away = false;
        let has_gone_on = commits_within(&mut world, Duration::from_secs(15));
        world.set_retired(0, 3, true);
        world.say(member, "without it");
        assert!(has_gone_on || restarts, "one death alone has stopped it");
        assert!(has_gone_on, "known issue 9803: it waits for the dead one");
    }
}

/// Each replica says that it is in doubt in some messages that are repeated seconds later.
#[test]
fn a_late_message_from_a_cold_start_halts_nothing_once_every_witness_is_away() {
    for is_a_site_lost in [false, true] {
        let (mut world, member) = six_with_an_absent_participant();
        world.machines.iter_mut().for_each(|it| it.repeats_after_ms = Some(5000));
        (0..6).for_each(|replica| world.restart(replica, |_, _| {}));
        world.say(member, "started");
        world.run_ms(500);
        world.machines.iter_mut().for_each(|it| it.repeats_after_ms = None);
        world.store_is_away = true;
        if is_a_site_lost {
            let leader = world.leader();
            [leader, leader ^ 1].into_iter().for_each(|it| world.lose_power(it));
        }
        world.run_ms(6000);
        assert!(commits_within(&mut world, Duration::from_secs(1)), "{is_a_site_lost}");
    }
}

#[test]
fn copies_from_before_a_start_are_noticed_however_soon_after_its_first_commit_all_die() {
    for (store_late_ms, loses_first_leader) in [(0, false), (400, false), (0, true)] {
        let (mut world, member) = six_with_an_absent_participant();
        (0..6).for_each(|replica| world.lose_power(replica));
        let copies = copy_disks(&world);
        world.machines.iter_mut().for_each(|it| it.store_late_ms = store_late_ms);
        (0..6).for_each(|replica| world.start(replica));
        if loses_first_leader {
            let leader = world.leader();
            world.machines[leader].lacks_store = true;
            world.run_ms(300);
            world.lose_power(leader);
        }
        world.say(member, "paid");
        world.members[member].is_frozen = true;
        roll_back(&mut world, &copies, 0..6);
        let latecomer = join_a_latecomer(&mut world);
        halts_before_anything_new(&mut world, latecomer);
    }
}

#[test]
fn copies_from_before_the_very_first_start_are_noticed_too() {
    let mut world = World::new(4, Retention::default(), 0);
    let (copies, member) = (copy_disks(&world), world.join_from_the_beginning(2, 0));
    world.say(member, "paid");
    world.members[member].is_frozen = true;
    roll_back(&mut world, &copies, 0..4);
    let latecomer = join_a_latecomer(&mut world);
    halts_before_anything_new(&mut world, latecomer);
}

#[test]
fn a_store_that_hangs_once_it_has_vouched_holds_a_start_up_for_seconds_only() {
    let (mut world, member) = six_with_an_absent_participant();
    (0..6).for_each(|replica| world.restart(replica, |_, _| {}));
    let leader = world.leader();
    world.machines.iter_mut().for_each(|it| it.store_hangs = true);
    let began = world.now;
    world.run_ms(1000);
    assert!(world.is_waiting_for(leader, "the object store to note"));
    world.say(member, "without it");
    assert!(world.now - began < Duration::from_secs(6));
}

/// Bug 3642. It waits for them to vouch for its log, or else for its time.
#[test]
fn a_leader_that_waits_for_members_which_cannot_reach_it_gives_way() {
    for (store_is_away, outage_s) in [(true, 0), (false, 100_000)] {
        let (mut world, member) = running(4, Retention::default());
        admit(&mut world, member, Policy::default());
        let members = [member, world.join_from_the_beginning(3, 0)];
        world.store_is_away = store_is_away;
        world.run_ms(6000);
        members.iter().for_each(|it| world.members[*it].is_frozen = true);
        world.machines.iter_mut().for_each(|it| it.clock_error_s = outage_s);
        (0..4).for_each(|replica| world.restart(replica, |_, _| {}));
        world.run_ms(5000);
        let waits = |it: &usize| {
            let reason = world.health(*it).waiting_for.unwrap();
            reason.contains("may be old") || reason.contains("confirm the time")
        };
        let leader = (0..4).find(waits).unwrap();
        for it in members {
            let it = &mut world.members[it];
            (it.is_frozen, it.cannot_reach, it.clock_error_s) = (false, Some(leader), outage_s);
        }
        world.say(member, "under the next");
    }
}

/// The store has just come back, with stale notes.
fn restarted_beside_a_wiped_twin() -> World {
    let (mut world, member) = running(4, Retention::default());
    let pins = [Fingerprint::default(), Fingerprint([1; 32])];
    let certificates = [(MemberId(2), pins.into()), (MemberId(3), pins[..1].into())].into();
    admit(&mut world, member, Policy { certificates, ..Policy::default() });
    world.join_from_the_beginning(3, 0);
    world.store_is_away = true;
    world.run_ms(5000);
    (0..4).for_each(|replica| world.restart(replica, |_, _| {}));
    let wiped = world.join_from_the_beginning(2, 0);
    world.members[wiped].certificate = pins[1];
    world.run_ms(10_000);
    assert!((0..4).all(|replica| !world.health(replica).ready));
    world.store_is_away = false;
    world
}

#[test]
fn no_twin_speaks_for_one_that_has_lost_its_disk() {
    let mut world = restarted_beside_a_wiped_twin();
    waits_and_names(&mut world, "`govern vouch-for-log`");
}

/// Bug 3342.
#[test]
fn a_restart_beside_a_wiped_node_and_a_stale_store_loses_nothing_once_it_is_ordered_to_go_on() {
    let (mut world, member) = six_with_an_absent_participant();
    restart_beside_a_wiped_member(&mut world);
    let read = world.members[member].position.offset;
    waits_and_names(&mut world, "`govern vouch-for-log`");
    assert!(world.resume_log() >= read);
    world.say(member, "resumed");
}

/// The reader may be as old as the sequencers' disks, and the wiped member's backup newer.
#[test]
fn no_other_member_speaks_for_one_that_has_lost_every_disk() {
    for has_read_to_the_end in [true, false] {
        let (mut world, member) = six_with_an_absent_participant();
        world.members[member].is_frozen = !has_read_to_the_end;
        restart_beside_a_wiped_member(&mut world);
        let position = world.members[member].position;
        let returned = world.join(2, Start::After(position), 0);
        world.members[returned].position = position;
        waits_and_names(&mut world, "`govern vouch-for-log`");
    }
}

/// The store answers, but its notes are stale.
fn restart_beside_a_wiped_member(world: &mut World) {
    world.store_is_away = true;
    world.run_ms(5000);
    (0..6).for_each(|replica| world.restart(replica, |_, _| {}));
    world.join_from_the_beginning(3, 0);
    world.store_is_away = false;
}

#[test]
fn damage_to_the_last_commit_on_every_disk_halts_the_log() {
    let (mut world, member) = six_with_an_absent_participant();
    world.say(member, "paid");
    world.say(member, "and then");
    world.members[member].is_frozen = true;
    (0..6).for_each(|replica| world.lose_power(replica));
    for replica in 0..6 {
        world.restart(replica, |disk, _| {
            let name = disk.list().unwrap().into_iter().rfind(|it| it.ends_with(".log")).unwrap();
            let at = disk.read(&name).unwrap().windows(4).position(|it| it == b"paid").unwrap();
            disk.write_at(&name, at as u64, b"void").unwrap();
        });
    }
    let latecomer = join_a_latecomer(&mut world);
    halts_before_anything_new(&mut world, latecomer);
}

/// The disks, the store and the member that is up are then just as they would be had all lost power when the copies were made.
/// Returns where the commit was that only `member` still knows of.
fn roll_back_behind_a_stale_store(world: &mut World, member: usize) -> Timestamp {
    let copies = copy_disks(world);
    world.store_is_away = true;
    let paid = world.paid_at(member);
    world.run_ms(15_000);
    world.members[member].is_frozen = true;
    roll_back(world, &copies, 0..6);
    world.store_is_away = false;
    paid
}

#[test]
#[should_panic(expected = "known issue 2353")]
fn old_disks_that_a_stale_store_vouches_for_serve_no_fork() {
    let (mut world, member) = six_with_an_absent_participant();
    roll_back_behind_a_stale_store(&mut world, member);
    let latecomer = join_a_latecomer(&mut world);
    world.run_ms(15_000);
    assert!(!world.members[latecomer].has_read("forked"), "known issue 2353: the log has forked");
}

#[test]
fn old_disks_that_a_stale_store_has_vouched_for_halt_once_the_member_that_knows_is_back() {
    let (mut world, member) = six_with_an_absent_participant();
    let paid = roll_back_behind_a_stale_store(&mut world, member);
    let latecomer = join_a_latecomer(&mut world);
    world.until("the fork is served", |world| world.members[latecomer].has_read("forked"));
    halts_for(&mut world, member);
    assert!(world.resume_log() < paid, "members are not told of the loss");
}

/// Nobody can tell whether the last entries were committed, so they must be kept.
#[test]
fn a_replica_whose_disk_is_full_hands_on_the_last_entries_that_it_alone_has() {
    for count in [4, 6] {
        let (mut world, member) = running(count, Retention::default());
        let leader = world.leader();
        world.machines[leader].is_cut_off = true;
        for text in ["first", "second"] {
            world.send(member, super::submission(stream::Class::NewWork, text, &[2, 3]));
            world.run_ms(20);
        }
        world.members[member].is_frozen = true;
        (0..count).for_each(|replica| world.lose_power(replica));
        world.machines[leader].is_cut_off = false;
        (0..count).for_each(|replica| world.start(replica));
        world.machines[leader].disk.0.borrow_mut().is_full = true;
        assert!(commits_within(&mut world, Duration::from_secs(10)), "{:?}", world.health(leader));
        world.machines[leader].disk.0.borrow_mut().is_full = false;
        assert_eq!(world.whole_log(), ["founding", "ready", "first", "second", "end"]);
        world.all_ready();
    }
}

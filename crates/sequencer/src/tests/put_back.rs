//! A log that ends later than the others may be a real disk that has been put back, or may only have a deposed leader's
//! last entries. A cold start goes on from it in both cases. Once a leader has stamped, those entries are set aside.

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use stream::wire::{Request, Resumption};
use stream::{Class, Policy, Submission};

use super::disk::FakeDisk;
use super::lost_disks::{running, stays_halted};
use super::old_disks::{
    admit, assert_no_alarm, copy_disks, goes_on_unaided_with, roll_back, running_with_two_members,
};
use super::world::World;
use super::{SMALL, replica_count, submission, sweep};
use crate::storage::files_set_aside;
use crate::{Disk, Entry, Log, Recovered, Retention, Seat, checked};

/// Bug 171. The old disks have held an election, and all are started together with the real one.
#[test]
fn a_disk_that_is_put_back_at_a_start_of_all_keeps_its_last_commit() {
    let (mut world, member) = running_with_two_members();
    let follower = (world.leader() + 1) % 3;
    world.run_ms(1500);
    let copies = copy_disks(&world);
    world.say(member, "paid");
    world.run_ms(10);
    let real = copy_disks(&world);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &copies, 0..3);
    world.run_ms(3000);
    let mut disks = copy_disks(&world);
    disks[follower] = real[follower].copy();
    roll_back(&mut world, &disks, 0..3);
    world.run_ms(3000);
    (world.members[member].is_frozen, world.store_is_away) = (false, false);
    goes_on_unaided_with(&mut world, "paid");
}

/// Bug 127. The real disks have no mark of the commit.
#[test]
fn real_disks_that_outnumber_an_old_leader_keep_their_last_commit() {
    let (mut world, member) = running_with_two_members();
    world.run_ms(1500);
    let copies = copy_disks(&world);
    world.say(member, "paid");
    world.run_ms(10);
    let real = copy_disks(&world);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &copies, 0..3);
    world.run_ms(3000);
    roll_back(&mut world, &real, 1..3);
    world.store_is_away = false;
    goes_on_unaided_with(&mut world, "paid");
}

/// Bug 127. All lose power, and the leader dies for good while it waits for a witness. The deposed leader's
/// entries are later than the end of the true log if its successor had yet to stamp any.
#[test]
fn a_follower_with_uncommitted_entries_does_not_keep_a_leader_from_ending_its_audit() {
    for successor_ran_ms in [0, 1500] {
        let (mut world, member) = running_with_two_members();
        let deposed = world.leader();
        world.machines.iter_mut().for_each(|machine| machine.late_ms = 10);
        world.machines[deposed].is_cut_off = true;
        world.leader();
        world.run_ms(successor_ran_ms);
        (world.machines[deposed].is_cut_off, world.store_is_away) = (false, true);
        // No entries reach it until the leader has committed without it.
        world.machines[deposed].bulk_bytes_per_ms = Some(1000);
        world.machines[deposed].bulk_ends_at = world.now + Duration::from_secs(2);
        let disks = copy_disks(&world);
        roll_back(&mut world, &disks, 0..3);
        world.run_ms(5000);
        let leads = |it: &usize| world.health(*it).waiting_for.unwrap().contains("may be old");
        let leader = (0..3).find(leads).unwrap();
        world.lose_power(leader);
        world.store_is_away = false;
        world.say(member, "end");
    }
}

/// Bug 552. The others have last heard of the copy that it was running on.
#[test]
fn no_offset_is_named_and_no_order_taken_while_a_disk_is_being_put_back() {
    let (mut world, member) = running_with_two_members();
    let copies = copy_disks(&world);
    let paid = world.paid_at(member);
    world.run_ms(1100);
    world.members[member].is_frozen = true;
    let real = copy_disks(&world);
    roll_back(&mut world, &copies, 0..3);
    stays_halted(&mut world);
    let ask = |world: &mut World, lost_after| {
        world.order(0, Request::Resume { lost_after });
        world.run_ms(1);
        world.told_operator.take()
    };
    let Resumption::Proposed { lost_after, .. } = world.answer_to_resume(0, None) else { panic!() };
    assert!(lost_after < paid);

    world.lose_power(1);
    world.run_ms(500);
    for lost_after in [None, Some(lost_after)] {
        let told = ask(&mut world, lost_after);
        assert_eq!(told, Some(Resumption::Waiting("sequencer-1 to answer again".to_owned())));
    }
    roll_back(&mut world, &real, 1..2);
    assert!(world.resume_log() >= paid);
}

/// Old disks go on unnoticed, and no witness is left of the history that is lost. That has had so many
/// `elections`, and ends so long after "lost" was committed. Returns its disks.
fn fork_unnoticed(world: &mut World, member: usize, elections: usize, ms: u64) -> Vec<FakeDisk> {
    let (copies, copy) = (copy_disks(world), world.store.fork());
    for _ in 0..elections {
        let leader = world.leader();
        world.restart(leader, |_, _| {});
        world.all_ready();
    }
    world.say(member, "lost");
    world.run_ms(ms);
    world.members[member].is_frozen = true;
    let real = copy_disks(world);
    world.store = copy;
    roll_back(world, &copies, 0..copies.len());
    let latecomer = world.join_from_the_beginning(3, 0);
    world.say(latecomer, "forked");
    world.run_ms(12_000);
    real
}

/// Bugs 551, 622 and 625.
#[test]
fn a_real_disk_that_turns_up_after_old_ones_have_gone_on_is_turned_away_and_harms_no_other() {
    let cases = [0, 1, 3].into_iter().flat_map(|it| (0..3).map(move |at| (it, at)));
    for ((elections, turns_up), retention) in
        cases.flat_map(|it| [(it, Retention::default()), (it, SMALL)])
    {
        let (mut world, member) = running(3, retention);
        let real = fork_unnoticed(&mut world, member, elections, 1500);

        world.machines[turns_up].may_end = true;
        roll_back(&mut world, &real, turns_up..turns_up + 1);
        for start in 0..3 {
            world.run_ms(3000);
            let ended_with = world.machines[turns_up].ended_with.take();
            assert_eq!(ended_with.as_deref(), Some("LOG_ABANDONED"), "at start {start}");
            world.restart(turns_up, |_, _| {});
        }
        world.restart(turns_up, |disk, _| *disk = FakeDisk::default());
        world.all_ready();
        assert_eq!(world.whole_log(), ["founding", "ready", "forked", "end"]);
    }
}

/// Puts `disk` back, and returns the code with which its sequencer ends, if it does.
pub fn turn_up(world: &mut World, replica: usize, real: FakeDisk) -> Option<String> {
    world.machines[replica].may_end = true;
    world.restart(replica, |disk, _| *disk = real);
    world.run_ms(3000);
    world.machines[replica].ended_with.take()
}

/// The texts in the entries that a disk has set aside before they were overwritten.
fn set_aside(disk: &mut FakeDisk) -> Vec<String> {
    let mut texts = Vec::new();
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("overwritten-")) {
        let mut bytes = disk.read(name).unwrap().into();
        while let Some(entry) = checked::take_value::<Entry>(&mut bytes, name).unwrap() {
            let records = entry.records().unwrap();
            let text = |it: Submission| String::from_utf8_lossy(&it.common).into_owned();
            texts.extend(records.iter().map(|record| text(record.submission())));
        }
    }
    texts
}

/// The old disks go on while that replica is down, so no other disk makes a mark in its seat. The real one then
/// looks just like a deposed leader's, and is refilled.
fn fork_without_a_replica(retention: Retention) -> (World, usize, FakeDisk) {
    let (mut world, member) = running(3, retention);
    admit(&mut world, member, Policy::default());
    world.run_ms(1500);
    let (turns_up, copies, copy) = (world.leader(), copy_disks(&world), world.store.fork());
    world.say(member, "lost");
    let real = world.machines[turns_up].disk.copy();
    (world.members[member].is_frozen, world.store, world.store_is_away) = (true, copy, true);
    roll_back(&mut world, &copies, 0..3);
    world.run_ms(3000);

    // It is down for so long that, with the small segments, the leader sends a snapshot.
    world.lose_power(turns_up);
    world.store_is_away = false;
    world.run_ms(15_000);
    (world, turns_up, real)
}

#[test]
fn a_commit_that_a_real_disk_has_yet_to_mark_is_set_aside_before_it_is_overwritten() {
    for (retention, is_full) in
        [Retention::default(), SMALL].map(|it| [(it, false), (it, true)]).concat()
    {
        let (mut world, turns_up, real) = fork_without_a_replica(retention);
        real.0.borrow_mut().room_bytes = is_full.then(|| real.all_bytes() + 200);
        assert_eq!(turn_up(&mut world, turns_up, real.clone()), None);
        real.0.borrow_mut().room_bytes = None;
        world.all_ready();
        world.restart(turns_up, |_, _| {});
        world.all_ready();
        assert_eq!(set_aside(&mut world.machines[turns_up].disk), ["lost"]);

        let quarantined = files_set_aside(&mut real.clone()).unwrap();
        assert_eq!(quarantined.len(), 1, "no alarm is raised");
        if !is_full {
            let latecomer = world.join_from_the_beginning(3, 0);
            (0..60).for_each(|_| refill_a_deposed_leader(&mut world, latecomer));
            assert!(overwritten_count(&mut real.clone()) > 1 + 8);
            assert_eq!(files_set_aside(&mut real.clone()).unwrap(), quarantined);
        }
    }
}

/// Bug 628. Its log shows that the lost entry was committed, since a leader has stamped so much after it.
#[test]
fn a_real_disk_that_has_lost_its_marks_is_turned_away() {
    for (retention, is_stopped) in
        [Retention::default(), SMALL].map(|it| [(it, false), (it, true)]).concat()
    {
        let (mut world, member) = running(3, retention);
        let turns_up = (world.leader() + 1) % 3;
        let mut real = fork_unnoticed(&mut world, member, 0, 1500).swap_remove(turns_up);
        if is_stopped {
            // It rejoins, and takes its disk for an old one, but no entries reach it.
            world.machines[turns_up].bulk_bytes_per_ms = Some(1000);
            world.machines[turns_up].bulk_ends_at = world.now + Duration::from_secs(60);
            assert_eq!(turn_up(&mut world, turns_up, real.clone()), None);
            assert!(real.read("intact").is_err());
            world.lose_power(turns_up);
            world.machines[turns_up].bulk_bytes_per_ms = None;
        } else {
            real.remove("intact").unwrap();
        }
        for _start in 0..2 {
            let ended_with = turn_up(&mut world, turns_up, real.clone());
            assert_eq!(ended_with.as_deref(), Some("LOG_ABANDONED"));
        }
    }
}

/// Bug 628. Only the mark is left of the lost commits.
#[test]
fn a_real_disk_whose_log_is_damaged_is_turned_away_for_its_marks() {
    let (mut world, member) = running(3, Retention::default());
    let mut real = fork_unnoticed(&mut world, member, 0, 1500).swap_remove(0);
    let segment = real.list().unwrap().into_iter().rfind(|name| name.ends_with(".log")).unwrap();
    real.write_at(&segment, 1000, b"damage").unwrap();
    assert_eq!(turn_up(&mut world, 0, real).as_deref(), Some("LOG_ABANDONED"));
}

fn overwritten_count(disk: &mut FakeDisk) -> usize {
    disk.list().unwrap().iter().filter(|it| it.starts_with("overwritten-")).count()
}

/// Its entries were never committed, and are as many as can be. It has to start before it learns that.
fn refill_a_deposed_leader(world: &mut World, member: usize) {
    let deposed = world.leader();
    world.say(member, &format!("{:?}", world.now));
    world.machines[deposed].is_cut_off = true;
    for _ in 0..150 {
        world.send(member, submission(Class::NewWork, "tail", &[2]));
        world.run_ms(1);
    }
    world.leader();
    world.restart(deposed, |_, _| {});
    world.machines[deposed].is_cut_off = false;
    world.all_ready();
}

/// Had the others run on from snapshots of their memory, any of those tails could be the last copy of a commit.
#[test]
fn a_deposed_leader_is_refilled_however_long_its_tail_and_deletes_no_copy_of_one() {
    let (mut world, member) = running(3, Retention::default());
    (0..30).for_each(|_| refill_a_deposed_leader(&mut world, member));
    let kept = world.machines.iter_mut().map(|machine| overwritten_count(&mut machine.disk));
    assert_eq!(kept.sum::<usize>(), 30);
    assert_no_alarm(&mut world);
}

#[test]
fn a_replica_that_has_kept_running_also_copies_a_tail_before_it_is_overwritten() {
    for retention in [Retention::default(), SMALL] {
        let (mut world, member) = running(3, retention);
        let deposed = cut_off_with_a_tail(&mut world, member);
        world.run_ms(15_000);
        world.machines[deposed].is_cut_off = false;
        world.all_ready();
        assert_eq!(set_aside(&mut world.machines[deposed].disk), ["tail"]);
        assert_no_alarm(&mut world);
    }
}

/// Bug 628. With the small segments, the leader sends a snapshot. The old disks may have been started again since.
#[test]
fn a_commit_that_a_real_disk_has_yet_to_mark_is_set_aside_with_an_alarm_after_old_disks_have_gone_on()
 {
    let cases = [Retention::default(), SMALL].map(|it| [(it, false), (it, true)]).concat();
    for (count, &(retention, is_restarted)) in
        (3..=6).flat_map(|count| cases.iter().map(move |it| (count, it)))
    {
        let (mut world, member) = running(count, retention);
        let turns_up = world.leader();
        let real = fork_unnoticed(&mut world, member, 0, 0).swap_remove(turns_up);
        if is_restarted {
            (0..count).for_each(|replica| world.restart(replica, |_, _| {}));
            world.run_ms(15_000);
        }
        is_refilled_with_an_alarm(&mut world, turns_up, real, "lost");
    }
}

/// The copy of `text` and its alarm outlast a restart.
#[track_caller]
fn is_refilled_with_an_alarm(world: &mut World, replica: usize, mut disk: FakeDisk, text: &str) {
    for _start in 0..2 {
        assert_eq!(turn_up(world, replica, disk.clone()), None);
        world.all_ready();
        assert_eq!(set_aside(&mut disk), [text]);
        assert_eq!(files_set_aside(&mut disk).unwrap().len(), 1, "no alarm is raised");
    }
}

/// Returns the leader, which has stamped a submission that reaches nobody.
pub fn cut_off_with_a_tail(world: &mut World, member: usize) -> usize {
    let deposed = world.leader();
    world.say(member, "before the tail");
    world.machines[deposed].is_cut_off = true;
    world.send(member, submission(Class::NewWork, "tail", &[2]));
    world.run_ms(20);
    deposed
}

/// All start, and the last replica is cut off before it has heard a leader.
fn leave_one_in_doubt(world: &mut World) {
    (0..world.machines.len()).for_each(|replica| world.restart(replica, |_, _| {}));
    world.run_ms(100);
    world.machines.last_mut().unwrap().is_cut_off = true;
}

/// Bug 1192.
#[test]
fn a_doubt_that_an_audit_has_answered_begins_no_run_and_has_no_old_copy_turned_away() {
    let (mut world, member) = running(3, Retention::default());
    leave_one_in_doubt(&mut world);
    world.run_ms(3000);
    let deposed = cut_off_with_a_tail(&mut world, member);
    let (run, copy) = (world.members[member].position.run, world.machines[deposed].disk.copy());
    world.machines[2].is_cut_off = false;
    world.say(member, "later");
    assert_eq!(world.members[member].position.run, run);
    world.machines[deposed].is_cut_off = false;
    world.all_ready();
    world.run_ms(2000);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.all_ready();
    assert_eq!(turn_up(&mut world, deposed, copy), None);
    assert_no_alarm(&mut world);
}

/// Both followers restart. Their leader answers them before it has synced its last submission. No disk is harmed.
#[test]
fn a_cold_start_waits_for_the_last_write_of_a_leader_that_has_kept_running() {
    let (mut world, member) = running(3, Retention::default());
    let (leader, run) = (world.leader(), world.members[member].position.run);
    (world.machines[leader].sync_ms, world.machines[leader].hears_late_ms) = (200, 10);
    [1, 2].into_iter().for_each(|turn| world.restart((leader + turn) % 3, |_, _| {}));
    world.say(member, "tail");
    assert_ne!(world.members[member].position.run, run);
    goes_on_unaided_with(&mut world, "tail");
    assert_eq!(overwritten_count(&mut world.machines[leader].disk), 0);
}

/// The leader's is the only bad disk. It is wiped with a tail that reached nobody, and comes back as a copy during the audit.
#[test]
fn a_tail_that_turns_up_during_a_cold_start_does_not_halt_the_log() {
    let (mut world, member) = running(4, Retention::default());
    admit(&mut world, member, Policy::default());
    let deposed = cut_off_with_a_tail(&mut world, member);
    let mut disks = copy_disks(&world);
    let copy = std::mem::take(&mut disks[deposed]);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    world.machines[deposed].is_cut_off = false;
    roll_back(&mut world, &disks, 0..4);
    world.run_ms(1000);
    assert_eq!(turn_up(&mut world, deposed, copy), None);
    world.store_is_away = false;
    goes_on_unaided_with(&mut world, "tail");
}

/// Bug 1192. The copy ends beyond where a run began, and is behind its seat's mark, just as a real disk with a lost commit is.
#[test]
fn an_old_copy_of_a_deposed_leaders_disk_is_refilled_although_a_cold_start_has_missed_its_tail() {
    for (count, have_all_restarted) in [3, 4].map(|it| [(it, false), (it, true)]).concat() {
        let (mut world, member) = running(count, Retention::default());
        let mut disks = copy_disks(&world);
        let deposed = cut_off_with_a_tail(&mut world, member);
        world.members[member].is_frozen = true;
        let (mut later, earlier) = (copy_disks(&world), disks.swap_remove(deposed));
        let copy = std::mem::replace(&mut later[deposed], earlier);
        world.machines[deposed].is_cut_off = false;
        roll_back(&mut world, &later, 0..count);
        world.all_ready();
        world.run_ms(2000);
        if have_all_restarted {
            (0..count).for_each(|replica| world.restart(replica, |_, _| {}));
            world.all_ready();
        }
        is_refilled_with_an_alarm(&mut world, deposed, copy, "tail");
    }
}

/// All lose power when a successor has been elected, and has stamped nothing. The cold start goes on from the latest stamp.
#[test]
fn a_deposed_leader_is_refilled_with_no_alarm_if_a_cold_start_has_passed_over_its_tail() {
    let mut passed_over = 0;
    for ms in (100..500).step_by(20) {
        let (mut world, member) = running(3, Retention::default());
        world.machines.iter_mut().for_each(|machine| machine.late_ms = 10);
        let deposed = cut_off_with_a_tail(&mut world, member);
        world.run_ms(ms);
        world.machines[deposed].is_cut_off = false;
        (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
        world.run_ms(200);
        world.machines[deposed].is_cut_off = true;
        world.run_ms(3000);
        world.restart(deposed, |_, _| {});
        world.machines[deposed].is_cut_off = false;
        world.all_ready();
        assert_no_alarm(&mut world);
        passed_over += set_aside(&mut world.machines[deposed].disk).len();
    }
    assert!(passed_over > 0);
}

fn on_disk(world: &World, replica: usize) -> Recovered {
    let seat = Seat::new(replica as u8, world.machines.len()).unwrap();
    Log::open(world.machines[replica].disk.copy(), seat).unwrap().1
}

fn last_term(world: &World, replica: usize) -> u64 {
    on_disk(world, replica).entries.last().unwrap().id.term
}

/// This is figure 8 of the paper on Raft. The election that passes the tail over reaches one disk, and the next one commits that tail.
#[test]
fn real_disks_keep_a_tail_that_one_election_passed_over_and_the_next_committed() {
    let (mut world, member) = running(3, Retention::default());
    admit(&mut world, member, Policy::default());
    world.run_ms(1500);
    let (mut copies, author) = (copy_disks(&world), world.leader());
    let (term, mut others) = (last_term(&world, author), [1, 2].map(|turn| (author + turn) % 3));
    world.machines.iter_mut().for_each(|machine| machine.late_ms = 10);
    (world.machines[author].is_cut_off, world.store_is_away) = (true, true);
    world.send(member, submission(Class::NewWork, "tail", &[2, 3]));
    let has_voted = |world: &World, it: usize| on_disk(world, it).term > term;
    world.until("a campaign", |world| others.iter().any(|it| has_voted(world, *it)));
    others.sort_by_key(|it| has_voted(&world, *it));
    let [voter, winner] = others;
    world.until("a vote", |world| has_voted(world, voter));
    world.members[member].is_frozen = true;
    world.cuts.extend([(winner, voter)]);
    world.until("an election", |world| last_term(world, winner) > term);
    world.run_ms(20);
    copies[winner] = world.machines[winner].disk.copy();
    world.machines[author].is_cut_off = false;
    world.lose_power(winner);
    world.cuts.clear();
    world.store_is_away = false;
    world.until("the next election", |world| last_term(world, voter) > term);
    world.run_ms(5);
    let real = copy_disks(&world);
    world.store_is_away = true;
    roll_back(&mut world, &copies, 0..3);
    world.run_ms(3000);
    roll_back(&mut world, &real, [author, voter].into_iter());
    world.store_is_away = false;
    goes_on_unaided_with(&mut world, "tail");
}

/// The same with five, where the only real disk got the tail from its author, and was then cut off.
/// Returns old disks for all, and the real one with its replica. The first election's winner is left cut off.
fn with_a_tail_that_was_committed_without_its_holder() -> (World, Vec<FakeDisk>, usize, FakeDisk) {
    let (mut world, member) = running(5, Retention::default());
    admit(&mut world, member, Policy::default());
    world.run_ms(1500);
    let (mut copies, author) = (copy_disks(&world), world.leader());
    let [holder, others @ ..] = [1, 2, 3, 4].map(|turn| (author + turn) % 5);
    let term = last_term(&world, author);
    world.machines.iter_mut().for_each(|machine| machine.late_ms = 10);
    for one in [author, holder] {
        world.cuts.extend(others.iter().flat_map(|&other| [(one, other), (other, one)]));
    }
    world.store_is_away = true;
    world.send(member, submission(Class::NewWork, "tail", &[2, 3]));
    let winner = |world: &World| others.into_iter().find(|it| last_term(world, *it) > term);
    others.iter().for_each(|it| world.machines[*it].bulk_bytes_per_ms = Some(1000));
    others.iter().for_each(|it| world.machines[*it].bulk_ends_at = Duration::from_secs(3600));
    world.until("an election", |world| winner(world).is_some());
    let winner = winner(&world).unwrap();
    copies[winner] = world.machines[winner].disk.copy();
    let real = world.machines[holder].disk.copy();
    world.lose_power(holder);
    world.machines[winner].is_cut_off = true;
    world.machines.iter_mut().for_each(|it| it.bulk_bytes_per_ms = None);
    world.cuts.clear();
    world.until("it is committed", |world| world.members[member].has_read("tail"));
    world.members[member].is_frozen = true;
    (world, copies, holder, real)
}

/// Bug 1381. A loss of power just after the first election would leave the same disks, so it must need no operator.
#[test]
fn a_real_disk_keeps_a_tail_that_was_committed_without_it() {
    let (mut world, mut disks, holder, real) = with_a_tail_that_was_committed_without_its_holder();
    disks[holder] = real;
    roll_back(&mut world, &disks, 0..5);
    world.machines.iter_mut().for_each(|it| it.is_cut_off = false);
    world.store_is_away = false;
    assert!(world.whole_log().contains(&"tail".to_owned()));
}

#[test]
fn so_it_does_if_it_is_put_back_after_the_old_disks_have_held_an_election() {
    let (mut world, copies, holder, real) = with_a_tail_that_was_committed_without_its_holder();
    roll_back(&mut world, &copies, 0..5);
    world.machines.iter_mut().for_each(|it| it.is_cut_off = false);
    world.run_ms(3000);
    world.restart(holder, |disk, _| *disk = real);
    world.run_ms(1000);
    world.store_is_away = false;
    goes_on_unaided_with(&mut world, "tail");
}

#[test]
fn so_it_does_if_the_first_elections_winner_has_kept_running() {
    let (mut world, mut disks, holder, real) = with_a_tail_that_was_committed_without_its_holder();
    disks[holder] = real;
    let winner = world.machines.iter().position(|it| it.is_cut_off).unwrap();
    roll_back(&mut world, &disks, (0..5).filter(|it| *it != winner));
    (world.machines[winner].is_cut_off, world.store_is_away) = (false, false);
    goes_on_unaided_with(&mut world, "tail");
}

/// It has taken its own election for committed, and Raft would never let that be replaced.
#[test]
fn a_successor_that_ran_on_in_retirement_follows_a_log_that_has_kept_the_tail() {
    let (mut world, member) = running(4, Retention::default());
    world.machines.iter_mut().for_each(|machine| machine.late_ms = 10);
    let deposed = cut_off_with_a_tail(&mut world, member);
    world.members[member].is_frozen = true;
    let successor = world.leader();
    (world.machines[successor].is_cut_off, world.machines[deposed].is_cut_off) = (true, false);
    (0..4).filter(|it| *it != successor).for_each(|it| world.restart(it, |_, _| {}));
    world.set_retired(deposed, successor, true);
    let reader = world.join_from_the_beginning(2, deposed);
    world.say(reader, "later");
    assert!(world.members[reader].has_read("tail"));
    world.machines[successor].is_cut_off = false;
    world.set_retired(deposed, successor, false);
    world.all_ready();
    world.whole_log();
}

/// No disk is harmed. `TAILS=3000` makes it a sweep, which begins at `FIRST_TAIL`.
#[test]
fn restarts_soon_after_an_election_lose_nothing_and_need_no_operator() {
    sweep("TAIL", 20, restart_soon_after_an_election);
}

#[test]
fn a_tail_that_a_cold_start_has_seen_does_not_halt_the_log_when_its_holder_restarts_last() {
    restart_soon_after_an_election(1_202_031);
}

fn restart_soon_after_an_election(seed: u64) {
    let count = replica_count(&[3, 5], seed);
    let mut world = World::new(count, Retention::default(), seed);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "ready");
    world.run_ms(1500);
    world.max_delay_ms = [1, 10, 30][world.rng.random_range(0..3)];
    let deposed = cut_off_with_a_tail(&mut world, member);
    let term = last_term(&world, deposed);
    world.until("an election", |world| (0..count).any(|it| last_term(world, it) > term));
    let mut order = Vec::from_iter(0..count);
    order.shuffle(&mut world.rng);
    order.extend((0..world.rng.random_range(0..5)).map(|_| world.rng.random_range(0..count)));
    let longest_ms = [1, 20, 300][world.rng.random_range(0..3)];
    for (turn, replica) in order.into_iter().enumerate() {
        let span_ms = world.rng.random_range(0..if turn < count { longest_ms } else { 900 });
        world.run_ms(span_ms);
        world.machines[replica].is_cut_off = false;
        world.restart(replica, |_, _| {});
    }
    world.all_ready();
    assert!(world.whole_log().starts_with(&world.members[member].texts()));
}

/// Of five, two have a deposed leader's last entry. The others have elected a successor, which has stamped nothing.
/// All lose power, and one of those voters never comes back, and is retired. `before` may leave that voter cut off until the election.
fn with_two_tails_beside_a_retired_replica(before: fn(&mut World)) -> (World, usize) {
    let (mut world, member) = running(5, Retention::default());
    before(&mut world);
    world.run_ms(1500);
    world.say(member, "paid");
    let deposed = world.leader();
    let mut seats = [0, 1, 2, 3, 4].map(|turn| (deposed + turn) % 5);
    seats.sort_by_key(|it| world.machines[*it].is_cut_off);
    world.machines[4].is_cut_off = false;
    let (minority, majority) = seats.split_at(2);
    world.machines.iter_mut().for_each(|machine| machine.late_ms = 10);
    for &one in minority {
        world.cuts.extend(majority.iter().flat_map(|&other| [(one, other), (other, one)]));
    }
    world.send(member, submission(Class::NewWork, "tail", &[2]));
    let term = last_term(&world, deposed);
    world.until("an election", |world| majority.iter().all(|it| last_term(world, *it) > term));
    world.cuts.clear();
    start_all_but(&mut world, seats[4]);
    (world, member)
}

fn start_all_but(world: &mut World, retired: usize) {
    (0..5).for_each(|replica| world.lose_power(replica));
    (0..5).filter(|it| *it != retired).for_each(|replica| world.start(replica));
    world.set_retired((retired + 1) % 5, retired, true);
    world.run_ms(10_000);
}

fn has_halted(world: &World) -> bool {
    (0..world.machines.len()).any(|replica| world.health(replica).alarms.contains_key("LOG_LOST"))
}

#[test]
fn two_uncommitted_tails_beside_a_retired_replica_do_not_halt_the_log() {
    for before in [|_: &mut World| {}, leave_one_in_doubt] {
        let (mut world, member) = with_two_tails_beside_a_retired_replica(before);
        assert!(!has_halted(&world));
        world.say(member, "end");
        assert!(world.whole_log().contains(&"paid".to_owned()));
    }
}

/// Bug 1190. The others have restarted in turn, so only their logs show that the voter's doubt was answered.
#[test]
fn two_tails_that_an_election_in_doubt_has_passed_over_do_not_halt_the_log() {
    let (mut world, member) = with_two_tails_beside_a_retired_replica(|world| {
        leave_one_in_doubt(world);
        for replica in 0..4 {
            world.run_ms(3000);
            world.restart(replica, |_, _| {});
        }
        world.run_ms(3000);
    });
    assert!(!has_halted(&world));
    world.say(member, "end");
    goes_on_unaided_with(&mut world, "paid");
}

#[test]
fn two_real_disks_beside_a_retired_replica_keep_their_last_commit() {
    let (mut world, member) = running(5, Retention::default());
    admit(&mut world, member, Policy::default());
    world.run_ms(1500);
    let (copies, leader) = (copy_disks(&world), world.leader());
    world.say(member, "paid");
    world.run_ms(10);
    let real = copy_disks(&world);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &copies, 0..5);
    world.run_ms(3000);
    for replica in [1, 2].map(|turn| (leader + turn) % 5) {
        world.restart(replica, |disk, _| *disk = real[replica].copy());
    }
    world.store_is_away = false;
    start_all_but(&mut world, leader);
    goes_on_unaided_with(&mut world, "paid");
}

/// The first append is repeated after a snapshot, while the replica is still behind its mark.
#[test]
fn an_empty_disk_is_not_turned_away_for_a_late_append_from_before_its_snapshot() {
    let retention = Retention { local_bytes: 6 << 20, backlog_bytes: 64 << 20, ..SMALL };
    let mut world = World::new(3, retention, 0);
    let leader = world.leader();
    let member = world.join_from_the_beginning(2, 0);
    world.store_is_away = true;
    (0..80).for_each(|number| world.say(member, &format!("{number:1024}").repeat(100)));
    world.run_ms(500);
    let wiped = (leader + 1) % 3;
    world.restart(wiped, |disk, _| *disk = FakeDisk::default());
    world.machines[leader].repeats_after_ms = Some(4000);
    world.machines[wiped].bulk_bytes_per_ms = Some(1000);
    let is_under_way =
        |it: &mut World| it.machines[wiped].bulk_ends_at > it.now + Duration::from_millis(100);
    world.until("the first append has left", is_under_way);
    let machine = &mut world.machines[leader];
    (machine.repeats_after_ms, machine.max_message_bytes) = (None, Some(50_000));
    world.store_is_away = false;
    world.until("a snapshot has left", |world| world.machines[leader].snapshots_sent > 0);
    world.machines[leader].max_message_bytes = None;
    world.all_ready();
}

/// The old disks have elected a leader, which has yet to commit. The real disks end later in the same epoch, and are no second branch.
#[test]
fn half_of_an_even_count_put_back_after_an_election_among_old_disks_keep_their_commit() {
    let (mut world, member) = running(4, Retention::default());
    admit(&mut world, member, Policy::default());
    let old = copy_disks(&world);
    world.say(member, "paid");
    let real = copy_disks(&world);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &old, 0..4);
    world.machines.iter_mut().for_each(|it| it.late_ms = 10);
    let leads = |world: &World| (0..4).find(|it| world.is_waiting_for(*it, "the leader to check"));
    world.until("one is elected", |world| leads(world).is_some());
    let leader = leads(&world).unwrap();
    roll_back(&mut world, &real, [1, 2].map(|turn| (leader + turn) % 4).into_iter());
    (world.members[member].is_frozen, world.store_is_away) = (false, false);
    goes_on_unaided_with(&mut world, "paid");
}

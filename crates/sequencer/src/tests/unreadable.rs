//! An archive whose objects are sound, while reads of one of them fail.

use std::time::Duration;

use object_store::path::Path;
use stream::{MemberId, Timestamp};

use super::SMALL;
use super::archive::{alarm, pruned_through, trade};
use super::damage::{
    flip_last_bit, get, names, review_at, try_review_at, with_a_member_long_stopped,
    with_a_stopped_member,
};
use super::lost_disks::{running, stays_halted};
use super::old_disks::{
    copy_disks, halts_before_anything_new, join_a_latecomer, roll_back, running_with_two_members,
};
use super::pruning::{delete, reads_from_the_beginning, start_of_newest_segment, stored_bytes};
use super::world::World;
use crate::Retention;
use crate::archive::{Backups, Pruning};

/// The oldest is first.
fn notes_of(world: &World, replica: usize) -> Vec<Path> {
    let seat = |path: &Path| path.filename().unwrap().parse::<usize>().unwrap() % 8;
    names(world, "heads").into_iter().filter(|it| seat(it) == replica).collect()
}

/// The latest. Its earlier ones are deleted, so that they cannot stand in for it.
fn note_of(world: &World, replica: usize) -> Path {
    let mut notes = notes_of(world, replica);
    let latest = notes.pop().unwrap();
    delete(world, &notes);
    latest
}

/// The disks are put back to when the first of two leaders led, and the member that has read more is silent.
/// `harm` is given both leaders' notes. Returns a member that would go on from the old disks.
fn old_disks_after_two_leaders(harm: impl FnOnce(&mut World, [Path; 2])) -> (World, usize) {
    let (mut world, member) = running_with_two_members();
    world.run_ms(2000);
    let (first, copies) = (world.leader(), copy_disks(&world));
    world.lose_power(first);
    world.say(member, "lost");
    world.run_ms(1100);
    world.members[member].is_frozen = true;
    let notes = [first, world.leader()].map(|it| note_of(&world, it));
    harm(&mut world, notes);
    roll_back(&mut world, &copies, 0..3);
    let latecomer = join_a_latecomer(&mut world);
    (world, latecomer)
}

fn orders_nothing(world: &mut World, latecomer: usize) {
    world.run_ms(20_000);
    assert!(world.members[latecomer].read.is_empty(), "the short log has gone on");
    assert!((0..3).all(|replica| world.is_waiting_for(replica, "the leader to check")));
}

#[test]
fn an_earlier_note_does_not_vouch_for_old_disks_while_the_latest_cannot_be_read() {
    let (mut world, latecomer) =
        old_disks_after_two_leaders(|world, [_, latest]| world.unreadable = Some(latest));
    orders_nothing(&mut world, latecomer);
    world.unreadable = None;
    halts_before_anything_new(&mut world, latecomer);
}

#[test]
fn an_earlier_note_does_not_vouch_for_old_disks_if_the_latest_is_damaged() {
    let (mut world, latecomer) =
        old_disks_after_two_leaders(|world, [_, latest]| flip_last_bit(world, &latest));
    orders_nothing(&mut world, latecomer);
}

#[test]
fn a_note_halts_old_disks_although_another_cannot_be_read() {
    let (mut world, latecomer) =
        old_disks_after_two_leaders(|world, [earlier, _]| world.unreadable = Some(earlier));
    halts_before_anything_new(&mut world, latecomer);
}

#[test]
fn a_store_with_a_damaged_note_vouches_again_once_a_leader_has_run() {
    let (mut world, member) = running_with_two_members();
    world.run_ms(2000);
    let first = world.leader();
    world.lose_power(first);
    flip_last_bit(&world, &note_of(&world, first));
    world.say(member, "kept");
    world.run_ms(2000);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.all_ready();
}

#[test]
fn a_note_that_cannot_be_read_is_named_and_left_alone_and_stops_no_other() {
    for is_the_leaders in [true, false] {
        let (mut world, _) = running_with_two_members();
        world.run_ms(2000);
        let first = world.leader();
        world.lose_power(first);
        world.run_ms(3000);
        let leader = world.leader();
        let own = note_of(&world, leader);
        let victim = if is_the_leaders { own.clone() } else { note_of(&world, first) };
        let before = get(&world, &victim);
        world.unreadable = Some(victim.clone());
        world.run_ms(3000);
        assert!(alarm(&mut world, "ARCHIVE_FAILING").unwrap().contains(victim.as_ref()));
        assert_eq!(get(&world, &victim), before);
        assert_eq!(notes_of(&world, leader) == [own], is_the_leaders);
        world.unreadable = None;
        world.until("the alarm ends", |world| alarm(world, "ARCHIVE_FAILING").is_none());
    }
}

/// Bug 5086.
#[test]
fn notes_neither_pile_up_nor_use_a_name_twice() {
    let (mut world, _) = running_with_two_members();
    let mut seen = std::collections::BTreeMap::new();
    for round in 0..300 {
        if round % 50 == 0 {
            let leader = world.leader();
            world.restart(leader, |_, _| {});
        }
        world.run_ms(100);
        for name in names(&world, "heads") {
            let note = get(&world, &name);
            assert_eq!(*seen.entry(name).or_insert(note.clone()), note);
        }
        assert!((0..3).all(|replica| notes_of(&world, replica).len() <= 2));
    }
    assert!(seen.len() > 20);
}

/// Bug 5086. No segment is due meanwhile.
#[test]
fn a_store_that_takes_no_notes_raises_an_alarm_until_it_does() {
    let (mut world, _) = running_with_two_members();
    world.run_ms(2000);
    world.store_room_bytes = Some(stored_bytes(&world));
    world.run_ms(1100);
    let what = alarm(&mut world, "ARCHIVE_FAILING").unwrap();
    assert!(what.contains("takes no notes"), "{what}");
    world.store_room_bytes = None;
    world.run_ms(1100);
    assert_eq!(alarm(&mut world, "ARCHIVE_FAILING"), None);
}

#[test]
fn a_reader_waits_for_a_segment_that_cannot_be_read_and_is_told_of_no_loss() {
    let (mut world, _, segment) = with_a_member_long_stopped();
    world.unreadable = Some(segment);
    let stopped = world.join_from_the_beginning(3, 0);
    world.members[stopped].may_lose = true;
    world.run_ms(5000);
    assert_eq!(world.members[stopped].lost_through, None);
    assert!(!world.members[stopped].has_read("commit") && names(&world, "gaps").is_empty());
    world.unreadable = None;
    world.until("it is read", |world| world.members[stopped].has_read("commit"));
}

#[test]
fn pruning_deletes_nothing_while_it_cannot_read_a_segment_or_its_marker_and_then_goes_on() {
    for folder in ["segments", "pruned"] {
        let (mut world, _, segment) = with_a_stopped_member();
        let backups = Backups::from([2, 3, 4].map(|id| (MemberId(id), Timestamp::MAX)));
        let mut anchors = backups.clone();
        anchors.remove(&MemberId(3));
        let at = start_of_newest_segment(&world);
        let pruning = Pruning { backups, anchors, older_than: at, ..Pruning::default() };
        let victim = if folder == "segments" { segment } else { names(&world, folder).remove(0) };
        let archived = |world: &World| ["segments", "pruned", "gaps"].map(|it| names(world, it));
        let before = archived(&world);
        let failure =
            try_review_at(at, &mut world, pruning.clone(), Some(victim.clone()), u64::MAX);
        assert_eq!(archived(&world), before);
        assert!(failure.unwrap_err().contains(victim.as_ref()));

        review_at(at, &mut world, pruning, u64::MAX);
        assert!(pruned_through(&world) > at.minus(Duration::from_secs(1)));
        assert_eq!(names(&world, "gaps"), []);
        reads_from_the_beginning(&mut world, 3, "commit");
    }
}

/// The member would find none of its backups between the two offsets, and raise a false alarm.
#[test]
fn a_new_leader_that_is_held_up_short_of_the_archives_end_says_nothing_of_what_is_pruned() {
    let (mut world, active, _) = with_a_stopped_member();
    let outbox = &world.members[active].outbox;
    let (archived, pruned) = (outbox.archived_through(), outbox.pruned_through());
    assert!(pruned > Timestamp::ZERO);
    world.unreadable = names(&world, "segments").into_iter().rev().nth(3);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.all_ready();
    world.run_ms(5000);
    let outbox = &world.members[active].outbox;
    assert!((pruned..archived).contains(&outbox.archived_through()));
    assert_eq!(outbox.pruned_through(), Timestamp::ZERO);
    world.unreadable = None;
    world.until("it is told", |world| world.members[active].outbox.pruned_through() == pruned);
}

#[test]
fn a_marker_or_a_registry_that_cannot_be_read_is_named_and_stops_no_upload() {
    for folder in ["pruned", "registries"] {
        let (mut world, active, _) = with_a_stopped_member();
        let victim = names(&world, folder).pop().unwrap();
        world.unreadable = Some(victim.clone());
        trade(&mut world, active, 12);
        let checkpoint = names(&world, "ends").pop();
        trade(&mut world, active, 2);
        assert!(names(&world, "ends").pop() > checkpoint);
        assert!(alarm(&mut world, "ARCHIVE_FAILING").unwrap().contains(victim.as_ref()));
    }
}

#[test]
fn a_new_object_that_cannot_be_read_back_is_not_taken_for_a_full_store() {
    for folder in ["kept", "pruned"] {
        let (mut world, ..) = with_a_stopped_member();
        let backups = Backups::from([2, 3, 4].map(|id| (MemberId(id), Timestamp::MAX)));
        let anchors = Backups::from([(MemberId(2), Timestamp::MAX)]);
        let (at, untouched) = (start_of_newest_segment(&world), world.store.fork());
        let pruning = Pruning { backups, anchors, older_than: at, ..Pruning::default() };
        // A first run shows what the object will be called.
        review_at(at, &mut world, pruning.clone(), u64::MAX);
        let victim = names(&world, folder).pop();
        world.store = untouched;
        let held = |world: &World| ["segments", "reserve"].map(|it| names(world, it));
        let before = held(&world);
        try_review_at(at, &mut world, pruning, victim, u64::MAX).unwrap_err();
        assert_eq!(held(&world), before, "{folder}");
    }
}

#[test]
fn a_log_that_has_forked_leaves_the_archive_alone_whichever_object_cannot_be_read() {
    for folder in ["heads", "ends", "registries"] {
        for archive_ms in [1000, 0, 60_000] {
            let (mut world, member) = running(3, Retention { archive_ms, ..SMALL });
            let idle = world.join_from_the_beginning(3, 0);
            let now = world.true_time();
            world.run_ms(1000);
            world.members[idle].outbox.backed_up(now);
            let copies = copy_disks(&world);
            trade(&mut world, member, 4);
            assert_eq!(pruned_through(&world) > now, archive_ms < 60_000);
            world.members[idle].is_frozen = true;
            (world.members[member].is_frozen, world.store_is_away) = (true, true);
            roll_back(&mut world, &copies, 0..3);
            let latecomer = world.join_from_the_beginning(2, 0);
            trade(&mut world, latecomer, 1);
            world.say(latecomer, "forked");

            world.unreadable = names(&world, folder).pop();
            world.store_is_away = false;
            let archived = |world: &World| ["segments", "ends"].map(|it| names(world, it));
            let before = archived(&world);
            world.run_ms(10_000);
            assert_eq!(archived(&world), before, "{folder}, kept for {archive_ms} ms");
            world.unreadable = None;
            stays_halted(&mut world);
        }
    }
}

#[test]
fn a_note_or_a_checkpoint_that_cannot_be_read_stops_no_upload_after_a_start() {
    for folder in ["heads", "ends", "registries"] {
        let (mut world, member) = running(3, Retention { archive_ms: 60_000, ..SMALL });
        trade(&mut world, member, 2);
        world.unreadable = names(&world, folder).pop();
        (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
        trade(&mut world, member, 4);
        let newest = names(&world, "segments").pop();
        trade(&mut world, member, 1);
        assert!(names(&world, "segments").pop() > newest, "{folder}");
    }
}

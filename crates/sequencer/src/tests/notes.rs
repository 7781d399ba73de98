//! The leader's notes in an object store that is slow, and never away. One participant is down throughout.

use std::time::Duration;

use super::archive::{alarm, trade};
use super::damage::{get, names, put};
use super::lost_disks::{running, stays_halted};
use super::old_disks::{admit, copy_disks, halts_before_anything_new, join_a_latecomer, roll_back};
use super::pruning::delete;
use super::world::World;
use super::{SMALL, submission};
use crate::Retention;
use crate::archive::Note;

fn with_a_member_down(count: usize, retention: Retention) -> (World, usize) {
    let (mut world, member) = running(count, retention);
    admit(&mut world, member, stream::Policy::default());
    (world, member)
}

fn restart_all(world: &mut World) -> Duration {
    let began = world.now;
    (0..world.machines.len()).for_each(|replica| world.restart(replica, |_, _| {}));
    world.all_ready();
    world.now - began
}

#[test]
fn a_store_that_takes_half_a_second_for_each_request_vouches_whenever_the_power_fails() {
    for (count, phase_ms) in [4, 6].into_iter().flat_map(|it| (0..5).map(move |n| (it, n * 900))) {
        let (mut world, _) = with_a_member_down(count, Retention::default());
        world.store_request_ms = 500;
        world.run_ms(3000 + phase_ms);
        // This store takes a note as its job begins, so only the pace shows how old they get.
        for _ in 0..3 {
            let latest = names(&world, "heads").pop();
            world.run_ms(1100);
            assert!(names(&world, "heads").pop() > latest);
        }
        assert_eq!(alarm(&mut world, "ARCHIVE_FAILING"), None);
        restart_all(&mut world);
    }
}

#[test]
fn a_new_leader_leaves_no_gap_in_the_notes_however_long_a_listing_takes() {
    for phase_ms in [500, 2000, 3500, 5000] {
        let (mut world, _) = with_a_member_down(4, Retention::default());
        (world.store_request_ms, world.delete_markers_ms) = (500, 5000);
        let (leader, before) = (world.leader(), names(&world, "heads"));
        world.ask_to_stop(leader);
        world.run_ms(phase_ms);
        world.lose_power(leader);
        world.run_ms(4000);
        assert!(names(&world, "heads").iter().filter(|it| !before.contains(it)).count() >= 2);
        assert_eq!(alarm(&mut world, "ARCHIVE_FAILING"), None);
        restart_all(&mut world);
    }
}

#[test]
fn a_restart_does_not_wait_for_the_delete_markers_of_old_notes() {
    let (mut world, member) = with_a_member_down(4, SMALL);
    trade(&mut world, member, 1);
    world.delete_markers_ms = 600_000;
    world.run_ms(10_000);
    assert!(names(&world, "heads").len() <= 3);
    assert!(restart_all(&mut world) < Duration::from_secs(3));
}

#[test]
fn notes_that_are_too_slow_to_vouch_raise_an_alarm_until_they_are_prompt() {
    let (mut world, _) = with_a_member_down(4, Retention::default());
    world.store_request_ms = 1500;
    world.run_ms(7000);
    let what = alarm(&mut world, "ARCHIVE_FAILING").unwrap();
    assert!(what.contains("for each note"), "{what}");
    world.store_request_ms = 0;
    world.run_ms(3000);
    assert_eq!(alarm(&mut world, "ARCHIVE_FAILING"), None);
}

/// Their names are far before the archive's end, where a listing begins.
#[test]
fn the_notes_of_earlier_formats_vouch_and_object() {
    for (format, is_rolled_back) in (4..=7).flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, member) = with_a_member_down(4, SMALL);
        trade(&mut world, member, 1);
        world.run_ms(500);
        let copies = copy_disks(&world);
        world.say(member, "lost");
        world.run_ms(1100);
        (0..4).for_each(|replica| world.lose_power(replica));
        world.members[member].is_frozen = true;
        let notes = names(&world, "heads");
        let (latest, name) = (notes.last().unwrap(), if format < 7 { 1 } else { 801 });
        let name = format!("heads/{name:020}").into();
        let version = base::version::Version(format);
        put(&world, &name, Note::moved(&world.key, (latest, &name), version, get(&world, latest)));
        delete(&world, &notes);
        if is_rolled_back {
            roll_back(&mut world, &copies, 0..4);
            let latecomer = join_a_latecomer(&mut world);
            halts_before_anything_new(&mut world, latecomer);
        } else {
            restart_all(&mut world);
        }
    }
}

/// The store was rolled back with the disks, and the real one then takes its place between two requests.
#[test]
fn a_forked_log_leaves_no_note_in_the_real_store() {
    let (mut world, member) = running(4, Retention::default());
    let (copies, earlier) = (copy_disks(&world), world.store.fork());
    world.say(member, "lost");
    world.run_ms(1100);
    world.members[member].is_frozen = true;
    roll_back(&mut world, &copies, 0..4);
    let (notes, real) = (names(&world, "heads"), std::mem::replace(&mut world.store, earlier));
    let latecomer = world.join_from_the_beginning(3, 0);
    world.send(latecomer, submission(stream::Class::NewWork, "forked", &[3]));
    world.until("it has forked", |world| world.members[latecomer].has_read("forked"));
    world.run_ms(3500);
    world.store = real;
    stays_halted(&mut world);
    assert_eq!(names(&world, "heads"), notes);
}

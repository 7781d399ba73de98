//! The object store is away for longer than the replicas' memory lasts, so the archive's backlog waits on their disks.

use futures::executor::block_on;
use object_store::ObjectStoreExt;
use stream::{Class, Start};

use super::archive::alarm;
use super::damage::names;
use super::disk::FakeDisk;
use super::lost_disks::running;
use super::world::World;
use super::{SMALL, submission};
use crate::entry::Entry;
use crate::{Disk, Log, Retention, Seat};

const SEGMENTS: usize = 150;

/// Member 3 has read none of it.
fn with_a_backlog(retention: Retention) -> (World, usize) {
    let (mut world, member) = running(3, retention);
    build_a_backlog(&mut world, member);
    (world, member)
}

fn build_a_backlog(world: &mut World, member: usize) {
    world.store_is_away = true;
    for number in 0..SEGMENTS {
        world.send(member, submission(Class::NewWork, format!("{number:4096}"), &[2, 3]));
        world.run_ms(100);
    }
    world.say(member, "last");
}

#[test]
fn a_backlog_leaves_memory_and_is_not_all_read_back_at_a_start() {
    let (mut world, _) = with_a_backlog(SMALL);
    let (whole, seat) = (SEGMENTS * SMALL.segment_bytes, Seat::new(0, 3).unwrap());
    assert!(world.replica(0).unwrap().bytes_in_memory() < whole / 3);

    world.lose_power(0);
    let disk = world.machines[0].disk.copy();
    let (_, recovered) = Log::open_within(disk, seat, SMALL.resident_bytes()).unwrap();
    assert!(recovered.entries().iter().map(|it| it.data.len()).sum::<usize>() < whole / 3);
    assert!(!recovered.entries().iter().rev().take(48).any(Entry::is_outline));
}

#[test]
fn a_backlog_is_served_to_readers_and_empty_disks_and_outlasts_restarts() {
    let (mut world, member) = with_a_backlog(SMALL);
    let written = world.members[member].texts();
    for replica in 0..3 {
        world.restart(replica, |disk, _| *disk = FakeDisk::default());
        world.all_ready();
        world.restart((replica + 1) % 3, |_, _| {});
        world.all_ready();
    }
    assert!(world.whole_log().starts_with(&written));
    assert!(world.machines.iter().all(|it| it.pages_read > SEGMENTS));
}

#[test]
fn a_backlog_is_archived_whole_and_leaves_the_disks_once_the_store_is_back() {
    // The absent member reads from the archive, or from what the replicas have kept for it.
    for spare_bytes in [0, 8 << 10] {
        let (mut world, member) = with_a_backlog(Retention { spare_bytes, ..SMALL });
        world.store_is_away = false;
        let files = |disk: &mut FakeDisk| disk.list().unwrap().len();
        world.until("the disks have room again", |world| {
            world.machines.iter_mut().all(|it| files(&mut it.disk) < SEGMENTS / 5)
        });
        assert!(names(&world, "segments").len() >= SEGMENTS);
        world.store_is_away = spare_bytes > 0;
        let absent = world.join_from_the_beginning(3, 0);
        world.until("it has read all", |world| world.members[absent].has_read("last"));
        assert_eq!(world.members[absent].texts(), world.members[member].texts());
    }
}

/// The lost leader has archived a segment, and not its checkpoint. A follower is the first to find it.
#[test]
fn a_segment_that_has_left_memory_takes_the_place_of_an_abandoned_one() {
    let (mut world, member) = running(3, SMALL);
    let survivor = (world.leader() + 1) % 3;
    world.say(member, &"x".repeat(SMALL.segment_bytes));
    world.say(member, "kept");
    let kept = Start::After(world.members[member].position);
    world.run_ms(100);
    world.lose_power(survivor);
    world.say(member, &"y".repeat(SMALL.segment_bytes));
    world.run_ms(100);
    world.members[member].is_frozen = true;
    names(&world, "ends").iter().for_each(|it| block_on(world.store.delete(it)).unwrap());
    for lost in (0..3).filter(|it| *it != survivor) {
        world.restart(lost, |disk, _| *disk = FakeDisk::default());
    }
    world.start(survivor);
    world.resume_log();
    let leader = world.leader();
    let member = world.join(2, kept, survivor);
    build_a_backlog(&mut world, member);
    assert_eq!(names(&world, "abandoned"), []);

    (world.store_is_away, world.machines[leader].lacks_store) = (false, true);
    world.until("it is set aside", |world| !names(world, "abandoned").is_empty());
    world.machines[leader].lacks_store = false;
    world.until("all is archived", |world| names(world, "segments").len() >= SEGMENTS);
    assert!(world.whole_log().concat().contains(&world.members[member].texts().concat()));
}

#[test]
fn a_replica_that_cannot_read_its_backlog_back_ends_and_is_repaired() {
    let (mut world, member) = with_a_backlog(SMALL);
    let (written, machine) = (world.members[member].texts(), &mut world.machines[1]);
    let mut files = machine.disk.list().unwrap();
    files.sort_unstable();
    machine.disk.truncate(&files[10], 1000).unwrap();
    machine.may_end = true;
    world.join_from_the_beginning(3, 1);
    world.until("it ends", |world| world.machines[1].ended_with.is_some());
    assert_eq!(world.machines[1].ended_with.as_deref(), Some("DATA_DIR_UNUSABLE"));
    world.start(1);
    world.all_ready();
    assert!(world.whole_log().starts_with(&written));
}

#[test]
fn the_alarm_says_for_how_long_the_backlog_has_room() {
    let (mut world, member) = with_a_backlog(Retention { backlog_bytes: 2 << 20, ..SMALL });
    let said = alarm(&mut world, "ARCHIVE_FAILING").unwrap();
    let seconds: u64 =
        said.strip_suffix(" seconds").unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    let began = world.now;
    while !alarm(&mut world, "ARCHIVE_FAILING").unwrap().ends_with("new work is refused") {
        world.send(member, submission(Class::NewWork, vec![0; 4096], &[2, 3]));
        world.run_ms(100);
    }
    assert!((world.now - began).as_secs().abs_diff(seconds) <= seconds / 4, "{said}");
}

#[test]
fn disks_that_a_backlog_has_filled_free_themselves_though_every_replica_has_restarted() {
    for restarts in 1..4 {
        let (mut world, member) = with_a_backlog(SMALL);
        let written = world.members[member].texts();
        for machine in &world.machines {
            // Less than it holds, so that what a start gives back is no room for an entry.
            let room_bytes = machine.disk.all_bytes() - (64 << 10);
            machine.disk.0.borrow_mut().room_bytes = Some(room_bytes);
        }
        for _ in 0..restarts {
            (0..3).for_each(|replica| world.lose_power(replica));
            (0..3).for_each(|replica| world.start(replica));
            world.run_ms(3000);
        }
        assert!((0..3).all(|replica| !world.health(replica).ready));
        world.store_is_away = false;
        world.all_ready();
        world.say(member, "afterwards");
        assert!(world.whole_log().starts_with(&written));
    }
}

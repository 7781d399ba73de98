//! The archive keeps within its budget, and what that costs whom.

use std::num::NonZero;

use stream::{Class, Promise};

use super::archive::{alarm, trade};
use super::damage::names;
use super::pruning::{delete, reads_from_the_beginning, stored_bytes};
use super::world::World;
use super::{SMALL, submission};
use crate::Retention;

const BUDGET_BYTES: u64 = 1 << 20;

/// Member 2 trades and backs up, and member 3 is down.
fn with_a_member_down() -> World {
    let retention =
        Retention { archive_bytes: NonZero::new(BUDGET_BYTES), segment_ms: 1000, ..SMALL };
    let mut world = World::new(3, retention, 0);
    let [active, down] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.members[down].is_frozen = true;
    world.send(active, submission(Class::NewWork, "first", &[2, 3]));
    world
}

/// Member 2 offers 25 KB. Returns how many of those ten submissions its outbox took.
fn one_second(world: &mut World, recipients: &[u16]) -> usize {
    let offer = |_: &_| {
        let member = &mut world.members[0];
        let is_taken =
            member.outbox.send(submission(Class::NewWork, vec![0; 2500], recipients)).is_ok();
        member.outbox.backed_up(member.position.offset);
        world.run_ms(100);
        is_taken
    };
    let taken = (0..10).filter(offer).count();
    assert!(stored_bytes(world) < BUDGET_BYTES);
    taken
}

#[test]
fn a_member_that_is_down_neither_fills_the_archive_nor_stops_the_others() {
    let mut world = with_a_member_down();
    for _ in 0..100 {
        world.send(0, submission(Class::NewWork, "late", &[3]));
        assert_eq!(one_second(&mut world, &[2]), 10);
        assert_eq!(alarm(&mut world, "ARCHIVE_FILLING"), None);
    }
    world.send(0, submission(Class::NewWork, "last", &[3]));
    let returned = reads_from_the_beginning(&mut world, 3, "last");
    assert_eq!(world.members[returned].texts().iter().filter(|it| *it == "late").count(), 100);
}

#[test]
fn new_work_is_refused_after_an_alarm_and_before_the_budget_is_used_up_until_a_backup_makes_room() {
    let (mut world, mut warned_for_s) = (with_a_member_down(), 0);
    let is_refused = (0..60).any(|_| {
        warned_for_s += usize::from(alarm(&mut world, "ARCHIVE_FILLING").is_some());
        one_second(&mut world, &[2, 3]) == 0
    });
    assert!(is_refused && warned_for_s >= 5, "{warned_for_s}");
    assert!((0..20).all(|_| one_second(&mut world, &[2, 3]) == 0));
    assert!(alarm(&mut world, "ARCHIVE_FILLING").unwrap().contains("new work is refused"));
    let leader = world.leader();
    assert!(world.is_waiting_for(leader, "room in the archive"), "{:?}", world.health(leader));

    world.send(0, submission(Class::Completion, "vote", &[3]));
    let returned = reads_from_the_beginning(&mut world, 3, "vote");
    let position = world.members[returned].position;
    world.members[returned].outbox.backed_up(position.offset);
    world.until("the alarm ends", |world| alarm(world, "ARCHIVE_FILLING").is_none());
    world.run_ms(500);
    assert_eq!(one_second(&mut world, &[2]), 10);
}

#[test]
fn between_the_marks_a_leader_goes_on_refusing_but_none_begins_to() {
    let mut world = with_a_member_down();
    assert!((0..60).any(|_| one_second(&mut world, &[2, 3]) == 0));
    (0..3).for_each(|_| _ = one_second(&mut world, &[2]));
    // Some room is made, but not enough.
    delete(&world, names(&world, "kept").into_iter().nth_back(1).as_slice());
    (0..3).for_each(|_| _ = one_second(&mut world, &[2]));
    let is_refusing = |world: &mut World| {
        let said = alarm(world, "ARCHIVE_FILLING").unwrap();
        let percent: u64 = said.split([' ', '%']).find_map(|it| it.parse().ok()).unwrap();
        assert!((80..90).contains(&percent), "{said}");
        said.contains("new work is refused")
    };
    assert!(is_refusing(&mut world));
    let ordered =
        |world: &World| world.members[0].read.iter().filter(|it| it.common.len() == 2500).count();
    let before = ordered(&world);
    (0..5).for_each(|_| _ = one_second(&mut world, &[2]));
    assert_eq!(ordered(&world), before);

    // After the first restart no replica has seen the upper mark.
    world.members[0].is_frozen = true;
    for restarts_all in [true, false] {
        let leader = world.leader();
        for replica in (0..3).filter(|it| restarts_all || *it == leader) {
            world.restart(replica, |_, _| {});
        }
        let other = world.join_from_the_beginning(4, 0);
        world.send(other, submission(Class::NewWork, "taken", &[4]));
        world.leader();
        world.run_ms(3000);
        assert!(!is_refusing(&mut world));
        world.until("its outbox is empty", |it| it.members[other].outbox.is_empty());
    }
}

/// The backlog is twice the budget, and member 2 has no backup from within the outage. Returns the most that was stored.
fn come_back_from_an_outage(is_another_away: bool) -> (World, u64) {
    let retention =
        Retention { archive_bytes: NonZero::new(BUDGET_BYTES), segment_ms: 1000, ..SMALL };
    let mut world = World::new(3, retention, 0);
    let active = world.join_from_the_beginning(2, 0);
    trade(&mut world, active, 2);
    let anchor = world.members[active].position.offset;
    world.store_is_away = true;
    if is_another_away {
        world.say(active, "for the other");
    }
    for _ in 0..BUDGET_BYTES / (2 << 10) {
        world.send(active, submission(Class::NewWork, vec![0; 4 << 10], &[2]));
        world.run_ms(10);
    }
    world.run_ms(200);
    world.store_is_away = false;
    let (mut backups, mut most) = (vec![anchor], 0);
    for tenths in 0..400 {
        let member = &mut world.members[active];
        backups.extend((tenths % 5 == 0).then_some(member.position.offset));
        let anchor = backups.iter().rfind(|it| **it <= member.outbox.archived_through());
        let anchor = *anchor.unwrap_or(&backups[0]);
        member.outbox.backed_up(Promise { through: backups[backups.len() - 1], anchor });
        world.run_ms(100);
        most = most.max(stored_bytes(&world));
    }
    world.all_ready();
    assert_eq!(one_second(&mut world, &[2]), 10);
    assert_eq!(names(&world, "gaps"), []);
    (world, most)
}

#[test]
fn a_backlog_is_uploaded_only_as_far_as_the_budget_and_the_rest_is_skipped() {
    let (_, most) = come_back_from_an_outage(false);
    // The reserve, the checkpoints and the notes are not counted.
    assert!(most < BUDGET_BYTES + BUDGET_BYTES / 8, "{most}");
}

#[test]
fn a_member_that_is_down_keeps_a_backlog_from_being_skipped_but_not_the_others_from_trading() {
    let (mut world, _) = come_back_from_an_outage(true);
    reads_from_the_beginning(&mut world, 3, "for the other");
}

//! The archive keeps within its budget, and what that costs whom.

use std::num::NonZero;

use stream::Class;

use super::archive::alarm;
use super::pruning::{reads_from_the_beginning, stored_bytes};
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

    world.send(0, submission(Class::Completion, "vote", &[3]));
    let returned = reads_from_the_beginning(&mut world, 3, "vote");
    let position = world.members[returned].position;
    world.members[returned].outbox.backed_up(position.offset);
    world.until("the alarm ends", |world| alarm(world, "ARCHIVE_FILLING").is_none());
    world.run_ms(500);
    assert_eq!(one_second(&mut world, &[2]), 10);
}

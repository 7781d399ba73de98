//! A replica is moved to a new machine while its old one is only frozen, and the old one wakes.

use stream::Class;

use super::lost_disks::running;
use super::submission;
use super::world::{Machine, World};
use crate::Retention;

/// Returns the old machine too. Replica 1 is cut off, and lacks what the new one and replica 2 have committed.
fn replaced() -> (World, Machine) {
    let (mut world, member) = running(3, Retention::default());
    let mut old = Machine::default();
    world.swap_machine(0, &mut old);
    world.start(0);
    world.all_ready();
    world.machines[1].is_cut_off = true;
    world.say(member, "paid");
    world.run_ms(1000);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    (world.machines[1].is_cut_off, old.may_end) = (false, true);
    (world, old)
}

fn orders_nothing(world: &mut World) {
    let member = world.join_from_the_beginning(3, 1);
    world.send(member, submission(Class::NewWork, "paid again", &[3]));
    world.run_ms(10_000);
    assert!(!world.members[member].has_read("paid again"));
}

#[test]
fn the_old_process_makes_no_second_majority_and_ends() {
    let (mut world, mut other) = replaced();
    world.machines[2].is_cut_off = true;
    world.swap_machine(0, &mut other);
    orders_nothing(&mut world);
    assert_eq!(world.machines[0].ended_with.as_deref(), Some("SEQUENCER_REPLACED"));

    world.swap_machine(0, &mut other);
    world.machines[2].is_cut_off = false;
    world.all_ready();
}

#[test]
fn a_replica_that_restarts_and_reaches_the_old_process_does_not_count_it() {
    let (mut world, mut other) = replaced();
    world.swap_machine(0, &mut other);
    world.cuts.extend([(0, 2), (2, 0)]);
    world.restart(1, |_, _| {});
    world.run_ms(3000);
    assert!(world.is_waiting_for(1, "sequencer-"), "{:?}", world.health(1));

    world.swap_machine(0, &mut other);
    world.cuts.clear();
    world.all_ready();
}

/// The old process wakes to orders that it has missed, which send it through the restart rule.
#[test]
fn the_old_process_does_not_take_back_a_seat_that_was_retired_and_reinstated() {
    let (mut world, member) = running(5, Retention::default());
    let mut other = Machine::default();
    world.swap_machine(4, &mut other);
    world.set_retired(0, 4, true);
    world.say(member, "without it");
    world.run_ms(500);
    world.start(4);
    world.set_retired(0, 4, false);
    world.all_ready();

    other.may_end = true;
    world.swap_machine(4, &mut other);
    world.run_ms(5000);
    assert_eq!(world.machines[4].ended_with.as_deref(), Some("SEQUENCER_REPLACED"));
    world.swap_machine(4, &mut other);
    world.run_ms(3000);
    world.all_ready();
}

/// The old machine was left at some moment of its start, and hears the run of replica 1 that there was then.
#[test]
#[should_panic(expected = "known issue 9405")]
fn an_old_process_that_never_joined_ends_no_other_replica() {
    for (lead_ms, left_after_ms) in
        [0, 2, 60].into_iter().flat_map(|it| (1..9).map(move |ms| (it, ms)))
    {
        let (mut world, member) = running(4, Retention::default());
        world.lose_power(1);
        world.restart(2, |_, _| {});
        world.run_ms(lead_ms);
        world.start(1);
        world.run_ms(left_after_ms);
        let mut other = Machine::default();
        world.swap_machine(2, &mut other);
        world.restart(1, |_, _| {});
        world.start(2);
        world.all_ready();

        world.cuts.extend([1, 2].into_iter().flat_map(|it| [(it, 0), (0, it), (it, 3), (3, it)]));
        other.may_end = true;
        world.swap_machine(2, &mut other);
        world.machines[1].may_end = true;
        world.run_ms(3000);
        assert_eq!(
            world.machines[1].ended_with, None,
            "known issue 9405: {lead_ms} and {left_after_ms} ms"
        );
        world.cuts.clear();
        world.restart(2, |_, _| {});
        world.say(member, "after");
    }
}

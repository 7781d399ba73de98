//! A ledger gains replicas. The new ones start on empty disks, and the old ones restart with the longer list.

use rand::RngExt;
use rand::seq::SliceRandom;
use stream::Class;

use super::lost_disks::{running, stays_halted};
use super::world::World;
use super::{SMALL, submission};
use crate::Retention;

const GROWTHS: [(usize, usize); 4] = [(3, 4), (3, 6), (4, 6), (5, 6)];

/// Every replica that starts from now on lists so many.
fn list(world: &mut World, count: usize) {
    world.machines.resize_with(count, Default::default);
}

#[test]
fn no_commit_is_lost_in_whatever_order_the_replicas_restart_into_a_larger_count() {
    for (seed, (before, after)) in (0..24).zip(GROWTHS.into_iter().cycle()) {
        let mut world = World::new(before, SMALL, seed);
        list(&mut world, after);
        let member = world.join_from_the_beginning(2, 0);
        world.say(member, "ready");
        let mut order = Vec::from_iter(0..after);
        order.shuffle(&mut world.rng);
        for replica in order {
            for _ in 0..world.rng.random_range(1..20) {
                let text = format!("{:?} {}", world.now, "x".repeat(900));
                world.send(member, submission(Class::Starts, text, &[2]));
                world.run_ms(40);
            }
            world.restart(replica, |_, _| {});
        }
        world.all_ready();
        world.say(member, "grown");
        assert!(world.whole_log().starts_with(&world.members[member].texts()), "seed {seed}");

        // The new replicas now count towards a majority.
        (0..after / 2 - 1).for_each(|replica| world.lose_power(replica));
        world.say(member, "without the first");
    }
}

#[test]
fn replicas_that_list_different_counts_make_no_majority_together() {
    let (mut world, member) = running(3, Retention::default());
    list(&mut world, 6);
    (2..6).for_each(|replica| world.restart(replica, |_, _| {}));
    world.run_ms(3000);
    world.say(member, "by two of three");
    assert!((2..6).all(|it| world.is_waiting_for(it, "sequencer-0 and sequencer-1 to answer")));
    assert!(world.health(2).waiting_for.unwrap().ends_with("lists 3 replicas, and not 6"));
}

#[test]
fn new_replicas_do_not_hide_that_most_of_the_old_disks_are_lost() {
    for (before, after) in GROWTHS {
        let (mut world, _) = running(before, Retention::default());
        (0..before).for_each(|replica| world.lose_power(replica));
        (0..=before / 2).for_each(|replica| world.machines[replica].disk = Default::default());
        list(&mut world, after);
        (0..after).for_each(|replica| world.start(replica));
        stays_halted(&mut world);
    }
}

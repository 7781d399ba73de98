//! A ledger gains replicas. The new ones start on empty disks, and the old ones restart with the longer list.

use futures::executor::block_on;
use rand::RngExt;
use rand::seq::SliceRandom;
use stream::wire::Reply;
use stream::{Class, Start};

use super::archive::trade;
use super::damage::names;
use super::lost_disks::{running, stays_halted};
use super::world::{KEY, LEDGER, World};
use super::{SMALL, submission};
use crate::{Retention, archive};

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
        // They are refused while neither count has had a majority for some seconds.
        let (mut fillers, mut taken) = (Vec::new(), 0);
        let mut offer = |world: &mut World, fillers: &[String]| {
            let outbox = &mut world.members[member].outbox;
            let due =
                fillers[taken..].iter().map(|it| submission(Class::NewWork, it.clone(), &[2]));
            taken += due.map_while(|filler| outbox.send(filler).ok()).count();
            taken == fillers.len()
        };
        for replica in order {
            for _ in 0..world.rng.random_range(1..20) {
                fillers.push(format!("{:?} {}", world.now, "x".repeat(900)));
                offer(&mut world, &fillers);
                world.run_ms(40);
            }
            world.restart(replica, |_, _| {});
        }
        world.all_ready();
        world.until("every filler is taken", |world| offer(world, &fillers));
        world.say(member, "grown");
        let read = world.members[member].texts();
        assert!(world.whole_log().starts_with(&read), "seed {seed}");
        assert!(fillers.iter().all(|it| read.contains(it)), "seed {seed}");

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

#[test]
fn a_ledger_grows_while_a_minority_is_far_behind_or_one_replica_is_retired() {
    for (before, after) in GROWTHS {
        for is_retired in [false, true].into_iter().filter(|it| !it || before > 3) {
            let (mut world, member) = running(before, SMALL);
            (0..(before - 1) / 2).for_each(|replica| world.lose_power(replica));
            trade(&mut world, member, 2);
            if is_retired {
                (1..(before - 1) / 2).for_each(|replica| world.start(replica));
                world.until("it is retired", |world| {
                    world.set_retired(before - 1, 0, true);
                    world.run_ms(100);
                    world.told_of_retirement == Some(Reply::Retired(Some(0)))
                });
            }
            world.say(member, "last");
            (0..before).for_each(|replica| world.lose_power(replica));
            list(&mut world, after);
            (usize::from(is_retired)..after).for_each(|replica| world.start(replica));

            // It is served only if the log has all that the first member has read.
            let position = world.members[member].position;
            let updated = world.join(2, Start::After(position), after - 1);
            world.say(updated, "grown");
            world.until("all are ready", |world| (1..after).all(|it| world.health(it).ready));
        }
    }
}

/// Governance may have copied the key from a folder that has missed its replacement.
#[test]
fn a_new_replica_with_a_replaced_archive_key_raises_an_alarm_and_stores_nothing_under_it() {
    let (mut world, member) = running(3, Retention { archive_ms: 60_000, ..SMALL });
    trade(&mut world, member, 1);
    (0..3).for_each(|replica| world.lose_power(replica));
    let new = KEY.successor();
    block_on(archive::rekey(&world.store, LEDGER, &KEY, &new)).unwrap();
    list(&mut world, 4);
    world.start(3);
    world.key = new;
    for replica in 0..3 {
        world.start(replica);
        // The new replica is then the first to find a segment missing, as it would be as leader.
        world.machines[replica].store_hangs = true;
    }
    let updated = world.join(2, Start::After(world.members[member].position), 0);
    let archived = |world: &World| ["segments", "ends"].map(|folder| names(world, folder));
    let before = archived(&world);
    trade(&mut world, updated, 10);
    assert_eq!(archived(&world), before);
    assert!(world.health(3).alarms["ARCHIVE_FAILING"].contains("another archive key"));
}

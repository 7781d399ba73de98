//! All replicas start while a participant is away. They wait wherever going on could lose a commit, and name the command that ends the wait.

use std::time::Duration;

use stream::Policy;

use super::lost_disks::running;
use super::old_disks::{admit, copy_disks, roll_back};
use super::sites::commits_within;
use super::world::World;
use crate::Retention;

fn six_with_an_absent_participant() -> (World, usize) {
    let (mut world, member) = running(6, Retention::default());
    admit(&mut world, member, Policy::default());
    world.run_ms(1500);
    (world, member)
}

#[track_caller]
fn waits_and_names(world: &mut World, command: &str) {
    assert!(!commits_within(world, Duration::from_secs(15)));
    let reasons = Vec::from_iter((0..6).filter_map(|it| world.health(it).waiting_for));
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
    waits_and_names(&mut world, "`govern resume-log`");
    assert!(world.resume_log() >= paid);
    world.say(member, "resumed");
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

//! What survives, and how soon, when replicas fail.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use stream::{Class, DedupKey, ONCE_WINDOW, Submission};

use super::disk::FakeDisk;
use super::world::World;
use super::{FIRST_EVEN_SEED, SMALL, replica_count, submission, with_even_counts};
use crate::REPLICA_COUNTS;

/// A world in which member 2 has said "ready", with that member and the leader.
fn running(replica_count: usize) -> (World, usize, usize) {
    let mut world = World::new(replica_count, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "ready");
    world.all_ready();
    let leader = world.leader();
    (world, member, leader)
}

#[test]
fn nothing_is_delivered_until_a_majority_has_synced_it() {
    let (mut world, member, leader) = running(3);
    world.run_ms(10);
    for follower in (0..3).filter(|replica| *replica != leader) {
        world.machines[follower].sync_ms = 150;
    }
    world.send(member, submission(Class::NewWork, "slow", &[2]));
    let wait = world.until("it is read", |world| world.members[member].has_read("slow"));
    assert!(wait >= Duration::from_millis(150));
}

#[test]
fn every_member_is_served_within_a_second_of_any_replica_failing() {
    let faults: [fn(&mut World, usize); 3] = [
        |world, replica| world.machines[replica].is_frozen = true,
        |world, replica| world.machines[replica].is_cut_off = true,
        World::lose_power,
    ];
    for (count, (kind, fault)) in
        REPLICA_COUNTS.flat_map(|n| faults.iter().enumerate().map(move |f| (n, f)))
    {
        for victim in 0..count {
            let (mut world, ..) = running(count);
            (0..count).for_each(|first| _ = world.join_from_the_beginning(3, first));
            world.run_ms(3000);
            fault(&mut world, victim);
            for member in 0..=count {
                world.send(member, submission(Class::NewWork, format!("{member}"), &[2, 3]));
            }
            let wait = world.until("all read all", |world| {
                world.members.iter().all(|member| member.read.len() == count + 3)
            });
            println!("{count} replicas, fault {kind} on {victim}: {wait:?}");
            assert!(wait < Duration::from_secs(1), "{wait:?}");
        }
    }
}

#[test]
fn one_slow_disk_soon_slows_nobody() {
    for victim in 0..3 {
        let (mut world, ..) = running(3);
        (0..3).for_each(|first| _ = world.join_from_the_beginning(3, first));
        world.run_ms(3000);
        world.machines[victim].sync_ms = 450;
        world.run_ms(2000);
        for round in 0..50 {
            let text = format!("{round}");
            world.send(0, submission(Class::NewWork, text.clone(), &[2, 3]));
            let wait =
                world.until("all read it", |it| it.members.iter().all(|m| m.has_read(&text)));
            assert!(wait < Duration::from_millis(20), "{wait:?} with {victim} slow");
            world.run_ms(200);
        }
    }
}

#[test]
fn a_machine_too_slow_for_the_usual_timeouts_still_elects_and_orders() {
    let mut world = World::new(3, SMALL, 0);
    world.max_delay_ms = 400;
    world.machines.iter_mut().for_each(|machine| machine.sync_ms = 600);
    let member = world.join_from_the_beginning(2, 0);
    (0..10).for_each(|number| world.say(member, &format!("{number}")));
}

/// It takes three syncs: of what the old leader sent, of the new term, and of the first entry.
#[test]
fn slow_disks_cost_an_election_their_syncs_and_no_further_rounds() {
    for sync_ms in [0, 100, 200, 300, 400, 500, 600, 800] {
        let mut longest = Duration::ZERO;
        for cut_off in 1..5 {
            let (mut world, _, old) = running(5);
            world.machines.iter_mut().for_each(|machine| machine.sync_ms = sync_ms);
            world.run_ms(5000);
            world.lose_power(old);
            world.machines[(old + cut_off) % 5].is_cut_off = true;
            let began = world.now;
            world.leader();
            longest = longest.max(world.now - began);
        }
        println!("syncs of {sync_ms} ms: a leader after {longest:?}");
        assert!(longest < Duration::from_millis(500 + 3 * sync_ms));
    }
}

#[test]
fn a_deposed_leader_gives_no_head() {
    let (mut world, member, old) = running(3);
    world.machines[old].is_frozen = true;
    world.say(member, "after");
    let committed = world.members[member].position.offset;
    (world.machines[old].is_frozen, world.machines[old].is_cut_off) = (false, true);
    let newcomer = world.join_from_the_beginning(3, old);
    world.until("it has a head", |world| !world.members[newcomer].heads.is_empty());
    assert!(world.members[newcomer].heads[0] >= committed);
}

#[test]
fn empty_disks_never_found_a_log() {
    let mut world = World::new(3, SMALL, 0);
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    world.run_ms(10_000);
    assert!((0..3).all(|replica| world.is_waiting_for(replica, "a founded log")));
}

#[test]
fn a_replica_that_forgot_a_commit_does_not_help_elect_a_leader_without_it() {
    for count in REPLICA_COUNTS {
        let (mut world, member, leader) = running(count);
        let others: Vec<_> = (0..count).filter(|replica| *replica != leader).collect();
        let (stale, fresh) = others.split_at((count - 1) / 2);
        let (forgetful, old_disk) = (fresh[0], world.machines[fresh[0]].disk.copy());
        stale.iter().for_each(|replica| world.machines[*replica].is_cut_off = true);
        world.say(member, "committed");

        // All who know of it come back, answer the one who has forgotten, and vanish again.
        let knowing: Vec<_> = fresh[1..].iter().copied().chain([leader]).collect();
        knowing.iter().for_each(|replica| world.lose_power(*replica));
        stale.iter().for_each(|replica| world.machines[*replica].is_cut_off = false);
        world.restart(forgetful, |disk, _| *disk = old_disk);
        world.run_ms(3000);
        assert!(world.is_waiting_for(forgetful, "sequencer-"));
        knowing.iter().for_each(|replica| world.start(*replica));
        world.until("it is answered", |world| world.is_waiting_for(forgetful, "a leader to"));
        knowing.iter().for_each(|replica| world.lose_power(*replica));
        world.run_ms(5000);
        assert!((0..count).all(|replica| !world.health(replica).leader));

        knowing.iter().for_each(|replica| world.start(*replica));
        let witness = world.join_from_the_beginning(3, 0);
        world.say(witness, "end");
        assert_eq!(world.members[witness].texts(), ["founding", "ready", "committed", "end"]);
    }
}

#[test]
fn a_leader_with_a_full_disk_makes_way_and_all_disks_full_refuses_work_but_loses_none() {
    let (mut world, member, leader) = running(3);
    world.machines[leader].disk.0.borrow_mut().is_full = true;
    world.say(member, "one is full");
    assert!(world.is_waiting_for(leader, "its disk"));

    world.machines.iter().for_each(|machine| machine.disk.0.borrow_mut().is_full = true);
    world.send(member, submission(Class::NewWork, "all are full", &[2, 3]));
    world.run_ms(5000);
    assert!(
        world.members[member].outbox.send(submission(Class::NewWork, "refused", &[2])).is_err()
    );
    assert!(!world.members[member].has_read("all are full"));

    world.machines.iter().for_each(|machine| machine.disk.0.borrow_mut().is_full = false);
    world.say(member, "end");
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    let witness = world.join_from_the_beginning(3, 0);
    world.until("it is read", |world| world.members[witness].has_read("end"));
    let texts = world.members[witness].texts();
    assert_eq!(texts, ["founding", "ready", "one is full", "all are full", "end"]);
}

#[test]
fn while_the_store_is_away_work_may_finish_but_not_start_and_not_without_bound() {
    let (mut world, member, leader) = running(3);
    world.store_is_away = true;
    let trade = submission(Class::NewWork, vec![0; 64 << 10], &[2]);
    world.until("new work is refused", |world| {
        world.run_ms(50);
        world.members[member].outbox.send(trade.clone()).is_err()
    });
    assert!(world.is_waiting_for(leader, "the object store"));
    world.send(member, submission(Class::Completion, "vote", &[2]));
    world.until("the vote is read", |world| world.members[member].has_read("vote"));
    let flood = Submission { class: Class::Completion, ..trade };
    while world.members[member].outbox.send(flood.clone()).is_ok() {}
    world.run_ms(3000);
    assert!(world.machines[leader].disk.bytes() < 2 * SMALL.backlog_bytes);
    world.store_is_away = false;
    world.until("all that was taken is sequenced", |it| it.members[member].outbox.is_empty());
}

#[test]
fn a_leader_that_cannot_archive_gives_way_only_if_its_own_clock_is_the_wrong_one() {
    for (errors_s, gives_way) in
        [([0, 0, 0], false), ([0, 3600, -3600], false), ([0, 3600, 0], false), ([3600, 0, 0], true)]
    {
        let (mut world, member, leader) = running(3);
        for (turn, error_s) in errors_s.into_iter().enumerate() {
            world.machines[(leader + turn) % 3].clock_error_s = error_s;
        }
        world.run_ms(1000);
        assert_eq!(world.leader(), leader);
        world.store_is_away = true;
        world.send(member, submission(Class::NewWork, vec![0; 64 << 10], &[2]));
        world.run_ms(3000);
        assert_eq!(world.leader() != leader, gives_way, "{errors_s:?}");
    }
}

/// Faults at random under load, with one damaged disk at a time. Returns what was read.
fn storm(replica_count: usize, seed: u64) -> Vec<stream::Delivery> {
    storm_with(replica_count, seed, |_, _| {})
}

/// `meddle` is called at each of its 600 steps.
fn storm_with(
    replica_count: usize,
    seed: u64,
    mut meddle: impl FnMut(&mut World, usize),
) -> Vec<stream::Delivery> {
    let mut world = World::new(replica_count, SMALL, seed);
    let members = [2, 2, 3].map(|id| world.join_from_the_beginning(id, id.into()));
    world.unreliability = world.rng.random_range(0.0..0.1);
    world.max_delay_ms = world.rng.random_range(1..20);
    let mut old_disks: Vec<_> = world.machines.iter().map(|it| it.disk.copy()).collect();
    let (mut taken, mut damaged) = (BTreeSet::new(), None);
    for step in 0..600 {
        meddle(&mut world, step);
        let span_ms = world.rng.random_range(1..100);
        world.run_ms(span_ms);
        let text = format!("{step} {}", "x".repeat(world.rng.random_range(0..500)));
        let plain = submission(Class::NewWork, text.clone(), &[2, 3]);
        taken.extend(world.members[members[step % 3]].outbox.send(plain).map(|()| text));
        let once = Some(DedupKey([step as u8 % 50; 16]));
        let tagged = submission(Class::Completion, format!("tag {}", step as u8 % 50), &[2, 3]);
        world.send(members[step % 2], Submission { once, ..tagged });

        damaged.take_if(|replica| world.health(*replica).ready);
        let replica = world.rng.random_range(0..replica_count);
        let may_damage = damaged.is_none();
        match world.rng.random_range(0..80) {
            0 | 1 => world.restart(replica, |_, _| {}),
            2 => (0..replica_count).for_each(|replica| world.restart(replica, |_, _| {})),
            kind @ 3..=8 if may_damage => {
                damaged = Some(replica);
                world.restart(replica, |disk, rng| match kind % 3 {
                    0 => *disk = FakeDisk::default(),
                    1 => *disk = old_disks[replica].copy(),
                    _ => disk.flip_a_bit(rng),
                });
            }
            9 | 10 => old_disks[replica] = world.machines[replica].disk.copy(),
            11..=13 => world.machines[replica].is_frozen = true,
            14..=16 => world.machines[replica].is_cut_off = true,
            17 => world.machines[replica].clock_error_s = world.rng.random_range(-3600..3600),
            18..=21 => world.machines[replica].sync_ms = world.rng.random_range(0..40),
            22 => world.store_is_away = true,
            23 | 24 => world.store_is_away = false,
            25..=45 => {
                (world.machines[replica].is_frozen, world.machines[replica].is_cut_off) =
                    (false, false);
            }
            _ => {}
        }
    }
    world.store_is_away = false;
    for machine in &mut world.machines {
        (machine.is_frozen, machine.is_cut_off) = (false, false);
    }
    world.all_ready();
    world.until("all is sent", |world| world.members.iter().all(|it| it.outbox.is_empty()));
    (0..replica_count).for_each(|replica| _ = world.join_from_the_beginning(3, replica));
    world.say(members[0], "end");
    world.until("all have read", |world| world.members.iter().all(|it| it.has_read("end")));

    let read = world.common_stream();
    assert!(taken.is_subset(&world.members[0].texts().into_iter().collect()), "one was lost");
    for (index, first) in read.iter().enumerate() {
        let window = first.timestamp.plus(ONCE_WINDOW);
        let mut later = read[index + 1..].iter().take_while(|it| it.timestamp <= window);
        assert!(later.all(|it| it.common != first.common), "{first:?} is there twice");
    }
    read
}

#[test]
fn every_reader_gets_one_log_with_all_that_was_taken_through_storms_of_faults() {
    for seed in with_even_counts(0..40) {
        println!("seed {seed}");
        storm(replica_count(&[3, 5], seed), seed);
    }
}

#[test]
fn nothing_is_lost_while_replicas_that_still_run_are_retired_and_reinstated() {
    for seed in with_even_counts(0..20) {
        println!("seed {seed}");
        let count = replica_count(if seed < FIRST_EVEN_SEED { &[5] } else { &[3, 5] }, seed);
        storm_with(count, seed, |world, step| {
            let (victim, at) =
                ((seed as usize + step / 150) % count, world.rng.random_range(0..count));
            match step % 150 {
                10 => world.set_retired(at, victim, true),
                100.. => (0..count).for_each(|replica| world.set_retired(at, replica, false)),
                _ => {}
            }
        });
    }
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(storm(3, 1), storm(3, 1));
}

#[test]
fn disks_that_filled_while_the_object_store_was_away_free_themselves_when_it_is_back() {
    // One replica is frozen when the store comes back, so that it needs a snapshot on a disk that is full.
    for straggler in [None, Some(2)] {
        let mut world = World::new(3, SMALL, 0);
        let member = world.join_from_the_beginning(2, 0);
        world.say(member, "ready");
        world.store_is_away = true;
        super::archive::trade(&mut world, member, 20);
        for machine in &world.machines {
            let used = machine.disk.all_bytes();
            machine.disk.0.borrow_mut().room_bytes = Some(used);
        }
        world.send(member, submission(Class::Completion, "all are full", &[2]));
        world.run_ms(3_000);
        assert!(!world.members[member].has_read("all are full"));

        straggler.into_iter().for_each(|replica: usize| world.machines[replica].is_frozen = true);
        world.store_is_away = false;
        world.until("it is read", |world| world.members[member].has_read("all are full"));
        super::archive::trade(&mut world, member, 15);
        straggler.into_iter().for_each(|replica| world.machines[replica].is_frozen = false);
        world.run_ms(2_000);
        world.all_ready();
    }
}

#[test]
fn a_replica_with_a_bad_sector_is_repaired_after_all_have_lost_power() {
    let (mut world, member, _) = running(3);
    (0..3).for_each(|replica| world.lose_power(replica));
    let disk = &mut world.machines[1].disk;
    let newest = crate::Disk::list(disk).unwrap().into_iter().rfind(|it| it.ends_with(".log"));
    disk.set_unreadable(&newest.unwrap(), true);
    (0..3).for_each(|replica| world.start(replica));
    world.all_ready();
    world.say(member, "afterwards");
}

/// The log's time stands still from then on, and the leader hears of no backup.
#[test]
fn disks_that_filled_within_seconds_free_themselves_and_forget_no_tag() {
    let mut world = World::new(3, crate::Retention { spare_bytes: 1 << 20, ..SMALL }, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.store_is_away = true;
    let tagged = |text| Submission {
        once: Some(DedupKey([7; 16])),
        ..submission(Class::Completion, text, &[2])
    };
    world.send(member, tagged("first"));
    super::archive::trade(&mut world, member, 2);
    for machine in &world.machines {
        let used = machine.disk.all_bytes();
        machine.disk.0.borrow_mut().room_bytes = Some(used);
    }
    world.send(member, submission(Class::Completion, "all are full", &[2]));
    world.run_ms(500);
    world.store_is_away = false;
    world.until("it is read", |world| world.members[member].has_read("all are full"));

    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.send(member, tagged("second"));
    world.send(member, submission(Class::Completion, "end", &[2]));
    world.until("it is read", |world| world.members[member].has_read("end"));
    assert!(world.members[member].has_read("first") && !world.members[member].has_read("second"));
}

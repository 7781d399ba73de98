//! Random disasters. Leaders are deposed amid submissions, each disk is then kept, emptied or put
//! back to a copy, real disks may turn up again, and an operator resumes the log if it has halted.

use std::collections::BTreeSet;

use rand::RngExt;
use stream::{Class, Delivery, MemberId, Timestamp};

use super::disk::FakeDisk;
use super::world::World;
use super::{SMALL, replica_count, submission, sweep};
use crate::{Entry, Log, Retention, Seat};

/// `DISASTERS=3000` makes it a sweep, which begins at `FIRST_DISASTER`.
#[test]
fn a_disaster_loses_just_what_follows_the_offset_that_an_operator_is_told() {
    sweep("DISASTER", 100, disaster);
}

/// Returns a copy of each disk from some moment of it.
fn trade_through_failovers(world: &mut World, members: [usize; 2]) -> Vec<FakeDisk> {
    let count = world.machines.len();
    let mut copies = Vec::from_iter(world.machines.iter().map(|it| it.disk.copy()));
    for step in 0..world.rng.random_range(20..200) {
        let text = format!("{step} {}", "x".repeat(world.rng.random_range(0..500)));
        let _ =
            world.members[members[step % 2]].outbox.send(submission(Class::NewWork, text, &[2, 3]));
        let span_ms = world.rng.random_range(1..60);
        world.run_ms(span_ms);
        let any = world.rng.random_range(0..count);
        let leader = (0..count).find(|it| world.health(*it).leader).unwrap_or(any);
        match world.rng.random_range(0..60) {
            0 => world.machines[leader].is_cut_off = true,
            1 => world.machines[any].is_cut_off = true,
            2 => world.machines[leader].is_frozen = true,
            3..=5 => {
                (world.machines[any].is_cut_off, world.machines[any].is_frozen) = (false, false)
            }
            6 => world.machines[any].sync_ms = world.rng.random_range(0..40),
            7 | 8 => copies[any] = world.machines[any].disk.copy(),
            _ => {}
        }
    }
    copies
}

/// The timestamps of the submissions that any disk holds.
fn on_disks(world: &World) -> BTreeSet<Timestamp> {
    let entries = (0..).zip(&world.machines).flat_map(|(replica, machine)| {
        let seat = Seat::new(replica, world.machines.len()).unwrap();
        Log::open(machine.disk.copy(), seat).unwrap().1.entries
    });
    let entries = Vec::from_iter(entries);
    entries.iter().filter_map(Entry::records).flatten().map(|it| it.timestamp).collect()
}

fn disaster(seed: u64) {
    let count = replica_count(&[3, 3, 5], seed);
    let retention = [SMALL, Retention::default()][seed as usize / 3 % 2];
    let mut world = World::new(count, retention, seed);
    world.max_delay_ms = [1, 10][world.rng.random_range(0..2)];
    let members = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(members[0], "ready");
    world.run_ms(1500);
    let copies = trade_through_failovers(&mut world, members);
    members.iter().for_each(|it| world.members[*it].is_frozen = true);
    let committed = world.members[members[0]].read.clone();

    let real = Vec::from_iter(world.machines.iter().map(|it| it.disk.copy()));
    for (replica, copy) in copies.into_iter().enumerate() {
        let machine = &mut world.machines[replica];
        (machine.is_cut_off, machine.is_frozen, machine.may_end) = (false, false, true);
        match world.rng.random_range(0..6) {
            0 => {}
            1 => world.restart(replica, |_, _| {}),
            2 | 3 => world.restart(replica, |disk, _| *disk = FakeDisk::default()),
            _ => world.restart(replica, |disk, _| *disk = copy),
        }
    }
    // A member that has read that far dials all the time, so that no loss goes unnoticed.
    world.members[members[0]].is_frozen = false;
    (world.members[members[0]].cannot_subscribe, world.members[members[0]].is_starved) =
        (true, true);
    world.run_ms(5000);
    let is_halted =
        |world: &World| (0..count).any(|it| world.health(it).alarms.contains_key("LOG_LOST"));
    for (replica, real) in real.into_iter().enumerate() {
        if is_halted(&world) && world.rng.random_bool(0.3) {
            world.restart(replica, |disk, _| *disk = real);
            let span_ms = world.rng.random_range(0..3000);
            world.run_ms(span_ms);
        }
    }
    world.run_ms(5000);
    if world.is_waiting_for(0, "a founded log") {
        return;
    }
    world.members[members[0]].is_frozen = true;
    let held = on_disks(&world);
    let lost_after = is_halted(&world).then(|| world.resume_log());
    world.until("all are ready", |world| {
        for replica in 0..count {
            if let Some(code) = world.machines[replica].ended_with.take() {
                assert_eq!(code, "LOG_ABANDONED");
                world.restart(replica, |disk, _| *disk = FakeDisk::default());
            }
        }
        (0..count).all(|replica| world.health(replica).ready)
    });

    world.whole_log();
    let kept = &world.members.last().unwrap().read;
    let is_kept = |it: &Delivery| it.sender == MemberId::SEQUENCER || kept.contains(it);
    for delivery in &committed {
        let must_be_kept = lost_after.is_none() || delivery.timestamp <= world.kept_through;
        assert_eq!(is_kept(delivery), must_be_kept, "{delivery:?}, {lost_after:?}");
        assert!(must_be_kept || !held.contains(&delivery.timestamp), "a disk had {delivery:?}");
    }
    // A client that follows again from the offset misses nothing.
    let Some(named) = lost_after else { return };
    let told_through = named.min(world.members[members[0]].position.offset);
    let mut earlier = kept.iter().filter(|it| it.timestamp <= told_through);
    assert!(named <= world.kept_through);
    assert!(earlier.all(|it| it.sender == MemberId::SEQUENCER || committed.contains(it)));
}

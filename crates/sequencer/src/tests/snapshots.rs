//! Ordinary faults, amid which one machine is put back to a snapshot of its memory. No witness can be
//! reached afterwards, so whatever goes on must have every commit.

use rand::RngExt;
use stream::{Class, MemberId, Policy};

use super::disk::FakeDisk;
use super::old_disks::admit;
use super::world::World;
use super::{FIRST_EVEN_SEED, SMALL, replica_count, submission, sweep};
use crate::Retention;

/// `SNAPSHOTS=3000` makes it a sweep, which begins at `FIRST_SNAPSHOT`.
#[test]
fn no_commit_is_lost_whenever_a_machine_runs_on_from_a_snapshot() {
    sweep("SNAPSHOT", 30, |seed| put_back(seed, Sign::Silence));
    [330, 412, 1139, 21286].into_iter().for_each(|seed| put_back(seed, Sign::Silence));
}

/// Bugs 134 and 135. Pauses are suspensions, the machine may be put back at once, and the store may come back
/// with a note from just before. But the machine's clocks or its hypervisor show what has happened.
#[test]
fn no_commit_is_lost_whenever_a_snapshot_shows_in_the_clocks_or_the_generation() {
    sweep("TELLTALE", 30, |seed| put_back(seed, Sign::Telltale));
}

#[test]
fn an_even_count_loses_no_commit_though_nothing_shows_the_snapshot() {
    sweep("UNSEEN", 24, |seed| put_back(FIRST_EVEN_SEED + seed, Sign::None));
    for seed in [1021, 1238, 1832, 1_200_103] {
        put_back(FIRST_EVEN_SEED + seed, Sign::None);
    }
}

/// What shows that the machine has been put back.
#[derive(Clone, Copy, PartialEq)]
enum Sign {
    /// The others have not heard it for longer than a failover takes.
    Silence,
    /// Its clocks or its hypervisor say so.
    Telltale,
    /// It is put back at once, and often by only a moment.
    None,
}

/// The victim reaches only some of its peers, while entries come thick and fast.
fn trade_in_a_burst(world: &mut World, member: usize, victim: usize) {
    world.cuts.clear();
    for peer in 0..world.machines.len() {
        if world.rng.random_bool(0.4) {
            world.cuts.extend([(victim, peer), (peer, victim)]);
        }
    }
    for _ in 0..world.rng.random_range(1..25) {
        let text = format!("{:?}", world.now);
        let _ = world.members[member].outbox.send(submission(Class::NewWork, text, &[2, 3]));
        world.run_ms(3);
    }
}

fn trade_amid_faults(world: &mut World, member: usize, most_steps: u32, may_restart: bool) {
    let count = world.machines.len();
    for _ in 0..world.rng.random_range(1..most_steps) {
        let span_ms = world.rng.random_range(1..200);
        world.run_ms(span_ms);
        let text = format!("{:?} {}", world.now, "x".repeat(world.rng.random_range(0..300)));
        let _ = world.members[member].outbox.send(submission(Class::NewWork, text, &[2, 3]));
        let any = world.rng.random_range(0..count);
        let leader = (0..count).find(|it| world.health(*it).leader).unwrap_or(any);
        let victim = if world.rng.random() { any } else { leader };
        let kind = world.rng.random_range(0..60);
        match kind {
            0 | 1 => world.machines[victim].is_cut_off = true,
            2 => world.machines[victim].is_frozen = true,
            3 => {
                (world.machines[victim].is_frozen, world.machines[victim].is_cut_off) = (true, true)
            }
            4 if may_restart => world.restart(victim, |_, _| {}),
            5 => world.machines[victim].sync_ms = world.rng.random_range(0..100),
            6 => world.close_connections_of(victim),
            7 => _ = world.cuts.insert((victim, any)),
            8 => world.cuts.extend([(victim, any), (any, victim)]),
            9..=11 => world.cuts.clear(),
            12..=19 => {
                (world.machines[any].is_cut_off, world.machines[any].is_frozen) = (false, false);
            }
            _ => {}
        }
    }
}

fn put_back_with_a_sign(world: &mut World, victim: usize, earlier: &mut World) {
    let (sign, span_ms) = (world.rng.random_range(0..3), world.rng.random_range(60..800));
    world.run_ms(span_ms);
    // Both clocks can be behind only by whole seconds.
    world.until("it is time", |world| sign != 0 || (world.now - earlier.now).subsec_millis() == 0);
    world.revert(victim, earlier);
    let (span, machine) = (world.now - earlier.now, &mut world.machines[victim]);
    match sign {
        0 => {
            machine.stood_still_for += span;
            machine.clock_error_s = -(span.as_secs() as i64);
        }
        1 => machine.stood_still_for += span,
        _ => world.tell_of_restore(victim),
    }
    world.store_is_away = false;
}

fn put_back(seed: u64, sign: Sign) {
    let is_telltale = sign == Sign::Telltale;
    let count = replica_count(&[3, 3, 3, 5], seed);
    let [(mut world, member), (mut earlier, _)] = [(); 2].map(|()| {
        let mut world =
            World::new(count, [SMALL, Retention::default()][seed as usize / 4 % 2], seed);
        world.max_delay_ms = [1, 10][world.rng.random_range(0..2)];
        let member = world.join_from_the_beginning(2, 0);
        admit(&mut world, member, Policy::default());
        world.run_ms(3000);
        world.machines.iter_mut().for_each(|machine| machine.freezes_by_suspension = is_telltale);
        trade_amid_faults(&mut world, member, 30, true);
        (world, member)
    });
    let (taken_at, any) = (world.now, world.rng.random_range(0..count));
    let is_brief = sign == Sign::None && world.rng.random_bool(0.7);
    let victim = (0..count).find(|it| is_brief && world.health(*it).leader).unwrap_or(any);
    world.store_is_away = sign != Sign::Silence;
    if is_brief {
        trade_in_a_burst(&mut world, member, victim);
    } else {
        trade_amid_faults(&mut world, member, if is_telltale { 15 } else { 30 }, true);
    }

    // It takes a moment to put a machine back.
    world.lose_power(victim);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    let committed = world.members[member].read.clone();
    let away = Vec::from_iter(
        (0..count).filter(|it| *it != victim && !is_brief && world.rng.random_bool(0.5)),
    );
    away.iter().for_each(|replica| world.machines[*replica].is_cut_off = true);
    if is_telltale {
        put_back_with_a_sign(&mut world, victim, &mut earlier);
    } else {
        world.run_ms(if sign == Sign::Silence { 800 } else { 0 });
        world.revert(victim, &mut earlier);
        if world.rng.random_bool(0.7) {
            world.machines[victim].stood_still_for = world.now - taken_at;
        }
    }
    for (replica, machine) in world.machines.iter_mut().enumerate() {
        (machine.is_cut_off, machine.is_frozen) = (away.contains(&replica), false);
        machine.may_end = true;
    }
    world.cuts.clear();
    let latecomer = world.join_from_the_beginning(4, victim);
    world.members[latecomer].id = MemberId(3);
    if is_brief {
        trade_in_a_burst(&mut world, latecomer, victim);
    }
    trade_amid_faults(&mut world, latecomer, 40, true);

    (world.store_is_away, world.cuts) = Default::default();
    for machine in &mut world.machines {
        (machine.is_cut_off, machine.is_frozen, machine.sync_ms) = (false, false, 0);
    }
    world.run_ms(3000);
    world.until("all are ready", |world| {
        for replica in 0..count {
            if let Some(code) = world.machines[replica].ended_with.take() {
                if code == "SEQUENCER_REPLACED" {
                    world.restart(replica, |_, _| {});
                } else {
                    assert_eq!((replica, code.as_str()), (victim, "LOG_FORKED"));
                    world.restart(replica, |disk, _| *disk = FakeDisk::default());
                }
            }
        }
        (0..count).all(|replica| world.health(replica).ready)
    });
    // Or one reader may be further beyond the "end" than another.
    world.until("nothing waits", |world| {
        sign == Sign::Silence || world.members[latecomer].outbox.is_empty()
    });
    world.whole_log();
    let kept = &world.members.last().unwrap().read;
    for delivery in committed.iter().chain(&world.members[latecomer].read) {
        let is_kept = kept
            .iter()
            .any(|it| (it.timestamp, &it.common) == (delivery.timestamp, &delivery.common));
        assert!(is_kept || delivery.sender == MemberId::SEQUENCER, "lost: {}", delivery.timestamp);
    }
}

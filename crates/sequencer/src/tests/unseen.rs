//! One machine runs on from a snapshot, and neither its clocks nor its hypervisor show that. No witness can be reached.

use std::time::Duration;

use stream::{Class, Policy};

use super::disk::FakeDisk;
use super::lost_disks::{halts_for, running};
use super::old_disks::admit;
use super::reverted::{Store, Wakes};
use super::submission;
use super::world::World;
use crate::Retention;

/// Returns a running world, its copy to put machines back to, and its member.
fn with_snapshots(count: usize) -> (World, World, usize) {
    let [(world, member), (earlier, _)] = [(); 2].map(|()| {
        let (mut world, member) = running(count, Retention::default());
        admit(&mut world, member, Policy::default());
        (world, member)
    });
    (world, earlier, member)
}

/// The largest minority misses "paid". One follower then forgets it, and as many of the others go down as can be
/// spared. Returns whether the log has it once it goes on, for which those come back if they must.
/// If it has not, it must halt once they and the reader of "paid" are back.
fn is_paid_kept(count: usize, span_ms: u64, wakes: Wakes, store: Store) -> bool {
    is_paid_kept_despite(count, span_ms, wakes, store, |_, _, _| {})
}

/// Just after the snapshot is put back, `mishap` befalls the next replica. Of an even count, that one has the last copy within reach.
/// The mishap is given that replica's disk as it was at the time of the snapshot.
fn is_paid_kept_despite(
    count: usize,
    span_ms: u64,
    wakes: Wakes,
    store: Store,
    mishap: impl Fn(&mut World, usize, FakeDisk),
) -> bool {
    is_paid_kept_in(with_snapshots(count), span_ms, wakes, store, mishap)
}

fn is_paid_kept_in(
    (mut world, mut earlier, member): (World, World, usize),
    span_ms: u64,
    wakes: Wakes,
    store: Store,
    mishap: impl Fn(&mut World, usize, FakeDisk),
) -> bool {
    let count = world.machines.len();
    let (leader, taken_at, minority) = (world.leader(), world.now, (count - 1) / 2);
    let seats = Vec::from_iter((0..count).map(|turn| (leader + turn) % count));
    let (dead, victim, behind) = (&seats[..minority], seats[minority], &seats[count - minority..]);
    for &replica in behind {
        (world.machines[replica].is_frozen, world.machines[replica].is_cut_off) = (true, true);
    }
    world.store_is_away = store == Store::MissesTheCommit;
    world.say(member, "paid");
    world.run_ms(span_ms);
    if wakes == Wakes::WithClocksBehind {
        world.until("a whole second", |world| (world.now - taken_at).subsec_millis() == 0);
    }
    world.members.iter_mut().for_each(|member| member.is_frozen = true);
    world.store_is_away = store == Store::GoesAway;
    dead.iter().for_each(|it| world.lose_power(*it));
    world.revert(victim, &mut earlier);
    for &replica in behind.iter().chain([&victim]) {
        wakes.after(&mut world.machines[replica], world.now - taken_at);
        (world.machines[replica].is_frozen, world.machines[replica].is_cut_off) = (false, false);
    }
    dead.iter().for_each(|it| world.close_connections_of(*it));
    let holder = seats[minority + 1];
    mishap(&mut world, holder, earlier.machines[holder].disk.copy());
    let latecomer = world.join_from_the_beginning(3, victim);
    world.send(latecomer, submission(Class::NewWork, "later", &[2, 3]));
    world.run_ms(5000);
    if !world.members[latecomer].has_read("later") {
        dead.iter().for_each(|it| world.start(*it));
        world.store_is_away = false;
        world.until("the log goes on", |world| world.members[latecomer].has_read("later"));
    }
    let is_kept = world.members[latecomer].has_read("paid");
    if !is_kept {
        halts_for(&mut world, member);
    }
    is_kept
}

/// Every input of the replicas that are left is that of a failover on a busy machine.
fn survives_a_short_stall(count: usize) -> bool {
    is_paid_kept(count, 800, Wakes::AsFromAPause, Store::MissesTheCommit)
}

/// Every input of the replicas that are left is that of an ordinary failover.
fn survives_clocks_that_go_back(count: usize) -> bool {
    is_paid_kept(count, 5000, Wakes::WithClocksBehind, Store::GoesAway)
}

#[test]
fn a_snapshot_that_looks_like_a_short_stall_loses_no_commit_that_the_store_has_missed() {
    assert_eq!([4, 6].map(survives_a_short_stall), [true; 2]);
}

#[test]
fn a_snapshot_that_no_clock_shows_loses_no_commit() {
    assert_eq!([4, 6].map(survives_clocks_that_go_back), [true; 2]);
}

#[test]
fn an_unseen_snapshot_loses_no_commit_when_the_last_holder_restarts_on_its_own_disk() {
    let restart = |world: &mut World, holder, _| world.restart(holder, |_, _| {});
    for count in [4, 6] {
        for (span_ms, wakes, store) in [
            (800, Wakes::AsFromAPause, Store::MissesTheCommit),
            (5000, Wakes::WithClocksBehind, Store::GoesAway),
        ] {
            assert!(is_paid_kept_despite(count, span_ms, wakes, store, restart), "{count}");
        }
    }
}

/// The holder starts on an empty or an old disk, with a clock that is right.
fn is_paid_kept_with_a_bad_disk(span_ms: u64, wakes: Wakes) -> [[bool; 2]; 2] {
    [true, false].map(|is_empty| {
        let start = |world: &mut World, holder, old| {
            let bad = if is_empty { FakeDisk::default() } else { old };
            world.restart(holder, |disk, _| *disk = bad);
        };
        [4, 6].map(|count| is_paid_kept_despite(count, span_ms, wakes, Store::GoesAway, start))
    })
}

#[test]
fn a_snapshot_that_looks_like_a_stall_misleads_no_old_or_empty_disk() {
    for span_ms in [600, 800, 5000] {
        assert_eq!(is_paid_kept_with_a_bad_disk(span_ms, Wakes::AsFromAPause), [[true; 2]; 2]);
    }
}

#[test]
fn a_snapshot_that_only_the_starters_clock_shows_misleads_no_old_or_empty_disk() {
    for span_ms in [600, 5000] {
        assert_eq!(is_paid_kept_with_a_bad_disk(span_ms, Wakes::WithClocksBehind), [[true; 2]; 2]);
    }
}

/// The starter's clock is as far behind as those of the machine that was put back.
fn start_with_a_slow_clock(world: &mut World, holder: usize, on: FakeDisk) {
    let victim = (holder + world.machines.len() - 1) % world.machines.len();
    world.machines[holder].clock_error_s = world.machines[victim].clock_error_s;
    world.restart(holder, |disk, _| *disk = on);
}

fn wipe_with_a_slow_clock(world: &mut World, holder: usize) {
    start_with_a_slow_clock(world, holder, FakeDisk::default());
}

#[test]
fn a_snapshot_misleads_no_empty_disk_if_a_clock_shows_it_that_only_the_starter_hears() {
    let mishap = |world: &mut World, holder, _| {
        wipe_with_a_slow_clock(world, holder);
        let behind = (holder + 1) % world.machines.len();
        // That replica has only been cut off, so it has seen neither a step nor a pause.
        let machine = &mut world.machines[behind];
        (machine.clock_error_s, machine.stood_still_for) = Default::default();
        world.tell_of_running(behind);
        let count = world.machines.len();
        let others = (0..count).filter(|it| *it != holder && *it != behind && world.is_up(*it));
        world.cuts = others.flat_map(|it| [(it, behind), (behind, it)]).collect();
        world.run_ms(1000);
        world.cuts.clear();
    };
    for count in [4, 6] {
        assert!(is_paid_kept_despite(
            count,
            5000,
            Wakes::WithClocksBehind,
            Store::GoesAway,
            mishap
        ));
    }
}

/// Every input is that of one replica which starts on an empty disk just as a site is lost.
#[test]
fn a_snapshot_that_no_clock_shows_misleads_no_empty_disk() {
    let wipe = |world: &mut World, holder, _| wipe_with_a_slow_clock(world, holder);
    let wakes = Wakes::WithClocksBehind;
    let kept = [4, 6].map(|it| is_paid_kept_despite(it, 5000, wakes, Store::GoesAway, wipe));
    assert_eq!(kept, [true; 2]);
}

/// The copy is as old as the snapshot, so it passes for whole.
fn is_paid_kept_with_a_recent_copy(store: Store) -> [bool; 2] {
    let wakes = Wakes::WithClocksBehind;
    [4, 6].map(|count| is_paid_kept_despite(count, 5000, wakes, store, start_with_a_slow_clock))
}

#[test]
fn a_snapshot_that_no_clock_shows_misleads_no_recent_copy_while_the_store_is_away() {
    assert_eq!(is_paid_kept_with_a_recent_copy(Store::GoesAway), [true; 2]);
}

/// Every input is that of a restart on a whole disk as the store comes back, which is why that waits: bug 4224.
#[test]
fn a_snapshot_that_no_clock_shows_misleads_no_recent_copy_if_the_store_had_long_been_away() {
    let start_and_wait = |world: &mut World, holder, copy| {
        start_with_a_slow_clock(world, holder, copy);
        world.run_ms(10_000);
        assert!(world.is_waiting_for(holder, "sequencer-"), "it has gone on without the commit");
        // Only the participants can vouch for the log once the others have started too.
        let other = world.join_from_the_beginning(3, 0);
        world.members[other].position = world.members[0].position;
        world.members[0].is_frozen = false;
    };
    let kept = [4, 6].map(|count| {
        let (mut world, mut earlier, member) = with_snapshots(count);
        for world in [&mut world, &mut earlier] {
            world.store_is_away = true;
            world.run_ms(6000);
        }
        let (wakes, store) = (Wakes::WithClocksBehind, Store::MissesTheCommit);
        is_paid_kept_in((world, earlier, member), 5000, wakes, store, start_and_wait)
    });
    assert_eq!(kept, [true; 2]);
}

/// Bug 1330. Every input is that of a restart on a whole disk, with a sound store, just as another replica dies.
#[test]
fn a_commit_that_a_ghost_and_a_copy_have_lost_halts_the_log_once_its_reader_is_back() {
    assert_eq!(is_paid_kept_with_a_recent_copy(Store::MissesTheCommit), [false; 2]);
}

#[test]
#[should_panic(expected = "known issue 1330")]
fn a_snapshot_that_no_clock_shows_misleads_no_recent_copy_if_the_store_has_missed_the_commit() {
    let kept = is_paid_kept_with_a_recent_copy(Store::MissesTheCommit);
    assert_eq!(kept, [true; 2], "known issue 1330: the commit is lost");
}

/// A replica is replaced, and its old process runs on, cut off. "paid" is committed without it and the last replicas.
/// One holder then starts on a bad disk, and reaches only those. The store has been away since the replacement.
fn beside_a_replaced_process(count: usize, is_successor_known: bool, is_empty: bool) -> World {
    let (mut world, _, member) = with_snapshots(count);
    let (starter, moved, mut old) = (count / 2 - 1, count / 2, Default::default());
    let cut_off_the_rest = |world: &mut World, is_cut_off| {
        world.machines[moved + 1..].iter_mut().for_each(|it| it.is_cut_off = is_cut_off);
    };
    cut_off_the_rest(&mut world, !is_successor_known);
    world.run_ms(3000);
    world.store_is_away = true;
    world.swap_machine(moved, &mut old);
    world.start(moved);
    world.until("the successor is ready", |world| world.health(moved).ready);
    cut_off_the_rest(&mut world, true);
    let bad = if is_empty { FakeDisk::default() } else { world.machines[starter].disk.copy() };
    world.say(member, "paid");
    world.members[member].is_frozen = true;
    (0..starter).for_each(|replica| world.lose_power(replica));
    world.swap_machine(moved, &mut old);
    world.machines[moved].may_end = true;
    world.tell_of_running(moved);
    cut_off_the_rest(&mut world, false);
    world.restart(starter, |disk, _| *disk = bad);
    world
}

fn waits_for_the_other_holders(world: &mut World) -> bool {
    world.run_ms(20_000);
    world.is_waiting_for(world.machines.len() / 2 - 1, "sequencer-")
}

#[test]
fn a_replaced_process_misleads_no_disk_even_if_the_store_has_missed_its_successor() {
    let shapes = [(true, true), (true, false), (false, true), (false, false)];
    for (count, shape) in [4, 6].into_iter().flat_map(|count| shapes.map(|it| (count, it))) {
        let mut world = beside_a_replaced_process(count, shape.0, shape.1);
        for store_is_away in [true, false] {
            world.store_is_away = store_is_away;
            assert!(waits_for_the_other_holders(&mut world), "{count} {shape:?} {store_is_away}");
        }
    }
}

#[test]
fn the_participants_do_not_vouch_for_a_bare_quorum_if_one_has_read_further() {
    for (count, is_empty) in [(4, false), (4, true), (6, false), (6, true)] {
        let mut world = beside_a_replaced_process(count, false, is_empty);
        let other = world.join_from_the_beginning(3, 0);
        world.members[other].position = world.replica(count - 1).unwrap().position();
        (world.members[0].is_frozen, world.members[0].cannot_subscribe) = (false, true);
        assert!(waits_for_the_other_holders(&mut world));
        let reason = world.health(count / 2 - 1).waiting_for.unwrap();
        assert!(reason.contains("a witness knows of a commit"), "{reason}");
    }
}

/// Bug 135. They could wait only if every failover waited too.
#[test]
fn a_commit_that_three_or_five_have_lost_to_a_ghost_halts_the_log_once_its_reader_is_back() {
    let kept = [3, 5].map(|it| [survives_a_short_stall(it), survives_clocks_that_go_back(it)]);
    assert_eq!(kept, [[false; 2]; 2]);
}

/// A leader that has been put back, and so has made two branches of its term. "paid" is committed on one of them.
struct Branches {
    world: World,
    leader: usize,
    /// These followers have "paid", and make a bare majority with the leader.
    holders: Vec<usize>,
    /// These have the other branch.
    rivals: Vec<usize>,
}

impl Branches {
    fn make(count: usize, is_paid_first: bool, is_paid_longer: bool) -> Self {
        let (mut world, mut earlier, member) = with_snapshots(count);
        let leader = world.leader();
        let mut holders = Vec::from_iter((1..count).map(|turn| (leader + turn) % count));
        let rivals = holders.split_off(count / 2);
        (world.members[member].is_frozen, world.store_is_away) = (true, true);
        for is_paid in [is_paid_first, !is_paid_first] {
            let others = if is_paid { &rivals } else { &holders };
            world.cuts = others.iter().flat_map(|it| [(leader, *it), (*it, leader)]).collect();
            world.cuts.extend(holders.iter().flat_map(|a| rivals.iter().map(|b| (*a, *b))));
            let sender = world.join_from_the_beginning(2, leader);
            if is_paid {
                world.say(sender, "paid");
            }
            for _ in 0..if is_paid == is_paid_longer { 20 } else { 2 * u32::from(!is_paid) } {
                world.send(sender, submission(Class::NewWork, "filler", &[3]));
                world.run_ms(3);
            }
            world.members[sender].is_frozen = true;
            if is_paid == is_paid_first {
                world.revert(leader, &mut earlier);
            }
        }
        world.cuts.retain(|(from, to)| [from, to].contains(&&leader));
        Self { world, leader, holders, rivals }
    }

    /// For this long only a rival can win an election.
    fn let_rivals_campaign(&mut self, span_ms: u64) {
        let (holders, before) = (&self.holders, self.world.cuts.clone());
        self.world.cuts.extend(holders.iter().flat_map(|a| holders.iter().map(|b| (*a, *b))));
        self.world.run_ms(span_ms);
        self.world.cuts = before;
    }

    fn goes_on_with_the_commit(mut self) {
        let reader = self.world.join_from_the_beginning(2, self.rivals[0]);
        let began = self.world.now;
        self.world.say(reader, "end");
        assert!(self.world.members[reader].has_read("paid"));
        assert!(self.world.now - began < Duration::from_secs(5), "{:?}", self.world.now - began);
    }
}

fn all_branches() -> impl Iterator<Item = Branches> {
    let shapes = [(true, true), (true, false), (false, true), (false, false)];
    let cases = [4, 6].into_iter().flat_map(move |count| shapes.map(|shape| (count, shape)));
    cases.inspect(|case| println!("{case:?}")).map(|(count, (a, b))| Branches::make(count, a, b))
}

#[test]
fn the_committed_branch_of_a_term_goes_on_without_the_leader_whichever_is_longer() {
    for mut branches in all_branches() {
        branches.world.lose_power(branches.leader);
        branches.let_rivals_campaign(500);
        branches.goes_on_with_the_commit();
    }
}

#[test]
fn a_majority_elects_no_branch_while_an_absent_replica_may_have_committed_the_other() {
    for count in [4, 6] {
        let mut branches = Branches::make(count, true, false);
        let Branches { world, leader, holders, .. } = &mut branches;
        holders[1..].iter().for_each(|it| world.machines[*it].is_cut_off = true);
        world.run_ms(5000);
        assert!((0..count).all(|replica| !world.health(replica).leader));
        holders.iter().for_each(|it| world.machines[*it].is_cut_off = false);
        world.lose_power(*leader);
        branches.goes_on_with_the_commit();
    }
}

/// The restart rule's floor is the longest log, which here is not the one that can be elected.
#[test]
fn the_committed_branch_of_a_term_goes_on_after_all_have_restarted() {
    for mut branches in all_branches() {
        let Branches { world, leader, holders, rivals } = &mut branches;
        world.restart(*leader, |disk, _| *disk = Default::default());
        holders.iter().chain(&*rivals).for_each(|it| world.restart(*it, |_, _| {}));
        (world.cuts, world.store_is_away) = Default::default();
        branches.goes_on_with_the_commit();
    }
}

#[test]
fn a_late_acknowledgement_of_a_forgotten_entry_commits_no_other_with_its_id() {
    for sync_ms in [20, 40, 70] {
        let (mut world, mut earlier, member) = with_snapshots(4);
        let leader = world.leader();
        (1..4).for_each(|turn| world.machines[(leader + turn) % 4].sync_ms = sync_ms);
        for _ in 0..5 {
            world.send(member, submission(Class::NewWork, "forgotten", &[2]));
            world.run_ms(2);
        }
        world.members[member].is_frozen = true;
        world.revert(leader, &mut earlier);
        world.machines[leader].may_end = true;
        let latecomer = world.join_from_the_beginning(3, leader);
        world.send(latecomer, submission(Class::NewWork, "paid", &[2, 3]));
        let position = |world: &World| world.replica(leader).map(|it| it.position());
        let before = position(&world);
        for _ in 0..200 {
            world.run_ms(1);
            assert!(position(&world).is_none_or(|it| Some(it) == before), "no follower has it");
        }
    }
}

/// The followers are shared out among three branches of one term, of which none has a majority.
#[test]
fn a_leader_is_elected_although_the_last_one_was_put_back_twice() {
    let lengths = [[2, 8, 16], [16, 8, 2], [8, 16, 2], [2, 16, 8], [8, 8, 8]];
    for (count, lengths) in [4, 6].into_iter().flat_map(|count| lengths.map(|it| (count, it))) {
        let (mut world, earlier, member) = with_snapshots(count);
        let (leader, mut snapshots) = (world.leader(), vec![earlier, with_snapshots(count).0]);
        (world.members[member].is_frozen, world.store_is_away) = (true, true);
        for (branch, length) in lengths.into_iter().enumerate() {
            for turn in 1..count {
                world.machines[(leader + turn) % count].is_cut_off = turn % 3 != branch;
            }
            let sender = world.join_from_the_beginning(2, leader);
            for _ in 0..length {
                world.send(sender, submission(Class::NewWork, "filler", &[3]));
                world.run_ms(3);
            }
            world.members[sender].is_frozen = true;
            snapshots.pop().iter_mut().for_each(|earlier| world.revert(leader, earlier));
        }
        world.lose_power(leader);
        world.machines.iter_mut().for_each(|it| it.is_cut_off = false);
        let goes_on = super::sites::commits_within(&mut world, Duration::from_secs(10));
        assert!(goes_on, "{count} replicas, {lengths:?}");
    }
}

/// The two that vouch have seen just what they would if that replica had stayed away until it came back empty.
#[test]
fn a_snapshot_from_an_earlier_absence_of_a_replica_does_not_mislead_its_empty_disk() {
    let [(mut world, member, seats), (mut earlier, ..)] = [(); 2].map(|()| {
        let (mut world, _, member) = with_snapshots(4);
        let leader = world.leader();
        let seats = [0, 1, 2, 3].map(|turn| (leader + turn) % 4);
        world.lose_power(seats[2]);
        world.run_ms(10_000);
        (world, member, seats)
    });
    let ([leader, victim, starter, behind], taken_at) = (seats, world.now);
    (world.machines[behind].is_frozen, world.machines[behind].is_cut_off) = (true, true);
    world.start(starter);
    world.say(member, "paid");
    world.until("a whole second", |world| (world.now - taken_at).subsec_millis() == 0);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    world.lose_power(leader);
    world.revert(victim, &mut earlier);
    for replica in [behind, victim] {
        Wakes::WithClocksBehind.after(&mut world.machines[replica], world.now - taken_at);
        (world.machines[replica].is_frozen, world.machines[replica].is_cut_off) = (false, false);
    }
    wipe_with_a_slow_clock(&mut world, starter);
    world.run_ms(5000);
    assert!(world.is_waiting_for(starter, "sequencer-"), "it has gone on without the commit");
    world.start(leader);
    world.store_is_away = false;
    let reader = world.join_from_the_beginning(2, victim);
    world.say(reader, "later");
    assert!(world.members[reader].has_read("paid"));
}

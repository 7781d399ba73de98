//! Most of the replicas come back with old disks. Any one witness halts them before anything is
//! ordered or served, and an ordinary start or failover does not wait for witnesses that it needs not.

use std::time::Duration;

use base::Fingerprint;
use stream::wire::{Request, Resumption};
use stream::{Class, MemberId, MemberPolicy, Policy, Start, Submission, Timestamp};

use super::disk::FakeDisk;
use super::lost_disks::{running, stays_halted};
use super::world::World;
use super::{SMALL, submission};
use crate::Retention;
use crate::storage::files_set_aside;

pub fn copy_disks(world: &World) -> Vec<FakeDisk> {
    world.machines.iter().map(|machine| machine.disk.copy()).collect()
}

/// The member that has read nothing since the copies were made, and would gladly go on from them.
pub fn join_a_latecomer(world: &mut World) -> usize {
    let latecomer = world.join_from_the_beginning(3, 0);
    world.send(latecomer, submission(Class::NewWork, "forked", &[3]));
    latecomer
}

pub fn roll_back(
    world: &mut World,
    copies: &[FakeDisk],
    victims: impl Iterator<Item = usize> + Clone,
) {
    victims.clone().for_each(|replica| world.lose_power(replica));
    victims.for_each(|replica| world.restart(replica, |disk, _| *disk = copies[replica].copy()));
}

pub fn halts_before_anything_new(world: &mut World, latecomer: usize) {
    stays_halted(world);
    let latecomer = &world.members[latecomer];
    assert!(latecomer.heads.is_empty() && latecomer.read.is_empty(), "it was served");
    assert!(!latecomer.outbox.is_empty(), "its submission was ordered");
}

#[test]
fn a_survivor_that_is_behind_remembers_that_the_old_disks_had_gone_further() {
    for (count, survivor_restarts) in [(3, false), (3, true), (4, true), (5, true), (6, true)] {
        let (mut world, member) = running(count, Retention::default());
        let (copies, survivors) = (copy_disks(&world), count / 2 + 1..count);
        world.store_is_away = true;
        world.run_ms(1500);
        survivors.clone().for_each(|replica| world.machines[replica].is_cut_off = true);
        world.say(member, "lost");
        world.members[member].is_frozen = true;
        let whole = world.machines[0].disk.copy();
        roll_back(&mut world, &copies, 0..survivors.start);
        for replica in survivors {
            world.machines[replica].is_cut_off = false;
            if survivor_restarts {
                world.restart(replica, |_, _| {});
            }
        }
        let latecomer = join_a_latecomer(&mut world);
        halts_before_anything_new(&mut world, latecomer);

        world.restart(0, |disk, _| *disk = whole);
        world.until("nothing is lost", |it| it.members[latecomer].has_read("lost"));
    }
}

#[test]
fn an_old_disk_stays_suspect_until_it_has_caught_up_though_it_has_passed_its_mark() {
    let (mut world, member) = running(3, Retention::default());
    let leader = world.leader();
    let (victim, copies) = ((leader + 1) % 3, copy_disks(&world));
    world.run_ms(500);
    world.lose_power(victim);
    for _ in 0..40 {
        world.send(member, submission(Class::NewWork, vec![0; 200 << 10], &[2]));
        world.run_ms(20);
    }
    world.say(member, "all of it");
    roll_back(&mut world, &copies, victim..victim + 1);
    world.until("it has begun", |world| world.machines[victim].disk.bytes() > 500 << 10);
    world.restart(victim, |_, _| {});
    world.restart(leader, |disk, _| *disk = FakeDisk::default());
    stays_halted(&mut world);
}

#[test]
fn the_object_store_shows_that_a_quiet_log_had_gone_further_than_any_old_disk() {
    let (mut world, member) = running(3, Retention::default());
    let copies = copy_disks(&world);
    world.say(member, "lost");
    world.run_ms(1100);
    world.members[member].is_frozen = true;
    roll_back(&mut world, &copies, 0..3);
    let latecomer = join_a_latecomer(&mut world);
    halts_before_anything_new(&mut world, latecomer);

    world.resume_log();
    world.all_ready();
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.all_ready();
}

#[test]
fn old_disks_order_nothing_while_the_object_store_is_away_and_a_member_is_silent() {
    let (mut world, member) = running_with_two_members();
    let copies = copy_disks(&world);
    world.say(member, "lost");
    world.run_ms(1100);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &copies, 0..3);
    let latecomer = join_a_latecomer(&mut world);
    world.run_ms(20_000);
    assert!((0..3).all(|replica| world.is_waiting_for(replica, "the leader to check")));
    world.store_is_away = false;
    halts_before_anything_new(&mut world, latecomer);
}

#[test]
fn a_twin_that_was_rolled_back_does_not_speak_for_one_that_is_silent() {
    let (mut world, member) = running(3, Retention::default());
    let twins = vec![Fingerprint::default(), Fingerprint([1; 32])];
    let certificates = [(MemberId(2), twins), (MemberId(3), vec![Fingerprint::default()])].into();
    admit(&mut world, member, Policy { certificates, ..Policy::default() });
    let copies = copy_disks(&world);
    world.say(member, "lost");
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &copies, 0..3);
    world.join_from_the_beginning(2, 0);
    let latecomer = join_a_latecomer(&mut world);
    world.run_ms(20_000);
    assert!(!world.members[latecomer].has_read("forked"));
}

#[test]
fn an_object_store_that_was_away_when_the_disks_were_copied_cannot_vouch_for_them() {
    let (mut world, member) = running_with_two_members();
    world.store_is_away = true;
    world.run_ms(4000);
    let copies = copy_disks(&world);
    world.say(member, "lost");
    world.members[member].is_frozen = true;
    roll_back(&mut world, &copies, 0..3);
    world.store_is_away = false;
    let latecomer = join_a_latecomer(&mut world);
    world.run_ms(20_000);
    world.members[member].cannot_subscribe = true;
    world.members[member].is_frozen = false;
    halts_before_anything_new(&mut world, latecomer);
}

/// Bug 800. The old disks upload the segments that were waiting, to the store that is back or to a new one.
#[test]
fn old_disks_do_not_vouch_for_themselves_by_what_they_archive() {
    for is_replaced in [false, true] {
        let (mut world, member) = running(3, SMALL);
        admit(&mut world, member, Policy::default());
        world.store_is_away = true;
        world.run_ms(4000);
        (0..8)
            .for_each(|it| world.say(member, &format!("{it} {}", "x".repeat(SMALL.segment_bytes))));
        world.run_ms(100);
        let copies = copy_disks(&world);
        world.say(member, "lost");
        world.members[member].is_frozen = true;
        roll_back(&mut world, &copies, 0..3);
        world.run_ms(5000);
        if is_replaced {
            world.store = Default::default();
            world.label_store(1);
        }
        world.store_is_away = false;
        let latecomer = join_a_latecomer(&mut world);
        world.run_ms(20_000);
        assert!(!world.members[latecomer].has_read("forked"), "the log has gone on");
        world.members[member].cannot_subscribe = true;
        world.members[member].is_frozen = false;
        halts_before_anything_new(&mut world, latecomer);
    }
}

/// Bug 811. A slow disk holds the commits up, the power fails just after it has recovered, and one participant stays away.
#[test]
fn a_store_that_was_there_all_along_vouches_for_a_log_that_had_stalled() {
    for before_ms in [0, 300, 600] {
        let (mut world, _) = running_with_two_members();
        let leader = world.leader();
        let (down, slow) = ((leader + 1) % 3, (leader + 2) % 3);
        world.run_ms(before_ms);
        world.lose_power(down);
        let usual = std::mem::replace(&mut world.machines[slow].sync_ms, 3500);
        world.run_ms(3400);
        world.machines[slow].sync_ms = usual;
        world.run_ms(500);
        (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
        world.all_ready();
    }
}

/// Bug 164. The power fails just after the machines have woken, and one participant stays away.
#[test]
fn time_that_was_made_up_does_not_make_the_stores_last_note_too_old_to_vouch() {
    let (mut world, member) = running_with_two_members();
    world.run_ms(1500);
    world.store_is_away = true;
    world.machines.iter_mut().for_each(|machine| machine.clock_error_s = 25);
    assert!(world.paid_at(member) > world.true_time().plus(Duration::from_secs(20)));
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.store_is_away = false;
    world.all_ready();
}

/// The store goes away while the log stands still under one leader, and so misses what follows. The copies that are
/// put back look just like whole disks that lost power at that moment.
#[test]
fn a_note_from_before_a_stall_does_not_vouch_for_the_log_after_it() {
    for is_rolled_back in [true, false] {
        let (mut world, member) = running_with_two_members();
        world.join_from_the_beginning(3, 0);
        let (leader, sync_ms) = (world.leader(), world.machines[0].sync_ms);
        let epoch = world.members[member].position.epoch;
        world.machines.iter_mut().for_each(|machine| machine.sync_ms = 2500);
        world.run_ms(2000);
        world.store_is_away = true;
        world.machines.iter_mut().for_each(|machine| machine.sync_ms = sync_ms);
        world.run_ms(1200);
        world.say(member, "after the stall");
        assert_eq!((world.leader(), world.members[member].position.epoch), (leader, epoch));
        let copies = copy_disks(&world);
        world.members.last_mut().unwrap().is_frozen = true;
        if is_rolled_back {
            world.say(member, "lost");
        }
        world.members[member].is_frozen = true;
        roll_back(&mut world, &copies, 0..3);
        world.store_is_away = false;
        world.run_ms(10_000);
        assert!((0..3).all(|replica| !world.health(replica).ready));
        world.members.iter_mut().for_each(|it| it.is_frozen = false);
        if is_rolled_back {
            world.until("it shows the loss", |world| world.members[member].broken.is_some());
            world.members.iter_mut().for_each(|it| (it.broken, it.is_frozen) = (None, true));
            stays_halted(&mut world);
        } else {
            world.all_ready();
        }
    }
}

#[test]
fn governance_can_have_a_log_go_on_for_which_no_witness_can_vouch() {
    let (mut world, member) = running_with_two_members();
    world.say(member, "kept");
    world.store_is_away = true;
    world.run_ms(4000);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.store_is_away = false;
    world.run_ms(10_000);
    assert!((0..3).all(|replica| !world.health(replica).ready));
    assert!(world.resume_log() >= world.members[member].position.offset);
    world.say(member, "end");
    world.run_ms(3000);
    world.all_ready();
}

/// Every member has been rolled back too, and so all of them vouch for the old disks.
#[test]
fn a_log_that_went_on_while_the_object_store_was_away_halts_when_it_is_back() {
    let (mut world, member) = running_with_two_members();
    let (copies, read) = (copy_disks(&world), world.members[member].position);
    let lost = world.paid_at(member);
    world.run_ms(1100);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &copies, 0..3);
    let [_, latecomer] = [2, 3].map(|id| {
        let member = world.join(id, Start::After(read), 0);
        world.members[member].position = read;
        member
    });
    world.say(latecomer, "forked");
    world.store_is_away = false;
    stays_halted(&mut world);

    assert!(world.resume_log() < lost);
    assert_eq!(world.whole_log(), ["founding", "ready", "admission", "forked", "end"]);
}

/// Returns the real disks, which have "paid", and its timestamp.
fn started_on_copies(world: &mut World, member: usize) -> (Vec<FakeDisk>, Timestamp) {
    let copies = copy_disks(world);
    let paid = world.paid_at(member);
    world.run_ms(1100);
    world.members[member].is_frozen = true;
    let real = copy_disks(world);
    roll_back(world, &copies, 0..3);
    (real, paid)
}

#[test]
fn real_disks_that_are_put_back_are_preferred_to_old_ones_that_have_held_an_election() {
    for (put_back, store_is_away) in (1..=3).flat_map(|count| [(count, false), (count, true)]) {
        let (mut world, member) = running_with_two_members();
        let (real, paid) = started_on_copies(&mut world, member);
        world.store_is_away = store_is_away;
        world.run_ms(3000);
        for replica in (0..put_back).rev() {
            roll_back(&mut world, &real, replica..replica + 1);
            world.run_ms(2000);
        }
        world.store_is_away = false;
        // Otherwise no loss has been proved, and most disks are whole.
        if !store_is_away || put_back == 1 {
            stays_halted(&mut world);
            assert!(world.resume_log() >= paid, "members are told to undo what is kept");
        }
        world.members[member].is_frozen = false;
        assert_eq!(world.whole_log(), ["founding", "ready", "admission", "paid", "end"]);
        world.all_ready();
    }
}

/// No mark on that disk says yet that its last entry was committed.
#[test]
fn a_disk_that_is_put_back_while_the_leader_waits_for_a_witness_keeps_its_last_commit() {
    let (mut world, member) = running_with_two_members();
    let follower = (world.leader() + 1) % 3;
    world.run_ms(1500);
    let copies = copy_disks(&world);
    world.say(member, "paid");
    world.run_ms(10);
    let real = copy_disks(&world);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &copies, 0..3);
    world.run_ms(3000);
    roll_back(&mut world, &real, follower..follower + 1);
    world.run_ms(3000);
    (world.members[member].is_frozen, world.store_is_away) = (false, false);
    goes_on_unaided_with(&mut world, "paid");
}

/// No operator is needed, and no disk has had to set anything aside.
#[track_caller]
pub fn goes_on_unaided_with(world: &mut World, text: &str) {
    assert!(world.whole_log().contains(&text.to_owned()), "`{text}` is lost");
    assert_no_alarm(world);
}

#[track_caller]
pub fn assert_no_alarm(world: &mut World) {
    for machine in &mut world.machines {
        assert_eq!(files_set_aside(&mut machine.disk).unwrap(), [""; 0]);
    }
}

/// It lists members 2 and 3 for the replicas, which wait only for members that they know.
fn admission(policy: Policy) -> Submission {
    let terms = [2, 3].map(|member| (MemberId(member), MemberPolicy::default())).into();
    let policy = postcard::to_stdvec(&Policy { terms, ..policy }).unwrap();
    let mut admission = submission(Class::Registry, "admission", &[2, 3]);
    admission.parts.push((MemberId::SEQUENCER, policy.into()));
    admission
}

pub fn admit(world: &mut World, member: usize, policy: Policy) {
    let governance = world.join_from_the_beginning(MemberId::GOVERNANCE.0, 0);
    world.send(governance, admission(policy));
    world.until("it is ordered", |world| world.members[member].has_read("admission"));
    world.members[governance].is_frozen = true;
}

pub fn running_with_two_members() -> (World, usize) {
    let (mut world, member) = running(3, Retention::default());
    admit(&mut world, member, Policy::default());
    (world, member)
}

#[test]
fn a_member_that_is_slower_to_connect_than_another_is_heard_first() {
    // The second is the twin of the first, and is not known to be missing.
    for (id, late_ms) in [(2, 700), (3, 20)] {
        let (mut world, member) = running_with_two_members();
        let (copies, witness) = (copy_disks(&world), world.join_from_the_beginning(id, 0));
        (world.members[member].is_frozen, world.store_is_away) = (true, true);
        world.say(witness, "lost");
        (world.members[witness].is_frozen, world.members[witness].cannot_subscribe) = (true, true);
        roll_back(&mut world, &copies, 0..3);
        if id == 3 {
            world.join_from_the_beginning(2, 0);
        }
        let latecomer = join_a_latecomer(&mut world);
        world.until("one is elected", |it| (0..3).any(|r| it.is_waiting_for(r, "the leader to")));
        world.run_ms(late_ms);
        world.members[witness].is_frozen = false;
        halts_before_anything_new(&mut world, latecomer);
    }
}

#[test]
fn a_leader_that_slept_through_the_lost_history_does_not_carry_on() {
    let (mut world, member) = running(3, Retention::default());
    let (sleeper, copies) = (world.leader(), copy_disks(&world));
    (world.machines[sleeper].is_frozen, world.machines[sleeper].is_cut_off) = (true, true);
    world.say(member, "lost");
    world.run_ms(1100);
    world.members[member].is_frozen = true;
    roll_back(&mut world, &copies, (0..3).filter(|replica| *replica != sleeper));
    (world.machines[sleeper].is_frozen, world.machines[sleeper].is_cut_off) = (false, false);
    let latecomer = join_a_latecomer(&mut world);
    halts_before_anything_new(&mut world, latecomer);
}

#[test]
fn only_the_start_of_a_majority_waits_for_a_dead_member_and_not_for_long() {
    let (mut world, member) = running_with_two_members();
    let time_to_order = |world: &mut World, victims: &[usize]| {
        let began = world.now;
        victims.iter().for_each(|replica| world.restart(*replica, |_, _| {}));
        world.say(member, &format!("at {began:?}"));
        let took = world.now - began;
        world.all_ready();
        // Elections that follow one another closely are slowed down on purpose.
        world.run_ms(5000);
        took
    };
    for _ in 0..4 {
        let leader = world.leader();
        assert!(time_to_order(&mut world, &[leader]) < Duration::from_millis(700));
    }
    assert!(time_to_order(&mut world, &[0, 1, 2]) < Duration::from_millis(1800));
    world.join_from_the_beginning(3, 0);
    assert!(time_to_order(&mut world, &[0, 1, 2]) < Duration::from_millis(1000));
}

#[test]
fn a_leader_that_wakes_among_old_disks_does_not_have_its_whole_term_given_up() {
    let (mut world, member) = running(3, Retention::default());
    let paid = world.paid_at(member);
    world.run_ms(50);
    let (sleeper, copies) = (world.leader(), copy_disks(&world));
    (world.machines[sleeper].is_frozen, world.machines[sleeper].is_cut_off) = (true, true);
    world.say(member, "lost");
    world.run_ms(1100);
    world.members[member].is_frozen = true;
    roll_back(&mut world, &copies, (0..3).filter(|replica| *replica != sleeper));
    (world.machines[sleeper].is_frozen, world.machines[sleeper].is_cut_off) = (false, false);
    stays_halted(&mut world);
    assert!(world.resume_log() >= paid);
    assert_eq!(world.whole_log(), ["founding", "ready", "paid", "end"]);
}

/// The old disks elect the deposed leader in the term that its true successor had.
#[test]
fn old_disks_that_have_committed_a_deposed_leaders_entries_follow_the_real_one() {
    let (mut world, member) = running(3, Retention::default());
    let (deposed, mut copies) = (world.leader(), copy_disks(&world));
    world.machines[deposed].is_cut_off = true;
    world.paid_at(member);
    world.run_ms(1100);
    world.members[member].is_frozen = true;
    let (real, successor) = (copy_disks(&world), world.leader());
    copies[deposed] = real[deposed].copy();
    world.machines[deposed].is_cut_off = false;
    roll_back(&mut world, &copies, 0..3);
    stays_halted(&mut world);
    roll_back(&mut world, &real, successor..successor + 1);
    stays_halted(&mut world);
    world.resume_log();
    assert_eq!(world.whole_log(), ["founding", "ready", "paid", "end"]);
}

#[test]
fn a_real_disk_that_is_slow_to_take_the_order_is_not_overtaken_by_old_ones() {
    for has_successor in [false, true] {
        let (mut world, member) = running(3, Retention::default());
        // This one is merely behind, so most disks pass for whole.
        let leader = world.leader();
        world.machines[(leader + 1) % 3].is_cut_off = true;
        world.run_ms(100);
        let copies = copy_disks(&world);
        world.paid_at(member);
        world.run_ms(1100);
        // It ends in entries that were never committed, and if a note shows that, the order takes the place of one.
        world.machines[leader].is_cut_off = true;
        world.send(member, submission(Class::NewWork, "never committed", &[2]));
        world.run_ms(100);
        world.members[member].is_frozen = true;
        if has_successor {
            world.machines[(leader + 1) % 3].is_cut_off = false;
            world.leader();
            world.run_ms(1500);
        }
        let real = copy_disks(&world);
        world.machines.iter_mut().for_each(|machine| machine.is_cut_off = false);
        roll_back(&mut world, &copies, 0..3);
        stays_halted(&mut world);
        roll_back(&mut world, &real, leader..leader + 1);
        stays_halted(&mut world);
        world.machines[leader].sync_ms = 300;
        world.resume_log();
        world.run_ms(2000);
        world.machines[leader].sync_ms = 0;
        let mut expected = vec!["founding", "ready", "paid", "never committed", "end"];
        expected.retain(|it| !has_successor || *it != "never committed");
        assert_eq!(world.whole_log(), expected);
    }
}

/// Bug 166. The archive has the first resumption, and the store is only away for a while.
#[test]
fn a_history_that_was_given_up_does_not_come_back_while_the_object_store_is_away() {
    let (mut world, member) = running_with_two_members();
    world.lose_power(2);
    world.say(member, "lost");
    world.run_ms(1500);
    world.members.iter_mut().for_each(|member| member.is_frozen = true);
    let copies = copy_disks(&world);
    (0..2).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    world.start(2);
    world.resume_log();
    world.all_ready();
    world.run_ms(35_000);

    world.store_is_away = true;
    roll_back(&mut world, &copies, 0..3);
    world.run_ms(6000);
    let offset = world.health(0).offset;
    for (at, lost_after) in (0..3).flat_map(|at| [(at, None), (at, Some(Timestamp(offset)))]) {
        world.order(at, Request::Resume { lost_after });
        world.run_ms(2000);
        let told = world.told_operator.take();
        assert!(
            matches!(
                told,
                Some(Resumption::Waiting(_) | Resumption::NotHalted | Resumption::NotResumed)
            ),
            "{told:?}"
        );
    }
    world.store_is_away = false;
    stays_halted(&mut world);
    world.machines.iter_mut().for_each(|machine| machine.may_end = true);
    world.resume_log();
    world.run_ms(3000);
    for ended in Vec::from_iter((0..3).filter(|replica| !world.is_up(*replica))) {
        world.restart(ended, |disk, _| *disk = FakeDisk::default());
    }
    assert_eq!(world.whole_log(), ["founding", "ready", "admission", "end"]);
}

/// Bug 166. Otherwise no later order could know of this one.
#[test]
fn a_resumption_does_not_succeed_until_the_object_store_has_it() {
    let (mut world, member) = running(3, Retention::default());
    started_on_copies(&mut world, member);
    stays_halted(&mut world);
    let lost_after = Some(world.resume_log());
    world.store_is_away = true;
    world.all_ready();
    let is_done = |world: &mut World, at| {
        world.order(at, Request::Resume { lost_after });
        world.run_ms(100);
        world.told_operator.take() == Some(Resumption::NotHalted)
    };
    assert!((0..30).all(|at| !is_done(&mut world, at % 3)));
    world.store_is_away = false;
    (0..3).for_each(|at| _ = world.until("it is done", |world| is_done(world, at)));
}

/// Bug 141. The node that had read further has lost its disk, and its backups are in the store.
#[test]
fn a_node_that_has_read_nothing_does_not_vouch_for_old_disks() {
    let (mut world, member) = running_with_two_members();
    started_on_copies(&mut world, member);
    world.store_is_away = true;
    world.join_from_the_beginning(2, 0);
    let latecomer = join_a_latecomer(&mut world);
    world.run_ms(10_000);
    world.store_is_away = false;
    halts_before_anything_new(&mut world, latecomer);
}

/// Bug 142. The operator asks as soon as the replica with the second real disk has halted.
#[test]
fn the_offset_that_is_proposed_takes_account_of_a_disk_that_has_just_been_put_back() {
    for (phase_ms, step) in (0..100).step_by(25).flat_map(|it| [(it, 1), (it, 2)]) {
        let (mut world, member) = running(3, Retention::default());
        let leader = world.leader();
        let (real, _) = started_on_copies(&mut world, member);
        stays_halted(&mut world);
        roll_back(&mut world, &real, leader..leader + 1);
        world.run_ms(2000 + phase_ms);
        let second = (leader + step) % 3;
        roll_back(&mut world, &real, second..second + 1);
        world.until("it has halted", |it| it.health(second).alarms.contains_key("LOG_LOST"));
        let proposed = |world: &mut World| loop {
            for at in 0..3 {
                world.order(at, Request::Resume { lost_after: None });
                world.run_ms(1);
                if let Some(Resumption::Proposed { lost_after, .. }) = world.told_operator.take() {
                    return lost_after;
                }
            }
        };
        let first = proposed(&mut world);
        world.run_ms(1000);
        assert_eq!(proposed(&mut world), first);
    }
}

/// Bug 290. The store was rolled back with the disks, and the real one then takes its place.
#[test]
fn a_note_that_turns_up_under_a_running_leader_halts_the_log() {
    let (mut world, member) = running(3, Retention::default());
    let (earlier, _) = running(3, Retention::default());
    started_on_copies(&mut world, member);
    let real = std::mem::replace(&mut world.store, earlier.store);
    let latecomer = world.join_from_the_beginning(3, 0);
    world.say(latecomer, "forked");
    world.run_ms(2000);
    world.store = real;
    stays_halted(&mut world);
}

/// The commit is newer than that disk's mark and the store's note, and no member remembers it.
fn keeps_paid_with_a_real_disk(count: usize, turn: usize, after_ms: u64) {
    println!("{count} replicas, turn {turn}, after {after_ms} ms");
    let (mut world, member) = running(count, Retention::default());
    admit(&mut world, member, Policy::default());
    let put_back = (world.leader() + turn) % count;
    world.run_ms(1500);
    let copies = copy_disks(&world);
    world.say(member, "paid");
    world.run_ms(10);
    let real = copy_disks(&world);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &copies, 0..count);
    world.run_ms(after_ms);
    roll_back(&mut world, &real, put_back..put_back + 1);
    world.run_ms(3000);
    world.store_is_away = false;
    goes_on_unaided_with(&mut world, "paid");
}

#[test]
fn a_real_disk_that_is_put_back_among_old_ones_keeps_its_commits() {
    for (count, turn) in (3..=6).flat_map(|count| [(count, 0), (count, 1)]) {
        keeps_paid_with_a_real_disk(count, turn, 3000);
    }
}

/// Bug 4441. The first delays fall within the ballot, and the others around the election.
#[test]
fn so_does_one_that_is_put_back_just_before_the_old_ones_elect_a_leader() {
    for after_ms in (0..50).step_by(3).chain((50..1000).step_by(50)) {
        keeps_paid_with_a_real_disk(4, 1, after_ms);
    }
}

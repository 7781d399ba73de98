//! When the replicas must halt for lost entries, and when they must not.

use std::time::Duration;

use stream::wire::{Request, Resumption};
use stream::{Class, Position, Start, StreamError, Timestamp};

use super::disk::FakeDisk;
use super::world::World;
use super::{SMALL, submission};
use crate::{Disk, Log, REPLICA_COUNTS, Retention, Seat};

pub fn running(count: usize, retention: Retention) -> (World, usize) {
    let mut world = World::new(count, retention, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "ready");
    world.all_ready();
    world.run_ms(3000);
    (world, member)
}

fn wipe(disk: &mut FakeDisk) {
    *disk = FakeDisk::default();
}

/// Its name and its length.
fn last_segment(disk: &mut FakeDisk) -> (String, u64) {
    let names = disk.list().unwrap().into_iter();
    let name = names.filter(|name| name.ends_with(".log")).max().unwrap();
    let length = disk.read(&name).unwrap().len();
    (name, length as u64)
}

/// It leaves whole records up to a torn one, as a loss of power would.
fn cut_in_half(disk: &mut FakeDisk) {
    let (name, length) = last_segment(disk);
    disk.truncate(&name, length / 2).unwrap();
}

pub fn stays_halted(world: &mut World) {
    world.run_ms(5000);
    for health in (0..world.machines.len()).map(|replica| world.health(replica)) {
        assert!(!health.ready && health.alarms.contains_key("LOG_LOST"), "{health:?}");
    }
}

/// The member has read what the log has gone on without, and comes back. So do the replicas that are down.
pub fn halts_for(world: &mut World, member: usize) {
    world.members[member].is_frozen = false;
    world.until("it is told of the fork", |world| world.members[member].broken.is_some());
    assert!(matches!(world.members[member].broken, Some(StreamError::Fork { .. })));
    world.members.iter_mut().for_each(|it| it.is_frozen = true);
    for replica in Vec::from_iter((0..world.machines.len()).filter(|it| !world.is_up(*it))) {
        world.start(replica);
    }
    stays_halted(world);
}

#[test]
fn a_majority_of_empty_or_damaged_disks_halts_the_log_until_one_is_put_back() {
    for (count, harm) in REPLICA_COUNTS.flat_map(|it| [wipe, cut_in_half].map(|harm| (it, harm))) {
        let (mut world, member) = running(count, Retention::default());
        (0..count).for_each(|replica| world.lose_power(replica));
        let whole = world.machines[0].disk.copy();
        (0..=count / 2).for_each(|replica| harm(&mut world.machines[replica].disk));
        (0..count).for_each(|replica| world.start(replica));
        stays_halted(&mut world);
        (0..count).for_each(|replica| world.restart(replica, |_, _| {}));
        stays_halted(&mut world);

        world.restart(0, |disk, _| *disk = whole);
        world.all_ready();
        world.say(member, "end");
    }
}

/// Bug 415.
#[test]
fn lost_changes_to_the_registry_are_ordered_before_whatever_has_waited_for_the_log() {
    let (mut world, member) = running(3, Retention::default());
    (0..3).for_each(|replica| world.lose_power(replica));
    (0..2).for_each(|replica| wipe(&mut world.machines[replica].disk));
    (0..3).for_each(|replica| world.start(replica));
    stays_halted(&mut world);
    let changes = ["first", "second", "third"];
    world.replay = changes.map(|text| submission(Class::Registry, text, &[2])).into();
    world.resume_log();
    world.say(member, "a thief's");
    assert_eq!(world.members[member].texts()[2..], ["first", "second", "third", "a thief's"]);
    assert!(stream::LastResumption::of(&world.members[member].read[2]).is_some());
}

/// Marks are synced in a cycle, so it tries every phase of that.
#[test]
fn damage_to_more_than_the_last_second_before_a_loss_of_power_halts_the_log() {
    for phase_ms in (0..1000).step_by(100) {
        let (mut world, member) = running(3, Retention::default());
        world.run_ms(phase_ms);
        let ends = Vec::from_iter(world.machines.iter_mut().map(|it| last_segment(&mut it.disk)));
        world.say(member, "lost");
        world.run_ms(1000);
        (0..3).for_each(|replica| world.lose_power(replica));
        for (replica, (name, length)) in ends.iter().enumerate() {
            world.machines[replica].disk.truncate(name, *length).unwrap();
            world.start(replica);
        }
        world.members[member].is_frozen = true;
        stays_halted(&mut world);
    }
}

#[test]
fn two_empty_disks_of_five_are_repaired() {
    let (mut world, member) = running(5, SMALL);
    (0..2).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.all_ready();
    world.say(member, "end");
}

#[test]
fn a_disk_that_has_only_partly_caught_up_is_still_suspect_after_a_restart() {
    let (mut world, member) = running(3, Retention::default());
    for _ in 0..40 {
        world.send(member, submission(Class::NewWork, vec![0; 200 << 10], &[2]));
        world.run_ms(20);
    }
    world.say(member, "all of it");
    let leader = world.leader();
    let (victim, whole_bytes) = ((leader + 1) % 3, world.machines[leader].disk.bytes());
    world.restart(victim, |disk, _| wipe(disk));
    world.until("it has begun", |world| world.machines[victim].disk.bytes() > 100 << 10);
    world.restart(victim, |disk, _| assert!(disk.bytes() < whole_bytes / 2));
    world.restart(leader, |disk, _| wipe(disk));
    stays_halted(&mut world);
}

#[test]
fn old_disks_halt_the_log_before_it_grows_if_the_archive_reaches_further() {
    let (mut world, member) = running(3, SMALL);
    let old = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.copy()));
    let old_head = (0..3).map(|replica| world.health(replica).offset).max().unwrap();
    for number in 0..20 {
        world.say(member, &format!("{number} {}", "x".repeat(SMALL.segment_bytes / 2)));
    }
    world.members[member].is_frozen = true;
    (0..3).for_each(|replica| world.lose_power(replica));
    (0..3).zip(old).for_each(|(replica, old)| world.restart(replica, |disk, _| *disk = old));
    stays_halted(&mut world);
    assert!((0..3).all(|replica| world.health(replica).offset <= old_head + 100_000));
}

#[test]
fn a_position_that_a_member_has_made_up_halts_nobody_else() {
    let (mut world, member) = running(3, SMALL);
    let read = world.members[member].position;
    for made_up in [
        Position { offset: Timestamp(read.offset.0 + 3_600_000_000), ..read },
        Position { epoch: [7; 8], ..read },
    ] {
        let liar = world.join(3, Start::After(made_up), 0);
        world.until("it is refused", |world| world.members[liar].broken.is_some());
        assert_eq!(
            world.members[liar].broken.take(),
            Some(StreamError::Fork { at: made_up.offset })
        );
        world.members[liar].is_frozen = true;
    }
    world.say(member, "end");
    world.all_ready();
}

#[test]
fn five_restart_without_a_retired_replica_which_counts_only_once_it_is_reinstated() {
    let (mut world, member) = running(5, SMALL);
    world.machines[4].is_cut_off = true;
    (0..2).for_each(|replica| world.restart(replica, |_, _| {}));
    world.run_ms(3000);
    assert!(world.is_waiting_for(0, "sequencer-4") && !world.health(2).ready);

    world.set_retired(2, 4, true);
    world.say(member, "without it");
    (0..4).for_each(|replica| world.restart(replica, |_, _| {}));
    world.restart(0, |disk, _| wipe(disk));
    world.until("four are ready", |it| (0..4).all(|replica| it.health(replica).ready));

    // It had only been cut off. It makes no majority with two others.
    world.machines[4].is_cut_off = false;
    (0..2).for_each(|replica| world.machines[replica].is_frozen = true);
    world.run_ms(3000);
    assert!(world.is_waiting_for(4, "an operator to reinstate it"));
    assert!((2..5).all(|replica| !world.health(replica).ready));

    (0..2).for_each(|replica| world.machines[replica].is_frozen = false);
    world.set_retired(0, 4, false);
    world.all_ready();
    (0..2).for_each(|replica| world.lose_power(replica));
    world.say(member, "with it");
}

#[test]
fn a_retired_replica_counts_as_a_lost_disk() {
    let (mut world, _) = running(5, SMALL);
    world.lose_power(4);
    world.set_retired(0, 4, true);
    world.run_ms(500);
    (0..2).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.run_ms(5000);
    assert!((0..4).all(|replica| world.health(replica).alarms.contains_key("LOG_LOST")));
}

fn fill_segments(world: &mut World, member: usize) {
    for number in 0..60 {
        world.say(member, &format!("{number} {}", "x".repeat(SMALL.segment_bytes / 2)));
        world.run_ms(200);
    }
}

/// A new reader at `replica` follows the log, and none of the `running` replicas has halted.
fn goes_on(world: &mut World, replica: usize, running: std::ops::Range<usize>) {
    let reader = world.join(2, Start::Recent(Default::default()), replica);
    world.run_ms(3000);
    world.say(reader, &format!("at {:?}", world.now));
    assert!(running.into_iter().all(|replica| world.health(replica).ready));
}

#[test]
fn an_old_disk_is_repaired_after_the_log_has_gone_on_from_the_archive() {
    let (mut world, member) = running(3, SMALL);
    fill_segments(&mut world, member);
    let old = world.machines[0].disk.copy();
    fill_segments(&mut world, member);
    world.members[member].is_frozen = true;
    (0..3).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.resume_log();
    world.all_ready();
    world.restart(0, |disk, _| *disk = old);
    goes_on(&mut world, 0, 0..3);
    let offsets = [0, 1].map(|replica| world.health(replica).offset);
    assert!(offsets[0] + 1_000_000 > offsets[1], "{offsets:?}");
}

#[test]
fn a_lost_disk_that_turns_up_after_the_log_was_resumed_is_refused_and_left_whole() {
    let (mut world, member) = running(3, Retention::default());
    world.lose_power(2);
    world.say(member, "lost");
    world.members[member].is_frozen = true;
    let found = world.machines[0].disk.copy();
    (0..2).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.start(2);
    world.resume_log();
    world.all_ready();

    let entries = |disk: &FakeDisk| {
        Log::open(disk.copy(), Seat::new(0, 3).unwrap()).unwrap().1.entries().to_vec()
    };
    let evidence = entries(&found);
    world.machines[0].may_end = true;
    world.restart(0, |disk, _| *disk = found);
    goes_on(&mut world, 0, 1..3);
    assert_eq!(world.machines[0].ended_with.as_deref(), Some("LOG_ABANDONED"));
    assert_eq!(entries(&world.machines[0].disk), evidence);
    world.restart(0, |disk, _| wipe(disk));
    world.all_ready();
}

#[test]
fn a_replica_that_was_retired_while_the_log_was_resumed_brings_nothing_lost_back() {
    for has_heard_of_the_loss in [false, true] {
        let (mut world, member) = running(5, Retention::default());
        (2..4).for_each(|replica| world.lose_power(replica));
        world.say(member, "lost");
        world.run_ms(10_000);
        world.members[member].is_frozen = true;
        world.machines[4].is_cut_off = !has_heard_of_the_loss;
        (0..2).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
        (2..4).for_each(|replica| world.start(replica));
        if has_heard_of_the_loss {
            // Three disks are lost, and the order to go on from this one is cut short.
            world.restart(2, |disk, _| wipe(disk));
            world.run_ms(2000);
            let Resumption::Proposed { lost_after, .. } = world.answer_to_resume(4, None) else {
                panic!("it has the best log")
            };
            world.order(4, Request::Resume { lost_after: Some(lost_after) });
            world.run_ms(2000);
            assert!(world.is_waiting_for(4, "an operator, as an order to resume"));
        }
        // A replica with an empty disk knows no governors, and takes the order only from its peers.
        world.set_retired(3, 4, true);
        world.run_ms(500);
        world.resume_log();
        goes_on(&mut world, 0, 0..4);

        (world.machines[4].is_cut_off, world.machines[4].may_end) = (false, true);
        world.set_retired(0, 4, false);
        world.run_ms(1000);
        let reader = world.join_from_the_beginning(3, 4);
        goes_on(&mut world, 4, 0..4);
        assert!(!world.members[reader].has_read("lost"));
        assert_eq!(world.machines[4].ended_with.as_deref(), Some("LOG_ABANDONED"));
    }
}

#[test]
fn a_log_that_goes_on_from_a_relabelled_archive_does_not_take_it_for_an_older_copy() {
    let (mut world, member) = running(3, SMALL);
    fill_segments(&mut world, member);
    world.members[member].is_frozen = true;
    (0..3).for_each(|replica| world.lose_power(replica));
    world.label_store(1);
    (0..3).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.resume_log();
    goes_on(&mut world, 0, 0..3);
    assert_eq!(world.health(0).alarms.get("ARCHIVE_FAILING"), None);
}

/// It is resumed from replica 0, and the others have heard of that.
fn just_resumed(count: usize, harm: fn(&mut FakeDisk, FakeDisk)) -> World {
    let (mut world, member) = running(count, SMALL);
    let old = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.copy()));
    fill_segments(&mut world, member);
    world.members[member].is_frozen = true;
    (0..count).for_each(|replica| world.lose_power(replica));
    (1..count).for_each(|it| harm(&mut world.machines[it].disk, old[it].copy()));
    (0..count).for_each(|replica| world.start(replica));
    world.resume_log();
    world.until("the halt is over", |it| (0..count).all(|r| it.health(r).alarms.is_empty()));
    world.run_ms(10);
    world
}

#[test]
fn a_resumption_outlasts_any_delay_or_loss_of_power_before_most_disks_are_refilled() {
    let harms: [fn(&mut FakeDisk, FakeDisk); 2] = [|disk, _| wipe(disk), |disk, old| *disk = old];
    for (count, harm) in [(3, harms[0]), (3, harms[1]), (4, harms[1]), (5, harms[0]), (6, harms[0])]
    {
        for delay_ms in (0..330).step_by(30) {
            let mut world = just_resumed(count, harm);
            world.run_ms(delay_ms);
            (0..count).for_each(|replica| world.restart(replica, |_, _| {}));
            world.all_ready();
        }
        // It is elected, and then stands still before it has sent anything.
        let mut world = just_resumed(count, harm);
        world.until("it is elected", |world| !world.is_waiting_for(0, "a majority"));
        world.machines[0].late_ms = 3000;
        world.run_ms(5000);
        world.machines[0].late_ms = 0;
        world.all_ready();
    }
}

#[test]
fn the_log_halts_again_if_the_disk_that_it_was_resumed_from_is_lost_before_it_is_copied() {
    let mut world = just_resumed(3, |disk, old| *disk = old);
    world.restart(0, |disk, _| wipe(disk));
    stays_halted(&mut world);
}

/// Returns a disk that holds "lost", which an operator has given up.
fn with_a_history_given_up() -> (World, FakeDisk) {
    with_a_history_given_up_while(|_| {})
}

fn with_a_history_given_up_while(meanwhile: fn(&mut World)) -> (World, FakeDisk) {
    let (mut world, member) = running(3, Retention::default());
    world.lose_power(2);
    world.say(member, "lost");
    world.run_ms(1500);
    world.members[member].is_frozen = true;
    let found = world.machines[0].disk.copy();
    (0..2).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.start(2);
    let lost_after = Some(world.resume_log());
    meanwhile(&mut world);
    world.until("the operator is told that it is done", |world| {
        world.order(2, Request::Resume { lost_after });
        world.told_operator.take() == Some(Resumption::NotHalted)
    });
    (world, found)
}

#[test]
fn a_second_disaster_does_not_bring_back_what_the_first_gave_up() {
    let (mut world, found) = with_a_history_given_up();
    world.restart(0, |disk, _| *disk = found);
    (1..3).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.resume_log();
    assert_eq!(world.whole_log(), ["founding", "ready", "end"]);
}

#[test]
fn a_resumption_is_archived_before_it_succeeds_though_the_lead_has_moved() {
    let (mut world, found) = with_a_history_given_up_while(|world| {
        world.until("it is elected", |it| it.is_waiting_for(2, "the leader to check"));
        world.ask_to_stop(2);
    });
    world.restart(0, |disk, _| *disk = found);
    (1..3).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.resume_log();
    assert_eq!(world.whole_log(), ["founding", "ready", "end"]);
}

#[test]
fn a_lost_disk_that_turns_up_after_a_second_resumption_is_refused_too() {
    let (mut world, found) = with_a_history_given_up();
    world.all_ready();
    world.run_ms(2000);
    (0..2).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.resume_log();
    world.all_ready();
    world.machines[0].may_end = true;
    world.restart(0, |disk, _| *disk = found);
    goes_on(&mut world, 0, 1..3);
    assert_eq!(world.machines[0].ended_with.as_deref(), Some("LOG_ABANDONED"));
}

/// Or a second resumption, which goes by the clocks, could use the same offsets again.
#[test]
fn a_log_that_goes_on_from_the_archive_does_not_run_ahead_of_the_clocks() {
    let (mut world, member) = running(3, SMALL);
    fill_segments(&mut world, member);
    world.members[member].is_frozen = true;
    (0..3).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.resume_log();
    world.all_ready();
    assert!(world.health(0).offset <= world.true_time().0 + 1000);
}

/// Bug 381. Elections that come in a row stretch the timeouts after which survivors give up on their leader.
#[test]
fn survivors_raise_the_alarm_at_once_however_long_they_would_wait_for_their_leader() {
    let (mut world, _) = running(5, Retention::default());
    for _ in 0..6 {
        let leader = world.leader();
        world.machines[leader].is_cut_off = true;
        world.leader();
        world.machines[leader].is_cut_off = false;
        world.run_ms(500);
    }
    let leader = world.leader();
    (1..4).for_each(|step| world.restart((leader + step) % 5, |disk, _| wipe(disk)));
    let took = world.until("all have halted", |world| {
        (0..5).all(|replica| world.health(replica).alarms.contains_key("LOG_LOST"))
    });
    assert!(took.as_millis() < 1000, "{took:?}");
}

/// Bug 382.
#[test]
fn a_disk_with_a_resumption_that_never_took_effect_is_refused_after_a_later_one() {
    let (mut world, member) = running(3, Retention::default());
    world.run_ms(32_000);
    world.members[member].is_frozen = true;
    let real = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.copy()));
    (0..3).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.resume_log();
    world.run_ms(5);
    let stray = world.machines[0].disk.copy();

    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = real[replica].copy()));
    goes_on(&mut world, 0, 0..3);
    world.members.iter_mut().for_each(|member| member.is_frozen = true);
    (0..2).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.resume_log();
    world.all_ready();

    world.machines[0].may_end = true;
    world.restart(0, |disk, _| *disk = stray);
    goes_on(&mut world, 1, 1..3);
    assert_eq!(world.machines[0].ended_with.as_deref(), Some("LOG_ABANDONED"));
}

/// Bug 165. The disk of bug 382 turns up before any later resumption. The operator does as each replica says.
#[test]
fn a_disk_with_a_resumption_that_never_took_effect_does_not_outrank_those_that_have_gone_on() {
    let (mut world, member) = running(3, Retention::default());
    world.run_ms(32_000);
    world.members[member].is_frozen = true;
    let real = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.copy()));
    (0..3).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.resume_log();
    world.run_ms(5);
    let stray = world.machines[0].disk.copy();

    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = real[replica].copy()));
    world.members[member].is_frozen = false;
    world.say(member, "paid");
    world.run_ms(3000);
    world.members[member].is_frozen = true;

    world.machines.iter_mut().for_each(|machine| machine.may_end = true);
    world.restart(0, |disk, _| *disk = stray);
    (1..3).for_each(|replica| world.restart(replica, |_, _| {}));
    for _ in 0..5 {
        world.run_ms(3000);
        if let Some(ended) = (0..3).find(|replica| !world.is_up(*replica)) {
            world.restart(ended, |disk, _| wipe(disk));
        } else if world.health(0).alarms.contains_key("LOG_LOST") {
            world.resume_log();
        }
    }
    assert_eq!(world.whole_log(), ["founding", "ready", "paid", "end"]);
}

/// The real disks are back, and have just been started. Returns the member, and the first disk of a
/// log that was resumed meanwhile, and had come as far as `is_reached` says. The archive knows nothing of it.
fn with_a_stray_disk(is_reached: fn(&mut World) -> bool) -> (World, usize, FakeDisk) {
    let (mut world, member) = running(3, Retention::default());
    world.run_ms(32_000);
    world.members[member].is_frozen = true;
    let real = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.copy()));
    (0..3).for_each(|replica| world.restart(replica, |disk, _| wipe(disk)));
    world.resume_log();
    world.store_is_away = true;
    world.run_ms(5);
    world.until("it has come that far", is_reached);
    let stray = world.machines[0].disk.copy();
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = real[replica].copy()));
    (world.store_is_away, world.machines[0].may_end) = (false, true);
    (world, member, stray)
}

/// Bug 165. It turns up before, while or after the real disks begin to commit. A wrong clock makes
/// their commits earlier than the order.
#[test]
fn a_resumption_that_never_took_effect_gives_way_to_the_real_disks_whenever_it_turns_up() {
    for (after_ms, clock_error_s) in [(0, 0), (400, 0), (700, 0), (3000, 0), (3000, -3600)] {
        let (mut world, member, stray) = with_a_stray_disk(|_| true);
        (world.machines[1].clock_error_s, world.members[member].is_frozen) = (clock_error_s, false);
        world.send(member, submission(Class::NewWork, "paid", &[2]));
        world.run_ms(after_ms);
        world.restart(0, |disk, _| *disk = stray);
        world.run_ms(3000);
        assert_eq!(world.machines[0].ended_with.as_deref(), Some("LOG_ABANDONED"));
        world.restart(0, |disk, _| wipe(disk));
        world.until("it is paid", |world| world.members[member].has_read("paid"));
        assert_eq!(world.whole_log(), ["founding", "ready", "paid", "end"]);
    }
}

/// Bug 165. Both histories have commits, so the log halts, and the one that ran last is kept.
#[test]
fn a_resumed_log_that_ran_for_a_moment_does_not_outrank_the_disks_that_went_on_after_it() {
    let (mut world, member, stray) = with_a_stray_disk(|world| {
        let is_ready = world.health(0).ready;
        world.run_ms(if is_ready { 200 } else { 0 });
        is_ready
    });
    world.members[member].is_frozen = false;
    world.say(member, "paid");
    world.members[member].is_frozen = true;
    world.restart(0, |disk, _| *disk = stray);
    stays_halted(&mut world);
    world.resume_log();
    world.run_ms(3000);
    assert_eq!(world.machines[0].ended_with.as_deref(), Some("LOG_ABANDONED"));
    world.restart(0, |disk, _| wipe(disk));
    assert_eq!(world.whole_log(), ["founding", "ready", "paid", "end"]);
}

/// Bug 173. Its last messages are three seconds on their way, and are all that the others hear of its clock.
#[test]
fn a_late_message_of_a_retired_replica_does_not_start_the_log_in_the_past() {
    let (mut world, _) = running(5, SMALL);
    world.machines[4].is_cut_off = true;
    for _ in 0..20 {
        (0..4).for_each(|replica| world.set_retired(replica, 4, true));
        world.run_ms(50);
    }
    (0..4).for_each(|replica| world.restart(replica, |_, _| {}));
    world.machines[..4].iter_mut().for_each(|machine| machine.is_frozen = true);
    (world.machines[4].is_cut_off, world.machines[4].late_ms) = (false, 3000);
    world.run_ms(400);
    world.lose_power(4);
    world.run_ms(2600);
    world.machines[..4].iter_mut().for_each(|machine| machine.is_frozen = false);
    let leader = world.leader();
    let before = world.health(leader).offset;
    world.until("the log goes on", |world| world.health(leader).offset > before);
    let behind = world.true_time().since(Timestamp(world.health(leader).offset));
    assert!(behind < Duration::from_secs(1), "{behind:?} behind");
}

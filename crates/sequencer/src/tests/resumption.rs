//! What an order to resume the log goes on from, and what it may be taken for afterwards.

use std::time::Duration;

use futures::StreamExt;
use futures::executor::block_on;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use stream::wire::{Request, Resumption};
use stream::{
    Class, ONCE_WINDOW, Policy, Route, Start, StreamError, Submission, Subscription, Timestamp,
};

use super::disk::FakeDisk;
use super::lost_disks::{running, stays_halted};
use super::old_disks::{admit, copy_disks, roll_back, running_with_two_members};
use super::world::World;
use super::{SMALL, submission};
use crate::{Disk, Retention};

fn fill_segments(world: &mut World, member: usize) {
    for number in 0..10 {
        world.say(member, &format!("{number} {}", "x".repeat(SMALL.segment_bytes / 2)));
    }
    world.run_ms(1500);
}

/// Bug 123. The copies were made during a failover, and their election commits the deposed leader's last entries.
#[test]
fn the_archive_is_preferred_to_old_disks_that_have_committed_a_deposed_leaders_entries() {
    let (mut world, member) = running(3, SMALL);
    let deposed = world.leader();
    world.machines[deposed].is_cut_off = true;
    world.run_ms(100);
    let copies = copy_disks(&world);
    let paid = world.paid_at(member);
    world.machines[deposed].is_cut_off = false;
    fill_segments(&mut world, member);
    world.members[member].is_frozen = true;
    roll_back(&mut world, &copies, 0..3);
    stays_halted(&mut world);
    assert!(world.resume_log() >= paid, "commits are given up that the archive has");
    assert!(world.whole_log().contains(&"paid".to_owned()));
}

/// Bug 123. Old disks went on unnoticed, and the archive has their branch. A real disk is then the only one left.
#[test]
fn a_real_disk_does_not_undo_a_later_branch_that_the_archive_has() {
    let (mut world, member) = running(3, SMALL);
    let (earlier, _) = running(3, SMALL);
    let copies = copy_disks(&world);
    let lost = world.paid_at(member);
    world.run_ms(1500);
    world.members[member].is_frozen = true;
    let real = copy_disks(&world);
    world.store = earlier.store;
    roll_back(&mut world, &copies, 0..3);
    let latecomer = world.join_from_the_beginning(3, 0);
    world.say(latecomer, "forked");
    fill_segments(&mut world, latecomer);
    world.members[latecomer].is_frozen = true;
    roll_back(&mut world, &[real[0].copy(), FakeDisk::default(), FakeDisk::default()], 0..3);
    stays_halted(&mut world);
    assert!(world.resume_log() < lost);
    assert_eq!(world.whole_log()[..3], ["founding", "ready", "forked"]);
}

/// Bug 124. The survivor last looked at the archive when it started.
#[test]
fn no_order_rests_on_what_the_archive_held_before_the_halt() {
    let (mut world, member) = running(3, SMALL);
    let survivor = (world.leader() + 1) % 3;
    world.machines[survivor].is_cut_off = true;
    let paid = world.paid_at(member);
    fill_segments(&mut world, member);
    world.members[member].is_frozen = true;
    (world.machines[survivor].is_cut_off, world.machines[survivor].store_late_ms) = (false, 20_000);
    for replica in (0..3).filter(|replica| *replica != survivor) {
        world.restart(replica, |disk, _| *disk = FakeDisk::default());
    }
    stays_halted(&mut world);
    assert!(world.resume_log() >= paid, "commits are given up that the archive has");
}

/// The last uploads of a lost disk reach the store long after the halt, and just before the operator asks.
#[test]
fn no_offset_is_named_and_no_order_taken_by_what_the_archive_held_before_the_operator_asked() {
    for is_order in [false, true] {
        let (mut world, member) = running(3, SMALL);
        fill_segments(&mut world, member);
        let earlier = world.store.fork();
        let paid = world.paid_at(member);
        world.say(member, &"y".repeat(SMALL.segment_bytes));
        world.run_ms(1500);
        world.members[member].is_frozen = true;
        let whole = std::mem::replace(&mut world.store, earlier);
        (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
        stays_halted(&mut world);
        let Resumption::Proposed { lost_after, .. } = world.answer_to_resume(0, None) else {
            panic!("it must name an offset");
        };
        assert!(lost_after < paid);

        world.store = whole;
        let told = world.answer_to_resume(0, is_order.then_some(lost_after));
        let keeps_it =
            matches!(told, Resumption::Proposed { lost_after, .. } if lost_after >= paid);
        assert!(keeps_it, "commits are given up that the archive has: {told:?}");
    }
}

/// The uploads of processes that have died reach the store before the resumed log's own do, or long after.
#[test]
fn an_upload_that_arrives_after_the_order_harms_nothing_of_the_resumed_log() {
    for late_ms in [0, 20_000] {
        let (mut world, member) = running(4, SMALL);
        fill_segments(&mut world, member);
        let earlier = world.store.fork();
        let paid = world.paid_at(member);
        world.say(member, &"y".repeat(SMALL.segment_bytes));
        world.run_ms(1500);
        world.members[member].is_frozen = true;
        let whole = std::mem::replace(&mut world.store, earlier);
        let late = segments_in(&whole).split_off(segments_in(&world.store).len());
        assert!(!late.is_empty());
        (0..4).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
        assert!(world.resume_log() < paid);
        let log = log_after_late_uploads(&mut world, late_ms, &whole, late);
        assert!(log.contains(&"repaid".to_owned()) && !log.contains(&"paid".to_owned()));
    }
}

/// Bug 2002. The replica whose disk is left had stopped, so the uploads hold commits that it lacks.
#[test]
fn nor_does_such_an_upload_harm_a_log_that_was_resumed_from_a_disk() {
    for late_ms in [0, 20_000] {
        let (mut world, member) = running(4, SMALL);
        fill_segments(&mut world, member);
        world.say(member, "kept");
        world.run_ms(200);
        let spared = (world.leader() + 1) % 4;
        world.lose_power(spared);
        let earlier = world.store.fork();
        let paid = world.paid_at(member);
        world.say(member, &"y".repeat(SMALL.segment_bytes));
        world.run_ms(1500);
        world.members[member].is_frozen = true;
        let whole = std::mem::replace(&mut world.store, earlier);
        let late = segments_in(&whole).split_off(segments_in(&world.store).len());
        assert!(!late.is_empty());
        for replica in (0..4).filter(|it| *it != spared) {
            world.restart(replica, |disk, _| *disk = FakeDisk::default());
        }
        world.start(spared);
        assert!(world.resume_log() < paid);
        let log = log_after_late_uploads(&mut world, late_ms, &whole, late);
        let has = |text: &str| log.contains(&text.to_owned());
        assert_eq!(["kept", "paid", "repaid"].map(has), [true, false, true], "{late_ms}");
    }
}

fn segments_in(store: &InMemory) -> Vec<object_store::path::Path> {
    let listing = store.list(Some(&"segments".into()));
    block_on(listing.map(|it| it.unwrap().location).collect())
}

/// "repaid" is sent first.
fn log_after_late_uploads(
    world: &mut World,
    late_ms: u64,
    whole: &InMemory,
    late: Vec<object_store::path::Path>,
) -> Vec<String> {
    let payer = world.join_from_the_beginning(3, 0);
    world.send(payer, submission(Class::NewWork, "repaid", &[2]));
    world.run_ms(late_ms);
    for path in late {
        let bytes = block_on(async { whole.get(&path).await?.bytes().await }).unwrap();
        block_on(world.store.put(&path, bytes.into())).unwrap();
    }
    world.run_ms(20_000);
    world.whole_log()
}

/// Bug 128. It was copied just after the order, and the resumed log then ran for long.
#[test]
fn copies_from_just_after_an_order_do_not_vouch_for_themselves() {
    let (mut world, member) = running_with_two_members();
    world.members[member].is_frozen = true;
    (0..2).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    world.resume_log();
    world.run_ms(500);
    let copies = copy_disks(&world);
    let payer = world.join_from_the_beginning(2, 0);
    world.say(payer, "paid");
    world.run_ms(3000);
    (world.members[payer].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &copies, 0..3);
    let latecomer = world.join_from_the_beginning(3, 0);
    world.send(latecomer, submission(Class::NewWork, "forked", &[3]));
    world.run_ms(10_000);
    assert!(!world.members[latecomer].has_read("forked"));
}

/// Bug 129. The real disks are put back while the command waits.
#[test]
fn an_order_that_has_become_void_is_not_said_to_have_succeeded() {
    let (mut world, member) = running(3, Retention::default());
    world.run_ms(32_000);
    world.members[member].is_frozen = true;
    let real = copy_disks(&world);
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    let lost_after = Some(world.resume_log());
    roll_back(&mut world, &real, 0..3);
    world.all_ready();
    for at in 0..3 {
        assert_eq!(world.answer_to_resume(at, lost_after), Resumption::NotResumed);
    }
}

/// The log was resumed from the archive, which never heard of that. The real disks then came back, and are in use.
/// Unless it `is_archived`, the store has only notes of that. Returns the disks of the resumed log, and the timestamp of "paid", which it lacks.
fn after_a_void_order(is_archived: bool) -> (World, usize, Vec<FakeDisk>, Timestamp) {
    let (mut world, member) = running(3, SMALL);
    admit(&mut world, member, Policy::default());
    // The leader's last note is from before the end of the archive.
    world.say(member, &"x".repeat(SMALL.segment_bytes));
    world.run_ms(20);
    let paid = world.paid_at(member);
    world.run_ms(20);
    world.members[member].is_frozen = true;
    let real = copy_disks(&world);
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    assert!(world.resume_log() < paid);
    world.store_is_away = true;
    world.run_ms(1000);
    let stray = copy_disks(&world);
    roll_back(&mut world, &real, 0..3);
    (world.store_is_away, world.members[member].is_frozen) = (false, false);
    world.slow_uploader = (!is_archived).then_some(0);
    world.say(member, "later");
    match is_archived {
        true => fill_segments(&mut world, member),
        false => world.run_ms(1500),
    }
    world.slow_uploader = None;
    (world, member, stray, paid)
}

/// Bug 130. A replica that first sees the store after it has applied its log uploads all of that.
#[test]
fn disks_with_a_void_order_take_nothing_out_of_the_archive() {
    let (mut world, member, stray, _) = after_a_void_order(true);
    let real = copy_disks(&world);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &stray, 0..3);
    world.run_ms(3000);
    world.store_is_away = false;
    stays_halted(&mut world);
    roll_back(&mut world, &real, 0..3);
    assert!(world.whole_log().contains(&"paid".to_owned()));
    let abandoned = world.store.list(Some(&"abandoned".into()));
    assert_eq!(block_on(abandoned.count()), 0);
}

/// Bug 130. Only a note shows that the real disks have gone on.
#[test]
fn disks_with_a_void_order_do_not_record_it_in_the_archive() {
    let (mut world, member, stray, _) = after_a_void_order(false);
    let real = copy_disks(&world);
    (world.members[member].is_frozen, world.store_is_away) = (true, true);
    roll_back(&mut world, &stray, 0..3);
    world.run_ms(3000);
    world.store_is_away = false;
    stays_halted(&mut world);
    roll_back(&mut world, &real, 0..3);
    world.members[member].is_frozen = false;
    fill_segments(&mut world, member);
    assert!((0..3).all(|replica| !world.health(replica).alarms.contains_key("ARCHIVE_FAILING")));
}

/// Bug 131. The real disks are lost again, and those with the void order take their place.
#[test]
fn a_void_order_gives_up_nothing_before_the_offset_of_the_next() {
    for is_archived in [false, true] {
        let (mut world, member, stray, paid) = after_a_void_order(is_archived);
        world.members[member].is_frozen = true;
        world.machines.iter_mut().for_each(|machine| machine.may_end = true);
        roll_back(&mut world, &stray, 0..3);
        stays_halted(&mut world);
        let lost_after = world.resume_log();
        world.run_ms(3000);
        for ended in Vec::from_iter((0..3).filter(|replica| !world.is_up(*replica))) {
            world.restart(ended, |disk, _| *disk = FakeDisk::default());
        }
        assert_eq!(lost_after >= paid, is_archived);
        assert_eq!(world.whole_log().contains(&"paid".to_owned()), is_archived);
    }
}

/// Bug 896. The store has been put back to before an order that succeeded, and the next disaster leaves one disk.
#[test]
fn an_order_that_an_older_store_lacks_is_not_named_again() {
    let (mut world, member) = running(3, SMALL);
    fill_segments(&mut world, member);
    let older = world.store.fork();
    world.members[member].is_frozen = true;
    (1..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    world.resume_log();
    let member = world.join_from_the_beginning(2, 0);
    let paid = world.paid_at(member);
    world.run_ms(3000);
    world.members[member].is_frozen = true;
    (0..3).for_each(|replica| world.lose_power(replica));
    world.store = older;
    world.label_store(1);
    world.start(0);
    (1..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    let lost_after = world.resume_log();
    assert!(world.whole_log().contains(&"paid".to_owned()));
    assert!(lost_after >= paid, "a commit that is kept is after the offset");
}

/// The lost branch had followed clocks that were ahead, and only a member that was away at the order knows of it.
/// The resumed log has used the same offsets, and only an order can tell clients that those are in doubt.
#[test]
fn a_member_whose_lost_position_is_later_than_the_order_takes_an_order_of_its_own() {
    let (mut world, member) = running(3, Retention::default());
    let copies = copy_disks(&world);
    world.store_is_away = true;
    world.machines.iter_mut().for_each(|machine| machine.clock_error_s = 25);
    world.run_ms(5000);
    let lost = world.paid_at(member);
    assert!(lost > world.true_time().plus(Duration::from_secs(20)));
    (world.members[member].is_frozen, world.store_is_away) = (true, false);
    world.machines.iter_mut().for_each(|machine| machine.clock_error_s = 0);
    roll_back(&mut world, &[copies[0].copy(), FakeDisk::default(), FakeDisk::default()], 0..3);
    let first = world.resume_log();
    let kept = world.kept_through;
    assert!(kept < lost);
    world.run_ms(40_000);
    let other = world.join_from_the_beginning(3, 0);
    world.say(other, "kept");
    world.members[member].is_frozen = false;
    world.until("it is told", |world| world.members[member].broken.is_some());
    (world.members[member].broken, world.members[member].is_frozen) = (None, true);
    stays_halted(&mut world);
    assert_eq!(world.resume_log(), first);

    let start = Start::After(world.members[member].position);
    world.members[member].subscription = Subscription::new(Route::new(3, 0), start);
    world.members[member].is_frozen = false;
    world.until("it is told again", |world| world.members[member].broken.is_some());
    let told = world.members[member].broken.take();
    assert!(
        matches!(told, Some(StreamError::Abandoned(it)) if (it.shared_through, it.after) == (first, kept)),
        "{told:?}"
    );
    world.members[member].is_frozen = true;
    assert!(world.whole_log().contains(&"kept".to_owned()));
    let ranges = &world.members.last().unwrap().abandoned;
    assert!(ranges.iter().any(|it| it.doubts(lost)), "{ranges:?}");
}

/// Bug 899. A node's sends lapse ten seconds after the offset that it has read.
#[test]
fn nothing_that_a_member_has_sent_before_an_order_gets_into_the_resumed_log() {
    let (mut world, member) = running(3, Retention::default());
    let survivor = (world.leader() + 1) % 3;
    world.members[member].is_frozen = true;
    let expires_at = world.members[member].position.offset.plus(ONCE_WINDOW);
    world.run_ms(500);
    for replica in (0..3).filter(|replica| *replica != survivor) {
        world.restart(replica, |disk, _| *disk = FakeDisk::default());
    }
    world.send(member, Submission { expires_at, ..submission(Class::NewWork, "grant", &[2]) });
    world.members[member].is_frozen = false;
    world.resume_log();
    world.say(member, "after");
    assert!(!world.members[member].has_read("grant"));
}

/// Bug 930. Clocks that are behind the log's end cannot tell when that is ten seconds old.
#[test]
fn an_order_with_slow_clocks_does_not_put_the_log_ahead_of_the_true_time() {
    let (mut world, member) = running(3, Retention::default());
    world.members[member].is_frozen = true;
    let copies = copy_disks(&world);
    world.machines.iter_mut().for_each(|machine| machine.clock_error_s = -1000);
    roll_back(&mut world, &[copies[0].copy(), FakeDisk::default(), FakeDisk::default()], 0..3);
    world.resume_log();
    let latecomer = world.join_from_the_beginning(3, 0);
    let ahead = world.paid_at(latecomer).since(world.true_time());
    assert!(ahead < Duration::from_secs(1), "the log is {ahead:?} ahead");
}

/// Bug 132. The branch that went on has archived a segment, so the real store passes for an older copy.
#[test]
fn a_real_store_that_is_refused_as_an_older_copy_still_bears_witness() {
    let (mut world, member) = running(3, Retention::default());
    let (copies, copy) = (copy_disks(&world), world.store.fork());
    let paid = world.paid_at(member);
    world.run_ms(1100);
    world.members[member].is_frozen = true;
    let real = std::mem::replace(&mut world.store, copy);
    roll_back(&mut world, &copies, 0..3);
    let latecomer = world.join_from_the_beginning(3, 0);
    world.say(latecomer, "forked");
    world.run_ms(35_000);
    world.store = real;
    stays_halted(&mut world);

    world.label_store(1);
    assert!(world.resume_log() < paid);
    assert_eq!(world.whole_log(), ["founding", "ready", "forked", "end"]);
}

/// Bug 133. An order to go on from the archive writes that under a new index, and then the entry that resumes it.
#[test]
fn a_disk_with_half_of_an_order_is_repaired_or_refused() {
    let (mut world, member) = running(3, SMALL);
    let deposed = world.leader();
    let bystander = world.join_from_the_beginning(3, deposed);
    world.run_ms(500);
    world.machines[deposed].is_cut_off = true;
    for number in 0..20 {
        world.send(bystander, submission(Class::NewWork, format!("{number}"), &[3]));
        world.run_ms(5);
    }
    world.members[bystander].is_frozen = true;
    world.say(member, &"x".repeat(SMALL.segment_bytes));
    world.run_ms(20);
    (world.members[member].is_frozen, world.machines[deposed].is_cut_off) = (true, false);
    for replica in (0..3).filter(|replica| *replica != deposed) {
        world.restart(replica, |disk, _| *disk = FakeDisk::default());
    }
    world.resume_log();
    world.run_ms(5);
    let half = without_entries(&world.machines[deposed].disk);

    // All are emptied, and the order is given again. That disk then turns up.
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    world.resume_log();
    world.all_ready();
    world.machines[deposed].may_end = true;
    world.restart(deposed, |disk, _| *disk = half);
    world.run_ms(10_000);
    assert!(world.health(deposed).ready);
    world.whole_log();
}

/// Bug 133. The real disks have more than the archive, and are put back beside the one with half of the order.
#[test]
fn a_disk_with_half_of_an_order_is_not_preferred_to_the_real_ones() {
    let (mut world, member) = running(3, SMALL);
    world.say(member, &"x".repeat(SMALL.segment_bytes));
    world.run_ms(20);
    let paid = world.paid_at(member);
    world.run_ms(20);
    world.members[member].is_frozen = true;
    let mut disks = copy_disks(&world);
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    assert!(world.resume_log() < paid);
    world.run_ms(5);
    disks[0] = without_entries(&world.machines[0].disk);
    roll_back(&mut world, &disks, 0..3);
    stays_halted(&mut world);
    assert!(world.resume_log() >= paid, "a commit is given up that two disks have");
    assert!(world.whole_log().contains(&"paid".to_owned()));
}

/// Bug 133. Followers are sent the checkpoint before the entry, and all lose power in between.
#[test]
fn followers_with_half_of_an_order_need_no_second_one() {
    let (mut world, member) = running(3, SMALL);
    fill_segments(&mut world, member);
    world.members[member].is_frozen = true;
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    world.resume_log();
    world.machines.iter_mut().for_each(|machine| machine.late_ms = 20);
    let has_base = |disk: &FakeDisk| disk.copy().list().unwrap().contains(&"base".to_owned());
    world.until("all have it", |world| world.machines.iter().all(|it| has_base(&it.disk)));
    let mut disks = copy_disks(&world);
    (1..3).for_each(|follower| disks[follower] = without_entries(&disks[follower]));
    roll_back(&mut world, &disks, 0..3);
    world.all_ready();
    assert!(world.whole_log().len() > 10);
}

fn without_entries(disk: &FakeDisk) -> FakeDisk {
    let mut disk = disk.copy();
    for name in disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")) {
        disk.remove(&name).unwrap();
    }
    disk
}

/// What two branches of the log have left, of which the second has used the offsets of the first.
struct Overlap {
    /// The last commit that both have.
    shared: Timestamp,
    lost_after: Timestamp,
    /// The member that has read the branch which is given up.
    latecomer: usize,
}

/// Old disks go on unnoticed beside a copy of the store, with one slow clock, and fill so many `segments`.
/// The real disks then come back to that store, and the log is resumed.
fn fork_with_a_slow_clock(world: &mut World, member: usize, segments: usize) -> Overlap {
    fork_with_a_slow_clock_and(world, member, (segments, 0), |_, _, _| {})
}

/// The old disks are also restarted so many times. As the real disks come back, `meddle` is given the member that has read the other branch, and their own store.
fn fork_with_a_slow_clock_and(
    world: &mut World,
    member: usize,
    (segments, restarts): (usize, usize),
    meddle: impl FnOnce(&mut World, usize, InMemory),
) -> Overlap {
    fill_segments(world, member);
    world.say(member, &"y".repeat(SMALL.segment_bytes));
    let shared = world.members[member].read.last().unwrap().timestamp;
    world.run_ms(100);
    let (copies, copy) = (copy_disks(world), world.store.fork());
    world.say(member, "real");
    world.run_ms(10_000);
    world.members[member].is_frozen = true;
    let real = copy_disks(world);
    let own = std::mem::replace(&mut world.store, copy);
    world.machines[0].clock_error_s = -1000;
    roll_back(world, &copies, 0..3);
    let latecomer = world.join_from_the_beginning(3, 0);
    world.say(latecomer, "forked");
    for _ in 0..restarts {
        (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
        world.say(latecomer, "restarted");
    }
    for number in 0..segments {
        world.say(latecomer, &format!("{number} {}", "z".repeat(SMALL.segment_bytes)));
    }
    world.run_ms(1500);
    (world.members[latecomer].is_frozen, world.machines[0].clock_error_s) = (true, 0);
    roll_back(world, &real, 0..3);
    meddle(world, latecomer, own);
    stays_halted(world);
    Overlap { shared, lost_after: world.resume_log(), latecomer }
}

/// Bug 139. Without a segment, the other branch has left only a note.
#[test]
fn an_order_after_a_fork_with_a_slow_clock_gives_up_nothing_that_both_branches_have() {
    for segments in [1, 0] {
        let (mut world, member) = running(3, SMALL);
        let Overlap { shared, lost_after, latecomer } =
            fork_with_a_slow_clock(&mut world, member, segments);
        let forked = world.members[latecomer].read.iter().find(|it| it.common == "forked");
        assert!((shared..forked.unwrap().timestamp).contains(&lost_after));

        world.members[latecomer].is_frozen = false;
        world.until("it is told", |world| world.members[latecomer].broken.is_some());
        let told = world.members[latecomer].broken.take();
        assert!(matches!(told, Some(StreamError::Abandoned(it)) if it.after == lost_after));
        world.members[latecomer].is_frozen = true;
        assert!(world.whole_log().contains(&"real".to_owned()));
        let listed = &world.members.last().unwrap().abandoned;
        assert_eq!(listed[0].after, lost_after, "bug 621: members do not account for that branch");
    }
}

/// Bug 139. The epoch in which the branches part has begun with an earlier order.
#[test]
fn an_earlier_order_does_not_cover_a_later_fork_with_a_slow_clock() {
    let (mut world, member) = running(3, SMALL);
    fill_segments(&mut world, member);
    world.members[member].is_frozen = true;
    (1..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    world.resume_log();
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "resumed");
    let Overlap { shared, lost_after, .. } = fork_with_a_slow_clock(&mut world, member, 1);
    assert!(lost_after >= shared);
}

/// Bug 626. Participants refuse an offset, and a receipt, only by these ranges.
#[test]
fn the_abandoned_ranges_doubt_what_a_fork_with_a_slow_clock_has_lost_and_void_nothing_that_stands()
{
    for segments in [1, 0] {
        let (mut world, member) = running(3, SMALL);
        let Overlap { shared, latecomer, .. } =
            fork_with_a_slow_clock(&mut world, member, segments);
        world.whole_log();
        let ranges = &world.members.last().unwrap().abandoned;
        let [real, forked] = [(member, "real"), (latecomer, "forked")].map(|(member, text)| {
            world.members[member].read.iter().find(|it| it.common == text).unwrap().timestamp
        });
        assert!(ranges.iter().all(|it| !it.contains(real) && !it.doubts(shared)));
        assert!(ranges.iter().any(|it| it.doubts(forked) && it.shared_through < real.min(forked)));
    }
}

/// The store that the other branch has written to is gone. Returns whether the range that the member
/// is told of leaves it the backups that both branches have.
fn keeps_what_both_branches_have(restarts: usize) -> bool {
    let (mut world, member) = running(3, SMALL);
    let Overlap { shared, latecomer, .. } =
        fork_with_a_slow_clock_and(&mut world, member, (0, restarts), |world, latecomer, own| {
            world.store = own;
            world.members[latecomer].is_frozen = false;
            world.until("it shows the fork", |world| world.members[latecomer].broken.is_some());
            assert!(matches!(
                world.members[latecomer].broken.take(),
                Some(StreamError::Fork { .. })
            ));
            world.restart_member(latecomer, 0);
            world.until("the log halts", |world| world.health(0).alarms.contains_key("LOG_LOST"));
        });
    world.until("it is told", |world| world.members[latecomer].broken.is_some());
    let Some(StreamError::Abandoned(range)) = world.members[latecomer].broken.take() else {
        panic!("it must be told of the loss");
    };
    !range.contains(shared)
}

/// Bug 627.
#[test]
fn a_member_that_alone_knows_of_a_fork_with_a_slow_clock_keeps_what_both_branches_have() {
    assert!(keeps_what_both_branches_have(0));
}

#[test]
fn so_it_does_if_that_branch_has_been_started_again() {
    assert!(keeps_what_both_branches_have(1) && keeps_what_both_branches_have(3));
}

/// Bug 244.
#[test]
fn the_archive_works_again_after_a_fork_with_a_slow_clock() {
    for segments in [1, 5] {
        let (mut world, member) = running(3, SMALL);
        fork_with_a_slow_clock(&mut world, member, segments);
        world.run_ms(60_000);
        let leader = world.leader();
        assert_eq!(world.health(leader).alarms.get("ARCHIVE_FAILING"), None);
        assert!(world.whole_log().contains(&"real".to_owned()));
    }
}

/// Bug 620. The real disks are resumed beside their own store, and that of a later branch then takes its place.
#[test]
fn the_archive_works_again_after_the_store_is_swapped_in_the_middle_of_an_order() {
    let (mut world, member) = running(3, SMALL);
    let (copies, copy) = (copy_disks(&world), world.store.fork());
    (0..2).for_each(|it| world.say(member, &format!("{it} {}", "x".repeat(SMALL.segment_bytes))));
    world.run_ms(1500);
    world.members[member].is_frozen = true;
    let (mut real, own) = (copy_disks(&world), std::mem::replace(&mut world.store, copy));
    roll_back(&mut world, &copies, 0..3);
    let latecomer = world.join_from_the_beginning(3, 0);
    world.say(latecomer, &"y".repeat(SMALL.segment_bytes));
    world.run_ms(1500);
    world.members[latecomer].is_frozen = true;

    let other = std::mem::replace(&mut world.store, own);
    real[1..].fill_with(FakeDisk::default);
    roll_back(&mut world, &real, 0..3);
    stays_halted(&mut world);
    world.resume_log();
    world.store = other;
    world.label_store(1);
    world.run_ms(30_000);
    let leader = world.leader();
    assert_eq!(world.health(leader).alarms.get("ARCHIVE_FAILING"), None);
    assert_eq!(world.whole_log().len(), 5);
}

/// Bug 243. The four start without asking the fifth, which still hears their earlier runs.
#[test]
fn old_disks_that_bring_a_retirement_back_end_no_replica() {
    let is_forked = [50, 100].map(bring_a_retirement_back_after);
    assert!(!is_forked[0], "the old disks lack no entry");
}

/// Returns whether the member is told of a fork, which needs a commit that the old disks lack.
fn bring_a_retirement_back_after(span_ms: u64) -> bool {
    let (mut world, member) = running(5, Retention::default());
    world.machines.iter_mut().for_each(|machine| machine.may_end = true);
    world.set_retired(0, 4, true);
    world.run_ms(2000);
    let (copies, copied) = (copy_disks(&world), world.replica(0).unwrap().position().offset);
    world.set_retired(0, 4, false);
    world.run_ms(span_ms);
    let committed = (0..5).map(|it| world.replica(it).unwrap().position().offset).max().unwrap();
    world.machines[4].is_cut_off = true;
    roll_back(&mut world, &copies, 0..4);
    world.run_ms(500);
    world.machines[4].is_cut_off = false;
    for _ in 0..5000 {
        world.run_ms(1);
        let member = &mut world.members[member];
        member.is_frozen |= matches!(
            member.broken,
            Some(StreamError::Fork { at }) if copied < at && at <= committed
        );
    }
    let is_replaced =
        |it: usize| world.machines[it].ended_with.as_deref() == Some("SEQUENCER_REPLACED");
    assert!(!(0..5).any(is_replaced));
    let is_forked = world.members[member].is_frozen;
    if is_forked {
        stays_halted(&mut world);
    }
    is_forked
}

/// Bug 722. Whoever is told that it has begun goes on to report success, with the offset that it had named.
#[test]
fn only_the_order_that_was_taken_is_said_to_have_begun() {
    let (mut world, _) = running(3, Retention::default());
    (0..2).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    let taken = world.resume_log();
    world.lose_power(0);
    world.run_ms(1000);
    for lost_after in [None, Some(Timestamp(taken.0 + 1)), Some(taken)] {
        world.order(2, Request::Resume { lost_after });
        world.run_ms(10);
        let has_begun = matches!(world.told_operator.take().unwrap(), Resumption::Begun { .. });
        assert_eq!(has_begun, lost_after == Some(taken), "{lost_after:?}");
    }
}

/// As in bug 123, but the archive has nothing of the deposed leader's successor. Returns whether the
/// resumed log and the lost one are the same up to the offset that the order names.
fn agrees_after_copies_from_a_failover(
    restarts_once_halted: bool,
    goes_on_unnoticed: bool,
) -> bool {
    let (mut world, member) = running(3, Retention::default());
    let deposed = world.leader();
    let bystander = world.join_from_the_beginning(3, deposed);
    world.run_ms(500);
    world.machines[deposed].is_cut_off = true;
    world.send(bystander, submission(Class::NewWork, "late", &[2]));
    world.run_ms(100);
    let (copies, copy) = (copy_disks(&world), world.store.fork());
    world.until("it is sent again", |it| it.members[member].has_read("late"));
    world.machines[deposed].is_cut_off = false;
    world.run_ms(1500);
    world.members.iter_mut().for_each(|it| it.is_frozen = true);
    roll_back(&mut world, &copies, 0..3);
    if goes_on_unnoticed {
        let real = std::mem::replace(&mut world.store, copy);
        world.all_ready();
        world.store = real;
    }
    stays_halted(&mut world);
    if restarts_once_halted {
        (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    }
    let lost_after = world.resume_log();
    world.whole_log();
    let [before, after] = [&world.members[member], world.members.last().unwrap()].map(|it| {
        Vec::from_iter(it.read.iter().filter(|it| it.timestamp <= lost_after).map(|it| &it.common))
    });
    assert!(after.len() >= 2 && after.starts_with(&before));
    before == after
}

/// Bug 721.
#[test]
fn a_resumed_log_has_nothing_before_its_offset_that_the_lost_one_lacked() {
    for restarts_once_halted in [false, true] {
        assert!(agrees_after_copies_from_a_failover(restarts_once_halted, false));
    }
}

/// Bug 721.
#[test]
fn nor_has_it_if_the_old_disks_have_gone_on_unnoticed() {
    assert!(agrees_after_copies_from_a_failover(false, true));
}

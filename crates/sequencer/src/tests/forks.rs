//! Where the readers of a branch that is given up are sent back to, if the log has entries that they lack.

use futures::TryStreamExt;
use futures::executor::block_on;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use stream::{Class, MemberId, StreamError, Timestamp};

use super::disk::FakeDisk;
use super::lost_disks::{running, stays_halted};
use super::old_disks::{copy_disks, roll_back, running_with_two_members};
use super::world::World;
use super::{SMALL, submission};
use crate::Retention;
use crate::archive::Note;

/// The disks and the store as they were at some time.
struct Copies {
    disks: Vec<FakeDisk>,
    store: InMemory,
}

impl Copies {
    fn of(world: &World) -> Self {
        Self { disks: copy_disks(world), store: world.store.fork() }
    }

    /// No member that has read anything is heard afterwards. Returns the store that was there.
    fn put_back(self, world: &mut World) -> InMemory {
        world.members.iter_mut().for_each(|it| it.is_frozen = true);
        roll_back(world, &self.disks, 0..3);
        std::mem::replace(&mut world.store, self.store)
    }
}

/// The copies end in an entry of a deposed leader's, "late", which the log has ordered under its successor.
fn copies_from_a_failover((mut world, member): (World, usize)) -> (World, usize, Copies) {
    let deposed = world.leader();
    let bystander = world.join_from_the_beginning(3, deposed);
    world.say(member, "shared");
    world.run_ms(500);
    world.machines[deposed].is_cut_off = true;
    world.send(bystander, submission(Class::NewWork, "late", &[2]));
    world.run_ms(100);
    let copies = Copies::of(&world);
    world.until("it is sent again", |it| it.members[member].has_read("late"));
    world.machines[deposed].is_cut_off = false;
    world.run_ms(1500);
    (world, member, copies)
}

/// Orders `text` on whatever branch is running, and returns a member that has read it.
fn go_on(world: &mut World, text: &str) -> usize {
    let latecomer = world.join_from_the_beginning(2, 0);
    world.say(latecomer, text);
    world.run_ms(1500);
    latecomer
}

fn fill_a_segment(world: &mut World) -> usize {
    go_on(world, &"x".repeat(SMALL.segment_bytes))
}

fn come_back(world: &mut World, member: usize) {
    world.restart_member(member, 0);
    let member = &mut world.members[member];
    (member.is_frozen, member.broken) = (false, None);
}

/// Whether a client that has read as much as `member`, and does as it is told, ends with just what the log has.
/// Either way, nothing that the log keeps may be void, and what both branches have must not be undone.
fn is_put_right(world: &mut World, member: usize, named: Timestamp, kept: &str) -> bool {
    world.members[member].is_frozen = true;
    assert!(world.whole_log().iter().any(|it| it == kept));
    let (lost, log) = (&world.members[member], world.members.last().unwrap());
    let range = *log.abandoned.iter().find(|it| it.contains(lost.position.offset)).unwrap();
    assert_eq!(range.shared_through, named);
    assert!(log.read.iter().all(|it| log.abandoned.iter().all(|r| !r.contains(it.timestamp))));
    assert!(log.read.iter().any(|it| it.common == "shared" && it.timestamp <= named));
    let [before, after] =
        [lost, log].map(|it| Vec::from_iter(it.read.iter().filter(|it| it.timestamp <= named)));
    let agrees = before == after;

    come_back(world, member);
    world.until("it is told", |world| world.members[member].broken.is_some());
    assert!(
        matches!(world.members[member].broken, Some(StreamError::Abandoned(it)) if it == range)
    );
    agrees
}

/// Bug 721. By then the disks have been started again, and no longer say which entries they had begun with.
#[test]
fn a_member_that_alone_knows_of_a_fork_is_sent_back_before_a_deposed_leaders_entries() {
    let (mut world, member, copies) = copies_from_a_failover(running(3, Retention::default()));
    copies.put_back(&mut world);
    for text in ["forked", "restarted"] {
        go_on(&mut world, text);
        (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    }
    let named = resume_on_the_word_of(&mut world, member);
    assert!(is_put_right(&mut world, member, named, "late"));
}

/// Bug 721.
#[test]
fn so_it_is_if_the_archive_has_the_branch_that_is_kept() {
    let (mut world, member, copies) = copies_from_a_failover(running(3, SMALL));
    let real = copy_disks(&world);
    copies.put_back(&mut world);
    fill_a_segment(&mut world);
    Copies { disks: real, store: world.store.fork() }.put_back(&mut world);
    stays_halted(&mut world);
    let named = world.resume_log();
    assert!(is_put_right(&mut world, member, named, "late"));
}

/// Bug 721. The order is taken before anything shows that the deposed leader had a successor,
/// so it gives up nothing that a disk has. It names the offset before those entries all the same.
#[test]
fn so_it_is_if_no_witness_could_vouch_for_the_old_disks() {
    let (mut world, member) = running_with_two_members();
    world.store_is_away = true;
    world.run_ms(4000);
    let (mut world, member, copies) = copies_from_a_failover((world, member));
    copies.put_back(&mut world);
    world.store_is_away = false;
    world.run_ms(10_000);
    let named = world.resume_log();
    let latecomer = go_on(&mut world, "resumed");
    let range = world.members[latecomer].abandoned[0];
    assert_eq!((range.shared_through, range.after), (named, world.kept_through));
    assert!(is_put_right(&mut world, member, range.shared_through, "late"));
}

/// Real disks go on to "real", old ones then take their place, and at last the real ones come back.
fn is_put_right_after_the_real_disks_are_back(is_other_archived: bool) -> bool {
    let retention = if is_other_archived { SMALL } else { Retention::default() };
    let (mut world, member) = running(3, retention);
    world.say(member, "shared");
    world.run_ms(500);
    let old = Copies::of(&world);
    go_on(&mut world, "real");
    let real = copy_disks(&world);
    let own = old.put_back(&mut world);
    let forked =
        if is_other_archived { fill_a_segment(&mut world) } else { go_on(&mut world, "forked") };
    let other = Copies { disks: real, store: own }.put_back(&mut world);
    if is_other_archived {
        go_on(&mut world, "again");
    }
    world.store = other;
    world.label_store(1);
    stays_halted(&mut world);
    let named = world.resume_log();
    is_put_right(&mut world, forked, named, "real")
}

/// Bug 721. The branch that is given up ran in a gap of the log, but had left it well before that gap.
#[test]
fn a_reader_of_old_disks_is_sent_back_to_where_they_were_copied() {
    assert!(is_put_right_after_the_real_disks_are_back(true));
}

/// Bug 724.
#[test]
fn so_it_is_if_they_have_archived_nothing() {
    assert!(is_put_right_after_the_real_disks_are_back(false));
}

fn restart_all(world: &mut World) {
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.all_ready();
}

/// Returns the offset that the order names, when `member` alone has shown that the log lacks its position.
fn resume_on_the_word_of(world: &mut World, member: usize) -> Timestamp {
    world.all_ready();
    come_back(world, member);
    world.until("it shows the fork", |world| world.members[member].broken.is_some());
    come_back(world, member);
    world.until("the log halts", |world| world.health(0).alarms.contains_key("LOG_LOST"));
    world.members[member].is_frozen = true;
    stays_halted(world);
    world.resume_log()
}

/// Where a client of `member` is sent back to, which must be where both branches still agree.
fn sent_back_to(world: &mut World, member: usize) -> Timestamp {
    world.members[member].is_frozen = true;
    world.whole_log();
    let (lost, log) = (&world.members[member], world.members.last().unwrap());
    let range = log.abandoned.iter().find(|it| it.contains(lost.position.offset)).unwrap();
    let [before, after] = [lost, log]
        .map(|it| Vec::from_iter(it.read.iter().filter(|it| it.timestamp <= range.shared_through)));
    assert!(before == after, "the branches differ before {range:?}");
    assert!(log.abandoned.iter().all(|it| it.doubted_through == Timestamp::ZERO));
    range.shared_through
}

fn drop_epochs_from_notes(world: &World) {
    block_on(async {
        let notes: Vec<_> = world.store.list(Some(&"heads".into())).try_collect().await.unwrap();
        assert!(!notes.is_empty());
        for path in notes.into_iter().map(|it| it.location) {
            let stored = world.store.get(&path).await.unwrap().bytes().await.unwrap();
            let bare = Note::without_epochs(&world.key, &path, stored);
            world.store.put(&path, bare.into()).await.unwrap();
        }
    });
}

/// Bug 724. The real disks may have been started after the copies were made too, so that both branches begin a
/// run at the same entry. After a second start of the old disks, only epochs say where they were copied.
#[test]
fn a_reader_of_old_disks_misses_nothing_whatever_is_left_of_its_branch() {
    for (is_noted, is_real_restarted, is_other_restarted, has_epochs) in
        (0..16).map(|it| (it & 1 != 0, it & 2 != 0, it & 4 != 0, it & 8 != 0))
    {
        let (mut world, member) = running(3, SMALL);
        fill_a_segment(&mut world);
        world.say(member, "shared");
        let offsets = world.members[member].read.iter().rev().map(|it| it.timestamp);
        let [shared, archived] = *Vec::from_iter(offsets).first_chunk().unwrap();
        world.run_ms(500);
        let old = Copies::of(&world);
        if is_real_restarted {
            restart_all(&mut world);
        }
        go_on(&mut world, "real");
        let real = copy_disks(&world);
        let own = old.put_back(&mut world);
        let forked = go_on(&mut world, "forked");
        if is_other_restarted {
            restart_all(&mut world);
            world.say(forked, "restarted");
            world.run_ms(1500);
        }
        let other = Copies { disks: real, store: own }.put_back(&mut world);
        if !has_epochs {
            world.members[forked].forget_epochs();
        }
        if is_noted {
            world.store = other;
            if !has_epochs {
                drop_epochs_from_notes(&world);
            }
            world.label_store(1);
            stays_halted(&mut world);
            world.resume_log();
        } else {
            resume_on_the_word_of(&mut world, forked);
        }
        let least = match (is_other_restarted && !has_epochs, is_noted) {
            (false, _) => shared,
            (true, true) => archived,
            (true, false) => Timestamp(1),
        };
        assert!(sent_back_to(&mut world, forked) >= least);
    }
}

/// One real disk comes back with its own store, and is resumed before a member of the old disks' branch is heard.
/// Returns whether that member's clients are sent back to before what the real disks had.
fn is_put_right_after_the_order(is_other_restarted: bool, has_epochs: bool) -> bool {
    let (mut world, member) = running(3, Retention::default());
    world.say(member, "shared");
    world.run_ms(500);
    let old = Copies::of(&world);
    let real_reader = go_on(&mut world, "real");
    let real_at = world.members[real_reader].read.last().unwrap().timestamp;
    let mut real = copy_disks(&world);
    let own = old.put_back(&mut world);
    let forked = go_on(&mut world, "forked");
    if is_other_restarted {
        restart_all(&mut world);
        world.say(forked, "restarted");
    }
    real[1..].fill_with(FakeDisk::default);
    Copies { disks: real, store: own }.put_back(&mut world);
    stays_halted(&mut world);
    world.resume_log();
    world.all_ready();

    if !has_epochs {
        world.members[forked].forget_epochs();
    }
    come_back(&mut world, forked);
    world.until("it is answered", |world| world.members[forked].broken.is_some());
    if let Some(StreamError::Fork { .. }) = world.members[forked].broken {
        world.members[forked].is_frozen = true;
        stays_halted(&mut world);
        world.resume_log();
        come_back(&mut world, forked);
        world.until("it is told", |world| world.members[forked].broken.is_some());
    }
    let Some(StreamError::Abandoned(range)) = world.members[forked].broken else { panic!() };
    let shared = world.members[member].read.iter().find(|it| it.common == "shared").unwrap();
    assert!(range.shared_through >= shared.timestamp || !has_epochs);
    range.shared_through < real_at && sent_back_to(&mut world, forked) == range.shared_through
}

/// Bug 724.
#[test]
fn a_branch_that_an_order_knew_nothing_of_takes_another() {
    assert!(
        is_put_right_after_the_order(false, false) && is_put_right_after_the_order(false, true)
    );
}

/// Bug 810.
#[test]
fn so_it_does_if_it_has_been_started_again() {
    assert!(is_put_right_after_the_order(true, false) && is_put_right_after_the_order(true, true));
}

/// Bug 724. However often the lead has moved in the lost history, it had all that the copies have.
#[test]
fn a_reader_of_the_real_disks_is_sent_back_no_further_than_the_copies() {
    for is_restarted_first in [false, true] {
        let (mut world, member) = running(3, Retention::default());
        world.say(member, "shared");
        let shared = world.members[member].read.last().unwrap().timestamp;
        world.run_ms(500);
        let old = Copies::of(&world);
        if is_restarted_first {
            restart_all(&mut world);
        }
        for text in ["one", "two", "three"] {
            let leader = world.leader();
            world.restart(leader, |_, _| {});
            world.all_ready();
            world.say(member, text);
        }
        if !is_restarted_first {
            restart_all(&mut world);
            world.say(member, "restarted");
        }
        old.put_back(&mut world);
        let named = resume_on_the_word_of(&mut world, member);
        assert!(named >= shared && sent_back_to(&mut world, member) == named);
    }
}

/// Bug 626. Old disks go on with so many `slow` clocks, for a shorter or a longer time than the real ones had. So the
/// position that proves the fork may be later than all of the branch that is kept, and seem to have followed it.
#[test]
fn every_offset_of_a_branch_with_a_slow_clock_sends_its_client_back() {
    let clocks = [(1, -1000), (3, -1000), (3, -4)];
    for (is_old_kept, is_old_longer, (slow, error_s)) in
        (0..12).map(|it| (it & 1 != 0, it & 2 != 0, clocks[it / 4]))
    {
        let (mut world, member) = running(3, Retention::default());
        world.say(member, "shared");
        let shared = world.members[member].read.last().unwrap().timestamp;
        world.run_ms(500);
        let old = Copies::of(&world);
        let real_reader = go_on(&mut world, "real");
        world.run_ms(if is_old_longer { 4000 } else { 10_000 });
        let real = copy_disks(&world);
        world.machines[..slow].iter_mut().for_each(|it| it.clock_error_s = error_s);
        let own = old.put_back(&mut world);
        let old_reader = go_on(&mut world, "forked");
        world.run_ms(if is_old_longer { 10_000 } else { 0 });
        world.members[old_reader].is_frozen = true;
        world.machines.iter_mut().for_each(|it| it.clock_error_s = 0);
        let (lost, kept) = if is_old_kept { (real_reader, "forked") } else { (old_reader, "real") };
        if !is_old_kept {
            Copies { disks: real, store: own }.put_back(&mut world);
        }
        let named = resume_on_the_word_of(&mut world, lost);

        assert!(world.whole_log().iter().any(|it| it == kept));
        come_back(&mut world, lost);
        world.until("it is told", |world| world.members[lost].broken.is_some());
        assert!(matches!(world.members[lost].broken, Some(StreamError::Abandoned(_))));
        let (lost, log) = (&world.members[lost], world.members.last().unwrap());
        let [last, first_kept] = [lost, log].map(|it| it.read.last().unwrap().timestamp);
        assert!((shared..last.min(first_kept)).contains(&named));
        for offset in [last, lost.position.offset] {
            let hit = log.abandoned.iter().filter(|it| it.contains(offset) || it.doubts(offset));
            assert_eq!(hit.map(|it| it.shared_through).min(), Some(named), "{:?}", log.abandoned);
        }
        assert!(log.abandoned.iter().all(|it| !it.contains(first_kept) && !it.doubts(named)));
    }
}

/// Gives the order that a member's position calls for, if it does. Returns what the member is then told.
fn told_after_an_order(world: &mut World, member: usize) -> Option<StreamError> {
    world.all_ready();
    come_back(world, member);
    world.until("it is answered", |world| world.members[member].broken.is_some());
    if let Some(StreamError::Fork { .. }) = world.members[member].broken {
        world.members[member].is_frozen = true;
        stays_halted(world);
        world.resume_log();
        world.all_ready();
        come_back(world, member);
        world.until("it is told", |world| world.members[member].broken.is_some());
    }
    world.members[member].is_frozen = true;
    world.members[member].broken.take()
}

/// The real disks have run again, so an order keeps them although the archive has the other branch, which was started twice.
/// Returns its member, which will be back before the archive has heard of any order.
fn resumed_without_an_archived_branch() -> (World, usize) {
    let (mut world, member) = running(3, SMALL);
    fill_a_segment(&mut world);
    world.say(member, "shared");
    world.run_ms(500);
    let old = Copies::of(&world);
    go_on(&mut world, "real");
    let real = copy_disks(&world);
    let own = old.put_back(&mut world);
    let forked = go_on(&mut world, "forked");
    restart_all(&mut world);
    world.say(forked, "restarted");
    world.run_ms(1500);
    world.members[forked].forget_epochs();
    let other = Copies { disks: real, store: own }.put_back(&mut world);
    go_on(&mut world, "again");
    world.store = other;
    world.label_store(1);
    stays_halted(&mut world);
    world.resume_log();
    world.machines.iter_mut().for_each(|it| it.store_late_ms = 200);
    (world, forked)
}

#[test]
fn a_mediator_of_a_branch_that_was_given_up_calls_for_no_further_order() {
    let (mut world, forked) = resumed_without_an_archived_branch();
    world.members[forked].id = MemberId::MEDIATOR;
    come_back(&mut world, forked);
    world.until("it is answered", |world| world.members[forked].broken.is_some());
    world.members[forked].is_frozen = true;
    let told = world.members[forked].broken.take();
    assert!(matches!(told, Some(StreamError::Abandoned(_))), "{told:?}");
    world.run_ms(3000);
    world.all_ready();
}

/// Bug 940.
#[test]
fn one_more_order_is_enough_for_a_member_of_an_archived_branch_that_was_started_twice() {
    let (mut world, forked) = resumed_without_an_archived_branch();
    let answer = |world: &mut World| {
        come_back(world, forked);
        world.until("it is answered", |world| world.members[forked].broken.is_some());
        world.members[forked].is_frozen = true;
        world.members[forked].broken.take()
    };
    assert!(matches!(answer(&mut world), Some(StreamError::Fork { .. })));
    stays_halted(&mut world);
    world.resume_log();
    let told = answer(&mut world);
    assert!(matches!(told, Some(StreamError::Abandoned(_))), "{told:?}");
}

/// Bug 910. The old disks had slow clocks, and their last position lies among the offsets that an earlier order gave up.
#[test]
fn one_more_order_is_enough_for_a_member_of_a_branch_that_the_first_knew_nothing_of() {
    let (mut world, _) = running(3, Retention::default());
    let old = Copies::of(&world);
    let real_reader = go_on(&mut world, "real");
    let real_at = world.members[real_reader].read.last().unwrap().timestamp;
    let mut real = copy_disks(&world);
    world.machines.iter_mut().for_each(|it| it.clock_error_s = -1000);
    let own = old.put_back(&mut world);
    let forked = go_on(&mut world, "forked");
    world.run_ms(5000);
    world.machines.iter_mut().for_each(|it| it.clock_error_s = 0);
    real[1..].fill_with(FakeDisk::default);
    Copies { disks: real, store: own }.put_back(&mut world);
    stays_halted(&mut world);
    world.resume_log();
    let told = told_after_an_order(&mut world, forked);
    assert!(
        matches!(told, Some(StreamError::Abandoned(it)) if it.shared_through < real_at),
        "{told:?}"
    );
}

/// Bug 911. The order is taken by slow clocks, so the log goes on among offsets that a member who is away has read.
#[test]
fn a_member_is_not_sent_back_while_its_clients_would_be_told_nothing() {
    let (mut world, member) = running(3, Retention::default());
    let mut old = Copies::of(&world);
    world.run_ms(15_000);
    let lost = world.paid_at(member);
    world.machines.iter_mut().for_each(|it| it.clock_error_s = -1000);
    old.disks[1..].fill_with(FakeDisk::default);
    old.put_back(&mut world);
    stays_halted(&mut world);
    let named = world.resume_log();
    world.run_ms(20_000);
    let told = told_after_an_order(&mut world, member);
    assert!(matches!(told, Some(StreamError::Abandoned(_))), "{told:?}");
    world.whole_log();
    let ranges = &world.members.last().unwrap().abandoned;
    let hit = ranges.iter().filter(|it| it.contains(lost) || it.doubts(lost));
    assert_eq!(hit.map(|it| it.shared_through).min(), Some(named), "{ranges:?}");
}

/// It is the branch that is given up which has kept the deposed leader's entry. Returns its reader, and the order's offset.
fn give_up_copies_from_a_failover() -> (World, usize, Timestamp) {
    let (mut world, _, copies) = copies_from_a_failover(running(3, Retention::default()));
    let real = copy_disks(&world);
    let own = copies.put_back(&mut world);
    let forked = go_on(&mut world, "forked");
    assert!(world.members[forked].has_read("late"));
    Copies { disks: real, store: own }.put_back(&mut world);
    let named = resume_on_the_word_of(&mut world, forked);
    (world, forked, named)
}

/// Bug 912.
#[test]
fn a_reader_of_old_disks_is_sent_back_before_a_deposed_leaders_entries() {
    let (mut world, forked, named) = give_up_copies_from_a_failover();
    assert!(is_put_right(&mut world, forked, named, "late"));
}

/// Bug 913.
#[test]
fn so_is_one_that_has_stopped_among_those_entries() {
    let (mut world, forked, _) = give_up_copies_from_a_failover();
    let late = world.members[forked].read.iter().find(|it| it.common == "late").unwrap().timestamp;
    world.whole_log();
    let log = world.members.last().unwrap();
    assert!(log.read.iter().all(|it| it.timestamp != late));
    assert!(log.abandoned.iter().any(|it| it.contains(late) || it.doubts(late)));
    assert!(log.abandoned.iter().all(|it| it.doubted_through == Timestamp::ZERO));
    assert_every_client_is_put_right(&mut world, forked);
}

/// Wherever in `member`'s history a client has stopped, it has just what the log has once it has gone back as it is told.
fn assert_every_client_is_put_right(world: &mut World, member: usize) {
    world.members[member].is_frozen = true;
    world.whole_log();
    let (lost, log) = (&world.members[member], world.members.last().unwrap());
    let ranges = &log.abandoned;
    assert!(log.read.iter().all(|it| ranges.iter().all(|range| !range.contains(it.timestamp))));
    for offset in lost.read.iter().map(|it| it.timestamp).chain([lost.position.offset]) {
        let hit = ranges.iter().filter(|it| it.contains(offset) || it.doubts(offset));
        let kept = hit.map(|it| it.shared_through).min().unwrap_or(offset);
        let [before, after] =
            [lost, log].map(|it| Vec::from_iter(it.read.iter().filter(|it| it.timestamp <= kept)));
        assert!(before == after, "a client at {offset} keeps all up to {kept}, by {ranges:?}");
    }
}

/// Bug 914. The position that proves the fork is later than all that the real disks had.
#[test]
fn a_slow_run_is_in_doubt_although_its_branch_has_been_started_again() {
    for has_epochs in [false, true] {
        let (mut world, _) = running(3, Retention::default());
        let old = Copies::of(&world);
        go_on(&mut world, "real");
        world.run_ms(10_000);
        let real = copy_disks(&world);
        world.machines.iter_mut().for_each(|it| it.clock_error_s = -1000);
        let own = old.put_back(&mut world);
        let forked = go_on(&mut world, "forked");
        world.machines.iter_mut().for_each(|it| it.clock_error_s = 0);
        restart_all(&mut world);
        world.say(forked, "restarted");
        Copies { disks: real, store: own }.put_back(&mut world);
        if !has_epochs {
            world.members[forked].forget_epochs();
        }
        resume_on_the_word_of(&mut world, forked);
        assert_every_client_is_put_right(&mut world, forked);
    }
}

/// Bug 914. The two branches have taken turns, with right clocks, so nothing needs to be in doubt.
#[test]
fn a_run_in_an_earlier_gap_of_the_log_is_given_up_too() {
    for has_epochs in [false, true] {
        let (mut world, _) = running(3, Retention::default());
        let (mut idle, mut forked) = (Copies::of(&world), 0);
        for text in ["real", "forked", "real again", "forked again"] {
            forked = go_on(&mut world, text);
            std::mem::replace(&mut idle, Copies::of(&world)).put_back(&mut world);
        }
        if !has_epochs {
            world.members[forked].forget_epochs();
        }
        resume_on_the_word_of(&mut world, forked);
        assert_every_client_is_put_right(&mut world, forked);
        sent_back_to(&mut world, forked);
    }
}

/// Bug 915. A member has read further than its branch's last note, and than the slow clocks that took the first order.
#[test]
fn a_note_from_before_an_order_does_not_say_that_its_branch_had_the_archive() {
    for has_epochs in [false, true] {
        let (mut world, _) = running(3, Retention::default());
        let old = Copies::of(&world);
        go_on(&mut world, "real");
        let mut real = copy_disks(&world);
        old.put_back(&mut world);
        let forked = go_on(&mut world, "forked");
        restart_all(&mut world);
        world.run_ms(3000);
        // The leader after the order then leaves one replica's note as it is.
        let leader = world.leader();
        world.restart(leader, |_, _| {});
        world.all_ready();
        world.run_ms(3000);
        let store = world.store.fork();
        world.run_ms(30_000);
        world.machines.iter_mut().for_each(|it| it.clock_error_s = -1000);
        real[1..].fill_with(FakeDisk::default);
        Copies { disks: real, store }.put_back(&mut world);
        world.label_store(1);
        stays_halted(&mut world);
        world.resume_log();
        if !has_epochs {
            world.members[forked].forget_epochs();
        }
        let told = told_after_an_order(&mut world, forked);
        assert!(matches!(told, Some(StreamError::Abandoned(_))), "{told:?}");
        assert_every_client_is_put_right(&mut world, forked);
    }
}

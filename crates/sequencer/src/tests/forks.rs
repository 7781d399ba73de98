//! Where the readers of a branch that is given up are sent back to, if the log has entries that they lack.

use object_store::memory::InMemory;
use stream::{Class, Route, Start, StreamError, Subscription, Timestamp};

use super::disk::FakeDisk;
use super::lost_disks::{running, stays_halted};
use super::old_disks::{copy_disks, roll_back, running_with_two_members};
use super::world::World;
use super::{SMALL, submission};
use crate::Retention;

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
    world.send(bystander, submission(Class::Starts, "late", &[2]));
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
    let member = &mut world.members[member];
    member.subscription = Subscription::new(Route::new(3, 0), Start::After(member.position));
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
    world.all_ready();
    come_back(&mut world, member);
    world.until("it shows the fork", |world| world.members[member].broken.is_some());
    come_back(&mut world, member);
    world.until("the log halts", |world| world.health(0).alarms.contains_key("LOG_LOST"));
    world.members[member].is_frozen = true;
    stays_halted(&mut world);
    let named = world.resume_log();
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
/// so it gives up nothing that a disk has. Clients are sent further back all the same.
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
    assert_eq!(range.after, named);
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

#[test]
#[should_panic(expected = "known issue 724")]
fn so_it_is_if_they_have_archived_nothing() {
    assert!(is_put_right_after_the_real_disks_are_back(false), "known issue 724");
}

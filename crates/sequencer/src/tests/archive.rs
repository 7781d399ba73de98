//! An object store that is swapped for another, or lost.

use std::sync::Arc;

use futures::executor::block_on;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use shell::objects::Label;
use stream::{Class, MemberId, Start, Timestamp};

use super::damage::names;
use super::disk::FakeDisk;
use super::world::{KEY, LEDGER, World};
use super::{SMALL, submission};
use crate::archive::{Job, Outcome, Session, Stretch, Task};
use crate::entry::{Boundary, Checkpoint, Draft, Entry, Origin};
use crate::segment::Segment;
use crate::{ConnectionId, Retention};

/// Member 2 fills a segment for itself, and backs it up, each tenth of a second.
pub fn trade(world: &mut World, member: usize, seconds: u64) {
    for _ in 0..10 * seconds {
        world.send(member, submission(Class::NewWork, vec![0; 4 << 10], &[2]));
        world.run_ms(100);
        let position = world.members[member].position;
        world.members[member].outbox.synced(position.offset);
        world.members[member].outbox.backed_up(position.offset);
    }
}

pub fn alarm(world: &mut World, code: &str) -> Option<String> {
    let leader = world.leader();
    world.health(leader).alarms.remove(code)
}

pub fn pruned_through(world: &World) -> Timestamp {
    let markers = world.store.list(Some(&"pruned".into())).try_collect::<Vec<_>>();
    let times = block_on(markers).unwrap().into_iter();
    Timestamp(times.filter_map(|it| it.location.filename()?.parse().ok()).max().unwrap_or(0))
}

#[test]
fn nothing_is_dropped_for_an_empty_or_older_store_and_either_raises_an_alarm() {
    for why in ["no label", "older copy"] {
        let mut world = World::new(3, SMALL, 0);
        let active = world.join_from_the_beginning(2, 0);
        trade(&mut world, active, 2);
        let wrong = if why == "no label" { InMemory::new() } else { world.store.fork() };
        trade(&mut world, active, 3);
        let real = std::mem::replace(&mut world.store, wrong);
        world.say(active, "meanwhile");
        trade(&mut world, active, 3);
        assert!(alarm(&mut world, "ARCHIVE_FAILING").unwrap().contains(why));

        world.store = real;
        trade(&mut world, active, 2);
        let late = world.join_from_the_beginning(3, 0);
        world.until("it is read", |world| world.members[late].has_read("meanwhile"));
        assert_eq!(alarm(&mut world, "ARCHIVE_FAILING"), None);
    }
}

/// An upload under the last label is answered after the first mark under the new one has been made.
#[test]
fn a_replica_that_dies_just_after_the_store_was_labelled_again_does_not_take_it_for_an_older_copy()
{
    for uploads in 1..4 {
        let mut world = World::new(3, SMALL, 0);
        let active = world.join_from_the_beginning(2, 0);
        trade(&mut world, active, 1);
        let leader = world.leader();
        (0..3).for_each(|replica| world.machines[replica].store_hangs = replica != leader);
        world.machines[leader].store_late_ms = 4_000;
        trade(&mut world, active, 1);
        world.store_is_away = true;
        trade(&mut world, active, 15);
        world.store_is_away = false;
        for _ in 0..=uploads {
            let marks = names(&world, "marks/0");
            world.until("it uploads", |world| names(world, "marks/0") != marks);
        }
        world.label_store(1);
        world.until("it has seen the label", |world| !names(world, "marks/1").is_empty());
        world.machines[leader].store_hangs = true;
        world.run_ms(5_000);

        (world.machines[leader].store_hangs, world.machines[leader].store_late_ms) = (false, 0);
        world.restart(leader, |_, _| {});
        world.run_ms(3_000);
        assert_eq!(world.health(leader).alarms.get("ARCHIVE_FAILING"), None);
    }
}

/// Bug 2003. Member 3 has no backup, so pruning stands at its first envelope.
#[test]
fn a_segment_that_vanishes_from_the_middle_of_the_archive_raises_an_alarm() {
    for is_cut_short in [false, true] {
        let mut world = World::new(3, SMALL, 0);
        let member = world.join_from_the_beginning(2, 0);
        world.say(member, "held");
        trade(&mut world, member, 3);
        let earlier = names(&world, "segments");
        world.say(member, "lost");
        trade(&mut world, member, 1);
        let lost = names(&world, "segments").split_off(earlier.len());
        trade(&mut world, member, 12);
        block_on(world.store.delete(&earlier[3])).unwrap();
        trade(&mut world, member, 12);
        assert_eq!(alarm(&mut world, "ARCHIVE_GAP"), None, "a backup covers all of that one");

        let whole = world.store.fork();
        let bytes = |path| block_on(async { whole.get(path).await?.bytes().await }).unwrap();
        for path in &lost {
            block_on(world.store.delete(path)).unwrap();
            if is_cut_short {
                let short = bytes(path).slice(..bytes(path).len() - 1);
                block_on(world.store.put(path, short.into())).unwrap();
            }
        }
        trade(&mut world, member, 4);
        assert!(alarm(&mut world, "ARCHIVE_GAP").unwrap().ends_with("of member-3"));
        for path in &lost {
            block_on(world.store.put(path, bytes(path).into())).unwrap();
        }
        trade(&mut world, member, 4);
        assert_eq!(alarm(&mut world, "ARCHIVE_GAP"), None);
    }
}

/// Bug 2003.
#[test]
fn replicas_that_have_just_started_refuse_an_older_store_and_name_its_gap_once_it_is_labelled() {
    let mut world = World::new(3, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "held");
    trade(&mut world, member, 3);
    let older = world.store.fork();
    world.say(member, "lost");
    trade(&mut world, member, 24);
    (0..3).for_each(|replica| world.lose_power(replica));
    world.store = older;
    (0..3).for_each(|replica| world.start(replica));
    world.all_ready();
    trade(&mut world, member, 3);
    assert!(alarm(&mut world, "ARCHIVE_FAILING").unwrap().contains("older copy"));
    world.label_store(1);
    trade(&mut world, member, 12);
    assert!(alarm(&mut world, "ARCHIVE_GAP").unwrap().ends_with("of member-3"));
}

/// Bug 2003.
#[test]
fn a_segment_that_vanishes_while_the_leader_still_has_it_is_stored_again() {
    let mut world = World::new(3, Retention { local_bytes: 8 << 20, ..SMALL }, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "held");
    trade(&mut world, member, 3);
    let lost = names(&world, "segments").swap_remove(3);
    block_on(world.store.delete(&lost)).unwrap();
    trade(&mut world, member, 4);
    assert!(names(&world, "segments").contains(&lost));
}

/// Bug 3922.
#[test]
fn a_member_is_told_where_the_log_of_a_replica_that_is_away_ends() {
    let mut world = World::new(4, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    trade(&mut world, member, 1);
    let (away, earlier) = ((world.leader() + 1) % 4, world.members[member].position.offset);
    trade(&mut world, member, 1);
    world.lose_power(away);
    trade(&mut world, member, 1);
    let later = world.members[member].position.offset;
    trade(&mut world, member, 1);
    world.members[member].outbox.ask_for_log_ends();
    world.until("it is told", |world| world.members[member].outbox.log_ends().len() == 4);
    for (replica, end) in world.members[member].outbox.log_ends().iter().enumerate() {
        assert!(earlier < *end && (*end < later) == (replica == away), "{replica}");
    }
}

#[test]
fn after_a_gap_only_a_member_that_needs_what_was_lost_stops_and_pruning_goes_on() {
    let mut world = World::new(3, SMALL, 0);
    let [active, idle] = [2, 4].map(|id| world.join_from_the_beginning(id, 0));
    world.send(active, submission(Class::NewWork, "early", &[4]));
    world.until("it is read", |world| world.members[idle].has_read("early"));
    let stopped_at = world.members[idle].position;
    world.members[idle].is_frozen = true;
    world.say(active, "lost");
    trade(&mut world, active, 12);
    // So that what they know of the lost segments must have come from their disks.
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.store = InMemory::new();
    world.label_store(1);
    trade(&mut world, active, 3);
    let healed_at = world.members[active].position.offset;
    trade(&mut world, active, 3);
    assert!(pruned_through(&world) > healed_at);
    assert!(alarm(&mut world, "ARCHIVE_GAP").unwrap().ends_with("of member-3, member-4"));

    let (newcomer, exposed) =
        (world.join_from_the_beginning(9, 0), world.join_from_the_beginning(3, 0));
    let returned = world.join(4, Start::After(stopped_at), 0);
    world.members[exposed].may_lose = true;
    world.until("each has its answer", |world| {
        [newcomer, returned].iter().all(|it| world.members[*it].position.offset > healed_at)
            && world.members[exposed].lost_through.is_some()
    });
    assert!(world.members[exposed].position.offset < world.members[exposed].lost_through.unwrap());
    for member in [returned, exposed] {
        world.members[member].outbox.backed_up(healed_at);
    }
    world.until("nobody is exposed", |world| alarm(world, "ARCHIVE_GAP").is_none());
}

#[test]
fn what_a_stopped_member_needs_outlasts_the_store_and_a_restart_within_the_spare_room() {
    let mut world = World::new(3, Retention { spare_bytes: 1 << 20, ..SMALL }, 0);
    let active = world.join_from_the_beginning(2, 0);
    world.say(active, "saved");
    trade(&mut world, active, 12);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    trade(&mut world, active, 2);
    world.store = InMemory::new();
    world.label_store(1);
    trade(&mut world, active, 30);
    assert!(world.machines.iter().all(|machine| machine.disk.bytes() < 3 << 19));

    let stopped = world.join_from_the_beginning(3, 0);
    world.until("it is read", |world| world.members[stopped].has_read("saved"));
}

const LITTLE_SPARE: Retention = Retention { spare_bytes: 16 << 10, ..SMALL };

#[test]
fn what_a_stopped_member_needs_outlasts_the_store_and_each_disk_however_far_behind_it_is() {
    let mut world = World::new(3, LITTLE_SPARE, 0);
    let active = world.join_from_the_beginning(2, 0);
    for text in ["first", "second"] {
        world.say(active, text);
        trade(&mut world, active, 12);
    }
    for replica in 0..3 {
        world.restart(replica, |disk, _| *disk = FakeDisk::default());
        world.all_ready();
    }
    world.say(active, "third");
    trade(&mut world, active, 12);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.store = InMemory::new();
    world.label_store(1);
    trade(&mut world, active, 2);

    for replica in 0..3 {
        let stopped = world.join_from_the_beginning(3, replica);
        let head = world.members[active].position.offset;
        world.until("it has caught up", |world| world.members[stopped].position.offset > head);
        assert_eq!(world.members[stopped].texts(), ["founding", "first", "second", "third"]);
    }
}

#[test]
fn spare_envelopes_whose_file_was_damaged_are_read_back_from_the_archive() {
    let mut world = World::new(3, LITTLE_SPARE, 0);
    let active = world.join_from_the_beginning(2, 0);
    for text in ["first", "second"] {
        world.send(active, submission(Class::NewWork, text, &[3, 4]));
        trade(&mut world, active, 12);
    }
    for replica in 0..3 {
        world.restart(replica, |disk, _| crate::Disk::truncate(disk, "spare", 5).unwrap());
        world.all_ready();
    }
    world.send(active, submission(Class::NewWork, "third", &[3, 4]));
    trade(&mut world, active, 35);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.store = InMemory::new();
    world.label_store(1);
    trade(&mut world, active, 2);

    for (id, replica) in [(3, 0), (4, 1), (3, 2)] {
        let stopped = world.join_from_the_beginning(id, replica);
        world.until("it has caught up", |world| world.members[stopped].has_read("third"));
        assert_eq!(world.members[stopped].texts(), ["founding", "first", "second", "third"]);
    }
}

#[test]
fn a_sender_that_has_filled_the_spare_room_is_refused_until_the_reader_is_back_and_no_other_is() {
    let mut world = World::new(3, LITTLE_SPARE, 0);
    let [active, flooder] = [2, 4].map(|id| world.join_from_the_beginning(id, 0));
    for _ in 0..100 {
        world.send(flooder, submission(Class::Completion, vec![0; 100 << 10], &[3]));
        world.run_ms(100);
    }
    world.say(active, "from another");
    world.send(flooder, submission(Class::NewWork, "to another", &[2]));
    world.until("it is read", |world| world.members[active].has_read("to another"));
    trade(&mut world, active, 12);
    assert!(world.machines.iter().all(|machine| machine.disk.bytes() < 3 << 20));

    let stopped = world.join_from_the_beginning(3, 0);
    world.until("it is read", |world| world.members[stopped].has_read("from another"));
    let position = world.members[stopped].position;
    world.members[stopped].outbox.synced(position.offset);
    trade(&mut world, active, 3);
    assert!(world.machines.iter().all(|machine| machine.disk.bytes() < 1 << 20));
    world.send(flooder, submission(Class::NewWork, "again", &[3]));
    world.until("it is read", |world| world.members[stopped].has_read("again"));
}

#[test]
fn a_leader_that_passes_submissions_over_for_lack_of_spare_room_names_who_is_behind() {
    let mut world = World::new(3, LITTLE_SPARE, 0);
    let flooder = world.join_from_the_beginning(4, 0);
    world.run_ms(1_000);
    assert_eq!(alarm(&mut world, "SPARE_FULL"), None);
    for _ in 0..30 {
        world.send(flooder, submission(Class::Completion, vec![0; 100 << 10], &[3]));
        world.run_ms(100);
    }
    assert!(alarm(&mut world, "SPARE_FULL").is_some_and(|it| it.ends_with("by member-3")));
    world.run_ms(31_000);
    assert_eq!(alarm(&mut world, "SPARE_FULL"), None);
}

#[test]
fn a_reader_that_was_sent_nothing_while_it_was_stopped_goes_on_without_the_object_store() {
    let mut world = World::new(3, SMALL, 0);
    let [active, idle] = [2, 4].map(|id| world.join_from_the_beginning(id, 0));
    world.send(active, submission(Class::NewWork, "early", &[4]));
    world.until("it is read", |world| world.members[idle].has_read("early"));
    let stopped_at = world.members[idle].position;
    world.members[idle].is_frozen = true;
    trade(&mut world, active, 3);

    world.store = InMemory::new();
    let returned = world.join(4, Start::After(stopped_at), 0);
    world.send(active, submission(Class::NewWork, "late", &[4]));
    world.until("it is read", |world| world.members[returned].has_read("late"));
}

/// It has one entry, in which `recipient` is sent its own name.
pub fn segment(after: Checkpoint, epoch: u64, recipient: u16) -> (Arc<Segment>, Checkpoint) {
    let mut draft = Draft::new(after.stamp.in_new_epoch(epoch), Timestamp::ZERO);
    let origin = Origin { sender: MemberId(9), outbox: 0, number: 0 };
    draft.push(origin, &submission(Class::NewWork, recipient.to_string(), &[recipient]));
    let (stamp, data) = draft.finish(true);
    let entry = Entry { id: Default::default(), data: data.into() };
    let mut segment = Segment::new(after, Boundary { at: after.offset(), ..Boundary::default() });
    segment.push(stamp.position, &entry.data, &entry.records().unwrap(), &mut Vec::new());
    (segment.into(), Checkpoint { id: entry.id, stamp })
}

#[test]
fn the_directory_of_an_abandoned_segment_is_not_used_to_read_the_one_that_took_its_place() {
    let store = InMemory::new();
    block_on(Label::first(LEDGER).write(&store, "")).unwrap();
    let sessions = [0, 1].map(|replica| Session::new(LEDGER, replica, KEY));
    let perform = |replica: usize, task| {
        block_on(sessions[replica].perform(&store, &Job { local: Default::default(), task }))
    };
    let storing =
        |segments| Task::Store { serial: 0, segments, end: Box::default(), may_upload: true };
    let read = || {
        let (connection, member, from) = (ConnectionId(0), MemberId(2), Timestamp::ZERO);
        let Outcome::Read(_, Ok(Stretch::Batches(batches))) =
            perform(0, Task::Read { connection, member, from })
        else {
            panic!("the first segment is there")
        };
        Vec::from_iter(batches.into_iter().flat_map(|it| it.deliveries).map(|it| it.common))
    };
    let (kept, fork) = segment(Checkpoint::default(), 1, 2);
    perform(1, storing(vec![kept, segment(fork, 2, 2).0]));
    assert_eq!(read(), ["2", "2"]);
    block_on(store.delete(&format!("segments/{:020}", fork.offset().0).into())).unwrap();
    perform(1, storing(vec![segment(fork, 3, 3).0]));
    assert_eq!(read(), ["2"]);
}

fn archived_bytes(world: &World) -> u64 {
    let segments = world.store.list(Some(&"segments".into()));
    block_on(segments.map(|object| object.unwrap().size).collect::<Vec<_>>()).iter().sum()
}

#[test]
fn what_several_recipients_have_in_common_is_archived_once_and_read_back_by_each() {
    let mut world = World::new(3, Retention { segment_bytes: 1 << 20, ..SMALL }, 0);
    let [sender, live] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    for number in 0..3000 {
        // Some are empty, and some are for others.
        let common = vec![number as u8; if number % 50 == 0 { 0 } else { 600 }];
        let recipients: &[_] = if number % 3 == 0 { &[2, 4, 5, 6] } else { &[2, 3, 4, 5] };
        world.send(sender, submission(Class::Completion, common, recipients));
        world.run_ms(1);
    }
    world.until("all is read", |world| world.members[live].read.len() == 1 + 2000);
    world.run_ms(2000);
    assert!((1 << 20..2 << 20).contains(&archived_bytes(&world)));
    let late = world.join_from_the_beginning(3, 1);
    world.until("it is read", |world| world.members[late].read.len() == 1 + 2000);
    assert!(world.members[late].read == world.members[live].read);
}

#[test]
fn followers_add_nothing_to_a_slow_upload_of_the_leaders_until_it_seems_stuck() {
    let mut world = World::new(3, SMALL, 0);
    let active = world.join_from_the_beginning(2, 0);
    world.say(active, "kept for a stopped member");
    trade(&mut world, active, 2);
    world.slow_uploader = Some(world.leader());
    let before = archived_bytes(&world);
    trade(&mut world, active, 2);
    assert_eq!(archived_bytes(&world), before);
    trade(&mut world, active, 3);
    assert!(archived_bytes(&world) > before);
}

#[test]
fn a_log_that_outgrows_the_spare_room_between_two_backups_refuses_nothing() {
    let mut world = World::new(3, Retention { spare_bytes: 1 << 20, ..SMALL }, 0);
    let active = world.join_from_the_beginning(2, 0);
    for tenth in 1..=120 {
        world.send(active, submission(Class::Completion, vec![0; 50 << 10], &[2]));
        world.run_ms(100);
        if tenth % 100 == 0 {
            let position = world.members[active].position;
            world.members[active].outbox.synced(position.offset);
            world.members[active].outbox.backed_up(position.offset);
        }
    }
    world.say(active, "end");
    let read = &world.members[active].read;
    assert_eq!(read.iter().filter(|it| it.common.len() == 50 << 10).count(), 120);
}

#[test]
fn a_segment_proves_how_far_the_log_went_though_the_upload_of_the_one_before_it_never_ended() {
    let (store, session) = (InMemory::new(), Session::new(LEDGER, 0, KEY));
    block_on(Label::first(LEDGER).write(&store, "")).unwrap();
    let perform =
        |task| block_on(session.perform(&store, &Job { local: Default::default(), task }));
    let (second, _) = segment(segment(Checkpoint::default(), 1, 2).1, 1, 2);
    let segments = vec![second.clone()];
    perform(Task::Store { serial: 0, segments, end: Box::default(), may_upload: true });
    let Outcome::End(Ok(end)) = perform(Task::FindEnd) else { panic!("the store is there") };
    assert_eq!(end.position, second.through());
}

/// If the log is resumed from the archive, members go back to earlier backups and read on from there.
#[test]
fn the_archive_has_the_envelopes_that_a_backup_covered_before_their_segment_had_ended() {
    let retention = Retention { segment_bytes: 64 << 10, archive_ms: 60_000, ..SMALL };
    let mut world = World::new(3, retention, 0);
    let [active, covered] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(covered, "covered");
    let position = world.members[covered].position;
    world.members[covered].outbox.backed_up(position.offset);
    trade(&mut world, active, 8);
    let restored = world.join_from_the_beginning(3, 0);
    world.until("it is read", |world| world.members[restored].has_read("covered"));
}

/// A backup from after the archive's end is given up with the sequencers' disks, and then covers nothing.
#[test]
fn a_quiet_log_keeps_the_last_of_its_archive_however_old_that_is() {
    let retention = Retention { segment_bytes: 256 << 10, archive_ms: 2_000, ..SMALL };
    let mut world = World::new(3, retention, 0);
    let [active, covered] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    trade(&mut world, active, 8);
    world.say(covered, "covered");
    world.send(active, submission(Class::NewWork, vec![0; 256 << 10], &[2]));
    world.run_ms(1_000);
    for member in [active, covered] {
        let position = world.members[member].position;
        world.members[member].outbox.backed_up(position.offset);
    }
    world.run_ms(10_000);
    assert!(pruned_through(&world) > Timestamp::ZERO);
    let restored = world.join_from_the_beginning(3, 0);
    world.members[restored].may_lose = true;
    world.run_ms(1_000);
    assert!(world.members[restored].has_read("covered"));
}

#[test]
fn the_present_is_told_only_by_an_entry_that_follows_the_question() {
    let mut world = World::new(4, SMALL, 0);
    let member = world.join_from_the_beginning(2, 0);
    for loses_leader in [false, true] {
        trade(&mut world, member, 1);
        let committed = world.members[member].position.offset;
        let question = world.members[member].outbox.ask_for_present();
        if loses_leader {
            let leader = world.leader();
            world.lose_power(leader);
        }
        world.until("it is told", |world| world.members[member].outbox.present(question).is_some());
        assert!(world.members[member].outbox.present(question) > Some(committed));
    }
}

//! What the archive keeps for a disaster, for a member that stays down, and when it is full.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::executor::block_on;
use object_store::ObjectStore;
use object_store::path::Path;
use stream::wire::Resumption;
use stream::{Class, MemberId, Policy, Promise, Start, Timestamp};

use super::archive::{alarm, pruned_through, trade};
use super::damage::{names, review, review_at, review_cut_short};
use super::disk::FakeDisk;
use super::old_disks::admit;
use super::world::{KEY, LEDGER, World};
use super::{SMALL, submission};
use crate::archive::{Backups, Job, Local, Outcome, Pruning, Session, Stretch, Task};
use crate::entry::Boundary;
use crate::{ConnectionId, Retention};

/// Returns the offset that the order named.
fn lose_all_disks_and_resume(world: &mut World) -> Timestamp {
    (0..3).for_each(|replica| world.lose_power(replica));
    world.members.iter_mut().for_each(|member| member.is_frozen = true);
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    let lost_after = world.resume_log();
    world.all_ready();
    lost_after
}

pub fn reads_from_the_beginning(world: &mut World, id: u16, text: &str) -> usize {
    let member = world.join_from_the_beginning(id, 0);
    world.until("it is read", |world| world.members[member].has_read(text));
    member
}

pub fn start_of_newest_segment(world: &World) -> Timestamp {
    Timestamp(names(world, "segments").pop().unwrap().filename().unwrap().parse().unwrap())
}

pub fn stored_bytes(world: &World) -> u64 {
    let objects: Vec<_> = block_on(world.store.list(None).try_collect()).unwrap();
    objects.iter().map(|it| it.size).sum()
}

#[test]
fn a_quiet_ledger_that_loses_every_disk_loses_no_more_than_its_last_segments_time() {
    let defaults = Retention::default();
    let mut world = World::new(3, defaults, 0);
    let member = world.join_from_the_beginning(2, 0);
    world.say(member, "the only trade");
    world.run_ms(defaults.segment_ms + 1_000);
    lose_all_disks_and_resume(&mut world);
    reads_from_the_beginning(&mut world, 3, "the only trade");
}

#[test]
fn once_an_order_has_succeeded_a_member_that_was_down_needs_the_store_no_more() {
    for restarts in [false, true] {
        let mut world = World::new(3, Retention { spare_bytes: 1 << 20, ..SMALL }, 0);
        let active = world.join_from_the_beginning(2, 0);
        world.say(active, "missed");
        trade(&mut world, active, 5);
        world.machines.iter_mut().for_each(|it| it.store_late_ms = 300);
        let lost_after = lose_all_disks_and_resume(&mut world);
        let (leader, began) = (world.leader(), world.now);
        assert_eq!(world.answer_to_resume(leader, Some(lost_after)), Resumption::NotHalted);
        assert!(world.now - began < Duration::from_secs(10));
        world.store_is_away = true;
        if restarts {
            world.restart(leader, |_, _| {});
            world.all_ready();
        }
        let down = world.join_from_the_beginning(3, leader);
        world.until("it is read", |world| world.members[down].has_read("missed"));
        assert_eq!(world.source_of(down), Some(leader));
    }
}

/// A replica that refills reads all that the archive has for an absent member, and the store may share its disk.
#[test]
fn by_default_the_archive_keeps_only_a_minute_of_what_backups_cover() {
    let archive_ms = Retention::default().archive_ms;
    let mut world = World::new(3, Retention { archive_ms, ..SMALL }, 0);
    let active = world.join_from_the_beginning(2, 0);
    for _ in 0..100 {
        world.send(active, submission(Class::NewWork, vec![0; 3 << 10], &[2]));
        world.run_ms(1000);
        let member = &mut world.members[active];
        member.outbox.backed_up(member.position.offset);
    }
    let kept = world.members[active].position.offset.since(pruned_through(&world));
    assert!((60..80).contains(&kept.as_secs()), "{kept:?}");
}

#[test]
fn a_member_is_told_how_far_the_archive_reaches_and_never_more() {
    let mut world = World::new(3, SMALL, 0);
    let active = world.join_from_the_beginning(2, 0);
    let began = world.members[active].position.offset;
    trade(&mut world, active, 2);
    world.store_is_away = true;
    let away_at = world.true_time();
    trade(&mut world, active, 2);
    let told = world.members[active].outbox.archived_through();
    assert!(began < told && told <= away_at);
}

#[test]
fn a_member_is_told_its_last_envelope_that_is_pruned_and_none_that_is_kept_apart() {
    for has_later_ones in [false, true] {
        let mut world = World::new(3, SMALL, 0);
        let [active, late] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
        world.say(active, "pruned");
        trade(&mut world, active, 1);
        let pruned = world.members[late].read.last().unwrap().timestamp;
        assert!(world.members[late].outbox.pruned_through() < pruned);
        let anchor = world.members[late].position.offset;
        trade(&mut world, active, 1);
        if has_later_ones {
            world.say(active, "kept apart");
        }
        trade(&mut world, active, 1);
        let through = world.members[late].position.offset;
        world.members[late].outbox.backed_up(Promise { through, anchor });
        trade(&mut world, active, 3);
        assert!(pruned_through(&world) > through);

        // The member starts again and has lost its anchor, and another replica leads.
        world.members[late].outbox.backed_up(Promise { through, anchor: Timestamp::ZERO });
        let leader = world.leader();
        world.lose_power(leader);
        trade(&mut world, active, 5);
        assert_eq!(world.members[late].outbox.pruned_through(), pruned);
    }
}

/// Its backup is given up with the sequencers' disks, and it then has only an older one.
#[test]
fn a_backup_beyond_the_archives_end_lets_nothing_be_lost_that_its_anchor_lacks() {
    let mut world = World::new(3, SMALL, 0);
    let [active, late] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(active, "missed");
    trade(&mut world, active, 3);
    let through = world.members[late].position.offset;
    world.members[late].outbox.backed_up(Promise { through, anchor: Timestamp::ZERO });
    trade(&mut world, active, 3);
    assert!(pruned_through(&world) > through);
    lose_all_disks_and_resume(&mut world);
    reads_from_the_beginning(&mut world, 3, "missed");
}

/// Bug 3735. The member has no backup from within the outage, and the store no room for all that it was sent meanwhile.
#[test]
fn a_backlog_that_the_store_has_no_room_for_is_skipped_once_backups_cover_it() {
    for is_another_away in [false, true] {
        let mut world = World::new(3, Retention { backlog_bytes: 512 << 10, ..SMALL }, 0);
        let active = world.join_from_the_beginning(2, 0);
        trade(&mut world, active, 2);
        let anchor = world.members[active].position.offset;
        world.store_is_away = true;
        if is_another_away {
            world.say(active, "for the other");
        }
        let is_refused = |world: &World| world.is_waiting_for(0, "the object store to take");
        for _ in 0..150 {
            let filler = submission(Class::Completion, vec![0; 4 << 10], &[2]);
            world.send(active, filler);
            world.run_ms(10);
        }
        world.until("it has read all", |world| world.members[active].outbox.is_empty());
        world.run_ms(200);
        assert!(is_refused(&world));
        (world.store_is_away, world.store_room_bytes) =
            (false, Some(stored_bytes(&world) + 20_000));
        let backup = world.members[active].position;
        for _ in 0..80 {
            let outbox = &mut world.members[active].outbox;
            let is_within = outbox.archived_through() >= backup.offset;
            let anchor = if is_within { backup.offset } else { anchor };
            outbox.backed_up(Promise { through: backup.offset, anchor });
            world.run_ms(500);
        }
        assert_eq!(is_refused(&world), is_another_away, "{:?}", world.health(0));
        if is_another_away {
            world.store_room_bytes = None;
            world.all_ready();
            lose_all_disks_and_resume(&mut world);
            reads_from_the_beginning(&mut world, 3, "for the other");
            continue;
        }
        world.all_ready();
        assert_eq!(names(&world, "gaps"), []);
        world.store_room_bytes = None;
        lose_all_disks_and_resume(&mut world);
        let restored = world.join(2, Start::After(backup), 0);
        world.members[restored].position = backup;
        world.say(restored, "after the disaster");
    }
}

/// A new leader cannot know who is down, so for a while its marks of overload go to every participant.
#[test]
fn a_new_leaders_marks_for_a_member_that_is_down_hold_pruning_no_longer_than_other_envelopes() {
    let mut world = World::new(3, SMALL, 0);
    let [active, down] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    admit(&mut world, active, Policy::default());
    world.members[down].is_frozen = true;
    trade(&mut world, active, 35);
    let leader = world.leader();
    world.restart(leader, |_, _| {});
    world.leader();
    let elected_at = world.true_time();
    world.members[active].outbox.set_saturated(true);
    trade(&mut world, active, 1);
    world.members[active].outbox.set_saturated(false);
    trade(&mut world, active, 20);
    assert!(pruned_through(&world) < elected_at.plus(Duration::from_secs(1)));
    assert!(alarm(&mut world, "PRUNING_HELD").unwrap().ends_with("by member-3"));

    trade(&mut world, active, 110);
    assert!(world.true_time().since(pruned_through(&world)) < Duration::from_secs(5));
    world.members[down].is_frozen = false;
    trade(&mut world, down, 5);
    let position = world.members[down].position;
    world.members[active].outbox.backed_up(position.offset);
    world.run_ms(3000);
    assert_eq!(alarm(&mut world, "PRUNING_HELD"), None);
}

#[test]
fn a_member_that_stays_down_holds_only_its_own_envelopes_and_loses_none() {
    let mut world = World::new(3, SMALL, 0);
    let [active, down] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(active, "request");
    let requested_at = world.members[active].read.last().unwrap().timestamp;
    trade(&mut world, active, 1);
    world.send(down, submission(Class::Completion, "vote", &[MemberId::MEDIATOR.0]));
    world.send(active, submission(Class::Completion, "another's vote", &[MemberId::MEDIATOR.0]));
    trade(&mut world, active, 1);
    world.members[down].is_frozen = true;
    let mut texts = vec!["founding".to_owned(), "request".to_owned()];
    for round in 0..14 {
        texts.push(format!("round {round}"));
        world.say(active, texts.last().unwrap());
        trade(&mut world, active, 10);
    }
    let (bytes, through) = (stored_bytes(&world), pruned_through(&world));
    assert!(through > requested_at);
    trade(&mut world, active, 20);
    assert!(stored_bytes(&world) < bytes + bytes / 20);
    assert_eq!(names(&world, "kept").len(), 1);
    assert!(alarm(&mut world, "PRUNING_HELD").unwrap().ends_with("by member-3"));

    let (connection, member, from) = (ConnectionId(0), MemberId(3), requested_at);
    let boundary = Boundary { at: world.members[active].position.offset, ..Boundary::default() };
    let local = Local { boundary: boundary.into(), ..Local::default() }.into();
    let job = Job { local, task: Task::ReadSent { connection, member, from } };
    let read = block_on(Session::new(LEDGER, 7, KEY).perform(&world.store.fork(), &job));
    let Outcome::Read(_, Ok(Stretch::Batches(sent))) = read else { panic!("its votes are gone") };
    let sent = Vec::from_iter(sent.iter().flat_map(|it| &it.deliveries).map(|it| &it.common));
    assert_eq!(sent, ["vote"]);

    let returned = reads_from_the_beginning(&mut world, 3, "round 13");
    assert_eq!(world.members[returned].texts(), texts);
    let position = world.members[returned].position;
    world.members[returned].outbox.backed_up(position.offset);
    world.until("nothing is kept", |world| names(world, "kept").is_empty());
    world.until("the alarm ends", |world| alarm(world, "PRUNING_HELD").is_none());
}

#[test]
fn a_reader_is_never_served_past_kept_envelopes_that_are_missing() {
    let mut world = World::new(3, SMALL, 0);
    let [active, late] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    for text in ["x".repeat(80 << 10), "second".to_owned()] {
        world.say(active, &text);
        trade(&mut world, active, 1);
        let through = world.members[late].position.offset;
        world.members[late].outbox.backed_up(Promise { through, anchor: Timestamp::ZERO });
        trade(&mut world, active, 3);
    }
    let kept = names(&world, "kept");
    assert_eq!(kept.len(), 2);
    block_on(object_store::ObjectStoreExt::delete(&world.store, &kept[0])).unwrap();
    let restored = world.join(3, Start::After(Default::default()), 0);
    world.members[restored].may_lose = true;
    world.until("it is told", |world| world.members[restored].lost_through.is_some());
    assert!(!world.members[restored].has_read("second"));
}

#[test]
fn an_archive_without_room_for_one_byte_is_pruned_and_loses_nothing_that_an_anchor_lacks() {
    for anchor in [Timestamp::MAX, Timestamp::ZERO] {
        let mut world = World::new(3, SMALL, 0);
        let active = world.join_from_the_beginning(2, 0);
        world.say(active, "unread");
        trade(&mut world, active, 5);
        let full = stored_bytes(&world);
        let backups = Backups::from([2, 3].map(|id| (MemberId(id), Timestamp::MAX)));
        let anchors = Backups::from([(MemberId(2), Timestamp::MAX), (MemberId(3), anchor)]);
        let older_than = world.true_time().minus(Duration::from_secs(1));
        let pruning = Pruning { backups, anchors, older_than, ..Pruning::default() };
        review(&mut world, pruning, full);
        assert!(stored_bytes(&world) < full / 2);
        assert!(names(&world, "gaps").is_empty());
        if anchor == Timestamp::ZERO {
            reads_from_the_beginning(&mut world, 3, "unread");
        }
    }
}

/// Its store is an old one, and it has a backup from before the envelopes that are kept apart.
#[test]
fn a_reader_from_before_what_is_kept_apart_is_asked_only_for_a_backup_that_exists() {
    let mut world = World::new(3, SMALL, 0);
    let [active, late] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(active, "backed up");
    trade(&mut world, active, 1);
    let anchor = world.members[late].position;
    world.say(active, "kept apart");
    trade(&mut world, active, 1);
    let through = world.members[late].position.offset;
    world.members[late].outbox.backed_up(Promise { through, anchor: anchor.offset });
    trade(&mut world, active, 3);
    assert!(pruned_through(&world) > through);

    let old = world.join_from_the_beginning(3, 0);
    world.members[old].may_lose = true;
    world.until("it is told", |world| world.members[old].lost_through.is_some());
    assert!(world.members[old].lost_through <= Some(anchor.offset), "it cannot restore");
    let restored = world.join(3, Start::After(anchor), 0);
    world.until("it is read", |world| world.members[restored].has_read("kept apart"));
}

/// Member 3 has a backup of everything, but beyond the archive's end.
fn prune_when_full(world: &mut World) {
    let backups = Backups::from([2, 3].map(|id| (MemberId(id), Timestamp::MAX)));
    let anchors = Backups::from([(MemberId(2), Timestamp::MAX)]);
    let (at, full) = (start_of_newest_segment(world), stored_bytes(world));
    let pruning = Pruning { backups, anchors, older_than: at, ..Pruning::default() };
    for _ in 0..3 {
        review_at(at, world, pruning.clone(), full);
    }
    assert!(stored_bytes(world) < full / 2);
}

#[test]
fn a_full_archive_is_pruned_though_uploads_took_the_room_that_the_last_attempt_made() {
    let mut world = World::new(3, SMALL, 0);
    let active = world.join_from_the_beginning(2, 0);
    world.say(active, "unread");
    trade(&mut world, active, 5);
    for deleted in &names(&world, "segments")[1..10] {
        block_on(object_store::ObjectStoreExt::delete(&world.store, deleted)).unwrap();
    }
    prune_when_full(&mut world);
    assert_eq!(names(&world, "gaps"), []);
    reads_from_the_beginning(&mut world, 3, "unread");
}

/// Each of thirty segments has envelopes for member 3.
pub fn with_something_to_keep_in_every_segment() -> (World, usize) {
    let mut world = World::new(3, SMALL, 0);
    let active = world.join_from_the_beginning(2, 0);
    for _ in 0..30 {
        world.send(active, submission(Class::NewWork, vec![0; 4 << 10], &[2]));
        world.say(active, "unread");
        world.send(active, submission(Class::NewWork, "unread", &[3]));
        world.run_ms(100);
    }
    (world, active)
}

pub fn delete(world: &World, paths: &[Path]) {
    for path in paths {
        block_on(object_store::ObjectStoreExt::delete(&world.store, path)).unwrap();
    }
}

/// Bug 304.
#[test]
fn a_full_archive_is_pruned_though_every_segment_has_envelopes_to_keep_apart() {
    let (mut world, active) = with_something_to_keep_in_every_segment();
    let reserve = names(&world, "reserve");
    prune_when_full(&mut world);
    assert_eq!(names(&world, "reserve"), reserve);
    world.say(active, "end");
    let returned = reads_from_the_beginning(&mut world, 3, "end");
    assert_eq!(world.members[returned].texts().iter().filter(|it| *it == "unread").count(), 60);
}

/// With some of these sizes, the store has room for all that one member needs, but not for the other's too.
#[test]
fn a_full_archive_keeps_no_envelope_twice() {
    let mut world = World::new(3, SMALL, 0);
    let active = world.join_from_the_beginning(2, 0);
    for _ in 0..30 {
        for (id, bytes) in [(2, 8 << 10), (3, 4 << 10), (4, 4 << 10)] {
            world.send(active, submission(Class::NewWork, vec![0; bytes], &[id]));
        }
        world.run_ms(100);
    }
    let backups = Backups::from([2, 3, 4].map(|id| (MemberId(id), Timestamp::MAX)));
    let anchors = Backups::from([(MemberId(2), Timestamp::MAX)]);
    let (at, full) = (start_of_newest_segment(&world), stored_bytes(&world));
    let pruning = Pruning { backups, anchors, older_than: at, ..Pruning::default() };
    let store = world.store.fork();
    // A name has a member, and the times between which the object has that member's envelopes.
    let fields =
        |path: &Path| Vec::from_iter(path.filename().unwrap().split('-').map(String::from));
    for room in (full..full + (256 << 10)).step_by(16 << 10) {
        world.store = store.fork();
        review_at(at, &mut world, pruning.clone(), room);
        let kept = Vec::from_iter(names(&world, "kept").iter().map(fields));
        let overlaps = kept.windows(2).any(|it| it[0][0] == it[1][0] && it[0][2] > it[1][1]);
        assert!(!overlaps, "bug 602: {kept:?}");
    }
}

#[test]
fn the_reserve_is_whole_before_another_segment_is_uploaded() {
    let (mut world, active) = with_something_to_keep_in_every_segment();
    let (reserve, segments) = (names(&world, "reserve"), names(&world, "segments"));
    delete(&world, &reserve);
    world.send(active, submission(Class::NewWork, vec![0; 4 << 10], &[2]));
    world.until("it is uploaded", |world| names(world, "segments").last() > segments.last());
    assert!(!reserve.is_empty() && names(&world, "reserve") == reserve);
}

/// Bug 367. The reserve has been lost, so segments go out of turn. Member 3 may have to read back its
/// votes between a request and its verdict, and nobody could tell it that a missing segment had none.
#[test]
fn segments_that_go_out_of_turn_leave_no_hole_where_a_member_may_read_back_its_votes() {
    let mut world = World::new(3, Retention { archive_ms: 3_600_000, ..SMALL }, 0);
    let [active, late] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(active, "unread");
    trade(&mut world, active, 1);
    world.say(active, "request");
    let requested_at = world.members[active].read.last().unwrap().timestamp;
    trade(&mut world, active, 1);
    world.send(late, submission(Class::Completion, "vote", &[MemberId::MEDIATOR.0]));
    world.send(active, submission(Class::Completion, "another's vote", &[MemberId::MEDIATOR.0]));
    for _ in 0..2 {
        trade(&mut world, active, 1);
        world
            .send(active, submission(Class::Completion, "another's vote", &[MemberId::MEDIATOR.0]));
    }
    world.say(active, "verdict");
    let decided_at = world.members[active].read.last().unwrap().timestamp;
    world.run_ms(120_000);
    trade(&mut world, active, 20);
    delete(&world, &names(&world, "reserve"));
    // One round of pruning ends here, so it has copied nothing of what goes beyond.
    delete(&world, &names(&world, "segments")[1..2]);
    prune_when_full(&mut world);

    let (connection, member, mut sent) = (ConnectionId(0), MemberId(3), Vec::new());
    let boundary = Boundary { at: start_of_newest_segment(&world), ..Boundary::default() };
    let local = Arc::new(Local { boundary: boundary.into(), ..Local::default() });
    let mut from = requested_at;
    while from < decided_at {
        let job = Job { local: local.clone(), task: Task::ReadSent { connection, member, from } };
        let read = block_on(Session::new(LEDGER, 7, KEY).perform(&world.store, &job));
        let Outcome::Read(_, Ok(Stretch::Batches(batches))) = read else { panic!("a hole") };
        from = batches.last().unwrap().through.offset;
        sent.extend(batches.into_iter().flat_map(|it| it.deliveries));
    }
    assert!(sent.iter().any(|it| it.common == "vote"));
}

/// A leader prunes segments that every anchor covers, and dies after any of its requests. The store
/// has `room` for so much of what it holds.
fn cut_a_pruning_short(room: fn(u64) -> u64, blame: &str) {
    for changes in 1.. {
        let mut world = World::new(3, SMALL, 0);
        let active = world.join_from_the_beginning(2, 0);
        world.say(active, "backed up");
        trade(&mut world, active, 5);
        let (at, full) = (start_of_newest_segment(&world), stored_bytes(&world));
        let backups = Backups::from([2, 3, 4].map(|id| (MemberId(id), Timestamp::MAX)));
        let anchors = backups.clone();
        let pruning = Pruning { backups, anchors, older_than: at, ..Pruning::default() };
        let has_ended = review_cut_short(at, &mut world, pruning, room(full), changes);
        assert!(!has_ended || stored_bytes(&world) < full / 2, "the archive is still full");
        // Member 3 is away, so it does not repeat its promise to the next leader.
        let leader = world.leader();
        world.lose_power(leader);
        world.run_ms(5000);
        assert_eq!(alarm(&mut world, "ARCHIVE_GAP"), None, "{blame}, after {changes} changes");
        if has_ended {
            break;
        }
    }
}

#[test]
fn a_pruning_of_a_full_archive_that_was_cut_short_is_not_taken_for_a_gap() {
    cut_a_pruning_short(|full| full, "bug 138");
}

#[test]
fn a_pruning_of_an_archive_far_over_its_room_that_was_cut_short_is_not_taken_for_a_gap() {
    cut_a_pruning_short(|full| full / 2, "bug 850");
}

/// Its quota has been lowered, so that the room of the reserve is not enough for the marker.
#[test]
fn an_archive_that_is_far_over_its_room_is_pruned_all_the_same() {
    let mut world = World::new(3, SMALL, 0);
    let active = world.join_from_the_beginning(2, 0);
    world.say(active, "backed up");
    trade(&mut world, active, 5);
    let (at, room) = (start_of_newest_segment(&world), stored_bytes(&world) / 2);
    let reserve = names(&world, "reserve");
    let backups = Backups::from([2, 3, 4].map(|id| (MemberId(id), Timestamp::MAX)));
    let anchors = backups.clone();
    let pruning = Pruning { backups, anchors, older_than: at, ..Pruning::default() };
    review_at(at, &mut world, pruning, room);
    assert!(stored_bytes(&world) < room && pruned_through(&world) > Timestamp::ZERO);
    assert_eq!(names(&world, "reserve"), reserve);
}

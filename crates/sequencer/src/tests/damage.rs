//! An archive whose objects are forged, damaged or slow to come.

use std::cell::Cell;
use std::fmt;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::executor::block_on;
use futures::future::{FutureExt, poll_fn, select};
use futures::stream::{BoxStream, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use shell::objects::{Guard, Label};
use stream::{Class, MemberId, Start, StreamError, Timestamp};

use super::archive::{alarm, pruned_through, segment, trade};
use super::disk::FakeDisk;
use super::lost_disks::stays_halted;
use super::pruning::{
    start_of_newest_segment, stored_bytes, with_something_to_keep_in_every_segment,
};
use super::world::{KEY, LEDGER, World};
use super::{SMALL, submission};
use crate::archive::{self, Backups, Job, Key, Local, Outcome, Pruning, Session, Stretch, Task};
use crate::entry::{Base, Boundary, Checkpoint};
use crate::lineage::{self, Lineage};
use crate::{ConnectionId, Retention, checked};

pub fn names(world: &World, folder: &str) -> Vec<Path> {
    let objects = world.store.list(Some(&folder.into())).map_ok(|it| it.location);
    block_on(objects.try_collect()).unwrap()
}

pub fn get(world: &World, path: &Path) -> Bytes {
    block_on(async { world.store.get(path).await?.bytes().await }).unwrap()
}

pub fn put(world: &World, path: &Path, bytes: impl Into<Bytes>) {
    block_on(world.store.put(path, bytes.into().into())).unwrap();
}

fn find(bytes: &[u8], text: &[u8]) -> Option<usize> {
    bytes.windows(text.len()).position(|window| window == text)
}

pub fn flip_last_bit(world: &World, path: &Path) {
    let mut bytes = get(world, path).to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    put(world, path, bytes);
}

/// As the store's keeper could: it changes the records, and gives each a good checksum.
fn forge(world: &World, path: &Path, change: impl FnOnce(&mut Vec<Vec<u8>>)) {
    let (mut bytes, mut forged) = (get(world, path), Vec::new());
    let mut records = std::iter::from_fn(|| checked::take(&mut bytes)).map(Vec::from).collect();
    change(&mut records);
    records.iter().for_each(|record| checked::put(&mut forged, &[record]));
    put(world, path, forged);
}

/// Member 3 is stopped, and only the archive has what it was sent. Returns that segment.
pub fn with_a_stopped_member() -> (World, usize, Path) {
    let mut world = World::new(3, SMALL, 0);
    let active = world.join_from_the_beginning(2, 0);
    trade(&mut world, active, 1);
    for (text, recipient) in [("commit", 3), ("reject", 4)] {
        world.send(active, submission(Class::NewWork, text, &[recipient]));
    }
    trade(&mut world, active, 3);
    let mut segments = names(&world, "segments").into_iter();
    let segment = segments.find(|it| find(&get(&world, it), b"commit").is_some()).unwrap();
    (world, active, segment)
}

/// Member 3 starts, and is told that it has lost something before it is served anything.
fn is_told_of_a_loss(world: &mut World) {
    let stopped = world.join_from_the_beginning(3, 0);
    world.members[stopped].may_lose = true;
    world.until("it has an answer", |world| {
        world.members[stopped].lost_through.is_some() || world.members[stopped].read.len() > 1
    });
    assert_eq!(world.members[stopped].texts(), ["founding"]);
}

#[test]
fn an_envelope_that_was_altered_in_the_archive_is_never_served() {
    let (mut world, _, segment) = with_a_stopped_member();
    forge(&world, &segment, |records| {
        for record in records {
            if let Some(at) = find(record, b"commit") {
                record[at..at + 6].copy_from_slice(b"cancel");
            }
        }
    });
    is_told_of_a_loss(&mut world);
}

#[test]
fn a_share_that_was_moved_to_another_members_place_is_never_served() {
    let (mut world, _, segment) = with_a_stopped_member();
    forge(&world, &segment, |records| {
        let holding = |text| records.iter().position(|it| find(it, text).is_some()).unwrap();
        let (own, other) = (holding(b"commit"), holding(b"reject"));
        records.swap(own, other);
    });
    is_told_of_a_loss(&mut world);
}

#[test]
fn a_later_segment_under_an_earlier_ones_name_hides_no_envelope() {
    let (mut world, active, segment) = with_a_stopped_member();
    let later = names(&world, "segments").into_iter().find(|it| *it > segment).unwrap();
    put(&world, &segment, get(&world, &later));
    world.say(active, "after the hidden one");
    is_told_of_a_loss(&mut world);
}

#[test]
fn a_segment_of_an_abandoned_history_that_is_put_back_hides_no_envelope() {
    // Both histories go on from `fork`, over the same time. Only the real one has anything for member 4.
    let (kept, fork) = segment(Checkpoint::default(), 1, 2);
    let (abandoned, _) = segment(segment(fork, 2, 2).1, 2, 2);
    let (_, mut hidden) = segment(fork, 3, 4);
    hidden.stamp.resumed.at = hidden.offset();
    let head = segment(segment(hidden, 3, 2).1, 3, 2).1;
    let mut epochs = Vec::new();
    lineage::extend(&mut epochs, &Default::default(), &fork.stamp);
    lineage::extend(&mut epochs, &fork.stamp, &hidden.stamp);
    let last_envelopes = [(MemberId(4), hidden.offset())].into();
    let boundary = Boundary { at: head.offset(), last_envelopes, ..Boundary::default() }.into();
    let local =
        Local { boundary, lineage: Lineage::new(&epochs, head.stamp), ..Local::default() }.into();

    let (store, session) = (InMemory::new(), Session::new(LEDGER, 0, KEY));
    block_on(Label::first(LEDGER).write(&store, "")).unwrap();
    let segments = vec![kept, abandoned];
    let task = Task::Store { serial: 0, segments, end: Box::default(), may_upload: true };
    block_on(session.perform(&store, &Job { local: Default::default(), task }));
    block_on(Guard::new(LEDGER, "", 1).confirm(&store, 0, head.offset().0, &[])).unwrap();
    let task = Task::Read { connection: ConnectionId(0), member: MemberId(4), from: fork.offset() };
    let read = block_on(session.perform(&store, &Job { local, task }));
    assert!(matches!(read, Outcome::Read(_, Ok(Stretch::Broken(StreamError::Pruned { .. })))));
}

#[test]
fn a_forged_note_of_the_head_halts_nobody_and_the_store_never_sees_the_key_for_positions() {
    let (mut world, active, _) = with_a_stopped_member();
    let (_, recovered) =
        crate::Log::open(world.machines[0].disk.copy(), crate::Seat::new(0, 3).unwrap()).unwrap();
    let stamp = recovered.entries().iter().rev().find_map(|entry| entry.stamp()).unwrap();
    for path in names(&world, "") {
        assert_eq!(find(&get(&world, &path), &stamp.key), None, "{path}");
    }
    let far = crate::entry::Draft::new(stamp, world.true_time().plus(100 * stream::ONCE_WINDOW));
    let mut note = Vec::new();
    let far = far.finish(false).0.position;
    checked::put_value(&mut note, base::version::Version::CURRENT, &(far, far.offset));
    put(&world, &format!("heads/{:020}", 9).into(), note);
    (0..3).for_each(|replica| world.restart(replica, |_, _| {}));
    world.all_ready();
    world.say(active, "end");
}

/// Bug 4500. The object keeps its size, and nobody asks for it.
#[test]
fn altered_envelopes_of_a_member_that_is_away_raise_an_alarm_until_they_are_put_back() {
    for is_kept_apart in [false, true] {
        let (mut world, active, mut object) = with_a_member_long_stopped();
        if is_kept_apart {
            trade(&mut world, active, 125);
            object = names(&world, "kept").remove(0);
        }
        assert_eq!(alarm(&mut world, "ARCHIVE_GAP"), None);
        let sound = get(&world, &object);
        let mut altered = sound.to_vec();
        altered[find(&sound, b"commit").unwrap()] ^= 1;
        put(&world, &object, altered);
        trade(&mut world, active, 3);
        assert!(alarm(&mut world, "ARCHIVE_GAP").unwrap().ends_with("of member-3"));
        put(&world, &object, sound);
        trade(&mut world, active, 3);
        assert_eq!(alarm(&mut world, "ARCHIVE_GAP"), None);
    }
}

/// The same, once the segment has left the replicas' disks too.
pub fn with_a_member_long_stopped() -> (World, usize, Path) {
    let (mut world, active, segment) = with_a_stopped_member();
    world.run_ms(stream::ONCE_WINDOW.as_millis() as u64 + 2000);
    trade(&mut world, active, 3);
    (world, active, segment)
}

/// Stops the replicas, and puts the archive under a new key. Returns the objects that are damaged.
fn rekey(world: &mut World) -> Vec<String> {
    (0..3).for_each(|replica| world.lose_power(replica));
    let new = world.key.successor();
    let old = std::mem::replace(&mut world.key, new.clone());
    // The second run is as one that follows a crash.
    let run = || block_on(archive::rekey(&world.store, LEDGER, &old, &new)).unwrap().damaged;
    let (damaged, again) = (run(), run());
    assert_eq!(damaged, again);
    damaged
}

fn start_all(world: &mut World) {
    (0..3).for_each(|replica| world.start(replica));
}

/// Bug 2810.
#[test]
fn the_marker_of_a_folder_is_not_taken_for_an_object_to_put_under_a_new_key() {
    let (world, ..) = with_a_member_long_stopped();
    let store = Distant { inner: world.store.fork(), unreadable: None, room_bytes: u64::MAX };
    block_on(store.inner.put(&"markers/segments".into(), PutPayload::new())).unwrap();
    let rekeyed = finish(archive::rekey(&store, LEDGER, &KEY, &KEY.successor())).unwrap();
    assert!(rekeyed.objects > 0 && rekeyed.damaged.is_empty());
}

/// Bug 427.
#[test]
fn under_a_new_key_the_archive_serves_all_that_it_had_and_outlasts_every_disk() {
    let (mut world, active, _) = with_a_member_long_stopped();
    let read = world.members[active].position;
    world.run_ms(2 * SMALL.segment_ms);
    assert_eq!(rekey(&mut world), [""; 0]);
    world.machines.iter_mut().for_each(|machine| machine.disk = FakeDisk::default());
    start_all(&mut world);
    stays_halted(&mut world);
    world.members[active].is_frozen = true;
    assert!(world.resume_log() >= read.offset);
    let stopped = world.join_from_the_beginning(3, 0);
    world.until("it is read", |world| world.members[stopped].has_read("commit"));
}

/// Bug 427.
#[test]
fn no_kind_of_object_stays_under_the_old_key() {
    let mut world = World::new(3, SMALL, 0);
    let [active, late] = [2, 3].map(|id| world.join_from_the_beginning(id, 0));
    world.say(active, "kept apart");
    trade(&mut world, active, 1);
    let through = world.members[late].position.offset;
    world.members[late].outbox.backed_up(stream::Promise { through, anchor: Timestamp::ZERO });
    trade(&mut world, active, 3);
    for folder in ["segments", "kept", "pruned", "heads", "ends", "registries"] {
        assert!(!names(&world, folder).is_empty(), "{folder}");
    }
    let is_under_the_old_key = |world: &World, path: &Path| {
        let mut bytes = get(world, path);
        let mut records = std::iter::from_fn(|| checked::take(&mut bytes));
        let number = [0, u32::MAX].map(u32::to_le_bytes);
        records.any(|it| it[it.len().saturating_sub(32)..].starts_with(number.as_flattened()))
    };
    assert!(names(&world, "kept").iter().all(|path| is_under_the_old_key(&world, path)));
    assert_eq!(rekey(&mut world), [""; 0]);
    for path in names(&world, "") {
        assert!(!is_under_the_old_key(&world, &path), "{path}");
    }
}

/// Bug 427. The stolen key is the founding's.
#[test]
fn what_a_stolen_key_forges_after_its_replacement_is_never_served() {
    let (mut world, _, segment) = with_a_member_long_stopped();
    let before = get(&world, &segment);
    rekey(&mut world);
    // The thief's records claim the new key's number, and have its own key's hash.
    let number = world.key.number();
    put(&world, &segment, before);
    forge(&world, &segment, |records| {
        for record in records {
            let at = record.len() - 32;
            record[at..at + 8]
                .copy_from_slice([number, !number].map(u32::to_le_bytes).as_flattened());
        }
    });
    start_all(&mut world);
    is_told_of_a_loss(&mut world);
}

/// Bug 427. Either the replicas have missed the replacement, or the store is a copy from before it.
#[test]
fn an_archive_under_another_key_is_neither_served_nor_given_up() {
    for is_store_behind in [false, true] {
        let (mut world, _, segment) = with_a_member_long_stopped();
        let before = get(&world, &segment);
        rekey(&mut world);
        let new = world.key.clone();
        match is_store_behind {
            true => put(&world, &segment, before),
            false => world.key = KEY,
        }
        start_all(&mut world);
        let stopped = world.join_from_the_beginning(3, 0);
        world.run_ms(10_000);
        assert!(!world.members[stopped].has_read("commit"));
        assert_eq!(world.members[stopped].lost_through, None);

        (0..3).for_each(|replica| world.lose_power(replica));
        block_on(archive::rekey(&world.store, LEDGER, &KEY, &new)).unwrap();
        world.key = new;
        start_all(&mut world);
        world.until("it is read", |world| world.members[stopped].has_read("commit"));
    }
}

/// Bug 427.
#[test]
fn a_new_key_authenticates_nothing_that_the_old_did_not() {
    let (mut world, _, segment) = with_a_member_long_stopped();
    forge(&world, &segment, |records| {
        for record in records {
            if let Some(at) = find(record, b"commit") {
                record[at..at + 6].copy_from_slice(b"cancel");
            }
        }
    });
    assert_eq!(rekey(&mut world), [segment.to_string()]);
    start_all(&mut world);
    is_told_of_a_loss(&mut world);
    let other = world.join_from_the_beginning(4, 0);
    world.until("it is read", |world| world.members[other].has_read("reject"));
}

#[test]
fn a_key_that_is_damaged_or_another_ledgers_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let (path, text) = (folder.path().join("archive.key"), KEY.to_file(LEDGER));
    let refusal = |text: &str, ledger| {
        std::fs::write(&path, text).unwrap();
        Key::load(&path, ledger).err().map(|error| error.code.to_string())
    };
    assert_eq!(refusal(&text, LEDGER), None);
    assert_eq!(refusal(&text, "another").unwrap(), "BAD_KEY_FILE");
    assert_eq!(refusal(&text.replacen('7', "6", 1), LEDGER).unwrap(), "BAD_KEY_FILE");
}

#[test]
fn a_reader_whose_share_is_damaged_is_told_and_named_and_no_other_is() {
    let (mut world, _, segment) = with_a_stopped_member();
    let mut bytes = get(&world, &segment).to_vec();
    let at = find(&bytes, b"commit").unwrap();
    bytes[at] ^= 1;
    put(&world, &segment, bytes);
    is_told_of_a_loss(&mut world);
    world.until("it is named", |world| {
        alarm(world, "ARCHIVE_GAP").is_some_and(|it| it.ends_with("of member-3"))
    });
    let other = world.join_from_the_beginning(4, 0);
    world.until("it is read", |world| world.members[other].has_read("reject"));
}

/// Members 3 and 4 back up, so that nothing holds the archive. It must then be pruned, and go on growing.
fn pruning_goes_on(world: &mut World, active: usize) {
    let now = world.members[active].position.offset;
    for id in [3, 4] {
        let member = world.join(id, stream::Start::After(world.members[active].position), 0);
        world.members[member].outbox.backed_up(now);
    }
    trade(world, active, 5);
    assert!(pruned_through(world) > now);
    assert_eq!([alarm(world, "ARCHIVE_FAILING"), alarm(world, "ARCHIVE_GAP")], [None, None]);
}

#[test]
fn pruning_goes_on_past_a_segment_that_is_cut_short() {
    for length in [0, 5, 8, 20] {
        let (mut world, active, segment) = with_a_stopped_member();
        put(&world, &segment, get(&world, &segment).slice(..length));
        pruning_goes_on(&mut world, active);
    }
}

#[test]
fn a_damaged_marker_or_note_of_a_gap_stops_neither_uploads_nor_pruning() {
    for folder in ["pruned", "gaps"] {
        let (mut world, active, segment) = with_a_stopped_member();
        if folder == "gaps" {
            block_on(world.store.delete(&segment)).unwrap();
            world.until("it is noted", |world| !names(world, "gaps").is_empty());
        }
        flip_last_bit(&world, names(&world, folder).last().unwrap());
        trade(&mut world, active, 2);
        assert_eq!(alarm(&mut world, "ARCHIVE_GAP").is_some(), folder == "gaps");
        pruning_goes_on(&mut world, active);
    }
}

#[test]
fn the_archive_bears_witness_against_old_disks_though_its_checkpoint_is_damaged() {
    for folder in ["ends", "registries"] {
        let (mut world, active, _) = with_a_stopped_member();
        let old = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.copy()));
        trade(&mut world, active, 3);
        world.members[active].is_frozen = true;
        (0..3).for_each(|replica| world.lose_power(replica));
        flip_last_bit(&world, names(&world, folder).last().unwrap());
        (0..3).zip(old).for_each(|(replica, old)| world.restart(replica, |disk, _| *disk = old));
        stays_halted(&mut world);
    }
}

#[test]
fn a_damaged_checkpoint_is_mended_before_it_is_needed() {
    let (mut world, active, _) = with_a_stopped_member();
    flip_last_bit(&world, &names(&world, "registries")[0]);
    put(&world, &format!("ends/{}", u64::MAX).into(), "not a checkpoint");
    trade(&mut world, active, 12);
    let recent = world.members[active].position.offset.minus(stream::ONCE_WINDOW / 10);
    world.members[active].is_frozen = true;
    (0..3).for_each(|replica| world.lose_power(replica));
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    world.resume_log();
    world.all_ready();
    let end = names(&world, "segments").pop().unwrap();
    assert!(end.filename().unwrap().parse::<u64>().unwrap() > recent.0);
}

#[test]
fn a_change_stores_only_the_last_piece_of_a_large_registry_and_every_piece_is_mended() {
    let mut world = World::new(3, Retention { backlog_bytes: 64 << 20, ..SMALL }, 0);
    let governance = world.join(0, Start::Recent(Duration::ZERO), 0);
    let active = world.join_from_the_beginning(2, 0);
    let mut changes = Vec::from_iter((10..30).map(|it| it.to_string().repeat(256 << 10)));
    changes.push("one more".into());
    let mut before = Vec::new();
    for change in &changes {
        before = names(&world, "registries");
        world.send(governance, submission(Class::Registry, change.clone(), &[]));
        world.until("it is read", |world| world.members[active].has_read(change));
        world.run_ms(600);
    }
    let after = names(&world, "registries");
    assert_eq!((after.len(), &after[..2]), (3, &before[..2]));
    assert!(after[2] != before[2] && get(&world, &after[2]).len() < 3 << 20);

    after.iter().for_each(|piece| flip_last_bit(&world, piece));
    trade(&mut world, active, 32);
    world.members[active].is_frozen = true;
    world.members[governance].is_frozen = true;
    (0..3).for_each(|replica| world.lose_power(replica));
    (0..3).for_each(|replica| world.restart(replica, |disk, _| *disk = FakeDisk::default()));
    world.resume_log();
    world.all_ready();
    let newcomer = world.join(1, Start::Recent(Duration::ZERO), 0);
    world.until("it has read all", |world| world.members[newcomer].has_read("one more"));
    assert!(world.members[newcomer].texts()[1..] == changes);
}

/// Each request takes one turn, and one object may have a bad sector.
#[derive(Debug)]
struct Distant {
    inner: InMemory,
    unreadable: Option<Path>,
    room_bytes: u64,
}

/// Enough for every request that is under way to make its progress.
const POLLS_PER_TURN: usize = 500;

thread_local! {
    static POLLS: Cell<usize> = const { Cell::new(0) };
    static WHOLE_LISTINGS_OF_NOTES: Cell<u64> = const { Cell::new(0) };
}

fn turn() -> usize {
    POLLS.get() / POLLS_PER_TURN
}

async fn round_trip() {
    let began = turn();
    poll_fn(|context| {
        context.waker().wake_by_ref();
        if turn() > began { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

fn finish<T>(job: impl Future<Output = T>) -> T {
    let mut job = pin!(job);
    loop {
        match job.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(outcome) => return outcome,
            Poll::Pending => POLLS.set(POLLS.get() + 1),
        }
    }
}

impl fmt::Display for Distant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Distant {
    async fn put_opts(&self, path: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        round_trip().await;
        let stored: Vec<_> = self.inner.list(None).try_collect().await?;
        let used: u64 = stored.iter().map(|it| it.size).sum();
        if used + body.content_length() as u64 > self.room_bytes {
            return Err(Error::Generic { store: "test", source: "no room".into() });
        }
        self.inner.put_opts(path, body, how).await
    }

    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        round_trip().await;
        if self.unreadable.as_ref() == Some(path) {
            return Err(Error::Generic { store: "test", source: "a bad sector".into() });
        }
        self.inner.get_opts(path, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let late = paths.then(async |path| {
            round_trip().await;
            path
        });
        self.inner.delete_stream(late.boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let is_of_notes = prefix.is_some_and(|it| it.as_ref() == "heads");
        WHOLE_LISTINGS_OF_NOTES.set(WHOLE_LISTINGS_OF_NOTES.get() + u64::from(is_of_notes));
        // `markers/NAME` stands for an object `NAME/`, which is listed as `NAME`.
        let marker = prefix.and_then(|folder| {
            let found = self.inner.head(&format!("markers/{folder}").into()).now_or_never()?;
            Some(Ok(ObjectMeta { location: folder.clone(), ..found.ok()? }))
        });
        futures::stream::iter(marker).chain(self.inner.list(prefix)).boxed()
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.inner.list_with_offset(prefix, offset)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("an object is one put")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("an object never moves")
    }
}

/// Also returns for how many ms a slow store would have been at it.
pub fn perform_with_faults(world: &World, session: &Session, job: &Job) -> (Outcome, u64) {
    let (inner, unreadable) = (world.store.clone(), world.unreadable.clone());
    let (room_bytes, began) = (world.store_room_bytes.unwrap_or(u64::MAX), turn());
    WHOLE_LISTINGS_OF_NOTES.set(0);
    let outcome = finish(session.perform(&Distant { inner, unreadable, room_bytes }, job));
    let requests_ms = (turn() - began) as u64 * world.store_request_ms;
    (outcome, requests_ms + WHOLE_LISTINGS_OF_NOTES.get() * world.delete_markers_ms)
}

/// Prunes a copy of the archive as if backups covered everything. Returns how many turns that took.
fn prune_all(world: &mut World) -> usize {
    let backups = Backups::from_iter((2..5).map(|id| (MemberId(id), Timestamp::MAX)));
    let anchors = backups.clone();
    let pruning = Pruning { backups, anchors, older_than: Timestamp::MAX, ..Pruning::default() };
    review(world, pruning, u64::MAX)
}

/// Prunes once, in a store that holds no more than `room_bytes`.
pub fn review(world: &mut World, pruning: Pruning, room_bytes: u64) -> usize {
    review_at(Timestamp::ZERO, world, pruning, room_bytes)
}

/// The same, by a replica whose own segments begin `at` that time.
pub fn review_at(at: Timestamp, world: &mut World, pruning: Pruning, room_bytes: u64) -> usize {
    try_review_at(at, world, pruning, None, room_bytes).unwrap()
}

/// The same, but an object may be `unreadable`, and so the pruning may fail.
pub fn try_review_at(
    at: Timestamp,
    world: &mut World,
    pruning: Pruning,
    unreadable: Option<Path>,
    room_bytes: u64,
) -> Result<usize, String> {
    let task = Task::Review { serial: Some(0), pruning: Some(pruning) };
    let local =
        Local { boundary: Boundary { at, ..Boundary::default() }.into(), ..Local::default() };
    let job = Job { local: local.into(), task };
    let (store, session) = (
        Distant { inner: world.store.fork(), unreadable, room_bytes },
        Session::new(LEDGER, 0, KEY),
    );
    let began = turn();
    let outcome = finish(session.perform(&store, &job));
    let Outcome::Reviewed(Ok(review)) = outcome else { panic!("the store is there") };
    world.store = store.inner.fork();
    review.findings.map(|_| turn() - began)
}

/// As [`review_at`], but it stops once the list of objects has changed so often. Returns whether it came to its end.
pub fn review_cut_short(
    at: Timestamp,
    world: &mut World,
    pruning: Pruning,
    room_bytes: u64,
    changes: usize,
) -> bool {
    let boundary = Boundary { at, ..Boundary::default() }.into();
    let task = Task::Review { serial: Some(0), pruning: Some(pruning) };
    let job = Job { local: Local { boundary, ..Local::default() }.into(), task };
    let store = Distant { inner: world.store.fork(), unreadable: None, room_bytes };
    let session = Session::new(LEDGER, 0, KEY);
    let mut review = pin!(session.perform(&store, &job));
    let count = || block_on(store.inner.list(None).count());
    let has_ended = (0..changes).any(|_| {
        let before = count();
        while count() == before {
            if review.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
                return true;
            }
            POLLS.set(POLLS.get() + POLLS_PER_TURN);
        }
        false
    });
    world.store = store.inner.fork();
    has_ended
}

/// Bug 163. The upload is refused room, and is tried again five round trips after each failure.
#[test]
fn an_upload_that_keeps_trying_does_not_take_the_reserve_back_before_pruning_has_used_it() {
    let (mut world, _) = with_something_to_keep_in_every_segment();
    let (at, full) = (start_of_newest_segment(&world), stored_bytes(&world));
    let store = Distant { inner: world.store.fork(), unreadable: None, room_bytes: full };
    let session = Session::new(LEDGER, 0, KEY);
    let perform = async |task| {
        let boundary = Boundary { at, ..Boundary::default() }.into();
        session
            .perform(&store, &Job { local: Local { boundary, ..Local::default() }.into(), task })
            .await
    };
    let mut end = Checkpoint::default();
    end.stamp.position.offset = world.true_time();
    let (next, checkpoint) = segment(end, 1, 2);
    let upload = async {
        loop {
            let (segments, end) =
                (vec![next.clone()], Base { checkpoint, ..Base::default() }.into());
            perform(Task::Store { serial: 0, segments, end, may_upload: true }).await;
            for _ in 0..5 {
                round_trip().await;
            }
        }
    };
    let prune = async {
        let backups = Backups::from([2, 3].map(|id| (MemberId(id), Timestamp::MAX)));
        let anchors = Backups::from([(MemberId(2), Timestamp::MAX)]);
        let pruning = Some(Pruning { backups, anchors, older_than: at, ..Pruning::default() });
        perform(Task::Review { serial: Some(0), pruning }).await
    };
    finish(select(pin!(upload), pin!(prune)).map(|first| first.factor_first().0));
    world.store = store.inner.fork();
    assert!(stored_bytes(&world) < full / 2, "the archive is still full");
}

#[test]
fn pruning_takes_far_fewer_round_trips_than_there_are_segments() {
    let (mut world, active, _) = with_a_stopped_member();
    trade(&mut world, active, 10);
    let (segments, turns) = (names(&world, "segments").len(), prune_all(&mut world));
    assert_eq!(names(&world, "segments"), []);
    assert!(turns < segments / 2, "{segments} segments took {turns} round trips");
}

/// The slow replica is held up after each number of requests in turn, while the other does all of its job.
#[test]
fn a_replica_that_is_slow_to_set_an_abandoned_segment_aside_never_deletes_its_successor() {
    let (kept, fork) = segment(Checkpoint::default(), 1, 2);
    let (abandoned, _) = segment(fork, 2, 2);
    let (successor, mut checkpoint) = segment(fork, 3, 4);
    checkpoint.stamp.resumed.at = checkpoint.offset();
    let mut epochs = Vec::new();
    lineage::extend(&mut epochs, &Default::default(), &fork.stamp);
    lineage::extend(&mut epochs, &fork.stamp, &checkpoint.stamp);
    let job = |segments, end: Base, may_upload| {
        let lineage = lineage::Lineage::new(&end.epochs, end.checkpoint.stamp);
        let task = Task::Store { serial: 0, segments, end: Box::new(end), may_upload };
        Job { local: Local { lineage, ..Local::default() }.into(), task }
    };
    let end = Base { checkpoint, epochs, ..Base::default() };
    let [looking, uploading] =
        [false, true].map(|it| job(vec![successor.clone()], end.clone(), it));
    let before = job(vec![kept, abandoned], Base::default(), true);

    for turns in 0..30 {
        let store = Distant { inner: InMemory::new(), unreadable: None, room_bytes: u64::MAX };
        let read = |folder| {
            let path = format!("{folder}/{:020}", fork.offset().0).into();
            block_on(async { store.inner.get(&path).await?.bytes().await }).ok()
        };
        block_on(Label::first(LEDGER).write(&store.inner, "")).unwrap();
        let [quick, slow] = [0, 1].map(|replica| Session::new(LEDGER, replica, KEY));
        block_on(quick.perform(&store.inner, &before));
        let evidence = read("segments");

        let (mut held_up, began) = (pin!(slow.perform(&store, &looking).fuse()), turn());
        let mut run_until = |end| {
            while turn() < end {
                _ = held_up.as_mut().poll(&mut Context::from_waker(Waker::noop()));
                POLLS.set(POLLS.get() + 1);
            }
        };
        run_until(began + turns);
        let stored = block_on(quick.perform(&store.inner, &uploading));
        assert!(matches!(stored, Outcome::Stored(Ok(_))));
        let confirmed = read("segments");
        run_until(began + 100);
        assert!(confirmed != evidence && read("segments") == confirmed, "lost after {turns}");
        assert!(read("abandoned") == evidence, "the evidence is lost after {turns}");
    }
}

#[test]
fn a_follower_that_cannot_read_the_checkpoint_for_a_while_does_not_put_an_earlier_one_in_its_place()
{
    an_unreadable_checkpoint_outlasts_a_follower(false, false);
}

/// Bug 160. Its own log gives it no way to tell that checkpoint from a forged one, but the segments do.
#[test]
fn a_follower_that_is_behind_does_not_delete_a_checkpoint_that_it_cannot_read() {
    an_unreadable_checkpoint_outlasts_a_follower(true, false);
}

#[test]
fn nor_does_it_once_every_segment_has_been_pruned() {
    an_unreadable_checkpoint_outlasts_a_follower(true, true);
}

fn an_unreadable_checkpoint_outlasts_a_follower(is_behind: bool, is_pruned: bool) {
    let (first, earlier) = segment(Checkpoint::default(), 1, 2);
    let (second, later) = segment(earlier, 1, 2);
    let job = |segments, checkpoint| {
        let end = Box::new(Base { checkpoint, ..Base::default() });
        let head = if is_behind { checkpoint } else { later };
        let local = Local { lineage: Lineage::new(&[], head.stamp), ..Local::default() };
        Job {
            local: local.into(),
            task: Task::Store { serial: 0, segments, end, may_upload: true },
        }
    };
    let (inner, newest) = (InMemory::new(), format!("ends/{:020}", later.offset().0).into());
    block_on(Label::first(LEDGER).write(&inner, "")).unwrap();
    block_on(
        Session::new(LEDGER, 0, KEY).perform(&inner, &job(vec![first.clone(), second], later)),
    );
    if is_pruned {
        let anchors = Backups::from([(MemberId(2), Timestamp::MAX)]);
        let (backups, older_than) = (anchors.clone(), Timestamp::MAX);
        let pruning = Some(Pruning { backups, anchors, older_than, ..Pruning::default() });
        let job =
            Job { local: Default::default(), task: Task::Review { serial: Some(0), pruning } };
        block_on(Session::new(LEDGER, 0, KEY).perform(&inner, &job));
        assert_eq!(block_on(inner.list(Some(&"segments".into())).count()), 0);
    }
    let store = Distant { inner, unreadable: Some(Path::clone(&newest)), room_bytes: u64::MAX };
    let (follower, job) = (Session::new(LEDGER, 1, KEY), job(vec![first], earlier));
    assert!(matches!(finish(follower.perform(&store, &job)), Outcome::Stored(Ok(_))));
    assert!(block_on(store.inner.head(&newest)).is_ok(), "it has been deleted");
}

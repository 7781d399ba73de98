//! The log's files under a failure at every step, and decoders under arbitrary bytes.

use base::version::Version;
use futures::executor::block_on;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use proptest::prelude::{any, proptest};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shell::objects::Label;
use stream::{Class, MemberId, Timestamp};

use super::disk::FakeDisk;
use super::submission;
use crate::archive::{Job, Outcome, Pruning, Session, Task};
use crate::entry::{Base, Checkpoint, Draft, Entry, LogId, Origin, RegistryChange, Stamp};
use crate::segment::Segment;
use crate::{ConnectionId, Disk, Log, PeerMessage, Seat, Write, checked};

const SEAT: Seat = Seat { replica: 0, replica_count: 3 };

/// Six seconds apart. Every third closes a segment, and the first changes the registry.
fn entries(term: u64, indices: std::ops::RangeInclusive<u64>) -> Vec<Entry> {
    let entry = |index: u64| {
        let previous = Stamp { registry_count: u64::from(index > 1), ..Stamp::default() };
        let mut draft = Draft::new(previous, Timestamp(index * 6_000_000));
        let class = if index == 1 { Class::Registry } else { Class::NewWork };
        let origin = Origin { sender: MemberId::GOVERNANCE, outbox: 0, number: index };
        draft.push(origin, &submission(class, "text", &[2]));
        Entry { id: LogId { term, index }, data: draft.finish(index.is_multiple_of(3)).1.into() }
    };
    indices.map(entry).collect()
}

fn base(term: u64, index: u64) -> Option<Box<Base>> {
    let entry = entries(term, index..=index).remove(0);
    let checkpoint = Checkpoint { id: entry.id, stamp: entry.stamp().unwrap() };
    Some(Box::new(Base { checkpoint, ..Base::default() }))
}

/// Each write, with the term of every entry up to the end of the log that it leaves.
fn script() -> Vec<(Write, Vec<u64>)> {
    let append = |term, indices| Write {
        term: Some(term),
        entries: entries(term, indices),
        ..Write::default()
    };
    let terms = |runs: &[(u64, usize)]| runs.iter().flat_map(|run| vec![run.0; run.1]).collect();
    vec![
        (append(1, 1..=10), terms(&[(1, 10)])),
        (Write { discard: base(1, 3), ..append(1, 11..=16) }, terms(&[(1, 16)])),
        (append(2, 11..=13), terms(&[(1, 10), (2, 3)])),
        (Write { discard: base(1, 6), ..append(2, 14..=19) }, terms(&[(1, 10), (2, 9)])),
        (Write { snapshot: base(3, 15), ..append(3, 16..=17) }, terms(&[(1, 10), (3, 7)])),
    ]
}

/// The term on disk, and the base followed by each entry.
fn recover(disk: &FakeDisk) -> (u64, Vec<LogId>) {
    let (_, recovered) = Log::open(disk.clone(), SEAT).unwrap();
    let ids = recovered.entries.iter().map(|entry| entry.id);
    (recovered.term, [recovered.base.checkpoint.id].into_iter().chain(ids).collect())
}

fn lies_on(ids: &[LogId], terms: &[u64]) -> bool {
    ids.iter().all(|id| id.index == 0 || terms.get(id.index as usize - 1) == Some(&id.term))
}

/// Calls `check` with a log whose write failed after each possible number of steps.
fn after_every_failure(mut check: impl FnMut(Log<FakeDisk>, &Write, &[u64], &[u64])) {
    let script = script();
    for (done, (write, after)) in script.iter().enumerate() {
        for steps in 0.. {
            let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
            let intact_through = Some((0, Default::default()));
            log.write(&Write { term: Some(1), intact_through, ..Write::default() }).unwrap();
            script[..done].iter().for_each(|(write, _)| log.write(write).unwrap());
            log.disk().0.borrow_mut().fails_after = Some(steps);
            if log.write(write).is_ok() {
                break;
            }
            log.disk().0.borrow_mut().fails_after = None;
            check(log, write, script[..done].last().map_or(&[], |(_, terms)| terms), after);
        }
    }
}

#[test]
fn a_loss_of_power_at_any_step_keeps_all_that_was_reported_and_mixes_nothing() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    after_every_failure(|mut log, _, before, after| {
        for _ in 0..10 {
            let disk = log.disk().copy();
            disk.lose_power(&mut rng);
            assert!(Log::open(disk.copy(), SEAT).unwrap().1.is_intact);
            let (term, ids) = recover(&disk);
            let agreed = before.iter().zip(after).take_while(|(old, new)| old == new).count();
            assert!(lies_on(&ids, before) || lies_on(&ids, after), "{ids:?}");
            assert!(ids.last().unwrap().index >= agreed as u64, "{ids:?}");
            assert!(term >= before.last().copied().unwrap_or(0));
            assert_eq!(asides(&disk), [""; 0], "a loss of power is no damage");
        }
    });
}

#[test]
fn a_write_that_failed_at_any_step_can_be_made_again() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    after_every_failure(|mut log, write, _, after| {
        log.write(write).unwrap();
        log.disk().lose_power(&mut rng);
        let (_, ids) = recover(log.disk());
        assert!(lies_on(&ids, after) && ids.last().unwrap().index == after.len() as u64, "{ids:?}");
    });
}

#[test]
fn a_flipped_bit_anywhere_leaves_a_shorter_log_and_never_another() {
    let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
    script()[..4].iter().for_each(|(write, _)| log.write(write).unwrap());
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let whole = [entries(1, 1..=10), entries(2, 11..=19)].concat();
    for _ in 0..2000 {
        let disk = log.disk().copy();
        disk.flip_a_bit(&mut rng);
        let (_, recovered) = Log::open(disk, SEAT).unwrap();
        let start = recovered.base.checkpoint.id.index as usize;
        assert!(whole[start..].starts_with(&recovered.entries));
    }
}

#[test]
fn a_file_that_cannot_be_read_counts_as_damage_and_the_whole_log_can_be_put_back() {
    let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
    script()[..4].iter().for_each(|(write, _)| log.write(write).unwrap());
    log.write(&Write { intact_through: Some((16, Default::default())), ..Write::default() })
        .unwrap();
    let whole = recover(&log.disk().copy());
    for name in log.disk().list().unwrap() {
        let mut disk = log.disk().copy();
        disk.set_unreadable(&name, true);
        let (_, recovered) = Log::open(disk.clone(), SEAT).unwrap();
        let last = recovered.entries.last().map(|entry| entry.id);
        assert!(last.as_ref() == whole.1.last() || !recovered.is_intact, "{name}");

        for aside in disk.list().unwrap() {
            let Some(name) = aside.strip_suffix(".aside-1") else { continue };
            disk.rename(&aside, name).unwrap();
            disk.set_unreadable(name, false);
        }
        assert_eq!(recover(&disk), whole, "{name}");
        assert!(Log::open(disk, SEAT).unwrap().1.is_intact, "{name}");
    }
}

/// Its first segment is about to be discarded, in favour of a base with four megabytes of registry.
fn log_and_large_discard() -> (Log<FakeDisk>, Write) {
    let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
    log.write(&script()[0].0).unwrap();
    let submission = submission(Class::Registry, vec![7; 1 << 20], &[]);
    let registry = vec![RegistryChange { position: Default::default(), submission }; 4];
    let base = Base { registry, ..*base(1, 3).unwrap() };
    (log, Write { discard: Some(base.into()), ..Write::default() })
}

#[test]
fn no_write_waits_for_a_large_base_and_a_loss_of_power_leaves_the_old_one_or_the_new() {
    let (mut rng, (mut log, mut write)) = (ChaCha8Rng::seed_from_u64(0), log_and_large_discard());
    for index in 11..=15 {
        let before = log.disk().all_bytes();
        log.write(&Write { entries: entries(1, index..=index), ..std::mem::take(&mut write) })
            .unwrap();
        assert!(log.disk().all_bytes() < before + (2 << 20));
        let disk = log.disk().copy();
        disk.lose_power(&mut rng);
        let (_, found) = Log::open(disk.clone(), SEAT).unwrap();
        assert!(
            [(0, 0), (3, 4)].contains(&(found.base.checkpoint.id.index, found.base.registry.len()))
        );
        assert_eq!((found.entries.last().unwrap().id.index, asides(&disk).len()), (index, 0));
    }
    assert!(!log.disk().list().unwrap().contains(&segment_file(0)));
}

#[test]
fn a_discard_that_is_under_way_ends_at_once_if_any_step_fails() {
    for steps in 0..5 {
        let (mut log, write) = log_and_large_discard();
        log.write(&write).unwrap();
        let write = Write { entries: entries(1, 11..=11), ..Write::default() };
        log.disk().0.borrow_mut().fails_after = Some(steps);
        assert!(log.write(&write).is_err());
        log.disk().0.borrow_mut().fails_after = None;
        log.write(&write).unwrap();
        let names = log.disk().list().unwrap();
        assert!(!names.contains(&segment_file(0)) && !names.contains(&"next-base".into()));
        assert_eq!(Log::open(log.into_disk(), SEAT).unwrap().1.base.registry.len(), 4);
    }
}

fn asides(disk: &FakeDisk) -> Vec<String> {
    disk.clone().list().unwrap().into_iter().filter(|name| name.contains(".aside-")).collect()
}

/// Each disk has one bad byte, in a segment's header or in an entry that is marked. Each comes with the
/// contents of that segment and of all the later ones.
fn damaged_disks() -> Vec<(FakeDisk, Vec<Vec<u8>>)> {
    let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
    let intact_through = Some((10, Default::default()));
    log.write(&Write { intact_through, ..script().remove(0).0 }).unwrap();
    let places = [0, 3, 6, 9].into_iter().flat_map(|index| [(index, true), (index, false)]);
    let damage = |(index, is_header)| {
        let (mut disk, name) = (log.disk().copy(), segment_file(index));
        let bytes = disk.read(&name).unwrap();
        let at = if is_header { 30 } else { bytes.len() - 30 };
        disk.write_at(&name, at as u64, &[!bytes[at]]).unwrap();
        disk.sync(&name).unwrap();
        let cut_off = (index..10).step_by(3).map(|it| disk.read(&segment_file(it)).unwrap());
        let cut_off = cut_off.collect();
        (disk, cut_off)
    };
    places.map(damage).collect()
}

#[test]
fn a_start_destroys_nothing_of_a_damaged_log_wherever_it_is_cut_short_and_however_full_the_disk() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for (damaged, cut_off) in damaged_disks() {
        let sound = recover(&damaged.copy());
        for (steps, is_full) in (0..30).flat_map(|steps| [(steps, false), (steps, true)]) {
            let mut disk = damaged.copy();
            disk.0.borrow_mut().room_bytes = is_full.then(|| damaged.all_bytes());
            disk.0.borrow_mut().fails_after = Some(steps);
            if Log::open(disk.clone(), SEAT).is_ok() {
                disk.lose_power(&mut rng);
            }
            disk.0.borrow_mut().fails_after = None;
            assert!(!Log::open(disk.clone(), SEAT).unwrap().1.is_intact);
            assert!(is_full || recover(&disk) == sound);
            let kept = Vec::from_iter(asides(&disk).iter().map(|name| disk.read(name).unwrap()));
            assert!(cut_off.iter().all(|bytes| kept.contains(bytes)), "after {steps} steps");
        }
    }
}

/// Entries 10 and 11 are in the last segment, each from a write of its own, and none is known to be committed.
/// Returns where the header and the first lie in the file, and where the second does.
fn disk_with_an_uncommitted_tail() -> (FakeDisk, [std::ops::Range<usize>; 2]) {
    let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
    let (term, intact_through) = (Some(1), Some((9, Default::default())));
    log.write(&Write { term, entries: entries(1, 1..=9), intact_through, ..Write::default() })
        .unwrap();
    let end = |log: &mut Log<FakeDisk>| {
        let mut trimmed = log.disk().copy();
        recover(&trimmed);
        trimmed.read(&segment_file(9)).unwrap().len()
    };
    let places = [10, 11].map(|index| {
        let start = end(&mut log);
        log.write(&Write { entries: entries(1, index..=index), ..Write::default() }).unwrap();
        start..end(&mut log)
    });
    (log.into_disk(), [0..places[0].end, places[1].clone()])
}

fn is_a_bad_byte_noticed(disk: &FakeDisk, at: usize) -> bool {
    let (mut disk, name) = (disk.copy(), segment_file(9));
    let byte = disk.read(&name).unwrap()[at];
    disk.write_at(&name, at as u64, &[!byte]).unwrap();
    !Log::open(disk.clone(), SEAT).unwrap().1.is_intact
        && asides(&disk).contains(&format!("{name}.aside-1"))
}

#[test]
fn after_a_crash_no_damage_to_a_reported_write_passes_for_a_torn_one() {
    let (disk, places) = disk_with_an_uncommitted_tail();
    for at in places.into_iter().flatten() {
        assert!(is_a_bad_byte_noticed(&disk, at), "byte {at}");
        let mut cut = disk.copy();
        cut.truncate(&segment_file(9), at as u64).unwrap();
        assert!(!Log::open(cut, SEAT).unwrap().1.is_intact, "cut at {at}");
    }
}

fn is_damage_noticed_after_a_loss_of_power(write: usize) -> bool {
    let (mut rng, (disk, places)) = (ChaCha8Rng::seed_from_u64(0), disk_with_an_uncommitted_tail());
    places[write].clone().all(|at| {
        let disk = disk.copy();
        disk.lose_power(&mut rng);
        is_a_bad_byte_noticed(&disk, at)
    })
}

#[test]
fn after_a_loss_of_power_a_later_write_shows_that_a_bad_record_was_not_torn() {
    assert!(is_damage_noticed_after_a_loss_of_power(0));
}

#[test]
fn after_a_loss_of_power_damage_to_the_very_last_write_is_noticed() {
    assert!(is_damage_noticed_after_a_loss_of_power(1));
}

#[test]
fn a_full_disk_keeps_what_a_snapshot_overwrites_wherever_the_write_is_cut_short() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for (snapshot_index, steps) in [9, 15].into_iter().flat_map(|it| (0..80).map(move |n| (it, n)))
    {
        let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
        log.write(&script()[0].0).unwrap();
        // This fills the reserve.
        log.write(&Write::default()).unwrap();
        let (mut disk, overwritten) = (log.disk().clone(), entries(1, 9..=10));
        let room_bytes = disk.all_bytes();
        disk.0.borrow_mut().room_bytes = Some(room_bytes);
        disk.0.borrow_mut().fails_after = Some(steps);
        let write = Write { snapshot: base(3, snapshot_index), overwritten, ..Write::default() };
        let is_done = log.write(&write).is_ok();
        assert!(is_done || steps < 79);
        disk.lose_power(&mut rng);
        recover(&disk);
        assert!(!is_done || asides(&disk).is_empty());
        let files = Vec::from_iter(disk.list().unwrap().iter().map(|it| disk.read(it).unwrap()));
        for Entry { data, .. } in &write.overwritten {
            let is_kept = files.iter().any(|file| file.windows(data.len()).any(|it| it == data));
            assert!(is_kept, "after {steps} steps");
        }
    }
}

fn segment_file(after_index: u64) -> String {
    format!("{after_index:020}.log")
}

/// Its last segment begins after entry 12, and has one entry, in the file of the first segment.
fn log_in_a_recycled_file() -> Log<FakeDisk> {
    let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
    log.write(&script()[0].0).unwrap();
    let first = log.disk().read(&segment_file(0)).unwrap();
    log.write(&Write { discard: base(1, 3), entries: entries(1, 11..=13), ..Write::default() })
        .unwrap();
    let last = log.disk().read(&segment_file(12)).unwrap();
    assert!(last.len() == first.len() && last.ends_with(&first[first.len() - 100..]));
    log
}

#[test]
fn nothing_that_a_recycled_file_held_passes_for_its_next_entry() {
    let disk = log_in_a_recycled_file().into_disk();
    let (_, ids) = recover(&disk.copy());
    assert_eq!(ids.last(), Some(&LogId { term: 1, index: 13 }));

    // A member's envelope in the old segment has the form of a record, just where the log now ends.
    let mut trimmed = disk.copy();
    recover(&trimmed);
    let end = trimmed.read(&segment_file(12)).unwrap().len() as u64;
    let (mut forged, next) = (Vec::new(), entries(1, 14..=14).remove(0));
    checked::put(&mut forged, &[&1u64.to_le_bytes(), &14u64.to_le_bytes(), &next.data]);
    disk.clone().write_at(&segment_file(12), end, &forged).unwrap();
    assert_eq!(recover(&disk).1, ids);
}

#[test]
fn in_a_recycled_file_a_torn_tail_is_told_from_a_write_that_the_disk_has_lost() {
    for is_marked in [false, true] {
        let mut log = log_in_a_recycled_file();
        let before = log.disk().read(&segment_file(12)).unwrap();
        log.write(&Write { intact_through: Some((13, Default::default())), ..Write::default() })
            .unwrap();
        let marks = log.disk().read("intact").unwrap();
        log.write(&Write { entries: entries(1, 14..=14), ..Write::default() }).unwrap();
        if !is_marked {
            log.disk().truncate("intact", marks.len() as u64).unwrap();
        }
        log.disk().write_at(&segment_file(12), 0, &before).unwrap();
        let (_, recovered) = Log::open(log.into_disk(), SEAT).unwrap();
        assert_eq!(recovered.entries.last().unwrap().id.index, 13);
        assert_eq!(recovered.is_intact, !is_marked);
    }
}

#[test]
fn a_write_that_fails_gives_back_the_room_of_the_files_that_wait_to_be_recycled() {
    let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
    log.write(&script()[0].0).unwrap();
    log.write(&Write { discard: base(1, 3), ..Write::default() }).unwrap();
    let has_free = |disk: &mut FakeDisk| disk.list().unwrap().iter().any(|it| it.ends_with("free"));
    assert!(has_free(log.disk()));
    log.disk().0.borrow_mut().is_full = true;
    assert!(log.write(&Write { term: Some(2), ..Write::default() }).is_err());
    assert!(!has_free(log.disk()));
}

#[test]
fn a_directory_is_founded_once_and_serves_only_its_own_replica() {
    let disk = FakeDisk::default();
    let of_five = Seat { replica_count: 5, ..SEAT };
    Log::found(disk.clone(), of_five, &[], Timestamp(1)).unwrap();
    let again = Log::found(disk.clone(), SEAT, &[], Timestamp(1));
    assert_eq!(again.err().unwrap().code, "ALREADY_FOUNDED");
    for seat in [Seat { replica: 1, ..of_five }, SEAT] {
        assert_eq!(Log::open(disk.clone(), seat).err().unwrap().code, "DATA_DIR_MISMATCH");
    }
}

/// As `version` would have written it, under a good checksum.
fn record_of(version: Version, value: &[u8]) -> Vec<u8> {
    let (mut record, mark) = (Vec::new(), version.mark());
    checked::put(&mut record, &[&mark, value]);
    record
}

const OTHER_VERSIONS: [Version; 2] = [Version(3), Version(Version::CURRENT.0 + 1)];

#[test]
fn one_file_of_another_version_is_refused_by_name_and_no_file_is_changed() {
    let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
    script()[..4].iter().for_each(|(write, _)| log.write(write).unwrap());
    // The last is older than the base, and would be removed if it were this build's.
    let mut names = [log.disk().list().unwrap(), vec![format!("{:020}.log", 0)]].concat();
    // It holds no record, and is never read.
    names.retain(|name| name != "reserve");
    for (name, version) in names.iter().flat_map(|name| OTHER_VERSIONS.map(|it| (name, it))) {
        let mut disk = log.disk().copy();
        disk.remove(name).unwrap();
        disk.append(name, &record_of(version, &[1])).unwrap();
        // Any attempt at a change would fail with another code.
        disk.0.borrow_mut().fails_after = Some(0);
        let wanted = version.check("the sequencer's data directory").unwrap_err();
        assert_eq!(Log::open(disk, SEAT).err(), Some(wanted.into()), "{name}");
    }
}

/// Such a build deletes a segment whose header it cannot read, or whose index differs from its name.
#[test]
fn a_build_from_before_versions_reads_a_header_as_one_of_another_format() {
    type OldCheckpoint = ((u64, u64), (u64, [u8; 16]), u64, u64, bool);
    let (mut log, _) = Log::open(FakeDisk::default(), SEAT).unwrap();
    log.write(&script()[0].0).unwrap();
    let mut file = log.disk().read(&format!("{:020}.log", 9)).unwrap().into();
    let (format, _seat, ((_, index), ..)): (u32, (u8, u8), OldCheckpoint) =
        postcard::from_bytes(&checked::take(&mut file).unwrap()).unwrap();
    assert_eq!((format, index), (65535, 9));
}

#[test]
fn an_archive_of_another_version_is_named_and_neither_replaced_nor_pruned() {
    let segment = Segment::new(Checkpoint::default(), Default::default());
    let pruning =
        Pruning { backups: Default::default(), older_than: Timestamp::MAX, ..Pruning::default() };
    let tasks = [
        Task::Store {
            serial: 0,
            segments: vec![segment.into()],
            end: Box::default(),
            may_upload: true,
        },
        Task::Read { connection: ConnectionId(0), member: MemberId(2), from: Timestamp::ZERO },
        Task::Review { serial: Some(0), pruning: Some(pruning) },
    ];
    let jobs = tasks.map(|task| Job { local: Default::default(), task });
    for (folder, version) in ["segments", "pruned"].into_iter().zip(OTHER_VERSIONS) {
        let (store, record) = (InMemory::new(), record_of(version, &[1]));
        let path = format!("{folder}/{:020}", 0).into();
        block_on(store.put(&path, record.clone().into())).unwrap();
        block_on(Label::first("test").write(&store, "")).unwrap();
        let wanted = version.check("the archive").unwrap_err().to_string();
        for job in &jobs {
            match block_on(Session::new("test", 0, super::world::KEY).perform(&store, job)) {
                Outcome::Stored(result) => assert_eq!(result.err().unwrap(), wanted),
                Outcome::Read(_, result) => assert_eq!(result.err().unwrap(), wanted),
                Outcome::Reviewed(result) => {
                    assert_eq!(result.unwrap().findings.err(), Some(wanted.clone()))
                }
                Outcome::End(_)
                | Outcome::PartialEnd { .. }
                | Outcome::HeadNoted(..)
                | Outcome::NotesTended(_)
                | Outcome::Measured(_)
                | Outcome::Refilled(_) => {
                    unreachable!("it was not asked for")
                }
            }
        }
        assert_eq!(block_on(block_on(store.get(&path)).unwrap().bytes()).unwrap(), record);
    }
}

#[test]
fn each_record_reads_back_with_its_own_time_and_expiry() {
    let (mut draft, mut pushed) = (Draft::new(Stamp::default(), Timestamp(1_000)), Vec::new());
    for expires_at in [Timestamp::ZERO, Timestamp(1_001), Timestamp(9_000), Timestamp::MAX] {
        let sent = stream::Submission { expires_at, ..submission(Class::NewWork, "text", &[2, 3]) };
        pushed.push((draft.next_timestamp(), sent.clone()));
        draft.push(Origin { sender: MemberId(2), outbox: 0, number: 0 }, &sent);
    }
    let entry = Entry { id: LogId::default(), data: draft.finish(false).1.into() };
    let records = entry.records().unwrap();
    assert_eq!(Vec::from_iter(records.iter().map(|it| (it.timestamp, it.submission()))), pushed);
}

#[test]
fn too_many_recipients_do_not_even_decode() {
    for (count, decodes) in [(stream::MAX_RECIPIENTS, true), (stream::MAX_RECIPIENTS + 1, false)] {
        let bytes = postcard::to_stdvec(&submission(Class::NewWork, "", &vec![2; count])).unwrap();
        assert_eq!(postcard::from_bytes::<stream::Submission>(&bytes).is_ok(), decodes);
    }
}

proptest! {
    #[test]
    fn no_bytes_crash_a_decoder_even_under_a_good_checksum(bytes in any::<Vec<u8>>()) {
        let _ = postcard::from_bytes::<PeerMessage>(&bytes);
        let _ = postcard::from_bytes::<stream::wire::Request>(&bytes);
        let _ = postcard::from_bytes::<stream::wire::Reply>(&bytes);
        let _ = Entry { id: LogId::default(), data: bytes.clone().into() }.records();
        let mut record = Vec::new();
        checked::put(&mut record, &[&Version::CURRENT.mark(), &bytes]);
        for name in ["term", "base", "00000000000000000000.log"] {
            let mut disk = FakeDisk::default();
            disk.append(name, &record).unwrap();
            let _ = Log::open(disk, SEAT);
        }
    }
}

#[test]
fn an_entry_does_not_follow_another_leaders_entry_of_the_same_time_and_contents() {
    let next = |previous| Draft::new(previous, Timestamp::ZERO).finish(false);
    let [own, other] = [1, 2].map(|epoch| next(Stamp::default().in_new_epoch(epoch)).0);
    let entry = Entry { id: LogId::default(), data: next(own).1.into() };
    assert!(entry.follows(&own) && !entry.follows(&other));
}

//! What the sequencer is promised, while a twin is behind or the object store is the wrong one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use base::version::Protocol;
use futures::executor::block_on;
use harbourline_backup::{
    BackupError, Damage, HOLD_LAPSES_AFTER, Holder, Keeper, Need, Periods, Turn,
};
use object_store::path::Path;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shell::objects::Label;
use store::{LsmStore, Read, StoreError};
use stream::{Abandoned, Timestamp};

use crate::node::{LIMITS, Node, keys, position};
use crate::objects::Objects;
use crate::stored_bytes;

struct Replica {
    node: Node,
    keeper: Keeper,
    now: Duration,
    archived_through: Timestamp,
    /// The sequencer prunes the log as far as any anchor that it has been promised.
    pruned_through: Timestamp,
    log_time: Timestamp,
    hears_a_leader: bool,
    /// As it was last promised.
    anchor: u64,
    /// What the sequencer was last told.
    told: u64,
    ceiling: Timestamp,
}

impl Replica {
    fn new(objects: &Arc<Objects>, replica: u8) -> Self {
        let mut node = Node::new(objects, replica);
        node.backup_store = node.backup_store.guarded("ours");
        Self {
            node,
            keeper: Keeper::new(LIMITS, HOLD_LAPSES_AFTER),
            now: Duration::ZERO,
            archived_through: Timestamp::MAX,
            pruned_through: Timestamp::ZERO,
            log_time: Timestamp::ZERO,
            hears_a_leader: true,
            anchor: 0,
            told: 0,
            ceiling: Timestamp::MAX,
        }
    }

    fn restart(&mut self) {
        self.node.backup_store = self.node.backup_store.clone().guarded("ours");
        self.keeper = Keeper::new(LIMITS, HOLD_LAPSES_AFTER);
    }

    /// Reads that many entries, and a second later returns its promise, or why it has none.
    fn work(&mut self, entries: u64) -> Result<u64, String> {
        if entries > 0 {
            self.node.read(entries);
        }
        self.now += Duration::from_secs(1);
        self.log_time.0 += u64::from(self.hears_a_leader);
        loop {
            self.keeper.follow_log(self.archived_through, self.pruned_through, self.log_time);
            let turn = self.keeper.take_turn(
                self.now,
                Ok(&self.node.backup_store),
                &self.node.store,
                self.ceiling,
            );
            let (told, outcome) = match block_on(turn).unwrap() {
                Turn::Again => continue,
                Turn::BackedUp { promise, .. } => {
                    self.anchor = promise.anchor.0;
                    self.pruned_through = promise.anchor.max(self.pruned_through);
                    (promise.through.0, Ok(promise.through.0))
                }
                Turn::Refused { promise, why, .. } => (promise.through.0, Err(why)),
                Turn::Failed(why) => (0, Err(why)),
            };
            self.told = told;
            return outcome;
        }
    }

    fn hold(&self, need: Need) {
        block_on(Holder::default().renew(&self.node.backup_store, need)).unwrap();
    }
}

fn label(objects: &Objects, ledger: &str, serial: u64) {
    block_on(Label { ledger: ledger.to_owned(), serial }.write(objects, "")).unwrap();
}

fn twins() -> (Arc<Objects>, Replica, Replica) {
    let objects = Objects::new();
    label(&objects, "ours", 0);
    (objects.clone(), Replica::new(&objects, 0), Replica::new(&objects, 1))
}

#[test]
fn a_twin_keeps_its_backups_and_the_log_for_as_long_as_a_replica_restores_or_replays() {
    let (objects, mut ahead, behind) = twins();
    assert_eq!(ahead.work(3), Ok(3));
    let first = objects.all().into_iter().find(|it| it.location.extension() == Some("backup"));
    let is_first_kept = || objects.all().contains(first.as_ref().unwrap());
    for round in 0..600 {
        behind.hold(Need::Backups);
        assert_eq!(ahead.work(3), Ok(0));
        if round % 100 == 0 {
            ahead.restart();
        }
    }
    assert!(is_first_kept());
    for position in 3..300 {
        behind.hold(Need::LogAfter(Timestamp(position)));
        assert_eq!(ahead.work(3), Ok(position));
    }
    assert!(!is_first_kept());
    behind.hold(Need::Nothing);
    assert_eq!(ahead.work(0), Ok(3 * 898));
}

#[test]
fn a_replica_whose_folder_is_full_deletes_its_old_backups_unless_a_twin_is_restoring() {
    for restarts in [false, true] {
        let (objects, mut ahead, behind) = twins();
        behind.hold(Need::Backups);
        for _ in 0..200 {
            ahead.now = Duration::ZERO;
            ahead.work(3).unwrap();
        }
        let full = stored_bytes(&objects);
        objects.quota_bytes.store(full, Relaxed);
        if restarts {
            ahead.restart();
        }
        (0..3).for_each(|_| assert!(ahead.work(3).unwrap_err().contains("full")));
        assert_eq!(stored_bytes(&objects), full);

        behind.hold(Need::Nothing);
        assert_eq!(ahead.work(0), Ok(3 * 203));
        assert_eq!(ahead.node.restorable(), Some(3 * 203));
    }
}

#[test]
fn a_quota_that_is_met_between_two_tidyings_stops_backups_for_one_turn_only() {
    let (objects, mut replica, _) = twins();
    let sizes = (0..300).map(|_| replica.work(3).map(|_| stored_bytes(&objects)).unwrap());
    let most = sizes.max().unwrap();
    objects.quota_bytes.store(most - most / 20, Relaxed);
    let turns = Vec::from_iter((0..300).map(|_| replica.work(3).is_ok()));
    assert!(turns.contains(&false), "the quota was never met");
    assert!(turns.windows(2).all(|pair| pair.contains(&true)), "{turns:?}");
}

#[test]
fn a_replica_that_has_restarted_keeps_its_hold_until_it_knows_what_it_needs() {
    let (_, mut ahead, behind) = twins();
    behind.hold(Need::Backups);
    behind.hold(Need::default());
    assert_eq!(ahead.work(3), Ok(0));
}

#[test]
fn the_hold_of_a_replica_that_has_died_lapses() {
    let (_, mut ahead, dead) = twins();
    dead.hold(Need::Backups);
    (0..HOLD_LAPSES_AFTER.as_secs()).for_each(|_| assert_eq!(ahead.work(1), Ok(0)));
    assert_eq!(ahead.work(1), Ok(HOLD_LAPSES_AFTER.as_secs() + 1));
}

#[test]
fn no_backup_is_promised_from_the_wrong_store_and_an_idle_node_refills_its_replacement() {
    for why in ["no label", "another ledger", "older copy"] {
        let (objects, mut replica, _) = twins();
        replica.work(3).unwrap();
        let copy = objects.all().into_iter().map(|it| (objects.read(&it.location), it.location));
        let copy: Vec<_> = copy.collect();
        replica.work(3).unwrap();
        objects.all().iter().for_each(|object| objects.remove(&object.location));
        match why {
            "no label" => {}
            "another ledger" => label(&objects, "theirs", 0),
            _ => copy.into_iter().for_each(|(bytes, path)| objects.write(&path, bytes)),
        }
        for _ in 0..2 {
            assert!(replica.work(0).unwrap_err().contains(why));
            replica.restart();
        }

        label(&objects, "ours", 1);
        // A restore that is tried first must not make the new store look like an older copy.
        replica.node.restore(6).unwrap();
        assert!(replica.work(0).unwrap_err().contains("it is being replaced"));
        assert_eq!(replica.work(0), Ok(6));
        assert_eq!(replica.node.restorable(), Some(6));
    }
}

fn give_bad_sector(objects: &Objects, path: &Path) {
    objects.bad_sectors.lock().unwrap().insert(path.clone());
}

#[test]
fn an_object_that_cannot_be_read_is_replaced_before_anything_more_is_promised() {
    for victim in 0..7 {
        let (objects, mut replica, _) = twins();
        (0..6).for_each(|_| _ = replica.work(3).unwrap());
        // The six parts, and the catalog that names them all.
        let newest = objects.ending_in("backup").pop();
        give_bad_sector(
            &objects,
            &objects.ending_in("part").get(victim).cloned().or(newest).unwrap(),
        );
        assert!((0..6).any(|_| replica.work(0).is_err()));
        // A failure in between must not make it forget what it has found.
        objects.go_away_after(0);
        replica.work(0).unwrap_err();
        objects.come_back();
        assert_eq!((0..3).find_map(|_| replica.work(0).ok()), Some(18));
        assert_eq!(replica.node.restorable(), Some(18));
    }
}

#[test]
fn a_read_that_fails_for_a_while_costs_no_object() {
    let (objects, mut replica, _) = twins();
    replica.work(3).unwrap();
    let part = objects.ending_in("part").remove(0);
    give_bad_sector(&objects, &part);
    replica.work(0).unwrap_err();
    objects.bad_sectors.lock().unwrap().clear();
    assert_eq!(replica.node.restorable(), Some(3));
}

#[test]
fn an_old_catalog_that_cannot_be_read_stops_no_backup_and_goes_only_with_age() {
    let [readable, unreadable] = [false, true].map(|is_unreadable| {
        let (objects, mut replica, _) = twins();
        replica.work(3).unwrap();
        let oldest = ["backup", "part"].map(|kind| objects.ending_in(kind).remove(0));
        (0..2).for_each(|_| _ = replica.work(3).unwrap());
        if is_unreadable {
            give_bad_sector(&objects, &oldest[0]);
        }
        let has_lost_any = |_| {
            replica.work(3).unwrap();
            oldest.iter().any(|path| objects.all().iter().all(|it| it.location != *path))
        };
        (0..600).position(has_lost_any).expect("it goes in the end")
    });
    assert!(unreadable >= readable, "it went after {unreadable} backups, and not {readable}");
}

#[test]
fn a_restore_waits_for_a_backup_that_cannot_be_read_until_that_passes_or_it_is_removed() {
    for (kind, passes) in [("part", true), ("backup", true), ("part", false), ("backup", false)] {
        let (objects, mut replica, mut twin) = twins();
        twin.work(3).unwrap();
        replica.work(6).unwrap();
        let victim = objects.ending_in(kind).remove(0);
        give_bad_sector(&objects, &victim);
        let failure = replica.node.restore(0).err();
        assert!(matches!(failure, Some(BackupError::Unreadable(it)) if it.path == victim));
        match passes {
            true => objects.bad_sectors.lock().unwrap().clear(),
            false => objects.remove(&victim),
        }
        assert_eq!(replica.node.restorable(), Some(if passes { 6 } else { 3 }));
    }
}

#[test]
fn a_part_that_cannot_be_read_does_not_condemn_a_store_that_is_being_restored() {
    let (objects, mut replica, _) = twins();
    replica.work(6).unwrap();
    let node = &mut replica.node;
    node.restore_lazily();
    give_bad_sector(&objects, &objects.ending_in("part")[0]);
    let failure = node.store.synced().scan(vec![]..vec![u8::MAX]).find_map(Result::err);
    assert!(matches!(failure, Some(StoreError::NotRestored(_))), "{failure:?}");
    assert!(matches!(node.advance(), Err(BackupError::Unreadable(_))));
    objects.bad_sectors.lock().unwrap().clear();
    assert_eq!(replica.work(0), Ok(6));
}

#[test]
fn a_backup_that_cannot_be_read_as_the_archive_reaches_it_becomes_the_anchor_once_it_can() {
    for victim in 0..2 {
        let (objects, mut replica, needed) = with_a_candidate_that_the_newest_backup_has_left();
        give_bad_sector(&objects, &needed[victim]);
        replica.archived_through = Timestamp(7);
        (0..20).for_each(|_| _ = replica.work(3).unwrap());
        assert_eq!((replica.anchor, replica.keeper.take_older_damage()), (3, None));
        assert_eq!(replica.keeper.take_older_unreadable().unwrap().path, needed[victim]);
        objects.bad_sectors.lock().unwrap().clear();
        replica.work(3).unwrap();
        assert_eq!((replica.anchor, restorable_after_a_loss(&mut replica)), (6, Some(6)));
    }
}

/// If the sequencers lose their disks, every later backup is given up.
#[test]
fn a_backup_within_the_archive_stays_however_many_follow_it_and_no_later_one_is_the_anchor() {
    let (objects, mut replica, _) = twins();
    let catalogs = || {
        let all = objects.all().into_iter().map(|it| it.location);
        let catalogs = all.filter(|it| it.extension() == Some("backup"));
        Vec::from_iter(catalogs.map(|it| it.filename().unwrap()[..20].parse::<u64>().unwrap()))
    };
    replica.archived_through = Timestamp(7);
    for round in 1..=600 {
        assert_eq!(replica.work(3), Ok(3 * round));
        assert_eq!(replica.anchor, 6.min(3 * round));
        if round == 400 {
            replica.restart();
        }
    }
    assert!(catalogs().contains(&6));

    replica.archived_through = Timestamp(3 * 600);
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    assert!(replica.anchor > 6 && catalogs().contains(&replica.anchor));
    assert!(!catalogs().contains(&6) && catalogs().len() <= 256 + 10);
}

#[test]
fn a_replica_that_is_refused_room_promises_its_last_backup_for_as_long_as_that_is_sound() {
    for harm in ["part", "backup", "label"] {
        let (objects, mut replica, twin) = twins();
        replica.ceiling = Timestamp(5);
        assert_eq!(replica.work(6), Ok(5));
        replica.ceiling = Timestamp::MAX;
        objects.quota_bytes.store(stored_bytes(&objects), Relaxed);
        for _ in 0..3 {
            assert!(replica.work(3).unwrap_err().contains("full"));
            assert_eq!(replica.told, 5);
            replica.restart();
        }
        twin.hold(Need::LogAfter(Timestamp(2)));
        replica.work(3).unwrap_err();
        assert_eq!(replica.told, 2);

        objects.quota_bytes.store(0, Relaxed);
        objects.remove(&objects.ending_in(harm).pop().unwrap_or("label".into()));
        for _ in 0..3 {
            replica.work(3).unwrap_err();
            assert_eq!(replica.told, 0, "{harm}");
        }
    }
}

/// The first replica's folder is full of the backups that its twin's restore has held.
fn folder_filled_by_a_hold() -> (Arc<Objects>, Replica, Replica) {
    let (objects, mut ahead, behind) = twins();
    for _ in 0..200 {
        behind.hold(Need::Backups);
        ahead.work(3).unwrap();
    }
    objects.quota_bytes.store(stored_bytes(&objects), Relaxed);
    (objects, ahead, behind)
}

#[test]
fn a_dead_twins_hold_lapses_while_backups_fail_and_later_if_no_hold_could_be_renewed() {
    for (is_jammed, lapse) in [(false, 30), (true, 300)] {
        let (objects, mut ahead, _) = folder_filled_by_a_hold();
        objects.is_jammed.store(is_jammed, Relaxed);
        let waited = (0..1000).position(|turn| ahead.work(u64::from(turn == 0)).is_ok());
        assert!(waited.is_some_and(|it| it.abs_diff(lapse) < 15), "{waited:?}");
    }
}

#[test]
fn a_hold_outlasts_failing_backups_if_it_is_renewed_or_the_store_was_away() {
    let (objects, mut ahead, behind) = folder_filled_by_a_hold();
    let full = stored_bytes(&objects);
    for _ in 0..100 {
        behind.hold(Need::Backups);
        ahead.work(1).unwrap_err();
    }
    objects.go_away_after(0);
    (0..100).for_each(|_| _ = ahead.work(0).unwrap_err());
    objects.come_back();
    (0..10).for_each(|_| _ = ahead.work(0).unwrap_err());
    // A request has hung for this long, and the store is back just before the next turn.
    ahead.now += Duration::from_secs(100);
    ahead.work(0).unwrap_err();
    assert_eq!(stored_bytes(&objects), full);
}

#[test]
fn a_replica_that_has_restored_its_twins_backup_gives_up_its_earlier_ones_if_it_lacks_room() {
    let (objects, mut ahead, mut behind) = twins();
    behind.work(2000).unwrap();
    (0..400).for_each(|_| _ = ahead.work(10).unwrap());
    behind.node.restore_lazily();
    behind.restart();
    let full = stored_bytes(&objects);
    // It stores one table for each run, which together may well be larger than what it deletes.
    let room = behind.node.store.synced().runs().iter().map(|run| run.bytes()).sum::<u64>();
    objects.quota_bytes.store(full + room - 1000, Relaxed);
    assert!(behind.work(0).unwrap_err().contains("full"));
    assert_eq!(behind.work(0), Ok(4000));
    assert_eq!(behind.node.restorable(), Some(4000));
}

#[test]
fn a_replica_that_lacks_room_keeps_a_backup_that_its_twin_could_not_stand_in_for() {
    let (objects, mut ahead, mut behind) = twins();
    behind.work(6).unwrap();
    (0..3).for_each(|_| _ = ahead.work(3).unwrap());
    behind.node.restore_lazily();
    behind.restart();
    let before = objects.ending_in("backup");
    objects.quota_bytes.store(0, Relaxed);
    // Of the twin's backups, only the one of 3 would outlast the loss of the sequencers' disks.
    behind.archived_through = Timestamp(5);
    (0..3).for_each(|_| _ = behind.work(0).unwrap_err());
    assert_eq!(objects.ending_in("backup"), before);

    behind.archived_through = Timestamp(6);
    behind.work(0).unwrap_err();
    assert_eq!(objects.ending_in("backup"), before[..3]);
}

#[test]
fn an_old_disk_whose_backup_has_been_tidied_away_raises_no_alarm() {
    let (_, mut replica, _) = twins();
    replica.work(3).unwrap();
    let old_disk = replica.node.copy_of_disk();
    (0..400).for_each(|_| _ = replica.work(3).unwrap());
    replica.node.restart_on(old_disk);
    replica.restart();
    assert_eq!(replica.work(3), Ok(6));
    assert_eq!(replica.node.restorable(), Some(1203));
}

#[test]
fn an_idle_replica_deletes_the_anchor_that_a_later_one_has_replaced() {
    let (objects, mut replica, _) = twins();
    replica.archived_through = Timestamp(3);
    replica.work(3).unwrap();
    let anchor = objects.ending_in("backup").remove(0);
    (0..300).for_each(|_| _ = replica.work(3).unwrap());
    (0..3).for_each(|_| _ = replica.work(0).unwrap());
    assert!(objects.ending_in("backup").contains(&anchor));

    replica.archived_through = Timestamp::MAX;
    (0..3).for_each(|_| _ = replica.work(0).unwrap());
    assert!(!objects.ending_in("backup").contains(&anchor));
}

#[test]
fn a_replica_learns_of_a_twins_new_period_however_many_backups_it_has_taken_since_it_last_asked() {
    let (_, mut replica, twin) = twins();
    let (backup_store, mut periods) =
        (replica.node.backup_store.clone().guarded("ours"), Periods::default());
    for seconds in [40, 50, 60] {
        (0..6).for_each(|_| _ = replica.work(3).unwrap());
        block_on(twin.node.backup_store.exchange_periods(&mut Periods::default(), seconds))
            .unwrap();
        block_on(backup_store.exchange_periods(&mut periods, 12)).unwrap();
        assert_eq!(periods.longest(), Duration::from_secs(seconds.into()));
    }
}

/// Bug 681. The node lists its backups before the sequencer has told it what was given up.
#[test]
fn a_backup_of_an_abandoned_history_is_never_named_as_the_anchor() {
    for backs_up_first in [false, true] {
        let (objects, mut lost, _) = twins();
        lost.work(3).unwrap();
        let mut replica = Replica::new(&objects, 0);
        replica.archived_through = Timestamp::ZERO;
        if backs_up_first {
            replica.work(9).unwrap();
            replica.restart();
        }
        replica.work(0).unwrap();
        let range = stream::Abandoned::between(Timestamp(2), Timestamp(5));
        replica.node.backup_store = replica.node.backup_store.clone().without(&[range]);
        replica.archived_through = Timestamp(5);
        replica.work(9).unwrap();
        assert_eq!(replica.anchor, 0, "{backs_up_first}");
        replica.archived_through = Timestamp(9);
        replica.work(0).unwrap();
        assert_eq!(replica.anchor, 9, "{backs_up_first}");
    }
}

/// Bug 680. The seed is added at the last moment at which the disk names only the first backup.
#[test]
fn a_backup_that_is_under_way_as_new_keys_are_made_is_vouched_for_before_it_is_promised() {
    let (objects, mut replica, _) = twins();
    replica.work(3).unwrap();
    let (disk, before) = (replica.node.disk.clone(), replica.node.store.label());
    replica.node.backup_store = replica.node.backup_store.clone().with_next_keys(move || {
        let is_added = LsmStore::label_on(disk.clone()).unwrap() != before;
        Vec::from_iter(is_added.then(|| keys(1)))
    });
    assert_eq!(replica.work(3), Ok(6));
    let mut restored = Node::new(&objects, 0);
    restored.rotate();
    assert_eq!(restored.restorable(), Some(6));
}

/// Bug 893. The catalog takes the last of the room. The seed is added before that backup, or while it is under way.
#[test]
fn no_backup_is_promised_whose_voucher_has_been_refused() {
    for (is_added_late, promised) in [(false, 6), (true, 0)] {
        let (objects, mut replica, _) = twins();
        replica.work(3).unwrap();
        let (disk, before) = (replica.node.disk.clone(), replica.node.store.label());
        let (store, filled) = (objects.clone(), std::sync::Once::new());
        replica.node.backup_store = replica.node.backup_store.clone().with_next_keys(move || {
            let is_stored = LsmStore::label_on(disk.clone()).unwrap() != before;
            if is_stored {
                filled.call_once(|| store.quota_bytes.store(0, Relaxed));
            }
            Vec::from_iter((is_stored || !is_added_late).then(|| keys(1)))
        });
        objects.is_jammed.store(true, Relaxed);
        for entries in [3, 0] {
            assert!(replica.work(entries).unwrap_err().contains("full"));
            assert_eq!(replica.told, promised);
            replica.restart();
        }
        let mut restored = Node::new(&objects, 0);
        restored.rotate();
        assert_eq!(restored.restorable().unwrap_or(0), promised);
        objects.quota_bytes.store(u64::MAX, Relaxed);
        assert_eq!(replica.work(0), Ok(6));
    }
}

#[test]
fn a_replica_that_has_no_room_for_a_voucher_still_promises_its_last_backup() {
    let (objects, mut replica, _) = twins();
    replica.work(3).unwrap();
    objects.quota_bytes.store(stored_bytes(&objects), Relaxed);
    objects.is_jammed.store(true, Relaxed);
    replica.node.backup_store = replica.node.backup_store.clone().with_next_keys(|| vec![keys(99)]);
    for _ in 0..3 {
        assert!(replica.work(0).unwrap_err().contains("full"));
        assert_eq!(replica.told, 3);
    }
}

#[test]
fn a_replica_that_has_restored_its_own_backup_promises_that_while_it_is_refused_room() {
    let (objects, mut replica, _) = twins();
    replica.ceiling = Timestamp(4);
    replica.work(6).unwrap();
    replica.ceiling = Timestamp::MAX;
    replica.node.restore_lazily();
    replica.restart();
    objects.quota_bytes.store(stored_bytes(&objects), Relaxed);
    for _ in 0..3 {
        assert!(replica.work(3).unwrap_err().contains("full"));
        assert_eq!(replica.told, 4);
    }
}

/// Bug 361. A request keeps the timeout that it was made under, and one is still undecided at the backup.
#[test]
fn a_restored_backup_keeps_the_log_that_it_needs_after_the_decision_timeout_was_shortened() {
    let (objects, mut replica, _) = twins();
    replica.ceiling = Timestamp(2);
    assert_eq!(replica.work(6), Ok(2));
    replica.ceiling = Timestamp::MAX;
    replica.node.restore_lazily();
    replica.restart();
    objects.quota_bytes.store(stored_bytes(&objects), Relaxed);
    assert!(replica.work(3).unwrap_err().contains("full"));
    assert_eq!(replica.told, 2);
}

#[test]
fn a_replica_that_starts_keeps_the_log_that_its_anchor_needed_when_it_was_made() {
    let (_, mut replica, _) = twins();
    (replica.archived_through, replica.ceiling) = (Timestamp(7), Timestamp(2));
    replica.work(6).unwrap();
    replica.ceiling = Timestamp::MAX;
    replica.work(3).unwrap();
    replica.restart();
    assert_eq!((replica.work(3), replica.anchor), (Ok(12), 2));
}

/// The log has been pruned to the anchor that was given up, which is later than the twin's own.
#[test]
fn a_backup_within_the_archive_stays_once_a_twin_has_given_up_its_anchor_for_it() {
    let (objects, mut ahead, mut behind) = twins();
    (ahead.archived_through, behind.archived_through) = (Timestamp::ZERO, Timestamp(20));
    (0..10).for_each(|_| _ = ahead.work(3).unwrap());
    behind.work(15).unwrap();
    ahead.archived_through = Timestamp(20);
    ahead.work(3).unwrap();
    assert_eq!((ahead.anchor, behind.anchor), (3, 15));

    behind.node.restore_lazily();
    behind.restart();
    objects.quota_bytes.store(0, Relaxed);
    behind.work(0).unwrap_err();
    objects.quota_bytes.store(u64::MAX, Relaxed);
    (0..300).for_each(|_| _ = ahead.work(3).unwrap());
    let offset = |it: Path| it.filename().unwrap()[..20].parse::<u64>().unwrap();
    let offsets = Vec::from_iter(objects.ending_in("backup").into_iter().map(offset));
    assert!(offsets.iter().any(|it| (15..=20).contains(it)), "{offsets:?}");
}

/// Bug 428. Until the node has caught up, such a catalog may be its own, under keys that it has yet to be given.
#[test]
fn a_catalog_that_was_planted_without_the_keys_does_not_stop_the_tidying() {
    for key_epoch in ["", "-9"] {
        let (objects, mut replica, _) = twins();
        replica.work(3).unwrap();
        let first = objects.ending_in("backup").remove(0);
        let (folder, name) = first.as_ref().rsplit_once('/').unwrap();
        let name = format!("{folder}/1{}", name[1..].replacen('.', &format!("{key_epoch}."), 1));
        let planted = Path::from(name);
        objects.write(&planted, objects.read(&first));
        let mut is_kept_after_work = |is_caught_up| {
            if is_caught_up {
                replica.keeper.note_caught_up();
            }
            (0..300).for_each(|_| _ = replica.work(3).unwrap());
            [&first, &planted].map(|it| objects.ending_in("backup").contains(it))
        };
        assert_eq!(is_kept_after_work(false), [true; 2]);
        assert_eq!(is_kept_after_work(true), [false; 2]);
        assert_eq!(replica.node.restorable(), Some(1803));
    }
}

/// Bug 428.
#[test]
fn an_old_disk_that_has_caught_up_still_deletes_nothing_of_a_later_backup() {
    let (objects, mut replica, _) = twins();
    replica.work(3).unwrap();
    let old = replica.node.copy_of_disk();
    (0..20).for_each(|_| _ = replica.work(30).unwrap());
    let stored = Vec::from_iter(objects.all().into_iter().map(|it| it.location));
    replica.node.restart_on(old);
    replica.restart();
    replica.keeper.note_caught_up();
    (0..30).for_each(|_| _ = replica.work(1));
    assert!(stored.iter().all(|path| objects.all().iter().any(|it| it.location == *path)));
}

/// Its backups from 3 on are beyond the archive, and 6 is to be the next anchor. Returns the objects that only 6 needs.
fn with_a_candidate_that_the_newest_backup_has_left() -> (Arc<Objects>, Replica, [Path; 2]) {
    let (objects, mut replica, _) = twins();
    replica.archived_through = Timestamp(3);
    replica.work(3).unwrap();
    let of_the_anchor = objects.all();
    replica.work(3).unwrap();
    let mut added = objects.all().into_iter().filter(|it| !of_the_anchor.contains(it));
    let mut next = |kind| added.find(|it| it.location.extension() == Some(kind)).unwrap().location;
    let needed = [next("backup"), next("part")];
    (0..300).for_each(|_| _ = replica.work(3).unwrap());
    (objects, replica, needed)
}

/// What a node would restore if the log went on from the archive's end.
fn restorable_after_a_loss(replica: &mut Replica) -> Option<u64> {
    let lost = Abandoned::between(replica.archived_through, Timestamp::MAX);
    let backup_store = replica.node.backup_store.clone();
    replica.node.backup_store = backup_store.clone().without(&[lost]);
    let restorable = replica.node.restorable();
    replica.node.backup_store = backup_store;
    restorable
}

/// Bug 700.
#[test]
fn a_sound_anchor_is_not_given_up_for_a_damaged_one() {
    for (victim, restarts) in [(0, false), (1, false), (0, true), (1, true)] {
        let (objects, mut replica, needed) = with_a_candidate_that_the_newest_backup_has_left();
        objects.write(&needed[victim], vec![0; objects.read(&needed[victim]).len()]);
        replica.archived_through = Timestamp(7);
        if restarts {
            replica.restart();
        }
        (0..20).for_each(|_| _ = replica.work(3).unwrap());
        assert_eq!((replica.anchor, restorable_after_a_loss(&mut replica)), (3, Some(3)));
        assert_eq!(
            replica.keeper.take_older_damage(),
            Some(Damage::Altered(needed[victim].to_string()))
        );

        replica.archived_through = Timestamp(3 * 310);
        replica.work(3).unwrap();
        assert!(replica.anchor > 900);
    }
}

/// Bug 700.
#[test]
fn damage_to_the_anchor_is_reported_until_the_object_is_put_back() {
    let (objects, mut replica, [_, part]) = with_a_candidate_that_the_newest_backup_has_left();
    replica.archived_through = Timestamp(7);
    replica.work(3).unwrap();
    let sound = objects.read(&part);
    objects.remove(&part);
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    assert_eq!(replica.keeper.take_older_damage(), Some(Damage::Missing(part.to_string())));

    objects.write(&part, sound);
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    assert_eq!(replica.keeper.take_older_damage(), None);
    assert_eq!((replica.anchor, restorable_after_a_loss(&mut replica)), (6, Some(6)));
}

/// Bug 831. The tidying cannot tell which parts such an anchor needs.
#[test]
fn an_anchor_whose_catalog_is_damaged_is_whole_again_once_that_is_put_back() {
    for (harm, restarts) in [
        ("altered", false),
        ("altered", true),
        ("unreadable", false),
        ("unreadable", true),
        ("missing", false),
    ] {
        let (objects, mut replica, [catalog, _]) =
            with_a_candidate_that_the_newest_backup_has_left();
        replica.archived_through = Timestamp(7);
        (0..20).for_each(|_| _ = replica.work(3).unwrap());
        let sound = objects.read(&catalog);
        match harm {
            "altered" => objects.write(&catalog, vec![0; sound.len()]),
            "unreadable" => give_bad_sector(&objects, &catalog),
            _ => objects.remove(&catalog),
        }
        if restarts {
            replica.restart();
        }
        (0..40).for_each(|_| _ = replica.work(3).unwrap());
        let keeper = &mut replica.keeper;
        let found =
            [keeper.take_older_damage().is_some(), keeper.take_older_unreadable().is_some()];
        assert_eq!(found, [harm != "unreadable", harm == "unreadable"], "{harm}, {restarts}");

        objects.bad_sectors.lock().unwrap().clear();
        if harm != "unreadable" {
            objects.write(&catalog, sound);
        }
        (0..20).for_each(|_| _ = replica.work(3).unwrap());
        assert_eq!(restorable_after_a_loss(&mut replica), Some(6), "{harm}, {restarts}");
    }
}

/// Bug 831.
#[test]
fn a_damaged_anchor_keeps_no_later_part_and_goes_once_it_has_been_replaced() {
    let (objects, mut replica, needed) = with_a_candidate_that_the_newest_backup_has_left();
    replica.archived_through = Timestamp(7);
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    let usual = stored_bytes(&objects);
    objects.write(&needed[0], vec![0; 40]);
    (0..1500).for_each(|_| _ = replica.work(3).unwrap());
    assert!(stored_bytes(&objects) < 3 * usual);

    replica.archived_through = Timestamp::MAX;
    (0..3).for_each(|_| _ = replica.work(0).unwrap());
    assert!(objects.all().iter().all(|it| !needed.contains(&it.location)));
}

/// The archive reaches a backup whose deletion has timed out, and the store then carries that out.
/// Returns the anchor that was promised, and what the replica could restore after a loss.
fn after_a_late_deletion(restarts: bool) -> (u64, Option<u64>) {
    let (objects, mut replica, _) = with_a_candidate_that_the_newest_backup_has_left();
    *objects.late_deletions.lock().unwrap() = Some(Vec::new());
    assert!((0..20).any(|_| replica.work(3).is_err()));
    let late = objects.late_deletions.lock().unwrap().take().unwrap();
    replica.archived_through = Timestamp(late[0].filename().unwrap()[..20].parse().unwrap());
    if restarts {
        replica.restart();
    }
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    late.iter().for_each(|path| objects.remove(path));
    (replica.anchor, restorable_after_a_loss(&mut replica))
}

/// Bug 832.
#[test]
fn a_backup_whose_deletion_has_timed_out_is_not_named_as_the_anchor() {
    let (anchor, restorable) = after_a_late_deletion(false);
    assert!(anchor >= 6 && restorable >= Some(anchor), "{anchor}, {restorable:?}");
}

/// Bug 832.
#[test]
fn nor_is_one_whose_deletion_was_asked_for_before_a_restart() {
    let (anchor, restorable) = after_a_late_deletion(true);
    assert!(anchor >= 3 && restorable >= Some(anchor), "{anchor}, {restorable:?}");
}

/// Bug 832. The last backup that such a disk knows of may be the very one.
#[test]
fn nor_is_one_that_an_old_disk_takes_for_its_newest() {
    let (objects, mut replica, _) = with_a_candidate_that_the_newest_backup_has_left();
    let (old, its_backup) =
        (replica.node.copy_of_disk(), objects.ending_in("backup").pop().unwrap());
    replica.work(3).unwrap();
    replica.node.restart_on(old);
    replica.restart();
    replica.archived_through = Timestamp(3 * 302);
    (0..40).for_each(|_| _ = replica.work(3).unwrap());
    objects.remove(&its_backup);
    assert!(restorable_after_a_loss(&mut replica) >= Some(replica.anchor));
}

/// Bug 831.
#[test]
fn an_anchor_whose_catalog_is_missing_at_a_start_is_whole_again_once_that_is_put_back() {
    let (objects, mut replica, [catalog, _]) = with_a_candidate_that_the_newest_backup_has_left();
    replica.archived_through = Timestamp(7);
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    let sound = objects.read(&catalog);
    objects.remove(&catalog);
    replica.restart();
    (0..40).for_each(|_| _ = replica.work(3).unwrap());
    objects.write(&catalog, sound);
    (0..300).for_each(|_| _ = replica.work(3).unwrap());
    assert_eq!(restorable_after_a_loss(&mut replica), Some(6));
}

/// Bug 832. A full archive would otherwise have to keep more after a restart than before it.
#[test]
fn a_replica_that_starts_goes_back_to_no_earlier_anchor_than_its_last_backup_knew() {
    let (_, mut replica, _) = twins();
    replica.archived_through = Timestamp(13);
    (0..7).for_each(|_| _ = replica.work(3).unwrap());
    for _ in 0..3 {
        replica.restart();
        (0..40).for_each(|_| _ = replica.work(3).unwrap());
        assert_eq!((replica.anchor, restorable_after_a_loss(&mut replica)), (12, Some(12)));
    }
}

/// Bug 833. The archive may share the store, and then reaches the last backup only once there is room.
#[test]
fn a_replica_that_starts_on_a_full_store_deletes_the_backups_from_before_its_anchor() {
    for is_missing in [false, true] {
        let (objects, mut replica, twin) = twins();
        twin.hold(Need::Backups);
        for backup in 0..200 {
            (replica.now, replica.archived_through) =
                (Duration::ZERO, Timestamp(3 * backup.min(190)));
            replica.work(3).unwrap();
        }
        let anchor = objects.ending_in("backup").remove(189);
        let (sound, full) = (objects.read(&anchor), stored_bytes(&objects));
        if is_missing {
            objects.remove(&anchor);
        }
        objects.quota_bytes.store(full, Relaxed);
        replica.restart();
        twin.hold(Need::Nothing);
        (0..3).for_each(|_| _ = replica.work(3));
        assert!(stored_bytes(&objects) < full / 2);
        objects.write(&anchor, sound);
        assert_eq!(restorable_after_a_loss(&mut replica), Some(3 * 190));
    }
}

/// Bugs 831 and 832.
#[test]
fn what_a_replica_found_at_its_start_goes_once_the_archive_has_reached_its_last_backup() {
    for is_missing in [false, true] {
        let (objects, mut replica, needed) = with_a_candidate_that_the_newest_backup_has_left();
        if is_missing {
            objects.remove(&needed[0]);
        }
        let usual = stored_bytes(&objects);
        replica.restart();
        replica.archived_through = Timestamp(3 * 301);
        (0..1500).for_each(|_| _ = replica.work(3).unwrap());
        assert!(stored_bytes(&objects) < 3 * usual);

        replica.archived_through = Timestamp(3 * 302);
        (0..3).for_each(|_| _ = replica.work(0).unwrap());
        assert_eq!(
            (replica.anchor, restorable_after_a_loss(&mut replica)),
            (3 * 302, Some(3 * 302))
        );
        assert!(objects.all().iter().all(|it| !needed.contains(&it.location)));
    }
}

/// Bug 926.
#[test]
fn a_part_that_has_been_stored_again_outlasts_a_deletion_that_had_timed_out() {
    let (objects, mut replica, _) = twins();
    replica.work(3).unwrap();
    let part = objects.ending_in("part").remove(0);
    objects.write(&part, vec![0; objects.read(&part).len()]);
    objects.are_parts_late.store(true, Relaxed);
    *objects.late_deletions.lock().unwrap() = Some(Vec::new());
    assert!((0..20).any(|_| replica.work(0).is_err()));
    let late = objects.late_deletions.lock().unwrap().take().unwrap();
    assert!((0..20).any(|_| replica.work(0) == Ok(3)));
    assert_eq!(replica.node.restorable(), Some(3));
    late.iter().for_each(|path| objects.remove(path));
    assert_eq!(replica.node.restorable(), Some(3));
}

/// Lets the replica meet some damage while deletions time out. Returns those, which are yet to land.
fn find_damage_while_deletions_are_late(objects: &Objects, replica: &mut Replica) -> Vec<Path> {
    objects.are_parts_late.store(true, Relaxed);
    *objects.late_deletions.lock().unwrap() = Some(Vec::new());
    assert!((0..20).any(|_| replica.work(0).is_err()));
    objects.late_deletions.lock().unwrap().take().unwrap()
}

/// Bug 926.
#[test]
fn so_does_one_that_was_missing_or_whose_replica_restarts_on_finding_the_damage() {
    for (is_missing, restarts) in [(true, false), (true, true), (false, true)] {
        let (objects, mut replica, _) = twins();
        replica.work(3).unwrap();
        // The first tidying is over, so it is the scrub that meets the damage.
        replica.work(0).unwrap();
        let part = objects.ending_in("part").remove(0);
        match is_missing {
            true => objects.remove(&part),
            false => objects.write(&part, vec![0; objects.read(&part).len()]),
        }
        let late = find_damage_while_deletions_are_late(&objects, &mut replica);
        if restarts {
            replica.restart();
        }
        assert!((0..20).any(|_| replica.work(0) == Ok(3)));
        late.iter().for_each(|path| objects.remove(path));
        assert_eq!(replica.node.restorable(), Some(3), "{is_missing}, {restarts}");
    }
}

/// Its only part is altered, and the store has no room for a second copy.
fn with_an_altered_part_in_a_full_store() -> (Arc<Objects>, Replica) {
    let (objects, mut replica, _) = twins();
    replica.work(3).unwrap();
    let part = objects.ending_in("part").remove(0);
    objects.write(&part, vec![0; objects.read(&part).len()]);
    objects.quota_bytes.store(stored_bytes(&objects), Relaxed);
    (objects, replica)
}

/// Bug 926. Only a promise lets the log be pruned, which is what gives the store room again.
#[test]
fn an_altered_part_is_replaced_in_a_full_store_too() {
    let (_, mut replica) = with_an_altered_part_in_a_full_store();
    (0..5).for_each(|_| _ = replica.work(0));
    assert_eq!((replica.told, replica.node.restorable()), (3, Some(3)));
}

#[test]
fn a_part_that_was_deleted_to_make_room_for_its_copy_outlasts_that_deletion() {
    let (objects, mut replica) = with_an_altered_part_in_a_full_store();
    let late = find_damage_while_deletions_are_late(&objects, &mut replica);
    objects.quota_bytes.store(u64::MAX, Relaxed);
    assert!((0..20).any(|_| replica.work(0) == Ok(3)));
    late.iter().for_each(|path| objects.remove(path));
    assert_eq!(replica.node.restorable(), Some(3));
}

#[test]
fn a_part_that_an_old_disk_stores_again_outlasts_its_deletion_by_the_tidying() {
    let (objects, mut replica, _) = twins();
    replica.work(3).unwrap();
    let (old, part) = (replica.node.copy_of_disk(), objects.ending_in("part").remove(0));
    // The tidying deletes it. A request that was sent twice for that lands again below.
    assert!(
        (0..600).any(|_| replica.work(3).is_ok() && !objects.ending_in("part").contains(&part))
    );
    replica.node.restart_on(old);
    replica.restart();
    replica.node.read(3000);
    assert!((0..20).any(|_| replica.work(0) == Ok(3003)));
    assert_eq!(replica.node.restorable(), Some(3003));
    objects.remove(&part);
    assert_eq!(replica.node.restorable(), Some(3003));
}

#[test]
fn uploads_that_a_restart_has_left_without_a_catalog_give_way_in_a_full_store() {
    for has_a_backup in [false, true] {
        let (objects, mut replica, _) = twins();
        replica.archived_through = Timestamp::ZERO;
        replica.work(has_a_backup.into()).unwrap();
        let (before, reach) = (objects.ending_in("part").len(), 999 + u64::from(has_a_backup));
        replica.node.read(999);
        while objects.ending_in("part").len() == before {
            let Replica { keeper, node, .. } = &mut replica;
            block_on(keeper.take_turn(
                Duration::ZERO,
                Ok(&node.backup_store),
                &node.store,
                Timestamp::MAX,
            ))
            .unwrap();
        }
        let needed: u64 = replica.node.store.synced().runs().iter().map(|run| run.bytes()).sum();
        // This stands for all that many such attempts would have left.
        let left = objects.all().into_iter().max_by_key(|it| it.last_modified).unwrap().location;
        let (stem, ending) = left.as_ref().rsplit_once('-').unwrap();
        let again = format!("{stem}-f{}", &ending[1..]);
        objects.write(&again.into(), vec![0; needed as usize]);
        objects.quota_bytes.store(needed * 3 / 2, Relaxed);
        replica.restart();
        assert!(replica.work(0).unwrap_err().contains("full"));
        assert_eq!((replica.work(0), replica.node.restorable()), (Ok(reach), Some(reach)));
    }
}

/// Bug 925.
#[test]
fn an_anchor_whose_catalog_is_missing_at_a_start_is_reported() {
    let (objects, mut replica, [catalog, _]) = with_a_candidate_that_the_newest_backup_has_left();
    replica.archived_through = Timestamp(7);
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    assert_eq!(replica.anchor, 6);
    objects.remove(&catalog);
    replica.restart();
    (0..40).for_each(|_| _ = replica.work(3).unwrap());
    assert!(replica.keeper.take_older_damage().is_some());
}

/// Bug 925.
#[test]
fn it_is_reported_after_each_start_until_it_is_put_back_and_its_voucher_stays() {
    let (objects, mut replica, [catalog, _]) = with_a_candidate_that_the_newest_backup_has_left();
    replica.archived_through = Timestamp(7);
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    let voucher = Path::from(format!("member-7/vouchers/0-6-{}", "a".repeat(40)));
    let (sound, has_voucher) =
        (objects.read(&catalog), || objects.all().iter().any(|it| it.location == voucher));
    objects.write(&voucher, Vec::new());
    objects.remove(&catalog);
    for _ in 0..3 {
        (0..40).for_each(|_| _ = replica.work(3).unwrap());
        assert!(has_voucher());
        assert!(replica.keeper.take_older_damage().is_some());
        replica.restart();
    }
    replica.work(3).unwrap();
    assert!(replica.keeper.take_older_damage().is_some());
    objects.write(&catalog, sound);
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    assert_eq!(replica.keeper.take_older_damage(), None);

    replica.archived_through = Timestamp::MAX;
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    assert!(!has_voucher());
}

/// Bug 925. The anchor that the catalogs record may have been replaced and deleted since.
#[test]
fn no_anchor_is_reported_missing_while_nothing_but_the_replica_deletes() {
    let mut rng = ChaCha8Rng::seed_from_u64(925);
    let (_, mut replica, _) = twins();
    let (mut archived, mut old) = (0, replica.node.copy_of_disk());
    for _ in 0..3000 {
        let reach = position(&replica.node.store);
        replica.archived_through = Timestamp(archived);
        replica.ceiling = Timestamp(reach.saturating_sub(rng.random_range(0..9)));
        match rng.random_range(0..200) {
            0..6 => archived = rng.random_range(archived..=reach.max(archived)),
            6..8 => old = replica.node.copy_of_disk(),
            draw @ 8..14 => {
                if draw == 8 {
                    replica.node.restart_on(old);
                    old = replica.node.copy_of_disk();
                }
                replica.restart();
                replica.archived_through = Timestamp::ZERO;
            }
            _ => {}
        }
        _ = replica.work(rng.random_range(0..4));
        let damage = replica.keeper.take_older_damage();
        assert!(!damage.is_some_and(|it| it.to_string().contains("anchor")));
    }
}

#[test]
fn a_missing_anchor_that_is_later_than_the_catalogs_record_is_reported_after_a_start() {
    let (objects, mut replica, _) = twins();
    replica.archived_through = Timestamp(4);
    (0..4).for_each(|_| _ = replica.work(3).unwrap());
    replica.archived_through = Timestamp(7);
    replica.work(0).unwrap();
    assert_eq!(replica.anchor, 6);
    let catalog = objects.ending_in("backup").remove(1);
    let sound = objects.read(&catalog);
    objects.remove(&catalog);
    replica.restart();
    (0..40).for_each(|_| _ = replica.work(3).unwrap());
    assert!(replica.keeper.take_older_damage().is_some());
    assert_eq!(replica.keeper.exposure(), Some(Damage::AnchorMissing(Timestamp(6), Timestamp(7))));
    objects.write(&catalog, sound);
    replica.work(3).unwrap();
    assert_eq!((replica.keeper.exposure(), restorable_after_a_loss(&mut replica)), (None, Some(6)));
}

#[test]
fn a_twins_backup_covers_what_was_pruned_for_it_until_its_catalog_goes() {
    let (objects, mut replica, mut twin) = twins();
    twin.work(6).unwrap();
    let catalog = objects.ending_in("backup").remove(0);
    (replica.pruned_through, replica.archived_through) = (Timestamp(5), Timestamp(7));
    [3, 6, 3].into_iter().for_each(|entries| _ = replica.work(entries).unwrap());
    assert_eq!(replica.keeper.exposure(), None);
    objects.remove(&catalog);
    (0..2).for_each(|_| _ = replica.work(0).unwrap());
    assert!(replica.keeper.exposure().is_some());
    replica.archived_through = Timestamp(9);
    replica.work(0).unwrap();
    assert_eq!(replica.keeper.exposure(), None);
}

/// The twin has heard that the archive reaches its later backup, and deletes the earlier.
#[test]
fn a_replica_that_has_lost_its_leader_raises_no_alarm_by_the_last_end_that_it_heard_of() {
    let (objects, mut replica, mut twin) = twins();
    twin.work(6).unwrap();
    let earlier = objects.ending_in("backup").remove(0);
    (replica.pruned_through, replica.archived_through) = (Timestamp(5), Timestamp(7));
    replica.work(3).unwrap();
    replica.hears_a_leader = false;
    twin.work(3).unwrap();
    objects.remove(&earlier);
    (0..5).for_each(|_| _ = replica.work(0).unwrap());
    assert_eq!(replica.keeper.exposure(), None);
}

/// Bug 704. A node that has just started has yet to learn how far its requests are decided.
#[test]
fn a_backup_that_is_taken_at_a_start_needs_no_more_of_the_log_than_the_one_before() {
    let (objects, mut replica, _) = twins();
    replica.ceiling = Timestamp(4);
    replica.work(6).unwrap();
    replica.restart();
    replica.ceiling = Timestamp::ZERO;
    assert_eq!(replica.work(3), Ok(0));
    replica.ceiling = Timestamp::MAX;
    objects.quota_bytes.store(stored_bytes(&objects), Relaxed);
    assert!(replica.work(3).unwrap_err().contains("full"));
    assert_eq!(replica.told, 4);
}

/// Bug 762. The first backup after such a restore is due at once.
#[test]
fn nor_does_one_that_is_taken_at_a_start_from_a_twins_backup() {
    let (objects, mut twin, mut replica) = twins();
    twin.ceiling = Timestamp(4);
    twin.work(6).unwrap();
    replica.node.restore_lazily();
    replica.ceiling = Timestamp::ZERO;
    assert_eq!(replica.work(0), Ok(0));
    replica.ceiling = Timestamp::MAX;
    objects.quota_bytes.store(stored_bytes(&objects), Relaxed);
    assert!(replica.work(3).unwrap_err().contains("full"));
    assert_eq!(replica.told, 4);
}

/// Bug 700. It has passed that backup over, as it does one that nobody vouches for, and reads the whole log.
#[test]
fn a_replica_that_begins_with_nothing_names_no_earlier_backup_as_its_anchor() {
    let (objects, mut lost, _) = twins();
    lost.work(3).unwrap();
    let mut fresh = Replica::new(&objects, 0);
    fresh.archived_through = Timestamp(5);
    fresh.work(0).unwrap();
    assert_eq!((fresh.work(9), fresh.anchor), (Ok(9), 0));
}

/// Bug 924. A slow clock has had both branches use the offsets from 5 to 13, so no range has the lost backups.
#[test]
fn a_backup_that_may_be_of_a_lost_branch_does_not_move_the_anchor() {
    let (_, mut replica, _) = twins();
    replica.work(3).unwrap();
    let before_the_fork = replica.node.copy_of_disk();
    (0..3).for_each(|_| _ = replica.work(3).unwrap());

    let lost = Abandoned::between(Timestamp(4), Timestamp(5));
    let lost = Abandoned { doubted_through: Timestamp(13), ..lost };
    replica.node.backup_store = replica.node.backup_store.clone().without(&[lost]);
    replica.node.restart_on(before_the_fork);
    replica.archived_through = Timestamp(14);
    for entries in [15, 3] {
        replica.restart();
        replica.work(entries).unwrap();
        assert!(replica.anchor <= 3, "the log may be pruned through {}", replica.anchor);
    }
    (0..300).for_each(|_| _ = replica.work(3).unwrap());
    replica.archived_through = Timestamp(4);
    assert_eq!(restorable_after_a_loss(&mut replica), Some(3));

    replica.archived_through = Timestamp::MAX;
    assert_eq!(replica.work(3), Ok(replica.anchor));
}

/// Bug 924. Until it has reached a sequencer, it knows neither of the fork nor where the archive ends.
#[test]
fn nor_does_one_cost_the_anchor_before_a_replica_that_starts_has_heard_of_the_fork() {
    let (_, mut replica, _) = twins();
    replica.work(3).unwrap();
    let before_the_fork = replica.node.copy_of_disk();
    (0..3).for_each(|_| _ = replica.work(3).unwrap());

    let lost = Abandoned::between(Timestamp(4), Timestamp(5));
    let lost = Abandoned { doubted_through: Timestamp(13), ..lost };
    replica.node.restart_on(before_the_fork);
    replica.node.read(12);
    for _ in 0..2 {
        replica.restart();
        for (known, archived_through) in [(&[][..], 0), (&[lost], 14)] {
            replica.node.backup_store = replica.node.backup_store.clone().without(known);
            replica.archived_through = Timestamp(archived_through);
            (0..300).for_each(|_| _ = replica.work(3).unwrap());
            assert!(replica.anchor <= 3, "the log may be pruned through {}", replica.anchor);
        }
    }
    replica.archived_through = Timestamp(4);
    assert_eq!(restorable_after_a_loss(&mut replica), Some(3));
}

/// Bug 924. The twin's backup of 9 may be of a lost branch, and that of 12 is beyond the archive.
#[test]
fn nor_does_a_twins_stand_in_for_the_anchor_of_a_replica_that_lacks_room() {
    let (objects, mut ahead, mut behind) = twins();
    behind.work(3).unwrap();
    [9, 3].into_iter().for_each(|entries| _ = ahead.work(entries).unwrap());
    let lost = Abandoned::between(Timestamp(4), Timestamp(5));
    let lost = Abandoned { doubted_through: Timestamp(10), ..lost };
    behind.node.backup_store = behind.node.backup_store.clone().without(&[lost]);
    behind.node.restore_lazily();
    behind.restart();
    let before = objects.ending_in("backup");
    objects.quota_bytes.store(0, Relaxed);
    behind.archived_through = Timestamp(11);
    (0..3).for_each(|_| _ = behind.work(0).unwrap_err());
    assert_eq!(objects.ending_in("backup"), before);
}

/// Bug 602. The archive works off a backlog, and has to keep apart all that follows the anchor.
#[test]
fn the_anchor_follows_the_archives_end_through_a_backlog() {
    let (_, mut replica, _) = twins();
    replica.archived_through = Timestamp(3);
    // So few that none is tidied away.
    (0..8).for_each(|_| _ = replica.work(3).unwrap());
    for backup in (6..24).step_by(3) {
        replica.archived_through = Timestamp(backup + 1);
        replica.work(3).unwrap();
        assert_eq!((replica.anchor, restorable_after_a_loss(&mut replica)), (backup, Some(backup)));
    }
}

/// Bug 602.
#[test]
fn a_backup_that_was_tidied_away_before_the_archive_reached_it_is_neither_anchor_nor_damage() {
    let (_, mut replica, _) = with_a_candidate_that_the_newest_backup_has_left();
    replica.archived_through = Timestamp(10);
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    assert_eq!((replica.anchor, restorable_after_a_loss(&mut replica)), (6, Some(6)));
    assert_eq!(replica.keeper.take_older_damage(), None);
}

#[test]
fn the_anchor_follows_the_archives_end_through_a_backlog_that_outlasts_the_older_backups() {
    let (_, mut replica, _) = with_a_candidate_that_the_newest_backup_has_left();
    replica.archived_through = Timestamp(450);
    (0..20).for_each(|_| _ = replica.work(3).unwrap());
    assert!(replica.anchor > 6, "the anchor is still at {}", replica.anchor);
    assert_eq!(restorable_after_a_loss(&mut replica), Some(replica.anchor));
}

#[test]
fn an_old_or_empty_disk_keeps_the_later_anchor_until_the_archive_has_reached_a_new_one() {
    for backups_on_the_disk in [0, 1, 30] {
        let (objects, mut replica, _) = twins();
        (0..backups_on_the_disk).for_each(|_| _ = replica.work(3).unwrap());
        let old = replica.node.copy_of_disk();
        (0..20).for_each(|_| _ = replica.work(3).unwrap());
        let (anchor, catalog) = (replica.anchor, objects.ending_in("backup").pop().unwrap());
        replica.archived_through = Timestamp(anchor);
        (0..20).for_each(|_| _ = replica.work(3).unwrap());

        replica.node.restart_on(old);
        replica.restart();
        // This backup is within the archive, but the log is pruned beyond it.
        replica.work(1).unwrap();
        replica.node.read(200);
        replica.keeper.note_caught_up();
        (0..300).for_each(|_| _ = replica.work(3).unwrap());
        assert_eq!(restorable_after_a_loss(&mut replica), Some(anchor), "{backups_on_the_disk}");

        replica.archived_through = Timestamp::MAX;
        (0..20).for_each(|_| _ = replica.work(3).unwrap());
        assert!(!objects.ending_in("backup").contains(&catalog));
    }
}

/// Bug 927. The parts are stored again under the names that were deleted.
#[test]
fn a_backup_of_format_4_outlasts_the_late_deletion_of_what_an_old_disk_stores_again() {
    let (objects, mut replica, _) = twins();
    replica.node.backup_store = replica.node.backup_store.clone().under(Protocol::OLDEST);
    replica.work(3).unwrap();
    let (old, parts) = (replica.node.copy_of_disk(), objects.ending_in("part"));
    let are_gone = || objects.ending_in("part").iter().all(|it| !parts.contains(it));
    replica.restart();
    assert!((0..600).any(|_| replica.work(3).is_ok() && are_gone()));
    let is_spare = |it: &Path| it.filename().unwrap().contains('-');
    assert!(!objects.ending_in("part").iter().any(is_spare), "nothing is in doubt yet");

    replica.node.restart_on(old);
    replica.restart();
    replica.node.read(3000);
    assert!((0..20).any(|_| replica.work(0) == Ok(3003)));
    replica.restart();
    let before = objects.ending_in("part");
    assert_eq!(replica.work(3), Ok(3006));
    assert!(objects.ending_in("part").iter().any(|it| is_spare(it) && !before.contains(it)));
    assert!(!are_gone());
    parts.iter().for_each(|it| objects.remove(it));
    assert_eq!(replica.node.restorable(), Some(3006));
}

/// Bug 927. The full store takes no copy, so the part is deleted to make room.
#[test]
fn a_backup_of_format_4_outlasts_the_late_deletion_of_an_altered_part() {
    for restarts in [false, true] {
        let (objects, mut replica, _) = twins();
        replica.node.backup_store = replica.node.backup_store.clone().under(Protocol::OLDEST);
        replica.work(3).unwrap();
        replica.work(0).unwrap();
        let part = objects.ending_in("part").remove(0);
        objects.write(&part, vec![0; objects.read(&part).len()]);
        let room = objects.quota_bytes.swap(1, Relaxed);
        let late = find_damage_while_deletions_are_late(&objects, &mut replica);
        assert!(late.contains(&part));
        objects.quota_bytes.store(room, Relaxed);
        if restarts {
            replica.restart();
        }
        (0..20).for_each(|_| _ = replica.work(0));
        assert_eq!(replica.work(0), Ok(3));
        objects.remove(&part);
        assert_eq!(replica.node.restorable(), Some(3));
    }
}

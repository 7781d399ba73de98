//! The anchor: a replica's newest backup that lies within the sequencers' archive.
//!
//! If the sequencers lose their disks, the log goes on from the archive's end, and every later backup is
//! given up with it. So the log is kept from the anchor on, whatever later backups cover.
//!
//! **Invariant.** A backup is pinned from before it is named as the anchor until a later one has been.
//! A replica that starts cannot know which one it last named, nor which it has asked the store to delete.
//! So it keeps [all that may be](Inherited) the anchor, and lets no more of the log go, until its anchor is a backup that is not in doubt.
//! An old disk, or a restored one, also finds backups that are later than its own last. It names none of those, since they may
//! have been passed over for a reason. But the log may be pruned on their word, so they stay until the anchor has passed them all.
//!
//! The writer scrubs only the newest backup, and the disk cannot mend an older one. So an older one takes the
//! anchor's place only once its catalog has been read back, and every part that the newest has given up.
//!
//! The newest backup within the archive is pinned too, since a twin that lacks room gives up its own anchor for it.
//! Unless it was tidied away before the archive reached it, it is the next anchor: the candidate may lie
//! beyond a whole backlog, which a full archive cannot take in while it keeps all that follows the anchor.
//! So a few *waypoints* are spread over a long backlog, and pinned as well.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use shell::objects::Unreadable;
use store::lsm::Table;
use stream::Timestamp;

use crate::catalog::{StoredRun, parts_of};
use crate::names::{Name, PartName};
use crate::parts::{Contents, Part};
use crate::{BackupError, BackupStore, Damage, if_readable, retention};

/// Of a backup that is to be the anchor, so that no backup waits long for the reading.
const CANDIDATE_BYTES_AT_ONCE: u64 = 64 << 20;
/// Of the anchor itself, which is read over and over, one part at a time.
const ANCHOR_BYTES_AT_ONCE: u64 = 1;
/// The first and the last of these would stay anyway.
const MAX_WAYPOINTS: usize = 5;

#[derive(Clone, Copy)]
pub struct Backup {
    pub name: Name,
    /// It needs the log after this.
    pub covers: Timestamp,
}

/// What a replica finds in the object store when it starts.
pub struct Inherited {
    /// The last anchor that this disk knew is no later than this, though its catalog may be missing.
    pub through: Timestamp,
    pub backups: Vec<Backup>,
    /// How far its last anchor is known to cover the log, from what their catalogs say.
    pub covered: Timestamp,
    /// The only one of them whose deletion cannot be under way: the store's last backup, unless there is a later one.
    pub newest: Option<Name>,
    /// The offsets of the replica's backups that are later than `through`.
    pub later: Option<RangeInclusive<Timestamp>>,
}

impl Inherited {
    fn is_in_doubt(&self, name: Name) -> bool {
        self.newest != Some(name) && self.backups.iter().any(|it| it.name == name)
    }
}

/// What has come of reading some of a backup.
enum Reading {
    Sound,
    Damaged,
    Unreadable,
}

pub struct Anchors {
    /// Until the anchor is a backup that is not in doubt.
    inherited: Option<Inherited>,
    /// See [`Inherited::later`]. It is kept until the anchor has reached its end.
    later: Option<RangeInclusive<Timestamp>>,
    present: Option<Backup>,
    /// Oldest first. Only one is added at a time, so that they take little room while the archive stands still.
    candidates: VecDeque<Backup>,
    newest_within: Timestamp,
    /// That backup, until it has been considered as a candidate.
    reached: Option<Backup>,
    /// Each backup beyond the archive, oldest first. Some may have been tidied away.
    beyond: VecDeque<Backup>,
    /// Some of those, evenly spaced, oldest first.
    waypoints: Vec<Backup>,
    /// The backup that is being read back, and the tables that are still to be read.
    reading: Option<(Name, Vec<(PartName, Table)>)>,
    /// The last that has been met since the keeper asked.
    pub damage: Option<Damage>,
    /// The same for a read that has failed.
    pub unreadable: Option<Unreadable>,
}

impl Anchors {
    pub fn among(inherited: Inherited) -> Self {
        let mut backups = inherited.backups.clone();
        backups.sort_unstable_by_key(|it| (it.name.offset, it.covers));
        Self {
            later: inherited.later.clone(),
            inherited: (inherited.through > Timestamp::ZERO).then_some(inherited),
            present: None,
            newest_within: Timestamp::ZERO,
            reached: None,
            beyond: backups.clone().into(),
            candidates: backups.into(),
            waypoints: Vec::new(),
            reading: None,
            damage: None,
            unreadable: None,
        }
    }

    /// The node has read to the head of the log, so no backup from before its start is beyond `position`, whatever its name says.
    pub fn note_caught_up(&mut self, position: Timestamp) {
        self.later = self.later.take().map(|it| *it.start()..=position.min(*it.end()));
    }

    /// These never become the anchor, as they may be deleted at any time.
    pub fn rule_out(&mut self, doomed: &[Name]) {
        self.beyond.retain(|it| !doomed.contains(&it.name));
        self.candidates.retain(|it| !doomed.contains(&it.name));
        self.waypoints.retain(|it| !doomed.contains(&it.name));
        self.reached.take_if(|it| doomed.contains(&it.name));
    }

    /// `tip` is the newest backup, and `scrubbed` has the runs that the writer looks after.
    pub async fn advance(
        &mut self,
        backup_store: &BackupStore,
        archived_through: Timestamp,
        tip: Option<Name>,
        scrubbed: &[StoredRun],
    ) -> Result<(), BackupError> {
        let is_within = |it: &Backup| it.name.offset <= archived_through;
        let within = self.beyond.partition_point(is_within);
        if let Some(newest) = self.beyond.drain(..within).next_back() {
            self.newest_within = newest.name.offset;
            let is_earlier = |it: &Backup| it.name.offset < newest.name.offset;
            let mut known =
                self.present.iter().chain(self.candidates.iter().filter(|it| is_within(it)));
            self.reached = known.all(is_earlier).then_some(newest);
        }
        // One that is being read back goes first, or a large one would be overtaken for ever.
        if !self.candidates.iter().any(is_within)
            && let Some(reached) = self.reached
        {
            if is_stored(backup_store, reached).await? {
                self.candidates.push_front(reached);
            }
            self.reached = None;
        }
        if !self.candidates.iter().any(is_within)
            && let Some(waypoint) = self.waypoints.extract_if(.., |it| is_within(it)).last()
            && is_stored(backup_store, waypoint).await?
        {
            self.candidates.push_front(waypoint);
        }
        while let Some(place) = self.candidates.iter().rposition(is_within) {
            let name = self.candidates[place].name;
            match self.read_on(backup_store, name, scrubbed, CANDIDATE_BYTES_AT_ONCE).await? {
                Reading::Sound if self.reading.is_some() => {}
                Reading::Sound => {
                    self.move_to(self.candidates[place]);
                    self.candidates.drain(..=place);
                }
                Reading::Damaged => {
                    self.candidates.remove(place);
                    continue;
                }
                // It is tried again in each turn, until the archive has reached a later one.
                Reading::Unreadable => {
                    self.reached = self.reached.or(self.candidates.remove(place));
                    continue;
                }
            }
            return Ok(());
        }
        self.look_for_recorded(backup_store, archived_through).await?;
        // A damaged anchor stays, since the object may be put back, and the log no longer reaches an earlier one.
        if let Some(name) = self.present.map(|it| it.name).filter(|it| Some(*it) != tip) {
            self.read_on(backup_store, name, scrubbed, ANCHOR_BYTES_AT_ONCE).await?;
        }
        Ok(())
    }

    /// The anchor that the catalogs record is deleted only for a later one within the archive. So if no backup
    /// lies between the record and the archive's end, something else has deleted the anchor.
    async fn look_for_recorded(
        &mut self,
        backup_store: &BackupStore,
        archived_through: Timestamp,
    ) -> Result<(), BackupError> {
        let recorded = self.inherited.as_ref().map_or(Timestamp::ZERO, |it| it.covered);
        if recorded <= self.present().unwrap_or(Timestamp::ZERO) || archived_through < recorded {
            return Ok(());
        }
        if !has_catalog(backup_store, Some(backup_store.replica), recorded..=archived_through)
            .await?
        {
            self.damage = Some(Damage::AnchorMissing(recorded, archived_through));
        }
        Ok(())
    }

    /// Whether some backup of the member's lies at these offsets, which lead from its last pruned envelope to the
    /// archive's end. No catalog need have recorded the anchor for which that was pruned, and it may be a twin's.
    pub async fn cover(
        &mut self,
        backup_store: &BackupStore,
        offsets: RangeInclusive<Timestamp>,
    ) -> Result<bool, BackupError> {
        let (pruned, archived) = offsets.clone().into_inner();
        let has_own = self.present() >= Some(pruned) && self.damage.is_none();
        let is_covered = pruned == Timestamp::ZERO
            || offsets.is_empty()
            || has_own
            || has_catalog(backup_store, None, offsets).await?;
        if !is_covered {
            self.damage.get_or_insert(Damage::AnchorMissing(pruned, archived));
        }
        Ok(is_covered)
    }

    fn move_to(&mut self, anchor: Backup) {
        self.present = Some(anchor);
        self.reached.take_if(|it| it.name.offset <= anchor.name.offset);
        self.waypoints.retain(|it| it.name.offset > anchor.name.offset);
        self.inherited.take_if(|it| !it.is_in_doubt(anchor.name));
        self.later.take_if(|it| *it.end() <= anchor.name.offset);
    }

    /// Reads about this much more of the backup, and keeps whatever is wrong with it for the keeper.
    async fn read_on(
        &mut self,
        backup_store: &BackupStore,
        name: Name,
        scrubbed: &[StoredRun],
        bytes: u64,
    ) -> Result<Reading, BackupError> {
        match self.try_to_read_on(backup_store, name, scrubbed, bytes).await {
            Ok(Ok(())) => Ok(Reading::Sound),
            Ok(Err(damage)) => {
                // A share that is not mounted lacks every object.
                backup_store.check().await?;
                self.damage = Some(damage);
                Ok(Reading::Damaged)
            }
            Err(BackupError::Unreadable(unreadable)) => {
                self.unreadable = Some(unreadable);
                Ok(Reading::Unreadable)
            }
            Err(error) => Err(error),
        }
    }

    async fn try_to_read_on(
        &mut self,
        backup_store: &BackupStore,
        name: Name,
        scrubbed: &[StoredRun],
        mut bytes: u64,
    ) -> Result<Result<(), Damage>, BackupError> {
        let mut due = match self.reading.take() {
            Some((read, due)) if read == name => due,
            _ => match backup_store.get(&name, scrubbed).await? {
                Ok(runs) => tables_only_in(&runs, scrubbed),
                Err(damage) => return Ok(Err(damage)),
            },
        };
        while let Some((name, table)) = due.pop_if(|_| bytes > 0) {
            let part = Part { name, contents: Contents::Table(&table) };
            if let Err(damage) = backup_store.get_any_copy(part).await? {
                return Ok(Err(damage));
            }
            bytes = bytes.saturating_sub(table.bytes());
        }
        self.reading = (!due.is_empty()).then_some((name, due));
        Ok(Ok(()))
    }

    /// Takes note of the newest backup, and returns how far the anchor covers the log.
    pub fn backed_up(&mut self, newest: Backup, archived_through: Timestamp) -> Timestamp {
        let offset = newest.name.offset;
        if self.beyond.back().is_none_or(|last| last.name.offset < offset) {
            self.beyond.push_back(newest);
            self.add_waypoint(newest);
        }
        if offset <= archived_through {
            self.move_to(newest);
            (self.reached, self.candidates) = (None, VecDeque::new());
        } else if self.candidates.is_empty() {
            self.candidates.push_back(newest);
        }
        self.covered()
    }

    /// The one that leaves the smallest gap makes room.
    fn add_waypoint(&mut self, newest: Backup) {
        self.waypoints.push(newest);
        let gaps = self.waypoints.windows(3).map(|it| it[2].name.offset.since(it[0].name.offset));
        if let Some((_, place)) =
            gaps.zip(1..).min().filter(|_| self.waypoints.len() > MAX_WAYPOINTS)
        {
            self.waypoints.remove(place);
        }
    }

    pub fn covered(&self) -> Timestamp {
        let most = self.inherited.as_ref().map_or(Timestamp::MAX, |it| it.covered);
        self.present.map_or(Timestamp::ZERO, |it| it.covers.min(most))
    }

    /// The offsets at which the anchor from before the start may be, until there is one that is not in doubt.
    /// They begin one backup early: if the anchor's catalog is missing, that one names every part which it shares with older ones.
    pub fn inherited(&self) -> Option<RangeInclusive<Timestamp>> {
        let Some(Inherited { through, backups, covered, .. }) = &self.inherited else {
            return self.later.clone();
        };
        let through = self.later.as_ref().map_or(through, |it| it.end().max(through));
        let before = backups.iter().map(|it| it.name.offset).filter(|it| it < covered).max();
        Some(before.unwrap_or(Timestamp::ZERO)..=*through)
    }

    pub fn present(&self) -> Option<Timestamp> {
        self.present.map(|it| it.name.offset)
    }

    pub fn pinned(&self) -> Vec<Timestamp> {
        let has_backlog = self.beyond.len() > retention::LEAST_KEPT;
        let anchors = self
            .candidates
            .iter()
            .chain(&self.present)
            .chain(&self.reached)
            .chain(self.waypoints.iter().filter(|_| has_backlog))
            .map(|it| it.name.offset);
        anchors.chain([self.newest_within]).collect()
    }
}

async fn is_stored(backup_store: &BackupStore, backup: Backup) -> Result<bool, BackupError> {
    let catalog = if_readable(backup_store.open(&backup.name).await)?;
    Ok(!matches!(catalog, Some(Err(Damage::Missing(_)))))
}

/// Whether this replica, or else any, has a catalog at one of these offsets.
async fn has_catalog(
    backup_store: &BackupStore,
    replica: Option<u8>,
    offsets: RangeInclusive<Timestamp>,
) -> Result<bool, BackupError> {
    let counts =
        |it: &Name| offsets.contains(&it.offset) && replica.is_none_or(|own| own == it.replica);
    let is_listed = backup_store.catalogs().await?.iter().any(counts);
    if !is_listed {
        // A share that is not mounted lacks every object.
        backup_store.check().await?;
    }
    Ok(is_listed)
}

fn tables_only_in(runs: &[StoredRun], others: &[StoredRun]) -> Vec<(PartName, Table)> {
    let shared = parts_of(retention::without(others, runs)).map(|it| it.name.hash);
    let shared = BTreeSet::from_iter(shared);
    let runs = retention::without(runs, others);
    let tables = runs.flat_map(|it| it.tables().map(|part| part.name).zip(it.run.tables.iter()));
    tables.filter(|it| !shared.contains(&it.0.hash)).map(|(name, it)| (name, it.clone())).collect()
}

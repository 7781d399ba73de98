//! Leases, by which a replica that is restoring or replaying keeps its twins from moving on.
//!
//! Such a replica keeps renewing a *hold*, an empty object whose name says from where it needs the
//! log. While a twin sees a hold, it promises the sequencer no more than that. A hold at zero is a
//! restore's, and the twin then deletes no backup either. The sequencer knows nothing of holds, so a
//! change of leader cannot lose one. A hold that has not been renewed for a while lapses, by the
//! twin's own clock.
//!
//! **Why a restore is safe from its first moment:** it places its hold before it lists the backups,
//! and a twin looks for holds after it has stored a backup and before it promises it. So either the
//! twin sees the hold, or the restore sees the backup.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::Error;
use object_store::path::Path;
use store::LsmStore;
use stream::Timestamp;

use crate::{BackupError, BackupStore};

const HOLDS: &str = "holds";

/// How often to call [`Holder::renew`].
pub const RENEW_EVERY: Duration = Duration::from_secs(1);
/// A replica that is further behind the head holds the log.
const FAR_BEHIND: Duration = Duration::from_secs(2);
/// The store may have been away for the rest of the time, and then no twin could renew its hold.
const MOST_AGEING_IN_A_FAILURE: Duration = Duration::from_secs(3);
/// On a share that takes not even an empty object, a live twin looks like a dead one. Its hold must
/// still lapse in the end, since nothing else makes room.
const SLOWER_AGEING_WHEN_FULL: u32 = 10;

/// What a replica needs its twins to leave in place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Need {
    /// It has just started, and may need whatever it held before.
    #[default]
    Unknown,
    Nothing,
    /// Every backup, and all of the log that follows any of them.
    Backups,
    LogAfter(Timestamp),
}

impl Need {
    /// Of a replica that has read up to `position`, when it last heard of the log at `head`.
    pub fn of_reader(
        store: &LsmStore,
        has_caught_up: bool,
        position: Timestamp,
        head: Timestamp,
    ) -> Self {
        match has_caught_up && head.since(position) <= FAR_BEHIND {
            // If a table that it still lacks proves damaged, it will have to begin again.
            _ if !store.is_whole() => Self::Backups,
            true => Self::Nothing,
            false => Self::LogAfter(position),
        }
    }
}

/// `holds/REPLICA-RENEWAL-OFFSET`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RetentionPin {
    replica: u8,
    renewal: u64,
    offset: Timestamp,
}

impl RetentionPin {
    fn path(self, backup_store: &BackupStore) -> Path {
        backup_store
            .folder(HOLDS)
            .join(format!("{}-{}-{}", self.replica, self.renewal, self.offset.0))
    }

    fn parse(path: &Path) -> Option<Self> {
        let mut fields = path.filename()?.split('-');
        Some(Self {
            replica: fields.next()?.parse().ok()?,
            renewal: fields.next()?.parse().ok()?,
            offset: Timestamp(fields.next()?.parse().ok()?),
        })
    }

    /// Each replica's, oldest first.
    async fn list(backup_store: &BackupStore) -> Result<BTreeMap<u8, Vec<Self>>, Error> {
        let mut holds = BTreeMap::<u8, Vec<Self>>::new();
        for hold in backup_store.paths_in(HOLDS).await?.iter().filter_map(Self::parse) {
            holds.entry(hold.replica).or_default().push(hold);
        }
        holds.values_mut().for_each(|holds| holds.sort_unstable());
        Ok(holds)
    }
}

/// Keeps one replica's own hold in step with what it needs.
#[derive(Default)]
pub struct Holder {
    /// It is false at first, as an earlier run may have left a hold behind.
    is_released: bool,
}

impl Holder {
    /// While nothing is needed, it costs no request.
    pub async fn renew(
        &mut self,
        backup_store: &BackupStore,
        need: Need,
    ) -> Result<(), BackupError> {
        let offset = match need {
            Need::Unknown => return Ok(()),
            Need::Nothing if self.is_released => return Ok(()),
            Need::Nothing => None,
            Need::Backups => Some(Timestamp::ZERO),
            Need::LogAfter(position) => Some(position),
        };
        self.is_released = false;
        backup_store.check_label().await?;
        let mut old = RetentionPin::list(backup_store)
            .await?
            .remove(&backup_store.replica)
            .unwrap_or_default();
        if let Some(offset) = offset {
            if old.is_empty() {
                // This fails on backups of another version, beside which nothing may be written.
                backup_store.list().await?;
            }
            // The last one stays, since a listing that is under way could miss both it and the new one.
            let renewal = old.pop().map_or(0, |last| last.renewal.wrapping_add(1));
            backup_store
                .touch(
                    &RetentionPin { replica: backup_store.replica, renewal, offset }
                        .path(backup_store),
                )
                .await?;
        }
        for hold in old {
            backup_store.remove(&hold.path(backup_store)).await?;
        }
        self.is_released = offset.is_none();
        Ok(())
    }
}

/// What one replica has seen of its twins' holds.
#[derive(Default)]
pub(crate) struct Twins {
    /// Each twin's latest, with how long the twin has had to renew it.
    holds: BTreeMap<u8, (RetentionPin, Duration)>,
    looked_at: Duration,
}

impl Twins {
    /// The earliest offset that a twin holds. It removes the holds that have lapsed. `has_failed` says
    /// that the object store has failed a request since the last look.
    pub async fn earliest_hold(
        &mut self,
        backup_store: &BackupStore,
        now: Duration,
        lapse: Duration,
        has_failed: bool,
    ) -> Result<Option<Timestamp>, Error> {
        let before = std::mem::take(&mut self.holds);
        let mut elapsed = now.saturating_sub(std::mem::replace(&mut self.looked_at, now));
        if has_failed && !before.is_empty() && !elapsed.is_zero() {
            elapsed = elapsed.min(MOST_AGEING_IN_A_FAILURE);
            if !takes_holds(backup_store).await? {
                elapsed /= SLOWER_AGEING_WHEN_FULL;
            }
        }
        for (replica, holds) in RetentionPin::list(backup_store).await? {
            let Some(&latest) = holds.last().filter(|_| replica != backup_store.replica) else {
                continue;
            };
            let unchanged = before.get(&replica).filter(|(hold, _)| *hold == latest);
            let age = unchanged.map_or(Duration::ZERO, |(_, age)| *age + elapsed);
            if age < lapse {
                self.holds.insert(replica, (latest, age));
                continue;
            }
            for hold in holds {
                backup_store.remove(&hold.path(backup_store)).await?;
            }
        }
        Ok(self.holds.values().map(|(hold, _)| hold.offset).min())
    }
}

/// Whether a twin could renew its hold at present.
async fn takes_holds(backup_store: &BackupStore) -> Result<bool, Error> {
    backup_store.check_label().await?;
    let probe = backup_store.folder(HOLDS).join(format!("probe-{}", backup_store.replica));
    let is_taken = backup_store.touch(&probe).await.is_ok();
    backup_store.remove(&probe).await.map(|()| is_taken)
}

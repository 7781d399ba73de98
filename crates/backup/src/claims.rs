//! Which process takes a replica's backups, if several run under its number.
//!
//! Each would take the other's parts for leftovers. So a process first stores the empty object
//! `claims/REPLICA-GENERATION-START`, with a generation above any that is there.
//!
//! **Invariant:** a process begins no turn and no deletion once the store lists a later claim than its own. To the
//! other, it is then an earlier run of the same replica.

use std::time::Duration;

use object_store::Error;
use object_store::path::Path;

use crate::names::{Name, PartName};
use crate::{BackupError, BackupStore};

const CLAIMS: &str = "claims";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Claim {
    generation: u64,
    start: u64,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "a later process has the same backup.replica, and takes the backups; stop one of the two, or \
     give it a number of its own"
)]
pub struct Displaced;

/// One process's claim to its replica's number.
pub struct Claimant {
    start: u64,
    patience: Duration,
    own: Option<Claim>,
    /// While it is displaced: what the replica's folder held, and when.
    watched: Option<(Duration, Contents)>,
}

type Contents = (Vec<Name>, Vec<PartName>);

impl Claimant {
    /// Of two that claim at once, the one with the greater `start` prevails. One that has been displaced claims again
    /// once the other has stored nothing for `patience`.
    pub fn new(start: u64, patience: Duration) -> Self {
        Self { start, patience, own: None, watched: None }
    }

    /// Before each turn: the backup store to take it with. After [`Displaced`], all that a keeper knew is out of date.
    pub async fn admit(
        &mut self,
        now: Duration,
        backup_store: &BackupStore,
    ) -> Result<Result<BackupStore, Displaced>, BackupError> {
        let listed = backup_store.claims().await?;
        let latest = listed.iter().max().copied();
        if self.own.is_some() && latest > self.own {
            if !self.has_been_idle(now, backup_store).await? {
                return Ok(Err(Displaced));
            }
            self.own = None;
        }
        self.watched = None;
        let generation = latest.map_or(0, |it| it.generation.saturating_add(1));
        let own = *self.own.get_or_insert(Claim { generation, start: self.start });
        // A store that is full takes no claim until a turn has tidied it, and the turn reports any other trouble.
        if !listed.contains(&own) {
            _ = backup_store.replace_claims(&listed, own).await;
        }
        let mut claimed = backup_store.clone();
        claimed.claim = Some(own);
        Ok(Ok(claimed))
    }

    async fn has_been_idle(
        &mut self,
        now: Duration,
        backup_store: &BackupStore,
    ) -> Result<bool, BackupError> {
        if self.watched.as_ref().is_some_and(|(since, _)| now < *since + self.patience) {
            return Ok(false);
        }
        let (listing, replica) = (backup_store.list().await?, backup_store.replica);
        let contents = (
            listing.catalogs.iter().map(|it| it.0).filter(|it| it.replica == replica).collect(),
            listing.parts.into_keys().filter(|it| it.replica == replica).collect(),
        );
        let is_unchanged = self.watched.as_ref().is_some_and(|(_, before)| *before == contents);
        self.watched = Some((now, contents));
        Ok(is_unchanged)
    }
}

impl BackupStore {
    pub(crate) async fn check_claim(&self) -> Result<(), Error> {
        match self.claim {
            Some(own) if self.claims().await?.iter().any(|it| *it > own) => {
                Err(Error::Generic { store: CLAIMS, source: Displaced.into() })
            }
            _ => Ok(()),
        }
    }

    async fn claims(&self) -> Result<Vec<Claim>, Error> {
        let prefix = format!("{}-", self.replica);
        let parse = |path: &Path| {
            let (generation, start) = path.filename()?.strip_prefix(&prefix)?.split_once('-')?;
            Some(Claim { generation: generation.parse().ok()?, start: start.parse().ok()? })
        };
        Ok(self.paths_in(CLAIMS).await?.iter().filter_map(parse).collect())
    }

    async fn replace_claims(&self, earlier: &[Claim], own: Claim) -> Result<(), BackupError> {
        let path = |Claim { generation, start }| {
            self.folder(CLAIMS).join(format!("{}-{generation}-{start}", self.replica))
        };
        self.check().await?;
        self.check_version().await?;
        self.touch(&path(own)).await?;
        for claim in earlier {
            self.remove(&path(*claim)).await?;
        }
        Ok(())
    }
}

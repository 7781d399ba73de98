//! Garbage collection of the archive, and its bookkeeping of gaps.
//!
//! `pruned/T` says that the segments up to `T` are gone, and when each member's last envelope in
//! them was. `gaps/T` says the same of segments before `T` that were lost and not pruned. It stays
//! for as long as it names an envelope that no backup covers, and meanwhile whatever is left or put
//! back before `T` stays too.

use std::collections::BTreeMap;

use object_store::ObjectStoreExt;
use stream::{MemberId, Timestamp};

use super::{Archive, Error, SEGMENTS, if_found, path};
use crate::entry::Boundary;

pub(super) const PRUNED: &str = "pruned";
const GAPS: &str = "gaps";
const MAX_PRUNED_AT_ONCE: usize = 256;

/// How far each member has said that its backups reach. One from which governance has released the
/// archive counts as covered for ever.
pub type Backups = BTreeMap<MemberId, Timestamp>;

/// What a leader knows that lets it prune.
#[derive(Clone)]
pub struct Pruning {
    pub backups: Backups,
    /// The archive keeps whatever is not, however well backups cover it.
    pub older_than: Timestamp,
    /// Whoever keeps a segment that is older than this from being pruned is named.
    pub overdue_before: Timestamp,
}

/// Whom pruning found to need an operator's attention.
#[derive(Default)]
pub struct Findings {
    /// They have lost envelopes which no backup covers.
    pub exposed: Vec<MemberId>,
    /// The oldest segment is overdue, and their backups do not cover it.
    pub holding: Vec<MemberId>,
}

pub fn is_covered(backups: &Backups, member: MemberId, envelope: Timestamp) -> bool {
    // The mediator and governance keep no disk, and need nothing but the recent past.
    member < MemberId::FIRST_PARTICIPANT
        || envelope <= backups.get(&member).copied().unwrap_or_default()
}

impl Archive<'_> {
    /// Deletes from the oldest on, and stops at the first segment that somebody still needs.
    pub(super) async fn prune(
        &self,
        Pruning { backups, older_than, overdue_before }: &Pruning,
    ) -> Result<Findings, Error> {
        let mut pruned = self.pruned().await?;
        let (before, mut holding) = (pruned.at, Vec::new());
        for _ in 0..MAX_PRUNED_AT_ONCE {
            let Some(opened) = self.open_if_sound(pruned.at).await? else {
                if pruned.at < self.local.at {
                    pruned = self.note_gap(pruned.at).await?;
                    continue;
                }
                break;
            };
            let directory = &opened.directory;
            if directory.through.offset >= *older_than {
                break;
            }
            let uncovered = directory.recipients().filter(|it| !is_covered(backups, it.0, it.1));
            let uncovered = Vec::from_iter(uncovered.map(|(member, _)| member));
            if !uncovered.is_empty() {
                if directory.through.offset < *overdue_before {
                    holding = uncovered;
                }
                break;
            }
            pruned = directory.boundary.next(directory.through.offset, directory.recipients());
        }
        let (exposed, kept_before) = self.review_gaps(backups).await?;
        if pruned.at > before {
            self.put_boundary(PRUNED, &pruned).await?;
            // By listing, so that what an interrupted pruning left behind goes too.
            for (folder, first) in [(SEGMENTS, kept_before), (PRUNED, Timestamp::ZERO)] {
                for time in self.list(folder).await? {
                    if (first..pruned.at).contains(&time) {
                        if_found(self.store.delete(&path(folder, time)).await)?;
                    }
                }
            }
        }
        Ok(Findings { exposed, holding })
    }

    /// Looks for a gap just before the segments that this replica holds. Pruning would find it too,
    /// but not while a member that is down holds an earlier segment back.
    pub(super) async fn look_for_gap(&self) -> Result<(), Error> {
        let mut reached = Timestamp::ZERO;
        if let Some(after) = self.list(SEGMENTS).await?.into_iter().rfind(|it| *it < self.local.at)
            && let Some(opened) = self.open_if_sound(after).await?
        {
            reached = opened.directory.through.offset;
        }
        reached = reached.max(self.pruned().await?.at);
        if reached < self.local.at {
            self.note_gap(reached).await?;
        }
        Ok(())
    }

    /// No segment begins at `from`. Returns where the log goes on.
    async fn note_gap(&self, from: Timestamp) -> Result<Boundary, Error> {
        let end = self.end_of_missing(from).await?;
        // Another replica may have pruned what seems to be missing.
        let pruned = self.pruned().await?;
        if pruned.at > from {
            return Ok(pruned);
        }
        tracing::error!(code = "ARCHIVE_GAP", %from, through = %end.at, "segments have been lost");
        let mut lost = end.clone();
        lost.last_envelopes.retain(|_, last| *last > from);
        self.put_boundary(GAPS, &lost).await?;
        Ok(end)
    }

    /// Forgets the gaps that backups cover. Returns the members that the others expose, and where
    /// the last of those ends.
    async fn review_gaps(&self, backups: &Backups) -> Result<(Vec<MemberId>, Timestamp), Error> {
        let (mut exposed, mut end) = (Vec::new(), Timestamp::ZERO);
        for time in self.list(GAPS).await? {
            let mut lost = self.get_value::<Boundary>(GAPS, time).await?.last_envelopes;
            lost.retain(|member, last| !is_covered(backups, *member, *last));
            if lost.is_empty() {
                if_found(self.store.delete(&path(GAPS, time)).await)?;
            } else {
                end = time;
            }
            exposed.extend(lost.into_keys());
        }
        exposed.sort_unstable();
        exposed.dedup();
        Ok((exposed, end))
    }

    /// Whether a segment that ends here would only be deleted again.
    pub(super) async fn is_needless(&self, through: Timestamp) -> Result<bool, Error> {
        Ok(through <= self.pruned().await?.at && self.list(GAPS).await?.last() < Some(&through))
    }

    pub(super) async fn pruned(&self) -> Result<Boundary, Error> {
        match self.list(PRUNED).await?.last() {
            Some(latest) => self.get_value(PRUNED, *latest).await,
            None => Ok(Boundary::default()),
        }
    }

    pub(super) async fn put_boundary(
        &self,
        folder: &str,
        boundary: &Boundary,
    ) -> Result<(), Error> {
        self.put_value(folder, boundary.at, boundary).await?;
        let path = path(folder, boundary.at);
        Ok(self.guard.confirm(self.store, self.serial, self.local.at.0, &[path]).await?)
    }
}

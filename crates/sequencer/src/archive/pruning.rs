//! Garbage collection of the archive, and its bookkeeping of gaps.
//!
//! `pruned/T` says that the segments up to `T` are gone, and when each member's last envelope in
//! them was. `gaps/T` says the same of segments before `T` that were lost and not pruned. It stays
//! for as long as it names an envelope that no anchor covers, and meanwhile whatever is left or put
//! back before `T` stays too. A marker that is damaged counts as missing, since the next segment's
//! directory says all that it did.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use base::Bound;
use futures::future::join_all;
use futures::stream::iter;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use stream::{MemberId, Timestamp};

use super::kept::Kept;
use super::records::if_found;
use super::{Archive, Error, Opened, SEGMENTS, path};
use crate::entry::Boundary;
use crate::segment::Segment;

pub(super) const PRUNED: &str = "pruned";
pub(super) const GAPS: &str = "gaps";
const MAX_PRUNED_AT_ONCE: Bound = Bound::window(256, 16);
/// By weight. It is all in memory at once.
const MAX_KEPT_AT_ONCE: u64 = 8 << 20;
/// After a request. It is well beyond the longest decision timeout, and what a node reads ahead.
const VOTES_ARE_READ_FOR: Duration = Duration::from_secs(120);
/// Several times as many as there are uploads, so that pruning outruns them however far off the store is.
pub(super) const REQUESTS_IN_FLIGHT: usize = 32;

/// How far each member has said that its backups reach. One from which governance has released the
/// archive counts as covered for ever.
pub type Backups = BTreeMap<MemberId, Timestamp>;

/// For each member, an envelope of its own up to which the archive has been pruned.
pub type PrunedThrough = Arc<BTreeMap<MemberId, Timestamp>>;

/// What a leader knows that lets it prune.
#[derive(Clone, Default)]
pub struct Pruning {
    pub backups: Backups,
    /// Those within the archive's end. A later one is given up if the log has to go on from there.
    pub anchors: Backups,
    /// The archive keeps whatever is not, however well backups cover it.
    pub older_than: Timestamp,
    /// Whoever keeps a segment that is older than this from being pruned is named.
    pub overdue_before: Timestamp,
    /// A segment that is older than this waits for no backup. What is still needed of it is kept apart.
    pub apart_before: Timestamp,
    /// The leader has seen every segment up to here in the archive.
    pub archived_through: Timestamp,
    /// For the one that was [missing](Findings::missing).
    pub replacement: Option<Arc<Segment>>,
}

/// Whom pruning found to need an operator's attention.
#[derive(Default)]
pub struct Findings {
    /// They have lost envelopes which no backup covers.
    pub exposed: Vec<MemberId>,
    /// Their backups do not cover an envelope that is overdue.
    pub holding: Vec<MemberId>,
    /// Where a segment begins that the archive has lost, and this replica has not.
    pub missing: Option<Timestamp>,
    /// It stopped only because it had done enough for one job.
    pub has_more: bool,
    /// It did, and what is left is overdue.
    pub is_overdue: bool,
    /// Each member checks that a backup covers this. Those whom a gap has set back are left out.
    pub pruned_through: PrunedThrough,
}

pub fn is_covered(backups: &Backups, member: MemberId, envelope: Timestamp) -> bool {
    // The mediator and governance keep no disk, and need nothing but the recent past.
    member < MemberId::FIRST_PARTICIPANT
        || envelope <= backups.get(&member).copied().unwrap_or_default()
}

/// Opens the segments that pruning will come to next side by side. One after another, it would take
/// two round trips for each.
#[derive(Default)]
struct ReadAhead {
    listed: Option<Vec<Timestamp>>,
    opened: Vec<Arc<Opened>>,
}

impl ReadAhead {
    /// The segment that begins at `after`. None that begins at `until` or later is opened ahead.
    async fn open(
        &mut self,
        archive: &Archive<'_>,
        after: Timestamp,
        until: Timestamp,
    ) -> Result<Option<Arc<Opened>>, Error> {
        self.opened.retain(|opened| opened.directory.boundary.at >= after);
        if self.opened.is_empty() {
            let listed = match self.listed.take() {
                Some(listed) => listed,
                None => archive.list(SEGMENTS).await?,
            };
            let next = listed.iter().filter(|time| (after..until).contains(time));
            let each = next.take(REQUESTS_IN_FLIGHT).map(|time| archive.open_on_log(*time));
            // One that fails is opened again in its turn, so that it does not stop those before it.
            self.opened = join_all(each).await.into_iter().flatten().flatten().collect();
            self.listed = Some(listed);
        }
        match self.opened.first().filter(|opened| opened.directory.boundary.at == after) {
            Some(opened) => Ok(Some(opened.clone())),
            None => archive.open_on_log(after).await,
        }
    }
}

impl Archive<'_> {
    /// Deletes from the oldest on, and stops at the first segment that it must wait for a backup of.
    /// What only a backup beyond the archive's end covers is [kept apart](super::kept).
    pub(super) async fn prune(&self, pruning: &Pruning) -> Result<Findings, Error> {
        let Pruning { backups, anchors, overdue_before, .. } = pruning;
        let (marked, kept) = (self.pruned().await?, self.list_kept().await?);
        let mut pruned = marked.clone();
        let (segments, mut findings) = self.choose(pruning, &kept, &mut pruned).await?;
        let kept = self.review_kept(kept, anchors, &pruned).await?;
        let mut gone = marked.last_envelopes;
        gone.retain(|member, _| anchors.contains_key(member));
        // This comes first, since a new kept object may absorb the one that has to be read.
        let mut gone = self.without_kept(gone, &kept, anchors).await?;
        let (count, mut was_full) = self.keep_apart(&segments, pruning, &kept).await?;
        if let Some(last) = segments[..count].last() {
            pruned = last.directory.end();
        }
        let (mut lost, kept_before) = self.review_gaps(anchors).await?;
        gone.retain(|member, _| !lost.contains_key(member));
        findings.pruned_through = gone.into();
        lost.retain(|member, last| !is_covered(backups, *member, *last));
        findings.exposed = lost.into_keys().collect();
        if pruned.at > marked.at {
            was_full |= self.put_marker(&pruned, kept_before).await?;
            self.delete_all(SEGMENTS, kept_before..pruned.at).await?;
            self.delete_all(PRUNED, Timestamp::ZERO..pruned.at).await?;
        }
        // A store that is full may refuse even this, and the next round then tries again.
        _ = self.clear_intent().await;
        if was_full {
            // Before a backup takes the room. If there is too little yet, the next upload tries again.
            let bytes = segments.iter().map(|it| it.directory.body_bytes()).max().unwrap_or(0);
            _ = self.fill_reserve(bytes).await;
        }
        let overdue = kept.iter().filter(|it| it.after < *overdue_before).map(|it| it.member);
        findings.holding.extend(overdue.filter(|member| {
            pruned.last_envelopes.get(member).is_some_and(|it| !is_covered(backups, *member, *it))
        }));
        findings.holding.sort_unstable();
        findings.holding.dedup();
        findings.has_more |= count < segments.len();
        findings.is_overdue = findings.has_more && pruned.at < *overdue_before;
        // An object that cannot be read has an alarm of its own, and so has a store that takes nothing.
        if !findings.has_more
            && let Err(error) = self.patrol(pruned.at, &kept, pruning, &mut findings).await
        {
            tracing::debug!(%error, "cannot look for holes in the archive");
        }
        Ok(findings)
    }

    /// Of the segments and the kept envelopes.
    pub(super) async fn size_bytes(&self) -> Result<u64, Error> {
        let kept: u64 = self.list_kept().await?.iter().map(|it| it.bytes).sum();
        Ok(kept + self.sizes(SEGMENTS).await?.values().sum::<u64>())
    }

    /// The marker goes first, or a leader that takes over could not tell pruning from a loss. Only a store that
    /// refuses it even with the reserve gone loses its segments before that, under [a record of intent](super::intent). Returns whether the store was full.
    async fn put_marker(&self, pruned: &Boundary, kept_before: Timestamp) -> Result<bool, Error> {
        let mut put = self.put_boundary(PRUNED, pruned).await;
        if !matches!(put, Err(Error::Refused(_))) {
            return put.map(|()| false);
        }
        for piece in self.list_reserve().await? {
            self.delete(&piece.location).await?;
            put = self.put_boundary(PRUNED, pruned).await;
            if !matches!(put, Err(Error::Refused(_))) {
                return put.map(|()| true);
            }
        }
        // Otherwise an upload has filled the reserve again, and the next round has that room.
        if self.list_reserve().await?.is_empty() {
            self.declare_unmarked_pruning().await?;
            // One at a time, so that a pruning which is cut short leaves a single hole.
            let listed = self.list(SEGMENTS).await?.into_iter();
            for after in listed.filter(|it| (kept_before..pruned.at).contains(it)) {
                self.delete(&path(SEGMENTS, after)).await?;
            }
            put = self.put_boundary(PRUNED, pruned).await;
        }
        put.map(|()| true)
    }

    /// Moves `pruned` past whatever is missing there, and returns the segments after it that may go.
    async fn choose(
        &self,
        Pruning { backups, anchors, older_than, overdue_before, apart_before, .. }: &Pruning,
        kept: &[Kept],
        pruned: &mut Boundary,
    ) -> Result<(Vec<Arc<Opened>>, Findings), Error> {
        let (mut segments, mut findings) = (Vec::<Arc<Opened>>::new(), Findings::default());
        let (mut ahead, mut kept_weight) = (ReadAhead::default(), 0u64);
        for _ in 0..MAX_PRUNED_AT_ONCE.get() {
            // While nothing can go, nothing but the oldest segment is looked at.
            let next = match segments.last() {
                None => self.open_on_log(pruned.at).await?,
                Some(last) => ahead.open(self, last.directory.through.offset, *older_than).await?,
            };
            let Some(opened) = next else {
                let at = segments.last().map_or(pruned.at, |it| it.directory.through.offset);
                if at >= self.local.at {
                    return Ok((segments, findings));
                } else if !segments.is_empty() {
                    break;
                }
                *pruned = self.note_gap(at, anchors, kept).await?;
                continue;
            };
            let (directory, through) = (&opened.directory, opened.directory.through.offset);
            if through >= *older_than {
                return Ok((segments, findings));
            }
            let awaited = directory.recipients().filter(|it| !is_covered(backups, it.0, it.1));
            let awaited = Vec::from_iter(awaited.map(|(member, _)| member));
            if !awaited.is_empty() && through >= *apart_before {
                if through < *overdue_before {
                    findings.holding = awaited;
                }
                return Ok((segments, findings));
            }
            kept_weight += opened.weight_beyond(anchors);
            segments.push(opened);
            if kept_weight >= MAX_KEPT_AT_ONCE {
                break;
            }
        }
        Ok((segments, Findings { has_more: true, ..findings }))
    }

    /// For a store that is full, and has lost its reserve. Deletes old segments after `from` out of turn, if nothing would be kept of
    /// them. It looks past those that are gone, since uploads may have taken the room that they left.
    pub(super) async fn make_room(
        &self,
        from: Timestamp,
        Pruning { anchors, older_than, .. }: &Pruning,
    ) -> Result<(), Error> {
        let is_needless = |opened: &Arc<Opened>| {
            let (directory, end) = (&opened.directory, opened.directory.end());
            // A member's votes are kept for as long as any envelope that it had by then. One that may
            // read them back could not tell that a missing segment had none.
            let mut needs = end.last_envelopes.iter().filter(|(member, last)| {
                directory.voters.contains(member)
                    || last.plus(VOTES_ARE_READ_FOR) > directory.boundary.at
            });
            end.at < *older_than && needs.all(|(id, last)| is_covered(anchors, *id, *last))
        };
        let mut listed = self.list(SEGMENTS).await?;
        listed.retain(|after| (from..*older_than).contains(after));
        for some in listed.chunks(MAX_PRUNED_AT_ONCE.get()) {
            let each = Vec::from_iter(some.iter().map(|after| self.open_on_log(*after)));
            let opened: Vec<_> = iter(each).buffered(REQUESTS_IN_FLIGHT).try_collect().await?;
            let needless = opened.into_iter().flatten().filter(is_needless);
            let paths = Vec::from_iter(needless.map(|it| it.path.clone()));
            if !paths.is_empty() {
                return self.delete_each(paths).await;
            }
        }
        Ok(())
    }

    /// By listing, so that what an interrupted pruning left behind goes too.
    pub(super) async fn delete_all(
        &self,
        folder: &str,
        times: Range<Timestamp>,
    ) -> Result<(), Error> {
        let listed = self.list(folder).await?.into_iter().filter(|time| times.contains(time));
        self.delete_each(Vec::from_iter(listed.map(|time| path(folder, time)))).await
    }

    pub(super) async fn delete_each(&self, paths: Vec<Path>) -> Result<(), Error> {
        let deletions = Vec::from_iter(paths.iter().map(|path| self.delete(path)));
        iter(deletions).buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    /// Looks for a gap just before the segments that this replica holds. Pruning would find it too,
    /// but not while a member that is down holds an earlier segment back.
    pub(super) async fn look_for_gap(&self) -> Result<(), Error> {
        let mut reached = Timestamp::ZERO;
        if let Some(after) = self.list(SEGMENTS).await?.into_iter().rfind(|it| *it < self.local.at)
            && let Some(opened) = self.open_on_log(after).await?
        {
            reached = opened.directory.through.offset;
        }
        reached = reached.max(self.pruned().await?.at);
        if reached < self.local.at {
            self.note_gap(reached, &Backups::new(), &self.list_kept().await?).await?;
        }
        Ok(())
    }

    /// No segment begins at `from`. Returns where the log goes on.
    async fn note_gap(
        &self,
        from: Timestamp,
        anchors: &Backups,
        kept: &[Kept],
    ) -> Result<Boundary, Error> {
        let end = self.end_of_missing(from).await?;
        // Another replica may have pruned what seems to be missing.
        let pruned = self.pruned().await?;
        if pruned.at > from {
            return Ok(pruned);
        }
        let mut lost = end.clone();
        lost.last_envelopes.retain(|member, last| {
            let has_it =
                |it: &Kept| it.member == *member && it.after < *last && *last <= it.through;
            *last > from && !is_covered(anchors, *member, *last) && !kept.iter().any(has_it)
        });
        if lost.last_envelopes.is_empty()
            || (pruned.at == from && self.has_unmarked_pruning().await?)
        {
            tracing::warn!(%from, through = %end.at, "passing over missing segments that nobody needs");
            return Ok(end);
        }
        tracing::error!(code = "ARCHIVE_GAP", %from, through = %end.at, "segments have been lost");
        self.put_boundary(GAPS, &lost).await?;
        Ok(end)
    }

    /// The segment is there, but `member`'s envelopes in it, up to `last`, cannot be read.
    pub(super) async fn note_damage(
        &self,
        opened: &Opened,
        member: MemberId,
        last: Timestamp,
    ) -> Result<(), Error> {
        tracing::error!(code = "ARCHIVE_GAP", segment = %opened.path, %member, "a share is damaged");
        let mut lost = opened.directory.end();
        let noted = if_found(self.get_value::<Boundary>(&path(GAPS, lost.at)).await)?.flatten();
        lost.last_envelopes = noted.map(|gap| gap.last_envelopes).unwrap_or_default();
        lost.last_envelopes.insert(member, last);
        self.put_boundary(GAPS, &lost).await
    }

    /// Forgets the gaps that anchors cover. Returns each member's last envelope in the others that its anchor lacks,
    /// and where the last of those gaps ends.
    async fn review_gaps(
        &self,
        anchors: &Backups,
    ) -> Result<(BTreeMap<MemberId, Timestamp>, Timestamp), Error> {
        let (mut all, mut end) = (BTreeMap::new(), Timestamp::ZERO);
        for time in self.list(GAPS).await? {
            let mut lost = match self.get_value::<Boundary>(&path(GAPS, time)).await? {
                Some(gap) => gap.last_envelopes,
                None if time > self.local.at => continue,
                // The note is damaged, so anybody may have lost anything before that time.
                None => {
                    let all = self.local.last_envelopes.iter();
                    all.map(|(member, last)| (*member, time.min(*last))).collect()
                }
            };
            lost.retain(|member, last| !is_covered(anchors, *member, *last));
            if lost.is_empty() {
                self.delete(&path(GAPS, time)).await?;
            } else {
                end = time;
            }
            for (member, last) in lost {
                all.entry(member).and_modify(|it| *it = last.max(*it)).or_insert(last);
            }
        }
        Ok((all, end))
    }

    /// Whether a segment that ends here would only be deleted again.
    pub(super) async fn is_needless(&self, through: Timestamp) -> Result<bool, Error> {
        // The names come first, so that a marker which cannot be read stops no new segment.
        Ok(self.list(PRUNED).await?.last() >= Some(&through)
            && through <= self.pruned().await?.at
            && self.list(GAPS).await?.last() < Some(&through))
    }

    pub(super) async fn pruned(&self) -> Result<Boundary, Error> {
        for time in self.list(PRUNED).await?.into_iter().rev() {
            // Beyond this replica's start, one of an abandoned history has yet to be set aside.
            if let Some(marker) = self.get_value::<Boundary>(&path(PRUNED, time)).await?
                && (time > self.local.at || !self.lineage.has_given_up(marker.epoch, time))
            {
                return Ok(marker);
            }
        }
        Ok(Boundary::default())
    }

    pub(super) async fn put_boundary(
        &self,
        folder: &str,
        boundary: &Boundary,
    ) -> Result<(), Error> {
        self.put_confirmed(&path(folder, boundary.at), boundary).await
    }
}

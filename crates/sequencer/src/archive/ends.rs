//! The archive's checkpoint, for disaster recovery.
//!
//! `ends/T` holds the base at the end of the newest segment, which ends at time `T`. It is stored
//! after that segment, so the log can go on from it when every disk has been lost. Its registry seldom
//! changes, and is in `registries/T`, named for the last change. `abandoned/T` keeps, as evidence, a
//! segment of a history that an operator has given up.
//!
//! `heads/N` holds the last committed position that replica `N` noted while it led. It proves how far
//! the log went beyond the newest segment.

use object_store::ObjectStoreExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stream::{Position, Timestamp};

use super::pruning::PRUNED;
use super::{ARCHIVE, Archive, Error, SEGMENTS, if_found, path};
use crate::checked;
use crate::entry::Base;
use crate::lineage::{self, Placement};
use crate::segment::Segment;

const ENDS: &str = "ends";
const HEADS: &str = "heads";
const REGISTRIES: &str = "registries";
const ABANDONED: &str = "abandoned";

/// How far the archive reaches.
pub struct End {
    pub(crate) base: Option<Base>,
    /// The latest that it holds. A crash may have left segments beyond the base.
    pub(crate) position: Position,
    /// What the leaders have noted.
    pub(crate) heads: Vec<Position>,
}

impl End {
    /// Every one of these was committed.
    pub(crate) fn positions(&self) -> impl Iterator<Item = Position> {
        self.heads.iter().copied().chain([self.position])
    }
}

impl Archive<'_> {
    pub(super) async fn store_end(&self, end: &Base) -> Result<(), Error> {
        let (through, earlier) = (end.checkpoint.offset(), self.list(ENDS).await?);
        if earlier.last().is_some_and(|newest| *newest >= through) {
            return Ok(());
        }
        let changed_at = end.registry.last().map_or(Timestamp::ZERO, |it| it.position.offset);
        let registries = self.list(REGISTRIES).await?;
        if !registries.contains(&changed_at) {
            self.put_value(REGISTRIES, changed_at, &end.registry).await?;
        }
        let rest = Base { registry: Vec::new(), ..end.clone() };
        self.put_value(ENDS, through, &(rest, changed_at)).await?;
        let older = registries.into_iter().filter(|time| *time < changed_at);
        let needless = earlier.into_iter().map(|it| path(ENDS, it));
        for path in needless.chain(older.map(|it| path(REGISTRIES, it))) {
            if_found(self.store.delete(&path).await)?;
        }
        Ok(())
    }

    pub(super) async fn end(&self) -> Result<End, Error> {
        let mut base = None;
        if let Some(&newest) = self.list(ENDS).await?.last() {
            let (rest, changed_at) = self.get_value(ENDS, newest).await?;
            base = Some(Base { registry: self.get_value(REGISTRIES, changed_at).await?, ..rest });
        }
        let mut position = base.as_ref().map(|it| it.checkpoint.stamp.position).unwrap_or_default();
        // Segments are uploaded side by side, so those beyond the base need not join up.
        let reached = position.offset;
        for after in self.list(SEGMENTS).await?.into_iter().filter(|after| *after >= reached) {
            if let Some(beyond) = self.open_if_sound(after).await? {
                position = std::cmp::max_by_key(position, beyond.directory.through, |it| it.offset);
            }
        }
        let mut heads = Vec::new();
        for replica in self.list(HEADS).await? {
            match self.get_value(HEADS, replica).await {
                Err(Error::Damaged(path)) => tracing::warn!(%path, "ignoring a damaged object"),
                head => heads.push(head?),
            }
        }
        Ok(End { base, position, heads })
    }

    /// Each replica has an object of its own, so none overwrites a proof that it has not looked at.
    pub(super) async fn note_head(&self, replica: u8, head: Position) -> Result<(), Error> {
        self.put_value(HEADS, Timestamp(replica.into()), &head).await
    }

    /// An abandoned history may have been archived, and even pruned, over the same stretch of time
    /// as `segment`. `end` is a base at or after its end.
    pub(super) async fn set_aside_abandoned(
        &self,
        segment: &Segment,
        end: &Base,
    ) -> Result<(), Error> {
        let span = segment.after().offset()..segment.through().offset;
        if !lineage::abandoned(&end.epochs).iter().any(|range| span.contains(&range.after)) {
            return Ok(());
        }
        for after in self.list(SEGMENTS).await?.into_iter().filter(|after| span.contains(after)) {
            let Some(opened) = self.open_if_sound(after).await? else { continue };
            if let Placement::Abandoned(_) | Placement::Missing { .. } =
                lineage::place(&end.epochs, &end.checkpoint.stamp, opened.directory.through)
            {
                let bytes = self.store.get(&opened.path).await?.bytes().await?;
                self.store.put(&path(ABANDONED, after), bytes.into()).await?;
                if_found(self.store.delete(&opened.path).await)?;
            }
        }
        for time in self.list(PRUNED).await? {
            if span.start < time && time < span.end {
                self.put_boundary(PRUNED, segment.boundary()).await?;
                if_found(self.store.delete(&path(PRUNED, time)).await)?;
            }
        }
        Ok(())
    }

    pub(super) async fn put_value(
        &self,
        folder: &str,
        time: Timestamp,
        value: &impl Serialize,
    ) -> Result<(), Error> {
        let mut bytes = Vec::new();
        checked::put_value(&mut bytes, value);
        Ok(self.store.put(&path(folder, time), bytes.into()).await.map(drop)?)
    }

    pub(super) async fn get_value<T: DeserializeOwned>(
        &self,
        folder: &str,
        time: Timestamp,
    ) -> Result<T, Error> {
        let path = path(folder, time);
        let mut bytes = self.store.get(&path).await?.bytes().await?;
        checked::take_value(&mut bytes, ARCHIVE)?.ok_or(Error::Damaged(path))
    }
}

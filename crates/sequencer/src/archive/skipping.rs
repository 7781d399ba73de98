//! The way out of a backlog that the store has no room for: the archive goes on from a fresh checkpoint.
//!
//! The archive keeps all that follows a member's anchor, and an anchor moves only once the archive has reached a later backup.
//! No backup is stored while the store is away, so that takes the whole backlog.
//!
//! **Invariant.** The log can go on from the archive's end at any moment, with a backup for every member. It holds because the
//! leader skips only what backups had covered before the new end was reached, and deletes nothing until the checkpoint there
//! is confirmed.

use stream::Timestamp;

use super::ends::ENDS;
use super::pruning::{GAPS, PRUNED};
use super::{Archive, Error, SEGMENTS, path};
use crate::entry::{Base, Boundary};
use crate::segment::Segment;

impl Archive<'_> {
    /// All up to `boundary` counts as archived and pruned from now on.
    pub(super) async fn skip_to(
        &self,
        boundary: &Boundary,
        uncovered: Option<&Segment>,
        end: &Base,
    ) -> Result<(), Error> {
        let mark = async || {
            let (Self { store, guard, serial, .. }, at) = (self, end.checkpoint.offset());
            if let Some(segment) = uncovered {
                self.upload(segment).await?;
            }
            let uploaded = uncovered.map(|it| path(SEGMENTS, it.after().offset()));
            guard.confirm(*store, *serial, at.0, uploaded.as_slice()).await?;
            self.store_end(end).await?;
            guard.read_back(*store, *serial, at.0, &[path(ENDS, at)]).await?;
            self.put_boundary(PRUNED, boundary).await
        };
        let mut marked = mark().await;
        for piece in self.list_reserve().await? {
            if marked.is_err() {
                self.delete(&piece.location).await?;
                marked = mark().await;
            }
        }
        marked?;
        let kept_before = self.list(GAPS).await?.pop().unwrap_or_default();
        self.delete_all(SEGMENTS, kept_before..boundary.at).await?;
        self.delete_all(PRUNED, Timestamp::ZERO..boundary.at).await
    }
}

//! A record of intent that takes no room, for a store so far over its quota that it accepts nothing but deletions.
//!
//! `intent/` holds two empty objects. Pruning deletes the second before it deletes segments that no marker covers yet,
//! and puts it back once the marker is stored. A store that has been lost or emptied lacks both, which says nothing.

use object_store::ObjectStoreExt;
use stream::Timestamp;

use super::{Archive, Error, path};

const INTENT: &str = "intent";
const ALWAYS_THERE: Timestamp = Timestamp(0);
const THERE_AT_REST: Timestamp = Timestamp(1);

impl Archive<'_> {
    pub(super) async fn declare_unmarked_pruning(&self) -> Result<(), Error> {
        self.delete(&path(INTENT, THERE_AT_REST)).await
    }

    /// Whether segments that are missing just after the marker have been pruned, and not lost.
    pub(super) async fn has_unmarked_pruning(&self) -> Result<bool, Error> {
        Ok(self.list(INTENT).await? == [ALWAYS_THERE])
    }

    /// Only while the marker covers all that has been pruned.
    pub(super) async fn clear_intent(&self) -> Result<(), Error> {
        let listed = self.list(INTENT).await?;
        for name in [THERE_AT_REST, ALWAYS_THERE].into_iter().filter(|it| !listed.contains(it)) {
            self.store.put(&path(INTENT, name), "".into()).await?;
        }
        Ok(())
    }
}

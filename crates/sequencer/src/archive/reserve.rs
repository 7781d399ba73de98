//! Ballast objects, which hold the room that a full archive needs before it can free any.
//!
//! A segment may go only once what is [kept](super::kept) of it is stored, and then the marker. `reserve/N` is noise,
//! which is given up for those and for nothing else. No segment is uploaded until the reserve is whole again.

use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStoreExt};
use stream::Timestamp;

use super::{Archive, Error, path};

const RESERVE: &str = "reserve";
/// Each is larger than a segment. The second is for when an upload that was under way takes the first's room.
const PIECES: u64 = 2;
/// Even a small copy takes a few blocks, with its folder and its mark.
const LEAST_PIECE_BYTES: u64 = 16 << 10;

impl Archive<'_> {
    pub(super) async fn list_reserve(&self) -> Result<Vec<ObjectMeta>, Error> {
        Ok(self.store.list(Some(&RESERVE.into())).try_collect().await?)
    }

    /// Makes it enough for a segment of this weight, with a quarter to spare so that it seldom has to grow.
    pub(super) async fn fill_reserve(&self, weight: u64) -> Result<(), Error> {
        let listed = self.list_reserve().await?;
        for piece in (0..PIECES).map(|number| path(RESERVE, Timestamp(number))) {
            if !listed.iter().any(|it| it.location == piece && it.size >= weight) {
                // Zeros would take no room on a file system that compresses.
                let mut noise = vec![0; (weight + weight / 4).max(LEAST_PIECE_BYTES) as usize];
                let seed = piece.as_ref().as_bytes();
                blake3::Hasher::new().update(seed).finalize_xof().fill(&mut noise);
                self.store.put(&piece, noise.into()).await?;
            }
        }
        Ok(())
    }
}

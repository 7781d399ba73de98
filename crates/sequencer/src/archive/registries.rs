//! The registry of the archive's checkpoint, as a chain of pieces.
//!
//! `registries/T` holds a run of changes that ends with the one at time `T`, and names the piece before it.
//! A full piece never changes, so a change of the registry stores only the last piece again.
//!
//! **Invariant:** where a piece ends depends only on the changes up to there. So no replica deletes a full piece
//! that another needs, however far it lags.

use std::time::Duration;

use base::version::{Feature, Protocol};
use stream::Timestamp;

use super::key::Place;
use super::records::{if_found, if_sound};
use super::{Archive, Error, path};
use crate::entry::RegistryChange;

pub(super) const REGISTRIES: &str = "registries";
/// A piece is full once its changes' common parts have this size. It is part of the format.
const PIECE_BYTES: usize = 4 << 20;
/// How often, in the log's time, one piece is read back, so that damage is mended before it is needed.
const SCRUB_EVERY: Duration = Duration::from_secs(10);

/// Its changes, and the name of the piece before it.
type Piece = (Vec<RegistryChange>, Option<Timestamp>);

fn name_of(changes: &[RegistryChange]) -> Timestamp {
    changes.last().map_or(Timestamp::ZERO, |it| it.position.offset)
}

impl Archive<'_> {
    /// Stores the pieces that are missing, and mends those whose turn has come between the last checkpoint and
    /// the one `through`. Returns the name of the last, and those that are needless once that checkpoint is stored.
    pub(super) async fn store_registry(
        &self,
        registry: &[RegistryChange],
        last_checkpoint: Option<Timestamp>,
        through: Timestamp,
    ) -> Result<(Timestamp, Vec<Timestamp>), Error> {
        let is_chained = Protocol::of(self.key.version).allows(Feature::DirectoryRows);
        let mut bytes = 0;
        let chain = Vec::from_iter(registry.split_inclusive(|change| {
            bytes = if bytes < PIECE_BYTES { bytes } else { 0 } + change.submission.common.len();
            bytes >= PIECE_BYTES
        }));
        // A replica that still writes format 4 spares these too, since another may have passed the upgrade.
        let spared = Vec::from_iter(chain.iter().map(|it| name_of(it)));
        let pieces = if is_chained && !chain.is_empty() { chain } else { vec![registry] };
        let names = Vec::from_iter(pieces.iter().map(|it| name_of(it)));

        let period = |time: Timestamp| (u128::from(time.0) / SCRUB_EVERY.as_micros()) as usize;
        let due = last_checkpoint.map_or(usize::MAX, |it| period(it).abs_diff(period(through)));
        let mut stored = self.list(REGISTRIES).await?;
        for (place, (piece, &name)) in pieces.iter().zip(&names).enumerate() {
            let is_due = (period(through) + place) % pieces.len() < due;
            let is_lost = async || match self.get_piece(name).await {
                Err(Error::Unreadable(_)) => Ok(false),
                found => found.map(|it| it.is_none()),
            };
            if !stored.contains(&name) || (is_due && is_lost().await?) {
                let path = &path(REGISTRIES, name);
                match is_chained {
                    true => self.put_value(path, &(piece, names[..place].last())).await?,
                    false => self.put_value(path, piece).await?,
                }
            }
        }
        stored.retain(|it| *it < name_of(registry) && !spared.contains(it));
        Ok((name_of(registry), stored))
    }

    /// `None` if any piece is damaged or missing.
    pub(super) async fn get_registry(
        &self,
        changed_at: Timestamp,
    ) -> Result<Option<Vec<RegistryChange>>, Error> {
        let (mut pieces, mut next) = (Vec::new(), Some(changed_at));
        while let Some(name) = next {
            let Some((changes, before)) = self.get_piece(name).await? else { return Ok(None) };
            pieces.push(changes);
            next = before;
        }
        Ok(Some(pieces.into_iter().rev().flatten().collect()))
    }

    async fn get_piece(&self, name: Timestamp) -> Result<Option<Piece>, Error> {
        let path = path(REGISTRIES, name);
        let Some(found) = if_found(self.fetch(&path, None).await)? else { return Ok(None) };
        let record = self.key.take_bytes(found.bytes, Place::start_of(&path))?;
        let piece = record.and_then(|(version, value)| {
            match Protocol::of(version).allows(Feature::DirectoryRows) {
                true => postcard::from_bytes(&value).ok(),
                false => Some((postcard::from_bytes(&value).ok()?, None)),
            }
        });
        if_sound(piece.ok_or(Error::Damaged(path)))
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use object_store::memory::InMemory;
    use stream::{Class, Position, Submission};

    use super::*;
    use crate::archive::{Guard, Key};

    fn change(at: u64, bytes: usize) -> RegistryChange {
        let submission = Submission {
            class: Class::Registry,
            expires_at: Timestamp::MAX,
            once: None,
            common: vec![0; bytes].into(),
            parts: Default::default(),
        };
        RegistryChange {
            position: Position { offset: Timestamp(at), ..Position::default() },
            submission,
        }
    }

    #[test]
    fn a_replica_that_still_writes_format_4_spares_the_full_pieces_of_one_that_has_passed_the_upgrade()
     {
        let (store, guard) = (InMemory::new(), Guard::new("ledger", "", 0));
        let needless_after = |protocol: Protocol, registry: &[RegistryChange]| {
            let archive = Archive {
                store: &store,
                guard: &guard,
                key: &Key::new([1; 32]).writing(protocol.version()),
                serial: 0,
                directories: &Default::default(),
                patrol: &Default::default(),
                failed_read: &Default::default(),
                beginnings: &Default::default(),
                local: &Default::default(),
                lineage: &Default::default(),
            };
            block_on(archive.store_registry(registry, None, name_of(registry))).unwrap().1
        };
        let registry = [change(1, PIECE_BYTES), change(2, 1), change(3, 1)];
        assert_eq!(needless_after(Protocol::default(), &registry[..2]), []);
        assert_eq!(needless_after(Protocol::OLDEST, &registry), [Timestamp(2)]);
    }
}

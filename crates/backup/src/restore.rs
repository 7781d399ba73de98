//! Builds a store from the backup that reaches furthest, whichever replica made it.

use std::cmp::Reverse;
use std::mem;

use futures::{StreamExt, stream::iter};
use store::{Changes, Store, StoreError};
use stream::Timestamp;

use crate::chain::{Listing, Name, Piece};
use crate::journal::{Bookmark, Place};
use crate::rows::Decoder;
use crate::{BackupError, Damage, Vault};

const PIECES_FETCHED_AHEAD: usize = 8;
const MAX_ROWS_PER_WRITE: usize = 10_000;

pub struct Restored<S> {
    /// With the backup's offset. `None` if the object store answered, and has no sound backup that
    /// reaches far enough.
    pub backup: Option<(S, Timestamp)>,
    /// What stood in the way of a later backup.
    pub damage: Vec<Damage>,
}

/// Restores the newest sound backup, provided that it reaches `at_least`. It must be under the keys
/// that the vault has as announced, or else be one that an operator [vouches for](Vault::vouching_for).
///
/// `empty_store` is called for each backup that is tried. A store that is not returned holds a
/// mixture of times, so the caller must keep it from ever being used, even after a crash.
pub async fn restore<S: Store>(
    vault: &Vault,
    at_least: Timestamp,
    mut empty_store: impl FnMut() -> Result<S, StoreError>,
) -> Result<Restored<S>, BackupError> {
    let mut unsound: Vec<(Name, Damage)> = Vec::new();
    loop {
        // Listed afresh each time: a piece may be gone because a twin has made a better chain.
        vault.check().await?;
        let mut listing = vault.list().await?;
        vault.check_label().await?;
        let mut damage = Vec::new();
        for (name, found) in &unsound {
            listing.remove(name);
            damage.push(found.clone());
        }
        let (chain, gap) = choose(vault, listing, at_least);
        if damage.is_empty() {
            damage.extend(gap);
        }
        let Some(tip) = chain.last().map(|piece| piece.name) else {
            return Ok(Restored { backup: None, damage });
        };
        let store = empty_store()?;
        if let Err(found) = apply(vault, &chain, &store).await? {
            vault.check_label().await?;
            unsound.push(found);
            continue;
        }
        let journal_from = Place::at(tip.offset);
        store.write(
            &Bookmark { tip: Some(tip), copy_from: None, journal_from }.with_trimming(&[]),
        )?;
        return Ok(Restored { backup: Some((store, tip.offset)), damage });
    }
}

/// The best chain without a gap, which may be empty, and the first gap that was met on the way.
fn choose(
    vault: &Vault,
    mut listing: Listing,
    at_least: Timestamp,
) -> (Vec<Piece>, Option<Damage>) {
    let mut tips: Vec<_> =
        listing.names().filter(|name| name.is_backup && name.offset >= at_least).collect();
    let has_any = !tips.is_empty();
    tips.retain(|tip| vault.trusts(tip));
    if has_any && tips.is_empty() {
        return (Vec::new(), Some(Damage::Unvouched));
    }
    // A chain of its own is one that the replica can carry on with.
    tips.sort_by_key(|name| Reverse((name.rank(), name.replica == vault.replica)));
    let mut gap = None;
    for tip in tips {
        match listing.take_chain(&tip) {
            Ok(chain) => return (chain, gap),
            Err(hash) => gap = gap.or_else(|| Some(vault.missing(tip.replica, hash))),
        }
    }
    (Vec::new(), gap)
}

async fn apply(
    vault: &Vault,
    chain: &[Piece],
    store: &dyn Store,
) -> Result<Result<(), (Name, Damage)>, BackupError> {
    let fetches = chain.iter().map(async |piece| (piece.name, vault.get(&piece.name).await));
    let mut fetched = iter(fetches).buffered(PIECES_FETCHED_AHEAD);
    let mut changes = Changes::new();
    while let Some((name, rows)) = fetched.next().await {
        let rows = match rows? {
            Ok(rows) => rows,
            Err(damage) => return Ok(Err((name, damage))),
        };
        let mut rows = Decoder::new(&rows);
        while !rows.is_finished() {
            let Some((key, value)) = rows.take() else {
                return Ok(Err((name, vault.altered(&name))));
            };
            changes.insert(key, value);
            if changes.len() >= MAX_ROWS_PER_WRITE {
                store.write(&mem::take(&mut changes))?;
            }
        }
        store.write(&mem::take(&mut changes))?;
    }
    Ok(Ok(()))
}

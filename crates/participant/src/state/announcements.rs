//! What a party's users have said that they are about to enter. The log orders these, so that of two users who
//! enter one deal at once, the later knows of the earlier before anything can settle. No vote depends on them.

use std::time::Duration;

use ledger::{Offset, Party, Reference};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError, Transaction};

use crate::state::schema::ANNOUNCEMENTS;

/// Far longer than a browser waits for its send.
const KEPT_FOR: Duration = Duration::from_secs(600);
const MAX_KEPT: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub author: u32,
    /// An offer has none.
    pub submitter: Option<Party>,
    /// A trade's id, or an offer's reference.
    pub id: Reference,
    pub leg_hashes: Vec<u32>,
}

/// Oldest first.
pub fn recent(
    db: &dyn Read,
    party: &Party,
    now: Offset,
) -> Result<Vec<(Offset, Announcement)>, StoreError> {
    let mut all = ANNOUNCEMENTS.get(db, party)?.unwrap_or_default();
    all.retain(|(at, _)| now < at.plus(KEPT_FOR));
    Ok(all)
}

pub fn add(
    db: &mut Transaction,
    party: &Party,
    new: Announcement,
    now: Offset,
) -> Result<(), StoreError> {
    let mut all = recent(db, party, now)?;
    all.push((now, new));
    all.drain(..all.len().saturating_sub(MAX_KEPT));
    ANNOUNCEMENTS.put(db, party, &all);
    Ok(())
}

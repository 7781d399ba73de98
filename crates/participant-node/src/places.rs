//! The bound on calls in progress.
//!
//! A call can keep its place for as long as it likes, so one party could take them all. Once the
//! common ones are gone, each caller therefore has a few of its own. Tokens that allow the same are
//! one caller, or a party could make itself many by signing in again.
//!
//! Under overload a caller's batch is held, and takes its spare places too. So it has as many again for
//! the calls that cancel, hold or revoke, and for its other changes.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use api::token::Claims;
use api::v1;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Calls in progress, streams and unattended requests together.
pub const COMMON_PLACES: usize = 32_768;
const SPARE_PLACES_EACH: usize = 256;
/// How many callers can be using their spare places at once.
const MAX_CALLERS_ON_SPARES: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Ordinary,
    /// The call amends or grants something, for which other calls may be waiting.
    Change,
    /// The call may cancel, hold, shorten or revoke something.
    Retraction,
}

impl Purpose {
    pub fn of_amendment(hold: v1::Hold, settle_by: u64, date: &str) -> Self {
        if api::counts_with_holds(hold, settle_by > 0 || !date.is_empty()) {
            Self::Retraction
        } else {
            Self::Change
        }
    }
}

pub struct Places {
    common: Arc<Semaphore>,
    /// By purpose, and then by a keyed hash of what the caller's token allows.
    spare: [Mutex<HashMap<u64, Arc<Semaphore>>>; 3],
}

impl Places {
    pub fn new() -> Self {
        Self { common: Arc::new(Semaphore::new(COMMON_PLACES)), spare: Default::default() }
    }

    pub fn take(&self, claims: &Claims, purpose: Purpose) -> Option<OwnedSemaphorePermit> {
        self.common.clone().try_acquire_owned().ok().or_else(|| self.take_spare(claims, purpose))
    }

    fn take_spare(&self, claims: &Claims, purpose: Purpose) -> Option<OwnedSemaphorePermit> {
        let mut spare = self.spare[purpose as usize].lock();
        let caller = spare.hasher().hash_one((&claims.read, &claims.act));
        if !spare.contains_key(&caller) {
            spare.retain(|_, places| places.available_permits() < SPARE_PLACES_EACH);
            if spare.len() == MAX_CALLERS_ON_SPARES {
                return None;
            }
        }
        let own = spare.entry(caller).or_insert_with(|| Semaphore::new(SPARE_PLACES_EACH).into());
        own.clone().try_acquire_owned().ok()
    }
}

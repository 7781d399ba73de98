//! What the calls that amend or cancel have in common.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ledger::{Code, Offset, Problem};
use participant::ChangeCall;
use tokio::time::timeout;

use crate::places::Purpose;
use crate::service::{Caller, reach};
use crate::shared::Shared;

const CHECK_QUOTA_EVERY: Duration = Duration::from_millis(250);

/// When a change reached the node. It may have to wait, and must not count what comes meanwhile as seen.
pub struct Arrival {
    offset: Offset,
    reckoned: Offset,
    uptime: Duration,
}

impl Arrival {
    pub fn now(shared: &Shared) -> Result<Self, Problem> {
        Ok(Self {
            offset: shared.ask(|it| Ok(it.offset()))?,
            reckoned: shared.now(),
            uptime: shared.uptime(),
        })
    }

    pub fn into_call(self, shared: &Shared, id: String, min_offset: u64) -> ChangeCall {
        let seen = self.offset.max(Offset(min_offset));
        ChangeCall {
            id,
            seen,
            reckoned: Some(self.reckoned),
            waited: shared.uptime() - self.uptime,
        }
    }
}

/// Waits for a change's `min_offset`. A client that has seen a lost history may still take its consent back.
pub async fn reach_for(
    purpose: Purpose,
    shared: &Shared,
    caller: &Caller,
    min_offset: u64,
) -> Result<(), Problem> {
    match reach(shared, caller, min_offset).await {
        Err(it) if it.code == Code::OffsetAbandoned && purpose == Purpose::Retraction => Ok(()),
        reached => reached,
    }
}

/// For the read of a revision, which may be for an earlier deadline, so that no quota may hold it up. While a
/// barrier would have to wait, the node goes by its clock. A revision that is too old can only cause a conflict.
pub async fn reach_present(
    shared: &Arc<Shared>,
    caller: &Caller,
    min_offset: u64,
) -> Result<(), Problem> {
    let (now, mut barrier) = (shared.now(), pin!(caller.while_live(shared.catch_up())));
    let least = loop {
        match timeout(CHECK_QUOTA_EVERY, &mut barrier).await {
            Ok(Ok(())) => break min_offset,
            _ if shared.is_over_quota() => break min_offset.max(now.0),
            Ok(Err(problem)) => return Err(problem),
            Err(_) => {}
        }
    };
    reach_for(Purpose::Retraction, shared, caller, least).await
}

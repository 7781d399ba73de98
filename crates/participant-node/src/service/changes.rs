//! What the calls that amend or cancel have in common.

use std::time::Duration;

use ledger::{Offset, Problem};
use participant::ChangeCall;

use crate::shared::Shared;

/// When a change reached the node. It may have to wait, and must not count what comes meanwhile as seen.
pub struct Arrival {
    offset: Offset,
    uptime: Duration,
}

impl Arrival {
    pub fn now(shared: &Shared) -> Result<Self, Problem> {
        Ok(Self { offset: shared.ask(|it| Ok(it.offset()))?, uptime: shared.uptime() })
    }

    pub fn into_call(self, shared: &Shared, id: String, min_offset: u64) -> ChangeCall {
        let seen = self.offset.max(Offset(min_offset));
        ChangeCall { id, seen, waited: shared.uptime() - self.uptime }
    }
}

//! What a change takes along on every try, so that the log can decide on it: an id, and what its caller had seen.

use std::time::{Duration, Instant};

use api::v1;
use ledger::{Amendment, Offset, Problem};

use crate::Client;
use crate::client::rpc;

/// An answer may have been this long on its way, which makes the call seem older than it is.
const WAY_BACK: Duration = Duration::from_millis(500);

pub fn new_change_id() -> String {
    rand::random::<u128>().to_string()
}

impl Client {
    /// An offset that follows every change which was confirmed before this call, and none that came while it waited for
    /// a node. The read counts against the quota of holds if the change does.
    pub(crate) async fn offset_before_change(
        &self,
        counts_with_holds: bool,
    ) -> Result<Offset, Problem> {
        let request = v1::GetOffsetRequest {
            before_change: counts_with_holds,
            before_ordinary_change: !counts_with_holds,
        };
        let (seen, began) = (self.highest_offset(), Instant::now());
        let answer = self.call(request, rpc!(get_offset)).await?;
        let offset = self.observe(answer.offset);
        let began_at = offset.max(Offset(answer.now)).plus(WAY_BACK).minus(began.elapsed());
        Ok(offset.min(began_at.max(seen)))
    }

    /// Nothing may delay a hold that changes nothing else, and one that names a revision has said what its caller saw.
    pub(crate) async fn as_of(&self, amendment: &Amendment) -> Result<u64, Problem> {
        if amendment.only_holds() || amendment.if_revision.is_some() {
            return Ok(0);
        }
        let is_urgent =
            api::counts_with_holds(amendment.hold.into(), amendment.settle_by.is_some());
        Ok(self.offset_before_change(is_urgent).await?.0)
    }
}

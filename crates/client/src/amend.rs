//! What a change takes along on every try, so that the log can decide on it: an id, and what its caller had seen.
//!
//! **Invariant: an `as_of` of the library's choosing is no later than the start of its call.** A node's clock is a lower
//! bound on the log's time, and an answer's way back only makes the call seem older. So the latest reckoning is the best.

use std::time::Instant;

use api::v1;
use ledger::{Amendment, Code, Offset, Problem};

use crate::Client;
use crate::client::rpc;

/// After a conflict the start is reckoned so many times more, since a slow answer may have caused it.
pub const CLOSER_READS: usize = 4;

pub fn new_change_id() -> String {
    rand::random::<u128>().to_string()
}

/// One change of an offer, with which nothing else has changed that offer from `after` through `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeSpan {
    /// When the offer had last been changed or made before. It is zero for the making itself.
    pub after: Offset,
    pub offset: Offset,
}

impl ChangeSpan {
    pub(crate) fn of(offer: &v1::Offer) -> Option<Self> {
        offer.change.map(|it| Self { after: Offset(it.after), offset: Offset(it.offset) })
    }
}

impl Client {
    /// How far the log had surely come when this was called. The read counts against the quota of holds if the change does.
    pub(crate) async fn offset_before_change(
        &self,
        counts_with_holds: bool,
    ) -> Result<Offset, Problem> {
        let seen = self.highest_offset();
        Ok(self.reckon_offset_at(Instant::now(), counts_with_holds).await?.max(seen))
    }

    async fn reckon_offset_at(
        &self,
        moment: Instant,
        counts_with_holds: bool,
    ) -> Result<Offset, Problem> {
        let request = v1::GetOffsetRequest {
            before_change: counts_with_holds,
            before_ordinary_change: !counts_with_holds,
        };
        let answer = self.call(request, rpc!(get_offset)).await?;
        Ok(self.observe(answer.offset).min(Offset(answer.now).minus(moment.elapsed())))
    }

    /// Makes a change as of the start of this call. After a conflict it may call `change` once more, with a closer
    /// reckoning. The reads count against the quota of holds if `counts_with_holds`.
    pub async fn as_of_now<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        counts_with_holds: bool,
        change: impl Fn(Offset) -> F,
    ) -> Result<T, Problem> {
        let began = Instant::now();
        let as_of = self.offset_before_change(counts_with_holds).await?;
        let conflict = match change(as_of).await {
            Err(conflict @ Problem { code: Code::IdConflict, .. }) => conflict,
            answer => return answer,
        };
        let mut closer = as_of;
        for _ in 0..CLOSER_READS {
            let Ok(offset) = self.reckon_offset_at(began, counts_with_holds).await else { break };
            closer = closer.max(offset);
        }
        if as_of < closer { change(closer).await } else { Err(conflict) }
    }

    /// Nothing may delay a hold that changes nothing else, and one that names a revision has said what its caller saw.
    pub(crate) async fn amend<T, F: Future<Output = Result<T, Problem>>>(
        &self,
        amendment: Amendment,
        change: impl Fn(Offset) -> F,
    ) -> Result<T, Problem> {
        if amendment.only_holds() || amendment.if_revision.is_some() {
            return change(Offset::ZERO).await;
        }
        let is_urgent =
            api::counts_with_holds(amendment.hold.into(), amendment.settle_by.is_some());
        self.as_of_now(is_urgent, change).await
    }
}

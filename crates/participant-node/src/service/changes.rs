//! What the calls that amend or cancel have in common.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ledger::{Amendment, Code, Offset, Problem};
use participant::Tie;
use tokio::time::timeout;

use crate::places::Purpose;
use crate::service::{Caller, reach};
use crate::shared::Shared;

const CHECK_QUOTA_EVERY: Duration = Duration::from_millis(250);

/// Reads what a request says that its caller had seen. An offset that the log has yet to reach would cover any change.
pub async fn parse_as_of(
    shared: &Arc<Shared>,
    caller: &Caller,
    as_of: u64,
) -> Result<Option<Offset>, Problem> {
    let (as_of, is_ahead) = (Offset(as_of), || shared.ask(|it| Ok(it.offset().0 < as_of)));
    if is_ahead()? {
        reach_present(shared, caller, 0).await?;
    }
    if is_ahead()? {
        let rule = "The log has not reached `as_of`. Give an offset that a node has reported";
        return Err(Problem::new(Code::InvalidRequest, rule));
    }
    Ok(Some(as_of).filter(|it| *it != Offset::ZERO))
}

/// An amendment that says nothing of what its caller had seen could undo any hold that comes while it is on its way.
pub async fn parse_tie(
    shared: &Arc<Shared>,
    caller: &Caller,
    amendment: &Amendment,
    (id, as_of): (String, u64),
) -> Result<Tie, Problem> {
    if amendment.only_holds() {
        return Ok(Tie { id, as_of: None });
    }
    if as_of == 0 && amendment.if_revision.is_none() && !amendment.is_plain_hold() {
        let rule = "A release, a priority or a deadline needs `as_of` or `if_revision`. Give the \
                    `offset` or the `revision` of the status on which you decided";
        return Err(Problem::new(Code::InvalidRequest, rule));
    }
    Ok(Tie { id, as_of: parse_as_of(shared, caller, as_of).await? })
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

/// For the read before a change, which may be an earlier deadline, so that no quota may hold it up. While a
/// barrier would have to wait, the node goes by its clock. An offset that is too old can only cause a conflict.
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

//! The calls that name no party, and that any good token may make.

use std::sync::Arc;

use api::token::Parties;
use api::{ReadAt, v1};
use ledger::{Party, Problem};
use seal::ConsortiumKeys;

use crate::service::Caller;
use crate::shared::Shared;

pub async fn get_registry(
    shared: &Arc<Shared>,
    _: Caller,
    body: v1::GetRegistryRequest,
) -> Result<v1::GetRegistryResponse, Problem> {
    if body.catch_up {
        shared.catch_up().await?;
    }
    shared.ask(|snapshot| {
        Ok(v1::GetRegistryResponse::new(
            &snapshot.registry()?,
            snapshot.offset(),
            snapshot.context().me(),
        ))
    })
}

/// A replica that lags would show days that governance has replaced, so it catches up first.
pub async fn get_calendar(
    shared: &Arc<Shared>,
    _: Caller,
    _: v1::GetCalendarRequest,
) -> Result<v1::Calendar, Problem> {
    shared.catch_up().await?;
    shared.ask(|snapshot| Ok(snapshot.context().calendar().into()))
}

pub async fn get_public_keys(
    shared: &Arc<Shared>,
    caller: Caller,
    _: v1::GetPublicKeysRequest,
) -> Result<ConsortiumKeys, Problem> {
    Ok(shared.read(&caller.account, ReadAt::Latest, |snapshot, _| snapshot.public_keys()).await?.1)
}

pub async fn get_access(
    shared: &Arc<Shared>,
    caller: Caller,
    _: v1::GetAccessRequest,
) -> Result<v1::GetAccessResponse, Problem> {
    shared.ask(|snapshot| {
        let hosted = snapshot.hosted_parties()?;
        let among = |allowed: &Parties| {
            let parties = hosted.iter().filter(|it| allowed.contains(it));
            parties.map(Party::to_string).collect()
        };
        Ok(v1::GetAccessResponse {
            read: among(&caller.claims.read),
            act: among(&caller.claims.act),
        })
    })
}

pub async fn get_offset(
    shared: &Arc<Shared>,
    _: Caller,
    _: v1::GetOffsetRequest,
) -> Result<v1::GetOffsetResponse, Problem> {
    let offset = shared.ask(|snapshot| Ok(snapshot.offset()))?;
    let lag_ms = shared.lag(offset)?.as_millis().try_into().unwrap_or(u32::MAX);
    Ok(v1::GetOffsetResponse { offset: offset.0, lag_ms, now: shared.now().max(offset).0 })
}

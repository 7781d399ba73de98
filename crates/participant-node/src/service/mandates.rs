//! The calls that change and list mandates.

use std::sync::Arc;

use api::{ReadAt, convert_all, optional, try_convert_all, v1};
use ledger::{Mandate, Offset, Problem};
use participant::{ChangeMandates, LedgerSnapshot, MandateChange};

use crate::service::changes::parse_as_of;
use crate::service::{Caller, reach};
use crate::shared::Shared;

pub async fn set_mandates(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::SetMandatesRequest,
) -> Result<v1::SetMandatesResponse, Problem> {
    let grantor = caller.acting_for(&body.grantor)?;
    let (mut revoke, grant): (Vec<_>, _) =
        (try_convert_all(body.revoke)?, try_convert_all(body.grant)?);
    let timeline = shared.timeline()?;
    let expires_at = timeline.deadline("`expires_at`", Offset(body.expires_at))?;
    for Mandate { terms, .. } in &grant {
        timeline.deadline("A mandate's `expires_at`", terms.expires_at)?;
    }
    if body.renew {
        revoke.extend(grant.iter().map(Mandate::revocation));
    }
    let id = Some(body.change_id).filter(|id| !id.is_empty());
    let id = id.unwrap_or_else(|| rand::random::<u128>().to_string());
    let change = MandateChange { grantor, revoke, grant, id, expires_at };
    let command =
        ChangeMandates::new(change).as_of(parse_as_of(shared, &caller, body.as_of).await?);
    let offset = shared.run(&caller, command).await?;
    Ok(v1::SetMandatesResponse { offset: offset.0 })
}

pub async fn list_mandates(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::ListMandatesRequest,
) -> Result<v1::ListMandatesResponse, Problem> {
    if body.before_change {
        caller.acting_for(&body.grantor)?;
        caller.while_live(shared.catch_up()).await?;
        let offset = shared.ask(|it| Ok(it.offset()))?.0;
        return Ok(v1::ListMandatesResponse { offset, mandates: Vec::new() });
    }
    let (grantor, grantee) = match body.as_issuer {
        true => (body.grantor.parse()?, Some(caller.reading(&body.grantee)?)),
        false => (caller.reading(&body.grantor)?, optional(&body.grantee)?),
    };
    reach(shared, &caller, body.min_offset).await?;
    let list = move |snapshot: &LedgerSnapshot, _| match &grantee {
        Some(issuer) if body.as_issuer => snapshot.mandates_to_issuer(&grantor, issuer),
        grantee => snapshot.mandates(&grantor, grantee.as_ref()),
    };
    let (offset, mandates) = shared.read(&caller.account, ReadAt::Latest, list).await?;
    Ok(v1::ListMandatesResponse { offset: offset.0, mandates: convert_all(mandates) })
}

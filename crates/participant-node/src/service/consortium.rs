//! The calls that name no party, and that any good token may make.

use std::sync::Arc;

use api::token::Parties;
use api::{ReadAt, v1};
use commit::Roster;
use ledger::{Party, Problem};
use participant::LedgerSnapshot;
use seal::Directory;

use crate::service::changes::reach_present;
use crate::service::paging::{Listing, PageSizes};
use crate::service::{Caller, reach};
use crate::shared::Shared;

const PAGE: PageSizes = PageSizes { default: 10_000, most: 10_000 };
/// A look-up of no more names than this costs less than waking a thread for it.
const FEW_NAMES: usize = 64;

pub async fn get_registry(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::GetRegistryRequest,
) -> Result<v1::GetRegistryResponse, Problem> {
    match (body.catch_up, body.before_change) {
        (true, true) => reach_present(shared, &caller, 0).await?,
        (true, false) => shared.catch_up().await?,
        (false, _) => {}
    }
    let (query, listing) = (body.query()?, Listing::new("registry", ()));
    let (first, listed_at) = listing.start(&body.page_token)?;
    if first.is_some() {
        reach(shared, &caller, listed_at).await?;
    }
    let is_quick = query.as_ref().is_some_and(|it| {
        it.bics.is_empty() && it.parties.len() + it.instruments.len() + it.isins.len() <= FEW_NAMES
    });
    let account = caller.account.clone();
    let read = move |snapshot: &LedgerSnapshot| {
        let upgraded_at = snapshot.upgraded_at()?.0;
        let answer = |directory: &_| v1::GetRegistryResponse {
            upgraded_at,
            ..answer_with(snapshot, directory, body.without_members)
        };
        if let Some(query) = query {
            return Ok(answer(&snapshot.look_up(query)?));
        }
        let (page, mut next) = snapshot.registry_page(first, PAGE.choose(body.limit))?;
        let mut whole = answer(&page.directory);
        if body.limit == 0 && next.is_some() {
            account.list_whole(|| {
                while let Some(first) = next.take() {
                    let page;
                    (page, next) = snapshot.registry_page(Some(first), PAGE.choose(0))?;
                    let v1::GetRegistryResponse { parties, instruments, .. } =
                        answer(&page.directory);
                    whole.parties.extend(parties);
                    whole.instruments.extend(instruments);
                }
                Ok::<_, participant::CallError>(())
            })?;
        }
        Ok(v1::GetRegistryResponse {
            next_page_token: listing.token(next, snapshot.offset()),
            ..whole
        })
    };
    if is_quick {
        return shared.ask(read);
    }
    Ok(shared.read(&caller.account, ReadAt::Latest, |snapshot, _| read(snapshot)).await?.1)
}

fn answer_with(
    snapshot: &LedgerSnapshot,
    directory: &Directory,
    without_members: bool,
) -> v1::GetRegistryResponse {
    let (context, roster) = (snapshot.context(), snapshot.context().keyring.roster());
    let (edition, decision_timeout) = (roster.edition, roster.decision_timeout);
    let mut bare = Roster { edition, decision_timeout, ..Roster::default() };
    (bare.charter.protocol, bare.netting_agent) = (roster.protocol(), roster.netting_agent);
    let roster = if without_members { &bare } else { roster };
    v1::GetRegistryResponse {
        resumptions: context.numbering(),
        ..v1::GetRegistryResponse::of_parts(roster, directory, snapshot.offset(), context.me())
    }
}

/// A replica that lags would show days that governance has replaced, so it catches up first.
pub async fn get_calendar(
    shared: &Arc<Shared>,
    caller: Caller,
    _: v1::GetCalendarRequest,
) -> Result<v1::Calendar, Problem> {
    reach_present(shared, &caller, 0).await?;
    shared.ask(|snapshot| Ok(snapshot.context().calendar().into()))
}

/// Keys from before a rotation would refute a genuine receipt, so it catches up first.
pub async fn get_public_keys(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::GetPublicKeysRequest,
) -> Result<v1::PublicKeys, Problem> {
    reach_present(shared, &caller, 0).await?;
    let account = caller.account.clone();
    let read = move |snapshot: &LedgerSnapshot, _| match body.without_names {
        true => Ok(snapshot.keys_without_names()?.into()),
        false => account.list_whole(|| Ok(snapshot.public_keys()?.into())),
    };
    Ok(shared.read(&caller.account, ReadAt::Latest, read).await?.1)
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
    caller: Caller,
    body: v1::GetOffsetRequest,
) -> Result<v1::GetOffsetResponse, Problem> {
    if body.before_change || body.before_ordinary_change {
        if caller.claims.act == api::token::Parties::NONE {
            return Err(Problem::new(
                ledger::Code::PermissionDenied,
                "The token acts for no party",
            ));
        }
        reach_present(shared, &caller, 0).await?;
    }
    let offset = shared.ask(|snapshot| Ok(snapshot.offset()))?;
    let lag_ms = shared.lag(offset)?.as_millis().try_into().unwrap_or(u32::MAX);
    Ok(v1::GetOffsetResponse { offset: offset.0, lag_ms, now: shared.now().max(offset).0 })
}

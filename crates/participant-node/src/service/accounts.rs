//! The calls that set and list the states of accounts.

use std::sync::Arc;

use api::{ReadAt, convert_all, v1};
use ledger::{AccountName, AccountSetting, AccountState, Code, Offset, Problem};
use participant::{LedgerSnapshot, SetAccount, Tie};

use crate::service::changes::parse_as_of;
use crate::service::paging::{Listing, PageSizes};
use crate::service::{Caller, reach};
use crate::shared::{Shared, not_ready};

const PAGE_SIZES: PageSizes = PageSizes { default: 1000, most: 10_000 };

pub async fn set_account(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::SetAccountRequest,
) -> Result<v1::SetAccountResponse, Problem> {
    caller.acting_for(&body.party)?;
    let setting = AccountSetting::try_from(&body)?;
    let opens = setting.state == AccountState::Open;
    let as_of = if opens { parse_as_of(shared, &caller, body.as_of).await? } else { None };
    let id = Some(body.change_id).filter(|id| !id.is_empty());
    let id = id.unwrap_or_else(|| rand::random::<u128>().to_string());
    let offset = shared.run(&caller, SetAccount::new(setting, Tie { id, as_of })).await?;
    // If the log loses a freeze or a closure, only this store can tell the operator to make it again.
    if !opens {
        let serving = shared.serving()?;
        let synced = serving.stop.run_until_cancelled(serving.flusher.sync()).await;
        synced.flatten().ok_or_else(|| not_ready("its store"))?;
    }
    Ok(v1::SetAccountResponse { offset: offset.0 })
}

pub async fn list_accounts(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::ListAccountsRequest,
) -> Result<v1::ListAccountsResponse, Problem> {
    let (party, as_issuer) = (caller.reading(&body.party)?, body.as_issuer);
    let only = match (body.account.as_str(), as_issuer) {
        ("", _) => None,
        (name, false) => Some(AccountName::parse_for(&party, "account", name)?),
        (_, true) => {
            return Err(Problem::new(
                Code::InvalidRequest,
                "`account` does not go with `as_issuer`",
            ));
        }
    };
    let listing = Listing::new("accounts", (&party, as_issuer));
    let (first, earlier) = listing.start::<AccountName>(&body.page_token)?;
    reach(shared, &caller, body.min_offset.max(earlier)).await?;
    let page_size = PAGE_SIZES.choose(body.page_size);
    let list = move |it: &LedgerSnapshot, _| {
        Ok(match only {
            Some(name) => ((vec![it.account_status(name)?], None), Vec::new()),
            None if as_issuer => (
                it.frozen_by_issuer(&party, first.as_ref(), page_size)?,
                it.awaiting_issuer(&party)?,
            ),
            None => (it.own_accounts(&party, first.as_ref(), page_size)?, Vec::new()),
        })
    };
    let (offset, ((accounts, next), awaiting)) =
        shared.read(&caller.account, ReadAt::Latest, list).await?;
    Ok(v1::ListAccountsResponse {
        offset: offset.0,
        accounts: convert_all(accounts),
        next_page_token: listing.token(next, offset),
        instruments_frozen_by_resumption: convert_all(awaiting),
    })
}

pub async fn list_account_changes(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::ListAccountChangesRequest,
) -> Result<v1::ListAccountChangesResponse, Problem> {
    let party = caller.reading(&body.party)?;
    let after = shared.timeline()?.lower_bound("`after`", Offset(body.after))?;
    reach(shared, &caller, body.min_offset.max(after.0)).await?;
    let page_size = PAGE_SIZES.choose(body.page_size);
    let list = move |it: &LedgerSnapshot, _| it.account_changes(&party, after, page_size);
    let (_, (changes, through)) = shared.read(&caller.account, ReadAt::Latest, list).await?;
    Ok(v1::ListAccountChangesResponse { offset: through.0, changes: convert_all(changes) })
}

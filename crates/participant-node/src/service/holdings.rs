//! The calls that read what a party holds or has issued.

use std::sync::Arc;

use api::{ReadAt, convert_all, optional, v1};
use ledger::{AccountName, Code, Party, Problem};
use participant::{Cursor, Holdings, LedgerSnapshot};

use crate::service::Caller;
use crate::service::paging::{Listing, PageSizes};
use crate::shared::Shared;

const PAGE_SIZES: PageSizes = PageSizes { default: 1000, most: 10_000 };

pub async fn get_balances(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::GetBalancesRequest,
) -> Result<v1::GetBalancesResponse, Problem> {
    let (party, instrument) = (caller.reading(&body.party)?, optional(&body.instrument)?);
    let account = chosen_account(&party, &body.account, body.all_accounts, body.as_issuer)?;
    let holdings = Holdings { party, instrument, as_issuer: body.as_issuer, account };
    let is_whole = body.page_size == 0;
    let page_size = PAGE_SIZES.choose(if is_whole { u32::MAX } else { body.page_size });
    let listing = listing_of("balances", &holdings);
    let (earlier, first) = listing.start(&body.page_token)?.0.unzip();
    let quota = caller.account.clone();
    let read = move |snapshot: &LedgerSnapshot, at| {
        let list =
            |size| snapshot.balance_page(&holdings, at, first.as_ref(), size, body.with_emptied);
        match list(page_size)? {
            (_, Some(_)) if is_whole => quota.list_whole(|| list(usize::MAX)),
            page => Ok(page),
        }
    };
    let at = checked(shared, earlier.map_or(body.at.into(), ReadAt::Exactly))?;
    let (offset, (balances, next)) =
        caller.while_live(shared.read(&caller.account, at, read)).await?;
    let next_page_token = listing.token(next.map(|account| (offset, account)), offset);
    Ok(v1::GetBalancesResponse {
        offset: offset.0,
        balances: convert_all(balances),
        next_page_token,
    })
}

pub async fn list_contracts(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::ListContractsRequest,
) -> Result<v1::ListContractsResponse, Problem> {
    let (party, instrument) = (caller.reading(&body.party)?, optional(&body.instrument)?);
    let account = chosen_account(&party, &body.account, body.all_accounts, body.as_issuer)?;
    let holdings = Holdings { party, instrument, as_issuer: body.as_issuer, account };
    let page_size = PAGE_SIZES.choose(body.page_size);
    let listing = listing_of("contracts", &holdings);
    let (cursor, _) = listing.start::<Cursor>(&body.page_token)?;
    let at =
        checked(shared, cursor.as_ref().map_or(body.at.into(), |it| ReadAt::Exactly(it.offset)))?;
    let read = move |snapshot: &LedgerSnapshot, at| {
        snapshot.contracts(&holdings, at, cursor.as_ref(), page_size)
    };
    let (offset, page) = caller.while_live(shared.read(&caller.account, at, read)).await?;
    Ok(v1::ListContractsResponse {
        offset: offset.0,
        contracts: convert_all(page.contracts),
        next_page_token: listing.token(page.next, offset),
    })
}

pub async fn get_reconciliation(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::GetReconciliationRequest,
) -> Result<v1::GetReconciliationResponse, Problem> {
    let (party, node) = (caller.reading(&body.party)?, shared.clone());
    let read = move |snapshot: &LedgerSnapshot, _| {
        snapshot.reconciliation_report(&party, node.comparisons(&party)?)
    };
    let (_, report) = caller.while_live(shared.read(&caller.account, ReadAt::Latest, read)).await?;
    Ok(report.into())
}

/// `None` stands for all.
fn chosen_account(
    party: &Party,
    name: &str,
    wants_all: bool,
    as_issuer: bool,
) -> Result<Option<AccountName>, Problem> {
    match (wants_all || as_issuer, name) {
        (true, "") => Ok(None),
        (true, _) => {
            let rule = "`account` goes with neither `all_accounts` nor `as_issuer`";
            Err(Problem::new(Code::InvalidRequest, rule))
        }
        (false, _) => Ok(Some(AccountName::new(party, &api::sub_account("account", party, name)?))),
    }
}

fn listing_of(
    name: &str,
    Holdings { party, instrument, as_issuer, account }: &Holdings,
) -> Listing {
    Listing::new(name, (party, instrument, as_issuer, account))
}

fn checked(shared: &Shared, at: ReadAt) -> Result<ReadAt, Problem> {
    let timeline = shared.timeline()?;
    match at {
        ReadAt::Latest => Ok(at),
        ReadAt::AtLeast(offset) => timeline.lower_bound("`at_least`", offset).map(ReadAt::AtLeast),
        ReadAt::Exactly(offset) => timeline.moment("`exactly`", offset).map(ReadAt::Exactly),
    }
}

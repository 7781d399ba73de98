//! The calls that say what became of a party's trades, or where they are.

use std::sync::Arc;

use api::{ReadAt, convert_all, optional, v1};
use ledger::{InFlight, Offset, Party, Problem, TradeKey, TradeState, TradeStatus};
use participant::{LedgerSnapshot, out_of_touch};
use stream::Touch;

use crate::service::paging::{Listing, PageSizes};
use crate::service::{Caller, reach};
use crate::shared::Shared;

const PAGE_SIZES: PageSizes = PageSizes { default: 100, most: 1000 };

pub async fn get_trade(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::GetTradeRequest,
) -> Result<TradeStatus, Problem> {
    let party = caller.reading(&body.party)?;
    let key = trade_key(&party, &body.submitter, &body.trade_id)?;
    let expires_at = shared.timeline()?.deadline("`expires_at`", Offset(body.expires_at))?;
    let expires_at = (expires_at > Offset::ZERO).then_some(expires_at);
    reach(shared, &caller, body.min_offset).await?;
    let mut status = loop {
        let (status, is_early) = shared.ask(|snapshot| {
            let has_expired = expires_at.is_some_and(|it| it <= snapshot.offset());
            let is_early = has_expired && snapshot.is_end_in_doubt(&party, &key)?;
            Ok((snapshot.status(&party, &key, expires_at)?, is_early))
        })?;
        if !is_early {
            break status;
        }
        reach(shared, &caller, status.offset.0 + 1).await?;
    };
    if status.state == TradeState::Unknown && shared.touch() != Touch::Close {
        return Err(out_of_touch());
    }
    if let Some(in_flight) = &mut status.in_flight {
        mark_the_silent(in_flight, shared);
    }
    Ok(status)
}

pub async fn get_receipt(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::GetReceiptRequest,
) -> Result<v1::Receipt, Problem> {
    let party = caller.reading(&body.party)?;
    let key = trade_key(&party, &body.submitter, &body.trade_id)?;
    reach(shared, &caller, body.min_offset).await?;
    Ok(shared.ask(|snapshot| snapshot.receipt(&party, &key))?.into())
}

pub async fn list_trades_by_id(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::ListTradesByIdRequest,
) -> Result<v1::ListTradesByIdResponse, Problem> {
    let (party, id) = (caller.reading(&body.party)?, body.trade_id.parse()?);
    let read = move |snapshot: &LedgerSnapshot, _| snapshot.trades_by_id(&party, &id);
    let (offset, found) = shared.read(&caller.account, ReadAt::Latest, read).await?;
    let trades = found.into_iter().map(|(submitter, trade, instruction)| v1::FoundTrade {
        submitter: submitter.to_string(),
        status: v1::TradeStatus::from(trade).status,
        state: instruction.map(v1::InstructionStatus::from).unwrap_or_default().state,
    });
    Ok(v1::ListTradesByIdResponse { offset: offset.0, trades: trades.collect() })
}

pub async fn list_trades_in_flight(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::ListTradesInFlightRequest,
) -> Result<v1::ListTradesInFlightResponse, Problem> {
    let party = caller.reading(&body.party)?;
    let read = move |snapshot: &LedgerSnapshot, _| snapshot.trades_in_flight(&party);
    let (offset, trades) = shared.read(&caller.account, ReadAt::Latest, read).await?;
    let trades = trades.into_iter().map(|(key, legs, mut in_flight)| {
        mark_the_silent(&mut in_flight, shared);
        v1::TradeInFlight {
            submitter: key.submitter.to_string(),
            trade_id: key.id.to_string(),
            legs: convert_all(legs),
            in_flight: Some(in_flight.into()),
        }
    });
    Ok(v1::ListTradesInFlightResponse { offset: offset.0, trades: trades.collect() })
}

pub async fn list_updates(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::ListUpdatesRequest,
) -> Result<v1::ListUpdatesResponse, Problem> {
    let party = caller.reading(&body.party)?;
    let listing = Listing::new("updates", &party);
    // A token has the offset of the first page, which this replica may have yet to reach.
    let (listed_at, from) = listing.start::<(Offset, _)>(&body.page_token)?.0.unzip();
    if let Some(listed_at) = listed_at {
        reach(shared, &caller, listed_at.0).await?;
    }
    let page_size = PAGE_SIZES.choose(body.page_size);
    let read =
        move |snapshot: &LedgerSnapshot, _| snapshot.updates_backwards(&party, from, page_size);
    let (offset, page) = shared.read(&caller.account, ReadAt::Latest, read).await?;
    let offset = listed_at.unwrap_or(offset);
    Ok(v1::ListUpdatesResponse {
        offset: offset.0,
        updates: convert_all(page.updates),
        next_page_token: listing.token(page.next.map(|next| (offset, next)), offset),
        pruned_through: page.pruned_through.unwrap_or_default().0,
    })
}

/// Without a submitter, the trade is the party's own.
fn trade_key(party: &Party, submitter: &str, trade_id: &str) -> Result<TradeKey, Problem> {
    let submitter = optional(submitter)?.unwrap_or_else(|| party.clone());
    Ok(TradeKey { submitter, id: trade_id.parse()? })
}

/// Liveness is not in the log, so the ledger snapshot knows nothing of it.
fn mark_the_silent(in_flight: &mut InFlight, shared: &Shared) {
    for confirmer in &mut in_flight.confirmers {
        confirmer.is_silent = shared.is_silent(confirmer.member);
    }
}

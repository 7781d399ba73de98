//! The reads that show a party, at a glance, where it stands. The console is built on them.

use std::sync::Arc;

use api::token::{Claims, Parties};
use api::{ReadAt, convert_all, v1};
use commit::codec::encode;
use ledger::{Offset, Party, Problem};

use super::shared::Shared;
use crate::Desk;

const DEFAULT_PAGE_SIZE: u32 = 100;
const MAX_PAGE_SIZE: u32 = 1000;

impl Shared {
    pub fn access(&self, claims: &Claims) -> Result<v1::GetAccessResponse, Problem> {
        self.ask(|desk| {
            let context = desk.context();
            let among = |allowed: &Parties| {
                let parties = context.directory.parties.keys();
                let parties = parties.filter(|it| context.hosts(it) && allowed.contains(it));
                parties.map(Party::to_string).collect()
            };
            Ok(v1::GetAccessResponse { read: among(&claims.read), act: among(&claims.act) })
        })
    }

    pub fn offset_and_lag(&self) -> Result<v1::GetOffsetResponse, Problem> {
        let offset = self.ask(|desk| Ok(desk.offset()))?;
        let lag_ms = self.log_time()?.since(offset).as_millis().try_into().unwrap_or(u32::MAX);
        Ok(v1::GetOffsetResponse { offset: offset.0, lag_ms })
    }

    pub async fn list_updates(
        self: &Arc<Self>,
        party: Party,
        from: Option<(Offset, Offset)>,
        page_size: u32,
    ) -> Result<v1::ListUpdatesResponse, Problem> {
        let size = if page_size == 0 { DEFAULT_PAGE_SIZE } else { page_size.min(MAX_PAGE_SIZE) };
        let read = move |desk: &Desk, _| desk.updates_backwards(&party, from, size as usize);
        let (offset, (updates, next)) = self.read(ReadAt::Latest, read).await?;
        Ok(v1::ListUpdatesResponse {
            offset: offset.0,
            updates: convert_all(updates),
            next_page_token: next.map(|next| encode(&next)).unwrap_or_default().into(),
        })
    }

    pub async fn list_trades_in_flight(
        self: &Arc<Self>,
        party: Party,
    ) -> Result<v1::ListTradesInFlightResponse, Problem> {
        let read = move |desk: &Desk, _| desk.trades_in_flight(&party);
        let (offset, trades) = self.read(ReadAt::Latest, read).await?;
        let trades = trades.into_iter().map(|(key, legs, mut in_flight)| {
            for confirmer in &mut in_flight.confirmers {
                confirmer.is_silent = self.hears(&[confirmer.member]).is_err();
            }
            v1::TradeInFlight {
                submitter: key.submitter.to_string(),
                trade_id: key.id.to_string(),
                legs: convert_all(legs),
                in_flight: Some(in_flight.into()),
            }
        });
        Ok(v1::ListTradesInFlightResponse { offset: offset.0, trades: trades.collect() })
    }
}

//! Announcements and cancellations of events, which are not in the stream. Each write asks for those of its offsets.
//!
//! A node keeps them for ever. So the first write of a stream, and one with a new party, asks for all, which fills any gap.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use ledger::{Event, EventStatus, Offset, Party, Problem};
use serde_json::{Value, json};

use crate::Source;
use crate::database::Database;
use crate::rows::Rows;

impl Source<'_> {
    /// Gives each party the changes that follow `after`, up to `through`. The table may have some of them.
    pub async fn add_events(
        &self,
        rows: &mut BTreeMap<Party, Rows>,
        database: &Database,
        (after, through): (Offset, Offset),
    ) -> Result<(), Problem> {
        let known = database.parties();
        let Some(any) = rows.keys().chain(known).next().cloned() else { return Ok(()) };
        let after = if rows.keys().all(|it| known.contains(it)) { after } else { Offset::ZERO };
        let pages: Vec<_> = self.persist(|| self.client.events(&any, after).try_collect()).await?;
        let events = pages.iter().flat_map(|it| &it.value);
        let changes = Vec::from_iter(events.flat_map(|it| changes(it, through)));
        if !changes.is_empty() {
            known.iter().for_each(|it| _ = rows.entry(it.clone()).or_default());
            rows.values_mut().for_each(|it| it.event_changes.clone_from(&changes));
        }
        Ok(())
    }
}

fn changes(status: &EventStatus, through: Offset) -> impl Iterator<Item = Value> {
    let Event { key, kind, instrument, payout } = &status.event;
    let states = [("announced", Some(status.announced_at)), ("cancelled", status.cancelled_at)];
    states.into_iter().filter_map(move |(state, at)| {
        Some(json!({
            "ledger_offset": at.filter(|it| *it <= through)?.0,
            "issuer": key.issuer,
            "event_id": key.id,
            "state": state,
            "kind": kind.as_str(),
            "instrument": instrument,
            "currency": payout.currency,
            "rate_numerator": payout.rate.numerator.get(),
            "rate_denominator": payout.rate.denominator.get(),
            "record_at": shown(payout.record_at),
            "pay_from": shown(payout.pay_from),
        }))
    })
}

/// An issuer chooses these, and none may stop another party's feed with a number that no column holds.
fn shown(offset: Offset) -> i64 {
    offset.0.try_into().unwrap_or(i64::MAX)
}

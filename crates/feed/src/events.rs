//! Announcements and cancellations of events, which are not in the stream. Each write asks for those of its offsets.
//!
//! A node keeps them for ever, and they are the same for all of its parties. So a write with a new party asks for all.

use futures::TryStreamExt;
use ledger::{Event, EventStatus, Offset, Party, Problem};
use serde_json::json;

use crate::Source;

/// Rows of `event_changes` without their `party`, each as JSON beside its offset.
#[derive(Default)]
pub struct EventChanges(Vec<(Offset, String)>);

impl EventChanges {
    pub fn count_after(&self, offset: Offset) -> usize {
        self.after(offset).count()
    }

    pub fn json_after(&self, offset: Offset) -> String {
        format!("[{}]", Vec::from_iter(self.after(offset)).join(","))
    }

    fn after(&self, offset: Offset) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |it| it.0 > offset).map(|it| it.1.as_str())
    }
}

impl Source<'_> {
    /// The changes that follow `after`, up to `through`. `reader` is any party that the token may read.
    pub async fn event_changes(
        &self,
        reader: Option<&Party>,
        (after, through): (Offset, Offset),
    ) -> Result<EventChanges, Problem> {
        let Some(reader) = reader.filter(|_| after < through) else {
            return Ok(EventChanges::default());
        };
        let list = || {
            self.client.events(reader, after).try_fold(Vec::new(), async |mut rows, page| {
                rows.extend(page.value.iter().flat_map(|it| changes(it, through)));
                Ok(rows)
            })
        };
        self.persist(list).await.map(EventChanges)
    }
}

fn changes(status: &EventStatus, through: Offset) -> impl Iterator<Item = (Offset, String)> {
    let Event { key, kind, instrument, payout } = &status.event;
    let states = [("announced", Some(status.announced_at)), ("cancelled", status.cancelled_at)];
    states.into_iter().filter_map(move |(state, at)| {
        let at = at.filter(|it| *it <= through)?;
        let row = json!({
            "ledger_offset": at.0,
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
        });
        Some((at, row.to_string()))
    })
}

/// An issuer chooses these, and none may stop another party's feed with a number that no column holds.
fn shown(offset: Offset) -> i64 {
    offset.0.try_into().unwrap_or(i64::MAX)
}

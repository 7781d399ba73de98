//! The mapping from a change of an offer to a row of the table in `offers.sql`.

use ledger::{InstructionState, OfferStatus};
use serde_json::{Value, json};

/// `changes` are those of one batch, which has all or none of those at an offset.
pub fn offer_rows(changes: &[OfferStatus]) -> impl Iterator<Item = Value> {
    changes.chunk_by(|a, b| a.offset == b.offset).flat_map(|it| (1..).zip(it)).map(offer_row)
}

fn offer_row((number, offer): (u32, &OfferStatus)) -> Value {
    let OfferStatus { terms, controls, .. } = offer;
    let code =
        if let InstructionState::Failed(code) = offer.state { Some(code.as_str()) } else { None };
    json!({
        "ledger_offset": offer.offset.0,
        "number": number,
        "offer_number": offer.number,
        "reference": offer.reference,
        "direction": terms.direction.as_str(),
        "counterparty": terms.counterparty,
        "account": terms.account_name(),
        "counterparty_account": terms.counterparty_account(),
        "common_id": terms.particulars.common_id,
        "trade_date": terms.particulars.trade_date.map(|it| it.to_string()),
        "instrument": terms.instrument,
        "quantity": terms.quantity,
        "currency": terms.currency(),
        "cash_amount": terms.cash_amount(),
        "settle_from": controls.settle_from.map(|it| bigint(it.0)),
        "settle_by": bigint(offer.settle_by.0),
        "hold": controls.is_held,
        "priority": controls.priority.to_string(),
        "cancel_requested": offer.is_cancel_requested,
        "state": if offer.is_withdrawn { "withdrawn" } else { offer.state.as_str() },
        "code": code,
        "waiting_for": Vec::from_iter(offer.waiting_for.iter().map(ToString::to_string)),
        "settled_quantity": offer.settled_quantity,
        "settled_cash": offer.settled_cash,
        "submitter": terms.receiver(),
        "trade_ids": Vec::from_iter(offer.settlements.iter().map(|it| &it.id)),
    })
}

/// A counterparty chooses the times of an alleged offer, and must not stop the feed with one that does not fit.
fn bigint(time: u64) -> i64 {
    time.try_into().unwrap_or(i64::MAX)
}

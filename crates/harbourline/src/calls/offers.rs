//! Offers, as text for people. Scripts get the API's own JSON.

use api::v1;
use client::Client;
use ledger::{
    InstructionState, Instrument, NearMiss, OfferStatus, OfferTerms, Particulars, Priority,
};
use serde_json::Value;

use super::instructions::{obstacles_text, state_text};
use super::quantities::Quantities;
use super::render::date;
use crate::output::table;

pub fn offer_json(status: &OfferStatus) -> Value {
    let json = json_api::to_json(&v1::Offer::from(status.clone()));
    serde_json::from_slice(&json).expect("it has just been written")
}

pub fn instruments(offers: &[OfferStatus]) -> impl Iterator<Item = &Instrument> {
    let shown = offers.iter().filter(|it| !it.terms.are_withheld());
    shown.flat_map(|it| it.terms.currency().into_iter().chain([&it.terms.instrument]))
}

pub async fn list_text(offers: &[OfferStatus], client: &Client) -> String {
    let quantities = &Quantities::of(client, instruments(offers)).await;
    let mut rows = table(["reference", "terms", "from", "state", "settled", "waiting for"]);
    for it in offers {
        rows.add_row([
            it.reference
                .as_ref()
                .map(|it| it.as_str().escape_debug().to_string())
                .unwrap_or_default(),
            terms_text(&it.terms, quantities),
            it.controls.settle_from.map(date).unwrap_or_default(),
            standing_text(it),
            quantities.text(it.settled_quantity, &it.terms.instrument),
            obstacles_text(&it.waiting_for),
        ]);
    }
    rows.to_string()
}

/// One line, for a stream.
pub fn change_text(status: &OfferStatus, quantities: &Quantities) -> String {
    let (terms, offset) = (terms_text(&status.terms, quantities), status.offset);
    let Some(reference) = &status.reference else {
        let verb = if status.is_withdrawn { "no longer awaits" } else { "awaits" };
        return format!(
            "{} {verb} an offer to {terms}, at offset {offset}.",
            status.terms.counterparty
        );
    };
    format!(
        "Offer {:?}, to {terms}, is {} at offset {offset}.",
        reference.as_str(),
        standing_text(status)
    )
}

pub async fn status_text(status: &OfferStatus, client: &Client) -> String {
    let quantities = &Quantities::of(client, instruments(std::slice::from_ref(status))).await;
    let quantity = |units: u64| quantities.text(units, &status.terms.instrument);
    let (mut lines, OfferStatus { terms, controls, .. }) =
        (vec![change_text(status, quantities)], status);
    if !status.note.as_str().is_empty() {
        lines.push(format!("Its note is {:?}.", status.note.as_str()));
    }
    let Particulars { common_id, trade_date, .. } = &terms.particulars;
    lines.extend(common_id.as_ref().map(|it| format!("Its common id is {:?}.", it.as_str())));
    lines.extend(trade_date.map(|it| format!("Its trade date is {it}.")));
    if !status.waiting_for.is_empty() {
        lines.push(format!("It is waiting for {}.", obstacles_text(&status.waiting_for)));
    }
    if !status.state.is_final() {
        let from = controls.settle_from.map(|it| format!("from {} ", date(it))).unwrap_or_default();
        let parts =
            status.min_partial.map(|it| format!(", in parts of at least {}", quantity(it.get())));
        let earlier = status.counterparty_settle_by.filter(|it| *it < status.settle_by);
        lines.push(format!(
            "It can settle {from}until {}{}.",
            date(earlier.unwrap_or(status.settle_by)),
            parts.unwrap_or_default()
        ));
        lines.extend(earlier.map(|_| {
            format!(
                "That is the time of {}. Its own is {}.",
                terms.counterparty,
                date(status.settle_by)
            )
        }));
        lines.extend(controls.netting.then(|| "It may be netted.".into()));
        if controls.revision > 0 || controls.priority != Priority::Normal {
            lines.push(format!(
                "Its priority is {}, at revision {}.",
                controls.priority, controls.revision
            ));
        }
    }
    lines.extend(status.near_misses.iter().map(|it| near_miss_text(it, terms, quantities)));
    if status.settled_quantity > 0 {
        let paid = terms
            .currency()
            .map(|it| format!(" for {} {it}", quantities.text(status.settled_cash, it)));
        let trades = Vec::from_iter(status.settlements.iter().map(|it| it.id.as_str())).join(", ");
        let (quantity, paid) = (quantity(status.settled_quantity), paid.unwrap_or_default());
        lines.push(format!(
            "{quantity} {} settled{paid}, in {trades} of {}.",
            terms.instrument,
            terms.receiver()
        ));
    }
    lines.join("\n")
}

fn standing_text(status: &OfferStatus) -> String {
    match status.state {
        InstructionState::Pending if status.is_failing => "failing".into(),
        state => state_text(state),
    }
}

fn terms_text(
    terms @ OfferTerms { quantity, instrument, particulars, .. }: &OfferTerms,
    quantities: &Quantities,
) -> String {
    if terms.are_withheld() {
        return "trade on terms that this token may not read".into();
    }
    let quantity = quantities.text(quantity.get(), instrument);
    let way = if terms.delivers() { "to" } else { "from" };
    let cash = terms.cash.as_ref().map(|(currency, amount)| {
        format!("for {} {currency}", quantities.text(amount.get(), currency))
    });
    let cash = cash.as_deref().unwrap_or("free of payment");
    let own = particulars.account.as_ref().map(|_| {
        format!(" {} {}", if terms.delivers() { "from" } else { "into" }, terms.account_name())
    });
    let (verb, own, theirs) =
        (terms.direction.as_str(), own.unwrap_or_default(), terms.counterparty_account());
    format!("{verb} {quantity} {instrument}{own} {way} {theirs} {cash}")
}

fn near_miss_text(miss: &NearMiss, terms: &OfferTerms, quantities: &Quantities) -> String {
    let difference = match miss {
        NearMiss::Counterparty(party) => format!("comes from {party}"),
        NearMiss::Direction(direction) => format!("is also to {}", direction.as_str()),
        NearMiss::Instrument(instrument) => format!("has the instrument {instrument}"),
        NearMiss::Quantity(quantity) => {
            format!("has the quantity {}", quantities.text(quantity.get(), &terms.instrument))
        }
        NearMiss::Currency(Some(currency)) => format!("has the currency {currency}"),
        NearMiss::Currency(None) => "is free of payment".into(),
        NearMiss::CashAmount(amount) => {
            let amount =
                terms.currency().map_or(amount.to_string(), |it| quantities.text(amount.get(), it));
            format!("has the cash amount {amount}")
        }
        NearMiss::SettleFrom(Some(time)) => {
            format!("settles from {}", super::dates::exact_time(*time))
        }
        NearMiss::SettleDate(date) => format!("settles on {date}"),
        NearMiss::SettleFrom(None) => "has no settlement date".into(),
        NearMiss::Account(name) => format!("names your account {name}"),
        NearMiss::CounterpartyAccount(name) => format!("is for the account {name}"),
        NearMiss::CommonId(Some(id)) => format!("has the common id {:?}", id.as_str()),
        NearMiss::CommonId(None) => "has no common id".into(),
        NearMiss::TradeDate(Some(date)) => format!("has the trade date {date}"),
        NearMiss::TradeDate(None) => "has no trade date".into(),
    };
    format!("An alleged offer would match, but it {difference}.")
}

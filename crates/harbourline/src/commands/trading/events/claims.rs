//! Market claims: a seller that had not delivered by an event's `record_at` is paid for what it had sold, and owes that on.
//!
//! **Invariant:** the list goes only by what the party's node had heard by `record_at`, and fails if that is pruned.
//! A leg is matched once its two ends agree, and due once both of their dates have come, since neither hears of all the
//! other's counterparties.

use std::collections::{BTreeMap, HashSet};
use std::pin::pin;
use std::time::Duration;

use client::{Client, Show};
use futures::TryStreamExt;
use ledger::{
    Code, Event, EventId, EventKey, EventStatus, InstructionStatus, Leg, LegKind, Obstacle, Offset,
    Party, Posting, Problem, TradeKey,
};
use serde_json::json;

use crate::calls::Connection;
use crate::calls::quantities::Quantities;
use crate::calls::render::align_right;
use crate::failure::Failure;
use crate::output::{Output, table};

/// A ready node's word on the time may be this old.
const USUAL_LAG: Duration = Duration::from_secs(1);

pub async fn report(
    connection: &Connection,
    id: EventId,
    issuer: Option<Party>,
    output: Output,
) -> Result<(), Failure> {
    let (client, party) = (&connection.client, connection.party()?);
    let mut status = find(client, party, id, issuer).await?;
    let record_at = status.event.payout.record_at;
    if status.offset < record_at && record_at <= client.now().await?.plus(USUAL_LAG) {
        client.resume_from(record_at);
        status = client.event(party, &status.event.key).await?;
    }
    let EventStatus { event, offset, cancelled_at, sums, .. } = status;
    let Event { key, instrument, payout, .. } = &event;
    // An event that is cancelled later may have paid some holders.
    if cancelled_at.is_some_and(|it| it < payout.pay_from) {
        let message =
            format!("The event {} has been cancelled, so nothing can be claimed.", key.id);
        return Err(Problem { message, ..Code::Cancelled.into() }.into());
    }
    if offset < payout.record_at {
        let what = format!(
            "Claims are known from the record time on, which is offset {}",
            payout.record_at
        );
        return Err(Problem::new(Code::InvalidRequest, what).into());
    }
    let quantities = Quantities::of(client, [instrument, &payout.currency]).await;
    let mut rows =
        table(["coordinator", "trade", "reference", "seller", "buyer", "quantity", "cash"]);
    let mut claims = Vec::new();
    // A buyer's node is not told what its seller was paid.
    let is_never_paid = |it: &Leg| cancelled_at.is_some() && it.sender == *party && sums.paid == 0;
    for (status, obstacles) in unsettled(connection, &event).await? {
        let is_claim = |it: &&Leg| {
            is_due_sale(&status, it, &event) && is_matched(it, &obstacles) && !is_never_paid(it)
        };
        let mut legs = Vec::from_iter(status.instructed_legs().iter().filter(is_claim));
        legs.sort();
        for leg in legs {
            let ([seller, buyer], quantity) =
                (Posting::BOTH.map(|it| leg.account_name(it)), leg.amount.get());
            let (cash, reference) = (payout.rate.of(quantity), &status.obligation.offer_reference);
            rows.add_row([
                status.key.submitter.to_string(),
                status.key.id.to_string(),
                reference.iter().map(ToString::to_string).collect(),
                seller.to_string(),
                buyer.to_string(),
                quantities.text(quantity, instrument),
                quantities.text(cash.cast_signed(), &payout.currency),
            ]);
            claims.push(json!({
                "coordinator": status.key.submitter, "trade_id": status.key.id, "reference": reference,
                "seller": seller, "buyer": buyer, "quantity": quantity, "cash": u64::try_from(cash).unwrap_or(u64::MAX),
            }));
        }
    }
    let sellers = match cancelled_at {
        Some(_) => "The event has since been cancelled. Each seller that it had paid",
        None => "Each seller",
    };
    let text = format!(
        "{}\nClaims: {}. {sellers} owes that much {}, which it pays by an ordinary instruction.",
        align_right(rows, [5, 6]),
        claims.len(),
        payout.currency
    );
    let json = json!({
        "issuer": key.issuer, "event_id": key.id, "instrument": instrument, "currency": payout.currency,
        "record_at": payout.record_at, "is_cancelled": cancelled_at.is_some(), "claims": claims,
    });
    output.print(text, json)
}

fn is_sale(leg: &Leg, event: &Event) -> bool {
    leg.instrument == event.instrument && leg.kind != LegKind::Redeem && leg.sender != leg.receiver
}

/// Any side's cancellation ends the whole trade.
fn is_matched(leg: &Leg, obstacles: &[Obstacle]) -> bool {
    obstacles.iter().all(|it| match it {
        Obstacle::NotInstructed(side) | Obstacle::InstructedOtherwise(side) => !leg.has_side(side),
        Obstacle::CancelledBy(_) | Obstacle::SideCancelled => false,
        _ => true,
    })
}

/// Unlike on a statement, one that waits and has no date is due at once, and a third side's date does not count.
fn is_due_sale(status: &InstructionStatus, leg: &Leg, event: &Event) -> bool {
    let (at, obligation) = (event.payout.record_at, &status.obligation);
    let is_undated = status.term.is_some_and(|it| it.retries())
        && status.controls.settle_from.is_none()
        && obligation.dates.iter().all(|(since, _)| at < *since);
    is_sale(leg, event)
        && (status.was_due(at)
            || is_undated
            || [&leg.sender, &leg.receiver].iter().all(|it| obligation.was_due_for(it, at)))
}

async fn find(
    client: &Client,
    party: &Party,
    id: EventId,
    issuer: Option<Party>,
) -> Result<EventStatus, Problem> {
    if let Some(issuer) = issuer {
        return client.event(party, &EventKey { issuer, id }).await;
    }
    let (mut pages, mut found) = (client.events(party, Offset::ZERO), Vec::new());
    while let Some(page) = pages.try_next().await? {
        found.extend(page.value.into_iter().filter(|it| it.event.key.id == id));
    }
    match (found.pop(), found.is_empty()) {
        (Some(only), true) => Ok(only),
        (Some(_), false) => Err(Problem::new(
            Code::InvalidRequest,
            format!("Several issuers have an event {id}, so the command needs --issuer"),
        )),
        (None, _) => Err(Problem::new(Code::UnknownEvent, format!("There is no event {id}"))),
    }
}

/// The party's sales and purchases that were due and open at `record_at`, each with what it then waited for.
async fn unsettled(
    connection: &Connection,
    event: &Event,
) -> Result<Vec<(InstructionStatus, Vec<Obstacle>)>, Problem> {
    let (client, party, at) = (&connection.client, connection.party()?, event.payout.record_at);
    let has_sale = |legs: &[Leg]| legs.iter().any(|it| is_sale(it, event));
    let is_late = |it: &InstructionStatus| {
        it.instructed_legs().iter().any(|leg| is_due_sale(it, leg, event))
            && it.was_owed(at)
            && at < it.deadline()
    };
    let (mut pages, mut listed_at) = (client.instruction_pages(party, Show::OpenOrEnding), at);
    let (mut late, mut changed) = (BTreeMap::new(), HashSet::new());
    while let Some(page) = pages.try_next().await? {
        listed_at = page.offset;
        late.extend(page.value.into_iter().filter(is_late).map(|it| (it.key.clone(), it)));
    }
    let mut batches = pin!(connection.batches(party, client.offset_at(at).await?, listed_at));
    while let Some(batch) = batches.try_next().await? {
        let others = batch.updates.iter().filter(|it| !it.legs.is_empty() && !has_sale(&it.legs));
        let others = HashSet::<_>::from_iter(others.map(|it| (&it.submitter, &it.trade_id)));
        for it in batch.instructions.iter().filter(|it| at < it.offset) {
            if it.state.is_final() && !others.contains(&(&it.key.submitter, &it.key.id)) {
                let status = client.instruction(party, &it.key).await?;
                late.extend(Some(status).filter(is_late).map(|it| (it.key.clone(), it)));
            }
            changed.extend(late.contains_key(&it.key).then(|| it.key.clone()));
        }
    }
    let mut known = last_obstacles(connection, &late, at).await?;
    let with_obstacles = |status: InstructionStatus| {
        let stored = || status.obligation.disagreements_at(at).map(<[_]>::to_vec);
        let obstacles = match known.remove(&status.key).or_else(stored) {
            Some(obstacles) => obstacles,
            // An offer's instruction says when it matched.
            None if status.obligation.unmatched_until.is_some() => Vec::new(),
            None if !changed.contains(&status.key) => status.waiting_for.clone(),
            None => {
                let TradeKey { submitter, id } = &status.key;
                let message = format!(
                    "Whether the trade {id} of {submitter} was matched at the record time is older than this node's history."
                );
                return Err(Problem { message, ..Code::HistoryPruned.into() });
            }
        };
        Ok((status, obstacles))
    };
    late.into_values().map(with_obstacles).collect()
}

/// By the last change up to that offset of each that is no offer's, if the history has one.
async fn last_obstacles(
    connection: &Connection,
    late: &BTreeMap<TradeKey, InstructionStatus>,
    at: Offset,
) -> Result<BTreeMap<TradeKey, Vec<Obstacle>>, Problem> {
    let is_plain = |it: &&InstructionStatus| it.obligation.unmatched_until.is_none();
    let mut found = BTreeMap::new();
    let Some(first) = late.values().filter(is_plain).filter_map(|it| it.filed_at).min() else {
        return Ok(found);
    };
    let mut after = connection.client.offset_at(Offset(first.0 - 1)).await?;
    let mut batches = Box::pin(connection.batches(connection.party()?, after, at));
    loop {
        match batches.try_next().await {
            Ok(Some(batch)) => {
                for change in batch.instructions.into_iter().filter(|it| it.offset <= at) {
                    if late.get(&change.key).filter(is_plain).is_some() {
                        found.insert(change.key, change.waiting_for);
                    }
                }
            }
            Ok(None) => break,
            Err(Problem { code: Code::HistoryPruned, earliest_offset: Some(it), .. })
                if after < it =>
            {
                (after, batches) = (it, Box::pin(connection.batches(connection.party()?, it, at)));
            }
            Err(problem) => return Err(problem),
        }
    }
    Ok(found)
}

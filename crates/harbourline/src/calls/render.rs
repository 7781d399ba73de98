//! Trades and their outcomes, as text for people and as JSON for scripts.

use std::time::{Duration, UNIX_EPOCH};

use comfy_table::{CellAlignment, Table};
use ledger::{
    ContractRun, InFlight, Leg, LegKind, LotName, Offset, Outcome, Posting, Problem, TradeKey,
    TradeState, TradeStatus, Update,
};
use serde_json::{Value, json};

use super::quantities::Quantities;
use crate::output::table;

pub fn status_text(
    key: &TradeKey,
    expires_at: Option<Offset>,
    status: &TradeStatus,
    quantities: &Quantities,
) -> String {
    let (trade, offset) = (format!("Trade {} of {}", key.id, key.submitter), status.offset);
    if let Some(flight) = &status.in_flight {
        return format!(
            "{trade} is pending, as of offset {offset}.\n{}",
            flight_text(flight, offset)
        );
    }
    match (&status.state, expires_at) {
        (TradeState::Decided(update), _) => update_text(update, quantities),
        (TradeState::Unknown, _) => format!(
            "{trade} is not known here, as of offset {offset}.\n\
             If another party handed it in, give --submitter. For an instruction, see `harbourline instructions`."
        ),
        (TradeState::Refused | TradeState::Overloaded, _) => {
            format!("{trade} was refused, as of offset {offset}.")
        }
        (TradeState::Pending, None) => format!("{trade} is pending, as of offset {offset}."),
        (TradeState::Pending, Some(expiry)) => {
            format!("{trade} is pending, as of offset {offset}. It expires at {expiry}.")
        }
    }
}

fn flight_text(flight: &InFlight, now: Offset) -> String {
    let names = |silent_only: bool| {
        let named = flight.confirmers.iter().filter(|it| it.is_silent || !silent_only);
        Vec::from_iter(named.map(|it| it.name.as_str())).join(", ")
    };
    let mut lines = vec![format!(
        "It was sequenced {} ms ago, and aborts unless it is decided within {} ms.",
        now.since(flight.requested_at).as_millis(),
        flight.deadline.since(now).as_millis(),
    )];
    if flight.queued_behind > 0 {
        let trades = if flight.queued_behind == 1 { "trade" } else { "trades" };
        let ahead = format!("{} earlier {trades}", flight.queued_behind);
        lines.push(format!(
            "This node has not voted: it is queued behind {ahead} for the same holding."
        ));
    }
    lines.push(match names(true) {
        silent if silent.is_empty() => {
            format!(
                "It needs {}, which are all keeping up, and any nodes of other legs.",
                names(false)
            )
        }
        silent => format!("It needs {}. Silent, and so the likely cause: {silent}.", names(false)),
    });
    lines.join("\n")
}

fn flight_json(flight: &InFlight) -> Value {
    let confirmers =
        flight.confirmers.iter().map(|it| json!({ "name": it.name, "silent": it.is_silent }));
    json!({
        "requested_at": flight.requested_at,
        "deadline": flight.deadline,
        "queued_behind": flight.queued_behind,
        "confirmers": Value::from_iter(confirmers),
    })
}

pub fn status_json(key: &TradeKey, expires_at: Option<Offset>, status: &TradeStatus) -> Value {
    let (name, update) = match &status.state {
        TradeState::Unknown => ("unknown", None),
        TradeState::Pending => ("pending", None),
        TradeState::Refused | TradeState::Overloaded => ("refused", None),
        TradeState::Decided(update) => (outcome_name(update.outcome), Some(update_json(update))),
    };
    json!({
        "submitter": key.submitter,
        "trade_id": key.id,
        "status": name,
        "offset": status.offset,
        "expires_at": expires_at,
        "update": update,
        "in_flight": status.in_flight.as_deref().map(flight_json),
        "problem": status.state.problem().map(problem_json),
    })
}

pub fn update_text(update: &Update, quantities: &Quantities) -> String {
    let Update { trade_id, submitter, offset, .. } = update;
    let outcome = match update.outcome {
        Outcome::Committed => "committed".to_owned(),
        Outcome::Aborted(code) => format!("aborted ({code})"),
    };
    let took_ms = offset.since(update.requested_at).as_secs_f64() * 1e3;
    let headline = format!(
        "Trade {trade_id} of {submitter} {outcome} at offset {offset}, {took_ms:.1} ms after it was sequenced."
    );
    if update.is_pruned {
        return format!("{headline} Its legs are older than the node's history.");
    }
    if update.legs.is_empty() {
        return headline;
    }
    format!("{headline}\n{}", legs_text(&update.legs, quantities))
}

pub fn legs_text(legs: &[Leg], quantities: &Quantities) -> String {
    let mut rows = table(["kind", "amount", "instrument", "from", "to", "lot", "memo"]);
    for leg in legs {
        rows.add_row([
            kind_name(leg.kind).to_owned(),
            quantities.text(leg.amount.get(), &leg.instrument),
            leg.instrument.to_string(),
            leg.account_name(Posting::Debit).into(),
            leg.account_name(Posting::Credit).into(),
            lot_text(&leg.lot).unwrap_or_default(),
            printable(leg.memo.as_str()),
        ]);
    }
    align_right(rows, [1]).to_string()
}

pub fn update_json(update: &Update) -> Value {
    let problem = match update.outcome {
        Outcome::Committed => None,
        Outcome::Aborted(code) => Some(problem_json(code.into())),
    };
    json!({
        "offset": update.offset,
        "requested_at": update.requested_at,
        "submitter": update.submitter,
        "trade_id": update.trade_id,
        "status": outcome_name(update.outcome),
        "problem": problem,
        "legs": Value::from_iter(update.legs.iter().map(leg_json)),
        "consumed": Value::from_iter(update.consumed.iter().map(run_json)),
        "created": Value::from_iter(update.created.iter().map(run_json)),
        "pruned": update.is_pruned,
        "event_id": ledger::PaymentId::event(&update.trade_id, &update.legs),
    })
}

pub fn leg_json(leg: &Leg) -> Value {
    let contracts = match leg.kind {
        LegKind::Issue { contracts } => Some(contracts),
        LegKind::Transfer | LegKind::Redeem => None,
    };
    json!({
        "kind": kind_name(leg.kind),
        "sender": leg.account_name(Posting::Debit),
        "receiver": leg.account_name(Posting::Credit),
        "instrument": leg.instrument,
        "amount": leg.amount,
        "lot": lot_text(&leg.lot),
        "contracts": contracts,
        "memo": leg.memo,
    })
}

fn run_json(run: &ContractRun) -> Value {
    json!({
        "owner": run.owner,
        "instrument": run.instrument,
        "first": run.first.to_string(),
        "last": run.last.to_string(),
        "count": run.count,
        "amount": run.amount,
        "lot": lot_text(&run.lot),
    })
}

fn problem_json(problem: Problem) -> Value {
    json!({ "code": problem.code, "message": problem.message, "retryable": problem.retryable() })
}

pub fn date(offset: Offset) -> String {
    /// The year 10000, which RFC 3339 cannot write.
    const NEVER: Duration = Duration::from_secs(253_402_300_800);
    match offset.since(Offset::ZERO) {
        elapsed if elapsed >= NEVER => "never".to_owned(),
        elapsed => humantime::format_rfc3339_seconds(UNIX_EPOCH + elapsed).to_string(),
    }
}

pub fn lot_text(lot: &Option<LotName>) -> Option<String> {
    lot.as_ref().map(LotName::to_string)
}

/// Lines up the digits of the columns that hold numbers.
pub fn align_right(mut rows: Table, columns: impl IntoIterator<Item = usize>) -> Table {
    for index in columns {
        if let Some(column) = rows.column_mut(index) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    rows
}

pub fn outcome_name(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::Committed => "committed",
        Outcome::Aborted(_) => "aborted",
    }
}

fn kind_name(kind: LegKind) -> &'static str {
    match kind {
        LegKind::Transfer => "transfer",
        LegKind::Issue { .. } => "issue",
        LegKind::Redeem => "redeem",
    }
}

/// A counterparty wrote the memo, and must not get to steer the reader's terminal.
pub fn printable(memo: &str) -> String {
    memo.replace(char::is_control, "\u{fffd}")
}

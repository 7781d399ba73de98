//! Trades and their outcomes, as text for people and as JSON for scripts.

use comfy_table::{CellAlignment, Table};
use ledger::{
    ContractRun, Leg, LegKind, LotName, Offset, Outcome, Problem, TradeKey, TradeState,
    TradeStatus, Update,
};
use serde_json::{Value, json};

use crate::output::table;

pub fn status_text(key: &TradeKey, expires_at: Option<Offset>, status: &TradeStatus) -> String {
    let (trade, offset) = (format!("Trade {} of {}", key.id, key.submitter), status.offset);
    match (&status.state, expires_at) {
        (TradeState::Decided(update), _) => update_text(update),
        (TradeState::Unknown, _) => format!("{trade} is not known here, as of offset {offset}."),
        (TradeState::Refused, _) => format!("{trade} was refused, as of offset {offset}."),
        (TradeState::Pending, None) => format!("{trade} is pending, as of offset {offset}."),
        (TradeState::Pending, Some(expiry)) => {
            format!("{trade} is pending, as of offset {offset}. It expires at {expiry}.")
        }
    }
}

pub fn status_json(key: &TradeKey, expires_at: Option<Offset>, status: &TradeStatus) -> Value {
    let (name, update) = match &status.state {
        TradeState::Unknown => ("unknown", None),
        TradeState::Pending => ("pending", None),
        TradeState::Refused => ("refused", None),
        TradeState::Decided(update) => (outcome_name(update.outcome), Some(update_json(update))),
    };
    json!({
        "submitter": key.submitter,
        "trade_id": key.id,
        "status": name,
        "offset": status.offset,
        "expires_at": expires_at,
        "update": update,
        "problem": status.state.problem().map(problem_json),
    })
}

pub fn update_text(update: &Update) -> String {
    let Update { trade_id, submitter, offset, .. } = update;
    let outcome = match update.outcome {
        Outcome::Committed => "committed".to_owned(),
        Outcome::Aborted(code) => format!("aborted ({code})"),
    };
    let headline = format!("Trade {trade_id} of {submitter} {outcome} at offset {offset}.");
    if update.is_pruned {
        return format!("{headline} Its legs are older than the node's history.");
    }
    if update.legs.is_empty() {
        return headline;
    }
    let mut rows = table(["kind", "amount", "instrument", "from", "to", "lot", "memo"]);
    for leg in &update.legs {
        rows.add_row([
            kind_name(leg.kind).to_owned(),
            leg.amount.to_string(),
            leg.instrument.to_string(),
            leg.sender.to_string(),
            leg.receiver.to_string(),
            lot_text(&leg.lot).unwrap_or_default(),
            printable(leg.memo.as_str()),
        ]);
    }
    format!("{headline}\n{}", align_right(rows, [1]))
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
    })
}

pub fn leg_json(leg: &Leg) -> Value {
    let contracts = match leg.kind {
        LegKind::Issue { contracts } => Some(contracts),
        LegKind::Transfer | LegKind::Redeem => None,
    };
    json!({
        "kind": kind_name(leg.kind),
        "sender": leg.sender,
        "receiver": leg.receiver,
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

fn outcome_name(outcome: Outcome) -> &'static str {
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
fn printable(memo: &str) -> String {
    memo.replace(char::is_control, "\u{fffd}")
}

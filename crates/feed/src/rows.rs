//! The mapping from a party's stream to rows of the tables in `schema.sql`, each a JSON object.

use std::collections::BTreeMap;

use client::UpdateBatch;
use ledger::{
    AccountChange, AccountName, InstructionChange, InstructionState, Instrument, LegKind, Offset,
    Outcome, PaymentId, Posting, Update,
};
use serde_json::{Value, json};

/// The rows of one transaction, without their `party`.
#[derive(Default)]
pub struct Rows {
    trades: Vec<Value>,
    legs: Vec<Value>,
    receipts: Vec<Value>,
    instruction_changes: Vec<Value>,
    offer_changes: Vec<Value>,
    account_changes: Vec<Value>,
    movements: BTreeMap<(Offset, AccountName, Instrument), Movement>,
}

#[derive(Default)]
struct Movement {
    amount: i128,
    amount_in_lots: i128,
}

impl Rows {
    /// `receipts` has one entry for each update.
    pub fn add(&mut self, batch: &UpdateBatch, receipts: Vec<Option<String>>) {
        // A batch is complete up to its offset, so the updates or changes at one offset are never in two.
        let requests = batch.updates.chunk_by(|a, b| a.requested_at == b.requested_at);
        for ((number, update), receipt) in requests.flat_map(|it| (1..).zip(it)).zip(receipts) {
            self.add_update(number, update, receipt);
        }
        for changes in batch.instructions.chunk_by(|a, b| a.offset == b.offset) {
            self.instruction_changes.extend((1..).zip(changes).map(change_row));
        }
        self.offer_changes.extend(crate::offers::offer_rows(&batch.offers));
        self.account_changes.extend(batch.account_changes.iter().map(account_row));
    }

    fn add_update(&mut self, trade_number: u32, update: &Update, receipt: Option<String>) {
        let row = |mut columns: Value| {
            columns["ledger_offset"] = update.offset.0.into();
            columns["requested_at"] = update.requested_at.0.into();
            columns["trade_number"] = trade_number.into();
            columns
        };
        let (status, code) = match update.outcome {
            Outcome::Committed => ("committed", None),
            Outcome::Aborted(code) => ("aborted", Some(code.as_str())),
        };
        self.trades.push(row(json!({
            "submitter": update.submitter,
            "trade_id": update.trade_id,
            "event_id": PaymentId::event(&update.trade_id, &update.legs),
            "status": status,
            "code": code,
        })));
        for (number, leg) in (1..).zip(&update.legs) {
            let memo = leg.memo.as_str();
            self.legs.push(row(json!({
                "number": number,
                "kind": match leg.kind {
                    LegKind::Transfer => "transfer",
                    LegKind::Issue { .. } => "issue",
                    LegKind::Redeem => "redeem",
                },
                "sender": leg.account_name(Posting::Debit),
                "receiver": leg.account_name(Posting::Credit),
                "instrument": leg.instrument,
                "amount": leg.amount.get(),
                "lot": leg.lot.as_ref().map(ToString::to_string),
                "memo": memo.replace('\0', "\u{FFFD}"),
                "exact_memo": memo.contains('\0').then(|| format!("\\x{}", hex::encode(memo))),
            })));
        }
        self.receipts.extend(receipt.map(|receipt| row(json!({ "receipt": receipt }))));
        for (sign, runs) in [(-1, &update.consumed), (1, &update.created)] {
            for run in runs {
                let account = (update.offset, run.owner.clone(), run.instrument.clone());
                let Movement { amount, amount_in_lots } =
                    self.movements.entry(account).or_default();
                let moved = if run.lot.is_some() { amount_in_lots } else { amount };
                *moved += sign * i128::from(run.amount);
            }
        }
    }

    /// Each table that gets any rows, with those.
    pub fn by_table(self) -> impl Iterator<Item = (&'static str, Vec<Value>)> {
        let movements = self.movements.into_iter().map(|((offset, owner, instrument), moved)| {
            json!({
                "ledger_offset": offset.0,
                "owner": owner,
                "instrument": instrument,
                "amount": moved.amount.to_string(),
                "amount_in_lots": moved.amount_in_lots.to_string(),
            })
        });
        let tables = [
            ("trades", self.trades),
            ("legs", self.legs),
            ("receipts", self.receipts),
            ("instruction_changes", self.instruction_changes),
            ("offer_changes", self.offer_changes),
            ("account_changes", self.account_changes),
            ("movements", movements.collect()),
        ];
        tables.into_iter().filter(|(_, rows)| !rows.is_empty())
    }
}

pub fn account_row(change: &AccountChange) -> Value {
    json!({
        "ledger_offset": change.offset.0,
        "account": change.account,
        "instrument": change.instrument,
        "state": change.state.as_str(),
    })
}

fn change_row((number, change): (u32, &InstructionChange)) -> Value {
    let code = match change.state {
        InstructionState::Failed(code) => Some(code.as_str()),
        _ => None,
    };
    json!({
        "ledger_offset": change.offset.0,
        "number": number,
        "coordinator": change.key.submitter,
        "trade_id": change.key.id,
        "state": change.state.as_str(),
        "code": code,
        "waiting_for": Vec::from_iter(change.waiting_for.iter().map(ToString::to_string)),
    })
}

//! The lines of a hand-written trace.

use serde_json::{Value, json};

/// `mint` issues everything. `a` and `b` have a node each, of which `b`'s has two replicas.
pub fn world(instruments: &[&str]) -> Vec<Value> {
    let mut lines = vec![
        json!({"type": "participant", "name": "p-mint"}),
        json!({"type": "participant", "name": "p-a"}),
        json!({"type": "participant", "name": "p-b", "replicas": 2}),
        json!({"type": "participant", "name": "p-broker"}),
    ];
    lines
        .extend(["mint", "a", "b", "broker"].map(
            |name| json!({"type": "party", "name": name, "participant": format!("p-{name}")}),
        ));
    let instrument =
        |name| json!({"type": "instrument", "name": name, "kind": "cash", "issuer": "mint"});
    lines.extend(instruments.iter().map(instrument));
    lines
}

pub fn holding(owner: &str, instrument: &str, amount: u64, contracts: u32) -> Value {
    json!({"type": "holding", "owner": owner, "instrument": instrument, "amount": amount, "contracts": contracts})
}

pub fn lot(label: &str, owner: &str, instrument: &str) -> Value {
    json!({"type": "lot", "label": label, "owner": owner, "instrument": instrument, "amount": 100})
}

pub fn pay(from: &str, to: &str, instrument: &str, amount: u64) -> Value {
    let memo = format!("canary-{:032x}", rand::random::<u128>());
    json!({"from": from, "to": to, "instrument": instrument, "amount": amount, "memo": memo})
}

pub fn deliver(from: &str, to: &str, lot: &str) -> Value {
    json!({"from": from, "to": to, "lot": lot})
}

pub fn trade(at_ms: u64, id: &str, submitter: &str, legs: &[Value]) -> Value {
    json!({"type": "trade", "at_ms": at_ms, "id": id, "submitter": submitter, "legs": legs})
}

pub fn with(mut line: Value, field: &str, value: impl Into<Value>) -> Value {
    line[field] = value.into();
    line
}

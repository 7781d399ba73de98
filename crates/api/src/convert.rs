//! Between the API's messages and the ledger's types, in both directions.

mod accounts;
mod controls;
mod events;
mod holdings;
mod instructions;
mod mandates;
mod offers;
mod receipts;
mod registry;
mod times;
mod trades;

use std::str::FromStr;

pub use controls::{given_offset, parse_amendment, parse_controls};
pub use holdings::ReadAt;
use ledger::{Code, Problem};
pub use offers::sub_account;
pub use times::{DeadlineFields, start_fields};
pub use trades::Update;

pub fn convert_all<A, B: From<A>>(items: impl IntoIterator<Item = A>) -> Vec<B> {
    items.into_iter().map(B::from).collect()
}

pub fn try_convert_all<A, B: TryFrom<A>>(items: Vec<A>) -> Result<Vec<B>, B::Error> {
    items.into_iter().map(B::try_from).collect()
}

/// Parses a field in which the empty string means "not given".
pub fn optional<T: FromStr>(text: &str) -> Result<Option<T>, T::Err> {
    (!text.is_empty()).then(|| text.parse()).transpose()
}

fn or_empty(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

fn invalid(what: &str) -> Problem {
    Problem::new(Code::InvalidRequest, what)
}

/// For the messages that only a node sends.
fn garbled(field: &str) -> Problem {
    Problem::new(Code::Internal, format!("The node's answer has no valid {field}"))
}

//! One line of a trace file, as JSON spells it.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::{InstrumentKind, Priority, TraceCode, TraceError};

/// A year. Any time up to it converts to a `Duration`, and to microseconds without loss.
pub(super) const MAX_MS: f64 = 365.0 * 24.0 * 3600.0 * 1000.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum LineType {
    // In this order, each kind of line refers only to earlier kinds.
    #[default]
    Participant,
    Party,
    Instrument,
    Holding,
    Lot,
    Trade,
    Fault,
}

/// Text that borrows from the line unless it had escapes. Serde borrows a `Cow` only where it is
/// a field's whole type, so not inside an `Option`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// The fields of all kinds of line in one struct. A tagged enum would buffer and copy each line
/// before looking at it. Unknown fields are ignored, so that the format can grow.
#[derive(Debug, Default, Deserialize)]
pub(super) struct Line<'a> {
    pub r#type: LineType,
    #[serde(borrow)]
    pub name: Option<Text<'a>>,
    pub replicas: Option<u8>,
    pub netting_agent: Option<bool>,
    pub down: Option<bool>,
    pub participant: Option<Text<'a>>,
    pub kind: Option<InstrumentKind>,
    pub issuer: Option<Text<'a>>,
    pub label: Option<Text<'a>>,
    pub owner: Option<Text<'a>>,
    pub instrument: Option<Text<'a>>,
    pub amount: Option<u64>,
    pub contracts: Option<u32>,
    pub at_ms: Option<f64>,
    pub id: Option<Text<'a>>,
    pub submitter: Option<Text<'a>>,
    pub blind: Option<bool>,
    pub settle_by_ms: Option<f64>,
    pub net_funding: Option<bool>,
    pub settle_from_ms: Option<f64>,
    pub priority: Option<Priority>,
    pub netting: Option<bool>,
    pub offers: Option<bool>,
    pub submit_at_ms: Option<f64>,
    pub optimal: Option<bool>,
    pub legs: Option<Vec<LegLine<'a>>>,
    pub r#do: Option<Text<'a>>,
    pub node: Option<Text<'a>>,
    pub for_ms: Option<f64>,
    pub delay_ms: Option<f64>,
    pub mbit_s: Option<f64>,
    pub runs_percent: Option<f64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct LegLine<'a> {
    #[serde(borrow)]
    pub from: Text<'a>,
    pub to: Text<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub instrument: Option<Text<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lot: Option<Text<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memo: Option<Text<'a>>,
}

impl<'a> Line<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, TraceError> {
        serde_json::from_slice(bytes).map_err(|error| {
            let described = error.to_string();
            // Serde counts lines within the one line that it was given.
            let reason = described.rsplit_once(" at line ").map_or(&*described, |(text, _)| text);
            let message = format!(
                "{reason} at column {}. Write one JSON object a line, as in docs/develop/traces.md.",
                error.column()
            );
            TraceError::new(TraceCode::Malformed, message)
        })
    }
}

pub(super) fn required<T>(field: Option<T>, name: &str) -> Result<T, TraceError> {
    field.ok_or_else(|| {
        let message =
            format!("the field `{name}` is missing. Add it, as in docs/develop/traces.md.");
        TraceError::new(TraceCode::Malformed, message)
    })
}

pub(super) fn required_text<'a>(
    field: &'a Option<Text<'_>>,
    name: &str,
) -> Result<&'a str, TraceError> {
    required(field.as_ref(), name).map(|text| &*text.0)
}

//! The settlement controls of a trade: its date, its priority, how it may be netted, and how its sides hand it in.

use serde::{Deserialize, Serialize};

use super::line::Line;
use super::{TraceCode, TraceError};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Controls {
    /// Whether a sender needs only its debits less its credits in this trade.
    pub net_funding: bool,
    /// The trade does not settle before this time, on the trace's clock.
    pub settle_from_ms: Option<f64>,
    pub priority: Option<Priority>,
    /// Whether the trade may settle in one batch with others, which then fund each other.
    pub netting: bool,
    /// Whether each of its two sides makes an offer, in place of an instruction.
    pub offers: bool,
    /// When the submitter makes its calls, if only the other sides make theirs when the trade is due.
    pub submit_at_ms: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    /// While such a trade lacks funds, it holds up the others that wait for the same holding.
    High,
    Normal,
    Low,
}

impl Controls {
    pub(super) fn parse(line: &Line) -> Result<Self, TraceError> {
        let of_waiting = Self {
            net_funding: false,
            settle_from_ms: line.settle_from_ms,
            priority: line.priority,
            netting: line.netting.unwrap_or(false),
            offers: line.offers.unwrap_or(false),
            submit_at_ms: line.submit_at_ms,
        };
        let message = match (line.settle_by_ms, of_waiting.fields().next()) {
            (None, Some(field)) => format!(
                "only a trade with `settle_by_ms` can have `{field}`. Give it a deadline, or leave \
                 the field out."
            ),
            (Some(by_ms), _)
                if line.settle_from_ms.is_some_and(|it| !(0.0..by_ms).contains(&it)) =>
            {
                "`settle_from_ms` is out of range. Give it from 0 to below `settle_by_ms`.".into()
            }
            (Some(by_ms), _)
                if line.submit_at_ms.is_some_and(|it| !(line.at_ms <= Some(it) && it < by_ms)) =>
            {
                "`submit_at_ms` is out of range. Give it from `at_ms` to below `settle_by_ms`."
                    .into()
            }
            _ => return Ok(Self { net_funding: line.net_funding.unwrap_or(false), ..of_waiting }),
        };
        Err(TraceError::new(TraceCode::Malformed, message))
    }

    /// Names the fields that are set and need a deadline, as a trace spells them.
    fn fields(self) -> impl Iterator<Item = &'static str> {
        let fields = [
            ("settle_from_ms", self.settle_from_ms.is_some()),
            ("priority", self.priority.is_some()),
            ("netting", self.netting),
            ("offers", self.offers),
            ("submit_at_ms", self.submit_at_ms.is_some()),
        ];
        fields.into_iter().filter_map(|(name, is_set)| is_set.then_some(name))
    }
}

//! What a party says about when its instruction may settle, and how it changes that later.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Code, Offset, Problem, Term};

/// The order in which a party's waiting instructions get its funds. The first variant goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// While such an instruction is matched, due and not held, no lower one takes what it needs.
    High,
    Normal,
    /// These go by size, the smallest first. All others go by age.
    #[default]
    Unspecified,
    Low,
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::High => "high",
            Self::Normal => "normal",
            Self::Unspecified => "unspecified",
            Self::Low => "low",
        })
    }
}

impl FromStr for Priority {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        match text {
            "high" => Ok(Self::High),
            "normal" => Ok(Self::Normal),
            "low" => Ok(Self::Low),
            _ => Err(Problem::new(Code::InvalidRequest, "A priority is high, normal or low")),
        }
    }
}

/// One party's controls on an instruction. All but net funding need a settle-by time. The default controls nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Controls {
    /// The first offset at which a trade may be sequenced. With one, the calendar binds too.
    pub settle_from: Option<Offset>,
    pub priority: Priority,
    pub is_held: bool,
    /// How often the instruction has been amended.
    pub revision: u32,
    /// The party needs only its debits less its credits in the trade.
    pub net_funding: bool,
    /// The trade may settle in one batch with others, which then fund each other.
    pub netting: bool,
}

impl Controls {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Checks the controls of a new instruction.
    pub fn check(&self, term: Term) -> Result<(), Problem> {
        if !(Self { net_funding: false, ..*self }).is_default() && !term.retries() {
            let rule =
                "A settlement date, a hold, a priority and netting each need a settle-by time";
            return Err(Problem::new(Code::InvalidRequest, rule));
        }
        if self.revision != 0 {
            return Err(Problem::new(Code::InvalidRequest, "A new instruction has revision 0"));
        }
        self.check_settle_by(term.end())
    }

    /// Refuses a deadline that leaves no moment at which to settle.
    pub fn check_settle_by(&self, settle_by: Offset) -> Result<(), Problem> {
        match self.settle_from {
            Some(from) if settle_by <= from => {
                let what = format!("`settle_by`, {settle_by}, is not after `settle_from`, {from}");
                Err(Problem::new(Code::InvalidRequest, what))
            }
            _ => Ok(()),
        }
    }
}

/// A change to a party's own open instruction. What it leaves out stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Amendment {
    pub hold: Option<bool>,
    pub priority: Option<Priority>,
    pub settle_by: Option<Offset>,
    /// With this, it applies only to an instruction that has this revision.
    pub if_revision: Option<u32>,
}

impl Amendment {
    pub fn check(&self) -> Result<(), Problem> {
        if self.hold.is_none() && self.priority.is_none() && self.settle_by.is_none() {
            let rule = "An amendment gives at least one of `hold`, `priority` and `settle_by`";
            return Err(Problem::new(Code::InvalidRequest, rule));
        }
        Ok(())
    }

    /// The controls of the next revision.
    pub fn apply(&self, controls: Controls) -> Controls {
        Controls {
            is_held: self.hold.unwrap_or(controls.is_held),
            priority: self.priority.unwrap_or(controls.priority),
            revision: controls.revision.saturating_add(1),
            ..controls
        }
    }

    /// Whether an instruction with these controls and this deadline is already as it asks.
    pub fn is_met_by(&self, controls: Controls, settle_by: Offset) -> bool {
        self.hold.is_none_or(|it| it == controls.is_held)
            && self.priority.is_none_or(|it| it == controls.priority)
            && self.settle_by.is_none_or(|it| it == settle_by)
    }

    /// The part of it that takes back consent from such an instruction: a hold, or an earlier deadline.
    pub fn restriction(&self, controls: Controls, settle_by: Offset) -> Option<Self> {
        let hold = self.hold.filter(|is_held| *is_held && !controls.is_held);
        let settle_by = self.settle_by.filter(|it| *it < settle_by);
        Some(Self { hold, settle_by, ..Self::default() }).filter(|it| *it != Self::default())
    }
}

//! What a party says about when its instruction may settle, and how it changes that later.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Code, Date, Offset, Problem, SettleFrom, StoredTime, Term, Until};

/// The order in which a party's waiting instructions get its funds. The first variant goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// While such an instruction is matched, due and not held, no lower one takes what it needs.
    High,
    /// The same holds for these and the next, against low ones.
    Normal,
    /// These go by size, the smallest first. All others go by age.
    #[default]
    Unspecified,
    Low,
}

impl Priority {
    /// No priority ranks as normal: neither keeps funds from the other, and both keep them from a low one.
    pub fn is_normal(self) -> bool {
        matches!(self, Self::Normal | Self::Unspecified)
    }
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
#[serde(from = "StoredControls", into = "StoredControls")]
pub struct Controls {
    /// The first offset at which a trade may be sequenced. With one, the calendar binds too.
    pub settle_from: Option<Offset>,
    /// A settlement date. The node puts that day's opening in `settle_from`, and keeps it true.
    pub settle_on: Option<Date>,
    /// How the deadline was given. For a date, the node works its offset out.
    pub until: Until,
    pub priority: Priority,
    pub is_held: bool,
    /// How often the instruction has been amended.
    pub revision: u32,
    /// The party needs only its debits less its credits in the trade.
    pub net_funding: bool,
    /// The trade may settle in one batch with others, which then fund each other.
    pub netting: bool,
}

#[derive(Serialize, Deserialize)]
struct StoredControls(StoredTime<(Option<Date>, Until)>, Priority, bool, u32, bool, bool);

impl From<Controls> for StoredControls {
    fn from(it: Controls) -> Self {
        let times = StoredTime::new(it.settle_from, (it.settle_on, it.until));
        Self(times, it.priority, it.is_held, it.revision, it.net_funding, it.netting)
    }
}

impl From<StoredControls> for Controls {
    fn from(stored: StoredControls) -> Self {
        let StoredControls(times, priority, is_held, revision, net_funding, netting) = stored;
        let (settle_from, (settle_on, until)) = times.into_parts();
        Self { settle_from, settle_on, until, priority, is_held, revision, net_funding, netting }
    }
}

impl Controls {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn start(&self) -> SettleFrom {
        SettleFrom { at: self.settle_from, on: self.settle_on }
    }

    /// Checks the controls of a new instruction. Only a node can compare a date with a deadline.
    pub fn check(&self, term: Term) -> Result<(), Problem> {
        let until = self.until.date().map_or(Until::Offset, Until::Close);
        if !(Self { net_funding: false, until, ..*self }).is_default() && !term.retries() {
            let rule =
                "A settlement date, a hold, a priority and netting each need a settle-by time";
            return Err(Problem::new(Code::InvalidRequest, rule));
        }
        if self.revision != 0 {
            return Err(Problem::new(Code::InvalidRequest, "A new instruction has revision 0"));
        }
        match self.settle_on.or(self.until.date()) {
            Some(_) => Ok(()),
            None => self.check_settle_by(term.end()),
        }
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
#[serde(from = "StoredAmendment", into = "StoredAmendment")]
pub struct Amendment {
    pub hold: Option<bool>,
    pub priority: Option<Priority>,
    pub settle_by: Option<Offset>,
    /// How that was given.
    pub until: Until,
    /// With this, it applies only to an instruction that has this revision.
    pub if_revision: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct StoredAmendment(Option<bool>, Option<Priority>, StoredTime<Until>, Option<u32>);

impl From<Amendment> for StoredAmendment {
    fn from(Amendment { hold, priority, settle_by, until, if_revision }: Amendment) -> Self {
        Self(hold, priority, StoredTime::new(settle_by, until), if_revision)
    }
}

impl From<StoredAmendment> for Amendment {
    fn from(StoredAmendment(hold, priority, deadline, if_revision): StoredAmendment) -> Self {
        let (settle_by, until) = deadline.into_parts();
        Self { hold, priority, settle_by, until, if_revision }
    }
}

impl Amendment {
    /// It changes nothing.
    pub const NONE: Self = Self {
        hold: None,
        priority: None,
        settle_by: None,
        until: Until::Offset,
        if_revision: None,
    };

    /// It gives the close of that date as the deadline.
    pub fn until_close_of(date: Date) -> Self {
        Self { settle_by: Some(Offset::MAX), until: Until::Close(date), ..Self::NONE }
    }

    pub fn check(&self) -> Result<(), Problem> {
        if self.hold.is_none() && self.priority.is_none() && self.settle_by.is_none() {
            let rule = "An amendment gives at least one of `hold`, `priority` and `settle_by`";
            return Err(Problem::new(Code::InvalidRequest, rule));
        }
        Ok(())
    }

    /// The caller of such an amendment need not say what it has seen.
    pub fn is_plain_hold(&self) -> bool {
        self.hold == Some(true) && self.settle_by.is_none()
    }

    /// Such an amendment can undo nothing but consent, so it does not matter what its caller has seen.
    pub fn only_holds(&self) -> bool {
        self.is_plain_hold() && self.priority.is_none()
    }

    /// The controls of the next revision.
    pub fn apply(&self, controls: Controls) -> Controls {
        Controls {
            is_held: self.hold.unwrap_or(controls.is_held),
            priority: self.priority.unwrap_or(controls.priority),
            until: if self.settle_by.is_some() { self.until } else { controls.until },
            revision: controls.revision.saturating_add(1),
            ..controls
        }
    }

    /// Whether an instruction with these controls and this deadline is already as it asks.
    pub fn is_met_by(&self, controls: Controls, settle_by: Offset) -> bool {
        self.hold.is_none_or(|it| it == controls.is_held)
            && self.priority.is_none_or(|it| it == controls.priority)
            && self
                .settle_by
                .is_none_or(|it| (it, self.until.date()) == (settle_by, controls.until.date()))
    }

    /// The part of it that takes back consent from such an instruction: a hold, or an earlier deadline.
    pub fn restriction(&self, controls: Controls, settle_by: Offset) -> Option<Self> {
        let hold = self.hold.filter(|is_held| *is_held && !controls.is_held);
        let settle_by = self.settle_by.filter(|it| *it < settle_by);
        Some(Self { hold, settle_by, ..Self::default() }).filter(|it| *it != Self::default())
    }
}

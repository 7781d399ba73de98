//! Dates, holds and priorities.

use ledger::Priority;

use crate::v1;

impl From<Priority> for v1::Priority {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::High => Self::High,
            Priority::Normal => Self::Normal,
            Priority::Unspecified => Self::Unspecified,
            Priority::Low => Self::Low,
        }
    }
}

impl From<v1::Priority> for Priority {
    fn from(priority: v1::Priority) -> Self {
        match priority {
            v1::Priority::High => Self::High,
            v1::Priority::Normal => Self::Normal,
            v1::Priority::Unspecified => Self::Unspecified,
            v1::Priority::Low => Self::Low,
        }
    }
}

impl From<Option<bool>> for v1::Hold {
    fn from(hold: Option<bool>) -> Self {
        hold.map_or(Self::Unspecified, |is_held| if is_held { Self::On } else { Self::Off })
    }
}

impl From<v1::Hold> for Option<bool> {
    fn from(hold: v1::Hold) -> Self {
        (hold != v1::Hold::Unspecified).then_some(hold == v1::Hold::On)
    }
}

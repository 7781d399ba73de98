//! Drafts a change of the business days.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use base::version::Feature;
use ledger::{Calendar, Offset, Problem};
use seal::Change;

use super::{Governance, Motion};
use crate::ClusterError;

impl Governance {
    /// Nodes of format 5 take a list as it is, so it repeats as many closed days as there is room for.
    pub fn set_calendar(&self, listed: &Calendar) -> Result<Motion, ClusterError> {
        listed.check_size(0)?;
        self.check_calendar(listed)?;
        let (standing, now) = self.standing_calendar();
        let drafted = match self.governor.roster().protocol().allows(Feature::BusinessDates) {
            true => standing.carried_into(listed, now),
            false => Calendar::of_parts(&[], standing.followed_by(listed, now, now).parts().1)?,
        };
        Ok(Change::SetCalendar(drafted).into())
    }

    /// The nodes would pass over the extension of a closed day in silence. It may have closed since that was proposed.
    pub(super) fn check_calendar(&self, listed: &Calendar) -> Result<(), Problem> {
        let (standing, now) = self.standing_calendar();
        standing.check_successor(listed, now)
    }

    /// The last list, and the earliest offset that the next is likely to get.
    fn standing_calendar(&self) -> (Arc<Calendar>, Offset) {
        let registry = self.governor.registry_for(&Change::SetCalendar(Calendar::default()));
        let clock = Offset::ZERO.plus(UNIX_EPOCH.elapsed().unwrap_or_default());
        (registry.directory.calendar, clock.max(self.governor.offset()))
    }
}

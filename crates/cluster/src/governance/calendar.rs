//! Drafts a change of the business days.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use base::version::Feature;
use ledger::{Calendar, Code, Offset, Problem};
use seal::Change;

use super::{Governance, Motion};
use crate::ClusterError;

impl Governance {
    pub fn set_calendar(&self, listed: &Calendar) -> Result<Motion, ClusterError> {
        listed.check_size(0)?;
        self.check_calendar(listed)?;
        let (standing, now) = self.standing_calendar();
        if !self.cluster.for_tests {
            listed.check_closes_no_future_date(now)?;
        }
        Ok(Change::SetCalendar(standing.carried_into(listed, now)).into())
    }

    /// Returns the last offset at which the list may be sequenced. Nodes would bend a later one to the dates that
    /// have begun by then, and say nothing.
    pub(super) fn check_calendar(&self, listed: &Calendar) -> Result<Offset, Problem> {
        if !self.governor.roster().protocol().allows(Feature::LiveRules) {
            let rule = "The calendar can change only after `govern upgrade`";
            return Err(Problem::new(Code::InvalidRequest, rule));
        }
        let (standing, now) = self.standing_calendar();
        standing.check_successor(listed, now).map(|it| Offset(it.0 - 1))
    }

    /// The last list, and the earliest offset that the next is likely to get.
    fn standing_calendar(&self) -> (Arc<Calendar>, Offset) {
        let registry = self.governor.registry_for(&Change::SetCalendar(Calendar::default()));
        let clock = Offset::ZERO.plus(UNIX_EPOCH.elapsed().unwrap_or_default());
        (registry.directory.calendar, clock.max(self.governor.offset()))
    }
}

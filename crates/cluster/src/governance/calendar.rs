//! Drafts a change of the business days, or a maturity.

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
        let ((standing, founded_at), now) = (self.governor.calendar(), self.next_offset());
        if !self.cluster.for_tests {
            listed.check_closes_no_future_date(now)?;
        }
        Ok(Change::SetCalendar(standing.carried_into(listed, founded_at, now)).into())
    }

    pub fn set_maturity(
        &self,
        instrument: ledger::Instrument,
        maturity: ledger::Maturity,
    ) -> Result<Motion, ClusterError> {
        let timeline =
            ledger::Timeline { founded_at: self.governor.calendar().1, now: self.next_offset() };
        timeline.moment("The maturity", maturity.at)?;
        Ok(Change::SetMaturity { instrument, maturity }.into())
    }

    /// Returns the last offset at which the list may be sequenced. Nodes would bend a later one to the dates that
    /// have begun by then, and say nothing.
    pub(super) fn check_calendar(&self, listed: &Calendar) -> Result<Offset, Problem> {
        if !self.governor.roster().protocol().allows(Feature::LiveRules) {
            let rule = "The calendar can change only after `govern upgrade`";
            return Err(Problem::new(Code::InvalidRequest, rule));
        }
        let ((standing, founded_at), now) = (self.governor.calendar(), self.next_offset());
        standing.check_successor(listed, founded_at, now).map(|it| Offset(it.0 - 1))
    }

    /// The earliest offset that a change is likely to get.
    fn next_offset(&self) -> Offset {
        Offset::ZERO.plus(UNIX_EPOCH.elapsed().unwrap_or_default()).max(self.governor.offset())
    }
}

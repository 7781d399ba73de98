//! Drafts a change of the business days.

use std::time::UNIX_EPOCH;

use base::version::Feature;
use ledger::{Calendar, Code, Offset, Problem};
use seal::Change;

use super::{Governance, Motion};
use crate::ClusterError;

impl Governance {
    /// The nodes keep closed days by the ledger's time. This goes by the governor's clock, to say
    /// that a change comes too late, and to list those days again for nodes of format 5.
    pub fn set_calendar(&self, mut listed: Calendar) -> Result<Motion, ClusterError> {
        listed.check_size()?;
        let registry = self.governor.registry_for(&Change::SetCalendar(listed.clone()));
        let standing = &registry.directory.calendar;
        let now = Offset::ZERO.plus(UNIX_EPOCH.elapsed().unwrap_or_default());
        if let Some(closed) = standing.closed_by(now).last()
            && let Some(next) = listed.days().get(listed.closed_by(now).len())
            && next.date <= closed.date
        {
            let why = format!(
                "{} has closed, and its statements are final. Only later days can change",
                closed.date
            );
            return Err(Problem::new(Code::InvalidRequest, why).into());
        }
        if !registry.roster.protocol().allows(Feature::BusinessDates) {
            listed = standing.followed_by(&listed, now, now);
        }
        Ok(Change::SetCalendar(listed).into())
    }
}

//! A release lets the archive drop envelopes that a member may still need, so only a suspended member has one.

use commit::Roster;
use seal::{Change, Subject};

use crate::ClusterError;

/// Refuses a change that would leave a member released while it may trade.
pub(super) fn check(change: &Change, roster: &Roster) -> Result<(), ClusterError> {
    let terms = |name: &str| roster.named(name).map(|it| roster.terms_of(it));
    let message = match change {
        Change::ReleaseArchive { name, is_released: true }
            if terms(name).is_some_and(|it| !it.is_suspended) =>
        {
            format!(
                "only a suspended participant can be released. Run `govern suspend --member {name}` first."
            )
        }
        Change::Suspend { subject: Subject::Member(name), is_suspended: false }
            if terms(name).is_some_and(|it| it.is_archive_released) =>
        {
            format!("{name} is released. Run `govern release-archive {name} --undo` first.")
        }
        _ => return Ok(()),
    };
    Err(ClusterError::new("INVALID_REQUEST", message))
}

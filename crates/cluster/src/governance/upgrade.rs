//! Raising the protocol version to that of this build, and naming the nodes whose builds lack it.

use base::version::{Mismatch, Protocol, Version};
use seal::Change;

use super::{Approve, Governance, Made, Motion};
use crate::layout::CLUSTER_FILE;
use crate::{ClusterError, NodeStatus, Role};

/// The nodes that were not seen to run a build of some format version.
#[derive(Debug, Default)]
pub struct Stragglers {
    /// Each of these runs an older build.
    pub behind: Vec<String>,
    /// These did not answer on their health ports.
    pub unanswered: Vec<String>,
}

impl Governance {
    pub fn upgrade(&self) -> Motion {
        Change::Upgrade(Protocol::of(Version::newest())).into()
    }

    pub(super) async fn enact_upgrade(
        &mut self,
        protocol: Protocol,
        approve: Approve<'_>,
    ) -> Result<Made, ClusterError> {
        let (version, statuses) = (protocol.version(), crate::status(&self.cluster).await?);
        let statuses = Vec::from_iter(&statuses);
        if protocol > self.governor.roster().protocol() {
            check_lists_every_sequencer(&statuses)?;
            check_trades_would_settle(&statuses, version)?;
        }
        let stragglers = Stragglers {
            behind: names(&statuses, |it| is_behind(it, version) == Some(true)),
            unanswered: names(&statuses, |it| it.health.is_none()),
        };
        let made = self.make(&Change::Upgrade(protocol), approve).await?;
        Ok(Made { stragglers: Some(stragglers), ..made })
    }
}

/// `None` if the node did not answer.
fn is_behind(status: &NodeStatus, version: Version) -> Option<bool> {
    status.health.as_ref().map(|health| Version(health.format_version) < version)
}

fn names(statuses: &[&NodeStatus], is_wanted: impl Fn(&NodeStatus) -> bool) -> Vec<String> {
    statuses.iter().filter(|it| is_wanted(it)).map(|it| it.node.name.clone()).collect()
}

/// A governor's own copy of the cluster's file is not updated when sequencers are added.
fn check_lists_every_sequencer(statuses: &[&NodeStatus]) -> Result<(), ClusterError> {
    let sequencers = statuses.iter().filter(|it| it.node.role == Role::Sequencer);
    let known = sequencers.clone().filter_map(|it| it.health.as_ref()?.sequencer_count).max();
    let Some(count) = known.filter(|it| *it > sequencers.count()) else { return Ok(()) };
    Err(ClusterError::config(format!(
        "nothing has been changed, as there are {count} sequencers, and {CLUSTER_FILE} lists fewer. \
         Use the latest copy of that file."
    )))
}

/// A participant that is behind holds up only its own trades. A sequencer that stops keeps the others
/// from restarting, and without a mediator no trade is decided. So those must have been seen on this build.
fn check_trades_would_settle(
    statuses: &[&NodeStatus],
    version: Version,
) -> Result<(), ClusterError> {
    let mut mediators = statuses.iter().filter(|it| it.node.role == Role::Mediator);
    let has_mediator = mediators.any(|it| is_behind(it, version) == Some(false));
    let is_needed = |role| role == Role::Sequencer || role == Role::Mediator && !has_mediator;
    let needed_with =
        |answer| names(statuses, |it| is_needed(it.node.role) && is_behind(it, version) == answer);
    let (needed, unanswered) = (needed_with(Some(true)), needed_with(None));
    if needed.is_empty() && unanswered.is_empty() {
        return Ok(());
    }
    if needed.is_empty() {
        let message = format!(
            "nothing has been changed, as these nodes did not answer, and may run builds from before format \
             version {version}: {}. Start them on this build, and run this where it reaches their health ports.",
            unanswered.join(", ")
        );
        return Err(ClusterError::new(Mismatch::CODE, message));
    }
    let behind = names(statuses, |it| is_behind(it, version) == Some(true));
    let message = format!(
        "nothing has been changed, as these nodes run builds from before format version {version}: \
         {}. Everybody's trades depend on {}, so replace those first.",
        behind.join(", "),
        needed.join(", ")
    );
    Err(ClusterError::new(Mismatch::CODE, message))
}

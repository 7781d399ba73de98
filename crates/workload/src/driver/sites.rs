//! Lays a cluster on one machine out in sites, which relays then keep a round trip apart.

use std::num::NonZero;
use std::time::Duration;

use cluster::{Cluster, ClusterError, Role, RoleConfig};

#[derive(Clone, Copy, Debug)]
pub struct Sites {
    pub count: NonZero<u8>,
    /// The round trip between any two sites.
    pub round_trip: Duration,
}

impl Sites {
    /// Deals the nodes of each role out to the sites in turn, with a participant's replicas in
    /// consecutive ones. Returns each node's site.
    pub(super) fn deal(self, cluster: &Cluster) -> Vec<u8> {
        let site = |node: &cluster::Node| {
            let is_its_own =
                |it: &cluster::Participant| Some(&it.name) == node.participant.as_ref();
            let first = cluster.participants.iter().position(is_its_own).unwrap_or(0);
            ((first + node.replica) % usize::from(self.count.get())) as u8
        };
        cluster.nodes.iter().map(site).collect()
    }
}

/// Has each member read the log from a sequencer of its own site, as `init` does across machines.
pub(super) fn prefer_near_sequencers(cluster: &Cluster, sites: &[u8]) -> Result<(), ClusterError> {
    let placed = || cluster.nodes.iter().zip(sites);
    for (place, (node, site)) in placed().enumerate() {
        let near = placed().filter(|it| it.0.role == Role::Sequencer && it.1 == site);
        let turn = sites[..place].iter().filter(|&it| it == site).count();
        let nearest = near.cycle().nth(turn).map(|(sequencer, _)| sequencer.replica as u8);
        cluster.configure(&node.name, |file| match &mut file.role {
            RoleConfig::Mediator(config) => config.nearest_sequencer = nearest,
            RoleConfig::Participant(config) => config.nearest_sequencer = nearest,
            RoleConfig::Sequencer(_) | RoleConfig::Objects(_) => {}
        })?;
    }
    Ok(())
}

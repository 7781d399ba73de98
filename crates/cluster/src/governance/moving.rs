//! Moving a sequencer replica. Members hear of it from the registry, and its peers from itself.

use seal::Change;

use super::{Approve, Governance, Made, Motion, Paperwork};
use crate::layout::NODE_FILE;
use crate::{ClusterError, Endpoint, NodeFile, Role, RoleConfig, ServerPlan, bundle};

impl Governance {
    /// The replica goes on at its old address until it is started again. Nodes try both meanwhile.
    pub fn move_sequencer(
        &self,
        name: &str,
        address: Endpoint,
        health: Option<Endpoint>,
    ) -> Result<Motion, ClusterError> {
        let node = self.cluster.node(name)?;
        if node.role != Role::Sequencer {
            return Err(ClusterError::config(format!(
                "{name} is no sequencer. Name one, such as sequencer-0."
            )));
        }
        let old = self.consortium()?.sequencers.swap_remove(node.replica);
        let plan = ServerPlan { address, health: health.unwrap_or(old.health), ..old };
        let (replica, address) = (node.replica as u8, plan.address.advertised.to_string());
        let change = Change::MoveSequencer { replica, address };
        Ok(Motion { change, paperwork: Some(Paperwork::Sequencer(plan)) })
    }

    pub(super) async fn enact_move(
        &mut self,
        change: &Change,
        replica: u8,
        plan: ServerPlan,
        approve: Approve<'_>,
    ) -> Result<Made, ClusterError> {
        let node = self.cluster.node(&format!("sequencer-{replica}"))?.clone();
        let (own_file, mut next) = (self.node_file(&node.name)?, self.consortium()?);
        next.sequencers[node.replica] = plan.clone();
        let (next, address) = (next.checked()?, plan.address.advertised.to_string());
        self.check_is_latest(&next)?;
        self.check_others_are_ready(&node.name).await?;
        let made = self.make(change, approve).await?;

        // A node that starts has to find one replica by its file, before it can read of the others.
        let files = self
            .cluster
            .nodes
            .iter()
            .map(|node| self.cluster.node_dir_anywhere(node).join(NODE_FILE));
        for path in files.filter(|path| path.exists()) {
            let mut file = NodeFile::load(&path)?;
            if let Some(listed) = file.role.sequencers().and_then(|it| it.get_mut(node.replica)) {
                listed.clone_from(&address);
            }
            if let (RoleConfig::Sequencer(config), true) = (&mut file.role, path == own_file) {
                config.replicas = next.sequencer_addresses();
                (config.listen, config.moved_to) =
                    (plan.address.listen.to_string(), Some(address.clone()));
                file.health = plan.health.listen.to_string();
            }
            file.save(&path)?;
        }
        self.record(&next)?;
        node.machine.iter().try_for_each(|machine| bundle::refresh(&self.cluster, machine))?;
        let update = bundle::write_update(&self.cluster, &node, &[NODE_FILE.into()], made.offset)?;
        let updates = update.map(|it| (node.name.clone(), it)).into_iter().collect();
        Ok(Made { to_start: vec![node.name], updates, ..made })
    }

    /// A replica that starts needs an answer from all the others, and may hold up ordering until then.
    async fn check_others_are_ready(&self, name: &str) -> Result<(), ClusterError> {
        for other in self.cluster.nodes_with(Role::Sequencer).filter(|it| it.name != name) {
            if !shell::health::probe(&other.health).await.is_ok_and(|health| health.ready) {
                let message = format!(
                    "{} is not ready. Move a replica only while the others are.",
                    other.name
                );
                return Err(ClusterError::new("NOT_READY", message).retryable());
            }
        }
        Ok(())
    }
}

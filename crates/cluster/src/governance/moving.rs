//! Moving a sequencer replica. Members hear of it from the registry, and its peers from itself.

use seal::Change;

use super::{Governance, Made};
use crate::layout::NODE_FILE;
use crate::{ClusterError, Endpoint, NodeFile, Role, RoleConfig, bundle};

impl Governance {
    /// The replica goes on at its old address until it is started again. Nodes try both meanwhile.
    pub async fn move_sequencer(
        &mut self,
        name: &str,
        address: Endpoint,
        health: Option<Endpoint>,
    ) -> Result<Made, ClusterError> {
        let node = self.cluster.node(name)?.clone();
        if node.role != Role::Sequencer {
            return Err(ClusterError::config(format!(
                "{name} is no sequencer. Name one, such as sequencer-0."
            )));
        }
        let own_file = self.node_file(name)?;
        let mut next = self.consortium.clone();
        let plan = &mut next.sequencers[node.replica];
        plan.address = address;
        plan.health = health.unwrap_or(plan.health.clone());
        let (plan, next) = (plan.clone(), next.checked()?);
        self.check_others_are_ready(name).await?;

        let (replica, address) = (node.replica as u8, plan.address.advertised.to_string());
        let offset =
            self.make(&Change::MoveSequencer { replica, address: address.clone() }).await?;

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
        self.record(next)?;
        node.machine.iter().try_for_each(|machine| bundle::refresh(&self.cluster, machine))?;
        Ok(Made { offset, to_start: vec![node.name], ..Made::default() })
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

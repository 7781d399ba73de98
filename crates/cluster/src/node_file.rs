//! `node.toml`: all that one process needs to know.

use crate::{Cluster, ClusterError, files};

impl Cluster {
    /// Changes where one node dials each sequencer replica, such as to pass through a relay.
    /// It takes effect when the node next starts.
    pub fn route(&self, node: &str, sequencers: Vec<String>) -> Result<(), ClusterError> {
        let role = self.node(node)?.role;
        let path = self.node_file(node);
        let mut file: toml::Table = files::read_toml(&path)?;
        let key = if role == crate::Role::Sequencer { "replicas" } else { "sequencers" };
        if let Some(toml::Value::Table(config)) = file.get_mut(&role.to_string()) {
            config.insert(key.to_owned(), sequencers.into());
        }
        std::fs::write(&path, files::to_toml(&file)?).map_err(ClusterError::io("write", &path))
    }
}

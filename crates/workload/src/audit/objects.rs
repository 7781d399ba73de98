//! The object stores: as their keeper sees them, and as each participant does with its key.

use std::error::Error;

use backup::BackupStore;
use cluster::{Cluster, Node, NodeFile, RoleConfig};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use shell::ObjectStoreConfig;

use super::{Auditor, Source};

type Searched = Result<(), Box<dyn Error + Send + Sync>>;

impl Auditor {
    /// Every store that a node on this machine is set to use, be it a directory or S3.
    pub async fn objects(&self, cluster: &Cluster) {
        let mut done = Vec::new();
        for node in cluster.nodes.iter().filter(|node| cluster.node_file(&node.name).exists()) {
            if let Err(error) = self.objects_of(cluster, node, &mut done).await {
                self.could_not_search(format!("{}'s object store", node.name), error);
            }
        }
    }

    async fn objects_of(
        &self,
        cluster: &Cluster,
        node: &Node,
        done: &mut Vec<ObjectStoreConfig>,
    ) -> Searched {
        let folder = cluster.node_dir(&node.name);
        let (mut store, participant) = match NodeFile::load(&cluster.node_file(&node.name))?.role {
            RoleConfig::Sequencer(config) => (config.archive, None),
            RoleConfig::Participant(config) => (config.backup.store.clone(), Some(config)),
            RoleConfig::Mediator(_) | RoleConfig::Objects(_) => return Ok(()),
        };
        if let ObjectStoreConfig::Directory { path } = &mut store {
            *path = match folder.join(&path).canonicalize() {
                Ok(path) => path,
                // A sequencer makes its folder only when it first has a segment to put there.
                Err(_) if participant.is_none() => return Ok(()),
                Err(error) => return Err(error.into()),
            };
        }
        if let ObjectStoreConfig::S3 { credentials: Some(file), .. } = &mut store {
            *file = folder.join(&file);
        }
        if !done.contains(&store) {
            self.raw(&store).await?;
            done.push(store.clone());
        }
        let Some(config) = participant else { return Ok(()) };
        let keys = link::read_keys(&folder.join(config.seed))?;
        let backup_store =
            BackupStore::new(store.open()?, config.member, config.backup.replica, keys.first());
        let backup_store = backup_store.with_keys(&keys, keys.first(), 0);
        let place = || format!("{}'s backups", node.name);
        let search = |piece| match piece {
            Ok(rows) => self.owned_by(&node.name, Source::Backups, place(), rows),
            Err(damage) => self.could_not_search(place(), damage),
        };
        Ok(backup_store.for_each_object(search).await?)
    }

    async fn raw(&self, store: &ObjectStoreConfig) -> Searched {
        let store = store.open()?;
        let mut objects = store.list(None);
        while let Some(object) = objects.try_next().await? {
            let content = match store.get(&object.location).await {
                // A running node has pruned it meanwhile.
                Err(object_store::Error::NotFound { .. }) => continue,
                found => found?.bytes().await?,
            };
            let bytes = [object.location.as_ref().as_bytes(), &content].concat();
            self.public(Source::Objects, format!("the object {}", object.location), bytes);
        }
        Ok(())
    }
}

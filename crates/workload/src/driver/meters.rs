//! Meters that are read before and after the timed part: processor time, bytes sequenced, and disk.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use cluster::Role;
use futures::future::join_all;

use super::testbed::Testbed;
use crate::report::{Costs, Spent};

/// The unit of `st_blocks`, whatever the file system's own.
const BLOCK_BYTES: u64 = 512;
const OBJECT_STORE: &str = "object store";

/// What has been spent up to one moment.
pub struct Meters {
    nodes_cpu_ms: Vec<Option<u64>>,
    sequenced_bytes: Option<u64>,
}

/// What has been written up to one moment, and what is on the disks then.
pub struct Disks {
    written_bytes: Vec<Option<u64>>,
    /// By place. `None` if a machine did not say.
    used_bytes: Option<BTreeMap<String, u64>>,
}

impl Meters {
    pub async fn read(testbed: &Testbed) -> Self {
        testbed.ask_for_usage().await;
        let nodes = 0..testbed.cluster.nodes.len();
        Self {
            nodes_cpu_ms: nodes.map(|node| testbed.sample_usage(node).cpu_ms()).collect(),
            sequenced_bytes: testbed.sequenced_bytes().await,
        }
    }

    /// Call this once the books are closed. A node writes a trade after it has answered, so the
    /// disks are read only now.
    pub async fn since(
        self,
        (before, disks_before): &(Self, Disks),
        testbed: &Testbed,
        rss_kib: Vec<Vec<u64>>,
    ) -> Costs {
        let spent = |after: Option<u64>, before: Option<u64>| after?.checked_sub(before?);
        // If every sequencer was down at the end, what has been sequenced since is little.
        let sequenced_bytes = match spent(self.sequenced_bytes, before.sequenced_bytes) {
            None => spent(testbed.sequenced_bytes().await, before.sequenced_bytes),
            known => known,
        };
        let disks = Disks::read(testbed).await;
        let spent_by = |(node, rss_kib): (usize, _)| Spent {
            name: testbed.name(node).to_owned(),
            role: plural(testbed.cluster.nodes[node].role),
            cpu_ms: spent(self.nodes_cpu_ms[node], before.nodes_cpu_ms[node]),
            written_bytes: spent(disks.written_bytes[node], disks_before.written_bytes[node]),
            rss_kib,
        };
        let nodes: Vec<_> = rss_kib.into_iter().enumerate().map(spent_by).collect();
        let rss_kib =
            |node| (testbed.name(node).to_owned(), testbed.sample_usage(node).rss_kib_max);
        Costs {
            nodes_cpu_ms: nodes.iter().map(|node| node.cpu_ms).sum(),
            nodes,
            sequenced_bytes,
            quotas: testbed.quotas.clone(),
            left_bytes: disks.growth_since(disks_before),
            rss_kib_max: (0..testbed.cluster.nodes.len()).map(rss_kib).collect(),
        }
    }
}

impl Disks {
    pub async fn read(testbed: &Testbed) -> Self {
        testbed.ask_for_usage().await;
        let nodes = 0..testbed.cluster.nodes.len();
        let written_bytes = nodes.map(|node| testbed.sample_usage(node).written_bytes()).collect();
        let used_bytes = match testbed.cluster.machines.is_empty() {
            true => Some(used_by_folders(testbed).await),
            false => used_by_machines(testbed).await,
        };
        Self { written_bytes, used_bytes }
    }

    /// A place that has pruned more than it gained has shrunk.
    fn growth_since(&self, before: &Self) -> Option<BTreeMap<String, i64>> {
        let before = before.used_bytes.as_ref()?;
        let growth = |(place, &bytes): (&String, &u64)| {
            Some((place.clone(), bytes as i64 - *before.get(place)? as i64))
        };
        self.used_bytes.as_ref()?.iter().map(growth).collect()
    }
}

fn plural(role: Role) -> &'static str {
    match role {
        Role::Sequencer => "sequencers",
        Role::Mediator => "mediators",
        Role::Objects => "object servers",
        Role::Participant => "participants",
    }
}

/// The folders of each role's nodes, logs included, and that of the object store.
async fn used_by_folders(testbed: &Testbed) -> BTreeMap<String, u64> {
    let cluster = &testbed.cluster;
    let nodes = cluster.nodes.iter().map(|node| (plural(node.role), cluster.node_dir(&node.name)));
    let folders: Vec<_> = nodes.chain([(OBJECT_STORE, cluster.objects_dir())]).collect();
    let add_up = move || {
        let mut used = BTreeMap::new();
        for (place, folder) in folders {
            *used.entry(place.to_owned()).or_default() += allocated_bytes(&folder);
        }
        used
    };
    tokio::task::spawn_blocking(add_up).await.expect("listing files does not panic")
}

/// A machine's nodes share one file system, and each reports how full it is.
async fn used_by_machines(testbed: &Testbed) -> Option<BTreeMap<String, u64>> {
    let mut used = BTreeMap::new();
    let keepers = testbed.select(|node| node.role != Role::Mediator);
    let answers = join_all(keepers.iter().map(|&node| testbed.health(node))).await;
    for (node, health) in keepers.into_iter().zip(answers) {
        let (machine, disk) = (testbed.cluster.nodes[node].machine.clone()?, health?.disk?);
        used.insert(machine, disk.size_bytes.saturating_sub(disk.free_bytes));
    }
    Some(used)
}

/// As `du` counts them. A file that a running node deletes meanwhile counts for nothing.
fn allocated_bytes(path: &Path) -> u64 {
    let Ok(metadata) = fs::metadata(path) else { return 0 };
    let entries = metadata.is_dir().then(|| fs::read_dir(path).ok()).flatten();
    let within = entries.into_iter().flatten().flatten().map(|it| allocated_bytes(&it.path()));
    metadata.blocks() * BLOCK_BYTES + within.sum::<u64>()
}

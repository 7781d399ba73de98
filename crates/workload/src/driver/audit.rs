//! The search for canaries in all that the nodes on this machine have written.

use std::io;
use std::path::Path;

use cluster::{Cluster, Node, Role};
use rayon::prelude::*;

use super::ReplayError;
use crate::check::{Canaries, Findings};
use crate::trace::TradeIndex;

const CHUNK_BYTES: usize = 512 << 10;
/// A running node may delete a file of its store just as it is being opened.
const OPEN_ATTEMPTS: usize = 5;

/// Searches every file as it is, and each participant's store again decompressed.
///
/// With every store at hand, the search must also find each committed canary at its stakeholders.
/// Otherwise a search that can see nothing would pass.
pub fn search(
    cluster: &Cluster,
    canaries: &Canaries,
    is_committed: impl Fn(TradeIndex) -> bool + Sync,
) -> Result<Findings, ReplayError> {
    let nodes = cluster.dir().join("nodes");
    let mut findings = canaries.search_nodes(&nodes).map_err(ReplayError::io("search", &nodes))?;

    let has_store_here = |node: &&Node| {
        cluster.data_dir(&node.name).read_dir().is_ok_and(|mut entries| entries.next().is_some())
    };
    let (here, elsewhere): (Vec<_>, Vec<_>) =
        cluster.nodes_with(Role::Participant).partition(has_store_here);
    let stores = here.into_par_iter().with_max_len(1).map(|node| {
        let data_dir = cluster.data_dir(&node.name);
        search_store(canaries, &node.name, &data_dir).map_err(ReplayError::io("search", &data_dir))
    });
    findings.merge(stores.collect::<Result<_, _>>()?);
    if elsewhere.is_empty() {
        findings.merge(canaries.unseen(is_committed));
    }
    Ok(findings)
}

fn search_store(canaries: &Canaries, node: &str, data_dir: &Path) -> io::Result<Findings> {
    let open = || participant::inspect(data_dir);
    let store = (1..OPEN_ATTEMPTS).fold(open(), |store, _| store.or_else(|_| open()));
    let (mut chunk, mut results) = (Vec::new(), Vec::new());
    let mut search = |chunk: &mut Vec<u8>| {
        results.push(canaries.search(node, &format!("{node}'s store"), &chunk[..]));
        chunk.clear();
    };
    let scanned = store.and_then(|store| {
        store.for_each_row(|(key, value)| {
            chunk.extend_from_slice(&key);
            chunk.extend_from_slice(&value);
            if chunk.len() >= CHUNK_BYTES {
                search(&mut chunk);
            }
        })
    });
    scanned.map_err(io::Error::other)?;
    search(&mut chunk);
    results.into_iter().collect()
}

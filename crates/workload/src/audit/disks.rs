//! The search for canaries in all that the nodes on this machine have written.

use std::io;
use std::path::Path;

use cluster::{Cluster, Node, Role};
use participant::Inspection;
use rayon::prelude::*;

use super::{Committed, Source, Tally, examine};
use crate::check::{Canaries, Owed, Search};
use crate::driver::ReplayError;

const CHUNK_BYTES: usize = 128 << 10;
/// One thread reads this many, and then all search them.
const CHUNKS_AT_ONCE: usize = 16;
/// Each open store holds its write buffers in memory, and has a cache of its own.
const STORES_AT_ONCE: usize = 4;
/// A running node may delete a file of its store just as it is being opened.
const OPEN_ATTEMPTS: usize = 5;

/// Searches every file as it is, and each participant's store again decompressed.
///
/// The search must also find each committed canary in the store of each stakeholder that is here.
/// Otherwise a search that can see nothing would pass. A store that has pruned its history is
/// searched for leaks like any other, but cannot be held to that.
pub fn search_disks(
    cluster: &Cluster,
    canaries: &Canaries,
    committed: Option<&Committed>,
) -> Result<Tally, ReplayError> {
    let nodes = cluster.dir().join("nodes");
    let search = Search::new(canaries);

    let has_store_here = |node: &&Node| {
        cluster.data_dir(&node.name).read_dir().is_ok_and(|mut entries| entries.next().is_some())
    };
    let here: Vec<_> = cluster.nodes_with(Role::Participant).filter(has_store_here).collect();
    let (mut hosts, mut pruned) = (Vec::new(), 0);
    for nodes in here.chunks(STORES_AT_ONCE) {
        let stores = nodes.par_iter().with_max_len(1).map(|node| {
            let data_dir = cluster.data_dir(&node.name);
            search_store(&search, &node.name, &data_dir)
                .map_err(ReplayError::io("search", &data_dir))
        });
        let stores = stores.collect::<Result<Vec<_>, _>>()?;
        for (node, is_pruned) in nodes.iter().zip(stores) {
            hosts.extend(canaries.host(&node.name).filter(|_| !is_pruned));
            pruned += usize::from(is_pruned);
        }
    }
    if pruned > 0 {
        eprintln!("not checked: that the {pruned} stores which have pruned hold their own memos");
    }
    if cluster.nodes_here().next().is_some() {
        search.examine_nodes(Source::Files, &nodes).map_err(ReplayError::io("search", &nodes))?;
    }
    let leaked_names = super::bundles::search(cluster, canaries.world, &search)?;

    let is_committed = &|trade| committed.is_some_and(|committed| committed.contains(trade));
    let owed = committed.map(|_| Owed { kind: Source::Stores, hosts: &hosts, is_committed });
    let mut tally = Tally::of(search.finish(owed));
    tally.findings.merge(leaked_names);
    tally.sources.entry(Source::Files).or_default();
    Ok(tally)
}

/// Says whether the store has been pruned.
fn search_store(search: &Search<Source>, node: &str, data_dir: &Path) -> io::Result<bool> {
    let open = || participant_node::inspect(data_dir);
    let store = (1..OPEN_ATTEMPTS).fold(open(), |store, _| store.or_else(|_| open()));
    let store = store.map_err(io::Error::other)?;
    let place = format!("{node}'s store");
    let search_part = |part| {
        let mut chunks = Vec::<Vec<u8>>::new();
        let search = |chunks: &mut Vec<Vec<u8>>| {
            chunks.par_drain(..).for_each(|it| examine(search, Source::Stores, node, &place, &it));
        };
        let scanned = store.for_each_row_in(part, |(key, value)| {
            if chunks.last().is_none_or(|chunk| chunk.len() >= CHUNK_BYTES) {
                if chunks.len() == CHUNKS_AT_ONCE {
                    search(&mut chunks);
                }
                chunks.push(Vec::new());
            }
            let chunk = chunks.last_mut().expect("there is one with room");
            chunk.extend_from_slice(&key);
            chunk.extend_from_slice(&value);
        });
        search(&mut chunks);
        scanned
    };
    let parts = Inspection::PARTS.into_par_iter().with_max_len(1);
    parts.try_for_each(search_part).and_then(|()| store.is_pruned()).map_err(io::Error::other)
}

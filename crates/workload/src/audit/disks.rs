//! The search for canaries in all that the nodes on this machine have written.

use std::io;
use std::path::Path;

use cluster::{Cluster, Node, Role};
use participant::Inspection;
use rayon::prelude::*;

use super::{Source, Tally};
use crate::check::{Canaries, Searched};
use crate::driver::ReplayError;
use crate::trace::TradeIndex;

const CHUNK_BYTES: usize = 512 << 10;
/// One thread reads this many, and then all search them.
const CHUNKS_AT_ONCE: usize = 16;
/// Each open store holds its write buffers in memory.
const STORES_AT_ONCE: usize = 16;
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
    is_committed: impl Fn(TradeIndex) -> bool + Sync,
) -> Result<Tally, ReplayError> {
    let nodes = cluster.dir().join("nodes");
    let mut tally = Tally::default();

    let has_store_here = |node: &&Node| {
        cluster.data_dir(&node.name).read_dir().is_ok_and(|mut entries| entries.next().is_some())
    };
    let here: Vec<_> = cluster.nodes_with(Role::Participant).filter(has_store_here).collect();
    let (mut hosts, mut pruned) = (Vec::new(), 0);
    for nodes in here.chunks(STORES_AT_ONCE) {
        let stores = nodes.par_iter().with_max_len(1).map(|node| {
            let data_dir = cluster.data_dir(&node.name);
            search_store(canaries, &node.name, &data_dir)
                .map_err(ReplayError::io("search", &data_dir))
        });
        let stores = stores.collect::<Result<Vec<_>, _>>()?;
        for (node, (searched, is_pruned)) in nodes.iter().zip(stores) {
            tally.add(Source::Stores, searched);
            hosts.extend(canaries.host(&node.name).filter(|_| !is_pruned));
            pruned += usize::from(is_pruned);
        }
    }
    if pruned > 0 {
        eprintln!("not checked: that the {pruned} stores which have pruned hold their own memos");
    }
    // Before the files, so that a memo in some other file cannot stand in for one in the store.
    tally.findings.merge(canaries.unseen_at(|host| hosts.contains(&host), is_committed));

    let is_elsewhere = cluster.nodes_here().next().is_none();
    let files = if is_elsewhere { Ok(Searched::default()) } else { canaries.examine_nodes(&nodes) };
    tally.add(Source::Files, files.map_err(ReplayError::io("search", &nodes))?);
    Ok(tally)
}

/// Also says whether the store has been pruned.
fn search_store(canaries: &Canaries, node: &str, data_dir: &Path) -> io::Result<(Searched, bool)> {
    let open = || participant::inspect(data_dir);
    let store = (1..OPEN_ATTEMPTS).fold(open(), |store, _| store.or_else(|_| open()));
    let store = store.map_err(io::Error::other)?;
    let place = format!("{node}'s store");
    let search_part = |part| {
        let (mut chunks, mut results) = (Vec::<Vec<u8>>::new(), Vec::new());
        let mut search = |chunks: &mut Vec<Vec<u8>>| {
            let search = |chunk: Vec<u8>| canaries.examine(node, &place, &chunk[..]);
            results.par_extend(chunks.par_drain(..).map(search));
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
        results.extend(scanned.err().map(|error| Err(io::Error::other(error))));
        results
    };
    let parts = Inspection::PARTS.into_par_iter().with_max_len(1);
    let results: Vec<_> = parts.flat_map_iter(search_part).collect();
    let is_pruned = store.is_pruned().map_err(io::Error::other)?;
    let mut all = Searched::default();
    results.into_iter().try_for_each(|chunk| chunk.map(|chunk| all.merge(chunk)))?;
    Ok((all, is_pruned))
}

//! No node goes back in time, not even across a restart or a lost disk.
//!
//! Calls overlap, so the order in which answers arrive proves nothing. An offset binds only those
//! calls that began after a client had seen it.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::{Call, Findings, Node, Record, findings::report};

/// Each as a time and an offset.
#[derive(Default)]
struct Sightings {
    /// By that time, the node had got at least that far.
    reached: Vec<(u64, u64)>,
    /// Asked at that time for its latest offset, the node gave that one.
    reported: Vec<(u64, u64)>,
}

pub(super) fn check(record: &Record) -> Findings {
    let mut nodes = BTreeMap::<Node, Sightings>::new();
    let answers = record.answers.iter().map(|answer| (answer.call, true));
    let reads = record.reads.iter().chain(&record.closing).map(|read| (read.call, !read.exactly));
    for (call, is_latest) in answers.chain(reads) {
        if let Call { node: Some(node), offset: Some(offset), began_us, ended_us } = call {
            let sightings = nodes.entry(node).or_default();
            sightings.reached.push((ended_us, offset));
            sightings.reported.extend(is_latest.then_some((began_us, offset)));
        }
    }
    // A stream may be far behind its node, so it only ever gives a lower bound.
    for batch in record.streams.iter().flat_map(|stream| &stream.batches) {
        if let Some(node) = batch.node {
            nodes.entry(node).or_default().reached.push((batch.received_us, batch.offset));
        }
    }
    nodes.into_par_iter().map(|(node, sightings)| check_node(record, node, sightings)).collect()
}

fn check_node(record: &Record, node: Node, mut sightings: Sightings) -> Findings {
    let mut findings = Findings::default();
    sightings.reached.sort_unstable();
    sightings.reported.sort_unstable();
    let mut reached = sightings.reached.into_iter().peekable();
    let mut floor = 0;
    for (began_us, offset) in sightings.reported {
        while let Some((_, earlier)) = reached.next_if(|&(ended_us, _)| ended_us < began_us) {
            floor = floor.max(earlier);
        }
        if offset < floor {
            report!(
                findings,
                OffsetWentBack,
                "{}/{} reported {offset} to a call begun at {began_us} us, after reporting {floor}",
                record.world[node.participant].name,
                node.replica
            );
        }
    }
    findings
}

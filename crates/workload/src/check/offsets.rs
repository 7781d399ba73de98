//! No node goes back in time, not even across a restart or a lost disk.
//!
//! Calls overlap, so the order in which answers arrive proves nothing. An offset binds only those
//! calls that began after a client had seen it. All of one node's calls must be timed by one clock.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Call, Findings, Node, findings::report};
use crate::spill::{self, Bucket, Buckets, Scratch, limit};
use crate::trace::World;

const BUCKET_US: u64 = limit(1_000_000, 150) as u64;

/// They sort by time, and a call that begins at the very moment of a sighting is not bound by it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Reading {
    at_us: u64,
    kind: Kind,
    node: Node,
    offset: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Kind {
    /// Asked at that time for its latest offset, the node gave that one.
    Reported,
    /// By that time, the node had got at least that far.
    Reached,
}

pub(super) struct Offsets {
    pub by_time: Buckets<Reading>,
    /// The furthest that each node is known to have reached, and by when.
    furthest: FxHashMap<Node, (u64, u64)>,
}

impl Offsets {
    pub fn new(scratch: &Scratch) -> Self {
        Self { by_time: Buckets::new(scratch), furthest: FxHashMap::default() }
    }

    /// `is_latest` unless the call asked for one offset exactly.
    pub fn note_call(&mut self, call: Call, is_latest: bool) {
        let Call { node: Some(node), offset: Some(offset), began_us, ended_us } = call else {
            return;
        };
        self.note_reached(node, ended_us, offset);
        if is_latest {
            self.push(Reading { at_us: began_us, kind: Kind::Reported, node, offset });
        }
    }

    /// Leaves out what an earlier sighting implies, since a node's streams mostly move together.
    pub fn note_reached(&mut self, node: Node, at_us: u64, offset: u64) {
        let (furthest, by_us) = self.furthest.entry(node).or_default();
        if offset > *furthest {
            (*furthest, *by_us) = (offset, at_us);
        } else if at_us >= *by_us {
            return;
        }
        self.push(Reading { at_us, kind: Kind::Reached, node, offset });
    }

    fn push(&mut self, reading: Reading) {
        self.by_time.push(reading.at_us / BUCKET_US, &reading);
    }

    pub fn check(self, world: &World) -> Findings {
        let sort = |bucket: Bucket<Reading>| {
            let mut readings = Vec::from_iter(bucket.into_items());
            readings.sort_unstable();
            readings
        };
        let (mut findings, mut floors) = (Findings::default(), FxHashMap::default());
        let readings = spill::map_in_order(self.by_time.close().into_values(), sort).flatten();
        for Reading { at_us, kind, node, offset } in readings {
            let floor = floors.entry(node).or_default();
            match kind {
                Kind::Reached => *floor = offset.max(*floor),
                Kind::Reported if offset < *floor => report!(
                    findings,
                    OffsetWentBack,
                    "{}/{} reported {offset} to a call begun at {at_us} us, after reporting {floor}",
                    world[node.participant].name,
                    node.replica
                ),
                Kind::Reported => {}
            }
        }
        findings
    }
}

//! Where each replica's log ends, in the log's time. Raft knows that only by index.

use stream::Timestamp;

use crate::consensus::Consensus;
use crate::replica::history::History;

#[derive(Default)]
pub struct LogEnds(Vec<End>);

#[derive(Clone, Default)]
struct End {
    reached: Timestamp,
    /// The index and the offset of a committed entry that the replica has yet to acknowledge.
    awaited: Option<(u64, Timestamp)>,
}

impl LogEnds {
    /// No log goes on from a retired replica's, so that counts as having everything.
    pub fn follow(&mut self, consensus: &Consensus, history: &History) {
        self.0.resize(consensus.seat().replica_count.into(), End::default());
        let head = (history.applied_index, history.offset());
        for (end, replica) in self.0.iter_mut().zip(0..) {
            let is_retired = consensus.retired() == Some(replica);
            let held = if is_retired { u64::MAX } else { consensus.acknowledged_by(replica) };
            for (index, offset) in end.awaited.take().into_iter().chain([head]) {
                if index > held {
                    end.awaited = Some((index, offset));
                    break;
                }
                end.reached = offset;
            }
        }
    }

    /// See [`Reply::LogEnds`](stream::wire::Reply::LogEnds).
    pub fn all(&self) -> Vec<Timestamp> {
        self.0.iter().map(|end| end.reached).collect()
    }
}

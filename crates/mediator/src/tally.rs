//! The votes on one request.

use std::collections::BTreeMap;

use commit::{Ballot, BlindTree, Decision, LeafSet, Reason, Root};
use stream::MemberId;

/// Says commit only when every confirmer of every leaf has approved that leaf under this root.
pub struct Tally {
    root: Root,
    /// Those who have yet to vote, and the leaves that each must approve.
    awaited: BTreeMap<MemberId, LeafSet>,
}

impl Tally {
    pub fn new(tree: &BlindTree, root: Root) -> Self {
        let confirmers = tree.confirmers().into_iter();
        Self { root, awaited: confirmers.map(|member| (member, tree.leaves_of(member))).collect() }
    }

    /// Only a confirmer's first ballot counts, and nobody else's.
    pub fn count(&mut self, voter: MemberId, ballot: Ballot) -> Option<Decision> {
        let owed = self.awaited.remove(&voter)?;
        match ballot {
            Ballot::Reject(reason) => Some(Decision::Abort(reason)),
            // The voter was shown another tree, or not all of its own leaves.
            Ballot::Approve { root, leaves } if root != self.root || leaves != owed => {
                Some(Decision::Abort(Reason::Malformed))
            }
            Ballot::Approve { .. } => self.awaited.is_empty().then_some(Decision::Commit),
        }
    }
}

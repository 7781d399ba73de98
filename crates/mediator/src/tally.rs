//! The votes on one request.

use commit::{Ballot, Decision, LeafSet, Reason, Root};
use stream::MemberId;

/// Says commit only when every confirmer of every leaf has approved that leaf under this root.
#[derive(Clone)]
pub struct Tally {
    root: Root,
    /// Those who have yet to vote, ascending, and the leaves that each must approve.
    awaited: Vec<(MemberId, LeafSet)>,
}

impl Tally {
    pub fn new(root: Root, awaited: Vec<(MemberId, LeafSet)>) -> Self {
        Self { root, awaited }
    }

    pub fn awaited(&self) -> impl Iterator<Item = MemberId> {
        self.awaited.iter().map(|(member, _)| *member)
    }

    /// Only a confirmer's first ballot counts, and nobody else's.
    pub fn count(&mut self, voter: MemberId, ballot: Ballot) -> Option<Decision> {
        let place = self.awaited.binary_search_by_key(&voter, |(member, _)| *member).ok()?;
        let (_, owed) = self.awaited.remove(place);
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

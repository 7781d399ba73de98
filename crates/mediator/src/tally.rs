//! The votes on one request.

use commit::{Ballot, Decision, LeafSet, Reason, Root};
use stream::MemberId;

/// Says commit only when every confirmer of every leaf has approved that leaf under this root.
#[derive(Clone)]
pub struct Tally {
    root: Root,
    sender: MemberId,
    /// A confirmer has rejected with [`Reason::LotLabelTakenInAttempt`].
    is_label_taken: bool,
    /// Those who have yet to vote, ascending, and the leaves that each must approve.
    awaited: Vec<(MemberId, LeafSet)>,
}

impl Tally {
    pub fn new(root: Root, sender: MemberId, awaited: Vec<(MemberId, LeafSet)>) -> Self {
        Self { root, sender, is_label_taken: false, awaited }
    }

    pub fn awaited(&self) -> impl Iterator<Item = MemberId> {
        self.awaited.iter().map(|(member, _)| *member)
    }

    pub fn sender(&self) -> MemberId {
        self.sender
    }

    /// Only a confirmer's first ballot counts, and nobody else's.
    pub fn count(&mut self, voter: MemberId, ballot: Ballot) -> Option<Decision> {
        let place = self.awaited.binary_search_by_key(&voter, |(member, _)| *member).ok()?;
        let (_, owed) = self.awaited.remove(place);
        match ballot {
            Ballot::Reject(Reason::LotLabelTakenInAttempt) => self.is_label_taken = true,
            Ballot::Reject(reason) => return Some(Decision::Abort(reason)),
            // The voter was shown another tree, or not all of its own leaves.
            Ballot::Approve { root, leaves } if root != self.root || leaves != owed => {
                return Some(Decision::Abort(Reason::Malformed));
            }
            Ballot::Approve { .. } => {}
        }
        if self.is_label_taken {
            let has_sender_voted = self.awaited().all(|member| member != self.sender);
            return has_sender_voted.then_some(Decision::Abort(Reason::LotLabelTaken));
        }
        self.awaited.is_empty().then_some(Decision::Commit)
    }
}

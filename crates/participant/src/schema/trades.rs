//! The rows of a trade that the node has met. Each party's update is in `updates.rs`.

use std::collections::BTreeSet;

use commit::TradeSecret;
use envelope::Signature;
use ledger::{Offset, Outcome, Party};
use seal::{Authority, TermsHash, TreeProof};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct TradeRecord {
    pub requested_at: Offset,
    /// The outcome, and how many microseconds after the request it took effect.
    pub decided: Option<(Outcome, u64)>,
    /// The parties on this node that may know of the trade. There are none between two attempts.
    pub parties: BTreeSet<Party>,
    /// At the submitter's node.
    pub terms: Option<TermsHash>,
    /// How many attempts the node has met, if the trade's instructions wait, and otherwise 0.
    pub attempts: u8,
}

impl TradeRecord {
    /// Every request that a node is sent has a party there.
    pub fn is_taken(&self) -> bool {
        !self.parties.is_empty()
    }

    /// Whether the request's outcome, whatever it is, is that of the id.
    pub fn is_conclusive(&self) -> bool {
        self.attempts == 0 || self.decided.is_some()
    }

    /// With the offset at which it took effect.
    pub fn outcome(&self) -> Option<(Outcome, Offset)> {
        self.decided.map(|(outcome, after_us)| (outcome, Offset(self.requested_at.0 + after_us)))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Proof {
    pub authority: Authority,
    pub tree_proof: TreeProof,
    pub secret: TradeSecret,
    /// The mediator's, on the verdict.
    pub signature: Signature,
}

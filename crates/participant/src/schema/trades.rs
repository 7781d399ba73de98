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
    /// The parties on this node that may know of the trade.
    pub parties: BTreeSet<Party>,
    /// At the submitter's node.
    pub terms: Option<TermsHash>,
}

impl TradeRecord {
    /// Goes under an instruction's own id with each attempt, so that no trade can take that.
    pub fn left_to_attempts(requested_at: Offset) -> Self {
        Self { requested_at, decided: None, parties: BTreeSet::new(), terms: None }
    }

    /// Goes under an id that is free, to say that some party here has a claim on it. So a trade
    /// finds that out from the one row that it reads anyway.
    pub fn claimed() -> Self {
        Self::left_to_attempts(Offset::ZERO)
    }

    /// By a trade, or by attempts.
    pub fn is_taken(&self) -> bool {
        self.requested_at != Offset::ZERO
    }

    /// Every trade that a node is sent has a party there.
    pub fn is_trade(&self) -> bool {
        !self.parties.is_empty()
    }
}

impl TradeRecord {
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

//! The rows of a trade that the node has met. Each party's update is in `updates.rs`.

use commit::SealedVerdict;
use envelope::Signature;
use ledger::{Offset, Outcome, Party};
use seal::{Authority, BatchPlace, CommandHash, TreeProof};
use serde::{Deserialize, Serialize};
use tree::{Blinding, Hash, Salt};

use crate::state::schema::controls::trailing;
use crate::state::schema::{Names, Number};

#[derive(Clone, Serialize, Deserialize)]
pub struct TradeRecord {
    pub requested_at: Offset,
    /// The outcome, and how many microseconds after the request it took effect.
    pub decided: Option<(Outcome, u64)>,
    /// The parties on this node that may know of the trade. There are none between two attempts.
    pub parties: Vec<Number>,
    /// At the submitter's node.
    pub terms: Option<CommandHash>,
    /// How many attempts the node has met, if the trade's instructions wait, and otherwise 0.
    pub attempts: u8,
}

impl TradeRecord {
    /// Every request that a node is sent has a party there.
    pub fn is_taken(&self) -> bool {
        !self.parties.is_empty()
    }

    pub fn has_party(&self, party: &Party, names: &Names) -> bool {
        names.parties.find(party).is_some_and(|number| self.parties.contains(&number))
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

/// What a receipt needs beside the updates of a commit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proof {
    pub authority: Authority,
    /// From the request to the header's expiry. It wraps, since stolen keys can approve a late request.
    expires_after_us: u64,
    header_salt: Salt,
    leg_salts: Vec<Salt>,
    blinding: Blinding,
    sides: Option<Hash>,
    /// The mediator's, on the verdict.
    pub signature: Signature,
    /// This must stay the last field, and the proof the last field of its row.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "trailing")]
    pub batch: Option<BatchPlace>,
}

impl Proof {
    pub fn new(
        authority: Authority,
        tree: &TreeProof,
        batch: Option<BatchPlace>,
        verdict: &SealedVerdict,
    ) -> Self {
        let TreeProof { expires_at, header_salt, leg_salts, blinding, sides } = tree.clone();
        let expires_after_us = expires_at.0.wrapping_sub(verdict.requested_at.0);
        let signature = verdict.signature;
        Self {
            authority,
            expires_after_us,
            header_salt,
            leg_salts,
            blinding,
            sides,
            signature,
            batch,
        }
    }

    pub fn into_tree(self, requested_at: Offset) -> TreeProof {
        let Self { expires_after_us, header_salt, leg_salts, blinding, sides, .. } = self;
        let expires_at = Offset(requested_at.0.wrapping_add(expires_after_us));
        TreeProof { expires_at, header_salt, leg_salts, blinding, sides }
    }
}

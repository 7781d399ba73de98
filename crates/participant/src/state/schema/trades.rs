//! The rows of a trade that the node has met. Each party's update is in `updates.rs`.

use commit::codec::encode;
use envelope::Signature;
use ledger::{Leg, Offset, Outcome, Party};
use seal::{Authority, BatchPlace, CommandHash, TreeProof};
use serde::{Deserialize, Serialize};
use tree::{Blinding, Hash, Salt};

use crate::state::schema::controls::trailing;
use crate::state::schema::{Names, Number, Side};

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
    /// From format 6, after a commit under mandates: one for each side here. This must stay the last field.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "trailing")]
    pub sides: Option<Vec<LegsDigest>>,
}

/// What a late instruction is compared with once the trade's legs have been pruned. No vote rests on it. It covers
/// the offset of the request, so nobody can prepare a collision.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegsDigest([u8; 8]);

impl LegsDigest {
    /// `None` if the party neither sends nor receives in these legs.
    pub fn of<'a>(
        party: &Party,
        legs: impl Iterator<Item = &'a Leg>,
        requested_at: Offset,
    ) -> Option<Self> {
        let mut own = legs.filter(|leg| leg.has_side(party)).peekable();
        own.peek()?;
        let hash = blake3::hash(&encode(&(party, Side::of(own, None).legs, requested_at)));
        hash.as_bytes().first_chunk().copied().map(Self)
    }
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
        (requested_at, signature): (Offset, Signature),
    ) -> Self {
        let TreeProof { expires_at, header_salt, leg_salts, blinding, sides } = tree.clone();
        let expires_after_us = expires_at.0.wrapping_sub(requested_at.0);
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

//! A netting batch as the mediator sees it: the blind trees of several trades, under one root.
//!
//! A batch is one request, with one vote from each confirmer and one verdict. Each trade keeps its own
//! tree and root. The batch's tree has a leaf for each of those roots, which also says how many legs
//! the earlier trades have. Legs are numbered across the batch, so that contracts get distinct ids.
//!
//! **Why counts suffice in a vote:** a node can rebuild the root only with headers and side leaves that
//! it truly confirms. If it has seen as many of each as the mediator counts for it, it has seen them all.

use envelope::Purpose;
use serde::{Deserialize, Serialize};
use stream::{Delivery, MemberId};
use tree::{Hash, Salt};

use crate::codec::{Malformed, decode, require};
use crate::{
    BlindTree, Confirmers, Keyring, LeafSet, MAX_LEAVES, MAX_SIDE_LEAVES, Root, TradeSecret,
};

/// Together they have no more legs, and no more side leaves, than one trade may have.
pub const MAX_BATCH_TRADES: usize = 32;
/// This is room for the leaves of the largest batch, sealed and vouched for.
const MAX_PART_BYTES: usize = 12 << 10;

/// The mediator's part of a batch.
#[derive(Clone, Serialize, Deserialize)]
pub struct BlindBatch {
    /// The netting agent votes too, and so learns the verdict as any confirmer does.
    pub agent: MemberId,
    /// The batch's secret derives from this.
    pub salt: Salt,
    pub trees: Vec<BlindTree>,
}

impl BlindBatch {
    pub const PURPOSE: Purpose = "harbourline blind batch";

    /// Yields each tree with the number of legs in the trees before it.
    pub fn numbered(&self) -> impl Iterator<Item = (u8, &BlindTree)> {
        self.trees.iter().scan(0u8, |legs, tree| {
            let before = *legs;
            *legs = before.saturating_add((tree.leaves.len() - 1) as u8);
            Some((before, tree))
        })
    }

    pub fn hashes(&self) -> Vec<Hash> {
        self.numbered().map(|(legs_before, tree)| tree.root().in_batch(legs_before)).collect()
    }

    pub fn secret(&self) -> TradeSecret {
        TradeSecret::of_batch(&self.salt)
    }

    pub fn root(&self) -> Root {
        Root::of_batch(tree::top(&self.hashes()), &self.secret())
    }

    pub fn confirmers(&self) -> Confirmers {
        self.trees.iter().flat_map(BlindTree::confirmers).chain([self.agent]).collect()
    }

    /// Returns what `member` must be shown and approve.
    pub fn leaves_of(&self, member: MemberId) -> LeafSet {
        self.numbered().fold(LeafSet::default(), |set, (legs_before, tree)| {
            let confirms = |index: &usize| tree.leaves[*index].confirmers.contains(&member);
            let legs = (1..tree.leaves.len()).filter(confirms);
            let legs = legs.map(|index| usize::from(legs_before) + index);
            set.with_trade(legs, confirms(&0), tree.has_sides_on(member))
        })
    }

    /// It leaves the part's tag for the caller to check.
    pub fn open(request: &Delivery, mediator: &Keyring) -> Result<Self, Malformed> {
        require(request.part.len() <= MAX_PART_BYTES)?;
        let batch: Self = decode(&BlindTree::decrypt(request, mediator)?)?;
        let trees = || batch.trees.iter();
        require((1..=MAX_BATCH_TRADES).contains(&batch.trees.len()))?;
        require(trees().all(|tree| tree.leaves.len() >= 2))?;
        require(trees().map(|tree| tree.leaves.len() - 1).sum::<usize>() < MAX_LEAVES)?;
        require(trees().map(|tree| tree.sides.len()).sum::<usize>() <= MAX_SIDE_LEAVES)?;
        Ok(batch)
    }
}

impl TradeSecret {
    pub fn of_batch(salt: &Salt) -> Self {
        Self(tree::secret(tree::content(salt, &[])))
    }
}

impl Root {
    pub fn of_batch(top: Hash, secret: &TradeSecret) -> Self {
        Self(tree::batch_root(top, &secret.0))
    }

    /// Returns the leaf that stands for this trade in a batch's tree.
    pub fn in_batch(self, legs_before: u8) -> Hash {
        tree::leaf(self.0, &[legs_before])
    }
}

//! Salted commitments to the sides of a trade, which bind the whole of it although nobody sees it whole.
//!
//! When the instructions name the trade's [`Sides`], each side gets a *side leaf*: a salted hash of
//! its name, whose one confirmer is its host. The root commits to the hashes of those leaves, which
//! are the *side tags*.
//!
//! **Invariant:** if one honest node approves for an instruction that names the sides, the trade
//! commits only if the host of every named side approved for it, and no leg that an honest node
//! confirms has any other sender or receiver. Three checks make that so, and none trusts the coordinator:
//!
//! 1. A node that hosts a side works out every tag from its own party's list, so that no side can be
//!    dropped, added or given another host. It also requires legs of every named side that it hosts.
//! 2. The mediator requires the confirmer of each side leaf to approve as a host of sides. A vote
//!    counts only for the member that sent it, so knowing the secret lets nobody vote for another.
//! 3. Every node, an issuer's too, requires a tag for the sender and the receiver of each of its legs.
//!
//! The salts derive from a random value that only the coordinator's node and the sides' nodes have.
//! Any other node gets the salts of the names in its own legs, and so cannot test a guess at the rest.

use std::collections::BTreeMap;

use base::FlatSet;
use commit::codec::encode;
use commit::{BlindLeaf, Confirmers};
use ledger::{Instruction, Party, Problem, Sides};
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::{Hash, Salt};

use crate::{Directory, Salted};

/// A hash of the sides that an instruction names, and of their secret. It is equal for all sides that
/// agree. Without a secret, whoever has it can test a guess at the names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SidesDigest([u8; 32]);

impl SidesDigest {
    /// `None` if the instruction does not name the sides.
    pub fn of(instruction: &Instruction) -> Option<Self> {
        let named = encode(&(instruction.sides.as_ref()?, &instruction.key));
        Some(Self(blake3::derive_key("harbourline sides", &named)))
    }
}

/// What every side's salt derives from. The coordinator's node salts the digest afresh for each request.
pub type SidesSeed = Salted<SidesDigest>;

fn salted(side: &Party, seed: &SidesSeed) -> Salted<Party> {
    let key = blake3::derive_key("harbourline side salt", &encode(&(seed, side)));
    Salted { salt: *key.first_chunk().expect("it has 32 bytes"), value: side.clone() }
}

fn leaf(side: &Salted<Party>, directory: &Directory) -> Result<BlindLeaf, Problem> {
    Ok(side.blind([directory.host(&side.value)?].into()))
}

/// They are in the order of their salted hashes, so that a place says nothing about a name.
fn leaves<'a>(
    sides: impl IntoIterator<Item = &'a Party>,
    seed: &SidesSeed,
    directory: &Directory,
) -> Result<Vec<BlindLeaf>, Problem> {
    let leaves = sides.into_iter().map(|side| leaf(&salted(side, seed), directory));
    let mut leaves = leaves.collect::<Result<Vec<_>, _>>()?;
    leaves.sort_by_key(|leaf| leaf.content);
    Ok(leaves)
}

/// All side leaves of one request, as the coordinator's node has them.
pub struct SideLeaves {
    pub(crate) leaves: Vec<BlindLeaf>,
    tags: Vec<Hash>,
    seed: SidesSeed,
    /// For each side, the members that confirm its legs, and so know its name already.
    known_to: BTreeMap<Party, Confirmers>,
}

impl SideLeaves {
    pub fn new(
        known_to: BTreeMap<Party, Confirmers>,
        seed: SidesSeed,
        directory: &Directory,
    ) -> Result<Self, Problem> {
        let leaves = leaves(known_to.keys(), &seed, directory)?;
        Ok(Self { tags: leaves.iter().map(BlindLeaf::hash).collect(), leaves, seed, known_to })
    }

    pub(crate) fn view_for(&self, member: MemberId) -> SideTags {
        let known = self.known_to.iter().filter(|(_, members)| members.contains(&member));
        let hosts_a_side = self.leaves.iter().any(|leaf| leaf.confirmers.contains(&member));
        SideTags {
            tags: self.tags.clone(),
            salts: known.map(|(side, _)| (side.clone(), salted(side, &self.seed).salt)).collect(),
            seed: hosts_a_side.then(|| self.seed.clone()),
        }
    }
}

/// What one participant's view has of the side leaves.
#[derive(Clone, Serialize, Deserialize)]
pub struct SideTags {
    /// One for each side of the whole trade.
    pub tags: Vec<Hash>,
    /// For the senders and receivers of the reader's own legs.
    pub salts: BTreeMap<Party, Salt>,
    /// Only for a reader that hosts a side.
    pub seed: Option<SidesSeed>,
}

impl SideTags {
    /// Whether one of the tags is that party's.
    pub fn include(&self, side: &Party, directory: &Directory) -> bool {
        let opened = self.salts.get(side).map(|salt| Salted { salt: *salt, value: side.clone() });
        opened
            .and_then(|side| leaf(&side, directory).ok())
            .is_some_and(|leaf| self.tags.contains(&leaf.hash()))
    }

    /// Whether the tags are those of exactly these sides, each with its true host.
    pub fn are_of(&self, Sides { parties, .. }: &Sides, directory: &Directory) -> bool {
        let leaves = self.seed.as_ref().and_then(|seed| leaves(parties, seed, directory).ok());
        leaves.is_some_and(|it| it.iter().map(BlindLeaf::hash).eq(self.tags.iter().copied()))
    }

    /// What the instruction of each side that the reader hosts must name.
    pub fn digest(&self) -> Option<SidesDigest> {
        self.seed.as_ref().map(|seed| seed.value)
    }
}

/// Stands for one pair of counterparties in one trade. Their two nodes derive it from a key that they
/// share, so a coordinator can pair it up between two sides, and learns no name from it.
pub type Link = [u8; 8];

/// Whether every side can be reached from every other over the links that they have in common.
pub(crate) fn are_connected(mut sides: Vec<&FlatSet<Link>>) -> bool {
    let mut reached = sides.pop().cloned().unwrap_or_default();
    while let Some(next) = sides.iter().position(|links| !links.is_disjoint(&reached)) {
        reached.extend(sides.swap_remove(next));
    }
    sides.is_empty()
}

//! A trade as the mediator sees it: hashes, and who must confirm each.

use std::collections::BTreeSet;

use bytes::Bytes;
use envelope::{Channels, CryptoError, PublicKeys, Purpose, SecretKeys, Tag};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::Hash;

use crate::Keyring;
use crate::codec::{Malformed, decode, encode, require};

/// The header, and 64 legs.
pub const MAX_LEAVES: usize = 65;
/// Room for that many leaves of three confirmers each, sealed and vouched for.
const MAX_TREE_PART_BYTES: usize = 4096;

const VOUCH: Purpose = "harbourline request";
const BLIND_TREE: Purpose = "harbourline blind tree";

/// The participants that host a leaf's stakeholders.
pub type Confirmers = BTreeSet<MemberId>;

/// Known to a request's recipients. The root commits to it, and the verdict's key comes from it, so
/// whoever approved a root can read the verdict on it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeSecret(pub(crate) [u8; 32]);

impl TradeSecret {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        Self(rng.random())
    }
}

/// Stands for a whole trade. Every recipient rebuilds it from its own view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root(pub Hash);

impl Root {
    pub fn new(top: Hash, secret: &TradeSecret) -> Self {
        Self(tree::root(top, &secret.0))
    }

    /// Makes `recipient`'s part of a request. The submitter's host does this once it has matched the
    /// header to its client. Fails only if the recipient is no member.
    pub fn vouch(
        &self,
        sealed: &[u8],
        recipient: MemberId,
        host: &Keyring,
    ) -> Result<Bytes, Malformed> {
        Ok([sealed, &host.tag_for(recipient, VOUCH, &self.0)?].concat().into())
    }
}

/// One recipient's part of a request: what was sealed for it, and the sender's tag on the root.
///
/// A hostile host can vouch to some recipients and not to others, or for another root to each. But
/// a commit needs every recipient's approval of the mediator's root, so that can only abort.
pub struct Vouched<'a> {
    pub sealed: &'a [u8],
    tag: &'a Tag,
}

impl<'a> Vouched<'a> {
    pub fn split(part: &'a [u8]) -> Result<Self, Malformed> {
        let (sealed, tag) = part.split_last_chunk().ok_or(Malformed)?;
        Ok(Self { sealed, tag })
    }

    /// Whether `host` vouched to this reader for the root that the reader has rebuilt.
    pub fn check(&self, root: Root, host: MemberId, reader: &Keyring) -> Result<(), Malformed> {
        reader.check_tag(host, VOUCH, &root.0, self.tag)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindLeaf {
    /// The salted hash of a header or a leg.
    pub content: Hash,
    pub confirmers: Confirmers,
}

impl BlindLeaf {
    pub fn hash(&self) -> Hash {
        tree::leaf(self.content, &encode(&self.confirmers))
    }
}

/// The mediator's part of a request. Leaf 0 is the header.
#[derive(Clone, Serialize, Deserialize)]
pub struct BlindTree {
    pub secret: TradeSecret,
    pub leaves: Vec<BlindLeaf>,
}

impl BlindTree {
    pub fn hashes(&self) -> Vec<Hash> {
        self.leaves.iter().map(BlindLeaf::hash).collect()
    }

    pub fn root(&self) -> Root {
        Root::new(tree::top(&self.hashes()), &self.secret)
    }

    /// Every participant that confirms a leaf.
    pub fn confirmers(&self) -> Confirmers {
        self.leaves.iter().flat_map(|leaf| &leaf.confirmers).copied().collect()
    }

    /// The leaves that `member` must be shown: the header, and those that it confirms.
    pub fn leaves_of(&self, member: MemberId) -> LeafSet {
        let is_shown =
            |index: &usize| *index == 0 || self.leaves[*index].confirmers.contains(&member);
        (0..self.leaves.len()).filter(is_shown).collect()
    }

    pub fn seal(
        &self,
        mediator: &PublicKeys,
        channels: &Channels,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, CryptoError> {
        channels.seal(mediator, BLIND_TREE, &encode(self), rng)
    }

    /// Takes the whole part, and leaves its tag for the caller to check.
    pub fn decrypt(part: &[u8], mediator: &SecretKeys) -> Result<Vec<u8>, Malformed> {
        Ok(mediator.open(BLIND_TREE, Vouched::split(part)?.sealed)?)
    }

    pub fn open(part: &[u8], mediator: &SecretKeys) -> Result<Self, Malformed> {
        // Every trade waits for the mediator, so a longer part is not even decrypted.
        require(part.len() <= MAX_TREE_PART_BYTES)?;
        let tree: Self = decode(&Self::decrypt(part, mediator)?)?;
        require((2..=MAX_LEAVES).contains(&tree.leaves.len()))?;
        Ok(tree)
    }
}

/// Some of a tree's leaves, by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafSet(u128);

impl LeafSet {
    pub fn contains(self, index: usize) -> bool {
        index < MAX_LEAVES && self.0 & (1 << index) != 0
    }
}

impl FromIterator<usize> for LeafSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        Self(indexes.into_iter().fold(0, |set, index| {
            assert!(index < MAX_LEAVES, "trees are checked for size before their leaves are named");
            set | 1 << index
        }))
    }
}

//! A trade as the mediator sees it: hashes, and who must confirm each.

use base::FlatSet;
use bytes::Bytes;
use envelope::{Purpose, Tag};
use serde::{Deserialize, Serialize};
use stream::{Delivery, MemberId};
use tree::Hash;

use crate::codec::{Malformed, decode, require, with_encoded};
use crate::{BlindBatch, Keyring, MAX_BATCH_TRADES, SealedPart};

/// The header, and 64 legs.
pub const MAX_LEAVES: usize = 65;
/// A sender and a receiver for each leg.
pub const MAX_SIDE_LEAVES: usize = 2 * (MAX_LEAVES - 1);
/// Room for that many leaves of three confirmers each and side leaves of one, sealed and vouched for.
const MAX_TREE_PART_BYTES: usize = 8192;

const VOUCH: Purpose = "harbourline request";

/// The participants that host a leaf's stakeholders.
pub type Confirmers = FlatSet<MemberId>;

/// Known to a request's recipients. The root commits to it, and the verdict's key comes from it, so
/// whoever approved a root can read the verdict on it.
///
/// It is not sent, since it derives from the salted hash of the header. Only the recipients and the
/// mediator have that: no view hides the header, so no hash that stands for hidden leaves is that one.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeSecret(pub(crate) [u8; 32]);

impl TradeSecret {
    pub fn of(header: &BlindLeaf) -> Self {
        Self(tree::secret(header.content))
    }
}

/// Stands for a whole trade. Every recipient rebuilds it from its own view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root(pub Hash);

impl Root {
    /// `sides` is the top of the [side leaves](BlindTree::sides), if the trade has any.
    pub fn new(top: Hash, sides: Option<Hash>, secret: &TradeSecret) -> Self {
        Self(match sides {
            None => tree::root(top, &secret.0),
            Some(sides) => tree::root(top, [secret.0, sides.0].as_flattened()),
        })
    }

    /// What a host vouches for. So a request that was made before a resumption of the log counts for nobody after it.
    fn under_ticket(&self, keyring: &Keyring) -> Hash {
        let Some(ticket) = keyring.roster().ticket() else { return self.0 };
        Hash(base::Fingerprint::of("harbourline root under a ticket", &(self.0, ticket)).0)
    }

    /// Makes `recipient`'s part of a request. The submitter's host does this once it has matched the
    /// header to its client. Fails only if the recipient is no member.
    pub fn vouch(
        &self,
        sealed: &[u8],
        recipient: MemberId,
        host: &Keyring,
    ) -> Result<Bytes, Malformed> {
        Ok([sealed, &host.tag_for(recipient, VOUCH, &self.under_ticket(host))?].concat().into())
    }
}

/// One recipient's part of a request: what was sealed for it, and the sender's tag on the root.
///
/// A hostile host can vouch to some recipients and not to others, or for another root to each. But
/// a commit needs every recipient's approval of the mediator's root, so that can only abort.
pub struct Vouched<'a> {
    pub sealed: SealedPart<'a>,
    tag: &'a Tag,
}

impl<'a> Vouched<'a> {
    pub fn of(request: &'a Delivery) -> Result<Self, Malformed> {
        let (ciphertext, tag) = request.part.split_last_chunk().ok_or(Malformed)?;
        let (_, preamble) = request.common.split_first().ok_or(Malformed)?;
        Ok(Self { sealed: SealedPart { sender: request.sender, preamble, ciphertext }, tag })
    }

    /// Whether the sender vouched to this reader for the root that the reader has rebuilt.
    pub fn check(&self, root: Root, reader: &Keyring) -> Result<(), Malformed> {
        reader.check_tag(self.sealed.sender, VOUCH, &root.under_ticket(reader), self.tag)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindLeaf {
    /// The salted hash of a header, a leg or a side's name.
    pub content: Hash,
    pub confirmers: Confirmers,
}

impl BlindLeaf {
    pub fn hash(&self) -> Hash {
        with_encoded(&self.confirmers, |label| tree::leaf(self.content, label))
    }
}

/// The mediator's part of a request. Leaf 0 is the header.
#[derive(Clone, Serialize, Deserialize)]
pub struct BlindTree {
    pub leaves: Vec<BlindLeaf>,
    /// If the instructions name the trade's sides, one leaf for each, which its host must confirm.
    pub sides: Vec<BlindLeaf>,
}

impl BlindTree {
    pub const PURPOSE: Purpose = "harbourline blind tree";

    pub fn hashes(&self) -> Vec<Hash> {
        self.leaves.iter().map(BlindLeaf::hash).collect()
    }

    pub fn secret(&self) -> TradeSecret {
        TradeSecret::of(&self.leaves[0])
    }

    pub fn root(&self) -> Root {
        let tags = Vec::from_iter(self.sides.iter().map(BlindLeaf::hash));
        let sides = (!tags.is_empty()).then(|| tree::top(&tags));
        Root::new(tree::top(&self.hashes()), sides, &self.secret())
    }

    /// Every participant that confirms a leaf.
    pub fn confirmers(&self) -> Confirmers {
        self.leaves.iter().chain(&self.sides).flat_map(|leaf| &leaf.confirmers).copied().collect()
    }

    /// The leaves that `member` must be shown and approve: the header, and those that it confirms.
    pub fn leaves_of(&self, member: MemberId) -> LeafSet {
        let is_shown =
            |index: &usize| *index == 0 || self.leaves[*index].confirmers.contains(&member);
        let hosts_sides = self.has_sides_on(member);
        LeafSet::from_iter((0..self.leaves.len()).filter(is_shown)).with_own_sides(hosts_sides)
    }

    pub(crate) fn has_sides_on(&self, member: MemberId) -> bool {
        self.sides.iter().any(|leaf| leaf.confirmers.contains(&member))
    }

    /// Returns the mediator's part of a trade or of a batch. It leaves the part's tag for the caller to check.
    pub fn decrypt(request: &Delivery, mediator: &Keyring) -> Result<Vec<u8>, Malformed> {
        let part = Vouched::of(request)?.sealed;
        let purpose = if part.is_of_batch(mediator) { BlindBatch::PURPOSE } else { Self::PURPOSE };
        part.decrypt(purpose, mediator)
    }

    pub fn open(request: &Delivery, mediator: &Keyring) -> Result<Self, Malformed> {
        // Every trade waits for the mediator, so a longer part is not even decrypted.
        require(request.part.len() <= MAX_TREE_PART_BYTES)?;
        let tree: Self = decode(&Self::decrypt(request, mediator)?)?;
        require((2..=MAX_LEAVES).contains(&tree.leaves.len()))?;
        require(tree.sides.len() <= MAX_SIDE_LEAVES)?;
        Ok(tree)
    }
}

/// Some of a tree's leaves, by index, and perhaps all side leaves that one member confirms.
///
/// For a [batch](crate::BlindBatch), the indexes are those of its legs. The higher bits count the trades
/// in which the member confirms side leaves, and those whose headers it confirms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafSet(u128);

impl LeafSet {
    const SIDES_SHIFT: usize = MAX_LEAVES;
    const HEADERS_SHIFT: usize = Self::SIDES_SHIFT + 1 + MAX_BATCH_TRADES.ilog2() as usize;

    /// Adds one member's share of one more trade of a batch.
    pub fn with_trade(
        self,
        legs: impl IntoIterator<Item = usize>,
        confirms_header: bool,
        confirms_sides: bool,
    ) -> Self {
        let headers = u128::from(confirms_header) << Self::HEADERS_SHIFT;
        let sides = u128::from(confirms_sides) << Self::SIDES_SHIFT;
        Self((self.0 | Self::from_iter(legs).0) + headers + sides)
    }

    /// Returns how many of a batch's headers the member confirms.
    pub fn header_count(self) -> usize {
        (self.0 >> Self::HEADERS_SHIFT) as usize
    }

    pub fn contains(self, index: usize) -> bool {
        index < MAX_LEAVES && self.0 & (1 << index) != 0
    }

    /// A member approves all of its side leaves or none, so one bit stands for them.
    pub fn with_own_sides(self, is_included: bool) -> Self {
        Self(self.0 | u128::from(is_included) << Self::SIDES_SHIFT)
    }

    pub(crate) fn to_bytes(self) -> [u8; 16] {
        self.0.to_le_bytes()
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

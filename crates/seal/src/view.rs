//! What one participant receives of a trade, and how it ties that to the root.
//!
//! The header is the same in every view, so it travels once, in the request's [`Preamble`](commit::Preamble).
//! Its key derives from its salt, which each view has.

use base::FlatSet;
use base::version::Feature;
use bytes::Bytes;
use commit::codec::{Malformed, require, with_encoded};
use commit::{
    BlindLeaf, Confirmers, Keyring, MAX_LEAVES, MAX_SIDE_LEAVES, Root, SealedPart, TradeSecret,
};
use envelope::{Purpose, SymmetricKey};
use ledger::{Leg, Offset, Party, TradeKey};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::{Blinding, Hash, Salt};

use crate::instructed::open_parcels;
use crate::legacy::v4;
use crate::{Directory, Funding, SideTags, Validity, compact};

pub(crate) const PURPOSE: Purpose = "harbourline compact view";
const HEADER_KEY: Purpose = "harbourline header key";

/// Leaf 0. The submitter's host confirms it, and every recipient sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub key: TradeKey,
    pub expires_at: Offset,
    pub authority: Authority,
}

/// How the senders and receivers have agreed to the trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authority {
    Mandates,
    Instructions,
}

/// Equal for a trade and its retry, however each was sealed, and different for any other trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandHash(pub(crate) [u8; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salted<T> {
    pub salt: Salt,
    pub value: T,
}

impl<T: Serialize> Salted<T> {
    pub fn new(value: T, rng: &mut impl CryptoRng) -> Self {
        Self { salt: rng.random(), value }
    }

    pub fn blind(&self, confirmers: Confirmers) -> BlindLeaf {
        let content = with_encoded(&self.value, |bytes| tree::content(&self.salt, bytes));
        BlindLeaf { content, confirmers }
    }
}

/// The header, one participant's legs, and hashes in place of the rest.
#[derive(Clone, Serialize, Deserialize)]
pub struct View {
    pub header: Salted<Header>,
    pub contents: Contents,
    pub blinding: Blinding,
    /// If the instructions name the trade's sides.
    pub sides: Option<SideTags>,
    /// For the submitter's host alone, which answers retries.
    pub terms: Option<CommandHash>,
}

/// A view as it travels outside a batch. It is written from references, and read into values.
#[derive(Serialize, Deserialize)]
struct Body<C = Contents, B = Blinding, S = SideTags> {
    header_salt: Salt,
    contents: C,
    blinding: B,
    sides: Option<S>,
    terms: Option<CommandHash>,
}

impl View {
    /// Returns the plaintext of its recipient's part.
    pub(crate) fn encode(&self, directory: &Directory) -> Vec<u8> {
        let Self { header, contents, blinding, sides, terms } = self;
        let (header_salt, sides, terms) = (header.salt, sides.as_ref(), *terms);
        let body = Body { header_salt, contents, blinding, sides, terms };
        compact::write(&body, directory)
    }

    /// Returns the view as its maker wrote it. Nothing in it has been checked.
    pub fn decrypt(
        part: SealedPart,
        reader: &Keyring,
        directory: &Directory,
    ) -> Result<Self, Malformed> {
        let Some(preamble) = part.preamble(reader) else { return v4::decrypt_view(part, reader) };
        let Body { header_salt: salt, contents, blinding, sides, terms } =
            compact::read(&part.decrypt(PURPOSE, reader)?, directory)?;
        let value = compact::read(&header_key(&salt).decrypt(&[], preamble.header)?, directory)?;
        Ok(Self { header: Salted { salt, value }, contents, blinding, sides, terms })
    }
}

impl Salted<Header> {
    pub(crate) fn encrypt(&self, directory: &Directory) -> Vec<u8> {
        header_key(&self.salt).encrypt(&[], &compact::write(&self.value, directory))
    }
}

/// The builds of earlier formats cannot decode a leg with a sub-account, and every build must decide alike.
pub(crate) fn require_known_forms<'a>(
    mut legs: impl Iterator<Item = &'a Salted<Leg>>,
    reader: &Keyring,
) -> Result<(), Malformed> {
    require(
        reader.protocol().allows(Feature::LiveRules)
            || legs.all(|it| it.value.sub_accounts.is_empty()),
    )
}

fn header_key(salt: &Salt) -> SymmetricKey {
    SymmetricKey::derive(HEADER_KEY, salt)
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Contents {
    /// Each with its index in the tree.
    Legs(Vec<(u8, Salted<Leg>)>),
    /// Legs that their senders' nodes encrypted, and that the coordinator could not read. If the
    /// instructions wait, an abort is not the end, and every parcel must be a [release](crate::Release).
    Parcels { parcels: Vec<PlacedParcel>, waits: bool },
    /// These are legs whose senders need hold only their debits less their credits in this trade.
    NetLegs(Vec<(u8, Salted<Leg>)>),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PlacedParcel {
    pub author: MemberId,
    pub validity: Validity,
    pub ciphertext: Bytes,
    /// Where each of its legs is in the tree.
    pub indexes: Vec<u8>,
}

/// A view's legs, however they travelled.
pub(crate) struct Unpacked {
    pub legs: Vec<(u8, Salted<Leg>)>,
    /// It has the earliest expiry and the oldest release.
    pub validity: Validity,
    pub net_senders: FlatSet<Party>,
}

/// A view that holds together. Whether its root is the one that was vouched for, and whether the
/// parties agreed to it, is for the caller to judge.
pub struct Opened {
    pub root: Root,
    pub secret: TradeSecret,
    pub header: Header,
    /// Each with its index in the tree, ascending. Every one concerns the reader.
    pub legs: Vec<(u8, Leg)>,
    pub sides: Option<SideTags>,
    pub terms: Option<CommandHash>,
    /// The header's expiry, or that of a sender's instruction if it is earlier.
    pub expires_at: Offset,
    /// If the instructions wait: how far every sender's node had read when it released this attempt.
    pub released_as_of: Option<Offset>,
    /// These senders are [funded](Funding) net. The root does not cover that, so only reserving may read it.
    pub net_senders: FlatSet<Party>,
    pub tree_proof: TreeProof,
}

/// What it takes, beside a reader's legs and the trade's name, to rebuild the root.
#[derive(Clone, Serialize, Deserialize)]
pub struct TreeProof {
    /// As the header has it.
    pub expires_at: Offset,
    pub header_salt: Salt,
    /// In the order of the legs.
    pub leg_salts: Vec<Salt>,
    pub blinding: Blinding,
    /// The top of the side leaves, if there are any.
    pub sides: Option<Hash>,
}

/// Decrypts what was sealed for a participant, and rebuilds the root from it.
///
/// A view does not say who confirms its leaves. The reader works that out from its own directory,
/// so a tree in which a leaf names anyone but its stakeholders' hosts yields another root here.
pub fn open(
    part: SealedPart,
    reader: &Keyring,
    directory: &Directory,
) -> Result<Opened, Malformed> {
    View::decrypt(part, reader, directory)?.open(Funding::ALONE, reader, directory)
}

impl View {
    /// Its parcels must each have one of these `fundings`.
    pub(crate) fn open(
        self,
        fundings: &[Funding],
        reader: &Keyring,
        directory: &Directory,
    ) -> Result<Opened, Malformed> {
        let header = &self.header.value;
        let is_net = matches!(self.contents, Contents::NetLegs(_));
        let Unpacked { legs, validity, net_senders } = match (header.authority, self.contents) {
            (Authority::Mandates, Contents::Legs(legs) | Contents::NetLegs(legs))
                if self.sides.is_none() =>
            {
                require_known_forms(legs.iter().map(|(_, leg)| leg), reader)?;
                let net = legs.iter().filter(|_| is_net).map(|(_, leg)| leg.value.sender.clone());
                let validity = Validity { expires_at: header.expires_at, released_as_of: None };
                Unpacked { net_senders: net.collect(), legs, validity }
            }
            (Authority::Instructions, Contents::Parcels { parcels, waits }) => {
                open_parcels(&parcels, (waits, fundings), header, reader, directory)?
            }
            _ => return Err(Malformed),
        };
        let Validity { expires_at, released_as_of } = validity;
        require(self.blinding.leaf_count() <= MAX_LEAVES)?;
        Leg::check_size(legs.iter().map(|(_, leg)| &leg.value)).map_err(|_| Malformed)?;

        let submitter_host = directory.host(&header.key.submitter).map_err(|_| Malformed)?;
        require(!legs.is_empty() || submitter_host == reader.me())?;
        let header_leaf = self.header.blind([submitter_host].into());
        let (secret, mut shown) =
            (TradeSecret::of(&header_leaf), Vec::with_capacity(1 + legs.len()));
        shown.push((0, header_leaf.hash()));
        for (index, leg) in &legs {
            let confirmers = directory.confirmers(&leg.value).map_err(|_| Malformed)?;
            require(confirmers.contains(&reader.me()))?;
            shown.push((usize::from(*index), leg.blind(confirmers).hash()));
        }
        let tags = self.sides.as_ref().map(|sides| &sides.tags[..]);
        require(tags.is_none_or(|tags| (1..=MAX_SIDE_LEAVES).contains(&tags.len())))?;
        let sides = tags.map(tree::top);
        Ok(Opened {
            root: Root::new(self.blinding.top(&shown).ok_or(Malformed)?, sides, &secret),
            secret,
            tree_proof: TreeProof {
                expires_at: header.expires_at,
                header_salt: self.header.salt,
                leg_salts: legs.iter().map(|(_, leg)| leg.salt).collect(),
                blinding: self.blinding,
                sides,
            },
            header: self.header.value,
            legs: legs.into_iter().map(|(index, leg)| (index, leg.value)).collect(),
            sides: self.sides,
            terms: self.terms,
            expires_at,
            released_as_of,
            net_senders,
        })
    }
}

//! A finality receipt: one party's part of a committed trade, for a reader who is no member.
//!
//! **Why its legs committed:** they hash to a root on which the mediator signed a commit, which it
//! does only once every confirmer of every leaf has approved. The verifier works out the confirmers
//! from its own directory, so a tree in which a member confirms another's payment has another root.
//! For a trade of a batch, that is the batch's root, and the receipt has the path to it.
//!
//! **Why that verdict was sequenced:** a member gets verdicts from the committed log alone. One that
//! was signed and then expired never leaves the mediator and the sequencer. And if one of those
//! leaked it, the party's node would still have to sign that it saw the commit.
//!
//! **When:** the mediator signed the request's timestamp, and no verdict is sequenced later than one
//! decision timeout after that. The exact offset in between is the word of the party's node.

use std::collections::BTreeMap;

use commit::codec::{append, encode};
use commit::{Confirmers, Decision, Root, TradeSecret, Verdict};
use envelope::{Purpose, SecretKeys, Signature};
use ledger::{Code, Leg, Offset, Party, Problem, TradeKey};
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::{Blinding, Hash};

use crate::{Authority, BatchPlace, ConsortiumKeys, Directory, Header, Salted, TreeProof};

const PURPOSE: Purpose = "harbourline receipt";

/// A trade's tree, with some legs open and the others as hashes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Excerpt {
    pub header: Salted<Header>,
    /// Each with its index in the tree, ascending.
    pub legs: Vec<(u8, Salted<Leg>)>,
    pub blinding: Blinding,
    /// The top of the side leaves, if the instructions named the sides.
    pub sides: Option<Hash>,
    pub secret: TradeSecret,
    /// This is set if the trade was in a batch. Format 4 has no room for it, so it is encoded apart.
    #[serde(skip)]
    pub batch: Option<BatchPlace>,
}

impl Excerpt {
    /// Of one reader's legs, each with its index in the tree.
    pub fn new(
        key: TradeKey,
        authority: Authority,
        legs: impl IntoIterator<Item = (u8, Leg)>,
        proof: TreeProof,
    ) -> Self {
        let TreeProof { expires_at, header_salt, leg_salts, blinding, sides } = proof;
        let header = Salted { salt: header_salt, value: Header { key, expires_at, authority } };
        let legs = legs.into_iter().zip(leg_salts);
        let legs = legs.map(|((index, value), salt)| (index, Salted { salt, value })).collect();
        let secret = TradeSecret::of(&header.blind(Confirmers::new()));
        Self { header, legs, blinding, sides, secret, batch: None }
    }

    /// Gives it its place in a batch, if it has one. Its legs were numbered across that batch so far.
    pub fn in_batch(mut self, place: Option<BatchPlace>) -> Self {
        self.batch = place;
        let legs_before = self.legs_before();
        self.legs.iter_mut().for_each(|(index, _)| *index -= legs_before);
        self
    }

    pub fn tree_proof(&self) -> TreeProof {
        TreeProof {
            expires_at: self.header.value.expires_at,
            header_salt: self.header.salt,
            leg_salts: self.legs.iter().map(|(_, leg)| leg.salt).collect(),
            blinding: self.blinding.clone(),
            sides: self.sides,
        }
    }

    /// Returns the root of its request, which may be a batch, or `None` unless it holds together.
    pub fn root(&self, directory: &Directory) -> Option<Root> {
        let own = Root::new(self.blinding.top(&self.leaves(directory)?)?, self.sides, &self.secret);
        self.batch.as_ref().map_or(Some(own), |place| place.root(own))
    }

    /// Returns the secret that opens the verdict on its request.
    pub fn verdict_secret(&self) -> &TradeSecret {
        self.batch.as_ref().map_or(&self.secret, |place| &place.secret)
    }

    /// Returns how many legs its request has before those of this trade.
    pub fn legs_before(&self) -> u8 {
        self.batch.as_ref().map_or(0, |place| place.legs_before)
    }

    /// Hides every leg of which `party` is no stakeholder.
    pub fn narrow_to(self, party: &Party, directory: &Directory) -> Option<Self> {
        self.narrow(directory, |leg| directory.is_stakeholder(party, leg))
    }

    /// Hides every leg that `member` does not confirm. `None` if it does not confirm the header either.
    pub fn narrow_to_member(self, member: MemberId, directory: &Directory) -> Option<Self> {
        let confirms = |leg: &Leg| directory.confirmers(leg).is_ok_and(|it| it.contains(&member));
        self.narrow(directory, confirms).filter(|it| {
            !it.legs.is_empty() || directory.is_hosted_by(&it.header.value.key.submitter, member)
        })
    }

    fn narrow(mut self, directory: &Directory, is_kept: impl Fn(&Leg) -> bool) -> Option<Self> {
        let leaves = self.leaves(directory)?;
        self.legs.retain(|(_, leg)| is_kept(&leg.value));
        self.blinding = self.blinding.narrow(&leaves, |index| self.shows(index))?;
        Some(self)
    }

    /// Shows every leg that either does. The two must have one root.
    pub fn merge(self, other: Self) -> Self {
        let blinding =
            self.blinding.merge(|it| self.shows(it), &other.blinding, |it| other.shows(it));
        let legs = BTreeMap::from_iter(self.legs.into_iter().chain(other.legs));
        Self { legs: legs.into_iter().collect(), blinding, ..self }
    }

    pub fn shows(&self, leaf: usize) -> bool {
        leaf == 0 || self.legs.iter().any(|(index, _)| usize::from(*index) == leaf)
    }

    /// Of the whole trade.
    pub fn leg_count(&self) -> usize {
        self.blinding.leaf_count().saturating_sub(1)
    }

    fn leaves(&self, directory: &Directory) -> Option<Vec<(usize, Hash)>> {
        let submitter_host = directory.host(&self.header.value.key.submitter).ok()?;
        let mut leaves = vec![(0, self.header.blind([submitter_host].into()).hash())];
        for (index, leg) in &self.legs {
            let confirmers = directory.confirmers(&leg.value).ok()?;
            leaves.push((usize::from(*index), leg.blind(confirmers).hash()));
        }
        Some(leaves)
    }
}

/// What a receipt says. None of it is known to be so until [`Receipt::verify`] has passed.
#[derive(Clone, Serialize)]
pub struct Finality {
    pub party: Party,
    pub trade: Excerpt,
    pub root: Root,
    pub requested_at: Offset,
    pub committed_at: Offset,
    pub mediator_signature: Signature,
}

impl Finality {
    pub fn sign(self, host: &SecretKeys) -> Receipt {
        Receipt { host_signature: host.sign(PURPOSE, &self.signed_bytes()), finality: self }
    }

    fn signed_bytes(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        self.trade.batch.iter().for_each(|place| append(&mut bytes, place));
        bytes
    }
}

#[derive(Clone)]
pub struct Receipt {
    pub finality: Finality,
    pub host_signature: Signature,
}

impl Receipt {
    /// Returns the latest offset at which the trade can have committed, whatever the party's node
    /// says.
    pub fn verify(&self, keys: &ConsortiumKeys) -> Result<Offset, Problem> {
        let invalid = |why: &str| Problem::new(Code::InvalidReceipt, why);
        let require = |holds: bool, why| if holds { Ok(()) } else { Err(invalid(why)) };
        let Finality { party, trade, mediator_signature, .. } = &self.finality;
        let Finality { root, requested_at, committed_at, .. } = self.finality;
        let directory = &keys.directory;

        require(trade.root(directory) == Some(root), "Its legs do not hash to its root")?;
        let deadline = keys.deadline(requested_at);
        let deadline = deadline.ok_or_else(|| invalid("The public keys begin after its trade"))?;
        require(
            requested_at < committed_at && committed_at <= deadline,
            "Its trade cannot have committed at that time",
        )?;

        require(
            !keys.abandoned.iter().any(|it| it.contains(requested_at) || it.contains(committed_at)),
            "Its commit was given up when the log was resumed",
        )?;
        require(
            !keys.abandoned.iter().any(|it| it.doubts(committed_at)),
            "Two branches of the log may have used its offset, so keys alone cannot prove that it stands",
        )?;

        let verdict = Verdict { requested_at, root, decision: Decision::Commit };
        let mediators = keys.verifiers(MemberId::MEDIATOR, requested_at..=committed_at);
        require(
            mediators
                .iter()
                .any(|key| verdict.is_signed(trade.verdict_secret(), mediator_signature, key)),
            "The mediator has not signed a commit of this trade",
        )?;

        let is_party =
            trade.legs.iter().all(|(_, leg)| directory.is_stakeholder(party, &leg.value))
                && (!trade.legs.is_empty() || trade.header.value.key.submitter == *party);
        let host = directory.host(party).ok().filter(|_| is_party);
        let host = host.ok_or_else(|| invalid("Its legs are not those of its party"))?;
        // A node signs with the key that it has when the receipt is asked for.
        let (hosts, signed) =
            (keys.verifiers(host, committed_at..=Offset::MAX), self.finality.signed_bytes());
        require(
            hosts.iter().any(|key| key.verify(PURPOSE, &signed, &self.host_signature).is_ok()),
            "The party's node has not signed it",
        )?;
        Ok(deadline)
    }
}

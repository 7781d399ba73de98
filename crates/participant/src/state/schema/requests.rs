//! A request that is in flight, and where this node stands on it.

use base::FlatSet;
use base::version::{Feature, Protocol};
use commit::{Ballot, Decision, LeafSet, Reason, Root, Roster, SealedVerdict, Tagged, TradeSecret};
use ledger::{Leg, Offset, Party, TradeKey};
use seal::{Authority, BatchPlace, CommandHash, Excerpt, SidesDigest, TreeProof};
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};
use stream::Delivery;

use crate::Context;
use crate::state::schema::controls::trailing;
use crate::state::schema::{ERAS, MandateKey, Needs};

#[derive(Clone, Serialize, Deserialize)]
pub struct PendingRequest {
    pub(crate) requested_at: Offset,
    pub(crate) deadline: Offset,
    /// What it takes to read the verdict. `None` if the view could not be opened.
    pub(crate) tree: Option<(Root, TradeSecret)>,
    /// `None` if the request is no trade at all: forged, late, or for an id that is taken.
    pub(crate) trade: Option<LocalTrade>,
    /// The view of a request that is no trade. It leaves no trace, unless it commits all the same.
    pub(crate) stray: Option<LocalTrade>,
    pub(crate) local_verdict: LocalVerdict,
    /// The queues that it stands in. A pending request that has been rejected, or has waited in vain, stands in none.
    pub(crate) needs: Needs,
    /// What it has taken of mandates' total limits.
    pub(crate) draws: Vec<Draw>,
    /// A netting batch has this in place of `trade` or `stray`. It must stay the last field.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "trailing")]
    pub(crate) batch: Option<Box<LocalBatch>>,
}

/// No request from before this is in flight in a store that has read through `position`. A scan that
/// began earlier would walk over the tombstones of all the pending requests that have ever ended.
pub fn oldest_possible(db: &dyn Read, position: Offset) -> Result<Offset, StoreError> {
    let mut longest = Roster::DEFAULT_DECISION_TIMEOUT;
    for era in ERAS.with_prefix(db, &()) {
        longest = longest.max(era?.1.decision_timeout);
    }
    Ok(position.minus(longest))
}

/// This node's part of a netting batch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LocalBatch {
    /// The agent's node may have none.
    pub trades: Vec<LocalTrade>,
    /// There is one for each of those trades.
    pub places: Vec<BatchPlace>,
    /// The agent's node has the ids of all the batch's trades here.
    pub listed: Vec<TradeKey>,
    /// It passed the node's checks, so no other request may have its ids until it is decided.
    pub holds_ids: bool,
}

/// Only `Waiting` ever changes its vote.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LocalVerdict {
    /// All is in order, but earlier pending requests have reserved what this one needs, and may yet abort.
    Waiting,
    Approved,
    Rejected(Reason),
    /// It was approved, and then a commit took what it needs, without having reserved that.
    Overtaken,
    /// It lacks something [confidential](super::Resource::is_confidential), so the node gives no vote.
    /// The issuer's node rejects it, or else it times out.
    Abstained,
}

impl LocalVerdict {
    pub fn has_approved(self) -> bool {
        matches!(self, Self::Approved | Self::Overtaken)
    }
}

/// This node's part of a trade.
#[derive(Clone, Serialize, Deserialize)]
pub struct LocalTrade {
    pub key: TradeKey,
    pub authority: Authority,
    pub terms: Option<CommandHash>,
    /// Each has its place in the request. A batch numbers its legs across its trades.
    pub legs: Vec<(u8, Leg)>,
    /// If this node hosts a side, and the instructions name the sides.
    pub sides: Option<SidesDigest>,
    pub tree_proof: TreeProof,
    /// Which attempt it is, if the instructions wait, and otherwise 0.
    pub attempt: u8,
    /// An instruction here was open under its id, and must be told the outcome.
    pub meets_instruction: bool,
}

impl LocalTrade {
    /// A trade's parties are its legs' stakeholders and its submitter.
    pub fn hosted_parties(&self, context: &Context) -> FlatSet<Party> {
        let stakeholders = self.legs().flat_map(|leg| context.directory.stakeholders(leg));
        let parties = stakeholders.chain([self.key.submitter.clone()]);
        parties.filter(|party| context.hosts(party)).collect()
    }

    pub fn waits(&self) -> bool {
        self.attempt > 0
    }

    fn places(&self) -> impl Iterator<Item = usize> {
        self.legs.iter().map(|(index, _)| usize::from(*index))
    }

    pub fn legs(&self) -> impl Iterator<Item = &Leg> + Clone {
        self.legs.iter().map(|(_, leg)| leg)
    }
}

impl PendingRequest {
    pub(crate) fn ballot(&self, protocol: Protocol) -> Option<Ballot> {
        match self.local_verdict {
            LocalVerdict::Waiting | LocalVerdict::Abstained => None,
            // The nodes of a batch's other trades must not learn what is wrong with this one.
            LocalVerdict::Rejected(_) if self.batch.is_some() => {
                Some(Ballot::Reject(Reason::Postponed))
            }
            // The verdict goes to every node of the trade, and must not tell them that a party is short.
            LocalVerdict::Rejected(
                Reason::InsufficientFunds
                | Reason::UnknownLot
                | Reason::BalanceOverflow
                | Reason::Contended,
            ) if self.trade.as_ref().is_some_and(LocalTrade::waits) => {
                Some(Ballot::Reject(Reason::Postponed))
            }
            LocalVerdict::Rejected(Reason::LotLabelTaken)
                if protocol.allows(Feature::SharedExpiry)
                    && self.trade.as_ref().is_some_and(LocalTrade::waits) =>
            {
                Some(Ballot::Reject(Reason::LotLabelTakenInAttempt))
            }
            LocalVerdict::Rejected(reason) => Some(Ballot::Reject(reason)),
            LocalVerdict::Approved | LocalVerdict::Overtaken => {
                Some(Ballot::Approve { root: self.tree?.0, leaves: self.leaves() })
            }
        }
    }

    /// It returns `None` unless the verdict is authentic.
    pub(crate) fn read_verdict(
        &self,
        verdict: &SealedVerdict,
        delivery: &Delivery,
        context: &Context,
    ) -> Option<(Tagged, Decision)> {
        let tagged = verdict.authenticate(delivery, self.leaves(), &context.keyring).ok()?;
        let decision = match &self.tree {
            Some((root, secret)) => verdict.decision_on(*root, secret),
            None => Decision::Abort(Reason::Malformed),
        };
        Some((tagged, decision))
    }

    /// Whether this node's view was of that tree.
    pub(crate) fn is_of(&self, root: Root) -> bool {
        self.tree.is_some_and(|(own, _)| own == root)
    }

    /// Those that this node was shown.
    pub(crate) fn leaves(&self) -> LeafSet {
        if let Some(batch) = &self.batch {
            return batch.trades.iter().fold(LeafSet::default(), |set, trade| {
                set.with_trade(trade.places(), trade.terms.is_some(), trade.sides.is_some())
            });
        }
        let Some(trade) = self.trade.as_ref().or(self.stray.as_ref()) else {
            return LeafSet::default();
        };
        LeafSet::from_iter(trade.places().chain([0])).with_own_sides(trade.sides.is_some())
    }

    /// Returns the trades that this node was shown, and their places if they are a batch.
    pub(crate) fn shown(&self) -> (&[LocalTrade], &[BatchPlace]) {
        match (&self.batch, &self.trade) {
            (Some(batch), _) => (&batch.trades, &batch.places),
            (None, Some(_)) => (self.trade.as_slice(), &[]),
            (None, None) => (self.stray.as_slice(), &[]),
        }
    }

    /// It has none if this node has rejected it.
    pub(crate) fn legs_that_may_commit(&self) -> impl Iterator<Item = &Leg> {
        let is_rejected = matches!(self.local_verdict, LocalVerdict::Rejected(_));
        self.shown().0.iter().filter(move |_| !is_rejected).flat_map(LocalTrade::legs)
    }

    /// Returns the trades whose ids it holds as a batch.
    pub(crate) fn held(&self) -> &[LocalTrade] {
        self.batch.as_ref().filter(|it| it.holds_ids).map_or(&[], |it| &it.trades)
    }

    /// What this node was shown, with the proofs that tie it to its root.
    pub(crate) fn excerpts(&self) -> Vec<Excerpt> {
        let (trades, places) = self.shown();
        let excerpts = trades.iter().enumerate().map(|(index, trade)| {
            let (key, proof) = (trade.key.clone(), trade.tree_proof.clone());
            Excerpt::new(key, trade.authority, trade.legs.clone(), proof)
                .in_batch(places.get(index).cloned())
        });
        excerpts.collect()
    }

    /// A pending request waits for half of its time at most. Or one that is stuck behind a paused node would
    /// pass the wait on to others, and they to others still.
    pub(crate) fn alarm(&self) -> (Offset, Offset) {
        let halfway = Offset(self.requested_at.0.midpoint(self.deadline.0));
        (
            if self.local_verdict == LocalVerdict::Waiting { halfway } else { self.deadline },
            self.requested_at,
        )
    }
}

/// A trade's share of a total limit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Draw {
    pub key: MandateKey,
    /// By [`Direction`](super::Direction).
    pub amounts: [u64; 2],
}

//! The mediator's part of any request. It counts the votes on a trade and on a batch alike.

use stream::{Delivery, MemberId};

use crate::codec::Malformed;
use crate::{
    BlindBatch, BlindTree, Confirmers, Keyring, LeafSet, Root, Roster, TradeSecret, Vouched,
};

pub enum Blinded {
    Trade(BlindTree),
    Batch(BlindBatch),
}

impl Blinded {
    /// It leaves the part's tag for the caller to check.
    pub fn open(request: &Delivery, mediator: &Keyring) -> Result<Self, Malformed> {
        match Vouched::of(request)?.sealed.is_of_batch(mediator) {
            true => BlindBatch::open(request, mediator).map(Self::Batch),
            false => BlindTree::open(request, mediator).map(Self::Trade),
        }
    }

    pub fn root_and_secret(&self) -> (Root, TradeSecret) {
        match self {
            Self::Trade(tree) => (tree.root(), tree.secret()),
            Self::Batch(batch) => (batch.root(), batch.secret()),
        }
    }

    pub fn confirmers(&self) -> Confirmers {
        match self {
            Self::Trade(tree) => tree.confirmers(),
            Self::Batch(batch) => batch.confirmers(),
        }
    }

    pub fn leaves_of(&self, member: MemberId) -> LeafSet {
        match self {
            Self::Trade(tree) => tree.leaves_of(member),
            Self::Batch(batch) => batch.leaves_of(member),
        }
    }

    /// A trade comes from the host of its submitter, and a batch from the netting agent.
    pub fn may_come_from(&self, sender: MemberId, roster: &Roster) -> bool {
        match self {
            Self::Trade(tree) => tree.leaves[0].confirmers.iter().eq([&sender]),
            Self::Batch(batch) => batch.agent == sender && roster.netting_agent == Some(sender),
        }
    }
}

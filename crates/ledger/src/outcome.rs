//! What became of a trade, as one party sees it.

use serde::{Deserialize, Serialize};
use stream::MemberId;

use crate::{Code, ContractRun, Leg, Offset, Party, Problem, TradeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    Aborted(Code),
}

/// One entry of a party's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// When it took effect: the timestamp of the verdict, or the deadline if none came in time.
    pub offset: Offset,
    pub requested_at: Offset,
    pub submitter: Party,
    pub trade_id: TradeId,
    pub outcome: Outcome,
    /// The legs of which the party is a stakeholder.
    pub legs: Vec<Leg>,
    /// Contracts that the party owns or has issued.
    pub consumed: Vec<ContractRun>,
    pub created: Vec<ContractRun>,
    /// The trade is older than the node's history, so its legs and contracts are left out. Only a
    /// trade's status can be like this, and never a stream of updates.
    pub is_pruned: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TradeStatus {
    /// The offset that this answer reflects.
    pub offset: Offset,
    pub state: TradeState,
    /// If it is pending and has been sequenced, for whoever asks by its id.
    pub in_flight: Option<Box<InFlight>>,
}

/// Where an undecided trade is, and whom it may be waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InFlight {
    pub requested_at: Offset,
    /// Without a verdict by then, it has aborted.
    pub deadline: Offset,
    /// Unless this is 0, the node holds its vote back for so many earlier trades, which have reserved
    /// what this one needs of the party's holdings or instruments.
    pub queued_behind: u32,
    /// The mediator, the submitter's node, and the nodes that confirm the party's own legs.
    pub confirmers: Vec<Confirmer>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Confirmer {
    pub member: MemberId,
    pub name: String,
    /// It is not keeping up with the log. Unless it voted before that, the trade is waiting for it.
    pub is_silent: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TradeState {
    /// The party has not met this id.
    Unknown,
    /// On its way to the log, or sequenced and not yet decided.
    Pending,
    Decided(Update),
    /// The node has read past the trade's expiry without meeting it, or the instruction that the
    /// call gave has expired.
    Refused,
    /// As [`Self::Refused`], for a trade or an instruction whose time ran out under overload.
    Overloaded,
}

impl TradeState {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Decided(_) | Self::Refused | Self::Overloaded)
    }

    /// Why the trade will never commit, if it never will.
    pub fn problem(&self) -> Option<Problem> {
        match self {
            Self::Decided(Update { outcome: Outcome::Aborted(code), .. }) => Some((*code).into()),
            Self::Refused => Some(Code::Expired.into()),
            Self::Overloaded => Some(Code::OverloadedUntilDeadline.into()),
            _ => None,
        }
    }
}

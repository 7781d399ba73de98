//! What an answer says of a trade, whichever way that was handed in.

use client::Standing;
use ledger::{Code, InstructionState, OfferStatus, Offset, TradeState, TradeStatus};

use super::names;
use crate::check::Said;

#[derive(Clone, Copy)]
pub struct Told {
    /// `None` if the node did not say how far it had read.
    pub offset: Option<Offset>,
    pub said: Said,
    /// Why it will never commit, if it never will.
    pub failure: Option<Code>,
}

impl Told {
    pub const EXPIRED: Self =
        Self { offset: None, said: Said::Refused, failure: Some(Code::Expired) };

    pub fn is_final(&self) -> bool {
        !matches!(self.said, Said::Pending | Said::Unknown)
    }
}

impl From<Standing> for Told {
    fn from(standing: Standing) -> Self {
        match standing {
            Standing::Trade(status) => status.into(),
            Standing::Offer(status) => (*status).into(),
        }
    }
}

impl From<TradeStatus> for Told {
    fn from(status: TradeStatus) -> Self {
        let said = match &status.state {
            TradeState::Unknown => Said::Unknown,
            TradeState::Pending => Said::Pending,
            TradeState::Refused | TradeState::Overloaded => Said::Refused,
            TradeState::Decided(it) => Said::Decided(names::outcome(it.outcome), it.offset.0),
        };
        Self {
            offset: Some(status.offset),
            said,
            failure: status.state.problem().map(|it| it.code),
        }
    }
}

impl From<OfferStatus> for Told {
    fn from(status: OfferStatus) -> Self {
        let (said, failure) = match status.state {
            InstructionState::Settled => (Said::Settled, None),
            InstructionState::Failed(code) => (Said::Refused, Some(code)),
            InstructionState::Cancelled => (Said::Refused, Some(Code::Cancelled)),
            InstructionState::Expired => (Said::Refused, Some(Code::Expired)),
            _ => (Said::Pending, None),
        };
        Self { offset: Some(status.offset), said, failure }
    }
}

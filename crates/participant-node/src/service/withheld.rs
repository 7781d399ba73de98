//! What the answer to a change shows to a token that may act for a party, and may not read it.

use ledger::{
    EventStatus, InstructionStatus, OfferStatus, OfferTerms, Party, Problem, TradeState,
    TradeStatus,
};

use crate::service::Caller;

impl Caller {
    /// Checks the right to hand in a trade. Without the right to read, its outcome will be brief.
    pub(super) fn trading_for(&mut self, name: &str) -> Result<Party, Problem> {
        let party = self.acting_for(name)?;
        self.is_brief |= self.claims.may_read(&party).is_err();
        Ok(party)
    }

    pub fn shown_trade(&self, mut status: TradeStatus) -> TradeStatus {
        if self.is_brief
            && let TradeState::Decided(update) = &mut status.state
        {
            (update.legs, update.consumed, update.created) = Default::default();
        }
        status
    }

    pub(super) fn shown_instruction(&self, mut status: InstructionStatus) -> InstructionStatus {
        if self.claims.may_read(&status.party).is_err() {
            (status.legs, status.sides, status.waiting_for) = Default::default();
            (status.allegements, status.attempts, status.obligation) = Default::default();
        }
        status
    }

    /// Every participant is told the terms.
    pub(super) fn shown_event(&self, mut status: EventStatus) -> EventStatus {
        if self.claims.may_read(&status.event.key.issuer).is_err() {
            (status.sums, status.account, status.is_filed) = Default::default();
        }
        status
    }

    pub(super) fn shown_offer(&self, mut status: OfferStatus) -> OfferStatus {
        if self.claims.may_read(&status.terms.party).is_err() {
            status.terms = OfferTerms::withheld(status.terms.party);
            status.settled_quantity = 0;
            (status.tolerance, status.min_partial, status.settled_cash) = Default::default();
        }
        self.without_progress(status)
    }

    /// This is enough for a caller that has given the terms itself.
    pub fn without_progress(&self, mut status: OfferStatus) -> OfferStatus {
        if self.claims.may_read(&status.terms.party).is_err() {
            (status.waiting_for, status.near_misses, status.settlements) = Default::default();
            (status.counterparty_settle_by, status.note) = Default::default();
        }
        status
    }
}

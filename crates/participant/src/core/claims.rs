//! A party's claim on an id, which it makes by giving a settle-by time or by cancelling.
//!
//! **Invariant:** no trade under the id itself commits if it is sequenced after the claim and has the
//! party as a side or as its submitter, and no instruction is filed to settle by a time once the claim
//! has closed. That holds for ever, and on every replica alike, because claims are written as the log
//! is read, depend on no row that has lapsed, and are never pruned.

use commit::Reason;
use ledger::{Offset, Term};
use store::StoreError;

use super::Step;
use super::confirm::Objection;
use super::flights::LocalTrade;
use crate::schema::{CLAIMS, Case, Claim, TRADES, TradeRecord};

impl Step<'_> {
    /// Returns false, and changes nothing, if the party has used the id the other way or it is over.
    pub(super) fn claim_until(
        &mut self,
        case: &Case,
        settle_by: Offset,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let settle_by = match CLAIMS.get(&self.db, case)? {
            Some(claim) if claim.is_open(now) => settle_by.min(claim.term.end()),
            None if self.live_instruction(case, now)?.is_none() => settle_by,
            _ => return Ok(false),
        };
        if self.trade_of(case)?.is_some() {
            return Ok(false);
        }
        self.put_claim(case, Claim { term: Term::SettleBy(settle_by), cancelled_at: None })?;
        Ok(true)
    }

    /// The first cancellation counts, unless the party's trade under the id was decided before it.
    pub(super) fn claim_as_cancelled(
        &mut self,
        case: &Case,
        term: Term,
        now: Offset,
    ) -> Result<(), StoreError> {
        if self.trade_of(case)?.is_some_and(|it| it.decided.is_some()) {
            return Ok(());
        }
        let term = self.live_instruction(case, now)?.map_or(term, |it| it.term);
        let mut claim = CLAIMS.get(&self.db, case)?.unwrap_or(Claim { term, cancelled_at: None });
        claim.cancelled_at.get_or_insert(now);
        self.put_claim(case, claim)
    }

    /// The claim of a party that is only an issuer, or has no part in the trade, stops nothing.
    pub(super) fn check_claims(&self, trade: &LocalTrade) -> Result<(), Objection> {
        let sides = trade.legs().flat_map(|leg| [&leg.sender, &leg.receiver]);
        for party in sides.chain([&trade.key.submitter]).filter(|it| self.context.hosts(it)) {
            if CLAIMS.get(&self.db, &(party.clone(), trade.key.clone()))?.is_some() {
                return Err(Reason::InstructionMismatch.into());
            }
        }
        Ok(())
    }

    fn trade_of(&self, (party, key): &Case) -> Result<Option<TradeRecord>, StoreError> {
        Ok(TRADES.get(&self.db, key)?.filter(|it| it.parties.contains(party)))
    }

    fn put_claim(&mut self, case: &Case, claim: Claim) -> Result<(), StoreError> {
        CLAIMS.put(&mut self.db, case, &claim);
        if TRADES.get(&self.db, &case.1)?.is_none() {
            TRADES.put(&mut self.db, &case.1, &TradeRecord::claimed());
        }
        Ok(())
    }
}

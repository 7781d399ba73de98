//! A daily allowance for the legs of trades that no party here asked for.
//!
//! An abort's update has its legs, so that a party sees what was tried. But any member can send a request
//! that this node can only reject.
//!
//! **Invariant:** of one member's unsolicited trades, the node keeps legs of [`DAILY_BYTES`] a day. The
//! rest are shown without legs. This goes by the node's own vote, as the verdict's reason may be the
//! sender's, and by the log's time, so that every replica keeps the same ones.

use commit::Reason;
use ledger::{Offset, Posting};
use store::StoreError;

use crate::core::Step;
use crate::state::schema::{LocalTrade, LocalVerdict, UNSOLICITED};

const DAILY_BYTES: u64 = 1 << 20;
/// What a leg counts for, its memo aside.
const LEG_BYTES: u64 = 32;
const DAY_US: u64 = 86_400_000_000;

impl Step<'_> {
    /// For a trade that has aborted. If it is unsolicited and its legs fit, this charges for them.
    pub(crate) fn may_keep_legs(
        &mut self,
        trade: &LocalTrade,
        local_verdict: LocalVerdict,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let Ok(member) = self.context.directory.host(&trade.key.submitter) else {
            return Ok(false);
        };
        if !self.is_unsolicited(trade, local_verdict)? {
            return Ok(true);
        }
        let today = now.0 / DAY_US;
        let earlier = UNSOLICITED.get(&self.db, &member)?.filter(|(day, _)| *day == today);
        let bytes = trade.legs().map(|leg| LEG_BYTES + leg.memo.as_str().len() as u64).sum::<u64>();
        let used = earlier.map_or(0, |(_, used)| used) + bytes;
        if used <= DAILY_BYTES {
            UNSOLICITED.put(&mut self.db, &member, &(today, used));
        }
        Ok(used <= DAILY_BYTES)
    }

    /// Either the parties were not found to agree, or this is an issuer's node, which is not asked, and
    /// a sender has never held the instrument.
    fn is_unsolicited(
        &mut self,
        trade: &LocalTrade,
        local_verdict: LocalVerdict,
    ) -> Result<bool, StoreError> {
        let LocalVerdict::Rejected(reason) = local_verdict else { return Ok(false) };
        if matches!(
            reason,
            Reason::NoMandate | Reason::InstructionMismatch | Reason::Suspended | Reason::Matured
        ) {
            return Ok(true);
        }
        for account in trade.legs().filter_map(|leg| leg.account(Posting::Debit)) {
            if !self.context.hosts(&account.owner)
                && self.context.stores(&account.owner, &account.instrument)
                && !self.funds.books.open(&self.db, &account)?.exists
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

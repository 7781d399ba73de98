//! What calls ask about [the expiries that twins log](crate::core::instruction::held_coordinations), and how one is taken back.
//!
//! Until format 6 no notice removes such a row. A read barrier then says that its call is over, for as long as
//! the store remembers that, and only a later expiry can take its place. A call that still waits answers with another.

use base::version::Feature;
use ledger::{Deadline, Offset, TradeKey};
use stream::Submission;

use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::{HELD_COORDINATIONS, TRADES};
use crate::{Notice, TradeCommand};

#[derive(Clone, Copy)]
pub(crate) enum LoggedExpiry {
    /// Its notice may be sequenced until then.
    SentUntil(Offset),
    Seen,
    /// The call has begun to take back this row, while the next mark had this nonce.
    Dropping(Deadline, u64),
}

pub(crate) enum Dropping {
    Send(Submission, LoggedExpiry),
    /// Something that the call has sent is still on its way.
    Wait,
    Done,
}

impl LedgerSnapshot<'_> {
    /// The expiry that one of the twins has logged, until it passes.
    pub fn held_coordination(&self, key: &TradeKey) -> Answer<Option<Deadline>> {
        if !self.logs_held_coordinations() {
            return Ok(None);
        }
        Ok(HELD_COORDINATIONS.get(self.db, key)?.filter(|it| self.offset < it.at))
    }

    pub(super) fn logs_held_coordinations(&self) -> bool {
        self.context.replica_count() > 1
            && self.context.protocol().allows(Feature::HeldCoordinations)
    }

    pub(crate) fn removes_held_coordinations(&self) -> bool {
        self.context.protocol().allows(Feature::StandingCoordinations)
    }

    /// Whether the call that logged `held` is over, and this one may pass over its row.
    pub(super) fn is_outlasted(&self, held: Deadline, by: &TradeCommand) -> Answer<bool> {
        Ok((by.sends_notice() || held.at < by.expires_at()) && self.marks(by.key(), held)?.0)
    }

    /// The next step in taking back the expiry of a call that is over.
    pub(crate) fn drop_coordination(&self, of: &TradeCommand) -> Answer<Dropping> {
        let key = of.key();
        if TRADES.get(self.db, key)?.is_some() {
            return Ok(Dropping::Done);
        }
        let held = match (self.held_coordination(key)?, of.logged.as_deref()) {
            _ if of.is_on_its_way(self.offset) => return Ok(Dropping::Wait),
            (Some(held), _) if held.at == of.expires_at() => held,
            (None, Some(&LoggedExpiry::SentUntil(until))) if self.offset < until => {
                return Ok(Dropping::Wait);
            }
            _ => return Ok(Dropping::Done),
        };
        let state = (held, self.marks(key, held)?.1);
        // Whatever has followed its notice is of a call that still waits.
        if matches!(of.logged.as_deref(), Some(&LoggedExpiry::Dropping(row, mark)) if (row, mark) != state)
        {
            return Ok(Dropping::Done);
        }
        let send = |notice| Dropping::Send(notice, LoggedExpiry::Dropping(state.0, state.1));
        if !self.removes_held_coordinations() {
            return Ok(self.mark(key, held, true)?.map_or(Dropping::Done, send));
        }
        let notice = Notice::CoordinationDropped { key: key.clone(), held };
        Ok(send(self.note_to_self(notice, &("dropped", key, held), held.at)?))
    }

    /// The barrier that says whether all calls with this expiry `are_over`. `None` if the log says so already.
    pub(super) fn mark(
        &self,
        key: &TradeKey,
        held: Deadline,
        are_over: bool,
    ) -> Answer<Option<Submission>> {
        let (said, nonce) = self.marks(key, held)?;
        let notice = Notice::Barrier { nonce, key: Some(key.clone()) };
        Ok((said != are_over)
            .then(|| self.note_to_self(notice, &("mark", nonce, self.offset), held.at))
            .transpose()?)
    }

    /// Each mark says the opposite of the one before. Returns whether the last says "over", and the nonce of the next.
    fn marks(&self, key: &TradeKey, held: Deadline) -> Answer<(bool, u64)> {
        let (mut are_over, mut nonce) = (false, self.change_nonce(&("dropped", key, held)));
        while self.has_passed_barrier(nonce)? {
            (are_over, nonce) = (!are_over, nonce.wrapping_add(1));
        }
        Ok((are_over, nonce))
    }
}

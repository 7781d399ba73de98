//! What calls ask about [the expiries that twins log](crate::core::instruction::held_coordinations), and how one is taken back.
//!
//! Until format 6 no notice removes such a row. A read barrier then says that its call is over, for as long as
//! the store remembers that, and only a later expiry can take its place.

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
}

pub(crate) enum Dropping {
    Send(Submission),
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
        Ok((by.sends_notice() || held.at < by.expires_at())
            && self.has_passed_barrier(self.nonce_of_end(by.key(), held))?)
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
        let nonce = self.nonce_of_end(key, held);
        let notice = match self.removes_held_coordinations() {
            true => Notice::CoordinationDropped { key: key.clone(), held },
            false if self.has_passed_barrier(nonce)? => return Ok(Dropping::Done),
            false => Notice::Barrier { nonce, key: Some(key.clone()) },
        };
        Ok(Dropping::Send(self.note_to_self(notice, &("dropped", key, held), held.at)?))
    }

    fn nonce_of_end(&self, key: &TradeKey, held: Deadline) -> u64 {
        self.change_nonce(&("dropped", key, held))
    }
}

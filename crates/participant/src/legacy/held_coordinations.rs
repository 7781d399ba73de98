//! The expiry that a replica logged for its twin, while it held a coordination without a settle-by time in its memory.
//!
//! The first stands, or until format 6 the latest. No vote depends on it, and its timer removes it.

use base::version::Feature;
use ledger::{Deadline, Offset, TradeKey};
use store::StoreError;

use crate::Topic;
use crate::core::Step;
use crate::state::schema::{HELD_COORDINATIONS, InstructionKey, Timer};

impl Step<'_> {
    pub(crate) fn on_coordination_held(
        &mut self,
        key: &TradeKey,
        until: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        let standing = HELD_COORDINATIONS.get(&self.db, key)?;
        let protocol = self.context.protocol();
        if !protocol.allows(Feature::HeldCoordinations)
            || protocol.allows(Feature::StandingCoordinations)
                && standing.is_some_and(|it| now < it.at)
            || until <= standing.map_or(now, |it| it.at)
        {
            return Ok(());
        }
        let case = (key.submitter.clone(), key.clone());
        if let Some(earlier) = standing {
            self.forget_held_coordination(&case, earlier.at);
        }
        HELD_COORDINATIONS.put(&mut self.db, key, &Deadline { at: until, given_at: now });
        self.set_expiry((until, case, Timer::HeldCoordination));
        self.effects.touched.push(Topic::Trade(key.clone()));
        Ok(())
    }

    /// Any other call that still waits logs its expiry again.
    pub(crate) fn on_coordination_dropped(
        &mut self,
        key: &TradeKey,
        held: Deadline,
    ) -> Result<(), StoreError> {
        if HELD_COORDINATIONS.get(&self.db, key)? == Some(held) {
            self.forget_held_coordination(&(key.submitter.clone(), key.clone()), held.at);
            self.effects.touched.push(Topic::Trade(key.clone()));
        }
        Ok(())
    }

    pub(crate) fn forget_held_coordination(&mut self, case: &InstructionKey, until: Offset) {
        HELD_COORDINATIONS.delete(&mut self.db, &case.1);
        self.clear_expiry(&(until, case.clone(), Timer::HeldCoordination));
    }
}

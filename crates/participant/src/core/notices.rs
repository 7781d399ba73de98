//! Files the instructions that come through the log. A member speaks only for the parties that
//! it hosts.

use ledger::{Offset, TradeKey};
use seal::Contribution;
use store::StoreError;
use stream::Delivery;

use super::retransmit::Question;
use super::{Step, Topic};
use crate::Notice;
use crate::schema::{BARRIERS, CONTRIBUTIONS, CONTRIBUTORS, TRADES, TradeRecord};
use crate::table::Table;

/// An instruction and its contribution, when one node hosts both the side and the coordinator.
pub(super) const MAX_NOTICES: usize = 2;
/// A call whose barrier is forgotten before it looks sends another.
const REMEMBERED_BARRIERS: usize = 256;

impl Step<'_> {
    pub(super) fn on_notices(&mut self, delivery: &Delivery) -> Result<(), StoreError> {
        let notices = Notice::open(delivery, &self.context.keyring).unwrap_or_default();
        for notice in notices.into_iter().take(MAX_NOTICES) {
            let speaks_for = |party| self.context.directory.is_hosted_by(party, delivery.sender);
            let is_own = |party| speaks_for(party) && self.context.hosts(party);
            match &notice {
                Notice::Instruction { instruction, term, release }
                    if is_own(&instruction.party) =>
                {
                    self.file_instruction(instruction, *term, *release, delivery.timestamp)?;
                }
                Notice::Turn { party, key, release } if is_own(party) => {
                    self.on_turn(&(party.clone(), key.clone()), *release, delivery.timestamp)?;
                }
                Notice::Coordination { coordination, settle_by }
                    if is_own(&coordination.key.submitter) =>
                {
                    self.file_coordination(coordination, *settle_by, delivery.timestamp)?;
                }
                Notice::Allegement { from, key, term, to } if speaks_for(from) => {
                    self.on_allegement(from, key, *term, to, delivery)?;
                }
                Notice::Cancellation { from, key, term, to } if speaks_for(from) => {
                    self.on_cancellation(from, key, *term, to, delivery)?;
                }
                Notice::Contribution(side)
                    if speaks_for(&side.party) && self.context.hosts(&side.key.submitter) =>
                {
                    self.file_contribution(side, delivery.timestamp)?;
                }
                // One about the future would wait in the reconciler's queue, and hold up the rest.
                Notice::Statement(statement) if statement.at < delivery.timestamp => {
                    self.effects.statements.push((delivery.sender, statement.clone()));
                }
                Notice::Barrier { nonce, key } if delivery.sender == self.context.me() => {
                    let mut nonces = BARRIERS.get(&self.db, &())?.unwrap_or_default();
                    nonces.push_back(*nonce);
                    nonces.drain(..nonces.len().saturating_sub(REMEMBERED_BARRIERS));
                    BARRIERS.put(&mut self.db, &(), &nonces);
                    self.effects.touched.push(key.clone().map_or(Topic::Barrier, Topic::Trade));
                }
                Notice::LegsWanted(commit) => self.questions.push(Question::new(*commit, delivery)),
                _ => {}
            }
        }
        Ok(())
    }

    /// The first stands, unless it has lapsed or the side has made a later release.
    fn file_contribution(&mut self, side: &Contribution, now: Offset) -> Result<(), StoreError> {
        let as_of = |side: &Contribution| side.release.map(|it| it.as_of);
        let is_late = |it: TradeRecord| it.is_taken() || as_of(side) < Some(it.requested_at);
        if !side.is_plausible() || TRADES.get(&self.db, &side.key)?.is_some_and(is_late) {
            return Ok(());
        }
        let key = (side.key.clone(), side.party.clone());
        let contributors = CONTRIBUTORS.get(&self.db, &side.key)?;
        let is_first = contributors.is_none();
        let mut contributors = contributors.unwrap_or_default();
        if contributors.insert(side.party.clone()) {
            CONTRIBUTIONS.insert(&mut self.db, &key, side);
            let write = if is_first { Table::insert } else { Table::put };
            write(&CONTRIBUTORS, &mut self.db, &side.key, &contributors);
        } else if CONTRIBUTIONS
            .get(&self.db, &key)?
            .is_none_or(|it| it.expires_at < now || as_of(&it) < as_of(side))
        {
            CONTRIBUTIONS.put(&mut self.db, &key, side);
        }
        if side.release.is_some() {
            self.reconsider(&(side.key.submitter.clone(), side.key.clone()), now)?;
        }
        self.effects.touched.push(Topic::Trade(key.0));
        Ok(())
    }

    pub(super) fn forget_contributions(&mut self, trade: &TradeKey) -> Result<(), StoreError> {
        let Some(contributors) = CONTRIBUTORS.get(&self.db, trade)? else { return Ok(()) };
        CONTRIBUTORS.delete(&mut self.db, trade);
        for party in contributors {
            CONTRIBUTIONS.delete(&mut self.db, &(trade.clone(), party));
        }
        Ok(())
    }
}

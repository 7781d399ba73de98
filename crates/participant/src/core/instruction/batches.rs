//! An instruction's part in a netting batch.
//!
//! It is judged as in any attempt, and is in flight until the verdict, so that a cancellation, a hold or
//! its deadline waits for that. But only a batch that commits is recorded as an attempt.
//!
//! **Invariant:** a node approves a trade in a batch only if each of its sides here has opted in to
//! netting, and so has its coordinator, whose coordination is open and names the sides that endorsed it.

use base::FlatSet;
use ledger::{Coordination, InstructionState, Offset, Party};
use store::StoreError;

use crate::core::Step;
use crate::core::instruction::life_cycle::Claims;
use crate::matching::needs_of;
use crate::standing::Standing;
use crate::state::schema::{
    INSTRUCTION_RECORDS, InstructionKey, InstructionRecord, LocalTrade, Needs,
};

/// An instruction or a coordination that a batch would settle.
type Batched = (InstructionKey, InstructionRecord);

impl Step<'_> {
    /// Returns what the instructions of these `parties` say to the trade, and adds those that it meets to `met`.
    pub(crate) fn judge_in_batch(
        &mut self,
        trade: &LocalTrade,
        parties: &FlatSet<Party>,
        met: &mut Vec<Batched>,
        now: Offset,
    ) -> Result<Claims, StoreError> {
        let mut claims = Claims::default();
        for party in parties {
            let case = (party.clone(), trade.key.clone());
            let life = INSTRUCTION_RECORDS.get(&self.db, &case)?;
            if *party == trade.key.submitter {
                claims.is_barred |= !life.as_ref().is_some_and(|it| coordinates(it, trade));
            }
            if let Some(mut life) = life
                && self.judge(&case, &mut life, trade, &mut claims, now)?
            {
                claims.is_barred |= !life.allows_netting();
                met.push((case, life));
            }
        }
        Ok(claims)
    }

    /// Whether a batch with these net `needs` would take what is kept from one of its sides.
    pub(crate) fn must_postpone_batch(
        &mut self,
        trades: &[LocalTrade],
        met: &[Batched],
        needs: &Needs,
        now: Offset,
    ) -> Result<bool, StoreError> {
        if !met.iter().any(|(_, life)| self.may_keep_from(life)) {
            return Ok(false);
        }
        let mut sides = Vec::new();
        for (case @ (party, key), life) in met {
            let legs = trades.iter().filter(|it| it.key == *key).flat_map(LocalTrade::legs);
            sides.push((
                Standing::in_request(life).with_claim(&self.db, case)?,
                needs_of(party, legs),
            ));
        }
        for (resource, need) in needs.iter() {
            let spenders = sides.iter().filter(|(_, gross)| gross.get(resource).is_some());
            let spenders = Vec::from_iter(spenders.map(|(standing, _)| standing));
            if self.would_starve(resource, *need, &spenders, now)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn enter_batch(&mut self, met: Vec<Batched>, now: Offset) -> Result<(), StoreError> {
        met.into_iter().try_for_each(|(case, mut life)| {
            life.control.get_or_insert_default().batch = Some(now);
            self.enter(&case, life, InstructionState::InFlight, now)
        })
    }

    /// An instruction that the batch has not settled goes on as before.
    pub(crate) fn leave_batch(
        &mut self,
        case: &InstructionKey,
        requested_at: Offset,
        now: Offset,
    ) -> Result<(), StoreError> {
        let life = INSTRUCTION_RECORDS.get(&self.db, case)?;
        let Some(mut life) = life.filter(|it| it.batch() == Some(requested_at)) else {
            return Ok(());
        };
        life.control.iter_mut().for_each(|it| it.batch = None);
        self.go_on_after_abort(case, life, now)
    }
}

fn coordinates(life: &InstructionRecord, trade: &LocalTrade) -> bool {
    life.coordinates.as_ref().is_some_and(|sides| {
        let (key, sides) = (trade.key.clone(), sides.iter().cloned().collect());
        trade.terms == Some(seal::coordination_terms(&Coordination { key, sides }))
    })
}

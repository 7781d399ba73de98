//! Changes before format 7: their nonces served as read barriers, an extension that was put off took a revision,
//! and a mandate's count hung on its expiry.

use base::version::Feature;
use ledger::{MandateTerms, Offset};
use store::StoreError;

use crate::OfferNotice;
use crate::core::Step;
use crate::core::offer::life_cycle::{offer_key, overtakes_extension};
use crate::offer_notice::OfferChange;
use crate::state::schema::{BUDGETS, MandateKey, OFFERS};

impl Step<'_> {
    /// For a notice that this node has sent. Returns whether it was a change of an offer.
    pub(super) fn replay_offer_change(
        &mut self,
        notice: &OfferNotice,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let protocol = self.context.protocol();
        let (key, change, told, nonce) = match notice {
            OfferNotice::Changed { key, change, told, barrier }
                if self.context.hosts(&key.0) && protocol.allows(Feature::Offers) =>
            {
                (key.clone(), *change, *told, *barrier)
            }
            OfferNotice::ChangedByName { name, change, told, barrier, pairing }
                if self.context.hosts(&name.0) && protocol.allows(Feature::StableOffers) =>
            {
                let Some(key) = offer_key(&self.db, name)? else { return Ok(true) };
                let record = OFFERS.get(&self.db, &key)?;
                match record.filter(|it| overtakes_extension(it, change, *pairing)) {
                    Some(record) => {
                        let mut idle = OfferChange::standing(&record);
                        (idle.controls.revision, idle.settle_by) =
                            (change.controls.revision, OfferChange::SAME_DEADLINE);
                        (key, idle, *told, barrier.map(|nonce| !nonce))
                    }
                    None => (key, *change, *told, *barrier),
                }
            }
            _ => return Ok(matches!(notice, OfferNotice::Closure(_))),
        };
        nonce.map_or(Ok(()), |it| self.pass_barrier(it))?;
        self.update_offer(&key, now, |step, record| {
            told.iter().try_for_each(|told| step.note_advice(record, *told, now))?;
            step.change_offer(record, &change, nonce, now)
        })?;
        Ok(true)
    }

    /// Until format 6, a grant without a total ended the count too.
    pub(crate) fn needed_fresh_budget(
        &self,
        key: &MandateKey,
        old: Option<MandateTerms>,
        new: MandateTerms,
    ) -> Result<bool, StoreError> {
        let old = old.filter(|it| it.expires_at == new.expires_at);
        if !self.context.protocol().allows(Feature::OrderedChanges) {
            return Ok(new.total_limit.is_some() && old.is_none_or(|it| it.total_limit.is_none()));
        }
        Ok(match BUDGETS.get(&self.db, key)? {
            Some(_) => old.is_none(),
            None => new.total_limit.is_some(),
        })
    }
}

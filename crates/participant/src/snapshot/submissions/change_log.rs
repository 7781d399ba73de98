//! What a call asks of [the record of changes](crate::state::change_log).

use std::time::Duration;

use ledger::{Amendment, Mandate, Offer, Offset};
use serde::Serialize;
use stream::Submission;

use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::change_log::{Changeable, is_kept, nonce_of};
use crate::state::schema::{BUDGETS, MANDATE_CHANGES, MANDATES};
use crate::{MandateChange, Notice};

/// Until format 6 a nonce may be forgotten before its call looks, and is then sent again after this long.
const RECEIPT_LIFETIME: Duration = Duration::from_secs(2);

impl LedgerSnapshot<'_> {
    /// It is the same at both twins.
    pub(crate) fn change_nonce(&self, change: &impl Serialize) -> u64 {
        nonce_of(self.dedup_key(&("change", change)))
    }

    pub(crate) fn was_amended_by(&self, subject: Changeable, nonce: u64) -> Answer<bool> {
        Ok(subject.was_amended_by(self.db, nonce)?)
    }

    /// Whether a notice with this nonce was read before format 6, with or without effect.
    pub(crate) fn has_old_nonce(&self, nonce: u64) -> Answer<bool> {
        match is_kept(self.context) {
            true => self.was_amended_by(Changeable::INHERITED, nonce),
            false => self.has_passed_barrier(nonce),
        }
    }

    pub(crate) fn last_changed_at(&self, subject: Changeable) -> Answer<Offset> {
        Ok(subject.last_change(self.db)?.map_or(Offset::ZERO, |(at, _)| at))
    }

    pub(crate) fn last_change(&self, subject: Changeable) -> Answer<Option<(Offset, Option<u64>)>> {
        Ok(subject.last_change(self.db)?)
    }

    /// The notice that records the nonce of a change which found all as it asks.
    pub(crate) fn met_change(&self, subject: Changeable, nonce: u64) -> Answer<Submission> {
        let notice = match is_kept(self.context) {
            true => Notice::MetChange { subject, nonce },
            false => Notice::Barrier { nonce, key: None },
        };
        let until = self.offset.plus(RECEIPT_LIFETIME);
        Ok(self.note_to_self(notice, &("met", nonce, self.offset), until)?.urgent())
    }

    /// Whether this repeats a lost change, and would undo one that has followed that.
    pub(crate) fn is_superseded(
        &self,
        subject: Changeable,
        nonce: u64,
        repeat: &Amendment,
    ) -> Answer<bool> {
        Ok(subject.lost_changes(self.db)?.rule_out(nonce, repeat))
    }

    /// Any change after the request may have been meant as a hold.
    pub(crate) fn is_held_only_to_cancel(&self, offer: &Offer) -> Answer<bool> {
        let subject = Changeable::offer(&offer.terms.party, &offer.reference);
        Ok(subject.held_to_cancel_at(self.db)? == Some(offer.controls.revision))
    }

    /// Whether one of these grants would undo another change, which was sequenced after `seen`. Any history
    /// that has been given up since then may have had one.
    pub(crate) fn grants_over_unseen(&self, change: &MandateChange, seen: Offset) -> Answer<bool> {
        let grantor = &change.grantor;
        let may_be_lost = self.context.abandoned.iter().any(|it| seen < it.before);
        if self.last_mandate_change(grantor)? <= seen && !may_be_lost {
            return Ok(false);
        }
        let own =
            [self.receipt_tag(change), self.instalment_tag(change)].map(|it| Some(nonce_of(it)));
        let is_unseen = |it: Changeable| -> Answer<bool> {
            Ok(it.last_change(self.db)?.is_some_and(|(at, by)| seen < at && !own.contains(&by)))
        };
        for Mandate { grantee, instruments, terms } in &change.grant {
            let is_all_revoked = is_unseen(Changeable::all_mandates(grantor, grantee))?;
            for instrument in instruments {
                let key = (grantor.clone(), grantee.clone(), instrument.clone());
                let on_file = MANDATES.get(self.db, &key)?;
                let has_changed = match is_kept(self.context) {
                    true => {
                        is_all_revoked
                            || is_unseen(Changeable::mandate(grantor, grantee, instrument))?
                    }
                    // Only a mandate with a total leaves a trace of its revocation.
                    false => {
                        on_file.is_none()
                            && BUDGETS.get(self.db, &key)?.is_some()
                            && self.context.revocation_times.may_have_one_after(&key, seen, &own)
                    }
                };
                if (has_changed || may_be_lost)
                    && (on_file != Some(*terms) || !change.revoke.is_empty())
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether an instalment of the change, or some issuer's share of it, has taken effect.
    pub(crate) fn has_begun(&self, change: &MandateChange) -> Answer<bool> {
        Ok(MANDATE_CHANGES.get(self.db, &self.instalment_tag(change))?.is_some()
            || !self.served_hosts(change)?.is_empty())
    }
}

//! What a call asks of [the record of changes](crate::state::change_log).

use ledger::{Mandate, Offer, Offset, Party, Priority, Reference};
use serde::Serialize;
use stream::Submission;

use crate::matching::MatchState;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::change_log::{Changeable, THAW, nonce_of};
use crate::state::change_rule::{Asked, Past, Verdict, judge};
use crate::state::schema::{
    BUDGETS, DEADLINES, MANDATE_CHANGES, MANDATES, OfferKey, PUT_OFF_CHANGES, Role,
};
use crate::{MandateChange, Notice};

impl LedgerSnapshot<'_> {
    /// It is the same at both twins.
    pub(crate) fn change_nonce(&self, change: &impl Serialize) -> u64 {
        nonce_of(self.dedup_key(&("change", change)))
    }

    /// For a nonce from before format 6, the store does not say what it changed.
    pub(crate) fn was_amended_by(&self, subject: Changeable, nonce: u64) -> Answer<bool> {
        Ok(subject.was_amended_by(self.db, nonce)?
            || Changeable::INHERITED.was_amended_by(self.db, nonce)?)
    }

    /// That of a subject which has never existed.
    pub(crate) fn no_past(&self) -> Past {
        let resumed_at = self.context.abandoned.iter().map(|it| it.before).max();
        Past { changed_at: None, revision: 0, resumed_at }
    }

    /// When the party gave the first of its roles, or else the second, if the amendment would undo what that says.
    /// Such a role takes no revision as long as the first says as much.
    pub(crate) fn made_at(
        &self,
        MatchState { case, life, .. }: &MatchState,
        amendment: &ledger::Amendment,
    ) -> Answer<Offset> {
        let of_side = life.control.as_ref().map(|it| it.first_controls).unwrap_or_default();
        let undoes_controls = amendment.hold == Some(false) && of_side.is_held
            || amendment.priority.is_some() && of_side.priority != Priority::Unspecified;
        let (mut first, mut undone) = (life.filed_at, undoes_controls.then_some(life.filed_at));
        for role in Role::ALL {
            if let Some(given) = DEADLINES.get(self.db, &(case.clone(), role))? {
                first = first.min(given.given_at);
                undone =
                    undone.max((Some(given.at) < amendment.settle_by).then_some(given.given_at));
            }
        }
        Ok(undone.unwrap_or(first))
    }

    pub(crate) fn put_off_at(&self, offer: &OfferKey) -> Answer<Option<Offset>> {
        Ok(PUT_OFF_CHANGES.get(self.db, offer)?)
    }

    pub(crate) fn last_change(&self, subject: Changeable) -> Answer<Option<(Offset, Option<u64>)>> {
        Ok(subject.last_change(self.db)?)
    }

    pub(crate) fn span_of(
        &self,
        subject: Changeable,
        nonce: u64,
    ) -> Answer<Option<(Offset, Offset)>> {
        Ok(subject.span(self.db, nonce)?)
    }

    /// The span of the hold with which the offer was last given again, or else of its making.
    pub fn span_of_giving(
        &self,
        party: &Party,
        reference: &Reference,
    ) -> Answer<Option<(Offset, Offset)>> {
        let making = self.find_offer(party, reference)?.map(|(_, it)| (Offset::ZERO, it.made_at));
        let thaw = self.span_of(Changeable::offer(party, reference), THAW)?;
        Ok([making, thaw].into_iter().flatten().max_by_key(|(_, offset)| *offset))
    }

    /// The notice that records the nonce of a change which found all as it asks.
    pub(crate) fn met_change(&self, subject: Changeable, nonce: u64) -> Answer<Submission> {
        let notice = Notice::MetChange { subject, nonce };
        Ok(self.note_to_self(notice, &("met", nonce), Offset::MAX)?.urgent())
    }

    /// Any change after the request may have been meant as a hold.
    pub(crate) fn is_held_only_to_cancel(&self, offer: &Offer) -> Answer<bool> {
        let subject = Changeable::offer(&offer.terms.party, &offer.reference);
        self.is_held_to_cancel_at(subject, offer.controls.revision)
    }

    pub(crate) fn is_held_to_cancel_at(&self, subject: Changeable, revision: u32) -> Answer<bool> {
        Ok(subject.held_to_cancel_at(self.db)? == Some(revision))
    }

    /// Whether the rule refuses one of the change's grants. What the change itself has done so far does not count.
    pub(crate) fn grants_over_unseen(
        &self,
        change: &MandateChange,
        as_of: Option<Offset>,
    ) -> Answer<bool> {
        let grantor = &change.grantor;
        let own =
            [self.receipt_tag(change), self.instalment_tag(change)].map(|it| Some(nonce_of(it)));
        let by_others = |(at, by)| (!own.contains(&by)).then_some(at);
        for Mandate { grantee, instruments, terms } in self.resolved_grants(change)? {
            let all = self.last_change(Changeable::all_mandates(grantor, &grantee))?;
            for instrument in instruments {
                let subject = Changeable::mandate(grantor, &grantee, &instrument);
                let key = (grantor.clone(), grantee.clone(), instrument);
                let on_file = MANDATES.get(self.db, &key)?;
                let changed_at = match self.last_change(subject)? {
                    Some(last) => by_others(last),
                    // Formats 4 and 5 kept no times.
                    None => (on_file.is_some() || BUDGETS.get(self.db, &key)?.is_some())
                        .then_some(Offset::ZERO),
                };
                let past =
                    Past { changed_at: changed_at.max(all.and_then(by_others)), ..self.no_past() };
                let is_met = on_file == Some(terms) && change.revoke.is_empty();
                let asked =
                    Asked { as_of, if_revision: None, stops: false, insists: false, is_met };
                if judge(asked, past) == Verdict::Conflict {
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

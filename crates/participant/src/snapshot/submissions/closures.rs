//! What a cancellation does about an id under which its party has nothing.

use ledger::{Code, Offset, Party, Problem, Reference, TradeKey};
use stream::Submission;

use crate::snapshot::queries::{instructions, offers};
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::{
    CLOSED_REFERENCES, INSTRUCTION_RECORDS, OfferLink, REFUSALS, Role, TRADES,
};
use crate::{Notice, OfferNotice};

impl LedgerSnapshot<'_> {
    /// It fails with the cancellation's answer once nothing can be given under the id any more.
    pub(crate) fn closure(&self, party: &Party, key: &TradeKey) -> Answer<Submission> {
        let case = (party.clone(), key.clone());
        let is_taken = (TRADES.get(self.db, key)?)
            .is_some_and(|it| it.is_conclusive() && it.has_party(party, &self.context.names));
        let is_closed = INSTRUCTION_RECORDS.get(self.db, &case)?.is_some();
        // A coordination that finds all of its sides there is not filed, so its request is all that the log has.
        if is_taken && !is_closed && *party == key.submitter {
            let message = format!(
                "The trade {} of {party} has been sequenced. Read the trade to see how it ends.",
                key.id
            );
            return Err(Problem { message, ..Code::TooLate.into() }.into());
        }
        // That rules out the party's instruction, and not its coordination.
        let is_refused = REFUSALS.get(self.db, &(case, Role::Side))?.is_some();
        if OfferLink::is_reserved(&key.id)
            || ledger::PaymentId::is(&key.id)
            || is_taken
            || is_closed
            || is_refused && *party != key.submitter
        {
            return Err(closed(instructions::unknown(party, key), "id").into());
        }
        let notice = Notice::Closure { party: party.clone(), key: key.clone() };
        let tag = match is_refused {
            // The refusal has had the instruction's tag.
            true => self.dedup_key(&("closure", party, key)),
            false => self.instruction_tag(party, key),
        };
        self.in_place_of(tag, notice)
    }

    /// The same for an offer.
    pub(crate) fn offer_closure(&self, party: &Party, reference: &Reference) -> Answer<Submission> {
        if self.is_closed(party, reference)? {
            return Err(closed(offers::unknown(party), "reference").into());
        }
        let notice = OfferNotice::Closure((party.clone(), reference.clone()));
        self.in_place_of(self.offer_tag(party, reference), notice.into())
    }

    pub(crate) fn is_closed(&self, party: &Party, reference: &Reference) -> Answer<bool> {
        Ok(CLOSED_REFERENCES.get(self.db, &(party.clone(), reference.clone()))?.is_some())
    }

    fn in_place_of(&self, tag: stream::DedupKey, closure: Notice) -> Answer<Submission> {
        let closure = self.note_to_self(closure, &(), Offset::MAX)?;
        Ok(Submission { once: Some(tag), ..closure }.urgent())
    }
}

fn closed(unknown: Problem, what: &str) -> Problem {
    let message = format!("{} None can be given under that {what} any more.", unknown.message);
    Problem { message, ..unknown }
}

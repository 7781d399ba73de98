//! The notices with which a party gives again what a resumed log has [frozen](crate::freeze).

use ledger::{Offer, Offset, Party};
use stream::Submission;

use crate::notice::Thawed;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::change_log::Changeable;
use crate::state::schema::{
    FREEZE_SHOWN_TO, GIVEN_AGAIN, INSTRUCTION_RECORDS, InstructionKey, OfferRecord, Role,
};
use crate::{Notice, freeze};

impl LedgerSnapshot<'_> {
    /// For a call that repeats what the party has given in that role. If it has both, only its own legs thaw the two.
    pub(crate) fn thaw_of_instruction(
        &self,
        (case @ (party, key), role): &(InstructionKey, Role),
        holds: bool,
    ) -> Answer<Option<Submission>> {
        match INSTRUCTION_RECORDS.get(self.db, case)? {
            Some(life)
                if life.side.is_some() == (*role == Role::Side)
                    && life.is_waiting(self.offset)
                    && crate::events::payment(self.db, case)?.is_none()
                    && freeze::has_instruction(self.db, self.context, case, &life)? =>
            {
                self.thaw(party, Thawed::Instruction(key.clone()), holds).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// The holds with which a repeat that `states` one is compared, in its place, with the first controls and the present
    /// ones. What is frozen may be given with either hold. A thaw makes its own the `first`, and its call stays a repeat.
    pub(crate) fn holds_of_repeat(
        &self,
        subject: Changeable,
        is_frozen: bool,
        [states, first, present]: [bool; 3],
    ) -> Answer<[bool; 2]> {
        let was_thawed = states == first && GIVEN_AGAIN.get(self.db, &subject.key())?.is_some();
        Ok(if is_frozen || was_thawed { [first, present] } else { [states; 2] })
    }

    /// Whether a repeat of the offer must thaw it.
    pub(crate) fn awaits_thaw(&self, record: &OfferRecord) -> Answer<bool> {
        let is_open = !record.state.is_final() && self.offset < record.offer.settle_by;
        Ok(is_open && freeze::has_offer(self.db, self.context, record)?)
    }

    pub(crate) fn thaw_of_offer(&self, given: &Offer) -> Answer<Submission> {
        let thawed = Thawed::Offer(given.reference.clone());
        self.thaw(&given.terms.party, thawed, given.controls.is_held)
    }

    /// The log takes one of two that state different holds, and the other's call then finds that it is no repeat.
    fn thaw(&self, party: &Party, thawed: Thawed, holds: bool) -> Answer<Submission> {
        let subject = ("thaw", party, thawed.clone(), self.context.ticket());
        let notice = Notice::Thaw { party: party.clone(), thawed, holds };
        Ok(self.note_to_self(notice, &subject, Offset::MAX)?)
    }

    /// Has the core take the next page of what is frozen, if there is one.
    pub(crate) fn next_page_of_freeze(&self) -> Answer<Option<Submission>> {
        let Some(from) = FREEZE_SHOWN_TO.get(self.db, &())? else { return Ok(None) };
        let subject = ("freeze", from, self.context.ticket());
        Ok(Some(self.note_to_self(Notice::ShowFreeze, &subject, Offset::MAX)?))
    }
}

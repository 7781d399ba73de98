//! What a resumed log has frozen. Any instruction, offer or mandate that it has kept may have been taken back in
//! the history that it has lost, and nobody may know. So none counts until its owner has given it again.
//!
//! **Invariant: a node approves nothing by consent that was last given before the last resumption.** That is a
//! comparison of two offsets, so it holds from the resumption's own offset, however large the book is.
//!
//! **Invariant: no call from before a resumption changes anything after it.** A call names a [`Ticket`], and each of
//! its steps fails under any other. What it sends names the same one, and is passed over under any other.
//!
//! A resumption before format 7 had no ticket, and each member made its lost retractions again. For a member that had
//! not done so by the upgrade, [that resumption](Context::unaccounted_loss) counts as the last.
//!
//! A ledger that has never been resumed has none of these rows, and reads none.

use ledger::{Code, Offset, Problem};
use store::{Read, StoreError, Transaction};
use stream::Ticket;

use crate::Context;
use crate::matching::offer_link;
use crate::state::change_log::Changeable;
use crate::state::schema::{
    GIVEN_AGAIN, InstructionKey, InstructionRecord, MandateKey, OFFERS, OfferRecord, Stance,
};

impl Context {
    /// Whether the log has been resumed since then.
    pub(crate) fn was_resumed_after(&self, offset: Offset) -> bool {
        self.keyring.roster().last_resumption.is_some_and(|it| offset < it.at)
    }

    pub fn ticket(&self) -> Option<Ticket> {
        self.keyring.roster().ticket()
    }

    /// It changes whenever names may have got other numbers. A count would come again if a resumption were lost too.
    pub fn numbering(&self) -> u32 {
        self.ticket().map_or(self.abandoned.len() as u32, |ticket| ticket.0 as u32 | 1 << 31)
    }

    /// For each snapshot at which a call that may change something takes a step.
    pub fn check_ticket(&self, named: Option<Ticket>) -> Result<(), Problem> {
        let what = match self.keyring.roster().last_resumption {
            _ if named == self.ticket() => return Ok(()),
            None => "The call names a ticket, and the log has none".to_owned(),
            Some(last) => format!(
                "The log was resumed at offset {} with the ticket {}, which this call does not name",
                last.at, last.ticket
            ),
        };
        Err(Problem::new(Code::LogResumed, what))
    }
}

/// The consent of this member's parties counts only if it was last given here or later. Without a resumption it is zero.
fn thawed_from(db: &dyn Read, context: &Context) -> Result<Offset, StoreError> {
    let resumed_at = context.keyring.roster().last_resumption.map(|it| it.at);
    resumed_at.map_or_else(|| context.unaccounted_loss(db), Ok)
}

/// Whether anything may be frozen.
pub fn is_in_force(db: &dyn Read, context: &Context) -> Result<bool, StoreError> {
    Ok(thawed_from(db, context)? > Offset::ZERO)
}

/// One that an offer or an event has filed goes by that.
pub fn has_instruction(
    db: &dyn Read,
    context: &Context,
    case @ (party, key): &InstructionKey,
    life: &InstructionRecord,
) -> Result<bool, StoreError> {
    if let Some(payment) = crate::events::payment(db, case)? {
        return crate::events::is_frozen(db, context, case, payment);
    }
    if !is_in_force(db, context)? {
        return Ok(false);
    }
    let offer = offer_link(db, case)?.map(|link| OFFERS.get(db, &(party.clone(), link.serial)));
    match offer.transpose()?.flatten() {
        Some(record) => has_offer(db, context, &record),
        None => has(db, context, life.filed_at, || Changeable::instruction(party, key)),
    }
}

pub fn has_offer(
    db: &dyn Read,
    context: &Context,
    OfferRecord { offer, made_at, .. }: &OfferRecord,
) -> Result<bool, StoreError> {
    has(db, context, *made_at, || Changeable::offer(&offer.terms.party, &offer.reference))
}

/// A request to cancel may have been withdrawn in the lost time, so it lapses at both sides' nodes, and leaves its hold.
/// Returns what the core must [note](note_given) once it has stored the record, after which any request is a new one.
pub fn lapse_requests(
    db: &dyn Read,
    context: &Context,
    record: &mut OfferRecord,
) -> Result<Option<Changeable>, StoreError> {
    let subject =
        || Changeable::requests_to_cancel(&record.offer.terms.party, &record.offer.reference);
    // The other side's node must do the same, and knows only of a resumption that has a ticket.
    let may_lapse = !record.state.is_final() && context.ticket().is_some();
    if !may_lapse || !has(db, context, record.made_at, subject)? {
        return Ok(None);
    }
    let subject = subject();
    record.is_cancel_requested = false;
    let theirs = record.pairing.as_mut().map(|it| &mut it.their_stance.1);
    for stance in theirs
        .into_iter()
        .chain([&mut record.told.stance])
        .filter(|it| **it == Stance::AsksToCancel)
    {
        *stance = Stance::Firm;
    }
    Ok(Some(subject))
}

/// A mandate's row has no offset, so every grant on a resumed log is [noted](note_given).
pub fn has_mandate(
    db: &dyn Read,
    context: &Context,
    (grantor, grantee, instrument): &MandateKey,
) -> Result<bool, StoreError> {
    let subject = || Changeable::mandate(grantor, grantee, instrument);
    // An issuer's node has copies of other members' mandates, which only a resumption with a ticket freezes.
    Ok(has(db, context, Offset::ZERO, subject)?
        && (context.ticket().is_some() || context.hosts(grantor)))
}

fn has(
    db: &dyn Read,
    context: &Context,
    first_given_at: Offset,
    subject: impl FnOnce() -> Changeable,
) -> Result<bool, StoreError> {
    let from = thawed_from(db, context)?;
    Ok(first_given_at < from && GIVEN_AGAIN.get(db, &subject().key())?.unwrap_or_default() < from)
}

pub fn note_given(db: &mut Transaction, subject: Changeable, now: Offset) {
    GIVEN_AGAIN.put(db, &subject.key(), &now);
}

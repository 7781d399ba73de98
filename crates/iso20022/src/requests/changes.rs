//! Cancels and modifies offers.

use std::collections::BTreeSet;
use std::mem::take;

use client::{ChangeSpan, Client};
use ledger::{
    Amendment, Code, InstructionState, Obstacle, OfferStatus, Offset, Party, Problem, Reference,
};

use super::{Case, Stop};
use crate::GatewayError;
use crate::directory::{Directory, Holder};
use crate::read::{Cancellation, Reason, Request};
use crate::session::{RETRY_AFTER, Session};
use crate::state::{Note, Tables};
use crate::write::Outgoing;
use crate::write::answers::{Verdict, cancellation_status, modification_status};

/// So many requests to cancel one offer each get a final answer. Beyond that, the latest replaces the one before.
const MAX_WAITING: usize = 16;

/// What has become of the party's request to cancel this offer.
pub fn cancellation_verdict(offer: &OfferStatus) -> Verdict {
    match offer.state {
        InstructionState::Cancelled => Verdict::Done,
        state if state.is_final() => too_late(state),
        _ if offer.is_cancel_requested => Verdict::Pending,
        _ if offer.waiting_for.contains(&Obstacle::Frozen) => {
            let why = "The ledger has given up the request. Send it again with the ticket";
            Verdict::Denied(Reason::new("OTHR", why))
        }
        _ => Verdict::Denied(Reason::new("OTHR", "A release has withdrawn the request")),
    }
}

fn too_late(state: InstructionState) -> Verdict {
    let code = if state == InstructionState::Settled { "DSET" } else { "DCAN" };
    Verdict::Denied(Reason::new(code, format!("The instruction is {}", state.as_str())))
}

fn outdated() -> Verdict {
    let why = "Another change has followed this request, and stands. If you still intend it, send another";
    Verdict::Denied(Reason::new("OTHR", why))
}

/// A sender that is in doubt sends a message again under its id. A release must not then undo a later hold.
fn repeat_key(case: &Case, request: &Request, owner: &Holder, asked: &str) -> Option<[u8; 32]> {
    let index = case.task.index;
    let (id, party, reference) = (case.message_id.as_ref()?, &owner.party, &request.reference);
    Some(blake3::hash(format!("{party}\0{id}\0{index}\0{reference}\0{asked}").as_bytes()).into())
}

/// A message's own id names its change to the ledger too, so a repeat is known even if the gateway's state is lost.
fn change_id(case: &Case, repeat_key: Option<[u8; 32]>) -> String {
    repeat_key.map_or_else(|| case.task.change_id.clone(), |it| blake3::Hash::from(it).to_string())
}

impl Session {
    pub(super) async fn cancel(
        &self,
        case: &Case,
        request: &Request,
        owner: &Holder,
        meant: &Cancellation,
    ) -> Result<(), Stop> {
        let key = repeat_key(case, request, owner, "cancel");
        if self.answer_again(case, key).await? {
            return Ok(());
        }
        let (party, reference, name) = (&owner.party, &request.reference, case.name());
        let client = self.client_for(case).before_change();
        let standing = self.latest_through(&client, request, owner).await;
        if standing.is_err() {
            self.check_served(owner).await?;
        }
        let standing = standing?;
        if self.check_meant(&self.directory_for_holds, &standing, meant).await.is_err() {
            self.check_meant(&self.directory, &standing, meant).await?;
        }
        let id = change_id(case, key);
        let cancel = || client.cancel_offer_with_span(&id, party, reference);
        let (mut offer, own) = match self.persist(cancel).await {
            Err(Problem { code: Code::TooLate, .. }) => (self.latest(request, owner).await?, None),
            answer => answer?,
        };
        let posted_at = case.task.posted_at();
        loop {
            let verdict = cancellation_verdict(&offer);
            let document = cancellation_status(name, reference.as_str(), &verdict);
            let answer = case.answer(offer.offset, Some(owner), document);
            let (party, reference, name) = (party.clone(), reference.clone(), name.to_owned());
            let (number, as_of) = (case.number, offer.offset);
            let is_answered = self.state.change(move |tables| {
                tables.change_note(&party, &reference, |note| {
                    own.map(|it| note.own_changes.add(it, posted_at))
                })?;
                if verdict == Verdict::Pending {
                    let offer = (party.as_str(), reference.as_str());
                    let mut note = tables.notes.get(offer)?.unwrap_or_default();
                    // The stream may have passed the very change that ends the wait.
                    if as_of < note.changed_at {
                        return Ok(false);
                    }
                    note.cancellations.retain(|it| it.0 != name);
                    note.cancellations.truncate(MAX_WAITING - 1);
                    note.cancellations.push((name, as_of));
                    tables.notes.put(offer, &note)?;
                }
                key.map_or(Ok(()), |key| tables.answers.put(key, &answer))?;
                tables.send(&answer).and(tables.tasks.remove(number)).map(|()| true)
            });
            if is_answered.await? {
                return Ok(());
            }
            offer = self.latest(request, owner).await?;
        }
    }

    pub(super) async fn modify(
        &self,
        case: &Case,
        request: &Request,
        owner: &Holder,
        amendment: Amendment,
    ) -> Result<(), Stop> {
        let asked = serde_json::json!([amendment.hold, amendment.priority]).to_string();
        let (key, reference) = (repeat_key(case, request, owner, &asked), &request.reference);
        if self.answer_again(case, key).await? {
            return Ok(());
        }
        let (verdict, own) = self.amend(case, owner, amendment, key).await?;
        let document = modification_status(case.name(), reference.as_str(), amendment, &verdict);
        let now = self.now().await?;
        let answer = case.answer(now, Some(owner), document);
        let (party, reference) = (owner.party.clone(), reference.clone());
        let (number, posted_at) = (case.number, case.task.posted_at());
        let ranks = amendment.hold == Some(true) && amendment.priority.is_some();
        let finish = self.finish(number, move |tables| {
            if let Some(own) = own {
                tables.change_note(&party, &reference, |note| {
                    // A copy of an earlier hold is told of that one's change.
                    let is_new = note.own_changes.add(own, posted_at);
                    note.ranked_by = note.ranked_by.max((ranks && is_new).then_some(number));
                })?;
            }
            key.map_or(Ok(()), |key| tables.answers.put(key, &answer))?;
            tables.send(&answer)
        });
        Ok(finish.await?)
    }

    /// The offer's note, once the later requests that were let pass this one have ended.
    async fn note_after_passers(&self, case: &Case, owner: &Holder) -> Result<Note, GatewayError> {
        loop {
            let (party, reference, next) =
                (owner.party.clone(), case.request.reference.clone(), case.number + 1);
            let note = self.state.note(&party, &reference)?.unwrap_or_default();
            if note.passing.range(next..).next().is_none() {
                return Ok(note);
            }
            let have_ended = self.state.change(move |tables| {
                let mut open = BTreeSet::new();
                for number in tables.change_note(&party, &reference, |it| take(&mut it.passing))? {
                    open.extend(tables.tasks.get(number)?.map(|_| number));
                }
                let have_ended = open.range(next..).next().is_none();
                tables.change_note(&party, &reference, |it| it.passing = open).map(|()| have_ended)
            });
            if !have_ended.await? {
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn amend(
        &self,
        case: &Case,
        owner: &Holder,
        amendment: Amendment,
        key: Option<[u8; 32]>,
    ) -> Result<(Verdict, Option<ChangeSpan>), Stop> {
        let (party, reference) = (&owner.party, &case.request.reference);
        let (id, client) = (change_id(case, key), self.client_for(case));
        let amendment = Amendment { if_revision: case.task.revision, ..amendment };
        let (mut refused_as_of, mut closer) = (None, Offset::ZERO);
        loop {
            let mut as_of = Offset::ZERO;
            if !amendment.is_plain_hold() {
                let arrival = self.offset_of_arrival(case).await?.max(closer);
                let note = self.note_after_passers(case, owner).await?;
                if amendment.hold.is_none() && note.ranked_by > Some(case.number) {
                    let state = self.latest(&case.request, owner).await?.state;
                    return Ok((
                        if state.is_final() { too_late(state) } else { Verdict::Done },
                        None,
                    ));
                }
                // A priority undoes no hold, whenever that came.
                let came_at = case.task.came_at.filter(|_| amendment.hold.is_some());
                as_of = note.own_changes.seen_through(arrival, came_at);
            }
            // Otherwise a hold has passed it on its way, or its arrival is known better.
            if refused_as_of >= Some(as_of) {
                return Ok((outdated(), None));
            }
            let send =
                || client.amend_offer_as_of(false, (&id, as_of), party, reference, amendment);
            match self.persist(send).await {
                Err(Problem { code: Code::IdConflict, .. }) => {
                    if refused_as_of.replace(as_of).is_none() && !amendment.is_plain_hold() {
                        closer = self.closer_offset_of_arrival(case).await?;
                    }
                }
                Err(Problem { code: Code::TooLate, .. }) => {
                    return Ok((too_late(self.latest(&case.request, owner).await?.state), None));
                }
                answer => return Ok((Verdict::Done, answer?.1)),
            }
        }
    }

    /// If the request has been carried out before, and that is not void, this ends the task with the same answer.
    async fn answer_again(&self, case: &Case, key: Option<[u8; 32]>) -> Result<bool, Stop> {
        let (Some(key), number) = (key, case.number) else { return Ok(false) };
        let abandoned = self.keys.abandoned.clone();
        let is_repeat = self.state.change(move |tables| {
            let stands = |it: &Outgoing| abandoned.iter().all(|lost| !lost.contains(it.dated()));
            let Some(mut answer) = tables.answers.get(key)?.filter(stands) else {
                return Ok(false);
            };
            answer.is_possible_duplicate = true;
            tables.send(&answer).and(tables.tasks.remove(number)).map(|()| true)
        });
        Ok(is_repeat.await?)
    }

    /// A replica that lags may not know the offer yet.
    pub(super) async fn latest(
        &self,
        request: &Request,
        owner: &Holder,
    ) -> Result<OfferStatus, Problem> {
        self.latest_through(&self.client, request, owner).await
    }

    pub(super) async fn latest_through(
        &self,
        client: &Client,
        request: &Request,
        owner: &Holder,
    ) -> Result<OfferStatus, Problem> {
        let read = || self.persist(|| client.offer(&owner.party, &request.reference));
        match read().await {
            Err(Problem { code: Code::UnknownOffer, .. }) => {
                self.present().await?;
                read().await
            }
            answer => answer,
        }
    }

    async fn check_meant(
        &self,
        directory: &Directory,
        offer: &OfferStatus,
        meant: &Cancellation,
    ) -> Result<(), Stop> {
        let differs = |what| {
            Err(Reason::new("OTHR", format!("{what} differs from the instruction's")).into())
        };
        let terms = &offer.terms;
        if (terms.direction, terms.cash.is_some()) != (meant.direction, meant.is_against_payment) {
            return differs("SctiesMvmntTp or Pmt");
        }
        let Some((id, quantity)) = &meant.securities else { return Ok(()) };
        let security = self.persist(|| directory.security(id)).await?;
        let Some(security) = security.filter(|it| it.instrument == terms.instrument) else {
            return differs("TxDtls/FinInstrmId");
        };
        let whole_or_rest = [terms.quantity.get(), terms.quantity.get() - offer.settled_quantity];
        match quantity.value.units(security.decimals) {
            Ok(units) if whole_or_rest.contains(&units.get()) => Ok(()),
            _ => differs("TxDtls/SttlmQty"),
        }
    }
}

impl Tables<'_> {
    pub(super) fn change_note<T>(
        &mut self,
        party: &Party,
        reference: &Reference,
        change: impl FnOnce(&mut Note) -> T,
    ) -> Result<T, GatewayError> {
        let offer = (party.as_str(), reference.as_str());
        let mut note = self.notes.get(offer)?.unwrap_or_default();
        let value = change(&mut note);
        self.notes.put(offer, &note).map(|()| value)
    }
}

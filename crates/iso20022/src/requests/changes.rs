//! Cancels and modifies offers.

use client::Client;
use ledger::{
    Amendment, Code, Controls, InstructionState, Obstacle, OfferStatus, Party, Problem, Reference,
};

use super::{Case, Stop};
use crate::GatewayError;
use crate::directory::{Directory, Holder};
use crate::read::{Cancellation, Reason, Request};
use crate::session::{RETRY_AFTER, Session};
use crate::state::{Note, Passer, Tables};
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

/// Whether only holds and requests to cancel have come since a priority was `tied`. So many were let pass it.
fn is_only_passed(tied: Amendment, now: Controls, passers: usize) -> bool {
    let changes = tied.if_revision.map_or(0, |it| now.revision.saturating_sub(it)) as usize;
    let is_one_hold = changes == 1 && Some(now.priority) != tied.priority;
    now.is_held && (is_one_hold || (1..=passers).contains(&changes))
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
        let found = case.task.revision.unwrap_or(standing.controls.revision);
        self.note_revision(case, Some(found)).await?;
        let id = change_id(case, key);
        let cancel = || client.cancel_offer_as(&id, party, reference);
        let mut offer = match self.persist(cancel).await {
            Err(Problem { code: Code::TooLate, .. }) => self.latest(request, owner).await?,
            answer => answer?,
        };
        let own = match offer.controls.revision {
            revision if standing.controls.revision < revision => Some(revision),
            // It took effect before a restart.
            revision => (found < revision).then(|| found + 1),
        };
        loop {
            let verdict = cancellation_verdict(&offer);
            let document = cancellation_status(name, reference.as_str(), &verdict);
            let answer = case.answer(offer.offset, Some(owner), document);
            let (party, reference, name) = (party.clone(), reference.clone(), name.to_owned());
            let (number, as_of) = (case.number, offer.offset);
            let is_answered = self.state.change(move |tables| {
                tables.change_note(&party, &reference, |note| {
                    own.map(|it| note.revisions.add_own(it))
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
        let (verdict, offer) = self.amend(case, owner, amendment, key).await?;
        // The answer may show a later change. One that was tied took the next revision, if it took any.
        let own = match self.state.task(case.number)?.revision {
            Some(tied) => Some(tied + 1).filter(|it| *it <= offer.controls.revision),
            None => Some(offer.controls.revision).filter(|_| amendment.is_plain_hold()),
        };
        let own = own.filter(|_| verdict == Verdict::Done);
        let document = modification_status(case.name(), reference.as_str(), amendment, &verdict);
        let now = self.now().await?;
        let answer = case.answer(now, Some(owner), document);
        let (party, reference) = (owner.party.clone(), reference.clone());
        let number = case.number;
        let finish = self.finish(number, move |tables| {
            tables.change_note(&party, &reference, |note| {
                own.inspect(|it| note.revisions.add_own(*it));
                if let Some(passer) = note.passers.get_mut(&number) {
                    passer.has_taken_effect = passer.revision < offer.controls.revision;
                }
            })?;
            key.map_or(Ok(()), |key| tables.answers.put(key, &answer))?;
            tables.send(&answer)
        });
        Ok(finish.await?)
    }

    async fn note_revision(&self, case: &Case, revision: Option<u32>) -> Result<(), Stop> {
        if revision == case.task.revision {
            return Ok(());
        }
        let number = case.number;
        let note = self
            .state
            .change(move |tables| tables.tasks.change(number, |it| it.revision = revision));
        Ok(note.await?)
    }

    /// The later requests that were let pass this one, once those that may set a priority have ended.
    async fn passers(&self, case: &Case, owner: &Holder) -> Result<Vec<Passer>, GatewayError> {
        loop {
            let (party, reference, next) =
                (owner.party.clone(), case.request.reference.clone(), case.number + 1);
            let note = self.state.note(&party, &reference)?.unwrap_or_default();
            if note.passers.range(next..).next().is_none() {
                return Ok(Vec::new());
            }
            let ended = self.state.change(move |tables| {
                let mut note =
                    tables.notes.get((party.as_str(), reference.as_str()))?.unwrap_or_default();
                let later = note.passers.split_off(&next);
                for (number, passer) in &later {
                    if passer.sets_priority && tables.tasks.get(*number)?.is_some() {
                        return Ok(None);
                    }
                }
                Ok(Some(later.into_values().collect()))
            });
            match ended.await? {
                Some(passers) => return Ok(passers),
                None => tokio::time::sleep(RETRY_AFTER).await,
            }
        }
    }

    async fn amend(
        &self,
        case: &Case,
        owner: &Holder,
        amendment: Amendment,
        key: Option<[u8; 32]>,
    ) -> Result<(Verdict, OfferStatus), Stop> {
        let reference = &case.request.reference;
        let mut if_revision = case.task.revision.or(amendment.if_revision);
        if if_revision.is_none() && !amendment.is_plain_hold() {
            self.present().await?;
            let offer = self.latest(&case.request, owner).await?;
            // A hold that has passed it is known for the gateway's own once it has ended.
            self.passers(case, owner).await?;
            if self.is_outdated(case, owner, amendment, &offer).await? {
                return Ok((outdated(), offer));
            }
            if_revision = Some(offer.controls.revision);
        }
        let tied = Amendment { if_revision, ..amendment };
        self.note_revision(case, tied.if_revision).await?;
        // A hold that is noted later than this takes effect after the tie, which then guards its priority.
        let replaces_it = |it: &Passer| it.sets_priority && it.has_taken_effect;
        if amendment.hold.is_none() && self.passers(case, owner).await?.iter().any(replaces_it) {
            let offer = self.latest(&case.request, owner).await?;
            let is_over = offer.state.is_final();
            return Ok((if is_over { too_late(offer.state) } else { Verdict::Done }, offer));
        }
        let id = change_id(case, key);
        let client = self.client_for(case);
        let (party, as_of) = (&owner.party, self.judged_as_of(case, owner, tied)?);
        let send = async || match as_of {
            Some(as_of) => {
                client.amend_offer_as_of(false, (&id, as_of), party, reference, tied).await
            }
            None => client.amend_offer_as(&id, party, reference, tied).await,
        };
        match self.persist(send).await {
            Err(Problem { code: Code::IdConflict, .. }) if as_of.is_some() => {
                Ok((outdated(), self.latest(&case.request, owner).await?))
            }
            Err(Problem { code: Code::TooLate, .. }) => {
                let offer = self.latest(&case.request, owner).await?;
                Ok((too_late(offer.state), offer))
            }
            Err(conflict @ Problem { code: Code::IdConflict, .. }) if amendment.hold.is_none() => {
                let controls = self.latest(&case.request, owner).await?.controls;
                if !is_only_passed(tied, controls, self.passers(case, owner).await?.len()) {
                    return Err(conflict.into());
                }
                self.note_revision(case, Some(controls.revision)).await?;
                let case = Case::of((case.number, self.state.task(case.number)?))?;
                Box::pin(self.amend(&case, owner, amendment, key)).await
            }
            // It has a priority too, and has crossed one of the changes that it passes.
            Err(Problem { code: Code::IdConflict, .. }) if if_revision.is_none() => {
                Box::pin(self.amend(case, owner, amendment, key)).await
            }
            Err(Problem { code: Code::IdConflict, .. }) if amendment.hold == Some(false) => {
                let why = "Another change has followed this release, and stands. To lift a hold, send another release";
                Ok((
                    Verdict::Denied(Reason::new("OTHR", why)),
                    self.latest(&case.request, owner).await?,
                ))
            }
            answer => Ok((Verdict::Done, answer?)),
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
    fn change_note<T>(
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_priority_is_tied_again_after_as_many_changes_as_have_passed_it() {
        let priority = Some(ledger::Priority::High);
        let tied = Amendment { priority, if_revision: Some(4), ..Amendment::default() };
        let held_at = |revision| Controls { revision, is_held: true, ..Controls::default() };
        assert_eq!(
            [4, 5, 6, 7].map(|it| is_only_passed(tied, held_at(it), 2)),
            [false, true, true, false]
        );
        assert!(!is_only_passed(tied, Controls { is_held: false, ..held_at(6) }, 2));
    }
}

//! Cancels and modifies offers.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ledger::{Amendment, Code, InstructionState, OfferStatus, Problem};

use super::{Case, Stop};
use crate::GatewayError;
use crate::directory::{Directory, Holder};
use crate::read::{Action, Cancellation, Reason, Request};
use crate::session::Session;
use crate::state::{Tables, Task};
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
        _ => Verdict::Denied(Reason::new("OTHR", "A release has withdrawn the request")),
    }
}

fn too_late(state: InstructionState) -> Verdict {
    let code = if state == InstructionState::Settled { "DSET" } else { "DCAN" };
    Verdict::Denied(Reason::new(code, format!("The instruction is {}", state.as_str())))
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
        if self.answer_again(case, owner, key).await? {
            return Ok(());
        }
        let (party, reference, name) = (&owner.party, &request.reference, case.name());
        let standing = self.latest(request, owner).await?;
        if self.check_meant(&self.directory_as_read, &standing, meant).await.is_err() {
            self.check_meant(&self.directory, &standing, meant).await?;
        }
        let id = change_id(case, key);
        let client = self.client.with_optional_ties();
        let cancel = || client.cancel_offer_as(&id, party, reference);
        let mut offer = match self.persist_in(case, cancel).await? {
            Err(Problem { code: Code::TooLate, .. }) => self.latest(request, owner).await?,
            answer => answer?,
        };
        loop {
            let verdict = cancellation_verdict(&offer);
            let document = cancellation_status(name, reference.as_str(), &verdict);
            let answer = case.answer(offer.offset, Some(owner), document);
            let (party, reference, name) = (party.clone(), reference.clone(), name.to_owned());
            let (number, as_of) = (case.number, offer.offset);
            let is_answered = self.state.change(move |tables| {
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
                tables.note_consent((party.as_str(), reference.as_str()), Some(true), key)?;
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
        if self.answer_again(case, owner, key).await? {
            return Ok(());
        }
        let noted = Amendment { if_revision: case.task.revision, ..amendment };
        let tied =
            self.persist(|| self.client.tie_to_offer(&owner.party, reference, noted)).await?;
        self.note_revision(case, tied.if_revision).await?;
        let id = change_id(case, key);
        let client = self.client.with_optional_ties();
        let send = || client.amend_offer_as(&id, &owner.party, reference, tied);
        let verdict = match self.persist_in(case, send).await? {
            Err(Problem { code: Code::TooLate, .. }) => {
                too_late(self.latest(request, owner).await?.state)
            }
            answer => answer.map(|_| Verdict::Done)?,
        };
        let document = modification_status(case.name(), reference.as_str(), amendment, &verdict);
        let answer = case.answer(self.now().await?, Some(owner), document);
        let (party, reference) = (owner.party.clone(), reference.clone());
        let finish = self.finish(case.number, move |tables| {
            tables.note_consent((party.as_str(), reference.as_str()), amendment.hold, key)?;
            key.map_or(Ok(()), |key| tables.answers.put(key, &answer))?;
            tables.send(&answer)
        });
        Ok(finish.await?)
    }

    async fn persist_in<F: Future<Output = Result<OfferStatus, Problem>>>(
        &self,
        case: &Case,
        change: impl Fn() -> F,
    ) -> Result<Result<OfferStatus, Problem>, Stop> {
        let is_unconfirmed = AtomicBool::new(false);
        let call = || async {
            if case.withholds() && is_unconfirmed.load(Relaxed) {
                return Ok(None);
            }
            let note = |it: &Problem| is_unconfirmed.store(it.code == Code::Unavailable, Relaxed);
            change().await.map(Some).inspect_err(note)
        };
        self.persist(call).await.transpose().ok_or(Stop::Postponed)
    }

    async fn note_revision(&self, case: &Case, revision: Option<u32>) -> Result<(), Stop> {
        if revision == case.task.revision {
            return Ok(());
        }
        let (number, task) = (case.number, Task { revision, ..case.task.clone() });
        Ok(self.state.change(move |tables| tables.tasks.put(number, &task)).await?)
    }

    /// If the request has been carried out before, and that is not void, this ends the task with the same answer.
    async fn answer_again(
        &self,
        case: &Case,
        owner: &Holder,
        key: Option<[u8; 32]>,
    ) -> Result<bool, Stop> {
        let (Some(key), number) = (key, case.number) else { return Ok(false) };
        let note = self.state.note(&owner.party, &case.request.reference)?.unwrap_or_default();
        let is_overruled = note.consent.overruled_releases.contains(&key);
        let is_release =
            matches!(case.request.action, Action::Modify(Ok(Amendment { hold: Some(false), .. })));
        let abandoned = self.keys.abandoned.clone();
        let is_repeat = self.state.change(move |tables| {
            let Some(mut answer): Option<Outgoing> = tables.answers.get(key)? else {
                return Ok(Ok(false));
            };
            // A gateway of format 5 kept its void answers, and did not note which releases a hold had followed.
            if !is_overruled && abandoned.iter().any(|it| it.contains(answer.dated())) {
                let why = "The release under this BizMsgIdr is void. If it is still meant, give it a new one";
                return Ok(if is_release { Err(Reason::new("OTHR", why)) } else { Ok(false) });
            }
            answer.is_possible_duplicate = true;
            tables.send(&answer).and(tables.tasks.remove(number)).map(|()| Ok(true))
        });
        Ok(is_repeat.await??)
    }

    /// A replica that lags may not know the offer yet.
    pub(super) async fn latest(
        &self,
        request: &Request,
        owner: &Holder,
    ) -> Result<OfferStatus, Problem> {
        let read = || self.persist(|| self.client.offer(&owner.party, &request.reference));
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
    /// Notes a hold or cancellation, or a release, whose answer has this key.
    fn note_consent(
        &mut self,
        offer: (&str, &str),
        withholds: Option<bool>,
        key: Option<[u8; 32]>,
    ) -> Result<(), GatewayError> {
        let Some(withholds) = withholds else { return Ok(()) };
        let mut note = self.notes.get(offer)?.unwrap_or_default();
        let consent = &mut note.consent;
        consent.is_withheld = withholds;
        match withholds {
            true => consent.overruled_releases.append(&mut consent.releases),
            false => consent.releases.extend(key),
        }
        self.notes.put(offer, &note)
    }
}

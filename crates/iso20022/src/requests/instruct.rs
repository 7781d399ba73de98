//! Turns an instruction into an offer, and makes it.

use api::v1::MakeOfferRequest;
use client::{DEFAULT_LIFETIME, Wait};
use ledger::{
    Amount, Code, Controls, InstrumentKind, Obstacle, Offer, OfferStatus, OfferTerms, Offset,
    Particulars, Party, Problem, Reference,
};
use prost::Message;

use super::{Case, Stop, own_accounts};
use crate::GatewayError;
use crate::directory::{Asset, Holder};
use crate::origin::Origin;
use crate::read::{Action, Instruction, QuantityForm, Reason, Request, When};
use crate::session::Session;
use crate::state::{Note, Tables, broken, digest};
use crate::write::Outgoing;
use crate::write::answers::rejection;

/// In the EU, amounts match if they differ by up to 2 euros, or by up to 25 above 100,000.
fn tolerance(currency: &Asset, amount: Amount) -> u64 {
    let euros = |count: u64| count.saturating_mul(10_u64.pow(currency.decimals.get().into()));
    match currency.instrument.as_str() {
        "EUR" if amount.get() <= euros(100_000) => euros(2),
        "EUR" => euros(25),
        _ => 0,
    }
}

/// If a later release prints an instruction otherwise, the node judges the repeat.
fn digest_of(instruction: &Instruction) -> u64 {
    digest(&format!("{instruction:?}"))
}

pub(super) fn other_particulars() -> Reason {
    let why = "The TxId is taken by an instruction with another TradDt, SctiesTxTp, CmonId or form of quantity";
    Reason::new("REFE", why)
}

/// The node takes an offer for a repeat whatever its note.
fn check_particulars(given: &Action, standing: OfferStatus) -> Result<OfferStatus, Stop> {
    match (given, Origin::of_offer(&standing)) {
        (Action::Instruct(Ok(given)), Some(first)) if given.particulars != first.particulars => {
            Err(other_particulars().into())
        }
        _ => Ok(standing),
    }
}

fn stored_form(offer: &Offer) -> String {
    hex::encode(MakeOfferRequest::from(offer).encode_to_vec())
}

/// What has become of a task's instruction, once it has been compared with the note under its reference.
enum Noted {
    ToMake(Box<Offer>),
    Repeat,
    Rejected(Reason),
}

/// What a resumed log has made of an offer.
#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Whole,
    Frozen,
}

impl Tables<'_> {
    /// Whether the stream has reported a later change of the offer than this answer tells of.
    fn has_overtaken(
        &self,
        (party, reference): (&Party, &Reference),
        answer: &Outgoing,
    ) -> Result<bool, GatewayError> {
        let note = self.notes.get((party.as_str(), reference.as_str()))?;
        Ok(note.is_some_and(|it| answer.dated() < it.changed_at))
    }
}

impl Session {
    pub(super) async fn instruct(
        &self,
        case: &Case,
        request: &Request,
        owner: &Holder,
        instruction: &Instruction,
    ) -> Result<(), Stop> {
        let offer = match self.offer_of(request, owner, instruction).await {
            Ok(offer) if own_accounts::is_move(&offer, instruction) => {
                return Box::pin(self.move_between_accounts(case, owner, offer, instruction)).await;
            }
            Ok(offer) => Ok(offer),
            Err(Stop::Rejected(reason)) => Err(reason),
            Err(failure) => return Err(failure),
        };
        let (number, mut task, particulars) =
            (case.number, case.task.clone(), instruction.particulars.clone());
        let known = self.state.note(&owner.party, &request.reference)?;
        if known.as_ref().is_none_or(|it| it.is_move)
            && Box::pin(self.move_under(request, owner, known.is_some())).await?.is_some()
        {
            return Err(own_accounts::is_taken().into());
        }
        let loss = self.loss(request, owner, known.is_some_and(|it| it.is_void)).await?;
        let ids = request.owner.clone();
        let instruction = Some(digest_of(instruction));
        let (party, reference) = (owner.party.clone(), request.reference.clone());
        // The note must be there before the stream can report the offer.
        let noted = self.state.change(move |tables| {
            let key = (party.as_str(), reference.as_str());
            let mut note = tables.notes.get(key)?;
            note.take_if(|it| it.is_move || loss == Some(Loss::Whole));
            let stands = |it: &Note| it.instruction == instruction && it.changed_at != Offset::ZERO;
            let offer = match offer {
                _ if loss.is_none() && note.as_ref().is_some_and(stands) => {
                    return Ok(Noted::Repeat);
                }
                Ok(offer) => offer,
                Err(reason) => return Ok(Noted::Rejected(reason)),
            };
            match note {
                Some(Note { particulars: Some(first), .. }) if first != particulars => {
                    return Ok(Noted::Rejected(other_particulars()));
                }
                Some(_) => {}
                None => {
                    let (made_by, particulars) = (Some(number), Some(particulars));
                    let note = Note { made_by, particulars, instruction, ..Note::default() };
                    tables.notes.put(key, &note)?;
                    tables.owners.put((key.1, key.0), &ids)?;
                }
            }
            task.offer = Some(stored_form(&offer));
            tables.tasks.put(number, &task).map(|()| Noted::ToMake(offer.into()))
        });
        match noted.await? {
            Noted::ToMake(offer) => Ok(self.make_and_answer(case, *offer, false).await?),
            Noted::Rejected(reason) => Err(reason.into()),
            Noted::Repeat => loop {
                let status = self.latest(request, owner).await?;
                if !self.is_in_account(request, owner, &status)? {
                    let why = "The TxId is taken by an instruction for another account";
                    return Err(Reason::new("REFE", why).into());
                }
                let answer = self.status_answer(case, owner, status).await?;
                if self.finish_unless_overtaken(case, Some(owner), answer).await? {
                    return Ok(());
                }
            },
        }
    }

    /// Returns whether it has ended the task. A status must never follow a later one.
    async fn finish_unless_overtaken(
        &self,
        case: &Case,
        owner: Option<&Holder>,
        answer: Outgoing,
    ) -> Result<bool, GatewayError> {
        let (party, reference) = (owner.map(|it| it.party.clone()), case.request.reference.clone());
        let number = case.number;
        let finish = self.state.change(move |tables| match party {
            Some(party) if tables.has_overtaken((&party, &reference), &answer)? => Ok(false),
            _ => tables.send(&answer).and(tables.tasks.remove(number)).map(|()| true),
        });
        finish.await
    }

    pub(super) async fn finish_unmade(
        &self,
        case: &Case,
        owner: Option<&Holder>,
        reason: Reason,
    ) -> Result<(), GatewayError> {
        loop {
            let answer = self.answer_unmade(case, owner, reason.clone()).await?;
            if self.finish_unless_overtaken(case, owner, answer).await? {
                return Ok(());
            }
        }
    }

    /// For the offer that was made under the request's reference.
    async fn loss(
        &self,
        request: &Request,
        owner: &Holder,
        is_void: bool,
    ) -> Result<Option<Loss>, Stop> {
        let (party, reference) = (&owner.party, &request.reference);
        let offer = match is_void {
            true => self.latest(request, owner).await,
            false if self.keys.abandoned.is_empty() => return Ok(None),
            false => self.persist(|| self.client.offer(party, reference)).await,
        };
        match offer {
            Err(Problem { code: Code::UnknownOffer, .. }) => Ok(is_void.then_some(Loss::Whole)),
            offer => Ok(offer?.waiting_for.contains(&Obstacle::Frozen).then_some(Loss::Frozen)),
        }
    }

    /// The answer to an instruction that cannot be made as things stand. The very message that made an offer is
    /// a repeat, whatever governance has changed since.
    async fn answer_unmade(
        &self,
        case: &Case,
        owner: Option<&Holder>,
        mut reason: Reason,
    ) -> Result<Outgoing, GatewayError> {
        let request = &case.request;
        let given = match &request.action {
            Action::Instruct(Ok(it)) => Some(Origin::of_message(request, it)),
            _ => None,
        };
        if let Some(owner) = owner {
            match self.latest(request, owner).await {
                Ok(status) if given.is_some() && given == Origin::of_offer(&status) => {
                    return self.status_answer(case, owner, status).await;
                }
                // Any other code would tell the bank that nothing can settle under the reference.
                Ok(_) if reason.code != "REFE" => {
                    let why =
                        format!("An earlier instruction with this TxId stands. {}", reason.text);
                    reason = Reason::new("REFE", why);
                }
                Err(Problem { code: Code::UnknownOffer, .. }) => {
                    if let Some(answer) = self.answer_by_move(case, owner, &reason).await? {
                        return Ok(answer);
                    }
                }
                Err(problem) if crate::is_own_trouble(&problem) => return Err(problem.into()),
                _ => {}
            }
        }
        Ok(case.answer(self.now().await?, owner, rejection(request.reference.as_str(), reason)))
    }

    /// It returns once the stream has been reported up to the status.
    async fn status_answer(
        &self,
        case: &Case,
        owner: &Holder,
        status: OfferStatus,
    ) -> Result<Outgoing, GatewayError> {
        let at = status.offset;
        let document = self.describe(status, &self.calendar().await?).await?.status_advice();
        self.state.wait_until(|it| at <= it.offset).await?;
        Ok(case.answer(at, Some(owner), document))
    }

    /// Goes on with an offer that an earlier session may have sent.
    pub(super) async fn resume(&self, case: &Case, stored: &str) -> Result<(), Stop> {
        let request = MakeOfferRequest::decode(&*hex::decode(stored).map_err(broken)?);
        let offer = request.map_err(broken)?.parse(Offset::ZERO).map_err(broken)?;
        Ok(self.make_and_answer(case, offer, true).await?)
    }

    /// A new offer's answer is its first change in the stream. A repeat is answered with the status as it stands.
    async fn make_and_answer(
        &self,
        case: &Case,
        offer: Offer,
        was_sent: bool,
    ) -> Result<(), GatewayError> {
        let (number, party, reference) =
            (case.number, offer.terms.party.clone(), offer.reference.clone());
        let owner = self.holder(&party).await?;
        let made = self.make(case, offer.clone(), was_sent).await.map_err(Stop::from);
        // The stream shows the making of a new offer. One that a resumed log has frozen or lost may have revisions.
        let giving = match &made {
            Ok(status) if status.controls.revision > 0 => {
                match self.persist(|| self.client.giving_of_offer(&party, &reference)).await {
                    Err(problem) if crate::is_own_trouble(&problem) => return Err(problem.into()),
                    giving => giving.ok().flatten(),
                }
            }
            _ => None,
        };
        let (is_made, answer) =
            match made.and_then(|it| check_particulars(&case.request.action, it)) {
                Ok(status) => (true, self.status_answer(case, &owner, status).await?),
                Err(Stop::Rejected(reason)) => {
                    (false, self.answer_unmade(case, Some(&owner), reason).await?)
                }
                Err(Stop::Failed(error)) => return Err(error),
            };
        let given = match &case.request.action {
            Action::Instruct(Ok(it)) if is_made => Some((it.particulars.clone(), digest_of(it))),
            _ => None,
        };
        let ids = case.request.owner.clone();
        let is_answered = self.state.change(move |tables| {
            let key = (party.as_str(), reference.as_str());
            if let Some(giving) = giving.filter(|_| is_made) {
                tables
                    .change_note(&party, &reference, |note| note.own_changes.add(giving, None))?;
            }
            // The node has taken it as a repeat of an offer that this state knew only from the stream.
            if let Some((particulars, instruction)) = given
                && let Some(mut note @ Note { particulars: None, .. }) = tables.notes.get(key)?
            {
                (note.particulars, note.instruction) = (Some(particulars), Some(instruction));
                tables.notes.put(key, &note)?;
                tables.owners.put((key.1, key.0), &ids)?;
            }
            let note = tables.notes.get(key)?.filter(|it| it.made_by == Some(number));
            let is_streamed = note.as_ref().is_some_and(|it| it.changed_at != Offset::ZERO);
            match note {
                Some(_) if is_made && is_streamed => {
                    return tables.tasks.remove(number).map(|()| true);
                }
                // The stream has passed without the offer, so the ledger may have given up the history that had it.
                Some(_) if is_made && !was_sent => return Ok(false),
                Some(note) if !is_made && is_streamed => {
                    tables.notes.put(key, &Note { particulars: None, instruction: None, ..note })?
                }
                Some(_) if !is_made => tables.notes.remove(key)?,
                _ if is_made && tables.has_overtaken((&party, &reference), &answer)? => {
                    return Ok(false);
                }
                _ => {}
            }
            tables.send(&answer).and(tables.tasks.remove(number)).map(|()| true)
        });
        match is_answered.await? {
            true => Ok(()),
            false => Box::pin(self.make_and_answer(case, offer, true)).await,
        }
    }

    /// It fails only if no send of the offer has taken effect, or ever will.
    async fn make(
        &self,
        case: &Case,
        mut offer: Offer,
        mut is_in_doubt: bool,
    ) -> Result<OfferStatus, Problem> {
        let client = self.client_for(case);
        loop {
            let send = async || match client.make_offer(&offer, Wait::No).await {
                Err(Problem { code: Code::Unavailable | Code::Internal, .. }) if !is_in_doubt => {
                    Ok(None)
                }
                answer => answer.map(Some),
            };
            match self.persist(send).await {
                Ok(Some(status)) => return Ok(status),
                Ok(None) => is_in_doubt = true,
                Err(Problem { standing_deadline: Some(first), .. })
                    if first.at != offer.settle_by =>
                {
                    offer.settle_by = first.at;
                }
                Err(problem @ Problem { code: Code::PermissionDenied, .. }) if is_in_doubt => {
                    // The token has lost its right since a send that may yet be sequenced.
                    tokio::time::sleep(DEFAULT_LIFETIME).await;
                    self.present().await?;
                    let found =
                        self.persist(|| self.client.offer(&offer.terms.party, &offer.reference));
                    return found.await.ok().filter(|it| it.terms == offer.terms).ok_or(problem);
                }
                Err(problem) => return Err(problem),
            }
        }
    }

    async fn offer_of(
        &self,
        request: &Request,
        owner: &Holder,
        given: &Instruction,
    ) -> Result<Offer, Stop> {
        let own = self.gateway.bic.as_ref();
        let is_foreign = |bic: &&String| own.is_some() && bic.parse().ok().as_ref() != own;
        if let Some(other) = given.depositories.iter().find(is_foreign) {
            return Err(Reason::new("DEPT", format!("Dpstry {other} is another depository")).into());
        }
        let counterparty =
            self.persist(|| self.directory.holder_named(&given.counterparty)).await?;
        let counterparty = counterparty
            .map_err(|why| Reason::new("ICAG", format!("The other side's Pty1 {why}")))?;
        let security = self.persist(|| self.directory.security(&given.security)).await?;
        let security =
            security.ok_or_else(|| Reason::new("DSEC", "The directory has no such FinInstrmId"))?;
        if given.quantity.form == QuantityForm::FaceAmount && security.kind != InstrumentKind::Bond
        {
            return Err(Reason::new("DQUA", "Only a bond has a FaceAmt, so give Unit").into());
        }
        let quantity = given.quantity.value.units(security.decimals);
        let quantity = quantity.map_err(|why| Reason::new("DQUA", format!("SttlmQty: {why}")))?;
        let mut cash = None;
        if let Some((name, amount)) = &given.cash {
            let currency =
                self.persist(|| self.directory.asset_named(name)).await?.filter(Asset::is_currency);
            let currency = currency.ok_or_else(|| {
                Reason::new("NCRR", format!("The directory has no currency {name}"))
            })?;
            let amount = amount.units(currency.decimals);
            cash = Some((
                currency,
                amount.map_err(|why| Reason::new("DMON", format!("SttlmAmt: {why}")))?,
            ));
        }
        let settle_from = match given.settles {
            When::At(offset) => Some(offset),
            When::On(date) => {
                let hours = self.calendar().await?.hours_of(date);
                Some(hours.map_err(|problem| Reason::new("DDAT", problem.message))?.start)
            }
            When::Undated => None,
        };
        let tolerance = cash.as_ref().map_or(0, |(currency, amount)| tolerance(currency, *amount));
        let matched = Some(&given.particulars).filter(|_| self.gateway.matches_particulars);
        let common_id = matched.and_then(|it| it.common_id.as_deref()).map(str::parse);
        let terms = OfferTerms {
            particulars: Particulars {
                account: owner.sub_account.clone(),
                counterparty_account: counterparty.sub_account,
                common_id: common_id.transpose()?,
                trade_date: matched.and_then(|it| it.trade_date.as_ref()?.parse().ok()),
            },
            party: owner.party.clone(),
            direction: given.direction,
            counterparty: counterparty.party,
            instrument: security.instrument,
            quantity,
            cash: cash.map(|(currency, amount)| (currency.instrument, amount)),
        };
        let settle_by =
            settle_from.unwrap_or_default().max(self.now().await?).plus(self.gateway.keep_open);
        let (priority, is_held) = (given.priority, given.is_held);
        Ok(Offer {
            tolerance,
            note: Origin::of_message(request, given).to_note(),
            min_partial: Amount::new(1).ok().filter(|_| given.allows_parts),
            controls: Controls {
                settle_from,
                settle_on: if let When::On(date) = given.settles { Some(date) } else { None },
                priority,
                is_held,
                netting: given.allows_netting,
                ..Controls::default()
            },
            ..Offer::new(request.reference.clone(), terms, settle_by)
        })
    }
}

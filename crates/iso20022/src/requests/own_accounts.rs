//! An instruction of type `OWNI` between two accounts of one party. Nobody has to match it, so it is a `submit`.
//!
//! **Invariant: a `TxId` means one thing for ever.** The trade's id follows from it, so the node knows every repeat,
//! and can say whether a `TxId` that no offer has is taken.

use client::{Client, Order, TradeQuery};
use futures::TryStreamExt;
use ledger::{
    Code, Leg, Offer, Offset, Outcome, Party, Problem, Reference, Trade, TradeId, TradeKey,
    TradeState,
};

use super::instruct::other_particulars;
use super::{Case, Stop};
use crate::GatewayError;
use crate::directory::Holder;
use crate::origin::Origin;
use crate::read::{Action, Instruction, Reason, Request};
use crate::session::Session;
use crate::state::{Note, Tables};
use crate::write::Outgoing;
use crate::write::answers::{Verdict, has_settled, rejection, settled};

pub(super) fn is_taken() -> Reason {
    Reason::new("REFE", "The TxId is taken by a move between own accounts")
}

fn digest_of(request: &Request) -> Option<u64> {
    let Action::Instruct(Ok(instruction)) = &request.action else { return None };
    Some(Origin::of_message(request, instruction).digest)
}

/// Why a move that is over has moved nothing.
fn failure(state: &TradeState) -> Option<Reason> {
    let why =
        format!("{}: Nothing has moved. To try again, give a new TxId", state.problem()?.code);
    Some(Reason::new("OTHR", why))
}

pub(super) fn is_move(offer: &Offer, instruction: &Instruction) -> bool {
    instruction.particulars.transaction_type == "OWNI"
        && offer.terms.party == offer.terms.counterparty
}

/// A `TxId` may have letters that a trade's id may not.
fn trade_id(reference: &Reference) -> TradeId {
    let hash = blake3::hash(reference.as_str().as_bytes()).to_hex();
    format!("owni-{:.30}", hash.as_str()).parse().expect("it has a trade id's letters")
}

/// The `TxId` of the party's instruction, if this is a leg of such a move. It travels in the memo.
pub(crate) fn reference_of(party: &Party, trade: &TradeKey, leg: &Leg) -> Option<Reference> {
    let is_own = trade.submitter == *party && trade.id.as_str().starts_with("owni-");
    let reference = is_own.then(|| leg.memo.as_str().parse().ok()).flatten();
    reference.filter(|it| trade_id(it) == trade.id)
}

impl Tables<'_> {
    /// Changes the note of a move, unless an offer that was made through the API has its reference too.
    pub(crate) fn note_move(
        &mut self,
        (party, reference): (&Party, &Reference),
        change: impl FnOnce(&mut Note),
    ) -> Result<(), GatewayError> {
        let key = (party.as_str(), reference.as_str());
        let mut note = match self.notes.get(key)? {
            Some(note) if note.is_move && !note.is_void => note,
            Some(note) if !note.is_void && note.changed_at != Offset::ZERO => return Ok(()),
            _ => Note { is_move: true, ..Note::default() },
        };
        change(&mut note);
        self.notes.put(key, &note)
    }
}

impl Session {
    /// What has become of the move under the request's reference, if there is one.
    pub(super) async fn move_under(
        &self,
        request: &Request,
        Holder { party, .. }: &Holder,
        is_noted: bool,
    ) -> Result<Option<TradeState>, Problem> {
        // A move needs a sub-account. One that was made after this answer has a note.
        let ask = self.persist(|| {
            self.client
                .accounts(party)
                .try_any(async |page| page.value.iter().any(|it| it.account.sub_account.is_some()))
        });
        if !is_noted && !self.has_sub_accounts.get_or_insert_async(party, ask).await? {
            return Ok(None);
        }
        let key = TradeKey { submitter: party.clone(), id: trade_id(&request.reference) };
        let query = TradeQuery::new(party, &key);
        let state = self.persist(|| self.client.trade(&query)).await?.state;
        Ok(Some(state).filter(|it| *it != TradeState::Unknown))
    }

    /// As [`move_under`](Self::move_under), for a request that is to be answered whatever the node says.
    async fn known_move(
        &self,
        request: &Request,
        owner: &Holder,
    ) -> Result<Option<TradeState>, GatewayError> {
        let is_noted =
            self.state.note(&owner.party, &request.reference)?.is_some_and(|it| it.is_move);
        match self.move_under(request, owner, is_noted).await {
            Err(problem) if !crate::is_own_trouble(&problem) => Ok(None),
            found => Ok(found?),
        }
    }

    /// For a cancellation or a modification that has found no offer.
    pub(super) async fn verdict_on_move(
        &self,
        request: &Request,
        owner: &Holder,
    ) -> Result<Option<Verdict>, GatewayError> {
        Ok(self.known_move(request, owner).await?.map(|state| match state {
            TradeState::Decided(it) if it.outcome == Outcome::Committed => {
                Verdict::Denied(Reason { code: "DSET", ..has_settled() })
            }
            TradeState::Pending => Verdict::Denied(Reason::new("OTHR", "It is settling")),
            _ => Verdict::Denied(Reason::new("DCAN", "The move has failed")),
        }))
    }

    /// For an instruction that cannot be made, if a move has its reference. The very message of that is a repeat.
    pub(super) async fn answer_by_move(
        &self,
        case: &Case,
        owner: &Holder,
        reason: &Reason,
    ) -> Result<Option<Outgoing>, GatewayError> {
        let (request, reference) = (&case.request, case.request.reference.as_str());
        let Some(state) = self.known_move(request, owner).await? else { return Ok(None) };
        let first =
            self.state.note(&owner.party, &request.reference)?.and_then(|it| it.instruction);
        let document = if first.is_some() && first == digest_of(request) && state.is_final() {
            failure(&state).map_or_else(|| settled(reference), |it| rejection(reference, it))
        } else if reason.code == "REFE" {
            return Ok(None);
        } else {
            let why = format!("{}. {}", is_taken().text, reason.text);
            rejection(reference, Reason::new("REFE", why))
        };
        Ok(Some(case.answer(self.now().await?, Some(owner), document)))
    }

    /// The stream confirms it, once for each account.
    pub(super) async fn move_between_accounts(
        &self,
        case: &Case,
        owner: &Holder,
        offer: Offer,
        instruction: &Instruction,
    ) -> Result<(), Stop> {
        self.check_move(case, owner, &offer).await?;
        // The node compares all else.
        let particulars = instruction.particulars.clone();
        let note =
            self.state.note(&owner.party, &offer.reference)?.filter(|it| it.is_move && !it.is_void);
        if note.and_then(|it| it.particulars).is_some_and(|first| first != particulars) {
            return Err(other_particulars().into());
        }
        let Offer { reference, terms, .. } = offer;
        let (own, other) = (terms.account_name(), terms.counterparty_account());
        let (from, to) = if terms.delivers() { (own, other) } else { (other, own) };
        let leg = Leg {
            memo: reference.to_string().try_into()?,
            ..Leg::between(from, to, terms.instrument, terms.quantity)
        };
        let key = TradeKey { submitter: terms.party, id: trade_id(&reference) };
        let (order, client) = (Order::Plain(Trade { key, legs: vec![leg] }), self.client_for(case));
        let status = loop {
            let began = self.now().await?;
            let (expires_at, status) = self.persist(|| client.attempt(&order)).await?;
            // A try that has waited past its expiry leaves the id free. An earlier release closed it instead.
            if matches!(status.state, TradeState::Decided(_))
                || !(began..=status.offset).contains(&expires_at)
            {
                break status;
            }
            if self.is_called_off(case, owner).await? {
                let order = &order;
                let send =
                    |it: Client| async move { it.settle_with_expiry(order, expires_at).await };
                let close = || client.close_if_refused(expires_at, status.clone(), send);
                break self.persist(close).await?;
            }
        };
        let at = match &status.state {
            TradeState::Decided(update) => update.offset,
            _ => status.offset,
        };
        // If the ledger gives this up, only the stream can say so.
        self.state.wait_until(|it| at <= it.offset).await?;
        let document = match failure(&status.state) {
            Some(reason) => rejection(reference.as_str(), reason),
            None => settled(reference.as_str()),
        };
        let answer = case.answer(at, Some(owner), document);
        let (party, ids, digest) =
            (owner.party.clone(), case.request.owner.clone(), digest_of(&case.request));
        let finish = self.finish(case.number, move |tables| {
            tables.note_move((&party, &reference), |note| {
                (note.instruction, note.particulars) =
                    (note.instruction.or(digest), Some(particulars));
            })?;
            if tables.owners.get((reference.as_str(), party.as_str()))?.is_none() {
                tables.owners.put((reference.as_str(), party.as_str()), &ids)?;
            }
            tables.send(&answer)
        });
        Ok(finish.await?)
    }

    /// Whether its party's hold or cancellation waits behind the move.
    async fn is_called_off(&self, case: &Case, owner: &Holder) -> Result<bool, Stop> {
        let later = self.queue.lock().withholding_after(case.number, &case.request.reference);
        for number in later {
            // Another party's may have passed, and ended.
            let Ok(task) = self.state.task(number) else { continue };
            let later = Case::of((number, task))?;
            match self.owner(self.addressee(later.task.party.as_ref()).await?, &later).await {
                Err(failure @ Stop::Failed(_)) => return Err(failure),
                _ if matches!(later.request.action, Action::Cancel(Err(_))) => {}
                Ok(sender) if sender.party == owner.party => return Ok(true),
                _ => {}
            }
        }
        Ok(false)
    }

    async fn check_move(&self, case: &Case, owner: &Holder, offer: &Offer) -> Result<(), Stop> {
        let refuse = |code, why: &str| {
            Err(Reason::new(code, format!("A move between own accounts {why}")).into())
        };
        if offer.terms.account_name() == offer.terms.counterparty_account() {
            return refuse("SAFE", "needs two different SfkpgAcct");
        }
        if offer.terms.cash.is_some() {
            return refuse("DMON", "is FREE");
        }
        if offer.controls.is_held {
            return refuse("OTHR", "settles at once, and takes no hold");
        }
        let now = self.now().await?;
        if offer.controls.settle_from.is_some_and(|it| now < it) {
            return refuse("DDAT", "settles at once, so send it once its SttlmDt has come");
        }
        match self.latest(&case.request, owner).await {
            Err(Problem { code: Code::UnknownOffer, .. }) => Ok(()),
            Err(problem) => Err(problem.into()),
            Ok(_) => refuse("REFE", "needs a TxId that no other instruction has"),
        }
    }
}

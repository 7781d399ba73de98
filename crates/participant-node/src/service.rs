//! The gRPC methods.
//!
//! Each is answered by the function of the same name in one of the modules here, which checks what
//! the token allows, parses the request, and takes it to the ledger snapshot.

mod accounts;
mod announcements;
mod changes;
mod consortium;
mod dates;
mod dispatch;
mod events;
mod history;
mod holdings;
mod instructions;
mod mandates;
mod offers;
mod paging;
mod submit;
mod updates;
mod withheld;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use access::{Account, Unsent};
use api::token::Claims;
use api::v1::ledger_server::Ledger;
use api::{to_status, v1};
use ledger::{Code, Offset, Party, Problem, Ticket, TradeStatus};
use prost::Message;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use tonic::{Request, Response, Status, Streaming};

pub use self::offers::OfferOrder;
pub use self::submit::TradeOrder;
use crate::exchange;
use crate::large_answers::{LARGE_BYTES, Large, measured};
use crate::metrics::refused;
use crate::places::{Places, Purpose};
use crate::shared::Shared;
use crate::unbuffered::divert;

type Reply<T> = Result<Response<T>, Status>;

type Taken = Result<TradeStatus, Problem>;

#[derive(Clone)]
pub struct Service {
    pub shared: Arc<Shared>,
    places: Arc<Places>,
}

#[derive(Clone)]
pub struct Caller {
    pub claims: Arc<Claims>,
    pub account: Account,
    pub unsent: Unsent,
    /// The client has agreed that work which can wait is held for long.
    pub is_patient: bool,
    /// The client wants an outcome without its legs and contracts.
    pub is_brief: bool,
    /// What the client has named. A change is made only while that is the log's own.
    pub ticket: Option<Ticket>,
    /// Whatever outlives the call keeps the caller, and with it the call's place.
    _place: Arc<OwnedSemaphorePermit>,
}

impl Caller {
    fn reading(&self, name: &str) -> Result<Party, Problem> {
        let party = name.parse()?;
        self.claims.may_read(&party).map(|()| party)
    }

    fn acting_for(&self, name: &str) -> Result<Party, Problem> {
        let party = name.parse()?;
        self.claims.may_act(&party).map(|()| party)
    }

    fn terms(&self) -> (&Claims, bool) {
        (&self.claims, self.is_patient)
    }

    /// Holds a read back while the caller is beyond its `read_bytes_per_s`.
    async fn pace(&self) -> Result<(), Problem> {
        self.wait(self.account.wait_to_read()).await
    }

    /// Counts the answer to a read, and holds it back until those before it are within `read_bytes_per_s`.
    async fn admit_read(&self, bytes: usize) -> Result<(), Problem> {
        let wait = self.account.count_read(bytes);
        self.unsent.admit(bytes)?;
        self.wait(wait).await
    }

    async fn wait(&self, wait: Option<Duration>) -> Result<(), Problem> {
        let Some(wait) = wait else { return Ok(()) };
        Box::pin(self.while_live(async {
            tokio::time::sleep(wait).await;
            Ok(())
        }))
        .await
    }

    /// For whatever waits for an offset that the caller has named. A token must not reach a moment
    /// that comes after its expiry.
    async fn while_live<T>(
        &self,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let mut work = pin!(work);
        loop {
            let done = timeout(self.claims.time_left(), &mut work).await;
            self.claims.check_live()?;
            if let Ok(result) = done {
                return result;
            }
        }
    }
}

/// Waits until the node has read as far as a call's `min_offset`.
async fn reach(shared: &Shared, caller: &Caller, min_offset: u64) -> Result<(), Problem> {
    let min_offset = shared.timeline()?.lower_bound("`min_offset`", Offset(min_offset))?;
    caller.while_live(shared.reach_minimum(min_offset)).await
}

/// Counts the answer of a call that has taken effect. A refusal must not say that it has not.
pub fn admit_outcome(unsent: &Unsent, answer: &impl Message) -> Result<(), Problem> {
    unsent.admit(answer.encoded_len()).map_err(|Problem { retry_after, .. }| {
        let what = "The answer was dropped, as this token's unread answers fill its `unsent_bytes`";
        Problem { retry_after, ..Problem::new(Code::Unavailable, what) }
    })
}

fn as_retraction<T>(request: Request<T>) -> Request<T> {
    with_purpose(request, |_| Purpose::Retraction)
}

/// What a client must read before it can hold or cancel counts as that does.
fn before_change_if<T>(is_before_change: bool, request: Request<T>) -> Request<T> {
    if is_before_change { as_retraction(request) } else { request }
}

fn with_purpose<T>(mut request: Request<T>, of: impl FnOnce(&T) -> Purpose) -> Request<T> {
    let purpose = of(request.get_ref());
    request.extensions_mut().insert(purpose);
    request
}

impl Service {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, places: Arc::new(Places::new()) }
    }

    /// Gives a call one of the node's places, if its token's quota allows it and a place is free.
    pub fn give_place(
        &self,
        claims: Arc<Claims>,
        account: Account,
        unsent: Unsent,
        purpose: Purpose,
        request_bytes: impl FnOnce() -> usize,
    ) -> Result<Caller, Problem> {
        let account =
            if purpose == Purpose::Retraction { account.for_retractions() } else { account };
        account.admit_call(request_bytes)?;
        let place = self.places.take(&claims, purpose).ok_or_else(|| {
            let busy = Problem::new(Code::Overloaded, "The node has too many calls in progress");
            busy.retry_after(Duration::from_millis(100))
        })?;
        Ok(Caller {
            claims,
            account,
            unsent,
            is_patient: false,
            is_brief: false,
            ticket: None,
            _place: Arc::new(place),
        })
    }

    fn admit<T>(&self, request: &mut Request<T>, bytes: fn(&T) -> usize) -> Result<Caller, Status> {
        let extensions = request.extensions_mut();
        let identified = extensions.remove().zip(extensions.remove()).zip(extensions.remove());
        let ((claims, account), unsent) = identified.expect("the server has verified the token");
        let purpose = extensions.remove().unwrap_or(Purpose::Ordinary);
        let caller = self.give_place(claims, account, unsent, purpose, || bytes(request.get_ref()));
        let named = request.metadata().get(api::TICKET_HEADER).map(|it| it.to_str().unwrap_or("?"));
        let ticket = api::parse_ticket(named.unwrap_or_default());
        let caller = caller.and_then(|it| Ok(Caller { ticket: ticket?, ..it }));
        caller.map_err(|problem| to_status(refused(problem)))
    }

    /// For a call that changes nothing.
    async fn answer<
        'a,
        T: Message,
        R: Into<M>,
        M: Message + 'static,
        F: Future<Output = Result<R, Problem>>,
    >(
        &'a self,
        request: Request<T>,
        handle: impl FnOnce(&'a Arc<Shared>, Caller, T) -> F,
    ) -> Reply<M> {
        let seen = request.metadata().get(api::SEEN_HEADER);
        let seen = seen.and_then(|it| it.to_str().ok()?.parse().ok()).map(Offset);
        let paced = |shared: &'a Arc<Shared>, caller: Caller, body| async move {
            caller.pace().await?;
            if let Some(seen) = seen.filter(|it| !shared.has_reached(*it)) {
                let reaching = changes::reach_for(Purpose::Retraction, shared, &caller, seen.0);
                Box::pin(reaching).await?;
            }
            let began = std::time::Instant::now();
            let answer: M = handle(shared, caller.clone(), body).await?.into();
            let (bytes, answer) = measured(answer, began.elapsed()).await?;
            match (caller.admit_read(bytes).await, bytes >= LARGE_BYTES) {
                (Err(problem), true) => {
                    tokio::task::spawn_blocking(|| drop(answer));
                    Err(problem)
                }
                (admitted, is_large) => admitted.map(|()| (answer, is_large)),
            }
        };
        let served = self.serve(request, paced, |_, _: &(M, bool)| Ok(())).await?;
        let (answer, is_large) = served.into_inner();
        let mut response = Response::new(answer);
        if is_large {
            response.extensions_mut().insert(Large);
        }
        Ok(response)
    }

    async fn change<
        'a,
        T: Message,
        R: Into<M>,
        M: Message,
        F: Future<Output = Result<R, Problem>>,
    >(
        &'a self,
        request: Request<T>,
        handle: impl FnOnce(&'a Arc<Shared>, Caller, T) -> F,
    ) -> Reply<M> {
        self.serve(request, handle, |caller, answer| admit_outcome(&caller.unsent, answer)).await
    }

    async fn serve<'a, T: Message, R: Into<M>, M, F: Future<Output = Result<R, Problem>>>(
        &'a self,
        mut request: Request<T>,
        handle: impl FnOnce(&'a Arc<Shared>, Caller, T) -> F,
        admit_answer: impl FnOnce(&Caller, &M) -> Result<(), Problem>,
    ) -> Reply<M> {
        let caller = self.admit(&mut request, T::encoded_len)?;
        let directory_size = self.shared.directory_size();
        let answer = handle(&self.shared, caller.clone(), request.into_inner()).await.map(R::into);
        let answer = match answer.and_then(|it| admit_answer(&caller, &it).map(|()| it)) {
            Err(problem) => Err(self.shared.confirm(problem, directory_size, &caller).await),
            answer => answer,
        };
        self.shared.tell(answer).await.map(Response::new).map_err(|it| to_status(refused(it)))
    }
}

#[tonic::async_trait]
impl Ledger for Service {
    async fn submit(&self, request: Request<v1::SubmitRequest>) -> Reply<v1::TradeStatus> {
        self.change(request, submit::submit).await
    }

    async fn submit_sealed(
        &self,
        request: Request<v1::SubmitSealedRequest>,
    ) -> Reply<v1::TradeStatus> {
        self.change(request, submit::submit_sealed).await
    }

    async fn instruct(&self, request: Request<v1::InstructRequest>) -> Reply<v1::TradeStatus> {
        self.change(request, submit::instruct).await
    }

    async fn coordinate(&self, request: Request<v1::CoordinateRequest>) -> Reply<v1::TradeStatus> {
        self.change(request, submit::coordinate).await
    }

    type ExchangeStream = exchange::Answers;

    async fn exchange(
        &self,
        request: Request<Streaming<v1::ExchangeRequest>>,
    ) -> Reply<Self::ExchangeStream> {
        // The stream may have been opened for a cancellation. Each call on it needs a place of its own.
        let mut request = as_retraction(request);
        let account: Option<Account> = request.extensions().get().cloned();
        let account = account.expect("the server has verified the token");
        let caller = Caller { account, ..self.admit(&mut request, |_| 0)? };
        Ok(Response::new(exchange::serve(self.clone(), caller, request.into_inner())))
    }

    async fn get_trade(&self, request: Request<v1::GetTradeRequest>) -> Reply<v1::TradeStatus> {
        self.answer(request, history::get_trade).await
    }

    async fn get_receipt(&self, request: Request<v1::GetReceiptRequest>) -> Reply<v1::Receipt> {
        self.answer(request, history::get_receipt).await
    }

    async fn list_trades_by_id(
        &self,
        request: Request<v1::ListTradesByIdRequest>,
    ) -> Reply<v1::ListTradesByIdResponse> {
        self.answer(request, history::list_trades_by_id).await
    }

    async fn list_trades_in_flight(
        &self,
        request: Request<v1::ListTradesInFlightRequest>,
    ) -> Reply<v1::ListTradesInFlightResponse> {
        self.answer(request, history::list_trades_in_flight).await
    }

    async fn list_updates(
        &self,
        request: Request<v1::ListUpdatesRequest>,
    ) -> Reply<v1::ListUpdatesResponse> {
        self.answer(request, history::list_updates).await
    }

    type FollowUpdatesStream = updates::UpdateStream<v1::UpdateBatch>;

    async fn follow_updates(
        &self,
        request: Request<v1::FollowUpdatesRequest>,
    ) -> Reply<Self::FollowUpdatesStream> {
        self.serve(request, updates::follow_updates, |_, _| Ok(())).await.map(divert)
    }

    type FollowAllUpdatesStream = updates::UpdateStream<v1::AllUpdatesBatch>;

    async fn follow_all_updates(
        &self,
        request: Request<v1::FollowAllUpdatesRequest>,
    ) -> Reply<Self::FollowAllUpdatesStream> {
        self.serve(request, updates::follow_all_updates, |_, _| Ok(())).await.map(divert)
    }

    async fn make_offer(&self, request: Request<v1::MakeOfferRequest>) -> Reply<v1::Offer> {
        self.change(request, offers::make_offer).await
    }

    async fn get_offer(&self, request: Request<v1::GetOfferRequest>) -> Reply<v1::Offer> {
        match request.get_ref().before_change {
            true => self.answer(as_retraction(request), offers::get_before_change).await,
            false if request.get_ref().before_ordinary_change => {
                self.answer(with_purpose(request, |_| Purpose::Change), offers::get_before_change)
                    .await
            }
            false => self.answer(request, offers::get_offer).await,
        }
    }

    async fn announce_entry(
        &self,
        request: Request<v1::AnnounceEntryRequest>,
    ) -> Reply<v1::AnnounceEntryResponse> {
        self.answer(request, announcements::announce_entry).await
    }

    async fn list_offers(
        &self,
        request: Request<v1::ListOffersRequest>,
    ) -> Reply<v1::ListOffersResponse> {
        self.answer(request, offers::list_offers).await
    }

    async fn amend_offer(&self, request: Request<v1::AmendOfferRequest>) -> Reply<v1::Offer> {
        let request = with_purpose(request, |it| {
            Purpose::of_amendment(it.hold(), it.settle_by, &it.settle_by_date)
        });
        self.change(request, offers::amend_offer).await
    }

    async fn cancel_offer(&self, request: Request<v1::CancelOfferRequest>) -> Reply<v1::Offer> {
        self.change(as_retraction(request), offers::cancel_offer).await
    }

    async fn list_instructions(
        &self,
        request: Request<v1::ListInstructionsRequest>,
    ) -> Reply<v1::ListInstructionsResponse> {
        self.answer(request, instructions::list_instructions).await
    }

    async fn get_instruction(
        &self,
        request: Request<v1::GetInstructionRequest>,
    ) -> Reply<v1::InstructionStatus> {
        match request.get_ref().before_change {
            true => self.answer(as_retraction(request), instructions::get_revision).await,
            false if request.get_ref().before_ordinary_change => {
                self.answer(with_purpose(request, |_| Purpose::Change), instructions::get_revision)
                    .await
            }
            false => self.answer(request, instructions::get_instruction).await,
        }
    }

    async fn cancel_instruction(
        &self,
        request: Request<v1::CancelInstructionRequest>,
    ) -> Reply<v1::InstructionStatus> {
        self.change(as_retraction(request), instructions::cancel_instruction).await
    }

    async fn amend_instruction(
        &self,
        request: Request<v1::AmendInstructionRequest>,
    ) -> Reply<v1::InstructionStatus> {
        let request = with_purpose(request, |it| {
            Purpose::of_amendment(it.hold(), it.settle_by, &it.settle_by_date)
        });
        self.change(request, instructions::amend_instruction).await
    }

    async fn get_calendar(&self, request: Request<v1::GetCalendarRequest>) -> Reply<v1::Calendar> {
        self.answer(request, consortium::get_calendar).await
    }

    async fn set_mandates(
        &self,
        request: Request<v1::SetMandatesRequest>,
    ) -> Reply<v1::SetMandatesResponse> {
        let request = with_purpose(request, |it| match it.grant.is_empty() {
            true => Purpose::Retraction,
            false => Purpose::Change,
        });
        self.change(request, mandates::set_mandates).await
    }

    async fn list_mandates(
        &self,
        request: Request<v1::ListMandatesRequest>,
    ) -> Reply<v1::ListMandatesResponse> {
        self.answer(request, mandates::list_mandates).await
    }

    async fn set_account(
        &self,
        request: Request<v1::SetAccountRequest>,
    ) -> Reply<v1::SetAccountResponse> {
        let request = with_purpose(request, |it| match it.state() {
            v1::account_status::State::Frozen => Purpose::Retraction,
            _ => Purpose::Change,
        });
        self.change(request, accounts::set_account).await
    }

    async fn list_accounts(
        &self,
        request: Request<v1::ListAccountsRequest>,
    ) -> Reply<v1::ListAccountsResponse> {
        self.answer(request, accounts::list_accounts).await
    }

    async fn list_account_changes(
        &self,
        request: Request<v1::ListAccountChangesRequest>,
    ) -> Reply<v1::ListAccountChangesResponse> {
        self.answer(request, accounts::list_account_changes).await
    }

    async fn announce_event(&self, request: Request<v1::AnnounceEventRequest>) -> Reply<v1::Event> {
        self.change(with_purpose(request, |_| Purpose::Change), events::announce_event).await
    }

    async fn cancel_event(&self, request: Request<v1::CancelEventRequest>) -> Reply<v1::Event> {
        self.change(as_retraction(request), events::cancel_event).await
    }

    async fn list_events(
        &self,
        request: Request<v1::ListEventsRequest>,
    ) -> Reply<v1::ListEventsResponse> {
        self.answer(request, events::list_events).await
    }

    async fn get_balances(
        &self,
        request: Request<v1::GetBalancesRequest>,
    ) -> Reply<v1::GetBalancesResponse> {
        self.answer(request, holdings::get_balances).await
    }

    async fn list_contracts(
        &self,
        request: Request<v1::ListContractsRequest>,
    ) -> Reply<v1::ListContractsResponse> {
        self.answer(request, holdings::list_contracts).await
    }

    async fn get_reconciliation(
        &self,
        request: Request<v1::GetReconciliationRequest>,
    ) -> Reply<v1::GetReconciliationResponse> {
        self.answer(request, holdings::get_reconciliation).await
    }

    async fn get_registry(
        &self,
        request: Request<v1::GetRegistryRequest>,
    ) -> Reply<v1::GetRegistryResponse> {
        let request = before_change_if(request.get_ref().before_change, request);
        self.answer(request, consortium::get_registry).await
    }

    async fn get_public_keys(
        &self,
        request: Request<v1::GetPublicKeysRequest>,
    ) -> Reply<v1::PublicKeys> {
        self.answer(request, consortium::get_public_keys).await
    }

    async fn get_access(
        &self,
        request: Request<v1::GetAccessRequest>,
    ) -> Reply<v1::GetAccessResponse> {
        let request = before_change_if(request.get_ref().before_change, request);
        self.answer(request, consortium::get_access).await
    }

    async fn get_offset(
        &self,
        request: Request<v1::GetOffsetRequest>,
    ) -> Reply<v1::GetOffsetResponse> {
        let request = with_purpose(request, |it| match it.before_change {
            true => Purpose::Retraction,
            false if it.before_ordinary_change => Purpose::Change,
            false => Purpose::Ordinary,
        });
        let asked = request.get_ref();
        let is_before_change = asked.before_change || asked.before_ordinary_change;
        let mut response: Response<v1::GetOffsetResponse> =
            self.answer(request, consortium::get_offset).await?;
        // The answer may have waited for the disk, and a client reckons the start of its call from this.
        let answer = response.get_mut();
        answer.now = match is_before_change {
            true => self.shared.now_after_barrier(ledger::Offset(answer.offset)).0,
            false => answer.now.max(self.shared.now().0),
        };
        Ok(response)
    }
}

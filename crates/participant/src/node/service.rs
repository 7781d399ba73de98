//! The gRPC methods. Each checks what its token allows, parses its request, and passes it on.

use std::sync::Arc;
use std::time::Duration;

use api::token::Claims;
use api::v1::exchange_request::Call;
use api::v1::ledger_server::Ledger;
use api::{ReadAt, convert_all, optional, to_status, try_convert_all, v1};
use commit::codec::{decode, encode};
use ledger::{
    Code, Coordination, Instruction, Offset, Party, Problem, Term, Trade, TradeKey, TradeStatus,
};
use seal::Sealed;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Request, Response, Status, Streaming};

use super::calls::Until;
use super::exchange;
use super::metrics::refused;
use super::shared::Shared;
use crate::desk::outline;
use crate::{Cursor, Desk, Errand, Holdings};

/// Calls in progress, streams and unattended coordinations together.
pub const MAX_WAITING_CALLS: usize = 32_768;
const DEFAULT_PAGE_SIZE: u32 = 1000;
const MAX_PAGE_SIZE: u32 = 10_000;

type Reply<T> = Result<Response<T>, Status>;

type Taken = Result<TradeStatus, Problem>;

#[derive(Clone)]
pub struct Service {
    shared: Arc<Shared>,
    places: Arc<Semaphore>,
}

#[derive(Clone)]
pub struct Caller {
    claims: Arc<Claims>,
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
}

impl Service {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, places: Arc::new(Semaphore::new(MAX_WAITING_CALLS)) }
    }

    /// Gives a call one of the node's places, if one is free.
    pub fn admit(&self, claims: Arc<Claims>) -> Result<Caller, Problem> {
        let place = self.places.clone().try_acquire_owned().map_err(|_| {
            let busy = Problem::new(Code::Overloaded, "The node has too many calls in progress");
            busy.retry_after(Duration::from_millis(100))
        })?;
        Ok(Caller { claims, _place: Arc::new(place) })
    }

    async fn answer<T, R: Into<M>, M, F: Future<Output = Result<R, Problem>>>(
        &self,
        mut request: Request<T>,
        handle: impl FnOnce(Caller, T) -> F,
    ) -> Reply<M> {
        let claims = request.extensions_mut().remove().expect("the server has verified the token");
        let refuse = |problem| to_status(refused(problem));
        let caller = self.admit(claims).map_err(refuse)?;
        let answer = handle(caller.clone(), request.into_inner()).await.map_err(refuse)?;
        Ok(Response::new(answer.into()))
    }

    /// One call of an exchange, which is treated just as if it had come alone.
    pub async fn take(&self, caller: Caller, call: Option<Call>) -> Taken {
        let _keeps_its_place = caller.clone();
        match call {
            Some(Call::Submit(body)) => self.take_submit(caller, body).await,
            Some(Call::SubmitSealed(body)) => self.take_submit_sealed(caller, body).await,
            Some(Call::Instruct(body)) => self.take_instruct(caller, body).await,
            Some(Call::Coordinate(body)) => self.take_coordinate(caller, body).await,
            Some(Call::Cancel(_)) | None => {
                Err(Problem::new(Code::InvalidRequest, "This node does not know that call"))
            }
        }
    }

    async fn take_submit(&self, caller: Caller, body: v1::SubmitRequest) -> Taken {
        caller.acting_for(&body.submitter)?;
        let (until, given) = (until(body.wait, Until::Taken), body.expires_at);
        let trade = Trade::try_from(body)?;
        let errand =
            self.shared.ask(|desk| desk.submit(&trade, expiry(given, desk), &mut rand::rng()))?;
        self.run(errand, until).await
    }

    async fn take_submit_sealed(&self, caller: Caller, body: v1::SubmitSealedRequest) -> Taken {
        let submitter = caller.acting_for(&body.submitter)?;
        let sealed = Sealed::decode(&body.sealed)?;
        self.shared.glance(|_| outline::of_sealed(&sealed))?;
        let errand = self.shared.ask(|desk| desk.submit_sealed(&submitter, sealed))?;
        self.run(errand, until(body.wait, Until::Taken)).await
    }

    async fn take_instruct(&self, caller: Caller, body: v1::InstructRequest) -> Taken {
        caller.acting_for(&body.party)?;
        let (until, given) =
            (until(body.wait, Until::Sequenced), (body.expires_at, body.settle_by));
        let instruction = Instruction::try_from(body)?;
        self.shared.glance(|context| outline::of_instruction(&instruction, context))?;
        let errand = self.shared.ask(|desk| desk.instruct(instruction, term(given, desk)?))?;
        self.run(errand, until).await
    }

    async fn take_coordinate(&self, caller: Caller, body: v1::CoordinateRequest) -> Taken {
        caller.acting_for(&body.coordinator)?;
        let at_least = if body.settle_by == 0 { Until::Taken } else { Until::Sequenced };
        let (until, given) = (until(body.wait, at_least), (body.expires_at, body.settle_by));
        let coordination = Coordination::try_from(body)?;
        let mut errand =
            self.shared.ask(|desk| desk.coordinate(coordination, term(given, desk)?))?;
        let progress = self.shared.run_errand(&mut errand, until).await?;
        if !progress.is_sequenced && !progress.status.state.is_final() {
            let shared = self.shared.clone();
            tokio::spawn(async move {
                shared.see_through(errand).await;
                drop(caller);
            });
        }
        Ok(progress.status)
    }

    async fn run(&self, mut errand: Errand, until: Until) -> Taken {
        Ok(self.shared.run_errand(&mut errand, until).await?.status)
    }
}

fn expiry(given: u64, desk: &Desk) -> Offset {
    if given == 0 { desk.default_expiry() } else { Offset(given) }
}

fn term(expiry_and_settle_by: (u64, u64), desk: &Desk) -> Result<Term, Problem> {
    match expiry_and_settle_by {
        (expires_at, 0) => Ok(Term::Once(expiry(expires_at, desk))),
        (0, settle_by) => Ok(Term::SettleBy(Offset(settle_by))),
        _ => Err(Problem::new(Code::InvalidRequest, "Give `expires_at` or `settle_by`, not both")),
    }
}

fn page_start<T: serde::de::DeserializeOwned>(token: &[u8]) -> Result<Option<T>, Problem> {
    let start = (!token.is_empty()).then(|| decode(token)).transpose();
    start.map_err(|_| {
        Problem::new(Code::InvalidRequest, "The page token is not from an earlier page")
    })
}

fn until(wait: bool, otherwise: Until) -> Until {
    if wait { Until::Final } else { otherwise }
}

#[tonic::async_trait]
impl Ledger for Service {
    async fn submit(&self, request: Request<v1::SubmitRequest>) -> Reply<v1::TradeStatus> {
        self.answer(request, |caller, body| self.take_submit(caller, body)).await
    }

    async fn submit_sealed(
        &self,
        request: Request<v1::SubmitSealedRequest>,
    ) -> Reply<v1::TradeStatus> {
        self.answer(request, |caller, body| self.take_submit_sealed(caller, body)).await
    }

    async fn instruct(&self, request: Request<v1::InstructRequest>) -> Reply<v1::TradeStatus> {
        self.answer(request, |caller, body| self.take_instruct(caller, body)).await
    }

    async fn coordinate(&self, request: Request<v1::CoordinateRequest>) -> Reply<v1::TradeStatus> {
        self.answer(request, |caller, body| self.take_coordinate(caller, body)).await
    }

    type ExchangeStream = ReceiverStream<Result<v1::ExchangeResponse, Status>>;

    async fn exchange(
        &self,
        request: Request<Streaming<v1::ExchangeRequest>>,
    ) -> Reply<Self::ExchangeStream> {
        self.answer(request, async |caller, calls| {
            let (answers, receiver) = mpsc::channel(exchange::MAX_UNSENT_ANSWERS);
            let service = self.clone();
            tokio::spawn(async move {
                let served = exchange::serve(&service, &caller.claims, calls, &answers).await;
                if let Err(status) = served {
                    let _ = answers.send(Err(status)).await;
                }
                drop(caller);
            });
            Ok(ReceiverStream::new(receiver))
        })
        .await
    }

    async fn get_trade(&self, request: Request<v1::GetTradeRequest>) -> Reply<v1::TradeStatus> {
        self.answer(request, async |caller, body| {
            let party = caller.reading(&body.party)?;
            let submitter = optional(&body.submitter)?.unwrap_or_else(|| party.clone());
            let key = TradeKey { submitter, id: body.trade_id.parse()? };
            let expires_at = (body.expires_at > 0).then_some(Offset(body.expires_at));
            self.shared.reach(Offset(body.min_offset)).await?;
            let mut status = self.shared.ask(|desk| desk.status(&party, &key, expires_at))?;
            for confirmer in status.in_flight.iter_mut().flat_map(|it| &mut it.confirmers) {
                confirmer.is_silent = self.shared.hears(&[confirmer.member]).is_err();
            }
            Ok(status)
        })
        .await
    }

    async fn get_receipt(&self, request: Request<v1::GetReceiptRequest>) -> Reply<v1::Receipt> {
        self.answer(request, async |caller, body| {
            let party = caller.reading(&body.party)?;
            let submitter = optional(&body.submitter)?.unwrap_or_else(|| party.clone());
            let key = TradeKey { submitter, id: body.trade_id.parse()? };
            self.shared.reach(Offset(body.min_offset)).await?;
            self.shared.ask(|desk| desk.receipt(&party, &key))
        })
        .await
    }

    async fn get_public_keys(
        &self,
        request: Request<v1::GetPublicKeysRequest>,
    ) -> Reply<v1::PublicKeys> {
        let read = |desk: &Desk, _| desk.public_keys();
        self.answer(request, async |_, _| Ok(self.shared.read(ReadAt::Latest, read).await?.1)).await
    }

    async fn list_instructions(
        &self,
        request: Request<v1::ListInstructionsRequest>,
    ) -> Reply<v1::ListInstructionsResponse> {
        self.answer(request, async |caller, body| {
            self.shared.list_instructions(caller.reading(&body.party)?, body).await
        })
        .await
    }

    async fn get_instruction(
        &self,
        request: Request<v1::GetInstructionRequest>,
    ) -> Reply<v1::InstructionStatus> {
        self.answer(request, async |caller, body| {
            let party = caller.reading(&body.party)?;
            let key = TradeKey { submitter: body.coordinator.parse()?, id: body.trade_id.parse()? };
            self.shared.reach(Offset(body.min_offset)).await?;
            self.shared.ask(|desk| desk.instruction(&party, &key, &|it| self.shared.is_silent(it)))
        })
        .await
    }

    async fn cancel_instruction(
        &self,
        request: Request<v1::CancelInstructionRequest>,
    ) -> Reply<v1::InstructionStatus> {
        self.answer(request, async |caller, body| {
            let party = caller.acting_for(&body.party)?;
            let key = TradeKey { submitter: body.coordinator.parse()?, id: body.trade_id.parse()? };
            self.shared.reach(Offset(body.min_offset)).await?;
            self.shared.cancel_instruction(&party, &key).await
        })
        .await
    }

    async fn set_mandates(
        &self,
        request: Request<v1::SetMandatesRequest>,
    ) -> Reply<v1::SetMandatesResponse> {
        self.answer(request, async |caller, body| {
            let grantor = caller.acting_for(&body.grantor)?;
            let (revoke, grant) = (try_convert_all(body.revoke)?, try_convert_all(body.grant)?);
            let id = Some(body.change_id).filter(|id| !id.is_empty());
            let id = id.unwrap_or_else(|| rand::random::<u128>().to_string());
            let prepare = |desk: &Desk| {
                desk.change_mandates(&grantor, &revoke, &grant, &id, expiry(body.expires_at, desk))
            };
            let offset = self.shared.change_mandates(prepare).await?;
            Ok(v1::SetMandatesResponse { offset: offset.0 })
        })
        .await
    }

    async fn list_mandates(
        &self,
        request: Request<v1::ListMandatesRequest>,
    ) -> Reply<v1::ListMandatesResponse> {
        self.answer(request, async |caller, body| {
            let (grantor, grantee) = (caller.reading(&body.grantor)?, optional(&body.grantee)?);
            let list = move |desk: &Desk, _| desk.mandates(&grantor, grantee.as_ref());
            let (offset, mandates) = self.shared.read(ReadAt::Latest, list).await?;
            Ok(v1::ListMandatesResponse { offset: offset.0, mandates: convert_all(mandates) })
        })
        .await
    }

    type FollowUpdatesStream = ReceiverStream<Result<v1::UpdateBatch, Status>>;

    async fn follow_updates(
        &self,
        request: Request<v1::FollowUpdatesRequest>,
    ) -> Reply<Self::FollowUpdatesStream> {
        self.answer(request, async |caller, body| {
            let (party, after) = (caller.reading(&body.party)?, Offset(body.after));
            self.shared.ask(|desk| Ok(desk.check_hosts(&party)?))?;
            let (batches, receiver) = mpsc::channel(1);
            let shared = self.shared.clone();
            tokio::spawn(async move {
                tokio::select! {
                    Err(problem) = shared.follow(&caller.claims, &party, after, body.allegements, &batches) => {
                        let _ = batches.send(Err(to_status(problem))).await;
                    }
                    () = batches.closed() => {}
                }
                drop(caller);
            });
            Ok(ReceiverStream::new(receiver))
        })
        .await
    }

    async fn list_trades_in_flight(
        &self,
        request: Request<v1::ListTradesInFlightRequest>,
    ) -> Reply<v1::ListTradesInFlightResponse> {
        self.answer(request, async |caller, body| {
            self.shared.list_trades_in_flight(caller.reading(&body.party)?).await
        })
        .await
    }

    async fn list_updates(
        &self,
        request: Request<v1::ListUpdatesRequest>,
    ) -> Reply<v1::ListUpdatesResponse> {
        self.answer(request, async |caller, body| {
            let (party, from) = (caller.reading(&body.party)?, page_start(&body.page_token)?);
            self.shared.list_updates(party, from, body.page_size).await
        })
        .await
    }

    async fn get_balances(
        &self,
        request: Request<v1::GetBalancesRequest>,
    ) -> Reply<v1::GetBalancesResponse> {
        self.answer(request, async |caller, body| {
            let (party, instrument) = (caller.reading(&body.party)?, optional(&body.instrument)?);
            let holdings = Holdings { party, instrument, as_issuer: body.as_issuer };
            let read = move |desk: &Desk, at| desk.balances(&holdings, at);
            let (offset, balances) = self.shared.read(body.at.into(), read).await?;
            Ok(v1::GetBalancesResponse { offset: offset.0, balances: convert_all(balances) })
        })
        .await
    }

    async fn list_contracts(
        &self,
        request: Request<v1::ListContractsRequest>,
    ) -> Reply<v1::ListContractsResponse> {
        self.answer(request, async |caller, body| {
            let (party, instrument) = (caller.reading(&body.party)?, optional(&body.instrument)?);
            let holdings = Holdings { party, instrument, as_issuer: body.as_issuer };
            let page_size = match body.page_size {
                0 => DEFAULT_PAGE_SIZE,
                size => size.min(MAX_PAGE_SIZE),
            };
            let cursor = page_start::<Cursor>(&body.page_token)?;
            let at = cursor.as_ref().map_or(body.at.into(), |it| ReadAt::Exactly(it.offset));
            let read = move |desk: &Desk, at| {
                desk.contracts(&holdings, at, cursor.as_ref(), page_size as usize)
            };
            let (offset, page) = self.shared.read(at, read).await?;
            Ok(v1::ListContractsResponse {
                offset: offset.0,
                contracts: convert_all(page.contracts),
                next_page_token: page.next.map(|next| encode(&next)).unwrap_or_default().into(),
            })
        })
        .await
    }

    async fn get_reconciliation(
        &self,
        request: Request<v1::GetReconciliationRequest>,
    ) -> Reply<v1::GetReconciliationResponse> {
        self.answer(request, async |caller, body| {
            let comparisons = self.shared.comparisons(&caller.reading(&body.party)?)?;
            Ok(v1::GetReconciliationResponse { comparisons: convert_all(comparisons) })
        })
        .await
    }

    async fn get_registry(
        &self,
        request: Request<v1::GetRegistryRequest>,
    ) -> Reply<v1::GetRegistryResponse> {
        let registry = |desk: &Desk| {
            let context = desk.context();
            Ok(v1::GetRegistryResponse::new(&context.registry(), desk.offset(), context.me()))
        };
        self.answer(request, async |_, _| self.shared.ask(registry)).await
    }

    async fn get_access(
        &self,
        request: Request<v1::GetAccessRequest>,
    ) -> Reply<v1::GetAccessResponse> {
        self.answer(request, async |caller, _| self.shared.access(&caller.claims)).await
    }

    async fn get_offset(
        &self,
        request: Request<v1::GetOffsetRequest>,
    ) -> Reply<v1::GetOffsetResponse> {
        self.answer(request, async |_, _| self.shared.offset_and_lag()).await
    }
}

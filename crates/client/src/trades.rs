//! The three ways in, and a trade's status.

use api::v1::exchange_request::Call;
use api::{convert_all, term_fields, v1};
use bytes::Bytes;
use ledger::{
    Code, Coordination, Instruction, Offset, Party, Problem, Term, Trade, TradeKey, TradeStatus,
};
use parking_lot::Mutex;
use seal::Registry;

use crate::Client;
use crate::client::rpc;
use crate::retry::Backoff;

/// When a call that hands in a trade returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Once the trade has committed, aborted or expired.
    ForOutcome,
    /// Once the node has taken it. A crash of the node can still lose it, so ask again later.
    No,
}

/// Anything that a client can hand in under a trade id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// A whole trade, sealed here, so that the node sees only the legs that concern it.
    Sealed(Trade),
    /// A whole trade for the node to seal. Every leg must concern a party that it hosts.
    Plain(Trade),
    /// One party's side of a trade that nobody knows as a whole.
    Instruction(Instruction),
    /// Has the node submit an instructed trade, once every side has instructed.
    Coordination(Coordination),
}

impl Order {
    pub fn key(&self) -> &TradeKey {
        match self {
            Self::Sealed(trade) | Self::Plain(trade) => &trade.key,
            Self::Instruction(instruction) => &instruction.key,
            Self::Coordination(coordination) => &coordination.key,
        }
    }
}

impl From<Trade> for Order {
    fn from(trade: Trade) -> Self {
        Self::Sealed(trade)
    }
}

impl From<Instruction> for Order {
    fn from(instruction: Instruction) -> Self {
        Self::Instruction(instruction)
    }
}

impl From<Coordination> for Order {
    fn from(coordination: Coordination) -> Self {
        Self::Coordination(coordination)
    }
}

/// Asks what became of a trade, as `party` sees it.
#[derive(Clone, Debug)]
pub struct TradeQuery {
    pub party: Party,
    pub key: TradeKey,
    /// With the trade's expiry, the submitter's node can answer that it was refused.
    pub expires_at: Option<Offset>,
    /// The call waits until the node has read this far.
    pub min_offset: Option<Offset>,
}

impl TradeQuery {
    pub fn new(party: &Party, key: &TradeKey) -> Self {
        Self { party: party.clone(), key: key.clone(), expires_at: None, min_offset: None }
    }
}

impl Client {
    /// Hands in an order, and sends it again under the same id until its outcome is final.
    ///
    /// It outlasts any outage, so wrap it in a timeout if you must give up. It fails only with a
    /// problem that no retry can cure. To carry on after a restart of your own, store an
    /// [`expiry`](Self::expiry) with the order, and use [`settle_with_expiry`](Self::settle_with_expiry).
    pub async fn settle(&self, order: impl Into<Order>) -> Result<TradeStatus, Problem> {
        let expires_at = persist(|| self.expiry()).await?;
        self.settle_with_expiry(&order.into(), expires_at).await
    }

    /// [`settle`](Self::settle), with an expiry that the caller has fixed. The nodes do not try again
    /// after an abort: for that, [`instruct`](Self::instruct) with [`Term::SettleBy`].
    pub async fn settle_with_expiry(
        &self,
        order: &Order,
        expires_at: Offset,
    ) -> Result<TradeStatus, Problem> {
        let wait = Wait::ForOutcome;
        let Order::Sealed(trade) = order else {
            return until_final(|| self.send(order, expires_at, wait)).await;
        };
        // Sealing is the costly part, and retries come when time is short.
        let kept = Mutex::new(None);
        until_final(|| self.send_kept(trade, &kept, expires_at, wait)).await
    }

    /// Hands in an order once. To retry, give the same order and the same expiry.
    pub async fn send(
        &self,
        order: &Order,
        expires_at: Offset,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        match order {
            Order::Sealed(trade) => self.submit_sealed(trade, expires_at, wait).await,
            Order::Plain(trade) => self.submit_plain(trade, expires_at, wait).await,
            Order::Instruction(side) => self.instruct(side, expires_at, wait).await,
            Order::Coordination(sides) => self.coordinate(sides, expires_at, wait).await,
        }
    }

    /// Sends an [`Order::Sealed`].
    pub async fn submit_sealed(
        &self,
        trade: &Trade,
        expires_at: Offset,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        self.send_kept(trade, &Mutex::new(None), expires_at, wait).await
    }

    /// Sends what is `kept` of an earlier sealing, if there is any and its keys are still good.
    async fn send_kept(
        &self,
        trade: &Trade,
        kept: &Mutex<Option<Bytes>>,
        expires_at: Offset,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        let mut may_seal_again = true;
        loop {
            let earlier = kept.lock().clone();
            let sealed = match earlier {
                Some(sealed) => sealed,
                None => self.seal(trade, expires_at).await?,
            };
            *kept.lock() = Some(sealed.clone());
            let answer = self.send_sealed(&trade.key.submitter, sealed, wait).await;
            if !is_stale(&answer) || !std::mem::take(&mut may_seal_again) {
                return answer;
            }
            *kept.lock() = None;
        }
    }

    /// Sends an [`Order::Plain`].
    pub async fn submit_plain(
        &self,
        trade: &Trade,
        expires_at: Offset,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        let request = v1::SubmitRequest {
            submitter: trade.key.submitter.to_string(),
            trade_id: trade.key.id.to_string(),
            legs: convert_all(trade.legs.iter().cloned()),
            expires_at: fixed(expires_at),
            wait: wait == Wait::ForOutcome,
        };
        self.status(self.hand_in(Call::Submit(request)).await?)
    }

    /// Sends an [`Order::Instruction`], with an expiry or with [`Term::SettleBy`].
    pub async fn instruct(
        &self,
        instruction: &Instruction,
        term: impl Into<Term>,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        // A leg that is not the party's own must not reach its node, even to be refused there.
        instruction.check()?;
        let (expires_at, settle_by) = term_fields(term.into());
        let sides = instruction.sides.as_ref();
        let request = v1::InstructRequest {
            party: instruction.party.to_string(),
            coordinator: instruction.key.submitter.to_string(),
            trade_id: instruction.key.id.to_string(),
            legs: convert_all(instruction.legs.iter().cloned()),
            sides: sides.iter().flat_map(|it| &it.parties).map(Party::to_string).collect(),
            sides_secret: sides.map(|it| it.secret.as_str().into()).unwrap_or_default(),
            expires_at,
            settle_by,
            wait: wait == Wait::ForOutcome,
        };
        self.status(self.hand_in(Call::Instruct(request)).await?)
    }

    /// Sends an [`Order::Coordination`], with an expiry or with [`Term::SettleBy`].
    pub async fn coordinate(
        &self,
        coordination: &Coordination,
        term: impl Into<Term>,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        let (expires_at, settle_by) = term_fields(term.into());
        let request = v1::CoordinateRequest {
            coordinator: coordination.key.submitter.to_string(),
            trade_id: coordination.key.id.to_string(),
            sides: coordination.sides.iter().map(Party::to_string).collect(),
            expires_at,
            settle_by,
            wait: wait == Wait::ForOutcome,
        };
        self.status(self.hand_in(Call::Coordinate(request)).await?)
    }

    pub async fn trade(&self, query: &TradeQuery) -> Result<TradeStatus, Problem> {
        let request = v1::GetTradeRequest {
            party: query.party.to_string(),
            submitter: query.key.submitter.to_string(),
            trade_id: query.key.id.to_string(),
            expires_at: query.expires_at.map_or(0, fixed),
            min_offset: query.min_offset.max(self.floor()).unwrap_or_default().0,
        };
        self.status(self.call(request, rpc!(get_trade)).await?)
    }

    /// Encrypts each recipient's view. Nothing is sent, except perhaps for a newer registry.
    pub async fn seal(&self, trade: &Trade, expires_at: Offset) -> Result<Bytes, Problem> {
        let (key, channels) = (&self.shared.sealing_key, &self.shared.channels);
        let seal = |registry: &Registry| {
            seal::seal(trade, expires_at, registry, key, channels, &mut rand::rng())
                .map(|it| it.encode())
        };
        let lacks_a_name = |sealed: &Result<_, Problem>| {
            matches!(
                sealed,
                Err(Problem { code: Code::UnknownParty | Code::UnknownInstrument, .. })
            )
        };
        let mut sealed = seal(&*self.registry().await?);
        if lacks_a_name(&sealed) {
            sealed = seal(&*self.refresh_registry().await?);
        }
        if lacks_a_name(&sealed) {
            // That fetch may have begun before this call did, or have gone to a replica that lags.
            sealed = seal(&self.clone().fetch_registry(true).await?.0);
        }
        sealed.map(Bytes::from)
    }

    /// Hands in what [`seal`](Self::seal) made. After [`Code::StaleRegistry`], seal it again.
    pub async fn send_sealed(
        &self,
        submitter: &Party,
        sealed: Bytes,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        let (submitter, wait) = (submitter.to_string(), wait == Wait::ForOutcome);
        let request = v1::SubmitSealedRequest { submitter, sealed, wait };
        let answer = self.hand_in(Call::SubmitSealed(request)).await;
        if is_stale(&answer) {
            self.shared.registry.forget_if(|_| true);
        }
        self.status(answer?)
    }

    fn status(&self, answer: v1::TradeStatus) -> Result<TradeStatus, Problem> {
        self.observe(answer.offset);
        answer.try_into()
    }
}

fn is_stale<T>(answer: &Result<T, Problem>) -> bool {
    answer.as_ref().is_err_and(|problem| problem.code == Code::StaleRegistry)
}

/// On the wire, 0 would ask the node for a new expiry at each send.
fn fixed(expires_at: Offset) -> u64 {
    expires_at.0.max(1)
}

/// Repeats a call for as long as it fails in a way that a retry can cure.
async fn persist<T, F>(call: impl Fn() -> F) -> Result<T, Problem>
where
    F: Future<Output = Result<T, Problem>>,
{
    let mut backoff = Backoff::default();
    loop {
        match call().await {
            Err(problem) if problem.retryable() => {
                tracing::debug!(%problem, "trying again");
                backoff.wait(problem.retry_after).await;
            }
            result => return result,
        }
    }
}

/// Sends again rather than asking by id, since only a send tells this order from another that has
/// taken its id.
async fn until_final<F>(send: impl Fn() -> F) -> Result<TradeStatus, Problem>
where
    F: Future<Output = Result<TradeStatus, Problem>>,
{
    let mut backoff = Backoff::default();
    loop {
        match persist(&send).await? {
            status if status.state.is_final() => return Ok(status),
            _ => backoff.wait(None).await,
        }
    }
}

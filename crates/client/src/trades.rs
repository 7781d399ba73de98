//! The three ways in, and a trade's status.

use std::time::{Duration, Instant};

use api::v1::exchange_request::Call;
use api::{DeadlineFields, convert_all, start_fields, v1};
use bytes::Bytes;
use ledger::{
    Code, Controls, Coordination, Instruction, Offset, Party, Problem, Term, Trade, TradeKey,
    TradeState, TradeStatus, Until,
};
use parking_lot::Mutex;
use seal::{Draft, Sealed};

use crate::client::rpc;
use crate::doubt::Doubt;
use crate::registry::KnownNames;
use crate::retry::Backoff;
use crate::{Client, DEFAULT_LIFETIME};
/// For how long trades are sealed under one ephemeral key. It bounds what a look into the client's memory reveals.
const KEY_PERIOD: Duration = Duration::from_secs(600);

tokio::task_local! {
    /// The span from which [`Client::give_time`] has reckoned the deadline of the call that is being made.
    static SPAN: Option<Duration>;
}

/// When a call that hands in a trade returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Once the trade has committed, aborted or expired.
    ForOutcome,
    /// Once the log has it, so that either replica sees it through.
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
    /// A whole trade or an instruction, in which what a sender receives pays for what it sends.
    NetFunded(Box<Self>),
}

impl Order {
    pub fn key(&self) -> &TradeKey {
        match self {
            Self::Sealed(trade) | Self::Plain(trade) => &trade.key,
            Self::Instruction(instruction) => &instruction.key,
            Self::Coordination(coordination) => &coordination.key,
            Self::NetFunded(order) => order.key(),
        }
    }

    pub fn net_funded(order: impl Into<Self>) -> Self {
        Self::NetFunded(Box::new(order.into()))
    }

    /// Returns the order itself, and whether it is funded net.
    fn unwrapped(&self) -> (&Self, bool) {
        match self {
            Self::NetFunded(order) => (order.unwrapped().0, true),
            order => (order, false),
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
    /// It outlasts any outage, so wrap it in a timeout if you must give up. It fails only when a try
    /// meets a problem that no retry can cure, such as a token that has run out. If an earlier try may
    /// have gone out, the code is then `UNAVAILABLE`, and the message has the cause, the id and the expiry.
    /// To carry on after a restart of your own, store an [`expiry`](Self::expiry) with the order, and
    /// use [`settle_with_expiry`](Self::settle_with_expiry).
    pub async fn settle(&self, order: impl Into<Order>) -> Result<TradeStatus, Problem> {
        let order = order.into();
        let (expires_at, status) = self.attempt(&order).await?;
        let send = async |it: Self| it.settle_with_expiry(&order, expires_at).await;
        self.close_if_refused(expires_at, status, send).await
    }

    /// As [`settle`](Self::settle), but a refusal leaves the id free for a later expiry. It also returns the one
    /// that it chose.
    pub async fn attempt(&self, order: &Order) -> Result<(Offset, TradeStatus), Problem> {
        let expires_at = persist(|| self.expiry()).await?;
        let last = Mutex::new(expires_at);
        let send = |expires_at| {
            *last.lock() = expires_at;
            self.settle_with_expiry(order, expires_at)
        };
        let status = self.give_time(order.key(), None, expires_at, send).await?;
        Ok((last.into_inner(), status))
    }

    /// Makes a refusal final, for an order whose caller would get a later expiry by making the same call again.
    /// For that, `send` repeats the call with the client that it is given. Any other `status` is returned as it is.
    pub async fn close_if_refused<F: Future<Output = Result<TradeStatus, Problem>>>(
        &self,
        expires_at: Offset,
        status: TradeStatus,
        send: impl FnOnce(Self) -> F,
    ) -> Result<TradeStatus, Problem> {
        if !has_missed(&status, expires_at) {
            return Ok(status);
        }
        Box::pin(send(self.closing_ids())).await
    }

    /// Calls `send` with a `deadline` that has just been reckoned as `span` from [now](Self::now).
    /// An instruction or a coordination that `send` makes tells the node of that span.
    ///
    /// A refusal is final only if no earlier send of the id had a later deadline, and a clock that
    /// was behind gives one that is too early. So a refusal is passed on only once the clock, read
    /// afresh, agrees that the node has read through all of `span`. Otherwise `send` is called again,
    /// with the deadline that it should have had.
    ///
    /// A repeat with the same span is safe, and keeps the first call's deadline. One with another is an `ID_CONFLICT`.
    /// No span stands for [`DEFAULT_LIFETIME`], or else for whichever deadline stands.
    pub async fn give_time<F>(
        &self,
        key: &TradeKey,
        span: impl Into<Option<Duration>>,
        deadline: Offset,
        send: impl Fn(Offset) -> F,
    ) -> Result<TradeStatus, Problem>
    where
        F: Future<Output = Result<TradeStatus, Problem>>,
    {
        let (began, mut backoff) = (Instant::now(), Backoff::default());
        let (named, mut deadline) = (span.into(), deadline);
        let span = named.unwrap_or(DEFAULT_LIFETIME);
        loop {
            let status = match SPAN.scope(named, async { send(deadline).await }).await {
                Err(Problem { standing_deadline: Some(it), .. })
                    if it.at != deadline && named.is_none() =>
                {
                    deadline = it.at;
                    continue;
                }
                answer => answer?,
            };
            if !has_missed(&status, deadline) {
                return Ok(status);
            }
            let now = persist(|| self.read_clock()).await.map_err(|last| {
                let doubt = Doubt::default();
                doubt.raise();
                doubt.explain_order(last, key, deadline.into())
            })?;
            let due = now.minus(began.elapsed()).plus(span);
            if due <= status.offset {
                return Ok(status);
            }
            deadline = deadline.max(due);
            self.shared.clock.forget_if(|_| true);
            backoff.wait(None).await;
        }
    }

    /// [`settle`](Self::settle), with an expiry that the caller has fixed. The nodes do not try again
    /// after an abort: for that, [`instruct`](Self::instruct) with [`Term::SettleBy`].
    pub async fn settle_with_expiry(
        &self,
        order: &Order,
        expires_at: Offset,
    ) -> Result<TradeStatus, Problem> {
        // Sealing is the costly part, and retries come when time is short.
        let (kept, doubt, wait) = (Mutex::new(None), Doubt::default(), Wait::ForOutcome);
        let send = || self.try_order(order, &kept, expires_at, wait, &doubt);
        let mut backoff = Backoff::default();
        // It sends again rather than ask by id, since only a send tells this order from another that
        // has taken its id.
        loop {
            match persist(&send).await {
                Ok(status) if status.state.is_final() => return Ok(status),
                Ok(_) => doubt.raise(),
                Err(last) => return Err(doubt.explain_order(last, order.key(), expires_at.into())),
            }
            backoff.wait(None).await;
        }
    }

    /// Hands in an order once. To retry, give the same order and the same expiry.
    pub async fn send(
        &self,
        order: &Order,
        expires_at: Offset,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        let doubt = Doubt::default();
        let answer = self.try_order(order, &Mutex::new(None), expires_at, wait, &doubt).await;
        answer.map_err(|last| doubt.explain_order(last, order.key(), expires_at.into()))
    }

    /// Sends an [`Order::Sealed`].
    pub async fn submit_sealed(
        &self,
        trade: &Trade,
        expires_at: Offset,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        let doubt = Doubt::default();
        let answer =
            self.try_kept((trade, false), &Mutex::new(None), expires_at, wait, &doubt).await;
        answer.map_err(|last| doubt.explain_order(last, &trade.key, expires_at.into()))
    }

    /// Sends an [`Order::Plain`].
    pub async fn submit_plain(
        &self,
        trade: &Trade,
        expires_at: Offset,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        self.send_call(submit_call(trade, expires_at, false, wait), &trade.key, expires_at.into())
            .await
    }

    /// Sends an [`Order::Instruction`], with an expiry or with [`Term::SettleBy`].
    pub async fn instruct(
        &self,
        instruction: &Instruction,
        term: impl Into<Term>,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        self.instruct_with(instruction, term.into(), Controls::default(), wait).await
    }

    /// The same with a settlement date, a hold, a priority, net funding or netting.
    pub async fn instruct_with(
        &self,
        instruction: &Instruction,
        term: Term,
        controls: Controls,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        controls.check(term)?;
        self.send_call(instruct_call(instruction, term, controls, wait)?, &instruction.key, term)
            .await
    }

    /// Sends an [`Order::Coordination`], with an expiry or with [`Term::SettleBy`].
    pub async fn coordinate(
        &self,
        coordination: &Coordination,
        term: impl Into<Term>,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        self.coordinate_with(coordination, term.into(), false, wait).await
    }

    /// The same. With `netting`, the trade may settle in a batch if all of its sides allow that too.
    pub async fn coordinate_with(
        &self,
        coordination: &Coordination,
        term: Term,
        netting: bool,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        self.coordinate_under(coordination, term, Controls { netting, ..Controls::default() }, wait)
            .await
    }

    /// The same with the `netting` and the `until` of these controls. A coordination has no others.
    pub async fn coordinate_under(
        &self,
        coordination: &Coordination,
        term: Term,
        controls: Controls,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        let call = coordinate_call(coordination, term, controls, wait);
        self.send_call(call, &coordination.key, term).await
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

    fn sealing_key_of(&self, submitter: &Party) -> Result<seal::SealingKey, Problem> {
        let keyless =
            || crate::problems::bad_profile("it has no `sealing_key` to seal a trade with");
        let own = self.shared.sealing_key.as_ref().ok_or_else(keyless)?;
        Ok(if self.shared.is_participants {
            seal::sealing_key_of(submitter, own)
        } else {
            own.clone()
        })
    }

    /// Encrypts each recipient's view. Nothing is sent, except perhaps for a newer registry.
    pub async fn seal(&self, trade: &Trade, expires_at: Offset) -> Result<Bytes, Problem> {
        self.seal_with(trade, expires_at, false).await
    }

    /// It does the same, and with `net_funding` lets what a sender receives pay for what it sends.
    pub async fn seal_with(
        &self,
        trade: &Trade,
        expires_at: Offset,
        net_funding: bool,
    ) -> Result<Bytes, Problem> {
        let (key, channels) = (&self.sealing_key_of(&trade.key.submitter)?, &self.shared.channels);
        channels.enter_period(self.shared.created_at.elapsed().as_secs() / KEY_PERIOD.as_secs());
        let seal = |KnownNames { registry, resumptions, .. }: &KnownNames| {
            let rng = &mut rand::rng();
            let mut draft = Draft::of_trade(trade, expires_at, &registry.directory, key, rng)?;
            if net_funding {
                draft.fund_net(registry.roster.protocol())?;
            }
            draft
                .encrypt(registry, channels, rng)
                .map(|it| Sealed { resumptions: Some(*resumptions), ..it }.encode())
        };
        self.with_names(seal).await.map(Bytes::from)
    }

    /// Hands in what [`seal`](Self::seal) made. After [`Code::StaleRegistry`], seal it again.
    /// That code comes with the next call, if this one must say that its outcome is not known.
    pub async fn send_sealed(
        &self,
        submitter: &Party,
        sealed: Bytes,
        wait: Wait,
    ) -> Result<TradeStatus, Problem> {
        let doubt = Doubt::default();
        let answer = self.try_sealed(submitter, sealed, wait, &doubt).await;
        answer.map_err(|last| {
            doubt.explain(last, "Its id and its expiry are those that it was sealed with.")
        })
    }

    async fn send_call(
        &self,
        call: Call,
        key: &TradeKey,
        term: Term,
    ) -> Result<TradeStatus, Problem> {
        let doubt = Doubt::default();
        let answer = self.hand_in(call, &doubt).await;
        self.status(answer.map_err(|last| doubt.explain_order(last, key, term))?)
    }

    /// This and the next two fail with the problem of their last try.
    async fn try_order(
        &self,
        order: &Order,
        kept: &Mutex<Option<Bytes>>,
        expires_at: Offset,
        wait: Wait,
        doubt: &Doubt,
    ) -> Result<TradeStatus, Problem> {
        let (order, net_funding) = order.unwrapped();
        let call = match order {
            Order::Sealed(trade) => {
                return self.try_kept((trade, net_funding), kept, expires_at, wait, doubt).await;
            }
            Order::Plain(trade) => submit_call(trade, expires_at, net_funding, wait),
            Order::Instruction(side) => {
                let controls = Controls { net_funding, ..Controls::default() };
                instruct_call(side, expires_at.into(), controls, wait)?
            }
            Order::Coordination(sides) if !net_funding => {
                coordinate_call(sides, expires_at.into(), Controls::default(), wait)
            }
            Order::Coordination(_) | Order::NetFunded(_) => {
                let rule = "Each side chooses net funding in its own instruction, and a coordinator cannot";
                return Err(Problem::new(Code::InvalidRequest, rule));
            }
        };
        self.status(self.hand_in(call, doubt).await?)
    }

    /// Sends what is `kept` of an earlier sealing, if there is any and its keys are still good.
    async fn try_kept(
        &self,
        (trade, net_funding): (&Trade, bool),
        kept: &Mutex<Option<Bytes>>,
        expires_at: Offset,
        wait: Wait,
        doubt: &Doubt,
    ) -> Result<TradeStatus, Problem> {
        let mut may_seal_again = true;
        loop {
            let earlier = kept.lock().clone();
            let sealed = match earlier {
                Some(sealed) => sealed,
                None => self.seal_with(trade, expires_at, net_funding).await?,
            };
            *kept.lock() = Some(sealed.clone());
            let answer = self.try_sealed(&trade.key.submitter, sealed, wait, doubt).await;
            if !is_stale(&answer) || !std::mem::take(&mut may_seal_again) {
                return answer;
            }
            *kept.lock() = None;
        }
    }

    async fn try_sealed(
        &self,
        submitter: &Party,
        sealed: Bytes,
        wait: Wait,
        doubt: &Doubt,
    ) -> Result<TradeStatus, Problem> {
        let (submitter, wait) = (submitter.to_string(), wait == Wait::ForOutcome);
        let request = v1::SubmitSealedRequest { submitter, sealed, wait, close_if_refused: false };
        let answer = self.hand_in(Call::SubmitSealed(request), doubt).await;
        if is_stale(&answer) {
            self.shared.registry.forget_if(|_| true);
            self.shared.whole_registry.forget_if(|_| true);
        }
        self.status(answer?)
    }

    pub(crate) fn status(&self, answer: v1::TradeStatus) -> Result<TradeStatus, Problem> {
        self.observe(answer.offset);
        answer.try_into()
    }
}

fn submit_call(trade: &Trade, expires_at: Offset, net_funding: bool, wait: Wait) -> Call {
    Call::Submit(v1::SubmitRequest {
        net_funding,
        submitter: trade.key.submitter.to_string(),
        trade_id: trade.key.id.to_string(),
        legs: convert_all(trade.legs.iter().cloned()),
        expires_at: fixed(expires_at),
        wait: wait == Wait::ForOutcome,
        close_if_refused: false,
    })
}

pub(crate) fn instruct_call(
    instruction: &Instruction,
    term: Term,
    controls: Controls,
    wait: Wait,
) -> Result<Call, Problem> {
    // A leg that is not the party's own must not reach its node, even to be refused there.
    instruction.check()?;
    let DeadlineFields { expires_at, expires_in_us, settle_by, settle_within_us, settle_by_date } =
        deadline_fields(term, controls.until);
    let ((settle_from, settle_date), sides) = (start_fields(&controls), instruction.sides.as_ref());
    Ok(Call::Instruct(v1::InstructRequest {
        settle_from,
        settle_date,
        hold: controls.is_held,
        net_funding: controls.net_funding,
        netting: controls.netting,
        priority: v1::Priority::from(controls.priority).into(),
        party: instruction.party.to_string(),
        coordinator: instruction.key.submitter.to_string(),
        trade_id: instruction.key.id.to_string(),
        legs: convert_all(instruction.legs.iter().cloned()),
        sides: sides.iter().flat_map(|it| &it.parties).map(Party::to_string).collect(),
        sides_secret: sides.map(|it| it.secret.as_str().into()).unwrap_or_default(),
        expires_at,
        expires_in_us,
        settle_by,
        settle_within_us,
        settle_by_date,
        wait: wait == Wait::ForOutcome,
        close_if_refused: false,
    }))
}

pub(crate) fn coordinate_call(
    coordination: &Coordination,
    term: Term,
    controls: Controls,
    wait: Wait,
) -> Call {
    let DeadlineFields { expires_at, expires_in_us, settle_by, settle_within_us, settle_by_date } =
        deadline_fields(term, controls.until);
    Call::Coordinate(v1::CoordinateRequest {
        netting: controls.netting,
        coordinator: coordination.key.submitter.to_string(),
        trade_id: coordination.key.id.to_string(),
        sides: coordination.sides.iter().map(Party::to_string).collect(),
        expires_at,
        expires_in_us,
        settle_by,
        settle_within_us,
        settle_by_date,
        wait: wait == Wait::ForOutcome,
        close_if_refused: false,
    })
}

fn deadline_fields(term: Term, given: Until) -> DeadlineFields {
    let reckoned = SPAN.try_with(|it| *it).ok().flatten();
    DeadlineFields::new(term, reckoned.map_or(given, Until::Span))
}

/// A refusal that comes before the deadline is of an instruction that has ended, which none can revive.
fn has_missed(status: &TradeStatus, deadline: Offset) -> bool {
    matches!(status.state, TradeState::Refused | TradeState::Overloaded)
        && deadline <= status.offset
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

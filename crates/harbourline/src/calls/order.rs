//! Handing in an order, and showing what became of it.

use std::cell::Cell;
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use client::{Client, DEFAULT_LIFETIME, Order, Wait};
use ledger::{
    Code, Controls, InstructionState, Leg, Offset, Problem, Term, Trade, TradeId, TradeKey,
    TradeState, TradeStatus,
};

use super::dates::{When, exact_time};
use super::{Connection, instructions, render};
use crate::failure::Failure;
use crate::output::Output;
use crate::process::interruption;

#[derive(clap::Args)]
pub struct Sending {
    /// Answer once the node has taken it, rather than with the outcome
    #[arg(long)]
    no_wait: bool,
    /// How long it may take to be sequenced [default: 30s]
    #[arg(long, value_parser = humantime::parse_duration, value_name = "SPAN")]
    expires_in: Option<Duration>,
    /// The last offset at which it may be sequenced. For a retry, give that of the first try
    #[arg(long, value_name = "OFFSET", conflicts_with = "expires_in")]
    expires_at: Option<u64>,
}

/// For the commands that instruct or coordinate.
#[derive(clap::Args)]
pub struct Instructing {
    /// Answer at once, and leave the nodes to wait for funds and for each other, and to try again,
    /// for this long. Every side and the coordinator must give it
    #[arg(long, value_parser = humantime::parse_duration, value_name = "SPAN")]
    #[arg(conflicts_with_all = ["expires_in", "expires_at"])]
    settle_within: Option<Duration>,
    /// The same, until a time with its zone, such as 2027-03-01T16:00:00Z, or the close of a date
    #[arg(long, value_name = "WHEN")]
    #[arg(conflicts_with_all = ["expires_in", "expires_at", "settle_within"])]
    settle_by: Option<When>,
    #[command(flatten)]
    sending: Sending,
}

impl Instructing {
    pub async fn send(
        self,
        order: Order,
        mut controls: Controls,
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let (client, key) = (&connection.client, order.key());
        let deadline = match (self.settle_within, self.settle_by) {
            (Some(span), _) => Deadline::Within(Some(span)),
            (_, Some(when)) => {
                let (at, until) = when.deadline();
                controls.until = until;
                Deadline::At(at)
            }
            (None, None) => {
                controls.check(Term::Once(Offset::MAX))?;
                let order = if controls.net_funding { Order::net_funded(order) } else { order };
                return self.sending.send(order, connection, output).await;
            }
        };
        let send = async |client: Client, settle_by| match &order {
            Order::Instruction(side) => {
                client.instruct_with(side, Term::SettleBy(settle_by), controls, Wait::No).await
            }
            Order::Coordination(sides) => {
                client.coordinate_under(sides, Term::SettleBy(settle_by), controls, Wait::No).await
            }
            _ => unreachable!("a whole trade is not instructed"),
        };
        let (settle_by, taken) = deadline.hand_in(&order, connection, &send, pending()).await?;
        let date = controls.until.date();
        let option = |time| match date.filter(|_| time == settle_by) {
            Some(date) => format!("--settle-by {date}"),
            None => format!("--settle-by {}", exact_time(time)),
        };
        let shown_deadline = Some(settle_by).filter(|_| date.is_none());
        let advise = |problem| advise(problem, key, settle_by, option);
        let taken = taken.map_err(advise)?;
        if matches!(taken.state, TradeState::Refused | TradeState::Overloaded) {
            return show(key, shown_deadline, &taken, client, output).await;
        }
        let status = client.instruction(connection.party()?, key).await;
        if status.as_ref().is_err_and(|it| it.code == Code::PermissionDenied) {
            return show(key, shown_deadline, &taken, client, output).await;
        }
        let status = status.map_err(|problem| {
            let message = format!("It has been taken, but its status cannot be read: {problem}");
            advise(Problem { message, ..Code::Unavailable.into() })
        })?;
        output.print(
            instructions::status_text(&status, client).await,
            instructions::status_json(&status),
        )?;
        match status.state {
            InstructionState::Failed(code) => Err(Problem::from(code).into()),
            _ => Ok(()),
        }
    }
}

/// For the commands that hand in a whole trade.
#[derive(clap::Args)]
pub struct WholeTrade {
    /// One id has one outcome for ever, so the same command is safe to repeat [default: random]
    #[arg(long)]
    id: Option<TradeId>,
    /// Let the node seal the trade. It takes only trades in which every leg concerns it
    #[arg(long)]
    plain: bool,
    #[command(flatten)]
    sending: Sending,
}

impl WholeTrade {
    pub async fn send(
        self,
        legs: Vec<Leg>,
        net_funding: bool,
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let random = || format!("t-{:016x}", rand::random::<u64>()).parse();
        let is_given = self.id.is_some();
        let id = self.id.map_or_else(random, Ok)?;
        let own_id = (!is_given).then(|| id.clone());
        let trade = Trade { key: TradeKey { submitter: connection.party()?.clone(), id }, legs };
        let order = if self.plain { Order::Plain(trade) } else { Order::Sealed(trade) };
        let order = if net_funding { Order::net_funded(order) } else { order };
        let send = self.sending.send(order, connection, output);
        match own_id {
            Some(id) => output.naming_trade(&id, send).await.map_err(|it| it.under_own_id(id)),
            None => send.await,
        }
    }
}

impl Sending {
    pub async fn send(
        self,
        order: Order,
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let key = order.key();
        let deadline = match self.expires_at {
            Some(offset) => Deadline::At(Offset(offset)),
            None => Deadline::Within(self.expires_in),
        };
        let send = async |client: Client, expires_at| match self.no_wait {
            true => client.send(&order, expires_at, Wait::No).await,
            false => client.settle_with_expiry(&order, expires_at).await,
        };
        let (expires_at, status) =
            deadline.hand_in(&order, connection, &send, interruption()?).await?;
        let status = status
            .map_err(|it| advise(it, key, expires_at, |time| format!("--expires-at {time}")))?;
        show(key, Some(expires_at), &status, &connection.client, output).await
    }
}

/// An expiry or a settle-by time, as the caller gave it.
enum Deadline {
    At(Offset),
    /// Without a span, the caller has named no time.
    Within(Option<Duration>),
}

impl Deadline {
    /// Returns the deadline of the last send, and its answer. It fails only if nothing was sent.
    async fn hand_in<F: Future<Output = Result<TradeStatus, Problem>>>(
        self,
        order: &Order,
        Connection { client, timeout, .. }: &Connection,
        send: impl Fn(Client, Offset) -> F,
        interruption: impl Future<Output = ()>,
    ) -> Result<(Offset, Result<TradeStatus, Problem>), Problem> {
        let mut interruption = pin!(async {
            interruption.await;
            Problem::new(Code::Unavailable, "The command was interrupted")
        });
        let last = Cell::new(match self {
            Self::At(offset) => offset,
            Self::Within(span) => tokio::select! {
                now = client.now() => now?.plus(span.unwrap_or(DEFAULT_LIFETIME)),
                problem = &mut interruption => return Err(problem),
            },
        });
        let send_by = |deadline| {
            last.set(deadline);
            send(client.clone(), deadline)
        };
        let answer = async {
            let span = match self {
                Self::At(offset) => return send_by(offset).await,
                Self::Within(span) => span,
            };
            let status = client.give_time(order.key(), span, last.get(), send_by).await?;
            client.close_if_refused(last.get(), status, |it| send(it, last.get())).await
        };
        let late = |_| Err(Problem::new(Code::Unavailable, "No outcome came in time"));
        let answer = tokio::select! {
            answer = tokio::time::timeout(*timeout, answer) => answer.unwrap_or_else(late),
            problem = interruption => Err(problem),
        };
        Ok((last.get(), answer))
    }
}

/// Adds the options with which to try again. Every problem that leaves the outcome open gets them,
/// and so does one that names the time which stands.
fn advise(
    mut problem: Problem,
    key: &TradeKey,
    sent: Offset,
    option: impl Fn(Offset) -> String,
) -> Problem {
    let standing = problem.standing_deadline.map(|it| it.at);
    if let Some(deadline) = standing.or(problem.retryable().then_some(sent)) {
        problem.message += &format!(" Give --id {} {}.", key.id, option(deadline));
    }
    problem
}

/// Fails, once it has printed the status, if the trade has aborted or was refused.
pub async fn show(
    key: &TradeKey,
    expires_at: Option<Offset>,
    status: &TradeStatus,
    client: &client::Client,
    output: Output,
) -> Result<(), Failure> {
    let json = render::status_json(key, expires_at, status);
    let legs = if let TradeState::Decided(update) = &status.state { &update.legs[..] } else { &[] };
    let quantities = super::quantities::Quantities::of_legs(client, legs).await;
    let text = render::status_text(key, expires_at, status, &quantities);
    // The first line has the id and the outcome, and no memo.
    output.print(&text, json).map_err(|it| it.after(text.lines().next().unwrap_or_default()))?;
    status.state.problem().map_or(Ok(()), |problem| Err(problem.into()))
}

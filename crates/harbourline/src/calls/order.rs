//! Handing in an order, and showing what became of it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use client::{Order, Wait};
use ledger::{
    Code, InstructionState, Leg, Offset, Problem, Term, Trade, TradeId, TradeKey, TradeState,
    TradeStatus,
};

use super::{Connection, instructions, render};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Sending {
    /// Answer once the node has taken it, rather than with the outcome
    #[arg(long)]
    no_wait: bool,
    /// How long it may take to be sequenced
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration, value_name = "SPAN")]
    expires_in: Duration,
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
    /// The same, until a time such as 2027-03-01T16:00:00Z
    #[arg(long, value_parser = humantime::parse_rfc3339_weak, value_name = "TIME")]
    #[arg(conflicts_with_all = ["expires_in", "expires_at", "settle_within"])]
    settle_by: Option<SystemTime>,
    #[command(flatten)]
    sending: Sending,
}

impl Instructing {
    pub async fn send(
        self,
        order: Order,
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let client = &connection.client;
        let term = Term::SettleBy(match (self.settle_within, self.settle_by) {
            (Some(span), _) => client.now().await?.plus(span),
            (_, Some(time)) => {
                Offset::ZERO.plus(time.duration_since(UNIX_EPOCH).unwrap_or_default())
            }
            (None, None) => return self.sending.send(order, connection, output).await,
        });
        let taken = match &order {
            Order::Instruction(side) => client.instruct(side, term, Wait::No).await?,
            Order::Coordination(sides) => client.coordinate(sides, term, Wait::No).await?,
            Order::Sealed(_) | Order::Plain(_) => unreachable!("a whole trade is not instructed"),
        };
        if matches!(taken.state, TradeState::Refused | TradeState::Overloaded) {
            return show(order.key(), Some(term.end()), &taken, output);
        }
        let status = client.instruction(connection.party()?, order.key()).await?;
        output.print(instructions::status_text(&status), instructions::status_json(&status))?;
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
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let random = || format!("t-{:016x}", rand::random::<u64>()).parse();
        let id = self.id.map_or_else(random, Ok)?;
        let trade = Trade { key: TradeKey { submitter: connection.party()?.clone(), id }, legs };
        let order = if self.plain { Order::Plain(trade) } else { Order::Sealed(trade) };
        self.sending.send(order, connection, output).await
    }
}

impl Sending {
    pub async fn send(
        self,
        order: Order,
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let Connection { client, timeout, .. } = connection;
        let expires_at = match self.expires_at {
            Some(offset) => Offset(offset),
            None => client.now().await?.plus(self.expires_in),
        };
        let status = if self.no_wait {
            client.send(&order, expires_at, Wait::No).await
        } else {
            let settled =
                tokio::time::timeout(*timeout, client.settle_with_expiry(&order, expires_at));
            let late = |_| Err(Problem::new(Code::Unavailable, "No outcome came in time"));
            settled.await.unwrap_or_else(late)
        };
        let status = status.map_err(|mut problem| {
            if problem.retryable() {
                let id = &order.key().id;
                problem.message += &format!(" Give --id {id} --expires-at {expires_at}.");
            }
            problem
        })?;
        show(order.key(), Some(expires_at), &status, output)
    }
}

/// Fails, once it has printed the status, if the trade has aborted or was refused.
pub fn show(
    key: &TradeKey,
    expires_at: Option<Offset>,
    status: &TradeStatus,
    output: Output,
) -> Result<(), Failure> {
    let json = render::status_json(key, expires_at, status);
    output.print(render::status_text(key, expires_at, status), json)?;
    status.state.problem().map_or(Ok(()), |problem| Err(problem.into()))
}

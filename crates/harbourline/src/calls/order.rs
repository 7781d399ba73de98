//! Handing in an order, and showing what became of it.

use std::time::Duration;

use client::{Order, Wait};
use ledger::{Code, Leg, Offset, Problem, Trade, TradeId, TradeKey, TradeStatus};

use super::{Connection, render};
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
            let settled = tokio::time::timeout(*timeout, client.settle_by(&order, expires_at));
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

//! The calls that come in bulk, and that the [table](super::table) therefore drives itself: instructions,
//! coordinations and offers. They take the same steps as when they come alone.

use std::sync::Arc;
use std::time::Duration;

use api::v1::exchange_request::Call;
use api::v1::exchange_response::Answer;
use ledger::Problem;
use participant::{MakeOffer, Node, PendingCommand, Poll, Rider, SubmitCommand, Topic};

use crate::calls::Metered;
use crate::deferred_calls::Admitted;
use crate::service::{Caller, OfferOrder, TradeOrder};
use crate::shared::Shared;

pub enum Order {
    Trade(TradeOrder),
    Offer(OfferOrder),
}

pub enum Running {
    Trade(PendingCommand<SubmitCommand>),
    Offer(PendingCommand<MakeOffer>),
}

impl Order {
    /// Gives any other call back.
    pub fn parse(
        shared: &Shared,
        caller: &mut Caller,
        call: Option<Call>,
    ) -> Result<Result<Self, Problem>, Box<Option<Call>>> {
        Ok(match call {
            Some(Call::Instruct(it)) => {
                TradeOrder::instruction(shared, caller, it).map(Self::Trade)
            }
            Some(Call::Coordinate(it)) => {
                TradeOrder::coordination(shared, caller, it).map(Self::Trade)
            }
            Some(Call::MakeOffer(it)) => OfferOrder::parse(shared, caller, *it).map(Self::Offer),
            other => return Err(other.into()),
        })
    }

    pub fn as_trade(&self) -> Option<&TradeOrder> {
        if let Self::Trade(it) = self { Some(it) } else { None }
    }

    pub fn topic(&self) -> Topic {
        match self {
            Self::Trade(it) => it.topic(),
            Self::Offer(it) => it.topic(),
        }
    }

    pub async fn admit(
        &mut self,
        shared: &Arc<Shared>,
        caller: &Caller,
    ) -> Result<Admitted, Problem> {
        match self {
            Self::Trade(it) => it.admit(shared, caller).await,
            Self::Offer(it) => it.admit(shared, caller).await,
        }
    }

    pub fn begin(
        self,
        (node, caller): (&Metered, &Caller),
        rider: Option<Rider>,
        now: Duration,
    ) -> Result<Running, Problem> {
        Ok(match self {
            Self::Trade(it) => {
                let command = it.command(node, rider)?.brief_if(caller.is_brief);
                Running::Trade(PendingCommand::new(command, now))
            }
            Self::Offer(it) => Running::Offer(PendingCommand::new(it.command(), now)),
        })
    }
}

impl Running {
    pub fn as_trade(&mut self) -> Option<&mut PendingCommand<SubmitCommand>> {
        if let Self::Trade(it) = self { Some(it) } else { None }
    }

    pub fn poll(
        &mut self,
        node: &mut impl Node,
        caller: &Caller,
        now: Duration,
    ) -> Result<Poll<Answer>, Problem> {
        let rng = &mut rand::rng();
        Ok(match self {
            Self::Trade(it) => {
                it.poll(node, now, rng)?.map(|it| Answer::Status(caller.shown_trade(it).into()))
            }
            Self::Offer(it) => (it.poll(node, now, rng)?)
                .map(|it| Answer::Offer(Box::new(caller.without_progress(it).into()))),
        })
    }
}

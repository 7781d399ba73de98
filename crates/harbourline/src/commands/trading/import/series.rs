//! A series of trade ids, through which the imports of one issuer take turns.
//!
//! **Invariant:** a run's trade commits only if every earlier trade of its series was decided before the run read
//! the accounts, or has the very legs that the run sent. A series is numbered without gaps, the ledger gives an id
//! one set of legs for ever, and a run stops at the first id that another has taken. So the next id works as a
//! compare-and-swap on all accounts of the series, whichever machines the runs are on.

use client::{Client, Order, TradeQuery};
use ledger::{Code, Leg, Outcome, Party, Problem, Trade, TradeKey, TradeState};

use super::positions::Position;
use super::{ASK_AGAIN, once_there_is_room};

/// An issuer has this many series, and so this many trades in flight. Runs exclude each other only if they put an
/// account in the same series, so no release may change this number, the hash or the form of the ids.
const SERIES: u8 = 32;
/// How often one run tries a trade that fails only for want of time.
const ATTEMPTS: usize = 5;
/// How often a run asks after a trade that another has left in flight, before it gives way.
const ASKS: usize = 20;

pub struct Series<'a> {
    issuer: &'a Party,
    number: u8,
    /// All ids before this one are decided.
    next: u64,
}

impl<'a> Series<'a> {
    /// The series of a position depends on its account alone, and not on its amount or its file.
    pub fn number_of(Position { owner, instrument, .. }: &Position) -> u8 {
        blake3::hash(format!("{owner} {instrument}").as_bytes()).as_bytes()[0] % SERIES
    }

    /// Finds the first free id, by doubling and then halving.
    pub async fn find(issuer: &'a Party, number: u8, client: &Client) -> Result<Self, Problem> {
        let (mut this, mut free) = (Self { issuer, number, next: 0 }, 0);
        while this.is_decided(free, client).await? {
            (this.next, free) = (free + 1, 2 * free + 1);
        }
        while this.next < free {
            let middle = this.next.midpoint(free);
            match this.is_decided(middle, client).await? {
                true => this.next = middle + 1,
                false => free = middle,
            }
        }
        Ok(this)
    }

    /// What earlier runs have issued, as far back as the node's history goes.
    pub async fn issued(&self, client: &Client) -> Result<Vec<Leg>, Problem> {
        let mut legs = Vec::new();
        for place in 0..self.next {
            if let TradeState::Decided(update) = self.state(place, client).await?
                && update.outcome == Outcome::Committed
            {
                legs.extend(update.legs);
            }
        }
        Ok(legs)
    }

    /// Commits the legs under the next id, or under a later one if that aborts for want of time.
    pub async fn settle(&mut self, legs: Vec<Leg>, client: &Client) -> Result<(), Problem> {
        let mut tries = 1..ATTEMPTS;
        loop {
            let trade = Trade { key: self.key(self.next), legs: legs.clone() };
            let state = match client.attempt(&Order::Plain(trade)).await {
                Err(Problem { code: Code::IdConflict, .. }) => return Err(self.contended()),
                answer => answer?.1.state,
            };
            // An id that never reached the log is used again, since it would otherwise be a gap.
            self.next += u64::from(matches!(state, TradeState::Decided(_)));
            let Some(Problem { code, .. }) = state.problem() else { return Ok(()) };
            let lacked_time = matches!(
                code,
                Code::TimedOut | Code::Expired | Code::OverloadedUntilDeadline | Code::Contended
            );
            if !lacked_time || tries.next().is_none() {
                return Err(Problem { message: format!("It ended with {code}."), ..code.into() });
            }
        }
    }

    async fn is_decided(&self, place: u64, client: &Client) -> Result<bool, Problem> {
        for _ in 0..ASKS {
            match self.state(place, client).await? {
                TradeState::Pending => tokio::time::sleep(ASK_AGAIN).await,
                state => return Ok(matches!(state, TradeState::Decided(_))),
            }
        }
        Err(self.contended())
    }

    async fn state(&self, place: u64, client: &Client) -> Result<TradeState, Problem> {
        let query = TradeQuery::new(self.issuer, &self.key(place));
        Ok(once_there_is_room(async || client.trade(&query).await).await?.state)
    }

    fn key(&self, place: u64) -> TradeKey {
        let id = format!("import-{}-{place}", self.number);
        TradeKey { submitter: self.issuer.clone(), id: id.parse().expect("it is short and plain") }
    }

    fn contended(&self) -> Problem {
        let message =
            format!("Another import by {} is under way, and must end first.", self.issuer);
        Problem { message, ..Code::Contended.into() }
    }
}

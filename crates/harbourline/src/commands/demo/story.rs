//! The demo's cast and its trade. Everything here goes through the public API.

use std::time::{Duration, Instant};

use client::{Client, Profile};
use cluster::{Cluster, ClusterError, Consortium, InstrumentPlan, LocalParticipant};
use ledger::{
    Amount, Code, InstrumentKind, Leg, LegKind, Mandate, MandateTerms, Outcome, Problem, Trade,
    TradeKey, TradeState, Update,
};

pub const BUYER: &str = "bank-a";
pub const SELLER: &str = "bank-b";
pub const CASH_ISSUER: &str = "central-bank";
pub const REGISTRAR: &str = "registrar";
pub const OUTSIDER: &str = "bank-c";

pub const CASH: &str = "EUR";
pub const BOND: &str = "XS0001";

/// Each part in the story, the party that plays it, and that party's node.
pub const CAST: [(&str, &str, &str); 5] = [
    ("buyer", BUYER, "p001"),
    ("seller", SELLER, "p002"),
    ("cash issuer", CASH_ISSUER, "p003"),
    ("registrar", REGISTRAR, "p004"),
    ("outsider", OUTSIDER, "p005"),
];

const MANDATE_LIMIT: u64 = 1_000_000;
const MANDATE_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
/// The client library would outlast any outage, but somebody is watching.
const PATIENCE: Duration = Duration::from_secs(90);

pub struct Settled {
    /// The cash leg, then the bond leg.
    pub trade: Trade,
    pub update: Update,
    pub took: Duration,
}

pub fn consortium() -> Result<Consortium, ClusterError> {
    let participants = CAST.map(|(_, party, node)| LocalParticipant::new(node, &[party]));
    let instruments = [
        InstrumentPlan::new(CASH, InstrumentKind::Cash, CASH_ISSUER),
        InstrumentPlan::new(BOND, InstrumentKind::Bond, REGISTRAR),
    ];
    Consortium::local(3, participants, instruments)
}

pub async fn settle(cluster: &Cluster) -> Result<Settled, Problem> {
    // Nothing moves to or from a party, not even from an issuer, unless it has agreed.
    let mandates =
        [(BUYER, [SELLER, CASH_ISSUER, REGISTRAR]), (SELLER, [BUYER, CASH_ISSUER, REGISTRAR])];
    for (grantor, grantees) in mandates {
        grant(cluster, grantor, grantees).await?;
    }
    issue(cluster, leg(1_000_000, CASH, CASH_ISSUER, BUYER, "")?).await?;
    issue(cluster, leg(10_000, BOND, REGISTRAR, SELLER, "")?).await?;

    let legs = vec![
        leg(9_950, CASH, BUYER, SELLER, "invoice 4711")?,
        leg(100, BOND, SELLER, BUYER, "for the green fund")?,
    ];
    let trade = Trade { key: TradeKey { submitter: BUYER.parse()?, id: "demo".parse()? }, legs };
    let buyer = connect(cluster, BUYER).await?;
    // Connecting is no part of the time that a trade takes.
    buyer.registry().await?;
    let start = Instant::now();
    let update = commit(&buyer, trade.clone()).await?;
    Ok(Settled { trade, update, took: start.elapsed() })
}

async fn connect(cluster: &Cluster, party: &str) -> Result<Client, Problem> {
    Client::connect(&Profile::load(cluster.party_profile(party))?).await
}

async fn grant(cluster: &Cluster, grantor: &str, grantees: [&str; 3]) -> Result<(), Problem> {
    let client = connect(cluster, grantor).await?;
    let expires_at = client.now().await?.plus(MANDATE_LIFETIME);
    let terms = MandateTerms { limit: Amount::new(MANDATE_LIMIT)?, expires_at };
    let mut mandates = Vec::new();
    for grantee in grantees {
        let instruments = match grantee {
            CASH_ISSUER => vec![CASH.parse()?],
            REGISTRAR => vec![BOND.parse()?],
            _ => vec![CASH.parse()?, BOND.parse()?],
        };
        mandates.push(Mandate { grantee: grantee.parse()?, instruments, terms });
    }
    client.set_mandates(&grantor.parse()?, &mandates, &[]).await.map(drop)
}

async fn issue(cluster: &Cluster, leg: Leg) -> Result<(), Problem> {
    let issuer = connect(cluster, leg.sender.as_str()).await?;
    let key = TradeKey { submitter: leg.sender.clone(), id: "opening-balance".parse()? };
    let legs = vec![Leg { kind: LegKind::Issue { contracts: 1 }, ..leg }];
    commit(&issuer, Trade { key, legs }).await.map(drop)
}

async fn commit(client: &Client, trade: Trade) -> Result<Update, Problem> {
    let status = tokio::time::timeout(PATIENCE, client.settle(trade)).await;
    match status.map_err(|_| Code::Unavailable)??.state {
        TradeState::Decided(update) if update.outcome == Outcome::Committed => Ok(update),
        state => Err(state.problem().unwrap_or(Code::Internal.into())),
    }
}

fn leg(amount: u64, instrument: &str, from: &str, to: &str, memo: &str) -> Result<Leg, Problem> {
    let leg = Leg::transfer(from.parse()?, to.parse()?, instrument.parse()?, Amount::new(amount)?);
    Ok(Leg { memo: memo.to_owned().try_into()?, ..leg })
}

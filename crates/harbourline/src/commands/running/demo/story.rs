//! The demo's cast and its trade. Everything here goes through the public API.

use std::time::{Duration, Instant};

use client::{Client, Profile, Wait};
use cluster::{Cluster, ClusterError, Consortium, InstrumentPlan, LocalParticipant};
use futures::future::try_join_all;
use ledger::{
    AccountName, AccountSetting, AccountState, Amount, Code, Coordination, Instruction,
    InstrumentKind, Leg, LegKind, Mandate, MandateTerms, Outcome, Problem, Right, Rights, Term,
    Trade, TradeKey, TradeState, Update,
};

pub const BUYER: &str = "bank-a";
pub const SELLER: &str = "bank-b";
pub const CASH_ISSUER: &str = "central-bank";
pub const REGISTRAR: &str = "registrar";
pub const OUTSIDER: &str = "bank-c";
pub const BANKS: [&str; 3] = [BUYER, SELLER, OUTSIDER];
pub const CLIENT_ACCOUNT: &str = "bank-c/client-7";
pub const CLIENT_BONDS: u64 = 1_000;

pub const CASH: &str = "EUR";
/// The ring has a currency of its own, in which the banks hold little.
pub const RING_CASH: &str = "CHF";
pub const BOND: &str = "XS0001";

/// Each part in the story, the party that plays it, and that party's node.
pub const CAST: [(&str, &str, &str); 5] = [
    ("buyer", BUYER, "p001"),
    ("seller", SELLER, "p002"),
    ("cash issuer", CASH_ISSUER, "p003"),
    ("registrar", REGISTRAR, "p004"),
    ("outsider", OUTSIDER, "p005"),
];

/// It is the registrar's node, which has no part in the ring.
pub const NETTING_AGENT: &str = "p004";

const OPENING_CASH: u64 = 10_000_000;
pub const OPENING_RING_CASH: u64 = 99;
const OPENING_BONDS: u64 = 100_000;
const MANDATE_LIMIT: u64 = 10_000_000_000;
const MANDATE_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
const OFFER_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const MAX_ATTEMPTS: u32 = 5;
/// The client library would outlast any outage, but somebody is watching.
pub const PATIENCE: Duration = Duration::from_secs(90);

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
        InstrumentPlan::new(RING_CASH, InstrumentKind::Cash, CASH_ISSUER),
        InstrumentPlan::new(BOND, InstrumentKind::Bond, REGISTRAR),
    ];
    let local = Consortium::local(Consortium::DEFAULT_SEQUENCERS, participants, instruments)?;
    Ok(Consortium { netting_agent: Some(NETTING_AGENT.into()), ..local })
}

/// Nothing moves to or from a party, not even from an issuer, unless it has agreed.
pub async fn grant_mandates(cluster: &Cluster) -> Result<(), Problem> {
    try_join_all(BANKS.map(|bank| grant(cluster, bank))).await.map(drop)
}

pub async fn settle(cluster: &Cluster) -> Result<Settled, Problem> {
    issue(cluster, "opening-balances", OPENING_CASH, CASH, CASH_ISSUER).await?;
    issue(cluster, "opening-balances", OPENING_BONDS, BOND, REGISTRAR).await?;

    offer(cluster).await?;
    keep_for_client(cluster).await?;

    let legs = vec![
        leg(9_950, CASH, BUYER, SELLER, "invoice 4711")?,
        leg(100, BOND, SELLER, BUYER, "for the green fund")?,
    ];
    commit(cluster, BUYER, "demo", legs).await
}

pub async fn connect(cluster: &Cluster, party: &str) -> Result<Client, Problem> {
    Client::connect(&Profile::load(cluster.party_profile(party))?).await
}

async fn grant(cluster: &Cluster, grantor: &str) -> Result<(), Problem> {
    let client = connect(cluster, grantor).await?;
    let expires_at = client.now().await?.plus(MANDATE_LIFETIME);
    let limit = Amount::new(MANDATE_LIMIT)?;
    // The issuers only deliver the opening balances, but any bank may hand in a trade of the others.
    let to_receive = |amount| {
        Amount::new(amount)
            .map(|it| MandateTerms::new(Right::Receive, it, expires_at).with_total_limit(it))
    };
    let (instruments, terms) = (vec![RING_CASH.parse()?], to_receive(OPENING_RING_CASH)?);
    let mut mandates = vec![Mandate { grantee: CASH_ISSUER.parse()?, instruments, terms }];
    for (_, grantee, _) in CAST.into_iter().filter(|(_, party, _)| *party != grantor) {
        let (instruments, terms) = match grantee {
            CASH_ISSUER => (vec![CASH.parse()?], to_receive(OPENING_CASH)?),
            REGISTRAR => (vec![BOND.parse()?], to_receive(OPENING_BONDS)?),
            _ => (
                vec![CASH.parse()?, BOND.parse()?],
                MandateTerms::new(Rights::TRANSFER, limit, expires_at),
            ),
        };
        mandates.push(Mandate { grantee: grantee.parse()?, instruments, terms });
    }
    client.set_mandates(&grantor.parse()?, &mandates, &[]).await.map(drop)
}

pub async fn issue(
    cluster: &Cluster,
    id: &str,
    amount: u64,
    instrument: &str,
    issuer: &str,
) -> Result<(), Problem> {
    let legs = BANKS.iter().map(|bank| {
        Ok(Leg {
            kind: LegKind::Issue { contracts: 1 },
            ..leg(amount, instrument, issuer, bank, "")?
        })
    });
    let legs = legs.collect::<Result<_, Problem>>()?;
    commit(cluster, issuer, id, legs).await.map(drop)
}

/// Moves some of the outsider's bonds into an account of their own, and leaves that frozen for the user to open.
async fn keep_for_client(cluster: &Cluster) -> Result<(), Problem> {
    let (custodian, account) = (connect(cluster, OUTSIDER).await?, CLIENT_ACCOUNT.parse()?);
    let setting = |state| AccountSetting::of_own(AccountName::clone(&account), state);
    custodian.set_account(&setting(AccountState::Open)).await?;
    let deposit = leg(CLIENT_BONDS, BOND, OUTSIDER, CLIENT_ACCOUNT, "")?;
    commit(cluster, OUTSIDER, "deposit", vec![deposit]).await?;
    custodian.set_account(&setting(AccountState::Frozen)).await.map(drop)
}

/// Leaves an instruction for the user to match in the console.
async fn offer(cluster: &Cluster) -> Result<(), Problem> {
    let seller = connect(cluster, SELLER).await?;
    let term = Term::SettleBy(seller.now().await?.plus(OFFER_LIFETIME));
    let key = TradeKey { submitter: SELLER.parse()?, id: "offer".parse()? };
    let legs = vec![
        leg(49_750, CASH, BUYER, SELLER, "agreed by telephone")?,
        leg(500, BOND, SELLER, BUYER, "from the trading book")?,
    ];
    let side = Instruction { party: SELLER.parse()?, key: key.clone(), legs, sides: None };
    seller.instruct(&side, term, Wait::No).await?;
    let sides = [BUYER.parse()?, SELLER.parse()?].into();
    seller.coordinate(&Coordination { key, sides }, term, Wait::No).await.map(drop)
}

/// A machine that stalls for two seconds times a trade out. That is final, so the next try takes a
/// new id, as any client's would.
pub async fn commit(
    cluster: &Cluster,
    submitter: &str,
    id: &str,
    legs: Vec<Leg>,
) -> Result<Settled, Problem> {
    let client = connect(cluster, submitter).await?;
    // Connecting is no part of the time that a trade takes.
    client.prepare_to_seal().await?;
    for attempt in 1..=MAX_ATTEMPTS {
        let id = if attempt == 1 { id.parse()? } else { format!("{id}-{attempt}").parse()? };
        let trade =
            Trade { key: TradeKey { submitter: submitter.parse()?, id }, legs: legs.clone() };
        let start = Instant::now();
        let status = tokio::time::timeout(PATIENCE, client.settle(trade.clone())).await;
        match status.map_err(|_| Code::Unavailable)??.state {
            TradeState::Decided(update) if update.outcome == Outcome::Committed => {
                return Ok(Settled { trade, update, took: start.elapsed() });
            }
            TradeState::Decided(update) if update.outcome == Outcome::Aborted(Code::TimedOut) => {}
            state => return Err(state.problem().unwrap_or(Code::Internal.into())),
        }
    }
    Err(Code::TimedOut.into())
}

pub fn leg(
    amount: u64,
    instrument: &str,
    from: &str,
    to: &str,
    memo: &str,
) -> Result<Leg, Problem> {
    let leg = Leg::between(from.parse()?, to.parse()?, instrument.parse()?, Amount::new(amount)?);
    Ok(Leg { memo: memo.to_owned().try_into()?, ..leg })
}

//! What the modules of this test share.

use std::fmt::Debug;

use api::v1::ledger_client::LedgerClient;
use client::{Client, Holdings, Order, Profile, ReadAt, TradeQuery};
use cluster::{ClusterError, Consortium, Role, Supervisor};
use futures::TryStreamExt;
pub use ledger::{Code, Leg, Offset, Outcome, TradeState, Update};
use ledger::{Contract, LegKind, Problem, TradeKey, TradeStatus};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

pub use crate::support::trading::{balance, commit, fund, leg, party, trade, trust};
pub use crate::support::{PATIENCE, TestCluster, eventually};

pub const PARTIES: [&str; 6] =
    ["central-bank", "registrar", "bank-a", "bank-b", "pension-fund", "bank-c"];

/// `bank-a` has 10,000 EUR, and `bank-b` has 1,000 XS0001 and lets `bank-a` move both instruments.
pub async fn market() -> TestCluster {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 10_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 1_000).await;
    trust(test.cluster(), "bank-b", "bank-a", &["EUR", "XS0001"]).await;
    test
}

/// `bank-a` buys 10 XS0001 from `bank-b`.
pub fn purchase(id: &str, price: u64) -> ledger::Trade {
    let legs = vec![leg("bank-a", "bank-b", "EUR", price), leg("bank-b", "bank-a", "XS0001", 10)];
    trade("bank-a", id, legs)
}

pub fn issue(issuer: &str, owner: &str, instrument: &str, amount: u64, contracts: u32) -> Leg {
    Leg { kind: LegKind::Issue { contracts }, ..leg(issuer, owner, instrument, amount) }
}

pub fn noted(leg: Leg, memo: &str) -> Leg {
    Leg { memo: memo.to_owned().try_into().unwrap(), ..leg }
}

pub fn key(submitter: &str, id: &str) -> TradeKey {
    trade(submitter, id, Vec::new()).key
}

/// Fails the test, rather than hang it.
pub async fn in_time<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.expect("it happens in time")
}

pub async fn settle(client: &Client, order: impl Into<Order>) -> Result<TradeStatus, Problem> {
    in_time(client.settle(order)).await
}

#[track_caller]
pub fn decided(status: Result<TradeStatus, Problem>) -> Update {
    match status.unwrap().state {
        TradeState::Decided(update) => update,
        state => panic!("not decided: {state:?}"),
    }
}

#[track_caller]
pub fn committed(status: Result<TradeStatus, Problem>) -> Update {
    let update = decided(status);
    assert_eq!(update.outcome, Outcome::Committed);
    update
}

/// Why the trade aborted.
#[track_caller]
pub fn aborted(status: Result<TradeStatus, Problem>) -> Code {
    match decided(status).outcome {
        Outcome::Aborted(code) => code,
        Outcome::Committed => panic!("it committed"),
    }
}

/// Why the call failed.
#[track_caller]
pub fn failed(result: Result<impl Debug, Problem>) -> Code {
    result.unwrap_err().code
}

/// A trade's state at a party's own node, once that has read up to `offset`.
pub async fn state_at(test: &TestCluster, of: &str, key: &TradeKey, offset: Offset) -> TradeState {
    let query = TradeQuery { min_offset: Some(offset), ..TradeQuery::new(&party(of), key) };
    test.client(of).await.trade(&query).await.unwrap().state
}

/// A party's updates, up to `offset` at least.
pub async fn history(test: &TestCluster, of: &str, offset: Offset) -> Vec<Update> {
    let mut batches = test.client(of).await.follow(&party(of), Offset::ZERO);
    let mut updates = Vec::new();
    loop {
        let batch = in_time(batches.try_next()).await.unwrap().unwrap();
        updates.extend(batch.updates);
        if batch.offset >= offset {
            return updates;
        }
    }
}

pub async fn contracts(test: &TestCluster, holdings: Holdings, offset: Offset) -> Vec<Contract> {
    let client = test.client(holdings.party.as_str()).await;
    let pages = client.contracts(&holdings.at(ReadAt::AtLeast(offset)), 10_000);
    pages.map_ok(|page| page.contracts).try_concat().await.unwrap()
}

/// Waits until a client's node has read past `offset`.
pub async fn pass(client: &Client, offset: Offset) -> Offset {
    let read = async || client.offset().await.ok().filter(|now| *now > offset);
    eventually("the offset has passed", read).await
}

/// A caller with nothing but gRPC, and so none of the library's own checks.
pub struct Raw {
    pub channel: Channel,
    token: String,
}

impl Raw {
    pub async fn connect(profile: Profile) -> Self {
        let authority = Certificate::from_pem(std::fs::read(&profile.authority).unwrap());
        let endpoint = Endpoint::from_shared(format!("https://{}", profile.endpoints[0])).unwrap();
        let endpoint = endpoint.tls_config(ClientTlsConfig::new().ca_certificate(authority));
        Self { channel: endpoint.unwrap().connect().await.unwrap(), token: profile.token }
    }

    pub fn stub(&self) -> LedgerClient<Channel> {
        LedgerClient::new(self.channel.clone())
    }

    pub fn request<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        let header = format!("Bearer {}", self.token).parse().unwrap();
        request.metadata_mut().insert("authorization", header);
        request
    }
}

/// The problem in the trailer of a call that failed.
#[track_caller]
pub fn trailer(result: Result<impl Debug, tonic::Status>) -> Problem {
    let status = result.unwrap_err();
    api::to_problem(&status).unwrap_or_else(|| panic!("no problem in the trailer of {status:?}"))
}

/// As [`market`], but `bank-a` has a twin, `bank-a-1`.
pub async fn market_with_a_twin() -> TestCluster {
    let mut participants = crate::support::participants();
    participants.iter_mut().find(|it| it.name == "bank-a").unwrap().replicas = 2;
    let local = Consortium::local(3, participants, crate::support::instruments()).unwrap();
    let test = TestCluster::start_with(&Consortium { decision_timeout_ms: 20_000, ..local }).await;
    fund(test.cluster(), "bank-a", "EUR", 10_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 1_000).await;
    trust(test.cluster(), "bank-b", "bank-a", &["EUR", "XS0001"]).await;
    test
}

/// The profile of `bank-a` with one of its two replicas alone.
pub fn only_replica(test: &TestCluster, replica: usize) -> Profile {
    let profile = test.profile("bank-a");
    Profile { endpoints: vec![profile.endpoints[replica].clone()], ..profile }
}

/// Pauses or resumes them all.
pub fn sequencers(test: &TestCluster, act: fn(&Supervisor, &str) -> Result<(), ClusterError>) {
    test.cluster().nodes_with(Role::Sequencer).for_each(|it| act(&test.nodes, &it.name).unwrap());
}

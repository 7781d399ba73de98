//! Just enough business to give a test cluster something to keep.

use client::{Holdings, ReadAt};
use cluster::Cluster;
use ledger::{
    Amount, Code, Leg, LegKind, Mandate, MandateTerms, Offset, Outcome, Party, Problem, Rights,
    Trade, TradeKey, TradeState, Update,
};
use tokio::time::timeout;

use super::{PATIENCE, connect, eventually};

pub fn party(name: &str) -> Party {
    name.parse().expect("a valid name")
}

pub fn leg(sender: &str, receiver: &str, instrument: &str, amount: u64) -> Leg {
    let instrument = instrument.parse().expect("a valid name");
    let amount = Amount::new(amount).expect("a valid amount");
    Leg::transfer(party(sender), party(receiver), instrument, amount)
}

pub fn trade(submitter: &str, id: &str, legs: Vec<Leg>) -> Trade {
    Trade {
        key: TradeKey { submitter: party(submitter), id: id.parse().expect("a valid id") },
        legs,
    }
}

/// Lets `grantee` move any amount of these instruments to and from `grantor`, for ever.
///
/// A busy machine can cost a cluster its leader, so it tries again on that. A grant that is turned
/// away, as for overload or a quota, fails the test.
pub async fn trust(cluster: &Cluster, grantor: &str, grantee: &str, instruments: &[&str]) {
    let attempt = async || match try_trust(cluster, grantor, grantee, instruments).await {
        Err(Problem { code: Code::NotReady | Code::Unavailable, .. }) => None,
        answer => Some(answer),
    };
    eventually("the grant is answered", attempt).await.expect("the mandate is granted");
}

pub async fn try_trust(
    cluster: &Cluster,
    grantor: &str,
    grantee: &str,
    instruments: &[&str],
) -> Result<Offset, Problem> {
    let mandate = Mandate {
        grantee: party(grantee),
        instruments: instruments.iter().map(|name| name.parse().expect("a valid name")).collect(),
        terms: MandateTerms::new(Rights::TRANSFER, Amount::MAX, Offset::MAX),
    };
    let client = connect(cluster, grantor).await;
    client.set_mandates(&party(grantor), &[mandate], &[]).await
}

/// Settles a trade that must commit, and returns its submitter's view of it.
pub async fn commit(cluster: &Cluster, trade: Trade) -> Update {
    let client = connect(cluster, trade.key.submitter.as_str()).await;
    let status = timeout(PATIENCE, client.settle(trade)).await.expect("the trade is decided");
    match status.expect("the trade is taken").state {
        TradeState::Decided(update) if update.outcome == Outcome::Committed => update,
        state => panic!("the trade did not commit: {state:?}"),
    }
}

async fn issuer(cluster: &Cluster, owner: &str, instrument: &str) -> String {
    let registry = connect(cluster, owner).await.registry().await.expect("the node answers");
    registry
        .directory
        .issuer(&instrument.parse().expect("a name"))
        .expect("a listed instrument")
        .into()
}

/// Has `owner` trust the issuer, which then does [`issue_one`].
pub async fn fund(cluster: &Cluster, owner: &str, instrument: &str, amount: u64) -> Update {
    let issuer = &issuer(cluster, owner, instrument).await;
    if issuer != owner {
        trust(cluster, owner, issuer, &[instrument]).await;
    }
    issue_one(cluster, owner, instrument, amount).await
}

/// Issues one contract to `owner`, in a trade with the id `issue-OWNER-INSTRUMENT`.
pub async fn issue_one(cluster: &Cluster, owner: &str, instrument: &str, amount: u64) -> Update {
    let issuer = &issuer(cluster, owner, instrument).await;
    let issue =
        Leg { kind: LegKind::Issue { contracts: 1 }, ..leg(issuer, owner, instrument, amount) };
    commit(cluster, trade(issuer, &format!("issue-{owner}-{instrument}"), vec![issue])).await
}

/// What `owner`'s own node says that it holds, at `at_least` or later.
pub async fn balance(cluster: &Cluster, owner: &str, instrument: &str, at_least: Offset) -> u64 {
    let instrument = instrument.parse().expect("a valid name");
    let holdings = Holdings::of(&party(owner)).only(&instrument).at(ReadAt::AtLeast(at_least));
    let balances = connect(cluster, owner).await.balances(&holdings).await;
    balances.expect("the node answers").value.iter().map(|balance| balance.amount).sum()
}

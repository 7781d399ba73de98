//! Somebody has a copy of `bank-c`'s `keys` folder, while its node runs on.

use std::time::Duration;

use client::TradeQuery;
use cluster::RoleConfig;
use commit::codec::decode;
use commit::{Ballot, Keyring, Message, Vote, Vouched};
use ledger::{Outcome, TradeState};
use stream::{Event, Start, Timestamp};

use crate::support::trading::{balance, commit, leg, trade};
use crate::support::{TestCluster, connect, eventually, harbourline, success};
use crate::{credentials, market, pay, role, sequencers};

/// Approves every request to `bank-c`, and reports that it keeps up.
async fn steal(market: &TestCluster) -> tokio::task::JoinHandle<()> {
    let RoleConfig::Participant(config) = role(market, "bank-c") else { panic!() };
    let keys = commit::read_keys(&market.cluster().node_dir("bank-c").join(config.seed)).unwrap();
    let registry = connect(market.cluster(), "bank-a").await.refresh_registry().await.unwrap();
    let keyring = Keyring::new(config.member, keys).with_roster(registry.roster.clone()).unwrap();
    let (tls, start) = (credentials(market, "bank-c"), Start::Recent(Duration::from_secs(60)));
    let (link, mut events) = stream::connect(sequencers(market), &tls, start).unwrap();
    tokio::spawn(async move {
        while let Some(event) = events.recv().await {
            let Event::Batch(batch) = event else { continue };
            for request in &batch.deliveries {
                let Ok(Message::Request) = decode(&request.common) else { continue };
                let sealed = Vouched::split(&request.part).unwrap().sealed;
                let view = seal::open(sealed, &keyring, &registry.directory).unwrap();
                let leaves = view.legs.iter().map(|(place, _)| usize::from(*place)).chain([0]);
                let ballot = Ballot::Approve { root: view.root, leaves: leaves.collect() };
                let vote = Vote { requested_at: request.timestamp, ballot };
                let envelope =
                    Vote::seal_all([(vote, Timestamp::MAX)], &keyring).unwrap().remove(0);
                while link.send(envelope.clone()).is_err() {
                    tokio::time::sleep(stream::TICK).await;
                }
            }
            link.has_read(&batch);
        }
    })
}

async fn is_alarmed(market: &TestCluster) -> bool {
    let address = &market.cluster().node("bank-c").unwrap().health;
    shell::health::probe(address).await.unwrap().alarms.contains_key("KEYS_STOLEN")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_shows_what_a_thief_approved_against_its_will_and_raises_the_alarm() {
    let market = market().await;
    // Since the node is down, it is the thief who votes first. No mandate allows the payment.
    market.nodes.kill("bank-c").unwrap();
    let thief = steal(&market).await;
    let unwanted = trade("bank-a", "unwanted", vec![leg("bank-a", "bank-c", "EUR", 7)]);
    let query = TradeQuery::new(&"bank-c".parse().unwrap(), &unwanted.key);
    let update = commit(market.cluster(), unwanted).await;
    thief.abort();

    market.bring_up("bank-c").await;
    assert_eq!(balance(market.cluster(), "bank-c", "EUR", update.offset).await, 7);
    let status = connect(market.cluster(), "bank-c").await.trade(&query).await.unwrap();
    assert!(matches!(status.state, TradeState::Decided(it) if it.outcome == Outcome::Committed));
    eventually("the alarm is raised", async || is_alarmed(&market).await.then_some(())).await;

    success(harbourline().args(["govern", "rotate-keys", "bank-c", "--dir"]).arg(market.dir()));
    eventually("the alarm is cleared", async || (!is_alarmed(&market).await).then_some(())).await;
    pay(&market, "after").await;
}

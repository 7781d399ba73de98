//! A member sends all that it can, and honest trades keep committing meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use commit::codec::encode;
use commit::{Message, Root};
use stream::{Class, Event, MemberId, Start, Submission, Timestamp};
use tokio::task::JoinSet;

use crate::support::{TestCluster, eventually};
use crate::{credentials, market, member, pay, sequencers};

/// Trades go on until the flood has lasted this long in the log, so that a backlog has time to grow.
const FLOOD_LASTS: Duration = Duration::from_secs(5);
const LEAST_TRADES: usize = 20;

/// What costs its readers most for each byte: a request, for the mediator and for every node that
/// the honest trades need, with parts just long enough that each must try its key on them.
fn small_request(market: &TestCluster, class: Class) -> Submission {
    let keys = commit::read_keys(&market.cluster().node_dir("bank-c").join("keys/seed")).unwrap();
    let common = encode(&Message::Request { signature: Root::default().vouch(&keys) }).into();
    let nodes = ["bank-a", "custodian", "central-bank", "bank-c"].map(|node| member(market, node));
    let recipients = nodes.into_iter().chain([MemberId::MEDIATOR]);
    let mut parts = Vec::from_iter(recipients.map(|member| (member, vec![9; 48].into())));
    parts.sort();
    Submission { class, expires_at: Timestamp::MAX, once: None, common, parts }
}

/// Each submission has a link of its own. The first is counted as it comes back.
async fn trade_during_flood(market: &TestCluster, submissions: [Submission; 2]) {
    market.nodes.stop("bank-c").await.unwrap();
    let (sequenced, mut flooders) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
    for (link, submission) in submissions.into_iter().enumerate() {
        let (tls, start) = (credentials(market, "bank-c"), Start::Recent(Duration::ZERO));
        let (sender, mut events) = stream::connect(sequencers(market), &tls, start).unwrap();
        let sequenced = sequenced.clone();
        flooders.spawn(async move {
            while let Some(event) = events.recv().await {
                if let (0, Event::Batch(batch)) = (link, event) {
                    // Or the sequencer would hold it to the pace of its own silence.
                    sender.has_read(&batch);
                    let own = batch.deliveries.iter().filter(|it| it.common == submission.common);
                    sequenced.fetch_add(own.count() as u64, Ordering::Relaxed);
                }
                while sender.send(submission.clone()).is_ok() {}
            }
        });
    }
    let count = || sequenced.load(Ordering::Relaxed);
    eventually("the flood is in the log", async || (count() > 1_000).then_some(())).await;

    let (began, count_before) = (pay(market, "t0").await.requested_at, count());
    for id in 1.. {
        let update = pay(market, &format!("t{id}")).await;
        let (lasted, took) = (update.offset.since(began), update.offset.since(update.requested_at));
        println!("after {lasted:?} and {} of the flood, a trade took {took:?}", count());
        if id >= LEAST_TRADES && lasted >= FLOOD_LASTS {
            break;
        }
    }
    assert!(count() > count_before + 1_000, "the flood had stopped");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trades_commit_during_a_flood_of_starts() {
    let market = market().await;
    trade_during_flood(&market, [Class::Starts; 2].map(|class| small_request(&market, class)))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trades_commit_during_a_flood_that_calls_itself_finishes() {
    let market = market().await;
    trade_during_flood(&market, [Class::Finishes; 2].map(|class| small_request(&market, class)))
        .await;
}

/// Votes are the one thing that the sequencer never holds back for a reader's sake.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trades_commit_during_a_flood_of_votes_as_well() {
    let market = market().await;
    let request = small_request(&market, Class::Starts);
    let vote = Submission {
        class: Class::Finishes,
        common: encode(&Message::Vote).into(),
        parts: vec![(MemberId::MEDIATOR, vec![9; 72].into())],
        ..request.clone()
    };
    trade_during_flood(&market, [request, vote]).await;
}

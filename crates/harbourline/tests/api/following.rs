//! A party's updates come in order, each once, from wherever the reader left off.

use client::UpdateBatch;
use futures::future::join_all;
use futures::stream::{BoxStream, TryStreamExt};
use ledger::Problem;

use crate::helpers::*;

pub type Batches = BoxStream<'static, Result<UpdateBatch, Problem>>;

/// The updates of the next batches, up to one that reaches `offset`.
pub async fn read_to(batches: &mut Batches, offset: Offset) -> Vec<Update> {
    let mut updates = Vec::new();
    loop {
        let batch = in_time(batches.try_next()).await.unwrap().unwrap();
        assert!(batch.updates.iter().all(|update| update.offset <= batch.offset));
        updates.extend(batch.updates);
        if batch.offset >= offset {
            return updates;
        }
    }
}

#[tokio::test]
async fn a_reader_resumes_from_any_offset_without_a_gap_or_a_repeat() {
    let test = market().await;
    let client = test.client("bank-a").await;
    let start = client.offset().await.unwrap();
    let mut live = client.follow(&party("bank-a"), start);
    let mut expected = Vec::new();
    for (number, price) in [1, 2, 1_000_000, 3, 4].into_iter().enumerate() {
        expected.push(decided(settle(&client, purchase(&format!("t{number}"), price)).await));
    }
    let end = expected[4].offset;
    assert!(read_to(&mut live, end).await.ends_with(&expected));

    for (index, update) in expected.iter().enumerate() {
        let mut resumed = client.follow(&party("bank-a"), update.offset);
        assert_eq!(read_to(&mut resumed, end).await, expected[index + 1..]);
    }
}

#[tokio::test]
async fn a_reader_that_is_ahead_of_its_node_is_never_sent_back() {
    let test = market().await;
    let client = test.client("bank-a").await;
    let ahead = client.offset().await.unwrap().plus(std::time::Duration::from_secs(2));
    let mut batches = client.follow(&party("bank-a"), ahead);
    let update = commit(test.cluster(), purchase("t1", 1)).await;
    loop {
        let batch = in_time(batches.try_next()).await.unwrap().unwrap();
        assert!(batch.offset >= ahead && batch.updates.iter().all(|it| it.offset > ahead));
        if batch.offset > ahead.max(update.offset) {
            break;
        }
    }
}

#[tokio::test]
async fn the_stream_and_a_pending_trade_outlast_a_crash_of_the_node() {
    let test = market().await;
    let client = test.client("bank-a").await;
    let before = commit(test.cluster(), purchase("before", 1)).await;
    let mut batches = client.follow(&party("bank-a"), Offset::ZERO);
    assert_eq!(read_to(&mut batches, before.offset).await.last(), Some(&before));

    test.nodes.kill("bank-a").unwrap();
    let problem = client.offset().await.unwrap_err();
    assert!(problem.code == Code::Unavailable && problem.retryable());

    let restart = async { test.nodes.start_node("bank-a").unwrap() };
    let (status, ()) = tokio::join!(biased; settle(&client, purchase("after", 1)), restart);
    let after = committed(status);
    assert_eq!(read_to(&mut batches, after.offset).await, [after]);
}

#[tokio::test]
async fn thousands_of_calls_at_once_on_one_client_each_get_their_own_outcome() {
    let test = TestCluster::start().await;
    let client = test.client("registrar").await;
    let trades = (1..=3_000).map(|amount| {
        let legs = vec![issue("registrar", "registrar", "LU0001", amount, 1)];
        settle(&client, trade("registrar", &format!("t{amount}"), legs))
    });
    let mut updates = Vec::from_iter(join_all(trades).await.into_iter().map(decided));
    assert!((1..).zip(&updates).all(|(amount, update)| update.legs[0].amount.get() == amount));

    updates.sort_by_key(|update| (update.offset, update.requested_at));
    let end = updates.last().unwrap().offset;
    assert!(history(&test, "registrar", end).await == updates);
    let moved = updates.iter().filter(|update| update.outcome == Outcome::Committed);
    let moved: u64 = moved.map(|update| update.legs[0].amount.get()).sum();
    assert!(moved > 0);
    assert_eq!(balance(test.cluster(), "registrar", "LU0001", end).await, moved);
}

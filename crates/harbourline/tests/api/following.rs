//! A party's updates come in order, each once, from wherever the reader left off.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use api::token::{Claims, Parties};
use api::v1;
use client::{AllUpdatesBatch, Client, UpdateBatch};
use futures::future::join_all;
use futures::stream::{BoxStream, TryStreamExt};
use ledger::Problem;
use prost::Message;

use crate::helpers::*;
use crate::stand_in::stand_in;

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

/// Each party's updates in the next batches, up to one that reaches `end`, and the offsets of those that had any.
async fn read_all_to(
    batches: &mut BoxStream<'static, Result<AllUpdatesBatch, Problem>>,
    mut after: Offset,
    end: Offset,
) -> (BTreeMap<String, Vec<Update>>, Vec<Offset>) {
    let (mut updates, mut offsets) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    while after < end {
        let batch = in_time(batches.try_next()).await.unwrap().unwrap();
        offsets.extend(batch.parties.first().map(|_| batch.offset));
        for (party, own) in batch.parties {
            assert!(own.offset == batch.offset && !own.updates.is_empty());
            assert!(own.updates.iter().all(|it| after < it.offset && it.offset <= batch.offset));
            updates.entry(party.to_string()).or_default().extend(own.updates);
        }
        after = batch.offset;
    }
    (updates, offsets)
}

#[tokio::test]
async fn one_stream_shows_what_the_stream_of_each_party_that_the_token_reads_would() {
    let test = TestCluster::start().await;
    let profile = client::Profile::load(test.cluster().participant_profile("custodian")).unwrap();
    let (custodian, bank) =
        (Client::connect(&profile).await.unwrap(), test.client("central-bank").await);
    let mut live = custodian.follow_all(Offset::ZERO, Default::default());
    let start = in_time(live.try_next()).await.unwrap().unwrap().offset;
    for owner in ["bank-b", "pension-fund"] {
        trust(test.cluster(), owner, "central-bank", &["EUR"]).await;
    }
    // The history fills many batches, and one party has most of it.
    let (memo, mut end) = ("m".repeat(4_000), start);
    for number in 0..60 {
        let owner = if number % 4 == 0 { "pension-fund" } else { "bank-b" };
        let legs = vec![noted(issue("central-bank", owner, "EUR", 1, 1), &memo); 12];
        end = committed(settle(&bank, trade("central-bank", &format!("t{number}"), legs)).await)
            .offset;
    }
    let mut expected = BTreeMap::new();
    for owner in ["bank-b", "pension-fund"] {
        expected.insert(owner.to_owned(), history(&test, owner, end).await);
    }
    assert_eq!(Vec::from_iter(expected.values().map(Vec::len)), [45, 15]);
    assert!(read_all_to(&mut live, start, end).await.0 == expected);

    let follow = async |client: &Client, after| {
        read_all_to(&mut client.follow_all(after, Default::default()), after, end).await
    };
    let (replayed, offsets) = follow(&custodian, Offset::ZERO).await;
    assert!(replayed == expected && offsets.len() > 5);
    let (own, _) = follow(&test.client("pension-fund").await, Offset::ZERO).await;
    assert!(own.iter().eq(expected.get_key_value("pension-fund")));
    let claims = Claims::new(Parties::NONE, Parties::All, PATIENCE);
    let token = cluster::issue_token(&test.cluster().node_file("custodian"), &claims).unwrap();
    let actor = Client::connect(&client::Profile { token, ..profile }).await.unwrap();
    assert!(follow(&actor, Offset::ZERO).await.0.is_empty());
    for after in offsets {
        expected.retain(|_, updates| {
            updates.retain(|it| it.offset > after);
            !updates.is_empty()
        });
        assert!(follow(&custodian, after).await.0 == expected);
    }
}

#[tokio::test]
async fn a_hedged_stream_shows_each_update_once_while_either_replica_is_frozen_or_lost() {
    let test = market_with_a_twin().await;
    let (reader, start) = (test.client("bank-a").await, Offset::ZERO);
    let mut live = reader.follow_all_hedged(start, Default::default());
    let (mut seen, mut after) = (Vec::new(), start);
    for (round, away) in ["bank-a", "bank-a-1", "bank-a", "bank-a-1"].into_iter().enumerate() {
        let other = Client::connect(&only_replica(&test, 1 - round % 2)).await.unwrap();
        let is_killed = round >= 2;
        if is_killed { test.nodes.kill(away) } else { test.nodes.pause(away) }.unwrap();
        let end = committed(settle(&other, purchase(&format!("t{round}"), 1)).await).offset;
        let (mut updates, _) = read_all_to(&mut live, after, end).await;
        seen.extend(updates.remove("bank-a").unwrap());
        after = end;
        if is_killed { test.bring_up(away).await } else { test.nodes.resume(away).unwrap() }
    }
    assert_eq!(seen, history(&test, "bank-a", after).await);
}

/// Bug 9900. The twin ends each stream after one batch, so both halves keep asking it.
#[tokio::test(flavor = "multi_thread")]
async fn a_hedged_stream_does_not_ask_again_for_what_a_twin_has_brought_during_a_stall() {
    const BROUGHT: u64 = 100;
    let test = market().await;
    let (requests, mut asked) = tokio::sync::mpsc::unbounded_channel();
    let has_news = Arc::new(AtomicBool::new(true));
    let is_bringing = has_news.clone();
    let twin = stand_in(&test, move |method, request| {
        if method != "FollowAllUpdates" {
            return Vec::new();
        }
        let mut offset = v1::FollowAllUpdatesRequest::decode(request).unwrap().after;
        if is_bringing.load(Relaxed) {
            offset = BROUGHT
        } else {
            _ = requests.send(offset)
        }
        v1::AllUpdatesBatch { offset, ..Default::default() }.encode_to_vec()
    });
    let mut profile = test.profile("bank-a");
    profile.endpoints.extend(twin.endpoints);
    test.nodes.pause("bank-a").unwrap();
    let reader = Client::connect(&profile).await.unwrap();
    let mut live = reader.follow_all_hedged(Offset::ZERO, Default::default());
    read_all_to(&mut live, Offset::ZERO, Offset(BROUGHT)).await;
    has_news.store(false, Relaxed);
    test.nodes.kill("bank-a").unwrap();
    tokio::spawn(async move { while live.try_next().await.unwrap().is_some() {} });
    let mut starts = Vec::new();
    while starts.len() < 8 {
        starts.push(in_time(asked.recv()).await.unwrap());
    }
    // Each half may have had a request on its way.
    assert!(starts.iter().filter(|it| **it < BROUGHT).count() <= 2, "{starts:?}");
}

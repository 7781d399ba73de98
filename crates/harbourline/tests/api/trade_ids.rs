//! One id of one submitter has one outcome, for ever.

use std::time::Duration;

use client::{Order, TradeQuery, Wait};
use futures::future::join_all;
use ledger::{Instruction, Trade};

use crate::helpers::*;

/// Its second leg is hidden from the submitter's node.
fn brokered(id: &str, bonds: u64) -> Trade {
    let legs = vec![leg("bank-a", "bank-b", "EUR", 10), leg("bank-b", "bank-c", "XS0001", bonds)];
    trade("bank-a", id, legs)
}

async fn brokered_market() -> TestCluster {
    let test = market().await;
    trust(test.cluster(), "bank-c", "bank-a", &["XS0001"]).await;
    test
}

/// How often each party has been shown this id, once every node has read up to `offset`.
async fn showings(test: &TestCluster, id: &str, offset: Offset) -> [usize; 6] {
    let count = async |of| {
        history(test, of, offset).await.iter().filter(|it| it.trade_id.as_str() == id).count()
    };
    join_all(PARTIES.map(count)).await.try_into().unwrap()
}

#[tokio::test]
async fn a_retry_gets_the_same_outcome_even_when_sealed_afresh_by_a_new_client() {
    let test = brokered_market().await;
    let retry = async |order: Order| decided(settle(&test.client("bank-a").await, order).await);

    let copies = join_all((0..8).map(|_| retry(brokered("t1", 10).into()))).await;
    assert_eq!(copies[0].outcome, Outcome::Committed);
    assert!(copies.iter().all(|copy| *copy == copies[0]));
    assert_eq!(retry(brokered("t1", 10).into()).await, copies[0]);

    let sealed = retry(purchase("t2", 100).into()).await;
    assert_eq!(retry(Order::Plain(purchase("t2", 100))).await, sealed);

    // An abort is as final, even once its cause has gone.
    let unfunded = retry(brokered("t3", 5_000).into()).await;
    assert_eq!(unfunded.outcome, Outcome::Aborted(Code::InsufficientFunds));
    let more = vec![issue("registrar", "bank-b", "XS0001", 5_000, 1)];
    let offset = commit(test.cluster(), trade("registrar", "more", more)).await.offset;
    assert_eq!(retry(brokered("t3", 5_000).into()).await, unfunded);

    assert_eq!(showings(&test, "t1", offset).await, [1, 1, 1, 1, 0, 1]);
    assert_eq!(balance(test.cluster(), "bank-c", "XS0001", offset).await, 10);
}

/// Bug 424.
#[tokio::test]
async fn a_retry_from_the_participants_own_profile_is_a_retry() {
    let test = brokered_market().await;
    let first = committed(settle(&test.client("bank-a").await, brokered("t1", 10)).await);
    let own = client::Profile::load(test.cluster().participant_profile("bank-a")).unwrap();
    let own = client::Client::connect(&own).await.unwrap();
    assert_eq!(decided(settle(&own, brokered("t1", 10)).await), first);
}

#[tokio::test]
async fn the_same_id_with_other_terms_is_a_conflict_even_in_a_hidden_leg() {
    let test = brokered_market().await;
    let client = test.client("bank-a").await;
    let first = committed(settle(&client, brokered("t1", 10)).await);
    let mut other_memo = brokered("t1", 10);
    other_memo.legs[1] = noted(other_memo.legs[1].clone(), "other");
    for other in [brokered("t1", 11).into(), other_memo.into(), Order::Plain(purchase("t1", 10))] {
        assert_eq!(failed(settle(&client, other).await), Code::IdConflict);
    }
    assert_eq!(decided(settle(&client, brokered("t1", 10)).await), first);

    let expires_at = client.expiry().await.unwrap();
    let instruct = async |amount| {
        let legs = vec![leg("bank-a", "bank-c", "EUR", amount)];
        let side =
            Instruction { party: party("bank-a"), key: key("bank-c", "t2"), legs, sides: None };
        client.instruct(&side, expires_at, Wait::No).await
    };
    assert_eq!(instruct(1).await.unwrap().state, TradeState::Pending);
    assert_eq!(failed(instruct(2).await), Code::IdConflict);

    // Ids are the submitter's own.
    let own = vec![issue("registrar", "registrar", "XS0001", 1, 1)];
    commit(test.cluster(), trade("registrar", "t1", own)).await;
}

#[tokio::test]
async fn of_rival_terms_sent_at_once_exactly_one_takes_the_id() {
    let test = brokered_market().await;
    let client = test.client("bank-a").await;
    let answers = join_all((1..=16).map(|bonds| settle(&client, brokered("t1", bonds)))).await;
    let (won, lost): (Vec<_>, Vec<_>) = (1..).zip(answers).partition(|(_, it)| it.is_ok());
    let [(bonds, winner)] = <[_; 1]>::try_from(won).unwrap();
    assert!(lost.into_iter().all(|(_, answer)| failed(answer) == Code::IdConflict));

    committed(winner);
    // Whatever the rivals might have put into the log is there before this.
    let offset = commit(test.cluster(), purchase("last", 1)).await.offset;
    assert_eq!(balance(test.cluster(), "bank-c", "XS0001", offset).await, bonds);
    assert_eq!(showings(&test, "t1", offset).await, [1, 1, 1, 1, 0, 1]);
}

#[tokio::test]
async fn a_trade_is_refused_only_once_the_node_has_read_past_its_expiry() {
    let test = market().await;
    let (client, lost) = (test.client("bank-a").await, purchase("lost", 100));
    let expires_at = client.offset().await.unwrap().plus(Duration::from_secs(1));
    let query =
        TradeQuery { expires_at: Some(expires_at), ..TradeQuery::new(&party("bank-a"), &lost.key) };
    eventually("it is refused", async || {
        let status = client.trade(&query).await.unwrap();
        let has_expired = status.offset >= expires_at;
        assert_eq!(
            status.state,
            if has_expired { TradeState::Refused } else { TradeState::Unknown }
        );
        has_expired.then_some(())
    })
    .await;

    // The send that was thought lost turns up after all.
    let late = in_time(client.settle_with_expiry(&lost.clone().into(), expires_at)).await.unwrap();
    assert_eq!(late.state, TradeState::Refused);
    assert_eq!(late.state.problem().unwrap().code, Code::Expired);

    // A trade that did make it keeps its outcome, however long ago it expired.
    let update = commit(test.cluster(), purchase("made-it", 100)).await;
    let retry = client.submit_sealed(&purchase("made-it", 100), expires_at, Wait::No).await;
    assert_eq!(decided(retry), update);
    assert_eq!(showings(&test, "lost", update.offset).await, [0; 6]);
}

#[tokio::test]
async fn a_refusal_at_an_expiry_that_the_library_chose_is_final() {
    let test = market().await;
    let (client, key) = (test.client("bank-c").await, key("bank-c", "late"));
    let sides =
        ledger::Coordination { key: key.clone(), sides: ["bank-a", "bank-b"].map(party).into() };
    let first = settle(&client, sides.clone()).await.unwrap().state;
    assert!(matches!(first, TradeState::Refused | TradeState::Overloaded), "{first:?}");
    for side in ["bank-a", "bank-b"] {
        let legs = vec![leg("bank-a", "bank-b", "EUR", 1)];
        let own = ledger::Instruction { party: party(side), key: key.clone(), legs, sides: None };
        let client = test.client(side).await;
        let instruct = async || client.instruct(&own, Offset::MAX, client::Wait::No).await.ok();
        eventually("the instruction is taken", instruct).await;
    }
    assert_eq!(settle(&client, sides).await.unwrap().state, first);
}

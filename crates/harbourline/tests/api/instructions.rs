//! The life of an instruction, from a back office's chair.

use std::time::Duration;

use client::{Client, Show, Wait};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use ledger::{
    Coordination, Instruction, InstructionChange, InstructionState, InstructionStatus, Obstacle,
    Term,
};

use crate::helpers::*;

const COORDINATOR: &str = "bank-c";

fn side(of: &str, id: &str, price: u64) -> Instruction {
    Instruction {
        party: party(of),
        key: key(COORDINATOR, id),
        legs: purchase(id, price).legs,
        sides: None,
    }
}

fn coordination(id: &str) -> Coordination {
    Coordination { key: key(COORDINATOR, id), sides: ["bank-a", "bank-b"].map(party).into() }
}

async fn in_an_hour(client: &Client) -> Offset {
    client.now().await.unwrap().plus(Duration::from_secs(3600))
}

async fn until(
    client: &Client,
    of: &str,
    id: &str,
    is_so: impl Fn(&InstructionStatus) -> bool,
) -> InstructionStatus {
    let look =
        async || client.instruction(&party(of), &key(COORDINATOR, id)).await.ok().filter(&is_so);
    eventually("the instruction gets there", look).await
}

#[tokio::test]
async fn a_counterparty_is_told_and_both_see_a_mismatch() {
    let test = market().await;
    let (buyer, seller) = (test.client("bank-a").await, test.client("bank-b").await);
    let expires_at = in_an_hour(&buyer).await;
    let mut own = side("bank-a", "t1", 100);
    own.legs.push(noted(leg("bank-a", "pension-fund", "EUR", 1), "not for bank-b"));
    buyer.instruct(&own, expires_at, Wait::No).await.unwrap();

    let mut batches = seller.follow_with_allegements(&party("bank-b"), Offset::ZERO);
    let told = in_time(async {
        loop {
            if let Some(told) = batches.try_next().await.unwrap().unwrap().allegements.pop() {
                break told;
            }
        }
    });
    let told = told.await;
    assert_eq!((&told.from, &told.key, told.term), (&own.party, &own.key, expires_at.into()));
    assert!(side("bank-b", "t1", 100).matches(told.legs.iter()), "{told:?}");
    let listed = seller.instructions(&party("bank-b"), Show::Open).await.unwrap().value;
    assert_eq!((listed[0].state, &listed[0].allegements), (InstructionState::Alleged, &vec![told]));

    seller.instruct(&side("bank-b", "t1", 101), expires_at, Wait::No).await.unwrap();
    let status = until(&buyer, "bank-a", "t1", |it| it.state == InstructionState::Mismatched).await;
    let others = [
        Obstacle::InstructedOtherwise(party("bank-b")),
        Obstacle::NotInstructed(party("pension-fund")),
    ];
    assert_eq!(status.waiting_for[..2], others);
    until(&seller, "bank-b", "t1", |it| it.state == InstructionState::Mismatched).await;
    let issuer = test.client("central-bank").await;
    assert_eq!(issuer.instructions(&party("central-bank"), Show::All).await.unwrap().value, []);
}

#[tokio::test]
async fn it_waits_for_funds_and_a_waiting_call_gets_the_outcome() {
    let test = market().await;
    let (buyer, seller) = (test.client("bank-a").await, test.client("bank-b").await);
    let (coordinator, term) =
        (test.client(COORDINATOR).await, Term::SettleBy(in_an_hour(&buyer).await));
    let own = side("bank-a", "t1", 10_001);
    buyer.instruct(&own, term, Wait::No).await.unwrap();
    seller.instruct(&side("bank-b", "t1", 10_001), term, Wait::No).await.unwrap();
    coordinator.coordinate(&coordination("t1"), term, Wait::No).await.unwrap();
    let short = [Obstacle::Funds("EUR".parse().unwrap())];
    until(&buyer, "bank-a", "t1", |it| it.waiting_for == short).await;
    until(&seller, "bank-b", "t1", |it| it.waiting_for == [Obstacle::Others]).await;
    until(&coordinator, COORDINATOR, "t1", |it| {
        it.waiting_for == [Obstacle::Side(party("bank-a"))]
    })
    .await;

    let more = trade("central-bank", "more", vec![issue("central-bank", "bank-a", "EUR", 1, 1)]);
    let waiting = in_time(buyer.instruct(&own, term, Wait::ForOutcome));
    let update = committed(tokio::join!(waiting, commit(test.cluster(), more)).0);
    assert_eq!(update.trade_id.as_str(), "t1");
    assert_eq!(balance(test.cluster(), "bank-b", "EUR", update.offset).await, 10_001);
    assert_eq!(failed(buyer.cancel_instruction(&own.party, &own.key).await), Code::TooLate);
    assert_eq!(
        failed(buyer.instruct(&side("bank-a", "t1", 1), term, Wait::No).await),
        Code::IdConflict
    );
    assert_eq!(buyer.instructions(&own.party, Show::Open).await.unwrap().value, []);
    let listed = buyer.instructions(&own.party, Show::All).await.unwrap().value;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.state)), [InstructionState::Settled]);
}

/// Each cancellation is sent together with the coordination that completes its trade.
#[tokio::test]
async fn of_a_cancellation_and_a_settlement_exactly_one_wins() {
    let test = market().await;
    let (buyer, seller) = (test.client("bank-a").await, test.client("bank-b").await);
    let (coordinator, end) = (test.client(COORDINATOR).await, in_an_hour(&buyer).await);
    let race = async |number: u64| {
        let (id, term) =
            (format!("t{number}"), [Term::Once(end), Term::SettleBy(end)][number as usize % 2]);
        let own = side("bank-a", &id, 1);
        buyer.instruct(&own, term, Wait::No).await.unwrap();
        seller.instruct(&side("bank-b", &id, 1), term, Wait::No).await.unwrap();
        let cancel = async {
            for _ in 0..number / 2 {
                buyer.offset().await.unwrap();
            }
            buyer.cancel_instruction(&own.party, &own.key).await
        };
        let sides = coordination(&id);
        let (cancelled, _) = tokio::join!(cancel, coordinator.coordinate(&sides, term, Wait::No));
        let status = until(&buyer, "bank-a", &id, |it| it.state.is_final()).await;
        match cancelled {
            Ok(_) => assert_eq!(status.state, InstructionState::Cancelled),
            Err(problem) => {
                assert_eq!((problem.code, status.state), (Code::TooLate, InstructionState::Settled))
            }
        }
        u64::from(status.state == InstructionState::Settled)
    };
    let settled: u64 = join_all((0..60).map(race)).await.into_iter().sum();
    let last = committed(settle(&buyer, purchase("last", 1)).await);
    assert_eq!(balance(test.cluster(), "bank-b", "EUR", last.offset).await, settled + 1);
}

#[tokio::test]
async fn only_its_own_party_reads_or_cancels_an_instruction_and_no_client_names_an_attempt() {
    let test = TestCluster::start().await;
    let (seller, neighbour) = (test.client("bank-b").await, test.client("pension-fund").await);
    let (own, term) = (side("bank-b", "t1", 1), Term::SettleBy(in_an_hour(&seller).await));
    seller.instruct(&own, term, Wait::No).await.unwrap();

    assert_eq!(failed(neighbour.instructions(&own.party, Show::All).await), Code::PermissionDenied);
    assert_eq!(failed(neighbour.instruction(&own.party, &own.key).await), Code::PermissionDenied);
    assert_eq!(
        failed(neighbour.cancel_instruction(&own.party, &own.key).await),
        Code::PermissionDenied
    );
    let itself = party("pension-fund");
    assert_eq!(failed(neighbour.instruction(&itself, &own.key).await), Code::UnknownInstruction);
    assert_eq!(
        failed(neighbour.cancel_instruction(&itself, &own.key).await),
        Code::UnknownInstruction
    );
    let status = seller.instruction(&own.party, &own.key).await.unwrap();
    assert_eq!(status.state, InstructionState::Unmatched);

    let [neighbours_stream] =
        &neighbour.follow_instructions(&own.party, Offset::ZERO).take(1).collect::<Vec<_>>().await
            [..]
    else {
        panic!("the stream ended without a word");
    };
    assert_eq!(failed(neighbours_stream.clone()), Code::PermissionDenied);
    assert_eq!(failed("t1~1".parse::<ledger::TradeId>()), Code::InvalidName);
}

/// The changes after an offset, until one has that state.
async fn changes(
    client: &Client,
    after: Offset,
    until: InstructionState,
) -> Vec<InstructionChange> {
    let (mut batches, mut told) = (client.follow_instructions(&party("bank-a"), after), Vec::new());
    while !told.iter().any(|it: &InstructionChange| it.state == until) {
        told.extend(in_time(batches.next()).await.unwrap().unwrap().instructions);
    }
    told
}

#[tokio::test]
async fn an_expiry_and_a_cancellation_are_pushed_and_the_stream_resumes() {
    let test = market().await;
    let buyer = test.client("bank-a").await;
    let (lapsing, end) =
        (side("bank-a", "t1", 10_001), buyer.now().await.unwrap().plus(Duration::from_secs(3)));
    buyer.instruct(&lapsing, Term::SettleBy(end), Wait::No).await.unwrap();
    let told = changes(&buyer, Offset::ZERO, InstructionState::Expired).await;
    let [filed, expired] = &told[..] else { panic!("{told:?}") };
    let waiting_for =
        vec![Obstacle::NotInstructed(party("bank-b")), Obstacle::Funds("EUR".parse().unwrap())];
    assert_eq!((filed.state, &filed.waiting_for), (InstructionState::Unmatched, &waiting_for));
    assert_eq!((expired.offset, &expired.key), (end, &lapsing.key));

    let own = side("bank-a", "t2", 1);
    buyer.instruct(&own, Term::SettleBy(in_an_hour(&buyer).await), Wait::No).await.unwrap();
    buyer.cancel_instruction(&own.party, &own.key).await.unwrap();
    let told = changes(&buyer, end, InstructionState::Cancelled).await;
    let states = Vec::from_iter(told.iter().map(|it| (it.key.id.as_str(), it.state)));
    assert_eq!(states, [("t2", InstructionState::Unmatched), ("t2", InstructionState::Cancelled)]);
}

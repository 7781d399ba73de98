//! Sealed, plain and instructed trades.

use client::{Order, Wait};
use ledger::{Coordination, Instruction};

use crate::helpers::*;

#[tokio::test]
async fn a_sealed_trade_commits_everywhere_and_shows_each_party_only_its_legs() {
    let test = market().await;
    trust(test.cluster(), "bank-c", "bank-a", &["XS0001"]).await;
    let cash = noted(leg("bank-a", "bank-b", "EUR", 900), "cash");
    let bonds = noted(leg("bank-b", "bank-c", "XS0001", 10), "bonds");
    let whole = trade("bank-a", "t1", vec![cash.clone(), bonds.clone()]);
    let offset = commit(test.cluster(), whole.clone()).await.offset;

    for (viewer, legs) in [
        ("bank-a", vec![cash.clone()]),
        ("central-bank", vec![cash.clone()]),
        ("bank-b", vec![cash, bonds.clone()]),
        ("bank-c", vec![bonds.clone()]),
        ("registrar", vec![bonds]),
    ] {
        let TradeState::Decided(update) = state_at(&test, viewer, &whole.key, offset).await else {
            panic!("{viewer} shows no outcome");
        };
        assert_eq!(
            (update.outcome, update.offset, update.legs),
            (Outcome::Committed, offset, legs)
        );
    }
    assert_eq!(state_at(&test, "pension-fund", &whole.key, offset).await, TradeState::Unknown);
    assert_eq!(balance(test.cluster(), "bank-a", "EUR", offset).await, 9_100);
    assert_eq!(balance(test.cluster(), "bank-c", "XS0001", offset).await, 10);
}

#[tokio::test]
async fn a_plain_trade_is_taken_only_if_every_leg_concerns_the_node() {
    let test = market().await;
    trust(test.cluster(), "bank-c", "bank-a", &["XS0001"]).await;
    let client = test.client("bank-a").await;
    let mut foreign = purchase("t1", 900);
    foreign.legs.push(noted(leg("bank-b", "bank-c", "XS0001", 1), "a-foreign-canary"));

    let problem = settle(&client, Order::Plain(foreign)).await.unwrap_err();
    assert_eq!(problem.code, Code::ForeignLeg);
    assert!(!problem.message.contains("a-foreign-canary"));

    // Nothing of it was kept, not even the id.
    let offset = committed(settle(&client, Order::Plain(purchase("t1", 900))).await).offset;
    assert_eq!(balance(test.cluster(), "bank-a", "XS0001", offset).await, 10);
    assert_eq!(balance(test.cluster(), "bank-b", "EUR", offset).await, 900);
}

#[tokio::test]
async fn a_trade_that_is_not_waited_for_is_pending_only_once_the_log_has_it() {
    let test = market().await;
    let (client, trade) = (test.client("bank-a").await, purchase("t1", 900));
    let sealed = client.seal(&trade, client.expiry().await.unwrap()).await.unwrap();
    let sequencers = ["sequencer-0", "sequencer-1", "sequencer-2"];
    sequencers.iter().for_each(|node| test.nodes.pause(node).unwrap());
    let unheard = client.send_sealed(&trade.key.submitter, sealed.clone(), Wait::No).await;
    assert_eq!(failed(unheard), Code::Unavailable);
    sequencers.iter().for_each(|node| test.nodes.resume(node).unwrap());
    let send =
        async || client.send_sealed(&trade.key.submitter, sealed.clone(), Wait::No).await.ok();
    assert_ne!(eventually("it is taken", send).await.state, TradeState::Unknown);

    let outcome = eventually("it is decided", async || {
        match state_at(&test, "bank-a", &trade.key, Offset::ZERO).await {
            TradeState::Decided(update) => Some(update.outcome),
            _ => None,
        }
    });
    assert_eq!(outcome.await, Outcome::Committed);
}

fn side(of: &str, id: &str, legs: &[&Leg]) -> Instruction {
    let legs = legs.iter().copied().cloned().collect();
    Instruction { party: party(of), key: key("pension-fund", id), legs, sides: None }
}

fn sides(id: &str, parties: &[&str]) -> Coordination {
    Coordination {
        key: key("pension-fund", id),
        sides: parties.iter().map(|it| party(it)).collect(),
    }
}

#[tokio::test]
async fn an_instructed_trade_needs_no_mandate_and_its_coordinator_sees_no_leg() {
    let test = market().await;
    let cash = noted(leg("bank-a", "bank-c", "EUR", 900), "cash");
    let bonds = noted(leg("bank-b", "bank-a", "XS0001", 10), "bonds");
    let orders: [(_, Order); 4] = [
        ("pension-fund", sides("t1", &["bank-a", "bank-b", "bank-c"]).into()),
        ("bank-a", side("bank-a", "t1", &[&bonds, &cash]).into()),
        ("bank-b", side("bank-b", "t1", &[&bonds]).into()),
        ("bank-c", side("bank-c", "t1", &[&cash]).into()),
    ];
    let settled = orders.map(async |(by, order)| settle(&test.client(by).await, order).await);
    let updates =
        Vec::from_iter(futures::future::join_all(settled).await.into_iter().map(committed));

    assert_eq!(Vec::from_iter(updates.iter().map(|update| update.legs.len())), [0, 2, 1, 1]);
    let offset = updates[0].offset;
    assert!(updates.iter().all(|update| update.offset == offset));
    assert_eq!(balance(test.cluster(), "bank-c", "EUR", offset).await, 900);
    assert_eq!(balance(test.cluster(), "bank-a", "XS0001", offset).await, 10);
}

#[tokio::test]
async fn instructions_that_disagree_or_are_missing_move_nothing() {
    let test = market().await;
    let (a, c) = (test.client("bank-a").await, test.client("bank-c").await);
    let coordinator = test.client("pension-fund").await;
    let (paid, expected) = (leg("bank-a", "bank-c", "EUR", 9), leg("bank-a", "bank-c", "EUR", 900));

    let (payer, payee, whole) = tokio::join!(
        settle(&a, side("bank-a", "t1", &[&paid])),
        settle(&c, side("bank-c", "t1", &[&expected])),
        settle(&coordinator, sides("t1", &["bank-a", "bank-c"])),
    );
    assert_eq!([payer, payee, whole].map(aborted), [Code::InstructionMismatch; 3]);

    // The coordinator leaves out a side. Its node can tell if the legs do not add up...
    let expires_at = a.expiry().await.unwrap();
    a.instruct(&side("bank-a", "short", &[&paid]), expires_at, Wait::No).await.unwrap();
    let whole = settle(&coordinator, sides("short", &["bank-a"])).await;
    assert_eq!(failed(whole), Code::InstructionMismatch);

    // ...and if they do, the side that would pay for nothing objects.
    let bonds = leg("bank-c", "bank-a", "XS0001", 1);
    let (payer, whole) = tokio::join!(
        settle(&a, side("bank-a", "t2", &[&paid, &bonds])),
        settle(&coordinator, sides("t2", &["bank-a"])),
    );
    assert_eq!([payer, whole].map(aborted), [Code::InstructionMismatch; 2]);

    // The coordinator waits for a side that never instructs.
    let soon = coordinator.now().await.unwrap().plus(std::time::Duration::from_millis(500));
    let order = sides("t3", &["bank-a", "bank-c"]).into();
    let status = in_time(coordinator.settle_with_expiry(&order, soon)).await.unwrap();
    assert_eq!(status.state, TradeState::Refused);
    assert_eq!(balance(test.cluster(), "bank-a", "EUR", status.offset).await, 10_000);
}

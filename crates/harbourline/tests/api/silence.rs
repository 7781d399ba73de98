//! New trades that need a silent node are turned away at the door, and nothing else is.

use client::{Client, Order, Wait};
use ledger::{Coordination, Instruction, Problem};

use crate::helpers::*;

/// Offers purchases that `bank-a` cannot pay for, until one is turned away.
async fn refusal(client: &Client) -> Problem {
    let mut number = 0;
    eventually("a trade is turned away", async || {
        number += 1;
        let offer = purchase(&format!("offer-{number}"), 1 << 60);
        let sent = async { client.submit_sealed(&offer, client.expiry().await?, Wait::No).await };
        sent.await.err().filter(|problem| problem.code == Code::NodeSilent)
    })
    .await
}

#[tokio::test]
async fn a_trade_that_needs_a_silent_node_is_not_sent_until_the_node_is_back() {
    for silent in [&["registrar"][..], &["mediator-0", "mediator-1"]] {
        let test = market().await;
        let client = test.client("bank-a").await;
        let expires_at = client.now().await.unwrap().plus(PATIENCE);
        let [earlier, later] = ["t1", "t2"].map(|id| Order::Sealed(purchase(id, 900)));
        let outcome = committed(in_time(client.settle_with_expiry(&earlier, expires_at)).await);

        silent.iter().for_each(|node| test.nodes.pause(node).unwrap());
        let problem = refusal(&client).await;
        assert!(problem.retryable() && problem.retry_after.is_some(), "{problem:?}");
        assert!(!["registrar", "mediator", "member"].iter().any(|it| problem.message.contains(it)));
        assert_eq!(failed(client.send(&later, expires_at, Wait::No).await), Code::NodeSilent);
        assert_eq!(committed(client.send(&earlier, expires_at, Wait::No).await), outcome);
        let offset = pass(&client, client.now().await.unwrap()).await;
        assert_eq!(state_at(&test, "bank-a", later.key(), offset).await, TradeState::Unknown);

        silent.iter().for_each(|node| test.nodes.resume(node).unwrap());
        let offset = committed(in_time(client.settle_with_expiry(&later, expires_at)).await).offset;
        assert_eq!(balance(test.cluster(), "bank-a", "XS0001", offset).await, 20);
    }
}

#[tokio::test]
async fn a_call_that_meets_a_short_silence_commits_without_a_retry() {
    let test = market().await;
    let (client, mut number) = (test.client("bank-a").await, 0);
    let health = &test.cluster().node("bank-a").unwrap().health;
    let stops = async || {
        let text = shell::health::scrape(health).await.ok()?;
        let series = r#"harbourline_admission_stops_total{code="NODE_SILENT"} "#;
        text.lines().find_map(|line| line.strip_prefix(series))?.parse::<u64>().ok()
    };
    // On a starved machine the silence may have grown old by the time that the call meets it.
    eventually("a call is held, and commits", async || {
        number += 1;
        let trade = trade("bank-a", &format!("t{number}"), vec![leg("bank-a", "bank-b", "EUR", 1)]);
        let (expires_at, before) = (client.expiry().await.unwrap(), stops().await?);
        let sealed = client.seal(&trade, expires_at).await.unwrap();
        test.nodes.pause("custodian").unwrap();
        let mediator = &test.cluster().node("mediator-0").unwrap().health;
        let is_silent = async || !shell::health::probe(mediator).await.unwrap().silent.is_empty();
        eventually("it is silent", async || is_silent().await.then_some(())).await;
        let (answer, _) = tokio::join!(
            client.send_sealed(&trade.key.submitter, sealed, Wait::ForOutcome),
            async {
                eventually("it is stopped", async || stops().await.filter(|it| *it > before)).await;
                test.nodes.resume("custodian").unwrap();
            }
        );
        eventually("it is back", async || (!is_silent().await).then_some(())).await;
        let TradeState::Decided(update) = answer.ok()?.state else { return None };
        (update.outcome == ledger::Outcome::Committed).then_some(())
    })
    .await;
}

#[tokio::test]
async fn other_trades_and_instructions_go_on_while_a_coordinator_holds_its_request_back() {
    let test = market().await;
    let (client, seller) = (test.client("bank-a").await, test.client("bank-b").await);
    let expires_at = client.now().await.unwrap().plus(PATIENCE);
    test.nodes.kill("registrar").unwrap();
    refusal(&client).await;
    commit(test.cluster(), trade("bank-a", "cash", vec![leg("bank-a", "bank-b", "EUR", 1)])).await;

    let legs = vec![leg("bank-b", "bank-a", "XS0001", 10)];
    for coordinator in ["registrar", "bank-a"] {
        for (of, client) in [("bank-a", &client), ("bank-b", &seller)] {
            let side = Instruction {
                party: party(of),
                key: key(coordinator, "t1"),
                legs: legs.clone(),
                sides: None,
            };
            let status = client.instruct(&side, expires_at, Wait::No).await;
            assert_eq!(status.unwrap().state, TradeState::Pending);
        }
    }
    let sides = |coordinator| {
        let sides = [party("bank-a"), party("bank-b")].into();
        Order::from(Coordination { key: key(coordinator, "t1"), sides })
    };
    // A coordination that comes before its node has read every side is logged, and then waits.
    pass(&client, seller.offset().await.unwrap()).await;
    let held = client.send(&sides("bank-a"), expires_at, Wait::ForOutcome).await;
    assert_eq!(failed(held), Code::NodeSilent);

    test.nodes.start_node("registrar").unwrap();
    for coordinator in ["registrar", "bank-a"] {
        let client = test.client(coordinator).await;
        committed(in_time(client.settle_with_expiry(&sides(coordinator), expires_at)).await);
    }
}

#[tokio::test]
async fn a_coordinator_does_not_wait_for_the_instruction_of_a_silent_node() {
    let test = market().await;
    let (client, seller) = (test.client("bank-a").await, test.client("bank-b").await);
    let expires_at = client.now().await.unwrap().plus(PATIENCE);
    let (key, legs) = (key("bank-a", "t1"), vec![leg("bank-b", "bank-a", "XS0001", 10)]);
    let side =
        |of| Instruction { party: party(of), key: key.clone(), legs: legs.clone(), sides: None };
    let sides = [party("bank-a"), party("bank-b")].into();
    let order = Order::from(Coordination { key: key.clone(), sides });

    test.nodes.pause("custodian").unwrap();
    client.instruct(&side("bank-a"), expires_at, Wait::No).await.unwrap();
    // A coordination that was logged before the silence showed would stand.
    refusal(&client).await;
    assert_eq!(failed(client.send(&order, expires_at, Wait::ForOutcome).await), Code::NodeSilent);

    test.nodes.resume("custodian").unwrap();
    let late_side = Order::from(side("bank-b"));
    let (settled, _) = tokio::join!(
        in_time(client.settle_with_expiry(&order, expires_at)),
        in_time(seller.settle_with_expiry(&late_side, expires_at))
    );
    committed(settled);
}

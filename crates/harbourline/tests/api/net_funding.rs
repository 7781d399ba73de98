//! A dealer that owns no bond buys and sells it in one trade, by each way in.

use client::Order;

use crate::helpers::*;
use crate::support::{harbourline, success};

#[tokio::test]
async fn a_back_to_back_settles_by_each_way_in_but_only_with_net_funding() {
    let test = market().await;
    let dealer = test.client("bank-a").await;
    let legs = vec![leg("bank-b", "bank-a", "XS0001", 11), leg("bank-a", "bank-b", "XS0001", 10)];
    let deal = |id| trade("bank-a", id, legs.clone());
    let gross = decided(settle(&dealer, deal("gross")).await);
    assert_eq!(gross.outcome, Outcome::Aborted(Code::InsufficientFunds));
    for order in [Order::Sealed(deal("sealed")), Order::Plain(deal("plain"))] {
        committed(settle(&dealer, Order::net_funded(order)).await);
    }

    let run = |words: &str, legs: &[&str]| {
        success(harbourline().env("HARBOURLINE_DIR", test.dir()).args(words.split(' ')).args(legs))
    };
    let legs = ["11 XS0001 from bank-b to bank-a", "10 XS0001 from bank-a to bank-b"];
    run("submit --as bank-a --net-funding", &legs);
    run("instruct --as bank-a --coordinator bank-c --id t --no-wait --net-funding", &legs);
    run("instruct --as bank-b --coordinator bank-c --id t --no-wait", &legs);
    let status = run("coordinate --as bank-c --id t bank-a bank-b", &[]);
    let offset = Offset(status["offset"].as_u64().unwrap());
    assert_eq!(balance(test.cluster(), "bank-a", "XS0001", offset).await, 4);
}

//! A trade of two groups that share no leg, through the library and the command line.

use client::{Order, TradeQuery, Wait};
use futures::future::join_all;
use ledger::{Coordination, Instruction, Sides};

use crate::helpers::*;
use crate::support::{harbourline, success};

/// `bank-b` and `pension-fund` share a node.
const SIDES: [&str; 4] = ["bank-a", "bank-c", "bank-b", "pension-fund"];

fn instructions(id: &str, sides: &Option<Sides>) -> [Instruction; 4] {
    let legs = [leg("bank-a", "bank-c", "EUR", 900), leg("bank-b", "pension-fund", "XS0001", 10)];
    SIDES.map(party).map(|party| {
        let legs = legs.iter().filter(|leg| leg.has_side(&party)).cloned().collect();
        Instruction { party, key: key("bank-c", id), legs, sides: sides.clone() }
    })
}

fn coordination(id: &str, sides: &[&str]) -> Order {
    Coordination { key: key("bank-c", id), sides: sides.iter().copied().map(party).collect() }
        .into()
}

#[tokio::test]
async fn groups_that_share_no_leg_settle_only_whole_and_only_with_sides() {
    let test = market().await;
    let coordinator = test.client("bank-c").await;
    let named = Sides { parties: SIDES.map(party).into(), secret: "7c1e94d0".parse().unwrap() };
    for (id, sides) in [("unnamed", None), ("named", Some(named))] {
        let expires_at = coordinator.now().await.unwrap().plus(PATIENCE);
        let instruct = async |side: Instruction| {
            let client = test.client(side.party.as_str()).await;
            client.instruct(&side, expires_at, Wait::No).await.unwrap();
        };
        join_all(instructions(id, &sides).map(instruct)).await;
    }
    for order in [coordination("unnamed", &SIDES), coordination("named", &SIDES[..2])] {
        assert_eq!(failed(settle(&coordinator, order).await), Code::InstructionMismatch);
    }
    let offset = committed(settle(&coordinator, coordination("named", &SIDES)).await).offset;
    assert_eq!(balance(test.cluster(), "bank-c", "EUR", offset).await, 900);
    assert_eq!(balance(test.cluster(), "pension-fund", "XS0001", offset).await, 10);

    let receipt = coordinator
        .receipt(&TradeQuery::new(&party("bank-c"), &key("bank-c", "named")))
        .await
        .unwrap();
    receipt.verify(&coordinator.public_keys().await.unwrap()).unwrap();
}

#[tokio::test]
async fn the_command_line_names_the_sides_and_shows_them() {
    let test = market().await;
    let run = |words: String, legs: &[&str]| {
        success(harbourline().env("HARBOURLINE_DIR", test.dir()).args(words.split(' ')).args(legs))
    };
    let terms =
        format!("--coordinator bank-c --id t1 --sides {} --sides-secret x", SIDES.join(","));
    let legs = ["900 EUR from bank-a to bank-c", "10 XS0001 from bank-b to pension-fund"];
    for (place, side) in SIDES.into_iter().enumerate() {
        run(format!("instruct --as {side} {terms} --no-wait --expires-in 1h"), &[legs[place / 2]]);
    }
    let shown = run("instructions show t1 --coordinator bank-c --as bank-a".into(), &[]);
    assert_eq!(shown["sides"], serde_json::json!(["bank-a", "bank-b", "bank-c", "pension-fund"]));
    assert_eq!(run("coordinate --as bank-c --id t1".into(), &SIDES)["status"], "committed");
}

#[tokio::test]
async fn sides_that_cannot_be_meant_are_turned_away() {
    let test = TestCluster::start().await;
    let client = test.client("bank-a").await;
    for (names, code) in [
        (&["bank-a", "bank-b"][..], Code::InvalidRequest),
        (&["bank-a", "bank-c", "nobody"], Code::UnknownParty),
    ] {
        let [own, ..] = instructions("t1", &Some(names.iter().copied().map(party).collect()));
        assert_eq!(failed(settle(&client, own).await), code);
    }
}

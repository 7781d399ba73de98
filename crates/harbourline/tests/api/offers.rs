//! Offers through the Rust client, JSON and the command line.

use std::time::Duration;

use client::{Client, Wait};
use futures::TryStreamExt;
use ledger::{Amount, InstructionState, Offer, OfferDirection, OfferTerms};
use serde_json::{Value, json};

use crate::curl::Curl;
use crate::helpers::*;
use crate::support::{failure, harbourline, success};

const HOUR: Duration = Duration::from_secs(3600);
const REFERENCE: &str = "Réf/1 ?:().,'+<&\">%20";

fn with(mut body: Value, more: Value) -> Value {
    more.as_object().unwrap().iter().for_each(|(name, value)| body[name] = value.clone());
    body
}

#[tokio::test]
async fn two_offers_settle_once_whichever_twin_is_called_and_every_change_is_pushed() {
    let test = market_with_a_twin().await;
    let terms = OfferTerms {
        particulars: Default::default(),
        party: party("bank-b"),
        direction: OfferDirection::Deliver,
        counterparty: party("bank-a"),
        instrument: "XS0001".parse().unwrap(),
        quantity: Amount::new(10).unwrap(),
        cash: Some(("EUR".parse().unwrap(), Amount::new(995).unwrap())),
    };
    let purchase = Offer::new(REFERENCE.parse().unwrap(), terms.mirrored(), Offset::ZERO);
    let seller = test.client("bank-b").await;
    for reference in ["first", "second"] {
        let sale = Offer::new(reference.parse().unwrap(), terms.clone(), Offset::ZERO);
        let make = async || seller.make_offer_within(&sale, HOUR, Wait::No).await.ok();
        assert_eq!(eventually("it is taken", make).await.state, InstructionState::Unmatched);
    }
    let mut answers = Vec::new();
    for replica in [0, 1] {
        let buyer = Client::connect(&only_replica(&test, replica)).await.unwrap();
        let make = async || buyer.make_offer_within(&purchase, HOUR, Wait::ForOutcome).await.ok();
        answers.push(eventually("it has ended", make).await);
    }
    assert_eq!((answers[0].settled_cash, &answers[0].settlements), (995, &answers[1].settlements));
    assert_eq!(balance(test.cluster(), "bank-b", "EUR", answers[1].offset).await, 995);

    let (mut batches, mut pushed) = (seller.follow_offers(&terms.party, Offset::ZERO), Vec::new());
    while let Some(batch) = in_time(batches.try_next()).await.unwrap() {
        pushed.extend(batch.offers);
        if batch.offset >= answers[1].offset {
            break;
        }
    }
    let last = |number| pushed.iter().rfind(|it| it.number == number).unwrap();
    assert_eq!(
        (&last(1).settlements, last(2).state),
        (&answers[0].settlements, InstructionState::Unmatched)
    );
}

#[tokio::test]
async fn an_offer_is_made_corrected_held_and_cancelled_as_json() {
    let test = market().await;
    let (buyer, seller) = (Curl::of(&test, "bank-a"), Curl::of(&test, "bank-b"));
    let terms =
        json!({ "instrument": "XS0001", "quantity": 10, "currency": "EUR", "settle_by": i64::MAX });
    let [own, theirs] =
        ["bank-a", "bank-b"].map(|party| json!({ "party": party, "reference": REFERENCE }));
    let purchase = json!({ "direction": "DIRECTION_RECEIVE", "counterparty": "bank-b", "cash_amount": 993, "tolerance": 2, "hold": true });
    let purchase = with(with(terms.clone(), own.clone()), purchase);
    let sale =
        json!({ "direction": "DIRECTION_DELIVER", "counterparty": "bank-a", "cash_amount": 995 });
    let sale = with(with(terms, theirs.clone()), sale);
    let change = async |curl: &Curl, call: &str, body: Value| {
        let post = async || {
            Some(curl.post(call, &body).await).filter(|it| it.body["error"]["retryable"] != true)
        };
        eventually("it is answered", post).await
    };
    let until = async |has: fn(&Value) -> bool| {
        eventually("it shows", async || Some(buyer.post("/v1/offer", &own).await.body).filter(has))
            .await
    };

    for (more, code) in [
        (json!({ "account": "bank-a/c7" }), "UNKNOWN_ACCOUNT"),
        (json!({ "account": "bank-b/c7" }), "INVALID_REQUEST"),
        (json!({ "counterparty_account": "bank-a/c7" }), "INVALID_REQUEST"),
        (json!({ "counterparty": "bank-a" }), "INVALID_REQUEST"),
        (json!({ "direction": "DIRECTION_UNSPECIFIED" }), "INVALID_REQUEST"),
        (json!({ "cash_amount": 0 }), "INVALID_REQUEST"),
        (json!({ "min_partial": 11 }), "INVALID_REQUEST"),
        (json!({ "settle_by": 0 }), "INVALID_REQUEST"),
        (json!({ "settle_from": 1_800_000_000 }), "INVALID_TIME"),
        (json!({ "reference": "" }), "INVALID_NAME"),
        (json!({ "instrument": "XS0404" }), "UNKNOWN_INSTRUMENT"),
    ] {
        let answer = change(&buyer, "/v1/make-offer", with(purchase.clone(), more.clone())).await;
        let field = more.as_object().unwrap().keys().next().unwrap();
        assert!(
            answer.error().1 == code && answer.body.to_string().contains(field),
            "{}",
            answer.body
        );
    }
    for (call, body) in
        [("make-offer", &purchase), ("offer", &own), ("cancel-offer", &own), ("amend-offer", &own)]
    {
        assert_eq!(seller.post(&format!("/v1/{call}"), body).await.error().1, "PERMISSION_DENIED");
    }
    assert_eq!(seller.get("/v1/offers?party=bank-a").await.error().1, "PERMISSION_DENIED");
    let early = json!({ "reference": "early" });
    let cancelled = change(&buyer, "/v1/cancel-offer", with(own.clone(), early.clone())).await;
    assert_eq!(cancelled.error(), (404, "UNKNOWN_OFFER"));
    let late = change(&buyer, "/v1/make-offer", with(purchase.clone(), early)).await;
    assert_eq!(late.error().1, "CANCELLED");

    let mistyped = json!({ "reference": "mistyped", "cash_amount": 959 });
    change(&seller, "/v1/make-offer", with(sale.clone(), mistyped)).await.ok();
    let made = change(&buyer, "/v1/make-offer", purchase).await.ok();
    assert_eq!(made["near_misses"], json!([{ "field": "cash_amount", "theirs": "959" }]));
    assert_eq!(made["priority"], "PRIORITY_NORMAL");
    let listed = buyer.get("/v1/offers?party=bank-a").await.ok();
    assert!(
        listed["offers"][1]["state"] == "STATE_ALLEGED" && !listed.to_string().contains("mistyped")
    );

    change(&seller, "/v1/make-offer", sale).await.ok();
    until(|it| it["state"] == "STATE_PENDING").await;
    let amendment = with(own.clone(), json!({ "priority": "PRIORITY_HIGH", "if_revision": 0 }));
    for _ in 0..2 {
        assert_eq!(change(&buyer, "/v1/amend-offer", amendment.clone()).await.ok()["revision"], 1);
    }
    let stale = with(amendment, json!({ "hold": "HOLD_OFF" }));
    assert_eq!(change(&buyer, "/v1/amend-offer", stale).await.error().1, "ID_CONFLICT");

    let asked = change(&seller, "/v1/cancel-offer", theirs).await.ok();
    assert!(asked["state"] == "STATE_PENDING" && asked["cancel_requested"] == true, "{asked}");
    until(|it| it["waiting_for"].to_string().contains("KIND_CANCEL_REQUESTED")).await;
    assert_eq!(
        change(&buyer, "/v1/cancel-offer", own.clone()).await.ok()["state"],
        "STATE_CANCELLED"
    );
}

#[tokio::test]
async fn the_command_line_offers_for_a_date_and_finds_offers_by_it() {
    let test = market().await;
    let command = |words: &str| {
        let mut command = harbourline();
        command.args(words.split(' ')).args(["--as", "bank-b", "--dir"]).arg(test.dir());
        command
    };
    let sale = "offer deliver 10 XS0001 --settle-by 2099-03-05";
    for rest in [
        "--reference A/1 --to bank-a --settle-from 2099-03-02",
        "--reference A/2 --to bank-c --settle-from 2099-03-02T23:59:59Z",
        "--reference A/3 --to bank-a --settle-from 2099-03-03",
    ] {
        let make = async || {
            command(&format!("{sale} {rest}")).output().ok().filter(|it| it.status.success())
        };
        eventually("it is taken", make).await;
    }
    assert_eq!(
        failure(&mut command(&format!("{sale} --reference A/1 --to bank-a"))).0,
        "ID_CONFLICT"
    );
    assert_eq!(success(&mut command("offers amend A/3 --hold"))["hold"], true);
    assert_eq!(success(&mut command("offers cancel A/1"))["state"], "STATE_CANCELLED");
    for (search, expected) in [
        ("--date 2099-03-02", vec!["A/2"]),
        ("--date 2099-03-02 --all", vec!["A/2", "A/1"]),
        ("--counterparty bank-a", vec!["A/3"]),
        ("--state cancelled", vec!["A/1"]),
    ] {
        let listed = success(&mut command(&format!("offers list {search}")));
        let found =
            listed["offers"].as_array().unwrap().iter().map(|it| it["reference"].as_str().unwrap());
        assert_eq!(Vec::from_iter(found), expected, "{search}");
    }
}

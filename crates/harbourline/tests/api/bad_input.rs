//! Bad input gets a stable code, says what to do, and changes nothing.

use api::v1;
use client::{Holdings, Order};
use futures::future::join_all;
use ledger::{Amount, Contract, MAX_LEGS};

use crate::helpers::*;

const CANARY: &str = "canary in a memo";

/// Every contract, at its owner's node and at its issuer's.
async fn everything(test: &TestCluster, offset: Offset) -> Vec<Vec<Contract>> {
    let views =
        PARTIES.iter().flat_map(|it| [Holdings::of, Holdings::issued_by].map(|f| f(&party(it))));
    join_all(views.map(|holdings| contracts(test, holdings, offset))).await
}

fn payment() -> v1::Leg {
    noted(leg("bank-a", "bank-b", "EUR", 1), CANARY).into()
}

fn submit(legs: Vec<v1::Leg>) -> v1::SubmitRequest {
    let (submitter, trade_id) = ("bank-a".into(), "t1".into());
    v1::SubmitRequest { submitter, trade_id, legs, wait: true, ..Default::default() }
}

#[tokio::test]
async fn a_node_turns_away_a_bad_request_and_keeps_nothing_of_it() {
    let test = market().await;
    let raw = Raw::connect(test.profile("bank-a")).await;
    let before = everything(&test, test.client("bank-b").await.offset().await.unwrap()).await;
    let with = |leg| submit(vec![payment(), leg]);
    let issue = v1::leg::Kind::Issue.into();

    for (request, code) in [
        (with(v1::Leg { receiver: "nobody".into(), ..payment() }), Code::UnknownParty),
        (with(v1::Leg { instrument: "USD".into(), ..payment() }), Code::UnknownInstrument),
        (with(v1::Leg { receiver: CANARY.into(), ..payment() }), Code::InvalidName),
        (with(v1::Leg { amount: 0, ..payment() }), Code::InvalidAmount),
        (with(v1::Leg { amount: u64::MAX, ..payment() }), Code::InvalidAmount),
        (with(v1::Leg { kind: 7, ..payment() }), Code::InvalidRequest),
        (with(v1::Leg { kind: issue, ..payment() }), Code::InvalidRequest),
        (with(v1::Leg { kind: issue, contracts: 100_001, ..payment() }), Code::TooLarge),
        (with(v1::Leg { memo: CANARY.repeat(300), ..payment() }), Code::TooLarge),
        (with(v1::Leg { memo: "m".repeat(api::MAX_REQUEST_BYTES), ..payment() }), Code::TooLarge),
        (submit(vec![payment(); MAX_LEGS + 1]), Code::TooLarge),
        (submit(Vec::new()), Code::InvalidRequest),
        (v1::SubmitRequest { trade_id: String::new(), ..with(payment()) }, Code::InvalidName),
    ] {
        let problem = trailer(raw.stub().submit(raw.request(request)).await);
        assert_eq!(problem.code, code, "{problem}");
        assert!(problem.message.ends_with(code.advice()) && !problem.message.contains(CANARY));
    }

    let garbage = v1::SubmitSealedRequest {
        submitter: "bank-a".into(),
        sealed: CANARY.into(),
        wait: true,
        close_if_refused: false,
    };
    assert_eq!(
        trailer(raw.stub().submit_sealed(raw.request(garbage)).await).code,
        Code::InvalidRequest
    );
    // A message of another type, whose first field is a number where a name should be.
    let mut untyped = tonic::client::Grpc::new(raw.channel.clone());
    untyped.ready().await.unwrap();
    let path = "/harbourline.v1.Ledger/Submit".parse().unwrap();
    let codec = tonic_prost::ProstCodec::<_, v1::TradeStatus>::default();
    let answer = untyped
        .unary(raw.request(v1::GetOffsetResponse { offset: 1, lag_ms: 0, now: 0 }), path, codec)
        .await;
    assert_eq!(trailer(answer).code, Code::InvalidRequest);
    let list = v1::ListContractsRequest { party: "bank-a".into(), ..Default::default() };
    for (request, code) in [
        (
            v1::ListContractsRequest { page_token: CANARY.into(), ..list.clone() },
            Code::InvalidRequest,
        ),
        (v1::ListContractsRequest { instrument: "USD".into(), ..list }, Code::UnknownInstrument),
    ] {
        assert_eq!(trailer(raw.stub().list_contracts(raw.request(request)).await).code, code);
    }

    let offset = test.client("bank-a").await.offset().await.unwrap();
    assert_eq!(everything(&test, offset).await, before);
    let good = raw.stub().submit(raw.request(submit(vec![payment()]))).await.unwrap().into_inner();
    assert_eq!(good.status(), v1::Status::Committed, "the id was still free");
}

#[tokio::test]
async fn a_trade_that_cannot_settle_says_why_and_moves_nothing() {
    let test = market().await;
    let client = test.client("bank-a").await;
    let used = commit(test.cluster(), purchase("used", 1)).await;
    let before = everything(&test, used.offset).await;
    let (most, good) = (Amount::MAX.get(), leg("bank-b", "bank-a", "XS0001", 1));

    for (way, order) in [("sealed", Order::Sealed as fn(_) -> _), ("plain", Order::Plain)] {
        let send = |id: &str, bad: &[Leg]| {
            let legs = [std::slice::from_ref(&good), bad].concat();
            settle(&client, order(trade("bank-a", &format!("{way}-{id}"), legs)))
        };
        let pay = |receiver, instrument, amount| leg("bank-a", receiver, instrument, amount);
        assert_eq!(failed(send("a", &[pay("nobody", "EUR", 1)]).await), Code::UnknownParty);
        assert_eq!(failed(send("b", &[pay("bank-b", "USD", 1)]).await), Code::UnknownInstrument);
        assert_eq!(failed(send("c", &vec![good.clone(); MAX_LEGS]).await), Code::TooLarge);
        assert_eq!(aborted(send("d", &[pay("bank-c", "EUR", 1)]).await), Code::NoMandate);
        let too_much = send("e", &[pay("bank-b", "EUR", 10_000)]).await;
        assert_eq!(aborted(too_much), Code::InsufficientFunds);
        // In 64 bits, these would add up to 1.
        let wrapping = [most, most, 3].map(|amount| pay("bank-a", "EUR", amount));
        assert_eq!(aborted(send("f", &wrapping).await), Code::InsufficientFunds);
        assert_eq!(failed(settle(&client, order(purchase("used", 2))).await), Code::IdConflict);
    }
    let flood =
        trade("central-bank", "flood", vec![issue("central-bank", "bank-a", "EUR", most, 1)]);
    let update = decided(settle(&test.client("central-bank").await, flood).await);
    assert_eq!(update.outcome, Outcome::Aborted(Code::BalanceOverflow));

    assert_eq!(everything(&test, update.offset).await, before);
    // Nor has any of them left a lock behind.
    commit(test.cluster(), purchase("all-that-is-left", 9_999)).await;
}

/// Java has no unsigned numbers, so that is how a negative one arrives.
#[tokio::test]
async fn a_negative_number_is_never_taken_for_a_huge_amount_or_date() {
    let test = market().await;
    let raw = Raw::connect(test.profile("bank-a")).await;
    let offer = || v1::MakeOfferRequest {
        party: "bank-a".into(),
        reference: "r1".into(),
        direction: v1::Direction::Receive.into(),
        counterparty: "bank-b".into(),
        instrument: "XS0001".into(),
        quantity: 10,
        currency: "EUR".into(),
        cash_amount: 995,
        settle_by: Amount::MAX.get(),
        ..Default::default()
    };
    for negative in [-1, -2, i64::MIN].map(i64::cast_unsigned) {
        for (request, code) in [
            (v1::MakeOfferRequest { tolerance: negative, ..offer() }, Code::InvalidAmount),
            (v1::MakeOfferRequest { quantity: negative, ..offer() }, Code::InvalidAmount),
            (v1::MakeOfferRequest { cash_amount: negative, ..offer() }, Code::InvalidAmount),
            (v1::MakeOfferRequest { min_partial: negative, ..offer() }, Code::InvalidAmount),
            (v1::MakeOfferRequest { settle_from: negative, ..offer() }, Code::InvalidTime),
        ] {
            let problem = trailer(raw.stub().make_offer(raw.request(request)).await);
            assert_eq!(problem.code, code, "{problem}");
        }
    }
    let widest = v1::MakeOfferRequest { tolerance: Amount::MAX.get(), ..offer() };
    raw.stub().make_offer(raw.request(widest)).await.expect("the reference is still free");
}

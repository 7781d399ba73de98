//! No field of a request is dropped in silence between a client and a node of different releases.

use api::v1;
use api::v1::exchange_response::Answer;
use futures::TryStreamExt;
use prost::Message;

use crate::helpers::*;
use crate::stand_in::{Undecoded, stand_in};

/// Field 1000, with the value 1.
const UNKNOWN: [u8; 3] = [0xc0, 0x3e, 1];

/// Adds `inner` to an encoded message, as its field `number`.
fn with(mut outer: Vec<u8>, number: u32, inner: &[u8]) -> Vec<u8> {
    prost::encoding::bytes::encode(number, &inner.to_vec(), &mut outer);
    outer
}

#[tokio::test]
async fn a_node_refuses_a_field_that_it_does_not_know_and_an_exchange_goes_on() {
    let test = market().await;
    let raw = Raw::connect(test.profile("bank-a")).await;
    let payment = v1::Leg::from(leg("bank-a", "bank-b", "EUR", 1)).encode_to_vec();
    let submit = |id: &str, leg: &[u8]| {
        let (submitter, trade_id) = ("bank-a".into(), id.into());
        let request = v1::SubmitRequest { submitter, trade_id, wait: true, ..Default::default() };
        with(request.encode_to_vec(), 3, leg)
    };
    let odd = [
        [&submit("t0", &payment)[..], &UNKNOWN].concat(),
        submit("t1", &[&payment[..], &UNKNOWN].concat()),
    ];
    let call = async |method: &str, requests: Vec<Vec<u8>>| {
        let mut grpc = tonic::client::Grpc::new(raw.channel.clone());
        grpc.ready().await.unwrap();
        let path = format!("/harbourline.v1.Ledger/{method}").parse().unwrap();
        let answers = grpc.streaming(raw.request(futures::stream::iter(requests)), path, Undecoded);
        answers.await?.into_inner().try_collect::<Vec<_>>().await
    };
    for request in &odd {
        assert_eq!(trailer(call("Submit", vec![request.clone()]).await).code, Code::InvalidRequest);
    }
    let calls = (0..).zip(odd.into_iter().chain([submit("t2", &payment)])).map(|(number, it)| {
        with(v1::ExchangeRequest { number, ..Default::default() }.encode_to_vec(), 2, &it)
    });
    let answers = in_time(call("Exchange", calls.collect())).await.unwrap();
    assert_eq!(answers.len(), 3);
    for encoded in answers {
        let v1::ExchangeResponse { number, answer, .. } = Message::decode(encoded).unwrap();
        let is_refused =
            matches!(&answer, Some(Answer::Problem(it)) if it.code == "INVALID_REQUEST");
        assert_eq!(is_refused, number < 2, "{answer:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_netted_trades_receipt_is_exported_in_the_version_that_the_node_gave() {
    let test = market().await;
    commit(test.cluster(), purchase("t1", 1)).await;
    let query = client::TradeQuery::new(&party("bank-a"), &key("bank-a", "t1"));
    let plain = v1::Receipt::from(test.client("bank-a").await.receipt(&query).await.unwrap());
    let path = v1::BatchPath { trade_count: 1, secret: plain.secret.clone(), ..Default::default() };
    let netted = v1::Receipt { batch: Some(path), version: 4, ..plain };
    let node = stand_in(&test, move |method, _| match method {
        "GetReceipt" => netted.encode_to_vec(),
        _ => Vec::new(),
    });
    crate::stand_in::save_endpoint(&test, &node);
    let mut command = crate::support::harbourline();
    command.args(["receipt", "t1", "--as", "bank-a", "--dir"]).arg(test.dir());
    assert_eq!(crate::support::success(&mut command)["version"], 4);
}

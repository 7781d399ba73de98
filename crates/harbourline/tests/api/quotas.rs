//! A token that uses up its quota is told so, and its neighbours on the node are not touched.

use std::num::NonZero;
use std::time::Duration;

use api::v1;
use client::Wait;
use cluster::{RoleConfig, TokenQuota};
use futures::{StreamExt, stream};
use tonic::codegen::http;
use tower::ServiceExt;

use crate::curl::Curl;
use crate::helpers::*;
use crate::importing::command;
use crate::support::success;

/// `custodian` hosts `bank-b` and `pension-fund`, and each of their tokens has this quota.
pub async fn market_with(quota: TokenQuota) -> TestCluster {
    let test = TestCluster::init(&crate::support::consortium(3));
    test.cluster()
        .configure("custodian", |file| {
            let RoleConfig::Participant(config) = &mut file.role else {
                panic!("not a participant")
            };
            config.api.quota = quota;
        })
        .unwrap();
    test.nodes.start_all().await.unwrap();
    test
}

fn figure(value: u64) -> NonZero<u64> {
    NonZero::new(value).unwrap()
}

#[tokio::test]
async fn calls_beyond_a_tokens_quota_are_refused_for_as_long_as_the_answer_says() {
    let (calls_per_s, burst_seconds) = (figure(1), figure(5));
    let test = market_with(TokenQuota { calls_per_s, burst_seconds, ..Default::default() }).await;
    let greedy = Raw::connect(test.profile("pension-fund")).await;
    let ask =
        async || greedy.stub().get_offset(greedy.request(v1::GetOffsetRequest::default())).await;
    let refused = eventually("a call is refused", async || ask().await.err()).await;
    let problem = api::to_problem(&refused).unwrap();
    assert_eq!((problem.code, problem.retryable()), (Code::QuotaExceeded, true));
    assert!(problem.message.contains("calls_per_s"), "{problem}");
    test.client("bank-b").await.offset().await.unwrap();
    tokio::time::sleep(problem.retry_after.unwrap()).await;
    ask().await.unwrap();

    // Neither a stream of calls nor JSON is a way round.
    let call = v1::exchange_request::Call::Submit(Default::default());
    let calls = (0..100).map(move |number| v1::ExchangeRequest {
        number,
        call: Some(call.clone()),
        brief: true,
        ..Default::default()
    });
    let calls = Vec::from_iter(calls);
    let open =
        async || greedy.stub().exchange(greedy.request(stream::iter(calls.clone()))).await.ok();
    let answers = eventually("the exchange is opened", open).await.into_inner();
    let codes = answers.filter_map(async |answer| match answer.unwrap().answer? {
        v1::exchange_response::Answer::Problem(it) => (it.code == "QUOTA_EXCEEDED").then_some(()),
        _ => None,
    });
    assert!(in_time(codes.count()).await > 50);
    let curl = Curl::of(&test, "pension-fund");
    let refused =
        async || (curl.get("/v1/offset").await.error() == (429, "QUOTA_EXCEEDED")).then_some(());
    eventually("a call in JSON is refused", refused).await;
}

#[tokio::test]
async fn releases_and_priorities_use_none_of_a_tokens_quota_for_holds() {
    let (calls_per_s, burst_seconds) = (figure(1), figure(10));
    let test = market_with(TokenQuota { calls_per_s, burst_seconds, ..Default::default() }).await;
    let (client, party) = (test.client("bank-b").await, "bank-b".parse().unwrap());
    let key = ledger::TradeKey { submitter: "bank-a".parse().unwrap(), id: "t".parse().unwrap() };
    let reference = "R".parse().unwrap();
    let changes = [(Some(false), None), (None, Some(ledger::Priority::Low))].repeat(20);
    let calls = changes.into_iter().map(|(hold, priority)| {
        let to = ledger::Amendment { hold, priority, ..Default::default() };
        futures::future::join(
            client.amend_offer(&party, &reference, to),
            client.amend_instruction(&party, &key, to),
        )
    });
    futures::future::join_all(calls).await;
    for _ in 0..5 {
        let problem = client.before_change().offer(&party, &reference).await.unwrap_err();
        assert_ne!(problem.code, Code::QuotaExceeded);
    }
}

#[tokio::test]
async fn a_token_answers_for_what_its_short_requests_put_into_the_log() {
    let (bytes_per_s, burst_seconds) = (figure(1), figure(10_000));
    let test = market_with(TokenQuota { bytes_per_s, burst_seconds, ..Default::default() }).await;
    fund(test.cluster(), "bank-b", "EUR", 10).await;
    let greedy = test.client("pension-fund").await;
    let mut sent = 0;
    let refusal = loop {
        let legs = vec![leg("pension-fund", "bank-a", "EUR", 1)];
        let (trade, expiry) = (trade("pension-fund", &format!("t{sent}"), legs), Offset::MAX);
        match in_time(greedy.submit_plain(&trade, expiry, Wait::ForOutcome)).await {
            Err(problem) if problem.code == Code::QuotaExceeded => break problem,
            Err(problem) => assert!(problem.retryable(), "{problem}"),
            Ok(_) => sent += 1,
        }
        // Each has an envelope for three nodes and the mediator.
        assert!(sent <= 10_000 / (4 * 512) + 1, "{sent} trades were taken");
    };
    assert!(refusal.message.contains("bytes_per_s"), "{refusal}");
    assert!(refusal.retry_after.unwrap() > Duration::from_secs(1));
    let gift = trade("bank-b", "gift", vec![leg("bank-b", "bank-b", "EUR", 1)]);
    committed(settle(&test.client("bank-b").await, gift).await);
}

#[tokio::test]
async fn a_token_cannot_have_the_node_hold_requests_that_it_never_finishes() {
    const PIECE_BYTES: usize = 600_000;
    let test =
        market_with(TokenQuota { unfinished_bytes: figure(1_000_000), ..Default::default() }).await;
    let profile = test.profile("pension-fund");
    let greedy = Raw::connect(profile.clone()).await;
    let begin = || {
        let piece = [&[0][..], &(2 * PIECE_BYTES as u32).to_be_bytes(), &[0; PIECE_BYTES]].concat();
        let piece = Ok::<_, tonic::Status>(piece);
        let body = axum::body::Body::from_stream(stream::iter([piece]).chain(stream::pending()));
        let request = http::Request::post("/harbourline.v1.Ledger/Submit")
            .header("content-type", "application/grpc")
            .header("authorization", format!("Bearer {}", profile.token));
        Box::pin(
            greedy.channel.clone().oneshot(request.body(tonic::body::Body::new(body)).unwrap()),
        )
    };
    let (refused, _kept) = in_time(futures::future::select(begin(), begin())).await.factor_first();
    let refused = tonic::Status::from_header_map(refused.unwrap().headers()).unwrap();
    assert_eq!(api::to_problem(&refused).unwrap().code, Code::QuotaExceeded);

    let file = test.dir().join("request.json");
    let post = async |party, bytes| {
        std::fs::write(&file, " ".repeat(bytes) + "{}").unwrap();
        let options = ["--data-binary", &format!("@{}", file.display())];
        Curl::of(&test, party).call("/v1/offset", &options).await
    };
    assert_eq!(post("pension-fund", 2 * PIECE_BYTES).await.error(), (429, "QUOTA_EXCEEDED"));
    for _ in 0..3 {
        post("bank-b", PIECE_BYTES).await.ok();
    }
}

/// Bug 425. A slow machine only makes it easier to keep to the rate.
#[tokio::test]
async fn a_token_answers_for_what_it_reads() {
    const BYTES_PER_S: usize = 5_000;
    let (read_bytes_per_s, burst_seconds) = (figure(BYTES_PER_S as u64), figure(1));
    let test =
        market_with(TokenQuota { read_bytes_per_s, burst_seconds, ..Default::default() }).await;
    let greedy = Raw::connect(test.profile("pension-fund")).await;
    let ask = async || greedy.stub().get_registry(greedy.request(Default::default())).await;
    eventually("the node answers", async || ask().await.ok()).await;
    let (began, mut bytes) = (std::time::Instant::now(), 0);
    while bytes < 4 * BYTES_PER_S {
        let answer = in_time(ask()).await;
        let allowed = BYTES_PER_S as f64 * (1.0 + began.elapsed().as_secs_f64());
        assert!(bytes as f64 <= allowed, "it has been sent {bytes} bytes, of {allowed}");
        match answer {
            Ok(answer) => bytes += prost::Message::encoded_len(answer.get_ref()),
            Err(status) => assert_ne!(status.code(), tonic::Code::ResourceExhausted),
        }
    }
}

/// Bug 744. Reads that had waited together were all answered when that wait ended.
#[tokio::test]
async fn and_for_what_it_reads_in_many_calls_at_once() {
    const BYTES_PER_S: usize = 5_000;
    let (read_bytes_per_s, burst_seconds) = (figure(BYTES_PER_S as u64), figure(1));
    let test =
        market_with(TokenQuota { read_bytes_per_s, burst_seconds, ..Default::default() }).await;
    let greedy = Raw::connect(test.profile("pension-fund")).await;
    let ask = async |_| greedy.stub().get_registry(greedy.request(Default::default())).await;
    eventually("the node answers", async || ask(0).await.ok()).await;
    let (began, mut bytes) = (std::time::Instant::now(), 0);
    let mut answers = stream::iter(0..).map(ask).buffer_unordered(200);
    while bytes < 5 * BYTES_PER_S {
        let answer = in_time(answers.next()).await.unwrap();
        let allowed = BYTES_PER_S as f64 * (1.0 + began.elapsed().as_secs_f64());
        assert!(bytes as f64 <= allowed, "it has been sent {bytes} bytes, of {allowed}");
        match answer {
            Ok(answer) => bytes += prost::Message::encoded_len(answer.get_ref()),
            Err(status) => assert_ne!(status.code(), tonic::Code::ResourceExhausted),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_that_needs_more_calls_than_a_tokens_burst_waits_for_the_quota() {
    let (calls_per_s, burst_seconds) = (figure(2), figure(1));
    let test = market_with(TokenQuota { calls_per_s, burst_seconds, ..Default::default() }).await;
    let today = jiff::Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC).date();
    success(&mut command(&test, &format!("statement {today} --as pension-fund")));
}

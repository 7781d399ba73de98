//! A caller that never reads its answers cannot fill a node's memory, with a token or without.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use api::v1;
use client::Holdings;
use futures::{StreamExt, stream};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tonic::codegen::http;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tower::ServiceExt;

use crate::helpers::*;

const BUDGET_BYTES: usize = 4 << 20;

/// `bank-b` has 10,000 contracts, and a history of about 250 KB.
async fn market_with_long_answers() -> TestCluster {
    let unsent_bytes = (BUDGET_BYTES as u64).try_into().unwrap();
    let quota = cluster::TokenQuota { unsent_bytes, ..Default::default() };
    let test = crate::quotas::market_with(quota).await;
    trust(test.cluster(), "bank-b", "central-bank", &["EUR"]).await;
    let issuer = test.client("central-bank").await;
    let many = vec![issue("central-bank", "bank-b", "EUR", 1_000_000, 10_000)];
    committed(settle(&issuer, trade("central-bank", "many", many)).await);
    committed(settle(&test.client("bank-b").await, wordy("first")).await);
    test
}

fn wordy(id: &str) -> ledger::Trade {
    trade("bank-b", id, vec![noted(leg("bank-b", "bank-b", "EUR", 1), &"m".repeat(4000)); 64])
}

/// Only headers get through its connections, and the first few bytes of a body.
fn deaf_endpoint(test: &TestCluster) -> Endpoint {
    let profile = test.profile("bank-b");
    let authority = Certificate::from_pem(std::fs::read(&profile.authority).unwrap());
    let endpoint = Endpoint::from_shared(format!("https://{}", profile.endpoints[0])).unwrap();
    let endpoint = endpoint.tls_config(ClientTlsConfig::new().ca_certificate(authority)).unwrap();
    endpoint.initial_stream_window_size(512)
}

async fn deaf_connection(test: &TestCluster) -> Raw {
    let mut raw = Raw::connect(test.profile("bank-b")).await;
    raw.channel = deaf_endpoint(test).connect().await.unwrap();
    raw
}

/// An ordinary channel dials again if its connection is closed between two calls, which would hide the closing.
async fn deaf_connection_that_dials_once(test: &TestCluster) -> Raw {
    let profile = test.profile("bank-b");
    let socket = TcpStream::connect(profile.endpoints[0].to_string()).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let mut socket = Some(TokioIo::new(socket));
    let connector = tower::service_fn(move |_| {
        std::future::ready(socket.take().ok_or(io::Error::from(io::ErrorKind::NotConnected)))
    });
    let mut raw = Raw::connect(profile).await;
    raw.channel = deaf_endpoint(test).connect_with_connector(connector).await.unwrap();
    raw
}

#[tokio::test]
async fn a_tokens_unread_answers_are_bounded_and_its_neighbours_are_served() {
    let test = market_with_long_answers().await;
    let (client, token) = (test.client("bank-b").await, test.profile("bank-b").token);
    let deaf = deaf_connection(&test).await;
    let list = async || {
        let request = http::Request::get("/v1/contracts?party=bank-b&page_size=10000");
        let request = request.header("authorization", format!("Bearer {token}"));
        let request = request.body(tonic::body::Body::empty()).unwrap();
        in_time(deaf.channel.clone().oneshot(request)).await.unwrap()
    };
    let mut unread = Vec::new();
    while unread.last().is_none_or(|it: &http::Response<_>| it.status() != 429) {
        assert!(unread.len() < 50, "the node keeps every answer");
        unread.push(list().await);
    }

    // A stream is no way round, and a trade whose answer is dropped is not said to have been refused.
    let raw = Raw::connect(test.profile("bank-b")).await;
    let request = v1::FollowUpdatesRequest { party: "bank-b".into(), ..Default::default() };
    let batch =
        async { raw.stub().follow_updates(raw.request(request)).await?.get_mut().message().await };
    assert_eq!(trailer(in_time(batch).await).code, Code::QuotaExceeded);
    let (second, wait) = (wordy("second"), client::Wait::ForOutcome);
    eventually("the answer is dropped", async || {
        let problem = client.submit_plain(&second, Offset::MAX, wait).await.unwrap_err();
        problem
            .message
            .contains("unsent_bytes")
            .then(|| assert_eq!(problem.code, Code::Unavailable))
    })
    .await;
    client.balances(&Holdings::of(&party("bank-b"))).await.unwrap();
    let neighbour = test.client("pension-fund").await;
    let own = vec![noted(leg("pension-fund", "pension-fund", "EUR", 1), &"m".repeat(4000)); 64];
    decided(settle(&neighbour, trade("pension-fund", "own", own)).await);

    drop(unread);
    committed(settle(&client, second).await);
}

/// Bug 420. Tokens that allow the same have one budget.
#[tokio::test]
async fn the_unread_answers_of_an_expired_token_do_not_shut_its_successor_out() {
    let test = market_with_long_answers().await;
    let (deaf, successor) =
        (deaf_connection(&test).await, Raw::connect(test.profile("bank-b")).await);
    let list = async |raw: &Raw, token: &str| {
        let request = http::Request::get("/v1/contracts?party=bank-b&page_size=10000");
        let request = request.header("authorization", format!("Bearer {token}"));
        in_time(raw.channel.clone().oneshot(request.body(tonic::body::Body::empty()).unwrap()))
            .await
    };
    let own = api::token::Parties::from_iter([party("bank-b")]);
    let (file, mut unread) = (test.cluster().node_file("custodian"), Vec::new());
    in_time(async {
        while unread.last().is_none_or(|it: &http::Response<_>| it.status() != 429) {
            let claims = api::token::Claims::new(own.clone(), own.clone(), Duration::from_secs(10));
            unread.extend(list(&deaf, &cluster::issue_token(&file, &claims).unwrap()).await);
        }
    })
    .await;
    let token = test.profile("bank-b").token;
    let is_served = async || list(&successor, &token).await.ok().filter(|it| it.status() == 200);
    eventually("the successor is served", is_served).await;
}

/// Opens streams of reflection that ask for the API's definition, and returns how many stay open.
async fn reflections_kept(channel: &Channel, most: usize) -> usize {
    let message_request =
        Some(MessageRequest::FileContainingSymbol("harbourline.v1.Ledger".into()));
    let request = ServerReflectionRequest { message_request, ..Default::default() };
    let open = async || {
        let requests = stream::iter(vec![request.clone(); 8]).chain(stream::pending());
        ServerReflectionClient::new(channel.clone()).server_reflection_info(requests).await.ok()
    };
    let mut kept = Vec::new();
    while kept.len() < most && kept.iter().all(Option::is_some) {
        kept.push(in_time(open()).await);
    }
    kept.len()
}

#[tokio::test]
async fn unread_reflection_ends_its_connection_whether_or_not_a_token_was_shown_on_it() {
    let test = market_with_long_answers().await;
    let most = |bytes: usize| bytes / (3 * v1::FILE_DESCRIPTOR_SET.len());
    let (stranger, limit) = (deaf_connection_that_dials_once(&test).await, most(64 << 20));
    assert!(reflections_kept(&stranger.channel, limit).await < limit);

    let (known, limit) = (deaf_connection_that_dials_once(&test).await, most(5 * BUDGET_BYTES));
    known.stub().get_offset(known.request(v1::GetOffsetRequest::default())).await.unwrap();
    assert!(reflections_kept(&known.channel, limit).await < limit);
}

fn resident_mib(test: &TestCluster) -> usize {
    let status = format!("/proc/{}/status", test.nodes.pid("custodian").unwrap());
    let status = std::fs::read_to_string(status).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

/// An exchange whose answers are not read takes no more calls. Those must not wait in the connection's
/// window, where nothing counts them (bug 488).
#[tokio::test]
async fn a_token_cannot_multiply_its_budgets_by_opening_connections() {
    let [unsent_bytes, unfinished_bytes] = [4u64 << 20, 32 << 20].map(|it| it.try_into().unwrap());
    let quota = cluster::TokenQuota { unsent_bytes, unfinished_bytes, ..Default::default() };
    let test = crate::quotas::market_with(quota).await;
    let call = v1::SubmitRequest { trade_id: "t".repeat(16 << 10), ..Default::default() };
    let call = Some(v1::exchange_request::Call::Submit(call));
    let sent = Arc::new(AtomicU64::new(0));
    let counter = sent.clone();
    let request = move |number| {
        counter.fetch_add(1, Relaxed);
        v1::ExchangeRequest { number, call: call.clone(), brief: true, ..Default::default() }
    };
    let (before, mut unread) = (resident_mib(&test), Vec::new());
    for _ in 0..8 {
        let deaf = deaf_connection(&test).await;
        let open = async |_| {
            let calls = stream::iter(0..).map(request.clone());
            deaf.stub().exchange(deaf.request(calls)).await
        };
        unread.push(in_time(futures::future::join_all((0..24).map(open))).await);
    }
    let (began, mut last_sent) = (Instant::now(), (0, Instant::now()));
    // Once the node takes no more, it has all that it will hold.
    while began.elapsed() < PATIENCE && last_sent.1.elapsed() < Duration::from_secs(3) {
        let grown = resident_mib(&test).saturating_sub(before);
        assert!(grown < 100, "it holds {grown} MiB for budgets of 36 MiB");
        if sent.load(Relaxed) != last_sent.0 {
            last_sent = (sent.load(Relaxed), Instant::now());
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    test.client("pension-fund").await.offset().await.unwrap();
}

/// Bug 488.
#[tokio::test]
async fn one_connection_too_many_closes_the_callers_idlest_and_nobody_elses() {
    let quota = cluster::TokenQuota { connections: 2.try_into().unwrap(), ..Default::default() };
    let test = crate::quotas::market_with(quota).await;
    let follow = async |party: &str| {
        let raw = Raw::connect(test.profile(party)).await;
        let request = v1::FollowUpdatesRequest { party: party.into(), ..Default::default() };
        raw.stub().follow_updates(raw.request(request)).await.unwrap().into_inner()
    };
    let (neighbour, mut idlest) = (follow("pension-fund").await, follow("bank-b").await);
    let others = [neighbour, follow("bank-b").await, follow("bank-b").await];
    in_time(async { while let Ok(Some(_)) = idlest.message().await {} }).await;
    for mut stream in others {
        for _ in 0..3 {
            in_time(stream.message()).await.unwrap().unwrap();
        }
    }
}

/// An exchange keeps the buffer of its largest call, and a request its headers until its body has come (bug 418).
#[tokio::test]
async fn what_open_requests_keep_counts_against_their_token() {
    let unfinished_bytes = (4u64 << 20).try_into().unwrap();
    let quota = cluster::TokenQuota { unfinished_bytes, ..Default::default() };
    let test = crate::quotas::market_with(quota).await;
    let raw = Raw::connect(test.profile("bank-b")).await;
    let call = v1::SubmitRequest { trade_id: "t".repeat(1 << 20), ..Default::default() };
    let call = Some(v1::exchange_request::Call::Submit(call));
    let mut open = Vec::new();
    let refusal = loop {
        assert!(open.len() < 10, "the node keeps the buffer of every exchange");
        let calls = [v1::ExchangeRequest {
            number: 1,
            call: call.clone(),
            brief: true,
            ..Default::default()
        }];
        let calls = raw.request(stream::iter(calls).chain(stream::pending()));
        let mut answers = raw.stub().exchange(calls).await.unwrap().into_inner();
        match in_time(answers.message()).await {
            Ok(_) => open.push(answers),
            refused => break trailer(refused),
        }
    };
    assert_eq!(refusal.code, Code::QuotaExceeded);

    let raw = Raw::connect(test.profile("pension-fund")).await;
    let begin = |_| {
        let body =
            axum::body::Body::from_stream(stream::pending::<Result<Vec<u8>, tonic::Status>>());
        let request = http::Request::post("/harbourline.v1.Ledger/Submit")
            .header("authorization", format!("Bearer {}", test.profile("pension-fund").token))
            .header("padding", "p".repeat(200_000));
        Box::pin(raw.channel.clone().oneshot(request.body(tonic::body::Body::new(body)).unwrap()))
    };
    let (refused, ..) = in_time(futures::future::select_all((0..40).map(begin))).await;
    let refused = tonic::Status::from_header_map(refused.unwrap().headers()).unwrap();
    assert_eq!(api::to_problem(&refused).unwrap().code, Code::QuotaExceeded);
}

#[tokio::test]
async fn streams_that_have_been_read_leave_the_budget_to_others() {
    let test = market_with_long_answers().await;
    let (raw, curl) =
        (Raw::connect(test.profile("bank-b")).await, crate::curl::Curl::of(&test, "bank-b"));
    let mut open = Vec::new();
    for _ in 0..BUDGET_BYTES / 200_000 {
        let request = v1::FollowUpdatesRequest { party: "bank-b".into(), ..Default::default() };
        let mut batches = raw.stub().follow_updates(raw.request(request)).await.unwrap();
        assert!(!in_time(batches.get_mut().message()).await.unwrap().unwrap().updates.is_empty());
        let mut lines = curl.follow("/v1/updates/stream?party=bank-b", &[]);
        lines.line_with_updates().await;
        open.push((batches, lines));
    }
}

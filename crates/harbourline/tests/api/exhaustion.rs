//! Neither a stranger nor one party can use up what a node's other callers need.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use api::token::{Claims, Parties};
use api::v1;
use api::v1::exchange_request::Call;
use api::v1::exchange_response::Answer;
use client::{Holdings, Profile};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::net::TcpStream;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

use crate::curl::Curl;
use crate::helpers::*;

#[cfg(target_os = "linux")]
#[tokio::test]
async fn silent_connections_leave_a_node_its_files_and_its_callers() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    const OPEN_FILES: u64 = 320;
    let test = market().await;
    let known = Raw::connect(test.profile("bank-a")).await;
    let ask =
        async || known.stub().get_offset(known.request(v1::GetOffsetRequest::default())).await;
    ask().await.unwrap();
    let limit = Rlimit { current: Some(OPEN_FILES), maximum: Some(OPEN_FILES) };
    let pid = Pid::from_raw(test.nodes.pid("bank-a").unwrap() as i32);
    prlimit(pid, Resource::Nofile, limit).unwrap();

    let node = test.cluster().node("bank-a").unwrap();
    let mut silent = Vec::new();
    for address in [&node.health, node.address.as_ref().unwrap()] {
        for _ in 0..OPEN_FILES {
            silent.push(TcpStream::connect(address).await.unwrap());
        }
    }

    let probe = async || shell::health::probe(&node.health).await.ok();
    assert!(eventually("the node answers a probe", probe).await.ready);
    committed(settle(&test.client("bank-a").await, purchase("t1", 900)).await);
    ask().await.unwrap();
}

#[tokio::test]
async fn a_stranger_cannot_keep_calls_open_without_end() {
    let test = TestCluster::start().await;
    let stranger = Raw::connect(test.profile("bank-a")).await;
    let watch = async |service: String| {
        HealthClient::new(stranger.channel.clone()).watch(HealthCheckRequest { service }).await
    };
    let too_large = watch("s".repeat(1 << 20)).await.unwrap_err();
    assert_eq!(api::to_problem(&too_large).map(|it| it.code), Some(Code::TooLarge));

    let mut open = Vec::new();
    while let Ok(answers) = watch(String::new()).await {
        open.push(answers);
        assert!(open.len() < 10_000, "the node keeps all of a stranger's calls");
    }
}

/// The calls keep their places for as long as the stream of their answers is kept.
async fn take_every_place(greedy: &Raw) -> tonic::Streaming<v1::ExchangeResponse> {
    // Each waits for a side that will never instruct.
    let (more, mut added) = tokio::sync::mpsc::unbounded_channel();
    let numbers = stream::iter(0..40_000).chain(stream::poll_fn(move |it| added.poll_recv(it)));
    let coordinations = numbers.map(|number| {
        let call = Call::Coordinate(v1::CoordinateRequest {
            coordinator: "pension-fund".into(),
            trade_id: format!("t{number}"),
            sides: vec!["pension-fund".into(), "bank-b".into()],
            expires_at: u64::MAX,
            wait: true,
            ..Default::default()
        });
        v1::ExchangeRequest { number, call: Some(call), brief: true, ..Default::default() }
    });
    let mut answers =
        greedy.stub().exchange(greedy.request(coordinations)).await.unwrap().into_inner();
    for number in 40_000..400_000 {
        let answer = in_time(answers.message()).await.unwrap().unwrap().answer;
        if matches!(answer, Some(Answer::Problem(it)) if it.message.contains("in progress")) {
            return answers;
        }
        // A slow node sheds calls before its places are full, and each of those is made up for.
        more.send(number).unwrap();
    }
    panic!("the node answered the calls, and never ran out of places");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_that_takes_every_place_does_not_shut_out_its_neighbour_or_its_own_retractions() {
    let test = market().await;
    let greedy = Raw::connect(test.profile("pension-fund")).await;
    let _places = take_every_place(&greedy).await;

    let cancel = v1::CancelInstructionRequest {
        party: "pension-fund".into(),
        coordinator: "bank-b".into(),
        trade_id: "never-given".into(),
        min_offset: 0,
    };
    let alone = greedy.stub().cancel_instruction(greedy.request(cancel.clone())).await.unwrap_err();
    assert_eq!(api::to_problem(&alone).map(|it| it.code), Some(Code::UnknownInstruction));
    let call = Some(Call::CancelInstruction(cancel));
    let calls = stream::iter([v1::ExchangeRequest { call, ..Default::default() }]);
    let mut answers = greedy.stub().exchange(greedy.request(calls)).await.unwrap().into_inner();
    let answer = in_time(answers.message()).await.unwrap().unwrap().answer;
    assert!(matches!(answer, Some(Answer::Problem(it)) if it.code == "UNKNOWN_INSTRUCTION"));

    let neighbour = test.client("bank-b").await;
    let gift = trade("bank-b", "gift", vec![leg("bank-b", "bank-b", "XS0001", 1)]);
    committed(settle(&neighbour, gift).await);
    neighbour.balances(&Holdings::of(&party("bank-b"))).await.unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn json_that_swells_when_parsed_does_not_fill_a_nodes_memory() {
    let test = TestCluster::start().await;
    let (curl, file) = (Curl::of(&test, "bank-a"), test.dir().join("legs.json"));
    std::fs::write(&file, format!(r#"{{"legs":[{}{{}}]}}"#, "{},".repeat(1_390_000))).unwrap();
    let options = ["--data-binary", &format!("@{}", file.display())];
    for answer in join_all((0..20).map(|_| curl.call("/v1/submit", &options))).await {
        assert_eq!(answer.status, 400, "{answer:?}");
    }
    let status = format!("/proc/{}/status", test.nodes.pid("bank-a").unwrap());
    let status = std::fs::read_to_string(status).unwrap();
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
    let peak_kib: u64 = peak.unwrap().parse().unwrap();
    assert!(peak_kib < 1 << 20, "the node took {peak_kib} KiB");
}

#[tokio::test]
async fn a_call_that_waits_for_the_future_ends_with_its_token() {
    let test = market().await;
    let brief = Claims::new(Parties::All, Parties::All, Duration::from_secs(3));
    let token = cluster::issue_token(&test.cluster().node_file("bank-a"), &brief).unwrap();
    let raw = Raw::connect(Profile { token, ..test.profile("bank-a") }).await;
    let later = (brief.expires_at_s + 2) * 1_000_000;
    let (party, trade_id) = (|| "bank-a".to_owned(), || "t1".to_owned());

    let at = Some(v1::ReadAt { moment: Some(v1::read_at::Moment::AtLeast(later)) });
    let balances = v1::GetBalancesRequest { party: party(), at, ..Default::default() };
    let cancel = v1::CancelInstructionRequest {
        party: party(),
        coordinator: party(),
        trade_id: trade_id(),
        min_offset: later,
    };
    let follow = v1::FollowUpdatesRequest { party: party(), after: later, ..Default::default() };
    let (balances, cancel, follow) = in_time(async {
        tokio::join!(
            async { raw.stub().get_balances(raw.request(balances)).await },
            async { raw.stub().cancel_instruction(raw.request(cancel)).await },
            async {
                raw.stub().follow_updates(raw.request(follow)).await?.get_mut().message().await
            },
        )
    })
    .await;
    for problem in [trailer(balances), trailer(cancel), trailer(follow)] {
        assert_eq!(problem.code, Code::Unauthenticated);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_clients_keep_it_busy_votes_from_another_thread() {
    let test = market().await;
    let health = &test.cluster().node("custodian").unwrap().health;
    let has_own_thread = async |value: u8| {
        let line = format!("harbourline_core_has_own_thread {value}\n");
        shell::health::scrape(health).await.ok()?.contains(&line).then_some(())
    };
    let client = test.client("bank-a").await;
    eventually("one thread does all", async || has_own_thread(0).await).await;
    committed(settle(&client, purchase("t1", 1)).await);

    // Each is decoded on the API's thread before it is refused.
    let greedy = Raw::connect(test.profile("bank-b")).await;
    let legs = vec![v1::Leg::default(); 100_000];
    let call = Call::Submit(v1::SubmitRequest { legs, ..Default::default() });
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let calls = stream::iter(0..).take_until(stopped).map(move |number| v1::ExchangeRequest {
        number,
        call: Some(call.clone()),
        brief: true,
        ..Default::default()
    });
    let answers = greedy.stub().exchange(greedy.request(calls)).await.unwrap().into_inner();
    let hammering = tokio::spawn(answers.count());
    eventually("the core moves", async || has_own_thread(1).await).await;
    committed(settle(&client, purchase("t2", 1)).await);
    assert!(!hammering.is_finished());

    drop(stop);
    in_time(hammering).await.unwrap();
    eventually("the core comes back", async || has_own_thread(0).await).await;
    committed(settle(&client, purchase("t3", 1)).await);
}

/// Each empty leg takes two bytes to send, and over a hundred to hold (bug 417).
#[cfg(target_os = "linux")]
#[tokio::test]
async fn one_request_takes_little_more_memory_than_its_own_size() {
    let test = TestCluster::start().await;
    let peak_mib =
        || shell::Usage::of(test.nodes.pid("bank-a").unwrap()).unwrap().rss_kib_max >> 10;
    let (raw, before) = (Raw::connect(test.profile("bank-a")).await, peak_mib());
    let request =
        v1::SubmitRequest { legs: vec![Default::default(); 2_000_000], ..Default::default() };
    raw.stub().submit(raw.request(request)).await.unwrap_err();

    let sides = vec![String::new(); 2_000_000];
    let call = Call::Coordinate(v1::CoordinateRequest {
        coordinator: "bank-a".into(),
        trade_id: "t1".into(),
        sides: sides.clone(),
        ..Default::default()
    });
    let calls = stream::iter([v1::ExchangeRequest {
        number: 1,
        call: Some(call),
        brief: true,
        ..Default::default()
    }]);
    let mut answers = raw.stub().exchange(raw.request(calls)).await.unwrap().into_inner();
    let answer = answers.message().await.unwrap().unwrap().answer;
    assert!(matches!(answer, Some(Answer::Problem(it)) if it.code == "TOO_LARGE"));

    let grant = vec![v1::Mandate { instruments: sides, ..Default::default() }];
    let request = raw.request(v1::SetMandatesRequest { grant, ..Default::default() });
    assert_eq!(trailer(raw.stub().set_mandates(request).await).code, Code::TooLarge);
    assert!(peak_mib() < before + 64, "from {before} MiB to {}", peak_mib());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn so_does_one_request_in_json() {
    let test = TestCluster::start().await;
    let peak_mib =
        || shell::Usage::of(test.nodes.pid("bank-a").unwrap()).unwrap().rss_kib_max >> 10;
    let (curl, file) = (Curl::of(&test, "bank-a"), test.dir().join("legs.json"));
    let options = ["--data-binary", &format!("@{}", file.display())];
    let before = peak_mib();
    for legs in [1_390_000, api::MAX_REQUEST_VALUES / 2 - 10] {
        std::fs::write(&file, format!(r#"{{"legs":[{}{{}}]}}"#, "{},".repeat(legs))).unwrap();
        assert_eq!(curl.call("/v1/submit", &options).await.status, 400);
    }
    assert!(peak_mib() < before + 64, "from {before} MiB to {}", peak_mib());
}

/// Each is checked on the API's one thread (bug 417). A slow machine only makes the flood take longer.
#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_cannot_have_bad_tokens_checked_without_end() {
    const AT_ONCE: usize = 50;
    let test = TestCluster::start().await;
    let token = test.profile("bank-b").token;
    let stranger = Raw::connect(Profile { token, ..test.profile("bank-a") }).await;
    let checked = AtomicUsize::new(0);
    let flood = join_all((0..AT_ONCE).map(async |_| {
        loop {
            let request = stranger.request(v1::GetOffsetRequest::default());
            let code = stranger.stub().get_offset(request).await.unwrap_err().code();
            checked.fetch_add(usize::from(code == tonic::Code::Unauthenticated), Relaxed);
        }
    }));
    let began = std::time::Instant::now();
    let watch = async {
        while checked.load(Relaxed) < 4_000 {
            let newcomer = Raw::connect(test.profile("bank-a")).await;
            newcomer
                .stub()
                .get_offset(newcomer.request(v1::GetOffsetRequest::default()))
                .await
                .unwrap();
            let (checked, elapsed) = (checked.load(Relaxed), began.elapsed());
            let allowed = 2_000 + elapsed.as_millis() as usize;
            assert!(checked < allowed, "{checked} were checked in {elapsed:?}");
        }
    };
    tokio::select! { () = in_time(watch) => {}, _ = flood => {} }
}

//! Calls that share a stream are treated as if each had come alone.

use std::time::Duration;

use api::token::{Claims, Parties};
use api::v1::exchange_request::{Call, Cancel};
use api::v1::exchange_response::Answer;
use api::v1::{self, ExchangeRequest, ExchangeResponse};
use client::Profile;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use tonic::Streaming;

use crate::helpers::*;

struct Exchange(UnboundedSender<ExchangeRequest>, Streaming<ExchangeResponse>);

impl Exchange {
    async fn open(profile: Profile) -> Self {
        let (raw, (requests, queue)) = (Raw::connect(profile).await, unbounded());
        Self(requests, raw.stub().exchange(raw.request(queue)).await.unwrap().into_inner())
    }

    fn send(&self, number: u64, call: Call) {
        self.0
            .unbounded_send(ExchangeRequest {
                number,
                call: Some(call),
                brief: false,
                ..Default::default()
            })
            .unwrap();
    }

    async fn answer(&mut self) -> (u64, Answer) {
        let response = in_time(self.1.message()).await.unwrap().unwrap();
        (response.number, response.answer.unwrap())
    }

    async fn together(&mut self, calls: [Call; 2]) -> [Result<v1::Status, ledger::Problem>; 2] {
        (1..).zip(calls).for_each(|(number, call)| self.send(number, call));
        let mut answers = [self.answer().await, self.answer().await];
        answers.sort_by_key(|it| it.0);
        answers.map(|(_, answer)| match answer {
            Answer::Status(it) => Ok(it.status()),
            Answer::Problem(it) => Err(it.into()),
            other => panic!("{other:?}"),
        })
    }
}

fn instruct(party: &str, id: &str, settle_by: u64) -> Call {
    Call::Instruct(v1::InstructRequest {
        party: party.into(),
        coordinator: "bank-a".into(),
        trade_id: id.into(),
        legs: vec![leg("bank-a", "bank-b", "EUR", 5).into()],
        settle_by,
        ..Default::default()
    })
}

fn coordinate(side: &str, id: &str, settle_by: u64, wait: bool) -> Call {
    Call::Coordinate(v1::CoordinateRequest {
        coordinator: "bank-a".into(),
        trade_id: id.into(),
        sides: vec!["bank-a".into(), side.into()],
        settle_by,
        wait,
        ..Default::default()
    })
}

async fn in_an_hour(test: &TestCluster) -> u64 {
    test.client("bank-b").await.now().await.unwrap().plus(Duration::from_secs(3600)).0
}

/// It waits for an instruction that never comes, and expires in the far future.
fn endless(coordinator: &str) -> Call {
    Call::Coordinate(v1::CoordinateRequest {
        coordinator: coordinator.into(),
        trade_id: "endless".into(),
        sides: vec!["bank-a".into(), "bank-b".into()],
        expires_at: u64::MAX >> 1,
        wait: true,
        ..Default::default()
    })
}

fn payment() -> Call {
    Call::Submit(v1::SubmitRequest {
        net_funding: false,
        submitter: "bank-a".into(),
        trade_id: "t1".into(),
        legs: vec![leg("bank-a", "bank-b", "EUR", 5).into()],
        expires_at: 0,
        wait: true,
        close_if_refused: false,
    })
}

#[tokio::test]
async fn a_call_that_waits_or_fails_holds_up_no_other_and_one_given_up_is_over() {
    let test = market().await;
    let mut exchange = Exchange::open(test.profile("bank-a")).await;
    exchange.send(1, endless("bank-a"));
    exchange.send(2, endless("bank-b"));
    let denied = exchange.answer().await;
    assert!(matches!(denied, (2, Answer::Problem(it)) if it.code == "PERMISSION_DENIED"));
    exchange.send(3, payment());
    let paid = exchange.answer().await;
    assert!(matches!(paid, (3, Answer::Status(it)) if it.status() == v1::Status::Committed));

    // A stream ends only once none of its calls is running.
    exchange.send(1, Call::Cancel(Cancel {}));
    exchange.0.close_channel();
    assert_eq!(in_time(exchange.1.message()).await.unwrap(), None);
}

#[tokio::test]
async fn a_stream_ends_when_a_number_is_used_twice_at_once_or_its_token_expires() {
    let test = TestCluster::start().await;
    let mut exchange = Exchange::open(test.profile("bank-a")).await;
    exchange.send(1, endless("bank-a"));
    exchange.send(1, endless("bank-a"));
    assert_eq!(trailer(in_time(exchange.1.message()).await).code, Code::InvalidRequest);

    let claims = Claims::new(Parties::All, Parties::All, Duration::from_secs(8));
    let token = cluster::issue_token(&test.cluster().node_file("custodian"), &claims).unwrap();
    let mut exchange = Exchange::open(Profile { token, ..test.profile("bank-b") }).await;
    assert_eq!(trailer(in_time(exchange.1.message()).await).code, Code::Unauthenticated);
}

#[tokio::test]
async fn a_call_that_waits_does_not_keep_a_stream_open_beyond_its_token() {
    let test = TestCluster::start().await;
    let claims = Claims::new(Parties::All, Parties::All, Duration::from_secs(8));
    let token = cluster::issue_token(&test.cluster().node_file("custodian"), &claims).unwrap();
    let mut exchange = Exchange::open(Profile { token, ..test.profile("bank-b") }).await;
    exchange.send(1, endless("bank-b"));
    let cut_off = exchange.answer().await;
    assert!(
        matches!(&cut_off, (1, Answer::Problem(it)) if it.code == "UNAVAILABLE"),
        "{cut_off:?}"
    );
    assert_eq!(trailer(in_time(exchange.1.message()).await).code, Code::Unauthenticated);
}

#[tokio::test]
async fn a_brief_answer_lacks_only_the_legs_and_the_contracts() {
    let test = market().await;
    let client = test.client("bank-a").await;
    let brief = committed(settle(&client.with_brief_answers(), purchase("t1", 900)).await);
    let full = committed(settle(&client, purchase("t1", 900)).await);
    assert!(!full.legs.is_empty() && !full.consumed.is_empty() && !full.created.is_empty());
    let (legs, consumed, created) = Default::default();
    assert_eq!(brief, Update { legs, consumed, created, ..full });
}

#[tokio::test]
async fn an_instruction_is_cancelled_on_the_stream_only_by_its_own_party() {
    let test = market().await;
    let mut exchange = Exchange::open(test.profile("bank-b")).await;
    let side = v1::InstructRequest {
        party: "bank-b".into(),
        coordinator: "bank-a".into(),
        trade_id: "t1".into(),
        legs: vec![leg("bank-a", "bank-b", "EUR", 5).into()],
        settle_by: u64::MAX >> 1,
        ..Default::default()
    };
    let v1::InstructRequest { party, coordinator, trade_id, .. } = side.clone();
    let cancel = v1::CancelInstructionRequest { party, coordinator, trade_id, min_offset: 0 };
    exchange.send(1, Call::Instruct(side));
    assert!(matches!(exchange.answer().await, (1, Answer::Status(_))));

    let mut neighbour = Exchange::open(test.profile("pension-fund")).await;
    neighbour.send(1, Call::CancelInstruction(cancel.clone()));
    let denied = neighbour.answer().await;
    assert!(matches!(denied, (1, Answer::Problem(it)) if it.code == "PERMISSION_DENIED"));
    exchange.send(2, Call::CancelInstruction(cancel));
    let (2, Answer::Instruction(status)) = exchange.answer().await else { panic!("it failed") };
    assert_eq!(status.state(), v1::instruction_status::State::Cancelled);
}

#[tokio::test]
async fn a_coordinators_two_calls_share_a_notice_and_each_has_its_own_answer() {
    let test = market().await;
    let (mut exchange, settle_by) =
        (Exchange::open(test.profile("bank-a")).await, in_an_hour(&test).await);
    for (id, shift) in [("instruction-first", 0), ("coordination-first", 1)] {
        let mut calls =
            [instruct("bank-a", id, settle_by), coordinate("bank-b", id, settle_by, false)];
        calls.rotate_left(shift);
        assert_eq!(
            exchange.together(calls).await,
            [Ok(v1::Status::Pending), Ok(v1::Status::Pending)]
        );
        // A repeat with another time is told when its role was filed.
        let later = settle_by + 1;
        let repeats = exchange
            .together([instruct("bank-a", id, later), coordinate("bank-b", id, later, false)])
            .await;
        let [first, second] = repeats.map(|it| it.unwrap_err().standing_deadline.unwrap());
        assert_eq!(first, second);

        let others = Exchange::open(test.profile("bank-b")).await;
        others.send(1, instruct("bank-b", id, settle_by));
        let [_, outcome] = exchange
            .together([
                instruct("bank-a", id, settle_by),
                coordinate("bank-b", id, settle_by, true),
            ])
            .await;
        assert_eq!(outcome, Ok(v1::Status::Committed));
    }
    let calls = [instruct("bank-a", "t", settle_by), coordinate("nobody", "t", settle_by, false)];
    let answers = exchange.together(calls).await.map(|it| it.map_err(|problem| problem.code));
    assert_eq!(answers, [Ok(v1::Status::Pending), Err(ledger::Code::UnknownParty)]);
}

#[tokio::test]
async fn a_coordination_rides_on_no_instruction_with_other_terms() {
    let test = market().await;
    let (mut exchange, time) =
        (Exchange::open(test.profile("bank-a")).await, in_an_hour(&test).await);
    for (instructed, coordinated, later) in [("t", "t", time + 1), ("u", "v", time)] {
        let calls =
            [instruct("bank-a", instructed, time), coordinate("bank-b", coordinated, later, false)];
        assert_eq!(
            exchange.together(calls).await,
            [Ok(v1::Status::Pending), Ok(v1::Status::Pending)]
        );
    }
    // Each has kept its own time, and the instruction of `u` has taken no sides along.
    let [other_time, other_sides] = exchange
        .together([
            coordinate("bank-b", "t", time + 2, false),
            coordinate("pension-fund", "u", time, false),
        ])
        .await;
    assert_eq!(other_time.unwrap_err().standing_deadline.unwrap().at.0, time + 1);
    assert_eq!(other_sides, Ok(v1::Status::Pending));
}

#[tokio::test]
async fn a_coordination_is_in_doubt_if_the_instruction_that_took_it_along_is() {
    let test = market().await;
    let (mut exchange, time) =
        (Exchange::open(test.profile("bank-a")).await, in_an_hour(&test).await);
    let sequencers = Vec::from_iter(test.cluster().nodes_with(cluster::Role::Sequencer));
    sequencers.iter().for_each(|it| test.nodes.pause(&it.name).unwrap());
    let calls = [instruct("bank-a", "t", time), coordinate("bank-b", "t", time, false)];
    let codes = exchange.together(calls).await.map(|it| it.unwrap_err().code);
    // On a machine so slow that the node has missed the leader by then, neither goes out.
    assert_eq!(codes[0] == Code::Unavailable, codes[1] == Code::Unavailable, "{codes:?}");
}

#[tokio::test]
async fn a_coordination_goes_on_when_its_instruction_is_given_up_and_that_number_is_used_again() {
    let test = market().await;
    let (mut exchange, time) =
        (Exchange::open(test.profile("bank-a")).await, in_an_hour(&test).await);
    for (id, pause) in [("at-once", Duration::ZERO), ("once-begun", Duration::from_millis(1))] {
        exchange.send(1, instruct("bank-a", id, time));
        exchange.send(2, coordinate("bank-b", id, time, false));
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
        exchange.send(1, Call::Cancel(Cancel {}));
        exchange.send(1, coordinate("nobody", "other", time, false));
        let (mut is_coordinated, mut is_refused) = (false, false);
        while !(is_coordinated && is_refused) {
            match exchange.answer().await {
                (2, Answer::Status(it)) => is_coordinated = it.status() == v1::Status::Pending,
                (1, Answer::Problem(it)) => is_refused = it.code == "UNKNOWN_PARTY",
                // The answer of a call that is given up may be on its way already.
                (1, Answer::Status(_)) if !is_refused => {}
                other => panic!("{other:?}"),
            }
        }
    }
}

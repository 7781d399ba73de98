//! What a replica tells its clients when it has been paused, or hears nothing from the log.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use api::v1;
use api::v1::exchange_response::Answer;
use api::v1::instruction_status::State;
use client::{Client, DEFAULT_LIFETIME, Wait};
use cluster::{Role, Supervisor};
use ledger::{Instruction, Term};
use prost::Message;
use tokio::time::{Instant, sleep};

use crate::helpers::*;
use crate::stand_in::{exchanged, stand_in};

/// The time that a test lets pass. It is no wait for anything to happen.
const LAG: Duration = Duration::from_secs(6);

#[tokio::test]
async fn a_new_client_reckons_the_present_from_a_node_whose_offset_stands_still() {
    let test = market().await;
    let before = test.client("bank-a").await.offset().await.unwrap();
    let began = Instant::now();
    sequencers(&test, Supervisor::pause);
    sleep(LAG).await;
    let least = before.plus(began.elapsed() - Duration::from_secs(1));
    let now = test.client("bank-a").await.now().await.unwrap();
    assert!(now >= least, "it is {:?} behind", least.since(now));
}

/// This is what a clock leads to that could not tell how far behind it was, as on a machine that slept.
#[tokio::test]
async fn a_refusal_at_an_expiry_that_was_reckoned_too_early_is_not_passed_on() {
    let test = market().await;
    let (client, order) = (test.client("bank-a").await, purchase("t1", 1).into());
    let (stale, sends) = (client.offset().await.unwrap(), Cell::new(0));
    let send = |expires_at| {
        sends.set(sends.get() + 1);
        client.settle_with_expiry(&order, expires_at)
    };
    committed(in_time(client.give_time(order.key(), 4 * DEFAULT_LIFETIME, stale, send)).await);
    assert_eq!(sends.get(), 2);

    // One that has had all of its time is.
    let (late, span) = (purchase("t2", 1).into(), Duration::ZERO);
    let send = |_| client.send(&late, stale, Wait::No);
    let status = in_time(client.give_time(late.key(), span, stale, send)).await;
    assert!(matches!(status.unwrap().state, TradeState::Refused | TradeState::Overloaded));
}

#[tokio::test]
async fn a_repeat_of_an_instruction_that_has_expired_is_refused_at_once_whatever_its_span() {
    let test = market().await;
    let (client, legs) = (test.client("bank-a").await, vec![leg("bank-a", "bank-b", "EUR", 1)]);
    let side = Instruction { party: party("bank-a"), key: key("bank-b", "t1"), legs, sides: None };
    let give = async || {
        let term = Term::SettleBy(client.now().await.ok()?.plus(Duration::from_secs(2)));
        client.instruct(&side, term, Wait::No).await.ok()?;
        client.instruction(&side.party, &side.key).await.ok().filter(|it| it.state.is_final())
    };
    eventually("the instruction is taken, and expires", give).await;

    let (span, sends) = (Duration::from_secs(3600), Cell::new(0));
    let deadline = client.now().await.unwrap().plus(span);
    let send = async |settle_by| {
        assert_eq!(sends.replace(1), 0, "it is sent again");
        let send = async || client.instruct(&side, Term::SettleBy(settle_by), Wait::No).await.ok();
        Ok(eventually("the node answers", send).await)
    };
    let status = in_time(client.give_time(&side.key, span, deadline, &send)).await.unwrap();
    assert!(matches!(status.state, TradeState::Refused | TradeState::Overloaded));
}

#[tokio::test]
async fn a_listing_of_mandates_waits_for_an_offset_that_the_client_has_seen() {
    let test = market().await;
    let client: Client = test.client("bank-b").await;
    let seen = client.now().await.unwrap().plus(Duration::from_secs(2));
    client.resume_from(seen);
    let listing = async || client.mandates(&party("bank-b"), None).await.ok();
    assert!(eventually("the mandates are listed", listing).await.offset >= seen);
}

/// The sequencers stay paused while the node wakes, so that it surely takes the call at its old offset.
#[tokio::test]
async fn a_node_that_was_paused_gives_no_instruction_a_short_expiry() {
    let test = market().await;
    let (raw, client) = (Raw::connect(test.profile("bank-a")).await, test.client("bank-a").await);
    let before = client.offset().await.unwrap();
    test.nodes.pause("bank-a").unwrap();
    sequencers(&test, Supervisor::pause);
    sleep(LAG).await;
    test.nodes.resume("bank-a").unwrap();
    let request = v1::InstructRequest {
        party: "bank-a".into(),
        coordinator: "bank-b".into(),
        trade_id: "t1".into(),
        legs: vec![leg("bank-a", "bank-b", "EUR", 1).into()],
        ..Default::default()
    };
    let instruct = async || raw.stub().instruct(raw.request(request.clone())).await;
    assert!(trailer(in_time(instruct()).await).retryable());

    sequencers(&test, Supervisor::resume);
    eventually("the instruction is taken", async || instruct().await.ok()).await;
    let read = async || client.instruction(&party("bank-a"), &key("bank-b", "t1")).await.ok();
    let status = v1::InstructionStatus::from(eventually("it is shown", read).await);
    let lifetime = Offset(status.expires_at).since(before.plus(LAG));
    assert!(lifetime >= DEFAULT_LIFETIME - Duration::from_secs(3), "it had {lifetime:?}");
}

#[tokio::test]
async fn an_offers_span_counts_from_the_call_at_a_node_whose_offset_stands_still() {
    const SPAN: Duration = Duration::from_secs(3600);
    // After a longer silence, the node would turn the offer away unsent.
    const SILENCE: Duration = Duration::from_secs(1);
    let test = market().await;
    let (raw, client) = (Raw::connect(test.profile("bank-a")).await, test.client("bank-a").await);
    let before = client.offset().await.unwrap();
    sequencers(&test, Supervisor::pause);
    sleep(SILENCE).await;
    let request = v1::MakeOfferRequest {
        party: "bank-a".into(),
        reference: "P-1".into(),
        direction: v1::Direction::Receive.into(),
        counterparty: "bank-b".into(),
        instrument: "XS0001".into(),
        quantity: 1,
        settle_within_us: SPAN.as_micros().try_into().unwrap(),
        ..Default::default()
    };
    let offer = async || raw.stub().make_offer(raw.request(request.clone())).await;
    let (made, ()) =
        tokio::join!(eventually("the offer is taken", async || offer().await.ok()), async {
            sleep(SILENCE / 10).await;
            sequencers(&test, Supervisor::resume);
        });
    let lifetime = Offset(made.get_ref().settle_by).since(before.plus(SILENCE));
    assert!(lifetime >= SPAN - SILENCE / 2, "it had {lifetime:?}");
}

#[tokio::test]
async fn the_next_page_of_updates_is_not_cut_short_at_a_twin_that_lags() {
    let test = market_with_a_twin().await;
    let (ahead, behind) = (only_replica(&test, 0), only_replica(&test, 1));
    let client = Client::connect(&ahead).await.unwrap();
    let (ahead, behind) = (Raw::connect(ahead).await, Raw::connect(behind).await);
    let page = async |raw: &Raw, page_size, page_token| {
        let request = v1::ListUpdatesRequest { party: "bank-a".into(), page_size, page_token };
        raw.stub().list_updates(raw.request(request)).await.map(tonic::Response::into_inner)
    };
    test.nodes.pause("bank-a-1").unwrap();
    // This ends the twin's connections, so that none of the trades can wait in its socket.
    for sequencer in test.cluster().nodes_with(Role::Sequencer) {
        test.nodes.kill(&sequencer.name).unwrap();
        test.bring_up(&sequencer.name).await;
    }
    for number in 0..4 {
        committed(settle(&client, purchase(&format!("t{number}"), 1)).await);
    }
    let first =
        eventually("it is listed", async || page(&ahead, 2, Default::default()).await.ok()).await;

    sequencers(&test, Supervisor::pause);
    test.nodes.resume("bank-a-1").unwrap();
    let rest = async || page(&behind, 100, first.next_page_token.clone()).await.ok();
    let (rest, ()) = tokio::join!(in_time(eventually("the rest is listed", rest)), async {
        sleep(Duration::from_secs(1)).await;
        sequencers(&test, Supervisor::resume);
    });
    assert_eq!((first.updates.len() + rest.updates.len(), rest.offset), (5, first.offset));
}

/// The replica moves on by one offset with each call, and the offer is cancelled at offset 5.
#[tokio::test]
async fn neither_a_repeat_nor_the_offset_is_from_before_what_the_client_has_seen() {
    let test = TestCluster::init(&crate::support::consortium(3));
    let open = v1::Offer {
        party: "bank-a".into(),
        reference: "P-1".into(),
        direction: v1::Direction::Receive.into(),
        counterparty: "bank-b".into(),
        instrument: "XS0001".into(),
        quantity: 1,
        state: State::Unmatched.into(),
        ..Default::default()
    };
    let terms = ledger::OfferStatus::try_from(open.clone()).unwrap().terms;
    let read = Arc::new(AtomicU64::new(1));
    let profile = stand_in(&test, move |method, request| {
        let offset = read.fetch_add(1, SeqCst);
        let state = if offset < 5 { State::Unmatched } else { State::Cancelled }.into();
        let offer = v1::Offer { offset, state, ..open.clone() };
        match method {
            "Exchange" => exchanged(request, Answer::Offer(offer.into())),
            _ => v1::GetOffsetResponse { offset, ..Default::default() }.encode_to_vec(),
        }
    });
    let client = Client::connect(&profile).await.unwrap();
    let offer = ledger::Offer::new("P-1".parse().unwrap(), terms, Offset::MAX);
    client.resume_from(Offset(5));
    let repeat = client.make_offer(&offer, Wait::No).await.unwrap().state;
    client.resume_from(Offset(10));
    let offset = client.offset().await.unwrap();
    client.resume_from(Offset(15));
    let listed = client.trades_in_flight(&party("bank-a")).await.unwrap().offset;
    assert_eq!((repeat, offset.0, listed.0), (ledger::InstructionState::Cancelled, 10, 15));
}

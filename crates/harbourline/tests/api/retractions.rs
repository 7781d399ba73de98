//! Nothing keeps a party from holding, cancelling, shortening or revoking.

use std::num::NonZero;
use std::time::Duration;

use api::v1;
use api::v1::exchange_request::Call;
use api::v1::exchange_response::Answer;
use client::{Client, Profile, Wait};
use cluster::{Supervisor, TokenQuota};
use futures::{StreamExt, stream};
use ledger::{
    Amendment, Amount, Instruction, InstructionState, Offer, OfferDirection, OfferTerms, Party,
    Reference, Revocation, Term, TradeKey,
};

use crate::helpers::*;
use crate::quotas::market_with;
use crate::stand_in::{exchanged, stand_in};
use crate::support::disaster::resume_from_the_last_replica;
use crate::support::{harbourline, success};

const HOLD: Amendment = Amendment { hold: Some(true), ..Amendment::NONE };

/// Gives an instruction and makes an offer, both of which wait.
async fn open_both(client: &Client, owner: &str) -> (Party, TradeKey, Reference) {
    let legs = vec![leg(owner, "bank-c", "EUR", 1)];
    let side = Instruction { party: party(owner), key: key("bank-c", "t1"), legs, sides: None };
    let instruct =
        async || client.instruct(&side, Term::SettleBy(Offset::MAX), Wait::No).await.ok();
    eventually("the instruction is taken", instruct).await;
    let terms = OfferTerms {
        particulars: Default::default(),
        party: party(owner),
        direction: OfferDirection::Deliver,
        counterparty: party("bank-c"),
        instrument: "XS0001".parse().unwrap(),
        quantity: Amount::new(1).unwrap(),
        cash: None,
    };
    let offer = Offer::new("r1".parse().unwrap(), terms, Offset::MAX);
    eventually("the offer is taken", async || client.make_offer(&offer, Wait::No).await.ok()).await;
    (side.party, side.key, offer.reference)
}

async fn take_all_back(client: &Client, (owner, key, reference): (Party, TradeKey, Reference)) {
    let held = client.amend_instruction(&owner, &key, HOLD).await.unwrap();
    assert!(held.controls.is_held);
    let retry = Amendment { if_revision: Some(0), ..HOLD };
    assert!(client.amend_instruction(&owner, &key, retry).await.unwrap().controls.is_held);
    let settle_by = held.offset.plus(Duration::from_secs(3600));
    let sooner = Amendment { settle_by: Some(settle_by), ..Amendment::default() };
    assert_eq!(client.amend_offer(&owner, &reference, sooner).await.unwrap().settle_by, settle_by);
    let states = [
        client.cancel_instruction(&owner, &key).await.unwrap().state,
        client.cancel_offer(&owner, &reference).await.unwrap().state,
    ];
    assert_eq!(states, [InstructionState::Cancelled; 2]);
    let all = Revocation { grantee: party("bank-c"), instruments: Vec::new() };
    client.set_mandates(&owner, &[], &[all]).await.unwrap();
}

#[tokio::test]
async fn a_token_that_has_used_up_its_quota_takes_all_back() {
    let [bytes_per_s, burst_seconds] = [1, 50_000].map(|it| NonZero::new(it).unwrap());
    let test = market_with(TokenQuota { bytes_per_s, burst_seconds, ..Default::default() }).await;
    let client = test.client("bank-b").await;
    let open = open_both(&client, "bank-b").await;
    use_up_quota(&client).await;
    shorten_to_a_date(&test);
    take_all_back(&test.client("bank-b").await, open).await;
}

#[tokio::test]
async fn a_member_that_has_used_up_its_quota_takes_all_back() {
    let test = TestCluster::start().await;
    let client = test.client("bank-b").await;
    let open = open_both(&client, "bank-b").await;
    let words = "govern set-quota custodian --bytes-per-s 2000 --burst-bytes 4244304";
    success(harbourline().env("HARBOURLINE_DIR", test.dir()).args(words.split(' ')));
    use_up_quota(&client).await;
    shorten_to_a_date(&test);
    take_all_back(&client, open).await;
}

fn shorten_to_a_date(test: &TestCluster) {
    let words = "offers amend r1 --hold --settle-by 2090-01-02 --as bank-b";
    success(harbourline().env("HARBOURLINE_DIR", test.dir()).args(words.split(' ')));
}

async fn use_up_quota(client: &Client) {
    let legs = vec![noted(leg("bank-b", "bank-b", "EUR", 1), &"x".repeat(4000)); 64];
    let mut number = 0;
    eventually("the quota is used up", async || {
        number += 1;
        let large = trade("bank-b", &format!("large-{number}"), legs.clone());
        let answer = client.submit_plain(&large, Offset::MAX, Wait::No).await;
        answer.err().filter(|it| it.code == Code::QuotaExceeded)
    })
    .await;
}

#[tokio::test]
async fn a_call_that_one_replica_does_not_know_goes_to_its_twin() {
    let test = TestCluster::start().await;
    let open = open_both(&test.client("bank-a").await, "bank-a").await;
    let mut profile = stand_in(&test, |method, request| match method {
        "Exchange" => {
            let unknown = ledger::Problem::new(Code::InvalidRequest, api::UNKNOWN_CALL);
            exchanged(request, Answer::Problem(unknown.into()))
        }
        _ => Vec::new(),
    });
    let hold = async |profile: &Profile| {
        Client::connect(profile).await.unwrap().amend_instruction(&open.0, &open.1, HOLD).await
    };
    assert_eq!(failed(hold(&profile).await), Code::InvalidRequest);
    profile.endpoints.extend(test.profile("bank-a").endpoints);
    assert!(hold(&profile).await.unwrap().controls.is_held);
}

#[tokio::test]
async fn a_replica_that_hears_nothing_gives_up_on_a_minimum_offset() {
    let test = TestCluster::start().await;
    let later = test.client("bank-a").await.now().await.unwrap().plus(Duration::from_secs(3600));
    sequencers(&test, Supervisor::pause);
    let raw = Raw::connect(test.profile("bank-a")).await;
    let cancel = v1::CancelInstructionRequest {
        party: "bank-a".into(),
        coordinator: "bank-c".into(),
        trade_id: "t1".into(),
        min_offset: later.0,
    };
    let answer = in_time(raw.stub().cancel_instruction(raw.request(cancel))).await;
    assert_eq!(trailer(answer).code, Code::NotReady);
}

#[tokio::test]
async fn a_client_that_has_seen_a_lost_history_holds_and_cancels() {
    let test = market().await;
    let client = test.client("bank-a").await;
    let (owner, key, reference) = open_both(&client, "bank-a").await;
    test.kill_once_it_has("sequencer-2", client.offset().await.unwrap()).await;
    let lost = committed(settle(&client, purchase("lost", 1)).await).offset;
    resume_from_the_last_replica(&test).await;
    let misled = async || {
        let client = test.client("bank-a").await;
        client.resume_from(lost);
        client
    };
    eventually("the node has gone back", async || {
        let answer = misled().await.offer(&owner, &reference).await;
        answer.err().filter(|it| it.code == Code::OffsetAbandoned)
    })
    .await;
    let states = eventually("the node serves", async || {
        let states = [
            misled().await.amend_offer(&owner, &reference, HOLD).await.map(|it| it.state),
            misled().await.cancel_offer(&owner, &reference).await.map(|it| it.state),
            misled().await.cancel_instruction(&owner, &key).await.map(|it| it.state),
        ];
        let may_help = states.iter().any(|it| it.as_ref().is_err_and(|it| it.retryable()));
        (!may_help).then(|| states.map(Result::unwrap))
    });
    assert_eq!(states.await[1..], [InstructionState::Cancelled; 2]);
}

/// Each finds its hold in force under no id of its own, and so must wait for a read barrier.
#[tokio::test]
async fn thousands_of_repeated_holds_are_all_answered() {
    const REPEATS: u64 = 20_000;
    let burst_seconds = NonZero::new(3600).unwrap();
    let test = market_with(TokenQuota { burst_seconds, ..Default::default() }).await;
    let client = test.client("bank-b").await;
    let (owner, _, reference) = open_both(&client, "bank-b").await;
    client.amend_offer(&owner, &reference, HOLD).await.unwrap();
    let repeat = Call::AmendOffer(v1::AmendOfferRequest {
        party: owner.to_string(),
        reference: reference.to_string(),
        hold: v1::Hold::On.into(),
        if_revision: Some(0),
        ..Default::default()
    });
    let calls = (0..REPEATS).map(move |number| v1::ExchangeRequest {
        number,
        call: Some(repeat.clone()),
        ..Default::default()
    });
    let raw = Raw::connect(test.profile("bank-b")).await;
    let answers = raw.stub().exchange(raw.request(stream::iter(calls))).await.unwrap().into_inner();
    let held = answers.filter_map(async |it| {
        matches!(it.unwrap().answer, Some(Answer::Offer(offer)) if offer.hold).then_some(())
    });
    assert_eq!(in_time(held.count()).await as u64, REPEATS);
}

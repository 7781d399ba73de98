//! A listing has each row that it should, and no other.

use std::num::NonZero;
use std::time::Duration;

use client::{Holdings, ReadAt, Wait};
use cluster::{Consortium, Role, Supervisor};
use futures::TryStreamExt;
use serde_json::{Value, json};

use crate::command_line::command;
use crate::curl::Curl;
use crate::helpers::*;
use crate::support::{consortium, success};

async fn taken(curl: &Curl, call: &str, body: &Value) -> Value {
    let path = format!("/v1/{call}");
    let post = async || {
        Some(curl.post(&path, body).await).filter(|it| it.body["error"]["retryable"] != true)
    };
    eventually("it is answered", post).await.ok()
}

fn purchase_offer(reference: &str) -> Value {
    json!({
        "party": "bank-a", "reference": reference, "direction": "DIRECTION_RECEIVE", "counterparty": "bank-b",
        "instrument": "XS0001", "quantity": 1, "currency": "EUR", "cash_amount": 987, "settle_by": i64::MAX,
    })
}

fn instruction(id: &str) -> Value {
    let leg = json!({ "sender": "bank-a", "receiver": "bank-b", "instrument": "EUR", "amount": 1, "memo": "canary" });
    json!({ "party": "bank-a", "coordinator": "bank-a", "trade_id": id, "legs": [leg], "settle_by": i64::MAX })
}

#[tokio::test]
async fn a_page_token_works_only_for_the_listing_that_made_it() {
    let test = market().await;
    committed(settle(&test.client("bank-a").await, purchase("t", 1)).await);
    let curl = Curl::of(&test, "bank-a");
    for name in ["one", "two"] {
        taken(&curl, "make-offer", &purchase_offer(name)).await;
        taken(&curl, "instruct", &instruction(name)).await;
    }
    taken(&curl, "registry", &json!({ "catch_up": true })).await;
    let listings = ["balances", "contracts", "updates", "offers", "instructions", "registry"];
    let page = async |listing: &str, token: &Value| {
        let body = match listing {
            "registry" => json!({ "limit": 1, "page_token": token }),
            _ => json!({ "party": "bank-a", "page_size": 1, "page_token": token }),
        };
        curl.post(&format!("/v1/{listing}"), &body).await
    };
    for maker in listings {
        let token = page(maker, &json!("")).await.ok()["next_page_token"].take();
        for taker in listings {
            let expected = if maker == taker { (200, "") } else { (400, "INVALID_REQUEST") };
            assert_eq!(page(taker, &token).await.error(), expected, "{maker} to {taker}");
        }
    }
}

#[tokio::test]
async fn the_next_page_of_offers_skips_none_at_a_twin_that_lags() {
    let test = market_with_a_twin().await;
    let ahead = Raw::connect(only_replica(&test, 0)).await;
    let behind = Raw::connect(only_replica(&test, 1)).await;
    let curl = Curl::of(&test, "bank-a");
    let page = async |raw: &Raw, page_size, page_token| {
        let party = "bank-a".into();
        let request =
            api::v1::ListOffersRequest { party, page_size, page_token, ..Default::default() };
        raw.stub().list_offers(raw.request(request)).await.ok().map(tonic::Response::into_inner)
    };
    test.nodes.pause("bank-a-1").unwrap();
    // This ends the twin's connections, so that none of the offers can wait in its socket.
    for sequencer in test.cluster().nodes_with(Role::Sequencer) {
        test.nodes.kill(&sequencer.name).unwrap();
        test.bring_up(&sequencer.name).await;
    }
    for reference in ["1", "2", "3", "4"] {
        taken(&curl, "make-offer", &purchase_offer(reference)).await;
    }
    let first =
        eventually("it is listed", async || page(&ahead, 2, Default::default()).await).await;

    sequencers(&test, Supervisor::pause);
    test.nodes.resume("bank-a-1").unwrap();
    let rest = async || page(&behind, 100, first.next_page_token.clone()).await;
    let (rest, ()) = tokio::join!(eventually("the rest is listed", rest), async {
        // The twin lags for this long. A slow machine can only hide a wrong answer.
        tokio::time::sleep(Duration::from_secs(1)).await;
        sequencers(&test, Supervisor::resume);
    });
    assert_eq!(first.offers.len() + rest.offers.len(), 4);
}

#[tokio::test]
async fn an_exact_read_lists_accounts_that_were_emptied_and_none_that_came_later() {
    let test = market().await;
    let at = commit(
        test.cluster(),
        trade("bank-a", "all", vec![leg("bank-a", "bank-b", "EUR", 10_000)]),
    );
    let at = ReadAt::Exactly(at.await.offset);
    commit(test.cluster(), trade("bank-a", "back", vec![leg("bank-b", "bank-a", "EUR", 1)])).await;
    fund(test.cluster(), "bank-c", "EUR", 1).await;
    let issuer = test.client("central-bank").await;
    issuer.catch_up().await.unwrap();
    let pages = issuer.accounts_ever_used(&Holdings::issued_by(&party("central-bank")).at(at));
    let listed = pages.map_ok(|it| it.value).try_concat().await.unwrap();
    let listed = Vec::from_iter(listed.iter().map(|it| (it.owner.party.as_str(), it.amount)));
    assert_eq!(listed, [("bank-a", 0), ("bank-b", 10_000)]);
}

#[tokio::test]
async fn a_trade_stays_listed_in_flight_after_the_timeout_is_shortened() {
    let test = market().await;
    let (client, own) = (test.client("bank-a").await, party("bank-a"));
    success(&mut command(&test, "govern set-timeout 60s", &[]));
    client.catch_up().await.unwrap();
    let expiry = client.expiry().await.unwrap();
    test.nodes.pause("custodian").unwrap();
    client.submit_plain(&purchase("t1", 1), expiry, Wait::No).await.unwrap();
    let listed = async || client.trades_in_flight(&own).await.unwrap().value.pop();
    let flight = eventually("it is in flight", listed).await;
    success(&mut command(&test, "govern set-timeout 1s", &[]));
    client.catch_up().await.unwrap();
    pass(&client, flight.1.plus(Duration::from_secs(1))).await;
    assert_eq!(listed().await, Some(flight));
}

#[tokio::test]
async fn a_stream_can_begin_at_the_earliest_offset_that_its_refusal_names() {
    let history_seconds = NonZero::new(1).unwrap();
    let test = TestCluster::start_with(&Consortium { history_seconds, ..consortium(3) }).await;
    for owner in ["bank-b", "pension-fund"] {
        fund(test.cluster(), owner, "EUR", 1).await;
        let (curl, path) = (Curl::of(&test, owner), format!("/v1/updates?party={owner}"));
        let is_pruned =
            async || (curl.get(&path).await.ok()["pruned_through"] != "0").then_some(());
        eventually("its update is pruned", is_pruned).await;
    }
    let profile = client::Profile::load(test.cluster().participant_profile("custodian")).unwrap();
    let client = client::Client::connect(&profile).await.unwrap();
    let first =
        async |after| in_time(client.follow_all(after, Default::default()).try_next()).await;
    let earliest = first(Offset::ZERO).await.unwrap_err().earliest_offset.unwrap();
    first(earliest).await.unwrap();
}

#[tokio::test]
async fn a_change_shows_a_token_that_may_not_read_no_leg_and_no_price() {
    use api::token::{Claims, Parties};

    let test = market().await;
    let owner = Curl::of(&test, "bank-a");
    taken(&owner, "instruct", &instruction("t1")).await;
    taken(&owner, "make-offer", &purchase_offer("P-1")).await;
    let claims = Claims::new(Parties::NONE, Parties::All, PATIENCE);
    let token = cluster::issue_token(&test.cluster().node_file("bank-a"), &claims).unwrap();
    let job = owner.with_token(token.clone());
    for (kind, name) in [
        ("instruction", json!({ "party": "bank-a", "coordinator": "bank-a", "trade_id": "t1" })),
        ("offer", json!({ "party": "bank-a", "reference": "P-1" })),
    ] {
        let (mut hold, amend) = (name.clone(), format!("amend-{kind}"));
        hold["hold"] = "HOLD_ON".into();
        let tells = |it: &Value| {
            ["canary", "\"987\"", "EUR", "XS0001", "bank-b", "bank-c", "RECEIVE"]
                .iter()
                .any(|word| it.to_string().contains(word))
        };
        assert!(tells(&taken(&owner, &amend, &hold).await));
        let held = taken(&job, &amend, &hold).await;
        assert!(held["hold"] == true && !tells(&held), "{held}");
        let cancelled = taken(&job, &format!("cancel-{kind}"), &name).await;
        assert!(cancelled["state"] == "STATE_CANCELLED" && !tells(&cancelled), "{cancelled}");
    }
    let profile = client::Profile { token, ..test.profile("bank-a") };
    let library = client::Client::connect(&profile).await.unwrap();
    let status = library.cancel_offer(&party("bank-a"), &"P-1".parse().unwrap()).await.unwrap();
    assert!(status.terms.are_withheld() && status.state.is_final());

    let legs = &instruction("t2")["legs"];
    let payment = json!({ "submitter": "bank-a", "trade_id": "t2", "legs": legs, "wait": true });
    let paid = taken(&job, "submit", &payment).await;
    assert!(
        paid["status"] == "STATUS_COMMITTED" && paid["update"]["consumed"] == json!([]),
        "{paid}"
    );
}

//! A replica that is cut off from the log, but not from its clients, says so and loses them to its twin.

use std::time::Duration;

use client::{Client, Profile, TradeQuery, Wait};
use cluster::{Role, Supervisor};
use futures::future::join_all;
use ledger::{Amendment, Amount, Offer, OfferDirection, OfferTerms};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::following::read_to;
use crate::helpers::*;

const HOLD: Amendment = Amendment { hold: Some(true), ..Amendment::NONE };

/// Restarts the first replica of `bank-a` behind a line that carries nothing once the token is cancelled.
async fn behind_a_line(test: &TestCluster) -> CancellationToken {
    let (cut, file) = (CancellationToken::new(), test.cluster().node_file("bank-a"));
    let mut text = std::fs::read_to_string(&file).unwrap();
    for far in test.cluster().nodes_with(Role::Sequencer).flat_map(|it| it.address.clone()) {
        let (listener, cut) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), cut.clone());
        text =
            text.replace(&format!("\"{far}\""), &format!("\"{}\"", listener.local_addr().unwrap()));
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(carry(near, TcpStream::connect(&far).await.unwrap(), cut.clone()));
            }
        });
    }
    test.nodes.stop("bank-a").await.unwrap();
    std::fs::write(file, text).unwrap();
    test.bring_up("bank-a").await;
    cut
}

async fn carry(mut near: TcpStream, mut far: TcpStream, cut: CancellationToken) {
    near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
    if cut.run_until_cancelled(copy_bidirectional(&mut near, &mut far)).await.is_none() {
        std::future::pending::<()>().await;
    }
}

fn offer(reference: &str) -> Offer {
    let terms = OfferTerms {
        particulars: Default::default(),
        party: party("bank-a"),
        direction: OfferDirection::Deliver,
        counterparty: party("bank-c"),
        instrument: "XS0001".parse().unwrap(),
        quantity: Amount::new(1).unwrap(),
        cash: None,
    };
    Offer::new(reference.parse().unwrap(), terms, Offset::MAX)
}

async fn first_replica(test: &TestCluster) -> Client {
    Client::connect(&only_replica(test, 0)).await.unwrap()
}

/// Returns once the replica says that it is this far behind.
async fn lags_by(test: &TestCluster, lag: Duration) {
    let raw = Raw::connect(only_replica(test, 0)).await;
    eventually("the replica says that it lags", async || {
        let answer = raw.stub().get_offset(raw.request(Default::default())).await.ok()?;
        (u128::from(answer.into_inner().lag_ms) >= lag.as_millis()).then_some(())
    })
    .await;
}

/// Returns once the replica takes no new work.
async fn gives_up(client: &Client) {
    let refusal = async || client.catch_up().await.err().filter(|it| it.code == Code::NotReady);
    eventually("the replica is not ready", refusal).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_is_cut_off_with_a_full_window_does_not_call_the_ledger_overloaded() {
    let test = market_with_a_twin().await;
    let (cut, client) = (behind_a_line(&test).await, first_replica(&test).await);
    eventually("the replica answers", async || client.offset().await.ok()).await;
    cut.cancel();
    let make = async |number: u32| client.make_offer(&offer(&format!("r{number}")), Wait::No).await;
    for answer in in_time(join_all((0..40).map(&make))).await {
        let code = answer.unwrap_err().code;
        assert!(matches!(code, Code::NotReady | Code::Unavailable), "{code:?}");
    }
    gives_up(&client).await;
    assert_eq!(failed(in_time(make(40)).await), Code::NotReady);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_is_cut_off_calls_nobody_silent_and_nothing_unknown() {
    let test = market_with_a_twin().await;
    let (cut, client) = (behind_a_line(&test).await, first_replica(&test).await);
    let expires_at = client.now().await.unwrap().plus(4 * PATIENCE);
    let mut number = 0;
    let mut buy = async || {
        number += 1;
        client.submit_plain(&purchase(&format!("t{number}"), 1), expires_at, Wait::No).await
    };
    test.nodes.kill("custodian").unwrap();
    let is_silent = async || buy().await.err().filter(|it| it.code == Code::NodeSilent);
    eventually("the seller is silent", is_silent).await;
    cut.cancel();
    gives_up(&client).await;

    let refusal = in_time(buy()).await.unwrap_err().code;
    assert!(matches!(refusal, Code::NotReady | Code::Unavailable), "{refusal:?}");
    let (owner, key) = (party("bank-a"), key("bank-a", "made-at-the-twin"));
    let query = TradeQuery::new(&owner, &key);
    let answers = [
        failed(client.offer(&owner, &offer("made-at-the-twin").reference).await),
        failed(client.instruction(&owner, &key).await),
        failed(client.receipt(&query).await.map(drop)),
        failed(client.trade(&query).await),
    ];
    assert_eq!(answers, [Code::NotReady; 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_old_and_new_read_from_the_twin_of_a_replica_that_is_cut_off() {
    let test = market_with_a_twin().await;
    let (cut, client) = (behind_a_line(&test).await, test.client("bank-a").await);
    let (owner, made) = (party("bank-a"), offer("r1"));
    eventually("the offer is made", async || client.make_offer(&made, Wait::No).await.ok()).await;
    let first = first_replica(&test).await;
    eventually("it is known", async || first.offer(&owner, &made.reference).await.ok()).await;
    let mut batches = client.follow(&owner, Offset::ZERO);
    read_to(&mut batches, client.offset().await.unwrap()).await;
    cut.cancel();

    let hold = async || client.amend_offer(&owner, &made.reference, HOLD).await.ok();
    read_to(&mut batches, eventually("the offer is held", hold).await.offset).await;
    lags_by(&test, Duration::from_secs(3)).await;
    let status = test.client("bank-a").await.offer(&owner, &made.reference).await.unwrap();
    assert!(status.controls.is_held);
}

#[tokio::test]
async fn a_node_whose_log_has_halted_still_shows_what_it_has() {
    let test = market().await;
    let (client, made) = (test.client("bank-a").await, offer("r1"));
    eventually("the offer is made", async || client.make_offer(&made, Wait::No).await.ok()).await;
    sequencers(&test, Supervisor::pause);
    gives_up(&client).await;
    assert!(!client.offer(&party("bank-a"), &made.reference).await.unwrap().state.is_final());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn behind_one_address_a_client_reads_nothing_older_than_it_has_seen() {
    let test = market_with_a_twin().await;
    let (cut, first) = (behind_a_line(&test).await, first_replica(&test).await);
    let (owner, made) = (party("bank-a"), offer("r1"));
    eventually("the offer is made", async || first.make_offer(&made, Wait::No).await.ok()).await;
    cut.cancel();
    // The address leads to the twin while that is up, and to the first replica after that.
    let (balancer, both) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), test.profile("bank-a"));
    let endpoints = vec![balancer.local_addr().unwrap().to_string()];
    let client = Client::connect(&Profile { endpoints, ..both.clone() }).await.unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = balancer.accept().await {
            let far = match TcpStream::connect(&both.endpoints[1]).await {
                Ok(twin) => twin,
                Err(_) => TcpStream::connect(&both.endpoints[0]).await.unwrap(),
            };
            tokio::spawn(carry(near, far, CancellationToken::new()));
        }
    });
    let hold = async || client.amend_offer(&owner, &made.reference, HOLD).await.ok();
    eventually("the offer is held", hold).await;

    test.nodes.kill("bank-a-1").unwrap();
    let read = async || match client.offer(&owner, &made.reference).await {
        Err(problem) if problem.code == Code::Unavailable => None,
        answer => Some(answer),
    };
    assert_eq!(failed(eventually("the first replica answers", read).await), Code::NotReady);
    let repeat = client.make_offer(&made, Wait::No).await;
    assert!(repeat.is_err(), "{repeat:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_release_that_waits_for_its_node_lifts_no_hold_that_came_meanwhile() {
    let test = market_with_a_twin().await;
    let (job, desk) = (first_replica(&test).await, Client::connect(&only_replica(&test, 1)).await);
    let (desk, owner, made) = (desk.unwrap(), party("bank-a"), offer("r1"));
    eventually("the offer is made", async || job.make_offer(&made, Wait::No).await.ok()).await;
    let hold = async || desk.amend_offer(&owner, &made.reference, HOLD).await.ok();
    eventually("the offer is held", &hold).await;

    test.nodes.pause("bank-a").unwrap();
    let release = Amendment { hold: Some(false), ..Amendment::NONE };
    let (released, ()) = tokio::join!(job.amend_offer(&owner, &made.reference, release), async {
        // The time that the release has waited. It is no wait for anything to happen.
        tokio::time::sleep(Duration::from_millis(50)).await;
        eventually("the offer is held again", &hold).await;
        test.nodes.resume("bank-a").unwrap();
    });
    assert!(released.is_err(), "{released:?}");
    assert!(desk.offer(&owner, &made.reference).await.unwrap().controls.is_held);
}

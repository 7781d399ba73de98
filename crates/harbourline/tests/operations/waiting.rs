//! An undecided trade says whom it is waiting for, and no more than its party may know.

use client::{TradeQuery, Wait};
use cluster::Consortium;
use ledger::{Code, InFlight, Offset, TradeKey, TradeState};

use crate::operator::*;
use crate::support::trading::{commit, leg, party, trade, trust};
use crate::support::{TestCluster, eventually, harbourline, success};

/// So long that nothing times out while a test looks.
const TIMEOUT_MS: u32 = 60_000;

async fn patient_market() -> TestCluster {
    market(&Consortium { decision_timeout_ms: TIMEOUT_MS, ..consortium() }).await
}

async fn in_flight(test: &TestCluster, of: &str, key: &TradeKey) -> InFlight {
    let (client, query) = (test.client(of).await, TradeQuery::new(&party(of), key));
    *eventually("it is in flight", async || client.trade(&query).await.unwrap().in_flight).await
}

fn names(flight: &InFlight) -> Vec<&str> {
    flight.confirmers.iter().map(|it| it.name.as_str()).collect()
}

#[tokio::test]
async fn a_party_is_told_of_a_silent_node_only_if_it_confirms_one_of_its_own_legs() {
    let test = patient_market().await;
    let key = strand(&test, 1).await;
    let flight = eventually("the silence is noticed", async || {
        let flight = in_flight(&test, "bank-a", &key).await;
        let silent = flight.confirmers.iter().filter(|it| it.is_silent).map(|it| &it.name);
        silent.eq(["registrar"]).then_some(flight)
    })
    .await;
    assert_eq!(names(&flight), ["mediator", "central-bank", "registrar", "bank-a", "custodian"]);
    assert_eq!(flight.deadline.since(flight.requested_at).as_millis(), TIMEOUT_MS.into());
    metric_when(&test, "bank-a", "in_flight", |it| it == 1.0).await;

    let of_issuer = in_flight(&test, "central-bank", &key).await;
    assert_eq!(names(&of_issuer), ["mediator", "central-bank", "bank-a", "custodian"]);
    let query = |of| TradeQuery {
        min_offset: Some(flight.requested_at),
        ..TradeQuery::new(&party(of), &key)
    };
    let neighbour = test.client("pension-fund").await;
    let status = neighbour.trade(&query("pension-fund")).await.unwrap();
    assert_eq!((status.state, status.in_flight), (TradeState::Unknown, None));
    assert_eq!(neighbour.trade(&query("bank-b")).await.unwrap_err().code, Code::PermissionDenied);

    let command = || {
        let mut command = harbourline();
        command.args(["trade", "stranded", "--as", "bank-a"]).env("HARBOURLINE_DIR", test.dir());
        command
    };
    let text = String::from_utf8(command().output().unwrap().stdout).unwrap();
    assert!(text.contains("the likely cause:") && text.contains("registrar"), "{text}");
    assert_eq!(success(&mut command())["in_flight"]["confirmers"][2]["silent"], true);

    test.nodes.resume("registrar").unwrap();
    assert_eq!(
        commit(test.cluster(), transfer("stranded", 1)).await.requested_at,
        flight.requested_at
    );
    assert!(success(&mut command())["in_flight"].is_null());
}

#[tokio::test]
async fn only_a_holdings_owner_and_issuer_are_told_that_a_trade_queues_for_it() {
    let test = patient_market().await;
    trust(test.cluster(), "pension-fund", "bank-b", &["EUR"]).await;
    let first = strand(&test, 900).await;
    assert_eq!(in_flight(&test, "bank-b", &first).await.queued_behind, 0);

    let second = trade("bank-b", "queued", vec![leg("bank-b", "pension-fund", "EUR", 900)]);
    let client = test.client("bank-b").await;
    let send = async || client.submit_sealed(&second, Offset::MAX, Wait::No).await.ok();
    eventually("it is taken", send).await;
    for (of, queued_behind) in [("bank-b", 1), ("central-bank", 1), ("pension-fund", 0)] {
        assert_eq!(in_flight(&test, of, &second.key).await.queued_behind, queued_behind, "{of}");
    }
}

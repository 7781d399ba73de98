//! Once any try of a call may have taken effect, the call's error says so, and how to find out.
//!
//! The sequencers are paused, so that the first try goes out and gets no answer. On a machine so slow
//! that the node misses its leader before that try, nothing goes out and any error is true. So each
//! test holds the error against what then happens.

use std::time::Duration;

use api::token::{Claims, Parties};
use client::{Client, Profile, TradeQuery, Wait};
use cluster::Supervisor;
use ledger::{Instruction, InstructionState, Problem, Revocation, Term};

use crate::command_line::command;
use crate::helpers::*;
use crate::support::failure;

fn side(id: &str) -> Instruction {
    let legs = vec![leg("bank-a", "bank-b", "EUR", 1)];
    Instruction { party: party("bank-a"), key: key("bank-b", id), legs, sides: None }
}

#[track_caller]
fn assert_left_open(problem: &Problem, names: &[&str]) {
    assert_eq!(problem.code, Code::Unavailable, "{problem}");
    assert!(names.iter().all(|name| problem.message.contains(name)), "{problem}");
}

/// Returns once `bank-a`'s first replica has had sequenced whatever it still held.
async fn resume_and_drain(test: &TestCluster) -> Client {
    sequencers(test, Supervisor::resume);
    let client = Client::connect(&only_replica(test, 0)).await.unwrap();
    let marker = trade("bank-a", "marker", vec![leg("bank-a", "bank-a", "EUR", 1)]);
    decided(settle(&client, marker).await);
    client
}

#[tokio::test]
async fn a_twin_that_is_not_ready_does_not_hide_what_the_first_replica_sent() {
    let test = market_with_a_twin().await;
    let (client, owner) = (test.client("bank-a").await, party("bank-a"));
    let settle_by = client.now().await.unwrap().plus(10 * PATIENCE);
    let (term, new, old) = (Term::SettleBy(settle_by), side("new"), side("old"));
    let give = async || client.instruct(&old, term, Wait::No).await.ok();
    eventually("the instruction is taken", give).await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    let revoked = [Revocation { grantee: party("bank-c"), instruments: Vec::new() }];

    sequencers(&test, Supervisor::pause);
    let (instructed, cancelled, changed) = tokio::join!(
        client.instruct(&new, term, Wait::No),
        client.cancel_instruction(&owner, &old.key),
        client.set_mandates(&owner, &[], &revoked),
    );
    let reader = resume_and_drain(&test).await;
    if reader.instruction(&owner, &new.key).await.is_ok() {
        assert_left_open(&instructed.unwrap_err(), &["new", &settle_by.to_string()]);
    }
    if reader.instruction(&owner, &old.key).await.unwrap().state == InstructionState::Cancelled {
        assert_left_open(&cancelled.unwrap_err(), &["old"]);
    }
    if reader.mandates(&owner, Some(&party("bank-c"))).await.unwrap().value.is_empty() {
        assert_left_open(&changed.unwrap_err(), &["id", "expiry"]);
    }
}

#[tokio::test]
async fn a_token_that_runs_out_between_two_tries_does_not_hide_the_first() {
    let test = market_with_a_twin().await;
    let claims = Claims::new(Parties::All, Parties::All, Duration::from_secs(3));
    let token = cluster::issue_token(&test.cluster().node_file("bank-a"), &claims).unwrap();
    let brief = test.dir().join("clients/brief.toml");
    let profile = std::fs::read_to_string(test.cluster().party_profile("bank-a")).unwrap();
    std::fs::write(&brief, profile.replace(&test.profile("bank-a").token, &token)).unwrap();
    let client = Client::connect(&Profile::load(&brief).unwrap()).await.unwrap();
    let expires_at = test.client("bank-a").await.now().await.unwrap().plus(PATIENCE);

    sequencers(&test, Supervisor::pause);
    let mut unnamed = command(&test, "submit --profile", &[brief.to_str().unwrap()]);
    unnamed.arg("7 EUR from bank-a to bank-b");
    let unnamed = tokio::task::spawn_blocking(move || failure(&mut unnamed));
    let order = purchase("t1", 1).into();
    let problem = in_time(client.settle_with_expiry(&order, expires_at)).await.unwrap_err();
    let (code, message) = in_time(unnamed).await.unwrap();

    let (reader, owner) = (resume_and_drain(&test).await, party("bank-a"));
    let status = reader.trade(&TradeQuery::new(&owner, order.key())).await.unwrap();
    if status.state != TradeState::Unknown {
        assert_left_open(&problem, &["t1", &expires_at.to_string(), "UNAUTHENTICATED"]);
    }
    for update in history(&test, "bank-a", status.offset).await {
        if update.trade_id.as_str().starts_with("t-") {
            assert_eq!(code, "UNAVAILABLE", "{message}");
            assert!(message.contains(&format!("--id {} --expires-at", update.trade_id)));
        }
    }
}

#[tokio::test]
async fn a_dial_that_fails_leaves_no_doubt() {
    let test = market_with_a_twin().await;
    test.nodes.kill("bank-a").unwrap();
    let profile = Profile { token: "nonsense".into(), ..test.profile("bank-a") };
    let (client, order) = (Client::connect(&profile).await.unwrap(), side("t1").into());
    let answer = in_time(client.settle_with_expiry(&order, Offset::MAX)).await;
    assert_eq!(failed(answer), Code::Unauthenticated);
}

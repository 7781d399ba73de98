//! What a client asks its node about the registry, and when it takes the answer for the present.

use std::time::Duration;

use client::NameQuery;
use cluster::Supervisor;

use crate::command_line::command;
use crate::helpers::*;
use crate::support::{failure, success};

/// A client that can seal for any name once its node is dead has not asked for particular ones.
#[tokio::test]
async fn sealing_fetches_every_name_and_so_singles_out_none() {
    let test = market().await;
    let (early, late) = (test.client("bank-a").await, test.client("bank-a").await);
    early.prepare_to_seal().await.unwrap();
    let rows = Vec::from_iter((0..10_100).map(|n| format!("B{n:05},bond,registrar")));
    let file = test.dir().join("bonds.csv");
    std::fs::write(&file, format!("name,kind,issuer\n{}\n", rows.join("\n"))).unwrap();
    success(command(&test, "govern add-instruments", &[]).arg(file));
    let expiry = early.expiry().await.unwrap();
    let hidden = |bond| trade("bank-a", "t1", vec![leg("bank-b", "bank-c", bond, 1)]);
    for client in [&early, &late] {
        client.seal(&hidden("B10050"), expiry).await.unwrap();
        assert_eq!(failed(client.seal(&hidden("NONE"), expiry).await), Code::UnknownInstrument);
    }
    test.nodes.kill("bank-a").unwrap();
    for client in [&early, &late] {
        client.seal(&hidden("B10051"), expiry).await.unwrap();
        assert_eq!(client.issuer_of(&"B10052".parse().unwrap()).await, Ok(party("registrar")));
    }
}

#[tokio::test]
async fn a_replica_that_hears_nothing_from_the_log_decides_nothing() {
    let test = market().await;
    let client = test.client("bank-a").await.with_timeout(Duration::from_secs(2));
    let euro = NameQuery::of_instruments(["EUR".parse().unwrap()]);
    let file = test.dir().join("positions.csv");
    std::fs::write(&file, "owner,instrument,amount\nbank-c,EUR,1500\n").unwrap();
    sequencers(&test, Supervisor::pause);
    let code =
        |words, rest: &[&str]| failure(&mut command(&test, words, rest)).0.parse::<Code>().unwrap();
    let answers = [client.look_up(&euro).await.map(drop), client.public_keys().await.map(drop)];
    assert_eq!(answers.map(|it| it.map_err(|it| it.retryable())), [Err(true); 2]);
    assert!(code("balances --as-issuer --as bank-a --timeout 2s", &[]).retryable());
    let consent = "import --consent --check --as bank-c --timeout 2s";
    assert!(code(consent, &[file.to_str().unwrap()]).retryable());

    sequencers(&test, Supervisor::resume);
    eventually("the name is looked up", async || client.look_up(&euro).await.ok()).await;
}

#[test]
fn a_flag_is_not_taken_for_the_name_of_an_offer() {
    let words = "offer deliver 1 XS0001 --to bank-a --settle-within 1h --reference --hold";
    let output = crate::support::harbourline().args(words.split(' ')).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && said.contains("value is required for '--reference"),
        "{said}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn consent_names_nobody_elses_position_to_the_node() {
    use prost::Message;

    let test = market().await;
    let raw = Raw::connect(test.profile("bank-a")).await;
    let whole =
        raw.stub().get_registry(raw.request(Default::default())).await.unwrap().into_inner();
    let (tell, told) = std::sync::mpsc::channel();
    let profile = crate::stand_in::stand_in(&test, move |method, request| {
        tell.send(String::from_utf8_lossy(&request).into_owned()).unwrap();
        if method == "GetRegistry" { whole.encode_to_vec() } else { Vec::new() }
    });
    crate::stand_in::save_endpoint(&test, &profile);
    let file = test.dir().join("positions.csv");
    std::fs::write(&file, "owner,instrument,amount\nbank-a,EUR,1\nbank-c,XS0001,2\n").unwrap();
    success(command(&test, "import --consent --check --as bank-a", &[]).arg(file));
    let told = String::from_iter(told.try_iter());
    assert!(!told.contains("bank-c") && !told.contains("XS0001"), "{told:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_call_of_a_client_that_seals_has_a_name_or_a_memo_of_a_hidden_leg() {
    use prost::Message;

    let test = market().await;
    let expiry = test.client("bank-a").await.expiry().await.unwrap();
    let raw = Raw::connect(test.profile("bank-a")).await;
    let whole =
        raw.stub().get_registry(raw.request(Default::default())).await.unwrap().into_inner();
    let (tell, told) = std::sync::mpsc::channel();
    let profile = crate::stand_in::stand_in(&test, move |method, request| {
        tell.send(format!("{method} {}", String::from_utf8_lossy(&request))).unwrap();
        let refusal = api::v1::exchange_response::Answer::Problem(
            ledger::Problem::from(Code::NoMandate).into(),
        );
        match method {
            "GetRegistry" => whole.encode_to_vec(),
            "Exchange" => crate::stand_in::exchanged(request, refusal),
            _ => Vec::new(),
        }
    });
    let client = client::Client::connect(&profile).await.unwrap();
    let mut hidden = leg("bank-b", "bank-c", "XS0001", 1);
    hidden.memo = "canary".to_owned().try_into().unwrap();
    let sealed = client.seal(&trade("bank-a", "t1", vec![hidden]), expiry).await.unwrap();
    let sent = client.send_sealed(&party("bank-a"), sealed, client::Wait::No).await;
    let told = String::from_iter(told.try_iter());
    assert_eq!(failed(sent), Code::NoMandate);
    assert!(
        !["bank-b", "bank-c", "XS0001", "canary"].iter().any(|it| told.contains(it)),
        "{told:?}"
    );
}

//! What an operator does beyond one machine's defaults: host names, moved folders and tokens.

mod support;

use client::{Client, Holdings, Profile};
use cluster::{Cluster, Supervisor};
use ledger::Code;
use support::trading::{balance, fund, leg, party, trade};
use support::{TestCluster, binary, consortium, failure, harbourline, success};
use tokio::net::{TcpListener, TcpStream};

#[tokio::test]
async fn an_api_is_reached_by_a_host_name_that_its_node_does_not_listen_on() {
    let balancer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut consortium = consortium(3);
    let api = &mut consortium.participants[2].replicas[0].api;
    api.advertised =
        format!("localhost:{}", balancer.local_addr().unwrap().port()).parse().unwrap();
    let behind = api.listen.to_string();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = balancer.accept().await {
            let mut node = TcpStream::connect(&behind).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut caller, &mut node).await },
            );
        }
    });

    let test = TestCluster::start_with(&consortium).await;
    assert!(test.cluster().node("bank-a").unwrap().address.as_ref().unwrap().contains("localhost"));
    let issued = fund(test.cluster(), "bank-a", "EUR", 7).await;
    assert_eq!(balance(test.cluster(), "bank-a", "EUR", issued.offset).await, 7);
}

#[tokio::test]
async fn a_cluster_works_in_another_folder_and_without_the_governance_keys() {
    let test = TestCluster::start().await;
    let issued = fund(test.cluster(), "bank-a", "EUR", 7).await;
    test.nodes.stop_all().await;

    let elsewhere = test.dir().join("elsewhere");
    std::fs::create_dir(&elsewhere).unwrap();
    for name in ["cluster.toml", "nodes", "clients", "objects"] {
        std::fs::rename(test.dir().join(name), elsewhere.join(name)).unwrap();
    }
    std::fs::remove_dir_all(test.dir().join("governance")).unwrap();
    let moved = Supervisor::start(binary(), Cluster::load(&elsewhere).unwrap()).await.unwrap();
    assert_eq!(balance(moved.cluster(), "bank-a", "EUR", issued.offset).await, 7);
}

#[tokio::test]
async fn an_issued_token_allows_what_was_asked_for_and_no_more() {
    let test = TestCluster::start().await;
    let cluster = test.cluster();
    let command = |node| {
        let mut command = harbourline();
        command.arg("token").arg(cluster.node_file(node)).args(["--read", "bank-b"]);
        command
    };
    let token = success(&mut command("custodian"))["token"].as_str().unwrap().to_owned();
    let profile = Profile { token, ..Profile::load(cluster.party_profile("bank-b")).unwrap() };
    let auditor = Client::connect(&profile).await.unwrap();

    auditor.balances(&Holdings::of(&party("bank-b"))).await.unwrap();
    let neighbour = auditor.balances(&Holdings::of(&party("pension-fund"))).await;
    assert_eq!(neighbour.unwrap_err().code, Code::PermissionDenied);
    let payment = auditor.settle(trade("bank-b", "t1", vec![leg("bank-b", "bank-a", "EUR", 1)]));
    assert_eq!(payment.await.unwrap_err().code, Code::PermissionDenied);
    assert_eq!(failure(&mut command("mediator-0")).0, "BAD_CONFIG");
}

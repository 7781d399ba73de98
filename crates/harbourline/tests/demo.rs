//! The demo, as a user runs it. Its console is tested in `console/`.

mod support;

use std::process::Command;

use cluster::Cluster;
use nix::sys::signal::{Signal, kill};
use serde_json::{Value, json};
use support::demo::{Demo, pids};
use support::{TestCluster, consortium, eventually, failure, harbourline};

#[tokio::test]
async fn each_party_holds_its_own_legs_and_ctrl_c_leaves_no_process() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Demo::start(folder.path(), &["--json"]);
    let shown: Value = serde_json::from_str(&demo.line()).unwrap();

    let (cash, bonds, parts) = (&shown["legs"][0], &shown["legs"][1], &shown["parts"]);
    let expected = [
        ("buyer", json!([cash, bonds]), [true, true]),
        ("seller", json!([cash, bonds]), [true, true]),
        ("cash issuer", json!([cash]), [true, false]),
        ("registrar", json!([bonds]), [false, true]),
        ("outsider", json!([]), [false, false]),
        ("mediator", Value::Null, [false, false]),
        ("sequencer", Value::Null, [false, false]),
    ];
    for (part, legs, memos) in expected {
        assert_eq!(parts[part]["holds"]["legs"], legs, "{part}");
        assert_eq!(parts[part]["memos_on_disk"], json!(memos), "{part}");
    }
    let leaves = &parts["mediator"]["holds"]["leaves"];
    assert_eq!(leaves[1]["confirmers"], json!(["p001", "p002", "p003"]));
    assert_eq!(leaves[2]["confirmers"], json!(["p001", "p002", "p004"]));
    let recipients = &parts["sequencer"]["holds"]["recipients"];
    assert_eq!(*recipients, json!(["mediator", "p001", "p002", "p003", "p004"]));

    let banks = ["buyer", "seller", "outsider"];
    for (place, payer) in banks.into_iter().enumerate() {
        let payment = &shown["ring"]["payments"][place];
        assert_eq!(payment["waited_for"], json!(["its own CHF"]));
        for (part, holds) in payment["parts"].as_object().unwrap() {
            let is_entitled =
                [payer, banks[(place + 1) % 3], "cash issuer"].contains(&part.as_str());
            assert_eq!(holds["memos_on_disk"], json!([is_entitled]), "{part}");
        }
        assert_eq!(payment["parts"]["sequencer"]["holds"]["sender"], "p004");
    }

    // A second demo must not pull the disks from under the first.
    assert_eq!(failure(harbourline().arg("demo").current_dir(&folder)).0, "DATA_DIR_IN_USE");
    let nodes = pids(folder.path()).await;
    assert_eq!(nodes.len(), 11);
    demo.ctrl_c();
    assert!(nodes.iter().all(|node| kill(*node, None).is_err()));

    // The same id, at another offset: the next demo has a ledger of its own.
    let mut demo = Demo::start(folder.path(), &["--json"]);
    assert_ne!(serde_json::from_str::<Value>(&demo.line()).unwrap()["offset"], shown["offset"]);
    demo.ctrl_c();
}

#[test]
fn every_command_that_it_suggests_works() {
    let folder = tempfile::Builder::new().prefix("it's a folder").tempdir().unwrap();
    let mut demo = Demo::start(folder.path(), &[]);
    while !demo.line().starts_with("Your turn") {}
    let script: String =
        std::iter::repeat_with(|| demo.line()).take_while(|it| !it.starts_with("Ctrl-C")).collect();

    let output = Command::new("sh").args(["-ec", &script]).env_clear().output().unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{script}{stdout}{}", String::from_utf8_lossy(&output.stderr));
    assert!(stdout.contains("committed") && stdout.contains("is not known here"), "{stdout}");
    demo.ctrl_c();
}

#[tokio::test]
async fn no_node_outlives_a_demo_that_is_killed_not_even_a_paused_one() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Demo::start(folder.path(), &["--json"]);
    demo.line();
    kill(pids(folder.path()).await[0], Signal::SIGSTOP).unwrap();

    demo.process.kill().unwrap();
    eventually("every node has gone", async || pids(folder.path()).await.is_empty().then_some(()))
        .await;
}

#[test]
fn it_never_deletes_a_cluster_that_is_not_a_demos() {
    let real = TestCluster::init(&consortium(3));
    let (code, _) = failure(harbourline().args(["demo", "--dir"]).arg(real.dir()));
    assert_eq!(code, "ALREADY_INITIALISED");
    assert_eq!(&Cluster::load(real.dir()).unwrap(), real.cluster());
}

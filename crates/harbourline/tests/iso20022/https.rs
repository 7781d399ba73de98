//! The inbox and the outbox over HTTPS.

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;

use reqwest::Method;

use crate::bank::{Bank, HOLD, RELEASE, SELL, market, modification, run, validate};
use crate::support::{TestCluster, eventually};

/// The gateway of `bank-b`, its address, and a client that trusts it.
fn serve(test: &TestCluster) -> (Bank, SocketAddr, reqwest::Client) {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    std::fs::write(test.dir().join("cert.pem"), identity.cert.pem()).unwrap();
    std::fs::write(test.dir().join("key.pem"), identity.signing_key.serialize_pem()).unwrap();
    std::fs::set_permissions(test.dir().join("key.pem"), PermissionsExt::from_mode(0o600)).unwrap();
    // The gateway takes over the address of a node that this test does not need.
    test.nodes.kill("issuers").unwrap();
    let address: SocketAddr = test.profile("registrar").endpoints[0].parse().unwrap();
    let bank = Bank::start(
        test,
        "bank-b",
        &format!("--listen {address} --certificate cert.pem --key key.pem"),
    );

    let root = reqwest::Certificate::from_pem(identity.cert.pem().as_bytes()).unwrap();
    let web =
        reqwest::Client::builder().no_proxy().resolve("localhost", address).tls_certs_only([root]);
    (bank, address, web.pool_max_idle_per_host(0).build().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_is_taken_although_its_callers_other_work_has_used_up_the_quota() {
    let test = market().await;
    let settings = test.dir().join("nodes/custodian/node.toml");
    let text = std::fs::read_to_string(&settings).unwrap();
    std::fs::write(settings, text.replace("calls_per_s = 5000", "calls_per_s = 1")).unwrap();
    test.nodes.kill("custodian").unwrap();
    test.bring_up("custodian").await;
    let (_bank, address, web) = serve(&test);
    let token = run(&test, "token nodes/custodian/node.toml --act bank-b");
    let post = async |body: String| {
        let request = web.post(format!("https://localhost:{}/v1/bank-b/inbox", address.port()));
        let response =
            request.bearer_auth(token["token"].as_str().unwrap()).body(body).send().await;
        response.ok().map(|it| it.status().as_u16())
    };
    for number in 0..5 {
        let is_refused = async || (post("no message".into()).await == Some(429)).then_some(());
        eventually("the quota is used up", is_refused).await;
        assert_eq!(post(modification(&number.to_string(), "S/204", HOLD)).await, Some(202));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_token_that_the_node_takes_for_the_party_reaches_its_messages() {
    let test = market().await;
    let (_bank, address, web) = serve(&test);
    let call = async |method: Method, path: &str, token: &str, body: &'static str| {
        let request =
            web.request(method, format!("https://localhost:{}/v1/{path}", address.port()));
        let Ok(response) = request.bearer_auth(token).body(body).send().await else {
            return (0, String::new());
        };
        (response.status().as_u16(), response.text().await.unwrap())
    };
    let [own, neighbour, foreign] =
        ["bank-b", "pension-fund", "bank-a"].map(|it| test.profile(it).token);
    let reader = run(&test, "token nodes/custodian/node.toml --read bank-b");
    let reader = reader["token"].as_str().unwrap();
    let first_name = async || {
        let listing = call(Method::GET, "bank-b/outbox", reader, "").await.1;
        serde_json::from_str::<serde_json::Value>(&listing).unwrap()["messages"][0]
            .as_str()
            .map(str::to_owned)
    };
    eventually("the gateway", async || {
        (call(Method::GET, "bank-b/outbox", &own, "").await.0 == 200).then_some(())
    })
    .await;

    for (token, status) in [("", 401), (&*foreign, 401), (&*neighbour, 403), (reader, 403)] {
        assert_eq!(call(Method::POST, "bank-b/inbox", token, SELL).await.0, status);
    }
    assert!(
        call(Method::GET, "pension-fund/outbox", &neighbour, "").await.1.contains("WRONG_NODE")
    );
    let (status, receipt) = call(Method::POST, "bank-b/inbox", &own, &SELL[..500]).await;
    assert!(status == 400 && receipt.contains("admi.007"));
    validate(&[receipt]);
    assert_eq!(first_name().await, None);
    // A custodian's token may be this large, and the node must be the one to judge it.
    let (mut curl, port) = (std::process::Command::new("curl"), address.port());
    curl.current_dir(test.dir()).args(["-s", "--http2", "--noproxy", "*", "--cacert", "cert.pem"]);
    curl.args(["--resolve", &format!("localhost:{port}:{}", address.ip())]);
    curl.args(["-H", &format!("Authorization: Bearer {}", "a".repeat(48_000))]);
    let answer = curl.arg(format!("https://localhost:{port}/v1/bank-b/outbox")).output().unwrap();
    assert!(String::from_utf8_lossy(&answer.stdout).contains("UNAUTHENTICATED"));

    assert_eq!(call(Method::POST, "bank-b/inbox", &own, SELL).await.0, 202);
    let path = format!("bank-b/outbox/{}", eventually("an answer", first_name).await);
    assert!(call(Method::GET, &path, reader, "").await.1.contains("<AckdAccptd>"));
    assert_eq!(call(Method::GET, &path, &neighbour, "").await.0, 403);
    assert_eq!(call(Method::GET, "bank-b/outbox/..%2Finbox%2Fa.xml", &own, "").await.0, 400);
    assert_eq!(call(Method::DELETE, &path, reader, "").await.0, 403);
    assert_eq!(call(Method::DELETE, &path, &own, "").await.0, 204);
    assert_eq!(call(Method::GET, &path, &own, "").await.0, 404);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_that_waits_for_the_log_stays_ahead_of_a_later_hold() {
    let test = market().await;
    let (mut bank, address, web) = serve(&test);
    bank.send(SELL);
    bank.expect("sese.024", &["<AckdAccptd>"]).await;
    run(&test, "offers amend S/204 --hold --as bank-b");
    let post = |id, change| {
        let request = web.post(format!("https://localhost:{}/v1/bank-b/inbox", address.port()));
        request.bearer_auth(test.profile("bank-b").token).body(modification(id, "S/204", change))
    };
    (0..3).for_each(|it| test.nodes.kill(&format!("sequencer-{it}")).unwrap());
    let release = tokio::spawn(post("release", RELEASE).send());
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_eq!(post("hold", HOLD).send().await.unwrap().status(), 202);
    (0..3).for_each(|it| test.nodes.start_node(&format!("sequencer-{it}")).unwrap());
    assert_eq!(release.await.unwrap().unwrap().status(), 202);
    for id in [">release<", ">hold<"] {
        bank.expect("sese.031", &[id]).await;
    }
    assert_eq!(run(&test, "offers show S/204 --as bank-b")["hold"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_in_the_inbox_lifts_no_hold_that_is_posted_after_it() {
    let test = market().await;
    let (mut bank, address, web) = serve(&test);
    bank.send(SELL);
    bank.expect("sese.024", &["<AckdAccptd>"]).await;
    (0..3).for_each(|it| test.nodes.kill(&format!("sequencer-{it}")).unwrap());
    bank.send(&modification("release", "S/204", RELEASE));
    let request = web.post(format!("https://localhost:{}/v1/bank-b/inbox", address.port()));
    let request = request.bearer_auth(test.profile("bank-b").token);
    let answer = request.body(modification("hold", "S/204", HOLD)).send().await;
    assert_eq!(answer.unwrap().status(), 202);
    (0..3).for_each(|it| test.nodes.start_node(&format!("sequencer-{it}")).unwrap());
    for id in [">release<", ">hold<"] {
        bank.expect("sese.031", &[id]).await;
    }
    assert_eq!(run(&test, "offers show S/204 --as bank-b")["hold"], true);
}

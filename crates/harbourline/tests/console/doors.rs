//! Who gets in, tried with requests that no page of ours would send.

use reqwest::{Certificate, Client, RequestBuilder, StatusCode};
use serde_json::{Value, json};

use crate::support::TestCluster;
use crate::support::demo::{Demo, pids};
use crate::support::trading::fund;

/// One party's token, at that party's node.
pub struct Caller {
    https: Client,
    root: String,
    token: String,
}

impl Caller {
    pub fn of(test: &TestCluster, party: &str) -> Self {
        let profile = test.profile(party);
        let authority = Certificate::from_pem(&std::fs::read(profile.authority).unwrap()).unwrap();
        let https = Client::builder().tls_certs_only([authority]).no_proxy().build().unwrap();
        Self { https, root: format!("https://{}", profile.endpoints[0]), token: profile.token }
    }

    pub async fn read(&self, what: &str, party: &str) -> Value {
        self.post(&format!("/v1/{what}"), json!({ "party": party })).await.1
    }

    pub async fn post(&self, path: &str, body: Value) -> (StatusCode, Value) {
        let request = self.https.post(format!("{}{path}", self.root)).body(body.to_string());
        send(request.bearer_auth(&self.token)).await
    }
}

async fn send(request: RequestBuilder) -> (StatusCode, Value) {
    let answer = request.send().await.unwrap();
    (answer.status(), serde_json::from_slice(&answer.bytes().await.unwrap()).unwrap_or_default())
}

#[tokio::test]
async fn a_participant_serves_the_console_and_none_of_the_demos_powers() {
    let test = TestCluster::start().await;
    let caller = Caller::of(&test, "bank-a");
    let get =
        |path: &str| caller.https.get(format!("{}{path}", caller.root)).bearer_auth(&caller.token);

    let page = get("/").send().await.unwrap();
    let policy = page.headers()["content-security-policy"].to_str().unwrap();
    assert!(policy.starts_with("default-src 'none'") && !policy.contains("unsafe"), "{policy}");
    for path in ["/demo/accounts", "/demo/evidence/bank-a/t1", "/console/consortium.js"] {
        assert_eq!(send(get(path)).await.0, StatusCode::NOT_FOUND, "{path}");
    }
    for path in ["/demo/nodes/bank-a/kill", "/nodes/bank-a/v1/offset"] {
        assert_eq!(caller.post(path, json!({})).await.0, StatusCode::NOT_FOUND, "{path}");
    }
}

#[tokio::test]
async fn the_consoles_reads_page_through_a_partys_own_history_and_refuse_a_neighbours() {
    let test = TestCluster::start().await;
    let mut ids = Vec::new();
    for instrument in ["EUR", "XS0001", "LU0001"] {
        let issued = fund(test.cluster(), "bank-b", instrument, 1).await;
        crate::support::trading::balance(test.cluster(), "bank-b", instrument, issued.offset).await;
        ids.insert(0, issued.trade_id.to_string());
    }
    fund(test.cluster(), "pension-fund", "EUR", 1).await;
    let caller = Caller::of(&test, "bank-b");

    let (_, access) = caller.post("/v1/access", json!({})).await;
    assert_eq!(access, json!({ "read": ["bank-b"], "act": ["bank-b"] }));
    let page = async |token: &Value| {
        let request = json!({ "party": "bank-b", "page_size": 2, "page_token": token });
        let (_, page) = caller.post("/v1/updates", request).await;
        let ids = page["updates"].as_array().unwrap().iter().map(|it| it["trade_id"].clone());
        (Value::from_iter(ids), page["next_page_token"].clone())
    };
    let (first, next) = page(&json!("")).await;
    assert_eq!(first, json!(ids[..2]));
    assert_eq!(page(&next).await, (json!(ids[2..]), json!("")));

    let stranger = Caller { token: test.profile("bank-a").token, ..Caller::of(&test, "bank-b") };
    assert_eq!(stranger.post("/v1/access", json!({})).await.0, StatusCode::UNAUTHORIZED);
    for what in ["updates", "trades-in-flight"] {
        assert_eq!(caller.read(what, "pension-fund").await["error"]["code"], "PERMISSION_DENIED");
        assert_eq!(stranger.read(what, "bank-b").await["error"]["code"], "UNAUTHENTICATED");
    }
}

#[tokio::test]
async fn the_demos_powers_need_its_token_and_are_closed_to_other_sites() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Demo::start(folder.path(), &["--json"]);
    let shown: Value = serde_json::from_str(&demo.line()).unwrap();
    let (root, token) = shown["console"].as_str().unwrap().split_once("/#token=").unwrap();
    assert!(root.starts_with("http://127.0.0.1:") && token.len() >= 32, "{root}");
    let http = Client::builder().no_proxy().build().unwrap();
    let accounts = || http.get(format!("{root}/demo/accounts"));
    let evidence = || http.get(format!("{root}/demo/evidence/bank-a/demo"));
    let kill = || http.post(format!("{root}/demo/nodes/p001/kill"));
    let parties = send(accounts().bearer_auth(token)).await.1["accounts"].take();

    for power in [&accounts as &dyn Fn() -> _, &evidence, &kill] {
        let refused = [
            (power(), StatusCode::UNAUTHORIZED),
            (power().bearer_auth(&token[1..]), StatusCode::UNAUTHORIZED),
            (power().bearer_auth(parties[0]["token"].as_str().unwrap()), StatusCode::UNAUTHORIZED),
            (
                power().bearer_auth(token).header("origin", "http://127.0.0.1:1"),
                StatusCode::FORBIDDEN,
            ),
            (power().bearer_auth(token).header("origin", "null"), StatusCode::FORBIDDEN),
            (
                power().bearer_auth(token).header("host", "localhost.example:80"),
                StatusCode::FORBIDDEN,
            ),
        ];
        for (request, status) in refused {
            assert_eq!(send(request).await.0, status);
        }
    }
    assert_eq!(pids(folder.path()).await.len(), 11);

    // What it forwards, the node judges by the party's own token.
    let balances =
        || http.post(format!("{root}/nodes/p001/v1/balances")).body(r#"{"party":"bank-a"}"#);
    for (token, status) in [
        (token, 401),
        (parties[1]["token"].as_str().unwrap(), 401),
        (parties[0]["token"].as_str().unwrap(), 200),
    ] {
        assert_eq!(send(balances().bearer_auth(token)).await.0, status);
    }

    assert_eq!(send(kill().bearer_auth(token).header("origin", root)).await.0, StatusCode::OK);
    assert_eq!(pids(folder.path()).await.len(), 10);
    demo.ctrl_c();

    for node in std::fs::read_dir(folder.path().join("harbourline-data/nodes")).unwrap() {
        let log = std::fs::read_to_string(node.unwrap().path().join("node.log")).unwrap();
        assert!(!log.contains(token) && !log.contains(parties[0]["token"].as_str().unwrap()));
    }
}

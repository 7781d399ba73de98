//! The API as JSON over HTTP.

use std::time::Duration;

use api::token::{Claims, Parties};
use serde_json::{Value, json};

use crate::curl::Curl;
use crate::helpers::*;

fn legs(price: u64) -> Value {
    json!([
        { "sender": "bank-a", "receiver": "bank-b", "instrument": "EUR", "amount": price },
        { "sender": "bank-b", "receiver": "bank-a", "instrument": "XS0001", "amount": "10" },
    ])
}

fn submission(id: &str, price: u64) -> Value {
    json!({ "submitter": "bank-a", "trade_id": id, "legs": legs(price), "wait": true })
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

#[tokio::test]
async fn curl_instructs_a_trade_and_follows_it_across_a_crash() {
    let test = market().await;
    let (buyer, seller) = (Curl::of(&test, "bank-a"), Curl::of(&test, "bank-b"));
    let mut followers = ["--http1.1", "--http2"]
        .map(|version| seller.follow("/v1/updates/stream?party=bank-b", &[version]));
    for follower in &mut followers {
        let line = follower.line_with_updates().await;
        assert_eq!(line["updates"][0]["trade_id"], "issue-bank-b-XS0001");
    }

    for (curl, party) in [(&buyer, "bank-a"), (&seller, "bank-b")] {
        let side =
            json!({ "party": party, "coordinator": "bank-a", "trade_id": "t1", "legs": legs(900) });
        assert_eq!(curl.post("/v1/instruct", &side).await.ok()["status"], "STATUS_PENDING");
    }
    let sides = ["bank-a", "bank-b"];
    let sides = json!({ "coordinator": "bank-a", "trade_id": "t1", "sides": sides, "wait": true });
    let settled = buyer.post("/v1/coordinate", &sides).await.ok();
    assert_eq!(settled["status"], "STATUS_COMMITTED");
    let mut seen = Value::Null;
    for follower in &mut followers {
        seen = follower.line_with_updates().await;
        assert_eq!(seen["updates"][0]["offset"], settled["update"]["offset"]);
    }

    test.nodes.kill("custodian").unwrap();
    test.nodes.start_all().await.unwrap();
    let next = eventually("the seller's node is heard again", async || {
        let answer = buyer.post("/v1/submit", &submission("t2", 100)).await;
        (answer.body["error"]["retryable"] != true).then(|| answer.ok())
    });
    let offset = next.await["update"]["offset"].clone();
    let resumed = format!("/v1/updates/stream?party=bank-b&after={}", text(&seen["offset"]));
    let line = seller.follow(&resumed, &[]).line_with_updates().await;
    assert_eq!(line["updates"][0]["trade_id"], "t2");

    let cash = format!("/v1/balances?party=bank-b&instrument=EUR&at.at_least={}", text(&offset));
    assert_eq!(seller.get(&cash).await.ok()["balances"][0]["amount"], "1000");
    let first = seller.get("/v1/contracts?party=bank-b&instrument=EUR&page_size=1").await.ok();
    let rest =
        json!({ "party": "bank-b", "instrument": "EUR", "page_token": first["next_page_token"] });
    assert_eq!(seller.post("/v1/contracts", &rest).await.ok()["contracts"][0]["amount"], "100");
}

#[tokio::test]
async fn a_failure_has_a_status_a_code_and_whether_to_retry() {
    let test = market().await;
    let curl = Curl::of(&test, "bank-a");
    let unfunded = curl.post("/v1/submit", &submission("t1", 10_001)).await.ok();
    assert_eq!(unfunded["status"], "STATUS_ABORTED");
    assert_eq!(unfunded["problem"]["code"], "INSUFFICIENT_FUNDS");

    let file = test.dir().join("large.json");
    std::fs::write(&file, " ".repeat(api::MAX_REQUEST_BYTES + 1)).unwrap();
    let large = ["--data-binary", &format!("@{}", file.display())];
    for (answer, expected) in [
        (curl.post("/v1/submit", &submission("t1", 1)).await, (409, "ID_CONFLICT")),
        (curl.post("/v1/submit", &submission("t2", 0)).await, (400, "INVALID_AMOUNT")),
        (curl.post("/v1/submit", &json!({ "expiry": 1 })).await, (400, "INVALID_REQUEST")),
        (curl.post("/v1/submit?wait=true", &submission("t2", 1)).await, (400, "INVALID_REQUEST")),
        (curl.call("/v1/submit", &["--data", "{"]).await, (400, "INVALID_REQUEST")),
        (curl.call("/v1/submit", &large).await, (413, "TOO_LARGE")),
        // It is turned away for that before its size is so much as looked at.
        (curl.with_token("").call("/v1/submit", &large).await, (401, "UNAUTHENTICATED")),
        (curl.get("/v1/submit?submitter=bank-a").await, (405, "INVALID_REQUEST")),
        (curl.get("/v1/nothing").await, (404, "INVALID_REQUEST")),
    ] {
        assert_eq!(answer.error(), expected, "{answer:?}");
        assert_eq!(answer.body["error"]["retryable"], false);
        assert!(text(&answer.body["error"]["message"]).ends_with('.'));
    }

    test.nodes.kill("custodian").unwrap();
    let mut ids = (0..).map(|number| format!("silent-{number}"));
    let refused = eventually("the seller's node is known to be silent", async || {
        let mut submission = submission(&ids.next().unwrap(), 1);
        submission["wait"] = false.into();
        Some(curl.post("/v1/submit", &submission).await).filter(|it| it.error().1 == "NODE_SILENT")
    });
    let refused = refused.await;
    assert_eq!((refused.status, &refused.body["error"]["retryable"]), (503, &json!(true)));
}

#[tokio::test]
async fn a_caller_that_is_refused_while_it_is_still_sending_is_told_why() {
    let test = TestCluster::start().await;
    let stranger = Curl::of(&test, "bank-a").with_token("nonsense");
    let file = test.dir().join("body.json");
    std::fs::write(&file, " ".repeat(200_000)).unwrap();
    for version in ["--http1.1", "--http2"].repeat(25) {
        let options = [version, "--data-binary", &format!("@{}", file.display())];
        assert_eq!(stranger.call("/v1/submit", &options).await.error(), (401, "UNAUTHENTICATED"));
    }
}

#[tokio::test]
async fn every_path_in_the_document_is_served_and_needs_a_token_of_this_node() {
    let test = TestCluster::start().await;
    let curl = Curl::of(&test, "bank-b");
    let document = curl.with_token("").get("/openapi.json").await.ok();
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/instruct") && paths.contains_key("/v1/updates/stream"));
    for (path, operations) in paths {
        let method = operations.as_object().unwrap().keys().next().unwrap().to_uppercase();
        let options = ["--request", &method];
        // A stream that needs no field would never end.
        let path = &path.replace("/stream", "/stream?after=never");
        let answer = curl.call(path, &options).await;
        assert!([200, 400, 403].contains(&answer.status), "{path}: {answer:?}");
        for token in [String::new(), test.profile("bank-a").token] {
            let answer = curl.with_token(token).call(path, &options).await;
            assert_eq!(answer.error(), (401, "UNAUTHENTICATED"), "{path}");
        }
    }
}

/// It goes by the document, so that a new call cannot be forgotten.
#[tokio::test]
async fn every_call_that_names_a_party_needs_the_right_to_read_it_or_to_act_for_it() {
    let test = TestCluster::start().await;
    let neighbour = Curl::of(&test, "pension-fund");
    let holder_of = |read, act| {
        let (file, claims) =
            (test.cluster().node_file("custodian"), Claims::new(read, act, PATIENCE));
        neighbour.with_token(cluster::issue_token(&file, &claims).unwrap())
    };
    let reader = holder_of(Parties::All, Parties::NONE);
    let actor = holder_of(Parties::NONE, Parties::All);

    let (document, mut open) = (neighbour.get("/openapi.json").await.ok(), Vec::new());
    // Each line of an exchange is one of the other calls, and has a test of its own.
    let paths = document["paths"].as_object().unwrap().iter().filter(|it| it.0 != "/v1/exchange");
    for (path, operations) in paths {
        let (fields, lacks_the_right) = match operations["get"]["parameters"].as_array() {
            Some(parameters) => {
                (Vec::from_iter(parameters.iter().map(|it| text(&it["name"]))), &actor)
            }
            None => {
                let schema =
                    &operations["post"]["requestBody"]["content"]["application/json"]["schema"];
                let schema = document.pointer(&text(&schema["$ref"])[1..]).unwrap();
                let fields = schema["properties"].as_object().unwrap().keys();
                (fields.map(String::as_str).collect(), &reader)
            }
        };
        let named = ["party", "grantor", "submitter", "coordinator"];
        let Some(field) = named.into_iter().find(|it| fields.contains(it)) else {
            open.push(path.as_str());
            continue;
        };
        for caller in [&neighbour, lacks_the_right] {
            let answer = caller.post(path, &json!({ field: "bank-b" })).await;
            assert_eq!(answer.error(), (403, "PERMISSION_DENIED"), "{path}");
        }
    }
    open.sort_unstable();
    assert_eq!(
        open,
        [
            "/v1/access",
            "/v1/all-updates/stream",
            "/v1/calendar",
            "/v1/offset",
            "/v1/public-keys",
            "/v1/registry"
        ]
    );
}

#[tokio::test]
async fn a_token_reaches_only_its_own_party_and_only_until_it_expires() {
    let test = TestCluster::start().await;
    let neighbour = Curl::of(&test, "pension-fund");
    let side =
        json!({ "party": "bank-b", "coordinator": "bank-a", "trade_id": "t", "legs": legs(1) });
    for answer in [
        neighbour.get("/v1/balances?party=bank-b").await,
        neighbour.get("/v1/updates/stream?party=bank-b").await,
        neighbour.post("/v1/instruct", &side).await,
        neighbour
            .post(
                "/v1/cancel-instruction",
                &json!({ "party": "bank-b", "coordinator": "bank-a", "trade_id": "t" }),
            )
            .await,
        neighbour.get("/v1/instructions?party=bank-b").await,
        neighbour.get("/v1/instruction?party=bank-b&coordinator=bank-a&trade_id=t").await,
        neighbour.get("/v1/receipt?party=bank-b&trade_id=t").await,
        neighbour.get("/v1/reconciliation?party=bank-b").await,
    ] {
        assert_eq!(answer.error(), (403, "PERMISSION_DENIED"));
    }

    let last = eventually("a stream opens before its token expires", async || {
        let brief = Claims::new(Parties::All, Parties::NONE, Duration::from_secs(3));
        let token = cluster::issue_token(&test.cluster().node_file("custodian"), &brief).unwrap();
        let mut stream = neighbour.with_token(token).follow("/v1/updates/stream?party=bank-b", &[]);
        stream.line().await?.get("offset")?;
        Some(stream.last_line().await)
    });
    assert_eq!(last.await["error"]["code"], "UNAUTHENTICATED");
}

#[tokio::test]
async fn a_trade_commits_exactly_as_it_was_written_or_not_at_all() {
    let test = TestCluster::start().await;
    let curl = Curl::of(&test, "central-bank");
    let submit = async |amount: &str, more: &str| {
        let body = format!(
            r#"{{"submitter": "central-bank", "trade_id": "t1", "wait": true, {more} "legs": [{{
                "kind": "KIND_ISSUE", "sender": "central-bank", "receiver": "central-bank",
                "instrument": "EUR", "amount": {amount}}}]}}"#
        );
        let streamed = ["--http1.1", "--header", "transfer-encoding: chunked", "--data", &body];
        curl.call("/v1/submit", &streamed).await
    };
    for (amount, more) in [
        ("4503599627370497.5", ""),
        (r#"1, "amount": 2"#, ""),
        ("1", r#""legs": [],"#),
        ("1", r#""tradeId": "t2","#),
    ] {
        assert_eq!(submit(amount, more).await.error(), (400, "INVALID_REQUEST"), "{amount} {more}");
    }
    let answer = submit("9000000000000001.0", "").await.ok();
    assert_eq!(answer["update"]["legs"][0]["amount"], "9000000000000001");
}

#[tokio::test]
async fn each_line_of_an_exchange_gets_its_answer_and_a_bad_one_costs_no_other() {
    let test = market().await;
    let curl = Curl::of(&test, "bank-a");
    let submit = |id| json!({ "submit": submission(id, 1) }).to_string();
    let foreign = submit("t3").replace(r#""submitter":"bank-a""#, r#""submitter":"bank-b""#);
    let lines = [&submit("t1"), "{", "", r#"{"cancel": {}}"#, &foreign, "{}", &submit("t2")];
    let file = test.dir().join("calls.jsonl");
    let text = lines.join("\r\n");
    let wide = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    let upload = format!("@{}", file.display());
    for (version, bytes) in
        [("--http1.1", format!("\u{feff}{text}").into_bytes()), ("--http2", wide)]
    {
        std::fs::write(&file, bytes).unwrap();
        let answer = curl.call("/v1/exchange", &[version, "--data-binary", &upload]).await.ok();
        let mut answers = Vec::from_iter(answer.as_str().unwrap().lines().map(|line| {
            let line: Value = serde_json::from_str(line).unwrap();
            let outcome = line["status"]["status"].as_str().or(line["problem"]["code"].as_str());
            format!("{} {}", line["number"].as_str().unwrap(), outcome.unwrap())
        }));
        answers.sort();
        assert_eq!(
            answers.join(", "),
            "1 STATUS_COMMITTED, 2 INVALID_REQUEST, 4 INVALID_REQUEST, 5 PERMISSION_DENIED, 6 INVALID_REQUEST, 7 STATUS_COMMITTED"
        );
    }
    let large = ["--data-binary", &upload];
    for text in ["{\n".repeat(50_001), " ".repeat(api::MAX_REQUEST_BYTES + 1)] {
        std::fs::write(&file, text).unwrap();
        assert_eq!(curl.call("/v1/exchange", &large).await.error(), (413, "TOO_LARGE"));
    }
    let stranger = curl.with_token("");
    assert_eq!(stranger.call("/v1/exchange", &large).await.error(), (401, "UNAUTHENTICATED"));
}

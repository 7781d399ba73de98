//! A time that cannot be meant is an error in every call that takes one, and says which unit it is in.

use client::Wait;
use serde_json::{Value, json};

use crate::curl::Curl;
use crate::helpers::*;

/// Each call with its time: first those that take a lower bound, and then a moment or a deadline.
fn calls(time: u64) -> [Vec<(&'static str, Value)>; 2] {
    let (party, time) = ("bank-a", time.to_string());
    let trade = json!({ "party": party, "trade_id": "t0" });
    let instruction = json!({ "party": party, "coordinator": party, "trade_id": "t0" });
    let legs = json!([{ "sender": party, "receiver": "bank-b", "instrument": "EUR", "amount": 1 }]);
    let with = |body: &Value, field: &str, value: Value| {
        let mut body = body.clone();
        body[field] = value;
        body
    };
    let at = |body: &Value, field| with(body, field, json!(time));
    let (own, side) = (json!({ "party": party }), with(&instruction, "legs", legs.clone()));
    let sides = json!({ "coordinator": party, "trade_id": "t0", "sides": [party, "bank-b"] });
    let mandate = json!({ "grantee": "bank-b", "instruments": ["EUR"], "limit": 1 });
    let grantor = json!({ "grantor": party });
    let lower_bounds = vec![
        ("balances", with(&own, "at", json!({ "at_least": time }))),
        ("contracts", with(&own, "at", json!({ "at_least": time }))),
        ("trade", at(&trade, "min_offset")),
        ("receipt", at(&trade, "min_offset")),
        ("instructions", at(&own, "min_offset")),
        ("instruction", at(&instruction, "min_offset")),
        ("cancel-instruction", at(&with(&instruction, "trade_id", json!("closed")), "min_offset")),
    ];
    let others = vec![
        ("balances", with(&own, "at", json!({ "exactly": time }))),
        ("contracts", with(&own, "at", json!({ "exactly": time }))),
        ("trade", at(&trade, "expires_at")),
        (
            "submit",
            at(&json!({ "submitter": party, "trade_id": "t0", "legs": legs }), "expires_at"),
        ),
        ("instruct", at(&side, "expires_at")),
        ("instruct", at(&side, "settle_by")),
        ("coordinate", at(&sides, "expires_at")),
        ("coordinate", at(&sides, "settle_by")),
        ("set-mandates", at(&grantor, "expires_at")),
        ("set-mandates", with(&grantor, "grant", json!([at(&mandate, "expires_at")]))),
    ];
    [lower_bounds, others]
}

#[tokio::test]
async fn a_time_in_the_wrong_unit_is_refused_by_every_call_and_an_early_lower_bound_is_not() {
    let test = market().await;
    let (curl, client) = (Curl::of(&test, "bank-a"), test.client("bank-a").await);
    let now = client.offset().await.unwrap().0;
    let post = async |call: &str, body: &Value| curl.post(&format!("/v1/{call}"), body).await;

    for (time, hint) in [
        (now / 1_000, "looks like milliseconds"),
        (now / 1_000_000, "looks like seconds"),
        (now - 3_600_000_000, "before the ledger was founded"),
        (now * 1_000, "looks like nanoseconds"),
        (now * 5, "more than 100 years ahead"),
    ] {
        let [mut lower_bounds, mut refused] = calls(time);
        if time > now {
            refused.append(&mut lower_bounds);
            refused.push(("updates/stream", json!({ "party": "bank-a", "after": time })));
        }
        for (call, body) in refused {
            let answer = post(call, &body).await;
            assert_eq!(answer.error(), (400, "INVALID_TIME"), "{call} {body}");
            assert!(format!("{answer:?}").contains(hint), "{answer:?}");
        }
        for (call, body) in lower_bounds {
            let answer = post(call, &body).await;
            assert!(answer.status != 400, "{call} {body}: {answer:?}");
        }
        let sealed = client.submit_sealed(&purchase("t0", 1), Offset(time), Wait::No).await;
        assert_eq!(sealed.unwrap_err().code, Code::InvalidTime);
    }

    let exactly = |time: u64| json!({ "party": "bank-a", "at": { "exactly": time.to_string() } });
    post("balances", &exactly(0)).await.ok();
    assert_eq!(post("balances", &exactly(u64::MAX)).await.error(), (400, "INVALID_TIME"));
    // None of those calls has used up the id, and both ways of writing "for ever" are deadlines.
    for (id, for_ever) in [("t0", u64::MAX), ("t1", i64::MAX as u64)] {
        let sent = client.submit_sealed(&purchase(id, 1), Offset(for_ever), Wait::ForOutcome).await;
        committed(sent);
    }
}

//! Netting through the command line and JSON.

use serde_json::json;

use crate::command_line::command;
use crate::curl::Curl;
use crate::helpers::*;
use crate::support::{failure, success};

const RING: [(&str, &str); 3] = [("bank-a", "bank-b"), ("bank-b", "bank-c"), ("bank-c", "bank-a")];

#[tokio::test]
async fn rings_of_instructions_and_of_offers_settle_once_governance_names_an_agent() {
    let test = market().await;
    let run = |words: &str, legs: &[&str]| success(&mut command(&test, words, legs));
    for (from, to) in RING {
        let (terms, leg) = (
            "--id ring --settle-within 1h --netting",
            format!("9000000000 EUR from {from} to {to}"),
        );
        for side in [from, to] {
            run(&format!("instruct --as {side} --coordinator {from} {terms}"), &[&leg]);
        }
        assert_eq!(
            run(&format!("coordinate --as {from} {terms} {from} {to}"), &[])["netting"],
            true
        );

        for (party, direction, other) in
            [(from, "DIRECTION_DELIVER", to), (to, "DIRECTION_RECEIVE", from)]
        {
            let offer = json!({
                "party": party, "reference": direction, "direction": direction, "counterparty": other,
                "instrument": "LU0001", "quantity": 7_000_000, "currency": "EUR",
                "cash_amount": 8_000_000_000u64, "settle_by": i64::MAX, "netting": true,
            });
            let made = Curl::of(&test, party).post("/v1/make-offer", &offer).await.ok();
            assert_eq!(made["netting"], true);
        }
    }
    let undated = "coordinate --as bank-a --id once --netting bank-a bank-b";
    assert_eq!(failure(&mut command(&test, undated, &[])).0, "INVALID_REQUEST");
    assert_eq!(run("registry --as bank-a", &[])["netting_agent"], json!(null));

    run("govern set-netting-agent bank-c", &[]);
    for (bank, _) in RING {
        let (curl, own) =
            (Curl::of(&test, bank), json!({ "party": bank, "reference": "DIRECTION_DELIVER" }));
        let have_settled = async || {
            let instruction = run(&format!("instructions show ring --as {bank}"), &[]);
            let offer = curl.post("/v1/offer", &own).await.ok();
            (instruction["state"] == "settled" && offer["state"] == "STATE_SETTLED").then_some(())
        };
        eventually("both rings settle", have_settled).await;
    }
    assert_eq!(run("registry --as bank-a", &[])["netting_agent"], "bank-c");
}

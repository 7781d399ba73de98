//! A party exports a receipt, and anybody verifies it with the cluster gone.

use std::collections::BTreeSet;
use std::process::Command;

use client::TradeQuery;
use serde_json::{Value, json};

use crate::curl::Curl;
use crate::helpers::*;
use crate::support::{failure, harbourline, success};

/// `bank-b` has the first two legs, and its neighbour `pension-fund` the third.
async fn settled() -> (TestCluster, Update) {
    let test = market().await;
    trust(test.cluster(), "pension-fund", "bank-a", &["EUR"]).await;
    trust(test.cluster(), "bank-c", "bank-a", &["EUR"]).await;
    let mut trade = purchase("t1", 900);
    trade.legs.push(noted(leg("bank-a", "pension-fund", "EUR", 7), "the neighbour's"));
    trade.legs.push(noted(leg("bank-a", "bank-c", "EUR", 8), "the stranger's"));
    let update = commit(test.cluster(), trade).await;
    (test, update)
}

fn export(test: &TestCluster, words: &str) -> Value {
    success(harbourline().env("HARBOURLINE_DIR", test.dir()).args(words.split(' ')))
}

fn verify(test: &TestCluster, receipt: &Value, keys: &Value) -> Command {
    for (file, json) in [("receipt.json", receipt), ("keys.json", keys)] {
        std::fs::write(test.dir().join(file), json.to_string()).unwrap();
    }
    let mut command = harbourline();
    command.current_dir(test.dir()).args(["verify", "receipt.json", "--keys", "keys.json"]);
    command
}

/// The document with one value changed, for each value in it, and with each item of a list left out.
fn tamperings(genuine: &Value) -> Vec<Value> {
    let with = |place: &dyn Fn(&mut Value) -> &mut Value, value| {
        let mut changed = genuine.clone();
        *place(&mut changed) = value;
        changed
    };
    match genuine {
        Value::Object(fields) => Vec::from_iter(fields.iter().flat_map(|(name, field)| {
            tamperings(field).into_iter().map(move |it| with(&|all| &mut all[name], it))
        })),
        Value::Array(items) => {
            Vec::from_iter(items.iter().enumerate().flat_map(|(index, item)| {
                let without = [&items[..index], &items[index + 1..]].concat().into();
                let changed = tamperings(item).into_iter();
                changed.map(move |it| with(&|all| &mut all[index], it)).chain([without])
            }))
        }
        Value::String(text) => vec![match text.parse::<u64>() {
            Ok(number) => (number + 1).to_string().into(),
            Err(_) if text == "KIND_TRANSFER" => "KIND_REDEEM".into(),
            Err(_) => {
                let first = if text.starts_with('a') { 'b' } else { 'a' };
                format!("{first}{}", text.get(1..).unwrap_or_default()).into()
            }
        }],
        // For `contracts`, 0 and 1 are the same leg.
        Value::Number(number) => vec![(number.as_u64().unwrap() + 2).into()],
        Value::Bool(flag) => vec![(!flag).into()],
        Value::Null => Vec::new(),
    }
}

#[tokio::test]
async fn a_receipt_verifies_offline_shows_no_other_leg_and_fails_if_anything_in_it_is_changed() {
    let (test, update) = settled().await;
    let at = update.offset;
    let words = format!("receipt t1 --submitter bank-a --min-offset {at} --as bank-b");
    let (receipt, keys) = (export(&test, &words), export(&test, "public-keys --as registrar"));
    let curl = Curl::of(&test, "bank-b");
    let path = "/v1/receipt?party=bank-b&submitter=bank-a&trade_id=t1";
    assert_eq!(curl.get(path).await.ok(), receipt);
    assert_eq!(curl.get("/v1/public-keys").await.ok(), keys);
    test.nodes.kill_all();

    let proven = success(&mut verify(&test, &receipt, &keys));
    let amounts = proven["legs"].as_array().unwrap().iter().map(|leg| leg["amount"].clone());
    assert_eq!(Value::from_iter(amounts), json!([900, 10]));
    assert_eq!((&proven["committed_at"], &proven["hidden_legs"]), (&json!(at), &json!(2)));
    for word in ["pension-fund", "neighbour", "bank-c", "stranger"] {
        assert!(!receipt.to_string().contains(word), "it shows {word}");
    }
    // One hash for both, so not even which of them its node had seen.
    assert_eq!(receipt["hidden"].as_array().unwrap().len(), 1);
    let text = verify(&test, &receipt, &keys).output().unwrap().stdout;
    assert!(text.starts_with(b"Verified: trade t1 of bank-a committed at 2"));

    let tampered = tamperings(&receipt);
    assert!(tampered.len() > 30);
    for tampered in tampered {
        let (code, _) = failure(&mut verify(&test, &tampered, &keys));
        let is_other_version = tampered["version"] != receipt["version"];
        let wanted = if is_other_version { "VERSION_MISMATCH" } else { "INVALID_RECEIPT" };
        assert_eq!(code, wanted, "{tampered}");
    }
    let mut old = receipt.clone();
    old.as_object_mut().unwrap().remove("version");
    let (code, message) = failure(&mut verify(&test, &old, &keys));
    assert!(code == "VERSION_MISMATCH" && message.contains("before format versions"), "{message}");
    let mut others = keys.clone();
    others["eras"][0]["signing_keys"][0]["key"] = keys["eras"][0]["signing_keys"][1]["key"].clone();
    assert_eq!(failure(&mut verify(&test, &receipt, &others)).0, "INVALID_RECEIPT");
    assert_eq!(failure(&mut verify(&test, &receipt, &receipt)).0, "BAD_KEY_FILE");
}

fn field_names(json: &Value) -> BTreeSet<&str> {
    match json {
        Value::Object(fields) => {
            fields.keys().map(String::as_str).chain(fields.values().flat_map(field_names)).collect()
        }
        Value::Array(items) => items.iter().flat_map(field_names).collect(),
        _ => BTreeSet::new(),
    }
}

/// A verifier refuses a field that it does not know, even an empty one. Never add to these lists.
#[tokio::test]
async fn public_keys_and_an_ordinary_receipt_have_only_fields_that_every_verifier_knows() {
    let (test, _) = settled().await;
    let of_keys = "eras begins_at decision_timeout_ms signing_keys member key parties name host \
                   instruments kind issuer abandoned";
    let of_receipts = "party submitter trade_id instructed expires_at requested_at committed_at \
                       leg_count legs place leg kind sender receiver instrument amount lot contracts \
                       memo salt hidden header_salt secret root mediator_signature host_signature \
                       version sides_hash";
    for (words, known) in [("public-keys", of_keys), ("receipt t1", of_receipts)] {
        let exported = export(&test, &format!("{words} --as bank-a"));
        assert_eq!(field_names(&exported), known.split(' ').collect());
    }
}

#[tokio::test]
async fn only_a_party_of_a_committed_trade_gets_a_receipt_and_only_with_its_own_token() {
    let (test, _) = settled().await;
    let alone = commit(test.cluster(), purchase("t2", 1)).await;
    let unfunded = decided(settle(&test.client("bank-a").await, purchase("t3", 1 << 40)).await);
    assert_ne!(unfunded.outcome, alone.outcome);
    let refusal = async |token: &str, of: &str, id: &str| {
        let query = TradeQuery::new(&party(of), &key("bank-a", id));
        let query = TradeQuery { min_offset: Some(unfunded.offset), ..query };
        test.client(token).await.receipt(&query).await.err().map(|problem| problem.code)
    };
    assert_eq!(refusal("bank-b", "bank-b", "t2").await, None);
    assert_eq!(refusal("pension-fund", "bank-b", "t2").await, Some(Code::PermissionDenied));
    for (of, id) in [("pension-fund", "t2"), ("bank-c", "t2"), ("bank-b", "t3"), ("bank-b", "t4")] {
        assert_eq!(refusal(of, of, id).await, Some(Code::NotCommitted), "{of} {id}");
    }

    let raw = Raw::connect(test.profile("bank-b")).await;
    let unsigned = raw.stub().get_public_keys(api::v1::GetPublicKeysRequest::default()).await;
    assert_eq!(trailer(unsigned).code, Code::Unauthenticated);
}

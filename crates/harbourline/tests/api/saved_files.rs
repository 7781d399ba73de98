//! A file means the same however an editor or a shell has saved it.

use std::fs;
use std::path::Path;
use std::process::Command;

use api::token::{Claims, Parties};

use crate::curl::Curl;
use crate::helpers::*;
use crate::support::{consortium, failure, harbourline, success};

type Encode = fn(&str) -> Vec<u8>;

fn marked_utf8(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").replace('\n', "\r\n").into()
}

/// This is what `>` writes in Windows PowerShell.
fn marked_utf16(text: &str) -> Vec<u8> {
    String::from_utf8(marked_utf8(text))
        .unwrap()
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect()
}

/// Saves each text file below `path` again, but for those in the nodes' data directories.
fn save_again(path: &Path, encode: Encode) {
    if let Ok(text) = fs::read_to_string(path) {
        fs::write(path, encode(&text)).unwrap();
    } else if path.is_dir() && !path.ends_with("data") {
        fs::read_dir(path).unwrap().for_each(|it| save_again(&it.unwrap().path(), encode));
    }
}

fn command(test: &TestCluster, words: &str) -> Command {
    let mut command = harbourline();
    command.current_dir(test.dir()).env("HARBOURLINE_DIR", test.dir()).args(words.split(' '));
    command
}

const LEGS: &str = r#"[{"kind": "issue", "sender": "central-bank", "receiver": "central-bank",
    "instrument": "EUR", "amount": 7, "memo": "Zürich"}]"#;

async fn every_file_is_read(encode: Encode) {
    let test = TestCluster::init(&consortium(3));
    let node_file = test.cluster().node_file("central-bank");
    let claims = Claims::new(Parties::All, Parties::All, 10 * PATIENCE);
    let tokens = [(); 2].map(|()| cluster::issue_token(&node_file, &claims).unwrap());
    cluster::revoke_token(&node_file, &tokens[0]).unwrap();
    for name in ["cluster.toml", "clients", "nodes", "governance"] {
        assert!(test.dir().join(name).exists(), "{name}");
        save_again(&test.dir().join(name), encode);
    }
    test.nodes.start_all().await.unwrap();

    let save = |name, text: &str| fs::write(test.dir().join(name), encode(text)).unwrap();
    let run = |words| success(&mut command(&test, words));
    save("legs.json", LEGS);
    run("submit --id t1 --file legs.json --as central-bank");
    save("receipt.json", &run("receipt t1 --as central-bank").to_string());
    save("keys.json", &run("public-keys --as central-bank").to_string());
    assert_eq!(run("verify receipt.json --keys keys.json")["legs"][0]["memo"], "Zürich");
    run("govern add-instrument USD --kind cash --issuer central-bank");

    let curl = Curl::of(&test, "central-bank");
    // It is `curl` that reads this copy.
    let authority = test.profile("central-bank").authority;
    fs::write(&authority, input::read_text(&authority).unwrap()).unwrap();
    let is_revoked =
        async |token: &str| curl.with_token(token).get("/v1/offset").await.status == 401;
    assert!(is_revoked(&tokens[0]).await && !is_revoked(&tokens[1]).await);
    cluster::revoke_token(&node_file, &tokens[1]).unwrap();
    eventually("it is revoked", async || is_revoked(&tokens[1]).await.then_some(())).await;

    save("body.json", r#"{"party": "central-bank"}"#);
    let body = format!("@{}", test.dir().join("body.json").display());
    let answer = curl.call("/v1/balances", &["--data-binary", &body]).await.ok();
    assert_eq!(answer["balances"][0]["amount"], "7");
}

#[tokio::test]
async fn every_file_is_read_as_utf8_with_a_byte_order_mark() {
    every_file_is_read(marked_utf8).await;
}

#[tokio::test]
async fn every_file_is_read_as_utf16() {
    every_file_is_read(marked_utf16).await;
}

#[tokio::test]
async fn a_receipt_that_cannot_be_read_is_not_called_a_forgery() {
    let test = TestCluster::start().await;
    let run = |words| success(&mut command(&test, words)).to_string();
    fs::write(test.dir().join("legs.json"), LEGS).unwrap();
    run("submit --id t1 --file legs.json --as central-bank");
    let (receipt, keys) = (run("receipt t1 --as central-bank"), run("public-keys --as bank-a"));
    let refusal = |receipt: &[u8], keys: &str| {
        fs::write(test.dir().join("receipt.json"), receipt).unwrap();
        fs::write(test.dir().join("keys.json"), keys).unwrap();
        failure(&mut command(&test, "verify receipt.json --keys keys.json"))
    };
    let latin1 = Vec::from_iter(receipt.chars().map(|it| it as u8));
    let twice = receipt.replace(r#""amount":"#, r#""amount":"7000000","amount":"#);
    let forged = receipt.replace(r#""amount":"7""#, r#""amount":"8""#);
    for ((code, message), (wanted, why)) in [
        (refusal(&receipt.as_bytes()[..40], &keys), ("RECEIPT_UNREADABLE", "line 1, column 40")),
        (refusal(b"", &keys), ("RECEIPT_UNREADABLE", "not JSON")),
        (refusal(&latin1, &keys), ("RECEIPT_UNREADABLE", "encoding")),
        (refusal(twice.as_bytes(), &keys), ("RECEIPT_UNREADABLE", "`amount` is given twice")),
        (refusal(receipt.as_bytes(), ""), ("BAD_KEY_FILE", "not JSON")),
        (refusal(receipt.as_bytes(), "{}"), ("BAD_KEY_FILE", "keys are missing")),
        (refusal(forged.as_bytes(), &keys), ("INVALID_RECEIPT", "Do not rely on it")),
    ] {
        assert!(code == wanted && message.contains(why), "{code}: {message}");
    }
}

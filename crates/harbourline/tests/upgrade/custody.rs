//! The accounts, freezes and events that the release of format 7 saved go on after the upgrade. `custody.py` made them.

use std::fs;

use serde_json::Value;

use super::saved::Saved;
use crate::support::{eventually, success};

const CLIENTS: [&str; 2] = ["dealer/client-1", "dealer/client-2"];

impl Saved {
    async fn with_custody() -> Self {
        let saved = Self::unpack(7);
        saved.start().await;
        saved.upgrade();
        // The saved calendar is closed until its far days, and an empty one is always open.
        fs::write(saved.path("calendar.json"), r#"{"days": []}"#).unwrap();
        success(saved.command("govern set-calendar").arg(saved.path("calendar.json")));
        saved
    }

    fn held_by_clients(&self, instrument: &str) -> [u64; 2] {
        let words = format!("balances {instrument} --all-accounts --as dealer");
        let held = success(&mut self.command(&words));
        CLIENTS.map(|client| {
            let row = held["balances"].as_array().unwrap().iter().find(|it| it["owner"] == client);
            row.map_or(0, |it| it["amount"].as_u64().unwrap())
        })
    }

    fn state_of(&self, id: &str) -> Value {
        let words = format!("instructions show {id} --coordinator dealer --as broker");
        success(&mut self.command(&words))["state"].clone()
    }
}

#[tokio::test]
async fn each_delivery_that_format_7_had_barred_settles_once_its_own_bar_is_lifted() {
    let saved = Saved::with_custody().await;
    let bars = [
        ("frozen-by-owner", "accounts open dealer/client-1 --as dealer"),
        ("frozen-by-issuer", "accounts open dealer/client-2 --instrument XS0003 --as registrar"),
        ("suspended", "govern restore --instrument XS0005"),
    ];
    for (lifted, (id, lift)) in bars.iter().enumerate() {
        bars[lifted..].iter().for_each(|(id, _)| assert_eq!(saved.state_of(id), "pending", "{id}"));
        success(&mut saved.command(lift));
        eventually(id, async || (saved.state_of(id) == "settled").then_some(())).await;
    }
    assert_eq!(["XS0003", "XS0005"].map(|it| saved.held_by_clients(it)), [[95, 95], [100, 95]]);
}

#[tokio::test]
async fn a_coupon_and_a_redemption_that_format_7_had_filed_are_paid_once_there_is_cash() {
    let saved = Saved::with_custody().await;
    assert_eq!(saved.held_by_clients("CHF"), [10, 10]);
    for words in [
        "accounts open dealer/client-1 --as dealer",
        "issue 50 CHF --to registrar/coupons --as central-bank",
        "issue 900 CHF --to registrar --as central-bank",
    ] {
        success(&mut saved.command(words));
    }
    let is_paid = async || (saved.held_by_clients("CHF") == [220, 220]).then_some(());
    eventually("each client has two coupons and its principal", is_paid).await;
    assert_eq!(saved.held_by_clients("XS0004"), [0, 0]);
}

//! The offers, dates and gateway that the releases of formats 5 and 6 saved go on after the upgrade. `dealing.py` made them.

use std::collections::BTreeSet;
use std::fs;

use serde_json::Value;

use super::saved::Saved;
use crate::support::{eventually, success};

impl Saved {
    async fn upgraded_from(format: u32) -> Self {
        let saved = Self::unpack(format);
        saved.start().await;
        saved.upgrade();
        saved
    }

    fn offer(&self, reference: &str, party: &str) -> Value {
        success(&mut self.command(&format!("offers show {reference} --as {party}")))
    }

    async fn wait_for_offer(&self, reference: &str, party: &str, state: &str) {
        let is_so = async || (self.offer(reference, party)["state"] == state).then_some(());
        eventually(&format!("{reference} of {party} has {state}"), is_so).await;
    }

    fn make_offer(&self, words: &str, price: &str) {
        success(self.command(&format!("offer {words} --settle-within 1h --for")).arg(price));
    }
}

#[tokio::test]
async fn every_open_offer_of_format_5_goes_on_from_its_state() {
    assert_offers_go_on(Saved::upgraded_from(5).await).await;
}

#[tokio::test]
async fn every_open_offer_of_format_6_goes_on_from_its_state() {
    assert_offers_go_on(Saved::upgraded_from(6).await).await;
}

#[tokio::test]
async fn the_first_and_the_last_of_a_large_book_are_matched_at_the_twin_that_was_behind() {
    let saved = Saved::upgraded_from(6).await;
    saved.test.nodes.stop("dealer").await.unwrap();
    for quantity in [1, 1200] {
        let (goods, name) = (format!("{quantity} XS0002"), format!("book-{quantity}"));
        let words =
            format!("receive {goods} --from broker-desk --reference {name} --as dealer-desk");
        saved.make_offer(&words, "1000 CHF");
        // Neither desk has any funds.
        saved.wait_for_offer(&name, "broker-desk", "STATE_PENDING").await;
    }
    assert_eq!(saved.offer("book-600", "broker-desk")["state"], "STATE_UNMATCHED");
}

async fn assert_offers_go_on(saved: Saved) {
    for party in ["dealer", "broker"] {
        success(&mut saved.command(&format!("offers amend held --release --as {party}")));
    }
    success(&mut saved.command("offers cancel cancel-requested --as broker"));
    success(&mut saved.command("issue 70 CH0001 --to broker --as registrar"));
    saved.make_offer("deliver 17 XS0002 --to dealer --reference too-late --as broker", "1000 CHF");
    saved.make_offer("deliver 16 XS0002 --to dealer --reference new --as broker", "1000 CHF");
    saved.make_offer("receive 15 XS0002 --from broker --reference new --as dealer", "1000 CHF");
    for party in ["dealer", "broker"] {
        for reference in ["held", "in-part", "unmatched", "new"] {
            saved.wait_for_offer(reference, party, "STATE_SETTLED").await;
        }
        saved.wait_for_offer("cancel-requested", party, "STATE_CANCELLED").await;
        assert_eq!(saved.offer("in-part", party)["settled_cash"], "1000");
        for reference in ["brought-forward", "put-off"] {
            assert_eq!(saved.offer(reference, party)["state"], "STATE_PENDING");
        }
    }
    assert_eq!(saved.offer("too-late", "broker")["state"], "STATE_UNMATCHED");
}

#[tokio::test]
async fn each_twin_ends_the_offers_whose_timers_format_5_had_stranded() {
    let saved = Saved::upgraded_from(5).await;
    let withdrawn = || {
        let words = "updates --offers --as dealer-desk --json";
        let output = saved.command(words).output().unwrap().stdout;
        let pages = serde_json::Deserializer::from_slice(&output).into_iter::<Value>();
        let changes = pages.flat_map(|it| it.unwrap()["offers"].as_array().cloned()).flatten();
        BTreeSet::from_iter(
            changes.filter(|it| it["withdrawn"] == true).map(|it| it["quantity"].to_string()),
        )
    };
    for away in ["dealer-1", "dealer"] {
        saved.test.nodes.stop(away).await.unwrap();
        eventually("all have expired", async || (withdrawn().len() == 1100).then_some(())).await;
        saved.test.bring_up(away).await;
    }
}

#[tokio::test]
async fn the_gateway_of_format_5_confirms_what_was_open_and_nothing_twice() {
    assert_gateway_goes_on(Saved::upgraded_from(5).await).await;
}

#[tokio::test]
async fn the_gateway_of_format_6_confirms_what_was_open_and_nothing_twice() {
    assert_gateway_goes_on(Saved::upgraded_from(6).await).await;
}

async fn assert_gateway_goes_on(saved: Saved) {
    let mut gateway =
        tokio::process::Command::from(saved.command("iso20022 --as broker --bic HRBLLULL"));
    let _gateway = gateway.arg(saved.path("gateway")).kill_on_drop(true).spawn().unwrap();
    let date = saved.offer("S/205", "broker")["settle_from"].as_str().unwrap().parse().unwrap();
    let date = std::time::UNIX_EPOCH + std::time::Duration::from_micros(date);
    let terms =
        format!("--settle-from {} --reference new --as dealer", humantime::format_rfc3339(date));
    saved.make_offer(&format!("receive 7 XS0002 --from broker {terms}"), "9_950_000 CHF");
    // The saved calendar is closed until its far days, and an empty one is always open.
    fs::write(saved.path("calendar.json"), r#"{"days": []}"#).unwrap();
    success(saved.command("govern set-calendar").arg(saved.path("calendar.json")));

    let confirmations = |reference: &str| {
        let files = crate::disks::files(&saved.path("gateway/outbox")).into_iter();
        let files = files.filter(|it| it.to_str().unwrap().ends_with(".sese.025.xml"));
        files.filter(|it| fs::read_to_string(it).is_ok_and(|it| it.contains(reference))).count()
    };
    eventually("it confirms", async || (confirmations("S/205") == 1).then_some(())).await;
    assert_eq!(confirmations("S/204"), 1);
}

#[tokio::test]
async fn an_event_that_the_gateway_of_format_6_has_passed_over_is_announced() {
    let saved = Saved::upgraded_from(6).await;
    let issue = || success(&mut saved.command("issue 1 CHF --as central-bank"))["offset"].clone();
    let at = issue().as_u64().unwrap() + 3_600_000_000;
    let terms = format!("--currency CHF --rate 2/1 --record-at {at} --pay-from {at}");
    success(&mut saved.command(&format!("events coupon C1 XS0002 {terms} --as registrar")));
    let passed = issue();
    {
        // That release would have moved its offset, and done nothing else.
        let state = redb::Database::open(saved.path("gateway/state/gateway.redb")).unwrap();
        let change = state.begin_write().unwrap();
        let mut table =
            change.open_table(redb::TableDefinition::<(), &[u8]>::new("place")).unwrap();
        let mut place: Value =
            serde_json::from_slice(table.remove(()).unwrap().unwrap().value()).unwrap();
        place["offset"] = passed;
        table.insert((), place.to_string().as_bytes()).unwrap();
        drop(table);
        change.commit().unwrap();
    }
    let mut gateway = tokio::process::Command::from(saved.command("iso20022 --as broker"));
    let _gateway = gateway.arg(saved.path("gateway")).kill_on_drop(true).spawn().unwrap();
    let announcement = eventually("it announces the coupon", async || {
        let files = fs::read_dir(saved.path("gateway/outbox")).ok()?.flatten();
        files.flat_map(|it| fs::read_to_string(it.path())).find(|it| it.contains("seev.031"))
    });
    let announcement = announcement.await;
    assert!(announcement.contains(">C1<") && announcement.contains("PssblDplct"), "{announcement}");
}

/// Format 5 made some ids from what only its state had, so a repeat would pass for news.
#[tokio::test]
async fn a_gateway_without_its_state_repeats_nothing_from_before_the_upgrade_and_says_so() {
    let saved = Saved::upgraded_from(5).await;
    let mut gateway = tokio::process::Command::from(saved.command("iso20022 --as broker"));
    let _gateway = gateway.arg(saved.path("afresh")).kill_on_drop(true).spawn().unwrap();
    success(&mut saved.command("issue 70 CH0001 --to broker --as registrar"));
    let sent = eventually("it confirms the issue", async || {
        let files = fs::read_dir(saved.path("afresh/outbox")).ok()?.flatten();
        let sent = Vec::from_iter(files.flat_map(|it| fs::read_to_string(it.path())));
        sent.iter().any(|it| it.contains(">ISSU<") && it.contains(">70<")).then_some(sent)
    });
    let sent = sent.await.concat();
    assert_eq!(sent.matches(">GAPS<").count(), 1);
    assert!(sent.contains("an earlier format") && !sent.contains("S/204"), "{sent}");
}

/// Bug 7400. The journal gains its own last line again, for an offer that the store has as open.
#[tokio::test]
async fn a_cancellation_that_only_the_journal_of_format_5_has_is_made_again() {
    let saved = Saved::unpack(5);
    let file = saved.test.cluster().data_dir("dealer").join("retractions");
    let journal = fs::read_to_string(&file).unwrap();
    let (line, _) = journal.lines().last().unwrap().split_once(' ').unwrap();
    let line = line.replace(&hex::encode("cancelled"), &hex::encode("unmatched"));
    let checksum = blake3::hash(line.as_bytes()).to_hex();
    fs::write(file, format!("{journal}\n{line} {checksum:.16}")).unwrap();
    saved.start().await;
    assert_eq!(saved.offer("unmatched", "dealer")["state"], "STATE_UNMATCHED");
    saved.upgrade();
    saved.make_offer("deliver 16 XS0002 --to dealer --reference new --as broker", "1000 CHF");
    saved.wait_for_offer("unmatched", "dealer", "STATE_CANCELLED").await;
}

//! No deal is entered twice without a warning, and none is left where it cannot settle.

use std::time::Instant;

use serde_json::Value;

use crate::browser::Browser;
use crate::participant::{fill_leg, signed_in};
use crate::support::trading::{fund, trust};
use crate::support::{PATIENCE, TestCluster, eventually, harbourline};

pub const CASH: &str = "995 EUR from bank-a to bank-b";
pub const BONDS: &str = "10 XS0001 from bank-b to bank-a";

/// Runs a command that is safe to repeat, and repeats it if a busy machine has cost the cluster its leader.
pub fn command(test: &TestCluster, party: &str, words: &str, legs: &[&str]) -> Value {
    let mut command = harbourline();
    command
        .args(words.split(' '))
        .args(legs)
        .args(["--json", "--as", party, "--dir"])
        .arg(test.dir());
    let deadline = Instant::now() + PATIENCE;
    loop {
        let output = command.output().unwrap();
        if output.status.success() {
            return serde_json::from_slice(&output.stdout).unwrap();
        }
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(error.contains(r#""retryable":true"#) && Instant::now() < deadline, "{error}");
    }
}

/// Confirms the review, and sends it again until the node has taken it.
pub async fn send(browser: &Browser) {
    browser.press("Confirm and send").await;
    let script = "const button = document.querySelector('.review .primary');
        if (button?.innerText === 'Send again') button.click();
        return !button";
    eventually("it is taken", async || (browser.run(script).await == true).then_some(())).await;
}

/// Gives one side of the trade `t1`.
pub fn instruct(test: &TestCluster, party: &str, coordinator: &str, legs: &[&str]) {
    let words = format!("instruct --id t1 --settle-within 1h --coordinator {coordinator}");
    command(test, party, &words, legs);
}

fn coordinate(test: &TestCluster, coordinator: &str, sides: &[&str]) {
    command(test, coordinator, "coordinate --id t1 --settle-within 1h", sides);
}

/// Both banks can pay for the deal twice over.
pub async fn market() -> TestCluster {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 2000).await;
    fund(test.cluster(), "bank-b", "XS0001", 20).await;
    test
}

/// Enters the deal as its buyer, up to the review.
pub async fn review_purchase(browser: &Browser, id: &str, memo: &str) {
    browser.press("New trade").await;
    fill_leg(browser, 1, ["995", "EUR", "bank-b", memo]).await;
    fill_leg(browser, 2, ["10", "XS0001", "bank-b", ""]).await;
    browser.fill("[name=id]", id).await;
    browser.press("Review").await;
}

/// The review shows these words, and lets nothing be sent even once its button has stood still.
pub async fn is_held_back(browser: &Browser, words: &[&str]) {
    browser.sees(".review", words).await;
    // Timers fire in order, so this one follows that which enables a button, on any machine.
    let script = "await new Promise((wake) => setTimeout(wake, 900));
        return document.querySelector('.review .primary').disabled";
    assert_eq!(browser.run(script).await, true);
}

#[tokio::test]
async fn a_deal_that_both_banks_entered_is_not_matched_twice_without_a_warning() {
    let test = market().await;
    for bank in ["bank-a", "bank-b"] {
        instruct(&test, bank, bank, &[CASH, BONDS]);
        coordinate(&test, bank, &["bank-a", "bank-b"]);
    }
    let buyer = signed_in(&test, "bank-a").await;
    buyer.press("Review and match").await;
    is_held_back(&buyer, &["settle twice", "t1 by bank-a Unmatched"]).await;
    buyer.press("It will not settle twice").await;
    send(&buyer).await;
    buyer.sees("main", &["Settled"]).await;
    drop(buyer);

    let seller = signed_in(&test, "bank-b").await;
    seller.press("Review and match").await;
    is_held_back(&seller, &["settle twice", "t1 by bank-b Settled"]).await;
}

#[tokio::test]
async fn a_new_trade_is_checked_for_its_id_and_its_amounts_again_as_it_is_sent() {
    let test = market().await;
    trust(test.cluster(), "bank-a", "bank-b", &["EUR", "XS0001"]).await;
    let buyer = signed_in(&test, "bank-a").await;
    // The review's own timer never fires, so only the press can find the other entry.
    buyer
        .run("const wait = setTimeout; setTimeout = (then, ms) => ms !== 5000 && wait(then, ms)")
        .await;
    review_purchase(&buyer, "ours", "our reference").await;
    buyer.until("document.querySelector('.review .primary:enabled')").await;
    let offset = &command(&test, "bank-b", "submit --id theirs", &[CASH, BONDS])["offset"];
    command(
        &test,
        "bank-a",
        &format!("trade theirs --submitter bank-b --min-offset {offset}"),
        &[],
    );
    buyer.press("Confirm and send").await;
    is_held_back(&buyer, &["settle twice", "theirs by bank-b Committed"]).await;

    buyer.press("Edit").await;
    buyer.fill("[name=amount]", "996").await;
    buyer.fill("[name=id]", "theirs").await;
    buyer.press("Review").await;
    is_held_back(&buyer, &["996 EUR", "theirs by bank-b Committed"]).await;
    assert_eq!(command(&test, "bank-a", "instructions list", &[])["instructions"].get(0), None);
}

#[tokio::test]
async fn a_coordinator_that_has_heard_from_one_side_waits_for_the_other() {
    let test = market().await;
    instruct(&test, "bank-a", "bank-c", &[CASH, BONDS]);
    let coordinator = signed_in(&test, "bank-c").await;
    coordinator.press("Review and match").await;
    is_held_back(&coordinator, &["Only bank-a has instructed so far"]).await;

    instruct(&test, "bank-b", "bank-c", &[CASH, BONDS]);
    is_held_back(&coordinator, &["No side can be added later"]).await;
    coordinator.press("bank-a and bank-b are all of its sides").await;
    send(&coordinator).await;
    coordinator.sees("main", &["Settled"]).await;
}

#[tokio::test]
async fn a_side_of_a_ring_adds_the_leg_of_which_it_has_not_been_told() {
    let test = market().await;
    fund(test.cluster(), "bank-c", "LU0001", 7).await;
    let (bonds, units) = ("10 XS0001 from bank-b to bank-c", "7 LU0001 from bank-c to bank-a");
    instruct(&test, "bank-a", "bank-a", &[CASH, units]);
    coordinate(&test, "bank-a", &["bank-a", "bank-b", "bank-c"]);
    let side = signed_in(&test, "bank-b").await;
    side.press("Review and match").await;
    is_held_back(&side, &["So far bank-b only receives"]).await;

    side.press("Edit").await;
    side.press("Add a leg").await;
    fill_leg(&side, 1, ["10", "XS0001", "bank-c", ""]).await;
    side.press("Review").await;
    send(&side).await;
    side.sees("Timeline", &["Waiting for bank-c"]).await;
    instruct(&test, "bank-c", "bank-a", &[bonds, units]);
    side.sees("main", &["Settled"]).await;
}

#[tokio::test]
async fn what_would_not_match_or_has_been_withdrawn_is_held_back() {
    let test = market().await;
    instruct(&test, "bank-b", "bank-a", &[CASH, BONDS]);
    let buyer = signed_in(&test, "bank-a").await;
    buyer.sees("Open instructions", &["Awaits you"]).await;
    review_purchase(&buyer, "t1", "a memo that bank-b did not give").await;
    is_held_back(&buyer, &["bank-b has instructed other terms"]).await;

    buyer.go("#/instruct/bank-a/t1").await;
    buyer.press("bank-a and bank-b are all of its sides").await;
    command(&test, "bank-b", "instructions cancel t1 --coordinator bank-a", &[]);
    is_held_back(&buyer, &["It no longer awaits bank-a"]).await;
}

#[tokio::test]
async fn a_coordinator_can_complete_whichever_half_of_its_entry_is_missing() {
    let test = market().await;
    instruct(&test, "bank-a", "bank-a", &[CASH]);
    instruct(&test, "bank-b", "bank-a", &[CASH]);
    let browser = signed_in(&test, "bank-a").await;
    browser.press("Review and complete").await;
    browser.press("bank-a and bank-b are all of its sides").await;
    send(&browser).await;
    browser.sees("main", &["Settled"]).await;

    let terms = "--id t2 --settle-within 1h";
    command(&test, "bank-a", &format!("coordinate {terms}"), &["bank-a", "bank-b"]);
    command(&test, "bank-b", &format!("instruct {terms} --coordinator bank-a"), &[BONDS]);
    browser.press("Overview").await;
    browser.press("Review and complete").await;
    browser.press("These are all of my legs").await;
    send(&browser).await;
    browser.sees("main", &["Instruction t2", "Settled"]).await;
}

#[tokio::test]
async fn an_amount_keeps_all_of_its_digits_and_one_that_is_too_large_is_not_sent() {
    let test = TestCluster::start().await;
    let browser = signed_in(&test, "bank-a").await;
    for (page, field) in [("New trade", "[name=amount]"), ("Mandates", "[name=total_limit]")] {
        browser.press(page).await;
        let script = format!(
            "const field = document.querySelector('{field}'); return [field.value, field.validity.valid]"
        );
        for (amount, is_valid) in [
            ("12345678901234567890123", false),
            ("1,000,000,000,000,000,000,000", false),
            ("9223372036854775808", false),
            ("9,223,372,036,854,775,807", true),
        ] {
            browser.fill(field, amount).await;
            assert_eq!(browser.run(&script).await, serde_json::json!([amount, is_valid]));
        }
    }
}

#[tokio::test]
async fn a_trade_that_the_node_refuses_leaves_nothing_under_its_id() {
    let test = TestCluster::start().await;
    let browser = signed_in(&test, "bank-a").await;
    review_purchase(&browser, "t1", "").await;
    browser.press("Edit").await;
    let paste = "const memo = document.querySelector('[name=memo]');
        memo.value = 'x'.repeat(5000);
        memo.dispatchEvent(new Event('input'))";
    browser.run(paste).await;
    browser.press("Review").await;
    browser.press("Confirm and send").await;
    browser.sees("[role=alert]", &["Not accepted", "TOO_LARGE"]).await;
    assert_eq!(command(&test, "bank-a", "instructions list", &[])["instructions"].get(0), None);
}

#[tokio::test]
async fn a_send_that_broke_off_is_finished_under_its_first_deadline_after_a_reload() {
    let test = market().await;
    let browser = signed_in(&test, "bank-a").await;
    let fault = "const real = fetch;
        window.fetch = (url, options) => url.endsWith('/coordinate') ? Promise.reject() : real(url, options)";
    browser.run(fault).await;
    review_purchase(&browser, "t1", "").await;
    browser.press("Confirm and send").await;
    browser.sees("[role=alert]", &["Your instruction stands"]).await;

    browser.client.refresh().await.unwrap();
    review_purchase(&browser, "t1", "").await;
    browser.sees("Review trade t1", &["It is to settle by"]).await;
    send(&browser).await;
    browser.sees("Timeline", &["Waiting for bank-b"]).await;
    instruct(&test, "bank-b", "bank-a", &[CASH, BONDS]);
    browser.sees("main", &["Settled"]).await;
}

#[tokio::test]
async fn a_second_deal_under_an_id_that_has_settled_does_not_pass_for_settled() {
    let test = market().await;
    trust(test.cluster(), "bank-b", "bank-a", &["EUR", "XS0001"]).await;
    command(&test, "bank-a", "submit --id daily", &[CASH, BONDS]);
    let buyer = signed_in(&test, "bank-a").await;
    review_purchase(&buyer, "daily", "").await;
    is_held_back(&buyer, &["settled already", "daily by bank-a Committed"]).await;
}

#[tokio::test]
async fn a_send_stays_listed_if_the_browsers_own_second_try_is_refused() {
    for (code, retryable) in [("UNAUTHENTICATED", false), ("NOT_READY", true)] {
        let test = market().await;
        let browser = signed_in(&test, "bank-a").await;
        review_purchase(&browser, "t1", "").await;
        let refuse_second_try = format!(
            "const real = fetch, error = {{ code: '{code}', message: '', retryable: {retryable} }};
            window.fetch = async (url, options) => {{
                const answer = await real(url, options);
                return url.endsWith('instruct') ? Response.json({{ error }}, {{ status: 503 }}) : answer;
            }}"
        );
        browser.run(&refuse_second_try).await;
        browser.press("Confirm and send").await;
        browser.sees(".review", &[code]).await;
        let shown = browser.run("return document.querySelector('.review').innerText").await;
        assert!(shown.to_string().contains("Not confirmed"), "{shown}");
        browser.press("Edit").await;
        browser.sees("main", &["These may have gone out", "t1"]).await;
    }
}

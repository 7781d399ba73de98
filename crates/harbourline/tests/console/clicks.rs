//! A click does nothing for good to a button that it was not aimed at.

use crate::entering::{command, instruct};
use crate::participant::{fill_leg, signed_in};
use crate::support::TestCluster;
use crate::support::trading::trust;

#[tokio::test]
async fn a_mandate_that_slides_under_the_pointer_is_not_revoked() {
    let test = TestCluster::start().await;
    for grantee in ["bank-b", "bank-c"] {
        trust(test.cluster(), "bank-a", grantee, &["EUR"]).await;
    }
    let browser = signed_in(&test, "bank-a").await;
    browser.press("Mandates").await;
    browser.press("Revoke EUR from bank-b").await;
    browser.sees("dialog", &["Revoke EUR from bank-b?"]).await;
    browser.run("document.querySelector('dialog').close('yes')").await;
    browser.click_again_on("Revoke EUR from bank-c").await;
    browser.sees("dialog", &["Revoke EUR from bank-c?"]).await;
    browser.click_again().await;
    browser.press("No").await;
    let left = command(&test, "bank-a", "mandate list", &[]);
    assert_eq!(left["mandates"][0]["grantee"], "bank-c");

    browser.press("Revoke EUR from bank-c").await;
    browser.press("Yes").await;
    browser.sees("Granted by bank-a", &["No mandates"]).await;
}

#[tokio::test]
async fn a_button_that_another_users_change_has_moved_is_disabled_at_first() {
    let test = TestCluster::start().await;
    trust(test.cluster(), "bank-a", "bank-c", &["EUR"]).await;
    let browser = signed_in(&test, "bank-a").await;
    browser.press("Mandates").await;
    browser.until("window.button = document.querySelector('td button:enabled')").await;
    // A timer of no length fires before the page's own, however slow the machine is.
    let watch =
        "new MutationObserver(() => setTimeout(() => (window.seen ??= { is: button.disabled })))
        .observe(document.querySelector('tbody'), { childList: true })";
    browser.run(watch).await;
    trust(test.cluster(), "bank-a", "bank-b", &["EUR"]).await;
    browser.until("window.seen").await;
    assert_eq!(browser.run("return seen.is").await, true);
    browser.until("!button.disabled").await;
}

#[tokio::test]
async fn a_second_click_removes_no_other_leg_and_forgets_no_other_send() {
    let test = TestCluster::start().await;
    let browser = signed_in(&test, "bank-a").await;
    let sends = r##"[["#/trades/bank-a/u1", "u1"], ["#/trades/bank-a/u2", "u2"]]"##;
    browser.run(&format!("sessionStorage.setItem('unconfirmed bank-a', '{sends}')")).await;
    browser.press("New trade").await;
    browser.press("Forget u1").await;
    browser.click_again_on("Forget u2").await;
    browser.press("No").await;
    browser.sees("Not confirmed", &["u2"]).await;

    browser.press("Add a leg").await;
    fill_leg(&browser, 2, ["22", "EUR", "bank-b", ""]).await;
    browser.press("Remove leg 1").await;
    browser.click_again_on("Remove leg 1").await;
    browser.press("No").await;
    let amounts = "return [...document.querySelectorAll('[name=amount]')].map((it) => it.value)";
    assert_eq!(browser.run(amounts).await, serde_json::json!(["22", ""]));
}

#[tokio::test]
async fn a_double_click_does_not_cancel_an_instruction() {
    let test = TestCluster::start().await;
    instruct(&test, "bank-a", "pension-fund", &["5 EUR from bank-a to bank-b"]);
    let browser = signed_in(&test, "bank-a").await;
    // On a telephone the buttons begin at the left, so that a longer one covers the same spot.
    browser.client.set_window_size(500, 800).await.unwrap();
    browser.go("#/instructions/pension-fund/t1").await;
    browser.press("Cancel instruction").await;
    browser.click_again().await;
    browser.press("Keep it").await;
    let shown = command(&test, "bank-a", "instructions show t1 --coordinator pension-fund", &[]);
    assert_eq!(shown["state"], "unmatched");
}

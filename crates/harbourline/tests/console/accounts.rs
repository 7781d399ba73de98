//! A custodian opens, uses and freezes a client's account.

use crate::browser::Browser;
use crate::entering::{command, is_held_back, market, review_purchase};
use crate::offers::fill;
use crate::participant::signed_in;
use crate::support::TestCluster;
use crate::support::trading::{fund, trust};

async fn review_and_send(browser: &Browser, title: &str) {
    browser.sees("Review", &[title]).await;
    browser.press("Confirm and send").await;
}

#[tokio::test]
async fn an_account_is_opened_and_frozen_after_a_review_and_its_offer_waits_meanwhile() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-b", "XS0001", 100).await;
    let seller = signed_in(&test, "bank-b").await;
    seller.press("Accounts").await;
    fill(&seller, &[("name", "c7")]).await;
    seller.press("Review").await;
    review_and_send(&seller, "Open bank-b/c7").await;
    seller.press("Freeze bank-b/c7").await;
    review_and_send(&seller, "Freeze bank-b/c7").await;
    seller.sees("Accounts of bank-b", &["bank-b/c7 Frozen"]).await;
    command(&test, "bank-b", "submit", &["70 XS0001 from bank-b to bank-b/c7"]);
    seller.press("bank-b/c7").await;
    assert!(!seller.sees("Held by bank-b/c7", &["registrar 70"]).await.contains("registrar 30"));

    seller.press("New offer").await;
    fill(&seller, &[("direction", "Delivers"), ("quantity", "60"), ("instrument", "XS0001")]).await;
    fill(&seller, &[("counterparty", "bank-a"), ("currency", "Free of payment")]).await;
    fill(&seller, &[("account", "c7"), ("common_id", "D-1"), ("reference", "S")]).await;
    seller.press("Review").await;
    seller.sees("Review", &["−60 XS0001 to bank-a, out of bank-b/c7", "D-1"]).await;
    seller.press("Make offer").await;
    let buyer = signed_in(&test, "bank-a").await;
    buyer.press("Offers").await;
    buyer.press("Review and match").await;
    fill(&buyer, &[("reference", "P")]).await;
    buyer.press("Review").await;
    buyer.press("Make offer").await;
    seller.sees("Progress", &["Waiting for", "bank-b/c7"]).await;

    // An opening that was reviewed before a colleague's freeze does not lift that.
    seller.press("Accounts").await;
    seller.press("Open bank-b/c7").await;
    command(&test, "bank-b", "accounts freeze bank-b/c7", &[]);
    review_and_send(&seller, "Open bank-b/c7").await;
    seller.sees("[role=alert]", &["since you saw it", "ID_CONFLICT"]).await;
    seller.press("Back").await;
    seller.press("Open bank-b/c7").await;
    review_and_send(&seller, "Open bank-b/c7").await;
    buyer.sees("Progress", &["60 of 60 XS0001 settled"]).await;

    seller.press("Trades").await;
    fill(&seller, &[("account", "c7")]).await;
    seller.press("Show").await;
    seller.sees("Decided in bank-b/c7", &["2 of 3 trades"]).await;
}

#[tokio::test]
async fn an_issuer_freezes_a_holding_and_opens_it_again() {
    let test = TestCluster::start().await;
    let issuer = signed_in(&test, "registrar").await;
    issuer.press("Accounts").await;
    fill(&issuer, &[("holder", "bank-a/c1"), ("instrument", "XS0001")]).await;
    issuer.press("Freeze a holding").await;
    review_and_send(&issuer, "Freeze XS0001 in bank-a/c1").await;
    issuer.press("Open XS0001 in bank-a/c1").await;
    review_and_send(&issuer, "Open XS0001 in bank-a/c1").await;
    issuer.sees("Frozen by registrar as an issuer", &["Nothing is frozen"]).await;
}

#[tokio::test]
async fn an_issuer_is_warned_before_it_freezes_an_account_that_has_never_held_its_instrument() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-b", "XS0001", 100).await;
    let issuer = signed_in(&test, "registrar").await;
    issuer.press("Accounts").await;
    for (holder, is_misspelt) in [("bank-b/c7", true), ("bank-b", false)] {
        fill(&issuer, &[("holder", holder), ("instrument", "XS0001")]).await;
        issuer.press("Freeze a holding").await;
        let review = issuer.sees("Review", &["No later trade can debit it"]).await;
        assert_eq!(review.contains("has never held XS0001"), is_misspelt, "{review}");
        issuer.press(if is_misspelt { "Back" } else { "Confirm and send" }).await;
    }
    issuer.sees("main", &["Done: Freeze XS0001 in bank-b."]).await;

    let holder = signed_in(&test, "bank-b").await;
    holder.press("Holdings").await;
    holder.sees("Held by bank-b", &["XS0001 Frozen by its issuer"]).await;
}

#[tokio::test]
async fn an_owner_is_told_of_its_freeze_before_it_pays_under_a_mandate() {
    let test = market().await;
    trust(test.cluster(), "bank-b", "bank-a", &["EUR", "XS0001"]).await;
    command(&test, "bank-a", "accounts freeze bank-a", &[]);
    let buyer = signed_in(&test, "bank-a").await;
    review_purchase(&buyer, "t1", "").await;
    for button in ["Edit", "Under mandates", "Review"] {
        buyer.press(button).await;
    }
    is_held_back(&buyer, &["The account bank-a is frozen"]).await;
}

#[tokio::test]
async fn a_name_is_not_taken_for_a_new_account_or_an_empty_one_by_mistake() {
    let test = TestCluster::start().await;
    command(&test, "bank-b", "accounts open bank-b/c7", &[]);
    let browser = signed_in(&test, "bank-b").await;
    browser.press("Accounts").await;
    fill(&browser, &[("name", "c7")]).await;
    browser.press("Review").await;
    is_held_back(&browser, &["bank-b/c7 exists already, and is open"]).await;

    for page in ["Trades", "Holdings"] {
        browser.press(page).await;
        browser.sees("h1", &[page]).await;
        fill(&browser, &[("account", "c8")]).await;
        browser.press("Show").await;
        browser.sees("[role=alert]", &["bank-b/c8 has never been opened"]).await;
    }
    let shown = browser.sees("main", &["opened on the Accounts page"]).await;
    assert!(!shown.contains("No holdings"), "{shown}");
    assert_eq!(browser.run("return location.hash").await, "#/holdings/bank-b/c8");
}

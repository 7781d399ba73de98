//! An offer is found from wherever a user begins, and its mistakes before it is sent.

use crate::browser::Browser;
use crate::entering::{command, market};
use crate::offer_guards::{enter, offer};
use crate::offers::fill;
use crate::participant::signed_in;

/// Bugs 5114 and 5116.
#[tokio::test]
async fn the_overview_a_search_and_each_of_its_trades_lead_to_an_offer() {
    let test = market().await;
    offer(
        &test,
        "bank-b",
        "deliver 50 XS0001 --to bank-a --reference S --min-partial 1",
        "500 EUR",
    );
    let buyer = signed_in(&test, "bank-a").await;
    buyer.sees("Offers that await you", &["Alleged by bank-b", "Review and match"]).await;
    let purchase = "receive 50 XS0001 --from bank-b --reference P/1 --min-partial 1";
    offer(&test, "bank-a", purchase, "500 EUR");

    let progress = ["20 of 50 XS0001 settled, for 200 EUR. 30 XS0001 remain."];
    buyer.press("Trades").await;
    fill(&buyer, &[("trade", "P/1 ")]).await;
    buyer.press("Find").await;
    buyer.sees("Progress", &progress).await;
    buyer.run("document.querySelector('[aria-label=Progress] .id').click()").await;
    buyer.sees("Offer P/1", &progress).await;

    let open = command(&test, "bank-a", "instructions list", &[]);
    let rest = open["instructions"][0]["trade_id"].as_str().unwrap();
    buyer.go(&format!("#/instructions/bank-a/{rest}")).await;
    let page = buyer.sees("main", &["Waiting for", "Go to the offer"]).await;
    assert!(!page.contains("Cancel instruction"), "{page}");

    buyer.press("Offers").await;
    fill(&buyer, &[("state", "Cancelled")]).await;
    buyer.press("Find").await;
    buyer.sees("Newest first", &["No such offers"]).await;
    fill(&buyer, &[("reference", "P/1 ")]).await;
    buyer.press("Find").await;
    buyer.sees("Newest first", &["P/1"]).await;
}

/// Waits until the field has that fault, or none.
async fn has_fault(browser: &Browser, name: &str, value: &str, fault: &str) {
    let field = format!("document.querySelector('[name={name}]')");
    browser
        .run(&format!("{field}.value = '{value}'; {field}.dispatchEvent(new Event('input'))"))
        .await;
    browser.until(&format!("{field}.validationMessage === '{fault}'")).await;
}

/// Bug 5115.
#[tokio::test]
async fn the_form_finds_what_the_node_would_refuse_and_a_failed_check_is_no_doubtful_send() {
    let test = market().await;
    let buyer = signed_in(&test, "bank-a").await;
    enter(&buyer, "P").await;
    for (name, value, fault) in [
        ("reference", &"r".repeat(65)[..], "A reference has 1 to 64 characters."),
        ("reference", "P", ""),
        ("min_partial", "11", "It is at most 10."),
        ("min_partial", "10", ""),
        ("last_day", "2020-01-06", "That day has closed."),
        ("date", "2090-01-06", ""),
        ("last_day", "2090-01-05", "That is before the settlement date."),
        ("last_day", "2090-01-06", ""),
    ] {
        has_fault(&buyer, name, value, fault).await;
    }
    buyer.press("Review").await;
    let no_announcement = "const real = fetch;
        const error = { code: 'UNAVAILABLE', message: 'The outcome is not known.', retryable: true };
        window.fetch = async (url, options) =>
            url.includes('announce') ? Response.json({ error }, { status: 503 }) : real(url, options)";
    buyer.run(no_announcement).await;
    buyer.press("Make offer").await;
    buyer.sees("[role=alert]", &["this was not sent"]).await;
}

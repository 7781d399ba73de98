//! An issuer sees whom its coupon has yet to reach.

use crate::entering::command;
use crate::participant::signed_in;
use crate::support::TestCluster;
use crate::support::trading::fund;

#[tokio::test]
async fn events_are_listed_and_their_issuer_is_shown_who_is_unpaid() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "registrar", "EUR", 1_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 100).await;
    fund(test.cluster(), "bank-c", "XS0001", 40).await;
    test.nodes.kill("bank-c").unwrap();
    let now = test.client("registrar").await.now().await.unwrap();
    let terms = format!("--currency EUR --rate 3/2 --record-at {now} --pay-from {now}");
    command(&test, "registrar", &format!("events coupon C1 XS0001 {terms}"), &[]);

    let browser = signed_in(&test, "bank-b").await;
    browser.press("Events").await;
    let row = ["C1 registrar Coupon 3 EUR for 2 XS0001", "150 EUR 150 EUR Paid"];
    browser.sees("Coupons, dividends and redemptions", &row).await;

    let browser = signed_in(&test, "registrar").await;
    browser.press("Events").await;
    browser.press("C1").await;
    browser.sees("Terms", &["210 EUR 150 EUR 1 of 2 unpaid"]).await;
    browser.sees("Unpaid", &["−60 EUR to bank-c"]).await;
    test.bring_up("bank-c").await;
    browser.sees("Unpaid", &["No payment is open"]).await;
}

#[tokio::test]
async fn a_holder_whose_issuer_is_down_is_not_shown_that_nothing_is_due() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-b", "XS0001", 100).await;
    let now = test.client("registrar").await.now().await.unwrap();
    let far = now.plus(std::time::Duration::from_secs(2 * 86_400));
    let terms = format!("--currency EUR --rate 3/2 --record-at {now} --pay-from {far}");
    command(&test, "registrar", &format!("events coupon C1 XS0001 {terms}"), &[]);
    test.nodes.kill("registrar").unwrap();
    for (party, due) in [("bank-b", "Not filed 0 EUR"), ("bank-a", "0 EUR 0 EUR")] {
        let browser = signed_in(&test, party).await;
        browser.press("Events").await;
        browser.sees("Coupons, dividends and redemptions", &[due]).await;
    }
}

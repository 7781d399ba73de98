//! Two banks enter a trade as two offers, and find it again.

use crate::browser::Browser;
use crate::entering::command;
use crate::participant::signed_in;
use crate::support::TestCluster;
use crate::support::trading::fund;

const REFERENCE: &str = "S/1 <b>é</b> 5%+";

pub async fn fill(browser: &Browser, fields: &[(&str, &str)]) {
    for (name, text) in fields {
        browser.fill(&format!("main [name={name}]"), text).await;
    }
}

#[tokio::test]
async fn an_offer_is_entered_matched_from_its_allegement_released_and_found() {
    let test = TestCluster::start().await;
    fund(test.cluster(), "bank-a", "EUR", 10_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 100).await;
    let seller = signed_in(&test, "bank-b").await;
    seller.press("New offer").await;
    fill(&seller, &[("direction", "Delivers"), ("quantity", "100"), ("instrument", "XS0001")])
        .await;
    fill(&seller, &[("counterparty", "bank-a"), ("currency", "EUR"), ("cash_amount", "9,950")])
        .await;
    fill(&seller, &[("reference", REFERENCE)]).await;
    seller.run("document.querySelector('[name=hold]').click()").await;
    seller.press("Review").await;
    seller.sees("Review", &["−100 XS0001 to bank-a", "+9,950 EUR from bank-a"]).await;
    seller.press("Make offer").await;
    seller.sees("main", &[REFERENCE, "Unmatched", "bank-a to instruct"]).await;

    let buyer = signed_in(&test, "bank-a").await;
    buyer.press("Offers").await;
    buyer.press("Review and match").await;
    buyer.sees("main", &["Terms that must match"]).await;
    fill(&buyer, &[("reference", "P-7")]).await;
    buyer.press("Review").await;
    buyer.press("Make offer").await;
    buyer.sees("main", &["Pending", "bank-b to release its hold"]).await;
    seller.press("Release").await;
    seller.press("Yes").await;
    buyer.sees("Progress", &["100 of 100 XS0001 settled, for 9,950 EUR"]).await;

    let later = "offer receive 5 LU0001 --from bank-c --reference later --settle-from 2099-03-02 --settle-by 2099-03-05";
    command(&test, "bank-b", later, &[]);
    seller.press("Offers").await;
    fill(&seller, &[("state", "Any")]).await;
    let finds = async |reference: &str| {
        seller.press("Find").await;
        let shown = "[...document.querySelectorAll('tbody .id')].map((it) => it.textContent)";
        seller.until(&format!("{shown}.join() === '{reference}'")).await;
    };
    finds(&format!("later,{REFERENCE}")).await;
    seller.run("document.querySelector('[name=date]').value = '2099-03-02'").await;
    finds("later").await;
    fill(&seller, &[("reference", REFERENCE)]).await;
    finds(REFERENCE).await;

    seller.go("#/offers/later").await;
    fill(&seller, &[("priority", "High")]).await;
    seller.press("Amend").await;
    seller.sees("dialog", &["Give offer later the priority High?"]).await;
    seller.press("Yes").await;
    seller.sees("Terms", &["High"]).await;
    seller.press("Cancel offer").await;
    seller.press("Yes, cancel it").await;
    seller.sees("main", &["Cancelled"]).await;
}

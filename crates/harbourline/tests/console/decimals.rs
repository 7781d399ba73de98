//! Amounts are shown and typed with their decimals, also where the directory is too large for a list.

use crate::entering::command;
use crate::participant::{fill_leg, signed_in};
use crate::support::trading::{fund, party};
use crate::support::{TestCluster, eventually, harbourline, success};

#[tokio::test]
async fn an_amount_of_an_instrument_beyond_the_first_page_means_what_its_decimals_say() {
    let test = TestCluster::start().await;
    let rows = String::from_iter((0..5_100).map(|n| format!("B{n},bond,registrar,\n")));
    let file = test.dir().join("listed.csv");
    let described = "EUR,cash,central-bank,2\nXS0001,bond,registrar,3\n";
    std::fs::write(&file, format!("name,kind,issuer,decimals\n{rows}{described}")).unwrap();
    success(
        harbourline().args(["govern", "add-instruments"]).arg(file).arg("--dir").arg(test.dir()),
    );
    fund(test.cluster(), "bank-a", "EUR", 200_050).await;

    let browser = signed_in(&test, "bank-a").await;
    browser.press("Holdings").await;
    browser.sees("main", &["2,000.50", "central-bank"]).await;
    browser.press("New trade").await;
    fill_leg(&browser, 1, ["9.955", "EUR", "bank-b", ""]).await;
    // No answer has named this instrument yet.
    fill_leg(&browser, 2, ["10", "XS0001", "bank-b", ""]).await;
    let faults =
        "[...document.querySelectorAll('[name=amount]')].map((it) => it.validationMessage).join()";
    browser
        .until(&format!("{faults} === 'Give an amount with at most 2 decimals, after a point.,'"))
        .await;
    browser.fill("[name=amount]", "1,009.5").await;
    browser.fill("[name=id]", "t1").await;
    browser.press("Review").await;
    browser.sees(".review", &["1,009.50", "10.000"]).await;
    crate::entering::send(&browser).await;
    let client = test.client("bank-a").await;
    let filed =
        async || client.instructions(&party("bank-a"), client::Show::Open).await.ok()?.value.pop();
    eventually("it is filed", async || filed().await.filter(|it| !it.legs.is_empty())).await;
    let legs = command(&test, "bank-a", "instructions show t1", &[])["legs"].clone();
    let mut amounts = [0, 1].map(|it| legs[it]["amount"].as_u64().unwrap());
    amounts.sort();
    assert_eq!(amounts, [10_000, 100_950]);
}

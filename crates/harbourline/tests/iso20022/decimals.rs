//! The gateway follows a change of reference data at once.

use crate::bank::{BUY, Bank, market, run, with};
use crate::support::trading::party;

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_is_priced_and_alleged_with_the_decimals_that_governance_has_just_given() {
    let test = market().await;
    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    let client = test.client("bank-a").await;
    for decimals in 2..=5 {
        let listing = "govern add-instrument EUR --kind cash --issuer central-bank --correct";
        run(&test, &format!("{listing} --decimals {decimals}"));
        let reference = format!("P-{decimals}");
        buyer.send(&with(BUY, &[("TxId", &reference), ("Amt", "7")]));
        let alleged = seller.expect("sese.028", &[]).await;
        assert!(alleged.contains("\"EUR\">7.00"), "{alleged}");
        buyer.expect("sese.024", &[&reference]).await;
        let offer = client.offer(&party("bank-a"), &reference.parse().unwrap()).await.unwrap();
        assert_eq!(offer.terms.cash_amount(), 7 * 10_u64.pow(decimals));
    }
}

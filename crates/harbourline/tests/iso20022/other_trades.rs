//! Trades that are no offers: instructed ones, issues and redemptions.

use crate::bank::{Bank, command, field, market, run};
use crate::support::trading::fund;
use crate::support::{TestCluster, eventually, success};

/// Both banks instruct these legs, and `bank-a` coordinates.
fn instruct(test: &TestCluster, id: &str, legs: &[&str]) {
    let terms = format!("--id {id} --settle-within 1h");
    for party in ["bank-a", "bank-b"] {
        let words = format!("instruct --as {party} --coordinator bank-a {terms}");
        success(command(test, &words).args(legs));
    }
    run(test, &format!("coordinate --as bank-a {terms} bank-a bank-b"));
}

fn parts<'a>(message: &'a str, element: &str) -> impl Iterator<Item = &'a str> + use<'a> {
    let parts = Vec::from_iter(message.split(&format!("<{element}>")).skip(1));
    parts.into_iter()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_instructed_delivery_is_pending_and_then_confirmed_and_posted_against_its_payment() {
    let test = market().await;
    fund(test.cluster(), "bank-a", "EUR", 10_000).await;
    let mut seller = Bank::start(&test, "bank-b", "");
    instruct(&test, "dvp", &["100 XS0001 from bank-b to bank-a", "9950 EUR from bank-a to bank-b"]);
    let is_matched = async || {
        (run(&test, "instructions list --as bank-b")["instructions"][0]["state"] == "pending")
            .then_some(())
    };
    eventually("it has matched", is_matched).await;
    run(&test, "offer deliver 5 LU0001 --to bank-a --settle-within 1h --as bank-b --reference S");
    let statements =
        format!("{:.10}.statements", field(&seller.expect("sese.024", &[]).await, "CreDt"));
    seller.write(&statements, "");
    let pending = seller.expect("semt.018", &[]).await;
    let paths =
        ["AcctOwnrTxId", "MktInfrstrctrTxId", "SctiesMvmntTp", "Pmt", "PstngAmt/Amt", "Pdg/Cd/Cd"];
    assert_eq!(
        Vec::from_iter(
            parts(&pending, "Txs")
                .map(|entry| paths.map(|it| field(entry.split("</Txs>").next().unwrap(), it)))
        ),
        [["S", "", "DELI", "FREE", "", ""], ["NONREF", "dvp", "DELI", "APMT", "99.50", "LACK"]]
    );

    fund(test.cluster(), "bank-b", "XS0001", 100).await;
    let paths = [
        "SctiesTxTp/Cd",
        "SctiesMvmntTp",
        "Pmt",
        "SttldQty/FaceAmt",
        "SttldAmt/Amt",
        "SttldAmt/CdtDbtInd",
    ];
    for expected in
        [["ISSU", "RECE", "FREE", "100", "", ""], ["TRAD", "DELI", "APMT", "100", "99.50", "CRDT"]]
    {
        let confirmation = seller.expect("sese.025", &["NONREF"]).await;
        assert_eq!(paths.map(|it| field(&confirmation, it)), expected);
    }
    seller.expect("camt.054", &[">99.50<", "SECU"]).await;
    seller.write(&statements, "");
    let postings = seller.expect("semt.017", &[">dvp<"]).await;
    let delivery = parts(&postings, "Tx").last().unwrap();
    assert_eq!(
        ["SctiesMvmntTp", "Pmt", "PstngAmt/Amt"].map(|it| field(delivery, it)),
        ["DELI", "APMT", "99.50"]
    );
    assert!(!seller.expect("semt.018", &[]).await.contains(">dvp<"));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_securities_leg_is_confirmed_and_no_cash_is_counted_twice() {
    let test = market().await;
    fund(test.cluster(), "bank-a", "EUR", 10_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 100).await;
    fund(test.cluster(), "bank-a", "XS0001", 3).await;
    let mut seller = Bank::start(&test, "bank-b", "");
    let legs = [
        "60 XS0001 from bank-b to bank-a",
        "40 XS0001 from bank-b to bank-a",
        "9000 EUR from bank-a to bank-b",
        "25 EUR from bank-a to bank-b",
        "3 XS0001 from bank-a to bank-b",
    ];
    instruct(&test, "basket", &legs);
    let mut confirmed = Vec::new();
    for _ in 0..3 {
        let confirmation = seller.expect("sese.025", &[">basket<"]).await;
        confirmed.push(
            ["SctiesMvmntTp", "Pmt", "SttldAmt/Amt"].map(|it| field(&confirmation, it)).join(" "),
        );
    }
    confirmed.sort();
    assert_eq!(confirmed, ["DELI APMT 0.00", "DELI APMT 90.25", "RECE FREE "]);
}

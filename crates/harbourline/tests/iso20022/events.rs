//! Coupons, dividends and redemptions.

use std::time::Duration;

use crate::bank::{Bank, field, market, run};
use crate::support::trading::fund;

#[tokio::test(flavor = "multi_thread")]
async fn announcements_cancellations_and_payments_are_reported_and_alike_after_a_lost_state() {
    let test = market().await;
    fund(test.cluster(), "registrar", "EUR", 1_000_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 1_009).await;
    fund(test.cluster(), "bank-b", "LU0001", 7).await;
    let [mut holder, mut other] = ["bank-b", "bank-a"].map(|it| Bank::start(&test, it, ""));
    let registrar = test.client("registrar").await;
    let now = registrar.now().await.unwrap();
    let later = now.plus(Duration::from_secs(600));
    for (what, rate, from) in
        [("C1 XS0001", "1/40", now), ("D1 LU0001", "150/1", now), ("C2 XS0001", "1/3", later)]
    {
        let terms = format!("--currency EUR --rate {rate} --record-at {now} --pay-from {from}");
        run(&test, &format!("events coupon {what} {terms} --as registrar"));
    }
    run(&test, "events cancel C2 --as registrar");

    other.expect("seev.031", &[">C1<", ">INTR<", ">XS0000000017<", r#""EUR">0.00025<"#]).await;
    other.expect("seev.031", &[">D1<", ">DVCA<", r#""EUR">1.5<"#]).await;
    assert!(!other.expect("seev.031", &[">C2<"]).await.contains("RateAndAmtDtls"));
    other.expect("seev.039", &[">C2<"]).await;
    holder.expect("seev.036", &[">C1<", "<FaceAmt>1009<", r#""EUR">0.25<"#]).await;
    holder.expect("seev.036", &[">D1<", "<Unit>7<", r#""EUR">10.50<"#]).await;
    holder.expect("camt.054", &["<EvtTp>INTR</EvtTp><EvtId>C1<", ">CUST<"]).await;

    let at = registrar.now().await.unwrap().plus(Duration::from_secs(5));
    run(&test, &format!("govern set-maturity XS0001 --at {at} --currency EUR --price 100/1"));
    run(&test, "events redemption R XS0001 --as registrar");
    other.expect("seev.031", &[">R<", ">REDM<", r#""EUR">1<"#]).await;
    let paid = holder.expect("seev.036", &[">R<", "<SctiesMvmntDtls>", r#""EUR">1009.00<"#]).await;
    holder.expect("sese.025", &["<CorpActnEvtId>R<", "REDM"]).await;
    holder.write(&format!("{:.10}.statements", field(&paid, "CreDt")), "");
    holder.expect("semt.017", &["<CorpActnEvtId>R<", ">CORP<"]).await;
    holder.expect("camt.053", &["<EvtId>C1<", "<EvtId>D1<", "<EvtId>R<"]).await;
    assert_eq!([&holder, &other].map(|it| it.of_kind("seev.036").len()), [3, 0]);
    assert_eq!(other.of_kind("seev.031").len(), 4);

    holder.lose_state();
    holder.start_again();
    let again = holder.expect("seev.036", &[">R<", "PssblDplct"]).await;
    assert_eq!(field(&again, "BizMsgIdr"), field(&paid, "BizMsgIdr"));
    holder.expect("seev.039", &[">C2<", "PssblDplct"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_issuers_events_never_share_an_id() {
    let test = market().await;
    run(&test, "govern add-instrument XS0002 --kind bond --issuer central-bank");
    let mut bank = Bank::start(&test, "bank-a", "");
    let at = test.client("registrar").await.now().await.unwrap().plus(Duration::from_secs(600));
    for (bond, issuer) in [("XS0001", "registrar"), ("XS0002", "central-bank")] {
        let terms = format!("--currency EUR --rate 2/1 --record-at {at} --pay-from {at}");
        run(&test, &format!("events coupon Q1 {bond} {terms} --as {issuer}"));
    }
    run(&test, "events cancel Q1 --as central-bank");
    for _ in 0..2 {
        bank.expect("seev.031", &[">Q1<", ">XS0000000017<"]).await;
        bank.expect("seev.031", &[">central-bank/Q1<", ">XS0002<"]).await;
        bank.expect("seev.039", &[">central-bank/Q1<"]).await;
        bank.lose_state();
        bank.start_again();
    }
}

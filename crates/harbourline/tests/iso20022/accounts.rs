//! Sub-accounts, freezes, and matching on `CmonId` and `TradDt`.

use crate::bank::{
    BUY, Bank, HOLD, SELL, cancellation, command, field, market, modification, run, with,
};
use crate::support::trading::fund;
use crate::support::{TestCluster, success};

/// `bank-b/c7` has the bonds, and `bank-a` the cash and the empty account `bank-a/f1`.
pub async fn custodians() -> TestCluster {
    let test = market().await;
    fund(test.cluster(), "bank-a", "EUR", 10_000_000).await;
    fund(test.cluster(), "bank-b", "XS0001", 100_000).await;
    run(&test, "accounts open bank-b/c7 --as bank-b");
    run(&test, "accounts open bank-a/f1 --as bank-a");
    success(command(&test, "submit --as bank-b").arg("100000 XS0001 from bank-b to bank-b/c7"));
    test
}

/// The party with that BIC gets this `SfkpgAcct` beside it.
fn naming(xml: &str, bic: &str, account: &str) -> String {
    let id = format!("<AnyBIC>{bic}</AnyBIC></Id>");
    xml.replace(&id, &format!("{id}<SfkpgAcct><Id>{account}</Id></SfkpgAcct>"))
}

/// A move of so many bonds from `bank-b/c7` to the main account.
pub fn own_move(reference: &str, quantity: &str) -> String {
    let free = [("Pmt", "FREE"), ("SttlmAmt/Amt", "0"), ("SctiesTxTp/Cd", "OWNI")];
    let fields = [("TxId", reference), ("SfkpgAcct/Id", "c7"), ("FaceAmt", quantity)];
    with(&with(SELL, &free), &fields).replace("AAAADEFF", "BBBBFRPP")
}

fn of_deal(xml: &str, common_id: &str) -> String {
    xml.replace("</Pmt>", &format!("</Pmt><CmonId>{common_id}</CmonId>"))
}

#[tokio::test(flavor = "multi_thread")]
async fn accounts_and_a_common_id_are_matched_a_freeze_blocks_and_each_account_has_its_statements()
{
    let test = custodians().await;
    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, "--match"));
    let sell = |account| naming(&with(SELL, &[("SfkpgAcct/Id", account)]), "AAAADEFF", "f1");
    seller.send(&sell("c8"));
    seller.expect("sese.024", &["<Rjctd>", "SAFE", "UNKNOWN_ACCOUNT"]).await;
    run(&test, "accounts freeze bank-b/c7 --instrument XS0001 --as registrar");
    seller.send(&of_deal(&sell("c7"), "D-1"));
    let alleged = buyer.expect("sese.028", &["<CmonId>D-1<", "<TradDt>", ">bank-b/c7<"]).await;
    assert_eq!(field(&alleged, "QtyAndAcctDtls/SfkpgAcct/Id"), "bank-a/f1");

    let buy = naming(&with(BUY, &[("SfkpgAcct/Id", "bank-a/f1")]), "BBBBFRPP", "bank-b/c7");
    buyer.send(&with(&of_deal(&buy, "D-2"), &[("TxId", "slip")]));
    buyer.expect("sese.024", &["slip", "<Umtchd>", "IIND"]).await;
    buyer.send(&of_deal(&buy, "D-1"));
    seller.expect("sese.024", &["<Mtchd>", "BLOC"]).await;
    let hold = modification("hold", "S/204", HOLD);
    seller.send(&hold.replace("<ReqDtls>", "<SfkpgAcct><Id>c8</Id></SfkpgAcct><ReqDtls>"));
    seller.expect("sese.031", &["<Rjctd>", "SAFE"]).await;

    run(&test, "accounts open bank-b/c7 --instrument XS0001 --as registrar");
    let confirmed = buyer.expect("sese.025", &["<CmonId>D-1<"]).await;
    assert_eq!(field(&confirmed, "QtyAndAcctDtls/SfkpgAcct/Id"), "bank-a/f1");
    assert_eq!(field(&buyer.expect("camt.054", &["SECU"]).await, "Acct/Id/Othr/Id"), "bank-a");
    assert!(!buyer.received.iter().any(|it| it.contains("BLOC")));

    buyer.write(&format!("{:.10}.statements", field(&confirmed, "CreDt")), "");
    let [main, fund] =
        ["bank-a", "bank-a/f1"].map(|it| format!("</StmtGnlDtls><SfkpgAcct><Id>{it}<"));
    for (kind, entry) in [("semt.002", "<BalForAcct>"), ("semt.017", "<Tx>"), ("semt.018", "<Txs>")]
    {
        assert!(!buyer.expect(kind, &[&main]).await.contains(entry), "{kind}");
        assert_eq!(buyer.expect(kind, &[&fund]).await.matches(entry).count(), 1, "{kind}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_between_own_accounts_needs_one_message_and_happens_once() {
    let test = custodians().await;
    let mut bank = Bank::start(&test, "bank-b", "");
    let fields = [("SfkpgAcct/Id", "c7"), ("FaceAmt", "60000"), ("SctiesTxTp/Cd", "OWNI")];
    let paid = with(SELL, &fields).replace("AAAADEFF", "BBBBFRPP");
    bank.send(&paid);
    bank.expect("sese.024", &["<Rjctd>", "DMON"]).await;
    let free = with(&paid, &[("Pmt", "FREE"), ("SttlmAmt/Amt", "0")]);
    bank.send(&with(&free, &[("SttlmDt/Dt/Dt", "2090-03-03")]));
    bank.expect("sese.024", &["<Rjctd>", "DDAT"]).await;

    bank.send(&free);
    bank.expect("sese.024", &["S/204", "It has settled"]).await;
    for (movement, account) in [("DELI", "bank-b/c7"), ("RECE", "bank-b")] {
        let confirmed = bank.expect("sese.025", &["S/204", "OWNI", movement]).await;
        assert_eq!(field(&confirmed, "QtyAndAcctDtls/SfkpgAcct/Id"), account);
    }
    bank.lose_state();
    bank.start_again();
    bank.send(&free);
    bank.expect("sese.024", &["S/204", "It has settled"]).await;
    bank.send(&with(&free, &[("FaceAmt", "1")]));
    bank.expect("sese.024", &["<Rjctd>", "REFE"]).await;
    bank.send(&with(&free, &[("TxId", "again")]));
    bank.expect("sese.024", &["again", "<Rjctd>", "INSUFFICIENT_FUNDS"]).await;
    assert_eq!(run(&test, "balances --as bank-b")["balances"][0]["amount"], 60_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_txid_is_taken_for_no_other_account_than_its_first() {
    let test = custodians().await;
    run(&test, "accounts open bank-b/c8 --as bank-b");
    let mut bank = Bank::start(&test, "bank-b", "");
    let sell = |account| with(SELL, &[("SfkpgAcct/Id", account)]);
    bank.send(&sell("c7"));
    bank.expect("sese.024", &["<AckdAccptd>"]).await;
    for other in ["c8", "never-opened", "bank-b"] {
        bank.send(&sell(other));
        bank.expect("sese.024", &["<Rjctd>", "REFE"]).await;
    }
    bank.send(&sell("bank-b/c7"));
    bank.expect("sese.024", &["<AckdAccptd>"]).await;
    let hold = modification("hold", "unknown", HOLD);
    bank.send(&hold.replace("<ReqDtls>", "<SfkpgAcct><Id>c7</Id></SfkpgAcct><ReqDtls>"));
    bank.expect("sese.031", &["<Rjctd>", "NRGN"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_txid_of_a_move_stays_taken_also_without_the_state() {
    let test = custodians().await;
    let mut bank = Bank::start(&test, "bank-b", "");
    bank.send(&own_move("S/204", "10"));
    bank.expect("sese.024", &["S/204", "It has settled"]).await;
    bank.send(&with(&own_move("S/204", "10"), &[("TradDt/Dt/Dt", "2026-03-01")]));
    bank.expect("sese.024", &["S/204", "<Rjctd>", "REFE"]).await;
    bank.send(&own_move("failed", "999999"));
    bank.expect("sese.024", &["failed", "INSUFFICIENT_FUNDS"]).await;
    for round in ["first", "second"] {
        for (reference, code) in [("S/204", "DSET"), ("failed", "DCAN")] {
            for isin in ["XS0000000017", "US0378331005"] {
                bank.send(&with(SELL, &[("TxId", reference), ("ISIN", isin)]));
                bank.expect("sese.024", &[reference, "<Rjctd>", "REFE"]).await;
            }
            bank.send(&cancellation(round, reference, "DELI"));
            bank.expect("sese.027", &[round, reference, "<Dnd>", code]).await;
            bank.send(&modification(round, reference, HOLD));
            bank.expect("sese.031", &[round, reference, "<Dnd>", code]).await;
        }
        bank.lose_state();
        bank.start_again();
    }
    assert_eq!(run(&test, "offers list --all --as bank-b")["offers"], serde_json::json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_allegement_names_a_sub_account_so_that_a_copy_of_it_matches() {
    const CLIENT: &str = "northern-teachers-pension-fund";
    let test = custodians().await;
    run(&test, &format!("govern add-party {CLIENT} --host custodian"));
    run(&test, &format!("accounts open bank-b/{CLIENT} --as bank-b"));
    let mut buyer = Bank::start(&test, "bank-a", "");
    for (reference, quantity) in [("alone", "7"), ("shared", "8")] {
        let terms = format!("--account bank-b/{CLIENT} --to bank-a --settle-within 1h --as bank-b");
        run(&test, &format!("offer deliver {quantity} XS0001 --reference {reference} {terms}"));
        let alleged = buyer.expect("sese.028", &[&format!(">{quantity}<")]).await;
        let changes = [
            ("TxId", reference),
            ("FaceAmt", quantity),
            ("Pmt", "FREE"),
            ("SttlmAmt/Amt", "0"),
            ("SttlmDt", field(&alleged, "SttlmDt")),
            ("DlvrgSttlmPties", field(&alleged, "DlvrgSttlmPties")),
        ];
        buyer.send(&with(BUY, &changes));
        buyer.expect("sese.024", &[reference, "<Mtchd>"]).await;
        run(&test, &format!("govern add-party {CLIENT} --host custodian --bic BBBBFRPP"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancellation_ends_a_move_that_waits_for_its_issuer() {
    let test = custodians().await;
    let mut bank = Bank::start(&test, "bank-b", "");
    test.nodes.kill("issuers").unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    bank.send(&own_move("S/204", "10"));
    bank.send(&cancellation("off", "S/204", "DELI"));
    tokio::time::sleep(client::DEFAULT_LIFETIME).await;
    bank.expect("sese.024", &["S/204", "Nothing has moved"]).await;
    bank.expect("sese.027", &[">off<", "DCAN"]).await;
}

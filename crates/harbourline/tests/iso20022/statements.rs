//! The statements at the close of a business day.

use std::time::Duration;

use ledger::Leg;

use crate::bank::{BUY, Bank, SELL, command, field, market, run, with};
use crate::support::calendar::{close_soon, list_days};
use crate::support::success;
use crate::support::trading::{commit, fund, leg, trade, trust};

#[tokio::test(flavor = "multi_thread")]
async fn a_close_brings_statements_whose_pages_add_up_and_marks_what_is_left_as_failing() {
    let test = market().await;
    let cluster = test.cluster();
    let opens_at = fund(cluster, "bank-a", "EUR", 10_000_000).await.offset;
    fund(cluster, "bank-b", "XS0001", 200_000).await;
    let tomorrow = opens_at.plus(Duration::from_secs(86_400));
    let eve = |close| vec![("2090-03-02", opens_at, close), ("2090-03-03", close, tomorrow)];
    list_days(&test, &eve(opens_at.plus(Duration::from_secs(3600)))).await.unwrap();
    let start = close_soon(&test, eve).await;

    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    for id in ["one", "other"] {
        buyer.send(&with(BUY, &[("TxId", id), ("SttlmDt/Dt/Dt", "2090-03-03")]));
        seller.send(&with(SELL, &[("TxId", id), ("SttlmDt/Dt/Dt", "2090-03-03")]));
    }
    buyer.send(&with(BUY, &[("SttlmDt/Dt/Dt", "2090-03-01")]));
    buyer.expect("sese.024", &["DDAT", "no business day"]).await;
    let settled = buyer.expect("sese.025", &["<FctvSttlmDt><Dt><Dt>2090-03-03"]).await;
    buyer.expect("sese.024", &["<Pdg>", "MONY"]).await;
    trust(cluster, "bank-b", "bank-a", &["EUR"]).await;
    let payment = Leg {
        memo: "</Ustrd>\0".repeat(20).try_into().unwrap(),
        ..leg("bank-a", "bank-b", "EUR", 1)
    };
    for id in 0..20 {
        commit(cluster, trade("bank-a", &format!("pay-{id}"), vec![payment.clone(); 50])).await;
    }
    close_soon(&test, |close| vec![("2090-03-03", start, close)]).await;

    let balances = |page: &str| {
        Vec::from_iter(
            page.split("<Bal>")
                .skip(1)
                .map(|it| format!("{} {}", field(it, "Cd"), field(it, "Amt"))),
        )
    };
    let first = buyer.expect("camt.053", &["<PgNb>1</PgNb><LastPgInd>false"]).await;
    let last = buyer.expect("camt.053", &["<PgNb>2</PgNb><LastPgInd>true"]).await;
    assert_eq!(
        [balances(&first), balances(&last)],
        [["OPBD 100000.00", "ITBD 490.01"], ["ITBD 490.01", "CLBD 490.00"]]
    );
    assert_eq!([&first, &last].map(|it| it.matches("<Ntry>").count()), [1000, 1]);
    buyer.expect("semt.002", &["XS0000000017", "<FaceAmt>100000<"]).await;
    buyer.expect("semt.017", &[field(&settled, "AcctOwnrTxId"), "RECE", ">99500.00<"]).await;
    let pending = buyer.expect("semt.018", &["<Flng>", "MONY"]).await;
    assert_eq!(pending.matches("<Txs>").count(), 1);
    buyer.expect("sese.024", &["<Flng>", "MONY"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_ends_inside_a_net_funded_trade_may_show_a_debit_balance() {
    let test = market().await;
    let cluster = test.cluster();
    let opens_at = test.client("bank-a").await.now().await.unwrap();
    let closes_at = opens_at.plus(Duration::from_secs(86_400));
    list_days(&test, &[("2090-03-03", opens_at, closes_at)]).await.unwrap();
    fund(cluster, "bank-a", "EUR", 998).await;
    trust(cluster, "bank-b", "bank-a", &["EUR"]).await;
    for (id, legs) in vec![leg("bank-a", "bank-b", "EUR", 1); 998].chunks(64).enumerate() {
        commit(cluster, trade("bank-a", &format!("pay-{id}"), legs.to_vec())).await;
    }
    let mut circle = command(&test, "submit --net-funding --as bank-a");
    success(circle.args(["500 EUR from bank-a to bank-b", "500 EUR from bank-b to bank-a"]));
    let mut bank = Bank::start(&test, "bank-a", "");
    bank.write("2090-03-03.statements", "");
    bank.expect("camt.053", &["<PgNb>2<", "</Tp><Amt Ccy=\"EUR\">5.00</Amt><CdtDbtInd>DBIT"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn offers_from_the_api_that_strain_isos_types_still_make_valid_messages() {
    let test = market().await;
    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    let (most, terms) = (i64::MAX, "--to bank-a --settle-within 1h --as bank-b --reference");
    run(&test, &format!("offer deliver {most} LU0001 {terms} {}", "é".repeat(64)));
    buyer.expect("sese.028", &[&format!("<DgtlTknUnit>{most}<"), "<OthrId><Id>LU0001<"]).await;
    seller.expect("sese.024", &["éé~"]).await;
    success(
        command(&test, &format!("offer deliver 1 XS0001 {terms} swap")).args(["--for", "3 LU0001"]),
    );
    buyer.expect("admi.007", &["NSNT", "sese.028", "3 LU0001"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cash_whose_name_is_no_currency_is_reported_as_not_sent() {
    let test = market().await;
    run(&test, "govern add-instrument EURC --kind cash --issuer central-bank");
    run(&test, "mandate grant central-bank EURC --limit 500 --as bank-a");
    run(&test, "issue 500 EURC --to bank-a --as central-bank");
    let mut bank = Bank::start(&test, "bank-a", "");
    let notice = bank.expect("admi.007", &["NSNT", "camt.054", "500 EURC"]).await;
    bank.write(&format!("{:.10}.statements", field(&notice, "CreDt")), "");
    bank.expect("admi.007", &["NSNT", "camt.053"]).await;
    assert!(!bank.expect("semt.002", &[]).await.contains("EURC"));
}

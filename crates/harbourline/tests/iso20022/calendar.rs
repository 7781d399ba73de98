//! Instructions that stand while governance replaces the calendar.

use ledger::Offset;

use crate::bank::{BUY, Bank, HOLD, SELL, field, market, modification, run, with};
use crate::losses::allege_without_a_date;
use crate::support::calendar::{close_soon, list_days};
use crate::support::{TestCluster, eventually};

const HOUR: u64 = 3_600_000_000;

/// Lists these dates, each of which is open for an hour from its offset.
fn list(test: &TestCluster, days: &[(&str, u64)]) {
    let days = days.iter().map(|(date, at)| {
        serde_json::json!({"date": date, "opens_at": at, "cash_cut_off": at + HOUR, "closes_at": at + HOUR})
    });
    enact(test, &serde_json::json!({ "days": Vec::from_iter(days) }));
}

/// Lists one business day in January 2090.
fn set_calendar(test: &TestCluster, day: u64, opening_hour: u64) {
    let at = |hour: u64| (3_786_912_000 + ((day - 1) * 24 + hour) * 3600) * 1_000_000;
    let calendar = serde_json::json!({"days": [{
        "date": format!("2090-01-{day:02}"),
        "opens_at": at(opening_hour),
        "cash_cut_off": at(16),
        "closes_at": at(18),
    }]});
    enact(test, &calendar);
}

fn enact(test: &TestCluster, calendar: &serde_json::Value) {
    std::fs::write(test.dir().join("calendar.json"), calendar.to_string()).expect("a file");
    run(test, "govern set-calendar calendar.json");
}

/// Returns once both banks' nodes have the new calendar.
async fn change_calendar(test: &TestCluster, day: u64, opening_hour: u64) {
    let days_at = |bank| run(test, &format!("calendar --as {bank}"))["days"].take();
    let before = days_at("bank-a");
    set_calendar(test, day, opening_hour);
    for bank in ["bank-a", "bank-b"] {
        eventually("the new calendar", async || (days_at(bank) != before).then_some(())).await;
    }
}

const DATE: (&str, &str) = ("SttlmDt/Dt/Dt", "2090-01-02");

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_brings_the_status_although_its_date_has_since_moved_or_gone() {
    let test = market().await;
    change_calendar(&test, 2, 6).await;
    let mut seller = Bank::start(&test, "bank-b", "");
    let mut answer_to = async |changes: &[(&str, &str)]| {
        seller.send(&with(SELL, changes));
        field(&seller.expect("sese.024", &[]).await, "PrcgSts").to_owned()
    };
    let accepted = answer_to(&[DATE]).await;
    assert!(accepted.contains("<AckdAccptd>"));
    assert!(answer_to(&[DATE, ("Amt", "1")]).await.contains("REFE"));
    for (day, opening_hour) in [(2, 7), (3, 7)] {
        change_calendar(&test, day, opening_hour).await;
        assert_eq!(answer_to(&[DATE]).await, accepted);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_instructions_for_one_date_match_although_its_opening_moved_between_them() {
    let test = market().await;
    change_calendar(&test, 2, 6).await;
    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    seller.send(&with(SELL, &[DATE]));
    buyer.expect("sese.028", &[]).await;
    change_calendar(&test, 2, 7).await;
    buyer.send(&with(BUY, &[DATE]));
    let outcome = eventually("a match or a near miss", async || {
        buyer.collect();
        ["<Mtchd>", "DDAT"].into_iter().find(|it| buyer.received.concat().contains(it))
    });
    assert_eq!(outcome.await, "<Mtchd>");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_state_knows_a_date_whose_opening_has_moved() {
    let test = market().await;
    change_calendar(&test, 2, 6).await;
    let [mut buyer, mut seller] = ["bank-a", "bank-b"].map(|it| Bank::start(&test, it, ""));
    seller.send(&with(SELL, &[DATE]));
    let first = buyer.expect("sese.028", &[]).await;
    change_calendar(&test, 2, 7).await;
    buyer.lose_state();
    buyer.restart();
    buyer.received.clear();
    let again = eventually("the repeat", async || {
        buyer.collect();
        buyer.received.iter().find(|it| it.contains(field(&first, "BizMsgIdr"))).cloned()
    });
    assert_eq!(field(&again.await, "Document"), field(&first, "Document"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_state_takes_a_repeat_whose_date_has_become_a_holiday() {
    let test = market().await;
    change_calendar(&test, 2, 6).await;
    let mut seller = Bank::start(&test, "bank-b", "");
    seller.send(&with(SELL, &[DATE]));
    seller.expect("sese.024", &["<AckdAccptd>"]).await;
    change_calendar(&test, 3, 6).await;
    seller.lose_state();
    seller.restart();
    seller.send(&with(SELL, &[DATE]));
    seller.send(&modification("after", "S/204", HOLD));
    seller.expect("sese.031", &[">after<"]).await;
    seller.collect();
    assert!(!seller.received.concat().contains("<Rjctd>"));
    seller.send(&with(SELL, &[DATE, ("TxId", "new")]));
    seller.expect("sese.024", &[">new<", "<Rjctd>", "DDAT"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_without_a_date_is_matched_before_the_opening() {
    let test = market().await;
    let day = |date, close: u64| (date, Offset(close - HOUR), Offset(close));
    close_soon(&test, |it| vec![day("2090-01-01", it.0), day("2090-01-02", it.0 + 2 * HOUR)]).await;
    let mut buyer = Bank::start(&test, "bank-a", "");
    let instruction = allege_without_a_date(&test, &mut buyer).await;
    buyer.send(&instruction);
    buyer.expect("sese.024", &["<Mtchd>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_without_a_date_is_matched_after_the_last_close() {
    let test = market().await;
    close_soon(&test, |it| vec![("2090-01-01", Offset(it.0 - HOUR), it)]).await;
    let mut buyer = Bank::start(&test, "bank-a", "");
    let instruction = allege_without_a_date(&test, &mut buyer).await;
    buyer.send(&instruction);
    buyer.expect("sese.024", &["<Mtchd>"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rehearsed_date_stays_closed_after_an_empty_list_and_the_next_has_statements() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "");
    for date in ["2090-01-02", "2090-01-03"] {
        let close = close_soon(&test, |it| vec![(date, Offset(it.0 - HOUR), it)]).await;
        bank.expect("semt.002", &[date]).await;
        list(&test, &[]);
        let refusal = list_days(&test, &[(date, close, Offset(close.0 + HOUR))]).await.unwrap_err();
        assert!(refusal.message.contains("has closed"), "{refusal:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holiday_before_an_instructions_date_is_no_repeat_of_it() {
    let test = market().await;
    let now = test.client("bank-a").await.now().await.unwrap().0;
    list(&test, &[("2090-01-02", now), ("2090-01-05", now + 3 * HOUR)]);
    let mut seller = Bank::start(&test, "bank-b", "");
    let dated = |date| with(SELL, &[(DATE.0, date)]);
    seller.send(&dated("2090-01-05"));
    seller.expect("sese.024", &["<AckdAccptd>"]).await;
    seller.send(&dated("2090-01-03"));
    seller.expect("sese.024", &["<Rjctd>", "REFE"]).await;
}

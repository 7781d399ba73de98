//! Instructions that stand while governance replaces the calendar.

use crate::bank::{BUY, Bank, SELL, field, market, run, with};
use crate::support::{TestCluster, eventually};

/// Lists one business day in January 2090.
fn set_calendar(test: &TestCluster, day: u64, opening_hour: u64) {
    let at = |hour: u64| (3_786_912_000 + ((day - 1) * 24 + hour) * 3600) * 1_000_000;
    let calendar = serde_json::json!({"days": [{
        "date": format!("2090-01-{day:02}"),
        "opens_at": at(opening_hour),
        "cash_cut_off": at(16),
        "closes_at": at(18),
    }]});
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

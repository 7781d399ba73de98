//! Coupons, and the trades that pay them.

use std::num::NonZero;
use std::time::Duration;

use cluster::Consortium;

use crate::accounts::run;
use crate::support::trading::fund;
use crate::support::{consortium, eventually};
use crate::{BackOffice, Feed};

const EVENTS: &str =
    "SELECT party, event_id, state, kind, instrument, rate_numerator FROM events ORDER BY 1, 2";

#[tokio::test(flavor = "multi_thread")]
async fn every_party_has_each_event_even_after_a_gap_and_a_payment_names_its_own() {
    let history_seconds = NonZero::new(10).unwrap();
    let office = BackOffice::open(&Consortium { history_seconds, ..consortium(3) }).await;
    let _feed = office.feed("pension-fund");
    fund(office.test.cluster(), "pension-fund", "LU0001", 10).await;
    let now = fund(office.test.cluster(), "registrar", "EUR", 1_000).await.offset;
    for (id, from) in [("D1", now), ("D2", now.plus(Duration::from_secs(600)))] {
        let terms = format!("--currency EUR --rate 7/1 --record-at {now} --pay-from {from}");
        run(&office, &format!("events coupon {id} LU0001 {terms} --as registrar"));
    }
    let cancelled = run(&office, "events cancel D2 --as registrar");
    let answers = async |sql, expected: &str| {
        eventually(expected, async || (office.database.query(sql) == expected).then_some(())).await
    };
    let rows = |party| {
        format!("{party}|D1|announced|coupon|LU0001|7\n{party}|D2|cancelled|coupon|LU0001|7")
    };
    office.has_reached("pension-fund", cancelled).await;
    answers(EVENTS, &rows("pension-fund")).await;
    answers(
        "SELECT event_id, amount FROM trades NATURAL JOIN legs WHERE event_id IS NOT NULL",
        "D1|70",
    )
    .await;

    let moved = run(&office, "submit --as bank-a '1 EUR from bank-a to bank-c'");
    office.has_pruned("bank-a", moved).await;
    let _late = Feed(office.command("bank-a").arg("--accept-gaps").spawn().unwrap());
    answers(EVENTS, &format!("{}\n{}", rows("bank-a"), rows("pension-fund"))).await;
}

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

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_restart_nor_a_new_party_writes_the_other_parties_events_again() {
    let office = BackOffice::open(&consortium(3)).await;
    let feed = async |profile, id| {
        let mut command = office.command("bank-b");
        let _feed = Feed(command.args(["--all", "--profile"]).arg(profile).spawn().unwrap());
        office.has_reached("*custodian", office.pay(id, 1).await).await;
    };
    let (cluster, from) =
        (office.test.cluster(), office.pay("first", 1).await.plus(Duration::from_secs(600)));
    run(
        &office,
        &format!(
            "events coupon D1 LU0001 --currency EUR --rate 7/1 --record-at {from} --pay-from {from} --as registrar"
        ),
    );
    let running = Feed(
        office
            .command("bank-b")
            .args(["--all", "--profile"])
            .arg(cluster.party_profile("bank-b"))
            .spawn()
            .unwrap(),
    );
    eventually("it has the event", async || {
        office.database.try_query("SELECT party FROM events").filter(|it| it == "bank-b")
    })
    .await;
    drop(running);
    // The trigger also sees a row that is then dropped as a repeat.
    office.database.query(
        "CREATE TABLE tried (party text);
         CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO tried VALUES (NEW.party); RETURN NEW; END $$;
         CREATE TRIGGER note BEFORE INSERT ON event_changes FOR EACH ROW EXECUTE FUNCTION note()",
    );
    feed(cluster.party_profile("bank-b"), "again").await;
    feed(cluster.participant_profile("custodian"), "wider").await;
    let of_each = |table| office.database.query(&format!("SELECT party FROM {table} ORDER BY 1"));
    assert_eq!(of_each("event_changes"), of_each("shared_feeds"));
    assert_eq!(of_each("tried"), of_each("shared_feeds WHERE party <> 'bank-b'"));
    assert_ne!(of_each("tried"), "");
}

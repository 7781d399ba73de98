//! Tables that a feed of format 4 has written, or writes again.

use std::num::NonZero;

use cluster::Consortium;
use futures::StreamExt;
use ledger::Offset;

use crate::support::trading::party;
use crate::support::{consortium, eventually, harbourline, success};
use crate::{BackOffice, Feed};

impl BackOffice {
    fn make_tables_of_format_4(&self, more: &str) {
        let schema = include_str!("../../../feed/src/schema.sql");
        self.database.query(&format!("BEGIN; {schema} {more}; COMMIT"));
    }

    fn offer(&self, words: &str) {
        let mut command = harbourline();
        command.arg("offer").args(words.split(' ')).args(["--settle-within", "1h", "--dir"]);
        success(command.arg(self.test.dir()));
    }

    /// Leaves the tables as a feed of format 4 does for a party without trades.
    async fn pass_over_offers(&self) -> Offset {
        let client = self.test.client("bank-c").await;
        let (founded, now) = (client.founded_at().await.unwrap(), client.offset().await.unwrap());
        self.make_tables_of_format_4(&format!(
            "INSERT INTO progress VALUES ('bank-c', {founded}, {now})"
        ));
        now
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn offers_that_a_feed_of_format_4_passed_over_are_filled_in() {
    let office = BackOffice::open(&consortium(3)).await;
    office.offer("receive 7 EUR --from bank-a --as bank-c --reference early");
    office.pass_over_offers().await;
    office.offer("receive 8 EUR --from bank-a --as bank-c --reference late");
    let _feed = office.feed("bank-c");
    office.has_reached("bank-c", office.pay("after", 1).await).await;
    assert_eq!(
        office.database.query("SELECT reference FROM offer_changes ORDER BY 1"),
        "early\nlate"
    );
    assert_eq!(office.database.query("SELECT count(*) FROM gaps"), "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn offers_that_were_passed_over_and_then_pruned_are_a_gap() {
    let history_seconds = NonZero::new(1).unwrap();
    let office = BackOffice::open(&Consortium { history_seconds, ..consortium(3) }).await;
    // Once it is withdrawn and pruned, the node has no trace of it for `bank-c`.
    office.offer("deliver 7 EUR --to bank-c --as bank-a --reference early");
    success(
        harbourline()
            .args("offers cancel early --as bank-a --dir".split(' '))
            .arg(office.test.dir()),
    );
    let passed = office.pass_over_offers().await;
    let (client, party) = (office.test.client("bank-c").await, party("bank-c"));
    let is_pruned = async || client.follow_offers(&party, Offset::ZERO).next().await?.err();
    eventually("it is pruned", is_pruned).await;
    let _feed = Feed(office.command("bank-c").arg("--accept-gaps").spawn().unwrap());
    office.has_reached("bank-c", Offset(passed.0 + 1)).await;
    assert_eq!(
        office.database.query("SELECT count(*) FROM gaps WHERE after_offset = ledger_offset"),
        "1"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_of_format_4_can_write_to_the_new_tables() {
    let office = BackOffice::open(&consortium(3)).await;
    let _feed = office.feed("bank-c");
    office.has_reached("bank-c", office.pay("first", 1).await).await;
    for table in ["trades", "legs", "receipts"] {
        let rows = format!(
            "SELECT json_agg(to_jsonb(it) - 'trade_number' || '{{\"party\": \"old\"}}') FROM {table} AS it"
        );
        let insert = format!(
            "INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, ({rows})) RETURNING trade_number"
        );
        assert_eq!(office.database.query(&insert), "1");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_banks_foreign_key_neither_stops_the_feed_nor_is_dropped() {
    let office = BackOffice::open(&consortium(3)).await;
    office.make_tables_of_format_4("CREATE TABLE bookings (a text, b bigint, c bigint, FOREIGN KEY (a, b, c) REFERENCES trades)");
    office.pay("first", 1).await;
    assert_eq!(
        office.first_answer(office.command("bank-c"), "SELECT trade_number FROM trades").await,
        "1"
    );
    assert_eq!(office.database.try_query("INSERT INTO bookings VALUES ('none', 1, 1)"), None);
}

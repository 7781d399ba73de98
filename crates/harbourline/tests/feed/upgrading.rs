//! Tables that a feed of an earlier format has written, or writes again.

use std::num::NonZero;

use cluster::Consortium;
use futures::StreamExt;
use ledger::Offset;

use crate::accounts::run;
use crate::support::trading::{fund, party};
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

    /// Feeds `bank-a` up to now, and returns what only a feed of format 7 or later writes.
    async fn feed_accounts_and_events(&self) -> String {
        let _feed = Feed(self.command("bank-a").arg("--accept-gaps").spawn().unwrap());
        self.has_reached("bank-a", self.test.client("bank-a").await.offset().await.unwrap()).await;
        self.has_reached("bank-a", self.pay(&format!("now-{}", rand::random::<u64>()), 1).await)
            .await;
        self.database.query(
            "SELECT concat_ws(' ', account, instrument, state) FROM account_changes UNION
             SELECT concat_ws(' ', account, counterparty_account, common_id, trade_date) FROM offers UNION
             SELECT event_id || ' ' || state FROM event_changes UNION
             SELECT event_id || ' paid' FROM trades WHERE event_id IS NOT NULL ORDER BY 1",
        )
    }

    async fn use_accounts_and_events(&self) {
        fund(self.test.cluster(), "bank-a", "LU0001", 10).await;
        let now = fund(self.test.cluster(), "registrar", "EUR", 1_000).await.offset;
        run(
            self,
            &format!(
                "events coupon D1 LU0001 --currency EUR --rate 7/1 --record-at {now} --pay-from {now} --as registrar"
            ),
        );
        run(self, "accounts open bank-a/c1 --as bank-a");
        run(self, "accounts freeze bank-a/c1 --instrument EUR --as central-bank");
        self.offer(OFFER);
        let is_whole =
            async || (self.feed_accounts_and_events().await.lines().count() == 5).then_some(());
        eventually("the coupon is paid", is_whole).await;
    }
}

const OFFER: &str = "deliver 7 EUR --account bank-a/c1 --to bank-c/d1 --common-id D --trade-date 2031-03-10 --reference R --as bank-a";
/// What a feed of format 7 has left behind one of format 6.
const HOLES: &str = "ALTER TABLE progress DROP IF EXISTS checked_offset; DELETE FROM account_changes; DELETE FROM event_changes;
    UPDATE trades SET event_id = NULL;
    UPDATE offer_changes SET account = NULL, counterparty_account = NULL, common_id = NULL, trade_date = NULL";
/// The tables of a dump of format 6.
const EARLIER_COLUMNS: &str = "ALTER TABLE progress DROP IF EXISTS checked_offset; ALTER TABLE trades DROP event_id;
    ALTER TABLE offer_changes DROP account CASCADE, DROP counterparty_account, DROP common_id, DROP trade_date";

#[tokio::test(flavor = "multi_thread")]
async fn accounts_and_events_that_a_feed_of_format_6_passed_over_are_filled_in() {
    let office = BackOffice::open(&consortium(3)).await;
    office.use_accounts_and_events().await;
    let whole = office.feed_accounts_and_events().await;
    let of_format_6 =
        format!("{EARLIER_COLUMNS}; DROP TABLE account_changes, event_changes CASCADE");
    for earlier in [HOLES, &of_format_6] {
        office.database.query(earlier);
        assert_eq!(office.feed_accounts_and_events().await, whole);
    }
    assert_eq!(office.database.query("SELECT count(*) FROM gaps"), "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_dump_can_be_restored_beside_the_tables_that_it_does_not_know() {
    let office = BackOffice::open(&consortium(3)).await;
    office.use_accounts_and_events().await;
    let whole = office.feed_accounts_and_events().await;
    let rewind = "TRUNCATE trades, legs, receipts, instruction_changes, movements, balances; UPDATE progress SET ledger_offset = 0";
    let of_format_4 = "ALTER TABLE progress DROP IF EXISTS checked_offset; ALTER TABLE trades DROP event_id;
        ALTER TABLE trades DROP trade_number CASCADE, ADD PRIMARY KEY (party, ledger_offset, requested_at);
        ALTER TABLE legs DROP trade_number CASCADE, ADD PRIMARY KEY (party, ledger_offset, requested_at, number);
        ALTER TABLE receipts DROP trade_number CASCADE, ADD PRIMARY KEY (party, ledger_offset, requested_at)";
    for dump in [&format!("{EARLIER_COLUMNS}; TRUNCATE offer_changes"), of_format_4] {
        office.database.query(&format!("{rewind}; {dump}"));
        assert_eq!(office.feed_accounts_and_events().await, whole);
        office.assert_balances_are_the_nodes("bank-a").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn accounts_of_offers_that_were_passed_over_and_then_pruned_are_a_gap() {
    let history_seconds = NonZero::new(1).unwrap();
    let office = BackOffice::open(&Consortium { history_seconds, ..consortium(3) }).await;
    run(&office, "accounts open bank-a/c1 --as bank-a");
    office.feed_accounts_and_events().await;
    office.database.query(&format!(
        "INSERT INTO offer_changes VALUES ('bank-a', 2, 1, 1, 'R', 'deliver', 'bank-c', 'EUR', 7, NULL, 0, NULL, 9, false,
            'normal', false, 'expired', NULL, '{{}}', 0, 0, 'bank-c', '{{}}'); {HOLES}"
    ));
    office.has_pruned("bank-a", office.pay("pruned", 1).await).await;
    office.feed_accounts_and_events().await;
    assert_eq!(office.database.query("SELECT account FROM account_changes"), "bank-a/c1");
    assert_eq!(
        office
            .database
            .query("SELECT count(*) FROM gaps WHERE (after_offset, ledger_offset) = (2, 2)"),
        "1"
    );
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

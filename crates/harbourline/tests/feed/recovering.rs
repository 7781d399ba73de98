//! Parties that are taken on late, second feeds, and restores.

use std::fs;
use std::process::Command;

use cluster::Consortium;
use futures::StreamExt;
use ledger::Offset;

use crate::support::disaster::resume_from_the_last_replica;
use crate::support::trading::{fund, party};
use crate::support::{consortium, eventually, instruments, participants};
use crate::{BackOffice, Feed};

impl BackOffice {
    /// A feed with `--all`, whose token reads `bank-b` alone unless it `is_wide`.
    fn shared(&self, is_wide: bool) -> Command {
        let (cluster, mut command) = (self.test.cluster(), self.command("bank-b"));
        command.args(["--all", "--accept-gaps", "--profile"]).arg(match is_wide {
            true => cluster.participant_profile("custodian"),
            false => cluster.party_profile("bank-b"),
        });
        command
    }

    async fn feed_up_to_now(&self, is_wide: bool) {
        let _feed = Feed(self.shared(is_wide).spawn().unwrap());
        let id = format!("now-{}", rand::random::<u64>());
        self.has_reached("*custodian", self.pay(&id, 1).await).await;
    }

    fn balance_and_gaps_of_the_fund(&self) -> String {
        self.database.query(
            "SELECT amount, (SELECT count(*) FROM gaps) FROM balances WHERE party = 'pension-fund'",
        )
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_is_taken_on_once_by_feeds_that_race_for_it() {
    let office = BackOffice::open(&consortium(3)).await;
    fund(office.test.cluster(), "pension-fund", "EUR", 2).await;
    office.feed_up_to_now(false).await;
    // Opening takes so long that the other feeds are in line before the first goes on. The offset stands still.
    office.database.query(
        "CREATE SEQUENCE writes; CREATE SEQUENCE moves;
         CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             PERFORM FROM progress FOR UPDATE; PERFORM pg_sleep(1); RETURN NEW; END $$;
         CREATE TRIGGER slow BEFORE INSERT ON progress FOR EACH ROW EXECUTE FUNCTION slow();
         CREATE FUNCTION counted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             PERFORM nextval('writes'); RETURN NEW; END $$;
         CREATE TRIGGER counted BEFORE INSERT ON gaps FOR EACH ROW EXECUTE FUNCTION counted();
         CREATE FUNCTION still() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             PERFORM nextval('moves'); RETURN NULL; END $$;
         CREATE TRIGGER still BEFORE UPDATE ON progress FOR EACH ROW
             WHEN (NEW.ledger_offset > OLD.ledger_offset) EXECUTE FUNCTION still()",
    );
    let _feeds = [(); 2].map(|()| Feed(office.shared(true).spawn().unwrap()));
    let have_tried = async || office.database.query("SELECT last_value > 2 FROM moves") == "t";
    eventually("the feeds try to go on", async || have_tried().await.then_some(())).await;
    assert_eq!(office.balance_and_gaps_of_the_fund(), "2|1");
    assert_eq!(office.database.query("SELECT last_value FROM writes"), "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_balance_that_two_feeds_of_an_earlier_release_doubled_is_repaired() {
    let office = BackOffice::open(&consortium(3)).await;
    fund(office.test.cluster(), "pension-fund", "EUR", 2).await;
    office.feed_up_to_now(false).await;
    office.feed_up_to_now(true).await;
    office.database.query("INSERT INTO gaps SELECT * FROM gaps; UPDATE balances SET amount = 4");
    office.feed_up_to_now(true).await;
    assert_eq!(office.balance_and_gaps_of_the_fund(), "2|1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_that_was_taken_on_in_lost_history_costs_the_others_no_row() {
    let office = BackOffice::open(&consortium(3)).await;
    fund(office.test.cluster(), "pension-fund", "EUR", 2).await;
    fund(office.test.cluster(), "bank-b", "EUR", 1).await;
    office.feed_up_to_now(false).await;
    office.test.kill_once_it_has("sequencer-2", office.pay("kept", 1).await).await;
    fund(office.test.cluster(), "bank-b", "XS0001", 5).await;
    office.feed_up_to_now(false).await;
    office.feed_up_to_now(true).await;
    resume_from_the_last_replica(&office.test).await;

    office.feed_up_to_now(true).await;
    let void = "SELECT content ->> 'instrument' FROM abandoned WHERE from_table = 'movements'
                AND party = 'bank-b'";
    assert_eq!(office.database.query(void), "XS0001");
    assert_eq!(office.balance_and_gaps_of_the_fund(), "2|1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_whose_tables_are_gone_waits_for_their_restore() {
    let office = BackOffice::open(&consortium(3)).await;
    let (log, mut command) = (office.test.dir().join("feed.log"), office.command("bank-c"));
    command.env("HARBOURLINE_LOG", "warn").stderr(fs::File::create(&log).unwrap());
    let _feed = Feed(command.spawn().unwrap());
    office.has_reached("bank-c", office.pay("first", 1).await).await;
    office.database.query(
        "SELECT pg_advisory_xact_lock(hashtext('harbourline feed'));
         SELECT pg_terminate_backend(pid) FROM pg_stat_activity
         WHERE backend_type = 'client backend' AND pid <> pg_backend_pid();
         ALTER SCHEMA harbourline RENAME TO backup",
    );
    eventually("it waits", async || {
        assert_eq!(office.database.try_query("SELECT count(*) FROM progress"), None);
        fs::read_to_string(&log).unwrap().contains("waits for a restore").then_some(())
    })
    .await;
    office.database.query("ALTER SCHEMA backup RENAME TO harbourline");
    office.has_reached("bank-c", office.pay("second", 1).await).await;
    office.assert_balances_are_the_nodes("bank-c").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_a_restore_adds_within_a_gap_count_once() {
    let office = BackOffice::open(&consortium(3)).await;
    let paid = fund(office.test.cluster(), "pension-fund", "EUR", 2).await.offset;
    office.feed_up_to_now(false).await;
    office.feed_up_to_now(true).await;
    let restored = format!(
        "INSERT INTO movements VALUES ('pension-fund', {paid}, 'pension-fund', 'EUR', 2, 0)"
    );
    office.database.query(&restored);
    office.feed_up_to_now(true).await;
    assert_eq!(office.database.query("SELECT sum(amount) FROM movements"), "2");
    assert_eq!(office.database.query("SELECT after_offset FROM gaps"), paid.to_string());
    assert_eq!(office.balance_and_gaps_of_the_fund(), "2|1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_published_database_gives_up_lost_trades_and_gaps() {
    let office = BackOffice::open(&consortium(3)).await;
    office.database.query("CREATE PUBLICATION everything FOR ALL TABLES");
    fund(office.test.cluster(), "pension-fund", "EUR", 2).await;
    office.test.kill_once_it_has("sequencer-2", office.pay("kept", 1).await).await;
    fund(office.test.cluster(), "bank-b", "XS0001", 5).await;
    office.feed_up_to_now(false).await;
    office.feed_up_to_now(true).await;
    resume_from_the_last_replica(&office.test).await;
    office.feed_up_to_now(true).await;
    assert_eq!(office.database.query("SELECT count(*) FROM trades"), "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn feeds_start_together_whatever_the_default_isolation() {
    let office = BackOffice::open(&consortium(3)).await;
    // The first feed makes its tables only once the other waits for it.
    office.database.query(
        "ALTER DATABASE postgres SET default_transaction_isolation = 'repeatable read';
         CREATE FUNCTION public.await_other() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
             WHILE to_regclass('harbourline.version') IS NULL AND NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted)
             LOOP PERFORM pg_sleep(0.01); END LOOP; END $$;
         CREATE EVENT TRIGGER await_other ON ddl_command_start WHEN TAG IN ('CREATE SCHEMA')
             EXECUTE FUNCTION public.await_other()",
    );
    let mut feeds = ["bank-a", "bank-c"].map(|it| office.feed(it));
    eventually("both run", async || {
        assert!(feeds.iter_mut().all(|it| it.0.try_wait().unwrap().is_none()));
        office.database.try_query("SELECT count(*) FROM progress").filter(|it| it == "2")
    })
    .await;
}

async fn twins_of_which_the_first_has_pruned_a_trade() -> BackOffice {
    let mut participants = participants();
    participants[4].replicas = 2;
    let twinned = Consortium::local(3, participants, instruments()).unwrap();
    let office = BackOffice::open(&Consortium { decision_timeout_ms: 20_000, ..twinned }).await;
    let shorten = |file: &mut cluster::NodeFile| {
        let cluster::RoleConfig::Participant(config) = &mut file.role else { unreachable!() };
        config.history_seconds = 1.try_into().unwrap();
    };
    office.test.nodes.stop("bank-c").await.unwrap();
    office.test.cluster().configure("bank-c", shorten).unwrap();
    office.test.bring_up("bank-c").await;
    office.pay("early", 1).await;
    let mut profile = office.test.profile("bank-c");
    profile.endpoints.truncate(1);
    let first = client::Client::connect(&profile).await.unwrap();
    eventually("it is pruned", async || {
        first.follow(&party("bank-c"), Offset::ZERO).next().await?.err()
    })
    .await;
    office
}

#[tokio::test(flavor = "multi_thread")]
async fn history_that_one_twin_has_pruned_is_fetched_from_the_other() {
    let office = twins_of_which_the_first_has_pruned_a_trade().await;
    assert_eq!(
        office.first_answer(office.command("bank-c"), "SELECT trade_id FROM trades").await,
        "early"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_records_no_gap_while_the_twin_that_has_the_history_is_down() {
    let office = twins_of_which_the_first_has_pruned_a_trade().await;
    let twin = &office.test.cluster().replicas_of("bank-c").last().unwrap().name;
    office.test.nodes.stop(twin).await.unwrap();
    let log = office.test.dir().join("feed.log");
    let mut command = office.command("bank-c");
    command
        .arg("--accept-gaps")
        .env("HARBOURLINE_LOG", "warn")
        .stderr(std::fs::File::create(&log).unwrap());
    let _feed = crate::Feed(command.spawn().unwrap());
    let says_why = async || std::fs::read_to_string(&log).ok()?.find("another may still have");
    eventually("it waits for the twin", says_why).await;
    office.test.bring_up(twin).await;
    office.has_reached("bank-c", office.pay("late", 1).await).await;
    assert_eq!(office.database.query("SELECT trade_id FROM trades ORDER BY 1"), "early\nlate");
    assert_eq!(office.database.query("SELECT count(*) FROM gaps"), "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_doubled_balance_that_a_later_gap_has_set_right_stays_right() {
    let office = BackOffice::open(&consortium(3)).await;
    fund(office.test.cluster(), "pension-fund", "EUR", 2).await;
    office.feed_up_to_now(false).await;
    office.feed_up_to_now(true).await;
    office.database.query(
        "INSERT INTO gaps SELECT * FROM gaps
             UNION ALL SELECT gaps.party, gaps.ledger_offset, progress.ledger_offset FROM gaps, progress;
         INSERT INTO movements SELECT 'pension-fund', ledger_offset, 'pension-fund', 'EUR', -2, 0 FROM progress",
    );
    office.feed_up_to_now(true).await;
    assert_eq!(office.balance_and_gaps_of_the_fund(), "2|2");
    assert_eq!(office.database.query("SELECT sum(amount) FROM movements"), "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_starts_although_a_restore_has_repeated_the_version() {
    let office = BackOffice::open(&consortium(3)).await;
    office.feed_up_to_now(false).await;
    office.database.query("INSERT INTO version SELECT * FROM version");
    office.feed_up_to_now(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_whose_tables_go_while_it_is_connected_waits_for_their_restore() {
    let office = BackOffice::open(&consortium(3)).await;
    let (log, mut command) = (office.test.dir().join("feed.log"), office.command("bank-c"));
    command.env("HARBOURLINE_LOG", "warn").stderr(fs::File::create(&log).unwrap());
    let mut feed = Feed(command.spawn().unwrap());
    office.has_reached("bank-c", office.pay("first", 1).await).await;
    office.database.query("ALTER SCHEMA harbourline RENAME TO backup");
    let paid = office.pay("second", 1).await;
    eventually("it waits", async || {
        assert_eq!(feed.0.try_wait().unwrap(), None);
        fs::read_to_string(&log).unwrap().contains("waits for a restore").then_some(())
    })
    .await;
    office.database.query("ALTER SCHEMA backup RENAME TO harbourline");
    office.has_reached("bank-c", paid).await;
    office.assert_balances_are_the_nodes("bank-c").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_waits_for_a_restore_that_lacks_only_the_offers() {
    let office = BackOffice::open(&consortium(3)).await;
    office.feed_up_to_now(false).await;
    office.database.query("ALTER TABLE offer_changes DROP CONSTRAINT offer_changes_pkey");
    let (log, mut command) = (office.test.dir().join("feed.log"), office.command("bank-c"));
    command.env("HARBOURLINE_LOG", "warn").stderr(fs::File::create(&log).unwrap());
    let _feed = Feed(command.spawn().unwrap());
    let waits = async || fs::read_to_string(&log).unwrap().find("waits for a restore");
    eventually("it waits", waits).await;
    office
        .database
        .query("ALTER TABLE offer_changes ADD PRIMARY KEY (party, ledger_offset, number)");
    office.has_reached("bank-c", office.pay("first", 1).await).await;
}

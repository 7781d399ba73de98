//! `harbourline feed`, against a cluster of real processes and a real PostgreSQL server.
#![allow(clippy::unwrap_used)]

mod accounts;
mod connecting;
mod events;
mod postgres;
mod recovering;
#[path = "../support/mod.rs"]
mod support;
mod upgrading;

use std::fs;
use std::num::NonZero;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use client::{Holdings, ReadAt};
use cluster::Consortium;
use futures::StreamExt;
use ledger::{Code, Instruction, Leg, LegKind, Offset, Trade};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::postgres::Postgres;
use crate::support::disaster::resume_from_the_last_replica;
use crate::support::trading::{commit, fund, leg, party, trade, trust};
use crate::support::{TestCluster, eventually, failure, harbourline, success};

/// A running feed, which is killed when this is dropped.
struct Feed(Child);

impl Drop for Feed {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

struct BackOffice {
    test: TestCluster,
    database: Postgres,
}

impl BackOffice {
    async fn open(consortium: &Consortium) -> Self {
        let test = TestCluster::start_with(consortium).await;
        fund(test.cluster(), "bank-a", "EUR", 1_000_000).await;
        trust(test.cluster(), "bank-c", "bank-a", &["EUR", "LU0001"]).await;
        Self { test, database: Postgres::start().await }
    }

    fn command(&self, name: &str) -> Command {
        let mut command = self.bare_command(name);
        command.arg("--database-authority").arg(self.database.authority());
        command
    }

    /// It has none of libpq's variables and files from whoever runs the tests.
    fn bare_command(&self, name: &str) -> Command {
        let mut command = harbourline();
        command.env_clear().env("HOME", self.test.dir());
        command.env("HARBOURLINE_DIR", self.test.dir()).env("HARBOURLINE_LOG", "error");
        command.env("HARBOURLINE_DATABASE", self.database.address());
        command.args(["feed", "--as", name]);
        command
    }

    fn feed(&self, name: &str) -> Feed {
        Feed(self.command(name).spawn().unwrap())
    }

    /// On a resumed log, the payee first gives its mandate again.
    async fn pay(&self, id: &str, amount: u64) -> Offset {
        if self.test.profile("bank-c").ticket.is_some() {
            trust(self.test.cluster(), "bank-c", "bank-a", &["EUR"]).await;
        }
        commit(self.test.cluster(), payment(id, amount)).await.offset
    }

    async fn has_reached(&self, name: &str, offset: Offset) {
        let sql = format!("SELECT ledger_offset >= {offset} FROM progress WHERE party = '{name}'");
        let has_reached = async || self.database.try_query(&sql).filter(|it| it == "t");
        eventually("the feed gets there", has_reached).await;
    }

    async fn has_pruned(&self, name: &str, offset: Offset) {
        let client = self.test.client(name).await;
        eventually("it is pruned", async || {
            let problem = client.follow(&party(name), Offset(offset.0 - 1)).next().await?.err()?;
            (problem.code == Code::HistoryPruned).then_some(())
        })
        .await;
    }

    /// Restarts `bank-c`'s node with a quota for each token, and a burst of one second.
    async fn limit_calls(&self, calls_per_s: u64) {
        self.test.nodes.stop("bank-c").await.unwrap();
        let limit = |file: &mut cluster::NodeFile| {
            let cluster::RoleConfig::Participant(config) = &mut file.role else { unreachable!() };
            config.api.quota.calls_per_s = NonZero::new(calls_per_s).unwrap();
            config.api.quota.burst_seconds = NonZero::new(1).unwrap();
        };
        self.test.cluster().configure("bank-c", limit).unwrap();
        self.test.bring_up("bank-c").await;
    }

    /// One snapshot of the database has the node's balances as of the offset beside them.
    async fn assert_balances_are_the_nodes(&self, name: &str) {
        let snapshot = self.database.query(&format!(
            "SELECT ledger_offset, (
                SELECT string_agg(concat_ws(' ', owner, instrument, amount, amount_in_lots), ','
                    ORDER BY owner, instrument)
                FROM balances WHERE party = '{name}' AND amount + amount_in_lots <> 0)
             FROM progress WHERE party = '{name}'"
        ));
        let (offset, fed) = snapshot.split_once('|').unwrap();
        let at = ReadAt::Exactly(Offset(offset.parse().unwrap()));
        let holdings = if name == "central-bank" { Holdings::issued_by } else { Holdings::of };
        let client = self.test.client(name).await;
        let balances = client.balances(&holdings(&party(name)).at(at)).await.unwrap().value;
        let mut lines = Vec::from_iter(balances.iter().map(|it| {
            format!("{} {} {} {}", it.owner, it.instrument, it.amount, it.amount_in_lots)
        }));
        lines.sort();
        assert_eq!(fed, lines.join(","));
    }
}

fn payment(id: &str, amount: u64) -> Trade {
    trade("bank-a", id, vec![leg("bank-a", "bank-c", "EUR", amount)])
}

#[tokio::test(flavor = "multi_thread")]
async fn every_trade_is_written_once_and_at_whole_offsets_while_feeds_database_and_node_crash() {
    let mut office = BackOffice::open(&support::consortium(3)).await;
    let (client, paid) = (office.test.client("bank-a").await, AtomicU64::new(0));
    let is_closing = AtomicBool::new(false);
    let payers = futures::future::join_all((0..8).map(async |payer| {
        for number in (0..).take_while(|_| !is_closing.load(Relaxed)) {
            let status = client.settle(payment(&format!("pay-{payer}-{number}"), 1)).await.unwrap();
            paid.fetch_add(status.state.problem().is_none().into(), Relaxed);
        }
    }));
    let faults = async {
        // Two feeds of one party get in each other's way, and must do no harm.
        let mut feeds = [office.feed("bank-c"), office.feed("bank-c"), office.feed("central-bank")];
        for round in 0..9 {
            let enough = paid.load(Relaxed) + 40;
            eventually("trades commit", async || (paid.load(Relaxed) > enough).then_some(())).await;
            let now = client.offset().await.unwrap();
            for name in ["bank-c", "central-bank"] {
                office.has_reached(name, now).await;
                office.assert_balances_are_the_nodes(name).await;
            }
            match round % 3 {
                0 => feeds[round / 3] = office.feed(["bank-c", "central-bank"][round / 6]),
                1 => {
                    office.database.crash();
                    office.database.resume().await;
                }
                _ => {
                    office.test.nodes.kill("bank-c").unwrap();
                    office.test.bring_up("bank-c").await;
                }
            }
        }
        is_closing.store(true, Relaxed);
        feeds
    };
    let (_, _feeds) = tokio::join!(payers, faults);

    let (paid, end) = (paid.into_inner(), client.offset().await.unwrap());
    office.has_reached("bank-c", end).await;
    let counts = "
        SELECT count(*), count(DISTINCT trade_id), sum(amount), count(receipt)
        FROM trades NATURAL JOIN legs NATURAL LEFT JOIN receipts
        WHERE party = 'bank-c' AND status = 'committed'";
    assert_eq!(office.database.query(counts), format!("{paid}|{paid}|{paid}|{paid}"));
    office.assert_balances_are_the_nodes("bank-c").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lots_aborts_instructions_and_any_memo_arrive_and_a_stored_receipt_verifies() {
    let office = BackOffice::open(&support::consortium(3)).await;
    let (cluster, client) = (office.test.cluster(), office.test.client("bank-a").await);
    let _feed = office.feed("bank-a");
    let memo = "a\0'€\\".to_owned().try_into().unwrap();
    let odd = Leg { memo, ..leg("bank-a", "bank-c", "EUR", 5) };
    commit(cluster, trade("bank-a", "odd", vec![odd])).await;
    trust(cluster, "bank-a", "registrar", &["LU0001"]).await;
    let (kind, lot) = (LegKind::Issue { contracts: 1 }, Some("L1".parse().unwrap()));
    let issue = Leg { kind, lot, ..leg("registrar", "bank-a", "LU0001", 7) };
    commit(cluster, trade("registrar", "lot", vec![issue])).await;
    client.settle(payment("short", 1 << 40)).await.unwrap();
    let Trade { key, legs } = payment("unmatched", 1);
    let instruction = Instruction { party: party("bank-a"), key: key.clone(), legs, sides: None };
    client.instruct(&instruction, Offset::MAX, client::Wait::No).await.unwrap();
    let cancelled = client.cancel_instruction(&party("bank-a"), &key).await.unwrap();
    office.has_reached("bank-a", cancelled.offset).await;

    office.assert_balances_are_the_nodes("bank-a").await;
    let ask = |sql| office.database.query(sql);
    let memo = "SELECT memo, exact_memo FROM trades NATURAL JOIN legs WHERE trade_id = 'odd'";
    assert_eq!(ask(memo), "a\u{FFFD}'€\\|\\x610027e282ac5c");
    assert_eq!(
        ask("SELECT trade_id, code FROM trades WHERE status = 'aborted'"),
        "short|INSUFFICIENT_FUNDS"
    );
    assert_eq!(ask("SELECT trade_id, state FROM instructions"), "unmatched|cancelled");
    assert_eq!(ask("SELECT bool_and(now() - time_of(ledger_offset) < '1 hour') FROM trades"), "t");

    let (receipt, keys) = (office.test.dir().join("odd.json"), office.test.dir().join("keys.json"));
    let stored = ask("SELECT receipt FROM trades NATURAL JOIN receipts WHERE trade_id = 'odd'");
    fs::write(&receipt, stored).unwrap();
    let mut export = harbourline();
    export.env("HARBOURLINE_DIR", office.test.dir()).args(["public-keys", "--as", "bank-c"]);
    fs::write(&keys, success(&mut export).to_string()).unwrap();
    success(harbourline().arg("verify").arg(receipt).arg("--keys").arg(keys));
}

#[tokio::test(flavor = "multi_thread")]
async fn pruned_history_stops_the_feed_until_the_gap_is_accepted() {
    let history_seconds = NonZero::new(1).unwrap();
    let office = BackOffice::open(&Consortium { history_seconds, ..support::consortium(3) }).await;
    let missed = office.pay("missed", 100).await;
    office.has_pruned("bank-a", missed).await;
    assert_eq!(failure(&mut office.command("bank-a")).0, "HISTORY_PRUNED");

    let _feed = Feed(office.command("bank-a").arg("--accept-gaps").spawn().unwrap());
    office.has_reached("bank-a", office.pay("later", 10).await).await;
    let ask = |sql| office.database.query(sql);
    assert_eq!(
        ask("SELECT amount, (SELECT sum(amount) FROM movements) FROM balances"),
        "999890|999890"
    );
    let gaps = format!("SELECT min(after_offset), max(ledger_offset) >= {missed} FROM gaps");
    assert_eq!(ask(&gaps), "0|t");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_the_ledger_gives_up_is_undone_and_kept_aside() {
    let office = BackOffice::open(&support::consortium(3)).await;
    let (test, _feed) = (&office.test, office.feed("bank-c"));
    test.kill_once_it_has("sequencer-2", test.client("bank-c").await.offset().await.unwrap()).await;
    office.has_reached("bank-c", office.pay("lost", 100).await).await;
    resume_from_the_last_replica(test).await;

    office.has_reached("bank-c", office.pay("again", 30).await).await;
    let ask = |sql| office.database.query(sql);
    assert_eq!(ask("SELECT trade_id FROM trades WHERE status = 'committed'"), "again");
    assert_eq!(ask("SELECT amount FROM balances"), "30");
    assert_eq!(
        ask("SELECT content ->> 'trade_id' FROM abandoned WHERE from_table = 'trades'"),
        "lost"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_that_ends_in_what_the_ledger_gives_up_is_undone_whole() {
    let office = BackOffice::open(&support::consortium(3)).await;
    let (test, feed) = (&office.test, office.feed("bank-c"));
    let kept = office.pay("kept", 7).await;
    office.has_reached("bank-c", kept.plus(Duration::from_secs(2))).await;
    test.kill_once_it_has("sequencer-2", kept).await;
    let lost = office.pay("lost", 100).await;
    office.has_reached("bank-c", lost).await;
    drop(feed);
    // The tables become what they would be had both payments fallen in a gap.
    office.database.query(&format!(
        "TRUNCATE trades, legs, receipts, movements;
         INSERT INTO gaps VALUES ('bank-c', 0, {lost});
         INSERT INTO movements VALUES ('bank-c', {lost}, 'bank-c', 'EUR', 107, 0)"
    ));
    resume_from_the_last_replica(test).await;

    let _feed = office.feed("bank-c");
    office.has_reached("bank-c", office.pay("again", 30).await).await;
    office.assert_balances_are_the_nodes("bank-c").await;
    assert_eq!(office.database.query("SELECT count(*) FROM gaps"), "0");
}

/// Bug 219. A quota holds the feed up between being told where history begins, and reading the balances there.
#[tokio::test(flavor = "multi_thread")]
async fn a_feed_starts_afresh_if_the_end_of_its_gap_is_given_up_before_it_has_read_there() {
    let history_seconds = NonZero::new(1).unwrap();
    let office = BackOffice::open(&Consortium { history_seconds, ..support::consortium(3) }).await;
    let (test, kept) = (&office.test, office.pay("kept", 7).await);
    test.kill_once_it_has("sequencer-2", kept).await;
    office.has_pruned("bank-c", office.pay("lost", 100).await).await;
    office.limit_calls(2).await;

    let (log, mut command) = (test.dir().join("feed.log"), office.command("bank-c"));
    command.arg("--accept-gaps").env("HARBOURLINE_LOG", "warn");
    let mut feed = Feed(command.stderr(fs::File::create(&log).unwrap()).spawn().unwrap());
    let said = || fs::read_to_string(&log).unwrap();
    let is_at_the_gap = || ["is delayed", "skipping"].iter().any(|it| said().contains(it));
    eventually("it asks for the balances", async || is_at_the_gap().then_some(())).await;
    let pid = Pid::from_raw(feed.0.id().cast_signed());
    kill(pid, Signal::SIGSTOP).unwrap();
    resume_from_the_last_replica(test).await;
    office.limit_calls(5000).await;
    let again = office.pay("again", 30).await;
    kill(pid, Signal::SIGCONT).unwrap();

    let books = format!("SELECT amount FROM balances, progress WHERE ledger_offset >= {again}");
    let balance = eventually("the feed has the payment", async || {
        assert!(feed.0.try_wait().unwrap().is_none(), "it has ended: {}", said());
        office.database.try_query(&books).filter(|it| !it.is_empty())
    });
    assert_eq!(balance.await, "37");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_is_untrusted_or_unfit_or_another_ledgers_is_refused() {
    let office = BackOffice::open(&support::consortium(3)).await;
    let refusal = |mut command: Command, why| {
        let (code, message) = failure(&mut command);
        assert!(code == "BAD_DATABASE" && message.contains(why), "{code}: {message}");
    };
    let feed = office.feed("bank-c");
    office.has_reached("bank-c", office.pay("first", 1).await).await;
    drop(feed);
    office.database.query("UPDATE progress SET ledger_founded = 1");
    refusal(office.command("bank-c"), "on another ledger");

    office.database.query("CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0");
    let mut latin = office.command("bank-c");
    latin.env("HARBOURLINE_DATABASE", office.database.address() + " dbname=latin");
    refusal(latin, "UTF8");

    fs::copy(office.test.profile("bank-c").authority, office.database.authority()).unwrap();
    refusal(office.command("bank-c"), "certificate");
}

/// Bug 402. Had the feed sent its token, the other member's node would have refused that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_feed_does_not_take_another_members_api_for_its_own() {
    let office = BackOffice::open(&support::consortium(3)).await;
    let endpoints = office.test.profile("bank-c").endpoints;
    let misled = client::Profile { endpoints, ..office.test.profile("bank-a") };
    fs::write(office.test.cluster().party_profile("bank-a"), misled.to_toml().unwrap()).unwrap();
    let log = office.test.dir().join("feed.log");
    let mut command = office.command("bank-a");
    command.env("HARBOURLINE_LOG", "warn").stderr(fs::File::create(&log).unwrap());
    let _feed = Feed(command.spawn().unwrap());
    let said = eventually("the feed has tried", async || {
        fs::read_to_string(&log)
            .ok()
            .filter(|it| it.contains("UNAUTHENTICATED") || it.contains("UNAVAILABLE"))
    });
    assert!(!said.await.contains("UNAUTHENTICATED"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_is_far_behind_catches_up_under_its_tokens_quota() {
    let office = BackOffice::open(&support::consortium(3)).await;
    let client = office.test.client("bank-a").await;
    let pay = |number| client.settle(payment(&format!("pay-{number}"), 1));
    let paid = futures::stream::iter(0..300).map(pay).buffer_unordered(20).map(Result::unwrap);
    let last = paid.fold(Offset::ZERO, async |last, status| last.max(status.offset)).await;
    office.limit_calls(50).await;

    let _feed = office.feed("bank-c");
    office.has_reached("bank-c", last).await;
    let lacking = "SELECT count(*) FROM trades NATURAL LEFT JOIN receipts
                   WHERE status = 'committed' AND receipt IS NULL";
    assert_eq!(office.database.query(lacking), "0");
}

/// The database's machine still acknowledges every packet, so TCP sees nothing wrong.
/// Bug 286. In a random order, it would seldom begin with the one that answers.
#[tokio::test(flavor = "multi_thread")]
async fn a_feed_turns_from_a_frozen_host_to_the_next_in_its_address() {
    let office = BackOffice::open(&support::consortium(3)).await;
    let (address, mut command) = (office.database.address(), office.command("bank-c"));
    let never_accepts = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let frozen = format!(" host=127.0.0.1 port={} ", never_accepts.local_addr().unwrap().port());
    command.env("HARBOURLINE_DATABASE", format!("{frozen}{address}{}", frozen.repeat(60)));
    let _feed = Feed(command.spawn().unwrap());
    office.has_reached("bank-c", office.pay("first", 1).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_gives_up_a_connection_on_which_the_database_has_frozen() {
    let office = BackOffice::open(&support::consortium(3)).await;
    let relayed = office.database.relay().await;
    let mut command = office.command("bank-c");
    command.env("HARBOURLINE_DATABASE", &relayed.address);
    let _feed = Feed(command.spawn().unwrap());
    office.has_reached("bank-c", office.pay("before", 1).await).await;
    relayed.freeze.notify_waiters();
    office.has_reached("bank-c", office.pay("after", 1).await).await;
    office.assert_balances_are_the_nodes("bank-c").await;
}

#[tokio::test]
async fn offers_are_fed_into_tables_that_an_earlier_release_made() {
    let office = BackOffice::open(&support::consortium(3)).await;
    office
        .database
        .query(&format!("BEGIN; {} COMMIT", include_str!("../../../feed/src/schema.sql")));
    let _feed = office.feed("bank-c");
    let offer = async |words: &str| {
        let mut command = harbourline();
        command.args(words.split(' ')).args([
            "--reference",
            "O'Hara\\1",
            "--settle-within",
            "1h",
            "--dir",
        ]);
        command.arg(office.test.dir());
        eventually("it is taken", async || command.output().ok().filter(|it| it.status.success()))
            .await;
    };
    offer("offer deliver 7 EUR --to bank-c --as bank-a").await;
    offer("offer receive 7 EUR --from bank-a --as bank-c --wait").await;
    office.has_reached("bank-c", office.pay("after", 1).await).await;
    let joined = "SELECT reference, state, amount FROM offers
        LEFT JOIN (trades JOIN legs USING (party, ledger_offset, requested_at)) ON trade_id = ANY (trade_ids)
        ORDER BY offer_number";
    assert_eq!(office.database.query(joined), "|withdrawn|\nO'Hara\\1|settled|7");
}

#[tokio::test]
async fn the_trades_of_one_batch_are_fed_apart_into_tables_that_an_earlier_release_filled() {
    let consortium = Consortium { netting_agent: Some("bank-c".into()), ..support::consortium(3) };
    let office = BackOffice::open(&consortium).await;
    let old_row = "INSERT INTO trades VALUES ('bank-c', 2, 1, 'bank-a', 'old', 'committed', NULL);";
    office.database.query(&format!(
        "BEGIN; {} {old_row} COMMIT",
        include_str!("../../../feed/src/schema.sql")
    ));
    let _feed = office.feed("bank-c");
    for words in [
        "deliver 5000007 EUR --to bank-c --as bank-a --reference out",
        "receive 5000007 EUR --from bank-a --as bank-c --reference in",
        "deliver 5000000 EUR --to bank-a --as bank-c --reference out",
        "receive 5000000 EUR --from bank-c --as bank-a --reference in --wait",
    ] {
        let mut command = harbourline();
        command
            .arg("offer")
            .args(words.split(' '))
            .args(["--netting", "--settle-within", "1h", "--dir"])
            .arg(office.test.dir());
        eventually("it is taken", async || command.output().ok().filter(|it| it.status.success()))
            .await;
    }
    office.has_reached("bank-c", office.pay("after", 1).await).await;
    let joined = "SELECT amount, count(*) OVER (PARTITION BY requested_at), receipt::json ->> 'trade_id' = trade_id
        FROM trades NATURAL JOIN legs NATURAL JOIN receipts ORDER BY amount";
    assert_eq!(office.database.query(joined), "1|1|t\n5000000|2|t\n5000007|2|t");
    // A program of format 4 would drop the path through the batch from a receipt that has its own version.
    let versions = "SELECT receipt::json ->> 'version' FROM receipts ORDER BY ledger_offset";
    assert_eq!(office.database.query(versions), "5\n5\n4");
    assert_eq!(
        office.database.query("SELECT trade_number FROM trades WHERE trade_id = 'old'"),
        "1"
    );
    office.assert_balances_are_the_nodes("bank-c").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_feed_writes_all_of_a_nodes_parties_once_and_takes_on_those_that_are_added() {
    let office = BackOffice::open(&support::consortium(3)).await;
    let govern = |party: &str| {
        let mut command = harbourline();
        success(
            command
                .args(["govern", "add-party", party, "--host", "custodian", "--dir"])
                .arg(office.test.dir()),
        );
        cluster::Cluster::load(office.test.dir()).unwrap()
    };
    let all = |profile: std::path::PathBuf| {
        let mut command = office.command("bank-b");
        command.args(["--all", "--profile"]).arg(profile);
        command
    };
    let has = async |offset, balances: &str| {
        office.has_reached("*custodian", offset).await;
        let sql = "SELECT string_agg(party || ' ' || amount, ',' ORDER BY party) FROM balances";
        assert_eq!(office.database.query(sql), balances);
    };
    let cluster = office.test.cluster();
    let (narrow, wide) =
        (cluster.party_profile("bank-b"), cluster.participant_profile("custodian"));
    fund(cluster, "pension-fund", "EUR", 2).await;
    let feed = Feed(all(narrow.clone()).spawn().unwrap());
    has(fund(cluster, "bank-b", "EUR", 1).await.offset, "bank-b 1").await;
    drop(feed);

    // A wider token must not begin a party's books in the middle without saying so.
    assert!(failure(&mut all(wide.clone())).1.contains("earlier history of pension-fund"));
    let feed = Feed(all(wide.clone()).arg("--accept-gaps").spawn().unwrap());
    has(fund(cluster, "bank-c", "EUR", 9).await.offset, "bank-b 1,pension-fund 2").await;
    let offset = fund(&govern("while-up"), "while-up", "EUR", 3).await.offset;
    has(offset, "bank-b 1,pension-fund 2,while-up 3").await;
    drop(feed);
    let offset = fund(&govern("while-down"), "while-down", "EUR", 4).await.offset;
    let _feed = Feed(all(wide).spawn().unwrap());
    has(offset, "bank-b 1,pension-fund 2,while-down 4,while-up 3").await;
    let counts = "SELECT count(*), count(receipt), (SELECT string_agg(party, ',') FROM gaps) FROM trades NATURAL LEFT JOIN receipts";
    assert_eq!(office.database.query(counts), "3|3|pension-fund");

    assert!(failure(&mut all(narrow)).1.contains("may no longer read"));
    assert!(failure(&mut office.command("bank-b")).1.contains("both by itself and with --all"));
}

#[tokio::test]
async fn a_role_that_may_not_add_a_table_is_told_so_and_the_schemas_owner_needs_no_other_right() {
    let office = BackOffice::open(&support::consortium(3)).await;
    office.database.query(&format!(
        "BEGIN; {} CREATE ROLE clerk LOGIN; GRANT USAGE ON SCHEMA harbourline TO clerk;
         GRANT ALL ON ALL TABLES IN SCHEMA harbourline TO clerk; COMMIT",
        include_str!("../../../feed/src/schema.sql")
    ));
    let as_clerk = || {
        let mut command = office.command("bank-c");
        command.env("HARBOURLINE_DATABASE", office.database.address() + " user=clerk");
        command
    };
    let (code, message) = failure(&mut as_clerk());
    assert!(code == "BAD_DATABASE" && message.contains("harbourline.offer_changes"), "{message}");
    office.database.query("ALTER SCHEMA harbourline OWNER TO clerk");
    let _feed = Feed(as_clerk().spawn().unwrap());
    office.has_reached("bank-c", office.pay("first", 1).await).await;
}

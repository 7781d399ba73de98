//! `harbourline statement`, as docs/integrate/statements.md has it.

use std::time::Duration;

use ledger::Offset;
use serde_json::{Value, json};

use crate::helpers::eventually;
use crate::importing::command;
use crate::support::calendar::{close_soon, list_days};
use crate::support::disaster::{has_the_resumed_log, resume_from_the_last_replica};
use crate::support::trading::{commit, fund, leg, trade, trust};
use crate::support::{TestCluster, failure, success};

const HOUR: Duration = Duration::from_secs(3600);

#[tokio::test(flavor = "multi_thread")]
async fn each_date_opens_as_the_last_one_closed_and_lists_its_own_movements_and_fails() {
    let test = TestCluster::start().await;
    let (cluster, client) = (test.cluster(), test.client("bank-a").await);
    let run = |words: &str| success(&mut command(&test, words));
    run("govern add-instrument EUR --kind cash --issuer central-bank --decimals 2");
    fund(cluster, "bank-a", "EUR", 10_000).await;
    let day = |date, closes_at: Offset| (date, Offset(closes_at.0 - 1), closes_at);
    let start = client.now().await.unwrap();
    list_days(&test, &[day("2031-03-13", start.plus(HOUR))]).await.unwrap();
    close_soon(&test, |close| vec![day("2031-03-13", close), day("2031-03-14", close.plus(HOUR))])
        .await;
    trust(cluster, "bank-b", "bank-a", &["EUR"]).await;
    let pay = |id: &str, amount| {
        let memo = "=1+1, \"Zürich\"".to_owned().try_into().unwrap();
        trade("bank-a", id, vec![ledger::Leg { memo, ..leg("bank-a", "bank-b", "EUR", amount) }])
    };
    // It is before the second day's opening, and belongs to that day.
    commit(cluster, pay("early", 150)).await;
    client.settle(pay("short", 99_999)).await.unwrap();
    let instruct = |id: &str| {
        let terms = "--coordinator bank-a --settle-from 2020-01-01T00:00:00Z --settle-within 1h";
        let mut instruct = command(&test, &format!("instruct --id {id} {terms} --as bank-a"));
        success(instruct.arg("5 EUR from bank-a to bank-b"));
    };
    instruct("open");
    instruct("cancelled");
    close_soon(&test, |close| vec![day("2031-03-14", close), day("2031-03-17", close.plus(HOUR))])
        .await;
    commit(cluster, pay("late", 1)).await;
    run("instructions cancel cancelled --as bank-a");
    // Its date has long come, but it is no fail of a day that closed before it was given.
    instruct("backdated");

    let outline = |date: &str| {
        let statement = run(&format!("statement {date} --as bank-a"));
        let entry = |it: &Value| json!([it["quantity"], it["trade_id"], it["reason"]]);
        let sections = ["opening", "movements", "closing", "fails"];
        let sections = sections
            .map(|name| Value::from_iter(statement[name].as_array().unwrap().iter().map(entry)));
        json!([sections, statement["final"]])
    };
    let unsettled = |id| json!(["-0.05", id, "UNSETTLED"]);
    let fails = json!([
        ["-999.99", "short", "INSUFFICIENT_FUNDS"],
        unsettled("cancelled"),
        unsettled("open")
    ]);
    let balance = |quantity| json!([[quantity, null, null]]);
    assert_eq!(
        outline("2031-03-14"),
        json!([[balance("100.00"), [["-1.50", "early", null]], balance("98.50"), fails], true])
    );
    let still_open = [unsettled("backdated"), unsettled("open")];
    assert_eq!(
        outline("2031-03-17"),
        json!([[balance("98.50"), [["-0.01", "late", null]], balance("98.49"), still_open], false])
    );
    assert_eq!(
        failure(&mut command(&test, "statement 2031-03-15 --as bank-a")).0,
        "INVALID_REQUEST"
    );

    let text =
        |words: &str| String::from_utf8(command(&test, words).output().unwrap().stdout).unwrap();
    let csv = text("statement 2031-03-14 --csv --as bank-a");
    assert!(csv.contains(",EUR,-1.50,bank-b,bank-a,early,\"'=1+1, \"\"Zürich\"\"\",,\n"), "{csv}");
    assert!(text("statement 2031-03-14 --as bank-a").contains(" 98.50 "));
    assert!(text("balances --as bank-a").contains(" 98.49 "));
    assert!(text("trade early --as bank-a").contains(" 1.50 "));
}

/// A cluster whose Monday, 2031-03-03, is closed when the test says so.
struct Monday(TestCluster);

impl Monday {
    async fn begin() -> Self {
        let monday = Self(TestCluster::start().await);
        monday.run("govern add-instrument GILT --kind bond --issuer central-bank");
        monday.list(monday.0.client("bank-a").await.now().await.unwrap().plus(HOUR)).await;
        monday
    }

    fn run(&self, words: &str) -> Value {
        success(&mut command(&self.0, words))
    }

    fn sell(&self, quantity: u64, terms: &str) {
        let terms = format!("--reference o{quantity} --settle-within 1h {terms}");
        self.run(format!("offer deliver {quantity} GILT --to bank-a --as bank-b {terms}").trim());
    }

    async fn buy(&self, quantity: u64, terms: &str) {
        let terms = format!("--reference o{quantity} --settle-within 1h {terms}");
        self.run(format!("offer receive {quantity} GILT --from bank-b --as bank-a {terms}").trim());
        self.both_see(&format!("offers show o{quantity}"), |it| it["state"] == "STATE_PENDING")
            .await;
    }

    fn instruct(&self, party: &str, terms: &str) -> Value {
        let words = format!("instruct --as {party} --coordinator bank-a {terms}");
        success(command(&self.0, &words).arg("5 GILT from bank-b to bank-a"))
    }

    async fn both_see(&self, words: &str, check: impl Fn(&Value) -> bool) {
        for party in ["bank-a", "bank-b"] {
            let words = format!("{words} --as {party}");
            eventually(&words, async || check(&self.run(&words)).then_some(())).await;
        }
    }

    fn days(close: Offset) -> Vec<(&'static str, Offset, Offset)> {
        vec![("2031-03-03", close.minus(HOUR), close), ("2031-03-04", close, close.plus(HOUR))]
    }

    async fn close(&self) {
        close_soon(&self.0, Self::days).await;
    }

    async fn list(&self, close: Offset) {
        list_days(&self.0, &Self::days(close)).await.unwrap();
    }

    /// The amounts and the reasons of the seller's fails.
    fn fails(&self, date: &str) -> Value {
        let statement = self.run(&format!("statement {date} --as bank-b"));
        let fails = statement["fails"].as_array().unwrap().iter();
        fails.map(|it| json!([it["amount"], it["reason"]])).collect()
    }
}

const PAST: &str = "--settle-from 2020-01-01T00:00:00Z";

#[tokio::test(flavor = "multi_thread")]
async fn later_parts_leave_a_closed_days_fail_whole() {
    let (monday, terms) = (Monday::begin().await, format!("--min-partial 10 {PAST}"));
    monday.sell(100, &terms);
    monday.buy(100, &terms).await;
    monday.close().await;
    trust(monday.0.cluster(), "bank-b", "central-bank", &["GILT"]).await;
    for (part, settled) in [(60, "60"), (30, "90"), (10, "100")] {
        let kind = ledger::LegKind::Issue { contracts: 1 };
        let issue = ledger::Leg { kind, ..leg("central-bank", "bank-b", "GILT", part) };
        commit(monday.0.cluster(), trade("central-bank", &format!("i{part}"), vec![issue])).await;
        monday.both_see("offers show o100", |it| it["settled_quantity"] == settled).await;
        assert_eq!(monday.fails("2031-03-03"), json!([[-100, "UNSETTLED"]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_is_a_fail_only_of_the_days_that_closed_after_its_match() {
    let monday = Monday::begin().await;
    monday.sell(7, PAST);
    monday.close().await;
    assert_eq!(monday.fails("2031-03-03"), json!([]));
    monday.buy(7, PAST).await;
    assert_eq!(monday.fails("2031-03-03"), json!([]));
    assert_eq!(monday.fails("2031-03-04"), json!([[-7, "UNSETTLED"]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_day_lists_its_undated_offers_and_what_expires_at_its_close() {
    let monday = Monday::begin().await;
    monday.sell(7, "");
    monday.buy(7, "").await;
    monday.instruct("bank-b", "--id t --settle-by 2031-03-03");
    monday.close().await;
    assert_eq!(monday.fails("2031-03-03"), json!([[-7, "UNSETTLED"], [-5, "EXPIRED"]]));
    assert_eq!(monday.fails("2031-03-04"), json!([[-7, "UNSETTLED"]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_counterpartys_later_date_counts_from_when_it_is_known() {
    let monday = Monday::begin().await;
    let answer = async |id: &str| {
        let dates = "--settle-from 2090-01-01T00:00:00Z --settle-by 2090-01-02T00:00:00Z";
        monday.instruct("bank-a", &format!("--id {id} {dates}"));
        let is_early = |it: &Value| {
            it["waiting_for"].as_array().unwrap().iter().any(|it| it["kind"] == "date")
        };
        monday.both_see(&format!("instructions show {id} --coordinator bank-a"), is_early).await;
    };
    for id in ["known", "unknown"] {
        monday.instruct("bank-b", &format!("--id {id} --settle-within 1h {PAST}"));
    }
    answer("known").await;
    monday.close().await;
    assert_eq!(monday.fails("2031-03-03"), json!([[-5, "UNSETTLED"]]));
    answer("unknown").await;
    assert_eq!(monday.fails("2031-03-03"), json!([[-5, "UNSETTLED"]]));
    assert_eq!(monday.fails("2031-03-04"), json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn csv_says_whether_its_day_is_over() {
    let monday = Monday::begin().await;
    monday.close().await;
    let is_interim =
        ["2031-03-03", "2031-03-04"].map(|date| csv(&monday, date).contains("\ninterim,"));
    assert_eq!(is_interim, [false, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn csv_has_no_formula_wherever_a_spreadsheet_splits_it() {
    let monday = Monday::begin().await;
    let cluster = monday.0.cluster();
    fund(cluster, "bank-a", "EUR", 1).await;
    trust(cluster, "bank-b", "bank-a", &["EUR"]).await;
    let memo = "a; b;=1;\"+2\t@3".to_owned().try_into().unwrap();
    let legs = vec![ledger::Leg { memo, ..leg("bank-a", "bank-b", "EUR", 1) }];
    commit(cluster, trade("bank-a", "t", legs)).await;
    monday.close().await;
    let csv = csv(&monday, "2031-03-03");
    assert!(csv.contains("a; b;'=1;'\"\"+2\t'@3"), "{csv}");
}

fn csv(monday: &Monday, date: &str) -> String {
    let output = command(&monday.0, &format!("statement {date} --csv --as bank-a")).output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_close_in_lost_history_lists_its_fails_by_the_resumed_log_alone() {
    let monday = Monday::begin().await;
    for quantity in [7, 8] {
        monday.sell(quantity, PAST);
        monday.buy(quantity, PAST).await;
    }
    monday.instruct("bank-b", &format!("--id t1 --settle-within 1h {PAST}"));
    let client = monday.0.client("bank-b").await;
    let close = client.now().await.unwrap().plus(Duration::from_secs(30));
    monday.list(close).await;
    let kept = fund(monday.0.cluster(), "bank-a", "EUR", 1).await.offset;
    monday.0.kill_once_it_has("sequencer-2", kept).await;
    let cancel = |offer| {
        ["bank-b", "bank-a"].map(|it| monday.run(&format!("offers cancel {offer} --as {it}")))
    };
    cancel("o7");
    monday.run("instructions cancel t1 --coordinator bank-a --as bank-b");
    eventually("the close", async || client.offset().await.ok().filter(|it| close < *it)).await;
    cancel("o8");
    assert_eq!(monday.fails("2031-03-03"), json!([[-8, "UNSETTLED"]]));
    resume_from_the_last_replica(&monday.0).await;

    has_the_resumed_log(&monday.0, "bank-b").await;
    let fails = monday.fails("2031-03-03");
    assert_eq!(fails.as_array().unwrap().len(), 3, "{fails}");
    assert!(
        [-5, -7, -8].iter().all(|it| fails.as_array().unwrap().contains(&json!([it, "UNSETTLED"])))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_days_fail_keeps_the_order_of_its_legs_when_it_settles() {
    let monday = Monday::begin().await;
    for party in ["bank-a", "bank-b"] {
        let words =
            format!("instruct --as {party} --coordinator bank-a --id t --settle-within 1h {PAST}");
        let legs = [
            "3 EUR from bank-b to bank-a",
            "1 EUR from bank-a to bank-b",
            "2 EUR from bank-b to bank-a",
        ];
        success(command(&monday.0, &words).args(legs));
        fund(monday.0.cluster(), party, "EUR", 5).await;
    }
    monday.close().await;
    let at_the_close = monday.fails("2031-03-03");
    assert_eq!(at_the_close.as_array().unwrap().len(), 3);
    monday.run("coordinate --as bank-a --id t --settle-within 1h bank-a bank-b");
    monday
        .both_see("instructions show t --coordinator bank-a", |it| it["state"] == "settled")
        .await;
    assert_eq!(monday.fails("2031-03-03"), at_the_close);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_command_gives_the_statements_of_all_of_a_nodes_parties() {
    let test = TestCluster::start().await;
    let (date, start) = ("2031-03-13", test.client("bank-b").await.now().await.unwrap());
    let day = |closes_at: Offset| vec![(date, Offset(closes_at.0 - 1), closes_at)];
    list_days(&test, &day(start.plus(HOUR))).await.unwrap();
    fund(test.cluster(), "bank-b", "EUR", 7).await;
    fund(test.cluster(), "pension-fund", "EUR", 9).await;
    close_soon(&test, day).await;
    let printed = |options: &str| {
        let output = command(&test, &format!("statement {date} {options}")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let all = "--all-parties --profile clients/participants/custodian.toml";
    let each = |form| ["bank-b", "pension-fund"].map(|it| printed(&format!("{form} --as {it}")));
    assert_eq!(printed(&format!("--json {all}")), each("--json").concat());
    let [first, second] = each("--csv");
    assert!(second.contains("pension-fund"));
    assert_eq!(printed(&format!("--csv {all}")), first + second.split_once('\n').unwrap().1);
}

//! `harbourline statement`, as docs/integrate/statements.md has it.

use std::time::Duration;

use ledger::{BusinessDay, Offset};
use serde_json::{Value, json};

use crate::importing::command;
use crate::support::trading::{commit, fund, leg, trade, trust};
use crate::support::{TestCluster, failure, success};

#[tokio::test(flavor = "multi_thread")]
async fn each_date_opens_as_the_last_one_closed_and_lists_its_own_movements_and_fails() {
    let test = TestCluster::start().await;
    let (cluster, client) = (test.cluster(), test.client("bank-a").await);
    let run = |words: &str| success(&mut command(&test, words));
    run("govern add-instrument EUR --kind cash --issuer central-bank --decimals 2");
    let funded = fund(cluster, "bank-a", "EUR", 10_000).await.offset;
    trust(cluster, "bank-b", "bank-a", &["EUR"]).await;
    let pay = |id: &str, amount| {
        let memo = "=1+1, \"Zürich\"".to_owned().try_into().unwrap();
        trade("bank-a", id, vec![ledger::Leg { memo, ..leg("bank-a", "bank-b", "EUR", amount) }])
    };
    // It is before the second day's opening, and belongs to that day.
    let early = commit(cluster, pay("early", 150)).await.offset;
    client.settle(pay("short", 99_999)).await.unwrap();
    let instruct = |id: &str| {
        let terms = "--coordinator bank-a --settle-from 2020-01-01T00:00:00Z --settle-within 1h";
        let mut instruct = command(&test, &format!("instruct --id {id} {terms} --as bank-a"));
        success(instruct.arg("5 EUR from bank-a to bank-b"));
    };
    instruct("open");
    instruct("cancelled");
    // It is at the very close, and belongs to the third day.
    let late = commit(cluster, pay("late", 1)).await.offset;
    run("instructions cancel cancelled --as bank-a");
    // Its date has long come, but it is no fail of a day that closed before it was given.
    instruct("backdated");

    let day = |date: &str, closes_at: Offset| BusinessDay {
        date: date.into(),
        opens_at: Offset(closes_at.0 - 1),
        cash_cut_off: closes_at,
        closes_at,
    };
    let tomorrow = late.plus(Duration::from_secs(86_400));
    let days = vec![day("2031-03-13", early), day("2031-03-14", late), day("2031-03-17", tomorrow)];
    let mut governance =
        cluster::Governance::open(cluster.clone(), &test.dir().join("governance")).await.unwrap();
    governance.enact(seal::Change::SetCalendar(days.try_into().unwrap()).into()).await.unwrap();
    assert!(funded < early);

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
    assert!(csv.contains(",EUR,-1.50,bank-b,bank-a,early,\"'=1+1, \"\"Zürich\"\"\",\n"), "{csv}");
    assert!(text("statement 2031-03-14 --as bank-a").contains(" 98.50 "));
    assert!(text("balances --as bank-a").contains(" 98.49 "));
    assert!(text("trade early --as bank-a").contains(" 1.50 "));
}

//! Accounts and freezes, as docs/integrate/accounts.md has them.

use std::fs;

use serde_json::{Value, json};
use tokio::process::Command;

use crate::helpers::{eventually, in_time};
use crate::importing::command;
use crate::support::disaster::{has_the_resumed_log, reopen_accounts, resume_and_leave_frozen};
use crate::support::{TestCluster, binary, failure, success};

const PAGE: &str = include_str!("../../../../docs/integrate/accounts.md");

/// Runs the shell commands in a part of the page, and returns what they print.
pub async fn run_commands_of(test: &TestCluster, text: &str) -> String {
    let script =
        String::from_iter(text.split("```sh\n").skip(1).filter_map(|it| it.split("```").next()));
    let path =
        format!("{}:{}", binary().parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("bash");
    shell.args(["-eu", "-c", &script]).env("PATH", path).env("HARBOURLINE_DIR", test.dir());
    let output = in_time(shell.kill_on_drop(true).output()).await.unwrap();
    let [printed, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{printed}\n{errors}");
    printed.into_owned()
}

pub fn run(test: &TestCluster, words: &str) -> Value {
    success(&mut command(test, words))
}

/// These fields of each row of a list.
pub fn columns(rows: &Value, names: &[&str]) -> Value {
    let row = |row: &Value| Value::from_iter(names.iter().map(|it| row[it].clone()));
    rows.as_array().unwrap().iter().map(row).collect()
}

fn commits(test: &TestCluster, party: &str, leg: &str) -> bool {
    command(test, &format!("submit --as {party}")).arg(leg).output().unwrap().status.success()
}

/// Bug 10511.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_killed_as_it_confirms_a_freeze_lists_that_once_the_log_has_lost_it() {
    let test = TestCluster::start().await;
    test.kill_once_it_has("sequencer-2", test.client("bank-a").await.now().await.unwrap()).await;
    run(&test, "accounts freeze bank-a --as bank-a");
    test.nodes.kill("bank-a").unwrap();
    resume_and_leave_frozen(&test).await;
    test.bring_up("bank-a").await;
    has_the_resumed_log(&test, "bank-a").await;
    let evidence = fs::read_dir(test.cluster().data_dir("bank-a").join("abandoned")).unwrap();
    let lost = evidence.last().unwrap().unwrap().path().join("lost-account-changes.csv");
    assert!(fs::read_to_string(lost).unwrap().ends_with(",bank-a,,frozen\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_manuals_commands_work_and_a_freeze_that_the_log_has_lost_allows_no_debit() {
    let test = TestCluster::start().await;
    let (usual, after_a_loss) = PAGE.split_once("## After a resumed log").unwrap();
    let printed = run_commands_of(&test, usual).await;
    assert!(
        printed.contains("settled for 9950 EUR") && printed.contains("It is frozen"),
        "{printed}"
    );
    let held = &run(&test, "balances --all-accounts --as bank-a")["balances"];
    assert_eq!(
        columns(held, &["owner", "instrument", "amount"]),
        json!([["bank-a", "EUR", 40_050], ["bank-a/green-fund", "XS0001", 100]])
    );

    test.kill_once_it_has("sequencer-2", test.client("bank-b").await.now().await.unwrap()).await;
    run(&test, "accounts freeze bank-a/green-fund --as bank-a");
    run(&test, "accounts freeze bank-b --instrument XS0001 --as registrar");
    run(&test, "accounts freeze bank-b --instrument EUR --as central-bank");
    resume_and_leave_frozen(&test).await;
    for party in ["bank-a", "bank-b", "registrar", "central-bank"] {
        has_the_resumed_log(&test, party).await;
    }
    let evidence = fs::read_dir(test.cluster().data_dir("bank-a").join("abandoned")).unwrap();
    let lost = evidence.last().unwrap().unwrap().path().join("lost-account-changes.csv");
    assert!(fs::read_to_string(lost).unwrap().ends_with(",bank-a/green-fund,,frozen\n"));
    run(&test, "accounts open bank-b/client-8 --as bank-b");
    let debits = [
        ("bank-a", "1 XS0001 from bank-a/green-fund to bank-a"),
        ("bank-b", "1 XS0001 from bank-b to bank-b/client-8"),
        // Neither its owner nor its issuer had set this before.
        ("bank-b", "1 EUR from bank-b to bank-b/client-8"),
    ];
    assert_eq!(debits.map(|(party, leg)| commits(&test, party, leg)), [false; 3]);
    let is_reported = || {
        let status = command(&test, "status").output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains("ACCOUNTS_FROZEN")
    };
    crate::support::eventually("the status says what to do", async || is_reported().then_some(()))
        .await;
    run_commands_of(&test, after_a_loss).await;
    assert_eq!(debits.map(|(party, leg)| commits(&test, party, leg)), [true, false, false]);
    run(&test, "accounts open bank-b --instrument XS0001 --as registrar");
    reopen_accounts(&test).await;
    assert_eq!(debits.map(|(party, leg)| commits(&test, party, leg)), [true; 3]);
    crate::support::eventually("the alarm is cleared", async || (!is_reported()).then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_opens_and_fills_accounts_and_each_has_its_own_statement() {
    let test = TestCluster::start().await;
    let save =
        |rows: &str| fs::write(test.dir().join("p.csv"), format!("owner,instrument,units\n{rows}"));
    for words in ["open bank-a/shut", "close bank-a/shut", "open bank-a/c1", "freeze bank-a/c1"] {
        run(&test, &format!("accounts {words} --as bank-a"));
    }
    save("bank-a/c2,XS0001,20\nbank-a/shut,XS0001,1").unwrap();
    let (_, message) = failure(&mut command(&test, "import p.csv --consent --as bank-a"));
    assert!(message.contains("bank-a/shut is closed"), "{message}");
    save("bank-a,XS0001,5\nbank-a/c1,XS0001,10\nbank-a/c2,XS0001,20").unwrap();
    for expected in [3, 0] {
        assert_eq!(run(&test, "import p.csv --consent --as bank-a")["positions"], expected);
        assert_eq!(run(&test, "import p.csv --as registrar")["positions"], expected);
    }
    assert_eq!(
        columns(&run(&test, "accounts list --as bank-a")["accounts"], &["account", "state"]),
        json!([
            ["bank-a", "open"],
            ["bank-a/c1", "frozen"],
            ["bank-a/c2", "open"],
            ["bank-a/shut", "closed"]
        ])
    );

    for (account, end) in [("c1", ""), ("c2", " --wait")] {
        let terms = format!("--settle-within 1h --reference R-{account}");
        run(&test, &format!("offer receive 7 XS0001 --from bank-a/{account} {terms} --as bank-c"));
        run(
            &test,
            &format!(
                "offer deliver 7 XS0001 --account bank-a/{account} --to bank-c {terms} --as bank-a{end}"
            ),
        );
    }
    let is_pending = || run(&test, "offers show R-c1 --as bank-a")["state"] == "STATE_PENDING";
    eventually("it has matched", async || is_pending().then_some(())).await;
    assert!(commits(&test, "bank-a", "2 XS0001 from bank-a to bank-a/c1"));

    let today = jiff::Timestamp::now().strftime("%F");
    let outline = |choice: &str| {
        let statement = run(&test, &format!("statement {today} --as bank-a{choice}"));
        let names = ["account", "amount", "reference"];
        json!(["movements", "closing", "fails"].map(|it| columns(&statement[it], &names)))
    };
    let row =
        |account: &str, amount: i64, reference: Option<&str>| json!([account, amount, reference]);
    assert_eq!(
        outline(""),
        json!([[row("bank-a", 5, None), row("bank-a", -2, None)], [row("bank-a", 3, None)], []])
    );
    assert_eq!(
        outline(" --account bank-a/c2"),
        json!([
            [row("bank-a/c2", 20, None), row("bank-a/c2", -7, Some("R-c2"))],
            [row("bank-a/c2", 13, None)],
            []
        ])
    );
    let all = outline(" --all-accounts");
    assert_eq!(all[0].as_array().unwrap().len(), 6);
    assert_eq!(
        all[1],
        json!([row("bank-a", 3, None), row("bank-a/c1", 12, None), row("bank-a/c2", 13, None)])
    );
    assert_eq!(all[2], json!([row("bank-a/c1", -7, Some("R-c1"))]));
}

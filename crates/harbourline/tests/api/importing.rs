//! `harbourline import`, as docs/integrate/import.md has it.

use std::fmt::Write;
use std::fs;
use std::ops::Range;
use std::process::{Command, Stdio};

use client::{Client, Holdings};
use cluster::Consortium;
use serde_json::{Value, json};

use crate::support::links::read_in_place_of;
use crate::support::trading::{commit, leg, party, trade, trust};
use crate::support::{TestCluster, consortium, eventually, failure, harbourline, success};

/// Enough for several trades.
const BONDS: u64 = 100;

pub fn command(test: &TestCluster, words: &str) -> Command {
    let mut command = harbourline();
    command.args(words.split(' ')).env("HARBOURLINE_DIR", test.dir()).current_dir(test.dir());
    command
}

fn counts(answer: &Value) -> Value {
    json!([answer["positions"], answer["done_before"], answer["left_to_others"]])
}

#[tokio::test(flavor = "multi_thread")]
async fn positions_are_imported_once_with_consent_and_a_wrong_row_imports_none() {
    let test = TestCluster::start().await;
    let save = |name: &str, text: &str| fs::write(test.dir().join(name), text).unwrap();
    let run = |words: &str| counts(&success(&mut command(&test, words)));
    let (mut bonds, mut rows) = ("name,kind,issuer,decimals,isin\n".to_owned(), Vec::new());
    for n in 0..BONDS {
        writeln!(bonds, "B{n},bond,registrar,2,").unwrap();
        rows.extend([format!("bank-a;B{n};;1.000,50"), format!("bank-b;B{n};;7")]);
    }
    save("bonds.csv", &(bonds + "SHARE,equity,registrar,,US0378331005"));
    success(&mut command(&test, "govern add-instruments bonds.csv"));
    let save_with = |rows: &[String], last: &str| {
        save(
            "p.csv",
            &format!(
                "Positions\r\nOwner;Instrument;ISIN;Amount\r\n{}\r\n{last}",
                rows.join("\r\n")
            ),
        );
    };
    let (registrar, issued) =
        (test.client("registrar").await, Holdings::issued_by(&party("registrar")));
    let total = async || {
        registrar.balances(&issued).await.unwrap().value.iter().map(|it| it.amount).sum::<u64>()
    };
    let consent = async |caller: &str| {
        let answer = success(&mut command(&test, &format!("import p.csv --consent {caller}")));
        counts(&answer)
    };

    let share = "bank-c;;US0378331005;12";
    save_with(&rows, share);
    assert_eq!(consent("--as bank-a").await, json!([100, 0, 101]));
    assert_eq!(consent("--as bank-a").await, json!([0, 100, 101]));
    assert_eq!(
        consent("--profile clients/participants/custodian.toml").await,
        json!([100, 0, 101])
    );
    for (last, code) in [
        (share, "NO_MANDATE"),
        ("nobody;B1;;1", "INVALID_REQUEST"),
        ("registrar;B999;;1", "INVALID_REQUEST"),
        ("registrar;B1;US0378331005;1", "INVALID_REQUEST"),
        ("registrar;B1;;0,125", "INVALID_REQUEST"),
        ("registrar;SHARE;;1.000", "INVALID_REQUEST"),
        ("registrar;B1;;-1", "INVALID_REQUEST"),
        ("bank-b;B1;;7", "INVALID_REQUEST"),
    ] {
        save_with(&rows, last);
        let refusal = failure(&mut command(&test, "import p.csv --as registrar"));
        assert!(refusal.0 == code && refusal.1.contains("line 203:"), "{last}: {refusal:?}");
    }
    for amount in ["1,500.00", "1,500", "1500,25", "1,500.125", "12,34,567", "1500,125"] {
        save("p.csv", &format!("owner,instrument,amount,note,desk\nregistrar,B1,{amount}"));
        let (_, why) = failure(&mut command(&test, "import p.csv --as registrar"));
        let shown = amount.trim_end_matches(",567");
        assert!(why.contains(&format!("line 2: {shown} may be one number")), "{why}");
    }
    for columns in ["coupon,decimals", "decimals,note"] {
        save("more.csv", &format!("name,kind,issuer,{columns}\nBUND,bond,registrar,2,5"));
        let (_, why) = failure(&mut command(&test, "govern add-instruments more.csv"));
        assert!(why.contains("line 2: 2,5 may be one number"), "{why}");
    }
    save(
        "p.csv",
        "owner,instrument,amount,note\nregistrar,B1,\"1,500.00\",7\nregistrar,B2,\"2500\",99.5",
    );
    assert_eq!(run("import p.csv --check --as registrar"), json!([2, 0, 0]));
    save_with(&rows, share);
    consent("--as bank-c").await;
    assert_eq!(run("import p.csv --check --as registrar"), json!([201, 0, 0]));
    assert_eq!(total().await, 0);

    // A run that was cut short has left some positions, under other ids than the whole file has.
    save_with(&rows[..71], "");
    assert_eq!(run("import p.csv --as registrar"), json!([71, 0, 0]));
    save_with(&rows, share);
    assert_eq!(run("import p.csv --as registrar"), json!([130, 71, 0]));
    assert_eq!(consent("--as bank-a").await, json!([0, 100, 101]));
    let all = BONDS * (100_050 + 700) + 12;
    assert_eq!(total().await, all);

    // Neither a holder that has sold out nor a mandate without limits lets a position be issued again.
    trust(test.cluster(), "bank-b", "registrar", &["B99"]).await;
    trust(test.cluster(), "bank-c", "bank-b", &["B99"]).await;
    commit(test.cluster(), trade("bank-b", "sale", vec![leg("bank-b", "bank-c", "B99", 700)]))
        .await;
    rows.reverse();
    save_with(&rows, share);
    assert_eq!(run("import p.csv --as registrar"), json!([0, 201, 0]));
    save_with(&rows[..1], "");
    assert_eq!(run("import p.csv --as registrar"), json!([0, 1, 0]));
    save_with(&["bank-b;B99;;8".into()], "");
    assert!(
        failure(&mut command(&test, "import p.csv --as registrar"))
            .1
            .contains("line 3: bank-b has had")
    );
    assert_eq!(run("import p.csv --skip-existing --as registrar"), json!([0, 1, 0]));
    assert_eq!(total().await, all);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edited_file_issues_nothing_that_a_killed_run_has_in_flight() {
    let save = |test: &TestCluster, rows: &str| {
        fs::write(test.dir().join("p.csv"), format!("owner,instrument,amount\n{rows}")).unwrap();
    };
    let import = |test: &TestCluster| command(test, "import p.csv --as registrar");
    let issuer = party("registrar");
    let has_in_flight = async |registrar: &Client, count| {
        let undecided = registrar.trades_in_flight(&issuer).await.ok()?;
        (undecided.value.len() == count).then_some(())
    };

    let test =
        TestCluster::start_with(&Consortium { decision_timeout_ms: 60_000, ..consortium(3) }).await;
    let registrar = test.client("registrar").await;
    trust(test.cluster(), "bank-a", "registrar", &["XS0001"]).await;
    save(&test, "bank-a,XS0001,10");
    let reader = read_in_place_of(&test, "bank-a").await;
    test.nodes.pause("bank-a").unwrap();
    let mut killed = import(&test).spawn().unwrap();
    eventually("it is in flight", async || has_in_flight(&registrar, 1).await).await;
    assert_eq!(killed.try_wait().unwrap(), None, "the run has ended by itself");
    killed.kill().unwrap();
    killed.wait().unwrap();
    save(&test, "bank-a,XS0001,10\nregistrar,XS0001,5");
    assert_eq!(failure(&mut import(&test)).0, "CONTENDED");

    drop(reader);
    test.nodes.resume("bank-a").unwrap();
    eventually("its trade is decided", async || has_in_flight(&registrar, 0).await).await;
    success(&mut import(&test));
    let issued = registrar.balances(&Holdings::issued_by(&issuer)).await.unwrap().value;
    assert_eq!(Vec::from_iter(issued.iter().map(|it| it.amount)), [10, 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_that_begin_together_on_overlapping_files_issue_each_position_once() {
    const RUNS: u64 = 6;
    // Reading this many used accounts keeps each run between its check and its first trade for a while.
    const USED: u64 = 10_000;
    const ALL: u64 = USED + 3 * BONDS;
    let test = TestCluster::start().await;
    let save = |name: &str, bonds: Range<u64>| {
        let mut file = "instrument,kind,issuer,owner,units\n".to_owned();
        bonds.for_each(|n| writeln!(file, "B{n},bond,registrar,registrar,1").unwrap());
        fs::write(test.dir().join(name), file).unwrap();
    };
    save("all.csv", 0..ALL);
    success(&mut command(&test, "govern add-instruments all.csv"));
    save("used.csv", 0..USED);
    success(&mut command(&test, "import used.csv --as registrar"));

    // The issuer's own rows need no mandate, so no limit stands in for the check.
    for first in (USED..ALL).step_by(BONDS as usize) {
        (0..RUNS).for_each(|run| save(&format!("{run}.csv"), first + run..first + BONDS));
        let runs = Vec::from_iter((0..RUNS).map(|run| {
            let mut import = command(&test, &format!("import {run}.csv --as registrar"));
            import.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
        }));
        for ended in runs.into_iter().map(|it| it.wait_with_output().unwrap()) {
            let said = String::from_utf8_lossy(&ended.stderr);
            assert!(ended.status.success() || said.contains("CONTENDED"), "{said}");
        }
    }
    success(&mut command(&test, "import all.csv --as registrar"));
    let issued = Holdings::issued_by(&party("registrar"));
    let issued = test.client("registrar").await.balances(&issued).await.unwrap().value;
    assert_eq!((issued.len() as u64, issued.iter().map(|it| it.amount).sum()), (ALL, ALL));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_of_smallest_units_takes_no_amount_that_has_the_instruments_decimals() {
    let test = TestCluster::start().await;
    success(&mut command(
        &test,
        "govern add-instrument F --kind fund --issuer registrar --decimals 3",
    ));
    let check = |row: &str| {
        fs::write(test.dir().join("p.csv"), format!("owner;instrument;units\nregistrar;{row}"))
            .unwrap();
        command(&test, "import p.csv --check --as registrar")
    };
    for row in ["F;1,500.000", "F;1500,0", "F;1500.250"] {
        let (_, why) = failure(&mut check(row));
        assert!(why.contains("call the column `quantity`"), "{row}: {why}");
    }
    for row in ["F;1,500,000", "F;1500", "XS0001;1500.00"] {
        assert_eq!(success(&mut check(row))["positions"], 1, "{row}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn consent_counts_as_given_only_if_the_mandate_has_room_for_what_is_still_to_be_issued() {
    let test = TestCluster::start().await;
    let import = |clients: &[u8], options: &str| {
        let rows = String::from_iter(clients.iter().map(|it| format!("bank-a/c{it},XS0001,500\n")));
        fs::write(test.dir().join("p.csv"), format!("owner,instrument,units\n{rows}")).unwrap();
        command(&test, &format!("import p.csv {options}"))
    };
    let consent = |clients| import(clients, "--consent --as bank-a");
    assert_eq!(counts(&success(&mut consent(&[1, 2]))), json!([2, 0, 0]));
    success(&mut import(&[1], "--as registrar"));
    assert_eq!(counts(&success(&mut consent(&[1, 2]))), json!([0, 2, 0]));
    assert!(failure(&mut consent(&[2, 3])).1.contains("line 2: bank-a has given"));
    success(&mut import(&[1, 2], "--as registrar"));
    assert_eq!(counts(&success(&mut consent(&[1, 2]))), json!([0, 2, 0]));
    assert!(failure(&mut consent(&[1, 3])).1.contains("line 3: bank-a has given"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_waits_for_a_node_that_has_no_leader() {
    let test = TestCluster::start().await;
    fs::write(test.dir().join("p.csv"), "owner,instrument,units\nregistrar,XS0001,1").unwrap();
    let check = |timeout| {
        command(&test, &format!("import p.csv --check --as registrar --timeout {timeout}"))
    };
    let sequencers = ["sequencer-0", "sequencer-1", "sequencer-2"];
    sequencers.iter().for_each(|it| test.nodes.kill(it).unwrap());
    let mut patient = check("2m").stdout(Stdio::null()).spawn().unwrap();
    let (code, _) = failure(&mut check("4s"));
    assert!(["NOT_READY", "UNAVAILABLE"].contains(&&*code), "{code}");
    test.nodes.start_all().await.unwrap();
    assert!(patient.wait().unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn one_holder_consents_to_thousands_of_positions_in_one_run() {
    let test = TestCluster::start().await;
    // Each command passes over the other's columns.
    let mut file = "instrument,kind,issuer,owner,amount\n".to_owned();
    (0..12_000).for_each(|n| writeln!(file, "B{n},bond,registrar,bank-a,1").unwrap());
    fs::write(test.dir().join("p.csv"), file).unwrap();
    success(&mut command(&test, "govern add-instruments p.csv"));
    let answer = success(&mut command(&test, "import p.csv --consent --as bank-a"));
    assert_eq!(counts(&answer), json!([12_000, 0, 0]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_is_shown_only_the_mandates_that_it_has_for_its_own_instruments() {
    let test = TestCluster::start().await;
    success(&mut command(&test, "govern add-party neighbour --host registrar"));
    let cluster = cluster::Cluster::load(test.dir()).unwrap();
    trust(&cluster, "neighbour", "registrar", &["EUR", "XS0001"]).await;
    trust(&cluster, "neighbour", "bank-a", &["XS0001"]).await;
    let (registrar, grantor) = (test.client("registrar").await, party("neighbour"));
    let shown = registrar.mandates_to_issuer(&grantor, &party("registrar")).await.unwrap().value;
    let instruments =
        Vec::from_iter(shown.iter().flat_map(|it| &it.mandate.instruments).map(|it| it.as_str()));
    assert_eq!(instruments, ["XS0001"]);
    let of_another = registrar.mandates_to_issuer(&grantor, &party("bank-a")).await;
    assert_eq!(of_another.unwrap_err().code, ledger::Code::PermissionDenied);
}

#[tokio::test(flavor = "multi_thread")]
async fn consent_replaces_no_mandate_that_is_granted_while_it_runs() {
    const POSITIONS: u64 = 6_000;
    let test = TestCluster::start().await;
    let mut file = "instrument,kind,issuer,owner,units\nA,bond,central-bank,bank-a,5\n".to_owned();
    (0..POSITIONS).for_each(|n| writeln!(file, "B{n:04},bond,registrar,bank-a,5").unwrap());
    fs::write(test.dir().join("p.csv"), file).unwrap();
    success(&mut command(&test, "govern add-instruments p.csv"));
    let (client, holder) = (test.client("bank-a").await, party("bank-a"));
    let granted_to = async |name| client.mandates(&holder, Some(&party(name))).await.unwrap().value;

    let mut import = command(&test, "import p.csv --consent --as bank-a");
    let import = import.stderr(std::process::Stdio::piped()).spawn().unwrap();
    eventually("it has begun to grant", async || granted_to("central-bank").await.pop()).await;
    let last = format!("B{}", POSITIONS - 1);
    let mut grant =
        command(&test, &format!("mandate grant registrar {last} --limit 9 --as bank-a"));
    eventually("the clerk has granted", async || grant.status().unwrap().success().then_some(()))
        .await;
    let said = String::from_utf8(import.wait_with_output().unwrap().stderr).unwrap();
    assert!(!said.contains("nothing was changed"), "{said}");

    let mut mandates = granted_to("registrar").await.into_iter().map(|it| it.mandate);
    let standing = mandates.find(|it| it.instruments.iter().any(|it| it.as_str() == last));
    assert_eq!(standing.unwrap().terms.limit.get(), 9);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_for_more_holders_than_a_tokens_burst_waits_for_the_quota() {
    const HOLDERS: u64 = 100;
    let [calls_per_s, burst_seconds] = [20, 1].map(|it: u64| it.try_into().unwrap());
    let quota = cluster::TokenQuota { calls_per_s, burst_seconds, ..Default::default() };
    let test = crate::quotas::market_with(quota).await;
    let mut file = "party,participant,instrument,units\n".to_owned();
    (0..HOLDERS).for_each(|n| writeln!(file, "h{n},bank-a,NEW,5").unwrap());
    fs::write(test.dir().join("p.csv"), file).unwrap();
    success(&mut command(&test, "govern add-parties p.csv"));
    success(&mut command(&test, "govern add-instrument NEW --kind bond --issuer bank-b"));
    let consent = "import p.csv --consent --profile clients/participants/bank-a.toml";
    success(&mut command(&test, consent));

    let answer = success(&mut command(&test, "import p.csv --as bank-b"));
    assert_eq!(counts(&answer), json!([HOLDERS, 0, 0]));
}

//! `harbourline offers book`, as docs/integrate/offers.md has it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::importing::command;
use crate::support::{TestCluster, failure, success};

/// Each row's line and its state or code, and whether the command succeeded.
fn book(test: &TestCluster, text: &str, options: &str) -> (Vec<String>, bool) {
    fs::write(test.dir().join("o.csv"), text).unwrap();
    let output = command(test, &format!("offers book o.csv --json {options}")).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).expect("one line of JSON");
    let rows = report["rows"].as_array().unwrap().iter().map(|it| {
        format!("{} {}", it["line"], it["state"].as_str().or(it["error"]["code"].as_str()).unwrap())
    });
    (rows.collect(), output.status.success())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_row_is_booked_once_as_it_is_written_and_a_bad_one_costs_no_other() {
    let test = TestCluster::start().await;
    let run = |words: &str| success(&mut command(&test, words));
    run("govern add-instrument EUR --kind cash --issuer central-bank --decimals 2");
    let text = "\u{feff}Offers of the day\r
Reference;Direction;Counterparty;Instrument;Quantity;Currency;Cash;Hold;Priority;Min partial;Desk\r
S-1;Deliver;bank-a;XS0001;1 500;EUR;9.950,50;yes;High;10;rates\r
S-2;deliver;nobody;XS0001;1\r
S-3;sell;bank-a;XS0001;1\r
;;;;\r
S-4;deliver;bank-a;XS0001;1;;995\r
S-5;deliver;bank-a;XS0001;1;EUR;9;95;no;low;1;rates\r
S-1;deliver;bank-a;XS0001;2\r
S-6;receive;bank-a;XS0001;3\r
";
    let options = "--settle-within 1h --ignore-column desk --as bank-b";
    let (checked, _) = book(&test, text, &format!("--check {options}"));
    assert_eq!(checked[0], "3 readable");
    assert!(failure(&mut command(&test, "offers book o.csv --as bank-b")).1.contains("`Desk`"));
    assert_eq!(run("offers list --all --as bank-b")["offers"], json!([]));

    let expected = "3 unmatched, 4 UNKNOWN_PARTY, 5 INVALID_REQUEST, 7 INVALID_REQUEST, \
                    8 INVALID_REQUEST, 9 INVALID_REQUEST, 10 unmatched";
    for _ in 0..2 {
        let (rows, is_success) = book(&test, text, options);
        assert_eq!((rows.join(", ").as_str(), is_success), (expected, false));
    }
    assert_eq!(run("offers list --all --as bank-b")["offers"].as_array().unwrap().len(), 2);
    let offer = run("offers show S-1 --as bank-b");
    assert_eq!(
        json!(["quantity", "cash_amount", "hold", "priority", "min_partial"].map(|it| &offer[it])),
        json!(["1500", "995050", true, "PRIORITY_HIGH", "10"])
    );
    let (edited, _) = book(&test, &text.replace("1 500", "1 501"), options);
    assert_eq!(edited[0], "3 ID_CONFLICT");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_is_never_booked_on_other_terms_than_its_file_has() {
    let test = TestCluster::start().await;
    let text = "reference,direction,counterparty,instrument,quantity,currency,cash,note,Hold
S-1,deliver,bank-a,XS0001,100,EUR,9950,75,,
Zürich,deliver,bank-a,XS0001,100,EUR,9950,,yes
S-3,deliver,bank-a,XS0001,10";
    let options = "--settle-within 1h --ignore-column hold --as bank-b";
    fs::write(test.dir().join("o.csv"), Vec::from_iter(text.chars().map(|it| it as u8))).unwrap();
    let (_, why) = failure(&mut command(&test, &format!("offers book o.csv {options}")));
    assert!(why.contains("line 3: its encoding"), "{why}");

    let wide = "reference,direction,counterparty,instrument,quantity,note\nS-1,deliver,bank-a,XS0001,1,500,\n";
    for split in [wide, &wide.replace("500,", "500")] {
        assert_eq!(book(&test, split, options).0, ["2 INVALID_REQUEST"]);
    }
    let (rows, _) = book(&test, text, options);
    assert_eq!(rows, ["2 INVALID_REQUEST", "3 unmatched", "4 INVALID_REQUEST"]);
    assert_eq!(success(&mut command(&test, "offers show Zürich --as bank-b"))["hold"], false);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_books_for_all_of_its_parties_and_the_results_keep_the_order_of_the_file() {
    let test = TestCluster::start().await;
    let party = |number: usize| ["bank-b", "pension-fund"][number % 2];
    let rows = (0..600).map(|it| {
        format!("R{},{},deliver,bank-a,XS0001,1,2099-01-01T00:00:00Z\n", it / 2, party(it))
    });
    let header = "reference,account,direction,counterparty,instrument,quantity,settle_by\n";
    let text = header.to_owned() + &String::from_iter(rows);
    let (rows, is_success) = book(&test, &text, "--profile clients/participants/custodian.toml");
    assert_eq!(rows, Vec::from_iter((2..602).map(|it| format!("{it} unmatched"))));
    assert!(is_success);
    assert_eq!(book(&test, &text, "--as bank-b").0[..2], ["2 unmatched", "3 INVALID_REQUEST"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_booking_waits_out_its_nodes_restarts_but_no_outage_that_outlasts_its_timeout() {
    const ROWS: usize = 6_000;
    let test = TestCluster::start().await;
    let rows = String::from_iter((0..ROWS).map(|it| format!("R{it},deliver,bank-b,XS0001,1\n")));
    let header = "reference,direction,counterparty,instrument,quantity\n";
    fs::write(test.dir().join("o.csv"), header.to_owned() + &rows).unwrap();
    let words = "offers book o.csv --settle-within 1h --as bank-a --timeout";

    test.nodes.kill("bank-a").unwrap();
    assert_eq!(failure(&mut command(&test, &format!("{words} 300ms"))).0, "UNAVAILABLE");
    let mut booking =
        command(&test, &format!("{words} 2m")).stdout(Stdio::piped()).spawn().unwrap();
    test.bring_up("bank-a").await;
    // The pipe holds fewer lines than there are rows, so the command cannot end before they are read.
    let mut lines = BufReader::new(booking.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().as_deref(), Some("line 2: R0: unmatched"));
    test.nodes.kill("bank-a").unwrap();
    let last = std::thread::spawn(|| lines.last());
    test.bring_up("bank-a").await;
    assert_eq!(last.join().unwrap(), Some(format!("Booked: {ROWS}. Failed: 0.")));
    assert!(booking.wait().unwrap().success());
}

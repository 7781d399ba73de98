//! Full names, and the changes of accounts.

use std::num::NonZero;

use cluster::Consortium;
use ledger::Offset;

use crate::support::{consortium, harbourline, success};
use crate::{BackOffice, Feed};

const CHANGES: &str =
    "SELECT party, account, instrument, state FROM account_changes ORDER BY party, ledger_offset";

/// A part in quotes is one argument. Returns the offset of a trade's outcome, or else that of the answer.
pub fn run(office: &BackOffice, words: &str) -> Offset {
    let parts = words.split('\'').enumerate();
    let arguments = parts
        .flat_map(|(at, it)| if at % 2 == 1 { vec![it] } else { it.split_whitespace().collect() });
    let answer = success(harbourline().args(arguments).env("HARBOURLINE_DIR", office.test.dir()));
    let offset = answer["update"].get("offset").unwrap_or(&answer["offset"]);
    Offset(offset.to_string().trim_matches('"').parse().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_and_issuer_have_full_names_and_the_changes_that_concern_them() {
    let office = BackOffice::open(&consortium(3)).await;
    let _feeds = ["bank-a", "central-bank"].map(|it| office.feed(it));
    run(&office, "accounts open bank-a/c1 --as bank-a");
    run(&office, "submit --as bank-a '70 EUR from bank-a to bank-a/c1'");
    run(&office, "accounts freeze bank-a/c1 --instrument EUR --as central-bank");
    let offer = "offer deliver 7 EUR --account bank-a/c1 --to bank-c/d1 --common-id D --trade-date 2031-03-10";
    run(&office, &format!("{offer} --reference R --settle-within 1h --as bank-a"));
    let last = run(&office, "accounts freeze bank-a --as bank-a");
    for party in ["bank-a", "central-bank"] {
        office.has_reached(party, last).await;
    }
    let ask = |sql| office.database.query(sql);
    assert_eq!(
        ask(CHANGES),
        "bank-a|bank-a/c1||open\nbank-a|bank-a/c1|EUR|frozen\nbank-a|bank-a||frozen\ncentral-bank|bank-a/c1|EUR|frozen"
    );
    assert_eq!(
        ask("SELECT count(*), sum(amount) FROM balances WHERE owner = 'bank-a/c1'"),
        "2|140"
    );
    assert_eq!(ask("SELECT count(*) FROM legs WHERE receiver = 'bank-a/c1'"), "2");
    assert_eq!(
        ask(
            "SELECT account, counterparty, counterparty_account, common_id, trade_date FROM offers"
        ),
        "bank-a/c1|bank-c|bank-c/d1|D|2031-03-10"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_loses_no_change_of_an_account_and_no_balance_of_one() {
    let history_seconds = NonZero::new(1).unwrap();
    let office = BackOffice::open(&Consortium { history_seconds, ..consortium(3) }).await;
    run(&office, "accounts open bank-a/c1 --as bank-a");
    let moved = run(&office, "submit --as bank-a '70 EUR from bank-a to bank-a/c1'");
    office.has_pruned("bank-a", moved).await;
    let _feed = Feed(office.command("bank-a").arg("--accept-gaps").spawn().unwrap());
    office.has_reached("bank-a", run(&office, "accounts freeze bank-a/c1 --as bank-a")).await;
    assert_eq!(office.database.query(CHANGES), "bank-a|bank-a/c1||open\nbank-a|bank-a/c1||frozen");
    let balances = "SELECT owner, amount FROM balances ORDER BY amount";
    assert_eq!(office.database.query(balances), "bank-a/c1|70\nbank-a|999930");
}

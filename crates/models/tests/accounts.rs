//! A freeze that the log has lost allows no debit, and each part of the rule is needed.

use models::accounts::Weakening::*;
use models::accounts::{Accounts, FROZEN_STAYS};
use models::{check, refute};

const ENTRIES: u8 = 6;

#[test]
fn no_debit_follows_a_freeze_of_an_owner_or_an_issuer_until_it_opens_the_account() {
    let report = check(Accounts { entries: ENTRIES, weakening: None });
    println!("{report}");
    assert!(report.holds());
}

#[test]
fn without_any_one_part_of_the_rule_a_frozen_account_is_debited() {
    for weakening in
        [NoFreeze, NoAsOf, OldOpeningsCount, OnlyWhatWasSet, AllLiftsFreezes, NoRecords]
    {
        let report =
            refute(Accounts { entries: ENTRIES, weakening: Some(weakening) }, FROZEN_STAYS);
        println!("{weakening:?}: {report}");
        assert!(report.counter_example.is_some(), "{weakening:?}");
    }
}

//! A resumed log may have lost any freeze. These stages never had it, which is the same to them.

use super::*;

const DEBIT: &str = "a/c1 pays a/c2 1 BOND";

fn resume(stage: &mut Stage) {
    stage.resume_log(stage.now().plus(SECOND / 10));
}

#[test]
fn every_account_is_frozen_until_it_is_opened_again() {
    let mut stage = custodians();
    stage.fund("a", "1 BOND");
    for _ in 0..2 {
        let before = stage.tie();
        resume(&mut stage);
        set(&mut stage, "registrar opens *");
        for name in ["a", "a/c1"] {
            assert!(stage.account_status(name).unwrap().is_frozen_by_resumption);
        }
        assert_eq!([DEBIT, "a pays a/c2 1 BOND"].map(|it| submit(&mut stage, "a", it)), [SHORT; 2]);
        stage.fund("a/c1", "1 BOND");
        assert_eq!(
            stage.set_account_tied(&setting("a opens a/c1"), before).unwrap_err().code,
            Code::IdConflict
        );
        set(&mut stage, "a opens a/c1");
        assert_eq!(submit(&mut stage, "a", DEBIT), COMMITTED);
    }
}

#[test]
fn every_issuer_opens_its_instruments_again_and_its_freezes_stay() {
    for first in ["registrar freezes b in BOND", "registrar opens * in BOND", "a opens a"] {
        let mut stage = custodians();
        stage.fund("a", "1 BOND");
        stage.fund("a", "1 EUR");
        stage.fund("b", "1 BOND");
        set(&mut stage, first);
        resume(&mut stage);
        for party in ["a", "b", "mint"] {
            set(&mut stage, &format!("{party} opens *"));
        }
        let registrar = party("registrar");
        assert_eq!(
            stage.ask(&registrar, |it| it.awaiting_issuer(&registrar)).unwrap(),
            ["BOND".parse().unwrap()]
        );
        assert_eq!([DEBIT, "a pays a/c2 1 BOND"].map(|it| submit(&mut stage, "a", it)), [SHORT; 2]);
        assert_eq!(submit(&mut stage, "a", "a pays a/c2 1 EUR"), COMMITTED);

        let blind =
            stage.set_account_tied(&setting("registrar opens a/c1 in BOND"), Tie::default());
        assert_eq!(blind.unwrap_err().code, Code::IdConflict);
        set(&mut stage, "registrar opens a/c1 in BOND");
        assert_eq!(
            [DEBIT, "a pays a/c2 1 BOND"].map(|it| submit(&mut stage, "a", it)),
            [COMMITTED, SHORT]
        );
        set(&mut stage, "registrar opens * in BOND");
        assert_eq!(submit(&mut stage, "a", "a pays a/c2 1 BOND"), COMMITTED);
        let kept = if first.contains("freezes") { SHORT } else { COMMITTED };
        assert_eq!(submit(&mut stage, "b", "b pays b/d1 1 BOND"), kept);
    }
}

/// Nothing was set before, so the log shows no sign that the party freezes anything (8201).
#[test]
fn a_first_freeze_that_is_lost_allows_no_debit() {
    for (freeze, other, setter) in
        [("a freezes a", "mint", "a"), ("mint freezes a in EUR", "a", "mint")]
    {
        let mut stage = custodians();
        stage.fund("a", "2 EUR");
        resume(&mut stage);
        set(&mut stage, &format!("{other} opens *"));
        assert_eq!(submit(&mut stage, "a", "a pays a/c2 1 EUR"), SHORT);

        set(&mut stage, freeze);
        set(&mut stage, &format!("{setter} opens *"));
        assert_eq!(submit(&mut stage, "a", "a pays a/c2 1 EUR"), SHORT);
        let a = party("a");
        let (changes, _) = stage.ask(&a, |it| it.account_changes(&a, Offset::ZERO, 99)).unwrap();
        assert_eq!(changes.last().unwrap().state, ledger::AccountState::Frozen);
        set(&mut stage, &freeze.replace("freezes", "opens"));
        assert_eq!(submit(&mut stage, "a", "a pays a/c2 1 EUR"), COMMITTED);
    }
}

#[test]
fn one_opening_by_a_party_lifts_all_that_only_the_last_resumption_has_frozen() {
    let mut stage = custodians();
    stage.fund("b", "1 BOND");
    set(&mut stage, "b freezes b");
    for _ in 0..2 {
        let before = stage.tie();
        resume(&mut stage);
        for tie in [before, Tie::default()] {
            let blind = stage.set_account_tied(&setting("a opens *"), tie);
            assert_eq!(blind.unwrap_err().code, Code::IdConflict);
        }
        set(&mut stage, "a opens *");
        assert_eq!(submit(&mut stage, "a", DEBIT), SHORT);
        stage.reopen_accounts();
        assert_eq!(submit(&mut stage, "a", DEBIT), COMMITTED);
        assert_eq!(submit(&mut stage, "b", "b pays b/d1 1 BOND"), SHORT);
    }
}

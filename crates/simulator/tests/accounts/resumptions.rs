//! A resumed log may have lost any freeze. These stages never had it, which is the same to them.

use super::*;

const DEBIT: &str = "a/c1 pays a/c2 1 BOND";

fn resume(stage: &mut Stage) {
    stage.resume_log(stage.now().plus(SECOND / 10));
}

#[test]
fn every_account_that_its_owner_has_set_is_frozen_until_it_is_opened_again() {
    let mut stage = custodians();
    stage.fund("a", "1 BOND");
    set(&mut stage, "a opens a");
    for _ in 0..2 {
        let before = stage.tie();
        resume(&mut stage);
        assert!(stage.account_status("a/c1").unwrap().is_frozen_by_resumption);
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
fn an_issuer_that_has_set_any_holding_opens_the_instrument_again_and_its_freezes_stay() {
    for first in ["registrar freezes b in BOND", "registrar opens * in BOND"] {
        let mut stage = custodians();
        stage.fund("a", "1 BOND");
        stage.fund("a", "1 EUR");
        stage.fund("b", "1 BOND");
        set(&mut stage, first);
        resume(&mut stage);
        set(&mut stage, "a opens a/c1");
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

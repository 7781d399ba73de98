//! What format 7 had barred, or was walking through a page at a time, goes on after the upgrade.
//!
//! But for `register`, `a` holds 120 EUR. It pays `b` 10 in each of `a/0` to `a/11`, which have a high priority,
//! and in `a/low`, which has a low one and an earlier deadline. All are matched.

use base::Scale;
use seal::Subject;

use super::*;

/// As when they were recorded, so that a page has a few rows.
const SMALL: Scale = Scale { allowances: Some(1), ..Scale::USUAL };

fn assert_nothing_is_paid(stage: &Stage) {
    assert_eq!(stage.balance("a", "EUR", "a"), 120);
}

fn assert_the_high_ones_settle(stage: &mut Stage) {
    pass(stage, 10 * SECOND);
    let state = |name: &str| stage.instruction("b", name).unwrap().state;
    assert_eq!(Vec::from_iter((0..12).map(|it| state(&format!("a/{it}")))), [Settled; 12]);
    assert_eq!(state("a/low"), Pending);
    stage.fund("a", "10 EUR");
    pass(stage, 3 * SECOND);
    assert_eq!(stage.instruction("b", "a/low").unwrap().state, Settled);
}

#[test]
fn what_a_freeze_has_stopped_settles_by_rank_once_that_is_lifted_after_the_upgrade() {
    SMALL.during(|| {
        let mut stage = recorded("frozen", 7);
        stage.upgrade();
        pass(&mut stage, 3 * SECOND);
        assert_nothing_is_paid(&stage);
        stage.set_account("mint opens a in EUR").unwrap();
        assert_the_high_ones_settle(&mut stage);
    });
}

#[test]
fn what_a_suspension_has_stopped_settles_by_rank_once_that_ends_after_the_upgrade() {
    SMALL.during(|| {
        let mut stage = recorded("suspended", 7);
        stage.upgrade();
        pass(&mut stage, 3 * SECOND);
        assert_nothing_is_paid(&stage);
        let subject = Subject::Party(party("b"));
        stage.govern(&Change::Suspend { subject, is_suspended: false }).unwrap();
        assert_the_high_ones_settle(&mut stage);
    });
}

/// The node's messages are held back, as if it read all this late. So its rescan has listed nothing.
#[test]
fn a_suspension_that_ends_just_after_the_upgrade_wakes_every_rank_without_the_rescan() {
    SMALL.during(|| {
        let mut stage = recorded("suspended", 7);
        let is_stopped = |stage: &Stage| {
            let last = stage.changes("a").into_iter().rfind(|it| it.key == key("a/low"));
            last.unwrap().waiting_for.iter().any(Obstacle::is_suspension)
        };
        stage.delay("a");
        stage.upgrade();
        assert!(is_stopped(&stage));
        let subject = Subject::Party(party("b"));
        stage.govern(&Change::Suspend { subject, is_suspended: false }).unwrap();
        pass(&mut stage, SECOND);
        assert!(!is_stopped(&stage));
        stage.let_through("a");
        assert_the_high_ones_settle(&mut stage);
    });
}

#[test]
fn a_review_that_an_opening_or_a_restoration_had_begun_is_finished_by_rank() {
    for name in ["opening", "restoring"] {
        SMALL.during(|| {
            let mut stage = recorded(name, 7);
            stage.upgrade();
            assert_the_high_ones_settle(&mut stage);
        });
    }
}

/// Their day has just been put off by ten seconds.
#[test]
fn every_row_follows_a_day_that_was_moved_just_before_the_upgrade() {
    SMALL.during(|| {
        let mut stage = recorded("retiming", 7);
        stage.upgrade();
        let span = stage.context("a").calendar().days().last().unwrap().opens_at.since(stage.now());
        pass(&mut stage, span - SECOND);
        assert_nothing_is_paid(&stage);
        assert_the_high_ones_settle(&mut stage);
    });
}

/// `b` and eight accounts of `a` hold 100 GILT each. The coupon `c1` pays a tenth, and some of its register has been
/// filed. The bond is redeemed at par within 20 s. Its issuer has no cash.
#[test]
fn a_register_that_was_half_filed_pays_each_account_once_and_so_does_the_redemption() {
    SMALL.during(|| {
        let mut stage = recorded("register", 7);
        stage.upgrade();
        stage.fund("registrar", "2000 EUR");
        pass(&mut stage, 30 * SECOND);
        for holder in (0..8).map(|it| format!("a/c{it}")).chain(["b".into()]) {
            let held = [("EUR", "mint"), ("GILT", "registrar")];
            assert_eq!(
                held.map(|(what, at)| stage.balance(&holder, what, at)),
                [110, 0],
                "{holder}"
            );
        }
    });
}

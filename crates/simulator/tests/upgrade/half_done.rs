//! What format 7 had barred, or was walking through a page at a time, goes on after the upgrade.
//!
//! But for `register`, `a` holds 120 EUR. It pays `b` 10 in each of `a/0` to `a/11`, which have a high priority,
//! and in `a/low`, which has a low one and an earlier deadline. All are matched.

use base::Scale;
use ledger::Priority;
use seal::Subject;
use stream::wire::Role;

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

/// A standby lists nothing, as if the node had read both late. A new payment of any rank is ready meanwhile.
#[test]
fn a_suspension_that_ends_just_after_the_upgrade_lets_nothing_pass_what_is_not_yet_listed() {
    for priority in [Priority::Low, Priority::Normal, Priority::High] {
        SMALL.during(|| {
            let mut stage = recorded("suspended", 7);
            stage.give_role("a", Role::Standby);
            stage.upgrade();
            let subject = Subject::Party(party("b"));
            stage.govern(&Change::Suspend { subject, is_suspended: false }).unwrap();
            pay_c(&mut stage, priority);
            pass(&mut stage, SECOND);
            assert_nothing_is_paid(&stage);
            stage.cancel("a", "c/new").unwrap();
            stage.give_role("a", Role::Primary);
            assert_the_high_ones_settle(&mut stage);
        });
    }
}

/// Each of the 200 idle ones would take a page of a walk.
#[test]
fn once_all_is_listed_the_first_lifting_holds_up_no_other_payment() {
    SMALL.during(|| {
        let mut stage = recorded("suspended", 7);
        stage.upgrade();
        stage.set_account("a opens a/idle").unwrap();
        for number in 0..200 {
            let idle = trade(&format!("a/idle{number}"), "c pays a 1 EUR");
            stage.instruct_within(Some(HOUR), "a", idle).unwrap();
        }
        stage.set_account("a freezes a/idle").unwrap();
        pass(&mut stage, 2 * SECOND);
        stage.set_account("a opens a/idle").unwrap();
        pay_c(&mut stage, Priority::Low);
        assert_eq!(stage.instruction("a", "c/new").unwrap().state, Settled);
    });
}

fn pay_c(stage: &mut Stage, priority: Priority) {
    let payment = ("c/new", "a pays c 10 EUR");
    instruct(stage, "a", payment, Controls { priority, ..Controls::default() });
    instruct(stage, "c", payment, Controls::default());
    stage.coordinate_within(Some(HOUR), "c/new", &["a", "c"]).unwrap();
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

//! A trade that names its sides commits only with exactly those, and each check is there for a reason.

use models::sides::Weakening::*;
use models::sides::{Binding, NOBODY_ADDED, NOBODY_LEFT_OUT};
use models::{check, refute};

#[test]
fn no_request_splits_or_widens_a_trade_that_names_its_sides() {
    let report = check(Binding(None));
    println!("{report}");
    assert!(report.holds());
}

#[test]
fn without_any_one_check_a_side_can_be_left_out_or_added() {
    let leave_out = [AnyRequest, AnyLeaves, AnyHosts, AnyNeighbours, AnyVoters, AnyHostRole];
    let cases = leave_out.map(|weakening| (weakening, NOBODY_LEFT_OUT));
    for (weakening, promise) in cases.into_iter().chain([(AnyLegs, NOBODY_ADDED)]) {
        let report = refute(Binding(Some(weakening)), promise);
        println!("{weakening:?}: {report}");
        assert!(report.counter_example.is_some(), "{weakening:?}");
    }
}

//! A change takes effect at most once and never over an unseen one, and each part of the rule is needed.

use models::changes::Kind::{BareRelease, Hold, Release};
use models::changes::Weakening::*;
use models::changes::{
    ANSWERS_ARE_TRUE, AT_MOST_ONCE, Changes, HOLDS_GET_THROUGH, NEVER_OVER_UNSEEN,
};
use models::{check, refute};

#[test]
fn no_late_or_repeated_copy_undoes_a_later_change() {
    for second in [Release, BareRelease] {
        for third in [Hold, Release, BareRelease] {
            let report = check(Changes([Hold, second, third], None));
            println!("{second:?}, {third:?}: {report}");
            assert!(report.holds());
        }
    }
}

#[test]
fn without_any_one_part_of_the_rule_a_promise_breaks() {
    for (weakening, promise) in [
        (NoIds, AT_MOST_ONCE),
        (NoIds, ANSWERS_ARE_TRUE),
        (SilentHolds, NEVER_OVER_UNSEEN),
        (Rebases, NEVER_OVER_UNSEEN),
        (HoldsGiveWay, HOLDS_GET_THROUGH),
    ] {
        let report = refute(Changes([Hold, Release, BareRelease], Some(weakening)), promise);
        println!("{weakening:?}: {report}");
        assert!(report.counter_example.is_some(), "{weakening:?}");
    }
}

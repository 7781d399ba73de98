//! A verdict that was made early is still a function of the log, and each rule is there for a reason.

use models::preview::Weakening::*;
use models::preview::{FUNCTION_OF_THE_LOG, NOT_STRANDED, Previews};
use models::{check, refute};

#[test]
fn no_change_of_leader_lets_an_early_verdict_contradict_the_log_or_strand_a_request() {
    let report = check(Previews { epochs: 2, weakening: None });
    println!("{report}");
    assert!(report.holds());
}

#[test]
fn without_any_one_rule_a_verdict_contradicts_the_log_or_never_comes() {
    let contradict =
        [AnyPremise, AnyEpoch, AcrossGaps, Unanchored, PreviewsPastRotation, KeepsPastRotation];
    let cases = contradict.map(|weakening| (weakening, FUNCTION_OF_THE_LOG));
    for (weakening, promise) in cases.into_iter().chain([(DecidesOnce, NOT_STRANDED)]) {
        let report = refute(Previews { epochs: 2, weakening: Some(weakening) }, promise);
        println!("{weakening:?}: {report}");
        assert!(report.counter_example.is_some(), "{weakening:?}");
    }
}

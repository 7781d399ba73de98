//! A netting batch settles whole, once and with cover, whatever its agent does, and each rule is there for a reason.

use models::batch::Weakening::*;
use models::batch::{Batches, CONSENT, NEVER_STUCK, NO_OVERDRAFT, ONCE, ONE_USE, WHOLE};
use models::{check, refute};

#[test]
fn no_batch_of_a_hostile_agent_breaks_a_promise() {
    let report = check(Batches { requests: 2, weakening: None });
    println!("{report}");
    assert!(report.holds());
}

#[test]
fn without_any_one_rule_a_promise_breaks() {
    for (weakening, promise) in [
        (AnyLegs, WHOLE),
        (AnyHeaders, WHOLE),
        (VerdictPerTrade, WHOLE),
        (NoEndorsements, WHOLE),
        (DeadCoordination, CONSENT),
        (HoldStopsOnlyReleases, CONSENT),
        (NoReservation, NO_OVERDRAFT),
        (CreditsInFlight, NO_OVERDRAFT),
        (IdsNotHeld, ONCE),
        (ReleasesKept, ONE_USE),
        (BatchIsAnAttempt, NEVER_STUCK),
        (CrossingIsIgnored, NEVER_STUCK),
    ] {
        let report = refute(Batches { requests: 2, weakening: Some(weakening) }, promise);
        println!("{weakening:?}: {report}");
        assert!(report.counter_example.is_some(), "{weakening:?}");
    }
}

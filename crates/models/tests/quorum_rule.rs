//! The quorum rule lets a replica with an empty disk rejoin while others are away, and no part of it can be left out.
//!
//! Two weakenings need five replicas and two starts, which takes a minute. The example `explore` shows those.

use models::quorum::{
    HEADS_ARE_FRESH, LEASES_ARE_KNOWN, LOSS_CAN_BE_TOLD, NOTHING_LOST, ONE_LEADER, Quorum,
    Snapshot, Subject, Weakening,
};
use models::{check, refute};

const ONE_START: Quorum = Quorum {
    replicas: 5,
    starts: 1,
    keeps_disks: false,
    campaigns: 1,
    terms: 2,
    subject: Subject::Entry,
    snapshot: None,
    weakening: None,
};
const SUBJECTS: [(Subject, &str); 3] = [
    (Subject::Entry, NOTHING_LOST),
    (Subject::Lease, LEASES_ARE_KNOWN),
    (Subject::Head, HEADS_ARE_FRESH),
];

#[track_caller]
fn holds(model: Quorum) {
    let report = check(model);
    println!("{model:?}: {report}");
    assert!(report.holds());
}

#[track_caller]
fn breaks(promise: &'static str, weakening: Weakening, model: Quorum) {
    let report = refute(Quorum { weakening: Some(weakening), ..model }, promise);
    println!("{weakening:?}: {report}");
    assert!(report.counter_example.is_some());
}

#[test]
fn a_replica_that_rejoins_without_all_answers_undoes_no_vote_commit_lease_or_read() {
    for (subject, _) in SUBJECTS {
        holds(Quorum { replicas: 4, campaigns: 2, keeps_disks: true, subject, ..ONE_START });
        holds(Quorum { subject, ..ONE_START });
    }
    holds(Quorum { replicas: 6, ..ONE_START });
    holds(Quorum { replicas: 4, starts: 2, ..ONE_START });
}

#[test]
fn every_promise_breaks_if_a_forgotten_word_goes_on_counting() {
    for weakening in [Weakening::OneAnswerFewer, Weakening::SilentVoters, Weakening::KeepOldWord] {
        breaks(ONE_LEADER, weakening, Quorum { campaigns: 2, ..ONE_START });
        for (subject, promise) in SUBJECTS {
            breaks(promise, weakening, Quorum { subject, ..ONE_START });
        }
    }
}

#[test]
fn a_replica_that_rejoins_must_learn_the_terms_and_the_leases() {
    breaks(HEADS_ARE_FRESH, Weakening::OwnTerm, Quorum { subject: Subject::Head, ..ONE_START });
    breaks(LEASES_ARE_KNOWN, Weakening::OwnLeases, Quorum { subject: Subject::Lease, ..ONE_START });
}

#[test]
fn a_replica_that_has_yet_to_catch_up_must_not_vouch() {
    let two_starts = Quorum { replicas: 4, starts: 2, ..ONE_START };
    breaks(NOTHING_LOST, Weakening::ConfirmedBelowFloor, two_starts);
}

#[test]
fn a_snapshot_that_any_clock_shows_misleads_no_empty_disk() {
    holds(Quorum { replicas: 4, campaigns: 2, snapshot: Some(Snapshot::Shown), ..ONE_START });
}

#[test]
fn no_rule_can_tell_a_snapshot_that_no_clock_shows_from_a_lost_site_and_an_empty_disk() {
    for promise in [LOSS_CAN_BE_TOLD, NOTHING_LOST] {
        let model = Quorum { replicas: 4, snapshot: Some(Snapshot::Unseen), ..ONE_START };
        assert!(refute(model, promise).counter_example.is_some());
    }
}

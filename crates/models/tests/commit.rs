//! The commit keeps its promises, and each of its rules is there for a reason.

use models::commit::Weakening::*;
use models::commit::{
    ALL_OR_NOTHING, Bounds, Commit, EVERYTHING_ENDS, NO_DOUBLE_SPEND, ONE_OUTCOME, SAME_VOTES,
    Scenario, VERDICT_STANDS, Weakening,
};
use models::{check, refute};

const CONTENTION: Bounds =
    Bounds { scenario: Scenario::Contention, requests: 2, ticks: 4, waiting: false };
const WAITING: Bounds = Bounds { waiting: true, ..CONTENTION };
const RETRIES: Bounds = Bounds { scenario: Scenario::Retries, requests: 3, ..CONTENTION };
const HOSTILE: Bounds = Bounds { scenario: Scenario::HostileSealer, ticks: 0, ..CONTENTION };
const ONE_FORGERY: Bounds = Bounds { requests: 1, ..HOSTILE };

#[track_caller]
fn holds(bounds: Bounds) {
    let report = check(Commit::new(bounds, &[]));
    println!("{report}");
    assert!(report.holds());
}

#[track_caller]
fn breaks(promise: &'static str, weakenings: &[Weakening], bounds: Bounds) {
    let report = refute(Commit::new(bounds, weakenings), promise);
    println!("{report}");
    assert!(report.counter_example.is_some());
}

/// Some rules guard the same door, so that it takes the loss of several to open it.
#[track_caller]
fn breaks_only_together(promise: &'static str, weakenings: &[Weakening], bounds: Bounds) {
    breaks(promise, weakenings, bounds);
    for kept in weakenings {
        let rest: Vec<_> = weakenings.iter().copied().filter(|it| it != kept).collect();
        let report = refute(Commit::new(bounds, &rest), promise);
        assert!(report.counter_example.is_none(), "{rest:?} is enough: {report}");
    }
}

#[test]
fn every_promise_holds_when_two_trades_want_one_contract() {
    holds(CONTENTION);
}

#[test]
fn every_promise_holds_if_the_later_trade_waits_for_the_lock() {
    holds(WAITING);
}

#[test]
fn every_promise_holds_through_retries_and_a_reused_id() {
    holds(RETRIES);
    holds(Bounds { waiting: true, ..RETRIES });
}

#[test]
fn every_promise_holds_against_a_hostile_sealer() {
    holds(HOSTILE);
}

#[test]
fn a_late_verdict_in_the_log_is_shown_aborted() {
    breaks(VERDICT_STANDS, &[LateVerdictSequenced], CONTENTION);
}

#[test]
fn a_late_verdict_that_is_also_accepted_spends_a_contract_twice() {
    breaks_only_together(NO_DOUBLE_SPEND, &[LateVerdictSequenced, LateVerdictAccepted], CONTENTION);
}

#[test]
fn a_timeout_by_the_local_clock_splits_a_trade() {
    breaks(ALL_OR_NOTHING, &[LocalClock], CONTENTION);
    breaks(VERDICT_STANDS, &[LocalClock], CONTENTION);
}

#[test]
fn without_a_timeout_a_trade_never_ends() {
    breaks(EVERYTHING_ENDS, &[NoTimeout], CONTENTION);
}

#[test]
fn timers_that_wait_for_a_heartbeat_make_a_replay_vote_differently() {
    breaks(SAME_VOTES, &[TimeFromHeartbeatsOnly], CONTENTION);
}

#[test]
fn a_skipped_lock_spends_a_contract_twice() {
    breaks(NO_DOUBLE_SPEND, &[SkippedLock], CONTENTION);
}

#[test]
fn a_restart_that_forgets_open_requests_splits_a_trade() {
    breaks(ALL_OR_NOTHING, &[LocksNotSaved], CONTENTION);
}

#[test]
fn one_outcome_needs_the_tag_the_short_expiry_and_the_hosts_memory() {
    for weakening in [NoDedupKey, LongExpiry, SendsKnownId] {
        breaks(ONE_OUTCOME, &[weakening], RETRIES);
    }
}

#[test]
fn unless_approvals_name_their_leaves_a_hidden_leg_splits_a_trade() {
    breaks(ALL_OR_NOTHING, &[AnyVoteLeaves], ONE_FORGERY);
}

#[test]
fn three_checks_each_stop_a_sealer_who_shows_its_victim_another_root() {
    breaks_only_together(ALL_OR_NOTHING, &[AnyVerdictRoot, AnyVoteRoot, AnySignature], ONE_FORGERY);
}

#[test]
fn two_checks_each_stop_a_commit_from_reaching_someone_who_had_no_vote() {
    breaks_only_together(ALL_OR_NOTHING, &[AnyVerdictRoot, AnyRecipients], ONE_FORGERY);
}

#[test]
fn trusting_a_cry_of_duplicate_lets_one_confirmer_hide_an_outcome_from_another() {
    breaks(EVERYTHING_ENDS, &[TrustDuplicate], ONE_FORGERY);
}

//! The restart rule keeps its promises, and no part of it can be left out.

use models::restart::{
    Bounds, CATCHES_UP, ELECTS_AGAIN, GIVES_UP_THE_LEAST, NO_FALSE_COMMIT, NOTHING_LOST,
    ONE_LEADER, Restart, Weakening,
};
use models::{check, refute};

const THREE: Bounds = Bounds {
    replicas: 3,
    terms: 1,
    entries: 1,
    delayed: 0,
    recovering: 5,
    asking: 1,
    suspects: 0,
    retires: false,
    remembers: false,
};
const TWO_TERMS: Bounds = Bounds { terms: 2, ..THREE };
const TWO_ENTRIES: Bounds = Bounds { entries: 2, ..TWO_TERMS };
const LATE_MESSAGES: Bounds = Bounds { delayed: 1, asking: 3, ..THREE };
const FIVE: Bounds = Bounds { replicas: 5, ..THREE };
const ALL_LOST: Bounds = Bounds { suspects: 3, ..THREE };
const OLD_DISKS: Bounds = Bounds { remembers: true, ..THREE };

#[track_caller]
fn holds(bounds: Bounds) {
    let report = check(Restart::new(bounds, None));
    println!("{report}");
    assert!(report.holds());
}

/// Each is called with bounds within which the whole rule is shown to hold, here or in the journal.
#[track_caller]
fn breaks(promise: &'static str, weakening: Weakening, bounds: Bounds) {
    let report = refute(Restart::new(bounds, Some(weakening)), promise);
    println!("{report}");
    assert!(report.counter_example.is_some());
}

#[test]
fn three_replicas_are_safe_and_live_across_elections() {
    holds(TWO_ENTRIES);
}

#[test]
fn three_replicas_are_safe_and_live_with_messages_from_before_a_restart() {
    holds(LATE_MESSAGES);
}

#[test]
fn four_replicas_are_safe_and_live() {
    holds(Bounds { replicas: 4, ..THREE });
}

#[test]
fn five_replicas_are_safe_and_live() {
    holds(FIVE);
}

#[test]
fn one_answer_of_two_loses_a_committed_entry() {
    breaks(NOTHING_LOST, Weakening::OneAnswerFewer, TWO_TERMS);
}

#[test]
fn three_answers_of_four_elect_two_leaders() {
    breaks(ONE_LEADER, Weakening::OneAnswerFewer, FIVE);
}

#[test]
fn one_round_loses_a_committed_entry() {
    breaks(NOTHING_LOST, Weakening::OneRound, THREE);
}

#[test]
fn without_the_floor_a_committed_entry_is_lost() {
    breaks(NOTHING_LOST, Weakening::NoFloor, TWO_TERMS);
}

#[test]
fn voting_in_the_adopted_term_elects_two_leaders() {
    breaks(ONE_LEADER, Weakening::VoteInAdoptedTerm, THREE);
}

#[test]
fn without_the_nonce_a_committed_entry_is_lost() {
    breaks(NOTHING_LOST, Weakening::NoNonce, LATE_MESSAGES);
}

#[test]
fn a_leader_that_keeps_the_askers_progress_loses_an_entry_or_strands_the_asker() {
    breaks(NOTHING_LOST, Weakening::KeepProgress, THREE);
    breaks(CATCHES_UP, Weakening::KeepProgress, THREE);
}

#[test]
fn without_asking_again_no_election_may_ever_succeed() {
    breaks(ELECTS_AGAIN, Weakening::NeverAskAgain, THREE);
}

#[test]
fn hearing_a_replicas_earlier_run_loses_a_committed_entry() {
    breaks(NOTHING_LOST, Weakening::HearEarlierRun, LATE_MESSAGES);
}

#[test]
fn a_heartbeat_from_before_the_answer_commits_what_the_replica_lacks() {
    breaks(NO_FALSE_COMMIT, Weakening::ReachLaterRun, LATE_MESSAGES);
}

#[test]
fn a_disk_is_damaged_until_it_reaches_the_floor() {
    breaks(NOTHING_LOST, Weakening::SoundOnceAnswered, THREE);
}

#[test]
fn any_number_of_suspect_disks_halt_the_log_or_lose_nothing_and_an_operator_can_resume_it() {
    holds(ALL_LOST);
}

#[test]
fn going_on_with_a_majority_of_suspect_disks_loses_a_committed_entry() {
    breaks(NOTHING_LOST, Weakening::NeverHalt, ALL_LOST);
}

#[test]
fn a_disk_is_suspect_across_restarts() {
    breaks(NOTHING_LOST, Weakening::SuspectUntilRestart, ALL_LOST);
}

#[test]
fn resuming_from_any_log_but_the_best_gives_up_too_much() {
    breaks(GIVES_UP_THE_LEAST, Weakening::ChooseAnyLog, ALL_LOST);
}

#[test]
fn old_disks_that_a_survivor_remembers_halt_the_log_and_one_alone_does_not() {
    holds(OLD_DISKS);
}

#[test]
fn old_disks_lose_a_committed_entry_unless_a_round_waits_until_each_knows_its_mark() {
    breaks(NOTHING_LOST, Weakening::IgnoreMarks, OLD_DISKS);
    breaks(NOTHING_LOST, Weakening::BelieveTheUnaware, OLD_DISKS);
}

/// That the whole rule holds within these bounds takes too long for a test. The journal has the run.
#[test]
fn with_two_of_five_disks_lost_the_first_rounds_terms_are_needed() {
    let bounds = Bounds { suspects: 2, recovering: 2, ..FIVE };
    breaks(ONE_LEADER, Weakening::TermFromSecondRound, bounds);
}

/// That the whole rule holds within these bounds takes too long for a test. The journal has the run.
#[test]
fn leaving_a_retired_replica_out_without_fencing_it_elects_two_leaders() {
    breaks(ONE_LEADER, Weakening::NoFence, Bounds { retires: true, recovering: 1, ..FIVE });
}

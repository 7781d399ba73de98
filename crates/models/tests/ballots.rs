//! A cold start by ballot loses nothing that was served, and no part of it can be left out.

use models::ballots::{Ballots, Faults, NONE_TURNED_AWAY, NOTHING_LOST, Weakening};
use models::{check, refute};

#[track_caller]
fn holds(replicas: usize, terms: u8, stamps: usize, faults: Faults) {
    let report = check(Ballots { replicas, terms, stamps, faults, weakening: None });
    println!("{replicas} replicas, {terms} terms, {stamps} stamps, {faults:?}: {report}");
    assert!(report.holds());
}

#[track_caller]
fn breaks(replicas: usize, terms: u8, stamps: usize, faults: Faults, weakening: Option<Weakening>) {
    let report = refute(Ballots { replicas, terms, stamps, faults, weakening }, NOTHING_LOST);
    println!("{replicas} replicas, {faults:?}, {weakening:?}: {report}");
    assert!(report.counter_example.is_some());
}

#[test]
fn nothing_that_was_served_is_lost_while_at_most_half_of_the_disks_are_bad() {
    holds(3, 3, 2, Faults::Disks);
    holds(4, 2, 1, Faults::Disks);
    holds(6, 1, 1, Faults::Disks);
}

#[test]
fn nor_if_disks_change_between_the_votes() {
    holds(3, 2, 1, Faults::DisksBetweenVotes);
    holds(4, 2, 1, Faults::DisksBetweenVotes);
}

#[test]
fn four_replicas_lose_nothing_to_a_ghost_and_three_can() {
    holds(4, 2, 1, Faults::Ghost);
    breaks(3, 1, 1, Faults::Ghost, None);
}

#[test]
fn a_commit_that_any_disk_shows_before_a_fork_has_stamped_is_kept() {
    holds(4, 2, 1, Faults::Beyond);
}

/// It takes a tail, its rival, and a stamp after the revived tail, with an election and two cold starts.
#[test]
fn a_disk_is_turned_away_only_if_what_is_decided_is_guessed() {
    let (faults, weakening) = (Faults::DisksWhileAllAreDown, Some(Weakening::GuessFromEpochs));
    let guessing = Ballots { replicas: 3, terms: 3, stamps: 3, faults, weakening };
    let report = refute(guessing, NONE_TURNED_AWAY);
    println!("{report}");
    assert!(report.counter_example.is_some());
    holds(3, 3, 3, faults);
}

#[test]
fn each_rule_is_needed() {
    use Weakening::*;
    breaks(4, 2, 1, Faults::Beyond, Some(RankByTerm));
    breaks(4, 2, 1, Faults::Beyond, Some(JoinAlone));
    breaks(3, 3, 2, Faults::Disks, Some(ServeAtElection));
    breaks(3, 2, 1, Faults::DisksBetweenVotes, Some(OneRound));
    breaks(4, 1, 1, Faults::Disks, Some(OneAbsent));
}

//! The prefix rule lets an even count of replicas survive an unseen snapshot, and no part of it can be left out.

use models::prefix::{ELECTS_AGAIN, NOTHING_LOST, Prefix, Weakening};
use models::{check, refute};

#[track_caller]
fn breaks(promise: &'static str, replicas: usize, weakening: Option<Weakening>) {
    let report = refute(Prefix { replicas, entries: 3, terms: 1, weakening }, promise);
    println!("{replicas} replicas, {weakening:?}: {report}");
    assert!(report.counter_example.is_some());
}

#[test]
fn four_or_six_replicas_lose_no_commit_and_elect_a_leader_without_the_machine_that_was_put_back() {
    for (replicas, entries, terms) in [(4, 3, 2), (4, 4, 1), (6, 3, 1)] {
        let report = check(Prefix { replicas, entries, terms, weakening: None });
        println!("{replicas} replicas: {report}");
        assert!(report.holds());
    }
}

#[test]
fn an_even_count_loses_a_commit_if_length_or_a_single_rival_decides() {
    for replicas in [4, 6] {
        breaks(NOTHING_LOST, replicas, Some(Weakening::ByLength));
        breaks(NOTHING_LOST, replicas, Some(Weakening::DropForAnyRival));
    }
}

#[test]
fn the_log_halts_unless_diverging_votes_count_and_ruled_out_entries_go() {
    for replicas in [4, 6] {
        breaks(ELECTS_AGAIN, replicas, Some(Weakening::OnlyPrefixes));
        breaks(ELECTS_AGAIN, replicas, Some(Weakening::KeepRuledOut));
    }
}

#[test]
fn the_rule_would_not_save_three_or_five_replicas() {
    for replicas in [3, 5] {
        breaks(NOTHING_LOST, replicas, None);
    }
}

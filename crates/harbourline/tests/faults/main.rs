//! Each fault, on each kind of node, on real processes under load.
//!
//! Every test has `replay` check all the guarantees, and `run::survive` check that the fault was real.

mod run;
mod stalls;
#[path = "../support/mod.rs"]
mod support;

use run::{Run, survive};

const AT_MS: u64 = 3000;
/// Well past the decision timeout.
const FOR_MS: u64 = 4000;

/// A module with a test for each fault on one target, which also checks `$promise` of the run.
macro_rules! each_fault {
    ($module:ident, $sequencers:literal, $node:literal, [$($action:ident),+], $promise:expr) => {
        mod $module {
            use super::*;
            $(
                #[test]
                fn $action() {
                    $promise(&survive($sequencers, &[(AT_MS, stringify!($action), $node, FOR_MS)]));
                }
            )+
        }
    };
}

each_fault!(
    others_trade_on_and_a_participant_recovers_from,
    3,
    "p-solo",
    [pause, kill, cut, wipe, rollback],
    only_solo_stops
);
each_fault!(
    a_twin_takes_over_and_a_replica_recovers_from,
    3,
    "p-twin/0",
    [pause, kill, cut, wipe, rollback, slow, stutter],
    trading_goes_on
);
each_fault!(
    another_leads_and_the_leader_recovers_from,
    3,
    "sequencer-leader",
    [pause, kill, cut, wipe, rollback, corrupt, slow, stutter],
    trading_goes_on
);
each_fault!(
    trading_goes_on_and_a_follower_recovers_from,
    3,
    "sequencer-follower",
    [pause, kill, cut, wipe, rollback, corrupt, slow, stutter],
    trading_goes_on
);
each_fault!(
    trading_goes_on_and_a_mediator_recovers_from,
    3,
    "mediator",
    [pause, kill, cut, wipe, rollback, stutter],
    trading_goes_on
);
each_fault!(
    nothing_commits_until_the_mediators_recover_from,
    3,
    "mediators",
    [pause, kill, cut],
    trading_stops
);
each_fault!(
    members_say_that_they_wait_until_the_sequencers_recover_from,
    3,
    "sequencers",
    [pause, kill, cut],
    members_wait
);
each_fault!(the_whole_cluster_recovers_from, 3, "all", [pause, kill, cut], trading_stops);
each_fault!(
    the_leader_of_five_recovers_from,
    5,
    "sequencer-leader",
    [cut, wipe, rollback],
    trading_goes_on
);
each_fault!(five_sequencers_recover_from, 5, "sequencers", [kill], members_wait);

fn trading_goes_on(run: &Run) {
    assert!(run.traded_meanwhile("twin"));
}

fn only_solo_stops(run: &Run) {
    assert!(run.traded_meanwhile("other") && !run.traded_meanwhile("solo"));
}

fn trading_stops(run: &Run) {
    assert!(!run.traded_meanwhile("mint"));
}

fn members_wait(run: &Run) {
    trading_stops(run);
    for member in [run.named("p-"), run.named("mediator-")].concat() {
        run.check_waited(&member, "a sequencer");
    }
}

#[test]
fn both_replicas_of_a_participant_recover_from_losing_their_disks() {
    survive(3, &[(AT_MS, "wipe", "p-twin", FOR_MS)]);
}

#[test]
fn five_sequencers_order_trades_with_two_away() {
    let faults = [
        (AT_MS, "kill", "sequencer-leader", FOR_MS + 1000),
        (AT_MS + 20, "cut", "sequencer-follower", FOR_MS + 1000),
    ];
    trading_goes_on(&survive(5, &faults));
}

/// It may have forgotten a verdict that only the paused leader has.
#[test]
fn a_wiped_follower_waits_for_the_paused_leader_and_names_it() {
    let faults = [
        (AT_MS, "wipe", "sequencer-follower", 3000),
        (AT_MS + 2000, "pause", "sequencer-leader", FOR_MS + 1000),
    ];
    let run = survive(3, &faults);
    let (wiped, paused) = (&run.faults[0].nodes[0], &run.faults[1].nodes[0]);
    run.check_waited(wiped, &format!("{paused} to answer"));
}

#[test]
fn a_leader_with_an_old_disk_loses_nothing_that_a_cut_off_follower_missed() {
    let faults = [
        (AT_MS, "cut", "sequencer-follower", FOR_MS),
        (AT_MS + 1000, "rollback", "sequencer-leader", 3000),
    ];
    survive(3, &faults);
}

#[test]
fn the_issuer_recovers_from_a_wipe_while_no_sequencer_runs() {
    let faults =
        [(AT_MS, "wipe", "p-mint", 3000), (AT_MS + 20, "kill", "sequencers", FOR_MS + 1000)];
    survive(3, &faults).check_waited("p-mint", "a sequencer");
}

#[test]
fn a_node_of_each_kind_may_fail_at_once() {
    let faults = [
        (AT_MS, "rollback", "p-solo", FOR_MS),
        (AT_MS + 10, "kill", "mediator", FOR_MS),
        (AT_MS + 20, "wipe", "sequencer-leader", FOR_MS),
        (AT_MS + 30, "cut", "p-twin/0", FOR_MS),
    ];
    survive(3, &faults);
}

/// The second wipe waits its turn, so nobody knows when it will begin. A paused node holds only the
/// trades that were sent before it was found silent, and only until they time out. So the sleepers
/// take turns, each before the last one's trades are over, for as long as `p-solo` is paused.
#[test]
fn the_log_survives_one_lost_disk_after_another() {
    let faults = [
        (AT_MS, "wipe", "sequencer-follower", 3000),
        (AT_MS + 20, "wipe", "sequencer-leader", 3000),
        (AT_MS + 30, "pause", "p-solo", 7000),
        (AT_MS + 2000, "pause", "p-sleeper-1", 3000),
        (AT_MS + 3500, "pause", "p-sleeper-2", 3000),
        (AT_MS + 5000, "pause", "p-sleeper-3", 3000),
    ];
    let run = survive(3, &faults);
    let (first, second) = (&run.faults[0], &run.faults[1]);
    let ready_ms = first.began_ms + first.for_ms + first.ready_after_ms.unwrap();
    assert!(second.began_ms + 1.0 >= ready_ms, "two disks were damaged at once");
    assert!(run.trades_undecided_in_log(second) > 0, "the log held no open trade: {second:?}");
}

//! The seeds that every change must pass. `harbourline simulate` runs many more.

use std::num::NonZeroUsize;

use harbourline_simulator::{
    ACCOUNT_SEEDS, COMBINED_SEEDS, CONTROL_SEEDS, COUNCIL_SEEDS, CRAMPED_SEEDS, DAMAGE_SEEDS,
    DISASTER_SEEDS, EVENT_SEEDS, FIRST_BINDING_SEED, FIRST_EVEN_SEED, FIRST_GOVERNED_DISASTER_SEED,
    FIRST_GOVERNED_SEED, FIRST_MIXING_SEED, FIRST_RECONCILING_SEED, FIRST_SETTLE_BY_SEED,
    FIRST_STORAGE_SEED, FIRST_STRAGGLER_SEED, FIRST_THIEVING_SEED, Fault, GOVERNED_OFFER_SEEDS,
    Group, HIDING_SEEDS, HOSTILE_AGENT_SEEDS, LONE_LEADER_SEEDS, LONG_OUTAGE_SEEDS, MOVING_SEEDS,
    NETTED_OFFER_SEEDS, NETTING_SEEDS, OFFER_SEEDS, OLD_DISK_SEEDS, OUTAGE_SEEDS, PREVIEW_SEEDS,
    PRUNED_HIDING_SEEDS, PUT_BACK_SEEDS, QUOTA_SEEDS, RECYCLING_SEEDS, SECOND_DISASTER_SEEDS,
    SITE_SEEDS, SLOW_RESUMPTION_SEEDS, Sweep, TANGLED_DISASTER_SEEDS, UNREADABLE_SEEDS,
    UPGRADE_SEEDS, seeds_of_every_kind, sweep,
};

fn passing(seeds: impl IntoIterator<Item = u64>, threads: usize) -> Sweep {
    let threads = NonZeroUsize::new(threads).expect("at least one");
    let sweep = sweep(&Vec::from_iter(seeds), threads, |_| {});
    assert!(sweep.failures.is_empty(), "{:#?}", sweep.failures);
    sweep
}

/// Runs the first `count` of these seeds, which must have exercised all that is `named`.
fn exercising(seeds: impl Iterator<Item = u64>, count: usize, named: &[(Group, &'static str)]) {
    let tally = passing(seeds.take(count), 4).tally;
    for (group, name) in named {
        assert!(tally.get(*group, name) > 0, "no run exercised: {name}");
    }
}

#[test]
fn every_guarantee_holds_with_any_features_under_any_faults_and_with_tiny_bounds() {
    exercising(
        FIRST_EVEN_SEED + COMBINED_SEEDS.start..,
        48,
        &[
            (Group::Calls, "upgrades"),
            (Group::Calls, "late copies of changes"),
            (Group::Calls, "both roles in one notice"),
            (Group::Calls, "barriers that served several calls"),
            (Group::Calls, "batches that were booked later"),
            (Group::Calls, "lost answers to changes"),
            (Group::Calls, "releases given up for a hold"),
            (Group::Instructions, "settled on a day that was brought forward"),
            (Group::Instructions, "settled on a day that was put off"),
            (Group::Offers, "settled in a batch"),
            (Group::Attacks, "commits that a thief approved"),
            (Group::Recovery, "disasters that lost commits"),
            (Group::Recovery, "changes that thaw mandates"),
            (Group::Recovery, "desks' calls that were made again"),
        ],
    );
    exercising(COMBINED_SEEDS, 12, &[]);
}

#[test]
fn every_guarantee_holds_while_a_ledger_of_the_oldest_format_is_upgraded() {
    exercising(
        UPGRADE_SEEDS,
        60,
        &[
            (Group::Calls, "upgrades"),
            (Group::Faults, "torn write"),
            (Group::Recovery, "segments read from the archive"),
        ],
    );
}

#[test]
fn nothing_settles_early_or_on_hold_and_nothing_funded_and_due_is_left_waiting() {
    exercising(
        CONTROL_SEEDS,
        100,
        &[
            (Group::Calls, "calendars set"),
            (Group::Instructions, "settled on a date"),
            (Group::Checked, "payments beside a high priority"),
            (Group::Instructions, "settled after a hold"),
            (Group::Instructions, "new deadlines confirmed"),
            (Group::Attacks, "an attempt before its date or on hold"),
            (Group::Recovery, "backups restored"),
            (Group::Recovery, "disasters after which trades commit"),
        ],
    );
}

#[test]
fn no_account_funds_another_no_frozen_one_is_debited_and_no_stranger_learns_a_name() {
    let named = [
        "credits of frozen accounts",
        "debits after an opening",
        "debits that a freeze waited for",
        "freezes that were lost",
        "closures",
        "ACCOUNT_NOT_EMPTY",
        "ID_CONFLICT",
        "NOT_ISSUER",
        "second parts",
        "trades settled in a batch",
        "deliveries to the hostile member",
        "names kept from a member",
    ];
    // The rarest comes about five times in 60 runs, and so may miss one such block.
    let tally = passing(ACCOUNT_SEEDS.take(120), 4).tally;
    for name in named {
        assert!(tally.get(Group::Accounts, name) >= 2, "under once in 60 runs: {name}");
    }
}

#[test]
fn an_event_pays_each_account_once_and_takes_a_holding_only_for_its_price() {
    let named = [
        "coupons paid",
        "holdings redeemed",
        "lots redeemed",
        "holdings left, as they are worth less than a unit",
        "paid although a holder is silent",
        "paid after a resumption",
        "left frozen",
        "cancelled",
        "TOO_LATE",
        "NOT_ISSUER",
    ];
    exercising(EVENT_SEEDS, 40, &named.map(|it| (Group::Events, it)));
}

#[test]
fn every_ring_that_allows_netting_settles_and_no_other_trade_is_netted() {
    exercising(
        NETTING_SEEDS,
        60,
        &[
            (Group::Instructions, "settled in a batch"),
            (Group::Instructions, "settled after a hold"),
            (Group::Recovery, "backups restored"),
        ],
    );
}

#[test]
fn a_hostile_agent_splits_no_batch_settles_nothing_twice_and_strands_no_funded_trade() {
    exercising(
        HOSTILE_AGENT_SEEDS,
        200,
        &[
            (Group::Checked, "batches of a hostile agent committed"),
            (Group::Attacks, "a batch with a trade hidden"),
            (Group::Attacks, "a batch without the mediator"),
            (Group::Attacks, "a batch of old releases"),
            (Group::Recovery, "backups restored"),
        ],
    );
}

#[test]
fn rings_of_offers_settle_and_netted_offers_keep_their_promises_under_faults() {
    exercising(
        NETTED_OFFER_SEEDS,
        48,
        &[
            (Group::Offers, "settled in a batch"),
            (Group::Offers, "settled in a ring"),
            (Group::Offers, "settled in parts"),
            (Group::Offers, "cancelled by both sides"),
            (Group::Recovery, "backups restored"),
        ],
    );
}

#[test]
fn offers_keep_their_promises_under_faults_and_against_a_hostile_counterparty() {
    exercising(
        OFFER_SEEDS,
        80,
        &[
            (Group::Offers, "settled in parts"),
            (Group::Offers, "settled within a tolerance"),
            (Group::Offers, "settled with the hostile member"),
            (Group::Offers, "cancelled by both sides"),
            (Group::Offers, "unmatched again"),
            (Group::Offers, "expired"),
            (Group::Recovery, "disasters that lost commits"),
        ],
    );
}

#[test]
fn offers_keep_their_promises_across_rotations_suspensions_and_calendars() {
    let named = ["keys rotated", "suspensions ended", "calendars set"].map(|it| (Group::Calls, it));
    exercising(GOVERNED_OFFER_SEEDS, 45, &[&named[..], &[(Group::Offers, "settled")]].concat());
}

#[test]
fn every_guarantee_holds_under_every_kind_of_fault() {
    let repaired: u64 = [0..900, 900..1800].map(disks_repaired_under_every_fault).iter().sum();
    assert!(repaired > 1900, "too few: {repaired}");
}

/// Two in five of the seeds prune their history, which hides some of it from the checks. That leaves 540 of 900.
/// A run has no more faults for there being more kinds, so each new kind needs more seeds.
fn disks_repaired_under_every_fault(seeds: std::ops::Range<u64>) -> u64 {
    let tally = passing(seeds, 8).tally;
    let faults = Fault::ALL.iter().map(|fault| (Group::Faults, fault.name()));
    for (group, name) in faults.chain([
        (Group::Runs, "with five sequencers"),
        (Group::Runs, "with a pruned log"),
        (Group::Runs, "with a node that limps for ever"),
        (Group::Faults, "torn write"),
        (Group::Recovery, "leaders that found that they limp"),
        (Group::Recovery, "followers that found that they limp"),
        (Group::Recovery, "outboxes invited to a front"),
        (Group::Recovery, "outboxes reopened at their fronts"),
        (Group::Recovery, "sequencer disks repaired"),
        (Group::Recovery, "segments read from the archive"),
        (Group::Recovery, "steps that pruned history"),
        (Group::Calls, "answered from pruned history"),
        (Group::Calls, "decision timeouts changed"),
        (Group::Calls, "plain submissions"),
        (Group::Calls, "sealed submissions"),
        (Group::Calls, "coordinations"),
        (Group::Calls, "conflicting ids"),
        (Group::Calls, "turned away for a silent node"),
        (Group::Calls, "left in doubt after a send"),
        (Group::Outcomes, "refused"),
        (Group::Outcomes, "TIMED_OUT"),
        (Group::Outcomes, "INSUFFICIENT_FUNDS"),
        (Group::Outcomes, "UNKNOWN_LOT"),
        (Group::Mandates, "a mandate"),
        (Group::Mandates, "a mandate that has not expired"),
        (Group::Mandates, "a right"),
        (Group::Mandates, "room in the limit"),
        (Group::Mandates, "room in the total limit"),
        (Group::Checked, "receipts verified"),
        (Group::Checked, "votes cast again"),
        (Group::Checked, "envelopes of several votes"),
        (Group::Checked, "verdicts made early"),
    ]) {
        assert!(tally.get(group, name) > 0, "no run exercised: {name}");
    }
    assert!(tally.get(Group::Outcomes, "committed") > 5 * 900, "too little committed: {tally:?}");
    tally.get(Group::Recovery, "sequencer disks repaired")
}

#[test]
fn every_guarantee_holds_in_every_kind_of_run_with_four_or_six_sequencers() {
    let seeds = seeds_of_every_kind(0).filter(|seed| {
        seed.checked_sub(FIRST_EVEN_SEED).is_some_and(|it| !COMBINED_SEEDS.contains(&it))
    });
    let tally = passing(seeds.take(224), 4).tally;
    for (group, name) in [
        (Group::Runs, "with four sequencers"),
        (Group::Runs, "with six sequencers"),
        (Group::Recovery, "sequencer disks repaired"),
        (Group::Recovery, "disasters after which trades commit"),
        (Group::Recovery, "orders to retire or reinstate that took effect"),
    ] {
        assert!(tally.get(group, name) > 0, "no run exercised: {name}");
    }
}

#[test]
fn every_guarantee_holds_while_the_registry_changes() {
    let tally = passing(FIRST_GOVERNED_SEED..FIRST_GOVERNED_SEED + 200, 4).tally;
    for (group, name) in [
        (Group::Calls, "participants admitted"),
        (Group::Calls, "parties added"),
        (Group::Calls, "instruments added"),
        (Group::Calls, "names added together"),
        (Group::Calls, "proposals that outlasted a change"),
        (Group::Calls, "keys rotated"),
        (Group::Calls, "decision timeouts changed"),
        (Group::Calls, "turned away for an old registry"),
        (Group::Recovery, "backups restored"),
        (Group::Recovery, "mediators left behind by pruning"),
        (Group::Checked, "votes cast again"),
    ] {
        assert!(tally.get(group, name) > 0, "no run exercised: {name}");
    }
    assert!(tally.get(Group::Outcomes, "committed") > 5 * 200, "too little committed: {tally:?}");
}

#[test]
fn no_suspension_splits_a_trade_while_a_quorum_governs() {
    let tally = passing(COUNCIL_SEEDS.take(120), 4).tally;
    for (group, name) in [
        (Group::Calls, "members suspended"),
        (Group::Calls, "parties suspended"),
        (Group::Calls, "instruments suspended"),
        (Group::Outcomes, "SUSPENDED"),
        (Group::Checked, "commits that a suspension overtook"),
    ] {
        assert!(tally.get(group, name) > 0, "no run exercised: {name}");
    }
    assert_eq!(tally.get(Group::Calls, "governors replaced"), 120);
}

#[test]
fn no_member_outruns_its_quota_or_holds_the_archive_once_it_is_released() {
    let tally = passing(QUOTA_SEEDS.take(60), 4).tally;
    for (group, name) in [
        (Group::Calls, "turned away for the quota"),
        (Group::Checked, "members that came close to their quotas"),
    ] {
        assert!(tally.get(group, name) > 0, "no run exercised: {name}");
    }
    assert_eq!(tally.get(Group::Calls, "releases of the archive"), 60);
    assert_eq!(tally.get(Group::Runs, "with a pruned log"), 60);
}

#[test]
fn no_fault_makes_reconciliation_raise_a_false_alarm() {
    let tally = passing((FIRST_RECONCILING_SEED..).take(120), 4).tally;
    assert!(tally.get(Group::Checked, "accounts reconciled") > 10 * 120, "too few: {tally:?}");
    for name in ["backups restored", "steps that pruned history"] {
        assert!(tally.get(Group::Recovery, name) > 0, "no run exercised: {name}");
    }
    assert!(tally.get(Group::Runs, "with twins") > 0);
}

#[test]
fn an_instruction_settles_by_itself_and_at_most_once_under_every_kind_of_fault() {
    let tally = passing(FIRST_SETTLE_BY_SEED..FIRST_SETTLE_BY_SEED + 200, 4).tally;
    let states =
        ["unmatched", "mismatched", "pending", "settled", "failed", "cancelled", "expired"];
    for name in states.into_iter().chain(["TOO_LATE", "settled by a later attempt"]) {
        assert!(tally.get(Group::Instructions, name) > 0, "no run exercised: {name}");
    }
}

#[test]
fn an_id_has_one_outcome_by_whatever_ways_it_is_handed_in() {
    let tally = passing((FIRST_MIXING_SEED..).take(200), 4).tally;
    for name in ["ID_CONFLICT", "CANCELLED", "seen to be over"] {
        assert!(tally.get(Group::Instructions, name) > 0, "no run exercised: {name}");
    }
    let at_once = tally.get(Group::Instructions, "settled by the way that fails at once");
    assert!(at_once > 40, "too few: {tally:?}");
}

#[test]
fn a_trade_commits_only_as_the_whole_that_every_side_meant() {
    let tally = passing((FIRST_BINDING_SEED..).take(120), 4).tally;
    for (group, name) in [
        (Group::Instructions, "a coordinator names only one group"),
        (Group::Instructions, "groups that share no leg name no sides"),
        (Group::Instructions, "a side names one side too many"),
        (Group::Instructions, "a side gives another secret"),
        (Group::Instructions, "only some sides name the sides"),
        (Group::Instructions, "settled"),
        (Group::Calls, "coordinations that make no whole trade"),
        (Group::Attacks, "named sides left out"),
        (Group::Attacks, "a side added that nobody named"),
    ] {
        assert!(tally.get(group, name) > 0, "no run exercised: {name}");
    }
}

#[test]
fn every_guarantee_holds_in_many_runs_with_every_fault() {
    let tally = passing((4_000_000_000..).take(900), 4).tally;
    let faults = Fault::ALL.iter().map(|fault| (Group::Faults, fault.name()));
    for (group, name) in faults {
        assert!(tally.get(group, name) > 0, "no run exercised: {name}");
    }
    assert!(tally.get(Group::Outcomes, "committed") > 5 * 900, "too little committed: {tally:?}");
    assert!(tally.get(Group::Recovery, "sequencer disks repaired") > 900, "too few: {tally:?}");
}

#[test]
fn nodes_catch_up_and_the_archive_heals_after_slow_restores_and_the_wrong_object_store() {
    let tally = passing((FIRST_STORAGE_SEED..).take(150), 4).tally;
    let swaps = Fault::SWAPS.iter().map(|fault| (Group::Faults, fault.name()));
    let recovery = ["backups restored", "promises held back", "alarms of a gap in the archive"];
    for (group, name) in swaps.chain(recovery.map(|name| (Group::Recovery, name))) {
        assert!(tally.get(group, name) > 0, "no run exercised: {name}");
    }
}

#[test]
fn a_participant_that_is_far_behind_catches_up_although_the_object_store_is_lost() {
    let tally = passing((FIRST_STRAGGLER_SEED..).take(40), 4).tally;
    assert!(tally.get(Group::Recovery, "alarms of a gap in the archive") > 0);
}

#[test]
fn nodes_go_on_and_agree_while_thieves_vote_with_their_keys() {
    let tally = passing((FIRST_THIEVING_SEED..).take(120), 4).tally;
    assert!(tally.get(Group::Attacks, "commits that a thief approved") > 120, "too few: {tally:?}");
    assert!(tally.get(Group::Checked, "accounts reconciled") > 120, "too few: {tally:?}");
    assert!(tally.get(Group::Recovery, "backups restored") > 0);
}

#[test]
fn nodes_get_the_legs_that_thieves_kept_from_them_under_every_fault() {
    let tally = passing(HIDING_SEEDS.take(60), 4).tally;
    assert!(tally.get(Group::Attacks, "holds for missing legs") > 60, "too few: {tally:?}");
    assert!(tally.get(Group::Checked, "accounts reconciled") > 60, "too few: {tally:?}");
    assert!(tally.get(Group::Recovery, "backups restored") > 0);
}

#[test]
fn no_early_verdict_is_sequenced_once_a_change_of_leader_has_lost_its_votes() {
    let tally = passing(PREVIEW_SEEDS.take(60), 4).tally;
    assert!(tally.get(Group::Recovery, "early verdicts whose votes were lost") > 30, "{tally:?}");
    assert!(tally.get(Group::Outcomes, "committed") > 60, "too little committed: {tally:?}");
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed-seeds.txt").lines();
    let seeds = lines.filter_map(|line| line.split('#').next()?.split_whitespace().next());
    passing(seeds.map(|seed| seed.parse().expect("a line begins with a seed")), 4);
}

#[test]
fn every_guarantee_holds_when_writes_over_recycled_files_are_torn() {
    let tally = passing(RECYCLING_SEEDS.take(40), 4).tally;
    assert!(tally.get(Group::Faults, "power lost while a recycled file was written") > 0);
}

#[test]
fn a_seed_replays_exactly_whatever_ran_before_or_beside_it() {
    let alone = passing(1000..1024, 1);
    assert_eq!(alone, passing((1000..1024).rev(), 4));
    assert_ne!(alone.digest, passing(1000..1023, 4).digest);
}

#[test]
fn after_most_disks_are_lost_the_ledger_stops_loudly_and_an_operator_brings_all_to_agree() {
    let tally = passing(DISASTER_SEEDS.take(150), 4).tally;
    for name in [
        "halts for a majority of empty disks",
        "members that found the log forked",
        "offers to resume from a replica's log",
        "offers to resume from the archive",
        "stores of an abandoned history set aside",
        "disasters that lost commits",
        "disasters after which the clients' record holds",
    ] {
        assert!(tally.get(Group::Recovery, name) > 0, "no run exercised: {name}");
    }
    let recovered = tally.get(Group::Recovery, "disasters after which trades commit");
    assert_eq!(recovered, 150);
}

#[test]
fn any_one_witness_halts_old_disks_before_anything_is_ordered_or_served() {
    let tally = passing(OLD_DISK_SEEDS.take(45).chain([OLD_DISK_SEEDS.start + 266]), 4).tally;
    for name in [
        "halts for old disks, on a survivor's word",
        "halts for old disks, on the object store's word",
        "halts for old disks, on a member's word",
        "halts for old disks, after waiting for a witness",
        "disasters after which the clients' record holds",
    ] {
        assert!(tally.get(Group::Recovery, name) > 0, "no run exercised: {name}");
    }
}

#[test]
fn a_resumed_log_goes_on_through_pauses_and_losses_of_power_without_a_second_order() {
    let tally = passing(SLOW_RESUMPTION_SEEDS.take(30), 4).tally;
    assert!(tally.get(Group::Recovery, "resumptions that were hindered") > 20, "{tally:?}");
}

#[test]
fn all_agree_after_a_disaster_that_follows_faults_of_the_object_store_and_undoes_a_rotation() {
    let tally = passing((FIRST_GOVERNED_DISASTER_SEED..).take(50), 4).tally;
    let recovered = tally.get(Group::Recovery, "disasters after which trades commit");
    assert_eq!(recovered, 50);
}

#[test]
fn a_replica_that_is_moved_or_retired_while_it_runs_makes_no_second_majority() {
    let named = [
        (Group::Faults, "splits with a machine of one replica on each side"),
        (Group::Recovery, "orders to retire or reinstate that took effect"),
    ];
    exercising(MOVING_SEEDS, 40, &named);
}

#[test]
fn nodes_recover_from_want_of_room_and_from_links_that_drop_large_packets() {
    let named = [
        (Group::Faults, Fault::StoreFull.name()),
        (Group::Faults, Fault::StoreAwayFromOne.name()),
        (Group::Faults, "message lost for its size"),
        (Group::Recovery, "stores closed for want of room"),
    ];
    exercising(CRAMPED_SEEDS, 30, &named);
}

#[test]
fn no_damaged_object_is_believed_and_the_archive_and_the_backups_heal() {
    let named = [
        (Group::Faults, Fault::ObjectAltered.name()),
        (Group::Faults, Fault::ObjectCutShort.name()),
        (Group::Recovery, "backups restored"),
    ];
    exercising(DAMAGE_SEEDS, 30, &named);
}

#[test]
fn no_object_that_cannot_be_read_is_taken_for_damaged_or_lost() {
    let named =
        [(Group::Faults, Fault::ObjectUnreadable.name()), (Group::Recovery, "backups restored")];
    exercising(UNREADABLE_SEEDS, 20, &named);
}

#[test]
fn instructions_settle_in_time_during_an_outage_that_does_not_end() {
    exercising(OUTAGE_SEEDS, 24, &[(Group::Instructions, "that had to settle in time")]);
}

#[test]
fn the_time_is_right_after_every_process_has_been_down_or_frozen() {
    exercising(LONG_OUTAGE_SEEDS, 30, &[(Group::Faults, Fault::LongOutage.name())]);
}

#[test]
fn a_disk_that_is_put_back_saves_what_it_holds_unless_that_has_been_given_up() {
    let named = [
        (Group::Faults, "disasters in which lost disks were put back"),
        (Group::Recovery, "disks of an abandoned history turned away"),
    ];
    exercising(PUT_BACK_SEEDS, 30, &named);
}

#[test]
fn a_second_disaster_brings_back_nothing_that_the_first_gave_up() {
    exercising(SECOND_DISASTER_SEEDS, 16, &[(Group::Recovery, "disasters that lost commits")]);
}

#[test]
fn nodes_get_their_legs_or_a_waiver_while_history_is_pruned() {
    let named = [
        (Group::Attacks, "holds for missing legs"),
        (Group::Recovery, "steps that pruned history"),
    ];
    exercising(PRUNED_HIDING_SEEDS, 20, &named);
}

#[test]
fn neither_a_deposed_leader_nor_an_order_that_was_cut_short_misleads_the_operator() {
    let named = [
        (Group::Faults, "leaders deposed just before a disaster"),
        (Group::Faults, "disks lost with the order to resume"),
    ];
    exercising(TANGLED_DISASTER_SEEDS, 30, &named);
}

#[test]
fn the_log_goes_on_after_a_leader_has_lost_entries_that_it_alone_had_synced() {
    exercising(LONE_LEADER_SEEDS, 30, &[(Group::Faults, Fault::LoneLeader.name())]);
}

#[test]
fn the_log_goes_on_when_a_site_is_lost_and_each_survivor_then_fails_for_a_while() {
    for first in [SITE_SEEDS.start, FIRST_EVEN_SEED + SITE_SEEDS.start] {
        exercising(first..u64::MAX, 10, &[(Group::Faults, "mishaps after the loss of a site")]);
    }
}

/// These two stand for the runs of bugs 551 and 552 only until the dice shift. The sequencer has directed tests.
#[test]
fn a_disk_that_turns_up_after_old_disks_have_gone_on_ends_no_other_replica() {
    passing([58_070_000_786], 1);
}

#[test]
fn the_operator_is_not_asked_to_give_up_what_a_deposed_leaders_successor_has_on_its_disk() {
    passing([58_070_000_904], 1);
}

/// These stand for the runs of bug 935 only until the dice shift.
#[test]
fn a_log_for_which_no_witness_can_vouch_goes_on_once_the_operator_follows_the_guide() {
    passing([10_580_000_657, 52_080_000_416, 52_080_000_912], 1);
}

/// The dice have shifted since this seed failed. The backups' own tests stage its cause.
#[test]
fn a_member_with_new_keys_comes_back_though_the_log_was_resumed_from_before_its_vouched_backups() {
    let failures = sweep(&[58_081_000_516], NonZeroUsize::MIN, |_| {}).failures;
    assert!(failures.is_empty(), "{failures:#?}");
}

/// The dice have shifted since this seed failed. The sequencer's own tests stage its cause.
#[test]
fn a_real_disk_that_is_put_back_among_old_ones_keeps_its_commits() {
    passing([55_001_470_166], 1);
}

#[test]
fn a_funded_instruction_gets_its_next_attempt_after_faults_and_a_rotation() {
    passing([131_001_470_312, 152_001_470_187], 2);
}

#[test]
fn a_robbed_node_that_gets_an_old_disk_between_rotations_keeps_its_anchor() {
    passing([57_001_470_342], 1);
}

/// The dice have shifted since this seed failed. Bug 1533 is open, and its script shows it.
#[test]
fn a_survivor_of_four_sequencers_becomes_ready_without_a_witness() {
    passing([160_001_470_590], 1);
}

/// Bugs 3770 and 3771.
#[test]
fn nobody_goes_on_waiting_for_a_party_that_has_expired() {
    passing([3_000_000_182, 170_000_000_004], 2);
}

/// These have such a commit only until the dice shift.
#[test]
fn the_record_holds_if_a_hostile_coordinator_adds_a_leg_that_concerns_nobody_else() {
    passing([893, 1_242, 1_437].map(|it| FIRST_EVEN_SEED + COMBINED_SEEDS.start + it), 4);
}

//! The rules by which the sequencers recover hold, and each is there for a reason.

use models::cold_start::{self, ColdStart};
use models::hearings::{self, Hearings};
use models::leases::{self, Leases};
use models::resumption::{self, Resumption};
use models::runs::{self, Runs};
use models::witnesses::{self, Witnesses};
use models::{Report, check, refute};

fn holds(report: Report) {
    println!("{report}");
    assert!(report.holds());
}

fn is_broken(weakening: impl std::fmt::Debug, report: Report) {
    println!("{weakening:?}: {report}");
    assert!(report.counter_example.is_some(), "{weakening:?}");
}

#[test]
fn of_two_processes_for_one_replica_only_one_counts() {
    use runs::Weakening::*;
    holds(check(Runs(None)));
    for weakening in [AnyRun, NoAgreement, SilentUntilJoined, EveryQuestionClaims] {
        is_broken(weakening, refute(Runs(Some(weakening)), runs::ONE_RUN_COUNTS));
    }
}

#[test]
fn old_disks_go_on_only_where_no_witness_can_know_better() {
    use witnesses::Weakening::*;
    holds(check(Witnesses(None)));
    for weakening in [Timeout, AnyMember, AnyNote, AnyNoteWithAMember] {
        is_broken(weakening, refute(Witnesses(Some(weakening)), witnesses::ONLY_THE_UNKNOWABLE));
    }
    for weakening in [TellsUnsynced, ShowsLess, BoundAbstains] {
        is_broken(weakening, refute(Witnesses(Some(weakening)), witnesses::NOTHING_TOLD_IS_LOST));
    }
    for weakening in [BoundAbstains, BoundObjects] {
        is_broken(weakening, refute(Witnesses(Some(weakening)), witnesses::NO_OPERATOR_IS_NEEDED));
    }
}

#[test]
fn mediators_and_orders_turn_no_wait_into_a_loss() {
    use hearings::Weakening::*;
    (1..=3).for_each(|mediators| holds(check(Hearings { mediators, weakening: None })));
    for (weakening, promise) in [
        (AnyNote, hearings::NO_WAIT_BECOMES_A_LOSS),
        (HalfOfTheMediators, hearings::MOST_MEDIATORS_ARE_HEARD),
        (WipedIsHeard, hearings::MOST_MEDIATORS_ARE_HEARD),
        (OrderWithoutStore, hearings::ANY_OBJECTION_OVERRIDES),
        (NoHearingNumber, hearings::AN_ORDER_SERVES_ONCE),
    ] {
        is_broken(
            weakening,
            refute(Hearings { mediators: 2, weakening: Some(weakening) }, promise),
        );
    }
}

#[test]
fn a_cold_start_may_do_without_a_replica_only_if_that_counts_as_a_lost_disk() {
    holds(check(ColdStart { is_retired: true }));
    is_broken(
        "skipping it",
        refute(ColdStart { is_retired: false }, cold_start::COMMIT_LEAVES_A_TRACE),
    );
}

#[test]
fn a_resumed_log_keeps_every_commit_that_a_disk_has_and_names_the_last_proven_offset() {
    use resumption::Weakening::*;
    use resumption::{
        NOTHING_EARLIER_IS_LOST, NOTHING_EARLIER_IS_NEW, NOTHING_KNOWN_IS_LOST,
        NOTHING_PROVEN_IS_DOUBTED, NOTHING_SUPERSEDED_STANDS,
    };
    holds(check(Resumption(None)));
    for (weakening, promise) in [
        (TrustTheTail, NOTHING_EARLIER_IS_LOST),
        (TrustTheTail, NOTHING_EARLIER_IS_NEW),
        (CutTheTail, NOTHING_KNOWN_IS_LOST),
        (IgnoreTheSuccessor, NOTHING_SUPERSEDED_STANDS),
        (PositionWithoutEpochs, NOTHING_KNOWN_IS_LOST),
        (IgnoreHolders, NOTHING_PROVEN_IS_DOUBTED),
        (ArchiveMustHaveTheTail, NOTHING_KNOWN_IS_LOST),
        (BestByTerm, NOTHING_KNOWN_IS_LOST),
        (NameTheFirstProof, NOTHING_PROVEN_IS_DOUBTED),
    ] {
        is_broken(weakening, refute(Resumption(Some(weakening)), promise));
    }
}

#[test]
fn a_deposed_leader_stamps_nothing_that_is_later_than_an_entry_of_its_successor() {
    use leases::Weakening::*;
    holds(check(Leases(None)));
    for weakening in [FromArrival, SilentVoter, KeepAfterRelease, ReleaseAtOnce] {
        is_broken(weakening, refute(Leases(Some(weakening)), leases::TERMS_DO_NOT_OVERLAP));
    }
}

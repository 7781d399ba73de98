//! Nothing that its owner has withheld settles after a resumption, and each part of the rule is needed.

use models::freeze::Weakening::*;
use models::freeze::{Freeze, WITHHELD_STAYS};
use models::{check, refute};

const CALLS: usize = 5;

#[test]
fn the_freeze_and_the_ticket_keep_what_a_lost_history_has_withheld() {
    let report = check(Freeze { calls: CALLS, weakening: None });
    println!("{report}");
    assert!(report.holds());
}

#[test]
fn without_any_one_part_of_the_rule_money_moves() {
    for weakening in [
        NoFreeze,
        NoTicket,
        TicketAtTheDoor,
        TicketIsACount,
        TicketLapses,
        BareThaw,
        ThawLiftsHold,
        AttemptsSurvive,
    ] {
        let report = refute(Freeze { calls: CALLS, weakening: Some(weakening) }, WITHHELD_STAYS);
        println!("{weakening:?}: {report}");
        assert!(report.counter_example.is_some(), "{weakening:?}");
    }
}

//! Bug 10503. Before format 7, each member made again what it had taken back in a history that was given up. One that
//! had not done so by the upgrade may have revoked or cancelled anything.

use participant::state::schema::{Accounts, LOST_HISTORIES};
use stream::Abandoned;

use super::*;

/// The last second before the upgrade is given up, and every member but `late` has closed its account of that.
fn upgraded_without(late: &str, mut stage: Stage) -> Stage {
    let lost = Abandoned::between(stage.now(), stage.now().plus(SECOND));
    for node in NODES.into_iter().filter(|it| *it != late) {
        let closed = Accounts { is_closed: true, ..Accounts::default() };
        let disk = stage.altered_disk(node, |db| LOST_HISTORIES.put(db, &lost.before, &closed));
        stage.restart(node, disk);
    }
    stage.abandon(lost);
    stage.pass_to(lost.before);
    stage.upgrade();
    stage
}

#[test]
fn a_mandate_of_a_member_that_missed_a_resumption_allows_nothing_until_it_is_granted_again() {
    for (late, first) in [("b", Outcome::Aborted(Code::NoMandate)), ("a", Outcome::Committed)] {
        // `a` may pay `b` under a mandate of `b`.
        let mut stage = upgraded_without(late, recorded("funded", 6));
        stage.submit(&trade("a/first", "a pays b 1 EUR")).unwrap();
        assert_eq!(stage.outcome("a", "a/first"), Some(first));
        stage.trust("b", "a", Amount::MAX);
        stage.submit(&trade("a/second", "a pays b 1 EUR")).unwrap();
        assert_eq!(stage.outcome("a", "a/second"), Some(Outcome::Committed));
    }
}

#[test]
fn an_instruction_of_a_member_that_missed_a_resumption_waits_until_it_is_given_again() {
    for late in ["a", "mallory"] {
        // In `c/t`, `a` pays `b` 10 EUR that it lacks.
        let mut stage = upgraded_without(late, recorded("instructed", 4));
        pass(&mut stage, SECOND);
        let status = stage.instruction("a", "c/t").unwrap();
        assert_eq!(status.waiting_for.contains(&Obstacle::Frozen), late == "a");
        stage.fund("a", "10 EUR");
        pass(&mut stage, 5 * SECOND);
        if late == "a" {
            assert_eq!(stage.balance("a", "EUR", "mint"), 10);
            let (legs, sides) = (legs("a pays b 10 EUR"), None);
            let again = Instruction { party: party("a"), key: key("c/t"), legs, sides };
            stage.instruct_until(again, status.term.unwrap()).unwrap();
            pass(&mut stage, 5 * SECOND);
        }
        assert_eq!(stage.instruction("b", "c/t").unwrap().state, Settled);
    }
}

#[test]
fn a_history_that_ended_before_a_members_admission_freezes_none_of_its_mandates() {
    let mut stage = recorded("funded", 6);
    stage.abandon(Abandoned::between(ledger::Offset(1), ledger::Offset(9)));
    stage.upgrade();
    stage.submit(&trade("a/first", "a pays b 1 EUR")).unwrap();
    assert_eq!(stage.outcome("a", "a/first"), Some(Outcome::Committed));
}

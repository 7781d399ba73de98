//! A coordinator that is also a side gives its two roles apart, in either order, and with different terms.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, party};
use ledger::InstructionState::{Expired, Pending, Settled};
use ledger::{
    Amendment, BusinessDay, Code, Controls, Date, Instruction, InstructionStatus, Offset, Priority,
    Term, Until,
};
use participant::{Amend, PendingCommand, Poll, Tie};
use seal::Change;

const MOMENT: Duration = Duration::from_millis(50);

/// `a` is to pay `b`, and coordinates. Times are in seconds from the start.
struct Desk {
    stage: Stage,
    start: Offset,
}

impl Desk {
    fn new() -> Self {
        let stage = Stage::default();
        Self { start: stage.now(), stage }
    }

    fn at(&self, seconds: u64) -> Offset {
        self.start.plus(Duration::from_secs(seconds))
    }

    /// The 10th closes, and the 11th opens, at that time.
    fn end_the_day_at(&mut self, seconds: u64) {
        let days =
            [(10, 0, seconds), (11, seconds, 9000)].map(|(day, opens, closes)| BusinessDay {
                date: format!("2031-03-{day}"),
                opens_at: self.at(opens),
                cash_cut_off: self.at(closes),
                closes_at: self.at(closes),
            });
        self.stage.govern(&Change::SetCalendar(Vec::from(days).try_into().unwrap())).unwrap();
    }

    fn instruct_as(&mut self, side: &str, name: &str, by: u64, controls: Controls) {
        let legs = legs("a pays b 10 EUR");
        let side = Instruction { party: party(side), key: key(name), legs, sides: None };
        self.stage.instruct_with(side, Term::SettleBy(self.at(by)), controls).unwrap();
    }

    fn instruct(&mut self, side: &str, by: u64, controls: Controls) {
        self.instruct_as(side, "a/t", by, controls);
    }

    fn coordinate(&mut self, by: u64) {
        let term = Term::SettleBy(self.at(by));
        self.stage.coordinate_under(term, "a/t", &["a", "b"], Controls::default()).unwrap();
    }

    fn pass_to(&mut self, seconds: u64) {
        while self.stage.now() < self.at(seconds) {
            self.stage.pass_to(self.stage.now().plus(MOMENT));
        }
    }

    fn status(&self, side: &str) -> InstructionStatus {
        self.stage.instruction(side, "a/t").unwrap()
    }

    fn amend(&mut self, as_of: Option<Offset>, to: Amendment) -> Result<(), Code> {
        let amend = Amend::new(party("a"), key("a/t"), to).tied(Tie { id: String::new(), as_of });
        self.finish(PendingCommand::new(amend, Duration::ZERO))
    }

    fn finish(&mut self, mut call: PendingCommand<Amend>) -> Result<(), Code> {
        for _ in 0..10 {
            let polled = self.stage.poll_at(member("a"), &mut call, Duration::ZERO);
            self.stage.pass_to(self.stage.now().plus(MOMENT));
            if let Poll::Ready(_) = polled.map_err(|it| it.code)? {
                return Ok(());
            }
        }
        panic!("the call is never answered");
    }
}

fn date(day: i8) -> Date {
    Date::constant(2031, 3, day)
}

fn with_priority(priority: Priority) -> Controls {
    Controls { priority, ..Controls::default() }
}

#[test]
fn a_trade_keeps_to_its_date_if_it_is_coordinated_while_its_node_follows_a_calendar() {
    for opening in [20, 5] {
        let mut desk = Desk::new();
        desk.stage.fund("a", "10 EUR");
        desk.end_the_day_at(10);
        (0..100).for_each(|it| {
            desk.instruct_as(
                "a",
                &format!("c/{it}"),
                200,
                Controls { is_held: true, ..Controls::default() },
            )
        });
        desk.instruct("a", 300, Controls { settle_on: Some(date(11)), ..Controls::default() });
        desk.instruct("b", 300, Controls::default());
        desk.pass_to(1);
        desk.end_the_day_at(opening);
        // The walk has taken its first page, which ends among the others.
        desk.stage.pass_to(desk.stage.now().plus(Duration::from_millis(1)));
        desk.coordinate(100);
        desk.pass_to(opening - 1);
        assert_eq!(desk.status("a").state, Pending, "before {opening}");
        desk.pass_to(opening + 1);
        assert_eq!(desk.status("a").state, Settled, "after {opening}");
    }
}

#[test]
fn an_amendment_that_was_decided_before_the_second_role_undoes_nothing_of_it() {
    // The instruction cuts the deadline, gives a priority, or gives a deadline that only the amendment would pass.
    for (by, priority) in [
        (30, Priority::Unspecified),
        (100, Priority::High),
        (100, Priority::Unspecified),
        (150, Priority::Unspecified),
    ] {
        let mut desk = Desk::new();
        desk.coordinate(100);
        let seen = desk.status("a");
        desk.instruct("a", by, with_priority(priority));
        let given = desk.status("a");
        assert_eq!(given.controls.revision, 1);
        let late = match priority {
            Priority::High => Amendment { priority: Some(Priority::Low), ..Amendment::NONE },
            _ => Amendment { settle_by: Some(desk.at(by + 10)), ..Amendment::NONE },
        };
        assert_eq!(desk.amend(Some(seen.offset), late), Err(Code::IdConflict), "{by}");
        let by_revision = Amendment { if_revision: Some(seen.controls.revision), ..late };
        assert_eq!(desk.amend(None, by_revision), Err(Code::IdConflict), "{by}");
        assert_eq!(
            (desk.status("a").term, desk.status("a").controls),
            (given.term, given.controls)
        );
        assert_eq!(desk.amend(None, Amendment { if_revision: Some(1), ..late }), Ok(()));
        assert_eq!(desk.status("a").controls.revision, 2);
    }
}

#[test]
fn a_coordination_that_changes_nothing_stops_no_amendment_that_keeps_within_its_deadline() {
    for (by, answer) in [(30, Err(Code::IdConflict)), (100, Ok(())), (200, Ok(()))] {
        for is_by_revision in [false, true] {
            let mut desk = Desk::new();
            desk.instruct("a", 100, Controls::default());
            let seen = desk.status("a");
            desk.coordinate(by);
            assert_eq!(desk.status("a").controls.revision, 1, "{by}");
            let (as_of, if_revision) =
                if is_by_revision { (None, Some(0)) } else { (Some(seen.offset), None) };
            let late = Amendment { settle_by: Some(desk.at(60)), if_revision, ..Amendment::NONE };
            assert_eq!(desk.amend(as_of, late), answer, "{by}");
        }
    }
}

#[test]
fn an_extension_that_is_on_its_way_does_not_pass_a_second_role_but_a_hold_does() {
    for (hold, until, revision) in [(None, Some(900), 1), (Some(true), None, 2)] {
        let mut desk = Desk::new();
        desk.coordinate(100);
        let settle_by = until.map(|it| desk.at(it));
        let late = Amendment { hold, settle_by, if_revision: Some(0), ..Amendment::NONE };
        let mut call =
            PendingCommand::new(Amend::new(party("a"), key("a/t"), late), Duration::ZERO);
        // The node has yet to read the instruction when it sends the amendment.
        desk.stage.pause("a");
        desk.instruct("a", 150, Controls::default());
        let length = desk.stage.log.len();
        desk.stage.poll_at(member("a"), &mut call, Duration::ZERO).unwrap();
        assert!(desk.stage.log.len() > length);
        desk.stage.wake("a");
        assert_eq!(desk.finish(call).err(), hold.is_none().then_some(Code::IdConflict));
        let status = desk.status("a");
        assert_eq!(status.term, Some(Term::SettleBy(desk.at(100))));
        assert_eq!((status.controls.is_held, status.controls.revision), (hold.is_some(), revision));
    }
}

#[test]
fn the_revision_of_a_second_role_outlasts_the_trade() {
    let mut desk = Desk::new();
    desk.stage.fund("a", "10 EUR");
    desk.coordinate(100);
    ["a", "b"].into_iter().for_each(|it| desk.instruct(it, 150, Controls::default()));
    desk.pass_to(1);
    assert_eq!((desk.status("a").state, desk.status("a").controls.revision), (Settled, 1));
}

#[test]
fn the_other_side_hears_the_deadline_of_a_later_coordination() {
    let mut desk = Desk::new();
    ["a", "b"].into_iter().for_each(|it| desk.instruct(it, 100, Controls::default()));
    desk.pass_to(2);
    desk.coordinate(30);
    desk.pass_to(3);
    assert_eq!(desk.status("b").allegements[0].term, Term::SettleBy(desk.at(30)));
}

#[test]
fn the_other_side_ends_with_a_later_coordination_whose_deadline_an_extended_day_has_passed() {
    let mut desk = Desk::new();
    desk.end_the_day_at(10);
    let until_close = Controls { until: Until::Close(date(10)), ..Controls::default() };
    ["a", "b"].into_iter().for_each(|it| desk.instruct(it, 10, until_close));
    desk.pass_to(2);
    desk.coordinate(15);
    desk.end_the_day_at(100);
    desk.pass_to(17);
    assert_eq!(["a", "b"].map(|it| desk.status(it).state), [Expired; 2]);
}

#[test]
fn a_late_hold_with_a_priority_does_not_undo_a_later_priority() {
    let mut desk = Desk::new();
    desk.instruct("a", 100, Controls::default());
    let seen = Some(desk.stage.now());
    let high = Amendment { priority: Some(Priority::High), ..Amendment::NONE };
    assert_eq!(desk.amend(seen, high), Ok(()));
    let hold = Amendment { hold: Some(true), ..Amendment::NONE };
    let low = Amendment { priority: Some(Priority::Low), ..hold };
    assert_eq!(desk.amend(seen, low), Err(Code::IdConflict));
    assert_eq!(desk.amend(seen, hold), Ok(()));
    let Controls { is_held, priority, .. } = desk.status("a").controls;
    assert_eq!((is_held, priority), (true, Priority::High));
}

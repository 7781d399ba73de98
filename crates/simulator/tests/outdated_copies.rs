//! Nobody ends, or goes on waiting, by a copy that its owner no longer stands by.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, offer, party, trade};
use ledger::InstructionState::{Expired, Settled, Unmatched};
use ledger::{
    Amendment, BusinessDay, Controls, Date, Instruction, Obstacle, Offer, Offset, Term, Until,
};
use seal::Change;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const TODAY: Until = Until::Close(Date::constant(2031, 3, 10));

fn pass(stage: &mut Stage, seconds: u32) {
    (0..10 * seconds).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
}

fn close_at(stage: &mut Stage, closes_at: Offset) {
    let date = "2031-03-10".into();
    let day = BusinessDay { date, opens_at: Offset(1), cash_cut_off: closes_at, closes_at };
    stage.govern(&Change::SetCalendar(vec![day].try_into().unwrap())).unwrap();
}

#[test]
fn a_release_that_lapses_at_a_close_which_was_put_off_ends_nothing() {
    // A side that gave the very offset has ended there, and says so once it is back.
    for (until, end) in [(TODAY, Settled), (Until::Offset, Expired)] {
        let mut stage = Stage::default();
        stage.fund("a", "1 EUR");
        let close = stage.now().plus(5 * SECOND);
        close_at(&mut stage, close);
        let (term, until_close) =
            (Term::SettleBy(close), Controls { until: TODAY, ..Controls::default() });
        let side = |name| Instruction {
            party: party(name),
            key: key("c/t"),
            legs: legs("a pays b 1 EUR"),
            sides: None,
        };
        stage.coordinate_under(term, "c/t", &["a", "b"], until_close).unwrap();
        stage.instruct_with(side("a"), term, Controls { until, ..until_close }).unwrap();
        stage.pause("a");
        close_at(&mut stage, close.plus(HOUR));
        pass(&mut stage, 7);
        stage.instruct_with(side("b"), term, until_close).unwrap();
        stage.wake("a");
        pass(&mut stage, 5);
        let states = ["a", "b", "c"].map(|it| stage.instruction(it, "c/t").unwrap().state);
        assert_eq!(states, [end; 3]);
    }
}

#[test]
fn a_cancellation_that_crosses_its_own_coordination_reaches_every_side() {
    for no_room in [&[][..], &["b"]] {
        let mut stage = Stage::default();
        let sides = [("a", "a pays b 1 EUR"), ("c", "c pays b 1 EUR")];
        for (side, text) in sides {
            stage.instruct_within(Some(HOUR), side, trade("a/t", text)).unwrap();
        }
        pass(&mut stage, 1);
        stage.delay("a");
        stage.coordinate_within(Some(HOUR), "a/t", &["a", "b", "c"]).unwrap();
        stage.cancel("a", "a/t").unwrap();
        stage.have_no_room_for(no_room);
        stage.let_through("a");
        pass(&mut stage, 2);
        let waiting_for = stage.instruction("c", "a/t").unwrap().waiting_for;
        assert!(waiting_for.contains(&Obstacle::CancelledBy(party("a"))), "{waiting_for:?}");
    }
}

#[test]
fn an_attempt_after_the_sellers_deadline_does_not_bind_the_buyer() {
    for is_amended in [true, false] {
        let mut stage = Stage::default();
        stage.fund("a", "10 BOND");
        stage.fund("b", "95 EUR");
        let (sale, end) = ("a delivers b 10 BOND for 95 EUR", stage.now().plus(3 * SECOND));
        close_at(&mut stage, end.plus(HOUR / 2));
        stage.make_offer(offer("p", "b receives a 10 BOND for 95 EUR")).unwrap();
        stage.pause("b");
        let controls = Controls { until: TODAY, ..Controls::default() };
        stage.make_offer(Offer { controls, ..offer("first", sale) }).unwrap();
        if is_amended {
            let cut = Amendment { settle_by: Some(end), ..Amendment::NONE };
            stage.amend_offer("a", "first", cut).unwrap();
        } else {
            close_at(&mut stage, end);
        }
        pass(&mut stage, 5);
        stage.wake("b");
        pass(&mut stage, 5);
        let states = [stage.offer("a", "first").state, stage.offer("b", "p").state];
        assert_eq!(states, [Expired, Unmatched]);
        stage.make_offer(offer("second", sale)).unwrap();
        pass(&mut stage, 1);
        assert_eq!(stage.offer("b", "p").state, Settled);
    }
}

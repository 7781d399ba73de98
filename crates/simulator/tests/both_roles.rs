//! A coordinator that is also a side logs both of its roles in one notice.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, party, trade};
use ledger::{Amendment, Code, Coordination, Instruction, InstructionState, Problem, Term};
use participant::{PendingCommand, SubmitCommand, TradeCommand};

const HOUR: Duration = Duration::from_secs(3600);

fn instruction(stage: &Stage, name: &str, term: Term) -> TradeCommand {
    let (key, legs) = (key("a/t"), legs("a pays b 10 EUR"));
    let side = Instruction { party: party(name), key, legs, sides: None };
    stage.ask(&party(name), |snapshot| snapshot.instruct(side, term)).unwrap()
}

fn coordination(stage: &Stage, sides: &[&str], term: Term) -> TradeCommand {
    let it = Coordination { key: key("a/t"), sides: sides.iter().copied().map(party).collect() };
    stage.ask(&party("a"), |snapshot| snapshot.coordinate(it, term)).unwrap()
}

fn both_roles(stage: &Stage, term: Term) -> TradeCommand {
    let mut own = instruction(stage, "a", term);
    own.carry(coordination(stage, &["a", "b"], term).as_rider().unwrap());
    own
}

/// Returns whether the call has sent a rider.
fn give(
    stage: &mut Stage,
    name: &str,
    make: impl FnOnce(&Stage) -> TradeCommand,
) -> Result<bool, Problem> {
    let mut call = PendingCommand::new(SubmitCommand::new(make(stage), false), Duration::ZERO);
    stage.poll_at(member(name), &mut call, Duration::ZERO)?;
    stage.pass_to(stage.now());
    Ok(call.has_sent_rider())
}

fn state(stage: &Stage) -> InstructionState {
    stage.instruction("a", "a/t").unwrap().state
}

#[test]
fn one_notice_settles_as_two_would_whichever_side_and_the_funds_come_first() {
    for order in ["fab", "fba", "abf", "baf"] {
        let mut stage = Stage::default();
        let term = Term::SettleBy(stage.now().plus(HOUR));
        for step in order.chars() {
            match step {
                'f' => stage.fund("a", "10 EUR"),
                'a' => assert!(give(&mut stage, "a", |it| both_roles(it, term)).unwrap()),
                _ => assert!(!give(&mut stage, "b", |it| instruction(it, "b", term)).unwrap()),
            }
        }
        stage.pass_to(stage.now().plus(Duration::from_secs(1)));
        assert_eq!(state(&stage), InstructionState::Settled, "{order}");
    }
}

#[test]
fn each_role_of_one_notice_keeps_its_terms_and_its_time() {
    let mut stage = Stage::default();
    let [term, later] = [1, 2].map(|hours| Term::SettleBy(stage.now().plus(hours * HOUR)));
    give(&mut stage, "a", |it| both_roles(it, term)).unwrap();
    let repeats = [
        give(&mut stage, "a", |it| coordination(it, &["a", "b", "c"], term)),
        give(&mut stage, "a", |it| coordination(it, &["a", "b"], later)),
        give(&mut stage, "a", |it| instruction(it, "a", later)),
    ];
    assert_eq!(repeats.map(|it| it.unwrap_err().code), [Code::IdConflict; 3]);
    assert_eq!(give(&mut stage, "a", |it| both_roles(it, term)), Ok(false));
}

#[test]
fn after_an_amendment_one_notice_is_repeated_as_two_are() {
    for hours in [1, 3] {
        let answers = [true, false].map(|has_rider| {
            let mut stage = Stage::default();
            let start = stage.now();
            let after = |hours: u32| Term::SettleBy(start.plus(hours * HOUR));
            let own = if has_rider {
                both_roles(&stage, after(2))
            } else {
                instruction(&stage, "a", after(2))
            };
            give(&mut stage, "a", |_| own).unwrap();
            give(&mut stage, "a", |it| coordination(it, &["a", "b"], after(2))).unwrap();
            let amendment =
                Amendment { settle_by: Some(after(hours).end()), ..Amendment::default() };
            stage.amend("a", "a/t", amendment).unwrap();
            [1, 2, 3, 4]
                .map(|it| give(&mut stage, "a", |stage| instruction(stage, "a", after(it))).is_ok())
        });
        assert_eq!(answers, [[hours == 1, true, hours == 3, false]; 2]);
    }
}

#[test]
fn a_rider_does_not_replace_an_earlier_coordination() {
    let mut stage = Stage::default();
    let term = Term::SettleBy(stage.now().plus(HOUR));
    give(&mut stage, "a", |it| coordination(it, &["a", "b", "c"], term)).unwrap();
    give(&mut stage, "a", |it| both_roles(it, term)).unwrap();
    let status = stage.instruction("a", "a/t").unwrap();
    assert_eq!((status.sides.len(), status.legs.len()), (3, 1));
}

/// Bug 9500. Of three sides, the coordinator does not know which nodes the trade needs.
#[test]
fn attempts_that_are_held_back_keep_out_no_coordinator_that_is_one_of_two_sides() {
    let within = Duration::from_secs(3);
    for sides in [&["a", "b"][..], &["a", "b", "c"]] {
        let mut stage = Stage::default();
        stage.fund("a", "100 EUR");
        stage.delay("a");
        for name in (0..10).map(|number| format!("a/held{number}")) {
            stage.coordinate_within(Some(within), &name, &["a", "b"]).unwrap();
            for side in ["a", "b"] {
                stage.instruct_within(Some(within), side, trade(&name, "a pays b 1 EUR")).unwrap();
            }
        }
        stage.pace_one("a", "mint", Some(1));
        stage.let_through("a");
        (0..10).for_each(|_| stage.pass_to(stage.now().plus(within / 30)));
        let term = Term::SettleBy(stage.now().plus(within));
        let has_sent_rider = give(&mut stage, "a", |it| {
            let mut own = instruction(it, "a", term);
            own.carry(coordination(it, sides, term).as_rider().unwrap());
            own
        });
        assert_eq!(has_sent_rider, Ok(sides.len() == 2));
    }
}

//! A young trade costs few rows and messages, and whatever befalls it, its parties see what they would without youth.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, party};
use ledger::InstructionState::{self, Mismatched, Settled, Unmatched};
use ledger::{Amendment, Coordination, Instruction, Leg, Term};
use participant::state::schema::{INSTRUCTION_RECORDS, YOUNG};
use participant::{InstructionQuery, PendingCommand, SubmitCommand};
use seal::{Change, Subject};
use store::Store;

const MOMENT: Duration = Duration::from_millis(20);
const PAYMENT: &str = "a pays b 10 EUR";

fn pass(stage: &mut Stage, moments: u32) {
    (0..moments).for_each(|_| stage.pass_to(stage.now().plus(MOMENT)));
}

/// `a` coordinates in the same notice.
fn instruct(stage: &mut Stage, name: &str, id: &str, text: &str) {
    let term = Term::SettleBy(stage.now().plus(Duration::from_secs(4)));
    let side = Instruction { party: party(name), key: key(id), legs: legs(text), sides: None };
    let mut own = stage.ask(&party(name), |it| it.instruct(side, term)).unwrap();
    if name == "a" {
        let both = Coordination { key: key(id), sides: ["a", "b"].map(party).into() };
        let both = stage.ask(&party(name), |it| it.coordinate(both, term)).unwrap();
        own.carry(both.as_rider().unwrap());
    }
    let mut call = PendingCommand::new(SubmitCommand::new(own, false), Duration::ZERO);
    stage.poll_at(member(name), &mut call, Duration::ZERO).unwrap();
    pass(stage, 1);
}

fn is_young(stage: &Stage, name: &str, id: &str) -> bool {
    let (disk, case) = (stage.disk(name), (party(name), key(id)));
    let is_young = YOUNG.get(&*disk.snapshot(), &case).unwrap().is_some();
    assert!(
        !is_young || INSTRUCTION_RECORDS.stored.get(&*disk.snapshot(), &case).unwrap().is_none()
    );
    is_young
}

fn told(stage: &Stage, name: &str) -> Vec<InstructionState> {
    let mut states = Vec::from_iter(stage.changes(name).iter().map(|it| it.state));
    states.dedup();
    states
}

/// What each side has last been pushed and is listed, and what `b` holds.
fn seen(stage: &Stage) -> impl PartialEq + std::fmt::Debug + use<> {
    let sides = ["a", "b"].map(|name| {
        let query = InstructionQuery {
            party: party(name),
            include_finished: true,
            include_ending: false,
            first: None,
            page_size: 10,
        };
        let (page, _) = stage.ask(&party(name), |it| it.instructions(&query, &|_| false)).unwrap();
        let listed = page.into_iter().map(|it| (it.state, it.legs, it.sides, it.waiting_for));
        (told(stage, name).pop(), listed.collect::<Vec<(_, Vec<Leg>, _, _)>>())
    });
    (sides, stage.balance("b", "EUR", "b"))
}

#[test]
fn a_delivery_waits_for_its_receipt_and_settles_without_growing_up() {
    let mut stage = Stage::default();
    instruct(&mut stage, "b", "a/t", PAYMENT);
    instruct(&mut stage, "a", "a/t", PAYMENT);
    pass(&mut stage, 5);
    assert!(is_young(&stage, "a", "a/t") && is_young(&stage, "b", "a/t"));
    stage.fund("a", "10 EUR");
    pass(&mut stage, 1);
    for name in ["a", "b"] {
        let changes = Vec::from_iter(stage.changes(name).iter().map(|it| it.state));
        assert_eq!(changes, [Unmatched, InstructionState::InFlight, Settled]);
        assert!(!is_young(&stage, name, "a/t"));
    }
}

#[test]
fn young_deliveries_take_no_funds_that_are_meant_for_an_older_one() {
    let mut stage = Stage::default();
    for name in ["a", "b"] {
        instruct(&mut stage, name, "a/old", "a pays b 20 EUR");
    }
    pass(&mut stage, 30);
    for number in 0..6 {
        for name in ["a", "b"] {
            instruct(&mut stage, name, &format!("a/{number}"), PAYMENT);
        }
        stage.fund("a", "10 EUR");
        pass(&mut stage, 2);
    }
    assert_eq!(stage.instruction("a", "a/old").unwrap().state, Settled);
}

#[test]
fn a_coordinator_whose_sides_make_no_trade_is_told_so_at_once() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    instruct(&mut stage, "b", "a/t", "a pays b 1 EUR");
    instruct(&mut stage, "a", "a/t", "a pays b 1 EUR, a pays b 2 EUR");
    pass(&mut stage, 3);
    assert_eq!(told(&stage, "a"), [Unmatched, Mismatched]);
}

#[test]
fn whatever_befalls_a_young_trade_its_parties_see_what_they_would_without_youth() {
    const HOLD: Amendment = Amendment { hold: Some(true), ..Amendment::NONE };
    let events: [fn(&mut Stage, &str); 6] = [
        |_, _| {},
        |stage, _| pass(stage, 30),
        |stage, name| _ = stage.cancel(name, "a/t"),
        |stage, name| _ = stage.amend(name, "a/t", HOLD),
        |stage, name| {
            let subject = Subject::Party(party(name));
            stage.govern(&Change::Suspend { subject, is_suspended: true }).unwrap();
        },
        |stage, name| {
            let forgoes = !is_young(stage, "a", "a/t") && !is_young(stage, "b", "a/t");
            stage.restart(name, stage.disk(name));
            if forgoes {
                stage.core_mut(name).forgo_youth();
            }
        },
    ];
    for (number, event) in events.into_iter().enumerate() {
        for (moment, order) in
            [1, 2].into_iter().flat_map(|it| [(it, ["a", "b"]), (it, ["b", "a"])])
        {
            let [young, grown] = [true, false].map(|has_youth| {
                let (mut stage, mut all) = (Stage::default(), Vec::new());
                stage.fund("a", "10 EUR");
                if !has_youth {
                    ["a", "b"].into_iter().for_each(|it| stage.core_mut(it).forgo_youth());
                }
                // The attempt stays in flight.
                stage.pause("mint");
                for (given, name) in (1..).zip(order) {
                    instruct(&mut stage, name, "a/t", PAYMENT);
                    if given == moment {
                        assert_eq!(is_young(&stage, order[0], "a/t"), has_youth);
                        all.push(seen(&stage));
                        event(&mut stage, order[0]);
                    }
                }
                stage.wake("mint");
                for moments in [40, 200] {
                    pass(&mut stage, moments);
                    all.push(seen(&stage));
                }
                all
            });
            assert_eq!(young, grown, "event {number} after {moment} of {order:?}");
        }
    }
}

//! One id, used both for a single trade and for an instruction with a settle-by time. It takes no
//! hostile member: a client that falls back from one way to the other will do.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use commit::{Ballot, Reason};
use harbourline_simulator::stage::{Stage, keys, member, trade};
use ledger::{Code, InstructionState, Problem, TradeState};
use participant::{Participant, Sweep};
use store::{MemoryStore, Store};
use stream::{Batch, MemberId, Position};

use crate::Scene;
use crate::instructions::{assemble, ballots, contributions};

const PAYMENT: &str = "a pays b 10 EUR";
const HOUR: Duration = Duration::from_secs(3600);

/// What `a` and `b` are told when they instruct, and `a` when it coordinates.
fn instruct_all(stage: &mut Stage, within: Option<Duration>) -> [Option<Code>; 3] {
    let answers = [
        stage.instruct_within(within, "a", trade("a/t1", PAYMENT)),
        stage.instruct_within(within, "b", trade("a/t1", PAYMENT)),
        stage.coordinate_within(within, "a/t1", &["a", "b"]),
    ];
    answers.map(code)
}

fn code(answer: Result<TradeState, Problem>) -> Option<Code> {
    answer.err().map(|problem| problem.code)
}

/// Leaves the node no history at all.
fn prune(stage: &mut Stage, node: &str) {
    let (me, store) = (member(node), Arc::new(stage.disk(node)));
    let governance = keys(MemberId::GOVERNANCE).public();
    let mut core = Participant::open(me, keys(me), governance, store.clone()).unwrap();
    let mut sweep = Sweep::begin(&*store.snapshot(), stage.now(), Duration::ZERO).unwrap();
    while let Some(pruning) = { sweep.step(&*store.snapshot(), NonZero::<usize>::MAX) }.unwrap() {
        stage.pass_to(stage.now().plus(Duration::from_millis(1)));
        let through = Position { offset: stage.now(), ..Position::default() };
        core.prune(pruning);
        core.on_batch(&Batch { deliveries: Vec::new(), through }).unwrap();
        core.state().flush().unwrap();
    }
    stage.restart(node, MemoryStore::clone(&store));
}

#[test]
fn a_trade_that_has_settled_is_not_settled_again_by_a_time() {
    let mut stage = Scene::new().stage;
    stage.submit(&trade("a/t1", PAYMENT)).unwrap();
    let answers = instruct_all(&mut stage, Some(HOUR));
    assert_eq!(stage.balance("a", "EUR", "mint"), 90);
    assert_eq!(answers, [Some(Code::IdConflict); 3]);
}

#[test]
fn what_has_settled_by_a_time_is_not_settled_again_as_a_trade() {
    let mut stage = Scene::new().stage;
    instruct_all(&mut stage, Some(HOUR));
    let answer = stage.submit(&trade("a/t1", PAYMENT));
    assert_eq!(stage.balance("a", "EUR", "mint"), 90);
    assert_eq!(code(answer), Some(Code::IdConflict));
    assert_eq!(stage.state("a", "a/t1"), Ok(TradeState::Unknown));
}

#[test]
fn nor_is_it_instructed_again_once_its_history_has_gone() {
    let mut stage = Scene::new().stage;
    instruct_all(&mut stage, Some(HOUR));
    stage.pass_to(stage.now().plus(2 * HOUR));
    ["a", "b"].into_iter().for_each(|node| prune(&mut stage, node));
    assert_eq!(stage.instruction("a", "a/t1").unwrap().term, None);
    let answers = instruct_all(&mut stage, None);
    assert_eq!(stage.balance("a", "EUR", "mint"), 90);
    assert_eq!(answers, [Some(Code::IdConflict); 3]);
}

/// Neither is in the log when the node looks, so only the log's order can decide.
#[test]
fn of_a_trade_and_an_attempt_that_race_only_the_first_settles() {
    for is_trade_first in [true, false] {
        let mut stage = Scene::new().stage;
        stage.instruct_within(Some(HOUR), "a", trade("a/t1", PAYMENT)).unwrap();
        stage.coordinate_within(Some(HOUR), "a/t1", &["a", "b"]).unwrap();
        stage.delay("b");
        stage.instruct_within(Some(HOUR), "b", trade("a/t1", PAYMENT)).unwrap();
        stage.pause("b");
        stage.let_through("b");
        stage.read("b", stage.now());
        stage.pass_to(stage.now());
        stage.delay("a");
        if is_trade_first {
            stage.submit(&trade("a/t1", PAYMENT)).unwrap();
        }
        stage.wake("b");
        if !is_trade_first {
            stage.submit(&trade("a/t1", PAYMENT)).unwrap();
        }
        stage.let_through("a");

        assert_eq!(stage.balance("a", "EUR", "mint"), 90);
        let state = match is_trade_first {
            true => InstructionState::Failed(Code::IdConflict),
            false => InstructionState::Settled,
        };
        for side in ["a", "b"] {
            assert_eq!(stage.instruction(side, "a/t1").unwrap().state, state);
        }
    }
}

/// `mint` is a side of the instruction, and only the issuer in what the coordinator slips in.
#[test]
fn a_coordinator_cannot_make_an_instruction_vanish_and_then_settle_it() {
    let mut scene = Scene::new();
    for side in ["a", "mint"] {
        let payment = trade("mallory/t1", "a pays mint 10 EUR");
        scene.stage.instruct_within(Some(HOUR), side, payment).unwrap();
    }
    scene.stage.fund("c", "1 EUR");
    scene.stage.instruct("c", trade("mallory/t1", "c pays c 1 EUR")).unwrap();
    let other = contributions(&scene, "mallory/t1");
    assemble(&mut scene, "mallory/t1", &other);
    let state = scene.stage.instruction("mint", "mallory/t1").map(|it| it.state);
    assert_eq!(state, Ok(InstructionState::Failed(Code::IdConflict)));

    let released = contributions(&scene, "mallory/t1~1");
    let at = assemble(&mut scene, "mallory/t1~1", &released);
    assert_eq!(ballots(&scene, at)[1], Ballot::Reject(Reason::Duplicate));
    assert_eq!(scene.stage.balance("a", "EUR", "mint"), 100);
}

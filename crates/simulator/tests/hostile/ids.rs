//! One id, used both for a single trade and for an instruction with a settle-by time. It takes no
//! hostile member: a client that falls back from one way to the other will do.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::Attack;
use harbourline_simulator::stage::{Stage, keys, member, party, trade};
use ledger::{Amount, Code, InstructionState, Outcome, Problem, TradeState};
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
pub fn prune(stage: &mut Stage, node: &str) {
    let (me, store) = (member(node), Arc::new(stage.disk(node)));
    let governance = keys(MemberId::GOVERNANCE).public();
    let mut core = Participant::open(me, keys(me), governance, store.clone()).unwrap();
    let mut sweep = Sweep::begin(&*store.snapshot(), stage.now(), Duration::ZERO).unwrap();
    while let Some(pruning) = { sweep.step(&*store.snapshot(), NonZero::<usize>::MAX) }.unwrap() {
        stage.pass_to(stage.now().plus(Duration::from_millis(1)));
        let through = Position { offset: stage.now(), ..Position::default() };
        core.prune(pruning);
        core.on_batch(&Batch { deliveries: Vec::new(), through }, &|_, _| Ok(Vec::new())).unwrap();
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
    assert_eq!(stage.outcome("a", "a/t1"), Some(Outcome::Committed));
}

#[test]
fn nor_is_it_instructed_again_once_its_history_has_gone() {
    let mut stage = Scene::new().stage;
    instruct_all(&mut stage, Some(HOUR));
    stage.pass_to(stage.now().plus(2 * HOUR));
    ["a", "b"].into_iter().for_each(|node| prune(&mut stage, node));
    assert_eq!(stage.instruction("a", "a/t1").unwrap().legs, []);
    let answers = instruct_all(&mut stage, None);
    assert_eq!(stage.balance("a", "EUR", "mint"), 90);
    assert_eq!(answers, [Some(Code::IdConflict); 3]);
}

/// Neither is in the log when the node looks, so only the log's order can decide.
#[test]
fn of_a_trade_and_a_settle_by_time_that_race_the_second_neither_pays_nor_hides_the_first() {
    for is_trade_first in [true, false] {
        let mut stage = Scene::new().stage;
        stage.delay("a");
        if is_trade_first {
            stage.submit(&trade("a/t1", PAYMENT)).unwrap();
        }
        stage.instruct_within(Some(HOUR), "a", trade("a/t1", PAYMENT)).unwrap();
        stage.coordinate_within(Some(HOUR), "a/t1", &["a", "b"]).unwrap();
        if !is_trade_first {
            stage.submit(&trade("a/t1", PAYMENT)).unwrap();
        }
        stage.let_through("a");
        assert_eq!(instruct_all(&mut stage, Some(HOUR)), [Some(Code::IdConflict); 3]);

        let (balance, state) = match is_trade_first {
            true => (90, Err(Code::UnknownInstruction)),
            false => (100, Ok(InstructionState::Failed(Code::IdConflict))),
        };
        assert_eq!((stage.balance("a", "EUR", "mint"), shown(&stage, "a")), (balance, state));
    }
}

/// Its own node would not send it, so only the sides' votes stand in the way.
#[test]
fn a_hostile_coordinator_with_mandates_cannot_follow_an_attempt_with_a_trade() {
    let mut scene = Scene::where_a_trusts_mallory();
    let payment = "a pays mallory 10 EUR";
    scene.stage.instruct_within(Some(HOUR), "a", trade("mallory/t1", "a pays a 1 EUR")).unwrap();
    let released = contributions(&scene, "mallory/t1");
    assemble(&mut scene, "mallory/t1", &released);
    assert_eq!(scene.stage.outcome("a", "mallory/t1"), Some(Outcome::Committed));
    scene.attack(Attack::AsItIs, "mallory/t1", payment);
    assert_eq!(scene.stage.balance("a", "EUR", "mint"), 100);
    scene.attack(Attack::AsItIs, "mallory/t2", payment);
    assert_eq!(scene.stage.balance("a", "EUR", "mint"), 90);
}

/// Both are in the log before either is decided, so neither outcome can stop the other.
#[test]
fn of_a_trade_and_an_attempt_in_flight_together_only_an_attempt_that_is_first_settles() {
    for is_trade_first in [true, false] {
        let mut scene = Scene::where_a_trusts_mallory();
        scene.stage.trust("b", "mallory", Amount::MAX);
        for side in ["a", "b"] {
            scene.stage.instruct_within(Some(HOUR), side, trade("mallory/t1", PAYMENT)).unwrap();
        }
        let released = contributions(&scene, "mallory/t1");
        assert_eq!(released.len(), 2);
        scene.stage.pause("mediator");
        if is_trade_first {
            scene.attack(Attack::AsItIs, "mallory/t1", PAYMENT);
        }
        assemble(&mut scene, "mallory/t1", &released);
        if !is_trade_first {
            scene.attack(Attack::AsItIs, "mallory/t1", PAYMENT);
        }
        scene.stage.wake("mediator");

        let (balance, state) = match is_trade_first {
            true => (100, InstructionState::Failed(Code::IdConflict)),
            false => (90, InstructionState::Settled),
        };
        assert_eq!(scene.stage.balance("a", "EUR", "mint"), balance);
        for side in ["a", "b"] {
            assert_eq!(scene.stage.instruction(side, "mallory/t1").unwrap().state, state);
        }
        // So it was not for want of a mandate that the trade moved nothing.
        scene.attack(Attack::AsItIs, "mallory/t2", PAYMENT);
        assert_eq!(scene.stage.balance("a", "EUR", "mint"), balance - 10);
    }
}

fn shown(stage: &Stage, party: &str) -> Result<InstructionState, Code> {
    stage.instruction(party, "a/t1").map(|it| it.state).map_err(|it| it.code)
}

/// `b` has ended its instruction, and `a`, which holds its mandate, tries every way in.
#[test]
fn a_cancelled_or_expired_id_never_settles_by_any_way_in_with_or_without_its_history() {
    let ways: [fn(&mut Stage); 3] = [
        |stage| _ = stage.submit(&trade("a/t1", PAYMENT)),
        |stage| _ = instruct_all(stage, None),
        |stage| _ = instruct_all(stage, Some(HOUR)),
    ];
    let (cancelled, expired) = (InstructionState::Cancelled, InstructionState::Expired);
    for (within, state) in
        [(None, cancelled), (Some(HOUR), cancelled), (None, expired), (Some(HOUR), expired)]
    {
        for (way, is_pruned) in ways.into_iter().flat_map(|way| [(way, false), (way, true)]) {
            let mut stage = Scene::new().stage;
            stage.instruct_within(within, "b", trade("a/t1", PAYMENT)).unwrap();
            if state == cancelled {
                assert_eq!(stage.cancel("b", "a/t1"), Ok(true));
            }
            stage.pass_to(stage.now().plus(2 * HOUR));
            if is_pruned {
                ["a", "b"].into_iter().for_each(|node| prune(&mut stage, node));
            }
            way(&mut stage);
            assert_eq!((stage.balance("a", "EUR", "mint"), shown(&stage, "b")), (100, Ok(state)));
        }
    }
}

#[test]
fn a_coordinator_that_gave_a_time_is_not_shown_expired_for_an_id_that_settled_without() {
    let mut stage = Scene::new().stage;
    stage.coordinate_within(Some(HOUR), "a/t1", &["a", "b"]).unwrap();
    let conflict = Some(Code::IdConflict);
    assert_eq!(instruct_all(&mut stage, None), [conflict, None, conflict]);
    assert_eq!(stage.cancel("a", "a/t1"), Ok(true));
    assert_eq!(stage.balance("a", "EUR", "mint"), 100);
}

#[test]
fn cancelling_what_has_lapsed_succeeds_and_closes_the_id() {
    for within in [None, Some(HOUR)] {
        let mut stage = Scene::new().stage;
        stage.instruct_within(within, "b", trade("a/t1", PAYMENT)).unwrap();
        stage.pass_to(stage.now().plus(2 * HOUR));
        assert_eq!(stage.cancel("b", "a/t1"), Ok(true));
        instruct_all(&mut stage, within);
        assert_eq!(stage.balance("a", "EUR", "mint"), 100);
        assert_eq!(shown(&stage, "b"), Ok(InstructionState::Expired));
    }
}

#[test]
fn a_party_cannot_use_up_an_id_for_trades_of_which_it_is_no_side() {
    let mut stage = Scene::new().stage;
    stage.instruct_within(Some(HOUR), "mint", trade("a/t1", "a pays mint 1 EUR")).unwrap();
    assert_eq!(stage.cancel("mint", "a/t1"), Ok(true));
    stage.submit(&trade("a/t1", PAYMENT)).unwrap();
    assert_eq!(stage.balance("a", "EUR", "mint"), 90);
    assert_eq!(shown(&stage, "mint"), Ok(InstructionState::Cancelled));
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
    let (released, other): (Vec<_>, Vec<_>) =
        contributions(&scene, "mallory/t1").into_iter().partition(|it| it.release.is_some());
    assemble(&mut scene, "mallory/t1", &other);
    let state = scene.stage.instruction("mint", "mallory/t1").map(|it| it.state);
    assert_eq!(state, Ok(InstructionState::Failed(Code::IdConflict)));

    let at = assemble(&mut scene, "mallory/t1", &released);
    assert_eq!(ballots(&scene, at)[1], Ballot::Reject(Reason::Duplicate));
    assert_eq!(scene.stage.balance("a", "EUR", "mint"), 100);
}

#[test]
fn a_coordination_is_not_refused_while_the_coordinators_own_instruction_stands() {
    let mut stage = Scene::new().stage;
    let (ledger::Trade { key, legs }, began) = (trade("a/t1", PAYMENT), stage.now());
    let at = |seconds| began.plus(Duration::from_secs(seconds));
    let side = ledger::Instruction { party: party("a"), key: key.clone(), legs, sides: None };
    stage.instruct_until(side, at(60).into()).unwrap();
    let coordination = ledger::Coordination { key, sides: ["a", "b"].map(party).into() };
    let mut answer_at = |seconds| {
        stage.pass_to(at(seconds));
        let mut rng = stage.rng.clone();
        let progress = stage.ask(&party("a"), |snapshot| {
            snapshot.advance(&mut snapshot.coordinate(coordination.clone(), at(10))?, &mut rng)
        });
        progress.map(|it| it.status.state).map_err(|it| it.code)
    };
    assert_eq!(answer_at(11), Err(Code::IdConflict));
    assert_eq!(answer_at(59), Ok(TradeState::Pending));
    assert_eq!(answer_at(60), Ok(TradeState::Refused));
}

#[test]
fn nor_is_either_of_its_roles_with_a_settle_by_time_while_the_other_stands() {
    for has_instructed in [true, false] {
        let mut stage = Scene::new().stage;
        let (ledger::Trade { key, legs }, began) = (trade("a/t1", PAYMENT), stage.now());
        let at = |seconds| began.plus(Duration::from_secs(seconds));
        let side = ledger::Instruction { party: party("a"), key: key.clone(), legs, sides: None };
        let coordination = ledger::Coordination { key, sides: ["a", "b"].map(party).into() };
        let progress = |stage: &Stage, instructs, seconds| {
            let (mut rng, term) = (stage.rng.clone(), ledger::Term::SettleBy(at(seconds)));
            stage.ask(&party("a"), |snapshot| {
                let mut trade_command = match instructs {
                    true => snapshot.instruct(side.clone(), term)?,
                    false => snapshot.coordinate(coordination.clone(), term)?,
                };
                snapshot.advance(&mut trade_command, &mut rng)
            })
        };
        let first = progress(&stage, has_instructed, 60).unwrap().send.unwrap().0;
        stage.send(member("a"), first).unwrap();
        let answers = [11, 59, 60].map(|seconds| {
            stage.pass_to(at(seconds));
            progress(&stage, !has_instructed, 10).map(|it| it.status.state).map_err(|it| it.code)
        });
        assert_eq!(
            answers,
            [Err(Code::IdConflict), Ok(TradeState::Pending), Ok(TradeState::Refused)]
        );
    }
}

#[test]
fn pruned_history_is_never_said_to_begin_at_an_offset_that_was_given_up() {
    let mut stage = Scene::new().stage;
    let after = stage.now();
    stage.pass_to(after.plus(Duration::from_secs(10)));
    prune(&mut stage, "a");
    stage.pass_to(after.plus(Duration::from_secs(20)));
    let (me, governance) = (member("a"), keys(MemberId::GOVERNANCE).public());
    let mut core = Participant::open(me, keys(me), governance, Arc::new(stage.disk("a"))).unwrap();
    core.on_abandoned(vec![stream::Abandoned::between(after, stage.now())]);

    let (db, context) = core.state().view();
    let snapshot = participant::LedgerSnapshot::new(&*db, &context).unwrap();
    let own = participant::Holdings {
        party: party("a"),
        instrument: None,
        as_issuer: false,
        account: None,
    };
    let Err(participant::CallError::Problem(pruned)) = snapshot.balances(&own, after) else {
        panic!("the history is still there");
    };
    let earliest = pruned.earliest_offset.unwrap();
    assert_eq!(context.check_not_abandoned(earliest), Ok(()));
    assert_eq!(snapshot.balances(&own, earliest).unwrap().len(), 1);
}

/// Bug 626. Once it has been sent back, it must be able to follow through those offsets and fetch its receipts.
#[test]
fn a_client_is_sent_back_from_an_offset_that_both_branches_may_have_used() {
    let stage = Scene::new().stage;
    let [after, doubted, doubted_through, later] =
        [0, 1, 2, 3].map(|seconds| stage.now().plus(Duration::from_secs(seconds)));
    let (me, governance) = (member("a"), keys(MemberId::GOVERNANCE).public());
    let mut core = Participant::open(me, keys(me), governance, Arc::new(stage.disk("a"))).unwrap();
    let range = stream::Abandoned::between(after, after.plus(Duration::from_micros(1)));
    core.on_abandoned(vec![stream::Abandoned { doubted_through, ..range }]);

    let context = core.context();
    for offset in [doubted, doubted_through] {
        let refusal = context.check_not_abandoned(offset).unwrap_err();
        assert_eq!((refusal.code, refusal.earliest_offset), (Code::OffsetAbandoned, Some(after)));
        assert_eq!(context.check_minimum(offset), Ok(()));
    }
    assert_eq!([after, later].map(|it| context.check_not_abandoned(it)), [Ok(()), Ok(())]);
}

/// Bug 721.
#[test]
fn a_client_of_a_lost_branch_is_sent_back_for_what_the_log_has_kept_without_it() {
    let stage = Scene::new().stage;
    let [shared_through, kept, after, lost, before] =
        [0, 1, 2, 3, 4].map(|seconds| stage.now().plus(Duration::from_secs(seconds)));
    let (me, governance) = (member("a"), keys(MemberId::GOVERNANCE).public());
    let mut core = Participant::open(me, keys(me), governance, Arc::new(stage.disk("a"))).unwrap();
    core.on_abandoned(vec![stream::Abandoned {
        shared_through,
        ..stream::Abandoned::between(after, before)
    }]);

    let refusal = core.context().check_not_abandoned(lost).unwrap_err();
    assert_eq!(
        (refusal.code, refusal.earliest_offset),
        (Code::OffsetAbandoned, Some(shared_through))
    );
    assert_eq!(core.context().check_not_abandoned(kept), Ok(()));
}

#[test]
fn an_instruction_after_a_commit_under_mandates_gets_the_same_answer_once_that_is_pruned() {
    let mut stage = Scene::new().stage;
    stage.submit(&trade("a/t1", PAYMENT)).unwrap();
    for _ in 0..2 {
        let same = stage.instruct("b", trade("a/t1", PAYMENT));
        assert!(matches!(same, Ok(ledger::TradeState::Decided(_))), "{same:?}");
        let other = stage.instruct("b", trade("a/t1", "a pays b 7 EUR"));
        assert_eq!(other.unwrap_err().code, Code::IdConflict);
        stage.pass_to(stage.now().plus(2 * HOUR));
        prune(&mut stage, "b");
    }
}

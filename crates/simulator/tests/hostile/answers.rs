//! What a party is told of an id that has settled, can still settle, or has lapsed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use commit::Message;
use commit::codec::decode;
use harbourline_simulator::stage::{Stage, key, keys, member, party, trade};
use ledger::{
    Code, Instruction, InstructionState, InstructionStatus, Offset, Outcome, Term, TradeState,
};
use participant::{LedgerSnapshot, Participant};
use store::{MemoryStore, Store};
use stream::{Batch, MemberId, Position};

use crate::Scene;

const PAYMENT: &str = "a pays b 10 EUR";
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

fn side(of: &str) -> Instruction {
    let payment = trade("a/t1", PAYMENT);
    Instruction { party: party(of), key: payment.key, legs: payment.legs, sides: None }
}

/// As `GetTrade` asks, with an expiry that has passed.
fn is_refused(stage: &Stage, name: &str) -> bool {
    let (asker, expires_at) = (party("a"), Some(stage.now()));
    let status = stage.ask(&asker, |snapshot| snapshot.status(&asker, &key(name), expires_at));
    status.unwrap().state == TradeState::Refused
}

#[test]
fn an_id_that_has_settled_or_still_can_is_never_shown_refused() {
    let mut stage = Scene::new().stage;
    assert!(is_refused(&stage, "a/t1"));
    let mut assert_after = |what: &str, step: fn(&mut Stage)| {
        step(&mut stage);
        assert!(!is_refused(&stage, "a/t1"), "once {what}");
    };
    assert_after("it waits", |it| _ = it.coordinate_within(Some(HOUR), "a/t1", &["a", "b"]));
    assert_after("it is in flight", |it| {
        it.pause("mediator");
        ["a", "b"].into_iter().for_each(|of| _ = it.hand_in(side(of), Some(HOUR)));
    });
    assert_after("an attempt has aborted", |it| {
        it.pass_to(it.registry.roster.deadline(it.now()));
        let first = it.instruction("a", "a/t1").unwrap().attempts[0].outcome;
        assert_eq!(first.map(|it| it.0), Some(Outcome::Aborted(Code::TimedOut)));
    });
    assert_after("it has settled", |it| {
        it.wake("mediator");
        it.pass_to(it.now().plus(SECOND));
        assert_eq!(it.outcome("a", "a/t1"), Some(Outcome::Committed));
    });
    assert_after("its time has passed too", |it| it.pass_to(it.now().plus(2 * HOUR)));
}

#[test]
fn an_instructions_id_is_shown_refused_only_once_it_has_lapsed() {
    for term in [Term::Once, Term::SettleBy] {
        let mut stage = Scene::new().stage;
        let end = stage.now().plus(HOUR);
        stage.instruct_until(side("a"), term(end)).unwrap();
        assert!(!is_refused(&stage, "a/t1"));
        stage.pass_to(end);
        assert!(is_refused(&stage, "a/t1"));
    }
}

/// The submitter can still send a trade under the id, whose abort the side is then shown.
#[test]
fn a_side_is_not_shown_refused_for_an_id_that_can_still_abort() {
    let mut stage = Scene::new().stage;
    stage.hand_in(side("b"), Some(SECOND)).unwrap();
    stage.pass_to(stage.now().plus(2 * SECOND));
    assert_eq!(stage.state("b", "a/t1"), Ok(TradeState::Unknown));
    stage.submit(&trade("a/t1", PAYMENT)).unwrap();
    assert_eq!(stage.outcome("b", "a/t1"), Some(Outcome::Aborted(Code::InstructionMismatch)));
}

/// An issuer confirms each attempt, but has no instruction whose time could pass.
#[test]
fn an_issuer_is_not_shown_an_instruction_as_expired_between_its_attempts() {
    let mut stage = Scene::new().stage;
    stage.pause("mediator");
    ["a", "b"].into_iter().for_each(|of| _ = stage.hand_in(side(of), Some(HOUR)));
    stage.coordinate_within(Some(HOUR), "a/t1", &["a", "b"]).unwrap();
    stage.pass_to(stage.registry.roster.deadline(stage.now()));
    let shown = stage.instruction("mint", "a/t1").map(|it| it.state).map_err(|it| it.code);
    assert_eq!(shown, Err(Code::UnknownInstruction));
    assert_eq!(stage.state("mint", "a/t1"), Ok(TradeState::Unknown));
    assert!(stage.updates("mint", Offset::ZERO).iter().all(|it| it.outcome == Outcome::Committed));
}

#[test]
fn no_error_advises_a_new_id_outright_while_the_old_one_can_settle() {
    let mut stage = Scene::new().stage;
    stage.hand_in(side("a"), None).unwrap();
    let problems = [
        stage.coordinate("a/t1", &["a"]).unwrap_err(),
        stage.hand_in(side("a"), Some(HOUR)).unwrap_err(),
    ];
    stage.hand_in(side("b"), None).unwrap();
    stage.coordinate("a/t1", &["a", "b"]).unwrap();
    assert_eq!(stage.outcome("a", "a/t1"), Some(Outcome::Committed));
    for problem in problems {
        let warns = ["can still settle", "may have settled"].map(|it| problem.message.contains(it));
        assert!(warns.contains(&true), "{problem}");
    }
}

/// The answer comes at once, and not after the sequencer's window for the first one's tag.
#[test]
fn an_instruction_that_has_lapsed_stays_expired_and_says_so_at_once() {
    let mut stage = Scene::new().stage;
    let end = stage.now().plus(SECOND);
    ["a", "b"].into_iter().for_each(|of| _ = stage.instruct_until(side(of), Term::Once(end)));
    stage.pass_to(end);
    for is_pruned in [false, true] {
        for of in ["a", "b"] {
            if is_pruned {
                crate::ids::prune(&mut stage, of);
            }
            assert_eq!(stage.hand_in(side(of), None), Ok(TradeState::Refused));
            let status = stage.instruction(of, "a/t1").unwrap();
            assert_eq!(
                (status.state, status.term),
                (InstructionState::Expired, Some(Term::Once(end)))
            );
        }
        stage.coordinate("a/t1", &["a", "b"]).unwrap();
        assert_eq!(stage.balance("a", "EUR", "mint"), 100);
    }
}

/// What `b` is shown by a node that has read its stream up to `at`, and no further.
fn shown_as_of(stage: &Stage, at: Offset) -> Option<InstructionStatus> {
    let (me, store) = (member("b"), Arc::new(MemoryStore::default()));
    let governance = keys(MemberId::GOVERNANCE).public();
    let mut core = Participant::open(me, keys(me), governance, store.clone()).unwrap();
    let read = stage.log.iter().take_while(|it| it.timestamp <= at);
    let deliveries = read.filter_map(|it| it.submission.delivery_to(me, it.sender, it.timestamp));
    let through = Position { offset: at, ..Position::default() };
    core.on_batch(&Batch { deliveries: deliveries.collect(), through }, &|_, _| Ok(Vec::new()))
        .unwrap();
    core.state().flush().unwrap();
    let snapshot = store.snapshot();
    let snapshot = LedgerSnapshot::new(&*snapshot, core.context()).unwrap();
    snapshot.instruction(&party("b"), &key("a/t1"), &|_| false).ok()
}

#[test]
fn an_instructions_state_and_attempts_are_as_of_its_offset() {
    let mut stage = Scene::new().stage;
    let began = stage.now();
    stage.pause("mediator");
    ["a", "b"].into_iter().for_each(|of| _ = stage.hand_in(side(of), Some(HOUR)));
    stage.coordinate_within(Some(HOUR), "a/t1", &["a", "b"]).unwrap();
    let first =
        stage.log.iter().rfind(|it| matches!(decode(&it.submission.common), Ok(Message::Request)));
    let first = first.unwrap().timestamp;
    let deadline = stage.registry.roster.deadline(first);
    stage.pass_to(deadline);
    stage.wake("mediator");
    stage.pass_to(stage.now().plus(SECOND));
    let [commit] = &stage.updates("b", began)[..] else { panic!("only the commit is an update") };
    let history = [
        (first, Outcome::Aborted(Code::TimedOut), deadline),
        (commit.requested_at, Outcome::Committed, commit.offset),
    ];
    let told = stage.changes("b");

    let logged = stage.log.iter().map(|it| it.timestamp).filter(|at| began < *at);
    let events = logged.chain([deadline]);
    let moments = BTreeSet::from_iter(events.flat_map(|at| [Offset(at.0 - 1), at]));
    let mut states = Vec::new();
    for at in moments.into_iter().filter(|at| began < *at) {
        let Some(status) = shown_as_of(&stage, at) else { continue };
        let begun = history.into_iter().filter(|(requested_at, ..)| *requested_at <= at);
        let expected = Vec::from_iter(begun.map(|(requested_at, outcome, decided_at)| {
            (requested_at, (decided_at <= at).then_some((outcome, decided_at)))
        }));
        let shown = status.attempts.into_iter().map(|it| (it.requested_at, it.outcome));
        let change = told.iter().rfind(|it| it.offset <= at).unwrap();
        assert_eq!((status.state, &status.waiting_for), (change.state, &change.waiting_for));
        assert_eq!((status.offset, Vec::from_iter(shown)), (at, expected.clone()));
        let last = expected.last().map(|it| it.1.map(|(outcome, _)| outcome));
        assert_eq!(status.state == InstructionState::InFlight, last == Some(None));
        assert_eq!(
            status.state == InstructionState::Settled,
            last == Some(Some(Outcome::Committed))
        );
        states.push(status.state.as_str());
    }
    states.dedup();
    assert_eq!(states, ["unmatched", "in flight", "unmatched", "pending", "in flight", "settled"]);
}

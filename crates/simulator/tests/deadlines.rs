//! What the nodes do as an instruction's time runs out, and what they tell its party meanwhile.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, party, trade};
use ledger::InstructionState::{self, Expired, Settled};
use ledger::{Amendment, Code, Coordination, Instruction, Obstacle, Problem, Term, TradeState};
use participant::{CallError, LedgerSnapshot, PendingCommand, Poll, SubmitCommand, TradeCommand};
use seal::{Change, Subject};

const PERIOD: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const PAYMENT: &str = "a pays b 10 EUR";

fn pass(stage: &mut Stage, span: Duration) {
    let end = stage.now().plus(span);
    while stage.now() < end {
        stage.pass_to(stage.now().plus(PERIOD));
    }
}

/// The part of `name` in the trade `c/t`, in which `a` pays `b` and `c` coordinates.
fn trade_command(
    snapshot: &LedgerSnapshot,
    name: &str,
    term: Term,
) -> Result<TradeCommand, CallError> {
    let (key, legs) = (key("c/t"), legs(PAYMENT));
    match name {
        "c" => snapshot.coordinate(Coordination { key, sides: ["a", "b"].map(party).into() }, term),
        _ => snapshot.instruct(Instruction { party: party(name), key, legs, sides: None }, term),
    }
}

fn give(stage: &mut Stage, name: &str, term: Term) -> Result<TradeState, Problem> {
    let trade_command = stage.ask(&party(name), |snapshot| trade_command(snapshot, name, term))?;
    let mut call = PendingCommand::new(SubmitCommand::new(trade_command, true), Duration::ZERO);
    let polled = stage.poll_at(member(name), &mut call, Duration::ZERO)?;
    stage.pass_to(stage.now());
    Ok(if let Poll::Ready(answer) = polled { answer.state } else { TradeState::Pending })
}

fn give_within(stage: &mut Stage, name: &str, span: Duration) {
    give(stage, name, Term::SettleBy(stage.now().plus(span))).unwrap();
}

fn states(stage: &Stage) -> [InstructionState; 3] {
    ["a", "b", "c"].map(|name| stage.instruction(name, "c/t").unwrap().state)
}

/// The release is lost, and its turn lapses. The allegement of `b` then has the core look at it again.
#[test]
fn news_of_an_instruction_whose_turn_has_lapsed_gives_it_another() {
    let mut stage = Stage::default();
    ["a", "c"].into_iter().for_each(|name| give_within(&mut stage, name, HOUR));
    pass(&mut stage, SECOND);
    stage.have_no_room_for(&["c"]);
    stage.fund("a", "10 EUR");
    pass(&mut stage, SECOND);
    stage.have_no_room_for(&[]);
    give_within(&mut stage, "b", HOUR);
    pass(&mut stage, 15 * SECOND);
    assert_eq!(states(&stage), [Settled; 3]);
}

#[test]
fn a_lost_release_is_sent_again_while_there_is_time() {
    let mut stage = Stage::default();
    ["a", "b", "c"].into_iter().for_each(|name| give_within(&mut stage, name, 8 * SECOND));
    pass(&mut stage, SECOND);
    stage.have_no_room_for(&["c"]);
    stage.fund("a", "10 EUR");
    stage.have_no_room_for(&[]);
    pass(&mut stage, 8 * SECOND);
    assert_eq!(states(&stage), [Settled; 3]);
}

/// Each attempt times out until the issuer is back, which is 4 s before the time of `b`.
#[test]
fn the_pause_after_an_abort_ends_before_the_earliest_settle_by_time() {
    for seconds in [100, 110] {
        let mut stage = Stage::default();
        stage.govern(&Change::DecisionTimeout(SECOND)).unwrap();
        stage.fund("a", "10 EUR");
        stage.pause("mint");
        ["a", "c"].into_iter().for_each(|name| give_within(&mut stage, name, HOUR));
        give_within(&mut stage, "b", seconds * SECOND);
        pass(&mut stage, (seconds - 4) * SECOND);
        stage.wake("mint");
        pass(&mut stage, 5 * SECOND);
        assert_eq!(states(&stage), [Settled; 3], "within {seconds} s");
    }
}

#[test]
fn a_repeat_with_another_time_is_refused_with_the_time_that_stands() {
    for (name, waits) in [("a", true), ("a", false), ("c", true), ("c", false)] {
        let term = if waits { Term::SettleBy } else { Term::Once };
        let mut stage = Stage::default();
        let end = stage.now().plus(HOUR);
        give(&mut stage, name, term(end)).unwrap();
        for other in [stage.now(), end.minus(SECOND), end.plus(SECOND)] {
            let problem = give(&mut stage, name, term(other)).unwrap_err();
            assert_eq!(problem.code, Code::IdConflict);
            assert!(problem.message.contains(&end.to_string()), "{problem}");
        }
        assert_eq!(give(&mut stage, name, term(end)), Ok(TradeState::Pending));
    }
}

/// Polls it each second, and returns its answer and its age.
fn finish(
    stage: &mut Stage,
    mut call: PendingCommand<SubmitCommand>,
) -> (Result<TradeState, Code>, u32) {
    for age in 0..100 {
        match stage.poll_at(member("c"), &mut call, age * SECOND) {
            Ok(Poll::Ready(answer)) => return (Ok(answer.state), age),
            Ok(Poll::Pending(_)) => pass(stage, SECOND),
            Err(problem) => return (Err(problem.code), age),
        }
    }
    panic!("the call is never answered");
}

#[test]
fn a_conflict_names_the_amended_deadline_of_a_side_that_also_coordinates() {
    for hours in [1, 3] {
        let mut stage = Stage::default();
        let [first, amended, other] = [2, hours, 4].map(|it| stage.now().plus(it * HOUR));
        let legs = legs("c pays b 1 EUR");
        let side = Instruction { party: party("c"), key: key("c/t"), legs, sides: None };
        stage.instruct_until(side.clone(), Term::SettleBy(first)).unwrap();
        give(&mut stage, "c", Term::SettleBy(first)).unwrap();
        stage
            .amend("c", "c/t", Amendment { settle_by: Some(amended), ..Amendment::default() })
            .unwrap();
        let other = Term::SettleBy(other);
        for answer in [stage.instruct_until(side, other), give(&mut stage, "c", other)] {
            assert_eq!(answer.unwrap_err().standing_deadline.unwrap().at, amended);
        }
        assert_eq!(give(&mut stage, "c", Term::SettleBy(first)), Ok(TradeState::Pending));
    }
}

#[test]
fn an_extension_that_is_confirmed_counts_however_close_to_the_deadline_it_came() {
    for (name, is_funded) in [("a", false), ("a", true), ("b", false), ("c", false)] {
        let mut confirmed = 0;
        for micros in [0, 1, 2, 10, 999, 1000, 1001, 2000, 10_000] {
            let mut stage = Stage::default();
            let end = stage.now().plus(5 * SECOND);
            let last = if name == "b" { "a" } else { "b" };
            if is_funded {
                stage.fund("a", "10 EUR");
            }
            for it in ["a", "b", "c"].into_iter().filter(|it| !is_funded || *it != last) {
                give(&mut stage, it, Term::SettleBy(if it == name { end } else { end.plus(HOUR) }))
                    .unwrap();
            }
            pass(&mut stage, 4 * SECOND);
            stage.pass_to(end.minus(Duration::from_micros(micros)));
            let extension = Amendment { settle_by: Some(end.plus(HOUR)), ..Amendment::default() };
            if stage.amend(name, "c/t", extension) == Ok(true) {
                pass(&mut stage, 2 * SECOND);
                stage.fund("a", "10 EUR");
                give(&mut stage, last, Term::SettleBy(end.plus(HOUR))).unwrap();
                pass(&mut stage, 5 * SECOND);
                assert_eq!(states(&stage), [Settled; 3], "{name}, {micros} µs before");
                confirmed += 1;
            }
        }
        assert!(confirmed > 0);
    }
}

#[test]
fn a_side_that_expires_first_is_no_longer_shown_the_allegement_that_has_ended_with_it() {
    let mut stage = Stage::default();
    give_within(&mut stage, "a", 5 * SECOND);
    give_within(&mut stage, "b", HOUR);
    for (seconds, shown) in [(1, 1), (5, 0)] {
        pass(&mut stage, seconds * SECOND);
        assert_eq!(stage.instruction("a", "c/t").unwrap().allegements.len(), shown);
    }
    assert_eq!(stage.instruction("b", "c/t").unwrap().state, Expired);
}

#[test]
fn an_id_that_is_refused_for_good_reads_as_refused_without_an_expiry() {
    let mut stage = Stage::default();
    have_refused(&mut stage, "c");
    let status = stage.ask(&party("c"), |it| it.status(&party("c"), &key("c/t"), None));
    assert_eq!(status.unwrap().state, TradeState::Refused);
}

#[test]
fn a_side_that_also_coordinates_can_repeat_each_of_its_two_times() {
    let mut stage = Stage::default();
    let [early, late, other] = [1, 2, 3].map(|it| Term::SettleBy(stage.now().plus(it * HOUR)));
    let legs = legs("c pays b 1 EUR");
    let side = Instruction { party: party("c"), key: key("c/t"), legs, sides: None };
    for _ in 0..2 {
        assert_eq!(give(&mut stage, "c", late), Ok(TradeState::Pending));
        assert_eq!(stage.instruct_until(side.clone(), early), Ok(TradeState::Pending));
    }
    assert_eq!(give(&mut stage, "c", early), Ok(TradeState::Pending), "its status shows this one");
    assert_eq!(give(&mut stage, "c", other).unwrap_err().code, Code::IdConflict);
    assert_eq!(stage.instruct_until(side, late).unwrap_err().code, Code::IdConflict);
}

/// The shorter span ends before its party has alleged anything.
#[test]
fn all_parties_see_a_trade_expire_with_the_first_of_them_even_if_they_come_later() {
    for first in ["a", "b", "c"] {
        for (span, delay) in [(5 * SECOND, 0), (PERIOD, 0), (5 * SECOND, 6), (PERIOD, 6)] {
            let mut stage = Stage::default();
            give_within(&mut stage, first, span);
            pass(&mut stage, delay * SECOND);
            let others = ["a", "b", "c"].into_iter().filter(|it| *it != first);
            others.clone().for_each(|name| give_within(&mut stage, name, HOUR));
            pass(&mut stage, 6 * SECOND);
            assert_eq!(states(&stage), [Expired; 3], "{first} gave {span:?}, {delay} s ahead");

            let sent = stage.log.len();
            for name in others {
                let told = stage.changes(name);
                assert_eq!(told.last().unwrap().state, Expired);
                stage.restart(name, Default::default());
                assert_eq!(stage.changes(name), told);
            }
            pass(&mut stage, 11 * SECOND);
            assert_eq!(stage.log.len(), sent, "the nodes have nothing more to tell");
        }
    }
}

#[test]
fn a_late_coordinator_hears_that_the_only_side_which_instructed_has_expired() {
    let mut stage = Stage::default();
    give_within(&mut stage, "a", SECOND);
    pass(&mut stage, 2 * SECOND);
    give_within(&mut stage, "c", HOUR);
    pass(&mut stage, 3 * SECOND);
    assert_eq!(stage.instruction("c", "c/t").unwrap().state, Expired);
}

#[test]
fn a_coordinator_that_has_asked_already_hears_of_a_side_that_expires_unalleged() {
    for term in [Term::Once, Term::SettleBy] {
        let mut stage = Stage::default();
        give_within(&mut stage, "c", HOUR);
        pass(&mut stage, 3 * SECOND);
        let end = stage.now().plus(PERIOD);
        give(&mut stage, "a", term(end)).unwrap();
        pass(&mut stage, SECOND);
        assert_eq!(stage.instruction("c", "c/t").unwrap().state, Expired, "{:?}", term(end));
    }
}

#[test]
fn an_allegement_goes_when_its_instruction_expires_early() {
    let mut stage = Stage::default();
    give_within(&mut stage, "a", HOUR);
    give_within(&mut stage, "c", SECOND);
    pass(&mut stage, 2 * SECOND);
    assert_eq!(stage.instruction("b", "c/t").unwrap_err().code, Code::UnknownInstruction);
}

#[test]
fn parties_that_gave_one_time_expire_without_a_message_and_tell_no_stranger() {
    let mut stage = Stage::default();
    ["a", "b", "c"].into_iter().for_each(|name| give_within(&mut stage, name, 5 * SECOND));
    pass(&mut stage, SECOND);
    let sent = stage.log.len();
    pass(&mut stage, 6 * SECOND);
    assert_eq!((states(&stage), stage.log.len()), ([Expired; 3], sent));
    stage.instruct_within(Some(HOUR), "mallory", trade("c/t", "a pays mallory 1 EUR")).unwrap();
    pass(&mut stage, 2 * SECOND);
    assert!(stage.log[sent..].iter().all(|it| it.sender == member("mallory")));
}

#[test]
fn no_call_under_an_id_that_is_cancelled_or_expired_is_told_that_it_may_settle() {
    for (span, is_cancelled) in [(None, true), (Some(HOUR), true), (Some(HOUR), false)] {
        let mut stage = Stage::default();
        stage.instruct_within(span, "a", trade("a/t", PAYMENT)).unwrap();
        match is_cancelled {
            true => assert!(stage.cancel("a", "a/t").unwrap()),
            false => stage.pass_to(stage.now().plus(HOUR)),
        }
        let other = || trade("a/t", "a pays b 11 EUR");
        let answers = [
            stage.instruct("a", other()),
            stage.instruct_within(Some(HOUR), "a", other()),
            stage.coordinate_within(span.xor(Some(HOUR)), "a/t", &["a", "b"]),
            stage.submit(&other()),
        ];
        for problem in answers.map(Result::unwrap_err) {
            assert_eq!(problem.code, if is_cancelled { Code::Cancelled } else { Code::IdConflict });
            assert!(!problem.message.contains("may"), "{problem}");
        }
    }
}

/// The party gives its part without an expiry, and that does not reach the log in time.
fn have_refused(stage: &mut Stage, refused: &str) {
    let first =
        stage.ask(&party(refused), |it| trade_command(it, refused, it.default_expiry().into()));
    let first = SubmitCommand::new(first.unwrap(), true).with_default_expiry();
    let mut first = PendingCommand::new(first, Duration::ZERO);
    let answer = (0..40).find_map(|age| {
        stage.have_no_room_for(if age < 30 { &["c"] } else { &[] });
        let polled = stage.poll_at(member(refused), &mut first, age * SECOND).unwrap();
        pass(stage, SECOND);
        if let Poll::Ready(answer) = polled { Some(answer.state) } else { None }
    });
    assert_eq!(answer, Some(TradeState::Refused));
}

#[test]
fn a_side_expires_once_a_call_that_it_needs_has_been_refused_for_good() {
    for (refused, is_late) in [("a", false), ("a", true), ("c", false), ("c", true)] {
        let mut stage = Stage::default();
        let term = Term::Once(stage.now().plus(HOUR));
        if !is_late {
            give(&mut stage, "b", term).unwrap();
            pass(&mut stage, 3 * SECOND);
        }
        have_refused(&mut stage, refused);
        give(&mut stage, "b", term).unwrap();
        pass(&mut stage, 4 * SECOND);
        assert_eq!(stage.instruction("b", "c/t").unwrap().state, Expired, "{refused}, {is_late}");
    }
}

/// The second call stands for one that was held up on its way to a twin.
#[test]
fn a_call_without_an_expiry_that_was_refused_never_commits() {
    for refused in ["a", "c"] {
        let mut stage = Stage::default();
        stage.fund("a", "10 EUR");
        have_refused(&mut stage, refused);

        pass(&mut stage, 11 * SECOND);
        stage.restart(refused, Default::default());
        let term = Term::Once(stage.now().plus(30 * SECOND));
        for name in ["a", "b", "c"] {
            let expected = if name == refused { TradeState::Refused } else { TradeState::Pending };
            assert_eq!(give(&mut stage, name, term), Ok(expected), "{name}");
        }
        assert_eq!(stage.balance("b", "EUR", "mint"), 0);
    }
}

#[test]
fn a_suspension_is_named_as_the_obstacle_for_as_long_as_it_lasts() {
    let subjects = [
        (Subject::Instrument("EUR".parse().unwrap()), "EUR, which is suspended"),
        (Subject::Party(party("a")), "a, which is suspended"),
        (Subject::Member("mint".into()), "the node of mint, which is suspended"),
    ];
    for (subject, text) in subjects {
        let mut stage = Stage::default();
        stage.fund("a", "10 EUR");
        ["a", "b"].into_iter().for_each(|name| give_within(&mut stage, name, HOUR));
        pass(&mut stage, SECOND);
        for (is_suspended, text) in [(true, text), (false, "the coordinator or another side")] {
            stage.govern(&Change::Suspend { subject: subject.clone(), is_suspended }).unwrap();
            pass(&mut stage, SECOND);
            let shown = stage.instruction("b", "c/t").unwrap().waiting_for;
            assert_eq!(Vec::from_iter(shown.iter().map(Obstacle::to_string)), [text]);
            assert_eq!(stage.changes("b").pop().unwrap().waiting_for, shown);
        }
        give_within(&mut stage, "c", HOUR);
        assert_eq!(states(&stage), [Settled; 3]);
    }
}

/// In the trade `a/t`, `a` pays `b` and `b` pays `c`. Nobody has funds.
fn chain() -> Stage {
    let mut stage = Stage::default();
    let all = [legs(PAYMENT), legs("b pays c 20 EUR")].concat();
    for side in ["a", "b", "c"].map(party) {
        let legs = all.iter().filter(|it| it.has_side(&side)).cloned().collect();
        let side = Instruction { party: side, key: key("a/t"), legs, sides: None };
        stage.instruct_until(side, Term::SettleBy(stage.now().plus(HOUR))).unwrap();
    }
    stage.coordinate_within(Some(HOUR), "a/t", &["a", "b", "c"]).unwrap();
    pass(&mut stage, 2 * SECOND);
    stage
}

#[test]
fn a_coordinator_makes_no_attempt_while_a_side_of_other_legs_is_suspended() {
    let mut stage = chain();
    stage.fund("b", "20 EUR");
    pass(&mut stage, SECOND);
    let subject = Subject::Party(party("c"));
    stage.govern(&Change::Suspend { subject, is_suspended: true }).unwrap();
    stage.fund("a", "10 EUR");
    pass(&mut stage, 2 * SECOND);
    assert_eq!(stage.instruction("a", "a/t").unwrap().attempts.len(), 0);
}

#[test]
fn a_side_is_not_told_that_the_coordinator_has_cancelled_if_another_side_has() {
    let mut stage = chain();
    stage.cancel("c", "a/t").unwrap();
    pass(&mut stage, 2 * SECOND);
    let shown = stage.instruction("b", "a/t").unwrap().waiting_for;
    let mut objections =
        Vec::from_iter(shown.iter().filter(|it| it.is_objection()).map(Obstacle::to_string));
    objections.sort();
    assert_eq!(objections, ["another side, which has cancelled", "c, which has cancelled"]);
}

/// Bug 9804. The coordinator's own instruction knew of the cancellation before it knew the sides.
#[test]
fn a_cancellation_from_before_the_coordination_is_passed_on() {
    let mut stage = Stage::default();
    for name in ["a", "b", "c"] {
        let mut own = trade("b/t", "a pays b 5 EUR, b pays c 1 EUR");
        own.legs.retain(|leg| leg.has_side(&party(name)));
        stage.instruct_within(Some(HOUR), name, own).unwrap();
    }
    pass(&mut stage, SECOND);
    stage.cancel("c", "b/t").unwrap();
    pass(&mut stage, SECOND);
    stage.coordinate_within(Some(HOUR), "b/t", &["a", "b", "c"]).unwrap();
    pass(&mut stage, SECOND);
    let status = stage.instruction("a", "b/t").unwrap();
    assert!(status.waiting_for.contains(&Obstacle::SideCancelled), "{:?}", status.waiting_for);
}

#[test]
fn a_cancellation_that_was_passed_on_outlasts_the_deadline_which_its_coordinator_had_then() {
    let mut stage = Stage::default();
    stage.coordinate_within(Some(5 * SECOND), "c/t", &["a", "b", "mint"]).unwrap();
    ["a", "b"].into_iter().for_each(|name| give_within(&mut stage, name, HOUR));
    stage.instruct_within(Some(HOUR), "mint", trade("c/t", "mint pays b 1 EUR")).unwrap();
    stage.cancel("mint", "c/t").unwrap();
    pass(&mut stage, SECOND);
    let settle_by = Some(stage.now().plus(10 * SECOND));
    stage.amend("c", "c/t", Amendment { settle_by, ..Amendment::default() }).unwrap();
    pass(&mut stage, 7 * SECOND);
    let status = stage.instruction("a", "c/t").unwrap();
    assert!(status.waiting_for.contains(&Obstacle::SideCancelled), "{:?}", status.state);
    assert!(status.allegements.iter().all(|it| it.from != party("c")));
    pass(&mut stage, 5 * SECOND);
    assert_eq!(states(&stage), [Expired; 3]);
}

#[test]
fn the_deadline_of_a_side_that_has_cancelled_follows_an_earlier_close() {
    let mut stage = Stage::default();
    let opening = stage.now();
    let [close, early] = [HOUR, 5 * SECOND].map(|it| opening.plus(it));
    stage.set_calendar(&[[opening, close, close]]).unwrap();
    let side = ledger::Instruction {
        party: party("a"),
        key: key("c/t"),
        legs: legs(PAYMENT),
        sides: None,
    };
    let until = ledger::Until::Close("2031-03-10".parse().unwrap());
    stage
        .instruct_with(
            side,
            Term::SettleBy(close),
            ledger::Controls { until, ..Default::default() },
        )
        .unwrap();
    give_within(&mut stage, "b", 2 * HOUR);
    stage.cancel("a", "c/t").unwrap();
    stage.set_calendar(&[[opening, early, early]]).unwrap();
    pass(&mut stage, 7 * SECOND);
    assert_eq!(stage.instruction("b", "c/t").unwrap().state, Expired);
}

#[test]
fn a_coordination_that_has_missed_its_settle_by_time_can_close_its_id() {
    let mut stage = Stage::default();
    let missed = Term::SettleBy(stage.now());
    let late = stage.ask(&party("c"), |it| trade_command(it, "c", missed)).unwrap();
    let call =
        PendingCommand::new(SubmitCommand::new(late, false).closing_if(true), Duration::ZERO);
    assert_eq!(finish(&mut stage, call).0, Ok(TradeState::Refused));
    let later = Term::SettleBy(stage.now().plus(HOUR));
    assert_eq!(give(&mut stage, "c", later).unwrap_err().code, Code::IdConflict);
}

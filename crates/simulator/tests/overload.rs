//! Instructions under overload: they are turned away or settled, and never left to expire.

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, party, trade};
use ledger::{Code, Instruction, InstructionState, Obstacle, Offset, Problem, Term, TradeState};
use stream::{MarkedOverload, MemberId, OverloadMark};

const DEADLINE: Option<Duration> = Some(Duration::from_secs(3));
const STEP: Duration = Duration::from_millis(10);

fn pass(stage: &mut Stage, steps: u32) {
    (0..steps).for_each(|_| stage.pass_to(stage.now().plus(STEP)));
}

fn funded() -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "1000000 EUR");
    stage
}

/// Whether each of the three calls was taken. Any other has been told of the overload.
fn offer(stage: &mut Stage, name: &str) -> [bool; 3] {
    let is_taken = |answer: Result<_, Problem>| {
        answer.inspect_err(|problem| assert_eq!(problem.code, Code::Overloaded)).is_ok()
    };
    let coordinated = is_taken(stage.coordinate_within(DEADLINE, name, &["a", "b"]));
    let [a, b] = ["a", "b"]
        .map(|side| is_taken(stage.instruct_within(DEADLINE, side, trade(name, "a pays b 1 EUR"))));
    [coordinated, a, b]
}

/// Offers 100 trades a second for 8 s. Returns how many were taken whole, all of which have settled.
fn settled_of_800(stage: &mut Stage, coordinator: &str) -> usize {
    let mut taken = Vec::from_iter((0..800).map(|number| format!("{coordinator}/t{number}")));
    taken.retain(|name| {
        pass(stage, 1);
        offer(stage, name) == [true; 3]
    });
    pass(stage, 310);
    for name in &taken {
        assert_eq!(
            stage.instruction("b", name).expect("it was taken").state,
            InstructionState::Settled,
            "{name}"
        );
    }
    taken.len()
}

/// The `mint` has a pace, and this side's node turns an instruction away for that.
fn turn_away(stage: &mut Stage, side: &str, name: &str, within: Duration) {
    let answer = stage.instruct_within(Some(within), side, trade(name, "a pays b 1 EUR"));
    assert_eq!(answer.map_err(|it| it.code).expect_err("it is turned away"), Code::Overloaded);
}

#[test]
fn while_an_issuer_is_overloaded_what_is_taken_settles_and_the_issuer_is_kept_busy() {
    for coordinator in ["a", "c"] {
        let mut stage = funded();
        stage.pace("mint", Some(20));
        let settled = settled_of_800(&mut stage, coordinator);
        assert!((140..220).contains(&settled), "{settled} with {coordinator} coordinating");
    }
}

/// If each side's node chose by itself, they would seldom both choose the same trade.
#[test]
fn nodes_that_are_all_held_to_a_pace_turn_away_the_same_trades() {
    let mut stage = funded();
    stage.pace_one("a", "c", Some(29));
    stage.pace_one("b", "c", Some(37));
    let settled = settled_of_800(&mut stage, "c");
    assert!(settled > 190, "{settled}");
}

#[test]
fn under_overload_an_instruction_with_hardly_any_time_left_is_turned_away() {
    let (mut stage, soon) = (funded(), Some(Duration::from_millis(200)));
    stage.pace("mint", Some(20));
    let instruct =
        |stage: &mut Stage| stage.instruct_within(soon, "a", trade("c/t", "a pays b 1 EUR"));
    assert_eq!(instruct(&mut stage).map_err(|it| it.code), Err(Code::Overloaded));
    stage.pace("mint", None);
    assert_eq!(instruct(&mut stage), Ok(TradeState::Pending));
}

#[test]
fn a_coordinator_that_overload_holds_back_says_so_to_every_side() {
    let mut stage = funded();
    let names = Vec::from_iter((0..10).map(|number| format!("c/t{number}")));
    stage.delay("c");
    names.iter().for_each(|name| assert_eq!(offer(&mut stage, name), [true; 3]));
    stage.instruct_within(DEADLINE, "a", trade("c/unmatched", "a pays b 1 EUR")).unwrap();
    stage.pace_one("c", "mint", Some(1));
    stage.let_through("c");
    pass(&mut stage, 310);

    let state = |asker, name: &str| stage.instruction(asker, name).unwrap().state;
    assert_eq!(state("a", "c/unmatched"), InstructionState::Expired);
    let held =
        Vec::from_iter(names.iter().filter(|it| state("c", it) != InstructionState::Settled));
    assert!(held.len() >= 5, "{held:?}");
    for name in &held {
        for asker in ["a", "b", "c"] {
            assert_eq!(state(asker, name), InstructionState::OVERLOADED);
            let told = stage.changes(asker).into_iter().rfind(|it| it.key == key(name));
            assert_eq!(told.unwrap().state, InstructionState::OVERLOADED);
        }
        let status =
            stage.ask(&party("c"), |it| it.status(&party("c"), &key(name), Some(Offset(1))));
        assert_eq!(status.unwrap().state, TradeState::Overloaded);
    }
    let again = stage.instruct_within(DEADLINE, "b", trade(held[0], "a pays b 1 EUR"));
    assert_eq!(again, Ok(TradeState::Overloaded));
}

#[test]
fn in_lasting_overload_only_those_expire_that_could_not_have_settled_without_it() {
    let mut stage = funded();
    let instruct = |stage: &mut Stage, seconds, side, name, legs| {
        stage.instruct_within(Some(Duration::from_secs(seconds)), side, trade(name, legs)).unwrap()
    };
    instruct(&mut stage, 9, "a", "c/long-unmatched", "a pays b 1 EUR");
    pass(&mut stage, 600);
    stage.pace("mint", Some(20));
    instruct(&mut stage, 3, "a", "c/half-taken", "a pays b 1 EUR");
    instruct(&mut stage, 3, "a", "c/short", "a pays b 1 BOND");
    instruct(&mut stage, 3, "a", "c/mismatched", "a pays b 1 EUR");
    instruct(&mut stage, 3, "b", "c/mismatched", "a pays b 2 EUR");
    turn_away(&mut stage, "b", "c/late", STEP * 100);
    pass(&mut stage, 310);
    let state = |name| stage.instruction("a", name).unwrap().state;
    assert_eq!(state("c/half-taken"), InstructionState::OVERLOADED);
    for name in ["c/long-unmatched", "c/short", "c/mismatched"] {
        assert_eq!(state(name), InstructionState::Expired, "{name}");
    }
    let legs = legs("a pays b 1 EUR");
    let late = Instruction { party: party("b"), key: key("c/late"), legs, sides: None };
    let term = Term::SettleBy(stage.now().minus(STEP));
    assert_eq!(stage.instruct_until(late, term), Ok(TradeState::Overloaded));
}

/// Its client has lost the answer to its call, and asks afterwards.
#[test]
fn a_trade_that_overload_kept_out_of_the_log_is_not_said_to_have_expired() {
    let mut stage = funded();
    let in_the_calm = stage.now();
    stage.pace("mint", Some(20));
    turn_away(&mut stage, "a", "a/t", STEP * 140);
    pass(&mut stage, 200);
    let state = |expiry| {
        let status = stage.ask(&party("a"), |it| it.status(&party("a"), &key("a/t"), Some(expiry)));
        status.unwrap().state
    };
    assert_eq!(state(stage.now().minus(STEP)), TradeState::Overloaded);
    assert_eq!(state(in_the_calm), TradeState::Refused);
}

/// Bug 660. Every node is told every pace.
#[test]
fn a_pace_that_has_held_up_nothing_at_a_node_is_not_why_its_trade_missed_the_log() {
    for paced in ["registrar", "mint"] {
        let mut stage = funded();
        stage.pace(paced, Some(20));
        assert_eq!(offer(&mut stage, "c/within-the-pace"), [true; 3]);
        pass(&mut stage, 200);
        let (legs, end) = (legs("a pays b 1 EUR"), stage.now().minus(STEP));
        let late = Instruction { party: party("a"), key: key("a/late"), legs, sides: None };
        assert_eq!(stage.instruct_until(late, Term::SettleBy(end)), Ok(TradeState::Refused));
        let status = stage.ask(&party("a"), |it| it.status(&party("a"), &key("a/late"), Some(end)));
        assert_eq!(status.unwrap().state, TradeState::Refused);
    }
}

#[test]
fn an_overload_counts_even_if_only_its_first_moment_reaches_the_log_but_a_hiccup_does_not() {
    for (is_hiccup, expected) in
        [(false, InstructionState::OVERLOADED), (true, InstructionState::Expired)]
    {
        let mut stage = funded();
        stage.pace("mint", Some(20));
        stage.instruct_within(DEADLINE, "a", trade("c/t", "a pays b 1 EUR")).unwrap();
        pass(&mut stage, 50);
        if is_hiccup {
            stage.pace("mint", None)
        } else {
            stage.delay("a")
        }
        pass(&mut stage, 260);
        assert_eq!(stage.instruction("a", "c/t").unwrap().state, expected);
    }
}

/// They were filed with time to spare, and nobody coordinates, so no turn ends and the node gives few.
#[test]
fn funded_instructions_whose_turn_has_not_come_in_time_say_so_and_those_that_are_short_expire() {
    let mut stage = Stage::default();
    let names = Vec::from_iter((0..300).map(|number| format!("c/t{number:03}")));
    let all = names.iter().map(|it| (it.as_str(), "a pays b 1 EUR"));
    for (name, legs) in all.chain([("c/short", "a pays b 999 EUR")]) {
        for side in ["a", "b"] {
            let span = DEADLINE.map(|it| it + stream::TIME_TO_SPARE);
            stage.instruct_within(span, side, trade(name, legs)).unwrap();
        }
    }
    pass(&mut stage, 200);
    stage.pass_to(stage.now().plus(stream::TIME_TO_SPARE));
    stage.fund("a", "300 EUR");
    pass(&mut stage, 110);
    assert_eq!(stage.instruction("a", "c/t299").unwrap().state, InstructionState::OVERLOADED);
    assert_eq!(stage.instruction("a", "c/short").unwrap().state, InstructionState::Expired);
}

#[test]
fn an_attempt_that_times_out_at_an_overloaded_issuer_is_no_expiry_but_at_a_paused_one_it_is() {
    for (pace, expected) in
        [(Some(20), InstructionState::OVERLOADED), (None, InstructionState::Expired)]
    {
        let mut stage = funded();
        stage.pace("mint", pace);
        stage.pause("mint");
        assert_eq!(offer(&mut stage, "c/t"), [true; 3]);
        // Its next release is still on its way when the time ends.
        stage.delay("a");
        pass(&mut stage, 310);
        for asker in ["a", "b", "c"] {
            let status = stage.instruction(asker, "c/t").unwrap();
            assert_eq!((status.state, status.attempts.len()), (expected, 1), "{asker}");
        }
    }
}

/// Its coordinator then waits for a side that has instructed and is not ready, as it would for one that is short.
#[test]
fn nor_is_it_if_a_side_is_held_up_just_before_its_next_release() {
    let mut has_waited_for_the_side = false;
    for steps in 190..210 {
        let mut stage = funded();
        stage.pace("mint", Some(20));
        stage.pause("mint");
        assert_eq!(offer(&mut stage, "c/t"), [true; 3]);
        pass(&mut stage, steps);
        stage.delay("a");
        pass(&mut stage, 299 - steps);
        let waiting_for = stage.instruction("c", "c/t").unwrap().waiting_for;
        has_waited_for_the_side |= waiting_for.contains(&Obstacle::Side(party("a")));
        pass(&mut stage, 11);
        let state = stage.instruction("c", "c/t").unwrap().state;
        assert_eq!(state, InstructionState::OVERLOADED, "{steps}: {waiting_for:?}");
    }
    assert!(has_waited_for_the_side);
}

#[test]
fn the_leaders_mark_serves_a_node_that_gets_no_word_into_the_log_and_only_for_trades_that_it_concerns()
 {
    for (marked, expected) in [
        (member("b"), InstructionState::OVERLOADED),
        (member("mint"), InstructionState::OVERLOADED),
        (MemberId::SEQUENCER, InstructionState::OVERLOADED),
        (member("registrar"), InstructionState::Expired),
    ] {
        let mut stage = funded();
        stage.instruct_within(DEADLINE, "a", trade("c/t", "a pays b 1 EUR")).unwrap();
        let since = stage.now();
        stage.delay("a");
        pass(&mut stage, 130);
        let members = vec![MarkedOverload { member: marked, since, seen_at: stage.now() }];
        let mark = OverloadMark { after: stage.now(), members };
        stage.send(MemberId::SEQUENCER, mark.submission([member("a")].into_iter()));
        pass(&mut stage, 180);
        assert_eq!(stage.instruction("a", "c/t").unwrap().state, expected, "{marked}");
    }
}

#[test]
fn the_overload_of_a_node_that_the_trade_does_not_need_or_a_forged_mark_leaves_an_expiry_as_it_is()
{
    let mut stage = funded();
    stage.pace("registrar", Some(20));
    stage.instruct_within(DEADLINE, "a", trade("c/t", "a pays b 1 EUR")).unwrap();
    let now = stage.now();
    let members = vec![MarkedOverload { member: MemberId::SEQUENCER, since: now, seen_at: now }];
    let mark = OverloadMark { after: now, members };
    pass(&mut stage, 130);
    stage.send(member("mallory"), mark.submission([member("a")].into_iter()));
    pass(&mut stage, 180);
    assert_eq!(stage.instruction("a", "c/t").unwrap().state, InstructionState::Expired);
}

#[test]
fn a_queue_for_turns_is_no_overload_to_an_instruction_that_does_not_stand_in_it() {
    let mut stage = Stage::default();
    for number in 0..300 {
        let (name, hour) = (format!("b/t{number}"), Some(Duration::from_secs(3600)));
        stage.instruct_within(hour, "a", trade(&name, "a pays b 1 EUR")).unwrap();
    }
    stage.pause("b");
    stage.fund("a", "300 EUR");
    stage.instruct_within(DEADLINE, "a", trade("c/lone", "c pays a 1 EUR")).unwrap();
    pass(&mut stage, 310);
    assert_eq!(stage.instruction("a", "c/lone").unwrap().state, InstructionState::Expired);
}

/// So many end together that the core comes to the last only after the report.
#[test]
fn a_late_report_of_overload_changes_nothing_that_has_been_shown_as_expired() {
    let mut stage = funded();
    let end = stage.now().plus(Duration::from_secs(3));
    for number in 0..1100 {
        let (key, legs) = (key(&format!("c/t{number:04}")), legs("b pays a 1 EUR"));
        let side = Instruction { party: party("a"), key, legs, sides: None };
        stage.instruct_until(side, Term::SettleBy(end)).unwrap();
    }
    pass(&mut stage, 60);
    stage.delay("a");
    stage.pace("mint", Some(20));
    pass(&mut stage, 200);
    stage.pass_to(end);
    let shown = |stage: &Stage| {
        let status = stage.ask(&party("a"), |it| it.status(&party("a"), &key("a/t"), Some(end)));
        (stage.instruction("a", "c/t1099").unwrap().state, status.unwrap().state)
    };
    assert_eq!(shown(&stage), (InstructionState::Expired, TradeState::Refused));
    stage.let_through("a");
    pass(&mut stage, 10);
    assert_eq!(shown(&stage), (InstructionState::Expired, TradeState::Refused));
}

/// What `a` is told of its instruction `c/t`, and of a trade of its own that missed the log by `end`.
fn told(stage: &Stage, end: Offset) -> (InstructionState, TradeState) {
    let status = stage.ask(&party("a"), |it| it.status(&party("a"), &key("a/t"), Some(end)));
    let instruction = stage.instruction("a", "c/t").expect("it was given");
    (instruction.state, status.expect("the node answers").state)
}

#[test]
fn a_mark_counts_for_what_ended_while_the_log_stood_still_before_it() {
    for (marked, stalled_s, expected) in [
        (MemberId::SEQUENCER, 4, (InstructionState::OVERLOADED, TradeState::Overloaded)),
        (MemberId::SEQUENCER, 9, (InstructionState::OVERLOADED, TradeState::Overloaded)),
        (member("registrar"), 4, (InstructionState::Expired, TradeState::Refused)),
    ] {
        let mut stage = funded();
        stage.instruct_within(DEADLINE, "a", trade("c/t", "a pays b 1 EUR")).unwrap();
        let (before, after_s) = (stage.now(), Duration::from_secs);
        stage.stall_and_mark(before.plus(after_s(stalled_s)), &[marked], "a");
        assert_eq!(told(&stage, before.plus(after_s(3))), expected);
        assert_eq!(told(&stage, before).1, TradeState::Refused, "this may have been told");
    }
}

#[test]
fn an_overload_counts_from_its_first_sign_for_what_it_has_held_up_but_a_hiccup_has_no_aftermath() {
    for (marked, given_before_ms, ends_after_ms, expected) in [
        (member("a"), 300, 700, (InstructionState::OVERLOADED, TradeState::Overloaded)),
        (member("a"), 2_000, 700, (InstructionState::Expired, TradeState::Overloaded)),
        (MemberId::SEQUENCER, 2_000, 700, (InstructionState::OVERLOADED, TradeState::Overloaded)),
        (MemberId::SEQUENCER, 4_000, 700, (InstructionState::Expired, TradeState::Overloaded)),
        (MemberId::SEQUENCER, 300, 1_600, (InstructionState::Expired, TradeState::Refused)),
    ] {
        let (mut stage, life) = (funded(), STEP * (given_before_ms + ends_after_ms) / 10);
        let end = stage.now().plus(life);
        stage.instruct_within(Some(life), "a", trade("c/t", "a pays b 1 EUR")).unwrap();
        pass(&mut stage, given_before_ms / 10);
        stage.stall_and_mark(stage.now().plus(STEP), &[marked], "a");
        pass(&mut stage, 200);
        assert_eq!(told(&stage, end), expected, "{given_before_ms} and {ends_after_ms} ms");
    }
}

/// The ids sort the other way round, and the last few are given while the others are held back.
#[test]
fn attempts_that_a_silence_or_a_pace_has_held_back_go_oldest_first() {
    let (mut stage, minute) = (funded(), Some(Duration::from_secs(60)));
    let names = Vec::from_iter((0..60).rev().map(|number| format!("c/t{number:02}")));
    let give = |stage: &mut Stage, name: &String| {
        stage.coordinate_within(minute, name, &["a", "b"]).unwrap();
        stage.instruct_within(minute, "a", trade(name, "a pays b 1 EUR")).unwrap();
        stage.instruct_within(minute, "b", trade(name, "a pays b 1 EUR")).unwrap();
        pass(stage, 1);
    };
    stage.silence("mint", true);
    names[..50].iter().for_each(|name| give(&mut stage, name));
    stage.pace_one("c", "mint", Some(20));
    stage.silence("mint", false);
    for name in &names[50..] {
        pass(&mut stage, 10);
        give(&mut stage, name);
    }
    pass(&mut stage, 400);
    let tried_at = |name: &String| stage.instruction("c", name).unwrap().attempts[0].requested_at;
    assert!(names.iter().map(tried_at).is_sorted());
}

/// Bug 661. The log stands still for a hiccup, or for a lasting overload.
#[test]
fn the_code_of_a_refusal_stays_the_same_however_many_overloads_follow() {
    for (marked, stalled) in [(member("a"), STEP), (MemberId::SEQUENCER, STEP * 200)] {
        let (mut stage, mut expected) = (funded(), Vec::new());
        for _ in 0..200 {
            expected.push((stage.now(), TradeState::Refused));
            stage.stall_and_mark(stage.now().plus(stalled), &[marked], "a");
            expected.push((stage.now(), TradeState::Overloaded));
            stage.pass_to(stage.now().plus(Duration::from_secs(10)));
        }
        stage.restart("a", stage.disk("a"));
        for (end, state) in expected {
            let told = stage.ask(&party("a"), |it| it.status(&party("a"), &key("a/t"), Some(end)));
            assert_eq!(told.unwrap().state, state, "{end}");
        }
    }
}

/// What `a` is told of a trade of its own that missed the log by `end`, once that has passed.
fn told_later(stage: &mut Stage, end: Offset) -> TradeState {
    stage.pass_to(end.max(stage.now()));
    let status = stage.ask(&party("a"), |it| it.status(&party("a"), &key("a/t"), Some(end)));
    status.expect("the node answers").state
}

/// Bug 603. The last mark is a new leader's, which has seen no sign itself.
#[test]
fn an_overload_counts_for_sixteen_seconds_after_its_last_sign_however_late_it_is_last_marked() {
    for handed_on_after_s in [2, 10] {
        let mut stage = funded();
        let since = stage.now();
        let seen_at = since.plus(Duration::from_secs(40));
        let marked_after_s = (2..=40).chain([40 + handed_on_after_s]);
        for time in marked_after_s.map(|it| since.plus(Duration::from_secs(it))) {
            stage.pass_to(time);
            let seen_at = seen_at.min(time);
            let members = vec![MarkedOverload { member: MemberId::SEQUENCER, since, seen_at }];
            let mark = OverloadMark { after: stage.now(), members };
            stage.send(MemberId::SEQUENCER, mark.submission([member("a")].into_iter()));
        }
        let end = seen_at.plus(Duration::from_secs(16));
        assert_eq!(told_later(&mut stage, end), TradeState::Overloaded);
        assert_eq!(told_later(&mut stage, end.plus(STEP)), TradeState::Refused);
    }
}

/// Bug 603. The node's last reports wait for a leader.
#[test]
fn nor_does_it_count_for_longer_if_the_nodes_own_report_is_late() {
    let mut stage = funded();
    stage.pace("a", Some(20));
    pass(&mut stage, 4000);
    stage.delay("a");
    pass(&mut stage, 150);
    stage.pace("a", None);
    let ended_at = stage.now();
    pass(&mut stage, 800);
    stage.let_through("a");
    let after = |seconds| ended_at.plus(Duration::from_secs(seconds));
    assert_eq!(told_later(&mut stage, after(14)), TradeState::Overloaded);
    assert_eq!(told_later(&mut stage, after(16).plus(STEP)), TradeState::Refused);
}

/// So many end together that the core comes to the last only later.
#[test]
fn a_trade_is_pending_beyond_its_deadline_only_while_its_end_is_in_doubt() {
    let mut stage = funded();
    let end = stage.now().plus(Duration::from_secs(3));
    for number in 0..1100 {
        let (key, legs) = (key(&format!("a/t{number:04}")), legs("a pays b 1 EUR"));
        let side = Instruction { party: party("a"), key, legs, sides: None };
        stage.instruct_until(side, Term::SettleBy(end)).unwrap();
    }
    stage.pace("mint", Some(20));
    pass(&mut stage, 290);
    stage.delay("a");
    stage.pass_to(end);
    let (a, last) = (party("a"), key("a/t1099"));
    let shown = |stage: &Stage| {
        stage.ask(&a, |it| {
            Ok((it.status(&a, &last, Some(end))?.state, it.is_end_in_doubt(&a, &last)?))
        })
    };
    assert_eq!(shown(&stage), Ok((TradeState::Pending, true)));
    pass(&mut stage, 10);
    assert_eq!(shown(&stage), Ok((TradeState::Overloaded, false)));
}

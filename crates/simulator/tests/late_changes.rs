//! A change takes effect at most once, never over one that its caller had not seen, and its answer says what it did.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, offer, party, trade};
use ledger::{
    Amendment, Amount, BusinessDay, Code, Controls, Instruction, InstructionState, Mandate,
    MandateTerms, Offer, Offset, Outcome, Rights, Term, TradeState,
};
use participant::{
    Amend, Cancellation, ChangeMandates, ChangeOffer, Command, MakeOffer, PendingCommand, Poll,
    SubmitCommand, Tie,
};

const MOMENT: Duration = Duration::from_millis(20);
const HOLD: Amendment = Amendment { hold: Some(true), ..Amendment::NONE };
const RELEASE: Amendment = Amendment { hold: Some(false), ..HOLD };
const FIRST_RELEASE: Amendment = Amendment { if_revision: Some(0), ..RELEASE };

/// A call that ages with the log. It is at the node of `a` unless it names another.
struct Call<C>(PendingCommand<C>, Offset);

impl<C: Command> Call<C> {
    fn begin(stage: &Stage, command: C) -> Self {
        Self(PendingCommand::new(command, Duration::ZERO), stage.now())
    }

    fn finish(self, stage: &mut Stage) -> Result<C::Answer, Code> {
        self.finish_at("a", stage)
    }

    fn finish_at(mut self, node: &str, stage: &mut Stage) -> Result<C::Answer, Code> {
        for _ in 0..100 {
            let polled = stage.poll_at(member(node), &mut self.0, stage.now().since(self.1));
            stage.pass_to(stage.now().plus(MOMENT));
            if let Poll::Ready(answer) = polled.map_err(|it| it.code)? {
                return Ok(answer);
            }
        }
        panic!("the call is never answered");
    }
}

fn run<C: Command>(stage: &mut Stage, command: C) -> Result<(), Code> {
    Call::begin(stage, command).finish(stage).map(drop)
}

fn tie(id: &str, as_of: Offset) -> Tie {
    Tie { id: id.into(), as_of: Some(as_of) }
}

fn of_instruction(tie: Tie, to: Amendment) -> Amend {
    Amend::new(party("a"), key("c/t"), to).tied(tie)
}

fn of_offer(tie: Tie, to: Amendment) -> ChangeOffer {
    ChangeOffer::amend(party("a"), "s".parse().unwrap(), to).tied(tie)
}

fn cancel_offer() -> ChangeOffer {
    ChangeOffer::cancel(party("a"), "s".parse().unwrap())
}

fn pass(stage: &mut Stage, moments: usize) {
    (0..moments).for_each(|_| stage.pass_to(stage.now().plus(MOMENT)));
}

fn until(settle_by: Offset) -> Amendment {
    Amendment { settle_by: Some(settle_by), ..Amendment::NONE }
}

/// `a` has an instruction and a matched offer on hold.
fn held() -> Stage {
    let mut stage = Stage::default();
    give_on_hold(&mut stage);
    stage
}

fn give_on_hold(stage: &mut Stage) {
    let controls = Controls { is_held: true, ..Controls::default() };
    let side = Instruction {
        party: party("a"),
        key: key("c/t"),
        legs: legs("a pays b 1 EUR"),
        sides: None,
    };
    let term = Term::SettleBy(stage.now().plus(Duration::from_secs(3600)));
    stage.instruct_with(side, term, controls).unwrap();
    stage.make_offer(Offer { controls, ..offer("s", "a delivers b 1 BOND for 9 EUR") }).unwrap();
    stage.make_offer(offer("p", "b receives a 1 BOND for 9 EUR")).unwrap();
    pass(stage, 100);
}

fn amend_both_with(stage: &mut Stage, tie: Tie, to: Amendment) -> [Result<(), Code>; 2] {
    [run(stage, of_instruction(tie.clone(), to)), run(stage, of_offer(tie, to))]
}

/// Its caller has seen all that the log has.
fn amend_both(stage: &mut Stage, id: &str, to: Amendment) -> [Result<(), Code>; 2] {
    amend_both_with(stage, tie(id, stage.now()), to)
}

fn amend_offer(stage: &mut Stage, to: Amendment) {
    run(stage, of_offer(stage.tie(), to)).unwrap();
}

fn withdraw_request(stage: &mut Stage) {
    run(stage, of_offer(stage.tie(), RELEASE).keeping_own_hold_if(true)).unwrap();
}

/// Whether each is on hold, and its revision.
fn standing(stage: &Stage) -> [(bool, u32); 2] {
    [stage.instruction("a", "c/t").unwrap().controls, stage.offer("a", "s").controls]
        .map(|it| (it.is_held, it.revision))
}

#[test]
fn a_late_copy_of_a_release_or_a_hold_succeeds_and_changes_nothing() {
    let mut stage = held();
    for (id, to, expected) in [
        ("1", FIRST_RELEASE, (false, 1)),
        ("2", HOLD, (true, 2)),
        ("1", FIRST_RELEASE, (true, 2)),
        ("1", Amendment { if_revision: Some(2), ..RELEASE }, (true, 2)),
        ("1", RELEASE, (true, 2)),
        ("3", RELEASE, (false, 3)),
        ("2", HOLD, (false, 3)),
    ] {
        assert_eq!(amend_both(&mut stage, id, to), [Ok(()); 2]);
        assert_eq!(standing(&stage), [expected; 2]);
    }
}

#[test]
fn an_id_outlasts_hundreds_of_other_changes() {
    let mut stage = held();
    assert_eq!(amend_both(&mut stage, "old", HOLD), [Ok(()); 2]);
    (0..300).for_each(|_| assert_eq!(amend_both(&mut stage, "", RELEASE), [Ok(()); 2]));
    assert_eq!(amend_both(&mut stage, "old", HOLD), [Ok(()); 2]);
    assert_eq!(standing(&stage), [(false, 301); 2]);
}

/// Each recording has a hold under the id 1, and then a release.
#[test]
fn an_id_outlasts_the_upgrade() {
    let recordings = [
        &include_bytes!("formats/stages/ids-5.bin")[..],
        include_bytes!("formats/stages/ids-6.bin"),
    ];
    for mut stage in recordings.map(Stage::after) {
        stage.upgrade();
        assert_eq!(amend_both(&mut stage, "1", HOLD), [Ok(()); 2]);
        assert_eq!(standing(&stage), [(false, 2); 2]);
    }
}

#[test]
fn a_hold_on_what_is_held_ends_a_release_that_was_given_up() {
    let mut stage = held();
    let decided = tie("late", stage.now());
    assert_eq!(amend_both(&mut stage, "", HOLD), [Ok(()); 2]);
    assert_eq!(amend_both(&mut stage, "", FIRST_RELEASE), [Err(Code::IdConflict); 2]);
    assert_eq!(amend_both_with(&mut stage, decided, RELEASE), [Err(Code::IdConflict); 2]);
    assert_eq!(standing(&stage), [(true, 1); 2]);
}

#[test]
fn a_release_that_says_nothing_of_what_its_caller_saw_lifts_no_hold() {
    let mut stage = held();
    assert_eq!(amend_both_with(&mut stage, Tie::default(), RELEASE), [Err(Code::IdConflict); 2]);
    assert_eq!(amend_both_with(&mut stage, Tie::default(), HOLD), [Ok(()); 2]);
    assert_eq!(standing(&stage), [(true, 1); 2]);
}

#[test]
fn a_release_that_was_decided_before_its_subject_was_made_does_not_lift_its_hold() {
    let mut stage = Stage::default();
    let decided = tie("early", stage.now());
    let unknown = [Err(Code::UnknownInstruction), Err(Code::UnknownOffer)];
    assert_eq!(amend_both_with(&mut stage, decided.clone(), RELEASE), unknown);
    give_on_hold(&mut stage);
    for late in [RELEASE, FIRST_RELEASE] {
        assert_eq!(amend_both_with(&mut stage, decided.clone(), late), [Err(Code::IdConflict); 2]);
    }
    assert_eq!(standing(&stage), [(true, 0); 2]);
}

#[test]
fn a_release_lifts_an_earlier_hold_that_its_replica_had_not_read() {
    let mut stage = held();
    stage.pause("a");
    let [_, release] = [HOLD, RELEASE].map(|to| {
        let mut call = Call::begin(&stage, of_instruction(stage.tie(), to));
        stage.poll_at(member("a"), &mut call.0, Duration::ZERO).unwrap();
        pass(&mut stage, 1);
        call
    });
    assert_eq!(standing(&stage)[0], (true, 0));
    stage.wake("a");
    release.finish(&mut stage).unwrap();
    assert_eq!(standing(&stage)[0], (false, 2));
}

/// No round trip and no clock has a say.
#[test]
fn a_deadline_passes_the_change_that_its_caller_saw_and_not_one_a_microsecond_later() {
    for seconds in [60, 900] {
        for (unseen_us, answer) in [(0, Ok(())), (1, Err(Code::IdConflict))] {
            let mut stage = held();
            let [first, second] =
                [600, seconds].map(|it| until(stage.now().plus(Duration::from_secs(it))));
            let before = stage.now();
            amend_offer(&mut stage, first);
            let changed_at = stage.offer_changes("a", before).unwrap()[0].offset;
            let seen = tie("", Offset(changed_at.0 - unseen_us));
            assert_eq!(run(&mut stage, of_offer(seen, second)), answer);
        }
    }
}

#[test]
fn a_change_is_the_sole_one_only_until_another_follows_and_never_if_it_passes_any() {
    let mut stage = held();
    let is_sole = |stage: &Stage, tie: &Tie, to| {
        stage.ask(&party("a"), |it| of_instruction(tie.clone(), to).is_sole_change(it)).unwrap()
    };
    let release = tie("1", stage.now());
    run(&mut stage, of_instruction(release.clone(), RELEASE)).unwrap();
    assert!(is_sole(&stage, &release, RELEASE));
    let hold = tie("2", stage.now());
    run(&mut stage, of_instruction(hold.clone(), HOLD)).unwrap();
    assert!(!is_sole(&stage, &release, RELEASE) && !is_sole(&stage, &hold, HOLD));
}

#[test]
fn a_late_copy_of_a_request_to_cancel_does_not_undo_its_withdrawal() {
    let mut stage = held();
    let cancel = || cancel_offer().tied(Tie { id: "1".into(), as_of: None });
    run(&mut stage, cancel()).unwrap();
    assert!(stage.offer("a", "s").is_cancel_requested);
    amend_offer(&mut stage, RELEASE);
    run(&mut stage, cancel()).unwrap();
    assert!(!stage.offer("a", "s").is_cancel_requested);
}

/// `None` stands for the request.
#[test]
fn withdrawing_a_request_to_cancel_lifts_only_the_hold_that_the_request_put_on() {
    for (changes, stays_held) in [
        (vec![None], true),
        (vec![Some(RELEASE), None], false),
        (vec![Some(RELEASE), None, Some(HOLD)], true),
        (vec![Some(RELEASE), None, Some(Amendment { if_revision: Some(1), ..HOLD })], true),
        (vec![Some(RELEASE)], false),
    ] {
        let mut stage = held();
        for change in changes {
            match change {
                Some(to) => amend_offer(&mut stage, to),
                None => run(&mut stage, cancel_offer()).unwrap(),
            }
        }
        withdraw_request(&mut stage);
        let status = stage.offer("a", "s");
        assert_eq!((status.is_cancel_requested, status.controls.is_held), (false, stays_held));
    }
}

#[test]
fn a_cancellation_that_comes_before_its_instruction_closes_the_id() {
    let hour = Some(Duration::from_secs(3600));
    for (name, span) in [("b/t", hour), ("a/t", hour), ("b/t", None)] {
        let mut stage = Stage::default();
        stage.fund("a", "1 EUR");
        let payment = || trade(name, "a pays b 1 EUR");
        for _ in 0..2 {
            let cancellation = Cancellation::new(party("a"), key(name));
            assert_eq!(run(&mut stage, cancellation), Err(Code::UnknownInstruction));
        }
        let shown = stage.instruction("a", name).err().map(|it| it.code);
        assert_eq!(shown, Some(Code::UnknownInstruction));

        stage.instruct_within(span, "b", payment()).unwrap();
        if name == "a/t" {
            // Its answer waits until the log has its sides, so that they are told.
            assert_eq!(stage.coordinate_within(span, name, &["a", "b"]), Ok(TradeState::Pending));
        }
        let coordinated = stage.coordinate_within(span, name, &["a", "b"]).err().map(|it| it.code);
        assert_eq!(coordinated, (name == "a/t").then_some(Code::Cancelled));
        let instructed = stage.instruct_within(span, "a", payment());
        assert_eq!(instructed.err().map(|it| it.code), Some(Code::Cancelled), "{name}");
        pass(&mut stage, 100);
        assert_eq!(stage.balance("a", "EUR", "a"), 1);
    }
}

/// With all sides there, the log has the request and no coordination.
#[test]
fn a_coordinator_that_cancels_behind_its_only_attempt_is_too_late() {
    let mut stage = Stage::default();
    stage.fund("a", "1 EUR");
    for side in ["a", "b"] {
        stage.instruct(side, trade("c/t", "a pays b 1 EUR")).unwrap();
    }
    let cancel = |stage: &mut Stage| {
        Call::begin(stage, Cancellation::new(party("c"), key("c/t"))).finish_at("c", stage).err()
    };
    stage.pause("a");
    stage.coordinate("c/t", &["a", "b"]).unwrap();
    assert_eq!((cancel(&mut stage), stage.outcome("c", "c/t")), (Some(Code::TooLate), None));
    stage.wake("a");
    pass(&mut stage, 10);
    assert_eq!(stage.outcome("c", "c/t"), Some(Outcome::Committed));
    assert_eq!(cancel(&mut stage), Some(Code::TooLate));
}

/// The node has read neither when it sends both, as twins would.
#[test]
fn of_a_coordinators_only_attempt_and_its_cancellation_that_cross_the_first_counts() {
    for (cancels_first, code) in [(false, Code::TooLate), (true, Code::UnknownInstruction)] {
        let mut stage = Stage::default();
        stage.fund("a", "1 EUR");
        for side in ["a", "b"] {
            stage.instruct(side, trade("c/t", "a pays b 1 EUR")).unwrap();
        }
        stage.pause("c");
        let mut cancelling = Call::begin(&stage, Cancellation::new(party("c"), key("c/t")));
        for cancels in [cancels_first, !cancels_first] {
            match cancels {
                true => {
                    drop(stage.poll_at(member("c"), &mut cancelling.0, Duration::ZERO).unwrap())
                }
                false => drop(stage.coordinate("c/t", &["a", "b"]).unwrap()),
            }
            pass(&mut stage, 1);
        }
        stage.wake("c");
        pass(&mut stage, 10);
        assert_eq!(cancelling.finish_at("c", &mut stage).err(), Some(code));
        assert_eq!(stage.balance("a", "EUR", "a"), u64::from(cancels_first));
    }
}

/// Bug 7300. The coordinator's node has read neither when it sends the second.
#[test]
fn a_coordination_whose_only_attempt_its_cancellation_overtakes_is_told_that_it_is_cancelled() {
    let mut stage = Stage::default();
    stage.fund("a", "1 EUR");
    for side in ["a", "b"] {
        stage.instruct(side, trade("c/t", "a pays b 1 EUR")).unwrap();
    }
    stage.pause("c");
    let sides = ["a", "b"].map(party).into();
    let coordination = ledger::Coordination { key: key("c/t"), sides };
    let term = Term::Once(stage.now().plus(Duration::from_secs(30)));
    let coordinating = stage.ask(&party("c"), |it| it.coordinate(coordination, term)).unwrap();
    let mut coordinating = Call::begin(&stage, SubmitCommand::new(coordinating, true));
    let mut cancelling = Call::begin(&stage, Cancellation::new(party("c"), key("c/t")));
    stage.poll_at(member("c"), &mut cancelling.0, Duration::ZERO).unwrap();
    pass(&mut stage, 1);
    stage.poll_at(member("c"), &mut coordinating.0, Duration::ZERO).unwrap();
    pass(&mut stage, 1);
    stage.wake("c");
    pass(&mut stage, 10);
    let voted_down = ledger::InstructionState::Failed(Code::InstructionMismatch);
    assert_eq!(stage.instruction("a", "c/t").unwrap().state, voted_down);
    assert_eq!(coordinating.finish_at("c", &mut stage).err(), Some(Code::Cancelled));
}

/// Bug 9200. The coordinator's node has read neither when it sends the second, and an error would say that nothing was sent.
#[test]
fn a_coordination_whose_only_attempt_a_rival_overtakes_gets_that_attempts_outcome() {
    for (waits, rival_sides) in [(true, &["a", "b"][..]), (false, &["a", "b", "c"])] {
        let mut stage = Stage::default();
        stage.fund("a", "1 EUR");
        for side in ["a", "b"] {
            stage.instruct(side, trade("c/t", "a pays b 1 EUR")).unwrap();
        }
        let of = |sides: &[&str]| ledger::Coordination {
            key: key("c/t"),
            sides: sides.iter().copied().map(party).collect(),
        };
        stage.pause("c");
        let end = stage.now().plus(Duration::from_secs(30));
        let rival_term = if waits { Term::SettleBy } else { Term::Once }(end.plus(MOMENT));
        stage.coordinate_with(of(rival_sides), rival_term, false).unwrap();
        let after_the_rival = stage.now();
        let command = stage.ask(&party("c"), |it| it.coordinate(of(&["a", "b"]), Term::Once(end)));
        let mut call = Call::begin(&stage, SubmitCommand::new(command.unwrap(), true));
        let mut is_answered = |stage: &mut Stage| {
            !matches!(stage.poll_at(member("c"), &mut call.0, Duration::ZERO), Ok(Poll::Pending(_)))
        };
        stage.pause("mediator");
        assert!(!is_answered(&mut stage));
        stage.stop_reading_at("c", after_the_rival);
        assert!(stage.instruction("c", "c/t").is_ok());
        assert!(!is_answered(&mut stage), "its request is on its way");
        stage.wake("c");
        assert!(!is_answered(&mut stage), "its request is undecided");
        stage.wake("mediator");
        let TradeState::Decided(update) = call.finish_at("c", &mut stage).unwrap().state else {
            panic!("the call has no outcome");
        };
        assert_eq!(Some(update.outcome), stage.outcome("a", "c/t"));
    }
}

#[test]
fn a_coordinator_whose_own_instruction_was_refused_still_closes_the_id() {
    for span in [None, Some(Duration::from_secs(3600))] {
        let mut stage = Stage::default();
        stage.fund("a", "1 EUR");
        let (legs, missed) = (legs("c pays b 1 EUR"), Term::Once(stage.now()));
        let own = Instruction { party: party("c"), key: key("c/t"), legs, sides: None };
        let late = stage.ask(&party("c"), |it| it.instruct(own, missed)).unwrap();
        let late = Call::begin(&stage, SubmitCommand::new(late, false).closing_if(true));
        assert_eq!(late.finish_at("c", &mut stage).map(|it| it.state), Ok(TradeState::Refused));

        let cancelling = Call::begin(&stage, Cancellation::new(party("c"), key("c/t")));
        assert_eq!(cancelling.finish_at("c", &mut stage).err(), Some(Code::UnknownInstruction));
        for side in ["a", "b"] {
            stage.instruct_within(span, side, trade("c/t", "a pays b 1 EUR")).unwrap();
        }
        assert_eq!(stage.coordinate_within(span, "c/t", &["a", "b"]), Ok(TradeState::Pending));
        let coordinated = stage.coordinate_within(span, "c/t", &["a", "b"]);
        assert_eq!(coordinated.err().map(|it| it.code), Some(Code::Cancelled));
    }
}

#[test]
fn a_cancellation_that_comes_before_its_offer_closes_the_reference() {
    let mut stage = Stage::default();
    assert_eq!(run(&mut stage, cancel_offer()), Err(Code::UnknownOffer));
    let late = MakeOffer::new(offer("s", "a delivers b 1 BOND"), false);
    assert_eq!(run(&mut stage, late), Err(Code::Cancelled));
    assert_eq!(run(&mut stage, cancel_offer()), Err(Code::UnknownOffer));
}

/// The node has read neither when it sends both, as twins would.
#[test]
fn of_an_offer_and_a_cancellation_that_cross_the_log_takes_one_and_both_answers_are_true() {
    for cancels_first in [false, true] {
        let mut stage = Stage::default();
        stage.pause("a");
        let mut making =
            Call::begin(&stage, MakeOffer::new(offer("s", "a delivers b 1 BOND"), false));
        let mut cancelling = Call::begin(&stage, cancel_offer());
        for cancels in [cancels_first, !cancels_first] {
            match cancels {
                true => {
                    drop(stage.poll_at(member("a"), &mut cancelling.0, Duration::ZERO).unwrap())
                }
                false => drop(stage.poll_at(member("a"), &mut making.0, Duration::ZERO).unwrap()),
            }
            pass(&mut stage, 1);
        }
        stage.wake("a");
        let answers =
            (making.finish(&mut stage).err(), cancelling.finish(&mut stage).map(|it| it.state));
        match cancels_first {
            true => assert_eq!(answers, (Some(Code::Cancelled), Err(Code::UnknownOffer))),
            false => assert_eq!(answers, (None, Ok(InstructionState::Cancelled))),
        }
        pass(&mut stage, 50);
        let alleged = stage.offers("b", ledger::OfferFilter::default());
        assert!(alleged.iter().all(|it| it.state.is_final()), "{alleged:?}");
    }
}

#[test]
fn a_change_that_crosses_an_earlier_close_does_not_put_the_deadline_back() {
    let mut stage = Stage::default();
    let opens_at = stage.now();
    let close_after = |stage: &mut Stage, seconds| {
        let closes_at = opens_at.plus(Duration::from_secs(seconds));
        let date = "2031-03-10".into();
        let day = BusinessDay { date, opens_at, cash_cut_off: closes_at, closes_at };
        stage.govern(&seal::Change::SetCalendar(vec![day].try_into().unwrap())).unwrap();
        closes_at
    };
    close_after(&mut stage, 3600);
    let mut sale = offer("s", "a delivers b 1 BOND for 9 EUR");
    sale.controls.until = ledger::Until::Close(ledger::Date::constant(2031, 3, 10));
    stage.make_offer(Offer { settle_by: Offset::MAX, ..sale }).unwrap();
    stage.pause("a");
    let earlier = close_after(&mut stage, 60);
    let mut call = Call::begin(&stage, of_offer(stage.tie(), HOLD));
    stage.poll_at(member("a"), &mut call.0, Duration::ZERO).unwrap();
    stage.wake("a");
    let status = call.finish(&mut stage).unwrap();
    assert_eq!((status.controls.is_held, status.settle_by), (true, earlier));
}

#[test]
fn a_new_hold_that_names_the_revision_before_still_ends_a_release_that_was_given_up() {
    for ids in [["first", "second"], ["", ""]] {
        let mut stage = held();
        for id in ids {
            let hold = Amendment { if_revision: Some(0), ..HOLD };
            assert_eq!(amend_both(&mut stage, id, hold), [Ok(()); 2]);
        }
        let late = Amendment { if_revision: Some(1), ..RELEASE };
        assert_eq!(amend_both(&mut stage, "late", late), [Err(Code::IdConflict); 2]);
        assert_eq!(standing(&stage), [(true, 2); 2]);
    }
}

#[test]
fn a_crowd_of_holds_needs_few_revisions_and_still_ends_a_release_that_was_given_up() {
    let mut stage = held();
    stage.pause("a");
    assert!(!stage.amend("a", "c/t", HOLD).unwrap());
    let decided = tie("late", stage.now());
    let mut crowd =
        Vec::from_iter((0..30).map(|_| Call::begin(&stage, of_instruction(Tie::default(), HOLD))));
    for round in 0..6 {
        stage.delay("a");
        crowd.retain_mut(|call| {
            let polled = stage.poll_at(member("a"), &mut call.0, Duration::ZERO).unwrap();
            matches!(polled, Poll::Pending(_))
        });
        stage.let_through("a");
        if round == 0 {
            stage.wake("a");
        }
        pass(&mut stage, 1);
    }
    assert!(crowd.is_empty() && standing(&stage)[0].1 <= 3, "{:?}", standing(&stage));
    assert_eq!(run(&mut stage, of_instruction(decided, RELEASE)), Err(Code::IdConflict));
}

#[test]
fn a_coordinator_that_instructs_on_hold_ends_a_release_that_was_given_up() {
    for was_held in [true, false] {
        let mut stage = Stage::default();
        stage.coordinate_within(Some(Duration::from_secs(3600)), "a/t", &["a", "b"]).unwrap();
        assert!(!was_held || stage.amend("a", "a/t", HOLD).unwrap());
        let named = Amendment { if_revision: Some(was_held.into()), ..RELEASE };
        let late = [(RELEASE, stage.tie()), (named, Tie::default())]
            .map(|(to, tie)| Call::begin(&stage, Amend::new(party("a"), key("a/t"), to).tied(tie)));
        let legs = legs("a pays b 1 EUR");
        let side = Instruction { party: party("a"), key: key("a/t"), legs, sides: None };
        let term = stage.instruction("a", "a/t").unwrap().term.unwrap();
        stage.instruct_with(side, term, Controls { is_held: true, ..Controls::default() }).unwrap();
        assert_eq!(late.map(|it| it.finish(&mut stage).err()), [Some(Code::IdConflict); 2]);
        assert!(stage.instruction("a", "a/t").unwrap().controls.is_held);
    }
}

#[test]
fn a_release_at_a_replica_that_has_read_only_the_coordination_lifts_only_a_hold_that_it_names() {
    for revision in [0, 1] {
        let mut stage = Stage::default();
        stage.coordinate_within(Some(Duration::from_secs(3600)), "a/t", &["a", "b"]).unwrap();
        let term = stage.instruction("a", "a/t").unwrap().term.unwrap();
        let legs = legs("a pays b 1 EUR");
        let side = Instruction { party: party("a"), key: key("a/t"), legs, sides: None };
        let named = Amendment { if_revision: Some(revision), ..RELEASE };
        let mut release = Call::begin(&stage, Amend::new(party("a"), key("a/t"), named));
        stage.pause("a");
        stage.instruct_with(side, term, Controls { is_held: true, ..Controls::default() }).unwrap();
        stage.poll_at(member("a"), &mut release.0, Duration::ZERO).unwrap();
        pass(&mut stage, 1);
        stage.wake("a");
        assert_eq!(release.finish(&mut stage).err(), (revision == 0).then_some(Code::IdConflict));
        let controls = stage.instruction("a", "a/t").unwrap().controls;
        assert_eq!((controls.is_held, controls.revision), (revision == 0, revision + 1));
    }
}

#[test]
fn a_late_hold_that_also_extends_does_not_undo_an_earlier_deadline() {
    let mut stage = held();
    let [soon, later] = [60, 7200].map(|it| stage.now().plus(Duration::from_secs(it)));
    let (decided, extending) = (stage.tie(), Amendment { settle_by: Some(later), ..HOLD });
    assert_eq!(amend_both(&mut stage, "", until(soon)), [Ok(()); 2]);
    let answers = amend_both_with(&mut stage, decided, extending);
    assert_eq!((answers, stage.offer("a", "s").settle_by), ([Err(Code::IdConflict); 2], soon));
}

#[test]
fn a_release_that_succeeded_because_another_had_done_its_work_lifts_no_later_hold() {
    for release in [FIRST_RELEASE, RELEASE] {
        let mut stage = held();
        let decided = stage.now();
        for id in ["1", "2"] {
            assert_eq!(amend_both_with(&mut stage, tie(id, decided), release), [Ok(()); 2]);
        }
        assert_eq!(amend_both(&mut stage, "", HOLD), [Ok(()); 2]);
        assert_eq!(amend_both(&mut stage, "2", RELEASE), [Ok(()); 2]);
        assert_eq!(standing(&stage), [(true, 2); 2]);
    }
}

#[test]
fn a_matched_offer_shows_its_counterparty_s_present_deadline() {
    let mut stage = held();
    let soon = stage.now().plus(Duration::from_secs(60));
    amend_offer(&mut stage, until(soon));
    let [sale, purchase] = [("a", "s"), ("b", "p")].map(|(party, name)| stage.offer(party, name));
    assert_eq!(sale.counterparty_settle_by, Some(purchase.settle_by));
    assert_eq!(purchase.counterparty_settle_by, Some(soon));
}

#[test]
fn an_extension_that_crosses_the_match_reaches_the_counterparty_with_no_later_message() {
    let mut stage = Stage::default();
    let [soon, later] = [2, 600].map(|it| stage.now().plus(Duration::from_secs(it)));
    stage.make_offer(offer("s", "a delivers b 1 BOND")).unwrap();
    stage.pause("b");
    stage.make_offer(Offer { settle_by: soon, ..offer("p", "b receives a 1 BOND") }).unwrap();
    stage.delay("b");
    stage.wake("b");
    stage
        .amend_offer("b", "p", Amendment { settle_by: Some(later), ..Amendment::default() })
        .unwrap();
    stage.pause("b");
    stage.let_through("b");
    (0..200).for_each(|_| stage.pass_to(stage.now().plus(MOMENT)));
    assert_eq!(stage.offer("a", "s").state, InstructionState::Pending);
}

#[test]
fn an_extension_that_a_pairing_overtakes_is_confirmed_only_once_the_counterparty_has_it() {
    let mut stage = Stage::default();
    let [soon, later] = [2, 600].map(|it| stage.now().plus(Duration::from_secs(it)));
    stage.make_offer(Offer { settle_by: soon, ..offer("s", "a receives b 1 BOND") }).unwrap();
    stage.delay("a");
    let extension = Amendment { settle_by: Some(later), ..Amendment::default() };
    let mut call = Call::begin(&stage, of_offer(stage.tie(), extension));
    stage.poll_at(member("a"), &mut call.0, Duration::ZERO).unwrap();
    stage.make_offer(offer("p", "b delivers a 1 BOND")).unwrap();
    stage.pause("a");
    stage.let_through("a");
    stage.delay("a");
    stage.wake("a");
    if let Poll::Pending(_) = stage.poll_at(member("a"), &mut call.0, Duration::ZERO).unwrap() {
        stage.let_through("a");
        call.finish(&mut stage).unwrap();
    }
    stage.pause("a");
    (0..200).for_each(|_| stage.pass_to(stage.now().plus(MOMENT)));
    assert_eq!(stage.offer("b", "p").state, InstructionState::Pending);
}

/// The offer of `a` is paired, and the log then takes an extension that was made before that.
fn cross_the_match(stage: &mut Stage, if_revision: Option<u32>) -> Call<ChangeOffer> {
    stage.make_offer(offer("s", "a receives b 1 BOND")).unwrap();
    stage.delay("a");
    let extension = Amendment { if_revision, ..until(Offset::MAX) };
    let mut call = Call::begin(stage, of_offer(tie("1", stage.now()), extension));
    stage.poll_at(member("a"), &mut call.0, Duration::ZERO).unwrap();
    stage.make_offer(offer("p", "b delivers a 1 BOND")).unwrap();
    call
}

#[test]
fn an_extension_that_crosses_the_match_takes_one_revision() {
    for if_revision in [None, Some(0)] {
        let mut stage = Stage::default();
        let extension = cross_the_match(&mut stage, if_revision);
        stage.let_through("a");
        assert_eq!(stage.offer("a", "s").controls.revision, 0);
        let status = extension.finish(&mut stage).unwrap();
        assert_eq!((status.settle_by, status.controls.revision), (Offset::MAX, 1));
    }
}

#[test]
fn a_hold_that_lost_its_turn_to_such_an_extension_is_sent_again_at_once_and_ends_it() {
    for if_revision in [None, Some(0)] {
        let mut stage = Stage::default();
        let extension = cross_the_match(&mut stage, if_revision);
        let hold = Amendment { if_revision, ..HOLD };
        let mut hold = Call::begin(&stage, of_offer(tie("2", stage.now()), hold));
        stage.poll_at(member("a"), &mut hold.0, Duration::ZERO).unwrap();
        stage.let_through("a");
        let controls = hold.finish(&mut stage).unwrap().controls;
        assert_eq!((controls.is_held, controls.revision), (true, 1));
        assert_eq!(extension.finish(&mut stage).err(), Some(Code::IdConflict));
    }
}

fn terms(total: u64, expires_at: Offset) -> MandateTerms {
    MandateTerms {
        total_limit: Amount::new(total).ok(),
        ..MandateTerms::new(Rights::TRANSFER, Amount::MAX, expires_at)
    }
}

fn grant(stage: &mut Stage, grantee: &str, total: u64) -> ChangeMandates {
    grant_until(stage, grantee, terms(total, Offset::MAX))
}

fn grant_until(stage: &mut Stage, grantee: &str, terms: MandateTerms) -> ChangeMandates {
    let mandate =
        Mandate { grantee: party(grantee), instruments: vec!["EUR".parse().unwrap()], terms };
    ChangeMandates::new(stage.mandate_change("a", Vec::new(), vec![mandate]))
}

fn has_mandate(stage: &Stage) -> bool {
    !stage.ask(&party("a"), |it| it.mandates(&party("a"), Some(&party("b")))).unwrap().is_empty()
}

#[test]
fn a_grant_fails_if_its_own_mandate_has_been_revoked_since_its_listing() {
    for restarts in [false, true] {
        let mut stage = Stage::default();
        stage.grant("a", "b", terms(1000, Offset::MAX));
        let listed_at = Some(stage.now());
        stage.revoke("a", "b");
        if restarts {
            stage.restart("a", stage.disk("a"));
        }
        let [lowered, other] = ["b", "c"].map(|it| grant(&mut stage, it, 800).as_of(listed_at));
        assert_eq!(run(&mut stage, other), Ok(()));
        assert_eq!((run(&mut stage, lowered), has_mandate(&stage)), (Err(Code::IdConflict), false));
    }
}

#[test]
fn a_revocation_that_its_caller_has_seen_stops_no_grant_whatever_else_has_changed() {
    let mut stage = Stage::default();
    stage.grant("a", "b", terms(1000, Offset::MAX));
    stage.revoke("a", "b");
    let listed_at = Some(stage.now());
    stage.grant("a", "c", terms(1000, Offset::MAX));
    let afresh = grant(&mut stage, "b", 800).as_of(listed_at);
    assert_eq!((run(&mut stage, afresh), has_mandate(&stage)), (Ok(()), true));
}

#[test]
fn a_bare_grant_is_taken_only_if_its_mandate_has_never_existed_or_is_just_so() {
    let mut stage = Stage::default();
    let bare = |stage: &mut Stage, grantee, total| {
        let call = grant(stage, grantee, total);
        run(stage, call)
    };
    let answers = [100, 100, 200].map(|total| bare(&mut stage, "b", total));
    assert_eq!(answers, [Ok(()), Ok(()), Err(Code::IdConflict)]);
    // The revocation for `c` finds nothing on file.
    for grantee in ["b", "c"] {
        stage.revoke("a", grantee);
        assert_eq!(bare(&mut stage, grantee, 100), Err(Code::IdConflict));
    }
    assert!(!has_mandate(&stage));
}

#[test]
fn a_grant_that_was_decided_before_a_history_was_given_up_must_be_decided_again() {
    let mut stage = Stage::default();
    let listed_at = stage.now();
    stage.pass_to(listed_at.plus(MOMENT));
    stage.abandon(stream::Abandoned::between(listed_at, stage.now()));
    for (as_of, answer) in [(listed_at, Err(Code::IdConflict)), (stage.now(), Ok(()))] {
        let call = grant(&mut stage, "b", 100).as_of(Some(as_of));
        assert_eq!((run(&mut stage, call), has_mandate(&stage)), (answer, answer.is_ok()));
    }
}

/// `b` has used up a total of 100, whose mandate lasts for a minute.
fn used_up() -> (Stage, Offset) {
    let mut stage = Stage::default();
    stage.fund("a", "1000 EUR");
    let expires_at = stage.now().plus(Duration::from_secs(60));
    stage.grant("a", "b", terms(100, expires_at));
    stage.submit(&trade("b/first", "a pays b 100 EUR")).unwrap();
    (stage, expires_at)
}

/// Only a commit shows that the issuer's node has started its count afresh too.
#[test]
fn a_count_restarts_after_a_revocation_or_a_lapse_and_not_with_another_expiry() {
    type Meanwhile = fn(&mut Stage, Offset);
    let steps: [(Meanwhile, Outcome); 4] = [
        (|_, _| {}, Outcome::Aborted(Code::NoMandate)),
        (|it, _| it.grant("a", "b", terms(0, Offset::MAX)), Outcome::Aborted(Code::NoMandate)),
        (|it, _| it.revoke("a", "b"), Outcome::Committed),
        (|it, expires_at| it.pass_to(expires_at.plus(MOMENT)), Outcome::Committed),
    ];
    for (step, outcome) in steps {
        let (mut stage, expires_at) = used_up();
        step(&mut stage, expires_at);
        stage.grant("a", "b", terms(100, expires_at.plus(Duration::from_secs(3600))));
        stage.submit(&trade("b/second", "a pays b 100 EUR")).unwrap();
        assert_eq!(stage.outcome("b", "b/second"), Some(outcome));
    }
}

#[test]
fn a_grant_without_an_expiry_keeps_that_of_a_count_however_often_it_leaves_the_total_out() {
    let (mut stage, expires_at) = used_up();
    let regrant = |stage: &mut Stage, total| {
        let call = grant_until(stage, "b", terms(total, Offset::ZERO)).as_of(Some(stage.now()));
        run(stage, call).unwrap();
        let listed = stage.ask(&party("a"), |it| it.mandates(&party("a"), Some(&party("b"))));
        let is_cash = |it: &ledger::MandateStatus| it.mandate.instruments[0].as_str() == "EUR";
        listed.unwrap().into_iter().find(is_cash).unwrap().mandate.terms.expires_at
    };
    assert_eq!([0, 0, 100].map(|total| regrant(&mut stage, total)), [expires_at; 3]);
    stage.submit(&trade("b/second", "a pays b 1 EUR")).unwrap();
    assert_eq!(stage.outcome("b", "b/second"), Some(Outcome::Aborted(Code::NoMandate)));

    stage.revoke("a", "b");
    let in_a_day = stage.now().plus(Duration::from_secs(86_400));
    assert!((in_a_day.minus(MOMENT)..in_a_day.plus(MOMENT)).contains(&regrant(&mut stage, 100)));
}

#[test]
fn a_trade_that_was_sealed_with_the_names_of_a_lost_history_is_sealed_again() {
    let mut stage = Stage::default();
    let (now, keys, rng) = (stage.now(), stage.keyring(member("a")), &mut rand::rng());
    let (payment, secret) = (trade("a/t", "a pays b 1 EUR"), seal::SealingKey::random(rng));
    let sealed =
        seal::seal(&payment, Offset::MAX, &stage.registry, &secret, keys.channels(), rng).unwrap();
    stage.pass_to(now.plus(MOMENT));
    stage.abandon(stream::Abandoned::between(now, stage.now()));
    for (resumptions, refusal) in
        [(Some(0), Some(Code::StaleRegistry)), (Some(1), None), (None, None)]
    {
        let bytes = seal::Sealed { resumptions, ..sealed.clone() }.encode();
        let progress = stage.ask(&party("a"), |it| {
            it.advance(&mut it.submit_sealed(&party("a"), seal::Sealed::decode(&bytes)?)?, rng)
        });
        assert_eq!(progress.err().map(|it| it.code), refusal);
    }
}

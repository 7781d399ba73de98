//! Settlement dates, the calendar, holds, new deadlines and priorities, among honest nodes.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, offer, party};
use ledger::InstructionState::{self, Expired, Pending, Settled};
use ledger::Priority::{High, Low, Normal, Unspecified};
use ledger::{Amendment, Code, Controls, Instruction, Obstacle, Offset, Problem, Term, TradeState};
use participant::{Amend, ChangeOffer, Command, PendingCommand, Poll};
use seal::{Change, Listing};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const PAYMENT: &str = "a pays b 10 EUR";
const NONE: Controls = Controls {
    settle_on: None,
    until: ledger::Until::Offset,
    settle_from: None,
    priority: Unspecified,
    is_held: false,
    revision: 0,
    net_funding: false,
    netting: false,
};
const SAME: Amendment = Amendment::NONE;
const HOLD: Amendment = Amendment { hold: Some(true), ..SAME };
const RELEASE: Amendment = Amendment { hold: Some(false), ..SAME };

fn pass(stage: &mut Stage, span: Duration) {
    let end = stage.now().plus(span);
    while stage.now() < end {
        stage.pass_to(stage.now().plus(SECOND / 10));
    }
}

fn instruct(
    stage: &mut Stage,
    (side, name, text): (&str, &str, &str),
    settle_by: Offset,
    controls: Controls,
) -> Result<TradeState, Problem> {
    let side = Instruction { party: party(side), key: key(name), legs: legs(text), sides: None };
    stage.instruct_with(side, Term::SettleBy(settle_by), controls)
}

/// `c` coordinates `a`, which gives the controls, and `b`. It returns the deadline of the sides, which is in an hour.
fn agree(stage: &mut Stage, name: &str, text: &str, controls: Controls) -> Offset {
    let settle_by = stage.now().plus(HOUR);
    instruct(stage, ("a", name, text), settle_by, controls).unwrap();
    instruct(stage, ("b", name, text), settle_by, NONE).unwrap();
    stage.coordinate_within(Some(HOUR), name, &["a", "b"]).unwrap();
    settle_by
}

fn states(stage: &Stage, name: &str) -> [InstructionState; 3] {
    ["a", "b", "c"].map(|asker| stage.instruction(asker, name).unwrap().state)
}

fn obstacles(stage: &Stage, asker: &str, name: &str) -> Vec<Obstacle> {
    stage.instruction(asker, name).unwrap().waiting_for
}

/// The ids of the trades of `c` that have settled, in order.
fn settled(stage: &Stage) -> Vec<String> {
    stage.updates("c", Offset::ZERO).iter().map(|it| it.trade_id.to_string()).collect()
}

fn until(settle_by: Offset) -> Amendment {
    Amendment { settle_by: Some(settle_by), ..SAME }
}

#[test]
fn a_dated_trade_sends_nothing_until_its_date_and_then_settles_at_once_even_after_lost_disks() {
    for (text, disk) in [(PAYMENT, true), ("b pays a 10 EUR", true), (PAYMENT, false)] {
        let mut stage = Stage::default();
        ["a", "b"].into_iter().for_each(|owner| stage.fund(owner, "10 EUR"));
        let date = stage.now().plus(HOUR / 2);
        agree(&mut stage, "c/t", text, Controls { settle_from: Some(date), ..NONE });
        pass(&mut stage, 3 * SECOND);
        stage.restart("a", if disk { stage.disk("a") } else { Default::default() });
        let length = stage.log.len();
        stage.pass_to(Offset(date.0 - 1));
        assert_eq!(stage.log.len(), length);
        for asker in ["a", "b", "c"] {
            assert_eq!(obstacles(&stage, asker, "c/t"), [Obstacle::Date(date)]);
        }
        stage.pass_to(date);
        assert_eq!(states(&stage, "c/t"), [Settled; 3]);
        assert_eq!(stage.instruction("a", "c/t").unwrap().attempts.len(), 1);
    }
}

#[test]
fn a_held_trade_is_matched_and_settles_when_both_holds_are_lifted() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    agree(&mut stage, "c/t", PAYMENT, Controls { is_held: true, ..NONE });
    assert!(stage.amend("b", "c/t", HOLD).unwrap());
    assert!(stage.amend("a", "c/t", RELEASE).unwrap());
    pass(&mut stage, 3 * SECOND);
    for asker in ["a", "b", "c"] {
        assert_eq!(obstacles(&stage, asker, "c/t"), [Obstacle::Hold(party("b"))]);
    }
    assert!(stage.amend("b", "c/t", RELEASE).unwrap());
    assert_eq!(states(&stage, "c/t"), [Settled; 3]);
    assert_eq!(stage.instruction("a", "c/t").unwrap().attempts.len(), 1);
    assert!(stage.amend("b", "c/t", RELEASE).unwrap(), "a repeat is safe");
    assert_eq!(stage.amend("b", "c/t", HOLD).unwrap_err().code, Code::TooLate);
}

#[test]
fn a_hold_during_an_attempt_is_answered_by_that_attempts_outcome() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    stage.pause("mint");
    agree(&mut stage, "c/t", PAYMENT, NONE);
    assert!(!stage.amend("a", "c/t", HOLD).unwrap());
    let mut committed = stage.fork();
    committed.wake("mint");
    assert_eq!(committed.amend("a", "c/t", HOLD).unwrap_err().code, Code::TooLate);

    stage.pass_to(stage.registry.roster.deadline(stage.now()));
    stage.wake("mint");
    assert!(stage.amend("a", "c/t", HOLD).unwrap());
    pass(&mut stage, 3 * SECOND);
    assert_eq!(states(&stage, "c/t"), [Pending; 3]);
}

#[test]
fn a_replica_that_lags_does_not_confirm_a_hold_that_has_been_lifted_since() {
    let mut stage = Stage::default();
    agree(&mut stage, "c/t", PAYMENT, Controls { is_held: true, ..NONE });
    stage.pause("a");
    assert!(!stage.amend("a", "c/t", RELEASE).unwrap());
    let mut call = PendingCommand::new(Amend::new(party("a"), key("c/t"), HOLD), Duration::ZERO);
    let mut is_answered = |stage: &mut Stage| {
        stage.pass_to(stage.now());
        matches!(stage.poll_at(member("a"), &mut call, Duration::ZERO).unwrap(), Poll::Ready(_))
    };
    assert!(!is_answered(&mut stage));
    stage.wake("a");
    assert!((0..3).any(|_| is_answered(&mut stage)));
    stage.fund("a", "10 EUR");
    pass(&mut stage, SECOND);
    assert_eq!(states(&stage, "c/t"), [Pending; 3]);
}

/// The first call sleeps through its own release and the hold after it, as at a replica that lags.
#[test]
fn a_release_that_has_taken_effect_does_not_lift_a_later_hold_as_well() {
    let mut stage = Stage::default();
    agree(&mut stage, "c/t", PAYMENT, Controls { is_held: true, ..NONE });
    let mut call = PendingCommand::new(
        Amend::new(party("a"), key("c/t"), RELEASE).tied(stage.tie()),
        Duration::ZERO,
    );
    let mut is_answered = |stage: &mut Stage| {
        let polled = stage.poll_at(member("a"), &mut call, Duration::ZERO).unwrap();
        pass(stage, SECOND);
        matches!(polled, Poll::Ready(_))
    };
    assert!(!is_answered(&mut stage));
    assert!(stage.amend("a", "c/t", Amendment { if_revision: Some(1), ..HOLD }).unwrap());
    stage.fund("a", "10 EUR");
    let is_answered = is_answered(&mut stage);
    assert_eq!((states(&stage, "c/t"), is_answered), ([Pending; 3], true));
}

/// Each release has taken effect, but its call looks again only once the node has forgotten its barrier.
#[test]
fn a_release_that_sleeps_through_hundreds_of_amendments_does_not_lift_a_later_hold() {
    assert_eq!(sleep_through_amendments(), [[Some(Ok(())); 2]; 2]);
}

/// What the two calls answer at each of two looks.
fn sleep_through_amendments() -> [[Option<Result<(), Code>>; 2]; 2] {
    fn answer<T>(polled: Result<Poll<T>, Problem>) -> Option<Result<(), Code>> {
        polled
            .map(|it| matches!(it, Poll::Ready(_)).then_some(()))
            .map_err(|it| it.code)
            .transpose()
    }
    let mut stage = Stage::default();
    let held = Controls { is_held: true, ..NONE };
    agree(&mut stage, "c/t", PAYMENT, held);
    agree(&mut stage, "c/other", PAYMENT, held);
    let sale = offer("s", "a delivers b 1 BOND for 9 EUR");
    stage.make_offer(ledger::Offer { controls: held, ..sale }).unwrap();
    let (host, now) = (member("a"), Duration::ZERO);
    let mut of_trade =
        PendingCommand::new(Amend::new(party("a"), key("c/t"), RELEASE).tied(stage.tie()), now);
    let mut of_offer = PendingCommand::new(
        ChangeOffer::amend(party("a"), "s".parse().unwrap(), RELEASE).tied(stage.tie()),
        now,
    );
    let mut answers = |stage: &mut Stage| {
        let answers = [
            answer(stage.poll_at(host, &mut of_trade, now)),
            answer(stage.poll_at(host, &mut of_offer, now)),
        ];
        pass(stage, SECOND);
        answers
    };
    assert_eq!(answers(&mut stage), [None; 2]);
    let again = Amendment { if_revision: Some(1), ..HOLD };
    assert!(stage.amend("a", "c/t", again).unwrap());
    assert!(stage.amend_offer("a", "s", again).unwrap().is_some());
    for priority in [Low, Normal].repeat(150) {
        stage.amend("a", "c/other", Amendment { priority: Some(priority), ..SAME }).unwrap();
    }
    stage.fund("a", "10 EUR");
    pass(&mut stage, SECOND);
    let answers = [answers(&mut stage), answers(&mut stage)];
    let is_offer_held = stage.offer("a", "s").controls.is_held;
    assert_eq!((states(&stage, "c/t"), is_offer_held), ([Pending; 3], true));
    answers
}

/// The node lags, so the deadline that it sends has passed by the time that it is sequenced.
#[test]
fn a_deadline_that_passes_on_its_way_during_an_attempt_does_not_conflict_with_itself() {
    fn check<C: Command>(agree: fn(&mut Stage), amend: fn(Amendment) -> C) {
        let mut stage = Stage::default();
        stage.fund("a", "10 EUR");
        stage.fund("b", "1 BOND");
        stage.pause("mint");
        agree(&mut stage);
        stage.pause("a");
        let soon = Amendment { if_revision: Some(0), ..until(stage.now().plus(SECOND / 100)) };
        let mut call = PendingCommand::new(amend(soon), Duration::ZERO);
        let mut refusal = |stage: &mut Stage| {
            pass(stage, SECOND / 10);
            stage.poll_at(member("a"), &mut call, Duration::ZERO).err().map(|it| it.code)
        };
        assert_eq!(refusal(&mut stage), None);
        stage.wake("a");
        assert_eq!(refusal(&mut stage), None);
        stage.wake("mint");
        assert_eq!(refusal(&mut stage), Some(Code::TooLate));
    }
    check(|it| _ = agree(it, "c/t", PAYMENT, NONE), |to| Amend::new(party("a"), key("c/t"), to));
    check(
        |stage| {
            stage.make_offer(offer("s", "b delivers a 1 BOND for 9 EUR")).unwrap();
            stage.make_offer(offer("p", "a receives b 1 BOND for 9 EUR")).unwrap();
        },
        |to| ChangeOffer::amend(party("a"), "p".parse().unwrap(), to),
    );
}

#[test]
fn an_amendment_for_another_revision_changes_nothing_and_a_retry_is_safe() {
    let mut stage = Stage::default();
    let first = Controls { priority: Low, ..NONE };
    let end = agree(&mut stage, "c/t", PAYMENT, first);
    let both = Amendment { if_revision: Some(0), settle_by: Some(end.plus(HOUR)), ..HOLD };
    assert!(stage.amend("a", "c/t", both).unwrap() && stage.amend("a", "c/t", both).unwrap());
    let stale = Amendment { if_revision: Some(0), ..RELEASE };
    assert_eq!(stage.amend("a", "c/t", stale).unwrap_err().code, Code::IdConflict);

    let side = ("a", "c/t", PAYMENT);
    assert_eq!(instruct(&mut stage, side, end, first), Ok(TradeState::Pending));
    assert_eq!(instruct(&mut stage, side, end, NONE).unwrap_err().code, Code::IdConflict);
    let status = stage.instruction("a", "c/t").unwrap();
    assert_eq!(status.controls, Controls { is_held: true, revision: 2, ..first });
    assert_eq!(status.term, both.settle_by.map(Term::SettleBy));
}

/// `b` has released with the old expiry. In the second round it can no longer pay, and so makes no new release.
#[test]
fn a_trade_that_all_have_extended_settles_after_its_first_deadline() {
    for is_spent in [false, true] {
        let mut stage = Stage::default();
        stage.fund("b", "1 BOND");
        let end = agree(&mut stage, "c/t", "a pays b 10 EUR, b pays a 1 BOND", NONE);
        pass(&mut stage, SECOND);
        if is_spent {
            agree(&mut stage, "c/other", "b pays a 1 BOND", NONE);
        }
        for name in ["a", "b", "c"] {
            assert!(stage.amend(name, "c/t", until(end.plus(HOUR))).unwrap());
        }
        stage.pass_to(end.plus(HOUR / 2));
        assert_eq!(states(&stage, "c/t"), [Pending; 3]);
        stage.fund("b", "1 BOND");
        stage.fund("a", "10 EUR");
        assert_eq!(states(&stage, "c/t"), [Settled; 3]);
    }
}

#[test]
fn the_earliest_deadline_ends_the_trade_for_all_whoever_has_amended_it() {
    let mut stage = Stage::default();
    let end = agree(&mut stage, "c/extended", PAYMENT, NONE);
    agree(&mut stage, "c/shortened", PAYMENT, NONE);
    pass(&mut stage, SECOND);
    stage.amend("a", "c/extended", until(end.plus(HOUR))).unwrap();
    stage.amend("b", "c/shortened", until(stage.now().plus(SECOND))).unwrap();
    pass(&mut stage, 3 * SECOND);
    assert_eq!(states(&stage, "c/shortened"), [Expired; 3]);
    stage.pass_to(end.plus(SECOND));
    assert_eq!(states(&stage, "c/extended"), [Expired; 3]);
    let late = stage.amend("a", "c/extended", until(end.plus(2 * HOUR)));
    assert_eq!(late.unwrap_err().code, Code::TooLate);
}

#[test]
fn a_coordinators_instruction_keeps_its_amended_priority_unless_it_gives_another() {
    for (given, kept) in [(Unspecified, High), (Low, Low)] {
        let mut stage = Stage::default();
        stage.coordinate_within(Some(HOUR), "a/t", &["a", "b"]).unwrap();
        assert!(stage.amend("a", "a/t", Amendment { priority: Some(High), ..SAME }).unwrap());
        let controls = Controls { priority: given, netting: true, ..NONE };
        instruct(&mut stage, ("a", "a/t", PAYMENT), Offset::MAX, controls).unwrap();
        assert_eq!(stage.instruction("a", "a/t").unwrap().controls.priority, kept);
    }
}

#[test]
fn funds_go_by_priority_and_then_by_age_and_an_unspecified_priority_goes_by_size() {
    for is_dated in [false, true] {
        let mut stage = Stage::default();
        let date = stage.now().plus(10 * SECOND);
        let given = [
            (Low, 10),
            (Unspecified, 12),
            (Unspecified, 11),
            (Normal, 14),
            (Normal, 13),
            (High, 16),
            (High, 15),
        ];
        for (priority, amount) in given {
            let controls = Controls { priority, settle_from: is_dated.then_some(date), ..NONE };
            agree(&mut stage, &format!("c/{amount}"), &format!("a pays b {amount} EUR"), controls);
        }
        pass(&mut stage, SECOND);
        stage.restart("a", stage.disk("a"));
        stage.fund("a", "81 EUR");
        pass(&mut stage, 11 * SECOND);
        assert_eq!(settled(&stage), ["16", "15", "14", "13", "11", "12"]);
    }
}

#[test]
fn a_normal_priority_that_cannot_be_paid_is_bypassed_and_keeps_its_place() {
    let mut stage = Stage::default();
    let normal = Controls { priority: Normal, ..NONE };
    for number in 0..300 {
        agree(
            &mut stage,
            &format!("c/{number}"),
            &format!("a pays b {} EUR", 400 - number),
            normal,
        );
    }
    pass(&mut stage, SECOND);
    for amount in [101, 400, 250] {
        stage.fund("a", &format!("{amount} EUR"));
        pass(&mut stage, SECOND);
    }
    assert_eq!(settled(&stage), ["299", "0", "150"]);
}

#[test]
fn small_payments_do_not_take_the_cash_that_a_margin_call_is_collecting() {
    let mut stage = Stage::default();
    stage.fund("a", "50 EUR");
    agree(&mut stage, "c/margin", "a pays b 100 EUR", Controls { priority: High, ..NONE });
    pass(&mut stage, SECOND);
    stage.restart("a", stage.disk("a"));
    for (name, priority) in [("c/plain", Unspecified), ("c/high", High)] {
        agree(&mut stage, name, PAYMENT, Controls { priority, ..NONE });
    }
    pass(&mut stage, 2 * SECOND);
    assert_eq!(obstacles(&stage, "a", "c/plain"), [Obstacle::Funds("EUR".parse().unwrap())]);
    for lifts in [HOLD, Amendment { priority: Some(Normal), ..SAME }] {
        let mut other = stage.fork();
        other.amend("a", "c/margin", lifts).unwrap();
        assert_eq!(settled(&other), ["high", "plain"]);
    }
    stage.fund("a", "50 EUR");
    pass(&mut stage, SECOND);
    assert_eq!(settled(&stage), ["margin"]);
}

#[test]
fn a_high_priority_behind_one_that_is_collecting_is_told_that_it_waits_for_funds() {
    const LOT: &str = "a pays b 5 BOND as L1";
    for (held, first, second, instrument) in [
        ("5 BOND as L1", &*format!("{LOT}, {LOT}"), LOT, "BOND"),
        ("50 EUR", "a pays b 100 EUR", PAYMENT, "EUR"),
    ] {
        let mut stage = Stage::default();
        stage.fund("a", held);
        for (name, text) in [("c/first", first), ("c/second", second)] {
            agree(&mut stage, name, text, Controls { priority: High, ..NONE });
            pass(&mut stage, 2 * SECOND);
        }
        let funds = Obstacle::Funds(instrument.parse().unwrap());
        assert_eq!(obstacles(&stage, "a", "c/second"), [funds]);
        assert_eq!(obstacles(&stage, "b", "c/second"), [Obstacle::Others]);
        stage.amend("a", "c/first", HOLD).unwrap();
        assert_eq!(settled(&stage), ["second"]);
    }
}

#[test]
fn a_high_priority_holds_up_nothing_while_it_is_unmatched_or_before_its_date() {
    let mut stage = Stage::default();
    stage.fund("a", "50 EUR");
    let (date, high) = (stage.now().plus(HOUR / 2), Controls { priority: High, ..NONE });
    let end = agree(
        &mut stage,
        "c/dated",
        "a pays b 100 EUR",
        Controls { settle_from: Some(date), ..high },
    );
    instruct(&mut stage, ("a", "c/unmatched", "a pays b 100 EUR"), end, high).unwrap();
    pass(&mut stage, 3 * SECOND);
    agree(&mut stage, "c/before", PAYMENT, NONE);
    stage.pass_to(date);
    agree(&mut stage, "c/after", PAYMENT, NONE);
    pass(&mut stage, SECOND);
    assert_eq!(settled(&stage), ["before"]);
}

/// Two days open after 10 and 40 minutes. Each takes cash for 10 minutes, and closes after 20.
fn two_days(stage: &mut Stage) -> impl Fn(u32) -> Offset + use<> {
    let began = stage.now();
    let minute = move |count| began.plus(60 * count * SECOND);
    stage.set_calendar(&[[10, 20, 30].map(minute), [40, 50, 60].map(minute)]).unwrap();
    minute
}

#[test]
fn a_fail_rolls_over_without_a_message_and_settles_at_the_next_opening() {
    let mut stage = Stage::default();
    let listing = Listing { kind: ledger::InstrumentKind::Bond, issuer: party("registrar") };
    stage.govern(&Change::AddInstrument { instrument: "GILT".parse().unwrap(), listing }).unwrap();
    let minute = two_days(&mut stage);
    let dated = Controls { settle_from: Some(minute(0)), priority: High, ..NONE };
    agree(&mut stage, "c/cash", PAYMENT, dated);
    agree(&mut stage, "c/free", "a pays b 1 GILT", dated);
    agree(&mut stage, "c/undated", PAYMENT, NONE);
    pass(&mut stage, 3 * SECOND);
    let failing = |stage: &Stage| {
        ["c/cash", "c/free", "c/undated"].map(|it| stage.instruction("b", it).unwrap().is_failing)
    };
    let length = stage.log.len();
    stage.pass_to(minute(19));
    assert_eq!(failing(&stage), [false; 3]);
    stage.pass_to(minute(20));
    assert_eq!((failing(&stage), stage.log.len()), ([true, false, false], length));

    ["1 GILT", "10 EUR"].into_iter().for_each(|what| stage.fund("a", what));
    assert_eq!(settled(&stage), ["free", "undated"]);
    stage.fund("a", "10 EUR");
    stage.restart("a", stage.disk("a"));
    stage.pass_to(minute(39));
    assert_eq!(obstacles(&stage, "a", "c/cash"), [Obstacle::Closed]);
    stage.pass_to(minute(40));
    assert_eq!((states(&stage, "c/cash"), failing(&stage)), ([Settled; 3], [false; 3]));
}

#[test]
fn an_attempt_that_was_released_in_time_is_voted_down_at_the_cut_off_and_a_new_calendar_revives_it()
{
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    let minute = two_days(&mut stage);
    agree(&mut stage, "c/t", PAYMENT, Controls { settle_from: Some(minute(10)), ..NONE });
    pass(&mut stage, 3 * SECOND);
    stage.delay("c");
    stage.pass_to(minute(20).minus(SECOND));
    stage.pass_to(minute(20));
    stage.let_through("c");
    pass(&mut stage, 5 * SECOND);
    let attempts = stage.instruction("a", "c/t").unwrap().attempts;
    let outcomes = Vec::from_iter(attempts.iter().map(|it| it.outcome.unwrap().0));
    assert_eq!(outcomes, [ledger::Outcome::Aborted(Code::Postponed)]);
    stage.set_calendar(&[[10, 25, 30].map(minute)]).unwrap();
    assert_eq!(states(&stage, "c/t"), [Settled; 3]);
}

/// Nobody coordinates, as if every other side were still far back in its own waitlist.
#[test]
fn a_node_whose_releases_come_back_promptly_gets_through_what_has_fallen_due_at_once() {
    let mut stage = Stage::default();
    stage.fund("a", "3000 EUR");
    let (date, end) = (stage.now().plus(HOUR / 2), stage.now().plus(HOUR));
    for number in 0..300 {
        let dated = Controls { settle_from: Some(date), ..NONE };
        instruct(&mut stage, ("a", &format!("c/{number}"), PAYMENT), end, dated).unwrap();
    }
    pass(&mut stage, 3 * SECOND);
    let length = stage.log.len();
    // The node's reports that it is behind go only to itself.
    let releases = |stage: &Stage| {
        stage.log[length..].iter().filter(|it| it.submission.parts.len() > 1).count()
    };
    stage.delay("a");
    stage.pass_to(date);
    stage.pause("a");
    stage.let_through("a");
    assert_eq!(releases(&stage), 16, "it begins gently");
    stage.wake("a");
    assert_eq!(releases(&stage), 300);
}

#[test]
fn a_coordinators_hold_stays_when_it_instructs_its_own_side_with_other_controls() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    let end = stage.now().plus(HOUR);
    stage.coordinate_within(Some(HOUR), "a/t", &["a", "b"]).unwrap();
    assert!(stage.amend("a", "a/t", HOLD).unwrap());
    for side in ["a", "b"] {
        let low = Controls { priority: Low, ..NONE };
        instruct(&mut stage, (side, "a/t", PAYMENT), end, low).unwrap();
    }
    pass(&mut stage, 3 * SECOND);
    assert_eq!(obstacles(&stage, "b", "a/t"), [Obstacle::Hold(party("a"))]);
    assert!(stage.amend("a", "a/t", RELEASE).unwrap());
    assert_eq!(stage.instruction("b", "a/t").unwrap().state, Settled);
}

#[test]
fn funds_that_a_twin_has_released_are_not_offered_to_the_next_in_order() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    let date = stage.now().plus(HOUR / 2);
    for (name, priority) in [("c/first", Normal), ("c/second", Low)] {
        agree(&mut stage, name, PAYMENT, Controls { settle_from: Some(date), priority, ..NONE });
    }
    pass(&mut stage, 3 * SECOND);
    let (mut twin, length) = (stage.fork(), stage.log.len());
    twin.pause("c");
    twin.pass_to(date);
    assert_eq!(twin.log.len(), length + 1);

    ["a", "c"].into_iter().for_each(|name| stage.pause(name));
    stage.pass_to(date);
    stage.send(member("a"), twin.log[length].submission.clone()).unwrap();
    stage.wake("a");
    assert_eq!(stage.log.len(), length + 1);
}

/// A twin's allegement crosses the extension, and the node is then away until after its first deadline.
#[test]
fn an_older_allegement_does_not_undo_an_extension_at_a_party_that_has_yet_to_instruct() {
    let mut stage = Stage::default();
    let (first, later) = (stage.now().plus(3 * SECOND), stage.now().plus(HOUR));
    instruct(&mut stage, ("a", "c/t", PAYMENT), first, Controls { is_held: true, ..NONE }).unwrap();
    let mut twin = stage.fork();
    pass(&mut twin, SECOND);
    stage.pause("a");
    pass(&mut stage, SECOND);
    stage.amend("a", "c/t", until(later)).unwrap();
    stage.send(member("a"), twin.log.last().unwrap().submission.clone()).unwrap();
    instruct(&mut stage, ("b", "c/t", PAYMENT), later, NONE).unwrap();
    pass(&mut stage, 4 * SECOND);
    assert_eq!(stage.instruction("b", "c/t").unwrap().state, Pending);
}

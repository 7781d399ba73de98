//! A silent member delays only the trades that need it, and no pause outlasts a trade's last chance.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, key, legs, member, party, trade};
use ledger::InstructionState::{self, Alleged, Pending, Settled};
use ledger::{Amount, Controls, Instruction, Offset, Outcome, Priority, Term};
use participant::{PendingCommand, Poll, SubmitCommand};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

fn pass(stage: &mut Stage, span: Duration) {
    let end = stage.now().plus(span);
    while stage.now() < end {
        stage.pass_to(stage.now().plus(SECOND / 10));
    }
}

fn instruct(stage: &mut Stage, side: &str, (name, text): (&str, &str), from: Option<Offset>) {
    let legs = legs(text).into_iter().filter(|leg| leg.has_side(&party(side))).collect();
    let side = Instruction { party: party(side), key: key(name), legs, sides: None };
    let controls = Controls { settle_from: from, ..Controls::default() };
    stage.instruct_with(side, Term::SettleBy(stage.now().plus(HOUR)), controls).unwrap();
}

fn agree(stage: &mut Stage, sides: &[&str], trade: (&str, &str), from: Option<Offset>) {
    sides.iter().for_each(|side| instruct(stage, side, trade, from));
    stage.coordinate_within(Some(HOUR), trade.0, sides).unwrap();
}

fn state(stage: &Stage, asker: &str, name: &str) -> InstructionState {
    stage.instruction(asker, name).unwrap().state
}

#[test]
fn a_coordinator_alleges_its_instruction_while_its_attempt_waits_for_a_silent_issuer() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    stage.silence("mint", true);
    agree(&mut stage, &["a", "b"], ("b/t", "a pays b 10 EUR"), None);
    pass(&mut stage, SECOND);
    assert_eq!(["a", "b"].map(|it| state(&stage, it, "b/t")), [Pending; 2]);
    stage.silence("mint", false);
    pass(&mut stage, SECOND / 10);
    assert_eq!(state(&stage, "a", "b/t"), Settled);
}

/// Both need `mint`, which coordinates the later one. The other coordinator is slow to act on its return.
#[test]
fn a_turn_that_was_put_off_for_a_silent_member_passes_no_earlier_one_that_waited_for_it_too() {
    let mut stage = Stage::default();
    for (buyer, name, bonds) in [("b", "b/earlier", 10), ("c", "mint/later", 11)] {
        stage.fund(buyer, "7 EUR");
        let text = format!("a pays {buyer} {bonds} BOND, {buyer} pays a 7 EUR");
        agree(&mut stage, &["a", buyer], (name, &text), None);
    }
    pass(&mut stage, SECOND);
    stage.silence("mint", true);
    stage.pause("mint");
    stage.fund("a", "11 BOND");
    pass(&mut stage, 2 * SECOND);
    stage.delay("b");
    stage.silence("mint", false);
    stage.wake("mint");
    pass(&mut stage, SECOND / 5);
    stage.let_through("b");
    pass(&mut stage, 2 * SECOND);
    assert_eq!(state(&stage, "a", "b/earlier"), Settled);
    stage.fund("a", "10 BOND");
    pass(&mut stage, SECOND);
    assert_eq!(state(&stage, "a", "mint/later"), Settled);
}

#[test]
fn the_turns_of_trades_that_need_a_silent_member_hold_up_no_other() {
    const BOOK: u64 = 400;
    for coordinator in ["b", "a", "c"] {
        let mut stage = Stage::default();
        stage.fund("a", "1000 EUR");
        let due = stage.now().plus(2 * SECOND);
        for number in 0..BOOK {
            let name = format!("{coordinator}/t{number}");
            agree(&mut stage, &["a", "b"], (&name, "a pays b 1 EUR"), Some(due));
        }
        agree(&mut stage, &["a", "c"], ("c/other", "a pays c 2 EUR"), Some(due));
        pass(&mut stage, SECOND);
        stage.silence("b", true);
        stage.pause("b");
        pass(&mut stage, SECOND + SECOND / 2);
        assert_eq!(state(&stage, "c", "c/other"), Settled, "{coordinator} coordinates");

        stage.silence("b", false);
        stage.wake("b");
        pass(&mut stage, 5 * SECOND);
        assert_eq!(stage.balance("b", "EUR", "mint"), BOOK, "{coordinator} coordinates");
    }
}

#[test]
fn payments_keep_their_order_when_their_coordinator_is_back() {
    for newer in [Priority::Low, Priority::Normal] {
        let mut stage = Stage::default();
        for (name, priority, time) in
            [("b/old", Priority::Normal, 2 * HOUR), ("b/new", newer, HOUR)]
        {
            for side in ["a", "b"] {
                let legs = legs("a pays b 10 EUR");
                let side = Instruction { party: party(side), key: key(name), legs, sides: None };
                let controls = Controls { priority, ..Controls::default() };
                stage
                    .instruct_with(side, Term::SettleBy(stage.now().plus(time)), controls)
                    .unwrap();
            }
            stage.coordinate_within(Some(time), name, &["a", "b"]).unwrap();
            pass(&mut stage, 5 * SECOND);
        }
        stage.silence("b", true);
        stage.pause("b");
        stage.fund("a", "10 EUR");
        pass(&mut stage, SECOND);
        stage.silence("b", false);
        stage.wake("b");
        pass(&mut stage, SECOND);
        let states = ["b/old", "b/new"].map(|it| state(&stage, "a", it));
        assert_eq!(states, [Settled, Pending], "{newer:?}");
    }
}

/// The sequencer takes 512 envelopes a second for a member that reads nothing.
#[test]
fn a_silent_member_is_sent_its_allegements_no_faster_than_the_sequencer_takes_them() {
    const BOOK: usize = 700;
    let mut stage = Stage::default();
    stage.silence("b", true);
    stage.pause("b");
    for number in 0..BOOK {
        let payment = trade(&format!("a/t{number}"), "a pays b 1 EUR");
        stage.instruct_within(Some(HOUR), "a", payment).unwrap();
    }
    instruct(&mut stage, "a", ("a/other", "a pays c 1 EUR"), None);
    let sent = |stage: &Stage| {
        let own = stage.log.iter().filter(|it| it.sender == member("a"));
        own.filter(|it| it.submission.parts.iter().any(|(to, _)| *to == member("b"))).count()
    };
    pass(&mut stage, SECOND + SECOND / 2);
    assert_eq!(state(&stage, "c", "a/other"), Alleged);
    assert!(sent(&stage) < 512, "{}", sent(&stage));
    pass(&mut stage, 5 * SECOND);
    assert_eq!(sent(&stage), BOOK);
}

/// It leaves the trade just after its ninth abort, when the sides would pause for 25.6 s.
fn abort_nine_times(stage: &mut Stage, sides: &[&str], trade: (&str, &str), from: Option<Offset>) {
    stage.pause("mediator");
    agree(stage, sides, trade, from);
    let aborts = |stage: &Stage| {
        let attempts = stage.instruction("a", trade.0).unwrap().attempts;
        attempts.iter().filter(|it| it.outcome.is_some()).count()
    };
    for _ in 0..3000 {
        if aborts(stage) < 9 {
            pass(stage, SECOND / 10);
        }
    }
    stage.wake("mediator");
    assert_eq!((aborts(stage), state(stage, "a", trade.0)), (9, Pending));
}

#[test]
fn a_pause_ends_before_the_cut_off_even_if_that_is_brought_forward() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    let (opening, close) = (stage.now().plus(SECOND), stage.now().plus(HOUR));
    stage.set_calendar(&[[opening, close, close]]).unwrap();
    abort_nine_times(&mut stage, &["a", "b"], ("a/t", "a pays b 10 EUR"), Some(opening));
    stage.set_calendar(&[[opening, stage.now().plus(8 * SECOND), close]]).unwrap();
    pass(&mut stage, 5 * SECOND);
    assert_eq!(state(&stage, "a", "a/t"), Settled);
}

#[test]
fn a_pause_ends_before_the_deadline_of_a_party_that_shares_no_leg_with_the_side() {
    for (name, pressed) in [("registrar/t", "registrar"), ("b/t", "c")] {
        let mut stage = Stage::default();
        ["a", "b"].into_iter().for_each(|it| stage.fund(it, "10 EUR"));
        let chain = (name, "a pays b 10 EUR, b pays c 10 EUR");
        abort_nine_times(&mut stage, &["a", "b", "c"], chain, None);
        let settle_by = Some(stage.now().plus(8 * SECOND));
        stage.amend(pressed, name, ledger::Amendment { settle_by, ..Default::default() }).unwrap();
        stage.restart("a", stage.disk("a"));
        pass(&mut stage, 10 * SECOND);
        assert_eq!(state(&stage, "a", name), Settled, "{name}");
    }
}

#[test]
fn a_plain_trade_whose_first_send_was_lost_is_sealed_again_after_a_rotation() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    stage.trust("b", "a", Amount::MAX);
    let (payment, expiry) = (trade("a/t", "a pays b 10 EUR"), stage.now().plus(120 * SECOND));
    let mut rng = stage.rng.clone();
    let mut call = stage.ask(&party("a"), |it| it.submit(&payment, expiry, &mut rng)).unwrap();
    let mut next_send = |stage: &Stage| {
        stage.ask(&party("a"), |it| it.advance(&mut call, &mut rng)).unwrap().send.unwrap().0
    };
    let lost = next_send(&stage);
    stage.rotate_keys("b");
    stage.pass_to(lost.expires_at);
    stage.send(member("a"), next_send(&stage));
    assert_eq!(stage.outcome("b", "a/t"), Some(Outcome::Committed));
}

#[test]
fn the_advices_for_a_silent_member_trickle_out_and_hold_up_no_other() {
    use harbourline_simulator::stage::offer;
    let mut stage = Stage::default();
    stage.silence("b", true);
    stage.pause("b");
    stage.make_offers((0..700).map(|it| offer(&format!("p{it}"), "a receives b 1 BOND for 9 EUR")));
    stage.make_offer(offer("other", "a receives c 1 BOND for 9 EUR")).unwrap();
    pass(&mut stage, SECOND);
    let own = stage.log.iter().filter(|it| it.sender == member("a"));
    let sent =
        own.filter(|it| it.submission.parts.iter().any(|(to, _)| *to == member("b"))).count();
    assert!((1..=200).contains(&sent), "{sent} were sent");
    assert_eq!(stage.offers("c", Default::default()).len(), 1);
    stage.silence("b", false);
    stage.wake("b");
    pass(&mut stage, 3 * SECOND);
    assert_eq!(stage.offers("b", Default::default()).len(), 700);
}

/// Only its client can seal it again.
#[test]
fn a_sealed_trade_that_a_rotation_keeps_from_the_log_is_never_called_pending() {
    for (rotated, later) in [("a", SECOND), ("b", SECOND), ("b", HOUR)] {
        let mut stage = Stage::default();
        stage.fund("a", "10 EUR");
        stage.trust("b", "a", Amount::MAX);
        let (payment, rng) = (trade("a/t", "a pays b 10 EUR"), &mut stage.rng.clone());
        let (key, channels) = (seal::SealingKey::random(rng), Default::default());
        let sealed = seal::seal(&payment, Offset::MAX, &stage.registry, &key, &channels, rng);
        let call = stage.ask(&party("a"), |it| it.submit_sealed(&party("a"), sealed.unwrap()));
        let mut call =
            PendingCommand::new(SubmitCommand::new(call.unwrap(), false), Duration::ZERO);
        stage.have_no_room_for(&["b"]);
        assert!(matches!(
            stage.poll_at(member("a"), &mut call, Duration::ZERO),
            Ok(Poll::Pending(_))
        ));
        stage.pass_to(stage.now().plus(SECOND));
        stage.have_no_room_for(&[]);
        stage.rotate_keys(rotated);
        stage.pass_to(stage.now().plus(10 * SECOND + later));
        let problem = stage.poll_at(member("a"), &mut call, SECOND).err().unwrap();
        assert_eq!(problem.code, ledger::Code::StaleRegistry);
        stage.submit(&payment).unwrap();
        assert_eq!(stage.balance("b", "EUR", "mint"), 10);
    }
}

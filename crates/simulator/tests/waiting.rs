//! Many instructions that wait at one node.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use harbourline_simulator::stage::{NODES, Stage, key, keys, legs, member, party, trade};
use ledger::{Code, Coordination, Instruction, InstructionState, MAX_ATTEMPTS, Term, TradeState};
use participant::{CallError, LedgerSnapshot, Participant};
use stream::{AdmissionError, Batch, Congestion, MemberId, Position};

const HOUR: Duration = Duration::from_secs(3600);
const PERIOD: Duration = Duration::from_millis(100);

/// `a` owes `b` 10 EUR so many times, and has nothing. `c` coordinates those from `first_coordinated` on.
fn waiting(count: usize, first_coordinated: usize) -> Stage {
    let mut stage = Stage::default();
    for number in 0..count {
        let name = format!("c/t{number:04}");
        for side in ["a", "b"] {
            stage
                .instruct_within(Some(HOUR), side, trade(&name, "a pays b 10 EUR"))
                .expect("it is taken");
        }
        if number >= first_coordinated {
            stage.coordinate_within(Some(HOUR), &name, &["a", "b"]).expect("it is taken");
        }
    }
    pass(&mut stage, 10);
    stage
}

fn pass(stage: &mut Stage, periods: u32) {
    (0..periods).for_each(|_| stage.pass_to(stage.now().plus(PERIOD)));
}

fn count(stage: &Stage, party: &str, state: InstructionState) -> usize {
    stage.changes(party).iter().filter(|it| it.state == state).count()
}

/// There are more than a waitlist keeps in memory.
#[test]
fn they_send_nothing_until_funds_come_and_then_only_those_are_tried_that_the_funds_cover() {
    let mut stage = waiting(300, 0);
    let before = stage.log.len();
    ["a", "b", "c"].into_iter().for_each(|node| stage.restart(node, stage.disk(node)));
    stage.pass_to(stage.now().plus(HOUR / 2));
    assert_eq!(stage.log.len(), before);

    for (funds, settled) in [("9 EUR", 0), ("26 EUR", 3), ("2965 EUR", 300)] {
        stage.fund("a", funds);
        assert_eq!(count(&stage, "b", InstructionState::Settled), settled);
        assert_eq!(count(&stage, "b", InstructionState::InFlight), settled);
    }
    assert_eq!(stage.balance("b", "EUR", "mint"), 3000);
}

#[test]
fn funds_that_free_many_at_once_bring_no_flood_while_none_of_them_is_decided() {
    let mut stage = waiting(300, 300);
    let sent = |stage: &Stage| stage.log.iter().filter(|it| it.sender == member("a")).count();
    let (mut counts, mut before) = (Vec::new(), sent(&stage));
    stage.fund("a", "3000 EUR");
    for _ in 0..50 {
        pass(&mut stage, 1);
        counts.push(sent(&stage) - std::mem::replace(&mut before, sent(&stage)));
    }
    assert!(counts.iter().all(|count| *count <= 64), "{counts:?}");
    assert!(counts.iter().sum::<usize>() >= 300, "{counts:?}");
}

#[test]
fn those_that_nobody_coordinates_do_not_keep_the_funds_from_one_that_can_settle() {
    let mut stage = waiting(50, 49);
    stage.fund("a", "10 EUR");
    pass(&mut stage, 20);
    assert_eq!(stage.instruction("a", "c/t0049").unwrap().state, InstructionState::Settled);
}

/// Its counterparty's allegement has the core look at it again, while the funds are there for a moment.
#[test]
fn news_of_a_larger_instruction_does_not_take_it_past_the_smaller_ones_that_wait() {
    let mut stage = waiting(40, 0);
    let large = || trade("c/large", "a pays b 100 EUR");
    stage.instruct_within(Some(HOUR), "a", large()).unwrap();
    stage.coordinate_within(Some(HOUR), "c/large", &["a", "b"]).unwrap();
    pass(&mut stage, 10);
    stage.instruct_within(Some(HOUR), "b", large()).unwrap();
    stage.delay("b");
    pass(&mut stage, 10);
    stage.pause("c");
    stage.fund("a", "400 EUR");
    stage.let_through("b");
    stage.wake("c");
    pass(&mut stage, 10);
    assert_eq!(count(&stage, "a", InstructionState::Settled), 40);

    stage.fund("a", "100 EUR");
    assert_eq!(stage.instruction("a", "c/large").unwrap().state, InstructionState::Settled);
}

#[test]
fn one_that_is_short_of_two_things_settles_in_whichever_order_they_come() {
    for funds in [["10 EUR", "1 BOND as L1"], ["1 BOND as L1", "10 EUR"]] {
        let mut stage = Stage::default();
        for side in ["a", "b"] {
            let legs = "a pays b 10 EUR, a pays b 1 BOND as L1";
            stage.instruct_within(Some(HOUR), side, trade("c/t1", legs)).unwrap();
        }
        stage.coordinate_within(Some(HOUR), "c/t1", &["a", "b"]).unwrap();
        funds.into_iter().for_each(|it| stage.fund("a", it));
        assert_eq!(stage.instruction("b", "c/t1").unwrap().state, InstructionState::Settled);
    }
}

#[test]
fn every_expiry_is_pushed_and_a_replica_that_reads_them_in_one_batch_dates_them_alike() {
    let mut stage = waiting(40, 0);
    stage.pass_to(stage.now().plus(HOUR));
    assert_eq!(count(&stage, "a", InstructionState::Expired), 40);
    let told = stage.changes("a");
    stage.restart("a", Default::default());
    assert_eq!(stage.changes("a"), told);
}

/// The stage has no overload, so a copy of the coordinator's node meets it by itself.
#[test]
fn a_node_that_overload_holds_back_says_so_to_coordinations_that_cannot_wait_until_it_has_caught_up()
 {
    let mut stage = Stage::default();
    stage.fund("a", "1000 EUR");
    let names = Vec::from_iter((0..70).map(|number| format!("c/t{number}")));
    names.iter().for_each(|it| _ = stage.coordinate_within(Some(HOUR), it, &["a", "b"]));
    stage.delay("c");
    for (name, side) in names.iter().flat_map(|name| [(name, "a"), (name, "b")]) {
        stage.instruct_within(Some(HOUR), side, trade(name, "a pays b 10 EUR")).unwrap();
    }

    let (me, governance) = (member("c"), keys(MemberId::GOVERNANCE).public());
    let mut core = Participant::open(me, keys(me), governance, Arc::new(stage.disk("c"))).unwrap();
    core.on_head(stage.now());
    let mut coordinate_after = |door: Result<(), AdmissionError>| {
        for _ in 0..20 {
            let through =
                Position { offset: core.position().offset.plus(PERIOD), ..Position::default() };
            core.on_batch(&Batch { deliveries: Vec::new(), through }, &|_, _| Ok(Vec::new()))
                .unwrap();
            core.follow_up(&mut stage.rng, |_, _| door).unwrap();
        }
        let snapshot = core.state().snapshot();
        let snapshot = LedgerSnapshot::new(&*snapshot, core.context()).unwrap();
        [Duration::from_secs(9), HOUR].map(|left| {
            let sides = Coordination { key: key("c/new"), sides: ["a", "b"].map(party).into() };
            let term = Term::SettleBy(snapshot.offset().plus(left));
            let mut trade_command = snapshot.coordinate(sides, term).unwrap();
            match snapshot.advance(&mut trade_command, &mut stage.rng) {
                Err(CallError::Problem(problem)) => Err(problem.code),
                progress => Ok(progress.unwrap().send.is_some()),
            }
        })
    };
    assert_eq!(coordinate_after(Err(AdmissionError::Silent(10 * PERIOD))), [Ok(true); 2]);
    assert_eq!(
        coordinate_after(Err(AdmissionError::Overloaded(10 * PERIOD))),
        [Err(Code::Overloaded), Ok(true)]
    );
    assert_eq!(coordinate_after(Ok(())), [Ok(true); 2]);
}

/// A copy of the coordinator's node starts with more attempts ready than one period of a rescan finds.
/// All but the last need the registrar.
#[test]
fn attempts_that_cannot_go_out_hold_up_no_other_and_go_when_they_can() {
    const BONDS: usize = 1200;
    let mut stage = Stage::default();
    stage.fund("a", "1 EUR");
    stage.fund("a", "1 BOND");
    let bonds = (0..BONDS).map(|number| (format!("c/bond-{number:04}"), "a pays a 1 BOND"));
    let trades = Vec::from_iter(bonds.chain([("c/cash".to_owned(), "a pays a 1 EUR")]));
    trades.iter().for_each(|(name, _)| _ = stage.coordinate_within(Some(HOUR), name, &["a"]));
    stage.pause("c");
    for (name, legs) in &trades {
        stage.instruct_within(Some(HOUR), "a", trade(name, legs)).unwrap();
    }
    stage.delay("c");
    stage.read("c", stage.now());

    let (me, governance) = (member("c"), keys(MemberId::GOVERNANCE).public());
    for is_silent in [true, false] {
        let disk = Arc::new(stage.disk("c"));
        let mut core = Participant::open(me, keys(me), governance, disk).unwrap();
        core.on_head(stage.now());
        // Returns how many attempts went out at the payment and at the bonds, and how many were made only to be turned away.
        let mut run = |periods, is_shut: bool| {
            let (mut sent, mut wasted) = ([0, 0], 0);
            for _ in 0..periods {
                let offset = core.position().offset.plus(PERIOD);
                let through = Position { offset, ..Position::default() };
                core.on_batch(&Batch { deliveries: Vec::new(), through }, &|_, _| Ok(Vec::new()))
                    .unwrap();
                let present = NODES.into_iter().chain(["mediator"]);
                let present = present.filter(|it| !(is_shut && is_silent && *it == "registrar"));
                let liveness = Some(present.map(member).collect());
                core.on_congestion(Congestion { through: offset, liveness, ..Default::default() });
                core.follow_up(&mut stage.rng, |attempt, _| {
                    let is_bond = attempt.parts.iter().any(|it| it.0 == member("registrar"));
                    if !is_shut || !is_bond {
                        sent[usize::from(is_bond)] += 1;
                        return Ok(());
                    }
                    wasted += 1;
                    Err(if is_silent {
                        AdmissionError::Silent(PERIOD)
                    } else {
                        AdmissionError::Overloaded(PERIOD)
                    })
                })
                .unwrap();
            }
            (sent, wasted)
        };
        let (sent, wasted) = run(if is_silent { 10 } else { 100 }, true);
        assert_eq!(sent, [1, 0], "the payment is attempted");
        assert!(!is_silent || wasted == 0, "{wasted} were made for a silent node");
        // Nothing is sequenced here, so the payment's attempt expires after 100 periods and is made again.
        assert_eq!(run(40, false), ([usize::from(!is_silent), BONDS], 0));
    }
}

/// Bug 292. The node makes the attempt before it has read the cancellation, which is ahead of it in the log.
#[test]
fn a_cancelled_coordination_is_refused_even_while_an_attempt_that_it_overtook_is_in_flight() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    stage.coordinate_within(Some(HOUR), "c/t", &["a", "b"]).unwrap();
    stage.instruct_within(Some(HOUR), "a", trade("c/t", "a pays b 10 EUR")).unwrap();
    stage.delay("c");
    assert!(!stage.cancel("c", "c/t").unwrap());
    stage.instruct_within(Some(HOUR), "b", trade("c/t", "a pays b 10 EUR")).unwrap();
    pass(&mut stage, 1);
    // Any vote would end the attempt.
    ["a", "b", "c"].into_iter().for_each(|name| stage.pause(name));
    stage.let_through("c");
    stage.delay("c");
    stage.wake("c");
    assert_eq!(stage.instruction("c", "c/t").unwrap().state, InstructionState::Cancelled);
    let expired = Some(stage.now().minus(PERIOD));
    for _ in 0..2 {
        let status = stage.ask(&party("c"), |it| it.status(&party("c"), &key("c/t"), expired));
        assert_eq!(status.unwrap().state, TradeState::Refused);
        stage.let_through("c");
    }
}

/// Bug 295. The issuer has not been told of the cancellation, and its reason would end any other attempt's id.
#[test]
fn an_attempt_that_a_cancellation_overtook_gives_its_coordinator_no_outcome_after_refused() {
    let (mut stage, life) = (Stage::default(), Some(PERIOD * 5));
    let issue = || trade("c/t", "mint issues a 1 EUR as L1");
    stage.fund("a", "5 EUR as L1");
    let before = stage.now();
    stage.coordinate_within(life, "c/t", &["a", "mint"]).unwrap();
    let settle_by = Some(stage.now().plus(PERIOD * 5));
    stage.instruct_within(life, "a", issue()).unwrap();
    stage.pause("c");
    stage.instruct_within(life, "mint", issue()).unwrap();
    pass(&mut stage, 1);
    let released_by = stage.now();
    ["a", "mint"].into_iter().for_each(|name| stage.pause(name));
    stage.have_no_room_for(&["mint"]);
    assert!(!stage.cancel("c", "c/t").unwrap());
    stage.have_no_room_for(&[]);
    stage.read("c", released_by);
    stage.delay("c");
    stage.wake("c");
    pass(&mut stage, 6);
    let told = |stage: &Stage| {
        let status = stage.ask(&party("c"), |it| it.status(&party("c"), &key("c/t"), settle_by));
        status.unwrap().state
    };
    assert_eq!(told(&stage), TradeState::Refused);

    stage.wake("mint");
    assert_eq!(told(&stage), TradeState::Refused);
    stage.let_through("c");
    pass(&mut stage, 50);
    assert_eq!(stage.instruction("mint", "c/t").unwrap().state, InstructionState::Expired);
    assert_eq!(told(&stage), TradeState::Refused);
    assert_eq!(stage.updates("c", before), []);
}

/// Bug 662. The client has given up waiting for its `Instruct`, and cancels at the same replica.
#[test]
fn a_cancellation_does_not_pass_the_instruction_that_its_node_keeps_back_for_a_slow_coordinator() {
    let mut stage = Stage::default();
    stage.keep_back("a", "c");
    stage.instruct_within(Some(HOUR), "a", trade("c/t", "b pays a 10 EUR")).unwrap();
    assert_eq!(stage.cancel("a", "c/t").map_err(|it| it.code), Ok(false));
    assert_eq!(stage.cancel("a", "c/other").map_err(|it| it.code), Err(Code::UnknownInstruction));
    stage.let_through("a");
    assert_eq!(stage.cancel("a", "c/t").map_err(|it| it.code), Ok(true));
    assert_eq!(stage.instruction("a", "c/t").unwrap().state, InstructionState::Cancelled);
}

/// The coordinator shortens its own time while its last attempt is on its way.
#[test]
fn a_hundredth_attempt_is_no_outcome_at_the_sides_once_the_coordination_has_expired() {
    let (mut stage, life) = (Stage::default(), Some(24 * HOUR));
    stage.fund("a", "10 EUR");
    let before = stage.now();
    stage.pause("mediator");
    stage.coordinate_within(life, "c/t", &["a", "b"]).unwrap();
    for side in ["a", "b"] {
        stage.instruct_within(life, side, trade("c/t", "a pays b 10 EUR")).unwrap();
    }
    let attempts = |stage: &Stage| stage.instruction("a", "c/t").unwrap().attempts.len();
    while attempts(&stage) < usize::from(MAX_ATTEMPTS - 1) {
        stage.pass_to(stage.now().plus(PERIOD * 50));
    }
    stage.keep_back("c", "mediator");
    pass(&mut stage, 450);
    let end = stage.now().plus(PERIOD);
    let own = Instruction {
        party: party("c"),
        key: key("c/t"),
        legs: legs("b pays c 1 EUR"),
        sides: None,
    };
    stage.instruct_until(own, Term::SettleBy(end)).unwrap();
    stage.delay("c");
    pass(&mut stage, 2);
    assert_eq!(stage.instruction("c", "c/t").unwrap().state, InstructionState::Expired);

    stage.let_through("c");
    pass(&mut stage, 200);
    assert_eq!(attempts(&stage), usize::from(MAX_ATTEMPTS));
    let ends = ["a", "b", "c"].map(|it| stage.instruction(it, "c/t").unwrap().state);
    assert_eq!(ends, [InstructionState::Expired; 3]);
    assert!(["a", "b", "c", "mint"].iter().all(|it| stage.updates(it, before).is_empty()));
}

/// The coordinator shortens its own time while its attempt is on its way. So many instructions end
/// at that time that its core comes to this one only after the abort.
#[test]
fn a_taken_label_is_no_outcome_at_the_sides_once_the_coordination_has_expired() {
    let mut stage = Stage::default();
    let life = Some(HOUR);
    let issue = || trade("c/t", "mint issues a 1 EUR as L1");
    stage.fund("a", "5 EUR as L1");
    let (before, end) = (stage.now(), stage.now().plus(PERIOD * 3));
    let side = |name: &str| {
        let legs = legs("b pays c 1 EUR");
        Instruction { party: party("c"), key: key(name), legs, sides: None }
    };
    for number in 0..1100 {
        stage.instruct_until(side(&format!("c/a{number:04}")), Term::SettleBy(end)).unwrap();
    }
    stage.coordinate_within(life, "c/t", &["a", "mint"]).unwrap();
    stage.instruct_within(life, "a", issue()).unwrap();
    stage.keep_back("c", "mediator");
    stage.instruct_within(life, "mint", issue()).unwrap();
    pass(&mut stage, 1);
    stage.instruct_until(side("c/t"), Term::SettleBy(end)).unwrap();
    stage.pass_to(end);
    let told = |stage: &Stage| {
        let status = stage.ask(&party("c"), |it| it.status(&party("c"), &key("c/t"), Some(end)));
        status.unwrap().state
    };
    assert_eq!(told(&stage), TradeState::Refused);

    ["a", "c"].into_iter().for_each(|name| stage.pause(name));
    stage.let_through("c");
    ["a", "c"].into_iter().for_each(|name| stage.wake(name));
    assert_eq!(told(&stage), TradeState::Refused);
    stage.let_through("c");
    pass(&mut stage, 50);
    assert_eq!(stage.instruction("mint", "c/t").unwrap().state, InstructionState::Expired);
    assert_eq!(told(&stage), TradeState::Refused);
    assert_eq!(stage.updates("c", before), []);
}

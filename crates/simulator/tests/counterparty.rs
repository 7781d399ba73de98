//! A central counterparty passes on a stream of receipts in one bond, while every node reads the log late.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use harbourline_simulator::stage::{
    NODES, Stage, batch_of, key, keys, member, own_votes, party, trade,
};
use ledger::{Coordination, Instruction, InstructionState, Offset, Term, Trade};
use participant::{Notice, Participant, PendingCommand, SubmitCommand};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use store::MemoryStore;
use stream::wire::Role;
use stream::{Congestion, MemberId};

const TICK: Duration = Duration::from_millis(20);
const DEADLINE: Duration = Duration::from_secs(3);

const DEALS_PER_TICK: usize = 3;
/// Each of these three is in ticks. A side instructs up to `SKEW` after its trade is due.
const SPAN: u32 = 40;
const READ_LAG: u32 = 2;
const SKEW: u32 = 3;

/// The counterparty `c` gives both of its roles in one call, as the libraries do.
fn hand_in(stage: &mut Stage, side: &str, Trade { key, legs }: Trade, due: Offset) {
    let (term, sides) = (Term::SettleBy(due.plus(DEADLINE)), &legs[0]);
    let sides = [sides.sender.clone(), sides.receiver.clone()].into();
    let coordination = Coordination { key: key.clone(), sides };
    let instruction = Instruction { party: party(side), key, legs, sides: None };
    let command = stage.ask(&party(side), |snapshot| {
        let mut command = snapshot.instruct(instruction, term)?;
        if side == "c" {
            command.carry(snapshot.coordinate(coordination, term)?.as_rider().unwrap());
        }
        Ok(command)
    });
    let mut call = PendingCommand::new(SubmitCommand::new(command.unwrap(), false), Duration::ZERO);
    stage.poll_at(member(side), &mut call, Duration::ZERO).unwrap();
}

/// Roughly log-normal, as the workload's are: one in a hundred is thirty times the median.
fn quantity(rng: &mut ChaCha8Rng) -> u64 {
    let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
    1 + (1000.0 * (1.5 * normal).exp()) as u64
}

/// `a` sells to the counterparty, and `b` buys the same amount from it.
#[test]
fn every_trade_settles_at_its_first_attempt_and_no_receipt_costs_the_counterparty_a_release() {
    let (mut stage, mut rng) = (Stage::default(), ChaCha8Rng::seed_from_u64(0));
    stage.fund("a", "1000000000 BOND");
    ["b", "c"].into_iter().for_each(|it| stage.fund(it, "1000000 EUR"));
    let readers = Vec::from_iter(NODES.into_iter().chain(["mediator"]));
    readers.iter().for_each(|it| stage.pause(it));
    let (began, mut names, mut calls) = (stage.now(), Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for tick in 0..3 * SPAN {
        let now = began.plus(tick * TICK);
        stage.pass_to(now);
        for _ in 0..if tick < SPAN { DEALS_PER_TICK } else { 0 } {
            let amount = quantity(&mut rng);
            for (from, to) in [("a", "c"), ("c", "b")] {
                let name = format!("c/t{}", names.len());
                let legs = format!("{from} pays {to} {amount} BOND, {to} pays {from} 1 EUR");
                for side in [from, to] {
                    let at = tick + rng.random_range(0..=SKEW);
                    calls.entry(at).or_default().push((side, trade(&name, &legs), now));
                }
                names.push(name);
            }
        }
        for (side, trade, due) in calls.remove(&tick).unwrap_or_default() {
            hand_in(&mut stage, side, trade, due);
        }
        let through = began.max(now.minus(READ_LAG * TICK));
        readers.iter().for_each(|it| stage.read(it, through));
    }

    for name in &names {
        let status = stage.instruction("c", name).unwrap();
        assert_eq!((status.state, status.attempts.len()), (InstructionState::Settled, 1), "{name}");
    }
    let (keyring, directory) = (stage.keyring(member("c")), stage.context("c").directory);
    let to_itself = stage.log.iter().filter(|it| it.sender == member("c")).filter_map(|it| {
        let delivery = it.submission.delivery_to(member("c"), it.sender, it.timestamp)?;
        Notice::open(&delivery, &keyring, &directory).ok()
    });
    let receipts = Vec::from_iter(names.iter().step_by(2).map(|it| key(it)));
    let (mut filed, mut released) = (0, 0);
    for notice in to_itself.flatten() {
        filed += usize::from(matches!(notice, Notice::CoordinatedInstruction { .. }));
        released +=
            usize::from(matches!(notice, Notice::Contribution(it) if receipts.contains(&it.key)));
    }
    assert_eq!((filed, released), (names.len(), 0));
}

/// A second replica of `c`, which the leader has made a standby.
struct Twin(Participant);

impl Twin {
    fn of(stage: &Stage) -> Self {
        let (store, governance) = (Arc::new(MemoryStore::default()), keys(MemberId::GOVERNANCE));
        let core = Participant::open(member("c"), keys(member("c")), governance.public(), store);
        let mut core = core.unwrap();
        core.on_head(stage.now());
        core.on_retractions(Vec::new());
        Self(core)
    }

    fn read(&mut self, stage: &mut Stage, through: Offset) {
        let (Self(core), me, mut sent) = (self, member("c"), Vec::new());
        let batch = batch_of(&stage.log, me, core.position().offset, through);
        core.on_batch(&batch, &own_votes(&stage.log, me)).unwrap().finish_books().unwrap();
        core.on_congestion(Congestion { role: Role::Standby, ..Congestion::default() });
        let send = |submission, _| {
            sent.push(submission);
            Ok(())
        };
        core.follow_up(&mut stage.rng, send).unwrap();
        stage.send_all(me, sent);
    }
}

/// Bug 9600. One seller in ten instructs late, so the primary holds some deliveries for longer than a standby waits.
#[test]
fn a_standby_makes_no_delivery_fail_that_its_primary_is_holding() {
    let (mut stage, mut rng) = (Stage::default(), ChaCha8Rng::seed_from_u64(1));
    stage.fund("a", "1000000000 BOND");
    ["b", "c"].into_iter().for_each(|it| stage.fund(it, "1000000 EUR"));
    let (readers, mut twin) =
        (Vec::from_iter(NODES.into_iter().chain(["mediator"])), Twin::of(&stage));
    readers.iter().for_each(|it| stage.pause(it));
    let (began, mut names, mut calls) = (stage.now(), Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for tick in 0..12 * SPAN {
        let now = began.plus(tick * TICK);
        stage.pass_to(now);
        if tick < 8 * SPAN && rng.random() {
            let (amount, is_late) = (quantity(&mut rng), rng.random_ratio(1, 10));
            for (from, to) in [("a", "c"), ("c", "b")] {
                let name = format!("c/t{}", names.len());
                let legs = format!("{from} pays {to} {amount} BOND, {to} pays {from} 1 EUR");
                for side in [from, to] {
                    let skew = if is_late && side == "a" { 10 * SKEW } else { SKEW };
                    let at = tick + rng.random_range(0..=skew);
                    calls.entry(at).or_default().push((side, trade(&name, &legs), now));
                }
                names.push(name);
            }
        }
        for (side, trade, due) in calls.remove(&tick).unwrap_or_default() {
            hand_in(&mut stage, side, trade, due);
        }
        let through = began.max(now.minus(READ_LAG * TICK));
        readers.iter().for_each(|it| stage.read(it, through));
        twin.read(&mut stage, through);
    }
    for name in &names {
        let status = stage.instruction("c", name).unwrap();
        assert_eq!((status.state, status.attempts.len()), (InstructionState::Settled, 1), "{name}");
    }
}

#[test]
fn a_funded_coordinator_whose_sides_do_not_fit_is_shown_as_mismatched_and_never_tried() {
    let mut stage = Stage::default();
    stage.fund("c", "5 BOND");
    stage.fund("b", "60 EUR");
    let now = stage.now();
    hand_in(&mut stage, "b", trade("c/t", "b pays c 60 EUR"), now);
    hand_in(&mut stage, "c", trade("c/t", "c pays b 5 BOND, b pays c 60 EUR"), now);
    stage.pass_to(now.plus(TICK));
    let status = stage.instruction("c", "c/t").unwrap();
    assert_eq!((status.state, status.attempts.len()), (InstructionState::Mismatched, 0));
}

//! Coupons, maturities and redemptions.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

mod coupons;
mod hostile;
mod maturities;
mod resumptions;
mod thefts;

use std::time::Duration;

use harbourline_simulator::stage::{
    Stage, account, coupon, key, legs, member, party, redemption, trade,
};
use ledger::{
    Amount, Code, Controls, Coordination, EventSums, Instruction, InstructionState,
    InstructionStatus, NewEvent, Obstacle, Offset, Outcome, Term,
};
use participant::InstructionQuery;

const SECOND: Duration = Duration::from_secs(1);
const HOLDERS: [&str; 3] = ["a", "a/c1", "b"];

fn pass(stage: &mut Stage) {
    (0..30).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
}

fn set(stage: &mut Stage, text: &str) {
    stage.set_account(text).unwrap();
    stage.pass_to(stage.now().plus(SECOND / 10));
}

/// Of `GILT`, `a` holds 100, `a/c1` 25 and a lot of 14, `b` 50, and its issuer 70. The issuer has no cash.
fn holders() -> Stage {
    let mut stage = Stage::default();
    stage.list_bond("GILT", "registrar");
    set(&mut stage, "a opens a/c1");
    let holdings =
        [("a", "100 GILT"), ("a/c1", "25 GILT"), ("a/c1", "14 GILT as L1"), ("b", "50 GILT")];
    holdings.into_iter().for_each(|(owner, what)| stage.fund(owner, what));
    assert_eq!(
        submit(&mut stage, "registrar", "registrar issues registrar 70 GILT"),
        Outcome::Committed
    );
    stage.trust("b", "a", Amount::MAX);
    stage
}

fn funded() -> Stage {
    let mut stage = holders();
    stage.fund("registrar", "1000 EUR");
    stage
}

/// A tenth of the positions as they are now, from a second later.
fn tenth(stage: &Stage) -> NewEvent {
    coupon("registrar/c1", "GILT", "1/10", [stage.now(), stage.now().plus(SECOND)])
}

fn submit(stage: &mut Stage, submitter: &str, text: &str) -> Outcome {
    let name = format!("{submitter}/t{}", stage.log.len());
    stage.submit(&trade(&name, text)).unwrap();
    stage.outcome(submitter, &name).unwrap()
}

fn held(stage: &Stage, instrument: &str) -> [u64; 3] {
    let issuer = if instrument == "EUR" { "mint" } else { "registrar" };
    HOLDERS.map(|it| stage.balance(it, instrument, issuer))
}

fn sums(stage: &Stage, asker: &str, name: &str) -> (u128, u128, u64) {
    let EventSums { due, paid, unpaid, .. } = stage.event(asker, name).unwrap().sums;
    (due, paid, unpaid)
}

fn open(stage: &Stage, asker: &str) -> Vec<InstructionStatus> {
    let query = InstructionQuery {
        party: party(asker),
        include_finished: false,
        include_ending: false,
        first: None,
        page_size: 100,
    };
    let mut all = stage.ask(&query.party, |it| it.instructions(&query, &|_| false)).unwrap().0;
    all.retain(|it| it.filed_at.is_some());
    all
}

fn name_of(status: &InstructionStatus) -> String {
    format!("{}/{}", status.key.submitter, status.key.id)
}

//! Sub-accounts, and the freezes of their owners and of issuers.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

mod matching;
mod resumptions;
mod settings;
mod trades;

use std::time::Duration;

use harbourline_simulator::stage::{
    Stage, account, key, legs, member, offer, party, setting, trade,
};
use ledger::InstructionState::{Pending, Settled, Unmatched};
use ledger::{
    Account, AccountState, Amount, Code, Controls, Coordination, Instruction, InstructionState,
    Obstacle, Offset, Outcome, Priority, Term,
};
use participant::Tie;

const SECOND: Duration = Duration::from_secs(1);
const DEADLINE: Term = Term::SettleBy(Offset(3_600_000_000));
const SHORT: Option<Outcome> = Some(Outcome::Aborted(Code::InsufficientFunds));
const NO_CONSENT: Option<Outcome> = Some(Outcome::Aborted(Code::NoMandate));
const COMMITTED: Option<Outcome> = Some(Outcome::Committed);
/// The owner's, and the issuer's, each with the opening that lifts it.
const FREEZES: [[&str; 2]; 2] = [
    ["a freezes a/c1", "a opens a/c1"],
    ["registrar freezes a/c1 in BOND", "registrar opens a/c1 in BOND"],
];

fn pass(stage: &mut Stage) {
    (0..30).for_each(|_| stage.pass_to(stage.now().plus(SECOND / 10)));
}

/// It has taken effect, and whoever is to be told has been.
fn set(stage: &mut Stage, text: &str) {
    stage.set_account(text).unwrap();
    stage.pass_to(stage.now().plus(SECOND / 10));
}

fn refusal(stage: &mut Stage, text: &str) -> Code {
    stage.set_account(text).unwrap_err().code
}

/// `a/c1` holds 10 BOND, and `a/c2` and `b/d1` nothing. `b` lets `a` give it anything.
fn custodians() -> Stage {
    let mut stage = Stage::default();
    ["a opens a/c1", "a opens a/c2", "b opens b/d1"].into_iter().for_each(|it| set(&mut stage, it));
    stage.fund("a/c1", "10 BOND");
    stage.trust("b", "a", Amount::MAX);
    stage
}

fn submit(stage: &mut Stage, submitter: &str, text: &str) -> Option<Outcome> {
    let name = format!("{submitter}/t{}", stage.log.len());
    stage.submit(&trade(&name, text)).unwrap();
    stage.outcome(submitter, &name)
}

/// Each side gives its legs with these controls, and the id's party coordinates.
fn agree(stage: &mut Stage, name: &str, text: &str, controls: Controls) {
    let all = legs(text);
    let sides = std::collections::BTreeSet::from_iter(
        all.iter().flat_map(|it| [it.sender.clone(), it.receiver.clone()]),
    );
    for side in &sides {
        let legs = all.iter().filter(|leg| leg.has_side(side)).cloned().collect();
        let instruction = Instruction { party: side.clone(), key: key(name), legs, sides: None };
        stage.instruct_with(instruction, DEADLINE, controls).unwrap();
    }
    stage
        .coordinate_with(Coordination { key: key(name), sides }, DEADLINE, controls.netting)
        .unwrap();
    pass(stage);
}

fn state(stage: &Stage, name: &str) -> InstructionState {
    stage.instruction(key(name).submitter.as_str(), name).unwrap().state
}

fn barred(name: &str, instrument: &str) -> Obstacle {
    Obstacle::Account(Account::named(account(name), instrument.parse().unwrap()))
}

/// As both the owner's node and the issuer's have it.
fn bonds(stage: &Stage, name: &str) -> u64 {
    let held = stage.balance(name, "BOND", "registrar");
    assert_eq!(stage.balance(name, "BOND", account(name).party.as_str()), held);
    held
}

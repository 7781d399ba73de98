//! Amending an instruction by [the rule for changes](super::revising), and waiting until the log has the amendment.

use std::time::Duration;

use ledger::{Amendment, Code, InstructionState, InstructionStatus, Party, Problem, TradeKey};
use rand::CryptoRng;

use super::revising::{Found, Next, Revising};
use super::{ChangeCall, Command, Node, ReadBarrier, Step};
use crate::state::change_log::Changeable;
use crate::{CallError, LedgerSnapshot, Topic};

pub struct Amend {
    party: Party,
    key: TradeKey,
    change: Revising,
}

impl Amend {
    pub fn new(party: Party, key: TradeKey, amendment: Amendment) -> Self {
        let subject = Changeable::instruction(&party, &key);
        let change = Revising::new(subject, amendment, ReadBarrier::for_trade(&key));
        Self { party, key, change }
    }

    pub fn for_call(mut self, call: ChangeCall) -> Self {
        self.change.set_call(call);
        self
    }
}

fn look(
    change: &Revising,
    snapshot: &LedgerSnapshot,
    party: &Party,
    key: &TradeKey,
) -> Result<Found<InstructionStatus>, CallError> {
    use InstructionState as State;
    let (match_state, amendment) = (snapshot.amendable(party, key)?, &change.amendment);
    let (life, now) = (&match_state.life, snapshot.offset());
    let (controls, settle_by, fate) = (life.controls(), life.term.end(), life.fate(now));
    let is_ending = snapshot.is_ending(&match_state);
    let has_taken_effect = change.has_taken_effect(controls.revision, is_ending);
    let is_met = has_taken_effect || amendment.is_met_by(controls, settle_by);
    let came_late = has_taken_effect && change.came_late(controls.revision, settle_by, now);
    let stops = match has_taken_effect {
        true => change.stops() && controls.is_held || came_late,
        false => change.stops(),
    };
    let end = fate.filter(|it| it.is_final());
    if let Some(state) = end.filter(|it| !is_met || came_late || stops && *it == State::Settled) {
        let what = format!("The instruction is {}", state.as_str());
        return Err(Problem::new(Code::TooLate, what).into());
    }
    let next = match has_taken_effect {
        true => Next::Answer,
        false if !is_met && settle_by <= now => Next::Wait,
        false => change.next(snapshot, controls.revision, settle_by, is_met)?,
    };
    Ok(match next {
        Next::Send if !is_ending => {
            if let Some(at) = amendment.settle_by.filter(|_| !is_met && !change.has_sent_change()) {
                snapshot.check_new_deadline(party, key, at)?;
            }
            Found::Send(
                snapshot.amendment(&match_state, amendment, change.nonce)?,
                controls.revision,
            )
        }
        Next::Wait if !is_ending => Found::Waits,
        _ if !is_met || stops && fate == Some(State::InFlight) => Found::Waits,
        _ => {
            let status = snapshot.instruction(party, key, &|_| false)?.into();
            if has_taken_effect || is_ending { Found::Done(status) } else { Found::Met(status) }
        }
    })
}

impl Command for Amend {
    type Answer = InstructionStatus;

    fn topic(&self) -> Topic {
        Topic::Trade(self.key.clone())
    }

    fn was_sent(&self) -> bool {
        self.change.was_sent()
    }

    fn step(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<InstructionStatus>, Problem> {
        let Self { party, key, change } = self;
        let filing_tag = |it: &LedgerSnapshot| it.instruction_tag(party, key);
        change.step(node, age, rng, filing_tag, |change, it| look(change, it, party, key))
    }
}

//! Amending an instruction by [the rule for changes](crate::state::change_rule), and waiting until the log has the amendment.

use std::time::Duration;

use ledger::{Amendment, Code, InstructionState, InstructionStatus, Party, Problem, TradeKey};
use rand::CryptoRng;

use super::revising::{Found, Next, Revising};
use super::{Command, Node, ReadBarrier, Step};
use crate::state::change_log::Changeable;
use crate::{CallError, LedgerSnapshot, Tie, Topic};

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

    pub fn tied(mut self, tie: Tie) -> Self {
        self.change.tie = tie;
        self
    }

    /// Whether this change has been made, and no other has since its `as_of`.
    pub fn is_sole_change(&self, snapshot: &LedgerSnapshot) -> Result<bool, CallError> {
        self.change.has_seen_all(snapshot)
    }
}

fn look(
    change: &Revising,
    snapshot: &LedgerSnapshot,
    party: &Party,
    key: &TradeKey,
) -> Result<Found<InstructionStatus>, CallError> {
    use InstructionState as State;
    let ((match_state, role_at), amendment) = (snapshot.amendable(party, key)?, &change.amendment);
    let (life, now) = (&match_state.life, snapshot.offset());
    let (controls, settle_by, fate) = (life.controls(), life.term.end(), life.fate(now));
    let is_ending = snapshot.is_ending(&match_state);
    let is_met = change.is_made || amendment.is_met_by(controls, settle_by);
    let came_late = change.came_late(settle_by, now);
    let stops = change.stops() && (controls.is_held || !change.is_made) || came_late;
    let end = fate.filter(|it| it.is_final());
    if let Some(state) = end.filter(|it| !is_met || came_late || stops && *it == State::Settled) {
        let what = format!("The instruction is {}", state.as_str());
        return Ok(Found::Final(Err(Problem::new(Code::TooLate, what))));
    }
    // A caller need not have seen a second role that has changed nothing, unless it would undo that.
    let made_at = snapshot.made_at(&match_state, amendment)?;
    let before_role = role_at.filter(|it| made_at < *it).map(|_| controls.revision - 1);
    let revision = before_role.filter(|it| amendment.if_revision == Some(*it));
    let turn = (revision.unwrap_or(controls.revision), role_at);
    let next = match !is_met && settle_by <= now {
        true => Next::Wait,
        false => change.next(snapshot, made_at, turn, is_met)?,
    };
    Ok(match next {
        Next::Send if !is_ending => {
            if let Some(at) = amendment.settle_by.filter(|_| !is_met && !change.has_sent_change()) {
                snapshot.check_new_deadline(party, key, at, amendment)?;
            }
            Found::Send(snapshot.amendment(&match_state, amendment, change.nonce)?, turn)
        }
        Next::Wait if !is_ending => Found::Waits,
        _ if !is_met || stops && fate == Some(State::InFlight) => Found::Waits,
        _ => {
            let status = snapshot.instruction(party, key, &|_| false)?.into();
            if change.is_made || is_ending { Found::Done(status) } else { Found::Met(status) }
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
        _: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<InstructionStatus>, Problem> {
        let Self { party, key, change } = self;
        let filing_tag = |it: &LedgerSnapshot| it.instruction_tag(party, key);
        change.step(node, rng, filing_tag, |change, it| look(change, it, party, key))
    }
}

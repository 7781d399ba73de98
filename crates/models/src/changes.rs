//! Changes of one instruction, offer or mandate, sent through twins that lag, with lost answers and late copies.
//!
//! A caller may send a copy of its change to either twin, and a copy may arrive at any later time. That covers a
//! retry after a lost answer, and a call that has been given up. A twin judges by the part of the log that it has
//! read, and the log takes a notice only directly after the entry for which it was made.

use stateright::{Model, Property};

pub const AT_MOST_ONCE: &str = "a change takes effect at most once";
pub const NEVER_OVER_UNSEEN: &str = "no release undoes a hold that began after it";
pub const ANSWERS_ARE_TRUE: &str = "a change that is refused never takes effect";
pub const HOLDS_GET_THROUGH: &str = "no hold is refused";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// This also stands for a request to cancel and a revocation.
    Hold,
    /// This also stands for an extension and a grant. It names the last change that its caller has seen.
    Release,
    /// It has no id and names nothing, so it is sent once, and begins when it arrives.
    BareRelease,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weakening {
    /// The log does not record whose each change was.
    NoIds,
    /// A hold that is in force already is confirmed without an entry.
    SilentHolds,
    /// A release that is overtaken is made again.
    Rebases,
    /// A hold that is overtaken is refused.
    HoldsGiveWay,
}

pub struct Changes(pub [Kind; CALLS], pub Option<Weakening>);

const CALLS: usize = 3;
const TWINS: usize = 2;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Call {
    /// The length of the log when it began.
    seen: Option<usize>,
    /// The calls that had begun before it.
    follows: [bool; CALLS],
    /// The length of the log for which each twin last sent it. An earlier notice can no longer be taken.
    sent_for: [Option<usize>; TWINS],
    is_confirmed: bool,
    is_refused: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    log: Vec<usize>,
    read: [usize; TWINS],
    calls: [Call; CALLS],
    has_lifted_unseen_hold: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Begin { call: usize },
    Read { twin: usize },
    Look { call: usize, twin: usize },
    Sequence { call: usize },
}

impl Changes {
    fn look(&self, state: &mut State, index: usize, twin: usize) -> Option<()> {
        let (kind, read, call) = (self.0[index], state.read[twin], &mut state.calls[index]);
        let (seen, log, is_hold) = (call.seen?, &state.log[..read], kind == Kind::Hold);
        let lacks = |rule| self.1 == Some(rule);
        let is_held = log.last().is_none_or(|last| self.0[*last] == Kind::Hold);
        let gives_way =
            if is_hold { lacks(Weakening::HoldsGiveWay) } else { !lacks(Weakening::Rebases) };
        if log.contains(&index) && !lacks(Weakening::NoIds) {
            call.is_confirmed = true;
        } else if is_hold && is_held && lacks(Weakening::SilentHolds) {
            call.is_confirmed |= seen <= read;
        } else if seen < read && gives_way {
            call.is_refused = true;
        } else if seen <= read || kind != Kind::Release {
            call.sent_for[twin] = Some(read);
        }
        Some(())
    }
}

impl Model for Changes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let lagging = (0..TWINS).filter(|twin| state.read[*twin] < state.log.len());
        actions.extend(lagging.map(|twin| Action::Read { twin }));
        for (call, it) in state.calls.iter().enumerate() {
            let copies = if self.0[call] == Kind::BareRelease { 1 } else { TWINS };
            match it.seen {
                None => actions.push(Action::Begin { call }),
                Some(_) => actions.extend((0..copies).map(|twin| Action::Look { call, twin })),
            }
            if it.sent_for.contains(&Some(state.log.len())) && state.log.len() <= CALLS {
                actions.push(Action::Sequence { call });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Begin { call } => {
                state.calls[call].follows = state.calls.map(|it| it.seen.is_some());
                state.calls[call].seen = Some(state.log.len());
            }
            Action::Read { twin } => state.read[twin] += 1,
            Action::Look { call, twin } => self.look(&mut state, call, twin)?,
            Action::Sequence { call } => {
                let mut holds = state.calls.iter().zip(self.0).filter(|it| it.1 == Kind::Hold);
                state.has_lifted_unseen_hold |= self.0[call] != Kind::Hold
                    && holds.any(|(hold, _)| hold.is_confirmed && hold.follows[call]);
                state.log.push(call);
            }
        }
        Some(state)
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_MOST_ONCE, |_, it: &State| {
                it.log.split_last().is_none_or(|(last, earlier)| !earlier.contains(last))
            }),
            Property::always(NEVER_OVER_UNSEEN, |_, it: &State| !it.has_lifted_unseen_hold),
            Property::always(ANSWERS_ARE_TRUE, |_, it: &State| {
                it.log.iter().all(|call| !it.calls[*call].is_refused)
            }),
            Property::always(HOLDS_GET_THROUGH, |model: &Self, it: &State| {
                it.calls.iter().zip(model.0).all(|(it, kind)| kind != Kind::Hold || !it.is_refused)
            }),
            Property::sometimes("every change is confirmed", |_, it: &State| {
                it.calls.iter().all(|it| it.is_confirmed)
            }),
            Property::sometimes("a release is refused", |_, it: &State| {
                it.calls.iter().any(|it| it.is_refused)
            }),
        ]
    }
}

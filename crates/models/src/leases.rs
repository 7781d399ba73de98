//! A leader's lease, which keeps a deposed leader's entries earlier than its successor's.
//!
//! Three replicas elect leaders, whose clocks may show any time. A grant or an invitation to take over
//! may arrive however late. Logs are left out: a vote goes to a candidate that has the voter's own entries.

use stateright::{Model, Property};

pub const TERMS_DO_NOT_OVERLAP: &str = "every entry is later than those of earlier terms";

const TERMS: u8 = 3;
const TIMES: u8 = 3;

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// A lease runs from the arrival of its grant (bug 140).
    FromArrival,
    /// A candidate goes only by what it has granted itself.
    SilentVoter,
    /// A leader that has invited a successor goes on using its lease.
    KeepAfterRelease,
    /// A leader releases its predecessor's lease too, before it has waited that out.
    ReleaseAtOnce,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    leads: bool,
    /// The latest time that it knows to have been granted.
    granted: u8,
    /// The latest of its own entries, and of those that it was elected with.
    end: u8,
}

/// What the leader of a term knows and has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Term {
    floor: u8,
    held: u8,
    /// The term's first and last entries.
    stamped: Option<(u8, u8)>,
    /// What it has released, and where its log ended then.
    invitation: Option<(u8, u8)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    terms: [Term; TERMS as usize + 1],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Elect { candidate: usize, voter: usize },
    Grant { leader: usize, follower: usize, through: u8 },
    Stamp { leader: usize, time: u8 },
    Invite(usize),
}

pub struct Leases(pub Option<Weakening>);

impl Model for Leases {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (one, other) in (0..3).flat_map(|it| [(it, (it + 1) % 3), (it, (it + 2) % 3)]) {
            actions.push(Action::Elect { candidate: one, voter: other });
            for time in (1..=TIMES).filter(|_| state.replicas[one].leads) {
                actions.push(Action::Grant { leader: one, follower: other, through: time });
                actions.extend([Action::Stamp { leader: one, time }, Action::Invite(one)]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, lacks) = (state.clone(), |rule| self.0 == Some(rule));
        let State { replicas, terms } = &mut state;
        match action {
            Action::Elect { candidate, voter } => {
                let (own, other) = (replicas[candidate], replicas[voter]);
                let last = own.term.max(other.term);
                let heard = if lacks(Weakening::SilentVoter) { 0 } else { other.granted };
                let (granted, mut end) = (own.granted.max(heard), own.end.max(other.end));
                let term = usize::from(last + 1);
                if last == TERMS || replicas.iter().any(|it| it.term > last) {
                    return None;
                }
                terms[term].floor = granted;
                if let Some((released, had)) = terms[term - 1].invitation {
                    end = end.max(had);
                    terms[term].floor *= u8::from(granted > released);
                }
                replicas[candidate] = Replica { term: last + 1, leads: true, granted, end };
                replicas[voter] = Replica { term: last + 1, leads: false, ..other };
            }
            Action::Grant { leader, follower, through } => {
                let (term, follower) = (replicas[leader].term, &mut replicas[follower]);
                if follower.term > term {
                    return None;
                }
                (follower.term, follower.leads) = (term, false);
                follower.granted = follower.granted.max(through);
                let held = &mut terms[usize::from(term)].held;
                *held = if lacks(Weakening::FromArrival) { TIMES } else { through.max(*held) };
            }
            Action::Stamp { leader, time } => {
                let leader = &mut replicas[leader];
                let term = &mut terms[usize::from(leader.term)];
                let is_released =
                    term.invitation.is_some_and(|(released, _)| term.held <= released);
                if time > term.held
                    || time <= term.floor.max(leader.end)
                    || (is_released && !lacks(Weakening::KeepAfterRelease))
                {
                    return None;
                }
                leader.end = time;
                term.stamped = Some((term.stamped.map_or(time, |(first, _)| first), time));
            }
            Action::Invite(leader) => {
                let Replica { term, granted, end, .. } = replicas[leader];
                let term = &mut terms[usize::from(term)];
                let may_release = term.stamped.is_some() || lacks(Weakening::ReleaseAtOnce);
                term.invitation = Some((may_release.then_some(granted.max(term.held))?, end));
            }
        }
        Some(state)
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TERMS_DO_NOT_OVERLAP, |_, state: &State| {
                let spans = state.terms.iter().filter_map(|term| term.stamped);
                spans.is_sorted_by(|earlier, later| earlier.1 < later.0)
            }),
            Property::sometimes("a successor stamps within a released lease", |_, it: &State| {
                it.terms[2].stamped.is_some_and(|(first, _)| first <= it.terms[1].held)
            }),
        ]
    }
}

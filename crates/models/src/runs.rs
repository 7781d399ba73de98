//! Two processes that both take themselves for one replica of three, as after a move whose old
//! machine was only frozen.
//!
//! The other two replicas may restart, forget whom they heard, and reach either process with any
//! question. If each came to hear another of the two, there would be two majorities. A question and
//! its answer are one step here. [`restart`](crate::restart) has the delays, and the log.

use stateright::{Model, Property};

pub const ONE_RUN_COUNTS: &str = "no two runs of one replica count at the same time";

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// A replica hears whichever process has its pass.
    AnyRun,
    /// A replica that restarts hears the run that answered it, whichever its peer hears.
    NoAgreement,
    /// A replica that is restarting does not say which run has answered its first round.
    SilentUntilJoined,
    /// A question of the second round takes the seat too.
    EveryQuestionClaims,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    FirstRound,
    SecondRound,
    Joined,
}

/// One of the two processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Run {
    phase: Phase,
    /// By peer.
    answered: [bool; 2],
}

/// One of the other two replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Peer {
    phase: Phase,
    heard: Option<usize>,
    /// The run that answered its first round.
    met: Option<usize>,
    /// In this round: the run that has answered, and the run that the other peer has named.
    answers: (Option<usize>, Option<Option<usize>>),
}

const NEW_RUN: Run = Run { phase: Phase::FirstRound, answered: [false; 2] };
const NEW_PEER: Peer =
    Peer { phase: Phase::FirstRound, heard: None, met: None, answers: (None, None) };

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    runs: [Run; 2],
    peers: [Peer; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    RunAsks { run: usize, peer: usize },
    RunBeginsAgain(usize),
    PeerAsksRun { peer: usize, run: usize },
    PeerAsksPeer(usize),
    PeerEndsRound(usize),
    PeerRestarts(usize),
}

pub struct Runs(pub Option<Weakening>);

impl Runs {
    fn lacks(&self, rule: Weakening) -> bool {
        self.0 == Some(rule)
    }

    fn named_by(&self, peer: Peer) -> Option<usize> {
        peer.heard.or(peer.met.filter(|_| !self.lacks(Weakening::SilentUntilJoined)))
    }

    fn counts(&self, state: &State, run: usize) -> bool {
        let hears = |peer: &Peer| peer.heard == Some(run) || self.lacks(Weakening::AnyRun);
        state.runs[run].phase == Phase::Joined
            && state.peers.iter().any(|peer| peer.phase == Phase::Joined && hears(peer))
    }

    fn run_asks(&self, state: &mut State, run: usize, peer: usize) {
        let asker = &mut state.runs[run];
        if asker.phase == Phase::FirstRound || self.lacks(Weakening::EveryQuestionClaims) {
            state.peers[peer].heard = Some(run);
        }
        if self.named_by(state.peers[peer]).is_some_and(|named| named != run) {
            *asker = NEW_RUN;
            return;
        }
        asker.answered[peer] = true;
        if asker.answered == [true; 2] {
            let is_first = asker.phase == Phase::FirstRound;
            *asker =
                Run { phase: if is_first { Phase::SecondRound } else { Phase::Joined }, ..NEW_RUN };
        }
    }

    fn end_round(&self, peer: Peer) -> Option<Peer> {
        let (Some(answerer), Some(named)) = peer.answers else { return None };
        let again = Peer { heard: peer.heard, ..NEW_PEER };
        let agree = [peer.heard.or(peer.met), named].iter().flatten().all(|run| *run == answerer);
        Some(match peer.phase {
            Phase::FirstRound => Peer { phase: Phase::SecondRound, met: Some(answerer), ..again },
            _ if agree || self.lacks(Weakening::NoAgreement) => {
                Peer { phase: Phase::Joined, heard: peer.heard.or(peer.met), ..again }
            }
            _ => again,
        })
    }
}

impl Model for Runs {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let peer = Peer { phase: Phase::Joined, heard: Some(0), ..NEW_PEER };
        vec![State { runs: [Run { phase: Phase::Joined, ..NEW_RUN }, NEW_RUN], peers: [peer; 2] }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (run, peer) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            if state.runs[run].phase != Phase::Joined && !state.runs[run].answered[peer] {
                actions.push(Action::RunAsks { run, peer });
            }
            let asker = state.peers[peer];
            if asker.phase != Phase::Joined && asker.heard.is_none_or(|heard| heard == run) {
                actions.push(Action::PeerAsksRun { peer, run });
            }
        }
        for it in 0..2 {
            actions.extend([Action::RunBeginsAgain(it), Action::PeerRestarts(it)]);
            if state.peers[it].phase != Phase::Joined {
                actions.extend([Action::PeerAsksPeer(it), Action::PeerEndsRound(it)]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::RunAsks { run, peer } => self.run_asks(&mut state, run, peer),
            Action::RunBeginsAgain(run) => state.runs[run] = NEW_RUN,
            Action::PeerAsksRun { peer, run } => state.peers[peer].answers.0 = Some(run),
            Action::PeerAsksPeer(peer) => {
                state.peers[peer].answers.1 = Some(self.named_by(state.peers[1 - peer]));
            }
            Action::PeerEndsRound(peer) => state.peers[peer] = self.end_round(state.peers[peer])?,
            Action::PeerRestarts(peer) => state.peers[peer] = NEW_PEER,
        }
        Some(state)
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_RUN_COUNTS, |model: &Self, state| {
                !(model.counts(state, 0) && model.counts(state, 1))
            }),
            Property::sometimes(
                "the new run counts while the old one runs",
                |model: &Self, state| {
                    model.counts(state, 1) && state.runs[0].phase == Phase::Joined
                },
            ),
        ]
    }
}

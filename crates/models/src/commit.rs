//! The commit: one log, three participants and two replicas of the mediator.
//!
//! No participant's position in the log is part of a state. A participant is a function of what it
//! has read, so whatever it could send at *any* position may be sequenced at any later time, any
//! number of times, or never. That covers every lag, every restart from an older state, and every
//! delay, duplicate and loss. What it shows only grows, so the promises are checked at the head.
//! Whether it really is such a function is checked too, by reading each log in several ways.
//!
//! Hashes, signatures and encryption are taken to be perfect. Mandates and amounts are left out:
//! a contract is locked whole, as a lot is.

mod mediator;
mod participant;
mod promises;
mod scenario;

use stateright::{Model, Property};

use self::mediator::Mediator;
use self::participant::{Participant, Reading};
pub use self::promises::{
    ALL_OR_NOTHING, EVERYTHING_ENDS, NO_DOUBLE_SPEND, ONE_OUTCOME, SAME_VOTES, VERDICT_STANDS,
};
pub use self::scenario::Scenario;
use self::scenario::{MEMBERS, Member, Request, Tree, View};

/// Sequencer time, in ticks. Many entries can fall within one.
type Time = u8;

const DECISION_TICKS: Time = 2;
/// How long a request may wait for an earlier one's locks.
const WAIT_TICKS: Time = 1;
/// Shorter than the decision timeout, so that a verdict can be sequenced twice.
const ONCE_TICKS: Time = 1;
const MAX_REQUESTS: usize = 4;

/// How much may happen.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long)]
    pub scenario: Scenario,
    /// How many requests may be sequenced.
    #[arg(long, default_value_t = 2)]
    pub requests: u8,
    /// The last tick in which one may be. Time runs on until every deadline has passed.
    #[arg(long, default_value_t = 2)]
    pub ticks: u8,
    /// A request that meets an earlier one's lock waits for a while, and is not rejected at once.
    #[arg(long)]
    pub waiting: bool,
}

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// The sequencer does not check a verdict's expiry.
    LateVerdictSequenced,
    /// A participant applies a verdict on a request that it has timed out.
    LateVerdictAccepted,
    /// A participant gives up on a request by its own clock.
    LocalClock,
    /// A participant waits for a verdict for ever.
    NoTimeout,
    /// A participant's timers fire on heartbeats, but not before a later delivery.
    TimeFromHeartbeatsOnly,
    /// A participant approves what an undecided request has locked.
    SkippedLock,
    /// A participant saves its position without its open requests.
    LocksNotSaved,
    /// A participant does not check a verdict's root.
    AnyVerdictRoot,
    /// The mediator does not check an approval's root.
    AnyVoteRoot,
    /// The mediator does not check which leaves an approval names.
    AnyVoteLeaves,
    /// The mediator does not check that the recipients are the confirmers.
    AnyRecipients,
    /// The mediator does not check that the host vouched for the root.
    AnySignature,
    /// On any confirmer's word that an id is taken, all but the host forget the request.
    TrustDuplicate,
    /// Requests carry no dedup key.
    NoDedupKey,
    /// A host lets a request live longer than the once window beyond what it has read.
    LongExpiry,
    /// A host sends an id that it has already met.
    SendsKnownId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    Commit,
    Abort,
    /// An abort that says the id was taken. Only [`Weakening::TrustDuplicate`] tells it from another.
    Duplicate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ballot {
    Approve(View),
    Reject,
    Duplicate,
}

/// Votes are left out: only the mediator reads them, and it does so at once. Its lag is the same as
/// a delay of its verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Tick,
    /// One of the scenario's requests. From here on it is known by its number among those sequenced.
    Request(u8),
    Verdict {
        request: u8,
        root: Tree,
        decision: Decision,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    log: Vec<Entry>,
    mediators: [Mediator; 2],
    /// For each request and each decision, whether a replica has sent that verdict.
    sent: [[bool; 3]; MAX_REQUESTS],
}

impl State {
    fn timed(&self) -> impl Iterator<Item = (Time, Entry)> {
        self.log.iter().scan(0, |time, &entry| {
            *time += Time::from(entry == Entry::Tick);
            Some((*time, entry))
        })
    }

    fn now(&self) -> Time {
        self.timed().last().map_or(0, |(time, _)| time)
    }

    fn once_window(&self) -> impl Iterator<Item = Entry> {
        let now = self.now();
        self.timed().filter(move |(time, _)| now <= time + ONCE_TICKS).map(|(_, entry)| entry)
    }
}

/// What the sequencer puts into the log next, or a fault.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Tick,
    Request(u8),
    Vote { request: u8, voter: Member, ballot: Ballot },
    Verdict { request: u8, decision: Decision },
    RestartMediator(usize),
}

pub struct Commit {
    bounds: Bounds,
    weakenings: Vec<Weakening>,
    requests: Vec<Request>,
}

impl Commit {
    /// # Panics
    /// If the bounds are more than a state has room for.
    pub fn new(bounds: Bounds, weakenings: &[Weakening]) -> Self {
        assert!(usize::from(bounds.requests) <= MAX_REQUESTS, "at most 4 requests");
        Self { bounds, weakenings: weakenings.to_vec(), requests: bounds.scenario.requests() }
    }

    fn lacks(&self, rule: Weakening) -> bool {
        self.weakenings.contains(&rule)
    }

    fn request(&self, index: u8) -> &Request {
        &self.requests[usize::from(index)]
    }

    /// The requests in the log, each with its time.
    fn sequenced(&self, state: &State) -> impl Iterator<Item = (Time, &Request)> {
        state.timed().filter_map(|(time, entry)| match entry {
            Entry::Request(index) => Some((time, self.request(index))),
            _ => None,
        })
    }

    fn nth(&self, state: &State, request: u8) -> &Request {
        self.sequenced(state).nth(request.into()).expect("only sequenced requests have numbers").1
    }

    /// Every honest participant at the head of the log, in each way that it may have got there.
    fn readers<'a>(&'a self, state: &'a State) -> impl Iterator<Item = Participant<'a>> {
        let fragile = self.lacks(Weakening::LocalClock) || self.lacks(Weakening::LocksNotSaved);
        let mishaps = (0..if fragile { state.log.len() } else { 0 }).map(Some).chain([None]);
        let readings = mishaps.flat_map(|mishap_at| {
            [true, false].map(|heartbeats| Reading { heartbeats, mishap_at })
        });
        readings.flat_map(move |reading| {
            let honest = MEMBERS.into_iter().filter(|&it| !self.bounds.scenario.is_hostile(it));
            honest.map(move |me| Participant::read(self, me, &state.log, reading))
        })
    }

    /// An honest host sends an id only if it has not met it, and with an expiry within the once
    /// window of what it has read. The sequencer drops a second use of a tag within that window.
    fn may_sequence(&self, state: &State, tree: Tree) -> bool {
        if self.bounds.scenario.is_hostile(tree.host()) {
            return true;
        }
        let same_id =
            |it| matches!(it, Entry::Request(it) if self.request(it).vouched.id() == tree.id());
        if state.once_window().any(same_id) && !self.lacks(Weakening::NoDedupKey) {
            return false;
        }
        // The further back the host was, the less it had met: take the furthest that is unexpired.
        let read = match self.lacks(Weakening::LongExpiry) {
            true => 0,
            false => state.log.len() - state.once_window().count(),
        };
        let reading = Reading { heartbeats: true, mishap_at: None };
        let host = Participant::read(self, tree.host(), &state.log[..read], reading);
        !host.met_ids.has(tree.id()) || self.lacks(Weakening::SendsKnownId)
    }

    fn votes(&self, state: &State) -> Vec<(u8, Member, Ballot)> {
        let mut votes = Vec::new();
        for reader in self.readers(state) {
            votes
                .extend(reader.votes.iter().map(|&(request, ballot)| (request, reader.me, ballot)));
        }
        for liar in MEMBERS.into_iter().filter(|&it| self.bounds.scenario.is_hostile(it)) {
            for (request, (_, sent)) in (0..).zip(self.sequenced(state)) {
                let ballots =
                    [Ballot::Approve(sent.blinded.view(liar)), Ballot::Reject, Ballot::Duplicate];
                votes.extend(ballots.map(|ballot| (request, liar, ballot)));
            }
        }
        votes.sort_unstable();
        votes.dedup();
        votes
    }

    fn decide(
        state: &mut State,
        request: u8,
        mut step: impl FnMut(&mut Mediator) -> Option<Decision>,
    ) {
        for decision in state.mediators.iter_mut().filter_map(&mut step) {
            state.sent[usize::from(request)][decision as usize] = true;
        }
    }
}

impl Model for Commit {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let now = state.now();
        if now <= self.bounds.ticks + DECISION_TICKS {
            actions.push(Action::Tick);
        }
        if now <= self.bounds.ticks && self.sequenced(state).count() < self.bounds.requests.into() {
            let allowed =
                (0..).zip(&self.requests).filter(|it| self.may_sequence(state, it.1.vouched));
            actions.extend(allowed.map(|(index, _)| Action::Request(index)));
        }
        let votes = self.votes(state).into_iter();
        actions.extend(votes.map(|(request, voter, ballot)| Action::Vote {
            request,
            voter,
            ballot,
        }));
        for (request, sent) in (0..).zip(state.sent) {
            let is_its_verdict =
                |it| matches!(it, Entry::Verdict { request: it, .. } if it == request);
            for decision in [Decision::Commit, Decision::Abort, Decision::Duplicate] {
                if sent[decision as usize] && !state.once_window().any(is_its_verdict) {
                    actions.push(Action::Verdict { request, decision });
                }
            }
        }
        actions.extend([0, 1].map(Action::RestartMediator));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Tick => {
                next.log.push(Entry::Tick);
                // What has expired is never sequenced, so it may as well be gone.
                for (request, (at, _)) in (0..).zip(self.sequenced(state)) {
                    if next.now() > at + DECISION_TICKS {
                        next.mediators.iter_mut().for_each(|mediator| mediator.forget(request));
                        if !self.lacks(Weakening::LateVerdictSequenced) {
                            next.sent[usize::from(request)] = [false; 3];
                        }
                    }
                }
            }
            Action::Request(index) => {
                let request = self.sequenced(state).map(|_| 1).sum();
                next.log.push(Entry::Request(index));
                Self::decide(&mut next, request, |it| it.open(self, request, self.request(index)));
            }
            Action::Vote { request, voter, ballot } => {
                let sent = self.nth(state, request);
                Self::decide(&mut next, request, |it| {
                    it.count(self, (request, sent), voter, ballot)
                });
            }
            Action::Verdict { request, decision } => {
                let root = self.nth(state, request).blinded;
                next.log.push(Entry::Verdict { request, root, decision });
            }
            Action::RestartMediator(replica) => next.mediators[replica] = Mediator::default(),
        }
        next.mediators.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all()
    }

    fn format_step(&self, state: &State, action: Action) -> Option<String> {
        Some(match action {
            Action::Tick => format!("time {}", state.now() + 1),
            Action::Request(index) => {
                format!("request {}: {}", self.sequenced(state).count(), self.request(index))
            }
            Action::Vote { request, voter, ballot } => {
                let voter = scenario::name(voter);
                match ballot {
                    Ballot::Approve(view) => format!("{voter} approves request {request}: {view}"),
                    Ballot::Reject => format!("{voter} rejects request {request}"),
                    Ballot::Duplicate => {
                        format!("{voter} rejects request {request} as a duplicate")
                    }
                }
            }
            Action::Verdict { request, decision } => format!("{decision:?} of request {request}"),
            Action::RestartMediator(_) => "a mediator restarts".into(),
        })
    }
}

//! Netting batches beside gross attempts, against every batch that a hostile agent can make.
//!
//! `A` and `B` have instructed three payments to each other, which a third node coordinates and a fourth
//! confirms as their issuer. The agent may batch any of them, hide one from a node, leave a node out,
//! use releases again, or put strangers' legs under an id. `B` may hold the first payment at any time, and
//! its coordinator may cancel it. Any request may time out, which stands for every silence.
//!
//! [`commit`](crate::commit) and [`preview`](crate::preview) show that all recipients of a request reach
//! the same outcome, and a batch is one request. That is taken as given here, so each node takes an entry
//! as it is sequenced. A request that would wait in a queue is rejected instead.

use stateright::{Model, Property};

pub const WHOLE: &str = "every node applies all the trades of a commit, or nobody applies any";
pub const NO_OVERDRAFT: &str = "no balance is ever negative";
pub const ONCE: &str = "no trade settles twice";
pub const CONSENT: &str = "nothing settles that was held or cancelled before its request";
pub const ONE_USE: &str = "a release reserves funds in one batch at most";
pub const NEVER_STUCK: &str =
    "a side that has released for gross settlement has a release that can serve";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Name {
    A,
    B,
    Coordinator,
    Issuer,
}

const NAMES: [Name; 4] = [Name::A, Name::B, Name::Coordinator, Name::Issuer];
const SIDES: [usize; 2] = [Name::A as usize, Name::B as usize];
const TRADES: [usize; 3] = [0, 1, 2];
/// What each trade does to the balances of `A` and `B`.
const CHANGES: [[i8; 2]; 3] = [[-2, 2], [3, -3], [-2, 2]];
const OPENING: [i8; 2] = [2, 1];
/// This is the trade that may be held or cancelled.
const DOUBTED: usize = 0;

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// The mediator does not compare a voter's legs with those that it confirms.
    AnyLegs,
    /// It does not count the headers that a voter confirms.
    AnyHeaders,
    /// Each trade of a batch has a verdict of its own, so that the deadline can fall between two.
    VerdictPerTrade,
    /// The coordinator's node does not require the sides' endorsements.
    NoEndorsements,
    /// It does not look whether the coordination is still open.
    DeadCoordination,
    /// A hold stops new releases, and no vote on a batch.
    HoldStopsOnlyReleases,
    /// A batch reserves nothing.
    NoReservation,
    /// The credits of another undecided batch count as funds.
    CreditsInFlight,
    /// A batch does not hold its ids.
    IdsNotHeld,
    /// A batch does not use up the releases in it.
    ReleasesKept,
    /// A batch counts as an attempt, and so uses up the releases for gross settlement too.
    BatchIsAnAttempt,
    /// An attempt that crosses a batch is passed over as a duplicate.
    CrossingIsIgnored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Trick {
    /// The node's view lacks this trade.
    Hide(Name, usize),
    /// The node is no recipient, so the mediator aborts.
    LeaveOut(Name),
    /// The releases are those of the agent's last batch.
    Replay,
    /// This trade has the legs of the agent's accomplices, which only the coordinator's node must confirm.
    Strangers(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    Attempt(usize),
    /// It has a bit for each of its trades.
    Batch(u8, Option<Trick>),
}

impl Request {
    fn trades(self) -> impl Iterator<Item = usize> {
        TRADES.into_iter().filter(move |trade| match self {
            Self::Attempt(only) => only == *trade,
            Self::Batch(bits, _) => bits & 1 << trade != 0,
        })
    }

    fn trick(self) -> Option<Trick> {
        if let Self::Batch(_, trick) = self { trick } else { None }
    }

    fn shown_to(self, name: Name) -> impl Iterator<Item = usize> {
        self.trades().filter(move |trade| match self.trick() {
            Some(Trick::Hide(from, hidden)) => (from, hidden) != (name, *trade),
            Some(Trick::LeaveOut(absent)) => absent != name,
            Some(Trick::Strangers(forged)) => forged != *trade || name == Name::Coordinator,
            Some(Trick::Replay) | None => true,
        })
    }

    fn change(self, name: Name, side: usize) -> i8 {
        self.shown_to(name).map(|trade| CHANGES[trade][side]).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Pending {
    request: Request,
    /// These are by node.
    has_ids: [bool; 4],
    approvals: [bool; 4],
    lacks_consent: bool,
}

/// What one node keeps about one trade.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    commits: u8,
    /// For each side, the node has met an attempt since that side's last release.
    is_used_up: [bool; 2],
    was_in_last_batch: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    records: [[Record; 3]; 4],
    pending: Vec<Pending>,
    requests: u8,
    is_held: bool,
    is_cancelled: bool,
    has_netted: bool,
    broken: Option<&'static str>,
}

impl State {
    fn balance(&self, name: Name, side: usize) -> i8 {
        let commits = |trade: usize| self.records[name as usize][trade].commits.cast_signed();
        OPENING[side] + TRADES.iter().map(|it| commits(*it) * CHANGES[*it][side]).sum::<i8>()
    }

    /// Yields the undecided requests that have the trade's id at this node.
    fn holders(&self, name: Name, trade: usize) -> impl Iterator<Item = Request> {
        let holders = self.pending.iter().filter(move |it| it.has_ids[name as usize]);
        holders.map(|it| it.request).filter(move |it| it.shown_to(name).any(|it| it == trade))
    }

    fn is_waiting(&self, name: Name, trade: usize) -> bool {
        self.records[name as usize][trade].commits == 0 && self.holders(name, trade).count() == 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Sequence(Request),
    /// These name a request by its place among the undecided ones.
    Commit(usize),
    CommitFirstTrade(usize),
    Abort(usize),
    Release(Name, usize),
    Hold,
    Cancel,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Batches {
    /// How many requests are sequenced.
    #[arg(long, default_value_t = 2)]
    pub requests: u8,
    #[arg(long)]
    pub weakening: Option<Weakening>,
}

impl Batches {
    fn lacks(&self, rule: Weakening) -> bool {
        self.weakening == Some(rule)
    }

    fn can_reserve(&self, state: &State, name: Name, request: Request) -> bool {
        let mut stored =
            SIDES.into_iter().filter(|it| name == Name::Issuer || *it == name as usize);
        stored.all(|side| {
            let approved = state.pending.iter().filter(|it| it.approvals[name as usize]);
            let promised = approved.map(|it| match (it.request, it.request.change(name, side)) {
                (Request::Batch(..), _) if self.lacks(Weakening::NoReservation) => 0,
                (Request::Batch(..), change) if self.lacks(Weakening::CreditsInFlight) => change,
                (_, change) => change.min(0),
            });
            state.balance(name, side) + promised.sum::<i8>() + request.change(name, side) >= 0
        })
    }

    /// Returns whether the request has its ids at this node, and whether the node approves it.
    fn confirm(&self, state: &mut State, name: Name, request: Request) -> (bool, bool) {
        let is_batch = matches!(request, Request::Batch(..));
        let objects = match name {
            Name::B => state.is_held && !(is_batch && self.lacks(Weakening::HoldStopsOnlyReleases)),
            Name::Coordinator => {
                state.is_cancelled && !(is_batch && self.lacks(Weakening::DeadCoordination))
            }
            Name::A | Name::Issuer => false,
        };
        let agrees = !(objects && request.shown_to(name).any(|it| it == DOUBTED))
            && self.can_reserve(state, name, request);
        let are_free = request.shown_to(name).all(|trade| state.is_waiting(name, trade));

        if let Request::Attempt(trade) = request {
            let is_taken = state.holders(name, trade).any(|it| it == request);
            let record = &mut state.records[name as usize][trade];
            let counts = (record.commits, record.is_used_up, is_taken) == (0, [false; 2], false)
                && (are_free || !self.lacks(Weakening::CrossingIsIgnored));
            if counts {
                record.is_used_up = [true; 2];
            }
            return (counts, counts && are_free && agrees);
        }

        let (records, mut is_replayed) = (&mut state.records[name as usize], false);
        for (trade, record) in records.iter_mut().enumerate() {
            let is_shown = request.shown_to(name).any(|it| it == trade);
            let was_shown = std::mem::replace(&mut record.was_in_last_batch, is_shown);
            is_replayed |= is_shown && was_shown && request.trick() == Some(Trick::Replay);
            if is_shown && self.lacks(Weakening::BatchIsAnAttempt) {
                record.is_used_up = [true; 2];
            }
        }
        let is_endorsed =
            !matches!((name, request.trick()), (Name::Coordinator, Some(Trick::Strangers(_))))
                || self.lacks(Weakening::NoEndorsements);
        let approves = are_free
            && agrees
            && is_endorsed
            && (!is_replayed || self.lacks(Weakening::ReleasesKept));
        if approves && is_replayed {
            state.broken = Some(ONE_USE);
        }
        (approves && !self.lacks(Weakening::IdsNotHeld), approves)
    }

    fn may_commit(&self, pending: &Pending) -> bool {
        pending.approvals == [true; 4]
            && match pending.request.trick() {
                Some(Trick::Hide(Name::Coordinator, _)) => self.lacks(Weakening::AnyHeaders),
                Some(Trick::Hide(..)) => self.lacks(Weakening::AnyLegs),
                Some(Trick::LeaveOut(_)) => false,
                Some(Trick::Replay | Trick::Strangers(_)) | None => true,
            }
    }
}

/// Each node applies what it was shown of the first `count` trades of an undecided request.
fn commit(state: &mut State, place: usize, count: usize) {
    let Pending { request, lacks_consent, .. } = state.pending.remove(place);
    let is_short = |trade: usize| {
        SIDES.iter().any(|it| state.balance(Name::Issuer, *it) + CHANGES[trade][*it] < 0)
    };
    state.has_netted |= request.trades().any(is_short);
    for name in NAMES {
        let applied = Vec::from_iter(request.shown_to(name).take(count));
        applied.iter().for_each(|trade| state.records[name as usize][*trade].commits += 1);
        if !request.trades().eq(applied) {
            state.broken = Some(WHOLE);
        }
    }
    if lacks_consent {
        state.broken = Some(CONSENT);
    }
}

impl Model for Batches {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (place, pending) in state.pending.iter().enumerate() {
            actions.push(Action::Abort(place));
            if self.may_commit(pending) {
                actions.push(Action::Commit(place));
                let may_split = self.lacks(Weakening::VerdictPerTrade);
                actions.extend(may_split.then_some(Action::CommitFirstTrade(place)));
            }
        }
        if state.requests == self.requests {
            return;
        }
        actions.extend([Action::Hold, Action::Cancel]);
        for trade in TRADES {
            let owes = |it: &usize| {
                state.records[*it][trade].is_used_up[*it] && state.is_waiting(NAMES[*it], trade)
            };
            actions
                .extend(SIDES.into_iter().filter(owes).map(|it| Action::Release(NAMES[it], trade)));
            let is_ready =
                state.records[Name::Coordinator as usize][trade].is_used_up == [false; 2];
            // An attempt that is on its way is sequenced even if a batch gets there first.
            actions.extend(is_ready.then_some(Action::Sequence(Request::Attempt(trade))));
        }
        for bits in 1..1 << TRADES.len() {
            let trades = || Request::Batch(bits, None).trades();
            let tricks = (trades().flat_map(|trade| NAMES.map(|name| Trick::Hide(name, trade))))
                .chain(trades().map(Trick::Strangers))
                .chain(NAMES.map(Trick::LeaveOut))
                .chain([Trick::Replay]);
            let batches = tricks.map(Some).chain([None]).map(|trick| Request::Batch(bits, trick));
            actions.extend(batches.map(Action::Sequence));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Sequence(request) => {
                let votes = NAMES.map(|name| self.confirm(&mut next, name, request));
                let (has_ids, approvals) = (votes.map(|it| it.0), votes.map(|it| it.1));
                let lacks_consent = (state.is_held || state.is_cancelled)
                    && request.trades().any(|it| it == DOUBTED);
                next.pending.push(Pending { request, has_ids, approvals, lacks_consent });
                next.requests += 1;
            }
            Action::Commit(place) => commit(&mut next, place, TRADES.len()),
            Action::CommitFirstTrade(place) => commit(&mut next, place, 1),
            Action::Abort(place) => _ = next.pending.remove(place),
            Action::Release(side, trade) => {
                next.records.iter_mut().for_each(|it| it[trade].is_used_up[side as usize] = false);
            }
            Action::Hold => next.is_held = true,
            Action::Cancel => next.is_cancelled = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WHOLE, |_, state: &State| state.broken != Some(WHOLE)),
            Property::always(CONSENT, |_, state: &State| state.broken != Some(CONSENT)),
            Property::always(ONE_USE, |_, state: &State| state.broken != Some(ONE_USE)),
            Property::always(NO_OVERDRAFT, |_, state: &State| {
                SIDES.iter().all(|it| {
                    state.balance(NAMES[*it], *it).min(state.balance(Name::Issuer, *it)) >= 0
                })
            }),
            Property::always(ONCE, |_, state: &State| {
                state.records.iter().flatten().all(|it| it.commits <= 1)
            }),
            // A side releases again only once its own node counts its release as used up.
            Property::always(NEVER_STUCK, |_, state: &State| {
                let agree = |trade: &usize| {
                    state
                        .records
                        .iter()
                        .all(|it| it[*trade].is_used_up == state.records[0][*trade].is_used_up)
                };
                TRADES.iter().all(agree)
            }),
            Property::sometimes(
                "a trade settles that its sender could not pay alone",
                |_, state: &State| state.has_netted,
            ),
            Property::sometimes(
                "an attempt crosses a batch that can commit",
                |model: &Self, state: &State| {
                    matches!(state.pending[..], [batch, attempt]
                    if batch.request == Request::Batch(0b11, None) && model.may_commit(&batch) && attempt.request == Request::Attempt(0))
                },
            ),
        ]
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }
}

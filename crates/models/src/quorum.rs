//! The quorum rule, by which a replica that has started rejoins while others are away.
//!
//! 1. A replica is *unconfirmed* from its start until its log has reached its floor.
//! 2. A round of the [restart rule](crate::restart) is complete once all have answered, or once the silent and
//!    the unconfirmed replicas together are fewer than a majority.
//! 3. After its first round, the replica takes an *incarnation* above any that it has heard of for its seat.
//! 4. Every message lists the latest incarnation that its sender knows of each seat. Whoever learns of a later one
//!    stops counting what that seat has said: its vote, its acknowledgement, its grant of a lease, and that it was confirmed.
//! 5. A machine that some clock shows to have run on from a snapshot is unconfirmed, until it has had a part in a decision.
//!
//! Each leader makes one entry, asks for one lease, or reads the head once. The first replica leads the first term.
//! A reply arrives at once or never. That loses no history, since a late one is counted only if an early one would still be.
//! Fewer than a majority of the disks are wiped at once, and none knows that it is. Pre-votes, Raft's snapshots
//! and a second process in one seat are left out.
//!
//! One machine may be put back to the very beginning. That outlasts a campaign, and a leader hears a majority afresh before
//! it counts that machine again.

use stateright::{Model, Property};

pub const ONE_LEADER: &str = "a term has at most one leader";
pub const NOTHING_LOST: &str = "every later leader has each commit";
pub const LEASES_ARE_KNOWN: &str = "every later leader knows of each lease";
pub const HEADS_ARE_FRESH: &str = "no leader confirms a head that it read after it was deposed";
/// Where this breaks, a rule that goes on after a lost site and an empty disk must lose a commit, whatever the rule is.
pub const LOSS_CAN_BE_TOLD: &str =
    "no majority that lacks a commit is just as it would be after one start on an empty disk";

const SEATS: usize = 6;
const MAX_TERMS: usize = 4;

/// What a leader asks a majority for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Subject {
    Entry,
    Lease,
    Head,
}

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// The silent and the unconfirmed may be a bare majority.
    OneAnswerFewer,
    /// A replica is confirmed as soon as it has joined.
    ConfirmedBelowFloor,
    /// Only questions and answers list incarnations.
    SilentVoters,
    /// What an earlier incarnation has said still counts, if it has arrived.
    KeepOldWord,
    /// A replica that starts learns no other seat's incarnation from an answer.
    NoInheritance,
    /// A replica takes its incarnation without asking first.
    OneRound,
    /// A replica that joins keeps the term on its disk.
    OwnTerm,
    /// An answer says nothing of leases.
    OwnLeases,
}

/// Whether any clock within reach shows that a machine has run on from a snapshot of its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Snapshot {
    Shown,
    Unseen,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Quorum {
    #[arg(long, default_value_t = 4)]
    pub replicas: usize,
    /// How many starts there are in all.
    #[arg(long, default_value_t = 2)]
    pub starts: u8,
    /// Whether a replica may also start on its own disk, and not only on an empty one.
    #[arg(long)]
    pub keeps_disks: bool,
    /// How many campaigns there are in all.
    #[arg(long, default_value_t = 1)]
    pub campaigns: u8,
    /// The last term, which is at most the fourth.
    #[arg(long, default_value_t = 2)]
    pub terms: u8,
    #[arg(long, default_value = "entry")]
    pub subject: Subject,
    #[arg(long)]
    pub snapshot: Option<Snapshot>,
    #[arg(long)]
    pub weakening: Option<Weakening>,
}

/// One bit for each term. Of two logs, Raft prefers the greater number.
type Terms = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
    /// A leader that was asked for the head after a later term had been won.
    StaleReader,
    FirstRound,
    SecondRound,
}

/// What one replica has of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Peer {
    incarnation: u8,
    /// It has voted, acknowledged or answered, whichever the role asks for.
    counts: bool,
    /// It was confirmed when it answered.
    vouches: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    role: Role,
    term: u8,
    log: Terms,
    floor: Terms,
    leases: Terms,
    is_wiped: bool,
    has_lost_time: bool,
    peers: [Peer; SEATS],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; SEATS],
    /// By term, the entries or the leases that its leader began with.
    inherited: [Option<Terms>; MAX_TERMS + 1],
    /// The terms whose entry or lease has had a majority.
    decided: Terms,
    starts: u8,
    campaigns: u8,
    has_been_put_back: bool,
    has_two_leaders: bool,
    has_stale_head: bool,
}

/// Seats are sorted after each step, so a number need not name the same replica throughout a history.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign(usize),
    Vote { voter: usize, candidate: usize },
    Acknowledge { follower: usize, leader: usize },
    ReadHead(usize),
    Start { replica: usize, is_wiped: bool },
    Answer { peer: usize, asker: usize },
    EndRound(usize),
    AskAgain(usize),
    PutBack(usize),
}

impl Replica {
    fn at_the_beginning() -> Self {
        Self { term: 1, ..Self::default() }
    }

    fn is_asking(&self) -> bool {
        matches!(self.role, Role::FirstRound | Role::SecondRound)
    }

    fn take_role(&mut self, role: Role) {
        self.role = role;
        self.peers.iter_mut().for_each(|peer| (peer.counts, peer.vouches) = (false, false));
    }

    fn count(&self, test: fn(&Peer) -> bool) -> usize {
        self.peers.iter().filter(|peer| test(peer)).count()
    }
}

impl State {
    fn is_each_decision_inherited(&self) -> bool {
        let earlier = |term: usize| self.decided & ((1 << term) - 1);
        let mut leaders = self.inherited.iter().enumerate();
        leaders.all(|(term, had)| had.is_none_or(|had| earlier(term) & !had == 0))
    }

    /// No rule tells one seat from another, so most states that differ only in the order of seats become one.
    fn sorted(mut self, count: usize) -> Self {
        let old = self.replicas;
        let mut order: [usize; SEATS] = std::array::from_fn(|seat| seat);
        let plain = old.map(|mut replica| {
            replica.peers.sort_unstable();
            replica
        });
        let opinions = order.map(|seat| {
            let mut opinions = order.map(|other| (old[other].peers[seat], &plain[other]));
            opinions.sort_unstable();
            opinions
        });
        order[..count].sort_by_key(|seat| (&plain[*seat], &opinions[*seat]));
        self.replicas =
            order.map(|seat| Replica { peers: order.map(|it| old[seat].peers[it]), ..old[seat] });
        self
    }
}

impl Quorum {
    fn lacks(&self, rule: Weakening) -> bool {
        self.weakening == Some(rule)
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.replicas
    }

    fn is_confirmed(&self, replica: &Replica) -> bool {
        !replica.is_asking()
            && !replica.has_lost_time
            && (replica.log >= replica.floor || self.lacks(Weakening::ConfirmedBelowFloor))
    }

    fn can_tell_a_loss(&self, state: &State) -> bool {
        let wiped = Replica { role: Role::FirstRound, is_wiped: true, ..Replica::default() };
        let untouched = state.replicas.iter().filter(|it| **it == Replica::at_the_beginning());
        self.subject != Subject::Entry
            || state.decided == 0
            || !state.replicas.contains(&wiped)
            || self.is_majority(self.replicas - untouched.count())
    }

    fn is_round_complete(&self, asker: &Replica) -> bool {
        let vouchers = asker.count(|it| it.vouches);
        let spared = usize::from(self.lacks(Weakening::OneAnswerFewer));
        asker.count(|it| it.counts) + 1 == self.replicas
            || (asker.role == Role::FirstRound && self.lacks(Weakening::OneRound))
            || !self.is_majority(self.replicas - vouchers - spared)
    }

    fn hear(&self, state: &mut State, from: usize, to: usize) {
        let (listed, receiver) = (state.replicas[from].peers, &mut state.replicas[to]);
        let is_asking = receiver.is_asking();
        let is_deaf = is_asking && self.lacks(Weakening::NoInheritance);
        for seat in (0..self.replicas).filter(|seat| !is_deaf || *seat == to) {
            let (known, incarnation) = (&mut receiver.peers[seat], listed[seat].incarnation);
            if incarnation > known.incarnation {
                let kept = Some(*known).filter(|_| self.lacks(Weakening::KeepOldWord));
                let has_answered = Peer { counts: known.counts && is_asking, ..Peer::default() };
                *known = Peer { incarnation, ..kept.unwrap_or(has_answered) };
                if seat == to && receiver.role != Role::FirstRound {
                    receiver.take_role(Role::FirstRound);
                }
            }
        }
    }

    /// `giver` takes the term of `asker`, and gives its word. Returns whether that makes a majority.
    fn give_word(&self, state: &mut State, giver: usize, asker: usize) -> bool {
        if giver != asker {
            state.replicas[giver].term = state.replicas[asker].term;
            state.replicas[giver].take_role(Role::Follower);
        }
        // The request may be of any age, so the giver learns nothing from it.
        if !self.lacks(Weakening::SilentVoters) {
            self.hear(state, giver, asker);
        }
        let asker = &mut state.replicas[asker];
        asker.peers[giver].counts = !asker.is_asking();
        self.is_majority(asker.count(|it| it.counts))
    }

    fn vote(&self, state: &mut State, voter: usize, candidate: usize) {
        state.replicas[candidate].leases |= state.replicas[voter].leases;
        if self.give_word(state, voter, candidate) {
            let leader = &mut state.replicas[candidate];
            leader.take_role(Role::Leader);
            let inherited = &mut state.inherited[usize::from(leader.term)];
            state.has_two_leaders |= inherited.replace(leader.log | leader.leases).is_some();
        }
    }

    fn acknowledge(&self, state: &mut State, follower: usize, leader: usize) {
        let Replica { term, log, role, .. } = state.replicas[leader];
        match self.subject {
            Subject::Entry => state.replicas[follower].log = log | 1 << term,
            Subject::Lease => state.replicas[follower].leases |= 1 << term,
            Subject::Head => {}
        }
        if self.give_word(state, follower, leader) {
            state.decided |= 1 << term;
            state.has_stale_head |= role == Role::StaleReader;
            let peers = state.replicas[leader].peers;
            state
                .replicas
                .iter_mut()
                .zip(peers)
                .for_each(|(it, peer)| it.has_lost_time &= !peer.counts);
        }
    }

    fn answer(&self, state: &mut State, peer: usize, asker: usize) {
        self.hear(state, asker, peer);
        let role = state.replicas[asker].role;
        self.hear(state, peer, asker);
        let (theirs, own) = (state.replicas[peer], &mut state.replicas[asker]);
        if own.role != role {
            return;
        }
        own.peers[peer].counts = true;
        own.peers[peer].vouches = self.is_confirmed(&theirs);
        if role == Role::SecondRound {
            own.floor = own.floor.max(theirs.log);
            own.term = own.term.max(theirs.term * u8::from(!self.lacks(Weakening::OwnTerm)));
            own.leases |= theirs.leases * u8::from(!self.lacks(Weakening::OwnLeases));
        }
    }
}

impl Model for Quorum {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.replicas[..self.replicas].fill(Replica::at_the_beginning());
        (state.replicas[0].role, state.inherited[1]) = (Role::Leader, Some(0));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let replicas = || state.replicas.iter().enumerate().take(self.replicas);
        for (seat, own) in replicas() {
            let wiped = replicas().filter(|(other, it)| it.is_wiped || *other == seat).count();
            if state.starts < self.starts && own.role != Role::FirstRound {
                let may_be =
                    |wipes: &bool| if *wipes { !self.is_majority(wiped) } else { self.keeps_disks };
                let disks = [false, true].into_iter().filter(may_be);
                actions.extend(disks.map(|is_wiped| Action::Start { replica: seat, is_wiped }));
            }
            let may_be_put_back = self.snapshot.is_some() && !state.has_been_put_back;
            actions.extend(may_be_put_back.then_some(Action::PutBack(seat)));
            let is_deposed =
                state.inherited[usize::from(own.term) + 1..].iter().any(Option::is_some);
            let is_reading = own.role == Role::Leader && self.subject == Subject::Head;
            actions.extend((is_reading && is_deposed).then_some(Action::ReadHead(seat)));
            if own.is_asking() {
                actions.extend(self.is_round_complete(own).then_some(Action::EndRound(seat)));
            } else if own.log < own.floor {
                actions.push(Action::AskAgain(seat));
            } else if own.term < self.terms && state.campaigns < self.campaigns {
                actions.push(Action::Campaign(seat));
            }
            for (peer, theirs) in replicas().filter(|(peer, _)| !own.peers[*peer].counts) {
                actions.extend(match own.role {
                    _ if own.is_asking() => {
                        (peer != seat).then_some(Action::Answer { peer, asker: seat })
                    }
                    _ if theirs.is_asking() || is_reading => None,
                    Role::Candidate => (theirs.term < own.term
                        && own.log >= theirs.log.max(theirs.floor))
                    .then_some(Action::Vote { voter: peer, candidate: seat }),
                    Role::Leader | Role::StaleReader => (theirs.term <= own.term)
                        .then_some(Action::Acknowledge { follower: peer, leader: seat }),
                    _ => None,
                });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Campaign(seat) => {
                let own = &mut state.replicas[seat];
                own.take_role(Role::Candidate);
                (own.term, own.peers[seat].counts) = (own.term + 1, true);
                state.campaigns += 1;
            }
            Action::Vote { voter, candidate } => self.vote(&mut state, voter, candidate),
            Action::Acknowledge { follower, leader } => {
                self.acknowledge(&mut state, follower, leader);
            }
            Action::ReadHead(seat) => state.replicas[seat].take_role(Role::StaleReader),
            Action::Start { replica, is_wiped } => {
                let (old, role) = (state.replicas[replica], Role::FirstRound);
                let Replica { term, log, .. } = if is_wiped { Replica::default() } else { old };
                let is_wiped = is_wiped || old.is_wiped;
                state.replicas[replica] =
                    Replica { role, term, log, is_wiped, ..Replica::default() };
                state.starts += 1;
            }
            Action::Answer { peer, asker } => self.answer(&mut state, peer, asker),
            Action::EndRound(seat) if state.replicas[seat].role == Role::FirstRound => {
                state.replicas[seat].take_role(Role::SecondRound);
                state.replicas[seat].peers[seat].incarnation += 1;
            }
            Action::EndRound(seat) => state.replicas[seat].take_role(Role::Follower),
            Action::PutBack(seat) => {
                for own in state.replicas.iter_mut().filter(|it| !it.is_asking()) {
                    own.take_role(if own.role == Role::Candidate {
                        Role::Follower
                    } else {
                        own.role
                    });
                }
                let has_lost_time = self.snapshot == Some(Snapshot::Shown);
                state.replicas[seat] = Replica { has_lost_time, ..Replica::at_the_beginning() };
                state.has_been_put_back = true;
            }
            Action::AskAgain(seat) => {
                state.replicas[seat].take_role(Role::SecondRound);
                state.replicas[seat].floor = 0;
            }
        }
        for own in state.replicas.iter_mut().filter(|it| !it.is_asking() && it.log >= it.floor) {
            (own.floor, own.is_wiped) = (0, false);
        }
        Some(state.sorted(self.replicas))
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State| !state.has_two_leaders),
            match self.subject {
                Subject::Entry => {
                    Property::always(NOTHING_LOST, |_, it: &State| it.is_each_decision_inherited())
                }
                Subject::Lease => Property::always(LEASES_ARE_KNOWN, |_, it: &State| {
                    it.is_each_decision_inherited()
                }),
                Subject::Head => {
                    Property::always(HEADS_ARE_FRESH, |_, it: &State| !it.has_stale_head)
                }
            },
            Property::always(LOSS_CAN_BE_TOLD, |model: &Self, state| model.can_tell_a_loss(state)),
            Property::sometimes(
                "a wiped replica rejoins with as few answers as the rule allows",
                |model: &Self, state: &State| {
                    state.replicas.iter().any(|it| {
                        (it.role, it.is_wiped) == (Role::SecondRound, true)
                            && it.count(|peer| peer.counts) == model.replicas.div_ceil(2)
                            && model.is_round_complete(it)
                    })
                },
            ),
        ]
    }
}

//! The cold start as one unanimous election, and the rule that no answer rests on an election's entry.
//!
//! It is Raft with the two ways in which a replica that has stopped takes part again. A *warm start* asks half of the
//! replicas, all of them steady. A *cold start* is a ballot for the latest stamp, in which all must vote. Any replica may
//! be down at any time, so a restart on a whole disk is put off until one of those.
//!
//! A bad disk holds any log that has ever existed, which covers empty disks, old copies, and real disks that are put back.
//! Other models show what this one takes as given: a warm start, an election and a commit are one step each, no term is
//! used twice, and the prefix rule deals with a snapshot that leads. Leases, retirement and witnesses are left out.

use stateright::{Model, Property};

pub const NOTHING_LOST: &str = "the latest leader that may stamp has every commit that is promised";
pub const NONE_TURNED_AWAY: &str =
    "the latest leader that may stamp has all that any disk shows to be decided";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Faults {
    /// At most half of the disks are bad at once. Every commit that was served is promised.
    Disks,
    /// The same, and each vote of a cold start is a step of its own.
    DisksBetweenVotes,
    /// The same as the first, but all are down while a disk changes. That leaves few enough states for several cold starts in a row.
    DisksWhileAllAreDown,
    /// One replica goes back to a snapshot of its memory, as a follower, any number of times. The promise is the same.
    Ghost,
    /// Any number of disks are bad. A commit that a disk shows at a cold start is promised, unless a fork has stamped before.
    Beyond,
}

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// A cold start goes on from the greatest log, as Raft does, even if that ends in an election.
    RankByTerm,
    /// A replica that has started follows a sitting leader on the answers of all, however few are steady.
    JoinAlone,
    /// A leader's log is served as soon as its election's entry is committed.
    ServeAtElection,
    /// A stamp is taken to show that all of earlier terms is decided, since its leader had seen that committed.
    GuessFromEpochs,
    /// A replica stops only as it votes, and need not have been stopped ever since the ballot was proposed.
    OneRound,
    /// A cold start does without one replica.
    OneAbsent,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Ballots {
    #[arg(long, default_value_t = 4)]
    pub replicas: usize,
    /// How many terms follow the first. A cold start takes one.
    #[arg(long, default_value_t = 2)]
    pub terms: u8,
    #[arg(long, default_value_t = 1)]
    pub stamps: usize,
    #[arg(long)]
    pub faults: Faults,
    #[arg(long)]
    pub weakening: Option<Weakening>,
}

/// A place in [`State::entries`]. It also stands for the log that ends in that entry.
type EntryId = u8;
/// One bit for each replica.
type Seats = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    parent: EntryId,
    term: u8,
    /// Otherwise it is an election's.
    is_stamp: bool,
    is_served: bool,
    /// Of a stamp: how far it says that the log is decided.
    decided: EntryId,
    /// Under [`Faults::Beyond`]: it was promised at the last cold start.
    is_shown: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Mode {
    Stopped,
    Joined,
    /// It has reached its floor, and has a served stamp of its present term.
    #[default]
    Steady,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Follows,
    Elected,
    MayStamp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Vote {
    #[default]
    Withheld,
    Cast,
    /// It has restarted since, and its vote may still be counted.
    Outlived,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    log: EntryId,
    term: u8,
    floor: EntryId,
    mode: Mode,
    role: Role,
    vote: Vote,
    /// Or it is the ghost.
    is_bad: bool,
}

impl Replica {
    fn stop(&mut self) {
        (self.mode, self.role, self.floor) = (Mode::Stopped, Role::Follows, 0);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// They are sorted after each step, since no rule tells one seat from another.
    replicas: Vec<Replica>,
    entries: Vec<Entry>,
    last_term: u8,
    /// The stamp that is being voted on.
    ballot: Option<EntryId>,
    snapshot: Option<Replica>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    ColdStart {
        voters: Seats,
        leader: usize,
    },
    Stop(usize),
    Propose,
    Vote(usize),
    Count {
        leader: usize,
    },
    WarmStart {
        replica: usize,
        vouchers: Seats,
    },
    JoinAlone {
        replica: usize,
        leader: usize,
    },
    Elect {
        candidate: usize,
        voters: Seats,
    },
    Stamp(usize),
    Append {
        leader: usize,
        follower: usize,
        through: EntryId,
    },
    /// Without a leader, to a voter whose floor is the holder's last entry.
    HandOn {
        holder: usize,
        voter: usize,
        through: EntryId,
    },
    Commit {
        leader: usize,
        through: EntryId,
    },
    Steady(usize),
    AnotherDisk {
        replica: usize,
        log: EntryId,
    },
    Snapshot(usize),
    RunOnFromSnapshot(usize),
}

impl State {
    fn entry(&self, id: EntryId) -> Entry {
        self.entries[usize::from(id)]
    }

    fn ids(&self) -> impl Iterator<Item = EntryId> + use<> {
        0..self.entries.len() as EntryId
    }

    /// The order in which Raft puts logs.
    fn rank(&self, log: EntryId) -> (u8, EntryId) {
        (self.entry(log).term, log)
    }

    fn greatest(&self, logs: impl Iterator<Item = EntryId>) -> EntryId {
        logs.max_by_key(|it| self.rank(*it)).unwrap_or(0)
    }

    /// The entries of a log, last first.
    fn walk(&self, log: EntryId) -> impl Iterator<Item = EntryId> {
        std::iter::successors(Some(log), |id| (*id > 0).then(|| self.entry(*id).parent))
    }

    fn holds(&self, log: EntryId, entry: EntryId) -> bool {
        self.walk(log).any(|it| it == entry)
    }

    fn last_stamp(&self, log: EntryId) -> EntryId {
        self.walk(log).find(|it| self.entry(*it).is_stamp).unwrap_or(0)
    }

    /// Or no leader of the last term may stamp.
    fn latest_leader_has(&self, entry: EntryId) -> bool {
        let is_latest = |it: &&Replica| it.role == Role::MayStamp && it.term == self.last_term;
        self.replicas.iter().filter(is_latest).all(|it| self.holds(it.log, entry))
    }

    fn among(&self, seats: Seats) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().enumerate().filter(move |(it, _)| seats >> it & 1 == 1).map(|it| it.1)
    }

    fn add(&mut self, parent: EntryId, term: u8, is_stamp: bool) -> EntryId {
        self.entries.push(Entry { parent, term, is_stamp, ..Entry::default() });
        (self.entries.len() - 1) as EntryId
    }

    fn serve(&mut self, through: EntryId) {
        for id in Vec::from_iter(self.walk(through)) {
            let entry = &mut self.entries[usize::from(id)];
            entry.is_served = entry.is_stamp;
        }
    }

    fn close_ballot(&mut self) {
        self.ballot = None;
        self.replicas.iter_mut().for_each(|it| it.vote = Vote::Withheld);
    }

    /// Every disk has been heard.
    fn note_shown(&mut self) {
        for id in self.ids() {
            let is_fork = |it| {
                self.entry(it).is_stamp && self.rank(it) > self.rank(id) && !self.holds(it, id)
            };
            self.entries[usize::from(id)].is_shown |= self.entry(id).is_served
                && self.replicas.iter().any(|it| self.holds(it.log, id))
                && !self.ids().any(is_fork);
        }
    }
}

impl Ballots {
    fn all(&self) -> Seats {
        (1 << self.replicas) - 1
    }

    fn sets_of(&self, size: usize) -> impl Iterator<Item = Seats> {
        (0..=self.all()).filter(move |it| it.count_ones() as usize == size)
    }

    fn is_weakened(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    /// What a replica with this log names in a cold start.
    fn named(&self, state: &State, log: EntryId) -> EntryId {
        if self.is_weakened(Weakening::RankByTerm) { log } else { state.last_stamp(log) }
    }

    fn latest(&self, state: &State, seats: Seats) -> EntryId {
        state.greatest(state.among(seats).map(|it| self.named(state, it.log)))
    }

    fn restart(&self, state: &mut State, replica: usize) {
        state.replicas[replica].stop();
        if state.replicas[replica].vote != Vote::Withheld {
            state.replicas[replica].vote = Vote::Outlived;
        } else {
            state.close_ballot();
        }
    }

    /// The ballot's entry is the floor of all who go on under it. Each that names its stamp puts that entry right after it.
    /// One of those leads at once. That only adds histories, and saves the term of the election that follows.
    fn win(&self, state: &mut State, stamp: EntryId, going_on: Seats, leader: usize) -> Option<()> {
        if self.faults == Faults::Beyond {
            state.note_shown();
        }
        state.close_ballot();
        let term = self.next_term(state)?;
        let floor = state.add(stamp, term, false);
        for seat in (0..self.replicas).filter(|it| going_on >> it & 1 == 1) {
            let own = state.replicas[seat];
            let log = if self.named(state, own.log) == stamp { floor } else { own.log };
            let role = if seat == leader && log == floor { Role::Elected } else { Role::Follows };
            let mode = Mode::Joined;
            state.replicas[seat] = Replica { log, term, floor, mode, role, ..own };
        }
        Some(())
    }

    fn next_term(&self, state: &mut State) -> Option<u8> {
        state.last_term += 1;
        (state.last_term <= self.terms).then_some(state.last_term)
    }

    fn join(&self, state: &mut State, replica: usize, asked: Seats) {
        let floor = state.greatest(state.among(asked).map(|it| it.log));
        let term = state.among(asked | 1 << replica).map(|it| it.term).max().unwrap_or(0);
        self.restart(state, replica);
        let own = &mut state.replicas[replica];
        (own.mode, own.floor, own.term) = (Mode::Joined, floor, term);
    }

    fn commit(&self, state: &mut State, leader: usize, through: EntryId) -> Option<()> {
        let term = state.replicas[leader].term;
        let holds = |it: &&Replica| {
            it.mode != Mode::Stopped && it.term == term && state.holds(it.log, through)
        };
        let is_majority = 2 * state.replicas.iter().filter(holds).count() > self.replicas;
        (is_majority && state.entry(through).term == term).then_some(())?;
        state.replicas[leader].role = Role::MayStamp;
        if state.entry(through).is_stamp || self.is_weakened(Weakening::ServeAtElection) {
            state.serve(through);
        } else {
            state.serve(state.entry(state.last_stamp(through)).decided);
        }
        Some(())
    }

    fn take(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |holds: bool| holds.then_some(());
        match action {
            Action::ColdStart { voters, leader } => {
                self.win(state, self.latest(state, voters), voters, leader)?
            }
            Action::Stop(replica) => state.replicas[replica].stop(),
            Action::Propose => {
                let have_stopped = state.replicas.iter().all(|it| it.mode == Mode::Stopped);
                require(have_stopped || self.is_weakened(Weakening::OneRound))?;
                state.close_ballot();
                state.ballot = Some(self.latest(state, self.all()));
            }
            Action::Vote(voter) => {
                let own = state.replicas[voter];
                require(state.rank(self.named(state, own.log)) <= state.rank(state.ballot?))?;
                require(own.vote == Vote::Withheld)?;
                state.replicas[voter].stop();
                state.replicas[voter].vote = Vote::Cast;
            }
            Action::Count { leader } => {
                require(state.replicas.iter().all(|it| it.vote != Vote::Withheld))?;
                let living = (0..self.replicas).filter(|it| state.replicas[*it].vote == Vote::Cast);
                self.win(state, state.ballot?, living.map(|it| 1 << it).sum(), leader)?;
            }
            Action::WarmStart { replica, vouchers } => {
                require(state.among(vouchers).all(|it| it.mode == Mode::Steady))?;
                self.join(state, replica, vouchers);
            }
            Action::JoinAlone { replica, leader } => {
                let Replica { role, term, .. } = state.replicas[leader];
                require(role != Role::Follows && state.replicas.iter().all(|it| it.term <= term))?;
                self.join(state, replica, self.all());
                let steady = state.replicas.iter().filter(|it| it.mode == Mode::Steady);
                if 2 * steady.count() < self.replicas {
                    state.note_shown();
                }
            }
            Action::Elect { candidate, voters } => {
                let log = state.replicas[candidate].log;
                require(state.among(voters).all(|it| {
                    it.mode != Mode::Stopped
                        && state.rank(log) >= state.rank(it.log).max(state.rank(it.floor))
                }))?;
                let term = self.next_term(state)?;
                for voter in (0..self.replicas).filter(|it| voters >> it & 1 == 1) {
                    (state.replicas[voter].term, state.replicas[voter].role) =
                        (term, Role::Follows);
                }
                state.replicas[candidate].log = state.add(log, term, false);
                state.replicas[candidate].role = Role::Elected;
            }
            Action::Stamp(leader) => {
                let Replica { log, term, role, .. } = state.replicas[leader];
                let stamps = state.entries.iter().filter(|it| it.is_stamp).count();
                require(role == Role::MayStamp && stamps <= self.stamps)?;
                let is_guessed =
                    |it: Entry| self.is_weakened(Weakening::GuessFromEpochs) && it.term < term;
                let is_decided = |it: Entry| it.is_served || (it.is_stamp && is_guessed(it));
                let decided = state.walk(log).find(|it| is_decided(state.entry(*it)))?;
                let stamp = state.add(log, term, true);
                state.entries[usize::from(stamp)].decided = decided;
                state.replicas[leader].log = stamp;
            }
            Action::Append { leader, follower, through } => {
                let (term, own) = (state.replicas[leader].term, state.replicas[follower]);
                require(own.mode != Mode::Stopped && own.term <= term)?;
                let log = if state.holds(own.log, through) { own.log } else { through };
                state.replicas[follower] = Replica { log, term, role: Role::Follows, ..own };
            }
            Action::HandOn { holder, voter, through } => {
                let (floor, own) = (state.replicas[holder].log, state.replicas[voter]);
                let Entry { term, is_stamp, .. } = state.entry(floor);
                require(own.floor == floor && own.term == term && !is_stamp)?;
                require(
                    !state.holds(own.log, through)
                        && state.holds(through, state.last_stamp(own.log)),
                )?;
                state.replicas[voter].log = through;
            }
            Action::Commit { leader, through } => self.commit(state, leader, through)?,
            Action::Steady(replica) => {
                let own = state.replicas[replica];
                let is_served = |it| state.entry(it).is_served && state.entry(it).term == own.term;
                require(own.mode == Mode::Joined && own.floor == 0)?;
                require(state.walk(own.log).any(is_served))?;
                let is_bad = own.is_bad && self.faults == Faults::Ghost;
                state.replicas[replica] = Replica { mode: Mode::Steady, is_bad, ..own };
            }
            Action::AnotherDisk { replica, log } => {
                self.restart(state, replica);
                if self.faults == Faults::DisksWhileAllAreDown {
                    // The cold start that must follow sets every term.
                    for own in &mut state.replicas {
                        own.stop();
                        own.term = 0;
                    }
                }
                let (term, is_bad) = (state.entry(log).term, self.faults != Faults::Beyond);
                state.replicas[replica] = Replica { log, term, is_bad, ..state.replicas[replica] };
                state.entries.iter_mut().for_each(|it| it.is_shown = false);
            }
            Action::Snapshot(replica) => {
                state.replicas[replica].is_bad = true;
                state.snapshot = Some(Replica { role: Role::Follows, ..state.replicas[replica] });
            }
            Action::RunOnFromSnapshot(replica) => state.replicas[replica] = state.snapshot?,
        }
        Some(())
    }

    fn loses_nothing(&self, state: &State) -> bool {
        let is_promised = |id: &EntryId| match self.faults {
            Faults::Beyond => state.entry(*id).is_shown,
            _ => state.entry(*id).is_served,
        };
        state.ids().filter(is_promised).all(|id| state.latest_leader_has(id))
    }

    /// Any log that has ever existed may turn up. Its replica ends if the leader lacks what that shows to be decided.
    fn turns_none_away(&self, state: &State) -> bool {
        self.faults == Faults::Beyond
            || state.entries.iter().all(|it| state.latest_leader_has(it.decided))
    }
}

impl Model for Ballots {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut replicas = vec![Replica::default(); self.replicas];
        replicas[self.replicas - 1].role = Role::MayStamp;
        let entries = vec![Entry { is_stamp: true, is_served: true, ..Entry::default() }];
        vec![State { replicas, entries, last_term: 0, ballot: None, snapshot: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (count, bad) = (self.replicas, state.replicas.iter().filter(|it| it.is_bad).count());
        if self.faults != Faults::DisksBetweenVotes {
            let absent = usize::from(self.is_weakened(Weakening::OneAbsent));
            for voters in self.sets_of(count - absent) {
                actions.extend((0..count).map(|leader| Action::ColdStart { voters, leader }));
            }
        } else if state.last_term < self.terms {
            actions.extend((0..count).flat_map(|it| [Action::Stop(it), Action::Vote(it)]));
            actions.push(Action::Propose);
            actions.extend((0..count).map(|leader| Action::Count { leader }));
        }
        for (replica, own) in state.replicas.iter().enumerate() {
            if replica > 0 && state.replicas[replica - 1] == *own {
                continue;
            }
            match self.faults {
                Faults::Ghost if own.is_bad => actions.push(Action::RunOnFromSnapshot(replica)),
                Faults::Ghost => actions.extend((bad == 0).then_some(Action::Snapshot(replica))),
                _ if own.is_bad || bad < count / 2 => {
                    actions.extend(state.ids().map(|log| Action::AnotherDisk { replica, log }));
                }
                _ => {}
            }
            let others = || (0..count).filter(|it| *it != replica);
            if self.is_weakened(Weakening::JoinAlone) {
                actions.extend(others().map(|leader| Action::JoinAlone { replica, leader }));
            }
            let halves = self.sets_of(count.div_ceil(2)).filter(|it| it >> replica & 1 == 0);
            if self.faults != Faults::DisksWhileAllAreDown {
                actions.extend(halves.map(|vouchers| Action::WarmStart { replica, vouchers }));
            }
            let majorities = self.sets_of(count / 2 + 1).filter(|it| it >> replica & 1 == 1);
            actions.extend(majorities.map(|voters| Action::Elect { candidate: replica, voters }));
            actions.extend([Action::Steady(replica), Action::Stamp(replica)]);
            for through in state.walk(own.log).filter(|_| own.mode == Mode::Joined) {
                let voters = others().filter(|it| state.replicas[*it].floor == own.log);
                actions.extend(voters.map(|voter| Action::HandOn {
                    holder: replica,
                    voter,
                    through,
                }));
            }
            for through in state.walk(own.log).filter(|_| own.role != Role::Follows) {
                let append = |follower| Action::Append { leader: replica, follower, through };
                actions.extend(others().map(append));
                actions.push(Action::Commit { leader: replica, through });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, action)?;
        for seat in 0..self.replicas {
            let Replica { log, floor, .. } = next.replicas[seat];
            if next.rank(log) >= next.rank(floor) {
                next.replicas[seat].floor = 0;
            }
        }
        next.replicas.sort_unstable();
        Some(next)
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, Self::loses_nothing),
            Property::always(NONE_TURNED_AWAY, Self::turns_none_away),
            Property::sometimes("a stamp of a later term is served", |_, it: &State| {
                it.entries.iter().any(|entry| entry.is_served && entry.term > 0)
            }),
        ]
    }
}

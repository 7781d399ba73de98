//! The prefix rule, by which an even count of replicas survives one machine that runs on from a snapshot unseen.
//!
//! The first replica leads, and all have its first entry. One machine is put back, once. It then leads again from any
//! entry that it has made, or has forgotten everything. An append may arrive however late, so that covers every other
//! snapshot. An entry is committed as soon as a majority has ever acknowledged it in its own term. An election is
//! one step, in which nobody votes twice in a term.

use stateright::{Model, Property};

pub const NOTHING_LOST: &str = "commits lie on one branch, which every later leader has";
pub const ELECTS_AGAIN: &str = "the greatest log can win without the machine that was put back";

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// Logs that end in one term are compared by length, as in Raft.
    ByLength,
    /// A vote from another branch never counts.
    OnlyPrefixes,
    /// No replica drops entries that the others have ruled out.
    KeepRuledOut,
    /// A replica drops its entries as soon as one other has another branch.
    DropForAnyRival,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Prefix {
    #[arg(long, default_value_t = 4)]
    pub replicas: usize,
    /// How many entries are made after the first. Each election makes one.
    #[arg(long, default_value_t = 4)]
    pub entries: usize,
    /// How many terms follow the first.
    #[arg(long, default_value_t = 2)]
    pub terms: u8,
    #[arg(long)]
    pub weakening: Option<Weakening>,
}

/// A place in [`State::entries`]. It also stands for the log that ends in that entry.
type EntryId = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    index: u8,
    parent: EntryId,
}

/// All that a snapshot puts back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Memory {
    term: u8,
    log: EntryId,
    leads: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    memory: Memory,
    was_put_back: bool,
    /// One bit for each entry that it has ever acknowledged in that entry's term.
    acknowledged: u8,
    /// One bit for each term that it has won. The entries of a term name its leader.
    won: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// They are sorted after each step, since no rule tells one seat from another.
    replicas: Vec<Replica>,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    PutBack {
        replica: usize,
        leading_at: Option<EntryId>,
    },
    Stamp(usize),
    /// The leader that made `last` sends its log as far as `through`.
    Append {
        follower: usize,
        last: EntryId,
        through: EntryId,
    },
    /// `voters` has one bit for each replica.
    Elect {
        candidate: usize,
        voters: u8,
    },
    Drop(usize),
}

impl State {
    fn entry(&self, id: EntryId) -> Entry {
        self.entries[usize::from(id)]
    }

    fn log(&self, replica: usize) -> EntryId {
        self.replicas[replica].memory.log
    }

    /// The order in which Raft puts logs.
    fn rank(&self, log: EntryId) -> (u8, u8) {
        (self.entry(log).term, self.entry(log).index)
    }

    /// The entries of a log, last first.
    fn walk(&self, log: EntryId) -> impl Iterator<Item = EntryId> {
        std::iter::successors(Some(log), |id| (*id > 0).then(|| self.entry(*id).parent))
    }

    fn holds(&self, log: EntryId, entry: EntryId) -> bool {
        self.walk(log).any(|it| it == entry)
    }

    /// Whether two logs end in different branches of one term.
    fn diverge(&self, one: EntryId, other: EntryId) -> bool {
        self.entry(one).term == self.entry(other).term
            && !self.holds(one, other)
            && !self.holds(other, one)
    }

    fn has_made(&self, replica: usize, entry: EntryId) -> bool {
        self.replicas[replica].won & 1 << self.entry(entry).term != 0
    }

    fn stamp(&mut self, leader: usize) {
        let (id, Memory { term, log: parent, .. }) =
            (self.entries.len() as EntryId, self.replicas[leader].memory);
        self.entries.push(Entry { term, index: self.entry(parent).index + 1, parent });
        self.replicas[leader].memory.log = id;
        self.replicas[leader].acknowledged |= 1 << id;
    }
}

impl Prefix {
    fn is_majority(&self, is_counted: impl Fn(usize) -> bool) -> bool {
        2 * (0..self.replicas).filter(|it| is_counted(*it)).count() > self.replicas
    }

    fn wins(&self, state: &State, log: EntryId, is_asked: impl Fn(usize) -> bool) -> bool {
        let votes = |it| is_asked(it) && state.rank(state.log(it)) <= state.rank(log);
        let agrees = |it| votes(it) && !state.diverge(state.log(it), log);
        self.is_majority(votes)
            && match self.weakening {
                Some(Weakening::ByLength) => true,
                Some(Weakening::OnlyPrefixes) => self.is_majority(agrees),
                _ => self.is_majority(|it| agrees(it) || state.has_made(it, log)),
            }
    }

    /// What is left of a replica's log, if those that it hears rule out its last entries.
    fn after_drop(
        &self,
        state: &State,
        replica: usize,
        is_heard: impl Fn(usize) -> bool,
    ) -> Option<EntryId> {
        let log = state.log(replica);
        let is_ruled_out = |entry: &EntryId| {
            let is_rival = |it| {
                let theirs = state.log(it);
                is_heard(it)
                    && state.diverge(theirs, log)
                    && state.rank(theirs) <= state.rank(*entry)
            };
            match self.weakening {
                Some(Weakening::KeepRuledOut) => false,
                Some(Weakening::DropForAnyRival) => (0..self.replicas).any(is_rival),
                _ => self.is_majority(|it| is_rival(it) || state.has_made(it, log)),
            }
        };
        let first = state.walk(log).take_while(is_ruled_out).last()?;
        (!state.has_made(replica, log)).then(|| state.entry(first).parent)
    }

    fn is_committed(&self, state: &State, entry: EntryId) -> bool {
        self.is_majority(|it| state.replicas[it].acknowledged & 1 << entry != 0)
    }

    fn loses_nothing(&self, state: &State) -> bool {
        let all = || 0..state.entries.len() as EntryId;
        all().filter(|it| self.is_committed(state, *it)).all(|commit| {
            all().all(|other| {
                let is_later = state.entry(other).term > state.entry(commit).term;
                let is_rival = state.diverge(other, commit) && self.is_committed(state, other);
                !is_rival && (!is_later || state.holds(other, commit))
            })
        })
    }

    /// It asks this of the greatest log, since a replica that has restarted votes for no other.
    fn elects_again(&self, state: &State) -> bool {
        let is_up = |it: usize| !state.replicas[it].was_put_back;
        let (up, mut state) = (|| (0..self.replicas).filter(|it| is_up(*it)), state.clone());
        while let Some((replica, log)) =
            up().find_map(|it| Some((it, self.after_drop(&state, it, is_up)?)))
        {
            state.replicas[replica].memory.log = log;
        }
        let floor = up().map(|it| state.rank(state.log(it))).max();
        let mut logs = up().map(|it| state.log(it));
        logs.any(|log| Some(state.rank(log)) == floor && self.wins(&state, log, is_up))
    }
}

impl Model for Prefix {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut replicas = vec![Replica::default(); self.replicas];
        (replicas[0].memory.leads, replicas[0].won) = (true, 1);
        vec![State { replicas, entries: vec![Entry::default()] }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_room = state.entries.len() <= self.entries;
        let is_first_of_its_kind =
            |it: &usize| *it == 0 || state.replicas[*it] != state.replicas[it - 1];
        for replica in (0..self.replicas).filter(is_first_of_its_kind) {
            if state.replicas.iter().all(|it| !it.was_put_back) {
                let own =
                    (0..state.entries.len() as EntryId).filter(|it| state.has_made(replica, *it));
                let put_back = |leading_at| Action::PutBack { replica, leading_at };
                actions.extend(own.map(Some).chain([None]).map(put_back));
            }
            actions.push(Action::Drop(replica));
            for last in 1..state.entries.len() as EntryId {
                let append = |through| Action::Append { follower: replica, last, through };
                actions.extend(state.walk(last).map(append));
            }
            if has_room {
                let leads = state.replicas[replica].memory.leads;
                actions.extend(leads.then_some(Action::Stamp(replica)));
                let sets = (0..1u8 << self.replicas).filter(|voters| {
                    voters & 1 << replica != 0
                        && voters.count_ones() as usize == self.replicas / 2 + 1
                });
                actions.extend(sets.map(|voters| Action::Elect { candidate: replica, voters }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::PutBack { replica, leading_at } => {
                let leading = |log| Memory { term: state.entry(log).term, log, leads: true };
                next.replicas[replica].memory = leading_at.map(leading).unwrap_or_default();
                next.replicas[replica].was_put_back = true;
            }
            Action::Stamp(leader) => next.stamp(leader),
            Action::Append { follower, last, through } => {
                let Replica { memory, acknowledged, .. } = &mut next.replicas[follower];
                let term = state.entry(last).term;
                if term < memory.term
                    || state.diverge(memory.log, last)
                    || state.has_made(follower, last)
                {
                    return None;
                }
                let log = if state.holds(memory.log, through) { memory.log } else { through };
                *memory = Memory { term, log, leads: false };
                let of_this_term = state.walk(through).filter(|it| state.entry(*it).term == term);
                of_this_term.filter(|it| *it > 0).for_each(|it| *acknowledged |= 1 << it);
            }
            Action::Elect { candidate, voters } => {
                let (log, votes) = (state.log(candidate), |it: usize| voters & 1 << it != 0);
                if !self.wins(state, log, votes) {
                    return None;
                }
                let voters = || (0..self.replicas).filter(|it| votes(*it));
                let term = 1 + voters().map(|it| state.replicas[it].memory.term).max()?;
                if term > self.terms {
                    return None;
                }
                for voter in voters() {
                    let memory = &mut next.replicas[voter].memory;
                    (memory.term, memory.leads) = (term, voter == candidate);
                }
                next.replicas[candidate].won |= 1 << term;
                next.stamp(candidate);
            }
            Action::Drop(replica) => {
                next.replicas[replica].memory.log = self.after_drop(state, replica, |_| true)?;
            }
        }
        // Once an entry is committed, it no longer matters who has acknowledged it.
        for entry in 0..next.entries.len() as EntryId {
            if self.is_committed(&next, entry) {
                next.replicas.iter_mut().for_each(|it| it.acknowledged |= 1 << entry);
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
            Property::always(ELECTS_AGAIN, Self::elects_again),
            Property::sometimes(
                "a longer branch outlasts a commit",
                |model: &Self, state: &State| {
                    let logs = || state.replicas.iter().map(|it| it.memory.log);
                    logs().filter(|it| model.is_committed(state, *it)).any(|commit| {
                        logs().any(|it| {
                            state.diverge(it, commit) && state.rank(it) > state.rank(commit)
                        })
                    })
                },
            ),
        ]
    }
}

//! What `resume-log` goes on from, and which offset it names.
//!
//! Three replicas elect leaders, which stamp entries with the time, and a deposed leader may go on
//! stamping. Then each disk is kept, emptied or replaced by an old copy, on which a leader may be
//! elected once more. A restart may have cost the replicas all knowledge of what is committed.
//! A witness may show the epochs of the committed log.

use stateright::{Model, Property};

pub const NOTHING_EARLIER_IS_LOST: &str = "every commit up to the named offset is kept";
pub const NOTHING_EARLIER_IS_NEW: &str = "all that is kept up to the named offset was committed";
pub const NOTHING_KNOWN_IS_LOST: &str = "every commit is kept that the archive or any disk has";
pub const NOTHING_PROVEN_IS_DOUBTED: &str = "the named offset covers every commit that the archive has, or a disk besides that of its author";
pub const NOTHING_SUPERSEDED_STANDS: &str =
    "no entry is kept that the witness has seen passed over";

const TERMS: u8 = 2;
const STAMPS: u8 = 3;

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// The whole of the best log is kept, and its end is named (bug 106).
    TrustTheTail,
    /// Whatever is not proven to have been committed is cut off.
    CutTheTail,
    /// The tail is kept, although a witness shows that a successor has passed over it.
    IgnoreTheSuccessor,
    /// A witness shows only that there was a successor, and not where it began.
    PositionWithoutEpochs,
    /// Only what a replica knows to be committed counts as proven, whoever else has the rest.
    IgnoreHolders,
    /// The archive counts only if it has the best log's very last entry (bug 107).
    ArchiveMustHaveTheTail,
    /// The best log is the one that Raft would elect (bug 108).
    BestByTerm,
    /// The offset is where old disks were first found to end (bug 109).
    NameTheFirstProof,
}

/// Ordered as Raft orders logs, since within a term the time rises with the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Entry {
    term: u8,
    /// Zero in the entry that Raft adds for a new leader.
    time: u8,
    author: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    log: Vec<Entry>,
    /// How many of those it knows to be committed.
    known: usize,
}

impl Disk {
    fn last_stamped(&self) -> Option<Entry> {
        self.log.iter().copied().rfind(|entry| entry.time > 0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; 3],
    terms: [u8; 3],
    leads: [bool; 3],
    time: u8,
    committed: Vec<Entry>,
    archived: usize,
    /// Once the log has been resumed, nothing else is kept.
    broken: Option<Vec<&'static str>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Kept,
    Emptied,
    /// A copy from when it had this many entries, on which a leader has been elected since.
    Old(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Elect { candidate: usize, voter: usize },
    Stamp(usize),
    Send { leader: usize, follower: usize },
    LearnOfCommit(usize),
    Archive,
    Resume { fates: [Fate; 3], have_restarted: bool, has_witness: bool },
}

pub struct Resumption(pub Option<Weakening>);

fn stamped(log: &[Entry]) -> Vec<Entry> {
    log.iter().copied().filter(|entry| entry.time > 0).collect()
}

fn end(log: &[Entry]) -> u8 {
    log.iter().map(|entry| entry.time).max().unwrap_or(0)
}

impl Resumption {
    fn lacks(&self, rule: Weakening) -> bool {
        self.0 == Some(rule)
    }

    /// The stamped entries that the log goes on from, and the offset that is named.
    fn choose(
        &self,
        disks: &[Disk; 3],
        archive: Vec<Entry>,
        witness: &[Entry],
    ) -> (Vec<Entry>, u8) {
        let rank = |disk: &&Disk| match self.lacks(Weakening::BestByTerm) {
            true => disk.log.last().copied(),
            false => disk.last_stamped(),
        };
        let best = disks.iter().max_by_key(rank).expect("there are three");
        let whole = stamped(&best.log);
        let last_term = |log: &[Entry]| log.last().map(|entry| entry.term);
        let has_successor = last_term(witness) > last_term(&whole);
        let is_safe = |entry: &Entry| {
            let holds = |it: &usize| *it == entry.author || disks[*it].log.contains(entry);
            archive.contains(entry)
                || (witness.contains(entry)
                    && !(has_successor && self.lacks(Weakening::PositionWithoutEpochs)))
                || disks.iter().any(|disk| disk.log[..disk.known].contains(entry))
                || whole.last().is_some_and(|last| last.term > entry.term)
                || ((0..3).filter(holds).count() >= 2 && !self.lacks(Weakening::IgnoreHolders))
                || self.lacks(Weakening::TrustTheTail)
        };
        let safe = &whole[..whole.iter().rposition(is_safe).map_or(0, |last| last + 1)];
        let needed = if self.lacks(Weakening::ArchiveMustHaveTheTail) { &whole } else { safe };
        let cuts = (has_successor && !self.lacks(Weakening::IgnoreTheSuccessor))
            || self.lacks(Weakening::CutTheTail);
        match archive.starts_with(needed) && !whole.starts_with(&archive) {
            true => (archive.clone(), end(&archive)),
            false if cuts => (safe.to_vec(), end(safe)),
            false => (whole.clone(), end(safe)),
        }
    }

    fn resume(
        &self,
        state: &State,
        fates: [Fate; 3],
        have_restarted: bool,
        has_witness: bool,
    ) -> Vec<&'static str> {
        let mut disks = state.disks.clone();
        let mut proof = u8::MAX;
        for (author, (disk, fate)) in disks.iter_mut().zip(fates).enumerate() {
            if let Fate::Old(length) = fate {
                disk.log.truncate(length);
                disk.log.push(Entry { term: TERMS + 1, time: 0, author });
                proof = proof.min(end(&disk.log));
            } else if fate == Fate::Emptied {
                disk.log.clear();
            }
            disk.known *= usize::from(fate == Fate::Kept && !have_restarted);
        }
        let (committed, archive) = (&state.committed, &state.committed[..state.archived]);
        let witness = if has_witness { stamped(committed) } else { Vec::new() };
        let (kept, mut named) = self.choose(&disks, stamped(archive), &witness);
        if self.lacks(Weakening::NameTheFirstProof) {
            named = named.min(proof);
        }
        let lost = Vec::from_iter(stamped(committed).into_iter().filter(|it| !kept.contains(it)));
        let is_known = |entry: &Entry| {
            archive.contains(entry) || disks.iter().any(|it| it.log.contains(entry))
        };
        let is_superseded = |entry: &Entry| {
            !witness.contains(entry) && witness.iter().any(|it| it.term > entry.term)
        };
        let is_proven = |entry: &Entry| {
            archive.contains(entry)
                || (0..3).any(|it| it != entry.author && disks[it].log.contains(entry))
        };
        let promises = [
            (NOTHING_EARLIER_IS_LOST, lost.iter().all(|entry| entry.time > named)),
            (
                NOTHING_EARLIER_IS_NEW,
                kept.iter().all(|it| it.time > named || committed.contains(it)),
            ),
            (
                NOTHING_PROVEN_IS_DOUBTED,
                committed.iter().all(|it| it.time <= named || !is_proven(it)),
            ),
            (NOTHING_SUPERSEDED_STANDS, !kept.iter().any(is_superseded)),
            (NOTHING_KNOWN_IS_LOST, !lost.iter().any(is_known)),
        ];
        promises.into_iter().filter(|(_, holds)| !holds).map(|(promise, _)| promise).collect()
    }
}

impl Model for Resumption {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.broken.is_some() {
            return;
        }
        for (one, other) in (0..3).flat_map(|it| [(it, (it + 1) % 3), (it, (it + 2) % 3)]) {
            actions.push(Action::Elect { candidate: one, voter: other });
            actions
                .extend(state.leads[one].then_some(Action::Send { leader: one, follower: other }));
        }
        for leader in (0..3).filter(|it| state.leads[*it]) {
            actions.extend([Action::Stamp(leader), Action::LearnOfCommit(leader)]);
        }
        actions.push(Action::Archive);
        let fates_of = |replica: usize| {
            let old = (0..state.disks[replica].log.len()).map(Fate::Old);
            [Fate::Kept, Fate::Emptied].into_iter().chain(old)
        };
        for (first, second) in fates_of(0).flat_map(|it| fates_of(1).map(move |next| (it, next))) {
            for fates in fates_of(2).map(|third| [first, second, third]) {
                for has_witness in [false, true] {
                    actions.extend([false, true].map(|have_restarted| Action::Resume {
                        fates,
                        have_restarted,
                        has_witness,
                    }));
                }
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let State { disks, terms, leads, time, committed, archived, .. } = &mut state;
        match action {
            Action::Elect { candidate, voter } => {
                let term = terms[candidate].max(terms[voter]) + 1;
                if term > TERMS || disks[candidate].log.last() < disks[voter].log.last() {
                    return None;
                }
                (terms[candidate], terms[voter]) = (term, term);
                (leads[candidate], leads[voter]) = (true, false);
                disks[candidate].log.push(Entry { term, time: 0, author: candidate });
            }
            Action::Stamp(author) => {
                // A leader stamps only once its own first entry is committed.
                let Disk { log, known } = &mut disks[author];
                if *time == STAMPS || log[..*known].last()?.term != terms[author] {
                    return None;
                }
                *time += 1;
                log.push(Entry { term: terms[author], time: *time, author });
            }
            Action::Send { leader, follower } if terms[follower] <= terms[leader] => {
                committed.clone_from(&disks[leader].log);
                disks[follower] = Disk { log: committed.clone(), known: committed.len() };
                (terms[follower], leads[follower]) = (terms[leader], false);
            }
            Action::Send { .. } => return None,
            Action::LearnOfCommit(leader) => {
                let Disk { log, known } = &mut disks[leader];
                let own = |it: &Entry| it.term == terms[leader] && committed.contains(it);
                *known = log.iter().rposition(own)? + 1;
            }
            Action::Archive => *archived = committed.len(),
            Action::Resume { fates, have_restarted, has_witness } => {
                let broken = Some(self.resume(before, fates, have_restarted, has_witness));
                return Some(State { broken, ..State::default() });
            }
        }
        Some(state)
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn keeps(state: &State, promise: &str) -> bool {
            state.broken.as_ref().is_none_or(|broken| !broken.contains(&promise))
        }
        vec![
            Property::always(NOTHING_EARLIER_IS_LOST, |_, it| keeps(it, NOTHING_EARLIER_IS_LOST)),
            Property::always(NOTHING_EARLIER_IS_NEW, |_, it| keeps(it, NOTHING_EARLIER_IS_NEW)),
            Property::always(NOTHING_PROVEN_IS_DOUBTED, |_, it| {
                keeps(it, NOTHING_PROVEN_IS_DOUBTED)
            }),
            Property::always(NOTHING_SUPERSEDED_STANDS, |_, it| {
                keeps(it, NOTHING_SUPERSEDED_STANDS)
            }),
            Property::always(NOTHING_KNOWN_IS_LOST, |_, it| keeps(it, NOTHING_KNOWN_IS_LOST)),
            Property::sometimes("a deposed leader stamps after a later commit", |_, it: &State| {
                let is_behind = |disk: &Disk| disk.log.last() < it.committed.last();
                it.disks.iter().any(|disk| is_behind(disk) && end(&disk.log) > end(&it.committed))
            }),
        ]
    }
}

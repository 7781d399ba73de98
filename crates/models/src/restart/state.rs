//! What the replicas hold, what is in flight between them, and what only the checker knows.

use std::fmt;
use std::hash::{Hash, Hasher};

pub(super) const MAX_REPLICAS: usize = 5;
pub(super) const MAX_ENTRIES: usize = 4;
pub(super) const MAX_DELAYED: usize = 3;

pub(super) type Term = u8;

/// The term and index of a log's last entry, ordered as Raft orders logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Last(Term, u8);

/// The term of each entry, then zeros. While a term has one leader, term and index name an entry.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log([Term; MAX_ENTRIES]);

impl Log {
    pub(super) fn len(self) -> u8 {
        self.0.iter().map(|&term| u8::from(term != 0)).sum()
    }

    pub(super) fn last(self) -> Last {
        Last(self.last_term(), self.len())
    }

    pub(super) fn last_term(self) -> Term {
        self.0.into_iter().max().unwrap_or(0)
    }

    pub(super) fn prefix(mut self, length: u8) -> Self {
        self.0[usize::from(length)..].fill(0);
        self
    }

    pub(super) fn starts_with(self, other: Self) -> bool {
        self.prefix(other.len()) == other
    }

    pub(super) fn common_prefix(self, other: Self) -> Self {
        let mut prefixes = (0..=self.len()).rev().map(|length| self.prefix(length));
        prefixes.find(|prefix| other.starts_with(*prefix)).expect("the empty log is one")
    }

    pub(super) fn push(&mut self, term: Term) {
        self.0[usize::from(self.len())] = term;
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", &self.0[..usize::from(self.len())])
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Role {
    #[default]
    Follower,
    /// Started, and not yet answered.
    Recovering,
    Candidate,
    Leader,
}

/// One round of asking the others, and the greatest of their answers so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Round {
    /// The first round after a start draws the lines. Of its answers, only the terms are used.
    pub first: bool,
    pub term: Term,
    pub last: Last,
    pub suspects: u8,
    pub has_heard_the_chosen: bool,
    /// By peer: where its log ended, if it had just started and took its disk for whole.
    pub unaware: [Option<Last>; MAX_REPLICAS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Replica {
    pub role: Role,
    pub term: Term,
    pub voted: bool,
    pub log: Log,
    /// Only a leader acts on entries that it has not synced: it sends them meanwhile.
    pub unsynced: u8,
    /// A leader's commit index.
    pub commit: u8,
    /// Forgotten once the log reaches it.
    pub floor: Option<Last>,
    pub round: Option<Round>,
    /// On its disk.
    pub suspect: bool,
    /// On its disk, by replica.
    pub marks: [Last; MAX_REPLICAS],
    /// By an operator, until it is elected or starts again.
    pub chosen: bool,
    /// Known to the checker alone, and to those that have the order.
    pub retired: bool,
    pub has_order: bool,
    /// Known to the checker alone.
    pub damaged: bool,
    /// Known to the checker alone: the last log that a leader overwrote, which an old disk may hold.
    pub overwritten: Log,
    /// By peer. A leader: how far it has acknowledged. A candidate: 1 for its vote. A replica that
    /// is asking: 1 for its answer.
    pub heard: [u8; MAX_REPLICAS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Body {
    RequestVote {
        term: Term,
        last: Last,
    },
    Vote {
        term: Term,
    },
    /// The entries of `log` beyond its first `after`, which the receiver must already hold.
    Append {
        term: Term,
        after: u8,
        log: Log,
    },
    Acknowledge {
        term: Term,
        through: u8,
    },
    /// Carries only the length of `committed`, which the receiver believes without comparing logs.
    Heartbeat {
        term: Term,
        committed: Log,
    },
    /// A leader of three has synced this many entries. To remember that is the same as to hear it late.
    Synced {
        term: Term,
        through: u8,
    },
    /// Tells the sender that its term is over.
    Refuse {
        term: Term,
    },
    Ask,
    Answer {
        term: Term,
        last: Last,
        suspect: bool,
        chosen: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Message {
    pub(super) body: Body,
    pub(super) from: u8,
    pub(super) to: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) replicas: [Replica; MAX_REPLICAS],
    /// Each may arrive at any later time, any number of times, or never.
    pub(super) delayed: [Option<Message>; MAX_DELAYED],
    /// The longest log that any replica has committed.
    pub(super) committed: Log,
    /// A bit for each term that has had a leader.
    pub(super) led_terms: u8,
    pub(super) two_leaders: bool,
    /// Some replica has taken for committed an entry that is not, or one that it lacks.
    pub(super) false_commit: bool,
    /// An operator has given up a committed entry that some disk had.
    pub(super) gave_up_too_much: bool,
    pub(super) resumptions: u8,
    pub(super) names: Names,
}

/// Which replica stands in each place. It is there for the reader of a counter-example, and makes
/// no difference between states.
#[derive(Clone, Copy, Debug, Eq)]
pub(super) struct Names(pub [u8; MAX_REPLICAS]);

impl Default for Names {
    fn default() -> Self {
        Self(*b"ABCDE")
    }
}

impl PartialEq for Names {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Hash for Names {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl State {
    pub(super) fn replica(&mut self, id: u8) -> &mut Replica {
        &mut self.replicas[usize::from(id)]
    }

    pub(super) fn commit(&mut self, log: Log) {
        if log.starts_with(self.committed) {
            self.committed = log;
        }
        self.false_commit |= !self.committed.starts_with(log);
    }

    /// Whether `id` has the order to retire `peer`.
    pub(super) fn has_retired(&self, id: u8, peer: u8) -> bool {
        self.replicas[usize::from(id)].has_order && self.replicas[usize::from(peer)].retired
    }

    pub(super) fn pass_marks(&mut self, from: u8, to: u8) {
        let heard = self.replica(from).marks;
        let known = self.replica(to).marks.iter_mut();
        known.zip(heard).for_each(|(known, heard)| *known = heard.max(*known));
    }

    /// Whether a replica whose own disk is whole knows that the disk of `id` has gone beyond `log`.
    pub(super) fn remembers_more(&self, id: u8, log: Log) -> bool {
        let mut peers = (0..).zip(&self.replicas).filter(|(peer, it)| *peer != id && !it.damaged);
        peers.any(|(_, it)| it.marks[usize::from(id)] > log.last())
    }

    pub(super) fn recovering(&self) -> u8 {
        self.replicas.iter().map(|replica| u8::from(replica.role == Role::Recovering)).sum()
    }

    pub(super) fn delayed(&self) -> impl Iterator<Item = Message> {
        self.delayed.into_iter().flatten()
    }

    pub(super) fn delay(&mut self, message: Message) {
        if !self.delayed.contains(&Some(message)) {
            let free = self.delayed.iter_mut().find(|slot| slot.is_none());
            *free.expect("a message is delayed only while there is room") = Some(message);
        }
    }

    pub(super) fn discard(&mut self, which: impl Fn(&Message) -> bool) {
        for slot in &mut self.delayed {
            slot.take_if(|message| which(message));
        }
    }

    /// The replicas are interchangeable, so the checker need see only one ordering of them. Ties
    /// that this leaves cost time, but hide nothing.
    pub(super) fn sorted(&self, count: usize) -> Self {
        let keys: [_; MAX_REPLICAS] = std::array::from_fn(|place| {
            let mut own = self.replicas[place];
            own.heard.sort_unstable();
            own.marks.sort_unstable();
            own.round.iter_mut().for_each(|round| round.unaware.sort_unstable());
            let heard_by = self.replicas.iter().map(|peer| {
                u32::from(peer.heard[place]) << (4 * peer.role as u8 + 2 * (peer.term % 4))
            });
            let sent = self.delayed().filter(|it| usize::from(it.from) == place).map(|it| it.body);
            let due = self.delayed().filter(|it| usize::from(it.to) == place).map(|it| it.body);
            (own, heard_by.sum::<u32>(), sent.min(), due.min())
        });
        let mut order: [usize; MAX_REPLICAS] = std::array::from_fn(|place| place);
        order[..count].sort_by(|&a, &b| keys[a].cmp(&keys[b]));

        let mut sorted = *self;
        let mut moved_to = [0; MAX_REPLICAS];
        for (new, old) in (0..).zip(order) {
            let replica = self.replicas[old];
            let round = replica
                .round
                .map(|round| Round { unaware: order.map(|it| round.unaware[it]), ..round });
            let (heard, marks) =
                (order.map(|it| replica.heard[it]), order.map(|it| replica.marks[it]));
            *sorted.replica(new) = Replica { heard, marks, round, ..replica };
            moved_to[old] = new;
        }
        for message in sorted.delayed.iter_mut().flatten() {
            message.from = moved_to[usize::from(message.from)];
            message.to = moved_to[usize::from(message.to)];
        }
        sorted.delayed.sort_unstable();
        sorted.names = Names(order.map(|old| self.names.0[old]));
        sorted
    }
}

//! An honest participant: a function of its slice of the log, and of how that was read.

use super::scenario::{Member, Part, Set, Tree, View};
use super::{Ballot, Commit, DECISION_TICKS, Decision, Entry, Time, WAIT_TICKS, Weakening};

/// What may differ between two readings of one log: by two replicas, or before and after a restart.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// One that keeps up gets every heartbeat. One that lags or replays gets only the last.
    pub heartbeats: bool,
    /// Before this entry it restarts, or is paused for long enough that its own clock runs out.
    pub mishap_at: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Outcome {
    pub request: u8,
    pub view: View,
    pub committed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Blocked only by earlier requests that are undecided.
    Waiting,
    /// It holds its locks.
    Approved,
    Rejected,
}

#[derive(Clone, Copy)]
pub(super) struct Open {
    pub request: u8,
    at: Time,
    view: View,
    stage: Stage,
}

pub(super) struct Participant<'a> {
    model: &'a Commit,
    pub me: Member,
    now: Time,
    requests: u8,
    consumed: Set,
    pub met_ids: Set,
    pub open: Vec<Open>,
    timed_out: Vec<Open>,
    /// Requests whose parts were unsound.
    unsound: Set,
    pub votes: Vec<(u8, Ballot)>,
    pub shown: Vec<Outcome>,
    pub spent_twice: bool,
    /// It read a commit for a root that it had not approved, and so has had to stop.
    pub lost_the_truth: bool,
}

impl<'a> Participant<'a> {
    pub(super) fn read(model: &'a Commit, me: Member, log: &[Entry], reading: Reading) -> Self {
        let mut this = Self {
            model,
            me,
            now: 0,
            requests: 0,
            consumed: Set::EMPTY,
            met_ids: Set::EMPTY,
            open: Vec::new(),
            timed_out: Vec::new(),
            unsound: Set::EMPTY,
            votes: Vec::new(),
            shown: Vec::new(),
            spent_twice: false,
            lost_the_truth: false,
        };
        let mut time = 0;
        for (position, entry) in log.iter().enumerate() {
            if reading.mishap_at == Some(position) {
                this.suffer_mishap();
            }
            time += Time::from(*entry == Entry::Tick);
            let hears_time = match entry {
                Entry::Tick => reading.heartbeats,
                _ => !model.lacks(Weakening::TimeFromHeartbeatsOnly),
            };
            if hears_time {
                this.advance_to(time);
            }
            match *entry {
                Entry::Tick => {}
                Entry::Request(index) => this.confirm(index, time),
                Entry::Verdict { request, root, decision } => this.apply(request, root, decision),
            }
        }
        this.advance_to(time);
        this
    }

    fn suffer_mishap(&mut self) {
        if self.model.lacks(Weakening::LocalClock) && !self.open.is_empty() {
            let open = self.open.remove(0);
            self.conclude(open, Decision::Abort);
        }
        if self.model.lacks(Weakening::LocksNotSaved) {
            self.open.clear();
        }
    }

    /// Timers fire in order, so that a long step in time does just what many short ones would.
    fn advance_to(&mut self, time: Time) {
        while self.now < time {
            self.now += 1;
            for open in &mut self.open {
                if open.stage == Stage::Waiting && self.now > open.at + WAIT_TICKS {
                    open.stage = Stage::Rejected;
                    self.votes.push((open.request, Ballot::Reject));
                }
            }
            while self.open.first().is_some_and(|open| self.now > open.at + DECISION_TICKS)
                && !self.model.lacks(Weakening::NoTimeout)
            {
                let open = self.open.remove(0);
                self.timed_out.push(open);
                self.conclude(open, Decision::Abort);
            }
            self.grant_locks();
        }
    }

    fn confirm(&mut self, index: u8, at: Time) {
        let (request, sent) = (self.requests, self.model.request(index));
        self.requests += 1;
        match sent.parts[usize::from(self.me)] {
            Part::Withheld => {}
            Part::Unsound => {
                self.unsound = self.unsound.with(request);
                self.votes.push((request, Ballot::Reject));
            }
            Part::Shown(view) if self.met_ids.has(view.tree.id()) => {
                self.votes.push((request, Ballot::Duplicate));
            }
            Part::Shown(view) => {
                self.met_ids = self.met_ids.with(view.tree.id());
                self.open.push(Open { request, at, view, stage: Stage::Waiting });
                self.grant_locks();
            }
        }
    }

    /// Strictly in the order of the log, so that waiting cannot deadlock.
    fn grant_locks(&mut self) {
        let mut claimed = Set::EMPTY;
        for open in self.open.iter_mut().filter(|open| open.stage != Stage::Rejected) {
            let wanted = open.view.contracts(self.me);
            let free = !wanted.meets(claimed) || self.model.lacks(Weakening::SkippedLock);
            let hopeless = wanted.meets(self.consumed) || (!free && !self.model.bounds.waiting);
            if open.stage == Stage::Waiting && hopeless {
                open.stage = Stage::Rejected;
                self.votes.push((open.request, Ballot::Reject));
                continue;
            }
            if open.stage == Stage::Waiting && free {
                open.stage = Stage::Approved;
                self.votes.push((open.request, Ballot::Approve(open.view)));
            }
            claimed = claimed.union(wanted);
        }
    }

    fn apply(&mut self, request: u8, root: Tree, decision: Decision) {
        let any_root = self.model.lacks(Weakening::AnyVerdictRoot);
        self.lost_the_truth |=
            any_root && decision == Decision::Commit && self.unsound.has(request);
        let index = self.open.iter().position(|open| open.request == request);
        let open = index.map(|index| self.open.remove(index));
        let late = self.timed_out.iter().find(|open| open.request == request).copied();
        let late = late.filter(|_| self.model.lacks(Weakening::LateVerdictAccepted));
        if let Some(open) = open.or(late) {
            let is_mine = root == open.view.tree || any_root;
            self.conclude(open, if is_mine { decision } else { Decision::Abort });
        }
    }

    fn conclude(&mut self, Open { request, view, stage, .. }: Open, decision: Decision) {
        let committed = decision == Decision::Commit;
        if committed {
            self.lost_the_truth |= stage != Stage::Approved;
            self.spent_twice |= view.contracts(self.me).meets(self.consumed);
            self.consumed = self.consumed.union(view.contracts(self.me));
        }
        if decision == Decision::Duplicate && view.tree.host() != self.me {
            self.met_ids = self.met_ids.items().filter(|&id| id != view.tree.id()).collect();
        } else {
            self.shown.push(Outcome { request, view, committed });
        }
        self.grant_locks();
    }
}

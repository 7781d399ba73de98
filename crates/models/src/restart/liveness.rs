//! Whether the replicas can get going again from a given state, once the faults stop.
//!
//! Both promises say that a path exists. Each first tries the obvious one, and only if that fails
//! searches every path without faults, so that "yes" is cheap and "no" is exact. It is enough to ask
//! of states with nothing in flight, since any other reaches one by its messages never arriving.

use super::state::{Body, Message, Role, State};
use super::step::Action;
use super::{Bounds, Restart};
use crate::check::reaches;

impl Restart {
    /// A new leader can be elected, and can commit an entry on every replica.
    pub(super) fn can_elect_and_commit(&self, state: &State) -> bool {
        if state.delayed().next().is_some() {
            return true;
        }
        // A term, an entry and a resumption that the faults were not allowed to use up.
        let (terms, entries) = (self.bounds.terms + 1, self.bounds.entries + 1);
        let roomy = Self {
            bounds: Bounds { terms, entries, ..self.bounds },
            resumptions: self.resumptions + 1,
            ..*self
        };
        let done = |state: &State| {
            state.committed.last_term() == roomy.last_term(state)
                && self
                    .serving(state)
                    .all(|id| state.replicas[usize::from(id)].log == state.committed)
        };

        let best = self.serving(state).max_by_key(|&id| state.replicas[usize::from(id)].log.last());
        let (best, mut next) = (best.expect("there are replicas"), *state);
        roomy.take(&mut next, best, |action| matches!(action, Action::Choose(_)));
        // A round that was under way may still halt on what it had heard.
        next = roomy.answered(roomy.answered(next));
        while roomy.take(&mut next, best, |action| matches!(action, Action::Campaign(_))) {}
        roomy.send_to_all(&mut next, best, |body| matches!(body, Body::RequestVote { .. }));
        roomy.take(&mut next, best, |action| matches!(action, Action::Propose(_)));
        roomy.send_to_all(&mut next, best, |body| matches!(body, Body::Append { .. }));

        done(&next) || reaches(*state, |state| roomy.successors(state, |_| true), done)
    }

    /// A leader that nobody has deposed can bring every replica up to date. An election would do it
    /// too, but pre-voting sees to it that a healthy leader never faces one.
    pub(super) fn can_catch_up(&self, state: &State) -> bool {
        let terms = state.replicas.iter().map(|it| it.round.map_or(0, |it| it.term).max(it.term));
        let highest = terms.max();
        let leader = self.serving(state).find(|&id| {
            let replica = state.replicas[usize::from(id)];
            replica.role == Role::Leader && Some(replica.term) == highest
        });
        let (Some(leader), None) = (leader, state.delayed().next()) else { return true };
        if self.has_lost_a_majority(state) {
            return true;
        }
        let log = state.replicas[usize::from(leader)].log;
        let done = |state: &State| {
            self.serving(state).all(|id| state.replicas[usize::from(id)].log.starts_with(log))
        };

        let mut next = self.answered(*state);
        self.send_to_all(&mut next, leader, |body| matches!(body, Body::Append { .. }));

        let no_election = |action: &Action| !matches!(action, Action::Campaign(_));
        done(&next) || reaches(*state, |state| self.successors(state, no_election), done)
    }

    /// Everybody finishes both rounds, and those who are then below their floor ask once more.
    fn answered(&self, mut state: State) -> State {
        // The operator tells every replica, and again any that has lost the order.
        if state.replicas.iter().any(|it| it.retired) {
            self.ids().for_each(|id| self.take_order(&mut state, id));
        }
        for id in self.ids() {
            self.send_to_all(&mut state, id, |body| body == Body::Ask);
            self.send_to_all(&mut state, id, |body| body == Body::Ask);
            if self.take(&mut state, id, |action| matches!(action, Action::AskAgain(_))) {
                self.send_to_all(&mut state, id, |body| body == Body::Ask);
            }
        }
        state
    }

    fn send_to_all(&self, state: &mut State, id: u8, which: impl Fn(Body) -> bool) {
        for peer in self.peers(id) {
            self.take(state, id, |action| {
                matches!(*action, Action::Deliver(Message { body, to, .. }, _) if to == peer && which(body))
            });
        }
    }

    /// Takes the last such step that the protocol offers the replica, if it offers any.
    fn take(&self, state: &mut State, id: u8, which: impl Fn(&Action) -> bool) -> bool {
        let mut actions = Vec::with_capacity(32);
        self.initiatives(state, id, &mut actions);
        actions.into_iter().rfind(which).map(|action| self.apply(state, action)).is_some()
    }

    fn successors(&self, state: &State, allowed: impl Fn(&Action) -> bool) -> Vec<State> {
        let mut actions = Vec::new();
        self.ids().for_each(|id| self.initiatives(state, id, &mut actions));
        actions.into_iter().filter(allowed).map(|action| self.after(state, action)).collect()
    }
}

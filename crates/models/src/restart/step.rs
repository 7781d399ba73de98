//! What may happen next, and what it does: Raft, the restart rule and the faults.

use super::state::{Body, Log, Message, Replica, Role, Round, State, Term};
use super::{Restart, Weakening};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign(u8),
    Propose(u8),
    Sync(u8),
    AskAgain(u8),
    /// The first raises its own mark, and tells the second of all.
    Gossip(u8, u8),
    /// An operator resumes the log from this replica.
    Choose(u8),
    /// An operator retires the first, and tells the second.
    Retire(u8, u8),
    /// A message arrives, either as it is sent or out of the delayed ones.
    Deliver(Message, Reply),
    Delay(Message),
    Lose(Message),
    /// A replica that stays down is one that takes no step, so it may as well start again at once.
    Crash(u8),
    /// It starts again on a disk with this term and log. An empty one has been wiped.
    Damage(u8, Term, Log),
}

/// What becomes of the reply to a message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reply {
    Arrives,
    Delayed,
    Lost,
}

impl Restart {
    pub(super) fn ids(&self) -> impl Iterator<Item = u8> + use<> {
        0..self.bounds.replicas
    }

    pub(super) fn peers(&self, id: u8) -> impl Iterator<Item = u8> + use<> {
        self.ids().filter(move |&peer| peer != id)
    }

    /// All but a retired one.
    pub(super) fn serving(&self, state: &State) -> impl Iterator<Item = u8> + use<> {
        let retired = state.replicas.map(|it| it.retired);
        self.ids().filter(move |id| !retired[usize::from(*id)])
    }

    fn lacks(&self, rule: Weakening) -> bool {
        self.weakening == Some(rule)
    }

    fn majority(&self) -> u8 {
        self.bounds.replicas / 2 + 1
    }

    pub(super) fn has_lost_a_majority(&self, state: &State) -> bool {
        state.replicas.iter().filter(|it| it.damaged).count() >= self.majority().into()
    }

    /// Above every term that any replica has, or has had.
    fn new_term(state: &State) -> Term {
        let highest = state.replicas.iter().map(|it| it.term).max().unwrap_or(0);
        1 + highest.max(state.led_terms.checked_ilog2().unwrap_or(0) as Term)
    }

    /// Each resumption brings a term and an entry of its own, and a term for the election after it.
    pub(super) fn last_term(&self, state: &State) -> Term {
        self.bounds.terms + 2 * state.resumptions
    }

    fn may_be_chosen(&self, state: &State, me: &Replica) -> bool {
        self.has_lost_a_majority(state)
            && !state.replicas.iter().any(|it| it.chosen)
            && state.resumptions < self.resumptions
            && (state.replicas.iter().all(|it| it.log.last() <= me.log.last())
                || self.lacks(Weakening::ChooseAnyLog))
    }

    /// What a replica may do of its own accord, with the messages that it sends arriving at once.
    pub(super) fn initiatives(&self, state: &State, id: u8, actions: &mut Vec<Action>) {
        let me = state.replicas[usize::from(id)];
        let at_floor = me.floor.is_none() || self.lacks(Weakening::NoFloor);
        if me.role != Role::Recovering && at_floor && me.term < self.last_term(state) {
            actions.push(Action::Campaign(id));
        }
        if me.role == Role::Leader && me.log.len() < self.bounds.entries + state.resumptions {
            actions.push(Action::Propose(id));
        }
        if self.may_be_chosen(state, &me) {
            actions.push(Action::Choose(id));
        }
        if me.unsynced > 0 {
            actions.push(Action::Sync(id));
        }
        if !at_floor && !self.lacks(Weakening::NeverAskAgain) {
            actions.push(Action::AskAgain(id));
        }
        for to in self.peers(id) {
            let mut send = |body| {
                actions.push(Action::Deliver(Message { body, from: id, to }, Reply::Arrives))
            };
            let (term, heard) = (me.term, me.heard[usize::from(to)]);
            match me.role {
                Role::Leader => {
                    for length in heard + 1..=me.log.len() {
                        send(Body::Append { term, after: heard, log: me.log.prefix(length) });
                    }
                    send(Body::Heartbeat { term, committed: me.log.prefix(me.commit.min(heard)) });
                    let synced = me.log.prefix(me.log.len() - me.unsynced);
                    if self.majority() == 2 && synced.last_term() == term {
                        send(Body::Synced { term, through: synced.len() });
                    }
                }
                _ if heard > 0 => {}
                _ if me.round.is_some() => send(Body::Ask),
                Role::Candidate => send(Body::RequestVote { term, last: me.log.last() }),
                Role::Follower | Role::Recovering => {}
            }
        }
    }

    /// Adds to the replicas' `actions` all that the network may do to them.
    pub(super) fn network(&self, state: &State, actions: &mut Vec<Action>) {
        let room = state.delayed().count() < usize::from(self.bounds.delayed);
        let fresh = actions.len();
        actions.extend(state.delayed().map(|message| Action::Deliver(message, Reply::Arrives)));
        for index in 0..actions.len() {
            let Action::Deliver(message, _) = actions[index] else { continue };
            let is_delayed = index >= fresh;
            if is_delayed {
                actions.push(Action::Lose(message));
            } else if room && message.body != Body::Ask {
                // To delay a question is the same as to put it later.
                actions.push(Action::Delay(message));
            }
            if let Body::RequestVote { .. } | Body::Append { .. } | Body::Ask = message.body {
                actions.push(Action::Deliver(message, Reply::Lost));
                if room || is_delayed {
                    actions.push(Action::Deliver(message, Reply::Delayed));
                }
            }
        }
    }

    pub(super) fn faults(&self, state: &State, id: u8, actions: &mut Vec<Action>) {
        actions.push(Action::Crash(id));
        if self.bounds.retires && !state.replicas.iter().any(|it| it.retired) {
            actions.extend(self.peers(id).map(|told| Action::Retire(id, told)));
        }
        let me = state.replicas[usize::from(id)];
        if self.bounds.remembers && me.role != Role::Recovering {
            actions.extend(self.peers(id).map(|to| Action::Gossip(id, to)));
        }
        let damaged = || self.peers(id).filter(|peer| state.replicas[usize::from(*peer)].damaged);
        let has_room = damaged().count() < self.bounds.suspects.max(1).into();
        let has_just_started = |it: u8| {
            let Replica { round, heard, .. } = state.replicas[usize::from(it)];
            round.is_some_and(|round| round.first) && !heard.contains(&1)
        };
        let is_witnessed = |log| {
            let mut then = *state;
            (then.replica(id).damaged, then.replica(id).log) = (true, log);
            damaged()
                .chain([id])
                .all(|it| then.remembers_more(it, then.replicas[usize::from(it)].log))
        };
        let current = (0..=me.log.len()).map(|length| me.log.prefix(length));
        let former = (1..=me.overwritten.len()).map(|length| me.overwritten.prefix(length));
        for log in current.chain(former.filter(|&log| !me.log.starts_with(log))) {
            if has_room || (damaged().all(has_just_started) && is_witnessed(log)) {
                actions
                    .extend((log.last_term()..=me.term).map(|term| Action::Damage(id, term, log)));
            }
        }
    }

    pub(super) fn apply(&self, state: &mut State, action: Action) {
        match action {
            Action::Campaign(id) => {
                let me = state.replica(id);
                me.follow(me.term + 1);
                (me.role, me.voted) = (Role::Candidate, true);
            }
            Action::Propose(id) => {
                let me = state.replica(id);
                me.log.push(me.term);
                me.unsynced += 1;
                me.check_floor();
            }
            Action::Sync(id) => {
                state.replica(id).unsynced = 0;
                self.advance_commit(state, id);
            }
            Action::AskAgain(id) => self.begin_round(state, id, false),
            Action::Gossip(id, to) => {
                let (committed, me) = (state.committed, state.replica(id));
                let synced = me.log.prefix(me.log.len() - me.unsynced);
                let own = &mut me.marks[usize::from(id)];
                *own = synced.common_prefix(committed).last().max(*own);
                state.pass_marks(id, to);
            }
            Action::Retire(id, told) => {
                state.replica(id).retired = true;
                self.take_order(state, told);
            }
            Action::Choose(id) => self.choose(state, id),
            Action::Deliver(message, fate) => match (self.receive(state, message), fate) {
                (Some(reply), Reply::Arrives) => drop(self.receive(state, reply)),
                // A late refusal tells no more than a late request from the same term.
                (Some(Message { body: Body::Refuse { .. }, .. }), _) => {}
                (Some(reply), Reply::Delayed) => {
                    if state.delayed().count() == usize::from(self.bounds.delayed) {
                        state.discard(|it| *it == message);
                    }
                    state.delay(reply);
                }
                (None, _) | (_, Reply::Lost) => {}
            },
            Action::Delay(message) => state.delay(message),
            Action::Lose(message) => state.discard(|it| *it == message),
            Action::Crash(id) => {
                let me = state.replica(id);
                me.log = me.log.prefix(me.log.len() - me.unsynced);
                me.suspect &= !self.lacks(Weakening::SuspectUntilRestart);
                self.start(state, id);
            }
            Action::Damage(id, term, log) => {
                let me = state.replica(id);
                (me.term, me.voted, me.log, me.damaged) = (term, false, log, true);
                (me.suspect, me.has_order) = (self.bounds.suspects > 0, false);
                me.marks = Default::default();
                self.start(state, id);
            }
        }
    }

    /// The implementation stops the replicas one after another, and waits until all say that they have.
    fn choose(&self, state: &mut State, id: u8) {
        let (term, log) = (Self::new_term(state), state.replica(id).log);
        let kept = state.committed.common_prefix(log);
        let has_more = |it: &Replica| state.committed.common_prefix(it.log) != kept;
        state.gave_up_too_much |=
            state.replicas.iter().any(|it| it.log.starts_with(kept) && has_more(it));
        (state.committed, state.resumptions) = (kept, state.resumptions + 1);
        self.ids().for_each(|id| self.start(state, id));
        let me = state.replica(id);
        me.log.push(term);
        me.follow(term);
        self.start(state, id);
        state.replica(id).chosen = true;
    }

    /// A retired replica that has the order falls silent, so here it never gets it.
    pub(super) fn take_order(&self, state: &mut State, id: u8) {
        let me = state.replica(id);
        if !me.retired && !std::mem::replace(&mut me.has_order, true) && me.round.is_some() {
            let first = me.role == Role::Recovering;
            self.begin_round(state, id, first);
        }
    }

    fn start(&self, state: &mut State, id: u8) {
        let me = state.replica(id);
        me.follow(me.term);
        (me.role, me.floor, me.chosen) = (Role::Recovering, None, false);
        me.voted |= !self.lacks(Weakening::VoteInAdoptedTerm);
        self.begin_round(state, id, !self.lacks(Weakening::OneRound));
    }

    fn begin_round(&self, state: &mut State, id: u8, first: bool) {
        let me = state.replica(id);
        let term = if me.role == Role::Recovering { me.term } else { 0 };
        let round = Round { first, term, last: me.log.last(), ..Round::default() };
        (me.round, me.heard) = (Some(round), Default::default());
        // A fresh nonce is as good as losing every answer to an earlier one.
        if !self.lacks(Weakening::NoNonce) {
            state.discard(|it| it.to == id && matches!(it.body, Body::Answer { .. }));
        }
    }

    /// Returns the reply, if there is one.
    fn receive(&self, state: &mut State, Message { body, from, to }: Message) -> Option<Message> {
        if (state.has_retired(to, from) || state.has_retired(from, to))
            && (matches!(body, Body::Ask) || !self.lacks(Weakening::NoFence))
        {
            return None;
        }
        let [sender_has, receiver_has] = [from, to].map(|id| state.replica(id).has_order);
        if sender_has != receiver_has && !state.replica(from).retired {
            self.take_order(state, if sender_has { to } else { from });
            // Its round has begun again, or its message is refused with the news.
            if !state.replica(to).retired && (receiver_has || matches!(body, Body::Answer { .. })) {
                return None;
            }
        }
        let reply = match body {
            Body::Ask => Some(self.answer(state, from, to)),
            Body::Answer { .. } => {
                self.count_answer(state, to, from, body);
                None
            }
            _ if state.replica(to).role == Role::Recovering => None,
            _ => self.raft(state, Message { body, from, to }),
        };
        reply.map(|body| Message { body, from: to, to: from })
    }

    fn answer(&self, state: &mut State, asker: u8, id: u8) -> Body {
        if self.draws_line(state.replica(asker)) {
            let (hears_old, sends_old) =
                (self.lacks(Weakening::HearEarlierRun), self.lacks(Weakening::ReachLaterRun));
            state.discard(|it| match it.body {
                Body::Answer { .. } => false,
                _ if (it.from, it.to) == (asker, id) => !hears_old,
                _ => (it.from, it.to) == (id, asker) && !sends_old,
            });
        }
        let me = state.replica(id);
        if me.role == Role::Leader && !self.lacks(Weakening::KeepProgress) {
            me.heard[usize::from(asker)] = 0;
        }
        let last = me.log.prefix(me.log.len() - me.unsynced).last();
        Body::Answer { term: me.term, last, suspect: self.is_suspect(id, me), chosen: me.chosen }
    }

    fn is_suspect(&self, id: u8, me: &Replica) -> bool {
        let is_old = me.role == Role::Recovering && me.log.last() < me.marks[usize::from(id)];
        me.suspect || (is_old && !self.lacks(Weakening::IgnoreMarks))
    }

    fn draws_line(&self, asker: &Replica) -> bool {
        let first = asker.round.is_some_and(|round| round.first);
        first || (asker.role == Role::Recovering && self.lacks(Weakening::OneRound))
    }

    fn count_answer(&self, state: &mut State, id: u8, from: u8, answer: Body) {
        let Body::Answer { term, last, suspect, chosen } = answer else { return };
        state.pass_marks(from, id);
        let may_be_unaware =
            self.bounds.remembers && !suspect && state.replica(from).role == Role::Recovering;
        let me = state.replica(id);
        let Some(round) = &mut me.round else { return };
        let recovering = me.role == Role::Recovering;
        if !round.first {
            round.last = round.last.max(last);
            round.suspects += u8::from(suspect && me.heard[usize::from(from)] == 0);
            round.has_heard_the_chosen |= chosen;
            round.unaware[usize::from(from)] = may_be_unaware.then_some(last);
        }
        if recovering && !(round.first && self.lacks(Weakening::TermFromSecondRound)) {
            round.term = round.term.max(term);
        }
        me.heard[usize::from(from)] = 1;
        let skipped = u8::from(me.has_order);
        let needed =
            self.bounds.replicas - 1 - skipped - u8::from(self.lacks(Weakening::OneAnswerFewer));
        if me.heard.iter().sum::<u8>() < needed {
            return;
        }
        let Round { first, term, last, suspects, has_heard_the_chosen, unaware } = *round;
        let is_outdated =
            unaware.iter().zip(me.marks).any(|(last, mark)| last.is_some_and(|it| it < mark))
                && !(self.lacks(Weakening::BelieveTheUnaware)
                    || self.lacks(Weakening::IgnoreMarks));
        let must_halt = suspects + skipped + u8::from(self.is_suspect(id, me)) >= self.majority()
            && !(has_heard_the_chosen || me.chosen || self.lacks(Weakening::NeverHalt));
        if must_halt {
            me.follow(me.term);
            (me.role, me.floor) = (Role::Recovering, None);
        }
        if first || must_halt || is_outdated {
            self.begin_round(state, id, false);
            let round = state.replica(id).round.as_mut().expect("it has just begun");
            round.term = round.term.max(term);
            return;
        }
        (me.round, me.heard, me.floor) = (None, Default::default(), Some(last));
        if recovering {
            me.suspect = self.is_suspect(id, me);
            me.follow(term);
            me.voted |= !self.lacks(Weakening::VoteInAdoptedTerm);
            me.damaged &= !self.lacks(Weakening::SoundOnceAnswered);
        }
        me.check_floor();
    }

    fn raft(&self, state: &mut State, Message { body, from, to }: Message) -> Option<Body> {
        let (Body::RequestVote { term, .. }
        | Body::Vote { term }
        | Body::Append { term, .. }
        | Body::Acknowledge { term, .. }
        | Body::Heartbeat { term, .. }
        | Body::Synced { term, .. }
        | Body::Refuse { term }
        | Body::Answer { term, .. }) = body
        else {
            return None;
        };
        let me = state.replica(to);
        if let Body::Synced { through, .. } = body {
            let on_both = me.log.prefix(through);
            if me.term == term && on_both.last_term() == term {
                state.commit(on_both);
            }
            return None;
        }
        if term < me.term {
            return Some(Body::Refuse { term: me.term });
        }
        if term > me.term || matches!(body, Body::Append { .. } | Body::Heartbeat { .. }) {
            me.follow(term);
        }
        match body {
            Body::RequestVote { last, .. } => {
                let floor = me.floor.filter(|_| !self.lacks(Weakening::NoFloor));
                if !me.voted && last >= me.log.last() && Some(last) >= floor {
                    me.voted = true;
                    return Some(Body::Vote { term });
                }
            }
            Body::Vote { .. } if me.role == Role::Candidate => {
                me.heard[usize::from(from)] = 1;
                if me.heard.iter().sum::<u8>() + 1 >= self.majority() {
                    (me.role, me.heard, me.chosen) = (Role::Leader, Default::default(), false);
                    state.two_leaders |= state.led_terms & (1 << term) != 0;
                    state.led_terms |= 1 << term;
                }
            }
            Body::Append { after, log, .. } if me.log.starts_with(log.prefix(after)) => {
                if !me.log.starts_with(log) {
                    if !log.starts_with(me.log) {
                        me.overwritten = me.log;
                    }
                    me.log = log;
                    me.check_floor();
                }
                return Some(Body::Acknowledge { term, through: log.len() });
            }
            Body::Acknowledge { through, .. } if me.role == Role::Leader => {
                let heard = &mut me.heard[usize::from(from)];
                *heard = through.max(*heard);
                self.advance_commit(state, to);
            }
            Body::Heartbeat { committed, .. } => {
                state.false_commit |= !state.replica(to).log.starts_with(committed);
            }
            _ => {}
        }
        None
    }

    /// Two followers are a majority of three even while the leader's own copy is not yet synced.
    fn advance_commit(&self, state: &mut State, id: u8) {
        let me = state.replica(id);
        let mut held = me.heard;
        held[usize::from(id)] = me.log.len() - me.unsynced;
        held.sort_unstable_by(|a, b| b.cmp(a));
        let log = me.log.prefix(held[usize::from(self.majority()) - 1]);
        if log.last_term() != me.term || log.len() <= me.commit {
            return;
        }
        me.commit = log.len();
        state.commit(log);
    }
}

impl Replica {
    /// Raft syncs the log along with a new term, before it says anything in that term.
    fn follow(&mut self, term: Term) {
        self.voted &= term == self.term;
        (self.role, self.term, self.unsynced, self.commit) = (Role::Follower, term, 0, 0);
        if self.round.is_none() {
            self.heard = Default::default();
        }
    }

    /// A disk stops counting as damaged here: its replica has been answered, and has synced a log
    /// that reaches the floor.
    fn check_floor(&mut self) {
        if self.floor.is_some_and(|floor| self.log.last() >= floor) {
            (self.floor, self.round, self.heard) = (None, None, Default::default());
            (self.damaged, self.suspect) = (false, false);
        }
    }
}

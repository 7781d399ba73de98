//! Which witnesses a leader must have heard before it goes on from disks that may be old copies.
//!
//! Each tick commits one entry. The leader notes its head in the object store whenever that is there,
//! and members read, sync, tell their clients and are killed as they like. Then the sequencers' disks go back to a copy, any members go back
//! too, and any witnesses stay silent. No rule can find a loss of which no witness knows, so the
//! promise says exactly what may go unnoticed.

use stateright::{Model, Property};

pub const ONLY_THE_UNKNOWABLE: &str = "a short log goes on only if no member knows more, or the \
                                       store has answered, and its notes end just before the copy";

pub const NOTHING_TOLD_IS_LOST: &str =
    "members on their own disks vouch for no log that lacks what they have told a client";

pub const NO_OPERATOR_IS_NEEDED: &str = "a whole log goes on once every member has answered";

const TICKS: u8 = 5;
/// How far the log may run beyond the newest note before the store cannot vouch for it.
const NOTE_LAG: u8 = 1;
/// How far beyond its synced position a member tells, under the weakenings that sync a bound ahead.
const BOUND_AHEAD: u8 = 1;

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// The leader goes on when it has waited long enough.
    Timeout,
    /// One member's answer is enough.
    AnyMember,
    /// A store vouches even if its notes had stopped long before the log's end.
    AnyNote,
    /// Such a store and the members that are up vouch together.
    AnyNoteWithAMember,
    /// A member tells what it has read, and syncs later.
    TellsUnsynced,
    /// A member that is reading again after a kill shows only how far it has got.
    ShowsLess,
    /// A member tells up to a bound that it has synced ahead. After a kill it does not vouch for a log that ends short of that.
    BoundAbstains,
    /// The same, and it lets nobody else vouch for such a log.
    BoundObjects,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    head: u8,
    note: u8,
    read: [u8; 2],
    /// The position that outlasts a kill. The member's store may be behind it.
    synced: [u8; 2],
    /// The last commit that a client has heard of from a member that still has its own disk.
    told: [u8; 2],
    was_killed: [bool; 2],
    /// Set once the disks have gone back.
    start: Option<Start>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Start {
    copy: u8,
    store_answers: bool,
    members_answer: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Commit,
    Note,
    Read(usize),
    Sync(usize),
    Tell(usize),
    Kill(usize),
    MemberGoesBack(usize),
    Start(Start),
}

pub struct Witnesses(pub Option<Weakening>);

impl Witnesses {
    fn shown(&self, state: &State, member: usize) -> u8 {
        match self.0 {
            Some(Weakening::ShowsLess) => state.read[member],
            _ => state.read[member].max(state.synced[member]),
        }
    }

    fn bound_ahead(&self) -> Option<u8> {
        matches!(self.0, Some(Weakening::BoundAbstains | Weakening::BoundObjects))
            .then_some(BOUND_AHEAD)
    }

    fn goes_on(&self, state: &State) -> Option<Start> {
        let start @ Start { copy, store_answers, members_answer } = state.start?;
        let is_unsure = (0..2).any(|member| {
            let bound = self.bound_ahead().map(|ahead| state.synced[member] + ahead);
            members_answer[member] && state.was_killed[member] && bound > Some(copy)
        });
        let is_refuted = (store_answers && state.note > copy)
            || (is_unsure && self.0 == Some(Weakening::BoundObjects))
            || (0..2).any(|member| members_answer[member] && self.shown(state, member) > copy);
        let is_vouched_for = (store_answers && copy <= state.note + NOTE_LAG)
            || (members_answer == [true; 2] && !is_unsure)
            || match self.0 {
                Some(Weakening::Timeout) => true,
                Some(Weakening::AnyMember) => members_answer.contains(&true),
                Some(Weakening::AnyNote) => store_answers,
                Some(Weakening::AnyNoteWithAMember) => {
                    store_answers && members_answer.contains(&true)
                }
                _ => false,
            };
        (is_vouched_for && !is_refuted).then_some(start)
    }
}

impl Model for Witnesses {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.start.is_some() {
            return;
        }
        actions.extend((state.head < TICKS).then_some(Action::Commit));
        actions.push(Action::Note);
        actions.extend((0..2).flat_map(|it| [Action::Read(it), Action::MemberGoesBack(it)]));
        // The two are alike, so one that tells is enough.
        actions.extend([Action::Sync(0), Action::Tell(0), Action::Kill(0)]);
        for (copy, bits) in (0..=state.head).flat_map(|copy| (0..8).map(move |bits| (copy, bits))) {
            let [store_answers, members_answer @ ..] = [1, 2, 4].map(|bit| bits & bit != 0);
            actions.push(Action::Start(Start { copy, store_answers, members_answer }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Commit => state.head += 1,
            Action::Note => state.note = state.head,
            Action::Read(member) => state.read[member] = state.head,
            Action::MemberGoesBack(member) => {
                let copy = state.read[member].checked_sub(1)?;
                (state.read[member], state.told[member]) = (copy, 0);
                state.synced[member] = state.synced[member].min(copy);
            }
            Action::Sync(member) => {
                state.synced[member] = state.synced[member].max(state.read[member])
            }
            Action::Tell(member) => {
                let may_tell = state.read[member]
                    <= state.synced[member] + self.bound_ahead().unwrap_or(0)
                    || self.0 == Some(Weakening::TellsUnsynced);
                state.told[member] =
                    may_tell.then_some(state.read[member].max(state.told[member]))?;
            }
            Action::Kill(member) => (state.read[member], state.was_killed[member]) = (0, true),
            Action::Start(start) => state.start = Some(start),
        }
        Some(state)
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONLY_THE_UNKNOWABLE, |model: &Self, state| {
                model.goes_on(state).is_none_or(|Start { copy, store_answers, .. }| {
                    state.read.iter().all(|read| *read <= copy)
                        || (store_answers && (state.note..=state.note + NOTE_LAG).contains(&copy))
                })
            }),
            Property::always(NOTHING_TOLD_IS_LOST, |model: &Self, state| {
                model.goes_on(state).is_none_or(|Start { copy, members_answer, .. }| {
                    (0..2).all(|member| !members_answer[member] || state.told[member] <= copy)
                })
            }),
            Property::always(NO_OPERATOR_IS_NEEDED, |model: &Self, state: &State| {
                let is_ordinary =
                    |it: Start| it.copy == state.head && it.members_answer == [true; 2];
                !state.start.is_some_and(is_ordinary) || model.goes_on(state).is_some()
            }),
            Property::sometimes("a whole log goes on without any member", |model: &Self, state| {
                model
                    .goes_on(state)
                    .is_some_and(|it| it.copy == TICKS && it.members_answer == [false; 2])
            }),
            Property::sometimes("a whole log goes on without the store", |model: &Self, state| {
                model.goes_on(state).is_some_and(|it| it.copy == TICKS && !it.store_answers)
            }),
        ]
    }
}

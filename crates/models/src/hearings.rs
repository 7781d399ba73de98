//! What the mediators and the governors add to the [witnesses](crate::witnesses) of a cold start.
//!
//! Each tick commits one entry. The store takes notes, one member reads, and the mediators save their positions or lose
//! their disks, as they like. The sequencers then start on any copy of their disks, while any witnesses stay silent.
//! Another member never reads anything, so it can only be missed. A whole log that goes on may be started once more.

use stateright::{Model, Property};

pub const NO_WAIT_BECOMES_A_LOSS: &str =
    "without an order, a log goes on only where it did under format 7";
pub const MOST_MEDIATORS_ARE_HEARD: &str =
    "the store vouches for no log that lacks what half of the mediators have saved";
pub const ANY_OBJECTION_OVERRIDES: &str = "no order lets a log go on that lacks what the store has noted, or a node that answers has read";
pub const AN_ORDER_SERVES_ONCE: &str = "no order counts in a later hearing than its own";

const TICKS: u8 = 3;
const NOTE_LAG: u8 = 1;
const STARTS: u8 = 2;
const MAX_MEDIATORS: usize = 3;

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    /// Most mediators make up for a note of any age.
    AnyNote,
    /// Half of the mediators are enough.
    HalfOfTheMediators,
    /// A mediator with an empty disk counts as heard.
    WipedIsHeard,
    /// An order counts although the store does not answer.
    OrderWithoutStore,
    /// An order names only where the log ends.
    NoHearingNumber,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    head: u8,
    note: u8,
    read: u8,
    saved: [Option<u8>; MAX_MEDIATORS],
    starts: u8,
    /// The end of the log and the hearing that the governors have last signed.
    order: Option<(u8, u8)>,
    start: Option<Start>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Start {
    copy: u8,
    store_answers: bool,
    members_answer: [bool; 2],
    /// The first so many. They are alike.
    mediators_answer: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Commit,
    Note,
    Read,
    Save(usize),
    Wipe(usize),
    Start(Start),
    Sign,
    GoOn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum By {
    Members,
    Store,
    Order,
}

pub struct Hearings {
    pub mediators: usize,
    pub weakening: Option<Weakening>,
}

impl State {
    fn is_refuted(&self, start: Start) -> bool {
        (start.store_answers && self.note > start.copy)
            || (start.members_answer[0] && self.read > start.copy)
            || self.saved[..start.mediators_answer].iter().any(|it| *it > Some(start.copy))
    }

    fn has_recent_note(&self, start: Start) -> bool {
        start.store_answers && start.copy <= self.note + NOTE_LAG
    }

    fn went_on_under_format_7(&self, start: Start) -> bool {
        (self.has_recent_note(start) || start.members_answer == [true; 2])
            && !self.is_refuted(start)
    }
}

impl Hearings {
    fn lacks(&self, rule: Weakening) -> bool {
        self.weakening == Some(rule)
    }

    fn goes_on(&self, state: &State) -> Option<(Start, By)> {
        let start = state.start.filter(|it| !state.is_refuted(*it))?;
        let answers = state.saved[..start.mediators_answer].iter();
        let heard =
            answers.filter(|it| it.is_some() || self.lacks(Weakening::WipedIsHeard)).count();
        let has_most =
            2 * heard + usize::from(self.lacks(Weakening::HalfOfTheMediators)) > self.mediators;
        let has_note =
            state.has_recent_note(start) || (start.store_answers && self.lacks(Weakening::AnyNote));
        let is_ordered = state.order.is_some_and(|(through, hearing)| {
            through == start.copy
                && (hearing == state.starts || self.lacks(Weakening::NoHearingNumber))
        });
        let by = if start.members_answer == [true; 2] {
            By::Members
        } else if has_note && has_most {
            By::Store
        } else if is_ordered && (start.store_answers || self.lacks(Weakening::OrderWithoutStore)) {
            By::Order
        } else {
            return None;
        };
        Some((start, by))
    }

    fn whenever(&self, state: &State, wanted: By, holds: impl Fn(Start) -> bool) -> bool {
        self.goes_on(state).is_none_or(|(start, by)| by != wanted || holds(start))
    }
}

impl Model for Hearings {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if let Some(start) = state.start {
            actions.push(Action::Sign);
            let may_go_on = self.goes_on(state).is_some() && start.copy == state.head;
            return actions.extend((may_go_on && state.starts < STARTS).then_some(Action::GoOn));
        }
        actions.extend((state.head < TICKS).then_some(Action::Commit));
        actions.extend([Action::Note, Action::Read]);
        actions.extend((0..self.mediators).flat_map(|it| [Action::Save(it), Action::Wipe(it)]));
        for (copy, bits) in (0..=state.head).flat_map(|copy| (0..8).map(move |bits| (copy, bits))) {
            let [store_answers, members_answer @ ..] = [1, 2, 4].map(|bit| bits & bit != 0);
            let start =
                |mediators_answer| Start { copy, store_answers, members_answer, mediators_answer };
            actions.extend((0..=self.mediators).map(start).map(Action::Start));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Commit => state.head += 1,
            Action::Note => state.note = state.head,
            Action::Read => state.read = state.head,
            Action::Save(mediator) => state.saved[mediator] = Some(state.head),
            Action::Wipe(mediator) => state.saved[mediator] = None,
            Action::Start(start) => (state.start, state.starts) = (Some(start), state.starts + 1),
            Action::Sign => state.order = Some((state.start?.copy, state.starts)),
            Action::GoOn => state.start = None,
        }
        Some(state)
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_WAIT_BECOMES_A_LOSS, |model: &Self, state| {
                model.goes_on(state).is_none_or(|(start, by)| {
                    by == By::Order || state.went_on_under_format_7(start)
                })
            }),
            Property::always(MOST_MEDIATORS_ARE_HEARD, |model: &Self, state| {
                model.whenever(state, By::Store, |start| {
                    let saved = state.saved[..model.mediators].iter();
                    2 * saved.filter(|it| it.is_none_or(|it| it > start.copy)).count()
                        < model.mediators
                })
            }),
            Property::always(ANY_OBJECTION_OVERRIDES, |model: &Self, state| {
                model.whenever(state, By::Order, |start| {
                    state.note <= start.copy && !state.is_refuted(start)
                })
            }),
            Property::always(AN_ORDER_SERVES_ONCE, |model: &Self, state| {
                model.whenever(state, By::Order, |start| {
                    state.order == Some((start.copy, state.starts))
                })
            }),
            Property::sometimes("a whole log goes on without any member", |model: &Self, state| {
                model.goes_on(state).is_some_and(|(it, by)| {
                    (it.copy, it.members_answer, by) == (TICKS, [false; 2], By::Store)
                })
            }),
            Property::sometimes(
                "an order ends a wait beside a stale store",
                |model: &Self, state| {
                    model
                        .goes_on(state)
                        .is_some_and(|(it, by)| by == By::Order && !state.has_recent_note(it))
                },
            ),
        ]
    }
}

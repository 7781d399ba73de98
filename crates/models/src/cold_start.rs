//! Whether a cold start of six replicas may go on without one of them.
//!
//! Replicas sync one entry in any order. Once it is committed, the leader may note it in the object store, and any replica may
//! learn the mark of one that has it. Then all stop, and up to three disks go back to copies from before the entry. The last replica is absent.
//! The others see what their disks hold and what the store has noted. A member that has read the entry is away.

use stateright::{Model, Property};

/// Where this breaks, the five see just what they would had the entry never been made, so no rule can go on in one case and not the other.
pub const COMMIT_LEAVES_A_TRACE: &str = "the five or the store know something of each commit";

const REPLICAS: u8 = 6;
const ABSENT: Seats = 1 << (REPLICAS - 1);
/// The manual lets this many disks be lost at once.
const BAD_DISKS: u32 = 3;

/// One bit for each replica.
type Seats = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    holders: Seats,
    marked: Seats,
    old: Seats,
    is_committed: bool,
    is_noted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Sync(u8),
    LearnMark(u8),
    Note,
    GoBack(u8),
}

pub struct ColdStart {
    /// Whether the absent replica counts as one of the bad disks, as it does once governance has retired it.
    pub is_retired: bool,
}

impl Model for ColdStart {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.old == 0 {
            actions.extend((0..REPLICAS).map(Action::Sync));
        }
        if state.old == 0 && state.is_committed {
            actions.extend((0..REPLICAS).map(Action::LearnMark).chain([Action::Note]));
        }
        if state.old.count_ones() + u32::from(self.is_retired) < BAD_DISKS {
            actions.extend((0..REPLICAS - 1).map(Action::GoBack));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::Sync(replica) => state.holders |= 1 << replica,
            Action::LearnMark(replica) => state.marked |= 1 << replica,
            Action::Note => state.is_noted = true,
            Action::GoBack(replica) => state.old |= 1 << replica,
        }
        state.is_committed = 2 * state.holders.count_ones() > REPLICAS.into();
        Some(state)
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COMMIT_LEAVES_A_TRACE, |_, it: &State| {
                !it.is_committed || it.is_noted || (it.holders | it.marked) & !it.old & !ABSENT != 0
            }),
            Property::sometimes("a commit outlasts two old disks", |_, it: &State| {
                it.is_committed && (it.old & it.holders).count_ones() == 2
            }),
        ]
    }
}

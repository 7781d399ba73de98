//! One instruction across resumptions of the log, with no record of what was lost.
//!
//! Its owner makes calls, and each may reach the log any number of times, however late. Twice, any end of the log
//! is lost. A second side, parts and a mandate's total are left out.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const WITHHELD_STAYS: &str = "after a hold or a cancellation, only new consent settles it";
pub const OLD_CALLS_ARE_VOID: &str = "no call from before a resumption changes anything after it";
pub const CAN_SETTLE: &str = "its owner can settle what is open";

const ENTRIES: usize = 6;
const RESUMPTIONS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weakening {
    /// What the log has kept stays live.
    NoFreeze,
    /// Calls name no ticket, or a library fills in the present one.
    NoTicket,
    /// The node checks the ticket as it takes a call, and the log does not.
    TicketAtTheDoor,
    /// The ticket is the number of resumptions in the log.
    TicketIsACount,
    /// Old calls count again once the owner has thawed it.
    TicketLapses,
    /// A thaw does not put on the hold that it states.
    BareThaw,
    /// A thaw that states no hold lifts one.
    ThawLiftsHold,
    /// An attempt that was in flight may still get its verdict.
    AttemptsSurvive,
}

pub struct Freeze {
    pub calls: usize,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// It files the instruction, or thaws it.
    Give {
        holds: bool,
    },
    Hold,
    Release {
        revision: u8,
    },
    Cancel,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Call {
    kind: Kind,
    ticket: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Stage {
    #[default]
    Unknown,
    Open,
    InFlight,
    Over,
}

/// The instruction after one entry of the log.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Row {
    stage: Stage,
    revision: u8,
    is_held: bool,
    is_frozen: bool,
    was_thawed: bool,
    ticket: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    log: Vec<Row>,
    calls: BTreeSet<Call>,
    /// Those that a node has taken under their own ticket.
    queued: BTreeSet<Call>,
    /// The owner has been told of a hold or a cancellation, and has not consented since.
    is_withheld: bool,
    resumptions: u8,
    has_settled_against_its_will: bool,
    has_taken_an_old_call: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Decide(Kind),
    Queue(Call),
    Sequence(Call),
    Attempt,
    Abort,
    Settle,
    Resume { kept: usize },
}

impl State {
    fn row(&self) -> Row {
        self.log.last().copied().unwrap_or_default()
    }
}

impl Freeze {
    fn lacks(&self, rule: Weakening) -> bool {
        self.weakening == Some(rule)
    }

    fn apply(&self, row: Row, kind: Kind) -> Option<Row> {
        let revised = Row { revision: row.revision + 1, ..row };
        match (kind, row.stage) {
            (Kind::Give { holds }, Stage::Unknown) => {
                Some(Row { stage: Stage::Open, is_held: holds, ..row })
            }
            (Kind::Give { holds }, Stage::Open) if row.is_frozen => {
                let is_held = row.is_held && !self.lacks(Weakening::ThawLiftsHold)
                    || holds && !self.lacks(Weakening::BareThaw);
                Some(Row { is_held, is_frozen: false, was_thawed: true, ..revised })
            }
            (Kind::Hold, Stage::Open) => Some(Row { is_held: true, ..revised }),
            (Kind::Release { revision }, Stage::Open)
                if row.is_held && revision == row.revision =>
            {
                Some(Row { is_held: false, ..revised })
            }
            (Kind::Cancel, Stage::Open) => Some(Row { stage: Stage::Over, ..row }),
            _ => None,
        }
    }

    fn takes(&self, state: &State, call: Call) -> bool {
        call.ticket == state.row().ticket
            || self.lacks(Weakening::NoTicket)
            || state.queued.contains(&call)
            || self.lacks(Weakening::TicketLapses) && state.row().was_thawed
    }

    fn can_settle(&self, mut row: Row) -> bool {
        row = self.apply(row, Kind::Give { holds: false }).unwrap_or(row);
        row = self.apply(row, Kind::Release { revision: row.revision }).unwrap_or(row);
        row.stage != Stage::Open || !(row.is_held || row.is_frozen)
    }

    fn resumed(&self, last: Row, count: u8) -> Row {
        let is_aborted = last.stage == Stage::InFlight && !self.lacks(Weakening::AttemptsSurvive);
        Row {
            stage: if is_aborted { Stage::Open } else { last.stage },
            is_frozen: last.stage != Stage::Unknown && !self.lacks(Weakening::NoFreeze),
            was_thawed: false,
            ticket: if self.lacks(Weakening::TicketIsACount) { last.ticket + 1 } else { count },
            ..last
        }
    }
}

impl Model for Freeze {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let row = state.row();
        if state.calls.len() < self.calls {
            let [give, give_held] = [false, true].map(|holds| Kind::Give { holds });
            let release = Kind::Release { revision: row.revision };
            actions
                .extend([give, give_held, Kind::Hold, release, Kind::Cancel].map(Action::Decide));
        }
        if state.log.len() < ENTRIES + usize::from(state.resumptions) {
            for call in state.calls.iter().copied().filter(|it| self.takes(state, *it)) {
                actions.push(Action::Sequence(call));
                actions
                    .extend(self.lacks(Weakening::TicketAtTheDoor).then_some(Action::Queue(call)));
            }
            match row.stage {
                Stage::Open if !row.is_held && !row.is_frozen => actions.push(Action::Attempt),
                Stage::InFlight => actions.push(Action::Abort),
                _ => {}
            }
        }
        actions.extend((row.stage == Stage::InFlight).then_some(Action::Settle));
        if state.resumptions < RESUMPTIONS {
            actions.extend((0..=state.log.len()).map(|kept| Action::Resume { kept }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (row, mut state) = (state.row(), state.clone());
        match action {
            Action::Decide(kind) => {
                self.apply(row, kind)?;
                state.calls.insert(Call { kind, ticket: row.ticket }).then_some(())?;
                state.is_withheld &=
                    !matches!(kind, Kind::Give { holds: false } | Kind::Release { .. });
            }
            Action::Queue(call) => _ = state.queued.insert(call),
            Action::Sequence(call) => {
                state.log.push(self.apply(row, call.kind)?);
                state.is_withheld |= matches!(call.kind, Kind::Hold | Kind::Cancel);
                state.has_taken_an_old_call |= call.ticket != row.ticket;
            }
            Action::Attempt => state.log.push(Row { stage: Stage::InFlight, ..row }),
            Action::Abort => state.log.push(Row { stage: Stage::Open, ..row }),
            Action::Settle => {
                state.log.push(Row { stage: Stage::Over, ..row });
                state.has_settled_against_its_will |= state.is_withheld;
            }
            Action::Resume { kept } => {
                state.log.truncate(kept);
                state.resumptions += 1;
                state.log.push(self.resumed(state.row(), state.resumptions));
            }
        }
        Some(state)
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WITHHELD_STAYS, |_, it: &State| !it.has_settled_against_its_will),
            Property::always(OLD_CALLS_ARE_VOID, |_, it: &State| !it.has_taken_an_old_call),
            Property::always(CAN_SETTLE, |model: &Self, it: &State| model.can_settle(it.row())),
            Property::sometimes("what was thawed is attempted", |_, it: &State| {
                it.row().was_thawed && it.row().stage == Stage::InFlight
            }),
        ]
    }
}

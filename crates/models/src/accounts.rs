//! One account across resumptions of the log, with no record of what was lost.
//!
//! Its owner or an issuer, for whom the rule is the same, freezes and opens it. Nothing is set at first. Each call may reach the log any number of times, however late.
//! Twice, any end of the log is lost. Tickets are left out, since `as_of` alone ends the old openings.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const FROZEN_STAYS: &str =
    "after a freeze, only an opening that was decided since allows a debit";
pub const CAN_OPEN: &str = "whoever froze it can open it";

const RESUMPTIONS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weakening {
    /// What the log has kept open stays open.
    NoFreeze,
    /// An opening need not have seen the last change.
    NoAsOf,
    /// An opening need not have seen the last resumption.
    OldOpeningsCount,
    /// Whoever opens `*` also lifts its own freezes.
    AllLiftsFreezes,
    /// It opens `*` before it has frozen again what it had frozen.
    NoRecords,
    /// A resumption freezes only what the kept log shows to have been set.
    OnlyWhatWasSet,
}

pub struct Accounts {
    /// How many entries are ever sequenced, kept or lost.
    pub entries: u8,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Call {
    Freeze,
    Open { as_of: u8 },
    OpenAll { as_of: u8 },
}

/// What a node has after one entry of the log. No offset is used twice.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Row {
    offset: u8,
    resumed_at: u8,
    /// Whether the account was frozen or opened last, and when.
    set: Option<(bool, u8)>,
    /// When `*` was last opened.
    reopened_at: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    log: Vec<Row>,
    clock: u8,
    calls: BTreeSet<Call>,
    resumptions: u8,
    /// The setter has been told of a freeze, and has not decided on an opening since.
    is_withheld: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Decide(Call),
    Sequence(Call),
    Resume { kept: usize },
}

impl State {
    fn row(&self) -> Row {
        *self.log.last().expect("the first entry is never lost")
    }
}

impl Accounts {
    fn lacks(&self, rule: Weakening) -> bool {
        self.weakening == Some(rule)
    }

    fn allows_debit(&self, row: Row) -> bool {
        let is_current = |at| row.resumed_at <= at || self.lacks(Weakening::NoFreeze);
        match row.set {
            Some((true, _)) => false,
            Some((false, at)) => is_current(at.max(row.reopened_at)),
            None => is_current(row.reopened_at) || self.lacks(Weakening::OnlyWhatWasSet),
        }
    }

    fn apply(&self, row: Row, call: Call, offset: u8) -> Option<Row> {
        let has_seen = |as_of, changed_at: Option<u8>| {
            (changed_at <= Some(as_of) || self.lacks(Weakening::NoAsOf))
                && (row.resumed_at <= as_of || self.lacks(Weakening::OldOpeningsCount))
        };
        let set = |is_frozen| Row { offset, set: Some((is_frozen, offset)), ..row };
        match call {
            Call::Freeze => Some(set(true)),
            Call::Open { as_of } => has_seen(as_of, row.set.map(|it| it.1)).then(|| set(false)),
            Call::OpenAll { as_of } => has_seen(as_of, None).then(|| {
                let set = row.set.filter(|_| !self.lacks(Weakening::AllLiftsFreezes));
                Row { offset, set, reopened_at: offset, ..row }
            }),
        }
    }
}

impl Model for Accounts {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { log: vec![Row::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (row, as_of) = (state.row(), state.row().offset);
        actions.extend([Call::Freeze, Call::Open { as_of }].map(Action::Decide));
        let is_as_recorded = !state.is_withheld || matches!(row.set, Some((true, _)));
        if is_as_recorded || self.lacks(Weakening::NoRecords) {
            actions.push(Action::Decide(Call::OpenAll { as_of }));
        }
        if state.clock < self.entries {
            actions.extend(state.calls.iter().copied().map(Action::Sequence));
            let cuts = (1..=state.log.len()).filter(|_| state.resumptions < RESUMPTIONS);
            actions.extend(cuts.map(|kept| Action::Resume { kept }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, offset) = (state.clone(), state.clock + 1);
        let row = match action {
            Action::Decide(call) => {
                state.calls.insert(call).then_some(())?;
                state.is_withheld &= !matches!(call, Call::Open { .. });
                return Some(state);
            }
            Action::Sequence(call) => {
                state.is_withheld |= call == Call::Freeze;
                self.apply(state.row(), call, offset)?
            }
            Action::Resume { kept } => {
                state.log.truncate(kept);
                state.resumptions += 1;
                Row { offset, resumed_at: offset, ..state.row() }
            }
        };
        state.log.push(row);
        Some(State { clock: offset, ..state })
    }

    fn format_step(&self, _: &State, action: Action) -> Option<String> {
        Some(format!("{action:?}"))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FROZEN_STAYS, |model: &Self, it: &State| {
                !(it.is_withheld && model.allows_debit(it.row()))
            }),
            Property::always(CAN_OPEN, |model: &Self, it: &State| {
                let opened =
                    model.apply(it.row(), Call::Open { as_of: it.row().offset }, it.clock + 1);
                opened.is_some_and(|it| model.allows_debit(it))
            }),
            Property::sometimes("it is open after two losses", |model: &Self, it: &State| {
                it.resumptions == RESUMPTIONS && model.allows_debit(it.row())
            }),
        ]
    }
}

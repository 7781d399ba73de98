//! Speculative execution by the mediator: verdicts from votes that are stamped but not yet committed.
//!
//! One committed request has two confirmers. One approves. The other's keys are in two hands, so it
//! both approves and rejects, and a rotation of its keys voids the approval unless that came first.
//! A leader may be replaced by one that has any part of its uncommitted entries. Previews may be lost,
//! repeated or reordered, and may come from a leader that was deposed long ago.
//!
//! An entry's timestamp is its index, so a new leader reuses every timestamp that it can. One mediator is
//! enough: replicas meet only in the log, each must keep both promises by itself, and one that restarts
//! is like one that has been slow to begin.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const FUNCTION_OF_THE_LOG: &str = "a sequenced verdict is what the votes before it decide";
pub const NOT_STRANDED: &str =
    "a mediator that has read the deciding vote has a verdict that counts";

/// One rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// The leader sequences a verdict whatever its premise.
    AnyPremise,
    /// It checks that its log reaches the premise's timestamp, but not that it is of the same epoch.
    AnyEpoch,
    /// The mediator joins previews that do not follow each other.
    AcrossGaps,
    /// It uses previews before its committed stream has reached the point at which they begin.
    Unanchored,
    /// The leader goes on with previews while a change to the registry is uncommitted.
    PreviewsPastRotation,
    /// The mediator keeps previews that it opened before it read a change to the registry.
    KeepsPastRotation,
    /// The mediator never decides again what it has decided early.
    DecidesOnce,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Item {
    /// A new leader's first entry.
    Blank,
    Approval,
    StolenApproval,
    Rejection,
    Rotation,
    Verdict(Decision),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Decision {
    Commit,
    Abort,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    epoch: u8,
    item: Item,
    is_previewed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Premise {
    epoch: u8,
    index: usize,
}

/// An unbroken run of previews. A vote that could not be opened is blank.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Run {
    first: Premise,
    items: Vec<Item>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Mediator {
    /// How many committed entries it has read.
    read: usize,
    run: Option<Run>,
    early: Option<Premise>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// By epoch. The last is the present leader's.
    logs: Vec<Vec<Entry>>,
    committed: usize,
    mediator: Mediator,
    /// An outbox sends these again to every leader.
    sent: BTreeSet<(Decision, Option<Premise>)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Stamp(Item),
    Commit,
    Elect { keeps: usize },
    Preview(Premise),
    Read { through: usize },
}

/// The decision, and the index of the vote that makes it.
fn decide(items: impl IntoIterator<Item = Item>) -> Option<(Decision, usize)> {
    let (mut has_approved, mut is_rotated) = ([false; 2], false);
    for (index, item) in items.into_iter().enumerate() {
        match item {
            Item::Approval => has_approved[0] = true,
            Item::StolenApproval if !is_rotated => has_approved[1] = true,
            Item::Rejection if !has_approved[1] => return Some((Decision::Abort, index)),
            Item::Rotation => is_rotated = true,
            _ => {}
        }
        if has_approved == [true; 2] {
            return Some((Decision::Commit, index));
        }
    }
    None
}

fn items(entries: &[Entry]) -> impl Iterator<Item = Item> {
    entries.iter().map(|entry| entry.item)
}

fn has(entries: &[Entry], item: Item) -> bool {
    items(entries).any(|it| it == item)
}

impl State {
    fn log(&self) -> &[Entry] {
        self.logs.last().expect("there is always a leader")
    }

    fn epoch(&self) -> u8 {
        self.logs.len() as u8 - 1
    }

    fn verdict(&self) -> Option<(Decision, usize)> {
        items(self.log()).enumerate().find_map(|(index, item)| match item {
            Item::Verdict(decision) => Some((decision, index)),
            _ => None,
        })
    }
}

pub struct Previews {
    pub epochs: u8,
    pub weakening: Option<Weakening>,
}

impl Previews {
    fn lacks(&self, rule: Weakening) -> bool {
        self.weakening == Some(rule)
    }

    /// The verdicts that the present leader would sequence.
    fn acceptable(&self, state: &State) -> impl Iterator<Item = Decision> {
        let holds = |premise: Premise| {
            let is_same = |it: &Entry| it.epoch == premise.epoch || self.lacks(Weakening::AnyEpoch);
            state.log().get(premise.index).is_some_and(is_same) || self.lacks(Weakening::AnyPremise)
        };
        state.sent.iter().filter(move |(_, premise)| premise.is_none_or(holds)).map(|it| it.0)
    }

    fn stamp(&self, state: &mut State, item: Item) {
        let is_changing =
            item == Item::Rotation || has(&state.log()[state.committed..], Item::Rotation);
        let is_previewed = !is_changing || self.lacks(Weakening::PreviewsPastRotation);
        let epoch = state.epoch();
        state.logs[usize::from(epoch)].push(Entry { epoch, item, is_previewed });
    }

    fn preview(&self, state: &mut State, at: Premise) {
        let is_rotated = has(&state.log()[..state.mediator.read], Item::Rotation);
        let item = match state.logs[usize::from(at.epoch)][at.index].item {
            Item::StolenApproval if is_rotated => Item::Blank,
            // A preview holds nothing but votes.
            Item::Rotation | Item::Verdict(_) => Item::Blank,
            vote => vote,
        };
        let follows = |run: &Run| {
            let next = run.first.index + run.items.len();
            let skips = at.index > next && self.lacks(Weakening::AcrossGaps);
            run.first.epoch == at.epoch && (at.index == next || skips)
        };
        let run = state.mediator.run.take().filter(follows);
        let mut run = run.unwrap_or(Run { first: at, items: Vec::new() });
        run.items.resize(at.index - run.first.index, Item::Blank);
        run.items.push(item);
        state.mediator.run = Some(run);
    }

    fn read(&self, state: &mut State, through: usize) {
        let (log, mediator) = (state.log().to_vec(), &mut state.mediator);
        let from = std::mem::replace(&mut mediator.read, through);
        if has(&log[from..through], Item::Rotation) && !self.lacks(Weakening::KeepsPastRotation) {
            mediator.run = None;
        }
        mediator.run.take_if(|run| run.first.index + run.items.len() <= through);
        let Some((decision, index)) = decide(items(&log[..through])).filter(|it| it.1 >= from)
        else {
            return;
        };
        // A batch names only the epoch in which it ends.
        let is_confirmed = |early| {
            early == Premise { epoch: log[through - 1].epoch, index }
                || self.lacks(Weakening::DecidesOnce)
        };
        if !mediator.early.is_some_and(is_confirmed) {
            state.sent.insert((decision, None));
        }
    }

    fn foresee(&self, state: &mut State) -> Option<()> {
        let Mediator { read, run, early } = &state.mediator;
        let (Run { first, items: previewed }, known) = (run.as_ref()?, &state.log()[..*read]);
        let is_anchored = first.index <= *read || self.lacks(Weakening::Unanchored);
        let is_new = early.is_none_or(|it| it.epoch != first.epoch);
        (is_anchored && is_new && known.last()?.epoch == first.epoch).then_some(())?;
        let ahead = (*read..first.index + previewed.len())
            .map(|index| index.checked_sub(first.index).map_or(Item::Blank, |it| previewed[it]));
        // Previewed votes were opened as they came, so only committed ones can still be void.
        let is_void = |(index, item): &(usize, Item)| {
            *item == Item::Rotation
                || (*item == Item::StolenApproval && has(&known[..*index], Item::Rotation))
        };
        let opened =
            items(known).enumerate().map(|it| if is_void(&it) { Item::Blank } else { it.1 });
        let (decision, index) = decide(opened.chain(ahead)).filter(|it| it.1 >= *read)?;
        let premise = Premise { epoch: first.epoch, index };
        state.mediator.early = Some(premise);
        state.sent.insert((decision, Some(premise)));
        Some(())
    }
}

impl Model for Previews {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let logs = vec![vec![Entry { epoch: 0, item: Item::Blank, is_previewed: false }]];
        let mediator = Mediator { read: 1, run: None, early: None };
        vec![State { logs, committed: 1, mediator, sent: BTreeSet::new() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let log = state.log();
        // A verdict that is stamped and then lost might as well not have been stamped.
        if state.verdict().is_some() {
            return;
        }
        let sent = [Item::Approval, Item::StolenApproval, Item::Rejection, Item::Rotation];
        let unsequenced = sent.into_iter().filter(|item| !has(log, *item));
        let verdicts = self.acceptable(state).map(Item::Verdict);
        actions.extend(unsequenced.chain(verdicts).map(Action::Stamp));
        actions.extend((state.committed < log.len()).then_some(Action::Commit));
        if state.epoch() + 1 < self.epochs {
            actions.extend((state.committed..=log.len()).map(|keeps| Action::Elect { keeps }));
        }
        for (epoch, log) in (0..).zip(&state.logs) {
            let unread = log.iter().enumerate().skip(state.mediator.read);
            let own = unread.filter(|(_, it)| it.epoch == epoch && it.is_previewed);
            actions.extend(own.map(|(index, _)| Action::Preview(Premise { epoch, index })));
        }
        let unread = state.mediator.read + 1..=state.committed;
        actions.extend(unread.map(|through| Action::Read { through }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Stamp(item) => self.stamp(&mut next, item),
            Action::Commit => next.committed += 1,
            Action::Elect { keeps } => {
                // A leader stamps nothing until it has committed all that it has.
                next.logs.push(state.log()[..keeps].to_vec());
                next.committed = keeps;
                self.stamp(&mut next, Item::Blank);
            }
            Action::Preview(at) => self.preview(&mut next, at),
            Action::Read { through } => self.read(&mut next, through),
        }
        self.foresee(&mut next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FUNCTION_OF_THE_LOG, |_, state: &State| {
                state.verdict().is_none_or(|(decision, index)| {
                    decide(items(&state.log()[..index])).is_some_and(|it| it.0 == decision)
                })
            }),
            Property::always(NOT_STRANDED, |model: &Self, state: &State| {
                decide(items(&state.log()[..state.mediator.read])).is_none()
                    || model.acceptable(state).next().is_some()
            }),
            Property::sometimes(
                "a verdict is stamped before any vote commits",
                |_, state: &State| state.verdict().is_some() && state.committed == 1,
            ),
            Property::sometimes("an early commit gives way to an abort", |_, state: &State| {
                state.sent.iter().any(|it| it.0 == Decision::Commit)
                    && state.verdict().is_some_and(|it| it.0 == Decision::Abort)
            }),
        ]
    }

    fn format_step(&self, state: &State, action: Action) -> Option<String> {
        Some(match action {
            Action::Stamp(item) => {
                format!("leader {} stamps {item:?} at {}", state.epoch(), state.log().len())
            }
            Action::Commit => format!("entry {} commits", state.committed),
            Action::Elect { keeps } => format!("a new leader keeps the entries before {keeps}"),
            Action::Preview(Premise { epoch, index }) => {
                format!("the mediator gets leader {epoch}'s preview of entry {index}")
            }
            Action::Read { through } => format!("it reads the committed entries before {through}"),
        })
    }
}

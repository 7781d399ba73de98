//! The sequencer's restart rule, on top of Raft.
//!
//! Raft assumes that a disk never forgets. Ours may be wiped or rolled back, and its replica cannot
//! tell, so after *every* start:
//!
//! 1. It ignores Raft until every other replica has answered a fresh nonce, and then a second one,
//!    with its term and last synced entry. Replicas answer even while they are recovering.
//! 2. Whoever answers draws a line: no Raft message from before it passes between the two, in either
//!    direction, and a leader forgets how far the asker had got.
//! 3. The asker adopts the highest term of either round, counts itself as having voted in it, and
//!    takes the greatest entry of the second as its *floor*.
//! 4. While below the floor it does not campaign, and votes for no log that is below it too. It may
//!    ask everybody again, and replace the floor.
//! 5. A disk that knows that it is damaged is *suspect* until it reaches a floor. A round that finds
//!    a majority suspect *halts* the asker, which ignores Raft and asks again.
//! 6. An operator may then stop all replicas, and *choose* the one with the greatest log. That one adds
//!    an entry of a new term, and until it is elected its answers let a round pass.
//! 7. Of four or more, an operator may *retire* one, which may well go on running. The order spreads with every
//!    message. Whoever has it begins its rounds again, leaves that replica out of them, counts it as
//!    suspect, and exchanges no more messages with it.
//! 8. Replicas remember the last committed entry that each disk has had, its *mark*, and pass all marks
//!    on in their answers. A disk that is behind its mark after a start is suspect. A round is repeated
//!    if it shows that of a disk whose replica did not yet know.
//!
//! A disk is *damaged* from when it loses anything that it had synced, until its replica has been
//! answered and has synced a log that reaches the floor. Either one at a time is, without knowing it,
//! or [several](Bounds::suspects) are, and know it, or [several](Bounds::remembers) are old, and a survivor
//! remembered a mark beyond each before any of them started. Crashes and damage are otherwise unlimited.
//! Pre-voting is left out, as it only holds back elections that are tried here.
//! Of three replicas, a follower also commits what it and its leader have both synced.

mod liveness;
mod state;
mod step;

use stateright::{Model, Property};

use self::state::{MAX_DELAYED, MAX_ENTRIES, MAX_REPLICAS, Message, Role, State};
use self::step::{Action, Reply};

pub const ONE_LEADER: &str = "a term has at most one leader";
pub const NOTHING_LOST: &str = "no committed entry is lost or changed";
pub const NO_FALSE_COMMIT: &str = "a replica takes only committed entries for committed";
pub const GIVES_UP_THE_LEAST: &str = "an operator gives up no committed entry that any disk has";
pub const ELECTS_AGAIN: &str = "once faults stop, a new leader can commit on every replica";
pub const CATCHES_UP: &str =
    "once faults stop, a sitting leader can bring every replica up to date";

/// How much may happen.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value_t = 3)]
    pub replicas: u8,
    #[arg(long, default_value_t = 2)]
    pub terms: u8,
    #[arg(long, default_value_t = 1)]
    pub entries: u8,
    /// How many messages may be delayed at once. All others arrive promptly, or are lost.
    #[arg(long, default_value_t = 1)]
    pub delayed: u8,
    /// How many replicas may be down or recovering at once.
    #[arg(long, default_value_t = 5)]
    pub recovering: u8,
    /// How many may be part of the way through a round of answers at once.
    #[arg(long, default_value_t = 1)]
    pub asking: u8,
    /// How many disks may be damaged at once, each knowing that it is. With none, one may be unawares.
    #[arg(long, default_value_t = 0)]
    pub suspects: u8,
    /// Whether an operator may retire a replica.
    #[arg(long)]
    pub retires: bool,
    /// Whether marks are remembered. They travel at once, so no message may be delayed.
    #[arg(long)]
    pub remembers: bool,
}

/// One part of the rule, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// One answer of two will do, or three of four.
    OneAnswerFewer,
    /// It votes and campaigns by its own log alone.
    NoFloor,
    /// It does not count itself as having voted in the term that it adopts.
    VoteInAdoptedTerm,
    /// An answer to an earlier question counts.
    NoNonce,
    /// A leader that is asked does not forget how far the asker had got.
    KeepProgress,
    /// A floor stands until it is reached.
    NeverAskAgain,
    /// The floor comes from the same round that draws the lines.
    OneRound,
    /// What the asker sent before its restart may still arrive after it has been answered.
    HearEarlierRun,
    /// What was sent to the asker before the answer may still arrive after it.
    ReachLaterRun,
    /// The next disk may be damaged as soon as the last one's replica has been answered.
    SoundOnceAnswered,
    /// The terms that the first round reports are not used.
    TermFromSecondRound,
    /// A retired replica is left out of rounds, but is still heard and spoken to.
    NoFence,
    /// A round passes however many disks are suspect.
    NeverHalt,
    /// A disk stops being suspect when its replica starts again.
    SuspectUntilRestart,
    /// The operator may choose any replica.
    ChooseAnyLog,
    /// A disk that is behind its mark is not suspect.
    IgnoreMarks,
    /// A round counts though one who answered did not yet know that its disk is old.
    BelieveTheUnaware,
}

#[derive(Clone, Copy, Debug)]
pub struct Restart {
    bounds: Bounds,
    weakening: Option<Weakening>,
    /// How often an operator may resume the log.
    resumptions: u8,
}

impl Restart {
    /// # Panics
    /// If the bounds are more than a state has room for.
    pub fn new(bounds: Bounds, weakening: Option<Weakening>) -> Self {
        assert!((3..=MAX_REPLICAS).contains(&bounds.replicas.into()), "3 to 5 replicas");
        assert!(usize::from(bounds.entries) < MAX_ENTRIES, "at most 3 entries");
        let is_small = bounds.entries == 1 && bounds.terms <= 2;
        let loses_most = bounds.remembers || 2 * bounds.suspects >= bounds.replicas;
        assert!(is_small || !loses_most, "no room for an operator");
        assert!(!bounds.remembers || bounds.delayed == 0, "marks are never delayed");
        assert!(usize::from(bounds.delayed) <= MAX_DELAYED, "at most 3 delayed messages");
        assert!(bounds.terms <= 6, "at most 6 terms");
        // With marks, a resumption is tried only to show that a halt can be ended.
        Self { bounds, weakening, resumptions: (!bounds.remembers).into() }
    }

    fn after(&self, state: &State, action: Action) -> State {
        let mut next = *state;
        self.apply(&mut next, action);
        if next == *state { next } else { next.sorted(self.bounds.replicas.into()) }
    }
}

impl Model for Restart {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.ids().for_each(|id| self.initiatives(state, id, actions));
        self.network(state, actions);
        self.ids().for_each(|id| self.faults(state, id, actions));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        Some(self.after(state, action)).filter(|next| next != state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        let asking = state.replicas.iter().filter(|it| it.round.is_some() && it.heard.contains(&1));
        asking.count() <= self.bounds.asking.into() && state.recovering() <= self.bounds.recovering
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State| !state.two_leaders),
            Property::always(NOTHING_LOST, |model: &Self, state: &State| {
                let on_disk = state.replicas.iter().any(|it| it.log.starts_with(state.committed))
                    || model.has_lost_a_majority(state);
                let mut leaders = state.replicas.iter().filter(|replica| {
                    replica.role == Role::Leader && replica.term >= state.committed.last_term()
                });
                on_disk && leaders.all(|leader| leader.log.starts_with(state.committed))
            }),
            Property::always(NO_FALSE_COMMIT, |_, state: &State| !state.false_commit),
            Property::always(GIVES_UP_THE_LEAST, |_, state: &State| !state.gave_up_too_much),
            Property::always(ELECTS_AGAIN, Self::can_elect_and_commit),
            Property::always(CATCHES_UP, Self::can_catch_up),
            Property::sometimes(
                "all that may restart do, and one has lost a commit",
                |model: &Self, state: &State| {
                    state.recovering() == model.bounds.recovering.min(model.bounds.replicas)
                        && state
                            .replicas
                            .iter()
                            .any(|it| it.damaged && !it.log.starts_with(state.committed))
                },
            ),
        ]
    }

    fn format_step(&self, state: &State, action: Action) -> Option<String> {
        let name = |id: u8| char::from(state.names.0[usize::from(id)]);
        let message = |it: Message| format!("{} -> {} {:?}", name(it.from), name(it.to), it.body);
        Some(match action {
            Action::Campaign(id) => format!("{} campaigns", name(id)),
            Action::Propose(id) => format!("{} appends an entry", name(id)),
            Action::Sync(id) => format!("{} syncs", name(id)),
            Action::Choose(id) => format!("an operator resumes the log from {}", name(id)),
            Action::Retire(id, told) => {
                format!("an operator retires {} at {}", name(id), name(told))
            }
            Action::Gossip(id, to) => format!("{} tells {} its marks", name(id), name(to)),
            Action::AskAgain(id) => format!("{} asks again", name(id)),
            Action::Deliver(it, Reply::Arrives) => message(it),
            Action::Deliver(it, Reply::Delayed) => format!("{}; the reply is delayed", message(it)),
            Action::Deliver(it, Reply::Lost) => format!("{}; the reply is lost", message(it)),
            Action::Delay(it) => format!("delayed: {}", message(it)),
            Action::Lose(it) => format!("lost: {}", message(it)),
            Action::Crash(id) => format!("{} restarts", name(id)),
            Action::Damage(id, term, log) => {
                format!("{} restarts on a disk with term {term} and log {log:?}", name(id))
            }
        })
    }
}

//! What must be true of everything that honest participants show, however they read the log.

use stateright::Property;

use super::participant::{Outcome, Participant};
use super::scenario::Set;
use super::{Ballot, Commit, DECISION_TICKS, Decision, Entry, State};

pub const ALL_OR_NOTHING: &str = "a trade commits, whole, at all of its confirmers or at none";
pub const NO_DOUBLE_SPEND: &str = "no contract is consumed twice";
pub const ONE_OUTCOME: &str = "an id has one outcome";
pub const VERDICT_STANDS: &str = "a sequenced commit verdict is never shown aborted";
pub const EVERYTHING_ENDS: &str =
    "by its deadline a trade has an outcome at every confirmer, and no locks";
pub const SAME_VOTES: &str = "a replica or a replay casts the same votes";

pub(super) fn all() -> Vec<Property<Commit>> {
    vec![
        Property::always(ALL_OR_NOTHING, all_or_nothing),
        Property::always(NO_DOUBLE_SPEND, no_double_spend),
        Property::always(ONE_OUTCOME, one_outcome),
        Property::always(VERDICT_STANDS, verdict_stands),
        Property::always(EVERYTHING_ENDS, everything_ends),
        Property::always(SAME_VOTES, same_votes),
        Property::sometimes("one trade aborts and the next commits", |model: &Commit, state| {
            model.readers(state).any(|reader| {
                matches!(reader.shown[..], [first, second, ..] if !first.committed && second.committed)
            })
        }),
    ]
}

fn shown<'a>(readers: &'a [Participant]) -> impl Iterator<Item = Outcome> + 'a {
    readers.iter().flat_map(|reader| reader.shown.iter().copied())
}

fn all_or_nothing(model: &Commit, state: &State) -> bool {
    let readers: Vec<_> = model.readers(state).collect();
    readers.iter().all(|reader| !reader.lost_the_truth)
        && shown(&readers).filter(|it| it.committed).all(|Outcome { request, view, .. }| {
            readers.iter().all(|reader| {
                let whole = Outcome { request, view: view.tree.view(reader.me), committed: true };
                let is_confirmer = view.tree.confirmers().has(reader.me);
                let own = reader.shown.iter().filter(|it| it.request == request);
                !is_confirmer || own.eq([&whole])
            })
        })
}

fn no_double_spend(model: &Commit, state: &State) -> bool {
    model.readers(state).all(|reader| !reader.spent_twice)
}

/// A hostile host can use one id with two sets of recipients that have no honest member in common,
/// and nobody can know. So its ids have one outcome at each node, and an honest host's everywhere.
fn one_outcome(model: &Commit, state: &State) -> bool {
    let readers: Vec<_> = model.readers(state).collect();
    readers.iter().all(|reader| {
        reader.shown.iter().all(|one| {
            let hostile = model.bounds.scenario.is_hostile(one.view.tree.host());
            let mut others = shown(if hostile { std::slice::from_ref(reader) } else { &readers });
            others.all(|other| {
                other.view.tree.id() != one.view.tree.id()
                    || (other.request, other.committed) == (one.request, one.committed)
            })
        })
    })
}

fn verdict_stands(model: &Commit, state: &State) -> bool {
    model.readers(state).flat_map(|reader| reader.shown).all(
        |Outcome { request, view, committed }| {
            let commit = Entry::Verdict { request, root: view.tree, decision: Decision::Commit };
            committed == state.log.contains(&commit)
        },
    )
}

/// Time can always move on, so a bound in sequencer time is all the liveness that there is to check.
fn everything_ends(model: &Commit, state: &State) -> bool {
    let now = state.now();
    model.readers(state).all(|reader| {
        let mut overdue =
            (0..).zip(model.sequenced(state)).filter(|(_, (at, _))| now > at + DECISION_TICKS);
        overdue.all(|(request, (_, sent))| {
            let is_owed = sent.recipients().has(reader.me)
                && !model.bounds.scenario.is_hostile(sent.vouched.host());
            let is_shown = reader.shown.iter().any(|it| it.request == request);
            (is_shown || !is_owed) && reader.open.iter().all(|it| it.request != request)
        })
    })
}

fn same_votes(model: &Commit, state: &State) -> bool {
    let readers: Vec<_> = model.readers(state).collect();
    let cast = |reader: &Participant, approving: bool| -> Set {
        let votes =
            reader.votes.iter().filter(|it| matches!(it.1, Ballot::Approve(_)) == approving);
        votes.map(|(request, _)| *request).collect()
    };
    readers.iter().all(|one| {
        let mut twins = readers.iter().filter(|other| other.me == one.me);
        twins.all(|other| !cast(one, true).meets(cast(other, false)))
    })
}

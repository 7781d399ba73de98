//! Runs a model, and turns what the checker found into something that a person can read.

use std::collections::HashSet;
use std::fmt::{self, Debug};
use std::hash::Hash;
use std::num::NonZero;
use std::sync::{Mutex, PoisonError};
use std::thread;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

const MAX_THREADS: usize = 8;

/// Tests run side by side, and their searches together would take every core and much memory.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

/// What a search found.
pub struct Report {
    pub states: usize,
    /// The search ends at the first broken promise. Without one, it has visited every state.
    pub counter_example: Option<CounterExample>,
    /// Situations that the model must be able to reach, lest its promises hold vacuously, and did not.
    pub never_reached: Vec<&'static str>,
}

/// A history that breaks a promise.
pub struct CounterExample {
    pub promise: &'static str,
    pub steps: Vec<String>,
}

/// Holds every reachable state to every promise.
pub fn check<M>(model: M) -> Report
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    search(model, HasDiscoveries::AnyFailures, None)
}

/// Looks for a history that breaks one promise, whatever else breaks on the way.
pub fn refute<M>(model: M, promise: &'static str) -> Report
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    search(model, HasDiscoveries::AnyOf([promise].into()), Some(promise))
}

fn search<M>(model: M, until: HasDiscoveries, only: Option<&'static str>) -> Report
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let _turn = ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner);
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
    let checker = model.checker().threads(threads).finish_when(until).spawn_bfs().join();
    let model = checker.model();
    let mut found = checker.discoveries();
    let mut report = Report {
        states: checker.unique_state_count(),
        counter_example: None,
        never_reached: Vec::new(),
    };
    for property in model.properties() {
        let wanted = only.is_none_or(|promise| promise == property.name);
        match (property.expectation, found.remove(property.name)) {
            (Expectation::Sometimes, None) => report.never_reached.push(property.name),
            (Expectation::Always, Some(path)) if wanted => {
                let steps = path.into_vec().into_iter();
                let steps = steps.filter_map(|(state, action)| model.format_step(&state, action?));
                let example = CounterExample { promise: property.name, steps: steps.collect() };
                report.counter_example.get_or_insert(example);
            }
            _ => {}
        }
    }
    report
}

/// Whether any path from `start` leads to a state that meets `goal`.
pub(crate) fn reaches<S: Clone + Eq + Hash>(
    start: S,
    successors: impl Fn(&S) -> Vec<S>,
    goal: impl Fn(&S) -> bool,
) -> bool {
    let mut seen = HashSet::from([start.clone()]);
    let mut pending = vec![start];
    while let Some(state) = pending.pop() {
        if goal(&state) {
            return true;
        }
        pending.extend(successors(&state).into_iter().filter(|next| seen.insert(next.clone())));
    }
    false
}

impl Report {
    /// Every promise held in every state, and not for want of anything happening.
    pub fn holds(&self) -> bool {
        self.counter_example.is_none() && self.never_reached.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(CounterExample { promise, steps }) = &self.counter_example else {
            write!(f, "no promise is broken in any of {} states", self.states)?;
            return self.never_reached.iter().try_for_each(|it| write!(f, "\nnever reached: {it}"));
        };
        write!(f, "broken, after {} states: {promise}", self.states)?;
        (1..).zip(steps).try_for_each(|(number, step)| write!(f, "\n{number:4}. {step}"))
    }
}

//! The alarm that a node raises when it has refused something of another format version.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use base::version::Mismatch;
use parking_lot::Mutex;

/// How long a refusal keeps the alarm raised. Whatever was refused is tried again sooner.
const ALARM_LASTS: Duration = Duration::from_secs(15);
const MAX_REFUSALS_SHOWN: usize = 3;

/// The latest refusal of each thing. A process is one node, so it has one list.
static REFUSALS: Mutex<BTreeMap<String, (Instant, Mismatch)>> = Mutex::new(BTreeMap::new());

pub trait RaiseAlarm {
    /// Raises the node's alarm for a while, for a refusal after which the node carries on.
    fn raise_alarm(&self);
}

impl RaiseAlarm for Mismatch {
    fn raise_alarm(&self) {
        let mut refusals = recent_refusals();
        if refusals.insert(self.what.clone(), (Instant::now(), self.clone())).is_none() {
            tracing::error!(code = Self::CODE, what = self.sentence(), "alarm raised");
        }
    }
}

/// The text of the alarm, if it is raised.
pub fn text() -> Option<String> {
    let refusals = recent_refusals();
    let shown = refusals.values().take(MAX_REFUSALS_SHOWN).map(|(_, refusal)| refusal);
    let others = refusals.len().saturating_sub(MAX_REFUSALS_SHOWN);
    let others = (others > 0).then(|| format!("the log names {others} more"));
    shown.map(|it| it.sentence()).chain(others).reduce(|all, next| format!("{all}; {next}"))
}

fn recent_refusals() -> parking_lot::MutexGuard<'static, BTreeMap<String, (Instant, Mismatch)>> {
    let mut refusals = REFUSALS.lock();
    refusals.retain(|_, (at, _)| at.elapsed() < ALARM_LASTS);
    refusals
}

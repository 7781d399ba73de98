//! What a mediator tells its operator. It alone sees every trade and every missing vote, so these
//! are the figures of the whole ledger.

use std::sync::LazyLock;
use std::time::Duration;

use shell::metrics::{self, Counter, Gauge, Labelled};
use shell::{Alarm, Health};
use stream::{MemberId, Timestamp};

use crate::Mediator;

/// In sequencer time, so that batches are the clock and no timer wakes an idle node. Each time
/// costs 0.2 ms for a thousand members, during which no vote is counted.
const VITALS_EVERY: Duration = Duration::from_secs(1);

static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    commits: metrics::counter("mediator_commits", "Verdicts to commit"),
    aborts: metrics::counter("mediator_aborts", "Verdicts to abort"),
    early: metrics::counter(
        "mediator_early_verdicts",
        "Verdicts sent before their votes had synced",
    ),
    timeouts: metrics::counter("mediator_timeouts", "Requests whose deadline passed undecided"),
    missed_votes: Labelled::new("member_missed_votes", "Votes not there by the deadline", "member"),
    silent: Labelled::new("member_silent", "Whether its new trades are turned away", "member"),
    overloaded: Labelled::new("member_overloaded", "Whether its senders are slowed", "member"),
});

struct Metrics {
    commits: Counter,
    aborts: Counter,
    early: Counter,
    timeouts: Counter,
    missed_votes: Labelled<Counter>,
    silent: Labelled<Gauge>,
    overloaded: Labelled<Gauge>,
}

pub struct Vitals {
    due_at: Timestamp,
}

impl Vitals {
    pub fn new() -> Self {
        LazyLock::force(&METRICS);
        Self { due_at: Timestamp::ZERO }
    }

    pub fn take_if_due(&mut self, core: &mut Mediator, link: &link::Sender, health: &mut Health) {
        let offset = core.offset();
        if offset < self.due_at {
            return;
        }
        self.due_at = offset.plus(VITALS_EVERY);
        health.lag_ms = Some(link.lag(offset).as_millis() as u64);
        health.set_alarm(Alarm::NodeSlow, link.limp().map(|limp| limp.to_string()));
        health.in_flight = Some(core.in_flight() as u64);

        let counts = core.take_counts();
        METRICS.commits.inc_by(counts.commits);
        METRICS.aborts.inc_by(counts.aborts);
        METRICS.early.inc_by(counts.early);
        METRICS.timeouts.inc_by(counts.timeouts);

        let (liveness, overloaded) = (link.liveness(), link.overloaded());
        health.silent.clear();
        for (id, member) in core.roster().members.iter().filter(|it| *it.0 != MemberId::MEDIATOR) {
            let missed = counts.missed_votes.get(id).copied().unwrap_or(0);
            METRICS.missed_votes.of(&member.name).inc_by(missed);
            METRICS.overloaded.of(&member.name).set(overloaded.contains(id).into());
            let silent = METRICS.silent.of(&member.name);
            // Without a leader nobody knows, and an alert must not end for that.
            if let Some(liveness) = &liveness {
                silent.set((!liveness.has(*id)).into());
                health.silent.extend((!liveness.has(*id)).then(|| member.name.clone()));
            }
        }
    }
}

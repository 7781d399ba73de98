//! What a participant tells its operator: counts as things happen, and its vitals now and then.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use ledger::{Code, Offset, Outcome, Problem};
use participant::Participant;
use participant::snapshot::submissions::admission::code_of;
use participant::state::schema::OfferKey;
use shell::Alarm;
use shell::metrics::{self, Counter, Gauge, Histogram, Labelled};
use store::StoreError;
use stream::{AdmissionError, MemberId};

use crate::frozen_parties::FrozenParties;
use crate::shared::Shared;

/// In sequencer time, so that batches are the clock and no timer wakes an idle node.
const VITALS_EVERY: Duration = Duration::from_millis(250);
/// A shorter silence is a hiccup, which the clients' retries ride out.
const ALARM_AFTER: Duration = Duration::from_secs(1);

pub static METRICS: LazyLock<Metrics> = LazyLock::new(Metrics::new);

pub struct Metrics {
    committed: Counter,
    aborted: Labelled<Counter>,
    decision: Histogram,
    refused: Labelled<Counter>,
    stopped: Labelled<Counter>,
    pub backup: Histogram,
    /// These three are of a busy node's batches.
    pub queueing: Histogram,
    pub deciding: Histogram,
    pub booking: Histogram,
    pub quota_bytes: Counter,
    pub core_has_own_thread: Gauge,
    pub api_uses_workers: Gauge,
}

impl Metrics {
    fn new() -> Self {
        let metrics = Self {
            committed: metrics::counter("trades_committed", "Trades of its parties that committed"),
            aborted: Labelled::new("trades_aborted", "Those that aborted", "code"),
            decision: metrics::histogram("decision_seconds", "From sequenced to decided"),
            refused: Labelled::new("calls_refused", "Calls that ended in an error", "code"),
            stopped: Labelled::new("admission_stops", "Calls held or refused, at each try", "code"),
            quota_bytes: metrics::counter("quota_bytes", "What it has sent against its quota"),
            backup: metrics::histogram("backup_step_seconds", "To store one part of a backup"),
            queueing: metrics::histogram("batch_queueing_seconds", "From read to begun"),
            deciding: metrics::histogram("batch_deciding_seconds", "From begun to decided"),
            booking: metrics::histogram("batch_booking_seconds", "From decided to shown"),
            api_uses_workers: metrics::gauge("api_uses_workers", "1 while its API is busy"),
            core_has_own_thread: metrics::gauge("core_has_own_thread", "1 while it is busy"),
        };
        // A rate misses the first count of a series that was not there before.
        for code in [Code::TimedOut, Code::Contended, Code::Malformed] {
            metrics.aborted.of(code.as_str());
        }
        for code in Code::ALL.iter().filter(|it| it.retryable() || **it == Code::Unauthenticated) {
            metrics.refused.of(code.as_str());
        }
        for code in [Code::NodeSilent, Code::Overloaded, Code::QuotaExceeded] {
            metrics.stopped.of(code.as_str());
        }
        metrics
    }

    pub fn count_outcomes(&self, outcomes: &[(Outcome, Duration)]) {
        for (outcome, wait) in outcomes {
            self.decision.observe(wait.as_secs_f64());
            match outcome {
                Outcome::Committed => self.committed.inc(),
                Outcome::Aborted(code) => self.aborted.of(code.as_str()).inc(),
            };
        }
    }
}

/// Counts a problem on its way to a client.
pub fn refused(problem: Problem) -> Problem {
    METRICS.refused.of(problem.code.as_str()).inc();
    problem
}

/// Counts a call that admission control has stopped. Its client is not told if the node then holds it.
pub fn count_stop(shut: &AdmissionError) {
    if !matches!(shut, AdmissionError::Deferred(_)) {
        METRICS.stopped.of(code_of(*shut).as_str()).inc();
    }
}

#[derive(Default)]
pub struct Vitals {
    due_at: Offset,
    mediators_silent_since: Option<Offset>,
    logged_disputes: BTreeSet<OfferKey>,
    frozen_parties: FrozenParties,
}

impl Vitals {
    /// Logs each disputed offer once, and returns the alarm for those that still call for it.
    fn name_disputes(&mut self, core: &Participant) -> Result<Option<String>, StoreError> {
        let mut count = 0;
        for (key, is_current) in core.disputed_offers()? {
            count += usize::from(is_current);
            if self.logged_disputes.insert(key.clone()) {
                let (code, party, number) = (Alarm::OffersDiffer.code(), key.0, key.1.0);
                tracing::error!(code, %party, number, is_current, "a twin, or this node before, has dealt with an offer otherwise");
            }
        }
        Ok((count > 0)
            .then(|| format!("offers that differ from a twin's or from what this node had confirmed: {count}; the log names them")))
    }

    pub fn take_if_due(
        &mut self,
        core: &Participant,
        link: &link::Sender,
        shared: &Shared,
    ) -> Result<(), StoreError> {
        let offset = core.position().offset;
        if offset < self.due_at && core.missing_legs().is_none() {
            return Ok(());
        }
        self.due_at = offset.plus(VITALS_EVERY);
        let now = link.log_time().max(offset);
        let is_silent = link.liveness().map(|it| !it.has(MemberId::MEDIATOR));
        self.mediators_silent_since =
            (is_silent == Some(true)).then(|| self.mediators_silent_since.unwrap_or(now));
        let alarm = self.mediators_silent_since.filter(|since| now.since(*since) >= ALARM_AFTER);
        let alarm = alarm.map(|_| "no mediator is keeping up, so no trade is decided".to_owned());
        let theft = core.keys_stolen_by()?.map(|requested_at| {
            format!("somebody else approved the request at {requested_at} with this member's keys; rotate them")
        });
        let disputes = self.name_disputes(core)?;
        let frozen = self.frozen_parties.alarm(core);
        shared.note(|health| {
            health.lag_ms = Some(link.lag(offset).as_millis() as u64);
            health.in_flight = Some(core.in_flight() as u64);
            health.set_alarm(Alarm::NodeSlow, link.limp().map(|limp| limp.to_string()));
            health.set_alarm(Alarm::KeysStolen, theft);
            health.set_alarm(Alarm::OffersDiffer, disputes);
            health.set_alarm(Alarm::AccountsFrozen, frozen);
            // The alarm outlasts this link, so only word of a mediator clears it.
            if alarm.is_some() || is_silent == Some(false) {
                health.set_alarm(Alarm::NoMediator, alarm);
            }
        });
        Ok(())
    }
}

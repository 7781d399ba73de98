//! The leader's notes of its head, by which the object store [vouches](super::audit) for the log after a restart.
//!
//! **Invariant.** A note is begun every second, with the head of that moment, and waits for no other job. So the store's
//! latest is recent enough while each takes less than [`PROMPT`], and the leader raises an alarm if they do not.

use std::collections::BTreeMap;
use std::time::Duration;

use shell::Alarm;
use stream::{Position, Run, Timestamp};

use crate::Output;
use crate::archive::{self, NotedLog, Task};
use crate::lineage;
use crate::replica::Replica;

pub(super) const NOTE_EVERY: Duration = Duration::from_secs(1);
/// How far the log may have run beyond a note that vouches for it.
pub(super) const NOTE_LAG: Duration = Duration::from_secs(3);
const PROMPT: Duration = NOTE_LAG.saturating_sub(NOTE_EVERY);
/// Enough for prompt notes, and for one that hangs.
const MAX_IN_FLIGHT: usize = 3;
/// A pause of the leader's own, or one slow request, is no cause for an alarm.
const ALARM_AFTER: Duration = Duration::from_secs(5);
/// A store that has taken no note of a run that has lasted so long counts as away.
const WAIT_FOR_FIRST_NOTE: Duration = Duration::from_secs(5);
const RETRY_FIRST_NOTE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Noting {
    /// By name, when each was begun, and the run of its head.
    in_flight: BTreeMap<Timestamp, (Duration, Run)>,
    /// The last that was begun.
    begun: Option<(Duration, Timestamp)>,
    /// The name of the last that it or the leader has stored. It spares the next a reading of all.
    pub latest: Option<Timestamp>,
    /// The run of the last that this replica has stored.
    run: Option<Run>,
    /// When it began the first since the last that was prompt.
    unprompt_since: Option<Duration>,
    /// Why the last attempt stored none.
    problem: Option<String>,
    tending: Tending,
}

/// The job that follows each note, and takes as long as a listing does.
#[derive(Default)]
struct Tending {
    is_due: bool,
    /// The head with which the one that is out began.
    began_at: Option<Timestamp>,
    /// The same for the last that has found nothing against the log, since this replica began to lead.
    passed_at: Option<Timestamp>,
    problem: Option<String>,
}

impl Replica {
    /// `time` is the log's.
    pub(super) fn take_notes(&mut self, now: Duration, time: Timestamp) {
        if self.leader.is_none() {
            (self.noting.unprompt_since, self.noting.tending.passed_at) = (None, None);
            return;
        }
        let (awaits_note, head) = (self.awaits_first_note(), self.history.head.position);
        // A note of the run that is ending would only hold up the one that is awaited.
        if !self.audit.allows_notes() || !self.is_head_decided() || self.audit.has_doubted(head.run)
        {
            return;
        }
        let noting = &mut self.noting;
        let is_urgent = awaits_note && noting.in_flight.is_empty();
        let period = if is_urgent { RETRY_FIRST_NOTE } else { NOTE_EVERY };
        let task = if noting.begun.is_none_or(|(at, _)| now >= at + period)
            && noting.in_flight.len() < MAX_IN_FLIGHT
        {
            let after = time.max(head.offset).max(noting.begun.unwrap_or_default().1);
            let name = archive::name_after(after, self.consensus.seat().replica);
            noting.in_flight.insert(name, (now, head.run));
            noting.begun = Some((now, name));
            noting.unprompt_since.get_or_insert(now);
            Task::NoteHead { follows: noting.latest, log: self.noted_log().into(), name, at: time }
        } else if noting.tending.is_due && noting.tending.began_at.is_none() {
            (noting.tending.is_due, noting.tending.began_at) = (false, Some(head.offset));
            Task::TendNotes(self.noted_log().into())
        } else {
            return;
        };
        self.connections.outputs.push(Output::Archive(self.history.archive_job(task)));
    }

    fn noted_log(&self) -> NotedLog {
        NotedLog {
            replica: self.consensus.seat().replica,
            head: self.history.head,
            epochs: self.history.epochs().to_vec(),
            checked_through: self.noting.tending.passed_at.unwrap_or(Timestamp::MAX),
        }
    }

    pub(crate) fn on_head_noted(
        &mut self,
        now: Duration,
        name: Timestamp,
        lacked: Result<Vec<Position>, String>,
    ) {
        let noting = &mut self.noting;
        let Some((began, run)) = noting.in_flight.remove(&name) else { return };
        noting.problem = lacked.as_ref().err().cloned();
        match lacked {
            Ok(lacked) if lacked.is_empty() => {
                (noting.latest, noting.run, noting.tending.is_due) = (Some(name), Some(run), true);
                noting.unprompt_since.take_if(|_| now <= began + PROMPT);
            }
            Ok(lacked) => _ = self.heed_notes(now, &lacked),
            Err(_) => {}
        }
    }

    pub(crate) fn on_notes_tended(&mut self, now: Duration, lacked: Result<Vec<Position>, String>) {
        let began_at = self.noting.tending.began_at.take();
        self.noting.tending.problem = lacked.as_ref().err().cloned();
        if lacked.is_ok_and(|lacked| !self.heed_notes(now, &lacked)) {
            self.noting.tending.passed_at = began_at;
        }
    }

    /// Returns whether the log lacks any of these `heads`. It may have reached them since the job began.
    fn heed_notes(&mut self, now: Duration, heads: &[Position]) -> bool {
        let log = self.noted_log();
        let is_disputed = heads.iter().any(|head| log.lacks(*head));
        if is_disputed {
            self.noting.latest = None;
            self.audit.check_again(now);
        }
        is_disputed
    }

    /// Whether it leads, and the store might still vouch for copies of the disks from before this run.
    pub(crate) fn awaits_first_note(&self) -> bool {
        let head = &self.history.head;
        let is_young = || {
            lineage::time_since_restart(self.history.epochs(), head)
                .is_some_and(|it| it < WAIT_FOR_FIRST_NOTE)
        };
        self.leader.is_some()
            && matches!(self.audit.archive_end(), Some(Ok(_)))
            && (self.audit.has_doubted(head.position.run)
                || (self.noting.run != Some(head.position.run) && is_young()))
    }

    /// Segments may still be stored meanwhile, and nothing else would show it until the next cold start waits.
    pub(crate) fn failing_notes(&self, now: Duration) -> Option<(Alarm, String)> {
        const SO: &str = "so it could not vouch for the log after a restart";
        let noting = self.leader.as_ref().map(|_| &self.noting)?;
        let what = match (&noting.problem, &noting.tending.problem) {
            (Some(problem), _) => format!("takes no notes ({problem}), {SO}"),
            _ if noting.unprompt_since.is_some_and(|since| now >= since + ALARM_AFTER) => {
                format!("takes over {} s for each note, {SO}", PROMPT.as_secs())
            }
            (_, problem) => {
                format!("has notes that cannot be read or deleted ({})", problem.as_ref()?)
            }
        };
        Some((Alarm::ArchiveFailing, format!("the object store {what}")))
    }
}

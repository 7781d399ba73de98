//! Disaster recovery: holding the log against the archive, and an operator's order to resume it.
//!
//! The archive has only committed entries, so one that reaches beyond the log proves a loss. It is
//! also all that is left when every disk has been lost.

use std::time::Duration;

use stream::wire::{Reply, Resumption};
use stream::{ONCE_WINDOW, Timestamp};

use super::Replica;
use super::heads::Heads;
use crate::archive::{End, Job, Task};
use crate::entry::{Base, Resumed};
use crate::lineage::{self, Placement};
use crate::{Now, Output};

const LOOK_AGAIN: Duration = Duration::from_secs(1);
/// How long after its start a replica holds back from leading, for an object store that hangs.
const PATIENCE: Duration = Duration::from_secs(2);

/// What a replica knows of where the archive ends. It looks at every start, while it is halted, and
/// while it cannot archive, which may be because segments of a lost history are in the way.
pub struct ArchiveEnd {
    /// `None` while a job is out.
    look_at: Option<Duration>,
    first_looked_at: Option<Duration>,
    /// `None` until the first answer.
    found: Option<Result<Box<End>, String>>,
    /// Once this question of [`Heads`] is reached, the log must hold what was found.
    check_at: Option<u64>,
}

impl ArchiveEnd {
    pub fn new() -> Self {
        Self { look_at: Some(Duration::ZERO), first_looked_at: None, found: None, check_at: None }
    }

    pub fn found(&mut self, now: Duration, end: Result<Box<End>, String>, heads: &mut Heads) {
        self.check_at =
            end.as_ref().is_ok_and(|it| it.position.offset > Timestamp::ZERO).then(|| heads.want());
        (self.look_at, self.found) = (Some(now + LOOK_AGAIN), Some(end));
    }

    /// A leader that added to a log which is behind the archive would make two histories of one.
    pub fn allows_leading(&self, now: Duration) -> bool {
        let is_overdue = self.first_looked_at.is_some_and(|at| now >= at + PATIENCE);
        self.check_at.is_none() && (self.found.is_some() || is_overdue)
    }
}

impl Replica {
    pub(super) fn check_archive(&mut self, now: Duration) {
        let end = &mut self.archive_end;
        let must_look = !matches!(end.found, Some(Ok(_)))
            || self.consensus.halt().is_some()
            || self.archiving.problem().is_some();
        if must_look && end.look_at.take_if(|at| now >= *at).is_some() {
            end.first_looked_at.get_or_insert(now);
            let job = Job { local: self.history.boundary().clone(), task: Task::FindEnd };
            self.connections.outputs.push(Output::Archive(job));
        }
        if end.check_at.take_if(|question| *question <= self.heads.reached()).is_some()
            && let Some(Ok(found)) = &end.found
            && let Placement::Missing { after } = self.history.place(found.position)
        {
            self.consensus.declare_loss(now, found.position.offset, Some(after));
        }
    }

    /// Takes the order one step further. The operator repeats it until it has begun.
    pub(super) fn resume(&mut self, now: Now, confirmed: Option<Timestamp>) -> Reply {
        let waiting = |what: &str| Reply::Resumption(Resumption::Waiting(what.to_owned()));
        // What it last heard from the others may be out of date, and they would not follow it.
        if self.consensus.retired() == Some(self.consensus.seat().replica) {
            return waiting("an operator to reinstate it");
        }
        if self.consensus.has_work() {
            return waiting("its own disk");
        }
        if let Some(at) = self.consensus.chosen_at() {
            return Reply::Resumption(Resumption::Begun { at });
        }
        let Some(survey) = self.consensus.halt() else {
            return match self.consensus.unanswered() {
                Some(peers) => waiting(&peers),
                None => Reply::Resumption(Resumption::NotHalted),
            };
        };
        if survey.best() != self.consensus.seat().replica {
            return Reply::Redirect(survey.best());
        }
        let last = self.consensus.last_stamp().position;
        let archived = match &self.archive_end.found {
            Some(Ok(end)) => end.base.as_ref().filter(|Base { checkpoint, epochs, .. }| {
                checkpoint.offset() > last.offset
                    && lineage::place(epochs, &checkpoint.stamp, last) == Placement::OnLog
            }),
            Some(Err(problem)) => return waiting(&format!("the archive ({problem})")),
            None => return waiting("the archive"),
        };
        let end = archived.map_or(last.offset, |base| base.checkpoint.offset());
        if end == Timestamp::ZERO {
            return waiting("a disk or an archive that holds any of the log");
        }
        // What followed the log's end may be in the archive after all. An earlier fork is not.
        let loss = survey.loss();
        let fork = loss.and_then(|loss| loss.after).filter(|after| *after < last.offset);
        let lost_after = fork.unwrap_or(end);
        if confirmed != Some(lost_after) {
            let from_archive = archived.is_some();
            return Reply::Resumption(Resumption::Proposed { lost_after, from_archive });
        }
        let Some(loss) = loss.filter(|_| survey.is_frozen()) else {
            if loss.is_none() {
                self.consensus.declare_loss(now.monotonic, end, None);
            }
            return waiting("every replica to confirm that it has stopped");
        };
        // The archive does not keep tags, so their window must pass.
        let floor = if archived.is_some() { end.plus(ONCE_WINDOW) } else { end };
        let time = self.clock.latest(now);
        let at = Timestamp(time.max(floor).max(loss.through).0 + 1);
        self.consensus.resume(
            archived.cloned(),
            Resumed { at, lost_after, kept_through: end },
            time,
        );
        Reply::Resumption(Resumption::Begun { at })
    }
}

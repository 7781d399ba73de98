//! Disaster recovery: an operator's order to resume the log.
//!
//! It goes on from the best replica's log, or from the archive, which is all that is left when every
//! disk has been lost.

use stream::wire::{Reply, Resumption};
use stream::{Approval, ONCE_WINDOW, Order, Timestamp};

use super::Replica;
use crate::Now;
use crate::entry::{Base, Resumed};
use crate::lineage::{self, Placement};

impl Replica {
    /// Takes the order one step further. The operator repeats it until it has begun.
    pub(super) fn resume(
        &mut self,
        now: Now,
        confirmed: Option<Timestamp>,
        approval: &Approval,
    ) -> Reply {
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
        let found = match self.audit.archive_end() {
            Some(Ok(found)) => match &found.damaged {
                Some(end) => return waiting(&format!("{end}, which is damaged, to be put back")),
                None => found,
            },
            Some(Err(problem)) => return waiting(&format!("the archive ({problem})")),
            None => return waiting("the archive"),
        };
        let archived = found.base.as_ref().filter(|Base { checkpoint, epochs, .. }| {
            checkpoint.offset() > last.offset
                && lineage::place(epochs, &checkpoint.stamp, last) == Placement::OnLog
        });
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
        if let Err(refusal) = self.authorise(now, Order::ResumeLog { lost_after }, approval) {
            return *refusal;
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
        let used = found.positions().map(|it| it.offset).fold(loss.through, Timestamp::max);
        let at = Timestamp(time.max(floor).max(used).0 + 1);
        self.consensus.resume(
            archived.cloned(),
            Resumed { at, lost_after, kept_through: end },
            time,
        );
        Reply::Resumption(Resumption::Begun { at })
    }
}

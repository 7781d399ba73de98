//! Rollback detection by outside witnesses: the object store, and the members.
//!
//! The archive holds only committed entries, and the leader notes its committed position beside them
//! once a second. A member's outbox shows the position that it has read, which the sequencer had
//! authenticated. Any of these that the whole log lacks proves a loss.
//!
//! **Invariant.** After a majority has started, the leader stamps nothing until it has held its log
//! against the store and the members, or has waited its bounded time for those that are silent. A
//! position is judged only against a head that a majority has confirmed since the position arrived, so
//! a replica that is merely behind proves nothing. A replica notes nothing until its log has passed
//! the store's check, so old disks cannot overwrite the proof against them.

use std::collections::BTreeSet;
use std::time::Duration;

use stream::{MemberId, Position};

use super::Replica;
use super::heads::Heads;
use crate::Output;
use crate::archive::{End, Task};
use crate::lineage::Placement;

const LOOK_AGAIN: Duration = Duration::from_secs(1);
const NOTE_EVERY: Duration = Duration::from_secs(1);
/// A member may have several nodes, of which any may have read furthest. Each dials within this time.
const WAIT_FOR_NODES: Duration = Duration::from_millis(250);
/// The longest that a member which is dead or hostile can hold the log up.
const WAIT_FOR_MEMBERS: Duration = Duration::from_secs(1);
/// The longest that an object store which hangs can.
const WAIT_FOR_STORE: Duration = Duration::from_secs(2);

/// A leader's wait for the witnesses.
struct Hearing {
    began: Duration,
    shown: BTreeSet<MemberId>,
}

pub struct Audit {
    hearing: Option<Hearing>,
    /// It looks at where the archive ends at every start and hearing, while it is halted, and while it
    /// cannot archive, which may be because segments of a lost history are in the way. `None` while a
    /// job is out.
    look_at: Option<Duration>,
    /// The job that is out began before the hearing.
    is_look_stale: bool,
    /// `None` until the first answer.
    found: Option<Result<Box<End>, String>>,
    /// Whether the latest look began while the store was there, so that waiting for another is no use.
    was_store_present: bool,
    /// Whether the log has held all that a look found, since the start or the last hearing.
    has_passed: bool,
    /// Once this question of [`Heads`] is reached, the log must hold what was found.
    check_at: Option<u64>,
    /// A member's position that the log lacks, and the question at which that becomes a proof.
    claim: Option<(Position, u64)>,
    /// `None` while a job is out.
    note_at: Option<Duration>,
}

impl Audit {
    pub fn new() -> Self {
        Self {
            hearing: None,
            look_at: Some(Duration::ZERO),
            is_look_stale: false,
            found: None,
            was_store_present: false,
            has_passed: false,
            check_at: None,
            claim: None,
            note_at: Some(Duration::ZERO),
        }
    }

    pub fn is_over(&self) -> bool {
        self.hearing.is_none()
    }

    pub fn archive_end(&self) -> Option<&Result<Box<End>, String>> {
        self.found.as_ref()
    }

    pub fn found(&mut self, now: Duration, end: Result<Box<End>, String>, heads: &mut Heads) {
        if std::mem::take(&mut self.is_look_stale) {
            self.look_at = Some(now);
            return;
        }
        self.check_at = end.is_ok().then(|| heads.want());
        (self.look_at, self.found) = (Some(now + LOOK_AGAIN), Some(end));
    }

    pub fn noted(&mut self, now: Duration) {
        self.note_at = Some(now + NOTE_EVERY);
    }
}

impl Replica {
    pub(super) fn begin_audit(&mut self, now: Duration) {
        let (audit, leading) = (&mut self.audit, self.consensus.leading());
        if self.consensus.doubt.review(leading) {
            audit.hearing = Some(Hearing { began: now, shown: BTreeSet::new() });
            audit.has_passed = false;
            audit.is_look_stale = audit.look_at.is_none();
            (audit.look_at, audit.found) = (audit.look_at.and(Some(now)), None);
        }
        audit.hearing.take_if(|_| leading.is_none());
    }

    pub(super) fn advance_audit(&mut self, now: Duration) {
        self.begin_audit(now);
        self.ask_the_store(now);
        let (audit, reached) = (&mut self.audit, self.heads.reached());
        let mut due = Vec::from_iter(audit.claim.take_if(|it| it.1 <= reached).map(|it| it.0));
        if audit.check_at.take_if(|question| *question <= reached).is_some()
            && let Some(Ok(found)) = &audit.found
        {
            // A note from before the log was resumed has been dealt with.
            let resumed_at = self.history.head.resumed.at;
            audit.has_passed = true;
            due.push(found.position);
            due.extend(found.heads.iter().filter(|head| head.offset > resumed_at));
        }
        for position in due {
            if let Placement::Missing { after } = self.history.place(position) {
                self.audit.has_passed = false;
                self.consensus.declare_loss(now, position.offset, Some(after));
            }
        }
        if self.history.applied_index == self.consensus.last_index() {
            self.hear_the_members(now);
        }
    }

    /// A log that has forked must not be archived among the segments of the history that it lacks,
    /// until an operator has given that up. One that is merely behind may be, or it could not catch up.
    pub(super) fn may_archive(&self) -> bool {
        let has_forked = |position| matches!(self.history.place(position), Placement::Missing { after } if after < self.history.offset());
        match &self.audit.found {
            _ if self.audit.has_passed => true,
            Some(Ok(found)) => !found.positions().any(has_forked),
            Some(Err(_)) => self.audit.was_store_present && self.audit.look_at.is_some(),
            None => false,
        }
    }

    fn ask_the_store(&mut self, now: Duration) {
        let audit = &mut self.audit;
        let is_found = matches!(audit.found, Some(Ok(_)));
        let must_look =
            !is_found || self.consensus.halt().is_some() || self.archiving.problem().is_some();
        let may_note = is_found && audit.check_at.is_none() && self.leader.is_some();
        let task = if must_look && audit.look_at.take_if(|at| now >= *at).is_some() {
            audit.was_store_present = self.archiving.is_store_present();
            Task::FindEnd
        } else if may_note && audit.note_at.take_if(|at| now >= *at).is_some() {
            let replica = self.consensus.seat().replica;
            Task::NoteHead { replica, head: self.history.head.position }
        } else {
            return;
        };
        self.connections.outputs.push(Output::Archive(self.history.archive_job(task)));
    }

    fn hear_the_members(&mut self, now: Duration) {
        let audit = &mut self.audit;
        let Some(hearing) = &mut audit.hearing else { return };
        for connection in self.lobby.connections() {
            hearing.shown.extend(self.connections.member(connection));
            let position = self.connections.basis(connection);
            if audit.claim.is_none()
                && let Placement::Missing { .. } = self.history.place(position)
            {
                audit.claim = Some((position, self.heads.want()));
            }
        }
        let have_all_shown = self.history.policy.terms.keys().all(|it| hearing.shown.contains(it));
        let wait = match (&audit.found, have_all_shown) {
            (None, _) => WAIT_FOR_STORE,
            (Some(_), false) => WAIT_FOR_MEMBERS,
            (Some(_), true) => WAIT_FOR_NODES,
        };
        if now >= hearing.began + wait && audit.check_at.is_none() && audit.claim.is_none() {
            audit.hearing = None;
        }
    }
}

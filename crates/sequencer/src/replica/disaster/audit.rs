//! Rollback detection by outside witnesses: the object store, and the members.
//!
//! The archive holds only committed entries, and the leader notes its committed position beside them
//! once a second. A member's outbox shows the position that it has read, which the sequencer had
//! authenticated. Any of these that the whole log lacks proves a loss.
//!
//! **Invariant.** After a majority has started, the leader stamps nothing until its log has passed a
//! witness that can vouch for it, and it has waited a bounded time for the rest. These can vouch:
//!
//! - The object store, if all its notes are read and sound, and reach to within [`NOTE_LAG`] of the log's end.
//!   It was then taking notes when the disks were last written, and would know of much that followed. It may have gone away
//!   at that very moment, so most of the mediators must show their positions too. No trade commits without one.
//! - All the nodes of the participants that have not left. Fewer cannot, since those may have been rolled back too.
//!   One that has lost its disk has nothing to show, and nobody speaks for it, since its backup may know more.
//! - Governance, by [an order for this hearing](super::vouching), or by resuming the log. That counts as a note, so the
//!   store must still answer: the disks may be copies from just after an order that was given long ago.
//!
//! Disks are most often copied while the ledger is stopped, and the store would vouch for such copies until it had a note
//! of the next run. So after a cold start a leader takes no submission until it has stored one, unless the store is away.
//!
//! The `models` crate shows what this leaves unnoticed. A position is judged only against a head that
//! a majority has confirmed since the position arrived, so a replica that is merely behind proves
//! nothing. A replica notes nothing until its log has passed the store's check, so old disks cannot
//! overwrite the proof against them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::Fingerprint;
use shell::Alarm;
use stream::{MemberId, Order, Policy, Position, Run};

use crate::archive::{End, Note, PartialEnd, Task};
use crate::consensus::Loss;
use crate::entry::Resumed;
use crate::lineage::{self, Placement};
use crate::replica::Replica;
use crate::replica::delivery::read_index::ReadIndex;
use crate::replica::disaster::noting::{NOTE_EVERY, NOTE_LAG};
use crate::replica::disaster::vouching::Word;
use crate::{Now, Output};

const LOOK_AGAIN: Duration = Duration::from_secs(1);
/// If the log ends this soon after a note was written, the store has missed none, however long commits had stalled.
const NEXT_NOTE: Duration = NOTE_EVERY.saturating_add(Duration::from_millis(200));
/// A member may have several nodes, of which any may have read furthest. Each dials within this time.
const WAIT_FOR_NODES: Duration = Duration::from_millis(250);
/// The longest that a member which is dead or hostile can hold up a log that the store vouches for.
pub const WAIT_FOR_MEMBERS: Duration = Duration::from_secs(1);
/// The longest that an object store which hangs can hold up one that the members vouch for.
const WAIT_FOR_STORE: Duration = Duration::from_secs(2);

/// A leader's wait for the witnesses.
struct Hearing {
    began: Duration,
    /// Otherwise it is enough that none has objected when its bounded waits are over.
    needs_witness: bool,
    shown: Shown,
    /// When the last of the participants' nodes showed its position.
    all_shown_at: Option<Duration>,
    /// Its bounded waits are over, and nobody has vouched for the log.
    lacks_witness: bool,
    governors: Word,
}

/// The members that have connected, each with the certificates of its nodes that have shown a position.
#[derive(Default)]
pub struct Shown(BTreeMap<MemberId, BTreeSet<Fingerprint>>);

impl Shown {
    pub fn note(&mut self, (member, certificate): (MemberId, Fingerprint), has_position: bool) {
        self.0.entry(member).or_default().extend(has_position.then_some(certificate));
    }

    /// Whether the participants vouch.
    pub fn has_all(&self, policy: &Policy) -> bool {
        !policy.terms.is_empty() && self.silent(policy).next().is_none()
    }

    fn has_most_mediators(&self, policy: &Policy) -> bool {
        let Some(pins) = policy.certificates.get(&MemberId::MEDIATOR) else { return true };
        let shown = self.0.get(&MemberId::MEDIATOR).into_iter().flatten();
        2 * shown.filter(|it| pins.contains(it)).count() > pins.len()
    }

    /// The participants of which some node has not shown its position.
    pub fn silent<'a>(&'a self, policy: &'a Policy) -> impl Iterator<Item = MemberId> + 'a {
        witnesses(policy).into_iter().filter(|member| {
            let mut pins = policy.certificates.get(member).into_iter().flatten();
            let shown = self.0.get(member).filter(|shown| !shown.is_empty());
            shown.is_none_or(|shown| pins.any(|pin| !shown.contains(pin)))
        })
    }
}

/// The participants that have not left. If all have, all still count, or nobody's word would be everybody's.
pub fn witnesses(policy: &Policy) -> Vec<MemberId> {
    let remaining =
        Vec::from_iter(policy.remaining().filter(|it| *it >= MemberId::FIRST_PARTICIPANT));
    let all = policy.terms.range(MemberId::FIRST_PARTICIPANT..).map(|(member, _)| *member);
    if remaining.is_empty() { all.collect() } else { remaining }
}

pub struct Audit {
    hearing: Option<Hearing>,
    is_in_doubt: bool,
    /// The run in which its log ended when the disks last came into doubt.
    doubted: Option<Run>,
    /// It looks at where the archive ends at every start and hearing, while it is halted, and while it
    /// cannot archive, which may be because segments of a lost history are in the way. `None` while a
    /// job is out.
    look_at: Option<Duration>,
    /// The job that is out began before the hearing.
    is_look_stale: bool,
    /// When it saw the present halt, and forgot what it had found before.
    halted_at: Option<Duration>,
    /// `None` until the first answer.
    found: Option<Result<Box<End>, String>>,
    /// What the last look could read, if it failed.
    partial: Option<PartialEnd>,
    /// Whether the latest look began while the store was there.
    was_store_present: bool,
    /// The last look failed all the same, so the store's absence does not explain it.
    has_look_failed: bool,
    /// Whether the log has held all that a look found, since the start or the last hearing.
    has_passed: bool,
    /// Once this question of [`ReadIndex`] is reached, the log must hold what was found.
    check_at: Option<u64>,
    /// A member's position or a partial end's that the log lacks, and the question at which that becomes a proof.
    claim: Option<(Position, u64)>,
}

impl Audit {
    pub fn new() -> Self {
        Self {
            hearing: None,
            is_in_doubt: false,
            doubted: None,
            look_at: Some(Duration::ZERO),
            is_look_stale: false,
            halted_at: None,
            found: None,
            partial: None,
            was_store_present: false,
            has_look_failed: false,
            has_passed: false,
            check_at: None,
            claim: None,
        }
    }

    pub fn begin_hearing(&mut self, now: Duration, needs_witness: bool) {
        self.hearing = Some(Hearing {
            began: now,
            needs_witness,
            shown: Shown::default(),
            all_shown_at: None,
            lacks_witness: false,
            governors: Word::default(),
        });
        self.check_again(now);
    }

    /// Whether the next leader begins a new run. Followers know too, since the one that was audited may stamp nothing.
    pub fn has_doubted(&self, run: Run) -> bool {
        self.doubted == Some(run)
    }

    pub fn is_over(&self) -> bool {
        self.hearing.is_none()
    }

    pub fn lacks_witness(&self) -> bool {
        self.hearing.as_ref().is_some_and(|hearing| hearing.lacks_witness)
    }

    /// Of a hearing that nobody has vouched in: who has been heard, and what the governors have said.
    pub fn unvouched(&mut self) -> Option<(&Shown, &mut Word)> {
        let hearing = self.hearing.as_mut().filter(|it| it.lacks_witness)?;
        Some((&hearing.shown, &mut hearing.governors))
    }

    pub fn archive_end(&self) -> Option<&Result<Box<End>, String>> {
        self.found.as_ref()
    }

    /// A replica that runs does not look at the archive, so what it knows as it halts may be of any age.
    pub fn note_halt(&mut self, now: Duration, is_halted: bool) {
        if !is_halted {
            self.halted_at = None;
        } else if self.halted_at.is_none() {
            (self.halted_at, self.has_passed) = (Some(now), false);
            self.look_afresh(now);
        }
    }

    pub fn halted_for(&self, now: Duration) -> Duration {
        self.halted_at.map_or(Duration::ZERO, |at| now.saturating_sub(at))
    }

    /// Forgets what it has found, and whatever a job that is out will find.
    pub fn look_afresh(&mut self, now: Duration) {
        self.is_look_stale = self.look_at.is_none();
        (self.look_at, self.found) = (self.look_at.and(Some(now)), None);
    }

    pub fn found(&mut self, now: Duration, end: Result<Box<End>, String>, heads: &mut ReadIndex) {
        if std::mem::take(&mut self.is_look_stale) {
            self.look_at = Some(now);
            return;
        }
        (self.partial, self.has_look_failed) = (None, end.is_err() && self.was_store_present);
        self.check_at = end.is_ok().then(|| heads.want());
        (self.look_at, self.found) = (Some(now + LOOK_AGAIN), Some(end));
    }

    /// The log must pass a fresh look.
    pub fn check_again(&mut self, now: Duration) {
        self.has_passed = false;
        self.look_afresh(now);
    }

    pub fn allows_notes(&self) -> bool {
        matches!(self.found, Some(Ok(_))) && self.check_at.is_none()
    }
}

impl Replica {
    pub(crate) fn begin_audit(&mut self, now: Duration) {
        let (audit, leading) = (&mut self.audit, self.consensus.leading());
        let begins = self.consensus.doubt.review(leading);
        if begins {
            audit.begin_hearing(now, true);
        }
        let is_in_doubt = self.consensus.doubt.is_raised();
        let was_in_doubt = std::mem::replace(&mut audit.is_in_doubt, is_in_doubt);
        if (begins && self.leader.is_none()) || (is_in_doubt && !was_in_doubt) {
            audit.doubted = Some(self.consensus.last_stamp().position.run);
        }
        audit.hearing.take_if(|_| leading.is_none());
    }

    pub(crate) fn advance_audit(&mut self, now: Now) {
        let (time, now) = (self.clock.counted(now).unwrap_or_default(), now.monotonic);
        self.begin_audit(now);
        self.audit.note_halt(now, self.consensus.halt().is_some());
        self.ask_the_store(now);
        self.take_notes(now, time);
        let (audit, reached) = (&mut self.audit, self.heads.reached());
        let mut due = Vec::from_iter(audit.claim.take_if(|it| it.1 <= reached).map(|it| it.0));
        if audit.check_at.take_if(|question| *question <= reached).is_some()
            && let Some(Ok(found)) = &audit.found
        {
            // A note from before the log was resumed has been dealt with.
            let resumed_at = self.history.head.resumed.at;
            audit.has_passed = true;
            due.push(found.position);
            due.extend(found.heads().filter(|head| head.offset > resumed_at));
        }
        for position in due {
            if let Placement::Missing { after } = self.history.place(position) {
                self.audit.has_passed = false;
                self.consensus.declare_loss(now, Loss::proved_by(position, after));
            }
        }
        if self.history.applied_index == self.consensus.last_index() {
            self.hear_the_members(now);
        }
    }

    pub(crate) fn hear_a_partial_end(&mut self, end: PartialEnd) {
        let is_asking = self.is_asking_witnesses();
        let notes = &self.audit.partial.insert(end).positions;
        if is_asking {
            notes.iter().for_each(|note| self.candidacy.witness(note.offset));
        }
        let is_missing = |note: &&Position| {
            note.offset > self.history.head.resumed.at
                && matches!(self.history.place(**note), Placement::Missing { .. })
        };
        if let (None, Some(note)) = (self.audit.claim, notes.iter().find(is_missing)) {
            self.audit.claim = Some((*note, self.heads.want()));
        }
    }

    /// A log that has forked must not be archived among the segments of the history that it lacks,
    /// until an operator has given that up. One that is merely behind may be, or it could not catch up.
    /// A look that has failed rules out no fork, unless it has at least read the newest segment.
    pub(crate) fn may_archive(&self) -> bool {
        // What it has yet to apply may show the fork.
        let has_forked = |position: Position| match self.history.place(position) {
            Placement::Missing { after } => {
                after < self.history.offset()
                    || position.offset <= self.consensus.last_stamp().position.offset
            }
            _ => false,
        };
        match &self.audit.found {
            _ if self.audit.has_passed => true,
            _ if self.has_unchecked_resumption() => false,
            Some(Ok(found)) => !found.positions().any(has_forked),
            Some(Err(_)) => (self.audit.partial.iter())
                .any(|it| it.covers_segments && !it.positions.iter().copied().any(has_forked)),
            None => false,
        }
    }

    /// No upload is tried while a failed look holds them back, so none could raise the alarm.
    pub(crate) fn unchecked_archive(&self) -> Option<(Alarm, String)> {
        let problem = self.audit.found.as_ref()?.as_ref().err()?;
        (self.audit.has_look_failed && !self.may_archive()).then(|| {
            (Alarm::ArchiveFailing, format!("the archive's end cannot be read ({problem})"))
        })
    }

    /// Its order may be void, and the archive that of the disks which went on without it. That would pass
    /// for a log that is merely ahead.
    fn has_unchecked_resumption(&self) -> bool {
        let (resumed, found) = (self.history.head.resumed, self.audit.found.iter().flatten());
        !self.audit.has_passed
            && resumed != Resumed::default()
            && !found.flat_map(|end| &end.base).any(|base| base.has_resumption(resumed))
    }

    fn ask_the_store(&mut self, now: Duration) {
        let must_look = !matches!(self.audit.found, Some(Ok(_)))
            || self.has_unchecked_resumption()
            || self.audit.lacks_witness()
            || self.is_asking_witnesses()
            || self.consensus.halt().is_some()
            || self.archiving.problem().is_some();
        if must_look && self.audit.look_at.take_if(|at| now >= *at).is_some() {
            self.audit.was_store_present = self.archiving.is_store_present();
            self.connections.outputs.push(Output::Archive(self.history.archive_job(Task::FindEnd)));
        }
    }

    /// For its whole log, of which a candidate may have applied little.
    pub(crate) fn store_vouches(&self) -> bool {
        let Some(Ok(found)) = &self.audit.found else { return false };
        let (last, head) = self.consensus.stamped_at(u64::MAX);
        let epochs = self.epochs_through(last);
        // Only notes count. The archive's end may be what these very disks have uploaded since they started.
        let is_within = |time, lag| lineage::time_run_since(&epochs, &head, time) <= lag;
        let vouches = |note: &Note| {
            // A leader that was deposed without knowing it says nothing of its successor's time.
            let end = lineage::end_of_epoch(&epochs, &head, note.head.epoch).unwrap_or_default();
            lineage::place(&epochs, &head, note.head) == Placement::OnLog
                && (is_within(note.head.offset, NOTE_LAG) || is_within(note.at.min(end), NEXT_NOTE))
        };
        is_within(head.resumed.at, NOTE_LAG)
            || (!found.has_damaged_note && found.notes.iter().any(vouches))
    }

    /// Whether the store's word would not be enough yet. Before an upgrade a mediator may have no link or no position to show,
    /// and nor may one of a ledger that is still being set up. A log that was resumed just now has the governors' word.
    fn lacks_mediators(&self, hearing: &Hearing) -> bool {
        let history = &self.history;
        hearing.needs_witness
            && history.protocol().is_current()
            && history.has_envelopes()
            && lineage::time_run_since(history.epochs(), &history.head, history.head.resumed.at)
                > NOTE_LAG
            && !hearing.shown.has_most_mediators(&history.policy)
    }

    /// What a leader waits for that nobody has vouched for, in words.
    pub(crate) fn missing_witnesses(&self) -> Option<String> {
        let hearing = self.audit.hearing.as_ref().filter(|it| it.lacks_witness)?;
        let silent =
            crate::replica::list(&Vec::from_iter(hearing.shown.silent(&self.history.policy)))?;
        let order = format!("governance to vouch with {}", Order::VOUCHING_COMMAND);
        let (store, otherwise) = match &self.audit.found {
            Some(Ok(_)) if self.store_vouches() => (
                "cannot vouch alone",
                format!("more than half of the mediators on their own disks, or {order}"),
            ),
            Some(Ok(found)) if found.has_damaged_note => ("has a damaged note", order),
            Some(Err(_)) if self.archiving.has_unreadable_object() => {
                ("has an object that cannot be read", "that object to be readable again".into())
            }
            Some(Ok(_)) => ("has no recent note of it", order),
            _ => ("does not answer", "the store to come back".into()),
        };
        Some(format!(
            "the leader to check its log, as its disks may be old: the object store {store}, so it \
             needs to hear from every node of {silent}, or {otherwise}"
        ))
    }

    fn hear_the_members(&mut self, now: Duration) {
        let store_vouches = (self.audit.hearing.as_ref())
            .is_some_and(|hearing| self.store_vouches() && !self.lacks_mediators(hearing));
        let audit = &mut self.audit;
        let Some(hearing) = &mut audit.hearing else { return };
        for connection in self.pending_sessions.connections() {
            let position = self.connections.basis(connection);
            let placement = self.history.place(position);
            // A node with an empty disk knows nothing of the log, unless that has never had a leader.
            let knows = position != Position::default() || self.history.head.epoch_count <= 1;
            if let Some(node) = self.connections.node(connection) {
                // A mediator goes on from a file of another ledger or branch, which says nothing of this one.
                let is_astray = node.0 == MemberId::MEDIATOR && placement != Placement::OnLog;
                hearing.shown.note(node, knows && !is_astray);
            }
            if audit.claim.is_none() && matches!(placement, Placement::Missing { .. }) {
                audit.claim = Some((position, self.heads.want()));
            }
        }
        let have_all_shown =
            self.history.policy.remaining().all(|it| hearing.shown.0.contains_key(&it));
        let wait = match (&audit.found, have_all_shown) {
            (None, _) => WAIT_FOR_STORE,
            (Some(_), false) => WAIT_FOR_MEMBERS,
            (Some(_), true) => WAIT_FOR_NODES,
        };
        if hearing.all_shown_at.is_none()
            && hearing.shown.silent(&self.history.policy).next().is_none()
        {
            hearing.all_shown_at = Some(now);
            // A loss of power sets the members back too, so a store that has just returned may know more.
            audit.look_at = audit.look_at.map(|at| if store_vouches { at } else { now });
        }
        if now < hearing.began + wait || audit.check_at.is_some() || audit.claim.is_some() {
            return;
        }
        let members_vouch = hearing.all_shown_at.is_some_and(|at| now >= at + WAIT_FOR_NODES);
        hearing.lacks_witness = now >= hearing.began + WAIT_FOR_STORE;
        let governors_vouch =
            hearing.governors.is_given() && audit.has_passed && matches!(audit.found, Some(Ok(_)));
        if store_vouches
            || members_vouch
            || governors_vouch
            || (hearing.lacks_witness && !hearing.needs_witness)
        {
            audit.hearing = None;
            self.lost_time.is_unaudited = false;
        }
    }
}

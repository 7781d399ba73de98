//! The one rule for amending an instruction or an offer, and for asking to cancel an offer.
//!
//! **Invariant: a change takes effect at most once, never over one that its caller had not seen, and its answer
//! says what it did.** Each notice is for one revision, and the log takes one for each. The core records its
//! nonce, which all copies of a change share, so whichever replica reads the next revision knows whose it is.
//! A change takes a revision even if it alters nothing, which ends all copies of earlier ones. Only a request
//! to cancel, or a hold that names no deadline, is made again over a change that came after its call.
//! `models::changes` checks the rule.
//!
//! Until format 6 the nonce is remembered only among the read barriers, and the time of a change not at all.

use std::time::Duration;

use ledger::{Amendment, Code, Offset, Problem};
use rand::CryptoRng;
use stream::{Class, DedupKey, Work};

use super::change_call::{CallStart, ChangeCall};
use super::{Command, Node, ReadBarrier, Step};
use crate::snapshot::Withdrawal;
use crate::snapshot::submissions::admission;
use crate::state::change_log::{self, Changeable};
use crate::{CallError, LedgerSnapshot};

/// Until format 6, a hold that is in force is sent for so many revisions at most, as its nonce may be forgotten each time.
const MAX_UNRECORDED_SENDS: u32 = 3;
/// These bits of a nonce are the same for all holds that have no id and name one revision.
const LIKENESS: u64 = 0xffff_ffff;

/// What a call finds at one snapshot.
pub(super) enum Found<T> {
    Done(Box<T>),
    /// The same, but the change has taken no revision, and a later copy of it still could.
    Met(Box<T>),
    /// No later snapshot would answer otherwise.
    Final(Result<Box<T>, Problem>),
    /// It is for this revision.
    Send(Withdrawal, u32),
    Waits,
}

/// What is left to do about a change that has not taken effect.
pub(super) enum Next {
    Send,
    Wait,
    /// All is as it asks, and it may take no revision.
    Answer,
}

pub(super) struct Revising {
    pub amendment: Amendment,
    pub cancels: bool,
    /// It lifts only a hold that a request to cancel has put on.
    pub keeps_own_hold: bool,
    /// The log has the change, from this call or from another copy.
    is_logged: bool,
    /// The core has recorded that it took a revision.
    is_recorded: bool,
    /// Whether it took the last one, if the store says.
    is_last: Option<bool>,
    pub nonce: Option<u64>,
    subject: Changeable,
    id: String,
    start: CallStart,
    /// The last change may have come after the call began.
    is_overtaken: bool,
    /// By the closest reckoning that is to be had, the call may have begun after the last change.
    may_be_later: bool,
    /// It took effect in an abandoned history, and would now undo a change that came after that.
    is_superseded: bool,
    /// The last revision went to this very change, which has yet to take effect.
    is_put_off: bool,
    /// For a hold without an id: whether the last change was the very same request, if the store says.
    follows_its_like: Option<bool>,
    /// Until then, the notice that the change was met may yet be sequenced.
    receipt_until: Offset,
    /// The revision for which it was last sent, and until when that may yet be sequenced.
    sent: Option<(u32, Offset)>,
    sends: u32,
    barrier: ReadBarrier,
    is_fresh: bool,
}

impl Revising {
    pub fn new(subject: Changeable, amendment: Amendment, barrier: ReadBarrier) -> Self {
        Self {
            amendment,
            cancels: false,
            keeps_own_hold: false,
            is_logged: false,
            is_recorded: false,
            is_last: None,
            nonce: None,
            subject,
            id: String::new(),
            start: CallStart::default(),
            is_overtaken: false,
            is_superseded: false,
            is_put_off: false,
            follows_its_like: None,
            receipt_until: Offset::ZERO,
            may_be_later: false,
            sent: None,
            sends: 0,
            barrier,
            is_fresh: false,
        }
    }

    pub fn set_call(&mut self, call: ChangeCall) {
        (self.start, self.id) = (CallStart::of(&call), call.id);
    }

    pub fn was_sent(&self) -> bool {
        self.has_sent_change() || self.receipt_until > Offset::ZERO || self.barrier.was_sent()
    }

    pub fn has_sent_change(&self) -> bool {
        self.sent.is_some()
    }

    pub fn stops(&self) -> bool {
        self.cancels || self.amendment.hold == Some(true)
    }

    /// Nothing may drop such a change. A deadline could undo an earlier one that its caller had not seen.
    fn insists(&self) -> bool {
        self.stops() && self.amendment.if_revision.is_none() && self.amendment.settle_by.is_none()
    }

    /// Until format 6, a notice that comes too late leaves its nonce all the same. So if what it changes
    /// `is_ending`, its `revision` must have moved on as well.
    pub fn has_taken_effect(&self, revision: u32, is_ending: bool) -> bool {
        let is_sure = self.is_recorded || !is_ending;
        self.is_logged && (is_sure || self.made_for().is_some_and(|it| it < revision))
    }

    /// For a change that has taken effect: whether its deadline passed on its way. That is stored as the time at
    /// which it was sequenced, and no change can follow it.
    pub fn came_late(&self, revision: u32, settle_by: Offset, now: Offset) -> bool {
        let is_last = self.is_last.unwrap_or(self.made_for() == revision.checked_sub(1));
        is_last && self.amendment.settle_by.is_some_and(|it| it < settle_by && settle_by <= now)
    }

    fn made_for(&self) -> Option<u32> {
        self.sent.map(|it| it.0).or(self.amendment.if_revision)
    }

    /// For something that has this `revision` and this deadline. If it `is_met`, it is as the change asks.
    pub fn next(
        &self,
        snapshot: &LedgerSnapshot,
        revision: u32,
        settle_by: Offset,
        is_met: bool,
    ) -> Result<Next, Problem> {
        let passed = self.sent.map_or(0, |(sent_for, _)| revision.saturating_sub(sent_for));
        let insists = self.insists();
        if passed > 0 && !change_log::is_kept(snapshot.context()) {
            if is_met && (!insists || self.sends >= MAX_UNRECORDED_SENDS) {
                return Ok(Next::Answer);
            }
            // To take effect and be undone takes two revisions.
            if passed > 1 && !insists {
                let what =
                    "The amendment is not in force, but may have been before others followed it";
                return Err(Problem::new(Code::Unavailable, what));
            }
        }
        let conflict = |why: &str| {
            let message =
                format!("{why}, so nothing was amended. Read the status again before you decide.");
            Err(Problem { message, ..Code::IdConflict.into() })
        };
        // A retry may have no id, or a fresh one from a library. A hold that may be a new one takes a revision.
        let may_be_retry = |named| is_met && revision.checked_sub(1) == Some(named);
        let may_be_new_hold =
            self.stops() && (!self.id.is_empty() || self.follows_its_like.is_some());
        let undoes_nothing = self.amendment.settle_by.is_some_and(|it| it < settle_by)
            && self.amendment.priority.is_none()
            && self.amendment.hold != Some(false);
        match self.amendment.if_revision.filter(|_| !self.is_put_off) {
            _ if self.is_superseded && !is_met => {
                conflict("This change was lost with the log, and another has followed it")
            }
            Some(_) if is_met && self.follows_its_like == Some(true) => Ok(Next::Answer),
            Some(named) if may_be_retry(named) && !may_be_new_hold => Ok(Next::Answer),
            Some(named) if named != revision && !may_be_retry(named) => {
                conflict(&format!("The revision is {revision} and not {named}"))
            }
            None if self.gives_way() && is_met => Ok(Next::Answer),
            None if self.gives_way() && !self.may_be_later => {
                conflict("Another change has come since this call began")
            }
            None if self.gives_way() && !undoes_nothing => conflict(
                "Another change came just as this call began, and the call names no revision",
            ),
            _ if self.sent.is_some_and(|it| it.0 == revision && snapshot.offset() < it.1) => {
                Ok(Next::Wait)
            }
            _ => Ok(Next::Send),
        }
    }

    fn gives_way(&self) -> bool {
        self.is_overtaken
            && !self.is_put_off
            && !self.is_logged
            && !self.insists()
            && self.amendment.if_revision.is_none()
    }

    fn read(
        &mut self,
        snapshot: &LedgerSnapshot,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<(), CallError> {
        let hold = self.amendment.hold.filter(|_| !self.keeps_own_hold);
        let asked = Amendment { hold, if_revision: None, ..self.amendment };
        let likeness = (self.id.is_empty() && self.stops() && self.amendment.if_revision.is_some())
            .then(|| snapshot.change_nonce(&(self.subject, self.amendment)) & LIKENESS);
        let nonce = *self.nonce.get_or_insert_with(|| match likeness {
            Some(likeness) => rng.next_u64() & !LIKENESS | likeness,
            None if self.id.is_empty() => rng.next_u64(),
            None => snapshot.change_nonce(&(&self.id, self.subject, asked, self.cancels)),
        });
        let last = snapshot.last_change(self.subject)?;
        self.is_last = last.map(|(_, by)| by == Some(nonce));
        self.is_put_off =
            last.is_some_and(|(_, by)| by == Some(change_log::nonce_of_put_off(nonce)));
        if let Some(likeness) = likeness {
            self.follows_its_like =
                last.map(|(_, by)| by.is_some_and(|it| it & LIKENESS == likeness));
        }
        self.is_recorded |= snapshot.was_amended_by(self.subject, nonce)?;
        self.is_logged |= self.is_recorded || snapshot.has_old_nonce(nonce)?;
        self.is_superseded = snapshot.is_superseded(self.subject, nonce, &self.amendment)?;
        let changed_at = snapshot.last_changed_at(self.subject)?;
        self.is_overtaken = self.start.reckon(snapshot.offset(), age) < changed_at;
        self.may_be_later = self.start.may_follow(changed_at);
        self.is_fresh |= self.is_logged
            || self.barrier.has_passed(snapshot)?
            || snapshot.has_passed_barrier(nonce)?;
        Ok(())
    }

    /// A replica that lags may see a hold that its twin has lifted since, or not know the instruction at all. So
    /// it answers only once it has read the change itself, or a read barrier. That waits for what has `filing_tag`.
    pub fn step<T>(
        &mut self,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
        filing_tag: impl FnOnce(&LedgerSnapshot) -> DedupKey,
        look: impl FnOnce(&Self, &LedgerSnapshot) -> Result<Found<T>, CallError>,
    ) -> Result<Step<T>, Problem> {
        let (found, offset) = node.ask(|snapshot| {
            self.read(snapshot, age, rng)?;
            let found = match look(self, snapshot) {
                Err(CallError::Problem(problem)) => Err(problem),
                found => Ok(found?),
            };
            Ok((found, snapshot.offset()))
        })?;
        match found {
            Ok(Found::Final(answer)) => return answer.map(|it| Step::Done(*it)),
            Ok(Found::Done(_) | Found::Met(_)) | Err(_) if !self.is_fresh => {
                let tag = node.ask(|it| Ok(filing_tag(it)))?;
                if !node.is_sending(tag) {
                    if self.stops() || self.amendment.settle_by.is_some() {
                        self.barrier = std::mem::take(&mut self.barrier).of_class(Class::Urgent);
                    }
                    return self.barrier.wait(offset, node, rng);
                }
            }
            Ok(Found::Met(_)) if !self.id.is_empty() => self.use_up_id(node, offset)?,
            Ok(Found::Done(status) | Found::Met(status)) => {
                return self.conclude(Ok(*status), node, age, rng);
            }
            Err(problem) => return self.conclude(Err(problem), node, age, rng),
            Ok(Found::Send(Withdrawal { whole, alone }, revision)) => {
                // A refusal would say that nothing of this call is on its way.
                if whole.class != Class::Urgent && !self.was_sent() {
                    node.admit(&whole, Work::Unpaced).map_err(|it| admission::refusal(it, rng))?;
                }
                let until = whole.expires_at;
                node.send(whole)?;
                (self.sent, self.sends) = (Some((revision, until)), self.sends + 1);
                alone.map_or(Ok(()), |it| node.send(it))?;
            }
            Ok(Found::Waits) => {}
        }
        Ok(Step::WaitingAt(offset))
    }

    /// The call is answered only once the log has its nonce, so that no repeat passes for a new change.
    fn use_up_id(&mut self, node: &mut impl Node, offset: Offset) -> Result<(), Problem> {
        if let Some(nonce) = self.nonce.filter(|_| self.receipt_until <= offset) {
            let receipt = node.ask(|it| it.met_change(self.subject, nonce))?;
            let until = receipt.expires_at;
            node.send(receipt)?;
            self.receipt_until = until;
        }
        Ok(())
    }

    /// A change that seems to have overtaken the call may yet turn out to have come before it.
    fn conclude<T>(
        &mut self,
        answer: Result<T, Problem>,
        node: &mut impl Node,
        age: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Step<T>, Problem> {
        self.start.note_caught_up(age);
        if self.gives_way()
            && let Some(step) = self.start.sound(node, age, rng)?
        {
            return Ok(step);
        }
        answer.map(Step::Done)
    }
}

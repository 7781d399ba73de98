//! Seeing an amendment, or a request to cancel an offer, through [the rule for changes](crate::state::change_rule).
//!
//! **Invariant: the answer says what the change did.** The core records its nonce, which all copies of a change
//! share, so whichever replica reads the next revision knows whose it is.

use ledger::{Amendment, Code, Offset, Problem, Until};
use rand::CryptoRng;
use stream::{Class, DedupKey, Work};

use super::{Command, Node, ReadBarrier, Step};
use crate::snapshot::Withdrawal;
use crate::snapshot::submissions::admission;
use crate::state::change_log::Changeable;
use crate::state::change_rule::{Asked, Past, Tie, Verdict, judge};
use crate::{CallError, LedgerSnapshot};

/// What a change's tag names: the revision that it follows, and when a change of that was last put off.
pub(super) type Turn = (u32, Option<Offset>);

/// What a call finds at one snapshot.
pub(super) enum Found<T> {
    Done(Box<T>),
    /// The same, but the change has taken no revision, so the log has yet to record its id.
    Met(Box<T>),
    /// No later snapshot would answer otherwise.
    Final(Result<Box<T>, Problem>),
    Send(Withdrawal, Turn),
    Waits,
}

/// What is left to do about a change.
pub(super) enum Next {
    Send,
    Wait,
    Answer,
}

pub(super) struct Revising {
    pub amendment: Amendment,
    pub cancels: bool,
    /// It lifts only a hold that a request to cancel has put on.
    pub keeps_own_hold: bool,
    pub tie: Tie,
    pub nonce: Option<u64>,
    /// The core has recorded its nonce, from this call or from another copy.
    pub is_made: bool,
    /// The subject's last change, and its nonce.
    last: Option<(Offset, Option<u64>)>,
    subject: Changeable,
    /// For which turn it was last sent, and until when that may yet be sequenced.
    sent: Option<(Turn, Offset)>,
    /// Until then, the notice that the change was met may yet be sequenced.
    receipt_until: Option<Offset>,
    barrier: ReadBarrier,
    is_fresh: bool,
    was_fresh_when_sent: bool,
}

impl Revising {
    pub fn new(subject: Changeable, amendment: Amendment, barrier: ReadBarrier) -> Self {
        Self {
            amendment,
            cancels: false,
            keeps_own_hold: false,
            tie: Tie::default(),
            nonce: None,
            is_made: false,
            last: None,
            subject,
            sent: None,
            receipt_until: None,
            barrier,
            is_fresh: false,
            was_fresh_when_sent: false,
        }
    }

    pub fn was_sent(&self) -> bool {
        self.has_sent_change() || self.receipt_until.is_some() || self.barrier.was_sent()
    }

    pub fn has_sent_change(&self) -> bool {
        self.sent.is_some()
    }

    pub fn stops(&self) -> bool {
        self.cancels || self.amendment.hold == Some(true)
    }

    fn insists(&self) -> bool {
        self.cancels
            || self.amendment.only_holds()
            || self.amendment.is_plain_hold() && self.tie.as_of.is_none()
    }

    /// Whether it has taken effect with a deadline that passed on its way. That is stored as the time at
    /// which it was sequenced, and no change can follow it.
    pub fn came_late(&self, settle_by: Offset, now: Offset) -> bool {
        self.last.is_some_and(|(_, by)| by == self.nonce)
            && self.amendment.settle_by.is_some_and(|it| it < settle_by && settle_by <= now)
    }

    /// For a subject that was `made_at` that offset. If it `is_met`, it is as the change asks.
    pub fn next(
        &self,
        snapshot: &LedgerSnapshot,
        made_at: Offset,
        turn @ (revision, _): Turn,
        is_met: bool,
    ) -> Result<Next, CallError> {
        if self.is_made {
            return Ok(Next::Answer);
        }
        if self.sent.is_some_and(|(sent_for, until)| sent_for == turn && snapshot.offset() < until)
        {
            return Ok(Next::Wait);
        }
        if is_met && self.insists() && self.may_share_revision(snapshot, revision)? {
            return Ok(Next::Answer);
        }
        let (as_of, if_revision) = (self.tie.as_of, self.amendment.if_revision);
        let (stops, insists) = (self.stops(), self.insists());
        let changed_at = self.last.map_or(made_at, |(at, _)| at.max(made_at));
        let past = Past { changed_at: Some(changed_at), revision, ..snapshot.no_past() };
        match judge(Asked { as_of, if_revision, stops, insists, is_met }, past) {
            Verdict::Take => Ok(Next::Send),
            Verdict::Met => Ok(Next::Answer),
            Verdict::Conflict => {
                let why = match if_revision.filter(|it| *it != revision) {
                    Some(named) => format!("The revision is {revision} and not {named}"),
                    None if as_of < Some(made_at) => {
                        format!("It was made only at {made_at}, after this call's `as_of`")
                    }
                    None => "Another change has come since this call's `as_of`".into(),
                };
                let message = format!(
                    "{why}, so nothing was amended. Read the status again before you decide."
                );
                Err(Problem { message, ..Code::IdConflict.into() }.into())
            }
        }
    }

    /// For a hold that has lost its turn, and finds its subject held. Any revision that came after the call began
    /// ends the same releases as its own would. So a crowd of holds reads a barrier, and then needs one revision.
    fn may_share_revision(
        &self,
        snapshot: &LedgerSnapshot,
        revision: u32,
    ) -> Result<bool, CallError> {
        let has_lost = self.sent.is_some_and(|((sent_for, _), _)| sent_for < revision);
        Ok(has_lost
            && (self.was_fresh_when_sent || !self.is_fresh)
            && !snapshot.is_held_to_cancel_at(self.subject, revision)?)
    }

    /// That of a change which has an id.
    fn shared_nonce(&self, snapshot: &LedgerSnapshot) -> Option<u64> {
        let (Amendment { hold, settle_by, until, .. }, id) = (self.amendment, &self.tie.id);
        // It is made of what was given, and a date or a span may come to another offset each time.
        let settle_by = settle_by.filter(|_| until == Until::Offset);
        let hold = hold.filter(|_| !self.keeps_own_hold);
        let asked = Amendment { hold, settle_by, if_revision: None, ..self.amendment };
        (!id.is_empty()).then(|| snapshot.change_nonce(&(id, self.subject, asked, self.cancels)))
    }

    /// Whether it has an id, was judged by its `as_of`, and is still its subject's last change.
    pub fn has_seen_all(&self, snapshot: &LedgerSnapshot) -> Result<bool, CallError> {
        let last = snapshot.last_change(self.subject)?.and_then(|(_, by)| by);
        Ok(self.tie.as_of.is_some()
            && !self.insists()
            && last.is_some()
            && last == self.shared_nonce(snapshot))
    }

    /// When its subject had last been changed before this change, and when this took effect. It needs an id.
    pub fn span(&self, snapshot: &LedgerSnapshot) -> Result<Option<(Offset, Offset)>, CallError> {
        self.shared_nonce(snapshot).map_or(Ok(None), |it| snapshot.span_of(self.subject, it))
    }

    fn read(
        &mut self,
        snapshot: &LedgerSnapshot,
        rng: &mut impl CryptoRng,
    ) -> Result<(), CallError> {
        let Amendment { settle_by, until, .. } = &mut self.amendment;
        *settle_by = settle_by.map(|at| snapshot.context().calendar().deadline(*until, at));
        let nonce = self.nonce.or_else(|| self.shared_nonce(snapshot));
        let nonce = *self.nonce.insert(nonce.unwrap_or_else(|| rng.next_u64()));
        self.last = snapshot.last_change(self.subject)?;
        self.is_made = snapshot.was_amended_by(self.subject, nonce)?;
        self.is_fresh |= self.is_made || self.barrier.has_passed(snapshot)?;
        Ok(())
    }

    /// A replica that lags may see a hold that its twin has lifted since, or not know the instruction at all. So
    /// it answers only once it has read the change itself, or a read barrier. That waits for what has `filing_tag`.
    pub fn step<T>(
        &mut self,
        node: &mut impl Node,
        rng: &mut impl CryptoRng,
        filing_tag: impl FnOnce(&LedgerSnapshot) -> DedupKey,
        look: impl FnOnce(&Self, &LedgerSnapshot) -> Result<Found<T>, CallError>,
    ) -> Result<Step<T>, Problem> {
        let (found, offset) = node.ask(|snapshot| {
            self.read(snapshot, rng)?;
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
            Ok(Found::Met(_)) if !self.tie.id.is_empty() => self.use_up_id(node, offset)?,
            Ok(Found::Done(status) | Found::Met(status)) => return Ok(Step::Done(*status)),
            Err(problem) => return Err(problem),
            Ok(Found::Send(Withdrawal { whole, alone }, turn)) => {
                // A refusal would say that nothing of this call is on its way.
                if whole.class != Class::Urgent && !self.was_sent() {
                    node.admit(&whole, Work::Unpaced).map_err(|it| admission::refusal(it, rng))?;
                }
                let until = whole.expires_at;
                node.send(whole)?;
                (self.sent, self.was_fresh_when_sent) = (Some((turn, until)), self.is_fresh);
                alone.map_or(Ok(()), |it| node.send(it))?;
            }
            Ok(Found::Waits) => {}
        }
        Ok(Step::WaitingAt(offset))
    }

    /// The call is answered only once the log has its nonce, so that no repeat passes for a new change.
    fn use_up_id(&mut self, node: &mut impl Node, offset: Offset) -> Result<(), Problem> {
        if let Some(nonce) = self.nonce.filter(|_| self.receipt_until <= Some(offset)) {
            let receipt = node.ask(|it| it.met_change(self.subject, nonce))?;
            let until = receipt.expires_at;
            node.send(receipt)?;
            self.receipt_until = Some(until);
        }
        Ok(())
    }
}

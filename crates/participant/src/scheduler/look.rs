//! A look at an instruction: it works out from a snapshot what is to be sent, and offers that to the link.
//!
//! Assembling an attempt costs more than deciding a trade. A look therefore changes nothing in the
//! scheduler, so that a busy node can take many on other threads, and hear later what they found.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use ledger::{Code, Offset, Outcome, Priority};
use rand::CryptoRng;
use store::{Read, StoreError};
use stream::{AdmissionError, Congestion, MemberId, Submission, Work};

use crate::bars;
use crate::matching::{Assessment, FollowUp, MatchState};
use crate::scheduler::deferred::Wait;
use crate::scheduler::line::{Refusals, Ticket};
use crate::scheduler::mailbox::Moment;
use crate::scheduler::precedence::MAX_PRECEDENCE;
use crate::scheduler::{LOOKS_PER_SET, checked};
use crate::state::schema::{InstructionKey, InstructionRecord, Resource, WaitKey};
use crate::{CallError, Context, LedgerSnapshot};

/// A message that could not be made is tried again after this long.
pub const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A message that has not come back is repeated no sooner than this, however little time is left.
const MIN_REPEAT_AFTER: Duration = Duration::from_millis(500);

pub struct Look {
    pub case: InstructionKey,
    pub cause: Cause,
    /// It has had a turn since its last attempt.
    pub has_had_turn: bool,
    /// The node has lately sent many attempts.
    pub is_busy: bool,
    /// This is the scheduler's, as it was when the look began.
    pub generation: u64,
    pub held_back_since: Option<Offset>,
    /// The case has another look at this offset, unless this one has been reported by then.
    pub overdue_at: Offset,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    Due,
    /// It is its turn at the funds that it has been waiting for.
    Turn,
    Rescan,
    /// It may send a message to a silent member.
    Trickle,
}

/// What must wait until a silent member is back.
pub enum Blocked {
    Attempt(MemberId, Ticket),
    Release(Wait),
}

pub struct Report {
    pub look: Look,
    pub finding: Finding,
    /// The finding is then about what else the case has to send.
    pub blocked: Option<Blocked>,
    /// The instruction stands in a waitlist, and its last turn may have been lost.
    pub waitlisted: Option<Box<Queued>>,
    /// It allows netting, and the node may have lost its entry in the book.
    pub may_net: bool,
    pub has_sent_attempt: bool,
}

pub enum Finding {
    Nothing,
    DueAt(Offset),
    /// The message counts as lost at that offset, or could not be made.
    RepeatAt(Offset),
    /// The core must hear of a bar, in one message with other cases. That counts as lost at this offset, unless it expires sooner.
    Barred(Offset),
    /// The link has turned the message away until that offset.
    RefusedUntil(Offset),
    /// The link has turned the attempt away for overload.
    Overloaded(Ticket),
    /// An older attempt has just been turned away.
    MustWait(Ticket),
    /// The follow-up has time to spare, and there is no room for it now.
    Deferred(Wait),
    /// Its funds are meant for others or have gone to them, so it waits for a turn until that offset, in a place that has no row.
    Queued(Box<Queued>, Offset),
}

/// An instruction's place in a waitlist.
pub struct Queued {
    pub resource: Resource,
    pub place: WaitKey,
    /// It lasts from the filing until [halfway](MatchState::halfway).
    pub first_half: Range<Offset>,
}

impl Queued {
    /// Returns the place that the core has given an open instruction, if any.
    pub fn of(open: &MatchState, context: &Context) -> Option<Self> {
        if open.life.lack.is_none() || open.needs_expired_party(context) {
            return None;
        }
        let (resource, place) = open.life.place(&open.case.1)?;
        let first_half = open.life.since()..open.halfway(place.hours, context);
        Some(Self { resource, place, first_half })
    }
}

/// All that a look reads.
pub struct Scene<'a> {
    pub db: &'a dyn Read,
    pub snapshot: &'a LedgerSnapshot<'a>,
    pub congestion: &'a Congestion,
    pub refusals: &'a Refusals,
}

/// A set of looks that any thread may take. If none does, they fall due again a second later.
pub struct Looks {
    pub(super) looks: Vec<Look>,
    pub(super) moment: Arc<Moment>,
    pub(super) refusals: Refusals,
    pub(super) reports: Reports,
}

/// They go to the scheduler when this is dropped, so it hears once of each set that it has handed out.
pub struct Reports(
    pub Vec<Result<Report, StoreError>>,
    pub Sender<Vec<Result<Report, StoreError>>>,
);

impl Drop for Reports {
    fn drop(&mut self) {
        let _ = self.1.send(std::mem::take(&mut self.0));
    }
}

impl Looks {
    pub(super) fn is_full(&self) -> bool {
        self.looks.len() == LOOKS_PER_SET
    }

    pub fn run(
        self,
        rng: &mut impl CryptoRng,
        send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) {
        let Self { looks, moment, mut refusals, mut reports } = self;
        let Moment { db, context, congestion, .. } = &*moment;
        let Ok(snapshot) = &LedgerSnapshot::new(&**db, context) else { return };
        let mut send = checked(context, send);
        for look in looks {
            let scene = Scene { db: &**db, snapshot, congestion, refusals: &refusals };
            let report = look.take(&scene, rng, &mut send);
            if let Ok(Report { finding: Finding::Overloaded(ticket), .. }) = &report {
                refusals.note(ticket, &congestion.paced);
            }
            reports.0.push(report);
        }
    }
}

impl Look {
    fn has_turn(&self) -> bool {
        self.cause == Cause::Turn
    }

    pub fn take(
        self,
        scene: &Scene,
        rng: &mut impl CryptoRng,
        mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<Report, StoreError> {
        let (now, mut has_sent_attempt) = (scene.snapshot.offset(), false);
        let send = |submission, work| {
            send(submission, work)
                .inspect(|()| has_sent_attempt = matches!(work, Work::Promised(_)))
        };
        let open = MatchState::read(scene.db, &self.case)?.filter(|it| it.life.fate(now).is_none());
        let mut blocked = None;
        let finding = match open.as_ref().map(|it| self.act(it, scene, &mut blocked, rng, send)) {
            None => Finding::Nothing,
            Some(Ok(finding)) => finding,
            Some(Err(CallError::Problem(_))) => Finding::RepeatAt(now.plus(TRY_AGAIN_AFTER)),
            Some(Err(CallError::Store(error))) => return Err(error),
        };
        let may_net = open.as_ref().is_some_and(|it| it.life.allows_netting());
        // The message's coming back renews its place. A turn before that would have it trickle out twice.
        let has_trickled = self.cause == Cause::Trickle
            && matches!(finding, Finding::RepeatAt(_) | Finding::Barred(_));
        let waitlisted = open.filter(|_| !has_trickled && !self.has_turn());
        let waitlisted =
            waitlisted.and_then(|it| Queued::of(&it, scene.snapshot.context())).map(Box::new);
        Ok(Report { look: self, finding, blocked, may_net, has_sent_attempt, waitlisted })
    }

    /// A new or postponed instruction does not jump the queue, and makes no attempt for which its funds have already gone.
    /// It waits like this for at most half of its time.
    fn wait_for_turn(
        &self,
        match_state @ MatchState { case: (_, key), life, .. }: &MatchState,
        found: &Assessment,
        db: &dyn Read,
        snapshot: &LedgerSnapshot,
    ) -> Result<Option<Finding>, StoreError> {
        let (now, earmarks) = (snapshot.offset(), &snapshot.context().earmarks);
        let came_at = match life.attempts.last().and_then(|it| it.outcome) {
            Some((Outcome::Aborted(Code::Postponed), at)) => at,
            _ => life.filed_at,
        };
        let until = came_at.plus(MAX_PRECEDENCE).min(found.halfway);
        let spends = |(due, it)| due <= now && matches!(it, FollowUp::Release | FollowUp::Assemble);
        if self.has_had_turn
            || until <= now
            || !found.next.is_some_and(spends)
            || !life.term.retries()
            || found.standing.rank.priority == Priority::High
        {
            return Ok(None);
        }
        let saved = earmarks.saved_from(found.standing.rank.priority, match_state.needs());
        if life.allows_netting() && saved.is_none() {
            return Ok(None);
        }
        if life.lack.is_some() {
            return Ok(Some(Finding::DueAt(until)));
        }
        let lack = found.lack.clone().or(saved).or(earmarks.clash(db, match_state.needs())?);
        Ok(lack.map(|(resource, need)| {
            let place = found.standing.place(need, key);
            let first_half = found.standing.since..found.halfway;
            Finding::Queued(Queued { resource, place, first_half }.into(), until)
        }))
    }

    fn act(
        &self,
        match_state: &MatchState,
        &Scene { db, snapshot, congestion, refusals }: &Scene,
        blocked: &mut Option<Blocked>,
        rng: &mut impl CryptoRng,
        mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<Finding, CallError> {
        let (now, context) = (snapshot.offset(), snapshot.context());
        let last_chance = match_state.last_chance(context, now);
        // A message's coming back changes the case. Only its expiry shows that it was lost, which may be too late.
        // So it is repeated once half of the time left has gone, and the sequencer takes only one copy.
        let sent_at = now.max(congestion.through);
        let repeat_at = sent_at.plus(MIN_REPEAT_AFTER.max(last_chance.since(sent_at) / 2));
        // With a ticket, the message is an attempt.
        let mut offer = |submission: Submission, work, ticket: Option<Ticket>, rng: &mut _| {
            let lost_at = submission.expires_at.min(repeat_at);
            let promised = Work::Promised(now.since(self.held_back_since.unwrap_or(now)));
            Ok(match (send(submission, if ticket.is_some() { promised } else { work }), ticket) {
                (Ok(()), _) => Finding::RepeatAt(lost_at),
                // The time to retry is for those who bring new work, and this goes ahead of theirs.
                (Err(AdmissionError::Overloaded(_)), Some(ticket)) => Finding::Overloaded(ticket),
                (Err(shut), _) => Finding::RefusedUntil(now.plus(shut.retry_after(rng))),
            })
        };
        // This one was left open under an earlier protocol.
        if match_state.needs_expired_party(context) {
            return offer(snapshot.recount(match_state)?, Work::Unpaced, None, rng);
        }
        // Whatever else the case has to send may wait, for a turn, a silent node or the end of a burst.
        if match_state.owes_extension()
            && !self.has_turn()
            && let Some((allegement, _)) = snapshot.do_chore(match_state, FollowUp::Allege, rng)?
        {
            return offer(allegement, Work::Unpaced, None, rng);
        }
        // One that the core has put in no waitlist needs no turn. A recount would not put it there either.
        let is_let_through = self.has_turn() || match_state.life.lack.is_none();
        let mut found = match_state.assess(db, context, is_let_through, now)?;
        // Its attempts would all be postponed. The last answer brings a rescan.
        if matches!(found.next, Some((_, FollowUp::Release | FollowUp::Assemble)))
            && crate::legacy::roll_call::holds_up(db, context, &self.case)?
        {
            return Ok(Finding::Nothing);
        }
        if let Some(waits) = self.wait_for_turn(match_state, &found, db, snapshot)? {
            return Ok(waits);
        }
        if self.is_busy
            && matches!(found.next, Some((_, FollowUp::Allege)))
            && let Some(later) = match_state.allege_pair_at(&found)
        {
            found.next = Some((later, FollowUp::Allege));
        }
        let end = match_state.life.term.end();
        let mut ticket = matches!(found.next, Some((_, FollowUp::Assemble))).then(|| Ticket {
            filed_at: match_state.life.filed_at,
            needed_members: found.needed_members.to_vec(),
        });
        *blocked = match found.next {
            Some((_, FollowUp::Assemble)) => silent_among(&found.needed_members, congestion)
                .and_then(|silent| Some(Blocked::Attempt(silent, ticket.take()?))),
            Some((_, FollowUp::Release)) => {
                let host = context.directory.host(&self.case.1.submitter)?;
                congestion.is_silent(host).then(|| Blocked::Release(Wait::for_return(host, end)))
            }
            _ => None,
        };
        if blocked.is_some() {
            found.next = match_state.allege_at().map(|due| (due, FollowUp::Allege));
        }
        if let Some(ticket) = ticket.take_if(|it| refusals.must_wait(&it.needed_members)) {
            return Ok(Finding::MustWait(ticket));
        }
        // The core has yet to hear that the funds have come, or that they have gone.
        let has_other_funds = self.has_turn() && blocked.is_none()
            || found.lack.is_some()
                && match_state.life.lack.is_none()
                && !can_await_waking(&match_state.life, context);
        let finding = match found.next {
            // A turn at the funds is paced by its waitlist, and would be lost by waiting.
            Some((due, follow_up))
                if due <= now
                    && !self.has_turn()
                    && match_state.life.term.retries()
                    && let Some(wait) = Wait::of(
                        waits_like(follow_up, match_state),
                        (due..last_chance, Some(now) < match_state.latest_date()),
                        &found.needed_members,
                        congestion,
                    )
                    && now < wait.until =>
            {
                Ok(Finding::Deferred(wait))
            }
            Some((due, follow_up)) if due <= now => {
                // A coordinator whose turn has come need not release to itself, which saves a round of the log.
                // If anything stands in the way it does, and the attempt then waits like any other.
                // So does one whose release may also serve a part or a batch.
                let needed = &found.needed_members;
                if follow_up == FollowUp::Release
                    && self.has_turn()
                    && found.is_last_side
                    && (match_state.life.control.is_none()
                        || match_state.offer.is_none() && !match_state.life.allows_netting())
                    && silent_among(needed, congestion).is_none()
                    && !refusals.must_wait(needed)
                    && let Ok(Some(attempt)) =
                        snapshot.attempt(match_state, match_state.side.as_ref(), rng)
                    && let sent @ Finding::RepeatAt(_) =
                        offer(attempt, Work::Promised(Duration::ZERO), None, rng)?
                {
                    return Ok(sent);
                }
                let Some((submission, work)) = snapshot.do_chore(match_state, follow_up, rng)?
                else {
                    return Ok(Finding::Nothing);
                };
                match submission.parts.iter().find(|(to, _)| congestion.is_silent(*to)) {
                    Some(&(silent, _)) if self.cause != Cause::Trickle => {
                        Ok(Finding::Deferred(Wait::for_trickle(silent, end)))
                    }
                    _ => offer(
                        submission,
                        work,
                        ticket.filter(|_| matches!(work, Work::Promised(_))),
                        rng,
                    ),
                }
            }
            _ if has_other_funds => offer(snapshot.recount(match_state)?, Work::Unpaced, None, rng),
            _ if has_other_bars(match_state, &found) => Ok(Finding::Barred(repeat_at)),
            Some((due, _)) => Ok(Finding::DueAt(due)),
            None => Ok(Finding::Nothing),
        }?;
        // The core would hear of a bar with the deferred message, and keep the funds from others until then.
        let is_barred = match finding {
            Finding::Deferred(_) => found.claim.is_some() && has_other_bars(match_state, &found),
            _ => matches!(finding, Finding::Barred(_)),
        };
        match is_barred {
            true if context.is_revised() => Ok(Finding::Barred(repeat_at)),
            true => offer(snapshot.recheck(match_state)?, Work::Unpaced, None, rng),
            false => Ok(finding),
        }
    }
}

/// Whether the core has yet to hear of a bar. One that has been lifted wakes its own list.
fn has_other_bars(MatchState { life, .. }: &MatchState, found: &Assessment) -> bool {
    found.suspensions.iter().any(|it| !life.waiting_for.contains(it))
}

/// It may seem short only until a list has been woken, and is about to be woken itself or has nothing to release.
fn can_await_waking(life: &InstructionRecord, context: &Context) -> bool {
    context.is_waking() && (life.released.is_some() || life.waiting_for.iter().any(bars::is_stop))
}

/// No holder instructs until it is told, so a payment's allegement does not wait for a burst to end.
fn waits_like(follow_up: FollowUp, match_state: &MatchState) -> FollowUp {
    if follow_up == FollowUp::Allege && match_state.is_payment {
        FollowUp::Release
    } else {
        follow_up
    }
}

/// An attempt needs these members, and the mediator.
fn silent_among(needed: &[MemberId], congestion: &Congestion) -> Option<MemberId> {
    needed.iter().copied().chain([MemberId::MEDIATOR]).find(|it| congestion.is_silent(*it))
}

//! A scheduler for what the node sends by itself: when it next looks at an open instruction.
//!
//! **Invariant:** the scheduler decides only *when* something is sent. What is sent is worked out afresh
//! from the store, and counts only if the core accepts it when it comes back from the log. So a
//! scheduler is not stored, twins each keep their own, and a look too many is harmless.
//!
//! **Invariant:** every open instruction has an appointment, or an obstacle whose end gives it one. The core
//! reports the end of most. The registry's changes bring a rescan, and a member's return empties its queues.
//!
//! **Why its memory is bounded:** only an instruction that has something to send has an appointment,
//! and there are at most [`MAX_APPOINTMENTS`]. Any that finds no room, or was lost with the process,
//! is found again by a slow *rescan* of the store.
//!
//! **Why none is starved:** an attempt that needs a silent member is [parked](parking) and has no appointment.
//! Whatever else is addressed to such a member is [deferred], and so takes no room from the others' messages.
//! A rescan has its own queue and a share of every period, however many repeats are turned away.
//! Attempts that have been held back are offered from a [line], oldest first and ahead of any new one.
//! What has time to spare is [deferred] while a node that it needs has enough to do.
//!
//! **Why it holds up no vote:** the core only [posts](mailbox) it news, and a busy node has helpers do all the rest.
//!
//! **Why twins do the work once:** the leader makes one of them the primary. A *standby* keeps the same appointments and
//! gives the same turns, but takes each look [`STANDBY_DELAY`] late. By then the log has nearly always struck it.

mod deferred;
mod delay;
mod line;
mod listing;
mod look;
mod mailbox;
mod netting_order;
mod news;
mod parking;
mod precedence;
mod traffic;
mod waitlist;
mod waitlists;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use base::Bound;
use hashbrown::HashMap;
use ledger::Offset;
use rand::CryptoRng;
use store::{Read, StoreError};
use stream::wire::Role;
use stream::{AdmissionError, Congestion, MemberId, Submission, TIME_TO_SPARE, Work};

use self::deferred::{Deferred, Wait};
use self::line::{Line, Ticket};
use self::listing::Listing;
pub use self::look::Looks;
use self::look::{Blocked, Cause, Finding, Look, Queued, Report, Reports, Scene, TRY_AGAIN_AFTER};
use self::mailbox::Moment;
pub use self::mailbox::{FollowUps, Mailbox, Present, SOON};
pub use self::news::News;
use self::parking::Parking;
use self::traffic::Traffic;
use self::waitlists::Waitlists;
use crate::bars::is_stop;
use crate::matching::MatchState;
use crate::netting::{Netting, Surroundings};
use crate::notice::MAX_RECHECKS;
use crate::state::schema::{EXPIRIES, INSTRUCTION_RECORDS, InstructionKey, Timer};
use crate::state::scout::Scout;
use crate::{CallError, Context, CoordinatorSignal, LedgerSnapshot};

/// Every open instruction has one for its allegement, and a counterparty may have tens of thousands open.
const MAX_APPOINTMENTS: Bound = Bound::window(65_536, 16);
/// A quiet node takes its looks on the thread that votes, so one batch is followed by only so many of them, and
/// by only so many sends. What is sent brings the next batch, so this is no limit on the rate.
const LOOKS_PER_BATCH: usize = 1024;
const SENDS_PER_BATCH: Bound = Bound::window(64, 1);
/// Other threads are given looks in sets of this many, and so many sets at once.
const LOOKS_PER_SET: usize = 16;
const MAX_SETS_OUT: usize = 128;
/// Of sequencer time. In each, a rescan takes [`LOOKS_PER_BATCH`] rows, and repeats stop after so many
/// refusals. So do the looks at what the rescan has found, of which the first few go ahead of all others.
const PERIOD: Duration = Duration::from_millis(50);
const REFUSALS_PER_PERIOD: u32 = 16;
const RESCAN_SHARE: u32 = 16;
/// With this many attempts held back by overload, the node takes only coordinations that have time to spare.
const MAX_HELD_BACK: usize = 64;
/// The sides of an attempt that is held back are told so once no more than this is left of its time.
const WARN_WITHIN: Duration = Duration::from_secs(2);
/// This is longer than the primary's message takes to come back, even under overload. A primary that is lost is replaced sooner.
const STANDBY_DELAY: Duration = Duration::from_millis(400);
/// No turn is given for this long after the return of a member for which one was put off. An earlier instruction may have
/// been released meanwhile and have waited for the same member, and its coordinator may hear of the return later.
const HEAD_START: Duration = Duration::from_millis(500);

struct Scheduler {
    waitlists: Waitlists,
    netting: Netting,
    /// It is never iterated.
    appointments: HashMap<InstructionKey, (Offset, Kind)>,
    by_due: [BTreeSet<(Offset, InstructionKey)>; QUEUES],
    parking: Parking,
    deferred: Deferred,
    /// The silent members for which turns were put off, and the end of the last [`HEAD_START`].
    awaited: BTreeSet<MemberId>,
    turns_from: Offset,
    line: Line,
    traffic: Traffic,
    /// The looks that have just been concluded found these barred. Each has its repeat at that offset.
    barred: Vec<(InstructionKey, Offset)>,
    /// The attempts that overload has turned away, by when it first did.
    held_back: BTreeSet<(Offset, InstructionKey)>,
    /// Where the rescan that is under way goes on, and whether another must begin after it.
    rescan_from: Option<Vec<u8>>,
    wants_rescan: bool,
    /// For as long as the upgrade may have left stopped instructions in no list.
    listing: Option<Listing>,
    pub scout: Arc<Scout>,
    /// It counts the changes that may concern every case.
    generation: u64,
    period_ends: Offset,
    /// In this period, by queue.
    refusals: [u32; QUEUES],
    /// What is left of the rescan's share of this period.
    rescan_share: u32,
    congestion: Congestion,
    /// This is when the node was last a standby.
    stood_by_at: Offset,
    /// When each set of looks that is still out was handed out.
    sets_out: VecDeque<Offset>,
    reports: Channel<Vec<Result<Report, StoreError>>>,
}

type Channel<T> = (Sender<T>, Receiver<T>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    News,
    /// A standby has given it a turn at the funds.
    Turn,
    Repeat,
    /// The repeat of an attempt that overload has turned away since then.
    HeldBack(Offset),
    /// By a rescan.
    Found,
}

const NEWS: usize = 0;
const REPEATS: usize = 1;
const FOUND: usize = 2;
const QUEUES: usize = 3;

impl Kind {
    fn queue(self) -> usize {
        match self {
            Self::News | Self::Turn => NEWS,
            Self::Repeat | Self::HeldBack(_) => REPEATS,
            Self::Found => FOUND,
        }
    }
}

impl Default for Scheduler {
    fn default() -> Self {
        Self {
            waitlists: Waitlists::new(),
            netting: Netting::default(),
            appointments: HashMap::new(),
            by_due: Default::default(),
            parking: Parking::default(),
            deferred: Deferred::default(),
            awaited: BTreeSet::new(),
            turns_from: Offset::ZERO,
            line: Line::default(),
            traffic: Traffic::default(),
            barred: Vec::new(),
            held_back: BTreeSet::new(),
            rescan_from: None,
            wants_rescan: true,
            listing: None,
            scout: Arc::default(),
            generation: 0,
            period_ends: Offset::ZERO,
            refusals: [0; QUEUES],
            rescan_share: 0,
            congestion: Congestion::default(),
            stood_by_at: Offset::ZERO,
            sets_out: VecDeque::new(),
            reports: channel(),
        }
    }
}

impl Scheduler {
    fn load(db: &dyn Read) -> Result<Self, StoreError> {
        Ok(Self { waitlists: Waitlists::load(db)?, ..Self::default() })
    }

    fn set(&mut self, case: InstructionKey, due: Option<Offset>) {
        self.waitlists.unqueue(&case);
        if due.is_some_and(|due| self.appointments.get(&case) == Some(&(due, Kind::News))) {
            return;
        }
        let kind = self.strike(&case).map_or(Kind::News, Kind::HeldBack);
        match due {
            Some(due) => self.put(case, due, kind),
            None => self.line.leave(&case),
        }
    }

    fn on_congestion(&mut self, congestion: &Congestion, now: Offset) {
        for parked in self.parking.release(|member| !congestion.is_silent(member)) {
            self.wants_rescan |= parked.has_overflowed;
            self.line.begin_period();
            for (case, ticket) in parked.cases {
                self.line.join(&case, ticket);
                if !self.appointments.contains_key(&case) {
                    self.put(case, now, Kind::Repeat);
                }
            }
        }
        if self.awaited.iter().any(|it| !congestion.is_silent(*it)) {
            self.awaited.retain(|it| congestion.is_silent(*it));
            self.turns_from = now.max(congestion.through).plus(HEAD_START);
        }
        self.netting.defaulters.excuse_the_silent(congestion);
        self.congestion.clone_from(congestion);
        if self.is_standby() {
            self.stood_by_at = now;
        }
    }

    fn is_standby(&self) -> bool {
        self.congestion.role != Role::Primary
    }

    /// How long the oldest attempt has been held back. A new coordination needs eight times as long.
    fn backlog(&self, now: Offset) -> Duration {
        let oldest = self.held_back.first().map_or(now, |(since, _)| *since);
        let is_full = self.held_back.len() >= MAX_HELD_BACK;
        now.since(oldest).max(if is_full { TIME_TO_SPARE / 8 } else { Duration::ZERO })
    }

    /// How long the oldest first look has been due, or with another thread. Admission control counts this as a queue.
    fn lag(&self, now: Offset) -> Duration {
        let oldest = [self.by_due[NEWS].first().map(|(due, _)| due), self.sets_out.front()];
        oldest.into_iter().flatten().map(|since| now.since(self.stood_by_at.max(*since))).sum()
    }

    fn is_due(&self, now: Offset) -> bool {
        self.by_due.iter().filter_map(BTreeSet::first).any(|(due, _)| *due <= now)
            || !self.sets_out.is_empty()
            || self.waitlists.is_due(now)
            || self.netting.is_due(now)
            || self.deferred.is_due(now, &self.congestion)
            || (self.wants_rescan
                || self.rescan_from.is_some()
                || self.listing.is_some()
                || !self.line.is_empty())
                && self.period_ends <= now
    }

    /// Takes a set of the looks that are due, for another thread. Each case keeps an appointment meanwhile.
    fn hand_out(
        &mut self,
        moment: &Arc<Moment>,
        rng: &mut impl CryptoRng,
        send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<Option<Looks>, StoreError> {
        let (db, context, now) = (&*moment.db, &moment.context, moment.now);
        if self.prepare(db, context, rng, checked(context, send))?.is_none() {
            return Ok(None);
        }
        let mut looks = Vec::new();
        while looks.len() < LOOKS_PER_SET
            && self.sets_out.len() < MAX_SETS_OUT
            && let Some(look) = self.begin_look(db, context, now)?
        {
            let kind = look.held_back_since.map_or(Kind::Repeat, Kind::HeldBack);
            self.put(look.case.clone(), look.overdue_at, kind);
            looks.push(look);
        }
        Ok((!looks.is_empty()).then(|| {
            self.sets_out.push_back(now);
            Looks {
                looks,
                moment: moment.clone(),
                refusals: self.line.refusals.clone(),
                reports: Reports(Vec::new(), self.reports.0.clone()),
            }
        }))
    }

    /// Takes the looks that are due on this thread.
    fn follow_up(
        &mut self,
        db: &dyn Read,
        context: &Context,
        rng: &mut impl CryptoRng,
        mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<(), StoreError> {
        let Some(snapshot) = self.prepare(db, context, rng, &mut send)? else { return Ok(()) };
        let mut sends = 0;
        for _ in 0..LOOKS_PER_BATCH {
            let Some(look) = self.begin_look(db, context, snapshot.offset())? else { break };
            let (congestion, refusals) = (&self.congestion, &self.line.refusals);
            let scene = Scene { db, snapshot: &snapshot, congestion, refusals };
            let report = look.take(&scene, rng, &mut send)?;
            sends += self.conclude(db, &snapshot, report, &mut send)?;
            if sends >= SENDS_PER_BATCH.get() {
                break;
            }
        }
        self.send_rechecks(&snapshot, rng, &mut send);
        Ok(())
    }

    /// A bar may stop a whole book, and a message for each instruction would spend the member's quota.
    fn send_rechecks(
        &mut self,
        snapshot: &LedgerSnapshot,
        rng: &mut impl CryptoRng,
        send: &mut impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) {
        let now = snapshot.offset();
        for barred in std::mem::take(&mut self.barred).chunks(MAX_RECHECKS) {
            let message = snapshot.rechecks(barred.iter().map(|(case, _)| case.clone()).collect());
            let refused_for = match message.map(|it| send(it, Work::Unpaced)) {
                Ok(Ok(())) => continue,
                Ok(Err(shut)) => shut.retry_after(rng),
                Err(_) => TRY_AGAIN_AFTER,
            };
            self.refusals[FOUND] += 1;
            self.refusals[REPEATS] += 1;
            for (case, due) in barred {
                if self.appointments.get(case) == Some(&(*due, Kind::Repeat)) {
                    self.strike(case);
                    self.put(case.clone(), now.plus(refused_for), Kind::Repeat);
                }
            }
        }
    }

    /// All that comes before new looks. It returns `None` if the node has read nothing yet.
    fn prepare<'a>(
        &mut self,
        db: &'a dyn Read,
        context: &'a Context,
        rng: &mut impl CryptoRng,
        mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<Option<LedgerSnapshot<'a>>, StoreError> {
        let snapshot = match LedgerSnapshot::new(db, context) {
            Ok(snapshot) => snapshot,
            Err(CallError::Problem(_)) => return Ok(None),
            Err(CallError::Store(error)) => return Err(error),
        };
        let now = snapshot.offset();
        while let Ok(reports) = self.reports.1.try_recv() {
            self.sets_out.pop_front();
            for report in reports {
                let report = report?;
                // A case that has changed since then has another appointment, or needs none.
                let Look { case, overdue_at, .. } = &report.look;
                let is_kept =
                    |(due, kind): &(Offset, Kind)| due == overdue_at && kind.queue() != NEWS;
                if self.appointments.get(case).is_some_and(is_kept) {
                    self.strike(case);
                    self.conclude(db, &snapshot, report, &mut send)?;
                }
            }
        }
        self.send_rechecks(&snapshot, rng, &mut send);
        self.rejoin(db, context, now)?;
        if self.netting.is_due(now) {
            let (congestion, promised) = (&self.congestion, &|it: &_| self.waitlists.promised(it));
            let is_ledger_slow = self.waitlists.is_ledger_slow(now);
            let surroundings =
                Surroundings { db, snapshot: &snapshot, congestion, promised, is_ledger_slow };
            self.netting.follow_up(&surroundings, rng, &mut send)?;
            self.wants_rescan |= self.netting.book.take_wants_rescan();
        }
        self.begin_period_if_due(db, &snapshot, &mut send)?;
        Ok(Some(snapshot))
    }

    /// Gives back the places whose turns were forgone for a member that has now returned. Until all are back,
    /// no turn is given and nothing deferred is looked at, or the first to rejoin would take the funds.
    fn rejoin(&mut self, db: &dyn Read, context: &Context, now: Offset) -> Result<(), StoreError> {
        for _ in 0..LOOKS_PER_BATCH {
            let Some(case) = self.deferred.next_returned(&self.congestion) else { break };
            let open = MatchState::read(db, &case)?.filter(|it| it.life.fate(now).is_none());
            if let Some(it) = open.and_then(|it| Queued::of(&it, context)) {
                self.waitlists.join(it.resource, it.place, it.first_half);
            }
        }
        Ok(())
    }

    fn begin_period_if_due(
        &mut self,
        db: &dyn Read,
        snapshot: &LedgerSnapshot,
        send: &mut impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<(), StoreError> {
        let now = snapshot.offset();
        if now < self.period_ends {
            return Ok(());
        }
        self.period_ends = now.plus(PERIOD);
        (self.refusals, self.rescan_share) = ([0; QUEUES], RESCAN_SHARE);
        self.line.begin_period();
        self.listing = snapshot.context().unlisted.map(|_| self.listing.take().unwrap_or_default());
        if !self.is_standby()
            && let Some(listing) = &mut self.listing
            && !listing.go_on((db, snapshot), &self.scout, send)?
        {
            return Ok(());
        }
        self.rescan(db, now)
    }

    fn begin_look(
        &mut self,
        db: &dyn Read,
        context: &Context,
        now: Offset,
    ) -> Result<Option<Look>, StoreError> {
        let Some((case, cause)) = self.next_look(db, context, now)? else { return Ok(None) };
        let cause = match self.appointments.get(&case) {
            Some((_, Kind::Turn)) => Cause::Turn,
            _ => cause,
        };
        let (held_back_since, overdue_at) = (self.strike(&case), now.plus(TRY_AGAIN_AFTER));
        self.line.leave(&case);
        self.waitlists.unqueue(&case);
        let has_had_turn = self.waitlists.has_had_turn(&case);
        Ok(Some(Look {
            case,
            cause,
            has_had_turn,
            is_busy: now < self.traffic.busy_until(),
            held_back_since,
            overdue_at,
            generation: self.generation,
        }))
    }

    /// Gives the case its next appointment. It returns how many messages were offered for it.
    fn conclude(
        &mut self,
        db: &dyn Read,
        snapshot: &LedgerSnapshot,
        Report { look, finding, blocked, waitlisted, may_net, has_sent_attempt }: Report,
        send: &mut impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<usize, StoreError> {
        let Look { case, cause, held_back_since, generation, .. } = look;
        let since = held_back_since.unwrap_or(snapshot.offset());
        if has_sent_attempt {
            self.waitlists.on_attempt(&case);
            self.traffic.on_attempt(snapshot.offset());
        }
        if may_net {
            self.netting.book.recover(db, snapshot.context(), &case, snapshot.offset())?;
        }
        if let Some(it) = waitlisted {
            self.waitlists.join(it.resource, it.place, it.first_half);
        }
        match blocked {
            Some(Blocked::Attempt(member, ticket)) => self.parking.park(member, &case, ticket),
            Some(Blocked::Release(wait)) => self.defer(case.clone(), wait),
            None => {}
        }
        let is_refused = matches!(finding, Finding::RefusedUntil(_) | Finding::Overloaded(_));
        self.refusals[if cause == Cause::Rescan { FOUND } else { REPEATS }] +=
            u32::from(is_refused);
        let offers =
            usize::from(is_refused || matches!(finding, Finding::RepeatAt(_) | Finding::Barred(_)));
        match finding {
            Finding::Nothing | Finding::DueAt(_) if generation != self.generation => {
                self.put(case, snapshot.offset(), Kind::News)
            }
            Finding::Nothing => {}
            Finding::DueAt(due) => self.put(case, due, Kind::News),
            Finding::RepeatAt(due) | Finding::RefusedUntil(due) => {
                self.put(case, due, Kind::Repeat)
            }
            Finding::Barred(due) => {
                let due = due.min(snapshot.offset().plus(stream::ONCE_WINDOW));
                self.barred.push((case.clone(), due));
                self.put(case, due, Kind::Repeat);
            }
            Finding::Queued(queued, until) => {
                self.waitlists.queue(case.clone(), *queued);
                self.put(case, until, Kind::News);
            }
            Finding::Deferred(wait) => self.defer(case, wait),
            Finding::Overloaded(ticket) => {
                self.line.refusals.note(&ticket, &self.congestion.paced);
                self.hold_back(db, snapshot, case, (ticket, since), send)?;
            }
            Finding::MustWait(ticket) => {
                return self.hold_back(db, snapshot, case, (ticket, since), send);
            }
        }
        Ok(offers)
    }

    fn defer(&mut self, case: InstructionKey, wait: Wait) {
        self.wants_rescan |= !self.deferred.insert(case, wait);
    }

    /// Puts an attempt in line. It warns the sides if time is short, and returns how many messages that took.
    fn hold_back(
        &mut self,
        db: &dyn Read,
        snapshot: &LedgerSnapshot,
        case: InstructionKey,
        (ticket, since): (Ticket, Offset),
        send: &mut impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<usize, StoreError> {
        let Some(match_state) = MatchState::read(db, &case)? else { return Ok(0) };
        let (now, warn_at) = (snapshot.offset(), match_state.life.term.end().minus(WARN_WITHIN));
        let warns = warn_at <= now && !match_state.life.is_held_back;
        if warns && let Ok(warning) = snapshot.word(&match_state, CoordinatorSignal::HeldBack) {
            let _ = send(warning, Work::Unpaced);
        }
        self.line.join(&case, ticket);
        let again = now.plus(TRY_AGAIN_AFTER);
        self.put(
            case,
            if now < warn_at { again.min(warn_at) } else { again },
            Kind::HeldBack(since),
        );
        Ok(usize::from(warns))
    }

    /// A turn that a silent member or a bar keeps from an outcome holds up the others only until the log has taken it
    /// from its place. If that member is the coordinator's host nothing is sent, so it holds up none.
    fn next_turn(
        &mut self,
        db: &dyn Read,
        context: &Context,
        now: Offset,
    ) -> Result<Option<InstructionKey>, StoreError> {
        if now < self.turns_from || self.deferred.has_returned(&self.congestion) {
            return Ok(None);
        }
        let next = self.waitlists.next_turn(db, context, &mut self.netting.book, now)?;
        let Some(case) = next else { return Ok(None) };
        let is_silent = |member| self.congestion.is_silent(member);
        if let Some(host) =
            context.directory.host(&case.1.submitter).ok().filter(|it| is_silent(*it))
        {
            self.awaited.insert(host);
            self.waitlists.forgo_turn(&case);
        } else if let Some(life) = INSTRUCTION_RECORDS.get(db, &case)? {
            // A coordinator's turn may be its attempt, which is then put off too.
            if case.0 == case.1.submitter {
                self.awaited
                    .extend(life.needed_members.iter().copied().filter(|it| is_silent(*it)));
            }
            if life.term.end() <= life.filed_at.plus(TIME_TO_SPARE) {
                self.waitlists.free_from_window(&case);
            } else if life.needed_members.iter().copied().any(is_silent)
                || life.waiting_for.iter().any(is_stop)
            {
                self.waitlists.expect_no_attempt(&case);
            }
        }
        Ok(Some(case))
    }

    fn next_look(
        &mut self,
        db: &dyn Read,
        context: &Context,
        now: Offset,
    ) -> Result<Option<(InstructionKey, Cause)>, StoreError> {
        let is_standby = self.is_standby();
        while is_standby && let Some(case) = self.next_turn(db, context, now)? {
            self.strike(&case);
            self.put(case, now, Kind::Turn);
        }
        if self.rescan_share > 0
            && let Some(found) = self.due(FOUND, now)
        {
            self.rescan_share -= 1;
            return Ok(Some(found));
        }
        if let Some(held_back) = self.line.next() {
            return Ok(Some((held_back, Cause::Due)));
        }
        if let Some(news) = self.due(NEWS, now) {
            return Ok(Some(news));
        }
        if !is_standby && let Some(case) = self.next_turn(db, context, now)? {
            return Ok(Some((case, Cause::Turn)));
        }
        if let Some(repeat) = self.due(REPEATS, now) {
            return Ok(Some(repeat));
        }
        if self.deferred.has_returned(&self.congestion) {
            return Ok(None);
        }
        // One that has had an appointment since it was deferred is looked at then.
        let deferred = std::iter::from_fn(|| self.deferred.next(now, &self.congestion))
            .find(|(case, _)| !self.appointments.contains_key(case));
        Ok(deferred.or_else(|| self.due(FOUND, now)))
    }

    fn due(&self, queue: usize, now: Offset) -> Option<(InstructionKey, Cause)> {
        let is_open = queue == NEWS || self.refusals[queue] < REFUSALS_PER_PERIOD;
        let by = if queue == NEWS && self.is_standby() { now.minus(STANDBY_DELAY) } else { now };
        let (_, case) = self.by_due[queue].first().filter(|(due, _)| is_open && *due <= by)?;
        Some((case.clone(), if queue == FOUND { Cause::Rescan } else { Cause::Due }))
    }

    /// Gives the next open instructions an appointment, if the last ones have had theirs. It finds them by
    /// their timers, so that it starts after all those whose time has passed, and with the most urgent.
    fn rescan(&mut self, db: &dyn Read, now: Offset) -> Result<(), StoreError> {
        if !self.by_due[FOUND].is_empty()
            || self.rescan_from.is_none() && !std::mem::take(&mut self.wants_rescan)
        {
            return Ok(());
        }
        let from = self.rescan_from.get_or_insert_default();
        let Some((keys, rest)) = self.scout.next_stretch(db, from, now)? else { return Ok(()) };
        self.rescan_from = rest;
        for row in EXPIRIES.scan(db, keys) {
            let (expiry, ()) = row?;
            if self.by_due[FOUND].len() == LOOKS_PER_BATCH {
                self.rescan_from = Some(EXPIRIES.encode(&expiry));
                break;
            }
            // A new calendar may have cut a long pause short.
            let is_pause = |&(due, kind): &_| kind == Kind::News && now.plus(TRY_AGAIN_AFTER) < due;
            if let (_, case, Timer::InstructionRecord) = expiry
                && self.appointments.get(&case).is_none_or(is_pause)
            {
                self.strike(&case);
                self.book(case, now, Kind::Found);
            }
        }
        Ok(())
    }

    fn put(&mut self, case: InstructionKey, due: Offset, kind: Kind) {
        let room = if kind.queue() == NEWS {
            MAX_APPOINTMENTS.get() / 2
        } else {
            MAX_APPOINTMENTS.get() / 4
        };
        if self.by_due[kind.queue()].len() < room {
            self.book(case, due, kind)
        } else {
            self.wants_rescan = true
        }
    }

    fn book(&mut self, case: InstructionKey, due: Offset, kind: Kind) {
        if let Kind::HeldBack(since) = kind {
            self.held_back.insert((since, case.clone()));
        }
        self.by_due[kind.queue()].insert((due, case.clone()));
        self.appointments.insert(case, (due, kind));
    }

    /// Returns since when its attempt has been held back, if it has.
    fn strike(&mut self, case: &InstructionKey) -> Option<Offset> {
        let (case, (due, kind)) = self.appointments.remove_entry(case)?;
        self.by_due[kind.queue()].remove(&(due, case.clone()));
        let Kind::HeldBack(since) = kind else { return None };
        self.held_back.remove(&(since, case));
        Some(since)
    }
}

/// What rests on a failed look-up is dropped, and the core's next step then fails.
pub fn checked(
    context: &Context,
    mut send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
) -> impl FnMut(Submission, Work) -> Result<(), AdmissionError> {
    move |it, work| context.check_directory().map_or(Ok(()), |()| send(it, work))
}

#[cfg(test)]
mod tests {
    use ledger::TradeKey;
    use store::{LsmStore, MemoryDisk, StagedStore, Transaction};

    use super::*;
    use crate::state::schema::INSTRUCTIONS;

    fn case(number: usize) -> InstructionKey {
        let id = format!("t{number:06}").parse().unwrap();
        ("a".parse().unwrap(), TradeKey { submitter: "a".parse().unwrap(), id })
    }

    /// Bug 5002.
    #[test]
    fn a_rescan_of_a_store_that_is_being_restored_finds_all_but_only_behind_the_scout() {
        let store = StagedStore::new(Arc::new(store::MemoryStore::default()));
        let mut db = Transaction::new(store.snapshot());
        (0..1_000).for_each(|it| {
            EXPIRIES.put(&mut db, &(Offset(9), case(it), Timer::InstructionRecord), &())
        });
        store.stage(db.into_changes());
        let db = store.snapshot();
        let mut scheduler = Scheduler::load(&*db).unwrap();
        scheduler.scout.begin();
        let (mut scouted, mut found) = (Vec::new(), Vec::new());
        for _ in 0..20 {
            scheduler.rescan(&*db, Offset(1)).unwrap();
            while let Some((case, _)) = scheduler.due(FOUND, Offset(1)) {
                scheduler.strike(&case);
                found.push(case);
            }
            assert_eq!(found, scouted);
            let note = |case: &InstructionKey| {
                scouted.push(case.clone());
                Ok(())
            };
            scheduler.scout.visit_page(&*db, note).unwrap();
        }
        assert_eq!((found.len(), scheduler.rescan_from), (1_000, None));
    }

    #[test]
    fn a_rescan_crosses_what_settled_instructions_have_left_a_little_at_a_time() {
        let disk = LsmStore::open(Arc::new(MemoryDisk::default()), Default::default(), None);
        let store = StagedStore::new(Arc::new(disk.unwrap()));
        let settled = 3 * crate::state::scout::STRETCH.tombstones;
        let mut db = Transaction::new(store.snapshot());
        for case in (0..settled).map(case) {
            INSTRUCTIONS.delete(&mut db, &case);
            EXPIRIES.delete(&mut db, &(Offset::MAX, case, Timer::InstructionRecord));
        }
        INSTRUCTIONS.put(&mut db, &case(settled), &None);
        EXPIRIES.put(&mut db, &(Offset::MAX, case(settled), Timer::InstructionRecord), &());
        store.stage(db.into_changes());
        store.flush(|_, _| {}).unwrap();

        let db = store.snapshot();
        let mut scheduler = Scheduler::load(&*db).unwrap();
        let found = [(); 4].map(|()| {
            scheduler.rescan(&*db, Offset(1)).unwrap();
            scheduler.appointments.contains_key(&case(settled))
        });
        assert_eq!(found, [false, false, false, true]);
    }
}

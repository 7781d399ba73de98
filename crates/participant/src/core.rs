//! A participant as a deterministic state machine over its own slice of the log.
//!
//! **Time** is the sequencer's, and nothing else. A request is *in flight* from its timestamp until
//! the first authentic verdict on it, or until its deadline if none has come by then. A contract is
//! *live* from the commit that creates it until the commit that consumes it. A pending request *reserves*
//! the amounts and lots that it would take, until it ends or this node rejects it.
//!
//! **Invariant:** the stored state and every vote are a function of the stream up to the stored
//! position, and of this node's keys. It holds because nothing here reads a clock, a configuration
//! or a random number, and because state and position are one atomic write. So the store need not
//! be synced: a node that lost writes reads them again, and repeats its old votes. Only
//! how much history is left depends on more than that, and nothing here reads it ([`Pruning`]).
//!
//! **Why no contract is consumed twice:** a commit consumes contracts that are live at that moment.
//! There are enough, because it needs the approval of the nodes that store them, and a node approves
//! only what committed state covers together with all earlier reservations. If somebody else approves
//! with its keys, the commit takes only what is there (`theft.rs`).
//!
//! **Why a trade is final everywhere or nowhere:** all of its recipients read the same verdict at
//! the same timestamp, or all read past the same deadline without one.

mod accounts;
pub(crate) mod bars;
pub(crate) mod calendar;
mod consequence;
pub(crate) mod events;
pub(crate) mod instruction;
mod memory;
mod notices;
pub(crate) mod offer;
pub(crate) mod recovery;
mod registry;
mod reopenings;
mod speculation;
mod step;
pub(crate) mod trade;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use base::version::Mismatch;
use commit::{Keyring, MissingKey, Vote};
use envelope::{Keychain, PublicKeys};
use ledger::{Offset, Outcome};
use rand::CryptoRng;
use store::{Store, StoreError, Transaction};
use stream::{
    Abandoned, AdmissionError, Batch, Congestion, EpochHistory, MemberId, Position, Submission,
    Work,
};

use self::memory::{Funds, Instructions, Offers};
use self::recovery::missing_legs::LegRecovery;
use self::recovery::mode::{Findings, Mode};
use self::recovery::retransmit::{Question, Retransmitter};
pub use self::recovery::theft::{OwnVotes, Theft, VotesUnread};
use self::speculation::Watched;
pub(crate) use self::step::Step;
use self::trade::backlog::Backlog;
pub use self::trade::backlog::Unbooked;
pub use self::trade::look_ahead::LookAhead;
use self::trade::look_ahead::Results;
use crate::legacy::missed::{Journal, Retraction};
use crate::overload::Reporter;
use crate::scheduler::{FollowUps, Mailbox, Present, SOON, checked};
use crate::state::directory::StoredDirectory;
use crate::state::schema::{HIGH_NEEDS, LAST_THEFT, OfferKey, POSITION, read_roster};
use crate::state::unfinished::LATE_TABLES;
use crate::{CallError, Context, LedgerSnapshot, Pruning, State, Statement, Topic};

/// After any of these, the [`Participant`] must be dropped. Its state is as of the last whole batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    MissingKey(#[from] MissingKey),
    #[error(transparent)]
    Version(#[from] Mismatch),
    #[error("this data directory belongs to {0}; give this node its own")]
    AnotherMembersStore(MemberId),
    #[error(transparent)]
    VotesUnread(#[from] VotesUnread),
    #[error(
        "the log holds a commit for the request at {0}, which this node did not approve, and no \
         approval under its member's keys; the mediator has lied, or this node's store is wrong"
    )]
    UnapprovedCommit(Offset),
    /// The store is as good as abandoned, and so are its backups of these offsets.
    #[error("the resumed log has decided otherwise whether this member's keys from after {} count", .0.after)]
    ReadByAbandonedFate(Abandoned),
}

/// What a batch leaves for the shell to do.
#[derive(Default)]
pub struct Effects {
    pub votes: Vec<Submission>,
    /// A topic may be here more than once.
    pub touched: Vec<Topic>,
    /// Of the trades that were decided, each with how long after its request. For operators.
    pub outcomes: Vec<(Outcome, Duration)>,
    pub thefts: Vec<Theft>,
    /// For the [`Reconciler`](crate::Reconciler), each with its sender.
    pub statements: Vec<(MemberId, Statement)>,
    /// Claims of keys, and questions and answers about missing legs. They are sent whoever is silent.
    pub notices: Vec<Submission>,
    /// The node has read ahead and found what it lacked. Its stream must begin again at its
    /// [position](Participant::position), with a head.
    pub rewinds: bool,
    /// For how many deliveries the core has taken over a helper's work.
    pub adopted: usize,
    /// After [`Participant::book_later`]. Clients see the batch only once this is finished.
    pub unbooked: Option<Unbooked>,
}

impl Effects {
    /// For a caller that has no other thread to do it.
    pub fn finish_books(mut self) -> Result<Self, Fault> {
        self.touched.extend(self.unbooked.take().map_or(Ok(Vec::new()), Unbooked::finish)?);
        Ok(self)
    }
}

pub struct Participant {
    state: Arc<State>,
    governance: PublicKeys,
    context: Context,
    position: Position,
    /// The log has sent these, and the next batch stores them.
    new_epochs: Option<EpochHistory>,
    funds: Funds,
    instructions: Instructions,
    offers: Offers,
    last_theft: Option<Offset>,
    /// The head of the log when the link last connected.
    head: Option<Offset>,
    has_caught_up: bool,
    /// Goes with the next batch.
    pruning: Option<Pruning>,
    /// For the next batch.
    ahead: Option<Arc<Results>>,
    books_later: bool,
    /// What is left of those of the last batch.
    spent: Option<Arc<Results>>,
    mode: Mode,
    findings: Findings,
    retransmitter: Retransmitter,
}

impl Participant {
    /// Carries on from whatever the store holds, which may be nothing.
    pub fn open(
        me: MemberId,
        keys: impl Into<Keychain>,
        governance: PublicKeys,
        store: Arc<dyn Store>,
    ) -> Result<Self, Fault> {
        let this = Self::load(me, keys.into(), governance, State::new(store).into())?;
        this.state.begin(&this.context, this.position.offset);
        Ok(this)
    }

    fn load(
        me: MemberId,
        keys: Keychain,
        governance: PublicKeys,
        state: Arc<State>,
    ) -> Result<Self, Fault> {
        let db = state.snapshot();
        let (owner, position) = POSITION.get(&*db, &())?.unwrap_or((me, Position::default()));
        if owner != me {
            return Err(Fault::AnotherMembersStore(owner));
        }
        let mut keyring =
            Keyring::new(me, keys).ignoring(&recovery::key_claims::void_keys(&*db)?)?;
        if let Some(roster) = read_roster(&*db)?.filter(|it| it.members.contains_key(&me)) {
            keyring = keyring.with_roster(roster)?;
        }
        let backing = state.backing();
        let StoredDirectory { directory, names } = StoredDirectory::open(&*db, &backing)?;
        let funds = Funds::load(&*db, position.offset)?;
        let may_have_high_needs = HIGH_NEEDS.with_prefix(&*db, &()).next().transpose()?.is_some();
        let has_account_states = crate::accounts::has_states(&*db)?;
        let first_maturity =
            crate::state::schema::FIRST_MATURITY.get(&*db, &())?.unwrap_or(Offset::MAX);
        let live_dates_since = calendar::live_dates_since(&*db)?;
        let waking = bars::waking(&*db, position.offset)?;
        let unlisted = crate::state::schema::UNLISTED.get(&*db, &())?;
        let last_theft = LAST_THEFT.get(&*db, &())?;
        let instructions = Instructions::load(&*db, position.offset)?;
        instructions.scheduler.follow(state.scout.clone());
        let findings = Findings::load(&*db, position.offset)?;
        drop(db);
        Ok(Self {
            state,
            governance,
            context: Context {
                keyring: keyring.into(),
                directory: directory.into(),
                names: names.into(),
                backing: backing.into(),
                abandoned: Arc::default(),
                backlog: Duration::ZERO,
                replica: 0,
                earmarks: instructions.scheduler.earmarks(),
                may_have_high_needs,
                has_account_states,
                first_maturity,
                live_dates_since,
                waking,
                unlisted,
                accounts_opened: 0,
            },
            position,
            new_epochs: None,
            funds,
            instructions,
            offers: Offers::default(),
            last_theft,
            head: None,
            has_caught_up: false,
            pruning: None,
            ahead: None,
            books_later: false,
            spent: None,
            mode: Mode::Applying,
            findings,
            retransmitter: Retransmitter::default(),
        })
    }

    /// Tells it from its twins. Call it before the first batch.
    pub fn set_replica(&mut self, replica: u8) {
        self.context.replica = replica;
    }

    /// Where the stream must resume.
    pub fn position(&self) -> Position {
        self.position
    }

    /// What the link must show with that position.
    pub fn epochs(&self) -> Result<EpochHistory, Fault> {
        Ok(crate::state::schema::read_epochs(&*self.state.snapshot())?)
    }

    /// Nothing reaches the disk until the caller flushes it.
    pub fn state(&self) -> &Arc<State> {
        &self.state
    }

    pub fn context(&self) -> &Context {
        &self.context
    }

    /// Until this is true the node must answer no client, for its disk may be old, and it may once
    /// have reported a later offset.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// The link has connected, and a quorum has confirmed that the log reaches this far.
    pub fn on_head(&mut self, head: Offset) {
        self.head = Some(head);
        self.funds.pending_requests.mark_all_unsent();
    }

    pub fn on_epochs(&mut self, epochs: EpochHistory) {
        self.new_epochs = Some(epochs);
    }

    pub fn on_abandoned(&mut self, ranges: Vec<Abandoned>) {
        // What it has found since it was first told is of the branch that is kept.
        if ranges[..] != self.context.abandoned[..] {
            self.findings
                .key_fates
                .retain(|it| it.abandoned_with(&ranges, self.position.offset).is_none());
        }
        (self.context.abandoned, self.findings.doubts_key_fates) = (ranges.into(), true);
        self.state.set_context(&self.context);
    }

    /// Whether it will soon have something to do even if no envelope comes. Batches are its only clock.
    pub fn waits_for_time(&self) -> bool {
        let soon = self.position.offset.plus(SOON);
        self.funds.pending_requests.next_alarm().is_some_and(|(alarm, _)| alarm <= soon)
            || self.context.waking.is_some()
            || self.instructions.retiming_at.is_some_and(|at| at <= soon)
            || self.instructions.expiries.lower_bound().is_some_and(|(end, ..)| *end <= soon)
            || !self.instructions.scheduler.gauges(self.position.offset).is_idle
            || self.offers.outbox.is_due(soon)
            || self.instructions.registers.is_due(soon, Duration::default)
            || self.is_pruning()
            || self.is_reading_ahead()
    }

    /// How long what the node sends by itself is queueing before it is made.
    pub fn follow_up_lag(&self) -> Duration {
        self.instructions.scheduler.gauges(self.position.offset).lag
    }

    pub fn in_flight(&self) -> usize {
        self.funds.pending_requests.count()
    }

    /// Give it the seed file's keys again before a batch that [changes the registry](Batch::is_governed).
    pub fn on_keys(&mut self, keys: Keychain) -> Result<(), Fault> {
        let ahead = self.mode.hold_mut().map(|hold| &mut hold.context);
        for context in ahead.into_iter().chain([&mut self.context]) {
            context.keyring = context.keyring.with_keychain(keys.clone())?.into();
        }
        Ok(())
    }

    /// A request that somebody else has approved with this member's keys, unless governance has given
    /// the member others since.
    pub fn keys_stolen_by(&self) -> Result<Option<Offset>, StoreError> {
        let held = self.missing_legs().map(|it| it.requested_at);
        let Some(requested_at) = self.last_theft.max(held) else { return Ok(None) };
        let db = self.state.snapshot();
        let is_over = recovery::theft::has_rotated_since(&*db, self.context.me(), requested_at)?;
        Ok((!is_over).then_some(requested_at))
    }

    /// The offers that a twin has dealt with otherwise, and whether each still calls for the alarm.
    pub fn disputed_offers(&self) -> Result<Vec<(OfferKey, bool)>, StoreError> {
        crate::legacy::restatements::disputes(&*self.state.snapshot())
    }

    /// Whether offers from before an upgrade from format 5 wait for [`Self::on_retractions`].
    pub fn lacks_retractions(&self) -> bool {
        self.instructions.reminders.lacks_journal
    }

    /// All that this replica's journal of format 5 has, which may be nothing.
    pub fn on_retractions(&mut self, all: Vec<Retraction>) {
        let reminders = &mut self.instructions.reminders;
        (reminders.journal, reminders.lacks_journal) = (Some(Journal::new(all)), false);
        reminders.wake();
    }

    pub fn is_pruning(&self) -> bool {
        self.pruning.is_some()
    }

    /// Has the next batch remove what a sweep has found.
    pub fn prune(&mut self, pruning: Pruning) {
        assert!(self.pruning.replace(pruning).is_none(), "a sweep's steps go one at a time");
    }

    /// Call it just before [`Self::on_batch`], to have other threads spare that some of its work.
    pub fn look_ahead(&mut self, batch: &Batch) -> LookAhead {
        let (db, context) = (self.state.snapshot(), self.context.clone());
        let pending = &self.funds.pending_requests;
        let (work, results) = LookAhead::new(batch, db, (context, pending), self.spent.take());
        self.ahead = Some(results);
        work
    }

    /// Call it just before [`Self::on_batch`], to have that leave the writing of its books to another thread, if it can.
    pub fn book_later(&mut self) {
        self.books_later = true;
    }

    pub fn on_batch(&mut self, batch: &Batch, own_votes: OwnVotes) -> Result<Effects, Fault> {
        let (ahead, mut questions) = (self.ahead.take(), Vec::new());
        let books_later = std::mem::take(&mut self.books_later)
            && self.context.is_live()
            && !(batch.deliveries.is_empty() || batch.is_governed() || self.is_reading_ahead());
        let (scheduler, present) = self.scheduler();
        scheduler.catch_up(&present)?;
        self.state.make_way(books_later)?;
        if let Some(effects) = self.seek_key_fate(batch)? {
            return Ok(effects);
        }
        let mut effects = Effects::default();
        if !self.is_reading_ahead() {
            let backlog = books_later.then(|| {
                let (bookkeeper, context) = (self.funds.bookkeeper.clone(), self.context.clone());
                Backlog::new(
                    &self.state,
                    bookkeeper,
                    context,
                    ahead.clone(),
                    batch.deliveries.len(),
                )
            });
            effects = self.apply(batch, (ahead.as_deref(), backlog), own_votes, &mut questions)?;
            self.spent = ahead.inspect(|it| it.close());
        }
        self.seek_and_share_legs(batch, questions, &mut effects)?;
        Ok(effects)
    }

    /// Applies the whole batch, or none of it if that begins a hold.
    fn apply(
        &mut self,
        batch: &Batch,
        (ahead, backlog): (Option<&Results>, Option<Backlog>),
        own_votes: OwnVotes,
        questions: &mut Vec<Question>,
    ) -> Result<Effects, Fault> {
        let own_votes = &recovery::theft::reading_ahead(own_votes, batch.through.offset);
        let flag = &Cell::new(false);
        let mut db = Transaction::new(self.state.snapshot());
        backlog.iter().for_each(|it| db.defer(LATE_TABLES, Box::new(it.clone())));
        let mut step = Step {
            db,
            backlog: backlog.as_ref(),
            flushed: Watched(self.state.flushed(), flag),
            context: &mut self.context,
            funds: Watched(&mut self.funds, flag),
            instructions: Watched(&mut self.instructions, flag),
            offers: Watched(&mut self.offers, flag),
            ahead,
            opened: None,
            speculation: None,
            postponed: None,
            own_votes: Watched(own_votes, flag),
            last_theft: &mut self.last_theft,
            findings: Watched(&self.findings, flag),
            gap: None,
            questions: Watched(questions, flag),
            changed: BTreeSet::new(),
            changed_instructions: BTreeSet::new(),
            effects: Effects::default(),
        };
        let read = step.read_batch(batch, &self.governance);
        step.context.check_directory()?;
        read?;
        if let Some(gap) = step.gap {
            let hold = LegRecovery::new(gap, step.db, self.context.clone());
            return self.hold(hold).map(|()| Effects::default());
        }
        // Backups tell a change by its later offset.
        if let Some(pruning) = self.pruning.take_if(|_| batch.through.offset > self.position.offset)
        {
            pruning.carry_out(&mut step.db)?;
        }
        if let Some(epochs) = self.new_epochs.take() {
            crate::state::schema::write_epochs(&mut step.db, &epochs);
        }
        let (changes, mut effects) = step.finish(batch);
        let undecided =
            self.funds.pending_requests.iter().next().map(|it| Offset(it.requested_at.0 - 1));
        let (through, context) = (batch.through.offset, &self.context);
        let decided_through = undecided.unwrap_or(through);
        if let Some(backlog) = backlog {
            let rest = backlog.clone();
            let parts = (changes, move || rest.close());
            let batch = self.state.stage_later(parts, context, through, decided_through);
            effects.unbooked = Some(Unbooked { batch, backlog });
        } else {
            self.state.stage(changes, context, through, decided_through);
        }
        if StoredDirectory::can_release(&self.context.directory) {
            let mut stored = self.context.stored_directory();
            stored.release();
            self.context.set_directory(stored);
        }
        self.position = batch.through;
        self.findings.forget_through(batch.through.offset);
        Ok(Effects { votes: self.votes_due(), ..effects })
    }

    /// Who cannot keep up, as the link now knows it. Tell it before each [`Self::follow_up`].
    pub fn on_congestion(&mut self, congestion: Congestion) {
        let is_behind = self.instructions.scheduler.gauges(self.position.offset).is_behind;
        self.instructions.reporter.observe(congestion, is_behind, &self.context);
    }

    /// Call it just before [`Self::follow_up`], to have other threads spare that most of its work.
    pub fn hand_out_follow_ups(&mut self) -> Option<FollowUps> {
        let (scheduler, present) = self.is_current().then(|| self.scheduler())?;
        scheduler.hand_out(&present)
    }

    fn scheduler(&mut self) -> (&mut Mailbox, Present<'_>) {
        let (state, context, now) = (&*self.state, &self.context, self.position.offset);
        let congestion = &self.instructions.reporter.congestion;
        (&mut self.instructions.scheduler, Present { state, context, congestion, now })
    }

    /// Whether it may send something of its own accord.
    fn is_current(&self) -> bool {
        self.context.protocol().is_current()
            && !self.is_reading_ahead()
            && self.head.is_some_and(|head| head <= self.position.offset)
    }

    /// Call this after each batch. It offers `send` whatever the node's instructions need next, and
    /// offers it again later if it is turned away. It changes no state: that is left to the log.
    pub fn follow_up<R: CryptoRng>(
        &mut self,
        rng: &mut R,
        send: impl FnMut(Submission, Work) -> Result<(), AdmissionError>,
    ) -> Result<(), Fault> {
        let (now, context) = (self.position.offset, &self.context);
        let mut send = checked(context, send);
        // An overloaded node may be seconds behind the head, and its report cannot wait for that.
        let may_report = self.has_caught_up && context.protocol().is_current();
        if may_report && self.instructions.reporter.is_due() {
            report_overload(&mut self.instructions.reporter, &self.state, context, &mut send)?;
        }
        let is_current = self.is_current();
        if is_current && self.instructions.reminders.is_due(now) {
            let (db, congestion) = (self.state.snapshot(), &self.instructions.reporter.congestion);
            let reminders = self.instructions.reminders.take(&*db, &self.context, congestion)?;
            reminders.into_iter().for_each(|it| _ = send(it, Work::Unpaced));
        }
        let lag = || self.instructions.scheduler.gauges(now).lag;
        if is_current && self.instructions.registers.is_due(now, lag) {
            self.instructions.registers.send_page(&*self.state.snapshot(), context, &mut send)?;
        }
        if is_current && self.offers.outbox.is_due(now) {
            let (db, congestion) = (self.state.snapshot(), &self.instructions.reporter.congestion);
            self.offers.outbox.send_due(&*db, &self.context, congestion, &mut send)?;
        }
        let (state, congestion) = (&*self.state, &self.instructions.reporter.congestion);
        let present = Present { state, context, congestion, now };
        self.instructions.scheduler.follow_up(&present, is_current, rng, send)?;
        self.context.check_directory()?;
        let backlog = self.instructions.scheduler.gauges(now).backlog;
        if std::mem::replace(&mut self.context.backlog, backlog) != backlog {
            self.state.set_context(&self.context);
        }
        Ok(())
    }

    /// A node that is behind holds its votes back: most of what it reads was decided long ago.
    fn votes_due(&mut self) -> Vec<Submission> {
        if self.head.is_none_or(|head| self.position.offset < head) {
            return Vec::new();
        }
        self.has_caught_up = true;
        let votes = self.funds.pending_requests.take_unsent().filter_map(|pending| {
            let ballot = pending.ballot(self.context.protocol())?;
            let vote = Vote { requested_at: pending.requested_at, ballot };
            Some((vote, pending.deadline))
        });
        Vote::seal_all(votes, &self.context.keyring).unwrap_or_default()
    }
}

fn report_overload(
    reporter: &mut Reporter,
    state: &State,
    context: &Context,
    send: impl FnOnce(Submission, Work) -> Result<(), AdmissionError>,
) -> Result<(), StoreError> {
    let (db, reports, seen_at) =
        (state.snapshot(), reporter.reports(), reporter.congestion.through);
    match LedgerSnapshot::new(&*db, context).and_then(|it| it.report_overload(reports, seen_at)) {
        Ok(report) => send(report, Work::Unpaced).iter().for_each(|()| reporter.were_sent()),
        Err(CallError::Problem(_)) => {}
        Err(CallError::Store(error)) => return Err(error),
    }
    Ok(())
}

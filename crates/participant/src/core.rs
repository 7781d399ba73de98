//! A participant as a deterministic state machine over its own slice of the log.
//!
//! **Time** is the sequencer's, and nothing else. A request is *in flight* from its timestamp until
//! the first authentic verdict on it, or until its deadline if none has come by then. A contract is
//! *live* from the commit that creates it until the commit that consumes it. A flight *reserves*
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

mod allegements;
mod apply;
mod authority;
mod cache;
mod confirm;
mod expiries;
mod flights;
mod fronts;
mod instructions;
mod invariants;
mod mandates;
mod needs;
mod notices;
mod queues;
mod registry;
mod reserve;
mod step;
mod theft;
mod whereabouts;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use commit::{Keyring, MissingKey, Vote};
use envelope::{Keychain, PublicKeys};
use ledger::{Offset, Outcome, Party, TradeKey};
use rand::CryptoRng;
use shell::version::Mismatch;
use store::{Store, StoreError, Transaction};
use stream::{Abandoned, Batch, MemberId, Position, Shut, Submission, Work};

pub(crate) use self::cache::Cache;
use self::expiries::Expiries;
pub use self::flights::Flight;
use self::flights::Flights;
pub(crate) use self::needs::Resource;
use self::queues::Queues;
use self::step::Step;
pub use self::theft::{OwnVotes, Theft, VotesUnread};
use crate::diary::Diary;
use crate::schema::{DIRECTORY, FLIGHTS, LAST_THEFT, POSITION, ROSTER};
use crate::{Context, Pruning, State, Statement};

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
}

/// Something that a client may be waiting to hear about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Topic {
    Trade(TradeKey),
    Updates(Party),
    /// The changes of this party's instructions.
    Instructions(Party),
    /// Of this grantor.
    Mandates(Party),
    /// A read barrier that is about no trade.
    Barrier,
}

/// What a batch leaves for the shell to do.
#[derive(Default)]
pub struct Effects {
    pub votes: Vec<Submission>,
    pub touched: Vec<Topic>,
    /// Of the trades that were decided, each with how long after its request. For operators.
    pub outcomes: Vec<(Outcome, Duration)>,
    pub thefts: Vec<Theft>,
    /// For the [`Reconciler`](crate::Reconciler), each with its sender.
    pub statements: Vec<(MemberId, Statement)>,
}

pub struct Participant {
    state: Arc<State>,
    governance: PublicKeys,
    context: Context,
    position: Position,
    flights: Flights,
    queues: Queues,
    cache: Cache,
    expiries: Expiries,
    diary: Diary,
    last_theft: Option<Offset>,
    /// The head of the log when the link last connected.
    head: Option<Offset>,
    has_caught_up: bool,
    /// Goes with the next batch.
    pruning: Option<Pruning>,
}

impl Participant {
    /// Carries on from whatever the store holds, which may be nothing.
    pub fn open(
        me: MemberId,
        keys: impl Into<Keychain>,
        governance: PublicKeys,
        store: Arc<dyn Store>,
    ) -> Result<Self, Fault> {
        let db = store.snapshot();
        let (owner, position) = POSITION.get(&*db, &())?.unwrap_or((me, Position::default()));
        if owner != me {
            return Err(Fault::AnotherMembersStore(owner));
        }
        let mut keyring = Keyring::new(me, keys);
        if let Some(roster) = ROSTER.get(&*db, &())?.filter(|it| it.members.contains_key(&me)) {
            keyring = keyring.with_roster(roster)?;
        }
        let directory = DIRECTORY.get(&*db, &())?.unwrap_or_default();
        let (mut flights, mut cache) = (Flights::default(), Cache::default());
        for row in FLIGHTS.with_prefix(&*db, &()) {
            flights.insert(row?.1);
        }
        let queues = reserve::queue_up(&flights, &*db, &mut cache)?;
        let last_theft = LAST_THEFT.get(&*db, &())?;
        let (expiries, diary) = (expiries::load(&*db)?, Diary::load(&*db)?);
        drop(db);
        Ok(Self {
            state: State::new(store).into(),
            governance,
            context: Context {
                keyring: keyring.into(),
                directory: directory.into(),
                abandoned: Arc::default(),
                is_backlogged: false,
            },
            position,
            flights,
            queues,
            cache,
            expiries,
            diary,
            last_theft,
            head: None,
            has_caught_up: false,
            pruning: None,
        })
    }

    /// Where the stream must resume.
    pub fn position(&self) -> Position {
        self.position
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
        self.flights.mark_all_unsent();
    }

    pub fn on_abandoned(&mut self, ranges: Vec<Abandoned>) {
        self.context.abandoned = ranges.into();
    }

    pub fn in_flight(&self) -> usize {
        self.flights.count()
    }

    /// Give it the seed file's keys again before a batch that [changes the registry](Batch::is_governed).
    pub fn on_keys(&mut self, keys: Keychain) -> Result<(), Fault> {
        self.context.keyring = self.context.keyring.with_keychain(keys)?.into();
        Ok(())
    }

    /// A request that somebody else has approved with this member's keys, unless governance has given
    /// the member others since.
    pub fn keys_stolen_by(&self) -> Result<Option<Offset>, StoreError> {
        let Some(requested_at) = self.last_theft else { return Ok(None) };
        let db = self.state.snapshot();
        let is_over = theft::has_rotated_since(&*db, self.context.me(), requested_at)?;
        Ok((!is_over).then_some(requested_at))
    }

    pub fn is_pruning(&self) -> bool {
        self.pruning.is_some()
    }

    /// Has the next batch remove what a sweep has found.
    pub fn prune(&mut self, pruning: Pruning) {
        assert!(self.pruning.replace(pruning).is_none(), "a sweep's steps go one at a time");
    }

    pub fn on_batch(&mut self, batch: &Batch, own_votes: OwnVotes) -> Result<Effects, Fault> {
        let mut step = Step {
            db: Transaction::new(self.state.snapshot()),
            flushed: self.state.flushed(),
            context: &mut self.context,
            flights: &mut self.flights,
            queues: &mut self.queues,
            cache: &mut self.cache,
            expiries: &mut self.expiries,
            diary: &mut self.diary,
            own_votes,
            last_theft: &mut self.last_theft,
            changed: BTreeSet::new(),
            effects: Effects::default(),
        };
        step.read_batch(batch, &self.governance)?;
        // Backups tell a change by its later offset.
        if let Some(pruning) = self.pruning.take_if(|_| batch.through.offset > self.position.offset)
        {
            pruning.carry_out(&mut step.db)?;
        }
        let (changes, effects) = step.finish(batch);
        let undecided = self.flights.iter().next().map(|it| Offset(it.requested_at.0 - 1));
        self.state.stage(changes, undecided.unwrap_or(batch.through.offset));
        self.position = batch.through;
        Ok(Effects { votes: self.votes_due(), ..effects })
    }

    /// Call this after each batch. It offers `send` whatever the node's instructions need next, and
    /// offers it again later if it is turned away. It changes no state: that is left to the log.
    pub fn follow_up<R: CryptoRng>(
        &mut self,
        rng: &mut R,
        send: impl FnMut(Submission, Work) -> Result<(), Shut>,
    ) -> Result<(), Fault> {
        let now = self.position.offset;
        if self.head.is_some_and(|head| head <= now) && self.diary.is_due(now) {
            self.diary.follow_up(&*self.state.snapshot(), &self.context, rng, send)?;
        }
        self.context.is_backlogged = self.diary.is_backlogged();
        Ok(())
    }

    /// A node that is behind holds its votes back: most of what it reads was decided long ago.
    fn votes_due(&mut self) -> Vec<Submission> {
        if self.head.is_none_or(|head| self.position.offset < head) {
            return Vec::new();
        }
        self.has_caught_up = true;
        let votes = self.flights.take_unsent().filter_map(|flight| {
            let vote = Vote { requested_at: flight.requested_at, ballot: flight.ballot()? };
            Some((vote, flight.deadline))
        });
        Vote::seal_all(votes, &self.context.keyring).unwrap_or_default()
    }
}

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
//! only what committed state covers together with all earlier reservations.
//!
//! **Why a trade is final everywhere or nowhere:** all of its recipients read the same verdict at
//! the same timestamp, or all read past the same deadline without one.

mod allegements;
mod apply;
mod authority;
mod cache;
mod confirm;
mod flights;
mod fronts;
mod instructions;
mod needs;
mod notices;
mod queues;
mod reserve;
mod whereabouts;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use commit::codec::decode;
use commit::{Decision, Keyring, Message, MissingKey, Reason, Roster, SealedVerdict, Vote};
use envelope::{Keychain, PublicKeys};
use ledger::{Code, Offset, Outcome, Party, TradeKey};
use rand::CryptoRng;
use seal::{Directory, Era};
use store::{Overlay, Read, Store, StoreError, Transaction};
use stream::{Batch, Delivery, MemberId, OnceTag, Position, Submission, Work};

use self::allegements::Allegements;
use self::cache::Cache;
pub use self::flights::Flight;
use self::flights::{Flights, LocalTrade, Stance};
use self::needs::Resource;
use self::queues::Queues;
use crate::diary::Diary;
use crate::schema::{DIRECTORY, ERAS, FLIGHTS, LAST_DELIVERY, POSITION, PROOFS, Proof, ROSTER};
use crate::{Context, Pruning, State, Statement};

/// After any of these, the [`Participant`] must be dropped. Its state is as of the last whole batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    MissingKey(#[from] MissingKey),
    #[error("this data directory belongs to {0}; give this node its own")]
    AnotherMembersStore(MemberId),
    #[error(
        "the log holds a commit for the request at {0}, which this node did not approve, so its \
         state cannot be right; restore it from a backup"
    )]
    UnapprovedCommit(Offset),
}

/// Something that a client may be waiting to hear about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Topic {
    Trade(TradeKey),
    Updates(Party),
    Mandates(OnceTag),
}

#[derive(Default)]
pub struct Effects {
    pub votes: Vec<Submission>,
    pub touched: Vec<Topic>,
    /// Of the trades that were decided, each with how long after its request. For operators.
    pub outcomes: Vec<(Outcome, Duration)>,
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
    allegements: Allegements,
    diary: Diary,
    /// The head of the log when the link last connected.
    head: Option<Offset>,
    has_caught_up: bool,
    /// Goes with the next batch.
    pruning: Option<Pruning>,
}

/// The work of one batch, which is written as a whole or not at all.
struct Step<'a> {
    db: Transaction<'a>,
    flushed: Box<dyn Read>,
    context: &'a mut Context,
    flights: &'a mut Flights,
    queues: &'a mut Queues,
    cache: &'a mut Cache,
    allegements: &'a mut Allegements,
    diary: &'a mut Diary,
    /// Resources whose waiters are due another look.
    changed: BTreeSet<Resource>,
    touched: Vec<Topic>,
    outcomes: Vec<(Outcome, Duration)>,
    statements: Vec<(MemberId, Statement)>,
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
        if let Some(roster) = ROSTER.get(&*db, &())? {
            keyring = keyring.with_roster(roster)?;
        }
        let directory = DIRECTORY.get(&*db, &())?.unwrap_or_default();
        let (mut flights, mut queues) = (Flights::default(), Queues::default());
        let mut cache = Cache::default();
        for row in FLIGHTS.with_prefix(&*db, &()) {
            let (requested_at, flight) = row?;
            for (resource, need) in &flight.needs {
                queues.join(resource, requested_at, *need, resource.supply(&*db, &mut cache)?);
            }
            flights.insert(flight);
        }
        let (allegements, diary) = (Allegements::load(&*db)?, Diary::load(&*db, position.offset)?);
        drop(db);
        Ok(Self {
            state: State::new(store, position.offset).into(),
            governance,
            context: Context { keyring: keyring.into(), directory: directory.into() },
            position,
            flights,
            queues,
            cache,
            allegements,
            diary,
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

    pub fn in_flight(&self) -> usize {
        self.flights.count()
    }

    /// Give it the seed file's keys again before a batch that [changes the registry](Batch::is_governed).
    pub fn on_keys(&mut self, keys: Keychain) -> Result<(), Fault> {
        self.context.keyring = self.context.keyring.with_keychain(keys)?.into();
        Ok(())
    }

    pub fn is_pruning(&self) -> bool {
        self.pruning.is_some()
    }

    /// Has the next batch remove what a sweep has found.
    pub fn prune(&mut self, pruning: Pruning) {
        assert!(self.pruning.replace(pruning).is_none(), "a sweep's steps go one at a time");
    }

    pub fn on_batch(&mut self, batch: &Batch) -> Result<Effects, Fault> {
        let mut step = Step {
            db: Transaction::new(self.state.snapshot()),
            flushed: self.state.flushed(),
            context: &mut self.context,
            flights: &mut self.flights,
            queues: &mut self.queues,
            cache: &mut self.cache,
            allegements: &mut self.allegements,
            diary: &mut self.diary,
            changed: BTreeSet::new(),
            touched: Vec::new(),
            outcomes: Vec::new(),
            statements: Vec::new(),
        };
        for delivery in &batch.deliveries {
            // A verdict at the very deadline is in time.
            step.pass_time(|alarm| alarm < delivery.timestamp)?;
            step.read(delivery, &self.governance)?;
        }
        step.pass_time(|alarm| alarm <= batch.through.offset)?;
        // The backups' journal needs a later offset for each write.
        if let Some(pruning) = self.pruning.take_if(|_| batch.through.offset > self.position.offset)
        {
            pruning.carry_out(&mut step.db)?;
        }
        let outcomes = std::mem::take(&mut step.outcomes);
        let statements = std::mem::take(&mut step.statements);
        let (changes, mut touched) = step.finish(batch);
        touched.sort_unstable();
        touched.dedup();
        self.diary.wake_the_short(&touched);
        self.state.stage(changes);
        self.position = batch.through;
        Ok(Effects { votes: self.votes_due(), touched, outcomes, statements })
    }

    /// Call this after each batch. It offers `send` whatever the node's instructions need next, and
    /// offers it again later if `send` returns false. It changes no state: that is left to the log.
    pub fn follow_up<R: CryptoRng>(
        &mut self,
        rng: &mut R,
        send: impl FnMut(Submission, Work) -> bool,
    ) -> Result<(), Fault> {
        let now = self.position.offset;
        if self.head.is_some_and(|head| head <= now) && self.diary.is_due(now) {
            self.diary.follow_up(&*self.state.snapshot(), &self.context, rng, send)?;
        }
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

impl Step<'_> {
    /// Any member can address anything to this node. What makes no sense is passed over, by every
    /// replica and every replay alike.
    fn read(&mut self, delivery: &Delivery, governance: &PublicKeys) -> Result<(), Fault> {
        if let Some(keyring) = self.context.keyring.lapsed_by(delivery.timestamp) {
            self.context.keyring = keyring.into();
        }
        match decode(&delivery.common) {
            Ok(Message::Request) => {
                let flight = self.confirm(delivery)?;
                FLIGHTS.insert(&mut self.db, &flight.requested_at, &flight);
                self.flights.insert(flight);
            }
            Ok(Message::Verdict(verdict)) => self.on_verdict(delivery, &verdict)?,
            Ok(Message::Notice) => self.on_notices(delivery)?,
            Ok(Message::Roster { roster, signature }) => {
                if let Ok(roster) = Roster::open(delivery.sender, &roster, &signature, governance)
                    && roster.follows(self.context.keyring.roster())
                {
                    let era = Era::between(self.context.keyring.roster(), &roster);
                    ERAS.put(&mut self.db, &delivery.timestamp, &era);
                    ROSTER.put(&mut self.db, &(), &roster);
                    self.context.keyring = self.context.keyring.with_roster(roster)?.into();
                }
            }
            Ok(Message::Directory { ciphertext, signature }) => {
                let keys = self.context.keyring.secret();
                let opened = Directory::open(delivery, &ciphertext, &signature, governance, keys);
                if let Ok(directory) = opened
                    && directory.follows(&self.context.directory)
                {
                    DIRECTORY.put(&mut self.db, &(), &directory);
                    self.context.directory = directory.into();
                }
            }
            Ok(Message::Vote) | Err(_) => {}
        }
        Ok(())
    }

    fn on_verdict(&mut self, delivery: &Delivery, verdict: &SealedVerdict) -> Result<(), Fault> {
        if self.flights.get(verdict.requested_at).is_none()
            || verdict.authenticate(delivery, &self.context.keyring).is_err()
        {
            return Ok(());
        }
        let flight = self.land(verdict.requested_at);
        let decision = match &flight.tree {
            Some((root, secret)) => verdict.decision_on(*root, secret),
            None => Decision::Abort(Reason::Malformed),
        };
        let (requested_at, at) = (flight.requested_at, delivery.timestamp);
        match (decision, flight.trade.zip(flight.tree), flight.stance) {
            (Decision::Commit, Some((trade, (_, secret))), Stance::Approved) => {
                self.commit(&trade, requested_at, at)?;
                let (LocalTrade { authority, tree_proof, .. }, signature) =
                    (trade, verdict.signature);
                PROOFS.put(&mut self.db, &at, &Proof { authority, tree_proof, secret, signature });
            }
            (Decision::Commit, ..) => return Err(Fault::UnapprovedCommit(requested_at)),
            (Decision::Abort(reason), Some((trade, _)), _) => {
                self.abort(&trade, code(reason), requested_at, at)?;
            }
            (Decision::Abort(_), None, _) => {}
        }
        Ok(self.review()?)
    }

    fn pass_time(&mut self, has_passed: impl Fn(Offset) -> bool) -> Result<(), StoreError> {
        while let Some((alarm, flight)) = self.flights.next_alarm()
            && has_passed(alarm)
        {
            let requested_at = flight.requested_at;
            if flight.stance == Stance::Waiting {
                self.end_wait(requested_at, Stance::Rejected(Reason::Contended));
            } else if let Some(trade) = self.land(requested_at).trade {
                self.abort(&trade, Code::TimedOut, requested_at, alarm)?;
            }
            self.review()?;
        }
        self.expire_allegements(has_passed)
    }

    fn finish(mut self, batch: &Batch) -> (Overlay, Vec<Topic>) {
        if let Some(last) = batch.deliveries.last() {
            LAST_DELIVERY.put(&mut self.db, &(), &last.timestamp);
        }
        POSITION.put(&mut self.db, &(), &(self.context.me(), batch.through));
        (self.db.into_changes(), self.touched)
    }

    /// Ends a flight, and with it its reservations.
    fn land(&mut self, requested_at: Offset) -> Flight {
        FLIGHTS.delete(&mut self.db, &requested_at);
        let mut flight = self.flights.remove(requested_at);
        self.unreserve(&mut flight);
        flight
    }
}

fn code(reason: Reason) -> Code {
    match reason {
        Reason::Malformed | Reason::Duplicate => Code::Malformed,
        Reason::Expired => Code::Expired,
        Reason::NoMandate => Code::NoMandate,
        Reason::InstructionMismatch => Code::InstructionMismatch,
        Reason::InsufficientFunds => Code::InsufficientFunds,
        Reason::UnknownLot => Code::UnknownLot,
        Reason::LotLabelTaken => Code::LotLabelTaken,
        Reason::BalanceOverflow => Code::BalanceOverflow,
        Reason::Contended => Code::Contended,
    }
}

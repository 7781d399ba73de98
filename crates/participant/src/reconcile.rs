//! Reconciliation: an owner's node and an issuer's compare the contracts that both store.
//!
//! In each *round*, a node sends every peer a [`Statement`]: a digest of each account that they
//! share, as of an offset. The peer works out its own digests as of that offset, and compares.
//! Nothing is answered, so the two need not agree on when rounds are.
//!
//! **Invariant:** between honest nodes, an account differs only if one of their disks is not what
//! its stream makes. It holds because both apply the same commits to it, a digest covers nothing
//! else, and work on an offset waits until the store has reached it, and is dropped once pruning has
//! passed it. A statement that is lost only puts a comparison off.
//!
//! **What a hostile member can do:** make accounts differ of which it hosts the owner or the issuer,
//! and this node the other. It has one place in the queue for each of two replicas.
//!
//! Nothing here writes to the store, and no vote or commit depends on it.

mod digest;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use commit::Keyring;
use commit::codec::{decode, encode};
use ledger::{Comparison, Instrument, Offset, Party};
use seal::Directory;
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};
use stream::{MemberId, ONCE_WINDOW, OnceTag, Submission};

pub use self::digest::{Digest, ROUNDS_PER_SCRUB};
use self::digest::{Digests, Reading};
use crate::Notice;
use crate::schema::{Account, DIRECTORY, HOLDINGS, HORIZON, POSITION};

/// A participant has one or two. Each has a disk of its own, and so speaks for itself.
const REPLICAS: u8 = 2;

/// A member, and which of its replicas.
pub type Author = (MemberId, u8);

#[derive(Clone, Serialize, Deserialize)]
pub struct Statement {
    replica: u8,
    pub at: Offset,
    /// Left encoded, so that the core's thread need not look at them.
    digests: Bytes,
}

impl Statement {
    pub fn new(replica: u8, at: Offset, digests: &BTreeMap<(Party, Instrument), Digest>) -> Self {
        Self { replica, at, digests: encode(digests).into() }
    }

    pub fn author(&self, sender: MemberId) -> Author {
        (sender, self.replica % REPLICAS)
    }

    pub fn submission(self, to: MemberId, now: Offset, author: &Keyring) -> Option<Submission> {
        let key = author.secret().own_key("harbourline statement tag");
        let once = OnceTag(*key.fingerprint(&encode(&(to, self.replica, self.at))).first_chunk()?);
        Notice::submission([(to, Notice::Statement(self))], once, now.plus(ONCE_WINDOW), author)
            .ok()
    }
}

pub struct Reconciler {
    replica: u8,
    digests: Digests,
    /// Each peer is here at most once for a statement to it, and once for each replica's from it.
    queue: VecDeque<(MemberId, Option<Statement>)>,
    job: Option<Job>,
}

/// The digests of all that is shared with one peer, in the making.
struct Job {
    peer: MemberId,
    at: Offset,
    /// The peer's replica and its digests, unless ours are to be sent to it.
    theirs: Option<(u8, BTreeMap<Account, Digest>)>,
    ours: BTreeMap<Account, Digest>,
    unread: Vec<Account>,
    reading: Option<Reading>,
}

#[derive(Default)]
pub struct Reconciled {
    /// About how many rows the step has read, by which the caller paces it.
    pub rows: usize,
    pub send: Option<(MemberId, Submission)>,
    /// It replaces all that was found before about that replica.
    pub found: Option<(Author, Vec<Comparison>)>,
}

impl Reconciler {
    pub fn new(replica: u8) -> Self {
        Self { replica, digests: Digests::default(), queue: VecDeque::new(), job: None }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.job.is_none()
    }

    /// Does nothing while the last round still has statements to begin.
    pub fn begin_round(&mut self, db: &dyn Read) -> Result<(), StoreError> {
        let Some((me, _)) = POSITION.get(db, &())? else { return Ok(()) };
        if self.queue.iter().any(|(_, theirs)| theirs.is_none()) {
            return Ok(());
        }
        let directory = DIRECTORY.get(db, &())?.unwrap_or_default();
        let mut peers = BTreeSet::new();
        for row in HOLDINGS.with_prefix(db, &()) {
            peers.extend(peer_of(&row?.0, me, &directory));
        }
        self.queue.extend(peers.into_iter().map(|peer| (peer, None)));
        self.digests.forget_some();
        Ok(())
    }

    /// A statement takes the place of one by the same author that is still waiting.
    pub fn on_statement(&mut self, sender: MemberId, statement: Statement) {
        let author = Some(statement.author(sender));
        let mut queue = self.queue.iter_mut();
        match queue.find(|(peer, theirs)| theirs.as_ref().map(|it| it.author(*peer)) == author) {
            Some((_, waiting)) => *waiting = Some(statement),
            None => self.queue.push_back((sender, Some(statement))),
        }
    }

    /// Reads about `rows` rows of a snapshot that is no older than the last. `None` if there is
    /// nothing to do, or nothing until the store has come further.
    pub fn step(
        &mut self,
        db: &dyn Read,
        keyring: &Keyring,
        rows: usize,
    ) -> Result<Option<Reconciled>, StoreError> {
        let now = POSITION.get(db, &())?.map_or(Offset::ZERO, |(_, position)| position.offset);
        let mut done = Reconciled::default();
        let mut job = match (self.job.take(), self.queue.front()) {
            (Some(job), _) => job,
            (None, Some((_, theirs))) if theirs.as_ref().is_none_or(|it| it.at <= now) => {
                let (peer, theirs) = self.queue.pop_front().expect("it has just been seen");
                Job::begin(db, keyring.me(), peer, theirs, now, &mut done)?
            }
            (None, _) => return Ok(None),
        };
        if HORIZON.get(db, &())?.is_some_and(|horizon| job.at < horizon) {
            return Ok(Some(done));
        }
        if !job.advance(db, &mut self.digests, rows, &mut done.rows)? {
            self.job = Some(job);
            return Ok(Some(done));
        }

        let Job { peer, at, theirs, ours, .. } = job;
        let Some((peer_replica, theirs)) = theirs else {
            let submission = Statement::new(self.replica, at, &ours).submission(peer, now, keyring);
            return Ok(Some(Reconciled { send: submission.map(|it| (peer, it)), ..done }));
        };
        let compare = |account: &Account| {
            let ((owner, instrument), offset) = (account.clone(), at);
            let agrees = ours.get(account) == theirs.get(account);
            Comparison { owner, instrument, peer, peer_replica, offset, agrees }
        };
        let accounts = BTreeSet::from_iter(ours.keys().chain(theirs.keys()));
        let found = accounts.into_iter().map(compare).collect();
        Ok(Some(Reconciled { found: Some(((peer, peer_replica), found)), ..done }))
    }
}

impl Job {
    fn begin(
        db: &dyn Read,
        me: MemberId,
        peer: MemberId,
        statement: Option<Statement>,
        now: Offset,
        done: &mut Reconciled,
    ) -> Result<Self, StoreError> {
        let directory = DIRECTORY.get(db, &())?.unwrap_or_default();
        let is_shared = |account: &Account| peer_of(account, me, &directory) == Some(peer);
        done.rows += directory.parties.len() + directory.instruments.len();
        let mut unread = Vec::new();
        for (owner, _) in directory.parties.iter().filter(|(_, host)| [me, peer].contains(host)) {
            for row in HOLDINGS.with_prefix(db, owner) {
                unread.extend(Some(row?.0).filter(is_shared));
                done.rows += 1;
            }
        }
        let at = statement.as_ref().map_or(now, |statement| statement.at);
        let theirs = statement.map(|statement| {
            let mut digests: BTreeMap<_, _> = decode(&statement.digests).unwrap_or_default();
            done.rows += digests.len();
            digests.retain(|account, _| is_shared(account));
            (statement.author(peer).1, digests)
        });
        Ok(Self { peer, at, theirs, ours: BTreeMap::new(), unread, reading: None })
    }

    /// Returns whether it is complete.
    fn advance(
        &mut self,
        db: &dyn Read,
        digests: &mut Digests,
        rows: usize,
        rows_read: &mut usize,
    ) -> Result<bool, StoreError> {
        // Or a peer could fill this node's memory, by naming one offset after another.
        let may_remember = self.theirs.is_none();
        let enough = *rows_read + rows;
        while *rows_read < enough {
            if let Some(reading) = &mut self.reading {
                if let Some(digest) = reading.advance(db, digests, may_remember, rows_read)? {
                    self.ours.extend(self.reading.take().map(|it| (it.account, digest)));
                }
            } else if let Some(account) = self.unread.pop() {
                self.reading = Reading::begin(db, account, self.at, rows_read)?;
            } else {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The other node that stores an account, if `me` is one of two that do.
fn peer_of((owner, instrument): &Account, me: MemberId, directory: &Directory) -> Option<MemberId> {
    let issuer = directory.issuer(instrument).ok()?;
    let hosts = (directory.host(owner).ok()?, directory.host(issuer).ok()?);
    match hosts {
        (host, peer) | (peer, host) if host == me && peer != me => Some(peer),
        _ => None,
    }
}

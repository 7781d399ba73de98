//! Reconciliation: an owner's node and an issuer's compare the contracts that both store.
//!
//! In each *round*, a node sends every peer a [`Statement`]: a digest of each account that they
//! share, as of an offset. The peer works out its own digests as of that offset, and compares.
//! Nothing is answered, so the two need not agree on when rounds are. Where they share many accounts,
//! a round has several statements, each a *page* that is compared by itself.
//!
//! **Invariant:** between honest nodes, an account differs only if one of their disks is not what
//! its stream makes. It holds because both apply the same commits to it, a digest covers nothing
//! else, and work on an offset waits until the store has reached it, and is dropped once pruning has
//! passed it. A statement that is lost only puts a comparison off, and a peer whose comparisons are put
//! off round after round is [named](Reconciler::uncompared).
//!
//! **What a hostile member can do:** make accounts differ of which it hosts the owner or the issuer,
//! and this node the other. Each of its two replicas has as many places in the queue as the accounts
//! that they share fill pages.
//!
//! Nothing here writes to the store, and no vote or commit depends on it.

mod digest;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use commit::Keyring;
use commit::codec::{decode, encode};
use ledger::{Account, Comparison, NameWidths, Offset, Party};
use seal::Directory;
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};
use stream::{DedupKey, MemberId, ONCE_WINDOW, Submission};

pub use self::digest::{Digest, ROUNDS_PER_SCRUB};
use self::digest::{Digests, Reading};
use crate::state::schema::{HOLDINGS, HORIZON, POSITION, SUMMARY, all_parties};
use crate::{Context, Notice};

/// A participant has one or two. Each has a disk of its own, and so speaks for itself.
const REPLICAS: u8 = 2;

/// With the longest names, a page is under a third of the largest submission.
const PAGE_ACCOUNTS: usize = 8192;

/// A member, and which of its replicas.
pub type Author = (MemberId, u8);

/// The accounts of which a statement speaks. The default is all.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StatementPage {
    pub number: u32,
    after: Option<Account>,
    through: Option<Account>,
}

impl StatementPage {
    pub fn covers(&self, account: &Account) -> bool {
        self.after.as_ref().is_none_or(|it| it < account)
            && self.through.as_ref().is_none_or(|it| account <= it)
    }

    /// Of all the accounts that are left, if there are any.
    fn next(&self) -> Option<Self> {
        let after = Some(self.through.clone()?);
        Some(Self { number: self.number.wrapping_add(1), after, through: None })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Statement {
    replica: u8,
    pub page: Box<StatementPage>,
    pub at: Offset,
    /// Left encoded, so that the core's thread need not look at them.
    digests: Bytes,
}

impl Statement {
    pub fn new(
        replica: u8,
        at: Offset,
        digests: &BTreeMap<Account, Digest>,
        widths: NameWidths,
    ) -> Self {
        Self { replica, page: Box::default(), at, digests: widths.pad(|| encode(digests)).into() }
    }

    pub fn author(&self, sender: MemberId) -> Author {
        (sender, self.replica % REPLICAS)
    }

    pub fn submission(
        self,
        to: MemberId,
        now: Offset,
        author: &Keyring,
        widths: NameWidths,
    ) -> Option<Submission> {
        let key = author.secret().own_key("harbourline statement tag");
        let subject = (to, self.replica, self.at, self.page.number);
        let once = DedupKey(*key.fingerprint(&encode(&subject)).first_chunk()?);
        let notices = [(to, Notice::Statement(self))];
        Notice::padded_submission(notices, once, now.plus(ONCE_WINDOW), author, widths).ok()
    }
}

pub struct Reconciler {
    replica: u8,
    digests: Digests,
    owners: Owners,
    /// Each peer is here at most once for a statement to it, and in its replicas' places for those from it.
    queue: VecDeque<(MemberId, Task)>,
    job: Option<Job>,
    /// Those with which accounts were shared when the last round began.
    peers: BTreeMap<MemberId, Peer>,
    /// The account through which each author's pages have been compared, from its first and without a gap.
    compared_through: BTreeMap<Author, Account>,
}

/// The parties by their hosts, so that the work for one peer reads no account of another's.
#[derive(Default)]
struct Owners {
    /// How many parties the directory had then. It is not known before format 5.
    count: Option<u32>,
    by_host: BTreeMap<MemberId, Vec<Party>>,
}

impl Owners {
    /// In alphabetical order.
    fn at_either(
        &mut self,
        hosts: [MemberId; 2],
        db: &dyn Read,
    ) -> Result<Vec<&Party>, StoreError> {
        let count = SUMMARY.get(db, &())?.map(|it| it.parties.count);
        if count.is_none() || count != self.count {
            let mut by_host = BTreeMap::<_, Vec<_>>::new();
            for (party, host) in all_parties(db)? {
                by_host.entry(host).or_default().push(party);
            }
            *self = Self { count, by_host };
        }
        let hosted = BTreeSet::from(hosts).into_iter().filter_map(|it| self.by_host.get(&it));
        let mut owners = Vec::from_iter(hosted.flatten());
        owners.sort();
        Ok(owners)
    }
}

struct Peer {
    accounts: usize,
    /// The rounds that this node has begun since all of them were last compared.
    rounds_uncompared: u32,
}

enum Task {
    /// Of the first accounts of this page.
    State(StatementPage),
    Compare(Statement),
}

/// The digests of one page of what is shared with one peer, in the making.
struct Job {
    peer: MemberId,
    page: StatementPage,
    at: Offset,
    /// The peer's replica and its digests, unless ours are to be sent to it.
    theirs: Option<(u8, BTreeMap<Account, Digest>)>,
    ours: BTreeMap<Account, Digest>,
    unread: Vec<Account>,
    reading: Option<Reading>,
    widths: NameWidths,
}

#[derive(Default)]
pub struct Reconciled {
    /// About how many rows the step has read, by which the caller paces it.
    pub rows: usize,
    pub send: Option<(MemberId, Submission)>,
    /// It replaces all that was found before about that replica, in the accounts of that page.
    pub found: Option<((Author, StatementPage), Vec<Comparison>)>,
}

impl Reconciler {
    pub fn new(replica: u8) -> Self {
        let (digests, owners, queue, job, peers, compared_through) = Default::default();
        Self { replica, digests, owners, queue, job, peers, compared_through }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.job.is_none()
    }

    /// Does nothing while the last round still has statements to begin.
    pub fn begin_round(&mut self, db: &dyn Read, context: &Context) -> Result<(), StoreError> {
        if self.queue.iter().any(|(_, task)| matches!(task, Task::State(_))) {
            return Ok(());
        }
        let before = std::mem::take(&mut self.peers);
        for row in HOLDINGS.with_prefix(db, &()) {
            let Some(member) = peer_of(&row?.0, context.me(), &context.directory) else { continue };
            let peer = self.peers.entry(member).or_insert_with(|| Peer {
                accounts: 0,
                rounds_uncompared: before
                    .get(&member)
                    .map_or(0, |it| it.rounds_uncompared.saturating_add(1)),
            });
            peer.accounts += 1;
        }
        self.queue.extend(self.peers.keys().map(|&it| (it, Task::State(StatementPage::default()))));
        self.digests.forget_some();
        context.check_directory()
    }

    /// The peers of which neither replica has had all its pages compared in so many of this node's rounds.
    pub fn uncompared(&self, rounds: u32) -> impl Iterator<Item = MemberId> {
        self.peers
            .iter()
            .filter(move |(_, it)| it.rounds_uncompared >= rounds)
            .map(|(peer, _)| *peer)
    }

    /// A statement takes the place of the same author's same page, if that is still waiting.
    pub fn on_statement(&mut self, sender: MemberId, statement: Statement) {
        // One more is for the accounts that have been opened since they were counted.
        let places = self.peers.get(&sender).map_or(0, |it| it.accounts) / PAGE_ACCOUNTS + 2;
        let place = |peer, it: &Statement| (it.author(peer), it.page.number as usize % places);
        let waiting = self.queue.iter_mut().find(|(peer, task)| {
            matches!(task, Task::Compare(it) if place(*peer, it) == place(sender, &statement))
        });
        match waiting {
            Some((_, task)) => *task = Task::Compare(statement),
            None => self.queue.push_back((sender, Task::Compare(statement))),
        }
    }

    /// Reads about `rows` rows of a snapshot that is no older than the last. `None` if there is
    /// nothing to do, or nothing until the store has come further.
    pub fn step(
        &mut self,
        db: &dyn Read,
        context: &Context,
        rows: usize,
    ) -> Result<Option<Reconciled>, StoreError> {
        let now = POSITION.get(db, &())?.map_or(Offset::ZERO, |(_, position)| position.offset);
        let mut done = Reconciled::default();
        let mut job = match (self.job.take(), self.queue.front()) {
            (Some(job), _) => job,
            (None, Some((_, Task::Compare(theirs)))) if theirs.at > now => return Ok(None),
            (None, _) => {
                let Some((peer, task)) = self.queue.pop_front() else { return Ok(None) };
                let owners = self.owners.at_either([context.me(), peer], db)?;
                let job = Job::begin(db, context, (peer, &owners), task, now, &mut done)?;
                let rest = job.page.next().filter(|_| job.theirs.is_none());
                self.queue.extend(rest.map(|page| (peer, Task::State(page))));
                job
            }
        };
        if HORIZON.get(db, &())?.is_some_and(|horizon| job.at < horizon) {
            return Ok(Some(done));
        }
        if !job.advance(db, &mut self.digests, rows, &mut done.rows)? {
            self.job = Some(job);
            return Ok(Some(done));
        }

        let Job { peer, page, at, theirs, ours, widths, .. } = job;
        let Some((peer_replica, theirs)) = theirs else {
            let statement =
                Statement { page: page.into(), ..Statement::new(self.replica, at, &ours, widths) };
            let submission = statement.submission(peer, now, &context.keyring, widths);
            return Ok(Some(Reconciled { send: submission.map(|it| (peer, it)), ..done }));
        };
        let compare = |account: &Account| {
            let ((owner, instrument), offset) = (account.clone().into(), at);
            let agrees = ours.get(account) == theirs.get(account);
            Comparison { owner, instrument, peer, peer_replica, offset, agrees }
        };
        let accounts = BTreeSet::from_iter(ours.keys().chain(theirs.keys()));
        let found = accounts.into_iter().map(compare).collect();
        self.note_compared((peer, peer_replica), &page);
        Ok(Some(Reconciled { found: Some((((peer, peer_replica), page), found)), ..done }))
    }

    fn note_compared(&mut self, author: Author, page: &StatementPage) {
        let before = self.compared_through.remove(&author);
        if page.after.is_some() && page.after != before {
            return;
        }
        if let Some(through) = &page.through {
            self.compared_through.insert(author, through.clone());
        } else if let Some(peer) = self.peers.get_mut(&author.0) {
            peer.rounds_uncompared = 0;
        }
    }
}

impl Job {
    fn begin(
        db: &dyn Read,
        context: &Context,
        (peer, owners): (MemberId, &[&Party]),
        task: Task,
        now: Offset,
        done: &mut Reconciled,
    ) -> Result<Self, StoreError> {
        let (mut page, at, statement) = match task {
            Task::State(page) => (page, now, None),
            Task::Compare(statement) => ((*statement.page).clone(), statement.at, Some(statement)),
        };
        let (me, directory) = (context.me(), &context.directory);
        let is_shared = |account: &Account| {
            page.covers(account) && peer_of(account, me, directory) == Some(peer)
        };
        let most = if statement.is_some() { usize::MAX } else { PAGE_ACCOUNTS };
        let mut unread = Vec::new();
        let first =
            page.after.as_ref().map_or(0, |after| owners.partition_point(|it| **it < after.owner));
        let rows =
            owners[first..].iter().flat_map(|it| HOLDINGS.resume(db, *it, page.after.as_ref()));
        for row in rows {
            let account = row?.0;
            if unread.len() > most || page.through.as_ref().is_some_and(|last| *last < account) {
                break;
            }
            unread.extend(Some(account).filter(is_shared));
            done.rows += 1;
        }
        let theirs = statement.map(|statement| {
            let mut digests: BTreeMap<_, _> = decode(&statement.digests).unwrap_or_default();
            done.rows += digests.len();
            digests.retain(|account, _| is_shared(account));
            (statement.author(peer).1, digests)
        });
        if unread.len() > most {
            unread.truncate(most);
            page.through = unread.last().cloned();
        }
        context.check_directory()?;
        let widths = directory.name_widths();
        Ok(Self { peer, page, at, theirs, ours: BTreeMap::new(), unread, reading: None, widths })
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
pub(crate) fn peer_of(
    Account { owner, instrument, .. }: &Account,
    me: MemberId,
    directory: &Directory,
) -> Option<MemberId> {
    let issuer = directory.issuer(instrument).ok()?;
    let hosts = (directory.host(owner).ok()?, directory.host(&issuer).ok()?);
    match hosts {
        (host, peer) | (peer, host) if host == me && peer != me => Some(peer),
        _ => None,
    }
}

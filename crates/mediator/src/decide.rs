//! Step 4 of the commit.
//!
//! **Invariant:** the verdict on a request is a function of the roster, that request and the votes
//! that follow it in the log. So any replica, however late it started, reaches the same verdict or
//! none, and the mediator needs no disk. It never says that time is up: each participant sees that
//! for itself, in the same log.

use std::collections::BTreeMap;
use std::time::Duration;

use commit::codec::decode;
use commit::{
    BlindTree, Decision, Keyring, LeafSet, Message, MissingKey, Reason, Root, Roster, TradeSecret,
    Verdict, Vote, Vouched,
};
use envelope::{Keychain, PublicKeys};
use shell::NodeError;
use stream::{Batch, Delivery, MemberId, Start, Submission, Timestamp};

use crate::tally::Tally;

/// How far back a starting replica looks. A request that it misses can only time out.
const LOOKBACK: Duration = Duration::from_secs(5);
/// A replica that is further than this from a deadline may just not have read a vote yet.
const BLAME_WITHIN: Duration = Duration::from_millis(250);

pub struct Mediator {
    keyring: Keyring,
    governance: PublicKeys,
    undecided: BTreeMap<Timestamp, (Request, Tally)>,
    /// Verdicts that wait for the replica to catch up.
    outbox: Vec<Submission>,
    offset: Timestamp,
    /// The head of the log when the link last connected.
    head: Option<Timestamp>,
    /// The log is known to have come this far, read or not. No verdict can now be as early.
    log_time: Timestamp,
    counts: Counts,
}

/// For operators. Nothing is decided by it.
#[derive(Default)]
pub(crate) struct Counts {
    pub commits: u64,
    pub aborts: u64,
    pub timeouts: u64,
    pub missed_votes: BTreeMap<MemberId, u64>,
}

/// What it takes to address a verdict.
struct Request {
    requested_at: Timestamp,
    deadline: Timestamp,
    /// Each with the leaves that it confirms, once the tree is known to be sound.
    recipients: Vec<(MemberId, LeafSet)>,
    /// `None` if the blind tree could not be read.
    tree: Option<(Root, TradeSecret)>,
}

impl Mediator {
    pub const START: Start = Start::Recent(LOOKBACK);

    pub fn new(keys: impl Into<Keychain>, governance: PublicKeys) -> Self {
        Self {
            keyring: Keyring::new(MemberId::MEDIATOR, keys),
            governance,
            undecided: BTreeMap::new(),
            outbox: Vec::new(),
            offset: Timestamp::ZERO,
            head: None,
            log_time: Timestamp::ZERO,
            counts: Counts::default(),
        }
    }

    pub fn offset(&self) -> Timestamp {
        self.offset
    }

    /// Give it the seed file's keys again before a batch that [changes the registry](Batch::is_governed).
    pub fn on_keys(&mut self, keys: Keychain) -> Result<(), MissingKey> {
        self.keyring = self.keyring.with_keychain(keys)?;
        Ok(())
    }

    pub fn is_caught_up(&self) -> bool {
        self.head.is_some_and(|head| self.offset >= head)
    }

    pub(crate) fn in_flight(&self) -> usize {
        self.undecided.len()
    }

    pub(crate) fn roster(&self) -> &Roster {
        self.keyring.roster()
    }

    pub(crate) fn take_counts(&mut self) -> Counts {
        std::mem::take(&mut self.counts)
    }

    pub fn on_head(&mut self, head: Timestamp) {
        self.head = Some(head);
        self.on_log_time(head);
    }

    /// Takes any committed timestamp. A replica that lags passes over the requests whose deadlines
    /// that shows to be past, and so catches up instead of deciding each too late.
    pub fn on_log_time(&mut self, time: Timestamp) {
        self.log_time = self.log_time.max(time);
        while let Some(oldest) = self.undecided.first_entry()
            && oldest.get().0.deadline <= self.log_time
        {
            let (request, tally) = oldest.remove();
            if request.deadline <= self.offset.plus(BLAME_WITHIN) {
                self.counts.timeouts += 1;
                tally
                    .awaited()
                    .for_each(|it| *self.counts.missed_votes.entry(it).or_default() += 1);
            }
        }
    }

    /// Returns the verdicts to send.
    pub fn on_batch(&mut self, batch: &Batch) -> Result<Vec<Submission>, NodeError> {
        self.on_log_time(batch.through.offset);
        for delivery in &batch.deliveries {
            self.read(delivery)?;
        }
        self.offset = batch.through.offset;
        self.outbox.retain(|verdict| verdict.expires_at > self.log_time);
        Ok(if self.is_caught_up() { std::mem::take(&mut self.outbox) } else { Vec::new() })
    }

    /// Any member can address anything to the mediator. What makes no sense is passed over.
    fn read(&mut self, delivery: &Delivery) -> Result<(), NodeError> {
        if let Some(keyring) = self.keyring.lapsed_by(delivery.timestamp) {
            self.keyring = keyring;
        }
        match decode(&delivery.common) {
            Ok(Message::Request) => self.on_request(delivery),
            Ok(Message::Vote) if !self.undecided.is_empty() => {
                for vote in Vote::open_all(delivery, &self.keyring).unwrap_or_default() {
                    self.on_vote(delivery.sender, vote);
                }
            }
            _ if delivery.sender == MemberId::GOVERNANCE => {
                if let Some(amended) = self.roster().amended(delivery, &self.governance)? {
                    self.keyring = self.keyring.with_roster(amended.roster)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn on_request(&mut self, delivery: &Delivery) {
        let requested_at = delivery.timestamp;
        let deadline = self.keyring.roster().deadline(requested_at);
        let others = || delivery.recipients.iter().filter(|it| **it != MemberId::MEDIATOR);
        let recipients = Vec::from_iter(others().map(|member| (*member, LeafSet::default())));
        // A verdict that is already too late is not worth the cryptography.
        if recipients.is_empty() || deadline <= self.log_time {
            return;
        }
        let mut request = Request { requested_at, deadline, recipients, tree: None };
        let Ok(tree) = self.keyring.open(|keys| BlindTree::open(&delivery.part, keys)) else {
            return self.decide(&request, Decision::Abort(Reason::Malformed));
        };
        let root = tree.root();
        request.tree = Some((root, tree.secret()));

        let is_sound = tree.confirmers().iter().eq(others())
            && tree.leaves[0].confirmers.iter().eq([&delivery.sender])
            && Vouched::split(&delivery.part)
                .and_then(|part| part.check(root, delivery.sender, &self.keyring))
                .is_ok();
        if is_sound && others().any(|member| self.roster().is_suspended(*member)) {
            self.decide(&request, Decision::Abort(Reason::Suspended));
        } else if is_sound {
            for (member, leaves) in &mut request.recipients {
                *leaves = tree.leaves_of(*member);
            }
            let tally = Tally::new(root, request.recipients.clone());
            self.undecided.insert(requested_at, (request, tally));
        } else {
            self.decide(&request, Decision::Abort(Reason::Malformed));
        }
    }

    fn on_vote(&mut self, voter: MemberId, vote: Vote) {
        if let Some((_, tally)) = self.undecided.get_mut(&vote.requested_at)
            && let Some(decision) = tally.count(voter, vote.ballot)
            && let Some((request, _)) = self.undecided.remove(&vote.requested_at)
        {
            self.decide(&request, decision);
        }
    }

    fn decide(&mut self, request: &Request, decision: Decision) {
        match decision {
            Decision::Commit => self.counts.commits += 1,
            Decision::Abort(_) => self.counts.aborts += 1,
        }
        let (root, secret) = request.tree.unzip();
        let root = root.unwrap_or_default();
        let verdict = Verdict { requested_at: request.requested_at, root, decision };
        let sealed = verdict.seal(secret.as_ref(), self.keyring.secret());
        self.outbox.push(sealed.tagged_submission(
            decision,
            &request.recipients,
            request.deadline,
            &self.keyring,
        ));
    }
}

//! Negative acknowledgement: a node asks for its legs of a commit that it was not sent in full.
//!
//! That takes a hostile submitter, and a thief who approves with this member's keys (`theft.rs`). The
//! node holds its position before the verdict and answers no client. It asks all participants, since it
//! cannot tell who else confirmed, and reads ahead in its stream for their answers (`retransmit.rs`).
//! Once it has every leg, it reads again from its position, and applies the commit at its own offset.
//!
//! **Why nobody need be trusted:** a leg counts only if it hashes to the root that the verdict commits,
//! and the mediator's tag says which leaves this member confirms.
//!
//! **Why it stays a function of the log:** the answers are in the node's own stream, after its position,
//! so none is pruned before a backup has the commit. If no node can give a leg, the wait ends at the
//! roster that waives it, and the commit has the legs that came before that.

use std::time::Duration;

use commit::codec::decode;
use commit::{Decision, LeafSet, MAX_LEAVES, Message, Root, SealedVerdict};
use envelope::PublicKeys;
use ledger::{Leg, Offset};
use seal::Excerpt;
use store::Transaction;
use stream::{Batch, Delivery, MemberId, Submission};

use super::Fault;
use super::notices::MAX_NOTICES;
use super::retransmit::{QUESTION_LIFETIME, Question, once_tag};
use crate::{CommitOffsets, Context, Notice};

/// The pause before the question is repeated doubles from the one to the other.
const FIRST_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(30);

/// A commit, and what this node has so far of its own legs in it.
pub struct Gap {
    pub verdict: SealedVerdict,
    pub committed_at: Offset,
    /// The leaves that this member confirms.
    pub leaves: LeafSet,
    /// The roots under which its keys approved those. The mediator alone cannot add one.
    pub roots: Vec<Root>,
    pub found: Option<Excerpt>,
}

impl Gap {
    pub fn offsets(&self) -> CommitOffsets {
        CommitOffsets { requested_at: self.verdict.requested_at, committed_at: self.committed_at }
    }

    /// Whether there is nothing more to wait for.
    pub fn is_closed(&self, context: &Context) -> bool {
        let is_waived = context.keyring.roster().terms_of(context.me()).waived_request
            == Some(self.verdict.requested_at);
        is_waived || self.is_filled()
    }

    /// Whether the node has every leg that it confirms.
    pub fn is_filled(&self) -> bool {
        let has_all = |found: &Excerpt| {
            (0..MAX_LEAVES).all(|it| found.shows(it) || !self.leaves.contains(it))
        };
        self.found.as_ref().is_some_and(has_all)
    }

    /// Takes whatever `offer` proves, whoever sent it.
    fn fill(&mut self, offer: Excerpt, context: &Context) {
        let is_committed = |root| {
            self.roots.contains(&root)
                && self.verdict.decision_on(root, &offer.secret) == Decision::Commit
        };
        if Leg::check_size(offer.legs.iter().map(|(_, leg)| &leg.value)).is_ok()
            && offer.root(&context.directory).is_some_and(is_committed)
            && let Some(own) = offer.narrow_to_member(context.me(), &context.directory)
        {
            self.found = Some(match self.found.take() {
                Some(earlier) => earlier.merge(own),
                None => own,
            });
        }
    }
}

/// A node that reads ahead of its position, and applies nothing.
pub struct Hold {
    pub gap: Gap,
    /// The rows as they were at the verdict, which are never stored. Two nodes that are both held can
    /// so give each other the legs of an earlier commit in the same batch.
    pub db: Transaction<'static>,
    /// It has the directory as of the verdict, and follows the roster.
    pub context: Context,
    read_through: Offset,
    ask_at: Offset,
    backoff: Duration,
}

impl Hold {
    pub fn new(gap: Gap, db: Transaction<'static>, context: Context) -> Self {
        let (read_through, ask_at) = (gap.committed_at, Offset::ZERO);
        Self { gap, db, context, read_through, ask_at, backoff: FIRST_BACKOFF }
    }

    /// Reads until the gap is closed, and adds other nodes' questions to `questions`.
    pub fn read_ahead(
        &mut self,
        batch: &Batch,
        governance: &PublicKeys,
        questions: &mut Vec<Question>,
    ) -> Result<(), Fault> {
        for delivery in &batch.deliveries {
            if delivery.timestamp > self.read_through && !self.gap.is_closed(&self.context) {
                self.read(delivery, governance, questions)?;
            }
        }
        self.read_through = self.read_through.max(batch.through.offset);
        Ok(())
    }

    fn read(
        &mut self,
        delivery: &Delivery,
        governance: &PublicKeys,
        questions: &mut Vec<Question>,
    ) -> Result<(), Fault> {
        if let Some(keyring) = self.context.keyring.lapsed_by(delivery.timestamp) {
            self.context.keyring = keyring.into();
        }
        let keyring = &self.context.keyring;
        match decode(&delivery.common) {
            _ if delivery.sender == MemberId::GOVERNANCE => {
                if let Some(amended) = keyring.roster().amended(delivery, governance)? {
                    self.context.keyring = keyring.with_roster(amended.roster)?.into();
                }
            }
            Ok(Message::Notice) => {
                let notices = Notice::open(delivery, keyring).unwrap_or_default();
                for notice in notices.into_iter().take(MAX_NOTICES) {
                    match notice {
                        Notice::Legs(offer) => self.gap.fill(*offer, &self.context),
                        Notice::LegsWanted(commit) => {
                            questions.push(Question::new(commit, delivery));
                        }
                        _ => {}
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The question, if it is due. Short of the `head`, the log may have the answer already. Each
    /// member is asked by itself, so that one which has no room keeps the question from no other.
    pub fn ask(&mut self, head: Offset) -> Vec<Submission> {
        let (now, me) = (self.read_through, self.context.me());
        if now < head.max(self.ask_at) {
            return Vec::new();
        }
        self.ask_at = now.plus(self.backoff);
        self.backoff = MAX_BACKOFF.min(2 * self.backoff);
        let (commit, keyring) = (self.gap.offsets(), &self.context.keyring);
        let members = keyring.roster().members.range(MemberId::FIRST_PARTICIPANT..);
        let others = members.filter(|(member, _)| **member != me);
        let ask = |(member, _): (&MemberId, _)| {
            let (notice, once) =
                (Notice::LegsWanted(commit), once_tag(&(commit, now, member), keyring));
            Notice::submission([(*member, notice)], once, now.plus(QUESTION_LIFETIME), keyring).ok()
        };
        others.filter_map(ask).map(Submission::urgent).collect()
    }
}

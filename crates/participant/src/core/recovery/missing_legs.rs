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
//! so none is pruned before a backup has the commit. If no node can give a leg, the wait ends once
//! governance has waived it (`waivers.rs`), and the commit has the legs that came before that end.

use std::time::Duration;

use commit::codec::decode;
use commit::{Decision, LeafSet, MAX_BATCH_TRADES, MAX_LEAVES, Message, Root, SealedVerdict};
use envelope::PublicKeys;
use ledger::{Leg, Offset};
use seal::Excerpt;
use store::Transaction;
use stream::{Batch, Delivery, MemberId, Submission};

use crate::core::Fault;
use crate::core::notices::MAX_NOTICES;
use crate::core::recovery::retransmit::{QUESTION_LIFETIME, Question, dedup_key};
use crate::core::recovery::waivers::Survey;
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
    /// There is one for each trade, in the order of the request. Only a batch has several.
    pub found: Vec<Excerpt>,
}

impl Gap {
    pub fn offsets(&self) -> CommitOffsets {
        CommitOffsets { requested_at: self.verdict.requested_at, committed_at: self.committed_at }
    }

    /// Whether the node has every leg and every header that it confirms.
    pub fn is_filled(&self, context: &Context) -> bool {
        let has = |leaf: usize| {
            let mut earlier =
                self.found.iter().filter(|it| leaf == 0 || usize::from(it.legs_before()) < leaf);
            earlier.any(|it| it.shows(leaf.saturating_sub(it.legs_before().into())))
        };
        let own = self.found.iter().filter(|it| context.hosts(&it.header.value.key.submitter));
        (0..MAX_LEAVES).all(|leaf| !self.leaves.contains(leaf) || has(leaf))
            && self.leaves.header_count() <= own.count()
    }

    /// Takes whatever `offer` proves, whoever sent it. Returns whether it is of this commit.
    fn fill(&mut self, offer: Excerpt, root: Root, context: &Context) -> bool {
        let is_committed = self.roots.contains(&root)
            && self.verdict.decision_on(root, offer.verdict_secret()) == Decision::Commit;
        if is_committed && let Some(own) = offer.narrow_to_member(context.me(), &context.directory)
        {
            match self.found.binary_search_by_key(&own.legs_before(), Excerpt::legs_before) {
                Ok(place) => self.found[place] = self.found[place].clone().merge(own),
                Err(place) => self.found.insert(place, own),
            }
        }
        is_committed
    }
}

/// A node that reads ahead of its position, and applies nothing.
pub struct LegRecovery {
    pub gap: Gap,
    /// The rows as they were at the verdict, which are never stored. Two nodes that are both held can
    /// so give each other the legs of an earlier commit in the same batch.
    pub db: Transaction<'static>,
    /// It has the directory as of the verdict, and follows the roster.
    pub context: Context,
    pub survey: Survey,
    read_through: Offset,
    ask_at: Offset,
    backoff: Duration,
}

impl LegRecovery {
    pub fn new(gap: Gap, db: Transaction<'static>, context: Context) -> Self {
        let (read_through, ask_at) = (gap.committed_at, Offset::ZERO);
        let survey = Survey::new(gap.offsets(), context.me());
        Self { gap, db, context, survey, read_through, ask_at, backoff: FIRST_BACKOFF }
    }

    /// Whether there is nothing more to wait for.
    pub fn is_over(&self) -> bool {
        self.gap.is_filled(&self.context) || self.survey.has_given_up()
    }

    /// Reads until the gap is closed, and adds other nodes' questions to `questions`.
    pub fn read_ahead(
        &mut self,
        batch: &Batch,
        governance: &PublicKeys,
        questions: &mut Vec<Question>,
    ) -> Result<(), Fault> {
        for delivery in &batch.deliveries {
            if delivery.timestamp > self.read_through && !self.is_over() {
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
        let (keyring, at, me) = (&self.context.keyring, delivery.timestamp, self.context.me());
        match decode(&delivery.common) {
            _ if delivery.sender == MemberId::GOVERNANCE => {
                if let Some(amended) = keyring.roster().amended(delivery, governance)? {
                    let [earlier, waived] = [keyring.roster(), &amended.roster]
                        .map(|it| it.terms_of(me).waived_request);
                    if let Some(through) = waived.filter(|_| waived != earlier) {
                        self.survey.on_waiver(through, at);
                        (self.ask_at, self.backoff) = (Offset::ZERO, FIRST_BACKOFF);
                    }
                    self.context.keyring = keyring.with_roster(amended.roster)?.into();
                }
            }
            Ok(Message::Verdict(verdict)) if delivery.sender == MemberId::MEDIATOR => {
                let requested_at = verdict.requested_at;
                self.survey.on_verdict(CommitOffsets { requested_at, committed_at: at });
            }
            Ok(Message::Notice) => {
                let notices =
                    Notice::open(delivery, keyring, &self.context.directory).unwrap_or_default();
                for notice in notices.into_iter().take(MAX_NOTICES) {
                    match notice {
                        Notice::Legs(offer) => self.on_offer(*offer, delivery.sender),
                        Notice::BatchLegs(offers) => {
                            for (offer, place) in offers.into_iter().take(MAX_BATCH_TRADES) {
                                self.on_offer(
                                    Excerpt { batch: Some(place), ..offer },
                                    delivery.sender,
                                );
                            }
                        }
                        Notice::LegsSurvey(list) if delivery.sender == me => {
                            self.survey.on_survey(list, at);
                        }
                        Notice::HasLegs { survey, bits } => {
                            self.survey.on_claim(survey, &bits, delivery);
                        }
                        Notice::LegsGivenUp { through, defaulters } if delivery.sender == me => {
                            self.survey.on_given_up(through, defaulters);
                        }
                        other => questions.extend(Question::of(&other, delivery, &self.context)),
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn on_offer(&mut self, offer: Excerpt, sender: MemberId) {
        if Leg::check_size(offer.legs.iter().map(|(_, leg)| &leg.value)).is_ok()
            && let Some(root) = offer.root(&self.context.directory)
        {
            let is_taken = self.gap.fill(offer, root, &self.context);
            self.survey.on_offer(root, is_taken.then_some(sender));
        }
    }

    /// The members that keep a waiver from taking effect.
    pub fn awaited(&self) -> Vec<MemberId> {
        self.survey.awaited(self.context.keyring.roster())
    }

    /// The notices that are due. Short of the `head`, the log may have the answers already.
    pub fn ask(&mut self, head: Offset) -> Vec<Submission> {
        let (now, me, mut due) = (self.read_through, self.context.me(), Vec::new());
        if now < head {
            return due;
        }
        if now >= self.ask_at {
            // After a survey that the log already has, the legs usually come at the first asking.
            let may_survey = self.backoff > FIRST_BACKOFF || !self.survey.has_begun();
            self.ask_at = now.plus(self.backoff);
            self.backoff = MAX_BACKOFF.min(2 * self.backoff);
            due = self.tell(&Notice::LegsWanted(self.gap.offsets()), |it| it != me);
            if let Some(survey) = self.survey.question().filter(|_| may_survey) {
                let awaited = self.awaited();
                // Its own copy must come first, as it says what the answers are about.
                due.extend(self.tell(&survey, |it| it == me));
                due.extend(self.tell(&survey, |it| awaited.contains(&it)));
            }
        }
        if let Some(notice) = self.survey.give_up(now, self.context.keyring.roster()) {
            due.extend(self.tell(&notice, |it| it == me));
        }
        due
    }

    /// Each member is told by itself, so that one which has no room keeps the notice from no other.
    fn tell(&self, notice: &Notice, is_told: impl Fn(MemberId) -> bool) -> Vec<Submission> {
        let (now, keyring) = (self.read_through, &self.context.keyring);
        let members = keyring.roster().members.range(MemberId::FIRST_PARTICIPANT..);
        let tell = |member| {
            let (once, notices) =
                (dedup_key(&(notice, now, member), keyring), [(member, notice.clone())]);
            Notice::submission(notices, once, now.plus(QUESTION_LIFETIME), keyring).ok()
        };
        let told = members.map(|(member, _)| *member).filter(|it| is_told(*it));
        told.filter_map(tell).map(Submission::urgent).collect()
    }
}

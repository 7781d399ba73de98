//! The cryptography of one request: opening it and its votes, and sealing its verdict. None of it
//! depends on any other request, so it can be done on any thread.

use base::version::Feature;
use commit::codec::decode;
use commit::{
    Absentees, Blinded, Decision, Keyring, LeafSet, Message, Reason, Root, TradeSecret, Verdict,
    Vote, Vouched,
};
use stream::{Delivery, MemberId, Submission, Timestamp};

use crate::tally::Tally;

/// What it takes to address a verdict.
pub struct Request {
    pub requested_at: Timestamp,
    pub deadline: Timestamp,
    /// A netting batch has a [cutoff](commit::Roster::batch_cutoff), after which no vote counts.
    pub cutoff: Option<Timestamp>,
    /// Each with the leaves that it confirms, once the tree is known to be sound.
    recipients: Vec<(MemberId, LeafSet)>,
    /// `None` if the blind tree could not be read.
    tree: Option<(Root, TradeSecret)>,
}

impl Request {
    /// With the votes that it needs, or else why it aborts at once. `None` if it needs no verdict, or
    /// if one would be too late for a log that has reached `log_time`.
    pub fn open(
        delivery: &Delivery,
        keyring: &Keyring,
        log_time: Timestamp,
    ) -> Option<(Self, Result<Tally, Reason>)> {
        let requested_at = delivery.timestamp;
        let deadline = keyring.roster().deadline(requested_at);
        if deadline <= log_time || !matches!(decode(&delivery.common), Ok(Message::Request)) {
            return None;
        }
        let others = || delivery.recipients.iter().filter(|it| **it != MemberId::MEDIATOR);
        others().next()?;
        let recipients = Vec::from_iter(others().map(|member| (*member, LeafSet::default())));
        let mut request = Self { requested_at, deadline, cutoff: None, recipients, tree: None };
        let Ok(blinded) = Blinded::open(delivery, keyring) else {
            return Some((request, Err(Reason::Malformed)));
        };
        let (root, secret) = blinded.root_and_secret();
        request.tree = Some((root, secret));
        request.cutoff = matches!(blinded, Blinded::Batch(_))
            .then(|| keyring.roster().batch_cutoff(requested_at));

        let is_sound = blinded.confirmers().iter().eq(others())
            && blinded.may_come_from(delivery.sender, keyring.roster())
            && Vouched::of(delivery).and_then(|part| part.check(root, keyring)).is_ok();
        let tally = if !is_sound {
            Err(Reason::Malformed)
        } else if others().any(|member| keyring.roster().is_suspended(*member)) {
            Err(Reason::Suspended)
        } else {
            for (member, leaves) in &mut request.recipients {
                *leaves = blinded.leaves_of(*member);
            }
            Ok(Tally::new(root, delivery.sender, request.recipients.clone()))
        };
        Some((request, tally))
    }

    pub fn takes_votes_at(&self, time: Timestamp) -> bool {
        self.cutoff.is_none_or(|cutoff| time <= cutoff)
    }

    pub fn verdict(&self, decision: Decision, keyring: &Keyring) -> Submission {
        let (root, secret) = self.tree.unzip();
        let root = root.unwrap_or_default();
        let verdict = Verdict { requested_at: self.requested_at, root, decision };
        let sealed = verdict.seal(secret.as_ref(), keyring.secret());
        sealed.tagged_submission(decision, &self.recipients, self.deadline, keyring)
    }

    /// For a batch that is cut off.
    pub fn absentees(&self, tally: &Tally, keyring: &Keyring) -> Option<Submission> {
        let (absentees, batch) =
            (Absentees(tally.awaited().collect()), (tally.sender(), self.requested_at));
        let is_told = keyring.protocol().allows(Feature::LiveRules);
        absentees.submission(batch, self.deadline, keyring).ok().filter(|_| is_told)
    }
}

/// Votes count only in an envelope for the mediator alone, since a preview holds no other.
pub fn votes_in(delivery: &Delivery, keyring: &Keyring) -> Vec<Vote> {
    let is_vote = delivery.recipients == [MemberId::MEDIATOR]
        && matches!(decode(&delivery.common), Ok(Message::Vote));
    is_vote.then(|| Vote::open_all(delivery, keyring).ok()).flatten().unwrap_or_default()
}

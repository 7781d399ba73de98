//! Whoever speaks twice on one request, from a twin or after any crash, says the same. And every
//! verdict in the log is the one that the votes before it give, however early it was made. A note that
//! verdicts have been sent comes after all of them.

use std::collections::BTreeMap;

use commit::codec::decode;
use commit::{Ballot, Keyring, Message, Vote};
use envelope::SecretKeys;
use mediator::Mediator;
use stream::{Batch, Delivery, MemberId, Position, Premise, Submission, Timestamp};

use super::TrueLog;
use crate::environment::{Breach, Checked, require};
use crate::tally::{Group, Tally};

pub struct Ballots {
    pub mediator: Keyring,
    /// Each with how far its node had read. After a disaster one request may be followed by two histories,
    /// so an answer binds only for as long as the log has that position.
    votes: BTreeMap<(MemberId, Timestamp), Vec<(Position, Ballot)>>,
    verdicts: BTreeMap<Timestamp, Vec<(Position, Submission)>>,
    /// Of the verdicts that were made early.
    pub premises: Vec<Premise>,
}

impl Ballots {
    pub fn new(mediator: SecretKeys) -> Self {
        let mediator = Keyring::new(MemberId::MEDIATOR, mediator);
        Self { mediator, votes: BTreeMap::new(), verdicts: BTreeMap::new(), premises: Vec::new() }
    }

    pub fn vote(
        &mut self,
        voter: MemberId,
        submission: &Submission,
        read: Position,
        log: &TrueLog,
        tally: &mut Tally,
    ) -> Checked {
        let delivery = submission.delivery_to(MemberId::MEDIATOR, voter, Timestamp::ZERO);
        let Some(Ok(votes)) = delivery.map(|it| Vote::open_all(&it, &self.mediator)) else {
            return Err(Breach(format!("the mediator cannot read a vote of {voter}")));
        };
        if votes.len() > 1 {
            tally.count(Group::Checked, "envelopes of several votes");
        }
        for Vote { requested_at, ballot } in votes {
            let cast = self.votes.entry((voter, requested_at)).or_default();
            if let Some(&earlier) = binding(cast, read, log) {
                tally.count(Group::Checked, "votes cast again");
                require!(
                    earlier == ballot,
                    "{voter} voted {earlier:?}, then {ballot:?} on {requested_at}"
                );
            }
            cast.push((read, ballot));
        }
        Ok(())
    }

    pub fn cast_by(&self, voter: MemberId, requested_at: Timestamp) -> Option<Ballot> {
        Some(self.votes.get(&(voter, requested_at))?.last()?.1)
    }

    pub fn verdict(&mut self, submission: &Submission, read: Position, log: &TrueLog) -> Checked {
        let verdict = match decode(&submission.common) {
            Ok(Message::Verdict(verdict)) => verdict,
            Ok(Message::Absentees) if submission.parts.len() == 1 => return Ok(()),
            _ => return Err(Breach("the mediator sent something other than a verdict".into())),
        };
        // Recipients with good tags never look at the signature, and the others must agree with them.
        let untagged = Delivery {
            timestamp: Timestamp::ZERO,
            sender: MemberId::MEDIATOR,
            common: submission.common.clone(),
            part: Default::default(),
            recipients: Vec::new(),
        };
        require!(
            verdict.authenticate(&untagged, Default::default(), &self.mediator).is_ok(),
            "the verdict on {} is not signed",
            verdict.requested_at
        );
        let given = self.verdicts.entry(verdict.requested_at).or_default();
        require!(
            binding(given, read, log).is_none_or(|first| first == submission),
            "two verdicts on {} differ",
            verdict.requested_at
        );
        given.push((read, submission.clone()));
        Ok(())
    }

    /// Has a new mediator, which is shown no preview, read the whole of the true log.
    pub fn audit(&self, mut auditor: Mediator, log: &TrueLog, tally: &mut Tally) -> Checked {
        auditor.on_head(Timestamp::ZERO);
        // Each verdict that is due, until it is in the log, with a time by which it had been decided.
        let (mut given, mut unsent) = (BTreeMap::new(), BTreeMap::new());
        for it in &log.submissions {
            let delivery = it.submission.delivery_to(MemberId::MEDIATOR, it.sender, it.timestamp);
            let mut read = |delivery: Option<Delivery>, offset| {
                let through = Position { offset, ..Position::default() };
                let verdicts =
                    auditor.on_batch(&Batch { deliveries: Vec::from_iter(delivery), through });
                let verdicts =
                    verdicts.map_err(|it| Breach(format!("the log's auditor halted: {it}")))?;
                Checked::Ok(verdicts.into_iter().map(move |verdict| (offset, verdict)))
            };
            // A netting batch may have reached its cutoff since the last entry.
            for (decided_by, verdict) in
                read(None, Timestamp(it.timestamp.0 - 1))?.chain(read(delivery, it.timestamp)?)
            {
                if let Ok(Message::Verdict(sealed)) = decode(&verdict.common) {
                    unsent.insert(
                        verdict.once,
                        (sealed.requested_at, decided_by, verdict.expires_at),
                    );
                }
                given.insert(verdict.once, verdict);
            }
            if it.sender != MemberId::MEDIATOR {
                continue;
            } else if let Ok(Message::VerdictsSent { from, through }) =
                decode(&it.submission.common)
            {
                unsent.retain(|_, (.., expires_at)| it.timestamp <= *expires_at);
                let missing = unsent
                    .values()
                    .find(|(at, decided_by, _)| from <= *at && *decided_by <= through);
                require!(
                    missing.is_none(),
                    "the note at {} speaks of a verdict that the log lacks: {missing:?}",
                    it.timestamp
                );
                tally.count(Group::Checked, "notes of verdicts");
            } else {
                require!(
                    given.get(&it.submission.once) == Some(&it.submission),
                    "the verdict at {} does not follow from the votes before it",
                    it.timestamp
                );
                unsent.remove(&it.submission.once);
            }
        }
        let lost = self.premises.iter().filter(|premise| !log.has_premise(**premise));
        tally.add(Group::Checked, "verdicts made early", self.premises.len() as u64);
        tally.add(Group::Recovery, "early verdicts whose votes were lost", lost.count() as u64);
        Ok(())
    }
}

/// The first answer that was given on the same history as one at `read`.
fn binding<'a, T>(answers: &'a [(Position, T)], read: Position, log: &TrueLog) -> Option<&'a T> {
    let shares_history = |earlier| log.contains(earlier) && log.contains(read);
    let mut answers = answers.iter();
    answers.find(|(at, _)| !log.has_had_a_disaster() || shares_history(*at)).map(|it| &it.1)
}

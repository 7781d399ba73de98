//! Whoever speaks twice on one request, from a twin or after any crash, says the same.

use std::collections::BTreeMap;

use commit::codec::decode;
use commit::{Ballot, Keyring, Message, Vote};
use envelope::SecretKeys;
use stream::{Delivery, MemberId, Position, Submission, Timestamp};

use super::TrueLog;
use crate::environment::{Breach, Checked, require};
use crate::tally::{Group, Tally};

pub struct Ballots {
    pub mediator: Keyring,
    /// Each with how far its node had read. After a disaster one request may be followed by two histories,
    /// so an answer binds only for as long as the log has that position.
    votes: BTreeMap<(MemberId, Timestamp), Vec<(Position, Ballot)>>,
    verdicts: BTreeMap<Timestamp, Vec<(Position, Submission)>>,
}

impl Ballots {
    pub fn new(mediator: SecretKeys) -> Self {
        let mediator = Keyring::new(MemberId::MEDIATOR, mediator);
        Self { mediator, votes: BTreeMap::new(), verdicts: BTreeMap::new() }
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
        let Ok(Message::Verdict(verdict)) = decode(&submission.common) else {
            return Err(Breach("the mediator sent something other than a verdict".into()));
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
}

/// The first answer that was given on the same history as one at `read`.
fn binding<'a, T>(answers: &'a [(Position, T)], read: Position, log: &TrueLog) -> Option<&'a T> {
    let shares_history = |earlier| log.contains(earlier) && log.contains(read);
    let mut answers = answers.iter();
    answers.find(|(at, _)| !log.has_had_a_disaster() || shares_history(*at)).map(|it| &it.1)
}

//! Whoever speaks twice on one request, from a twin or after any crash, says the same.

use std::collections::BTreeMap;

use commit::codec::decode;
use commit::{Ballot, Keyring, Message, Vote};
use envelope::SecretKeys;
use stream::{Delivery, MemberId, Submission, Timestamp};

use crate::environment::{Breach, Checked, require};
use crate::tally::{Group, Tally};

pub struct Ballots {
    pub mediator: Keyring,
    votes: BTreeMap<(MemberId, Timestamp), Ballot>,
    verdicts: BTreeMap<Timestamp, Submission>,
    is_written_off: bool,
}

impl Ballots {
    pub fn new(mediator: SecretKeys) -> Self {
        let mediator = Keyring::new(MemberId::MEDIATOR, mediator);
        Self { mediator, votes: BTreeMap::new(), verdicts: BTreeMap::new(), is_written_off: false }
    }

    /// A request may now be followed by two histories, and be answered differently in each.
    pub fn write_off(&mut self) {
        self.is_written_off = true;
    }

    pub fn vote(&mut self, voter: MemberId, submission: &Submission, tally: &mut Tally) -> Checked {
        let delivery = submission.delivery_to(MemberId::MEDIATOR, voter, Timestamp::ZERO);
        let Some(Ok(votes)) = delivery.map(|it| Vote::open_all(&it, &self.mediator)) else {
            return Err(Breach(format!("the mediator cannot read a vote of {voter}")));
        };
        if votes.len() > 1 {
            tally.count(Group::Checked, "envelopes of several votes");
        }
        for Vote { requested_at, ballot } in votes {
            if let Some(earlier) = self.votes.insert((voter, requested_at), ballot) {
                tally.count(Group::Checked, "votes cast again");
                require!(
                    earlier == ballot || self.is_written_off,
                    "{voter} voted {earlier:?}, then {ballot:?} on {requested_at}"
                );
            }
        }
        Ok(())
    }

    pub fn cast_by(&self, voter: MemberId, requested_at: Timestamp) -> Option<Ballot> {
        self.votes.get(&(voter, requested_at)).copied()
    }

    pub fn verdict(&mut self, submission: &Submission) -> Checked {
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
        let first = self.verdicts.entry(verdict.requested_at).or_insert_with(|| submission.clone());
        require!(
            first == submission || self.is_written_off,
            "two verdicts on {} differ",
            verdict.requested_at
        );
        Ok(())
    }
}

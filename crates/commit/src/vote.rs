//! A confirmer's answer to a request.
//!
//! The votes that are due together travel together. Each is counted by itself, so how they were
//! packed, which depends on where a batch happened to end, changes no verdict.

use envelope::{Purpose, SymmetricKey};
use serde::{Deserialize, Serialize};
use stream::{Class, Delivery, MemberId, Submission, Timestamp};

use crate::codec::{Malformed, decode, encode, pad_into, require};
use crate::{Keyring, LeafSet, Message, Root};

const PURPOSE: Purpose = "harbourline vote";
/// Room for any vote. Each takes this much, so an envelope's size tells only how many it holds.
/// The largest vote on a batch fits because a log's timestamps are below 2^63.
const PADDED_BYTES: usize = 53;
/// Keeps the mediator's work for one envelope to a few microseconds.
const MAX_VOTES: usize = 64;

/// Why a request is rejected. A fixed list, so that no free text can reach the mediator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Unreadable, not authentic, or addressed to others than its confirmers.
    Malformed,
    Expired,
    /// The id belongs to an earlier request, so this one is not a trade at all.
    Duplicate,
    NoMandate,
    InstructionMismatch,
    InsufficientFunds,
    UnknownLot,
    LotLabelTaken,
    BalanceOverflow,
    Contended,
    /// An attempt that may be made again cannot have what it needs. It does not say what that is.
    Postponed,
    /// Governance had suspended a member, a party or an instrument of the trade when it was sequenced.
    Suspended,
    /// A label is taken in an attempt that could otherwise be made again. The abort ends the id for good, so
    /// the mediator first awaits the vote of the coordinator's node, whose coordination may have ended.
    LotLabelTakenInAttempt,
    /// It transfers or issues an instrument that had matured when it was sequenced.
    Matured,
}

impl From<Malformed> for Reason {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ballot {
    /// The voter has checked these leaves under this root, and holds its reservations until the outcome.
    Approve { root: Root, leaves: LeafSet },
    /// The voter has reserved nothing.
    Reject(Reason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub requested_at: Timestamp,
    pub ballot: Ballot,
}

impl Vote {
    /// Takes each vote with its request's deadline. An envelope expires with the last of its votes,
    /// and one that is late among them is harmless, as no verdict can follow from it.
    ///
    /// Fails only if the roster has no mediator.
    pub fn seal_all(
        votes: impl IntoIterator<Item = (Self, Timestamp)>,
        voter: &Keyring,
    ) -> Result<Vec<Submission>, Malformed> {
        let (mut votes, mut envelopes) = (votes.into_iter().peekable(), Vec::new());
        while votes.peek().is_some() {
            let (mut plaintext, mut expires_at) = (Vec::new(), Timestamp::ZERO);
            for (vote, deadline) in votes.by_ref().take(MAX_VOTES) {
                pad_into(&mut plaintext, &vote, PADDED_BYTES);
                expires_at = expires_at.max(deadline);
            }
            let part = voter.encrypt_for(MemberId::MEDIATOR, PURPOSE, &plaintext)?;
            envelopes.push(Submission {
                class: Class::Completion,
                expires_at,
                once: None,
                common: encode(&Message::Vote).into(),
                parts: vec![(MemberId::MEDIATOR, part.into())],
            });
        }
        Ok(envelopes)
    }

    /// Succeeds only if the delivery's sender wrote the votes. An envelope that is too long is not
    /// even decrypted.
    pub fn open_all(delivery: &Delivery, mediator: &Keyring) -> Result<Vec<Self>, Malformed> {
        require(delivery.part.len() <= MAX_VOTES * PADDED_BYTES + SymmetricKey::OVERHEAD_BYTES)?;
        Self::decrypt(delivery, mediator)?.chunks(PADDED_BYTES).map(decode).collect()
    }

    /// What the voter's own keys have approved of a request, among what it has `sent`.
    pub fn own_approvals(
        sent: &[Delivery],
        requested_at: Timestamp,
        voter: &Keyring,
    ) -> Vec<(Root, LeafSet)> {
        let parts = sent.iter().filter(|it| it.sender == voter.me()).map(|it| &it.part);
        let plaintexts = voter.decrypt_own(MemberId::MEDIATOR, PURPOSE, parts, requested_at);
        let votes =
            plaintexts.iter().flat_map(|it| it.chunks(PADDED_BYTES)).flat_map(decode::<Self>);
        let ballots = votes.filter(|it| it.requested_at == requested_at).map(|it| it.ballot);
        let approved = |ballot| match ballot {
            Ballot::Approve { root, leaves } => Some((root, leaves)),
            Ballot::Reject(_) => None,
        };
        ballots.filter_map(approved).collect()
    }

    /// Whether any of the votes that the voter's member has `sent` is under keys that the voter lacks.
    pub fn is_any_unreadable(sent: &[Delivery], since: Timestamp, voter: &Keyring) -> bool {
        let is_vote = |it: &&Delivery| {
            it.sender == voter.me() && matches!(decode(&it.common), Ok(Message::Vote))
        };
        let parts = sent.iter().filter(is_vote).map(|it| &it.part);
        voter.decrypt_own(MemberId::MEDIATOR, PURPOSE, parts.clone(), since).len() < parts.count()
    }

    pub fn decrypt(delivery: &Delivery, mediator: &Keyring) -> Result<Vec<u8>, Malformed> {
        mediator.decrypt_from(delivery.sender, PURPOSE, &delivery.part)
    }
}

#[cfg(test)]
mod tests {
    use envelope::{SecretKeys, Seed};
    use tree::Hash;

    use super::*;
    use crate::{MAX_LEAVES, Member, Roster};

    const VOTER: MemberId = MemberId::FIRST_PARTICIPANT;
    const REJECT: Ballot = Ballot::Reject(Reason::Expired);

    /// The voter's and the mediator's.
    fn keyrings() -> [Keyring; 2] {
        let secrets = [VOTER, MemberId::MEDIATOR]
            .map(|id| (id, SecretKeys::derive(&Seed::random(&mut rand::rng()))));
        let members = (secrets.iter())
            .map(|(id, secret)| (*id, Member { name: id.to_string(), keys: secret.public() }));
        let roster = Roster { members: members.collect(), ..Roster::default() };
        secrets.map(|(id, secret)| Keyring::new(id, secret).with_roster(roster.clone()).unwrap())
    }

    fn open(envelope: &Submission, mediator: &Keyring) -> Result<Vec<Vote>, Malformed> {
        let delivery = envelope.delivery_to(MemberId::MEDIATOR, VOTER, Timestamp::ZERO).unwrap();
        Vote::open_all(&delivery, mediator)
    }

    #[test]
    fn every_vote_arrives_in_an_envelope_that_outlasts_its_deadline() {
        let [voter, mediator] = keyrings();
        let votes = (0..2 * MAX_VOTES as u64 + 1).map(|time| {
            (Vote { requested_at: Timestamp(time), ballot: REJECT }, Timestamp(500 - time))
        });
        let envelopes = Vote::seal_all(votes.clone(), &voter).unwrap();
        assert_eq!(Vec::from_iter(envelopes.iter().map(|it| it.expires_at.0)), [500, 436, 372]);
        let opened = envelopes.iter().flat_map(|it| open(it, &mediator).unwrap());
        assert!(opened.eq(votes.map(|(vote, _)| vote)));
        assert!(Vote::seal_all([], &voter).unwrap().is_empty());
    }

    #[test]
    fn an_envelopes_size_reveals_no_ballot() {
        let [voter, _] = keyrings();
        let leaves = LeafSet::from_iter(0..MAX_LEAVES).with_own_sides(true);
        let largest = Ballot::Approve { root: Root(Hash([255; 32])), leaves };
        let sizes = [[REJECT, REJECT], [largest, REJECT], [largest, largest]].map(|ballots| {
            let votes = ballots
                .map(|ballot| (Vote { requested_at: Timestamp::MAX, ballot }, Timestamp::MAX));
            Vote::seal_all(votes, &voter).unwrap()[0].payload_bytes()
        });
        assert_eq!(sizes, [sizes[0]; 3]);
    }

    #[test]
    fn the_largest_vote_on_a_batch_takes_no_more_room_than_any_other() {
        let [voter, mediator] = keyrings();
        let add = |set: LeafSet, _| set.with_trade(1..MAX_LEAVES, true, true);
        let leaves = (0..crate::MAX_BATCH_TRADES).fold(LeafSet::default(), add);
        assert_eq!(leaves.header_count(), crate::MAX_BATCH_TRADES);
        let sizes = [REJECT, Ballot::Approve { root: Root::default(), leaves }].map(|ballot| {
            let vote = Vote { requested_at: Timestamp(i64::MAX as u64), ballot };
            let envelope = Vote::seal_all([(vote, Timestamp::MAX)], &voter).unwrap().remove(0);
            assert_eq!(open(&envelope, &mediator), Ok(vec![vote]));
            envelope.payload_bytes()
        });
        assert_eq!(sizes[0], sizes[1]);
    }

    #[test]
    fn an_envelope_with_one_vote_too_many_holds_none() {
        let [voter, mediator] = keyrings();
        let vote = Vote { requested_at: Timestamp::ZERO, ballot: REJECT };
        let mut envelope = Vote::seal_all([(vote, Timestamp::MAX)], &voter).unwrap().remove(0);
        let mut plaintext = Vec::new();
        (0..=MAX_VOTES).for_each(|_| pad_into(&mut plaintext, &vote, PADDED_BYTES));
        envelope.parts[0].1 =
            voter.encrypt_for(MemberId::MEDIATOR, PURPOSE, &plaintext).unwrap().into();
        assert_eq!(open(&envelope, &mediator), Err(Malformed));
    }
}

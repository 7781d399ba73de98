//! Commits that this member's keys approved and this node did not: equivocation under stolen keys.
//!
//! A sequenced commit is final, so the node applies it and goes on. But first it reads back from the
//! log what its member sent to the mediator. If no approval is there, it is the mediator that has
//! lied, and the node stops: the mediator alone cannot make it apply anything.
//!
//! **Why owner and issuer still agree:** what a commit does to an account is a function of the legs
//! and of committed state, whatever either node voted. A payment takes what the account has, and a
//! lot moves only if it is there. So no contract is consumed twice. An account can be short only if
//! the issuer's keys approved without cover too, and they can issue at will in any case.
//!
//! **Why it stays a function of the log:** the votes are in the log, and the node lets nothing be
//! pruned from a request on until a backup has its outcome ([`State::decided_through`]).
//!
//! [`State::decided_through`]: crate::State::decided_through

use commit::{LeafSet, Root, SealedVerdict, Tagged, Vote};
use ledger::{Offset, Outcome, TradeKey};
use seal::Authority;
use store::{Read, StoreError};
use stream::{Delivery, MemberId};

use super::apply::Cover;
use super::flights::Flight;
use super::{Fault, Step};
use crate::schema::{ERAS, FLIGHTS, LAST_THEFT, TRADES, TradeRecord};

/// Gives what the log has from this member to the mediator, later than the first offset and not than
/// the second. It is asked only about a commit that the node did not approve, and may block.
pub type OwnVotes<'a> = &'a dyn Fn(Offset, Offset) -> Result<Vec<Delivery>, VotesUnread>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VotesUnread {
    #[error("the log no longer has this member's votes from before {0}")]
    Pruned(Offset),
    #[error("no sequencer has given this member its own votes")]
    Interrupted,
}

/// A commit that somebody else approved with this member's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Theft {
    pub requested_at: Offset,
    pub committed_at: Offset,
    /// False if the node was not sent all of its legs. It applies those that it was sent, if any.
    pub is_applied: bool,
}

impl Step<'_> {
    /// For a flight that has landed with a commit. Unless the node approved the very leaves that the
    /// mediator counted, somebody else must have.
    pub(super) fn check_own_approval(
        &mut self,
        flight: &Flight,
        tagged: Tagged,
        committed_at: Offset,
    ) -> Result<(), Fault> {
        let (requested_at, has_approved) = (flight.requested_at, flight.stance.has_approved());
        if has_approved && tagged == Tagged::Commit {
            return Ok(());
        }
        let mut approvals = self.own_approvals(requested_at, committed_at)?;
        approvals.retain(|(root, _)| flight.is_of(*root));
        if !has_approved && approvals.is_empty() {
            return Err(Fault::UnapprovedCommit(requested_at));
        }
        let is_applied =
            tagged == Tagged::Commit || approvals.iter().all(|(_, it)| *it == flight.leaves());
        if !has_approved || !is_applied {
            self.note(Theft { requested_at, committed_at, is_applied });
        }
        Ok(())
    }

    /// For a flight that has landed with a commit, but without its reservations or its id.
    pub(super) fn commit_out_of_turn(
        &mut self,
        flight: Flight,
        verdict: &SealedVerdict,
        at: Offset,
    ) -> Result<(), StoreError> {
        let requested_at = flight.requested_at;
        let (trade, (_, secret)) = (flight.trade.or(flight.stray).zip(flight.tree))
            .expect("a verdict is read only with a view that was opened");
        if flight.draws.is_empty() && trade.authority == Authority::Mandates {
            self.count_undrawn(&trade, requested_at)?;
        }

        // An id shows its first commit, whatever else has been sequenced under it.
        let key = trade.key.clone();
        let is_commit = |it: &TradeRecord| matches!(it.decided, Some((Outcome::Committed, _)));
        let first = TRADES.get(&self.db, &key)?.filter(is_commit);
        self.commit(trade, secret, verdict, at, Cover::Unreserved)?;
        first.inspect(|first| TRADES.put(&mut self.db, &key, first));
        self.take_id_from_rivals(&key);
        Ok(())
    }

    /// Whether a verdict that the node cannot read is a commit, which it then can neither apply nor
    /// show as an abort. Only a hostile submitter and a thief together can bring that about.
    pub(super) fn is_unseen_commit(
        &mut self,
        flight: &Flight,
        tagged: Tagged,
        committed_at: Offset,
    ) -> Result<bool, Fault> {
        let requested_at = flight.requested_at;
        let is_commit = tagged != Tagged::Abort
            && self.own_approvals(requested_at, committed_at)?.iter().any(|it| !flight.is_of(it.0));
        if is_commit {
            self.note(Theft { requested_at, committed_at, is_applied: false });
        }
        Ok(is_commit)
    }

    fn own_approvals(
        &self,
        requested_at: Offset,
        at: Offset,
    ) -> Result<Vec<(Root, LeafSet)>, VotesUnread> {
        let sent = (self.own_votes)(requested_at, at)?;
        Ok(Vote::own_approvals(&sent, requested_at, &self.context.keyring))
    }

    fn note(&mut self, theft: Theft) {
        let latest = self.last_theft.unwrap_or_default().max(theft.requested_at);
        LAST_THEFT.put(&mut self.db, &(), self.last_theft.insert(latest));
        self.effects.thefts.push(theft);
    }

    /// Or the abort of one that is still in flight would be shown in place of the commit.
    fn take_id_from_rivals(&mut self, key: &TradeKey) {
        let rivals =
            self.flights.iter().filter(|it| it.trade.as_ref().is_some_and(|it| it.key == *key));
        for requested_at in Vec::from_iter(rivals.map(|it| it.requested_at)) {
            let mut rival = self.flights.remove(requested_at);
            rival.stray = rival.trade.take();
            FLIGHTS.put(&mut self.db, &requested_at, &rival);
            self.flights.insert(rival);
        }
    }
}

/// Whether governance has given `member` other keys after `offset`.
pub fn has_rotated_since(
    db: &dyn Read,
    member: MemberId,
    offset: Offset,
) -> Result<bool, StoreError> {
    let eras = ERAS.between(db, &offset, &Offset::MAX).collect::<Result<Vec<_>, _>>()?;
    Ok(eras.iter().any(|(_, era)| era.signing_keys.contains_key(&member)))
}

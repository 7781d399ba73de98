//! Commits that this member's keys approved and this node did not: equivocation under stolen keys.
//!
//! A sequenced commit is final, so the node applies it and goes on. But first it reads back from the
//! log what its member sent to the mediator. If no approval is there, it is the mediator that has
//! lied, and the node stops: the mediator alone cannot make it apply anything. If it was not sent all
//! of its legs, it first gets them from the other confirmers (`missing_legs.rs`).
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

use std::cell::RefCell;
use std::time::Duration;

use std::sync::Arc;

use commit::{Decision, LeafSet, Reason, SealedVerdict, Tagged, Vote};
use ledger::{Code, Offset, Outcome, TradeKey};
use seal::{Authority, Excerpt, Header};
use store::{Read, StoreError};
use stream::{Delivery, MemberId};

use crate::CommitOffsets;
use crate::core::recovery::missing_legs::Gap;
use crate::core::trade::apply::Cover;
use crate::core::trade::bookkeeper::{Entry, Trades};
use crate::core::{Fault, Step, Topic};
use crate::state::schema::{ERAS, LAST_THEFT, LocalTrade, PendingRequest, TRADES, TradeRecord};

/// Gives what the log has from this member to the mediator, later than the first offset and not than
/// the second. It is asked only about a commit that the node did not approve, and may block.
pub type OwnVotes<'a> = &'a dyn Fn(Offset, Offset) -> Result<Vec<Delivery>, VotesUnread>;

/// How far beyond a commit the votes are read with it.
const READ_AHEAD: Duration = Duration::from_secs(5);

/// The same, for a batch that ends at `end`. A thief's commits come by the thousand, and each read is a
/// connection to a sequencer, so one read serves those that follow closely.
pub(crate) fn reading_ahead(
    own_votes: OwnVotes<'_>,
    end: Offset,
) -> impl Fn(Offset, Offset) -> Result<Vec<Delivery>, VotesUnread> {
    let kept = RefCell::new((Offset::MAX, Offset::ZERO, Vec::new()));
    move |after, through| {
        let (kept_after, kept_through, votes) = &mut *kept.borrow_mut();
        if after < *kept_after || *kept_through < through {
            let further = end.min(through.plus(READ_AHEAD)).max(through);
            (*kept_through, *votes) = match own_votes(after, further) {
                // What is gone may be later than the commit. If not, no backup need reach further than that.
                Err(VotesUnread::Pruned(_)) if through < further => {
                    (through, own_votes(after, through)?)
                }
                read => (further, read?),
            };
            *kept_after = after;
        }
        let is_asked_for = |it: &&Delivery| after < it.timestamp && it.timestamp <= through;
        Ok(votes.iter().filter(is_asked_for).cloned().collect())
    }
}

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
    /// False if the node was not sent all of its legs, and governance has waived the rest.
    pub is_whole: bool,
}

impl Step<'_> {
    /// For a pending request that has ended. If it has committed, and the node did not approve the very leaves
    /// that the mediator counted, somebody else must have. Returns a gap if the node was not shown those.
    pub(crate) fn check_own_approval(
        &mut self,
        pending: &PendingRequest,
        decision: Decision,
        tagged: Tagged,
        verdict: &SealedVerdict,
        delivery: &Delivery,
    ) -> Result<Option<Gap>, Fault> {
        let (requested_at, committed_at) = (pending.requested_at, delivery.timestamp);
        let (is_readable, has_approved) =
            (decision == Decision::Commit, pending.local_verdict.has_approved());
        let may_be_stolen = match decision {
            Decision::Commit => !has_approved || tagged != Tagged::Commit,
            // This is also what the node makes of a commit of a tree that it was not shown.
            Decision::Abort(reason) => reason == Reason::Malformed && tagged != Tagged::Abort,
        };
        if !may_be_stolen {
            return Ok(None);
        }
        let (sent, keyring) =
            ((self.own_votes)(requested_at, committed_at)?, &self.context.keyring);
        let mut approvals = Vote::own_approvals(&sent, requested_at, keyring);
        approvals.retain(|(root, _)| pending.is_of(*root) == is_readable);
        if is_readable && !has_approved && approvals.is_empty() {
            return Err(Fault::UnapprovedCommit(requested_at));
        }
        // A thief can vote many times. The tag tells which vote was counted, and else it is the first.
        let is_tagged =
            |it: &LeafSet| verdict.authenticate(delivery, *it, keyring) == Ok(Tagged::Commit);
        let mut approved = approvals.iter().map(|(_, leaves)| *leaves);
        let Some(leaves) = approved.clone().find(is_tagged).or(approved.next()) else {
            return Ok(None);
        };
        if is_readable && leaves == pending.leaves() {
            if !has_approved {
                self.note(Theft { requested_at, committed_at, is_whole: true });
            }
            return Ok(None);
        }
        let roots = approvals.iter().filter(|it| it.1 == leaves).map(|it| it.0).collect();
        let found = if is_readable { pending.excerpts() } else { Vec::new() };
        Ok(Some(Gap { verdict: verdict.clone(), committed_at, leaves, roots, found }))
    }

    /// For a pending request that has ended with a commit of other legs than it was shown. Unless the node has
    /// read ahead for those already, this ends the step.
    pub(crate) fn commit_unseen(
        &mut self,
        pending: &PendingRequest,
        mut gap: Gap,
    ) -> Result<(), StoreError> {
        let CommitOffsets { requested_at, committed_at: at } = gap.offsets();
        let was_of_this_tree = !gap.found.is_empty();
        match self.findings.recovered.get(&at) {
            Some(found) => gap.found.clone_from(found),
            None if gap.is_filled(self.context) => {}
            None if self.findings.given_up.iter().any(|it| it.covers(&gap, self.context)) => {}
            None => {
                self.gap = Some(gap);
                return Ok(());
            }
        }
        self.note(Theft { requested_at, committed_at: at, is_whole: gap.is_filled(self.context) });
        self.settle_draws(pending, false)?;
        if let Some(decoy) = pending.trade.as_ref().filter(|_| !was_of_this_tree) {
            self.give_id_back(decoy, requested_at, at)?;
        }
        if !was_of_this_tree {
            self.abort_stray(pending, at)?;
        }

        let shown = if was_of_this_tree { pending.shown().0 } else { &[] };
        let places = Vec::from_iter(gap.found.iter().filter_map(|it| it.batch.clone()));
        let trades = Vec::from_iter(gap.found.into_iter().map(|it| recovered_trade(it, shown)));
        if !trades.is_empty() {
            self.commit_unreserved(Trades::Recovered(trades, places), false, &gap.verdict, at)?;
        }
        self.end_batch(pending, at)
    }

    /// A view of another tree than the one that committed was no trade, and leaves no outcome.
    fn give_id_back(
        &mut self,
        decoy: &LocalTrade,
        requested_at: Offset,
        at: Offset,
    ) -> Result<(), StoreError> {
        if decoy.waits() {
            let (parties, attempts) = (Vec::new(), decoy.attempt);
            let record = TradeRecord {
                requested_at,
                decided: None,
                parties,
                terms: None,
                attempts,
                sides: None,
            };
            TRADES.put(&mut self.db, &decoy.key, &record);
        } else {
            TRADES.delete(&mut self.db, &decoy.key);
        }
        self.effects.touched.push(Topic::Trade(decoy.key.clone()));
        let outcome = Outcome::Aborted(Code::Malformed);
        self.end_attempt(
            decoy,
            &decoy.hosted_parties(self.context),
            outcome,
            false,
            requested_at,
            at,
        )
    }

    /// A request whose id a commit has [taken](Self::take_id_from_rivals) leaves no outcome, but the
    /// instructions that it had met must end.
    pub(crate) fn abort_stray(
        &mut self,
        pending: &PendingRequest,
        at: Offset,
    ) -> Result<(), StoreError> {
        let Some(stray) = pending.stray.as_ref().filter(|it| it.meets_instruction) else {
            return Ok(());
        };
        let (parties, outcome) =
            (stray.hosted_parties(self.context), Outcome::Aborted(Code::IdConflict));
        self.end_attempt(stray, &parties, outcome, true, pending.requested_at, at)
    }

    /// For a pending request that has ended with a commit, but without its reservations or its id.
    pub(crate) fn commit_unreserved(
        &mut self,
        committed: Trades,
        has_drawn: bool,
        verdict: &SealedVerdict,
        at: Offset,
    ) -> Result<(), StoreError> {
        let (trades, _) = committed.get();
        for trade in trades.iter().filter(|it| !has_drawn && it.authority == Authority::Mandates) {
            self.count_undrawn(trade, verdict.requested_at)?;
        }
        self.commit_without_ids(committed, verdict, at, Cover::Unreserved)
    }

    fn note(&mut self, theft: Theft) {
        let latest = self.last_theft.unwrap_or_default().max(theft.requested_at);
        LAST_THEFT.put(&mut self.db, &(), self.last_theft.insert(latest));
        self.effects.thefts.push(theft);
    }

    /// Or the abort of one that is still in flight would be shown in place of the commit.
    pub(crate) fn take_id_from_rivals(&mut self, key: &TradeKey) -> Result<(), StoreError> {
        let rivals = self
            .funds
            .pending_requests
            .iter()
            .filter(|it| it.trade.as_ref().is_some_and(|it| it.key == *key));
        for requested_at in Vec::from_iter(rivals.map(|it| it.requested_at)) {
            let mut rival = Arc::unwrap_or_clone(self.funds.pending_requests.remove(requested_at));
            rival.stray = rival.trade.take();
            self.keep_pending(rival.into(), Entry::Revised)?;
        }
        Ok(())
    }
}

/// What a tree does not hold is taken from the node's own view of the trade, if it was `shown` one.
fn recovered_trade(found: Excerpt, shown: &[LocalTrade]) -> LocalTrade {
    let (tree_proof, legs_before) = (found.tree_proof(), found.legs_before());
    let Header { key, authority, .. } = found.header.value;
    let shown = shown.iter().find(|it| it.key == key);
    let (terms, sides, attempt) =
        shown.map_or((None, None, 0), |it| (it.terms, it.sides, it.attempt));
    let legs =
        found.legs.into_iter().map(|(index, leg)| (legs_before + index, leg.value)).collect();
    LocalTrade { key, authority, terms, legs, sides, tree_proof, attempt, meets_instruction: false }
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

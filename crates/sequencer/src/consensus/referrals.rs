//! Catching up from another follower, while the log is heavy. A site that comes back would otherwise more than double what the leader sends.
//!
//! The leader makes each append as ever, takes the entries out, and *refers* it to a *source*. That puts its own copies in, and
//! passes it on as a [relay](super::relay) does.
//!
//! **Invariant.** The follower gets the very message that the leader made for it, or none. It holds because the referral names
//! the last entry and the digest of the log up to there, and a source whose own log differs drops it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::message::{Body, Call};
use super::rollback::contact::Digest;
use super::{Consensus, PeerMessage, StoreAccess};
use crate::entry::{Entry, LogId};
use crate::{Now, Output};

/// A source's link to the follower is taken to be cut if it is this late.
const CUT_IF_LATE_BY: Duration = Duration::from_millis(400);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Referral {
    follower: u8,
    append: PeerMessage,
    last: (LogId, Digest),
}

impl PeerMessage {
    /// The entry before those of an append, and those.
    fn appended(&mut self) -> Option<(LogId, &mut Vec<Entry>)> {
        match &mut self.body {
            Body::Raft { call: Call::Append { after, entries, .. }, .. } => Some((*after, entries)),
            _ => None,
        }
    }
}

impl Consensus {
    /// It is best one that has little else to send. One whose archive is behind may have paged its entries out.
    pub(super) fn source_for(&self, now: Duration, follower: u8) -> Option<u8> {
        let fit = self.fit_followers(now);
        let sources = self.detector.fitness(now).filter(|(peer, fitness)| {
            fit.contains(peer)
                && fitness.store == StoreAccess::Good
                && self.detector.lateness(now, *peer, follower) < CUT_IF_LATE_BY
        });
        let is_source_of = |other: u8, peer: u8| {
            self.stragglers[usize::from(other)].is_some_and(|it| it.source == Some(peer))
        };
        let best = sources.min_by_key(|(peer, fitness)| {
            let is_taken = self.seat.others().any(|it| is_source_of(it, *peer));
            let is_new = !is_source_of(follower, *peer);
            (is_new, is_taken, !self.is_far(*peer), fitness.neighbour.is_none())
        });
        best.map(|(peer, _)| peer)
    }

    pub(super) fn refer(&mut self, now: Now, output: &mut Output) -> Option<()> {
        let Output::Peer { to, message } = output else { return None };
        let (follower, source) = (*to, self.stragglers[usize::from(*to)]?.source?);
        let (after, entries) = message.appended()?;
        let last = entries.last().map_or(after, |entry| entry.id);
        let has_them = last.index <= self.acknowledged_by(source)
            && (self.detector.fitness(now.monotonic))
                .any(|(peer, it)| peer == source && it.holds_after <= after.index);
        let Some(digest) = self.digest_of(last).filter(|_| has_them) else {
            self.stragglers[usize::from(follower)].as_mut()?.source = None;
            return None;
        };
        entries.clear();
        let referral = Referral { follower, append: message.clone(), last: (last, digest) };
        *output = self.addressed(now, source, Body::Referred(referral.into()));
        Some(())
    }

    /// One that is dropped leaves a gap, for which the follower rejects the next.
    pub(super) fn pass_on(&mut self, now: Now, leader: u8, referral: Referral) {
        let Referral { follower, mut append, last: (last, digest) } = referral;
        let Some((after, entries)) = append.appended() else { return };
        let is_meant = self.followed() == Some(leader)
            && self.seat.others().any(|peer| peer == follower)
            && self.retired() != Some(follower);
        let has_them = self.digest_of(last) == Some(digest)
            && (self.node.store().base.index..=last.index).contains(&after.index);
        if is_meant && has_them {
            entries.extend(self.entries(after.index + 1..=last.index).cloned());
            if !entries.iter().any(Entry::is_outline) {
                self.send(now, follower, Body::Relayed { leader, message: append.into() });
            }
        }
    }
}

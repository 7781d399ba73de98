//! Collecting from members and governors alike the changes to the registry that an order to resume the log would lose.
//!
//! **Invariant.** Only what a log of this ledger has committed is taken, in the place that it had there, since the
//! replicas' MAC covers a change's every byte and its offset. Of two for one place, the newer is taken. So a reader can add
//! nothing else, and take nothing away. Each change that it adds may delay the order by [`WAIT_FOR_NODES`], and silence once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::Fingerprint;
use stream::wire::{MAX_REPLAY_WEIGHT, Reply};
use stream::{
    Amendment, AttestedChange, Class, MAX_SUBMISSION_BYTES, MemberId, Policy, Submission,
    Timestamp, WantedChange,
};

use super::resuming::INQUIRY_LAPSES_AFTER;
use crate::entry::{Base, LogId, Resumed, Stamp};
use crate::replica::{ConnectionId, Replica};

/// A node that runs has dialled every replica by then, even if a dead one has used up its longest patience.
const WAIT_FOR_NODES: Duration = Duration::from_secs(6);
/// Far longer than a resumed log takes to get its changes back.
const REPLAYED_WITHIN: Duration = Duration::from_secs(60);
/// A question about so many fits into one reply.
const MAX_CHANGES: usize = 1 << 16;

struct Link {
    previous: Fingerprint,
    digest: Fingerprint,
    change: AttestedChange,
}

pub struct Salvage {
    /// The end of the log that is to go on, and the offset that the order names.
    chosen: (Stamp, Timestamp),
    /// The change that follows the last one of that log.
    first: WantedChange,
    chain: Vec<Link>,
    /// The nodes that have had nothing to add since the chain last changed.
    heard: BTreeSet<(MemberId, Fingerprint)>,
    waits_until: Duration,
    ordered_at: Duration,
}

impl Salvage {
    /// Anybody can begin a collection, so an order that comes afresh gets a wait of its own.
    pub fn note_order(&mut self, now: Duration) {
        if now >= std::mem::replace(&mut self.ordered_at, now) + INQUIRY_LAPSES_AFTER {
            self.waits_until = now + WAIT_FOR_NODES;
        }
    }

    /// A newer change for each place in the chain, and one for its end.
    fn wanted(&self) -> Vec<WantedChange> {
        let rivals = self
            .chain
            .iter()
            .map(|it| WantedChange { previous: it.previous, after: it.change.offset });
        let previous = self.chain.last().map_or(self.first.previous, |it| it.digest);
        rivals.chain([WantedChange { previous, ..self.first }]).collect()
    }

    /// Returns false for a forgery.
    fn add(&mut self, now: Duration, change: AttestedChange) -> bool {
        if !self.chosen.0.attests(&change) {
            return false;
        }
        let Some(amendment) = Amendment::decode(&change.submission.common) else { return false };
        let fits =
            |it: &WantedChange| it.previous == amendment.previous && it.after < change.offset;
        // Another node may have been quicker with the same.
        let Some(place) = self.wanted().iter().position(fits) else { return true };
        let link = Link { previous: amendment.previous, digest: amendment.digest(), change };
        let earlier = self.chain[..place].iter().chain([&link]);
        let weight: usize = earlier.map(|it| it.change.submission.weight()).sum();
        if weight > MAX_REPLAY_WEIGHT || place == MAX_CHANGES {
            return false;
        }
        self.chain.truncate(place);
        self.chain.push(link);
        self.heard.clear();
        self.waits_until = now + WAIT_FOR_NODES;
        true
    }

    fn is_over(&self, now: Duration, policy: &Policy) -> bool {
        let is_heard = |member| match policy.certificates.get(&member) {
            Some(pins) => pins.iter().all(|pin| self.heard.contains(&(member, *pin))),
            None => self.heard.iter().any(|(it, _)| *it == member),
        };
        now >= self.waits_until || policy.remaining().chain([MemberId::GOVERNANCE]).all(is_heard)
    }

    /// Its chain, and what follows that among `copies` that nothing attests, as a governor has of older formats' changes.
    pub fn merged_with(self, copies: Vec<Submission>) -> Vec<Submission> {
        // Of two for one place, the later counts.
        let mut by_previous = BTreeMap::from_iter(copies.into_iter().filter_map(|copy| {
            Amendment::decode(&copy.common).map(|it| (it.previous, (it.digest(), copy)))
        }));
        let mut last = self.chain.last().map_or(self.first.previous, |it| it.digest);
        let rest = std::iter::from_fn(|| {
            let (digest, change) = by_previous.remove(&last)?;
            last = digest;
            Some(change)
        });
        // The attestation leaves the rest of a submission to whoever hands it in.
        let replayed =
            |it: Link| Submission { class: Class::Registry, ..it.change.submission }.replayed();
        self.chain.into_iter().map(replayed).chain(rest).collect()
    }
}

impl Replica {
    /// For an order that names `lost_after`, and goes on from the archive or else from its own entry `kept`.
    /// The error is a new collection to begin, or `None` if members have yet to add to the present one.
    pub(crate) fn check_salvage(
        &self,
        now: Duration,
        lost_after: Timestamp,
        (kept, archived): (LogId, Option<&Base>),
    ) -> Result<(), Option<Box<Salvage>>> {
        let head =
            archived.map_or(self.consensus.stamped_at(kept.index).1, |it| it.checkpoint.stamp);
        if let Some(salvage) = self.salvage.as_ref().filter(|it| it.chosen == (head, lost_after)) {
            let policy = self.policy_for_orders().unwrap_or_default();
            return if salvage.is_over(now, &policy) { Ok(()) } else { Err(None) };
        }
        let Some(previous) = self.last_change(kept, archived) else { return Ok(()) };
        // What the last order had lost may not have been ordered again by then.
        let Resumed { at, named, .. } = head.resumed;
        let is_early = at > Timestamp::ZERO && lost_after < at.plus(REPLAYED_WITHIN);
        let after = if is_early { lost_after.min(named) } else { lost_after };
        Err(Some(Box::new(Salvage {
            chosen: (head, lost_after),
            first: WantedChange { previous, after },
            chain: Vec::new(),
            heard: BTreeSet::new(),
            waits_until: now + WAIT_FOR_NODES,
            ordered_at: now,
        })))
    }

    /// The [succession](stream::Charter::succeeded) among the changes that it has collected, as far as a record can hold it.
    pub(super) fn succession(&self) -> Vec<Amendment> {
        let mut room = Some(MAX_SUBMISSION_BYTES / 2);
        let chain = self.salvage.iter().flat_map(|it| &it.chain);
        let fitting = chain.map(|it| &it.change.submission.common).take_while(|common| {
            room = room.and_then(|room| room.checked_sub(common.len()));
            room.is_some()
        });
        let mut changes = Vec::from_iter(fitting.filter_map(|it| Amendment::decode(it)));
        changes
            .truncate(changes.iter().rposition(|it| it.council.is_some()).map_or(0, |it| it + 1));
        changes
    }

    /// The digest of the chosen log's last change. `None` if its founding lists no governors.
    fn last_change(&self, kept: LogId, archived: Option<&Base>) -> Option<Fingerprint> {
        let digest = |common: &[u8]| Amendment::decode(common).map(|it| it.digest());
        if let Some(base) = archived {
            return base.registry.iter().rev().find_map(|it| digest(&it.submission.common));
        }
        let unapplied = self.consensus.entries_after(self.history.applied_index);
        let records =
            unapplied.take_while(|it| it.id <= kept).flat_map(|it| it.records()).flatten();
        let changes = records.filter(|it| it.class == Class::Registry);
        let charter = &self.history.policy.charter;
        let applied = charter.council.as_ref().map(|_| charter.last);
        changes.filter_map(|it| digest(it.common)).last().or(applied)
    }

    /// Returns false if it wants none from this reader, which is then dealt with as usual.
    pub(crate) fn ask_for_changes(&mut self, connection: ConnectionId) -> bool {
        self.salvage.take_if(|_| self.consensus.halt().is_none() && !self.audit.lacks_witness());
        let Some(salvage) = &self.salvage else { return false };
        if self.connections.has_room(connection) {
            self.connections.send(connection, Reply::WantsChanges(salvage.wanted()));
        } else {
            self.connections.close(connection);
        }
        true
    }

    pub(crate) fn on_hand_in(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        change: Option<AttestedChange>,
    ) {
        let goes_on = match (&mut self.salvage, change) {
            (Some(salvage), Some(change)) => salvage.add(now, change),
            (Some(salvage), None) => {
                salvage.heard.extend(self.connections.node(connection));
                false
            }
            (None, _) => false,
        };
        if !(goes_on && self.ask_for_changes(connection)) {
            self.connections.close(connection);
        }
    }
}

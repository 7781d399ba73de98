//! The second half of a search: a partitioned hash join of its candidates with the legs' memos.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::fmt;

use parking_lot::Mutex;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::search::{Candidate, Count, KnownPlace, Search, Spot, reach};
use super::{Canaries, blocks};
use crate::check::{Findings, findings::report};
use crate::spill::{self, Bucket, Buckets, Sorter};
use crate::trace::{Digest, ParticipantId, TradeIndex};

/// Tests the search itself: it must have seen each canary of a committed trade at each of its
/// stakeholders' hosts. That holds only if it was given their stores decoded.
pub struct Owed<'a, K> {
    /// A sighting in another kind of place does not stand in for one in this.
    pub kind: K,
    /// The participants whose places of that kind were at hand.
    pub hosts: &'a [ParticipantId],
    pub is_committed: &'a (dyn Fn(TradeIndex) -> bool + Sync),
}

/// A trade, and the place of one of its legs.
type LegId = (TradeIndex, u32);

/// A leg whose memo is a canary.
#[derive(Serialize, Deserialize)]
struct Use {
    digest: Digest,
    leg: LegId,
    hosts: [ParticipantId; 3],
}

struct Memo {
    first: Use,
    /// The hosts of all of its legs, if it has several.
    shared_by: Vec<ParticipantId>,
    /// For each of the first leg's hosts.
    seen: [bool; 3],
}

/// A sighting that is not plainly in order. Of those at one spot, the node's own come first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Doubt {
    spot: Spot,
    is_foreign: bool,
    length: u16,
    leg: LegId,
}

struct Join<'a, K> {
    canaries: &'a Canaries<'a>,
    /// In the order of their names, so that findings do not depend on which thread came first.
    places: Vec<KnownPlace<K>>,
    /// For each number that the search gave a place, where that is in `places`.
    ranks: Vec<u32>,
    owed: Option<Owed<'a, K>>,
    counts: Mutex<BTreeMap<K, Count>>,
    doubts: Mutex<Sorter<Doubt>>,
}

impl<'a, K: Copy + Ord + Send + Sync> Search<'a, K> {
    /// The results count only if the scratch file has not failed.
    pub fn finish(self, owed: Option<Owed<'a, K>>) -> (Findings, BTreeMap<K, Count>) {
        let Self { canaries, places, counts, candidates, noted, .. } = self;
        let (owed, mut candidates) = (owed.filter(|it| !it.hosts.is_empty()), candidates.close());
        if owed.is_none() && candidates.is_empty() {
            return (Findings::default(), counts.into_inner());
        }
        let (world, uses) = (canaries.world, Buckets::new(&canaries.scratch));
        blocks(canaries.trades).for_each(|trades| {
            let all = trades.iter().flat_map(|(index, trade)| {
                canaries.of(trade).map(|(place, leg, digest)| {
                    let hosts = leg.stakeholders(world).map(|party| world[party].participant);
                    Use { digest, leg: (*index, place), hosts }
                })
            });
            let wanted = all.filter(|used| owed.is_some() || noted.may_have(used.digest));
            uses.extend(wanted.map(|used| (canaries.partition(used.digest), used)).collect());
        });

        let (places, numbers): (Vec<_>, Vec<_>) = places.into_inner().into_iter().unzip();
        let mut ranks = vec![0; places.len()];
        (0..).zip(numbers).for_each(|(rank, number)| ranks[number as usize] = rank);
        let doubts = Mutex::new(Sorter::new(&canaries.scratch));
        let join = Join { canaries, places, ranks, owed, counts, doubts };
        let partitions =
            uses.close().into_iter().map(|(key, uses)| (uses, candidates.remove(&key)));
        let joined = spill::map_in_order(partitions, |(uses, candidates)| {
            join.partition(uses, candidates.unwrap_or_default())
        });
        let missed = joined.collect();
        join.conclude(missed)
    }
}

impl<K: Copy + Ord> Join<'_, K> {
    /// Returns the memos that were owed and not seen.
    fn partition(&self, uses: Bucket<Use>, candidates: Bucket<Candidate>) -> Findings {
        let mut memos = FxHashMap::<Digest, Memo>::default();
        for used in uses.into_items() {
            match memos.entry(used.digest) {
                Entry::Occupied(known) => known.into_mut().share(used),
                Entry::Vacant(new) => {
                    new.insert(Memo { first: used, shared_by: Vec::new(), seen: [false; 3] });
                }
            }
        }

        let mut own_counts = BTreeMap::<K, u64>::new();
        for Candidate { digest, spot, length, is_tangled } in candidates.into_items() {
            let Some(memo) = memos.get_mut(&digest) else { continue };
            let spot = Spot { place: self.ranks[spot.place as usize], ..spot };
            let (kind, _, host) = self.places[spot.place as usize];
            let is_own = host
                .is_some_and(|it| memo.first.hosts.contains(&it) || memo.shared_by.contains(&it));
            *own_counts.entry(kind).or_default() += u64::from(is_own);
            if self.owed.as_ref().is_some_and(|owed| owed.kind == kind) {
                (0..3).for_each(|role| memo.seen[role] |= Some(memo.first.hosts[role]) == host);
            }
            if is_tangled || !is_own {
                self.doubts.lock().push(Doubt {
                    spot,
                    is_foreign: !is_own,
                    length,
                    leg: memo.first.leg,
                });
            }
        }
        for (kind, own) in own_counts {
            self.counts.lock().entry(kind).or_default().at_stakeholders += own;
        }
        self.owed.as_ref().map(|owed| self.missed(owed, memos.into_values())).unwrap_or_default()
    }

    fn missed(&self, owed: &Owed<K>, memos: impl Iterator<Item = Memo>) -> Findings {
        let miss = |Memo { first: Use { leg, hosts, .. }, shared_by, seen }| {
            // A sighting of a memo that several legs share cannot be put down to one of them.
            let is_owed = shared_by.is_empty() && (owed.is_committed)(leg.0);
            let role =
                (0..3).find(|&role| is_owed && !seen[role] && owed.hosts.contains(&hosts[role]));
            role.map(|role| (leg, hosts[role]))
        };
        let mut misses = Vec::from_iter(memos.filter_map(miss));
        misses.sort_unstable();
        let mut findings = Findings::default();
        for (leg, host) in misses {
            let (leg, host) = (Named(self.canaries, leg), &self.canaries.world[host].name);
            report!(findings, CanaryNotFound, "the memo of {leg} was not found on {host}");
        }
        findings
    }

    /// Another's memo is a leak, unless it lies within one of the node's own.
    fn conclude(self, mut findings: Findings) -> (Findings, BTreeMap<K, Count>) {
        let (mut counts, mut own_until) = (self.counts.into_inner(), None);
        for Doubt { spot: Spot { place, pass, start }, is_foreign, length, leg } in
            self.doubts.into_inner().sorted()
        {
            if !is_foreign {
                own_until = own_until.max(Some((place, pass, reach(start, length))));
            } else if Some((place, pass, start + u64::from(length))) > own_until {
                let ((kind, name, _), leg) =
                    (&self.places[place as usize], Named(self.canaries, leg));
                counts.entry(*kind).or_default().leaks += 1;
                report!(findings, LeakedCanary, "the memo of {leg} is in {name} at byte {start}");
            }
        }
        (findings, counts)
    }
}

impl Memo {
    fn share(&mut self, other: Use) {
        for host in self.first.hosts.into_iter().chain(other.hosts) {
            if !self.shared_by.contains(&host) {
                self.shared_by.push(host);
            }
        }
        self.first.leg = self.first.leg.min(other.leg);
    }
}

/// Leaves the memo itself out, so that a report does not leak it further. Looking the trade up is
/// slow, and is done only for the few findings that are described.
struct Named<'a>(&'a Canaries<'a>, LegId);

impl fmt::Display for Named<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(canaries, (index, leg)) = *self;
        let trade = canaries.trades.block(index.block()).into_iter().find(|it| it.0 == index);
        write!(formatter, "leg {} of {}", leg + 1, trade.map(|it| it.1.id).unwrap_or_default())
    }
}

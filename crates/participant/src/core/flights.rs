//! Requests in flight, and the locks that they hold. A lock exists exactly as long as its flight.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use commit::{Ballot, Root, TradeSecret};
use ledger::{Instrument, Leg, LotLabel, Offset, TradeKey};
use seal::{Authority, Terms};
use serde::{Deserialize, Serialize};

use super::funds::Plan;
use crate::schema::{Account, Slot};

#[derive(Serialize, Deserialize)]
pub struct Flight {
    pub(super) requested_at: Offset,
    pub(super) deadline: Offset,
    pub(super) ballot: Ballot,
    /// What it takes to read the verdict. `None` if the view could not be opened.
    pub(super) tree: Option<(Root, TradeSecret)>,
    /// `None` if the request is no trade at all: forged, late, or for an id that is taken.
    pub(super) trade: Option<Part>,
    /// `None` unless this node approved.
    pub(super) plan: Option<Plan>,
}

/// This node's part of a trade.
#[derive(Serialize, Deserialize)]
pub struct Part {
    pub key: TradeKey,
    pub authority: Authority,
    pub terms: Option<Terms>,
    /// Each with its place in the trade.
    pub legs: Vec<(u8, Leg)>,
}

impl Part {
    pub fn legs(&self) -> impl Iterator<Item = &Leg> {
        self.legs.iter().map(|(_, leg)| leg)
    }
}

#[derive(Default)]
pub struct Flights {
    by_request: BTreeMap<Offset, Flight>,
    /// With the request's timestamp. The two orders differ once the timeout has been changed.
    deadlines: BTreeSet<(Offset, Offset)>,
    accounts: BTreeMap<Account, Held>,
    labels: BTreeSet<(Instrument, LotLabel)>,
}

#[derive(Default)]
struct Held {
    locked: BTreeSet<Slot>,
    incoming: u128,
}

impl Flights {
    pub fn insert(&mut self, flight: Flight) {
        if let Some(plan) = &flight.plan {
            for (account, claim) in &plan.claims {
                let held = self.accounts.entry(account.clone()).or_default();
                held.incoming += claim.incoming;
                held.locked.extend(claim.locks().cloned());
            }
            self.labels.extend(plan.labels.iter().cloned());
        }
        self.deadlines.insert((flight.deadline, flight.requested_at));
        self.by_request.insert(flight.requested_at, flight);
    }

    pub fn remove(&mut self, requested_at: Offset) -> Flight {
        let flight = self.by_request.remove(&requested_at).expect("the caller has just seen it");
        self.deadlines.remove(&(flight.deadline, requested_at));
        if let Some(plan) = &flight.plan {
            for (account, claim) in &plan.claims {
                let mut held = self.accounts.remove(account).unwrap_or_default();
                held.incoming -= claim.incoming;
                for slot in claim.locks() {
                    held.locked.remove(slot);
                }
                if held.incoming > 0 || !held.locked.is_empty() {
                    self.accounts.insert(account.clone(), held);
                }
            }
            for label in &plan.labels {
                self.labels.remove(label);
            }
        }
        flight
    }

    pub fn contains(&self, requested_at: Offset) -> bool {
        self.by_request.contains_key(&requested_at)
    }

    pub fn after(&self, offset: Offset) -> impl Iterator<Item = &Flight> {
        self.by_request.range((Bound::Excluded(offset), Bound::Unbounded)).map(|(_, flight)| flight)
    }

    /// The earliest deadline, and the timestamp of its request.
    pub fn next_deadline(&self) -> Option<(Offset, Offset)> {
        self.deadlines.first().copied()
    }

    /// Whether a flight holds anything that this plan needs.
    pub fn block(&self, plan: &Plan) -> bool {
        let needs_locked_contract = plan.claims.iter().any(|(account, claim)| {
            let held = self.accounts.get(account);
            held.is_some_and(|held| claim.locks().any(|slot| held.locked.contains(slot)))
        });
        needs_locked_contract || !self.labels.is_disjoint(&plan.labels)
    }

    /// The most by which the flights can raise an account's balance.
    pub fn incoming(&self, account: &Account) -> u128 {
        self.accounts.get(account).map_or(0, |held| held.incoming)
    }
}

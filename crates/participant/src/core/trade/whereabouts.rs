//! Where an undecided trade is, and whom it may be waiting for, as one party may know it.
//!
//! **Invariant:** the answer depends only on the party's own legs, its own accounts and those of its
//! instruments, and the registry. So it does not say how this node voted, which may have turned on a
//! neighbour's funds, and names no node that confirms only other legs.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Confirmer, InFlight, Leg, Party, TradeKey};
use store::{Read, StoreError};
use stream::MemberId;

use crate::Context;
use crate::state::schema::{LocalVerdict, PENDING_REQUESTS, PendingRequest, Resource};

impl PendingRequest {
    /// Yields each of its trades that the party may know of, with the party's legs.
    pub(crate) fn parts_of(
        &self,
        party: &Party,
        context: &Context,
    ) -> impl Iterator<Item = (TradeKey, Vec<Leg>)> {
        self.trade.iter().chain(self.held()).filter_map(move |trade| {
            let own = trade.legs().filter(|leg| context.directory.is_stakeholder(party, leg));
            let legs = Vec::from_iter(own.cloned());
            (!legs.is_empty() || trade.key.submitter == *party).then(|| (trade.key.clone(), legs))
        })
    }

    /// Who is silent is not in the log, so here nobody is.
    pub(crate) fn as_seen_by(
        &self,
        party: &Party,
        trade: &TradeKey,
        db: &dyn Read,
        context: &Context,
    ) -> Result<InFlight, StoreError> {
        let mut members = BTreeSet::from([MemberId::MEDIATOR, context.me()]);
        if let Some((key, legs)) = self.parts_of(party, context).find(|(key, _)| key == trade) {
            let parties = legs.iter().flat_map(|leg| context.directory.stakeholders(leg));
            let parties = parties.chain([key.submitter.clone()]);
            members.extend(parties.filter_map(|it| context.directory.host(&it).ok()));
        }
        let roster = &context.keyring.roster().members;
        let confirmers = members.into_iter().filter_map(|member| {
            Some(Confirmer { member, name: roster.get(&member)?.name.clone(), is_silent: false })
        });
        Ok(InFlight {
            requested_at: self.requested_at,
            deadline: self.deadline,
            queued_behind: self.queued_behind(party, db, context)?,
            confirmers: confirmers.collect(),
        })
    }

    /// The longest of the party's queues in which this pending request is not yet granted. The core's own
    /// queues belong to its thread, so this works them out again, which only a waiting pending request costs.
    fn queued_behind(
        &self,
        party: &Party,
        db: &dyn Read,
        context: &Context,
    ) -> Result<u32, StoreError> {
        if self.local_verdict != LocalVerdict::Waiting {
            return Ok(0);
        }
        let own = self.needs.iter().filter(|(resource, _)| may_know(party, resource, context));
        let mut queues = BTreeMap::from_iter(own.map(|(resource, need)| (resource, (0, *need))));
        // Or the scan would walk over the tombstones of all the pending requests that have ended.
        let oldest = self.requested_at.minus(self.deadline.since(self.requested_at));
        for row in PENDING_REQUESTS.between(db, &oldest, &self.requested_at) {
            let (requested_at, earlier) = row?;
            for (resource, (ahead, total)) in &mut queues {
                if let Some(need) = earlier.needs.get(resource)
                    && requested_at < self.requested_at
                {
                    (*ahead, *total) = (*ahead + 1, *total + need);
                }
            }
        }
        let mut longest = 0;
        for (resource, (ahead, total)) in queues {
            if total > resource.stored_supply(db)? {
                longest = longest.max(ahead);
            }
        }
        Ok(longest)
    }
}

fn may_know(party: &Party, resource: &Resource, context: &Context) -> bool {
    match resource {
        Resource::FreshLabel((instrument, _)) => context.is_issuer(party, instrument),
        Resource::Funds(account)
        | Resource::Room(account)
        | Resource::Lot(account, ..)
        | Resource::FreeName(account, _) => {
            account.owner == *party || context.is_issuer(party, &account.instrument)
        }
    }
}

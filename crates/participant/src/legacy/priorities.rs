//! Before format 7, normal priorities had no sums. Every contender gave way to higher ones only for a moment.
//! In format 7 a normal one claimed its funds only as a contender.

use ledger::{Hours, InstructionState, Offset, Priority};
use store::StoreError;

use crate::core::Step;
use crate::core::instruction::contenders::Bid;
use crate::matching::Assessment;
use crate::standing::{Collected, Standing};
use crate::state::schema::{
    CONTENDERS, CONTENTIONS, Claim, InstructionKey, InstructionRecord, NORMAL_CLAIMS, RECOUNTED,
    Resource, UPGRADED_AT, WaitKey,
};

impl Step<'_> {
    /// A high priority in flight counted twice here.
    pub(crate) fn overtook_any_priority(
        &self,
        bid: &Bid,
        demand: u128,
        now: Offset,
    ) -> Result<bool, StoreError> {
        let (resource, own) = (&bid.resource, bid.place.priority);
        let collected = Collected::of(&self.db, self.context, resource, now)?;
        let taken = collected.kept_from(&[&Standing::at(&bid.place)])?
            + self.funds.books.queue(resource).granted();
        let free = resource.stored_supply(&self.db)?.saturating_sub(taken);
        let rivals = [Priority::Normal, Priority::Unspecified, Priority::Low]
            .into_iter()
            .filter(|it| *it < own || *it == own && bid.yields_to_peers);
        self.leaves_short(bid, (free, demand), rivals.map(|it| (it, it < own)), now)
    }

    pub(crate) fn note_claim_of_contender(
        &mut self,
        case: &InstructionKey,
        life: &InstructionRecord,
        found: &Assessment,
        now: Offset,
    ) -> Result<(), StoreError> {
        let controls = life.controls();
        let may_claim = controls.priority.is_normal() && !controls.is_held;
        match found.state {
            _ if life.alleged_at.is_none() => Ok(()),
            InstructionState::InFlight if may_claim => Ok(()),
            _ => self.set_claim(case, claim_at(&found.contends_at).filter(|_| may_claim), now),
        }
    }

    /// The upgrade walks no book. So what an earlier format left waiting gets its claims when a low priority
    /// first asks for the same funds.
    pub(crate) fn count_earlier_claims(
        &mut self,
        resource: &Resource,
        now: Offset,
    ) -> Result<(), StoreError> {
        let Some(party) = resource.account().map(|it| &it.owner) else { return Ok(()) };
        let has_none = self.context.is_revised() && UPGRADED_AT.get(&self.db, &())?.is_none();
        if has_none || RECOUNTED.get(&self.db, resource)?.is_some() {
            return Ok(());
        }
        RECOUNTED.put(&mut self.db, resource, &());
        let mut cases = Vec::new();
        for priority in [Priority::Normal, Priority::Unspecified] {
            for lane in Hours::ALL.map(|hours| (resource.clone(), (priority, hours))) {
                for row in CONTENDERS.with_prefix(&self.db, &lane) {
                    cases.push((party.clone(), row?.0.1.key));
                }
            }
        }
        for case in cases {
            if NORMAL_CLAIMS.get(&self.db, &case)?.is_none() {
                let places = CONTENTIONS.get(&self.db, &case)?.unwrap_or_default().places;
                self.set_claim(&case, claim_at(&places), now)?;
            }
        }
        Ok(())
    }
}

fn claim_at(places: &[(Resource, WaitKey)]) -> Option<Claim> {
    let needs = || places.iter().map(|(it, place)| (it.clone(), place.need)).collect();
    places.first().map(|(_, it)| (Standing::at(it).rank.window, needs()))
}

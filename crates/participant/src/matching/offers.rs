//! What an offer changes in the assessment of the instruction that it has filed.

use std::borrow::Cow;

use base::version::Feature;
use ledger::{Code, Instruction, Obstacle, Offer, Offset, Problem};
use store::{Read, StoreError};

use crate::Context;
use crate::matching::{MatchState, lacks, needs_of};
use crate::standing::{Collected, Standing};
use crate::state::schema::{
    HOLDINGS, INSTRUCTION_RECORDS, InstructionKey, OFFER_LINKS, OfferLink, OfferRecord, Resource,
    Shortfall,
};

pub fn offer_link(db: &dyn Read, case: &InstructionKey) -> Result<Option<OfferLink>, StoreError> {
    match case.1.id.as_bytes().starts_with(OfferLink::ID_PREFIX.as_bytes()) {
        true => OFFER_LINKS.get(db, case),
        false => Ok(None),
    }
}

/// A deliverer that may release a part waits for the least, and its turn may take as much as this.
pub fn largest_part(db: &dyn Read, case: &InstructionKey) -> Result<Option<Shortfall>, StoreError> {
    if case.0 == case.1.submitter || offer_link(db, case)?.is_none_or(|it| it.part.is_none()) {
        return Ok(None);
    }
    Ok(MatchState::read(db, case)?.and_then(|it| needs_of(&case.0, it.legs()).into_iter().next()))
}

/// How much of what is left of its offer a deliverer holds, beyond what is kept from that.
pub fn deliverable(
    db: &dyn Read,
    context: &Context,
    record: &OfferRecord,
    now: Offset,
) -> Result<u64, StoreError> {
    let Offer { terms, controls, .. } = &record.offer;
    let account = terms.account();
    let held = HOLDINGS.get_early(db, &account)?.map_or(0, |it| it.pooled.amount);
    let case = record.trade_key().map(|key| (terms.party.clone(), key));
    let life = case.as_ref().map(|it| INSTRUCTION_RECORDS.get(db, it));
    let mut standing =
        life.transpose()?.flatten().as_ref().map(Standing::stored).unwrap_or_default();
    standing.rank.priority = controls.priority;
    let resource = Resource::Funds(account);
    let mut collected = Collected::of(db, context, &resource, now)?;
    if let Some(case) = case.filter(|_| context.is_waking()) {
        (standing, collected) =
            (standing.with_claim(db, &case)?, collected.without_stop_of(&case)?);
    }
    let kept = collected.kept_from(&[&standing])?;
    Ok(u64::try_from(held.saturating_sub(kept)).unwrap_or(u64::MAX).min(record.remainder()))
}

impl MatchState {
    /// The receiver of an offer logs no release, and nor does the issuer of an event. Its node puts its legs straight into the request.
    pub fn pays_directly(&self) -> bool {
        (self.offer.is_some() || self.is_payment) && self.case.0 == self.case.1.submitter
    }

    /// Whether its offer is matched, and these disagreements are only that it has yet to be alleged.
    pub(super) fn is_of_matched_offer(
        &self,
        disagreements: &[Obstacle],
        context: &Context,
    ) -> bool {
        self.offer.as_ref().is_some_and(|it| it.is_bound)
            && context.protocol().allows(Feature::Standing)
            && (!self.pays_directly() || OfferLink::first_part(&self.case.1).is_some())
            && disagreements.iter().all(|it| matches!(it, Obstacle::NotInstructed(_)))
    }

    /// Its age counts from here.
    pub(super) fn since(&self, db: &dyn Read, context: &Context) -> Result<Offset, StoreError> {
        let inherits = self.offer.is_some() && context.protocol().allows(Feature::Standing);
        let first = inherits.then(|| OfferLink::first_part(&self.case.1)).flatten();
        let first = first.map(|key| INSTRUCTION_RECORDS.get(db, &(self.case.0.clone(), key)));
        Ok(first.transpose()?.flatten().map_or(self.life.filed_at, |it| it.filed_at))
    }

    /// The party's side of the least trade that it may take part in now.
    pub fn least_side(&self) -> Option<Cow<'_, Instruction>> {
        let side = self.side.as_ref()?;
        Some(match self.offer.as_ref().and_then(|it| it.part.clone()) {
            Some(legs) => Cow::Owned(Instruction { legs, ..side.clone() }),
            None => Cow::Borrowed(side),
        })
    }

    /// A side that may settle in part has its turn in a waitlist as soon as it can pay for that part.
    pub(super) fn least_need(&self, place: Shortfall) -> Shortfall {
        let part = self.offer.iter().flat_map(|it| it.part.iter().flatten());
        needs_of(&self.case.0, part).into_iter().next().unwrap_or(place)
    }

    /// What it waits for, given what it lacks of the whole and the place in a waitlist that it keeps.
    pub(super) fn shortfall(
        &self,
        db: &dyn Read,
        context: &Context,
        standing: &Standing,
        (of_whole, kept): (Option<Shortfall>, Option<Shortfall>),
        now: Offset,
    ) -> Result<Option<Shortfall>, StoreError> {
        let Some(Cow::Owned(part)) = self.least_side() else { return Ok(of_whole.or(kept)) };
        Ok(match kept {
            Some(place) => Some(self.least_need(place)),
            None => lacks(db, context, &part, (&self.life, standing), now)?.pop(),
        })
    }

    /// A call about the instruction alone would get round the rule that cancelling takes both sides, or that an
    /// event is paid whole.
    pub fn check_is_the_partys_own(&self) -> Result<(), Problem> {
        if self.is_payment {
            let message =
                "This instruction pays an event, and can be neither amended nor cancelled.".into();
            return Err(Problem { message, ..Code::InvalidRequest.into() });
        }
        let what = "This instruction belongs to an offer, so use `AmendOffer` or `CancelOffer`";
        self.offer.as_ref().map_or(Ok(()), |_| Err(Problem::new(Code::InvalidRequest, what)))
    }
}

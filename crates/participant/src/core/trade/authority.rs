//! Whether the parties agreed to a trade, judged as of the request's timestamp.
//!
//! A node answers for the senders and receivers that it hosts. The issuer's node also makes sure of
//! each sender, or any member could have it reserve a party's funds, and learn the balance by
//! trying amounts.

use base::FlatSet;
use commit::Reason;
use ledger::Sides;
use seal::{Authority, SideTags};
use store::Read;

use crate::core::Step;
use crate::core::instruction::life_cycle::Claims;
use crate::core::trade::confirm::{CheckError, Conditions};
use crate::state::schema::{INSTRUCTIONS, LocalTrade, WITHDRAWALS};
use crate::{Context, accounts};

impl Step<'_> {
    /// It checks all but the mandates, which are [counted](Self::check_mandates) in the log's order.
    pub(crate) fn check_authority(
        &self,
        trade: &LocalTrade,
        claims: &Claims,
        conditions: &Conditions,
        at: ledger::Offset,
    ) -> Result<(), CheckError> {
        if conditions.is_suspended {
            return Err(Reason::Suspended.into());
        }
        if !crate::events::matured(&self.db, self.context, trade.legs(), at)?.is_empty() {
            return Err(Reason::Matured.into());
        }
        if claims.is_barred || crate::events::takes_for_nothing(self.context, trade) {
            return Err(Reason::InstructionMismatch.into());
        }
        match trade.authority {
            Authority::Mandates => Ok(()),
            Authority::Instructions => {
                check_instructions(
                    trade,
                    claims,
                    conditions.tags.as_ref(),
                    self.context,
                    &self.db,
                )?;
                if claims.is_postponed { Err(Reason::Postponed.into()) } else { Ok(()) }
            }
        }
    }

    /// It comes after every check of consent, so that a stranger learns nothing of an account.
    pub(crate) fn check_accounts(&self, trade: &LocalTrade) -> Result<(), CheckError> {
        accounts::objection(&self.db, self.context, trade)?.map_or(Ok(()), |it| Err(it.into()))
    }
}

/// That each leg comes from its sender's host was proven when the view's parcels were opened. But a
/// coordinator keeps the parcels of a side that has since cancelled.
fn check_instructions(
    trade: &LocalTrade,
    claims: &Claims,
    tags: Option<&SideTags>,
    context: &Context,
    db: &dyn Read,
) -> Result<(), CheckError> {
    let sides = FlatSet::from_iter(trade.legs().flat_map(|leg| [&leg.sender, &leg.receiver]));
    let submitter = Some(&trade.key.submitter).filter(|it| !sides.contains(it));
    for party in sides.iter().copied().chain(submitter) {
        if WITHDRAWALS.get(db, &(party.clone(), trade.key.clone()))?.is_some() {
            return Err(Reason::InstructionMismatch.into());
        }
    }
    let mut hosted = sides.iter().copied().filter(|party| context.hosts(party));
    if !hosted.clone().all(|party| claims.agreed.contains(party)) {
        return Err(Reason::InstructionMismatch.into());
    }
    let named = match hosted.next().filter(|_| trade.sides.is_some()) {
        Some(party) => INSTRUCTIONS.get(db, &(party.clone(), trade.key.clone()))?.flatten(),
        None => None,
    };
    let named = named.and_then(|instruction| instruction.sides);
    if tags.is_some_and(|tags| !has_the_named_sides(trade, tags, named.as_ref(), context)) {
        return Err(Reason::InstructionMismatch.into());
    }
    Ok(())
}

/// This node's checks of the side tags. `named` is what the instructions of its own sides all name.
fn has_the_named_sides(
    trade: &LocalTrade,
    tags: &SideTags,
    named: Option<&Sides>,
    context: &Context,
) -> bool {
    let sides = FlatSet::from_iter(trade.legs().flat_map(|leg| [&leg.sender, &leg.receiver]));
    sides.iter().all(|side| tags.include(side, &context.directory))
        && match named {
            Some(named) => {
                let mut hosted = named.parties.iter().filter(|party| context.hosts(party));
                tags.are_of(named, &context.directory) && hosted.all(|party| sides.contains(party))
            }
            // With no such instruction, the node must not approve as a host of sides.
            None => trade.sides.is_none(),
        }
}

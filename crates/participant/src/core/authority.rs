//! Whether the parties agreed to a trade, judged as of the request's timestamp.
//!
//! A node answers for the senders and receivers that it hosts. The issuer's node also makes sure of
//! each sender, or any member could have it reserve a party's funds, and learn the balance by
//! trying amounts.

use std::collections::BTreeSet;

use commit::Reason;
use ledger::{Offset, Sides, Term};
use seal::{Authority, SideTags, SidesDigest};
use store::Read;

use super::Step;
use super::allegements::Allegements;
use super::confirm::Objection;
use super::flights::LocalTrade;
use super::mandates::Draw;
use crate::Context;
use crate::schema::{INSTRUCTIONS, Instructed};

impl Step<'_> {
    /// Returns what the trade must draw on mandates, if it is approved.
    pub(super) fn check_authority(
        &mut self,
        trade: &LocalTrade,
        tags: Option<&SideTags>,
        at: Offset,
    ) -> Result<Vec<Draw>, Objection> {
        match trade.authority {
            Authority::Mandates => self.check_mandates(trade, at),
            Authority::Instructions => {
                check_instructions(trade, tags, at, self.context, &self.db, self.allegements)?;
                Ok(Vec::new())
            }
        }
    }
}

/// That each leg comes from its sender's host was proven when the view's parcels were opened. But a
/// coordinator keeps the parcels of a side that has since cancelled.
fn check_instructions(
    trade: &LocalTrade,
    tags: Option<&SideTags>,
    at: Offset,
    context: &Context,
    db: &dyn Read,
    allegements: &Allegements,
) -> Result<(), Objection> {
    let sides = || trade.legs().flat_map(|leg| [&leg.sender, &leg.receiver]);
    if allegements.has_any_withdrawn(&trade.key, sides().chain([&trade.key.submitter])) {
        return Err(Reason::InstructionMismatch.into());
    }
    let mut named = None;
    for party in sides().filter(|party| context.hosts(party)).collect::<BTreeSet<_>>() {
        let own_legs = trade.legs().filter(|leg| leg.has_side(party));
        let allows = |it: &Instructed| {
            matches!(it.term, Term::Once(expires_at) if at <= expires_at)
                && it.cancelled_at.is_none()
                && it.instruction.matches(own_legs)
                && SidesDigest::of(&it.instruction) == trade.sides
        };
        let filed = INSTRUCTIONS.get(db, &(party.clone(), trade.key.clone()))?.filter(allows);
        named = filed.ok_or(Reason::InstructionMismatch)?.instruction.sides;
    }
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
    let sides = BTreeSet::from_iter(trade.legs().flat_map(|leg| [&leg.sender, &leg.receiver]));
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

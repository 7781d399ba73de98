//! Whether the parties agreed to a trade, judged as of the request's timestamp.
//!
//! A node answers for the senders and receivers that it hosts. The issuer's node also makes sure of
//! each sender, or any member could have it reserve a party's funds, and learn the balance by
//! trying amounts.

use std::collections::{BTreeMap, BTreeSet};

use commit::Reason;
use ledger::{Instrument, Offset, Party, Term};
use seal::Authority;
use store::Read;

use super::allegements::Allegements;
use super::cache::Cache;
use super::confirm::Objection;
use super::flights::LocalTrade;
use crate::Context;
use crate::schema::{INSTRUCTIONS, Instructed};

pub fn check(
    trade: &LocalTrade,
    at: Offset,
    context: &Context,
    db: &dyn Read,
    cache: &mut Cache,
    allegements: &Allegements,
) -> Result<(), Objection> {
    match trade.authority {
        Authority::Mandates => check_mandates(trade, at, context, db, cache),
        Authority::Instructions => check_instructions(trade, at, context, db, allegements),
    }
}

fn check_mandates(
    trade: &LocalTrade,
    at: Offset,
    context: &Context,
    db: &dyn Read,
    cache: &mut Cache,
) -> Result<(), Objection> {
    // Sent and received. The limit is per trade, so splitting a leg gains nothing.
    let mut moved = BTreeMap::<(&Party, &Instrument), (u128, u128)>::new();
    for leg in trade.legs() {
        if context.stores(&leg.sender, &leg.instrument) {
            moved.entry((&leg.sender, &leg.instrument)).or_default().0 += u128::from(leg.amount);
        }
        if context.hosts(&leg.receiver) {
            moved.entry((&leg.receiver, &leg.instrument)).or_default().1 += u128::from(leg.amount);
        }
    }
    let submitter = &trade.key.submitter;
    for ((party, instrument), (sent, received)) in moved {
        if party == submitter {
            continue;
        }
        let terms =
            cache.mandates.get(db, &(party.clone(), submitter.clone(), instrument.clone()))?;
        if !terms.is_some_and(|terms| terms.cover(sent.max(received), at)) {
            return Err(Reason::NoMandate.into());
        }
    }
    Ok(())
}

/// That each leg comes from its sender's host was proven when the view's parcels were opened. But a
/// coordinator keeps the parcels of a side that has since cancelled.
fn check_instructions(
    trade: &LocalTrade,
    at: Offset,
    context: &Context,
    db: &dyn Read,
    allegements: &Allegements,
) -> Result<(), Objection> {
    let sides = || trade.legs().flat_map(|leg| [&leg.sender, &leg.receiver]);
    if allegements.has_any_withdrawn(&trade.key, sides().chain([&trade.key.submitter])) {
        return Err(Reason::InstructionMismatch.into());
    }
    for party in sides().filter(|party| context.hosts(party)).collect::<BTreeSet<_>>() {
        let own_legs = trade.legs().filter(|leg| leg.has_side(party));
        let allows = |it: Instructed| {
            matches!(it.term, Term::Once(expires_at) if at <= expires_at)
                && it.cancelled_at.is_none()
                && it.instruction.matches(own_legs)
        };
        if !INSTRUCTIONS.get(db, &(party.clone(), trade.key.clone()))?.is_some_and(allows) {
            return Err(Reason::InstructionMismatch.into());
        }
    }
    Ok(())
}

//! Both ends come to agree: once all is calm, what a node shows of a counterparty's deadline, date, hold,
//! cancellation and match is what that party's own node shows.

use std::collections::BTreeMap;

use ledger::{
    InstructionState as State, InstructionStatus, Obstacle, OfferStatus, Party, TradeKey,
};
use participant::InstructionQuery;
use participant::state::schema::OfferLink;

use crate::clients::Desk;
use crate::environment::{Breach, Checked, Environment};
use crate::nodes::{HostileNode, Nodes};

/// Describes an open instruction whose node believes something else of a counterparty than is so.
pub fn of_instructions(env: &Environment, nodes: &Nodes) -> Checked<Option<String>> {
    let all = instructions(env, nodes)?;
    let is_judged =
        |it: &&InstructionStatus| it.filed_at.is_some() && it.term.is_some_and(|it| it.retries());
    for sides in all.values() {
        for own in sides
            .iter()
            .filter(|it| it.state == State::Alleged || is_judged(it) && !it.state.is_final())
        {
            let others = sides.iter().filter(is_judged).filter(|it| it.party != own.party);
            for other in others.filter(|it| {
                (own.state == State::Alleged || names(own, &it.party)) && names(it, &own.party)
            }) {
                if let Some(what) = false_belief(own, other, sides) {
                    return Ok(Some(format!("agreement on {what}: {own:?} beside {other:?}")));
                }
            }
        }
    }
    Ok(None)
}

fn names(status: &InstructionStatus, party: &Party) -> bool {
    status.legs.iter().any(|leg| leg.has_side(party))
}

fn false_belief(
    own: &InstructionStatus,
    other: &InstructionStatus,
    sides: &[InstructionStatus],
) -> Option<&'static str> {
    let heard = own.allegements.iter().find(|it| it.from == other.party && !it.is_withdrawn);
    match heard {
        Some(_) if other.state == State::Cancelled => Some("a cancellation"),
        // The deliverer of an offer is silent until it has matched.
        None if own.state == State::Alleged
            && other.key.id.as_str().starts_with(OfferLink::ID_PREFIX) =>
        {
            None
        }
        _ if other.state == State::Settled && own.state != State::Alleged => Some("a settlement"),
        _ if other.state.is_final() => None,
        None if sides.iter().any(|it| is_called_off(it, sides))
            && own
                .waiting_for
                .iter()
                .any(|it| matches!(it, Obstacle::CancelledBy(_) | Obstacle::SideCancelled)) =>
        {
            None
        }
        // A party that has not instructed is shown no obstacles, but only that the coordinator's allegement has gone.
        None if own.state == State::Alleged && is_called_off(other, sides) => None,
        None => Some("an instruction"),
        Some(it) if Some(it.term) != other.term => Some("a deadline"),
        Some(it) if it.is_held != other.controls.is_held => Some("a hold"),
        Some(it) if it.settle_from != other.controls.settle_from => Some("a date"),
        Some(_) => None,
    }
}

/// A coordinator withdraws a trade in its own name once one of the `sides` has cancelled it.
fn is_called_off(status: &InstructionStatus, sides: &[InstructionStatus]) -> bool {
    let has_cancelled = |party: &Party| {
        sides
            .iter()
            .filter(|it| it.party == *party && it.term.is_some())
            .all(|it| it.state == State::Cancelled)
    };
    status.party == status.key.submitter
        && status
            .waiting_for
            .iter()
            .any(|it| matches!(it, Obstacle::CancelledBy(it) if has_cancelled(it)))
}

/// What every process shows each of its parties.
fn instructions(
    env: &Environment,
    nodes: &Nodes,
) -> Checked<BTreeMap<TradeKey, Vec<InstructionStatus>>> {
    let (consortium, mut all) = (env.consortium, BTreeMap::<_, Vec<_>>::new());
    let banks =
        consortium.world.party_ids().map(|it| (consortium.names.party(it), consortium.host(it)));
    let desks = Desk::all(env.scenario).into_iter().map(|it| (it.party(), it.host(env.scenario)));
    for (party, host) in banks.chain(desks) {
        let query = InstructionQuery {
            party,
            include_finished: true,
            include_ending: true,
            first: None,
            page_size: 4_096,
        };
        for node in nodes.participants.iter().filter(|it| it.node.participant == host) {
            let page = node.ask(|it| it.instructions(&query, &|_| false))?;
            for status in page.map_err(|it| Breach(it.to_string()))?.0 {
                all.entry(status.key.clone()).or_default().push(status);
            }
        }
    }
    Ok(all)
}

/// The same for the `open` offers. Equal ones may pair in any way, so it counts them.
pub fn of_offers(open: &[OfferStatus]) -> Option<String> {
    let is_matched = |it: &&OfferStatus| it.state == State::Pending;
    let honest = open.iter().filter(|it| it.terms.counterparty != HostileNode::party());
    for offer in honest.filter(is_matched) {
        let (party, plan) = (&offer.terms.party, offer.terms.quantity);
        let plan = open.iter().filter(is_matched).filter(|it| it.terms.quantity == plan);
        let own =
            Vec::from_iter(plan.clone().filter(|it| {
                (&it.terms.party, it.terms.direction) == (party, offer.terms.direction)
            }));
        let theirs = Vec::from_iter(plan.filter(|it| super::offers::are_opposite(offer, it)));
        let believed = |what| theirs.iter().filter(|it| it.waiting_for.contains(&what)).count();
        for (what, is_so, is_believed) in [
            ("a match", own.len(), theirs.len()),
            (
                "a hold",
                own.iter().filter(|it| it.controls.is_held).count(),
                believed(Obstacle::Hold(party.clone())),
            ),
            (
                "a request to cancel",
                own.iter().filter(|it| it.is_cancel_requested).count(),
                believed(Obstacle::CancelRequested(party.clone())),
            ),
        ] {
            if is_so != is_believed {
                return Some(format!("agreement on {what}: {own:?} beside {theirs:?}"));
            }
        }
    }
    None
}

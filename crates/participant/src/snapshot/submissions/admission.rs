//! As much of a call as admission control needs, before anything has been opened or sealed.
//!
//! Under overload most of a busy node's calls are turned away. If each cost as much as one that
//! gets in, the refusals alone would make the rest late.

use commit::codec::encode;
use ledger::{Code, Coordination, Instruction, Offer, Problem, Term, Trade, TradeKey};
use rand::CryptoRng;
use seal::Sealed;
use stream::{AdmissionError, AdmissionRequest, DedupKey, MemberId, Work};

use crate::Context;

/// A retry is known by its last bytes, which are a cipher's tag. One that is sealed afresh passes
/// for new work here, and is known by its id once it has been opened.
pub fn of_sealed(sealed: &Sealed) -> Option<AdmissionRequest> {
    let mark = DedupKey(*sealed.parts.last_key_value()?.1.last_chunk()?);
    Some(AdmissionRequest::new(sealed.parts.keys().copied().collect(), mark, mark, Work::New))
}

/// For a trade that the node is to seal.
pub fn of_trade(trade: &Trade, context: &Context) -> Option<AdmissionRequest> {
    let (mut recipients, mark) = (vec![context.me(), MemberId::MEDIATOR], hash(&trade.key));
    for leg in &trade.legs {
        recipients.extend(context.directory.confirmers(leg).ok()?);
    }
    Some(AdmissionRequest::new(recipients, mark, mark, Work::New))
}

/// An instruction must also find room at the nodes that will confirm its legs. So this node stops taking
/// instructions for an overloaded issuer while the attempts that it has promised still get through.
pub fn of_instruction(
    side: &Instruction,
    term: Term,
    context: &Context,
) -> Option<AdmissionRequest> {
    let mut recipients = vec![context.me(), context.directory.host(&side.key.submitter).ok()?];
    for leg in &side.legs {
        recipients.extend(context.directory.confirmers(leg).ok()?);
    }
    let (trade, mark) = (hash(&side.key), hash(&(&side.key, &side.party)));
    Some(AdmissionRequest::new(recipients, trade, mark, work_of_notice(&side.key, term)))
}

/// These are the recipients of its attempts that the coordinator knows of.
pub fn of_coordination(
    it: &Coordination,
    term: Term,
    context: &Context,
) -> Option<AdmissionRequest> {
    let hosts = it.sides.iter().filter_map(|side| context.directory.host(side).ok());
    let recipients = hosts.chain([context.me(), MemberId::MEDIATOR]).collect();
    let work = work_of_notice(&it.key, term);
    Some(AdmissionRequest::new(recipients, hash(&it.key), hash(it), work))
}

pub fn of_offer(offer: &Offer, context: &Context) -> Option<AdmissionRequest> {
    let mut recipients = vec![MemberId::MEDIATOR];
    for leg in offer.terms.legs(0, offer.terms.quantity.get())? {
        recipients.extend(context.directory.confirmers(&leg).ok()?);
    }
    let mark = hash(&(&offer.terms.party, &offer.reference));
    Some(AdmissionRequest::new(recipients, hash_of_terms(offer), mark, work_of_offer(offer)))
}

/// Two offers share no id, so they get the same rank from the terms on which they must agree.
fn hash_of_terms(Offer { terms, .. }: &Offer) -> DedupKey {
    hash(&(terms.deliverer(), terms.receiver(), &terms.instrument, terms.quantity))
}

pub(crate) fn work_of_offer(offer: &Offer) -> Work {
    Work::Waiting { rank: hash_of_terms(offer).0[0], settle_by: offer.settle_by }
}

pub(crate) fn work_of_notice(key: &TradeKey, term: Term) -> Work {
    match term {
        Term::Once(_) => Work::Preparing,
        Term::SettleBy(settle_by) => Work::Waiting { rank: hash(key).0[0], settle_by },
    }
}

fn hash(subject: &impl serde::Serialize) -> DedupKey {
    DedupKey(*blake3::hash(&encode(subject)).as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// Which node is to blame is not said: a coordinator's user does not know whom the trade needs.
pub fn refusal(shut: AdmissionError, rng: &mut impl CryptoRng) -> Problem {
    let why = match shut {
        AdmissionError::Silent(_) => "A node that the trade needs is not keeping up",
        AdmissionError::OverQuota(_) => "This member has used up the quota that governance gave it",
        AdmissionError::Overloaded(_) | AdmissionError::Deferred(_) => {
            "The ledger cannot take more now"
        }
    };
    let what = format!("{why}, so this send did not go out");
    Problem::new(code_of(shut), what).retry_after(shut.retry_after(rng))
}

pub fn code_of(shut: AdmissionError) -> Code {
    match shut {
        AdmissionError::Silent(_) => Code::NodeSilent,
        AdmissionError::OverQuota(_) => Code::QuotaExceeded,
        AdmissionError::Overloaded(_) | AdmissionError::Deferred(_) => Code::Overloaded,
    }
}

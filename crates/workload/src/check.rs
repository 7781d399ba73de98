//! The checker: judges the ledger's guarantees from what clients sent and saw, and nothing else.
//!
//! It shares no logic and no types with the nodes, so that one mistake cannot be made twice and
//! cancel out. It does not know which contracts a payment should pick, nor which trades should
//! have committed. It only demands that one history explains everything that anybody was shown:
//!
//! - `streams`: each party's updates are in order, come once, and show its own legs and no others.
//! - `outcomes`: each trade has one outcome, and a commit is at one offset at all of its parties.
//! - `books`: replayed in offset order, a party's commits spend only what is there, and its
//!   contracts add up to what the legs say. Owner and issuer name the same contracts.
//! - `reads`: each read equals the party's books at the offset that it reported.
//! - `offsets`: no node goes back in time.
//!
//! [`check`] is a pure function. Privacy takes a look at the nodes themselves: see [`Canaries`].

mod books;
mod canaries;
mod contracts;
mod findings;
mod offsets;
mod outcomes;
mod reads;
mod record;
mod runs;
mod streams;
#[cfg(test)]
mod tests;

pub use canaries::Canaries;
pub(crate) use canaries::Searched;
pub use findings::{Breach, Findings, Violation};
use rayon::prelude::*;
pub use record::{
    Answer, Balance, Batch, Call, Contract, ContractId, Fingerprint, Found, Node, Outcome, Read,
    Record, Request, Run, Said, Stream, Update,
};
pub use runs::Runs;

/// The same record always gives the same findings, in the same order.
pub fn check(record: &Record) -> Findings {
    let (histories, mut findings) = streams::check(record);
    let checks: [&(dyn Fn() -> Findings + Sync); 4] = [
        &|| outcomes::check(record, &histories),
        &|| books::check(record, &histories),
        &|| reads::check_closing(record, &histories),
        &|| offsets::check(record),
    ];
    findings.merge(checks.par_iter().map(|check| check()).collect());
    findings
}

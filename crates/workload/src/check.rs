//! The checker: judges the ledger's guarantees from what clients sent and saw, and nothing else.
//!
//! It shares no logic and no types with the nodes, so that one mistake cannot be made twice and
//! cancel out. It does not know which contracts a payment should pick, nor which trades should
//! have committed. It only demands that one history explains everything that anybody was shown:
//!
//! - `streams`: each party's updates are in order, come once, and show its own legs and no others.
//!   Owner and issuer name the same contracts.
//! - `outcomes`: each trade has one outcome, and a commit is in time and at one offset at all of its parties.
//! - `books`: replayed in offset order, a party's commits spend only what is there, and its
//!   contracts add up to what the legs say.
//! - `reads`: each read equals the party's books at the offset that it reported.
//! - `offsets`: no node goes back in time.
//!
//! The record may be far larger than memory. A [`Recorder`] deals it out as it comes, so that each
//! check needs only a little of it at a time: all about a few thousand trades, or a few parties'
//! commits over two seconds, or all calls in one second. Nothing is forgotten before it has been
//! judged, so a breach is found however far apart its halves are.
//!
//! Privacy takes a look at the nodes themselves: see [`Canaries`].

mod books;
mod canaries;
mod cases;
mod contracts;
mod findings;
mod lanes;
mod offsets;
mod outcomes;
mod reads;
mod record;
mod recorder;
mod runs;
mod streams;
#[cfg(test)]
pub(crate) mod tests;

pub use canaries::{Canaries, Count, Owed, Place, Search};
pub(crate) use canaries::{is_distinctive, list_files, unless_deleted};
pub(crate) use cases::{Case, Sighting};
pub use findings::{Breach, Findings, Violation};
pub use record::{
    Answer, Balance, Batch, Call, Contract, ContractId, Fingerprint, Found, Node, Outcome, Read,
    Record, Request, Run, Said, Stream, Update,
};
#[cfg(test)]
pub(crate) use recorder::StreamId;
pub(crate) use recorder::{LentRecord, MergedRecorder, PackedBatch, Recorder, StreamRecorder};
pub use runs::Runs;

use crate::spill::Scratch;

/// Judges a record that is in memory. The same record always gives the same findings.
///
/// # Panics
/// If it is too large to be judged in memory, and no temporary file can be written.
pub fn check(record: &Record) -> Findings {
    let scratch = Scratch::default();
    let recorder = Recorder::of(record, &scratch);
    let findings = recorder.judge(record.world, &record.trades, |_| (), |()| ());
    scratch.check().expect("the record was kept");
    findings
}

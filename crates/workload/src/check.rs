//! The checker: judges the ledger's guarantees from what clients sent and saw, and nothing else.

mod record;

pub use record::{
    Answer, Balance, Batch, Call, Contract, ContractId, Fingerprint, Found, Node, Outcome, Read,
    Record, Request, Run, Said, Stream, Update,
};

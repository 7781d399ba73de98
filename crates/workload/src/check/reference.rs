//! The checker that holds the whole record in memory. The tests hold the other one against it.
#![allow(dead_code)]

mod books;
pub mod canaries;
mod contracts;
mod offsets;
mod outcomes;
mod reads;
mod streams;

use super::{
    Answer, Balance, Call, Contract, ContractId, Findings, Fingerprint, Found, Node, Outcome, Read,
    Record, Request, Run, Said, Stream, Update, findings,
};
use crate::trace::{InstrumentId, PartyId, TradeIndex};

pub fn check(record: &Record) -> Findings {
    let (histories, mut findings) = streams::check(record);
    findings.merge(outcomes::check(record, &histories));
    findings.merge(books::check(record, &histories));
    findings.merge(reads::check_closing(record, &histories));
    findings.merge(offsets::check(record));
    findings
}

impl Record<'_> {
    fn id(&self, trade: TradeIndex) -> &str {
        &self.trades[trade.index()].id
    }

    fn name(&self, party: PartyId) -> &str {
        &self.world[party].name
    }

    fn position(&self, key: (PartyId, InstrumentId)) -> String {
        self.world.describe(key)
    }
}

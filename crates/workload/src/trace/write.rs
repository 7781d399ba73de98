//! Writes a trace as JSON Lines, such that reading it back gives the same trace.

use std::io::{self, Write};

use indicatif::ProgressBar;
use serde::Serialize;

use super::{
    Due, Fault, InstrumentKind, Leg, Priority, Severity, Trace,
    line::{LegLine, Text},
};
use crate::spill;

/// One core encodes this many trades at a time.
const TRADES_AT_ONCE: usize = 256;

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Line<'a> {
    Participant {
        name: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        replicas: Option<u8>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        netting_agent: bool,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        down: bool,
    },
    Party {
        name: &'a str,
        participant: &'a str,
    },
    Instrument {
        name: &'a str,
        kind: InstrumentKind,
        issuer: &'a str,
    },
    Holding {
        owner: &'a str,
        instrument: &'a str,
        amount: u64,
        contracts: u32,
    },
    Lot {
        label: &'a str,
        owner: &'a str,
        instrument: &'a str,
        amount: u64,
    },
    Trade {
        at_ms: f64,
        id: &'a str,
        submitter: &'a str,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        blind: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        settle_by_ms: Option<f64>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        net_funding: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        settle_from_ms: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        priority: Option<Priority>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        netting: bool,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        offers: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        submit_at_ms: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        optimal: Option<bool>,
        legs: Vec<LegLine<'a>>,
    },
    Fault {
        at_ms: f64,
        r#do: &'a str,
        node: String,
        for_ms: f64,
        #[serde(flatten)]
        severity: Severity,
    },
}

impl Line<'_> {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = serde_json::to_vec(self).expect("strings and numbers always encode");
        bytes.push(b'\n');
        bytes
    }
}

impl Trace {
    /// `progress` counts trades, and retries too.
    pub fn write(&self, out: impl Write, progress: &ProgressBar) -> io::Result<()> {
        let mut out = io::BufWriter::with_capacity(1 << 20, out);
        progress.set_length(self.trade_count as u64);
        progress.set_position(0);
        for line in self.world_lines() {
            out.write_all(&line.encode())?;
        }
        let mut faults = self.faults.iter().peekable();
        let mut sends = self.sends();
        let some = || Some(Vec::from_iter(sends.by_ref().take(TRADES_AT_ONCE)));
        let batches = std::iter::from_fn(some).take_while(|batch| !batch.is_empty());
        let encode = |batch: Vec<Due>| {
            Vec::from_iter(batch.iter().map(|due| (due.at_ms, self.trade_line(due).encode())))
        };
        for (at_ms, line) in progress.wrap_iter(spill::map_in_order(batches, encode).flatten()) {
            while let Some(fault) = faults.next_if(|fault| fault.at_ms <= at_ms) {
                out.write_all(&self.fault_line(fault).encode())?;
            }
            out.write_all(&line)?;
        }
        for fault in faults {
            out.write_all(&self.fault_line(fault).encode())?;
        }
        out.flush()
    }

    fn world_lines(&self) -> impl Iterator<Item = Line<'_>> {
        let world = &self.world;
        let participants = world.participant_ids().map(|id| Line::Participant {
            name: &world[id].name,
            replicas: Some(world[id].replicas).filter(|&replicas| replicas > 1),
            netting_agent: world.netting_agent == Some(id),
            down: world.down.contains(&id),
        });
        let parties = world.parties().iter().map(|party| Line::Party {
            name: &party.name,
            participant: &world[party.participant].name,
        });
        let instruments = world.instruments().iter().map(|instrument| Line::Instrument {
            name: &instrument.name,
            kind: instrument.kind,
            issuer: &world[instrument.issuer].name,
        });
        let holdings = world.holdings.iter().map(|holding| Line::Holding {
            owner: &world[holding.owner].name,
            instrument: &world[holding.instrument].name,
            amount: holding.amount,
            contracts: holding.contracts,
        });
        let lots = world.lots.iter().map(|lot| Line::Lot {
            label: lot.label.as_str(),
            owner: &world[lot.owner].name,
            instrument: &world[lot.instrument].name,
            amount: lot.amount,
        });
        participants.chain(parties).chain(instruments).chain(holdings).chain(lots)
    }

    fn trade_line<'a>(&'a self, due: &'a Due) -> Line<'a> {
        let trade = &due.trade;
        Line::Trade {
            at_ms: due.at_ms,
            id: &trade.id,
            submitter: &self.world[trade.submitter].name,
            blind: trade.blind,
            settle_by_ms: trade.settle_by_ms,
            net_funding: trade.controls.net_funding,
            settle_from_ms: trade.controls.settle_from_ms,
            priority: trade.controls.priority,
            netting: trade.controls.netting,
            offers: trade.controls.offers,
            submit_at_ms: trade.controls.submit_at_ms,
            optimal: trade.optimal,
            legs: trade.legs.iter().map(|leg| self.leg_line(leg)).collect(),
        }
    }

    fn leg_line<'a>(&'a self, leg: &'a Leg) -> LegLine<'a> {
        let text = |text: &'a str| Text(text.into());
        LegLine {
            from: text(&self.world[leg.from].name),
            to: text(&self.world[leg.to].name),
            instrument: leg.lot.is_none().then(|| text(&self.world[leg.instrument].name)),
            amount: leg.lot.is_none().then_some(leg.amount),
            lot: leg.lot.as_ref().map(|lot| text(lot.as_str())),
            memo: (!leg.memo.is_empty()).then(|| text(&leg.memo)),
        }
    }

    fn fault_line(&self, fault: &Fault) -> Line<'_> {
        Line::Fault {
            at_ms: fault.at_ms,
            r#do: fault.action.as_str(),
            node: fault.target.name(&self.world),
            for_ms: fault.for_ms,
            severity: fault.severity,
        }
    }
}

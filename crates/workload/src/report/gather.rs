//! One pass over the record, in which the checker judges it and each trade is boiled down to a row.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;

use flate2::{Compression, write::GzEncoder};
use ledger::Code;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::fates::{Fate, Status};
use super::profile::{Landmarks, Profile};
use super::rows::Row;
use super::timeline::Timeline;
use super::waits::Percentiles;
use super::{Timed, files};
use crate::audit::Committed;
use crate::check::{Call, Case, Findings, Read, Recorder, Request};
use crate::driver::ReplayError;
use crate::spill::{Bucket, Buckets, Lent, Scratch, Table};
use crate::trace::{Trace, TradeIndex, Trades};

/// What the report needs to know, and the checker does not.
pub(crate) struct Remarks {
    /// By the trade's block.
    reasons: Buckets<(TradeIndex, Code)>,
    late_us: Buckets<u32>,
    /// The owners' first, and then the issuers'.
    closing: Buckets<Read>,
    /// The reads that asked for at least some offset.
    current_reads: Buckets<Call>,
    reads: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LentRemarks([Lent; 4], usize);

impl Remarks {
    pub fn new(scratch: &Scratch) -> Self {
        Self {
            reasons: Buckets::new(scratch),
            late_us: Buckets::new(scratch),
            closing: Buckets::new(scratch),
            current_reads: Buckets::new(scratch),
            reads: 0,
        }
    }

    /// The first word on why a trade will never commit is the one that is reported.
    pub fn reason(&mut self, trade: TradeIndex, code: Code) {
        self.reasons.push(trade.block().into(), &(trade, code));
    }

    /// How long after it was due the driver got to a send.
    pub fn late(&mut self, late_us: u32) {
        self.late_us.push(0, &late_us);
    }

    pub fn read(&mut self, read: &Read) {
        self.reads += 1;
        if read.at_least > 0 && !read.exactly {
            self.current_reads.push(0, &read.call);
        }
    }

    pub fn closing_read(&mut self, read: &Read) {
        self.reads += 1;
        self.closing.push(u64::from(read.as_issuer) << 32 | u64::from(read.party.0), read);
    }

    pub fn lend(self) -> LentRemarks {
        let Self { reasons, late_us, closing, current_reads, reads } = self;
        LentRemarks([reasons.lend(), late_us.lend(), closing.lend(), current_reads.lend()], reads)
    }

    pub fn adopt(&mut self, volume: u16, lent: LentRemarks) {
        let LentRemarks([reasons, late_us, closing, current_reads], reads) = lent;
        self.reasons.adopt(volume, reasons);
        self.late_us.adopt(volume, late_us);
        self.closing.adopt(volume, closing);
        self.current_reads.adopt(volume, current_reads);
        self.reads += reads;
    }
}

pub(crate) struct Gathered {
    /// Of all the record's trades, and not only the trace's.
    pub committed: Committed,
    pub(super) timeline: Timeline,
    pub(super) landmarks: Landmarks,
    /// For each fault, the calls that had handed in a trade when it began, and had no answer yet.
    pub(super) in_flight: Vec<usize>,
    pub(super) late_ms: Percentiles,
    pub(super) closing: BTreeMap<u64, Bucket<Read>>,
    pub(super) current_reads: Bucket<Call>,
    pub(super) reads: usize,
}

/// What one block of trades comes to.
#[derive(Default)]
struct Part {
    outcomes: Vec<u8>,
    rows: Vec<Row>,
    committed: Vec<TradeIndex>,
    /// A fault's place, for each call that was in flight when it began.
    in_flight: Vec<usize>,
}

impl Gathered {
    /// `trades` begin with the trace's. Writes `outcomes`, and gzips it if its name says so.
    pub fn from(
        (recorder, remarks): (Recorder, Remarks),
        trace: &Trace,
        trades: &dyn Trades,
        timed: &Timed,
        outcomes: &Path,
        scratch: &Scratch,
    ) -> Result<(Self, Findings), ReplayError> {
        let profile = Profile::of(trace, scratch);
        let landmarks = profile.landmarks;
        let reasons = remarks.reasons.close();
        let began_us = timed.faults.iter().map(|it| timed.start_us + (it.began_ms * 1e3) as u64);
        let mut faults: Vec<(u64, usize)> = began_us.zip(0..).collect();
        faults.sort_unstable();

        let is_gzipped = outcomes.extension().is_some_and(|extension| extension == "gz");
        let describe = move |cases: &[Case]| {
            let faults_before = |at_us: u64| faults.partition_point(|fault| fault.0 < at_us);
            let mut part = Part::default();
            let block = cases.first().map_or(0, |case| case.index.block());
            let mut first_reasons = FxHashMap::default();
            for (trade, code) in reasons.get(&block.into()).into_iter().flat_map(Bucket::iter) {
                first_reasons.entry(trade).or_insert(code);
            }
            for &case in cases {
                let fate = Fate::of(case, first_reasons.get(&case.index).copied());
                part.committed.extend((fate.status == Status::Committed).then_some(case.index));
                if block < trace.block_count() {
                    files::outcome(&trace.world, timed, &fate, &mut part.outcomes);
                    part.rows.push(Row::of(&trace.world, timed, &fate, &profile));
                }
                for call in case.answers.iter().filter(|it| it.request == Request::Submit) {
                    let during =
                        faults_before(call.call.began_us)..faults_before(call.call.ended_us);
                    part.in_flight.extend(faults[during].iter().map(|fault| fault.1));
                }
            }
            if is_gzipped {
                part.outcomes = gzip(&part.outcomes).expect("memory does not fail");
            }
            part
        };

        let (mut rows, mut committed) = (Table::new(scratch), Committed::default());
        let (mut in_flight, mut findings) = (vec![0; timed.faults.len()], Findings::default());
        files::write(outcomes, |out| {
            let mut written = Ok(());
            findings = recorder.judge(&trace.world, trades, describe, |part| {
                if written.is_ok() {
                    written = out.write_all(&part.outcomes);
                }
                part.rows.into_iter().for_each(|row| row.append_to(&mut rows));
                part.committed.into_iter().for_each(|trade| committed.insert(trade));
                part.in_flight.into_iter().for_each(|fault| in_flight[fault] += 1);
            });
            written
        })?;
        scratch.check().map_err(ReplayError::scratch)?;

        let late_us = remarks.late_us.close().into_values().flat_map(Bucket::into_items);
        let gathered = Self {
            committed,
            timeline: Timeline::new(rows, scratch),
            landmarks,
            in_flight,
            late_ms: Percentiles::of(late_us.map(|late_us| f64::from(late_us) / 1e3), scratch),
            closing: remarks.closing.close(),
            current_reads: remarks.current_reads.close().remove(&0).unwrap_or_default(),
            reads: remarks.reads,
        };
        Ok((gathered, findings))
    }
}

/// A gzip file may have many members, so each block can be compressed by itself.
fn gzip(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes)?;
    encoder.finish()
}

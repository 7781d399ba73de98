//! What the checker found.

use std::{collections::BTreeMap, fmt};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// One bug can break millions of trades. All are counted, and this many of a kind are described.
const EXAMPLES_PER_BREACH: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Breach {
    /// Committed for one party or caller, and missing, aborted, refused or elsewhere for another.
    PartialCommit,
    /// An id came twice in a stream, or was both aborted and refused.
    TwoOutcomes,
    /// A node showed something that no client sent.
    NeverSent,
    /// A trade was sent, and had no outcome at the end.
    Undecided,
    /// A trade committed that was sequenced after its expiry or settle-by time.
    TooLate,
    /// A trade committed that was sequenced before its settlement date.
    TooEarly,
    /// A contract or a lot was consumed twice.
    DoubleSpend,
    /// A contract was consumed that no commit had created.
    UnknownContract,
    /// A trade committed although a sender did not hold what it sent.
    Overdraft,
    /// The contracts of a commit do not add up to its legs.
    Unbalanced,
    /// Owner and issuer name different contracts, or two streams of one party differ.
    Disagreement,
    /// Updates came out of order, or after their offset had been reported complete.
    OutOfOrder,
    /// A node reported a lower offset than it had before the call began, or than was asked for.
    OffsetWentBack,
    /// A read or a status does not reflect exactly the commits up to its offset.
    StaleRead,
    /// A party was shown legs or contracts that are not its own, or not all of its own legs.
    WrongView,
    /// A memo is on a node that hosts none of its stakeholders.
    LeakedCanary,
    /// The search did not find a memo where it must be, or could not read something, so
    /// it may have missed leaks too.
    CanaryNotFound,
    /// A node that a fault had struck was given up before it was ready again.
    NeverRecovered,
    /// The record lacks a stream or a closing balance, so it cannot show that all was well.
    IncompleteRecord,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: Breach,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.kind, self.message)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[must_use]
pub struct Findings {
    counts: BTreeMap<Breach, u64>,
    examples: BTreeMap<Breach, Vec<Violation>>,
}

impl Findings {
    pub fn is_clean(&self) -> bool {
        self.counts.is_empty()
    }

    /// How often each kind of breach was seen. One cause usually shows up several times.
    pub fn counts(&self) -> &BTreeMap<Breach, u64> {
        &self.counts
    }

    /// The first few of each kind.
    pub fn violations(&self) -> impl Iterator<Item = &Violation> {
        self.examples.values().flatten()
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, count) in other.counts {
            *self.counts.entry(kind).or_default() += count;
        }
        for (kind, more) in other.examples {
            let examples = self.examples.entry(kind).or_default();
            examples.extend(more.into_iter().take(EXAMPLES_PER_BREACH - examples.len()));
        }
    }

    pub(crate) fn add(&mut self, kind: Breach, message: fmt::Arguments) {
        *self.counts.entry(kind).or_default() += 1;
        let examples = self.examples.entry(kind).or_default();
        if examples.len() < EXAMPLES_PER_BREACH {
            examples.push(Violation { kind, message: message.to_string() });
        }
    }
}

/// `report!(findings, Overdraft, "format", arguments)`
macro_rules! report {
    ($findings:expr, $kind:ident, $($message:tt)+) => {
        $findings.add($crate::check::Breach::$kind, format_args!($($message)+))
    };
}
pub(super) use report;

impl FromIterator<Findings> for Findings {
    fn from_iter<I: IntoIterator<Item = Self>>(parts: I) -> Self {
        let mut all = Self::default();
        parts.into_iter().for_each(|part| all.merge(part));
        all
    }
}

impl FromParallelIterator<Findings> for Findings {
    fn from_par_iter<I: IntoParallelIterator<Item = Self>>(parts: I) -> Self {
        parts.into_par_iter().reduce(Self::default, |mut left, right| {
            left.merge(right);
            left
        })
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, examples) in &self.examples {
            examples.iter().try_for_each(|violation| writeln!(formatter, "{violation}"))?;
            let more = self.counts[kind] - examples.len() as u64;
            if more > 0 {
                writeln!(formatter, "{kind:?}: and {more} more")?;
            }
        }
        Ok(())
    }
}

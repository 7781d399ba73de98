//! `pulse.jsonl`: a replay in tenths of a second on the wall clock, so that faults which somebody
//! else injected can be held against it afterwards.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::timeline::Timeline;
use crate::spill;

pub const PULSE_FILE: &str = "pulse.jsonl";
const BEAT_MS: u64 = 100;
/// How long after its end a fault is still blamed, unless another has begun.
const AFTERMATH_MS: u64 = 15_000;
/// Whoever injects a fault knows its time only roughly, and the one before must not get its blame.
const LEEWAY_MS: u64 = 200;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Beat {
    pub unix_ms: u64,
    /// The whole length of the longest gap that overlaps it.
    pub longest_commit_gap_ms: f64,
    /// Of the trades that fell due in it.
    pub fundable: usize,
    pub never_committed: usize,
    pub longest_committed_wait_ms: f64,
}

pub(super) fn write(
    timeline: &Timeline,
    start: SystemTime,
    out: &mut impl Write,
) -> io::Result<()> {
    let start_ms = start.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
    let beat = |at_ms: u64| {
        let time_ms = at_ms as f64..(at_ms + BEAT_MS) as f64;
        let waits_ms = Vec::from_iter(timeline.waits_ms(&time_ms, &[]));
        let waits_ms = || waits_ms.iter().copied();
        Beat {
            unix_ms: start_ms as u64 + at_ms,
            longest_commit_gap_ms: timeline.longest_commit_gap_ms(&time_ms).unwrap_or(0.0),
            fundable: waits_ms().count(),
            never_committed: waits_ms().filter(|wait| wait.is_infinite()).count(),
            longest_committed_wait_ms: waits_ms().filter(|it| it.is_finite()).fold(0.0, f64::max),
        }
    };
    let times_ms = (0..=timeline.last_due_ms() as u64).step_by(BEAT_MS as usize);
    for beat in spill::map_in_order(times_ms, beat) {
        serde_json::to_writer(&mut *out, &beat)?;
        writeln!(out)?;
    }
    Ok(())
}

/// A fault as its author describes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutsideFault {
    /// Any name. Faults with the same one are of one kind.
    #[serde(rename = "do")]
    pub kind: String,
    /// Whatever it struck, in any words.
    pub node: String,
    pub unix_ms: u64,
    #[serde(default)]
    pub for_ms: u64,
}

/// What happened during a fault and its aftermath, or during all those of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Harm {
    pub faults: usize,
    pub longest_commit_gap_ms: f64,
    pub fundable: usize,
    pub never_committed: usize,
    pub longest_committed_wait_ms: f64,
}

impl Harm {
    fn and(self, other: Self) -> Self {
        Self {
            faults: self.faults + other.faults,
            longest_commit_gap_ms: self.longest_commit_gap_ms.max(other.longest_commit_gap_ms),
            fundable: self.fundable + other.fundable,
            never_committed: self.never_committed + other.never_committed,
            longest_committed_wait_ms: (self.longest_committed_wait_ms)
                .max(other.longest_committed_wait_ms),
        }
    }

    /// `None` if no trade was falling due when it began. Faults that overlap share the blame.
    pub fn of(fault: &OutsideFault, all: &[OutsideFault], pulse: &[Beat]) -> Option<Self> {
        let (first, last) = (pulse.first()?.unix_ms, pulse.last()?.unix_ms);
        if !(first..last).contains(&fault.unix_ms) {
            return None;
        }
        let ended_ms = fault.unix_ms.saturating_add(fault.for_ms);
        let later = all.iter().map(|other| other.unix_ms).filter(|began_ms| *began_ms > ended_ms);
        let later = later.map(|began_ms| began_ms.saturating_sub(LEEWAY_MS + BEAT_MS));
        let until_ms = later.fold(ended_ms.saturating_add(AFTERMATH_MS), u64::min).max(ended_ms);
        let time_ms = fault.unix_ms.saturating_sub(BEAT_MS)..=until_ms;
        let harms = pulse.iter().filter(|beat| time_ms.contains(&beat.unix_ms)).map(|beat| Self {
            faults: 0,
            longest_commit_gap_ms: beat.longest_commit_gap_ms,
            fundable: beat.fundable,
            never_committed: beat.never_committed,
            longest_committed_wait_ms: beat.longest_committed_wait_ms,
        });
        Some(harms.fold(Self { faults: 1, ..Self::default() }, Self::and))
    }

    pub fn by_kind<'a>(faults: &'a [OutsideFault], pulse: &[Beat]) -> BTreeMap<&'a str, Self> {
        let mut kinds = BTreeMap::<_, Self>::new();
        for fault in faults {
            if let Some(harm) = Self::of(fault, faults, pulse) {
                let kind = kinds.entry(&*fault.kind).or_default();
                *kind = kind.and(harm);
            }
        }
        kinds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_is_blamed_for_its_aftermath_but_not_for_the_next_fault() {
        let gap_ms = |unix_ms| match unix_ms {
            3_000 => 700.0,
            5_000 => 900.0,
            40_000 => 5_000.0,
            _ => 10.0,
        };
        let beat =
            |unix_ms| Beat { unix_ms, longest_commit_gap_ms: gap_ms(unix_ms), ..Beat::default() };
        let pulse: Vec<_> = (0..60_000).step_by(100).map(beat).collect();
        let faults =
            [("pause", 1_000), ("cut", 5_000), ("too late", 70_000)].map(|(kind, unix_ms)| {
                OutsideFault { kind: kind.into(), node: "m1".into(), unix_ms, for_ms: 1_000 }
            });
        let kinds = Harm::by_kind(&faults, &pulse);
        let gaps: Vec<_> =
            kinds.iter().map(|(kind, it)| (*kind, it.longest_commit_gap_ms)).collect();
        assert_eq!(gaps, [("cut", 900.0), ("pause", 700.0)]);
    }
}

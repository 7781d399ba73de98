//! How a central counterparty's deliveries fared. Each waits for a receipt, so it has twice the time.

use serde::Serialize;

use super::bursts::{self, Burst};
use super::rows::{Row, ratio};
use super::timeline::Timeline;
use super::waits::Percentiles;
use crate::trace::Funding;

const TARGET_MS: f64 = 500.0;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Counterparty {
    pub party: String,
    /// The waits of its deliveries that receipts are sure to fund, those that never committed included.
    pub delivery_wait_ms: Percentiles,
    /// The same without the bursts and their drain. These are the waits that are judged.
    pub delivery_wait_ms_outside_bursts: Percentiles,
    pub target_ms: f64,
    pub within_target_share: Option<f64>,
    /// Whether the p99 of those waits is within the target, if there are any.
    pub meets_target: Option<bool>,
    /// The waits of its deliveries that some orderings would fund, and others perhaps not.
    pub contingent_delivery_wait_ms: Percentiles,
}

impl Counterparty {
    /// Returns `None` if no delivery of the party could be funded by a receipt.
    pub(super) fn of(party: &str, timeline: &Timeline, bursts: &[Burst]) -> Option<Self> {
        let wait_ms = |funding| {
            move |row: Row| (row.delivery && row.funding == funding).then_some(row.wait_ms)
        };
        let [sure, contingent] = [Funding::AfterReceipts, Funding::Contingent]
            .map(|funding| timeline.percentiles(timeline.rows.iter().filter_map(wait_ms(funding))));
        if sure.trades + contingent.trades == 0 {
            return None;
        }
        let judged_ms =
            || bursts::outside(timeline, bursts).filter_map(wait_ms(Funding::AfterReceipts));
        let judged = timeline.percentiles(judged_ms());
        let in_time = judged_ms().filter(|&wait_ms| wait_ms <= TARGET_MS).count();
        Some(Self {
            party: party.to_owned(),
            delivery_wait_ms: sure,
            delivery_wait_ms_outside_bursts: judged,
            target_ms: TARGET_MS,
            within_target_share: ratio(in_time as f64, judged.trades),
            meets_target: (judged.trades > 0).then_some(judged.p99 <= TARGET_MS),
            contingent_delivery_wait_ms: contingent,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_funded_delivery_that_never_commits_counts_against_the_target_and_an_unpayable_one_does_not()
     {
        let delivery =
            |funding, wait_ms| Row { funding, delivery: true, ..Row::waiting(0.0, wait_ms) };
        let judged = |rows: &[Row]| {
            let figures = Counterparty::of("ccp", &Timeline::of(rows.to_vec()), &[])?;
            figures.meets_target.zip(figures.within_target_share)
        };
        let rows = [
            Row::waiting(0.0, 9_000.0),
            delivery(Funding::Unpayable, f64::INFINITY),
            delivery(Funding::AfterReceipts, 500.0),
            delivery(Funding::AfterReceipts, f64::INFINITY),
        ];
        assert_eq!(judged(&rows[..2]), None);
        assert_eq!(judged(&rows[..3]), Some((true, 1.0)));
        assert_eq!(judged(&rows), Some((false, 0.5)));
    }
}

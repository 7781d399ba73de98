//! The live contracts of one position, kept as runs, since a bulk issue may have 100,000.
//!
//! A position that receives more contracts than it spends piles up millions. They are spent oldest
//! first, so all but the two ends of that queue are paged out, and paged in when they are wanted.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Contract, ContractId, Run};
use crate::spill::{Block, Scratch, limit};
use crate::trace::LotName;

/// Each further page is one span longer, so that memory grows with the root of a position's size.
const FIRST_PAGE_SPANS: usize = limit(16, 1);

/// Live contracts with consecutive serial numbers.
#[derive(Clone, Serialize, Deserialize)]
struct Span {
    count: u32,
    /// Bounds on each contract's amount. An update gives only the sum of a run.
    least: u64,
    most: u64,
    lot: Option<LotName>,
}

#[derive(Default)]
pub(super) struct Contracts {
    spans: BTreeMap<ContractId, Span>,
    /// The oldest first.
    pages: VecDeque<Page>,
    /// Spans from before this offset have been paged out once, and stay in memory if they are back.
    paged_to: u64,
    /// Since the last look at whether a page is due.
    created: usize,
}

/// All the spans but lots that were created from one offset to another, both included.
struct Page {
    from: u64,
    to: u64,
    spans: Block,
}

pub(super) enum Unspendable {
    NotLive(ContractId),
    /// The run's ends are live, but it passes over an older contract, or what lies between them has
    /// another count, another amount or another lot name.
    Misdescribed,
}

impl Contracts {
    /// Call this before a contract is created at `offset`. None may be created before it any more.
    pub fn page_out(&mut self, offset: u64, scratch: &Scratch) {
        self.created += 1;
        if self.created < FIRST_PAGE_SPANS + self.pages.len() {
            return;
        }
        // A position that spends as fast as it receives would only page them in again.
        if self.spans.len() < std::mem::take(&mut self.created) {
            return;
        }
        let [from, until] =
            [self.paged_to, offset].map(|offset| ContractId { offset, leg: 0, serial: 0 });
        let spans =
            Vec::from_iter(self.spans.extract_if(from..until, |_, span| span.lot.is_none()));
        if let Some((first, last)) = spans.first().zip(spans.last()) {
            let (from, to) = (first.0.offset, last.0.offset);
            self.pages.push_back(Page { from, to, spans: scratch.keep(&spans) });
        }
        self.paged_to = offset;
    }

    /// Brings back whatever was created from one offset to the other.
    fn page_in(&mut self, from: u64, to: u64) {
        let first = self.pages.partition_point(|page| page.to < from);
        while self.pages.get(first).is_some_and(|page| page.from <= to) {
            let page = self.pages.remove(first).expect("it was just seen");
            self.spans.extend(page.spans.items::<(ContractId, Span)>());
        }
    }

    /// The caller has checked that the run is not empty, and that its ids are new.
    pub fn create(&mut self, run: &Run, near_equal: bool) {
        let count = u64::from(run.count);
        let (least, most) = match near_equal || count == 1 {
            true => (run.amount / count, run.amount.div_ceil(count)),
            false => (1, run.amount),
        };
        self.spans.insert(run.first, Span { count: run.count, least, most, lot: run.lot.clone() });
    }

    pub fn consume(&mut self, run: &Run) -> Result<(), Unspendable> {
        self.page_in(run.first.offset.min(run.last.offset), run.first.offset.max(run.last.offset));
        let span_of = |id| self.span_of(id).ok_or(Unspendable::NotLive(id));
        let (start, (end, _)) = (span_of(run.first)?, span_of(run.last)?);
        let is_lot = start.1.lot.is_some();
        // Pooled contracts go oldest first, so no range can hide one that was consumed before.
        let mut pooled = self.spans.iter().filter(|(_, span)| span.lot.is_none());
        let is_oldest = pooled.next().is_some_and(|(oldest, _)| *oldest == run.first)
            && self.pages.front().is_none_or(|page| page.from > run.first.offset);
        let is_in_turn = is_lot || is_oldest;
        let ends_agree = start.1.lot == run.lot && self.spans[&end].lot == run.lot;
        if run.first > run.last || (is_lot && run.first != run.last) {
            return Err(Unspendable::Misdescribed);
        }

        let (mut count, mut least, mut most, mut kept) = (0, 0, 0, Vec::new());
        let spans = start.0..=end;
        let within = self.spans.extract_if(spans, |_, span| span.lot.is_some() == is_lot);
        for (first, span) in within {
            let place_of = |id| covers(first, span.count, id).then(|| id.serial - first.serial);
            let from = place_of(run.first).unwrap_or(0);
            let until = place_of(run.last).map_or(span.count, |place| place + 1);
            let taken = u128::from(until - from);
            count += taken;
            least += taken * u128::from(span.least);
            most += taken * u128::from(span.most);
            let after = ContractId { serial: first.serial + until, ..first };
            for (first, count) in [(first, from), (after, span.count - until)] {
                if count > 0 {
                    kept.push((first, Span { count, ..span.clone() }));
                }
            }
        }
        self.spans.extend(kept);
        let adds_up = count == run.count.into() && (least..=most).contains(&run.amount.into());
        (is_in_turn && ends_agree && adds_up).then_some(()).ok_or(Unspendable::Misdescribed)
    }

    pub fn holds(&mut self, contract: &Contract) -> bool {
        self.page_in(contract.id.offset, contract.id.offset);
        self.span_of(contract.id).is_some_and(|(_, span)| {
            span.lot == contract.lot && (span.least..=span.most).contains(&contract.amount)
        })
    }

    fn span_of(&self, id: ContractId) -> Option<(ContractId, &Span)> {
        let (&first, span) = self.spans.range(..=id).next_back()?;
        covers(first, span.count, id).then_some((first, span))
    }
}

/// Whether `id` is one of the `count` contracts from `first` on.
pub(super) fn covers(first: ContractId, count: u32, id: ContractId) -> bool {
    (first.offset, first.leg) == (id.offset, id.leg)
        && id.serial.checked_sub(first.serial).is_some_and(|place| place < count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::{InstrumentId, PartyId};

    fn run(first: (u64, u32), last: (u64, u32), count: u32, amount: u64) -> Run {
        let [first, last] =
            [first, last].map(|(offset, serial)| ContractId { offset, leg: 1, serial });
        Run {
            owner: PartyId(0),
            instrument: InstrumentId(0),
            first,
            last,
            count,
            amount,
            lot: None,
        }
    }

    /// 5, a lot, 7, and three of 10.
    fn position() -> Contracts {
        let lot = Run { lot: Some("L1".into()), ..run((2, 0), (2, 0), 1, 100) };
        let mut live = Contracts::default();
        for run in
            [run((1, 0), (1, 0), 1, 5), lot, run((3, 0), (3, 0), 1, 7), run((4, 0), (4, 2), 3, 30)]
        {
            live.create(&run, true);
        }
        live
    }

    #[test]
    fn a_range_takes_all_between_its_ends_but_lots_and_takes_it_once() {
        let mut live = position();
        assert!(live.consume(&run((1, 0), (4, 1), 4, 32)).is_ok());
        for again in [run((3, 0), (3, 0), 1, 7), run((4, 1), (4, 2), 2, 20)] {
            assert!(matches!(live.consume(&again), Err(Unspendable::NotLive(_))));
        }
        assert!(live.consume(&run((4, 2), (4, 2), 1, 10)).is_ok());
        assert_eq!(Vec::from_iter(live.spans.keys().map(|id| id.offset)), [2]);
    }

    #[test]
    fn a_long_queue_is_mostly_out_of_memory_and_is_judged_as_a_short_one() {
        let (mut live, scratch) = (Contracts::default(), Scratch::default());
        let one = |offset| run((offset, 0), (offset, 0), 1, 5);
        for offset in 1..=20_000 {
            live.page_out(offset, &scratch);
            live.create(&one(offset), true);
        }
        assert!(live.spans.len() + live.pages.len() < 500);
        assert!(matches!(live.consume(&one(9_000)), Err(Unspendable::Misdescribed)));
        assert!(live.consume(&run((1, 0), (12_000, 0), 11_999, 5 * 11_999)).is_ok());
        assert!(matches!(live.consume(&one(3)), Err(Unspendable::NotLive(_))));
        assert!((12_001..=20_000).all(|offset| live.consume(&one(offset)).is_ok()));
    }

    #[test]
    fn a_range_that_is_wrong_in_any_one_way_is_caught() {
        for wrong in [
            run((1, 0), (4, 1), 3, 32),
            run((1, 0), (4, 1), 4, 33),
            run((1, 0), (4, 2), 4, 32),
            run((1, 0), (4, 3), 5, 42),
            run((1, 0), (2, 0), 1, 5),
            run((3, 0), (4, 1), 3, 27),
            run((3, 0), (1, 0), 2, 12),
        ] {
            assert!(position().consume(&wrong).is_err(), "{wrong:?}");
        }
    }
}

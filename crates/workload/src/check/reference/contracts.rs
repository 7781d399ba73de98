//! The live contracts of one position, kept as runs, since a bulk issue may have 100,000.

use std::collections::BTreeMap;

use super::{Contract, ContractId, Run};
use crate::trace::LotName;

/// Live contracts with consecutive serial numbers.
#[derive(Clone)]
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
}

pub(super) enum Unspendable {
    NotLive(ContractId),
    /// The run's ends are live, but it passes over an older contract, or what lies between them has
    /// another count, another amount or another lot name.
    Misdescribed,
}

impl Contracts {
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
        let span_of = |id| self.span_of(id).ok_or(Unspendable::NotLive(id));
        let (start, (end, _)) = (span_of(run.first)?, span_of(run.last)?);
        let is_lot = start.1.lot.is_some();
        // Pooled contracts go oldest first, so no range can hide one that was consumed before.
        let mut pooled = self.spans.iter().filter(|(_, span)| span.lot.is_none());
        let is_in_turn = is_lot || pooled.next().is_some_and(|(oldest, _)| *oldest == run.first);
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

    pub fn holds(&self, contract: &Contract) -> bool {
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

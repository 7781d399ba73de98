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
    /// The contracts are live, but have other amounts or another lot name.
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
        let (mut next, mut left) = (run.first, run.count);
        let (mut least, mut most, mut same_lot) = (0, 0, true);
        while left > 0 {
            let (first, span) = self.span_of(next).ok_or(Unspendable::NotLive(next))?;
            let span = span.clone();
            let before = next.serial - first.serial;
            let taken = left.min(span.count - before);
            let after = span.count - before - taken;
            least += u128::from(taken) * u128::from(span.least);
            most += u128::from(taken) * u128::from(span.most);
            same_lot &= span.lot == run.lot;
            left -= taken;
            next.serial += taken;

            self.spans.remove(&first);
            for (first, count) in [(first, before), (next, after)] {
                if count > 0 {
                    self.spans.insert(first, Span { count, ..span.clone() });
                }
            }
        }
        let fits = same_lot && (least..=most).contains(&run.amount.into());
        fits.then_some(()).ok_or(Unspendable::Misdescribed)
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

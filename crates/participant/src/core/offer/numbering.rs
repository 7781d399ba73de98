//! Foresees the numbers that a batch's offers will get, so that helpers can file them side by side.
//!
//! An offer takes one number at its own node, and one when it is alleged, whether it matches at once or not. So the
//! envelopes alone say which. A wrong guess, as for a repeat, only [leaves](super::tallies) that party's later ones to the core.

use std::sync::OnceLock;

use hashbrown::HashMap;
use ledger::Party;
use parking_lot::Mutex;
use store::Read;

use crate::offer_notice::OfferNotice;
use crate::state::schema::{OFFER_COUNTS, OfferKey, Serial};
use crate::{Context, Notice};

pub struct Numbering {
    /// By delivery, once it has been opened.
    takers: Vec<OnceLock<Vec<Party>>>,
    dealt: Mutex<Dealt>,
}

#[derive(Default)]
struct Dealt {
    /// By delivery, as far as it has got.
    numbers: Vec<Vec<OfferKey>>,
    last: HashMap<Party, u64>,
}

/// The parties here that these notices are likely to give a number.
pub fn takers(notices: &[Notice], context: &Context) -> Vec<Party> {
    let of_one = |notice: &Notice| match notice {
        Notice::Offer(notice) => match &**notice {
            OfferNotice::Made { offer, .. } | OfferNotice::MadeWithNote { offer, .. } => {
                let terms = &offer.terms;
                [Some(terms.party.clone()), terms.delivers().then(|| terms.counterparty.clone())]
            }
            OfferNotice::Advice { advice, .. } => {
                [advice.disclosure.unmatched.map(|_| advice.terms.counterparty.clone()), None]
            }
            _ => [None, None],
        },
        _ => [None, None],
    };
    notices.iter().flat_map(of_one).flatten().filter(|it| context.hosts(it)).collect()
}

impl Numbering {
    pub fn new(deliveries: usize) -> Self {
        Self {
            takers: Vec::from_iter((0..deliveries).map(|_| OnceLock::new())),
            dealt: Mutex::default(),
        }
    }

    pub fn note(&self, index: usize, takers: Vec<Party>) {
        let _ = self.takers[index].set(takers);
    }

    /// For a delivery that has been noted. `db` has the rows before the batch. `find` is asked for the takers of each
    /// earlier one that has not, and if it does not know them, this is `None`.
    pub fn numbers(
        &self,
        index: usize,
        db: &dyn Read,
        find: impl Fn(usize) -> Option<Vec<Party>>,
    ) -> Option<Vec<OfferKey>> {
        if self.takers[index].get()?.is_empty() {
            return Some(Vec::new());
        }
        let dealt_to = self.dealt.lock().numbers.len();
        for earlier in (dealt_to..index).filter(|it| self.takers[*it].get().is_none()) {
            self.note(earlier, find(earlier)?);
        }
        let Dealt { numbers, last } = &mut *self.dealt.lock();
        for takers in self.takers[..=index].iter().skip(numbers.len()) {
            let next = |party: &Party| {
                // The core meets any error again.
                let stored =
                    || OFFER_COUNTS.get(db, party).ok().flatten().map_or(0, |it| it.offers);
                let last = last.entry(party.clone()).or_insert_with(stored);
                *last += 1;
                (party.clone(), Serial(*last))
            };
            numbers.push(takers.get().into_iter().flatten().map(next).collect());
        }
        Some(numbers[index].clone())
    }
}

//! What the life of one instruction does to the core's memory, which all trades share.
//!
//! None of it gives an answer. So a helper can put it on a list, which the core works through in the log's order,
//! or passes on to the scheduler.

use ledger::{InstructionChange, Offset, Party};
use parking_lot::Mutex;
use store::StoreError;

use crate::core::Step;
use crate::core::instruction::contest::Contest;
use crate::core::offer::tallies::Tallies;
use crate::core::trade::bookkeeper::Entry;
use crate::scheduler::News;
use crate::state::schema::{Expiry, OfferKey, Resource, WaitKey};

pub enum Consequence {
    SetTimer(Expiry),
    ClearTimer(Expiry),
    AdviceOwed(OfferKey, Offset),
    /// A row of the contenders has this value now, or none.
    Contends(Box<(Resource, WaitKey)>, Option<bool>),
}

/// What a helper has left for the core to do.
#[derive(Default)]
pub struct Postponed {
    pub(super) consequences: Vec<Consequence>,
    /// These go straight to the bookkeeper.
    pub(super) changes: Vec<(Party, InstructionChange)>,
    pub(super) tallies: Tallies,
    pub(super) contest: Contest,
    news: Mutex<Vec<News>>,
}

impl Step<'_> {
    pub(crate) fn in_order(&mut self, consequence: Consequence) {
        match &mut self.postponed {
            Some(postponed) => postponed.consequences.push(consequence),
            None => self.bring_about(&consequence),
        }
    }

    /// Gives the change the next number in the party's stream.
    pub(crate) fn add_change(
        &mut self,
        party: &Party,
        change: &InstructionChange,
    ) -> Result<(), StoreError> {
        if let Some(postponed) = &mut self.postponed {
            postponed.changes.push((party.clone(), change.clone()));
            return Ok(());
        }
        self.book(Entry::Changed(party.clone(), change.clone()))
    }

    pub(crate) fn tell_scheduler(&mut self, news: News) {
        match &mut self.postponed {
            Some(postponed) => postponed.news.get_mut().push(news),
            None => self.instructions.scheduler.tell(news),
        }
    }

    pub(super) fn make_up_for(&mut self, postponed: &Postponed) {
        postponed.consequences.iter().for_each(|it| self.bring_about(it));
        let news = std::mem::take(&mut *postponed.news.lock());
        if !news.is_empty() {
            self.tell_scheduler(News::Several(news));
        }
    }

    fn bring_about(&mut self, consequence: &Consequence) {
        match consequence {
            Consequence::SetTimer(expiry) => self.instructions.expiries.insert(expiry.clone()),
            Consequence::ClearTimer(expiry) => self.instructions.expiries.remove(expiry),
            Consequence::AdviceOwed(key, now) => self.offers.outbox.push(key, *now),
            Consequence::Contends(row, value) => {
                self.instructions.rivals.get_mut().note(row, *value)
            }
        }
    }
}

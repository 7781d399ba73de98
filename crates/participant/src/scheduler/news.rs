//! All that the core tells the scheduler. None of it has an answer, so the core need not wait until it is heard.

use std::ops::Range;

use ledger::{Account, Leg, Offset};
use store::{Read, StoreError};
use stream::{Delivery, MemberId};

use crate::Context;
use crate::netting_notice::NettingNotice;
use crate::scheduler::Scheduler;
use crate::state::schema::{
    InstructionKey, InstructionRecord, Needs, Rank, Resource, Shortfall, WaitKey,
};

pub enum News {
    /// Those of a helper's step. The core passes them on without touching them.
    Several(Vec<Self>),
    /// The case has changed, and next has something to send at that offset, if at all.
    Due(InstructionKey, Option<Offset>),
    /// The range is the first half of the instruction's time.
    Joined(Resource, WaitKey, Range<Offset>),
    Left(Resource, WaitKey, Offset),
    /// A commit has brought so much.
    Credited(Resource, u128),
    /// What higher priorities keep of it has changed.
    Stirred(Resource),
    Released {
        case: InstructionKey,
        lack: Box<Shortfall>,
        rank: Option<Rank>,
        now: Offset,
    },
    /// With what the attempt takes from the party, and its timestamp.
    Attempted(InstructionKey, Needs, Offset),
    Decided {
        case: InstructionKey,
        /// If it allows netting, this is when it was filed.
        netting_since: Option<Offset>,
        requested_at: Offset,
        now: Offset,
    },
    /// A record for the search for batches. `others_are_ready` is as in its assessment.
    MayNet {
        case: InstructionKey,
        life: Box<InstructionRecord>,
        others_are_ready: bool,
        now: Offset,
    },
    /// With its timestamp and its sender.
    Netting(NettingNotice, Offset, MemberId),
    Absentees(Delivery),
    NewCalendar,
    /// Funds are no longer kept for those that had yet to be woken.
    ListWoken,
    /// Something has changed that may concern every case, including those whose looks are with other threads.
    ForAll,
}

impl News {
    pub fn credit(account: &Account, leg: &Leg) -> Self {
        match leg.lot_received() {
            None => Self::Credited(Resource::Funds(account.clone()), leg.amount.into()),
            Some(name) => Self::Credited(Resource::Lot(account.clone(), name, leg.amount), 1),
        }
    }
}

impl Scheduler {
    /// The rows and the context may be of a later batch, if the news up to that are heard next.
    pub(super) fn hear(
        &mut self,
        news: News,
        db: &dyn Read,
        context: &Context,
    ) -> Result<(), StoreError> {
        match news {
            News::Several(all) => all.into_iter().try_for_each(|it| self.hear(it, db, context))?,
            News::Due(case, due) => self.set(case, due),
            News::Joined(resource, place, half) => self.waitlists.join(resource, place, half),
            News::Left(resource, place, now) => self.waitlists.on_left(&resource, place, now),
            News::Credited(resource, amount) => self.waitlists.on_credit(&resource, amount),
            News::Stirred(resource) => self.waitlists.stir(&resource),
            News::Released { case, lack, rank, now } => {
                self.waitlists.on_release(&case, &lack, rank, now)
            }
            News::Attempted(case, needs, now) => self.waitlists.on_request(&case, needs, now),
            News::Decided { case, netting_since, requested_at, now } => {
                self.waitlists.on_outcome(&case, netting_since, requested_at, now)
            }
            News::MayNet { case, life, others_are_ready, now } => {
                self.netting.book.observe(db, context, (&case, &life), others_are_ready, now)?
            }
            News::Netting(notice, at, sender) => {
                self.netting.on_notice(notice, at, sender, context)
            }
            News::Absentees(delivery) => self.netting.on_absentees(&delivery, context),
            News::NewCalendar => self.waitlists.on_new_calendar(),
            News::ListWoken => self.waitlists.stir_all(),
            News::ForAll => (self.wants_rescan, self.generation) = (true, self.generation + 1),
        }
        Ok(())
    }
}

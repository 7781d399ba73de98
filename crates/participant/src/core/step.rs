//! The work of one batch, which is written as a whole or not at all.
//!
//! | what the log brings | where it goes |
//! | --- | --- |
//! | a request | `confirm.rs`, and from there `authority.rs`, `mandates.rs`, `needs.rs` and `reserve.rs` |
//! | a verdict, or a deadline without one | `apply.rs` and from there `bookkeeper.rs`, and `theft.rs` if the node did not approve a commit |
//! | a notice that is copied to its sender | `mandates.rs` |
//! | any other notice | `notices.rs`, and from there `instruction/life_cycle.rs`, `contributions.rs`, `allegements.rs` and `reminders.rs` |
//! | a notice about an offer | `offer/life_cycle.rs`, and from there `advices.rs` and `parts.rs` |
//! | a notice about an account's state | `accounts.rs` |
//! | a notice about a coupon or a redemption | `events.rs`, and from there `events/payments.rs` |
//! | the end of an instruction's time | `expiries.rs`, and `shared_expiry.rs` for the others that need it |
//! | the leader's mark of an overload | `overload.rs`, beside the core |
//! | the record of a resumption | `registry.rs`, and then `resumption.rs` |
//! | a change to the registry | `registry.rs`, and `key_claims.rs` if it rotates this member's keys |
//! | a notice from before format 7, and an upgrade | `legacy.rs`, beside the core |

use std::collections::BTreeSet;

use commit::Message;
use commit::codec::decode;
use envelope::PublicKeys;
use ledger::Offset;
use store::{Overlay, Read, StoreError, Transaction};
use stream::{Batch, Delivery, LastResumption, MemberId, OverloadMark};

use super::{Effects, Fault, OwnVotes};
use crate::core::consequence::Postponed;
use crate::core::memory::{Funds, Instructions, Offers};
use crate::core::recovery::missing_legs::Gap;
use crate::core::recovery::mode::Findings;
use crate::core::recovery::retransmit::Question;
use crate::core::speculation::{Speculation, Watched};
use crate::core::trade::backlog::Backlog;
use crate::core::trade::look_ahead::{Opened, Results};
use crate::scheduler::News;
use crate::state::schema::{InstructionKey, LAST_DELIVERY, LocalVerdict, POSITION, Resource};
use crate::{Context, overload};

const CHANGES_PER_DELIVERY: usize = 7;

/// Whatever a rule can read here, beside the rows and the context, must be [`Watched`].
pub struct Step<'a> {
    pub db: Transaction<'static>,
    /// The disk alone, without what is staged in front of it.
    pub flushed: Watched<'a, Box<dyn Read>>,
    /// With this, the books are written later.
    pub backlog: Option<&'a Backlog>,
    pub context: &'a mut Context,
    pub funds: Watched<'a, &'a mut Funds>,
    pub instructions: Watched<'a, &'a mut Instructions>,
    pub offers: Watched<'a, &'a mut Offers>,
    pub ahead: Option<&'a Results>,
    /// What a helper has made of the delivery that is being read.
    pub opened: Option<Opened>,
    pub speculation: Option<&'a Speculation>,
    /// Only a helper has this list.
    pub postponed: Option<Postponed>,
    pub own_votes: Watched<'a, OwnVotes<'a>>,
    /// As [`LAST_THEFT`](crate::state::schema::LAST_THEFT) has it.
    pub last_theft: &'a mut Option<Offset>,
    pub findings: Watched<'a, &'a Findings>,
    /// A commit that cannot be applied yet. The step ends there, and none of it is written.
    pub gap: Option<Gap>,
    pub questions: Watched<'a, &'a mut Vec<Question>>,
    /// Resources whose waiters are due another look.
    pub changed: BTreeSet<Resource>,
    /// Those that may belong to offers or events, which have yet to follow them.
    pub changed_instructions: BTreeSet<InstructionKey>,
    pub effects: Effects,
}

impl Step<'_> {
    pub fn read_batch(&mut self, batch: &Batch, governance: &PublicKeys) -> Result<(), Fault> {
        self.db.reserve(CHANGES_PER_DELIVERY * batch.deliveries.len());
        if self.ahead.is_some() {
            self.db.expect_drafts();
        }
        self.refile_key_fates()?;
        for (index, delivery) in batch.deliveries.iter().enumerate() {
            // It speaks for the time since the entry before it, so it comes ahead of what ends in that time.
            if let Some(mark) = OverloadMark::of(delivery) {
                self.pass_time(|alarm| alarm <= mark.after && alarm < delivery.timestamp)?;
                overload::note_mark(&mut self.db, self.context.me(), &mark, delivery.timestamp)?;
            }
            // A verdict at the very deadline is in time.
            self.pass_time(|alarm| alarm < delivery.timestamp)?;
            if let Some(keyring) = self.context.keyring.lapsed_by(delivery.timestamp) {
                self.context.keyring = keyring.into();
            }
            self.read_prepared(index, delivery, governance)?;
            if self.gap.is_some() {
                return Ok(());
            }
            self.review_offers(delivery.timestamp)?;
        }
        Ok(self.pass_time(|alarm| alarm <= batch.through.offset)?)
    }

    pub fn finish(mut self, batch: &Batch) -> (Overlay, Effects) {
        if let Some(last) = batch.deliveries.last() {
            LAST_DELIVERY.put(&mut self.db, &(), &last.timestamp);
        }
        self.funds.books.trim();
        POSITION.put(&mut self.db, &(), &(self.context.me(), batch.through));
        (self.db.into_changes(), self.effects)
    }

    fn read_prepared(
        &mut self,
        index: usize,
        delivery: &Delivery,
        governance: &PublicKeys,
    ) -> Result<(), Fault> {
        self.opened = None;
        let Some(ahead) = self.ahead else { return self.read(delivery, governance) };
        (self.opened, self.speculation) = ahead.take(index, self.context);
        let done = self.speculation;
        self.read(delivery, governance)?;
        self.speculation = None;
        done.filter(|_| self.gap.is_none()).map_or(Ok(()), |done| self.adopt_review(done))?;
        ahead.give_back(index, self.opened.take());
        Ok(())
    }

    /// Any member can address anything to this node. What makes no sense is passed over, by every
    /// replica and every replay alike.
    fn read(&mut self, delivery: &Delivery, governance: &PublicKeys) -> Result<(), Fault> {
        if OverloadMark::of(delivery).is_some() {
            return Ok(());
        }
        self.check_needs_no_lost_keys(delivery)?;
        match decode(&delivery.common) {
            Ok(Message::Request) => self.on_request(delivery)?,
            Ok(Message::Verdict(verdict)) => {
                self.check_has_not_voted_under_lost_keys(verdict.requested_at, delivery)?;
                self.on_verdict(delivery, &verdict)?
            }
            Ok(Message::Notice) if delivery.is_copied() => self.on_mandates(delivery)?,
            Ok(Message::Notice) => self.on_notices(delivery)?,
            _ if delivery.sender == MemberId::GOVERNANCE => {
                let before = self.context.protocol();
                self.on_amendment(delivery, governance)?;
                self.carry_over(before, delivery.timestamp)?;
                if LastResumption::of(delivery).is_some() {
                    self.on_resumption(delivery.timestamp)?;
                }
            }
            Ok(Message::Absentees) => self.tell_scheduler(News::Absentees(delivery.clone())),
            Ok(Message::Vote | Message::KeyClaim | Message::VerdictsSent { .. }) | Err(_) => {}
        }
        Ok(())
    }

    /// Pending requests' alarms and expiries are taken in the order of their times, wherever a batch ends.
    fn pass_time(&mut self, has_passed: impl Fn(Offset) -> bool) -> Result<(), StoreError> {
        while let Some((alarm, pending)) = self.funds.pending_requests.next_alarm()
            && has_passed(alarm)
        {
            let (requested_at, is_waiting) =
                (pending.requested_at, pending.local_verdict == LocalVerdict::Waiting);
            self.expire(|at| at < alarm)?;
            if is_waiting {
                self.stop_waiting(requested_at)?;
            } else {
                self.time_out(requested_at, alarm)?;
            }
            self.review()?;
            self.review_offers(alarm)?;
        }
        self.expire(has_passed)
    }
}

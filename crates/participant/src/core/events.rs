//! Announcing and cancelling events by [their rules](crate::events).
//!
//! **Invariant: every participant comes to know each event and its cancellation,** even one that is admitted later.
//! The issuer's node lists its changes by their offsets, and keeps how far the log shows that it has told each member.

mod maturities;
pub(crate) mod payments;
pub(crate) mod registers;
mod review;

use std::time::Duration;

use ledger::{Event, EventKey, EventKind, Offset};
use store::StoreError;
use stream::{DedupKey, Delivery};

use crate::core::Step;
use crate::event_notice::{EventChange, EventNotice};
use crate::events::{self, Ruling};
use crate::state::schema::{
    Bar, CLOSED_EVENT_IDS, EVENT_CHANGES, EVENTS, EventRecord, LAST_EVENT_CHANGE,
    OWN_EVENT_CHANGES, OWN_EVENTS, OwnEvent, REDEMPTIONS, TOLD_EVENTS, UNFILED_EVENTS,
};
use crate::{CallError, Topic};

impl Step<'_> {
    pub(super) fn on_event_notice(
        &mut self,
        notice: &EventNotice,
        &Delivery { sender, timestamp: now, .. }: &Delivery,
    ) -> Result<(), StoreError> {
        let (is_own, directory) = (sender == self.context.me(), self.context.directory.clone());
        let is_from_issuer = |Event { key, instrument, .. }: &Event| {
            directory.is_hosted_by(&key.issuer, sender)
                && directory.is_issuer(&key.issuer, instrument)
        };
        match notice {
            EventNotice::Change { change, history, secret, nonce }
                if is_own && self.context.hosts(&change.key().issuer) =>
            {
                self.effects.touched.push(Topic::Events(change.key().issuer.clone()));
                self.change_event(change, *history, *secret, now)?;
                self.pass_barrier(*nonce)
            }
            EventNotice::Announced(events) if !is_own => {
                let events = events.iter().take(EventNotice::MAX_ANNOUNCED);
                for (event, is_cancelled) in events.filter(|it| is_from_issuer(&it.0)) {
                    let record = self.learn_event(event, now)?;
                    if *is_cancelled && record.cancelled_at.is_none() {
                        self.write_event(&EventRecord { cancelled_at: Some(now), ..record }, now);
                    }
                }
                Ok(())
            }
            EventNotice::Told { member, through } if is_own => {
                if TOLD_EVENTS.get(&self.db, member)? < Some(*through)
                    && !self.is_void(*member, now)?
                {
                    TOLD_EVENTS.put(&mut self.db, member, through);
                }
                let last = OWN_EVENT_CHANGES.get(&self.db, through)?;
                self.effects.touched.extend(last.map(|it| Topic::Events(it.issuer)));
                self.instructions.reminders.wake();
                Ok(())
            }
            EventNotice::Page { key, number, lines, next } if is_own => {
                self.file_page(key, *number, (lines, next), now)
            }
            EventNotice::Payment { event, key, payer, line } if is_from_issuer(event) => {
                self.accept_payment(event, key, (payer, line), now)
            }
            EventNotice::Reopened(told) if !is_own && self.context.is_revised() => {
                self.on_reopenings(told, sender, now)
            }
            EventNotice::Void(keys) if is_own && self.context.is_revised() => {
                keys.iter().try_for_each(|key| self.end_void_payment(key, now))
            }
            EventNotice::Arrears { key, lines } if is_own && self.context.is_revised() => {
                self.file_arrears(key, lines, now)
            }
            _ => Ok(()),
        }
    }

    fn change_event(
        &mut self,
        change: &EventChange,
        history: Duration,
        secret: DedupKey,
        now: Offset,
    ) -> Result<(), StoreError> {
        let key = change.key();
        let ruling = match events::judge(&self.db, self.context, change, history, now) {
            Ok(ruling) => ruling,
            Err(CallError::Problem(_)) => return Ok(()),
            Err(CallError::Store(error)) => return Err(error),
        };
        match ruling {
            Ruling::Met => {}
            Ruling::Announce(event, account) => {
                let (pages, next, filed_at) = (0, None, None);
                let own = OwnEvent { account, secret, given_at: now, pages, next, filed_at };
                OWN_EVENTS.insert(&mut self.db, key, &own);
                UNFILED_EVENTS.insert(&mut self.db, &(event.payout.pay_from, key.clone()), &());
                if event.kind == EventKind::Redemption {
                    REDEMPTIONS.put(&mut self.db, &event.instrument, &key.id);
                }
                self.learn_event(&event, now)?;
                self.owe_event(key, now);
            }
            Ruling::Thaw(own) => {
                OWN_EVENTS.put(&mut self.db, key, &OwnEvent { given_at: now, ..own });
                self.lift_bar(Bar::ResumedEvent(key.clone()), now)?;
            }
            Ruling::Cancel(record) => {
                let Event { kind, instrument, payout, .. } = &record.event;
                UNFILED_EVENTS.delete(&mut self.db, &(payout.pay_from, key.clone()));
                if *kind == EventKind::Redemption {
                    REDEMPTIONS.delete(&mut self.db, instrument);
                }
                if payout.pay_from <= now {
                    self.instructions.registers.review_payments();
                }
                self.write_event(&EventRecord { cancelled_at: Some(now), ..record }, now);
                self.owe_event(key, now);
            }
            Ruling::Close => CLOSED_EVENT_IDS.put(&mut self.db, key, &()),
        }
        self.instructions.registers.wake();
        Ok(())
    }

    /// Returns the record under the event's id. The first terms stand.
    fn learn_event(&mut self, event: &Event, now: Offset) -> Result<EventRecord, StoreError> {
        Ok(EVENTS.get(&self.db, &event.key)?.unwrap_or_else(|| {
            let record =
                EventRecord { event: event.clone(), announced_at: now, cancelled_at: None };
            self.write_event(&record, now);
            record
        }))
    }

    fn write_event(&mut self, record: &EventRecord, now: Offset) {
        EVENTS.put(&mut self.db, &record.event.key, record);
        EVENT_CHANGES.put(&mut self.db, &(now, record.event.key.clone()), &());
    }

    fn owe_event(&mut self, key: &EventKey, now: Offset) {
        OWN_EVENT_CHANGES.put(&mut self.db, &now, key);
        LAST_EVENT_CHANGE.put(&mut self.db, &(), &now);
        self.instructions.reminders.wake();
    }
}
